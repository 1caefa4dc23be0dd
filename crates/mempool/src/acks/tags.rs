//! Acks that name their batch by its position and a 64-bit tag, for a receiver that knows the digest.
//!
//! An owner could give two forks one truncated digest, and have the acks of a valid fork count for a
//! forged one. So a tag is keyed, and each message has a new key that only its receiver learns.

use borsh::{BorshDeserialize, BorshSerialize};
use siphasher::sip::SipHasher24;
use wulan_types::{BatchId, Digest, Keyring, Micros, ReplicaId, hash_value};

type TagKey = [u8; 16];

/// Derives the keys from a secret, so that the mempool needs no randomness.
pub struct TagKeySource(Digest);

impl TagKeySource {
    pub fn new(keyring: &Keyring) -> Self {
        // This signature is never sent.
        let digest = hash_value("ack-tag-secret", &keyring.committee.cluster_id);
        Self(hash_value("ack-tag-secret", &keyring.signer.sign_digest(&digest)))
    }

    /// Returns an empty list for the message that `peer` gets at `unix_time`.
    pub fn create_list(&self, unix_time: Micros, peer: ReplicaId, capacity: usize) -> TaggedAcks {
        let digest = hash_value("ack-key", &(self.0, unix_time, peer));
        TaggedAcks {
            key: std::array::from_fn(|index| digest.0[index]),
            entries: Vec::with_capacity(capacity),
        }
    }
}

#[derive(Debug, Clone, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct TaggedAcks {
    key: TagKey,
    /// Each has the lane, the position's lowest 16 bits, and the tag.
    entries: Vec<(u8, u16, u64)>,
}

/// One entry of [`TaggedAcks`].
#[derive(Clone, Copy)]
pub struct AckTag {
    pub lane: ReplicaId,
    position_bits: u16,
    key: TagKey,
    tag: u64,
}

fn compute_tag(key: &TagKey, digest: &Digest) -> u64 {
    SipHasher24::new_with_key(key).hash(&digest.0)
}

impl AckTag {
    /// Returns the possible position that is nearest to `position`. The digest covers the position, so
    /// a wrong one only loses the ack.
    pub fn find_position(&self, position: u64) -> u64 {
        position.saturating_add_signed(
            self.position_bits.wrapping_sub(position as u16).cast_signed().into(),
        )
    }

    pub fn matches_digest(&self, digest: &Digest) -> bool {
        compute_tag(&self.key, digest) == self.tag
    }
}

impl TaggedAcks {
    pub fn push_ack(&mut self, id: &BatchId) {
        self.entries.push((id.lane as u8, id.position as u16, compute_tag(&self.key, &id.digest)));
    }

    pub fn list_tags(&self) -> impl ExactSizeIterator<Item = AckTag> {
        self.entries.iter().map(|&(lane, position_bits, tag)| AckTag {
            lane: lane.into(),
            position_bits,
            key: self.key,
            tag,
        })
    }
}

//! The members' public keys, quorum sizes, and values that members sign.

use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

use crate::{
    BankId, BlockHeader, Digest, Entry, Epoch, Hasher, Height, KeyChange, KeyGeneration,
    MemberChange, Micros, NodeId, Period, PublicKey, ReplicaId, Signature, SignatureCheck,
    SignatureScheme, Signer, Threshold,
};

/// A value that is signed under its own domain tag.
pub trait Signable: BorshSerialize {
    const DOMAIN: &'static str;

    /// Returns the digest that a signature on this value covers.
    fn compute_digest(&self, cluster_id: &Digest) -> Digest {
        Hasher::new(Self::DOMAIN).add_value(cluster_id).add_value(self).finish()
    }

    /// Returns the lane position that selects the signing key. Without one it is the current key.
    fn get_lane_position(&self) -> Option<u64> {
        None
    }
}

/// A value with one member's signature, not necessarily verified.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
pub struct Signed<T> {
    pub value: T,
    pub signer: ReplicaId,
    pub signature: Signature,
}

/// Signatures on one digest, in strictly increasing order of signer.
pub type SignatureSet = Vec<(ReplicaId, Signature)>;

/// What is needed to verify members' signatures: the current signing keys, and the retired ones
/// with the limits of their validity. [`crate::KeyHistory`] derives it from certified changes.
#[derive(Clone)]
pub struct Committee {
    pub cluster_id: Digest,
    pub keys: Vec<PublicKey>,
    pub transport_keys: Vec<(PublicKey, KeyGeneration)>,
    pub scheme: Arc<dyn SignatureScheme>,
    /// See [`crate::Parameters::validity_before_us`].
    pub validity_before_us: Micros,
    /// See [`crate::Parameters::currency`].
    pub genesis_currency: Option<crate::Currency>,
    /// `None` for the committee of the genesis.
    pub handover: Option<Arc<Handover>>,
}

/// The change with which a committee began.
pub struct Handover {
    predecessor: Arc<Committee>,
    /// The last header that `predecessor` signed.
    last_header: BlockHeader,
    change: KeyChange,
}

impl Committee {
    /// Returns the committee that signs after `last_header`, whose block has `change`.
    pub fn create_successor(
        self: &Arc<Self>,
        last_header: &BlockHeader,
        change: &KeyChange,
    ) -> Self {
        let mut successor = Self::clone(self);
        for MemberChange::Update { bank, identity, .. } in &change.members {
            if let Some(key) = successor.keys.get_mut(usize::from(*bank)) {
                *key = identity.signing_key;
            }
            if let Some((key, generation)) = successor.transport_keys.get_mut(usize::from(*bank))
                && std::mem::replace(key, identity.transport_key) != identity.transport_key
            {
                *generation += 1;
            }
        }
        let (last_header, change) = (last_header.clone(), change.clone());
        successor.handover =
            Some(Handover { predecessor: self.clone(), last_header, change }.into());
        successor
    }

    /// Returns the bank that runs replica `member`.
    pub fn get_bank(&self, member: ReplicaId) -> BankId {
        BankId(member)
    }

    /// Returns the node that is replica `member`.
    pub fn get_node(&self, member: ReplicaId) -> NodeId {
        member
    }

    /// Returns the index of `node`, if it is a member.
    pub fn find_node(&self, node: NodeId) -> Option<ReplicaId> {
        self.get_ids().find(|&member| self.get_node(member) == node)
    }

    /// Returns the home replica of a terminal `key` whose bank has none. Such keys spread evenly.
    pub fn select_replica(&self, key: &PublicKey) -> ReplicaId {
        u16::from_le_bytes([key.0[0], key.0[1]]) % self.get_size() as ReplicaId
    }

    /// Returns the replica that `bank` runs, if it has one.
    pub fn find_replica(&self, bank: BankId) -> Option<ReplicaId> {
        (usize::from(bank) < self.keys.len()).then_some(bank.0)
    }

    /// Lists the handovers, latest first.
    fn list_handovers(&self) -> impl Iterator<Item = &Handover> {
        std::iter::successors(self.handover.as_deref(), |later| {
            later.predecessor.handover.as_deref()
        })
    }

    /// Returns the number of changes since the genesis.
    pub fn get_change_count(&self) -> u32 {
        self.handover.as_ref().map_or(0, |handover| handover.change.number)
    }

    /// Returns the generation of the current transport key of `member`.
    pub fn get_key_generation(&self, member: ReplicaId) -> KeyGeneration {
        self.transport_keys.get(usize::from(member)).map_or(0, |&(_, generation)| generation)
    }

    /// Returns the lowest height that the current keys sign.
    pub fn get_first_height(&self) -> Height {
        self.handover.as_ref().map_or(0, |handover| handover.last_header.height).saturating_add(1)
    }

    /// Returns the handover that retired the committee of `epoch`.
    fn find_retirement(&self, epoch: Epoch) -> Option<&Handover> {
        self.list_handovers().take_while(|handover| handover.last_header.epoch >= epoch).last()
    }

    /// Returns whether `header` is that of a known change's block.
    pub fn is_change_header(&self, header: &BlockHeader) -> bool {
        self.find_retirement(header.epoch).is_some_and(|handover| handover.last_header == *header)
    }

    /// Returns whether a change has followed `epoch`.
    pub fn is_retired_epoch(&self, epoch: Epoch) -> bool {
        self.find_retirement(epoch).is_some()
    }

    /// Returns whether `key` was the signing key of `member`, and has been replaced.
    pub fn is_retired_key(&self, member: ReplicaId, key: &PublicKey) -> bool {
        let has_key = |committee: &Self| committee.keys.get(usize::from(member)) == Some(key);
        !has_key(self) && self.list_handovers().any(|handover| has_key(&handover.predecessor))
    }

    /// Returns the committee as it was in `epoch`.
    pub fn get_at_epoch(self: &Arc<Self>, epoch: Epoch) -> &Arc<Self> {
        self.find_retirement(epoch).map_or(self, |handover| &handover.predecessor)
    }

    /// Returns the committee that signs `header`. A retired one signs nothing that is later than
    /// its last block, whatever epoch the header claims.
    pub fn find_signers(&self, header: &BlockHeader) -> Option<&Self> {
        let Some(Handover { predecessor, last_header, .. }) = self.find_retirement(header.epoch)
        else {
            return Some(self);
        };
        (header.height <= last_header.height && header.ledger_time <= last_header.ledger_time)
            .then_some(predecessor)
    }

    /// Returns whether retired keys claim that `entry` executed before its request was valid, or that
    /// it closed a day that outlasted them. [`Self::find_signers`] bounds the header's time.
    pub fn is_backdated(&self, entry: &Entry, header: &BlockHeader) -> bool {
        self.find_retirement(header.epoch).is_some_and(|Handover { change, .. }| {
            entry.id.created_at.saturating_sub(self.validity_before_us) > header.ledger_time
                || entry.get_closed_day() > Some(change.closed_day_count)
        })
    }

    /// Lists the committees that were not retired before block `height` or the end of `period`.
    pub fn list_since(&self, height: Height, period: Period) -> impl Iterator<Item = &Self> {
        let handovers =
            self.list_handovers().take_while(move |Handover { last_header, change, .. }| {
                last_header.height >= height
                    && match period {
                        Period::Day(day) => change.closed_day_count >= day,
                        Period::Time { until, .. } => last_header.ledger_time >= until,
                    }
            });
        std::iter::once(self).chain(handovers.map(|handover| &*handover.predecessor))
    }

    /// Returns the committee whose key signs the batch at `position` of `lane`. The start of
    /// an incarnation has no batch, but belongs to the new key, or the old one could forge a fork there.
    fn get_at_lane_position(&self, lane: ReplicaId, position: u64) -> &Self {
        let follows_batch = |handover: &&Handover| {
            handover.change.members.iter().any(
                |MemberChange::Update { bank, lane_position, .. }| {
                    *bank == BankId(lane) && position < *lane_position
                },
            )
        };
        let earliest = self.list_handovers().filter(follows_batch).last();
        earliest.map_or(self, |handover| &handover.predecessor)
    }

    /// Lists the current keys, except a new one whose lane has no batch yet in `tips`.
    pub fn list_active_keys(&self, tips: &[crate::Tip]) -> Vec<PublicKey> {
        let mut keys: Vec<_> = self.keys.iter().copied().map(Some).collect();
        let changes = self.list_handovers().flat_map(|handover| &handover.change.members);
        for &MemberChange::Update { bank, lane_position, .. } in changes {
            let position = tips[usize::from(bank)].position;
            if lane_position > 0
                && (position == lane_position || position == crate::UPGRADE_LANE_POSITION)
            {
                keys[usize::from(bank)] = None;
            }
        }
        keys.into_iter().flatten().collect()
    }

    /// Returns n.
    pub fn get_size(&self) -> usize {
        self.keys.len()
    }

    /// Returns f, the number of members that may be faulty.
    pub fn get_fault_bound(&self) -> usize {
        get_fault_bound(self.get_size())
    }

    /// Returns the number of members that reach `threshold`.
    pub fn get_threshold(&self, threshold: Threshold) -> usize {
        threshold.get_size(self.get_size())
    }

    /// Returns f + 3, the number of holders of a partially replicated batch, its owner included.
    pub fn get_holder_count(&self) -> usize {
        get_holder_count(self.get_size())
    }

    /// Returns all member indexes.
    pub fn get_ids(&self) -> std::ops::Range<ReplicaId> {
        0..self.keys.len() as ReplicaId
    }

    /// Returns the check for one signature, or `None` if `signer` is not a member.
    pub fn create_check(
        &self,
        signer: ReplicaId,
        digest: Digest,
        signature: Signature,
    ) -> Option<SignatureCheck> {
        Some(SignatureCheck { key: *self.keys.get(usize::from(signer))?, digest, signature })
    }

    /// Returns the check for a signed value, or `None` if its signer is not a member.
    pub fn create_signed_check<T: Signable>(&self, signed: &Signed<T>) -> Option<SignatureCheck> {
        let committee = (signed.value.get_lane_position())
            .map_or(self, |position| self.get_at_lane_position(signed.signer, position));
        committee.create_check(
            signed.signer,
            signed.value.compute_digest(&self.cluster_id),
            signed.signature,
        )
    }

    /// Verifies one member's signature.
    pub fn verify_signed<T: Signable>(&self, signed: &Signed<T>) -> bool {
        self.create_signed_check(signed).is_some_and(|check| self.scheme.verify_all(&[check]))
    }

    /// Returns the checks for `signatures` if they name at least `threshold` distinct members.
    pub fn create_set_checks(
        &self,
        digest: Digest,
        signatures: &[(ReplicaId, Signature)],
        threshold: usize,
    ) -> Option<Vec<SignatureCheck>> {
        if signatures.len() < threshold || !signatures.is_sorted_by(|left, right| left.0 < right.0)
        {
            return None;
        }
        signatures
            .iter()
            .map(|&(signer, signature)| self.create_check(signer, digest, signature))
            .collect()
    }

    /// Verifies that at least `threshold` distinct members signed `digest`, and no signature is invalid.
    pub fn verify_set(
        &self,
        digest: Digest,
        signatures: &[(ReplicaId, Signature)],
        threshold: usize,
    ) -> bool {
        self.create_set_checks(digest, signatures, threshold)
            .is_some_and(|checks| self.scheme.verify_all(&checks))
    }

    /// Returns whether f + 1 of `signatures` on `value` are valid for the current keys.
    pub fn has_current_signatures(
        &self,
        value: &impl Signable,
        signatures: &[(ReplicaId, Signature)],
    ) -> bool {
        let digest = value.compute_digest(&self.cluster_id);
        let mut current = signatures.to_vec();
        current.retain(|&signature| self.verify_set_strictly(digest, &[signature], 1));
        let threshold = self.get_threshold(Threshold::ExecutionResult);
        self.create_set_checks(digest, &current, threshold).is_some()
    }

    /// Like [`Self::verify_set`], by [`SignatureScheme::verify_strictly`].
    pub fn verify_set_strictly(
        &self,
        digest: Digest,
        signatures: &[(ReplicaId, Signature)],
        threshold: usize,
    ) -> bool {
        self.create_set_checks(digest, signatures, threshold)
            .is_some_and(|checks| checks.iter().all(|check| self.scheme.verify_strictly(check)))
    }
}

/// See [`Committee::get_holder_count`].
pub fn get_holder_count(replica_count: usize) -> usize {
    get_fault_bound(replica_count) + 3
}

/// Returns f for `replica_count` members.
pub fn get_fault_bound(replica_count: usize) -> usize {
    replica_count.saturating_sub(1) / 3
}

/// Returns ⌈(n + f + 1) / 2⌉. This exceeds 2f + 1 unless n = 3f + 1.
pub fn get_quorum(replica_count: usize) -> usize {
    (replica_count + get_fault_bound(replica_count) + 1).div_ceil(2)
}

/// One member's view of the committee: the public keys and its own secret key.
#[derive(Clone)]
pub struct Keyring {
    pub committee: Arc<Committee>,
    pub own_id: ReplicaId,
    pub signer: Arc<dyn Signer>,
}

impl Keyring {
    /// Returns the bank that runs this replica.
    pub fn get_own_bank(&self) -> BankId {
        self.committee.get_bank(self.own_id)
    }

    /// Signs `value` as this member.
    pub fn sign_value<T: Signable>(&self, value: T) -> Signed<T> {
        let signature = self.signer.sign_digest(&value.compute_digest(&self.committee.cluster_id));
        Signed { value, signer: self.own_id, signature }
    }

    /// Returns whether `signer` holds the committee's key of this member.
    pub fn has_current_key(&self) -> bool {
        self.committee.keys.get(usize::from(self.own_id)) == Some(&self.signer.get_public_key())
    }

    /// Returns whether a change has replaced the key of `signer`.
    pub fn has_retired_key(&self) -> bool {
        self.committee.is_retired_key(self.own_id, &self.signer.get_public_key())
    }

    /// Verifies that `signer` made the signature, whether or not the committee knows its key.
    pub fn verify_own<T: Signable>(&self, signed: &Signed<T>) -> bool {
        let (key, signature) = (self.signer.get_public_key(), signed.signature);
        let digest = signed.value.compute_digest(&self.committee.cluster_id);
        self.committee.scheme.verify_all(&[SignatureCheck { key, digest, signature }])
    }

    /// Returns the indexes of all other members.
    pub fn get_peers(&self) -> impl Iterator<Item = ReplicaId> + use<> {
        let own_id = self.own_id;
        self.committee.get_ids().filter(move |&id| id != own_id)
    }
}

/// The destinations of a message. A replica never sends to itself.
#[derive(Debug, Clone, PartialEq, Eq)]
pub enum Recipients {
    AllPeers,
    One(ReplicaId),
    Many(Vec<ReplicaId>),
    /// Any nodes, whether or not they are members.
    Nodes(Vec<NodeId>),
}

impl Recipients {
    /// Lists the members among the destinations of a message that `keyring`'s member sends.
    pub fn list_ids(&self, keyring: &Keyring) -> Vec<ReplicaId> {
        match self {
            Self::AllPeers => keyring.get_peers().collect(),
            Self::One(id) => Vec::from_iter(keyring.get_peers().find(|peer| peer == id)),
            Self::Many(ids) => keyring.get_peers().filter(|peer| ids.contains(peer)).collect(),
            Self::Nodes(nodes) => (keyring.get_peers())
                .filter(|&peer| nodes.contains(&keyring.committee.get_node(peer)))
                .collect(),
        }
    }
}

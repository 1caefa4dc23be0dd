//! SHA-256 digests with domain separation.

use borsh::BorshSerialize;
use commonware_cryptography::Hasher as _;
use sha2::{Digest as _, Sha256};

use crate::encoding::{define_byte_string, encode_into};

/// The messages that the AVX-512 code hashes at once.
const VECTOR_LANE_COUNT: usize = 16;

define_byte_string!(
    /// A SHA-256 digest.
    Digest,
    32
);

/// An incremental SHA-256 hash whose input starts with the length and the bytes of a domain tag.
pub struct Hasher(Sha256);

impl Hasher {
    /// Starts a hash in `domain`, which is shorter than 256 bytes.
    pub fn new(domain: &str) -> Self {
        Self(Sha256::new().chain_update([domain.len() as u8]).chain_update(domain))
    }

    /// Appends raw bytes.
    pub fn add_bytes(&mut self, bytes: &[u8]) -> &mut Self {
        self.0.update(bytes);
        self
    }

    /// Appends the canonical encoding of `value`.
    pub fn add_value<T: BorshSerialize + ?Sized>(&mut self, value: &T) -> &mut Self {
        encode_into(self, value);
        self
    }

    /// Returns the digest.
    pub fn finish(&mut self) -> Digest {
        Digest(self.0.finalize_reset().into())
    }
}

impl std::io::Write for Hasher {
    fn write(&mut self, bytes: &[u8]) -> std::io::Result<usize> {
        self.0.update(bytes);
        Ok(bytes.len())
    }

    fn flush(&mut self) -> std::io::Result<()> {
        Ok(())
    }
}

/// Hashes the canonical encoding of `value` in `domain`.
pub fn hash_value<T: BorshSerialize + ?Sized>(domain: &str, value: &T) -> Digest {
    Hasher::new(domain).add_value(value).finish()
}

/// Hashes raw bytes in `domain`.
pub fn hash_bytes(domain: &str, bytes: &[u8]) -> Digest {
    Hasher::new(domain).add_bytes(bytes).finish()
}

/// Returns [`hash_bytes`] of each message. With AVX-512, messages of one length are hashed in
/// parallel.
pub fn hash_each(domain: &str, messages: &[&[u8]]) -> Vec<Digest> {
    if messages.len() < VECTOR_LANE_COUNT / 2 {
        return messages.iter().map(|message| hash_bytes(domain, message)).collect();
    }
    let mut indexes: Vec<usize> = (0..messages.len()).collect();
    indexes.sort_by_key(|&index| messages[index].len());
    let mut digests = vec![Digest::default(); messages.len()];
    let mut buffer = Vec::new();
    let runs = indexes.chunk_by(|&left, &right| messages[left].len() == messages[right].len());
    for group in runs.flat_map(|run| run.chunks(VECTOR_LANE_COUNT)) {
        let input_length = 1 + domain.len() + messages[group[0]].len();
        buffer.clear();
        buffer.reserve(group.len() * input_length);
        for &index in group {
            buffer.push(domain.len() as u8);
            buffer.extend_from_slice(domain.as_bytes());
            buffer.extend_from_slice(messages[index]);
        }
        let inputs: Vec<&[u8]> = buffer.chunks(input_length).collect();
        let outputs =
            commonware_cryptography::Sha256::hash_many(&inputs, &commonware_parallel::Sequential);
        group.iter().zip(outputs).for_each(|(&index, output)| digests[index] = Digest(output.0));
    }
    digests
}

//! The entries of the index, and their salted hashes.

use crate::references::record_page::{KeyPrefix, PAGE_EXTENTS};

/// An unused key has the hash of one of n keys with a probability of n / 2^42.
pub(super) const HASH_BITS: u32 = 42;
pub(super) const HASH_COUNT: u64 = 1 << HASH_BITS;

/// The finalizer of SplitMix64. Stored files depend on it.
pub(super) fn mix_bits(mut value: u64) -> u64 {
    value = (value ^ value >> 30).wrapping_mul(0xbf58_476d_1ce4_e5b9);
    value = (value ^ value >> 27).wrapping_mul(0x94d0_49bb_1331_11eb);
    value ^ value >> 31
}

/// `key` may be only the prefix of one.
pub(super) fn hash_key(salt: u64, key: &[u8]) -> u64 {
    let mut bytes = [0; 8];
    bytes[..size_of::<KeyPrefix>()].copy_from_slice(&key[..size_of::<KeyPrefix>()]);
    mix_bits(mix_bits(u64::from_le_bytes(bytes) ^ salt).wrapping_add(salt)) >> (64 - HASH_BITS)
}

/// Says that an extent has a key with `hash`.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct IndexEntry {
    pub hash: u64,
    /// Counted from the table's page 0.
    pub extent: u64,
}

impl IndexEntry {
    pub fn get_page(&self) -> u64 {
        self.extent / PAGE_EXTENTS as u64
    }
}

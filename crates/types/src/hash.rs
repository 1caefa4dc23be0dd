//! SHA-256 digests with domain separation.

use borsh::BorshSerialize;
use sha2::{Digest as _, Sha256};

use crate::encoding::{define_byte_string, encode_into};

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

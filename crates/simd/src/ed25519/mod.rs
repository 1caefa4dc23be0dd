//! The group equations of Ed25519 verification, on eight points at once.
// Other processors have no backend.
#![cfg_attr(not(target_arch = "x86_64"), allow(unused))]

mod backend;
mod batch;
mod decompression;
mod field;
mod limbs;
mod multiscalar;
mod point;
mod table;
#[cfg(test)]
mod tests;

use curve25519_dalek::Scalar;

use self::backend::{Instructions, run_with_backend};
pub use self::table::KeyTable;

/// The terms of `response` × B = `commitment` + `challenge` × `key`.
#[derive(Debug, Clone, Copy)]
pub struct Equation {
    pub key: [u8; 32],
    pub commitment: [u8; 32],
    pub response: [u8; 32],
    /// The SHA-512 digest of the commitment, the key and the message.
    pub challenge: [u8; 64],
}

impl Equation {
    fn reduce_challenge(&self) -> Scalar {
        Scalar::from_bytes_mod_order_wide(&self.challenge)
    }

    /// Returns whether `response` is below the order of the group.
    fn has_canonical_response(&self) -> bool {
        const ORDER: [u64; 4] = [0x5812_631a_5cf5_d3ed, 0x14de_f9de_a2f7_9cd6, 0, 1 << 60];
        limbs::parse_words(&self.response).iter().rev().lt(ORDER.iter().rev())
    }
}

/// Proves that the processor has the instructions of a backend.
#[derive(Debug, Clone, Copy)]
pub struct Verifier(Instructions);

impl Verifier {
    /// Lists the verifiers that this processor can run, fastest first.
    pub fn list_supported() -> impl Iterator<Item = Self> {
        Instructions::list_supported().map(Self)
    }

    /// Returns the length below which a library verifies single signatures faster.
    pub fn get_min_batch_length(self) -> usize {
        match self.0 {
            #[cfg(target_arch = "x86_64")]
            Instructions::Ifma => 3,
            #[cfg(target_arch = "x86_64")]
            Instructions::Avx2 => 8,
        }
    }

    /// Returns whether all `equations` hold under ZIP-215. It accepts an invalid one with a
    /// probability of at most 2^-126.
    pub fn verify_batch(self, equations: &[Equation]) -> bool {
        run_with_backend!(self.0, batch::verify_batch(equations))
    }

    /// Returns `None` unless `key` is the canonical encoding of a point.
    pub fn create_table(self, key: &[u8; 32]) -> Option<KeyTable> {
        run_with_backend!(self.0, table::create_table(key))
    }

    /// Returns for each equation whether it holds without the cofactor, with a canonical
    /// commitment. That implies ZIP-215. An equation fails with the table of another key.
    pub fn verify_each(self, equations: &[(&KeyTable, Equation)]) -> Vec<bool> {
        run_with_backend!(self.0, table::verify_each(equations))
    }
}

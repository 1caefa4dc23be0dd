//! The secret from which each key of the construction derives.

use borsh::BorshSerialize;
use hmac::{Hmac, KeyInit, Mac};
use sha2::Sha256;

/// A reading key, a tag key or a seed. It has no `Debug`, so that no log can hold it.
#[derive(Clone, Copy, PartialEq, Eq)]
pub struct Secret(pub [u8; 32]);

impl Secret {
    /// # Panics
    /// If the operating system supplies no randomness.
    pub fn create_random() -> Self {
        let mut bytes = [0; 32];
        getrandom::fill(&mut bytes).expect("the operating system supplies randomness");
        Self(bytes)
    }

    /// Returns HMAC-SHA256 of the encodings of `domain` and `context`.
    pub(super) fn derive_bytes(&self, domain: &str, context: &impl BorshSerialize) -> [u8; 32] {
        let mac = Hmac::<Sha256>::new_from_slice(&self.0).expect("HMAC accepts any key length");
        mac.chain_update(wulan_types::encode(&(domain, context))).finalize().into_bytes().into()
    }
}

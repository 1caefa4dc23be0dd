//! Gives snow the AES-GCM of aws-lc, which TLS uses too. See `journal/client-port.md`.

use aws_lc_rs::aead::{AES_256_GCM, Aad, LessSafeKey, Nonce, UnboundKey};
use snow::params::{CipherChoice, DHChoice, HashChoice};
use snow::resolvers::{CryptoResolver, DefaultResolver};
use snow::types::{Cipher, Dh, Hash, Random};

pub(super) const KEY_BYTES: usize = 32;
pub(super) const TAG_BYTES: usize = 16;

/// Expands its key for each message. A stored schedule would double a session's memory.
#[derive(Default)]
struct AesGcm([u8; KEY_BYTES]);

impl AesGcm {
    fn expand_key(&self) -> LessSafeKey {
        LessSafeKey::new(UnboundKey::new(&AES_256_GCM, &self.0).expect("the key has 32 bytes"))
    }
}

/// Section 12.4 of the Noise specification.
fn encode_nonce(nonce: u64) -> Nonce {
    let mut bytes = [0; 12];
    bytes[4..].copy_from_slice(&nonce.to_be_bytes());
    Nonce::assume_unique_for_key(bytes)
}

impl Cipher for AesGcm {
    fn name(&self) -> &'static str {
        "AESGCM"
    }

    fn set(&mut self, key: &[u8; KEY_BYTES]) {
        self.0 = *key;
    }

    fn encrypt(
        &self,
        nonce: u64,
        associated_data: &[u8],
        plaintext: &[u8],
        output: &mut [u8],
    ) -> usize {
        let (body, rest) = output.split_at_mut(plaintext.len());
        body.copy_from_slice(plaintext);
        let tag = (self.expand_key())
            .seal_in_place_separate_tag(encode_nonce(nonce), Aad::from(associated_data), body)
            .expect("a datagram is within the length limit of AES-GCM");
        rest[..TAG_BYTES].copy_from_slice(tag.as_ref());
        plaintext.len() + TAG_BYTES
    }

    fn decrypt(
        &self,
        nonce: u64,
        associated_data: &[u8],
        ciphertext: &[u8],
        output: &mut [u8],
    ) -> Result<usize, snow::Error> {
        let (body, tag) = ciphertext.split_last_chunk::<TAG_BYTES>().ok_or(snow::Error::Decrypt)?;
        let output = output.get_mut(..body.len()).ok_or(snow::Error::Decrypt)?;
        (self.expand_key())
            .open_separate_gather(
                encode_nonce(nonce),
                Aad::from(associated_data),
                body,
                tag,
                output,
            )
            .map_or(Err(snow::Error::Decrypt), |()| Ok(body.len()))
    }
}

pub(super) struct Resolver;

impl CryptoResolver for Resolver {
    fn resolve_rng(&self) -> Option<Box<dyn Random>> {
        DefaultResolver.resolve_rng()
    }

    fn resolve_dh(&self, choice: &DHChoice) -> Option<Box<dyn Dh>> {
        DefaultResolver.resolve_dh(choice)
    }

    fn resolve_hash(&self, choice: &HashChoice) -> Option<Box<dyn Hash>> {
        DefaultResolver.resolve_hash(choice)
    }

    fn resolve_cipher(&self, choice: &CipherChoice) -> Option<Box<dyn Cipher>> {
        (*choice == CipherChoice::AESGCM).then(|| Box::<AesGcm>::default() as _)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Terminals of earlier releases use snow's own cipher.
    #[test]
    fn ciphertext_equals_that_of_snow() {
        let resolvers: [&dyn CryptoResolver; 2] = [&Resolver, &DefaultResolver];
        let [actual, expected] = resolvers.map(|resolver| {
            let mut cipher = resolver.resolve_cipher(&CipherChoice::AESGCM).unwrap();
            cipher.set(&[7; KEY_BYTES]);
            let mut output = [0; 100 + TAG_BYTES];
            (cipher.encrypt(0x0102_0304, b"hash", &[9; 100], &mut output), output)
        });
        assert_eq!(actual, expected);
    }
}

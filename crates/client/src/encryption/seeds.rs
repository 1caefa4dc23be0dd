//! Seals a seed to its readers with HPKE (RFC 9180), so that each can check the others' copies.

use std::convert::Infallible;

use hpke::aead::AesGcm256;
use hpke::kdf::HkdfSha256;
use hpke::kem::X25519HkdfSha256 as X25519;
use hpke::rand_core::{TryCryptoRng, TryRng};
use hpke::{Deserializable, Kem, OpModeR, OpModeS, Serializable};
use wulan_types::{
    BankId, Digest, Envelope, ReadingKey, SEALED_SEED_BYTES, encode, encode_envelope_header,
};

use super::Secret;

/// The cluster, the payer's bank and the payee's bank. A seed is valid for these alone.
pub(super) type SeedScope = (Digest, BankId, BankId);

pub(super) struct ReadingPair {
    pub public_key: ReadingKey,
    private_key: <X25519 as Kem>::PrivateKey,
}

impl From<Secret> for ReadingPair {
    fn from(secret: Secret) -> Self {
        let (private_key, public_key) = X25519::derive_keypair(&secret.0);
        Self { public_key: ReadingKey(public_key.to_bytes().into()), private_key }
    }
}

impl Secret {
    /// Returns the public key of a reading key.
    pub fn derive_reading_key(self) -> ReadingKey {
        ReadingPair::from(self).public_key
    }
}

/// Supplies HPKE's `ikmE`.
struct EphemeralSecret([u8; 32]);

impl TryRng for EphemeralSecret {
    type Error = Infallible;

    fn try_next_u32(&mut self) -> Result<u32, Infallible> {
        unreachable!("HPKE draws only the bytes of one key")
    }

    fn try_next_u64(&mut self) -> Result<u64, Infallible> {
        self.try_next_u32().map(u64::from)
    }

    fn try_fill_bytes(&mut self, bytes: &mut [u8]) -> Result<(), Infallible> {
        bytes.copy_from_slice(&self.0);
        Ok(())
    }
}

impl TryCryptoRng for EphemeralSecret {}

fn encode_info(scope: SeedScope, readers: &[ReadingKey], reader_index: usize) -> Vec<u8> {
    encode(&("wulan-seed", scope, readers, reader_index as u8))
}

/// Returns an envelope's header, or `None` for a weak key. It is a function of its arguments.
pub(super) fn seal_seed(scope: SeedScope, readers: &[ReadingKey], seed: Secret) -> Option<Vec<u8>> {
    let seal_copy = |(index, &key): (usize, &ReadingKey)| {
        let info = encode_info(scope, readers, index);
        let (encapsulated_key, ciphertext) =
            hpke::single_shot_seal_with_rng::<AesGcm256, HkdfSha256, X25519>(
                &OpModeS::Base,
                &Deserializable::from_bytes(&key.0).ok()?,
                &info,
                &seed.0,
                &[],
                &mut EphemeralSecret(seed.derive_bytes("ephemeral", &info)),
            )
            .ok()?;
        let sealed = [&encapsulated_key.to_bytes()[..], &ciphertext].concat();
        Some((key, <[u8; SEALED_SEED_BYTES]>::try_from(sealed).ok()?))
    };
    let copies: Option<Vec<_>> = readers.iter().enumerate().map(seal_copy).collect();
    Some(encode_envelope_header(&copies?))
}

/// Returns the seed of `envelope`, if every reader that it names gets that same seed.
pub(super) fn open_seed(
    scope: SeedScope,
    envelope: &Envelope,
    pair: &ReadingPair,
) -> Option<Secret> {
    let (readers, copies): (Vec<_>, Vec<_>) = envelope.list_readers().unzip();
    let index = readers.iter().position(|&key| key == pair.public_key)?;
    let (encapsulated_key, ciphertext) = copies[index].split_at(size_of::<ReadingKey>());
    let bytes = hpke::single_shot_open::<AesGcm256, HkdfSha256, X25519>(
        &OpModeR::Base,
        &pair.private_key,
        &Deserializable::from_bytes(encapsulated_key).ok()?,
        &encode_info(scope, &readers, index),
        ciphertext,
        &[],
    );
    let seed = Secret(bytes.ok()?.try_into().ok()?);
    (seal_seed(scope, &readers, seed)? == envelope.header).then_some(seed)
}

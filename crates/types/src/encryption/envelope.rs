//! The bytes of an encrypted remittance.

use aws_lc_rs::aead::{AES_256_GCM, Aad, LessSafeKey, NONCE_LEN, Nonce, UnboundKey};
use borsh::{BorshDeserialize, BorshSerialize};
use curve25519_dalek::MontgomeryPoint;
use serde::{Deserialize, Serialize};

use crate::encoding::define_byte_string;
use crate::{Digest, hash_bytes};

/// Starts every envelope, and no text: 0xff is not UTF-8. The last byte names the cipher suite.
pub const ENVELOPE_MARKER: [u8; 4] = *b"\xffWE\x01";
/// HPKE's encapsulated key, the encrypted seed and its tag.
pub const SEALED_SEED_BYTES: usize = 80;
/// What encryption adds to a text of at least 255 bytes, with a regulator.
pub const MAX_ENVELOPE_OVERHEAD_BYTES: usize = get_fixed_length(3) + 1;

const READER_BYTES: usize = size_of::<ReadingKey>() + SEALED_SEED_BYTES;
const TAG_BYTES: usize = 16;
const PADDING_START: u8 = 0x80;
const PADDING_BLOCK_BYTES: usize = 32;
/// A length says most about a short text, such as a name.
const MAX_PADDED_BYTES: usize = 256;

define_byte_string!(
    /// The X25519 public key of a bank or a regulator.
    ReadingKey,
    32
);
define_byte_string!(
    /// The AES key of one remittance. It reveals nothing about any other.
    PaymentKey,
    32
);

impl ReadingKey {
    /// Returns whether the key has small order, so that HPKE cannot encrypt to it.
    pub fn is_weak(&self) -> bool {
        let cofactor_bits = [true, false, false, false].into_iter();
        MontgomeryPoint(self.0).mul_bits_be(cofactor_bits) == MontgomeryPoint([0; 32])
    }
}

impl PaymentKey {
    /// AES-GCM alone lets one ciphertext decrypt under two keys.
    fn compute_commitment(&self) -> Digest {
        hash_bytes("payment-key", &self.0)
    }

    fn create_cipher(&self) -> LessSafeKey {
        LessSafeKey::new(UnboundKey::new(&AES_256_GCM, &self.0).expect("the key has 32 bytes"))
    }
}

const fn get_fixed_length(reader_count: usize) -> usize {
    let header_length = ENVELOPE_MARKER.len() + 1 + reader_count * READER_BYTES;
    header_length + NONCE_LEN + size_of::<Digest>() + TAG_BYTES
}

fn get_padded_length(text_length: usize) -> usize {
    let length = text_length + 1;
    length.max(length.next_multiple_of(PADDING_BLOCK_BYTES).min(MAX_PADDED_BYTES))
}

pub fn get_envelope_length(reader_count: usize, text_length: usize) -> usize {
    get_fixed_length(reader_count) + get_padded_length(text_length)
}

/// Encodes the part of an envelope that all remittances under one seed share.
pub fn encode_envelope_header(readers: &[(ReadingKey, [u8; SEALED_SEED_BYTES])]) -> Vec<u8> {
    let mut header = [&ENVELOPE_MARKER[..], &[readers.len() as u8]].concat();
    readers.iter().for_each(|reader| crate::encode_into(&mut header, reader));
    header
}

/// A remittance that has the layout of an encrypted one. Only a reader can tell whether it decrypts.
#[derive(Clone, Copy)]
pub struct Envelope<'a> {
    /// See [`encode_envelope_header`].
    pub header: &'a [u8],
    pub nonce: [u8; NONCE_LEN],
    commitment: Digest,
    ciphertext: &'a [u8],
}

impl<'a> Envelope<'a> {
    pub fn parse_bytes(bytes: &'a [u8]) -> Option<Self> {
        let reader_count = usize::from(*bytes.strip_prefix(&ENVELOPE_MARKER)?.first()?);
        if !(2..=3).contains(&reader_count) || bytes.len() < get_envelope_length(reader_count, 0) {
            return None;
        }
        let (header, rest) =
            bytes.split_at(ENVELOPE_MARKER.len() + 1 + reader_count * READER_BYTES);
        let (&nonce, rest) = rest.split_first_chunk()?;
        let (&commitment, ciphertext) = rest.split_first_chunk()?;
        Some(Self { header, nonce, commitment: Digest(commitment), ciphertext })
    }

    /// Lists the key and the sealed seed of the payer's bank, the payee's bank and any regulator.
    pub fn list_readers(&self) -> impl Iterator<Item = (ReadingKey, &'a [u8])> + use<'a> {
        let readers = self.header[ENVELOPE_MARKER.len() + 1..].chunks(READER_BYTES);
        readers.filter_map(<[u8]>::split_first_chunk).map(|(&key, seed)| (ReadingKey(key), seed))
    }

    /// Returns the text, and what turns it into these bytes again.
    pub fn decrypt_text(&self, key: PaymentKey) -> Option<(Vec<u8>, Disclosure)> {
        if key.compute_commitment() != self.commitment {
            return None;
        }
        let (nonce, mut text) =
            (Nonce::assume_unique_for_key(self.nonce), self.ciphertext.to_vec());
        let padded =
            key.create_cipher().open_in_place(nonce, Aad::from(self.header), &mut text).ok()?;
        let length = padded.iter().rposition(|&byte| byte != 0)?;
        let is_canonical =
            padded[length] == PADDING_START && padded.len() == get_padded_length(length);
        text.truncate(length);
        (is_canonical && is_encryptable(&text))
            .then(|| (text, Disclosure { header: self.header.to_vec(), nonce: self.nonce, key }))
    }
}

/// An empty remittance is sent as it is, and an envelope in an envelope would pass for the outer one.
fn is_encryptable(text: &[u8]) -> bool {
    !text.is_empty() && !text.starts_with(&ENVELOPE_MARKER)
}

/// With the text of one remittance, it yields the envelope that the payer signed.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Disclosure {
    #[serde(with = "hex")]
    pub header: Vec<u8>,
    #[serde(with = "hex")]
    pub nonce: [u8; NONCE_LEN],
    pub key: PaymentKey,
}

impl Disclosure {
    /// Returns the envelope of `text`. It is `None` if no envelope would decrypt to `text` and `self`.
    pub fn encrypt_text(&self, text: &[u8]) -> Option<Vec<u8>> {
        let padded_length = get_padded_length(text.len());
        let mut bytes = Vec::with_capacity(MAX_ENVELOPE_OVERHEAD_BYTES + padded_length);
        bytes.extend_from_slice(&self.header);
        bytes.extend_from_slice(&self.nonce);
        bytes.extend_from_slice(&self.key.compute_commitment().0);
        let start = bytes.len();
        bytes.extend_from_slice(text);
        bytes.push(PADDING_START);
        bytes.resize(start + padded_length, 0);
        let (nonce, aad) = (Nonce::assume_unique_for_key(self.nonce), Aad::from(&self.header));
        let tag =
            self.key.create_cipher().seal_in_place_separate_tag(nonce, aad, &mut bytes[start..]);
        bytes.extend_from_slice(tag.ok()?.as_ref());
        // A longer header could hide the real commitment, and so prove a second text.
        let has_exact_header = Envelope::parse_bytes(&bytes)?.header.len() == self.header.len();
        (has_exact_header && is_encryptable(text)).then_some(bytes)
    }
}

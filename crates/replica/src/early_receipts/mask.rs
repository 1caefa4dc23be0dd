//! Encrypts a header signature under the tokens of the votes that commit its chain.

use aws_lc_rs::aead::{AES_256_GCM_SIV, Aad, LessSafeKey, Nonce, UnboundKey};
use borsh::{BorshDeserialize, BorshSerialize};
use rustfs_erasure_codec::galois_8::ReedSolomon;
use wulan_types::{Digest, Signature, Threshold, decode, encode, hash_value};

use super::keys::Token;

/// What either commit path of one slot reveals.
pub(crate) type SlotSecret = u128;

/// Turns the tokens of one slot into its secret.
#[derive(Debug, Clone, Default, BorshSerialize, BorshDeserialize)]
pub struct SlotMask {
    /// With a quorum of the commit tokens, these decode the others.
    parity: Vec<Token>,
    /// The secret, XOR the hash of all prepare tokens. `None` without a fast path.
    fast_secret: Option<SlotSecret>,
}

fn hash_tokens(tokens: &[Token]) -> SlotSecret {
    SlotSecret::from_le_bytes(hash_value("slot-secret", tokens).0.as_chunks().0[0])
}

/// A systematic Reed-Solomon code whose data are the n commit tokens.
pub(crate) struct TokenCode(ReedSolomon);

impl TokenCode {
    pub fn new(replica_count: usize) -> Self {
        let parity_count = replica_count - Threshold::Commit.get_size(replica_count);
        Self(
            ReedSolomon::new(replica_count, parity_count)
                .expect("a committee has 4 to 128 members"),
        )
    }

    pub fn create_mask(
        &self,
        commit_tokens: &[Token],
        prepare_tokens: Option<&[Token]>,
    ) -> (SlotMask, SlotSecret) {
        let mut parity = vec![Token::default(); self.0.parity_shard_count()];
        self.0.encode_sep(commit_tokens, &mut parity).expect("each member has one token");
        let secret = hash_tokens(commit_tokens);
        let fast_secret = prepare_tokens.map(|tokens| secret ^ hash_tokens(tokens));
        (SlotMask { parity, fast_secret }, secret)
    }

    /// Returns the secret if enough tokens are present. A false token makes it false.
    pub fn recover_secret(
        &self,
        mask: &SlotMask,
        commit_tokens: &[Option<Token>],
        prepare_tokens: &[Option<Token>],
    ) -> Option<SlotSecret> {
        if let Some(secret) = mask.fast_secret
            && let Some(tokens) = prepare_tokens.iter().copied().collect::<Option<Vec<_>>>()
        {
            return Some(secret ^ hash_tokens(&tokens));
        }
        if commit_tokens.iter().filter(|token| token.is_none()).count() > mask.parity.len() {
            return None;
        }
        let tokens = commit_tokens.iter().copied().chain(mask.parity.iter().copied().map(Some));
        let mut shards: Vec<_> =
            tokens.map(|token| (token.unwrap_or_default(), token.is_some())).collect();
        self.0.reconstruct_data(&mut shards).ok()?;
        let tokens = shards.iter().take(commit_tokens.len()).map(|&(token, _)| token);
        Some(hash_tokens(&Vec::from_iter(tokens)))
    }

    pub fn is_well_formed(&self, mask: &SlotMask) -> bool {
        mask.parity.len() == self.0.parity_shard_count()
    }
}

/// A signature and the tag of AES-GCM-SIV.
pub(crate) type Ciphertext = [u8; 80];

/// A key encrypts only the signature of its header, so the nonce is constant.
fn create_key(header_digest: &Digest, secrets: &[SlotSecret]) -> (LessSafeKey, Nonce) {
    let bytes = hash_value("signature-mask", &(header_digest, secrets)).0;
    let key = UnboundKey::new(&AES_256_GCM_SIV, &bytes).expect("a digest has 32 bytes");
    (LessSafeKey::new(key), Nonce::assume_unique_for_key([0; 12]))
}

pub(crate) fn encrypt_signature(
    header_digest: &Digest,
    secrets: &[SlotSecret],
    signature: &Signature,
) -> Ciphertext {
    let ((key, nonce), mut bytes) = (create_key(header_digest, secrets), encode(signature));
    key.seal_in_place_append_tag(nonce, Aad::empty(), &mut bytes).expect("the input is short");
    bytes.try_into().expect("a tag has 16 bytes")
}

pub(crate) fn decrypt_signature(
    header_digest: &Digest,
    secrets: &[SlotSecret],
    mut ciphertext: Ciphertext,
) -> Option<Signature> {
    let (key, nonce) = create_key(header_digest, secrets);
    decode(key.open_in_place(nonce, Aad::empty(), &mut ciphertext).ok()?).ok()
}

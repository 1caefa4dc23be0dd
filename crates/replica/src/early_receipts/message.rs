//! The messages of early receipts.

use borsh::{BorshDeserialize, BorshSerialize};
use wulan_types::{Digest, Epoch, Height, Slot};

use super::keys::{AgreementKey, Token};
use super::mask::{Ciphertext, SlotMask};

/// None of them is needed for a commit or a certificate, so none is retransmitted.
#[derive(Debug, Clone, BorshSerialize, BorshDeserialize)]
pub enum EarlyReceiptMessage {
    /// The key of the sender's process, once in each epoch.
    Key(AgreementKey),
    Tokens(VoteTokens),
    Signature(MaskedSignature),
}

/// Accompanies a vote of view 0.
#[derive(Debug, Clone, BorshSerialize, BorshDeserialize)]
pub struct VoteTokens {
    pub epoch: Epoch,
    pub slot: Slot,
    pub is_commit: bool,
    /// The start of the cut's digest, which tells a correct member's vote for another cut.
    pub cut_tag: [u8; 4],
    /// One for each early signer of the epoch.
    pub tokens: Vec<Token>,
}

/// The sender's encrypted signature on the tentative block `height`.
#[derive(Debug, Clone, BorshSerialize, BorshDeserialize)]
pub struct MaskedSignature {
    pub height: Height,
    /// How many blocks, up to this one, the sender had not committed.
    pub chain_length: u8,
    pub mask: SlotMask,
    pub ciphertext: Ciphertext,
}

pub(super) fn get_cut_tag(cut_digest: &Digest) -> [u8; 4] {
    cut_digest.0.as_chunks().0[0]
}

//! Messages by which one bank asks another to return a payment.

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

use crate::{AccountId, Operation, Reference, ReferencedTransfer};

#[derive(
    Debug, Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize,
)]
#[serde(rename_all = "snake_case")]
pub enum RecallKind {
    /// A camt.056.
    Request,
    /// A camt.029. A bank that agrees sends a return instead.
    Answer,
}

/// Delivers its remittance to the feeds of two banks, once for each reference. It moves nothing.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
pub struct Recall {
    pub kind: RecallKind,
    /// `from` is the sender's account, and `amount` is only informative.
    pub details: ReferencedTransfer,
}

impl Operation {
    /// Creates the recall of a request that carries `remittance`.
    pub fn create_recall(
        kind: RecallKind,
        from: AccountId,
        to: AccountId,
        amount: u64,
        reference: Reference,
        remittance: &[u8],
    ) -> Self {
        let details = ReferencedTransfer::new(from, to, amount, reference, remittance);
        Self::Recall(Recall { kind, details }.into())
    }

    pub fn get_recall(&self) -> Option<&Recall> {
        let Self::Recall(recall) = self else { return None };
        Some(recall)
    }
}

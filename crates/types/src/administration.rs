//! Operations that banks and the consortium sign with admin keys.

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

use crate::{AccountId, Micros, ProtocolKind, PublicKey, ReplicaId, Signable, Signature};

/// What one bank may do alone, to its own accounts and terminals.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum BankAction {
    OpenAccount { account: AccountId },
    SetFrozen { account: AccountId, is_frozen: bool },
    EnrolTerminal { terminal: PublicKey },
    RevokeTerminal { terminal: PublicKey },
}

/// What needs the approval of a quorum of banks.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum ConsortiumAction {
    Issue {
        account: AccountId,
        #[serde(with = "crate::decimal")]
        amount: u64,
    },
    Withdraw {
        account: AccountId,
        #[serde(with = "crate::decimal")]
        amount: u64,
    },
    /// Limits how far the bank's net position may fall below zero. `None` removes the limit.
    SetDebitCap {
        bank: ReplicaId,
        #[serde(with = "crate::decimal::optional")]
        cap: Option<u64>,
    },
    SetProtocolRules(ProtocolRules),
}

/// The consortium's limits on the learner's choice.
#[derive(
    Debug, Clone, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize,
)]
pub struct ProtocolRules {
    pub pinned: Option<ProtocolKind>,
    pub barred: Vec<ProtocolKind>,
}

/// The value that banks approve offline. It takes effect at most once.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
pub struct ConsortiumProposal {
    pub action: ConsortiumAction,
    /// Distinguishes proposals that are otherwise equal.
    #[serde(with = "crate::decimal")]
    pub nonce: u64,
    /// The ledger time after which the approvals are void.
    pub expires_at: Micros,
}

impl Signable for ConsortiumProposal {
    const DOMAIN: &'static str = "proposal";
}

/// One admin key's signature on a proposal.
#[derive(
    Debug, Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize,
)]
pub struct Approval {
    pub key: PublicKey,
    pub signature: Signature,
}

/// A proposal with its approvals.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
pub struct ConsortiumRequest {
    pub proposal: ConsortiumProposal,
    pub approvals: Vec<Approval>,
}

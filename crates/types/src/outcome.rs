//! Final outcomes, and refusals, which are not final.

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

use crate::event::LedgerEvent;
use crate::{
    Alert, BankId, CompactRequest, Digest, Height, LiquidityReport, Micros, Operation, PublicKey,
    Reference, RequestId,
};

/// What every interface says of an [inconclusive rejection](Entry::get_inconclusive_rejection).
pub const INCONCLUSIVE_MESSAGE: &str = "this request will never execute, but another request for the same operation may have; sign the operation again to get its result";

/// The result of a request. No later execution contradicts it, and all but a reservation are final.
#[derive(
    Debug, Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize,
)]
#[serde(rename_all = "snake_case")]
pub enum Outcome {
    /// The transfer moved its amount.
    Settled,
    Balance(#[serde(with = "crate::decimal")] u64),
    /// The administrative action took effect.
    Applied,
    Rejected(Rejection),
    /// The same payment settled earlier, as entry `index` of block `height`. This request moved
    /// nothing.
    AlreadySettled {
        height: Height,
        index: u32,
    },
    /// The same administrative action took effect earlier. This request changed nothing.
    AlreadyApplied,
    /// The transfer's amount is held until the payee answers. A later entry has the final outcome.
    Reserved {
        /// The last ledger time at which the payee can accept.
        deadline: Micros,
    },
    /// The same payment has the open reservation `index` of block `height`. This request held nothing.
    AlreadyReserved {
        height: Height,
        index: u32,
    },
}

/// Why a request had no effect, and never will.
#[derive(
    Debug,
    Clone,
    Copy,
    PartialEq,
    Eq,
    BorshSerialize,
    BorshDeserialize,
    Serialize,
    Deserialize,
    thiserror::Error,
)]
#[serde(rename_all = "snake_case")]
pub enum Rejection {
    #[error("the available balance is less than the amount")]
    InsufficientFunds,
    #[error("the account does not exist")]
    UnknownAccount,
    #[error("the key may not act on this account or terminal")]
    NotAuthorized,
    #[error("the account is frozen")]
    AccountFrozen,
    #[error("the amount is zero, or the result exceeds the ledger's range")]
    InvalidAmount,
    #[error("the debited and the credited account are the same")]
    SameAccount,
    #[error("the bank's net position would exceed its debit cap")]
    DebitCapExceeded,
    #[error("another request already executed under this id")]
    Conflict,
    #[error("the request expired before it executed")]
    Expired,
    #[error("the account, the key or the currency is already recorded")]
    AlreadyExists,
    #[error("fewer than a quorum of banks approved the proposal")]
    InsufficientApprovals,
    #[error(
        "the action names an unknown bank or terminal, an invalid address, a weak or retired key or an admin key as the agent, or leaves no protocol to run"
    )]
    InvalidArgument,
    #[error("the proposal's approvals have expired")]
    ProposalExpired,
    #[error(
        "the bank has reached its limit of accounts, keys, address changes, returned credits, open reservations or fundings"
    )]
    LimitReached,
    #[error("an enrolment needs the terminal key's proof of possession")]
    ProofRequired,
    #[error("the bank has used this reference for a different payment")]
    ReferenceConflict,
    #[error(
        "the bank's reference table, or this key's share of it, is full until references expire"
    )]
    ReferenceTableFull,
    #[error("the amount exceeds the key's limit for one transfer")]
    AmountLimitExceeded,
    #[error("the day is not the open business day")]
    WrongDay,
    #[error("ledger time has not reached the earliest time of the close")]
    CloseTooEarly,
    #[error("the consortium has suspended the bank of the key or of the credited account")]
    BankSuspended,
    #[error(
        "a later request or proposal has already changed the same setting, or may have if this is a proposal without created_at"
    )]
    Superseded,
    #[error("the replicas of f other banks have yet to start with their new keys")]
    TooManyKeyChanges,
    #[error("the return does not prove a settled transfer in the opposite direction")]
    InvalidOriginal,
    #[error("the credit's return window has ended; earlier returns of it stand")]
    ReturnWindowEnded,
    #[error("the returns of the credit would total more than its amount")]
    ReturnExceedsOriginal,
    #[error("the payment's deadline has passed")]
    DeadlinePassed,
    #[error("the payment's lifetime has ended")]
    PaymentExpired,
    #[error("the payment's date is in the ledger's future")]
    PaymentPostdated,
    #[error("the reference has a record that cannot be compared with this payment")]
    ContentNotComparable,
    #[error("the reference has a record that could not be renewed for this payment's date")]
    RecordNotRenewed,
    #[error("a bank that is not suspended has published no encryption keys")]
    MissingEncryptionKeys,
    #[error(
        "a running replica lacks this rules version and would stop; upgrade it, or propose the version with --force"
    )]
    RulesUnsupported,
    #[error("the payee's bank accepts its credits first, so the transfer needs a reference")]
    AcceptanceRequired,
    #[error("the payee's bank declined the payment")]
    Declined,
    #[error("the payee's bank did not accept the payment before its deadline")]
    TimedOut,
    #[error("an account was frozen or a bank suspended while the payment was reserved")]
    Cancelled,
    #[error("the answer names no open reservation of a credit to this bank")]
    AlreadyResolved,
    #[error(
        "the order exceeds what the settlement agent may still fund or defund in this business day"
    )]
    AgentLimitExceeded,
    #[error("the calendar closes this business day")]
    DayHasCalendar,
}

impl Rejection {
    /// Returns whether it leaves open what became of the payment, whatever its terms.
    pub fn is_inconclusive(self) -> bool {
        matches!(
            self,
            Self::Conflict
                | Self::Expired
                | Self::PaymentExpired
                | Self::PaymentPostdated
                | Self::ContentNotComparable
                | Self::RecordNotRenewed
        )
    }

    /// Returns whether it ends a reservation. It is then recorded, whatever the payment's terms.
    pub fn is_release(self) -> bool {
        matches!(self, Self::Declined | Self::TimedOut | Self::Cancelled)
    }

    /// Returns whether the ledger records it for a payment whose rejection is final. The others are no
    /// verdict, or may mean that the key cannot add to its bank's table.
    pub fn is_recordable(self) -> bool {
        !self.is_inconclusive()
            && !matches!(self, Self::NotAuthorized | Self::BankSuspended | Self::ReferenceTableFull)
    }

    /// Returns what every interface says if this rejection leaves the operation's result unknown.
    pub fn get_inconclusive_message(self) -> &'static str {
        match self {
            Self::ReturnWindowEnded => {
                "the return window has ended, so this request moved nothing, but the same return may have settled earlier; a statement or `wulan find-payment` shows it"
            }
            Self::PaymentExpired => {
                "the payment has expired, so this request moved nothing and no later one will, but it may have settled earlier; a statement or `wulan find-payment` shows it"
            }
            Self::PaymentPostdated => {
                "the payment's date is in the ledger's future, so this request moved nothing; send it again on that date"
            }
            Self::ContentNotComparable => {
                "this request moved nothing, because its reference has a record of a payment that may be the same; `wulan lookup --reference` shows it"
            }
            Self::RecordNotRenewed => {
                "this request moved nothing, because its reference has a record that does not cover its date, and the table is full or the key may not pay; `wulan lookup --reference` shows it"
            }
            Self::NotAuthorized | Self::BankSuspended | Self::ReferenceTableFull => {
                "this request moved nothing, but the ledger could not record its rejection, so the payment may still settle if it is sent again"
            }
            _ => INCONCLUSIVE_MESSAGE,
        }
    }
}

/// One replica's reason for not answering. The same bytes may execute until a lookup proves otherwise.
#[derive(
    Debug,
    Clone,
    Copy,
    PartialEq,
    Eq,
    BorshSerialize,
    BorshDeserialize,
    Serialize,
    Deserialize,
    thiserror::Error,
)]
#[serde(rename_all = "snake_case")]
pub enum Refusal {
    #[error("the replica is overloaded, or a rate limit is reached")]
    Busy,
    #[error("the replica is starting or catching up")]
    NotReady,
    #[error("the creation time is too far ahead of ledger time")]
    TooEarly,
    #[error("the key is not enrolled")]
    UnknownTerminal,
    #[error("the replica's history does not cover the request")]
    TooOld,
    #[error("the signature or the cluster id is invalid")]
    InvalidSignature,
    #[error(
        "the message is malformed or too large, or has an unencrypted remittance or content tag"
    )]
    Malformed,
    #[error("the key may not read this data")]
    NotAuthorized,
    #[error("the request has not executed and has not expired")]
    Undecided,
    #[error("the account does not exist")]
    UnknownAccount,
    #[error("the business day is not closed, or the period has not ended")]
    PeriodOpen,
    #[error("the replica's copy of the block is damaged, and awaits its repair")]
    Damaged,
    #[error("the request is encrypted with other keys than the ledger's current ones")]
    OutdatedKeys,
}

impl Refusal {
    /// Returns whether the cause ends by itself.
    pub fn is_transient(self) -> bool {
        matches!(self, Self::Busy | Self::NotReady | Self::Undecided | Self::Damaged)
    }
}

/// An executed request, or what execution has [generated](Self::is_generated): a leaf of its block's Merkle tree.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
pub struct Entry {
    pub id: RequestId,
    pub request_digest: Digest,
    pub operation: Operation,
    pub outcome: Outcome,
}

impl Entry {
    pub fn new(request: &CompactRequest, outcome: Outcome) -> Self {
        let CompactRequest { id, digest: request_digest, operation } = request.clone();
        Self { id, request_digest, operation, outcome }
    }

    /// Returns whether this is the one execution of its id. Conflicts and expired requests
    /// consume no id, so they may appear again, with the same outcome.
    pub fn is_execution(&self) -> bool {
        !matches!(self.outcome, Outcome::Rejected(Rejection::Conflict | Rejection::Expired))
            && !self.is_generated()
    }

    /// Returns a rejection that concerns only this request. Another request may have carried out
    /// the same operation, so no interface reports it as final.
    pub fn get_inconclusive_rejection(&self) -> Option<Rejection> {
        let Outcome::Rejected(reason) = self.outcome else { return None };
        let is_unrecorded =
            self.operation.get_terms().is_rejection_final && !reason.is_recordable();
        (is_unrecorded || (reason.is_inconclusive() && self.operation.is_idempotent()))
            .then_some(reason)
    }

    /// Returns an undated return that was rejected as too late. It may repeat one that settled, whose
    /// record has expired since, so this entry alone is no final result.
    pub fn get_late_return(&self) -> Option<&crate::CreditReturn> {
        let is_late = self.outcome == Outcome::Rejected(Rejection::ReturnWindowEnded);
        self.operation.get_return().filter(|own| is_late && own.transfer.terms.date.is_none())
    }

    /// Returns whether this entry shows a payment's settlement or its final rejection.
    pub fn is_verdict(&self) -> bool {
        match self.outcome {
            Outcome::Settled | Outcome::AlreadySettled { .. } => true,
            Outcome::Rejected(reason) => {
                // Requests with the retired tag also stated settlements, as transfers to the same account.
                let is_final = self.operation.get_terms().is_rejection_final
                    || reason.is_release()
                    || (self.id.has_retired_tag(&self.operation)
                        && reason != Rejection::SameAccount);
                is_final && reason.is_recordable() && self.get_late_return().is_none()
            }
            Outcome::Balance(_)
            | Outcome::Applied
            | Outcome::AlreadyApplied
            | Outcome::Reserved { .. }
            | Outcome::AlreadyReserved { .. } => false,
        }
    }

    /// Returns whether an earlier entry carried out the operation, and this one changed nothing.
    pub fn is_repeat(&self) -> bool {
        matches!(
            self.outcome,
            Outcome::AlreadySettled { .. }
                | Outcome::AlreadyReserved { .. }
                | Outcome::AlreadyApplied
        )
    }

    /// Returns whether it is a row of a transfer, and no return, that `payer_bank` has
    /// paid under `reference`.
    pub fn is_credit_with(&self, payer_bank: BankId, reference: &Reference) -> bool {
        let is_match = |transfer: &crate::ReferencedTransfer| {
            transfer.reference == *reference && payer_bank == transfer.from.bank
        };
        self.operation.get_referenced_transfer().is_some_and(is_match)
            && self.operation.get_return().is_none()
            && self.classify_row().is_some_and(|kind| kind != crate::RowKind::Recall)
    }

    /// Returns whether this entry settled a transfer or a return of `bank` with `reference`.
    pub fn is_settlement_of(&self, bank: BankId, reference: &Reference) -> bool {
        self.outcome == Outcome::Settled
            && matches!(self.operation.get_referenced_transfer(), Some(transfer)
                if transfer.from.bank == bank && transfer.reference == *reference)
    }

    /// Creates the entry of an event that no request has caused. Its key and its digest are zero.
    pub fn from_event(ledger_time: Micros, event: LedgerEvent) -> Self {
        Self {
            id: RequestId::new(PublicKey::default(), ledger_time),
            request_digest: Digest::default(),
            operation: Operation::Event(event.into()),
            outcome: Outcome::Applied,
        }
    }

    pub fn is_generated(&self) -> bool {
        self.operation.is_generated()
    }

    pub fn get_alert(&self) -> Option<&Alert> {
        let LedgerEvent::Alert(alert) = self.operation.get_event()? else { return None };
        Some(alert)
    }

    pub fn get_liquidity_report(&self) -> Option<&LiquidityReport> {
        let LedgerEvent::Liquidity(report) = self.operation.get_event()? else { return None };
        Some(report)
    }
}

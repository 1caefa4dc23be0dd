//! What is known about each row.

use std::fmt;

use serde::Serialize;
use wulan_types::{Entry, EntryPosition, Outcome, PaymentStatus, Refusal, Rejection, ReturnReason};

use super::Answer;
use crate::iso20022::fault::find_recorded_code;

#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum RowStatus {
    Settled,
    /// No run pays it if its terms make rejections final. Otherwise a rerun tries it again.
    Rejected,
    /// It may be paid.
    Refused,
    /// It may be paid.
    Unknown,
    #[default]
    NotSent,
}

impl fmt::Display for RowStatus {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.serialize(formatter)
    }
}

/// Why a row was rejected or refused, or why the ledger gave no verdict on it.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize)]
#[serde(untagged)]
pub enum Code {
    Rejection(Rejection),
    Refusal(Refusal),
}

impl fmt::Display for Code {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.serialize(formatter)
    }
}

#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub struct RowResult {
    pub status: RowStatus,
    pub code: Option<Code>,
    /// That of the first settlement.
    pub position: Option<EntryPosition>,
    pub is_from_earlier_run: bool,
    /// The payee's, or the fault of an invalid transaction, if this run has seen the entry that states it.
    pub decline_reason: Option<ReturnReason>,
}

impl RowResult {
    pub fn from_settlement(position: EntryPosition, is_from_earlier_run: bool) -> Self {
        Self {
            status: RowStatus::Settled,
            code: None,
            position: Some(position),
            is_from_earlier_run,
            decline_reason: None,
        }
    }

    pub fn from_rejection(reason: Rejection) -> Self {
        Self { status: RowStatus::Rejected, code: Some(Code::Rejection(reason)), ..Self::default() }
    }

    pub fn is_released(&self) -> bool {
        matches!(self.code, Some(Code::Rejection(reason)) if reason.is_release())
    }

    /// Creates the result of a row on which the ledger gives no verdict, because of `reason`.
    pub fn from_inconclusive(reason: Rejection) -> Self {
        Self { status: RowStatus::Unknown, ..Self::from_rejection(reason) }
    }

    /// Returns `None` if the request has not executed or has no receipt, so that another may be signed.
    pub(super) fn from_answer(answer: Answer) -> Option<Self> {
        Some(match answer {
            Answer::Settled { position, is_repeat } => Self::from_settlement(position, is_repeat),
            Answer::Rejected { reason, .. } => Self::from_rejection(reason),
            Answer::Declined { reason, .. } => {
                Self { decline_reason: Some(reason), ..Self::from_rejection(Rejection::Declined) }
            }
            Answer::Inconclusive(Rejection::Expired | Rejection::Conflict) | Answer::Unknown => {
                return None;
            }
            Answer::Inconclusive(reason) => Self::from_inconclusive(reason),
            Answer::Refused(reason) => Self {
                status: RowStatus::Refused,
                code: Some(Code::Refusal(reason)),
                ..Self::default()
            },
        })
    }

    /// Creates the result that the first entry of a payment shows, or the one that ends its reservation.
    pub fn from_entry(entry: &Entry, position: EntryPosition) -> Self {
        let decline_reason = entry.operation.get_resolution().and_then(|own| own.reason);
        match entry.outcome {
            Outcome::Rejected(reason @ Rejection::SameAccount)
                if entry.operation.get_content_tag().is_some() =>
            {
                let code = entry
                    .operation
                    .get_transfer()
                    .and_then(|(.., amount)| find_recorded_code(amount));
                Self {
                    decline_reason: code.and_then(|own| own.parse().ok()),
                    ..Self::from_rejection(reason)
                }
            }
            Outcome::Rejected(reason) => Self { decline_reason, ..Self::from_rejection(reason) },
            Outcome::Reserved { .. } => Self::from_status(PaymentStatus::Reserved(position)),
            _ => Self::from_settlement(position, true),
        }
    }

    pub fn from_status(status: PaymentStatus) -> Self {
        match status {
            PaymentStatus::Unused => Self::default(),
            // A request renews the record, or waits for the payee's answer.
            PaymentStatus::NeedsRenewal | PaymentStatus::Reserved(_) => {
                Self { status: RowStatus::Unknown, ..Self::default() }
            }
            PaymentStatus::Settled(position) => Self::from_settlement(position, true),
            PaymentStatus::Rejected { reason, .. } => Self::from_rejection(reason),
            PaymentStatus::Conflict { .. } => Self::from_rejection(Rejection::ReferenceConflict),
            PaymentStatus::NotComparable | PaymentStatus::OtherRule(_) => {
                Self::from_inconclusive(Rejection::ContentNotComparable)
            }
            PaymentStatus::Postdated => Self::from_inconclusive(Rejection::PaymentPostdated),
            PaymentStatus::Expired => Self::from_inconclusive(Rejection::PaymentExpired),
        }
    }

    pub fn is_conflict(&self) -> bool {
        *self == Self::from_rejection(Rejection::ReferenceConflict)
    }

    /// Returns whether a request could change the result.
    pub fn needs_request(&self) -> bool {
        self.status != RowStatus::Settled && self.code.is_none()
    }
}

/// The number of rows with each status.
#[derive(Debug, Clone, Copy, Serialize)]
pub struct RowCounts {
    pub settled: usize,
    /// The part of `settled` that another run paid.
    pub settled_earlier: usize,
    pub rejected: usize,
    pub refused: usize,
    pub unknown: usize,
    pub not_sent: usize,
}

impl RowCounts {
    pub fn from_results(results: &[RowResult]) -> Self {
        let list_rows = |status| results.iter().filter(move |result| result.status == status);
        Self {
            settled: list_rows(RowStatus::Settled).count(),
            settled_earlier: list_rows(RowStatus::Settled)
                .filter(|result| result.is_from_earlier_run)
                .count(),
            rejected: list_rows(RowStatus::Rejected).count(),
            refused: list_rows(RowStatus::Refused).count(),
            unknown: list_rows(RowStatus::Unknown).count(),
            not_sent: list_rows(RowStatus::NotSent).count(),
        }
    }
}

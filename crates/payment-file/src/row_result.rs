//! What is known about each row.

use std::fmt;

use serde::Serialize;
use wulan_client::tag_idempotent_nonce;
use wulan_types::{EntryPosition, Micros, Refusal, Rejection, RequestId};

#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum RowStatus {
    Settled,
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

/// Why a row was rejected or refused.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Code {
    /// The row's payment settled under the same batch id, but for a different list or row.
    BatchConflict,
    #[serde(untagged)]
    Rejection(Rejection),
    #[serde(untagged)]
    Refusal(Refusal),
}

impl fmt::Display for Code {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.pad(serde_json::json!(self).as_str().unwrap_or_default())
    }
}

/// Stands for the tag of requests that results of format version 2 record.
pub(crate) const UNKNOWN_TAG: u32 = 0;

/// Stands for the time of a first request that the results do not show. It is before any window.
pub(crate) const UNKNOWN_TIME: Micros = 0;

/// The requests of a row that have no final result.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub(crate) struct PendingRequests {
    /// The upper half of their nonces.
    pub tag: u32,
    /// Bounds of their creation times. The upper one is `Micros::MAX` while a run may sign more.
    pub first_created_at: Micros,
    pub last_created_at: Micros,
}

impl PendingRequests {
    /// Sets the upper bound of the creation times, if there is none.
    pub fn close_interval(&mut self, time: Micros) {
        if self.last_created_at == Micros::MAX {
            self.last_created_at = time;
        }
    }
}

pub(crate) fn get_tag(id: &RequestId) -> u32 {
    (id.nonce >> u32::BITS) as u32
}

#[derive(Debug, Clone, Copy, Default)]
pub struct RowResult {
    pub status: RowStatus,
    pub code: Option<Code>,
    pub request_id: Option<RequestId>,
    /// For an `Unknown` row, that of a settlement under its reference whose receipt is unavailable.
    pub position: Option<EntryPosition>,
    pub is_from_earlier_run: bool,
    /// Present if the status is `Unknown` or `Refused`.
    pub(crate) pending: Option<PendingRequests>,
    /// For a rejection, the `CreDtTm` of the last message that got RJCT, or 0. The digest of a
    /// message without one stands for it.
    pub(crate) covered_message_time: Micros,
    /// For a rejection, the expiry of the last record that confirmed it, or 0.
    pub(crate) record_expires_at: Micros,
}

impl RowResult {
    /// Creates the result of a row whose transfer another request has settled. Under a batch id,
    /// that request paid this row only if it has `expected_tag`.
    pub(crate) fn from_earlier_settlement(
        request_id: Option<RequestId>,
        position: EntryPosition,
        expected_tag: Option<u32>,
    ) -> Self {
        let (status, position) = (RowStatus::Settled, Some(position));
        let mut result =
            Self { status, request_id, position, is_from_earlier_run: true, ..Self::default() };
        if expected_tag.is_some() && expected_tag != request_id.as_ref().map(get_tag) {
            result.set_batch_conflict();
        }
        result
    }

    pub(crate) fn from_rejection(reason: Rejection) -> Self {
        Self { status: RowStatus::Rejected, code: Some(Code::Rejection(reason)), ..Self::default() }
    }

    pub(crate) fn from_pending(pending: Option<PendingRequests>) -> Self {
        let status = if pending.is_some() { RowStatus::Unknown } else { RowStatus::NotSent };
        Self { status, pending, ..Self::default() }
    }

    /// Returns the result that the row has once a request with `tag` may be signed.
    pub(crate) fn add_request(&self, tag: u32, now: Micros) -> Self {
        let first_created_at = self.pending.map_or(now, |pending| pending.first_created_at);
        Self::from_pending(Some(PendingRequests {
            tag,
            first_created_at,
            last_created_at: Micros::MAX,
        }))
    }

    pub(crate) fn set_batch_conflict(&mut self) {
        (self.status, self.code) = (RowStatus::Rejected, Some(Code::BatchConflict));
    }

    /// Returns the position of a settlement that is, or may be, the row's payment.
    pub(crate) fn get_settlement_position(&self) -> Option<EntryPosition> {
        self.position.filter(|_| !self.is_ledger_rejection())
    }

    pub(crate) fn is_ledger_rejection(&self) -> bool {
        matches!(self.code, Some(Code::Rejection(_)))
    }

    pub(crate) fn is_reference_conflict(&self) -> bool {
        self.code == Some(Code::Rejection(Rejection::ReferenceConflict))
    }

    /// Returns whether a record with `reason` keeps other deliveries from contradicting this status.
    /// They would report a settled row as RJCT unless the record implies a settlement.
    pub(crate) fn is_protected_by(&self, reason: Rejection) -> bool {
        self.is_final() && (self.status != RowStatus::Settled || reason.implies_settlement())
    }

    /// Returns whether an entry has rejected the row so that no delivery of its message pays it.
    pub fn is_recorded_rejection(&self) -> bool {
        matches!(self.code, Some(Code::Rejection(reason))
            if reason.is_recordable() || self.has_idempotent_request())
            && self.position.is_some()
    }

    /// Only release 0.3.0 sent a transaction with that tag, and it reported every rejection as RJCT.
    pub(crate) fn has_idempotent_request(&self) -> bool {
        self.request_id.is_some_and(|id| id.nonce == tag_idempotent_nonce(id.nonce))
    }

    /// A request under a reference that is known to have settled could only pay again.
    pub(crate) fn needs_request(&self) -> bool {
        !self.is_final() && self.position.is_none()
    }

    /// Returns whether the row is settled or rejected.
    pub fn is_final(&self) -> bool {
        matches!(self.status, RowStatus::Settled | RowStatus::Rejected)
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

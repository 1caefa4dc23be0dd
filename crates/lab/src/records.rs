//! What a run records. The checker and the summary read nothing else.

use std::collections::BTreeMap;
use std::io::{self, BufRead, ErrorKind};

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};
use wulan_types::{
    CompactRequest, Digest, EntryPosition, Micros, Operation, Outcome, Policy, Receipt, Refusal,
    ReplicaId, Request, Signable,
};

use crate::scenario::{FaultKind, Scenario};
use crate::workload::TerminalIndex;

/// One certified block as one replica saw it, on the clock of [`RunDescription::started_at`].
pub use wulan_node::history::ExportedBlock as BlockRecord;

/// What all hosts of one run have in common.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
pub struct RunDescription {
    /// With the command line's overrides applied.
    pub scenario: Scenario,
    pub policy: Policy,
    pub rate_scale: f64,
    pub packet_bytes: usize,
    pub is_simulated: bool,
    pub host_count: usize,
    /// The start of the first phase, on the clock of the records.
    pub started_at: Micros,
}

/// One submission as its terminal saw it. Times are on the clock of [`RunDescription::started_at`].
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct RequestRecord {
    pub terminal: TerminalIndex,
    pub created_at: Micros,
    /// The [`get_digest_prefix`] of the request's digest.
    pub digest_prefix: u64,
    pub operation: Operation,
    /// A deliberate second submission. It is checked, but not counted as offered.
    pub is_retry: bool,
    pub due_at: Micros,
    /// When these bytes were first sent, also for a retry.
    pub sent_at: Micros,
    /// When the terminal got the answer or stopped waiting.
    pub answered_at: Micros,
    pub answer: Answer,
}

/// How a submission ended.
#[derive(Debug, Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Answer {
    Receipt {
        position: EntryPosition,
        header_prefix: u64,
        outcome: Outcome,
    },
    Refused(Refusal),
    Unanswered,
    /// The client accepted a receipt that does not prove this request.
    InvalidReceipt,
}

/// Returns the first 8 bytes of `digest` as a little-endian integer.
pub fn get_digest_prefix(digest: &Digest) -> u64 {
    u64::from_le_bytes(*digest.0.first_chunk().expect("a digest has 32 bytes"))
}

impl Answer {
    /// Returns whether the answer is a receipt of an execution, which an expiry is not.
    pub fn is_executed(self) -> bool {
        matches!(self, Self::Receipt { outcome, .. } if outcome != Outcome::Rejected(wulan_types::Rejection::Expired))
    }

    /// Ties `request` to the receipt's header, independently of the client. The checker ties
    /// that header to the replicas' chains.
    pub fn from_receipt(request: &CompactRequest, receipt: &Receipt, cluster_id: &Digest) -> Self {
        let (entry, header) = (&receipt.proof.entry, &receipt.certificate.header);
        if entry.id != request.id
            || entry.request_digest != request.digest
            || *entry.operation.get_signed_operation() != request.operation
            || !receipt.proof.verify_inclusion(header)
        {
            return Self::InvalidReceipt;
        }
        Self::Receipt {
            position: EntryPosition { height: header.height, index: receipt.proof.index },
            header_prefix: get_digest_prefix(&header.compute_digest(cluster_id)),
            outcome: entry.outcome,
        }
    }
}

impl RequestRecord {
    /// Creates the record of a request that the client refused before it was signed.
    pub fn from_local_refusal(
        terminal: TerminalIndex,
        operation: Operation,
        due_at: Micros,
        refused_at: Micros,
    ) -> Self {
        Self {
            terminal,
            created_at: 0,
            digest_prefix: 0,
            operation,
            is_retry: false,
            due_at,
            sent_at: refused_at,
            answered_at: refused_at,
            answer: Answer::Refused(Refusal::Busy),
        }
    }

    /// Starts the record of a first submission, as unanswered.
    pub fn new(
        terminal: TerminalIndex,
        request: &Request,
        due_at: Micros,
        sent_at: Micros,
    ) -> Self {
        Self {
            terminal,
            created_at: request.id.created_at,
            digest_prefix: get_digest_prefix(&request.digest),
            operation: request.operation.clone(),
            is_retry: false,
            due_at,
            sent_at,
            answered_at: sent_at,
            answer: Answer::Unanswered,
        }
    }
}

/// Decodes concatenated records. A record that the end of the input cuts short is ignored.
pub fn read_request_records(
    mut reader: impl BufRead,
) -> impl Iterator<Item = io::Result<RequestRecord>> {
    std::iter::from_fn(move || match RequestRecord::deserialize_reader(&mut reader) {
        Ok(record) => Some(Ok(record)),
        Err(error) if error.kind() != ErrorKind::InvalidData => Some(Err(error)),
        Err(error) => reader.fill_buf().is_ok_and(|rest| !rest.is_empty()).then_some(Err(error)),
    })
}

/// A sequence of records that one thread reads.
pub type RecordStream<'a, T> = Box<dyn Iterator<Item = io::Result<T>> + Send + 'a>;

/// The blocks of a replica that did not lie, in the order of certification. Heights may repeat
/// after a restart, and jump after a snapshot.
pub struct ReplicaHistory<'a> {
    pub replica_id: ReplicaId,
    pub blocks: RecordStream<'a, BlockRecord>,
}

/// What one process used in one phase.
#[derive(Debug, Clone, Default, PartialEq, Serialize, Deserialize)]
pub struct ProcessUsage {
    /// `None` for a load process.
    pub replica_id: Option<ReplicaId>,
    pub phase_index: usize,
    pub cpu_us: Micros,
    /// By thread name, without a numeric suffix.
    pub thread_cpu_us: BTreeMap<String, Micros>,
    /// The time for which they were runnable without a core.
    #[serde(default)]
    pub thread_wait_us: BTreeMap<String, Micros>,
    pub peak_rss_bytes: u64,
    pub peak_open_files: u64,
    pub peak_disk_bytes: u64,
    pub view_changes: u64,
}

/// One fault as it hit one replica. Times are since the start of the first phase.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
pub struct FaultRecord {
    pub kind: FaultKind,
    pub replica: ReplicaId,
    pub start_s: f64,
    pub end_s: f64,
    /// From the end of an outage until the replica had caught up and voted again.
    pub voting_after_s: Option<f64>,
}

/// What the driver of a run saw beside the history.
#[derive(Debug, Clone, Default, PartialEq, Serialize, Deserialize)]
pub struct Observations {
    pub usage: Vec<ProcessUsage>,
    pub faults: Vec<FaultRecord>,
    #[serde(default)]
    pub days: Vec<DayRecord>,
    /// Each fails the check, such as a replica that exited by itself.
    pub failures: Vec<String>,
}

/// The end of one business day of a scenario with a back office.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
pub struct DayRecord {
    pub day: wulan_types::Day,
    pub closed_at_s: f64,
    pub closing_height: wulan_types::Height,
    pub statement_bank: ReplicaId,
    pub statement_row_count: u64,
    /// From the close until that bank's statement was verified.
    pub statement_delay_s: f64,
    /// From the close until then, and until the audit had passed it.
    pub audit_delay_s: f64,
    /// The archives have then deleted their segments below this height.
    pub archive_start_height: wulan_types::Height,
    pub deleted_file_count: u64,
}

impl Observations {
    /// Appends all of `other`.
    pub fn merge_observations(&mut self, other: Self) {
        self.usage.extend(other.usage);
        self.faults.extend(other.faults);
        self.days.extend(other.days);
        self.failures.extend(other.failures);
    }
}

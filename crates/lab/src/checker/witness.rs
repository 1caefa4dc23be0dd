//! What one host contributes to the check across hosts.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use wulan_types::{
    AgreedConditions, Decision, Epoch, Height, Micros, ProtocolKind, ReplicaId, Replication,
    TipMode,
};

use crate::checker::tables::{HeaderTable, OrderTable};
use crate::checker::violations::{ViolationKind, Violations};
use crate::records::RunDescription;

/// What other hosts need to know of one host's history.
#[derive(Debug, Clone, Default, PartialEq, Serialize, Deserialize)]
pub struct Witness {
    pub violations: Violations,
    /// The submissions that had a receipt.
    pub receipt_count: u64,
    /// The model has replayed all blocks up to this height.
    pub replayed_height: Height,
    pub final_heights: BTreeMap<ReplicaId, Height>,
    pub epochs: BTreeMap<Epoch, EpochRecord>,
    pub(super) replica_headers: HeaderTable,
    /// The headers of receipts that no replica on this host confirmed.
    pub(super) receipt_headers: HeaderTable,
    pub(super) highest_receipt_height: Height,
    pub(super) order: OrderTable,
    /// Each bank's rows in the replayed blocks, if feeds are followed.
    #[serde(default)]
    pub(super) feeds: Vec<crate::feed_digest::FeedDigest>,
}

impl Witness {
    /// Makes the encoding smaller and the checks between hosts less precise.
    pub fn reduce_precision(&mut self) {
        self.replica_headers.shorten_prefixes();
        self.receipt_headers.shorten_prefixes();
        self.order.double_stride();
    }

    /// Returns how many bits of each header digest are compared.
    pub fn get_header_bits(&self) -> u32 {
        self.replica_headers.get_bit_count().min(self.receipt_headers.get_bit_count())
    }

    /// Returns how many consecutive heights the real-time check treats as one.
    pub fn get_order_stride(&self) -> u64 {
        self.order.get_stride()
    }

    pub fn merge_witness(&mut self, other: Self) {
        self.violations.merge_violations(other.violations);
        self.receipt_count += other.receipt_count;
        if other.replayed_height >= self.replayed_height && !other.feeds.is_empty() {
            self.feeds = other.feeds;
        }
        self.replayed_height = self.replayed_height.max(other.replayed_height);
        self.highest_receipt_height = self.highest_receipt_height.max(other.highest_receipt_height);
        if let Some(height) = self.replica_headers.merge_table(other.replica_headers) {
            let (ids, other_ids) = (self.final_heights.keys(), other.final_heights.keys());
            self.violations.add_violation(ViolationKind::Fork, || {
                format!("replicas {other_ids:?} and {ids:?} disagree on header {height}")
            });
        }
        if let Some(height) = self.receipt_headers.merge_table(other.receipt_headers) {
            self.violations.add_violation(ViolationKind::Fork, || {
                format!("terminals hold receipts of two different headers at height {height}")
            });
        }
        self.final_heights.extend(other.final_heights);
        self.order.merge_table(other.order);
        for (epoch, record) in other.epochs {
            self.epochs.entry(epoch).or_insert_with(|| record.clone()).merge_record(record);
        }
    }

    /// Drops the receipts' headers that a replica's chain confirms or contradicts.
    pub fn match_receipt_headers(&mut self) {
        if let Some(height) = self.receipt_headers.subtract_table(&self.replica_headers) {
            self.violations.add_violation(ViolationKind::Fork, || {
                format!("a receipt's header at height {height} differs from the replicas' header")
            });
        }
    }
}

/// Converts a time of the records to whole milliseconds since the start of the first phase.
pub(crate) fn get_elapsed_ms(run: &RunDescription, time: Micros) -> u32 {
    u32::try_from(time.saturating_sub(run.started_at) / 1_000).unwrap_or(u32::MAX - 1)
}

/// What a replica saw of one epoch.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
pub struct EpochRecord {
    pub protocol: ProtocolKind,
    /// When the first block was certified.
    pub started_at: Micros,
    /// The proposer of the first block that has one.
    pub leader: Option<ReplicaId>,
    pub block_count: u64,
    pub request_count: u64,
    /// The changes that its blocks show.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub events: Vec<wulan_node::TimelineEvent>,
    /// The decision that configured this epoch.
    pub decision: Option<DecisionSummary>,
}

/// What a report shows of a decision, besides the protocol.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
pub struct DecisionSummary {
    pub reason: String,
    pub tip_mode: TipMode,
    pub replication: Replication,
    pub inactive_lanes: Vec<ReplicaId>,
    pub conditions: Option<AgreedConditions>,
}

impl DecisionSummary {
    pub fn from_decision(decision: &Decision) -> Self {
        Self {
            reason: wulan_learner::describe_reasons(&decision.reasons),
            tip_mode: decision.configuration.tip_mode,
            replication: decision.configuration.replication,
            inactive_lanes: decision.configuration.list_inactive_lanes(),
            conditions: decision.conditions,
        }
    }
}

impl EpochRecord {
    /// Keeps the more complete view. A replica that caught up late has a late start time.
    pub(super) fn merge_record(&mut self, other: Self) {
        let started_at = self.started_at.min(other.started_at);
        // Only a replica that has the decision can tell `leaderless` from `zyzzyva`.
        let protocol = if self.decision.is_some() { self.protocol } else { other.protocol };
        let decision = self.decision.take().or(other.decision.clone());
        let has_gap = self.events.iter().any(|event| event.kind == wulan_node::EventKind::Gap);
        if other.block_count + u64::from(has_gap) > self.block_count {
            *self = other;
        }
        (self.started_at, self.protocol, self.decision) = (started_at, protocol, decision);
    }
}

//! What a terminal does about changes of the members' keys.

use std::collections::BTreeMap;

use wulan_types::{
    CertifiedChange, ClientMessage, Height, Micros, QueryKind, Receipt, ReplicaId, RequestId,
    SECOND, SignedQuery,
};

use super::{Output, Terminal};
use crate::Cluster;

/// Covers the 10 s after a change at a terminal's highest rate.
const MAX_TRACKED_REQUESTS: usize = 500_000;
/// The least time between two equal queries to one replica.
const QUERY_INTERVAL: Micros = SECOND;

#[derive(Default)]
pub(super) struct KeyTracker {
    /// When each replica was asked for changes, and how many were known then.
    queries: BTreeMap<ReplicaId, (Micros, u32)>,
    /// By creation time and nonce, the lowest height at which a request of this terminal executes.
    /// Other processes may have the same key and another clock, so a range of times would not do.
    min_heights: BTreeMap<(Micros, u64), Height>,
    /// Unix time minus monotonic time.
    clock_offset_us: Micros,
}

impl KeyTracker {
    /// Notes that the latest known change existed before the request `id`, unless its time shows that.
    pub fn record_creation(&mut self, id: &RequestId, cluster: &Cluster) {
        let earliest_time =
            *cluster.get_genesis().parameters.get_validity_window(id.created_at).start();
        let min_height = cluster.verifier.read_history(|history| {
            let header = &history.get_changes().last()?.certificate.header;
            (earliest_time <= header.ledger_time).then_some(header.height + 1)
        });
        self.min_heights.extend(min_height.map(|height| ((id.created_at, id.nonce), height)));
        if self.min_heights.len() > MAX_TRACKED_REQUESTS {
            self.min_heights.pop_first();
        }
    }
}

impl Terminal {
    /// Tells the terminal the Unix time, for the queries that it sends of its own accord.
    pub fn set_unix_time(&mut self, now: Micros, unix_time: Micros) {
        self.key_tracker.clock_offset_us = unix_time.wrapping_sub(now);
    }

    /// Also rejects retired keys for a request that this terminal signed after it knew of their
    /// retirement. Timestamps prove that only after `validity_before_us`.
    pub(super) fn verify_receipt(&self, receipt: &Receipt) -> bool {
        let (id, height) = (&receipt.proof.entry.id, receipt.certificate.header.height);
        let min_height = self.key_tracker.min_heights.get(&(id.created_at, id.nonce));
        let is_too_low = min_height.is_some_and(|&min_height| height < min_height)
            && id.terminal == self.signer.get_verifying_key();
        !is_too_low && self.cluster.verify_receipt_signatures(receipt)
    }

    /// Lets `replica` justify an answer that is invalid after the first `known_count` changes.
    pub(super) fn request_changes(&mut self, now: Micros, replica: ReplicaId, known_count: u32) {
        let tracker = &mut self.key_tracker;
        let previous = tracker.queries.get(&replica);
        if previous
            .is_some_and(|&(time, count)| count == known_count && now < time + QUERY_INTERVAL)
        {
            return;
        }
        tracker.queries.insert(replica, (now, known_count));
        let (created_at, kind) =
            (now.wrapping_add(tracker.clock_offset_us), QueryKind::KeyChanges { known_count });
        let Ok(query) = SignedQuery::sign(&*self.signer, self.get_cluster_id(), created_at, kind)
        else {
            // Like a lost query, it is repeated after the next invalid answer.
            return;
        };
        let message = ClientMessage::Query(query);
        self.router.outputs.push(Output::Send { replica, message, hedge_age: None });
    }

    /// Adopts the valid ones of `changes`, and ends the avoidance of a replica that they justify.
    pub(super) fn handle_changes(&mut self, replica: ReplicaId, changes: &[CertifiedChange]) {
        self.cluster.add_key_changes(changes);
        let query = self.key_tracker.queries.remove(&replica);
        if query.is_some_and(|(_, known_count)| known_count < self.cluster.get_change_count()) {
            *self.cluster.lock_selector().get_breaker_mut(replica) = Default::default();
        }
    }
}

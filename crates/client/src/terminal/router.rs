//! Chooses the replicas that a submission is sent to, and when.

use std::sync::Arc;

use wulan_types::{Micros, PublicKey, ReplicaId, hash_value};

use super::Output;
use super::submission::{Attempt, AttemptState, Submission};
use crate::Cluster;
use crate::health::MAX_TIMEOUT;

/// A request that is overtaken by this many timeouts is lost, even at a replica that answers others.
const LOSS_TIMEOUT_COUNT: u64 = 3;

pub(super) struct Router {
    pub(super) cluster: Arc<Cluster>,
    pub(super) home_replica: ReplicaId,
    /// The home replica, then the others in an order that differs between terminals.
    order: Vec<ReplicaId>,
    /// Uniform in 0..256, and fixed for the terminal.
    jitter: u64,
    pub(super) outputs: Vec<Output>,
}

impl Router {
    pub(super) fn new(cluster: Arc<Cluster>, key: &PublicKey, home_replica: ReplicaId) -> Self {
        let mut order: Vec<_> = cluster.get_committee().get_ids().collect();
        order.sort_by_cached_key(|&replica| {
            (replica != home_replica).then(|| hash_value("failover", &(key, replica)))
        });
        Self { cluster, home_replica, order, jitter: u64::from(key.0[0]), outputs: Vec::new() }
    }

    fn is_suspected(&self, now: Micros, replica: ReplicaId) -> bool {
        self.cluster.health.lock_replica(replica).is_suspected(now)
    }

    /// Returns the replica that a new request goes to.
    pub(super) fn select_entry_replica(&self, now: Micros) -> ReplicaId {
        let is_usable = |&replica: &ReplicaId| {
            let health = self.cluster.health.lock_replica(replica);
            !health.is_suspected(now) && self.jitter < health.get_share(now)
        };
        let replicas = || self.order.iter().copied();
        (replicas().find(is_usable))
            .or_else(|| replicas().find(|&replica| !self.is_suspected(now, replica)))
            .unwrap_or(self.home_replica)
    }

    /// Sends `submission` to `replica` and restarts its timer.
    pub(super) fn send_to(&mut self, now: Micros, submission: &mut Submission, replica: ReplicaId) {
        submission.attempts.retain(|attempt| attempt.replica != replica);
        submission.attempts.push(Attempt { replica, sent_at: now, state: AttemptState::Waiting });
        let timeout = self.cluster.health.lock_replica(replica).get_timeout();
        let backoff = (timeout + timeout * u64::from(submission.retry_count) / 2).min(MAX_TIMEOUT);
        submission.retry_at = now + backoff + backoff * self.jitter / 1_024;
        self.outputs.push(Output::Send { replica, message: submission.message.clone() });
    }

    /// Sends `submission` to one more replica that is neither tried nor suspected, if one exists.
    pub(super) fn fail_over(&mut self, now: Micros, submission: &mut Submission) {
        let is_candidate = |&replica: &ReplicaId| {
            submission.find_attempt(replica).is_none() && !self.is_suspected(now, replica)
        };
        if let Some(replica) = self.order.iter().copied().find(is_candidate) {
            self.send_to(now, submission, replica);
        }
    }

    /// Handles the expiry of the retry timer. Without evidence against the replicas that hold the
    /// submission, the whole cluster may be slow, so the retry needs the process's budget.
    pub(super) fn retry_submission(&mut self, now: Micros, submission: &mut Submission) {
        let has_evidence = submission.list_waiting().all(|attempt| self.is_lost(now, attempt))
            && self.order.iter().any(|&replica| !self.is_suspected(now, replica));
        if !has_evidence && !self.cluster.health.claim_speculative_retry(now) {
            let timeout = self.cluster.health.lock_replica(self.home_replica).get_timeout();
            submission.retry_at = now + (timeout / 4).max((now - submission.submitted_at) / 8);
            return;
        }
        let waiting_count = submission.list_waiting().count();
        let missing_count =
            self.cluster.get_committee().get_weak_quorum().saturating_sub(waiting_count);
        submission.retry_count += 1;
        for _ in 0..waiting_count.min(missing_count).max(1) {
            let rank_replica = |&replica: &ReplicaId| {
                let sent_at = submission.find_attempt(replica).map(|attempt| attempt.sent_at);
                // A suspicion may be wrong, so it only postpones a replica's turn.
                let delay = if self.is_suspected(now, replica) { MAX_TIMEOUT } else { 0 };
                sent_at.map_or(submission.submitted_at, |sent_at| sent_at + 1) + delay
            };
            if let Some(replica) = self.order.iter().copied().min_by_key(rank_replica) {
                self.send_to(now, submission, replica);
            }
        }
    }

    /// Returns whether `attempt` will probably get no answer. Suspects its replica if that has
    /// been silent while later requests were saved.
    fn is_lost(&self, now: Micros, attempt: &Attempt) -> bool {
        let overtaking_time = self.cluster.health.get_overtaking_time(attempt.sent_at);
        let mut health = self.cluster.health.lock_replica(attempt.replica);
        if health.is_suspected(now) {
            return true;
        }
        let timeout = health.get_timeout();
        if overtaking_time >= timeout / 2 && health.is_silent_since(now.saturating_sub(timeout)) {
            health.record_failure(now);
            return true;
        }
        overtaking_time >= LOSS_TIMEOUT_COUNT * timeout
    }

    /// Records that `replica` delivered the verified receipt of `submission` first.
    pub(super) fn record_receipt(&self, now: Micros, submission: &Submission, replica: ReplicaId) {
        let health = &self.cluster.health;
        let Some(winner) = submission.find_attempt(replica) else { return };
        let was_retried = submission.list_waiting().any(|other| other.sent_at > winner.sent_at);
        health.record_receipt(now, replica, winner.sent_at, was_retried);
        health.record_progress(submission.submitted_at);
        for loser in submission.attempts.iter().take_while(|attempt| attempt.replica != replica) {
            let mut health = health.lock_replica(loser.replica);
            match loser.state {
                AttemptState::Waiting
                    if loser.sent_at < winner.sent_at && health.is_silent_since(loser.sent_at) =>
                {
                    health.record_failure(now);
                }
                // This process may have run out of failover connections, which is no fault of the replica.
                AttemptState::Failed if loser.replica != self.home_replica => {}
                _ if health.is_suspected(now) => {}
                _ => health.add_penalty(now),
            }
        }
    }
}

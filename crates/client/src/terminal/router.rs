//! Chooses the replicas that a submission is sent to, and when.

use std::sync::Arc;

use wulan_types::{Micros, PublicKey, ReplicaId, hash_value};

use super::Output;
use super::submission::{Attempt, AttemptState, Submission};
use crate::Cluster;
use crate::health::{INITIAL_TIMEOUT, MAX_TIMEOUT};

/// A request that is overtaken by this many timeouts is lost, even at a replica that answers others.
const LOSS_TIMEOUT_COUNT: u64 = 3;

pub(super) struct Router {
    pub(super) cluster: Arc<Cluster>,
    pub(super) home_replica: ReplicaId,
    /// The home replica, then the others in an order that differs between terminals. A replica that
    /// wins a retry moves to the front of those.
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
            !health.is_suspected(now)
                && self.jitter < health.get_share(now)
                && (replica == self.home_replica || !health.is_overdue(now))
        };
        let replicas = || self.order.iter().copied();
        (replicas().find(is_usable))
            .or_else(|| replicas().find(|&replica| !self.is_suspected(now, replica)))
            .unwrap_or(self.home_replica)
    }

    fn add_jitter(&self, duration: Micros) -> Micros {
        duration + duration * self.jitter / 1_024
    }

    /// Sends `submission` to `replica`, and returns the time at which its reply is late.
    fn send_to(&mut self, now: Micros, submission: &mut Submission, replica: ReplicaId) -> Micros {
        submission.attempts.retain(|attempt| attempt.replica != replica);
        submission.attempts.push(Attempt { replica, sent_at: now, state: AttemptState::Waiting });
        self.outputs.push(Output::Send { replica, message: submission.message.clone() });
        let mut health = self.cluster.health.lock_replica(replica);
        health.record_transmission(now);
        let timeout = health.get_timeout();
        // Faulty replicas can raise their own timeouts, so those must not pace the search for a
        // correct one.
        let is_searching = submission.retry_count > 0
            && submission.attempts.len() < self.cluster.get_committee().get_weak_quorum();
        let limit = if is_searching { INITIAL_TIMEOUT } else { MAX_TIMEOUT };
        now + self
            .add_jitter((timeout + timeout * u64::from(submission.retry_count) / 2).min(limit))
    }

    /// Sends `submission` to `replica` and restarts its timer.
    pub(super) fn start_round(
        &mut self,
        now: Micros,
        submission: &mut Submission,
        replica: ReplicaId,
    ) {
        submission.retry_at = self.send_to(now, submission, replica);
        submission.latest_retry_at = now + self.add_jitter(INITIAL_TIMEOUT);
    }

    /// Sends `submission` to one more replica that is neither tried nor suspected, if one exists.
    pub(super) fn fail_over(&mut self, now: Micros, submission: &mut Submission) {
        let candidates = self.order.iter().copied().filter(|&replica| {
            submission.find_attempt(replica).is_none() && !self.is_suspected(now, replica)
        });
        let is_overdue =
            |&replica: &ReplicaId| self.cluster.health.lock_replica(replica).is_overdue(now);
        if let Some(replica) = candidates.min_by_key(is_overdue) {
            let late_at = self.send_to(now, submission, replica);
            submission.retry_at = submission.retry_at.max(late_at.min(submission.latest_retry_at));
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
        let committee = self.cluster.get_committee();
        // One correct replica answers a request, but a lookup may need f + 1.
        let missing_count = match submission.get_lookup_id() {
            Some(_) => committee.get_size() - submission.attempts.len(),
            None => committee.get_weak_quorum().saturating_sub(submission.list_waiting().count()),
        };
        submission.retry_count += 1;
        for _ in 0..submission.attempts.len().min(missing_count).max(1) {
            let replica = self.select_retry_replica(now, submission);
            self.start_round(now, submission, replica);
        }
    }

    /// Prefers replicas that have not had `submission`, and among them one that owes the process no
    /// reply. The few retries that the budget allows then go to different replicas.
    fn select_retry_replica(&self, now: Micros, submission: &Submission) -> ReplicaId {
        let rank_replica = |&replica: &ReplicaId| {
            let sent_at = submission.find_attempt(replica).map(|attempt| attempt.sent_at);
            let health = self.cluster.health.lock_replica(replica);
            // A suspicion may be wrong, so it only postpones a replica's turn.
            let is_avoided = health.is_suspected(now) || health.is_overdue(now);
            let delay = if is_avoided { MAX_TIMEOUT } else { 0 };
            let due_at = sent_at.map_or(submission.submitted_at, |sent_at| sent_at + 1) + delay;
            (due_at, health.get_awaited_time(now).is_some())
        };
        self.order.iter().copied().min_by_key(rank_replica).unwrap_or(self.home_replica)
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
        overtaking_time >= (LOSS_TIMEOUT_COUNT * timeout).min(MAX_TIMEOUT)
    }

    /// Records the home replica's receipt of a probe. It counts only if it would have been timely
    /// at the replica that is used instead.
    pub(super) fn record_probe_receipt(&self, now: Micros, sent_at: Micros) {
        let health = &self.cluster.health;
        let entry_replica = self.select_entry_replica(now);
        let timeout = health.lock_replica(entry_replica).get_timeout();
        if entry_replica == self.home_replica || now <= sent_at + timeout {
            health.record_receipt(now, self.home_replica, sent_at, false);
        }
    }

    /// Records that `replica` delivered the verified receipt of `submission` first.
    pub(super) fn record_receipt(
        &mut self,
        now: Micros,
        submission: &Submission,
        replica: ReplicaId,
    ) {
        let health = &self.cluster.health;
        let Some(winner) = submission.find_attempt(replica) else { return };
        if submission.attempts.len() > 1
            && let Some(index) = self.order[1..].iter().position(|&other| other == replica)
        {
            self.order[1..=index + 1].rotate_right(1);
        }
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
                // This process may have run out of file descriptors, which is no fault of the replica.
                AttemptState::Failed if loser.replica != self.home_replica => {}
                _ if health.is_suspected(now) => {}
                _ => health.add_penalty(now),
            }
        }
    }
}

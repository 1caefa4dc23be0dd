//! Chooses the replicas that a submission is sent to, and when.
//!
//! A request goes to one entry replica. A second replica gets a copy once the request is late (a
//! hedge), or at once to compare the two (a probe). The first receipt decides which is used next.

use std::sync::Arc;

use wulan_types::{
    MILLISECOND, Micros, Notice, PublicKey, Refusal, ReplicaId, SECOND, Threshold, hash_value,
};

use super::Output;
use super::submission::{Attempt, AttemptState, Routing, Submission};
use crate::Cluster;
use crate::health::{BusyEvidence, DelayCause, Health};

const MAX_HEDGE_DELAY: Micros = SECOND;
/// From this age a submission may search: each round doubles its replicas, up to f + 1.
const SEARCH_AGE: Micros = 1_500 * MILLISECOND;
/// A terminal takes one fixed value from each range, so that terminals do not act together.
const ROUND_INTERVAL_RANGE: (Micros, Micros) = (750 * MILLISECOND, SECOND);
const DELAYED_ROUND_INTERVAL_RANGE: (Micros, Micros) = (4 * SECOND, 5 * SECOND);
const PROBE_INTERVAL_RANGE: (Micros, Micros) = (2 * SECOND, 3 * SECOND);
/// The number of late requests after which the entry replica is probed.
const LATE_COUNT_RANGE: (u64, u64) = (3, 11);
const REDIRECT_DURATION_RANGE: (Micros, Micros) = (2 * SECOND, 4 * SECOND);
/// `Busy` from fewer than f + 1 replicas ends a request only this soon after a receipt.
const SERVICE_WINDOW: Micros = 30 * SECOND;

pub(super) struct Router {
    cluster: Arc<Cluster>,
    /// The home replica, the standby, and the others in an order that differs between terminals.
    order: Vec<ReplicaId>,
    /// Zero from the home replica's first receipt without a redirect.
    redirected_until: Micros,
    /// Whether one request is testing if the home replica still redirects.
    is_returning: bool,
    jitter: u8,
    pub(super) outputs: Vec<Output>,
}

impl Router {
    pub(super) fn new(cluster: Arc<Cluster>, key: &PublicKey, home_replica: ReplicaId) -> Self {
        let mut order: Vec<_> = cluster.get_committee().get_ids().collect();
        order.sort_by_cached_key(|&replica| {
            (replica != home_replica).then(|| hash_value("failover", &(key, replica)))
        });
        Self {
            cluster,
            order,
            redirected_until: 0,
            is_returning: false,
            jitter: key.0[0],
            outputs: Vec::new(),
        }
    }

    fn get_home_replica(&self) -> ReplicaId {
        self.order[0]
    }

    fn apply_jitter(&self, (low, high): (u64, u64)) -> u64 {
        low + (high - low) * u64::from(self.jitter) / 256
    }

    /// Returns the first replica after the home replica that is not avoided.
    pub(super) fn find_standby_replica(&self, now: Micros, health: &Health) -> Option<ReplicaId> {
        self.order[1..].iter().copied().find(|&other| !health.get_replica(other).is_avoided(now))
    }

    /// Returns the replica that a new request goes to.
    fn select_entry_replica(&self, now: Micros, health: &Health) -> ReplicaId {
        let home_replica = self.get_home_replica();
        let is_away =
            now < self.redirected_until || health.get_replica(home_replica).is_avoided(now);
        is_away.then(|| self.find_standby_replica(now, health)).flatten().unwrap_or(home_replica)
    }

    /// Returns the latency above which a request at `replica` is late. Ordering takes at least two
    /// round trips, so the one to another bank's replica adds at most half.
    fn get_threshold(&self, health: &Health, replica: ReplicaId) -> Micros {
        let threshold = health.latency.get_threshold();
        if replica == self.get_home_replica() { threshold } else { threshold * 3 / 2 }
    }

    fn get_hedge_delay(&self, health: &Health, replica: ReplicaId) -> Micros {
        self.get_threshold(health, replica).min(MAX_HEDGE_DELAY)
    }

    /// A redirect names no target and counts only from the home replica, so it attracts nobody.
    pub(super) fn handle_notice(
        &mut self,
        now: Micros,
        health: &mut Health,
        replica: ReplicaId,
        notice: Notice,
    ) {
        match notice {
            Notice::Redirect if replica == self.get_home_replica() => {
                self.redirected_until = now + self.apply_jitter(REDIRECT_DURATION_RANGE);
                self.is_returning = false;
            }
            Notice::Delayed => health.get_replica_mut(replica).record_delay_report(now),
            Notice::Redirect | Notice::HedgeDeclined => {}
        }
    }

    /// Withdraws the hedge that `replica` has declined. Its own latency is at least the hedge's age.
    pub(super) fn record_decline(
        &self,
        now: Micros,
        health: &mut Health,
        submission: &mut Submission,
        replica: ReplicaId,
    ) {
        let is_declined = |attempt: &mut Attempt| attempt.replica == replica && attempt.is_hedge;
        let Some(hedge) = submission.attempts.extract_if(1.., is_declined).next() else { return };
        let age = hedge.sent_at - submission.submitted_at;
        if age >= MAX_HEDGE_DELAY {
            health.get_replica_mut(replica).record_delay_report(now);
        }
        health.latency.record_shared_sample(now, age.min(MAX_HEDGE_DELAY));
        health.get_replica_mut(submission.attempts[0].replica).record_probe(false);
    }

    fn send_copy(
        &mut self,
        now: Micros,
        submission: &mut Submission,
        replica: ReplicaId,
        is_hedge: bool,
    ) {
        let is_hedge = is_hedge && submission.is_request();
        let hedge_age = is_hedge.then(|| now - submission.submitted_at);
        let first_sent_at =
            submission.find_attempt(replica).map_or(now, |attempt| attempt.first_sent_at);
        submission.attempts.retain(|attempt| attempt.replica != replica);
        submission.attempts.push(Attempt {
            replica,
            sent_at: now,
            first_sent_at,
            is_hedge,
            state: AttemptState::Waiting,
        });
        self.outputs.push(Output::Send { replica, message: submission.message.clone(), hedge_age });
    }

    /// Sends a new submission and starts its timer.
    pub(super) fn start_submission(
        &mut self,
        now: Micros,
        health: &mut Health,
        submission: &mut Submission,
    ) {
        health.budget.record_submission();
        let replica = match submission.routing {
            Routing::Fixed(replica) => replica,
            _ => self.select_entry_replica(now, health),
        };
        // A congested port's next redirect may take a second, so the other requests stay away.
        if replica == self.get_home_replica()
            && submission.is_request()
            && (1..=now).contains(&self.redirected_until)
        {
            (self.redirected_until, self.is_returning) = (now + REDIRECT_DURATION_RANGE.0, true);
        }
        let can_probe = submission.routing == Routing::Entry
            && submission.is_request()
            && !health.overload.is_ongoing(now);
        let probed = can_probe.then(|| self.claim_probe(now, health, replica)).flatten();
        match probed {
            Some(pair) => {
                submission.routing = Routing::Probe;
                pair.into_iter()
                    .for_each(|replica| self.send_copy(now, submission, replica, false));
            }
            None => self.send_copy(now, submission, replica, false),
        }
        submission.retry_at = now + self.get_hedge_delay(health, replica);
        submission.latest_retry_at = now + MAX_HEDGE_DELAY;
    }

    /// Returns a replica to probe and the one to compare it with: an avoided home replica with
    /// the entry replica, or an entry replica that is often late with the next one.
    fn claim_probe(
        &self,
        now: Micros,
        health: &mut Health,
        entry_replica: ReplicaId,
    ) -> Option<[ReplicaId; 2]> {
        let (home_replica, interval) =
            (self.get_home_replica(), self.apply_jitter(PROBE_INTERVAL_RANGE));
        let home = health.get_replica_mut(home_replica);
        if entry_replica != home_replica
            && home.is_avoided(now)
            && !home.has_reported_delay(now)
            && home.claim_probe(now, interval)
        {
            return Some([home_replica, entry_replica]);
        }
        let late_count = health.get_replica(entry_replica).count_late_requests();
        if u64::from(late_count) < self.apply_jitter(LATE_COUNT_RANGE) {
            return None;
        }
        let mut others = self.order.iter().copied().filter(|&other| other != entry_replica);
        let other = others.find(|&other| !health.get_replica(other).is_avoided(now))?;
        let is_due = !health.get_replica(other).has_reported_delay(now)
            && health.get_replica_mut(entry_replica).claim_probe(now, interval);
        is_due.then_some([entry_replica, other])
    }

    fn select_next_replica(
        &self,
        now: Micros,
        health: &Health,
        submission: &Submission,
    ) -> ReplicaId {
        let best = self
            .order
            .iter()
            .min_by_key(|&&replica| rank_replica(now, health, submission, replica));
        best.copied().unwrap_or(self.get_home_replica())
    }

    /// Sends `submission` to one more replica that is neither tried nor avoided, if one exists.
    pub(super) fn fail_over(&mut self, now: Micros, health: &Health, submission: &mut Submission) {
        let replica = self.select_next_replica(now, health, submission);
        if submission.find_attempt(replica).is_none()
            && !health.get_replica(replica).is_avoided(now)
        {
            self.send_copy(now, submission, replica, false);
            let late_at = now + self.get_hedge_delay(health, replica);
            submission.retry_at = submission.retry_at.max(late_at.min(submission.latest_retry_at));
        }
    }

    /// Handles the expiry of the retry timer.
    pub(super) fn hedge_submission(
        &mut self,
        now: Micros,
        health: &mut Health,
        submission: &mut Submission,
    ) {
        let search_count = self.claim_search(now, health, submission);
        for _ in 0..search_count {
            let replica = self.select_next_replica(now, health, submission);
            self.send_copy(now, submission, replica, false);
        }
        let hedge =
            (search_count == 0).then(|| self.claim_hedge(now, health, submission)).flatten();
        if let Some(replica) = hedge {
            self.send_copy(now, submission, replica, true);
        }
        if search_count == 0 && hedge.is_none() {
            let age = now - submission.submitted_at;
            // In a stall, checking every pending request often would cost more than sending them.
            let delay = if is_cluster_slow(now, health, submission) {
                SEARCH_AGE
            } else {
                age.min(MAX_HEDGE_DELAY) / 2
            };
            submission.retry_at = now + delay;
        } else {
            submission.retry_at = now + self.apply_jitter(ROUND_INTERVAL_RANGE);
        }
        submission.latest_retry_at = submission.retry_at;
    }

    /// Returns how many more replicas get `submission` in a round of its search. Only this and a
    /// failover open new connections.
    fn claim_search(&self, now: Micros, health: &mut Health, submission: &Submission) -> usize {
        let is_cluster_slow = is_cluster_slow(now, health, submission);
        let due_at = match is_cluster_slow {
            true => {
                submission.get_widening_time() + self.apply_jitter(DELAYED_ROUND_INTERVAL_RANGE)
            }
            false => submission.submitted_at + SEARCH_AGE,
        };
        let is_served = health.has_receipt_within(now, MAX_HEDGE_DELAY);
        // Two faulty replicas may drop more requests than one search at a time can save.
        // A backlog reorders requests, but only at a replica that still serves this terminal.
        let is_reordered = is_cluster_slow
            && submission.list_waiting().any(|attempt| {
                health.get_replica(attempt.replica).has_answered_after(attempt.sent_at)
            });
        let overtaking_limit =
            if is_reordered { 2 * DELAYED_ROUND_INTERVAL_RANGE.0 } else { MAX_HEDGE_DELAY };
        let is_dropped =
            health.get_overtaking_time(submission.get_widening_time()) >= overtaking_limit;
        if now < due_at
            || !(is_dropped || health.budget.claim_search(now, submission.digest, is_served))
        {
            return 0;
        }
        let (committee, attempt_count) = (self.cluster.get_committee(), submission.attempts.len());
        // One correct replica answers a request, but a lookup may need f + 1.
        let target_count = match submission.get_lookup_id() {
            Some(_) => committee.get_size(),
            None if attempt_count > 2 || !is_cluster_slow => {
                committee.get_threshold(Threshold::CorrectRecipient)
            }
            None => 0,
        };
        target_count.saturating_sub(attempt_count).clamp(1, attempt_count)
    }

    /// Returns a connected replica that gets a copy of the late `submission`. Without evidence
    /// against those that have it, the whole cluster may be slow, so the copy needs budget.
    fn claim_hedge(
        &self,
        now: Micros,
        health: &mut Health,
        submission: &Submission,
    ) -> Option<ReplicaId> {
        let standby_replica = self.find_standby_replica(now, health);
        // While later requests are saved, its replicas may report a delay that no other one sees.
        let is_overdue = now >= submission.get_last_send_time() + DELAYED_ROUND_INTERVAL_RANGE.0
            && health.get_overtaking_time(submission.submitted_at) > 0;
        let is_usable = |&replica: &ReplicaId| {
            let state = health.get_replica(replica);
            let is_connected = replica == self.get_home_replica()
                || standby_replica == Some(replica)
                || state.has_answered_after(submission.submitted_at);
            let is_waiting = submission.list_waiting().any(|attempt| attempt.replica == replica);
            is_connected
                && !is_waiting
                && (is_overdue || !state.is_avoided(now))
                && !state.has_reported_delay(now)
        };
        let replicas = self.order.iter().copied().filter(is_usable);
        let replica =
            replicas.min_by_key(|&replica| rank_replica(now, health, submission, replica))?;
        let is_allowed = match submission
            .list_waiting()
            .filter(|attempt| !self.is_lost(now, health, attempt))
            .count()
        {
            0 => true,
            _ if is_overdue && !health.overload.is_ongoing(now) => {
                wulan_types::mark_coverage("terminal_hedges_overdue_request", true);
                true
            }
            1 => {
                now >= submission.submitted_at
                    + self.get_hedge_delay(health, self.get_home_replica())
                    && !health.overload.is_ongoing(now)
                    && health.budget.claim_hedge(
                        replica == self.get_home_replica() && now < self.redirected_until,
                    )
            }
            _ => false,
        };
        is_allowed.then_some(replica)
    }

    /// Returns whether `attempt` will probably get no answer.
    fn is_lost(&self, now: Micros, health: &Health, attempt: &Attempt) -> bool {
        health.get_replica(attempt.replica).is_suspected(now)
            || health.get_overtaking_time(attempt.sent_at) >= MAX_HEDGE_DELAY
    }

    /// Returns whether `Busy` ends a request although fewer than f + 1 replicas refused it.
    pub(super) fn accept_busy(&mut self, now: Micros, health: &mut Health) -> bool {
        match health.overload.get_evidence(now) {
            BusyEvidence::WeakQuorum => true,
            BusyEvidence::ReplicasInUse if health.has_receipt_within(now, SERVICE_WINDOW) => {
                let is_verification = health.overload.claim_verification(now, self.jitter);
                if is_verification {
                    // The standby may collude with the home replica, so the next replica replaces it.
                    self.order[1..].rotate_left(1);
                }
                !is_verification
            }
            BusyEvidence::ReplicasInUse | BusyEvidence::None => false,
        }
    }

    /// Records that `replica` delivered the verified receipt of `submission` first.
    pub(super) fn record_receipt(
        &mut self,
        now: Micros,
        health: &mut Health,
        submission: &Submission,
        replica: ReplicaId,
    ) {
        let Some(winner) = submission.find_attempt(replica) else { return };
        if replica == self.get_home_replica() && std::mem::take(&mut self.is_returning) {
            self.redirected_until = 0;
        }
        // The caller chooses a replica to repeat a request, whose receipt may be stored already.
        if matches!(submission.routing, Routing::Fixed(_)) {
            return health.get_replica_mut(replica).record_receipt(now, winner.sent_at);
        }
        let is_timely = now - winner.sent_at <= self.get_threshold(health, replica);
        let is_shared = submission.list_waiting().count() > 1;
        let shared_latency = is_shared.then(|| now - submission.get_last_send_time());
        let mut is_failover = false;
        for slower_attempt in
            submission.attempts.iter().take_while(|attempt| attempt.replica != replica)
        {
            if slower_attempt.sent_at < winner.sent_at
                || slower_attempt.state != AttemptState::Waiting
            {
                is_failover = true;
                // While the winner is delayed too, moving would gain little.
                if !health.get_replica(replica).has_reported_delay(now) {
                    self.record_loss(now, health, slower_attempt);
                }
            }
        }
        if is_failover {
            self.promote_replica(replica);
        } else if submission.routing == Routing::Probe {
            health.get_replica_mut(submission.attempts[0].replica).record_probe(is_timely);
        } else if is_timely {
            health.get_replica_mut(replica).record_timely_request();
        } else {
            let threshold = health.latency.get_threshold();
            let cause = match shared_latency {
                Some(latency) if (threshold / 4..threshold * 3 / 2).contains(&latency) => {
                    DelayCause::AfterHedge
                }
                _ => DelayCause::Unexplained,
            };
            health.get_replica_mut(replica).record_late_request(now, cause);
        }
        if let Some(latency) = shared_latency {
            health.latency.record_shared_sample(now, latency);
        } else {
            health.latency.record_single_sample(now, now - winner.sent_at);
        }
        health.get_replica_mut(replica).record_receipt(now, winner.sent_at);
        health.overload.record_receipt(now, replica);
        health.record_progress(now, submission.submitted_at);
    }

    /// Records that a later copy was answered before `loser`.
    fn record_loss(&self, now: Micros, health: &mut Health, slower_attempt: &Attempt) {
        let is_waiting = slower_attempt.state == AttemptState::Waiting;
        let is_excused = match slower_attempt.state {
            // This process may have run out of file descriptors.
            AttemptState::Failed => slower_attempt.replica != self.get_home_replica(),
            AttemptState::Refused(Refusal::Busy) => health.overload.count_busy_replicas(now) > 1,
            _ => false,
        };
        let state = health.get_replica_mut(slower_attempt.replica);
        if is_waiting && !state.has_answered_after(slower_attempt.sent_at) {
            state.record_failure(now);
        } else if !is_excused {
            state.record_late_request(now, DelayCause::Outperformed);
        }
        if is_waiting {
            health.budget.refund_hedge();
        }
    }

    /// Makes `replica` the standby, unless it is the home replica.
    pub(super) fn promote_replica(&mut self, replica: ReplicaId) {
        if let Some(index) = self.order[1..].iter().position(|&other| other == replica) {
            self.order[1..=index + 1].rotate_right(1);
        }
    }
}

/// Orders the replicas for another copy of `submission`: first those that have not had it or have
/// had it longest ago, and among them those that have answered since.
fn rank_replica(
    now: Micros,
    health: &Health,
    submission: &Submission,
    replica: ReplicaId,
) -> (bool, Micros, bool) {
    let sent_at = submission.find_attempt(replica).map(|attempt| attempt.sent_at);
    let state = health.get_replica(replica);
    // An avoidance may be outdated, so it only postpones a replica.
    let delay = if state.is_avoided(now) { MAX_HEDGE_DELAY } else { 0 };
    let due_at = sent_at.unwrap_or(submission.submitted_at) + delay;
    (sent_at.is_some(), due_at, !state.has_answered_after(submission.submitted_at))
}

fn is_cluster_slow(now: Micros, health: &Health, submission: &Submission) -> bool {
    let is_delayed =
        |attempt: &Attempt| health.get_replica(attempt.replica).has_reported_delay(now);
    health.overload.is_ongoing(now) || submission.list_waiting().any(is_delayed)
}

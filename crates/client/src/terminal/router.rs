//! Applies the [`ReplicaSelector`] to one terminal's order of replicas.
//!
//! A message goes to one entry replica. If no replica that may answer has it, it moves to the next:
//! a failover. Every other copy draws on the retry budget: a hedge of a late message, a search for a
//! correct replica, and a probe of an avoided home replica.

use wulan_types::{
    MILLISECOND, Micros, PublicKey, Refusal, ReplicaId, ReplicaSet, SECOND, get_fault_bound,
    hash_value, mark_coverage,
};

use super::Output;
use super::redirect::RedirectTracker;
use super::submission::{Attempt, AttemptState, Routing, Submission};
use crate::selector::{ReplicaSelector, compute_remote_threshold};

/// A terminal that has left its home replica needs one as its entry replica and one for hedges.
const STANDBY_COUNT: usize = 2;
const MAX_HEDGE_DELAY: Micros = SECOND;
/// A terminal takes one fixed value from each range, so that terminals do not act together.
const ROUND_DURATION_RANGE: (Micros, Micros) = (750 * MILLISECOND, 900 * MILLISECOND);
const PROBE_INTERVAL_RANGE: (Micros, Micros) = (2 * SECOND, 3 * SECOND);
const REDIRECT_DURATION_RANGE: (Micros, Micros) = (2 * SECOND, 4 * SECOND);
const ROTATION_DELAY_RANGE: (Micros, Micros) = (10 * SECOND, 20 * SECOND);
/// After two replicas have refused one request, one `Busy` ends a request until none has come
/// for this long. That needs recent service, so two faulty replicas cannot starve a terminal.
const OVERLOAD_DURATION: Micros = 4 * SECOND;
/// Rounds are this much longer in a slow cluster.
const DELAYED_ROUND_FACTOR: u64 = 5;
/// From this round on, a message may reach three replicas, and twice as many in each further one.
const FIRST_SEARCH_ROUND: u64 = 2;

pub(super) struct Router {
    /// The home replica, and the others in an order that differs between terminals.
    order: Vec<ReplicaId>,
    /// The replicas that may get hedges, since the driver has had time to connect to them. All
    /// terminals hedge when the cluster slows down, and a handshake costs as much as ten requests.
    connected_replicas: ReplicaSet,
    knows_near_peers: bool,
    redirect: RedirectTracker,
    overloaded_until: Micros,
    /// When to replace a standby that has confirmed an overload, since it may collude.
    rotate_at: Option<Micros>,
    /// Set after a hedge has lost. The next request is copied at once, for a fair latency sample.
    needs_sample: bool,
    /// Whether that hedge may have got the request ordered.
    suspects_censorship: bool,
    jitter: u8,
    pub(super) outputs: Vec<Output>,
}

impl Router {
    pub(super) fn new(replica_count: usize, key: &PublicKey, home_replica: ReplicaId) -> Self {
        let mut order: Vec<_> = (0..replica_count as ReplicaId).collect();
        order.sort_by_cached_key(|&replica| {
            (replica != home_replica).then(|| hash_value("failover", &(key, replica)))
        });
        Self {
            connected_replicas: order.iter().copied().take(1 + STANDBY_COUNT).collect(),
            order,
            knows_near_peers: false,
            redirect: RedirectTracker::default(),
            overloaded_until: 0,
            rotate_at: None,
            needs_sample: false,
            suspects_censorship: false,
            jitter: key.0[0],
            outputs: Vec::new(),
        }
    }

    pub(super) fn get_home_replica(&self) -> ReplicaId {
        self.order[0]
    }

    fn apply_jitter(&self, (low, high): (Micros, Micros)) -> Micros {
        low + (high - low) * u64::from(self.jitter) / 256
    }

    fn is_usable(&self, now: Micros, selector: &ReplicaSelector, replica: ReplicaId) -> bool {
        !selector.is_avoided(now, replica)
            && (replica != self.get_home_replica() || !self.redirect.is_redirected(now))
    }

    pub(super) fn list_standbys(&self, now: Micros, selector: &ReplicaSelector) -> Vec<ReplicaId> {
        let others = self.order[1..].iter().copied();
        others.filter(|&other| !selector.is_avoided(now, other)).take(STANDBY_COUNT).collect()
    }

    /// Returns the standbys to connect to. A new one is added only as the target of hedges, and not
    /// while the entry replica reports a delay.
    pub(super) fn reserve_standbys(
        &mut self,
        now: Micros,
        selector: &ReplicaSelector,
    ) -> Vec<ReplicaId> {
        let active: Vec<_> = self.list_active_replicas(now, selector).collect();
        if let [entry, hedge_target] = active[..]
            && !selector.has_reported_delay(now, entry)
        {
            self.connected_replicas.insert(hedge_target);
        }
        let mut standbys = self.list_standbys(now, selector);
        standbys.retain(|&standby| self.connected_replicas.contains(standby));
        standbys
    }

    /// Lists the entry replica, and the standby that gets its hedges.
    fn list_active_replicas(
        &self,
        now: Micros,
        selector: &ReplicaSelector,
    ) -> impl Iterator<Item = ReplicaId> {
        self.order
            .iter()
            .copied()
            .filter(move |&replica| self.is_usable(now, selector, replica))
            .take(2)
    }

    /// Returns the latency above which a request at `replica` is late.
    fn get_hedge_delay(&self, selector: &ReplicaSelector, replica: ReplicaId) -> Micros {
        let threshold = selector.latency.get_threshold();
        let is_home = replica == self.get_home_replica();
        MAX_HEDGE_DELAY.min(if is_home { threshold } else { compute_remote_threshold(threshold) })
    }

    /// A redirect names no target, so it attracts nobody. A standby's must cost no handshake.
    pub(super) fn record_redirect(
        &mut self,
        now: Micros,
        selector: &ReplicaSelector,
        replica: ReplicaId,
    ) {
        if replica == self.get_home_replica() {
            self.redirect.record_redirect(now + self.apply_jitter(REDIRECT_DURATION_RANGE));
        } else if let [first, second] = self.list_standbys(now, selector)[..]
            && first == replica
            && self.connected_replicas.contains(second)
        {
            self.promote_standby(second);
        }
    }

    /// Prefers the home replica's near `peers` as standbys. It must name f + 1, so that it cannot
    /// concentrate its terminals on colluders. Only the first list counts, since a new standby costs a
    /// handshake, and since what the terminal has measured later prevails.
    pub(super) fn record_near_peers(&mut self, replica: ReplicaId, peers: ReplicaSet) {
        let near_count = self.order[1..].iter().filter(|&&other| peers.contains(other)).count();
        if replica == self.get_home_replica()
            && near_count > get_fault_bound(self.order.len())
            && !std::mem::replace(&mut self.knows_near_peers, true)
        {
            self.order[1..].sort_by_key(|&other| !peers.contains(other));
            let standbys = self.order.iter().copied().take(1 + STANDBY_COUNT).collect();
            self.connected_replicas = self.connected_replicas.unite(standbys);
        }
    }

    /// Makes `replica` the first standby, unless it is the home replica.
    fn promote_standby(&mut self, replica: ReplicaId) {
        self.order[1..].sort_by_key(|&other| other != replica);
    }

    /// Moves avoided standbys to the end of the order. Returning to one when its avoidance expires
    /// would cost a handshake, at the same time for all terminals.
    fn skip_avoided_standbys(&mut self, now: Micros, selector: &ReplicaSelector) {
        let others = &mut self.order[1..];
        let index = others.iter().position(|&other| !selector.is_avoided(now, other));
        others.rotate_left(index.unwrap_or(0));
    }

    /// If no replica can replace `standby`, it is avoided, even if only the home replica remains.
    fn demote_slow_standby(
        &mut self,
        now: Micros,
        selector: &mut ReplicaSelector,
        standby: ReplicaId,
    ) {
        mark_coverage("terminal_replaces_slow_standby", true);
        self.order[1..].sort_by_key(|&other| other == standby);
        if self.list_standbys(now, selector).contains(&standby) {
            selector.get_breaker_mut(standby).record_failure(now);
        }
    }

    fn is_overloaded(&self, now: Micros, selector: &ReplicaSelector) -> bool {
        now < self.overloaded_until || selector.is_overloaded(now)
    }

    /// Returns whether the latest `Busy` for `submission` shows an overload, and so ends it.
    pub(super) fn accept_busy(
        &mut self,
        now: Micros,
        selector: &ReplicaSelector,
        submission: &Submission,
    ) -> bool {
        let is_busy = |attempt: &&Attempt| attempt.state == AttemptState::Refused(Refusal::Busy);
        if (now < self.overloaded_until || submission.attempts.iter().filter(is_busy).count() >= 2)
            && !selector.has_capacity(now)
            && selector.has_recent_service(now)
        {
            self.overloaded_until = now + OVERLOAD_DURATION;
            self.rotate_at = self.rotate_at.or(Some(now + self.apply_jitter(ROTATION_DELAY_RANGE)));
        }
        self.is_overloaded(now, selector)
    }

    /// Withdraws the hedge that `replica` has declined. It is as slow, so the latency so far is
    /// usual, and further hedges would only add load.
    pub(super) fn record_decline(
        &self,
        now: Micros,
        selector: &mut ReplicaSelector,
        submission: &mut Submission,
        replica: ReplicaId,
    ) {
        let is_declined = |attempt: &Attempt| attempt.replica == replica && attempt.is_hedge;
        // The first attempt stays, since a submission without any counts as deferred.
        let Some(index @ 1..) = submission.attempts.iter().position(is_declined) else { return };
        submission.attempts.remove(index);
        selector.record_delay_report(now, replica);
        selector
            .latency
            .record_shared_sample(now, (now - submission.submitted_at).min(MAX_HEDGE_DELAY));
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
        self.connected_replicas.insert(replica);
        submission.attempts.retain(|attempt| attempt.replica != replica);
        let state = AttemptState::Waiting;
        submission.attempts.push(Attempt { replica, sent_at: now, is_hedge, state });
        self.outputs.push(Output::Send { replica, message: submission.message.clone(), hedge_age });
    }

    /// Sends a new submission and starts its timer.
    pub(super) fn start_submission(
        &mut self,
        now: Micros,
        selector: &mut ReplicaSelector,
        submission: &mut Submission,
    ) {
        selector.record_submission();
        if self.rotate_at.take_if(|time| now >= *time).is_some() {
            self.order[1..].rotate_left(1);
            self.overloaded_until = 0;
        }
        self.skip_avoided_standbys(now, selector);
        if submission.is_entry_request() {
            self.redirect.record_request(now);
        }
        let home_replica = self.get_home_replica();
        let replica = match submission.routing {
            Routing::Fixed(replica) => replica,
            Routing::Entry => {
                self.list_active_replicas(now, selector).next().unwrap_or(home_replica)
            }
        };
        if submission.is_entry_request() {
            if replica == home_replica {
                self.redirect.record_home_request(now);
            } else if selector.is_avoided(now, home_replica)
                && !self.is_overloaded(now, selector)
                && selector.claim_probe(now, home_replica, self.apply_jitter(PROBE_INTERVAL_RANGE))
            {
                self.send_copy(now, submission, home_replica, false);
            }
        }
        self.send_copy(now, submission, replica, false);
        let standby = self.list_active_replicas(now, selector).nth(1);
        if submission.is_entry_request()
            && std::mem::take(&mut self.needs_sample)
            && let Some(standby) =
                standby.filter(|&standby| !selector.has_reported_delay(now, standby))
            && self.connected_replicas.contains(standby)
            && selector.claim_copy(now, standby, false)
        {
            self.send_copy(now, submission, standby, false);
        }
        submission.retry_at = now + self.get_hedge_delay(selector, replica);
    }

    /// Sends `submission` to one more replica that is neither tried nor avoided, if one exists.
    pub(super) fn fail_over(
        &mut self,
        now: Micros,
        selector: &ReplicaSelector,
        submission: &mut Submission,
    ) {
        let is_candidate = |&replica: &ReplicaId| {
            submission.find_attempt(replica).is_none() && !selector.is_avoided(now, replica)
        };
        let candidates = self.order.iter().copied().filter(is_candidate);
        let candidate = candidates
            .min_by_key(|&replica| !selector.has_answered_since(submission.submitted_at, replica));
        if let Some(replica) = candidate {
            self.send_copy(now, submission, replica, false);
        }
    }

    /// Handles the expiry of the retry timer.
    pub(super) fn retry_submission(
        &mut self,
        now: Micros,
        selector: &mut ReplicaSelector,
        submission: &mut Submission,
    ) {
        let is_delayed =
            |attempt: &Attempt| selector.has_reported_delay(attempt.sent_at, attempt.replica);
        let is_cluster_slow =
            self.is_overloaded(now, selector) || submission.list_waiting().any(is_delayed);
        let base_round = self.apply_jitter(ROUND_DURATION_RANGE);
        let round = base_round * if is_cluster_slow { DELAYED_ROUND_FACTOR } else { 1 };
        let search_at = submission.submitted_at + FIRST_SEARCH_ROUND * round;
        let (is_search, loss_timeout) = (now >= search_at, round.max(2 * base_round));
        let is_lost = |attempt: &Attempt| {
            selector.is_avoided(now, attempt.replica)
                || (now >= attempt.sent_at + loss_timeout
                    && selector.has_answer_since(attempt.sent_at))
        };
        let mut is_failover = submission.list_waiting().all(is_lost);
        // A replica that has answered a later request is not as slow as this one, whatever it reports.
        let faster_replica =
            self.list_answering_replicas(now, selector, submission).find(|&replica| {
                is_failover
                    && submission.find_attempt(replica).is_none()
                    && !self.is_overloaded(now, selector)
                    && now >= submission.submitted_at + loss_timeout
            });
        let is_hedge =
            !is_search && faster_replica.is_none() && submission.list_waiting().next().is_some();
        let targets = if is_search {
            self.list_search_targets(
                now,
                selector,
                submission,
                (now - search_at) / round,
                loss_timeout,
            )
        } else if let Some(replica) = faster_replica {
            vec![replica]
        } else {
            // In a slow cluster, an older report of the standby is probably still true.
            let report_time = if is_failover { now } else { now.saturating_sub(2 * round) };
            let target = self.find_hedge_target(now, selector, submission, report_time);
            Vec::from_iter(target.filter(|&id| is_failover || self.connected_replicas.contains(id)))
        };
        submission.retry_at = now + (now - submission.submitted_at).min(round) / 2;
        if is_failover && !targets.is_empty() {
            for lost in submission.list_waiting() {
                selector.record_missing_answer(now, lost.replica, lost.sent_at);
            }
        }
        for replica in targets {
            let is_free = std::mem::take(&mut is_failover) && !selector.is_avoided(now, replica);
            if is_free || selector.claim_copy(now, replica, is_search) {
                mark_coverage(
                    "terminal_hedges_overdue_request",
                    is_free && is_hedge && is_cluster_slow,
                );
                self.send_copy(now, submission, replica, is_hedge);
                submission.retry_at = now + base_round;
            }
        }
        for deadline in [submission.get_last_send_time() + loss_timeout, search_at] {
            if deadline > now {
                submission.retry_at = submission.retry_at.min(deadline);
            }
        }
    }

    /// Lists the replicas that have answered a request which is no older than `submission`.
    fn list_answering_replicas(
        &self,
        now: Micros,
        selector: &ReplicaSelector,
        submission: &Submission,
    ) -> impl Iterator<Item = ReplicaId> {
        self.order.iter().copied().filter(move |&replica| {
            selector.has_answered_since(submission.submitted_at, replica)
                && !selector.is_avoided(now, replica)
        })
    }

    /// Returns a connected replica for a copy of `submission`, if all that have it are late.
    fn find_hedge_target(
        &self,
        now: Micros,
        selector: &ReplicaSelector,
        submission: &Submission,
        report_time: Micros,
    ) -> Option<ReplicaId> {
        let answering = self.list_answering_replicas(now, selector, submission);
        answering.chain(self.list_active_replicas(now, selector)).find(|&replica| {
            submission.list_waiting().all(|attempt| {
                attempt.replica != replica
                    && now >= attempt.sent_at + self.get_hedge_delay(selector, attempt.replica)
                    && !selector.has_reported_delay(report_time, replica)
                    && !self.is_overloaded(now, selector)
            })
        })
    }

    /// Returns the replicas that get `submission` in one round of its search.
    fn list_search_targets(
        &self,
        now: Micros,
        selector: &ReplicaSelector,
        submission: &Submission,
        round_index: u64,
        loss_timeout: Micros,
    ) -> Vec<ReplicaId> {
        let mut replicas = self.order.clone();
        replicas.sort_by_cached_key(|&replica| {
            let has_answered = selector.has_answered_since(submission.submitted_at, replica);
            (!self.is_usable(now, selector, replica), !has_answered)
        });
        // All requests of a terminal use the same first replicas, which bounds its handshakes.
        // A lookup may need f + 1 answers.
        if submission.get_lookup_id().is_none() {
            let ended_count = submission.attempts.len() - submission.list_waiting().count();
            replicas.truncate(ended_count + (3 << round_index.min(8)));
        }
        replicas.retain(|&replica| {
            submission
                .list_waiting()
                .all(|attempt| attempt.replica != replica || now >= attempt.sent_at + loss_timeout)
        });
        // A replica gets a message again only if no other is left, in case it has lost it.
        let get_send_time = |&replica: &ReplicaId| Some(submission.find_attempt(replica)?.sent_at);
        replicas.sort_by_key(get_send_time);
        let new_count = replicas.partition_point(|replica| get_send_time(replica).is_none());
        replicas.truncate(new_count.min(submission.attempts.len()).max(1));
        replicas
    }

    /// Records the latency of a request that several replicas held.
    ///
    /// A near replica that orders nothing still answers first, one usual latency after the copy. After
    /// an early hedge a slower cluster looks the same, so the next sample must confirm it.
    fn record_race(
        &mut self,
        now: Micros,
        selector: &mut ReplicaSelector,
        submission: &Submission,
        winner: &Attempt,
    ) {
        let (threshold, copied_at) =
            (selector.latency.get_threshold(), submission.get_last_send_time());
        let copy_age = now - copied_at;
        selector.latency.record_shared_sample(now, copy_age);
        let is_timely = copy_age <= threshold;
        if winner.sent_at < copied_at {
            self.needs_sample = now - winner.sent_at > selector.latency.get_threshold();
            self.suspects_censorship = self.needs_sample && copy_age >= threshold / 4;
            if self.suspects_censorship && is_timely {
                selector.refund_copy();
            }
            // A receipt soon after a long wait needs no confirmation.
            let factor = if self.suspects_censorship { 1 } else { 3 };
            if is_timely && copied_at - winner.sent_at >= factor * threshold + 3 * copy_age {
                selector.get_breaker_mut(winner.replica).record_failure(now);
            }
        } else if copied_at == submission.submitted_at
            && std::mem::take(&mut self.suspects_censorship)
            && is_timely
        {
            selector.refund_copy();
            selector.get_breaker_mut(submission.attempts[0].replica).record_late_request(now);
        }
    }

    /// Records that `replica` delivered the verified receipt of `submission` first.
    pub(super) fn record_receipt(
        &mut self,
        now: Micros,
        selector: &mut ReplicaSelector,
        submission: &Submission,
        replica: ReplicaId,
    ) {
        let Some(winner) = submission.find_attempt(replica) else { return };
        selector.record_receipt(now, replica, winner.sent_at);
        if replica == self.get_home_replica() {
            self.redirect.record_home_receipt();
        }
        // The caller chooses a replica to repeat a request, whose receipt may be stored already.
        if submission.routing != Routing::Entry {
            return;
        }
        // Not from `winner.sent_at`: a replica that has failed may have got the request ordered.
        let latency = now - submission.submitted_at;
        if replica != self.get_home_replica() {
            self.redirect.record_standby_latency(now, replica, now - winner.sent_at);
        } else {
            for standby in self.redirect.record_home_latency(latency) {
                if !selector.has_reported_delay(now, replica) {
                    self.demote_slow_standby(now, selector, standby);
                }
            }
        }
        if submission.list_waiting().count() < 2 {
            selector.latency.record_single_sample(now, latency);
        } else {
            self.record_race(now, selector, submission, winner);
        }
        // While the winner is delayed too, moving would gain little.
        if selector.has_reported_delay(now, replica) || self.is_overloaded(now, selector) {
            return;
        }
        for loser in submission.attempts.iter().filter(|attempt| attempt.sent_at < winner.sent_at) {
            match loser.state {
                AttemptState::Waiting => {
                    selector.refund_copy();
                    selector.record_missing_answer(now, loser.replica, loser.sent_at);
                }
                // This process may have run out of file descriptors.
                AttemptState::Failed if loser.replica != self.get_home_replica() => {}
                _ => selector.get_breaker_mut(loser.replica).record_late_request(now),
            }
            // The winner precedes the replicas that failed, also after their avoidance has expired.
            self.promote_standby(replica);
        }
    }
}

//! Sends requests to other lanes, and sends them again elsewhere until they have executed.
//!
//! Only execution ends a forward. Any earlier stage would let a Byzantine target keep the request
//! in a batch that loses to a fork, or that is never certified. See `journal/forwarding.md`.

use std::collections::btree_map::Entry;
use std::collections::{BTreeMap, VecDeque};

use foldhash::HashMap;
use wulan_types::{Batch, MILLISECOND, Micros, ReplicaId, ReplicaSet, Request, Threshold};

use super::fingerprint::{compute_fingerprint, list_fingerprints};
use super::forward_target::ForwardTarget;
use crate::acks::REFRESH_INTERVAL;
use crate::config::compute_request_weight;
use crate::context::Context;
use crate::rate::compute_median;
use crate::{LaneStatus, Message};

/// A forward is sent once it has this weight.
const FORWARD_WEIGHT: usize = 64 * 1024;
/// The least time between two forwards that are not full.
const COALESCING_INTERVAL: Micros = MILLISECOND;
/// Forwards count as faster than the own lane if they save this much.
const MIN_SAVING: i64 = 2 * MILLISECOND as i64;
const MAX_SAVING: i64 = 100 * MILLISECOND as i64;
const HEDGE_MARGIN: Micros = 30 * MILLISECOND;
const QUEUEING_HEDGE_MARGIN: Micros = 800 * MILLISECOND;
/// A target is unresponsive if its status is this much older than the median one.
const STATUS_TIMEOUT: Micros = REFRESH_INTERVAL + 100 * MILLISECOND;
/// After this many targets have failed, the own lane is preferred to a further one.
const MAX_ATTEMPT_COUNT: u32 = 2;
/// Paths that differ by less than this and an eighth count as equally long.
const DISTANCE_MARGIN: Micros = 5 * MILLISECOND;

/// Returns whether a correct sender can have made a forward of `requests`. The margin allows for
/// builds whose memory estimates differ.
pub fn has_valid_size(requests: &[Request]) -> bool {
    requests.split_last().is_some_and(|(_, others)| {
        others.iter().map(compute_request_weight).sum::<usize>() < FORWARD_WEIGHT / 4 * 5
    })
}

fn get_max_weight(context: &Context) -> usize {
    FORWARD_WEIGHT.min(context.limits.forward_weight)
}

struct Forward {
    requests: Vec<Request>,
    weight: usize,
    unexecuted_count: usize,
    target: ReplicaId,
    sent_at: Micros,
    attempt_count: u32,
}

#[derive(Default)]
pub struct Forwarder {
    targets: Vec<ForwardTarget>,
    /// The requests that wait for a lane, each with the number of targets that have failed it.
    /// Those of failed forwards come first, because they are the oldest.
    queue: VecDeque<(Request, u32)>,
    queued_weight: usize,
    sent_at: Micros,
    next_sequence_number: u64,
    forwards: BTreeMap<u64, Forward>,
    outstanding_weight: usize,
    /// The sequence number of each unexecuted request's forward, by fingerprint. `None` while it is queued.
    unexecuted: HashMap<u64, Option<u64>>,
    /// The lanes that get forwards only while no nearer one has credit.
    far_lanes: ReplicaSet,
    /// When the latest executed forward was sent, and the latest executed own batch was sealed.
    executed_sent_at: Micros,
    executed_sealed_at: Micros,
    /// What was sent until this time should have executed. A forward *lags* by how much older it is.
    due_sent_at: Micros,
    median_lag: Micros,
    median_delay: Micros,
    /// The lanes that are ordered a round trip later than the others.
    late_lanes: ReplicaSet,
    /// From sealing the latest executed own batch to its execution.
    own_latency: Micros,
    /// The mean by which forwards beat `own_latency`. Their extra hop normally makes it negative.
    saving: i64,
    updated_at: Micros,
}

impl Forwarder {
    pub fn new(replica_count: usize) -> Self {
        Self { targets: vec![ForwardTarget::default(); replica_count], ..Self::default() }
    }

    pub fn get_memory_bytes(&self) -> usize {
        self.queued_weight + self.outstanding_weight
    }

    pub fn get_status(&self, lane: ReplicaId) -> LaneStatus {
        self.targets[usize::from(lane)].get_status()
    }

    pub fn record_status(&mut self, now: Micros, lane: ReplicaId, status: LaneStatus) {
        self.get_target_mut(lane).record_status(now, status);
    }

    fn get_target_mut(&mut self, lane: ReplicaId) -> &mut ForwardTarget {
        &mut self.targets[usize::from(lane)]
    }

    pub fn set_late_lanes(&mut self, lanes: ReplicaSet) {
        self.late_lanes = lanes;
    }

    pub fn is_lane_late(&self, lane: ReplicaId) -> bool {
        self.late_lanes.contains(lane)
    }

    pub fn is_faster_than_own_lane(&self) -> bool {
        self.saving > MIN_SAVING
    }

    /// Returns whether half of the lanes queue. Second copies would then only lengthen the queues.
    pub fn is_cluster_queueing(&self) -> bool {
        let queueing = self.targets.iter().filter(|target| target.get_status().is_queueing);
        queueing.count() >= self.targets.len() / 2
    }

    pub fn get_median_queueing_delay(&self) -> Micros {
        compute_median(self.targets.iter().map(|target| target.get_status().get_queueing_delay()))
    }

    /// `demand_percent` is the load to forward, in the unit of [`LaneStatus::spare_percent`].
    pub fn update_targets(&mut self, context: &Context, demand_percent: u64) {
        let elapsed = context.now - std::mem::replace(&mut self.updated_at, context.now);
        self.targets.iter_mut().for_each(|target| target.decay_penalties(context.now, elapsed));
        self.saving -= self.saving / 16;
        self.withdraw_from_unresponsive_targets(context.now);
        let offering = self.targets.iter().filter(|target| target.get_status().spare_percent > 0);
        // Lanes without credit have no lag. Behind queues they must not make hedges earlier.
        self.median_lag = match self.is_cluster_queueing() {
            true => compute_median(offering.clone().map(ForwardTarget::get_lag)),
            false => compute_median(self.targets.iter().map(ForwardTarget::get_lag)),
        };
        self.select_near_lanes(context, demand_percent);
    }

    /// Takes the lanes in order of the path's length through them, until they have half of
    /// `demand_percent` to spare. One of f + 1 is correct, so false statuses cannot hide a lag.
    fn select_near_lanes(&mut self, context: &Context, demand_percent: u64) {
        let offering =
            (0..).zip(&self.targets).filter(|(_, target)| target.get_status().spare_percent > 0);
        let mut paths = Vec::from_iter(offering.map(|(peer, target)| {
            let ordering_delay = Micros::from(target.get_status().ordering_delay_ms) * MILLISECOND;
            (
                context.timing.get_base_round_trip(peer) / 2
                    + ordering_delay
                    + self.get_lateness(context, peer),
                peer,
                target,
            )
        }));
        paths.sort_unstable_by_key(|&(length, peer, _)| (length, peer));
        let min_count = context.get_threshold(Threshold::CorrectRecipient);
        let (mut near_count, mut spare_percent, mut max_length) = (0, 0, 0);
        for &(length, _, target) in &paths {
            if near_count < min_count || spare_percent < demand_percent / 2 {
                max_length = length + length / 8 + DISTANCE_MARGIN;
            }
            near_count += usize::from(length <= max_length);
            spare_percent += u64::from(target.get_status().spare_percent.min(100));
        }
        let near_paths = paths[..near_count].iter();
        self.median_delay =
            compute_median(near_paths.map(|(.., target)| target.estimate_delay(context)));
        // A queue in the near lanes makes a longer path as fast.
        let queueing_delays =
            paths[..near_count].iter().map(|(.., target)| target.get_status().get_queueing_delay());
        max_length += compute_median(queueing_delays);
        let far_paths = paths.iter().filter(|&&(length, ..)| length > max_length);
        self.far_lanes = far_paths.map(|&(_, peer, _)| peer).collect();
    }

    fn get_lateness(&self, context: &Context, lane: ReplicaId) -> Micros {
        if self.is_lane_late(lane) { context.timing.round_trip } else { 0 }
    }

    /// A link outlasts a crash by seconds. If no block executes meanwhile, the live lanes fill up, and
    /// only the crashed ones would still seem to have capacity.
    fn withdraw_from_unresponsive_targets(&mut self, now: Micros) {
        let median_time = compute_median(self.targets.iter().map(ForwardTarget::get_status_time));
        let min_time = median_time.saturating_sub(STATUS_TIMEOUT);
        let unresponsive: ReplicaSet = ((0..).zip(&mut self.targets))
            .filter_map(|(peer, target)| target.expire_status(min_time).then_some(peer))
            .collect();
        let lost: Vec<_> = (self.forwards.iter())
            .map(|(&number, forward)| (number, forward.target))
            .filter(|&(_, peer)| unresponsive.contains(peer))
            .collect();
        lost.into_iter().rev().for_each(|(number, peer)| self.withdraw_forward(peer, number, now));
    }

    fn list_candidates(
        &self,
        context: &Context,
    ) -> impl Iterator<Item = (ReplicaId, &ForwardTarget)> {
        let targets = (0..).zip(&self.targets);
        targets.filter(|(peer, target)| {
            target.get_credit(context.now) > 0 && context.is_connected(*peer)
        })
    }

    /// Senders see each other's forwards only a round trip later, so all would fill the best lane at
    /// once. Each therefore uses all near lanes, and prefers none for being faster than their median.
    fn choose_target(&self, context: &Context) -> Option<ReplicaId> {
        let weight = self.queued_weight.min(FORWARD_WEIGHT);
        let best = self.list_candidates(context).min_by_key(|&(peer, target)| {
            let delay = target.estimate_delay(context) + self.get_lateness(context, peer);
            let score =
                target.compute_score(context, weight, delay.saturating_sub(self.median_delay));
            (self.far_lanes.contains(peer), score, peer.wrapping_sub(context.keyring.own_id))
        });
        best.map(|(peer, _)| peer)
    }

    /// Returns whether [`Self::push_request`] may be called: the credits exceed what is queued.
    pub fn has_capacity(&self, context: &Context) -> bool {
        let mut credit = 0;
        context.config.is_forwarding_enabled
            && self.queued_weight < get_max_weight(context)
            && self.get_memory_bytes() < context.limits.entry_queue_memory
            && self.list_candidates(context).any(|(_, target)| {
                credit += target.get_credit(context.now);
                credit > self.queued_weight
            })
    }

    /// Queues `request`, unless it is being forwarded already.
    pub fn push_request(&mut self, request: Request) {
        request.drop_tree();
        self.unexecuted.entry(compute_fingerprint(&request)).or_insert_with(|| {
            self.queued_weight += compute_request_weight(&request);
            self.queue.push_back((request, 0));
            None
        });
    }

    /// Sends the forwards that are due. If `has_own_capacity`, it stops at a request that the own lane
    /// should take, and returns it.
    pub fn send_forwards(
        &mut self,
        context: &mut Context,
        has_own_capacity: bool,
    ) -> Option<Request> {
        if self.get_due_time() > context.now {
            return None;
        }
        while let Some(&(_, attempt_count)) = self.queue.front() {
            let is_kept = has_own_capacity && attempt_count >= MAX_ATTEMPT_COUNT;
            match self.choose_target(context).filter(|_| !is_kept) {
                Some(peer) => self.send_forward(context, peer, attempt_count),
                None if !has_own_capacity => break,
                None => {
                    let request = self.pop_request(attempt_count)?;
                    if self.unexecuted.remove(&compute_fingerprint(&request)).is_some() {
                        return Some(request);
                    }
                }
            }
        }
        None
    }

    /// Removes the first queued request, if it has `attempt_count`.
    fn pop_request(&mut self, attempt_count: u32) -> Option<Request> {
        let (request, _) = self.queue.pop_front_if(|(_, count)| *count == attempt_count)?;
        self.queued_weight -= compute_request_weight(&request);
        Some(request)
    }

    /// Sends `target` the first queued requests, as far as they have `attempt_count` and it has credit.
    fn send_forward(&mut self, context: &mut Context, target: ReplicaId, attempt_count: u32) {
        let max_weight =
            self.targets[usize::from(target)].get_credit(context.now).min(get_max_weight(context));
        let (sequence_number, sent_at) = (self.next_sequence_number, context.now);
        let (mut requests, mut weight) = (Vec::new(), 0);
        while weight < max_weight
            && let Some(request) = self.pop_request(attempt_count)
        {
            if let Some(number @ None) = self.unexecuted.get_mut(&compute_fingerprint(&request)) {
                *number = Some(sequence_number);
                weight += compute_request_weight(&request);
                requests.push(request);
            }
        }
        if requests.is_empty() {
            return;
        }
        (self.next_sequence_number, self.sent_at) = (sequence_number + 1, sent_at);
        self.outstanding_weight += weight;
        self.get_target_mut(target).record_forward(context, &requests, weight);
        context
            .send_message(target, Message::Forward { sequence_number, requests: requests.clone() });
        let (unexecuted_count, attempt_count) = (requests.len(), attempt_count + 1);
        let forward =
            Forward { requests, weight, unexecuted_count, target, sent_at, attempt_count };
        self.forwards.insert(sequence_number, forward);
    }

    /// Queues the forward's unexecuted requests again, if `peer` is its target.
    fn withdraw_forward(&mut self, peer: ReplicaId, sequence_number: u64, failed_at: Micros) {
        let forward = match self.forwards.entry(sequence_number) {
            Entry::Occupied(entry) if entry.get().target == peer => entry.remove(),
            _ => return,
        };
        self.outstanding_weight -= forward.weight;
        self.get_target_mut(peer).record_failure(forward.weight, failed_at - forward.sent_at);
        for request in forward.requests.into_iter().rev() {
            if let Some(number) = self.unexecuted.get_mut(&compute_fingerprint(&request))
                && number.take_if(|number| *number == sequence_number).is_some()
            {
                self.queued_weight += compute_request_weight(&request);
                self.queue.push_front((request, forward.attempt_count));
            }
        }
    }

    pub fn handle_decline(&mut self, now: Micros, peer: ReplicaId, sequence_number: u64) {
        let weight = self.forwards.get(&sequence_number).map_or(0, |forward| forward.weight);
        self.get_target_mut(peer).record_decline(now, weight);
        self.withdraw_forward(peer, sequence_number, now);
    }

    /// Ends the forwards whose last requests are in the executed `batch`, which may be of any lane.
    pub fn record_execution(&mut self, now: Micros, batch: &Batch) {
        if self.unexecuted.is_empty() {
            return;
        }
        for fingerprint in list_fingerprints(batch) {
            let Some(Some(sequence_number)) = self.unexecuted.remove(&fingerprint) else {
                continue;
            };
            let Some(forward) = self.forwards.get_mut(&sequence_number) else { continue };
            let Forward { target: peer, sent_at, weight, .. } = *forward;
            forward.unexecuted_count -= 1;
            if forward.unexecuted_count == 0 {
                if peer == batch.id.lane && forward.attempt_count == 1 {
                    self.executed_sent_at = self.executed_sent_at.max(sent_at);
                    let saving = self.own_latency as i64 - (now - sent_at) as i64;
                    self.saving += (saving.clamp(-MAX_SAVING, MAX_SAVING) - self.saving) / 32;
                }
                let lag = self.due_sent_at.saturating_sub(sent_at);
                self.get_target_mut(peer).record_execution(weight, lag);
                self.forwards.remove(&sequence_number);
                self.outstanding_weight -= weight;
            }
        }
    }

    /// Withdraws the forwards that lag far behind the others. Call it after each block, with the
    /// sealing time of that block's last own batch.
    pub fn hedge_forwards(&mut self, context: &Context, own_sealed_at: Option<Micros>) {
        if let Some(sealed_at) = own_sealed_at {
            (self.executed_sealed_at, self.own_latency) = (sealed_at, context.now - sealed_at);
            // This holds if all targets fail: one more hop takes less than half the batch's latency.
            self.due_sent_at =
                self.due_sent_at.max(sealed_at.saturating_sub((context.now - sealed_at) / 2));
        }
        // A target that had the requests beforehand must not make all others look late.
        self.due_sent_at = self.due_sent_at.max(self.executed_sent_at.min(self.executed_sealed_at));
        let timing = &context.timing;
        let margin = if self.is_cluster_queueing() { QUEUEING_HEDGE_MARGIN } else { HEDGE_MARGIN };
        let max_lag = timing.round_trip + 2 * (timing.batch_interval + self.median_lag) + margin;
        let overdue: Vec<_> = (self.forwards.iter())
            .take_while(|(_, forward)| forward.sent_at < self.due_sent_at)
            .map(|(&number, forward)| (number, forward.target, self.due_sent_at - forward.sent_at))
            .collect();
        for (sequence_number, peer, lag) in overdue.into_iter().rev() {
            self.get_target_mut(peer).record_overdue(lag);
            if lag > max_lag {
                wulan_types::mark_coverage("unexecuted_forward_is_withdrawn", true);
                self.withdraw_forward(peer, sequence_number, self.due_sent_at);
            }
        }
    }

    /// Returns when the queued requests are sent, if a lane has credit.
    pub fn get_due_time(&self) -> Micros {
        match self.queue.front() {
            None => Micros::MAX,
            Some((_, 0)) if self.queued_weight < FORWARD_WEIGHT => {
                self.sent_at + COALESCING_INTERVAL
            }
            Some(_) => 0,
        }
    }
}

//! Sends requests to other lanes, and sends them again elsewhere until they have executed.
//!
//! Only execution ends a forward. Any earlier stage would let a Byzantine target keep the request
//! in a batch that loses to a fork, or that is never certified. See `journal/forwarding.md`.

use std::collections::{BTreeMap, VecDeque};

use foldhash::HashMap;
use wulan_types::{Batch, MILLISECOND, Micros, ReplicaId, ReplicaSet, Request};

use crate::ack_queue::REFRESH_INTERVAL;
use crate::config::compute_request_memory;
use crate::context::Context;
use crate::forward_target::ForwardTarget;
use crate::rate::compute_median;
use crate::request_index::compute_fingerprint;
use crate::{LaneStatus, Message};

/// A forward is sent once it has this memory size.
const FORWARD_MEMORY: usize = 64 * 1024;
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

/// Returns whether a correct sender can have made a forward of `requests`. The margin allows for
/// builds whose memory estimates differ.
pub fn has_valid_size(requests: &[Request]) -> bool {
    requests.split_last().is_some_and(|(_, others)| {
        others.iter().map(compute_request_memory).sum::<usize>() < FORWARD_MEMORY / 4 * 5
    })
}

#[derive(Default)]
struct Forward {
    requests: Vec<Request>,
    memory_bytes: usize,
    unexecuted_count: usize,
    /// `None` while the forward waits for a lane.
    target: Option<ReplicaId>,
    sent_at: Micros,
    attempt_count: u32,
}

#[derive(Default)]
pub struct Forwarder {
    targets: Vec<ForwardTarget>,
    /// The forward that is being filled.
    open: Forward,
    closed_at: Micros,
    next_sequence_number: u64,
    forwards: BTreeMap<u64, Forward>,
    /// The sequence numbers of the forwards that wait for a lane.
    waiting: VecDeque<u64>,
    /// The sequence number of each unexecuted request's forward, by fingerprint.
    unexecuted: HashMap<u64, u64>,
    memory_bytes: usize,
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
        self.memory_bytes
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

    pub fn update_targets(&mut self, context: &Context) {
        let elapsed = context.now - std::mem::replace(&mut self.updated_at, context.now);
        self.targets.iter_mut().for_each(|target| target.decay_lag(elapsed));
        self.saving -= self.saving / 16;
        self.withdraw_from_unresponsive_targets(context.now);
        let offering = self.targets.iter().filter(|target| target.get_status().spare_percent > 0);
        // Lanes without credit have no lag. Behind queues they must not make hedges earlier.
        self.median_lag = match self.is_cluster_queueing() {
            true => compute_median(offering.clone().map(ForwardTarget::get_lag)),
            false => compute_median(self.targets.iter().map(ForwardTarget::get_lag)),
        };
        self.median_delay = compute_median(offering.map(|target| target.estimate_delay(context)));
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
            .filter_map(|(&number, forward)| Some((number, forward.target?)))
            .filter(|&(_, peer)| unresponsive.contains(peer))
            .collect();
        lost.into_iter().for_each(|(number, peer)| self.withdraw_forward(peer, number, now));
    }

    fn list_candidates(
        &self,
        context: &Context,
    ) -> impl Iterator<Item = (ReplicaId, &ForwardTarget)> {
        let targets = (0..).zip(&self.targets);
        targets.filter(|(peer, target)| target.has_credit(context) && context.is_connected(*peer))
    }

    /// Senders see each other's forwards only a round trip later, so all would fill the best lane at
    /// once. Each therefore uses all lanes, and prefers none for being faster than the median.
    fn choose_target(&self, context: &Context, memory_bytes: usize) -> Option<ReplicaId> {
        let best = self.list_candidates(context).min_by_key(|&(peer, target)| {
            let ordering_delay =
                if self.is_lane_late(peer) { context.timing.round_trip } else { 0 };
            let delay = target.estimate_delay(context) + ordering_delay;
            let score = target.compute_score(
                context,
                memory_bytes,
                delay.saturating_sub(self.median_delay),
            );
            (score, peer.wrapping_sub(context.keyring.own_id))
        });
        best.map(|(peer, _)| peer)
    }

    /// Returns whether [`Self::push_request`] may be called.
    pub fn has_capacity(&self, context: &Context) -> bool {
        context.config.is_forwarding_enabled
            && self.open.memory_bytes < FORWARD_MEMORY
            && self.memory_bytes < context.limits.entry_queue_memory
            && self.list_candidates(context).next().is_some()
    }

    /// Adds `request` to the open forward, unless it is being forwarded already.
    pub fn push_request(&mut self, request: Request) {
        request.drop_tree();
        self.unexecuted.entry(compute_fingerprint(&request)).or_insert_with(|| {
            self.memory_bytes += compute_request_memory(&request);
            self.open.memory_bytes += compute_request_memory(&request);
            self.open.requests.push(request);
            self.next_sequence_number
        });
    }

    /// Sends the forwards that are due. If `has_own_capacity`, it stops at one that the own lane
    /// should take, and returns its requests.
    pub fn send_forwards(
        &mut self,
        context: &mut Context,
        has_own_capacity: bool,
    ) -> Option<Vec<Request>> {
        if self.get_deadline() <= context.now {
            self.forwards.insert(self.next_sequence_number, std::mem::take(&mut self.open));
            self.waiting.push_back(self.next_sequence_number);
            self.next_sequence_number += 1;
            self.closed_at = context.now;
        }
        while let Some(&sequence_number) = self.waiting.front() {
            let forward = self.forwards.get(&sequence_number);
            let peer =
                self.choose_target(context, forward.map_or(0, |forward| forward.memory_bytes));
            if peer.is_none() && !has_own_capacity {
                return None;
            }
            self.waiting.pop_front();
            let Some(forward) = self.forwards.get_mut(&sequence_number) else { continue };
            forward.requests.retain(|request| {
                self.unexecuted.get(&compute_fingerprint(request)) == Some(&sequence_number)
            });
            let is_kept = forward.requests.is_empty()
                || (has_own_capacity && forward.attempt_count >= MAX_ATTEMPT_COUNT);
            let Some(peer) = peer.filter(|_| !is_kept) else {
                return self.remove_forward(sequence_number).map(|forward| forward.requests);
            };
            let requests = forward.requests.clone();
            (forward.target, forward.sent_at) = (Some(peer), context.now);
            forward.unexecuted_count = requests.len();
            forward.attempt_count += 1;
            self.targets[usize::from(peer)].record_forward(context.now, forward.memory_bytes);
            context.send_message(peer, Message::Forward { sequence_number, requests });
        }
        None
    }

    fn remove_forward(&mut self, sequence_number: u64) -> Option<Forward> {
        let forward = self.forwards.remove(&sequence_number)?;
        self.memory_bytes -= forward.memory_bytes;
        if forward.target.is_none() {
            for request in &forward.requests {
                self.unexecuted.remove(&compute_fingerprint(request));
            }
        }
        Some(forward)
    }

    /// Makes the forward wait for another lane, if `peer` is its target.
    fn withdraw_forward(&mut self, peer: ReplicaId, sequence_number: u64, failed_at: Micros) {
        if let Some(forward) = self.forwards.get_mut(&sequence_number)
            && forward.target.take_if(|target| *target == peer).is_some()
        {
            self.targets[usize::from(peer)]
                .record_failure(forward.memory_bytes, failed_at - forward.sent_at);
            self.waiting.push_back(sequence_number);
        }
    }

    pub fn handle_decline(&mut self, now: Micros, peer: ReplicaId, sequence_number: u64) {
        self.get_target_mut(peer).record_decline();
        self.withdraw_forward(peer, sequence_number, now);
    }

    /// Ends the forwards whose last requests are in the executed `batch`, which may be of any lane.
    pub fn record_execution(&mut self, now: Micros, batch: &Batch) {
        if self.unexecuted.is_empty() {
            return;
        }
        for fingerprint in batch.requests.iter().map(compute_fingerprint) {
            let Some(sequence_number) = self.unexecuted.remove(&fingerprint) else { continue };
            let Some(forward) = self.forwards.get_mut(&sequence_number) else { continue };
            let Forward { target: Some(peer), sent_at, memory_bytes, .. } = *forward else {
                continue;
            };
            forward.unexecuted_count -= 1;
            if forward.unexecuted_count == 0 {
                if peer == batch.id.lane && forward.attempt_count == 1 {
                    self.executed_sent_at = self.executed_sent_at.max(sent_at);
                    let saving = self.own_latency as i64 - (now - sent_at) as i64;
                    self.saving += (saving.clamp(-MAX_SAVING, MAX_SAVING) - self.saving) / 32;
                }
                let lag = self.due_sent_at.saturating_sub(sent_at);
                self.get_target_mut(peer).record_execution(memory_bytes, lag);
                self.remove_forward(sequence_number);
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
            .filter(|(_, forward)| forward.sent_at < self.due_sent_at)
            .filter_map(|(&number, forward)| {
                Some((number, forward.target?, self.due_sent_at - forward.sent_at))
            })
            .collect();
        for (sequence_number, peer, lag) in overdue {
            self.get_target_mut(peer).record_overdue(lag);
            if lag > max_lag {
                wulan_types::mark_coverage("unexecuted_forward_is_withdrawn", true);
                self.withdraw_forward(peer, sequence_number, self.due_sent_at);
            }
        }
    }

    /// Returns when the open forward is due.
    pub fn get_deadline(&self) -> Micros {
        match self.open.memory_bytes {
            0 => Micros::MAX,
            FORWARD_MEMORY.. => 0,
            _ => self.closed_at + COALESCING_INTERVAL,
        }
    }
}

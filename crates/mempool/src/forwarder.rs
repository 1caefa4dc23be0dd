//! Sends requests to other lanes, and sends them again elsewhere until they have executed.
//!
//! Only execution ends a forward. Any earlier stage would let a Byzantine target keep the request
//! in a batch that loses to a fork, or that is never certified. See `journal/forwarding.md`.

use std::collections::{BTreeMap, VecDeque};
use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};

use foldhash::HashMap;
use wulan_types::{Batch, MILLISECOND, Micros, ReplicaId, Request};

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
/// The lag that is as bad as sending a target one more even share of the own forwards.
const UNEVEN_SHARE_LAG: Micros = 120 * MILLISECOND;
const HEDGE_MARGIN: Micros = 30 * MILLISECOND;
const QUEUEING_HEDGE_MARGIN: Micros = 800 * MILLISECOND;
/// After this many targets have failed, the own lane is preferred to a further one.
const MAX_ATTEMPT_COUNT: u32 = 2;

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
    median_load: u64,
    updated_at: Micros,
}

impl Forwarder {
    pub fn new(replica_count: usize) -> Self {
        Self { targets: vec![ForwardTarget::default(); replica_count], ..Self::default() }
    }

    pub fn get_memory_bytes(&self) -> usize {
        self.memory_bytes
    }

    pub fn get_target(&self, lane: ReplicaId) -> &ForwardTarget {
        &self.targets[usize::from(lane)]
    }

    pub fn get_target_mut(&mut self, lane: ReplicaId) -> &mut ForwardTarget {
        &mut self.targets[usize::from(lane)]
    }

    pub fn count_queueing_lanes(&self) -> usize {
        self.targets.iter().filter(|target| target.get_status().is_queueing).count()
    }

    /// Returns whether half of the lanes queue. Second copies would then only lengthen the queues.
    pub fn is_cluster_queueing(&self) -> bool {
        self.count_queueing_lanes() >= self.targets.len() / 2
    }

    /// Updates the targets' lags, and returns the mean load of the live lanes.
    pub fn update_targets(&mut self, context: &Context) -> u64 {
        let now = context.now;
        let elapsed = now - std::mem::replace(&mut self.updated_at, now);
        self.targets.iter_mut().for_each(|target| target.decay_lag(elapsed));
        let live = || self.list_live_lanes(context);
        let total_load: u64 = live().map(|target| target.get_load(now)).sum();
        (self.median_lag, self.median_load) = (
            compute_median(live().map(ForwardTarget::get_lag)),
            compute_median(live().map(|target| target.get_load(now))),
        );
        total_load / self.count_live_lanes(context) as u64
    }

    /// Lists the lanes that carry load or offer to.
    fn list_live_lanes(&self, context: &Context) -> impl Iterator<Item = &ForwardTarget> {
        let connected = (0..).zip(&self.targets).filter(|(peer, _)| context.is_connected(*peer));
        connected.map(|(_, target)| target).filter(|target| {
            target.get_status().accepts_forwards || target.get_load(context.now) > 0
        })
    }

    pub fn count_live_lanes(&self, context: &Context) -> usize {
        self.list_live_lanes(context).count().max(1)
    }

    fn list_candidates(
        &self,
        context: &Context,
    ) -> impl Iterator<Item = (ReplicaId, &ForwardTarget)> {
        let targets = (0..).zip(&self.targets);
        targets.filter(|(peer, target)| {
            target.has_capacity(context.now) && context.is_connected(*peer)
        })
    }

    /// Senders see each other's forwards only a round trip later, so all would fill the best lane at
    /// once. Each therefore also spreads its own forwards.
    fn choose_target(&self, context: &Context, sequence_number: u64) -> Option<ReplicaId> {
        let (total_load, count) = (self.list_candidates(context))
            .fold((0, 0), |(load, count), (_, target)| {
                (load + target.get_own_load(context.now), count + 1)
            });
        let mean_load = total_load.checked_div(count)?.max(1);
        let best = self.list_candidates(context).min_by_key(|(peer, target)| {
            let random = BuildHasherDefault::<DefaultHasher>::new().hash_one((
                context.keyring.own_id,
                peer,
                sequence_number,
            ));
            let excess = target.get_own_load(context.now).saturating_sub(mean_load + mean_load / 8);
            target.compute_score(context, self.median_load, random as u8)
                + excess * UNEVEN_SHARE_LAG / mean_load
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
            let peer = self.choose_target(context, sequence_number);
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
            let cost = context.limits.compute_requests_cost(&requests);
            self.targets[usize::from(peer)].record_forward(context.now, cost, forward.memory_bytes);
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
        self.get_target_mut(peer).record_status(now, LaneStatus::default());
        self.withdraw_forward(peer, sequence_number, now);
    }

    /// Ends the forwards whose last requests are in the executed `batch`, which may be of any lane.
    pub fn record_execution(&mut self, batch: &Batch) {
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
            self.executed_sealed_at = sealed_at;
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

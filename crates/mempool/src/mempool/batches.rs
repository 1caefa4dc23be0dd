//! Receiving, storing, fetching and serving batches.

use std::sync::Arc;

use wulan_types::{Batch, BatchId, Micros, Observation, Recipients, ReplicaId, SECOND, Tip};

use super::Mempool;
use crate::config::{MAX_RESPONSE_WEIGHT, compute_batch_weight};
use crate::fetcher::MAX_RANGES_PER_MESSAGE;
use crate::lane::{Durability, Need, Validity, get_parent_tip};
use crate::rate::compute_cost;
use crate::{FetchRange, Output};

/// How long after a batch had to be fetched its lane's further fetches start without delay.
const WITHHOLDING_DURATION: Micros = SECOND / 2;
/// How long a backlog is assumed to last after it was last seen.
const BACKLOG_DURATION: Micros = SECOND / 5;
/// Allows for streams that share a backlog, but are not equally late.
const POSTPONEMENT_MARGIN: Micros = SECOND / 2;
/// How many headers of forks one owner can make this replica verify.
const FORK_CHECKS_PER_S: u64 = 100;
/// What a fetch is charged for each range, even if it finds nothing.
const RANGE_OVERHEAD_BYTES: usize = 256;
/// How many peers are served at `fetch_bytes_per_s`. More of them share that total evenly.
const FULL_RATE_PEER_COUNT: u64 = 3;
/// While own batches queue, most fetches ask for batches in that queue. Serving them would
/// lengthen it, and so cause more fetches.
const BACKLOGGED_RATE_DIVISOR: u64 = 32;

impl Mempool {
    /// Restores a batch from the log: it is synced but unverified. No limit applies.
    pub fn restore_batch(&mut self, batch: Arc<Batch>) {
        let id = batch.id;
        let Some(lane) = self.lanes.get_mut(usize::from(id.lane)) else { return };
        if let Some(held) = lane.insert_batch(&mut self.context, batch) {
            held.durability = Durability::Synced;
        }
        if id.lane == self.context.keyring.own_id {
            self.producer.raise_tip(id.get_tip());
        }
    }

    /// Stores and persists a batch of a certified block. No limit applies.
    pub fn insert_certified_batch(&mut self, batch: Arc<Batch>) {
        let Some(lane) = self.lanes.get_mut(usize::from(batch.id.lane)) else { return };
        let tip = batch.id.get_tip();
        if let Some(held) = lane.insert_batch(&mut self.context, batch) {
            held.start_write(&mut self.context);
            lane.mark_vouched(&mut self.context, tip);
        }
    }

    /// Handles a batch from its owner or in response to a fetch. Its signatures are unverified.
    pub fn handle_batch(&mut self, now: Micros, from: ReplicaId, batch: Arc<Batch>) {
        self.context.set_time(now);
        let (id, tip) = (batch.id, batch.id.get_tip());
        let lane_index = usize::from(id.lane);
        if !self.context.is_peer(from) || lane_index >= self.lanes.len() {
            return;
        }
        let lane = &mut self.lanes[lane_index];
        if from == id.lane {
            let is_duplicate = !lane.is_pending(tip) || lane.batches.contains_key(&tip);
            lane.stream.record_batch(self.context.now, tip.position, is_duplicate);
        }
        if !lane.is_pending(tip) {
            if from == id.lane {
                self.check_owners_fork(&batch);
            }
            return;
        }
        if !lane.batches.contains_key(&tip) {
            if self.accept_batch(from, &batch) {
                self.adopt_staged_chain(id.lane, get_parent_tip(&batch));
            } else {
                self.fetcher.stage_batch(self.context.now, from, batch);
            }
        }
        // A correct owner sends only what it has synced and verified.
        if from == id.lane {
            self.lanes[lane_index].record_ack(&mut self.context, from, tip);
        }
    }

    /// Stores a batch that is not held, if it is from its owner or needed, and within the limits.
    fn accept_batch(&mut self, from: ReplicaId, batch: &Arc<Batch>) -> bool {
        let (owner, tip) = (batch.id.lane, batch.id.get_tip());
        let min_need = self.get_min_need(owner);
        let need = self.lanes[usize::from(owner)].get_need(tip);
        let is_relayed = from != owner;
        if is_relayed && need < Some(min_need) {
            return false;
        }
        // A vouched batch is valid, and its lane must advance whatever its owner has used up.
        if !is_relayed && !self.check_owners_fork(batch) && need < Some(Need::Vouched) {
            return false;
        }
        let (context, lane) = (&mut self.context, &mut self.lanes[usize::from(owner)]);
        if !lane.has_room(context, tip, need) {
            return false;
        }
        // A lying leader must not be able to put forged batches in a correct member's lane.
        if is_relayed && need < Some(Need::Vouched) {
            let cost = context.limits.compute_batch_cost(batch);
            if !self.quotas[usize::from(from)].relays.admit_cost(context.now, cost)
                || !context.keyring.committee.verify_signed(&batch.header)
            {
                return false;
            }
        }
        if is_relayed {
            // The batch is about to be stored, so these checks happen once.
            let rivals = lane.list_rival_headers(context.now, batch, None);
            lane.report_fork(context, &batch.header, rivals);
            self.fetcher.record_delivery(context, from, batch);
            lane.stream.newest_fetched_position =
                lane.stream.newest_fetched_position.max(tip.position);
            lane.withholding_until = context.now + WITHHOLDING_DURATION;
            context.outputs.push(Output::Observation(Observation::LaneFetch { lane: owner }));
        } else {
            lane.withholding_until = 0;
        }
        lane.insert_batch(context, batch.clone());
        true
    }

    /// Outputs evidence if `batch` conflicts with a known one. Returns false for a fork that is
    /// forged, or that exceeds its owner's quota of checks. Such a fork is not stored, so invalid
    /// forks cannot hide a real one.
    fn check_owners_fork(&mut self, batch: &Batch) -> bool {
        let (context, lane) = (&mut self.context, &mut self.lanes[usize::from(batch.id.lane)]);
        let executed_batch = self.executed_batches.find_at_position(&batch.id);
        let rivals = lane.list_rival_headers(context.now, batch, executed_batch);
        if rivals.is_empty() {
            return true;
        }
        let cost = compute_cost(1 + rivals.len(), FORK_CHECKS_PER_S);
        let is_signed = self.quotas[usize::from(batch.id.lane)].forks.admit_cost(context.now, cost)
            && context.keyring.committee.verify_signed(&batch.header);
        if is_signed {
            lane.report_fork(context, &batch.header, rivals);
        }
        is_signed
    }

    /// Returns the least need for which a batch of `owner`'s lane is taken from other members.
    /// A passive replica must not refill its own lane, because that would hide an old disk.
    fn get_min_need(&self, owner: ReplicaId) -> Need {
        let is_passive = owner == self.context.keyring.own_id && !self.producer.is_producing;
        if is_passive { Need::Blocking } else { Need::Announced }
    }

    /// Moves `tip` and its ancestors from the staging buffers into the lane, while they are missing.
    fn adopt_staged_chain(&mut self, owner: ReplicaId, mut tip: Tip) {
        loop {
            let lane = &self.lanes[usize::from(owner)];
            if !lane.missing.contains_key(&tip) {
                return;
            }
            match self.fetcher.find_staged(&lane.get_batch_id(tip)) {
                Some((from, batch)) if self.accept_batch(from, &batch) => {
                    tip = get_parent_tip(&batch)
                }
                _ => return,
            }
        }
    }

    /// Returns whether batches are queueing on their way to this replica, so that asking for
    /// second copies would only add to the queue.
    pub fn is_ingress_backlogged(&self) -> bool {
        self.context.is_backlogged()
    }

    /// Among the f + 1 latest streams one has a correct owner. So liars alone cannot postpone
    /// fetches, and beside one slow link they gain only in proportion to its lateness.
    fn detect_backlog(&mut self) {
        let now = self.context.now;
        let mut latenesses: Vec<_> =
            self.lanes.iter_mut().filter_map(|lane| lane.measure_stream_lateness(now)).collect();
        latenesses.sort_unstable();
        if let Some(lateness) = latenesses.iter().nth_back(self.context.weak_quorum - 1) {
            self.context.backlogged_until = now + BACKLOG_DURATION;
            self.context.max_postponement = 2 * lateness + POSTPONEMENT_MARGIN;
        }
    }

    pub(super) fn fetch_missing_batches(&mut self) {
        let now = self.context.now;
        if self.lanes.iter().any(|lane| lane.fetch_at <= now) {
            self.detect_backlog();
        }
        for owner in self.context.keyring.committee.get_ids() {
            let lane = &self.lanes[usize::from(owner)];
            if lane.fetch_at <= now {
                lane.list_due_tips(now)
                    .into_iter()
                    .for_each(|tip| self.adopt_staged_chain(owner, tip));
                let min_need = self.get_min_need(owner);
                self.fetcher.request_missing(
                    &self.context,
                    &mut self.lanes[usize::from(owner)],
                    min_need,
                );
            }
        }
        self.fetcher.send_requests(&mut self.context);
    }

    /// Notes that the record of an [`Output::Persist`] is durable.
    pub fn handle_batch_synced(&mut self, now: Micros, id: BatchId) {
        self.context.set_time(now);
        let Some(lane) = self.lanes.get_mut(usize::from(id.lane)) else { return };
        let Some(held) = lane.batches.get_mut(&id.get_tip()) else { return };
        held.durability = match held.durability {
            Durability::Writing => Durability::Synced,
            Durability::Outdated => Durability::Volatile,
            Durability::Volatile | Durability::Synced => return,
        };
        lane.process_at = 0;
        let is_own = id.lane == self.context.keyring.own_id;
        if is_own && held.durability == Durability::Synced && !held.is_vouched {
            let batch = held.batch.clone();
            self.context.outputs.push(Output::SendBatch { to: Recipients::AllPeers, batch });
        }
    }

    /// Notes the result of an [`Output::Verify`].
    pub fn handle_batch_verified(&mut self, now: Micros, id: BatchId, is_valid: bool) {
        self.context.set_time(now);
        let Some(lane) = self.lanes.get_mut(usize::from(id.lane)) else { return };
        let Some(held) = lane.batches.get_mut(&id.get_tip()) else { return };
        let Validity::Verifying { started_at } = held.validity else { return };
        held.validity = if is_valid { Validity::Valid } else { Validity::Invalid };
        lane.process_at = 0;
        self.context.timing.record_verification(self.context.now - started_at);
    }

    pub(super) fn resend_own_batches(&mut self, peer: ReplicaId) {
        for held in self.lanes[self.get_own_index()].batches.values() {
            if held.durability == Durability::Synced && !held.acks.contains(peer) {
                self.context.send_batch(peer, held.batch.clone());
            }
        }
    }

    pub(super) fn serve_fetch(&mut self, peer: ReplicaId, ranges: &[FetchRange]) {
        let now = self.context.now;
        let busy_count = self.quotas.iter().filter(|quotas| quotas.fetches.is_busy(now)).count();
        let bytes_per_s =
            self.context.config.fetch_bytes_per_s.saturating_mul(FULL_RATE_PEER_COUNT)
                / FULL_RATE_PEER_COUNT.max(busy_count as u64)
                / if self.get_egress_delay() > 0 { BACKLOGGED_RATE_DIVISOR } else { 1 };
        for range in ranges.iter().take(MAX_RANGES_PER_MESSAGE) {
            let mut id = range.tip;
            let mut response_weight = 0;
            while id.position > range.above_position && response_weight < MAX_RESPONSE_WEIGHT {
                let batch = self.find_servable_batch(&id).cloned();
                let weight = batch.as_deref().map_or(RANGE_OVERHEAD_BYTES, compute_batch_weight);
                let cost = compute_cost(weight, bytes_per_s);
                if !self.quotas[usize::from(peer)].fetches.admit_cost(now, cost) {
                    return;
                }
                let Some(batch) = batch else { break };
                let parent = get_parent_tip(&batch);
                id = BatchId { lane: id.lane, position: parent.position, digest: parent.digest };
                response_weight += weight;
                self.context.send_batch(peer, batch);
            }
        }
    }

    fn find_servable_batch(&self, id: &BatchId) -> Option<&Arc<Batch>> {
        let Some(held) = self.lanes.get(usize::from(id.lane))?.batches.get(&id.get_tip()) else {
            return self.executed_batches.get_batch(id);
        };
        // An own batch that leaves before its sync could be signed again, differently, after a crash.
        let is_unsynced_own =
            id.lane == self.context.keyring.own_id && held.durability != Durability::Synced;
        (!is_unsynced_own).then_some(&held.batch)
    }
}

//! Takes a held batch through rate limits, disk and verification to its ack.

use std::ops::Bound;

use wulan_types::{BatchId, Micros, Tip};

use super::{HeldBatch, Lane, Need, get_parent_tip, has_payload};
use crate::Output;
use crate::config::compute_batch_weight;
use crate::context::Context;

/// How many of a stalled lane's lowest acks a refresh repeats.
const REPEATED_LOWEST_COUNT: usize = 8;

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Durability {
    Volatile,
    Writing,
    /// Being written, and to be written again afterwards.
    Outdated,
    Synced,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Validity {
    Unknown,
    Verifying { started_at: Micros },
    Valid,
    Invalid,
}

impl HeldBatch {
    /// Outputs the batch's log record, unless it has one.
    pub fn start_write(&mut self, context: &mut Context) {
        if self.durability == Durability::Volatile {
            self.durability = Durability::Writing;
            context.outputs.push(Output::Persist(self.batch.clone()));
        }
    }

    /// Makes the ack wait for a new log record, and so for the sync of all earlier records.
    pub fn repeat_write(&mut self) {
        self.durability = match self.durability {
            Durability::Writing | Durability::Outdated => Durability::Outdated,
            Durability::Volatile | Durability::Synced => Durability::Volatile,
        };
    }

    /// Starts verification if it is needed and due. Returns when it will be due otherwise.
    fn start_verification(&mut self, context: &mut Context, is_verifier: bool) -> Micros {
        if self.validity != Validity::Unknown || self.is_vouched {
            return Micros::MAX;
        }
        // A batch without requests has one signature, and its acks are deferred.
        if !is_verifier && !self.batch.requests.is_empty() && context.now < self.verify_at {
            return self.verify_at;
        }
        self.validity = Validity::Verifying { started_at: context.now };
        context.outputs.push(Output::Verify(self.batch.clone()));
        Micros::MAX
    }

    fn is_ready_for_ack(&self) -> bool {
        self.durability == Durability::Synced
            && (self.validity == Validity::Valid
                || (self.is_vouched && self.validity != Validity::Invalid))
    }
}

impl Lane {
    /// Advances every unacked batch whose pending ancestors are held, in order of position.
    pub fn process_batches(&mut self, context: &mut Context, is_verifier: bool) {
        let mut process_at = Micros::MAX;
        let mut cursor = Bound::Unbounded;
        // Unless a batch is admitted or acked at this position, none above it can advance.
        let mut connected_position = self.executed.position;
        while let Some(&tip) = self.unacked.range((cursor, Bound::Unbounded)).next() {
            cursor = Bound::Excluded(tip);
            let parent_position = tip.position - 1;
            if parent_position > connected_position
                && !self.list_forks(parent_position).any(|held| held.is_admitted)
            {
                break;
            }
            connected_position = parent_position;
            process_at = process_at.min(self.process_batch(context, tip, is_verifier));
        }
        self.process_at = process_at;
    }

    /// Returns when a timer lets the batch advance further.
    fn process_batch(&mut self, context: &mut Context, tip: Tip, is_verifier: bool) -> Micros {
        let Some(is_parent_acked) = self.check_parent(tip) else { return Micros::MAX };
        let Some(held) = self.batches.get_mut(&tip) else { return Micros::MAX };
        let is_own = self.owner == context.keyring.own_id;
        if !held.is_admitted {
            let is_restricted =
                self.restriction.is_some_and(|limit| self.admitted_weight >= limit.window);
            if !held.is_vouched && (self.is_closed || is_restricted) {
                return Micros::MAX;
            }
            if !held.is_vouched && !is_own && !self.throttle.is_ready(context.now) {
                return self.throttle.get_ready_at();
            }
            // The discount lets a receiver drain a backlog of a lane that runs at its limit.
            // Vouched batches are charged too, or a lane could use each receiver's budget in turn.
            let cost = context.limits.compute_batch_cost(&held.batch) / 5 * 4;
            self.throttle.charge_cost(context.now, cost);
            held.is_admitted = true;
            self.admitted_weight += compute_batch_weight(&held.batch);
            held.verify_at = held
                .verify_at
                .min(context.now + context.timing.get_verification_fallback(self.standby_rank));
        }
        held.start_write(context);
        let verify_at = held.start_verification(context, is_verifier || is_own);
        if is_parent_acked && held.is_ready_for_ack() {
            held.is_acked = true;
            held.acked_at = Some(context.now);
            // An own batch is its own ack.
            let is_urgent = !is_own && has_payload(&held.batch);
            context.ack_queue.push_ack(context.now, held.batch.id, is_urgent);
            self.unacked.remove(&tip);
            self.ordering.record_acked(tip);
            self.record_ack(context, context.keyring.own_id, tip);
        }
        verify_at
    }

    /// Returns whether the parent of `tip` is acked, or `None` if it blocks `tip` altogether.
    fn check_parent(&self, tip: Tip) -> Option<bool> {
        let parent_tip = get_parent_tip(&self.batches.get(&tip)?.batch);
        if !self.is_pending(parent_tip) {
            return Some(true);
        }
        let parent = self.batches.get(&parent_tip)?;
        (parent.is_admitted && parent.validity != Validity::Invalid).then_some(parent.is_acked)
    }

    /// Speeds up the verification and the fetch of what a vote for `tip` waits for.
    pub fn await_tip(&mut self, context: &mut Context, mut tip: Tip) {
        let verify_at =
            context.now + context.timing.get_urgent_verification_fallback(self.standby_rank);
        while self.is_pending(tip) {
            let Some(held) = self.batches.get_mut(&tip) else {
                return self.require_batch(context, tip, Need::Proposed);
            };
            if held.is_acked || std::mem::replace(&mut held.is_awaited, true) {
                return;
            }
            held.verify_at = held.verify_at.min(verify_at);
            self.process_at = self.process_at.min(verify_at);
            tip = get_parent_tip(&held.batch);
        }
    }

    /// Appends the acks that a peer needs if it has missed earlier messages.
    ///
    /// The highest ack counts for its ancestors only where the peer holds them. Peers that lack a
    /// stalled lane's batches therefore also need the lowest acks, on which all ackers agree.
    pub fn repeat_acks(&mut self, is_forced: bool, acks: &mut Vec<BatchId>) {
        let position = self.executed.position;
        let is_stalled =
            is_forced || std::mem::replace(&mut self.refreshed_position, position) == position;
        let mut acked =
            self.batches.values().filter(|held| held.is_acked).map(|held| held.batch.id);
        let highest = acked.next_back();
        if is_stalled {
            acks.extend(acked.by_ref().take(REPEATED_LOWEST_COUNT));
            // A tip that only one replica saw certified can be any of the others, and that replica
            // refuses cuts without it. So the others are repeated in turn.
            let skipped_count = if self.repeated_ack_count < acked.clone().count() {
                self.repeated_ack_count
            } else {
                0
            };
            acks.extend(acked.skip(skipped_count).take(REPEATED_LOWEST_COUNT));
            self.repeated_ack_count = skipped_count + REPEATED_LOWEST_COUNT;
            // A proposal may wait for acks of a fork that is neither the highest nor the lowest.
            let proposed = self.ordering.get_newest_proposal();
            let held = self.batches.get(&proposed).filter(|held| held.is_acked);
            acks.extend(held.map(|held| held.batch.id));
        }
        acks.extend(highest);
    }
}

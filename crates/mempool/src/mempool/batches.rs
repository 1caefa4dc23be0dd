//! Receiving, storing, fetching and serving batches.

use std::sync::Arc;

use wulan_types::{
    Author, Batch, BatchId, Micros, PeerTable, ReplicaId, Tip, compute_cost, get_incarnation,
};

use super::Mempool;
use crate::lane::{Need, OwnerKey, Validity, get_parent_tip, lacks_shard};
use crate::{CodingResult, DeliveryTag};

/// How many headers of forks one owner can make this replica verify.
const FORK_CHECKS_PER_S: u64 = 100;

impl Mempool {
    /// Restores a batch from the log: it is synced but unverified. No limit applies.
    pub fn restore_batch(&mut self, batch: Arc<Batch>) {
        let id = batch.id;
        let Some(lane) = self.lanes.get_mut(usize::from(id.lane)) else { return };
        if let Some(pending) = lane.insert_batch(&mut self.context, batch.clone()) {
            pending.mark_restored();
            if pending.is_upgrade(&self.context, &batch) {
                pending.batch = batch;
            }
        }
        if id.lane == self.context.keyring.own_id {
            self.ingress.raise_own_tip(id.get_tip());
        }
    }

    /// Stores and persists a batch of a certified block. No limit applies.
    pub fn insert_certified_batch(&mut self, batch: Arc<Batch>) {
        let Some(lane) = self.lanes.get_mut(usize::from(batch.id.lane)) else { return };
        let tip = batch.id.get_tip();
        if let Some(pending) = lane.insert_batch(&mut self.context, batch.clone()) {
            pending.upgrade_form(&mut self.context, batch);
            pending.start_write(&mut self.context);
            lane.mark_weakly_certified(&mut self.context, tip);
        }
    }

    /// Stops or resumes the own batches for `peer`, which discards them while it is far behind.
    pub fn set_peer_paused(&mut self, peer: ReplicaId, is_paused: bool) {
        let own_lane = &self.lanes[usize::from(self.context.keyring.own_id)];
        self.ingress.sender.set_peer_paused(&self.context, own_lane, peer, is_paused);
    }

    /// Returns whether a lane discards its owner's next batch.
    pub fn has_full_lane(&self) -> bool {
        self.lanes.iter().any(|lane| lane.pending_memory >= self.context.limits.receive_window)
    }

    /// Handles a batch from its owner or in response to a fetch. Its signatures are unverified.
    pub fn handle_batch(&mut self, now: Micros, author: Author, batch: Arc<Batch>) {
        self.context.set_time(now);
        let (from, id, tip) = (author.member, batch.id, batch.id.get_tip());
        let lane_index = usize::from(id.lane);
        if !self.context.is_peer(from)
            || lane_index >= self.lanes.len()
            || batch.is_partial()
            || (batch.has_bundles() && !self.context.inputs.permits_bundles)
        {
            return;
        }
        let lane = &mut self.lanes[lane_index];
        self.context.ack_queue.push_delivery(self.context.now, from, DeliveryTag::new(&batch));
        self.context.heard_times[usize::from(from)] = self.context.now;
        if from == id.lane
            && !lacks_shard(&batch)
            && (!lane.is_pending(tip) || lane.batches.contains_key(&tip))
        {
            lane.set_withholding(self.context.now, false);
        }
        if !lane.is_pending(tip) {
            if from == id.lane {
                self.check_owners_fork(&batch);
            }
            return;
        }
        if let Some(pending) = lane.batches.get_mut(&tip) {
            // Otherwise faulty members could make every replica store and verify a correct lane.
            let is_expected = batch.get_assigned_form(self.context.keyring.own_id)
                == batch.get_form()
                || (lacks_shard(&pending.batch)
                    && (from == id.lane || pending.payload_fetch.attempt_count > 0));
            if (is_expected && pending.is_upgrade(&self.context, &batch))
                || (pending.needs_signatures() && batch.has_signatures())
            {
                if from != id.lane {
                    self.fetcher.record_delivery(&mut self.context, from, &batch);
                }
                pending.upgrade_form(&mut self.context, batch);
                lane.process_at = 0;
            } else if batch.is_coded() && batch.get_form() == batch.get_assigned_form(from) {
                self.fetcher.add_shard(&mut self.context, pending, from, batch);
            }
        } else if self.accept_batch(from, &batch) {
            self.adopt_staged_chain(id.lane, get_parent_tip(&batch));
        } else {
            self.fetcher.stage_batch(self.context.now, from, batch);
        }
        // A correct owner sends only what it has synced and verified.
        if from == id.lane {
            let acker = Author { incarnation: get_incarnation(id.position), ..author };
            self.lanes[lane_index].record_ack(&mut self.context, acker, tip);
        }
    }

    /// Adds the owner's `signatures` to the thin form of the batch `id`, if it still needs them.
    pub(super) fn handle_signatures(&mut self, from: ReplicaId, id: BatchId, signatures: &[u8]) {
        let lane = &mut self.lanes[usize::from(from)];
        if let Some(pending) = lane.batches.get_mut(&id.get_tip())
            && pending.needs_signatures()
            && let Some(form) = pending.batch.add_signature_bytes(signatures)
        {
            // The logged thin form is the own share, so the signatures need no record.
            pending.batch = form;
            lane.process_at = 0;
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
        // A weakly certified batch is valid, and its lane must advance whatever its owner has used up.
        if !is_relayed && !self.check_owners_fork(batch) && need < Some(Need::WeaklyCertified) {
            return false;
        }
        let (context, lane) = (&mut self.context, &mut self.lanes[usize::from(owner)]);
        if !lane.has_capacity(context, tip, need) {
            return false;
        }
        // A lying leader must not be able to put forged batches in a correct member's lane.
        if (is_relayed || lane.owner_key == OwnerKey::Unused) && need < Some(Need::WeaklyCertified)
        {
            let cost = context.limits.compute_batch_cost(batch);
            if !self.quotas[usize::from(from)].relays.admit_cost(context.now, cost)
                || !context.keyring.committee.verify_signed(&batch.header)
            {
                return false;
            }
        }
        if is_relayed {
            // The batch is about to be stored, so these checks happen once.
            let conflicting_headers = lane.list_conflicting_headers(context.now, batch, None);
            lane.report_fork(context, &batch.header, conflicting_headers);
            self.fetcher.record_delivery(context, from, batch);
        }
        if is_relayed || lacks_shard(batch) {
            lane.set_withholding(context.now, true);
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
        let conflicting_headers = lane.list_conflicting_headers(context.now, batch, executed_batch);
        if conflicting_headers.is_empty() {
            return true;
        }
        let cost = compute_cost(1 + conflicting_headers.len(), FORK_CHECKS_PER_S);
        let is_signed = self.quotas[usize::from(batch.id.lane)].forks.admit_cost(context.now, cost)
            && context.keyring.committee.verify_signed(&batch.header);
        if is_signed {
            lane.report_fork(context, &batch.header, conflicting_headers);
        }
        is_signed
    }

    /// Returns the least need for which a batch of `owner`'s lane is taken from other members.
    /// A passive replica must not refill its own lane, because that would hide an old disk.
    fn get_min_need(&self, owner: ReplicaId) -> Need {
        let is_passive = owner == self.context.keyring.own_id && !self.ingress.is_producing();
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

    pub(super) fn fetch_missing_batches(&mut self, peer_table: &mut PeerTable) {
        self.fetcher.report_deliveries(peer_table);
        let now = self.context.now;
        for owner in self.context.keyring.committee.get_ids() {
            let lane = &self.lanes[usize::from(owner)];
            if lane.fetch_at <= now {
                lane.list_due_tips(now)
                    .into_iter()
                    .for_each(|tip| self.adopt_staged_chain(owner, tip));
                let min_need = self.get_min_need(owner);
                self.fetcher.request_missing(
                    &self.context,
                    peer_table,
                    &mut self.lanes[usize::from(owner)],
                    min_need,
                );
            }
        }
        self.fetcher.send_requests(&mut self.context);
    }

    /// Notes that the record of an [`crate::Output::Persist`] is durable.
    pub fn handle_batch_synced(&mut self, now: Micros, id: BatchId) {
        self.context.set_time(now);
        let Some(lane) = self.lanes.get_mut(usize::from(id.lane)) else { return };
        let Some(pending) = lane.batches.get_mut(&id.get_tip()) else { return };
        pending.durability.record_sync();
        lane.process_at = 0;
    }

    /// Notes the result of an [`crate::Output::Verify`].
    pub fn handle_batch_verified(&mut self, now: Micros, id: BatchId, is_valid: bool) {
        self.context.set_time(now);
        let Some(lane) = self.lanes.get_mut(usize::from(id.lane)) else { return };
        let Some(pending) = lane.batches.get_mut(&id.get_tip()) else { return };
        let Validity::Verifying { started_at } = pending.validity else { return };
        pending.validity = if is_valid { Validity::Valid } else { Validity::Invalid };
        lane.process_at = 0;
        self.context.timing.record_verification(self.context.now - started_at);
    }

    /// Takes the result of an [`crate::Output::Code`].
    pub fn handle_coding_result(&mut self, now: Micros, result: CodingResult) {
        self.context.set_time(now);
        match result {
            CodingResult::Encoded { id, forms } => {
                self.ingress.sender.add_shard_forms(id.get_tip(), forms)
            }
            CodingResult::Recovered { id, share } => {
                let lane = &mut self.lanes[usize::from(id.lane)];
                if let Some((pending, share)) = lane.batches.get_mut(&id.get_tip()).zip(share) {
                    pending.upgrade_form(&mut self.context, share);
                    lane.process_at = 0;
                }
            }
        }
    }
}

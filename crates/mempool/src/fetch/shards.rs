//! Gets the own shard of a coded batch: from its owner, or by decoding other members' shards.
//!
//! Decoding downloads k shards for one. So it starts at once only if the owner is unresponsive. While
//! its messages still arrive, the shard is probably queued, and a rate limit applies. That limit
//! always applies unless a vote waits, so a lane that withholds shards slows only itself.

use std::sync::Arc;

use wulan_types::{
    Batch, BatchId, Micros, PeerTable, ReplicaId, ReplicaSet, SECOND, Threshold, compute_cost,
    get_data_shard_count,
};

use super::{Fetcher, create_payload_range};
use crate::context::Context;
use crate::lane::{Lane, PendingBatch, lacks_shard};
use crate::{CodingTask, Output};

/// After how many fetch timeouts the rate limit no longer delays a recovery. A faulty owner can
/// pretend that a shard is queued.
const MAX_TIMEOUT_COUNT: u64 = 4;
/// The size of k usual shard forms, in multiples of the full form.
const RECOVERY_SIZE_FACTOR: usize = 3;
/// An available batch needs no own shard, and usually executes first. But restarts can erase the
/// announcements of a tip that a peer still awaits, and only new acks replace them.
const AVAILABLE_RECOVERY_DELAY: Micros = SECOND;
const MAX_BACK_OFF: Micros = 30 * SECOND;

impl Fetcher {
    /// Fetches the shards that `lane` lacks. Returns when the next fetch is due.
    pub(super) fn request_shards(
        &mut self,
        context: &Context,
        peer_table: &mut PeerTable,
        lane: &mut Lane,
    ) -> Micros {
        let mut next_due_at = Micros::MAX;
        let timeout = context.timing.get_fetch_timeout(0);
        // An ancestor that arrives after its awaited descendant is not marked.
        let highest_awaited = lane.batches.iter().rfind(|(_, pending)| pending.is_awaited);
        let awaited_position = highest_awaited.map_or(0, |(tip, _)| tip.position);
        for (tip, pending) in &mut lane.batches {
            let is_awaited = tip.position <= awaited_position;
            let is_needed = pending.is_admitted && (is_awaited || !context.inputs.is_catching_up);
            if !is_needed || !pending.needs_payload() {
                continue;
            }
            let range = create_payload_range(pending.batch.id);
            if pending.payload_fetch.due_at <= context.now {
                let mut owner = context.is_peer(lane.owner).then_some(lane.owner);
                if owner.take_if(|_| !lacks_shard(&pending.batch)).is_some() {
                    self.signature_requests.push(pending.batch.id);
                }
                let owner = Vec::from_iter(owner);
                self.start_attempt(context, peer_table, &mut pending.payload_fetch, owner, range);
            }
            next_due_at = next_due_at.min(pending.payload_fetch.due_at);
            if pending.has_enough_shards || !may_be_decodable(context, pending) {
                continue;
            }
            let is_available = pending.support.is_available();
            let reserved = &mut self.reserved_recovery[usize::from(lane.owner)];
            let limited_at = (pending.stored_at + timeout)
                .max(self.early_recovery.get_ready_at().min(reserved.get_ready_at()));
            // Without announcements, one replica's quorum of acks obliges all to store the batch.
            let is_urgent = !context.has_announcements || (is_awaited && !is_available);
            let recovery_at = if is_urgent {
                let max_timeout_count = match is_available {
                    _ if lane.ordering.is_delayed => 0,
                    true => 1,
                    false => MAX_TIMEOUT_COUNT,
                };
                (limited_at.min(pending.stored_at + max_timeout_count * timeout))
                    .min(context.get_silence_time(lane.owner))
            } else if is_available {
                limited_at.max(pending.stored_at + AVAILABLE_RECOVERY_DELAY + 4 * timeout)
            } else {
                limited_at
            };
            if recovery_at.max(get_retry_time(pending)) <= context.now {
                let byte_count = RECOVERY_SIZE_FACTOR * pending.batch.get_full_length();
                let cost = compute_cost(byte_count, context.config.fetch_bytes_per_s / 4);
                self.early_recovery.charge_cost(context.now, cost);
                let lane_count = context.get_replica_count() as u64;
                reserved.charge_cost(context.now, cost.saturating_mul(lane_count));
                let sources = self.choose_shard_sources(context, peer_table, pending);
                self.start_attempt(context, peer_table, &mut pending.shard_fetch, sources, range);
            }
            next_due_at = next_due_at.min(recovery_at.max(get_retry_time(pending)));
        }
        next_due_at
    }

    /// Chooses f + 1 ackers, which leaves spares beyond k. If there are fewer, or if they have failed,
    /// it chooses every peer whose shard is missing: a voter's ack may be lost.
    fn choose_shard_sources(
        &mut self,
        context: &Context,
        peer_table: &mut PeerTable,
        pending: &PendingBatch,
    ) -> Vec<ReplicaId> {
        let id = pending.batch.id;
        let delivered: ReplicaSet = self.list_shards(&id).map(|(peer, _)| peer).collect();
        for &peer in pending.shard_fetch.sources.iter().filter(|&&peer| !delivered.contains(peer)) {
            peer_table[peer].record_failure();
        }
        let peers = context.keyring.get_peers();
        let peers: Vec<_> =
            peers.filter(|&peer| peer != id.lane && !delivered.contains(peer)).collect();
        let acks = pending.get_ackers(context);
        let mut ackers = peers.clone();
        ackers.retain(|&peer| acks.contains(peer) && context.now < context.get_silence_time(peer));
        let source_count = context.get_threshold(Threshold::CorrectRecipient);
        if pending.shard_fetch.attempt_count > 0 || ackers.len() < source_count {
            return peers;
        }
        ackers.sort_by_key(|&peer| {
            let source = &self.sources[usize::from(peer)];
            (
                !source.throttle.is_ready(context.now),
                -peer_table[peer].reliability,
                peer_table[peer].request_number,
            )
        });
        ackers.truncate(source_count);
        ackers
    }

    fn list_shards(&self, id: &BatchId) -> impl Iterator<Item = (ReplicaId, &Arc<Batch>)> {
        (0..)
            .zip(&self.sources)
            .filter_map(|(peer, source)| Some((peer, source.shards.get_batch(id)?)))
    }

    /// Takes the shard form of `peer` for `pending`, and decodes the own one once there are k.
    pub fn add_shard(
        &mut self,
        context: &mut Context,
        pending: &mut PendingBatch,
        peer: ReplicaId,
        form: Arc<Batch>,
    ) {
        // Unrequested shards would let faulty members choose how much this replica decodes.
        if pending.shard_fetch.attempt_count == 0 {
            return;
        }
        let id = form.id;
        self.credit_source(context, peer, &form);
        if pending.has_enough_shards || !pending.needs_payload() {
            return;
        }
        self.sources[usize::from(peer)].shards.insert_batch(context.now, form);
        let own_form = pending.needs_signatures().then_some(&pending.batch);
        let forms: Vec<_> =
            self.list_shards(&id).map(|(_, form)| form).chain(own_form).cloned().collect();
        if forms.len() >= get_data_shard_count(context.get_replica_count()) {
            pending.has_enough_shards = true;
            let task = CodingTask::Recover { id, forms, member: context.keyring.own_id };
            context.outputs.push(Output::Code(task));
        }
    }
}

/// Returns when to ask for the shards of `pending` again. If nothing needs it, the interval doubles:
/// a faulty owner can fill its window with batches that never decode.
fn get_retry_time(pending: &PendingBatch) -> Micros {
    let fetch = &pending.shard_fetch;
    if fetch.attempt_count < 2 || pending.is_awaited || pending.support.is_available() {
        return fetch.due_at;
    }
    fetch.due_at + fetch.due_at.saturating_sub(pending.stored_at).min(MAX_BACK_OFF)
}

/// Returns whether k members besides the owner may have shards. Votes that weakly certify a batch
/// are not among its acks, and members with thin forms cannot ack alone.
fn may_be_decodable(context: &Context, pending: &PendingBatch) -> bool {
    let mut ackers = pending.get_ackers(context);
    ackers.remove(pending.batch.id.lane);
    pending.is_weakly_certified
        || pending.needs_signatures()
        || ackers.get_count() >= get_data_shard_count(context.get_replica_count())
}

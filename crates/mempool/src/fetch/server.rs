//! Answers peers' fetches, within a quota for each.

use std::sync::Arc;

use wulan_types::{Batch, BatchForm, BatchId, Micros, RateLimiter, ReplicaId, compute_cost};

use crate::config::{MAX_RESPONSE_MEMORY, compute_batch_memory, compute_form_memory};
use crate::context::Context;
use crate::fetch::RecentBatches;
use crate::fetch::{FETCH_BURST, MAX_RANGES_PER_MESSAGE};
use crate::ingress::Sender;
use crate::lane::{Lane, convert_to_compact, get_parent_tip};
use crate::{FetchRange, Message};

/// What a fetch is charged for each range, even if it finds nothing.
const RANGE_OVERHEAD_BYTES: usize = 256;
/// How many peers are served at `fetch_bytes_per_s`. More of them share that total evenly.
const FULL_RATE_PEER_COUNT: u64 = 3;

pub struct FetchServer {
    quotas: Vec<RateLimiter>,
}

impl FetchServer {
    pub fn new(replica_count: usize) -> Self {
        Self { quotas: vec![RateLimiter::new(FETCH_BURST); replica_count] }
    }

    fn compute_peer_rate(&self, context: &Context) -> u64 {
        let busy_count = self.quotas.iter().filter(|quota| quota.is_busy(context.now)).count();
        context.config.fetch_bytes_per_s.saturating_mul(FULL_RATE_PEER_COUNT)
            / FULL_RATE_PEER_COUNT.max(busy_count as u64)
    }

    /// Sends only the signatures. Under load the acks are often merely late, and a second shard
    /// form would be five times as long.
    pub fn serve_signatures(
        &mut self,
        context: &mut Context,
        sources: &BatchSources,
        peer: ReplicaId,
        id: BatchId,
    ) {
        let signatures =
            sources.find_batch(&id).map_or(&[][..], |batch| batch.get_signature_bytes());
        let cost =
            compute_cost(RANGE_OVERHEAD_BYTES + signatures.len(), self.compute_peer_rate(context));
        if self.quotas[usize::from(peer)].admit_cost(context.now, cost)
            && !signatures.is_empty()
            && !sources.sender.is_window_closed(context, peer)
        {
            context.send_message(peer, Message::Signatures { id, signatures: signatures.to_vec() });
        }
    }

    pub fn serve_fetch(
        &mut self,
        context: &mut Context,
        sources: &mut BatchSources,
        peer: ReplicaId,
        ranges: &[FetchRange],
    ) {
        let (now, bytes_per_s) = (context.now, self.compute_peer_rate(context));
        for range in ranges.iter().take(MAX_RANGES_PER_MESSAGE) {
            let mut id = range.tip;
            let mut response_memory = 0;
            while id.position > range.above_position && response_memory < MAX_RESPONSE_MEMORY {
                if !self.quotas[usize::from(peer)].is_ready(now)
                    || sources.sender.is_window_closed(context, peer)
                {
                    return;
                }
                let response = sources
                    .prepare_response(context, peer, &id, range.needs_full_form)
                    .filter(|(batch, _)| {
                        !range.needs_full_form || batch.get_form() != BatchForm::Compact
                    });
                let memory_bytes = response
                    .as_ref()
                    .map_or(RANGE_OVERHEAD_BYTES, |(batch, _)| compute_form_memory(batch));
                let cost = compute_cost(memory_bytes, bytes_per_s);
                self.quotas[usize::from(peer)].charge_cost(now, cost);
                let Some((batch, known_at)) = response else { break };
                let parent = get_parent_tip(&batch);
                id = BatchId { lane: id.lane, position: parent.position, digest: parent.digest };
                response_memory += compute_batch_memory(&batch);
                if !sources.sender.send_response(context, peer, batch, known_at) {
                    break;
                }
            }
        }
    }
}

/// The pending batches, the executed ones, and the shard forms of the own ones.
pub struct BatchSources<'a> {
    pub lanes: &'a [Lane],
    pub executed_batches: &'a RecentBatches,
    pub sender: &'a mut Sender,
}

impl BatchSources<'_> {
    fn find_batch(&self, id: &BatchId) -> Option<&Arc<Batch>> {
        let pending = self.lanes.get(usize::from(id.lane))?.batches.get(&id.get_tip());
        pending.map(|pending| &pending.batch).or_else(|| self.executed_batches.get_batch(id))
    }

    /// Returns the smallest form of the batch `id` that helps `peer` to ack it, and a time by
    /// which it was here.
    fn prepare_response(
        &self,
        context: &Context,
        peer: ReplicaId,
        id: &BatchId,
        needs_full_form: bool,
    ) -> Option<(Arc<Batch>, Micros)> {
        let Some(pending) = self.lanes.get(usize::from(id.lane))?.batches.get(&id.get_tip()) else {
            // The cut has committed, so `peer` executes it without verifying its batches.
            // Until the block is certified, it may need a shard to vote for that cut again.
            let batch = self.executed_batches.get_batch(id)?;
            let response = match needs_full_form {
                true => (batch.is_coded() && self.executed_batches.is_pinned(id))
                    .then(|| batch.clone())?,
                false => convert_to_compact(batch),
            };
            return Some((response, self.executed_batches.get_insertion_time(id)?));
        };
        // An own batch counts as its ack, and before its sync a crash could have it signed again.
        if id.lane == context.keyring.own_id && !pending.is_acked {
            return None;
        }
        let batch = &pending.batch;
        let response = match needs_full_form {
            _ if batch.is_coded() && id.lane == context.keyring.own_id => {
                self.sender.find_share(batch, peer)?
            }
            true => batch.clone(),
            false => convert_to_compact(batch),
        };
        Some((response, pending.stored_at))
    }
}

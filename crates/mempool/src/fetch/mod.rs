//! Chooses the peers to fetch from, and buffers batches that cannot be stored yet.

mod recent_batches;
mod server;
mod shards;

use std::collections::BTreeMap;
use std::sync::Arc;

use wulan_types::{
    Batch, BatchId, MILLISECOND, Micros, Observation, PeerTable, RateLimiter, ReplicaId, SECOND,
    Tally, Threshold, Tip, compute_cost,
};

pub use self::recent_batches::RecentBatches;
pub use self::server::{BatchSources, FetchServer};
use crate::config::MAX_RESPONSE_MEMORY;
use crate::context::Context;
use crate::lane::{FetchAttempts, Lane, Need, Response};
use crate::{FetchRange, Message, Output};

pub const MAX_RANGES_PER_MESSAGE: usize = 256;
/// How far a requester may run ahead of `fetch_bytes_per_s`.
pub const FETCH_BURST: Micros = SECOND;
const STAGING_MEMORY: usize = 2 * MAX_RESPONSE_MEMORY;
const STAGING_DURATION: Micros = 5 * SECOND;
/// The attempts after which a batch that only a proposal names is forgotten.
const MAX_UNREFERENCED_ATTEMPTS: u32 = 3;
/// A fetch without a proven source goes to several peers. The rate limit keeps a replica that
/// closes a large gap from downloading it several times.
const HEDGED_SOURCE_COUNT: usize = 3;
const HEDGED_FETCHES_PER_S: u64 = 200;
const HEDGING_BURST: Micros = 100 * MILLISECOND;

struct Source {
    /// Mirrors the peer's quota.
    throttle: RateLimiter,
    /// Batches that a digest does not link to a needed one yet, or that exceeded a window.
    staged: RecentBatches,
    /// The peer's own shard forms, from which this replica decodes its own.
    shards: RecentBatches,
}

pub struct Fetcher {
    sources: Vec<Source>,
    requests: BTreeMap<ReplicaId, Vec<FetchRange>>,
    /// The batches whose owners are to be asked for their signatures.
    signature_requests: Vec<BatchId>,
    /// The sender of each needed batch since the last poll.
    deliveries: Vec<ReplicaId>,
    hedging: RateLimiter,
    /// Covers the recovery of shards that may only be queued.
    early_recovery: RateLimiter,
    /// Each lane's equal share of that rate, which other lanes cannot use up.
    reserved_recovery: Vec<RateLimiter>,
}

impl Fetcher {
    pub fn new(replica_count: usize) -> Self {
        let sources = (0..replica_count).map(|_| Source {
            throttle: RateLimiter::new(FETCH_BURST / 2),
            staged: RecentBatches::new(STAGING_MEMORY),
            shards: RecentBatches::new(STAGING_MEMORY),
        });
        Self {
            sources: sources.collect(),
            requests: BTreeMap::new(),
            signature_requests: Vec::new(),
            deliveries: Vec::new(),
            hedging: RateLimiter::new(HEDGING_BURST),
            early_recovery: RateLimiter::new(HEDGING_BURST),
            reserved_recovery: (0..replica_count)
                .map(|_| RateLimiter::new(HEDGING_BURST))
                .collect(),
        }
    }

    pub fn get_staged_memory(&self) -> usize {
        let buffers = self.sources.iter().flat_map(|source| [&source.staged, &source.shards]);
        buffers.map(RecentBatches::get_memory_bytes).sum()
    }

    pub fn stage_batch(&mut self, now: Micros, from: ReplicaId, batch: Arc<Batch>) {
        self.sources[usize::from(from)].staged.insert_batch(now, batch);
    }

    /// Returns a staged batch and its sender.
    pub fn find_staged(&self, id: &BatchId) -> Option<(ReplicaId, Arc<Batch>)> {
        (0..)
            .zip(&self.sources)
            .find_map(|(peer, source)| Some((peer, source.staged.get_batch(id)?.clone())))
    }

    pub fn evict_expired(&mut self, now: Micros) {
        for source in &mut self.sources {
            source.staged.evict_expired(now, STAGING_DURATION);
            source.shards.evict_expired(now, STAGING_DURATION);
        }
    }

    /// Credits `peer` with a needed batch of another lane.
    pub fn record_delivery(&mut self, context: &mut Context, peer: ReplicaId, batch: &Batch) {
        context.outputs.push(Output::Observation(Observation::LaneFetch { lane: batch.id.lane }));
        self.credit_source(context, peer, batch);
    }

    pub fn report_deliveries(&mut self, peer_table: &mut PeerTable) {
        self.deliveries.drain(..).for_each(|peer| peer_table[peer].record_delivery());
    }

    fn credit_source(&mut self, context: &Context, peer: ReplicaId, batch: &Batch) {
        let source = &mut self.sources[usize::from(peer)];
        self.deliveries.push(peer);
        let cost = compute_cost(batch.get_bytes().len(), context.config.fetch_bytes_per_s);
        source.throttle.charge_cost(context.now, cost);
    }

    /// Queues a request for each batch of `lane` that is due and has at least `min_need`.
    pub fn request_missing(
        &mut self,
        context: &Context,
        peer_table: &mut PeerTable,
        lane: &mut Lane,
        min_need: Need,
    ) {
        let min_need = if context.inputs.is_catching_up { Need::Blocking } else { min_need };
        for tip in lane.list_due_tips(context.now) {
            let Some(need) = lane.get_need(tip) else { continue };
            let is_allowed = need >= min_need && lane.has_capacity(context, tip, Some(need));
            let range = is_allowed.then(|| FetchRange {
                tip: lane.get_batch_id(tip),
                above_position: lane.find_fetch_floor(tip, need),
                needs_full_form: false,
            });
            self.update_missing(context, peer_table, lane, tip, range);
        }
        let payload_at = self.request_shards(context, peer_table, lane);
        lane.fetch_at =
            lane.missing.values().map(|entry| entry.fetch.due_at).fold(payload_at, Micros::min);
    }

    fn update_missing(
        &mut self,
        context: &Context,
        peer_table: &mut PeerTable,
        lane: &mut Lane,
        tip: Tip,
        range: Option<FetchRange>,
    ) {
        let Some(missing) = lane.missing.get_mut(&tip) else { return };
        if missing.is_unreferenced(context)
            && (range.is_none() || missing.fetch.attempt_count >= MAX_UNREFERENCED_ATTEMPTS)
        {
            lane.missing.remove(&tip);
            return;
        }
        let Some(range) = range else {
            missing.fetch.due_at = context.now + context.timing.get_fetch_delay();
            return;
        };
        // Only a batch that certainly exists can count against a source.
        if missing.fetch.attempt_count > 0 && missing.need >= Some(Need::WeaklyCertified) {
            missing.fetch.sources.iter().for_each(|&peer| peer_table[peer].record_failure());
        }
        let sources = if missing.need == Some(Need::Announced) {
            context.is_peer(lane.owner).then_some(lane.owner).into_iter().collect()
        } else {
            self.choose_sources(
                context,
                peer_table,
                lane.owner,
                &missing.support.acks,
                &missing.fetch,
            )
        };
        missing.response = Response { above_position: range.above_position, memory_bytes: 0 };
        self.start_attempt(context, peer_table, &mut missing.fetch, sources, range);
    }

    fn start_attempt(
        &mut self,
        context: &Context,
        peer_table: &mut PeerTable,
        fetch: &mut FetchAttempts,
        sources: Vec<ReplicaId>,
        range: FetchRange,
    ) {
        for &peer in &sources {
            peer_table.record_request(peer);
            self.requests.entry(peer).or_default().push(range);
        }
        *fetch = FetchAttempts {
            due_at: context.now + context.timing.get_fetch_timeout(fetch.attempt_count),
            attempt_count: fetch.attempt_count.saturating_add(1),
            sources,
        };
    }

    fn choose_sources(
        &mut self,
        context: &Context,
        peer_table: &PeerTable,
        owner: ReplicaId,
        acks: &Tally,
        fetch: &FetchAttempts,
    ) -> Vec<ReplicaId> {
        // Acks can be lost, so later attempts take every peer in turn, the least recently asked first.
        let is_selective = fetch.attempt_count < 3;
        let ackers = acks.get_members(&context.generations);
        let mut peers: Vec<_> = context.keyring.get_peers().collect();
        peers.sort_by_cached_key(|&peer| {
            let source = &self.sources[usize::from(peer)];
            let preference = is_selective.then(|| {
                (
                    !ackers.contains(peer),
                    // A correct leader has what it proposes, so it is not blamed for faulty ackers.
                    fetch.attempt_count == 0 || context.inputs.leader != Some(peer),
                    context.now >= context.get_silence_time(peer),
                    !source.throttle.is_ready(context.now),
                    -peer_table[peer].reliability,
                    peer == owner,
                    context.get_distance_class(peer),
                )
            });
            (
                !context.is_connected(peer),
                fetch.sources.contains(&peer),
                preference,
                peer_table[peer].request_number,
            )
        });
        let is_proven = peers.first().is_some_and(|&peer| peer_table[peer].reliability > 0);
        let is_hedged = (fetch.attempt_count > 0 || !is_proven)
            && self.hedging.admit_cost(context.now, compute_cost(1, HEDGED_FETCHES_PER_S));
        peers.truncate(match fetch.attempt_count {
            _ if !is_hedged => 1,
            0 | 1 => HEDGED_SOURCE_COUNT,
            // These include a correct acker, or all ackers.
            _ => HEDGED_SOURCE_COUNT.max(context.get_threshold(Threshold::CorrectRecipient)),
        });
        peers
    }

    /// Sends the queued requests, coalesced for each peer.
    pub fn send_requests(&mut self, context: &mut Context) {
        for id in self.signature_requests.drain(..) {
            context.send_message(id.lane, Message::FetchSignatures(id));
        }
        while let Some((peer, ranges)) = self.requests.pop_first() {
            for chunk in ranges.chunks(MAX_RANGES_PER_MESSAGE) {
                context.send_message(peer, Message::Fetch(chunk.to_vec()));
            }
        }
    }
}

fn create_payload_range(id: BatchId) -> FetchRange {
    FetchRange { tip: id, above_position: id.position - 1, needs_full_form: true }
}

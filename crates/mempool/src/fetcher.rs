//! Chooses the peers to fetch from, and buffers batches that cannot be stored yet.

use std::collections::BTreeMap;
use std::sync::Arc;

use wulan_types::{Batch, BatchId, MILLISECOND, Micros, ReplicaId, SECOND, Tip};

use crate::config::MAX_RESPONSE_WEIGHT;
use crate::context::Context;
use crate::lane::{Lane, MissingBatch, Need, Response};
use crate::rate::{Throttle, compute_cost};
use crate::recent_batches::RecentBatches;
use crate::{FetchRange, Message};

pub const MAX_RANGES_PER_MESSAGE: usize = 256;
/// How far a requester may run ahead of `fetch_bytes_per_s`.
pub const FETCH_BURST: Micros = SECOND;
const STAGING_WEIGHT: usize = 2 * MAX_RESPONSE_WEIGHT;
const STAGING_DURATION: Micros = 5 * SECOND;
/// The attempts after which a batch that only a proposal names is forgotten.
const MAX_UNREFERENCED_ATTEMPTS: u32 = 3;
/// A fetch without a proven source goes to several peers. The rate limit keeps a replica that
/// closes a large gap from downloading it several times.
const HEDGED_SOURCE_COUNT: usize = 3;
const HEDGED_FETCHES_PER_S: u64 = 200;
const HEDGING_BURST: Micros = 100 * MILLISECOND;
const MIN_RELIABILITY: i8 = -8;
/// How often a lane without room, or behind a backlog, looks again at what it needs.
const FULL_WINDOW_RETRY_INTERVAL: Micros = 50 * MILLISECOND;

struct Source {
    /// Positive if the peer has been delivering, negative if it has been failing.
    reliability: i8,
    /// The value of `Fetcher::request_count` when the peer was last asked.
    request_number: u64,
    /// Mirrors the peer's quota.
    throttle: Throttle,
    /// Batches that a digest does not link to a needed one yet, or that exceeded a window.
    staged: RecentBatches,
}

pub struct Fetcher {
    sources: Vec<Source>,
    requests: BTreeMap<ReplicaId, Vec<FetchRange>>,
    request_count: u64,
    hedging: Throttle,
}

impl Fetcher {
    pub fn new(replica_count: usize) -> Self {
        let sources = (0..replica_count).map(|_| Source {
            reliability: 0,
            request_number: 0,
            throttle: Throttle::new(FETCH_BURST / 2),
            staged: RecentBatches::new(STAGING_WEIGHT),
        });
        Self {
            sources: sources.collect(),
            requests: BTreeMap::new(),
            request_count: 0,
            hedging: Throttle::new(HEDGING_BURST),
        }
    }

    pub fn get_staged_weight(&self) -> usize {
        self.sources.iter().map(|source| source.staged.get_weight()).sum()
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
        }
    }

    /// Credits `peer` with a needed batch.
    pub fn record_delivery(&mut self, context: &Context, peer: ReplicaId, batch: &Batch) {
        let source = &mut self.sources[usize::from(peer)];
        source.reliability = (source.reliability + 1).min(1);
        let cost = compute_cost(batch.get_bytes().len(), context.config.fetch_bytes_per_s);
        source.throttle.charge_cost(context.now, cost);
    }

    /// Queues a request for each missing batch of `lane` that is due and has at least `min_need`.
    pub fn request_missing(&mut self, context: &Context, lane: &mut Lane, min_need: Need) {
        for tip in lane.list_due_tips(context.now) {
            let Some(need) = lane.get_need(tip) else { continue };
            let is_postponed = context.is_backlogged()
                && lane.stream.may_deliver(context.now, tip)
                && lane.missing.get_mut(&tip).is_some_and(|missing| {
                    let postponed_at = *missing.postponed_at.get_or_insert(context.now);
                    context.now < postponed_at + context.get_postponement()
                });
            let is_allowed =
                !is_postponed && need >= min_need && lane.has_room(context, tip, Some(need));
            let range = is_allowed.then(|| FetchRange {
                tip: lane.get_batch_id(tip),
                above_position: lane.find_fetch_floor(tip, need),
            });
            self.update_missing(context, lane, tip, range);
        }
        lane.fetch_at =
            lane.missing.values().map(|entry| entry.fetch_at).min().unwrap_or(Micros::MAX);
    }

    fn update_missing(
        &mut self,
        context: &Context,
        lane: &mut Lane,
        tip: Tip,
        range: Option<FetchRange>,
    ) {
        let Some(missing) = lane.missing.get_mut(&tip) else { return };
        if missing.is_unreferenced()
            && (range.is_none() || missing.attempt_count >= MAX_UNREFERENCED_ATTEMPTS)
        {
            lane.missing.remove(&tip);
            return;
        }
        let Some(range) = range else {
            missing.fetch_at = context.now + FULL_WINDOW_RETRY_INTERVAL;
            return;
        };
        // Only a batch that certainly exists can discredit a source.
        if missing.attempt_count > 0 && missing.need >= Some(Need::Vouched) {
            for &peer in &missing.sources {
                let source = &mut self.sources[usize::from(peer)];
                source.reliability = (source.reliability.min(0) - 1).max(MIN_RELIABILITY);
            }
        }
        missing.sources = self.choose_sources(context, lane.owner, missing);
        missing.fetch_at = context.now + context.timing.get_fetch_timeout(missing.attempt_count);
        missing.attempt_count = missing.attempt_count.saturating_add(1);
        missing.response = Response { above_position: range.above_position, weight: 0 };
        for &peer in &missing.sources {
            self.request_count += 1;
            self.sources[usize::from(peer)].request_number = self.request_count;
            self.requests.entry(peer).or_default().push(range);
        }
    }

    fn choose_sources(
        &mut self,
        context: &Context,
        owner: ReplicaId,
        missing: &MissingBatch,
    ) -> Vec<ReplicaId> {
        if missing.need == Some(Need::Announced) {
            return context.is_peer(owner).then_some(owner).into_iter().collect();
        }
        // Acks can be lost, so later attempts take every peer in turn, the least recently asked first.
        let is_selective = missing.attempt_count < 3;
        let mut peers: Vec<_> = context.keyring.get_peers().collect();
        peers.sort_by_cached_key(|&peer| {
            let source = &self.sources[usize::from(peer)];
            let preference = is_selective.then(|| {
                (
                    !missing.acks.contains(peer),
                    !source.throttle.is_ready(context.now),
                    -source.reliability,
                    peer == owner,
                    context.get_distance_class(peer),
                )
            });
            (
                !context.is_connected(peer),
                missing.sources.contains(&peer),
                preference,
                source.request_number,
            )
        });
        let is_proven =
            peers.first().is_some_and(|&peer| self.sources[usize::from(peer)].reliability > 0);
        let is_hedged = (missing.attempt_count > 0 || !is_proven)
            && self.hedging.admit_cost(context.now, compute_cost(1, HEDGED_FETCHES_PER_S));
        peers.truncate(if is_hedged { HEDGED_SOURCE_COUNT } else { 1 });
        peers
    }

    /// Sends the queued requests, coalesced for each peer.
    pub fn send_requests(&mut self, context: &mut Context) {
        while let Some((peer, ranges)) = self.requests.pop_first() {
            for chunk in ranges.chunks(MAX_RANGES_PER_MESSAGE) {
                context.send_message(peer, Message::Fetch(chunk.to_vec()));
            }
        }
    }
}

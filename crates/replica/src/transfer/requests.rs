//! Requests in flight, and the choice of the peer to ask.
//!
//! A timeout only lets another peer be asked. The late response still counts, so a slow link
//! makes progress whatever the timeout is.

use std::cell::LazyCell;
use std::collections::BTreeMap;

use wulan_types::{MAX_CHUNK_BYTES, MILLISECOND, Micros, ReplicaId, ReplicaSet, SECOND};

use crate::context::Context;
use crate::{PeerMessage, TransferRequest};

const FIRST_BACKOFF: Micros = 50 * MILLISECOND;
const MAX_BACKOFF_LEVEL: u32 = 7;
/// While every peer is in back-off, one of them is still asked this often.
const FALLBACK_INTERVAL: Micros = 200 * MILLISECOND;
/// A timeout wastes far more time than a refusal, so it counts as this many failures.
const TIMEOUT_WEIGHT: u32 = 4;
/// A peer is slow if its response time exceeds the median by this factor and this margin.
const SLOWNESS_FACTOR: Micros = 4;
const SLOWNESS_MARGIN: Micros = 50 * MILLISECOND;
/// How long a request that has timed out still accepts its response.
const LATE_RESPONSE_TIMEOUT: Micros = 120 * SECOND;
/// The bytes that one request should ask a peer for.
const MIN_BYTE_BUDGET: usize = 2 * 1024;
const FIRST_BYTE_BUDGET: usize = 16 * 1024;
/// Each multiple of this in a peer's budget allows one request in flight.
const BUDGET_BYTES_PER_REQUEST: usize = 512 * 1024;
/// One less than the reads that a server runs for a peer, which leaves one for a lease.
const MAX_PIPELINE_DEPTH: usize = super::server::MAX_JOB_COUNT - 1;

#[derive(Default)]
struct Source {
    backoff_level: u32,
    failed_at: Micros,
    retry_at: Micros,
    has_timed_out: bool,
}

struct PendingRequest<T> {
    peer: ReplicaId,
    sent_at: Micros,
    deadline: Micros,
    tag: T,
}

/// Requests that each remember a `T`. Peers take turns, and one that fails is avoided with back-off.
pub(super) struct Requests<T> {
    in_flight: BTreeMap<u64, PendingRequest<T>>,
    timed_out: BTreeMap<u64, PendingRequest<T>>,
    sources: BTreeMap<ReplicaId, Source>,
    byte_budgets: BTreeMap<ReplicaId, usize>,
    /// How long each peer took for its latest response.
    response_times: BTreeMap<ReplicaId, Micros>,
    last_peer: Option<ReplicaId>,
    last_sent_at: Micros,
}

impl<T> Default for Requests<T> {
    fn default() -> Self {
        Self {
            in_flight: BTreeMap::new(),
            timed_out: BTreeMap::new(),
            sources: BTreeMap::new(),
            byte_budgets: BTreeMap::new(),
            response_times: BTreeMap::new(),
            last_peer: None,
            last_sent_at: 0,
        }
    }
}

fn get_base_timeout(context: &Context) -> Micros {
    SECOND + 4 * context.environment.get_quorum_round_trip()
}

impl<T: Clone> Requests<T> {
    pub fn list_in_flight(&self) -> impl ExactSizeIterator<Item = &T> {
        self.in_flight.values().map(|request| &request.tag)
    }

    /// Returns the peer and the send time of each request whose tag satisfies `is_match`.
    pub fn list_pending(&self, is_match: impl Fn(&T) -> bool) -> Vec<(ReplicaId, Micros)> {
        let matching = self.in_flight.values().filter(|request| is_match(&request.tag));
        matching.map(|request| (request.peer, request.sent_at)).collect()
    }

    pub fn has_request(&self, from: ReplicaId, id: u64) -> bool {
        let request = self.in_flight.get(&id).or_else(|| self.timed_out.get(&id));
        request.is_some_and(|request| request.peer == from)
    }

    pub fn has_timed_out(&self, id: u64) -> bool {
        self.timed_out.contains_key(&id)
    }

    /// Returns how many bytes `peer` is expected to deliver well within the timeout.
    pub fn get_byte_budget(&self, peer: ReplicaId) -> usize {
        self.byte_budgets.get(&peer).copied().unwrap_or(FIRST_BYTE_BUDGET)
    }

    /// Returns how many requests may be in flight to `peer`. A fast peer would otherwise idle for
    /// a round trip and a read after each response.
    pub fn get_pipeline_depth(&self, peer: ReplicaId) -> usize {
        (self.get_byte_budget(peer) / BUDGET_BYTES_PER_REQUEST).clamp(1, MAX_PIPELINE_DEPTH)
    }

    fn set_byte_budget(&mut self, peer: ReplicaId, byte_count: usize) {
        self.byte_budgets.insert(peer, byte_count.clamp(MIN_BYTE_BUDGET, MAX_CHUNK_BYTES));
    }

    /// Adapts the budget of `peer` to the `byte_count` of the response that was taken last.
    pub fn record_throughput(&mut self, context: &Context, peer: ReplicaId, byte_count: usize) {
        let elapsed = self.response_times.get(&peer).map_or(1, |&time| time.max(1));
        let (target, budget) = (get_base_timeout(context) / 3, self.get_byte_budget(peer));
        let estimate = (byte_count as u64 * target / elapsed) as usize;
        // A short response that arrives in time shows only the round trip.
        let range = if elapsed > target { 0..=budget } else { budget..=8 * budget };
        self.set_byte_budget(peer, estimate.clamp(*range.start(), *range.end()));
    }

    /// Like [`Self::choose_peer`], among the peers without a request in flight.
    pub fn choose_idle_peer(&self, context: &Context, peers: ReplicaSet) -> Option<ReplicaId> {
        let busy_peers = self.in_flight.values().map(|request| request.peer).collect();
        self.choose_peer(context, peers.subtract(busy_peers))
    }

    /// Returns the next live one of `peers`. One that has let a request time out, or is slow or
    /// busy, is the last resort, or it would hold up a share of every transfer.
    pub fn choose_peer(&self, context: &Context, peers: ReplicaSet) -> Option<ReplicaId> {
        let size = context.get_committee().get_size() as ReplicaId;
        let last_peer = self.last_peer.unwrap_or(context.keyring.own_id);
        let find_backoff =
            |id| self.sources.get(&id).filter(|source| context.now < source.retry_at);
        let is_fallback_due = context.now >= self.last_sent_at + FALLBACK_INTERVAL;
        let candidates = (1..=size).map(|offset| (last_peer + offset) % size).filter(|&id| {
            id != context.keyring.own_id
                && peers.contains(id)
                && context.is_peer_live(id)
                && (is_fallback_due || find_backoff(id).is_none())
        });
        let slow_peers = LazyCell::new(|| self.find_slow_peers(context));
        candidates.min_by_key(|id| {
            let has_timed_out = self.sources.get(id).is_some_and(|source| source.has_timed_out);
            wulan_types::mark_coverage(
                "timed_out_peer_ranks_last",
                has_timed_out && find_backoff(*id).is_none(),
            );
            (
                find_backoff(*id).map(|source| source.failed_at),
                has_timed_out,
                slow_peers.contains(id),
                context.is_peer_busy(*id),
            )
        })
    }

    /// Compares with the median, which f peers cannot raise above that of a correct one.
    fn find_slow_peers(&self, context: &Context) -> Vec<ReplicaId> {
        let measure_wait = |peer| {
            let pending = self.in_flight.values().find(|request| request.peer == peer);
            let age = pending.map_or(0, |request| context.now.saturating_sub(request.sent_at));
            (age.max(self.response_times.get(&peer).copied().unwrap_or(0)), peer)
        };
        let mut waits: Vec<_> = context.keyring.get_peers().map(measure_wait).collect();
        waits.sort_unstable();
        let limit = SLOWNESS_FACTOR * waits[waits.len() / 2].0 + SLOWNESS_MARGIN;
        waits.into_iter().filter(|&(wait, _)| wait > limit).map(|(_, peer)| peer).collect()
    }

    pub fn send_request(
        &mut self,
        context: &mut Context,
        peer: ReplicaId,
        request: TransferRequest,
        tag: T,
    ) {
        let id = context.allocate_request_id();
        // When most links are slow, asking another peer only repeats the bytes.
        let get_time = |peer| self.response_times.get(&peer).copied().unwrap_or(0);
        let mut response_times: Vec<_> = context.keyring.get_peers().map(get_time).collect();
        response_times.sort_unstable();
        let level = self.sources.get(&peer).map_or(0, |source| source.backoff_level);
        let timeout = (get_base_timeout(context) * u64::from(1 + level / TIMEOUT_WEIGHT))
            .max(2 * response_times[response_times.len() / 2]);
        let (sent_at, deadline) = (context.now, context.now + timeout);
        self.in_flight.insert(id, PendingRequest { peer, sent_at, deadline, tag });
        (self.last_peer, self.last_sent_at) = (Some(peer), sent_at);
        context.send_to_peer(peer, PeerMessage::TransferRequest { id, request });
    }

    /// Removes the request that a response has just answered.
    pub fn take_request(&mut self, now: Micros, id: u64) -> Option<T> {
        let request = self.in_flight.remove(&id).or_else(|| self.timed_out.remove(&id))?;
        self.response_times.insert(request.peer, now.saturating_sub(request.sent_at));
        Some(request.tag)
    }

    /// Returns the requests that have timed out since the last call.
    pub fn take_expired(&mut self, now: Micros) -> Vec<T> {
        while let Some(oldest) = self.timed_out.first_entry()
            && now >= oldest.get().deadline + LATE_RESPONSE_TIMEOUT
        {
            oldest.remove();
        }
        let expired: Vec<_> =
            self.in_flight.extract_if(.., |_, request| request.deadline <= now).collect();
        expired
            .into_iter()
            .map(|(id, request)| {
                let (peer, tag) = (request.peer, request.tag.clone());
                self.record_timeout(now, peer);
                self.set_byte_budget(peer, self.get_byte_budget(peer) / 4);
                self.timed_out.insert(id, request);
                tag
            })
            .collect()
    }

    pub fn record_timeout(&mut self, now: Micros, peer: ReplicaId) {
        self.add_failures(now, peer, TIMEOUT_WEIGHT).has_timed_out = true;
    }

    pub fn record_result(&mut self, now: Micros, peer: ReplicaId, is_useful: bool) {
        if is_useful {
            self.sources.remove(&peer);
        } else {
            self.add_failures(now, peer, 1);
        }
    }

    /// Ends the back-off of the peers that only refused, since they may have other data.
    pub fn forget_refusals(&mut self) {
        self.sources.retain(|_, source| source.has_timed_out);
    }

    fn add_failures(&mut self, now: Micros, peer: ReplicaId, count: u32) -> &mut Source {
        let source = self.sources.entry(peer).or_default();
        source.backoff_level = (source.backoff_level + count).min(MAX_BACKOFF_LEVEL);
        source.failed_at = now;
        source.retry_at = now + (FIRST_BACKOFF << (source.backoff_level - 1));
        source
    }
}

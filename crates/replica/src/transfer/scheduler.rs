//! All transfer requests in flight, the choice of the peer to ask, and the background rate.
//!
//! A timeout only lets another peer be asked. The late response still counts, so a slow link
//! makes progress whatever the timeout is.

use std::cell::LazyCell;
use std::collections::BTreeMap;

use wulan_types::{
    Height, MILLISECOND, Micros, PeerTable, ReplicaId, ReplicaSet, SECOND, compute_cost,
};

use super::chunks::Piece;
use super::download::{BlockTag, Purpose};
use super::spare_capacity::SharedLimiter;
use crate::context::Context;
use crate::{PeerMessage, TransferRequest, TransferResponse};

const FIRST_BACKOFF: Micros = 50 * MILLISECOND;
const MAX_BACKOFF_LEVEL: u32 = 7;
/// Shorter than the backlog at which a server refuses, so that its quota never goes unused.
const BUSY_BACKOFF_LEVEL: u32 = 3;
/// While every peer is in back-off, one of them is still asked this often.
const FALLBACK_INTERVAL: Micros = 200 * MILLISECOND;
/// A timeout wastes far more time than a refusal, so it counts as this many failures.
const TIMEOUT_WEIGHT: u32 = 4;
/// How long a request that has timed out still accepts its response.
const LATE_RESPONSE_TIMEOUT: Micros = 120 * SECOND;
/// Expected delays are compared in powers of two of this, so that similar peers take turns.
const DELAY_UNIT: Micros = 25 * MILLISECOND;
/// One less than the reads that a server runs for a peer, which leaves one for a lease.
const MAX_PIPELINE_DEPTH: usize = super::server::MAX_JOB_COUNT - 1;
/// What one background request asks for under load, so that its response delays no batch for long.
const MAX_BACKGROUND_BYTES: usize = 256 * 1024;
/// The same limit as a duration of the guaranteed rate, so that it shrinks with a rate set for slow links.
const BACKGROUND_REQUEST_DURATION: Micros = 66 * MILLISECOND;
/// How much of the background rate may be in flight from one peer.
const BACKGROUND_WINDOW: Micros = 30 * MILLISECOND;
/// How far requests may run ahead of the background rate.
const BACKGROUND_BURST: Micros = 10 * MILLISECOND;

/// What a request is for.
#[derive(Clone)]
pub(crate) enum FetchTag {
    Blocks(Purpose, BlockTag),
    SnapshotCertificate,
    Lease(Height),
    Piece(Piece),
    /// A fetch and its items.
    Payloads(u64, Vec<usize>),
}

/// A peer that lacks the data of one kind may have that of another, so each has its own back-off.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum FetchKind {
    Blocks(Purpose),
    SnapshotCertificate,
    Chunks,
    Payloads,
}

impl FetchTag {
    /// A lease goes to all peers and overtakes other responses, so it says nothing about a source.
    fn get_kind(&self) -> Option<FetchKind> {
        match self {
            Self::Blocks(purpose, _) => Some(FetchKind::Blocks(*purpose)),
            Self::SnapshotCertificate => Some(FetchKind::SnapshotCertificate),
            Self::Lease(_) => None,
            Self::Piece(_) => Some(FetchKind::Chunks),
            Self::Payloads(..) => Some(FetchKind::Payloads),
        }
    }
}

impl FetchKind {
    fn is_background(self) -> bool {
        matches!(self, Self::Blocks(Purpose::History) | Self::Payloads)
    }
}

pub(super) struct PendingRequest {
    pub peer: ReplicaId,
    pub sent_at: Micros,
    pub tag: FetchTag,
    deadline: Micros,
    expected_bytes: usize,
    /// The peer's `delivered_bytes` at `sent_at`.
    delivered_bytes: u64,
}

#[derive(Default)]
struct Backoff {
    level: u32,
    failed_at: Micros,
}

pub(crate) struct FetchScheduler {
    /// The lanes' fetcher shares it.
    pub peers: PeerTable,
    in_flight: BTreeMap<(ReplicaId, u64), PendingRequest>,
    timed_out: BTreeMap<(u64, ReplicaId), PendingRequest>,
    backoffs: BTreeMap<(FetchKind, ReplicaId), Backoff>,
    latest_send_times: BTreeMap<FetchKind, Micros>,
    background_bytes: SharedLimiter<FetchKind>,
    background_window_bytes: usize,
    background_request_bytes: usize,
}

impl FetchScheduler {
    pub fn new(replica_count: usize) -> Self {
        Self {
            peers: PeerTable::new(replica_count),
            in_flight: BTreeMap::new(),
            timed_out: BTreeMap::new(),
            backoffs: BTreeMap::new(),
            latest_send_times: BTreeMap::new(),
            background_bytes: SharedLimiter::default(),
            background_window_bytes: 0,
            background_request_bytes: MAX_BACKGROUND_BYTES,
        }
    }

    /// Forgets all peers and requests, for a committee of `replica_count`.
    pub fn reset_peers(&mut self, replica_count: usize) {
        self.peers.reset_peers(replica_count);
        (self.in_flight, self.timed_out, self.backoffs) = Default::default();
    }

    pub fn set_background_rate(&mut self, bytes_per_s: u64, min_bytes_per_s: u64) {
        self.background_window_bytes = (bytes_per_s / (SECOND / BACKGROUND_WINDOW)) as usize;
        self.background_request_bytes = MAX_BACKGROUND_BYTES
            .min((min_bytes_per_s / (SECOND / BACKGROUND_REQUEST_DURATION)) as usize)
            .max(self.background_window_bytes / MAX_PIPELINE_DEPTH)
            .max(1);
    }

    pub(super) fn list_in_flight(&self) -> impl Iterator<Item = &PendingRequest> {
        self.in_flight.values()
    }

    /// Lists the requests in flight to `peer`, oldest first.
    pub(super) fn list_peer_requests(
        &self,
        peer: ReplicaId,
    ) -> impl Iterator<Item = &PendingRequest> {
        self.in_flight.range((peer, 0)..=(peer, u64::MAX)).map(|(_, request)| request)
    }

    pub fn select_active_peers(&self, kind: FetchKind) -> ReplicaSet {
        let requests = self.list_in_flight().filter(|request| request.tag.get_kind() == Some(kind));
        requests.map(|request| request.peer).collect()
    }

    fn sum_expected_bytes(&self, peer: ReplicaId) -> usize {
        self.list_peer_requests(peer).map(|request| request.expected_bytes).sum()
    }

    /// Returns the bytes that a request of `kind` should ask `peer` for.
    pub(super) fn get_request_bytes(&self, kind: FetchKind, peer: ReplicaId) -> usize {
        let max_bytes =
            if kind.is_background() { self.background_request_bytes } else { usize::MAX };
        self.peers[peer].get_request_bytes().min(max_bytes)
    }

    /// Returns those of `peers` that may be sent one more large request. Each kind always has one,
    /// and further ones fill the window.
    pub(super) fn select_ready_peers(&self, kind: FetchKind, peers: ReplicaSet) -> ReplicaSet {
        let max_bytes =
            if kind.is_background() { self.background_window_bytes } else { usize::MAX };
        let is_ready = |&peer: &ReplicaId| {
            let list_requests =
                || self.list_peer_requests(peer).filter(|request| request.expected_bytes > 0);
            list_requests().all(|request| request.tag.get_kind() != Some(kind))
                || (list_requests().count() < MAX_PIPELINE_DEPTH
                    && self.sum_expected_bytes(peer)
                        < self.peers[peer].get_window_bytes().min(max_bytes))
        };
        peers.list_members().filter(is_ready).collect()
    }

    /// Ends the wait for the peers that satisfy `is_lost`. A deadline may be long, since it follows
    /// the round trips and response times that were measured when its request was sent.
    pub fn expire_requests(&mut self, now: Micros, is_lost: impl Fn(ReplicaId) -> bool) {
        for request in self.in_flight.values_mut().filter(|request| is_lost(request.peer)) {
            request.deadline = request.deadline.min(now);
        }
    }

    /// Returns the requests that have timed out since the last call.
    pub(super) fn take_expired(&mut self, now: Micros) -> Vec<FetchTag> {
        while let Some(oldest) = self.timed_out.first_entry()
            && now >= oldest.get().deadline + LATE_RESPONSE_TIMEOUT
        {
            oldest.remove();
        }
        let expired: Vec<_> =
            self.in_flight.extract_if(.., |_, request| request.deadline <= now).collect();
        let tags = expired.iter().map(|(_, request)| request.tag.clone()).collect();
        for ((peer, id), request) in expired {
            if let Some(kind) = request.tag.get_kind() {
                self.penalize_peer(now, kind, peer);
                let progress = &mut self.peers[peer];
                progress.set_window_bytes(progress.get_window_bytes() / 4);
            }
            self.timed_out.insert((id, peer), request);
        }
        tags
    }

    /// Makes `peer`, which has timed out or sent invalid data, the last resort of every fetch.
    pub fn penalize_peer(&mut self, now: Micros, kind: FetchKind, peer: ReplicaId) {
        self.peers[peer].record_failure();
        self.extend_backoff(now, kind, peer, TIMEOUT_WEIGHT);
    }

    pub(super) fn record_result(
        &mut self,
        now: Micros,
        kind: FetchKind,
        peer: ReplicaId,
        is_useful: bool,
    ) {
        if is_useful {
            self.peers[peer].record_delivery();
            self.backoffs.remove(&(kind, peer));
        } else {
            self.extend_backoff(now, kind, peer, 1);
        }
    }

    pub(super) fn record_busy(&mut self, now: Micros, kind: FetchKind, peer: ReplicaId) {
        self.backoffs.insert((kind, peer), Backoff { level: BUSY_BACKOFF_LEVEL, failed_at: now });
    }

    /// Returns whether `peer` has the longest back-off for `kind`.
    pub(super) fn keeps_failing(&self, kind: FetchKind, peer: ReplicaId) -> bool {
        self.backoffs.get(&(kind, peer)).is_some_and(|own| own.level == MAX_BACKOFF_LEVEL)
    }

    /// Ends the back-off of the peers that only refused, since they may have other data.
    pub(super) fn forget_refusals(&mut self, kind: FetchKind) {
        self.backoffs.retain(|&(other, peer), _| other != kind || self.peers[peer].reliability < 0);
    }

    fn extend_backoff(
        &mut self,
        now: Micros,
        kind: FetchKind,
        peer: ReplicaId,
        failure_count: u32,
    ) {
        let backoff = self.backoffs.entry((kind, peer)).or_default();
        *backoff = Backoff {
            level: (backoff.level + failure_count).min(MAX_BACKOFF_LEVEL),
            failed_at: now,
        };
    }

    /// Enlarges the background requests to `peer`, whose responses hold little of what they ask for.
    pub(super) fn raise_background_bytes(&mut self, peer: ReplicaId) {
        let progress = &mut self.peers[peer];
        progress.set_window_bytes(progress.get_window_bytes().max(2 * MAX_BACKGROUND_BYTES));
    }

    pub(super) fn get_background_backlog(&self, now: Micros, kind: FetchKind) -> Micros {
        self.background_bytes.get_backlog(now, kind)
    }

    /// Returns whether the background rate allows a request of `kind`.
    pub(super) fn has_background_credit(&self, now: Micros, kind: FetchKind) -> bool {
        self.get_background_backlog(now, kind) <= BACKGROUND_BURST
    }
}

/// Returns the requests that have timed out, or whose peers have fallen silent, since the last call.
pub(crate) fn take_expired_requests(context: &mut Context) -> Vec<FetchTag> {
    let Context { now, peers, fetches, .. } = context;
    fetches.expire_requests(*now, |peer| peers.get_silence(*now, peer) > SECOND);
    fetches.take_expired(*now)
}

/// Charges the background rate, which the active kinds share evenly.
pub(super) fn charge_background_rate(context: &mut Context, kind: FetchKind, byte_count: usize) {
    let cost = compute_cost(byte_count, context.get_background_rate());
    context.fetches.background_bytes.charge_user(context.now, kind, |kind_count| kind_count * cost);
}

fn get_base_timeout(context: &Context) -> Micros {
    SECOND + 4 * context.environment.get_quorum_round_trip()
}

/// Returns the time in which a peer delivers its window.
fn get_window_duration(context: &Context) -> Micros {
    get_base_timeout(context) / 3
}

/// Returns how long `peer` is expected to take for one more request.
fn estimate_delay(context: &Context, peer: ReplicaId) -> Micros {
    let (scheduler, progress) = (&context.fetches, &context.fetches.peers[peer]);
    let oldest = scheduler.list_peer_requests(peer).next();
    let wait = oldest.map_or(0, |request| context.now.saturating_sub(request.sent_at));
    let queue_delay = match scheduler.sum_expected_bytes(peer) as u64 {
        0 => 0,
        bytes => get_window_duration(context) * bytes / progress.get_window_bytes() as u64,
    };
    context.environment.get_round_trip(peer).max(progress.response_time).max(wait) + queue_delay
}

/// Returns whether `peer` has timed out, and the class of its expected delay.
fn rank_peer(context: &Context, peer: ReplicaId) -> (bool, u32) {
    // A busy peer's payments suffer from a transfer before its responses do.
    let load_penalty = if context.is_peer_busy(peer) { 2 } else { 0 };
    let delay_class = (1 + estimate_delay(context, peer) / DELAY_UNIT).ilog2();
    (context.fetches.peers[peer].reliability < 0, delay_class + load_penalty)
}

/// Returns the live one of `peers` to ask next. All that rank as well as the median peer take
/// turns, or faulty ones that answer at once with one item would get every request.
pub(super) fn choose_peer(
    context: &Context,
    kind: FetchKind,
    peers: ReplicaSet,
) -> Option<ReplicaId> {
    let (scheduler, now, own_id) = (&context.fetches, context.now, context.keyring.own_id);
    let find_backoff = |peer| {
        let backoff = scheduler.backoffs.get(&(kind, peer));
        backoff.filter(|backoff| now < backoff.failed_at + (FIRST_BACKOFF << (backoff.level - 1)))
    };
    let is_fallback_due =
        scheduler.latest_send_times.get(&kind).is_none_or(|time| now >= time + FALLBACK_INTERVAL);
    let candidates = peers.list_members().filter(|&peer| {
        peer != own_id
            && context.is_peer_live(peer)
            && (is_fallback_due || find_backoff(peer).is_none())
    });
    let median_rank = LazyCell::new(|| {
        let mut ranks =
            Vec::from_iter(context.keyring.get_peers().map(|peer| rank_peer(context, peer)));
        ranks.sort_unstable();
        ranks[ranks.len() / 2]
    });
    candidates.min_by_key(|&peer| {
        let rank @ (has_timed_out, _) = rank_peer(context, peer);
        wulan_types::mark_coverage(
            "timed_out_peer_ranks_last",
            has_timed_out && find_backoff(peer).is_none(),
        );
        (
            find_backoff(peer).map(|backoff| backoff.failed_at),
            rank.max(*median_rank),
            scheduler.peers[peer].request_number,
            peer.wrapping_sub(own_id),
        )
    })
}

/// Sends `request` to `peer`. `expected_bytes` is zero if the response is small.
pub(super) fn send_request(
    context: &mut Context,
    peer: ReplicaId,
    request: TransferRequest,
    tag: FetchTag,
    expected_bytes: usize,
) {
    let (sent_at, mut timeout) = (context.now, get_base_timeout(context));
    let scheduler = &mut context.fetches;
    if let Some(kind) = tag.get_kind() {
        let level = scheduler.backoffs.get(&(kind, peer)).map_or(0, |backoff| backoff.level);
        timeout *= u64::from(1 + level / TIMEOUT_WEIGHT);
        scheduler.latest_send_times.insert(kind, sent_at);
    }
    // When most links are slow, asking another peer only repeats the bytes.
    let mut response_times: Vec<_> =
        context.keyring.get_peers().map(|peer| scheduler.peers[peer].response_time).collect();
    response_times.sort_unstable();
    let deadline = sent_at + timeout.max(2 * response_times[response_times.len() / 2]);
    let (id, delivered_bytes) =
        (scheduler.peers.record_request(peer), scheduler.peers[peer].delivered_bytes);
    let pending = PendingRequest { peer, sent_at, tag, deadline, expected_bytes, delivered_bytes };
    scheduler.in_flight.insert((peer, id), pending);
    context.send_to_peer(peer, PeerMessage::TransferRequest { id, request });
}

/// Removes the request that `response` answers, and adapts the window of `peer` to its delivery
/// rate. Also returns whether the request had timed out.
pub(crate) fn take_request(
    context: &mut Context,
    peer: ReplicaId,
    id: u64,
    response: &TransferResponse,
) -> Option<(FetchTag, bool)> {
    let (window_duration, scheduler) = (get_window_duration(context), &mut context.fetches);
    let timely = scheduler.in_flight.remove(&(peer, id));
    let is_late = timely.is_none();
    let request = timely.or_else(|| scheduler.timed_out.remove(&(id, peer)))?;
    context.load_meter.record_response(response);
    if request.tag.get_kind().is_some()
        && !matches!(response, TransferResponse::Unavailable | TransferResponse::Busy)
    {
        let progress = &mut scheduler.peers[peer];
        progress.response_time = context.now.saturating_sub(request.sent_at).max(1);
        progress.delivered_bytes += borsh::object_length(response).unwrap_or(0) as u64;
        let window_bytes = (progress.delivered_bytes - request.delivered_bytes) * window_duration
            / progress.response_time;
        // A response that arrives in time shows only that the window was not full.
        let min_bytes =
            if progress.response_time > window_duration { 0 } else { progress.get_window_bytes() };
        progress.set_window_bytes(min_bytes.max(window_bytes as usize));
    }
    Some((request.tag, is_late))
}

//! Chooses the peer to ask, and sends and expires transfer requests.

use std::cell::LazyCell;

use wulan_types::{Micros, ReplicaId, ReplicaSet, SECOND, compute_cost};

use super::scheduler::{
    DELAY_UNIT, FALLBACK_INTERVAL, FIRST_BACKOFF, PendingRequest, TIMEOUT_WEIGHT,
};
use super::tags::{FetchKind, FetchTag};
use crate::context::Context;
use crate::{PeerMessage, TransferRequest, TransferResponse};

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

pub(crate) fn get_base_timeout(context: &Context) -> Micros {
    SECOND + 4 * context.environment.get_quorum_round_trip()
}

/// Returns the time in which a peer delivers its window.
pub(crate) fn get_window_duration(context: &Context) -> Micros {
    get_base_timeout(context) / 3
}

/// Returns how long `peer` is expected to take for one more request.
pub(crate) fn estimate_delay(context: &Context, peer: ReplicaId) -> Micros {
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
pub(crate) fn rank_peer(context: &Context, peer: ReplicaId) -> (bool, u32) {
    // A busy peer's payments suffer from a transfer before its responses do.
    let load_penalty = if context.is_peer_busy(peer) { 2 } else { 0 };
    let delay_class = (1 + estimate_delay(context, peer) / DELAY_UNIT).ilog2();
    (context.fetches.peers[peer].reliability < 0, delay_class + load_penalty)
}

/// Returns the peers that have not answered a request of `kind` which timed out. `reliability` does
/// not show them, since the lanes' fetcher also lowers it for a peer that has evicted a batch.
pub(super) fn select_unresponsive_peers(context: &Context, kind: FetchKind) -> ReplicaSet {
    let requests = context.fetches.timed_out.values();
    requests.filter(|own| own.tag.get_kind() == Some(kind)).map(|own| own.peer).collect()
}

/// Returns `peers` without the unresponsive ones, unless no other serves requests of `kind`. Waiting
/// for a full window costs far less than a timeout.
pub(super) fn remove_unresponsive_peers(
    context: &Context,
    kind: FetchKind,
    peers: ReplicaSet,
) -> ReplicaSet {
    let responsive = peers.subtract(select_unresponsive_peers(context, kind));
    let is_serving = |peer| {
        peer != context.keyring.own_id
            && context.is_peer_live(peer)
            && context
                .fetches
                .backoffs
                .get(&(kind, peer))
                .is_none_or(|own| own.level < TIMEOUT_WEIGHT)
    };
    if responsive.list_members().any(is_serving) { responsive } else { peers }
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
    let unresponsive = LazyCell::new(|| select_unresponsive_peers(context, kind));
    candidates.min_by_key(|&peer| {
        let rank @ (has_timed_out, _) = rank_peer(context, peer);
        wulan_types::mark_coverage(
            "timed_out_peer_ranks_last",
            has_timed_out && find_backoff(peer).is_none(),
        );
        (
            find_backoff(peer).map(|backoff| backoff.failed_at),
            unresponsive.contains(peer),
            rank.max(*median_rank),
            scheduler.peers[peer].request_number,
            peer.wrapping_sub(own_id),
        )
    })
}

pub(super) fn get_median_response_time(context: &Context) -> Micros {
    let mut response_times: Vec<_> =
        context.keyring.get_peers().map(|peer| context.fetches.peers[peer].response_time).collect();
    response_times.sort_unstable();
    response_times[response_times.len() / 2]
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
    let deadline = sent_at + timeout.max(2 * get_median_response_time(context));
    let scheduler = &mut context.fetches;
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

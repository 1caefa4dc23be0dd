//! All transfer requests in flight, the choice of the peer to ask, and the background rate.
//!
//! A timeout only lets another peer be asked. The late response still counts, so a slow link
//! makes progress whatever the timeout is.

use std::collections::BTreeMap;

use wulan_types::{MILLISECOND, Micros, PeerTable, ReplicaId, ReplicaSet, SECOND};

use super::spare_capacity::SharedLimiter;
use super::tags::{FetchKind, FetchTag};

pub(super) const FIRST_BACKOFF: Micros = 50 * MILLISECOND;
const MAX_BACKOFF_LEVEL: u32 = 7;
/// Shorter than the backlog at which a server refuses, so that its quota never goes unused.
const BUSY_BACKOFF_LEVEL: u32 = 3;
/// While every peer is in back-off, one of them is still asked this often.
pub(super) const FALLBACK_INTERVAL: Micros = 200 * MILLISECOND;
/// A timeout wastes far more time than a refusal, so it counts as this many failures.
pub(super) const TIMEOUT_WEIGHT: u32 = 4;
/// How long a request that has timed out still accepts its response.
const LATE_RESPONSE_TIMEOUT: Micros = 120 * SECOND;
/// Expected delays are compared in powers of two of this, so that similar peers take turns.
pub(super) const DELAY_UNIT: Micros = 25 * MILLISECOND;
/// One less than the reads that a server runs for a peer, which leaves one for a lease.
const MAX_PIPELINE_DEPTH: usize = MAX_JOB_COUNT - 1;
/// What one background request asks for under load, so that its response delays no batch for long.
const MAX_BACKGROUND_BYTES: usize = 256 * 1024;
/// The same limit as a duration of the guaranteed rate, so that it shrinks with a rate set for slow links.
const BACKGROUND_REQUEST_DURATION: Micros = 66 * MILLISECOND;
/// How much of the background rate may be in flight from one peer.
const BACKGROUND_WINDOW: Micros = 30 * MILLISECOND;
/// How far requests may run ahead of the background rate.
const BACKGROUND_BURST: Micros = 10 * MILLISECOND;

pub(super) struct PendingRequest {
    pub peer: ReplicaId,
    pub sent_at: Micros,
    pub tag: FetchTag,
    pub(super) deadline: Micros,
    pub(super) expected_bytes: usize,
    /// The peer's `delivered_bytes` at `sent_at`.
    pub(super) delivered_bytes: u64,
}

#[derive(Default)]
pub(super) struct Backoff {
    pub(super) level: u32,
    pub(super) failed_at: Micros,
}

pub(crate) struct FetchScheduler {
    /// The lanes' fetcher shares it.
    pub peers: PeerTable,
    pub(super) in_flight: BTreeMap<(ReplicaId, u64), PendingRequest>,
    pub(super) timed_out: BTreeMap<(u64, ReplicaId), PendingRequest>,
    pub(super) backoffs: BTreeMap<(FetchKind, ReplicaId), Backoff>,
    pub(super) latest_send_times: BTreeMap<FetchKind, Micros>,
    pub(super) background_bytes: SharedLimiter<FetchKind>,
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

    pub(super) fn sum_expected_bytes(&self, peer: ReplicaId) -> usize {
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

/// The most reads at a time for one peer.
pub(super) const MAX_JOB_COUNT: usize = 5;

//! Requests in flight, and the choice of the peer to ask.

use std::collections::BTreeMap;

use wulan_types::{MILLISECOND, Micros, ReplicaId, SECOND};

use crate::context::Context;
use crate::peers::Peer;
use crate::{PeerMessage, TransferRequest};

const FIRST_BACKOFF: Micros = 50 * MILLISECOND;
const MAX_BACKOFF_LEVEL: u32 = 7;
/// A timeout wastes far more time than a refusal, so it counts as this many failures.
const TIMEOUT_WEIGHT: u32 = 4;

#[derive(Default)]
struct Source {
    backoff_level: u32,
    retry_at: Micros,
    has_timed_out: bool,
}

/// Requests that each remember a `T`. Peers take turns, and one that fails is avoided with back-off.
pub(super) struct Requests<T> {
    in_flight: BTreeMap<u64, (ReplicaId, Micros, T)>,
    sources: BTreeMap<ReplicaId, Source>,
    last_peer: Option<ReplicaId>,
}

impl<T> Default for Requests<T> {
    fn default() -> Self {
        Self { in_flight: BTreeMap::new(), sources: BTreeMap::new(), last_peer: None }
    }
}

impl<T> Requests<T> {
    pub fn list_in_flight(&self) -> impl ExactSizeIterator<Item = &T> {
        self.in_flight.values().map(|(.., tag)| tag)
    }

    pub fn has_request(&self, from: ReplicaId, id: u64) -> bool {
        self.in_flight.get(&id).is_some_and(|(peer, ..)| *peer == from)
    }

    /// Returns the next live peer that satisfies `is_eligible`. One that has let a request time
    /// out is the last resort, or it would hold up a share of every transfer.
    pub fn choose_peer(
        &self,
        context: &Context,
        is_eligible: impl Fn(&Peer) -> bool,
    ) -> Option<ReplicaId> {
        let size = context.get_committee().get_size() as ReplicaId;
        let last_peer = self.last_peer.unwrap_or(context.keyring.own_id);
        let candidates = (1..=size).map(|offset| (last_peer + offset) % size).filter(|&id| {
            let peer = context.peers.get_peer(id);
            id != context.keyring.own_id
                && is_eligible(peer)
                && context.now < peer.heard_at + SECOND
                && self.sources.get(&id).is_none_or(|source| source.retry_at <= context.now)
        });
        candidates.min_by_key(|id| self.sources.get(id).is_some_and(|source| source.has_timed_out))
    }

    pub fn send_request(
        &mut self,
        context: &mut Context,
        peer: ReplicaId,
        request: TransferRequest,
        tag: T,
    ) {
        let id = context.allocate_request_id();
        // A slow link gets longer with each failure, so that a large response arrives in the end.
        let level = self.sources.get(&peer).map_or(0, |source| source.backoff_level);
        let timeout = (SECOND + 4 * context.environment.get_quorum_round_trip())
            * u64::from(1 + level / TIMEOUT_WEIGHT);
        self.in_flight.insert(id, (peer, context.now + timeout, tag));
        self.last_peer = Some(peer);
        context.send_to_peer(peer, PeerMessage::TransferRequest { id, request });
    }

    pub fn take_request(&mut self, id: u64) -> Option<T> {
        self.in_flight.remove(&id).map(|(.., tag)| tag)
    }

    /// Removes and returns the requests that have timed out.
    pub fn take_expired(&mut self, now: Micros) -> Vec<T> {
        let expired: Vec<_> =
            self.in_flight.extract_if(.., |_, (_, deadline, _)| *deadline <= now).collect();
        expired
            .into_iter()
            .map(|(_, (peer, _, tag))| {
                self.add_failures(now, peer, TIMEOUT_WEIGHT).has_timed_out = true;
                tag
            })
            .collect()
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
        source.retry_at = now + (FIRST_BACKOFF << (source.backoff_level - 1));
        source
    }
}

//! Fetches shares and single requests of executed blocks, from the holders of the full form first.

use std::collections::BTreeMap;

use wulan_types::{Height, Micros, Payload, ReplicaId, ReplicaSet, SECOND};

use super::MAX_PAYLOAD_COUNT;
use super::missing_payload::{FetchedPayload, MissingPayload, Progress};
use super::requests::{
    charge_background_rate, choose_peer, select_unresponsive_peers, send_request,
};
use super::tags::{FetchKind, FetchTag};
use crate::context::Context;
use crate::{TransferRequest, TransferResponse};

const KIND: FetchKind = FetchKind::Payloads;
/// After this many failures any peer is asked: under a faulty owner no holder may have the batch.
const MAX_HOLDER_FAILURES: usize = 2;
/// How long a fetch waits for the owners of coded batches. Decoding takes three times the packets
/// of a request from the owner, and nine times those of a share.
const OWNER_TIMEOUT: Micros = 2 * SECOND;
/// Each payload restores this multiple of its cost to that time, since fetches share the rate.
const OWNER_TIMEOUT_FACTOR: u64 = 4;
const INTERACTIVE_TIMEOUT: Micros = 4 * SECOND;
/// A fetch that completes no payload for this long sends no further request. Asking a slow peer for
/// each unavailable payload would otherwise hold back the fetched ones, and all later rounds.
const STALL_TIMEOUT: Micros = 5 * SECOND;

#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum FetchPolicy {
    /// Has a deadline. The caller has charged it to a limit of its own, in place of the background rate.
    Prepaid,
    /// Shares the background rate, ahead of the other fetches, and has a deadline.
    Interactive,
    Background,
}

/// A fetch that has stalled, or in which each payload has arrived or every live peer has failed to supply it.
pub(crate) struct FinishedFetch<T> {
    pub tag: T,
    pub payloads: Vec<FetchedPayload>,
    /// The heights of the other payloads, each with the peers that may have more of them.
    pub failures: BTreeMap<Height, ReplicaSet>,
    /// Whether the deadline came first.
    pub has_timed_out: bool,
}

/// The peers that a fetch may ask.
#[derive(Clone, Copy, Default)]
struct Sources {
    live_peers: ReplicaSet,
    /// They are asked last, even as owners. Otherwise each fetch would wait for them again.
    unresponsive_peers: ReplicaSet,
}

struct Item {
    missing: MissingPayload,
    asked_peers: ReplicaSet,
    failure_count: usize,
    /// The peers that have answered with nothing, or with a shard.
    exhausted_peers: ReplicaSet,
}

impl Item {
    fn count_in_flight(&self) -> usize {
        self.asked_peers.get_count() - self.failure_count - self.missing.count_received_shards()
    }

    /// Returns those of `sources` that may be asked now. Each failure allows one more request at a
    /// time, so a single copy is found in a few round trips.
    fn list_candidates(&self, sources: Sources, waits_for_owners: bool) -> ReplicaSet {
        let responsive = sources.live_peers.subtract(sources.unresponsive_peers);
        let has_responsive = responsive.subtract(self.asked_peers).get_count() > 0;
        let peers = if has_responsive { responsive } else { sources.live_peers };
        let (missing, unasked) = (&self.missing, peers.subtract(self.asked_peers));
        let holders = unasked.intersect(missing.holders);
        let prefers_holders = if missing.is_coded() {
            waits_for_owners
                && self.failure_count + missing.count_received_shards() == 0
                && peers.intersect(missing.holders).get_count() > 0
        } else {
            self.failure_count < MAX_HOLDER_FAILURES && holders.get_count() > 0
        };
        if self.count_in_flight()
            >= missing.count_missing_answers() + self.failure_count.saturating_sub(1)
        {
            ReplicaSet::default()
        } else if prefers_holders {
            holders
        } else {
            unasked
        }
    }
}

struct Fetch<T> {
    tag: T,
    policy: FetchPolicy,
    deadline: Micros,
    /// `None` once it has passed, so that a slow owner delays a fetch only for a bounded time.
    owner_deadline: Option<Micros>,
    /// When a request was last sent, so that fetches take turns.
    served_at: Micros,
    /// The time since a payload was last completed, without waits for the owners or the rate limit.
    stalled_us: Micros,
    items: BTreeMap<usize, Item>,
    payloads: Vec<FetchedPayload>,
}

impl<T> Fetch<T> {
    fn get_sources(&self, all_sources: Sources) -> Sources {
        if self.stalled_us >= STALL_TIMEOUT { Sources::default() } else { all_sources }
    }

    /// Owners that deliver the guaranteed rate keep their deadline away, however high the spare rate is.
    fn extend_owner_deadline(&mut self, context: &Context, byte_count: usize) {
        let Some(deadline) = &mut self.owner_deadline else { return };
        let rate = (context.get_background_rate() / OWNER_TIMEOUT_FACTOR)
            .min(context.config.min_history_fill_bytes_per_s);
        let backlog = context.fetches.get_background_backlog(context.now, KIND);
        // Fast owners must not earn time for a slow one.
        let limit = context.now + OWNER_TIMEOUT + OWNER_TIMEOUT_FACTOR * backlog;
        *deadline = limit.clamp(*deadline, *deadline + byte_count as u64 * SECOND / rate.max(1));
    }

    fn is_exhausted(&self, all_sources: Sources) -> bool {
        let sources = self.get_sources(all_sources);
        self.items.values().all(|item| {
            item.count_in_flight() == 0
                && item.list_candidates(sources, self.owner_deadline.is_some()).get_count() == 0
        })
    }
}

/// Runs fetches that each remember a `T`.
pub(crate) struct PayloadFetcher<T> {
    fetches: BTreeMap<u64, Fetch<T>>,
    next_fetch_id: u64,
    advanced_at: Micros,
}

impl<T> Default for PayloadFetcher<T> {
    fn default() -> Self {
        Self { fetches: BTreeMap::new(), next_fetch_id: 0, advanced_at: 0 }
    }
}

impl<T> PayloadFetcher<T> {
    pub fn start_fetch(
        &mut self,
        now: Micros,
        tag: T,
        policy: FetchPolicy,
        mut missing: Vec<MissingPayload>,
    ) {
        // Steps of the golden ratio keep a retry from stalling on the same unavailable payloads.
        let first_index = (self.next_fetch_id * 610 % 987) as usize * missing.len() / 987;
        missing.rotate_left(first_index);
        let create_item = |missing| Item {
            missing,
            asked_peers: ReplicaSet::default(),
            failure_count: 0,
            exhausted_peers: ReplicaSet::default(),
        };
        let items = missing.into_iter().map(create_item).enumerate().collect();
        let deadline = match policy {
            FetchPolicy::Prepaid | FetchPolicy::Interactive => now + INTERACTIVE_TIMEOUT,
            FetchPolicy::Background => Micros::MAX,
        };
        let owner_deadline = Some(now + OWNER_TIMEOUT);
        self.next_fetch_id += 1;
        self.fetches.insert(
            self.next_fetch_id,
            Fetch {
                tag,
                policy,
                deadline,
                owner_deadline,
                served_at: 0,
                stalled_us: 0,
                items,
                payloads: Vec::new(),
            },
        );
    }

    pub fn list_tags(&self) -> impl Iterator<Item = &T> {
        self.fetches.values().map(|fetch| &fetch.tag)
    }

    pub fn handle_timeout(&mut self, fetch_id: u64, indexes: Vec<usize>) {
        self.update_items(fetch_id, indexes, |item| item.failure_count += 1);
    }

    /// Sends the requests that are due, and returns the fetches that have ended.
    pub fn advance_fetches(&mut self, context: &mut Context) -> Vec<FinishedFetch<T>> {
        let elapsed =
            context.now.saturating_sub(std::mem::replace(&mut self.advanced_at, context.now));
        let is_limited = context.fetches.get_background_backlog(context.now, KIND) > 0;
        for fetch in self.fetches.values_mut() {
            if fetch.owner_deadline.is_none() && !is_limited {
                fetch.stalled_us += elapsed;
            }
            fetch.owner_deadline.take_if(|deadline| *deadline <= context.now);
        }
        let live_peers =
            context.keyring.get_peers().filter(|&id| context.is_peer_live(id)).collect();
        let unresponsive_peers = select_unresponsive_peers(context, KIND);
        let all_sources = Sources { live_peers, unresponsive_peers };
        let mut order: Vec<_> = self
            .fetches
            .iter()
            .map(|(&id, fetch)| (fetch.policy == FetchPolicy::Background, fetch.served_at, id))
            .collect();
        order.sort_unstable();
        for (.., fetch_id) in order {
            while self.send_request(context, fetch_id, all_sources).is_some() {}
        }
        let now = context.now;
        let ended = self
            .fetches
            .extract_if(.., |_, fetch| now >= fetch.deadline || fetch.is_exhausted(all_sources));
        let peers: ReplicaSet = context.keyring.get_peers().collect();
        let finish_fetch = |(_, fetch): (u64, Fetch<T>)| {
            let mut failures = BTreeMap::<_, ReplicaSet>::new();
            for item in fetch.items.values() {
                let undecided_peers = failures.entry(item.missing.key.height).or_default();
                *undecided_peers = undecided_peers.unite(peers.subtract(item.exhausted_peers));
            }
            FinishedFetch {
                tag: fetch.tag,
                payloads: fetch.payloads,
                failures,
                has_timed_out: now >= fetch.deadline,
            }
        };
        ended.map(finish_fetch).collect()
    }

    fn send_request(
        &mut self,
        context: &mut Context,
        fetch_id: u64,
        all_sources: Sources,
    ) -> Option<()> {
        let fetch = self.fetches.get_mut(&fetch_id)?;
        let uses_background_rate = fetch.policy != FetchPolicy::Prepaid;
        if uses_background_rate && !context.fetches.has_background_credit(context.now, KIND) {
            return None;
        }
        let (sources, waits_for_owners) =
            (fetch.get_sources(all_sources), fetch.owner_deadline.is_some());
        let candidates = fetch
            .items
            .values()
            .map(|item| item.list_candidates(sources, waits_for_owners))
            .fold(ReplicaSet::default(), ReplicaSet::unite);
        let peer =
            choose_peer(context, KIND, context.fetches.select_ready_peers(KIND, candidates))?;
        let byte_budget = context.fetches.get_request_bytes(KIND, peer);
        let (mut indexes, mut keys, mut byte_count) = (Vec::new(), Vec::new(), 0);
        for (&index, item) in &mut fetch.items {
            if byte_count >= byte_budget || keys.len() == MAX_PAYLOAD_COUNT {
                break;
            }
            if item.list_candidates(sources, waits_for_owners).contains(peer) {
                item.asked_peers.insert(peer);
                byte_count += item.missing.estimate_cost_bytes(peer);
                indexes.push(index);
                keys.push(item.missing.key.clone());
            }
        }
        if uses_background_rate {
            charge_background_rate(context, KIND, byte_count);
        }
        fetch.served_at = context.now;
        let tag = FetchTag::Payloads(fetch_id, indexes);
        send_request(context, peer, TransferRequest::Payloads(keys), tag, byte_count);
        Some(())
    }

    fn update_items(
        &mut self,
        fetch_id: u64,
        indexes: impl IntoIterator<Item = usize>,
        update: impl Fn(&mut Item),
    ) {
        let Some(fetch) = self.fetches.get_mut(&fetch_id) else { return };
        for index in indexes {
            fetch.items.get_mut(&index).map(&update);
        }
    }

    pub fn handle_response(
        &mut self,
        context: &mut Context,
        from: ReplicaId,
        (fetch_id, mut indexes): (u64, Vec<usize>),
        is_late: bool,
        response: TransferResponse,
    ) {
        let Some(fetch) = self.fetches.get_mut(&fetch_id) else { return };
        let is_refusal = !matches!(&response, TransferResponse::Payloads(list) if !list.is_empty());
        let payloads = match response {
            TransferResponse::Payloads(payloads) if !is_refusal => payloads,
            // The owner is busy, and so are the peers that would each send a shard instead.
            TransferResponse::Unavailable
                if fetch.policy == FetchPolicy::Background
                    && fetch.owner_deadline.is_some()
                    && fetch.items.values().any(|item| item.missing.is_coded()) =>
            {
                context.fetches.record_result(context.now, KIND, from, false);
                Vec::new()
            }
            _ => vec![None; indexes.len()],
        };
        let unanswered = indexes.split_off(payloads.len().min(indexes.len()));
        let (mut byte_count, mut absent_bytes, mut has_failed_as_holder) = (0, 0, false);
        for (index, payload) in indexes.into_iter().zip(payloads) {
            let Some(item) = fetch.items.get_mut(&index) else { continue };
            let payload_bytes = payload.as_ref().map_or(0, Payload::count_bytes);
            let is_absent = payload.is_none() && !is_refusal;
            let add_answer =
                |payload| item.missing.add_answer(context.keyring.own_id, from, payload);
            // The timeout has counted a late response as a failure.
            match payload.map_or(Progress::Invalid, add_answer) {
                Progress::Invalid => {
                    if is_absent {
                        item.exhausted_peers.insert(from);
                    }
                    // A peer that lacks one payload may have the only copy of the next.
                    has_failed_as_holder |= item.missing.holders.contains(from) && !is_absent;
                    absent_bytes +=
                        if is_absent { item.missing.estimate_cost_bytes(from) } else { 0 };
                    item.failure_count += usize::from(!is_late);
                    continue;
                }
                Progress::Incomplete => {
                    item.exhausted_peers.insert(from);
                    item.failure_count -= usize::from(is_late)
                }
                Progress::Complete(fetched) => {
                    let item_bytes = item.missing.estimate_bytes();
                    fetch.extend_owner_deadline(context, item_bytes);
                    fetch.stalled_us = 0;
                    fetch.payloads.push(fetched);
                    fetch.items.remove(&index);
                }
            }
            byte_count += payload_bytes;
        }
        if !is_late {
            self.update_items(fetch_id, unanswered, |item| item.asked_peers.remove(from));
        }
        if absent_bytes > byte_count && !is_late {
            context.fetches.raise_background_bytes(from);
        }
        if byte_count > 0 || has_failed_as_holder {
            context.fetches.record_result(context.now, KIND, from, byte_count > 0);
        }
    }
}

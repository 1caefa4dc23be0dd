//! Batches that are known by digest but not held.

use wulan_types::{Author, Batch, Micros, ReplicaId, Threshold, Tip};

use super::{Lane, Support, get_parent_tip, get_tip_range};
use crate::config::{MAX_RESPONSE_MEMORY, compute_batch_memory};
use crate::context::Context;

/// How many acks for missing batches are kept for each lane and peer.
const MAX_UNRESOLVED_ACKS: usize = 128;

/// Why a missing batch is needed. A greater need overrides more limits.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Need {
    /// Its owner has acked it or has sent its child.
    Announced,
    /// A vote waits for it.
    Proposed,
    /// A correct replica has acked it.
    WeaklyCertified,
    /// It is weakly certified, and execution or the next slot's vote waits for it.
    Blocking,
}

/// The progress of the response that should deliver a missing batch.
#[derive(Clone, Copy, Default)]
pub struct Response {
    pub above_position: u64,
    /// The memory size of the descendants that it has already delivered.
    pub memory_bytes: usize,
}

pub struct MissingBatch {
    pub support: Support,
    pub need: Option<Need>,
    pub has_child: bool,
    pub fetch: FetchAttempts,
    pub response: Response,
}

impl MissingBatch {
    /// Returns whether only a proposal, if anything, names this batch.
    pub fn is_unreferenced(&self, context: &Context) -> bool {
        self.support.acks.get_members(&context.generations).is_empty()
            && !self.has_child
            && self.need != Some(Need::Blocking)
    }
}

impl Lane {
    pub fn get_need(&self, tip: Tip) -> Option<Need> {
        self.missing.get(&tip)?.need
    }

    pub fn list_due_tips(&self, now: Micros) -> Vec<Tip> {
        self.missing
            .iter()
            .filter(|(_, entry)| entry.fetch.due_at <= now)
            .map(|(&tip, _)| tip)
            .collect()
    }

    fn track_missing(&mut self, tip: Tip) -> &mut MissingBatch {
        if !self.missing.contains_key(&tip) {
            self.record_new_tip(tip);
        }
        self.missing.entry(tip).or_insert_with(|| MissingBatch {
            support: Support::default(),
            need: None,
            has_child: false,
            fetch: FetchAttempts::default(),
            response: Response::default(),
        })
    }

    /// Schedules a fetch of `tip`, which is not held, unless an equal need already has.
    pub fn require_batch(&mut self, context: &Context, tip: Tip, need: Need) {
        if !self.is_pending(tip) {
            return;
        }
        let timing = &context.timing;
        // A correct acker is known, and no copy is on its way.
        let is_immediate = need >= Need::WeaklyCertified && self.is_withholding(context.now);
        let delay = if need == Need::Announced {
            // The transport's own retransmission is faster than a fetch from the owner.
            timing.get_fetch_timeout(1)
        } else if is_immediate {
            0
        } else {
            timing.get_fetch_delay()
        };
        let (owner, missing) = (self.owner, self.track_missing(tip));
        if missing.need >= Some(need) {
            return;
        }
        // A fetch that went to the owner, or preceded the acks, says nothing about the ackers.
        if missing.fetch.attempt_count == 0
            || missing.need == Some(Need::Announced)
            || missing.fetch.sources == [owner]
            || (is_immediate && missing.need == Some(Need::Proposed))
        {
            missing.fetch.due_at = missing.fetch.due_at.min(context.now + delay);
            missing.fetch.attempt_count = 0;
        }
        missing.need = Some(need);
        let fetch_at = missing.fetch.due_at;
        self.fetch_at = self.fetch_at.min(fetch_at);
    }

    /// Shortens the waits that were computed from delays which have since fallen. Peers time a
    /// leader by the current ones.
    pub fn shorten_fetch_timeouts(&mut self, context: &Context) {
        for missing in self.missing.values_mut().filter(|missing| missing.need.is_some()) {
            let timeout = context.timing.get_fetch_timeout(missing.fetch.attempt_count.max(1));
            let is_stale = missing.fetch.due_at > context.now + 2 * timeout;
            wulan_types::mark_coverage("stale_fetch_timeout_is_shortened", is_stale);
            missing.fetch.due_at = missing.fetch.due_at.min(context.now + timeout);
            self.fetch_at = self.fetch_at.min(missing.fetch.due_at);
        }
        for pending in self.batches.values_mut().filter(|pending| pending.needs_payload()) {
            for fetch in [&mut pending.payload_fetch, &mut pending.shard_fetch] {
                let timeout = context.timing.get_fetch_timeout(fetch.attempt_count);
                fetch.due_at = fetch.due_at.min(context.now + timeout);
            }
            self.fetch_at = context.now;
        }
    }

    pub(super) fn record_missing_ack(&mut self, context: &mut Context, author: Author, tip: Tip) {
        let (generations, acker) = (&context.generations, author.member);
        // Nothing would bound the entries without an ack.
        if !generations.is_current(author) {
            return;
        }
        let missing = self.track_missing(tip);
        if !missing.support.acks.add_statement(generations, author, ()) {
            return;
        }
        // The attempts that have failed say nothing about a new source, so their back-off ends.
        if missing.fetch.attempt_count > 0 {
            let due_at = context.now + context.timing.get_fetch_timeout(1);
            wulan_types::mark_coverage("new_ack_ends_fetch_backoff", due_at < missing.fetch.due_at);
            missing.fetch.due_at = missing.fetch.due_at.min(due_at);
        }
        let (acks, due_at) = (missing.support.acks.clone(), missing.fetch.due_at);
        self.fetch_at = self.fetch_at.min(due_at);
        if acks.reaches_threshold(generations, Threshold::BatchValidity) {
            self.require_batch(context, tip, Need::WeaklyCertified);
        } else if acker == self.owner {
            self.require_batch(context, tip, Need::Announced);
        }
        self.review_support(context, tip);
        let unresolved = &mut self.unresolved_acks[usize::from(acker)];
        unresolved.push_back(tip);
        if unresolved.len() > MAX_UNRESOLVED_ACKS
            && let Some(oldest) = unresolved.pop_front()
        {
            self.forget_missing_ack(context, acker, oldest);
        }
    }

    pub(super) fn revise_missing_batches(&mut self, context: &Context, acker: ReplicaId) {
        self.unresolved_acks[usize::from(acker)].clear();
        self.missing.retain(|_, missing| {
            let had_ack = missing.support.acks.remove_statement(acker);
            if had_ack
                && !missing.has_child
                && missing.need == Some(Need::WeaklyCertified)
                && !missing
                    .support
                    .acks
                    .reaches_threshold(&context.generations, Threshold::BatchValidity)
            {
                // No correct replica need hold it any more, but an owner that has acked it still may.
                let ackers = missing.support.acks.get_members(&context.generations);
                missing.need = ackers.contains(self.owner).then_some(Need::Announced);
                wulan_types::mark_coverage(
                    "retracted_ack_resets_fetch",
                    missing.fetch.attempt_count > 0,
                );
                // The next need must start a new fetch.
                missing.fetch.attempt_count = 0;
                if missing.need.is_none() {
                    missing.fetch.due_at = Micros::MAX;
                }
            }
            !(had_ack && missing.is_unreferenced(context))
        });
    }

    fn forget_missing_ack(&mut self, context: &Context, acker: ReplicaId, tip: Tip) {
        // The acks of a held child are not repeated, so its parent keeps them.
        if let Some(missing) = self.missing.get_mut(&tip).filter(|missing| !missing.has_child) {
            missing.support.acks.remove_statement(acker);
            if missing.is_unreferenced(context) {
                self.missing.remove(&tip);
            }
        }
    }

    /// Passes what was known about the newly held `batch` on to it and to its parent.
    pub(super) fn resolve_missing(&mut self, context: &mut Context, batch: &Batch) {
        let (tip, parent) = (batch.id.get_tip(), get_parent_tip(batch));
        let resolved = self.missing.remove(&tip);
        let need = resolved.as_ref().and_then(|missing| missing.need).unwrap_or(Need::Announced);
        if self.is_pending(parent) && !self.batches.contains_key(&parent) {
            self.track_missing(parent).has_child = true;
            self.require_batch(context, parent, need);
            if let Some(resolved) = &resolved {
                self.continue_fetch(context.now, resolved, batch);
            }
        }
        if need == Need::Proposed {
            self.await_tip(context, tip);
        }
        if need >= Need::WeaklyCertified {
            self.mark_weakly_certified(context, tip);
        }
        let support = resolved.map(|missing| missing.support).unwrap_or_default();
        for member in support.announcements.get_members(&context.generations).list_members() {
            self.record_announcement(context, context.generations.get_author(member), tip);
        }
        for acker in support.acks.get_members(&context.generations).list_members() {
            self.record_ack(context, context.generations.get_author(acker), tip);
        }
    }

    /// Leaves the parent of the fetched `batch` to the same response, or fetches it at once if that
    /// response ends with `batch`.
    fn continue_fetch(&mut self, now: Micros, fetched: &MissingBatch, batch: &Batch) {
        let parent_tip = get_parent_tip(batch);
        let Some(parent) = self.missing.get_mut(&parent_tip) else { return };
        if fetched.fetch.sources.is_empty() || !parent.fetch.sources.is_empty() {
            return;
        }
        let memory_bytes = fetched.response.memory_bytes + compute_batch_memory(batch);
        if memory_bytes < MAX_RESPONSE_MEMORY
            && parent_tip.position > fetched.response.above_position
        {
            parent.fetch.due_at = parent.fetch.due_at.max(fetched.fetch.due_at);
            parent.fetch.sources.clone_from(&fetched.fetch.sources);
            parent.response = Response { memory_bytes, ..fetched.response };
        } else {
            parent.fetch.due_at = now;
            self.fetch_at = now;
        }
    }

    /// Returns the position above which a fetch of the missing batch `tip` needs its ancestors.
    pub fn find_fetch_floor(&self, tip: Tip, need: Need) -> u64 {
        let executed = self.executed.position;
        if self.list_forks(tip.position).next().is_some() {
            // The held batches below probably belong to the other fork as well.
            return executed;
        }
        let below = get_tip_range(0, tip.position - 1);
        let pending = self.batches.range(below.clone()).next_back().map(|(tip, _)| tip.position);
        let mut missing = self.missing.range(below).rev();
        let fetched_separately =
            missing.find(|(_, entry)| entry.need >= Some(need.min(Need::WeaklyCertified)));
        pending.max(fetched_separately.map(|(tip, _)| tip.position)).unwrap_or(executed)
    }
}

/// The attempts to fetch one batch.
pub struct FetchAttempts {
    pub due_at: Micros,
    pub attempt_count: u32,
    /// The peers asked in the latest attempt.
    pub sources: Vec<ReplicaId>,
}

impl Default for FetchAttempts {
    fn default() -> Self {
        Self { due_at: Micros::MAX, attempt_count: 0, sources: Vec::new() }
    }
}

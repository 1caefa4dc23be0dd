//! Matches tagged acks with the digests that are known here.
//!
//! A tag without a match waits for its batch, an ack with its digest, or a proposal. If the owner
//! withholds the first two, this replica asks the ackers for their digests.

use std::collections::VecDeque;

use wulan_types::{Author, Micros, ReplicaId, ReplicaSet, SECOND, Threshold, Tip};

use super::{Lane, get_tip_range};
use crate::acks::AckTag;
use crate::context::Context;

/// How many unresolved tags are kept for each peer.
const MAX_UNRESOLVED_TAGS: usize = 128;
/// How long a peer gets digests instead of tags after it has asked.
const DIGEST_REQUEST_DURATION: Micros = SECOND;

#[derive(Clone)]
struct UnresolvedTag {
    acker: Author,
    position: u64,
    tag: AckTag,
}

pub struct TagState {
    /// By acker, oldest first.
    unresolved: Vec<VecDeque<UnresolvedTag>>,
    /// The members that have an entry in `unresolved`.
    waiting_ackers: ReplicaSet,
    /// The digests that have become known since those were last compared.
    new_tips: Vec<Tip>,
    /// For each peer, until when it gets digests.
    digests_until: Vec<Micros>,
}

impl TagState {
    pub fn new(replica_count: usize) -> Self {
        Self {
            unresolved: vec![VecDeque::new(); replica_count],
            waiting_ackers: ReplicaSet::default(),
            new_tips: Vec::new(),
            digests_until: vec![0; replica_count],
        }
    }

    /// Returns whether a correct member has acked a batch whose digest is unknown here.
    pub fn needs_digests(&self, context: &Context) -> bool {
        self.waiting_ackers.get_count() >= context.get_threshold(Threshold::BatchValidity)
    }

    pub fn has_digest_request(&self, now: Micros, peer: ReplicaId) -> bool {
        now < self.digests_until[usize::from(peer)]
    }

    /// Returns whether the request is new, so that `peer` has had tags until now.
    pub fn record_digest_request(&mut self, now: Micros, peer: ReplicaId) -> bool {
        std::mem::replace(&mut self.digests_until[usize::from(peer)], now + DIGEST_REQUEST_DURATION)
            <= now
    }

    /// Removes the tags that satisfy `is_removed`.
    fn remove_tags(&mut self, mut is_removed: impl FnMut(&UnresolvedTag) -> bool) {
        for acker in self.waiting_ackers.list_members() {
            let tags = &mut self.unresolved[usize::from(acker)];
            tags.retain(|unresolved| !is_removed(unresolved));
            if tags.is_empty() {
                self.waiting_ackers.remove(acker);
            }
        }
    }

    pub fn advance_prefix(&mut self, executed_position: u64) {
        self.remove_tags(|unresolved| unresolved.position <= executed_position);
    }
}

impl Lane {
    /// Like [`Self::record_ack`], for the batch that has `tag`.
    pub fn record_tag(&mut self, context: &mut Context, acker: Author, tag: AckTag) {
        let (position, index) =
            (tag.find_position(self.executed.position), usize::from(acker.member));
        self.acked_positions[index] = self.acked_positions[index].max(position);
        if position <= self.executed.position || !context.generations.is_current(acker) {
            return;
        }
        if let Some(tip) = self.find_tagged_tip(tag) {
            return self.record_ack(context, acker, tip);
        }
        let tags = &mut self.tags.unresolved[index];
        if tags.len() == MAX_UNRESOLVED_TAGS {
            tags.pop_front();
        }
        tags.push_back(UnresolvedTag { acker, position, tag });
        if self.tags.waiting_ackers.insert(acker.member) && self.tags.needs_digests(context) {
            context.ack_queue.schedule_message(context.now + context.timing.get_ack_interval(true));
        }
    }

    pub(super) fn find_tagged_tip(&self, tag: AckTag) -> Option<Tip> {
        let position = tag.find_position(self.executed.position);
        let is_match = |tip: &Tip| tag.matches_digest(&tip.digest);
        let range = || get_tip_range(position, position);
        (self.batches.range(range()).map(|(&tip, _)| tip).find(is_match))
            .or_else(|| self.missing.range(range()).map(|(&tip, _)| tip).find(is_match))
    }

    /// Notes that the digest of `tip` is known from now on.
    pub(super) fn record_new_tip(&mut self, tip: Tip) {
        if !self.tags.waiting_ackers.is_empty() {
            self.tags.new_tips.push(tip);
            self.process_at = 0;
        }
    }

    pub(super) fn resolve_tags(&mut self, context: &mut Context) {
        while let Some(tip) = self.tags.new_tips.pop() {
            let mut ackers = Vec::new();
            self.tags.remove_tags(|unresolved| {
                let is_match = unresolved.position == tip.position
                    && unresolved.tag.matches_digest(&tip.digest);
                ackers.extend(is_match.then_some(unresolved.acker));
                is_match
            });
            ackers.into_iter().for_each(|acker| self.record_ack(context, acker, tip));
        }
    }
}

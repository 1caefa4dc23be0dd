//! What the members' acks and announcements prove about a batch.
//!
//! Acks are not transferable, so faulty members can give one replica a quorum that no other sees.
//! A replica therefore announces each batch that it knows to be available. These are the ready messages
//! of Bracha's broadcast: f + 1 prove availability, and a quorum that all correct members will get f + 1.

use wulan_types::{Author, Micros, ReplicaId, Tally, Threshold, Tip};

use super::{Lane, get_parent_tip, has_payload};
use crate::acks::{ANNOUNCEMENT_INTERVAL, AckTag};
use crate::context::Context;

/// The statements for one batch or its descendants.
#[derive(Default)]
pub struct Support {
    pub acks: Tally,
    /// Those of the current [`Context::generation_digest`].
    pub(super) announcements: Tally,
    /// Since when f + 1 correct members are known to store their shares of the chain.
    pub available_at: Option<Micros>,
    /// Whether every correct member will know that.
    pub is_certified: bool,
}

impl Support {
    pub fn is_available(&self) -> bool {
        self.available_at.is_some()
    }

    fn has_ack_quorum(&self, context: &Context) -> bool {
        self.acks.reaches_threshold(&context.generations, Threshold::BatchAvailability)
    }

    fn proves_availability(&self, context: &Context) -> bool {
        let announcers = self.announcements.get_members(&context.generations);
        self.has_ack_quorum(context)
            || announcers.contains(context.keyring.own_id)
            || announcers.get_count() >= context.get_threshold(Threshold::AnnouncedAvailability)
    }

    fn proves_certification(&self, context: &Context) -> bool {
        let generations = &context.generations;
        !context.has_announcements
            || self.acks.reaches_threshold(generations, Threshold::UnanimousAcks)
            || self.announcements.reaches_threshold(generations, Threshold::BatchCertification)
    }

    /// Keeps only what the current acks prove, and returns whether that ends the availability.
    fn discard_announcements(&mut self, context: &Context) -> bool {
        let is_available = self.has_ack_quorum(context);
        self.announcements = Tally::default();
        self.is_certified &= is_available;
        self.available_at.take_if(|_| !is_available).is_some()
    }
}

impl Lane {
    fn find_support_mut(&mut self, tip: Tip) -> Option<&mut Support> {
        let held = self.batches.get_mut(&tip).map(|pending| &mut pending.support);
        held.or_else(|| Some(&mut self.missing.get_mut(&tip)?.support))
    }

    /// Lists the available tips in increasing order.
    pub(super) fn list_available_tips(&self) -> Vec<Tip> {
        let held = self.batches.iter().map(|(&tip, pending)| (tip, &pending.support));
        let missing = self.missing.iter().map(|(&tip, missing)| (tip, &missing.support));
        let available = held.chain(missing).filter(|(_, support)| support.is_available());
        let mut tips = Vec::from_iter(available.map(|(tip, _)| tip));
        tips.sort_unstable();
        tips
    }

    /// Restarts a long wait for announcements if every responsive member has acked the oldest uncertified
    /// tip. No voter lacks it then, so the announcements were merely lost.
    pub fn excuse_late_announcements(&mut self, context: &Context) {
        let ordering = &mut self.ordering;
        if ordering.get_announcement_wait(context.now) > context.get_announcement_timeout()
            && let Some(oldest) = ordering.find_uncertified_tip()
            && let Some(pending) = self.batches.get(&oldest.tip)
            && let ackers = pending.get_ackers(context)
            && (context.keyring.get_peers())
                .all(|peer| ackers.contains(peer) || context.now >= context.get_silence_time(peer))
        {
            ordering.restart_announcement_wait(context.now);
        }
    }

    /// Draws the conclusions from a new statement for `tip`.
    pub(super) fn review_support(&mut self, context: &mut Context, tip: Tip) {
        let Some(support) = self.find_support_mut(tip) else { return };
        if support.is_certified || !support.proves_availability(context) {
            return;
        }
        if !support.is_available() {
            support.available_at = Some(context.now);
            self.ordering.record_available(context.now, tip);
            self.mark_weakly_certified(context, tip);
            // A child with its own share no longer waits for this batch.
            if self.batches.get(&tip).is_some_and(|pending| !pending.permits_vote) {
                self.process_at = 0;
            }
            self.announce_tip(context, tip);
        }
        if let Some(support) = self.find_support_mut(tip)
            && support.proves_certification(context)
        {
            support.is_certified = true;
            self.ordering.certified.push_tip(context.now, tip);
        }
    }

    fn announce_tip(&mut self, context: &mut Context, tip: Tip) {
        let own_author = context.generations.get_author(context.keyring.own_id);
        if context.has_announcements
            && let Some(support) = self.find_support_mut(tip)
            && support.announcements.add_statement(&context.generations, own_author, ())
        {
            let is_empty = self.batches.get(&tip).is_some_and(|held| !has_payload(&held.batch));
            let delay = match is_empty {
                true => ANNOUNCEMENT_INTERVAL,
                false => context.timing.get_ack_interval(false),
            };
            context
                .announcement_queue
                .push_announcement(self.get_batch_id(tip), context.now + delay);
        }
    }

    /// Counts the announcement of the batch that has `tag`. Announcements are repeated, so one whose
    /// digest is unknown here is dropped.
    pub fn record_tagged_announcement(
        &mut self,
        context: &mut Context,
        author: Author,
        tag: AckTag,
    ) {
        if let Some(tip) = self.find_tagged_tip(tag) {
            self.record_announcement(context, author, tip);
        }
    }

    /// Counts the announcement of `author` for `tip` and its known ancestors.
    pub(super) fn record_announcement(&mut self, context: &mut Context, author: Author, tip: Tip) {
        let mut next = Some(tip);
        while let Some(tip) = next
            && let Some(support) = self.find_support_mut(tip)
            && support.announcements.add_statement(&context.generations, author, ())
        {
            self.review_support(context, tip);
            next = self.batches.get(&tip).map(|pending| get_parent_tip(&pending.batch));
        }
    }

    /// Revises what rested on the acks of `acker`, which are void. A held batch that they proved
    /// valid stays so.
    pub fn handle_void_acks(&mut self, context: &mut Context, acker: ReplicaId) {
        self.revise_missing_batches(context, acker);
        self.restart_announcements(context);
    }

    /// Discards all announcements, since any of them may rest on a void ack, and makes the own ones
    /// that the remaining acks permit.
    pub fn restart_announcements(&mut self, context: &mut Context) {
        for missing in self.missing.values_mut() {
            missing.support.discard_announcements(context);
        }
        for pending in self.batches.values_mut() {
            // A peer may still time the leader on it, so its shard is decoded without a rate limit.
            let is_lost = pending.support.discard_announcements(context);
            wulan_types::mark_coverage("void_ack_ends_availability", is_lost);
            pending.is_awaited |= is_lost;
            pending.permits_vote &= pending.is_acked;
        }
        (self.process_at, self.fetch_at) = (0, context.now);
        let tips = self.list_available_tips();
        self.ordering.retain_tips(context.now, |tip| tips.binary_search(&tip).is_ok());
        tips.into_iter().for_each(|tip| self.announce_tip(context, tip));
    }
}

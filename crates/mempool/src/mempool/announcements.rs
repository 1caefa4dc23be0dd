//! Sending and receiving announcements of available batches.
//!
//! The leader, and peers from which a lane withholds its batches, get each announcement at once. The
//! others get only the highest of each lane, at an interval, which keeps the bytes far below the acks'.

use wulan_types::{Author, BatchId, ReplicaId, Rules, compute_cost, get_incarnation, hash_value};

use super::Mempool;
use super::acks::MAX_ACKS_PER_LANE;
use crate::context::Context;
use crate::lane::Lane;
use crate::{Message, TaggedAcks};

impl Mempool {
    pub(super) fn handle_announcements(
        &mut self,
        author: Author,
        generation_digest: u64,
        tags: &TaggedAcks,
    ) {
        let context = &mut self.context;
        let cost = compute_cost(tags.list_tags().len().max(1), context.get_ack_rate_limit());
        if !context.has_announcements
            || !self.quotas[usize::from(author.member)].announcements.admit_cost(context.now, cost)
        {
            return;
        }
        let is_current = generation_digest == context.generation_digest;
        wulan_types::mark_coverage("announcement_of_other_generations_is_dropped", !is_current);
        if !is_current {
            return;
        }
        for tag in tags.list_tags().take(MAX_ACKS_PER_LANE * self.lanes.len()) {
            if let Some(lane) = self.lanes.get_mut(usize::from(tag.lane)) {
                lane.record_tagged_announcement(context, author, tag);
            }
        }
    }

    pub(super) fn set_rules(&mut self, rules: Rules) {
        let has_announcements = rules.announces_available_batches;
        if std::mem::replace(&mut self.context.has_announcements, has_announcements)
            != has_announcements
        {
            self.restart_announcements();
        }
    }

    /// Follows the executed incarnations and keys, which are equal at all replicas of one height.
    pub(super) fn update_generation_digest(&mut self) {
        let committee = &self.context.keyring.committee;
        let generations = Vec::from_iter(self.lanes.iter().map(|lane| {
            (committee.get_key_generation(lane.owner), get_incarnation(lane.executed.position))
        }));
        let bytes = hash_value("generations", &generations).0;
        let digest = u64::from_le_bytes(std::array::from_fn(|index| bytes[index]));
        if std::mem::replace(&mut self.context.generation_digest, digest) != digest {
            self.restart_announcements();
        }
    }

    fn restart_announcements(&mut self) {
        self.context.announcement_queue.clear_announcements();
        self.lanes.iter_mut().for_each(|lane| lane.restart_announcements(&mut self.context));
    }

    /// Also repeats the earlier announcements of `stalled_lanes`.
    pub(super) fn broadcast_announcements(&mut self, stalled_lanes: &[usize]) {
        if !self.context.has_announcements {
            return;
        }
        let Context { now, timing, announcement_queue, .. } = &mut self.context;
        let margin = timing.get_ack_interval(false).max(timing.tick.interval) / 2;
        let (new_ids, is_round) = announcement_queue.take_announcements(*now, margin);
        let mut common_ids = Vec::new();
        for (index, lane) in self.lanes.iter_mut().enumerate() {
            if stalled_lanes.contains(&index) {
                lane.repeat_announcements(&mut common_ids);
            } else if is_round {
                let highest = lane.ordering.available.get_highest_tip();
                common_ids.extend(highest.map(|tip| lane.get_batch_id(tip)));
            }
        }
        for peer in self.context.keyring.get_peers() {
            let urgent_ids = new_ids.iter().filter(|id| {
                let lane = &self.lanes[usize::from(id.lane)];
                lane.is_pending(id.get_tip())
                    && self.awaits_announcements(peer, lane)
                    && !common_ids.contains(id)
            });
            let ids = Vec::from_iter(urgent_ids.chain(&common_ids).copied());
            self.send_announcements(peer, &ids);
        }
    }

    /// Any member may lead next, or cite a lane, so all wait for a lane that needs certification.
    fn awaits_announcements(&self, peer: ReplicaId, lane: &Lane) -> bool {
        self.context.inputs.leader == Some(peer)
            || lane.tags.has_digest_request(self.context.now, peer)
            || self.needs_certification(lane)
    }

    pub(super) fn repeat_all_announcements(&mut self, peer: ReplicaId) {
        if self.context.has_announcements {
            let mut ids = Vec::new();
            self.lanes.iter_mut().for_each(|lane| lane.repeat_announcements(&mut ids));
            self.send_announcements(peer, &ids);
        }
    }

    fn send_announcements(&mut self, peer: ReplicaId, ids: &[BatchId]) {
        let unix_time = self.context.environment.get_unix_time(self.context.now);
        for chunk in ids.chunks(MAX_ACKS_PER_LANE * self.lanes.len()) {
            let mut tags = self.tag_keys.create_list(unix_time, peer, chunk.len());
            chunk.iter().for_each(|id| tags.push_ack(id));
            let (incarnation, generation_digest) =
                (self.get_ack_incarnation(), self.context.generation_digest);
            let message = Message::Announcements { tags, incarnation, generation_digest };
            self.context.send_message(peer, message);
        }
    }
}

//! Sending and receiving acks.

use wulan_types::{Author, BatchId, ReplicaId, compute_cost};

use super::Mempool;
use crate::acks::MAX_DELIVERIES;
use crate::context::Context;
use crate::lane::Lane;
use crate::{LaneStatus, Message};

/// The most acks in one message, for each lane of the cluster.
pub(super) const MAX_ACKS_PER_LANE: usize = 64;
/// The most acks with digests that one refresh repeats to all peers together. A stall of the cluster
/// stalls every lane, and their repetitions alone would fill a thin uplink and prolong it.
const MAX_REPEATED_ACK_COUNT: usize = 1_536;

impl Mempool {
    pub(super) fn handle_acks(&mut self, author: Author, message: Message) {
        let Message::Acks { acks, tags, unresolved_lanes, incarnation, deliveries, lane_status } =
            message
        else {
            return;
        };
        let (context, lanes, from) = (&mut self.context, &mut self.lanes, author.member);
        let acks_per_s = context.get_ack_rate_limit();
        let item_count = acks.len() + tags.list_tags().len() + unresolved_lanes.len();
        if !self.quotas[usize::from(from)]
            .acks
            .admit_cost(context.now, compute_cost(item_count.max(1), acks_per_s))
        {
            return;
        }
        self.ingress.sender.record_deliveries(
            context,
            from,
            deliveries.into_iter().take(MAX_DELIVERIES),
        );
        self.ingress.record_status(context.now, from, lane_status);
        let (acker, max_count) =
            (Author { incarnation, ..author }, MAX_ACKS_PER_LANE * lanes.len());
        for id in acks.iter().take(max_count) {
            let Some(lane) = lanes.get_mut(usize::from(id.lane)) else { continue };
            lane.record_ack(context, acker, id.get_tip());
        }
        for tag in tags.list_tags().take(max_count) {
            let Some(lane) = lanes.get_mut(usize::from(tag.lane)) else { continue };
            lane.record_tag(context, acker, tag);
        }
        let mut repeated = Vec::new();
        for owner in unresolved_lanes.into_iter().take(lanes.len()) {
            let Some(lane) = lanes.get_mut(usize::from(owner)) else { continue };
            if lane.tags.record_digest_request(context.now, from) {
                lane.list_outer_acks(&mut repeated);
            }
        }
        self.send_digests(from, &repeated);
    }

    pub(super) fn repeat_all_acks(&mut self, peer: ReplicaId) {
        let mut acks = Vec::new();
        self.lanes.iter_mut().for_each(|lane| lane.repeat_acks(&mut acks));
        self.send_digests(peer, &acks);
    }

    fn send_digests(&mut self, peer: ReplicaId, acks: &[BatchId]) {
        if !acks.is_empty() {
            let message = Message::from_acks(
                acks.to_vec(),
                self.get_ack_incarnation(),
                self.address_status(
                    self.ingress.get_lane_status(&self.context, self.get_own_lane()),
                    peer,
                ),
            );
            self.context.send_message(peer, message);
        }
    }

    /// Completes `status` for the receiver `peer`.
    fn address_status(&self, status: LaneStatus, peer: ReplicaId) -> LaneStatus {
        LaneStatus {
            is_receiver_slow: self.ingress.sender.get_slow_peers().contains(peer),
            ..status
        }
    }

    pub(super) fn get_ack_incarnation(&self) -> u64 {
        // Peers that have yet to execute a key's retirement may need its acks to get there.
        let is_retired = self.context.keyring.has_retired_key();
        self.get_own_lane().get_incarnation().saturating_sub(is_retired.into())
    }

    /// Sends the acks that are due, or all queued ones if they can share the packets of a broadcast.
    pub fn flush_acks(&mut self, has_broadcast: bool) {
        let Context { now, ack_queue, announcement_queue, timing, .. } = &self.context;
        let due_before = now + timing.tick.interval / 2;
        if due_before >= ack_queue.get_deadline() || (has_broadcast && !ack_queue.is_empty()) {
            self.broadcast_statements();
        } else if due_before >= announcement_queue.get_deadline() {
            self.broadcast_announcements(&[]);
        }
    }

    /// Appends the highest ack of each lane to `acks`. Returns the indexes and the earlier acks of as
    /// many stalled lanes as fit in one refresh. The other stalled lanes are first in the next.
    fn refresh_acks(&mut self, acks: &mut Vec<BatchId>) -> (Vec<usize>, Vec<BatchId>) {
        let (lane_count, first_index) = (self.lanes.len(), self.next_repeated_lane);
        let (mut stalled_lanes, mut stalled_acks) = (Vec::new(), Vec::new());
        for index in (first_index..lane_count).chain(0..first_index) {
            let lane = &mut self.lanes[index];
            if lane.update_stall() && stalled_acks.len() * lane_count < MAX_REPEATED_ACK_COUNT {
                lane.repeat_acks(&mut stalled_acks);
                stalled_lanes.push(index);
                self.next_repeated_lane = (index + 1) % lane_count;
            } else {
                acks.extend(lane.list_acked_tips().next_back().map(|tip| lane.get_batch_id(tip)));
            }
        }
        (stalled_lanes, stalled_acks)
    }

    fn broadcast_statements(&mut self) {
        let (mut acks, is_refresh) = self.context.ack_queue.take_acks(self.context.now);
        let (stalled_lanes, stalled_acks) =
            if is_refresh { self.refresh_acks(&mut acks) } else { Default::default() };
        self.broadcast_acks(&acks, &stalled_acks);
        self.broadcast_announcements(&stalled_lanes);
    }

    fn broadcast_acks(&mut self, acks: &[BatchId], stalled_acks: &[BatchId]) {
        let mut deliveries = self.context.ack_queue.take_deliveries();
        let unresolved = self.lanes.iter().filter(|lane| {
            lane.tags.needs_digests(&self.context) || lane.is_withholding(self.context.now)
        });
        let unresolved_lanes = Vec::from_iter(unresolved.map(|lane| lane.owner));
        if acks.is_empty()
            && stalled_acks.is_empty()
            && deliveries.is_empty()
            && unresolved_lanes.is_empty()
        {
            return;
        }
        // The stalled lanes' acks take less than the other half of a message.
        let chunk_length = MAX_ACKS_PER_LANE / 2 * self.lanes.len();
        let (excess, acks) = acks.split_at(acks.len().saturating_sub(chunk_length));
        let (incarnation, lane_status) = (
            self.get_ack_incarnation(),
            self.ingress.get_lane_status(&self.context, self.get_own_lane()),
        );
        let unix_time = self.context.environment.get_unix_time(self.context.now);
        for peer in self.context.keyring.get_peers() {
            excess.chunks(chunk_length).for_each(|chunk| self.send_digests(peer, chunk));
            let (mut digests, mut tags) =
                (stalled_acks.to_vec(), self.tag_keys.create_list(unix_time, peer, acks.len()));
            for id in acks {
                match self.needs_digest(peer, &self.lanes[usize::from(id.lane)]) {
                    true => digests.push(*id),
                    false => tags.push_ack(id),
                }
            }
            let deliveries = deliveries
                .extract_if(.., |(sender, _)| *sender == peer)
                .map(|(_, tag)| tag)
                .collect();
            let unresolved_lanes = unresolved_lanes.clone();
            let lane_status = self.address_status(lane_status, peer);
            self.context.send_message(
                peer,
                Message::Acks {
                    acks: digests,
                    tags,
                    unresolved_lanes,
                    incarnation,
                    deliveries,
                    lane_status,
                },
            );
        }
    }

    /// An owner announces its digests, and a leader is timed on tips that an owner may withhold from it.
    fn needs_digest(&self, peer: ReplicaId, lane: &Lane) -> bool {
        lane.owner == self.context.keyring.own_id
            || self.context.inputs.leader == Some(peer)
            || lane.tags.has_digest_request(self.context.now, peer)
    }
}

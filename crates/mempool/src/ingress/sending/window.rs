//! The batches in flight to one peer.
//!
//! Only the sender can tell a batch that is queued from one that was withheld. So a receiver
//! fetches after a fixed delay, and the sender decides whether the path has capacity for a second
//! copy. A peer that reports no deliveries stalls only its own window.

use std::collections::VecDeque;

use wulan_types::{Batch, MILLISECOND, Micros, ReplicaId};

use crate::context::Context;
use crate::message::DeliveryTag;

const MAX_IN_FLIGHT_COUNT: usize = 512;
/// The longest time between two batches through a window that is full or stalled.
const MAX_PROBE_INTERVAL: Micros = 500 * MILLISECOND;

struct InFlight {
    tag: DeliveryTag,
    byte_count: usize,
    sent_at: Micros,
}

pub struct SendWindow {
    peer: ReplicaId,
    /// In the order of sending.
    in_flight: VecDeque<InFlight>,
    byte_count: usize,
    probe_at: Micros,
    delivered_at: Micros,
}

impl SendWindow {
    pub fn new(peer: ReplicaId) -> Self {
        Self { peer, in_flight: VecDeque::new(), byte_count: 0, probe_at: 0, delivered_at: 0 }
    }

    /// Frees the batches with `tags` and all earlier ones, which have left the queue or are lost.
    /// Returns how long ago the last of them was sent.
    pub fn record_deliveries(
        &mut self,
        now: Micros,
        tags: impl Iterator<Item = DeliveryTag>,
    ) -> Option<Micros> {
        let mut age = None;
        for tag in tags {
            if let Some(index) = self.in_flight.iter().position(|entry| entry.tag == tag) {
                age = Some(now - self.in_flight[index].sent_at);
                self.free_oldest(index + 1);
                self.delivered_at = now;
            }
        }
        age
    }

    fn free_oldest(&mut self, count: usize) {
        self.byte_count -=
            self.in_flight.drain(..count).map(|entry| entry.byte_count).sum::<usize>();
    }

    /// Returns how long the oldest batch has been in flight.
    pub fn get_oldest_age(&self, now: Micros) -> Micros {
        self.in_flight.front().map_or(0, |entry| now - entry.sent_at)
    }

    fn is_full(&self, context: &Context) -> bool {
        self.byte_count >= context.limits.peer_window || self.in_flight.len() >= MAX_IN_FLIGHT_COUNT
    }

    /// Returns whether batches take so much longer than acks that the peer fetches queued ones.
    pub fn is_late(&self, context: &Context) -> bool {
        let round_trip = context.environment.get_round_trip(self.peer);
        // A queue that all paths share is part of the measured round trip.
        context.is_egress_queueing()
            || self.get_oldest_age(context.now).saturating_sub(round_trip)
                > context.timing.get_delivery_margin()
    }

    /// Returns whether [`Self::try_reserve_redundant`] fails for every batch.
    pub fn is_closed(&self, context: &Context) -> bool {
        context.now < self.get_ready_at(context)
    }

    /// Returns from when [`Self::try_reserve`] succeeds.
    pub fn get_ready_at(&self, context: &Context) -> Micros {
        if self.is_full(context) { self.probe_at } else { 0 }
    }

    /// Returns whether the first copy of an own batch may be sent, and then counts it as in flight.
    pub fn try_reserve(&mut self, context: &Context, batch: &Batch) -> bool {
        self.reserve_bytes(context, batch, self.is_full(context))
    }

    /// Like [`Self::try_reserve`] for a batch that has been here since `known_at`, and that the peer
    /// may also receive in another way.
    pub fn try_reserve_redundant(
        &mut self,
        context: &Context,
        batch: &Batch,
        known_at: Micros,
    ) -> bool {
        let (now, tag) = (context.now, DeliveryTag::new(batch));
        let (is_full, is_late) = (self.is_full(context), self.is_late(context));
        let oldest_age = self.get_oldest_age(now);
        // The other path probably has a queue like this one.
        let queueing_delay = oldest_age.max(context.environment.egress_queue_us);
        let is_queued = (is_late && now < known_at + 2 * queueing_delay)
            || self.in_flight.iter().any(|entry| entry.tag == tag);
        // A queue that still drains has not lost its batches.
        let is_stalled = (is_full || is_late) && 2 * (now - self.delivered_at) >= queueing_delay;
        (!is_queued || is_stalled) && self.reserve_bytes(context, batch, is_full || is_queued)
    }

    /// A paused window passes one probe for each queueing delay. If the batches in flight were
    /// lost, the probe's delivery frees them.
    fn reserve_bytes(&mut self, context: &Context, batch: &Batch, is_paused: bool) -> bool {
        let now = context.now;
        if is_paused {
            if now < self.probe_at {
                return false;
            }
            self.probe_at = now + self.get_oldest_age(now).clamp(1, MAX_PROBE_INTERVAL);
            self.free_oldest(usize::from(self.in_flight.len() >= MAX_IN_FLIGHT_COUNT));
        }
        let byte_count = batch.get_bytes().len();
        self.byte_count += byte_count;
        self.in_flight.push_back(InFlight {
            tag: DeliveryTag::new(batch),
            byte_count,
            sent_at: now,
        });
        true
    }
}

//! Tracks sent packets until each is acknowledged or lost, and measures the round trip.
//!
//! A packet is lost only if a later one is acknowledged, never by a timeout alone. So a stall or
//! a sudden rise of the round trip causes no retransmission. Pings provide the later packet.

use std::collections::VecDeque;

use smallvec::SmallVec;

use super::Arrival;
use super::limits::{KEEPALIVE_INTERVAL, LinkError};
use super::parity::MAX_RESTORATION_DELAY;
use super::reordering::ReorderingEstimator;
use super::send_queue::Span;
use super::wire::Ack;
use crate::erasure::WINDOW_LENGTH;
use crate::round_trip::RoundTripEstimator;
use crate::{MILLISECOND, Micros, Priority};

/// A packet without parity is lost once the packet this many numbers later is acknowledged.
const REORDERING_THRESHOLD: u64 = 3;

pub type PacketContents = SmallVec<[(Priority, Span); 2]>;

pub struct SentPacket {
    pub sent_at: Micros,
    pub bytes: u32,
    /// Estimated bytes of all links that were ahead of it at the egress, if it is large.
    pub backlog_bytes: Option<f32>,
    /// Whether it left an idle interface.
    pub is_leading: bool,
    /// Whether parity covers it.
    pub is_protected: bool,
    pub contents: PacketContents,
}

/// What an ack measured for its sampled packet.
pub struct AckSample {
    /// The one-way delay plus the offset between the two clocks, in wrapping microseconds.
    pub transit_time: u32,
    pub backlog_bytes: Option<f32>,
    /// Packets that the peer has restored from parity since the last sample.
    pub restored_count: u32,
}

pub struct SentPackets {
    /// Indexed by packet number minus `first_number`. `None` is a resolved packet.
    packets: VecDeque<Option<SentPacket>>,
    first_number: u64,
    /// One more than the highest acknowledged number.
    acknowledged_end: u64,
    highest_acknowledged_sent_at: Micros,
    restored_count: u16,
    reordering: ReorderingEstimator,
    round_trip: RoundTripEstimator,
}

impl SentPackets {
    pub fn new(round_trip: Micros) -> Self {
        Self {
            packets: VecDeque::new(),
            first_number: 0,
            acknowledged_end: 0,
            highest_acknowledged_sent_at: 0,
            restored_count: 0,
            reordering: ReorderingEstimator::default(),
            round_trip: RoundTripEstimator::new(round_trip),
        }
    }

    /// Returns the median of the latest samples.
    pub fn get_round_trip(&self) -> Micros {
        self.round_trip.get_median()
    }

    pub fn get_min_round_trip(&self) -> Micros {
        self.round_trip.get_minimum()
    }

    /// Returns when the oldest packet that is neither acknowledged nor lost was sent.
    pub fn get_oldest_send_time(&self) -> Option<Micros> {
        Some(self.packets.front()?.as_ref()?.sent_at)
    }

    pub fn get_next_number(&self) -> u64 {
        self.first_number + self.packets.len() as u64
    }

    pub fn insert_packet(&mut self, packet: SentPacket) {
        self.packets.push_back(Some(packet));
    }

    /// Calls `resolve` with each packet that `ack` resolves, and whether it is lost. Returns a
    /// sample if `ack` covers a higher packet than any before.
    pub fn handle_ack(
        &mut self,
        arrival: impl Into<Arrival>,
        ack: &Ack,
        mut resolve: impl FnMut(SentPacket, bool),
    ) -> Result<Option<AckSample>, LinkError> {
        let Arrival { now, received_at } = arrival.into();
        let end = ack.ranges.first().map_or(0, |range| range.end);
        if end > self.get_next_number() || ack.ranges.iter().any(|range| range.is_empty()) {
            return Err(LinkError::InvalidAck);
        }
        self.reordering.record_ack(now, ack);
        let (previous_end, reordering_window) =
            (self.acknowledged_end, self.reordering.get_window(now));
        let sample = self.record_highest_packet(received_at, end, ack);
        let round_trip = self.get_round_trip().max(self.round_trip.get_latest_sample());
        let max_age = round_trip + (round_trip / 8).max(MILLISECOND);
        let mut ranges = ack.ranges.iter().rev().peekable();
        for (number, slot) in (self.first_number..self.acknowledged_end).zip(&mut self.packets) {
            while ranges.next_if(|range| range.end <= number).is_some() {}
            let is_acknowledged = ranges.peek().is_some_and(|range| range.start <= number);
            let is_lost = |packet: &SentPacket| match packet.is_protected {
                true => {
                    number + WINDOW_LENGTH < self.acknowledged_end
                        || packet.sent_at + MAX_RESTORATION_DELAY
                            < self.highest_acknowledged_sent_at
                }
                false => {
                    number + REORDERING_THRESHOLD < self.acknowledged_end
                        || received_at > packet.sent_at + max_age
                }
            };
            let get_age = |packet: &SentPacket| self.highest_acknowledged_sent_at - packet.sent_at;
            let is_resolved = |packet: &mut SentPacket| {
                is_acknowledged || (is_lost(packet) && get_age(packet) >= reordering_window)
            };
            let Some(packet) = slot.take_if(is_resolved) else { continue };
            // A packet with parity is also late when the peer has restored it.
            match (packet.is_protected, is_acknowledged) {
                (false, false) => self.reordering.record_loss(number, get_age(&packet)),
                (false, true) if number < previous_end => self.reordering.renew_window(now),
                _ => {}
            }
            resolve(packet, !is_acknowledged);
        }
        while self.packets.pop_front_if(|slot| slot.is_none()).is_some() {
            self.first_number += 1;
        }
        Ok(sample)
    }

    fn record_highest_packet(&mut self, now: Micros, end: u64, ack: &Ack) -> Option<AckSample> {
        if end <= self.acknowledged_end {
            return None;
        }
        let packet = self.packets.get((end - 1 - self.first_number) as usize)?.as_ref()?;
        (self.acknowledged_end, self.highest_acknowledged_sent_at) = (end, packet.sent_at);
        let ack_delay = ack.delay.min(2 * KEEPALIVE_INTERVAL);
        self.round_trip.add_sample(now, now.saturating_sub(packet.sent_at + ack_delay).max(1));
        let index = (end - 1 - self.first_number).checked_sub(ack.sample_distance.into());
        let packet =
            index.and_then(|index| self.packets[index as usize].as_ref()).unwrap_or(packet);
        let transit_time = ack.received_at.wrapping_sub(packet.sent_at as u32);
        let restored_count = ack.restored_count.wrapping_sub(self.restored_count).into();
        self.restored_count = ack.restored_count;
        Some(AckSample { transit_time, backlog_bytes: packet.backlog_bytes, restored_count })
    }
}

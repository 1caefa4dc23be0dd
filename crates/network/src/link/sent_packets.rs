//! Tracks sent packets until each is acknowledged or lost, and measures the round trip.
//!
//! A packet is lost only if a later one is acknowledged, never by a timeout alone. So a sudden
//! rise of the round trip causes no retransmission. Pings provide the later packet.

use std::collections::VecDeque;

use smallvec::SmallVec;

use super::send_queue::ShardId;
use super::wire::Ack;
use super::{LinkError, MAX_ACK_DELAY};
use crate::{MILLISECOND, Micros, Priority};

/// A packet is lost once the packet this many numbers later is acknowledged.
const REORDERING_THRESHOLD: u64 = 3;
const ROUND_TRIP_SAMPLE_COUNT: usize = 5;

pub type PacketContents = SmallVec<[(Priority, ShardId); 2]>;

pub struct SentPacket {
    pub sent_at: Micros,
    pub bytes: usize,
    pub contents: PacketContents,
}

/// What an ack revealed about one packet.
pub struct PacketOutcome {
    pub packet: SentPacket,
    pub is_lost: bool,
}

pub struct SentPackets {
    /// Indexed by packet number minus `first_number`. `None` is an acknowledged packet.
    packets: VecDeque<Option<SentPacket>>,
    first_number: u64,
    /// One more than the largest acknowledged number.
    acknowledged_end: u64,
    round_trip_samples: [Micros; ROUND_TRIP_SAMPLE_COUNT],
    round_trip: Micros,
}

impl SentPackets {
    pub fn new(round_trip: Micros) -> Self {
        Self {
            packets: VecDeque::new(),
            first_number: 0,
            acknowledged_end: 0,
            round_trip_samples: [round_trip; ROUND_TRIP_SAMPLE_COUNT],
            round_trip,
        }
    }

    /// Returns the median of the newest samples.
    pub fn get_round_trip(&self) -> Micros {
        self.round_trip
    }

    /// Returns when the oldest packet that is neither acknowledged nor lost was sent.
    pub fn get_oldest_send_time(&self) -> Option<Micros> {
        Some(self.packets.front()?.as_ref()?.sent_at)
    }

    /// Records a packet and returns its number.
    pub fn insert_packet(&mut self, packet: SentPacket) -> u64 {
        self.packets.push_back(Some(packet));
        self.get_next_number() - 1
    }

    /// Appends the packets that `ack` resolves to `outcomes`. Returns a round-trip sample if
    /// `ack` covers a newer packet than any before.
    pub fn handle_ack(
        &mut self,
        now: Micros,
        ack: &Ack,
        outcomes: &mut Vec<PacketOutcome>,
    ) -> Result<Option<Micros>, LinkError> {
        let end = ack.ranges.first().map_or(0, |range| range.end);
        if end > self.get_next_number() || ack.ranges.iter().any(|range| range.is_empty()) {
            return Err(LinkError::InvalidAck);
        }
        let sample = self.sample_round_trip(now, end, ack.delay);
        self.acknowledged_end = self.acknowledged_end.max(end);
        let mut ranges = ack.ranges.iter().rev().peekable();
        // Visits packets in the order of sending, which the loss estimator relies on.
        let mut is_resolved_prefix = true;
        for (number, slot) in (self.first_number..self.acknowledged_end).zip(&mut self.packets) {
            while ranges.next_if(|range| range.end <= number).is_some() {}
            let Some(packet) = slot else { continue };
            let is_acknowledged = ranges.peek().is_some_and(|range| range.start <= number);
            let is_lost = !is_acknowledged
                && is_resolved_prefix
                && (number + REORDERING_THRESHOLD < self.acknowledged_end
                    || now - packet.sent_at > get_loss_delay(self.round_trip, sample));
            if is_acknowledged || is_lost {
                outcomes.extend(slot.take().map(|packet| PacketOutcome { packet, is_lost }));
            } else {
                is_resolved_prefix = false;
            }
        }
        while self.packets.pop_front_if(|slot| slot.is_none()).is_some() {
            self.first_number += 1;
        }
        Ok(sample)
    }

    fn get_next_number(&self) -> u64 {
        self.first_number + self.packets.len() as u64
    }

    fn sample_round_trip(&mut self, now: Micros, end: u64, ack_delay: Micros) -> Option<Micros> {
        if end <= self.acknowledged_end {
            return None;
        }
        let packet = self.packets.get((end - 1 - self.first_number) as usize)?.as_ref()?;
        let elapsed = now - packet.sent_at;
        let sample = elapsed.saturating_sub(ack_delay.min(2 * MAX_ACK_DELAY)).max(1);
        self.round_trip_samples.rotate_right(1);
        self.round_trip_samples[0] = sample;
        let mut sorted = self.round_trip_samples;
        sorted.sort_unstable();
        self.round_trip = sorted[ROUND_TRIP_SAMPLE_COUNT / 2];
        Some(sample)
    }
}

/// Returns the age at which an overtaken packet is lost.
fn get_loss_delay(round_trip: Micros, sample: Option<Micros>) -> Micros {
    let round_trip = round_trip.max(sample.unwrap_or(0));
    round_trip + (round_trip / 8).max(MILLISECOND)
}

//! The link protocol of one connection, without I/O: reliable, unordered messages over lossy,
//! already authenticated packets.

mod dispersion;
mod feedback;
mod limits;
mod loss;
mod outages;
mod parity;
mod reassembly;
mod received_packets;
mod reordering;
mod repetitions;
mod send_queue;
mod sent_packets;
#[cfg(test)]
mod tests;
mod transmit;
mod wire;

use bytes::Bytes;
use wulan_types::{RateLimiter, compute_cost};

use self::feedback::FeedbackCollector;
pub use self::limits::LinkError;
use self::limits::{FAILURE_TIMEOUT, WINDOW_MESSAGES};
use self::loss::LossEstimator;
use self::parity::ParityEncoder;
use self::reassembly::Reassembler;
use self::received_packets::ReceivedPackets;
use self::repetitions::Repetitions;
pub use self::repetitions::compute_repetition_delay;
use self::send_queue::SendQueue;
use self::sent_packets::SentPackets;
pub use self::transmit::{Packet, PacketWriter};
use self::wire::{Ack, Frame, LARGE_PACKET_BYTES, PADDING};
use crate::egress::{Congestion, Feedback, Pacer, RateController, TailLoss};
use crate::erasure::Decoder;
use crate::{LinkStatistics, MILLISECOND, Micros, Priority, SECOND};

/// An ack waits this long for a data packet. QUIC's own is due just before, and shares the packet.
const MAX_ACK_DELAY: Micros = 26 * MILLISECOND;
/// The ack that reveals a loss waits only for the rest of the burst.
const LOSS_ACK_DELAY: Micros = MILLISECOND;
/// A queue that only this link has is congestion above this. A shorter one is mostly a busy peer's
/// socket buffer, and a limit would only move it to the sender and prolong it.
const QUEUE_THRESHOLD: Micros = 60 * MILLISECOND;
/// Each delivery costs the receiver's core thread time, however small the message. A correct
/// replica sends a peer under 3,000 a second. The burst covers the backlog of an outage.
pub(crate) const MAX_DELIVERIES_PER_S: u64 = 8_000;
pub(crate) const DELIVERY_BURST: Micros = WINDOW_MESSAGES as u64 * SECOND / MAX_DELIVERIES_PER_S;
/// Keeps a correct sender at `max_rate` clear of the receive limit.
const RECEIVE_RATE_MARGIN: f64 = 1.25;
/// One second at `max_rate`.
const RECEIVE_BURST: Micros = (SECOND as f64 / RECEIVE_RATE_MARGIN) as Micros;
/// Decoding is charged to the receive rate limit, at this many bytes of work for one received byte.
const DECODING_COST_DIVISOR: usize = 4;
/// A link packet of this length fits in the 1,200 bytes that QUIC requires every path to carry.
const MIN_PACKET_CAPACITY: usize = 1_154;
/// A lower estimate of the loss is the remainder of an old one.
const MIN_MEASURED_LOSS: f64 = 1e-4;
/// Approximate IP, UDP and encryption bytes of a packet.
const PACKET_OVERHEAD_BYTES: usize = 56;

#[derive(Clone, Copy)]
pub struct LinkConfig {
    pub queue_bytes: usize,
    /// Bytes per second.
    pub max_rate: f64,
    pub redundancy: bool,
    pub preventive_redundancy: bool,
}

/// When a packet is handled, and when it reached this host.
#[derive(Clone, Copy)]
pub struct Arrival {
    pub now: Micros,
    pub received_at: Micros,
}

impl From<Micros> for Arrival {
    fn from(now: Micros) -> Self {
        Self { now, received_at: now }
    }
}

pub struct Link {
    config: LinkConfig,
    /// The length of a full packet.
    packet_capacity: usize,
    /// Both arrays are indexed by priority.
    queues: [SendQueue; 3],
    reassemblers: [Reassembler; 3],
    sent: SentPackets,
    received: ReceivedPackets,
    loss: LossEstimator,
    pub tail_loss: TailLoss,
    parity: ParityEncoder,
    repetitions: Repetitions,
    decoder: Decoder,
    feedback: FeedbackCollector,
    controller: RateController,
    pacer: Pacer,
    receive_limiter: RateLimiter,
    delivery_limiter: RateLimiter,
    sent_at: Micros,
    received_at: Micros,
    acknowledged_at: Micros,
    /// The time of the last new ack, the last ping, or the first data on an idle link.
    probe_timer_start: Micros,
    /// Priorities that dropped a message and have not drained since.
    has_overflowed: [bool; 3],
    sent_bytes: u64,
    retransmission_count: u64,
}

impl Link {
    /// Creates a link. `round_trip` is the handshake's measurement.
    pub fn new(now: Micros, config: LinkConfig, round_trip: Micros) -> Self {
        Self {
            config,
            packet_capacity: MIN_PACKET_CAPACITY,
            queues: Default::default(),
            reassemblers: Default::default(),
            sent: SentPackets::new(round_trip.max(1)),
            received: ReceivedPackets::default(),
            loss: LossEstimator::default(),
            tail_loss: TailLoss::default(),
            parity: ParityEncoder::default(),
            repetitions: Repetitions::default(),
            decoder: Decoder::default(),
            feedback: FeedbackCollector::default(),
            controller: RateController::new(QUEUE_THRESHOLD),
            pacer: Pacer::new(config.max_rate),
            receive_limiter: RateLimiter::new(RECEIVE_BURST),
            delivery_limiter: RateLimiter::new(DELIVERY_BURST),
            sent_at: now,
            received_at: now,
            acknowledged_at: now,
            probe_timer_start: now,
            has_overflowed: [false; 3],
            sent_bytes: 0,
            retransmission_count: 0,
        }
    }

    /// Sets the length of a full packet. It may fall while messages are in flight.
    pub fn set_packet_capacity(&mut self, packet_capacity: usize) {
        let packet_capacity = packet_capacity.max(MIN_PACKET_CAPACITY);
        if packet_capacity < std::mem::replace(&mut self.packet_capacity, packet_capacity) {
            self.repetitions.clear_queue();
        }
    }

    pub fn get_packet_capacity(&self) -> usize {
        self.packet_capacity
    }

    /// Queues a message, or drops it if the queue of `priority` is full.
    pub fn push_message(&mut self, now: Micros, priority: Priority, message: &Bytes) {
        let queue = &mut self.queues[priority as usize];
        if queue.get_unsent_bytes() < self.config.queue_bytes {
            queue.push_message(now, message.clone());
        } else {
            self.record_overflow(priority);
        }
    }

    /// Records that a message of `priority` was dropped.
    pub fn record_overflow(&mut self, priority: Priority) {
        self.has_overflowed[priority as usize] = true;
    }

    /// Returns true once after a queue that overflowed has drained to half its limit.
    pub fn take_overflow_recovery(&mut self) -> bool {
        let mut has_recovered = false;
        for (queue, has_overflowed) in self.queues.iter().zip(&mut self.has_overflowed) {
            if queue.get_unsent_bytes() <= self.config.queue_bytes / 2 {
                has_recovered |= std::mem::take(has_overflowed);
            }
        }
        has_recovered
    }

    /// Returns the number and the frames of the bytes of a [`Packet`] from the peer.
    pub fn split_packet<'a>(&self, packet: &'a [u8]) -> Option<(u64, &'a [u8])> {
        wire::split_packet(packet, self.received.get_expected_number())
    }

    /// Processes the frames of packet `number`, and passes completed messages to `deliver`.
    pub fn handle_packet(
        &mut self,
        arrival: impl Into<Arrival>,
        number: u64,
        frames: &[u8],
        mut deliver: impl FnMut(Bytes),
    ) -> Result<(), LinkError> {
        let arrival @ Arrival { now, received_at } = arrival.into();
        let is_limited =
            !self.receive_limiter.is_ready(now) || !self.delivery_limiter.is_ready(now);
        let reveals_loss = number > self.received.get_expected_number();
        if is_limited {
            return Ok(());
        }
        if !self.received.insert_packet(received_at, number) {
            self.received.record_duplicate(number);
            return Ok(());
        }
        self.received_at = now;
        if frames.len() >= LARGE_PACKET_BYTES {
            self.received.record_large_packet(received_at, number);
        }
        let bytes_per_s = (RECEIVE_RATE_MARGIN * self.config.max_rate) as u64;
        let cost = compute_cost(frames.len() + PACKET_OVERHEAD_BYTES, bytes_per_s);
        self.receive_limiter.charge_full_cost(now, cost);
        let Some((mask, symbol)) = wire::parse_symbol(frames) else {
            if reveals_loss {
                self.received.schedule_urgent_ack(now + LOSS_ACK_DELAY);
            }
            return self.handle_frames(arrival, frames, false, &mut deliver);
        };
        if mask == 0 {
            self.decoder.insert_source(number, symbol);
            self.handle_frames(arrival, symbol, false, &mut deliver)?;
        } else {
            self.decoder.insert_parity(number, mask, symbol);
        }
        let work_bytes = self.decoder.take_work_bytes() / DECODING_COST_DIVISOR;
        self.receive_limiter.charge_full_cost(now, compute_cost(work_bytes, bytes_per_s));
        while let Some((number, frames)) = self.decoder.pop_restored_source() {
            if self.received.insert_packet(received_at, number) {
                self.received.record_restoration(number);
                self.handle_frames(arrival, &frames, true, &mut deliver)?;
            }
        }
        Ok(())
    }

    /// Returns what the acks since the last call showed.
    pub fn take_feedback(&mut self) -> Feedback {
        let base_delay_us = self.controller.get_base_delay_us();
        self.feedback.close_interval(self.sent.get_round_trip(), base_delay_us, &self.loss)
    }

    /// Returns the time that the egress takes for one byte, less `error_count` standard errors.
    pub fn get_byte_duration_us(&self, error_count: f64) -> f64 {
        self.feedback.get_dispersion().get_byte_duration_us(error_count)
    }

    /// Returns the growth of the one-way delay since the path's queue was last empty.
    pub fn get_excess_delay_us(&self) -> f64 {
        self.controller.get_excess_delay_us()
    }

    /// Returns how long the path's outages last, if it has had one recently.
    pub fn get_outage_duration(&self, now: Micros) -> Option<Micros> {
        self.feedback.outages.get_duration(now)
    }

    pub fn forget_outages(&mut self) {
        self.feedback.outages = Default::default();
    }

    /// Sets the rate limit and the share of parity. `shared` is the congestion of the egress.
    pub fn update_rates(&mut self, now: Micros, feedback: Feedback, shared: Congestion) {
        self.controller.record_feedback(now, feedback, shared);
        self.pacer.set_rate(now, self.controller.get_link_rate(now).min(self.config.max_rate));
        self.update_parity();
    }

    /// Returns whether a message of `priority` is queued or unacknowledged.
    pub fn is_sending(&self, priority: Priority) -> bool {
        self.queues[priority as usize].has_open_message()
    }

    /// Returns the time since the last new packet from the peer.
    pub fn get_silence_duration(&self, now: Micros) -> Micros {
        now - self.received_at
    }

    /// Fails if the peer has stopped acknowledging, which also bounds the tracked packets.
    pub fn check_timeout(&self, now: Micros) -> Result<(), LinkError> {
        match self.sent.get_oldest_send_time() {
            Some(sent_at) if now - sent_at > FAILURE_TIMEOUT => Err(LinkError::Timeout),
            _ => Ok(()),
        }
    }

    /// Returns how long a batch now waits in the link's queue and in those of the path.
    pub fn get_queue_delay(&self, now: Micros) -> Micros {
        self.queues[Priority::Batch as usize].get_queue_delay(now)
            + self.controller.get_congestion().queue_us as Micros
    }

    pub fn get_statistics(&self, now: Micros) -> LinkStatistics {
        LinkStatistics {
            connected: true,
            round_trip_us: self.sent.get_round_trip(),
            loss_ppm: (self.loss.get_loss() * 1e6) as u32,
            queue_delay_us: self.get_queue_delay(now),
            queued_bytes: self.get_unsent_bytes() as u64,
            sent_bytes: self.sent_bytes,
            retransmission_count: self.retransmission_count,
            rate_limit: self.pacer.get_rate() as u64,
            ..LinkStatistics::default()
        }
    }

    fn get_unsent_bytes(&self) -> usize {
        self.queues.iter().map(SendQueue::get_unsent_bytes).sum()
    }

    fn update_parity(&mut self) {
        // Parity for the loss at a full buffer would add to the congestion.
        let is_protected = self.config.redundancy && !self.loss.is_bursty();
        let loss = if is_protected { self.loss.get_loss() } else { 0.0 };
        // A queue must not pass for a long path: preventive parity would add to it.
        let round_trip = match loss < MIN_MEASURED_LOSS {
            true => self.sent.get_min_round_trip(),
            false => self.sent.get_round_trip(),
        };
        self.parity.set_path(
            loss,
            round_trip,
            self.controller.get_delivery_rate(),
            is_protected && self.config.preventive_redundancy,
        );
    }

    /// The ack in a restored packet is skipped, because its timing is that of the parity.
    fn handle_frames(
        &mut self,
        arrival: Arrival,
        mut frames: &[u8],
        is_restored: bool,
        deliver: &mut impl FnMut(Bytes),
    ) -> Result<(), LinkError> {
        let now = arrival.now;
        while frames.first().is_some_and(|first_byte| *first_byte != PADDING) {
            match Frame::decode(&mut frames)? {
                Frame::Ack(_) if is_restored => {}
                Frame::Ack(ack) => self.handle_ack(arrival, &ack)?,
                Frame::Ping => self.received.schedule_ack(now, MAX_ACK_DELAY),
                Frame::Fragment(priority, fragment) => {
                    self.received.schedule_ack(now, MAX_ACK_DELAY);
                    let reassembler = &mut self.reassemblers[priority as usize];
                    if let Some(message) = reassembler.insert_fragment(fragment)? {
                        let cost = compute_cost(1, MAX_DELIVERIES_PER_S);
                        self.delivery_limiter.charge_full_cost(now, cost);
                        deliver(message);
                    }
                }
            }
        }
        Ok(())
    }

    fn handle_ack(&mut self, arrival: Arrival, ack: &Ack) -> Result<(), LinkError> {
        let now = arrival.now;
        let retransmission_count = self.retransmission_count;
        let sample = self.sent.handle_ack(arrival, ack, |packet, is_lost| {
            let ends_long_run = self.loss.record_packet(now, is_lost);
            self.feedback.record_packet(now, &packet, is_lost, ends_long_run);
            if !packet.contents.is_empty() {
                self.tail_loss.record_packet(packet.is_leading, is_lost);
                self.retransmission_count += u64::from(is_lost);
            }
            for (priority, span) in packet.contents {
                let queue = &mut self.queues[priority as usize];
                if is_lost { queue.handle_lost(span) } else { queue.handle_acknowledged(span) }
            }
        })?;
        if let Some(sample) = sample {
            (self.acknowledged_at, self.probe_timer_start) = (now, now);
            self.loss.record_restorations(sample.restored_count);
            self.feedback.record_sample(sample);
        }
        if self.retransmission_count > retransmission_count {
            // The first retransmission on a path that has become lossy already gets parity.
            self.update_parity();
        }
        Ok(())
    }
}

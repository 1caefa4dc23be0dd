//! The link protocol of one connection, without I/O: reliable, unordered messages over lossy,
//! already authenticated packets.

mod congestion;
mod heavy_loss;
mod payload;
mod reassembly;
mod received_packets;
mod redundancy;
mod send_queue;
mod sent_packets;
#[cfg(test)]
mod tests;
mod transmit;
mod wire;

use std::sync::Arc;

use bytes::Bytes;

use self::congestion::RateController;
pub use self::payload::Payload;
use self::reassembly::Reassembler;
use self::received_packets::ReceivedPackets;
use self::redundancy::LossEstimator;
use self::send_queue::SendQueue;
use self::sent_packets::{PacketOutcome, SentPackets};
pub use self::transmit::Packet;
use self::wire::{Ack, Frame};
use crate::token_bucket::TokenBucket;
use crate::{LinkStatistics, MAX_MESSAGE_BYTES, MILLISECOND, Micros, Priority, SECOND};

/// Limit on the undelivered bytes of each priority that a sender may have begun to send.
const WINDOW_BYTES: usize = MAX_MESSAGE_BYTES + (4 << 20);
/// Limit on the span of the ids of those messages.
const WINDOW_MESSAGES: usize = 1 << 14;
const MIN_ACK_DELAY: Micros = 4 * MILLISECOND;
const MAX_ACK_DELAY: Micros = 20 * MILLISECOND;
/// A longer gap between acks is an outage or a new route, and not evidence of congestion.
const OUTAGE_GAP: Micros = 150 * MILLISECOND;
/// The link has failed when a packet is neither acknowledged nor overtaken for this long.
const FAILURE_TIMEOUT: Micros = 3 * SECOND;
/// Each delivery costs the receiver's core thread time, however small the message. A correct
/// replica sends a peer under 3,000 a second. The burst covers the backlog of an outage.
const MAX_DELIVERIES_PER_S: f64 = 8_000.0;
const DELIVERY_BURST: f64 = WINDOW_MESSAGES as f64;
/// Decoding is charged to the receive rate limit, at this many bytes of work for one received byte.
const DECODING_COST_DIVISOR: usize = 2;
/// Bytes of frames in the 1,200-byte packet that QUIC requires every path to carry.
const MIN_PACKET_CAPACITY: usize = 1_154;
/// Approximate IP, UDP and encryption bytes of a packet.
const PACKET_OVERHEAD_BYTES: usize = 56;

/// Why a link must be closed.
#[derive(Debug, PartialEq, Eq, thiserror::Error)]
pub enum LinkError {
    #[error("a frame is truncated")]
    TruncatedFrame,
    #[error("frame type {0} is unknown")]
    UnknownFrameType(u8),
    #[error("an ack covers packets that were not sent")]
    InvalidAck,
    #[error("a shard of message {id} has an invalid length or index")]
    InvalidShard { id: u32 },
    #[error("message {id} exceeds the receive window")]
    WindowExceeded { id: u32 },
    #[error("no packet was acknowledged for {FAILURE_TIMEOUT} microseconds")]
    Timeout,
}

#[derive(Clone, Copy)]
pub struct LinkConfig {
    pub queue_bytes: usize,
    /// Bytes per second.
    pub max_rate: f64,
    pub redundancy: bool,
}

pub struct Link {
    config: LinkConfig,
    /// Bytes of frames that fit in one packet.
    packet_capacity: usize,
    /// Both arrays are indexed by priority.
    queues: [SendQueue; 3],
    reassemblers: [Reassembler; 3],
    sent: SentPackets,
    received: ReceivedPackets,
    outcomes: Vec<PacketOutcome>,
    loss: LossEstimator,
    controller: RateController,
    pacer: TokenBucket,
    receive_limiter: TokenBucket,
    delivery_limiter: TokenBucket,
    received_at: Micros,
    acknowledged_at: Micros,
    ping_deadline: Micros,
    /// When the last packet with a message or a shard was sent.
    data_sent_at: Micros,
    /// In how many packets the last small message was sent.
    copy_count: usize,
    /// Priorities that dropped a message and have not drained since.
    has_overflowed: [bool; 3],
    sent_bytes: u64,
    retransmission_count: u64,
    retransmitted_at: Option<Micros>,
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
            outcomes: Vec::new(),
            loss: LossEstimator::default(),
            controller: RateController::new(now, config.max_rate),
            pacer: TokenBucket::new(),
            receive_limiter: TokenBucket::new(),
            delivery_limiter: TokenBucket::new(),
            received_at: now,
            acknowledged_at: now,
            ping_deadline: now,
            data_sent_at: 0,
            copy_count: 1,
            has_overflowed: [false; 3],
            sent_bytes: 0,
            retransmission_count: 0,
            retransmitted_at: None,
        }
    }

    /// Sets how many bytes of frames fit in one packet. It may fall while messages are in flight.
    pub fn set_packet_capacity(&mut self, packet_capacity: usize) {
        self.packet_capacity = packet_capacity.max(MIN_PACKET_CAPACITY);
    }

    /// Queues a message, or drops it if the queue of `priority` is full.
    pub fn push_message(&mut self, priority: Priority, payload: &Arc<Payload>) {
        let queue = &mut self.queues[priority as usize];
        if queue.get_waiting_bytes() < self.config.queue_bytes {
            queue.push_message(Arc::clone(payload));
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
            if queue.get_waiting_bytes() <= self.config.queue_bytes / 2 {
                has_recovered |= std::mem::take(has_overflowed);
            }
        }
        has_recovered
    }

    /// Processes the frames of packet `number`, and passes completed messages to `deliver`.
    pub fn handle_packet(
        &mut self,
        now: Micros,
        number: u64,
        mut frames: &[u8],
        mut deliver: impl FnMut(Bytes),
    ) -> Result<(), LinkError> {
        // The margin keeps a correct sender at `max_rate` clear of the limit.
        self.receive_limiter.refill_tokens(now, 1.25 * self.config.max_rate, self.config.max_rate);
        self.delivery_limiter.refill_tokens(now, MAX_DELIVERIES_PER_S, DELIVERY_BURST);
        let is_limited =
            self.receive_limiter.get_tokens() < 0.0 || self.delivery_limiter.get_tokens() < 0.0;
        if is_limited || !self.received.insert_packet(now, number) {
            return Ok(());
        }
        self.received_at = now;
        self.receive_limiter.spend_tokens(frames.len() + PACKET_OVERHEAD_BYTES);
        let mut needs_ack = false;
        while !frames.is_empty() {
            let frame = Frame::decode(&mut frames)?;
            needs_ack |= !matches!(frame, Frame::Ack(_));
            if let Some(message) = self.handle_frame(now, frame)? {
                self.delivery_limiter.spend_tokens(1);
                deliver(message);
            }
        }
        if needs_ack {
            let max_delay = (self.sent.get_round_trip() / 2).clamp(MIN_ACK_DELAY, MAX_ACK_DELAY);
            self.received.schedule_ack(now, max_delay);
        }
        Ok(())
    }

    /// Returns the time since the last new packet from the peer.
    pub fn get_silence_duration(&self, now: Micros) -> Micros {
        now - self.received_at
    }

    /// Returns whether a loss has required a retransmission within `duration`.
    pub fn has_retransmitted_within(&self, now: Micros, duration: Micros) -> bool {
        self.retransmitted_at.is_some_and(|time| now - time < duration)
    }

    /// Fails if the peer has stopped acknowledging, which also bounds the tracked packets.
    pub fn check_timeout(&self, now: Micros) -> Result<(), LinkError> {
        match self.sent.get_oldest_send_time() {
            Some(sent_at) if now - sent_at > FAILURE_TIMEOUT => Err(LinkError::Timeout),
            _ => Ok(()),
        }
    }

    pub fn get_statistics(&self) -> LinkStatistics {
        LinkStatistics {
            connected: true,
            round_trip_us: self.sent.get_round_trip(),
            loss_ppm: (self.loss.get_loss() * 1e6) as u32,
            is_congested: self.loss.is_overflowing()
                || self.controller.has_recent_signal(self.acknowledged_at),
            queued_bytes: self.queues.iter().map(|queue| queue.get_waiting_bytes() as u64).sum(),
            sent_bytes: self.sent_bytes,
            retransmission_count: self.retransmission_count,
            rate_limit: self.controller.get_rate() as u64,
            ..LinkStatistics::default()
        }
    }

    fn handle_frame(&mut self, now: Micros, frame: Frame<'_>) -> Result<Option<Bytes>, LinkError> {
        match frame {
            Frame::Ping => Ok(None),
            Frame::Ack(ack) => self.handle_ack(now, &ack).map(|()| None),
            Frame::Message { priority, id, bytes } => {
                self.reassemblers[priority as usize].insert_message(id, bytes)
            }
            Frame::Shard { priority, id, shard } => {
                let reassembler = &mut self.reassemblers[priority as usize];
                let message = reassembler.insert_shard(id, shard);
                self.receive_limiter
                    .spend_tokens(reassembler.take_decoding_work() / DECODING_COST_DIVISOR);
                message
            }
        }
    }

    fn handle_ack(&mut self, now: Micros, ack: &Ack) -> Result<(), LinkError> {
        let sample = self.sent.handle_ack(now, ack, &mut self.outcomes)?;
        if sample.is_some() {
            if now - self.acknowledged_at > OUTAGE_GAP {
                self.controller.discard_signals(now);
            }
            self.acknowledged_at = now;
        }
        for PacketOutcome { packet, is_lost } in self.outcomes.drain(..) {
            self.loss.record_packet(now, is_lost);
            self.controller.record_packet(packet.sent_at, packet.bytes, is_lost);
            for (priority, shard) in packet.contents {
                let queue = &mut self.queues[priority as usize];
                if !is_lost {
                    queue.handle_acknowledged(shard);
                } else if let count @ 1.. = queue.handle_lost(shard) {
                    self.retransmission_count += count as u64;
                    self.retransmitted_at = Some(now);
                }
            }
        }
        if let Some(sample) = sample {
            self.controller.record_round_trip(now, sample);
        }
        Ok(())
    }
}

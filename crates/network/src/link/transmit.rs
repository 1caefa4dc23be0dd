//! Decides what a link sends next, and packs it into packets.

use super::payload::Encoding;
use super::redundancy::{choose_copy_count, choose_parity_count};
use super::send_queue::ShardId;
use super::sent_packets::{PacketContents, SentPacket};
use super::wire::Frame;
use super::{Link, PACKET_OVERHEAD_BYTES};
use crate::{MILLISECOND, Micros, Priority};

/// The pacer allows a burst of this many seconds at the rate limit, so a batch leaves at once.
const BURST_SECONDS: f64 = 0.016;
/// Control messages may overdraw the pacer by this much, so they do not wait for batches.
const CONTROL_DEBT_BYTES: f64 = 96_000.0;
/// The share of the burst that bulk messages leave for batches.
const BULK_RESERVE: f64 = 0.5;
/// A paced link waits for this many seconds of tokens, so that it sends several packets at once.
const PACING_QUANTUM_SECONDS: f64 = 0.002;
/// A link sends only pings after this long without an ack.
const STALL_TIMEOUT: Micros = 500 * MILLISECOND;
const IDLE_PING_INTERVAL: Micros = 40 * MILLISECOND;
/// The shortest time between data and the ping that reveals its loss.
const MIN_PROBE_DELAY: Micros = 10 * MILLISECOND;

/// While packets of small messages are repeated, they are this frequent at most. That pays for
/// the copies with a negligible delay.
const COPY_INTERVALS_PER_ROUND_TRIP: Micros = 40;
const MAX_COPY_INTERVAL: Micros = 5 * MILLISECOND;

/// A finished packet, before encryption.
pub struct Packet<'a> {
    pub number: u64,
    pub frames: &'a [u8],
    /// Whether it holds one shard. Any other packet may be followed by a copy of itself.
    pub has_shard: bool,
}

/// The packet under construction, and where finished packets go.
struct PacketWriter<'a, E> {
    now: Micros,
    frames: &'a mut Vec<u8>,
    contents: PacketContents,
    /// Whether `contents` holds a shard, which fills the packet and is never repeated.
    has_shard: bool,
    emit: E,
}

impl Link {
    /// Calls `emit` with each packet that is due. `scratch` is an empty
    /// buffer that the links of a thread share.
    pub fn write_packets(&mut self, now: Micros, scratch: &mut Vec<u8>, emit: impl FnMut(Packet)) {
        self.pacer.refill_tokens(now, self.controller.get_rate(), self.get_burst_bytes());
        let contents = PacketContents::new();
        let mut writer = PacketWriter { now, frames: scratch, contents, has_shard: false, emit };
        if now - self.acknowledged_at < STALL_TIMEOUT {
            for priority in self.get_write_order() {
                self.write_queue(priority, &mut writer);
            }
        }
        if writer.contents.is_empty() && now >= self.ping_deadline {
            Frame::Ping.encode(writer.frames);
            self.ping_deadline = now + IDLE_PING_INTERVAL;
        }
        let is_ack_due = self.received.get_ack_deadline().is_some_and(|deadline| now >= deadline);
        if (is_ack_due || !writer.frames.is_empty())
            && let Some(ack) = self.received.take_ack(now)
        {
            self.write_frame(&Frame::Ack(ack), &mut writer);
        }
        self.finish_packet(&mut writer);
    }

    /// Returns when [`Self::write_packets`] should next be called. Control messages wait for
    /// `send_interval` after the last data, unless something else is sent first.
    pub fn get_deadline(&self, now: Micros, send_interval: Micros) -> Micros {
        let ack_deadline = self.received.get_ack_deadline().unwrap_or(Micros::MAX);
        let mut deadline = ack_deadline.min(self.ping_deadline);
        if now - self.acknowledged_at >= STALL_TIMEOUT {
            return deadline;
        }
        let copy_interval = if self.copy_count > 1 {
            self.sent.get_round_trip() / COPY_INTERVALS_PER_ROUND_TRIP
        } else {
            0
        };
        let send_interval = send_interval.max(copy_interval.min(MAX_COPY_INTERVAL));
        for priority in Priority::ALL {
            if self.queues[priority as usize].has_sendable_shard() {
                let rate = self.controller.get_rate();
                let tokens = self.get_min_tokens(priority) + rate * PACING_QUANTUM_SECONDS;
                let held_until = if priority == Priority::Control {
                    self.data_sent_at + send_interval
                } else {
                    0
                };
                deadline = deadline.min(self.pacer.get_refill_time(tokens, rate).max(held_until));
            }
        }
        deadline
    }

    fn get_burst_bytes(&self) -> f64 {
        self.controller.get_rate() * BURST_SECONDS
    }

    /// Returns the pacer balance that a packet of `priority` requires.
    fn get_min_tokens(&self, priority: Priority) -> f64 {
        match priority {
            Priority::Control => -CONTROL_DEBT_BYTES - self.packet_capacity as f64,
            Priority::Batch => 0.0,
            Priority::Bulk => BULK_RESERVE * self.get_burst_bytes(),
        }
    }

    /// One segmented send can end with a short packet but not begin with one. So a batch that
    /// fits in one such send goes first, which saves a system call and delays nothing.
    fn get_write_order(&self) -> [Priority; 3] {
        let batch_bytes = self.queues[Priority::Batch as usize].get_waiting_bytes();
        if (1..60_000).contains(&batch_bytes) && (batch_bytes as f64) < self.pacer.get_tokens() {
            [Priority::Batch, Priority::Control, Priority::Bulk]
        } else {
            Priority::ALL
        }
    }

    /// Returns the loss to protect against. A link without headroom adds no redundancy.
    fn get_protected_loss(&self, now: Micros) -> f64 {
        let has_headroom = self.controller.has_headroom(now)
            && !self.loss.is_bursty()
            && self.pacer.get_tokens() > BULK_RESERVE / 2.0 * self.get_burst_bytes();
        if self.config.redundancy && has_headroom { self.loss.get_loss() } else { 0.0 }
    }

    fn write_queue(&mut self, priority: Priority, writer: &mut PacketWriter<impl FnMut(Packet)>) {
        if !self.queues[priority as usize].has_sendable_shard() {
            return;
        }
        let min_tokens = self.get_min_tokens(priority);
        let round_trip = self.sent.get_round_trip();
        while self.pacer.get_tokens() >= min_tokens {
            let loss =
                if priority == Priority::Bulk { 0.0 } else { self.get_protected_loss(writer.now) };
            let get_parity_count = |data_count| choose_parity_count(data_count, loss, round_trip);
            let queue = &mut self.queues[priority as usize];
            let Some((shard, encoding)) = queue.pop_shard(self.packet_capacity, get_parity_count)
            else {
                return;
            };
            self.write_shard(priority, shard, &encoding, writer);
        }
    }

    fn write_shard(
        &mut self,
        priority: Priority,
        shard: ShardId,
        encoding: &Encoding,
        writer: &mut PacketWriter<impl FnMut(Packet)>,
    ) {
        let frame = encoding.get_frame(priority, shard.message_id, shard.index.into());
        let is_shard = matches!(frame, Frame::Shard { .. });
        if is_shard {
            self.finish_packet(writer);
        }
        self.write_frame(&frame, writer);
        writer.contents.push((priority, shard));
        if is_shard {
            writer.has_shard = true;
            self.finish_packet(writer);
        }
    }

    fn write_frame(&mut self, frame: &Frame, writer: &mut PacketWriter<impl FnMut(Packet)>) {
        if writer.frames.len() + frame.get_encoded_length() > self.packet_capacity {
            self.finish_packet(writer);
        }
        frame.encode(writer.frames);
    }

    /// Emits the packet under construction, several times if it holds small messages.
    fn finish_packet(&mut self, writer: &mut PacketWriter<impl FnMut(Packet)>) {
        if writer.frames.is_empty() {
            return;
        }
        let contents = std::mem::take(&mut writer.contents);
        let round_trip = self.sent.get_round_trip();
        if !contents.is_empty() {
            let probe_delay = (round_trip / 4).clamp(MIN_PROBE_DELAY, IDLE_PING_INTERVAL);
            self.ping_deadline = writer.now + probe_delay;
            self.data_sent_at = writer.now;
        }
        let is_urgent = contents.iter().any(|(priority, _)| *priority != Priority::Bulk);
        if !writer.has_shard && is_urgent {
            self.copy_count = choose_copy_count(self.get_protected_loss(writer.now), round_trip);
            for _ in 1..self.copy_count {
                for (priority, shard) in &contents {
                    self.queues[*priority as usize].record_copy(*shard);
                }
                self.emit_packet(contents.clone(), writer);
            }
        }
        self.emit_packet(contents, writer);
        writer.frames.clear();
        writer.has_shard = false;
    }

    fn emit_packet(
        &mut self,
        contents: PacketContents,
        writer: &mut PacketWriter<impl FnMut(Packet)>,
    ) {
        let bytes = writer.frames.len() + PACKET_OVERHEAD_BYTES;
        self.pacer.spend_tokens(bytes);
        self.sent_bytes += bytes as u64;
        let number = self.sent.insert_packet(SentPacket { sent_at: writer.now, bytes, contents });
        (writer.emit)(Packet { number, frames: writer.frames, has_shard: writer.has_shard });
    }
}

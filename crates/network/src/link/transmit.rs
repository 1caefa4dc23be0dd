//! Decides when a link sends, and packs its messages back to back into packets.
//!
//! A burst holds everything that is queued, so only its last packet is short.

use bytes::{BufMut, Bytes, BytesMut};

use super::limits::KEEPALIVE_INTERVAL;
use super::parity::MAX_RESTORATION_DELAY;
use super::send_queue::SendQueue;
use super::sent_packets::{PacketContents, SentPacket};
use super::wire::{
    FRAGMENT_HEADER_BYTES, Frame, LARGE_PACKET_BYTES, NUMBER_BYTES, PADDING, SYMBOL_HEADER_BYTES,
    encode_symbol_header,
};
use super::{Link, MAX_ACK_DELAY, PACKET_OVERHEAD_BYTES, compute_repetition_delay};
use crate::egress::{Egress, PacketKind, UPDATE_INTERVAL};
use crate::{MILLISECOND, Micros, Priority};

/// A link sends only pings after this long without an ack.
const STALL_TIMEOUT: Micros = 500 * MILLISECOND;
/// While data is in flight and no ack arrives, pings reveal its loss at this interval. They are
/// small, so they also pass a path whose MTU has fallen.
const PROBE_INTERVAL: Micros = MAX_ACK_DELAY + 10 * MILLISECOND;
/// An idle link pings too, once it has missed a keepalive.
const SILENCE_THRESHOLD: Micros = KEEPALIVE_INTERVAL + PROBE_INTERVAL;
/// Packets are cut from buffers of this size, which saves an allocation for each.
const BUFFER_BYTES: usize = 1 << 16;

/// A finished packet, before encryption.
pub struct Packet {
    pub number: u64,
    /// The low bits of the number, then the frames.
    pub bytes: Bytes,
    /// Whether it takes more than half of the capacity, so that no two such fit in one datagram.
    pub is_large: bool,
}

/// Where the packets of one burst are built, charged and sent.
pub struct PacketWriter<'a, E> {
    pub now: Micros,
    pub egress: &'a mut Egress,
    /// Empty between packets. The links of a thread share it.
    pub buffer: &'a mut BytesMut,
    pub emit: E,
}

impl Link {
    /// Returns when [`Self::write_packets`] should next be called.
    pub fn get_deadline(&self, now: Micros, egress: &Egress) -> Micros {
        let mut send_time = Micros::MAX;
        for priority in self.list_sendable_priorities(now) {
            send_time = send_time
                .min(self.pacer.get_send_time(priority).max(egress.get_send_time(priority)));
        }
        let redundancy_at = (self.parity.get_deadline().min(self.repetitions.get_deadline()))
            .max(egress.get_send_time(Priority::Control));
        let timers = [self.get_ack_deadline(egress), redundancy_at];
        timers.into_iter().fold(send_time.min(self.get_probe_deadline(egress)), Micros::min)
    }

    /// Sends one burst.
    pub fn write_packets(&mut self, writer: &mut PacketWriter<impl FnMut(Packet)>) {
        let now = writer.now;
        self.pacer.refill_tokens(now);
        self.parity.set_tick_interval(writer.egress.get_tick_interval());
        let quantum_bytes =
            writer.egress.begin_turn(self.has_data(Priority::Batch), self.has_data(Priority::Bulk));
        if !self.has_open_message() && self.select_priority(now, writer.egress).is_some() {
            self.probe_timer_start = now;
        }
        let initial_bytes = self.sent_bytes;
        while self.sent_bytes - initial_bytes < quantum_bytes
            && let Some(priority) = self.select_priority(now, writer.egress)
        {
            self.write_data_packet(priority, writer);
            self.write_parity_packet(false, writer);
        }
        if !self.has_data(Priority::Batch) && !self.has_data(Priority::Bulk) {
            writer.egress.end_turn();
        }
        let is_end_of_burst = self.list_sendable_priorities(now).next().is_none();
        while writer.egress.admits_packet(Priority::Control)
            && (self.write_parity_packet(is_end_of_burst, writer) || self.write_repetition(writer))
        {
        }
        let is_probe_due = now >= self.get_probe_deadline(writer.egress);
        if is_probe_due || now >= self.get_ack_deadline(writer.egress) {
            self.write_ack_packet(is_probe_due, writer);
        }
    }

    fn has_data(&self, priority: Priority) -> bool {
        self.queues[priority as usize].has_sendable_fragment()
    }

    /// A keepalive is an ack that nothing requested. Those of all links share a wake-up.
    fn get_ack_deadline(&self, egress: &Egress) -> Micros {
        let keepalive_at = self.sent_at - self.sent_at % UPDATE_INTERVAL + KEEPALIVE_INTERVAL;
        self.received.get_ack_deadline(egress.get_tick_interval()).min(keepalive_at)
    }

    fn get_probe_deadline(&self, egress: &Egress) -> Micros {
        let deadline = self.probe_timer_start + PROBE_INTERVAL + 2 * egress.get_tick_interval();
        if self.has_open_message() {
            deadline
        } else {
            deadline.max(self.received_at + SILENCE_THRESHOLD)
        }
    }

    fn has_open_message(&self) -> bool {
        self.queues.iter().any(SendQueue::has_open_message)
    }

    fn list_sendable_priorities(&self, now: Micros) -> impl Iterator<Item = Priority> {
        let is_stalled = now - self.acknowledged_at >= STALL_TIMEOUT;
        Priority::ALL.into_iter().filter(move |priority| !is_stalled && self.has_data(*priority))
    }

    /// Returns the most urgent priority that has data and may send it. Behind a backlog that is the
    /// oldest data: a peer that downloads blocks cannot use later batches yet.
    fn select_priority(&self, now: Micros, egress: &Egress) -> Option<Priority> {
        self.list_sendable_priorities(now)
            .filter(|priority| {
                self.pacer.admits_packet(*priority) && egress.admits_packet(*priority)
            })
            .min_by_key(|priority| *priority == Priority::Batch && egress.has_backlog())
    }

    /// Returns the length of a full source symbol, if a packet of `priority` gets parity. Bulk
    /// data is not urgent, and parity would lengthen a backlog.
    fn get_symbol_bytes(&self, now: Micros, priority: Priority) -> Option<usize> {
        let space = self.packet_capacity - NUMBER_BYTES - SYMBOL_HEADER_BYTES;
        let symbol_bytes = self.parity.get_symbol_bytes(space)?;
        let max_queue_delay = MAX_RESTORATION_DELAY.max(self.sent.get_round_trip() / 4);
        let is_backlogged = self.queues[priority as usize].get_queue_delay(now) > max_queue_delay;
        (priority != Priority::Bulk && !is_backlogged).then_some(symbol_bytes)
    }

    fn write_data_packet(
        &mut self,
        first_priority: Priority,
        writer: &mut PacketWriter<impl FnMut(Packet)>,
    ) {
        const SYMBOL_OFFSET: usize = NUMBER_BYTES + SYMBOL_HEADER_BYTES;
        let now = writer.now;
        let symbol_bytes = self
            .get_symbol_bytes(now, first_priority)
            .filter(|_| writer.egress.has_headroom(self.parity.is_preventive()));
        let capacity = symbol_bytes.map_or(self.packet_capacity, |bytes| SYMBOL_OFFSET + bytes);
        self.begin_packet(writer.buffer);
        if symbol_bytes.is_some() {
            encode_symbol_header(0, writer.buffer);
        }
        self.write_ack(now, writer.buffer);
        let fragments_start = writer.buffer.len();
        let mut draft = PacketDraft::new(PacketKind::Short);
        draft.is_protected = symbol_bytes.is_some();
        while let Some(priority) = self.select_priority(now, writer.egress) {
            let queue = &mut self.queues[priority as usize];
            let Some((span, fragment)) = queue.pop_fragment(capacity - writer.buffer.len()) else {
                break;
            };
            draft.message_bytes[priority as usize] += fragment.bytes.len();
            draft.contents.push((priority, span));
            Frame::Fragment(priority, fragment).encode(writer.buffer);
        }
        let fragments = fragments_start..writer.buffer.len();
        if capacity - writer.buffer.len() <= FRAGMENT_HEADER_BYTES {
            // One segmented send needs packets of equal length.
            writer.buffer.resize(capacity, PADDING);
            draft.kind = PacketKind::Full;
        }
        let packet = self.finish_packet(draft, writer);
        if symbol_bytes.is_some() {
            self.parity.insert_source(now, packet.number, packet.bytes.slice(SYMBOL_OFFSET..));
        }
        if let Some(delay) = self.get_repetition_delay(now, first_priority, writer.egress) {
            self.repetitions.push_frames(now + delay, packet.bytes.slice(fragments));
        }
        (writer.emit)(packet);
    }

    fn get_repetition_delay(
        &self,
        now: Micros,
        priority: Priority,
        egress: &Egress,
    ) -> Option<Micros> {
        let duration = self.get_outage_duration(now).or(egress.get_outage_duration())?;
        let is_backlogged = self.queues[priority as usize].get_queue_delay(now) > duration;
        let has_headroom = !is_backlogged
            && self.controller.get_rate(now).is_infinite()
            && egress.permits_repetitions();
        compute_repetition_delay(duration, self.sent.get_min_round_trip())
            .filter(|_| self.config.redundancy && priority != Priority::Bulk && has_headroom)
    }

    /// Returns whether any repetition was due.
    fn write_repetition(&mut self, writer: &mut PacketWriter<impl FnMut(Packet)>) -> bool {
        if self.repetitions.get_deadline() > writer.now {
            return false;
        }
        self.begin_packet(writer.buffer);
        self.repetitions.write_frames(writer.now, writer.buffer, self.packet_capacity);
        // One segmented send needs packets of equal length, and the original had an ack too.
        if writer.buffer.len() > self.packet_capacity / 8 * 7 {
            writer.buffer.resize(self.packet_capacity, PADDING);
        }
        let packet = self.finish_packet(PacketDraft::new(PacketKind::Parity), writer);
        (writer.emit)(packet);
        true
    }

    /// Returns whether any parity was due.
    fn write_parity_packet(
        &mut self,
        is_end_of_burst: bool,
        writer: &mut PacketWriter<impl FnMut(Packet)>,
    ) -> bool {
        let number = self.sent.get_next_number();
        let Some((mask, symbol)) = self.parity.take_parity(writer.now, number, is_end_of_burst)
        else {
            return false;
        };
        // The symbol is too long if the path MTU has fallen since its sources were sent.
        if NUMBER_BYTES + SYMBOL_HEADER_BYTES + symbol.len() <= self.packet_capacity {
            self.begin_packet(writer.buffer);
            encode_symbol_header(mask, writer.buffer);
            writer.buffer.put_slice(&symbol);
            let packet = self.finish_packet(PacketDraft::new(PacketKind::Parity), writer);
            (writer.emit)(packet);
        }
        true
    }

    fn write_ack_packet(&mut self, is_probe: bool, writer: &mut PacketWriter<impl FnMut(Packet)>) {
        self.begin_packet(writer.buffer);
        self.write_ack(writer.now, writer.buffer);
        if is_probe {
            Frame::Ping.encode(writer.buffer);
            self.probe_timer_start = writer.now;
        }
        let packet = self.finish_packet(PacketDraft::new(PacketKind::Ack), writer);
        (writer.emit)(packet);
    }

    fn write_ack(&mut self, now: Micros, buffer: &mut BytesMut) {
        if let Some(ack) = self.received.take_ack(now) {
            Frame::Ack(ack).encode(buffer);
        }
    }

    fn begin_packet(&self, buffer: &mut BytesMut) {
        if !buffer.try_reclaim(self.packet_capacity) {
            *buffer = BytesMut::with_capacity(BUFFER_BYTES);
        }
        buffer.put_uint_le(self.sent.get_next_number(), NUMBER_BYTES);
    }

    fn finish_packet<E>(&mut self, draft: PacketDraft, writer: &mut PacketWriter<E>) -> Packet {
        let PacketDraft { kind, message_bytes, is_protected, contents } = draft;
        let (number, bytes) = (self.sent.get_next_number(), writer.buffer.split().freeze());
        let wire_bytes = bytes.len() + PACKET_OVERHEAD_BYTES;
        self.pacer.spend_tokens(wire_bytes);
        self.sent_bytes += wire_bytes as u64;
        self.sent_at = writer.now;
        let is_leading = writer.egress.is_idle();
        let backlog_bytes = writer.egress.record_packet(kind, wire_bytes, message_bytes);
        self.sent.insert_packet(SentPacket {
            sent_at: writer.now,
            bytes: wire_bytes as u32,
            backlog_bytes: (bytes.len() >= LARGE_PACKET_BYTES).then_some(backlog_bytes),
            is_leading,
            is_protected,
            contents,
        });
        Packet { number, is_large: 2 * bytes.len() > self.packet_capacity + 16, bytes }
    }
}

/// What is known about the packet under construction.
struct PacketDraft {
    kind: PacketKind,
    /// By priority.
    message_bytes: [usize; 3],
    is_protected: bool,
    contents: PacketContents,
}

impl PacketDraft {
    fn new(kind: PacketKind) -> Self {
        Self { kind, message_bytes: [0; 3], is_protected: false, contents: PacketContents::new() }
    }
}

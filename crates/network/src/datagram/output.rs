//! Groups packets into segmented sends, and passes them through the emulator.

use super::burst::{Burst, BurstQueue, MAX_BURST_BYTES, Route};
use super::socket::Sockets;
use crate::emulator::{Bottleneck, EmulatedPath};
use crate::{LinkConditions, Micros};

/// Limit on the bytes that the emulator holds for one peer.
const MAX_DELAYED_BYTES: usize = 64 << 20;

/// The emulated path to one peer, and the packets that are on it.
pub struct DelayLine {
    path: EmulatedPath,
    bursts: BurstQueue,
    reordered_packets: BurstQueue,
    /// Includes the packets that the path dropped.
    packet_count: u64,
}

impl DelayLine {
    pub fn new(peer_index: u16) -> Self {
        let path = EmulatedPath::new(peer_index, rand::random());
        let [bursts, reordered_packets] = [MAX_DELAYED_BYTES; 2].map(BurstQueue::new);
        Self { path, bursts, reordered_packets, packet_count: 0 }
    }

    pub fn get_packet_count(&self) -> u64 {
        self.packet_count
    }

    pub fn set_conditions(&mut self, conditions: &LinkConditions) {
        self.path.set_conditions(conditions);
    }

    pub fn get_deadline(&self) -> Micros {
        self.bursts.get_deadline().min(self.reordered_packets.get_deadline())
    }

    pub fn release_packets(&mut self, now: Micros, sockets: &mut Sockets) {
        self.bursts.release_bursts(now, create_sender(sockets));
        self.reordered_packets.release_bursts(now, create_sender(sockets));
    }
}

fn create_sender(sockets: &mut Sockets) -> impl FnMut(Burst) -> bool {
    |burst| {
        sockets.send_burst(burst);
        true
    }
}

/// Sends packets to one peer. The last ones leave when it is dropped.
pub struct PacketOutput<'a> {
    now: Micros,
    sockets: &'a mut Sockets,
    bottleneck: &'a Bottleneck,
    line: &'a mut DelayLine,
    /// The burst under construction. The buffer is shared by all peers, so it stays in cache.
    buffer: &'a mut Vec<u8>,
    route: Option<Route>,
    segment_bytes: usize,
    departure: Micros,
    /// Sampled once, so that all packets of one iteration are released by one wake-up.
    delay: Option<Micros>,
}

impl<'a> PacketOutput<'a> {
    pub fn new(
        now: Micros,
        sockets: &'a mut Sockets,
        bottleneck: &'a Bottleneck,
        line: &'a mut DelayLine,
        buffer: &'a mut Vec<u8>,
    ) -> Self {
        let (route, segment_bytes, departure, delay) = (None, 0, now, None);
        Self { now, sockets, bottleneck, line, buffer, route, segment_bytes, departure, delay }
    }

    /// Sends a packet of `length` bytes, which `write` appends to the buffer that it is given.
    pub fn push_packet(&mut self, route: Route, length: usize, write: impl FnOnce(&mut Vec<u8>)) {
        self.line.packet_count += 1;
        let Some(departure) = self.line.path.admit_packet(self.now, length, self.bottleneck) else {
            return;
        };
        if let Some(extra_delay) = self.line.path.sample_reordering() {
            let mut packet = Vec::with_capacity(length);
            write(&mut packet);
            let due_at = self.get_due_time(departure).saturating_add(extra_delay);
            let burst = Burst { route, packets: &packet, segment_bytes: length };
            let send = create_sender(self.sockets);
            return self.line.reordered_packets.submit_burst(self.now, due_at, burst, send);
        }
        if !self.can_append(route, length) {
            self.flush_burst();
            (self.route, self.segment_bytes) = (Some(route), length);
        }
        self.departure = departure;
        write(self.buffer);
    }

    /// Sends the packets of `burst`, without a copy if they can leave as they are.
    pub fn push_burst(&mut self, burst: Burst) {
        let packets = burst.packets.chunks(burst.segment_bytes);
        if (2..=self.sockets.get_max_segment_count()).contains(&packets.len())
            && self.line.path.admits_every_packet()
        {
            self.line.packet_count += packets.len() as u64;
            self.flush_burst();
            let due_at = self.get_due_time(self.departure);
            return self.line.bursts.submit_burst(
                self.now,
                due_at,
                burst,
                create_sender(self.sockets),
            );
        }
        for packet in packets {
            self.push_packet(burst.route, packet.len(), |buffer| buffer.extend_from_slice(packet));
        }
    }

    fn get_due_time(&mut self, departure: Micros) -> Micros {
        let delay = *self.delay.get_or_insert_with(|| self.line.path.sample_delay());
        departure.saturating_add(delay)
    }

    fn can_append(&self, route: Route, length: usize) -> bool {
        self.route == Some(route)
            && length <= self.segment_bytes
            && self.buffer.len().is_multiple_of(self.segment_bytes)
            && self.buffer.len() + length <= MAX_BURST_BYTES
            && self.buffer.len() < self.segment_bytes * self.sockets.get_max_segment_count()
    }

    /// Ends the current segmented send.
    pub fn flush_burst(&mut self) {
        let Some(route) = self.route.take() else { return };
        let due_at = self.get_due_time(self.departure);
        let burst = Burst { route, packets: self.buffer, segment_bytes: self.segment_bytes };
        self.line.bursts.submit_burst(self.now, due_at, burst, create_sender(self.sockets));
        self.buffer.clear();
    }
}

impl Drop for PacketOutput<'_> {
    fn drop(&mut self) {
        self.flush_burst();
    }
}

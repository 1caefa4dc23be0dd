//! Groups packets into segmented sends, and passes them through the emulator.

use std::collections::VecDeque;

use super::socket::{Route, Socket};
use crate::emulator::{Bottleneck, EmulatedPath};
use crate::{LinkConditions, Micros};

/// The kernel's limit on one segmented send, less headers.
const MAX_BURST_BYTES: usize = 65_000;
/// Limit on the bytes that the emulator holds for one peer.
const MAX_DELAYED_BYTES: usize = 64 << 20;

/// Packets for one system call. All but the last have `segment_bytes`.
struct Burst {
    route: Route,
    packets: Vec<u8>,
    segment_bytes: usize,
    due_at: Micros,
}

/// The emulated path to one peer, and the packets that are on it.
pub struct DelayLine {
    path: EmulatedPath,
    bursts: VecDeque<Burst>,
    bytes: usize,
}

impl DelayLine {
    pub fn new(peer_index: u16) -> Self {
        let path = EmulatedPath::new(peer_index, rand::random());
        Self { path, bursts: VecDeque::new(), bytes: 0 }
    }

    pub fn set_conditions(&mut self, conditions: &LinkConditions) {
        self.path.set_conditions(conditions);
    }

    pub fn get_deadline(&self) -> Micros {
        self.bursts.front().map_or(Micros::MAX, |burst| burst.due_at)
    }

    pub fn release_packets(&mut self, now: Micros, socket: &Socket) {
        while let Some(burst) = self.bursts.pop_front_if(|burst| burst.due_at <= now) {
            self.bytes -= burst.packets.len();
            socket.send_packets(burst.route, &burst.packets, burst.segment_bytes);
        }
    }
}

/// Sends packets to one peer. The last ones leave when it is dropped.
pub struct PacketOutput<'a> {
    now: Micros,
    socket: &'a Socket,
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
        socket: &'a Socket,
        bottleneck: &'a Bottleneck,
        line: &'a mut DelayLine,
        buffer: &'a mut Vec<u8>,
    ) -> Self {
        let (route, segment_bytes, departure, delay) = (None, 0, now, None);
        Self { now, socket, bottleneck, line, buffer, route, segment_bytes, departure, delay }
    }

    /// Sends a packet of `length` bytes, which `write` appends to the buffer that it is given.
    pub fn push_packet(&mut self, route: Route, length: usize, write: impl FnOnce(&mut Vec<u8>)) {
        let Some(departure) = self.line.path.admit_packet(self.now, length, self.bottleneck) else {
            return;
        };
        if !self.can_append(route, length) {
            self.flush_burst();
            (self.route, self.segment_bytes) = (Some(route), length);
        }
        self.departure = departure;
        write(self.buffer);
    }

    fn can_append(&self, route: Route, length: usize) -> bool {
        self.route == Some(route)
            && length <= self.segment_bytes
            && self.buffer.len().is_multiple_of(self.segment_bytes)
            && self.buffer.len() + length <= MAX_BURST_BYTES
            && self.buffer.len() < self.segment_bytes * self.socket.get_max_segment_count()
    }

    fn flush_burst(&mut self) {
        let Some(route) = self.route.take() else { return };
        let delay = *self.delay.get_or_insert_with(|| self.line.path.sample_delay());
        let due_at = self.departure.saturating_add(delay);
        let segment_bytes = self.segment_bytes;
        if due_at <= self.now && self.line.bursts.is_empty() {
            self.socket.send_packets(route, self.buffer, segment_bytes);
        } else if self.line.bytes < MAX_DELAYED_BYTES {
            self.line.bytes += self.buffer.len();
            let packets = self.buffer.clone();
            self.line.bursts.push_back(Burst { route, packets, segment_bytes, due_at });
        }
        self.buffer.clear();
    }
}

impl Drop for PacketOutput<'_> {
    fn drop(&mut self) {
        self.flush_burst();
    }
}

//! Segmented sends, and a bounded queue for those that cannot leave yet.

use std::collections::VecDeque;
use std::net::{IpAddr, SocketAddr};

use crate::Micros;

/// The kernel's limit on one segmented send, less headers.
pub const MAX_BURST_BYTES: usize = 65_000;

/// The addresses of an outgoing packet. A QUIC dialer accepts replies only from the address that
/// it dialed, which on a host with several need not be the kernel's choice.
#[derive(Clone, Copy, PartialEq)]
pub struct Route {
    pub destination: SocketAddr,
    pub source: Option<IpAddr>,
}

impl From<&quinn_proto::Transmit> for Route {
    fn from(transmit: &quinn_proto::Transmit) -> Self {
        Self { destination: transmit.destination, source: transmit.src_ip }
    }
}

/// Packets for one system call. All but the last have `segment_bytes`.
#[derive(Clone, Copy)]
pub struct Burst<'a> {
    pub route: Route,
    pub packets: &'a [u8],
    pub segment_bytes: usize,
}

struct QueuedBurst {
    route: Route,
    packets: Vec<u8>,
    segment_bytes: usize,
    due_at: Micros,
}

/// Passes bursts to a `send` function in order. It returns false for a burst that must wait.
pub struct BurstQueue {
    bursts: VecDeque<QueuedBurst>,
    bytes: usize,
    max_bytes: usize,
}

impl BurstQueue {
    pub fn new(max_bytes: usize) -> Self {
        Self { bursts: VecDeque::new(), bytes: 0, max_bytes }
    }

    /// Returns when the first burst is due.
    pub fn get_deadline(&self) -> Micros {
        self.bursts.front().map_or(Micros::MAX, |burst| burst.due_at)
    }

    /// Sends `burst` if it can leave now, and otherwise queues it. A full queue drops it.
    pub fn submit_burst(
        &mut self,
        now: Micros,
        due_at: Micros,
        burst: Burst,
        send: impl FnOnce(Burst) -> bool,
    ) {
        let is_sent = due_at <= now && self.bursts.is_empty() && send(burst);
        if !is_sent && self.bytes < self.max_bytes {
            let Burst { route, packets, segment_bytes } = burst;
            self.bytes += packets.len();
            let packets = packets.to_vec();
            self.bursts.push_back(QueuedBurst { route, packets, segment_bytes, due_at });
        }
    }

    /// Sends the bursts that are due, up to the first that must wait.
    pub fn release_bursts(&mut self, now: Micros, mut send: impl FnMut(Burst) -> bool) {
        while let Some(sent) = self.bursts.pop_front_if(|queued| {
            let QueuedBurst { route, ref packets, segment_bytes, due_at } = *queued;
            due_at <= now && send(Burst { route, packets, segment_bytes })
        }) {
            self.bytes -= sent.packets.len();
        }
    }
}

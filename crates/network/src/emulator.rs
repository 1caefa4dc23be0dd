//! The link emulator: delays, reorders, drops and rate-limits the packets that this replica sends.

use std::sync::atomic::{AtomicU64, Ordering};

use rand::rngs::SmallRng;
use rand::{RngExt, SeedableRng};
use serde::{Deserialize, Serialize};

use crate::Micros;

/// The length of the bottleneck's queue without `queue_bytes`.
const BOTTLENECK_QUEUE_NS: u64 = 50_000_000;

/// Conditions of the packets that this replica sends to one peer.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct PeerConditions {
    /// One-way delay.
    pub delay_us: u64,
    /// A uniformly random extra delay of up to this much. Packets keep their order.
    pub jitter_us: u64,
    /// Lost packets, in parts per million.
    pub loss_ppm: u32,
    /// All packets of an interval of this length are lost together. Zero makes losses independent.
    pub loss_burst_us: u64,
    /// Packets that later ones overtake, in parts per million.
    pub reordering_ppm: u32,
    /// The extra delay of those packets.
    pub reordering_delay_us: u64,
    /// Larger UDP payloads are dropped without notice, as in a tunnel.
    pub max_packet_bytes: Option<u16>,
}

/// Emulated conditions of all links of one replica. The default changes nothing.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct LinkConditions {
    /// By replica index. A missing entry means no delay and no loss.
    pub peers: Vec<PeerConditions>,
    /// Limit on what this replica sends to all peers together.
    pub bandwidth_mbit: Option<u32>,
    /// The drop-tail buffer in front of that limit. The default holds 50 ms.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub queue_bytes: Option<u64>,
    /// Drops everything that this replica sends or receives.
    pub isolated: bool,
}

fn compute_duration_ns(bytes: u64, bandwidth_mbit: u32) -> u64 {
    bytes.saturating_mul(8_000) / u64::from(bandwidth_mbit.max(1))
}

/// The drop-tail queue that all links of a replica share under `bandwidth_mbit`.
#[derive(Default)]
pub(crate) struct Bottleneck {
    idle_at_ns: AtomicU64,
}

impl Bottleneck {
    /// Returns when `bytes` leave the queue, or `None` if they would wait over `max_wait_ns`.
    fn enqueue_bytes(
        &self,
        now: Micros,
        bytes: usize,
        bandwidth_mbit: u32,
        max_wait_ns: u64,
    ) -> Option<Micros> {
        let now_ns = now * 1_000;
        let duration_ns = compute_duration_ns(bytes as u64, bandwidth_mbit);
        let get_end = |idle_at_ns: u64| idle_at_ns.max(now_ns) + duration_ns;
        let idle_at_ns = self.idle_at_ns.fetch_update(Ordering::Relaxed, Ordering::Relaxed, |at| {
            (at.saturating_sub(now_ns) <= max_wait_ns).then(|| get_end(at))
        });
        idle_at_ns.ok().map(|at| get_end(at) / 1_000)
    }
}

/// The emulated path to one peer.
pub(crate) struct EmulatedPath {
    peer_index: u16,
    conditions: PeerConditions,
    bandwidth_mbit: Option<u32>,
    queue_bytes: Option<u64>,
    isolated: bool,
    /// The end of the current interval of `loss_burst_us`, and whether its packets are lost.
    loss_interval: (Micros, bool),
    random: SmallRng,
}

impl EmulatedPath {
    pub fn new(peer_index: u16, seed: u64) -> Self {
        Self {
            peer_index,
            conditions: PeerConditions::default(),
            bandwidth_mbit: None,
            queue_bytes: None,
            isolated: false,
            loss_interval: (0, false),
            random: SmallRng::seed_from_u64(seed),
        }
    }

    pub fn set_conditions(&mut self, conditions: &LinkConditions) {
        let peer_conditions = conditions.peers.get(usize::from(self.peer_index));
        self.conditions = peer_conditions.copied().unwrap_or_default();
        self.bandwidth_mbit = conditions.bandwidth_mbit;
        self.queue_bytes = conditions.queue_bytes;
        self.isolated = conditions.isolated;
    }

    /// Returns whether the path at most delays packets.
    pub fn admits_every_packet(&self) -> bool {
        let PeerConditions { loss_ppm, reordering_ppm, max_packet_bytes, .. } = self.conditions;
        !self.isolated
            && self.bandwidth_mbit.is_none()
            && loss_ppm == 0
            && reordering_ppm == 0
            && max_packet_bytes.is_none()
    }

    /// Returns when a packet of `bytes` leaves the bottleneck, or `None` if it is lost.
    pub fn admit_packet(
        &mut self,
        now: Micros,
        bytes: usize,
        bottleneck: &Bottleneck,
    ) -> Option<Micros> {
        if self.isolated || self.conditions.max_packet_bytes.is_some_and(|max| bytes > max.into()) {
            return None;
        }
        let departure = match self.bandwidth_mbit {
            Some(bandwidth_mbit) => {
                let max_wait_ns = (self.queue_bytes).map_or(BOTTLENECK_QUEUE_NS, |bytes| {
                    compute_duration_ns(bytes, bandwidth_mbit)
                });
                bottleneck.enqueue_bytes(now, bytes, bandwidth_mbit, max_wait_ns)?
            }
            None => now,
        };
        let PeerConditions { loss_ppm, loss_burst_us, .. } = self.conditions;
        if loss_burst_us == 0 || now >= self.loss_interval.0 {
            self.loss_interval = (now.saturating_add(loss_burst_us), self.sample_event(loss_ppm));
        }
        (!self.loss_interval.1).then_some(departure)
    }

    /// Returns when `bytes` of a stream, which cannot be dropped, arrive.
    pub fn schedule_stream_data(
        &mut self,
        now: Micros,
        bytes: usize,
        bottleneck: &Bottleneck,
    ) -> Micros {
        let departure = self
            .bandwidth_mbit
            .and_then(|mbit| bottleneck.enqueue_bytes(now, bytes, mbit, u64::MAX));
        departure.unwrap_or(now).saturating_add(self.sample_delay())
    }

    /// Returns the extra delay of the next packet, if later ones are to overtake it.
    pub fn sample_reordering(&mut self) -> Option<Micros> {
        self.sample_event(self.conditions.reordering_ppm)
            .then_some(self.conditions.reordering_delay_us)
    }

    fn sample_event(&mut self, probability_ppm: u32) -> bool {
        probability_ppm > 0 && self.random.random_range(0..1_000_000) < probability_ppm
    }

    /// Samples the delay, including jitter, of packets that are sent together.
    pub fn sample_delay(&mut self) -> Micros {
        let jitter = self.random.random_range(0..=self.conditions.jitter_us);
        self.conditions.delay_us.saturating_add(jitter)
    }
}

//! The links between machines: delay, retransmissions, egress limits and partitions.

use std::collections::BTreeMap;

use rand::RngExt;
use rand_chacha::ChaCha8Rng;
use wulan_replica::{PeerMessage, Urgency};
use wulan_types::{MILLISECOND, Micros, ReplicaId};

use super::plan::Traffic;
use crate::scenario::{Link, Scenario};

/// The expected wait for retransmissions that the real link's redundancy aims at.
const CODED_EXPECTED_WAIT_US: f64 = 10.0;
const SMALL_EXPECTED_WAIT_US: f64 = 200.0;
/// The real link sends a small message in at most this many packets.
const MAX_COPY_COUNT: i32 = 3;
const MIN_RETRANSMISSION_US: Micros = 5 * MILLISECOND;
/// The real link signals congestion at this queueing delay plus a tenth of the round trip.
const CONGESTED_QUEUE_US: Micros = 14 * MILLISECOND;
/// How long the real link reports one signal.
const CONGESTION_SIGNAL_DURATION: Micros = 300 * MILLISECOND;

pub(super) struct Links {
    replica_count: usize,
    /// Indexed by source and then by target.
    links: Vec<Link>,
    bytes_per_us: Option<f64>,
    /// When each replica's egress has sent the bulk data that it holds.
    egress_free_at: Vec<f64>,
    /// For each directed link, until when it reports congestion.
    congested_until: Vec<Micros>,
    /// For each directed link, the classes that are dropped, by disruption index.
    filters: Vec<BTreeMap<usize, Traffic>>,
}

impl Links {
    pub fn new(scenario: &Scenario) -> Self {
        let replica_count = scenario.replicas;
        let mut links = Self {
            replica_count,
            links: Vec::new(),
            bytes_per_us: None,
            egress_free_at: vec![0.0; replica_count],
            congested_until: vec![0; replica_count * replica_count],
            filters: vec![BTreeMap::new(); replica_count * replica_count],
        };
        links.start_phase(scenario, 0);
        // A cap may be below the idle traffic, and the start-up would then never end.
        links.bytes_per_us = None;
        links
    }

    pub fn start_phase(&mut self, scenario: &Scenario, phase_index: usize) {
        let ids = 0..self.replica_count as ReplicaId;
        let list_links = |from| ids.clone().map(move |to| scenario.get_link(phase_index, from, to));
        self.links = ids.clone().flat_map(list_links).collect();
        self.bytes_per_us = scenario.phases[phase_index].bandwidth_mbit.map(|mbit| mbit / 8.0);
    }

    fn get_index(&self, from: ReplicaId, to: ReplicaId) -> usize {
        usize::from(from) * self.replica_count + usize::from(to)
    }

    pub fn get_link(&self, from: ReplicaId, to: ReplicaId) -> Link {
        self.links[self.get_index(from, to)]
    }

    pub fn get_filters_mut(
        &mut self,
        from: ReplicaId,
        to: ReplicaId,
    ) -> &mut BTreeMap<usize, Traffic> {
        let index = self.get_index(from, to);
        &mut self.filters[index]
    }

    /// Returns whether no packet passes from `from` to `to`.
    pub fn is_severed(&self, from: ReplicaId, to: ReplicaId) -> bool {
        let index = self.get_index(from, to);
        self.links[index].loss_fraction >= 1.0
            || self.filters[index].values().any(|&traffic| traffic == Traffic::All)
    }

    /// Returns whether a recent message from `from` to `to` waited in the egress queue.
    pub fn is_congested(&self, now: Micros, from: ReplicaId, to: ReplicaId) -> bool {
        now < self.congested_until[self.get_index(from, to)]
    }

    /// Returns the time that `message` takes, or `None` if it does not arrive.
    pub fn sample_delay(
        &mut self,
        rng: &mut ChaCha8Rng,
        now: Micros,
        (from, to): (ReplicaId, ReplicaId),
        message: &PeerMessage,
    ) -> Option<Micros> {
        let index = self.get_index(from, to);
        let Link { round_trip_us, jitter_us, loss_fraction } = self.links[index];
        if loss_fraction >= 1.0
            || self.filters[index].values().any(|traffic| traffic.contains_message(message))
        {
            return None;
        }
        let is_small = message.get_urgency() == Urgency::Control;
        let mut delay = (round_trip_us + rng.random_range(0..=jitter_us)) / 2;
        if loss_fraction > 0.0 {
            let expected_wait =
                if is_small { SMALL_EXPECTED_WAIT_US } else { CODED_EXPECTED_WAIT_US };
            let residual_loss = (expected_wait / round_trip_us as f64)
                .clamp(loss_fraction.powi(MAX_COPY_COUNT), loss_fraction);
            while rng.random_bool(residual_loss) {
                delay += MIN_RETRANSMISSION_US + round_trip_us + jitter_us;
            }
        }
        if let Some(bytes_per_us) = self.bytes_per_us {
            let transmission_us = borsh::object_length(message).unwrap_or(0) as f64 / bytes_per_us;
            let free_at = &mut self.egress_free_at[usize::from(from)];
            if *free_at > (now + CONGESTED_QUEUE_US + round_trip_us / 10) as f64 {
                self.congested_until[index] = now + CONGESTION_SIGNAL_DURATION;
            }
            *free_at = free_at.max(now as f64) + transmission_us;
            // Small messages use bandwidth, but overtake the queue.
            delay += if is_small { transmission_us } else { *free_at - now as f64 } as Micros;
        }
        Some(delay)
    }
}

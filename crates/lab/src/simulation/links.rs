//! The links between machines: delay, retransmissions, egress limits and partitions.

mod buffer;

use std::collections::BTreeMap;
use std::rc::{Rc, Weak};
use std::sync::LazyLock;

use rand::rngs::Xoshiro256PlusPlus;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use wulan_network::compute_repetition_delay;
use wulan_replica::{PeerMessage, Priority};
use wulan_types::{MILLISECOND, Micros, ReplicaId, SECOND};

use self::buffer::UplinkBuffer;
use super::hardware::Hardware;
use super::plan::Plan;
use super::rate_control::{Path, RateControl};
use super::traffic::Traffic;
use crate::scenario::{Link, Scenario};

/// The expected wait for retransmissions that the real link's redundancy aims at.
const CODED_EXPECTED_WAIT_US: f64 = 10.0;
const SMALL_EXPECTED_WAIT_US: f64 = 200.0;
/// The real link sends a small message in at most this many packets.
const MAX_COPY_COUNT: i32 = 3;
const MIN_RETRANSMISSION_US: Micros = 5 * MILLISECOND;
/// The real link measures an outage from the packets on both sides of it.
const OUTAGE_ESTIMATE_ERROR: Micros = 15 * MILLISECOND;
const MAX_REPEATING_PERMILLE: f64 = 375.0;

/// The share of a packet that a small message takes, since those for one peer are coalesced.
const SMALL_MESSAGE_PACKETS: f64 = 0.5;
/// The packets and bytes of one request at the client port: itself and its receipt.
const TERMINAL_TRAFFIC: (f64, f64) = (2.0, 2_500.0);

/// That of the real links' meters. A shorter window would hold either a whole tick's frame or none.
const METER_TIME_CONSTANT_US: f64 = 200_000.0;
const JITTER_INTERVAL: Micros = 20 * MILLISECOND;
/// Scheduling delays stop growing at this utilisation. The interface's queue then dominates.
const MAX_JITTER_PERMILLE: u16 = 900;

fn create_generator(seed: u64) -> Xoshiro256PlusPlus {
    Xoshiro256PlusPlus::seed_from_u64(seed)
}

/// Samples a Weibull distribution of shape 0.8. Its median is 0.56 and its p99 6 times the mean,
/// about as in the stage traces of real machines.
fn sample_jitter(seed: u64, mean_us: Micros) -> Micros {
    const UNIT_MEAN: f32 = 1.133;
    const QUANTILE_COUNT: usize = 4_096;
    static QUANTILES: LazyLock<[f32; QUANTILE_COUNT]> = LazyLock::new(|| {
        let compute_tail = |index| (index as f32 + 0.5) / QUANTILE_COUNT as f32;
        std::array::from_fn(|index| (-compute_tail(index).ln()).powf(1.25) / UNIT_MEAN)
    });
    if mean_us == 0 {
        return 0;
    }
    let index = create_generator(seed).random::<u32>() as usize % QUANTILE_COUNT;
    (QUANTILES[index] * mean_us as f32) as Micros
}

/// A resource that serves bulk data in order of arrival.
#[derive(Clone, Default)]
struct Bottleneck {
    free_at: f64,
    /// The service time charged since `measured_at`.
    busy_us: f64,
    /// The part of it for small messages.
    control_us: f64,
    measured_at: Micros,
    /// The utilisation before `measured_at`.
    permille: u16,
    /// The moving averages of the utilisation, and of its part for small messages.
    mean_permille: [f64; 2],
}

impl Bottleneck {
    /// Returns the time until the data has passed. Small messages overtake the queue.
    fn charge_service(&mut self, now: Micros, service_us: f64, is_small: bool) -> Micros {
        self.busy_us += service_us;
        self.control_us += if is_small { service_us } else { 0.0 };
        self.free_at = self.free_at.max(now as f64) + service_us;
        if is_small { service_us as Micros } else { self.get_queue_delay(now) }
    }

    fn get_queue_delay(&self, now: Micros) -> Micros {
        (self.free_at - now as f64) as Micros
    }

    /// Returns the recent utilisation, in permille.
    fn measure_utilisation(&mut self, now: Micros) -> u16 {
        let elapsed = (now - std::mem::replace(&mut self.measured_at, now)).max(1) as f64;
        let times_us = [&mut self.busy_us, &mut self.control_us].map(std::mem::take);
        self.permille = (times_us[0] * 1e3 / elapsed) as u16;
        for (mean, time_us) in self.mean_permille.iter_mut().zip(times_us) {
            *mean = (*mean * METER_TIME_CONSTANT_US + time_us * 1e3)
                / (METER_TIME_CONSTANT_US + elapsed);
        }
        self.mean_permille[0] as u16
    }
}

pub(super) struct MessageDelay {
    pub total_us: Micros,
    /// The part of `total_us` in the sender's egress queue.
    pub egress_us: Micros,
}

pub(super) struct Links {
    /// By replica.
    hardware: Vec<Hardware>,
    /// The latest message and its bytes, which are counted once for all its receivers.
    counted_message: (Weak<PeerMessage>, f64),
    replica_count: usize,
    /// Indexed by source and then by target.
    links: Vec<Link>,
    /// By replica. Infinite without a limit.
    bytes_per_us: Vec<f64>,
    /// Each replica's cap on the bytes that it sends.
    egresses: Vec<Bottleneck>,
    /// Empty unless `Hardware::has_rate_control`.
    rate_controls: Vec<RateControl>,
    /// By replica. Without `queue_bytes`, the rate control keeps the buffer from overflowing.
    buffers: Vec<Option<UplinkBuffer>>,
    median_round_trip_us: Micros,
    /// Each replica's limit on the packets that it sends and receives.
    interfaces: Vec<Bottleneck>,
    /// For each directed link, the classes that are dropped, by disruption index.
    filters: Vec<BTreeMap<usize, Traffic>>,
}

impl Links {
    pub fn new(plan: &Plan) -> Self {
        let Plan { scenario, hardware, .. } = plan;
        let replica_count = scenario.replicas;
        let mut links = Self {
            replica_count,
            links: Vec::new(),
            bytes_per_us: Vec::new(),
            hardware: (0..replica_count as ReplicaId).map(|id| plan.get_hardware(id)).collect(),
            counted_message: Default::default(),
            egresses: vec![Bottleneck::default(); replica_count],
            rate_controls: (0..replica_count)
                .filter_map(|_| hardware.has_rate_control.then(RateControl::new))
                .collect(),
            buffers: (0..replica_count).map(|_| None).collect(),
            median_round_trip_us: 0,
            interfaces: vec![Bottleneck::default(); replica_count],
            filters: vec![BTreeMap::new(); replica_count * replica_count],
        };
        links.start_phase(scenario, 0);
        // A cap may be below the idle traffic, and the start-up would then never end.
        links.bytes_per_us.fill(f64::INFINITY);
        links
    }

    pub fn start_phase(&mut self, scenario: &Scenario, phase_index: usize) {
        let ids = 0..self.replica_count as ReplicaId;
        let list_links = |from| ids.clone().map(move |to| scenario.get_link(phase_index, from, to));
        self.links = ids.clone().flat_map(list_links).collect();
        let mut round_trips: Vec<_> = self.links.iter().map(|link| link.round_trip_us).collect();
        self.median_round_trip_us = *round_trips.select_nth_unstable(self.links.len() / 2).1;
        for (id, buffer) in ids.clone().zip(&mut self.buffers) {
            *buffer = scenario.phases[phase_index].get_queue_bytes(id).map(|bytes| {
                let unchanged = buffer.take().filter(|buffer| buffer.has_capacity_of(bytes));
                unchanged.unwrap_or_else(|| UplinkBuffer::new(bytes, self.replica_count))
            });
        }
        let limits = ids.map(|id| scenario.phases[phase_index].get_bandwidth_mbit(id));
        self.bytes_per_us = limits.map(|mbit| mbit.unwrap_or(f64::INFINITY) / 8.0).collect();
        for (egress, limit) in self.egresses.iter_mut().zip(&self.bytes_per_us) {
            if limit.is_infinite() {
                // New messages no longer pass this queue, so the replica must not measure it.
                egress.free_at = 0.0;
            }
        }
    }

    fn get_hardware(&self, replica: ReplicaId) -> &Hardware {
        &self.hardware[usize::from(replica)]
    }

    fn get_hop_delay(&self, from: ReplicaId, to: ReplicaId) -> Micros {
        self.get_hardware(from).hop_delay_us.midpoint(self.get_hardware(to).hop_delay_us)
    }

    fn get_index(&self, from: ReplicaId, to: ReplicaId) -> usize {
        usize::from(from) * self.replica_count + usize::from(to)
    }

    pub fn get_link(&self, from: ReplicaId, to: ReplicaId) -> Link {
        self.links[self.get_index(from, to)]
    }

    /// Returns the round trip that `from` measures. Its error lasts a second.
    pub fn measure_round_trip(&self, now: Micros, from: ReplicaId, to: ReplicaId) -> Micros {
        let Link { round_trip_us, jitter_us, .. } = self.get_link(from, to);
        if from == to {
            return 0;
        }
        let seed = (now / SECOND) << 16 | self.get_index(from, to) as u64;
        let error_us = sample_jitter(seed, self.get_hardware(from).round_trip_noise_us);
        round_trip_us + jitter_us / 2 + 2 * self.get_hop_delay(from, to) + error_us
    }

    /// Returns the delay that `host` adds at `now`. All its messages share it, as after a pause.
    pub fn sample_host_delay(&self, now: Micros, host: ReplicaId) -> Micros {
        let permille = self.interfaces[usize::from(host)].permille.min(MAX_JITTER_PERMILLE);
        let seed = (now / JITTER_INTERVAL) << 16 | 1 << 15 | u64::from(host);
        sample_jitter(
            seed,
            self.get_hardware(host).jitter_us * 1_000 / Micros::from(1_000 - permille),
        )
    }

    /// Returns the one-way delay between a terminal of `bank` and `replica`.
    pub fn sample_terminal_delay(
        &self,
        now: Micros,
        bank: ReplicaId,
        replica: ReplicaId,
    ) -> Micros {
        // The terminal's machine is as busy as the replica's, at independent times.
        let host_delays = [now, !now].map(|time| self.sample_host_delay(time, replica));
        self.get_link(bank, replica).round_trip_us / 2
            + self.get_hop_delay(bank, replica)
            + host_delays.iter().sum::<Micros>()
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

    /// Returns the recent utilisation of the tighter limit, and the queueing delay.
    pub fn measure_egress(&mut self, now: Micros, replica: ReplicaId) -> (u16, Micros) {
        let index = usize::from(replica);
        let (egress, interface) = (&mut self.egresses[index], &mut self.interfaces[index]);
        (
            egress.measure_utilisation(now).max(interface.measure_utilisation(now)),
            egress.get_queue_delay(now).max(interface.get_queue_delay(now)),
        )
    }

    /// Returns the share of small messages in the uplink's capacity, at its latest measurement.
    pub fn get_control_permille(&self, replica: ReplicaId) -> u16 {
        self.egresses[usize::from(replica)].mean_permille[1] as u16
    }

    /// Returns the bytes per second of the uplink, if it has a limit.
    pub fn get_bandwidth(&self, replica: ReplicaId) -> Option<std::num::NonZeroU64> {
        let bytes_per_s = self.bytes_per_us[usize::from(replica)] * 1e6;
        std::num::NonZeroU64::new(bytes_per_s as u64).filter(|_| bytes_per_s.is_finite())
    }

    /// Charges one request of a terminal and its receipt, and returns the delay that it adds.
    pub fn charge_terminal(&mut self, now: Micros, replica: ReplicaId) -> Micros {
        let (packet_count, byte_count) = TERMINAL_TRAFFIC;
        let hardware = self.get_hardware(replica);
        let service_us =
            hardware.compute_packet_time(packet_count, byte_count) * hardware.request_weight;
        let interface = &mut self.interfaces[usize::from(replica)];
        interface.charge_service(now, service_us, false)
    }

    /// Returns whether the real links would send each message twice. The second is not charged.
    fn has_spare_capacity(&self, replica: ReplicaId) -> bool {
        let limits = [&self.egresses, &self.interfaces];
        limits.iter().all(|all| all[usize::from(replica)].mean_permille[0] < MAX_REPEATING_PERMILLE)
    }

    pub fn clear_egress_queue(&mut self, replica: ReplicaId) {
        self.egresses[usize::from(replica)].free_at = 0.0;
    }

    /// Returns the time that `message` takes, or `None` if it does not arrive.
    pub fn sample_delay(
        &mut self,
        rng: &mut ChaCha8Rng,
        now: Micros,
        (from, to): (ReplicaId, ReplicaId),
        message: &Rc<PeerMessage>,
    ) -> Option<MessageDelay> {
        let index = self.get_index(from, to);
        let Link { round_trip_us, delay_us, jitter_us, loss_fraction, loss_burst_us } =
            self.links[index];
        if loss_fraction >= 1.0
            || self.filters[index].values().any(|traffic| traffic.contains_message(message))
        {
            return None;
        }
        let is_small = message.get_priority() == Priority::Control;
        let mut delay =
            delay_us + rng.random_range(0..=jitter_us) / 2 + self.get_hop_delay(from, to);
        delay += self.sample_host_delay(now, from);
        delay += self.sample_host_delay(now + delay, to);
        let retransmission_us = MIN_RETRANSMISSION_US + round_trip_us + jitter_us;
        if loss_burst_us > 0 {
            // A burst also takes a message's parity, but not its repetition.
            let is_lost = |sent_at: &Micros| {
                create_generator(!((sent_at / loss_burst_us) << 16 | index as u64))
                    .random_bool(loss_fraction)
            };
            let repetition_us =
                compute_repetition_delay(loss_burst_us + OUTAGE_ESTIMATE_ERROR, round_trip_us)
                    .filter(|_| self.has_spare_capacity(from));
            let attempts = (now..).step_by(retransmission_us as usize);
            let mut attempts = attempts.flat_map(|time| [time, time + repetition_us.unwrap_or(0)]);
            delay += attempts.find(|time| !is_lost(time)).map_or(0, |time| time - now);
        } else if loss_fraction > 0.0 {
            let expected_wait =
                if is_small { SMALL_EXPECTED_WAIT_US } else { CODED_EXPECTED_WAIT_US };
            let residual_loss = (expected_wait / round_trip_us as f64)
                .clamp(loss_fraction.powi(MAX_COPY_COUNT), loss_fraction);
            while rng.random_bool(residual_loss) {
                delay += retransmission_us;
            }
        }
        let bytes_per_us = self.bytes_per_us[usize::from(from)];
        let has_packet_limit = |end| self.get_hardware(end).packets_per_s.is_some();
        if bytes_per_us.is_infinite() && !has_packet_limit(from) && !has_packet_limit(to) {
            return Some(MessageDelay { total_us: delay, egress_us: 0 });
        }
        if self.counted_message.0.as_ptr() != Rc::as_ptr(message) {
            self.counted_message =
                (Rc::downgrade(message), self.get_hardware(from).count_bytes(message));
        }
        let byte_count = self.counted_message.1;
        let egress = &mut self.egresses[usize::from(from)];
        let path = Path { bytes_per_us, round_trip_us: self.median_round_trip_us };
        let bytes_per_us = (self.rate_controls.get_mut(usize::from(from)))
            .map_or(path.bytes_per_us, |control| control.send_bytes(now, byte_count, path));
        let mut egress_delay = Some(bytes_per_us)
            .filter(|rate| rate.is_finite())
            .map_or(0, |rate| egress.charge_service(now, byte_count / rate, is_small));
        if let Some(buffer) = &mut self.buffers[usize::from(from)]
            && path.bytes_per_us.is_finite()
        {
            let (wait, is_lost) = buffer.send_message(now, usize::from(to), byte_count, path);
            egress_delay = if is_small { egress_delay } else { egress_delay.max(wait) };
            delay += if is_lost { retransmission_us } else { 0 };
        }
        let least_count = if is_small { SMALL_MESSAGE_PACKETS } else { 1.0 };
        let packet_count =
            (byte_count / self.get_hardware(from).packet_bytes as f64).max(least_count);
        let [send_delay, receive_delay] = [from, to].map(|end| {
            let service_us = self.get_hardware(end).compute_packet_time(packet_count, byte_count);
            self.interfaces[usize::from(end)].charge_service(now, service_us, is_small)
        });
        let total_us = delay + egress_delay.max(send_delay).max(receive_delay);
        Some(MessageDelay { total_us, egress_us: egress_delay })
    }
}

//! Runs one sender's links over the emulator, in virtual time.

use std::collections::VecDeque;
use std::ops::Range;

use bytes::{Bytes, BytesMut};

use crate::egress::{Egress, UPDATE_INTERVAL};
use crate::emulator::{Bottleneck, EmulatedPath};
use crate::link::{Link, LinkConfig, Packet, PacketWriter};
use crate::{
    EgressStatistics, LinkConditions, LinkStatistics, MILLISECOND, Micros, NetworkOptions,
    PeerConditions, Priority,
};

pub const CONFIG: LinkConfig = LinkConfig {
    queue_bytes: 32 << 20,
    max_rate: 125e6,
    redundancy: true,
    preventive_redundancy: false,
};
pub const PACKET_CAPACITY: usize = 1_423;
const STEP: Micros = 250;
const VOTE_INTERVAL: Micros = 2_500;
const VOTE_BYTES: usize = 200;
const BATCH_INTERVAL: Micros = 10 * MILLISECOND;

fn create_egress(link_count: usize) -> Egress {
    let mut egress = Egress::new(&NetworkOptions::default(), Default::default());
    egress.set_fault_count(link_count / 3);
    egress
}

/// Returns the packets of one burst of `link`, behind an egress of its own.
pub fn write_packets(link: &mut Link, now: Micros) -> Vec<Packet> {
    let (mut egress, mut packets) = (create_egress(1), Vec::new());
    let (egress, buffer, emit) = (&mut egress, &mut BytesMut::new(), |packet| packets.push(packet));
    link.write_packets(&mut PacketWriter { now, egress, buffer, emit });
    packets
}

/// One end of a link, and the packets that it has sent.
struct End {
    link: Link,
    path: EmulatedPath,
    /// Replaces the host's bottleneck.
    own_bottleneck: Option<Bottleneck>,
    /// The packets that keep their order, and the reordered ones.
    in_flight: [VecDeque<(Micros, Bytes)>; 2],
}

impl End {
    fn deliver_packets(&mut self, now: Micros, to: &mut Link, mut deliver: impl FnMut(Bytes)) {
        while let Some((_, packet)) =
            self.in_flight.iter_mut().find_map(|queue| queue.pop_front_if(|next| next.0 <= now))
        {
            let (number, frames) = to.split_packet(&packet).unwrap();
            to.handle_packet(now, number, frames, &mut deliver).unwrap();
        }
    }
}

struct Host {
    ends: Vec<End>,
    egress: Egress,
    bottleneck: Bottleneck,
    buffer: BytesMut,
    packet_capacity: usize,
}

impl Host {
    fn new(seeds: Range<u64>, config: LinkConfig) -> Self {
        let create_end = |seed| End {
            link: Link::new(0, config, 5 * MILLISECOND),
            path: EmulatedPath::new(0, seed),
            own_bottleneck: None,
            in_flight: Default::default(),
        };
        let ends: Vec<_> = seeds.map(create_end).collect();
        Self {
            egress: create_egress(ends.len()),
            ends,
            bottleneck: Bottleneck::default(),
            buffer: BytesMut::new(),
            packet_capacity: PACKET_CAPACITY,
        }
    }

    fn write_packets(&mut self, now: Micros) {
        let Self { ends, egress, bottleneck, buffer, packet_capacity } = self;
        for index in egress.begin_round(now, ends.len()) {
            let End { link, path, own_bottleneck, in_flight } = &mut ends[index];
            egress.select_link(index);
            link.check_timeout(now).unwrap();
            if link.get_deadline(now, egress) > now {
                continue;
            }
            let (delay, bottleneck) =
                (path.sample_delay(), own_bottleneck.as_ref().unwrap_or(bottleneck));
            let emit = |Packet { bytes, .. }| {
                assert!(bytes.len() <= *packet_capacity);
                if let Some(departure) = path.admit_packet(now, bytes.len() + 30, bottleneck) {
                    let extra_delay = path.sample_reordering();
                    let due_at = departure + delay + extra_delay.unwrap_or(0);
                    in_flight[usize::from(extra_delay.is_some())].push_back((due_at, bytes));
                }
            };
            link.set_packet_capacity(*packet_capacity);
            link.write_packets(&mut PacketWriter { now, egress, buffer, emit });
        }
        egress.record_idle_time(STEP);
        if now.is_multiple_of(UPDATE_INTERVAL) {
            egress.update_rates(now, ends.iter_mut().map(|end| &mut end.link));
        }
    }
}

pub struct Delivery {
    pub sent_at: Micros,
    pub delivered_at: Micros,
    pub bytes: usize,
    pub link_index: usize,
}

pub struct Simulation {
    now: Micros,
    pub batch_bytes: usize,
    pub batch_interval: Micros,
    /// The share of packets that [`Self::set_conditions`] delays by 10 ms more.
    pub reordering_percent: u32,
    /// The `loss_burst_us` and the `queue_bytes` of [`Self::set_conditions`].
    pub loss_burst_us: Micros,
    pub queue_bytes: Option<u64>,
    /// How many of the first links get no batches.
    pub declining_count: usize,
    tick_interval: Micros,
    /// The messages that wait for the end of the tick.
    frame: Vec<(Range<usize>, Priority, Bytes)>,
    pub deliveries: Vec<Delivery>,
    sender: Host,
    receivers: Vec<Host>,
}

impl Simulation {
    pub fn new(link_count: u64, batch_bytes: usize, config: LinkConfig) -> Self {
        let create_receiver = |seed| Host::new(seed..seed + 1, config);
        Self {
            now: 0,
            batch_bytes,
            batch_interval: BATCH_INTERVAL,
            reordering_percent: 0,
            loss_burst_us: 0,
            queue_bytes: None,
            declining_count: 0,
            tick_interval: 0,
            frame: Vec::new(),
            deliveries: Vec::new(),
            sender: Host::new(0..link_count, config),
            receivers: (link_count..2 * link_count).map(create_receiver).collect(),
        }
    }

    /// Sets the conditions of both directions. Only the sender's bandwidth is limited.
    pub fn set_conditions(&mut self, round_trip_ms: u64, loss_percent: u32, mbit: Option<u32>) {
        self.set_path(round_trip_ms, loss_percent * 10_000, mbit);
    }

    /// Like [`Self::set_conditions`], for less than 1% of loss.
    pub fn set_path(&mut self, round_trip_ms: u64, loss_ppm: u32, mbit: Option<u32>) {
        let peers = vec![PeerConditions {
            delay_us: round_trip_ms * 500,
            jitter_us: round_trip_ms * 25,
            loss_ppm,
            loss_burst_us: self.loss_burst_us,
            reordering_ppm: self.reordering_percent * 10_000,
            reordering_delay_us: 10 * MILLISECOND,
            ..PeerConditions::default()
        }];
        let conditions =
            LinkConditions { peers, queue_bytes: self.queue_bytes, ..Default::default() };
        for (sender, receiver) in self.sender.ends.iter_mut().zip(&mut self.receivers) {
            sender
                .path
                .set_conditions(&LinkConditions { bandwidth_mbit: mbit, ..conditions.clone() });
            receiver.ends[0].path.set_conditions(&conditions);
        }
    }

    /// Changes the size of the sender's packets. Larger ones that are in flight still arrive.
    pub fn set_packet_capacity(&mut self, packet_capacity: usize) {
        self.sender.packet_capacity = packet_capacity;
    }

    /// Gives each of the first `count` links a bottleneck of `mbit` and no delay.
    pub fn set_slow_peers(&mut self, count: usize, mbit: u32) {
        let conditions = LinkConditions { bandwidth_mbit: Some(mbit), ..Default::default() };
        for end in &mut self.sender.ends[..count] {
            end.own_bottleneck = Some(Bottleneck::default());
            end.path.set_conditions(&conditions);
        }
    }

    pub fn broadcast_message(&mut self, priority: Priority, length: usize) {
        let first_index = if priority == Priority::Batch { self.declining_count } else { 0 };
        self.send_message(first_index..self.receivers.len(), priority, length);
    }

    pub fn send_message(&mut self, link_indexes: Range<usize>, priority: Priority, length: usize) {
        let message = self.now.to_le_bytes().into_iter().cycle().take(length).collect();
        self.frame.push((link_indexes, priority, message));
    }

    pub fn set_tick_interval(&mut self, interval: Micros) {
        self.tick_interval = interval;
        self.sender.egress.set_tick_interval(interval);
    }

    /// Broadcasts votes and batches for `duration`, and returns that period.
    pub fn run_traffic(&mut self, duration: Micros) -> Range<Micros> {
        let period = self.now..self.now + duration;
        while self.now < period.end {
            if self.now.is_multiple_of(VOTE_INTERVAL) {
                self.broadcast_message(Priority::Control, VOTE_BYTES);
            }
            if self.now.is_multiple_of(self.batch_interval) {
                self.broadcast_message(Priority::Batch, self.batch_bytes);
            }
            self.run_step();
        }
        period
    }

    pub fn run_without_traffic(&mut self, duration: Micros) {
        (0..duration / STEP).for_each(|_| self.run_step());
    }

    /// Returns the delay of the votes, or else the batches, that were sent in `period`.
    pub fn get_delay_quantile(
        &self,
        priority: Priority,
        period: &Range<Micros>,
        quantile: f64,
    ) -> Micros {
        let (bytes, interval) = match priority {
            Priority::Control => (VOTE_BYTES, VOTE_INTERVAL),
            _ => (self.batch_bytes, self.batch_interval),
        };
        let selected =
            self.deliveries.iter().filter(|d| d.bytes == bytes && period.contains(&d.sent_at));
        let mut delays: Vec<_> = selected.map(|d| d.delivered_at - d.sent_at).collect();
        delays.sort_unstable();
        let expected_count = self.receivers.len() as u64 * (period.end - period.start) / interval;
        assert!(delays.len() as u64 <= expected_count, "a message was delivered twice");
        let index = ((expected_count - 1) as f64 * quantile) as usize;
        delays.get(index).copied().unwrap_or(Micros::MAX)
    }

    /// Returns the rate at which message bytes were delivered in `period`.
    pub fn get_goodput_mbit(&self, period: &Range<Micros>) -> f64 {
        let selected = self.deliveries.iter().filter(|d| period.contains(&d.delivered_at));
        selected.map(|d| d.bytes as f64 * 8.0).sum::<f64>() / (period.end - period.start) as f64
    }

    /// Returns the sum of one statistic over the sender's links.
    pub fn sum_statistic(&self, select: fn(LinkStatistics) -> u64) -> u64 {
        self.sender.ends.iter().map(|end| select(end.link.get_statistics(self.now))).sum()
    }

    pub fn get_egress_statistics(&self) -> EgressStatistics {
        self.sender.egress.get_statistics()
    }

    fn run_step(&mut self) {
        let now = self.now;
        if now.is_multiple_of(self.tick_interval.max(1)) {
            for (link_indexes, priority, message) in self.frame.drain(..) {
                for end in &mut self.sender.ends[link_indexes] {
                    end.link.push_message(now, priority, &message);
                }
            }
        }
        for (link_index, host) in self.receivers.iter_mut().enumerate() {
            let sender = &mut self.sender.ends[link_index];
            let receiver = &mut host.ends[0];
            receiver.deliver_packets(now, &mut sender.link, |_| panic!("unexpected message"));
            sender.deliver_packets(now, &mut receiver.link, |message| {
                let stamp = *message.first_chunk::<8>().unwrap();
                assert!(message[8..] == message[..message.len() - 8], "corrupt message");
                let sent_at = u64::from_le_bytes(stamp);
                self.deliveries.push(Delivery {
                    sent_at,
                    delivered_at: now,
                    bytes: message.len(),
                    link_index,
                });
            });
            host.write_packets(now);
        }
        self.sender.write_packets(now);
        self.now += STEP;
    }
}

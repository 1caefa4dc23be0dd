//! Runs one sender's links over the emulator, in virtual time.

use std::collections::VecDeque;
use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;

use crate::emulator::{Bottleneck, EmulatedPath};
use crate::link::{Link, LinkConfig, Packet, Payload};
use crate::{LinkConditions, LinkStatistics, MILLISECOND, Micros, PeerConditions, Priority};

pub const CONFIG: LinkConfig =
    LinkConfig { queue_bytes: 32 << 20, max_rate: 125e6, redundancy: true };
pub const PACKET_CAPACITY: usize = 1_423;
const TICK: Micros = 250;
const VOTE_INTERVAL: Micros = 2_500;
const VOTE_BYTES: usize = 200;
const BATCH_INTERVAL: Micros = 10 * MILLISECOND;

/// One end of a link, and the packets that it has sent.
struct End {
    link: Link,
    path: EmulatedPath,
    packet_capacity: usize,
    in_flight: VecDeque<(Micros, u64, Vec<u8>)>,
}

impl End {
    fn write_packets(&mut self, now: Micros, bottleneck: &Bottleneck) {
        if self.link.get_deadline(now, 0) > now {
            return;
        }
        let delay = self.path.sample_delay();
        self.link.set_packet_capacity(self.packet_capacity);
        self.link.write_packets(now, &mut Vec::new(), |Packet { number, frames, .. }| {
            assert!(frames.len() <= self.packet_capacity);
            if let Some(departure) = self.path.admit_packet(now, frames.len() + 27, bottleneck) {
                self.in_flight.push_back((departure + delay, number, frames.to_vec()));
            }
        });
    }

    fn deliver_packets(&mut self, now: Micros, to: &mut Link, mut deliver: impl FnMut(Bytes)) {
        while let Some((_, number, frames)) = self.in_flight.pop_front_if(|next| next.0 <= now) {
            to.handle_packet(now, number, &frames, &mut deliver).unwrap();
        }
    }
}

pub struct Delivery {
    pub sent_at: Micros,
    pub delivered_at: Micros,
    pub bytes: usize,
}

pub struct Simulation {
    now: Micros,
    batch_bytes: usize,
    pub deliveries: Vec<Delivery>,
    links: Vec<[End; 2]>,
    bottleneck: Bottleneck,
}

impl Simulation {
    pub fn new(link_count: u64, batch_bytes: usize, config: LinkConfig) -> Self {
        let create_end = |seed| End {
            link: Link::new(0, config, 5 * MILLISECOND),
            path: EmulatedPath::new(0, seed),
            packet_capacity: PACKET_CAPACITY,
            in_flight: VecDeque::new(),
        };
        let links =
            (0..link_count).map(|index| [2 * index, 2 * index + 1].map(create_end)).collect();
        Self {
            now: 0,
            batch_bytes,
            deliveries: Vec::new(),
            links,
            bottleneck: Bottleneck::default(),
        }
    }

    /// Sets the conditions of both directions. Only the sender's bandwidth is limited.
    pub fn set_conditions(&mut self, round_trip_ms: u64, loss_percent: u32, mbit: Option<u32>) {
        let peers = vec![PeerConditions {
            delay_us: round_trip_ms * 500,
            jitter_us: round_trip_ms * 25,
            loss_ppm: loss_percent * 10_000,
            max_packet_bytes: None,
        }];
        let conditions = LinkConditions { peers, bandwidth_mbit: None, isolated: false };
        for [sender, receiver] in &mut self.links {
            sender
                .path
                .set_conditions(&LinkConditions { bandwidth_mbit: mbit, ..conditions.clone() });
            receiver.path.set_conditions(&conditions);
        }
    }

    /// Changes the size of the sender's packets. Larger ones that are in flight still arrive.
    pub fn set_packet_capacity(&mut self, packet_capacity: usize) {
        self.links.iter_mut().for_each(|[sender, _]| sender.packet_capacity = packet_capacity);
    }

    pub fn broadcast_message(&mut self, priority: Priority, length: usize) {
        let message = self.now.to_le_bytes().into_iter().cycle().take(length).collect();
        let payload = Arc::new(Payload::new(message));
        self.links.iter_mut().for_each(|[sender, _]| sender.link.push_message(priority, &payload));
    }

    /// Broadcasts votes and batches for `duration`, and returns that period.
    pub fn run_traffic(&mut self, duration: Micros) -> Range<Micros> {
        let period = self.now..self.now + duration;
        while self.now < period.end {
            if self.now.is_multiple_of(VOTE_INTERVAL) {
                self.broadcast_message(Priority::Control, VOTE_BYTES);
            }
            if self.now.is_multiple_of(BATCH_INTERVAL) {
                self.broadcast_message(Priority::Batch, self.batch_bytes);
            }
            self.run_tick();
        }
        period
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
            _ => (self.batch_bytes, BATCH_INTERVAL),
        };
        let selected =
            self.deliveries.iter().filter(|d| d.bytes == bytes && period.contains(&d.sent_at));
        let mut delays: Vec<_> = selected.map(|d| d.delivered_at - d.sent_at).collect();
        delays.sort_unstable();
        let expected_count = self.links.len() as u64 * (period.end - period.start) / interval;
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
        self.links.iter().map(|[sender, _]| select(sender.link.get_statistics())).sum()
    }

    fn run_tick(&mut self) {
        let now = self.now;
        let first_index = (now / TICK) as usize * 7 / 3;
        for offset in 0..self.links.len() {
            let index = (first_index + offset) % self.links.len();
            let [sender, receiver] = &mut self.links[index];
            receiver.deliver_packets(now, &mut sender.link, |_| panic!("unexpected message"));
            sender.deliver_packets(now, &mut receiver.link, |message| {
                let stamp = *message.first_chunk::<8>().unwrap();
                assert!(message.chunks(8).all(|chunk| stamp.starts_with(chunk)), "corrupt message");
                let sent_at = u64::from_le_bytes(stamp);
                self.deliveries.push(Delivery { sent_at, delivered_at: now, bytes: message.len() });
            });
            sender.write_packets(now, &self.bottleneck);
            receiver.write_packets(now, &self.bottleneck);
            sender.link.check_timeout(now).unwrap();
        }
        self.now += TICK;
    }
}

//! What the links of one thread share, without I/O: the bandwidth of the replica's own interface.
//!
//! Congestion that two thirds of the links see is at that interface. So a third of the peers can
//! neither fake nor hide it, and a slow peer slows only its own link.

mod backlog;
mod burst_limit;
mod fair_queue;
mod feedback;
mod meters;
mod overflow;
mod pacer;
mod rate_control;

use self::backlog::Backlog;
pub use self::backlog::InterfaceCounter;
pub use self::burst_limit::{BurstLimit, EgressState, TailLoss};
use self::fair_queue::FairQueue;
use self::meters::Meters;
pub use self::meters::PacketKind;
pub use self::pacer::{Pacer, advance_schedule};
pub use self::rate_control::{Congestion, RateController};
use crate::link::Link;
use crate::{EgressStatistics, MILLISECOND, Micros, NetworkOptions, Priority, SECOND};
pub use feedback::Feedback;

/// The interval of [`Egress::update_rates`].
pub const UPDATE_INTERVAL: Micros = 20 * MILLISECOND;
/// A standing queue that the links share is congestion above this.
pub const QUEUE_THRESHOLD: Micros = 9 * MILLISECOND;
/// Bytes per second without a bottleneck.
const MAX_RATE: f64 = 12.5e9;
/// The egress is always paced at this multiple of its measured capacity.
const CAPACITY_MARGIN: f64 = 1.05;
/// Until a bottleneck is confirmed, that capacity is raised by this many standard errors.
const CONFIDENCE_FACTOR: f64 = 2.0;
/// Bursts leave at these rates, or at this multiple of the delivery rate if that is more. An
/// interface queue may hold only 1,000 packets, and gives no backpressure if it is a tunnel's.
const BURST_PACKETS_PER_S: f64 = 120_000.0;
const BURST_BYTES_PER_S: f64 = 400e6;
const BURST_GAIN: f64 = 1.5;
/// Bulk data starts at this many bytes per second, and grows by a factor in each interval.
/// It thus fills a queue slowly enough for the rate controller to react before packets are lost.
const INITIAL_BULK_RATE: f64 = 32e6;
const BULK_GROWTH_FACTOR: f64 = 1.02;
/// Bulk data fills the egress up to this utilization, but always gets a share of it.
const MAX_BULK_UTILIZATION: f64 = 0.85;
const MIN_BULK_SHARE: f64 = 0.1;
/// The share of a link with bulk data, where another has 1. A download must outrun the lanes. Ten
/// of 30 peers that download for ever take a tenth from the others.
const DOWNLOAD_WEIGHT: f64 = 4.0 / 3.0;
/// Batches that queue for this long on most links gain little from overtaking bulk data.
const BACKLOG_DELAY: Micros = 100 * MILLISECOND;
const MAX_PROTECTED_UTILIZATION: f64 = 0.75;
/// Any buffer holds this much of a burst.
const MAX_IDLE_BYTES: f64 = 6_000.0;
const LINKS_PER_BURST: f64 = 8.0;

pub struct Egress {
    controller: RateController,
    burst_limit: BurstLimit,
    pacer: Pacer,
    /// Keeps bulk data beyond its fair share from filling the queues of the path.
    bulk_pacer: Pacer,
    fair_queue: FairQueue,
    /// This thread's share of the interface.
    share: f64,
    /// How many peers may be Byzantine.
    fault_count: usize,
    tick_interval: Micros,
    meters: Meters,
    queue_delay: Micros,
    /// That of the links, if a correct peer's is among those with outages.
    outage_duration: Option<Micros>,
    /// The best estimate of this thread's capacity, and an upper bound, in bytes per second.
    capacity: f64,
    max_capacity: f64,
    backlog: Backlog,
    /// Whether the kernel refuses packets. Messages then wait in the links, in order of priority.
    pub is_blocked: bool,
}

impl Egress {
    pub fn new(options: &NetworkOptions, counter: InterfaceCounter) -> Self {
        let share = 1.0 / options.get_thread_count() as f64;
        Self {
            controller: RateController::new(QUEUE_THRESHOLD),
            burst_limit: BurstLimit::default(),
            pacer: Pacer::new(MAX_RATE),
            bulk_pacer: Pacer::new(INITIAL_BULK_RATE),
            fair_queue: FairQueue::default(),
            share,
            fault_count: 0,
            tick_interval: 0,
            meters: Meters::default(),
            queue_delay: 0,
            outage_duration: None,
            capacity: MAX_RATE,
            max_capacity: MAX_RATE,
            backlog: Backlog::new(counter),
            is_blocked: false,
        }
    }

    pub fn set_tick_interval(&mut self, interval: Micros) {
        self.tick_interval = interval;
    }

    /// Sets how many links may misreport their paths.
    pub fn set_fault_count(&mut self, fault_count: usize) {
        self.fault_count = fault_count;
    }

    /// Returns the order in which `link_count` links may each send one burst.
    pub fn begin_round(
        &mut self,
        now: Micros,
        link_count: usize,
    ) -> impl Iterator<Item = usize> + use<> {
        self.pacer.refill_tokens(now);
        self.bulk_pacer.refill_tokens(now);
        let rate = CAPACITY_MARGIN * self.max_capacity / self.get_byte_share();
        self.backlog.drain_bytes(now, rate, BURST_GAIN * self.meters.get_rates().interface_bytes);
        let has_tokens = self.pacer.admits_packet(Priority::Batch);
        let first_index = self.fair_queue.begin_round(link_count, has_tokens);
        (first_index..link_count).chain(0..first_index)
    }

    /// Precedes the burst of the link `link_index`.
    pub fn select_link(&mut self, link_index: usize) {
        self.fair_queue.select_link(link_index);
    }

    /// Begins the selected link's turn, and returns how many bytes it may send. A batch is of no use
    /// until it is complete, so it gets more, unless the links compete for a bottleneck.
    pub fn begin_turn(&mut self, has_batch: bool, has_bulk_data: bool) -> u64 {
        let is_extended =
            has_batch && !self.has_backlog() && self.controller.get_capacity().is_infinite();
        let weight = if has_bulk_data { DOWNLOAD_WEIGHT } else { 1.0 };
        let turn_count = match is_extended {
            _ if self.pacer.has_short_bursts => 1.0,
            true => 2.0,
            false => LINKS_PER_BURST,
        };
        let quantum_bytes = weight * self.pacer.get_burst_bytes() / turn_count;
        if self.pacer.admits_packet(Priority::Batch) {
            self.fair_queue.begin_turn(quantum_bytes);
        }
        quantum_bytes as u64
    }

    /// Ends the turn of a link that has no batch and no bulk data left.
    pub fn end_turn(&mut self) {
        self.fair_queue.discard_deficit();
    }

    /// Returns whether batches alone exceed the capacity.
    pub fn has_backlog(&self) -> bool {
        self.queue_delay > BACKLOG_DELAY
    }

    /// Feeds the acks since the last call to the rate controllers, and sets every limit.
    pub fn update_rates<'a>(&mut self, now: Micros, links: impl Iterator<Item = &'a mut Link>) {
        self.meters.update_rates(now, self.backlog.take_sent_bytes());
        let mut links: Vec<_> = links.collect();
        let round_trip = self.update_controllers(now, &mut links);
        self.update_capacity(&links);
        self.update_outage_duration(now, &mut links);
        let max_rate = self.compute_burst_rate(&links);
        let state = EgressState {
            burst_rate: max_rate.min(CAPACITY_MARGIN * self.max_capacity),
            max_rate,
            delivery_rate: self.controller.get_delivery_rate(),
            queue_delay: self.queue_delay,
            has_standing_queue: self.controller.has_standing_queue(),
            round_trip,
            fault_count: self.fault_count,
        };
        let tail_losses = links.iter_mut().map(|link| &mut link.tail_loss);
        if self.burst_limit.update_rate(now, &state, tail_losses) {
            self.controller.handle_full_buffer(now);
        }
        self.pacer.has_short_bursts = self.burst_limit.get_rate().is_some();
        let rate_limit = state.burst_rate.min(self.burst_limit.get_rate().unwrap_or(MAX_RATE));
        self.pacer.set_rate(now, self.controller.get_rate(now).min(rate_limit));
        self.bulk_pacer
            .set_rate(now, self.compute_spare_rate().max(self.compute_min_bulk_rate(&links)));
    }

    /// Returns the median round trip.
    fn update_controllers(&mut self, now: Micros, links: &mut [&mut Link]) -> Micros {
        let feedbacks: Vec<_> = links.iter_mut().map(|link| link.take_feedback()).collect();
        let low_rank = self.get_rank(links.len(), 3);
        for (link, feedback) in links.iter_mut().zip(&feedbacks) {
            link.update_rates(now, *feedback, self.controller.get_congestion());
        }
        let median_rank = self.get_rank(links.len(), 2);
        let select_feedback = |get_value: fn(&Feedback) -> f64, rank| {
            select_value(feedbacks.iter().map(get_value), rank)
        };
        let common = Feedback {
            delay_us: select_value(links.iter().map(|link| link.get_excess_delay_us()), low_rank),
            loss: select_feedback(|feedback| feedback.loss, low_rank),
            isolated_loss: select_feedback(|feedback| feedback.isolated_loss, low_rank),
            overflowed_at: select_feedback(|feedback| feedback.overflowed_at as f64, low_rank)
                as Micros,
            delivered_bytes: feedbacks.iter().map(|feedback| feedback.delivered_bytes).sum(),
            round_trip: select_feedback(|feedback| feedback.round_trip as f64, median_rank)
                as Micros,
        };
        self.controller.record_feedback(now, common, Congestion::default());
        let queue_delays = links.iter().map(|link| link.get_queue_delay(now) as f64);
        self.queue_delay = select_value(queue_delays, low_rank) as Micros;
        common.round_trip
    }

    fn update_capacity(&mut self, links: &[&mut Link]) {
        let share = self.get_byte_share();
        let select_capacity = |error_count, rank| {
            let durations_us = links.iter().map(|link| link.get_byte_duration_us(error_count));
            share / (select_value(durations_us, rank) / SECOND as f64).max(1.0 / MAX_RATE)
        };
        let estimate = select_capacity(0.0, self.get_rank(links.len(), 2));
        self.capacity = estimate.min(self.controller.get_capacity());
        self.max_capacity = if self.controller.get_capacity().is_finite() {
            estimate
        } else {
            let error_count = CONFIDENCE_FACTOR / (links.len() as f64).sqrt();
            select_capacity(error_count, self.get_rank(links.len(), 3))
        };
    }

    fn update_outage_duration(&mut self, now: Micros, links: &mut [&mut Link]) {
        if self.burst_limit.explains_losses(now) {
            links.iter_mut().for_each(|link| link.forget_outages());
        }
        let mut durations =
            Vec::from_iter(links.iter().filter_map(|link| link.get_outage_duration(now)));
        durations.sort_unstable();
        self.outage_duration =
            (durations.len() > self.fault_count).then(|| durations[durations.len() / 2]);
    }

    /// Returns the duration of the outages that a link must expect before it has seen one itself.
    pub fn get_outage_duration(&self) -> Option<Micros> {
        self.outage_duration
    }

    /// Returns this thread's share of the recent bytes. An idle thread keeps a part of its share.
    fn get_byte_share(&self) -> f64 {
        let rates = self.meters.get_rates();
        ((rates.bytes + 1.0) / (rates.interface_bytes + 1.0)).max(self.share / 2.0)
    }

    /// Returns the rank below which one in `divisor` of the links lie. It is lowered until a
    /// correct peer is at or above it, which matters if this thread serves only some peers.
    fn get_rank(&self, link_count: usize, divisor: usize) -> Option<usize> {
        link_count.checked_sub(self.fault_count + 1).min(Some(link_count / divisor))
    }

    /// Returns the rate at which a burst leaves for a path of unknown capacity.
    fn compute_burst_rate(&self, links: &[&mut Link]) -> f64 {
        let packet_bytes = links.iter().map(|link| link.get_packet_capacity()).max();
        let rate = packet_bytes.map_or(MAX_RATE, |bytes| BURST_PACKETS_PER_S * bytes as f64);
        (self.share * rate.min(BURST_BYTES_PER_S))
            .max(BURST_GAIN * self.controller.get_delivery_rate())
    }

    fn compute_spare_rate(&self) -> f64 {
        let rates = self.meters.get_rates();
        let rate = match self.controller.is_congested() {
            true => self.bulk_pacer.get_rate().min(rates.bulk_bytes / 2.0),
            false => BULK_GROWTH_FACTOR * self.bulk_pacer.get_rate(),
        };
        let other_rate = rates.bytes - rates.bulk_bytes;
        let capacity = self.max_capacity.min(self.controller.get_capacity());
        rate.min((self.share * INITIAL_BULK_RATE).max(2.0 * rates.bulk_bytes))
            .min(MAX_BULK_UTILIZATION * capacity - other_rate)
    }

    /// Returns a rate above the fair share of up to `fault_count` links with bulk data.
    fn compute_min_bulk_rate(&self, links: &[&mut Link]) -> f64 {
        let rates = self.meters.get_rates();
        let [batch_count, bulk_count] = [Priority::Batch, Priority::Bulk]
            .map(|priority| links.iter().filter(|link| link.is_sending(priority)).count());
        let batch_rate = match batch_count {
            0 => 0.0,
            link_count => (rates.bytes - rates.bulk_bytes) / link_count as f64,
        };
        let capacity = self.pacer.get_rate().min(self.controller.get_capacity());
        MIN_BULK_SHARE * capacity.min(INITIAL_BULK_RATE)
            + DOWNLOAD_WEIGHT * bulk_count.min(self.fault_count) as f64 * batch_rate
    }

    /// Returns whether the capacity suffices for the urgent messages and their parity. Preventive
    /// parity also needs spare time of the thread.
    pub fn has_headroom(&self, is_preventive: bool) -> bool {
        let rates = self.meters.get_rates();
        rates.bytes - rates.bulk_bytes - rates.parity_bytes
            < MAX_PROTECTED_UTILIZATION * self.capacity
            && !self.has_backlog()
            && (!is_preventive || self.get_utilization() < MAX_PROTECTED_UTILIZATION)
    }

    /// Returns whether the capacity and the thread's time suffice to send the urgent messages twice.
    pub fn permits_repetitions(&self) -> bool {
        let rates = self.meters.get_rates();
        2.0 * (rates.bytes - rates.bulk_bytes - rates.parity_bytes)
            < MAX_PROTECTED_UTILIZATION * self.capacity.min(self.pacer.get_rate())
            && self.has_headroom(true)
    }

    pub fn admits_packet(&self, priority: Priority) -> bool {
        self.pacer.admits_packet(priority)
            && (priority == Priority::Control
                || (self.fair_queue.has_deficit() && !self.is_blocked))
            && (!self.is_limited_to_spare_rate(priority) || self.bulk_pacer.admits_packet(priority))
    }

    /// Returns when a burst of `priority` should start.
    pub fn get_send_time(&self, priority: Priority) -> Micros {
        let send_time = self.pacer.get_send_time(priority);
        match self.is_limited_to_spare_rate(priority) {
            true => send_time.max(self.bulk_pacer.get_send_time(priority)),
            false => send_time,
        }
    }

    /// Behind a backlog nothing is spare, and the fair queue alone divides the capacity.
    fn is_limited_to_spare_rate(&self, priority: Priority) -> bool {
        priority == Priority::Bulk && !self.has_backlog()
    }

    /// Returns whether the bursts are so short that a late timer would lower the rate.
    pub fn has_short_bursts(&self) -> bool {
        self.pacer.has_short_bursts
    }

    /// Returns the interval at which the links can expect messages to send, or 0.
    pub fn get_tick_interval(&self) -> Micros {
        self.tick_interval
    }

    /// Charges a packet of `bytes`, with `message_bytes` of each priority. Returns the estimated
    /// bytes ahead of it in the interface's queue.
    pub fn record_packet(
        &mut self,
        kind: PacketKind,
        bytes: usize,
        message_bytes: [usize; 3],
    ) -> f32 {
        self.pacer.spend_tokens(bytes);
        if self.is_limited_to_spare_rate(Priority::Bulk) {
            self.bulk_pacer.spend_tokens(message_bytes[Priority::Bulk as usize]);
        }
        let has_tokens = self.pacer.admits_packet(Priority::Batch);
        self.fair_queue.record_packet(bytes, kind == PacketKind::Full, has_tokens);
        self.meters.record_packet(kind, bytes, message_bytes);
        self.backlog.add_packet(bytes as u64) as f32
    }

    /// Returns whether the next packet leaves an interface that is idle or nearly so.
    pub fn is_idle(&self) -> bool {
        self.backlog.get_burst_bytes() < MAX_IDLE_BYTES.min(self.pacer.get_burst_bytes())
    }

    pub fn record_idle_time(&mut self, duration: Micros) {
        self.meters.record_idle_time(duration);
    }

    fn get_utilization(&self) -> f64 {
        let rates = self.meters.get_rates();
        // The time for short packets does not count, because they become fewer under load.
        let busy_share = (1.0 - rates.idle_us / SECOND as f64)
            * ((rates.bytes - rates.short_bytes) / rates.bytes.max(1.0));
        (rates.bytes / self.capacity).max(busy_share).min(1.0)
    }

    pub fn get_statistics(&self) -> EgressStatistics {
        EgressStatistics {
            sent_bytes_per_s: self.meters.get_rates().bytes as u64,
            rate_limit: self.pacer.get_rate() as u64,
            utilization_percent: (100.0 * self.get_utilization()).round() as u8,
            control_permille: (1e3 * self.meters.get_rates().control_bytes / self.capacity) as u16,
            queue_delay_us: self.queue_delay,
            packet_counts: self.meters.get_packet_counts(),
            sockets: Default::default(),
        }
    }
}

/// Returns the value at `rank` in ascending order, or 0 if there is none.
fn select_value(values: impl Iterator<Item = f64>, rank: Option<usize>) -> f64 {
    let mut values: Vec<_> = values.collect();
    values.sort_unstable_by(f64::total_cmp);
    rank.and_then(|rank| values.get(rank).copied()).unwrap_or(0.0)
}

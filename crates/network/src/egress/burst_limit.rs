//! Keeps bursts within a buffer that is too short to show as a delay.
//!
//! Such a buffer drops the tails of bursts, and never a packet that leaves an idle interface. Random
//! loss and outages hit both alike. `journal/bursts-and-outages.md` has the measurements.

use crate::{MILLISECOND, Micros, SECOND};

/// A cut needs this many more expected losses of leading packets than twice the observed ones.
const MIN_EVIDENCE: f64 = 6.0;
/// Bounds how much one link's losses of leading packets can hide.
const MIN_LINK_EVIDENCE: f64 = -3.0;
/// Weight of the past, for each interval.
const DECAY: f64 = 0.996;
/// At this multiple of the delivery rate, the limit adds little delay. Slight overflows take long
/// to prove, so a cut goes that far at once, within the following factors.
const TARGET_GAIN: f64 = 5.0;
const MIN_CUT_FACTOR: f64 = 0.2;
const MAX_CUT_FACTOR: f64 = 0.6;
/// No cut goes below this multiple of the delivery rate.
const MIN_GAIN: f64 = 1.25;
/// The limit is lifted this long after the last cut.
const LIFETIME: Micros = 600 * SECOND;
/// The losses of packets that left before a cut are detected within this time and a round trip.
const DETECTION_TIME: Micros = 60 * MILLISECOND;
/// The growth of the limit in each interval: towards the target, and while batches queue.
const GROWTH_FACTOR: f64 = 1.0002;
const QUEUED_GROWTH_FACTOR: f64 = 1.02;
const MAX_QUEUE_DELAY: Micros = 30 * MILLISECOND;
/// Bytes per second. A burst at this rate is a single packet.
const MIN_RATE: f64 = 250e3;

/// The recent data packets of one link.
#[derive(Default)]
pub struct TailLoss {
    packet_count: f64,
    lost_count: f64,
    /// Those that left an idle interface.
    leading_count: f64,
    leading_lost_count: f64,
}

impl TailLoss {
    pub fn record_packet(&mut self, is_leading: bool, is_lost: bool) {
        self.packet_count += 1.0;
        self.lost_count += f64::from(is_lost);
        self.leading_count += f64::from(is_leading);
        self.leading_lost_count += f64::from(is_leading && is_lost);
    }

    /// Ends an interval. The result is positive if the link's losses spare its leading packets.
    fn close_interval(&mut self) -> f64 {
        let Self { packet_count, lost_count, leading_count, leading_lost_count } = self;
        let expected_count = *lost_count * *leading_count / packet_count.max(1.0);
        let evidence = (expected_count - 2.0 * *leading_lost_count).max(MIN_LINK_EVIDENCE);
        for count in [packet_count, lost_count, leading_count, leading_lost_count] {
            *count *= DECAY;
        }
        evidence
    }
}

/// The state of the egress at the end of an interval.
pub struct EgressState {
    /// The rate of a burst without this limit, in bytes per second.
    pub burst_rate: f64,
    /// The same on a path of unknown capacity.
    pub max_rate: f64,
    pub delivery_rate: f64,
    pub queue_delay: Micros,
    /// Whether the path's buffer is deep and filled, which the rate controller handles.
    pub has_standing_queue: bool,
    pub round_trip: Micros,
    /// How many links may misreport their losses.
    pub fault_count: usize,
}

#[derive(Default)]
pub struct BurstLimit {
    rate: Option<f64>,
    /// Until then, the losses are from before the last cut.
    effective_at: Micros,
}

impl BurstLimit {
    /// Returns the rate at which bursts leave, in bytes per second, once they have overflowed a buffer.
    pub fn get_rate(&self) -> Option<f64> {
        self.rate
    }

    /// Returns whether the losses that are detected now are from the overflows before a cut.
    pub fn explains_losses(&self, now: Micros) -> bool {
        now < self.effective_at
    }

    /// Returns true if bursts overflow the buffer even at about the mean rate, so that the load
    /// exceeds the capacity.
    pub fn update_rate<'a>(
        &mut self,
        now: Micros,
        egress: &EgressState,
        links: impl Iterator<Item = &'a mut TailLoss>,
    ) -> bool {
        let target_rate = TARGET_GAIN * egress.delivery_rate;
        let is_queueing = egress.has_standing_queue || egress.queue_delay > MAX_QUEUE_DELAY;
        let raise_rate = |rate| match is_queueing {
            true => QUEUED_GROWTH_FACTOR * rate,
            false => target_rate.clamp(rate, GROWTH_FACTOR * rate),
        };
        self.rate = (self.rate.map(raise_rate))
            .filter(|rate| *rate < egress.max_rate && now < self.effective_at + LIFETIME);
        if egress.has_standing_queue || self.explains_losses(now) {
            links.for_each(|link| *link = TailLoss::default());
            return false;
        }
        let mut evidence: Vec<_> = links.map(TailLoss::close_interval).collect();
        evidence.sort_unstable_by(f64::total_cmp);
        if evidence.iter().rev().skip(egress.fault_count).sum::<f64>() <= MIN_EVIDENCE {
            return false;
        }
        let old_rate = self.rate.unwrap_or(f64::INFINITY).min(egress.burst_rate);
        let min_rate = (MIN_GAIN * egress.delivery_rate).max(MIN_RATE);
        tracing::debug!(old_rate, min_rate, "bursts overflow a buffer");
        self.rate = Some(
            target_rate.clamp(MIN_CUT_FACTOR * old_rate, MAX_CUT_FACTOR * old_rate).max(min_rate),
        );
        self.effective_at = now + DETECTION_TIME + egress.round_trip;
        old_rate < MIN_GAIN * min_rate
    }
}

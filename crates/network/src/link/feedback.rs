//! Condenses a link's acks into one [`Feedback`] for each interval.

use super::dispersion::Dispersion;
use super::loss::LossEstimator;
use super::outages::{LossRun, OutageEstimator};
use super::sent_packets::{AckSample, SentPacket};
use crate::Micros;
use crate::egress::{Feedback, QUEUE_THRESHOLD};

/// The delay is the least of this many intervals, which hides the queue of a single burst.
const DELAY_INTERVAL_COUNT: usize = 3;
/// A sample of the loss is one interval, or as many as resolve this many packets.
const MIN_SAMPLE_PACKETS: u32 = 12;
const LOSS_WEIGHT: f64 = 0.4;
/// One sample adds at most this to the loss. No ack arrives during an outage, so one of any length
/// is a single sample, while a bottleneck loses packets in every sample.
const MAX_LOSS_STEP: f64 = 0.03;

#[derive(Default)]
pub struct FeedbackCollector {
    /// The transit time of the last sample, and its delay relative to the first.
    transit_time: Option<u32>,
    delay_us: f64,
    /// The least delay of each interval, latest first.
    min_delays_us: [Option<f64>; DELAY_INTERVAL_COUNT],
    /// The packets of the current sample of the loss.
    packet_count: u32,
    lost_count: u32,
    loss: f64,
    delivered_bytes: u64,
    delivered_count: u32,
    /// The greatest recent delay.
    peak_delay_us: f64,
    /// The latest long run of losses of this interval, and when it was detected.
    long_run: Option<(Micros, Option<LossRun>)>,
    overflowed_at: Micros,
    pub outages: OutageEstimator,
    dispersion: Dispersion,
}

impl FeedbackCollector {
    /// `ends_long_run` is the result of [`LossEstimator::record_packet`].
    pub fn record_packet(
        &mut self,
        now: Micros,
        packet: &SentPacket,
        is_lost: bool,
        ends_long_run: bool,
    ) {
        let run = self.outages.record_packet(packet.sent_at, is_lost);
        if ends_long_run {
            self.long_run = Some((now, run.or(self.long_run.and_then(|(_, run)| run))));
        }
        self.packet_count += 1;
        if is_lost {
            self.lost_count += 1;
        } else {
            self.delivered_count += 1;
            self.delivered_bytes += u64::from(packet.bytes);
        }
    }

    /// Records that `count` of the delivered packets were lost and restored from parity.
    fn record_restorations(&mut self, count: u32) {
        self.delivered_bytes -= self.delivered_bytes * u64::from(count)
            / u64::from(self.delivered_count.max(count).max(1));
        self.lost_count = self.packet_count.min(self.lost_count + count);
    }

    pub fn record_sample(&mut self, sample: AckSample) {
        self.record_restorations(sample.restored_count);
        let last_time = self.transit_time.replace(sample.transit_time);
        let change_us = last_time.map_or(0, |time| sample.transit_time.wrapping_sub(time));
        self.delay_us += f64::from(change_us.cast_signed());
        let delay_us = self.delay_us;
        self.peak_delay_us = self.peak_delay_us.max(delay_us);
        if let Some(bytes) = sample.backlog_bytes {
            self.dispersion.record_sample(bytes.into(), delay_us);
        }
        self.min_delays_us[0] = Some(self.min_delays_us[0].unwrap_or(delay_us).min(delay_us));
    }

    pub fn get_dispersion(&self) -> &Dispersion {
        &self.dispersion
    }

    /// `base_delay_us` is the delay without a queue.
    pub fn close_interval(
        &mut self,
        round_trip: Micros,
        base_delay_us: f64,
        loss: &LossEstimator,
    ) -> Feedback {
        let delay_us = self.min_delays_us.into_iter().flatten().fold(self.delay_us, f64::min);
        self.min_delays_us.rotate_right(1);
        self.min_delays_us[0] = None;
        if self.packet_count >= MIN_SAMPLE_PACKETS {
            let ratio = f64::from(self.lost_count) / f64::from(self.packet_count);
            self.loss += (LOSS_WEIGHT * (ratio - self.loss)).min(MAX_LOSS_STEP);
            (self.packet_count, self.lost_count) = (0, 0);
        }
        self.delivered_count = 0;
        let delivered_bytes = std::mem::take(&mut self.delivered_bytes);
        // A full buffer delays the packets that it keeps, and an outage does not.
        let max_delay_us = base_delay_us + (QUEUE_THRESHOLD + round_trip / 20) as f64;
        match self.long_run.take() {
            Some((detected_at, _)) if delay_us > max_delay_us => self.overflowed_at = detected_at,
            Some((detected_at, Some(run))) if self.peak_delay_us <= max_delay_us => {
                self.outages.record_run(detected_at, run);
            }
            _ => {}
        }
        if delivered_bytes > 0 {
            self.peak_delay_us = delay_us.midpoint(self.peak_delay_us);
        }
        self.dispersion.close_interval();
        Feedback {
            delay_us,
            loss: self.loss,
            isolated_loss: loss.get_loss().min(0.5),
            overflowed_at: self.overflowed_at,
            delivered_bytes,
            round_trip,
        }
    }
}

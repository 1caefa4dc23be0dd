//! Condenses a link's acks into one [`Feedback`] for each interval.

use super::dispersion::Dispersion;
use super::loss::LossEstimator;
use super::sent_packets::AckSample;
use crate::Micros;
use crate::egress::Feedback;

/// The delay is the least of this many intervals, which hides the queue of a single burst.
const DELAY_INTERVAL_COUNT: usize = 3;
/// An interval weighs in the loss by its share of this many packets, up to `MAX_LOSS_WEIGHT`.
const LOSS_SAMPLE_COUNT: f64 = 64.0;
const MAX_LOSS_WEIGHT: f64 = 0.4;

#[derive(Default)]
pub struct FeedbackCollector {
    /// The transit time of the last sample, and its delay relative to the first.
    transit_time: Option<u32>,
    delay_us: f64,
    /// The least delay of each interval, latest first.
    min_delays_us: [Option<f64>; DELAY_INTERVAL_COUNT],
    packet_count: u32,
    lost_bytes: u64,
    loss: f64,
    delivered_bytes: u64,
    dispersion: Dispersion,
}

impl FeedbackCollector {
    pub fn record_packet(&mut self, bytes: u32, is_lost: bool) {
        self.packet_count += 1;
        *if is_lost { &mut self.lost_bytes } else { &mut self.delivered_bytes } += u64::from(bytes);
    }

    /// Records that `count` of the delivered packets were lost and restored from parity.
    fn record_restorations(&mut self, count: u32) {
        let bytes = self.delivered_bytes * u64::from(count)
            / u64::from(self.packet_count.max(count).max(1));
        self.delivered_bytes -= bytes;
        self.lost_bytes += bytes;
    }

    pub fn record_sample(&mut self, sample: AckSample) {
        self.record_restorations(sample.restored_count);
        let last_time = self.transit_time.replace(sample.transit_time);
        let change_us = last_time.map_or(0, |time| sample.transit_time.wrapping_sub(time));
        self.delay_us += f64::from(change_us.cast_signed());
        let delay_us = self.delay_us;
        if let Some(bytes) = sample.backlog_bytes {
            self.dispersion.record_sample(bytes.into(), delay_us);
        }
        self.min_delays_us[0] = Some(self.min_delays_us[0].unwrap_or(delay_us).min(delay_us));
    }

    pub fn get_dispersion(&self) -> &Dispersion {
        &self.dispersion
    }

    pub fn close_interval(&mut self, round_trip: Micros, loss: &LossEstimator) -> Feedback {
        let delay_us = self.min_delays_us.into_iter().flatten().fold(self.delay_us, f64::min);
        self.min_delays_us.rotate_right(1);
        self.min_delays_us[0] = None;
        let packet_count = f64::from(std::mem::take(&mut self.packet_count));
        let delivered_bytes = std::mem::take(&mut self.delivered_bytes);
        let lost_bytes = std::mem::take(&mut self.lost_bytes);
        let ratio = lost_bytes as f64 / (lost_bytes + delivered_bytes).max(1) as f64;
        self.loss += (packet_count / LOSS_SAMPLE_COUNT).min(MAX_LOSS_WEIGHT) * (ratio - self.loss);
        self.dispersion.close_interval();
        Feedback {
            delay_us,
            loss: self.loss,
            isolated_loss: loss.get_loss().min(0.5),
            overflowed_at: loss.get_overflow_time(),
            delivered_bytes,
            round_trip,
        }
    }
}

//! Recognises outages: intervals in which the path loses every packet, whatever the rate.

use crate::{MILLISECOND, Micros, SECOND};

/// A full buffer loses packets that leave together. Those of an outage left over at least this time.
const MIN_LOST_DURATION: Micros = 4 * MILLISECOND;
/// A path is expected to have further outages for this long after the last.
const ESTIMATE_LIFETIME: Micros = 20 * SECOND;

/// Consecutive lost packets. The times are those of sending.
#[derive(Clone, Copy)]
pub struct LossRun {
    /// From the first lost packet to the last.
    lost_duration: Micros,
    /// From the delivered packet before the run to the one after it.
    gap: Micros,
}

#[derive(Default)]
pub struct OutageEstimator {
    /// When the latest delivered packet was sent, and the first and the last lost one since.
    delivered_sent_at: Micros,
    lost_times: Option<(Micros, Micros)>,
    duration: Micros,
    expires_at: Micros,
}

impl OutageEstimator {
    /// Records the outcome of a packet, and returns the run that it ends.
    pub fn record_packet(&mut self, sent_at: Micros, is_lost: bool) -> Option<LossRun> {
        // A loss may be detected after the delivery of later packets.
        if sent_at < self.delivered_sent_at {
            return None;
        }
        if is_lost {
            self.lost_times.get_or_insert((sent_at, sent_at)).1 = sent_at;
            return None;
        }
        let gap = sent_at - std::mem::replace(&mut self.delivered_sent_at, sent_at);
        let (first, last) = self.lost_times.take()?;
        Some(LossRun { lost_duration: last.saturating_sub(first), gap })
    }

    /// Records a long `run` beside which no packet was delayed.
    pub fn record_run(&mut self, now: Micros, run: LossRun) {
        if run.lost_duration >= MIN_LOST_DURATION {
            let mean = self.get_duration(now).unwrap_or(run.gap);
            // One long outage must not delay the repetitions for all short ones.
            self.duration = ((3 * mean + run.gap) / 4).min(mean + mean / 8).min(2 * run.gap);
            self.expires_at = now + ESTIMATE_LIFETIME;
        }
    }

    /// Returns a time that a typical outage does not outlast, if the path has had one recently.
    pub fn get_duration(&self, now: Micros) -> Option<Micros> {
        (now < self.expires_at).then_some(self.duration)
    }
}

//! Finds limits that no report measures. Latency that the model misses is taken to be queueing, as
//! far as the load in the log can explain it, and to grow with the square of a replica's work.

use borsh::{BorshDeserialize, BorshSerialize};
use wulan_types::Replication;

use crate::capacity::MAX_WORK_PERCENT;
use crate::policies::Situation;

/// An idle cluster exceeds its prediction by about this much.
const IDLE_ERROR_US: i64 = 10_000;
/// Each this many bytes a second that a replica receives explain at most one microsecond.
const BYTES_PER_S_PER_US: u64 = 333;
/// A measurement under `full` loses one part in this many in each epoch under `partial`.
const DECAY_EPOCHS: i64 = 200;

/// The queueing delay at one amount of work.
#[derive(Debug, Clone, Copy, Default, BorshSerialize, BorshDeserialize)]
pub(super) struct Queueing {
    delay_us: i64,
    work: u64,
}

impl Queueing {
    pub fn from_error(error_us: i64, work: u64) -> Self {
        Self { delay_us: error_us.clamp(0, (work / BYTES_PER_S_PER_US) as i64), work }
    }

    pub fn extrapolate_delay(self, work: u64) -> i64 {
        let work_percent = (100 * work / self.work.max(1)).min(MAX_WORK_PERCENT) as i64;
        self.delay_us * work_percent.pow(2) / 10_000
    }
}

/// Unlike rewards, these measurements outlast a change of conditions.
#[derive(Debug, Clone, Copy, Default, BorshSerialize, BorshDeserialize)]
pub(super) struct LoadError {
    latest: Queueing,
    /// A limit may show in no latency until it is reached.
    latest_under_full: Queueing,
    predicted_us: i64,
}

impl LoadError {
    /// Takes the median reporter's observed and predicted latency.
    pub fn record_epoch(&mut self, situation: &Situation, observed_us: u32, predicted_us: u32) {
        let mode = situation.configuration.replication;
        let work = situation.capacity.get_work(mode);
        let observed_us = i64::from(observed_us) - IDLE_ERROR_US;
        let previous_us = std::mem::replace(&mut self.predicted_us, predicted_us.into());
        let mut error_us = observed_us - self.predicted_us;
        // The reports may be of either network, so they give only a lower bound.
        if !situation.changes.network.is_steady() {
            error_us =
                error_us.min(observed_us - previous_us).max(self.latest.extrapolate_delay(work));
        }
        self.latest = Queueing::from_error(error_us, work);
        // A limit that the reports show needs no memory, and may be lifted at any time.
        if mode == Replication::Full && !situation.capacity.is_saturated() {
            self.latest_under_full = self.latest;
        } else {
            self.latest_under_full.delay_us -= self.latest_under_full.delay_us / DECAY_EPOCHS;
        }
    }

    /// Returns how much larger the error would be under `mode` than under the running mode.
    pub fn estimate_difference(&self, situation: &Situation, mode: Replication) -> i64 {
        let estimate_delay = |mode| {
            let work = situation.capacity.get_work(mode);
            self.latest.extrapolate_delay(work).max(self.latest_under_full.extrapolate_delay(work))
        };
        estimate_delay(mode) - estimate_delay(situation.configuration.replication)
    }
}

//! Finds limits that no report measures. Latency that the model misses is taken to be queueing, as
//! far as the load in the log can explain it, and to grow with the square of a replica's work.

use borsh::{BorshDeserialize, BorshSerialize};
use wulan_types::Replication;

use crate::policies::Situation;

/// An idle cluster exceeds its prediction by about this much.
const IDLE_ERROR_US: i64 = 10_000;
/// Each this many bytes a second that a replica receives explain at most one microsecond.
const BYTES_PER_S_PER_US: u64 = 333;

#[derive(Debug, Clone, Copy, Default, BorshSerialize, BorshDeserialize)]
pub(super) struct LoadError {
    /// The median reporter's latest error. Unlike a reward, it outlasts a change of conditions.
    error_us: i64,
    /// The mode under which it was measured.
    mode: Replication,
    predicted_us: i64,
}

impl LoadError {
    pub fn record_epoch(&mut self, situation: &Situation, observed_us: u32, predicted_us: u32) {
        let mode = situation.configuration.replication;
        let previous_us = std::mem::replace(&mut self.predicted_us, predicted_us.into());
        let mut error_us = i64::from(observed_us) - self.predicted_us;
        // The reports may be of either network, so they give only a lower bound.
        if !situation.changes.network.is_steady() {
            let earlier_error_us = if mode == self.mode { self.error_us } else { 0 };
            error_us = error_us.min(i64::from(observed_us) - previous_us).max(earlier_error_us);
        }
        (self.error_us, self.mode) = (error_us, mode);
    }

    /// Returns how much larger the error would be under `mode` than under the running mode.
    pub fn estimate_difference(&self, situation: &Situation, mode: Replication) -> i64 {
        let scale = |mode| scale_error(situation, self.error_us - IDLE_ERROR_US, self.mode, mode);
        scale(mode) - scale(situation.configuration.replication)
    }
}

/// Returns by how much `error_us`, measured under mode `from`, would grow under mode `to`.
pub(super) fn scale_error(
    situation: &Situation,
    error_us: i64,
    from: Replication,
    to: Replication,
) -> i64 {
    let [from_work, to_work] = [from, to].map(|mode| situation.capacity.get_work(mode));
    let queueing_us = error_us.clamp(0, (from_work / BYTES_PER_S_PER_US) as i64);
    let work_percent = (100 * to_work / from_work.max(1)) as i64;
    queueing_us * work_percent.pow(2) / 10_000 - queueing_us
}

//! Free disk space: when to warn, when to refuse work, and when the log cannot run.

use std::collections::VecDeque;

use wulan_types::{Micros, SECOND};

use crate::StorageConfig;
use crate::file_system::DiskSpace;

const MIN_LOG_BYTES: u64 = 4 << 20;
const MIN_BACKLOG_BYTES: u64 = 32 << 20;
const SAMPLE_INTERVAL: Micros = 60 * SECOND;
/// A trend needs this many samples, since the log and the snapshots grow and shrink in cycles.
const MIN_SAMPLE_COUNT: usize = 10;
/// Six hours, which span several prunings of the longest default segments.
const MAX_SAMPLE_COUNT: usize = 360;
const WARNING_DURATION_S: u64 = 3 * 86_400;
const WARNING_INTERVAL: Micros = 3_600 * SECOND;

#[derive(Debug, Clone, Copy, Default)]
pub(crate) struct SpaceStatus {
    pub free_bytes: u64,
    pub seconds_until_full: Option<u64>,
    pub is_low: bool,
    /// Whether repair, conversion and caches may take space. They stop early, so that they never
    /// make the replica refuse payments.
    pub can_grow: bool,
    pub is_full: bool,
    /// Whether the start found too little space for the log. The disk then counts as full.
    pub is_log_waiting: bool,
    /// How far the segments may trail the log. A snapshot's commit must write that much on a full disk.
    pub max_backlog_bytes: u64,
}

#[derive(Default)]
pub(crate) struct SpaceMonitor {
    pub status: SpaceStatus,
    /// Times and free bytes.
    samples: VecDeque<(Micros, u64)>,
    warned_at: Option<Micros>,
}

impl SpaceMonitor {
    pub fn new(config: &StorageConfig, space: DiskSpace) -> Self {
        let mut monitor = Self::default();
        monitor.status.is_log_waiting = space.free_bytes < get_min_log_bytes(config, space);
        monitor.record_space(config, space);
        monitor
    }

    pub fn record_space(&mut self, config: &StorageConfig, space: DiskSpace) {
        let (status, DiskSpace { free_bytes, total_bytes }) = (&mut self.status, space);
        let reserve_bytes = config.get_reserve_bytes(total_bytes);
        // Less than the reserve suffices, since only running members can advance the watermark.
        status.is_log_waiting &=
            free_bytes < get_min_log_bytes(config, space).max(reserve_bytes / 2);
        let is_disk_full = free_bytes < reserve_bytes || status.is_log_waiting;
        if std::mem::replace(&mut status.is_full, is_disk_full) != is_disk_full {
            tracing::warn!(
                is_disk_full,
                free_bytes,
                reserve_bytes,
                "free disk space crossed the reserve"
            );
        }
        status.free_bytes = free_bytes;
        status.max_backlog_bytes = MIN_BACKLOG_BYTES.max(reserve_bytes / 4);
        status.can_grow = !is_disk_full && free_bytes >= config.get_growth_limit_bytes(total_bytes);
        status.is_low = !status.can_grow
            || free_bytes < reserve_bytes.saturating_add(total_bytes / 10)
            || status.seconds_until_full.is_some_and(|seconds| seconds < WARNING_DURATION_S);
    }

    /// Like [`Self::record_space`], and extrapolates the trend.
    pub fn record_sample(&mut self, config: &StorageConfig, space: DiskSpace, now: Micros) {
        if self.samples.back().is_none_or(|&(time, _)| now.abs_diff(time) >= SAMPLE_INTERVAL) {
            self.samples.retain(|&(time, _)| time < now);
            if self.samples.len() == MAX_SAMPLE_COUNT {
                self.samples.pop_front();
            }
            self.samples.push_back((now, space.free_bytes));
            let (first_time, first_bytes) = self.samples[0];
            let usable_bytes =
                space.free_bytes.saturating_sub(config.get_reserve_bytes(space.total_bytes));
            let seconds = (u128::from(usable_bytes) * u128::from((now - first_time) / SECOND))
                .checked_div(first_bytes.saturating_sub(space.free_bytes).into());
            self.status.seconds_until_full = seconds
                .filter(|_| self.samples.len() >= MIN_SAMPLE_COUNT)
                .and_then(|seconds| seconds.try_into().ok());
        }
        self.record_space(config, space);
        let SpaceStatus { free_bytes, seconds_until_full, is_low, .. } = self.status;
        if is_low && self.warned_at.is_none_or(|time| now.abs_diff(time) >= WARNING_INTERVAL) {
            self.warned_at = Some(now);
            tracing::warn!(
                free_bytes,
                seconds_until_full,
                "disk space is low; enlarge the volume, repair the archives or shorten the retention"
            );
        }
    }
}

fn get_min_log_bytes(config: &StorageConfig, space: DiskSpace) -> u64 {
    config.get_reserve_bytes(space.total_bytes).min(2 * config.log_file_bytes).max(MIN_LOG_BYTES)
}

#[cfg(test)]
mod tests {
    use super::*;

    const TOTAL_BYTES: u64 = 10_000 << 30;

    /// Returns the hours until the first warning and until the disk is full, within 30 days.
    fn simulate_growth(get_used_bytes: impl Fn(u64) -> u64) -> [Option<u64>; 2] {
        let (mut monitor, mut hours) = (SpaceMonitor::default(), [None; 2]);
        for minute in 0..30 * 24 * 60 {
            let free_bytes = TOTAL_BYTES.saturating_sub(get_used_bytes(minute));
            let space = DiskSpace { free_bytes, total_bytes: TOTAL_BYTES };
            monitor.record_sample(&StorageConfig::default(), space, minute * 60 * SECOND);
            for (hour, is_reached) in
                hours.iter_mut().zip([monitor.status.is_low, monitor.status.is_full])
            {
                *hour = hour.or(is_reached.then_some(minute / 60));
            }
        }
        hours
    }

    #[test]
    fn growth_is_reported_three_days_before_the_disk_is_full() {
        assert_eq!(simulate_growth(|minute| minute << 30), [Some(94), Some(166)]);
    }

    #[test]
    fn hourly_pruning_causes_no_warning() {
        assert_eq!(simulate_growth(|minute| (8_000 << 30) + ((minute % 60) << 22)), [None; 2]);
    }
}

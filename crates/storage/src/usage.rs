//! How much disk the history takes, and whether free space is below the reserve.

use std::io;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};

use crate::StorageConfig;
use crate::error::PathContext;
use crate::files::get_file_length;
use crate::layout::{Layout, SegmentId};

pub(crate) struct DiskUsage {
    layout: Layout,
    config: StorageConfig,
    /// The size of the history files and of the segments before the replay segment.
    settled_bytes: AtomicU64,
    /// The size of the segments from the replay segment to `active_segment`.
    live_bytes: AtomicU64,
    active_segment: AtomicU64,
    is_disk_full: AtomicBool,
    /// The disk counts as full meanwhile, whatever the reserve.
    awaits_pruning: AtomicBool,
}

impl DiskUsage {
    pub fn new(layout: Layout, config: StorageConfig, settled_bytes: u64) -> Self {
        Self {
            layout,
            config,
            settled_bytes: settled_bytes.into(),
            live_bytes: AtomicU64::new(0),
            active_segment: AtomicU64::new(0),
            is_disk_full: AtomicBool::new(false),
            awaits_pruning: AtomicBool::new(false),
        }
    }

    pub fn get_settled_bytes(&self) -> u64 {
        self.settled_bytes.load(Relaxed)
    }

    pub fn get_stored_bytes(&self) -> u64 {
        self.get_settled_bytes() + self.live_bytes.load(Relaxed)
    }

    pub fn has_retention(&self) -> bool {
        self.config.retention_bytes.is_some()
    }

    /// Returns the stored bytes beyond `retention_bytes`.
    pub fn count_excess_bytes(&self) -> u64 {
        self.get_stored_bytes().saturating_sub(self.config.retention_bytes.unwrap_or(u64::MAX))
    }

    pub fn is_disk_full(&self) -> bool {
        self.is_disk_full.load(Relaxed)
    }

    pub fn add_settled_bytes(&self, byte_count: u64) {
        self.settled_bytes.fetch_add(byte_count, Relaxed);
    }

    pub fn subtract_settled_bytes(&self, byte_count: u64) {
        self.settled_bytes.update(Relaxed, Relaxed, |bytes| bytes.saturating_sub(byte_count));
    }

    pub fn get_active_segment(&self) -> SegmentId {
        self.active_segment.load(Relaxed)
    }

    pub fn set_active_segment(&self, segment: SegmentId) {
        self.active_segment.store(segment, Relaxed);
    }

    pub fn sum_segment_bytes(&self, segments: impl Iterator<Item = SegmentId>) -> io::Result<u64> {
        segments.map(|segment| get_file_length(&self.layout.get_segment_path(segment))).sum()
    }

    pub fn measure_live_bytes(&self, replay_segment: SegmentId) -> io::Result<()> {
        let segments = replay_segment..=self.active_segment.load(Relaxed);
        self.live_bytes.store(self.sum_segment_bytes(segments)?, Relaxed);
        Ok(())
    }

    pub fn awaits_pruning(&self) -> bool {
        self.awaits_pruning.load(Relaxed)
    }

    pub fn set_awaits_pruning(&self, awaits_pruning: bool) -> io::Result<()> {
        self.awaits_pruning.store(awaits_pruning, Relaxed);
        self.measure_free_space().map(drop)
    }

    /// Returns the free bytes and the size of the reserve.
    pub fn measure_disk(&self) -> io::Result<(u64, u64)> {
        let status = rustix::fs::statvfs(&self.layout.root).with_path(&self.layout.root)?;
        let [free_bytes, disk_bytes] =
            [status.f_bavail, status.f_blocks].map(|count| count.saturating_mul(status.f_frsize));
        Ok((free_bytes, self.config.get_reserve_bytes(disk_bytes)))
    }

    /// Updates [`Self::is_disk_full`], and returns the free bytes beyond the reserve.
    pub fn measure_free_space(&self) -> io::Result<u64> {
        let (free_bytes, reserve_bytes) = self.measure_disk()?;
        let is_disk_full = free_bytes < reserve_bytes || self.awaits_pruning();
        if self.is_disk_full.swap(is_disk_full, Relaxed) != is_disk_full {
            tracing::warn!(
                is_disk_full,
                free_bytes,
                reserve_bytes,
                "free disk space crossed the reserve"
            );
        }
        Ok(if is_disk_full { 0 } else { free_bytes - reserve_bytes })
    }
}

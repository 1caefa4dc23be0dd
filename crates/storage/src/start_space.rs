//! Lets a replica start on a full disk and announce its release before it prunes.
//!
//! A file reserves the space for that start. The replica then stores nothing until it has pruned, so
//! the space does not depend on the load.

use std::fs;
use std::io;
use std::path::PathBuf;

use crate::Storage;
use crate::error::PathContext;
use crate::files::{allow_missing, get_file_length, replace_file, sync_parent};

const START_SPACE_BYTES: u64 = 2 << 20;

impl Storage {
    /// Returns whether the start had no space, and the peers do not permit enough pruning yet.
    pub fn awaits_pruning(&self) -> bool {
        self.usage.awaits_pruning()
    }

    fn get_start_space_path(&self) -> PathBuf {
        self.layout.root.join("start-space")
    }

    fn lacks_space(&self) -> io::Result<bool> {
        let (free_bytes, reserve_bytes) = self.usage.measure_disk()?;
        let log_bytes = reserve_bytes.min(2 * self.config.get_segment_bytes());
        Ok(free_bytes < log_bytes.max(2 * START_SPACE_BYTES))
    }

    fn needs_deferred_pruning(&self) -> io::Result<bool> {
        Ok(self.usage.count_excess_bytes() > 0
            && self.pruner.get_released_height() > self.catalog.get_coverage().oldest_height
            && self.lacks_space()?)
    }

    /// Prunes as far as the stored limit permits, and frees the reserved space if that is too little.
    pub(crate) fn free_start_space(&self) -> io::Result<()> {
        self.pruner.free_disk_space()?;
        if !self.needs_deferred_pruning()? {
            return self.reserve_start_space();
        }
        tracing::warn!("the disk is full; the start waits until the peers permit pruning");
        self.usage.set_awaits_pruning(true)?;
        let path = self.get_start_space_path();
        allow_missing(fs::remove_file(&path)).with_path(&path)?;
        sync_parent(&path)
    }

    /// Prunes one step, and returns whether it did. After the last one, a waiting start goes on.
    pub(crate) fn run_pruner_step(&self) -> io::Result<bool> {
        let has_pruned = self.pruner.prune_oldest()?;
        if self.awaits_pruning() && !has_pruned {
            self.allocator.delete_recycled_segments()?;
            self.usage.set_awaits_pruning(self.needs_deferred_pruning()?)?;
        }
        Ok(has_pruned)
    }

    pub(crate) fn reserve_start_space(&self) -> io::Result<()> {
        let path = self.get_start_space_path();
        if get_file_length(&path)? >= START_SPACE_BYTES
            || self.awaits_pruning()
            || self.usage.measure_disk()?.0 < 2 * START_SPACE_BYTES
        {
            return Ok(());
        }
        // A file system may compress zeros.
        let mut contents = vec![0_u8; START_SPACE_BYTES as usize];
        rand::fill(&mut contents[..]);
        replace_file(&path, &contents)
    }
}

//! Lets a replica start on a full disk and announce its release before it prunes.
//!
//! The log opens only after the pruning, so such a start needs no free byte. It only overwrites the
//! manifest. A file reserves the space that this takes on a copy-on-write file system.

use std::fs;
use std::io;
use std::path::PathBuf;
use std::sync::mpsc::{Receiver, RecvTimeoutError};
use std::time::Duration;

use crate::Storage;
use crate::error::PathContext;
use crate::files::{allow_missing, get_file_length, replace_file, sync_parent};

const START_SPACE_BYTES: u64 = 2 << 20;
const MIN_FREE_BYTES: u64 = 2 * START_SPACE_BYTES;
const POLL_INTERVAL: Duration = Duration::from_millis(500);

pub(crate) fn log_pruning_error(error: io::Error) {
    tracing::error!(%error, "cannot prune; the history is kept");
}

impl Storage {
    /// Returns whether the start had no space, and cannot prune enough yet.
    pub fn awaits_pruning(&self) -> bool {
        self.usage.awaits_pruning()
    }

    fn get_start_space_path(&self) -> PathBuf {
        self.layout.root.join("start-space")
    }

    /// Returns the free bytes that the start lacks, or 0 if it has nothing left to prune.
    fn count_missing_bytes(&self) -> io::Result<u64> {
        let (free_bytes, reserve_bytes) = self.usage.measure_disk()?;
        let log_bytes = 2 * self.config.get_segment_bytes();
        let required_bytes = if self.awaits_pruning() {
            // Below the reserve, catching up would exhaust the space before peers permit more pruning.
            reserve_bytes.saturating_add(log_bytes)
        } else {
            reserve_bytes.min(log_bytes)
        };
        let missing_bytes = required_bytes.max(MIN_FREE_BYTES).saturating_sub(free_bytes);
        Ok(if missing_bytes > 0 && self.pruner.has_pending_step() { missing_bytes } else { 0 })
    }

    /// Prunes as far as the stored limit permits, and frees the reserved space if that is too little.
    pub(crate) fn free_start_space(&self) -> io::Result<()> {
        (self.pruner.free_disk_space(MIN_FREE_BYTES, &|bucket| self.check_payload_file(bucket)))
            .unwrap_or_else(log_pruning_error);
        if self.count_missing_bytes()? == 0 {
            return self.reserve_start_space();
        }
        self.usage.set_awaits_pruning(true)?;
        tracing::warn!(
            missing_bytes = self.count_missing_bytes()?,
            "the disk is full; the start waits until it can prune or space is freed"
        );
        let path = self.get_start_space_path();
        allow_missing(fs::remove_file(&path)).with_path(&path)?;
        sync_parent(&path)
    }

    /// Prunes one step, and returns whether it did.
    pub(crate) fn run_pruner_step(&self) -> io::Result<bool> {
        let has_pruned = self.pruner.prune_oldest(&|bucket| self.check_payload_file(bucket))?;
        if self.awaits_pruning() {
            self.allocator.delete_recycled_segments()?;
        }
        Ok(has_pruned)
    }

    /// Prunes until the log has space and no further, since a full disk overrides the holds. Returns
    /// `false` if `stop_signal` is closed first.
    pub(crate) fn wait_for_start_space(&self, stop_signal: &Receiver<()>) -> bool {
        while !matches!(self.count_missing_bytes(), Ok(0)) {
            // Pruning waits until the blocks that were fetched for damaged ones are archived.
            if let Some(archive) = &self.archive {
                archive.run_step(false).map_err(log_pruning_error).ok();
            }
            let has_pruned = self.run_pruner_step().map_err(log_pruning_error);
            let delay = if matches!(has_pruned, Ok(true)) { Duration::ZERO } else { POLL_INTERVAL };
            if stop_signal.recv_timeout(delay) != Err(RecvTimeoutError::Timeout) {
                return false;
            }
        }
        true
    }

    pub(crate) fn reserve_start_space(&self) -> io::Result<()> {
        let path = self.get_start_space_path();
        if get_file_length(&path)? >= START_SPACE_BYTES {
            return Ok(());
        }
        // A replica that has just pruned needs its space to catch up.
        let (free_bytes, reserve_bytes) = self.usage.measure_disk()?;
        if free_bytes < reserve_bytes.saturating_mul(2).max(MIN_FREE_BYTES) {
            return Ok(());
        }
        // A file system may compress zeros.
        let mut contents = vec![0_u8; START_SPACE_BYTES as usize];
        rand::fill(&mut contents[..]);
        replace_file(&path, &contents)
    }
}

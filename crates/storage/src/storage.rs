//! The state that the log thread, the background threads and the jobs share.

use std::collections::BTreeSet;
use std::fs::File;
use std::io;
use std::ops::{Range, RangeInclusive};
use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::sync::mpsc::Sender;
use std::time::Duration;

use bytes::Bytes;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use wulan_types::{
    Batch, BatchId, Block, BlockCertificate, Chunk, Digest, EntryPosition, Height, Micros, Page,
    PageScope, RequestId, RequestSearch, SnapshotCertificate, Store,
};

use crate::StorageConfig;
use crate::allocator::Allocator;
use crate::catalog::{self, Catalog, Slot};
use crate::chunks::{ChunkStore, read_in_parallel};
use crate::error::PathContext;
use crate::files::get_file_length;
use crate::frame::{FrameKind, decode_batch};
use crate::key_index::KeyIndex;
use crate::layout::{Layout, Location, SegmentId};
use crate::log::Command;
use crate::manifest::Manifest;
use crate::retention::SegmentDependents;

/// Gauges for metrics and flow control.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct StorageStatistics {
    /// The moving average of the time to write and sync a group.
    pub sync_us: Micros,
    /// Whether free space is below the reserve. The replica must then refuse new work.
    pub is_disk_full: bool,
    /// The size of the log and the history files, without snapshots.
    pub stored_bytes: u64,
    /// The size of the records that the log thread has not taken yet. A stopped log has none.
    pub queued_bytes: u64,
    /// The lowest height that is not pruned.
    pub oldest_height: Height,
    /// The highest height that queries see.
    pub indexed_height: Height,
    /// The count of heights that wait for repair from peers.
    pub missing_height_count: u64,
}

/// One replica's history and snapshots. It holds the directory's lock until it is dropped.
pub struct Storage {
    pub(crate) config: StorageConfig,
    pub(crate) layout: Layout,
    /// Held while the file is replaced.
    pub(crate) manifest: Mutex<Manifest>,
    pub(crate) catalog: Catalog,
    pub(crate) key_index: KeyIndex,
    pub(crate) allocator: Allocator,
    /// Held while a fill file is extended.
    pub(crate) fill_lock: Mutex<()>,
    /// Heights of committed snapshots with invalid chunks, which a new commit may replace.
    pub(crate) damaged_snapshots: Mutex<BTreeSet<Height>>,
    pub(crate) chunks: ChunkStore,
    pub(crate) log_commands: Mutex<Option<Sender<Command>>>,
    pub(crate) active_segment: AtomicU64,
    pub(crate) queued_bytes: AtomicU64,
    /// The current value of [`Manifest::settled_bytes`].
    pub(crate) settled_bytes: AtomicU64,
    /// The size of the segments from the replay segment on.
    live_bytes: AtomicU64,
    sync_us: AtomicU64,
    is_disk_full: AtomicBool,
    pub(crate) dependents: Mutex<SegmentDependents>,
    lock_file: File,
}

impl Storage {
    pub(crate) fn new(
        root: PathBuf,
        config: StorageConfig,
        manifest: Manifest,
        lock_file: File,
    ) -> io::Result<Self> {
        let layout = Layout { root, secret: manifest.secret };
        let storage = Self {
            catalog: Catalog::new(layout.clone(), &manifest),
            key_index: KeyIndex::new(layout.clone()),
            allocator: Allocator::new(layout.clone(), &config)?,
            fill_lock: Mutex::default(),
            damaged_snapshots: Mutex::default(),
            chunks: ChunkStore::new(layout.clone()),
            log_commands: Mutex::default(),
            active_segment: AtomicU64::new(0),
            queued_bytes: AtomicU64::new(0),
            settled_bytes: AtomicU64::new(manifest.settled_bytes),
            live_bytes: AtomicU64::new(0),
            sync_us: AtomicU64::new(0),
            is_disk_full: AtomicBool::new(false),
            dependents: Mutex::default(),
            manifest: Mutex::new(manifest),
            config,
            layout,
            lock_file,
        };
        storage.check_free_space()?;
        Ok(storage)
    }

    /// Returns the gauges without touching the disk.
    pub fn get_statistics(&self) -> StorageStatistics {
        let coverage = self.catalog.get_coverage();
        StorageStatistics {
            sync_us: self.sync_us.load(Relaxed),
            is_disk_full: self.is_disk_full.load(Relaxed),
            stored_bytes: self.settled_bytes.load(Relaxed) + self.live_bytes.load(Relaxed),
            queued_bytes: if self.catalog.is_log_stopped() {
                0
            } else {
                self.queued_bytes.load(Relaxed)
            },
            oldest_height: coverage.oldest_height,
            indexed_height: coverage.newest_height,
            missing_height_count: coverage
                .missing
                .iter()
                .map(|gap| gap.end() - gap.start() + 1)
                .sum(),
        }
    }

    pub(crate) fn record_sync_duration(&self, duration: Duration) {
        let (sample, average) = (duration.as_micros() as u64, self.sync_us.load(Relaxed));
        self.sync_us.store(if average == 0 { sample } else { (7 * average + sample) / 8 }, Relaxed);
    }

    pub(crate) fn check_free_space(&self) -> io::Result<()> {
        let status = rustix::fs::statvfs(&self.layout.root).with_path(&self.layout.root)?;
        let free_bytes = status.f_bavail.saturating_mul(status.f_frsize);
        let reserve_bytes =
            self.config.get_reserve_bytes(status.f_blocks.saturating_mul(status.f_frsize));
        let is_disk_full = free_bytes < reserve_bytes;
        if self.is_disk_full.swap(is_disk_full, Relaxed) != is_disk_full {
            tracing::warn!(
                is_disk_full,
                free_bytes,
                reserve_bytes,
                "free disk space crossed the reserve"
            );
        }
        if is_disk_full { self.allocator.delete_recycled_segments() } else { Ok(()) }
    }

    pub(crate) fn sum_segment_bytes(
        &self,
        segments: impl Iterator<Item = SegmentId>,
    ) -> io::Result<u64> {
        segments.map(|segment| get_file_length(&self.layout.get_segment_path(segment))).sum()
    }

    /// Measures the segments that recovery needs, unless the manifest is being replaced.
    pub(crate) fn refresh_live_bytes(&self) -> io::Result<()> {
        self.manifest.try_lock().map_or(Ok(()), |manifest| self.measure_live_bytes(&manifest))
    }

    pub(crate) fn measure_live_bytes(&self, manifest: &Manifest) -> io::Result<()> {
        let segments = manifest.get_replay_segment()..=self.active_segment.load(Relaxed);
        self.live_bytes.store(self.sum_segment_bytes(segments)?, Relaxed);
        Ok(())
    }

    pub(crate) fn subtract_settled_bytes(&self, byte_count: u64) {
        self.settled_bytes.update(Relaxed, Relaxed, |bytes| bytes.saturating_sub(byte_count));
    }

    pub(crate) fn send_command(&self, command: Command) -> io::Result<()> {
        let sent =
            self.log_commands.lock().as_ref().and_then(|commands| commands.send(command).ok());
        sent.ok_or_else(|| io::Error::other("the log is not running"))
    }

    /// Reads from the frames of a stored `height`. A failure marks the height for repair.
    pub(crate) fn read_stored<T>(
        &self,
        height: Height,
        read: impl FnOnce(Slot) -> io::Result<T>,
    ) -> Option<T> {
        let result = self.catalog.read_slot(height).and_then(|slot| slot.map(read).transpose());
        result.unwrap_or_else(|error| {
            // Exhausted descriptors or memory say nothing about the data, so probe with another open.
            let is_transient = File::open(&self.layout.root).is_err() || error.kind() == io::ErrorKind::OutOfMemory;
            if !is_transient && self.catalog.mark_missing(height) {
                tracing::error!(height, %error, "a stored block is unreadable and waits for repair from peers");
            }
            None
        })
    }

    pub(crate) fn read_block_only(&self, height: Height) -> Option<Arc<Block>> {
        self.read_stored(height, |slot| catalog::read_block(&self.layout, slot.block, height))
    }

    pub(crate) fn read_batch_locations(&self, slot: Slot) -> io::Result<Vec<(BatchId, Location)>> {
        Ok(catalog::read_certificate(&self.layout, slot.certificate)?.take_locations()?.batches)
    }
}

impl Drop for Storage {
    fn drop(&mut self) {
        // Closing is not enough while a forked child that has not called exec shares the descriptor.
        self.lock_file.unlock().ok();
    }
}

impl Store for Storage {
    fn read_block(&self, height: Height) -> Option<(Arc<Block>, BlockCertificate)> {
        self.catalog.wait_for_height(height);
        self.read_stored(height, |slot| {
            let certificate =
                catalog::read_certificate(&self.layout, slot.certificate)?.certificate;
            Ok((catalog::read_block(&self.layout, slot.block, height)?, certificate))
        })
    }

    fn read_batch(&self, height: Height, id: &BatchId) -> Option<Arc<Batch>> {
        self.catalog.wait_for_height(height);
        self.read_stored(height, |slot| {
            let batches = self.read_batch_locations(slot)?;
            let Some((_, location)) = batches.iter().find(|(stored, _)| stored == id) else {
                return Ok(None);
            };
            self.layout.read_payload(*location, FrameKind::Batch).and_then(decode_batch).map(Some)
        })?
    }

    fn find_request(&self, id: &RequestId, window: RangeInclusive<Micros>) -> RequestSearch {
        self.catalog.wait_for_height(Height::MAX);
        self.search_request(id, window).unwrap_or(RequestSearch::NotCovered)
    }

    fn read_page(&self, scope: PageScope, start: EntryPosition, row_limit: u32) -> Option<Page> {
        self.catalog.wait_for_height(Height::MAX);
        self.collect_page(scope, start, row_limit)
    }

    fn find_missing_heights(&self) -> Option<RangeInclusive<Height>> {
        // Repair must not use up the reserve.
        self.catalog
            .get_coverage()
            .missing
            .last()
            .filter(|_| !self.is_disk_full.load(Relaxed))
            .cloned()
    }

    fn fill_history(
        &self,
        block: Arc<Block>,
        certificate: BlockCertificate,
        batches: Vec<Arc<Batch>>,
    ) -> io::Result<()> {
        self.write_filled_block(block, certificate, &batches)
    }

    fn write_chunk(&self, height: Height, index: u32, chunk: &Chunk) -> io::Result<()> {
        self.chunks.write_chunk(height, index, chunk)
    }

    fn link_chunk(&self, height: Height, index: u32, digest: &Digest) -> bool {
        self.chunks.link_chunk(height, index, digest)
    }

    fn read_chunks(&self, height: Height, indexes: Range<u32>) -> Vec<Option<Chunk>> {
        read_in_parallel(indexes, |index| self.read_chunk(height, index).map(Chunk::new))
    }

    fn read_chunk(&self, height: Height, index: u32) -> Option<Bytes> {
        self.chunks.read_chunk(height, index).ok()
    }

    fn commit_snapshot(&self, certificate: &SnapshotCertificate) -> io::Result<()> {
        self.install_snapshot(certificate)
    }
}

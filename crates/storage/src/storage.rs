//! Connects the parts of one data directory, and presents them as a [`Store`].

use std::fs::File;
use std::io;
use std::ops::RangeInclusive;
use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use wulan_types::{
    Batch, BatchId, Block, BlockCertificate, BlockInventory, CheckpointPage, Chunk, ChunkRange,
    CompleteHeights, Digest, EntryPosition, Height, Micros, Page, PageScope, Payload, ReplicaId,
    Request, RequestId, RequestSearch, SnapshotCertificate, Store,
};

use crate::StorageConfig;
use crate::allocator::Allocator;
use crate::archive::Archive;
use crate::archive_directory::ArchiveDirectory;
use crate::catalog::{Catalog, clip_ranges, count_heights};
use crate::checkpoints::CheckpointFiles;
use crate::chunks::{ChunkStore, read_in_parallel};
use crate::error::PathContext;
use crate::file_check::BucketGroup;
use crate::files::check_file_identity;
use crate::full_block::FullBlock;
use crate::history::History;
use crate::key_index::KeyIndex;
use crate::layout::{BucketId, Layout, get_bucket, get_bucket_heights};
use crate::log_queue::LogQueue;
use crate::manifest::{ManifestFile, PENDING_SNAPSHOT};
use crate::payload_files::{PayloadFiles, get_request_keys};
use crate::queries::{Queries, collect_archived_page};
use crate::retention::{PrunedParts, Pruner};
use crate::scrub::Scrubber;
use crate::shares::Owner;
use crate::snapshots::{CommittedParts, Snapshots};
use crate::usage::DiskUsage;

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
    /// The size of the certified blocks that wait in memory for the indexer. A stopped log has none.
    pub unindexed_bytes: u64,
    /// The lowest height that is not pruned.
    pub oldest_height: Height,
    /// The highest height that queries see.
    pub indexed_height: Height,
    pub history: HistoryHealth,
}

/// What the stored history lacks.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct HistoryHealth {
    /// The count of heights that the data directory lacks, and that wait for repair.
    pub missing_height_count: u64,
    /// The part of `missing_height_count` that was stored and is damaged.
    pub damaged_height_count: u64,
    /// The count of pruned heights that the archive lacks.
    pub unarchived_height_count: u64,
    /// Whether the last attempt to archive or to prune failed.
    pub is_pruning_blocked: bool,
    /// The count of passes that the scrub has finished since the start.
    pub scrub_pass_count: u64,
}

/// One replica's history and snapshots. It holds the directory's lock until it is dropped.
pub struct Storage {
    pub(crate) config: StorageConfig,
    pub(crate) layout: Layout,
    pub(crate) manifest: Arc<ManifestFile>,
    pub(crate) usage: Arc<DiskUsage>,
    pub(crate) catalog: Arc<Catalog>,
    pub(crate) key_index: Arc<KeyIndex>,
    pub(crate) allocator: Arc<Allocator>,
    pub(crate) log_queue: Arc<LogQueue>,
    pub(crate) snapshots: Arc<Snapshots>,
    pub(crate) archive: Option<Arc<Archive>>,
    pub(crate) pruner: Pruner,
    pub(crate) history: Arc<History>,
    pub(crate) payloads: Arc<PayloadFiles>,
    pub(crate) owner: Owner,
    chunks: Arc<ChunkStore>,
    scrub_pass_count: Arc<AtomicU64>,
    taken_scrub_pass_count: AtomicU64,
    /// Held while the manifest's `complete_heights` are changed.
    complete_heights_lock: parking_lot::Mutex<()>,
    checkpoints: CheckpointFiles,
    lock_file: File,
}

impl Storage {
    pub(crate) fn new(
        root: PathBuf,
        config: StorageConfig,
        manifest: ManifestFile,
        lock_file: File,
    ) -> io::Result<Self> {
        let (stored, manifest) = (manifest.get_manifest(), Arc::new(manifest));
        let layout = Layout { root, secret: stored.secret };
        let usage = Arc::new(DiskUsage::new(layout.clone(), config.clone(), stored.settled_bytes));
        let catalog = Arc::new(Catalog::new(layout.clone(), &stored));
        let history = Arc::new(History::new(layout.clone(), catalog.clone(), usage.clone()));
        let key_index = Arc::new(KeyIndex::new(
            layout.clone(),
            catalog.clone(),
            history.clone(),
            usage.clone(),
        ));
        let allocator = Arc::new(Allocator::new(layout.clone(), usage.clone(), &config)?);
        let (chunks, log_queue) =
            (Arc::new(ChunkStore::new(layout.clone())), Arc::<LogQueue>::default());
        let checkpoints = CheckpointFiles::new(&layout.root);
        let archive_directory = config.archive_directory.as_deref().map(ArchiveDirectory::new);
        let payloads = Arc::new(PayloadFiles::new(layout.clone(), archive_directory.clone()));
        if let Some(heights) = &stored.unchecked_heights {
            payloads.add_incomplete_heights(heights.clone());
        }
        let archive = archive_directory.map(|directory| {
            if stored.archive_path.is_empty() && !directory.is_empty() {
                manifest.stage_change(|manifest| manifest.has_inherited_archive = true);
            }
            let start_height = config.archive_start_height;
            Archive::new(
                directory,
                start_height,
                history.clone(),
                manifest.clone(),
                payloads.clone(),
            )
        });
        let archive = archive.transpose()?.map(Arc::new);
        let snapshots = Arc::new(Snapshots::new(CommittedParts {
            layout: layout.clone(),
            manifest: manifest.clone(),
            catalog: catalog.clone(),
            key_index: key_index.clone(),
            chunks: chunks.clone(),
            log_queue: log_queue.clone(),
            payloads: payloads.clone(),
            usage: usage.clone(),
        }));
        let pruned_parts = PrunedParts {
            layout: layout.clone(),
            manifest: manifest.clone(),
            catalog: catalog.clone(),
            history: history.clone(),
            archive: archive.clone(),
            snapshots: snapshots.clone(),
            allocator: allocator.clone(),
            payloads: payloads.clone(),
            usage: usage.clone(),
        };
        Ok(Self {
            pruner: Pruner::new(pruned_parts, config.get_segment_bytes()),
            scrub_pass_count: Arc::default(),
            taken_scrub_pass_count: AtomicU64::new(0),
            complete_heights_lock: Default::default(),
            owner: Owner(stored.owner),
            config,
            layout,
            manifest,
            usage,
            catalog,
            key_index,
            allocator,
            log_queue,
            snapshots,
            archive,
            history,
            payloads,
            chunks,
            checkpoints,
            lock_file,
        })
    }

    /// Returns the gauges without touching the disk.
    pub fn get_statistics(&self) -> StorageStatistics {
        let (coverage, archive) = (self.catalog.get_coverage(), self.archive.as_deref());
        StorageStatistics {
            sync_us: self.log_queue.get_sync_us(),
            is_disk_full: self.usage.is_disk_full(),
            stored_bytes: self.usage.get_stored_bytes(),
            queued_bytes: if self.catalog.is_log_stopped() {
                0
            } else {
                self.log_queue.get_queued_bytes()
            },
            unindexed_bytes: self.catalog.get_unwritten_bytes(),
            oldest_height: coverage.oldest_height,
            indexed_height: coverage.latest_height,
            history: HistoryHealth {
                missing_height_count: count_heights(coverage.list_undurable_heights().iter()),
                damaged_height_count: count_heights(coverage.damaged.iter()),
                unarchived_height_count: archive
                    .map_or(0, |archive| archive.count_missing_heights(&coverage)),
                is_pruning_blocked: self.pruner.is_blocked()
                    || archive.is_some_and(Archive::has_failed_update),
                scrub_pass_count: self.scrub_pass_count.load(Relaxed),
            },
        }
    }

    pub(crate) fn create_scrubber(&self) -> Scrubber {
        Scrubber::new(
            &self.config,
            self.history.clone(),
            self.archive.clone(),
            self.payloads.clone(),
            self.manifest.clone(),
            self.scrub_pass_count.clone(),
        )
    }

    /// Fails if the data directory or the active segment has been deleted or replaced.
    pub(crate) fn check_directory(&self) -> io::Result<()> {
        check_file_identity(&self.lock_file, &self.layout.root.join("lock"))?;
        let segment = self.usage.get_active_segment();
        let path = self.layout.get_segment_path(segment);
        if matches!(path.try_exists(), Ok(false)) && segment == self.usage.get_active_segment() {
            return Err(io::ErrorKind::NotFound).with_path(&path);
        }
        Ok(())
    }

    /// Keeps `heights` below those that custody has yet to take for another check.
    fn store_complete_heights(&self, heights: CompleteHeights) -> io::Result<()> {
        let first_height = self.payloads.get_first_incomplete_height().unwrap_or(Height::MAX);
        heights.into_iter().enumerate().try_for_each(|(index, height)| {
            let height = height.min(first_height.saturating_sub(1));
            self.manifest.set_height(height, |manifest| &mut manifest.complete_heights[index])
        })
    }

    /// Makes custody check the payloads at `height`, also after a crash. A block that no peer had,
    /// or that was damaged later, lies below the complete heights.
    fn mark_height_incomplete(&self, height: Height) -> io::Result<()> {
        let _guard = self.complete_heights_lock.lock();
        let heights = self.get_complete_heights();
        if heights.iter().all(|&complete_height| complete_height < height) {
            return Ok(());
        }
        // A fill may descend, so the whole bucket shares one save of the manifest.
        let first_height = *get_bucket_heights(get_bucket(height)).start();
        self.payloads.add_incomplete_heights(first_height..=height);
        self.store_complete_heights(heights)
    }

    /// Finds the deleted and truncated files of `group` in the data directory, and returns whether
    /// there were any.
    pub(crate) fn check_live_files(&self, group: BucketGroup) -> io::Result<bool> {
        let check_bucket = |bucket| -> io::Result<bool> {
            Ok(self.history.check_files(bucket) | self.check_payload_file(bucket)?)
        };
        let results = Vec::from_iter(group.list_buckets().map(check_bucket));
        results.into_iter().try_fold(false, |has_loss, result| Ok(has_loss | result?))
    }

    /// Makes custody check `bucket` if its `.payloads` file has lost bytes, and returns whether it has.
    pub(crate) fn check_payload_file(&self, bucket: BucketId) -> io::Result<bool> {
        let record_loss = || {
            let (_guard, heights) = (self.complete_heights_lock.lock(), get_bucket_heights(bucket));
            self.payloads.add_incomplete_heights(heights.clone());
            self.manifest.record_payload_loss(heights)
        };
        let get_oldest_height = || self.catalog.get_coverage().oldest_height;
        self.payloads.check_live_file(bucket, get_oldest_height, record_loss)
    }

    /// Waits until the queued certificates are visible.
    fn start_query(&self) -> Queries<'_> {
        self.catalog.wait_for_height(Height::MAX);
        Queries { history: &self.history, key_index: &self.key_index }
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
        (self.history.read_block(height))
            .or_else(|| self.read_archive(height, move |archive| archive.read_block(height)))
    }

    fn read_batch(&self, height: Height, id: &BatchId) -> Option<Arc<Batch>> {
        self.catalog.wait_for_height(height);
        self.read_stored_batch(height, *id)
    }

    fn read_inventory(&self, height: Height) -> Option<BlockInventory> {
        self.catalog.wait_for_height(height);
        self.read_stored_inventory(height)
    }

    fn read_added_requests(&self, height: Height) -> Vec<Request> {
        self.read_added_payloads(get_request_keys(height)).list_requests()
    }

    fn add_payloads(&self, payloads: Vec<(Height, Payload)>) -> io::Result<Vec<Height>> {
        self.store_payloads(payloads)
    }

    fn take_finished_scrub(&self) -> bool {
        let pass_count = self.scrub_pass_count.load(Relaxed);
        self.taken_scrub_pass_count.swap(pass_count, Relaxed) != pass_count
    }

    fn take_incomplete_heights(&self) -> Vec<RangeInclusive<Height>> {
        self.payloads.take_incomplete_heights().into_iter().collect()
    }

    fn get_oldest_height(&self) -> Height {
        let archived_height =
            self.archive.as_ref().map(|_| self.config.archive_start_height.max(1));
        self.catalog.get_coverage().oldest_height.min(archived_height.unwrap_or(Height::MAX))
    }

    fn get_released_height(&self) -> Height {
        self.get_oldest_height().max(self.pruner.get_released_height())
    }

    fn set_pruning_limit(&self, height: Height) -> io::Result<()> {
        self.manifest
            .set_height(height, |manifest| manifest.pruning_limit.get_or_insert(Height::MAX))
    }

    fn get_unannounced_height(&self) -> Height {
        self.manifest.get_manifest().unannounced_height.min(self.get_oldest_height())
    }

    fn update_held_heights(
        &self,
        heights: &[(ReplicaId, Option<Height>)],
    ) -> io::Result<Vec<(ReplicaId, Height)>> {
        self.manifest.update_held_heights(heights)
    }

    fn find_unarchived_height(&self) -> Option<Height> {
        let archive = self.archive.as_ref().filter(|_| self.usage.has_retention())?;
        Some(archive.find_unarchived_height(&self.catalog.get_coverage()))
    }

    fn get_failed_read_count(&self) -> u64 {
        self.history.failed_read_count.load(Relaxed) + self.payloads.failed_read_count.load(Relaxed)
    }

    fn is_block_damaged(&self, height: Height) -> bool {
        let coverage = self.catalog.get_coverage();
        if height >= coverage.oldest_height {
            return coverage.damaged.contains(&height);
        }
        self.archive.as_ref().is_some_and(|archive| archive.is_block_damaged(height))
    }

    fn is_archive_unavailable(&self) -> bool {
        self.archive.as_ref().is_some_and(|archive| !archive.is_available())
    }

    fn list_absent_heights(&self) -> Option<Vec<RangeInclusive<Height>>> {
        // Pruning only raises the oldest height, so this order reports no pruned height as absent.
        let coverage = self.catalog.get_coverage();
        let mut absent = coverage.list_undurable_heights();
        absent.insert(0..=coverage.oldest_height - 1);
        absent.remove(0..=self.get_oldest_height() - 1);
        if let Some(archive) = &self.archive {
            archive.list_archived_heights()?.into_iter().for_each(|heights| absent.remove(heights));
        }
        Some(absent.into_iter().collect())
    }

    fn set_complete_heights(&self, heights: CompleteHeights) -> io::Result<()> {
        self.archive.iter().for_each(|archive| archive.stage_write_count());
        self.manifest.stage_change(|manifest| {
            for (max_height, &height) in manifest.max_copied_heights.iter_mut().zip(&heights[1..]) {
                *max_height = height.max(*max_height);
            }
        });
        let _guard = self.complete_heights_lock.lock();
        self.manifest.stage_change(|manifest| {
            let has_taken_all = self.payloads.get_first_incomplete_height().is_none();
            if heights[0] >= manifest.restored_height {
                manifest.restored_height = 0;
            }
            manifest.unchecked_heights.take_if(|run| has_taken_all && *run.end() <= heights[0]);
        });
        self.store_complete_heights(heights)
    }

    fn set_copy_bounds(&self, first_height: Height, lost_heights: [Height; 2]) {
        self.manifest.stage_change(|manifest| {
            if first_height < std::mem::replace(&mut manifest.first_copied_height, first_height) {
                manifest.complete_heights[1..].fill(0);
                manifest.max_copied_heights.fill(0);
            }
            for (mode, height) in lost_heights.into_iter().enumerate() {
                if height > manifest.max_copied_heights[mode].max(manifest.lost_copy_heights[mode])
                {
                    manifest.lost_copy_heights[mode] = height;
                }
            }
        });
    }

    fn set_pending_copies(
        &self,
        queued_heights: [Height; 2],
        due_bounds: [RangeInclusive<Height>; 2],
    ) -> io::Result<()> {
        self.manifest.set_pending_copies(queued_heights, due_bounds)
    }

    fn raise_decodable_height(&self, height: Height) {
        self.manifest.stage_change(|manifest| {
            manifest.decodable_height = manifest.decodable_height.max(height)
        });
    }

    fn record_pruned_request(&self, height: Height) {
        self.manifest.stage_change(|manifest| {
            // A feed must stop at a request that this replica once had, as it may have in an archive.
            if height <= manifest.restored_height && !manifest.has_inherited_archive {
                manifest.pruned_request_height = manifest.pruned_request_height.max(height);
            }
        });
    }

    fn get_first_copied_height(&self) -> Height {
        self.manifest.get_manifest().first_copied_height
    }

    fn get_complete_heights(&self) -> CompleteHeights {
        self.manifest.get_manifest().complete_heights
    }

    fn find_request(&self, id: &RequestId, window: RangeInclusive<Micros>) -> RequestSearch {
        self.start_query().search_request(id, window).unwrap_or(RequestSearch::NotCovered)
    }

    fn read_page(&self, scope: PageScope, start: EntryPosition, row_limit: u32) -> Option<Page> {
        let mut page =
            (self.start_query().collect_page(scope, start, row_limit)).or_else(|| {
                self.read_archive(start.height.max(1), move |archive| {
                    collect_archived_page(archive, scope, start, row_limit)
                })
            })?;
        if start == EntryPosition::OLDEST_WITH_REMITTANCES
            && self.owner.0 == Some(scope.get_bank().0)
        {
            let manifest = self.manifest.get_manifest();
            // The restore may yet give up further requests whose shares are released.
            if (manifest.complete_heights[0] + 1..PENDING_SNAPSHOT)
                .contains(&manifest.restored_height)
                && manifest.decodable_height > 0
                && !manifest.has_inherited_archive
            {
                return None;
            }
            page.next.height = page.next.height.max(manifest.pruned_request_height + 1);
        } else if start == EntryPosition::OLDEST_WITH_REMITTANCES {
            page.next.height = page.next.height.max(self.manifest.get_manifest().decodable_height);
        }
        Some(page)
    }

    fn write_checkpoint(
        &self,
        height: Height,
        pages: &mut dyn ExactSizeIterator<Item = CheckpointPage>,
    ) {
        if !self.usage.is_disk_full()
            && let Err(error) = self.checkpoints.write_file(height, pages)
        {
            tracing::warn!(height, %error, "cannot write the balance checkpoint");
        }
    }

    fn read_checkpoint(
        &self,
        heights: RangeInclusive<Height>,
        index: u64,
    ) -> Option<(Height, u64)> {
        self.checkpoints.find_value(heights, index)
    }

    fn find_missing_heights(&self, max_height: Height) -> Option<RangeInclusive<Height>> {
        let coverage = self.catalog.get_coverage();
        // Repair must not use up the reserve. Pruning waits for damaged blocks, so the archive takes them.
        if self.usage.is_disk_full() {
            let archive = self.archive.as_ref().filter(|_| self.usage.has_retention())?;
            return clip_ranges(&archive.list_blocking_heights(&coverage), max_height).pop();
        }
        clip_ranges(&coverage.list_undurable_heights(), max_height).pop().or_else(|| {
            clip_ranges(&self.archive.as_ref()?.list_requested_heights(&coverage), max_height).pop()
        })
    }

    fn fill_history(
        &self,
        block: Arc<Block>,
        certificate: BlockCertificate,
        batches: Vec<Arc<Batch>>,
    ) -> io::Result<()> {
        let mut block = FullBlock::new(block, certificate, batches)?;
        let (height, is_disk_full) = (block.get_height(), self.usage.is_disk_full());
        let is_pruned = || height < self.catalog.get_coverage().oldest_height;
        if !is_disk_full || is_pruned() {
            self.store_shares(&mut block)?;
        }
        if block.batches.iter().any(|batch| !batch.is_full()) {
            self.mark_height_incomplete(height)?;
        }
        if !is_disk_full && !is_pruned() {
            return self.history.fill_block(block);
        }
        // On a full disk any other block is dropped, and fetched again later.
        if let Some(archive) = &self.archive
            && (is_pruned() || self.is_block_damaged(height))
        {
            archive.add_fetched_block(block);
        }
        Ok(())
    }

    fn sync_history(&self) -> io::Result<()> {
        self.snapshots.sync_history()
    }

    fn write_chunk(&self, height: Height, index: u32, chunk: &Chunk) -> io::Result<()> {
        self.chunks.write_chunk(height, index, chunk)
    }

    fn link_chunk(&self, height: Height, index: u32, digest: &Digest) -> bool {
        self.chunks.link_chunk(height, index, digest)
    }

    fn read_chunks(&self, height: Height, indexes: &[u32]) -> Vec<Option<Chunk>> {
        read_in_parallel(indexes, |&index| self.read_chunk(height, index).map(Chunk::new))
    }

    fn read_chunk(&self, height: Height, index: u32) -> Option<Bytes> {
        self.chunks.read_chunk(height, index).ok()
    }

    fn read_chunk_ranges(&self, ranges: &[ChunkRange]) -> Vec<Option<Bytes>> {
        read_in_parallel(ranges, |range| {
            let result = self.chunks.read_range(range);
            result.inspect_err(|error| tracing::warn!(%error, "cannot read a snapshot chunk")).ok()
        })
    }

    fn get_directory_id(&self) -> Option<u64> {
        Some(self.layout.derive_seed("directory"))
    }

    fn lease_snapshot(&self, peer: ReplicaId, height: Height) -> bool {
        self.snapshots.lease_snapshot(peer, height)
    }

    fn commit_snapshot(&self, certificate: &SnapshotCertificate) -> io::Result<()> {
        self.snapshots.commit_snapshot(certificate)
    }
}

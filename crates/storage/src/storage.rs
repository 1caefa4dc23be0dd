//! Connects the parts of one data directory, and presents them as a [`crate::Store`].

use std::io;
use std::ops::RangeInclusive;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;

use bytes::Bytes;
use parking_lot::Mutex;
use wulan_types::{
    CheckpointPage, Chunk, Digest, Height, ReplicaId, Request, RulesVersion, SnapshotCertificate,
};

use crate::file_system::File;
use crate::history::{
    HeightContext, History, HistoryAccess, HistoryGaps, HistoryReader, HistoryStore, LegacyHistory,
    ReadError, Sealer, Segment, StoredBlock, count_heights,
};
use crate::layout::{Layout, get_abandonment_path};
use crate::log::{Allocator, LogQueue};
use crate::maintenance::Maintenance;
use crate::manifest::ManifestFile;
use crate::snapshots::{CheckpointFiles, ChunkStore, CommittedParts, PageStore, Snapshots};
use crate::space::SpaceMonitor;
use crate::{CheckpointStore, HistoryHealth, SnapshotStore, StorageConfig, StorageStatistics};

/// One replica's history and snapshots. It holds the directory's lock until it is dropped.
pub struct Storage {
    pub(crate) config: StorageConfig,
    pub(crate) layout: Layout,
    pub(crate) manifest: Arc<ManifestFile>,
    pub(crate) space: Mutex<SpaceMonitor>,
    pub(crate) allocator: Arc<Allocator>,
    pub(crate) log_queue: Arc<LogQueue>,
    pub(crate) history: Arc<History>,
    pub(crate) sealer: Arc<Mutex<Sealer>>,
    pub(crate) snapshots: Snapshots,
    pub(crate) maintenance: Maintenance,
    pub(crate) chunks: Arc<ChunkStore>,
    pub(crate) pages: Arc<PageStore>,
    /// The index of an installed snapshot and the previous one may write one file at once.
    pub(crate) index_lock: Mutex<()>,
    /// Whether this process has logged a rejoin for a loss, or has continued one.
    pub(crate) has_logged_rejoin: AtomicBool,
    pub(crate) restorations_lock: Mutex<()>,
    checkpoints: CheckpointFiles,
    lock_file: Box<dyn File>,
}

impl Storage {
    pub(crate) fn new(
        layout: Layout,
        config: StorageConfig,
        manifest: ManifestFile,
        lock_file: Box<dyn File>,
    ) -> io::Result<Self> {
        let (stored, manifest) = (manifest.get_manifest(), Arc::new(manifest));
        let history = Arc::new(History::open_directory(layout.clone(), &stored, true)?);
        let allocator = Arc::new(Allocator::new(layout.clone(), &config)?);
        let chunks = Arc::new(ChunkStore::new(layout.clone()));
        let pages = Arc::new(PageStore::new(layout.clone()));
        let (log_queue, sealer) =
            (Arc::<LogQueue>::default(), Arc::new(Mutex::new(Sealer::new(&config))));
        let snapshots = Snapshots::new(CommittedParts {
            layout: layout.clone(),
            manifest: manifest.clone(),
            chunks: chunks.clone(),
            pages: pages.clone(),
            log_queue: log_queue.clone(),
            allocator: allocator.clone(),
            history: history.clone(),
            sealer: sealer.clone(),
        });
        Ok(Self {
            space: SpaceMonitor::new(&config, layout.file_system.measure_space(&layout.root)?)
                .into(),
            maintenance: Maintenance::new(&config, &stored),
            checkpoints: CheckpointFiles::new(
                layout.file_system.clone(),
                layout.get_checkpoints_directory(),
            ),
            config,
            layout,
            manifest,
            allocator,
            log_queue,
            history,
            sealer,
            snapshots,
            chunks,
            pages,
            index_lock: Mutex::default(),
            has_logged_rejoin: AtomicBool::new(false),
            restorations_lock: Mutex::default(),
            lock_file,
        })
    }

    /// Raises the disk format to that of `rules_version`, as a block that activates them does.
    pub fn require_rules_version(&self, rules_version: RulesVersion) -> io::Result<()> {
        self.manifest.require_rules_version(rules_version)
    }

    /// Serves `legacy`'s heights, and converts them in the background.
    pub fn attach_legacy_history(&self, legacy: Arc<dyn LegacyHistory>) {
        self.history.attach_legacy_history(legacy);
    }

    /// Serves reads below the watermark from `archive`, and fills gaps from it.
    pub fn attach_archive(&self, archive: Arc<dyn HistoryReader>) {
        self.history.attach_archive(archive);
    }

    /// Lets the scrub verify the chain states. It must know every key change before a later snapshot.
    pub fn set_committee(&self, committee: Arc<wulan_types::Committee>) {
        *self.maintenance.committee.lock() = Some(committee);
    }

    /// Returns whether the start found no space for the log, and pruning has not freed enough yet.
    pub fn awaits_space(&self) -> bool {
        self.space.lock().status.is_log_waiting
    }

    pub(crate) fn is_disk_full(&self) -> bool {
        self.space.lock().status.is_full
    }

    pub(crate) fn can_grow(&self) -> bool {
        self.space.lock().status.can_grow
    }

    /// Returns the gauges without touching the disk.
    pub fn get_statistics(&self) -> StorageStatistics {
        let (gaps, gauges) = (self.history.list_gaps(), self.maintenance.get_gauges());
        let (oldest_height, indexed_height) = self.history.get_heights().into_inner();
        let space = self.space.lock().status;
        let damaged_height_count = count_heights(&gaps.damaged);
        StorageStatistics {
            sync_us: self.log_queue.get_sync_us(),
            queued_bytes: self.log_queue.get_queued_bytes(),
            is_disk_full: space.is_full,
            is_space_low: space.is_low,
            free_bytes: space.free_bytes,
            seconds_until_full: space.seconds_until_full,
            stored_bytes: self.history.get_file_bytes() + gauges.log_bytes,
            oldest_height,
            indexed_height,
            history: HistoryHealth {
                missing_height_count: count_heights(&gaps.missing) + damaged_height_count,
                damaged_height_count,
                missing_share_count: count_heights(&gaps.missing_shares),
                unconverted_block_count: self.history.count_unconverted_blocks(),
                scrub_pass_count: gauges.scrub_pass_count,
                scrub_age_s: gauges.scrub_age_s,
                failed_step_count: gauges.failed_step_count,
            },
        }
    }

    /// Fails if the data directory or the active log file has been deleted or replaced.
    pub(crate) fn check_directory(&self) -> io::Result<()> {
        let file_system = &self.layout.file_system;
        file_system.check_file_identity(&*self.lock_file, &self.layout.root.join("lock"))?;
        let Some(file) = self.allocator.get_active_file() else { return Ok(()) };
        match file_system.get_metadata(&self.layout.get_log_file_path(file)) {
            Err(error)
                if error.kind() == io::ErrorKind::NotFound
                    && self.allocator.get_active_file() == Some(file) =>
            {
                Err(error)
            }
            _ => Ok(()),
        }
    }
}

impl HistoryAccess for Storage {
    fn access_history<T>(
        &self,
        last_height: Height,
        read: impl Fn(&History) -> Result<T, ReadError>,
    ) -> Result<T, ReadError> {
        self.log_queue.wait_for_height(last_height);
        read(&self.history)
    }
}

impl HistoryStore for Storage {
    fn require_segments(&self, segments: &[Segment]) {
        self.history.require_segments(segments);
    }

    fn set_segmented_height(&self, height: Height) {
        self.history.set_segmented_height(height);
    }

    fn raise_watermark(&self, watermark: Height) {
        self.history.raise_watermark(watermark);
    }

    fn list_gaps(&self) -> HistoryGaps {
        let can_store = self.can_grow();
        let mut gaps = HistoryGaps { can_store, ..self.history.list_gaps() };
        // The member must not count as healthy, since no peer could fetch its snapshot.
        let snapshot_height = self.manifest.get_manifest().get_snapshot_height();
        gaps.is_checked &= !self.chunks.is_snapshot_damaged(snapshot_height)
            && self.pages.list_suspects(snapshot_height).is_empty();
        gaps
    }

    fn store_blocks(&self, blocks: Vec<StoredBlock>) -> io::Result<bool> {
        // Repair must not use up the reserve between two periodic measurements.
        let space = self.layout.file_system.measure_space(&self.layout.root)?;
        self.space.lock().record_space(&self.config, space);
        if !self.can_grow() {
            return Ok(false);
        }
        match self.history.store_blocks(blocks) {
            Err(error) if crate::file_system::is_space_error(&error) => Ok(false),
            result => result.map(|()| true),
        }
    }

    fn cache_requests(&self, height: Height, requests: &[Request]) {
        if self.can_grow() {
            self.history.cache_requests(height, requests);
        }
    }

    fn mark_chain_as_abandoned(&self) -> io::Result<()> {
        self.layout.file_system.replace_file(&get_abandonment_path(&self.layout.root), &[])
    }
}

impl SnapshotStore for Storage {
    fn write_chunk_with_prefix(
        &self,
        height: Height,
        index: u32,
        chunk: &Chunk,
        prefix_length: Option<usize>,
    ) -> io::Result<()> {
        self.chunks.write_chunk(height, index, chunk, prefix_length)
    }

    fn link_chunk(&self, height: Height, index: u32, digest: &Digest) -> bool {
        self.chunks.link_chunk(height, index, digest)
    }

    fn read_chunk(&self, height: Height, index: u32) -> Result<Bytes, ReadError> {
        self.chunks.read_chunk(height, index).with_height(height)
    }

    fn report_chunk_damage(&self) {
        self.chunks.mark_damage();
    }

    fn read_chunk_prefixes(
        &self,
        height: Height,
        indexes: &[u32],
    ) -> Vec<Result<Chunk, ReadError>> {
        let read_chunk = |&index: &u32| self.chunks.read_prefix(height, index).with_height(height);
        self.layout.file_system.read_in_parallel(indexes, read_chunk)
    }

    fn lease_snapshot(&self, peer: ReplicaId, height: Height) -> bool {
        self.snapshots.lease_snapshot(peer, height)
    }

    fn commit_snapshot(&self, certificate: &SnapshotCertificate) -> io::Result<()> {
        self.snapshots.commit_snapshot(certificate, self.is_disk_full())
    }
}

impl CheckpointStore for Storage {
    fn write_checkpoint(
        &self,
        height: Height,
        pages: &mut dyn ExactSizeIterator<Item = CheckpointPage>,
    ) {
        if !self.is_disk_full()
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
}

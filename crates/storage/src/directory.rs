//! Reads a data directory without its lock, also while its replica runs.

use std::io;
use std::path::Path;
use std::sync::Arc;

use bytes::Bytes;
use parking_lot::Mutex;
use wulan_types::{Digest, Height, ReplicaId, SnapshotCertificate};

use crate::StorageError;
use crate::file_system::{FileSystem, OsFileSystem};
use crate::history::{
    HeightContext, History, HistoryAccess, HistoryGaps, HistoryReader, LegacyHistory, ReadError,
    Segment, SegmentSource,
};
use crate::layout::Layout;
use crate::log::scan_certified_heights;
use crate::manifest::Manifest;
use crate::restorations::{Restoration, read_restorations, reject_abandoned_directory};
use crate::snapshots::{ChunkStore, PageStore, list_chain_states, read_chain_state};

/// The blocks that a data directory had when it was opened. It follows them into new segments.
pub struct HistoryDirectory {
    layout: Layout,
    manifest: Manifest,
    history: History,
    chunks: ChunkStore,
    log_damage: Option<String>,
    /// The loads that have found new files, on any thread.
    load_count: Mutex<u64>,
}

impl HistoryDirectory {
    /// Opens the segments, the fragments and the log after the latest snapshot.
    pub fn open(data_directory: &Path) -> Result<Self, StorageError> {
        reject_abandoned_directory(data_directory)?;
        Self::open_on_file_system(Arc::new(OsFileSystem), data_directory, true)
    }

    /// Like [`Self::open`], without the cost of reading the log.
    pub fn open_segments(data_directory: &Path) -> Result<Self, StorageError> {
        Self::open_on_file_system(Arc::new(OsFileSystem), data_directory, false)
    }

    /// Opens a directory of `member` that has only the files of `legacy`.
    pub fn open_legacy(
        data_directory: &Path,
        cluster_id: Digest,
        member: ReplicaId,
        legacy: Arc<dyn LegacyHistory>,
    ) -> Result<Self, StorageError> {
        let watermark = legacy.list_heights().first().map_or(1, |run| *run.start());
        let manifest = Manifest { cluster_id, owner: member, watermark, ..Manifest::default() };
        let layout = Layout {
            file_system: Arc::new(OsFileSystem),
            root: data_directory.into(),
            secret: manifest.secret,
        };
        let history = History::open_directory(layout.clone(), &manifest, false)?;
        history.attach_legacy_history(legacy);
        Ok(Self {
            chunks: ChunkStore::new(layout.clone()),
            layout,
            manifest,
            history,
            log_damage: None,
            load_count: Mutex::default(),
        })
    }

    pub fn open_on_file_system(
        file_system: Arc<dyn FileSystem>,
        data_directory: &Path,
        reads_log: bool,
    ) -> Result<Self, StorageError> {
        let mut manifest = Manifest::load_file(&*file_system, data_directory)?;
        let layout = Layout { file_system, root: data_directory.into(), secret: manifest.secret };
        // Blocks move from the log to the other files, so the log is read first.
        let (heights, log_damage) = loop {
            let scan = reads_log.then(|| scan_certified_heights(&layout, &manifest));
            let replay_file = manifest.get_replay_file();
            manifest = Manifest::load_file(&*layout.file_system, data_directory)?;
            // Otherwise the replica has recycled a file during the scan.
            if manifest.first_log_file <= replay_file {
                break scan.transpose()?.unwrap_or_default();
            }
        };
        let history = History::open_directory(layout.clone(), &manifest, false)?;
        history.publish_heights(heights);
        Ok(Self {
            chunks: ChunkStore::new(layout.clone()),
            layout,
            manifest,
            history,
            log_damage,
            load_count: Mutex::default(),
        })
    }

    /// Serves reads below the watermark from `archive`.
    pub fn attach_archive(&self, archive: Arc<dyn HistoryReader>) {
        self.history.attach_archive(archive);
    }

    /// Also serves the heights of `legacy` that the replica has yet to convert.
    pub fn attach_legacy_history(&self, legacy: Arc<dyn LegacyHistory>) {
        self.history.attach_legacy_history(legacy);
    }

    pub fn get_cluster_id(&self) -> Digest {
        self.manifest.cluster_id
    }

    pub fn get_member(&self) -> ReplicaId {
        self.manifest.owner
    }

    /// Describes a loss of synced records after the latest snapshot. Later blocks may have existed.
    pub fn get_log_damage(&self) -> Option<&str> {
        self.log_damage.as_deref()
    }

    pub fn list_restorations(&self) -> io::Result<Vec<Restoration>> {
        read_restorations(&self.layout)
    }

    /// Lists the heights that no file has, and the damage that reads have found.
    pub fn list_gaps(&self) -> HistoryGaps {
        self.history.list_gaps()
    }

    /// Lists the sealed segments, without ids.
    pub fn list_segments(&self) -> Vec<Segment> {
        self.history.list_sealed_segments()
    }

    pub fn open_source(&self, segment: &Segment) -> Arc<dyn SegmentSource> {
        self.history.open_segment_source(segment)
    }

    /// Reads the certificates of the previous and the current snapshot.
    pub fn list_snapshots(&self) -> Vec<Result<SnapshotCertificate, ReadError>> {
        let snapshots = self.manifest.snapshots.iter();
        snapshots.map(|own| self.chunks.read_certificate(own).with_height(own.height)).collect()
    }

    /// Returns whether the replica still keeps the snapshot at `height`, so that a failed read of it
    /// is damage.
    pub fn has_snapshot(&self, height: Height) -> Result<bool, StorageError> {
        Ok(self.load_manifest()?.snapshots.iter().any(|snapshot| snapshot.height == height))
    }

    pub fn read_chunk(&self, height: Height, index: u32) -> Result<Bytes, ReadError> {
        self.chunks.read_chunk(height, index).with_height(height)
    }

    /// Reads a page of references that a snapshot lists.
    pub fn read_record_page(&self, id: wulan_types::PageId) -> io::Result<wulan_types::Chunk> {
        PageStore::new(self.layout.clone()).verify_page(id, false)
    }

    /// Lists the heights of the snapshots whose first chunk is kept for audits.
    pub fn list_chain_states(&self) -> io::Result<Vec<Height>> {
        list_chain_states(&self.layout)
    }

    /// Returns the certificate and the first chunk of the snapshot at `height`. Neither is verified.
    pub fn read_chain_state(
        &self,
        height: Height,
    ) -> io::Result<Option<(SnapshotCertificate, Vec<u8>)>> {
        read_chain_state(&self.layout, height)
    }

    fn load_manifest(&self) -> Result<Manifest, StorageError> {
        Manifest::load_file(&*self.layout.file_system, &self.layout.root)
    }

    /// Returns the new `load_count`.
    fn load_new_files(&self) -> Result<u64, StorageError> {
        let mut load_count = self.load_count.lock();
        *load_count += u64::from(self.history.load_files(&self.load_manifest()?)?);
        Ok(*load_count)
    }
}

impl HistoryAccess for HistoryDirectory {
    fn access_history<T>(
        &self,
        _last_height: Height,
        read: impl Fn(&History) -> Result<T, ReadError>,
    ) -> Result<T, ReadError> {
        loop {
            let load_count = *self.load_count.lock();
            match read(&self.history) {
                // The replica may have sealed or pruned the block, and deleted the known copy.
                Err(ReadError::Damaged { .. })
                    if self.load_new_files().is_ok_and(|count| count > load_count) => {}
                result => return result,
            }
        }
    }
}

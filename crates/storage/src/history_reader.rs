//! Read-only access to a history, also while its replica runs.

use std::collections::BTreeMap;
use std::io;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use bytes::Bytes;
use rangemap::RangeInclusiveSet;
use wulan_types::{
    Batch, Block, BlockCertificate, BlockHeader, Digest, Height, ReplicaId, Request,
    SnapshotCertificate,
};

use crate::StorageError;
use crate::archive_file::{ArchiveFile, list_archived_buckets};
use crate::catalog::Slot;
use crate::chain_states::read_chain_state;
use crate::chunks::ChunkStore;
use crate::error::{PathContext, create_data_error};
use crate::frame::FrameKind;
use crate::full_block::FullBlock;
use crate::layout::{FileId, Layout, Location, SegmentId, get_bucket, get_bucket_heights};
use crate::manifest::Manifest;
use crate::packed_block::read_block;
use crate::payload_files::PayloadFiles;
use crate::records::{StoredCertificate, read_certificate};
use crate::segment_scan::SegmentScan;

/// One stored copy of a block. Its batches have been read, and match the ids that it lists. The
/// caller verifies the block against its header, and the certificate's signatures.
#[derive(Debug, Clone)]
pub struct StoredBlock {
    pub block: Arc<Block>,
    pub certificate: BlockCertificate,
    /// The most complete stored form of each batch.
    pub batches: Vec<Arc<Batch>>,
    /// The file that holds the certificate.
    pub path: PathBuf,
}

impl StoredBlock {
    fn new(full_block: FullBlock, path: PathBuf, payloads: &PayloadFiles) -> Self {
        let FullBlock { block, certificate, mut batches } = full_block;
        for batch in batches.iter_mut().filter(|batch| !batch.is_full()) {
            if let Some(added) = payloads.read_batch(block.header.height, &batch.id) {
                *batch = added;
            }
        }
        Self { block, certificate, batches, path }
    }
}

/// Iterates over the blocks that were certified when it was opened, by height. A block that is in
/// both the data directory and the archive comes twice.
///
/// It skips heights that are pruned or missing, so the caller checks that they are consecutive.
/// A damaged block yields an error, and iteration can continue after it.
pub struct HistoryReader {
    layout: Layout,
    manifest: Manifest,
    archive_directory: Option<PathBuf>,
    archive_file: Option<ArchiveFile>,
    payloads: PayloadFiles,
    /// Certificates after the snapshot, whose slots may not be written.
    recent_certificates: BTreeMap<Height, Location>,
    damaged_segment: Option<SegmentId>,
    /// The heights that the data directory or the archive may hold.
    candidate_heights: RangeInclusiveSet<Height>,
    next_height: Height,
    /// Whether the data directory's copy of `next_height` has been yielded.
    is_archive_next: bool,
    last_height: Height,
}

impl HistoryReader {
    /// Opens `data_directory` without locking it. `archive_directory` supplies pruned blocks.
    pub fn open(
        data_directory: &Path,
        archive_directory: Option<&Path>,
    ) -> Result<Self, StorageError> {
        for directory in archive_directory.into_iter().chain([data_directory]) {
            std::fs::read_dir(directory).with_path(directory)?;
        }
        let manifest = Manifest::load_file(data_directory)?;
        let layout = Layout { root: data_directory.into(), secret: manifest.secret };
        let mut reader = Self {
            payloads: PayloadFiles::new(layout.clone(), archive_directory.map(Path::to_path_buf)),
            layout,
            archive_directory: archive_directory.map(Path::to_path_buf),
            archive_file: None,
            recent_certificates: BTreeMap::new(),
            damaged_segment: None,
            candidate_heights: RangeInclusiveSet::new(),
            next_height: 1,
            is_archive_next: false,
            last_height: manifest.durable_height,
            manifest,
        };
        reader.scan_recent_segments()?;
        let live_heights = reader.manifest.oldest_height..=reader.last_height;
        reader.candidate_heights.extend(Some(live_heights).filter(|heights| !heights.is_empty()));
        let buckets = archive_directory.map(list_archived_buckets).transpose()?;
        reader.candidate_heights.extend(buckets.into_iter().flatten().map(get_bucket_heights));
        Ok(reader)
    }

    fn scan_recent_segments(&mut self) -> io::Result<()> {
        let first_segment = self.manifest.get_replay_segment();
        let last_segment = self.layout.find_last_segment(first_segment)?.unwrap_or(first_segment);
        for segment in first_segment..=last_segment {
            let Some(scan) = SegmentScan::read_settled_segment(&self.layout, segment)? else {
                continue;
            };
            self.damaged_segment = self.damaged_segment.or(scan.is_damaged().then_some(segment));
            for frame in scan.frames.iter().filter(|frame| frame.kind == FrameKind::Certificate) {
                let stored: StoredCertificate = borsh::from_slice(scan.get_payload(frame))?;
                let height = stored.certificate.header.height;
                if stored.locations.is_some() {
                    let (file, offset) = (FileId::Segment(segment), frame.range.start as u64);
                    self.recent_certificates.insert(height, Location { file, offset });
                    self.last_height = self.last_height.max(height);
                }
            }
        }
        Ok(())
    }

    /// Returns the digest of the genesis that the directory belongs to.
    pub fn get_cluster_id(&self) -> Digest {
        self.manifest.cluster_id
    }

    /// Returns the member that the directory belongs to. Release 0.1.0 did not record it.
    pub fn get_owner(&self) -> Option<ReplicaId> {
        self.manifest.owner
    }

    /// Reads the requests at `height` that are stored without the rest of their batch.
    pub fn read_added_requests(&self, height: Height) -> Vec<Request> {
        self.payloads.read_requests(height)
    }

    /// Returns the latest height that the data directory should hold.
    pub fn get_last_height(&self) -> Height {
        self.last_height
    }

    /// Makes iteration continue with the first stored block at or above `height`.
    pub fn seek_height(&mut self, height: Height) {
        (self.next_height, self.is_archive_next) = (height.max(1), false);
    }

    /// Seeks to the lowest height whose next readable block satisfies the monotonic `predicate`,
    /// and returns that height.
    pub fn seek_first(&mut self, predicate: impl Fn(&BlockHeader) -> bool) -> Height {
        let (mut low, mut high) = (1, self.last_height + 1);
        while low < high {
            let middle = low.midpoint(high);
            self.seek_height(middle);
            match self.find_map(Result::ok) {
                Some(StoredBlock { block, .. }) if !predicate(&block.header) => {
                    low = block.header.height + 1
                }
                _ => high = middle,
            }
        }
        self.seek_height(low);
        low
    }

    /// Fails if the log after the snapshot has lost synced frames, which may be the latest blocks.
    pub fn verify_recent_log(&self) -> io::Result<()> {
        self.damaged_segment.map_or(Ok(()), |segment| {
            Err(create_data_error("a synced frame is invalid"))
                .with_path(&self.layout.get_segment_path(segment))
        })
    }

    /// Lists the stored snapshots, oldest first.
    pub fn list_snapshots(&self) -> Result<Vec<SnapshotCertificate>, StorageError> {
        let snapshots = Manifest::load_file(&self.layout.root)?.snapshots.into_iter();
        Ok(snapshots.map(|snapshot| snapshot.certificate).collect())
    }

    /// Reads a chunk of a listed snapshot. Returns `None` if the replica has deleted the snapshot.
    pub fn read_chunk(
        &self,
        snapshot: &SnapshotCertificate,
        index: u32,
    ) -> Result<Option<Bytes>, StorageError> {
        match ChunkStore::new(self.layout.clone()).read_chunk(snapshot.manifest.height, index) {
            Err(_) if !self.list_snapshots()?.contains(snapshot) => Ok(None),
            result => Ok(Some(result?)),
        }
    }

    /// Returns the unverified certificate and first chunk of the snapshot at `height`, if they are stored.
    pub fn read_chain_state(
        &self,
        height: Height,
    ) -> Result<Option<(SnapshotCertificate, Vec<u8>)>, StorageError> {
        let mut snapshots = self.manifest.snapshots.iter().map(|snapshot| &snapshot.certificate);
        if let Some(snapshot) = snapshots.find(|snapshot| snapshot.manifest.height == height)
            && let Some(chunk) = self.read_chunk(snapshot, 0)?
        {
            return Ok(Some((snapshot.clone(), chunk.into())));
        }
        Ok(read_chain_state(&self.layout, height)?)
    }

    /// Reads the data directory's copy of a block, without the full form of any batch.
    pub(crate) fn read_block_only(
        &self,
        height: Height,
    ) -> io::Result<(Arc<Block>, BlockCertificate)> {
        let location = match self.recent_certificates.get(&height) {
            Some(&location) if height > self.manifest.durable_height => location,
            _ => Slot::read_file(&self.layout, height)?.certificate,
        };
        let mut stored = read_certificate(&self.layout, location)?;
        let block = read_block(&self.layout, stored.take_locations()?.block, height)?.block;
        Ok((block, stored.certificate))
    }

    fn read_live_frames(&self, height: Height) -> io::Result<StoredBlock> {
        let (location, block) = match self.recent_certificates.get(&height) {
            // Recovery rewrites the slots above `durable_height`.
            Some(&location) if height > self.manifest.durable_height => {
                (location, FullBlock::read_frames(&self.layout, location, height)?)
            }
            _ => {
                let slot = Slot::read_file(&self.layout, height)?;
                (slot.certificate, slot.read_full_block(&self.layout, height)?)
            }
        };
        Ok(StoredBlock::new(block, self.layout.get_file_path(location.file), &self.payloads))
    }

    fn read_live_block(&mut self, height: Height) -> Result<Option<StoredBlock>, StorageError> {
        if !(self.manifest.oldest_height..=self.last_height).contains(&height) {
            return Ok(None);
        }
        let result = self.read_live_frames(height);
        if result.is_err() && self.is_expected(height) {
            // The replica may have pruned it meanwhile.
            let durable_height = self.manifest.durable_height;
            self.manifest = Manifest { durable_height, ..Manifest::load_file(&self.layout.root)? };
        }
        match result {
            Err(cause) if self.is_expected(height) => {
                Err(StorageError::UnreadableBlock { height, cause })
            }
            result => Ok(result.ok()),
        }
    }

    /// Certificates are written in order of height, so any gap that the manifest lacks is damage.
    fn is_expected(&self, height: Height) -> bool {
        let manifest = &self.manifest;
        height >= manifest.oldest_height
            && !manifest.missing_heights.iter().any(|gap| gap.contains(&height))
    }

    fn read_archived_block(&mut self, height: Height) -> io::Result<Option<StoredBlock>> {
        let (Some(directory), bucket) = (&self.archive_directory, get_bucket(height)) else {
            return Ok(None);
        };
        let is_open = self.archive_file.as_ref().is_some_and(|file| file.get_bucket() == bucket);
        let read_block = |file: &ArchiveFile| {
            Ok(file
                .read_full_block(height)?
                .map(|block| StoredBlock::new(block, file.get_path().into(), &self.payloads)))
        };
        if is_open && let Some(block) = self.archive_file.as_ref().map_or(Ok(None), read_block)? {
            return Ok(Some(block));
        }
        // The replica may have added the block to the file, and pruned it, since the file was opened.
        if is_open && height >= self.manifest.oldest_height {
            return Ok(None);
        }
        self.archive_file = ArchiveFile::open(directory, bucket)?;
        let Some(file) = &self.archive_file else { return Ok(None) };
        file.verify_structure()?;
        read_block(file)
    }

    /// Returns the lowest height from `next_height` on that may be stored.
    fn find_next_candidate(&self) -> Option<Height> {
        let later_heights = self.next_height..=Height::MAX;
        let run = self.candidate_heights.overlapping(&later_heights).next()?;
        Some(self.next_height.max(*run.start()))
    }
}

impl Iterator for HistoryReader {
    type Item = Result<StoredBlock, StorageError>;

    fn next(&mut self) -> Option<Self::Item> {
        loop {
            let height = self.find_next_candidate()?;
            let result = if self.is_archive_next {
                self.seek_height(height + 1);
                self.read_archived_block(height)
                    .map_err(|cause| StorageError::UnreadableBlock { height, cause })
            } else {
                self.is_archive_next = true;
                self.read_live_block(height)
            };
            if let Some(result) = result.transpose() {
                return Some(result);
            }
        }
    }
}

//! Read-only access to a history, also while its replica runs.

use std::collections::BTreeMap;
use std::io;
use std::ops::Range;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use bytes::Bytes;
use rangemap::RangeInclusiveSet;
use wulan_types::{
    Batch, Block, BlockCertificate, BlockHeader, Digest, Height, ReplicaId, Request,
    SnapshotCertificate,
};

use crate::StorageError;
use crate::archive_bucket::{ArchiveBucket, BucketOpener};
use crate::archive_directory::ArchiveDirectory;
use crate::catalog::Slot;
use crate::chain_states::read_chain_state;
use crate::chunks::ChunkStore;
use crate::error::{PathContext, create_data_error};
use crate::frame::FrameKind;
use crate::full_block::FullBlock;
use crate::layout::{
    BucketId, FileId, Layout, Location, SegmentId, get_bucket, get_bucket_heights,
};
use crate::manifest::Manifest;
use crate::packed_block::read_block;
use crate::payload_files::{FoundPayloads, PayloadFiles, Volume, get_height_keys};
use crate::records::{StoredCertificate, read_certificate};
use crate::segment_chain::SegmentChain;
use crate::segment_scan::SegmentScan;
use crate::shares::Owner;

/// How far other members rely on the full copy of a batch.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum CopyDuty {
    /// They still keep their shares.
    Queued,
    /// It was made once, or too many of them have pruned their shares.
    Due,
}

/// One stored copy of a block. Its batches have been read, and match the ids that it lists. The
/// caller verifies the block against its header, and the certificate's signatures.
#[derive(Debug, Clone)]
pub struct StoredBlock {
    pub block: Arc<Block>,
    pub certificate: BlockCertificate,
    /// The most complete form of each batch in any copy.
    pub batches: Vec<Arc<Batch>>,
    /// The requests that are stored without the rest of their batch.
    pub added_requests: Vec<Request>,
    /// The digests of the requests that are stored as a proof that their shards are inconsistent.
    pub inconsistent_requests: Vec<Digest>,
    /// Damage that may hide payloads of the block. They may have been repaired since.
    pub payload_damage: Option<String>,
    /// The file that holds the certificate.
    pub path: PathBuf,
}

/// A block, and the file that holds its certificate.
type BlockCopy = (FullBlock, PathBuf);

/// Iterates over the blocks that were certified when it was opened, by height. A block that is in
/// both the data directory and the archive comes twice.
///
/// It skips heights that are pruned or missing, so the caller checks that they are consecutive.
/// A damaged block yields an error, and iteration can continue after it.
pub struct HistoryReader {
    layout: Layout,
    manifest: Manifest,
    archive: Option<BucketOpener>,
    archive_bucket: Option<ArchiveBucket>,
    last_archived_bucket: Option<BucketId>,
    /// The heights at which the data directory is ignored.
    archive_only_heights: Range<Height>,
    payloads: PayloadFiles,
    /// The last bucket that was found to be deleted from the data directory.
    pruned_bucket: Option<BucketId>,
    /// Certificates after the snapshot, whose slots may not be written.
    recent_certificates: BTreeMap<Height, Location>,
    damaged_segment: Option<(SegmentId, &'static str)>,
    /// The highest height with a slot, which the log may have lost.
    indexed_height: Height,
    /// The heights that the data directory or the archive may hold.
    candidate_heights: RangeInclusiveSet<Height>,
    next_height: Height,
    /// The copies of the previous height that have not been yielded.
    copies: std::vec::IntoIter<Result<StoredBlock, StorageError>>,
    last_height: Height,
}

impl HistoryReader {
    /// Opens `data_directory` without locking it. `archive_directory` supplies pruned blocks.
    pub fn open(
        data_directory: &Path,
        archive_directory: Option<&Path>,
    ) -> Result<Self, StorageError> {
        // A rollover or pruning during the scan looks like a lost segment, but not twice.
        let mut previous_damage = None;
        loop {
            let reader = Self::scan_directories(data_directory, archive_directory)?;
            if [None, previous_damage].contains(&reader.damaged_segment) {
                return Ok(reader);
            }
            previous_damage = reader.damaged_segment;
        }
    }

    fn scan_directories(
        data_directory: &Path,
        archive_directory: Option<&Path>,
    ) -> Result<Self, StorageError> {
        for directory in archive_directory.into_iter().chain([data_directory]) {
            std::fs::read_dir(directory).with_path(directory)?;
        }
        let manifest = Manifest::load_file(data_directory)?;
        let layout = Layout { root: data_directory.into(), secret: manifest.secret };
        let directory = archive_directory.map(ArchiveDirectory::new);
        let mut reader = Self {
            payloads: PayloadFiles::new(layout.clone(), directory.clone()),
            layout,
            archive: directory.map(|directory| BucketOpener::new(directory, Some(&manifest))),
            archive_bucket: None,
            last_archived_bucket: None,
            archive_only_heights: 0..0,
            pruned_bucket: None,
            recent_certificates: BTreeMap::new(),
            damaged_segment: None,
            indexed_height: 0,
            candidate_heights: RangeInclusiveSet::new(),
            next_height: 1,
            copies: Default::default(),
            last_height: manifest.durable_height,
            manifest,
        };
        // A block is archived after it is logged, so a listed bucket is not ahead of an intact log.
        let buckets = reader.archive.as_ref().map(BucketOpener::list_buckets).transpose()?;
        // A slot is written after its block, so the scan of the log comes second.
        reader.indexed_height = Slot::find_last_height(&reader.layout, reader.last_height)?;
        reader.scan_recent_segments()?;
        let live_heights = reader.manifest.oldest_height..=reader.last_height;
        reader.candidate_heights.extend(Some(live_heights).filter(|heights| !heights.is_empty()));
        let buckets = buckets.unwrap_or_default();
        reader.last_archived_bucket = buckets.keys().max().copied();
        reader.candidate_heights.extend(buckets.into_keys().map(get_bucket_heights));
        Ok(reader)
    }

    fn scan_recent_segments(&mut self) -> io::Result<()> {
        let first_segment = self.manifest.get_replay_segment();
        let last_segment = self.layout.find_last_segment(first_segment)?;
        let end_segment = last_segment.map_or(first_segment, |segment| segment + 1);
        let (mut chain, mut lost_segment) = (SegmentChain::default(), None);
        for segment in first_segment..end_segment {
            let Some(scan) = SegmentScan::read_settled_segment(&self.layout, segment)? else {
                lost_segment = Some(segment);
                continue;
            };
            let truncated = chain.add_segment(segment, scan.end_offset, scan.is_sealed());
            lost_segment = truncated.first().map(|&(segment, _)| segment).or(lost_segment);
            // Damage before the snapshot shows in its block, unless that has been repaired.
            let replay_start = (first_segment, self.manifest.replay_offset);
            if scan.damaged_ranges.iter().any(|range| (segment, range.end) > replay_start) {
                self.damaged_segment.get_or_insert((segment, "a synced frame is invalid"));
            }
            for frame in scan.frames.iter().filter(|frame| frame.kind == FrameKind::Certificate) {
                let stored: StoredCertificate = borsh::from_slice(scan.get_payload(frame))?;
                let height = stored.certificate.header.height;
                if stored.locations.is_some() {
                    let (file, offset) = (FileId::Segment(segment), frame.range.start as u64);
                    self.recent_certificates.insert(height, Location { file, offset });
                    self.last_height = self.last_height.max(height);
                    // The blocks of a lost segment now show as a gap.
                    lost_segment = None;
                }
            }
        }
        if chain.lacks_last_segment() && (last_segment.is_some() || self.last_height > 0) {
            lost_segment = Some(end_segment);
        }
        let loss = lost_segment.map(|segment| (segment, "the segment is missing or truncated"));
        self.damaged_segment = self.damaged_segment.or(loss);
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

    /// Returns whether the owner is to store all requests of `batch` at `height`, because other
    /// members prune their shares.
    pub fn find_copy_duty(&self, height: Height, batch: &Batch) -> Option<CopyDuty> {
        let (manifest, mode) = (&self.manifest, usize::from(batch.is_coded()));
        if height < manifest.get_first_expected_copy(mode) {
            None
        } else if height <= manifest.max_copied_heights[mode].max(manifest.due_copy_heights[mode]) {
            Some(CopyDuty::Due)
        } else {
            (height <= manifest.queued_copy_heights[mode]).then_some(CopyDuty::Queued)
        }
    }

    /// Returns the latest height that the data directory should hold.
    pub fn get_last_height(&self) -> Height {
        self.last_height.max(self.indexed_height)
    }

    /// Ignores the data directory from `start_height` to the end of the archive, so that it hides
    /// nothing that the archive lacks. An empty archive is to hold all complete buckets.
    pub fn isolate_archive(&mut self, start_height: Height) {
        let next_bucket = (self.last_archived_bucket)
            .map_or(get_bucket(self.last_height + 1), |bucket| bucket + 1);
        let end_height = (self.find_last_archived_height())
            .map_or(*get_bucket_heights(next_bucket).start(), |height| height + 1);
        self.archive_only_heights = start_height..end_height;
    }

    /// Returns the pruned heights after the last block of the isolated archive, or none if it is empty.
    pub fn get_heights_pruned_after_archive(&self) -> Range<Height> {
        self.last_archived_bucket
            .map_or(0..0, |_| self.archive_only_heights.end..self.manifest.oldest_height)
    }

    /// Pruning also archives a part of a bucket. Returns `None` if the last bucket is damaged.
    fn find_last_archived_height(&self) -> Option<Height> {
        let files = self.archive.as_ref()?.open_bucket(self.last_archived_bucket?).ok()?;
        files.verify_structure().ok()?;
        get_bucket_heights(files.bucket).rfind(|&height| files.has_height(height))
    }

    /// Makes iteration continue with the first stored block at or above `height`.
    pub fn seek_height(&mut self, height: Height) {
        (self.next_height, self.copies) = (height.max(1), Default::default());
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
        self.damaged_segment.map_or(Ok(()), |(segment, cause)| {
            Err(create_data_error(cause)).with_path(&self.layout.get_segment_path(segment))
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
        &mut self,
        height: Height,
    ) -> Result<Option<(Arc<Block>, BlockCertificate)>, StorageError> {
        self.read_live(height, |reader| {
            let location = match reader.recent_certificates.get(&height) {
                Some(&location) if height > reader.manifest.durable_height => location,
                _ => Slot::read_file(&reader.layout, height)?.certificate,
            };
            let mut stored = read_certificate(&reader.layout, location)?;
            let block = read_block(&reader.layout, stored.take_locations()?.block, height)?.block;
            Ok((block, stored.certificate))
        })
    }

    fn read_live_frames(&self, height: Height) -> io::Result<BlockCopy> {
        let read_slot = || {
            let slot = Slot::read_file(&self.layout, height)?;
            io::Result::Ok((slot.certificate, slot.read_full_block(&self.layout, height)?))
        };
        let (location, block) = match self.recent_certificates.get(&height) {
            // Recovery rewrites the slots above `durable_height`, unless they point to a repair.
            Some(&location) if height > self.manifest.durable_height => {
                let logged = FullBlock::read_frames(&self.layout, location, height);
                logged.map(|block| (location, block)).or_else(|error| read_slot().or(Err(error)))?
            }
            _ => read_slot()?,
        };
        Ok((block, self.layout.get_file_path(location.file)))
    }

    fn read_live<T>(
        &mut self,
        height: Height,
        read: impl FnOnce(&Self) -> io::Result<T>,
    ) -> Result<Option<T>, StorageError> {
        if !(self.manifest.oldest_height..=self.last_height).contains(&height)
            || self.archive_only_heights.contains(&height)
        {
            return Ok(None);
        }
        let result = read(self);
        if result.is_err() && self.is_expected(height) {
            // The replica may have pruned it meanwhile.
            let durable_height = self.manifest.durable_height;
            self.manifest = Manifest { durable_height, ..Manifest::load_file(&self.layout.root)? };
            self.archive_bucket = None;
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

    fn read_archived_block(&mut self, height: Height) -> io::Result<Option<BlockCopy>> {
        let (Some(archive), bucket) = (&self.archive, get_bucket(height)) else { return Ok(None) };
        let files = match self.archive_bucket.take().filter(|files| files.bucket == bucket) {
            Some(files) => files,
            None => {
                archive.directory.discard_listings();
                archive.open_bucket(bucket)?
            }
        };
        let files = self.archive_bucket.insert(files);
        let file = files.files.iter().find(|file| file.get_header(height).is_some());
        match files.read_full_block(height)?.zip(file) {
            Some((block, file)) => Ok(Some((block, file.get_path().into()))),
            None if height <= self.last_height => files.verify_structure().map(|()| None),
            None => Ok(None),
        }
    }

    fn read_payloads(&mut self, height: Height) -> FoundPayloads {
        let (keys, bucket) = (get_height_keys(height), get_bucket(height));
        let mut found = match self.archive_only_heights.contains(&height) {
            true => FoundPayloads::default(),
            false => self.payloads.read_payloads(Volume::Data, keys.clone()),
        };
        let Some(archive) = &self.archive else { return found };
        // The replica may have archived and pruned the bucket since the archive was listed.
        // Pruning deletes the slots first.
        if bucket >= get_bucket(self.manifest.oldest_height)
            && !self.layout.get_bucket_path(bucket, "heights").exists()
            && self.pruned_bucket.replace(bucket) != Some(bucket)
        {
            archive.directory.discard_listings();
        }
        found.add_results(self.payloads.read_payloads(Volume::Archive, keys));
        found
    }

    fn read_copies(&mut self, height: Height) -> Vec<Result<StoredBlock, StorageError>> {
        let live = self.read_live(height, |reader| reader.read_live_frames(height));
        let archived = (self.read_archived_block(height))
            .map_err(|cause| StorageError::UnreadableBlock { height, cause });
        let copies = Vec::from_iter([live, archived].into_iter().filter_map(Result::transpose));
        let blocks = Vec::from_iter(copies.iter().flatten().map(|(block, _)| block.clone()));
        let found = if blocks.is_empty() { Default::default() } else { self.read_payloads(height) };
        let complete_copy = |(FullBlock { block, certificate, mut batches }, path)| {
            for batch in &mut batches {
                Owner(self.manifest.owner).complete_batch(batch, |batch| {
                    let forms = blocks.iter().filter_map(|block| block.find_batch(&batch.id));
                    Vec::from_iter(forms.chain(found.list_batches(&batch.id)))
                });
            }
            let (added_requests, payload_damage) = (found.list_requests(), found.damage.clone());
            StoredBlock {
                block,
                certificate,
                batches,
                added_requests,
                inconsistent_requests: found.list_inconsistent_requests(),
                payload_damage,
                path,
            }
        };
        copies.into_iter().map(|copy| copy.map(complete_copy)).collect()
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
            if let Some(copy) = self.copies.next() {
                return Some(copy);
            }
            let height = self.find_next_candidate()?;
            (self.next_height, self.copies) = (height + 1, self.read_copies(height).into_iter());
        }
    }
}

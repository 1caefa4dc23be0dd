//! Payloads that arrived after their block: full or shard forms of compact batches, and single requests.
//!
//! Each bucket has a `.payloads` file in the data directory until it is pruned. Its frames are copied
//! to the archive with the bucket's blocks, and later ones as they arrive.

use std::collections::{BTreeMap, BTreeSet};
use std::fs;
use std::io;
use std::ops::RangeInclusive;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use parking_lot::{Mutex, MutexGuard};
use rangemap::RangeInclusiveSet;
use wulan_types::{Batch, BatchId, Digest, Height, Payload, Request, decode_request};

use crate::archive_directory::ArchiveDirectory;
use crate::catalog::{read_payload_length, write_payload_length};
use crate::error::PathContext;
use crate::files::{
    SYNC_INTERVAL_BYTES, allow_missing, get_file_length, open_for_writing, read_intact_sectors,
    replace_file,
};
use crate::layout::{BucketId, Layout, get_bucket, get_bucket_heights};
use crate::payload_frames::{FrameKey, PayloadFrames};

pub(crate) const EXTENSION: &str = "payloads";
/// Stands for the height of a batch whose block a snapshot has skipped.
const UNKNOWN_HEIGHT: Height = 0;
const MAX_REPORTED_FRAMES: usize = 65_536;

#[derive(Clone, Copy)]
pub(crate) enum Volume {
    Data,
    Archive,
}

/// The valid payloads that a read found, and the last damage that may hide others.
#[derive(Default)]
pub(crate) struct FoundPayloads {
    pub payloads: Vec<Payload>,
    pub damage: Option<String>,
}

impl FoundPayloads {
    pub fn list_batches(&self, id: &BatchId) -> Vec<Arc<Batch>> {
        let batches = self.payloads.iter().filter_map(|payload| match payload {
            Payload::Batch(batch) if batch.id == *id => Some(batch.clone()),
            _ => None,
        });
        batches.collect()
    }

    /// Lists each request once.
    pub fn list_requests(&self) -> Vec<Request> {
        let mut digests = foldhash::HashSet::default();
        let requests = self.payloads.iter().flat_map(Payload::get_single_requests);
        requests.filter(|request| digests.insert(request.digest)).cloned().collect()
    }

    /// Lists the digests of the requests that are proven to have no decodable remittance.
    pub fn list_inconsistent_requests(&self) -> Vec<Digest> {
        let records = self.payloads.iter().flat_map(|payload| match payload {
            Payload::Shards(records) => &records[..],
            _ => &[],
        });
        let proofs =
            records.filter_map(|record| decode_request(std::slice::from_ref(record))?.err());
        proofs.map(|proof| proof.digest).collect()
    }

    pub fn add_results(&mut self, other: Self) {
        self.payloads.extend(other.payloads);
        self.damage = other.damage.or(self.damage.take());
    }
}

/// Returns the keys of the frames of one batch at `height`.
pub(crate) fn get_batch_keys(height: Height, id: &BatchId) -> RangeInclusive<FrameKey> {
    (height, id.digest)..=(height, id.digest)
}

pub(crate) fn get_request_keys(height: Height) -> RangeInclusive<FrameKey> {
    (height, Digest::default())..=(height, Digest::default())
}

pub(crate) fn get_height_keys(height: Height) -> RangeInclusive<FrameKey> {
    (height, Digest::default())..=(height, Digest([u8::MAX; 32]))
}

#[derive(Default)]
struct Findings {
    /// The heights that custody has yet to check again.
    incomplete_heights: RangeInclusiveSet<Height>,
    /// Paths and offsets. A damaged frame stays after its repair, and is reported only once.
    reported_frames: BTreeSet<(PathBuf, Option<u64>)>,
    /// The buckets with frames that the archive may lack, and whether its copies must be read.
    uncopied_buckets: BTreeMap<BucketId, bool>,
}

pub(crate) struct PayloadFiles {
    layout: Layout,
    archive: Option<Arc<ArchiveDirectory>>,
    /// By [`Volume`], so that a hung archive holds no lock of the data directory.
    frames: [PayloadFrames; 2],
    /// Held while the file is chosen and extended.
    write_locks: [Mutex<()>; 2],
    findings: Mutex<Findings>,
    /// Excludes the reads that found invalid bytes, which a repetition would find again.
    pub failed_read_count: AtomicU64,
}

impl PayloadFiles {
    pub fn new(layout: Layout, archive: Option<Arc<ArchiveDirectory>>) -> Self {
        let (frames, write_locks, findings, failed_read_count) = Default::default();
        Self { layout, archive, frames, write_locks, findings, failed_read_count }
    }

    fn get_live_path(&self, bucket: BucketId) -> PathBuf {
        self.layout.get_bucket_path(bucket, EXTENSION)
    }

    fn get_skipped_path(&self) -> PathBuf {
        self.layout.root.join("skipped").with_extension(EXTENSION)
    }

    fn list_paths(&self, volume: Volume, bucket: BucketId) -> io::Result<Vec<PathBuf>> {
        match (volume, &self.archive) {
            (Volume::Data, _) => Ok(vec![self.get_live_path(bucket)]),
            (Volume::Archive, Some(archive)) => archive.list_paths(bucket, EXTENSION),
            (Volume::Archive, None) => Ok(Vec::new()),
        }
    }

    fn report_damage(
        &self,
        path: &Path,
        offset: Option<u64>,
        heights: RangeInclusive<Height>,
        error: String,
    ) -> String {
        let findings = &mut *self.findings.lock();
        if findings.reported_frames.len() == MAX_REPORTED_FRAMES {
            findings.reported_frames.clear();
        }
        if findings.reported_frames.insert((path.into(), offset)) {
            tracing::error!(?heights, error, "stored payloads are damaged");
            findings.incomplete_heights.insert(heights);
        }
        error
    }

    /// Makes custody check `heights` again.
    pub fn add_incomplete_heights(&self, heights: RangeInclusive<Height>) {
        self.findings.lock().incomplete_heights.insert(heights);
    }

    pub fn take_incomplete_heights(&self) -> RangeInclusiveSet<Height> {
        std::mem::take(&mut self.findings.lock().incomplete_heights)
    }

    /// Returns the lowest height that [`Self::take_incomplete_heights`] would return.
    pub fn get_first_incomplete_height(&self) -> Option<Height> {
        self.findings.lock().incomplete_heights.first().map(|heights| *heights.start())
    }

    /// Counts `error` if it is a failed read, and returns its message.
    fn record_read_error(&self, error: io::Error) -> String {
        if !matches!(error.kind(), io::ErrorKind::InvalidData | io::ErrorKind::UnexpectedEof) {
            self.failed_read_count.fetch_add(1, Relaxed);
        }
        error.to_string()
    }

    fn read_file(
        &self,
        volume: Volume,
        path: &Path,
        keys: RangeInclusive<FrameKey>,
    ) -> FoundPayloads {
        let (mut found, height) = (FoundPayloads::default(), keys.start().0);
        let report_file =
            |error| self.report_damage(path, None, get_bucket_heights(get_bucket(height)), error);
        let frames = match self.frames[volume as usize].read_index(path) {
            Ok(index) => {
                let create_error = || format!("{}: the file has invalid frames", path.display());
                let error = index.has_invalid_bytes().then(create_error).map(report_file);
                found.damage = error.filter(|_| index.has_damaged_frames);
                if index.has_unreadable_sectors {
                    self.failed_read_count.fetch_add(1, Relaxed);
                }
                index.list_frames(keys)
            }
            Err(error) => {
                let error = self.record_read_error(error);
                return FoundPayloads { damage: Some(report_file(error)), ..found };
            }
        };
        for frame in frames {
            match frame.read_payload(path) {
                Ok(payload) => found.payloads.push(payload),
                // Pruning has deleted the file.
                Err(error) if error.kind() == io::ErrorKind::NotFound => {}
                Err(error) => {
                    let (offset, error) = (Some(frame.offset), self.record_read_error(error));
                    found.damage = Some(self.report_damage(path, offset, height..=height, error));
                }
            }
        }
        found
    }

    /// Reads the frames with `keys`, which have one height.
    pub fn read_payloads(&self, volume: Volume, keys: RangeInclusive<FrameKey>) -> FoundPayloads {
        let mut found = FoundPayloads::default();
        match self.list_paths(volume, get_bucket(keys.start().0)) {
            Ok(paths) => paths
                .iter()
                .for_each(|path| found.add_results(self.read_file(volume, path, keys.clone()))),
            Err(error) => found.damage = Some(self.record_read_error(error)),
        }
        found
    }

    /// Reads both copies of the payloads of `height`, for the scrub. Returns the bytes read.
    pub fn check_height(&self, height: Height, is_archived: bool) -> u64 {
        let read_volume = |volume| self.read_payloads(volume, get_height_keys(height)).payloads;
        let live = read_volume(Volume::Data);
        let archived = if is_archived { read_volume(Volume::Archive) } else { Vec::new() };
        if is_archived && !live.iter().all(|payload| archived.contains(payload)) {
            self.add_uncopied_bucket(get_bucket(height), true);
        }
        live.iter().chain(&archived).map(|payload| payload.count_bytes() as u64).sum()
    }

    /// Durably adds `payloads` to the data directory, and returns the bytes added. Returns `None`
    /// if `bucket` is pruned.
    pub fn add_payloads(
        &self,
        bucket: BucketId,
        payloads: &[(Height, Payload)],
        get_oldest_height: impl Fn() -> Height,
    ) -> io::Result<Option<u64>> {
        let _guard = self.write_locks[Volume::Data as usize].lock();
        if bucket < get_bucket(get_oldest_height()) {
            return Ok(None);
        }
        let path = self.get_live_path(bucket);
        let previous_length = get_file_length(&path)?;
        let byte_count = self.append_live_frames(&path, payloads)?;
        // The record keeps its lead over a file that has lost bytes. After a failure, the next check raises it.
        let record_append = |recorded_length: u64| {
            let length = recorded_length.max(previous_length) + byte_count;
            write_payload_length(&self.layout, bucket, length)
        };
        read_payload_length(&self.layout, bucket).and_then(record_append).ok();
        self.add_uncopied_bucket(bucket, false);
        Ok(Some(byte_count))
    }

    /// Calls `record_loss` if the data directory's file of `bucket` is shorter than it once was, and
    /// then accepts its length. Returns whether it was.
    pub fn check_live_file(
        &self,
        bucket: BucketId,
        get_oldest_height: impl Fn() -> Height,
        record_loss: impl FnOnce() -> io::Result<()>,
    ) -> io::Result<bool> {
        let _guard = self.write_locks[Volume::Data as usize].lock();
        if bucket < get_bucket(get_oldest_height()) {
            return Ok(false);
        }
        let path = self.get_live_path(bucket);
        let expected_length = read_payload_length(&self.layout, bucket)?;
        let length = get_file_length(&path)?;
        if length < expected_length {
            tracing::error!(path = %path.display(), length, expected_length, "stored payloads are lost");
            record_loss()?;
            write_payload_length(&self.layout, bucket, length)?;
        } else if length > expected_length {
            // A full disk may have no space for the first record.
            write_payload_length(&self.layout, bucket, length).ok();
        }
        Ok(length < expected_length)
    }

    fn append_live_frames(&self, path: &Path, payloads: &[(Height, Payload)]) -> io::Result<u64> {
        open_for_writing(path)?;
        self.frames[Volume::Data as usize].append_frames(path, payloads)
    }

    pub fn lock_archive_writes(&self) -> MutexGuard<'_, ()> {
        self.write_locks[Volume::Archive as usize].lock()
    }

    /// Durably adds `payloads` to one of the archive's files of `bucket`.
    pub fn archive_payloads(
        &self,
        bucket: BucketId,
        payloads: &[(Height, Payload)],
    ) -> io::Result<()> {
        let Some(archive) = self.archive.as_ref().filter(|_| !payloads.is_empty()) else {
            return Ok(());
        };
        let _guard = self.lock_archive_writes();
        archive.check_volume()?;
        let existing =
            archive.list_paths(bucket, EXTENSION)?.into_iter().find(|path| path.exists());
        let path = existing.map_or_else(|| create_archived_file(archive, bucket, &[]), Ok)?;
        let previous_length = get_file_length(&path)?;
        self.frames[Volume::Archive as usize].append_frames(&path, payloads)?;
        archive.count_write(bucket, get_file_length(&path)?.saturating_sub(previous_length))
    }

    pub fn add_uncopied_bucket(&self, bucket: BucketId, needs_verification: bool) {
        if self.archive.is_some() {
            *self.findings.lock().uncopied_buckets.entry(bucket).or_default() |= needs_verification;
        }
    }

    pub fn get_first_uncopied_bucket(&self) -> Option<BucketId> {
        self.findings.lock().uncopied_buckets.keys().next().copied()
    }

    pub fn take_uncopied_bucket(&self) -> Option<(BucketId, bool)> {
        self.findings.lock().uncopied_buckets.pop_first()
    }

    /// Finds those of `buckets` whose copy a crash interrupted, or that an earlier release did not
    /// copy. It compares only lengths; the scrub and pruning compare the contents.
    pub fn find_uncopied_buckets(&self, buckets: RangeInclusive<BucketId>) -> io::Result<()> {
        for bucket in self.layout.list_bucket_files(buckets, EXTENSION)? {
            let sum_lengths = |volume| -> io::Result<u64> {
                self.list_paths(volume, bucket)?.iter().map(|path| get_file_length(path)).sum()
            };
            if sum_lengths(Volume::Data)? != sum_lengths(Volume::Archive)? {
                self.add_uncopied_bucket(bucket, false);
            }
        }
        Ok(())
    }

    /// Copies the valid frames of `bucket` that the archive lacks. Without `needs_verification`,
    /// an equal checksum counts as a copy. Returns whether all of the original was valid.
    pub fn copy_bucket(&self, bucket: BucketId, needs_verification: bool) -> io::Result<bool> {
        let (path, mut archived_frames) = (self.get_live_path(bucket), BTreeSet::new());
        let index = self.frames[Volume::Data as usize].read_index(&path)?;
        for path in self.list_paths(Volume::Archive, bucket)? {
            let frames = self.frames[Volume::Archive as usize].read_index(&path)?.list_frames(..);
            archived_frames.extend(frames.iter().map(|frame| (frame.key, frame.crc)));
        }
        let (mut payloads, mut byte_count, mut is_valid) =
            (Vec::new(), 0, !index.has_invalid_bytes());
        for frame in index.list_frames(..) {
            let (height, has_copy) =
                (frame.key.0, archived_frames.contains(&(frame.key, frame.crc)));
            if has_copy && !needs_verification {
                continue;
            }
            let read_copies =
                || self.read_payloads(Volume::Archive, frame.key..=frame.key).payloads;
            match frame.read_payload(&path) {
                Ok(payload) if has_copy && read_copies().contains(&payload) => {}
                Ok(payload) => {
                    byte_count += payload.count_bytes() as u64;
                    payloads.push((height, payload));
                }
                Err(error) => {
                    self.report_damage(
                        &path,
                        Some(frame.offset),
                        height..=height,
                        error.to_string(),
                    );
                    is_valid = false;
                }
            }
            if byte_count >= SYNC_INTERVAL_BYTES {
                self.archive_payloads(bucket, &std::mem::take(&mut payloads))?;
                byte_count = 0;
            }
        }
        self.archive_payloads(bucket, &payloads).map(|()| is_valid)
    }

    /// Deletes the file of the pruned `bucket`, once any archive has its frames. Returns the bytes freed.
    pub fn prune_bucket(&self, bucket: BucketId) -> io::Result<u64> {
        // A writer that gets the lock later sees that the bucket is pruned.
        drop(self.write_locks[Volume::Data as usize].lock());
        let path = self.get_live_path(bucket);
        if let Some(archive) = &self.archive
            && !self.copy_bucket(bucket, true)?
        {
            // The remains of a damaged frame may be all that is left of a remittance.
            let mut bytes = Vec::new();
            fs::File::open(&path)
                .and_then(|file| read_intact_sectors(&file, &mut bytes))
                .with_path(&path)?;
            let _guard = self.lock_archive_writes();
            create_archived_file(archive, bucket, &bytes)?;
            archive.count_write(bucket, bytes.len() as u64)?;
        }
        delete_file(&path)
    }

    /// Keeps a share whose block a snapshot has skipped, until that block is filled in.
    pub fn add_skipped_batches(&self, batches: Vec<Arc<Batch>>) -> io::Result<()> {
        if batches.is_empty() {
            return Ok(());
        }
        let payloads = batches.into_iter().map(|batch| (UNKNOWN_HEIGHT, Payload::Batch(batch)));
        self.append_live_frames(&self.get_skipped_path(), &Vec::from_iter(payloads)).map(drop)
    }

    pub fn read_skipped_batches(&self, id: &BatchId) -> Vec<Arc<Batch>> {
        let keys = get_batch_keys(UNKNOWN_HEIGHT, id);
        self.read_file(Volume::Data, &self.get_skipped_path(), keys).list_batches(id)
    }

    pub fn delete_skipped_batches(&self) -> io::Result<()> {
        delete_file(&self.get_skipped_path()).map(drop)
    }
}

fn create_archived_file(
    archive: &ArchiveDirectory,
    bucket: BucketId,
    contents: &[u8],
) -> io::Result<PathBuf> {
    let path = archive.allocate_path(bucket, EXTENSION, false)?;
    let result = replace_file(&path, contents);
    archive.finish_creation(&path);
    result.map(|()| path)
}

/// Returns the bytes freed.
fn delete_file(path: &Path) -> io::Result<u64> {
    let byte_count = get_file_length(path)?;
    allow_missing(fs::remove_file(path)).with_path(path).map(|_| byte_count)
}

//! Payloads that arrived after their block: full or shard forms of compact batches, and single requests.
//!
//! Each bucket has an append-only `.payloads` file, which moves to the archive when the bucket is
//! pruned. A damaged frame reads as absent, so the replica fetches and appends it again.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::fs::{self, File};
use std::io;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use parking_lot::Mutex;
use wulan_types::{Batch, BatchId, Digest, Height, Payload, Request, encode};

use crate::error::PathContext;
use crate::files::{
    SYNC_INTERVAL_BYTES, allow_missing, get_file_length, open_for_writing, sync_parent,
};
use crate::frame::{FrameGroup, FrameKind, HEADER_BYTES, Marker, read_frame};
use crate::layout::{BucketId, Layout, get_bucket, get_sharded_path};
use crate::segment_scan::list_file_frames;

pub(crate) const EXTENSION: &str = "payloads";
/// A remittance could imitate a frame, but every payload is found by the digest of its own bytes.
const MARKER: Marker = *b"WULANPL1";
/// Stands for the height of a batch whose block a snapshot has skipped.
const UNKNOWN_HEIGHT: Height = 0;
const MAX_CACHED_FILES: usize = 32;

/// Starts a frame's payload: the height, and the batch's digest or zero for single requests.
type FrameKey = (Height, Digest);
/// The key and the offset of each frame of one file.
type FileIndex = BTreeSet<(FrameKey, u64)>;

fn get_frame_key(height: Height, payload: &Payload) -> FrameKey {
    match payload {
        Payload::Batch(batch) => (height, batch.id.digest),
        Payload::Requests(_) | Payload::Shards(_) => (height, Digest::default()),
    }
}

fn load_index(path: &Path) -> io::Result<FileIndex> {
    let Some(file) = allow_missing(File::open(path))? else { return Ok(FileIndex::new()) };
    let read_key = |(_, offset)| {
        let mut key = [0; size_of::<FrameKey>()];
        file.read_exact_at(&mut key, offset + HEADER_BYTES as u64)?;
        Ok((borsh::from_slice(&key)?, offset))
    };
    let keys = list_file_frames(&file, MARKER)?.frames.into_iter().map(read_key);
    let is_truncated = |error: &io::Error| error.kind() == io::ErrorKind::UnexpectedEof;
    keys.filter(|key| !key.as_ref().is_err_and(is_truncated)).collect()
}

fn read_payload(path: &Path, offset: u64) -> io::Result<Payload> {
    let bytes = read_frame(&File::open(path)?, MARKER, offset, FrameKind::Payload)?;
    borsh::from_slice::<(FrameKey, Payload)>(&bytes).map(|(_, payload)| payload)
}

pub(crate) struct PayloadFiles {
    layout: Layout,
    archive_directory: Option<PathBuf>,
    /// The least recently used file is first.
    indexes: Mutex<VecDeque<(PathBuf, FileIndex)>>,
    /// Held while a file is extended, moved or deleted.
    write_lock: Mutex<()>,
}

impl PayloadFiles {
    pub fn new(layout: Layout, archive_directory: Option<PathBuf>) -> Self {
        Self { layout, archive_directory, indexes: Mutex::default(), write_lock: Mutex::default() }
    }

    fn get_live_path(&self, bucket: BucketId) -> PathBuf {
        self.layout.get_bucket_path(bucket, EXTENSION)
    }

    fn get_archive_path(&self, bucket: BucketId) -> Option<PathBuf> {
        Some(get_sharded_path(self.archive_directory.as_ref()?, bucket, EXTENSION))
    }

    fn get_skipped_path(&self) -> PathBuf {
        self.layout.root.join("skipped").with_extension(EXTENSION)
    }

    fn query_index<T>(&self, path: &Path, query: impl FnOnce(&FileIndex) -> T) -> io::Result<T> {
        let mut indexes = self.indexes.lock();
        let position =
            indexes.iter().position(|(cached, _)| cached.as_os_str() == path.as_os_str());
        let entry = match position.and_then(|position| indexes.remove(position)) {
            Some(entry) => entry,
            None => (path.into(), load_index(path).with_path(path)?),
        };
        let result = query(&entry.1);
        if indexes.len() == MAX_CACHED_FILES {
            indexes.pop_front();
        }
        indexes.push_back(entry);
        Ok(result)
    }

    /// Reads the valid frames with `key`.
    fn read_payloads(&self, path: &Path, key: FrameKey) -> Vec<Payload> {
        let list_offsets = |index: &FileIndex| -> Vec<_> {
            index.range((key, 0)..=(key, u64::MAX)).map(|&(_, offset)| offset).collect()
        };
        let offsets = self.query_index(path, list_offsets).unwrap_or_default();
        offsets.into_iter().filter_map(|offset| read_payload(path, offset).ok()).collect()
    }

    fn list_paths(&self, height: Height) -> impl Iterator<Item = PathBuf> {
        let bucket = get_bucket(height);
        std::iter::once(self.get_live_path(bucket)).chain(self.get_archive_path(bucket))
    }

    fn find_batch(&self, path: &Path, height: Height, id: &BatchId) -> Option<Arc<Batch>> {
        self.read_payloads(path, (height, id.digest)).into_iter().find_map(
            |payload| match payload {
                Payload::Batch(batch) if batch.id == *id && !batch.is_compact() => Some(batch),
                _ => None,
            },
        )
    }

    pub fn read_batch(&self, height: Height, id: &BatchId) -> Option<Arc<Batch>> {
        self.list_paths(height).find_map(|path| self.find_batch(&path, height, id))
    }

    /// Returns whether `batch` is a full or shard form, or such a form has been added.
    pub fn has_payload(&self, height: Height, batch: &Batch) -> bool {
        !batch.is_compact() || self.read_batch(height, &batch.id).is_some()
    }

    pub fn read_requests(&self, height: Height) -> Vec<Request> {
        let key = (height, Digest::default());
        let payloads = self.list_paths(height).flat_map(|path| self.read_payloads(&path, key));
        payloads.flat_map(|payload| payload.get_single_requests().to_vec()).collect()
    }

    /// Returns the bytes appended. The caller holds `write_lock`.
    fn append_frames(
        &self,
        path: &Path,
        payloads: &[(Height, Payload)],
        needs_sync: bool,
    ) -> io::Result<u64> {
        let file = open_for_writing(path)?;
        let start_offset = file.metadata().with_path(path)?.len();
        let (mut group, mut added) = (FrameGroup::new(MARKER, start_offset), Vec::new());
        for (height, payload) in payloads {
            let key = get_frame_key(*height, payload);
            added.push((key, group.push_frame(FrameKind::Payload, encode(&(key, payload)))?));
        }
        group.write_frames(&file).with_path(path)?;
        if needs_sync
            || start_offset / SYNC_INTERVAL_BYTES != group.end_offset / SYNC_INTERVAL_BYTES
        {
            file.sync_data().with_path(path)?;
            sync_parent(path)?;
        }
        if let Some((_, index)) = self.indexes.lock().iter_mut().find(|(cached, _)| cached == path)
        {
            index.extend(added);
        }
        Ok(group.end_offset - start_offset)
    }

    /// Durably adds `payloads` to the archive's file of `bucket`.
    pub fn archive_payloads(
        &self,
        bucket: BucketId,
        payloads: &[(Height, Payload)],
    ) -> io::Result<()> {
        let _guard = self.write_lock.lock();
        self.append_to_archive(bucket, payloads)
    }

    fn append_to_archive(
        &self,
        bucket: BucketId,
        payloads: &[(Height, Payload)],
    ) -> io::Result<()> {
        let Some(directory) = &self.archive_directory else { return Ok(()) };
        // An unmounted volume must not be replaced by a new directory.
        fs::read_dir(directory).with_path(directory)?;
        self.append_frames(&get_sharded_path(directory, bucket, EXTENSION), payloads, true)
            .map(drop)
    }

    /// Durably stores `payloads`. Returns the bytes added to the data directory, and the heights
    /// that are not stored.
    pub fn add_payloads(
        &self,
        payloads: Vec<(Height, Payload)>,
        get_oldest_height: impl Fn() -> Height,
    ) -> io::Result<(u64, Vec<Height>)> {
        let mut buckets = BTreeMap::<_, Vec<_>>::new();
        for item in payloads {
            buckets.entry(get_bucket(item.0)).or_default().push(item);
        }
        let (_guard, mut byte_count, mut unstored) = (self.write_lock.lock(), 0, Vec::new());
        for (bucket, payloads) in buckets {
            if bucket >= get_bucket(get_oldest_height()) {
                byte_count += self.append_frames(&self.get_live_path(bucket), &payloads, true)?;
            } else if let Err(error) = self.append_to_archive(bucket, &payloads) {
                // A failed archive does not stop the replica.
                tracing::error!(%error, "cannot add payloads to the archive");
                unstored.extend(payloads.iter().map(|&(height, _)| height));
            }
        }
        Ok((byte_count, unstored))
    }

    /// Returns the bytes freed. The caller holds `write_lock`.
    fn delete_file(&self, path: &Path) -> io::Result<u64> {
        let byte_count = get_file_length(path)?;
        allow_missing(fs::remove_file(path)).with_path(path)?;
        self.indexes.lock().retain(|(cached, _)| cached != path);
        Ok(byte_count)
    }

    /// Deletes the file of the pruned `bucket`, after copying its valid frames to any archive.
    /// Returns the bytes freed.
    pub fn prune_bucket(&self, bucket: BucketId) -> io::Result<u64> {
        let (_guard, path) = (self.write_lock.lock(), self.get_live_path(bucket));
        if self.archive_directory.is_some() {
            let (mut payloads, mut byte_count) = (Vec::new(), 0);
            for ((height, _), offset) in self.query_index(&path, FileIndex::clone)? {
                let payload = match read_payload(&path, offset) {
                    Err(error) if error.kind() == io::ErrorKind::InvalidData => continue,
                    result => result.with_path(&path)?,
                };
                byte_count += payload.count_bytes() as u64;
                payloads.push((height, payload));
                if byte_count >= SYNC_INTERVAL_BYTES {
                    self.append_to_archive(bucket, &std::mem::take(&mut payloads))?;
                    byte_count = 0;
                }
            }
            self.append_to_archive(bucket, &payloads)?;
        }
        self.delete_file(&path)
    }

    /// Keeps a share whose block a snapshot has skipped, until that block is filled in.
    pub fn add_skipped_batches(&self, batches: Vec<Arc<Batch>>) -> io::Result<()> {
        if batches.is_empty() {
            return Ok(());
        }
        let payloads = batches.into_iter().map(|batch| (UNKNOWN_HEIGHT, Payload::Batch(batch)));
        let (_guard, payloads) = (self.write_lock.lock(), Vec::from_iter(payloads));
        self.append_frames(&self.get_skipped_path(), &payloads, true).map(drop)
    }

    pub fn read_skipped_batch(&self, id: &BatchId) -> Option<Arc<Batch>> {
        self.find_batch(&self.get_skipped_path(), UNKNOWN_HEIGHT, id)
    }

    pub fn delete_skipped_batches(&self) -> io::Result<()> {
        let _guard = self.write_lock.lock();
        self.delete_file(&self.get_skipped_path()).map(drop)
    }
}

//! The append-only `.payloads` files of one volume, and a cache of their indexes.

use std::collections::{BTreeMap, VecDeque};
use std::fs::{self, File, Metadata};
use std::io;
use std::ops::RangeBounds;
use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use wulan_types::{Digest, Height, Payload, encode};

use crate::error::{PathContext, create_data_error};
use crate::files::{allow_missing, sync_parent};
use crate::frame::{FrameGroup, FrameKind, HEADER_BYTES, Marker, read_frame};
use crate::segment_scan::list_file_frames;

/// A remittance could imitate a frame, but every payload is found by the digest of its own bytes.
const MARKER: Marker = *b"WULANPL1";
const MAX_CACHED_FILES: usize = 32;
/// Invalid bytes may be a transient read error, so such a file is indexed again after this time.
const DAMAGED_INDEX_LIFETIME: Duration = Duration::from_secs(10);

/// Starts a frame's payload: the height, and the batch's digest or zero for single requests.
pub(crate) type FrameKey = (Height, Digest);

#[derive(Clone, Copy)]
pub(crate) struct PayloadFrame {
    pub key: FrameKey,
    pub offset: u64,
    pub crc: u32,
}

impl PayloadFrame {
    pub fn read_payload(&self, path: &Path) -> io::Result<Payload> {
        let read_bytes = |file| read_frame(&file, MARKER, self.offset, FrameKind::Payload);
        let result = File::open(path).and_then(read_bytes).and_then(|bytes| {
            let (key, payload): (FrameKey, _) = borsh::from_slice(&bytes)?;
            let create_error =
                || create_data_error(format!("offset {} has another key", self.offset));
            (key == self.key).then_some(payload).ok_or_else(create_error)
        });
        result.with_path(path)
    }
}

#[derive(Clone, Default)]
pub(crate) struct FileIndex {
    frames: BTreeMap<FrameKey, Vec<PayloadFrame>>,
    /// The inode and the length of the indexed file.
    version: Option<(u64, u64)>,
    /// When bytes were found that belong to no frame.
    damaged_at: Option<Instant>,
    /// Whether some of those bytes are not an interrupted append.
    pub has_damaged_frames: bool,
    pub has_unreadable_sectors: bool,
}

fn get_version(metadata: Metadata) -> (u64, u64) {
    (metadata.ino(), metadata.len())
}

impl FileIndex {
    fn load_file(path: &Path) -> io::Result<Self> {
        let Some(file) = allow_missing(File::open(path))? else { return Ok(Self::default()) };
        let mut index = Self { version: Some(get_version(file.metadata()?)), ..Self::default() };
        // After a process crash the last frames may be in the page cache only. A read-only file
        // system may refuse the call.
        file.sync_data().or_else(|error| match error.kind() {
            io::ErrorKind::InvalidInput | io::ErrorKind::ReadOnlyFilesystem => Ok(()),
            _ => Err(error),
        })?;
        let listed = list_file_frames(&file, MARKER)?;
        for (header, offset) in listed.frames {
            let mut key = [0; size_of::<FrameKey>()];
            if header.get_frame_length() >= HEADER_BYTES + key.len() {
                file.read_exact_at(&mut key, offset + HEADER_BYTES as u64)?;
                let key = borsh::from_slice(&key)?;
                index.add_frame(PayloadFrame { key, offset, crc: header.payload_crc });
            }
        }
        Ok(Self {
            damaged_at: listed.has_invalid_bytes.then(Instant::now),
            has_damaged_frames: listed.has_damaged_frames,
            has_unreadable_sectors: listed.has_unreadable_sectors,
            ..index
        })
    }

    fn add_frame(&mut self, frame: PayloadFrame) {
        self.frames.entry(frame.key).or_default().push(frame);
    }

    pub fn list_frames(&self, keys: impl RangeBounds<FrameKey>) -> Vec<PayloadFrame> {
        self.frames.range(keys).flat_map(|(_, frames)| frames).copied().collect()
    }

    pub fn has_invalid_bytes(&self) -> bool {
        self.damaged_at.is_some()
    }
}

#[derive(Default)]
pub(crate) struct PayloadFrames {
    /// The least recently used file is first.
    indexes: Mutex<VecDeque<(PathBuf, Arc<FileIndex>)>>,
    /// Held while a file is extended or indexed, so that no index has an unsynced frame.
    file_lock: Mutex<()>,
}

impl PayloadFrames {
    fn get_cached_index(&self, path: &Path) -> Option<Arc<FileIndex>> {
        let mut indexes = self.indexes.lock();
        let position =
            indexes.iter().position(|(cached, _)| cached.as_os_str() == path.as_os_str());
        let entry = indexes.remove(position?)?;
        indexes.push_back(entry);
        Some(indexes.back()?.1.clone())
    }

    /// Another process may have extended, replaced or deleted the file.
    fn get_current_index(&self, path: &Path) -> io::Result<Option<Arc<FileIndex>>> {
        let version = allow_missing(fs::metadata(path)).with_path(path)?.map(get_version);
        if version.is_none() {
            return Ok(Some(Arc::default()));
        }
        Ok(self.get_cached_index(path).filter(|index| {
            index.version == version
                && index.damaged_at.is_none_or(|time| time.elapsed() < DAMAGED_INDEX_LIFETIME)
        }))
    }

    /// A missing file has an empty index.
    pub fn read_index(&self, path: &Path) -> io::Result<Arc<FileIndex>> {
        if let Some(index) = self.get_current_index(path)? {
            return Ok(index);
        }
        let _guard = self.file_lock.lock();
        if let Some(index) = self.get_current_index(path)? {
            return Ok(index);
        }
        let index = Arc::new(FileIndex::load_file(path).with_path(path)?);
        let mut indexes = self.indexes.lock();
        indexes.retain(|(cached, _)| cached != path);
        if indexes.len() == MAX_CACHED_FILES {
            indexes.pop_front();
        }
        indexes.push_back((path.into(), index.clone()));
        Ok(index)
    }

    /// Durably appends `payloads` to the existing file `path`. Returns the bytes appended.
    pub fn append_frames(&self, path: &Path, payloads: &[(Height, Payload)]) -> io::Result<u64> {
        let _guard = self.file_lock.lock();
        let file = File::options().write(true).open(path).with_path(path)?;
        let version @ (inode, start_offset) = get_version(file.metadata().with_path(path)?);
        let (mut group, mut frames) = (FrameGroup::new(MARKER, start_offset), Vec::new());
        for (height, payload) in payloads {
            let key = match payload {
                Payload::Batch(batch) => (*height, batch.id.digest),
                _ => (*height, Digest::default()),
            };
            let bytes = encode(&(key, payload));
            let crc = crc32fast::hash(&bytes);
            frames.push(PayloadFrame {
                key,
                crc,
                offset: group.push_frame(FrameKind::Payload, bytes)?,
            });
        }
        let result = group.write_frames(&file).and_then(|()| file.sync_data()).with_path(path);
        // The frames of a failed write or sync would stay readable from the page cache.
        result
            .and_then(|()| sync_parent(path))
            .inspect_err(|_| drop(file.set_len(start_offset)))?;
        let mut indexes = self.indexes.lock();
        if let Some((_, index)) = indexes.iter_mut().find(|(cached, _)| cached == path) {
            let index = Arc::make_mut(index);
            index.version = (index.version == Some(version)).then_some((inode, group.end_offset));
            frames.into_iter().for_each(|frame| index.add_frame(frame));
        }
        Ok(group.end_offset - start_offset)
    }
}

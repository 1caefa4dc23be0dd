//! Names of the files in a data directory.
//!
//! Every name follows from a segment number or a height, so nothing keeps a list of files.

use std::fs::File;
use std::io;
use std::ops::{Range, RangeInclusive};
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use wulan_types::{Batch, Digest, Height, hash_value};

use super::files::PathContext;
use super::files::list_numbered_entries;
use super::frame::{FrameKind, HEADER_BYTES, Marker, decode_batch, read_any_frame, read_frame};

/// The number of a log segment. Numbers increase and are never reused.
pub(crate) type SegmentId = u64;
/// The number of a run of [`BUCKET_HEIGHTS`] heights that share their index files.
pub(crate) type BucketId = u64;

pub(crate) const BUCKET_HEIGHTS: u64 = 256;
/// Consecutive segments or buckets in one directory.
pub(crate) const SHARD_SIZE: u64 = 1024;

pub(crate) fn get_bucket(height: Height) -> BucketId {
    height / BUCKET_HEIGHTS
}

pub(crate) fn get_bucket_heights(bucket: BucketId) -> RangeInclusive<Height> {
    (bucket * BUCKET_HEIGHTS).max(1)..=bucket * BUCKET_HEIGHTS + (BUCKET_HEIGHTS - 1)
}

/// A file of frames.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub(crate) enum FileId {
    Segment(SegmentId),
    /// Blocks of this bucket that peers supplied.
    Fill(BucketId),
}

/// The address of a frame.
#[derive(Debug, Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct Location {
    pub file: FileId,
    pub offset: u64,
}

impl Location {
    pub fn get_segment(&self) -> Option<SegmentId> {
        match self.file {
            FileId::Segment(segment) => Some(segment),
            FileId::Fill(_) => None,
        }
    }
}

pub(crate) fn get_shard_path(directory: &Path, shard: u64) -> PathBuf {
    directory.join(format!("{shard:08}"))
}

pub(crate) fn get_sharded_path(directory: &Path, number: u64, extension: &str) -> PathBuf {
    get_shard_path(directory, number / SHARD_SIZE).join(format!("{number:012}.{extension}"))
}

#[derive(Clone)]
pub(crate) struct Layout {
    pub root: PathBuf,
    /// Random and private to this directory, so that no payload can imitate a frame.
    pub secret: Digest,
}

impl Layout {
    pub fn get_log_directory(&self) -> PathBuf {
        self.root.join("log")
    }

    pub fn get_history_directory(&self) -> PathBuf {
        self.root.join("history")
    }

    pub fn get_snapshots_directory(&self) -> PathBuf {
        self.root.join("snapshots")
    }

    pub fn get_segment_path(&self, segment: SegmentId) -> PathBuf {
        get_sharded_path(&self.get_log_directory(), segment, "log")
    }

    pub fn get_bucket_path(&self, bucket: BucketId, extension: &str) -> PathBuf {
        get_sharded_path(&self.get_history_directory(), bucket, extension)
    }

    pub fn get_file_path(&self, file: FileId) -> PathBuf {
        match file {
            FileId::Segment(segment) => self.get_segment_path(segment),
            FileId::Fill(bucket) => self.get_bucket_path(bucket, "fill"),
        }
    }

    /// Derives 64 secret bits for `purpose`.
    pub fn derive_seed(&self, purpose: impl BorshSerialize) -> u64 {
        let digest = hash_value("storage-seed", &(self.secret, purpose));
        digest.0[..8].iter().fold(0, |seed, &byte| seed << 8 | u64::from(byte))
    }

    /// Differs for each file, which invalidates the old frames of a recycled segment.
    pub fn get_marker(&self, file: FileId) -> Marker {
        self.derive_seed(file).to_le_bytes()
    }

    fn read_at<T>(
        &self,
        location: Location,
        read: impl FnOnce(&File, Marker, u64) -> io::Result<T>,
    ) -> io::Result<T> {
        let (path, marker) = (self.get_file_path(location.file), self.get_marker(location.file));
        File::open(&path).and_then(|file| read(&file, marker, location.offset)).with_path(&path)
    }

    /// Reads and verifies the frame at `location`.
    pub fn read_frame(&self, location: Location) -> io::Result<(FrameKind, Bytes)> {
        self.read_at(location, read_any_frame)
    }

    /// Like [`Self::read_frame`], for a frame that must be of `kind`.
    pub fn read_payload(&self, location: Location, kind: FrameKind) -> io::Result<Bytes> {
        self.read_at(location, |file, marker, offset| read_frame(file, marker, offset, kind))
    }

    pub fn read_batch(&self, location: Location) -> io::Result<Arc<Batch>> {
        decode_batch(self.read_payload(location, FrameKind::Batch)?)
    }

    pub fn get_chunk_path(&self, height: Height, index: u32) -> PathBuf {
        self.get_snapshots_directory().join(format!("{height:012}/{index:06}.chunk"))
    }

    /// Reads one chunk of the snapshot at `height`, and verifies its checksum.
    pub fn read_chunk(&self, height: Height, index: u32) -> io::Result<Bytes> {
        let path = self.get_chunk_path(height, index);
        let file = File::open(&path).with_path(&path)?;
        let read_with = |seed: u64| read_frame(&file, seed.to_le_bytes(), 0, FrameKind::Chunk);
        // Disk format 1 bound the marker to the chunk's position.
        read_with(self.derive_seed(("chunk", height, index)))
            .or_else(|_| read_with(self.derive_seed("chunk")))
            .with_path(&path)
    }

    /// Reads part of a chunk. It verifies nothing.
    pub fn read_chunk_range(
        &self,
        height: Height,
        index: u32,
        range: Range<usize>,
    ) -> io::Result<Bytes> {
        let (path, mut bytes) = (self.get_chunk_path(height, index), vec![0; range.len()]);
        let offset = (HEADER_BYTES + range.start) as u64;
        File::open(&path)
            .and_then(|file| file.read_exact_at(&mut bytes, offset))
            .with_path(&path)?;
        Ok(bytes.into())
    }

    /// Lists those of `buckets` that have a file with `extension`.
    pub fn list_bucket_files(
        &self,
        buckets: RangeInclusive<BucketId>,
        extension: &str,
    ) -> io::Result<Vec<BucketId>> {
        let mut files = Vec::new();
        for shard in buckets.start() / SHARD_SIZE..=buckets.end() / SHARD_SIZE {
            let entries =
                list_numbered_entries(&get_shard_path(&self.get_history_directory(), shard))?;
            files.extend(entries.into_iter().filter_map(|(bucket, path)| {
                (buckets.contains(&bucket) && path.extension()? == extension).then_some(bucket)
            }));
        }
        Ok(files)
    }

    /// Returns the highest existing segment that is at least `first_segment`.
    pub fn find_last_segment(&self, first_segment: SegmentId) -> io::Result<Option<SegmentId>> {
        let mut last_segment = None;
        for shard in first_segment / SHARD_SIZE.. {
            let shard_path = get_shard_path(&self.get_log_directory(), shard);
            match list_numbered_entries(&shard_path)?.pop() {
                Some((segment, _)) => last_segment = Some(segment),
                None => break,
            }
        }
        Ok(last_segment.filter(|&segment| segment >= first_segment))
    }
}

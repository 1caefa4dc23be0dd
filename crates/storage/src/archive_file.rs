//! Archive files: for each height of one bucket, the frames of its batches, block and certificate.
//!
//! They depend on nothing in the data directory, so an archive outlives a wiped disk.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::io;
use std::path::{Path, PathBuf};

use wulan_types::{BlockCertificate, Height};

use crate::error::{PathContext, create_data_error};
use crate::files::{allow_missing, list_numbered_entries};
use crate::frame::{FrameKind, Marker, decode_batch, read_frame, read_header};
use crate::full_block::FullBlock;
use crate::layout::{BucketId, get_bucket, get_sharded_path};
use crate::segment_scan::find_frames;

/// Ends with the version of the archive format.
pub(crate) const MARKER: Marker = *b"WULANAR1";
const EXTENSION: &str = "archive";

pub(crate) fn get_archive_path(archive_directory: &Path, bucket: BucketId) -> PathBuf {
    get_sharded_path(archive_directory, bucket, EXTENSION)
}

/// Lists the buckets that have a file, in order.
pub(crate) fn list_archived_buckets(archive_directory: &Path) -> io::Result<Vec<BucketId>> {
    let mut buckets = Vec::new();
    for (_, shard_path) in list_numbered_entries(archive_directory)? {
        let files = list_numbered_entries(&shard_path)?.into_iter();
        let files = files.filter(|(_, path)| path.extension() == Some(EXTENSION.as_ref()));
        buckets.extend(files.map(|(bucket, _)| bucket));
    }
    Ok(buckets)
}

/// The offsets of one block's frames.
struct BlockOffsets {
    batches: Vec<u64>,
    block: u64,
}

/// An open archive file.
pub(crate) struct ArchiveFile {
    bucket: BucketId,
    path: PathBuf,
    file: File,
    blocks: BTreeMap<Height, (BlockOffsets, BlockCertificate)>,
    has_invalid_frames: bool,
}

impl ArchiveFile {
    /// Reads the frame headers and the certificates. Returns `None` if the archive lacks `bucket`.
    pub fn open(archive_directory: &Path, bucket: BucketId) -> io::Result<Option<Self>> {
        let path = get_archive_path(archive_directory, bucket);
        let Some(file) = allow_missing(File::open(&path)).with_path(&path)? else {
            return Ok(None);
        };
        let mut opened =
            Self { bucket, path, file, blocks: BTreeMap::new(), has_invalid_frames: false };
        let frames = opened.list_frames().or_else(|_| opened.search_frames())?;
        opened.group_frames(frames);
        Ok(Some(opened))
    }

    fn list_frames(&self) -> io::Result<Vec<(FrameKind, u64)>> {
        let (mut frames, mut offset, length) = (Vec::new(), 0, self.file.metadata()?.len());
        while offset < length {
            let header = read_header(&self.file, MARKER, offset)?;
            frames.push((header.kind, offset));
            offset += header.get_frame_length() as u64;
        }
        Ok(frames)
    }

    /// Finds the valid frames of a file that has an invalid frame header.
    fn search_frames(&mut self) -> io::Result<Vec<(FrameKind, u64)>> {
        self.has_invalid_frames = true;
        let (frames, _) = find_frames(&fs::read(&self.path).with_path(&self.path)?, MARKER);
        Ok(frames.iter().map(|frame| (frame.kind, frame.range.start as u64)).collect())
    }

    fn group_frames(&mut self, frames: Vec<(FrameKind, u64)>) {
        let (mut batches, mut offsets, mut grouped_count) = (Vec::new(), None, 0);
        for &(kind, offset) in &frames {
            if kind == FrameKind::Batch {
                batches.push(offset);
            } else if kind == FrameKind::Block {
                offsets =
                    Some(BlockOffsets { batches: std::mem::take(&mut batches), block: offset });
            } else {
                batches.clear();
                let payload = read_frame(&self.file, MARKER, offset, FrameKind::Certificate);
                let certificate = payload.and_then(|bytes| borsh::from_slice(&bytes));
                if let (Some(offsets), Ok::<BlockCertificate, _>(certificate)) =
                    (offsets.take(), certificate)
                    && get_bucket(certificate.header.height) == self.bucket
                    && !self.blocks.contains_key(&certificate.header.height)
                {
                    grouped_count += offsets.batches.len() + 2;
                    self.blocks.insert(certificate.header.height, (offsets, certificate));
                }
            }
        }
        self.has_invalid_frames |= grouped_count != frames.len();
    }

    pub fn get_bucket(&self) -> BucketId {
        self.bucket
    }

    pub fn get_path(&self) -> &Path {
        &self.path
    }

    /// Fails if the file has bytes that belong to none of its blocks.
    pub fn verify_structure(&self) -> io::Result<()> {
        if self.has_invalid_frames {
            return Err(create_data_error("the file has invalid frames")).with_path(&self.path);
        }
        Ok(())
    }

    /// Returns `None` if the file lacks `height`.
    pub fn read_block(&self, height: Height) -> io::Result<Option<FullBlock>> {
        let read_frames = |(offsets, certificate): &(BlockOffsets, BlockCertificate)| {
            let read_payload = |offset, kind| read_frame(&self.file, MARKER, offset, kind);
            let block = borsh::from_slice(&read_payload(offsets.block, FrameKind::Block)?)?;
            let batches = offsets.batches.iter();
            let batches =
                batches.map(|&offset| decode_batch(read_payload(offset, FrameKind::Batch)?));
            FullBlock::new(block, certificate.clone(), batches.collect::<io::Result<_>>()?)
        };
        self.blocks.get(&height).map(read_frames).transpose().with_path(&self.path)
    }
}

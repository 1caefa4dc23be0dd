//! Archive files: for each height of one bucket, the frames of its batches, block and certificate.
//!
//! They depend on nothing in the data directory, so an archive outlives a wiped disk.

use std::collections::{BTreeMap, BTreeSet};
use std::fs::{self, File};
use std::io;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use bytes::Bytes;
use wulan_types::{Batch, BatchId, Block, BlockCertificate, BlockHeader, Height, encode};

use crate::error::{PathContext, create_data_error};
use crate::files::{SYNC_INTERVAL_BYTES, commit_file, create_temporary_file};
use crate::frame::{FrameGroup, FrameHeader, FrameKind, Marker, decode_batch, read_frame};
use crate::full_block::FullBlock;
use crate::layout::{BucketId, get_bucket};
use crate::segment_scan::{FileFrames, list_file_frames};

/// Ends with the version of the archive format.
const MARKER: Marker = *b"WULANAR1";
pub(crate) const EXTENSION: &str = "archive";
/// Exceeds the size of a certificate frame of 128 members.
const TAIL_BYTES: u64 = 16 * 1024;

/// Returns the height of the last frame of the file `path`, if that is a valid certificate.
pub(crate) fn read_last_height(path: &Path) -> Option<Height> {
    let file = File::open(path).ok()?;
    let length = file.metadata().ok()?.len();
    let start_offset = length.saturating_sub(TAIL_BYTES);
    let mut tail = vec![0; (length - start_offset) as usize];
    file.read_exact_at(&mut tail, start_offset).ok()?;
    let offset = start_offset + memchr::memmem::rfind(&tail, &MARKER)? as u64;
    let bytes = read_frame(&file, MARKER, offset, FrameKind::Certificate).ok()?;
    Some(borsh::from_slice::<BlockCertificate>(&bytes).ok()?.header.height)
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
    /// Reads the frame headers and the certificates.
    pub fn open(path: PathBuf, bucket: BucketId) -> io::Result<Self> {
        let file = File::open(&path).with_path(&path)?;
        let FileFrames { frames, has_invalid_bytes: has_invalid_frames, .. } =
            list_file_frames(&file, MARKER).with_path(&path)?;
        let mut opened = Self { bucket, path, file, blocks: BTreeMap::new(), has_invalid_frames };
        opened.group_frames(frames);
        Ok(opened)
    }

    fn group_frames(&mut self, frames: Vec<(FrameHeader, u64)>) {
        let (mut batches, mut offsets, mut grouped_count) = (Vec::new(), None, 0);
        for &(FrameHeader { kind, .. }, offset) in &frames {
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

    pub fn get_header(&self, height: Height) -> Option<&BlockHeader> {
        Some(&self.blocks.get(&height)?.1.header)
    }

    fn read_payload(&self, offset: u64, kind: FrameKind) -> io::Result<Bytes> {
        read_frame(&self.file, MARKER, offset, kind).with_path(&self.path)
    }

    /// Reads the batch at `index` of `block`. Batches of a damaged earlier block may precede them.
    fn read_batch_frame(
        &self,
        height: Height,
        block: &Block,
        index: usize,
    ) -> io::Result<Arc<Batch>> {
        let offset =
            self.blocks[&height].0.batches.iter().nth_back(block.batches.len() - 1 - index);
        let bytes =
            offset.map(|&offset| self.read_payload(offset, FrameKind::Batch)).transpose()?;
        let batch = bytes.map(decode_batch).transpose().with_path(&self.path)?;
        let create_error = || create_data_error(format!("block {height} lacks its batch {index}"));
        batch
            .filter(|batch| batch.id == block.batches[index])
            .ok_or_else(create_error)
            .with_path(&self.path)
    }

    /// Returns `None` if the file lacks `height`, as do the other reads.
    pub fn read_block(&self, height: Height) -> io::Result<Option<(Arc<Block>, BlockCertificate)>> {
        let Some((offsets, certificate)) = self.blocks.get(&height) else { return Ok(None) };
        let block = borsh::from_slice(&self.read_payload(offsets.block, FrameKind::Block)?);
        Ok(Some((block.with_path(&self.path)?, certificate.clone())))
    }

    pub fn read_batch(&self, height: Height, id: &BatchId) -> io::Result<Option<Arc<Batch>>> {
        let Some((block, _)) = self.read_block(height)? else { return Ok(None) };
        let index = block.batches.iter().position(|stored_id| stored_id == id);
        index.map(|index| self.read_batch_frame(height, &block, index)).transpose()
    }

    pub fn read_full_block(&self, height: Height) -> io::Result<Option<FullBlock>> {
        let Some((block, certificate)) = self.read_block(height)? else { return Ok(None) };
        let batches =
            (0..block.batches.len()).map(|index| self.read_batch_frame(height, &block, index));
        let batches = batches.collect::<io::Result<_>>()?;
        FullBlock::new(block, certificate, batches).map(Some).with_path(&self.path)
    }
}

/// An archive file under its temporary name. Dropping it deletes it, which matters on a full disk.
pub(crate) struct WrittenFile {
    pub heights: BTreeSet<Height>,
    temporary_path: PathBuf,
}

impl WrittenFile {
    /// Durably renames the file to `path`, and returns its heights.
    pub fn commit_file(mut self, path: &Path) -> io::Result<BTreeSet<Height>> {
        commit_file(&self.temporary_path, path)?;
        Ok(std::mem::take(&mut self.heights))
    }
}

impl Drop for WrittenFile {
    fn drop(&mut self) {
        fs::remove_file(&self.temporary_path).ok();
    }
}

/// Writes `blocks`, which are in order of height, to a temporary file beside `path`.
pub(crate) fn write_archive_file(
    path: &Path,
    blocks: impl Iterator<Item = FullBlock>,
) -> io::Result<WrittenFile> {
    let (file, temporary_path) = create_temporary_file(path)?;
    let mut written = WrittenFile { heights: BTreeSet::new(), temporary_path };
    let (mut group, mut synced_length) = (FrameGroup::new(MARKER, 0), 0);
    for block in blocks {
        for batch in &block.batches {
            group.push_frame(FrameKind::Batch, batch.get_bytes().clone())?;
        }
        group.push_frame(FrameKind::Block, encode(&block.block))?;
        group.push_frame(FrameKind::Certificate, encode(&block.certificate))?;
        group.write_frames(&file).with_path(&written.temporary_path)?;
        if group.end_offset - synced_length >= SYNC_INTERVAL_BYTES {
            file.sync_data().with_path(&written.temporary_path)?;
            synced_length = group.end_offset;
        }
        written.heights.insert(block.get_height());
    }
    Ok(written)
}

//! An archive file: for each height of one bucket, the frames of its batches, block and certificate.

use std::collections::BTreeMap;
use std::fs::File;
use std::io;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use bytes::Bytes;
use wulan_types::{Batch, Block, BlockCertificate, Digest, Height, Signable};

use super::payloads::skip_damage;
use crate::disk::files::{PathContext, create_data_error};
use crate::disk::frame::{FrameKind, Marker, decode_batch, read_frame};
use crate::disk::segment_scan::list_file_frames;

pub(super) const EXTENSION: &str = "archive";
const MARKER: Marker = *b"WULANAR1";

struct BlockFrames {
    /// Those of a damaged earlier block may precede the block's own.
    batch_offsets: Vec<u64>,
    block_offset: u64,
    certificate: BlockCertificate,
}

pub(super) struct ArchiveFile {
    path: PathBuf,
    file: File,
    blocks: BTreeMap<Height, BlockFrames>,
    has_invalid_frames: bool,
}

impl ArchiveFile {
    /// Reads the frame headers and the certificates.
    pub fn open_file(path: &Path) -> io::Result<Self> {
        let file = File::open(path).with_path(path)?;
        let listed = list_file_frames(&file, MARKER).with_path(path)?;
        let has_invalid_frames = listed.has_invalid_bytes;
        let mut opened =
            Self { path: path.into(), file, blocks: BTreeMap::new(), has_invalid_frames };
        let (mut batch_offsets, mut pending_block) = (Vec::new(), None);
        for (header, offset) in listed.frames {
            match header.kind {
                FrameKind::Batch => batch_offsets.push(offset),
                FrameKind::Block => {
                    pending_block = Some((std::mem::take(&mut batch_offsets), offset))
                }
                _ => {
                    let bytes = opened.read_payload(offset, FrameKind::Certificate);
                    let certificate: Option<BlockCertificate> =
                        skip_damage(bytes.and_then(|bytes| borsh::from_slice(&bytes)))?;
                    match pending_block.take().zip(certificate) {
                        Some(((batch_offsets, block_offset), certificate)) => {
                            let height = certificate.header.height;
                            opened.blocks.insert(
                                height,
                                BlockFrames { batch_offsets, block_offset, certificate },
                            );
                        }
                        None => opened.has_invalid_frames = true,
                    }
                }
            }
        }
        Ok(opened)
    }

    fn read_payload(&self, offset: u64, kind: FrameKind) -> io::Result<Bytes> {
        read_frame(&self.file, MARKER, offset, kind).with_path(&self.path)
    }

    pub fn list_heights(&self) -> impl Iterator<Item = Height> {
        self.blocks.keys().copied()
    }

    /// Fails if a height that the file lacks may lie in its invalid bytes.
    pub fn verify_structure(&self) -> io::Result<()> {
        if self.has_invalid_frames {
            return Err(create_data_error("the file has invalid frames")).with_path(&self.path);
        }
        Ok(())
    }

    /// A header's digest covers the cluster id, so one link to a parent identifies the cluster.
    pub fn verify_cluster(&self, cluster_id: &Digest) -> io::Result<()> {
        let is_own = self.blocks.iter().find_map(|(&height, frames)| {
            let parent = match height.checked_sub(1)? {
                0 => *cluster_id,
                height => self.blocks.get(&height)?.certificate.header.compute_digest(cluster_id),
            };
            Some(frames.certificate.header.parent == parent)
        });
        if is_own == Some(false) {
            return Err(create_data_error("the blocks belong to another cluster"))
                .with_path(&self.path);
        }
        Ok(())
    }

    /// Returns `None` if the file lacks `height`.
    pub fn read_block(&self, height: Height) -> Option<io::Result<(Arc<Block>, BlockCertificate)>> {
        let frames = self.blocks.get(&height)?;
        Some(self.read_payload(frames.block_offset, FrameKind::Block).and_then(|bytes| {
            let block: Arc<Block> = borsh::from_slice(&bytes).with_path(&self.path)?;
            if block.header != frames.certificate.header {
                return Err(create_data_error(format!("block {height} is lost")))
                    .with_path(&self.path);
            }
            Ok((block, frames.certificate.clone()))
        }))
    }

    /// Reads the valid batches that precede the block at `height`.
    pub fn read_batches(&self, height: Height) -> io::Result<Vec<Arc<Batch>>> {
        let offsets = self.blocks.get(&height).into_iter().flat_map(|frames| &frames.batch_offsets);
        let read_batch =
            |&offset| self.read_payload(offset, FrameKind::Batch).and_then(decode_batch);
        offsets.filter_map(|offset| skip_damage(read_batch(offset)).transpose()).collect()
    }
}

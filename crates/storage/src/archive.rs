//! Archive files: for each height of one bucket, the frames of its batches, block and certificate.
//!
//! They depend on nothing in the data directory, so an archive outlives a wiped disk.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::io;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use wulan_types::{Block, BlockCertificate, Height, encode};

use crate::Storage;
use crate::catalog::read_certificate;
use crate::error::{PathContext, create_data_error};
use crate::files::{allow_missing, commit_file, create_temporary_file, get_file_length};
use crate::frame::{FrameGroup, FrameKind, Marker, read_frame, read_header};
use crate::layout::{BucketId, get_bucket_heights, get_sharded_path};

/// Ends with the version of the archive format.
const MARKER: Marker = *b"WULANAR1";
/// Bounds the dirty pages that a log sync can queue behind, if the archive shares its disk.
const SYNC_INTERVAL_BYTES: u64 = 4 * 1024 * 1024;

fn get_archive_path(archive_directory: &Path, bucket: BucketId) -> PathBuf {
    get_sharded_path(archive_directory, bucket, "archive")
}

impl Storage {
    /// Durably copies the stored blocks of `bucket`.
    pub(crate) fn archive_bucket(
        &self,
        archive_directory: &Path,
        bucket: BucketId,
    ) -> io::Result<()> {
        let coverage = self.catalog.get_coverage();
        let heights: Vec<_> =
            get_bucket_heights(bucket).filter(|&height| coverage.contains_height(height)).collect();
        if heights.is_empty() {
            return Ok(());
        }
        let path = get_archive_path(archive_directory, bucket);
        let (file, temporary_path) = create_temporary_file(&path)?;
        let (mut group, mut synced_length) = (FrameGroup::new(MARKER, 0), 0);
        for height in heights {
            self.push_archived_block(&mut group, height)?;
            group.write_frames(&file).with_path(&temporary_path)?;
            if group.end_offset - synced_length >= SYNC_INTERVAL_BYTES {
                file.sync_data().with_path(&temporary_path)?;
                synced_length = group.end_offset;
            }
        }
        // An earlier disk of this replica may have archived more of the bucket.
        if get_file_length(&path)? > group.end_offset {
            return fs::remove_file(&temporary_path).with_path(&temporary_path);
        }
        commit_file(&temporary_path, &path)
    }

    fn push_archived_block(&self, group: &mut FrameGroup, height: Height) -> io::Result<()> {
        let payloads = self.read_stored(height, |slot| {
            let block = self.layout.read_payload(slot.block, FrameKind::Block)?;
            let certificate = read_certificate(&self.layout, slot.certificate)?.certificate;
            let batches = self.read_batch_locations(slot)?.into_iter();
            let batches =
                batches.map(|(_, location)| self.layout.read_payload(location, FrameKind::Batch));
            Ok((batches.collect::<io::Result<Vec<_>>>()?, block, certificate))
        });
        // The next attempt includes the block if it is repaired by then, and otherwise omits it.
        let (batches, block, certificate) = payloads.ok_or_else(|| {
            create_data_error(format!("the block at height {height} is unreadable"))
        })?;
        for batch in batches {
            group.push_frame(FrameKind::Batch, batch)?;
        }
        group.push_frame(FrameKind::Block, block)?;
        group.push_frame(FrameKind::Certificate, encode(&certificate)).map(drop)
    }
}

/// An open archive file.
pub(crate) struct ArchivedBucket {
    pub bucket: BucketId,
    path: PathBuf,
    file: File,
    /// The offset of each block's frame, and its certificate.
    blocks: BTreeMap<Height, (u64, BlockCertificate)>,
}

impl ArchivedBucket {
    /// Returns `None` if the archive lacks `bucket`.
    pub fn open_file(archive_directory: &Path, bucket: BucketId) -> io::Result<Option<Self>> {
        let path = get_archive_path(archive_directory, bucket);
        let Some(file) = allow_missing(File::open(&path)).with_path(&path)? else {
            return Ok(None);
        };
        let blocks = list_blocks(&file).with_path(&path)?;
        Ok(Some(Self { bucket, path, file, blocks }))
    }

    pub fn read_block(&self, height: Height) -> io::Result<Option<(Arc<Block>, BlockCertificate)>> {
        let Some((offset, certificate)) = self.blocks.get(&height) else { return Ok(None) };
        let payload =
            read_frame(&self.file, MARKER, *offset, FrameKind::Block).with_path(&self.path)?;
        Ok(Some((borsh::from_slice(&payload)?, certificate.clone())))
    }
}

fn list_blocks(file: &File) -> io::Result<BTreeMap<Height, (u64, BlockCertificate)>> {
    let (mut blocks, mut block_offset, mut offset) = (BTreeMap::new(), 0, 0);
    let length = file.metadata()?.len();
    while offset < length {
        let header = read_header(file, MARKER, offset)?;
        if header.kind == FrameKind::Block {
            block_offset = offset;
        } else if header.kind == FrameKind::Certificate {
            let certificate: BlockCertificate =
                borsh::from_slice(&read_frame(file, MARKER, offset, header.kind)?)?;
            blocks.insert(certificate.header.height, (block_offset, certificate));
        }
        offset += header.get_frame_length() as u64;
    }
    Ok(blocks)
}

//! Copies buckets to the archive.

use std::fs;
use std::io;
use std::path::Path;

use wulan_types::{Height, encode};

use crate::Storage;
use crate::archive_file::{MARKER, get_archive_path};
use crate::catalog::read_certificate;
use crate::error::{PathContext, create_data_error};
use crate::files::{commit_file, create_temporary_file, get_file_length};
use crate::frame::{FrameGroup, FrameKind};
use crate::layout::{BucketId, get_bucket_heights};

/// Bounds the dirty pages that a log sync can queue behind, if the archive shares its disk.
const SYNC_INTERVAL_BYTES: u64 = 4 * 1024 * 1024;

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

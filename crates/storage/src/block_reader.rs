//! Reads blocks by height without their payloads, also while their replica runs.

use std::path::Path;
use std::sync::Arc;

use wulan_types::{Block, BlockCertificate, Height};

use crate::archive_bucket::{ArchiveBucket, BucketOpener};
use crate::archive_directory::ArchiveDirectory;
use crate::error::PathContext;
use crate::layout::{get_bucket, get_bucket_heights};
use crate::{HistoryReader, StorageError};

/// Reads a data directory, an archive, or both. The caller verifies the blocks.
pub struct BlockReader {
    history: Option<HistoryReader>,
    archive: Option<BucketOpener>,
    archive_bucket: Option<ArchiveBucket>,
    last_height: Height,
}

impl BlockReader {
    pub fn open(
        data_directory: Option<&Path>,
        archive_directory: Option<&Path>,
    ) -> Result<Self, StorageError> {
        let history = data_directory.map(|path| HistoryReader::open(path, None)).transpose()?;
        let mut last_height = history.as_ref().map_or(0, HistoryReader::get_last_height);
        let archive =
            archive_directory.map(|path| BucketOpener::new(ArchiveDirectory::new(path), None));
        if let Some(archive) = &archive {
            std::fs::read_dir(&archive.directory.path).with_path(&archive.directory.path)?;
            if let Some((bucket, _)) = archive.list_buckets()?.pop_last() {
                let files = archive.open_bucket(bucket)?;
                let heights = get_bucket_heights(bucket).filter(|&height| files.has_height(height));
                last_height = heights.fold(last_height, Height::max);
            }
        }
        Ok(Self { history, archive, archive_bucket: None, last_height })
    }

    /// Returns the highest height that was stored when the reader was opened.
    pub fn get_last_height(&self) -> Height {
        self.last_height
    }

    /// Returns `None` if the block is not stored, and fails if no stored copy is readable.
    pub fn read_block(
        &mut self,
        height: Height,
    ) -> Result<Option<(Arc<Block>, BlockCertificate)>, StorageError> {
        if let Some(Ok(Some(block))) =
            self.archive_bucket.as_ref().map(|files| files.read_block(height))
        {
            return Ok(Some(block));
        }
        let live =
            self.history.as_mut().map_or(Ok(None), |history| history.read_block_only(height));
        // The replica archives a block before it prunes it, so this attempt comes last.
        let Some(archive) = self.archive.as_ref().filter(|_| !matches!(live, Ok(Some(_)))) else {
            return live;
        };
        archive.directory.discard_listings();
        let archived = archive.open_bucket(get_bucket(height)).and_then(|files| {
            let files = self.archive_bucket.insert(files);
            files
                .read_block(height)?
                .map_or_else(|| files.verify_structure().map(|()| None), |block| Ok(Some(block)))
        });
        let archived = archived.map_err(|cause| StorageError::UnreadableBlock { height, cause })?;
        archived.map_or(live, |block| Ok(Some(block)))
    }
}

//! Reads blocks by height without their payloads, also while their replica runs.

use std::path::{Path, PathBuf};
use std::sync::Arc;

use wulan_types::{Block, BlockCertificate, Height};

use crate::archive_file::{ArchiveFile, list_archived_buckets};
use crate::error::PathContext;
use crate::layout::{get_bucket, get_bucket_heights};
use crate::{HistoryReader, StorageError};

/// Reads a data directory, an archive, or both. The caller verifies the blocks.
pub struct BlockReader {
    history: Option<HistoryReader>,
    archive_directory: Option<PathBuf>,
    archive_file: Option<ArchiveFile>,
    last_height: Height,
}

impl BlockReader {
    pub fn open(
        data_directory: Option<&Path>,
        archive_directory: Option<&Path>,
    ) -> Result<Self, StorageError> {
        let history = data_directory.map(|path| HistoryReader::open(path, None)).transpose()?;
        let mut last_height = history.as_ref().map_or(0, HistoryReader::get_last_height);
        if let Some(directory) = archive_directory {
            std::fs::read_dir(directory).with_path(directory)?;
            if let Some(bucket) = list_archived_buckets(directory)?.into_iter().max()
                && let Some(file) = ArchiveFile::open(directory, bucket)?
            {
                let heights = get_bucket_heights(bucket).filter(|&height| file.has_height(height));
                last_height = heights.fold(last_height, Height::max);
            }
        }
        let archive_directory = archive_directory.map(Path::to_path_buf);
        Ok(Self { history, archive_directory, archive_file: None, last_height })
    }

    /// Returns the highest height that was stored when the reader was opened.
    pub fn get_last_height(&self) -> Height {
        self.last_height
    }

    /// Returns `None` if no copy of the block is readable.
    pub fn read_block(&mut self, height: Height) -> Option<(Arc<Block>, BlockCertificate)> {
        let read_archived = |file: &Option<ArchiveFile>| file.as_ref()?.read_block(height).ok()?;
        (read_archived(&self.archive_file))
            .or_else(|| self.history.as_ref()?.read_block_only(height).ok())
            .or_else(|| {
                // The replica archives a block before it prunes it, so this attempt comes last.
                let directory = self.archive_directory.as_ref()?;
                self.archive_file = ArchiveFile::open(directory, get_bucket(height)).ok()?;
                read_archived(&self.archive_file)
            })
    }
}

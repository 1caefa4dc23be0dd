//! Checks the files of one bucket of the archive, and adds blocks to it.

use std::collections::BTreeSet;
use std::{fs, io};

use wulan_types::{Height, Payload};

use crate::archive_bucket::{ArchiveBucket, BucketOpener};
use crate::archive_directory::{ArchiveDirectory, is_partial_file};
use crate::archive_file::{ArchiveFile, EXTENSION, write_archive_file};
use crate::error::{PathContext, create_data_error};
use crate::full_block::FullBlock;
use crate::history::History;
use crate::layout::{BucketId, get_bucket_heights};
use crate::payload_files::{PayloadFiles, Volume, get_batch_keys};

pub(crate) struct BucketUpdate<'a> {
    pub files: ArchiveBucket,
    directory: &'a ArchiveDirectory,
    history: &'a History,
    payloads: &'a PayloadFiles,
}

impl<'a> BucketUpdate<'a> {
    pub fn new(
        opener: &'a BucketOpener,
        bucket: BucketId,
        history: &'a History,
        payloads: &'a PayloadFiles,
    ) -> io::Result<Self> {
        let files = opener.open_bucket(bucket)?;
        Ok(Self { files, directory: &opener.directory, history, payloads })
    }

    /// Reads each block that fails `is_trusted`.
    pub fn find_valid_heights(
        &self,
        is_trusted: impl Fn(Height) -> bool,
    ) -> io::Result<BTreeSet<Height>> {
        self.files.files.iter().try_for_each(|file| self.check_chain(file))?;
        let mut valid_heights = BTreeSet::new();
        for height in get_bucket_heights(self.files.bucket) {
            if is_trusted(height) {
                valid_heights.extend(self.files.has_height(height).then_some(height));
            } else if let Some(archived) = self.read_archived(height) {
                self.copy_shares(&archived)?;
                valid_heights.insert(height);
            }
        }
        Ok(valid_heights)
    }

    fn read_archived(&self, height: Height) -> Option<FullBlock> {
        self.files.read_full_block(height).unwrap_or_else(|error| {
            tracing::error!(height, %error, "an archived block is damaged and waits for repair");
            None
        })
    }

    /// Fails if `file` and the data directory hold different blocks at one height, as two clusters
    /// with one genesis do.
    fn check_chain(&self, file: &ArchiveFile) -> io::Result<()> {
        let read_headers =
            |height| Some((file.get_header(height)?, self.history.read_block(height)?.1.header));
        match get_bucket_heights(self.files.bucket).find_map(read_headers) {
            Some((archived, stored)) if *archived != stored => {
                let message =
                    format!("the block at height {} belongs to another cluster", stored.height);
                Err(create_data_error(message)).with_path(file.get_path())
            }
            _ => Ok(()),
        }
    }

    /// Archives the forms that the log holds beyond those of `archived`. The copies differ if the
    /// block was archived from an earlier data directory, or before a repair.
    fn copy_shares(&self, archived: &FullBlock) -> io::Result<()> {
        let (height, mut payloads) = (archived.get_height(), Vec::new());
        for batch in archived.batches.iter().filter(|batch| !batch.is_full()) {
            match self.history.read_batch(height, &batch.id) {
                Some(stored) if !batch.contains_form(stored.get_form()) => {
                    let keys = get_batch_keys(height, &batch.id);
                    let added =
                        self.payloads.read_payloads(Volume::Archive, keys).list_batches(&batch.id);
                    if !added.iter().any(|added| added.contains_form(stored.get_form())) {
                        payloads.push((height, Payload::Batch(stored)));
                    }
                }
                None if self.history.get_coverage().contains_height(height) => {
                    return Err(io::Error::other(format!(
                        "cannot read a batch at height {height}"
                    )));
                }
                _ => {}
            }
        }
        self.payloads.archive_payloads(self.files.bucket, &payloads)
    }

    /// Writes one file with the valid blocks and those of `read_addition`, and returns its heights.
    pub fn write_file(
        &self,
        read_addition: impl Fn(Height) -> Option<FullBlock>,
    ) -> io::Result<BTreeSet<Height>> {
        let (bucket, mut new_paths) = (self.files.bucket, Vec::new());
        let mut allocate_path = |is_partial| {
            let path = self.directory.allocate_path(bucket, EXTENSION, is_partial);
            path.inspect(|path| new_paths.push(path.clone()))
        };
        let mut write_blocks = || {
            let first_path = self.files.files.first().map(ArchiveFile::get_path);
            let path = first_path.map_or_else(|| allocate_path(true), |path| Ok(path.into()))?;
            let mut restores_everything = true;
            let blocks = get_bucket_heights(bucket).filter_map(|height| {
                self.read_archived(height).or_else(|| {
                    let mut added = read_addition(height);
                    added.iter_mut().for_each(|block| self.files.add_remaining_shares(block));
                    let is_full =
                        |block: &FullBlock| block.batches.iter().all(|batch| batch.is_full());
                    restores_everything &= added.as_ref().is_some_and(is_full);
                    added
                })
            });
            let written = write_archive_file(&path, blocks)?;
            // A file is replaced only by one with all that it, and so its backup, has ever held.
            let replaced_path =
                self.files.find_intact_path().or(first_path.filter(|_| restores_everything));
            let is_partial = written.heights.len() < get_bucket_heights(bucket).count();
            if let Some(path) = replaced_path.filter(|path| is_partial || !is_partial_file(path)) {
                return written.commit_file(path);
            }
            let path =
                if first_path.is_none() && is_partial { path } else { allocate_path(is_partial)? };
            let heights = written.commit_file(&path)?;
            // A remaining one only takes space.
            replaced_path.inspect(|path| _ = fs::remove_file(path));
            Ok(heights)
        };
        let result = write_blocks();
        new_paths.iter().for_each(|path| self.directory.finish_creation(path));
        result
    }
}

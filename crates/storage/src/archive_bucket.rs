//! The blocks of one bucket, merged from all of its archive files.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use parking_lot::Mutex;
use wulan_types::{Batch, BatchId, Block, BlockCertificate, BlockHeader, Digest, Height, Signable};

use crate::archive_directory::ArchiveDirectory;
use crate::archive_file::{ArchiveFile, EXTENSION};
use crate::error::{PathContext, create_data_error};
use crate::full_block::FullBlock;
use crate::layout::{BucketId, get_bucket_heights};
use crate::manifest::Manifest;
use crate::shares::Owner;

/// Opens the buckets of an archive for one member of one cluster.
pub(crate) struct BucketOpener {
    pub directory: Arc<ArchiveDirectory>,
    cluster_id: Option<Digest>,
    owner: Owner,
}

impl BucketOpener {
    /// Without a `manifest`, the caller must verify whose blocks it reads.
    pub fn new(directory: Arc<ArchiveDirectory>, manifest: Option<&Manifest>) -> Self {
        let owner = Owner(manifest.and_then(|manifest| manifest.owner));
        Self { directory, cluster_id: manifest.map(|manifest| manifest.cluster_id), owner }
    }

    /// See [`ArchiveDirectory::list_buckets`].
    pub fn list_buckets(&self) -> io::Result<BTreeMap<BucketId, bool>> {
        self.directory.list_buckets(EXTENSION)
    }

    pub fn open_bucket(&self, bucket: BucketId) -> io::Result<ArchiveBucket> {
        let opened = self.open_listed_files(bucket)?;
        if opened.open_error.is_none() {
            return Ok(opened);
        }
        // A complete file may have replaced a partial one since the listing.
        self.directory.discard_listings();
        self.open_listed_files(bucket)
    }

    fn open_listed_files(&self, bucket: BucketId) -> io::Result<ArchiveBucket> {
        let (mut files, mut open_error, mut foreign_path) = (Vec::new(), None, None);
        for path in self.directory.list_paths(bucket, EXTENSION)? {
            match ArchiveFile::open(path, bucket) {
                Ok(file) if self.is_foreign(&file, bucket) => {
                    foreign_path = Some(file.get_path().into())
                }
                Ok(file) => files.push(file),
                Err(error) => open_error = Some(error.to_string()),
            }
        }
        let (owner, failed_files) = (self.owner, Mutex::default());
        Ok(ArchiveBucket { bucket, owner, files, open_error, foreign_path, failed_files })
    }

    /// A header's digest covers the cluster id, so one link to a parent identifies the cluster.
    fn is_foreign(&self, file: &ArchiveFile, bucket: BucketId) -> bool {
        let Some(cluster_id) = self.cluster_id else { return false };
        let check_link = |parents: &ArchiveFile, children: &ArchiveFile| {
            let heights = get_bucket_heights(bucket);
            (*heights.start()..=heights.end() + 1).find_map(|height| {
                let has_parent = |header: &&BlockHeader| header.parent != Digest::default();
                let parent = children.get_header(height).filter(has_parent)?.parent;
                match parents.get_header(height - 1) {
                    Some(header) => Some(parent == header.compute_digest(&cluster_id)),
                    None => {
                        (height == 1 && file.get_header(1).is_some()).then(|| parent == cluster_id)
                    }
                }
            })
        };
        // A file without consecutive blocks is compared with its neighbours.
        let check_neighbours = || {
            let buckets = bucket.saturating_sub(1)..=bucket + 1;
            let paths = buckets.flat_map(|bucket| {
                let paths = self.directory.list_paths(bucket, EXTENSION).into_iter().flatten();
                paths.filter_map(move |path| ArchiveFile::open(path, bucket).ok())
            });
            let mut neighbours = paths.filter(|other| check_link(other, other) == Some(true));
            neighbours
                .find_map(|other| check_link(&other, file).or_else(|| check_link(file, &other)))
        };
        check_link(file, file).or_else(check_neighbours) == Some(false)
    }
}

/// A read fails only if no file has a valid copy, and returns `None` if none has the height.
pub(crate) struct ArchiveBucket {
    pub bucket: BucketId,
    owner: Owner,
    pub files: Vec<ArchiveFile>,
    open_error: Option<String>,
    foreign_path: Option<PathBuf>,
    /// The indexes of the files in which a read has failed.
    failed_files: Mutex<BTreeSet<usize>>,
}

impl ArchiveBucket {
    pub fn has_height(&self, height: Height) -> bool {
        self.files.iter().any(|file| file.get_header(height).is_some())
    }

    pub fn verify_cluster(&self) -> io::Result<()> {
        self.foreign_path.iter().try_for_each(|path| {
            Err(create_data_error("the blocks belong to another cluster")).with_path(path)
        })
    }

    /// Fails if a height that the bucket lacks may lie in an invalid file.
    pub fn verify_structure(&self) -> io::Result<()> {
        self.verify_cluster()?;
        self.open_error.iter().try_for_each(|message| Err(io::Error::other(message.clone())))?;
        self.files.iter().try_for_each(ArchiveFile::verify_structure)
    }

    pub fn is_damaged(&self) -> bool {
        self.verify_structure().is_err() || !self.failed_files.lock().is_empty()
    }

    /// Returns a file that has no invalid frame, as far as it has been read.
    pub fn find_intact_path(&self) -> Option<&Path> {
        let failed_files = self.failed_files.lock();
        let mut files = self.files.iter().enumerate();
        (files
            .find(|(index, file)| !failed_files.contains(index) && file.verify_structure().is_ok()))
        .map(|(_, file)| file.get_path())
    }

    fn read_copies<T>(
        &self,
        read: impl Fn(&ArchiveFile) -> io::Result<Option<T>>,
        merge: impl FnOnce(&mut dyn Iterator<Item = T>) -> Option<T>,
    ) -> io::Result<Option<T>> {
        let mut last_error = None;
        let merged = merge(&mut self.files.iter().enumerate().filter_map(|(index, file)| {
            read(file).unwrap_or_else(|error| {
                self.failed_files.lock().insert(index);
                last_error = Some(error);
                None
            })
        }));
        last_error.filter(|_| merged.is_none()).map_or(Ok(merged), Err)
    }

    pub fn read_block(&self, height: Height) -> io::Result<Option<(Arc<Block>, BlockCertificate)>> {
        self.read_copies(|file| file.read_block(height), |copies| copies.next())
    }

    pub fn read_batch(&self, height: Height, id: &BatchId) -> io::Result<Option<Arc<Batch>>> {
        self.read_copies(|file| file.read_batch(height, id), |forms| self.owner.select_form(forms))
    }

    pub fn read_full_block(&self, height: Height) -> io::Result<Option<FullBlock>> {
        let merge_copies = |copies: &mut dyn Iterator<Item = FullBlock>| {
            let (mut merged, others) = (copies.next()?, Vec::from_iter(copies));
            for batch in &mut merged.batches {
                self.owner.complete_batch(batch, |batch| {
                    Vec::from_iter(others.iter().filter_map(|other| other.find_batch(&batch.id)))
                });
            }
            Some(merged)
        };
        let mut block = self.read_copies(|file| file.read_full_block(height), merge_copies)?;
        block.iter_mut().for_each(|block| self.add_remaining_shares(block));
        Ok(block)
    }

    /// Completes `block` with the valid batches of its damaged copies, which [`Self::read_batch`] finds too.
    pub fn add_remaining_shares(&self, block: &mut FullBlock) {
        let (height, failed_files) = (block.get_height(), self.failed_files.lock().clone());
        for batch in &mut block.batches {
            let id = batch.id;
            let read_form = |&index: &usize| self.files[index].read_batch(height, &id).ok()?;
            self.owner.complete_batch(batch, |_| failed_files.iter().filter_map(read_form));
        }
    }
}

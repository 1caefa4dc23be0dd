//! Reads an archive directory, and never changes it.
//!
//! A file is `SHARD[-GENERATION][-partial]/BUCKET.EXTENSION`. A bucket may have several, of which each
//! may lack heights or batches, so reads merge them.

use std::collections::BTreeMap;
use std::io::{self, ErrorKind};
use std::path::{Path, PathBuf};
use std::sync::Arc;

use rangemap::RangeInclusiveSet;
use wulan_storage::history::{LegacyHistory, ReadError, StoredBlock};
use wulan_types::{Block, BlockCertificate, Digest, Height, ReplicaId};

use super::archive_file::{self, ArchiveFile};
use super::payloads::{self, PayloadFile, merge_forms};
use crate::disk::files::{create_data_error, list_entries};
use crate::disk::layout::{BucketId, get_bucket, get_bucket_heights};

/// An audit reads one bucket on each core.
const MAX_OPEN_BUCKETS: usize = 64;

struct BucketFiles {
    blocks: Vec<ArchiveFile>,
    payloads: Vec<PayloadFile>,
}

/// An archive that an earlier release wrote.
pub struct LegacyArchive {
    cluster_id: Digest,
    owner: Option<ReplicaId>,
    paths: BTreeMap<BucketId, Vec<PathBuf>>,
    open_buckets: quick_cache::sync::Cache<BucketId, Arc<BucketFiles>>,
}

fn parse_number(digits: &str, length: usize) -> Option<u64> {
    digits.parse().ok().filter(|_| digits.len() == length)
}

fn is_shard_directory(path: &Path) -> bool {
    let parse_shard = || parse_number(path.file_name()?.to_str()?.split('-').next()?, 8);
    parse_shard().is_some() && path.is_dir()
}

/// Returns the bucket and the extension. `rsync --backup` may have appended `~` or `.DIGITS`.
fn parse_file_name(path: &Path) -> Option<(BucketId, &str)> {
    let mut parts = path.file_name()?.to_str()?.split(['.', '~']);
    let (bucket, extension) = (parse_number(parts.next()?, 12)?, parts.next()?);
    ([archive_file::EXTENSION, payloads::EXTENSION].contains(&extension)
        && parts.all(|part| part.bytes().all(|byte| byte.is_ascii_digit())))
    .then_some((bucket, extension))
}

fn is_partial_file(path: &Path) -> bool {
    path.parent().is_some_and(|parent| parent.as_os_str().as_encoded_bytes().ends_with(b"-partial"))
}

/// Returns `None` if `directory` has no file of an earlier release. Of several shard forms of a
/// batch, reads prefer that of `owner`.
pub fn open_legacy_archive(
    directory: &Path,
    cluster_id: Digest,
    owner: Option<ReplicaId>,
) -> io::Result<Option<LegacyArchive>> {
    let mut paths = BTreeMap::<_, Vec<_>>::new();
    for shard in list_entries(directory)?.iter().filter(|path| is_shard_directory(path)) {
        for path in list_entries(shard)? {
            if let Some((bucket, _)) = parse_file_name(&path) {
                paths.entry(bucket).or_default().push(path);
            }
        }
    }
    let open_buckets = quick_cache::sync::Cache::new(MAX_OPEN_BUCKETS);
    Ok((!paths.is_empty()).then_some(LegacyArchive { cluster_id, owner, paths, open_buckets }))
}

impl LegacyArchive {
    fn open_bucket(&self, bucket: BucketId) -> io::Result<Arc<BucketFiles>> {
        self.open_buckets.get_or_insert_with(&bucket, || {
            let mut files = BucketFiles { blocks: Vec::new(), payloads: Vec::new() };
            for path in self.paths.get(&bucket).into_iter().flatten() {
                // A listed file that is gone indicates an unmounted volume, not absent data.
                let create_error =
                    || io::Error::other(format!("{} has disappeared", path.display()));
                if parse_file_name(path) == Some((bucket, payloads::EXTENSION)) {
                    files.payloads.push(PayloadFile::open_file(path)?.ok_or_else(create_error)?);
                } else {
                    let file = crate::disk::files::allow_missing(ArchiveFile::open_file(path))?;
                    let file = file.ok_or_else(create_error)?;
                    file.verify_cluster(&self.cluster_id)?;
                    files.blocks.push(file);
                }
            }
            Ok(Arc::new(files))
        })
    }
}

impl BucketFiles {
    fn read_block(&self, height: Height) -> io::Result<(Arc<Block>, BlockCertificate)> {
        let mut result = self.blocks.iter().try_for_each(ArchiveFile::verify_structure);
        for copy in self.blocks.iter().filter_map(|file| file.read_block(height)) {
            match copy {
                Ok(block) => return Ok(block),
                Err(error) => result = Err(error),
            }
        }
        result.and(Err(ErrorKind::NotFound.into()))
    }

    fn read_stored_block(
        &self,
        height: Height,
        owner: Option<ReplicaId>,
    ) -> io::Result<StoredBlock> {
        let (block, certificate) = self.read_block(height)?;
        let mut forms = BTreeMap::new();
        for file in &self.blocks {
            for batch in file.read_batches(height)? {
                merge_forms(forms.entry(batch.id).or_insert_with(|| batch.clone()), batch, owner);
            }
        }
        let take_batch = |id| {
            forms.remove(id).ok_or_else(|| create_data_error(format!("no archive file has {id:?}")))
        };
        let batches = block.batches.iter().map(take_batch).collect::<io::Result<_>>()?;
        let mut stored = StoredBlock { block, certificate, batches, requests: Vec::new() };
        self.payloads.iter().try_for_each(|file| file.complete_block(&mut stored, owner))?;
        Ok(stored)
    }
}

impl LegacyHistory for LegacyArchive {
    fn list_heights(&self) -> RangeInclusiveSet<Height> {
        let mut heights = RangeInclusiveSet::new();
        for (&bucket, paths) in &self.paths {
            // Opening every bucket would read a frame header for each batch of the history.
            let is_complete = !paths.iter().any(|path| is_partial_file(path))
                && [bucket.wrapping_sub(1), bucket + 1]
                    .iter()
                    .all(|other| self.paths.contains_key(other));
            let files = (!is_complete).then(|| self.open_bucket(bucket).ok()).flatten();
            match files
                .filter(|files| files.blocks.iter().all(|file| file.verify_structure().is_ok()))
            {
                Some(files) => {
                    let stored = files.blocks.iter().flat_map(ArchiveFile::list_heights);
                    heights.extend(stored.map(|height| height..=height));
                }
                // Reads report any error.
                None => heights.insert(get_bucket_heights(bucket)),
            }
        }
        heights
    }

    fn read_stored_block(&self, height: Height) -> Result<StoredBlock, ReadError> {
        (self.open_bucket(get_bucket(height)))
            .and_then(|files| files.read_stored_block(height, self.owner))
            .map_err(|error| ReadError::from_io_error(height, error))
    }

    fn read_block(&self, height: Height) -> Result<(Arc<Block>, BlockCertificate), ReadError> {
        (self.open_bucket(get_bucket(height)).and_then(|files| files.read_block(height)))
            .map_err(|error| ReadError::from_io_error(height, error))
    }
}

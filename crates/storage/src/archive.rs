//! Keeps the archive complete: which heights it holds, and what is added to it.
//!
//! The set of archived heights starts as a guess from the names of the files, which the scrub
//! corrects. Pruning does not rely on it, but reads the archived copies first.

use std::collections::{BTreeMap, BTreeSet};
use std::fs;
use std::io;
use std::ops::RangeInclusive;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use rangemap::RangeInclusiveSet;
use wulan_types::{Batch, BatchId, Block, BlockCertificate, Height, Payload};

use crate::archive_file::{ArchiveFile, list_archived_buckets, write_archive_file};
use crate::catalog::{Coverage, count_heights};
use crate::error::{PathContext, create_data_error};
use crate::full_block::FullBlock;
use crate::history::History;
use crate::layout::{BucketId, get_bucket, get_bucket_heights};
use crate::manifest::ManifestFile;
use crate::payload_files::PayloadFiles;

/// Adding to a bucket rewrites its file, so fetched blocks wait in memory up to these limits.
const MAX_FETCHED_BYTES: u64 = 128 << 20;
const FETCH_TIMEOUT: Duration = Duration::from_secs(2);
const GAP_WARNING_INTERVAL: Duration = Duration::from_secs(60);

#[derive(Default)]
struct State {
    /// `None` until the files are listed.
    archived: Option<RangeInclusiveSet<Height>>,
    /// Pruned heights that peers have supplied.
    fetched: BTreeMap<Height, FullBlock>,
    fetched_at: Option<Instant>,
    /// The buckets whose last update failed.
    failed_buckets: BTreeSet<BucketId>,
    /// `None` while the archive has no gap.
    warned_at: Option<Instant>,
}

impl State {
    fn is_archived(&self, height: Height) -> bool {
        self.archived.as_ref().is_some_and(|archived| archived.contains(&height))
    }

    fn is_fetch_buffer_full(&self) -> bool {
        self.fetched.values().map(FullBlock::estimate_bytes).sum::<u64>() >= MAX_FETCHED_BYTES
    }
}

pub(crate) struct Archive {
    directory: PathBuf,
    /// Lower heights are not expected in the archive.
    start_height: Height,
    history: Arc<History>,
    manifest: Arc<ManifestFile>,
    payloads: Arc<PayloadFiles>,
    state: Mutex<State>,
    /// The file of the last read. Peers and the scrub read consecutive heights.
    cached_file: Mutex<Option<Arc<ArchiveFile>>>,
    /// Held while a file is checked or replaced.
    update_lock: Mutex<()>,
}

impl Archive {
    pub fn new(
        directory: PathBuf,
        start_height: Height,
        history: Arc<History>,
        manifest: Arc<ManifestFile>,
        payloads: Arc<PayloadFiles>,
    ) -> Self {
        Self {
            directory,
            start_height: start_height.max(1),
            history,
            manifest,
            payloads,
            state: Mutex::default(),
            cached_file: Mutex::default(),
            update_lock: Mutex::default(),
        }
    }

    /// Lists the files, once. It takes seconds for years of history, so the start does not wait for it.
    pub fn list_files(&self) -> io::Result<()> {
        let guard = self.update_lock.lock();
        if self.state.lock().archived.is_some() {
            return Ok(());
        }
        let buckets = list_archived_buckets(&self.directory)?.into_iter();
        let mut archived: RangeInclusiveSet<_> = buckets.map(get_bucket_heights).collect();
        // A file that lacked heights may have been replaced, and the latest may have been written
        // after the manifest.
        let mut doubtful_heights = self.manifest.get_manifest().archive_gaps;
        doubtful_heights.extend(archived.last().map(|run| *run.end()..=*run.end()));
        let doubtful_buckets: BTreeSet<_> =
            doubtful_heights.iter().flat_map(list_buckets).collect();
        doubtful_heights.into_iter().for_each(|heights| archived.remove(heights));
        self.state.lock().archived = Some(archived);
        drop(guard);
        doubtful_buckets.into_iter().try_for_each(|bucket| self.update_bucket(bucket, None))
    }

    /// Returns the runs of pruned heights that the archive lacks, in order.
    fn list_gaps(&self, state: &State, coverage: &Coverage) -> Vec<RangeInclusive<Height>> {
        let pruned_heights = self.start_height..=coverage.oldest_height - 1;
        let archived = state.archived.as_ref().filter(|_| !pruned_heights.is_empty());
        archived.map_or(Vec::new(), |archived| archived.gaps(&pruned_heights).collect())
    }

    pub fn count_missing_heights(&self, coverage: &Coverage) -> u64 {
        count_heights(&self.list_gaps(&self.state.lock(), coverage))
    }

    fn log_gaps(&self, coverage: &Coverage) {
        let state = &mut *self.state.lock();
        let (gaps, directory) = (self.list_gaps(state, coverage), self.directory.display());
        let Some(first_gap) = gaps.first() else {
            if state.warned_at.take().is_some() {
                tracing::info!(%directory, "the archive is complete again");
            }
            return;
        };
        if state.warned_at.is_none_or(|time| time.elapsed() >= GAP_WARNING_INTERVAL) {
            state.warned_at = Some(Instant::now());
            let block_count = count_heights(&gaps);
            tracing::warn!(%directory, ?first_gap, block_count, "the archive lacks pruned blocks");
        }
    }

    pub fn has_failed_update(&self) -> bool {
        !self.state.lock().failed_buckets.is_empty()
    }

    /// Returns the pruned heights that peers should supply now.
    pub fn list_requested_heights(&self, coverage: &Coverage) -> RangeInclusiveSet<Height> {
        let state = self.state.lock();
        if state.is_fetch_buffer_full() {
            return RangeInclusiveSet::new();
        }
        let mut heights: RangeInclusiveSet<_> =
            self.list_gaps(&state, coverage).into_iter().collect();
        state.fetched.keys().for_each(|&height| heights.remove(height..=height));
        heights
    }

    /// Queues a block of a pruned height. After a crash it is fetched again.
    pub fn add_fetched_block(&self, block: FullBlock) {
        let state = &mut *self.state.lock();
        if !state.is_archived(block.get_height()) && !state.is_fetch_buffer_full() {
            state.fetched.insert(block.get_height(), block);
            state.fetched_at = Some(Instant::now());
        }
    }

    pub fn list_archived_heights(&self) -> RangeInclusiveSet<Height> {
        self.state.lock().archived.clone().unwrap_or_default()
    }

    /// Returns the lowest archived height that is at least `height`.
    pub fn find_next_archived(&self, height: Height) -> Option<Height> {
        let (state, later_heights) = (self.state.lock(), height..=Height::MAX);
        let run = state.archived.as_ref()?.overlapping(&later_heights).next()?;
        Some(height.max(*run.start()))
    }

    /// Reads from the file of an archived `height`. After a failure the file is checked.
    fn read_archived<T>(
        &self,
        height: Height,
        read: impl FnOnce(&ArchiveFile) -> io::Result<Option<T>>,
    ) -> Option<T> {
        if !self.state.lock().is_archived(height) {
            return None;
        }
        let bucket = get_bucket(height);
        let cached_file = self.cached_file.lock().clone();
        let file = cached_file.filter(|file| file.get_bucket() == bucket).or_else(|| {
            let file = ArchiveFile::open(&self.directory, bucket).ok()?.map(Arc::new);
            self.cached_file.lock().clone_from(&file);
            file
        });
        let result = file.filter(|file| file.has_height(height)).map(|file| read(&file));
        if !matches!(result, Some(Ok(_))) {
            *self.cached_file.lock() = None;
            // Another thread does the check, so that no job waits for a bucket to be rewritten.
            let state = &mut *self.state.lock();
            state.archived.as_mut()?.remove(height..=height);
            state.failed_buckets.insert(bucket);
        }
        result?.ok()?
    }

    /// Also reads a queued block, because the verification of its parent may need it.
    pub fn read_block(&self, height: Height) -> Option<(Arc<Block>, BlockCertificate)> {
        if let Some(fetched) = self.state.lock().fetched.get(&height) {
            return Some((fetched.block.clone(), fetched.certificate.clone()));
        }
        self.read_archived(height, |file| file.read_block(height))
    }

    pub fn read_batch(&self, height: Height, id: &BatchId) -> Option<Arc<Batch>> {
        self.read_archived(height, |file| file.read_batch(height, id))
    }

    pub fn read_full_block(&self, height: Height) -> Option<FullBlock> {
        self.read_archived(height, |file| file.read_full_block(height))
    }

    /// Restores one damaged block of the data directory, or updates one bucket. Returns whether
    /// there was anything to do. `is_copying` includes buckets that only the data directory holds.
    pub fn run_step(&self, is_copying: bool) -> io::Result<bool> {
        self.list_files()?;
        let coverage = self.history.get_coverage();
        self.log_gaps(&coverage);
        let mut damaged_heights = coverage.damaged.iter().cloned().flatten();
        if let Some(block) = damaged_heights.find_map(|height| self.read_full_block(height)) {
            return self.history.fill_block(block).map(|()| true);
        }
        let bucket = self.find_outdated_bucket(&coverage, is_copying);
        bucket.map_or(Ok(false), |bucket| self.update_bucket(bucket, None).map(|()| true))
    }

    fn find_outdated_bucket(&self, coverage: &Coverage, is_copying: bool) -> Option<BucketId> {
        let state = self.state.lock();
        // Blocks are fetched latest first, so a lower bucket means that the higher one is done.
        let fetched_bucket = state.fetched.keys().next_back().map(|&height| get_bucket(height));
        let is_due = |&bucket: &BucketId| {
            state.fetched.keys().next().is_some_and(|&height| get_bucket(height) < bucket)
                || state.fetched_at.is_some_and(|time| time.elapsed() >= FETCH_TIMEOUT)
                || state.is_fetch_buffer_full()
        };
        // A bucket is copied as soon as it is complete. Damage is then found while peers, which
        // may prune as early as this replica, can still repair it.
        let find_complete_bucket = || {
            let heights = coverage.oldest_height..=coverage.latest_height;
            let archived = state.archived.as_ref().filter(|_| is_copying && !heights.is_empty())?;
            let runs = archived
                .gaps(&heights)
                .flat_map(|gap| coverage.missing.gaps(&gap).collect::<Vec<_>>());
            runs.flat_map(|run| list_buckets(&run)).find(|&bucket| {
                let heights = get_bucket_heights(bucket);
                *heights.end() <= coverage.latest_height && !coverage.missing.overlaps(&heights)
            })
        };
        fetched_bucket
            .filter(is_due)
            .or_else(find_complete_bucket)
            .or(state.failed_buckets.first().copied())
    }

    /// Succeeds if the archive has a valid copy of each stored block of `heights` with its payloads, and
    /// of each damaged block, whose remains may lie in any file that pruning deletes.
    pub fn prepare_pruning(&self, heights: std::ops::Range<Height>) -> io::Result<()> {
        self.list_files()?;
        let coverage = self.history.get_coverage();
        let mut next_height = heights.start;
        while let Some(first) =
            coverage.find_next_stored(next_height).filter(|first| heights.contains(first))
        {
            let bucket = get_bucket(first);
            next_height = heights.end.min(get_bucket_heights(bucket).end() + 1);
            self.update_bucket(bucket, Some(first..=next_height - 1))?;
        }
        let (coverage, state) = (self.history.get_coverage(), self.state.lock());
        let mut damaged_heights = coverage.damaged.iter().cloned().flatten();
        damaged_heights.find(|&height| !state.is_archived(height)).map_or(Ok(()), |height| {
            Err(create_data_error(format!(
                "the block at height {height} is damaged and not archived, and no peer has supplied it yet"
            )))
        })
    }

    /// Adds to the file of `bucket` each available block that it lacks. Its copies of
    /// `verified_heights` are read first, like those that are not known to be archived.
    fn update_bucket(
        &self,
        bucket: BucketId,
        verified_heights: Option<RangeInclusive<Height>>,
    ) -> io::Result<()> {
        let _guard = self.update_lock.lock();
        let result = self.update_file(bucket, verified_heights);
        *self.cached_file.lock() = None;
        if result.is_ok() {
            self.state.lock().failed_buckets.remove(&bucket);
        } else {
            self.state.lock().failed_buckets.insert(bucket);
        }
        result
    }

    fn update_file(
        &self,
        bucket: BucketId,
        verified_heights: Option<RangeInclusive<Height>>,
    ) -> io::Result<()> {
        // An unmounted volume must not look like a set of missing files.
        fs::read_dir(&self.directory).with_path(&self.directory)?;
        let file = ArchiveFile::open(&self.directory, bucket)?;
        let mut is_damaged = file.as_ref().is_some_and(|file| file.verify_structure().is_err());
        let mut read_archived = |height| {
            file.as_ref()?.read_full_block(height).unwrap_or_else(|error| {
                tracing::error!(height, %error, "an archived block is damaged and waits for repair");
                is_damaged = true;
                None
            })
        };
        let mut valid_heights = BTreeSet::new();
        for height in get_bucket_heights(bucket) {
            let is_trusted = self.state.lock().is_archived(height)
                && !verified_heights.as_ref().is_some_and(|heights| heights.contains(&height));
            if is_trusted {
                valid_heights
                    .extend(file.iter().filter(|file| file.has_height(height)).map(|_| height));
            } else if let Some(archived) = read_archived(height) {
                self.copy_shares(&archived)?;
                valid_heights.insert(height);
            }
        }
        if let Some(file) = &file {
            self.check_cluster(file, &valid_heights)?;
        }
        self.record_heights(bucket, &valid_heights);

        let coverage = self.history.get_coverage();
        let read_fetched = |height| self.state.lock().fetched.get(&height).cloned();
        let mut added_heights =
            get_bucket_heights(bucket).filter(|height| !valid_heights.contains(height));
        if added_heights
            .any(|height| coverage.contains_height(height) || read_fetched(height).is_some())
        {
            let blocks = get_bucket_heights(bucket).filter_map(|height| {
                read_archived(height)
                    .or_else(|| read_fetched(height))
                    .or_else(|| self.history.read_full_block(height))
            });
            let written = write_archive_file(&self.directory, bucket, blocks)?;
            if is_damaged && written.heights.len() < get_bucket_heights(bucket).count() {
                file.iter().try_for_each(ArchiveFile::save_damaged_copy)?;
            }
            valid_heights = written.commit_file()?;
            self.record_heights(bucket, &valid_heights);
        }
        // A read that fails for lack of descriptors leaves its height stored.
        let current = self.history.get_coverage();
        let is_omitted = |height: &Height| {
            coverage.contains_height(*height)
                && current.contains_height(*height)
                && !valid_heights.contains(height)
        };
        get_bucket_heights(bucket).find(is_omitted).map_or(Ok(()), |height| {
            Err(io::Error::other(format!("cannot read the block at height {height}")))
        })
    }

    /// Archives the shares that the log holds of the compact batches of `archived`. The copies
    /// differ if the block was archived from an earlier data directory, or before a repair.
    fn copy_shares(&self, archived: &FullBlock) -> io::Result<()> {
        let (height, mut payloads) = (archived.get_height(), Vec::new());
        for batch in archived.batches.iter().filter(|batch| batch.is_compact()) {
            match self.history.read_batch(height, &batch.id) {
                Some(stored)
                    if !stored.is_compact() && !self.payloads.has_payload(height, batch) =>
                {
                    payloads.push((height, Payload::Batch(stored)))
                }
                None if self.history.get_coverage().contains_height(height) => {
                    return Err(io::Error::other(format!(
                        "cannot read a batch at height {height}"
                    )));
                }
                _ => {}
            }
        }
        if payloads.is_empty() {
            return Ok(());
        }
        self.payloads.archive_payloads(get_bucket(height), &payloads)
    }

    /// Fails if `file` and the data directory hold different blocks at one height.
    fn check_cluster(&self, file: &ArchiveFile, heights: &BTreeSet<Height>) -> io::Result<()> {
        let Some((_, stored)) = heights.iter().find_map(|&height| self.history.read_block(height))
        else {
            return Ok(());
        };
        let height = stored.header.height;
        if file.read_block(height)?.is_some_and(|(_, archived)| archived.header != stored.header) {
            let message = format!("the block at height {height} belongs to another cluster");
            return Err(create_data_error(message)).with_path(file.get_path());
        }
        Ok(())
    }

    /// Records that the file of `bucket` holds exactly `heights`.
    fn record_heights(&self, bucket: BucketId, heights: &BTreeSet<Height>) {
        let replace_heights = |set: &mut RangeInclusiveSet<Height>,
                               is_member: &dyn Fn(&Height) -> bool| {
            set.remove(get_bucket_heights(bucket));
            set.extend(get_bucket_heights(bucket).filter(is_member).map(|height| height..=height));
        };
        {
            let state = &mut *self.state.lock();
            replace_heights(state.archived.get_or_insert_default(), &|height| {
                heights.contains(height)
            });
            state.fetched.retain(|height, _| !heights.contains(height));
        }
        self.manifest.stage_change(|manifest| {
            let mut gaps = manifest.archive_gaps.drain(..).collect();
            replace_heights(&mut gaps, &|height| !heights.contains(height));
            manifest.archive_gaps.extend(gaps);
        });
    }
}

fn list_buckets(heights: &RangeInclusive<Height>) -> RangeInclusive<BucketId> {
    get_bucket(*heights.start())..=get_bucket(*heights.end())
}

//! Keeps the archive complete: which heights it holds, and what is added to it.
//!
//! The set of archived heights starts as a guess from the names of the files, which the scrub
//! corrects. Pruning does not rely on it, but reads the archived copies first.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::ops::RangeInclusive;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use rangemap::RangeInclusiveSet;
use wulan_types::{Batch, BatchId, Block, BlockCertificate, Height};

use crate::archive_access::{ArchiveAccess, CALL_TIMEOUT, UPDATE_TIMEOUT};
use crate::archive_bucket::{ArchiveBucket, BucketOpener};
use crate::archive_directory::{ArchiveDirectory, is_partial_file};
use crate::archive_file;
use crate::archive_update::BucketUpdate;
use crate::catalog::{Coverage, count_heights};
use crate::error::create_data_error;
use crate::file_check::BucketGroup;
use crate::full_block::FullBlock;
use crate::history::History;
use crate::layout::{BucketId, get_bucket, get_bucket_heights};
use crate::manifest::ManifestFile;
use crate::payload_files::PayloadFiles;
use crate::retries::Retries;

/// Adding to a bucket rewrites its file, so fetched blocks wait in memory up to these limits.
const MAX_FETCHED_BYTES: u64 = 128 << 20;
const FETCH_TIMEOUT: Duration = Duration::from_secs(2);
const GAP_WARNING_INTERVAL: Duration = Duration::from_secs(60);

#[derive(Default)]
struct State {
    /// `None` until the first attempt to list the files has ended.
    archived: Option<RangeInclusiveSet<Height>>,
    /// Whether a listing has succeeded and checked its doubtful buckets. Until then, a height that
    /// `archived` lacks may be archived.
    is_listing_complete: bool,
    /// The directory's outage count before the listing that `archived` derives from.
    outage_count: u64,
    /// The heights whose read failed during the running update, which may have trusted them.
    unreadable_heights: RangeInclusiveSet<Height>,
    /// Blocks that peers have supplied, of pruned heights or on a full disk.
    fetched: BTreeMap<Height, FullBlock>,
    fetched_at: Option<Instant>,
    /// The buckets whose last update failed.
    failed_buckets: BTreeSet<BucketId>,
    /// The buckets that lack heights since a read failed. The error may pass, or a restore may
    /// bring their files back.
    suspect_buckets: BTreeSet<BucketId>,
    retries: Retries,
    /// For the unarchived buckets with a gap: the count of their stored heights, and since when.
    partial_buckets: BTreeMap<BucketId, (usize, Instant)>,
    /// The total lengths of the block files whose ends have been checked since the listing.
    checked_lengths: BTreeMap<BucketGroup, u64>,
    /// `None` while the archive has no gap.
    warned_at: Option<Instant>,
}

impl State {
    fn is_archived(&self, height: Height) -> bool {
        self.archived.as_ref().is_some_and(|archived| archived.contains(&height))
    }

    fn replace_listing(&mut self, archived: RangeInclusiveSet<Height>, outage_count: u64) {
        // A running restore may still add the files of the heights that have disappeared.
        for run in self.archived.iter().flat_map(RangeInclusiveSet::iter) {
            self.suspect_buckets.extend(archived.gaps(run).flat_map(|gap| list_buckets(&gap)));
        }
        (self.archived, self.outage_count) = (Some(archived), outage_count);
        self.is_listing_complete = false;
        self.checked_lengths.clear();
    }

    /// Another thread checks the files, so that no job waits for a bucket to be rewritten.
    fn mark_unreadable(&mut self, height: Height) {
        let bucket = get_bucket(height);
        self.archived.iter_mut().for_each(|archived| archived.remove(height..=height));
        self.unreadable_heights.insert(height..=height);
        self.suspect_buckets.insert(bucket);
        self.retries.retain_keys(|key| key != bucket);
    }

    /// A bucket that keeps failing must not hold back the others.
    fn may_update(&self, bucket: BucketId) -> bool {
        !self.failed_buckets.contains(&bucket) || self.retries.is_due(bucket)
    }

    /// Returns those of `heights` that are not queued, or none if the queue is full.
    fn select_requests(&self, mut heights: RangeInclusiveSet<Height>) -> RangeInclusiveSet<Height> {
        if self.is_fetch_buffer_full() {
            return RangeInclusiveSet::new();
        }
        self.fetched.keys().for_each(|&height| heights.remove(height..=height));
        heights
    }

    fn is_fetch_buffer_full(&self) -> bool {
        self.fetched.values().map(FullBlock::estimate_bytes).sum::<u64>() >= MAX_FETCHED_BYTES
    }
}

pub(crate) struct Archive {
    pub access: ArchiveAccess,
    opener: BucketOpener,
    /// Lower heights are not expected in the archive.
    start_height: Height,
    history: Arc<History>,
    manifest: Arc<ManifestFile>,
    payloads: Arc<PayloadFiles>,
    state: Mutex<State>,
    /// The bucket of the last read. Peers and the scrub read consecutive heights.
    cached_bucket: Mutex<Option<Arc<ArchiveBucket>>>,
    /// Held while a file is checked or replaced.
    update_lock: Mutex<()>,
    /// Locked until a listing has checked its doubtful buckets.
    is_listed: Mutex<bool>,
}

impl Archive {
    pub fn new(
        directory: Arc<ArchiveDirectory>,
        start_height: Height,
        history: Arc<History>,
        manifest: Arc<ManifestFile>,
        payloads: Arc<PayloadFiles>,
    ) -> io::Result<Self> {
        let archive = Self {
            access: ArchiveAccess::new(directory.clone())?,
            opener: BucketOpener::new(directory, Some(&manifest.get_manifest())),
            start_height: start_height.max(1),
            history,
            manifest,
            payloads,
            state: Mutex::default(),
            cached_bucket: Mutex::default(),
            update_lock: Mutex::default(),
            is_listed: Mutex::default(),
        };
        // The listing repeats this, and reports a failure.
        archive.mark_directory().ok();
        archive.state.lock().outage_count = archive.opener.directory.get_outage_count();
        Ok(archive)
    }

    /// Accepts an empty directory only if the data directory has never used an archive. The same volume
    /// may have another path now.
    fn mark_directory(&self) -> io::Result<()> {
        let directory = &self.opener.directory;
        let path = directory.path.as_os_str().as_encoded_bytes();
        let previous_path = self.manifest.get_manifest().archive_path;
        match directory.check_volume() {
            Ok(()) => drop(directory.create_marker()),
            Err(error) if !previous_path.is_empty() => return Err(error),
            Err(_) => directory.create_marker()?,
        }
        let _guard = self.payloads.lock_archive_writes();
        if !directory.resume_write_count(self.manifest.get_manifest().archive_write_count) {
            self.invalidate_payloads(directory.read_expected_payload_bytes().unwrap_or(0));
        }
        if previous_path != path {
            self.manifest.stage_change(|manifest| manifest.archive_path = path.into());
            self.manifest.save_change(|_| Ok(()), |_| Ok(()))?;
        }
        Ok(())
    }

    /// Detects an interrupted backup or restore, which has a current marker without its files.
    fn check_payload_bytes(&self, had_outage: bool) -> io::Result<()> {
        let (_guard, directory) = (self.payloads.lock_archive_writes(), &self.opener.directory);
        let payload_bytes = directory.measure_payload_bytes()?;
        if had_outage || directory.read_expected_payload_bytes() != Some(payload_bytes) {
            self.invalidate_payloads(payload_bytes);
        }
        Ok(())
    }

    /// Makes custody check all payloads, and then records `payload_bytes` in the marker.
    fn invalidate_payloads(&self, payload_bytes: u64) {
        tracing::warn!("the archive may lack some of its writes, so all payloads are checked");
        let heights = 1..=self.history.get_coverage().latest_height.max(1);
        self.payloads.add_incomplete_heights(heights.clone());
        // With a full disk or a read-only archive the marker stays, so the next start checks again.
        if self.manifest.record_payload_loss(heights).is_ok() {
            self.opener.directory.write_marker(payload_bytes).ok();
        }
    }

    fn is_listing_stale(&self) -> bool {
        self.state.lock().outage_count != self.opener.directory.get_outage_count()
    }

    /// Precedes each removal of archived heights. Until the next probe, readers would otherwise
    /// report the heights of an unmounted volume as lost.
    fn detect_outage(&self) {
        self.opener.directory.check_volume().ok();
    }

    /// Returns whether the volume does not answer, or has not been listed since its last outage.
    fn has_outage(&self) -> bool {
        !self.access.is_available() || self.is_listing_stale()
    }

    /// Returns whether the volume answers and its heights are known, without blocking.
    pub fn is_available(&self) -> bool {
        !self.has_outage() && self.state.lock().is_listing_complete
    }

    /// Lets the next start notice a restore from a backup that lacks the payloads written so far.
    pub fn stage_write_count(&self) {
        let count = self.opener.directory.get_write_count();
        self.manifest.stage_change(|manifest| {
            manifest.archive_write_count = manifest.archive_write_count.max(count)
        });
    }

    /// Runs a job's `call`. Returns `None` if the volume hangs.
    pub fn run_call<T: Send + 'static>(
        self: &Arc<Self>,
        call: impl FnOnce(&Self) -> Option<T> + Send + 'static,
    ) -> Option<T> {
        let archive = self.clone();
        let result = self.access.run_call(move || call(&archive));
        // The volume may answer again before the caller decides whether the data is absent.
        if result.is_none() {
            self.history.failed_read_count.fetch_add(1, std::sync::atomic::Ordering::Relaxed);
        }
        result?
    }

    /// Lists the files, once after the start and after each outage. It takes seconds for years of
    /// history, so the start does not wait for it.
    pub fn list_files(&self) -> io::Result<()> {
        let mut is_listed = self.is_listed.lock();
        let outage_count = self.opener.directory.get_outage_count();
        let had_outage = self.is_listing_stale();
        if *is_listed && !had_outage {
            return Ok(());
        }
        let guard = self.update_lock.lock();
        let list_archived_buckets = || {
            self.mark_directory()?;
            self.opener.directory.discard_listings();
            *self.cached_bucket.lock() = None;
            self.check_payload_bytes(had_outage)?;
            self.opener.directory.delete_temporary_files(archive_file::EXTENSION)?;
            let last_bucket = get_bucket(self.history.get_coverage().latest_height);
            self.payloads.find_uncopied_buckets(0..=last_bucket)?;
            self.opener.list_buckets()
        };
        let buckets = list_archived_buckets()
            .inspect_err(|_| _ = self.state.lock().archived.get_or_insert_default())?;
        let mut archived =
            RangeInclusiveSet::from_iter(buckets.keys().copied().map(get_bucket_heights));
        // A file that lacked heights may have been replaced. The manifest does not know the files
        // that were written after it or before its directory, which may be partial beside a gap.
        let mut doubtful_heights = self.manifest.get_manifest().archive_gaps;
        let run_ends = archived.iter().flat_map(|run| [*run.start(), *run.end()]);
        doubtful_heights.extend(run_ends.map(|height| height..=height));
        let partial_buckets = buckets.into_iter().filter(|&(_, is_partial)| is_partial);
        doubtful_heights.extend(partial_buckets.map(|(bucket, _)| get_bucket_heights(bucket)));
        let doubtful_buckets: BTreeSet<_> =
            doubtful_heights.iter().flat_map(list_buckets).collect();
        doubtful_heights.into_iter().for_each(|heights| archived.remove(heights));
        self.state.lock().replace_listing(archived, outage_count);
        *is_listed = true;
        drop(guard);
        let results = doubtful_buckets.into_iter().map(|bucket| self.update_bucket(bucket, None));
        let results = Vec::from_iter(results);
        self.state.lock().is_listing_complete = true;
        results.into_iter().collect()
    }

    /// Waits for a running listing, and returns whether there has been one.
    pub fn is_listed(&self) -> bool {
        *self.is_listed.lock()
    }

    /// Finds the deleted and truncated files of `group`, and returns whether there were any. The
    /// files must have been listed.
    pub fn check_files(&self, group: BucketGroup) -> io::Result<bool> {
        let (_guard, directory) = (self.update_lock.lock(), &self.opener.directory);
        let _call = self.access.watch_call(UPDATE_TIMEOUT);
        let mut has_loss = {
            let _guard = self.payloads.lock_archive_writes();
            directory.check_payload_lengths(group)?
        };
        let length = directory.measure_group_bytes(group, archive_file::EXTENSION)?;
        if self.state.lock().checked_lengths.get(&group) != Some(&length) {
            for bucket in group.list_buckets() {
                has_loss |= self.check_block_files(bucket)?;
            }
            self.state.lock().checked_lengths.insert(group, length);
        }
        Ok(has_loss)
    }

    /// Returns whether the files of `bucket` have lost an archived height.
    fn check_block_files(&self, bucket: BucketId) -> io::Result<bool> {
        let mut heights = Vec::from_iter(get_bucket_heights(bucket));
        let state = self.state.lock();
        heights.retain(|&height| state.is_archived(height));
        drop(state);
        let paths = self.opener.directory.list_paths(bucket, archive_file::EXTENSION)?;
        let is_complete = |path: &PathBuf| {
            !is_partial_file(path)
                && archive_file::read_last_height(path) == heights.last().copied()
        };
        if heights.is_empty() || matches!(&paths[..], [path] if is_complete(path)) {
            return Ok(false);
        }
        let files = self.opener.open_bucket(bucket)?;
        heights.retain(|&height| !files.has_height(height));
        if !heights.is_empty() {
            tracing::error!(bucket, block_count = heights.len(), "archived blocks are lost");
            self.detect_outage();
        }
        heights.iter().for_each(|&height| self.state.lock().mark_unreadable(height));
        Ok(!heights.is_empty())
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
        let (gaps, directory) =
            (self.list_gaps(state, coverage), self.opener.directory.path.display());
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
        self.has_outage() || !self.state.lock().failed_buckets.is_empty()
    }

    /// Returns the pruned heights that peers should supply now.
    pub fn list_requested_heights(&self, coverage: &Coverage) -> RangeInclusiveSet<Height> {
        let state = self.state.lock();
        state.select_requests(self.list_gaps(&state, coverage).into_iter().collect())
    }

    /// Returns the damaged heights that pruning waits for, and that peers should supply now.
    pub fn list_blocking_heights(&self, coverage: &Coverage) -> RangeInclusiveSet<Height> {
        let state = self.state.lock();
        let list_gaps = |run| state.archived.iter().flat_map(move |archived| archived.gaps(run));
        state.select_requests(coverage.damaged.iter().flat_map(list_gaps).collect())
    }

    /// Queues a block that the data directory does not take. After a crash it is fetched again.
    pub fn add_fetched_block(&self, block: FullBlock) {
        let state = &mut *self.state.lock();
        if !state.is_archived(block.get_height()) && !state.is_fetch_buffer_full() {
            state.fetched.insert(block.get_height(), block);
            state.fetched_at = Some(Instant::now());
        }
    }

    /// An unavailable archive holds nothing. Returns `None` while the files are being listed.
    pub fn list_archived_heights(&self) -> Option<RangeInclusiveSet<Height>> {
        if self.has_outage() {
            return Some(RangeInclusiveSet::new());
        }
        self.state.lock().archived.clone()
    }

    /// Returns the lowest archived height that is at least `height`.
    pub fn find_next_archived(&self, height: Height) -> Option<Height> {
        let (state, later_heights) = (self.state.lock(), height..=Height::MAX);
        let run = state.archived.as_ref()?.overlapping(&later_heights).next()?;
        Some(height.max(*run.start()))
    }

    /// Returns the lowest height of which only the data directory may hold the block or a payload.
    pub fn find_unarchived_height(&self, coverage: &Coverage) -> Height {
        let archived = self.list_archived_heights().unwrap_or_default();
        let block_height = archived.gaps(&(1..=Height::MAX)).find_map(|gap| {
            coverage.find_next_stored(*gap.start()).filter(|height| gap.contains(height))
        });
        let failed_bucket = self.state.lock().failed_buckets.first().copied();
        let buckets = failed_bucket.into_iter().chain(self.payloads.get_first_uncopied_bucket());
        let heights = buckets.map(|bucket| *get_bucket_heights(bucket).start()).chain(block_height);
        // The result must also cover the blocks that are stored before the next call.
        heights.fold(coverage.latest_height + 1, Height::min)
    }

    /// Returns whether a read of `height` may find anything, without touching the volume.
    pub fn has_height(&self, height: Height) -> bool {
        let state = self.state.lock();
        state.is_archived(height) || state.fetched.contains_key(&height)
    }

    /// Returns whether `height` is expected, and lacks in a bucket whose files have failed.
    pub fn is_block_damaged(&self, height: Height) -> bool {
        let (state, bucket) = (self.state.lock(), get_bucket(height));
        height >= self.start_height
            && (state.suspect_buckets.contains(&bucket) || state.failed_buckets.contains(&bucket))
            && !state.is_archived(height)
    }

    /// Reads from the files of an archived `height`. After a failure they are checked.
    fn read_archived<T>(
        &self,
        height: Height,
        read: impl Fn(&ArchiveBucket) -> io::Result<Option<T>>,
    ) -> Option<T> {
        if !self.state.lock().is_archived(height) {
            return None;
        }
        let _call = self.access.watch_call(CALL_TIMEOUT);
        let read_files =
            |files: Arc<ArchiveBucket>| files.has_height(height).then(|| read(&files).ok())?;
        let (bucket, cached_bucket) = (get_bucket(height), self.cached_bucket.lock().clone());
        let result = cached_bucket.and_then(read_files).or_else(|| {
            let files = self.opener.open_bucket(bucket).ok().map(Arc::new);
            self.cached_bucket.lock().clone_from(&files);
            read_files(files?)
        });
        if result.is_none() {
            self.history.failed_read_count.fetch_add(1, std::sync::atomic::Ordering::Relaxed);
            self.detect_outage();
            self.state.lock().mark_unreadable(height);
        }
        result?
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

    /// Updates one bucket, and copies the new payloads of another. Returns whether there was
    /// anything to do. `is_copying` includes buckets that only the data directory holds.
    pub fn run_step(&self, is_copying: bool) -> io::Result<bool> {
        self.list_files()?;
        self.opener.directory.check_volume()?;
        let coverage = self.history.get_coverage();
        self.log_gaps(&coverage);
        let has_copied = self.copy_new_payloads();
        self.stage_write_count();
        let bucket = self.find_outdated_bucket(&coverage, is_copying);
        bucket.into_iter().try_for_each(|bucket| self.update_bucket(bucket, None))?;
        Ok(has_copied? || bucket.is_some())
    }

    /// Restores the latest missing block of the data directory that is archived. Returns whether
    /// there was one.
    pub fn restore_block(&self) -> io::Result<bool> {
        let missing = self.history.get_coverage().missing;
        let restorable = self.state.lock().archived.as_ref().map(|archived| archived & &missing);
        let Some(height) = restorable.and_then(|heights| Some(*heights.last()?.end())) else {
            return Ok(false);
        };
        if let Some(block) = self.read_full_block(height) {
            self.history.fill_block(block)?;
            self.payloads.add_incomplete_heights(height..=height);
        }
        Ok(true)
    }

    fn copy_new_payloads(&self) -> io::Result<bool> {
        let Some((bucket, needs_verification)) = self.payloads.take_uncopied_bucket() else {
            return Ok(false);
        };
        let (_guard, heights) = (self.update_lock.lock(), get_bucket_heights(bucket));
        let _call = self.access.watch_call(UPDATE_TIMEOUT);
        // The first update of a bucket copies the payloads that it has by then.
        if self.find_next_archived(*heights.start()).is_some_and(|first| heights.contains(&first)) {
            self.payloads.copy_bucket(bucket, needs_verification).inspect_err(|_| {
                self.payloads.add_uncopied_bucket(bucket, needs_verification);
                self.state.lock().failed_buckets.insert(bucket);
            })?;
        }
        Ok(true)
    }

    /// A bucket is copied as soon as its last height is certified. Damage is then found while peers,
    /// which may prune as early as this replica, can still repair it. A bucket with a gap waits only
    /// while blocks arrive, because no peer may have the others.
    fn find_closed_bucket(&self, coverage: &Coverage) -> Option<BucketId> {
        let (state, heights) =
            (&mut *self.state.lock(), coverage.oldest_height..=coverage.latest_height);
        let gaps = state.archived.as_ref().filter(|_| !heights.is_empty())?.gaps(&heights);
        let runs = Vec::from_iter(gaps.flat_map(|gap| Vec::from_iter(coverage.missing.gaps(&gap))));
        runs.iter().flat_map(list_buckets).find(|&bucket| {
            let heights = get_bucket_heights(bucket);
            if *heights.end() > coverage.latest_height || !state.may_update(bucket) {
                return false;
            }
            if !coverage.missing.overlaps(&heights) {
                return true;
            }
            let current = (
                heights.filter(|&height| coverage.contains_height(height)).count(),
                Instant::now(),
            );
            let known = state.partial_buckets.entry(bucket).or_insert(current);
            if known.0 != current.0 {
                *known = current;
            }
            known.1.elapsed() >= FETCH_TIMEOUT
        })
    }

    fn find_outdated_bucket(&self, coverage: &Coverage, is_copying: bool) -> Option<BucketId> {
        let closed_bucket = is_copying.then(|| self.find_closed_bucket(coverage)).flatten();
        let state = self.state.lock();
        // Blocks are fetched latest first, so a lower bucket means that the higher one is done.
        let fetched_bucket = state.fetched.keys().next_back().map(|&height| get_bucket(height));
        let is_due = |&bucket: &BucketId| {
            state.fetched.keys().next().is_some_and(|&height| get_bucket(height) < bucket)
                || state.fetched_at.is_some_and(|time| time.elapsed() >= FETCH_TIMEOUT)
                || state.is_fetch_buffer_full()
        };
        let mut retried_buckets = state.failed_buckets.iter().chain(&state.suspect_buckets);
        (fetched_bucket.filter(|bucket| is_due(bucket) && state.may_update(*bucket)))
            .or(closed_bucket)
            .or_else(|| retried_buckets.find(|&&bucket| state.retries.is_due(bucket)).copied())
    }

    /// Succeeds if the archive has a valid copy of each stored block of `heights` with its payloads, and
    /// of each damaged block, whose remains may lie in any file that pruning deletes.
    pub fn prepare_pruning(&self, heights: std::ops::Range<Height>) -> io::Result<()> {
        self.list_files()?;
        let failed_buckets = self.state.lock().failed_buckets.clone();
        failed_buckets.into_iter().try_for_each(|bucket| self.update_bucket(bucket, None))?;
        let coverage = self.history.get_coverage();
        let mut next_height = heights.start;
        while let Some(first) =
            coverage.find_next_stored(next_height).filter(|first| heights.contains(first))
        {
            let bucket = get_bucket(first);
            next_height = heights.end.min(get_bucket_heights(bucket).end() + 1);
            self.update_bucket(bucket, Some(first..=next_height - 1))?;
        }
        self.opener.directory.check_volume()?;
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
        let _call = self.access.watch_call(UPDATE_TIMEOUT);
        self.opener.directory.check_volume()?;
        self.opener.directory.discard_listings();
        let result = self.update_files(bucket, verified_heights);
        *self.cached_bucket.lock() = None;
        let state = &mut *self.state.lock();
        state.failed_buckets.remove(&bucket);
        state.partial_buckets.remove(&bucket);
        match result {
            Ok(is_damaged) => state.suspect_buckets.extend(is_damaged.then_some(bucket)),
            Err(_) => _ = state.failed_buckets.insert(bucket),
        }
        if get_bucket_heights(bucket).all(|height| state.is_archived(height)) {
            state.suspect_buckets.remove(&bucket);
        }
        let State { failed_buckets, suspect_buckets, retries, .. } = state;
        retries.record_failure(bucket);
        retries.retain_keys(|key| failed_buckets.contains(&key) || suspect_buckets.contains(&key));
        result.map(drop)
    }

    /// Returns whether a file of `bucket` is damaged.
    fn update_files(
        &self,
        bucket: BucketId,
        verified_heights: Option<RangeInclusive<Height>>,
    ) -> io::Result<bool> {
        self.state.lock().unreadable_heights.clear();
        let update = BucketUpdate::new(&self.opener, bucket, &self.history, &self.payloads)?;
        let mut valid_heights = update.find_valid_heights(|height| {
            self.state.lock().is_archived(height)
                && !verified_heights.as_ref().is_some_and(|heights| heights.contains(&height))
        })?;
        self.detect_outage();
        self.record_heights(bucket, &valid_heights);
        update.files.verify_cluster()?;
        // A block counts as archived only with its payloads.
        self.payloads.copy_bucket(bucket, false)?;

        let coverage = self.history.get_coverage();
        let read_fetched = |height| self.state.lock().fetched.get(&height).cloned();
        let mut added_heights =
            get_bucket_heights(bucket).filter(|height| !valid_heights.contains(height));
        if added_heights
            .any(|height| coverage.contains_height(height) || read_fetched(height).is_some())
        {
            valid_heights = update.write_file(|height| {
                read_fetched(height).or_else(|| self.history.read_full_block(height))
            })?;
            self.record_heights(bucket, &valid_heights);
        }
        // A read that fails for lack of descriptors leaves its height stored.
        let current = self.history.get_coverage();
        let is_omitted = |height: &Height| {
            coverage.contains_height(*height)
                && current.contains_height(*height)
                && !valid_heights.contains(height)
        };
        get_bucket_heights(bucket)
            .find(is_omitted)
            .map_or(Ok(update.files.is_damaged()), |height| {
                Err(io::Error::other(format!("cannot read the block at height {height}")))
            })
    }

    /// Records that the files of `bucket` hold exactly `heights`.
    fn record_heights(&self, bucket: BucketId, heights: &BTreeSet<Height>) {
        let replace_heights = |set: &mut RangeInclusiveSet<Height>,
                               is_member: &dyn Fn(&Height) -> bool| {
            set.remove(get_bucket_heights(bucket));
            set.extend(get_bucket_heights(bucket).filter(is_member).map(|height| height..=height));
        };
        {
            let state = &mut *self.state.lock();
            let unreadable_heights = std::mem::take(&mut state.unreadable_heights);
            replace_heights(state.archived.get_or_insert_default(), &|height| {
                heights.contains(height) && !unreadable_heights.contains(height)
            });
            state.fetched.retain(|height, _| !heights.contains(height));
            // The deletion of a new file would restore the checked length.
            state.checked_lengths.remove(&BucketGroup::from_bucket(bucket));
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

//! The names of an archive's files, and whether its volume is mounted.
//!
//! A file that is created again after a loss may hold less than its backup, so it must not get the
//! same path. Each process therefore creates its files in directories of its own,
//! `SHARD-GENERATION/BUCKET.EXTENSION`, and readers merge all files of a bucket. A file that lacks
//! heights of its bucket lies in `SHARD-GENERATION-partial`, so that its backup cannot pass for the
//! complete file that follows it.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::io;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use rangemap::RangeInclusiveSet;

use crate::error::PathContext;
use crate::file_check::BucketGroup;
use crate::files::{allow_missing, create_directory, get_file_length, list_entries, replace_file};
use crate::layout::{BucketId, SHARD_SIZE};
use crate::payload_files;

/// Tells an archive without files from the empty directory that an unmount leaves. It holds the
/// count of payload writes, which identifies an old backup, and the total length of the payload
/// files, which identifies an incomplete one.
const MARKER_NAME: &str = ".wulan-archive";
const PARTIAL_SUFFIX: &str = "-partial";
/// Files that another process adds are found after this time.
const LISTING_LIFETIME: Duration = Duration::from_secs(1);

/// The files of one shard, sorted.
type Listing = Vec<(BucketId, PathBuf)>;

struct Generation {
    id: u64,
    /// By extension and by whether the file is partial, the buckets whose path has been used.
    used_buckets: BTreeMap<(&'static str, bool), RangeInclusiveSet<BucketId>>,
}

impl Generation {
    fn new() -> Self {
        Self { id: rand::random(), used_buckets: BTreeMap::new() }
    }
}

/// Accepts `SHARD`, which disk formats 1 to 3 used, and `SHARD-GENERATION`.
fn parse_shard(path: &Path) -> Option<u64> {
    path.file_name()?.to_str()?.split('-').next().filter(|digits| digits.len() == 8)?.parse().ok()
}

/// Returns the bucket and the extension. `rsync --backup` may have appended `~` or `.DIGITS`.
fn parse_file_name(path: &Path) -> Option<(BucketId, &str)> {
    let mut parts = path.file_name()?.to_str()?.split(['.', '~']);
    Some((parts.next().filter(|digits| digits.len() == 12)?.parse().ok()?, parts.next()?))
        .filter(|_| parts.all(|part| part.bytes().all(|byte| byte.is_ascii_digit())))
}

fn has_extension(path: &Path, extension: &str) -> bool {
    parse_file_name(path).is_some_and(|(_, found)| found == extension)
}

pub(crate) fn is_partial_file(path: &Path) -> bool {
    let directory = path.parent().map(|directory| directory.as_os_str().as_encoded_bytes());
    directory.is_some_and(|directory| directory.ends_with(PARTIAL_SUFFIX.as_bytes()))
}

pub(crate) struct ArchiveDirectory {
    pub path: PathBuf,
    listings: Mutex<BTreeMap<u64, (Instant, Arc<Listing>)>>,
    generation: Mutex<Generation>,
    has_seen_marker: AtomicBool,
    has_marker_contents: AtomicBool,
    /// The directory's device and inode at the latest check.
    identity: Mutex<Option<(u64, u64)>>,
    write_count: AtomicU64,
    /// Lower bounds of the total lengths of the payload files.
    payload_lengths: Mutex<BTreeMap<BucketGroup, u64>>,
    outage_count: AtomicU64,
}

impl ArchiveDirectory {
    pub fn new(path: &Path) -> Arc<Self> {
        Arc::new(Self {
            path: path.into(),
            listings: Mutex::default(),
            generation: Mutex::new(Generation::new()),
            has_seen_marker: AtomicBool::new(false),
            has_marker_contents: AtomicBool::new(false),
            identity: Mutex::default(),
            write_count: AtomicU64::new(0),
            payload_lengths: Mutex::default(),
            outage_count: AtomicU64::new(0),
        })
    }

    fn list_shards(&self, is_selected: impl Fn(u64) -> bool) -> io::Result<Vec<(u64, PathBuf)>> {
        let paths = list_entries(&self.path)?.into_iter();
        let shards = paths.filter_map(|path| Some((parse_shard(&path)?, path)));
        Ok(shards.filter(|(shard, path)| is_selected(*shard) && !path.is_file()).collect())
    }

    /// Returns whether the directory can be listed, and holds no shard.
    pub fn is_empty(&self) -> bool {
        self.list_shards(|_| true).is_ok_and(|shards| shards.is_empty())
    }

    fn list_shard_files((shard, path): &(u64, PathBuf)) -> io::Result<Listing> {
        let paths = list_entries(path)?.into_iter();
        let files = paths.filter_map(|path| Some((parse_file_name(&path)?.0, path)));
        Ok(files.filter(|(bucket, _)| bucket / SHARD_SIZE == *shard).collect())
    }

    /// Lists the buckets that have a file with `extension`, each with whether all of those are partial.
    pub fn list_buckets(&self, extension: &str) -> io::Result<BTreeMap<BucketId, bool>> {
        let mut buckets = BTreeMap::new();
        for shard in self.list_shards(|_| true)? {
            let files = Self::list_shard_files(&shard)?.into_iter();
            for (bucket, path) in files.filter(|(_, path)| has_extension(path, extension)) {
                *buckets.entry(bucket).or_insert(true) &= is_partial_file(&path);
            }
        }
        Ok(buckets)
    }

    /// Lists the files of `bucket` with `extension`.
    pub fn list_paths(&self, bucket: BucketId, extension: &str) -> io::Result<Vec<PathBuf>> {
        let (shard, now) = (bucket / SHARD_SIZE, Instant::now());
        let mut listings = self.listings.lock();
        listings.retain(|_, (listed_at, _)| now - *listed_at < LISTING_LIFETIME);
        let listing = match listings.get(&shard) {
            Some((_, listing)) => listing.clone(),
            None => {
                let mut listing = Listing::new();
                for directory in self.list_shards(|found| found == shard)? {
                    listing.extend(Self::list_shard_files(&directory)?);
                }
                listing.sort_unstable();
                listings.entry(shard).or_insert((Instant::now(), listing.into())).1.clone()
            }
        };
        let files = &listing[listing.partition_point(|(found, _)| *found < bucket)..];
        let paths = files.iter().take_while(|(found, _)| *found == bucket).map(|(_, path)| path);
        Ok(paths.filter(|path| has_extension(path, extension)).cloned().collect())
    }

    /// Deletes the unfinished files with `extension` that a crash has left. No later write reuses
    /// their paths. A read-only volume keeps them.
    pub fn delete_temporary_files(&self, extension: &str) -> io::Result<()> {
        for (_, directory) in self.list_shards(|_| true)? {
            for path in list_entries(&directory)? {
                if path.extension() == Some("tmp".as_ref())
                    && has_extension(&path.with_extension(""), extension)
                {
                    fs::remove_file(path).ok();
                }
            }
        }
        Ok(())
    }

    pub fn discard_listings(&self) {
        self.listings.lock().clear();
    }

    /// Returns a path in an existing directory that no file has ever had.
    pub fn allocate_path(
        &self,
        bucket: BucketId,
        extension: &'static str,
        is_partial: bool,
    ) -> io::Result<PathBuf> {
        let (kind, suffix) =
            ((extension, is_partial), if is_partial { PARTIAL_SUFFIX } else { "" });
        let id = {
            let generation = &mut *self.generation.lock();
            if generation.used_buckets.get(&kind).is_some_and(|used| used.contains(&bucket)) {
                *generation = Generation::new();
            }
            generation.used_buckets.entry(kind).or_default().insert(bucket..=bucket);
            generation.id
        };
        let directory = self.path.join(format!("{:08}-{id:016x}{suffix}", bucket / SHARD_SIZE));
        self.check_volume()?;
        create_directory(&directory)?;
        Ok(directory.join(format!("{bucket:012}.{extension}")))
    }

    /// Follows the attempt to create a file at the allocated `path`. Repeated failures would
    /// otherwise leave one empty directory each.
    pub fn finish_creation(&self, path: &Path) {
        self.discard_listings();
        if let Some(directory) = path.parent().filter(|_| !path.exists()) {
            fs::remove_dir(directory).ok();
        }
    }

    /// Marks the directory as an archive. A full or read-only one is recognised by its files.
    pub fn create_marker(&self) -> io::Result<()> {
        let path = self.path.join(MARKER_NAME);
        if path.exists() { Ok(()) } else { replace_file(&path, b"0 0") }
    }

    pub fn get_write_count(&self) -> u64 {
        self.write_count.load(Relaxed)
    }

    /// Returns the marker's write count and payload byte count.
    fn read_marker(&self) -> Option<(u64, u64)> {
        let text = fs::read_to_string(self.path.join(MARKER_NAME)).ok()?;
        let (write_count, payload_bytes) = text.split_once(' ')?;
        write_count.parse().ok().zip(payload_bytes.parse().ok())
    }

    pub fn read_expected_payload_bytes(&self) -> Option<u64> {
        self.read_marker().map(|(_, payload_bytes)| payload_bytes)
    }

    /// Returns the total length of the payload files, and expects their lengths from now on. An
    /// unreadable one counts as empty, which causes a check of all payloads.
    pub fn measure_payload_bytes(&self) -> io::Result<u64> {
        let mut lengths = BTreeMap::new();
        for shard in self.list_shards(|_| true)? {
            for (bucket, path) in Self::list_shard_files(&shard)? {
                if has_extension(&path, payload_files::EXTENSION) {
                    *lengths.entry(BucketGroup::from_bucket(bucket)).or_default() +=
                        get_file_length(&path).unwrap_or(0);
                }
            }
        }
        let byte_count = lengths.values().sum();
        *self.payload_lengths.lock() = lengths;
        Ok(byte_count)
    }

    /// Returns the total length of the files of `group` with `extension`. An unreadable one counts as empty.
    pub fn measure_group_bytes(&self, group: BucketGroup, extension: &str) -> io::Result<u64> {
        let measure_bucket = |bucket| -> io::Result<u64> {
            let paths = self.list_paths(bucket, extension)?;
            Ok(paths.iter().map(|path| get_file_length(path).unwrap_or(0)).sum())
        };
        group.list_buckets().map(measure_bucket).sum()
    }

    /// Treats the volume as replaced if the payload files of `group` have lost bytes, and returns
    /// whether they have. It must not overlap a write.
    pub fn check_payload_lengths(&self, group: BucketGroup) -> io::Result<bool> {
        let length = self.measure_group_bytes(group, payload_files::EXTENSION)?;
        let expected_length = self.payload_lengths.lock().insert(group, length).unwrap_or(0);
        if length < expected_length {
            let buckets = group.list_buckets();
            tracing::error!(?buckets, length, expected_length, "archived payloads are lost");
            self.outage_count.fetch_add(1, Relaxed);
        }
        Ok(length < expected_length)
    }

    /// Follows a durable write of `added_bytes` to a payload file of `bucket`. Calls must not overlap.
    pub fn count_write(&self, bucket: BucketId, added_bytes: u64) -> io::Result<()> {
        *self.payload_lengths.lock().entry(BucketGroup::from_bucket(bucket)).or_default() +=
            added_bytes;
        self.write_marker(
            self.read_expected_payload_bytes().unwrap_or(0).saturating_add(added_bytes),
        )
    }

    /// Increments the write count, and stores it with `payload_bytes`. Calls must not overlap.
    pub fn write_marker(&self, payload_bytes: u64) -> io::Result<()> {
        let count = self.write_count.fetch_add(1, Relaxed) + 1;
        self.check_volume()?;
        replace_file(&self.path.join(MARKER_NAME), format!("{count} {payload_bytes}").as_bytes())
    }

    /// Continues the count, and returns whether the archive has all `expected_count` writes.
    pub fn resume_write_count(&self, expected_count: u64) -> bool {
        let count = self.read_marker().map_or(0, |(write_count, _)| write_count);
        self.write_count.fetch_max(expected_count.max(count), Relaxed);
        count >= expected_count
    }

    /// Returns a count that increases whenever the volume may have been replaced.
    pub fn get_outage_count(&self) -> u64 {
        self.outage_count.load(Relaxed)
    }

    /// Fails if the directory is missing, or may be the mount point of an unmounted volume.
    pub fn check_volume(&self) -> io::Result<()> {
        self.check_marker().inspect_err(|_| _ = self.outage_count.fetch_add(1, Relaxed))
    }

    fn check_marker(&self) -> io::Result<()> {
        let path = self.path.join(MARKER_NAME);
        if let Some(marker) = allow_missing(File::open(&path)).with_path(&path)? {
            // The volume may have been replaced, and its empty marker created, between two checks.
            let has_contents = marker.metadata().with_path(&path)?.len() > 0;
            let is_emptied = self.has_marker_contents.swap(has_contents, Relaxed) && !has_contents;
            let metadata = fs::metadata(&self.path).with_path(&self.path)?;
            let identity = (metadata.dev(), metadata.ino());
            if self.identity.lock().replace(identity).is_some_and(|old| old != identity)
                || is_emptied
            {
                self.outage_count.fetch_add(1, Relaxed);
            }
            self.has_seen_marker.store(true, Relaxed);
            return Ok(());
        }
        fs::read_dir(&self.path).with_path(&self.path)?;
        if !self.has_seen_marker.load(Relaxed) && !self.list_shards(|_| true)?.is_empty() {
            return Ok(());
        }
        Err(io::Error::other(format!(
            "{} is missing; mount the archive's volume, restore its backup, or create this file to accept the directory as it is",
            path.display()
        )))
    }
}

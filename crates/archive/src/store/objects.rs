//! Blocking calls with timeouts, on a directory or an S3 bucket.

use std::error::Error;
use std::io::{self, ErrorKind};
use std::path::PathBuf;
use std::sync::{Arc, LazyLock};
use std::time::{Duration, SystemTime};

use anyhow::{Context, Result, ensure};
use bytes::Bytes;
use object_store::buffered::BufWriter;
use object_store::local::LocalFileSystem;
use object_store::path::Path;
use object_store::prefix::PrefixStore;
use object_store::{GetOptions, GetRange, ObjectStore, ObjectStoreExt, PutMode};
use parking_lot::Mutex;
use tokio::io::AsyncWriteExt;
use tokio::runtime::Runtime;
use wulan_storage::file_system::allow_missing;
use wulan_storage::history::Segment;

use super::bucket::{Bucket, open_bucket};
use crate::ArchiveConfig;

const EIO: i32 = 5;
const READ_TIMEOUT: Duration = Duration::from_secs(60);
/// For the parts in flight. Each timeout doubles it, so a slow link differs from a dead one.
const MIN_PART_TIMEOUT: Duration = Duration::from_secs(60);
const MAX_PART_TIMEOUT: Duration = Duration::from_secs(960);
const WRITE_TIMEOUT: Duration = Duration::from_secs(600);
/// The least that S3 accepts.
const PART_BYTES: usize = 5 << 20;
const MAX_CONCURRENT_PARTS: usize = 4;

/// It is never dropped, because that would wait for a call on a hung volume.
static RUNTIME: LazyLock<io::Result<Runtime>> = LazyLock::new(|| {
    let mut builder = tokio::runtime::Builder::new_multi_thread();
    builder.worker_threads(4).thread_name("objects").enable_all().build()
});

/// The objects of a location. Only `NotFound` for an exact name shows that one is absent.
pub(crate) trait Objects: Send + Sync {
    /// Returns the object's length, and the part of `range` that it has.
    fn read_object(&self, name: &str, range: Option<GetRange>) -> io::Result<(u64, Bytes)>;

    /// Creates or replaces an object, atomically and durably.
    fn write_object(&self, name: &str, bytes: Bytes) -> io::Result<()>;

    /// Like [`Self::write_object`], but fails with `AlreadyExists` instead of replacing one.
    fn create_object(&self, name: &str, bytes: Bytes) -> io::Result<()>;

    /// Needs no read, and no space in a directory, whose volume must have hard links.
    fn copy_object(&self, name: &str, copy_name: &str) -> io::Result<()>;

    /// Lists the objects and subdirectories that start with the non-empty `name_prefix`. It may omit any.
    fn list_names(&self, directory: &str, name_prefix: &str) -> io::Result<Vec<String>>;

    /// Deletes the files in `directory` that interrupted writes left before `time`.
    fn delete_staging_files(&self, directory: &str, time: SystemTime) -> io::Result<()>;
}

fn find_cause(error: &object_store::Error) -> Option<&io::Error> {
    std::iter::successors(error.source(), |&cause| cause.source())
        .find_map(|cause| cause.downcast_ref::<io::Error>())
}

/// Only an absent object and an unreadable sector say anything about the data.
fn convert_error(error: object_store::Error) -> io::Error {
    let kind = match error {
        _ if find_cause(&error).and_then(io::Error::raw_os_error) == Some(EIO) => {
            ErrorKind::InvalidData
        }
        object_store::Error::NotFound { .. } => ErrorKind::NotFound,
        object_store::Error::AlreadyExists { .. } => ErrorKind::AlreadyExists,
        _ => ErrorKind::Other,
    };
    io::Error::new(kind, error)
}

fn run_call<T>(timeout: Duration, call: impl Future<Output = io::Result<T>>) -> io::Result<T> {
    let runtime = RUNTIME.as_ref().map_err(|error| io::Error::other(error.to_string()))?;
    runtime.block_on(async { tokio::time::timeout(timeout, call).await? })
}

/// Applies `select` to each entry of `directory`. The library's listing omits an entry whose `stat`
/// fails, and fails at a link that loops.
fn select_entries<T: Send + 'static>(
    directory: PathBuf,
    select: impl Fn(String, std::fs::DirEntry) -> Option<T> + Send + 'static,
) -> io::Result<Vec<T>> {
    let list_entries = move || {
        let mut selected = Vec::new();
        for entry in allow_missing(std::fs::read_dir(directory))?.into_iter().flatten() {
            let entry = entry?;
            let name = entry.file_name().into_string().ok();
            selected.extend(name.and_then(|name| select(name, entry)));
        }
        Ok(selected)
    };
    run_call(READ_TIMEOUT, async { tokio::task::spawn_blocking(list_entries).await? })
}

enum Volume {
    Directory(PathBuf),
    Bucket(Bucket),
}

pub(super) struct StoredObjects {
    volume: Volume,
    store: Arc<dyn ObjectStore>,
    part_timeout: Mutex<Duration>,
}

impl StoredObjects {
    pub fn open(config: &ArchiveConfig) -> Result<Self> {
        let open_store = || -> Result<(_, Arc<dyn ObjectStore>)> {
            let Some(directory) = config.get_directory() else {
                let bucket = open_bucket(config)?;
                let store = PrefixStore::new(bucket.client.clone(), bucket.prefix.clone());
                return Ok((Volume::Bucket(bucket), Arc::new(store)));
            };
            ensure!(
                directory.is_dir(),
                "no such directory; mount its volume, or create an archive with `wulan archive init`"
            );
            let directory = directory.canonicalize()?;
            let store = LocalFileSystem::new_with_prefix(&directory)?.with_fsync(true);
            Ok((Volume::Directory(directory), Arc::new(store)))
        };
        let (volume, store) =
            open_store().with_context(|| format!("cannot open the archive {}", config.location))?;
        Ok(Self { volume, store, part_timeout: MIN_PART_TIMEOUT.into() })
    }

    fn upload_parts(&self, name: &str, bytes: Bytes, timeout: Duration) -> io::Result<()> {
        let mut writer = BufWriter::with_capacity(self.store.clone(), Path::from(name), PART_BYTES)
            .with_max_concurrency(MAX_CONCURRENT_PARTS);
        // Each piece waits for a free slot, which bounds the parts in flight.
        for piece in bytes.chunks(1 << 20) {
            let write =
                async { writer.put(bytes.slice_ref(piece)).await.map_err(io::Error::other) };
            if let Err(error) = run_call(timeout, write) {
                _ = run_call(READ_TIMEOUT, async { Ok(writer.abort().await) });
                return Err(error);
            }
        }
        run_call(timeout, writer.shutdown())
    }
}

impl Objects for StoredObjects {
    fn read_object(&self, name: &str, range: Option<GetRange>) -> io::Result<(u64, Bytes)> {
        let path = Path::from(name);
        let start = if let Some(GetRange::Bounded(range)) = &range { range.start } else { 0 };
        let read = async {
            match self.store.get_opts(&path, GetOptions::new().with_range(range)).await {
                Ok(result) => Ok((result.meta.size, result.bytes().await?)),
                Err(error @ object_store::Error::NotFound { .. }) => Err(error),
                // The library reports a range after the end like any other failure.
                Err(error) => match self.store.head(&path).await {
                    Ok(metadata) if metadata.size <= start => Ok((metadata.size, Bytes::new())),
                    _ => Err(error),
                },
            }
        };
        run_call(READ_TIMEOUT, async { read.await.map_err(convert_error) })
    }

    fn write_object(&self, name: &str, bytes: Bytes) -> io::Result<()> {
        let timeout = match self.volume {
            Volume::Directory(_) => WRITE_TIMEOUT,
            Volume::Bucket(_) => *self.part_timeout.lock(),
        };
        self.upload_parts(name, bytes, timeout).inspect_err(|error| {
            if error.kind() == ErrorKind::TimedOut {
                *self.part_timeout.lock() = MAX_PART_TIMEOUT.min(2 * timeout);
            }
        })
    }

    fn create_object(&self, name: &str, bytes: Bytes) -> io::Result<()> {
        let path = Path::from(name);
        if let Volume::Directory(_) = self.volume {
            let create = self.store.put_opts(&path, bytes.clone().into(), PutMode::Create.into());
            match run_call(WRITE_TIMEOUT, async { Ok(create.await) })? {
                // The volume has no hard links.
                Err(error)
                    if find_cause(&error).is_some_and(|cause| {
                        matches!(cause.kind(), ErrorKind::PermissionDenied | ErrorKind::Unsupported)
                    }) => {}
                result => return result.map(drop).map_err(convert_error),
            }
        }
        // Not every S3 service has conditional writes.
        match allow_missing(self.read_object(name, Some(GetRange::Suffix(1))))? {
            Some(_) => Err(io::Error::new(ErrorKind::AlreadyExists, format!("{name} exists"))),
            None => self.write_object(name, bytes),
        }
    }

    fn copy_object(&self, name: &str, copy_name: &str) -> io::Result<()> {
        let (from, to) = (Path::from(name), Path::from(copy_name));
        run_call(WRITE_TIMEOUT, async { self.store.copy(&from, &to).await.map_err(convert_error) })
    }

    fn list_names(&self, directory: &str, name_prefix: &str) -> io::Result<Vec<String>> {
        match &self.volume {
            Volume::Bucket(bucket) => run_call(READ_TIMEOUT, async {
                bucket.list_names(directory, name_prefix).await.map_err(io::Error::other)
            }),
            Volume::Directory(root) => {
                let name_prefix = name_prefix.to_string();
                select_entries(root.join(directory), move |name, entry| {
                    let is_dangling = || {
                        entry.file_type().is_ok_and(|kind| kind.is_symlink())
                            && matches!(entry.path().try_exists(), Ok(false))
                    };
                    (name.starts_with(&name_prefix) && !is_dangling()).then_some(name)
                })
            }
        }
    }

    fn delete_staging_files(&self, directory: &str, time: SystemTime) -> io::Result<()> {
        let Volume::Directory(root) = &self.volume else { return Ok(()) };
        let delete_file = move |name: String, entry: std::fs::DirEntry| {
            let (name, number) = name.split_once('#')?;
            let is_own = ["identity.json", "inventory.json"].contains(&name)
                || Segment::parse_name(name).is_some();
            let is_stale = is_own
                && number.parse::<u64>().is_ok()
                && entry.metadata().ok()?.modified().ok()? < time;
            is_stale.then(|| std::fs::remove_file(entry.path()))
        };
        select_entries(root.join(directory), delete_file)?.into_iter().collect()
    }
}

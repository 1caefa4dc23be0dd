//! Blocking calls with timeouts, on a directory or an S3 bucket.

use std::error::Error;
use std::io;
use std::net::IpAddr;
use std::os::unix::fs::PermissionsExt;
use std::sync::{Arc, LazyLock};
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use bytes::Bytes;
use object_store::aws::AmazonS3Builder;
use object_store::buffered::BufWriter;
use object_store::local::LocalFileSystem;
use object_store::path::Path;
use object_store::prefix::PrefixStore;
use object_store::{GetOptions, GetRange, ListResult, ObjectStore, ObjectStoreExt, RetryConfig};
use serde::Deserialize;
use serde::de::DeserializeOwned;
use tokio::io::AsyncWriteExt;
use tokio::runtime::Runtime;

use crate::ArchiveConfig;

const EIO: i32 = 5;
const READ_TIMEOUT: Duration = Duration::from_secs(60);
const WRITE_TIMEOUT: Duration = Duration::from_secs(600);
/// The archiver repeats failed work itself, and a terminal's query should fail soon.
const MAX_RETRY_COUNT: usize = 2;

/// It is never dropped, because that would wait for a call on a hung volume.
static RUNTIME: LazyLock<io::Result<Runtime>> = LazyLock::new(|| {
    let mut builder = tokio::runtime::Builder::new_multi_thread();
    builder.worker_threads(4).thread_name("objects").enable_all().build()
});

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct Credentials {
    access_key_id: String,
    secret_access_key: String,
}

fn read_credentials(path: &std::path::Path) -> Result<Credentials> {
    let mode = std::fs::metadata(path)?.permissions().mode() & 0o777;
    ensure!(mode & 0o077 == 0, "its mode is {mode:03o}, expected 600");
    // The parser's own message could quote the secret.
    serde_json::from_slice(&std::fs::read(path)?)
        .ok()
        .context("expected JSON with access_key_id and secret_access_key")
}

fn is_loopback_url(url: &str) -> bool {
    let uri = url.parse::<http::Uri>().unwrap_or_default();
    uri.host().is_some_and(|host| {
        host == "localhost"
            || host.trim_matches(['[', ']']).parse().is_ok_and(|ip: IpAddr| ip.is_loopback())
    })
}

/// The credentials are explicit, so the library never asks a metadata service for them.
fn open_bucket(config: &ArchiveConfig) -> Result<Arc<dyn ObjectStore>> {
    let path = config.location.strip_prefix("s3://").unwrap_or_default();
    let (bucket, prefix) = path.split_once('/').unwrap_or((path, ""));
    let is_name_character = |byte: u8| byte.is_ascii_alphanumeric() || b".-_".contains(&byte);
    let is_name = |name: &str| !name.is_empty() && name.bytes().all(is_name_character);
    ensure!(is_name(bucket), "expected a directory or s3://BUCKET/PREFIX");
    ensure!(is_name(&config.s3_region), "archive.s3_region {:?} is no region", config.s3_region);
    let credentials_path =
        config.s3_credentials_file.as_ref().context("archive.s3_credentials_file is not set")?;
    let credentials = read_credentials(credentials_path)
        .with_context(|| format!("archive.s3_credentials_file {}", credentials_path.display()))?;
    let mut builder = AmazonS3Builder::new()
        .with_bucket_name(bucket)
        .with_region(&config.s3_region)
        .with_access_key_id(credentials.access_key_id)
        .with_secret_access_key(credentials.secret_access_key)
        .with_retry(RetryConfig { max_retries: MAX_RETRY_COUNT, ..RetryConfig::default() });
    match config.s3_endpoint.as_deref() {
        None => {}
        Some(url) if url.starts_with("https://") && url.parse::<http::Uri>().is_ok() => {
            builder = builder.with_endpoint(url);
        }
        Some(url) if url.starts_with("http://") && is_loopback_url(url) => {
            builder = builder.with_endpoint(url).with_allow_http(true);
        }
        Some(url) => {
            bail!("archive.s3_endpoint is {url:?}, expected an https URL, or http on loopback")
        }
    }
    Ok(Arc::new(PrefixStore::new(builder.build()?, Path::parse(prefix)?)))
}

/// Only an absent object and an unreadable sector say anything about the data.
fn convert_error(error: object_store::Error) -> io::Error {
    let is_unreadable = std::iter::successors(error.source(), |&cause| cause.source())
        .filter_map(|cause| cause.downcast_ref::<io::Error>())
        .any(|cause| cause.raw_os_error() == Some(EIO));
    match error {
        _ if is_unreadable => io::Error::new(io::ErrorKind::InvalidData, error),
        object_store::Error::NotFound { .. } => io::Error::new(io::ErrorKind::NotFound, error),
        error => io::Error::other(error),
    }
}

fn run_call<T>(timeout: Duration, call: impl Future<Output = io::Result<T>>) -> io::Result<T> {
    let runtime = RUNTIME.as_ref().map_err(|error| io::Error::other(error.to_string()))?;
    runtime.block_on(async { tokio::time::timeout(timeout, call).await? })
}

pub(super) struct Objects {
    pub location: String,
    store: Arc<dyn ObjectStore>,
}

impl Objects {
    pub fn open(config: &ArchiveConfig) -> Result<Self> {
        let open_store = || match config.get_directory() {
            Some(directory) => {
                ensure!(
                    directory.is_dir(),
                    "no such directory; mount its volume, or create an archive with `wulan archive init`"
                );
                Ok(Arc::new(LocalFileSystem::new_with_prefix(directory)?.with_fsync(true)) as _)
            }
            None => open_bucket(config),
        };
        let location = config.location.clone();
        let store = open_store().with_context(|| format!("cannot open the archive {location}"))?;
        Ok(Self { location, store })
    }

    /// Returns the object's length, and the part of `range` that it has.
    pub fn read_object(&self, name: &str, range: Option<GetRange>) -> io::Result<(u64, Bytes)> {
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

    /// Returns `None` if the object is absent, and `InvalidData` if it is malformed.
    pub fn read_json<T: DeserializeOwned>(&self, name: &str) -> io::Result<Option<T>> {
        match self.read_object(name, None) {
            Ok((_, bytes)) => serde_json::from_slice(&bytes).map(Some).map_err(|error| {
                let message = format!("{}/{name} is malformed: {error}", self.location);
                io::Error::new(io::ErrorKind::InvalidData, message)
            }),
            Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(None),
            Err(error) => Err(error),
        }
    }

    /// Creates or replaces an object, atomically and durably.
    pub fn write_object(&self, name: &str, bytes: Bytes) -> io::Result<()> {
        run_call(WRITE_TIMEOUT, async {
            let mut writer = BufWriter::new(self.store.clone(), Path::from(name));
            // Each piece waits for a free slot, which bounds the parts in flight.
            for piece in bytes.chunks(1 << 20) {
                if let Err(error) = writer.put(bytes.slice_ref(piece)).await {
                    _ = writer.abort().await;
                    return Err(io::Error::other(error));
                }
            }
            writer.shutdown().await
        })
    }

    pub fn copy_object(&self, name: &str, copy_name: &str) -> io::Result<()> {
        let (from, to) = (Path::from(name), Path::from(copy_name));
        run_call(WRITE_TIMEOUT, async { self.store.copy(&from, &to).await.map_err(convert_error) })
    }

    /// Lists the objects and the subdirectories of `directory`.
    pub fn list_directory(&self, directory: &str) -> io::Result<ListResult> {
        let path = Path::from(directory);
        run_call(READ_TIMEOUT, async {
            self.store.list_with_delimiter(Some(&path)).await.map_err(io::Error::other)
        })
    }
}

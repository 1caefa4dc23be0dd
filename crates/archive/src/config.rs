//! The operator's settings.

use std::path::{Path, PathBuf};

use serde::{Deserialize, Serialize};
use wulan_types::Height;

/// Settings of the [archive process](archive.md), `wulan archive`. The replica reads only `socket_file`.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct ArchiveConfig {
    /// A directory, or `s3://BUCKET/PREFIX`. Give each member its own.
    pub location: String,
    /// The URL of an S3 service other than Amazon's. Any host but loopback requires `https`.
    pub s3_endpoint: Option<String>,
    /// The region of the bucket.
    pub s3_region: String,
    /// A JSON file of mode 600 with `access_key_id` and `secret_access_key`. An `s3://` location requires it.
    pub s3_credentials_file: Option<PathBuf>,
    /// An archive in the format of an [earlier release](upgrades.md). Its blocks are copied to `location`.
    pub import_directory: Option<PathBuf>,
    /// The Unix socket through which the replica reads the archive.
    pub socket_file: PathBuf,
    /// Lower heights that the archive lacks are not reported, though still fetched if a peer has them.
    /// Set it if the consortium has deleted blocks that no archive holds.
    pub start_height: Height,
    /// The scrub reads and verifies the whole archive once in this time.
    pub scrub_period_s: u64,
    /// The most that all other members' archives together read from this one.
    pub served_bytes_per_s: u64,
    /// The segments that are uploaded at once. Each takes a core and up to 1 GiB of memory.
    pub upload_thread_count: usize,
}

impl Default for ArchiveConfig {
    fn default() -> Self {
        Self {
            location: "archive".into(),
            s3_endpoint: None,
            s3_region: "us-east-1".into(),
            s3_credentials_file: None,
            import_directory: None,
            socket_file: "archive.sock".into(),
            start_height: 1,
            scrub_period_s: 30 * 86_400,
            served_bytes_per_s: 25_000_000,
            upload_thread_count: 2,
        }
    }
}

impl ArchiveConfig {
    /// Returns `location` unless it is a URL.
    pub fn get_directory(&self) -> Option<&Path> {
        (!self.location.contains("://")).then(|| Path::new(&self.location))
    }

    /// Makes relative paths start at `home_directory`.
    pub fn resolve_paths(&mut self, home_directory: &Path) {
        if let Some(directory) = self.get_directory() {
            self.location = home_directory.join(directory).to_string_lossy().into();
        }
        let optional_paths = [&mut self.s3_credentials_file, &mut self.import_directory];
        for path in optional_paths.into_iter().flatten().chain([&mut self.socket_file]) {
            *path = home_directory.join(&path);
        }
    }

    pub(crate) fn validate_values(&self) -> anyhow::Result<()> {
        for (name, value) in [
            ("start_height", self.start_height),
            ("scrub_period_s", self.scrub_period_s),
            ("served_bytes_per_s", self.served_bytes_per_s),
            ("upload_thread_count", self.upload_thread_count as u64),
        ] {
            anyhow::ensure!(value > 0, "archive.{name} is 0, expected at least 1");
        }
        Ok(())
    }
}

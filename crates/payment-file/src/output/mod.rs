//! The files that a run writes beside its input.

mod file_lock;
mod replacement;
mod results;

use std::fs::{File, TryLockError};
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, Error, Result};
use tempfile::NamedTempFile;
use wulan_types::Digest;

pub use self::file_lock::FileLock;
use self::replacement::{archive_file, replace_file};
use self::results::{is_unpaid, write_results, write_unpaid_rows};
use crate::iso20022::{hash_input, is_report_on, write_status_report};
use crate::list::Source;
use crate::{Plan, Progress, Report, RowStatus};

const LOCK_POLL_INTERVAL: Duration = Duration::from_millis(20);

/// A payment file and the files beside it.
pub struct OutputPaths {
    pub input: PathBuf,
    pub results: PathBuf,
    pub unpaid_rows: PathBuf,
    pub status_report: PathBuf,
}

impl OutputPaths {
    /// Resolves symbolic links, so that every name of the file has the same results.
    pub fn new(input_path: &Path) -> Result<Self> {
        let input = (input_path.canonicalize().ok().filter(|path| path.is_file()))
            .context("it must be a regular file, because its results go beside it")?;
        let [results, unpaid_rows, status_report] = ["results.csv", "unpaid.csv", "pacs.002.xml"]
            .map(|end| input.with_added_extension(end));
        Ok(Self { input, results, unpaid_rows, status_report })
    }

    /// Archives the status report unless it answers the message with `digest`.
    fn archive_other_report(&self, digest: Digest) -> Result<Option<PathBuf>> {
        let path = &self.status_report;
        let is_current = File::open(path).is_ok_and(|report| is_report_on(report, digest));
        if is_current { Ok(None) } else { archive_file(path) }
    }
}

fn hash_file(path: &Path) -> Result<Digest> {
    hash_input(&mut File::open(path)?)
}

/// Moves the pacs.002 beside `path` to a numbered name unless it answers the message that is there
/// now. Call it before reading the message, so that a refused message has no other's report.
pub fn archive_stale_report(path: &Path) -> Result<()> {
    let paths = OutputPaths::new(path)?;
    if paths.status_report.exists() {
        paths.archive_other_report(hash_file(&paths.input).unwrap_or_default())?;
    }
    Ok(())
}

/// The files that a run has written.
#[derive(Default)]
pub struct WrittenFiles {
    pub results: Option<PathBuf>,
    pub unpaid_rows: Option<PathBuf>,
    pub status_report: Option<PathBuf>,
    /// Why a file is missing. A rerun writes it.
    pub error: Option<Error>,
}

/// The right to write the outputs of one path. No other run of that path starts while it exists.
pub struct OutputFiles {
    paths: OutputPaths,
    _lock: FileLock,
}

/// The lock has its own file, because editors replace the input, and runs the results.
async fn acquire_lock(path: &Path, report_progress: &impl Fn(Progress)) -> Result<FileLock> {
    let file = File::options().create(true).append(true).open(path)?;
    let mut is_first_attempt = true;
    loop {
        match FileLock::acquire_lock(&file) {
            Ok(lock) => return Ok(lock),
            Err(TryLockError::Error(error)) => return Err(error.into()),
            Err(_) if std::mem::take(&mut is_first_attempt) => {
                report_progress(Progress::WaitingForLock)
            }
            Err(_) => tokio::time::sleep(LOCK_POLL_INTERVAL).await,
        }
    }
}

impl OutputFiles {
    pub async fn lock_path(input_path: &Path, report_progress: &impl Fn(Progress)) -> Result<Self> {
        let paths = OutputPaths::new(input_path)?;
        let lock_path = paths.results.with_extension("lock");
        let lock = (acquire_lock(&lock_path, report_progress).await)
            .with_context(|| format!("cannot lock {}", lock_path.display()))?;
        Ok(Self { paths, _lock: lock })
    }

    /// Archives the outputs that paying `plan` outdates, so that a killed run leaves no stale ones.
    pub fn archive_outdated_files(&self, plan: &Plan) -> Result<()> {
        if plan.has_rows_to_send() {
            archive_file(&self.paths.results)?;
            archive_file(&self.paths.status_report)?;
        }
        Ok(())
    }

    fn write_table(
        &self,
        path: &Path,
        write_content: impl FnOnce(&mut NamedTempFile) -> Result<()>,
    ) -> Result<Option<PathBuf>> {
        let is_equal = |new_path: &Path| hash_file(path).ok() == hash_file(new_path).ok();
        replace_file(path, &self.paths.input, write_content, is_equal).map(|()| Some(path.into()))
    }

    fn write_report(&self, report: &Report, digest: Digest) -> Result<Option<PathBuf>> {
        let OutputPaths { input, status_report: path, .. } = &self.paths;
        self.paths.archive_other_report(digest)?;
        let is_complete = (report.results.iter())
            .all(|result| matches!(result.status, RowStatus::Settled | RowStatus::Rejected));
        replace_file(path, input, |file| write_status_report(file, report), |_| is_complete)?;
        // The next message may have arrived and been refused before this report existed.
        let moved_path =
            hash_file(input).map_or(Ok(None), |next| self.paths.archive_other_report(next))?;
        Ok(moved_path.or_else(|| Some(path.clone())))
    }

    /// Writes the results, and a message's status report or a CSV's unpaid rows.
    pub fn write_files(self, report: &Report) -> WrittenFiles {
        let OutputPaths { results: results_path, unpaid_rows: unpaid_path, .. } = &self.paths;
        let results = self.write_table(results_path, |file| write_results(file, report));
        let (unpaid_rows, status_report) = match &report.list.source {
            Source::Message(message) => (Ok(None), self.write_report(report, message.digest)),
            Source::Csv(identity) if report.results.iter().any(is_unpaid) => {
                let write_rows =
                    |file: &mut NamedTempFile| write_unpaid_rows(file, report, identity);
                (self.write_table(unpaid_path, write_rows), Ok(None))
            }
            Source::Csv(_) => (archive_file(unpaid_path).map(|_| None), Ok(None)),
        };
        let mut error = None;
        let [results, unpaid_rows, status_report] = [results, unpaid_rows, status_report]
            .map(|outcome| outcome.map_err(|cause| _ = error.get_or_insert(cause)).ok().flatten());
        WrittenFiles { results, unpaid_rows, status_report, error }
    }
}

//! The files that a run writes beside its input.

mod earlier_results;
mod file_lock;
mod payment_keys;
mod permissions;
mod repeated_rows;
mod replacement;
mod results;

use std::collections::HashSet;
use std::fs::{File, TryLockError};
use std::io::Cursor;
use std::path::{Path, PathBuf};
use std::sync::OnceLock;
use std::time::Duration;

use anyhow::{Context, Error, Result, anyhow, ensure};
use tempfile::NamedTempFile;
use wulan_types::{Digest, Rejection};

pub(crate) use self::earlier_results::fold_text;
use self::earlier_results::{
    EarlierResults, find_unpaid_file, get_original_path, read_reported_references,
};
pub use self::file_lock::FileLock;
pub(crate) use self::payment_keys::fold_references;
use self::repeated_rows::{RunKind, check_repeated_rows, is_list_repeated};
use self::replacement::{archive_file, find_numbered_path, replace_file};
use self::results::{format_added_id, format_unpaid_id, write_offered_rows, write_results};
use crate::iso20022::{AccountMap, hash_input, is_report_on, read_message, write_status_report};
use crate::list::{CsvIdentity, Source};
use crate::payment::{
    EditedList, PaymentClaim, PossibleCopy, ReusedId, describe_equal_list, describe_other_key,
    find_added_rows, is_date_repeated, record_refusal,
};
use crate::spreadsheet::escape_cell;
use crate::{
    ClusterLedger, Ledger, PaymentList, Plan, Progress, Report, Row, RowResult, RowStatus, RunError,
};

const LOCK_POLL_INTERVAL: Duration = Duration::from_millis(20);

/// A payment file and the files beside it.
pub struct OutputPaths {
    pub input: PathBuf,
    pub results: PathBuf,
    pub unpaid_rows: PathBuf,
    pub added_rows: PathBuf,
    pub status_report: PathBuf,
}

impl OutputPaths {
    /// Resolves symbolic links, so that every name of the file has the same results.
    pub fn new(input_path: &Path) -> Result<Self> {
        let input = (input_path.canonicalize().ok().filter(|path| path.is_file()))
            .context("it must be a regular file, because its results go beside it")?;
        let [results, unpaid_rows, added_rows, status_report] =
            ["results.csv", "unpaid.csv", "added.csv", "pacs.002.xml"]
                .map(|end| input.with_added_extension(end));
        Ok(Self { input, results, unpaid_rows, added_rows, status_report })
    }

    /// Archives the results and the unpaid rows unless they belong to the input with `digest`.
    /// Returns their new paths.
    fn archive_other_results(&self, digest: Digest) -> Result<[Option<PathBuf>; 2]> {
        let results = EarlierResults::open_file(&self.results)
            .with_context(|| format!("cannot read {}", self.results.display()))?;
        if results.is_none_or(|results| results.is_of_input(digest)) {
            return Ok([None, None]);
        }
        Ok([archive_file(&self.results)?, archive_file(&self.unpaid_rows)?])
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

/// Moves the results and the pacs.002 beside `path` to numbered names unless they belong to the file
/// that is there now. Call it before reading the file, so that a failed run leaves no other's outputs.
pub fn archive_stale_outputs(path: &Path) -> Result<()> {
    let paths = OutputPaths::new(path)?;
    if paths.results.is_file() || paths.status_report.exists() {
        let digest = hash_file(&paths.input).unwrap_or_default();
        paths.archive_other_report(digest)?;
        if paths.results.is_file() {
            paths.archive_other_results(digest)?;
        }
    }
    Ok(())
}

/// Only a file of unpaid rows has encoded cells. Elsewhere the apostrophe would make a new reference.
fn check_unescaped_reference(
    Row { line, reference, .. }: &Row,
    identity: &CsvIdentity,
) -> Result<()> {
    ensure!(
        identity.is_offered || !reference.as_str().starts_with(['\'', '‘', '’']),
        "line {line}: reference {:?} starts with an apostrophe, like a cell that is copied from FILE.unpaid.csv, and could pay that row twice; remove the apostrophe",
        reference.as_str()
    );
    Ok(())
}

/// Fails if `plan` is of a CSV at `path` that may pay another list's rows under new references.
/// `repeated_lists` names, as `ID@DATE`, the lists whose rows it repeats on purpose.
pub fn check_new_list(path: &Path, plan: &Plan, repeated_lists: &[String]) -> Result<()> {
    let Source::Csv(identity) = &plan.list.source else { return Ok(()) };
    let run = match plan.declared_at {
        _ if plan.is_new_list() => RunKind::NewList,
        Some(position) if plan.has_rows_to_send() => RunKind::Rerun(position.height),
        _ => return Ok(()),
    };
    for (row, result) in plan.list.rows.iter().zip(&plan.results) {
        if plan.is_new_list() && result.status == RowStatus::NotSent {
            check_unescaped_reference(row, identity)?;
        }
    }
    let indexes = (0..plan.results.len()).filter(|&index| plan.results[index].needs_request());
    let (paths, indexes) = (OutputPaths::new(path)?, Vec::from_iter(indexes));
    check_repeated_rows(&paths, (&plan.list, identity), &indexes, run, repeated_lists)?;
    if let Some(date) = plan.expired_date {
        let (name, line) = (format!("{}@{date}", identity.id.0), plan.list.rows[0].line);
        ensure!(
            is_list_repeated(repeated_lists, &name),
            "its id has run with the date {date} and the payment of line {line}. To get the results of that list, restore its date. Only if all equal rows are further payments, pass --repeat-list {name:?}"
        );
    }
    let date = identity.declaration.date;
    match plan.payment_claim {
        _ if is_date_repeated(repeated_lists, date) => Ok(()),
        PaymentClaim::OtherList => Err(describe_equal_list(date)),
        PaymentClaim::OtherKey => Err(describe_other_key(date)),
        _ => Ok(()),
    }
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
    /// The numbered results that stand in until the run has written its own.
    provisional_results: OnceLock<PathBuf>,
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
        // A file and its offers check each other's results, so they share one lock.
        let lock_path = get_original_path(&paths.input).with_added_extension("results.lock");
        let lock = (acquire_lock(&lock_path, report_progress).await)
            .with_context(|| format!("cannot lock {}", lock_path.display()))?;
        Ok(Self { paths, provisional_results: OnceLock::new(), _lock: lock })
    }

    /// Like [`Self::lock_path`] for the message `list`. After a wait it reads that message again,
    /// because its accounts follow from the ledger's directory, which may have changed.
    pub async fn lock_message(
        ledger: &ClusterLedger,
        input_path: &Path,
        list: PaymentList,
        account_map: &AccountMap,
        report_progress: &(impl Fn(Progress) + Sync),
    ) -> Result<(Self, PaymentList), RunError> {
        let copy = OnceLock::new();
        // The next message may replace this one during the wait.
        let copy_input = |progress| {
            copy.get_or_init(|| std::fs::read(input_path));
            report_progress(progress);
        };
        let files = Self::lock_path(input_path, &copy_input).await?;
        let Some(bytes) = copy.into_inner() else { return Ok((files, list)) };
        let mut input = Cursor::new(bytes.context("cannot read it again")?);
        if hash_input(&mut input)? != list.get_input_digest() {
            Err(anyhow!("another file replaced it while it was read, so nothing was sent"))?;
        }
        drop(list);
        Ok((files, read_message(ledger, input, account_map).await?))
    }

    /// Like [`Plan::preview_list`], but it records the refusal of a redated list in the ledger, and writes
    /// the rows that an edit has added. `repeated_lists` is as in [`check_new_list`].
    pub async fn read_plan(
        &self,
        ledger: &impl Ledger,
        list: PaymentList,
        repeated_lists: &[String],
    ) -> Result<Plan, RunError> {
        let (mut error, list) = match Plan::read_or_return_list(ledger, list, repeated_lists).await
        {
            Ok(plan) => return Ok(plan),
            Err(refusal) => *refusal,
        };
        let (RunError::Other(cause), Source::Csv(identity)) = (&mut error, &list.source) else {
            return Err(error);
        };
        if cause.is::<ReusedId>() || cause.is::<PossibleCopy>() {
            record_refusal(ledger, list.get_bank(), identity).await?;
        } else if let Some(edit) = cause.downcast_mut::<EditedList>() {
            // The edit has moved that file to a numbered name.
            if let Some(path) = find_unpaid_file(&self.paths, identity) {
                edit.unpaid_path = path.display().to_string();
            }
            let outcome = match self.offer_added_rows(ledger, &list, identity, repeated_lists).await
            {
                Ok(0) => return Err(error),
                Ok(row_count) => format!(
                    "This file is that list with further rows. To pay those {row_count}, pay {}",
                    self.paths.added_rows.display()
                ),
                Err(failure) => format!("Added rows are not offered: {:#}", Error::from(failure)),
            };
            Err(anyhow!("{cause:#}. {outcome}"))?;
        }
        Err(error)
    }

    /// Returns the number of rows that it has written.
    async fn offer_added_rows(
        &self,
        ledger: &impl Ledger,
        list: &PaymentList,
        identity: &CsvIdentity,
        repeated_lists: &[String],
    ) -> Result<usize, RunError> {
        let references = read_reported_references(&self.paths, identity)?;
        let (declared_rows, rows) = find_added_rows(ledger, list, identity, &references).await?;
        rows.iter()
            .try_for_each(|row| check_unescaped_reference(&list.rows[row.index], identity))?;
        let path = &self.paths.added_rows;
        let references =
            HashSet::from_iter(declared_rows.iter().map(|row| escape_cell(&row.reference).into()));
        let indexes = Vec::from_iter(rows.iter().map(|row| row.index));
        // The offered file may be paid at another path, where no results stop it.
        check_repeated_rows(
            &self.paths,
            (list, identity),
            &indexes,
            RunKind::Offer(&references),
            repeated_lists,
        )
        .or_else(|error| archive_file(path).and(Err(error)))?;
        match rows.is_empty() {
            true => archive_file(path)?,
            false => self.write_table(path, |file| {
                write_offered_rows(file, list, identity, format_added_id(identity), &rows)
            })?,
        };
        Ok(rows.len())
    }

    /// Archives the outputs that paying `plan` outdates, so that a killed run leaves no stale ones.
    /// For a CSV it writes numbered results, with which a killed run stops a copy under another id.
    pub fn archive_outdated_files(&self, plan: &Plan) -> Result<()> {
        if plan.has_rows_to_send() {
            archive_file(&self.paths.results)?;
            archive_file(&self.paths.status_report)?;
            if plan.list.get_declaration().is_some() {
                // A disk that cannot be written stops no payment, and the final results report it.
                _ = self.write_provisional_results(plan);
            }
        }
        Ok(())
    }

    fn write_provisional_results(&self, Plan { list, results, .. }: &Plan) -> Result<()> {
        let path = find_numbered_path(&self.paths.results)?;
        let results = results.iter().map(|&result| match result.needs_request() {
            true => RowResult { status: RowStatus::Unknown, ..result },
            false => result,
        });
        self.write_table(&path, |file| write_results(file, list, results))?;
        self.provisional_results.get_or_init(|| path);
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
        // The earlier report may have the reason of a decline whose entry is pruned since.
        let is_complete = report.results.iter().all(|result| {
            matches!(result.status, RowStatus::Settled | RowStatus::Rejected)
                && *result != RowResult::from_rejection(Rejection::Declined)
        });
        replace_file(path, input, |file| write_status_report(file, report), |_| is_complete)?;
        // The next message may have arrived and been refused before this report existed.
        let moved_path =
            hash_file(input).map_or(Ok(None), |next| self.paths.archive_other_report(next))?;
        Ok(moved_path.or_else(|| Some(path.clone())))
    }

    /// Writes the results, and a message's status report or a CSV's unpaid rows.
    pub fn write_files(self, report: &Report) -> WrittenFiles {
        let OutputPaths { results: results_path, unpaid_rows: unpaid_path, .. } = &self.paths;
        let row_results = report.results.iter().copied();
        let results =
            self.write_table(results_path, |file| write_results(file, &report.list, row_results));
        if let Some(path) = self.provisional_results.get().filter(|_| results.is_ok()) {
            // They stay true if they cannot be removed.
            _ = std::fs::remove_file(path);
        }
        let (unpaid_rows, status_report) = match (&report.list.source, &report.unpaid_rows) {
            (Source::Message(message), _) => (Ok(None), self.write_report(report, message.digest)),
            (Source::Csv(identity), Ok(rows)) if !rows.is_empty() => {
                let write_rows = |file: &mut NamedTempFile| {
                    write_offered_rows(
                        file,
                        &report.list,
                        identity,
                        format_unpaid_id(identity, rows),
                        rows,
                    )
                };
                (self.write_table(unpaid_path, write_rows), Ok(None))
            }
            (Source::Csv(_), Ok(_)) => (archive_file(unpaid_path).map(|_| None), Ok(None)),
            (Source::Csv(_), Err(reason)) => {
                let error = anyhow!("cannot write {}: {reason}", unpaid_path.display());
                (archive_file(unpaid_path).and(Err(error)), Ok(None))
            }
        };
        let mut error = None;
        let [results, unpaid_rows, status_report] = [results, unpaid_rows, status_report]
            .map(|outcome| outcome.map_err(|cause| _ = error.get_or_insert(cause)).ok().flatten());
        // The next file may have arrived and been refused before these results existed.
        let [moved_results, moved_rows] = (hash_file(&self.paths.input).ok())
            .filter(|_| results.is_some())
            .map_or(Ok([None, None]), |next| self.paths.archive_other_results(next))
            .map_err(|cause| _ = error.get_or_insert(cause))
            .unwrap_or_default();
        let (results, unpaid_rows) = (moved_results.or(results), moved_rows.or(unpaid_rows));
        WrittenFiles { results, unpaid_rows, status_report, error }
    }
}

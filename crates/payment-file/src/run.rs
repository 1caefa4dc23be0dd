//! Pays the rows of a plan, and keeps the results file complete at every moment.

use std::fs::{self, File, Permissions, TryLockError};
use std::io::{self, ErrorKind};
use std::os::unix::fs::PermissionsExt;
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, Error, Result};
use wulan_types::Rejection;

use crate::RunError;
use crate::conflicts::{RejectedRow, confirm_rejections, record_conflicts};
use crate::file_lock::FileLock;
use crate::iso20022::{
    archive_report_of_replaced_input, archive_stale_report, remove_earlier_report,
    write_status_report,
};
use crate::ledger::Ledger;
use crate::list::PaymentList;
use crate::payer::{Payer, StopReason};
use crate::plan::{FilePaths, Plan, RerunOptions};
use crate::results::{ResultsReader, ResultsWriter};
use crate::row_result::{Code, RowResult};

const LOCK_POLL_INTERVAL: Duration = Duration::from_millis(20);

/// What a run is doing.
#[derive(Debug, Clone, Copy)]
pub enum Progress {
    /// Another run is paying the same file.
    WaitingForLock,
    /// A rejection is not final before the requests of an earlier run have expired.
    WaitingForExpiry(Duration),
    Paying {
        finished_count: usize,
        row_count: usize,
    },
}

/// How a run ended.
pub struct Report {
    pub list: PaymentList,
    /// One for each row.
    pub results: Vec<RowResult>,
    pub results_path: PathBuf,
    /// The pacs.002 of an ISO 20022 message, if it was written.
    pub status_report_path: Option<PathBuf>,
    pub stop_reason: Option<StopReason>,
    /// Whether the run stopped before the ledger had recorded each earlier result of a message.
    /// Until a rerun succeeds, a delivery to another path may pay such a transaction.
    pub is_recording_incomplete: bool,
    /// Why the results file still lists the rows that this run was to send as `unknown`, or why
    /// the status report is missing.
    pub write_error: Option<Error>,
}

impl Report {
    /// Returns whether a rejected transaction of a message is PDNG, so that a rerun may pay it.
    pub fn has_pending_rejection(&self) -> bool {
        let mut rejected =
            self.results.iter().filter(|result| result.status == crate::RowStatus::Rejected);
        self.list.message.is_some() && rejected.any(|result| !result.is_recorded_rejection())
    }
}

/// A plan whose results are synced. No other run of the file starts while it exists.
pub struct Run<L> {
    ledger: L,
    plan: Plan,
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

/// Some network file systems cannot sync a directory. The ledger's references still
/// protect the rows if a crash then undoes a rename.
fn sync_directory(path: &Path) -> io::Result<()> {
    match File::open(path)?.sync_all() {
        Err(error) if matches!(error.kind(), ErrorKind::InvalidInput | ErrorKind::Unsupported) => {
            Ok(())
        }
        result => result,
    }
}

/// Atomically and durably replaces `path`. The umask applies, and it is no more accessible to
/// others than `input_path`, whose content it repeats.
fn replace_file(
    path: &Path,
    input_path: &Path,
    write_content: impl FnOnce(&mut File) -> Result<()>,
) -> Result<()> {
    let write_file = || -> Result<()> {
        let directory = path.parent().unwrap_or(path);
        let input_mode = input_path.metadata().map_or(0, |metadata| metadata.permissions().mode());
        let permissions = Permissions::from_mode(0o600 | input_mode & 0o066);
        let mut file = tempfile::Builder::new().permissions(permissions).tempfile_in(directory)?;
        write_content(file.as_file_mut())?;
        file.as_file().sync_data()?;
        file.persist(path)?;
        sync_directory(directory).context("cannot sync its directory")
    };
    write_file().with_context(|| format!("cannot write {}", path.display()))
}

/// Returns `path` with the first unused number before its extension.
pub(crate) fn find_archive_path(path: &Path) -> Result<PathBuf> {
    let extension = path.extension().unwrap_or_default().display();
    let mut paths =
        (1..u32::MAX).map(|number| path.with_extension(format!("{number}.{extension}")));
    paths.find(|path| !path.exists()).context("no archive number is unused")
}

impl<L: Ledger> Run<L> {
    /// Reconciles `list`, which was read from `path`, and records its unpaid rows as `unknown`. It
    /// sends no request.
    pub async fn prepare_payments(
        ledger: L,
        path: &Path,
        list: PaymentList,
        options: RerunOptions,
        report_progress: &impl Fn(Progress),
    ) -> Result<Self, RunError> {
        let lock_path = FilePaths::new(path)?.results.with_extension("lock");
        let lock = (acquire_lock(&lock_path, report_progress).await)
            .with_context(|| format!("cannot lock {}", lock_path.display()))?;
        if list.message.is_some() {
            // The run that held the lock may have written a report since the caller's check.
            archive_stale_report(path)?;
        }
        let plan = Plan::reconcile_list(&ledger, path, list, options).await?;
        let mut run = Self { ledger, plan, _lock: lock };
        run.record_plan()?;
        Ok(run)
    }

    /// A crash between any two steps loses no record.
    fn record_plan(&mut self) -> Result<()> {
        let Plan { list, paths, results, journal, earlier_results, is_new_list, .. } =
            &mut self.plan;
        if let Some(message) = &list.message {
            remove_earlier_report(paths, message)?;
        }
        if let Some(journal) = journal {
            let references = (list.rows.iter().zip(&*results))
                .filter_map(|(row, result)| Some((result.request_id?, &row.reference)));
            journal.assign_references(&references.collect());
            (journal.write_records())
                .with_context(|| format!("cannot write {}", paths.journal.display()))?;
        }
        if *is_new_list && earlier_results.is_some() {
            replace_file(&find_archive_path(&paths.results)?, &paths.input, |archive| {
                std::io::copy(&mut File::open(&paths.results)?, archive)?;
                Ok(())
            })?;
        }
        let Plan { paths, journal, is_new_list, .. } = &self.plan;
        self.write_results(|index| self.create_pending_result(index))?;
        if *is_new_list && journal.is_some() {
            fs::rename(&paths.journal, find_archive_path(&paths.journal)?)?;
        }
        Ok(())
    }

    /// Returns the row's result, or if it is to be sent, the one that it has meanwhile.
    fn create_pending_result(&self, index: usize) -> RowResult {
        let Plan { list, results, deadlines, .. } = &self.plan;
        match &results[index] {
            result if !result.needs_request() => *result,
            result => {
                result.add_request(list.select_tag(&list.rows[index], result), deadlines.queried_at)
            }
        }
    }

    /// Writes the result of each row, and then every earlier record that no row continues.
    fn write_results(&self, get_result: impl Fn(usize) -> RowResult) -> Result<()> {
        let Plan { list, paths, unassigned_lines: lines, earlier_results, .. } = &self.plan;
        replace_file(&paths.results, &paths.input, |file| {
            let mut writer = ResultsWriter::new(file, list, list.rows.len() + lines.len())?;
            (0..list.rows.len())
                .try_for_each(|index| writer.write_row(index, get_result(index)))?;
            if let Some(earlier_results) = earlier_results.as_ref().filter(|_| !lines.is_empty()) {
                let reader = ResultsReader::new(earlier_results, list)?;
                writer.copy_records(reader, lines, self.plan.is_new_list)?;
            }
            writer.flush_output()
        })
    }

    /// Pays the rows at `indexes`. For a message it then has the ledger record the final statuses,
    /// and undoes each rejection of this run that it cannot confirm.
    async fn send_requests(
        &mut self,
        indexes: &[usize],
        interrupt: impl Future<Output = ()> + Send,
        report_progress: &(impl Fn(Progress) + Sync),
    ) -> Option<StopReason> {
        let mut sent_transactions = Vec::from_iter(
            (indexes.iter().filter(|_| self.plan.list.message.is_some()))
                .map(|&index| (index, self.create_pending_result(index))),
        );
        let (ledger, plan) = (&self.ledger, &mut self.plan);
        let mut interrupt = std::pin::pin!(interrupt);
        let signal = Box::pin(interrupt.as_mut());
        let Plan { list, results, deadlines, .. } = plan;
        let payer = Payer::new(ledger, list, results, *deadlines, signal, report_progress);
        let mut stop_reason = payer.pay_rows(indexes.to_vec()).await;
        sent_transactions.retain(|&(index, _)| plan.results[index].is_recorded_rejection());
        let mut rejected_rows = Vec::from_iter(sent_transactions.iter().map(|&(index, _)| {
            let RowResult { code, request_id, position, .. } = plan.results[index];
            let is_late_return = code == Some(Code::Rejection(Rejection::ReturnWindowEnded));
            RejectedRow { index, entry: request_id.zip(position), is_late_return }
        }));
        let unrecorded_indexes = Vec::from_iter(plan.list_unrecorded_indexes(indexes));
        let can_continue = matches!(stop_reason, None | Some(StopReason::LateReturn));
        if !matches!(stop_reason, Some(StopReason::Interrupted)) {
            let prove_statuses = async {
                let indexes = if can_continue { &unrecorded_indexes[..] } else { &[] };
                let outcome = record_conflicts(ledger, plan, indexes, &mut rejected_rows).await;
                outcome.and(confirm_rejections(ledger, plan, &rejected_rows).await)
            };
            tokio::select! {
                biased;
                outcome = prove_statuses => match outcome {
                    Err(reason) if can_continue => stop_reason = Some(reason),
                    _ => {}
                },
                () = interrupt => stop_reason = Some(StopReason::Interrupted),
            }
        }
        for (index, pending_result) in sent_transactions {
            if !plan.covered_indexes.contains(&index) {
                plan.results[index] = pending_result;
            }
        }
        stop_reason
    }

    /// Pays the unpaid rows until `interrupt` completes, and writes their results.
    pub async fn pay_rows(
        mut self,
        interrupt: impl Future<Output = ()> + Send,
        report_progress: &(impl Fn(Progress) + Sync),
    ) -> Report {
        let (mut stop_reason, mut write_error) = (None, None);
        let indexes: Vec<_> = self.plan.list_unpaid_indexes().collect();
        if !indexes.is_empty() || self.plan.list_unrecorded_indexes(&[]).next().is_some() {
            stop_reason = self.send_requests(&indexes, interrupt, report_progress).await;
            write_error = self.write_results(|index| self.plan.results[index]).err();
        }
        let unrecorded_indexes = Vec::from_iter(self.plan.list_unrecorded_indexes(&indexes));
        let is_recording_incomplete = !unrecorded_indexes.is_empty();
        // The results keep the rejection of another message, but this one gets no RJCT without a record.
        for index in unrecorded_indexes {
            if self.plan.has_foreign_rejection(index) {
                self.plan.results[index].position = None;
            }
        }
        let Plan { list, results, paths, .. } = self.plan;
        if !results.iter().all(RowResult::is_final) {
            stop_reason.get_or_insert(StopReason::MissingReceipt);
        }
        let mut status_report_path = None;
        // RJCT is final only once the results record it.
        let has_unrecorded_rejection =
            write_error.is_some() && results.iter().any(RowResult::is_ledger_rejection);
        if let Some(message) = list.message.as_ref().filter(|_| !has_unrecorded_rejection) {
            let write_report =
                |file: &mut File| write_status_report(file, message, &list, &results);
            match replace_file(&paths.status_report, &paths.input, write_report)
                .and_then(|()| archive_report_of_replaced_input(&paths))
            {
                Ok(path) => status_report_path = Some(path),
                Err(error) => write_error = write_error.or(Some(error)),
            }
        }
        Report {
            list,
            results,
            results_path: paths.results,
            status_report_path,
            stop_reason,
            is_recording_incomplete,
            write_error,
        }
    }
}

#[test]
fn a_directory_that_cannot_be_synced_is_no_error() -> io::Result<()> {
    assert!(File::open("/proc")?.sync_all().is_err());
    sync_directory(Path::new("/proc"))
}

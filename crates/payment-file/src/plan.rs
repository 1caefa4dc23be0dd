//! Decides which rows to send. It sends no request and writes no file.

use std::fmt;
use std::fs::{File, Metadata};
use std::io::{self, ErrorKind};
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use serde::Serialize;
use wulan_client::ReferenceStatuses;
use wulan_types::{Micros, ReferenceStatus, Rejection};

use crate::RunError;
use crate::journal::Journal;
use crate::ledger::{Ledger, convert_time};
use crate::list::{ListId, Payment, PaymentList, Row};
use crate::reconciliation::{Reconciliation, Source};
use crate::results::ResultsReader;
use crate::row_result::{Code, RowResult, RowStatus};

/// What the user has confirmed about a file.
#[derive(Debug, Clone, Copy, Default)]
pub struct RerunOptions {
    /// Declares that no unpaid row is an edit of an earlier one. It has no effect unless it is
    /// [`PaymentList::get_id`].
    pub new_list: Option<ListId>,
    /// Declares that no unpaid row was paid before the reference window.
    pub allow_old_file: bool,
}

/// What a run would do with a row.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Action {
    Pay,
    Skip,
    Reject,
}

impl fmt::Display for Action {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.serialize(formatter)
    }
}

/// A payment file and the files beside it.
pub(crate) struct FilePaths {
    pub input: PathBuf,
    pub results: PathBuf,
    pub journal: PathBuf,
    pub status_report: PathBuf,
}

impl FilePaths {
    /// Resolves symbolic links, so that every name of the file has the same results.
    pub fn new(path: &Path) -> Result<Self> {
        let input = (path.canonicalize().ok().filter(|path| path.is_file()))
            .context("it must be a regular file, because its results go beside it")?;
        let [results, journal, status_report] =
            ["results.csv", "journal", "pacs.002.xml"].map(|end| input.with_added_extension(end));
        Ok(Self { input, results, journal, status_report })
    }
}

pub(crate) fn get_modification_time(metadata: &Metadata) -> io::Result<Micros> {
    metadata.modified().map(convert_time)
}

fn describe_row(row: &Row) -> String {
    let (Payment { from, to, amount, .. }, reference) = (&row.payment, row.reference.as_str());
    format!("line {} ({amount} from {from} to {to}, reference {reference:?})", row.line)
}

/// A list that has passed the rerun rule, with what is known about each row. It is a dry run.
pub struct Plan {
    pub(crate) list: PaymentList,
    pub(crate) paths: FilePaths,
    /// The rows whose results are not final are to be sent.
    pub(crate) results: Vec<RowResult>,
    /// Sorted.
    pub(crate) unmatched: Vec<Source>,
    pub(crate) is_new_list: bool,
    pub(crate) earlier_results: Option<File>,
    pub(crate) journal: Option<Journal>,
    statuses: Vec<ReferenceStatus>,
}

impl Plan {
    /// Reconciles `list`, which was read from `path`, with the files beside it and the ledger.
    pub async fn reconcile_list(
        ledger: &impl Ledger,
        path: &Path,
        mut list: PaymentList,
        options: RerunOptions,
    ) -> Result<Self, RunError> {
        let paths = FilePaths::new(path)?;
        let modified_at =
            (paths.input.metadata().and_then(|metadata| get_modification_time(&metadata)))
                .context("cannot read its modification time")?;
        if !list.currency.is_empty() {
            list.currency.check_currency(ledger.read_currency().await?)?;
        }
        let mut journal = Journal::open_file(&paths.journal, ledger.get_cluster_id(), modified_at)
            .with_context(|| format!("cannot use {}", paths.journal.display()))?;
        if let Some(journal) = &mut journal {
            journal.resolve_attempts(ledger).await?;
        }
        let describe_failure = || {
            let path = paths.results.display();
            format!(
                "cannot use the earlier results; restore {path}, or check the rows with `wulan statement` and put only the unpaid ones into a new file"
            )
        };
        let earlier_results = match File::open(&paths.results) {
            Err(error) if error.kind() == ErrorKind::NotFound => None,
            result => Some(result.with_context(describe_failure)?),
        };
        let mut reconciliation =
            Reconciliation::match_records(&mut list, earlier_results.as_ref(), journal.as_ref())
                .with_context(describe_failure)?;
        let ReferenceStatuses { window, statuses } = ledger.read_statuses(&list.rows).await?;
        reconciliation.verify_settlements(ledger, &list, journal.as_ref(), &statuses).await?;
        let Reconciliation { results, unmatched, .. } = reconciliation;
        let is_new_list = options.new_list == Some(list.id) && !unmatched.is_empty();
        let plan = Self {
            list,
            paths,
            results,
            unmatched,
            is_new_list,
            earlier_results,
            journal,
            statuses,
        };
        if !is_new_list {
            plan.check_rerun_rule()?;
        }
        if !options.allow_old_file {
            plan.check_age(modified_at, ledger.get_time(), window)?;
        }
        Ok(plan)
    }

    pub fn get_list(&self) -> &PaymentList {
        &self.list
    }

    /// Lists each row with its action, and the code of a rejection.
    pub fn list_actions(&self) -> impl Iterator<Item = (&Row, Action, Option<Code>)> + Clone {
        self.list.rows.iter().enumerate().map(|(index, row)| {
            match (self.results[index].status, self.statuses[index]) {
                (RowStatus::Rejected, _) => (row, Action::Reject, self.results[index].code),
                (RowStatus::Settled, _) | (_, ReferenceStatus::Settled(_)) => {
                    (row, Action::Skip, None)
                }
                (_, ReferenceStatus::Conflict(_)) => {
                    (row, Action::Reject, Some(Code::Rejection(Rejection::ReferenceConflict)))
                }
                (_, ReferenceStatus::Unused) => (row, Action::Pay, None),
            }
        })
    }

    pub(crate) fn list_unpaid_indexes(&self) -> impl Iterator<Item = usize> {
        (0..self.results.len()).filter(|&index| !self.results[index].is_final())
    }

    /// The rerun rule: an unmatched record and an unpaid row may be the same payment, so together
    /// they stop the run.
    fn check_rerun_rule(&self) -> Result<(), RunError> {
        let (source, row_index) =
            match (self.unmatched.as_slice(), self.list_unpaid_indexes().next()) {
                (&[.., source @ Source::Ledger { row_index }], _)
                | (&[source, ..], Some(row_index)) => (source, row_index),
                _ => return Ok(()),
            };
        let description = format!(
            "{} may or may not be the same payment as {}; earlier payments without a row: {}",
            describe_row(&self.list.rows[row_index]),
            self.describe_record(source)?,
            self.unmatched.len()
        );
        Err(RunError::ListChanged { description, list_id: self.list.id })
    }

    fn describe_record(&self, source: Source) -> Result<String> {
        match (source, &self.earlier_results, &self.journal) {
            (Source::Results { line }, Some(file), _) => {
                let mut reader = ResultsReader::new(file, &self.list)?;
                while reader.read_record()?.is_some() && reader.row.line < line {}
                Some(reader.describe_record() + ", which has left the file or changed")
            }
            (Source::Journal { index }, _, Some(journal)) => {
                journal.list_settlements().nth(index).map(|(attempt, _)| attempt.describe_settlement())
            }
            (Source::Ledger { row_index }, ..) => self.results[row_index].position.map(|position| {
                format!(
                    "the one that a different list settled under this batch id at height {}, index {} (a new payment needs a new batch id)",
                    position.height, position.index
                )
            }),
            _ => None,
        }
        .with_context(|| format!("no record exists at {source:?}"))
    }

    /// The ledger protects an unpaid row only if no run can have sent it before the `window`.
    fn check_age(&self, modified_at: Micros, now: Micros, window: Duration) -> Result<()> {
        for index in self.list_unpaid_indexes() {
            let sent_at =
                self.results[index].pending.map_or(now, |pending| pending.first_created_at);
            let age = Duration::from_micros(now.saturating_sub(modified_at.min(sent_at)));
            ensure!(
                age < window,
                "line {} was written or first sent {:.1} days ago, and the ledger keeps a reference for {:.1} days, so rows that were paid then would be paid again; check them with `wulan statement` or `wulan find-payment`, then pass --allow-old-file",
                self.list.rows[index].line,
                age.as_secs_f64() / 86_400.0,
                window.as_secs_f64() / 86_400.0
            );
        }
        Ok(())
    }
}

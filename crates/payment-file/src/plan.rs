//! Decides which rows to send. It sends no request and writes no file.

use std::collections::HashSet;
use std::fmt;
use std::fs::{File, Metadata};
use std::io::{self, ErrorKind};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, anyhow, bail, ensure};
use serde::Serialize;
use wulan_client::ReferenceStatuses;
use wulan_types::{DAY, Micros, RecordedRejection, ReferenceStatus, SECOND};

use crate::RunError;
use crate::deadlines::Deadlines;
use crate::journal::Journal;
use crate::leading_zeros::find_padded_settlement;
use crate::ledger::{Ledger, convert_time};
use crate::list::{ListId, Payment, PaymentList, Row, truncate_digest};
use crate::reconciliation::{Reconciliation, Source};
use crate::results::ResultsReader;
use crate::row_result::{Code, RowResult, RowStatus, UNKNOWN_TIME};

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

/// Returns the time of the credit if `row` is a return that may have settled before the window.
fn find_late_credit_time(row: &Row, deadlines: &Deadlines, now: Micros) -> Option<Micros> {
    let credited_at = row.credit_return.as_ref()?.header.ledger_time;
    deadlines.may_have_expired(now.saturating_sub(credited_at)).then_some(credited_at)
}

/// Returns the list as release 0.2.0 read it if a row has settled that only that reading has, and
/// otherwise `list`. A derived reference may belong to different lines in the two readings.
async fn select_paid_list(
    ledger: &impl Ledger,
    mut list: PaymentList,
) -> Result<PaymentList, RunError> {
    let Some(old_list) = list.version_2_list.take() else { return Ok(list) };
    let old_only_rows =
        Vec::from_iter(old_list.rows.iter().filter(|row| !list.contains_row(row)).cloned());
    let statuses = ledger.read_statuses(&old_only_rows).await?.statuses;
    let Some(paid_index) =
        statuses.iter().position(|status| matches!(status, ReferenceStatus::Settled(_)))
    else {
        return Ok(list);
    };
    let get_transfer = |Row { payment, .. }: &Row| (payment.from, payment.to, payment.amount);
    let differing_index = (0..list.rows.len().max(old_list.rows.len())).find(|&index| {
        list.rows.get(index).map(get_transfer) != old_list.rows.get(index).map(get_transfer)
    });
    match differing_index.map(|index| list.rows.get(index).unwrap_or_else(|| &old_list.rows[index]))
    {
        None => Ok(*old_list),
        Some(row) => Err(anyhow!(
            "release 0.2.0 paid {} with its quotation marks as text, and line {} cannot be read so; check the rows with `wulan statement`, and put only the unpaid ones into a new file",
            describe_row(&old_only_rows[paid_index]),
            row.line
        ))?,
    }
}

/// Returns the status of each row, and for a message the recorded rejections, by row index.
async fn read_table(
    ledger: &impl Ledger,
    list: &PaymentList,
) -> Result<(ReferenceStatuses, Vec<(usize, RecordedRejection)>), RunError> {
    if list.message.is_none() {
        return Ok((ledger.read_statuses(&list.rows).await?, Vec::new()));
    }
    let ReferenceStatuses { window, statuses } =
        ledger.read_transaction_statuses(&list.rows, 0).await?;
    let rejections = (statuses.iter().enumerate())
        .filter_map(|(index, status)| Some((index, status.rejection?)))
        .collect();
    let statuses = statuses.iter().map(|status| status.settlement).collect();
    Ok((ReferenceStatuses { window, statuses }, rejections))
}

/// A list that has passed the rerun rule, with what is known about each row. It is a dry run.
pub struct Plan {
    pub(crate) list: PaymentList,
    pub(crate) paths: FilePaths,
    /// One for each row.
    pub(crate) results: Vec<RowResult>,
    /// Sorted.
    pub(crate) unmatched: Vec<Source>,
    /// See [`Reconciliation::list_unassigned_lines`].
    pub(crate) unassigned_lines: Vec<u64>,
    pub(crate) is_new_list: bool,
    pub(crate) earlier_results: Option<File>,
    pub(crate) journal: Option<Journal>,
    pub(crate) deadlines: Deadlines,
    /// The table's status of each row. The plan has compared each settlement with its row.
    pub(crate) statuses: Vec<ReferenceStatus>,
    /// The rows whose final status is proven, and has a record in the ledger for as long as their
    /// message can be delivered.
    pub(crate) covered_indexes: HashSet<usize>,
}

impl Plan {
    /// Reconciles `list`, which was read from `path`, with the files beside it and the ledger.
    pub async fn reconcile_list(
        ledger: &impl Ledger,
        path: &Path,
        list: PaymentList,
        options: RerunOptions,
    ) -> Result<Self, RunError> {
        let paths = FilePaths::new(path)?;
        let modified_at =
            (paths.input.metadata().and_then(|metadata| get_modification_time(&metadata)))
                .context("cannot read its modification time")?;
        if !list.currency.is_empty() {
            list.currency.check_currency(ledger.read_currency().await?)?;
        }
        let mut list = select_paid_list(ledger, list).await?;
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
        let mut reconciliation = Reconciliation::match_records(
            &mut list,
            earlier_results.as_ref(),
            journal.as_ref(),
            modified_at,
        )
        .with_context(describe_failure)?;
        let queried_at = ledger.get_time();
        let (ReferenceStatuses { window, statuses }, rejections) =
            read_table(ledger, &list).await?;
        let mut deadlines =
            Deadlines::new(window, ledger.get_parameters(), queried_at, options.allow_old_file);
        let delivered_at = (list.message.as_ref())
            .map(|message| deadlines.compute_earliest_delivery(message.created_at));
        let written_at = match delivered_at {
            Some(time) => modified_at.min(deadlines.date_message(time)),
            None => modified_at.saturating_sub(deadlines.get_modification_tolerance()),
        };
        reconciliation
            .verify_settlements(ledger, &list, journal.as_ref(), &statuses, &deadlines, written_at)
            .await?;
        let unassigned_lines = reconciliation.list_unassigned_lines();
        let Reconciliation { results, unmatched, unreported_payments, .. } = reconciliation;
        let is_new_list = options.new_list == Some(list.id) && !unmatched.is_empty();
        let mut plan = Self {
            list,
            paths,
            results,
            unmatched,
            unassigned_lines,
            is_new_list,
            earlier_results,
            journal,
            deadlines,
            statuses,
            covered_indexes: HashSet::new(),
        };
        if is_new_list {
            plan.check_unreported_payments(&unreported_payments)?;
        }
        if options.new_list != Some(plan.list.id) {
            // One id overrides both checks, so the message names what each has found.
            let findings =
                [plan.find_unmatched_record()?, plan.find_padded_reference(ledger).await?];
            let description = Vec::from_iter(findings.into_iter().flatten()).join("; and ");
            if !description.is_empty() {
                return Err(RunError::ListChanged { description, list_id: plan.list.id });
            }
        }
        if let Some(delivered_at) = delivered_at {
            plan.check_earliest_delivery("CreDtTm", deadlines.get_clock_tolerance(), delivered_at)?;
        } else if plan.list_unpaid_indexes().next().is_some() {
            let tolerance_us = deadlines.get_modification_tolerance();
            plan.check_earliest_delivery("its modification time", tolerance_us, written_at)?;
        }
        plan.check_age(written_at, ledger.get_time())?;
        plan.discard_outdated_confirmations(ledger.get_time());
        // Only now is it certain that no such row was paid before the window.
        for (index, rejection) in rejections {
            plan.apply_rejection(ledger, index, rejection)?;
        }
        Ok(plan)
    }

    /// A record that is older than a return's credit expires while the return can still settle, so
    /// the rejection that it confirmed does not replace the search for a late return.
    fn discard_outdated_confirmations(&mut self, now: Micros) {
        let window_us = self.deadlines.get_window(None);
        for (row, result) in self.list.rows.iter().zip(&mut self.results) {
            if let Some(credited_at) = find_late_credit_time(row, &self.deadlines, now)
                && (1..credited_at.saturating_add(window_us)).contains(&result.record_expires_at)
            {
                result.covered_message_time = 0;
            }
        }
    }

    /// Gives a row the result that its request would get from the `record`.
    fn apply_rejection(
        &mut self,
        ledger: &impl Ledger,
        index: usize,
        record: RecordedRejection,
    ) -> Result<()> {
        let (result, now) = (&mut self.results[index], ledger.get_time());
        // An earlier request of the row could settle if it outlasted the record.
        let last_request_expiry = result.pending.map_or(now, |pending| {
            *ledger.get_parameters().get_validity_window(pending.last_created_at.min(now)).end()
        });
        let is_unused = self.statuses[index] == ReferenceStatus::Unused;
        let row @ Row { line, reference, .. } = &self.list.rows[index];
        // Once the record of the row's conflict had expired, another path may have paid the row.
        let is_own_conflict = result.is_reference_conflict()
            && self.deadlines.is_recorded_by(record, result.record_expires_at);
        ensure!(
            !(is_unused && record.reason.implies_settlement())
                || result.get_settlement_position().is_some()
                || is_own_conflict,
            "line {line}: a payment settled under reference {reference} before the reference window, and may or may not be this transaction; check it with `wulan find-payment`, and remove the transaction or give it a new reference"
        );
        if record.expires_at <= now.max(last_request_expiry) {
            return Ok(());
        }
        // No record applies to a late return, which may have settled before the window.
        let may_be_late = find_late_credit_time(row, &self.deadlines, now).is_some();
        if may_be_late && result.covered_message_time == 0 {
            return Ok(());
        }
        if result.needs_request() && is_unused {
            *result = RowResult::from_rejection(record.reason);
        }
        if result.is_protected_by(record.reason) && self.deadlines.outlasts_message(record) {
            result.position.get_or_insert(record.position);
            self.cover_result(index, Some(record));
        }
        Ok(())
    }

    /// Marks the final status of a row as proven for every delivery of its message.
    pub(crate) fn cover_result(&mut self, index: usize, record: Option<RecordedRejection>) {
        self.covered_indexes.insert(index);
        if self.results[index].is_ledger_rejection() {
            self.results[index].covered_message_time = self.get_message_key().unwrap_or(0);
            self.results[index].record_expires_at = record.map_or(0, |record| record.expires_at);
        }
    }

    /// Returns the nonzero value that identifies a message in the results, under any window.
    fn get_message_key(&self) -> Option<u64> {
        let message = self.list.message.as_ref()?;
        Some(message.created_at.unwrap_or_else(|| truncate_digest(message.digest)).max(1))
    }

    /// Returns whether the row has a rejection that is not known to be that of this message.
    pub(crate) fn has_foreign_rejection(&self, index: usize) -> bool {
        let (result, deadlines) = (&self.results[index], &self.deadlines);
        result.is_ledger_rejection()
            && self.get_message_key().is_some_and(|key| key != result.covered_message_time)
            && !result.request_id.is_some_and(|id| deadlines.is_in_message_window(id.created_at))
    }

    /// Lists the transactions of a message with a final status that the ledger would not give to
    /// each later delivery. A return needs no record once settled: its reference outlasts its window.
    /// The rejections at the sorted `sent_indexes` are omitted, as their own requests record them.
    pub(crate) fn list_unrecorded_indexes(
        &self,
        sent_indexes: &[usize],
    ) -> impl Iterator<Item = usize> {
        (0..self.results.len()).filter(|&index| {
            let result = &self.results[index];
            let needs_record = match result.status {
                RowStatus::Settled => {
                    self.list.rows[index].credit_return.is_none()
                        && (self.deadlines)
                            .outlasts_reference(result.request_id.map(|id| id.created_at))
                }
                _ => result.is_ledger_rejection() && sent_indexes.binary_search(&index).is_err(),
            };
            self.list.message.is_some() && needs_record && !self.covered_indexes.contains(&index)
        })
    }

    pub fn get_list(&self) -> &PaymentList {
        &self.list
    }

    /// Lists each row with its action, and the code of a rejection.
    pub fn list_actions(&self) -> impl Iterator<Item = (&Row, Action, Option<Code>)> + Clone {
        let rows = self.list.rows.iter().zip(&self.results).enumerate();
        rows.map(|(index, (row, result))| match result.status {
            _ if self.needs_return_search(index) => (row, Action::Skip, None),
            RowStatus::Rejected => (row, Action::Reject, result.code),
            _ if result.needs_request() => (row, Action::Pay, None),
            _ => (row, Action::Skip, None),
        })
    }

    /// Counts the skipped rows that are not known to have settled.
    pub fn count_unknown_rows(&self) -> usize {
        let is_unknown = |&(index, result): &(usize, &RowResult)| {
            (!result.is_final() && !result.needs_request()) || self.needs_return_search(index)
        };
        self.results.iter().enumerate().filter(is_unknown).count()
    }

    /// Returns whether a real run would search for an earlier settlement before it rejects the row.
    fn needs_return_search(&self, index: usize) -> bool {
        let (row, result) = (&self.list.rows[index], &self.results[index]);
        result.is_ledger_rejection()
            && result.covered_message_time == 0
            && find_late_credit_time(row, &self.deadlines, self.deadlines.queried_at).is_some()
    }

    pub(crate) fn list_unpaid_indexes(&self) -> impl Iterator<Item = usize> {
        (0..self.results.len()).filter(|&index| self.results[index].needs_request())
    }

    /// A user who declares a new list goes by the results, so the declaration does not cover the
    /// payments that they did not show as settled.
    fn check_unreported_payments(&self, payments: &[(Source, Payment)]) -> Result<()> {
        let identities: HashSet<_> = (payments.iter())
            .filter(|(source, _)| self.unmatched.binary_search(source).is_ok())
            .map(|(_, payment)| payment.get_identity())
            .collect();
        let lines: Vec<_> = (self.list_unpaid_indexes().map(|index| &self.list.rows[index]))
            .filter(|row| identities.contains(&row.payment.get_identity()))
            .map(|row| row.line.to_string())
            .collect();
        ensure!(
            lines.is_empty(),
            "the journal shows that release 0.1.0 made the payments of these lines, although its results do not list them as settled: {}; delete these rows, and put one into a file with another name only if a further payment is due",
            lines.join(", ")
        );
        Ok(())
    }

    /// The rerun rule: an unmatched record and an unpaid row may be the same payment, so together
    /// they stop the run.
    fn find_unmatched_record(&self) -> Result<Option<String>> {
        let (source, row_index) =
            match (self.unmatched.as_slice(), self.list_unpaid_indexes().next()) {
                (&[.., source @ Source::Ledger { row_index }], _)
                | (&[source, ..], Some(row_index)) => (source, row_index),
                _ => return Ok(None),
            };
        let description = format!(
            "{}; earlier payments without a row: {}",
            self.describe_record(source)?,
            self.unmatched.len()
        );
        Ok(Some(self.describe_ambiguity(row_index, &description)))
    }

    /// Extends the rerun rule to a CSV without its results.
    async fn find_padded_reference(
        &self,
        ledger: &impl Ledger,
    ) -> Result<Option<String>, RunError> {
        let indexes = self.list_unpaid_indexes().filter(|_| self.list.message.is_none()).collect();
        let settlement = find_padded_settlement(ledger, &self.list, indexes).await?;
        Ok(settlement.map(|(row_index, payment)| self.describe_ambiguity(row_index, &payment)))
    }

    fn describe_ambiguity(&self, row_index: usize, earlier_payment: &str) -> String {
        let row = describe_row(&self.list.rows[row_index]);
        format!("{row} may or may not be the same payment as {earlier_payment}")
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

    /// No option overrides this: a later run relies on `earliest_delivery` for the file's age.
    fn check_earliest_delivery(
        &self,
        time_name: &str,
        tolerance_us: Micros,
        earliest_delivery: Micros,
    ) -> Result<()> {
        let delay_us = earliest_delivery.saturating_sub(self.deadlines.queried_at);
        ensure!(
            delay_us == 0,
            "{time_name} is more than {} s ahead of this machine's clock, so a later delivery could pay again after the reference window; check both clocks, or run the command again in {} s",
            tolerance_us / SECOND,
            delay_us.div_ceil(SECOND)
        );
        Ok(())
    }

    /// The ledger protects an unpaid row only if no run can have sent it before the window.
    fn check_age(&self, written_at: Micros, now: Micros) -> Result<()> {
        let is_file_too_old = self.deadlines.is_file_too_old(now.saturating_sub(written_at));
        let format_days =
            |duration_us: Micros| format!("{:.1} days", duration_us as f64 / DAY as f64);
        let format_age = |time| format_days(now.saturating_sub(time));
        // Another delivery may have paid such a rejection, and only the table would show that.
        let is_undecided = |&index: &usize| {
            let result = &self.results[index];
            // Release 0.3.0 neither recorded nor confirmed its rejections.
            let is_unconfirmed = result.is_ledger_rejection()
                && result.covered_message_time == 0
                && self.list.message.is_some();
            result.needs_request() || self.has_foreign_rejection(index) || is_unconfirmed
        };
        for index in (0..self.results.len()).filter(is_undecided) {
            let pending = self.results[index].pending;
            let is_late = now >= self.deadlines.compute_deadline(pending);
            let cause = match pending.filter(|_| is_late).map(|pending| pending.first_created_at) {
                Some(UNKNOWN_TIME) => "may have been sent by release 0.2.0 at any time".into(),
                Some(sent_at) => format!("was first sent {} ago", format_age(sent_at)),
                None if is_file_too_old
                    && written_at == UNKNOWN_TIME
                    && self.list.message.is_some() =>
                {
                    "has an unknown age, because CreDtTm is missing or in the year 9999".into()
                }
                None if is_file_too_old && self.list.message.is_some() => {
                    format!("may have been delivered {} ago", format_age(written_at))
                }
                None if is_file_too_old => {
                    format!("may have been written {} ago", format_age(written_at))
                }
                None => continue,
            };
            bail!(
                "line {} {cause}, and the ledger is sure to keep a reference only for {}, so rows that were paid then could be paid again; check them with `wulan statement` or `wulan find-payment`, then pass --allow-old-file",
                self.list.rows[index].line,
                format_days(self.deadlines.get_window(pending))
            );
        }
        Ok(())
    }
}

//! `transfer --file`: pays a CSV whose rows each carry a reference, so that no rerun pays one twice.
//! See `journal/payment-files.md`.

mod amount;
mod batch;
mod journal;
mod payer;
mod plan;
mod report;
mod results;
mod sheet;
mod table;
#[cfg(test)]
mod tests;

use std::collections::HashMap;
use std::io::Read;
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use clap::Args;
use indicatif::{ProgressBar, ProgressFinish, ProgressStyle};
use wulan_client::{Client, ClientError, ReferenceStatuses};
use wulan_types::{Genesis, Reference, ReferenceStatus};

use self::amount::AmountFormat;
use self::batch::BatchId;
use self::journal::Journal;
use self::payer::{Payer, StopReason};
use self::results::{PreviousResults, RowResult, write_results};
use self::table::{RowParser, Table};
use crate::output::{Exit, Printer};
use crate::terminal::TerminalArguments;

const MAX_FILE_BYTES: u64 = 512 * 1024 * 1024;
/// The threads that sign requests and verify receipts.
const WORKER_COUNT: usize = 4;

#[derive(Args)]
#[command(next_help_heading = "Many payments")]
pub struct FileArguments {
    /// Pay a CSV with the columns from, to, amount, reference and optionally remittance. A rerun
    /// pays no row twice. Results go to FILE.results.csv
    #[arg(long, value_name = "FILE", conflicts_with_all = ["from", "to", "amount", "remittance", "reference", "receipt"])]
    pub file: Option<PathBuf>,
    /// A unique name for a file that has no reference column, such as wages-2027-01
    #[arg(long, value_name = "TEXT", conflicts_with = "from")]
    batch_id: Option<BatchId>,
    /// How the file writes 123456 minor units, such as 1,234.56 or 1.234,56 [default: digits only]
    #[arg(long, value_name = "EXAMPLE", conflicts_with = "from")]
    amount_format: Option<AmountFormat>,
    /// Pay nothing unless the file has this many rows
    #[arg(long, value_name = "COUNT", conflicts_with = "from")]
    expected_count: Option<usize>,
    /// Pay nothing unless the amounts have this sum, written in the file's format
    #[arg(long, value_name = "AMOUNT", conflicts_with = "from")]
    expected_total: Option<String>,
    /// Pay every row whatever this column says, such as currency, status or value date; repeatable
    #[arg(long, value_name = "NAME", conflicts_with = "from")]
    ignore_column: Vec<String>,
    /// Pay a file that is older than the reference window, after checking that it is unpaid
    #[arg(long, conflicts_with = "from")]
    allow_old_file: bool,
    /// Print which rows a real run would pay, skip or reject, and send no request
    #[arg(long, conflicts_with = "from")]
    dry_run: bool,
}

impl FileArguments {
    fn read_table(&self, path: &Path, bank_count: usize) -> Result<Table> {
        let mut bytes = Vec::new();
        std::fs::File::open(path)?.take(MAX_FILE_BYTES + 1).read_to_end(&mut bytes)?;
        ensure!(
            bytes.len() as u64 <= MAX_FILE_BYTES,
            "it exceeds {MAX_FILE_BYTES} bytes; split it"
        );
        let parser = RowParser {
            amount_format: self.amount_format.unwrap_or_default(),
            bank_count,
            batch_id: self.batch_id.clone(),
            ignored_columns: self.ignore_column.clone(),
        };
        let table = parser.parse_table(&bytes)?;
        let row_count = table.rows.len();
        if let Some(expected) = self.expected_count {
            ensure!(
                row_count == expected,
                "it has {row_count} rows, --expected-count is {expected}"
            );
        }
        if let Some(text) = &self.expected_total {
            let expected = parser.amount_format.parse_amount(text).context("--expected-total")?;
            let total: u128 = table.rows.iter().map(|row| u128::from(row.payment.amount)).sum();
            ensure!(
                total == u128::from(expected),
                "its total is {total} minor units, --expected-total is {expected}"
            );
        }
        Ok(table)
    }
}

pub fn run_file_transfer(
    path: &Path,
    arguments: &FileArguments,
    terminal_arguments: &TerminalArguments,
    printer: Printer,
) -> Result<Exit> {
    let genesis = terminal_arguments.genesis.read_genesis()?;
    let describe_failure = || format!("cannot pay {}", path.display());
    let table = arguments.read_table(path, genesis.members.len()).with_context(describe_failure)?;
    if !table.unsent_columns.is_empty() {
        printer.print_note(&format!("columns that are not sent: {:?}", table.unsent_columns));
    }
    let client = terminal_arguments.create_terminal(Some(table.get_bank()))?.client;
    let real_path = path.canonicalize().ok().filter(|path| path.is_file());
    let real_path =
        real_path.context("--file must be a regular file, because its results go beside it")?;
    let results = vec![RowResult::default(); table.rows.len()];
    let mut run = Run { client, path: real_path, table, results, printer };
    let mut builder = tokio::runtime::Builder::new_multi_thread();
    builder.worker_threads(WORKER_COUNT).enable_all().build()?.block_on(async {
        match run.mark_paid_rows(arguments, &genesis).await {
            Ok(statuses) if arguments.dry_run => {
                let get_status = |reference: &Reference| statuses[reference];
                Ok(report::print_plan(&run.table.rows, &run.results, get_status, printer))
            }
            Ok(_) => run.pay_rows().await,
            Err(error) => match error.downcast::<ClientError>() {
                Ok(error) => Ok(report::print_query_failure(error, printer)),
                Err(error) => Err(error.context(describe_failure())),
            },
        }
    })
}

struct Run {
    client: Client,
    path: PathBuf,
    table: Table,
    /// One for each row.
    results: Vec<RowResult>,
    printer: Printer,
}

impl Run {
    fn get_results_path(&self) -> PathBuf {
        self.path.with_added_extension("results.csv")
    }

    /// Does all that a dry run shares with a real one. Returns the table's status of each reference.
    async fn mark_paid_rows(
        &mut self,
        arguments: &FileArguments,
        genesis: &Genesis,
    ) -> Result<HashMap<Reference, ReferenceStatus>> {
        let results_path = self.get_results_path();
        let journal_path = self.path.with_added_extension("journal");
        let describe_journal = || format!("cannot use {}", journal_path.display());
        let previous = PreviousResults::read_file(&results_path).with_context(|| {
            format!(
                "cannot read the previous results; restore {} or move it away",
                results_path.display()
            )
        })?;
        let mut journal = Journal::open_file(&journal_path, genesis.compute_cluster_id())
            .with_context(describe_journal)?;
        ensure!(
            journal.is_some() || !previous.lacks_references,
            "{} shows a run of release 0.1.0, but {} is missing; restore it, or remove the results to pay every row anew",
            results_path.display(),
            journal_path.display()
        );
        let (rows, results) = (&mut self.table.rows, &mut self.results);
        if let Some(journal) = &mut journal {
            journal.resolve_attempts(&self.client).await?;
            journal.mark_paid_rows(rows, results).with_context(describe_journal)?;
        }
        let ReferenceStatuses { window, statuses } =
            plan::mark_paid_rows(&self.client, rows, &previous, results).await?;
        let unpaid_rows = (rows.iter().zip(results.iter().zip(&statuses)))
            .filter(|(_, (result, status))| {
                result.is_unsent() && **status == ReferenceStatus::Unused
            })
            .map(|(row, _)| row);
        if let Some(batch_id) = &arguments.batch_id {
            batch_id.check_edits(rows, unpaid_rows.clone(), &previous)?;
        }
        if unpaid_rows.count() > 0 && !arguments.allow_old_file {
            check_age(&self.path, window)?;
        }
        if let Some(journal) = journal.as_mut().filter(|_| !arguments.dry_run) {
            journal.write_records().with_context(describe_journal)?;
        }
        let statuses = rows.iter().map(|row| row.reference.clone()).zip(statuses).collect();
        plan::compare_unsent_cells(rows, results);
        Ok(statuses)
    }

    /// Fails only if it has sent nothing.
    async fn pay_rows(&mut self) -> Result<Exit> {
        let style =
            ProgressStyle::with_template("Paying {wide_bar} {human_pos}/{human_len} {eta}")?;
        let progress = ProgressBar::new(0).with_style(style).with_finish(ProgressFinish::AndClear);
        let mut payer = Payer::new(&self.client, &mut self.results, progress)?;
        let (result, stop_reason) = (payer.pay_rows(&self.table.rows).await, payer.stop_reason);
        drop(payer);
        if let Err(error) = result {
            self.printer.print_note(&format!("error: {error:#}"));
        }
        if stop_reason != Some(StopReason::Signal) {
            plan::identify_repeats(&self.client, &self.table.rows, &mut self.results).await;
            plan::compare_unsent_cells(&mut self.table.rows, &mut self.results);
        }
        let results_path = self.get_results_path();
        if let Err(error) = write_results(&results_path, &self.table, &self.results) {
            self.printer.print_note(&format!(
                "warning: cannot write {}: {error:#}; a rerun writes it again",
                results_path.display()
            ));
        }
        Ok(report::print_summary(&self.results, &results_path, stop_reason, self.printer))
    }
}

/// A file that was written within the window cannot have been paid before the window.
fn check_age(path: &Path, window: Duration) -> Result<()> {
    let age = path.metadata()?.modified()?.elapsed().unwrap_or_default();
    ensure!(
        age < window,
        "it was last modified {:.1} days ago, and the ledger keeps a reference for {:.1} days, so rows that were paid then would be paid again; check them with `wulan statement` or `wulan find-payment`, then pass --allow-old-file",
        age.as_secs_f64() / 86_400.0,
        window.as_secs_f64() / 86_400.0
    );
    Ok(())
}

//! `transfer --file`: pays a CSV so that a rerun pays no row twice. See `journal/payment-files.md`.

mod amount;
mod journal;
mod matching;
mod payer;
mod results;
mod table;
#[cfg(test)]
mod tests;

use std::collections::VecDeque;
use std::io::Read;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, bail, ensure};
use clap::Args;
use indicatif::{ProgressBar, ProgressFinish, ProgressStyle};

use self::amount::AmountFormat;
use self::journal::Journal;
use self::matching::{Matching, match_rows};
use self::payer::{Payer, StopReason};
use self::results::{RowCounts, collect_results, write_results};
use self::table::{RowParser, Table};
use crate::output::{Exit, Printer, format_table};
use crate::terminal::TerminalArguments;

const MAX_FILE_BYTES: u64 = 512 * 1024 * 1024;
/// How often one run signs a row whose requests provably expire without executing.
const MAX_ROUNDS: usize = 3;

#[derive(Args)]
#[command(next_help_heading = "Many payments")]
pub struct FileArguments {
    /// Pay a CSV with the columns from, to, amount and optionally remittance. A rerun continues
    /// from FILE.journal, and pays no row twice. Results go to FILE.results.csv
    #[arg(long, value_name = "FILE", conflicts_with_all = ["from", "to", "amount", "remittance", "receipt"])]
    pub file: Option<PathBuf>,
    /// How the file writes 123456 minor units, such as 1,234.56 or 1.234,56 [default: digits only]
    #[arg(long, value_name = "EXAMPLE", conflicts_with = "from")]
    amount_format: Option<AmountFormat>,
    /// Try again the rows that an earlier run reported as rejected
    #[arg(long, conflicts_with = "from")]
    retry_rejected: bool,
    /// Print the file's payments as they are read, and send nothing
    #[arg(long, conflicts_with = "from")]
    dry_run: bool,
}

pub fn run_file_transfer(
    path: &Path,
    arguments: &FileArguments,
    terminal_arguments: &TerminalArguments,
    printer: Printer,
) -> Result<Exit> {
    let genesis = terminal_arguments.genesis.read_genesis()?;
    let parser = RowParser {
        amount_format: arguments.amount_format.unwrap_or_default(),
        bank_count: genesis.members.len(),
    };
    let table =
        read_table(path, &parser).with_context(|| format!("cannot pay {}", path.display()))?;
    if !table.ignored_columns.is_empty() {
        printer.print_note(&format!("columns that are not sent: {:?}", table.ignored_columns));
    }
    if arguments.dry_run {
        print_payments(&table, printer);
        return Ok(Exit::Success);
    }
    let terminal = terminal_arguments.create_terminal(Some(table.rows[0].payment.from.bank))?;
    // Every name of the file must lead to the same journal.
    let path = path.canonicalize().ok().filter(|path| path.is_file());
    let path = path.context("--file must be a regular file, because its journal lies beside it")?;
    let (journal_path, results_path) =
        (path.with_added_extension("journal"), path.with_added_extension("results.csv"));
    ensure!(
        journal_path.exists() || !results_path.exists(),
        "{} shows an earlier run, but {} is missing; restore it, or remove the results to pay every row anew",
        results_path.display(),
        journal_path.display()
    );
    let (journal, attempts) = Journal::open_file(&journal_path, genesis.compute_cluster_id())
        .with_context(|| format!("cannot use {}", journal_path.display()))?;
    let run = Run { table, results_path, retries_rejected: arguments.retry_rejected, printer };
    // This thread signs and syncs while the workers send requests and verify receipts.
    let runtime =
        tokio::runtime::Builder::new_multi_thread().worker_threads(2).enable_all().build()?;
    runtime.block_on(async {
        let style = ProgressStyle::with_template("{msg} {wide_bar} {human_pos}/{human_len} {eta}")?;
        let progress = ProgressBar::new(0).with_style(style).with_finish(ProgressFinish::AndClear);
        let payer = Payer::new(terminal.client, journal, attempts, progress.clone())?;
        run.pay_table(payer, &progress).await
    })
}

fn read_table(path: &Path, parser: &RowParser) -> Result<Table> {
    let mut bytes = Vec::new();
    std::fs::File::open(path)?.take(MAX_FILE_BYTES + 1).read_to_end(&mut bytes)?;
    ensure!(bytes.len() as u64 <= MAX_FILE_BYTES, "it exceeds {MAX_FILE_BYTES} bytes; split it");
    parser.parse_table(&bytes)
}

fn print_payments(table: &Table, printer: Printer) {
    let payments: Vec<_> = table.rows.iter().map(|row| &row.payment).collect();
    let total: u128 = payments.iter().map(|payment| u128::from(payment.amount)).sum();
    let rows = payments.iter().map(|payment| {
        let remittance = payment.remittance.escape_debug().to_string();
        [payment.from.to_string(), payment.to.to_string(), payment.amount.to_string(), remittance]
    });
    let text = format!(
        "{}\n{} payments of {total} minor units in total. Nothing was sent.",
        format_table(["From", "To", "Minor units", "Remittance"], rows),
        payments.len()
    );
    let value = serde_json::json!({"payments": payments, "total": total.to_string()});
    printer.print_result(&value, &text);
}

struct Run {
    table: Table,
    results_path: PathBuf,
    retries_rejected: bool,
    printer: Printer,
}

impl Run {
    /// Fails only if it has signed nothing.
    async fn pay_table(&self, mut payer: Payer, progress: &ProgressBar) -> Result<Exit> {
        let rows = &self.table.rows;
        let earlier_count = payer.attempts.len();
        // No row is signed while an earlier request is unresolved, whichever row it was for.
        let orphans = match_rows(rows, &payer.attempts, false).orphans;
        let mut result = payer.resolve_attempts(&orphans).await;
        if result.is_ok() && payer.stop_reason.is_none() {
            let matching = match_rows(rows, &payer.attempts, self.retries_rejected);
            if let Err(error) = matching.check_edits(rows, &payer.attempts) {
                progress.finish_and_clear();
                bail!(error);
            }
            result = self.pay_rows(&mut payer, matching).await;
        }
        progress.finish_and_clear();
        if let Err(error) = result {
            self.printer.print_note(&format!("error: {error:#}"));
        }
        Ok(self.report_results(&payer, earlier_count))
    }

    async fn pay_rows(&self, payer: &mut Payer, matching: Matching) -> Result<()> {
        let mut unpaid: VecDeque<_> = (self.table.rows.iter().zip(matching.row_attempts))
            .filter_map(|(row, attempt)| attempt.is_none().then_some(&row.payment))
            .collect();
        for _ in 0..MAX_ROUNDS {
            let first_index = payer.attempts.len();
            payer.submit_payments(unpaid.clone()).await?;
            let mut attempts = payer.attempts[first_index..].iter();
            unpaid.retain(|_| attempts.next().is_some_and(|attempt| attempt.has_never_executed()));
            if unpaid.is_empty() || payer.stop_reason.is_some() {
                return Ok(());
            }
        }
        bail!("requests expired {MAX_ROUNDS} times without executing; check this machine's clock")
    }

    fn report_results(&self, payer: &Payer, earlier_count: usize) -> Exit {
        let matching = match_rows(&self.table.rows, &payer.attempts, false);
        let results = collect_results(payer, &matching, earlier_count);
        let results_path = self.results_path.display();
        if let Err(error) = write_results(&self.results_path, &self.table, &results) {
            self.printer.print_note(&format!(
                "warning: cannot write {results_path}: {error:#}; a rerun writes it again"
            ));
        }
        let counts = RowCounts::from_results(&results);
        let (status, exit) = counts.get_status();
        let RowCounts { settled, settled_earlier, rejected, refused, unknown, not_sent } = counts;
        let mut text = format!(
            "{} rows: {settled} settled ({settled_earlier} by an earlier run), {rejected} rejected, {refused} refused, {unknown} unknown, {not_sent} not sent\nResults: {results_path}\n",
            results.len()
        );
        let removed_count = matching.orphans.len();
        if removed_count > 0 {
            text +=
                &format!("{removed_count} payments of earlier runs are no longer in the file.\n");
        }
        text += &match payer.stop_reason {
            Some(StopReason::Refused(reason)) => format!("Stopped: {reason}.\n"),
            Some(StopReason::Timeout) => "Stopped: no receipt arrived before the timeout.\n".into(),
            Some(StopReason::Signal) => "Stopped by a signal.\n".into(),
            None => String::new(),
        };
        text += match exit {
            Exit::Success => "",
            Exit::Rejected => {
                "Rejected rows had no effect. Correct them, or pass --retry-rejected."
            }
            _ => "A refused or unknown row may be paid. Run the same command again to continue.",
        };
        let value = serde_json::json!({
            "status": status,
            "rows": counts,
            "removed_payments": removed_count,
            "results_file": results_path.to_string(),
        });
        self.printer.print_result(&value, &text);
        exit
    }
}

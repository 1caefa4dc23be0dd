//! `transfer --file`: the command line of [`wulan_payment_file`].

mod report;

use std::fs::File;
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use clap::Args;
use indicatif::{ProgressBar, ProgressFinish, ProgressStyle};
use wulan_node::TerminationSignals;
use wulan_payment_file::iso20022::{AccountMap, archive_stale_report, read_message};
use wulan_payment_file::{
    AmountFormat, BatchId, ClusterLedger, CsvOptions, ListId, ListOptions, PaymentList, Plan,
    Progress, RerunOptions, Run, RunError, read_csv,
};

use crate::output::{Exit, Printer};
use crate::terminal::{Terminal, TerminalArguments};

/// The threads that send requests and verify receipts.
const WORKER_COUNT: usize = 4;
const SHUTDOWN_TIMEOUT: Duration = Duration::from_millis(500);

#[derive(Args)]
#[command(next_help_heading = "Many payments")]
pub struct FileArguments {
    /// Pay a CSV with the columns from, to, amount, reference and optionally remittance and
    /// currency, or a pacs.008 or pacs.004. A rerun pays no row twice. Results go to FILE.results.csv
    #[arg(long, value_name = "FILE", conflicts_with_all = ["from", "to", "amount", "remittance", "reference", "receipt"])]
    pub file: Option<PathBuf>,
    /// Read --file as ISO 20022, and write FILE.pacs.002.xml. This CSV has the columns identifier
    /// (a BIC or an IBAN) and account
    #[arg(long, value_name = "FILE", conflicts_with_all = ["from", "batch_id", "amount_format", "expected_count", "expected_total", "ignore_column"])]
    account_map: Option<PathBuf>,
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
    /// Pay every row whatever this column says. Needed for each filled column that is not sent
    #[arg(long, value_name = "NAME", conflicts_with = "from")]
    ignore_column: Vec<String>,
    /// Declare that the unpaid rows are new payments, although paid rows have left the file or
    /// changed. ID is that of the file's content, which the stopped run prints
    #[arg(long, value_name = "ID", conflicts_with = "from")]
    new_list: Option<ListId>,
    /// Pay a file that is older than the reference window, after checking that it is unpaid
    #[arg(long, conflicts_with = "from")]
    allow_old_file: bool,
    /// Print which rows a real run would pay, skip or reject, and send no request
    #[arg(long, conflicts_with = "from")]
    dry_run: bool,
}

impl FileArguments {
    async fn read_list(
        &self,
        path: &Path,
        terminal: &TerminalArguments,
    ) -> Result<PaymentList, RunError> {
        let Some(map_path) = &self.account_map else {
            return Ok(self.read_csv_file(path, terminal.genesis.read_genesis()?.members.len())?);
        };
        if !self.dry_run {
            archive_stale_report(path)?;
        }
        let account_map = AccountMap::read_file(map_path)?;
        let Terminal { client, cluster, .. } = terminal.create_terminal(None)?;
        read_message(&ClusterLedger { client, cluster }, path, &account_map).await
    }

    fn read_csv_file(&self, path: &Path, bank_count: usize) -> Result<PaymentList> {
        ensure!(
            !path.extension().is_some_and(|extension| extension.eq_ignore_ascii_case("xml")),
            "an ISO 20022 message needs --account-map, a CSV with the columns identifier and account"
        );
        ensure!(
            path.metadata()?.is_file(),
            "--file must be a regular file, because its results go beside it"
        );
        let amount_format = self.amount_format.unwrap_or_default();
        let expected_total =
            self.expected_total.as_ref().map(|text| amount_format.parse_amount(text));
        let list_options = ListOptions {
            bank_count,
            batch_id: self.batch_id.clone(),
            expected_count: self.expected_count,
            expected_total: expected_total.transpose().context("--expected-total")?,
        };
        let options = CsvOptions { amount_format, ignored_columns: self.ignore_column.clone() };
        read_csv(File::open(path)?, &options, &list_options)
    }

    async fn pay_list(
        &self,
        ledger: ClusterLedger,
        path: &Path,
        list: PaymentList,
        printer: Printer,
    ) -> Result<Exit, RunError> {
        let options = RerunOptions { new_list: self.new_list, allow_old_file: self.allow_old_file };
        if self.dry_run {
            let plan = Plan::reconcile_list(&ledger, path, list, options).await?;
            return Ok(report::print_plan(&plan, printer));
        }
        let style = ProgressStyle::with_template("Paying {wide_bar} {human_pos}/{human_len} {eta}")
            .context("invalid progress template")?;
        let bar = ProgressBar::new(0).with_style(style).with_finish(ProgressFinish::AndClear);
        let report_progress = |progress| match progress {
            Progress::WaitingForLock => printer.print_note("waiting for another run of this file"),
            Progress::WaitingForExpiry(delay) => bar.suspend(|| {
                printer.print_note(&format!(
                    "waiting {delay:.0?} for the requests of an earlier run to expire"
                ));
            }),
            Progress::Paying { finished_count, row_count } => {
                if bar.length() == Some(0) {
                    bar.set_length(row_count as u64);
                }
                bar.set_position(finished_count as u64);
            }
        };
        let run = Run::prepare_payments(ledger, path, list, options, &report_progress).await?;
        let mut signals =
            TerminationSignals::install_handlers().context("cannot install the signal handlers")?;
        let report = run.pay_rows(signals.wait_for_signal(), &report_progress).await;
        bar.finish_and_clear();
        Ok(report::print_summary(&report, printer))
    }
}

pub fn run_file_transfer(
    path: &Path,
    arguments: &FileArguments,
    terminal_arguments: &TerminalArguments,
    printer: Printer,
) -> Result<Exit> {
    let context = format!("cannot pay {}", path.display());
    let pay_file = async {
        let list = arguments.read_list(path, terminal_arguments).await?;
        let Terminal { client, cluster, .. } =
            terminal_arguments.create_terminal(Some(list.get_bank()))?;
        arguments.pay_list(ClusterLedger { client, cluster }, path, list, printer).await
    };
    let mut builder = tokio::runtime::Builder::new_multi_thread();
    let runtime = builder.worker_threads(WORKER_COUNT).enable_all().build()?;
    let result = runtime.block_on(pay_file);
    // A token may still be signing requests that will not be sent.
    runtime.shutdown_timeout(SHUTDOWN_TIMEOUT);
    result.or_else(|error| report::print_failure(error, context, printer))
}

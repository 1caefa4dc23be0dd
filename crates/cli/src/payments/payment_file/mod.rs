//! `transfer --file`: the command line of [`wulan_payment_file`].

mod report;

use std::fs::File;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, anyhow, ensure};
use clap::Args;
use clap::builder::BoolishValueParser;
use indicatif::{ProgressBar, ProgressFinish, ProgressStyle};
use wulan_migration::{OldRunOptions, continue_old_run};
use wulan_node::TerminationSignals;
use wulan_payment_file::iso20022::{AccountMap, read_message};
use wulan_payment_file::{
    AmountFormat, ClusterLedger, CsvOptions, ListOptions, OutputFiles, OutputPaths, PaymentList,
    Plan, Progress, RunError, archive_stale_outputs, check_new_list, read_csv,
};

use crate::output::{Exit, Printer};
use crate::terminal::{Terminal, TerminalArguments};

/// The threads that send requests and verify receipts.
const WORKER_COUNT: usize = 4;

#[derive(Args)]
#[command(next_help_heading = "Many payments")]
pub struct FileArguments {
    /// Pay a CSV, or a pacs.008, pacs.009 or pacs.004 that ends in .xml. A CSV has the lines `list,UNIQUE-NAME` and
    /// `date,YYYY-MM-DD`, then the columns from, to, amount, reference, and optionally remittance and
    /// currency. No rerun or copy pays a row twice. Results go to FILE.results.csv
    #[arg(long, value_name = "FILE", conflicts_with_all = ["from", "to", "amount", "remittance", "reference", "receipt"])]
    pub file: Option<PathBuf>,
    /// Read --file as ISO 20022, and write FILE.pacs.002.xml. This CSV has the columns identifier
    /// (a BIC or an IBAN) and account, and prevails over the ledger's directory
    #[arg(long, value_name = "FILE", conflicts_with = "from")]
    account_map: Option<PathBuf>,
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
    /// Pay a new CSV that has no reference column. A copy with another list id and date then pays again
    #[arg(long, env = "WULAN_DERIVE_REFERENCES", value_parser = BoolishValueParser::new())]
    derive_references: bool,
    /// Pay a new list although this other list has equal rows. The refusal names the value
    #[arg(long, value_name = "ID@DATE", conflicts_with = "from", allow_hyphen_values = true)]
    repeat_list: Vec<String>,
    /// Finish the CSV that a release before 0.5.0 began, whose results or journal are beside it
    #[arg(long, conflicts_with = "from")]
    continue_old_run: bool,
    /// Print which rows a real run would pay, skip or reject, and send no request
    #[arg(long, conflicts_with = "from")]
    dry_run: bool,
}

impl FileArguments {
    /// Also returns the account map of a message.
    async fn read_list(
        &self,
        path: &Path,
        terminal: &TerminalArguments,
    ) -> Result<(PaymentList, Option<AccountMap>), RunError> {
        // The readers say why a path that is no file cannot be paid.
        if !self.dry_run && path.is_file() {
            archive_stale_outputs(path)?;
        }
        let is_xml =
            path.extension().is_some_and(|extension| extension.eq_ignore_ascii_case("xml"));
        if !is_xml && self.account_map.is_none() {
            let known_count = terminal.genesis.open_cluster()?.count_banks();
            let list = self.read_csv_file(path, known_count);
            // A row may name a bank that has joined since the stored list.
            if list.is_err() && self.read_csv_file(path, wulan_types::MAX_BANK_COUNT).is_ok() {
                let Terminal { client, cluster, .. } = terminal.create_terminal(None)?;
                _ = tokio::time::timeout(
                    crate::admin::members::PARTICIPANTS_TIMEOUT,
                    client.read_participants(),
                )
                .await;
                return Ok((self.read_csv_file(path, cluster.count_banks())?, None));
            }
            return Ok((list?, None));
        }
        self.check_message_options()?;
        let account_map =
            self.account_map.as_deref().map(AccountMap::read_file).transpose()?.unwrap_or_default();
        let Terminal { client, cluster, .. } = terminal.create_terminal(None)?;
        let file = File::open(OutputPaths::new(path)?.input).context("cannot open it")?;
        let list = read_message(&ClusterLedger { client, cluster }, file, &account_map).await?;
        Ok((list, Some(account_map)))
    }

    fn check_message_options(&self) -> Result<()> {
        let Self {
            amount_format,
            expected_count,
            expected_total,
            ignore_column,
            repeat_list,
            continue_old_run,
            ..
        } = self;
        ensure!(
            amount_format.is_none()
                && expected_count.is_none()
                && expected_total.is_none()
                && ignore_column.is_empty()
                && repeat_list.is_empty()
                && !continue_old_run,
            "--amount-format, --expected-count, --expected-total, --ignore-column, --repeat-list and --continue-old-run apply only to a CSV"
        );
        Ok(())
    }

    fn read_csv_file(&self, path: &Path, bank_count: usize) -> Result<PaymentList> {
        ensure!(
            path.metadata()?.is_file(),
            "--file must be a regular file, because its results go beside it"
        );
        let amount_format = self.amount_format.unwrap_or_default();
        let expected_total =
            self.expected_total.as_ref().map(|text| amount_format.parse_amount(text));
        let list_options = ListOptions {
            bank_count,
            expected_count: self.expected_count,
            expected_total: expected_total.transpose().context("--expected-total")?,
        };
        let options = CsvOptions { amount_format, ignored_columns: self.ignore_column.clone() };
        read_csv(File::open(path)?, &options, &list_options)
    }

    /// Applies what the files beside `path` say about the rows of `plan`.
    async fn check_plan(
        &self,
        ledger: &ClusterLedger,
        path: &Path,
        mut plan: Plan,
    ) -> Result<Plan, RunError> {
        // An earlier release began such a list without declaring it.
        if !self.continue_old_run {
            check_new_list(path, &plan, &self.repeat_list)?;
            if plan.is_new_list() && plan.list.has_derived_references() && !self.derive_references {
                Err(anyhow!(
                    "it has no reference column, so a copy with another list id and date would pay every row again; add that column, or pass --derive-references"
                ))?;
            }
        }
        let options =
            OldRunOptions { is_confirmed: self.continue_old_run, is_dry_run: self.dry_run };
        continue_old_run(ledger, path, &mut plan, options).await?;
        Ok(plan)
    }

    async fn pay_list(
        &self,
        ledger: ClusterLedger,
        path: &Path,
        (list, account_map): (PaymentList, Option<AccountMap>),
        printer: Printer,
    ) -> Result<Exit, RunError> {
        if self.dry_run {
            let plan = Plan::preview_list(&ledger, list, &self.repeat_list).await?;
            let plan = self.check_plan(&ledger, path, plan).await?;
            return Ok(report::print_plan(
                &plan.list,
                &plan.preview_results(&ledger).await?,
                printer,
            ));
        }
        let style = ProgressStyle::with_template("Paying {wide_bar} {human_pos}/{human_len} {eta}")
            .context("invalid progress template")?;
        let bar = ProgressBar::new(0).with_style(style).with_finish(ProgressFinish::AndClear);
        let report_progress = |progress| {
            match progress {
            Progress::WaitingForLock => printer.print_note("waiting for another run of this file"),
            Progress::WaitingForExpiry { row_count, delay } => bar.suspend(|| {
                printer.print_note(&format!(
                    "{row_count} rejected rows are sent again in {:.0} s, when no earlier request can settle them",
                    delay.as_secs_f32()
                ))
            }),
            Progress::Paying { finished_count, row_count } => {
                if bar.length() == Some(0) {
                    bar.set_length(row_count as u64);
                }
                bar.set_position(finished_count as u64);
            }
        }
        };
        let (files, list) = match &account_map {
            Some(map) => {
                OutputFiles::lock_message(&ledger, path, list, map, &report_progress).await?
            }
            None => (OutputFiles::lock_path(path, &report_progress).await?, list),
        };
        let plan = files.read_plan(&ledger, list, &self.repeat_list).await?;
        let plan = self.check_plan(&ledger, path, plan).await?;
        files.archive_outdated_files(&plan)?;
        let mut signals =
            TerminationSignals::install_handlers().context("cannot install the signal handlers")?;
        // The first signal drops `signals`, so a second one ends the process at once.
        let interrupt = async move { signals.wait_for_signal().await };
        let report = plan.pay_rows(&ledger, interrupt, &report_progress).await?;
        bar.finish_and_clear();
        Ok(report::print_summary(&report, &files.write_files(&report), printer))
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
        let input = arguments.read_list(path, terminal_arguments).await?;
        let Terminal { client, cluster, .. } =
            terminal_arguments.create_terminal(Some(input.0.get_bank()))?;
        arguments.pay_list(ClusterLedger { client, cluster }, path, input, printer).await
    };
    let mut builder = tokio::runtime::Builder::new_multi_thread();
    let runtime = builder.worker_threads(WORKER_COUNT).enable_all().build()?;
    crate::run_on(runtime, pay_file).or_else(|error| report::print_failure(error, context, printer))
}

//! Statements of a period: `statement --day`, `rebuild-statement` and `verify-statement`.

mod check;
mod csv_format;
mod export;
mod file;
mod json_format;
mod partial_file;
mod replay;

use std::path::PathBuf;

use anyhow::{Context, Result, ensure};
use clap::Args;
use wulan_node::get_unix_time;
use wulan_types::{
    CertifiedCurrency, Day, MAX_FEED_PAGE_ROWS, Micros, PageScope, Period, StatementCertificate,
};

use self::check::StatementCheck;
pub use self::export::export_statement;
use self::file::{StatementWriter, read_statement_file};
use self::replay::{HistoryArguments, InvalidHistory};
use crate::confirmation::{RetiredKeyArguments, needs_currency_check};
use crate::files::GenesisFile;
use crate::output::{Exit, Printer, format_time, parse_time};
use crate::receipts::{RequestResult, Status};
use crate::terminal::check_bank;

#[derive(Args)]
#[command(next_help_heading = "Certified statement")]
pub struct ExportArguments {
    /// Select this closed business day; the first is 1
    #[arg(long, value_name = "NUMBER", group = "period", value_parser = parse_day)]
    day: Option<Day>,
    /// Select from this ledger time on: 2027-01-08T09:00+01:00, or a date for its start in UTC
    #[arg(long, value_name = "TIME", group = "period", value_parser = parse_time)]
    from: Option<Micros>,
    /// Select up to this ledger time, which is excluded [default: now]
    #[arg(long, value_name = "TIME", requires = "from", conflicts_with = "day", value_parser = parse_time)]
    before: Option<Micros>,
    /// The new file, which ends in .csv, .json, or .xml for camt.053
    /// [default: standard output, as CSV without --json]
    #[arg(long, value_name = "FILE", requires = "period")]
    output: Option<PathBuf>,
    /// For camt.053: the date of --day, such as 2027-01-08 [default: that of the ledger's calendar]
    #[arg(long, value_name = "DATE", requires = "output", conflicts_with = "from")]
    date: Option<jiff::civil::Date>,
    /// For camt.053: a CSV with the columns identifier (a BIC or an IBAN) and account
    #[arg(long, value_name = "FILE", requires = "output")]
    account_map: Option<PathBuf>,
}

impl ExportArguments {
    pub fn get_period(&self) -> Result<Option<Period>> {
        // clap waives a requirement that conflicts with another argument, such as --all.
        ensure!(self.before.is_none() || self.from.is_some(), "--before needs --from");
        let Some(from) = self.from else { return Ok(self.day.map(Period::Day)) };
        // Whole milliseconds are printed, so `--before` can name the same period again.
        let until = self.before.unwrap_or_else(|| get_unix_time().next_multiple_of(1_000));
        ensure!(from <= until, "--from is later than the period's end, {}", format_time(until));
        Ok(Some(Period::Time { from, until }))
    }
}

#[derive(Args)]
pub struct RebuildArguments {
    /// An account such as 7-1042, or a bank such as 7
    #[arg(value_name = "ACCOUNT_OR_BANK", value_parser = parse_scope, requires_all = ["period", "history"])]
    scope: PageScope,
    #[command(flatten)]
    genesis: GenesisFile,
    #[command(flatten)]
    history: HistoryArguments,
    #[command(flatten)]
    export: ExportArguments,
    #[command(flatten)]
    retired_keys: RetiredKeyArguments,
}

#[derive(Args)]
pub struct VerifyArguments {
    /// A CSV or JSON file that `statement` or `rebuild-statement` wrote
    #[arg(value_name = "STATEMENT_FILE")]
    path: PathBuf,
    #[command(flatten)]
    genesis: GenesisFile,
    #[command(flatten)]
    history: HistoryArguments,
    #[command(flatten)]
    retired_keys: RetiredKeyArguments,
}

pub fn parse_scope(text: &str) -> Result<PageScope> {
    let scope = text.parse().map(PageScope::Bank).or_else(|_| text.parse().map(PageScope::Account));
    scope.ok().context("expected an account of the form BANK-NUMBER, such as 7-1042, or a bank")
}

pub fn parse_day(text: &str) -> Result<Day> {
    (text.parse().ok().filter(|&day| day > 0)).context(
        "expected the number of a business day, from 1; `admin list caps` shows the open one",
    )
}

fn describe_signatures(certificate: &StatementCertificate) -> String {
    format!("{} replica signatures", certificate.signatures.len())
}

fn print_invalid(error: &anyhow::Error, printer: Printer) -> Exit {
    RequestResult::new(Status::Invalid, None, format!("{error:#}")).print_with_advice("", printer)
}

/// Separates a history that fails verification from one that cannot be read.
fn report_replay_error(error: anyhow::Error, printer: Printer) -> Result<Exit> {
    if error.is::<InvalidHistory>() { Ok(print_invalid(&error, printer)) } else { Err(error) }
}

pub fn run_rebuild(arguments: RebuildArguments, printer: Printer) -> Result<Exit> {
    let RebuildArguments { scope, genesis, history, export, retired_keys } = arguments;
    let period = export.get_period()?.context("--day or --from is required")?;
    let cluster = genesis.open_cluster()?;
    check_bank(&cluster, scope.get_bank())?;
    let writer = StatementWriter::new(&export, printer)?;
    let mut replay = history.open_replay(&cluster, &retired_keys)?.context("--home is required")?;
    let rebuild = || {
        let summary = replay.compute_summary(scope, period)?;
        if writer.needs_currency() {
            replay.find_later_currency(&summary)?;
        }
        let certificate = StatementCertificate { summary, signatures: Vec::new() };
        let replayed =
            replay.currency.map(|value| CertifiedCurrency { value, signatures: Vec::new() });
        let currency = cluster.get_certified_currency().or(replayed);
        let mut writer = writer.write_opening(&certificate, currency.as_ref())?;
        let mut postings = Vec::new();
        replay.read_postings(&certificate.summary, |posting| {
            postings.push(posting.clone());
            if postings.len() == MAX_FEED_PAGE_ROWS as usize {
                writer.write_postings(&std::mem::take(&mut postings))?;
            }
            Ok(())
        })?;
        writer.write_postings(&postings)?;
        writer.finish_statement(replay.describe_proof())
    };
    rebuild().or_else(|error| report_replay_error(error, printer))
}

pub fn run_verify(arguments: VerifyArguments, printer: Printer) -> Result<Exit> {
    let VerifyArguments { path, genesis, history, retired_keys } = arguments;
    let cluster = genesis.open_cluster()?;
    let replay = history.open_replay(&cluster, &retired_keys)?;
    let file =
        std::fs::File::open(&path).with_context(|| format!("cannot read {}", path.display()))?;
    let verify_file = || {
        let check = read_statement_file(file, cluster.get_genesis())?;
        if replay.is_none() {
            check.verify_signatures(&cluster.get_committee())?;
        }
        if replay.is_none() || check.currency.as_ref().is_some_and(|own| !own.signatures.is_empty())
        {
            check.verify_currency(&cluster.get_committee())?;
        }
        check.verifier.verify_totals()?;
        anyhow::Ok(check)
    };
    let StatementCheck { certificate, currency, turnover, .. } = match verify_file() {
        Ok(check) => check,
        Err(error) => return Ok(print_invalid(&error, printer)),
    };
    if replay.is_none()
        && let Some(result) =
            retired_keys.find_statement_doubt(&cluster, &certificate, currency.as_ref())?
    {
        return Ok(result.print_with_advice("", printer));
    }
    let summary = &certificate.summary;
    let unsigned_currency = (currency.as_ref())
        .filter(|own| own.signatures.is_empty() || needs_currency_check(&cluster, own));
    let currency = currency.as_ref().map(|currency| currency.value).or(cluster.get_currency());
    let Some(mut replay) = replay else {
        return Ok(turnover.print_report(
            summary,
            currency,
            &describe_signatures(&certificate),
            printer,
        ));
    };
    let result = replay.verify_summary(summary).and_then(|()| {
        unsigned_currency.map_or(Ok(()), |own| replay.verify_currency(summary, own.value))
    });
    let currency = currency.or(replay.currency);
    match result {
        Ok(()) => Ok(turnover.print_report(summary, currency, replay.describe_proof(), printer)),
        Err(error) => report_replay_error(error, printer),
    }
}

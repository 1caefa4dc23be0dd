//! `find-payment`. It searches a member's data directory and archive, and trusts only the genesis
//! for what it finds.

mod period;
mod search;

use std::ops::RangeInclusive;
use std::path::PathBuf;

use anyhow::{Result, ensure};
use clap::Args;
use jiff::civil::{Date, Time};
use jiff::tz::TimeZone;
use serde::Serialize;
use wulan_types::{BankId, Height, MAX_BANK_COUNT, Micros, Receipt, Reference};

use self::period::{fetch_latest_height, find_verified_heights, open_current_history};
use self::search::Search;
use crate::files::write_json_file;
use crate::history::stored_history::SourceArguments;
use crate::output::{Exit, Printer};
use crate::receipts::{RequestResult, Status};
use crate::terminal::check_bank_number;

#[derive(Args)]
pub struct FindPaymentArguments {
    #[arg(long, value_parser = Reference::parse_for_lookup)]
    reference: Reference,
    /// The payer's bank
    #[arg(long, value_name = "INDEX")]
    bank: BankId,
    /// The first day to search, in UTC [default: that of the first block]
    #[arg(long, value_name = "YYYY-MM-DD")]
    since: Option<Date>,
    /// The last day to search, in UTC [default: that of the latest block]
    #[arg(long, value_name = "YYYY-MM-DD")]
    until: Option<Date>,
    /// The last block to search. Without a running replica, this or --until ends the period
    #[arg(long, value_name = "HEIGHT")]
    until_height: Option<Height>,
    /// Write the receipt of the latest match to this new file, preferring the given Unicode form
    #[arg(long, value_name = "FILE")]
    receipt: Option<PathBuf>,
    #[command(flatten)]
    source: SourceArguments,
}

#[derive(Serialize)]
struct SearchResult<'a> {
    status: &'a str,
    message: &'a str,
    receipts: &'a [Receipt],
    missing_heights: &'a [RangeInclusive<Height>],
    /// The last searched block.
    last_height: Height,
}

fn convert_date(date: Date, time: Time) -> Result<Micros> {
    let timestamp = TimeZone::UTC.to_timestamp(date.to_datetime(time))?;
    Ok(timestamp.as_microsecond().try_into().unwrap_or(0))
}

pub fn run_find_payment(arguments: FindPaymentArguments, printer: Printer) -> Result<Exit> {
    let FindPaymentArguments { reference, bank, since, until, until_height, receipt, source } =
        arguments;
    let start = since.map_or(Ok(0), |date| convert_date(date, Time::MIN))?;
    let end = until.map_or(Ok(Micros::MAX), |date| convert_date(date, Time::MAX))?;
    ensure!(start <= end, "--since is later than --until");
    let own_home = source.open_own_home();
    let latest_height = own_home.as_ref().map(fetch_latest_height).transpose()?.flatten();
    let history = open_current_history(&source, latest_height.unwrap_or(0))?;
    let stored_height = history.get_stored_height();
    let bank_count = history
        .read_verified_block(stored_height)
        .map_or(MAX_BANK_COUNT, |(block, _)| block.net_positions.len());
    check_bank_number(bank, bank_count)?;
    let (first_height, day_end) = find_verified_heights(&history, start..=end)?;
    let ledger_end = latest_height.map(|height| height.max(stored_height));
    let end_height = [day_end, until_height, ledger_end].into_iter().flatten().min();
    let last_height = end_height.map_or(stored_height, |height| height.min(stored_height));
    let references = &reference.list_unicode_forms();
    let search =
        Search { history: &history, bank, references, heights: first_height..=last_height };
    let mut findings = search.search_indexes()?;
    if end_height != Some(last_height) {
        findings.missing_heights.insert(last_height + 1..=end_height.unwrap_or(last_height + 1));
    }
    let has_own_indexes = own_home.is_some() && !history.is_archive_copy;
    if findings.list_settlements().is_empty()
        && findings.missing_heights.is_empty()
        && !has_own_indexes
    {
        printer.print_note(&format!(
            "The indexes are another party's and list no match, so blocks {first_height} to {last_height} are verified."
        ));
        findings = search.search_blocks()?;
    }
    let (receipts, reservation) = (findings.list_settlements(), findings.find_open_reservation());
    let missing_heights = Vec::from_iter(findings.missing_heights);
    if let Some(invalid) =
        receipts.iter().find(|receipt| !receipt.verify_proof(history.key_history.get_committee()))
    {
        let height = invalid.certificate.header.height;
        let message = format!("the matching entry in block {height} lacks a valid proof");
        return Ok(
            RequestResult::new(Status::Invalid, None, message).print_with_advice("", printer)
        );
    }
    let (status, exit) = match (receipts.is_empty(), missing_heights.is_empty()) {
        (false, _) => ("settled", Exit::Success),
        (true, _) if reservation.is_some() => ("reserved", Exit::Unknown),
        (true, true) => ("not_found", Exit::Rejected),
        (true, false) => ("unknown", Exit::Unknown),
    };
    let mut message = format!(
        "{} settled with reference {:?} of bank {bank}, in a history up to height {last_height}",
        receipts.len(),
        reference.as_str(),
    );
    if let Some(position) = reservation {
        message += &format!("; the payment that was reserved at {position} may settle later");
    }
    if let Some(first) = missing_heights.first() {
        let (start, end, count) = (first.start(), first.end(), missing_heights.len());
        message += &format!("; blocks {start} to {end} are not readable (gap 1 of {count})");
    }
    if end_height.is_none() {
        message += "; later blocks may exist, since no current replica runs in this home: start it, or end the period with --until or --until-height";
    }
    // Another Unicode form is another reference to the ledger.
    let exact =
        receipts.iter().rfind(|receipt| receipt.proof.entry.is_settlement_of(bank, &reference));
    if let (Some(path), Some(latest)) = (receipt, exact.or(receipts.last())) {
        write_json_file(&path, latest)?;
    }
    if !printer.is_json {
        for receipt in &receipts {
            RequestResult::from_receipt(receipt.clone()).print_with_advice("", printer);
        }
    }
    let result = SearchResult {
        status,
        message: &message,
        receipts: &receipts,
        missing_heights: &missing_heights,
        last_height,
    };
    printer.print_result(&result, &message);
    Ok(exit)
}

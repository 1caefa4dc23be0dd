//! `find-payment`. It reads a replica's history and archive from disk, and trusts only the genesis
//! for what it finds.

use std::ops::RangeInclusive;
use std::path::PathBuf;

use anyhow::{Result, ensure};
use clap::Args;
use jiff::civil::{Date, Time};
use jiff::tz::TimeZone;
use serde::Serialize;
use wulan_storage::ReferenceSearch;
use wulan_types::{BankId, Height, Micros, Receipt, Reference};

use crate::audit::{AuditArguments, verify_block};
use crate::files::write_json_file;
use crate::output::{Exit, Printer};
use crate::receipts::{RequestResult, Status};
use crate::terminal::check_bank;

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
    /// Write the receipt of the latest match to this new file, preferring the given Unicode form
    #[arg(long, value_name = "FILE")]
    receipt: Option<PathBuf>,
    #[command(flatten)]
    source: AuditArguments,
}

#[derive(Serialize)]
struct SearchResult<'a> {
    status: &'a str,
    message: &'a str,
    receipts: &'a [Receipt],
    missing_heights: &'a [RangeInclusive<Height>],
}

fn convert_date(date: Date, time: Time) -> Result<Micros> {
    let timestamp = TimeZone::UTC.to_timestamp(date.to_datetime(time))?;
    Ok(timestamp.as_microsecond().try_into().unwrap_or(0))
}

pub fn run_find_payment(arguments: FindPaymentArguments, printer: Printer) -> Result<Exit> {
    let FindPaymentArguments { reference, bank, since, until, receipt, source } = arguments;
    let start = since.map_or(Ok(0), |date| convert_date(date, Time::MIN))?;
    let end = until.map_or(Ok(Micros::MAX), |date| convert_date(date, Time::MAX))?;
    ensure!(start <= end, "--since is later than --until");
    let (genesis, history, mut reader) = source.open_history()?;
    check_bank(&genesis, bank)?;
    let ReferenceSearch { receipts, missing_heights } =
        reader.search_reference(bank, &reference.list_unicode_forms(), start..=end, |stored| {
            verify_block(history.get_committee(), stored).is_ok()
        })?;
    if let Some(invalid) =
        receipts.iter().find(|receipt| !receipt.verify_proof(history.get_committee()))
    {
        let height = invalid.certificate.header.height;
        let message = format!("the matching entry in block {height} lacks a valid proof");
        return Ok(
            RequestResult::new(Status::Invalid, None, message).print_with_advice("", printer)
        );
    }
    let (status, exit) = match (receipts.is_empty(), missing_heights.is_empty()) {
        (false, _) => ("settled", Exit::Success),
        (true, true) => ("not_found", Exit::Rejected),
        (true, false) => ("unknown", Exit::Unknown),
    };
    let mut message = format!(
        "{} settled with reference {:?} of bank {bank}, in a history up to height {}",
        receipts.len(),
        reference.as_str(),
        reader.get_last_height()
    );
    if let Some(first) = missing_heights.first() {
        let (start, end, count) = (first.start(), first.end(), missing_heights.len());
        message += &format!("; blocks {start} to {end} are not readable (gap 1 of {count})");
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
    };
    printer.print_result(&result, &message);
    Ok(exit)
}

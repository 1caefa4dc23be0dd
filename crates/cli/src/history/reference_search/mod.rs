//! `find-payment`. It searches a member's data directory and archive, and trusts only the genesis
//! for what it finds.

mod fundings;
mod period;
mod search;

use std::ops::RangeInclusive;
use std::path::PathBuf;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use clap::Args;
use jiff::civil::{Date, Time};
use jiff::tz::TimeZone;
use serde::Serialize;
use wulan_node::Home;
use wulan_payment_file::iso20022::is_uetr;
use wulan_types::{BankId, Height, MAX_BANK_COUNT, Micros, Receipt, Reference};

use self::period::{
    fetch_latest_height, fetch_replica_status, find_verified_heights, open_current_history,
};
use self::search::{Findings, Search};
use crate::files::write_json_file;
use crate::history::stored_history::{SourceArguments, StoredHistory};
use crate::output::{Exit, Printer};
use crate::receipts::{RequestResult, Status};
use crate::terminal::check_bank_number;

/// The time in which a replica usually reports and writes a block that has a receipt.
const REPORT_DELAY: Duration = Duration::from_millis(500);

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
    /// The settlement agent's orders with an equal reference, which are no payments of the bank.
    funding_orders: &'a [Receipt],
    missing_heights: &'a [RangeInclusive<Height>],
    /// The last searched block.
    last_height: Height,
}

fn convert_date(date: Date, time: Time) -> Result<Micros> {
    let timestamp = TimeZone::UTC.to_timestamp(date.to_datetime(time))?;
    Ok(timestamp.as_microsecond().try_into().unwrap_or(0))
}

/// A message may spell a UETR in upper case, which the ledger gets in lower case.
fn list_spellings(reference: &Reference) -> Vec<Reference> {
    let mut spellings = reference.list_unicode_forms();
    let uetr = Some(reference.as_str().to_ascii_lowercase()).filter(|text| is_uetr(text));
    spellings.extend(uetr.and_then(|text| text.try_into().ok()).filter(|own| own != reference));
    spellings
}

struct SearchRequest<'a> {
    source: &'a SourceArguments,
    bank: BankId,
    references: &'a [Reference],
    times: RangeInclusive<Micros>,
    until_height: Option<Height>,
}

struct IndexSearch {
    history: StoredHistory,
    heights: RangeInclusive<Height>,
    /// The end of the period, if that is known.
    end_height: Option<Height>,
    findings: Findings,
}

impl IndexSearch {
    fn has_end(&self) -> bool {
        self.end_height == Some(*self.heights.end())
    }
}

impl SearchRequest<'_> {
    /// Searches a history that has block `min_height`. With `is_latest`, the period ends with it.
    fn search_indexes(&self, min_height: Height, is_latest: bool) -> Result<IndexSearch> {
        let Self { source, bank, references, .. } = *self;
        let history = open_current_history(source, min_height)?;
        let stored_height = history.get_stored_height();
        let bank_count = history
            .read_verified_block(stored_height)
            .map_or(MAX_BANK_COUNT, |(block, _)| block.net_positions.len());
        check_bank_number(bank, bank_count)?;
        let (first_height, day_end) = find_verified_heights(&history, self.times.clone())?;
        let ledger_end = is_latest.then_some(min_height.max(stored_height));
        let end_height = [day_end, self.until_height, ledger_end].into_iter().flatten().min();
        let heights = first_height..=end_height.unwrap_or(Height::MAX).min(stored_height);
        let search = Search { history: &history, bank, references, heights: heights.clone() };
        let findings = search.search_indexes()?;
        Ok(IndexSearch { history, heights, end_height, findings })
    }

    /// Searches again while the running replica of `home` may lack a settlement.
    fn search_latest_indexes(&self, home: Option<&Home>) -> Result<IndexSearch> {
        let started_at = Instant::now();
        let fetch_height = || {
            let status = home.map(fetch_replica_status).transpose()?.flatten();
            anyhow::Ok(status.map(|own| own.certified_height))
        };
        let is_final = |search: &IndexSearch| {
            search.has_end() || !search.findings.list_settlements().is_empty()
        };
        let height = fetch_height()?;
        let search = self.search_indexes(height.unwrap_or(0), false)?;
        let Some(home) = home.filter(|_| height.is_some() && !is_final(&search)) else {
            return Ok(search);
        };
        if let Some(delay) = REPORT_DELAY.checked_sub(started_at.elapsed()) {
            std::thread::sleep(delay);
            let search = self.search_indexes(fetch_height()?.unwrap_or(0), false)?;
            if is_final(&search) {
                return Ok(search);
            }
        }
        let latest_height = fetch_latest_height(home, started_at)?;
        self.search_indexes(latest_height.unwrap_or(0), latest_height.is_some())
    }
}

pub fn run_find_payment(arguments: FindPaymentArguments, printer: Printer) -> Result<Exit> {
    let FindPaymentArguments { reference, bank, since, until, until_height, receipt, source } =
        arguments;
    let start = since.map_or(Ok(0), |date| convert_date(date, Time::MIN))?;
    let end = until.map_or(Ok(Micros::MAX), |date| convert_date(date, Time::MAX))?;
    ensure!(start <= end, "--since is later than --until");
    let (own_home, references) = (source.open_own_home(), &list_spellings(&reference));
    let request =
        SearchRequest { source: &source, bank, references, times: start..=end, until_height };
    let IndexSearch { history, heights, end_height, mut findings } =
        request.search_latest_indexes(source.open_home().as_ref())?;
    let (first_height, last_height) = heights.clone().into_inner();
    let search = Search { history: &history, bank, references, heights };
    let has_own_indexes = own_home.is_some() && !history.is_archive_copy;
    let has_end = end_height == Some(last_height);
    if findings.list_settlements().is_empty()
        && findings.missing_heights.is_empty()
        && has_end
        && !has_own_indexes
    {
        printer.print_note(&format!(
            "The indexes are another party's and list no match, so blocks {first_height} to {last_height} are verified."
        ));
        findings = search.search_blocks()?;
    } else {
        search.search_fundings(&mut findings)?;
    }
    let (receipts, reservation) = (findings.list_settlements(), findings.find_open_reservation());
    // A search that has found a settlement does not wait for the end of the period.
    let lacks_end = end_height.is_none() && receipts.is_empty();
    if lacks_end || end_height > Some(last_height) {
        findings.missing_heights.insert(last_height + 1..=end_height.unwrap_or(last_height + 1));
    }
    let funding_orders = findings.list_funding_orders();
    let missing_heights = Vec::from_iter(findings.missing_heights);
    if let Some(invalid) = receipts
        .iter()
        .chain(&funding_orders)
        .find(|receipt| !receipt.verify_proof(history.key_history.get_committee()))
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
        (true, _) if !funding_orders.is_empty() => ("funding_order", Exit::Unknown),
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
    for position in funding_orders.iter().map(Receipt::get_position) {
        message +=
            &format!("; the settlement agent's funding order at {position} has an equal reference");
    }
    if lacks_end {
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
        funding_orders: &funding_orders,
        missing_heights: &missing_heights,
        last_height,
    };
    printer.print_result(&result, &message);
    Ok(exit)
}

//! `find-payment`. It searches the indexes of a member's data directory and archive, and trusts only
//! the genesis for what it finds.

use std::ops::RangeInclusive;
use std::path::PathBuf;

use anyhow::{Result, ensure};
use clap::Args;
use jiff::civil::{Date, Time};
use jiff::tz::TimeZone;
use rangemap::RangeInclusiveSet;
use rayon::prelude::*;
use serde::Serialize;
use wulan_storage::history::{HistoryReader, IndexKey, ReadError};
use wulan_types::{BankId, CertifiedBlock, Height, Micros, Receipt, Reference};

use crate::files::write_json_file;
use crate::output::{Exit, Printer};
use crate::receipts::{RequestResult, Status};
use crate::stored_history::{SourceArguments, StoredHistory, verify_block};
use crate::terminal::check_bank;

/// The searched heights are split among this many threads, which mostly wait for reads.
const THREAD_COUNT: usize = 16;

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
    source: SourceArguments,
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

#[derive(Default)]
struct Findings {
    /// A reference can settle again once its record has expired.
    receipts: Vec<Receipt>,
    /// The searched heights that are pruned, missing or damaged.
    missing_heights: RangeInclusiveSet<Height>,
}

struct Search<'a> {
    history: &'a StoredHistory,
    bank: BankId,
    reference: &'a Reference,
}

impl Search<'_> {
    /// Returns `None` if the block is unreadable, or lacks a valid certificate.
    fn read_receipts(&self, height: Height) -> Option<Vec<Receipt>> {
        let (block, certificate) = self.history.reader.read_block(height).ok()?;
        verify_block(self.history.key_history.get_committee(), &block, &certificate).ok()?;
        let certified = CertifiedBlock::new(block, certificate);
        let entries = (0..).zip(&certified.block.entries);
        let matches =
            entries.filter(|(_, entry)| entry.is_settlement_of(self.bank, self.reference));
        matches.map(|(index, _)| certified.create_receipt(index)).collect()
    }

    fn search_heights(&self, heights: RangeInclusive<Height>) -> Result<Findings> {
        let (reader, key) =
            (&self.history.reader, IndexKey::Reference(self.bank, self.reference.clone()));
        let ((mut height, last_height), mut findings) = (heights.into_inner(), Findings::default());
        while height <= last_height {
            let matches = match reader.find_blocks(&key, height..=last_height) {
                Err(
                    ReadError::Pruned { .. }
                    | ReadError::Missing { .. }
                    | ReadError::Damaged { .. },
                ) => {
                    let next = reader.find_next_block(height + 1)?;
                    let gap_end = next.map_or(last_height, |(next, _)| last_height.min(next - 1));
                    findings.missing_heights.insert(height..=gap_end);
                    height = gap_end + 1;
                    continue;
                }
                result => result?,
            };
            for candidate in matches.heights {
                match self.read_receipts(candidate) {
                    Some(receipts) => findings.receipts.extend(receipts),
                    None => findings.missing_heights.insert(candidate..=candidate),
                }
            }
            height = matches.next_height;
        }
        Ok(findings)
    }
}

/// Finds the transfers of `bank` that settled with one of `references` in `times`, oldest first.
fn search_history(
    history: &StoredHistory,
    bank: BankId,
    references: &[Reference],
    times: RangeInclusive<Micros>,
) -> Result<Findings> {
    let stored_height = *history.directory.get_heights().end();
    // A running member's archive soon passes `stored_height`, so this precedes the search.
    let may_lack_latest_blocks = history.may_lack_latest_blocks();
    let (first_height, end_height) = history.reader.find_heights(times)?.into_inner();
    let last_height = end_height.min(stored_height);
    let length = last_height.saturating_sub(first_height) / THREAD_COUNT as u64 + 1;
    let tasks = (first_height..=last_height).step_by(length as usize).flat_map(|height| {
        let heights = height..=last_height.min(height + length - 1);
        references
            .iter()
            .map(move |reference| (Search { history, bank, reference }, heights.clone()))
    });
    let searches = Vec::from_iter(tasks).into_par_iter();
    let pool = rayon::ThreadPoolBuilder::new().num_threads(THREAD_COUNT).build()?;
    let results: Result<Vec<_>> =
        pool.install(|| searches.map(|(search, heights)| search.search_heights(heights)).collect());
    let mut all = Findings::default();
    for findings in results? {
        all.receipts.extend(findings.receipts);
        all.missing_heights.extend(findings.missing_heights);
    }
    all.receipts.sort_by_key(Receipt::get_position);
    all.receipts.dedup();
    if end_height > stored_height && may_lack_latest_blocks {
        all.missing_heights.insert(stored_height + 1..=stored_height + 1);
    }
    Ok(all)
}

pub fn run_find_payment(arguments: FindPaymentArguments, printer: Printer) -> Result<Exit> {
    let FindPaymentArguments { reference, bank, since, until, receipt, source } = arguments;
    let start = since.map_or(Ok(0), |date| convert_date(date, Time::MIN))?;
    let end = until.map_or(Ok(Micros::MAX), |date| convert_date(date, Time::MAX))?;
    ensure!(start <= end, "--since is later than --until");
    let history = source.open_history()?;
    check_bank(&history.genesis, bank)?;
    let Findings { receipts, missing_heights } =
        search_history(&history, bank, &reference.list_unicode_forms(), start..=end)?;
    let missing_heights = Vec::from_iter(missing_heights);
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
        (true, true) => ("not_found", Exit::Rejected),
        (true, false) => ("unknown", Exit::Unknown),
    };
    let mut message = format!(
        "{} settled with reference {:?} of bank {bank}, in a history up to height {}",
        receipts.len(),
        reference.as_str(),
        history.directory.get_heights().end()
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

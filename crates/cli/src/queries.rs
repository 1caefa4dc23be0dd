//! Reads of history: `lookup`, `statement` and `feed`.

use std::time::Duration;

use anyhow::{Context, Result};
use clap::Args;
use serde::Serialize;
use wulan_client::{ClientError, Lookup, PageWithRemittances};
use wulan_types::{
    BankId, EntryPosition, MAX_FEED_PAGE_ROWS, MAX_PAGE_ROWS, Page, PageScope, Receipt, Reference,
    Refusal, Rejection, Remittance, RequestId, StatementRow,
};

use crate::output::{Exit, Printer, format_table, format_time};
use crate::receipts::{RequestResult, Status, describe_operation, describe_remittance};
use crate::statement::{ExportArguments, export_statement, parse_scope};
use crate::terminal::{SubmissionArguments, Terminal, TerminalArguments};

const DEFAULT_PAGE_ROWS: u32 = 100;
const REMITTANCE_PLACEHOLDER: char = '#';
const FOLLOW_INTERVAL: Duration = Duration::from_millis(250);

#[derive(Args)]
pub struct LookupArguments {
    /// The id that `transfer` printed: of this bank's request, or of a credit to this bank
    #[arg(required_unless_present = "reference")]
    request_id: Option<RequestId>,
    /// Find this bank's settlement or final rejection under a reference
    #[arg(long, value_name = "TEXT", value_parser = Reference::parse_for_lookup, conflicts_with = "request_id")]
    reference: Option<Reference>,
    /// The key's bank, whose replica is asked first [default: that of the genesis]
    #[arg(long, value_name = "INDEX")]
    bank: Option<BankId>,
    #[command(flatten)]
    submission: SubmissionArguments,
}

#[derive(Args)]
struct PageArguments {
    /// Continue from the `next` position of an earlier page. `oldest` skips the blocks that
    /// only archives have [default: the first block]
    #[arg(long, value_name = "HEIGHT:INDEX", value_parser = parse_start)]
    start: Option<EntryPosition>,
    /// The most rows in one page [default: 100, or with --all or --follow 1000 with
    /// receipts and 10000 without]
    #[arg(long, value_parser = clap::value_parser!(u32).range(1..=i64::from(MAX_FEED_PAGE_ROWS)))]
    limit: Option<u32>,
    /// Print pages up to the latest block
    #[arg(long)]
    all: bool,
    /// Keep printing pages as new rows appear
    #[arg(long, conflicts_with = "all")]
    follow: bool,
    /// Omit each row's receipt, which is faster. Rows and remittances are still verified
    #[arg(long, conflicts_with = "without_receipts")]
    compact: bool,
    /// Omit each row's remittance and receipt
    #[arg(long)]
    without_receipts: bool,
    #[command(flatten)]
    terminal: TerminalArguments,
}

#[derive(Args)]
#[command(group = clap::ArgGroup::new("period").conflicts_with_all(["start", "limit", "all", "follow", "compact"]))]
pub struct StatementArguments {
    /// An account of the key's bank such as 7-1042, or the whole bank, such as 7
    #[arg(value_name = "ACCOUNT_OR_BANK", value_parser = parse_scope)]
    scope: PageScope,
    #[command(flatten)]
    page: PageArguments,
    #[command(flatten)]
    export: ExportArguments,
}

#[derive(Args)]
pub struct FeedArguments {
    /// The index of the key's bank
    bank: BankId,
    #[command(flatten)]
    page: PageArguments,
}

fn parse_start(text: &str) -> Result<EntryPosition> {
    if text == "oldest" { Ok(EntryPosition::OLDEST_RETAINED) } else { Ok(text.parse()?) }
}

pub async fn run_lookup(arguments: LookupArguments, printer: Printer) -> Result<Exit> {
    let LookupArguments { request_id, reference, bank, submission } = arguments;
    submission.check_receipt_path()?;
    let terminal = submission.terminal.create_terminal(bank)?;
    let result = match reference {
        Some(reference) => match terminal.client.look_up_reference(reference.clone()).await {
            Ok(lookup) => RequestResult::from_lookup(reference, lookup),
            Err(error) => RequestResult::from_error(None, error),
        },
        None => look_up_request(&terminal, request_id.context("REQUEST_ID is required")?).await,
    };
    Ok(submission.report_result(&terminal, result, "", printer).await)
}

async fn look_up_request(terminal: &Terminal, id: RequestId) -> RequestResult {
    match terminal.client.look_up(id).await {
        Ok(Lookup::Executed(receipt)) => RequestResult::from_receipt(*receipt).mark_repeat(id),
        Ok(Lookup::NeverExecuted(absences)) => {
            let message =
                format!("the request expired; {} replicas signed its absence", absences.len());
            let mut result = RequestResult::new(Status::NeverExecuted, Some(id), message);
            result.absences = absences;
            result
        }
        Ok(Lookup::Inconclusive(absences)) => {
            let mut result = RequestResult::from_inconclusive(id, Rejection::Expired);
            result.absences = absences;
            result
        }
        Ok(Lookup::NoVerdict(reason)) => RequestResult::from_inconclusive(id, reason),
        Ok(Lookup::Undecided) => {
            let message = "the request may still execute; repeat the lookup until it is final";
            RequestResult::new(Status::Unknown, Some(id), message)
        }
        Err(error) => RequestResult::from_error(Some(id), error),
    }
}

pub async fn run_statement(arguments: StatementArguments, printer: Printer) -> Result<Exit> {
    let StatementArguments { scope, export, page } = arguments;
    let terminal = page.terminal.create_terminal(Some(scope.get_bank()))?;
    if !page.without_receipts {
        terminal.warn_without_reading_key(printer);
    }
    match export.get_period()? {
        Some(period) => {
            export_statement(&terminal, (scope, period), &export, !page.without_receipts, printer)
                .await
        }
        None => print_pages(&terminal, &page, scope, printer).await,
    }
}

pub async fn run_feed(arguments: FeedArguments, printer: Printer) -> Result<Exit> {
    let FeedArguments { bank, page } = arguments;
    let terminal = page.terminal.create_terminal(Some(bank))?;
    if !page.without_receipts {
        terminal.warn_without_reading_key(printer);
    }
    print_pages(&terminal, &page, PageScope::Bank(bank), printer).await
}

/// Lets `--follow` outlast an outage, and reports its start and its end once.
struct OutageTracker {
    is_following: bool,
    is_ongoing: bool,
    printer: Printer,
}

impl OutageTracker {
    /// Returns false at once if `error` ends the command.
    async fn wait_before_retry(&mut self, error: &ClientError) -> bool {
        if !(self.is_following && error.is_transient()) {
            return false;
        }
        if !std::mem::replace(&mut self.is_ongoing, true) {
            self.printer.print_note(&format!("warning: {error}; retrying until a replica answers"));
        }
        tokio::time::sleep(FOLLOW_INTERVAL).await;
        true
    }

    fn record_success(&mut self) {
        if std::mem::take(&mut self.is_ongoing) {
            self.printer.print_note("A replica answers again.");
        }
    }
}

impl PageArguments {
    fn get_row_limit(&self) -> u32 {
        // Each page makes the replica read its blocks' requests, so small pages read them repeatedly.
        self.limit.unwrap_or(
            match (self.all || self.follow, self.compact || self.without_receipts) {
                (false, _) => DEFAULT_PAGE_ROWS,
                (true, false) => MAX_PAGE_ROWS,
                (true, true) => MAX_FEED_PAGE_ROWS,
            },
        )
    }
}

/// `remittances` and `receipts` each have one element for each row, or none.
#[derive(Default)]
struct PrintedPage {
    page: Page,
    remittances: Vec<Option<Remittance>>,
    receipts: Vec<Receipt>,
}

async fn read_printed_page(
    terminal: &Terminal,
    arguments: &PageArguments,
    scope: PageScope,
    start: EntryPosition,
) -> Result<PrintedPage, ClientError> {
    let (client, row_limit) = (&terminal.client, arguments.get_row_limit());
    if arguments.compact {
        let PageWithRemittances { page, remittances } =
            client.read_page_with_remittances(scope, start, row_limit).await?;
        return Ok(PrintedPage { page, remittances, receipts: Vec::new() });
    }
    let mut page = client.read_page(scope, start, row_limit).await?;
    if arguments.without_receipts {
        return Ok(PrintedPage { page, ..PrintedPage::default() });
    }
    let receipts = client.prove_page(&mut page).await?;
    let remittances = receipts.iter().map(|receipt| receipt.remittance.clone()).collect();
    Ok(PrintedPage { page, remittances, receipts })
}

async fn print_pages(
    terminal: &Terminal,
    arguments: &PageArguments,
    scope: PageScope,
    printer: Printer,
) -> Result<Exit> {
    let mut start = arguments.start.unwrap_or_default();
    let (mut oldest_position, mut has_oldest_risen) = (None, false);
    let mut outage = OutageTracker { is_following: arguments.follow, is_ongoing: false, printer };
    loop {
        let printed = match read_printed_page(terminal, arguments, scope, start).await {
            Ok(printed) => printed,
            // The watermark may have risen again since it was read.
            Err(ClientError::Refused(Refusal::TooOld))
                if has_oldest_risen && oldest_position == Some(start) =>
            {
                start = EntryPosition::OLDEST_RETAINED;
                continue;
            }
            Err(error) if outage.wait_before_retry(&error).await => continue,
            Err(error) => {
                let advice = match error {
                    ClientError::Refused(Refusal::TooOld) => format!(
                        "Block {} or one of its remittances is pruned, and too few archives have it. --start oldest skips pruned blocks, and --without-receipts needs no remittances. rebuild-statement reads a single archive. A clock that is over 60 s slow has the same effect.",
                        start.height.max(1)
                    ),
                    _ => String::new(),
                };
                return Ok(
                    RequestResult::from_error(None, error).print_with_advice(&advice, printer)
                );
            }
        };
        let page = &printed.page;
        if start == EntryPosition::OLDEST_RETAINED {
            start = page.next;
            has_oldest_risen = oldest_position < Some(start);
            oldest_position = Some(start);
            printer
                .print_note(&format!("Starting at block {}, the oldest retained.", start.height));
            continue;
        }
        outage.record_success();
        let is_last = !arguments.follow && (page.is_complete || !arguments.all);
        let is_output_open = (page.rows.is_empty() && !is_last) || print_page(&printed, printer);
        if is_last || !is_output_open {
            return Ok(Exit::Success);
        }
        if page.is_complete || page.next == start {
            tokio::time::sleep(FOLLOW_INTERVAL).await;
        }
        start = page.next;
    }
}

#[derive(Serialize)]
struct PrintedRow<'a> {
    #[serde(flatten)]
    row: &'a StatementRow,
    request_id: String,
    #[serde(skip_serializing_if = "Option::is_none")]
    reference: Option<&'a Reference>,
    #[serde(skip_serializing_if = "Option::is_none")]
    return_link: Option<wulan_types::ReturnLink>,
    #[serde(skip_serializing_if = "Option::is_none")]
    remittance: Option<&'a Remittance>,
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    has_invalid_remittance: bool,
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    is_unreadable: bool,
    #[serde(skip_serializing_if = "Option::is_none")]
    receipt: Option<&'a Receipt>,
}

impl<'a> PrintedRow<'a> {
    fn new(printed: &'a PrintedPage, index: usize) -> Self {
        let (row, receipt) = (&printed.page.rows[index], printed.receipts.get(index));
        let (request_id, reference) =
            (row.entry.id.to_string(), row.entry.operation.get_reference());
        let mut remittance = printed.remittances.get(index).and_then(Option::as_ref);
        let is_unreadable = remittance.take_if(|own| own.is_encrypted()).is_some();
        let return_link = row.entry.operation.get_return().map(|own| own.create_link());
        let has_invalid_remittance = printed.remittances.get(index) == Some(&None);
        Self {
            row,
            request_id,
            reference,
            return_link,
            remittance,
            has_invalid_remittance,
            is_unreadable,
            receipt,
        }
    }

    fn format_cells(&self) -> [String; 5] {
        [
            self.row.position.to_string(),
            format_time(self.row.ledger_time),
            describe_operation(&self.row.entry.operation),
            self.request_id.clone(),
            REMITTANCE_PLACEHOLDER.into(),
        ]
    }

    fn format_remittance(&self) -> String {
        let remittance = self.remittance.filter(|remittance| !remittance.0.is_empty());
        match self.has_invalid_remittance {
            true => "invalid_remittance".into(),
            false if self.is_unreadable => "unreadable".into(),
            false => remittance.map(describe_remittance).unwrap_or_default(),
        }
    }
}

/// Adds the remittances after the layout, which takes quadratic time to wrap a long cell.
fn format_rows(rows: &[PrintedRow]) -> String {
    let headings = ["Position", "Ledger time", "Operation", "Request", "Remittance"];
    let table = format_table(headings, rows.iter().map(PrintedRow::format_cells));
    let mut remittances = rows.iter().map(PrintedRow::format_remittance);
    let lines = table.lines().map(|line| match line.strip_suffix(REMITTANCE_PLACEHOLDER) {
        Some(cells) => {
            format!("{cells}{}", remittances.next().unwrap_or_default()).trim_end().into()
        }
        None => line.to_owned(),
    });
    lines.collect::<Vec<_>>().join("\n")
}

fn print_page(printed: &PrintedPage, printer: Printer) -> bool {
    #[derive(Serialize)]
    struct PageResult<'a> {
        rows: Vec<PrintedRow<'a>>,
        next: String,
        is_complete: bool,
    }
    let page = &printed.page;
    let rows = Vec::from_iter((0..page.rows.len()).map(|index| PrintedRow::new(printed, index)));
    let (next, mut text) = (page.next.to_string(), String::new());
    if !printer.is_json {
        text = format!(
            "{}\n{} Continue with --start {next}",
            format_rows(&rows),
            if page.is_complete { "No newer rows." } else { "More rows may follow." }
        );
    }
    printer.print_result(&PageResult { rows, next, is_complete: page.is_complete }, &text)
}

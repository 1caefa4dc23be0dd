//! Prints the pages of a feed, or of an account's rows.

mod format;

use anyhow::{Result, ensure};
use clap::Args;
use wulan_client::{ClientError, FeedContents, FeedEnd, FeedOptions, VerifiedPage};
use wulan_types::{EntryPosition, MAX_FEED_PAGE_ROWS, PageScope, Refusal};

use self::format::format_page;
use crate::output::{Exit, Printer};
use crate::receipts::RequestResult;
use crate::terminal::{Terminal, TerminalArguments};

const SINGLE_PAGE_ROWS: u32 = 100;

#[derive(Args)]
pub struct PageArguments {
    /// Continue from the `next` position of an earlier page. `oldest` skips the blocks that
    /// only archives have [default: the first block]
    #[arg(long, value_name = "HEIGHT:INDEX", value_parser = parse_start)]
    start: Option<EntryPosition>,
    /// The most rows in one page [default: 100, or 10000 with --all or --follow]
    #[arg(long, value_parser = clap::value_parser!(u32).range(1..=i64::from(MAX_FEED_PAGE_ROWS)))]
    limit: Option<u32>,
    /// Print pages up to the latest block
    #[arg(long)]
    all: bool,
    /// Keep printing pages as new rows appear
    #[arg(long, conflicts_with = "all")]
    follow: bool,
    /// Add each row's receipt, of several kilobytes [default without --all or --follow]
    #[arg(long, conflicts_with_all = ["compact", "without_receipts"])]
    with_receipts: bool,
    /// Print verified rows and remittances, but no receipts [default with --all or --follow]
    #[arg(long, conflicts_with = "without_receipts")]
    compact: bool,
    /// Omit each row's remittance and receipt
    #[arg(long)]
    pub without_receipts: bool,
    /// Add the rows of a bank that move no money: reservations, releases, recalls, closes and alerts
    #[arg(long)]
    events: bool,
    #[command(flatten)]
    pub terminal: TerminalArguments,
}

fn parse_start(text: &str) -> Result<EntryPosition> {
    if text == "oldest" { Ok(EntryPosition::OLDEST_RETAINED) } else { Ok(text.parse()?) }
}

impl PageArguments {
    fn is_stream(&self) -> bool {
        self.all || self.follow
    }

    fn create_options(&self) -> FeedOptions {
        let contents = if self.without_receipts {
            FeedContents::Rows
        } else if self.with_receipts || !(self.compact || self.is_stream()) {
            FeedContents::Receipts
        } else {
            FeedContents::Remittances
        };
        let default_limit = if self.is_stream() { MAX_FEED_PAGE_ROWS } else { SINGLE_PAGE_ROWS };
        FeedOptions {
            start: self.start.unwrap_or_default(),
            end: if self.follow { FeedEnd::Never } else { FeedEnd::Latest },
            contents,
            row_limit: self.limit.unwrap_or(default_limit),
            with_events: self.events,
        }
    }
}

fn print_failure(error: ClientError, cursor: EntryPosition, printer: Printer) -> Exit {
    let advice = match error {
        ClientError::Refused(Refusal::TooOld) => format!(
            "Block {} or one of its remittances is pruned, and too few archives have it. --start oldest skips pruned blocks, and --without-receipts needs no remittances. rebuild-statement reads a single archive.",
            cursor.height.max(1)
        ),
        ClientError::ArchivesUnavailable { .. } => {
            "Repeat the read once they answer. --start oldest skips pruned blocks.".into()
        }
        _ => String::new(),
    };
    RequestResult::from_error(None, error).print_with_advice(&advice, printer)
}

pub async fn print_pages(
    terminal: &Terminal,
    arguments: &PageArguments,
    scope: PageScope,
    printer: Printer,
) -> Result<Exit> {
    ensure!(
        !arguments.events || matches!(scope, PageScope::Bank(_)),
        "--events needs a whole bank, not an account"
    );
    let options = arguments.create_options();
    let mut stream = terminal.client.stream_feed_with(scope, options, move |own: VerifiedPage| {
        let page = &own.page;
        (page.next, page.is_complete, !page.rows.is_empty(), format_page(&own, printer.is_json))
    });
    let (mut cursor, mut is_in_outage) = (options.start, false);
    while let Some(result) = stream.receive_page().await {
        let (next, is_complete, has_rows, output) = match result {
            Ok(page) => page,
            Err(error) if arguments.follow && error.is_transient() => {
                if !std::mem::replace(&mut is_in_outage, true) {
                    printer
                        .print_note(&format!("warning: {error}; retrying until a replica answers"));
                }
                continue;
            }
            Err(error) => return Ok(print_failure(error, cursor, printer)),
        };
        if std::mem::take(&mut is_in_outage) {
            printer.print_note("A replica answers again.");
        }
        cursor = next;
        if stream.get_oldest_position() == Some(next) && !is_complete {
            printer.print_note(&format!("Starting at block {}, the oldest retained.", next.height));
            continue;
        }
        let is_last = !arguments.follow && (is_complete || !arguments.all);
        let has_output_failed = (has_rows || is_last) && !printer.print_bytes(&output);
        if is_last || has_output_failed {
            break;
        }
    }
    Ok(Exit::Success)
}

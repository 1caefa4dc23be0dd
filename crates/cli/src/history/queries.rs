//! Reads of history: `lookup`, `statement` and `feed`.

use anyhow::{Context, Result, ensure};
use clap::Args;
use wulan_client::Lookup;
use wulan_types::{BankId, PageScope, PublicKey, Reference, Rejection, RequestId};

use crate::history::feed::{PageArguments, print_pages};
use crate::history::statement::{ExportArguments, export_statement, parse_scope};
use crate::output::{Exit, Printer};
use crate::receipts::{RequestResult, Status};
use crate::terminal::{SubmissionArguments, Terminal};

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
#[command(group = clap::ArgGroup::new("period").conflicts_with_all(["start", "limit", "all", "follow", "compact", "with_receipts", "events"]))]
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

pub async fn run_lookup(arguments: LookupArguments, printer: Printer) -> Result<Exit> {
    let LookupArguments { request_id, reference, bank, submission } = arguments;
    ensure!(
        request_id.is_none_or(|id| id.terminal != PublicKey::default()),
        "that id belongs to an event of the ledger, not to a request; `wulan feed --events --start POSITION` has its receipt"
    );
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
        Ok(Lookup::Reserved(receipt)) => RequestResult::from_receipt(*receipt),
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

//! `return`: sends all or part of a credit back.

use std::path::PathBuf;

use anyhow::{Result, bail, ensure};
use clap::{ArgGroup, Args};
use wulan_client::{Client, ClientError};
use wulan_types::{
    EntryPosition, OriginalError, Receipt, Reference, Refusal, ReturnOrder, ReturnReason,
};

use crate::files::read_json_file;
use crate::output::{Exit, Printer};
use crate::parsers::parse_amount;
use crate::payments::references::TermArguments;
use crate::terminal::{SubmissionArguments, Terminal};

#[derive(Args)]
#[command(group(ArgGroup::new("credit").required(true)))]
pub struct ReturnArguments {
    /// The position of the credit, as `feed` and `statement` show it
    #[arg(long, value_name = "HEIGHT:INDEX", group = "credit")]
    original: Option<EntryPosition>,
    /// The receipt of the credit; it needs no replica that still holds the block
    #[arg(long, value_name = "FILE", group = "credit")]
    original_receipt: Option<PathBuf>,
    /// Accept a credit of retired keys that the members cannot confirm. Use it only for a receipt
    /// that you stored before the key change, or for a credit that your own books show
    #[arg(long)]
    allow_retired_keys: bool,
    /// A whole number of minor units [default: the credit's amount]
    #[arg(long, value_parser = parse_amount)]
    amount: Option<u64>,
    /// An ISO 20022 return reason, such as AC04 (closed account) or AM05 (duplicate)
    #[arg(long, value_name = "CODE")]
    reason: ReturnReason,
    /// A unique name of this return. Repeating the command then gives the first result
    #[arg(long, value_name = "TEXT")]
    reference: Reference,
    /// Text that travels with the return
    #[arg(long, value_name = "TEXT", default_value = "", hide_default_value = true)]
    remittance: String,
    #[command(flatten)]
    terms: TermArguments,
    #[command(flatten)]
    submission: SubmissionArguments,
}

const ADVICE: &str = "--allow-retired-keys accepts a credit that you know to be real";

async fn fetch_credit(client: &Client, position: EntryPosition) -> Result<Receipt> {
    let result = match client.fetch_receipt(position).await {
        // `confirm_credit` decides whether that is an error.
        Err(ClientError::UnconfirmedReceipt(_)) => client.fetch_unconfirmed_receipt(position).await,
        result => result,
    };
    match result {
        Ok(receipt) => Ok(receipt),
        Err(ClientError::Refused(Refusal::NotAuthorized | Refusal::Undecided)) => bail!(
            "--original is {position}, but the replicas have no credit there that this key may read"
        ),
        Err(error) => bail!(
            "cannot fetch the credit at {position}: {error}; --original-receipt takes a stored receipt"
        ),
    }
}

async fn confirm_credit(
    terminal: &Terminal,
    credit: &Receipt,
    allow_retired_keys: bool,
) -> Result<()> {
    ensure!(terminal.cluster.verify_receipt_signatures(credit), OriginalError::InvalidReceipt);
    match terminal.client.require_confirmation(credit).await {
        Err(ClientError::ForgedReceipt(position)) => {
            bail!(
                "the receipt is signed with retired keys, and the ledger has no such credit at {position}"
            )
        }
        Err(error) if !allow_retired_keys => bail!("cannot confirm the credit: {error}; {ADVICE}"),
        _ => Ok(()),
    }
}

pub async fn run_return(arguments: ReturnArguments, printer: Printer) -> Result<Exit> {
    let ReturnArguments { amount, reason, reference, remittance, submission, .. } = arguments;
    let terminal = submission.terminal.create_terminal(None)?;
    let credit = match arguments.original {
        Some(position) => fetch_credit(&terminal.client, position).await?,
        None => {
            let credit =
                read_json_file(&arguments.original_receipt.unwrap_or_default(), "a receipt")?;
            // The receipt may be of a new key, or of one whose retirement is not known here.
            _ = terminal.client.refresh_key_history().await;
            credit
        }
    };
    confirm_credit(&terminal, &credit, arguments.allow_retired_keys).await?;
    let (order, remittance) = (ReturnOrder { amount, reason, reference }, remittance.as_bytes());
    let operation = terminal
        .cluster
        .create_return(&credit, order, remittance)?
        .with_terms(arguments.terms.get_terms());
    submission.submit_operation(&terminal, operation, remittance, printer).await
}

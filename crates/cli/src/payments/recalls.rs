//! `recall`: asks another bank to return a payment, or answers such a request.

use anyhow::Result;
use clap::Args;
use wulan_types::{AccountId, Operation, RecallKind, Reference};

use crate::output::{Exit, Printer};
use crate::parsers::parse_amount;
use crate::payments::references::TermArguments;
use crate::terminal::SubmissionArguments;

#[derive(Args)]
pub struct RecallArguments {
    /// This bank's account of the payment, such as 7-1042
    #[arg(long, value_name = "ACCOUNT")]
    from: AccountId,
    /// The other bank's account
    #[arg(long, value_name = "ACCOUNT")]
    to: AccountId,
    /// The amount in question, in minor units; nothing moves
    #[arg(long, value_parser = parse_amount)]
    amount: u64,
    /// A unique name of this message. Repeating the command then delivers it once
    #[arg(long, value_name = "TEXT")]
    reference: Reference,
    /// The message, which names the payment and the reason
    #[arg(long, value_name = "TEXT")]
    remittance: String,
    /// Send the answer to a recall. To agree, use `wulan return` instead
    #[arg(long)]
    answer: bool,
    #[command(flatten)]
    terms: TermArguments,
    #[command(flatten)]
    submission: SubmissionArguments,
}

pub async fn run_recall(arguments: RecallArguments, printer: Printer) -> Result<Exit> {
    let RecallArguments { from, to, amount, reference, remittance, answer, terms, submission } =
        arguments;
    let kind = if answer { RecallKind::Answer } else { RecallKind::Request };
    let operation =
        Operation::create_recall(kind, from, to, amount, reference, remittance.as_bytes())
            .with_terms(terms.get_terms());
    let terminal = submission.terminal.create_terminal(Some(from.bank))?;
    submission.submit_operation(&terminal, operation, remittance.as_bytes(), printer).await
}

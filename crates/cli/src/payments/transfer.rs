//! `transfer` and `balance`: the ordered requests of a terminal.

use anyhow::{Context, Result, ensure};
use clap::Args;
use clap::builder::BoolishValueParser;
use wulan_types::{AccountId, Operation, Reference};

use crate::output::{Exit, Printer};
use crate::parsers::parse_amount;
use crate::payments::payment_file::{FileArguments, run_file_transfer};
use crate::payments::references::TermArguments;
use crate::run_async;
use crate::terminal::SubmissionArguments;

#[derive(Args)]
pub struct TransferArguments {
    /// The account to debit, such as 7-1042
    #[arg(long, value_name = "ACCOUNT", required_unless_present = "file")]
    from: Option<AccountId>,
    /// The account to credit
    #[arg(long, value_name = "ACCOUNT", required_unless_present = "file")]
    to: Option<AccountId>,
    /// A whole number of minor units, such as cents
    #[arg(long, value_parser = parse_amount, required_unless_present = "file")]
    amount: Option<u64>,
    /// Text that travels with the payment
    #[arg(long, value_name = "TEXT", default_value = "", hide_default_value = true)]
    remittance: String,
    /// A unique name of up to 36 characters, such as an invoice number. Repeating the command then
    /// returns the first result instead of paying again
    #[arg(long, value_name = "TEXT")]
    reference: Option<Reference>,
    /// Pay without --reference. Each run is then a new payment, also a repeat after a timeout
    #[arg(long, env = "WULAN_ALLOW_UNREFERENCED", value_parser = BoolishValueParser::new())]
    allow_unreferenced: bool,
    #[command(flatten)]
    terms: TermArguments,
    #[command(flatten)]
    submission: SubmissionArguments,
    #[command(flatten)]
    many: FileArguments,
}

#[derive(Args)]
pub struct BalanceArguments {
    /// An account of the key's bank, such as 7-1042
    account: AccountId,
    #[command(flatten)]
    submission: SubmissionArguments,
}

pub fn run_transfer(arguments: TransferArguments, printer: Printer) -> Result<Exit> {
    let TransferArguments {
        from, to, amount, remittance, reference, terms, submission, many, ..
    } = arguments;
    let terms = terms.get_terms();
    if let Some(path) = &many.file {
        ensure!(
            terms.is_default(),
            "--date, --accepted-at, --deadline and --final-rejection do not apply to --file, which states its own dates"
        );
        return run_file_transfer(path, &many, &submission.terminal, printer);
    }
    let ((from, to), amount) =
        from.zip(to).zip(amount).context("--from, --to and --amount are required")?;
    ensure!(
        reference.is_some() || arguments.allow_unreferenced,
        "--reference is missing, so a repeat of this command would pay again; pass the payment's --reference and --date, or --allow-unreferenced"
    );
    let terminal = submission.terminal.create_terminal(Some(from.bank))?;
    let operation = Operation::create_transfer(from, to, amount, reference, remittance.as_bytes())
        .with_terms(terms);
    run_async(submission.submit_operation(&terminal, operation, remittance.as_bytes(), printer))
}

pub async fn run_balance(arguments: BalanceArguments, printer: Printer) -> Result<Exit> {
    let BalanceArguments { account, submission } = arguments;
    let terminal = submission.terminal.create_terminal(Some(account.bank))?;
    submission.submit_operation(&terminal, Operation::Balance { account }, &[], printer).await
}

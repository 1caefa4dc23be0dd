//! `accept` and `decline`, and the options that make a bank's credits two-phase.

use anyhow::{Result, ensure};
use clap::Args;
use wulan_client::ClientError;
use wulan_types::{
    AcceptanceRule, AccountId, BankId, DEFAULT_ACCEPTANCE_TIMEOUT, EntryPosition,
    MAX_ACCEPTANCE_TIMEOUT, Outcome, Receipt, Refusal, ReservationAnswer, ReturnReason, SECOND,
};

use crate::output::{Exit, Printer};
use crate::parsers::parse_account_range;
use crate::receipts::RequestResult;
use crate::terminal::SubmissionArguments;

#[derive(Args)]
pub struct AnswerArguments {
    /// The position of the reservation, as `feed --events` shows it
    #[arg(value_name = "HEIGHT:INDEX")]
    reservation: EntryPosition,
    #[command(flatten)]
    submission: SubmissionArguments,
}

#[derive(Args)]
pub struct AcceptanceArguments {
    /// Only for this account or inclusive range, such as 7-100..7-199 [default: all of the bank's]
    #[arg(long, value_name = "FIRST[..LAST]", value_parser = parse_account_range)]
    accounts: Option<(AccountId, AccountId)>,
    /// The seconds after which a payment without an answer times out
    #[arg(
        long,
        value_name = "SECONDS",
        default_value_t = DEFAULT_ACCEPTANCE_TIMEOUT / SECOND,
        value_parser = clap::value_parser!(u64).range(1..=MAX_ACCEPTANCE_TIMEOUT / SECOND)
    )]
    within: u64,
    /// Let all credits settle at once again
    #[arg(long, conflicts_with_all = ["accounts", "within"])]
    remove: bool,
}

impl AcceptanceArguments {
    pub fn create_rule(&self, bank: BankId) -> Result<Option<AcceptanceRule>> {
        let (mut first_account, mut last_account) = (0, u32::MAX);
        if let Some((first, last)) = self.accounts {
            ensure!(
                first.bank == bank && last.bank == bank,
                "--accounts is {first}..{last}, expected accounts of bank {bank}"
            );
            (first_account, last_account) = (first.number, last.number);
        }
        let timeout_us = self.within * SECOND;
        Ok((!self.remove).then_some(AcceptanceRule { first_account, last_account, timeout_us }))
    }
}

/// Prints the payment's result. It succeeds if that is the one which the answer asks for.
pub async fn run_answer(
    AnswerArguments { reservation, submission }: AnswerArguments,
    decline_reason: Option<ReturnReason>,
    printer: Printer,
) -> Result<Exit> {
    submission.check_receipt_path()?;
    let terminal = submission.terminal.create_terminal(None)?;
    let answers = [ReservationAnswer { reservation, decline_reason }];
    let result = terminal.client.answer_reservations(&answers).await.and_then(|mut receipts| {
        let is_final = |receipt: &Receipt| receipt.get_reservation_position().is_none();
        receipts.pop().filter(is_final).ok_or(ClientError::Refused(Refusal::NotAuthorized))
    });
    let mut receipt = match result {
        Ok(receipt) => receipt,
        Err(error) => {
            let advice = match error {
                ClientError::Refused(Refusal::NotAuthorized) => {
                    format!("{reservation} is no reservation of a credit that this key may answer.")
                }
                _ => "The answer may have taken effect, if this is a key of the payee's bank. Run the same command again.".into(),
            };
            return Ok(RequestResult::from_error(None, error).print_with_advice(&advice, printer));
        }
    };
    terminal.client.complete_receipt(&mut receipt).await;
    let is_expected = (receipt.proof.entry.outcome == Outcome::Settled) == decline_reason.is_none();
    let advice =
        if is_expected { "" } else { "The answer changed nothing, and this result is final." };
    submission
        .report_result(&terminal, RequestResult::from_receipt(receipt), advice, printer)
        .await;
    Ok(if is_expected { Exit::Success } else { Exit::Rejected })
}

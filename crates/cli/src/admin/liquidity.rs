//! `liquidity`, `fund` and `defund`, and the options of alerts.

use anyhow::{Context, Result, ensure};
use clap::Args;
use serde_json::json;
use wulan_types::{
    AccountId, AlertRule, FundingDirection, FundingOrder, MAX_ALERT_RULES, Operation, PageScope,
    Reference,
};

use crate::descriptions::{describe_report, describe_rule};
use crate::files::write_json_file;
use crate::history::statement::parse_scope;
use crate::output::{Exit, Printer};
use crate::parsers::parse_amount;
use crate::receipts::RequestResult;
use crate::terminal::SubmissionArguments;

#[derive(Args)]
pub struct LiquidityArguments {
    /// An account of the key's bank such as 7-1042, or the whole bank, such as 7
    #[arg(value_name = "ACCOUNT_OR_BANK", value_parser = parse_scope)]
    scope: PageScope,
    #[command(flatten)]
    submission: SubmissionArguments,
}

#[derive(Args)]
pub struct FundingArguments {
    /// An account of any bank, such as 7-1042
    #[arg(long)]
    account: AccountId,
    /// A whole number of minor units
    #[arg(long, value_parser = parse_amount)]
    amount: u64,
    /// The name of the central bank's transfer. An order takes effect once for each, for ever
    #[arg(long, value_name = "TEXT")]
    reference: Reference,
    #[command(flatten)]
    submission: SubmissionArguments,
}

#[derive(Args)]
#[group(required = true)]
pub struct AlertArguments {
    /// Alert while an account's available balance is below an amount, such as 7-1=500000
    #[arg(long, value_name = "ACCOUNT=AMOUNT", value_parser = parse_threshold)]
    floor: Vec<(AccountId, u64)>,
    /// Alert while it is above an amount
    #[arg(long, value_name = "ACCOUNT=AMOUNT", value_parser = parse_threshold)]
    ceiling: Vec<(AccountId, u64)>,
    /// Alert while the bank uses at least this much of its debit cap
    #[arg(long, value_name = "PERCENT", value_parser = clap::value_parser!(u8).range(1..=100))]
    cap_percent: Vec<u8>,
    /// Have no alerts
    #[arg(long, conflicts_with_all = ["floor", "ceiling", "cap_percent"])]
    remove: bool,
}

fn parse_threshold(text: &str) -> Result<(AccountId, u64)> {
    let (account, amount) =
        text.split_once('=').context("expected ACCOUNT=AMOUNT, such as 7-1=500000")?;
    Ok((account.parse()?, parse_amount(amount)?))
}

impl AlertArguments {
    pub fn into_rules(self) -> Result<Vec<AlertRule>> {
        let floors =
            self.floor.into_iter().map(|(account, amount)| AlertRule::Floor { account, amount });
        let ceilings = self
            .ceiling
            .into_iter()
            .map(|(account, amount)| AlertRule::Ceiling { account, amount });
        let usages = self.cap_percent.into_iter().map(|percent| AlertRule::CapUsage { percent });
        let rules = Vec::from_iter(floors.chain(ceilings).chain(usages));
        let count = rules.len();
        ensure!(
            count <= MAX_ALERT_RULES,
            "there are {count} alerts, the limit is {MAX_ALERT_RULES}"
        );
        for (index, rule) in rules.iter().enumerate() {
            ensure!(
                !rules[..index].contains(rule),
                "the alert \"{}\" is named twice",
                describe_rule(rule)
            );
        }
        Ok(rules)
    }
}

pub async fn run_liquidity(arguments: LiquidityArguments, printer: Printer) -> Result<Exit> {
    let LiquidityArguments { scope, submission } = arguments;
    submission.check_receipt_path()?;
    let terminal = submission.terminal.create_terminal(Some(scope.get_bank()))?;
    let (result, currency) =
        tokio::join!(terminal.client.read_liquidity(scope), terminal.client.read_currency());
    let ((report, receipt), currency) = match result.and_then(|own| Ok((own, currency?))) {
        Ok(values) => values,
        Err(error) => {
            return Ok(RequestResult::from_error(None, error).print_with_advice("", printer));
        }
    };
    submission.receipt.map(|path| write_json_file(&path, &receipt)).transpose()?;
    let value = json!({"report": report, "currency": currency, "receipt": receipt});
    printer.print_result(&value, &describe_report(&report, currency));
    Ok(Exit::Success)
}

pub async fn run_funding(
    FundingArguments { account, amount, reference, submission }: FundingArguments,
    direction: FundingDirection,
    printer: Printer,
) -> Result<Exit> {
    let operation =
        Operation::Funding(FundingOrder { direction, account, amount, reference }.into());
    submission
        .submit_operation(&submission.terminal.create_terminal(None)?, operation, &[], printer)
        .await
}

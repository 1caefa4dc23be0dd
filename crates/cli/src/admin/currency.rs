//! `currency`, and amounts in the ledger's currency.

use anyhow::Result;
use serde_json::json;

use crate::descriptions::describe_currency;
use crate::output::{Exit, Printer};
use crate::receipts::RequestResult;
use crate::terminal::TerminalArguments;

pub async fn run_currency(arguments: TerminalArguments, printer: Printer) -> Result<Exit> {
    let currency = match arguments.create_terminal(None)?.client.read_currency().await {
        Ok(currency) => currency,
        Err(error) => {
            return Ok(RequestResult::from_error(None, error).print_with_advice("", printer));
        }
    };
    let missing_text = "none; `wulan admin propose currency` sets one";
    printer.print_result(
        &json!({"currency": currency}),
        &currency.map_or(missing_text.into(), describe_currency),
    );
    Ok(Exit::Success)
}

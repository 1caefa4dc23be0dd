//! `currency`, and amounts in the ledger's currency.

use anyhow::Result;
use serde_json::json;
use wulan_types::Currency;

use crate::output::{Exit, Printer};
use crate::receipts::RequestResult;
use crate::terminal::TerminalArguments;

/// Formats `minor_units` as `EUR 12.50`, or as `1250` without a currency.
pub fn describe_amount(minor_units: impl Into<i128>, currency: Option<Currency>) -> String {
    match currency {
        Some(currency) => {
            format!("{} {}", currency.get_code(), currency.format_amount(minor_units))
        }
        None => minor_units.into().to_string(),
    }
}

pub fn describe_currency(currency: Currency) -> String {
    format!("{currency}, so 1250 minor units are {}", describe_amount(1250, Some(currency)))
}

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

//! Parsers of the values that several commands take.

use anyhow::{Context, Result, ensure};
use wulan_types::AccountId;

/// Accepts digits only, because "12.50" or "1,000" could mean several amounts.
pub fn parse_amount(text: &str) -> Result<u64> {
    text.parse().ok().with_context(|| {
        format!("expected a whole number of minor units up to {}, such as 1250 for 12.50", u64::MAX)
    })
}

pub fn parse_account_range(text: &str) -> Result<(AccountId, AccountId)> {
    let (first, last) = text.split_once("..").unwrap_or((text, text));
    let (first, last) = (first.parse()?, last.parse()?);
    ensure!(first <= last, "account {first} comes after {last}");
    Ok((first, last))
}

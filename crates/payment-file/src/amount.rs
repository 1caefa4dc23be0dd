//! Amounts in the number format that the user names. No format is detected.

use std::str::FromStr;

use anyhow::{Context, Error, Result, ensure};
use wulan_types::Currency;

const SPACES: [char; 3] = [' ', '\u{a0}', '\u{202f}'];

/// How a file writes amounts. The default is whole minor units without separators.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub struct AmountFormat {
    group_separator: Option<char>,
    decimal_separator: Option<char>,
    /// The number of decimal places of one minor unit.
    decimal_count: usize,
}

impl FromStr for AmountFormat {
    type Err = Error;

    /// Parses an example such as `1,234.56` or `1234,567`. The digits are fixed, because `1234.00`
    /// could mean minor units with decimals that are always zero.
    fn from_str(example: &str) -> Result<Self> {
        let parse_example = || {
            let (group, fraction) = example.strip_prefix('1')?.split_once("234")?;
            let group_separator = match group {
                "" => None,
                "," | "." | " " | "'" => group.chars().next(),
                _ => return None,
            };
            let mut decimals = fraction.chars();
            let decimal_separator = decimals.next();
            let decimals = decimals.as_str();
            let is_valid = decimal_separator.is_none_or(|separator| {
                ".,".contains(separator)
                    && Some(separator) != group_separator
                    && ["56", "567", "5678"].contains(&decimals)
            });
            let decimal_count = decimals.len();
            is_valid.then_some(Self { group_separator, decimal_separator, decimal_count })
        };
        parse_example().context(
            "expected the digits 123456 as the file would write that many minor units, such as 1234.56 or 1,234.56 or 1.234,56; 1234.567 if the minor unit is a thousandth, and 1,234 for whole minor units",
        )
    }
}

fn is_digits(text: &str) -> bool {
    !text.is_empty() && text.bytes().all(|byte| byte.is_ascii_digit())
}

impl AmountFormat {
    /// Returns the amount in minor units. It never rounds.
    pub fn parse_amount(&self, text: &str) -> Result<u64> {
        self.convert_digits(&text.replace(SPACES, " ")).with_context(|| {
            if text.to_uppercase().contains("E+") {
                format!("amount {text:?} has an exponent, which may hide digits; format the column as a number")
            } else if *self == Self::default() {
                format!(
                    "amount {text:?} is not a whole number of minor units below 2^64; for separators or decimals, name the file's format, such as --amount-format 1,234.56"
                )
            } else {
                format!(
                    "amount {text:?} does not match --amount-format, has more than {} decimals, or is too large",
                    self.decimal_count
                )
            }
        })
    }

    fn convert_digits(&self, text: &str) -> Option<u64> {
        let parts = self.decimal_separator.and_then(|separator| text.split_once(separator));
        let (whole, fraction) = parts.unwrap_or((text, ""));
        let groups: Vec<_> = whole.split(|symbol| Some(symbol) == self.group_separator).collect();
        let (first, others) = groups.split_first()?;
        let is_valid = groups.iter().all(|group| is_digits(group))
            && (others.is_empty() || (first.len() <= 3 && !first.starts_with('0')))
            && others.iter().all(|group| group.len() == 3)
            && (parts.is_none() || is_digits(fraction))
            && fraction.len() <= self.decimal_count;
        let width = self.decimal_count;
        is_valid.then(|| format!("{}{fraction:0<width$}", groups.concat()))?.parse().ok()
    }
}

/// Converts an XML Schema decimal to minor units of `currency`. It never rounds.
pub(crate) fn parse_decimal(text: &str, currency: Currency) -> Result<u64> {
    let decimal_count = currency.get_exponent().into();
    let format =
        AmountFormat { group_separator: None, decimal_separator: Some('.'), decimal_count };
    let unsigned = text.strip_prefix('+').unwrap_or(text);
    let (whole, fraction) = unsigned.split_once('.').unwrap_or((unsigned, ""));
    let amount = match fraction.trim_end_matches('0') {
        "" if fraction.is_empty() => format.convert_digits(whole),
        "" => format.convert_digits(&format!("0{whole}")),
        fraction => format.convert_digits(&format!("0{whole}.{fraction}")),
    };
    amount.with_context(|| {
        format!("{text:?} is not an amount in {currency}; expected digits with at most {decimal_count} decimals after a point, below 2^64 minor units")
    })
}

/// What a CSV and its amount format state about the currency.
#[derive(Debug, Default)]
pub(crate) struct DeclaredCurrency {
    /// The first title or filled cell that names the currency, and its line.
    code: Option<(String, u64)>,
    /// Zero for whole minor units, which fit any currency.
    decimal_count: usize,
}

impl DeclaredCurrency {
    pub fn new(format: AmountFormat) -> Self {
        Self { code: None, decimal_count: format.decimal_count }
    }

    pub fn add_code(&mut self, code: &str, line: u64) -> Result<()> {
        let (first_code, first_line) = self.code.get_or_insert_with(|| (code.into(), line));
        ensure!(
            code.eq_ignore_ascii_case(first_code),
            "currency is {code:?}, but {first_code:?} on line {first_line}"
        );
        Ok(())
    }

    pub fn is_empty(&self) -> bool {
        self.code.is_none() && self.decimal_count == 0
    }

    pub fn check_currency(&self, ledger_currency: Option<Currency>) -> Result<()> {
        if let Some((code, line)) = &self.code {
            let currency = ledger_currency.with_context(|| {
                format!("line {line}: currency is {code:?}, but the ledger has no currency; check it, then pass --ignore-column currency")
            })?;
            ensure!(
                code.eq_ignore_ascii_case(currency.get_code()),
                "line {line}: currency is {code:?}, but the ledger's is {currency}"
            );
        }
        if let Some(currency) = ledger_currency {
            ensure!(
                [0, currency.get_exponent().into()].contains(&self.decimal_count),
                "--amount-format has {} decimals, but the ledger's currency is {currency}",
                self.decimal_count
            );
        }
        Ok(())
    }
}

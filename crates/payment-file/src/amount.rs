//! Amounts in the number format that the user names. No format is detected.

use std::str::FromStr;

use anyhow::{Context, Error, Result};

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

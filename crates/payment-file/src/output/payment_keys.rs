//! What two rows share if they may be one payment, in any form in which a file is saved.

use itertools::iproduct;
use wulan_types::AccountId;

use super::earlier_results::{EarlierResults, fold_text};
use super::results::AMOUNT_COLUMN;
use crate::AmountFormat;
use crate::list::is_generated_reference;
use crate::spreadsheet::may_be_reformatted;

/// A spreadsheet rounds or truncates a number to this many digits.
const SIGNIFICANT_DIGITS: usize = 15;

/// The accounts, the amount and the folded remittance.
pub(super) type PaymentKey = (AccountId, AccountId, u64, String);

/// Lists what a spreadsheet can keep of an own reference, or `None` if it could become any other.
/// A generated reference of an offered file also gets `None`, because it tells no two payments apart.
pub(crate) fn fold_references(text: Option<&str>) -> Vec<Option<String>> {
    let Some(text) = text else { return vec![None] };
    if text.is_empty() || !text.bytes().all(|byte| byte.is_ascii_digit()) {
        let is_stable = !may_be_reformatted(text) && !is_generated_reference(text);
        return vec![is_stable.then(|| fold_text(text))];
    }
    let digits = text.trim_start_matches('0');
    let (kept, dropped) = digits.split_at(digits.len().min(SIGNIFICANT_DIGITS));
    let rounded = kept.parse::<u64>().ok().filter(|_| dropped >= "5");
    let rounded = rounded.map(|own| format!("{:.SIGNIFICANT_DIGITS$}", (own + 1).to_string()));
    [kept.into()].into_iter().chain(rounded).map(Some).collect()
}

/// `cells` are those of all columns that can be the remittance.
pub(super) fn fold_remittances<'a>(cells: impl Iterator<Item = &'a str>) -> Vec<String> {
    let texts = Vec::from_iter(cells.map(fold_text));
    if texts.is_empty() { vec![String::new()] } else { texts }
}

/// A program that saves results again may write `1250` as `1250.0` or `1250.00`.
fn strip_zero_fraction(cell: &str) -> &str {
    let parts = cell.rsplit_once(['.', ',']).filter(|(_, own)| ["0", "00"].contains(own));
    parts.map_or(cell, |(whole, _)| whole)
}

/// Lists what `cell` may have meant in the results of release 0.5.0, whose format is unknown.
fn guess_amounts(cell: &str, format: AmountFormat) -> Vec<u64> {
    let digits = cell.replace(|symbol: char| !symbol.is_ascii_digit(), "");
    // A spreadsheet drops the zeros that end a fraction.
    let zero_count = if digits == cell { 0 } else { 2 };
    let amounts = (0..=zero_count)
        .map(|count| AmountFormat::default().parse_amount(&(digits.clone() + &"0".repeat(count))));
    amounts
        .chain([cell, strip_zero_fraction(cell)].map(|own| format.parse_amount(own)))
        .flatten()
        .collect()
}

/// The columns of a results file that can describe its payments.
pub(super) struct PaymentColumns {
    /// Those of the two accounts, the amount and the remittance.
    inputs: [Vec<usize>; 4],
    minor_amount: Option<usize>,
}

impl PaymentColumns {
    pub fn new(results: &EarlierResults) -> Self {
        Self {
            inputs: ["from", "to", "amount", "remittance"]
                .map(|own| results.find_input_columns(own)),
            minor_amount: results.find_result_column(AMOUNT_COLUMN),
        }
    }

    /// Lists the payments that the current row of `results` can be. `format` is that of the new list.
    pub fn list_keys(&self, results: &EarlierResults, format: AmountFormat) -> Vec<PaymentKey> {
        let [from, to, amount, remittance] = (self.inputs.each_ref())
            .map(|columns| columns.iter().map(|&column| results.get_cell(Some(column)).trim()));
        let [from, to] = [from, to].map(|cells| cells.flat_map(str::parse::<AccountId>));
        let amounts = match strip_zero_fraction(results.get_cell(self.minor_amount)).parse() {
            Ok(amount) => vec![amount],
            Err(_) => amount.flat_map(|cell| guess_amounts(cell, format)).collect(),
        };
        iproduct!(from, to, amounts, fold_remittances(remittance)).collect()
    }
}

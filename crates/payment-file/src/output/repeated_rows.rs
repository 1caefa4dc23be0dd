//! Stops a list that repeats the rows of another list at its path.
//!
//! The ledger cannot tell such a list from further payments. A copy whose id or date was changed
//! keeps the other of the two.

use std::collections::{BTreeMap, HashMap, HashSet};
use std::iter::successors;
use std::path::Path;

use anyhow::{Result, bail};
use wulan_types::Height;

use super::OutputPaths;
use super::earlier_results::{EarlierResults, fold_text, visit_results};
use super::payment_keys::{PaymentColumns, PaymentKey, fold_references, fold_remittances};
use super::results::{format_added_id, strip_added_suffix, strip_unpaid_suffix};
use crate::csv_input::REFERENCE_COLUMN;
use crate::csv_input::sheet::find_columns;
use crate::list::{CsvIdentity, PaymentList, Row, is_generated_reference};
use crate::spreadsheet::escape_cell;

fn strip_unpaid_suffixes(id: &str) -> &str {
    strip_unpaid_suffix(id).map_or(id, strip_unpaid_suffixes)
}

/// Returns whether the offer `offer_id` was selected from, or added to, the rows of the list `id`.
fn is_source_list(id: &str, offer_id: &str) -> bool {
    let unpaid_ids = successors(Some(offer_id), |own| strip_unpaid_suffix(own));
    let added_ids =
        successors(Some(strip_unpaid_suffixes(offer_id)), |own| strip_added_suffix(own));
    unpaid_ids.chain(added_ids).any(|own| fold_text(own) == fold_text(id))
}

/// Returns whether the list `id` is `source_id`, or was offered by it or by one of its offers.
fn is_offer_of(id: &str, source_id: &str) -> bool {
    successors(Some(id), |own| strip_added_suffix(own).or_else(|| strip_unpaid_suffix(own)))
        .any(|own| fold_text(own) == fold_text(source_id))
}

/// Returns whether the generated references of the list `id` and of the offer `offer_id` follow from
/// the same rows. Those of a list's added rows and of its unpaid rows do not.
fn has_common_rows(id: &str, offer_id: &str) -> bool {
    fold_text(strip_unpaid_suffixes(id)) == fold_text(strip_unpaid_suffixes(offer_id))
        || is_offer_of(id, offer_id)
}

/// Why rows are compared.
#[derive(Clone, Copy)]
pub(super) enum RunKind<'a> {
    NewList,
    /// Of a list that was declared at this height.
    Rerun(Height),
    /// They are about to be offered, and the list's other rows have these references.
    Offer(&'a HashSet<String>),
}

/// The rows that a run would pay, and the latest other list that may have paid each.
struct Comparison<'a> {
    list: &'a PaymentList,
    identity: &'a CsvIdentity,
    run: RunKind<'a>,
    /// The row indexes by their folded references. A derived reference has none.
    rows: HashMap<PaymentKey, HashMap<Option<String>, Vec<usize>>>,
    /// The name and the results path of each list that was compared.
    other_lists: Vec<(String, String)>,
    /// An index into `other_lists`, by row index.
    repeats: BTreeMap<usize, usize>,
}

impl<'a> Comparison<'a> {
    fn new(list: &'a PaymentList, identity: &'a CsvIdentity, run: RunKind<'a>) -> Self {
        let (rows, other_lists, repeats) = Default::default();
        Self { list, identity, run, rows, other_lists, repeats }
    }

    fn index_rows(&mut self, row_indexes: &[usize]) {
        let columns = find_columns(self.list.get_header(), "remittance");
        for &index in row_indexes {
            let Row { payment: own, reference, .. } = &self.list.rows[index];
            let own_reference = Some(reference.as_str());
            let names =
                fold_references(own_reference.filter(|_| !self.identity.has_derived_references));
            let get_cell = |&column| self.list.list_cells(index).nth(column).unwrap_or_default();
            for text in fold_remittances(columns.iter().map(get_cell)) {
                let groups = self.rows.entry((own.from, own.to, own.amount, text)).or_default();
                names.iter().for_each(|name| groups.entry(name.clone()).or_default().push(index));
            }
        }
    }

    /// With `is_related_offer`, the ledger already tells the rows with generated references apart.
    fn compare_results(
        &mut self,
        path: &Path,
        mut results: EarlierResults,
        is_related_offer: bool,
    ) -> Result<()> {
        let columns = PaymentColumns::new(&results);
        let own_references = results.find_input_columns("reference");
        let [status, height, reference] =
            ["status", "height", REFERENCE_COLUMN].map(|name| results.find_result_column(name));
        let has_same_date = results.date == self.identity.declaration.date;
        let mut expanded_keys = HashSet::new();
        let list_index = self.other_lists.len();
        let name = format!("{}@{}", results.list_id, results.date);
        self.other_lists.push((name, path.display().to_string()));
        loop {
            let get_cell = |column| results.get_cell(column).trim();
            let own_reference = own_references.last().map(|&column| get_cell(Some(column)));
            let is_declared_row = has_same_date
                && matches!(self.run, RunKind::Offer(own) if own.contains(get_cell(reference)));
            let is_related_row =
                is_related_offer && own_reference.is_some_and(is_generated_reference);
            // The list's first run has seen what was paid by then.
            let is_accepted_row = match (self.run, get_cell(height).parse::<Height>()) {
                (RunKind::Rerun(declared_height), Ok(height)) => height <= declared_height,
                (RunKind::Rerun(_), Err(_)) => !has_same_date,
                _ => false,
            };
            let may_be_paid = !is_declared_row
                && !is_related_row
                && !is_accepted_row
                && !["rejected", "not_sent"].contains(&get_cell(status));
            let folded = fold_references(own_reference.filter(|_| own_references.len() == 1));
            let keys =
                may_be_paid.then(|| columns.list_keys(&results, self.identity.amount_format));
            for key in keys.into_iter().flatten() {
                let Some(groups) = self.rows.get(&key) else { continue };
                let mut names = [&folded[..], &[None]].concat();
                if folded == [None] && expanded_keys.insert(key) {
                    names.extend(groups.keys().cloned());
                }
                for name in names {
                    let Some(indexes) = groups.get(&name) else { continue };
                    // With one date and one reference, the ledger pays only one of the two rows.
                    let is_protected = |index: usize| {
                        let own = escape_cell(self.list.rows[index].reference.as_str());
                        has_same_date && own == get_cell(reference)
                    };
                    // One row of a group shows its repeat, which keeps the work linear.
                    if let Some(&index) = indexes.first().filter(|&&index| !is_protected(index)) {
                        self.repeats.insert(index, list_index);
                    }
                }
            }
            if !results.read_next_row()? {
                return Ok(());
            }
        }
    }
}

/// Returns whether `repeated_lists` has `name`, which is `ID@DATE`.
pub(super) fn is_list_repeated(repeated_lists: &[String], name: &str) -> bool {
    repeated_lists.iter().any(|own| fold_text(own) == fold_text(name))
}

/// Fails if a row of `list` at `row_indexes` may be paid by another list with its id or its date, unless
/// `repeated_lists` names the latest such list.
pub(super) fn check_repeated_rows(
    paths: &OutputPaths,
    (list, identity): (&PaymentList, &CsvIdentity),
    row_indexes: &[usize],
    run: RunKind,
    repeated_lists: &[String],
) -> Result<()> {
    let mut comparison = Comparison::new(list, identity, run);
    let has_offered_references = identity.is_offered && !identity.has_derived_references;
    let offer_id = match run {
        RunKind::Offer(_) => Some(format_added_id(identity)),
        _ => has_offered_references.then(|| identity.id.0.to_string()),
    };
    visit_results(paths, |path, results| {
        let has_same_date = results.date == identity.declaration.date;
        let is_related = match has_same_date {
            // Release 0.5.0 named no list, so only the references show which results are the original's.
            true if results.list_id.is_empty() => match run {
                RunKind::NewList => !has_offered_references,
                RunKind::Rerun(_) => false,
                RunKind::Offer(_) => true,
            },
            true => match (&offer_id, run) {
                (Some(offer_id), _) => !is_source_list(&results.list_id, offer_id),
                (None, RunKind::Rerun(_)) => !is_offer_of(&results.list_id, &identity.id.0),
                (None, _) => results.list_id != escape_cell(&identity.id.0),
            },
            false => !results.list_id.is_empty() && is_offer_of(&results.list_id, &identity.id.0),
        };
        if !is_related {
            return Ok(());
        }
        if comparison.other_lists.is_empty() {
            comparison.index_rows(row_indexes);
        }
        let is_related_offer = has_same_date
            && offer_id.as_ref().is_some_and(|own| has_common_rows(&results.list_id, own));
        comparison.compare_results(path, results, is_related_offer)
    })?;
    let Comparison { other_lists, repeats, .. } = comparison;
    let mut lines = BTreeMap::new();
    for (row_index, list_index) in repeats {
        let ((name, path), line) = (&other_lists[list_index], list.rows[row_index].line);
        if !is_list_repeated(repeated_lists, name) {
            lines
                .entry(name)
                .or_insert_with(|| format!("\n  line {line} is in {path}: --repeat-list {name:?}"));
        }
    }
    if !lines.is_empty() {
        bail!(
            "another list with its id or its date may have paid equal rows. To continue that list, restore its id and date. Only if all equal rows are further payments, pass each option:{}",
            String::from_iter(lines.into_values())
        );
    }
    Ok(())
}

//! Finds the rows that an edit has added to a declared list.

use std::collections::HashSet;

use wulan_client::ClientError;
use wulan_types::{PaymentStatus, StatusSubject};

use super::declaration::{list_secrets, read_derived_statuses};
use super::{Ledger, OfferedRow};
use crate::list::{CsvIdentity, PaymentList, Row, hide_reference};
use crate::spreadsheet::escape_cell;

/// How many ends of the declared rows are tried, after the last known row and before the file's end.
const PREFIX_COUNT: usize = 32;

/// Returns the declared rows of `list` and the added ones, if it finds such a partition. The declaration
/// confirms each guess, among them the rows whose `reported_references` the results show.
pub(crate) async fn find_added_rows(
    ledger: &impl Ledger,
    list: &PaymentList,
    identity: &CsvIdentity,
    reported_references: &HashSet<String>,
) -> Result<(Vec<OfferedRow>, Vec<OfferedRow>), ClientError> {
    let (bank, row_count) = (list.get_bank(), list.rows.len());
    let secrets = list_secrets(ledger, bank, identity).await?;
    for &secret in &secrets {
        let references = Vec::from_iter(list.rows.iter().map(|row| match secret {
            Some(secret) => hide_reference(&row.reference, secret).to_string(),
            None => row.reference.to_string(),
        }));
        let statuses = match secrets.len() {
            1 => ledger.read_statuses(list.rows.iter().map(Row::create_subject), 0).await?,
            _ => read_derived_statuses(ledger, &list.rows, secret).await?,
        };
        let is_known = |index: usize| statuses.get(index).is_some_and(has_own_record);
        let is_reported =
            |index: usize| reported_references.contains(&*escape_cell(&references[index]));
        let known_length = (0..row_count).rposition(is_known).map_or(0, |index| index + 1);
        let is_likely_end = |length: &usize| {
            length - known_length < PREFIX_COUNT || row_count - length <= PREFIX_COUNT
        };
        let prefixes = (known_length..row_count).filter(is_likely_end);
        let guesses: Vec<Vec<bool>> =
            [(0..row_count).map(is_known).collect(), (0..row_count).map(is_reported).collect()]
                .into_iter()
                .chain(prefixes.map(|length| (0..row_count).map(|index| index < length).collect()))
                .collect();
        let mut subjects = Vec::new();
        for declaration in identity.list_partial_declarations(&guesses, secret) {
            subjects
                .push(StatusSubject::List(ledger.encrypt_declaration(bank, declaration).await?));
        }
        let statuses = ledger.read_statuses(subjects.into_iter(), 0).await?;
        if let Some(index) =
            statuses.iter().position(|own| matches!(own, PaymentStatus::Settled(_)))
        {
            let rows = references.into_iter().enumerate();
            let rows = rows.map(|(index, reference)| OfferedRow { index, reference });
            return Ok(rows.partition(|row| guesses[index][row.index]));
        }
    }
    Ok(Default::default())
}

/// Returns whether the record is of the row's own content.
pub(super) fn has_own_record(status: &PaymentStatus) -> bool {
    matches!(
        status,
        PaymentStatus::Settled(_) | PaymentStatus::Rejected { .. } | PaymentStatus::Reserved(_)
    )
}

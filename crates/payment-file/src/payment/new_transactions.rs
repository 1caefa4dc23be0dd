//! Stops the transactions of a file that may only repeat what an earlier release has paid.

use anyhow::{Context, anyhow};

use super::conflicts::create_incomparable_result;
use super::spaced_ids::find_spaced_copies;
use super::{Ledger, RowResult, RowStatus, find_recorded_result};
use crate::RunError;
use crate::iso20022::{check_id_spelling, list_id_spellings};
use crate::list::{PaymentList, Row, Source};

/// Fails if a message has such a transaction that the ledger does not know. Another spelling of an id
/// gets the result of the first one.
pub(super) async fn check_new_transactions(
    ledger: &impl Ledger,
    list: &PaymentList,
    results: &mut [RowResult],
) -> Result<(), RunError> {
    let Source::Message(message) = &list.source else { return Ok(()) };
    for index in find_spaced_copies(ledger, &list.rows, 0).await? {
        results[index] = create_incomparable_result();
    }
    for (row, result) in
        list.rows.iter().zip(results).filter(|(_, own)| own.status == RowStatus::NotSent)
    {
        if let Some(fault) = &message.fault {
            Err(anyhow!("line {}: {fault}", row.line))?;
        }
        let Err(error) = check_id_spelling(row.reference.as_str()) else { continue };
        let create_row = |reference| {
            let mut other = Row::create_unpayable(list.get_bank(), reference, row.terms);
            (other.payment.from, other.payment.to) = (row.payment.from, row.payment.from);
            other
        };
        let rows =
            Vec::from_iter(list_id_spellings(row.reference.as_str()).into_iter().map(create_row));
        let recorded = find_recorded_result(ledger, &rows, 0).await?;
        let recorded = recorded.ok_or(error).with_context(|| format!("line {}", row.line))?;
        // A request would carry the unused spelling.
        *result = if recorded.needs_request() { create_incomparable_result() } else { recorded };
    }
    Ok(())
}

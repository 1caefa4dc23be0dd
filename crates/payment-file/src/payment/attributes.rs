//! Compares the attributes of a repeat's supplementary data, which no content tag covers.

use wulan_client::ClientError;
use wulan_types::Rejection;

use super::conflicts::create_incomparable_result;
use super::{Ledger, RowResult};
use crate::iso20022::Document;
use crate::list::Row;

pub(super) fn needs_comparison(row: &Row, result: &RowResult) -> bool {
    row.attributes.is_some() && result.is_from_earlier_run
}

/// Returns `result`, unless the copy that has settled has other attributes than `row`, or cannot be read.
pub(super) async fn compare_attributes(
    ledger: &impl Ledger,
    row: &Row,
    result: RowResult,
) -> Result<RowResult, ClientError> {
    let Some((attributes, position)) =
        row.attributes.as_ref().zip(result.position).filter(|_| needs_comparison(row, &result))
    else {
        return Ok(result);
    };
    let Some(remittance) =
        ledger.fetch_remittance(position).await?.filter(|own| !own.is_encrypted())
    else {
        return Ok(create_incomparable_result());
    };
    // Before encryption was required, a payee got no supplementary data.
    let first = remittance.get_text().and_then(|text| Document::parse_remittance(text).ok());
    let is_repeat = first.is_none_or(|first| first.has_attributes(attributes));
    Ok(if is_repeat { result } else { RowResult::from_rejection(Rejection::ReferenceConflict) })
}

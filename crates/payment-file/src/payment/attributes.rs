//! Compares the attributes of a repeat's supplementary data, which no content tag covers.

use wulan_client::ClientError;
use wulan_types::Rejection;

use super::conflicts::create_incomparable_result;
use super::{Ledger, RowResult};
use crate::iso20022::Document;
use crate::list::Row;

/// Returns the document of `row`, if that has such attributes and an earlier copy has settled.
fn parse_repeat(row: &Row, result: &RowResult) -> Option<Document> {
    let text = row
        .document
        .as_deref()
        .filter(|text| result.is_from_earlier_run && text.contains("<SplmtryData>"))?;
    Document::parse_remittance(text).ok().filter(Document::has_attributes)
}

pub(super) fn needs_comparison(row: &Row, result: &RowResult) -> bool {
    parse_repeat(row, result).is_some()
}

/// Returns `result`, unless the copy that has settled has other attributes than `row`, or cannot be read.
pub(super) async fn compare_attributes(
    ledger: &impl Ledger,
    row: &Row,
    result: RowResult,
) -> Result<RowResult, ClientError> {
    let Some((document, position)) = parse_repeat(row, &result).zip(result.position) else {
        return Ok(result);
    };
    let Some(remittance) =
        ledger.fetch_remittance(position).await?.filter(|own| !own.is_encrypted())
    else {
        return Ok(create_incomparable_result());
    };
    // Before encryption was required, a payee got no supplementary data.
    let first = remittance.get_text().and_then(|text| Document::parse_remittance(text).ok());
    let is_repeat = first.is_none_or(|first| first.has_attributes_of(&document));
    Ok(if is_repeat { result } else { RowResult::from_rejection(Rejection::ReferenceConflict) })
}

//! Stops a standard transaction whose reference an instant payment has used, if the ledger has dropped
//! that record for lack of capacity, as rules before version 7 did.

use wulan_client::ClientError;
use wulan_types::{
    ContentRule, Height, Operation, PaymentDate, PaymentStatus, Rejection, VerdictImport,
};

use super::claims::convert_error;
use super::conflicts::{fetch_first_entry, read_reference_status};
use super::{Answer, Ledger};
use crate::list::Row;

/// Returns whether the latest verdict, which has `status`, may be imported for `row`. A later day's
/// payment may have reused the `TxId` of one that has settled.
async fn is_importable(
    ledger: &impl Ledger,
    row: &Row,
    status: PaymentStatus,
) -> Result<bool, ClientError> {
    let Some(PaymentDate::Day(day)) = row.terms.date.filter(|_| !row.reference.is_uuid()) else {
        return Ok(true);
    };
    let Some((entry, _)) = fetch_first_entry(ledger, status).await? else { return Ok(false) };
    let Some(PaymentDate::AcceptedAt(time)) = entry.operation.get_terms().date else {
        return Ok(true);
    };
    Ok(time < ledger.read_time_zone().await?.get_day_end(day))
}

/// Returns whether only the history may show that `row` is a repeat.
pub(super) async fn may_have_dropped_record(
    ledger: &impl Ledger,
    row: &Row,
) -> Result<bool, ClientError> {
    let is_standard_transfer = matches!(row.terms.date, Some(PaymentDate::Day(_)))
        && row.terms.content_tag.is_some_and(|tag| tag.rule == ContentRule::ISO_TRANSACTION)
        && row.credit_return.is_none();
    Ok(is_standard_transfer && !ledger.read_record_coverage().await?.has_all_records)
}

/// Imports the verdict that only the history has, so that the ledger answers `row` and all its copies
/// with it. After an error, `row` must not be sent.
pub(super) async fn restore_record(ledger: &impl Ledger, row: &Row) -> Result<(), Answer> {
    if !may_have_dropped_record(ledger, row).await.map_err(convert_error)? {
        return Ok(());
    }
    match renew_record(ledger, row, 0).await {
        Err(Answer::Inconclusive(Rejection::RecordNotRenewed)) => Ok(()),
        result => result,
    }
}

/// Makes the verdict under the reference of `row` last for the day of `row`, and pays nothing.
pub(super) async fn renew_record(
    ledger: &impl Ledger,
    row: &Row,
    min_height: Height,
) -> Result<(), Answer> {
    let statuses = ledger.read_statuses([row.create_subject()].into_iter(), min_height).await;
    if statuses.map_err(convert_error)? != [PaymentStatus::NeedsRenewal] {
        return Ok(());
    }
    let rejection =
        match read_reference_status(ledger, row, min_height).await.map_err(convert_error)? {
            PaymentStatus::Reserved(_) => return Ok(()),
            status @ PaymentStatus::Rejected { reason, .. } => {
                is_importable(ledger, row, status).await.map_err(convert_error)?.then_some(reason)
            }
            // Without a rejection, the import only blocks the reference. No reader takes it for a settlement.
            _ => None,
        };
    // If the record still exists, the import only renews it.
    let (from, reference, date) = (row.payment.from, row.reference.clone(), row.terms.date);
    let import =
        Operation::ImportVerdict(VerdictImport { from, reference, date, rejection }.into());
    let request = ledger.sign_request(import, String::new()).await.map_err(convert_error)?;
    match ledger.submit_request(request).await {
        Answer::Settled { .. } => Ok(()),
        Answer::Rejected { reason, .. } => Err(Answer::Inconclusive(reason)),
        answer => Err(answer),
    }
}

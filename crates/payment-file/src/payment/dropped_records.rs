//! Stops a standard transaction whose reference an instant payment has used, if the ledger has dropped
//! that record for lack of capacity.

use wulan_types::{
    ContentRule, Height, Operation, PaymentDate, PaymentStatus, Rejection, VerdictImport,
};

use super::claims::convert_error;
use super::conflicts::read_reference_status;
use super::{Answer, Ledger};
use crate::list::Row;

/// Imports the verdict that only the history has, so that the ledger answers `row` and all its copies
/// with it. After an error, `row` must not be sent.
pub(super) async fn restore_record(ledger: &impl Ledger, row: &Row) -> Result<(), Answer> {
    let is_standard_transfer = matches!(row.terms.date, Some(PaymentDate::Day(_)))
        && row.terms.content_tag.is_some_and(|tag| tag.rule == ContentRule::ISO_TRANSACTION)
        && row.credit_return.is_none();
    if !is_standard_transfer {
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
            PaymentStatus::Rejected { reason, .. } => Some(reason),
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

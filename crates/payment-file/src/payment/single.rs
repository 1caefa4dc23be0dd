//! Pays one transaction of a message, without first asking for its status.

use wulan_client::ClientError;
use wulan_types::{PaymentStatus, Rejection};

use super::conflicts::resolve_conflict;
use super::{Answer, Ledger, MAX_ROUNDS, RowResult, RowStatus, preview_statuses};
use crate::list::Row;

/// Returns the result of the first delivery of the transaction. After an error, `row` may be paid.
pub async fn pay_transaction(ledger: &impl Ledger, row: &Row) -> Result<RowResult, ClientError> {
    for _ in 0..MAX_ROUNDS {
        let request =
            ledger.sign_request(row.create_operation(), row.get_remittance().into()).await?;
        match ledger.submit_request(request).await {
            Answer::Rejected { reason: Rejection::ReferenceConflict, height } => {
                let statuses =
                    ledger.read_statuses([row.create_subject()].into_iter(), height).await?;
                let result = resolve_conflict(ledger, row, statuses[0]).await?;
                return Ok(
                    result.unwrap_or(RowResult::from_inconclusive(Rejection::ContentNotComparable))
                );
            }
            // A repeat's own entry lacks the payee's reason.
            Answer::Rejected { reason: reason @ Rejection::Declined, height } => {
                let statuses =
                    ledger.read_statuses([row.create_subject()].into_iter(), height).await?;
                let Some(position) = statuses[0].get_position() else {
                    return Ok(RowResult::from_rejection(reason));
                };
                let entry = ledger.fetch_payment(position).await?;
                let decline_reason = entry.and_then(|own| own.operation.get_resolution()?.reason);
                return Ok(RowResult { decline_reason, ..RowResult::from_rejection(reason) });
            }
            answer => match RowResult::from_answer(answer) {
                Some(result) => return Ok(result),
                None => continue,
            },
        }
    }
    Err(ClientError::Timeout)
}

/// Returns the result of the transaction of `row`, or a conflict, if the reference has a record,
/// unless that rejects the same transaction. It sends no request.
pub async fn find_recorded_result(
    ledger: &impl Ledger,
    row: &Row,
) -> Result<Option<RowResult>, ClientError> {
    let status = preview_statuses(ledger, &[row]).await?[0];
    Ok(match status {
        PaymentStatus::Conflict { .. } => {
            let result = resolve_conflict(ledger, row, status).await?;
            Some(result.unwrap_or(RowResult::from_status(status)))
                .filter(|own| own.is_conflict() || own.status != RowStatus::Rejected)
        }
        _ => None,
    })
}

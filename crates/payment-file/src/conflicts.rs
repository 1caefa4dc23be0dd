//! Has the ledger record the rejections that the plan of a message finds without a request: a
//! conflict with a settlement, or an earlier rejection. The ledger may lack the latter: it may
//! expire too soon, or precede rules version 4.

use futures_util::{StreamExt, stream};
use wulan_types::Rejection;

use crate::ledger::{Answer, Ledger};
use crate::list::PaymentList;
use crate::payer::StopReason;
use crate::row_result::{Code, RowResult};

const MAX_REQUESTS_IN_FLIGHT: usize = 64;

/// Sends the rows at `indexes` with an amount of zero, which cannot settle. It succeeds only if no
/// delivery can pay any of them afterwards, provided that the ledger records rejections.
pub async fn record_conflicts(
    ledger: &impl Ledger,
    list: &PaymentList,
    results: &mut [RowResult],
    indexes: &[usize],
) -> Result<(), StopReason> {
    let send_row = |index: usize| async move {
        let mut row = list.rows[index].clone();
        row.payment.amount = 0;
        if let Some(credit_return) = &mut row.credit_return {
            credit_return.transfer.amount = 0;
        }
        let tag = list.select_tag(&row, &RowResult::default());
        let (id, request) = ledger.sign_row(row, tag).await.map_err(StopReason::Failed)?;
        Ok((index, id, ledger.submit_request(request).await))
    };
    let mut answers = stream::iter(indexes.iter().copied())
        .map(send_row)
        .buffer_unordered(MAX_REQUESTS_IN_FLIGHT);
    let mut outcome = Ok(());
    while let Some(answer) = answers.next().await {
        let (index, id, answer) = answer?;
        let result = &mut results[index];
        match answer {
            // The cause may concern only this row's account, so the others are still recorded.
            Answer::Rejected { reason, .. } if !reason.is_recordable() => {
                outcome = Err(StopReason::NotRecorded(Code::Rejection(reason)));
            }
            // The record expired after the plan, and another delivery may have paid the row since.
            Answer::Rejected { reason: reason @ Rejection::ReferenceConflict, .. }
                if result.position.is_none() && result.code != Some(Code::Rejection(reason)) =>
            {
                return Err(StopReason::ReferenceTaken);
            }
            Answer::Rejected { position, .. } if result.position.is_none() => {
                (result.request_id, result.position) = (Some(id), Some(position));
            }
            // No later request can settle a return that is late.
            Answer::Rejected { .. } | Answer::LateReturn => {}
            Answer::Refused(reason) => return Err(StopReason::Refused(reason)),
            Answer::Unknown | Answer::NeverExecuted => return Err(StopReason::Timeout),
            Answer::Settled { .. } => return Err(StopReason::ReferenceTaken),
        }
    }
    outcome
}

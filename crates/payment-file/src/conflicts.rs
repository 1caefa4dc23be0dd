//! Has the ledger record the rejections that the plan of a message finds without a request: a
//! conflict with a settlement, or an earlier rejection. The ledger may lack the latter: it may have
//! expired, or precede rules version 4.

use futures_util::{StreamExt, stream};

use crate::ledger::{Answer, Ledger};
use crate::list::PaymentList;
use crate::payer::StopReason;
use crate::row_result::RowResult;

const MAX_REQUESTS_IN_FLIGHT: usize = 64;

/// Sends the rows at `indexes` with an amount of zero, which cannot settle.
pub async fn record_conflicts(
    ledger: &impl Ledger,
    list: &PaymentList,
    results: &mut [RowResult],
    indexes: Vec<usize>,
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
    let mut answers = stream::iter(indexes).map(send_row).buffer_unordered(MAX_REQUESTS_IN_FLIGHT);
    while let Some(answer) = answers.next().await {
        match answer? {
            (index, id, Answer::Rejected { reason, position, .. })
                if reason.is_recordable() && results[index].position.is_none() =>
            {
                (results[index].request_id, results[index].position) = (Some(id), Some(position));
            }
            (.., Answer::Refused(reason)) => return Err(StopReason::Refused(reason)),
            (.., Answer::Unknown) => return Err(StopReason::Timeout),
            _ => {}
        }
    }
    Ok(())
}

//! Makes the final statuses of a message hold for its other deliveries, which have only the ledger.
//! The journal has the reasons, under B230 and B232.

use futures_util::{StreamExt, stream};
use wulan_types::{EntryPosition, Height, ReferenceStatus, Rejection, RequestId};

use crate::ledger::{Answer, Ledger};
use crate::list::Row;
use crate::payer::StopReason;
use crate::plan::Plan;
use crate::row_result::{Code, RowResult, RowStatus};

const MAX_REQUESTS_IN_FLIGHT: usize = 64;

/// A row that a request of this run has got a rejection for.
pub(crate) struct RejectedRow {
    pub index: usize,
    /// A late return may have none.
    pub entry: Option<(RequestId, EntryPosition)>,
    /// No later request can settle a return that is late, so it needs no record.
    pub is_late_return: bool,
}

/// Returns a form of `row` that cannot settle. That of a settled row or of a payment's conflict
/// debits and credits one account, so that its record has a reason that implies a settlement even
/// if the reference has expired.
fn create_unpayable_row(mut row: Row, result: &RowResult) -> Row {
    if result.status == RowStatus::Settled
        || (result.is_reference_conflict() && row.credit_return.is_none())
    {
        (row.payment.to, row.payment.amount) = (row.payment.from, 1);
    } else if let Some(credit_return) = &mut row.credit_return {
        // `payment` keeps the amount, by which a late return is searched for.
        credit_return.transfer.amount = 0;
    } else {
        row.payment.amount = 0;
    }
    row
}

/// Has the ledger record a rejection for each row at `indexes`, provided that it records any, and
/// adds those that it has answered to `rejected_rows`.
pub(crate) async fn record_conflicts(
    ledger: &impl Ledger,
    Plan { list, results, .. }: &mut Plan,
    indexes: &[usize],
    rejected_rows: &mut Vec<RejectedRow>,
) -> Result<(), StopReason> {
    let list = &*list;
    let send_row = |(index, result): (usize, RowResult)| async move {
        let row = create_unpayable_row(list.rows[index].clone(), &result);
        let tag = match result.code {
            Some(Code::Rejection(reason)) => reason.encode_renewal_tag(),
            _ => list.select_tag(&row, &RowResult::default()),
        };
        let (id, request) = ledger.sign_row(row, tag).await.map_err(StopReason::Failed)?;
        Ok((index, id, ledger.submit_request(request).await))
    };
    let mut answers =
        stream::iter(Vec::from_iter(indexes.iter().map(|&index| (index, results[index]))))
            .map(send_row)
            .buffer_unordered(MAX_REQUESTS_IN_FLIGHT);
    let mut outcome = Ok(());
    while let Some(answer) = answers.next().await {
        let (index, id, answer) = answer?;
        match answer {
            // The cause may concern only this row's account, so the others are still recorded.
            Answer::Rejected { reason, .. } if !reason.is_recordable() => {
                outcome = Err(StopReason::NotRecorded(Code::Rejection(reason)));
            }
            Answer::Rejected { reason, position, .. } => {
                let is_late_return = reason == Rejection::ReturnWindowEnded;
                rejected_rows.push(RejectedRow {
                    index,
                    entry: Some((id, position)),
                    is_late_return,
                })
            }
            // Only an earlier confirmation shows that it did not settle before the window.
            Answer::LateReturn if results[index].covered_message_time == 0 => {
                results[index].position = None;
                outcome = outcome.and(Err(StopReason::LateReturn));
            }
            Answer::LateReturn => {
                rejected_rows.push(RejectedRow { index, entry: None, is_late_return: true })
            }
            Answer::Refused(reason) => return Err(StopReason::Refused(reason)),
            Answer::Unknown | Answer::NeverExecuted => return Err(StopReason::Timeout),
            // The search for a late return has found it.
            Answer::Settled { position, request_id } => {
                results[index] = RowResult::from_earlier_settlement(request_id, position, None);
            }
        }
    }
    outcome
}

/// The only step that makes a rejection of this run final. Its code does not show that no other
/// delivery has paid the row, but the table after it does, because its record bars later payments.
/// A row is covered only if the table shows its record, which rules version 3 never makes.
pub(crate) async fn confirm_rejections(
    ledger: &impl Ledger,
    plan: &mut Plan,
    rejected_rows: &[RejectedRow],
) -> Result<(), StopReason> {
    if rejected_rows.is_empty() {
        return Ok(());
    }
    let rows = Vec::from_iter(rejected_rows.iter().map(|row| plan.list.rows[row.index].clone()));
    let heights = rejected_rows.iter().filter_map(|row| Some(row.entry?.1.height));
    let min_height: Height = heights.max().unwrap_or(0);
    let table =
        ledger.read_transaction_statuses(&rows, min_height).await.map_err(StopReason::Failed)?;
    // A payment that is newer than the plan could have expired.
    if ledger.get_time() >= plan.deadlines.compute_deadline(None) {
        return Err(StopReason::WindowEnded);
    }
    let mut outcome = Ok(());
    for (&RejectedRow { index, entry, is_late_return }, status) in
        rejected_rows.iter().zip(table.statuses)
    {
        let (result, verified_status) = (&mut plan.results[index], plan.statuses[index]);
        if result.status == RowStatus::Settled {
            if status.rejection.is_some_and(|record| result.is_protected_by(record.reason)) {
                plan.cover_result(index, status.rejection);
            } else {
                outcome = outcome.and(Err(StopReason::SettlementNotRecorded));
            }
            continue;
        }
        let is_conflict = result.is_reference_conflict()
            || matches!(verified_status, ReferenceStatus::Conflict(_));
        let has_unverified_payment = (status.settlement != ReferenceStatus::Unused
            && status.settlement != verified_status)
            || (!is_conflict
                && status.rejection.is_some_and(|record| record.reason.implies_settlement()));
        if has_unverified_payment {
            (result.request_id, result.position, result.covered_message_time) = (None, None, 0);
            outcome = Err(StopReason::ReferenceTaken);
        } else if let Some(code) = result.code
            && status.rejection.is_none()
            && !is_late_return
        {
            outcome = outcome.and(Err(StopReason::RejectionNotRecorded(code)));
        } else {
            if result.position.is_none() {
                (result.request_id, result.position) = entry.unzip();
            }
            plan.cover_result(index, status.rejection);
        }
    }
    outcome
}

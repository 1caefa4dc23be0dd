//! Pays one transaction of a message. Once the ledger has all records, that takes one request and no read.

use wulan_client::ClientError;
use wulan_types::{Entry, EntryPosition, Height, PaymentDate, PaymentStatus, Rejection};

use super::attributes::compare_attributes;
use super::claims::select_reference;
use super::conflicts::{
    create_incomparable_result, fetch_first_entry, has_row_content, is_comparable,
    needs_resolution, read_reference_status, resolve_conflict, select_result, wait_for_result,
};
use super::dropped_records::{may_have_dropped_record, renew_record, restore_record};
use super::spaced_ids::{claim_spaces, find_spaced_copies, may_have_spaced_copy};
use super::{Answer, Ledger, MAX_ROUNDS, RowResult, RowStatus};
use crate::list::Row;

async fn submit_row(ledger: &impl Ledger, row: &Row) -> Result<Answer, ClientError> {
    let request = ledger.sign_request(row.create_operation(), row.get_remittance().into()).await?;
    Ok(ledger.submit_request(request).await)
}

/// Returns the height from which a lookup sees every copy of `rows` that had a result before this call.
/// The ledger would pay a copy under another reference, so a replica that lags must not answer.
pub(super) async fn read_lookup_height(
    ledger: &impl Ledger,
    rows: &[Row],
) -> Result<Height, ClientError> {
    if rows.iter().any(|row| row.derivation.is_some()) || may_have_spaced_copy(ledger, rows).await?
    {
        return ledger.order_read(rows[0].payment.from).await;
    }
    Ok(0)
}

/// Sends `row` after the requests that must precede it, or returns the answer of the one that fails.
async fn prepare_and_submit(
    ledger: &impl Ledger,
    row: &Row,
    min_height: Height,
) -> Result<Answer, ClientError> {
    let prepare_row = async {
        restore_record(ledger, row).await?;
        claim_spaces(ledger, row).await?;
        select_reference(ledger, row.clone(), min_height).await
    };
    match prepare_row.await {
        Ok(row) => submit_row(ledger, &row).await,
        Err(answer) => Ok(answer),
    }
}

/// Returns the result of the first delivery of the transaction. After an error, `row` may be paid.
pub async fn pay_transaction(ledger: &impl Ledger, row: &Row) -> Result<RowResult, ClientError> {
    match settle_row(ledger, row).await? {
        result if result.is_from_earlier_run => {
            Box::pin(compare_attributes(ledger, row, result)).await
        }
        result => Ok(result),
    }
}

async fn settle_row(ledger: &impl Ledger, row: &Row) -> Result<RowResult, ClientError> {
    let rows = std::slice::from_ref(row);
    // Each box is large, so the usual payment allocates none.
    let needs_lookup = row.derivation.is_some() || may_have_spaced_copy(ledger, rows).await?;
    let needs_records = needs_lookup || may_have_dropped_record(ledger, row).await?;
    let mut min_height = 0;
    if needs_lookup {
        min_height = Box::pin(read_lookup_height(ledger, rows)).await?;
        if !Box::pin(find_spaced_copies(ledger, rows, min_height)).await?.is_empty() {
            return Ok(create_incomparable_result());
        }
    }
    for _ in 0..MAX_ROUNDS {
        let answer = match needs_records {
            true => Box::pin(prepare_and_submit(ledger, row, min_height)).await?,
            false => submit_row(ledger, row).await?,
        };
        let Some(result) = RowResult::from_answer(answer) else { continue };
        if !needs_resolution(&result) {
            return Ok(result);
        }
        let height = if let Answer::Rejected { height, .. } = answer { height } else { min_height };
        let subjects = [row.create_subject()].into_iter();
        let status = Box::pin(ledger.read_statuses(subjects, height)).await?[0];
        return Ok(select_result(
            result,
            Box::pin(resolve_conflict(ledger, row, status, height)).await?,
        ));
    }
    Err(ClientError::Timeout)
}

/// Returns `result`, the recorded one of a return that cannot be sent, once the records of `rows` last for
/// their date. Otherwise a repeat with that date could outlive them, and get another result.
pub async fn renew_return_result(
    ledger: &impl Ledger,
    rows: &[Row],
    result: RowResult,
    min_height: Height,
) -> Result<RowResult, ClientError> {
    let is_final = matches!(result.status, RowStatus::Settled | RowStatus::Rejected);
    for row in rows.iter().filter(|_| is_final && !result.is_conflict()) {
        if let Err(answer) = renew_record(ledger, row, min_height).await {
            return RowResult::from_answer(answer).ok_or(ClientError::Timeout);
        }
    }
    Ok(result)
}

/// Returns whether the transfer of `entry` has only used the id of `row` on another day, so that a valid
/// `row` would be a new payment. No content tag covers the dates.
async fn is_earlier_use(
    ledger: &impl Ledger,
    row: &Row,
    (entry, position): &(Entry, EntryPosition),
) -> Result<bool, ClientError> {
    if row.reference.is_uuid() || entry.operation.get_return().is_some() {
        return Ok(false);
    }
    let has_other_date = match (row.terms.date, entry.operation.get_terms().date) {
        // A copy with a malformed acceptance time has only its day.
        (Some(PaymentDate::Day(day)), Some(PaymentDate::AcceptedAt(time))) => {
            time < ledger.read_time_zone().await?.get_day_start(day)
        }
        (own, other) => own.is_some() && own != other,
    };
    let subjects = [row.create_subject()].into_iter();
    Ok(has_other_date
        && ledger.read_statuses(subjects, position.height).await? == [PaymentStatus::Unused])
}

/// Returns a rejection or `None` if no copy of the transaction has settled under the reference of `row`.
async fn find_reference_result(
    ledger: &impl Ledger,
    row: &Row,
    min_height: Height,
) -> Result<Option<RowResult>, ClientError> {
    let status = read_reference_status(ledger, row, min_height).await?;
    let is_unpaid = matches!(status, PaymentStatus::Unused | PaymentStatus::Rejected { .. });
    let result = match fetch_first_entry(ledger, status).await? {
        Some(first) if is_earlier_use(ledger, row, &first).await? => return Ok(None),
        Some(first) if has_row_content(ledger, &first.0, row) => {
            let result =
                compare_attributes(ledger, row, wait_for_result(ledger, first).await).await?;
            if result.status != RowStatus::Rejected {
                return Ok(Some(result));
            }
            Some(result)
        }
        Some((entry, _)) if is_comparable(ledger, &entry, row).await? => {
            Some(RowResult::from_rejection(Rejection::ReferenceConflict))
        }
        _ if is_unpaid => None,
        _ => return Ok(Some(create_incomparable_result())),
    };
    // A copy with that date may have settled in pruned history, or before the latest payment.
    let has_expired = row.terms.date.is_some()
        && matches!(
            ledger.read_statuses([row.create_subject()].into_iter(), min_height).await?[..],
            [PaymentStatus::Expired
                | PaymentStatus::Rejected { reason: Rejection::ReferenceConflict, .. }]
        );
    Ok(if has_expired { Some(RowResult::from_status(PaymentStatus::Expired)) } else { result })
}

/// Returns what the ledger shows at `min_height` or later of a transaction that cannot be sent: the
/// result of a copy, a conflict, or that a copy may have settled. `rows` has one for each reference
/// that a copy can have. It sends no request.
pub async fn find_recorded_result(
    ledger: &impl Ledger,
    rows: &[Row],
    min_height: Height,
) -> Result<Option<RowResult>, ClientError> {
    let mut results = Vec::new();
    for row in rows {
        results.extend(find_reference_result(ledger, row, min_height).await?);
    }
    if !find_spaced_copies(ledger, rows, min_height).await?.is_empty() {
        results.push(create_incomparable_result());
    }
    let get_precedence = |result: &RowResult| match result.status {
        RowStatus::Settled => 2,
        RowStatus::Rejected => 0,
        RowStatus::Refused | RowStatus::Unknown | RowStatus::NotSent => 1,
    };
    Ok(results.into_iter().max_by_key(get_precedence))
}

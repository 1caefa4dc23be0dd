//! Tells a conflicting transaction of a message from a repeated one. Files and the gateway share it.
//!
//! The ledger compares accounts, and the credit of a return. Neither is in the message: they come
//! from the account map and the feed, which may have changed since the first delivery.

use futures_util::{StreamExt, stream};
use wulan_client::ClientError;
use wulan_types::{Entry, EntryPosition, Height, Outcome, PaymentStatus, Rejection, StatusSubject};

use super::attributes::{compare_attributes, needs_comparison};
use super::{Claim, Ledger, RowResult, RowStatus};
use crate::list::{PaymentList, Row, Source};

/// A replica queues few reads of its disk.
const FETCH_CONCURRENCY: usize = 16;

/// The result of a transaction whose reference belongs to a payment that may be the same.
pub(super) fn create_incomparable_result() -> RowResult {
    RowResult::from_inconclusive(Rejection::ContentNotComparable)
}

/// Returns whether a lookup could show more of a transaction than `result` does.
pub(super) fn needs_resolution(result: &RowResult) -> bool {
    let open_results = [
        create_incomparable_result(),
        RowResult::from_inconclusive(Rejection::PaymentExpired),
        RowResult::from_rejection(Rejection::Declined),
    ];
    result.is_conflict() || open_results.contains(result)
}

pub(super) fn has_row_content(ledger: &impl Ledger, entry: &Entry, row: &Row) -> bool {
    row.terms.content_tag.is_some_and(|tag| ledger.has_content_tag(&entry.operation, tag))
}

/// Returns whether `entry` has a content tag of the rule, and so of the tag key, that `row` gets.
pub(super) async fn is_comparable(
    ledger: &impl Ledger,
    entry: &Entry,
    row: &Row,
) -> Result<bool, ClientError> {
    let request = ledger.sign_request(row.create_operation(), row.get_remittance().into()).await?;
    let [own_rule, first_rule] =
        [&request.operation, &entry.operation].map(|own| own.get_content_tag().map(|tag| tag.rule));
    Ok(own_rule == first_rule)
}

/// Reads the status of the latest payment with the reference of `row`, whatever its content.
pub(super) async fn read_reference_status(
    ledger: &impl Ledger,
    row: &Row,
    min_height: Height,
) -> Result<PaymentStatus, ClientError> {
    let subject = StatusSubject::Reference(row.reference.clone());
    match ledger.read_statuses([subject].into_iter(), min_height).await {
        // The key may not read that payment.
        Err(ClientError::Refused(reason)) if !reason.is_transient() => {
            Ok(PaymentStatus::NotComparable)
        }
        result => Ok(result?[0]),
    }
}

/// Returns the entry that has decided `status`, if it can be read.
pub(super) async fn fetch_first_entry(
    ledger: &impl Ledger,
    status: PaymentStatus,
) -> Result<Option<(Entry, EntryPosition)>, ClientError> {
    let Some(position) = status.get_position() else { return Ok(None) };
    Ok(ledger.fetch_payment(position).await?.map(|entry| (entry, position)))
}

/// Returns the result of the payment of `entry`, and waits for it if that is a reservation.
pub(super) async fn wait_for_result(
    ledger: &impl Ledger,
    (entry, position): (Entry, EntryPosition),
) -> RowResult {
    let resolution = match entry.outcome {
        Outcome::Reserved { .. } => ledger.wait_for_resolution(position).await,
        _ => None,
    };
    let (entry, position) = resolution.unwrap_or((entry, position));
    RowResult::from_entry(&entry, position)
}

/// Returns the result of the latest payment with the reference of `row`, if that is the same
/// transaction. Once `row` has expired, equal content with another date is another payment.
async fn find_latest_result(
    ledger: &impl Ledger,
    row: &Row,
    has_expired: bool,
    min_height: Height,
) -> Result<Option<RowResult>, ClientError> {
    let status = read_reference_status(ledger, row, min_height).await?;
    let Some(first @ (entry, _)) = &fetch_first_entry(ledger, status).await? else {
        return Ok(None);
    };
    if has_row_content(ledger, entry, row) {
        let is_same = !has_expired || entry.operation.get_terms().date == row.terms.date;
        return Ok(if is_same { Some(wait_for_result(ledger, first.clone()).await) } else { None });
    }
    // The record of an imported settlement has no content, but its entry does.
    let is_conflict = !has_expired
        && matches!(status, PaymentStatus::Settled(_))
        && is_comparable(ledger, entry, row).await?;
    Ok(is_conflict.then(|| RowResult::from_rejection(Rejection::ReferenceConflict)))
}

/// Returns the result of the transaction of `row`, whose subject has `status`. A conflict needs a
/// recorded rejection, or a first entry that was read and has other content.
pub(super) async fn resolve_conflict(
    ledger: &impl Ledger,
    row: &Row,
    status: PaymentStatus,
    min_height: Height,
) -> Result<RowResult, ClientError> {
    if let Some(derivation) = &row.derivation {
        if let Some((_, result)) = derivation.find_record(ledger, row, min_height).await? {
            return Ok(result);
        } else if derivation.read_claim(ledger, min_height).await? == Claim::OtherContent
            || derivation.has_other_credit(ledger, min_height).await?
        {
            return Ok(create_incomparable_result());
        } else if let PaymentStatus::Unused
        | PaymentStatus::NeedsRenewal
        | PaymentStatus::Conflict { .. }
        | PaymentStatus::NotComparable = status
        {
            // At most the return of another bank's payment has the reference, so this one gets another.
            return Ok(RowResult::default());
        }
    }
    let stated_result = RowResult::from_status(status);
    Ok(match status {
        PaymentStatus::Conflict { is_settled, .. } => {
            match fetch_first_entry(ledger, status).await? {
                Some(first) if has_row_content(ledger, &first.0, row) => {
                    wait_for_result(ledger, first).await
                }
                Some(_) => stated_result,
                None if is_settled => create_incomparable_result(),
                // The record may be that of an open reservation.
                None => match read_reference_status(ledger, row, min_height).await? {
                    PaymentStatus::Rejected { .. } => stated_result,
                    _ => create_incomparable_result(),
                },
            }
        }
        // These show neither a match nor a conflict, but the payment under the reference may.
        PaymentStatus::NotComparable | PaymentStatus::OtherRule(_) => {
            find_latest_result(ledger, row, false, min_height).await?.unwrap_or(stated_result)
        }
        PaymentStatus::Expired => {
            find_latest_result(ledger, row, true, min_height).await?.unwrap_or(stated_result)
        }
        // The history has the conflict of an earlier copy, which only its accounts may have caused.
        PaymentStatus::Rejected { reason: Rejection::ReferenceConflict, .. } => {
            let result = find_latest_result(ledger, row, true, min_height).await?;
            result.unwrap_or_else(create_incomparable_result)
        }
        // Only the entry has the payee's reason.
        PaymentStatus::Rejected { reason: Rejection::Declined, .. } => {
            (fetch_first_entry(ledger, status).await?)
                .map_or(stated_result, |(entry, position)| RowResult::from_entry(&entry, position))
        }
        PaymentStatus::Settled(_)
        | PaymentStatus::Rejected { .. }
        | PaymentStatus::Reserved(_)
        | PaymentStatus::Postdated => stated_result,
        // The replicas lag behind the record that has caused this call.
        PaymentStatus::Unused | PaymentStatus::NeedsRenewal => create_incomparable_result(),
    })
}

/// Returns `resolved`, unless it shows less than the `earlier` result of the same row.
pub(super) fn select_result(earlier: RowResult, resolved: RowResult) -> RowResult {
    let is_final = earlier.status == RowStatus::Rejected && !earlier.is_conflict();
    if is_final && resolved.status != RowStatus::Rejected { earlier } else { resolved }
}

/// Calls [`resolve_conflict`] for the rows at `row_indexes`, which come from [`take_conflicts`].
pub async fn resolve_conflicts(
    ledger: &impl Ledger,
    list: &PaymentList,
    results: &mut [RowResult],
    row_indexes: &[usize],
    min_height: Height,
) -> Result<(), ClientError> {
    let subjects =
        Vec::from_iter(row_indexes.iter().map(|&index| list.rows[index].create_subject()));
    let statuses = ledger.read_statuses(subjects.into_iter(), min_height).await?;
    let earlier_results = Vec::from_iter(row_indexes.iter().map(|&index| (index, results[index])));
    let resolutions =
        earlier_results.into_iter().zip(statuses).map(|((index, mut result), status)| async move {
            let row = &list.rows[index];
            if result.status != RowStatus::Settled {
                result =
                    select_result(result, resolve_conflict(ledger, row, status, min_height).await?);
            }
            Ok::<_, ClientError>((index, compare_attributes(ledger, row, result).await?))
        });
    let mut resolutions = stream::iter(resolutions).buffer_unordered(FETCH_CONCURRENCY);
    while let Some((index, result)) = resolutions.next().await.transpose()? {
        results[index] = result;
    }
    Ok(())
}

/// Returns those of a message's `row_indexes` that need a lookup, and makes their conflicts unknown.
pub fn take_conflicts(
    list: &PaymentList,
    results: &mut [RowResult],
    row_indexes: impl IntoIterator<Item = usize>,
) -> Vec<usize> {
    let Source::Message(_) = list.source else { return Vec::new() };
    let indexes = Vec::from_iter(row_indexes.into_iter().filter(|&index| {
        needs_resolution(&results[index]) || needs_comparison(&list.rows[index], &results[index])
    }));
    for &index in &indexes {
        if results[index].is_conflict() {
            results[index] = create_incomparable_result();
        }
    }
    indexes
}

//! Tells a conflicting transaction of a message from a repeated one.
//!
//! The ledger compares accounts, and the credit of a return. Neither is in the message: they come
//! from the account map and the feed, which may have changed since the first delivery.

use futures_util::{StreamExt, stream};
use wulan_client::ClientError;
use wulan_types::{Height, PaymentStatus, Rejection, StatusSubject};

use super::{Ledger, RowResult};
use crate::list::{PaymentList, Row, Source};

/// A replica queues few reads of its disk.
const FETCH_CONCURRENCY: usize = 16;

pub(super) async fn resolve_conflict(
    ledger: &impl Ledger,
    row: &Row,
    status: PaymentStatus,
) -> Result<Option<RowResult>, ClientError> {
    let (is_settled, position) = match status {
        PaymentStatus::Conflict { is_settled, position } => (is_settled, position),
        // Under another tag key the record shows neither a match nor a conflict, but its payment does.
        PaymentStatus::NotComparable => {
            let subject = StatusSubject::Reference(row.reference.clone());
            match ledger.read_statuses([subject].into_iter(), 0).await?[..] {
                [PaymentStatus::Settled(position)] => (true, position),
                [PaymentStatus::Rejected { position: Some(position), .. }] => (false, position),
                _ => return Ok(None),
            }
        }
        _ => return Ok(None),
    };
    Ok(match ledger.fetch_payment(position).await? {
        Some(first)
            if row
                .terms
                .content_tag
                .is_some_and(|tag| ledger.has_content_tag(&first.operation, tag)) =>
        {
            Some(RowResult::from_entry(&first, position))
        }
        None if is_settled => None,
        _ => Some(RowResult::from_status(status)),
    })
}

/// Gives each conflict of a message the verdict on the first payment if that is the same
/// transaction. `row_indexes` come from [`take_conflicts`].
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
    let resolutions =
        (row_indexes.iter().copied().zip(statuses)).map(|(index, status)| async move {
            (index, resolve_conflict(ledger, &list.rows[index], status).await)
        });
    let mut resolutions = stream::iter(resolutions).buffer_unordered(FETCH_CONCURRENCY);
    while let Some((index, resolution)) = resolutions.next().await {
        results[index] = resolution?.unwrap_or(results[index]);
    }
    Ok(())
}

/// Makes the conflicts of a message among `row_indexes` unknown, and returns their indexes.
pub fn take_conflicts(
    list: &PaymentList,
    results: &mut [RowResult],
    row_indexes: impl IntoIterator<Item = usize>,
) -> Vec<usize> {
    let Source::Message(_) = list.source else { return Vec::new() };
    let unknown = RowResult::from_inconclusive(Rejection::ContentNotComparable);
    let is_conflict = |&index: &usize| results[index].is_conflict() || results[index] == unknown;
    let indexes = Vec::from_iter(row_indexes.into_iter().filter(is_conflict));
    for &index in &indexes {
        results[index] = unknown;
    }
    indexes
}

//! Decides under which reference a rejected row of a CSV may be tried again.

use futures_util::{StreamExt, TryStreamExt, stream};
use wulan_client::ClientError;
use wulan_types::{EntryPosition, Height, PaymentStatus};

use super::{Ledger, RowResult, RowStatus};
use crate::list::{CsvIdentity, PaymentList, Row};

/// A replica queues few reads of its disk.
const FETCH_CONCURRENCY: usize = 16;

/// A row of a list, with the reference that it gets in a further payment file.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct OfferedRow {
    pub index: usize,
    pub reference: String,
}

/// A conflict is excluded, because the payment that holds its reference may be an edit of it.
pub fn is_unpaid(result: &RowResult) -> bool {
    result.status == RowStatus::Rejected && !result.is_conflict()
}

/// Returns whether the payment at `position` is retained and has the date of `row`.
pub(super) async fn has_date_of_row(
    ledger: &impl Ledger,
    position: EntryPosition,
    row: &Row,
) -> Result<bool, ClientError> {
    let entry = ledger.fetch_payment(position).await?;
    let transfer = entry.as_ref().and_then(|own| own.operation.get_referenced_transfer());
    Ok(transfer.is_some_and(|own| own.terms.date == row.terms.date))
}

/// Lists the rows for the file of unpaid rows. The rejections are in blocks up to `min_height`.
///
/// A recorded rejection bars its reference, so the row needs a successor. That depends on the list's
/// date, and lists of several dates can report one rejection. So only the date of the rejected payment
/// gets a successor.
pub(super) async fn list_unpaid_rows(
    ledger: &impl Ledger,
    list: &PaymentList,
    identity: &CsvIdentity,
    results: &[RowResult],
    min_height: Height,
) -> Result<Vec<OfferedRow>, ClientError> {
    let indexes = Vec::from_iter((0..results.len()).filter(|&index| is_unpaid(&results[index])));
    let create_successor = |index: usize| OfferedRow {
        index,
        reference: identity.derive_successor(&list.rows[index].reference),
    };
    // The content of a derived reference includes the date.
    if identity.has_derived_references || indexes.is_empty() {
        return Ok(indexes.into_iter().map(create_successor).collect());
    }
    let subjects = Vec::from_iter(indexes.iter().map(|&index| list.rows[index].create_subject()));
    let statuses = ledger.read_statuses(subjects.into_iter(), min_height).await?;
    let offers = indexes.into_iter().zip(statuses).map(|(index, status)| async move {
        let row = &list.rows[index];
        let PaymentStatus::Rejected { position: Some(position), .. } = status else {
            return Ok(Some(OfferedRow { index, reference: row.reference.to_string() }));
        };
        let has_own_date = has_date_of_row(ledger, position, row).await?;
        Ok::<_, ClientError>(has_own_date.then(|| create_successor(index)))
    });
    let offers: Vec<_> = stream::iter(offers).buffered(FETCH_CONCURRENCY).try_collect().await?;
    Ok(offers.into_iter().flatten().collect())
}

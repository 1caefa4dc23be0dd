//! Stops a transaction whose id has spaces, if the same content was paid under that id without them.
//!
//! A relay that wraps lines can add a space. But `1 23` can also be another id than `123`, so such a
//! transaction gets no final result.

use wulan_client::ClientError;
use wulan_types::{PaymentStatus, StatusSubject};

use super::Ledger;
use crate::list::Row;

/// Returns the indexes of those `rows` that are unused, and may be such copies.
pub(super) async fn find_spaced_copies(
    ledger: &impl Ledger,
    rows: &[Row],
) -> Result<Vec<usize>, ClientError> {
    let (mut indexes, mut subjects) = (Vec::new(), Vec::new());
    for (index, row) in rows.iter().enumerate() {
        if row.reference.as_str().contains(' ')
            && let Ok(reference) = row.reference.as_str().replace(' ', "").try_into()
            && let StatusSubject::Payment { mut transfer, credit } = row.create_subject()
        {
            // Without a date, the status shows a record that expires before the row.
            (transfer.reference, transfer.terms.date) = (reference, None);
            indexes.push(index);
            subjects.extend([row.create_subject(), StatusSubject::Payment { transfer, credit }]);
        }
    }
    let statuses = ledger.read_statuses(subjects.into_iter(), 0).await?;
    let is_copy = |pair: &[_]| {
        matches!(
            pair,
            [PaymentStatus::Unused, PaymentStatus::Settled(_) | PaymentStatus::Reserved(_)]
        )
    };
    let pairs = indexes.into_iter().zip(statuses.chunks(2));
    Ok(pairs.filter(|(_, pair)| is_copy(pair)).map(|(index, _)| index).collect())
}

//! Finds the payment of a row whose reference a spreadsheet has read as a number. The ledger
//! compares bytes, so without the results it would pay `555` after `000555`.

use std::collections::HashSet;

use wulan_client::ClientError;
use wulan_types::{MAX_REFERENCE_CHARACTERS, Reference, ReferenceStatus};

use crate::ledger::{Ledger, RECEIPT_CHUNK_LENGTH};
use crate::list::{Payment, PaymentList, Row};

/// The rows whose other references are in memory at a time.
const ROW_CHUNK_LENGTH: usize = 4_096;

fn is_number(row: &Row) -> bool {
    row.reference.as_str().bytes().all(|byte| byte.is_ascii_digit())
}

/// Lists `number` with every possible count of leading zeros.
fn list_paddings(number: &str) -> impl Iterator<Item = Reference> {
    let digits = number.trim_start_matches('0');
    (digits.len()..=MAX_REFERENCE_CHARACTERS)
        .filter_map(move |width| format!("{digits:0>width$}").try_into().ok())
}

/// Returns one of the rows at `indexes`, and a description of a settlement that may be its payment:
/// one with its accounts and amount, under a reference that differs in its leading zeros and that
/// `list` lacks. The remittance may have lost zeros too, so it is not compared.
pub async fn find_padded_settlement(
    ledger: &impl Ledger,
    list: &PaymentList,
    mut indexes: Vec<usize>,
) -> Result<Option<(usize, String)>, ClientError> {
    indexes.retain(|&index| is_number(&list.rows[index]));
    let own_references: HashSet<_> =
        list.rows.iter().filter(|row| is_number(row)).map(|row| row.reference.as_str()).collect();
    for chunk in indexes.chunks(ROW_CHUNK_LENGTH) {
        let (mut row_indexes, mut probes) = (Vec::new(), Vec::new());
        for &index in chunk {
            let row = &list.rows[index];
            for reference in list_paddings(row.reference.as_str()) {
                if !own_references.contains(reference.as_str()) {
                    let payment = Payment { remittance: String::new(), ..row.payment };
                    row_indexes.push(index);
                    probes.push(Row { payment, reference, credit_return: None, ..*row });
                }
            }
        }
        let statuses = ledger.read_statuses(&probes).await?.statuses;
        let holders =
            Vec::from_iter(statuses.iter().enumerate().filter_map(
                |(index, status)| match *status {
                    ReferenceStatus::Settled(position) | ReferenceStatus::Conflict(position) => {
                        Some((index, position))
                    }
                    ReferenceStatus::Unused => None,
                },
            ));
        for holders in holders.chunks(RECEIPT_CHUNK_LENGTH) {
            let positions = holders.iter().map(|&(_, position)| position).collect();
            let transfers = ledger.fetch_transfers(positions).await?;
            let get_movement = |payment: &Payment| (payment.from, payment.to, payment.amount);
            for &(index, position) in holders {
                let Row { payment, reference, .. } = &probes[index];
                let may_be_same = match transfers.get(&position) {
                    Some(paid) => get_movement(&paid.payment) == get_movement(payment),
                    // The key may read the row's account, or the statuses would have been refused.
                    None => !ledger.is_entry_foreign(position).await,
                };
                if may_be_same {
                    let description = format!(
                        "the one that settled at {position} under the reference {:?}, which differs only in leading zeros",
                        reference.as_str()
                    );
                    return Ok(Some((row_indexes[index], description)));
                }
            }
        }
    }
    Ok(None)
}

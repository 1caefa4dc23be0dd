//! Finds the rows that are already paid, without sending a request.
//!
//! Only a verified receipt marks a row as paid. The reference table and the previous results merely
//! say where to look for one, and the ledger decides every other row when it is sent.

use std::collections::HashMap;

use anyhow::{Result, bail};
use wulan_client::{Client, ClientError, ReferenceStatuses};
use wulan_types::{EntryPosition, Operation, Receipt, ReferenceStatus};

use super::batch::CellChecksum;
use super::results::{BATCH_CONFLICT, PreviousResults, RowResult, RowStatus};
use super::table::Row;

/// The receipts in memory at a time.
const RECEIPT_CHUNK_LENGTH: usize = 32 * 1024;

/// Where a row's settlement may be.
struct Candidate {
    position: EntryPosition,
    row_index: usize,
    /// Release 0.1.0 paid rows without references, and only the results know which.
    is_from_results: bool,
}

fn is_settlement_of(receipt: &Receipt, row: &Row, is_from_results: bool) -> bool {
    match receipt.proof.entry.operation {
        Operation::ReferencedTransfer(ref transfer) => **transfer == row.create_transfer(),
        Operation::Transfer { from, to, amount } if is_from_results => {
            let remittance = receipt.remittance.as_ref().and_then(|data| data.get_text());
            remittance
                .is_some_and(|text| (from, to, amount, text.trim()) == row.payment.get_identity())
        }
        _ => false,
    }
}

/// Marks the rows that their candidates' receipts prove paid. Returns the candidates whose
/// receipts no replica supplied.
async fn verify_candidates(
    client: &Client,
    mut candidates: Vec<Candidate>,
    rows: &[Row],
    results: &mut [RowResult],
) -> Result<Vec<usize>, ClientError> {
    candidates.sort_unstable_by_key(|candidate| candidate.position);
    let mut unproven = Vec::new();
    for chunk in candidates.chunks(RECEIPT_CHUNK_LENGTH) {
        let fetched = client.fetch_receipts(chunk.iter().map(|candidate| candidate.position)).await;
        if let Some(error @ ClientError::Timeout) = fetched.error {
            return Err(error);
        }
        for &Candidate { position, row_index, is_from_results } in chunk {
            match fetched.receipts.get(&position) {
                Some(receipt) if is_settlement_of(receipt, &rows[row_index], is_from_results) => {
                    let id = receipt.proof.entry.id;
                    results[row_index] = RowResult::from_earlier_settlement(id, position);
                }
                Some(_) => {}
                None => unproven.push(row_index),
            }
        }
    }
    Ok(unproven)
}

/// Marks the unsent rows that are paid, and returns each row's status in the reference table.
pub async fn mark_paid_rows(
    client: &Client,
    rows: &[Row],
    previous: &PreviousResults,
    results: &mut [RowResult],
) -> Result<ReferenceStatuses> {
    let answer = client.read_reference_statuses(rows.iter().map(Row::create_transfer)).await?;
    let statuses = &answer.statuses;
    let find_candidate = |row_index: usize| match statuses[row_index] {
        ReferenceStatus::Settled(position) => {
            Some(Candidate { position, row_index, is_from_results: false })
        }
        ReferenceStatus::Unused | ReferenceStatus::Conflict(_) => {
            let position = previous.find_position(&rows[row_index].reference)?;
            Some(Candidate { position, row_index, is_from_results: true })
        }
    };
    let unsent = (0..rows.len()).filter(|&index| results[index].is_unsent());
    let candidates = unsent.filter_map(find_candidate).collect();
    let unproven = verify_candidates(client, candidates, rows, results).await?;
    if let Some(&index) = unproven.iter().find(|&&index| statuses[index] == ReferenceStatus::Unused)
    {
        bail!(
            "the previous results say that line {} settled, but the ledger has neither its reference {:?} nor its receipt any more, so it would be paid again; remove the paid rows from the file, or move the results away if these are new payments",
            rows[index].source.line,
            rows[index].reference.as_str()
        );
    }
    Ok(answer)
}

/// Adds the ids of the first settlements to the rows that the ledger found to be repeats.
pub async fn identify_repeats(client: &Client, rows: &[Row], results: &mut [RowResult]) {
    let candidates = results.iter().enumerate().filter_map(|(row_index, result)| {
        let position = result.position.filter(|_| result.request_id.is_none())?;
        Some(Candidate { position, row_index, is_from_results: false })
    });
    // The repeat's own receipt has proven the settlement, so a failure loses only the id.
    verify_candidates(client, candidates.collect(), rows, results).await.ok();
}

/// Compares the unsent cells of a batch's paid rows with those that they were paid with.
///
/// Rows with equal payments get their references in file order, so they first exchange references
/// and results to follow their cells.
pub fn compare_unsent_cells(rows: &mut [Row], results: &mut [RowResult]) {
    let get_paid_checksum = |result: &RowResult| {
        result
            .request_id
            .as_ref()
            .filter(|_| result.is_from_earlier_run)
            .and_then(CellChecksum::from_id)
    };
    let is_mismatch = |row: &Row, result: &RowResult| {
        row.checksum.zip(get_paid_checksum(result)).is_some_and(|(own, paid)| own != paid)
    };
    // A result of this run was paid with its row's cells, and stays with that row.
    let is_misplaced =
        |index: &usize| results[*index].is_unsent() || is_mismatch(&rows[*index], &results[*index]);
    let mut groups = HashMap::<_, Vec<_>>::new();
    for index in
        (0..rows.len()).filter(|&index| rows[index].checksum.is_some()).filter(is_misplaced)
    {
        groups.entry(&rows[index].payment).or_default().push(index);
    }
    let groups: Vec<_> = groups.into_values().filter(|group| group.len() > 1).collect();
    for group in groups {
        let mut sources = HashMap::<_, Vec<_>>::new();
        for &index in group.iter().rev() {
            sources.entry(get_paid_checksum(&results[index])).or_default().push(index);
        }
        let matches: Vec<_> =
            group.iter().map(|&index| sources.get_mut(&rows[index].checksum)?.pop()).collect();
        let mut rest: Vec<_> = sources.into_values().flatten().collect();
        rest.sort_unstable_by(|left, right| right.cmp(left));
        let assignments: Vec<_> = (matches.into_iter())
            .filter_map(|source| source.or_else(|| rest.pop()))
            .map(|source| (rows[source].reference.clone(), results[source].clone()))
            .collect();
        for (index, (reference, result)) in group.into_iter().zip(assignments) {
            (rows[index].reference, results[index]) = (reference, result);
        }
    }
    for (row, result) in rows.iter().zip(results) {
        if is_mismatch(row, result) {
            (result.status, result.code) = (RowStatus::Rejected, BATCH_CONFLICT.into());
        }
    }
}

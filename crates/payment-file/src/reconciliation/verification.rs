//! Checks the matched records, and the rows without one, against the ledger.

use std::collections::{HashMap, HashSet};

use anyhow::{Result, anyhow};
use wulan_types::{EntryPosition, ReferenceStatus, Rejection};

use super::{Reconciliation, Source};
use crate::RunError;
use crate::batch::strip_occurrence;
use crate::journal::{Attempt, Journal};
use crate::ledger::{Ledger, RECEIPT_CHUNK_LENGTH, SettledTransfer};
use crate::list::PaymentList;
use crate::row_result::{Code, RowResult, RowStatus, UNKNOWN_TAG};

impl Reconciliation {
    /// Checks every settlement that a record or the reference table's `statuses` claim.
    pub async fn verify_settlements(
        &mut self,
        ledger: &impl Ledger,
        list: &PaymentList,
        journal: Option<&Journal>,
        statuses: &[ReferenceStatus],
    ) -> Result<(), RunError> {
        let journal_attempts: HashMap<_, _> =
            (journal.into_iter().flat_map(Journal::list_settlements))
                .map(|(attempt, position)| (position, attempt))
                .collect();
        let mut claims = Vec::new();
        for (index, &status) in statuses.iter().enumerate() {
            let position = match (self.results[index].position, status) {
                // The record is from a verified receipt, and the table confirms its transfer.
                (Some(position), _) if status == ReferenceStatus::Settled(position) => continue,
                (None, ReferenceStatus::Unused) => continue,
                (Some(position), _)
                | (
                    None,
                    ReferenceStatus::Settled(position) | ReferenceStatus::Conflict(position),
                ) => position,
            };
            match journal_attempts.get(&position) {
                Some(Attempt { payment, request, .. }) => {
                    let (request_id, payment) = (request.id, payment.clone());
                    let transfer =
                        SettledTransfer { request_id, payment, reference: None, return_link: None };
                    self.apply_settlement(list, index, position, &transfer);
                }
                None => claims.push((position, index)),
            }
        }
        claims.sort_unstable();
        for chunk in claims.chunks(RECEIPT_CHUNK_LENGTH) {
            let positions = chunk.iter().map(|(position, _)| *position).collect();
            let transfers = ledger.fetch_transfers(positions).await?;
            for &(position, index) in chunk {
                match transfers.get(&position) {
                    Some(transfer) => self.apply_settlement(list, index, position, transfer),
                    None => self.check_missing_receipt(list, index, position)?,
                }
            }
        }
        self.detach_ambiguous_rows();
        self.extend_batch_conflicts(list);
        self.unmatched.sort_unstable();
        Ok(())
    }

    fn apply_settlement(
        &mut self,
        list: &PaymentList,
        row_index: usize,
        position: EntryPosition,
        transfer: &SettledTransfer,
    ) {
        let (row, result) = (&list.rows[row_index], &mut self.results[row_index]);
        let has_same_reference = transfer.reference.as_ref() == Some(&row.reference);
        let is_same_transfer = match transfer.reference {
            Some(_) => {
                has_same_reference
                    && transfer.payment == row.payment
                    && transfer.return_link
                        == row.credit_return.as_ref().map(|own| own.create_link())
            }
            None => transfer.payment.get_identity() == row.payment.get_identity(),
        };
        if result.position.is_some() {
            if !is_same_transfer {
                self.detach_record(row_index);
            }
        } else if has_same_reference && is_same_transfer {
            let has_tag = result.pending.is_none_or(|pending| pending.tag != UNKNOWN_TAG);
            let expected_tag =
                (has_tag && list.batch_id.is_some()).then(|| list.select_tag(row, result));
            let request_id = Some(transfer.request_id);
            *result = RowResult::from_earlier_settlement(request_id, position, expected_tag);
            if result.code == Some(Code::BatchConflict) {
                self.unmatched.push(Source::Ledger { row_index });
            }
        } else if has_same_reference {
            self.detach_record(row_index);
            self.results[row_index] = RowResult::from_rejection(Rejection::ReferenceConflict);
        }
    }

    /// Sending a row makes the ledger prove what its table says. That does not prove a record that
    /// the table has forgotten, or the list for which a derived reference was paid.
    fn check_missing_receipt(
        &self,
        list: &PaymentList,
        row_index: usize,
        EntryPosition { height, index }: EntryPosition,
    ) -> Result<()> {
        let result = &self.results[row_index];
        if result.position.is_none() && (list.batch_id.is_none() || result.pending.is_some()) {
            return Ok(());
        }
        Err(anyhow!(
            "line {} is listed as settled at height {height}, index {index}, but no replica supplies that receipt, so the row might be misreported or paid again; check it with `wulan find-payment`, and put only the unpaid rows into a new file",
            list.rows[row_index].line
        ))
    }

    fn detach_ambiguous_rows(&mut self) {
        for row_index in std::mem::take(&mut self.ambiguous_indexes) {
            let result = &mut self.results[row_index];
            if result.status == RowStatus::Settled {
                result.set_batch_conflict();
                self.unmatched.push(Source::Ledger { row_index });
            } else if result.pending.is_some() {
                self.detach_record(row_index);
            }
        }
    }

    /// A conflicting settlement may have paid any row with an equal payment, whatever its occurrence.
    fn extend_batch_conflicts(&mut self, list: &PaymentList) {
        let prefixes = list.rows.iter().map(|row| strip_occurrence(row.reference.as_str()));
        let conflicting_prefixes: HashSet<_> = (prefixes.clone().zip(&self.results))
            .filter(|(_, result)| result.code == Some(Code::BatchConflict))
            .map(|(prefix, _)| prefix)
            .collect();
        for (prefix, result) in prefixes.zip(&mut self.results) {
            if result.status == RowStatus::NotSent && conflicting_prefixes.contains(prefix) {
                result.set_batch_conflict();
            }
        }
    }

    fn detach_record(&mut self, row_index: usize) {
        self.unmatched.extend(self.sources[row_index].take());
        self.results[row_index] = RowResult::default();
    }
}

//! Checks the matched records, and the rows without one, against the ledger.

use std::collections::{HashMap, HashSet};

use anyhow::{Result, bail, ensure};
use wulan_types::{EntryPosition, Micros, ReferenceStatus, Rejection};

use super::{Reconciliation, Source};
use crate::RunError;
use crate::batch::strip_occurrence;
use crate::deadlines::Deadlines;
use crate::journal::{Attempt, Journal};
use crate::ledger::{Ledger, RECEIPT_CHUNK_LENGTH, SettledTransfer};
use crate::list::{PaymentList, Row};
use crate::row_result::{Code, PendingRequests, RowResult, RowStatus, UNKNOWN_TAG};

/// Returns the tag without which a settlement under the row's reference paid for another list.
fn find_expected_tag(list: &PaymentList, row: &Row, result: &RowResult) -> Option<u32> {
    let has_tag = result.pending.is_none_or(|pending| pending.tag != UNKNOWN_TAG);
    (has_tag && list.batch_id.is_some()).then(|| list.select_tag(row, result))
}

/// A conflicting settlement may be the same transaction, unless its `transfer` shows otherwise: the
/// ledger compares white space, and the accounts of a pacs.008 come from the account map.
fn check_conflict(
    list: &PaymentList,
    row: &Row,
    position: EntryPosition,
    transfer: Option<&SettledTransfer>,
) -> Result<()> {
    let Row { line, reference, payment, credit_return, .. } = row;
    let description = match transfer.map(|transfer| &transfer.payment) {
        _ if list.message.is_none() => return Ok(()),
        None if credit_return.is_some() => bail!(
            "line {line}: RtrId {reference} settled at {position}, but no replica supplies the receipt that shows whether it is the same return; check it with `wulan find-payment`, and remove the transaction or give it a new RtrId"
        ),
        None => "with other accounts, amount or remittance".into(),
        Some(paid) if credit_return.is_none() && list.has_same_content(paid, payment) => {
            format!("from {} to {}", paid.from, paid.to)
        }
        Some(_) => return Ok(()),
    };
    bail!(
        "line {line}: UETR {reference} settled at {position} {description}, and the account map now gives {} and {}, so it may or may not be the same transaction; use the map of that time, or remove the transaction",
        payment.from,
        payment.to
    )
}

impl Reconciliation {
    /// Checks every settlement that a record or the reference table's `statuses` claim.
    pub async fn verify_settlements(
        &mut self,
        ledger: &impl Ledger,
        list: &PaymentList,
        journal: Option<&Journal>,
        statuses: &[ReferenceStatus],
        deadlines: &Deadlines,
        written_at: Micros,
    ) -> Result<(), RunError> {
        let now = ledger.get_time();
        let is_file_too_old = deadlines.is_file_too_old(now.saturating_sub(written_at));
        let is_late = |result: &RowResult| match result.pending {
            Some(_) => now >= deadlines.compute_deadline(result.pending),
            None => is_file_too_old && result.status == RowStatus::NotSent,
        };
        let journal_attempts: HashMap<_, _> =
            (journal.into_iter().flat_map(Journal::list_settlements))
                .map(|(attempt, position)| (position, attempt))
                .collect();
        let mut claims = Vec::new();
        for (index, &status) in statuses.iter().enumerate() {
            let result = &self.results[index];
            let position = match (result.get_settlement_position(), status) {
                // The table confirms the record's transfer.
                (Some(position), _)
                    if result.is_final() && status == ReferenceStatus::Settled(position) =>
                {
                    continue;
                }
                (None, ReferenceStatus::Unused) => {
                    let others = self.other_payments.get(&index).into_iter().flatten();
                    let positions = others.filter_map(|other| other.position);
                    claims.extend(positions.map(|position| (position, index, true)));
                    continue;
                }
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
                    self.apply_settlement(list, index, position, &transfer, false)?;
                }
                None => claims.push((position, index, false)),
            }
        }
        claims.sort_unstable();
        for chunk in claims.chunks(RECEIPT_CHUNK_LENGTH) {
            let positions = chunk.iter().map(|(position, ..)| *position).collect();
            let transfers = ledger.fetch_transfers(positions).await?;
            for &(position, index, has_other_content) in chunk {
                // A record with other content decides a row only if its receipt has the same payment.
                let is_late = has_other_content || is_late(&self.results[index]);
                match transfers.get(&position) {
                    _ if has_other_content && self.results[index].is_final() => {}
                    None if has_other_content => {}
                    Some(transfer) => {
                        self.apply_settlement(list, index, position, transfer, is_late)?
                    }
                    None if is_late
                        && statuses[index] == ReferenceStatus::Conflict(position)
                        && self.results[index].pending.is_none() => {}
                    None => self.apply_status(list, index, position, statuses[index])?,
                }
            }
        }
        self.detach_ambiguous_rows();
        self.restore_rejections(list, is_file_too_old)?;
        // The age of such a file stops the run at any row to send.
        if !is_file_too_old {
            self.check_other_payments(list, statuses, |pending| {
                now < deadlines.compute_deadline(Some(pending))
            })?;
        }
        self.extend_batch_conflicts(list);
        self.unmatched.sort_unstable();
        self.unmatched.dedup();
        Ok(())
    }

    /// A transaction's reference names it for good, so `--new-list` cannot declare it distinct from
    /// an earlier one. Only the table shows that an earlier one is unpaid, while it `is_held`.
    fn check_other_payments(
        &self,
        list: &PaymentList,
        statuses: &[ReferenceStatus],
        is_held: impl Fn(PendingRequests) -> bool,
    ) -> Result<()> {
        let is_undecided = |index: usize| {
            let result = &self.results[index];
            let has_own_rejection = result.is_ledger_rejection() && self.sources[index].is_some();
            statuses[index] == ReferenceStatus::Unused
                && result.get_settlement_position().is_none()
                && !has_own_rejection
        };
        let may_be_paid =
            |other: &RowResult| other.position.is_some() || !other.pending.is_some_and(&is_held);
        let indexes = (self.other_payments.iter())
            .filter(|&(&index, others)| is_undecided(index) && others.iter().any(may_be_paid));
        match indexes.map(|(&index, _)| index).min().map(|index| &list.rows[index]) {
            Some(Row { line, reference, .. }) => bail!(
                "line {line}: the results have a transaction with reference {reference} and other content that is or may be paid, and may or may not be the same; check it with `wulan find-payment`, and remove this one or give it a new reference"
            ),
            None => Ok(()),
        }
    }

    /// `is_late` says that the reference of an earlier payment of the row may have expired.
    fn apply_settlement(
        &mut self,
        list: &PaymentList,
        row_index: usize,
        position: EntryPosition,
        transfer: &SettledTransfer,
        is_late: bool,
    ) -> Result<()> {
        let (row, result) = (&list.rows[row_index], &mut self.results[row_index]);
        let has_same_reference = transfer.reference.as_ref() == Some(&row.reference);
        let is_same_transfer = (has_same_reference || transfer.reference.is_none())
            && list.is_same_payment(&transfer.payment, &row.payment)
            && transfer.return_link.as_ref().map(|link| (link.original_position, link.reason))
                == row.credit_return.as_ref().map(|own| (own.get_original_position(), own.reason));
        if result.is_final() {
            if !is_same_transfer {
                self.detach_record(row_index);
            }
        } else if has_same_reference && is_same_transfer {
            let expected_tag = find_expected_tag(list, row, result);
            let request_id = Some(transfer.request_id);
            *result = RowResult::from_earlier_settlement(request_id, position, expected_tag);
            if result.code == Some(Code::BatchConflict) {
                self.unmatched.push(Source::Ledger { row_index });
            }
        } else if is_late {
            // The other payment may have taken the reference after the row's own had expired.
            result.position = None;
        } else if has_same_reference {
            check_conflict(list, row, position, Some(transfer))?;
            self.record_conflict(row_index);
        }
        Ok(())
    }

    /// Decides a row from its `status` alone, because no replica supplies the receipt at `position`.
    /// The table does not prove a record that it has forgotten, the list for which a derived
    /// reference was paid, or in what a conflicting payment differs.
    fn apply_status(
        &mut self,
        list: &PaymentList,
        row_index: usize,
        position: EntryPosition,
        status: ReferenceStatus,
    ) -> Result<()> {
        let (row, result) = (&list.rows[row_index], &mut self.results[row_index]);
        if status == ReferenceStatus::Settled(position)
            && find_expected_tag(list, row, result).is_none()
        {
            *result = RowResult::from_earlier_settlement(None, position, None);
        } else if result.pending.is_some() {
            *result =
                RowResult { position: Some(position), ..RowResult::from_pending(result.pending) };
        } else {
            ensure!(
                result.get_settlement_position().is_none() && list.batch_id.is_none(),
                "line {} is listed as settled at height {}, index {}, but no replica supplies that receipt, so the row might be misreported or paid again; check it with `wulan find-payment`, and put only the unpaid rows into a new file",
                row.line,
                position.height,
                position.index
            );
            if !self.retained.has_later_rejection(row, position) {
                check_conflict(list, row, position, None)?;
            }
            self.record_conflict(row_index);
        }
        Ok(())
    }

    fn record_conflict(&mut self, row_index: usize) {
        self.detach_record(row_index);
        self.results[row_index] = RowResult::from_rejection(Rejection::ReferenceConflict);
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
        if conflicting_prefixes.is_empty() {
            return;
        }
        for (row_index, prefix) in prefixes.enumerate() {
            let result = self.results[row_index];
            let is_restored = self.retained.restored_indexes.contains(&row_index);
            if is_restored && result.code == Some(Code::BatchConflict) {
                self.unmatched.push(Source::Ledger { row_index });
            } else if (result.status == RowStatus::NotSent || is_restored && result.needs_request())
                && conflicting_prefixes.contains(prefix)
            {
                self.detach_record(row_index);
                self.results[row_index].set_batch_conflict();
            }
        }
    }

    pub(super) fn detach_record(&mut self, row_index: usize) {
        let is_retained = self.retained.restored_indexes.remove(&row_index);
        self.unmatched.extend(self.sources[row_index].take().filter(|_| !is_retained));
        self.results[row_index] = RowResult::default();
    }
}

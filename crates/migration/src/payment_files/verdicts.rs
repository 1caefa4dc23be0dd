//! Decides the rows on which the ledger's records alone would mislead.

use std::collections::HashMap;
use std::time::{Duration, UNIX_EPOCH};

use anyhow::{Result, bail};
use wulan_client::ClientError;
use wulan_payment_file::sheet::find_columns;
use wulan_payment_file::{
    ClusterLedger, Ledger, Payment, Plan, Row, RowResult, RowStatus, preview_statuses,
};
use wulan_types::{
    EntryPosition, Lifetime, Micros, Outcome, PaymentDate, PaymentStatus, Receipt, Rejection,
    StatusSubject, TimeZone, VerdictImport,
};

use super::journal::Journal;
use super::remittances::{create_old_remittance, normalize_remittance};
use super::results::{OldResults, OldStatus, Record, TRANSFER_COLUMNS, hash_reference};

/// The receipts in memory at a time.
const RECEIPT_CHUNK_LENGTH: usize = 512;

/// Release 0.3.0 also gave RJCT for reasons that the ledger does not record.
fn convert_reason(reason: Rejection) -> Option<Rejection> {
    Some(if reason.is_recordable() { reason } else { Rejection::InvalidArgument })
}

/// Why a position may hold the payment of a row.
#[derive(Clone, Copy)]
enum Evidence<'a> {
    /// The results state it.
    Record(&'a Record),
    /// The history has the row's reference there. Before `min_time`, that is an earlier use of it.
    History { min_time: Micros },
}

pub struct Verdicts<'a> {
    ledger: &'a ClusterLedger,
    plan: &'a mut Plan,
    imports: Vec<VerdictImport>,
    /// Describes the first payment that is or may be made, and that no row has.
    unmatched_payment: Option<String>,
}

impl<'a> Verdicts<'a> {
    pub fn new(ledger: &'a ClusterLedger, plan: &'a mut Plan) -> Self {
        Self { ledger, plan, imports: Vec::new(), unmatched_payment: None }
    }

    fn get_row(&self, index: usize) -> &Row {
        &self.plan.list.get_rows()[index]
    }

    fn index_references(&self) -> HashMap<u64, usize> {
        let rows = self.plan.list.get_rows().iter();
        rows.map(|row| hash_reference(row.reference.as_str())).zip(0..).collect()
    }

    /// If the ledger would still execute the row, it must learn that the row is decided or may be paid.
    fn set_result(&mut self, index: usize, result: RowResult, rejection: Option<Rejection>) {
        if self.plan.results[index].needs_request() {
            let Row { payment, reference, terms, .. } = self.get_row(index);
            let (from, reference, date) = (payment.from, reference.clone(), terms.date);
            self.imports.push(VerdictImport { from, reference, date, rejection });
        }
        self.plan.results[index] = result;
    }

    fn set_settled(&mut self, index: usize, position: EntryPosition) {
        self.set_result(index, RowResult::from_settlement(position, true), None);
    }

    fn set_unknown(&mut self, index: usize) {
        if self.plan.results[index].status == RowStatus::NotSent {
            self.set_result(index, RowResult::from_status(PaymentStatus::NotComparable), None);
        }
    }

    /// Compares the records that do not match their rows under the content rule that wrote them.
    pub async fn compare_old_remittances(&mut self) -> Result<(), ClientError> {
        let create_old_row = |index| {
            let (mut row, remittance) =
                (self.get_row(index).clone(), create_old_remittance(&self.plan.list, index));
            row.terms.content_tag = None;
            let is_different = remittance != row.get_remittance();
            row.replace_remittance(remittance);
            is_different.then_some((index, row))
        };
        let has_record = |&index: &usize| {
            matches!(self.plan.results[index].status, RowStatus::Unknown | RowStatus::Rejected)
        };
        let (indexes, rows): (Vec<_>, Vec<_>) =
            (0..self.plan.results.len()).filter(has_record).filter_map(create_old_row).unzip();
        let statuses = self.ledger.read_statuses(rows.iter().map(Row::create_subject), 0).await?;
        let previews = preview_statuses(self.ledger, &Vec::from_iter(&rows)).await?;
        for (index, pair) in indexes.into_iter().zip(statuses.into_iter().zip(previews)) {
            if let (PaymentStatus::Settled(position), _)
            | (PaymentStatus::NeedsRenewal, PaymentStatus::Settled(position)) = pair
            {
                self.set_settled(index, position);
            }
        }
        Ok(())
    }

    /// Assigns each settled request to the row with its reference, or else to the first equal row.
    pub fn apply_journal(&mut self, journal: &Journal, results: &OldResults) {
        let (row_indexes, mut unassigned) =
            (self.index_references(), HashMap::<Payment, Vec<_>>::new());
        for (index, row) in self.plan.list.get_rows().iter().enumerate().rev() {
            unassigned.entry(row.payment.clone()).or_default().push(index);
        }
        let has_reference_column = self.get_row(0).terms.content_tag.is_none();
        for (attempt, position) in journal.list_settlements() {
            let copied_hash = results.journal_references.get(&attempt.request.id).copied();
            let hash =
                (attempt.reference.as_ref().map(|reference| hash_reference(reference.as_str())))
                    .or(copied_hash.filter(|_| has_reference_column));
            let is_match = |index| hash.is_none_or(|hash| row_indexes.get(&hash) == Some(&index));
            let index = unassigned.get_mut(&attempt.payment).and_then(|indexes| {
                Some(indexes.remove(indexes.iter().copied().rposition(is_match)?))
            });
            match index {
                Some(index) => self.set_settled(index, position),
                None => {
                    _ = self.unmatched_payment.get_or_insert_with(|| attempt.describe_settlement())
                }
            }
        }
    }

    pub async fn apply_results(&mut self, results: &OldResults) -> Result<(), ClientError> {
        if results.records.is_empty() {
            return Ok(());
        }
        let (row_indexes, mut matches) = (self.index_references(), Vec::new());
        for record in &results.records {
            match row_indexes.get(&record.reference_hash) {
                Some(&index) if self.plan.results[index].status == RowStatus::Settled => {}
                Some(&index) => matches.push((index, record)),
                None if record.is_retained
                    || matches!(record.status, OldStatus::Rejected(_) | OldStatus::Unpaid(_)) => {}
                None => {
                    let Record { transfer_cells: [from, to, amount], reference_cell, .. } = record;
                    self.unmatched_payment.get_or_insert_with(|| {
                        format!("{amount} from {from} to {to} with reference {reference_cell:?}")
                    });
                }
            }
        }
        let (mut claims, mut pending_rows) = (Vec::new(), Vec::new());
        for &(index, record) in &matches {
            match record.status {
                OldStatus::Settled(position) => {
                    claims.push((index, position, Evidence::Record(record)))
                }
                OldStatus::Pending(sent_at) | OldStatus::Unpaid(sent_at) => {
                    pending_rows.push((index, sent_at))
                }
                OldStatus::Rejected(_) | OldStatus::Ambiguous => {}
            }
        }
        // The second is the result of a row that an earlier run has imported.
        let undecided =
            [PaymentStatus::Unused, PaymentStatus::NotComparable].map(RowResult::from_status);
        pending_rows.retain(|&(index, _)| undecided.contains(&self.plan.results[index]));
        let ClusterLedger { client, cluster } = self.ledger;
        let rules = client.read_reference_rules().await?;
        let initial = cluster
            .get_genesis()
            .get_reference_limits(self.plan.list.get_bank(), Lifetime::Standard);
        let window_us = rules.standard_lifetime_us.min(initial.window_us);
        let late_indexes = self.find_late_rows(&pending_rows, &rules.time_zone, window_us).await?;
        let create_subject = |&(index, _): &(usize, _)| {
            StatusSubject::Reference(self.get_row(index).reference.clone())
        };
        let subjects = Vec::from_iter(pending_rows.iter().map(create_subject));
        let statuses = self.ledger.read_statuses(subjects.into_iter(), 0).await?;
        for (&(index, sent_at), status) in pending_rows.iter().zip(statuses) {
            if let PaymentStatus::Settled(position) = status {
                let min_time = sent_at.unwrap_or(0).saturating_sub(window_us);
                claims.push((index, position, Evidence::History { min_time }));
            }
        }
        let unverified_indexes = self.verify_settlements(&claims).await?;
        for &(index, record) in &matches {
            if let OldStatus::Rejected(reason) = record.status
                && self.plan.results[index].status == RowStatus::NotSent
            {
                self.set_result(index, RowResult::from_rejection(reason), convert_reason(reason));
            }
        }
        matches.retain(|(_, record)| record.status == OldStatus::Ambiguous);
        let undecided = unverified_indexes.into_iter().chain(matches.iter().map(|pair| pair.0));
        undecided.chain(late_indexes).for_each(|index| self.set_unknown(index));
        Ok(())
    }

    /// Returns the rows that were first sent so long ago that their record may have expired.
    async fn find_late_rows(
        &self,
        rows: &[(usize, Option<Micros>)],
        time_zone: &TimeZone,
        window_us: Micros,
    ) -> Result<Vec<usize>, ClientError> {
        let rows =
            Vec::from_iter(rows.iter().filter_map(|&(index, sent_at)| Some((index, sent_at?))));
        let subjects = Vec::from_iter(rows.iter().map(|&(index, sent_at)| {
            let mut row = self.get_row(index).clone();
            row.terms.date = Some(PaymentDate::Day(time_zone.get_date(sent_at)));
            row.create_subject()
        }));
        let statuses = self.ledger.read_statuses(subjects.into_iter(), 0).await?;
        // The ledger accepts the day of the upgrade even if a short window has ended within it.
        let now = UNIX_EPOCH.elapsed().unwrap_or_default();
        let late_rows = rows.into_iter().zip(statuses).filter(|&((_, sent_at), status)| {
            status == PaymentStatus::Expired
                || Duration::from_micros(sent_at.saturating_add(window_us)) < now
        });
        Ok(late_rows.map(|((index, _), _)| index).collect())
    }

    /// Settles each row whose payment is at the claimed position. Without the receipt, the record decides.
    /// Returns the rows whose claims are neither confirmed nor refuted.
    async fn verify_settlements(
        &mut self,
        claims: &[(usize, EntryPosition, Evidence<'_>)],
    ) -> Result<Vec<usize>, ClientError> {
        let mut unverified_indexes = Vec::new();
        for chunk in claims.chunks(RECEIPT_CHUNK_LENGTH) {
            let positions = Vec::from_iter(chunk.iter().map(|claim| claim.1));
            let receipts = self.ledger.client.fetch_stored_receipts(positions).await?;
            for &(index, position, evidence) in chunk {
                let is_same_payment = match (receipts.get(&position), evidence) {
                    (Some(receipt), Evidence::History { min_time })
                        if receipt.certificate.header.ledger_time < min_time =>
                    {
                        continue;
                    }
                    (Some(receipt), _) => self.is_receipt_of(index, receipt),
                    (None, Evidence::Record(record)) => self.has_transfer_of(index, record),
                    (None, Evidence::History { .. }) => false,
                };
                if is_same_payment {
                    self.set_settled(index, position);
                } else {
                    unverified_indexes.push(index);
                }
            }
        }
        Ok(unverified_indexes)
    }

    fn is_receipt_of(&self, index: usize, receipt: &Receipt) -> bool {
        let (entry, own) = (&receipt.proof.entry, self.get_row(index).create_operation());
        let [paid_content, own_content] = [&entry.operation, &own].map(|operation| {
            let credit =
                operation.get_return().map(|own| (own.get_original_position(), own.reason));
            (operation.get_transfer(), credit)
        });
        let own_text = normalize_remittance(&create_old_remittance(&self.plan.list, index));
        let paid_text = receipt.remittance.as_ref().and_then(|remittance| remittance.get_text());
        entry.outcome == Outcome::Settled
            && paid_content == own_content
            && entry
                .operation
                .get_reference()
                .is_none_or(|reference| own.get_reference() == Some(reference))
            && paid_text.is_none_or(|text| normalize_remittance(text) == own_text)
    }

    fn has_transfer_of(&self, index: usize, record: &Record) -> bool {
        let list = &self.plan.list;
        TRANSFER_COLUMNS.iter().zip(&record.transfer_cells).all(|(name, recorded)| {
            let column = find_columns(list.get_header(), name).first().copied();
            column.and_then(|column| list.list_cells(index).nth(column)).map(str::trim)
                == Some(recorded)
        })
    }

    /// The results also hold the rejections of earlier messages at their path, whose dates they lack.
    pub fn add_other_rejections(&mut self, results: &OldResults) {
        let (row_indexes, bank) = (self.index_references(), self.plan.list.get_bank());
        let records = results
            .records
            .iter()
            .filter(|record| !row_indexes.contains_key(&record.reference_hash));
        let imports = records.filter_map(|record| {
            let OldStatus::Rejected(reason) = record.status else { return None };
            let (from, reference) =
                (record.transfer_cells[0].parse().ok()?, record.reference_cell.parse().ok()?);
            Some(VerdictImport { from, reference, date: None, rejection: convert_reason(reason) })
        });
        self.imports.extend(imports.filter(|import| import.from.bank == bank));
    }

    /// Returns what the ledger lacks. Fails if a row to send may be an edit of an earlier payment.
    pub fn finish_verdicts(self) -> Result<Vec<VerdictImport>> {
        match self.unmatched_payment {
            Some(payment)
                if self.plan.list.get_declaration().is_some() && self.plan.has_rows_to_send() =>
            {
                bail!(
                    "no row has this payment, which the earlier release made or may have made: {payment}; restore the rows of that run, and use its --batch-id, if any, as the list id"
                )
            }
            _ => Ok(self.imports),
        }
    }
}

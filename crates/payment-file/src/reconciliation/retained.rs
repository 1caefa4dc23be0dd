//! Applies the retained records to the rows that have no other.

use std::collections::{HashMap, HashSet};

use anyhow::{Result, bail};
use wulan_types::{EntryPosition, Rejection};

use super::{Reconciliation, Source};
use crate::list::{PaymentList, Row, hash_reference};
use crate::results::{Record, UNKNOWN_CONTENT};
use crate::row_result::{Code, RowResult, RowStatus, UNKNOWN_TAG};

struct RetainedRecord {
    source: Source,
    /// That of the row with its reference, unless `is_content_known`.
    content_hash: u64,
    is_content_known: bool,
    result: RowResult,
}

/// The records with [`Record::is_retained`].
#[derive(Default)]
pub struct RetainedRecords {
    /// By reference hash.
    records: HashMap<u64, Vec<RetainedRecord>>,
    /// The rows that have taken one of the payments.
    pub restored_indexes: HashSet<usize>,
}

impl RetainedRecords {
    pub fn add_record(&mut self, source: Source, record: Record, content_hash: u64) {
        let (is_content_known, result) = (record.content_hash != UNKNOWN_CONTENT, record.result);
        (self.records.entry(record.reference_hash).or_insert_with(|| Vec::with_capacity(1)))
            .push(RetainedRecord { source, content_hash, is_content_known, result });
    }

    /// Lists the records with the reference of `row`.
    fn list_records(&self, row: &Row) -> &[RetainedRecord] {
        let records = Some(&self.records).filter(|records| !records.is_empty());
        (records.and_then(|records| records.get(&hash_reference(row.reference.as_str()))))
            .map_or(&[], Vec::as_slice)
    }

    /// Returns the most conclusive rejection or payment with the reference and content of `row`.
    fn find_record(&self, row: &Row, is_rejection: bool) -> Option<(Source, RowResult)> {
        (self.list_records(row).iter())
            .filter(|record| record.content_hash == row.content_hash)
            .filter(|record| record.result.is_ledger_rejection() == is_rejection)
            .max_by_key(|record| (record.is_content_known, record.result.is_final()))
            .map(|record| (record.source, record.result))
    }

    /// Returns whether the row was rejected after the settlement at `position`, so that a run has
    /// compared the two.
    pub fn has_later_rejection(&self, row: &Row, position: EntryPosition) -> bool {
        self.find_record(row, true).is_some_and(|(_, result)| result.position > Some(position))
    }
}

impl Reconciliation {
    /// Gives a row that has returned its earlier payment, which the ledger then has to confirm.
    pub(super) fn restore_payments(&mut self, list: &PaymentList) {
        for (index, row) in list.rows.iter().enumerate() {
            if self.sources[index].is_some() {
                continue;
            }
            let Some((source, mut result)) = self.retained.find_record(row, false) else {
                continue;
            };
            // A derived reference may have been paid for a different list.
            if list.batch_id.is_some() {
                let tag = list.select_tag(row, &RowResult::default());
                if let Some(pending) = &mut result.pending {
                    pending.tag = if pending.tag == UNKNOWN_TAG { UNKNOWN_TAG } else { tag };
                } else if let Some(position) = result.position {
                    result =
                        RowResult::from_earlier_settlement(result.request_id, position, Some(tag));
                }
            }
            (self.sources[index], self.results[index]) = (Some(source), result);
            self.retained.restored_indexes.insert(index);
        }
    }

    /// Runs after the verification, so that a rejection neither replaces a settlement nor is lost
    /// with a record that the ledger refutes. A file that is too old stops at any row to send.
    pub(super) fn restore_rejections(
        &mut self,
        list: &PaymentList,
        is_file_too_old: bool,
    ) -> Result<()> {
        for (index, row) in list.rows.iter().enumerate() {
            let result = self.results[index];
            if result.is_final() && !result.is_ledger_rejection() {
                continue;
            }
            if let Some((source, rejection)) = self.retained.find_record(row, true) {
                self.detach_record(index);
                (self.sources[index], self.results[index]) = (Some(source), rejection);
            } else if result.status == RowStatus::NotSent && list.message.is_some() {
                self.apply_other_contents(index, row, is_file_too_old)?;
            }
        }
        Ok(())
    }

    /// A transaction's reference names it for good, whereas its content depends on the account map.
    fn apply_other_contents(
        &mut self,
        index: usize,
        row: &Row,
        is_file_too_old: bool,
    ) -> Result<()> {
        let records = self.retained.list_records(row);
        let conflict_code = Some(Code::Rejection(Rejection::ReferenceConflict));
        match records.iter().find(|record| record.result.is_ledger_rejection()) {
            None => self.unmatched.extend(records.iter().map(|record| record.source)),
            Some(_) if is_file_too_old => {}
            Some(rejection)
                if records.iter().all(|record| {
                    record.result.is_ledger_rejection() && record.result.code != conflict_code
                }) =>
            {
                self.results[index] = match rejection.result {
                    // Only its request shows that it is final.
                    result if result.has_idempotent_request() => result,
                    result => RowResult {
                        request_id: None,
                        position: None,
                        covered_message_time: 0,
                        ..result
                    },
                }
            }
            Some(_) => bail!(
                "line {}: reference {} has both a rejected transaction and one that may be paid, and this transaction may be either; check it with `wulan find-payment`, and remove it or give it a new reference",
                row.line,
                row.reference
            ),
        }
        Ok(())
    }
}

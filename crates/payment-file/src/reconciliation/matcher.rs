//! Assigns each record to a row with its content.

use std::collections::{HashMap, HashSet};
use std::ops::Range;

use anyhow::Result;

use super::{Reconciliation, Source};
use crate::batch::{parse_occurrence, strip_occurrence};
use crate::list::{PaymentList, Row, hash_reference};
use crate::results::{Record, UNKNOWN_CONTENT};
use crate::row_result::{RowResult, RowStatus};

/// The rows with one content. Only a batch has more than one.
struct Group {
    /// The part of `sorted_indexes` that has no record yet.
    unassigned: Range<u32>,
    /// The number of rows, less the number of earlier ones.
    added_count: i32,
    has_unsettled_record: bool,
}

pub struct Matcher {
    reconciliation: Reconciliation,
    /// The index of the row with each [`hash_reference`].
    row_indexes: HashMap<u64, usize>,
    /// The rows' indexes, by content and then line.
    sorted_indexes: Vec<usize>,
    groups: HashMap<u64, Group>,
    /// The occurrence in each row's record.
    occurrences: Vec<Option<u32>>,
    assigned_reference_hashes: HashSet<u64>,
}

impl Matcher {
    pub fn new(rows: &[Row], row_indexes: HashMap<u64, usize>) -> Self {
        let mut sorted_indexes: Vec<_> = (0..rows.len()).collect();
        sorted_indexes.sort_by_cached_key(|&index| rows[index].content_hash);
        let mut groups = HashMap::with_capacity(rows.len());
        for (start, &index) in (0..).zip(&sorted_indexes) {
            let empty =
                Group { unassigned: start..start, added_count: 0, has_unsettled_record: false };
            let group = groups.entry(rows[index].content_hash).or_insert(empty);
            group.unassigned.end += 1;
            group.added_count += 1;
        }
        let reconciliation = Reconciliation {
            results: vec![RowResult::default(); rows.len()],
            unmatched: Vec::new(),
            sources: vec![None; rows.len()],
            ambiguous_indexes: Vec::new(),
            record_lines: Vec::new(),
            retained: Default::default(),
            other_payments: HashMap::new(),
            unreported_payments: Vec::new(),
        };
        let (occurrences, assigned_reference_hashes) = (vec![None; rows.len()], HashSet::new());
        Self {
            reconciliation,
            row_indexes,
            sorted_indexes,
            groups,
            occurrences,
            assigned_reference_hashes,
        }
    }

    pub fn add_record(&mut self, list: &PaymentList, source: Source, record: Record) {
        let Record { reference_hash, mut content_hash, occurrence, result, is_retained } = record;
        if let Source::Results { line } = source
            && result.status != RowStatus::NotSent
        {
            self.reconciliation.record_lines.push(line);
        }
        // The ledger will show whether the payment of such a record is the row's.
        if let Some(&index) = self.row_indexes.get(&reference_hash)
            && (content_hash == UNKNOWN_CONTENT
                || list.rows[index].compute_untrimmed_hash() == Some(content_hash))
        {
            content_hash = list.rows[index].content_hash;
        }
        if list.message.is_some()
            && !matches!(result.status, RowStatus::NotSent | RowStatus::Rejected)
            && let Some(&index) = self.row_indexes.get(&reference_hash)
            && list.rows[index].content_hash != content_hash
        {
            self.reconciliation.other_payments.entry(index).or_default().push(result);
        }
        let mut group = self.groups.get_mut(&content_hash);
        if let Some(group) = &mut group
            && (!is_retained || result.is_ledger_rejection())
        {
            group.added_count -= 1;
            group.has_unsettled_record |= result.status != RowStatus::Settled;
        }
        if is_retained {
            // The others may be many, and concern no row.
            if group.is_some() || self.row_indexes.contains_key(&reference_hash) {
                self.reconciliation.retained.add_record(source, record, content_hash);
            }
            return;
        }
        if result.status == RowStatus::NotSent {
            return;
        }
        let Reconciliation { results, unmatched, sources, .. } = &mut self.reconciliation;
        let has_reference = list.batch_id.is_none() || occurrence.is_some();
        let group = group
            .filter(|_| has_reference && self.assigned_reference_hashes.insert(reference_hash));
        let Some(sorted_index) = group.and_then(|group| group.unassigned.next()) else {
            return unmatched.push(source);
        };
        let index = self.sorted_indexes[sorted_index as usize];
        (sources[index], results[index], self.occurrences[index]) =
            (Some(source), result, occurrence);
    }

    pub fn finish_matching(mut self, list: &mut PaymentList) -> Result<Reconciliation> {
        if list.batch_id.is_some() {
            self.renumber_references(list)?;
        }
        self.reconciliation.restore_payments(list);
        Ok(self.reconciliation)
    }

    /// Gives each row of a batch the reference of its record. The other rows get the lowest unused
    /// occurrences in the order of their content, so that a sorted copy of the file gets the same.
    fn renumber_references(&mut self, list: &mut PaymentList) -> Result<()> {
        let mut last_occurrences = HashMap::new();
        for &index in &self.sorted_indexes {
            let row = &mut list.rows[index];
            let group = &self.groups[&row.content_hash];
            if group.added_count < 0 && group.has_unsettled_record {
                self.reconciliation.ambiguous_indexes.push(index);
            }
            let start = strip_occurrence(row.reference.as_str());
            let format_reference = |occurrence: u32| format!("{start}-{occurrence}");
            let is_assigned = |occurrence| {
                let hashes = &self.assigned_reference_hashes;
                !hashes.is_empty()
                    && hashes.contains(&hash_reference(&format_reference(occurrence)))
            };
            let occurrence = self.occurrences[index].unwrap_or_else(|| {
                let occurrence = last_occurrences.entry(hash_reference(start)).or_insert(0);
                *occurrence += 1;
                while is_assigned(*occurrence) {
                    *occurrence += 1;
                }
                *occurrence
            });
            if parse_occurrence(row.reference.as_str()) != Some(occurrence) {
                row.reference = format_reference(occurrence).try_into()?;
            }
        }
        Ok(())
    }
}

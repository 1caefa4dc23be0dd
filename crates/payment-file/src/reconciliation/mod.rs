//! Matches the rows of a list with the *records* of earlier runs: the rows of the results, and the
//! requests of a journal, that are or may be paid.
//!
//! A record belongs to a row with the same reference and content. Any other record is *unmatched*:
//! its row has left the file or changed.
//!
//! No record of the results is ever dropped: either a row's result continues it, or the next results
//! copy it. `--new-list` only makes the unmatched records *retained*, so that they stop no run.

mod matcher;
mod retained;
mod verification;

use std::collections::HashMap;
use std::fs::File;

use anyhow::{Result, ensure};
use csv::StringRecord;
use wulan_types::Micros;

use self::matcher::Matcher;
use self::retained::RetainedRecords;
use crate::batch::parse_occurrence;
use crate::journal::Journal;
use crate::list::{Payment, PaymentList, hash_reference};
use crate::results::{Record, ResultsReader, UNKNOWN_CONTENT};
use crate::row_result::{RowResult, RowStatus};

/// Where a record is.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Source {
    Results {
        line: u64,
    },
    /// `index` counts the journal's settled requests.
    Journal {
        index: usize,
    },
    /// A settlement that holds the derived reference of a row, but paid for a different list.
    Ledger {
        row_index: usize,
    },
}

/// What the results say about a settled request of the journal.
enum JournalRow {
    Absent,
    /// They have a record of it.
    Recorded,
    /// They are of format version 1, and have the cells of its row.
    Cells(StringRecord, RowStatus),
}

pub struct Reconciliation {
    /// One for each row.
    pub results: Vec<RowResult>,
    pub unmatched: Vec<Source>,
    /// The settled requests of the journal that no run has reported as settled.
    pub unreported_payments: Vec<(Source, Payment)>,
    /// The source of each row's record.
    sources: Vec<Option<Source>>,
    /// The rows that are identical to a removed one, if not all of those had settled. The user may
    /// have deleted either a paid or an unpaid one, so no record belongs to them.
    ambiguous_indexes: Vec<usize>,
    /// The line of each record in the results, in ascending order.
    record_lines: Vec<u64>,
    retained: RetainedRecords,
    /// By row index, the records that are or may be paid under a transaction's reference, but have
    /// other content.
    other_payments: HashMap<usize, Vec<RowResult>>,
}

impl Reconciliation {
    /// Lists the sorted lines of the results whose records no row continues.
    pub fn list_unassigned_lines(&self) -> Vec<u64> {
        let mut assigned_sources = Vec::from_iter(self.sources.iter().flatten());
        assigned_sources.sort_unstable();
        let is_unassigned =
            |&line: &u64| assigned_sources.binary_search(&&Source::Results { line }).is_err();
        self.record_lines.iter().copied().filter(is_unassigned).collect()
    }

    /// Matches the records of `results_file` and `journal` with the rows. It may renumber the
    /// derived references of rows that have the same payment.
    pub fn match_records(
        list: &mut PaymentList,
        results_file: Option<&File>,
        journal: Option<&Journal>,
        input_modified_at: Micros,
    ) -> Result<Self> {
        let list_settlements = || journal.into_iter().flat_map(Journal::list_settlements);
        let mut journal_rows: HashMap<_, _> = list_settlements()
            .map(|(attempt, _)| (attempt.request.id, JournalRow::Absent))
            .collect();
        let mut matcher = Matcher::new(&list.rows, std::mem::take(&mut list.row_indexes));
        let mut reader = results_file.map(|file| ResultsReader::new(file, list)).transpose()?;
        let mut first_created_at = None::<Micros>;
        if let Some(reader) = &mut reader {
            let is_version_1 = reader.is_version_1();
            ensure!(
                journal.is_some() || !is_version_1,
                "they have the columns of release 0.1.0, and its journal is missing"
            );
            while let Some(record) = reader.read_record()? {
                let created_at = record.result.request_id.map(|id| id.created_at);
                first_created_at = first_created_at.into_iter().chain(created_at).min();
                if !is_version_1 {
                    matcher.add_record(list, Source::Results { line: reader.row.line }, record);
                }
                if let Some(row) = record.result.request_id.and_then(|id| journal_rows.get_mut(&id))
                {
                    let cells = is_version_1.then(|| reader.row.cells.clone());
                    *row = cells.map_or(JournalRow::Recorded, |cells| {
                        JournalRow::Cells(cells, record.result.status)
                    });
                }
            }
        }
        let reference_column =
            reader.as_ref().and_then(|reader| reader.find_input_column("reference"));
        let is_superseded = journal.is_some_and(|journal| journal.is_superseded);
        let batch_id = list.batch_id.as_ref().filter(|_| !is_superseded);
        let was_finished = journal.is_some_and(|journal| journal.was_finished);
        let (mut occurrence_counts, mut unreported_payments) = (HashMap::new(), Vec::new());
        for (index, (attempt, position)) in list_settlements().enumerate() {
            let derived_reference =
                batch_id.map(|id| id.derive_reference(&attempt.payment, &mut occurrence_counts));
            let (cells, is_reported) = match &journal_rows[&attempt.request.id] {
                JournalRow::Recorded => continue,
                JournalRow::Cells(cells, status) => (Some(cells), *status == RowStatus::Settled),
                // A finished run has written results, so the user has removed them.
                JournalRow::Absent => (None, reader.is_none() && was_finished),
            };
            if !is_reported && attempt.reference.is_none() {
                unreported_payments.push((Source::Journal { index }, attempt.payment.clone()));
            }
            // Release 0.1.0 sent no reference, but copied a reference column to its results.
            let reference = (attempt.reference.as_ref().map(|reference| reference.as_str()))
                .or(derived_reference.as_deref())
                .or(cells.zip(reference_column).map(|(cells, column)| cells[column].trim()))
                .unwrap_or_default();
            let content_hash = match (&reader, cells, &derived_reference) {
                (Some(reader), Some(cells), Some(_)) => {
                    reader.unsent_columns.hash_content(reference, cells)
                }
                _ => UNKNOWN_CONTENT,
            };
            let record = Record {
                reference_hash: hash_reference(reference),
                content_hash,
                occurrence: parse_occurrence(reference),
                result: RowResult::from_earlier_settlement(
                    Some(attempt.request.id),
                    position,
                    None,
                ),
                is_retained: false,
            };
            matcher.add_record(list, Source::Journal { index }, record);
        }
        // Each run of release 0.2.0 replaced the request ids. They date the first run only together
        // with a file that is older than all of them, which a copy or an edited file is not.
        let is_dated = reader.is_some_and(|reader| !reader.has_state())
            && first_created_at.is_some_and(|time| input_modified_at <= time);
        let mut reconciliation = matcher.finish_matching(list)?;
        if is_dated {
            for pending in
                reconciliation.results.iter_mut().filter_map(|result| result.pending.as_mut())
            {
                pending.first_created_at = input_modified_at;
            }
        }
        Ok(Self { unreported_payments, ..reconciliation })
    }
}

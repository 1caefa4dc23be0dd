//! Queries about payments, as of the state in which they arrived.

mod block_scan;
mod history;

use rangemap::RangeInclusiveSet;
use wulan_ledger::{Ledger, RecordStatus, ReferenceExtents, ReferenceReads, StatusLookup};
use wulan_storage::Store;
use wulan_types::{
    Access, Height, MAX_STATUS_SUBJECTS, Micros, PaymentStatus, QueryAnswer, Refusal, StatusSubject,
};

pub(super) use self::history::HistorySearch;
pub(crate) use self::history::SearchProgress;
use self::history::lacks_verdict;
use super::timed_history::TimedHistory;
use super::{Plan, ReadFailure, ReadKind};

/// The most subjects of one query that are searched in the history.
const MAX_SEARCH_COUNT: usize = 16;

pub(crate) struct StatusQuery {
    /// The certified one. The ledger also holds later blocks, which may still be undone.
    height: Height,
    access: Access,
    lookups: Vec<StatusLookup>,
    /// The lost blocks that a quorum has excluded.
    excluded_heights: RangeInclusiveSet<Height>,
    /// What the records say of each lookup, once they are read.
    records: Vec<RecordStatus>,
    /// Those of the first lookups.
    statuses: Vec<PaymentStatus>,
    search_count: usize,
    progress: SearchProgress,
}

impl StatusQuery {
    /// Plans the answer, or the reads that it needs.
    pub fn create_plan(
        ledger: &Ledger,
        height: Height,
        unix_time: Micros,
        access: Access,
        subjects: &[StatusSubject],
        excluded_heights: RangeInclusiveSet<Height>,
    ) -> Result<Plan, Refusal> {
        if !(1..=MAX_STATUS_SUBJECTS).contains(&subjects.len()) {
            return Err(Refusal::Malformed);
        }
        let lookups = subjects
            .iter()
            .map(|subject| ledger.look_up_status(access, subject.clone(), unix_time));
        let lookups = lookups.collect::<Option<_>>().ok_or(Refusal::NotAuthorized)?;
        let (records, statuses, search_count, progress) = Default::default();
        let query = Self {
            height,
            access,
            lookups,
            excluded_heights,
            records,
            statuses,
            search_count,
            progress,
        };
        let mut statuses = Vec::new();
        for lookup in &query.lookups {
            let status = match lookup.find_status(&ReferenceExtents::default()) {
                Ok(RecordStatus::Undecided) => return Err(Refusal::Undecided),
                result => result.ok().and_then(|status| query.get_final_status(lookup, &status)),
            };
            let Some(status) = status else {
                return Ok(Plan::Read(ReadKind::PaymentStatuses(query.into())));
            };
            statuses.push(status);
        }
        query.create_answer(statuses).map(Plan::Answer)
    }

    /// Returns `None` if the history decides the status, or whether the key may learn it.
    fn get_final_status(
        &self,
        lookup: &StatusLookup,
        status: &RecordStatus,
    ) -> Option<PaymentStatus> {
        let RecordStatus::Known(status) = *status else { return None };
        let needs_history = match lookup.subject {
            StatusSubject::Reference(_) => {
                lacks_verdict(status) || !self.access.permissions.has_all_accounts()
            }
            _ => status == PaymentStatus::Unused && lookup.dropped_times.is_some(),
        };
        (!needs_history || self.is_uncertified(status)).then_some(status)
    }

    fn is_uncertified(&self, status: PaymentStatus) -> bool {
        status.get_position().is_some_and(|position| position.height > self.height)
    }

    fn create_answer(&self, statuses: Vec<PaymentStatus>) -> Result<QueryAnswer, Refusal> {
        if statuses.iter().any(|&status| self.is_uncertified(status)) {
            return Err(Refusal::Undecided);
        }
        Ok(QueryAnswer::PaymentStatuses { height: self.height, statuses })
    }

    fn read_records(&self, store: &dyn Store) -> Option<Vec<RecordStatus>> {
        let mut reads = ReferenceReads::default();
        for lookup in &self.lookups {
            reads.add_reads(
                lookup.find_status(&ReferenceExtents::default()).err().unwrap_or_default(),
            );
        }
        let extents = reads.load_extents(|ranges| store.read_chunk_ranges(ranges))?;
        self.lookups.iter().map(|lookup| lookup.find_status(&extents).ok()).collect()
    }

    /// After a failed read the terminal asks another replica.
    pub(super) fn read_answer(
        &mut self,
        store: &dyn Store,
        history: &TimedHistory,
    ) -> Result<QueryAnswer, ReadFailure> {
        if self.records.is_empty() {
            self.records = self.read_records(store).ok_or(Refusal::NotReady)?;
        }
        let mut search = HistorySearch::new(history, self.access, self.height);
        for (lookup, record) in self.lookups.iter().zip(&self.records).skip(self.statuses.len()) {
            let status = match self.get_final_status(lookup, record) {
                Some(status) => status,
                None if self.search_count == MAX_SEARCH_COUNT => break,
                None => {
                    let search = search.as_mut().map_err(|reason| *reason)?;
                    let progress = &mut self.progress;
                    let status = match (&lookup.subject, record, &lookup.dropped_times) {
                        (
                            StatusSubject::Payment { transfer, .. },
                            RecordStatus::Known(PaymentStatus::Unused),
                            Some(times),
                        ) => search
                            .exclude_heights(self.excluded_heights.clone())
                            .find_dropped_record(&transfer.reference, times, progress)?,
                        // These statuses can be final, so they pass over no lost block.
                        _ => search.exclude_heights(RangeInclusiveSet::new()).find_status(
                            &lookup.subject,
                            record.clone(),
                            progress,
                        )?,
                    };
                    self.search_count += 1;
                    status
                }
            };
            self.statuses.push(status);
        }
        Ok(self.create_answer(self.statuses.clone())?)
    }
}

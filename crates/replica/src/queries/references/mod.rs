//! Queries about payments, as of the state in which they arrived.

mod block_scan;
mod dropped_records;
mod history;

use rangemap::RangeInclusiveSet;
use wulan_ledger::{Ledger, RecordStatus, ReferenceExtents, ReferenceReads, StatusLookup};
use wulan_storage::Store;
use wulan_types::{
    Access, Height, MAX_STATUS_SUBJECTS, Micros, PaymentStatus, QueryAnswer, Refusal, StatusSubject,
};

pub(super) use self::dropped_records::DroppedSearch;
pub(crate) use self::dropped_records::SearchCache;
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
    cache: SearchCache,
    /// What the records say of each lookup that the answer covers, once they are read.
    records: Vec<RecordStatus>,
    /// In the order of their lookups.
    dropped_searches: Vec<DroppedSearch>,
    /// Those of the first lookups.
    statuses: Vec<PaymentStatus>,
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
        cache: SearchCache,
    ) -> Result<Plan, Refusal> {
        if !(1..=MAX_STATUS_SUBJECTS).contains(&subjects.len()) {
            return Err(Refusal::Malformed);
        }
        let lookups = subjects
            .iter()
            .map(|subject| ledger.look_up_status(access, subject.clone(), unix_time));
        let lookups = lookups.collect::<Option<_>>().ok_or(Refusal::NotAuthorized)?;
        let (records, dropped_searches, statuses, progress) = Default::default();
        let query = Self {
            height,
            access,
            lookups,
            excluded_heights,
            cache,
            records,
            dropped_searches,
            statuses,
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
        let extents = reads.load_extents(store)?;
        self.lookups.iter().map(|lookup| lookup.find_status(&extents).ok()).collect()
    }

    fn create_dropped_search(
        &self,
        lookup: &StatusLookup,
        record: &RecordStatus,
    ) -> Option<DroppedSearch> {
        let StatusSubject::Payment { transfer, .. } = &lookup.subject else { return None };
        let is_unused = *record == RecordStatus::Known(PaymentStatus::Unused);
        let times = lookup.dropped_times.clone().filter(|_| is_unused)?;
        Some(DroppedSearch::new(self.access.bank, transfer.reference.clone(), times))
    }

    /// Keeps the first of `records` that need at most [`MAX_SEARCH_COUNT`] searches.
    fn plan_searches(&mut self, records: Vec<RecordStatus>) {
        let mut search_count = 0;
        for (lookup, record) in self.lookups.iter().zip(records) {
            search_count += usize::from(self.get_final_status(lookup, &record).is_none());
            if search_count > MAX_SEARCH_COUNT {
                return;
            }
            self.dropped_searches.extend(self.create_dropped_search(lookup, &record));
            self.records.push(record);
        }
    }

    /// After a failed read the terminal asks another replica.
    pub(super) fn read_answer(
        &mut self,
        store: &dyn Store,
        history: &TimedHistory,
    ) -> Result<QueryAnswer, ReadFailure> {
        if self.records.is_empty() {
            self.plan_searches(self.read_records(store).ok_or(Refusal::NotReady)?);
        }
        let mut search =
            HistorySearch::new(history, self.access, self.height, self.excluded_heights.clone());
        if !self.dropped_searches.is_empty() {
            let search = search.as_mut().map_err(|reason| *reason)?;
            DroppedSearch::run_searches(&mut self.dropped_searches, search, &self.cache)?;
        }
        for (lookup, record) in self.lookups.iter().zip(&self.records).skip(self.statuses.len()) {
            let status = match self.get_final_status(lookup, record) {
                Some(status) => status,
                None if self.create_dropped_search(lookup, record).is_some() => {
                    self.dropped_searches.remove(0).status.ok_or(Refusal::NotReady)?
                }
                None => {
                    let search = search.as_mut().map_err(|reason| *reason)?;
                    search.find_status(&lookup.subject, record.clone(), &mut self.progress)?
                }
            };
            self.statuses.push(status);
        }
        Ok(self.create_answer(self.statuses.clone())?)
    }
}

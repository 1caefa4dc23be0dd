//! Queries about payments, as of the state in which they arrived.

mod history;

use wulan_ledger::{Ledger, RecordStatus, ReferenceExtents, ReferenceReads, StatusLookup};
use wulan_storage::Store;
use wulan_types::{
    Access, Height, MAX_STATUS_SUBJECTS, Micros, PaymentStatus, QueryAnswer, Refusal, StatusSubject,
};

pub(super) use self::history::HistorySearch;
use self::history::lacks_verdict;
use super::{Plan, ReadKind};

/// The most subjects of one query that are searched in the history. It bounds the time of one read.
const MAX_SEARCH_COUNT: usize = 16;

pub(crate) struct StatusQuery {
    /// The certified one. The ledger also holds later blocks, which may still be undone.
    height: Height,
    access: Access,
    lookups: Vec<StatusLookup>,
}

impl StatusQuery {
    /// Plans the answer, or the reads that it needs.
    pub fn create_plan(
        ledger: &Ledger,
        height: Height,
        unix_time: Micros,
        access: Access,
        subjects: &[StatusSubject],
    ) -> Result<Plan, Refusal> {
        if !(1..=MAX_STATUS_SUBJECTS).contains(&subjects.len()) {
            return Err(Refusal::Malformed);
        }
        let lookups = subjects
            .iter()
            .map(|subject| ledger.look_up_status(access, subject.clone(), unix_time));
        let lookups = lookups.collect::<Option<_>>().ok_or(Refusal::NotAuthorized)?;
        let query = Self { height, access, lookups };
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
        let needs_history = matches!(lookup.subject, StatusSubject::Reference(_))
            && (lacks_verdict(status) || !self.access.permissions.has_all_accounts());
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

    /// After a failed read the terminal asks another replica.
    pub fn read_answer(&self, store: &dyn Store) -> Result<QueryAnswer, Refusal> {
        let mut reads = ReferenceReads::default();
        for lookup in &self.lookups {
            reads.add_reads(
                lookup.find_status(&ReferenceExtents::default()).err().unwrap_or_default(),
            );
        }
        let extents = reads
            .load_extents(|ranges| store.read_chunk_ranges(ranges))
            .ok_or(Refusal::NotReady)?;
        let mut search = HistorySearch::new(store, self.access, self.height);
        let (mut statuses, mut search_count) = (Vec::new(), 0);
        for lookup in &self.lookups {
            let status = lookup.find_status(&extents).or(Err(Refusal::NotReady))?;
            statuses.push(match self.get_final_status(lookup, &status) {
                Some(status) => status,
                None if search_count == MAX_SEARCH_COUNT => break,
                None => {
                    search_count += 1;
                    search.find_status(&lookup.subject, status)?
                }
            });
        }
        self.create_answer(statuses)
    }
}

//! The model of one bank's references.

use std::collections::{HashMap, VecDeque};

use wulan_types::{
    EntryPosition, Micros, Outcome, Reference, ReferenceLimits, ReferencedTransfer, Rejection,
};

pub(super) struct ReferenceModel {
    pub limits: ReferenceLimits,
    settlements: HashMap<Reference, (ReferencedTransfer, EntryPosition)>,
    /// In order of settlement, each with the end of its window. They leave in that order.
    queue: VecDeque<(Micros, Reference)>,
}

impl ReferenceModel {
    pub fn new(limits: ReferenceLimits) -> Self {
        Self { limits, settlements: HashMap::new(), queue: VecDeque::new() }
    }

    /// Returns the outcome if the references decide it, and `None` if the accounts do.
    pub fn find_outcome(
        &mut self,
        ledger_time: Micros,
        transfer: &ReferencedTransfer,
    ) -> Option<Outcome> {
        while let Some((_, reference)) = self.queue.pop_front_if(|(end, _)| *end < ledger_time) {
            self.settlements.remove(&reference);
        }
        match self.settlements.get(&transfer.reference) {
            Some(&(ref first, EntryPosition { height, index })) if first == transfer => {
                Some(Outcome::AlreadySettled { height, index })
            }
            Some(_) => Some(Outcome::Rejected(Rejection::ReferenceConflict)),
            None => (self.queue.len() >= self.limits.capacity as usize)
                .then_some(Outcome::Rejected(Rejection::ReferenceTableFull)),
        }
    }

    pub fn add_settlement(
        &mut self,
        ledger_time: Micros,
        transfer: &ReferencedTransfer,
        position: EntryPosition,
    ) {
        self.queue.push_back((ledger_time + self.limits.window_us, transfer.reference.clone()));
        self.settlements.insert(transfer.reference.clone(), (transfer.clone(), position));
    }
}

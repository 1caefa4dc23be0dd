//! The model of one bank's references.

use std::collections::{HashMap, VecDeque};

use wulan_types::{
    DEFAULT_REFERENCE_SHARE_PERCENT, EntryPosition, Micros, Outcome, PublicKey, Reference,
    ReferenceLimits, ReferencedTransfer, Rejection,
};

pub(super) struct ReferenceModel {
    pub limits: ReferenceLimits,
    pub share_percent: u8,
    /// Each key's counts of references, with the last time at which they count towards its share.
    key_buckets: HashMap<PublicKey, Vec<(Micros, usize)>>,
    settlements: HashMap<Reference, (ReferencedTransfer, EntryPosition)>,
    /// In order of settlement, each with the end of its window. They leave in that order.
    queue: VecDeque<(Micros, Reference)>,
}

impl ReferenceModel {
    pub fn new(limits: ReferenceLimits) -> Self {
        Self {
            limits,
            share_percent: DEFAULT_REFERENCE_SHARE_PERCENT,
            key_buckets: HashMap::new(),
            settlements: HashMap::new(),
            queue: VecDeque::new(),
        }
    }

    /// Returns the outcome if the references decide it, and `None` if the accounts do.
    pub fn find_outcome(
        &mut self,
        ledger_time: Micros,
        key: PublicKey,
        transfer: &ReferencedTransfer,
    ) -> Option<Outcome> {
        while let Some((_, reference)) = self.queue.pop_front_if(|(end, _)| *end < ledger_time) {
            self.settlements.remove(&reference);
        }
        let buckets = self.key_buckets.entry(key).or_default();
        buckets.retain(|(end, _)| *end >= ledger_time);
        let key_count: usize = buckets.iter().map(|(_, count)| count).sum();
        let free_count = (self.limits.capacity as usize).saturating_sub(self.queue.len());
        match self.settlements.get(&transfer.reference) {
            Some(&(ref first, EntryPosition { height, index })) if first == transfer => {
                Some(Outcome::AlreadySettled { height, index })
            }
            Some(_) => Some(Outcome::Rejected(Rejection::ReferenceConflict)),
            None => (100 * key_count >= usize::from(self.share_percent) * (key_count + free_count))
                .then_some(Outcome::Rejected(Rejection::ReferenceTableFull)),
        }
    }

    pub fn add_settlement(
        &mut self,
        ledger_time: Micros,
        key: PublicKey,
        transfer: &ReferencedTransfer,
        position: EntryPosition,
    ) {
        let window_us = self.limits.window_us;
        let end = (ledger_time + window_us).max(self.queue.back().map_or(0, |(end, _)| *end));
        let buckets = self.key_buckets.entry(key).or_default();
        match &mut buckets[..] {
            [.., (last_end, count)] if *last_end >= end => *count += 1,
            [_, _, _, last] => *last = (end + window_us / 3, last.1 + 1),
            _ => buckets.push((end + window_us / 3, 1)),
        }
        self.queue.push_back((end, transfer.reference.clone()));
        self.settlements.insert(transfer.reference.clone(), (transfer.clone(), position));
    }
}

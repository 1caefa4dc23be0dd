//! The model of one bank's references.

use std::collections::{HashMap, VecDeque};

use wulan_types::{
    AccountId, DEFAULT_REFERENCE_SHARE_PERCENT, EntryPosition, Micros, Outcome, PublicKey,
    Reference, ReferenceLimits, ReferencedTransfer, Rejection,
};

pub(super) struct ReferenceModel {
    pub limits: ReferenceLimits,
    pub share_percent: u8,
    /// Each key's counts of references, with the last time at which they count towards its share.
    key_buckets: HashMap<PublicKey, Vec<(Micros, usize)>>,
    settlements: HashMap<Reference, (ReferencedTransfer, EntryPosition)>,
    /// The final rejections, each with its account and the end of its latest record.
    rejections: HashMap<Reference, (Rejection, AccountId, Micros)>,
    /// The end of each record, and the reference of a settlement. They leave in that order.
    queue: VecDeque<(Micros, Option<Reference>)>,
}

impl ReferenceModel {
    pub fn new(limits: ReferenceLimits) -> Self {
        Self {
            limits,
            share_percent: DEFAULT_REFERENCE_SHARE_PERCENT,
            key_buckets: HashMap::new(),
            settlements: HashMap::new(),
            rejections: HashMap::new(),
            queue: VecDeque::new(),
        }
    }

    /// Removes the expired records, and returns whether `key` may add none.
    fn is_share_full(&mut self, ledger_time: Micros, key: PublicKey) -> bool {
        while let Some((_, reference)) = self.queue.pop_front_if(|(end, _)| *end < ledger_time) {
            if let Some(reference) = reference {
                self.settlements.remove(&reference);
            }
        }
        let buckets = self.key_buckets.entry(key).or_default();
        buckets.retain(|(end, _)| *end >= ledger_time);
        let key_count: usize = buckets.iter().map(|(_, count)| count).sum();
        let free_count = (self.limits.capacity as usize).saturating_sub(self.queue.len());
        self.has_reached_share(key_count, free_count)
    }

    pub fn has_reached_share(&self, key_count: usize, free_count: usize) -> bool {
        100 * key_count >= usize::from(self.share_percent) * (key_count + free_count)
    }

    /// Returns the outcome if the references decide it, and `None` if the accounts do.
    pub fn find_outcome(
        &mut self,
        ledger_time: Micros,
        key: PublicKey,
        transfer: &ReferencedTransfer,
    ) -> Option<Outcome> {
        let is_full = self.is_share_full(ledger_time, key);
        match self.settlements.get(&transfer.reference) {
            Some(&(ref first, EntryPosition { height, index })) if first == transfer => {
                Some(Outcome::AlreadySettled { height, index })
            }
            Some(_) => Some(Outcome::Rejected(Rejection::ReferenceConflict)),
            None => is_full.then_some(Outcome::Rejected(Rejection::ReferenceTableFull)),
        }
    }

    /// Returns the final rejection of `reference` that is still recorded at `time`.
    pub fn find_rejection(
        &self,
        time: Micros,
        reference: &Reference,
    ) -> Option<(Rejection, AccountId)> {
        let &(reason, account, end) = self.rejections.get(reference)?;
        (end >= time).then_some((reason, account))
    }

    /// Makes one of `outcomes` final: `actual`, if it is among them. Without the capacity for its
    /// record, a rejection becomes `ReferenceTableFull`.
    pub fn record_rejection(
        &mut self,
        ledger_time: Micros,
        key: PublicKey,
        ReferencedTransfer { from, reference, .. }: &ReferencedTransfer,
        outcomes: &mut [Option<Outcome>],
        actual: Outcome,
    ) {
        use Rejection::{BankSuspended, NotAuthorized, ReferenceTableFull};
        let window_us = self.limits.window_us;
        let find_account = |time| {
            let (reason, account) = self.find_rejection(time, reference)?;
            outcomes.contains(&Some(Outcome::Rejected(reason))).then_some(account)
        };
        if find_account(ledger_time + window_us - window_us / 32).is_some() {
            return;
        }
        let account = find_account(ledger_time).unwrap_or(*from);
        let is_full = self.is_share_full(ledger_time, key);
        for outcome in outcomes.iter_mut().flatten() {
            match *outcome {
                Outcome::Rejected(BankSuspended | NotAuthorized | ReferenceTableFull) => {}
                Outcome::Rejected(_) if is_full => *outcome = Outcome::Rejected(ReferenceTableFull),
                Outcome::Rejected(reason) if *outcome == actual => {
                    let end = self.add_record(ledger_time, key, None);
                    self.rejections.insert(reference.clone(), (reason, account, end));
                    return;
                }
                _ => {}
            }
        }
    }

    pub fn add_settlement(
        &mut self,
        ledger_time: Micros,
        key: PublicKey,
        transfer: &ReferencedTransfer,
        position: EntryPosition,
    ) {
        self.add_record(ledger_time, key, Some(transfer.reference.clone()));
        self.settlements.insert(transfer.reference.clone(), (transfer.clone(), position));
    }

    /// Returns the end of the record's window.
    fn add_record(
        &mut self,
        ledger_time: Micros,
        key: PublicKey,
        settled_reference: Option<Reference>,
    ) -> Micros {
        let window_us = self.limits.window_us;
        let end = (ledger_time + window_us).max(self.queue.back().map_or(0, |(end, _)| *end));
        let buckets = self.key_buckets.entry(key).or_default();
        match &mut buckets[..] {
            [.., (last_end, count)] if *last_end >= end => *count += 1,
            [_, _, _, last] => *last = (end + window_us / 3, last.1 + 1),
            _ => buckets.push((end + window_us / 3, 1)),
        }
        self.queue.push_back((end, settled_reference));
        end
    }
}

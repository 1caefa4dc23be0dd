//! The heights at which one kind of payload may be missing. They are repaired in rounds, highest
//! first: a scan, a fetch, and a write.

use std::ops::RangeInclusive;

use rangemap::{RangeInclusiveMap, RangeInclusiveSet};
use wulan_types::{Height, MILLISECOND, Micros, ReplicaId, ReplicaSet, SECOND};

/// Collects the payloads of many blocks into a few messages.
const ROUND_INTERVAL: Micros = 200 * MILLISECOND;
const MAX_ROUND_HEIGHTS: usize = 512;
/// The delay before heights with an unavailable payload are tried again.
const RETRY_DELAY: Micros = SECOND;
/// Beyond this many waiting runs, a new one is joined to the previous one. The other sets are exact:
/// a joined height would count as owed after each retry, or as denied without a denial.
const MAX_RUN_COUNT: usize = 4_096;

/// Why a replica is to hold a payload.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(crate) enum Duty {
    /// A batch that has just executed names it, and the owner did not send the full form.
    NewShare,
    /// An older batch names it.
    LostShare,
    /// It stands in for a replaced holder.
    Substitute,
    /// Its bank is the payer or the payee of a request, or full replication was pinned.
    Party,
    /// So many members have released a partial batch that each of the others stores all its requests.
    PartialCopy,
    /// Likewise for a coded batch.
    CodedCopy,
    /// Any of the above. A scrub only moves heights to their queues.
    Scrub,
    /// Spare disk space keeps the block for an absent payer or payee. Lacking its requests is no fault.
    AbsentParty,
    /// Any repair of a payload that all peers have denied. Lacking it is no fault, and delays no pruning.
    Probe,
}

impl Duty {
    pub const ALL: [Self; 9] = [
        Self::NewShare,
        Self::LostShare,
        Self::Substitute,
        Self::Party,
        Self::PartialCopy,
        Self::CodedCopy,
        Self::Scrub,
        Self::AbsentParty,
        Self::Probe,
    ];
    pub const REPAIRS: &[Self] = Self::ALL.split_at(Self::Scrub as usize).0;
    /// In the order of [`super::holdings::Holdings::copied_heights`].
    pub const COPIES: [Self; 2] = [Self::PartialCopy, Self::CodedCopy];
}

#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub(super) struct Denial {
    /// The peers that have not denied the payloads.
    pub undecided_peers: ReplicaSet,
    /// These, and the peers that may have the payloads once they are repaired.
    pub awaited_peers: ReplicaSet,
}

#[derive(Default)]
pub(super) struct RepairQueue {
    waiting: RangeInclusiveSet<Height>,
    /// The heights of the running round.
    active: Vec<Height>,
    deferred: RangeInclusiveSet<Height>,
    /// The queued heights at which a fetch has failed.
    failed: RangeInclusiveSet<Height>,
    /// Those of them whose payloads all but at most f peers have denied.
    denied: RangeInclusiveMap<Height, Denial>,
    next_round_at: Micros,
    retry_at: Micros,
    /// The lowest height of the previous retry. The next one continues below it.
    retried_height: Height,
}

fn insert_run(set: &mut RangeInclusiveSet<Height>, heights: RangeInclusive<Height>) {
    let (first, last) = heights.into_inner();
    let previous = (set.len() >= MAX_RUN_COUNT).then(|| set.overlapping(0..=first).next_back());
    let start = previous.flatten().map_or(first, |run| *run.start());
    set.insert(start..=last);
}

/// Fills `round` with heights of `set` up to `max_height`, and returns the lowest of them.
fn take_highest(
    set: &mut RangeInclusiveSet<Height>,
    max_height: Height,
    round: &mut Vec<Height>,
) -> Option<Height> {
    let runs = set.overlapping(0..=max_height).rev();
    let heights = runs.flat_map(|run| (*run.start()..=max_height.min(*run.end())).rev());
    let heights: Vec<_> = heights.take(MAX_ROUND_HEIGHTS - round.len()).collect();
    round.extend(&heights);
    heights.last().copied().inspect(|&lowest| set.remove(lowest..=max_height))
}

impl RepairQueue {
    pub fn add_heights(&mut self, heights: RangeInclusive<Height>) {
        if !heights.is_empty() {
            self.deferred.remove(heights.clone());
            insert_run(&mut self.waiting, heights);
        }
    }

    pub fn defer_height(&mut self, now: Micros, height: Height) {
        self.deferred.insert(height..=height);
        self.retry_at = if self.retry_at <= now { now + RETRY_DELAY } else { self.retry_at };
    }

    /// Removes `heights`, except from the running round.
    pub fn remove_heights(&mut self, heights: RangeInclusive<Height>) {
        self.waiting.remove(heights.clone());
        self.deferred.remove(heights.clone());
        self.failed.remove(heights.clone());
        self.denied.remove(heights);
    }

    pub fn has_failed(&self, height: Height) -> bool {
        self.failed.contains(&height)
    }

    pub fn record_failure(&mut self, now: Micros, height: Height) {
        self.failed.insert(height..=height);
        self.defer_height(now, height);
    }

    pub fn record_denial(&mut self, height: Height, denial: Denial) {
        self.denied.insert(height..=height, denial);
    }

    /// Removes the denials that `peer` has not confirmed. Their failures go too, so that a fetch
    /// which is still running does not restore them.
    pub fn remove_unconfirmed_denials(&mut self, peer: ReplicaId) {
        let runs = self.denied.iter().filter(|(_, denial)| denial.undecided_peers.contains(peer));
        for heights in Vec::from_iter(runs.map(|(heights, _)| heights.clone())) {
            self.failed.remove(heights.clone());
            self.denied.remove(heights);
        }
    }

    pub fn list_awaited_peers(&self) -> ReplicaSet {
        self.denied
            .iter()
            .fold(ReplicaSet::default(), |all, (_, denial)| all.unite(denial.awaited_peers))
    }

    /// Like [`Self::find_first_height`], without the denied heights.
    pub fn find_first_available(&self, min_height: Height) -> Option<Height> {
        let mut height = self.find_first_height(min_height)?;
        while let Some((run, _)) = self.denied.get_key_value(&height) {
            height = self.find_first_height(run.end() + 1)?;
        }
        Some(height)
    }

    pub fn contains_height(&self, height: Height) -> bool {
        self.waiting.contains(&height)
            || self.deferred.contains(&height)
            || self.active.contains(&height)
    }

    /// Returns the lowest height that is at least `min_height`.
    pub fn find_first_height(&self, min_height: Height) -> Option<Height> {
        let sets = [&self.waiting, &self.deferred].into_iter();
        let runs = sets.filter_map(|set| set.overlapping(min_height..=Height::MAX).next());
        let active = self.active.iter().copied().filter(|&height| height >= min_height);
        runs.map(|run| min_height.max(*run.start())).chain(active).min()
    }

    pub fn count_heights(&self) -> u64 {
        let runs = self.waiting.iter().chain(self.deferred.iter());
        runs.map(|run| run.end() - run.start() + 1).sum::<u64>() + self.active.len() as u64
    }

    /// Returns when the next round over heights up to `max_height` may start.
    pub fn get_deadline(&self, max_height: Height) -> Option<Micros> {
        let is_waiting = self.waiting.first().is_some_and(|run| *run.start() <= max_height);
        let retry_at = (!self.deferred.is_empty()).then_some(self.retry_at);
        let due_at = if is_waiting { Some(0) } else { retry_at };
        due_at.filter(|_| self.active.is_empty()).map(|time| time.max(self.next_round_at))
    }

    /// Returns the end of a round over the lowest waiting heights, if they begin below `end_height`.
    pub fn find_lowest_round_end(&self, end_height: Height) -> Option<Height> {
        let first = *self.waiting.first()?.start();
        (first < end_height).then_some(first + MAX_ROUND_HEIGHTS as Height - 1)
    }

    /// Returns the heights of a new round, if one is due.
    pub fn start_round(&mut self, now: Micros, max_height: Height) -> Option<Vec<Height>> {
        self.get_deadline(max_height).filter(|&deadline| deadline <= now)?;
        self.next_round_at = now + ROUND_INTERVAL;
        // Deferred heights only fill up a round, so that they cannot starve the lower ones.
        take_highest(&mut self.waiting, max_height, &mut self.active);
        if self.retry_at <= now && self.active.len() < MAX_ROUND_HEIGHTS {
            let has_lower =
                self.deferred.first().is_some_and(|run| *run.start() < self.retried_height);
            let max_height =
                if has_lower { max_height.min(self.retried_height - 1) } else { max_height };
            self.retried_height =
                take_highest(&mut self.deferred, max_height, &mut self.active).unwrap_or(0);
        }
        Some(self.active.clone()).filter(|heights| !heights.is_empty())
    }

    /// Holds back the next round until `time`. One that has a backlog waits for nothing else.
    pub fn finish_scan(&mut self, unscanned_heights: &[Height], time: Micros) {
        unscanned_heights.iter().for_each(|&height| self.add_heights(height..=height));
        let has_backlog = !unscanned_heights.is_empty()
            || (self.active.len() == MAX_ROUND_HEIGHTS && !self.waiting.is_empty());
        self.next_round_at = if has_backlog { time } else { self.next_round_at.max(time) };
    }

    pub fn finish_round(&mut self) {
        for height in std::mem::take(&mut self.active) {
            if self.has_failed(height) && !self.contains_height(height) {
                self.remove_heights(height..=height);
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_undenied_heights_are_available_beyond_the_maximum_run_count() {
        let (mut queue, last_height) = (RepairQueue::default(), 4 * MAX_RUN_COUNT as Height);
        let undenied_height = last_height - 2;
        for height in (2..=last_height).step_by(2) {
            queue.record_failure(0, height);
            if height != undenied_height {
                queue.record_denial(height, Denial::default());
            }
        }
        assert_eq!(queue.find_first_available(1), Some(undenied_height));
        queue.record_denial(undenied_height, Denial::default());
        assert_eq!(queue.find_first_available(1), None);
    }

    #[test]
    fn every_deferred_height_is_retried_although_the_higher_ones_fill_a_round() {
        let (mut queue, mut retried) = (RepairQueue::default(), RangeInclusiveSet::new());
        let heights = 1..=2 * MAX_ROUND_HEIGHTS as Height + 1;
        heights.clone().for_each(|height| queue.defer_height(0, height));
        for now in [1, 2, 3].map(|count| count * RETRY_DELAY) {
            for height in queue.start_round(now, Height::MAX).unwrap() {
                retried.insert(height..=height);
                queue.defer_height(now, height);
            }
            queue.finish_round();
        }
        assert_eq!(Vec::from_iter(retried), [heights]);
    }
}

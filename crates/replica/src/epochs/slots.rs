//! The cuts that one protocol instance has delivered and that have not executed.

use std::collections::BTreeMap;
use std::sync::Arc;

use wulan_types::{Cut, Slot, Vote, VoteKind};

#[derive(Default)]
struct SlotCuts {
    proposed: Option<Arc<Cut>>,
    speculative: Option<Arc<Cut>>,
    /// With the record count that makes the own votes for it durable.
    committed: Option<(Arc<Cut>, u64)>,
    /// The record count that makes the own votes for this slot durable, if there are any.
    vote_record_count: Option<u64>,
    /// The same without the commit votes.
    prepare_record_count: Option<u64>,
    /// Whether the mempool counts this slot's cut as proposed.
    is_noted: bool,
}

impl SlotCuts {
    fn get_latest_cut(&self) -> Option<&Arc<Cut>> {
        self.committed.as_ref().map(|(cut, _)| cut).or(self.proposed.as_ref())
    }
}

pub(crate) struct Slots {
    executed_slot: Slot,
    last_slot: Slot,
    cuts: BTreeMap<Slot, SlotCuts>,
}

impl Slots {
    pub fn new(last_slot: Slot) -> Self {
        Self { executed_slot: 0, last_slot, cuts: BTreeMap::new() }
    }

    pub fn get_executed_slot(&self) -> Slot {
        self.executed_slot
    }

    pub fn get_last_slot(&self) -> Slot {
        self.last_slot
    }

    /// Returns whether `slot` is neither executed nor void.
    pub fn is_open(&self, slot: Slot) -> bool {
        slot > self.executed_slot && slot <= self.last_slot
    }

    pub fn set_open_range(&mut self, executed_slot: Slot, last_slot: Slot) {
        (self.executed_slot, self.last_slot) = (executed_slot, last_slot);
        self.cuts.retain(|&slot, _| slot > executed_slot && slot <= last_slot);
    }

    pub fn add_proposal(&mut self, slot: Slot, cut: Arc<Cut>) {
        let cuts = self.cuts.entry(slot).or_default();
        (cuts.proposed, cuts.is_noted) = (Some(cut), false);
    }

    pub fn add_speculation(&mut self, slot: Slot, cut: Arc<Cut>) {
        self.cuts.entry(slot).or_default().speculative = Some(cut);
    }

    pub fn add_own_vote(&mut self, vote: &Vote, record_count: u64) {
        if self.is_open(vote.slot) {
            let cuts = self.cuts.entry(vote.slot).or_default();
            cuts.vote_record_count = Some(record_count);
            if vote.kind != VoteKind::Commit {
                cuts.prepare_record_count = Some(record_count);
            }
        }
    }

    /// Returns the record count that makes the own prepare vote for the open `slot` durable.
    pub fn get_prepare_record_count(&self, slot: Slot) -> Option<u64> {
        self.cuts.get(&slot)?.prepare_record_count
    }

    /// `record_count` covers all of the instance's records. It applies if the slot has no own vote.
    pub fn add_commit(&mut self, slot: Slot, cut: Arc<Cut>, is_fast: bool, record_count: u64) {
        let cuts = self.cuts.entry(slot).or_default();
        let vote_count = if is_fast { cuts.prepare_record_count } else { cuts.vote_record_count };
        cuts.committed.get_or_insert((cut, vote_count.unwrap_or(record_count)));
    }

    /// Returns the lowest open slot with a committed closing cut.
    pub fn find_closing_slot(&self) -> Option<Slot> {
        let is_closing =
            |cuts: &SlotCuts| cuts.committed.as_ref().is_some_and(|(cut, _)| cut.closes_epoch);
        self.cuts.iter().find_map(|(&slot, cuts)| is_closing(cuts).then_some(slot))
    }

    pub fn get_speculation(&self, slot: Slot) -> Option<&Arc<Cut>> {
        self.cuts.get(&slot)?.speculative.as_ref()
    }

    /// Returns the committed cut, and the record count that makes the own votes for it durable.
    pub fn get_commit(&self, slot: Slot) -> Option<&(Arc<Cut>, u64)> {
        self.cuts.get(&slot)?.committed.as_ref()
    }

    pub fn drop_proposals(&mut self) {
        for cuts in self.cuts.values_mut().filter(|cuts| cuts.committed.is_none()) {
            (cuts.proposed, cuts.is_noted) = (None, false);
        }
    }

    pub fn list_noted_cuts(&self) -> impl Iterator<Item = &Cut> {
        let noted = self.cuts.values().filter(|cuts| cuts.is_noted);
        noted.filter_map(|cuts| cuts.get_latest_cut().map(Arc::as_ref))
    }

    pub fn list_committed_cuts(&self) -> impl Iterator<Item = &Cut> {
        self.cuts.values().filter_map(|cuts| cuts.committed.as_ref().map(|(cut, _)| &**cut))
    }

    /// Passes the new proposals to `record_cut`, up to the first slot without one. A cut behind a gap
    /// cannot execute, so it must not make its leader look timely. Returns whether they include
    /// the last slot or a closing cut.
    pub fn record_proposals(&mut self, mut record_cut: impl FnMut(&Cut)) -> bool {
        let (mut previous_slot, mut has_closing_cut) = (self.executed_slot, false);
        for (&slot, cuts) in &mut self.cuts {
            let Some(cut) = cuts.get_latest_cut().filter(|_| slot == previous_slot + 1) else {
                break;
            };
            has_closing_cut |= cut.closes_epoch;
            if !cuts.is_noted {
                record_cut(cut);
            }
            (cuts.is_noted, previous_slot) = (true, slot);
        }
        has_closing_cut || previous_slot >= self.last_slot
    }
}

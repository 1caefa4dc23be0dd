//! Selects the acks and announcements that a peer needs if it has missed earlier messages.
//!
//! The highest statement counts for its ancestors only where the peer holds them. Peers that lack a
//! stalled lane's batches therefore also need the lowest ones, on which all senders agree.

use wulan_types::{BatchId, Tip};

use super::Lane;

/// How many of a stalled lane's lowest statements a refresh repeats.
const REPEATED_LOWEST_COUNT: usize = 8;

pub(super) struct RepetitionState {
    /// The executed position at the previous refresh.
    refreshed_position: u64,
    /// How many statements above the lowest ones the current round of repetitions has covered.
    ack_count: usize,
    announcement_count: usize,
}

impl RepetitionState {
    pub fn new(executed_position: u64) -> Self {
        Self { refreshed_position: executed_position, ack_count: 0, announcement_count: 0 }
    }
}

/// Returns the next of the `tips` between the lowest ones and the highest. A tip that only one replica
/// saw certified can be any of them, and that replica refuses cuts without it.
fn take_middle_tips<'a>(tips: &'a [Tip], repeated_count: &mut usize) -> &'a [Tip] {
    let middle = tips.get(REPEATED_LOWEST_COUNT..tips.len().saturating_sub(1)).unwrap_or_default();
    let start = if *repeated_count < middle.len() { *repeated_count } else { 0 };
    wulan_types::mark_coverage("stalled_lane_repeats_middle_acks", start > 0);
    *repeated_count = start + REPEATED_LOWEST_COUNT;
    &middle[start..middle.len().min(*repeated_count)]
}

impl Lane {
    pub fn repeat_acks(&mut self, ids: &mut Vec<BatchId>) {
        let tips = Vec::from_iter(self.list_acked_tips());
        let middle = take_middle_tips(&tips, &mut self.repetition.ack_count);
        self.append_ids(&tips, middle, ids);
    }

    pub fn repeat_announcements(&mut self, ids: &mut Vec<BatchId>) {
        let tips = self.list_available_tips();
        let middle = take_middle_tips(&tips, &mut self.repetition.announcement_count);
        self.append_ids(&tips, middle, ids);
    }

    /// Appends the lowest acks, the highest one, and that of the latest proposal.
    pub fn list_outer_acks(&self, ids: &mut Vec<BatchId>) {
        self.append_ids(&Vec::from_iter(self.list_acked_tips()), &[], ids);
    }

    fn append_ids(&self, tips: &[Tip], middle: &[Tip], ids: &mut Vec<BatchId>) {
        let Some((highest, lower)) = tips.split_last() else { return };
        // A proposal may wait for a fork that is neither the highest nor the lowest.
        let proposed = tips.iter().find(|&&tip| tip == self.ordering.get_latest_proposal());
        let outer = lower.iter().take(REPEATED_LOWEST_COUNT).chain(proposed).chain([highest]);
        ids.extend(outer.chain(middle).map(|&tip| self.get_batch_id(tip)));
    }

    pub fn list_acked_tips(&self) -> impl DoubleEndedIterator<Item = Tip> {
        self.batches.iter().filter(|(_, pending)| pending.is_acked).map(|(&tip, _)| tip)
    }

    /// Returns whether no batch has executed since the previous call.
    pub fn update_stall(&mut self) -> bool {
        std::mem::replace(&mut self.repetition.refreshed_position, self.executed.position)
            == self.executed.position
    }
}

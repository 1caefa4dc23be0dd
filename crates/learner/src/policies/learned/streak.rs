//! Requires a gain to persist. On noisy hosts the best candidate of one epoch is a matter of chance.

use borsh::{BorshDeserialize, BorshSerialize};

/// The candidate that has beaten the incumbent in the newest decisions, and in how many in a row.
#[derive(Debug, Clone, BorshSerialize, BorshDeserialize)]
pub(super) struct Streak<T>(Option<(T, u8)>);

impl<T> Default for Streak<T> {
    fn default() -> Self {
        Self(None)
    }
}

impl<T: Copy + PartialEq> Streak<T> {
    pub fn get_candidate(&self) -> Option<T> {
        self.0.map(|(candidate, _)| candidate)
    }

    /// Records one decision's winner, and returns the length of its streak.
    pub fn record_winner(&mut self, winner: Option<T>) -> u8 {
        let previous = self.0.filter(|&(candidate, _)| Some(candidate) == winner);
        let length = previous.map_or(0, |(_, length)| length).saturating_add(1);
        self.0 = winner.map(|winner| (winner, length));
        self.0.map_or(0, |(_, length)| length)
    }
}

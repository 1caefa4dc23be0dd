//! Limits on how often a choice changes. They bound thrashing whatever members report or do.

use std::collections::VecDeque;

use borsh::{BorshDeserialize, BorshSerialize};
use wulan_types::Epoch;

/// The dwell time is 2^level epochs, so at most 128.
const MAX_LEVEL: u32 = 7;
/// The level drops by one after this many epochs without a reversal.
const DECAY_EPOCHS: Epoch = 256;
const REMEMBERED_CHOICE_COUNT: usize = 8;

/// The history of one choice, such as the arm or the leader.
#[derive(Debug, Clone, BorshSerialize, BorshDeserialize)]
pub(crate) struct Dwell<T> {
    level: u32,
    raised_in: Epoch,
    /// The first epoch whose decision may switch again.
    ends_in: Epoch,
    /// False if the latest switch was itself an override.
    may_override: bool,
    /// The choices left since the conditions last changed, the latest last.
    abandoned_choices: VecDeque<T>,
    /// The candidate that won the latest decisions, and how many consecutive ones.
    winner: Option<(T, u8)>,
}

impl<T> Default for Dwell<T> {
    fn default() -> Self {
        Self {
            level: 0,
            raised_in: 0,
            ends_in: 0,
            may_override: false,
            abandoned_choices: VecDeque::new(),
            winner: None,
        }
    }
}

impl<T: Copy + PartialEq> Dwell<T> {
    pub fn has_passed(&self, epoch: Epoch) -> bool {
        epoch >= self.ends_in
    }

    /// Returns whether a degradation may end the dwell time. Each holds at most two switches.
    pub fn allows_override(&self) -> bool {
        self.may_override
    }

    pub fn get_winner(&self) -> Option<T> {
        self.winner.map(|(candidate, _)| candidate)
    }

    /// Records one decision's winner, and returns how many consecutive decisions it has won. On
    /// noisy hosts the winner of a single epoch is random.
    pub fn record_winner(&mut self, winner: Option<T>) -> u8 {
        let previous = self.winner.filter(|&(candidate, _)| Some(candidate) == winner);
        let win_count = previous.map_or(0, |(_, count)| count).saturating_add(1);
        self.winner = winner.map(|winner| (winner, win_count));
        self.winner.map_or(0, |(_, count)| count)
    }

    /// Ends the present dwell time, because the conditions have changed. The level stays.
    pub fn release_once(&mut self) {
        self.ends_in = 0;
        self.abandoned_choices.clear();
    }

    pub fn record_switch(&mut self, epoch: Epoch, from: T, to: T) {
        self.may_override = self.has_passed(epoch);
        if self.abandoned_choices.contains(&to) {
            self.extend_time(epoch);
        }
        if self.abandoned_choices.len() == REMEMBERED_CHOICE_COUNT {
            self.abandoned_choices.pop_front();
        }
        self.abandoned_choices.push_back(from);
        self.ends_in = epoch + (1 << self.get_level(epoch));
    }

    /// Starts a dwell time of twice the previous length.
    pub fn extend_time(&mut self, epoch: Epoch) {
        self.level = (self.get_level(epoch) + 1).min(MAX_LEVEL);
        self.raised_in = epoch;
        self.ends_in = epoch + (1 << self.level);
    }

    fn get_level(&self, epoch: Epoch) -> u32 {
        let decay = epoch.saturating_sub(self.raised_in) / DECAY_EPOCHS;
        u64::from(self.level).saturating_sub(decay).max(1) as u32
    }
}

//! Limits on how often a choice changes. They bound thrashing whatever members report or do.

use borsh::{BorshDeserialize, BorshSerialize};
use wulan_types::{Epoch, Micros, SECOND};

/// A switch needs gains that add up to this many margins over consecutive decisions. A third of a
/// margin in each is taken to be noise.
const REQUIRED_MARGIN_COUNT: i64 = 2;
/// Any gain above the noise suffices after this many decisions.
const MAX_WIN_COUNT: i64 = 4;
/// The token bucket gains one switch in this many epochs.
const EPOCHS_PER_SWITCH: Epoch = 16;
/// The switches that a full bucket permits in a row, and those that it then has for urgent ones.
const BURST_SWITCH_COUNT: Epoch = 6;
const RESERVED_SWITCH_COUNT: Epoch = 5;
/// The most switches in a row that need no token.
const MAX_DEBT: Epoch = 2;
/// Each level multiplies a back-off by four.
const MAX_BACKOFF_LEVEL: u64 = 5;
/// The level drops by one in this much ledger time after a back-off has ended.
const BACKOFF_DECAY_US: Micros = 120 * SECOND;

/// An interval of ledger time that grows each time that it starts again.
#[derive(Debug, Clone, Copy, Default, BorshSerialize, BorshDeserialize)]
pub(crate) struct Backoff {
    next_level: u64,
    ends_at: Micros,
}

impl Backoff {
    pub fn is_active(&self, now: Micros) -> bool {
        now < self.ends_at
    }

    pub fn end_interval(&mut self, now: Micros) {
        self.ends_at = now;
    }

    /// Starts the next interval, and returns its duration.
    pub fn start_next(&mut self, now: Micros, first_duration_us: Micros) -> Micros {
        let level =
            self.next_level.saturating_sub(now.saturating_sub(self.ends_at) / BACKOFF_DECAY_US);
        let duration_us = first_duration_us << (2 * level);
        self.next_level = (level + 1).min(MAX_BACKOFF_LEVEL);
        self.ends_at = now.saturating_add(duration_us);
        duration_us
    }
}

/// The gains of the alternatives to one choice, and a token bucket for its switches.
#[derive(Debug, Clone, BorshSerialize, BorshDeserialize)]
pub(crate) struct Hysteresis<T> {
    /// The epoch in which the bucket is full again.
    full_in: Epoch,
    /// The candidate that won the latest decisions, and the sum of its gains in them.
    winner: Option<(T, i64)>,
}

impl<T> Default for Hysteresis<T> {
    fn default() -> Self {
        Self { full_in: 0, winner: None }
    }
}

impl<T: Copy + PartialEq> Hysteresis<T> {
    pub fn has_token(&self, epoch: Epoch, is_urgent: bool) -> bool {
        let capacity = BURST_SWITCH_COUNT + RESERVED_SWITCH_COUNT * Epoch::from(is_urgent);
        self.full_in.saturating_sub(epoch).div_ceil(EPOCHS_PER_SWITCH) < capacity
    }

    pub fn get_winner(&self) -> Option<T> {
        self.winner.map(|(candidate, _)| candidate)
    }

    /// Records the gain of one decision's `winner`, and returns whether its gains justify a switch.
    /// Returns `None` if they are noise.
    pub fn confirm_gain(&mut self, winner: T, gain_us: i64, margin_us: i64) -> Option<bool> {
        let (gain_us, required_us) = (gain_us - margin_us / 3, REQUIRED_MARGIN_COUNT * margin_us);
        let previous = self.winner.filter(|&(candidate, _)| candidate == winner);
        let counted_us = gain_us.max(required_us / MAX_WIN_COUNT + 1);
        let total_us = (previous.map_or(0, |(_, total_us)| total_us) + counted_us).min(required_us);
        self.winner = (gain_us > 0).then_some((winner, total_us));
        self.winner.map(|_| total_us == required_us)
    }

    /// Takes a token. A switch that needs none borrows it, so a cycle pays for all of its switches.
    pub fn record_switch(&mut self, epoch: Epoch) {
        let max_epoch_count =
            (BURST_SWITCH_COUNT + RESERVED_SWITCH_COUNT + MAX_DEBT) * EPOCHS_PER_SWITCH;
        self.full_in = (self.full_in.max(epoch) + EPOCHS_PER_SWITCH).min(epoch + max_epoch_count);
        self.winner = None;
    }
}

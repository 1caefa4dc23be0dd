//! Limits on how often a choice changes. They bound thrashing whatever members report or do.

use std::collections::VecDeque;
use std::io;

use borsh::{BorshDeserialize, BorshSerialize};
use wulan_types::{Epoch, Micros, RulesVersion, SECOND};

use crate::rules::learner::extension::{deserialize_extended, serialize_extended};

/// A switch needs gains that add up to this many margins over consecutive decisions. A third of a
/// margin in each is taken to be noise.
const REQUIRED_MARGIN_COUNT: i64 = 2;
/// Any gain above the noise suffices after this many decisions.
const MAX_WIN_COUNT: i64 = 4;
/// The dwell time is 2^level epochs, so at most 128.
const MAX_LEVEL: u32 = 7;
/// The level drops by one after this many epochs without a reversal.
const DECAY_EPOCHS: Epoch = 256;
const REMEMBERED_CHOICE_COUNT: usize = 8;
/// Changes of conditions release the dwell time while switches are this many epochs apart on average,
/// apart from a burst of `FREE_SWITCH_COUNT`.
const EPOCHS_PER_SWITCH: Epoch = 16;
const FREE_SWITCH_COUNT: Epoch = 4;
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

/// How often a choice has changed.
#[derive(Debug, Clone, Copy, Default)]
struct SwitchRate {
    level: u32,
    /// The epoch by which the switches so far would have happened at `EPOCHS_PER_SWITCH`.
    /// It stays zero under rules version 3.
    charged_until: Epoch,
}

impl BorshSerialize for SwitchRate {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        serialize_extended(
            (self.charged_until > 0).then_some(self.charged_until),
            self.level,
            writer,
        )
    }
}

impl BorshDeserialize for SwitchRate {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        let (charged_until, level) = deserialize_extended(reader)?;
        Ok(Self { level, charged_until: charged_until.unwrap_or(0) })
    }
}

/// The history of one choice, such as the arm or the leader.
#[derive(Debug, Clone, BorshSerialize, BorshDeserialize)]
pub(crate) struct Dwell<T> {
    rate: SwitchRate,
    raised_in: Epoch,
    /// The first epoch whose decision may switch again.
    ends_in: Epoch,
    /// The choices left since the conditions last changed, the latest last.
    abandoned_choices: VecDeque<T>,
    /// The candidate that won the latest decisions, and the sum of its gains in them.
    winner: Option<(T, i64)>,
}

impl<T> Default for Dwell<T> {
    fn default() -> Self {
        Self {
            rate: SwitchRate::default(),
            raised_in: 0,
            ends_in: 0,
            abandoned_choices: VecDeque::new(),
            winner: None,
        }
    }
}

impl<T: Copy + PartialEq> Dwell<T> {
    pub fn has_passed(&self, epoch: Epoch) -> bool {
        epoch >= self.ends_in
    }

    pub fn exceeds_switch_rate(&self, epoch: Epoch) -> bool {
        self.rate.charged_until.saturating_sub(epoch) > FREE_SWITCH_COUNT * EPOCHS_PER_SWITCH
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

    /// Ends the present dwell time, because the conditions have changed. The level stays.
    /// One member can change the load or its links in every epoch, so frequent switches forfeit this.
    pub fn release_once(&mut self, epoch: Epoch) {
        if !self.exceeds_switch_rate(epoch) {
            self.ends_in = 0;
            self.abandoned_choices.clear();
        }
    }

    /// Counts a switch towards [`Self::exceeds_switch_rate`].
    pub fn charge_switch(&mut self, epoch: Epoch) {
        let charged_until = self.rate.charged_until.max(epoch) + EPOCHS_PER_SWITCH;
        // Forced switches ignore the dwell time, and must not delay reactions without limit.
        self.rate.charged_until = charged_until.min(epoch + (1 << MAX_LEVEL));
    }

    pub fn record_switch(&mut self, rules_version: RulesVersion, epoch: Epoch, from: T, to: T) {
        if rules_version >= 4 {
            self.charge_switch(epoch);
        }
        self.winner = None;
        if self.abandoned_choices.contains(&to) {
            self.extend_time(epoch);
        }
        self.record_abandonment(from);
        self.ends_in = epoch + (1 << self.get_level(epoch));
    }

    /// Makes a later switch to `choice` count as a reversal.
    pub fn record_abandonment(&mut self, choice: T) {
        if self.abandoned_choices.len() == REMEMBERED_CHOICE_COUNT {
            self.abandoned_choices.pop_front();
        }
        self.abandoned_choices.push_back(choice);
    }

    /// Starts a dwell time of twice the previous length.
    pub fn extend_time(&mut self, epoch: Epoch) {
        self.rate.level = (self.get_level(epoch) + 1).min(MAX_LEVEL);
        self.raised_in = epoch;
        self.ends_in = epoch + (1 << self.rate.level);
    }

    fn get_level(&self, epoch: Epoch) -> u32 {
        let decay = epoch.saturating_sub(self.raised_in) / DECAY_EPOCHS;
        u64::from(self.rate.level).saturating_sub(decay).max(1) as u32
    }
}

//! The least time between switches. It bounds thrashing whatever members report or do.

use std::collections::VecDeque;

use borsh::{BorshDeserialize, BorshSerialize};
use wulan_types::{Epoch, ReplicaId};

use crate::arm::Arm;

/// The dwell time is 2^level epochs, so at most 128.
const MAX_LEVEL: u32 = 7;
/// The level drops by one after this many epochs without a reversal.
const DECAY_EPOCHS: Epoch = 256;
const REMEMBERED_ACTION_COUNT: usize = 8;

type Action = (Arm, ReplicaId);

#[derive(Debug, Clone, Default, BorshSerialize, BorshDeserialize)]
pub(super) struct Dwell {
    level: u32,
    raised_in: Epoch,
    /// The first epoch whose decision may switch again.
    ends_in: Epoch,
    /// False if the newest switch was itself an override.
    may_override: bool,
    /// The actions left since the network last changed, the newest last.
    abandoned_actions: VecDeque<Action>,
}

impl Dwell {
    pub fn has_passed(&self, epoch: Epoch) -> bool {
        epoch >= self.ends_in
    }

    /// A degradation overrides the dwell time, once, and only towards an arm that one slow member
    /// cannot hurt. So each dwell time holds at most two switches.
    pub fn allows_switch(&self, epoch: Epoch, arm: Arm, is_degraded: bool) -> bool {
        self.has_passed(epoch) || (is_degraded && self.may_override && !arm.needs_all_votes())
    }

    /// Ends the present dwell time, because the network has changed. The level stays.
    pub fn release_once(&mut self) {
        self.ends_in = 0;
        self.abandoned_actions.clear();
    }

    pub fn record_switch(&mut self, epoch: Epoch, from: Action, to: Action) {
        self.may_override = self.has_passed(epoch);
        if self.abandoned_actions.contains(&to) {
            self.extend_time(epoch);
        }
        if self.abandoned_actions.len() == REMEMBERED_ACTION_COUNT {
            self.abandoned_actions.pop_front();
        }
        self.abandoned_actions.push_back(from);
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

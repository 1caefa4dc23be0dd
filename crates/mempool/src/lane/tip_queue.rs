//! The pending tips of a lane that have reached one state, with the time of each.

use std::collections::VecDeque;

use wulan_types::{Micros, Tip};

const MAX_TIP_COUNT: usize = 4096;

#[derive(Clone, Copy)]
pub struct TimedTip {
    pub tip: Tip,
    /// Never changes while the tip is pending, so only execution clears its age.
    pub time: Micros,
}

/// In increasing order of both position and time.
#[derive(Default)]
pub struct TipQueue(VecDeque<TimedTip>);

impl TipQueue {
    pub fn get_highest_tip(&self) -> Option<Tip> {
        self.0.back().map(|entry| entry.tip)
    }

    pub fn get_position(&self) -> u64 {
        self.get_highest_tip().map_or(0, |tip| tip.position)
    }

    /// Lists the tips above `position`, oldest first.
    pub fn list_above(&self, position: u64) -> impl Iterator<Item = &TimedTip> {
        self.0.range(self.0.partition_point(|entry| entry.tip.position <= position)..)
    }

    /// Returns the highest tip that was added at or before `time`.
    pub fn find_tip(&self, time: Micros) -> Option<Tip> {
        let count = self.0.partition_point(|entry| entry.time <= time);
        Some(self.0.get(count.checked_sub(1)?)?.tip)
    }

    /// Adds `tip` if it is the highest.
    pub(super) fn push_tip(&mut self, time: Micros, tip: Tip) {
        if tip.position > self.get_position() {
            self.0.truncate(MAX_TIP_COUNT - 1);
            self.0.push_back(TimedTip { tip, time });
        }
    }

    pub(super) fn retain_tips(&mut self, predicate: impl Fn(Tip) -> bool) {
        self.0.retain(|entry| predicate(entry.tip));
    }

    pub(super) fn advance_prefix(&mut self, executed_position: u64) {
        while self.0.pop_front_if(|entry| entry.tip.position <= executed_position).is_some() {}
    }
}

//! The replicated rule that derives ledger time from the timestamps of executed batches.
//!
//! Ledger time follows the median lane and never decreases, because an expiry is final. A wrong
//! jump would therefore expire every request until the true time had caught up. So a jump is
//! *pending* until the clocks have kept the new time for a while and a terminal's clock agrees.
//! Meanwhile ledger time stands still and no request executes. See `journal/ledger-time.md`.

use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};
use wulan_types::{Batch, Control, Micros, SECOND, get_fault_bound};

/// The largest step that needs no confirmation. It bounds the outage that a wrong one causes.
pub(crate) const MAX_CLOCK_STEP: Micros = 60 * SECOND;
/// A jump is held for this long, plus its size over `HOLD_DIVISOR`: 4 s a day, 26 minutes a year.
const MIN_HOLD_DURATION: Micros = 5 * SECOND;
const HOLD_DIVISOR: Micros = 20_000;
/// Exceeds the time between two batches of a running replica, also while consensus is stalled.
const MAX_HEARTBEAT_GAP: Micros = 3 * SECOND;

/// A jump of most members' clocks that ledger time has not followed.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct PendingJump {
    /// The median timestamp minus ledger time.
    pub size_us: Micros,
    /// Whether the clocks have kept the new time long enough, so that only a terminal's is missing.
    pub is_hold_complete: bool,
}

#[derive(Debug, Clone, Default, BorshSerialize, BorshDeserialize)]
struct LaneClock {
    /// The timestamp of the newest executed batch.
    timestamp: Micros,
    /// The first timestamp after the newest step of more than `MAX_CLOCK_STEP`.
    stepped_to: Micros,
    /// The newest [`Control::TerminalTime`] that the lane carried.
    terminal_time: Micros,
}

impl LaneClock {
    /// Returns the time that has passed since the previous batch. A step is not elapsed time.
    fn record_batch(&mut self, batch: &Batch) -> Micros {
        let timestamp = batch.header.value.timestamp;
        let previous = std::mem::replace(&mut self.timestamp, timestamp);
        if timestamp.abs_diff(previous) > MAX_CLOCK_STEP {
            self.stepped_to = timestamp;
        }
        for control in &batch.controls {
            if let Control::TerminalTime(time) = control {
                self.terminal_time = *time;
            }
        }
        timestamp.saturating_sub(previous).min(MAX_HEARTBEAT_GAP)
    }

    /// Returns whether the lane has reached its timestamp from `ledger_time` without a jump.
    fn is_continuous(&self, ledger_time: Micros) -> bool {
        self.stepped_to.min(self.timestamp).saturating_sub(ledger_time) <= MAX_CLOCK_STEP
    }

    fn is_hold_complete(&self, ledger_time: Micros) -> bool {
        let jump_size = self.stepped_to.saturating_sub(ledger_time);
        self.timestamp.saturating_sub(self.stepped_to)
            >= MIN_HOLD_DURATION + jump_size / HOLD_DIVISOR
    }
}

/// What the executed batches say about every member's clock.
#[derive(Debug, Clone, BorshSerialize, BorshDeserialize)]
pub(crate) struct LaneClocks(Vec<LaneClock>);

impl LaneClocks {
    /// Takes the timestamp of each lane's newest executed batch, or zero if it has none.
    pub fn new(timestamps: impl Iterator<Item = Micros>) -> Self {
        let create_clock =
            |timestamp| LaneClock { timestamp, stepped_to: timestamp, terminal_time: 0 };
        Self(timestamps.map(create_clock).collect())
    }

    /// Records the batches of a block, and returns its ledger time. `previous` is its parent's.
    pub fn advance_time(&mut self, previous: Micros, batches: &[Arc<Batch>]) -> Micros {
        let mut elapsed = vec![0; self.0.len()];
        for batch in batches {
            let lane = usize::from(batch.id.lane);
            elapsed[lane] += self.0[lane].record_batch(batch);
        }
        if previous == 0 {
            return self.get_median();
        }
        let trusted: Vec<_> = (self.0.iter())
            .map(|lane| if self.is_trusted(lane, previous) { lane.timestamp } else { 0 })
            .collect();
        let median_time = self.get_median().min(select_vouched(trusted.clone()));
        // After a stall, the lanes that were down hold the median in the past, and would back-date
        // the block. The heartbeats of the other lanes prove how much time has passed.
        let elapsed_times = trusted.iter().zip(elapsed);
        let stall_end = select_vouched(
            elapsed_times
                .map(|(&time, elapsed)| time.min(previous.saturating_add(elapsed)))
                .collect(),
        );
        let has_stalled = stall_end.saturating_sub(previous) > MAX_HEARTBEAT_GAP;
        median_time.max(if has_stalled { stall_end } else { previous })
    }

    /// Returns the jump that suspends execution at `ledger_time`, if there is one.
    pub fn find_pending_jump(&self, ledger_time: Micros) -> Option<PendingJump> {
        let size_us = self.get_median().saturating_sub(ledger_time);
        (size_us > MAX_CLOCK_STEP).then(|| {
            let held_count = self.0.iter().filter(|lane| {
                !lane.is_continuous(ledger_time) && lane.is_hold_complete(ledger_time)
            });
            let is_hold_complete = held_count.count() > get_fault_bound(self.0.len());
            PendingJump { size_us, is_hold_complete }
        })
    }

    fn is_trusted(&self, lane: &LaneClock, ledger_time: Micros) -> bool {
        let agrees_with_lane =
            |carrier: &LaneClock| carrier.terminal_time.abs_diff(lane.timestamp) <= MAX_CLOCK_STEP;
        lane.is_continuous(ledger_time)
            || (lane.is_hold_complete(ledger_time) && self.0.iter().any(agrees_with_lane))
    }

    fn get_median(&self) -> Micros {
        let mut timestamps: Vec<_> = self.0.iter().map(|lane| lane.timestamp).collect();
        *timestamps.select_nth_unstable((self.0.len() - 1) / 2).1
    }
}

/// Returns the highest of `times` that f + 1 lanes have reached, of which one is correct.
fn select_vouched(mut times: Vec<Micros>) -> Micros {
    let index = times.len() - 1 - get_fault_bound(times.len());
    *times.select_nth_unstable(index).1
}

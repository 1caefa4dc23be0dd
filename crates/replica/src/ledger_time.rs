//! The replicated rule that derives ledger time from the timestamps of executed batches.
//!
//! Ledger time follows the median lane and never decreases, because an expiry is final. A wrong
//! jump would therefore expire every request until the true time had caught up. So a jump is
//! *pending* until the clocks have kept the new time for a while and a terminal's clock agrees.
//! Meanwhile ledger time stands still and no request executes. The first time needs a terminal too.
//! See `journal/ledger-time.md`.
//!
//! Lanes idle, queue and stall, and their owners choose what they carry. So the cut's timestamp,
//! which the voters have checked, bounds how far behind a request can execute.

use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};
use wulan_consensus::MAX_TIMESTAMP_LEAD;
use wulan_types::{
    Batch, ClockReading, Committee, Control, MILLISECOND, Micros, ReplicaId, ReplicaSet, Rules,
    SECOND, Signed, Threshold, get_fault_bound,
};

/// The largest step that needs no confirmation. It bounds the outage that a wrong one causes.
pub(crate) const MAX_CLOCK_STEP: Micros = 60 * SECOND;
/// A jump is held for this long, plus its size over `HOLD_DIVISOR`: 4 s a day, 26 minutes a year.
const MIN_HOLD_DURATION: Micros = 5 * SECOND;
const HOLD_DIVISOR: Micros = 20_000;
/// Exceeds the time between two batches of a replica that is not idle, also during a stall.
const MAX_HEARTBEAT_GAP: Micros = 3 * SECOND;
/// What one step of an idle cluster counts towards the next epoch and snapshot.
const IDLE_STEP_DURATION: Micros = 10 * MILLISECOND;

/// A lane or ledger time *lags* if it is further behind than this.
const MAX_LANE_LAG: Micros = 500 * MILLISECOND;

/// A jump of most members' clocks that ledger time has not followed.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct PendingJump {
    /// The median timestamp minus ledger time.
    pub size_us: Micros,
    /// Whether the clocks have kept the new time long enough, so that only a terminal's is missing.
    pub is_hold_complete: bool,
}

#[derive(Debug, Clone, Copy)]
pub(crate) struct BlockTime {
    pub ledger_time: Micros,
    /// The part of the step from the parent that brings the next epoch and snapshot no nearer.
    pub idle_us: Micros,
    /// Whether the cut's timestamp is a jump that the lanes have not confirmed. No request then executes.
    pub is_stale: bool,
}

impl From<Micros> for BlockTime {
    fn from(ledger_time: Micros) -> Self {
        Self { ledger_time, idle_us: 0, is_stale: false }
    }
}

#[derive(Debug, Clone, Default, BorshSerialize, BorshDeserialize)]
struct LaneClock {
    /// The timestamp of the latest executed batch or reading.
    timestamp: Micros,
    batch_timestamp: Micros,
    /// After a forged reading, the lane's readings are not verified before this ledger time.
    ignored_until: Micros,
    /// The first timestamp after the latest step of more than `MAX_CLOCK_STEP`.
    stepped_to: Micros,
    /// The latest [`Control::TerminalTime`] that the lane carried.
    terminal_time: Micros,
}

impl LaneClock {
    fn new(timestamp: Micros) -> Self {
        Self { timestamp, batch_timestamp: timestamp, stepped_to: timestamp, ..Self::default() }
    }

    /// Returns the time that has passed since the previous batch. A step is not elapsed time.
    fn record_batch(&mut self, batch: &Batch) -> Micros {
        let timestamp = batch.header.value.timestamp;
        let previous = std::mem::replace(&mut self.timestamp, timestamp);
        self.batch_timestamp = timestamp;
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
    /// Takes the timestamp of each lane's latest executed batch, or zero if it has none.
    pub fn new(timestamps: impl Iterator<Item = Micros>) -> Self {
        Self(timestamps.map(LaneClock::new).collect())
    }

    /// Returns the timestamp of the latest executed batch or reading of `lane`.
    pub fn get_timestamp(&self, lane: ReplicaId) -> Micros {
        self.0[usize::from(lane)].timestamp
    }

    /// Voids what a retired key of `lane` has claimed beyond `ledger_time`. Until the new key's
    /// first batch, such a timestamp would join those of the next f faulty members.
    pub fn reset_lane(&mut self, lane: ReplicaId, ledger_time: Micros) {
        self.0[usize::from(lane)] = LaneClock::new(self.get_timestamp(lane).min(ledger_time));
    }

    /// Returns what the owner of `lane` signs when its clock shows `timestamp`.
    pub fn create_reading(&self, lane: ReplicaId, timestamp: Micros) -> ClockReading {
        ClockReading { batch_timestamp: self.0[usize::from(lane)].batch_timestamp, timestamp }
    }

    /// Returns the highest timestamp of any lane, which a faulty member can choose.
    pub fn get_max_timestamp(&self) -> Micros {
        self.0.iter().map(|lane| lane.timestamp).max().unwrap_or_default()
    }

    /// Returns the later of `clock_time` and the time that f + 1 lanes have reached, if `ledger_time`
    /// lags behind it. Up to 2f lanes may be down or queue, so the latter can be old too.
    pub fn find_lag_target(&self, ledger_time: Micros, clock_time: Micros) -> Option<Micros> {
        let time = self.find_reached_time(&[]).max(clock_time);
        let lag = time.saturating_sub(ledger_time);
        (ledger_time > 0 && lag > MAX_LANE_LAG).then_some(time)
    }

    /// Returns the time that f + 1 lanes have reached if the new `readings` count.
    fn find_reached_time(&self, readings: &[&Signed<ClockReading>]) -> Micros {
        let mut times: Vec<_> = self.0.iter().map(|lane| lane.timestamp).collect();
        for reading in readings {
            times[usize::from(reading.signer)] = reading.value.timestamp;
        }
        select_weakly_certified(times)
    }

    /// Returns whether `lane` lags behind `lag_target`, as it does while its batches queue.
    pub fn is_lane_lagging(&self, lane: ReplicaId, lag_target: Option<Micros>) -> bool {
        lag_target.is_some_and(|time| time.saturating_sub(self.get_timestamp(lane)) > MAX_LANE_LAG)
    }

    /// Returns whether `reading`, if its signature is valid, advances its signer's clock. Batches
    /// that were sealed before the reading void it only if the lane does not lag behind `lag_target`.
    pub fn is_new(&self, reading: &Signed<ClockReading>, lag_target: Option<Micros>) -> bool {
        let ClockReading { batch_timestamp, timestamp } = reading.value;
        self.0.get(usize::from(reading.signer)).is_some_and(|lane| {
            (batch_timestamp == lane.batch_timestamp
                || (batch_timestamp < lane.batch_timestamp
                    && self.is_lane_lagging(reading.signer, lag_target)))
                && timestamp > lane.timestamp
                && timestamp - batch_timestamp <= MAX_CLOCK_STEP
        })
    }

    /// Raises the lanes of `readings`, which `carrier` has ordered, to at most `max_time`. Returns
    /// whether the readings are valid.
    fn apply_readings(
        &mut self,
        committee: &Committee,
        ledger_time: Micros,
        carrier: usize,
        readings: &[&Signed<ClockReading>],
        max_time: Micros,
    ) -> bool {
        if self.0[carrier].ignored_until > ledger_time
            || !readings.is_sorted_by(|left, right| left.signer < right.signer)
        {
            return false;
        }
        let checks = readings.iter().map(|reading| committee.create_signed_check(reading));
        let checks: Option<Vec<_>> = checks.collect();
        if !checks.is_some_and(|checks| committee.scheme.verify_all(&checks)) {
            self.0[carrier].ignored_until = ledger_time.saturating_add(MAX_CLOCK_STEP);
            return false;
        }
        for reading in readings {
            let lane = &mut self.0[usize::from(reading.signer)];
            lane.timestamp = reading.value.timestamp.min(max_time).max(lane.timestamp);
        }
        true
    }

    /// Applies the readings in `batches`, and returns whether they end an idle period. That takes
    /// f + 1 new ones, and fewer count only once for each lagging lane. So faulty members alone can
    /// cause neither verifications nor an idle step.
    fn record_readings(
        &mut self,
        committee: &Committee,
        ledger_time: Micros,
        batches: &[Arc<Batch>],
    ) -> bool {
        let (mut is_idle, mut raised_lanes) = (false, ReplicaSet::default());
        for batch in batches {
            for control in &batch.controls {
                let Control::ClockReadings(readings) = control else { continue };
                let carrier = batch.id.lane.into();
                let mut selected: Vec<_> =
                    readings.iter().filter(|reading| self.is_new(reading, None)).collect();
                if selected.len() >= committee.get_threshold(Threshold::Idleness) {
                    is_idle |= self.apply_readings(
                        committee,
                        ledger_time,
                        carrier,
                        &selected,
                        Micros::MAX,
                    );
                }
                let carrier_time = batch.header.value.timestamp;
                let lag_target = self.find_lag_target(ledger_time, carrier_time);
                let Some(target_time) = lag_target else { continue };
                let is_needed = |reading: &&Signed<ClockReading>| {
                    self.is_new(reading, lag_target)
                        && self.is_lane_lagging(reading.signer, lag_target)
                        && !raised_lanes.contains(reading.signer)
                };
                selected = readings.iter().filter(is_needed).collect();
                let max_time = self.find_reached_time(&selected).min(target_time);
                if !selected.is_empty()
                    && max_time.saturating_sub(ledger_time) > MAX_LANE_LAG
                    && self.apply_readings(committee, ledger_time, carrier, &selected, max_time)
                {
                    selected.iter().for_each(|reading| _ = raised_lanes.insert(reading.signer));
                }
            }
        }
        is_idle
    }

    /// Records the batches of a block, and returns its time. `previous` is its parent's ledger time.
    pub fn advance_time(
        &mut self,
        committee: &Committee,
        rules: Rules,
        previous: Micros,
        cut_timestamp: Micros,
        batches: &[Arc<Batch>],
    ) -> BlockTime {
        let provisional_time = self.get_provisional_time(previous);
        let mut elapsed = vec![0; self.0.len()];
        for batch in batches {
            let lane = usize::from(batch.id.lane);
            elapsed[lane] += self.0[lane].record_batch(batch);
        }
        if previous == 0 {
            let first_time = self.find_first_time();
            let is_confirmed = first_time > 0 && self.has_terminal_near(first_time);
            if !rules.confirms_first_time {
                let is_unanimous = self.count_near_lanes(first_time) == self.0.len();
                return if is_confirmed || is_unanimous { first_time } else { 0 }.into();
            }
            let (ledger_time, is_stale) = match is_confirmed {
                true => apply_cut_bound(first_time, cut_timestamp, batches),
                false => (0, false),
            };
            let step = ledger_time.max(first_time).saturating_sub(provisional_time);
            let idle_us = if step > MAX_HEARTBEAT_GAP { step - IDLE_STEP_DURATION } else { 0 };
            return BlockTime { ledger_time, idle_us, is_stale };
        }
        let has_readings = self.record_readings(committee, previous, batches);
        let trusted: Vec<_> = (self.0.iter())
            .map(|lane| if self.is_trusted(lane, previous) { lane.timestamp } else { 0 })
            .collect();
        let median_time = self.get_median().min(select_weakly_certified(trusted.clone()));
        // After a stall, the lanes that were down hold the median in the past, and would back-date
        // the block. The heartbeats of the other lanes prove how much time has passed.
        let end_times: Vec<_> = (trusted.iter().zip(elapsed))
            .map(|(&time, elapsed)| time.min(previous.saturating_add(elapsed)))
            .collect();
        // Fast clocks look like the lanes of a stall, and any minority of the clocks may be fast.
        let stall_end = select_reached_by_half(end_times);
        let has_stalled = stall_end.saturating_sub(previous) > MAX_HEARTBEAT_GAP;
        let lane_time = median_time.max(if has_stalled { stall_end } else { 0 });
        let (time, is_stale) = apply_cut_bound(lane_time, cut_timestamp, batches);
        let ledger_time = previous.max(time);
        let step = ledger_time - previous;
        let is_idle = !has_stalled && (has_readings || step > MAX_HEARTBEAT_GAP);
        let idle_us = if is_idle { step.saturating_sub(IDLE_STEP_DURATION) } else { 0 };
        BlockTime { ledger_time, idle_us, is_stale }
    }

    /// Returns whether the clocks are too far ahead of `ledger_time` for requests to execute.
    pub fn suspends_execution(&self, ledger_time: Micros) -> bool {
        self.get_median().saturating_sub(ledger_time) > MAX_CLOCK_STEP
    }

    /// Returns the jump that suspends execution at `ledger_time`. The first time is no jump: it has
    /// no size and no hold, and the first request confirms it.
    pub fn find_pending_jump(&self, ledger_time: Micros) -> Option<PendingJump> {
        let size_us = self.get_median().saturating_sub(ledger_time);
        (ledger_time > 0 && self.suspends_execution(ledger_time)).then(|| {
            let held_count = self.0.iter().filter(|lane| {
                !lane.is_continuous(ledger_time) && lane.is_hold_complete(ledger_time)
            });
            let is_hold_complete = held_count.count() > get_fault_bound(self.0.len());
            PendingJump { size_us, is_hold_complete }
        })
    }

    /// Returns whether ledger time has started, or only waits for a terminal to confirm the first.
    pub fn has_first_time(&self, ledger_time: Micros) -> bool {
        self.get_provisional_time(ledger_time) > 0
    }

    /// Returns `ledger_time` once it has started, and before that the time that awaits confirmation.
    pub fn get_provisional_time(&self, ledger_time: Micros) -> Micros {
        if ledger_time > 0 { ledger_time } else { self.find_first_time() }
    }

    /// Returns the median if half of the clocks agree with it, and otherwise zero. While lanes lack
    /// a batch, one early timestamp can be the median, and the true time would then be a jump.
    fn find_first_time(&self) -> Micros {
        let median = self.get_median();
        if 2 * self.count_near_lanes(median) >= self.0.len() { median } else { 0 }
    }

    fn count_near_lanes(&self, time: Micros) -> usize {
        let is_near = |lane: &&LaneClock| lane.timestamp.abs_diff(time) <= MAX_CLOCK_STEP / 2;
        self.0.iter().filter(|lane| lane.timestamp > 0).filter(is_near).count()
    }

    fn has_terminal_near(&self, time: Micros) -> bool {
        self.0.iter().any(|carrier| carrier.terminal_time.abs_diff(time) <= MAX_CLOCK_STEP)
    }

    fn is_trusted(&self, lane: &LaneClock, ledger_time: Micros) -> bool {
        lane.is_continuous(ledger_time)
            || (lane.is_hold_complete(ledger_time) && self.has_terminal_near(lane.timestamp))
    }

    fn get_median(&self) -> Micros {
        let mut timestamps: Vec<_> = self.0.iter().map(|lane| lane.timestamp).collect();
        *timestamps.select_nth_unstable((self.0.len() - 1) / 2).1
    }
}

/// Raises `lane_time` to what `cut_timestamp` demands of a block with requests. Also returns
/// whether that timestamp is instead a jump that the lanes have not confirmed.
fn apply_cut_bound(
    lane_time: Micros,
    cut_timestamp: Micros,
    batches: &[Arc<Batch>],
) -> (Micros, bool) {
    let is_stale = cut_timestamp.saturating_sub(lane_time) > MAX_CLOCK_STEP;
    // Heartbeats alone must move an idle cluster's time in one step, or it would end epochs.
    let has_requests = batches.iter().any(|batch| !batch.requests.is_empty());
    let voted_time = if has_requests && !is_stale { cut_timestamp } else { 0 };
    (lane_time.max(voted_time.saturating_sub(MAX_TIMESTAMP_LEAD)), is_stale)
}

/// Returns the highest of `times` that f + 1 lanes have reached, of which one is correct.
fn select_weakly_certified(mut times: Vec<Micros>) -> Micros {
    let index = times.len() - 1 - get_fault_bound(times.len());
    *times.select_nth_unstable(index).1
}

/// Returns the highest of `times` that half of the lanes have reached.
fn select_reached_by_half(mut times: Vec<Micros>) -> Micros {
    let index = times.len() / 2;
    *times.select_nth_unstable(index).1
}

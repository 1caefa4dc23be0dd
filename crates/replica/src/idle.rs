//! Decides when a replica is idle, so that its lane's heartbeats and its reports nearly stop.
//!
//! An idle replica instead sends signed readings of its clock, which nobody stores. The first batch
//! after a pause carries them, and so executes at the current ledger time. See `journal/idle.md`.

use wulan_mempool::Mempool;
use wulan_types::{
    Block, ClockReading, Control, Digest, Entry, IntervalLimit, MILLISECOND, Micros, Operation,
    Recipients, Refusal, ReplicaId, SECOND, Signed, Threshold,
};

use crate::PeerMessage;
use crate::chain::ChainState;
use crate::context::Context;

/// Bounds how far a block's ledger time is behind: by the age of a reading, and by one interval.
const READING_INTERVAL: Micros = 500 * MILLISECOND;
/// Work that takes longer than this ends idleness, so that health checks and heartbeats resume.
pub(crate) const STALL_TIMEOUT: Micros = 2 * SECOND;
/// This many requests in one second end idleness, so that the learner measures again.
const BUSY_REQUEST_COUNT: usize = 5;
pub(crate) const MAX_CLOCK_DRIFT: u64 = SECOND;
/// After a start, or this long without a block, requests wait for a current ledger time.
const MIN_OUTAGE_DURATION: Micros = 3 * SECOND;
const MAX_TIME_LAG: Micros = SECOND;
/// The wait ends after blocks have flowed for this long and a few round trips, since the own clock
/// may be wrong. One block counts for at most `MAX_BLOCK_GAP`.
const MAX_REQUEST_DELAY: Micros = SECOND;
const MAX_BLOCK_GAP: Micros = 250 * MILLISECOND;
/// Idleness ends this long before a reservation times out or the calendar closes a day.
pub(crate) const EVENT_LEAD: Micros = SECOND;

pub(crate) fn has_idle_peer(context: &Context) -> bool {
    let is_idle = |id| context.is_peer_live(id) && context.peers.get_peer(id).progress.is_idle;
    context.keyring.get_peers().any(is_idle)
}

/// Returns whether `ledger_time` is so old that a block may refuse a request whose clock is right.
/// If an idle peer's lane may be the cause, the terminal service orders the request again.
pub(crate) fn is_ledger_time_old(unix_time: Micros, ledger_time: Micros) -> bool {
    unix_time.saturating_sub(ledger_time) > MAX_TIME_LAG
}

fn find_lag_target(state: &ChainState, clock_time: Micros) -> Option<Micros> {
    state.clocks.find_lag_target(state.ledger_time, clock_time)
}

/// What a replica knows at one check.
pub(crate) struct Activity {
    /// Whether it waits for a block.
    pub has_pending_work: bool,
    /// Whether something waits for ledger time or epochs to pass.
    pub needs_time: bool,
    pub unresponsive_member_count: usize,
    pub stalled_lane_count: usize,
}

#[derive(Default)]
pub(crate) struct IdleDetector {
    active_until: Micros,
    is_idle: bool,
    /// When the replica was last idle without pending work.
    pub unoccupied_at: Micros,
    unresponsive_member_count: usize,
    stalled_lane_count: usize,
    clock_offset_us: i64,
    /// The current second, and the requests that were certified in it.
    request_count: (Micros, usize),
    /// The ledger time of the latest certified block, and when that time was current.
    certified_time: Micros,
    advanced_at: Micros,
    /// Equals `certified_time` once ledger time has started.
    provisional_time: Micros,
    checked_at: Micros,
    /// When this process last certified a block, unless too few lanes have run since.
    certified_at: Option<Micros>,
    /// For how long blocks must still flow until requests no longer wait after an outage.
    remaining_delay_us: Micros,
    /// The latest valid reading of each peer that an own batch may still have to carry.
    readings: Vec<(Option<Signed<ClockReading>>, IntervalLimit)>,
    send_limit: IntervalLimit,
    submit_limit: IntervalLimit,
}

impl IdleDetector {
    pub fn new(replica_count: usize) -> Self {
        Self { readings: vec![Default::default(); replica_count], ..Self::default() }
    }

    pub fn is_idle(&self) -> bool {
        self.is_idle
    }

    /// Returns by how much ledger time is behind only because nothing needed a block.
    pub fn get_idle_duration(&self) -> Micros {
        self.unoccupied_at.saturating_sub(self.advanced_at)
    }

    /// Returns the time that a block would get now. The idle duration is measured from the latest
    /// certified block, so it must not be added to the time of a later executed one.
    pub fn estimate_next_time(&self) -> Micros {
        self.provisional_time.saturating_add(self.get_idle_duration())
    }

    /// Keeps the replica active for `idle_timeout_us`.
    pub fn record_activity(&mut self, context: &Context) {
        self.active_until = context.now.saturating_add(context.config.idle_timeout_us);
    }

    /// Updates the state, and sends the own clock's reading if that is due.
    pub fn check_activity(
        &mut self,
        context: &mut Context,
        mempool: &mut Mempool,
        state: &ChainState,
        activity: &Activity,
    ) {
        let (now, clock_offset_us) = (context.now, context.environment.clock_offset_us);
        let is_stalled = self.is_idle && now > self.unoccupied_at + STALL_TIMEOUT;
        // Stopped lanes seal no heartbeats for a stall, and a block refuses requests from a lag of 2 s.
        let was_paused = now > std::mem::replace(&mut self.checked_at, now) + MAX_TIME_LAG;
        let live_count = context.keyring.get_peers().filter(|&id| context.is_peer_live(id)).count();
        let lacks_quorum =
            1 + live_count < context.get_committee().get_threshold(Threshold::Liveness);
        if !self.is_idle && (was_paused || lacks_quorum) {
            self.certified_at = None;
        }
        // Only peers may notice a fault between them. The own heartbeats then show whether it stalls all.
        let has_lane_stalled = activity.stalled_lane_count
            > std::mem::replace(&mut self.stalled_lane_count, activity.stalled_lane_count);
        if activity.needs_time
            || (self.is_idle && has_lane_stalled)
            || is_stalled
            || activity.unresponsive_member_count != self.unresponsive_member_count
            || clock_offset_us.abs_diff(self.clock_offset_us) > MAX_CLOCK_DRIFT
        {
            self.unresponsive_member_count = activity.unresponsive_member_count;
            self.clock_offset_us = clock_offset_us;
            self.record_activity(context);
        }
        self.is_idle = now > self.active_until && (self.is_idle || !activity.has_pending_work);
        mempool.update_inputs(|inputs| inputs.is_idle = self.is_idle);
        if self.is_idle && !activity.has_pending_work {
            self.unoccupied_at = now;
        }
        // The heartbeats of a lane that holds ledger time back may queue behind its requests.
        // In a stall no other lane is ahead, and the own clock bounds one that only claims to be.
        let latest_time = state.clocks.get_max_timestamp().min(context.get_unix_time());
        let lag_target = find_lag_target(state, latest_time);
        let is_lagging = state.clocks.is_lane_lagging(context.keyring.own_id, lag_target);
        if (self.is_idle || is_lagging) && self.send_limit.try_pass(now, READING_INTERVAL) {
            let reading =
                state.clocks.create_reading(context.keyring.own_id, context.get_unix_time());
            let message = PeerMessage::ClockReading(context.keyring.sign_value(reading));
            context.send_message(Recipients::AllPeers, message);
        }
    }

    pub fn add_reading(
        &mut self,
        context: &Context,
        from: ReplicaId,
        reading: Signed<ClockReading>,
    ) {
        if let Some((latest, limit)) = self.readings.get_mut(usize::from(from))
            && reading.signer == from
            && limit.try_pass(context.now, READING_INTERVAL / 2)
            && context.get_committee().verify_signed(&reading)
        {
            *latest = Some(reading);
        }
    }

    pub fn drop_readings(&mut self) {
        self.readings.iter_mut().for_each(|(latest, _)| *latest = None);
    }

    /// Puts the peers' readings in the next own batch, if requests or lookups need a newer time.
    /// After an outage there are none, so requests wait for the peers' batches instead.
    pub fn submit_readings(
        &mut self,
        context: &Context,
        mempool: &mut Mempool,
        state: &ChainState,
        has_deferred_lookups: bool,
    ) {
        mempool.update_inputs(|inputs| {
            inputs.are_requests_paused = self.is_ledger_time_stale(context, state)
        });
        let lag_target = find_lag_target(state, context.get_unix_time());
        // Each queued batch lowers its lane again, so one control must raise all such lanes.
        let is_repeated = !self.is_idle && lag_target.is_some() && !self.is_in_outage(context.now);
        let interval = if is_repeated { READING_INTERVAL / 2 } else { READING_INTERVAL };
        if (mempool.has_queued_requests() || has_deferred_lookups)
            && (!self.is_idle || context.now > self.advanced_at + READING_INTERVAL)
            && self.submit_limit.try_pass(context.now, interval)
        {
            let readings = (self.readings.iter_mut())
                .filter_map(|(latest, _)| if is_repeated { latest.clone() } else { latest.take() });
            let readings: Vec<_> =
                readings.filter(|reading| state.clocks.is_new(reading, lag_target)).collect();
            if !readings.is_empty() {
                mempool.submit_control(context.now, Control::ClockReadings(readings));
            }
        }
    }

    fn is_in_outage(&self, now: Micros) -> bool {
        (self.certified_at)
            .is_none_or(|time| now > time.max(self.unoccupied_at) + MIN_OUTAGE_DURATION)
    }

    /// Returns whether a request that is sealed now could get the ledger time from before an
    /// outage. The first cuts after one may hold new batches of too few lanes to move the median.
    pub fn is_ledger_time_stale(&self, context: &Context, state: &ChainState) -> bool {
        is_ledger_time_old(context.get_unix_time(), state.ledger_time)
            && (self.is_in_outage(context.now) || self.remaining_delay_us > 0)
    }

    /// Follows a certified block, and removes the `refusals` that only idleness has caused.
    pub fn handle_certified(
        &mut self,
        context: &Context,
        mempool: &mut Mempool,
        state: &ChainState,
        block: &Block,
        refusals: &mut Vec<(Digest, Refusal)>,
    ) {
        let (now, second) = (context.now, context.now / SECOND);
        let time = state.clocks.get_provisional_time(block.header.ledger_time);
        self.remaining_delay_us = match self.certified_at {
            _ if context.get_unix_time() <= time.saturating_add(MAX_TIME_LAG) => 0,
            Some(certified_at) if !self.is_in_outage(now) => {
                let gap = now.saturating_sub(certified_at);
                self.remaining_delay_us.saturating_sub(gap.min(MAX_BLOCK_GAP))
            }
            _ => MAX_REQUEST_DELAY + 4 * context.environment.get_quorum_round_trip(),
        };
        self.certified_at = Some(now);
        let earlier_count = if self.request_count.0 == second { self.request_count.1 } else { 0 };
        self.request_count = (second, earlier_count + block.entries.len() + refusals.len());
        // A change of the consortium's rules may take effect only with the next epoch.
        let needs_epoch = |entry: &Entry| match &entry.operation {
            Operation::Bank(action) | Operation::RenewedBank(action, _) => {
                matches!(**action, wulan_types::BankAction::SetAddresses(_))
            }
            operation => matches!(operation, Operation::Consortium(_)),
        };
        if self.request_count.1 >= BUSY_REQUEST_COUNT || block.entries.iter().any(needs_epoch) {
            self.record_activity(context);
        }
        if block.header.ledger_time > self.certified_time || self.certified_time == 0 {
            // While lanes are idle, the median may only move from one old timestamp to the next.
            // The clock tells when ledger time has instead stood still because it was ahead.
            let step = time.saturating_sub(self.provisional_time);
            let clock_lag = context.get_unix_time().saturating_sub(time);
            let lag = now.saturating_sub(self.advanced_at).saturating_sub(step).min(clock_lag);
            self.advanced_at = if self.is_idle { now - lag } else { now };
            (self.certified_time, self.provisional_time) = (block.header.ledger_time, time);
        }
        if self.is_idle && block.header.decision_digest.is_some() {
            // The learner takes a lane without a batch in a whole epoch for a failed one.
            mempool.request_heartbeat(now, 0);
        }
        // The block's lanes had too few readings, or left them out.
        if is_ledger_time_old(context.get_unix_time(), block.header.ledger_time)
            && has_idle_peer(context)
        {
            refusals.retain(|&(_, reason)| !matches!(reason, Refusal::TooEarly | Refusal::Busy));
        }
        if self.get_idle_duration() > MAX_TIME_LAG {
            mempool.request_heartbeat(now, MAX_TIME_LAG);
        }
    }

    /// Returns the certified ledger time if it is behind only because nothing needed a block.
    pub fn find_idle_ledger_time(&self) -> Option<Micros> {
        (self.get_idle_duration() > 0).then_some(self.certified_time)
    }
}

//! Measures how late each lane is for its rounds, and decides when a leader would be faster.

use std::collections::BTreeMap;
use std::sync::Arc;

use wulan_types::{
    Availability, MILLISECOND, Micros, Observation, ReplicaId, ReplicaSet, Slot, Threshold,
};

use crate::context::Context;
use crate::{Host, Output, RoundHeader};

/// A longer time between two updates means that this process was paused.
const MAX_UPDATE_INTERVAL: Micros = 40 * MILLISECOND;
/// A lane's peak lag loses this fraction with each tick of the pacemaker.
const PEAK_DECAY_DIVISOR: Micros = 64;

#[derive(Default)]
struct RoundArrivals {
    ready_times: BTreeMap<ReplicaId, Micros>,
    /// When a quorum of lanes was ready.
    quorum_at: Option<Micros>,
}

/// A lane is *ready* for a round once its header is here, its own tip is stored, and its citations
/// are weakly certified. A correct lane needs no faulty member for any of that.
pub struct LagMonitor {
    rounds: BTreeMap<Slot, RoundArrivals>,
    /// Each lane's headers that are not ready, by round.
    waiting_headers: Vec<BTreeMap<Slot, Arc<RoundHeader>>>,
    /// How much later than a quorum each lane's link lets it be ready.
    extra_delays: Vec<Micros>,
    /// Each lane's highest recent lag beyond that.
    peak_lags: Vec<Micros>,
    /// The time in which a round was overdue, minus the later time in which none was.
    overdue_time: Micros,
    updated_at: Micros,
}

fn is_ready(host: &dyn Host, header: &RoundHeader) -> bool {
    header.content.tips.iter().all(|id| {
        let is_own = id.lane == header.vote.signer;
        host.get_availability(id)
            >= if is_own { Availability::Stored } else { Availability::WeaklyCertified }
    })
}

impl LagMonitor {
    pub fn new(replica_count: usize, now: Micros) -> Self {
        Self {
            rounds: BTreeMap::new(),
            waiting_headers: vec![BTreeMap::new(); replica_count],
            extra_delays: vec![0; replica_count],
            peak_lags: vec![0; replica_count],
            overdue_time: 0,
            updated_at: now,
        }
    }

    pub fn update_extra_delays(&mut self, context: &Context, host: &dyn Host) {
        for (lane, delay) in (0..).zip(&mut self.extra_delays) {
            *delay = context.timeouts.get_extra_delay(host, lane);
        }
    }

    /// Returns a recent lag that a correct lane has reached. Busy hosts are late in turn, and omitting
    /// them would gain nothing. Call it once in each tick.
    pub fn update_correct_lag(&mut self, context: &Context) -> Micros {
        self.peak_lags.iter_mut().for_each(|lag| *lag -= *lag / PEAK_DECAY_DIVISOR);
        let mut lags = self.peak_lags.clone();
        lags.sort_unstable();
        lags[lags.len() - context.get_threshold(Threshold::Timeout)]
    }

    pub fn add_header(&mut self, header: &Arc<RoundHeader>) {
        if let Some(headers) = self.waiting_headers.get_mut(usize::from(header.vote.signer)) {
            headers.insert(header.get_round(), header.clone());
        }
    }

    pub fn remove_rounds_below(&mut self, round: Slot) {
        self.rounds = self.rounds.split_off(&round);
        self.waiting_headers.iter_mut().for_each(|headers| *headers = headers.split_off(&round));
    }

    /// Finds the lanes that have become ready, and reports how long after the quorum.
    pub fn record_ready_lanes(&mut self, context: &Context, host: &mut dyn Host) {
        let now = host.get_time();
        for (lane, headers) in (0..).zip(&mut self.waiting_headers) {
            while let Some(entry) =
                headers.first_entry().filter(|entry| is_ready(host, entry.get()))
            {
                let arrivals = self.rounds.entry(entry.remove_entry().0).or_default();
                arrivals.ready_times.insert(lane, now);
                // A lane's lead would otherwise hide the lag from which it is computed.
                let mut observe_lag = |lane, ready_at: Micros, quorum_at| {
                    let lag_us = (ready_at + context.configuration.get_round_lead(lane))
                        .saturating_sub(quorum_at);
                    host.emit(Output::Observation(Observation::RoundLag { lane, lag_us }))
                };
                if let Some(quorum_at) = arrivals.quorum_at {
                    observe_lag(lane, now, quorum_at);
                    let expected_at = quorum_at + self.extra_delays[usize::from(lane)];
                    let peak_lag = &mut self.peak_lags[usize::from(lane)];
                    *peak_lag = now.saturating_sub(expected_at).max(*peak_lag);
                } else if arrivals.ready_times.len() >= context.get_threshold(Threshold::Liveness) {
                    arrivals.quorum_at = Some(now);
                    arrivals
                        .ready_times
                        .iter()
                        .for_each(|(&lane, &time)| observe_lag(lane, time, now));
                }
            }
        }
    }

    /// Returns when a quorum of lanes was ready for `round`.
    pub fn get_quorum_time(&self, round: Slot) -> Option<Micros> {
        self.rounds.get(&round)?.quorum_at
    }

    /// Returns when `lane` is late for `round`, for which it is not ready. Its timeout runs from its
    /// first such round, so the later rounds of a stall do not wait again.
    pub fn compute_deadline(&self, context: &Context, round: Slot, lane: ReplicaId) -> Micros {
        let earlier_rounds = self.rounds.range(..=round).rev().map(|(_, arrivals)| arrivals);
        let missed_rounds =
            earlier_rounds.take_while(|arrivals| !arrivals.ready_times.contains_key(&lane));
        let expected_at =
            missed_rounds.filter_map(|arrivals| arrivals.quorum_at).min().unwrap_or(0);
        expected_at + self.extra_delays[usize::from(lane)] + context.timeouts.get_lane_timeout()
    }

    /// Returns the active lanes that were not ready for `round` within `max_lag` of when their links
    /// allowed, as far as that is known at `now`.
    pub fn find_late_lanes(
        &self,
        context: &Context,
        now: Micros,
        round: Slot,
        max_lag: Micros,
    ) -> ReplicaSet {
        let Some(RoundArrivals { ready_times, quorum_at: Some(quorum_at) }) =
            self.rounds.get(&round)
        else {
            return ReplicaSet::default();
        };
        let is_late = |lane: &ReplicaId| {
            let expected_at = quorum_at + self.extra_delays[usize::from(*lane)];
            ready_times.get(lane).unwrap_or(&now).saturating_sub(expected_at) > max_lag
        };
        context.configuration.active_lanes.iter().copied().filter(is_late).collect()
    }

    /// Returns the active lanes that are not ready for `round`.
    pub fn find_missing_lanes(&self, context: &Context, round: Slot) -> ReplicaSet {
        let arrivals = self.rounds.get(&round);
        let is_missing = |lane: &ReplicaId| {
            arrivals.is_none_or(|arrivals| !arrivals.ready_times.contains_key(lane))
        };
        context.configuration.active_lanes.iter().copied().filter(is_missing).collect()
    }

    /// Accounts for the time since the previous call, and returns whether rounds have been overdue
    /// for too long. `blocked_round` is the first that cannot commit yet.
    pub fn check_timeout(
        &mut self,
        context: &Context,
        now: Micros,
        blocked_round: Option<Slot>,
    ) -> bool {
        let elapsed = now.saturating_sub(self.updated_at).min(MAX_UPDATE_INTERVAL);
        self.updated_at = now;
        let quorum_at = blocked_round.and_then(|round| self.get_quorum_time(round));
        let lanes = context.configuration.active_lanes.iter();
        let extra_delay =
            lanes.map(|&lane| self.extra_delays[usize::from(lane)]).max().unwrap_or(0);
        self.overdue_time = match quorum_at {
            Some(time) if time + extra_delay + context.timeouts.get_round_allowance() < now => {
                self.overdue_time + elapsed
            }
            _ => self.overdue_time.saturating_sub(elapsed),
        };
        self.overdue_time > context.timeouts.get_round_timeout()
    }
}

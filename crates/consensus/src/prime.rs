//! Prime: PBFT's rounds with flooded proposals, and a bound on the leader's turnaround time that
//! replaces a slow leader long before the progress timeout. It commits in 3 delays.
//!
//! Departures from Amir et al. (2011):
//! - The lanes are the preordering and reconciliation, and a cut replaces the summary matrix.
//!   The turnaround time runs from the certification of a tip to a proposal that covers it.
//!   While at most f lanes wait, it starts later, because their owners can make the leader fetch.
//! - Round trips and turnaround times are maxima over sliding windows, not extremes over the
//!   whole view, so a slower network does not evict a correct leader.
//! - One periodic message carries the ping, its echoes, the bound and the measurement.
//! - The view change is the shared one, under the progress timeout, without a timed replay.

use std::collections::VecDeque;

use wulan_types::{MILLISECOND, Micros, Recipients, ReplicaId, Threshold};

use crate::context::{Context, send_at_once};
use crate::pacemaker::Pacemaker;
use crate::stable::Rules;
use crate::{Host, Message, Setup, Turnaround};

/// A multiple of the pacemaker's tick.
const REPORT_INTERVAL: Micros = 60 * MILLISECOND;
/// The age of an echo exceeds the round trip by up to this, on an idle machine.
const MAX_ECHO_DELAY: Micros = 2 * REPORT_INTERVAL;
const TURNAROUND_WINDOW: Micros = 200 * MILLISECOND;
/// Longer than `TURNAROUND_WINDOW`, so a bound outlives the measurements that it explains.
const ROUND_TRIP_WINDOW: Micros = 1000 * MILLISECOND;
/// The paper's lower bound on the round trip.
const MIN_ROUND_TRIP: Micros = 8 * MILLISECOND;
/// The paper's latency variability, K = 2.5, in tenths.
const VARIABILITY_TENTHS: Micros = 25;

/// The maximum of the samples in a sliding window.
#[derive(Default)]
struct WindowMaximum {
    /// Times increase and values decrease.
    samples: VecDeque<(Micros, Micros)>,
}

impl WindowMaximum {
    /// Adds a sample and returns the maximum over the last `window`.
    fn add_sample(&mut self, now: Micros, window: Micros, value: Micros) -> Micros {
        self.samples.retain(|&(time, sample)| sample > value && time + window > now);
        self.samples.push_back((now, value));
        self.samples.front().map_or(value, |&(_, maximum)| maximum)
    }
}

pub struct Prime {
    /// Each member's latest report, and when it arrived.
    reports: Vec<Option<(Turnaround, Micros)>>,
    /// For each member, the latest own `sent_at` that it has echoed.
    echoed_times: Vec<Micros>,
    round_trips: WindowMaximum,
    turnarounds: WindowMaximum,
    /// The view of the samples in `turnarounds`.
    sampled_view: u64,
    /// When that view was first sampled. The wait for its first proposal is not a turnaround.
    sampled_since: Option<Micros>,
    next_report_at: Micros,
}

/// Returns the value with `rank` values below it.
fn select_rank(values: impl Iterator<Item = Micros>, rank: usize) -> Micros {
    let mut values: Vec<_> = values.collect();
    values.sort_unstable();
    values.get(rank).copied().unwrap_or(0)
}

impl Prime {
    pub fn new(setup: &Setup) -> Self {
        let replica_count = setup.keyring.committee.get_size();
        Self {
            reports: vec![None; replica_count],
            echoed_times: vec![setup.now; replica_count],
            round_trips: WindowMaximum::default(),
            turnarounds: WindowMaximum::default(),
            sampled_view: 0,
            sampled_since: None,
            next_report_at: setup.now,
        }
    }

    /// Returns K × round trip + the proposal interval. An overdue echo raises the round trip at
    /// once, whereas the link's estimate rises only after the slower answers have arrived.
    fn compute_acceptable_turnaround(&mut self, context: &Context, now: Micros) -> Micros {
        if let Some(own_time) = self.echoed_times.get_mut(usize::from(context.get_own_id())) {
            *own_time = now;
        }
        let echo_ages = self.echoed_times.iter().map(|&time| now.saturating_sub(time));
        let echo_age = select_rank(echo_ages, context.get_threshold(Threshold::Liveness) - 1);
        let sample = context.timeouts.get_round_trip().max(echo_age.saturating_sub(MAX_ECHO_DELAY));
        let round_trip = self.round_trips.add_sample(now, ROUND_TRIP_WINDOW, sample);
        (round_trip.max(MIN_ROUND_TRIP) * VARIABILITY_TENTHS / 10)
            .saturating_add(context.configuration.block_interval_us)
            .saturating_add(2 * context.timeouts.get_sync_duration())
    }

    fn measure_turnaround(&mut self, host: &dyn Host, pacemaker: &Pacemaker) -> Micros {
        if self.sampled_view != pacemaker.get_view() {
            self.sampled_view = pacemaker.get_view();
            (self.turnarounds, self.sampled_since) = Default::default();
        }
        let now = host.get_time();
        let wait = pacemaker.measure_wait(now, host.get_leader_overdue_at());
        let sampled_duration = now - *self.sampled_since.get_or_insert(now);
        self.turnarounds.add_sample(now, TURNAROUND_WINDOW, wait.min(sampled_duration))
    }

    /// Lists one field of each member's recent report for the sampled view, or zero.
    fn list_values(
        &self,
        now: Micros,
        get_value: fn(&Turnaround) -> Micros,
    ) -> impl Iterator<Item = Micros> {
        self.reports.iter().map(move |report| match report {
            Some((report, received_at))
                if report.view == self.sampled_view && received_at + TURNAROUND_WINDOW > now =>
            {
                get_value(report)
            }
            _ => 0,
        })
    }
}

impl Rules for Prime {
    fn floods_proposals(&self) -> bool {
        true
    }

    fn handle_turnaround(
        &mut self,
        context: &Context,
        now: Micros,
        from: ReplicaId,
        report: Turnaround,
    ) {
        let index = usize::from(from);
        if report.echoes.len() == self.reports.len()
            && let Some(&echo) = report.echoes.get(usize::from(context.get_own_id()))
            && let Some(echoed_time) = self.echoed_times.get_mut(index)
            && let Some(stored_report) = self.reports.get_mut(index)
        {
            // An echo from before a restart of this replica can be in the future of its clock.
            if echo <= now {
                *echoed_time = echo.max(*echoed_time);
            }
            *stored_report = Some((report, now));
        }
    }

    fn monitor_leader(
        &mut self,
        context: &Context,
        host: &mut dyn Host,
        pacemaker: &Pacemaker,
    ) -> bool {
        let now = host.get_time();
        let acceptable_us = self.compute_acceptable_turnaround(context, now);
        let measured_us = self.measure_turnaround(host, pacemaker);
        if now >= self.next_report_at {
            self.next_report_at = now + REPORT_INTERVAL;
            let get_echo = |report: &Option<(Turnaround, _)>| {
                report.as_ref().map_or(0, |(report, _)| report.sent_at)
            };
            let echoes = self.reports.iter().map(get_echo).collect();
            let view = self.sampled_view;
            let report = Turnaround { view, measured_us, acceptable_us, sent_at: now, echoes };
            self.handle_turnaround(context, now, context.get_own_id(), report.clone());
            send_at_once(host, Recipients::AllPeers, Message::Turnaround(report));
        }
        // Both order statistics lie between the values of two correct replicas.
        let member_count = context.get_threshold(Threshold::Timeout);
        let leader_turnaround =
            select_rank(self.list_values(now, |report| report.measured_us), member_count - 1);
        let agreed_bound = select_rank(
            self.list_values(now, |report| report.acceptable_us),
            self.reports.len().saturating_sub(member_count),
        );
        leader_turnaround > agreed_bound.max(acceptable_us)
    }
}

//! Measures how late each lane is for its rounds, and decides when a leader would be faster.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeInclusive;
use std::sync::Arc;

use wulan_types::{Availability, MILLISECOND, Micros, Observation, ReplicaId, Slot};

use crate::context::Context;
use crate::{Host, Output, RoundHeader};

/// A longer time between two updates means that this process was paused.
const MAX_UPDATE_INTERVAL: Micros = 40 * MILLISECOND;

#[derive(Default)]
struct RoundArrivals {
    ready_lanes: BTreeSet<ReplicaId>,
    /// When a quorum of lanes was ready.
    quorum_at: Option<Micros>,
}

/// A lane is *ready* for a round once its header is here, its own tip is stored, and its citations
/// are weakly certified. A correct lane needs no faulty member for any of that.
pub struct LagMonitor {
    rounds: BTreeMap<Slot, RoundArrivals>,
    /// Each lane's headers that are not ready, by round.
    waiting_headers: Vec<BTreeMap<Slot, Arc<RoundHeader>>>,
    /// For each lane, the time in which it was late minus the later time in which it was not.
    lane_late_times: Vec<Micros>,
    /// The same for the own vote. Lanes can delay it in turn, or cite batches that need a fetch.
    vote_late_time: Micros,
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
            lane_late_times: vec![0; replica_count],
            vote_late_time: 0,
            updated_at: now,
        }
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
                let mut observe_lag = |lane, lag_us| {
                    host.emit(Output::Observation(Observation::RoundLag { lane, lag_us }))
                };
                arrivals.ready_lanes.insert(lane);
                if let Some(quorum_at) = arrivals.quorum_at {
                    observe_lag(lane, now.saturating_sub(quorum_at));
                } else if arrivals.ready_lanes.len() >= context.get_quorum() {
                    arrivals.quorum_at = Some(now);
                    arrivals.ready_lanes.iter().for_each(|&lane| observe_lag(lane, 0));
                }
            }
        }
    }

    /// Lists the active lanes that are not ready for one of `rounds`, although a quorum was before
    /// `time`. The list is ordered by round.
    pub fn list_late_lanes(
        &self,
        context: &Context,
        rounds: RangeInclusive<Slot>,
        time: Micros,
    ) -> impl Iterator<Item = (Slot, ReplicaId)> {
        (self.rounds.range(rounds.start()..))
            .take_while(move |(round, _)| rounds.contains(round))
            .filter(move |(_, arrivals)| arrivals.quorum_at.is_some_and(|start| start < time))
            .flat_map(|(&round, arrivals)| {
                (context.configuration.active_lanes.iter())
                    .filter(|lane| !arrivals.ready_lanes.contains(lane))
                    .map(move |&lane| (round, lane))
            })
    }

    /// Charges the time since the previous call to the lanes that delay the first of `open_rounds`.
    /// A later round proves nothing, because the missing cut may have closed the epoch.
    pub fn update_late_times(
        &mut self,
        context: &Context,
        now: Micros,
        open_rounds: RangeInclusive<Slot>,
        unvoted_round: Option<Slot>,
    ) {
        let elapsed = now.saturating_sub(self.updated_at).min(MAX_UPDATE_INTERVAL);
        self.updated_at = now;
        let due_before = now.saturating_sub(context.timeouts.get_round_allowance());
        let late: Vec<_> = self.list_late_lanes(context, open_rounds, due_before).collect();
        let update_time = |time: &mut Micros, is_late| {
            *time = if is_late { *time + elapsed } else { time.saturating_sub(elapsed) }
        };
        let quorum_at = unvoted_round.and_then(|round| self.rounds.get(&round)?.quorum_at);
        update_time(&mut self.vote_late_time, quorum_at.is_some_and(|time| time < due_before));
        for (lane, time) in (0..).zip(&mut self.lane_late_times) {
            let is_late = |&(round, _): &(Slot, _)| late.binary_search(&(round, lane)).is_ok();
            update_time(time, late.first().is_some_and(is_late));
        }
    }

    pub fn has_timed_out(&self, context: &Context) -> bool {
        self.vote_late_time > context.timeouts.get_round_timeout()
    }

    /// Half of the timeout suffices, because other replicas' timers may end the view first.
    pub fn is_lane_late(&self, context: &Context, lane: ReplicaId) -> bool {
        let late_time = self.lane_late_times.get(usize::from(lane));
        late_time.is_some_and(|&time| time > context.timeouts.get_round_timeout() / 2)
    }
}

//! Reads the members' signed reports for late voters, and for limits that most members share.

use wulan_types::{
    AgreedConditions, DecisionRecord, EpochConfiguration, ProtocolKind, ReplicaId, get_fault_bound,
    get_quorum,
};

/// Beyond the round trip to the reporter.
const MIN_LATE_US: u32 = 100_000;
/// The median over the members, or that of a few seconds, at which an uplink counts as full.
pub(crate) const FULL_UPLINK_QUEUE_US: u32 = 50_000;
const BUSY_CPU_PERMILLE: u32 = 900;
/// A round trip must also double or halve.
const MIN_ROUND_TRIP_CHANGE_US: u32 = 20_000;

/// A value that changes only after two consecutive epochs, so that one disturbed epoch adds no row.
#[derive(Clone, Copy, Default)]
pub(super) struct Debounced<T> {
    pub value: T,
    has_differed: bool,
}

impl<T> Debounced<T> {
    /// Returns the previous value if `value` has replaced it.
    pub fn update_value(&mut self, value: T, is_different: bool) -> Option<T> {
        let is_confirmed = is_different && self.has_differed;
        self.has_differed = is_different && !is_confirmed;
        is_confirmed.then(|| std::mem::replace(&mut self.value, value))
    }
}

#[derive(Default)]
pub(super) struct SharedConditions {
    pub are_uplinks_full: Debounced<bool>,
    are_processors_busy: Debounced<bool>,
    round_trip_us: Option<Debounced<u32>>,
}

impl SharedConditions {
    /// Returns each change with its figures.
    pub fn update_conditions(
        &mut self,
        conditions: &AgreedConditions,
    ) -> Vec<(&'static str, String)> {
        let AgreedConditions {
            egress_queue_us, cpu_permille, round_trip_us, requests_per_s, ..
        } = *conditions;
        let mut changes = Vec::new();
        for (state, is_limit, descriptions, figure) in [
            (
                &mut self.are_uplinks_full,
                egress_queue_us >= FULL_UPLINK_QUEUE_US,
                ["most uplinks have capacity again", "most uplinks are full"],
                format!("batches queue for {} ms", egress_queue_us / 1_000),
            ),
            (
                &mut self.are_processors_busy,
                cpu_permille >= BUSY_CPU_PERMILLE,
                ["most CPUs have capacity again", "most CPUs are saturated"],
                format!("{}% busy", cpu_permille / 10),
            ),
        ] {
            if state.update_value(is_limit, is_limit != state.value).is_some() {
                let reason = format!("{figure} at {requests_per_s} requests/s");
                changes.push((descriptions[usize::from(is_limit)], reason));
            }
        }
        let known = self
            .round_trip_us
            .get_or_insert(Debounced { value: round_trip_us, has_differed: false });
        let min_change_us = known.value.min(round_trip_us).max(MIN_ROUND_TRIP_CHANGE_US);
        let is_different = known.value.abs_diff(round_trip_us) >= min_change_us;
        if let Some(previous_us) = known.update_value(round_trip_us, is_different) {
            let reason = format!("from {} to {} ms", previous_us / 1_000, round_trip_us / 1_000);
            changes.push(("the round trip to a quorum changes", reason));
        }
        changes
    }
}

/// Returns by how much the votes or rounds of `member` were late in the epoch of `configuration`:
/// 0 if they were in time, and `None` if too few reports tell.
pub(super) fn measure_lateness(
    record: &DecisionRecord,
    configuration: &EpochConfiguration,
    member: ReplicaId,
) -> Option<u32> {
    let (order, index) = (&configuration.leader_order, usize::from(member));
    let is_passive = configuration.protocol == ProtocolKind::CheapBft
        && order[get_quorum(order.len())..].contains(&member);
    let lags_us = record.input.reports.iter().filter_map(|signed| {
        let report = &signed.value;
        let lag_us = report.round_lag_us.get(index).or(report.vote_lag_us.get(index))?;
        // An unreachable member has no round trip that could explain its missing votes.
        let round_trip_us = report.round_trip_us.get(index).filter(|&&own| own < u32::MAX)?;
        Some(lag_us.saturating_sub(*round_trip_us))
    });
    let mut lags_us = Vec::from_iter(lags_us);
    lags_us.sort_unstable();
    // Half of the reporters must agree, and a correct one among them.
    let rank = (lags_us.len() / 2).max(get_fault_bound(order.len()));
    let lag_us = lags_us.into_iter().nth_back(rank).filter(|_| !is_passive)?;
    Some(if lag_us < MIN_LATE_US { 0 } else { lag_us })
}

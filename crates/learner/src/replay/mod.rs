//! Predicts latencies by replaying blocks over the reported delays.

mod block;
mod jitter;
mod predictor;

use wulan_types::{DecisionInput, EpochConfiguration, MAX_REPLICAS, MIN_REPLICAS, Micros, Report};

use crate::conditions::Conditions;
use crate::reports::ReportTable;
pub(crate) use block::Replay;
pub(crate) use predictor::Predictor;

/// Returns the replayed latency of the worst bank under `configuration`, without jitter, given one
/// report for each member. Returns `None` without a quorum of reports, or if the sizes differ.
pub fn predict_latency(reports: &[Report], configuration: &EpochConfiguration) -> Option<Micros> {
    let replica_count = reports.len();
    let EpochConfiguration { leader_order, active_lanes, fast_path_wait_us, .. } = configuration;
    let is_valid = (MIN_REPLICAS..=MAX_REPLICAS).contains(&replica_count)
        && leader_order.len() == replica_count
        && leader_order.iter().chain(active_lanes).all(|&id| usize::from(id) < replica_count);
    if !is_valid {
        return None;
    }
    let conditions =
        Conditions::from_reports(&ReportTable::from_reports(reports), &DecisionInput::default())?;
    let no_delays = vec![0; replica_count];
    let replay = Replay::new(&conditions, &no_delays, active_lanes, *fast_path_wait_us);
    let banks = replay.replay_configuration(configuration).into_iter().zip(&conditions.is_live);
    banks.filter(|(_, is_live)| **is_live).map(|(latency_us, _)| latency_us.into()).max()
}

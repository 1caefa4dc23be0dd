//! Measures the error of the replay in one epoch.

use wulan_types::{Replication, get_fault_bound};

use super::Situation;
use super::residuals::{Attribution, Sample, Subject};
use crate::arm::Arm;
use crate::conditions::{Conditions, compute_wait};
use crate::replay::Predictor;
use crate::statistics::compute_median;

/// The replay's accuracy, as a share of the wait.
const TOLERANCE_PERCENT: i64 = 10;
/// An arm that is not speculative has no cost that the others lack, unless its error exceeds this
/// share of its predicted latency.
const ROBUST_TOLERANCE_PERCENT: i64 = 50;
/// From this utilisation on, a resource can explain an error.
pub(super) const BUSY_PERMILLE: u32 = 650;
/// From this utilisation of the links on, the batches can, and no protocol has fewer.
const BUSY_LINKS_PERMILLE: u32 = 400;

/// Returns `None` if the epoch says nothing about its protocol or its leader.
pub(super) fn create_sample(
    situation: &Situation,
    conditions: &Conditions,
    predictor: &Predictor,
) -> Option<Sample> {
    let arm = Arm::from_configuration(situation.configuration);
    // Another leader or coded replication may end such an error.
    if situation.has_failures
        || situation.network.is_new()
        || (conditions.is_saturated() && arm.replication == Replication::Full)
    {
        return None;
    }
    let replayed_us = predictor.replay_configuration(situation.configuration);
    let error_us = measure_error(situation, conditions, &replayed_us)?;
    let (subject, wait_us) = (find_subject(situation, conditions, arm), conditions.wait_us.into());
    let is_robust = !arm.is_speculative() && subject == Subject::Protocol(arm.protocol);
    let predicted_us = i64::from(predictor.predict_arm(arm).latency_us);
    let robust_tolerance_us = predicted_us * ROBUST_TOLERANCE_PERCENT / 100;
    let attribution = if arm.needs_all_votes() {
        Attribution::Immediate
    } else if is_robust && conditions.get_link_permille() >= BUSY_LINKS_PERMILLE {
        Attribution::Withheld
    } else {
        Attribution::Lasting
    };
    Some(Sample {
        subject,
        attribution,
        is_speculative: arm.is_speculative(),
        error_us,
        tolerance_us: (robust_tolerance_us * i64::from(is_robust))
            .max(wait_us * TOLERANCE_PERCENT / 100),
        wait_us,
        requests_per_s: conditions.requests_per_s,
    })
}

/// Returns the median error of at least 2f + 1 reports, which lies between two correct ones.
fn measure_error(
    situation: &Situation,
    conditions: &Conditions,
    replayed_us: &[u32],
) -> Option<i64> {
    let errors_us = Vec::from_iter(
        (situation.reports.iterate_reports())
            .filter(|(_, report)| report.epoch >= situation.first_epoch_of_action)
            .filter(|(_, report)| report.tail_latency_us > 0)
            .map(|(member, report)| {
                compute_wait(report, conditions.requests_per_s).saturating_sub(replayed_us[member])
            }),
    );
    (situation.has_new_reports && errors_us.len() > 2 * get_fault_bound(replayed_us.len()))
        .then(|| compute_median(errors_us).into())
}

/// Returns the leader if it reports a far busier host than the others do, and else the protocol.
fn find_subject(situation: &Situation, conditions: &Conditions, arm: Arm) -> Subject {
    let leader = situation.configuration.leader_order[0];
    let report = situation.reports.get_report(leader.into());
    let permille = report.map_or(0, |report| report.cpu_permille.max(report.egress_permille));
    let typical_permille = conditions.cpu_permille.max(conditions.egress_permille);
    let is_busy = u32::from(permille) >= BUSY_PERMILLE.max(typical_permille * 4 / 3);
    match is_busy && arm.has_stable_leader() && !arm.is_speculative() {
        true => Subject::Leader(leader),
        false => Subject::Protocol(arm.protocol),
    }
}

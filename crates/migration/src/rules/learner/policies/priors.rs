//! What the estimator assumes about the model's error before a comparison has measured it.

use wulan_types::{MIN_REPLICAS, ProtocolKind};

use super::scores::Candidate;
use super::{Action, Situation};
use crate::rules::learner::arm::Arm;
use crate::rules::learner::conditions::Conditions;
use crate::rules::learner::features::CPU_PRESSURE_PERMILLE;

/// The last lane delays a round by the hosts' jitter for every so many members.
/// See `journal/learner-estimator.md`.
const MEMBERS_PER_JITTER: i64 = 5;
/// From this utilisation of the links on, the batches explain an error, and no protocol has fewer.
const BUSY_LINKS_PERMILLE: u32 = 300;
/// From this utilisation on, twice the load saturates the links.
const STALL_RISK_PERMILLE: i64 = 400;

/// Returns what a round loses by waiting for the last of all lanes.
pub(super) fn estimate_round_cost(situation: &Situation) -> i64 {
    let member_count = (situation.reports.reports.len() - MIN_REPLICAS) as i64;
    i64::from(situation.capacity.host_jitter_us) * member_count / MEMBERS_PER_JITTER
}

/// Returns the expected cost of stalled rounds on busy links. A round waits for the longest of
/// their queues, and on noisy hosts a step of the load stalls it. No reward shows that beforehand.
pub(super) fn estimate_stall_risk(situation: &Situation, conditions: &Conditions, arm: Arm) -> i64 {
    let permille = i64::from(conditions.egress_permille).min(STALL_RISK_PERMILLE);
    estimate_round_cost(situation) * permille.pow(2) / STALL_RISK_PERMILLE.pow(2)
        + situation.capacity.predict_link_queueing(arm.replication) as i64 / 2
}

/// Returns the messages that a replica handles for one block, in percent of `pbft`'s.
fn get_message_cost(arm: Arm) -> i64 {
    match arm.protocol {
        ProtocolKind::Zyzzyva if arm.waits_for_fast_path => 55,
        ProtocolKind::Pbft | ProtocolKind::Zyzzyva => 100,
        ProtocolKind::CheapBft => 70,
        ProtocolKind::Sbft => 40,
        ProtocolKind::Prime | ProtocolKind::Leaderless => 120,
        ProtocolKind::HotStuff2 => 30,
    }
}

/// Returns the most that `other` can avoid of `error_us`, which `running` has shown. If the reports
/// show no cause, `common_us` is taken to be unavoidable, and so is a share of the prediction.
pub(super) fn estimate_avoidable_error(
    situation: &Situation,
    conditions: &Conditions,
    running: &Candidate,
    other: Action,
    [error_us, common_us]: [i64; 2],
) -> i64 {
    let Action { arm, leader } = running.action;
    let compute_excess =
        |divisor: i64| (error_us - common_us.max(running.predicted_us / divisor)).max(0);
    if other.leader != leader {
        let report = situation.reports.get_report(leader.into());
        let permille = report.map_or(0, |report| report.cpu_permille.max(report.egress_permille));
        let typical_permille = conditions.cpu_permille.max(conditions.egress_permille);
        let busy_permille = CPU_PRESSURE_PERMILLE.max(typical_permille * 4 / 3);
        error_us * i64::from(u32::from(permille) >= busy_permille)
    } else if arm.is_leaderless() {
        compute_excess(4)
    } else if other.arm.is_leaderless() || conditions.egress_permille >= BUSY_LINKS_PERMILLE {
        0
    } else if conditions.cpu_permille >= CPU_PRESSURE_PERMILLE {
        error_us - error_us * get_message_cost(other.arm) / get_message_cost(arm)
    } else {
        compute_excess(2) * i64::from(other.arm.protocol != arm.protocol)
    }
}

use wulan_model::Defect;
use wulan_model::slot::{AGREEMENT, SlotModel};

use crate::{CheckedModel, LARGE_THREAD_COUNT};

impl CheckedModel for SlotModel {}

pub const FIXED_FAULTS: SlotModel = SlotModel {
    replica_count: 4,
    view_count: 3,
    repair_count: 0,
    has_fast_path: true,
    is_coded: false,
    has_early_receipts: false,
    defect: None,
};
const MOVING_FAULTS: SlotModel = SlotModel { view_count: 2, repair_count: 2, ..FIXED_FAULTS };

fn assert_fork(model: SlotModel, defect: Defect) {
    SlotModel { defect: Some(defect), ..model }.assert_violation(AGREEMENT);
}

#[test]
fn three_views_agree_across_a_repair() {
    SlotModel { repair_count: 1, ..FIXED_FAULTS }.assert_properties(1);
}

#[test]
fn three_views_agree_without_a_fast_path() {
    SlotModel { has_fast_path: false, ..FIXED_FAULTS }.assert_properties(1);
}

#[test]
fn two_views_agree_across_two_repairs() {
    MOVING_FAULTS.assert_properties(1);
}

#[test]
fn two_views_of_seven_replicas_agree() {
    SlotModel { replica_count: 7, view_count: 2, ..FIXED_FAULTS }.assert_properties(1);
}

#[test]
#[ignore = "takes minutes"]
fn views_agree_within_larger_bounds() {
    for model in
        [SlotModel { view_count: 4, ..FIXED_FAULTS }, SlotModel { repair_count: 3, ..FIXED_FAULTS }]
    {
        model.assert_properties(LARGE_THREAD_COUNT);
    }
}

#[test]
fn version_2_forks_on_a_claim_that_is_buffered_across_a_repair() {
    assert_fork(MOVING_FAULTS, Defect::BufferedDecisionClaims);
}

#[test]
fn version_2_agrees_while_the_faulty_set_is_fixed() {
    let defect = Some(Defect::BufferedDecisionClaims);
    SlotModel { repair_count: 0, defect, ..MOVING_FAULTS }.assert_properties(1);
}

#[test]
fn repair_must_outlast_the_epochs_of_the_old_votes() {
    assert_fork(MOVING_FAULTS, Defect::RepairEndsInOldEpoch);
}

#[test]
fn each_weakened_safe_value_rule_forks() {
    for defect in [
        Defect::IgnoredVotes,
        Defect::IgnoredLocks,
        Defect::VotesMatchedByView,
        Defect::HighestVoteView,
        Defect::VotesWinTie,
    ] {
        assert_fork(FIXED_FAULTS, defect);
    }
}

#[test]
fn each_record_that_a_restart_loses_forks() {
    for defect in [Defect::VolatileVote, Defect::VolatileLock, Defect::VolatileView] {
        assert_fork(FIXED_FAULTS, defect);
    }
}

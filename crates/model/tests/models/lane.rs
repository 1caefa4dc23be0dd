use wulan_model::Defect;
use wulan_model::lane::{LaneModel, PROGRESS, VALIDITY};

use crate::{CheckedModel, LARGE_THREAD_COUNT};

impl CheckedModel for LaneModel {}

fn create_model(defect: Defect) -> LaneModel {
    LaneModel { repair_count: 1, defect: Some(defect) }
}

#[test]
fn lane_is_safe_and_live_across_two_repairs() {
    LaneModel { repair_count: 2, defect: None }.assert_properties(1);
}

#[test]
#[ignore = "takes minutes"]
fn lane_is_safe_and_live_across_three_repairs() {
    LaneModel { repair_count: 3, defect: None }.assert_properties(LARGE_THREAD_COUNT);
}

#[test]
fn version_2_commits_a_forged_batch_on_the_ack_of_a_retired_key() {
    create_model(Defect::UntaggedAcks).assert_violation(VALIDITY);
}

#[test]
fn delayed_ack_for_a_predictable_incarnation_commits_a_forged_batch() {
    create_model(Defect::PredictableIncarnation).assert_violation(VALIDITY);
}

#[test]
fn repair_must_wait_for_every_correct_replica() {
    create_model(Defect::RepairEndsBeforeExecution).assert_violation(VALIDITY);
}

#[test]
fn tags_need_keys_that_are_secret_and_fresh() {
    create_model(Defect::UnkeyedTags).assert_violation(VALIDITY);
    create_model(Defect::StaticTagKeys).assert_violation(VALIDITY);
}

#[test]
fn tags_of_a_withheld_batch_halt_the_ledger_without_digest_requests() {
    create_model(Defect::NoDigestRequest).assert_violation(PROGRESS);
}

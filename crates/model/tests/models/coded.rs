use wulan_model::Defect;
use wulan_model::shards::{RETENTION, ShardModel};
use wulan_model::slot::{AGREEMENT, AVAILABILITY, SlotModel, TAKEOVER};
use wulan_types::get_data_shard_count;
use wulan_types::{MAX_REPLICAS, Threshold, get_fault_bound};

use crate::slot::FIXED_FAULTS;
use crate::{CheckedModel, LARGE_THREAD_COUNT};

impl CheckedModel for ShardModel {}

const SLOT: SlotModel = SlotModel { is_coded: true, ..FIXED_FAULTS };
const SHARDS: ShardModel = ShardModel { replica_count: 4, repair_count: 3, defect: None };

fn create_model(defect: Defect) -> SlotModel {
    SlotModel { view_count: 2, defect: Some(defect), ..SLOT }
}

#[test]
fn coded_cut_is_decodable_whenever_it_is_forced_or_decided() {
    SLOT.assert_properties(1);
    SlotModel { has_fast_path: false, ..SLOT }.assert_properties(1);
    SlotModel { view_count: 2, repair_count: 2, ..SLOT }.assert_properties(1);
}

#[test]
fn shards_outlast_repairs_and_pruning() {
    SHARDS.assert_properties(1);
    ShardModel { replica_count: 7, repair_count: 1, ..SHARDS }.assert_properties(1);
}

#[test]
#[ignore = "takes minutes"]
fn coded_rules_hold_within_larger_bounds() {
    SlotModel { view_count: 4, ..SLOT }.assert_properties(LARGE_THREAD_COUNT);
    SlotModel { replica_count: 7, view_count: 2, ..SLOT }.assert_properties(LARGE_THREAD_COUNT);
    ShardModel { replica_count: 7, ..SHARDS }.assert_properties(LARGE_THREAD_COUNT);
}

#[test]
fn data_shard_count_fits_every_committee() {
    for replica_count in 4..=MAX_REPLICAS {
        let fault_bound = get_fault_bound(replica_count);
        let correct_voter_count = Threshold::Lock.get_size(replica_count) - fault_bound;
        let limit = correct_voter_count.min(replica_count - 2 * fault_bound);
        assert!((2..=limit).contains(&get_data_shard_count(replica_count)));
    }
    assert_eq!([4, 7, 31].map(get_data_shard_count), [2, 3, 9]);
}

#[test]
fn vote_on_a_weak_quorum_of_acks_loses_a_decided_cut() {
    create_model(Defect::WeakAvailability).assert_violation(AVAILABILITY);
}

#[test]
fn forced_proposal_without_a_shard_loses_a_decided_cut() {
    create_model(Defect::UncheckedForcedProposal).assert_violation(AVAILABILITY);
}

#[test]
fn leader_that_does_not_wait_for_reports_is_bound_to_an_undecodable_cut() {
    create_model(Defect::FirstQuorumOfReports).assert_violation(TAKEOVER);
    create_model(Defect::OwnShardEndsWait).assert_violation(TAKEOVER);
}

#[test]
fn leader_without_a_fast_path_need_not_wait_for_reports() {
    SlotModel { has_fast_path: false, ..create_model(Defect::FirstQuorumOfReports) }
        .assert_properties(1);
}

#[test]
fn dropping_a_forced_cut_whose_shards_are_late_forks() {
    create_model(Defect::IgnoredVotes).assert_violation(AGREEMENT);
}

#[test]
fn each_weakened_history_rule_loses_a_request() {
    for defect in [Defect::RepairEndsBeforeRebuild, Defect::WeakArchival, Defect::DiscardedProof] {
        ShardModel { defect: Some(defect), ..SHARDS }.assert_violation(RETENTION);
    }
}

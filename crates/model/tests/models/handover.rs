//! Removals, admissions and replacements of members.

use wulan_model::Defect;
use wulan_model::handover::{HandoverModel, PROGRESS, SINGLE_VOTE};

use crate::{CheckedModel, LARGE_THREAD_COUNT};

impl CheckedModel for HandoverModel {}

/// Takes the counts of staying, removed, admitted and replaced members.
fn create_model(
    [staying_count, removed_count, admitted_count, replaced_count]: [usize; 4],
    wipe_count: u8,
) -> HandoverModel {
    HandoverModel {
        staying_count,
        removed_count,
        admitted_count,
        replaced_count,
        wipe_count,
        defect: None,
    }
}

#[test]
fn every_kind_of_change_hands_over() {
    for counts in [[4, 0, 0, 0], [4, 1, 0, 0], [4, 0, 1, 0], [3, 1, 1, 0], [3, 0, 0, 1]] {
        create_model(counts, 1).assert_properties(1);
    }
    create_model([0, 4, 4, 0], 0).assert_properties(1);
}

#[test]
#[ignore = "takes minutes"]
fn larger_changes_hand_over() {
    for (counts, wipe_count) in [
        ([3, 1, 1, 0], 2),
        ([3, 0, 0, 1], 2),
        ([0, 4, 4, 0], 1),
        ([4, 3, 0, 0], 1),
        ([4, 0, 3, 0], 1),
        ([5, 0, 0, 2], 1),
    ] {
        create_model(counts, wipe_count).assert_properties(LARGE_THREAD_COUNT);
    }
}

#[test]
fn search_finds_each_defect() {
    for (defect, counts, invariant) in [
        (Defect::HandoverWithoutAcceptances, [3, 0, 0, 1], PROGRESS),
        (Defect::WeakAcceptance, [3, 1, 1, 0], PROGRESS),
        (Defect::AcceptanceByReplacedMember, [3, 0, 0, 1], PROGRESS),
        (Defect::AcceptanceBeforeSync, [0, 4, 4, 0], PROGRESS),
        (Defect::EarlyDeparture, [3, 1, 1, 0], PROGRESS),
        (Defect::EarlyRetirement, [4, 0, 0, 0], PROGRESS),
        (Defect::SkippedHandshake, [4, 0, 0, 0], SINGLE_VOTE),
    ] {
        HandoverModel { defect: Some(defect), ..create_model(counts, 1) }
            .assert_violation(invariant);
    }
}

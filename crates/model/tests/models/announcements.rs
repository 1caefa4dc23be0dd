use wulan_model::Defect;
use wulan_model::announcements::{AVAILABILITY, AnnouncementModel, PROGRESS, TOTALITY};

use crate::{CheckedModel, LARGE_THREAD_COUNT};

impl CheckedModel for AnnouncementModel {}

const FOUR_MEMBERS: AnnouncementModel =
    AnnouncementModel { replica_count: 4, repair_count: 2, defect: None };

#[test]
fn announcements_are_safe_and_live_across_restarts_and_repairs() {
    FOUR_MEMBERS.assert_properties(1);
    AnnouncementModel { replica_count: 7, repair_count: 0, defect: None }.assert_properties(1);
}

#[test]
#[ignore = "takes minutes"]
fn announcements_are_safe_and_live_within_larger_bounds() {
    for (replica_count, repair_count) in [(10, 0), (5, 1), (7, 1), (4, 3)] {
        AnnouncementModel { replica_count, repair_count, defect: None }
            .assert_properties(LARGE_THREAD_COUNT);
    }
}

#[test]
fn each_weakened_announcement_rule_violates_a_property() {
    for (defect, invariant) in [
        (Defect::WeakAvailability, AVAILABILITY),
        (Defect::AnnouncementWithoutGenerations, AVAILABILITY),
        (Defect::AvailabilityOutlivesRepair, AVAILABILITY),
        (Defect::RepairEndsBeforeExecution, AVAILABILITY),
        (Defect::CertifiedByAcks, TOTALITY),
        (Defect::NoAmplification, TOTALITY),
        (Defect::AvailableBatchNeverDecoded, PROGRESS),
    ] {
        AnnouncementModel { defect: Some(defect), ..FOUR_MEMBERS }.assert_violation(invariant);
    }
}

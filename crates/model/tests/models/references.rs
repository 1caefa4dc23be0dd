use wulan_model::Defect;
use wulan_model::references::{
    FINAL_EXPIRY, OPEN_RESERVATION, ReferenceModel, SINGLE_SETTLEMENT, SINGLE_VERDICT,
    STABLE_ANSWER,
};

use crate::CheckedModel;

impl CheckedModel for ReferenceModel {}

const MODEL: ReferenceModel = ReferenceModel {
    tick_count: 5,
    max_lifetime: 2,
    capacity: 2,
    is_two_phase: false,
    defect: None,
};

#[test]
fn a_record_outlives_every_payment_that_it_has_answered() {
    MODEL.assert_properties(1);
}

#[test]
fn each_weakened_reference_rule_pays_twice_and_changes_an_answer() {
    for defect in [
        Defect::PaymentNeverExpires,
        Defect::RecordDatedByExecution,
        Defect::NoRenewal,
        Defect::NoRenewalAfterConflict,
        Defect::DecreasingHorizon,
        Defect::CoveredByOtherLifetime,
        Defect::AnswerInFullTable,
        Defect::AnswerToRestrictedKey,
        Defect::UnrecordedFinalRejection,
    ] {
        let model = ReferenceModel { defect: Some(defect), ..MODEL };
        model.assert_violation(SINGLE_SETTLEMENT);
        model.assert_violation(STABLE_ANSWER);
    }
}

#[test]
fn a_decreasing_horizon_revives_an_expired_payment() {
    ReferenceModel { defect: Some(Defect::DecreasingHorizon), ..MODEL }
        .assert_violation(FINAL_EXPIRY);
}

#[test]
fn a_lookup_in_one_table_gives_a_reference_two_verdicts() {
    ReferenceModel { defect: Some(Defect::LookupInOwnTable), ..MODEL }
        .assert_violation(SINGLE_VERDICT);
}

const TWO_PHASE_MODEL: ReferenceModel =
    ReferenceModel { tick_count: 3, is_two_phase: true, ..MODEL };

#[test]
fn a_reserved_payment_has_one_final_answer() {
    TWO_PHASE_MODEL.assert_properties(1);
}

#[test]
#[ignore = "takes minutes"]
fn a_reserved_payment_has_one_final_answer_over_four_ticks() {
    ReferenceModel { tick_count: 4, ..TWO_PHASE_MODEL }.assert_properties(1);
}

#[test]
fn each_weakened_rule_of_reservations_gives_a_wrong_answer() {
    for (defect, invariant) in [
        (Defect::UnrecordedReservation, SINGLE_SETTLEMENT),
        (Defect::UnrecordedResolution, OPEN_RESERVATION),
        (Defect::RenewedReservation, OPEN_RESERVATION),
        (Defect::AcceptanceAfterExpiry, FINAL_EXPIRY),
        (Defect::ResolutionOfExpiredRecord, SINGLE_VERDICT),
    ] {
        ReferenceModel { defect: Some(defect), ..TWO_PHASE_MODEL }.assert_violation(invariant);
    }
}

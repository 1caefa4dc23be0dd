use wulan_model::Defect;
use wulan_model::references::{
    FINAL_EXPIRY, ReferenceModel, SINGLE_SETTLEMENT, SINGLE_VERDICT, STABLE_ANSWER,
};

use crate::CheckedModel;

impl CheckedModel for ReferenceModel {}

const MODEL: ReferenceModel =
    ReferenceModel { tick_count: 5, max_lifetime: 2, capacity: 2, defect: None };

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

use wulan_model::Defect;
use wulan_model::slot::{DURABILITY, FINALITY, RETRIEVAL, SlotModel};

use crate::slot::FIXED_FAULTS;
use crate::{CheckedModel, LARGE_THREAD_COUNT};

const TWO_VIEWS: SlotModel = SlotModel { has_early_receipts: true, view_count: 2, ..FIXED_FAULTS };

#[test]
fn receipts_are_final_across_a_view_change_and_two_repairs() {
    for has_fast_path in [true, false] {
        SlotModel { has_fast_path, repair_count: 2, ..TWO_VIEWS }.assert_properties(1);
    }
}

#[test]
fn receipt_of_a_cut_with_votes_without_shards_is_decodable() {
    let model = SlotModel { is_coded: true, ..TWO_VIEWS };
    model.assert_properties(1);
    SlotModel { defect: Some(Defect::WeakAvailability), ..model }.assert_violation(RETRIEVAL);
}

#[test]
#[ignore = "takes minutes"]
fn receipts_are_final_within_larger_bounds() {
    for model in [
        SlotModel { view_count: 3, repair_count: 1, ..TWO_VIEWS },
        SlotModel { replica_count: 7, ..TWO_VIEWS },
        SlotModel { is_coded: true, repair_count: 2, ..TWO_VIEWS },
    ] {
        model.assert_properties(LARGE_THREAD_COUNT);
    }
}

#[test]
fn each_weakened_mask_yields_a_false_receipt() {
    for (defect, has_fast_path, repair_count) in [
        (Defect::PrepareTokenBeforeSync, true, 0),
        (Defect::CommitTokenBeforeSync, true, 0),
        (Defect::TokenIgnoresCut, true, 0),
        (Defect::TokenIgnoresKind, true, 0),
        (Defect::ExtraParityToken, true, 0),
        (Defect::WeakFastMask, true, 0),
        (Defect::FastMaskWithoutFastPath, false, 0),
        (Defect::UnmaskedAncestor, true, 0),
        (Defect::TokenKeyOutlivesReplacement, true, 1),
        (Defect::PredictableIncarnation, true, 1),
    ] {
        let model = SlotModel { defect: Some(defect), has_fast_path, repair_count, ..TWO_VIEWS };
        model.assert_violation(FINALITY);
        model.assert_violation(DURABILITY);
    }
}

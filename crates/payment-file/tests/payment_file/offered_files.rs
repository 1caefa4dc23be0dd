//! The files of added and unpaid rows, beside the results of other lists.

use std::fs;
use std::time::Duration;

use tokio::time::timeout;
use wulan_payment_file::OutputFiles;

use crate::harness::{Harness, add_titles};
use crate::model_ledger::START_DATE;

const HEADER: &str = "from,to,amount,remittance\n";
const FIRST_ROW: &str = "0-1,1-1,10,Ann\n";
const LAST_ROW: &str = "0-2,1-1,200,Bob\n";
const REPEAT_ERROR: &str = "may have paid equal rows";

fn format_list(id: &str, rows: &[&str]) -> String {
    add_titles(id, &(HEADER.to_owned() + &rows.concat()))
}

/// Pays the offered file `name` at its own path.
async fn pay_offered_file(harness: &mut Harness, name: &'static str) -> String {
    harness.input_name = name;
    let result = harness.pay_text(&fs::read_to_string(harness.get_path(name)).unwrap()).await;
    harness.input_name = "input";
    result
}

#[tokio::test(start_paused = true)]
async fn an_added_row_that_another_list_has_paid_is_not_offered() {
    for is_old_release in [false, true] {
        let mut harness = Harness::new();
        for (id, row) in [("wages", FIRST_ROW), ("wages-rest", LAST_ROW)] {
            assert_eq!(harness.pay_text(&format_list(id, &[row])).await, "settled");
            if is_old_release {
                harness.downgrade_results();
            }
        }
        let text = format_list("wages", &[FIRST_ROW, LAST_ROW]);
        let name = format!("{}@{START_DATE}", if is_old_release { "" } else { "wages-rest" });
        let result = harness.pay_text(&text).await;
        assert!(result.ends_with(&format!("--repeat-list {name:?}")), "{result}");
        assert_eq!(harness.read_output("added.csv"), None);
        harness.repeated_lists = vec![name];
        assert!(harness.pay_text(&text).await.ends_with("input.added.csv"));
        assert_eq!(pay_offered_file(&mut harness, "input.added.csv").await, "settled");
    }
}

#[tokio::test(start_paused = true)]
async fn an_added_row_that_equals_a_declared_one_is_paid() {
    for is_old_release in [false, true] {
        let mut harness = Harness::new();
        harness.ledger.1 = vec![0];
        harness.pay_text(&format_list("wages", &[FIRST_ROW])).await;
        if is_old_release {
            harness.downgrade_results();
        }
        harness.pay_text(&format_list("wages", &[FIRST_ROW, FIRST_ROW])).await;
        assert_eq!(pay_offered_file(&mut harness, "input.added.csv").await, "settled");
    }
}

#[tokio::test(start_paused = true)]
async fn a_refused_edit_names_the_path_of_its_unpaid_rows() {
    let (harness, text) = (Harness::new(), format_list("=wages", &[FIRST_ROW, LAST_ROW]));
    harness.ledger.0.lock().set_frozen(2, true);
    harness.pay_text(&text).await;
    let unpaid_rows = harness.read_output("unpaid.csv").unwrap();
    harness.pay_text(&format_list("rent", &["0-2,1-1,5,rent\n"])).await;
    let result = harness.pay_text(&text.replace("0-2", "0-3")).await;
    assert!(result.contains("/input.unpaid.1.csv. Use"), "{result}");
    assert_eq!(harness.read_output("unpaid.1.csv"), Some(unpaid_rows));
}

/// Runs `wages` so that it offers [`LAST_ROW`] in the file `name`, and returns that file.
async fn offer_last_row(harness: &Harness, name: &str) -> String {
    if name == "input.added.csv" {
        harness.pay_text(&format_list("wages", &[FIRST_ROW])).await;
    }
    harness.ledger.0.lock().set_frozen(2, true);
    harness.pay_text(&format_list("wages", &[FIRST_ROW, LAST_ROW])).await;
    harness.ledger.0.lock().set_frozen(2, false);
    fs::read_to_string(harness.get_path(name)).unwrap()
}

/// Checks that `other_list` and each offer of [`LAST_ROW`] pay that row once, in both orders.
async fn check_single_payment(other_list: &str) {
    for name in ["input.added.csv", "input.unpaid.csv"] {
        for is_offer_first in [false, true] {
            let mut harness = Harness::new();
            let offer = offer_last_row(&harness, name).await;
            let mut runs = [("input", other_list), (name, &offer)];
            runs.rotate_left(is_offer_first.into());
            for ((name, text), expected) in runs.into_iter().zip(["settled", REPEAT_ERROR]) {
                harness.input_name = name;
                let result = harness.pay_text(text).await;
                assert!(result.contains(expected), "{name}, {is_offer_first}: {result}");
            }
            assert_eq!(harness.ledger.compute_paid_total(), 210);
        }
    }
}

#[tokio::test(start_paused = true)]
async fn an_offered_file_and_a_list_at_the_original_path_pay_a_row_once() {
    check_single_payment(&format_list("wages-rest", &[LAST_ROW])).await;
}

#[tokio::test(start_paused = true)]
async fn a_generated_reference_does_not_differ_from_an_own_one() {
    let table = "from,to,amount,remittance,reference\n0-2,1-1,200,Bob,INV-1\n";
    check_single_payment(&add_titles("wages-rest", table)).await;
}

#[tokio::test(start_paused = true)]
async fn a_list_whose_id_resembles_an_offer_is_compared() {
    for id in ["wages-unpaid-1", "wages-unpaid-202701"] {
        check_single_payment(&format_list(id, &[LAST_ROW])).await;
    }
}

#[tokio::test(start_paused = true)]
async fn an_offered_file_waits_for_the_lock_of_its_original() {
    let harness = Harness::new();
    fs::write(harness.get_path("input"), "").unwrap();
    let _files = OutputFiles::lock_path(&harness.get_path("input"), &|_| {}).await.unwrap();
    for name in ["input.added.csv", "input.unpaid.1.csv", "input.added.csv.unpaid.csv", "other"] {
        let path = harness.get_path(name);
        fs::write(&path, "").unwrap();
        let result = timeout(Duration::from_secs(1), OutputFiles::lock_path(&path, &|_| {})).await;
        assert_eq!(result.is_ok(), name == "other", "{name}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_corrected_row_that_is_also_added_is_paid_once() {
    for is_correction_first in [false, true] {
        let mut harness = Harness::new();
        let rows = [FIRST_ROW, "0-2,1-999999,200,Bob\n", LAST_ROW];
        harness.pay_text(&format_list("wages", &rows[..2])).await;
        let correction = harness.read_output("unpaid.csv").unwrap().replace("1-999999", "1-1");
        harness.pay_text(&format_list("wages", &rows)).await;
        fs::write(harness.get_path("input.unpaid.csv"), correction).unwrap();
        let mut names = ["input.added.csv", "input.unpaid.csv"];
        names.rotate_left(is_correction_first.into());
        assert_eq!(pay_offered_file(&mut harness, names[0]).await, "settled");
        let result = pay_offered_file(&mut harness, names[1]).await;
        assert!(result.contains(REPEAT_ERROR), "{result}");
        let result = harness.pay_text(&format_list("wages", &rows)).await;
        assert_eq!(result.contains(REPEAT_ERROR), is_correction_first, "{result}");
        assert_eq!(harness.ledger.compute_paid_total(), 210);
    }
}

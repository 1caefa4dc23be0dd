//! The files of added and unpaid rows, beside the results of other lists.

use std::fs;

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
async fn an_offered_file_and_a_list_at_the_original_path_pay_a_row_once() {
    for name in ["input.added.csv", "input.unpaid.csv"] {
        for is_offer_first in [false, true] {
            let mut harness = Harness::new();
            if name == "input.added.csv" {
                harness.pay_text(&format_list("wages", &[FIRST_ROW])).await;
            }
            harness.ledger.0.lock().set_frozen(2, true);
            harness.pay_text(&format_list("wages", &[FIRST_ROW, LAST_ROW])).await;
            harness.ledger.0.lock().set_frozen(2, false);
            let offer = fs::read(harness.get_path(name)).unwrap();
            let rest = format_list("wages-rest", &[LAST_ROW]);
            let result = if is_offer_first {
                assert_eq!(pay_offered_file(&mut harness, name).await, "settled");
                harness.pay_text(&rest).await
            } else {
                assert_eq!(harness.pay_text(&rest).await, "settled");
                fs::write(harness.get_path(name), offer).unwrap();
                pay_offered_file(&mut harness, name).await
            };
            assert!(result.contains(REPEAT_ERROR), "{name}, {is_offer_first}: {result}");
            assert_eq!(harness.ledger.compute_paid_total(), 210);
        }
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

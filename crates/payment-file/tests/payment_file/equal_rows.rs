//! The results beside a file stop the equal rows of another list, in any form and in any run.

use std::fs;

use tokio::time::advance;

use crate::harness::{Harness, ONE_DAY, add_titles};
use crate::model_ledger::START_DATE;

const REPEAT_ERROR: &str = "may have paid equal rows";
const ROW: &str = "0-2,1-1,200,Jane\n";

fn format_list(id: &str, rows: &str) -> String {
    add_titles(id, &format!("from,to,amount,remittance\n{rows}"))
}

async fn pay_at(harness: &mut Harness, name: &'static str, text: &str) -> String {
    harness.input_name = name;
    harness.pay_text(text).await
}

#[tokio::test(start_paused = true)]
async fn amounts_are_equal_in_any_format() {
    for (amount, minor_amount, is_old_release) in
        [("12.5", 1_250, false), ("99", 9_900, false), ("12.5", 1_250, true)]
    {
        let mut harness = Harness::new();
        harness.amount_format = "1,234.56".parse().unwrap();
        harness.pay_text(&format_list("wages", &format!("0-1,1-1,{amount},\n"))).await;
        if is_old_release {
            harness.downgrade_results();
        }
        harness.amount_format = Default::default();
        let copy = format_list("wages-new", &format!("0-1,1-1,{minor_amount},\n"));
        assert!(harness.pay_text(&copy).await.contains(REPEAT_ERROR), "{amount}");
    }
}

#[tokio::test(start_paused = true)]
async fn an_ignored_column_does_not_hide_the_sent_one() {
    let mut harness = Harness::new();
    harness.ignored_column = "To";
    let table = "From account,To,To account,Amount\n0-1,Jane,1-1,200\n";
    assert_eq!(harness.pay_text(&add_titles("wages", table)).await, "settled");
    assert!(harness.pay_text(&add_titles("wages-new", table)).await.contains(REPEAT_ERROR));
}

#[tokio::test(start_paused = true)]
async fn a_reference_equals_its_rounded_form() {
    for (first, second, expected) in [
        ("2027011000123456", "2027011000123460", REPEAT_ERROR),
        ("2027011000123460", "2027011000123456", REPEAT_ERROR),
        ("2027011000129996", "2027011000130000", REPEAT_ERROR),
        ("2027011000123454", "2027011000123460", "settled"),
    ] {
        let harness = Harness::new();
        let format_table = |own| format!("from,to,amount,reference\n0-1,1-1,200,{own}\n");
        harness.pay_text(&add_titles("wages", &format_table(first))).await;
        let result = harness.pay_text(&add_titles("wages-new", &format_table(second))).await;
        assert!(result.contains(expected), "{first}, {second}: {result}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_redated_copy_sees_the_rows_that_its_unpaid_file_has_paid() {
    let (mut harness, text) = (Harness::new(), format_list("wages", ROW));
    harness.ledger.0.lock().set_frozen(2, true);
    harness.pay_text(&text).await;
    harness.ledger.0.lock().set_frozen(2, false);
    let unpaid = harness.read_output("unpaid.csv").unwrap();
    assert_eq!(pay_at(&mut harness, "input.unpaid.csv", &unpaid).await, "settled");
    advance(9 * ONE_DAY).await;
    harness.ledger.0.lock().set_frozen(7, true);
    let result = pay_at(&mut harness, "input", &text.replace(START_DATE, "2027-01-19")).await;
    assert!(result.contains(REPEAT_ERROR), "{result}");
}

#[tokio::test(start_paused = true)]
async fn a_rerun_of_the_unpaid_file_sees_the_added_row_that_was_paid_since() {
    let mut harness = Harness::new();
    harness.ledger.0.lock().set_frozen(2, true);
    harness.pay_text(&format_list("wages", ROW)).await;
    let unpaid = harness.read_output("unpaid.csv").unwrap();
    assert_eq!(pay_at(&mut harness, "input.unpaid.csv", &unpaid).await, "account_frozen");
    harness.ledger.0.lock().set_frozen(2, false);
    pay_at(&mut harness, "input", &format_list("wages", &ROW.repeat(2))).await;
    let added = fs::read_to_string(harness.get_path("input.added.csv")).unwrap();
    assert_eq!(pay_at(&mut harness, "input.added.csv", &added).await, "settled");
    let result = pay_at(&mut harness, "input.unpaid.csv", &unpaid).await;
    assert!(result.contains(REPEAT_ERROR), "{result}");
    assert_eq!(harness.ledger.compute_paid_total(), 200);
}

#[tokio::test(start_paused = true)]
async fn a_rerun_needs_the_option_only_for_rows_that_were_paid_after_its_first_run() {
    let text = add_titles("wages", "from,to,amount,remittance,reference\n0-2,1-1,200,Jane,INV-1\n");
    for (is_other_first, expected) in [(true, "settled"), (false, REPEAT_ERROR)] {
        let mut harness = Harness::new();
        let other = format_list("bonus", ROW);
        if is_other_first {
            assert_eq!(harness.pay_text(&other).await, "settled");
            harness.repeated_lists = vec![format!("bonus@{START_DATE}")];
        }
        harness.ledger.0.lock().set_frozen(2, true);
        assert_eq!(harness.pay_text(&text).await, "account_frozen");
        harness.ledger.0.lock().set_frozen(2, false);
        harness.repeated_lists.clear();
        if !is_other_first {
            assert_eq!(harness.pay_text(&other).await, "settled");
        }
        let result = harness.pay_text(&text).await;
        assert!(result.contains(expected), "{result}");
    }
}

#[tokio::test(start_paused = true)]
async fn results_whose_numbers_were_saved_with_a_fraction_stop_a_copy() {
    for is_old_release in [false, true] {
        let harness = Harness::new();
        harness.pay_text(&format_list("wages", ROW)).await;
        if is_old_release {
            harness.downgrade_results();
        }
        let path = harness.get_path("input.results.csv");
        let modified_at = path.metadata().unwrap().modified().unwrap();
        let results = harness.read_output("results.csv").unwrap();
        fs::write(&path, results.replace("\"200\"", "\"200.0\"")).unwrap();
        fs::File::open(path).unwrap().set_modified(modified_at).unwrap();
        let copy = format_list("wages-new", &format!("{ROW}0-2,1-1,1,\n"));
        assert!(harness.pay_text(&copy).await.contains(REPEAT_ERROR));
    }
}

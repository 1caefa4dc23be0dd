//! Lists that are declared although their id has another date, as release 0.5.0 allowed.

use std::fs;

use tokio::time::advance;
use wulan_payment_file::{Plan, preview_plan};
use wulan_types::Operation;

use crate::harness::{Harness, ONE_DAY, add_titles, format_results};
use crate::model_ledger::START_DATE;

const DATE_ERROR: &str = "is not paid, because its id";

/// Declares the list without looking up other dates, and sends the rows at `row_indexes`.
fn begin_list(harness: &Harness, text: &str, row_indexes: &[usize]) {
    let (list, mut state) = (harness.parse_text(text).unwrap(), harness.ledger.0.lock());
    let declaration = list.get_declaration().unwrap().clone();
    state.execute_operation(Operation::DeclareList(declaration.into()), "");
    for row in row_indexes.iter().map(|&index| &list.get_rows()[index]) {
        state.execute_operation(row.create_operation(), row.get_remittance());
    }
}

/// Runs yesterday's list, and begins today's, whose only row gets an unrecorded rejection.
async fn begin_rejected_list(harness: &Harness) -> String {
    let first = add_titles("daily", "from,to,amount,reference\n0-1,1-1,1,INV-1\n");
    harness.pay_text(&first.replace(START_DATE, "2027-01-09")).await;
    harness.downgrade_results();
    let text = add_titles("daily", "from,to,amount,reference\n0-2,1-1,10,INV-2\n");
    harness.ledger.0.lock().set_frozen(2, true);
    begin_list(harness, &text, &[0]);
    harness.ledger.0.lock().set_frozen(2, false);
    text
}

#[tokio::test(start_paused = true)]
async fn a_list_whose_rows_0_5_0_saw_rejected_is_finished_beside_its_results() {
    let harness = Harness::new();
    let text = begin_rejected_list(&harness).await;
    // The results of other references are no evidence.
    assert!(harness.pay_text(&text).await.contains(DATE_ERROR));
    let results = "from,to,amount,reference,line,status,code,height,index,wulan_reference\n0-2,1-1,10,INV-2,4,rejected,account_frozen,,,INV-2\n";
    fs::write(harness.get_path("input.results.csv"), results).unwrap();
    let (path, list) = (harness.get_path("input"), harness.parse_text(&text).unwrap());
    assert!(preview_plan(&harness.ledger, &path, list).await.is_ok());
    assert_eq!(harness.pay_text(&text).await, "settled");
    assert_eq!(Harness::from_ledger(harness.ledger.clone()).pay_text(&text).await, "earlier");
}

/// Known issue B1036: in the ledger, it looks like the later of two concurrent copies.
#[tokio::test(start_paused = true)]
#[should_panic(expected = "is not paid, because its id")]
async fn a_list_whose_rows_0_5_0_saw_rejected_is_finished_without_its_results() {
    let harness = Harness::new();
    let text = begin_rejected_list(&harness).await;
    assert_eq!(harness.pay_text(&text).await, "settled");
}

#[tokio::test(start_paused = true)]
async fn the_later_of_two_declarations_does_not_proceed_on_the_rows_of_the_earlier() {
    let harness = Harness::new();
    let text =
        add_titles("wages", "from,to,amount,reference\n0-1,1-1,10,INV-1\n0-1,1-1,20,000556\n");
    let copy = text.replace(START_DATE, "2027-01-09").replace("000556", "556");
    begin_list(&harness, &text, &[]);
    begin_list(&harness, &copy, &[]);
    assert_eq!(harness.pay_text(&text).await, "settled settled");
    let result = harness.pay_text(&copy).await;
    assert!(result.contains(DATE_ERROR), "{result}");
    assert_eq!(harness.ledger.compute_paid_total(), 30);
}

#[tokio::test(start_paused = true)]
async fn a_begun_copy_with_a_later_date_keeps_its_result_beyond_the_first_lifetime() {
    for (column, expected) in [("reference", "earlier"), ("note", "reference_conflict")] {
        let text = add_titles("wages", &format!("from,to,amount,{column}\n0-1,1-1,10,INV-1\n"));
        let harness = Harness::new();
        harness.pay_text(&text).await;
        let copy = text.replace(START_DATE, "2027-01-16") + "0-1,1-1,200,INV-2\n";
        for number in [2, 3] {
            advance(6 * ONE_DAY).await;
            harness.ledger.0.lock().set_frozen(number, true);
            if number == 2 {
                begin_list(&harness, &copy, &[1]);
            }
            let plan = Plan::read_statuses(&harness.ledger, harness.parse_text(&copy).unwrap());
            let preview = plan.await.unwrap().preview_results(&harness.ledger).await.unwrap();
            assert_eq!(format_results(&preview[..1]), expected);
            assert!(harness.pay_text(&copy).await.starts_with(expected));
        }
        assert_eq!(harness.ledger.compute_paid_total(), 210);
    }
}

#[tokio::test(start_paused = true)]
async fn a_list_id_protects_rows_that_were_paid_under_different_tag_keys() {
    let mut harness = Harness::new();
    let rows = ["0-1,1-1,1\n", "0-1,1-1,2\n", "0-1,1-1,4\n", "0-1,1-1,8\n"];
    let format_list = |date: &str, rows: &[&str]| {
        add_titles("suppliers", &format!("from,to,amount\n{}", rows.concat()))
            .replace(START_DATE, date)
    };
    // Two undeclared runs have each paid one row, under different tag keys.
    let mut first_rows = Vec::new();
    for (generation, date) in [(0u16, "2027-01-08"), (1, "2027-01-09")] {
        harness.ledger.1 = vec![generation];
        let list =
            harness.parse_text(&format_list(date, &rows[usize::from(generation)..][..1])).unwrap();
        let plan = Plan::read_statuses(&harness.ledger, list).await.unwrap();
        first_rows.push(plan.list.get_rows()[0].clone());
    }
    for row in first_rows {
        harness.ledger.0.lock().execute_operation(row.create_operation(), "");
    }
    harness.ledger.1 = vec![2, 1, 0];
    let text = format_list(START_DATE, &rows);
    let result = harness.pay_text(&text).await;
    assert_eq!(result, "reference_conflict reference_conflict settled settled");
    let result = harness.pay_text(&text).await;
    assert_eq!(result, "reference_conflict reference_conflict earlier earlier");
    assert_eq!(harness.ledger.compute_paid_total(), 15);
}

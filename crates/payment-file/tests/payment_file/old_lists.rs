//! Lists that are declared although their id has another date, as release 0.5.0 allowed.

use std::fs;
use std::time::Duration;

use tokio::time::{advance, timeout};
use wulan_payment_file::Plan;
use wulan_types::Operation;

use crate::harness::{Harness, ONE_DAY, add_titles, format_results};
use crate::model_ledger::{Fault, START_DATE};

const DATE_ERROR: &str = "is not paid, because its id";
const COPY_ERROR: &str = "is not continued, because its id";

/// Declares the list without looking up other dates, and sends the rows at `row_indexes`.
fn begin_list(harness: &Harness, text: &str, row_indexes: &[usize]) {
    let (list, mut state) = (harness.parse_text(text).unwrap(), harness.ledger.0.lock());
    let declaration = list.get_declaration().unwrap().clone();
    state.execute_operation(Operation::DeclareList(declaration.into()), "");
    for row in row_indexes.iter().map(|&index| &list.get_rows()[index]) {
        state.execute_operation(row.create_operation(), row.get_remittance());
    }
}

/// Returns yesterday's and today's list of one id. Each has one row with `cells` in `columns`.
fn format_lists(columns: &str, cells: [&str; 2]) -> [String; 2] {
    let [first, second] = cells
        .map(|own| add_titles("daily", &format!("from,to,amount,{columns}\n0-2,1-1,10,{own}\n")));
    [first.replace(START_DATE, "2027-01-09"), second]
}

/// Declares the list, whose first row gets an unrecorded rejection.
fn begin_rejected_list(harness: &Harness, text: &str) {
    harness.ledger.0.lock().set_frozen(2, true);
    begin_list(harness, text, &[0]);
    harness.ledger.0.lock().set_frozen(2, false);
}

const REWRITTEN_CELLS: [[&str; 2]; 5] = [
    ["000556,a", "556,a"],
    ["000556,a", "556,b"],
    ["2027-01,a", "Jan-27,a"],
    ["2027-01-08,2027-01", "46395,Jan-27"],
    ["INV-1,a", "inv 1,a"],
];

#[tokio::test(start_paused = true)]
async fn a_list_whose_rows_0_5_0_saw_rejected_is_finished_without_its_results() {
    for cells in [["INV-1,a", "INV-2,a"], ["1001,a", "1002,a"], ["2027-01,a", "2027-02,b"]] {
        let (harness, [first, text]) =
            (Harness::new(), format_lists("reference,remittance", cells));
        assert_eq!(harness.pay_text(&first).await, "settled");
        begin_rejected_list(&harness, &text);
        let other = Harness::from_ledger(harness.ledger.clone());
        assert_eq!(other.pay_text(&text).await, "settled");
        assert_eq!(other.pay_text(&text).await, "earlier");
    }
}

#[tokio::test(start_paused = true)]
async fn a_rewritten_copy_that_0_5_0_began_pays_no_row_again() {
    for (cells, has_paid_row) in
        REWRITTEN_CELLS.into_iter().flat_map(|own| [(own, false), (own, true)])
    {
        let (harness, [first, mut copy]) =
            (Harness::new(), format_lists("reference,remittance", cells));
        begin_list(&harness, &first, &[0]);
        if has_paid_row {
            copy += "0-1,1-1,1,NEW,c\n";
            begin_list(&harness, &copy, &[1]);
        }
        begin_rejected_list(&harness, &copy);
        let reference = cells[1].split(',').next().unwrap();
        let results = format!(
            "line,status,code,height,index,wulan_reference\n4,rejected,account_frozen,,,{reference}\n"
        );
        fs::write(harness.get_path("input.results.csv"), results).unwrap();
        // The last run follows the expiry of the first date.
        for day_count in [0, 7] {
            advance(day_count * ONE_DAY).await;
            harness.ledger.0.lock().set_frozen(7, true);
            let result = harness.pay_text(&copy).await;
            assert!(
                result.contains("line 4 equals a payment of 2027-01-09"),
                "{cells:?}: {result}"
            );
        }
        assert_eq!(harness.ledger.compute_paid_total(), 10 + u64::from(has_paid_row));
    }
}

#[tokio::test(start_paused = true)]
async fn the_first_list_does_not_pay_a_row_that_0_5_0_paid_in_its_copy() {
    let (harness, [first, copy]) = (Harness::new(), format_lists("reference", ["000556", "556"]));
    begin_rejected_list(&harness, &first);
    begin_list(&harness, &copy, &[0]);
    assert!(harness.pay_text(&first).await.contains(COPY_ERROR));
}

#[tokio::test(start_paused = true)]
async fn two_unpaid_lists_that_run_at_once_pay_only_distinct_rows() {
    let cases = REWRITTEN_CELLS.map(|cells| (cells, 0..=10));
    for (cells, totals) in cases.into_iter().chain([(["1001,a", "1002,a"], 20..=20)]) {
        let (harness, texts) = (Harness::new(), format_lists("reference,remittance", cells));
        texts.iter().for_each(|text| begin_rejected_list(&harness, text));
        harness.ledger.0.lock().lag_block_count = 2;
        let other = Harness::from_ledger(harness.ledger.clone());
        tokio::join!(harness.pay_text(&texts[0]), other.pay_text(&texts[1]));
        assert!(totals.contains(&harness.ledger.compute_paid_total()), "{cells:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_list_whose_other_date_is_pruned_needs_the_option() {
    let (mut harness, [first, text]) = (Harness::new(), format_lists("reference", ["1", "2"]));
    begin_list(&harness, &first, &[0]);
    begin_rejected_list(&harness, &text);
    harness.ledger.0.lock().pruned_height = 2;
    harness.ledger.0.lock().has_archives = false;
    let name = format!("daily@{START_DATE}");
    assert!(harness.pay_text(&text).await.ends_with(&format!("--repeat-list {name:?}")));
    harness.repeated_lists = vec![name];
    assert_eq!(harness.pay_text(&text).await, "settled");
}

#[tokio::test(start_paused = true)]
async fn a_concurrent_copy_that_was_killed_before_its_refusal_stays_refused() {
    let (harness, [first, copy]) = (Harness::new(), format_lists("reference", ["000556", "556"]));
    let plan = Plan::read_statuses(&harness.ledger, harness.parse_text(&copy).unwrap()).await;
    begin_list(&harness, &first, &[]);
    harness.ledger.0.lock().faults = [None, Some(Fault::LostReceipt)].into();
    let run = plan.unwrap().pay_rows(&harness.ledger, std::future::pending(), &|_| {});
    assert!(timeout(Duration::from_secs(1), run).await.is_err());
    assert!(harness.pay_text(&copy).await.contains(DATE_ERROR));
}

#[tokio::test(start_paused = true)]
async fn a_killed_copy_does_not_take_a_shared_row_of_the_first_list_for_its_own() {
    let harness = Harness::new();
    let text =
        add_titles("wages", "from,to,amount,reference\n0-1,1-1,10,INV-1\n0-1,1-1,20,000556\n");
    let copy = text.replace(START_DATE, "2027-01-09").replace("000556", "556");
    let plan = Plan::read_statuses(&harness.ledger, harness.parse_text(&copy).unwrap()).await;
    begin_list(&harness, &text, &[]);
    harness.ledger.0.lock().faults = [None, Some(Fault::LostReceipt)].into();
    let run = plan.unwrap().pay_rows(&harness.ledger, std::future::pending(), &|_| {});
    assert!(timeout(Duration::from_secs(1), run).await.is_err());
    assert_eq!(harness.pay_text(&text).await, "settled settled");
    let result = harness.pay_text(&copy).await;
    assert!(result.contains(DATE_ERROR), "{result}");
    assert_eq!(harness.ledger.compute_paid_total(), 30);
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
    assert!(result.contains(COPY_ERROR), "{result}");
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
    let name = "suppliers@2027-01-08".to_owned();
    assert!(harness.pay_text(&text).await.ends_with(&format!("--repeat-list {name:?}")));
    harness.repeated_lists = vec![name];
    let result = harness.pay_text(&text).await;
    assert_eq!(result, "reference_conflict reference_conflict settled settled");
    harness.repeated_lists.clear();
    let result = harness.pay_text(&text).await;
    assert_eq!(result, "reference_conflict reference_conflict earlier earlier");
    assert_eq!(harness.ledger.compute_paid_total(), 15);
}

//! The rerun rule, and the results that it rests on.

use std::fs;
use std::future::{pending, ready};
use std::os::unix::fs::PermissionsExt;
use std::time::Duration;

use futures_util::FutureExt;
use tokio::time::{advance, timeout};
use wulan_types::EntryPosition;

use crate::harness::{Harness, RESULTS_NAME, create_list_options, format_results};
use crate::model_ledger::WINDOW;

/// Creates a file with a row for each word of `rows`, which is an amount and a cell of `column`.
pub fn create_text(column: &str, rows: &str) -> String {
    let rows: String = rows.split(' ').map(|cells| format!("0-1,1-1,{cells}\n")).collect();
    format!("from,to,amount,{column}\n{rows}")
}

pub fn create_referenced(rows: &str) -> String {
    create_text("reference", rows)
}

pub fn create_batch(rows: &str) -> String {
    create_text("invoice", rows)
}

#[tokio::test(start_paused = true)]
async fn sorting_adding_and_correcting_unpaid_rows_needs_no_declaration() {
    for (batch_id, column) in [(None, "reference"), (Some("may"), "invoice")] {
        let harness = Harness::new(batch_id);
        for (rows, expected) in [
            ("5,a 5,=b 9000,c", "settled settled insufficient_funds"),
            ("5,d 90,c 5,=b 5,a", "settled settled earlier earlier"),
            ("5,d", "earlier"),
            ("5,a 5,=b 5,d 90,c 5,e", "earlier earlier earlier earlier settled"),
        ] {
            assert_eq!(harness.pay_text(&create_text(column, rows)).await, expected);
        }
        assert_eq!(harness.compute_paid_total(), 110);
    }
}

#[tokio::test(start_paused = true)]
async fn a_changed_reference_or_batch_id_stops_the_run_and_names_both_rows() {
    let mut harness = Harness::new(None);
    assert_eq!(harness.pay_text(&create_referenced("7,000555")).await, "settled");
    let expected = ["line 2 (7 from 0-1 to 1-1, reference \"555\")", "(settled: 7", "\"000555\""];
    harness.expect_stop(&create_referenced("7,555"), &expected).await;
    assert_eq!(harness.pay_text(&create_referenced("8,000555")).await, "reference_conflict");
    harness.expect_stop(&create_referenced("8,000555 9,b"), &["line 3 (9", "(settled: 7"]).await;

    harness = Harness::new(Some("may"));
    assert_eq!(harness.pay_text(&create_batch("7,")).await, "settled");
    harness.list_options = create_list_options(Some("May"));
    harness.expect_stop(&create_batch("7,"), &[]).await;
    harness.list_options = create_list_options(None);
    harness.expect_stop(&create_referenced("7,a"), &[]).await;
}

#[tokio::test(start_paused = true)]
async fn the_results_keep_a_paid_row_that_left_the_file() {
    let harness = Harness::new(None);
    assert_eq!(harness.pay_text(&create_referenced("1,a 2,b")).await, "settled settled");
    for _ in 0..2 {
        assert_eq!(harness.pay_text("reference;amount;to;from\nb;2;1-1;0-1").await, "earlier");
    }
    assert!(harness.read_results().contains(r#""a";"1";"1-1";"0-1";"";"settled""#));
    advance(2 * WINDOW).await;
    harness.expect_stop(&create_referenced("1,A 2,b"), &["reference \"a\""]).await;
    assert_eq!(harness.pay_text(&create_referenced("1,a 2,b")).await, "earlier earlier");
    harness.ledger.0.lock().has_receipts = false;
    assert!(harness.pay_text(&create_referenced("1,a 2,b")).await.contains("no replica supplies"));
}

#[tokio::test(start_paused = true)]
async fn a_declaration_holds_for_one_content_and_archives_the_results() {
    let mut harness = Harness::new(None);
    assert_eq!(harness.pay_text(&create_referenced("1,a 2,b")).await, "settled settled");
    let first_results = harness.read_results();
    harness.rerun_options.new_list =
        Some(harness.expect_stop(&create_referenced("2,b 4,c"), &[]).await);
    harness.expect_stop(&create_referenced("2,b 5,c"), &[]).await;
    assert_eq!(harness.pay_text(&create_referenced("4,c 2,b")).await, "settled earlier");
    harness.expect_stop(&create_referenced("2,b 4,C"), &[]).await;
    assert_eq!(
        harness.pay_text(&create_referenced("2,b 4,c 8,d")).await,
        "earlier earlier settled"
    );
    let archive = fs::read_to_string(harness.get_path("payments.csv.results.1.csv")).unwrap();
    assert_eq!(archive, first_results);
}

#[tokio::test(start_paused = true)]
async fn a_batch_without_results_must_be_the_list_that_was_paid() {
    let mut harness = Harness::new(Some("may"));
    assert_eq!(harness.pay_text(&create_batch("5,a 5,a 5,b")).await, "settled settled settled");
    harness.remove_results();
    for rows in ["5,a", "5,a 5,a 5,c", "5,a 5,a 5,b 6,"] {
        harness.expect_stop(&create_batch(rows), &["a different list"]).await;
    }
    assert_eq!(harness.pay_text(&create_batch("5,b 5,a 5,a")).await, "earlier earlier earlier");
    let text = create_batch("5,c 6,");
    harness.rerun_options.new_list = Some(harness.expect_stop(&text, &[]).await);
    assert_eq!(harness.pay_text(&text).await, "batch_conflict settled");
    advance(2 * WINDOW).await;
    assert_eq!(harness.pay_text(&text).await, "batch_conflict earlier");
}

#[tokio::test(start_paused = true)]
async fn the_remaining_one_of_two_identical_rows_is_not_assumed_to_be_the_paid_one() {
    let harness = Harness::new(Some("may"));
    assert_eq!(harness.pay_text(&create_batch("5,")).await, "settled");
    harness.ledger.0.lock().max_amount = 0;
    assert_eq!(harness.pay_text(&create_batch("5, 5,")).await, "earlier insufficient_funds");
    harness.expect_stop(&create_batch("5,"), &[]).await;
}

#[tokio::test(start_paused = true)]
async fn a_killed_run_leaves_its_rows_unknown_until_their_requests_expire() {
    let harness = Harness::new(None);
    harness.write_file("payments.csv", create_referenced("9000,a"));
    let run = harness.prepare_run().await.unwrap();
    assert!(timeout(Duration::from_secs(9), harness.prepare_run()).await.is_err(), "no lock");
    assert!(timeout(Duration::from_millis(1), run.pay_rows(pending(), &|_| {})).await.is_err());
    harness.expect_stop(&create_referenced("9,b"), &["(unknown: 9000"]).await;
    assert_eq!(harness.pay_text(&create_referenced("9000,a")).await, "insufficient_funds");
    assert_eq!(harness.pay_text(&create_referenced("9,b")).await, "settled");
    assert_eq!(harness.ledger.0.lock().delayed_requests.len(), 1);
    harness.ledger.0.lock().max_amount = u64::MAX;
    harness.ledger.0.lock().execute_delayed_requests();
    assert_eq!(harness.compute_paid_total(), 9);
}

#[tokio::test(start_paused = true)]
async fn a_row_that_was_never_sent_may_change() {
    let harness = Harness::new(None);
    harness.write_file("payments.csv", create_referenced("1,a"));
    // `boxed` requires futures that an SDK can send to another thread.
    let run = harness.prepare_run().boxed().await.unwrap();
    let report = run.pay_rows(ready(()), &|_| {}).boxed().await;
    assert_eq!(format_results(&report), "not_sent");
    assert_eq!(harness.pay_text(&create_referenced("1,b")).await, "settled");
}

#[tokio::test(start_paused = true)]
async fn an_unknown_row_is_not_sent_after_the_window_even_from_a_new_file() {
    let mut harness = Harness::new(None);
    let text = create_referenced("1,a");
    harness.write_file("payments.csv", &text);
    harness.prepare_run().await.unwrap();
    advance(WINDOW).await;
    assert!(harness.pay_text(&text).await.contains("--allow-old-file"));
    harness.rerun_options.allow_old_file = true;
    assert_eq!(harness.pay_text(&text).await, "settled");
}

#[tokio::test(start_paused = true)]
async fn results_are_read_exactly_or_refused() {
    let harness = Harness::new(None);
    assert_eq!(harness.pay_text(&create_referenced("1,a 2,007")).await, "settled settled");
    let results = harness.read_results();
    let resaved = results.replace("\"007\"", "7").replace('"', "").replace(',', ";");
    harness.write_file(RESULTS_NAME, resaved.replace('\n', "\r\n"));
    harness.expect_stop(&create_referenced("1,a 2,7"), &[]).await;
    let truncations = (0..results.len() - 1).map(|length| results.as_bytes()[..length].to_vec());
    for damaged in truncations.chain([results.replacen("settled", "rejected", 1).into()]) {
        harness.write_file(RESULTS_NAME, damaged);
        let message = harness.pay_text(&create_referenced("1,A")).await;
        assert!(message.contains("cannot use the earlier results"), "{message}");
    }
}

/// Returns the cells of the results file's last column named `name`.
fn read_result_column(harness: &Harness, name: &str) -> Vec<String> {
    let mut reader = csv::Reader::from_path(harness.get_path(RESULTS_NAME)).unwrap();
    let names = Vec::from_iter(reader.headers().unwrap());
    let index = names.iter().rposition(|&other| other == name).unwrap();
    reader.records().map(|record| record.unwrap()[index].into()).collect()
}

#[tokio::test(start_paused = true)]
async fn a_batch_row_gets_the_position_and_the_reference_of_its_own_payment() {
    for (rows, has_results, expected_results, expected_indexes) in [
        ("5,b 5,a", true, "earlier earlier", &[1, 0][..]),
        ("5,b 5,a", false, "earlier earlier", &[1, 0]),
        ("5,c 5,a 5,b", true, "settled earlier earlier", &[2, 0, 1]),
    ] {
        let harness = Harness::new(Some("may"));
        let read_columns =
            || ["height", "wulan_reference"].map(|name| read_result_column(&harness, name));
        assert_eq!(harness.pay_text(&create_batch("5,a 5,b")).await, "settled settled");
        let paid_columns = read_columns();
        if !has_results {
            harness.remove_results();
        }
        assert_eq!(harness.pay_text(&create_batch(rows)).await, expected_results);
        for (cells, paid_cells) in read_columns().iter().zip(paid_columns) {
            let find_index = |cell| paid_cells.iter().take_while(|paid| *paid != cell).count();
            assert_eq!(Vec::from_iter(cells.iter().map(find_index)), expected_indexes, "{rows}");
        }
    }
}

/// The ledger does not tell which two of the three equal payments have settled.
#[tokio::test(start_paused = true)]
async fn a_declared_batch_without_results_pays_no_row_that_may_be_a_paid_one() {
    let mut harness = Harness::new(Some("may"));
    assert_eq!(harness.pay_text(&create_batch("5,a 5,b")).await, "settled settled");
    harness.remove_results();
    let text = create_batch("5,c 5,a 5,b 6,d");
    harness.rerun_options.new_list = Some(harness.expect_stop(&text, &[]).await);
    for status in ["settled", "earlier"] {
        assert_eq!(harness.pay_text(&text).await, "batch_conflict ".repeat(3) + status);
        harness.rerun_options.new_list = None;
        advance(2 * WINDOW).await;
    }
    assert_eq!(harness.compute_paid_total(), 16);
}

#[tokio::test(start_paused = true)]
async fn the_results_name_the_position_of_each_settled_reference() {
    let harness = Harness::new(None);
    let text = create_text("reference,height", "5,=a, 9000,b,");
    assert_eq!(harness.pay_text(&text).await, "settled insufficient_funds");
    harness.ledger.0.lock().settlements[0].0 = EntryPosition { height: 7, index: 3 };
    harness.remove_results();
    // After the window, only the results know the position.
    for _ in 0..2 {
        assert_eq!(harness.pay_text(&text).await, "earlier insufficient_funds");
        let position = ["height", "index"].map(|name| read_result_column(&harness, name).remove(0));
        assert_eq!(position, ["7", "3"]);
        advance(2 * WINDOW).await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_paid_row_stays_paid_when_its_remittance_loses_its_quotes() {
    for (batch_id, column) in [(None, "reference,remittance"), (Some("may"), "invoice,remittance")]
    {
        let harness = Harness::new(batch_id);
        let text = create_text(column, "5,a,\"rent\t\" 9000,b,");
        harness.pay_and_crash(&text).await;
        for text in [text.replace('"', ""), text.replace('"', ""), text] {
            assert_eq!(harness.pay_text(&text).await, "earlier insufficient_funds");
        }
    }
}

#[tokio::test(start_paused = true)]
async fn the_results_are_as_accessible_as_their_file() {
    let harness = Harness::new(None);
    let get_permissions = |name| fs::metadata(harness.get_path(name)).unwrap().permissions();
    for _ in 0..2 {
        harness.pay_text(&create_referenced("1,a")).await;
        assert_eq!(get_permissions(RESULTS_NAME), get_permissions("payments.csv"));
        fs::set_permissions(harness.get_path("payments.csv"), PermissionsExt::from_mode(0o600))
            .unwrap();
    }
}

/// See `journal/bug-k10-file-without-results.md`.
#[tokio::test(start_paused = true)]
#[should_panic(expected = "a copy without its results paid again")]
async fn a_new_copy_without_results_pays_nothing_after_the_window() {
    let harness = Harness::new(None);
    for _ in 0..2 {
        harness.pay_text(&create_referenced("1,a")).await;
        harness.remove_results();
        advance(2 * WINDOW).await;
    }
    assert_eq!(harness.compute_paid_total(), 1, "a copy without its results paid again");
}

#[tokio::test(start_paused = true)]
async fn sorting_batch_rows_that_differ_only_in_unicode_form_has_no_effect() {
    let harness = Harness::new(Some("may"));
    assert_eq!(harness.pay_text(&create_text("remittance", "5,m² 5,m2")).await, "settled settled");
    for _ in 0..2 {
        assert_eq!(
            harness.pay_text(&create_text("remittance", "5,m2 5,m²")).await,
            "earlier earlier"
        );
        harness.remove_results();
    }
}

#[tokio::test(start_paused = true)]
async fn results_stay_readable_when_escaping_lengthens_a_cell() {
    let (harness, text) =
        (Harness::new(Some("may")), create_batch(&format!("5,{}", ";=".repeat(400_000))));
    assert_eq!(harness.pay_text(&text).await, "settled");
    assert_eq!(harness.pay_text(&text).await, "earlier");
}

#[tokio::test(start_paused = true)]
async fn a_copy_without_results_stops_at_a_reference_with_other_leading_zeros() {
    let format_file = |number: &str, amount| {
        format!("from,to,amount,reference,remittance\n0-1,1-1,{amount},{number},{number}\n")
    };
    let longest = format!("{:036}", 555);
    for (paid, copied) in [("000555", "555"), ("555", "0555"), (&longest, "555"), ("00", "0")] {
        let mut harness = Harness::new(None);
        assert_eq!(harness.pay_text(&format_file(paid, 7)).await, "settled");
        harness.remove_results();
        let list_id = harness.expect_stop(&format_file(copied, 7), &[&format!("{paid:?}")]).await;
        harness.rerun_options.new_list = Some(list_id);
        assert_eq!(harness.pay_file().await, "settled");
        harness.remove_results();
        assert_eq!(harness.pay_text(&format_file(&format!("000000{copied}"), 8)).await, "settled");
    }
}

#[tokio::test(start_paused = true)]
async fn one_list_may_have_references_that_differ_in_leading_zeros() {
    let harness = Harness::new(None);
    let text = "from,to,amount,reference\n0-1,1-1,7,007\n";
    assert_eq!(harness.pay_text(text).await, "settled");
    assert_eq!(harness.pay_text(&format!("{text}0-1,1-1,7,7\n")).await, "earlier settled");
}

#[tokio::test(start_paused = true)]
async fn a_stop_of_the_rerun_rule_also_names_other_leading_zeros() {
    let harness = Harness::new(None);
    let format_file = |reference| format!("from,to,amount,reference\n0-1,1-1,7,{reference}\n");
    assert_eq!(harness.pay_text(&format_file("000555")).await, "settled");
    harness.remove_results();
    assert_eq!(harness.pay_text(&format_file("OTHER")).await, "settled");
    harness.expect_stop(&format_file("555"), &["OTHER", "000555"]).await;
}

#[tokio::test(start_paused = true)]
async fn an_unknown_row_stops_at_a_later_payment_with_other_leading_zeros() {
    let (harness, mut other_harness) = (Harness::new(None), Harness::new(None));
    let format_file = |reference| format!("from,to,amount,reference\n0-1,1-1,7,{reference}\n");
    harness.write_file("payments.csv", format_file("555"));
    drop(harness.prepare_run().await.unwrap());
    other_harness.ledger = harness.ledger.clone();
    assert_eq!(other_harness.pay_text(&format_file("000555")).await, "settled");
    harness.expect_stop(&format_file("555"), &["000555"]).await;
}

#[tokio::test(start_paused = true)]
async fn leading_zeros_of_an_unreadable_account_stop_a_run_only_if_pruned() {
    let harness = Harness::new(None);
    let format_file =
        |from, reference| format!("from,to,amount,reference\n{from},1-1,7,{reference}\n");
    assert_eq!(harness.pay_text(&format_file("0-1", "000555")).await, "settled");
    harness.remove_results();
    let position = harness.ledger.0.lock().settlements[0].0;
    harness.ledger.0.lock().foreign_positions.push(position);
    harness.ledger.0.lock().has_receipts = false;
    harness.expect_stop(&format_file("0-50", "555"), &["000555"]).await;
    harness.ledger.0.lock().has_receipts = true;
    assert_eq!(harness.pay_file().await, "settled");
}

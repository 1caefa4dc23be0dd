//! The results and journals that released versions wrote still protect their rows.

use std::fs::{self, File};

use tokio::time::advance;
use wulan_payment_file::{Payment, SettledTransfer};
use wulan_types::{Digest, EntryPosition};

use crate::harness::{Harness, RESULTS_NAME, create_list_options};
use crate::model_ledger::WINDOW;
use crate::old_formats::JOURNAL_NAME;
use crate::reruns::create_text;

/// Written by release 0.1.0: three settled rows, a rejected one, and two without a result.
const SAMPLE_FILE: &str = include_str!("../samples/payment-journal/payments.csv");
const SAMPLE_JOURNAL: &str = include_str!("../samples/payment-journal/payments.csv.journal");

fn create_journal_harness(batch_id: Option<&str>, journal: &str) -> Harness {
    let harness = Harness::new(batch_id);
    harness.ledger.0.lock().cluster_id = journal.split('"').nth(3).unwrap().parse().unwrap();
    harness.write_file(JOURNAL_NAME, journal);
    harness
}

/// Installs `results` of format version 2, and the settlements that they list.
fn create_results_harness(batch_id: Option<&str>, results: &str) -> Harness {
    let harness = Harness::new(batch_id);
    harness.write_file(RESULTS_NAME, results);
    for line in results.lines().filter(|line| line.contains("settled")) {
        let cells: Vec<_> = line.trim_matches('"').split("\",\"").collect();
        let [from, to, amount, .., height, index, id, reference] = cells[..] else {
            panic!("{line}")
        };
        let [from, to] = [from, to].map(|account| account.parse().unwrap());
        let transfer = SettledTransfer {
            return_link: None,
            request_id: id.parse().unwrap(),
            payment: Payment {
                from,
                to,
                amount: amount.parse().unwrap(),
                remittance: String::new(),
            },
            reference: reference.trim_start_matches('\'').parse().ok(),
        };
        let position =
            EntryPosition { height: height.parse().unwrap(), index: index.parse().unwrap() };
        harness.ledger.0.lock().settlements.push((position, transfer));
    }
    harness
}

#[tokio::test(start_paused = true)]
async fn version_2_results_protect_rows_with_references() {
    let text = include_str!("../samples/version-2/references.csv");
    let results = include_str!("../samples/version-2/references.csv.results.csv");
    let harness = create_results_harness(None, results);
    advance(2 * WINDOW).await;
    harness.expect_stop(&text.replace("000555", "555"), &["\"000555\""]).await;
    harness.expect_stop(&text.replace(",10,", ",11,"), &["(settled: 10"]).await;
    harness.write_file(RESULTS_NAME, results.replace("rejected", "not_sent"));
    let corrected = text.replace("900000000,c", "9,d");
    harness.expect_stop(&corrected, &["(not_sent: 900000000"]).await;
    harness.write_file(RESULTS_NAME, results);
    assert_eq!(harness.pay_text(&corrected).await, "earlier earlier settled");
}

#[tokio::test(start_paused = true)]
async fn version_2_results_protect_a_batch() {
    let text = include_str!("../samples/version-2/batch.csv");
    let results = include_str!("../samples/version-2/batch.csv.results.csv");
    create_results_harness(Some("May"), results).expect_stop(text, &[]).await;
    let harness = create_results_harness(Some("may"), results);
    harness.expect_stop(&text.replace("=b", "d"), &[]).await;
    let corrected = text.replace("900000000", "9");
    assert_eq!(harness.pay_text(&corrected).await, "earlier earlier earlier settled");
    harness.write_file(RESULTS_NAME, results.replace("settled", "unknown"));
    assert_eq!(harness.pay_text(text).await, "earlier earlier earlier insufficient_funds");
}

#[tokio::test(start_paused = true)]
async fn a_journal_pays_its_rows_in_one_list_only() {
    let mut harness =
        create_journal_harness(Some("may"), &format!("{SAMPLE_JOURNAL}0123 {{\"torn"));
    harness.expect_stop(&SAMPLE_FILE.replace(",70,", ",71,"), &["70 from 0-1 to 1-2"]).await;
    let extended = format!("{SAMPLE_FILE}0-1,1-1,5,rent");
    for status in ["settled", "earlier"] {
        let expected =
            format!("earlier earlier earlier insufficient_funds {status} {status} {status}");
        assert_eq!(harness.pay_text(&extended).await, expected);
    }
    harness.remove_results();
    harness.list_options = create_list_options(Some("june"));
    harness.rerun_options.new_list = Some(harness.expect_stop(SAMPLE_FILE, &["journal"]).await);
    let expected = "settled settled settled insufficient_funds settled settled";
    assert_eq!(harness.pay_text(SAMPLE_FILE).await, expected);
    harness.rerun_options.new_list = None;
    assert_eq!(harness.pay_text(SAMPLE_FILE).await, expected.replace("settled", "earlier"));
    assert!(harness.get_path("payments.csv.1.journal").exists());
}

#[tokio::test(start_paused = true)]
async fn a_finished_journal_does_not_cover_a_later_file_with_the_same_rows() {
    let text = "from,to,amount\n0-1,1-1,10\n0-1,1-2,20\n";
    let lines = include_str!("../samples/version-1/references.csv.journal").split_inclusive('\n');
    let is_of_rejected_row =
        |&(index, line): &(usize, &str)| index == 3 || line.contains("rejected");
    let journal: String =
        lines.enumerate().filter(|line| !is_of_rejected_row(line)).map(|(_, line)| line).collect();
    assert_eq!(
        create_journal_harness(Some("may"), &journal).pay_text(text).await,
        "earlier earlier"
    );
    let mut harness = create_journal_harness(Some("june"), &journal);
    advance(WINDOW).await;
    harness.rerun_options.new_list = Some(harness.expect_stop(text, &["journal"]).await);
    assert_eq!(harness.pay_text(text).await, "settled settled");
}

#[tokio::test(start_paused = true)]
async fn a_journal_covers_only_the_references_that_its_file_had() {
    let text = include_str!("../samples/version-1/references.csv");
    let journal = include_str!("../samples/version-1/references.csv.journal");
    let harness = create_journal_harness(None, journal);
    harness.expect_stop(text, &["journal"]).await;
    harness
        .write_file(RESULTS_NAME, include_str!("../samples/version-1/references.csv.results.csv"));
    harness.expect_stop(&text.replace("000555", "000556"), &["000556", "10 from 0-1"]).await;
    fs::remove_file(harness.get_path(JOURNAL_NAME)).unwrap();
    assert!(harness.pay_text(text).await.contains("journal is missing"));
    harness.write_file(JOURNAL_NAME, journal);
    assert_eq!(harness.pay_text(text).await, "earlier earlier insufficient_funds");
}

#[tokio::test(start_paused = true)]
async fn a_journal_that_is_locked_foreign_or_damaged_is_an_error() {
    let harness = create_journal_harness(Some("may"), &SAMPLE_JOURNAL.replacen("\"01", "\"02", 1));
    assert!(harness.pay_text(SAMPLE_FILE).await.contains("line 2 is damaged"));
    harness.ledger.0.lock().cluster_id = Digest::default();
    assert!(harness.pay_text(SAMPLE_FILE).await.contains("belongs to cluster"));
    let journal = File::open(harness.get_path(JOURNAL_NAME)).unwrap();
    journal.lock().unwrap();
    assert!(harness.pay_text(SAMPLE_FILE).await.contains("another process"));
}

#[tokio::test(start_paused = true)]
async fn a_run_holds_the_lock_of_its_journal() {
    let harness = create_journal_harness(Some("may"), SAMPLE_JOURNAL);
    harness.write_file("payments.csv", SAMPLE_FILE);
    let run = harness.prepare_run().await.unwrap();
    let journal = File::open(harness.get_path(JOURNAL_NAME)).unwrap();
    assert!(journal.try_lock().is_err());
    drop(run);
    journal.try_lock().unwrap();
}

#[tokio::test(start_paused = true)]
async fn an_unfinished_journal_does_not_cover_a_later_file_with_the_same_rows() {
    let harness = create_journal_harness(Some("june"), SAMPLE_JOURNAL);
    advance(WINDOW).await;
    harness.expect_stop(SAMPLE_FILE, &["journal"]).await;
}

#[tokio::test(start_paused = true)]
async fn version_2_results_date_an_unknown_row_only_beside_its_unmodified_file() {
    let text = include_str!("../samples/version-2/references.csv");
    let create_harness = || {
        let harness = Harness::new(None);
        harness.write_file("payments.csv", text);
        let id = format!("{}:{}", "0".repeat(64), harness.ledger.0.lock().get_time());
        let header = "line,status,code,height,index,wulan_request_id,wulan_reference";
        harness.write_file(
            RESULTS_NAME,
            format!("{header}\n2,unknown,,,,{id},000555\n3,not_sent,,,,,'=b\n"),
        );
        harness
    };
    assert_eq!(create_harness().pay_file().await, "settled settled insufficient_funds");
    let harness = create_harness();
    advance(2 * WINDOW).await;
    // A copy has new modification times.
    harness.write_file(RESULTS_NAME, harness.read_results());
    assert!(harness.pay_text(text).await.contains("--allow-old-file"));
}

#[tokio::test(start_paused = true)]
async fn a_new_list_does_not_repeat_a_payment_that_version_1_results_list_as_unknown() {
    let journal = include_str!("../samples/version-1/references.csv.journal");
    let results = include_str!("../samples/version-1/references.csv.results.csv");
    let mut harness = create_journal_harness(Some("may"), journal);
    harness.write_file(
        RESULTS_NAME,
        results.replace(r#""settled","","5","2""#, r#""unknown","","","""#),
    );
    advance(WINDOW).await;
    for (rows, expected) in
        [("0-1,1-3,9\n0-1,1-2,20\n", "as settled: 3;"), ("0-1,1-3,9\n", "settled")]
    {
        let text = format!("from,to,amount\n{rows}");
        harness.rerun_options.new_list = Some(harness.expect_stop(&text, &["journal"]).await);
        let result = harness.pay_text(&text).await;
        assert!(result.contains(expected), "{result}");
    }
    assert_eq!(harness.compute_paid_total(), 9);
}

#[tokio::test(start_paused = true)]
async fn rows_that_version_2_paid_with_their_quotation_marks_are_not_paid_again() {
    for (batch_id, column) in [(None, "reference"), (Some("may"), "remittance")] {
        let harness = Harness::new(batch_id);
        assert_eq!(harness.pay_text(&create_text(column, r#"5,"""a""""#)).await, "settled");
        harness.remove_results();
        let text = format!("from, to, amount, {column}\n0-1, 1-1, 5, \"a\"\n");
        assert_eq!(harness.pay_text(&text).await, "earlier");
    }
}

#[tokio::test(start_paused = true)]
async fn a_row_that_both_readings_have_is_no_sign_of_version_2() {
    let harness = Harness::new(Some("may"));
    let text = "from,to,amount,remittance\n0-1,1-1,1, \"a\"\n0-1,1-1,1,a\n0-1,1-1,50, \"b\"\n";
    assert_eq!(harness.pay_text(text).await, "settled settled settled");
    assert_eq!(harness.pay_file().await, "earlier earlier earlier");
    harness.remove_results();
    assert_eq!(harness.pay_file().await, "earlier earlier earlier");
}

/// Release 0.2.0 split such a cell, accepted empty cells without a column, and ignored other columns.
#[tokio::test(start_paused = true)]
async fn a_row_that_version_2_split_inside_its_quotation_marks_is_not_paid_again() {
    for (added_row, expected) in
        [("", "a different list settled"), ("0-1,1-1,7, \"c,d,e\",\n", "line 3")]
    {
        let harness = Harness::new(Some("may"));
        assert_eq!(harness.pay_text(&create_text("remittance", r#"5,"""a""#)).await, "settled");
        harness.remove_results();
        let text = format!("from,to,amount,remittance,note\n0-1,1-1,5, \"a,b\",\n{added_row}");
        let output = harness.pay_text(&text).await;
        assert_eq!(harness.compute_paid_total(), 5, "{output}");
        assert!(output.contains(expected), "{output}");
    }
}

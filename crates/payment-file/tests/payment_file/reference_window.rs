//! No row is signed again once the ledger may have forgotten its reference.

use std::time::Duration;

use tokio::time::advance;

use crate::harness::Harness;
use crate::model_ledger::{ModelLedger, WINDOW};
use crate::reruns::{create_batch, create_referenced};

#[tokio::test(start_paused = true)]
async fn one_replica_changes_neither_the_window_nor_a_status() {
    for seed in 0..20 {
        let (mut harness, text) = (Harness::new(None), create_referenced("1,a"));
        harness.ledger = ModelLedger::new(seed);
        harness.ledger.0.lock().has_liar = true;
        harness.pay_and_crash(&text).await;
        advance(2 * WINDOW).await;
        assert!(harness.pay_text(&text).await.contains("--allow-old-file"));
        assert_eq!(harness.compute_paid_total(), 1);
    }
}

#[tokio::test(start_paused = true)]
async fn a_longer_window_covers_only_the_rows_that_were_sent_under_it() {
    let (harness, text) = (Harness::new(None), create_referenced("1,a"));
    harness.pay_and_crash(&text).await;
    harness.ledger.0.lock().set_window(10 * WINDOW);
    advance(WINDOW / 7).await;
    let mut later_harness = Harness::new(None);
    later_harness.ledger = harness.ledger.clone();
    later_harness.pay_and_crash(&create_referenced("9000,b")).await;
    advance(2 * WINDOW).await;
    assert!(harness.pay_text(&text).await.contains("--allow-old-file"));
    assert_eq!(later_harness.pay_file().await, "insufficient_funds");
}

#[tokio::test(start_paused = true)]
async fn no_request_for_an_unknown_row_outlasts_its_window() {
    for (remaining_s, signing_delay_s, expected) in
        [(20, 0, "--allow-old-file"), (60, 90, "unknown")]
    {
        let harness = Harness::new(None);
        harness.pay_and_crash(&create_referenced("9000,a")).await;
        advance(WINDOW - Duration::from_secs(remaining_s)).await;
        harness.ledger.0.lock().max_amount = u64::MAX;
        harness.ledger.0.lock().signing_delay = Duration::from_secs(signing_delay_s);
        let result = harness.pay_text(&create_referenced("9000,a")).await;
        assert!(result.contains(expected), "{result}");
        assert_eq!(harness.compute_paid_total(), 0);
    }
}

#[tokio::test(start_paused = true)]
async fn a_row_that_the_table_lists_as_settled_needs_no_receipt_and_no_request() {
    let (harness, text) = (Harness::new(None), create_referenced("1,007"));
    assert_eq!(harness.pay_text(&text).await, "settled");
    harness.remove_results();
    harness.ledger.0.lock().has_receipts = false;
    harness.prepare_run().await.unwrap().pay_rows(std::future::ready(()), &|_| {}).await;
    harness.expect_stop(&create_referenced("1,7"), &["(settled: 1"]).await;
    assert_eq!(harness.pay_text(&text).await, "earlier");
    assert_eq!(harness.ledger.0.lock().requests.len(), 1);
}

#[tokio::test(start_paused = true)]
async fn a_batch_row_whose_reference_has_settled_is_never_sent_again() {
    let (mut harness, text) = (Harness::new(Some("may")), create_batch("1,a"));
    harness.pay_and_crash(&text).await;
    harness.ledger.0.lock().has_receipts = false;
    harness.rerun_options.allow_old_file = true;
    for _ in 0..2 {
        assert_eq!(harness.pay_text(&text).await, "unknown");
        advance(2 * WINDOW).await;
    }
    harness.ledger.0.lock().has_receipts = true;
    assert_eq!(harness.pay_text(&text).await, "earlier");
    assert_eq!(harness.ledger.0.lock().requests.len(), 1);
}

#[tokio::test(start_paused = true)]
async fn a_conflict_outlasts_the_window_of_the_other_payment() {
    let harness = Harness::new(None);
    assert_eq!(harness.pay_text(&create_referenced("1,a")).await, "settled");
    harness.remove_results();
    for _ in 0..3 {
        assert_eq!(harness.pay_text(&create_referenced("2,a")).await, "reference_conflict");
        advance(2 * WINDOW).await;
    }
    assert_eq!(harness.pay_text(&create_referenced("2,b")).await, "settled");
}

#[tokio::test(start_paused = true)]
async fn a_conflict_outlasts_other_lists_at_its_path() {
    for other_rows in ["3,b", "3,b 4,a"] {
        let mut harness = Harness::new(None);
        assert_eq!(harness.pay_text(&create_referenced("1,a")).await, "settled");
        harness.remove_results();
        assert_eq!(harness.pay_text(&create_referenced("2,a")).await, "reference_conflict");
        for (rows, expected) in
            [(other_rows, "settled"), ("5,c", "settled"), ("2,a", "reference_conflict")]
        {
            harness.write_file("payments.csv", create_referenced(rows));
            harness.rerun_options.new_list = Some(harness.read_list().unwrap().get_id());
            assert_eq!(harness.pay_file().await.split(' ').next(), Some(expected));
            advance(2 * WINDOW).await;
        }
        assert_eq!(harness.compute_paid_total(), 9);
    }
}

#[tokio::test(start_paused = true)]
async fn a_paid_row_is_not_rejected_because_a_later_payment_reuses_its_reference() {
    let (harness, mut other_harness) = (Harness::new(None), Harness::new(None));
    other_harness.ledger = harness.ledger.clone();
    harness.pay_and_crash(&create_referenced("1,a")).await;
    advance(2 * WINDOW).await;
    assert_eq!(other_harness.pay_text(&create_referenced("2,a")).await, "settled");
    assert!(harness.pay_file().await.contains("--allow-old-file"));
}

#[tokio::test(start_paused = true)]
async fn one_replica_neither_revives_nor_hides_a_settlement() {
    for seed in 0..20 {
        let mut harness = Harness::new(Some("may"));
        harness.ledger = ModelLedger::new(seed);
        harness.ledger.0.lock().has_liar = true;
        for _ in 0..2 {
            advance(2 * WINDOW).await;
            assert_eq!(harness.pay_text(&create_batch("1,a")).await, "settled");
            harness.remove_results();
        }
        harness.expect_stop(&create_batch("1,a 2,b"), &["a different list"]).await;
    }
}

#[tokio::test(start_paused = true)]
async fn an_old_copy_is_not_rejected_because_a_later_payment_reuses_its_reference() {
    let (harness, mut other_harness) = (Harness::new(None), Harness::new(None));
    other_harness.ledger = harness.ledger.clone();
    assert_eq!(harness.pay_text(&create_referenced("1,a")).await, "settled");
    harness.remove_results();
    advance(2 * WINDOW).await;
    assert_eq!(other_harness.pay_text(&create_referenced("2,a")).await, "settled");
    assert!(harness.pay_file().await.contains("--allow-old-file"));
}

#[tokio::test(start_paused = true)]
async fn a_payment_outlasts_a_new_list() {
    for (batch_id, is_crashed, last_rows, expected) in [
        (None, false, "1,a 2,b", "earlier earlier"),
        (None, true, "1,a 2,b", "--allow-old-file"),
        (Some("may"), false, "1,a", "earlier"),
        (Some("may"), false, "1,a 2,b", "batch_conflict earlier"),
    ] {
        let mut harness = Harness::new(batch_id);
        let create_text = if batch_id.is_some() { create_batch } else { create_referenced };
        match is_crashed {
            true => harness.pay_and_crash(&create_text("1,a")).await,
            false => assert_eq!(harness.pay_text(&create_text("1,a")).await, "settled"),
        }
        for (rows, expected) in [("2,b", "settled"), (last_rows, expected)] {
            harness.write_file("payments.csv", create_text(rows));
            harness.rerun_options.new_list = Some(harness.read_list().unwrap().get_id());
            let result = harness.pay_file().await;
            assert!(result.contains(expected), "{batch_id:?}, {rows}: {result}");
            advance(2 * WINDOW).await;
        }
        assert_eq!(harness.compute_paid_total(), 3);
    }
}

#[tokio::test(start_paused = true)]
async fn a_conflict_outlasts_the_unknown_result_of_an_interrupted_run() {
    let (mut harness, mut other_harness) = (Harness::new(None), Harness::new(None));
    other_harness.ledger = harness.ledger.clone();
    harness.write_file("payments.csv", create_referenced("1,a"));
    drop(harness.prepare_run().await.unwrap());
    assert_eq!(other_harness.pay_text(&create_referenced("2,a")).await, "settled");
    for has_receipts in [true, false, true, true] {
        harness.ledger.0.lock().has_receipts = has_receipts;
        assert_eq!(harness.pay_file().await, "reference_conflict");
        harness.rerun_options.allow_old_file = true;
        advance(WINDOW * 2 / 3).await;
    }
}

/// The model ledger asserts the limit.
#[tokio::test(start_paused = true)]
async fn a_rerun_holds_at_most_64_mib_of_receipts() {
    let rows = Vec::from_iter((0..1_500).map(|index| format!("1,r{index}")));
    let (harness, text) = (Harness::new(None), create_referenced(&rows.join(" ")));
    harness.pay_text(&text).await;
    harness.remove_results();
    harness.pay_text(&text).await;
    assert_eq!(harness.compute_paid_total(), 1_500);
}

#[tokio::test(start_paused = true)]
async fn a_file_with_a_future_modification_time_pays_once_without_its_results() {
    for lead in [WINDOW / 14, 2 * WINDOW] {
        let harness = Harness::new(None);
        harness.write_file("payments.csv", "from,to,amount,reference\n0-1,1-1,7,A\n");
        let modified_at = harness.ledger.0.lock().get_system_time() + lead;
        let file = std::fs::File::open(harness.get_path("payments.csv")).unwrap();
        file.set_modified(modified_at).unwrap();
        for step in 0..64 {
            let output = harness.pay_file().await;
            if step == 0 {
                assert_eq!(output.contains("ahead of this machine's clock"), lead > WINDOW);
            }
            if ["settled", "earlier"].contains(&output.as_str()) {
                harness.remove_results();
            }
            advance(WINDOW / 16).await;
        }
        assert_eq!(harness.compute_paid_total(), 7, "{lead:?}");
    }
}

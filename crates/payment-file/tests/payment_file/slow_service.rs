//! A slow signer or a rate limit costs only time.

use std::time::Duration;

use tokio::time::{Instant, sleep};
use wulan_payment_file::{RowCounts, RowStatus};

use crate::harness::{Harness, add_titles};

fn format_list(row_count: usize) -> String {
    add_titles("may", &format!("from,to,amount\n{}", "0-1,1-1,1\n".repeat(row_count)))
}

#[tokio::test(start_paused = true)]
async fn nothing_is_sent_after_an_interrupt_however_slow_the_signer_is() {
    let harness = Harness::new();
    harness.ledger.0.lock().signing_delay = Duration::from_secs(1);
    // The third signature is that of the declaration, so the interrupt falls into the first row's.
    let (started_at, interrupt) = (Instant::now(), sleep(Duration::from_millis(3_700)));
    let report = harness.run_text(&format_list(100), interrupt).await.unwrap();
    assert!(started_at.elapsed() < Duration::from_millis(5_200));
    assert_eq!(harness.ledger.0.lock().entries.len(), 3);
    assert_eq!(RowCounts::from_results(&report.results).not_sent, 100);
    assert_eq!(harness.ledger.compute_paid_total(), 0);
}

#[tokio::test(start_paused = true)]
async fn a_run_waits_out_a_rate_limit() {
    for (requests_per_s, row_count) in [(50, 5_000), (2, 700)] {
        let harness = Harness::new();
        harness.ledger.0.lock().admission_interval = Duration::from_secs(1) / requests_per_s;
        harness.pay_text(&format_list(row_count)).await;
        assert_eq!(harness.ledger.compute_paid_total(), row_count as u64);
    }
}

#[tokio::test(start_paused = true)]
async fn a_slow_payee_delays_no_row_to_another_bank() {
    let harness = Harness::new();
    harness.ledger.0.lock().answer_delays = [Duration::from_secs(4)].repeat(1_500).into();
    let table = format!("from,to,amount\n0-1,2-1,1\n{}0-1,2-2,1\n", "0-1,1-1,1\n".repeat(1_500));
    let (text, started_at) = (add_titles("may", &table), Instant::now());
    let report = harness.run_text(&text, sleep(Duration::from_secs(1))).await.unwrap();
    assert_eq!(report.results[1_501].status, RowStatus::Settled);
    harness.pay_text(&text).await;
    assert_eq!(harness.ledger.compute_paid_total(), 1_502);
    assert!(started_at.elapsed() < Duration::from_secs(20));
}

#[tokio::test(start_paused = true)]
async fn one_prompt_answer_does_not_slow_the_rows_of_a_slow_payee() {
    let harness = Harness::new();
    let delays = [vec![Duration::ZERO], [Duration::from_secs(4)].repeat(1_500)].concat();
    harness.ledger.0.lock().answer_delays = delays.into();
    harness.run_text(&format_list(1_501), sleep(Duration::from_secs(60))).await.unwrap();
    assert_eq!(harness.ledger.compute_paid_total(), 1_501);
}

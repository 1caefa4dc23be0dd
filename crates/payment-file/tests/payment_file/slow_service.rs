//! A slow signer or a rate limit costs only time.

use std::time::Duration;

use tokio::time::{Instant, sleep};
use wulan_payment_file::RowCounts;

use crate::harness::{Harness, add_titles};

fn format_list(row_count: usize) -> String {
    add_titles("may", &format!("from,to,amount\n{}", "0-1,1-1,1\n".repeat(row_count)))
}

#[tokio::test(start_paused = true)]
async fn nothing_is_sent_after_an_interrupt_however_slow_the_signer_is() {
    let harness = Harness::new();
    harness.ledger.0.lock().signing_delay = Duration::from_secs(1);
    // The first signature is that of the declaration.
    let (started_at, interrupt) = (Instant::now(), sleep(Duration::from_millis(1_500)));
    let report = harness.run_text(&format_list(100), interrupt).await.unwrap();
    assert!(started_at.elapsed() < Duration::from_secs(3));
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

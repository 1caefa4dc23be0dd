//! A slow signer or a rate limit costs only time.

use std::time::Duration;

use tokio::time::{Instant, sleep};
use wulan_payment_file::RowCounts;

use crate::harness::Harness;
use crate::reruns::create_batch;

fn create_harness(row_count: usize) -> Harness {
    let harness = Harness::new(Some("may"));
    harness.write_file("payments.csv", create_batch(&vec!["1,"; row_count].join(" ")));
    harness
}

#[tokio::test(start_paused = true)]
async fn nothing_is_sent_after_an_interrupt_however_slow_the_signer_is() {
    let harness = create_harness(100);
    harness.ledger.0.lock().signing_delay = Duration::from_secs(1);
    let (run, started_at) = (harness.prepare_run().await.unwrap(), Instant::now());
    let report = run.pay_rows(sleep(Duration::from_millis(500)), &|_| {}).await;
    assert!(started_at.elapsed() < Duration::from_secs(2));
    assert_eq!(RowCounts::from_results(&report.results).not_sent, 100);
    assert_eq!(harness.compute_paid_total(), 0);
}

#[tokio::test(start_paused = true)]
async fn a_run_waits_out_a_rate_limit() {
    for (requests_per_s, row_count) in [(50, 5_000), (2, 700)] {
        let harness = create_harness(row_count);
        harness.ledger.0.lock().admission_interval = Duration::from_secs(1) / requests_per_s;
        harness.pay_file().await;
        assert_eq!(harness.compute_paid_total(), row_count as u64);
    }
}

//! An operator's endpoints and commands against a testnet.

use std::fs;
use std::path::Path;

use rustix::process::Signal;

use crate::harness::{Testnet, expect_error, run_wulan, wait_until};

#[test]
fn readiness_follows_the_cluster_and_liveness_does_not() {
    let directory = tempfile::tempdir().unwrap();
    let testnet = Testnet::start_cluster(directory.path());
    let get_margin = || run_wulan(directory.path(), "status", 0)["fault_margin"].as_i64().unwrap();
    wait_until("the margin is 1", || get_margin() == 1);
    [2, 3].into_iter().for_each(|bank| testnet.send_signal(bank, Signal::STOP));
    wait_until("readiness fails", || {
        let (code, reason) = testnet.fetch_page("/ready");
        code == 503 && reason.contains("(stalled)")
    });
    wait_until("the margin is -1", || get_margin() == -1);
    assert_eq!(testnet.fetch_page("/live").0, 200);
    let metrics = testnet.fetch_page("/metrics").1;
    for expected in [
        "ready 0",
        r#"problem{problem="stalled"} 1"#,
        r#"member_health{member="3",health="silent"} 1"#,
    ] {
        assert!(metrics.contains(&format!("\nwulan_{expected}")), "no {expected} in\n{metrics}");
    }
    let summary = testnet.fetch_page("/ready").1;
    // The warning depends on the disk of the machine that runs the tests.
    let summary = summary.split("; disk space is low").next().unwrap().trim_end();
    assert!(summary.ends_with("; silent: bank-2, bank-3"), "{summary}");
    expect_error(directory.path(), "status --wait 0.1", "not ready (stalled)");
    [2, 3].into_iter().for_each(|bank| testnet.send_signal(bank, Signal::CONT));
    wait_until("readiness returns", || testnet.fetch_page("/ready").0 == 200);
}

#[test]
fn the_alert_rules_name_existing_metrics() {
    let directory = tempfile::tempdir().unwrap();
    let testnet = Testnet::start_with_options(directory.path(), "--archives");
    wait_until("replica 0 has polled its archive", || {
        testnet.fetch_page("/metrics").1.contains("wulan_archive_")
    });
    // The other replicas' refusals can end the command before replica 0 has sent its own.
    wait_until("replica 0 counts a refusal", || {
        run_wulan(directory.path(), "statement 1-1 --replica 0", 4);
        testnet.fetch_page("/metrics").1.contains("wulan_refusals_total{")
    });
    let (_, metrics) = testnet.fetch_page("/metrics");
    let words = include_str!("../../../../deploy/alerts.yml")
        .split(|character: char| !character.is_ascii_lowercase() && character != '_');
    let names: Vec<_> = words.filter(|word| word.starts_with("wulan_")).collect();
    assert!(names.len() >= 10);
    assert!(metrics.contains(r#"wulan_receipt_latency_seconds_bucket{le="1.0"}"#), "{metrics}");
    // A ready replica has no sample of `wulan_problem`.
    for name in names.into_iter().filter(|&name| name != "wulan_problem") {
        assert!(metrics.lines().any(|line| line.split([' ', '{']).next() == Some(name)), "{name}");
    }
}

/// Zeroes the second quarter of the oldest log segment.
fn damage_first_segment(log_directory: &Path) {
    let find_first_entry = |directory: &Path| {
        fs::read_dir(directory).unwrap().map(|entry| entry.unwrap().path()).min().unwrap()
    };
    let segment_path = find_first_entry(&find_first_entry(log_directory));
    let mut bytes = fs::read(&segment_path).unwrap();
    let quarter = bytes.len() / 4;
    bytes[quarter..2 * quarter].fill(0);
    fs::write(segment_path, bytes).unwrap();
}

#[test]
fn audit_and_explain_read_every_decision() {
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path();
    let testnet = Testnet::start_cluster(path);
    wait_until("epoch 4 is decided", || run_wulan(path, "status", 0)["epoch"].as_u64() >= Some(4));
    testnet.stop_cluster();
    assert!(run_wulan(path, "audit", 0)["decision_count"].as_u64() >= Some(3));
    for epoch in 1..=3 {
        let record = run_wulan(path, &format!("explain {epoch}"), 0);
        assert_eq!(record["decision"]["configuration"]["epoch"], epoch);
    }
    expect_error(path, "explain 0", "the genesis fixes");
    expect_error(path, "explain 1000000", "not yet made");
    damage_first_segment(&path.join("bank-0/data/log"));
    assert_eq!(run_wulan(path, "audit", 6)["status"], "invalid");
}

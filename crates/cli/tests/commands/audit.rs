//! An audit that resumes, and one that follows a running replica.

use std::io::{BufRead, BufReader};
use std::path::Path;

use serde_json::Value;

use crate::harness::{ProcessGroup, Testnet, create_command, expect_error, run_wulan, wait_until};
use crate::history::create_testnet;

/// Returns the verdict once the audit has replayed more than `decision_count` decisions.
fn audit_next_decision(path: &Path, decision_count: u64) -> Value {
    let mut verdict = Value::Null;
    wait_until("the audit replays another decision", || {
        run_wulan(path, "balance 0-2", 0);
        let output = create_command(path, "audit --state audit.json").output().unwrap();
        verdict = serde_json::from_slice(&output.stdout).unwrap();
        assert!(matches!(output.status.code(), Some(0 | 5)), "{verdict}");
        verdict["decision_count"].as_u64() > Some(decision_count)
    });
    verdict
}

#[test]
fn a_resumed_audit_skips_verified_blocks_and_has_the_totals_of_a_whole_one() {
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path();
    create_testnet(path);
    let testnet = Testnet::start_cluster(path);
    let mut decision_count = 0;
    let find_segment = || {
        let segments = wulan_storage::HistoryDirectory::open_segments(&path.join("bank-0/data"));
        segments.unwrap().list_segments().first().copied()
    };
    while decision_count < 2 || find_segment().is_none() {
        decision_count =
            audit_next_decision(path, decision_count)["decision_count"].as_u64().unwrap();
    }

    let (output, writer) = std::io::pipe().unwrap();
    let follower =
        ProcessGroup::spawn_command(create_command(path, "audit --follow").stdout(writer));
    let mut heights = BufReader::new(output)
        .lines()
        .map(|line| serde_json::from_str::<Value>(&line.unwrap()).unwrap()["last_height"].as_u64());
    heights.next().unwrap();
    let receipt = &run_wulan(path, "balance 0-2", 0)["receipt"];
    assert!(heights.any(|height| height >= receipt["certificate"]["header"]["height"].as_u64()));
    drop(follower);
    testnet.stop_cluster();
    assert_eq!(run_wulan(path, "audit --state audit.json", 0), run_wulan(path, "audit", 0));

    let file = find_segment().unwrap().get_path(wulan_storage::history::SegmentFile::Blocks);
    std::fs::write(path.join("bank-0/data/segments").join(file), "damaged").unwrap();
    run_wulan(path, "audit --state audit.json", 0);
    run_wulan(path, "audit --state new.json --follow", 6);
    expect_error(path, "audit --state audit.json --home bank-1", "--state is that of");
    expect_error(path, "audit --state genesis.json", "is not an audit's state");
}

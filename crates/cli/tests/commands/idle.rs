//! Commands on a cluster that has stopped making blocks for lack of load.

use std::fs;
use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::time::{Duration, Instant};

use rustix::process::Signal;
use serde_json::Value;

use crate::harness::{Testnet, create_command, run_wulan, wait_until};
use crate::history::edit_config;
use crate::recovery::start_last_replica;

fn shorten_idle_timeouts(directory: &Path) {
    for bank in 0..4 {
        edit_config(directory, bank, |config| {
            config.insert("replica".into(), toml::toml! { idle_timeout_us = 200_000 }.into());
        });
    }
}

#[test]
fn idle_cluster_proves_an_expiry_that_its_ledger_time_has_not_reached() {
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path();
    Testnet::start_cluster(path).stop_cluster();
    shorten_idle_timeouts(path);
    let _testnet = Testnet::start_cluster(path);
    let settled = run_wulan(path, "transfer --from 0-1 --to 1-1 --amount 7", 0);
    let (terminal, _) = settled["request_id"].as_str().unwrap().split_once(':').unwrap();
    let is_proven = |expires_at: u64| {
        let lookup = format!("lookup {terminal}:{}", expires_at - 30_000_000);
        let output = create_command(path, &lookup).output().unwrap();
        let result: Value = serde_json::from_slice(&output.stdout).unwrap();
        match (output.status.code(), result["status"].as_str()) {
            (Some(3), Some("never_executed")) => true,
            (Some(5), Some("unknown")) => false,
            _ => panic!("{output:?}"),
        }
    };
    // An attempt that shows nothing is repeated with a new expiry.
    wait_until("a lookup has made an idle replica prove an expiry", || {
        let status = run_wulan(path, "status", 0);
        let ledger_time = status["ledger_time"].as_u64().unwrap();
        let expires_at = ledger_time + 1_000_000;
        // A status from before the first transfer has no ledger time.
        if ledger_time == 0
            || status["is_idle"] != true
            || status["time"].as_u64().unwrap() <= expires_at + 1_000_000
        {
            return false;
        }
        let started_at = Instant::now();
        if !is_proven(expires_at) {
            // Only a replica that has become active may answer before its hold of 2 s has ended.
            if started_at.elapsed() < Duration::from_secs(2) {
                return false;
            }
            wait_until("a slow disk has stored the block", || is_proven(expires_at));
        }
        // The idle heartbeat after 30 s would prove the expiry without any lookup.
        run_wulan(path, "status", 0)["time"].as_u64().unwrap() < ledger_time + 20_000_000
    });
}

#[test]
fn idle_replica_writes_its_damaged_snapshot_again() {
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path();
    let get_status = || run_wulan(path, "status --home bank-3", 0);
    let get_height = || get_status()["snapshot_height"].as_u64().unwrap();
    let testnet = Testnet::start_cluster(path);
    for _ in 0..2 {
        let previous_height = get_height();
        wait_until("bank 3 has a new snapshot", || {
            run_wulan(path, "balance 0-1", 0);
            get_height() > previous_height
        });
    }
    testnet.stop_cluster();
    shorten_idle_timeouts(path);
    let testnet = Testnet::start_cluster(path);
    wait_until("bank 3 is idle", || get_status()["is_idle"] == true);
    let height = get_height();
    testnet.send_signal(3, Signal::KILL);
    wait_until("bank 3 has ended", || !testnet.is_replica_running(3));

    let chunk = path.join(format!("bank-3/data/snapshots/{height:012}/000000.chunk"));
    let metadata = fs::metadata(&chunk).unwrap();
    assert_eq!(metadata.nlink(), 1, "the previous snapshot must stay intact");
    fs::write(&chunk, vec![0xff; metadata.len() as usize]).unwrap();
    run_wulan(path, "audit --home bank-3", 6);
    let _replica = start_last_replica(path);
    wait_until("bank 3 has the snapshot again", || get_height() >= height);
    // On a loaded machine it may have skipped blocks, which it fetches in the background.
    wait_until("bank 3 has every block", || get_status()["member_health"][3] == "healthy");
    run_wulan(path, "audit --home bank-3", 0);
}

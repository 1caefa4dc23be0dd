//! The runbook's entries for a failing, a lost, a full and a damaged disk.

use std::fs;
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::process::{Command, Stdio};

use rustix::process::Signal;
use serde_json::Value;

use crate::harness::{BINARY, ProcessGroup, Testnet, create_command, run_wulan, wait_until};

/// Kills bank 3's replica, and waits until the testnet has collected the process.
fn kill_last_replica(testnet: &Testnet) {
    testnet.send_signal(3, Signal::KILL);
    wait_until("bank 3 has ended", || !testnet.is_replica_running(3));
}

/// With SIGXFSZ ignored, a write past the limit on file size fails instead of killing the process.
pub fn start_last_replica(directory: &Path) -> ProcessGroup {
    let mut command = Command::new("bash");
    command.args(["-c", r#"trap '' XFSZ; exec "$0" start --home bank-3"#, BINARY]);
    let process =
        ProcessGroup::spawn_command(command.current_dir(directory).stderr(Stdio::piped()));
    run_wulan(directory, "status --home bank-3 --wait 60", 0);
    process
}

#[test]
#[cfg(target_os = "linux")]
fn a_failed_write_stops_the_replica() {
    use rustix::process::{Pid, Resource, Rlimit, prlimit};

    let directory = tempfile::tempdir().unwrap();
    let testnet = Testnet::start_cluster(directory.path());
    kill_last_replica(&testnet);
    let mut replica = start_last_replica(directory.path());
    let limit = Rlimit { current: Some(0), maximum: Some(0) };
    prlimit(Some(Pid::from_child(&replica.0)), Resource::Fsize, limit).unwrap();
    assert_eq!(replica.wait_for_exit(), Some(1));
    let log = std::io::read_to_string(replica.0.stderr.take().unwrap()).unwrap();
    assert!(log.contains("stopping: ") && log.contains("File too large"), "{log}");
    run_wulan(
        directory.path(),
        "transfer --from 3-1 --to 0-1 --amount 1 --key bank-3/terminal.key",
        0,
    );
}

#[test]
fn an_undecodable_consensus_record_stops_each_start_with_an_error_that_names_it() {
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path();
    Testnet::start_cluster(path).stop_cluster();
    let home = wulan_node::Home::open(&path.join("bank-3")).unwrap();
    let (cluster_id, config) = (home.genesis.compute_cluster_id(), home.config.storage);
    let disk = wulan_storage::Recovery::open_directory(&home.data_directory, cluster_id, 3, config);
    let (sender, synced_counts) = std::sync::mpsc::channel();
    let log = disk.unwrap().start_log(Box::new(move |count| drop(sender.send(count)))).unwrap();
    // The replay ignores the records of all but the running epochs.
    let create_record = |epoch| wulan_types::Record::Consensus { epoch, payload: vec![0xff] };
    log.append((0..10_000).map(create_record).collect());
    while synced_counts.recv().unwrap().unwrap() < 10_000 {}
    log.shut_down();

    for _ in 0..2 {
        let mut command = create_command(path, "start --home bank-3");
        let mut replica = ProcessGroup::spawn_command(command.stderr(Stdio::piped()));
        assert_eq!(replica.wait_for_exit(), Some(1));
        let log = std::io::read_to_string(replica.0.stderr.take().unwrap()).unwrap();
        assert!(log.contains("cannot decode consensus record "), "{log}");
        assert!(!log.contains("panicked") && !log.contains("rejoin"), "{log}");
    }
}

#[test]
fn a_replica_with_a_lost_disk_votes_again_after_init() {
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path();
    let testnet = Testnet::start_cluster(path);
    run_wulan(path, "transfer --from 3-1 --to 0-1 --amount 5 --key bank-3/terminal.key", 0);
    kill_last_replica(&testnet);
    fs::remove_dir_all(path.join("bank-3/data")).unwrap();
    run_wulan(path, "init --home bank-3", 0);
    let _replica = start_last_replica(path);

    // Without bank 2, a quorum needs the votes of bank 3.
    testnet.send_signal(2, Signal::KILL);
    assert_eq!(run_wulan(path, "balance 3-1 --key bank-3/terminal.key", 0)["balance"], 99_999_995);
}

fn get_status(directory: &Path, bank: usize) -> Value {
    run_wulan(directory, &format!("status --home bank-{bank}"), 0)
}

/// Makes the disk of `bank` count as full, or not, from its next start.
fn set_disk_full(directory: &Path, bank: usize, is_full: bool) {
    let path = directory.join(format!("bank-{bank}/config.toml"));
    let mut config: toml::Table = fs::read_to_string(&path).unwrap().parse().unwrap();
    let reserve_bytes = if is_full { i64::MAX } else { 0 };
    config["storage"].as_table_mut().unwrap().insert("reserve_bytes".into(), reserve_bytes.into());
    fs::write(path, config.to_string()).unwrap();
}

#[test]
fn a_full_disk_refuses_work_and_loses_nothing() {
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path();
    let testnet = Testnet::start_cluster(path);
    run_wulan(path, "transfer --from 0-1 --to 1-1 --amount 5", 0);
    testnet.stop_cluster();

    // The terminal of the one bank with a full disk is served by another replica.
    set_disk_full(path, 0, true);
    let testnet = Testnet::start_cluster(path);
    wait_until("bank 0 reports its disk", || get_status(path, 0)["is_disk_full"] == true);
    assert_eq!(testnet.fetch_page("/ready").0, 503);
    run_wulan(path, "transfer --from 0-1 --to 1-1 --amount 7 --replica 0", 0);
    testnet.stop_cluster();

    (1..4).for_each(|bank| set_disk_full(path, bank, true));
    let testnet = Testnet::start_cluster(path);
    for bank in 0..4 {
        wait_until("each bank reports its disk", || get_status(path, bank)["is_disk_full"] == true);
    }
    assert_eq!(run_wulan(path, "transfer --from 0-1 --to 1-1 --amount 100", 4)["code"], "busy");
    testnet.stop_cluster();

    (0..4).for_each(|bank| set_disk_full(path, bank, false));
    let _testnet = Testnet::start_cluster(path);
    assert_eq!(run_wulan(path, "balance 0-1", 0)["balance"], 100_000_000 - 5 - 7);
}

/// Pays `amount`, and returns the result and its height once bank 3 has stored later blocks.
fn pay_and_store(directory: &Path, amount: u64) -> (Value, u64) {
    let payment =
        run_wulan(directory, &format!("transfer --from 0-1 --to 1-1 --amount {amount}"), 0);
    let height = payment["receipt"]["certificate"]["header"]["height"].as_u64().unwrap();
    wait_until("bank 3 is past the payment", || {
        get_status(directory, 3)["certified_height"].as_u64() > Some(height + 3)
    });
    (payment, height)
}

/// Overwrites each copy of `amount` in bank 3's log, which damages its batch and its block.
fn damage_payment(directory: &Path, amount: u64) {
    let list_entries = |path| fs::read_dir(path).unwrap().map(|entry| entry.unwrap().path());
    let mut copy_count = 0;
    for path in list_entries(directory.join("bank-3/data/log")).flat_map(list_entries) {
        let file = fs::File::options().read(true).write(true).open(path).unwrap();
        let mut bytes = vec![0; file.metadata().unwrap().len().min(8 << 20) as usize];
        file.read_exact_at(&mut bytes, 0).unwrap();
        for (offset, _) in (0..).zip(bytes.windows(8)).filter(|(_, w)| *w == amount.to_le_bytes()) {
            file.write_all_at(&[0xff; 8], offset).unwrap();
            copy_count += 1;
        }
    }
    assert!(copy_count >= 2, "found {copy_count} copies of amount {amount}");
}

/// Returns whether bank 3's disk holds an unbroken, verified history with `entry_count` entries.
fn has_complete_history(directory: &Path, entry_count: u64) -> bool {
    let mut command = Command::new(BINARY);
    let output =
        command.args(["audit", "--home", "bank-3", "--json"]).current_dir(directory).output();
    serde_json::from_slice::<Value>(&output.unwrap().stdout).is_ok_and(|audit| {
        audit["entry_count"] == entry_count && audit["first_missing_height"].is_null()
    })
}

#[test]
fn damage_after_the_snapshot_is_repaired_at_the_next_start() {
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path();
    let testnet = Testnet::start_cluster(path);
    pay_and_store(path, 71_234_567);
    kill_last_replica(&testnet);
    damage_payment(path, 71_234_567);
    assert!(!has_complete_history(path, 1));
    let _replica = start_last_replica(path);
    wait_until("bank 3 has the payment again", || has_complete_history(path, 1));

    testnet.send_signal(2, Signal::KILL);
    assert_eq!(run_wulan(path, "balance 0-1", 0)["balance"], 100_000_000 - 71_234_567);
}

#[test]
fn damage_below_the_snapshot_is_repaired_after_a_read() {
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path();
    let testnet = Testnet::start_cluster(path);
    let (payment, height) = pay_and_store(path, 71_234_567);
    wait_until("a snapshot covers the payment", || {
        get_status(path, 3)["snapshot_height"].as_u64() > Some(height)
    });
    kill_last_replica(&testnet);
    let _replica = start_last_replica(path);
    damage_payment(path, 71_234_567);
    assert!(!has_complete_history(path, 1));

    let lookup = format!("lookup {} --replica 3", payment["request_id"].as_str().unwrap());
    assert_eq!(run_wulan(path, &lookup, 0)["receipt"]["proof"], payment["receipt"]["proof"]);
    wait_until("bank 3 has the payment again", || has_complete_history(path, 1));
}

//! The runbook's entries for a failing and for a lost disk.

use std::fs;
use std::path::Path;
use std::process::{Command, Stdio};

use rustix::process::Signal;

use crate::harness::{BINARY, ProcessGroup, Testnet, run_wulan, wait_until};

/// Kills bank 3's replica, and waits until the testnet has collected the process.
fn kill_last_replica(testnet: &Testnet) {
    testnet.send_signal(3, Signal::KILL);
    wait_until("bank 3 has ended", || !testnet.is_replica_running(3));
}

/// With SIGXFSZ ignored, a write past the limit on file size fails instead of killing the process.
fn start_last_replica(directory: &Path) -> ProcessGroup {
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

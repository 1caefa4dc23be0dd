//! Known issues: the omitted options of `journal/unsafe-defaults.md`.

use std::path::Path;

use crate::harness::{Testnet, create_command, run_wulan};

fn is_refused(path: &Path, arguments: &str) -> bool {
    !create_command(path, arguments).output().unwrap().status.success()
}

#[test]
#[should_panic(expected = "D1: the transfer needs no reference")]
fn a_transfer_without_a_reference_needs_an_explicit_choice() {
    let directory = tempfile::tempdir().unwrap();
    let _testnet = Testnet::start_cluster(directory.path());
    let arguments = "transfer --from 0-1 --to 1-1 --amount 1";
    assert!(is_refused(directory.path(), arguments), "D1: the transfer needs no reference");
}

/// No replica starts, so the addresses are never used.
#[test]
#[should_panic(expected = "D22: the home has admin.key")]
fn the_home_of_a_reachable_replica_has_no_other_secret() {
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path();
    for (name, host) in ["a", "b", "c", "d"].into_iter().zip(1..) {
        let addresses =
            format!("--peer-address 192.0.2.{host}:1 --client-address 192.0.2.{host}:2");
        run_wulan(path, &format!("keygen --home {name} --name {name} {addresses}"), 0);
    }
    run_wulan(
        path,
        "genesis --name test a/member.json b/member.json c/member.json d/member.json",
        0,
    );
    let is_safe = is_refused(path, "init --home a") || !path.join("a/admin.key").exists();
    assert!(is_safe, "D22: the home has admin.key");
}

#[test]
#[should_panic(expected = "D23: the replacement needs no choice")]
fn a_replacement_of_keys_states_whether_the_previous_ones_stay_valid() {
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path();
    let _testnet = Testnet::start_cluster(path);
    run_wulan(path, "keygen --reading-key bank-0/reading.key", 0);
    let arguments = "admin publish-keys --key bank-0/admin.key";
    assert!(is_refused(path, arguments), "D23: the replacement needs no choice");
}

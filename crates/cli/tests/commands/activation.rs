//! The submission of a proposal that activates a rules version.

use serde_json::Value;

use crate::harness::{Testnet, run_wulan, submit_proposal};
use crate::history::create_edited_testnet;

#[test]
fn an_activation_is_not_ordered_in_the_epoch_in_which_its_command_starts() {
    check_activation(3_000_000);
}

#[test]
fn an_activation_does_not_expire_in_an_epoch_that_exceeds_its_validity() {
    check_activation(40_000_000);
}

/// The ledger still has the members' versions from before the current epoch.
fn check_activation(epoch_duration_us: u64) {
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path();
    create_edited_testnet(path, |parameters| {
        parameters["rules_version"] = 5.into();
        parameters["epoch_duration_us"] = epoch_duration_us.into();
    });
    let _testnet = Testnet::start_cluster(path);
    let get_epoch = |result: Value| result["receipt"]["certificate"]["header"]["epoch"].as_u64();
    let first_epoch = get_epoch(run_wulan(path, "balance 0-1", 0));
    assert!(get_epoch(submit_proposal(path, "rules --version 5", 0..3, 0)) > first_epoch);
}

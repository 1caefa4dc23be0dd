//! Receipts, statements and positions whose signer has replaced its keys.

use std::fs;
use std::io::{BufRead, BufReader, Write};
use std::path::Path;
use std::process::{Command, Stdio};

use rustix::process::{Pid, Signal, kill_process};
use serde_json::Value;
use wulan_storage::HistoryDirectory;
use wulan_storage::history::HistoryReader;
use wulan_types::*;

use crate::harness::{
    ProcessGroup, Testnet, create_command, expect_error, run_wulan, submit_proposal, wait_until,
};

/// Returns the signatures of members 2 and 3, with the keys of the genesis.
fn sign_value(path: &Path, value: &impl Signable) -> SignatureSet {
    let genesis = Genesis::parse_json(&fs::read_to_string(path.join("genesis.json")).unwrap());
    let digest = value.compute_digest(&genesis.unwrap().compute_cluster_id());
    let sign_digest = |member| {
        let text = fs::read_to_string(path.join(format!("bank-{member}/replica.key"))).unwrap();
        let keys: Value = serde_json::from_str(&text).unwrap();
        let seed = hex::FromHex::from_hex(keys["signing_seed"].as_str().unwrap()).unwrap();
        (member, Ed25519.create_signer(&seed).sign_digest(&digest))
    };
    [2, 3].map(sign_digest).into()
}

fn sign_receipt(path: &Path, name: &str, mut receipt: Receipt) {
    receipt.certificate.signatures = sign_value(path, &receipt.certificate.header);
    fs::write(path.join(name), serde_json::to_vec(&receipt).unwrap()).unwrap();
}

fn sign_statement(path: &Path, name: &str, mut statement: Statement) {
    statement.certificate.signatures = sign_value(path, &statement.certificate.summary);
    fs::write(path.join(name), serde_json::to_vec(&statement).unwrap()).unwrap();
}

/// Returns the exit code, and whether the result has `has_retired_signers`.
fn verify_offline(path: &Path, arguments: &str) -> (Option<i32>, bool) {
    let mut command = create_command(path, arguments);
    let output = command.env_remove("WULAN_KEY").env_remove("WULAN_HOME").output().unwrap();
    let result: Value = serde_json::from_slice(&output.stdout).unwrap();
    (output.status.code(), result["has_retired_signers"] == true)
}

#[test]
fn a_receipt_that_a_retired_key_could_have_forged_needs_a_confirmation() {
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path();
    let _testnet = Testnet::start_cluster(path);
    let result = run_wulan(path, "transfer --from 0-1 --to 1-1 --amount 5", 0);
    let mut receipt: Receipt = serde_json::from_value(result["receipt"].clone()).unwrap();
    sign_receipt(path, "real.json", receipt.clone());
    receipt.certificate.header.ledger_time -= 1;
    sign_receipt(path, "forged.json", receipt);
    assert_eq!(verify_offline(path, "verify-receipt real.json"), (Some(0), false));

    submit_proposal(path, "replace-keys --bank 3 --new-replica-key new.key", 0..3, 0);
    run_wulan(path, "members", 0);
    run_wulan(path, "transfer --from 0-1 --to 1-1 --amount 6", 0);
    for name in ["real.json", "forged.json"] {
        assert_eq!(
            verify_offline(path, &format!("verify-receipt {name}")),
            (Some(5), true),
            "{name}"
        );
    }
    run_wulan(path, "verify-receipt forged.json", 6);
    run_wulan(path, "verify-receipt real.json --save-block-proof proof.json", 0);
    assert_eq!(
        verify_offline(path, "verify-receipt real.json --block-proof proof.json"),
        (Some(0), false)
    );
    assert_eq!(
        verify_offline(path, "verify-receipt forged.json --block-proof proof.json"),
        (Some(5), true)
    );

    let command = "return --key bank-1/terminal.key --reason AC04 --reference R --original-receipt";
    for option in ["", "--allow-retired-keys"] {
        expect_error(path, &format!("{command} forged.json {option}"), "has no such credit");
    }
    run_wulan(path, &format!("{command} real.json"), 0);
}

#[test]
fn a_statement_that_a_retired_key_could_have_forged_needs_a_confirmation() {
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path();
    let _testnet = Testnet::start_cluster(path);
    run_wulan(path, "transfer --from 0-1 --to 1-1 --amount 5", 0);
    submit_proposal(path, "currency EUR:2", 0..3, 0);
    submit_proposal(path, "close-day --day 1", 0..3, 0);
    run_wulan(path, "statement 0-1 --day 1 --output exported.json", 0);
    let text = fs::read_to_string(path.join("exported.json")).unwrap();
    let mut statement: Statement = serde_json::from_str(&text).unwrap();
    sign_statement(path, "real.json", statement.clone());
    statement.certificate.summary.opening_balance += 1;
    statement.certificate.summary.closing_balance += 1;
    sign_statement(path, "forged.json", statement.clone());
    // The cached proof of the currency gets the signer that is about to be retired.
    let mut currency = statement.currency.unwrap();
    currency.signatures = sign_value(path, &currency.value);
    let currency_path = path.join("genesis.currency.json");
    assert!(currency_path.exists());
    fs::write(&currency_path, serde_json::to_vec(&currency).unwrap()).unwrap();
    assert_eq!(verify_offline(path, "verify-statement forged.json"), (Some(0), false));

    submit_proposal(path, "replace-keys --bank 3 --new-replica-key new.key", 0..3, 0);
    run_wulan(path, "members", 0);
    for (name, expected_code) in [("real.json", 0), ("forged.json", 6)] {
        let command = format!("verify-statement {name}");
        assert_eq!(verify_offline(path, &command), (Some(5), true), "{name}");
        for option in ["--key bank-0/terminal.key", "--home bank-0"] {
            let result = verify_offline(path, &format!("{command} {option}"));
            assert_eq!(result, (Some(expected_code), false), "{name} {option}");
        }
    }
    let command = "verify-statement real.json --allow-retired-keys";
    assert_eq!(verify_offline(path, command), (Some(0), false));
    submit_proposal(path, "close-day --day 2", 0..3, 0);
    let command = "rebuild-statement 0-1 --day 2 --home bank-0 --after forged.json";
    expect_error(path, command, "the current members sign another statement");
    run_wulan(path, "statement 0-1 --day 1 --output new.json", 0);
    fs::remove_file(currency_path).unwrap();
    assert_eq!(verify_offline(path, "verify-statement new.json"), (Some(0), false));
}

/// A FIFO stops the audit after it has opened the blocks, and before it reads the key changes.
#[test]
fn an_audit_passes_although_its_replicas_key_is_retired_meanwhile() {
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path();
    let testnet = Testnet::start_cluster(path);
    testnet.wait_for_equal_state(path);
    let fifo_path = path.join("bank-0/genesis.changes.json");
    assert!(Command::new("mkfifo").arg(&fifo_path).status().unwrap().success());
    let mut audit = ProcessGroup::spawn_command(&mut create_command(path, "audit"));
    let mut fifo = fs::OpenOptions::new().write(true).open(&fifo_path).unwrap();
    fs::remove_file(&fifo_path).unwrap();

    submit_proposal(path, "replace-keys --bank 0 --new-replica-key new.key", 1..4, 0);
    testnet.stop_cluster();
    let key_path = path.join("bank-0/replica.key");
    fs::rename(path.join("new.key"), &key_path).unwrap();
    let testnet = Testnet::start_cluster(path);
    testnet.wait_for_equal_state(path);
    // With a member's key, the audit would trust the data directory.
    fs::remove_file(key_path).unwrap();
    wait_until("a new audit passes", || {
        create_command(path, "audit").output().unwrap().status.success()
    });
    fifo.write_all(&fs::read(path.join("bank-0/data/key-changes.json")).unwrap()).unwrap();
    drop(fifo);
    assert_eq!(audit.wait_for_exit(), Some(0));
}

/// Leaves bank 0 with a key change, and with a data directory that ends before that block. The retired
/// key has signed its last one. `new-data` has the block of the change.
fn create_home_behind_its_change(path: &Path) {
    let testnet = Testnet::start_cluster(path);
    testnet.wait_for_equal_state(path);
    testnet.stop_cluster();
    let history = HistoryDirectory::open(&path.join("bank-0/data")).unwrap();
    let (_, certificate) = history.read_block(*history.get_heights().end()).unwrap();
    drop(history);
    // That is bank 0, unless two other members have signed sooner.
    let signer = certificate.signatures.iter().map(|&(signer, _)| signer).min().unwrap();
    let mut copy = Command::new("cp");
    assert!(
        copy.args(["-a", "bank-0/data", "old-data"]).current_dir(path).status().unwrap().success()
    );
    let testnet = Testnet::start_cluster(path);
    let action = format!("replace-keys --bank {signer} --new-replica-key new.key");
    submit_proposal(path, &action, (0..4).filter(|&bank| bank != usize::from(signer)), 0);
    testnet.stop_cluster();
    let rename_file = |old: &str, new: &str| fs::rename(path.join(old), path.join(new)).unwrap();
    rename_file("new.key", &format!("bank-{signer}/replica.key"));
    let testnet = Testnet::start_cluster(path);
    testnet.wait_for_equal_state(path);
    testnet.stop_cluster();
    // With a member's key, the audit would trust the data directory.
    rename_file("bank-0/replica.key", "new.key");
    rename_file("bank-0/data", "new-data");
    rename_file("old-data", "bank-0/data");
}

#[test]
fn an_audit_waits_for_the_block_of_a_stored_key_change() {
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path();
    create_home_behind_its_change(path);
    // Nothing on this disk tells its last block from a forgery.
    run_wulan(path, "audit", 5);

    let mut audit =
        ProcessGroup::spawn_command(create_command(path, "audit").stderr(Stdio::piped()));
    let mut notes = BufReader::new(audit.0.stderr.take().unwrap()).lines();
    assert!(notes.any(|note| note.unwrap().starts_with("Waiting for block")));
    kill_process(Pid::from_child(&audit.0), Signal::STOP).unwrap();
    fs::rename(path.join("bank-0/data"), path.join("old-data")).unwrap();
    fs::rename(path.join("new-data"), path.join("bank-0/data")).unwrap();
    kill_process(Pid::from_child(&audit.0), Signal::CONT).unwrap();
    assert_eq!(audit.wait_for_exit(), Some(0));
}

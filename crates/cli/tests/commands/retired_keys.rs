//! `verify-receipt` for a receipt whose signer has replaced its keys.

use std::fs;
use std::path::Path;

use serde_json::Value;
use wulan_types::*;

use crate::harness::{Testnet, create_command, run_wulan, submit_proposal};

/// Writes `receipt` with the signatures of members 2 and 3.
fn sign_receipt(path: &Path, name: &str, mut receipt: Receipt) {
    let genesis = Genesis::parse_json(&fs::read_to_string(path.join("genesis.json")).unwrap());
    let digest = receipt.certificate.header.compute_digest(&genesis.unwrap().compute_cluster_id());
    let sign_header = |member| {
        let text = fs::read_to_string(path.join(format!("bank-{member}/replica.key"))).unwrap();
        let keys: Value = serde_json::from_str(&text).unwrap();
        let seed = hex::FromHex::from_hex(keys["signing_seed"].as_str().unwrap()).unwrap();
        (member, Ed25519.create_signer(&seed).sign_digest(&digest))
    };
    receipt.certificate.signatures = [2, 3].map(sign_header).into();
    fs::write(path.join(name), serde_json::to_vec(&receipt).unwrap()).unwrap();
}

/// Returns the exit code, and whether the result has `has_retired_signers`.
fn verify_offline(path: &Path, arguments: &str) -> (Option<i32>, bool) {
    let mut command = create_command(path, &format!("verify-receipt {arguments}"));
    let output = command.env_remove("WULAN_KEY").output().unwrap();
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
    assert_eq!(verify_offline(path, "real.json"), (Some(0), false));

    submit_proposal(path, "replace-keys --bank 3 --new-replica-key new.key", 0..3, 0);
    run_wulan(path, "members", 0);
    run_wulan(path, "transfer --from 0-1 --to 1-1 --amount 6", 0);
    for name in ["real.json", "forged.json"] {
        assert_eq!(verify_offline(path, name), (Some(5), true), "{name}");
    }
    run_wulan(path, "verify-receipt forged.json", 6);
    run_wulan(path, "verify-receipt real.json --save-block-proof proof.json", 0);
    assert_eq!(verify_offline(path, "real.json --block-proof proof.json"), (Some(0), false));
    assert_eq!(verify_offline(path, "forged.json --block-proof proof.json"), (Some(5), true));
}

//! `find-payment` never denies what has settled.

use crate::harness::{Testnet, create_command, run_wulan, submit_proposal, wait_until};

const FIND: &str = "find-payment --home bank-0 --bank 0 --reference";

#[test]
fn a_payment_is_not_denied_right_after_its_receipt() {
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path();
    let _testnet = Testnet::start_cluster(path);
    for number in 0..30 {
        let payment = format!("transfer --from 0-1 --to 1-1 --amount 1 --reference INV-{number}");
        run_wulan(path, &format!("{payment} --replica {}", number % 4), 0);
        let output = create_command(path, &format!("{FIND} INV-{number}")).output().unwrap();
        assert!(matches!(output.status.code(), Some(0 | 5)), "{number}: {output:?}");
    }
}

#[test]
fn a_uetr_is_found_in_upper_case() {
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path();
    let _testnet = Testnet::start_cluster(path);
    let uetr = "6f1c2a9e-3b57-4d08-9c41-7e5a0d2b8f36";
    run_wulan(path, &format!("transfer --from 0-1 --to 1-1 --amount 1 --reference {uetr}"), 0);
    run_wulan(path, &format!("{FIND} {}", uetr.to_uppercase()), 0);
}

#[test]
fn a_funding_order_is_found_before_and_after_a_snapshot_but_is_no_payment() {
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path();
    let _testnet = Testnet::start_cluster(path);
    let agent = run_wulan(path, "keygen --terminal agent.key", 0)["public_key"].clone();
    let request = run_wulan(path, "admin request-enrolment --bank 3 --key agent.key", 0);
    let (agent, enrolment) = (agent.as_str().unwrap(), request["enrolment"].as_str().unwrap());
    run_wulan(path, &format!("admin enrol {enrolment} --read-only --key bank-3/admin.key"), 0);
    submit_proposal(
        path,
        &format!("settlement-agent --public-key {agent} --daily-limit 9"),
        0..3,
        0,
    );
    let result = run_wulan(path, "fund --account 0-1 --key agent.key --amount 5 --reference T1", 0);
    let receipt = &result["receipt"];
    let check_search = || {
        let result = run_wulan(path, &format!("{FIND} T1"), 5);
        assert_eq!(result["funding_orders"][0]["proof"], receipt["proof"]);
        assert_eq!(result["status"], "funding_order");
        assert_eq!(result["receipts"], serde_json::json!([]));
    };
    check_search();
    wait_until("replica 0 has a snapshot after the order", || {
        run_wulan(path, "transfer --from 0-1 --to 1-1 --amount 1", 0);
        let output = create_command(path, "status --home bank-0").output().unwrap();
        let status: serde_json::Value = serde_json::from_slice(&output.stdout).unwrap();
        status["snapshot_height"].as_u64() >= receipt["certificate"]["header"]["height"].as_u64()
    });
    check_search();
    run_wulan(path, "find-payment --home bank-0 --bank 3 --reference T1", 5);
    run_wulan(path, &format!("{FIND} T2"), 3);
}

//! A terminal's commands against a testnet.

use std::fs;

use rustix::process::Signal;
use serde_json::{Value, json};

use crate::harness::{ProcessGroup, Testnet, create_command, expect_error, run_wulan, wait_until};

fn list_amounts(page: &Value) -> Vec<u64> {
    let get_amount = |row: &Value| {
        row["entry"]["operation"]["transfer"]["amount"].as_str().unwrap().parse::<u64>().unwrap()
    };
    page["rows"].as_array().unwrap().iter().map(get_amount).collect()
}

#[test]
fn each_result_has_its_exit_code() {
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path();
    let testnet = Testnet::start_cluster(path);
    let settled = run_wulan(path, "transfer --from 0-1 --to 1-1 --amount 7 --receipt r.json", 0);
    assert_eq!(run_wulan(path, "verify-receipt r.json", 0), settled);
    expect_error(
        path,
        "transfer --from 0-1 --to 1-1 --amount 7 --receipt r.json",
        "never overwritten",
    );
    run_wulan(path, "transfer --from 0-1 --to 1-1 --amount 12.50", 2);

    for (field, value) in
        [("/proof/entry/operation/transfer/amount", 700), ("/certificate/header/height", 0)]
    {
        let mut forged = settled["receipt"].clone();
        *forged.pointer_mut(field).unwrap() = value.into();
        fs::write(path.join("forged.json"), forged.to_string()).unwrap();
        assert_eq!(run_wulan(path, "verify-receipt forged.json", 6)["status"], "invalid");
    }
    for (arguments, exit_code, expected) in [
        ("transfer --from 0-1 --to 1-1 --amount 100000000", 3, "insufficient_funds"),
        ("transfer --from 1-1 --to 0-1 --amount 1", 3, "not_authorized"),
        ("balance 1-1", 3, "not_authorized"),
        ("statement 1-1", 4, "not_authorized"),
    ] {
        assert_eq!(run_wulan(path, arguments, exit_code)["code"], expected, "{arguments}");
    }
    run_wulan(path, "admin freeze 0-1 --key bank-0/admin.key", 0);
    assert_eq!(
        run_wulan(path, "transfer --from 0-1 --to 1-1 --amount 1", 3)["code"],
        "account_frozen"
    );
    run_wulan(path, "admin unfreeze 0-1 --key bank-0/admin.key", 0);
    assert_eq!(run_wulan(path, "balance 0-1", 0)["balance"], 99_999_993);

    (0..4).for_each(|bank| testnet.send_signal(bank, Signal::STOP));
    let unknown = run_wulan(path, "transfer --from 0-1 --to 1-1 --amount 1 --timeout 0.3", 5);
    assert!(unknown["request_id"].is_string());
}

#[test]
fn a_repeated_transfer_with_a_reference_pays_once() {
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path();
    let testnet = Testnet::start_cluster(path);
    let command = "transfer --from 0-1 --to 1-1 --amount 7 --reference INV-1";
    assert_eq!(run_wulan(path, "lookup --reference INV-1", 5)["code"], "unused_reference");
    (1..4).for_each(|bank| testnet.send_signal(bank, Signal::STOP));
    run_wulan(path, &format!("{command} --timeout 0.3"), 5);
    (1..4).for_each(|bank| testnet.send_signal(bank, Signal::CONT));
    let first = run_wulan(path, command, 0);
    let repeat = run_wulan(path, &format!("{command} --key bank-0/admin.key"), 0);
    assert_eq!(repeat["is_repeat"], true);
    for result in [repeat, run_wulan(path, "lookup --reference INV-1", 0)] {
        assert_eq!(result["receipt"]["proof"], first["receipt"]["proof"]);
    }
    assert_eq!(
        run_wulan(path, &format!("{command} --receipt genesis.json/r.json"), 7)["status"],
        "settled"
    );
    let conflict = run_wulan(path, &format!("{command} --remittance other"), 3);
    assert_eq!(conflict["code"], "reference_conflict");
    assert_eq!(run_wulan(path, "balance 0-1", 0)["balance"], 99_999_993);
}

#[test]
fn the_payee_can_prove_a_reference_and_a_remittance_offline() {
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path();
    let testnet = Testnet::start_cluster(path);
    let command = "transfer --from 0-1 --to 1-1 --amount 7 --reference INV-1 --remittance chairs";
    let lookup = format!("lookup {}", run_wulan(path, command, 0)["request_id"].as_str().unwrap());
    let run_payee =
        |command: &str| run_wulan(path, &format!("{command} --key bank-1/terminal.key"), 0);
    run_payee("balance 1-1");
    let (row, credit) = (run_payee("feed 1")["rows"][0].take(), run_payee(&lookup));
    assert_eq!(
        run_wulan(path, &format!("{lookup} --key bank-2/terminal.key"), 4)["code"],
        "not_authorized"
    );
    assert!(run_payee("feed 1 --without-receipts")["rows"][0].get("receipt").is_none());
    testnet.stop_cluster();

    let verify_text = |text: String, expected_code| {
        fs::write(path.join("receipt.json"), text).unwrap();
        run_wulan(path, "verify-receipt receipt.json", expected_code)
    };
    for result in [row, credit] {
        let text = result["receipt"].to_string();
        for result in [result, verify_text(text.clone(), 0)] {
            assert_eq!([&result["reference"], &result["remittance"]], ["INV-1", "chairs"]);
        }
        verify_text(text.replace("chairs", "tables"), 6);
        verify_text(text.replace("INV-1", "INV-2"), 6);
    }
}

#[test]
fn history_is_paged_and_survives_a_restart() {
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path();
    let testnet = Testnet::start_cluster(path);
    let pay = |amount| {
        run_wulan(path, &format!("transfer --from 0-{amount} --to 2-1 --amount {amount}"), 0)
    };
    let payments = [1, 2, 3].map(pay);
    testnet.stop_cluster();

    expect_error(path, "testnet --directory . --replicas 7", "holds a cluster with --replicas 4");
    let _testnet = Testnet::start_cluster(path);
    let lookup =
        run_wulan(path, &format!("lookup {}", payments[0]["request_id"].as_str().unwrap()), 0);
    assert_eq!(lookup["receipt"]["proof"], payments[0]["receipt"]["proof"]);

    let first_page = run_wulan(path, "feed 0 --limit 2", 0);
    assert_eq!(list_amounts(&first_page), [1, 2]);
    let start = first_page["next"].as_str().unwrap();
    assert_eq!(list_amounts(&run_wulan(path, &format!("feed 0 --start {start}"), 0)), [3]);
    assert_eq!(list_amounts(&run_wulan(path, "statement 0-2", 0)), [2]);
    let height = &payments[1]["receipt"]["certificate"]["header"]["height"];
    for (key, expected) in [
        ("bank-0/admin.key", json!([-3, 0, 3, 0])),
        ("bank-0/terminal.key", json!([-3, null, null, null])),
        ("bank-2/terminal.key", json!([null, null, 3, null])),
    ] {
        let arguments = format!("net-positions --height {height} --key {key} --replica 0");
        assert_eq!(run_wulan(path, &arguments, 0)["positions"], expected);
    }
}

#[test]
fn enrolment_serves_only_the_bank_that_the_terminal_signed_for() {
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path();
    let _testnet = Testnet::start_cluster(path);
    let key = run_wulan(path, "keygen --terminal new.key", 0)["public_key"].clone();
    expect_error(path, "admin request-enrolment --bank 4 --key new.key", "bank 4 does not exist");
    let result = run_wulan(path, "admin request-enrolment --bank 1 --key new.key", 0);
    let enrolment = result["enrolment"].as_str().unwrap();
    let create_arguments =
        |text: &str, bank| format!("admin enrol {text} --key bank-{bank}/admin.key");
    run_wulan(path, &create_arguments(key.as_str().unwrap(), 1), 2);
    let altered = enrolment.replacen("1:", "0:", 1);
    expect_error(path, &create_arguments(&altered, 0), "the proof is not the signature");
    assert_eq!(run_wulan(path, &create_arguments(enrolment, 0), 3)["code"], "not_authorized");
    run_wulan(path, &create_arguments(enrolment, 1), 0);
    run_wulan(path, "balance 1-1 --key new.key", 0);

    let enrol = create_arguments(enrolment, 1);
    assert_eq!(run_wulan(path, &enrol, 0)["is_repeat"], true);
    let pay = "transfer --from 1-1 --to 0-1 --amount 1 --key new.key --reference";
    run_wulan(path, &format!("{pay} PAID"), 0);
    run_wulan(path, &format!("{enrol} --read-only"), 0);
    run_wulan(path, &format!("{enrol} --accounts 1-1"), 0);
    assert_eq!(run_wulan(path, &format!("{pay} NEW"), 3)["code"], "not_authorized");
    assert_eq!(run_wulan(path, &format!("{pay} PAID"), 0)["is_repeat"], true);
}

#[test]
fn a_followed_feed_continues_after_an_outage() {
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path();
    Testnet::start_cluster(path).stop_cluster();
    let log = fs::File::create(path.join("feed")).unwrap();
    let mut command = create_command(path, "feed 0 --follow --timeout 2");
    let _follower =
        ProcessGroup::spawn_command(command.stderr(log.try_clone().unwrap()).stdout(log));
    let has_output = |text| fs::read_to_string(path.join("feed")).unwrap().contains(text);
    wait_until("a query has timed out", || has_output("timeout"));
    let _testnet = Testnet::start_cluster(path);
    run_wulan(path, "transfer --from 0-1 --to 1-1 --amount 1 --reference AFTER", 0);
    wait_until("the feed has the transfer", || has_output("AFTER"));
}

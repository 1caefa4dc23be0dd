//! The close of a day, certified statements, and restricted keys.

use std::fs;
use std::path::Path;

use serde_json::{Value, json};

use crate::harness::{
    Testnet, create_command, expect_error, run_wulan, submit_proposal, wait_until,
};

const ADMIN: &str = "--key bank-0/admin.key";

#[track_caller]
fn assert_invalid(path: &Path, file_name: &str, text: &str, expected_message: &str) {
    fs::write(path.join(file_name), text).unwrap();
    let message =
        run_wulan(path, &format!("verify-statement {file_name}"), 6)["message"].to_string();
    assert!(message.contains(expected_message), "{message}");
}

fn read_json(path: &Path) -> Value {
    serde_json::from_slice(&fs::read(path).unwrap()).unwrap()
}

#[test]
fn closing_a_day_certifies_its_positions_and_renews_the_debit_cap() {
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path();
    let testnet = Testnet::start_cluster(path);
    let transfer = "transfer --from 0-1 --to 1-1 --amount 60";
    submit_proposal(path, "debit-cap --bank 0 --cap 100", 0..3, 0);
    run_wulan(path, transfer, 0);
    assert_eq!(run_wulan(path, transfer, 3)["code"], "debit_cap_exceeded");
    assert_eq!(
        run_wulan(path, &format!("net-positions --day 1 {ADMIN}"), 4)["code"],
        "period_open"
    );
    assert_eq!(run_wulan(path, "statement 0 --day 1", 4)["code"], "period_open");

    let tomorrow = jiff::Timestamp::now() + jiff::SignedDuration::from_hours(24);
    let early_close = format!("close-day --day 1 --not-before {tomorrow}");
    assert_eq!(submit_proposal(path, &early_close, 0..3, 3)["code"], "close_too_early");
    assert_eq!(submit_proposal(path, "close-day --day 2", 0..3, 3)["code"], "wrong_day");
    submit_proposal(path, "close-day --day 1", 0..3, 0);
    assert_eq!(submit_proposal(path, "close-day --day 1", 0..3, 0)["is_repeat"], true);
    run_wulan(path, transfer, 0);
    assert_eq!(run_wulan(path, transfer, 3)["code"], "debit_cap_exceeded");

    testnet.wait_for_equal_state(path);
    assert_eq!(
        run_wulan(path, &format!("admin list caps {ADMIN}"), 0)["rows"][0],
        json!({"bank": 0, "debit_cap": "100", "day": 2, "net_position": "-60"})
    );
    assert_eq!(run_wulan(path, "net-positions --day 1", 4)["code"], "not_authorized");
    assert_eq!(run_wulan(path, "admin list caps", 4)["code"], "not_authorized");
    assert_eq!(run_wulan(path, "statement 1 --day 1", 4)["code"], "not_authorized");
    let day = run_wulan(path, &format!("net-positions --day 1 --output day.json {ADMIN}"), 0);
    let checkpoint =
        format!("bank-0/data/checkpoints/{:012}.balances", day["height"].as_u64().unwrap());
    wait_until("the day's balances are stored", || path.join(&checkpoint).exists());
    testnet.stop_cluster();

    let result = run_wulan(path, "verify-positions day.json", 0);
    assert_eq!(result["positions"], json!([-60, 60, 0, 0]));
    for (field, value) in [("positions", json!(["-59", "59", "0", "0"])), ("day", json!(2))] {
        let mut altered = read_json(&path.join("day.json"));
        altered[field] = value;
        fs::write(path.join("altered.json"), altered.to_string()).unwrap();
        run_wulan(path, "verify-positions altered.json", 6);
    }
}

#[test]
fn a_statement_verifies_offline_and_every_alteration_is_detected() {
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path();
    let testnet = Testnet::start_cluster(path);
    run_wulan(path, "transfer --from 0-1 --to 1-1 --amount 1000", 0);
    submit_proposal(path, "close-day --day 1", 0..3, 0);
    run_wulan(path, "transfer --from 0-1 --to 1-1 --amount 500", 0);
    run_wulan(path, "transfer --from 1-1 --to 0-1 --amount 500 --key bank-1/terminal.key", 0);
    let formula = "transfer --from 0-1 --to 0-2 --amount 7 --reference =A1 --remittance =B1;@C1";
    let header = &run_wulan(path, formula, 0)["receipt"]["certificate"]["header"];
    submit_proposal(path, "issue --account 0-1 --amount 30", 0..3, 0);
    submit_proposal(path, "withdraw --account 0-1 --amount 10", 0..3, 0);
    submit_proposal(path, "close-day --day 2", 0..3, 0);
    run_wulan(path, "transfer --from 0-1 --to 1-1 --amount 99", 0);

    let report = run_wulan(path, "statement 0-1 --day 2 --output day.csv", 0);
    let summary = &report["summary"];
    assert_eq!(
        [&summary["opening_balance"], &summary["closing_balance"]],
        ["99999000", "99999013"]
    );
    assert_eq!(
        [&report["credits"], &report["debits"], &report["net_position"]],
        ["530", "517", "0"]
    );
    assert_eq!(run_wulan(path, "statement 0-1 --day 2 --output day.json", 0), report);
    assert_eq!(run_wulan(path, "statement 0-1 --day 2", 0)["rows"][2]["remittance"], "=B1;@C1");
    expect_error(path, "statement 0-1 --day 2 --output day.csv", "never overwritten");
    let bank_report = run_wulan(path, "statement 0 --day 1 --output bank.csv", 0);
    assert_eq!(bank_report["net_position"], "-1000");

    let time = header["ledger_time"].as_i64().unwrap();
    let [start, end] =
        [time, time + 1].map(|time| jiff::Timestamp::from_microsecond(time).unwrap());
    let has_formula = |period: String| {
        run_wulan(path, &format!("statement 0-1 {period}"), 0)["rows"].to_string().contains("=A1")
    };
    assert!(has_formula(format!("--from {start} --before {end}")));
    assert!(!has_formula(format!("--from 2020-01-01 --before {start}")));
    assert!(!has_formula(format!("--from {end}")));
    run_wulan(path, &format!("statement 0 --from {start} --before {end} --output time.csv"), 0);
    assert_eq!(
        run_wulan(path, "statement 0-1 --from 2020-01-01 --before 2999-01-01", 4)["code"],
        "period_open"
    );
    testnet.wait_for_equal_state(path);
    testnet.stop_cluster();

    for arguments in ["day.csv", "day.json", "day.csv --home bank-2"] {
        assert_eq!(run_wulan(path, &format!("verify-statement {arguments}"), 0), report);
    }
    run_wulan(path, "verify-statement time.csv --home bank-0", 0);
    let rebuild = "rebuild-statement 0 --day 1 --home bank-3 --output rebuilt.csv";
    assert_eq!(run_wulan(path, rebuild, 0)["summary"], bank_report["summary"]);
    run_wulan(path, "verify-statement rebuilt.csv", 6);
    run_wulan(path, "verify-statement rebuilt.csv --home bank-1", 0);
    expect_error(path, "rebuild-statement 0 --day 3 --home bank-0", "before the period does");

    let replay = "verify-statement time.csv --home bank-0 --after";
    run_wulan(path, &format!("{replay} bank.csv"), 0);
    expect_error(path, &format!("{replay} day.csv"), "another account or bank");
    expect_error(path, &format!("{replay} time.csv"), "must end before");
    expect_error(path, &format!("{replay} rebuilt.csv"), "no signatures");
    let rebuild = "rebuild-statement 0 --day 2 --home bank-0";
    assert_eq!(
        run_wulan(path, &format!("{rebuild} --after bank.csv"), 0),
        run_wulan(path, rebuild, 0)
    );

    let csv = fs::read_to_string(path.join("day.csv")).unwrap();
    assert!(csv.contains(r",'=A1,'=B1;\u0040C1,"), "{csv}");
    let lines: Vec<_> = csv.lines().collect();
    // The debit and the credit of 500 cancel, so every remaining balance is right.
    let without_pair = [&lines[..2], &lines[4..]].concat().join("\n");
    assert_invalid(path, "altered.csv", &without_pair, "has 3 rows, but the replicas signed 5");
    assert_invalid(path, "altered.csv", &lines[..lines.len() - 1].join("\n"), "closing");
    for (original, replacement, expected_message) in [
        ("=B1", "=B2", "line 5: the remittance"),
        (",99999013,", ",99999014,", "balance is"),
        (",0,1,1,1,500,", ",0,1,2,1,500,", "the remittance"),
        (",\n", ",,approved\n", "an added column"),
        ("business day 2", "business day 3", "line 2"),
    ] {
        assert_invalid(path, "altered.csv", &csv.replace(original, replacement), expected_message);
    }
    let assert_edit_fails = |edit: fn(&mut Value), expected_message| {
        let mut statement = read_json(&path.join("day.json"));
        edit(&mut statement);
        assert_invalid(path, "altered.json", &statement.to_string(), expected_message);
        run_wulan(path, "verify-statement altered.json --home bank-0", 6);
    };
    assert_edit_fails(|file| drop(file["rows"].as_array_mut().unwrap().drain(..2)), "has 3 rows");
    assert_edit_fails(|file| file["rows"].as_array_mut().unwrap().swap(0, 1), "their order");
    assert_edit_fails(|file| file["rows"][3]["ledger_time"] = 1.into(), "differ");
    assert_edit_fails(
        |file| file["certificate"]["summary"]["period"]["day"] = 1.into(),
        "signatures",
    );
    fs::write(path.join("saved.csv"), csv.replace('\n', "\r\n\r\n").replace(',', "\t")).unwrap();
    assert_eq!(run_wulan(path, "verify-statement saved.csv", 0), report);
    fs::write(path.join("offset.csv"), csv.replace("Z,", "+00:00, ")).unwrap();
    assert_eq!(run_wulan(path, "verify-statement offset.csv", 0), report);
    let file = read_json(&path.join("day.json"));
    let reordered = format!(r#"{{"rows":{},"certificate":{}}}"#, file["rows"], file["certificate"]);
    fs::write(path.join("reordered.json"), &reordered).unwrap();
    assert_eq!(run_wulan(path, "verify-statement reordered.json", 0), report);
    let mut extended = read_json(&path.join("reordered.json"));
    extended["rows"][0]["position"]["amount"] = "5000000".into();
    assert_invalid(path, "extended.json", &extended.to_string(), "position.amount");
    assert_invalid(path, "altered.json", &reordered.replace("=B1", "=B2"), "the remittance");
}

#[test]
fn a_restricted_key_reads_and_debits_only_what_its_enrolment_permits() {
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path();
    let testnet = Testnet::start_cluster(path);
    let outside = run_wulan(path, "transfer --from 0-9 --to 1-1 --amount 1 --reference R9", 0);
    let inside = run_wulan(path, "transfer --from 0-9 --to 0-2 --amount 1 --reference R2", 0);
    run_wulan(path, "keygen --terminal desk.key", 0);
    let request = run_wulan(path, "admin request-enrolment --bank 0 --key desk.key", 0);
    let enrol = format!("admin enrol {} {ADMIN}", request["enrolment"].as_str().unwrap());
    expect_error(path, &format!("{enrol} --accounts 1-2..1-3"), "expected accounts of bank 0");
    run_wulan(path, &format!("{enrol} --accounts 0-2..0-3 --max-amount 50"), 0);
    assert_eq!(run_wulan(path, &enrol, 3)["code"], "already_exists");
    submit_proposal(path, "close-day --day 1", 0..3, 0);
    testnet.wait_for_equal_state(path);

    let run_restricted =
        |arguments: &str, code| run_wulan(path, &format!("{arguments} --key desk.key"), code);
    let create_lookup =
        |result: &Value| format!("lookup {}", result["request_id"].as_str().unwrap());
    let rejected = run_restricted("transfer --from 0-3 --to 1-1 --amount 51", 3);
    assert_eq!(run_restricted(&create_lookup(&rejected), 3)["code"], "amount_limit_exceeded");
    for arguments in [
        "transfer --from 0-3 --to 1-1 --amount 50",
        "balance 0-2",
        "statement 0-2",
        "statement 0-2 --day 1",
        "lookup --reference R2 --bank 0",
        &create_lookup(&inside),
    ] {
        run_restricted(arguments, 0);
    }
    for (arguments, code) in [
        ("transfer --from 0-4 --to 0-2 --amount 1", 3),
        ("balance 0-1", 3),
        ("statement 0-9", 4),
        ("statement 0-9 --day 1", 4),
        ("statement 0 --day 1", 4),
        ("feed 0", 4),
        ("net-positions", 4),
        ("lookup --reference R9 --bank 0", 4),
        (&create_lookup(&outside), 4),
    ] {
        assert_eq!(run_restricted(arguments, code)["code"], "not_authorized", "{arguments}");
    }

    run_wulan(path, &format!("{enrol} --read-only"), 0);
    assert_eq!(run_restricted("balance 0-1", 3)["code"], "not_authorized");
    run_wulan(path, &format!("{enrol} --accounts 0-0..0-{}", u32::MAX), 0);
    run_wulan(path, &format!("admin open-account 0-5000000 {ADMIN}"), 0);
    run_wulan(path, &format!("admin freeze 0-3 {ADMIN}"), 0);
    testnet.wait_for_equal_state(path);
    assert_eq!(
        run_restricted("transfer --from 0-2 --to 1-1 --amount 1", 3)["code"],
        "not_authorized"
    );
    run_restricted("statement 0 --day 1", 0);
    let list_rows =
        |table| run_wulan(path, &format!("admin list {table} {ADMIN}"), 0)["rows"].take();
    let accounts = list_rows("accounts");
    assert_eq!(accounts[3], json!({"account": "0-3", "balance": "99999950", "is_frozen": true}));
    assert_eq!(accounts.as_array().unwrap().last().unwrap()["account"], "0-5000000");
    assert_eq!(list_rows("terminals")[1]["permissions"]["max_amount"], "0");
    let zoneless = create_command(path, "statement 0-2 --from 2027-01-08T09:00").output().unwrap();
    assert!(String::from_utf8_lossy(&zoneless.stderr).contains("with its offset"));
}

/// Release 0.2.0 left such a file for a close that its upgrade then discarded.
#[test]
fn a_checkpoint_of_a_block_that_closed_no_day_is_ignored() {
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path();
    let testnet = Testnet::start_cluster(path);
    let get_file_path = |bank, result: &Value| {
        let height = result["receipt"]["certificate"]["header"]["height"].as_u64().unwrap();
        path.join(format!("bank-{bank}/data/checkpoints/{height:012}.balances"))
    };
    let close = submit_proposal(path, "close-day --day 1", 0..3, 0);
    run_wulan(path, "transfer --from 0-1 --to 1-1 --amount 60", 0);
    let statement = format!(
        "statement 0-1 --from 2020-01-01 --before {}",
        jiff::Timestamp::now() + jiff::SignedDuration::from_millis(500)
    );
    let read_statement = |name: &str| {
        run_wulan(path, &format!("{statement} --output {name}"), 0);
        run_wulan(path, &format!("verify-statement {name}"), 0)
    };
    let expected = read_statement("first.json");
    let later_block = run_wulan(path, "balance 0-1", 0);
    testnet.wait_for_equal_state(path);
    for bank in 0..4 {
        wait_until("the day's balances are stored", || get_file_path(bank, &close).exists());
        // A file of one page of zeros, with the checksum of that height.
        let height = later_block["receipt"]["certificate"]["header"]["height"].as_u64().unwrap();
        let page: wulan_types::CheckpointPage = (0, [0; _]);
        let crc = crc32fast::hash(&wulan_types::encode(&(height, 0u64, 1u64, page)));
        fs::write(get_file_path(bank, &later_block), wulan_types::encode(&(page, crc))).unwrap();
    }
    assert_eq!(read_statement("second.json"), expected);
}

//! The directory, recalls, two-phase payments and liquidity, on a cluster that encrypts.

use std::path::Path;
use std::process::Stdio;

use serde_json::{Value, json};

use crate::harness::*;

const FIND_PAYMENT: &str = "find-payment --home bank-0 --bank 0 --reference";
const PAYEE: &str = "--key bank-1/terminal.key";

/// Returns the rows of a bank's feed, with those that move no money.
fn read_events(directory: &Path, bank: usize, options: &str) -> Vec<Value> {
    let arguments = format!("feed {bank} --events --all --key bank-{bank}/terminal.key {options}");
    let output = create_command(directory, &arguments).output().unwrap();
    assert!(output.status.success(), "{output:?}");
    let pages = serde_json::Deserializer::from_slice(&output.stdout).into_iter::<Value>();
    pages.flat_map(|page| page.unwrap()["rows"].as_array().unwrap().clone()).collect()
}

fn format_position(position: &Value) -> String {
    format!("{}:{}", position["height"], position["index"])
}

fn list_kinds(rows: &[Value]) -> Vec<&str> {
    rows.iter().map(|row| row["kind"].as_str().unwrap()).collect()
}

/// Starts `transfer`, and runs `answer` with its reservation. Returns the payer's exit code and result.
fn pay_with_answer(directory: &Path, transfer: &str, answer: impl FnOnce(&str)) -> (i32, Value) {
    let row_count = read_events(directory, 1, "").len();
    let payer = create_command(directory, transfer).stdout(Stdio::piped()).spawn().unwrap();
    wait_until("the payee has the reservation", || read_events(directory, 1, "").len() > row_count);
    answer(&format_position(&read_events(directory, 1, "")[row_count]["position"]));
    let output = payer.wait_with_output().unwrap();
    (output.status.code().unwrap(), serde_json::from_slice(&output.stdout).unwrap())
}

#[test]
fn a_reserved_payment_is_accepted_declined_or_timed_out() {
    let directory = tempfile::tempdir().unwrap();
    let (path, text) = (directory.path(), "x".repeat(600));
    let testnet = Testnet::start_with_options(path, "--policy fixed:pbft:coded");
    let create_transfer = |reference| {
        format!(
            "transfer --from 0-1 --to 1-1 --amount 70 --reference {reference} --remittance {text}"
        )
    };
    run_wulan(path, "admin require-acceptance --key bank-1/admin.key --within 300", 0);
    assert_eq!(
        run_wulan(path, "transfer --from 0-1 --to 1-1 --amount 1", 3)["code"],
        "acceptance_required"
    );

    let (code, settled) = pay_with_answer(path, &create_transfer("A"), |position| {
        assert_eq!(run_wulan(path, "lookup --reference A", 5)["status"], "reserved");
        wait_for_replicas(path, 0..4);
        assert_eq!(run_wulan(path, &format!("{FIND_PAYMENT} A"), 5)["status"], "reserved");
        assert_eq!(run_wulan(path, "liquidity 0-1", 0)["report"]["reserved"], "70");
        run_wulan(path, &format!("accept {position} --key bank-2/terminal.key"), 4);
        assert_eq!(
            run_wulan(path, &format!("accept {position} {PAYEE} --receipt a.json"), 0)["remittance"],
            text
        );
        run_wulan(path, &format!("accept {position} {PAYEE}"), 0);
        assert_eq!(
            run_wulan(path, &format!("decline {position} --reason AC04 {PAYEE}"), 3)["status"],
            "settled"
        );
    });
    assert_eq!((code, &settled["remittance"]), (0, &json!(text)));
    assert_eq!(run_wulan(path, "verify-receipt a.json", 0)["reservation"], settled["reservation"]);
    let (code, declined) = pay_with_answer(path, &create_transfer("B"), |position| {
        run_wulan(path, &format!("decline {position} --reason ac04 {PAYEE}"), 0);
    });
    assert_eq!(
        (code, &declined["code"], &declined["decline_reason"]),
        (3, &json!("declined"), &json!("AC04"))
    );
    run_wulan(path, "admin require-acceptance --key bank-1/admin.key --within 1", 0);
    let timed_out = run_wulan(path, &create_transfer("C"), 3);
    assert_eq!(timed_out["code"], "timed_out");

    run_wulan(path, &format!("{FIND_PAYMENT} A"), 0);
    run_wulan(path, &format!("{FIND_PAYMENT} B"), 3);

    // After a restart, all results come from the stored history.
    testnet.stop_cluster();
    let testnet = Testnet::start_cluster(path);
    for (reference, first, code) in [("A", &settled, 0), ("B", &declined, 3), ("C", &timed_out, 3)]
    {
        let (id, position) =
            (first["request_id"].as_str().unwrap(), format_position(&first["reservation"]));
        for command in [
            create_transfer(reference),
            format!("lookup --reference {reference}"),
            format!("lookup {id} {PAYEE}"),
            format!("accept {position} {PAYEE}"),
        ] {
            assert_eq!(
                run_wulan(path, &command, code)["receipt"]["proof"],
                first["receipt"]["proof"],
                "{command}"
            );
        }
    }
    for (bank, options) in [(0, ""), (1, ""), (1, "--with-receipts"), (1, "--replica 2")] {
        let rows = read_events(path, bank, options);
        assert_eq!(
            list_kinds(&rows),
            ["reservation", "posting", "reservation", "release", "reservation", "release"]
        );
        assert!(rows.iter().all(|row| row["remittance"] == text), "{bank} {options}");
    }
    let reservation = &read_events(path, 1, "--with-receipts")[0]["receipt"];
    std::fs::write(path.join("reserved.json"), reservation.to_string()).unwrap();
    assert_eq!(run_wulan(path, "verify-receipt reserved.json", 5)["status"], "reserved");
    let credit = format!("return --reason FOCR --reference R {PAYEE} --original-receipt");
    run_wulan(path, &format!("{credit} reserved.json"), 1);
    run_wulan(path, "admin require-acceptance --key bank-0/admin.key", 0);
    run_wulan(path, &format!("{credit} a.json"), 0);
    assert_eq!(
        list_kinds(run_wulan(path, "feed 0", 0)["rows"].as_array().unwrap()),
        ["posting"; 2]
    );
    run_wulan(path, &format!("statement 1 --from 2020-01-01 --output statement.csv {PAYEE}"), 0);
    assert!(std::fs::read_to_string(path.join("statement.csv")).unwrap().contains(&text));
    run_wulan(path, "verify-statement statement.csv", 0);
    testnet.stop_cluster();
    run_wulan(path, "audit", 0);
}

#[test]
fn a_quorum_maps_agents_and_a_recall_arrives_once() {
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path();
    let _testnet = Testnet::start_cluster(path);
    expect_error(
        path,
        "admin propose agents --set ccccdeff=2-1 --remove CCCCDEFFXXX --output p.json",
        "twice",
    );
    assert_eq!(
        submit_proposal(path, "agents --set CCCCDEFF=2-999999", 0..3, 3)["code"],
        "unknown_account"
    );
    submit_proposal(path, "agents --set ccccdeff=2-1 --set USABA:011=3-1", 0..3, 0);
    submit_proposal(path, "agents --remove USABA:011", 0..3, 0);
    wait_for_replicas(path, 0..4);
    let entries = &run_wulan(path, "agents", 0)["entries"];
    assert_eq!((&entries["CCCCDEFFXXX"], &entries["USABA:011"]), (&json!("2-1"), &Value::Null));

    run_wulan(path, "transfer --from 0-1 --to 1-1 --amount 70 --reference A", 0);
    let recall = "recall --from 0-1 --to 1-1 --amount 70 --reference A --remittance";
    assert_eq!(run_wulan(path, &format!("{recall} duplicate"), 0)["is_repeat"], Value::Null);
    assert_eq!(run_wulan(path, &format!("{recall} duplicate"), 0)["is_repeat"], true);
    assert_eq!(run_wulan(path, &format!("{recall} fraud"), 3)["code"], "reference_conflict");
    run_wulan(
        path,
        &format!(
            "recall --answer --from 1-1 --to 0-1 --amount 70 --reference A --remittance spent {PAYEE}"
        ),
        0,
    );
    wait_for_replicas(path, 0..4);
    for bank in [0, 1] {
        let rows = read_events(path, bank, "");
        assert_eq!(list_kinds(&rows), ["posting", "recall", "recall"]);
        assert_eq!([&rows[1]["remittance"], &rows[2]["remittance"]], ["duplicate", "spent"]);
    }
    let encrypted = run_wulan(
        path,
        "feed 1 --events --key bank-1/terminal.key --reading-key bank-2/reading.key",
        0,
    );
    assert_eq!(encrypted["rows"][1]["is_unreadable"], true);
    assert_eq!(run_wulan(path, "net-positions", 0)["positions"][0], -70);
}

#[test]
fn an_agent_funds_a_calendar_closes_and_a_read_only_key_sees_both() {
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path();
    let _testnet = Testnet::start_cluster(path);
    let enrol_reader = |name: &str, bank: usize| {
        let key =
            run_wulan(path, &format!("keygen --terminal {name}.key"), 0)["public_key"].clone();
        let request =
            run_wulan(path, &format!("admin request-enrolment --bank {bank} --key {name}.key"), 0);
        let enrolment = request["enrolment"].as_str().unwrap();
        run_wulan(
            path,
            &format!("admin enrol {enrolment} --read-only --key bank-{bank}/admin.key"),
            0,
        );
        key.as_str().unwrap().to_owned()
    };
    let (agent, _) = (enrol_reader("agent", 3), enrol_reader("reader", 0));
    submit_proposal(
        path,
        &format!("settlement-agent --public-key {agent} --daily-limit 100"),
        0..3,
        0,
    );
    submit_proposal(path, "debit-cap --bank 0 --cap 100", 0..3, 0);
    run_wulan(path, "admin set-alerts --cap-percent 80 --key bank-0/admin.key", 0);
    let fund = "fund --account 0-1 --key agent.key --amount";
    run_wulan(path, &format!("{fund} 60 --reference T1"), 0);
    assert_eq!(run_wulan(path, &format!("{fund} 60 --reference T1"), 0)["is_repeat"], true);
    assert_eq!(
        run_wulan(path, &format!("{fund} 60 --reference T2"), 3)["code"],
        "agent_limit_exceeded"
    );
    run_wulan(path, "defund --account 0-1 --key agent.key --amount 5 --reference T3", 0);
    run_wulan(path, "transfer --from 0-1 --to 1-1 --amount 90", 0);
    let report =
        &run_wulan(path, "liquidity 0 --key reader.key --receipt report.json", 0)["report"];
    assert_eq!(report["bank"]["headroom"], "10");
    assert_eq!(report["bank"]["raised_alerts"], json!([{"cap_usage": {"percent": 80}}]));
    run_wulan(path, "verify-receipt report.json", 0);
    run_wulan(path, "liquidity 1 --key reader.key", 4);

    // On a slow machine the proposal may come after its time, and then waits for the next day.
    for delay_s in [3, 10, 30] {
        let time = (jiff::Timestamp::now() + jiff::SignedDuration::from_secs(delay_s))
            .strftime("%T")
            .to_string();
        let time = time.replace("00:00:00", "24:00");
        submit_proposal(
            path,
            &format!("calendar --close-at {time} --weekdays mon,tue,wed,thu,fri,sat,sun"),
            0..3,
            0,
        );
        let report = &run_wulan(path, "liquidity 0", 0)["report"];
        if report["day"] == 2
            || report["closes_at"].as_u64() < Some(wulan_node::get_unix_time() + 60_000_000)
        {
            break;
        }
    }
    wait_until("the calendar has closed the day", || {
        list_kinds(&read_events(path, 2, "")) == ["day_close"]
    });
    wait_for_replicas(path, 0..4);
    let rows = read_events(path, 0, "--with-receipts");
    assert_eq!(list_kinds(&rows), ["posting", "posting", "posting", "alert", "day_close", "alert"]);
    let closed =
        run_wulan(path, "net-positions --day 1 --key bank-0/admin.key --output day.json", 0);
    assert_eq!(
        (&closed["positions"][0], &closed["date"]),
        (&json!(-90), &rows[4]["entry"]["operation"]["event"]["day_close"]["date"])
    );
    run_wulan(path, "verify-positions day.json", 0);
    run_wulan(path, "statement 0 --day 1 --output statement.csv", 0);
    run_wulan(path, "verify-statement statement.csv", 0);
    submit_proposal(path, "currency EUR:2", 0..3, 0);
    run_wulan(path, "statement 0 --day 1 --output statement.xml", 0);
    let document = std::fs::read_to_string(path.join("statement.xml")).unwrap();
    assert!(document.contains(&format!("<Dt>{}</Dt>", closed["date"].as_str().unwrap())));
    assert_eq!(submit_proposal(path, "close-day --day 2", 0..3, 3)["code"], "day_has_calendar");
    run_wulan(path, &format!("{fund} 60 --reference T2"), 0);
}

//! Dated payments after their lifetime, and the options that size the tables.

use std::fs;
use std::path::Path;

use serde_json::{Value, json};

use crate::harness::{
    Testnet, create_command, expect_error, run_wulan, submit_proposal, wait_until,
};

const TRANSFER: &str = "transfer --from 0-1 --to 1-1";
const OVERDRAFT: u64 = 1 << 40;

/// Starts a testnet in which both lifetimes are 5 s.
fn start_short_lifetimes(path: &Path) -> Testnet {
    let limits = json!({"window_us": 5_000_000, "capacity": 1_000});
    crate::history::create_edited_testnet(path, |parameters| {
        (parameters["references"], parameters["instant_references"]) = (limits.clone(), limits);
    });
    Testnet::start_cluster(path)
}

/// The record of an instant payment outlasts it.
fn wait_for_instant_expiry(path: &Path, accepted_at: jiff::Timestamp) {
    wait_until("the payment has expired", || {
        let header = run_wulan(path, "balance 0-1", 0)["receipt"]["certificate"]["header"].clone();
        let header: wulan_types::BlockHeader = serde_json::from_value(header).unwrap();
        header.ledger_time > accepted_at.as_microsecond().unsigned_abs() + 5_000_000
    });
}

fn wait_for_standard_expiry(path: &Path, bank: usize) {
    // A status can be older than the records.
    let receipt = &run_wulan(path, "balance 0-1", 0)["receipt"];
    let height = receipt["certificate"]["header"]["height"].as_u64().unwrap();
    wait_until("the records have expired", || {
        run_wulan(path, "balance 0-1", 0);
        let status = run_wulan(path, "status --home bank-0", 0);
        status["certified_height"].as_u64().unwrap() >= height
            && status["members"][bank]["references"]["held_count"] == 0
    });
}

/// Like [`run_wulan`], but returns `None` if the command was too late for its lifetime.
fn run_within_lifetime(path: &Path, arguments: &str, expected_code: i32) -> Option<Value> {
    let output = create_command(path, arguments).output().unwrap();
    let text = String::from_utf8(output.stdout).unwrap();
    let result: Value = serde_json::from_str(text.lines().last().unwrap()).unwrap();
    if matches!(result["code"].as_str(), Some("payment_expired" | "return_window_ended")) {
        return None;
    }
    assert_eq!(output.status.code(), Some(expected_code), "wulan {arguments}\n{text}");
    Some(result)
}

/// Repeats `set_up` with new numbers for its references, since a loaded machine can miss a lifetime.
fn retry_setup<T>(set_up: impl FnMut(u32) -> Option<T>) -> T {
    (0..10).find_map(set_up).expect("each of 10 attempts missed its lifetime")
}

fn get_proof(result: Value) -> Value {
    assert!(result["receipt"]["proof"].is_object(), "{result}");
    result["receipt"]["proof"].clone()
}

#[test]
fn an_expired_payment_gets_its_first_result_or_none() {
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path();
    let _testnet = start_short_lifetimes(path);
    let payments = [("A", 5, 0), ("B", OVERDRAFT, 3), ("A", 6, 3)];
    let format_payment = |reference: &str, amount: u64, number: u32, time: jiff::Timestamp| {
        let terms = format!("--accepted-at {time} --final-rejection");
        format!("{TRANSFER} --amount {amount} --reference {reference}{number} {terms}")
    };
    let (number, accepted_at, proofs) = retry_setup(|number| {
        let accepted_at = jiff::Timestamp::now() + jiff::SignedDuration::from_secs(3);
        let proofs = payments.iter().map(|&(reference, amount, code)| {
            let command = format_payment(reference, amount, number, accepted_at);
            run_within_lifetime(path, &command, code).map(get_proof)
        });
        Some((number, accepted_at, proofs.collect::<Option<Vec<_>>>()?))
    });
    let pay = |reference, amount, expected_code| {
        run_wulan(path, &format_payment(reference, amount, number, accepted_at), expected_code)
    };
    let pay_all =
        || payments.map(|(reference, amount, code)| get_proof(pay(reference, amount, code)));
    let look_up_all = || {
        [("A", 0), ("B", 3)].map(|(reference, code)| {
            get_proof(run_wulan(path, &format!("lookup --reference {reference}{number}"), code))
        })
    };
    let balance = run_wulan(path, "balance 0-1", 0)["balance"].clone();
    assert_eq!(look_up_all(), proofs[..2]);
    wait_for_instant_expiry(path, accepted_at);
    assert_eq!((&pay_all()[..], &look_up_all()[..]), (&proofs[..], &proofs[..2]));
    for (reference, amount) in [("A", 7), ("C", 5)] {
        assert_eq!(pay(reference, amount, 5)["code"], "payment_expired");
    }
    let other_date = run_wulan(
        path,
        &format!(
            "{TRANSFER} --amount 5 --reference A{number} --accepted-at {}",
            accepted_at - jiff::SignedDuration::from_millis(1)
        ),
        5,
    );
    assert_eq!(other_date["code"], "payment_expired");
    assert_eq!(
        run_wulan(path, &format!("lookup --reference C{number}"), 5)["code"],
        "unused_reference"
    );
    assert_eq!(run_wulan(path, "balance 0-1", 0)["balance"], balance);
}

#[test]
fn a_payment_that_a_shorter_lifetime_has_ended_keeps_its_result() {
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path();
    let _testnet = Testnet::start_cluster(path);
    let date = wulan_types::TimeZone::default().get_date(wulan_node::get_unix_time()).add_days(-3);
    let pay = || {
        get_proof(run_wulan(path, &format!("{TRANSFER} --amount 5 --reference A --date {date}"), 0))
    };
    let proof = pay();
    submit_proposal(path, "reference-limits --bank 0 --capacity 10 --window-hours 1", 0..3, 0);
    assert_eq!(pay(), proof);
}

#[test]
fn nothing_is_called_rejected_once_its_history_is_pruned() {
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path();
    let _testnet = start_short_lifetimes(path);
    let (accepted_at, transfer, credit_return, result) = retry_setup(|number| {
        let accepted_at = jiff::Timestamp::now() + jiff::SignedDuration::from_secs(3);
        let transfer =
            format!("{TRANSFER} --amount 9 --reference A{number} --accepted-at {accepted_at}");
        let credit_return = format!(
            "return --original-receipt {number}.json --reason AC04 --reference R{number} --key bank-1/terminal.key"
        );
        run_within_lifetime(path, &format!("{transfer} --receipt {number}.json"), 0)?;
        let result = run_within_lifetime(path, &credit_return, 0)?;
        Some((accepted_at, transfer, credit_return, result))
    });
    let height = result["receipt"]["certificate"]["header"]["height"].as_u64();
    crate::history::prune_history(path, height.unwrap());
    wait_for_instant_expiry(path, accepted_at);
    wait_for_standard_expiry(path, 1);
    assert_eq!(run_wulan(path, &transfer, 5)["code"], "payment_expired");
    assert_eq!(run_wulan(path, &credit_return, 5)["code"], "return_window_ended");
}

#[test]
fn a_late_return_is_rejected_only_if_the_history_shows_no_settlement() {
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path();
    let _testnet = start_short_lifetimes(path);
    let format_return = |reference: &str, number: u32| {
        let options = "--reason AC04 --amount 1 --key bank-1/terminal.key";
        format!(
            "return --original-receipt {number}.json {options} --reference {reference}-{number}"
        )
    };
    let (number, proof) = retry_setup(|number| {
        run_wulan(path, &format!("{TRANSFER} --amount 9 --receipt {number}.json"), 0);
        Some((number, get_proof(run_within_lifetime(path, &format_return("R1", number), 0)?)))
    });
    let send_return = |reference, expected_code| {
        run_wulan(path, &format_return(reference, number), expected_code)
    };
    wait_for_standard_expiry(path, 1);
    assert_eq!(get_proof(send_return("R1", 0)), proof);
    assert_eq!(send_return("R2", 3)["code"], "return_window_ended");
}

#[test]
fn dated_payments_and_their_returns_verify_in_a_statement() {
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path();
    let _testnet = Testnet::start_cluster(path);
    let today = wulan_types::TimeZone::default().get_date(wulan_node::get_unix_time());
    let transfer = format!("{TRANSFER} --amount 9 --remittance rent");
    expect_error(
        path,
        &format!("transfer --file rows.csv --date {today}"),
        "do not apply to --file",
    );
    for (terms, expected_code, expected) in [
        (format!("--date {}", today.add_days(2)), 5, "payment_postdated"),
        (format!("--date {today} --deadline 2020-01-01T00:00Z"), 3, "deadline_passed"),
    ] {
        assert_eq!(
            run_wulan(path, &format!("{transfer} --reference A {terms}"), expected_code)["code"],
            expected
        );
    }
    run_wulan(path, &format!("{transfer} --reference A --date {today} --receipt credit.json"), 0);
    run_wulan(
        path,
        &format!(
            "return --original-receipt credit.json --reason AC04 --reference R --date {today} --key bank-1/terminal.key"
        ),
        0,
    );
    submit_proposal(path, "time-zone Europe/Berlin", 0..3, 0);
    submit_proposal(
        path,
        "reference-limits --bank 0 --instant --rate 500 --window-minutes 5",
        0..3,
        0,
    );
    submit_proposal(path, "close-day --day 1", 0..3, 0);
    for name in ["day.csv", "day.json"] {
        run_wulan(path, &format!("statement 0-1 --day 1 --output {name}"), 0);
        run_wulan(path, &format!("verify-statement {name}"), 0);
    }
    let status = run_wulan(path, "status --home bank-0", 0);
    assert_eq!(status["members"][0]["instant_references"]["sustainable_rate"]["key_per_s"], 500);
}

#[test]
fn the_genesis_sizes_each_table_for_its_rate() {
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path();
    for (name, port) in ["a", "b", "c", "d"].into_iter().zip(7_000..) {
        run_wulan(
            path,
            &format!(
                "keygen --home {name} --name {name} --peer-address 127.0.0.1:{port} --client-address 127.0.0.1:{port}"
            ),
            0,
        );
    }
    let command = "genesis --name test d/member.json c/member.json b/member.json a/member.json";
    expect_error(path, &format!("{command} --reference-rate e=1"), "no member has that name");
    expect_error(path, &format!("{command} --reference-rate a=600000"), "the limit is 560");
    let options = "--reference-rate b=1000 --instant-rate c=20 --time-zone Europe/Berlin";
    let rates = &run_wulan(path, &format!("{command} {options}"), 0)["sustainable_rates"];
    assert_eq!(
        [&rates[1]["standard"]["key_per_s"], &rates[2]["instant"]["key_per_s"]],
        [1_000, 20]
    );
    assert!(
        fs::read_to_string(path.join("genesis.json"))
            .unwrap()
            .contains("CET-1CEST,M3.5.0,M10.5.0/3")
    );
}

//! Mistakes in `keygen`, `genesis`, `init`, `start` and offline approvals.

use std::fs;
use std::path::Path;

use crate::harness::{expect_error, run_wulan};

const MEMBER_FILES: &str = "a/member.json b/member.json c/member.json d/member.json";

fn get_keygen_arguments(name: &str, port: u16) -> String {
    format!(
        "keygen --home {name} --name {name} --peer-address 127.0.0.1:{port} --client-address 127.0.0.1:{port}"
    )
}

/// No replica of this cluster ever starts, so its ports are never used.
fn create_genesis(directory: &Path) -> serde_json::Value {
    for (name, port) in ["a", "b", "c", "d", "outsider"].into_iter().zip(7_001..) {
        run_wulan(directory, &get_keygen_arguments(name, port), 0);
    }
    run_wulan(directory, &format!("genesis --name test {MEMBER_FILES}"), 0)
}

#[test]
fn the_genesis_does_not_depend_on_argument_order_or_line_endings() {
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path();
    let expected = create_genesis(path);
    let member = fs::read_to_string(path.join("b/member.json")).unwrap();
    fs::write(path.join("b.json"), format!("\u{feff}{}", member.replace('\n', "\r\n"))).unwrap();
    let arguments =
        "genesis --name test --output second.json d/member.json b.json a/member.json c/member.json";
    assert_eq!(run_wulan(path, arguments, 0), expected);
}

#[test]
fn setup_mistakes_name_their_cause() {
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path();
    create_genesis(path);
    expect_error(path, &get_keygen_arguments("a", 7_001), "never overwritten");
    expect_error(path, &get_keygen_arguments("e", 0), "not a reachable HOST:PORT");
    expect_error(path, "genesis --name x --output x.json a/member.json", "1 members, expected 4");
    expect_error(
        path,
        &format!("genesis --name x {MEMBER_FILES} a/member.json"),
        "another member has the name",
    );
    expect_error(path, "genesis --name x a/replica.key", "is not a member file");
    expect_error(path, "init --home outsider", "no member of genesis");
    expect_error(
        path,
        &format!("init --home a --cluster-id {}", "0".repeat(64)),
        "the genesis has digest",
    );
    expect_error(path, "start --home a", "`wulan init` creates");

    run_wulan(path, "init --home a", 0);
    run_wulan(path, &format!("genesis --name other --output other.json {MEMBER_FILES}"), 0);
    expect_error(path, "init --home a --genesis other.json", "another genesis");
    fs::remove_dir(path.join("a/data")).unwrap();
    expect_error(path, "start --home a", "does not exist");
    fs::copy(path.join("outsider/replica.key"), path.join("a/replica.key")).unwrap();
    expect_error(path, "start --home a", "no member of genesis");
    fs::copy(path.join("other.json"), path.join("a/genesis.json")).unwrap();
    expect_error(path, "start --home a", "but cluster_id in config.toml");
}

#[test]
fn a_submission_needs_valid_approvals_of_a_quorum() {
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path();
    create_genesis(path);
    run_wulan(path, "admin propose issue --account 0-1 --amount 5 --output small.json", 0);
    run_wulan(path, "admin propose issue --account 0-1 --amount 500 --output large.json", 0);
    for bank in ["a", "b", "c"] {
        run_wulan(
            path,
            &format!("admin approve small.json --key {bank}/admin.key --output {bank}.json"),
            0,
        );
    }
    expect_error(path, "admin approve small.json --key outsider/admin.key", "not the admin key");
    expect_error(
        path,
        "admin submit small.json a.json b.json b.json --key a/admin.key",
        "2 distinct banks",
    );
    run_wulan(path, "admin submit large.json a.json b.json c.json --key a/admin.key", 6);
}

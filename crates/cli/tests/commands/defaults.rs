//! The home of a replica that other machines can reach. Each `start` here ends before it listens.

use std::fs;
use std::path::Path;

use wulan_node::Home;

use crate::harness::{create_command, expect_error, run_wulan};

fn format_keygen(name: &str, host: u8) -> String {
    format!(
        "keygen --home {name} --name {name} --peer-address 192.0.2.{host}:1 --client-address 192.0.2.{host}:2"
    )
}

fn create_genesis(path: &Path) {
    for (name, host) in ["a", "b", "c", "d"].into_iter().zip(1..) {
        run_wulan(path, &format!("{} --bank-keys {name}-keys", format_keygen(name, host)), 0);
    }
    let member_files = "a/member.json b/member.json c/member.json d/member.json";
    run_wulan(path, &format!("genesis --name test {member_files}"), 0);
}

/// The missing data directory ends a start that has passed the check of the keys.
fn init_unstartable_home(path: &Path) {
    run_wulan(path, "init --home a --without-marker --operator-address 127.0.0.1:0", 0);
    fs::remove_dir(path.join("a/data")).unwrap();
}

#[test]
fn the_home_of_a_reachable_replica_has_no_other_secret() {
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path();
    for option in ["", "--bank-keys ./a/keys"] {
        expect_error(path, &format!("{} {option}", format_keygen("a", 1)), "outside --home");
    }
    create_genesis(path);
    assert_eq!(fs::read_dir(path.join("a")).unwrap().count(), 2);
    for name in ["admin.key", "reading.key", "tag.key"] {
        fs::copy(path.join("a-keys").join(name), path.join("b").join(name)).unwrap();
        expect_error(path, "init --home b --without-marker", &format!("b/{name}"));
    }
    init_unstartable_home(path);
    run_wulan(path, "keygen --terminal a/desk.key", 0);
    expect_error(path, "start --home a", "pay or read remittances with a/desk.key;");
}

#[test]
fn the_home_of_an_earlier_ledger_only_gets_a_warning() {
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path();
    create_genesis(path);
    let mut genesis = wulan_node::read_genesis_file(&path.join("genesis.json")).unwrap();
    genesis.parameters.rules_version = Some(6);
    fs::write(path.join("genesis.json"), serde_json::to_string(&genesis).unwrap()).unwrap();
    init_unstartable_home(path);
    fs::copy(path.join("a-keys/admin.key"), path.join("a/admin.key")).unwrap();
    let output = create_command(path, "start --home a").output().unwrap();
    let [stdout, stderr] =
        [output.stdout, output.stderr].map(|text| String::from_utf8(text).unwrap());
    assert!(
        stderr.contains("a/admin.key") && stdout.contains("does not exist"),
        "{stdout}{stderr}"
    );
}

#[test]
fn a_reachable_replica_needs_a_marker_or_the_choice_to_have_none() {
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path().canonicalize().unwrap();
    create_genesis(&path);
    expect_error(&path, "init --home a", "--marker-file is missing");
    run_wulan(&path, "init --home a --marker-file other\"volume/marker", 0);
    run_wulan(&path, "init --home b --without-marker", 0);
    let read_marker = |name| Home::read_config(&path.join(name)).unwrap().storage.marker_file;
    assert_eq!(["a", "b"].map(read_marker), [Some(path.join("other\"volume/marker")), None]);
    // After the loss of a disk, the config keeps the choice.
    run_wulan(&path, "init --home b", 0);
    expect_error(&path, "init --home b --marker-file marker", "set storage.marker_file");
}

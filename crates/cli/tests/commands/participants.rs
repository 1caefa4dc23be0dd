//! Observers and banks without a replica join and leave a running ledger.

use std::fs;
use std::path::Path;
use std::process::Stdio;

use rustix::process::Signal;
use serde_json::Value;
use wulan_client::{
    Client, ClientOptions, Cluster, FeedEnd, FeedOptions, RemittanceKeys, Settlement,
};
use wulan_types::{BankId, Ed25519, Operation, Outcome, PageScope, Rejection, SignatureScheme};

use crate::harness::{
    ProcessGroup, Testnet, create_command, expect_error, run_wulan, submit_proposal, wait_until,
};
use crate::ports::reserve_ports;

/// Creates the home `node-NODE`. `options` may name its bank.
pub fn register_node(directory: &Path, node: u16, options: &str) {
    let home = directory.join(format!("node-{node}"));
    fs::create_dir(&home).unwrap();
    let port = reserve_ports(&home);
    let [peer, client, operator] = [0, 1, 2].map(|offset| format!("127.0.0.1:{}", port + offset));
    let addresses =
        format!("--peer-address {peer} --client-address {client} --operator-address {operator}");
    run_wulan(
        directory,
        &format!("register node --home node-{node} --node {node} {addresses} {options}"),
        0,
    );
}

pub fn start_node(directory: &Path, node: u16) -> ProcessGroup {
    let mut command = create_command(directory, &format!("start --home node-{node}"));
    ProcessGroup::spawn_command(command.stderr(Stdio::null()))
}

#[track_caller]
pub fn wait_for_status(
    directory: &Path,
    home: &str,
    description: &str,
    condition: impl Fn(&Value) -> bool,
) {
    wait_until(description, || {
        let output = create_command(directory, &format!("status --home {home}")).output().unwrap();
        serde_json::from_slice(&output.stdout).is_ok_and(|status| condition(&status))
    });
}

/// Pays from bank 0 to bank 1, and waits until the observer has the block.
fn pay_and_wait(directory: &Path, text: &str) {
    let result = run_wulan(
        directory,
        &format!("transfer --from 0-1 --to 1-1 --amount 7 --remittance {text}"),
        0,
    );
    let height = result["receipt"]["certificate"]["header"]["height"].as_u64();
    wait_for_status(directory, "node-9", "the observer has the payment", |status| {
        status["certified_height"].as_u64() >= height
            && status["standing"] == "observing"
            && status["history"]["missing_block_count"] == 0
    });
}

fn list_remittances(directory: &Path, arguments: &str) -> Vec<String> {
    let output = create_command(directory, arguments).output().unwrap();
    assert!(output.status.success(), "{output:?}");
    let pages = serde_json::Deserializer::from_slice(&output.stdout).into_iter::<Value>();
    let rows = pages.flat_map(|page| page.unwrap()["rows"].as_array().cloned().unwrap_or_default());
    rows.filter_map(|row| Some(row["remittance"].as_str()?.to_owned())).collect()
}

fn create_client(directory: &Path, key_path: &str) -> Client {
    let genesis = wulan_node::read_genesis_file(&directory.join("genesis.json")).unwrap();
    let key = fs::read_to_string(directory.join(key_path)).unwrap();
    let signer = Ed25519.create_signer(&hex::FromHex::from_hex(key.trim()).unwrap());
    let remittance_keys = RemittanceKeys::read_beside(directory.join(key_path)).unwrap().into();
    let options = ClientOptions { remittance_keys, ..Default::default() };
    Client::new(Cluster::new(genesis.into()).unwrap(), signer, 0, options)
}

/// Reads a range of the feed that ends before `bank` was added.
fn read_first_block(directory: &Path, bank: u16) {
    tokio::runtime::Runtime::new().unwrap().block_on(async {
        let client = create_client(directory, &format!("bank-{bank}/admin.key"));
        let options = FeedOptions { end: FeedEnd::Height(1), ..FeedOptions::default() };
        let mut stream = client.stream_feed(PageScope::Bank(BankId(bank)), options);
        let page = stream.receive_page().await.unwrap().unwrap().page;
        assert_eq!((page.rows.len(), page.next.height), (0, 2));
    });
}

#[test]
fn an_observer_follows_the_ledger_and_serves_a_feed_without_the_members() {
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path();
    let testnet = Testnet::start_with_options(path, "--policy fixed:pbft:full");
    run_wulan(path, "transfer --from 0-1 --to 1-1 --amount 7 --remittance first", 0);
    register_node(path, 9, "");
    let observer = start_node(path, 9);
    wait_for_status(path, "node-9", "the observer has started", |status| {
        status["problem"] == "unconnected"
    });
    submit_proposal(path, "add-node node-9/node.json", 0..3, 0);
    expect_error(
        path,
        "admin propose add-node node-9/node.json --output again.json",
        "has existed",
    );
    expect_error(path, "admin propose remove-node --node 2 --output wrong.json", "is a member");
    pay_and_wait(path, "second");
    drop(observer);
    let _observer = start_node(path, 9);
    pay_and_wait(path, "third");
    pay_and_wait(path, "fourth");
    // A member takes the request that the observer refuses.
    run_wulan(path, "transfer --from 0-1 --to 2-1 --amount 1 --observer node-9/node.json", 0);

    (0..4).for_each(|bank| testnet.send_signal(bank, Signal::STOP));
    // Only f + 1 replicas can confirm that a page is the last one.
    let feed = "feed 1 --limit 3 --key bank-1/terminal.key --observer node-9/node.json";
    assert_eq!(list_remittances(path, feed), ["first", "second", "third"]);
    (0..4).for_each(|bank| testnet.send_signal(bank, Signal::CONT));
    run_wulan(path, "audit --home node-9", 0);

    wait_for_status(path, "node-9", "the links are back", |status| status["is_ready"] == true);
    let mut search = create_command(path, "find-payment --home node-9 --bank 0 --reference NONE");
    let mut search = search.stdout(Stdio::null()).spawn().unwrap();
    // It needs a later block, and an idle cluster has few.
    wait_until("the search has ended", || {
        run_wulan(path, "balance 0-1", 0);
        search.try_wait().unwrap().is_some()
    });
    assert_eq!(search.wait().unwrap().code(), Some(3));
    submit_proposal(path, "remove-node --node 9", 0..3, 0);
    wait_for_status(path, "node-9", "the links are closed", |status| {
        status["problem"] == "unconnected"
    });
}

#[test]
fn an_observer_of_coded_batches_takes_snapshots_and_decodes_remittances() {
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path();
    let _testnet = Testnet::start_with_options(path, "--policy fixed:pbft:coded");
    register_node(path, 9, "--bank 1");
    submit_proposal(path, "add-node node-9/node.json", 0..3, 0);
    let observer = start_node(path, 9);
    let text = "x".repeat(600);
    pay_and_wait(path, &text);
    wait_for_status(path, "node-9", "the observer has a snapshot", |status| {
        status["snapshot_height"].as_u64() > Some(0)
    });
    drop(observer);
    let _observer = start_node(path, 9);
    pay_and_wait(path, &text);
    let feed = "feed 1 --key bank-1/terminal.key --observer node-9/node.json";
    assert_eq!(list_remittances(path, feed), [text.clone(), text]);
    assert_eq!(run_wulan(path, "status --home node-9", 0)["history"]["missing_share_count"], 0);
    std::fs::remove_file(path.join("node-9/replica.key")).unwrap();
    run_wulan(path, "audit --home node-9", 0);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_new_bank_reads_a_remittance_that_was_signed_before_it_joined() {
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path();
    let _testnet = Testnet::start_cluster(path);
    run_wulan(path, "register bank --directory bank-4 --name New --bank 4", 0);
    let client = create_client(path, "bank-0/terminal.key");
    let sign_credit = |reference: Option<&str>, text: &str| {
        let [from, to] = ["0-1", "4-1"].map(|account| account.parse().unwrap());
        let (reference, text) = (reference.map(|own| own.parse().unwrap()), text.as_bytes());
        client.sign_request(Operation::create_transfer(from, to, 1, reference, text), text)
    };
    let settle_request = async |request| match client.settle_request(request).await {
        Settlement::Saved(receipt) => receipt.proof.entry.outcome,
        other => panic!("the settlement is {other:?}, expected a receipt"),
    };
    let error = sign_credit(None, "plain").unwrap_err().to_string();
    assert!(error.contains("bank 4 does not exist"), "{error}");
    assert!(!client.has_recent_key_directory());
    let outcome = settle_request(sign_credit(Some("A"), "rejected").unwrap()).await;
    assert_eq!(outcome, Outcome::Rejected(Rejection::UnknownAccount));

    let early = sign_credit(Some("B"), "early").unwrap();
    submit_proposal(path, "add-bank bank-4/bank.json", 0..3, 0);
    run_wulan(path, "admin open-account 4-1 --key bank-4/admin.key", 0);
    assert_eq!(settle_request(early).await, Outcome::Settled);
    assert_eq!(settle_request(sign_credit(None, "plain").unwrap()).await, Outcome::Settled);
    assert_eq!(list_remittances(path, "feed 4 --key bank-4/admin.key"), ["early", "plain"]);
}

#[test]
fn a_bank_without_a_replica_joins_pays_and_is_closed() {
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path();
    let _testnet = Testnet::start_cluster(path);
    expect_error(path, "register bank --directory bank-4 --name New --bank 3", "bank 3 exists");
    run_wulan(path, "register bank --directory bank-4 --name New --bank 4", 0);
    let run_as_new_bank = |arguments: &str, code| {
        run_wulan(path, &format!("{arguments} --key bank-4/admin.key"), code)
    };
    expect_error(path, "balance 4-1 --key bank-4/admin.key", "bank 4 does not exist");
    // The new bank's feed must not have this close.
    submit_proposal(path, "close-day --day 1", 0..3, 0);
    submit_proposal(path, "add-bank bank-4/bank.json", 0..3, 0);
    // Another machine has only the genesis.
    fs::remove_file(path.join("genesis.participants.json")).unwrap();
    run_as_new_bank("admin open-account 4-1", 0);
    fs::remove_file(path.join("genesis.participants.json")).unwrap();
    let rows = "from,to,amount,reference\n0-1,4-1,1,listed\n";
    fs::write(path.join("list.csv"), rows).unwrap();
    let result = run_wulan(path, "transfer --file list.csv --dry-run", 1);
    // The error ends with the two lines that the list lacks.
    let (_, preamble) = result["error"].as_str().unwrap().split_once('\n').unwrap();
    fs::write(path.join("list.csv"), format!("{preamble}\n{rows}")).unwrap();
    run_wulan(path, "transfer --file list.csv --dry-run", 0);
    let credit = "transfer --from 0-1 --to 4-1 --amount 50 --remittance welcome";
    run_wulan(path, credit, 0);
    let debit = "transfer --from 4-1 --to 1-1 --amount 20 --reference first --remittance thanks";
    run_as_new_bank(debit, 0);
    assert_eq!(run_as_new_bank(debit, 0)["is_repeat"], true);
    assert_eq!(list_remittances(path, "feed 4 --key bank-4/admin.key"), ["welcome", "thanks"]);
    read_first_block(path, 4);
    let positions = run_as_new_bank("net-positions", 0);
    assert_eq!(positions["positions"], serde_json::json!([null, null, null, null, 30]));

    submit_proposal(path, "close-day --day 2", 0..3, 0);
    run_as_new_bank("statement 4 --day 2 --output day.json", 0);
    run_wulan(path, "verify-statement day.json", 0);
    run_wulan(path, "admin propose close-bank --bank 4 --output close.json", 0);
    expect_error(path, "admin approve close.json --key bank-4/admin.key", "not a member");
    submit_proposal(path, "close-bank --bank 4", 0..3, 0);
    assert_eq!(run_wulan(path, credit, 3)["code"], "bank_suspended");
    submit_proposal(
        path,
        "replace-keys --bank 4 --new-admin-key bank-4/new.key --keep-all-terminals",
        0..3,
        0,
    );
    run_wulan(path, "transfer --from 4-1 --to 0-1 --amount 30 --key bank-4/new.key", 0);
    assert_eq!(run_wulan(path, "members", 0)["banks"][4]["is_closed"], true);
}

#[test]
fn a_bank_without_accounts_has_a_statement_that_replays_and_a_new_key_that_is_confirmed() {
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path();
    let _testnet = Testnet::start_cluster(path);
    run_wulan(path, "register bank --directory bank-4 --name New --bank 4", 0);
    submit_proposal(path, "add-bank bank-4/bank.json", 0..3, 0);
    submit_proposal(path, "close-day --day 1", 0..3, 0);
    run_wulan(path, "statement 4 --day 1 --output day.json --key bank-4/admin.key", 0);
    wait_until("bank 0 has stored the day", || {
        let command = &mut create_command(path, "verify-statement day.json --home bank-0");
        command.output().unwrap().status.success()
    });

    let action = "replace-keys --bank 4 --new-admin-key bank-4/new.key --keep-all-terminals";
    run_wulan(path, &format!("admin propose {action} --output replace.json"), 0);
    run_wulan(path, "admin confirm replace.json --timeout 1", 5);
    for bank in 0..3 {
        let options = format!("--key bank-{bank}/admin.key --output {bank}.json");
        run_wulan(path, &format!("admin approve replace.json {options}"), 0);
    }
    run_wulan(path, "admin submit replace.json 0.json 1.json 2.json --key bank-0/admin.key", 0);
    for key in ["bank-0/terminal.key", "bank-4/new.key"] {
        run_wulan(path, &format!("admin confirm replace.json --key {key}"), 0);
    }
}

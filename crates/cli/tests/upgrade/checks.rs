//! What every upgrade of the sample must preserve.

use std::collections::{BTreeMap, BTreeSet};
use std::process::Command;
use std::sync::Arc;

use serde_json::Value;
use wulan_types::*;

use crate::cluster::{BANKS, Cluster};

const GENESIS_BALANCE: u64 = 1_000_000;
/// Opened, funded and debited before the kill, which left it this balance.
pub const OPENED_ACCOUNT: AccountId = AccountId { bank: 0, number: 100 };
pub const OPENED_BALANCE: u64 = 4_000;

/// Returns the exit code and the result of a command that reads the home directory of `bank`.
pub fn run_wulan(cluster: &Cluster, bank: ReplicaId, arguments: &str) -> (i32, Value) {
    let output = Command::new(env!("CARGO_BIN_EXE_wulan"))
        .args(arguments.split_whitespace())
        .arg("--json")
        .env("WULAN_HOME", format!("bank-{bank}"))
        .env("WULAN_GENESIS", "genesis.json")
        .current_dir(cluster.get_path())
        .output()
        .unwrap();
    (output.status.code().unwrap(), serde_json::from_slice(&output.stdout).unwrap())
}

/// Returns the requests in the batches that bank 0 logged after its snapshot. Some were executed,
/// some are in blocks that only bank 0 logged, and some were pending.
pub fn read_logged_requests(cluster: &Cluster) -> Vec<Request> {
    let mut requests = BTreeMap::new();
    let mut collect_requests = |record| {
        if let Record::Batch(batch) = record {
            requests.extend(batch.list_full_requests().map(|request| (request.digest, request)));
        }
    };
    cluster.open_disk(0).replay_records(&mut collect_requests).unwrap();
    requests.into_values().collect()
}

/// Signs a request byte by byte, as the wire format of release 0.1.0 describes it.
fn sign_request(cluster: &Cluster, index: usize, operation: &[u8]) -> Request {
    let seed = std::fs::read_to_string(cluster.get_path().join("terminal.key")).unwrap();
    let signer = Ed25519.create_signer(&seed.trim().parse::<Digest>().unwrap().0);
    let body = [
        &[1][..],
        &cluster.open_home(0).genesis.compute_cluster_id().0,
        &signer.get_public_key().0,
        &(cluster.get_unix_time() + index as Micros).to_le_bytes(),
        operation,
        &0u32.to_le_bytes(),
    ]
    .concat();
    let signature = signer.sign_digest(&hash_bytes("request", &body));
    Request::decode([&body[..], &signature.0].concat().into()).unwrap()
}

pub fn encode_account(account: AccountId) -> Vec<u8> {
    [&account.bank.to_le_bytes()[..], &account.number.to_le_bytes()].concat()
}

/// Sends the sample's requests again, and new ones, and compares bank 0's balances with the history.
pub fn check_payments(cluster: &mut Cluster, bank: ReplicaId, logged_requests: &[Request]) {
    let receipts = cluster.submit_requests(bank, logged_requests);
    assert!(receipts.iter().all(|receipt| receipt.proof.entry.outcome == Outcome::Settled));
    let mut balances: BTreeMap<_, _> =
        (0..10).map(|number| (AccountId { bank: 0, number }, GENESIS_BALANCE)).collect();
    for (from, _, amount) in logged_requests.iter().filter_map(|own| own.operation.get_transfer()) {
        *balances.get_mut(&from).unwrap() -= amount;
    }
    balances.insert(OPENED_ACCOUNT, OPENED_BALANCE - 1);

    let payee = encode_account(AccountId { bank: 2, number: 0 });
    let transfers = [OPENED_ACCOUNT, AccountId { bank: 0, number: 9 }]
        .map(|from| [&[0][..], &encode_account(from), &payee, &1u64.to_le_bytes()].concat());
    let outcomes = execute_operations(cluster, bank, &transfers);
    assert_eq!(outcomes, [Outcome::Settled, Outcome::Rejected(Rejection::AccountFrozen)]);
    let reads: Vec<_> =
        balances.keys().map(|&account| [vec![1], encode_account(account)].concat()).collect();
    let expected: Vec<_> = balances.into_values().map(Outcome::Balance).collect();
    assert_eq!(execute_operations(cluster, bank, &reads), expected);
}

pub fn execute_operations(
    cluster: &mut Cluster,
    bank: ReplicaId,
    operations: &[Vec<u8>],
) -> Vec<Outcome> {
    let requests: Vec<_> = (operations.iter().enumerate())
        .map(|(index, operation)| sign_request(cluster, index, operation))
        .collect();
    let receipts = cluster.submit_requests(bank, &requests);
    receipts.iter().map(|receipt| receipt.proof.entry.outcome).collect()
}

/// Waits until all four replicas hold the whole history, which must extend `old_history` and leave
/// version 1 after `boundary_height`.
pub fn check_history(cluster: &mut Cluster, old_history: &[Arc<Block>], boundary_height: Height) {
    cluster.run_until_ready(&BANKS);
    let heights = BANKS.map(|bank| cluster.get_status(bank).unwrap().certified_height);
    assert!(heights.iter().all(|&height| height > boundary_height), "ready at {heights:?}");
    let height = heights.into_iter().max().unwrap();
    cluster
        .run_until(|cluster| BANKS.iter().all(|&bank| cluster.holds_history_up_to(bank, height)));
    for status in BANKS.map(|bank| cluster.get_status(bank).unwrap()) {
        assert_eq!((status.rules_version, status.protocol), (3, ProtocolKind::Pbft));
        assert!(status.members.iter().all(|member| member.offence_count == 0));
    }
    cluster.stop_replicas();
    let history = cluster.read_history(0);
    assert_eq!(history[..old_history.len()], *old_history);
    let last_old_block = history.iter().rfind(|block| block.decision.is_version_1());
    assert_eq!(last_old_block.unwrap().header.height, boundary_height);
    let mut executed_ids = BTreeSet::new();
    let mut entries = history.iter().flat_map(|block| &block.entries);
    assert!(entries.all(|entry| executed_ids.insert(entry.id)));
    for bank in BANKS {
        assert_eq!(cluster.read_history(bank)[..height as usize], history[..height as usize]);
        let (code, audit) = run_wulan(cluster, bank, "audit");
        assert_eq!(code, 0, "bank {bank}: {audit}");
    }
}

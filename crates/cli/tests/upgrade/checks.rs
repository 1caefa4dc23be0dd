//! What every upgrade of the sample must preserve.

use std::collections::{BTreeMap, BTreeSet};
use std::process::Command;
use std::sync::Arc;

use serde_json::Value;
use wulan_types::*;

use crate::cluster::Cluster;

/// Opened, funded and debited before the kill, which left it this balance.
pub const OPENED_ACCOUNT: AccountId = AccountId { bank: 0, number: 100 };
pub const OPENED_BALANCE: u64 = 4_000;
/// Settled in the samples from version 2 on, with `rent` as its reference and its remittance.
pub const RENT_TRANSFER: (AccountId, AccountId, u64) =
    (AccountId { bank: 0, number: 1 }, AccountId { bank: 0, number: 2 }, 7);
/// What a return has left of a transfer in the version 3 sample.
const RETURNED_TRANSFER: (AccountId, AccountId, u64) =
    (AccountId { bank: 0, number: 1 }, AccountId { bank: 2, number: 1 }, 30);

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

/// Returns the transfers in the batches that were logged after the snapshot. Some were executed,
/// some are in blocks that only bank 0 logged, and some were pending.
pub fn read_logged_requests(cluster: &Cluster) -> Vec<Request> {
    let mut requests = BTreeMap::new();
    for record in
        cluster.sample.list_banks_except(3).into_iter().flat_map(|bank| cluster.read_records(bank))
    {
        if let Record::Batch(batch) = record {
            requests.extend(batch.list_full_requests().map(|request| (request.digest, request)));
        }
    }
    requests.into_values().filter(|request| request.operation.get_transfer().is_some()).collect()
}

/// Returns all blocks of bank 0, with or without a certificate.
pub fn read_logged_blocks(cluster: &Cluster) -> Vec<Arc<Block>> {
    let mut blocks = cluster.read_history(0);
    for record in cluster.read_records(0) {
        match record {
            Record::Block(block) if block.header.height > blocks.len() as Height => {
                blocks.push(block)
            }
            _ => {}
        }
    }
    blocks
}

pub fn read_terminal_key(cluster: &Cluster) -> Arc<dyn Signer> {
    read_key(cluster, "terminal.key")
}

pub fn read_key(cluster: &Cluster, path: &str) -> Arc<dyn Signer> {
    let seed = std::fs::read_to_string(cluster.get_path().join(path)).unwrap();
    Ed25519.create_signer(&seed.trim().parse::<Digest>().unwrap().0)
}

/// Signs a request byte by byte, as the wire format of release 0.1.0 describes it.
pub fn sign_request(cluster: &Cluster, index: usize, operation: &[u8]) -> Request {
    let signer = read_terminal_key(cluster);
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
    let mut balances: BTreeMap<_, _> = (0..10)
        .map(|number| (AccountId { bank: 0, number }, cluster.sample.genesis_balance))
        .collect();
    let mut transfers: Vec<_> =
        logged_requests.iter().filter_map(|own| own.operation.get_transfer()).collect();
    transfers.extend((cluster.sample.version >= 2).then_some(RENT_TRANSFER));
    transfers.extend((cluster.sample.version >= 3).then_some(RETURNED_TRANSFER));
    for (from, to, amount) in transfers {
        *balances.get_mut(&from).unwrap() -= amount;
        balances.entry(to).and_modify(|balance| *balance += amount);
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

/// Waits until all replicas hold the whole history, whose legacy blocks must be `old_blocks`.
pub fn check_history(cluster: &mut Cluster, old_blocks: &[Arc<Block>]) {
    let banks = cluster.sample.banks;
    cluster.run_until_ready(banks);
    let list_statuses = |cluster: &Cluster| {
        Vec::from_iter(banks.iter().map(|&bank| cluster.get_status(bank).unwrap()))
    };
    let heights: Vec<_> =
        list_statuses(cluster).iter().map(|status| status.certified_height).collect();
    assert!(
        heights.iter().all(|&height| height > old_blocks.len() as Height),
        "ready at {heights:?}"
    );
    let height = heights.into_iter().max().unwrap();
    cluster
        .run_until(|cluster| banks.iter().all(|&bank| cluster.holds_history_up_to(bank, height)));
    cluster.run_until(|cluster| {
        let statuses = list_statuses(cluster);
        statuses
            .iter()
            .all(|own| own.replicated_height >= height && own.payload_backlog_blocks == 0)
    });
    for status in list_statuses(cluster) {
        assert_eq!((status.rules_version, status.protocol), (3, ProtocolKind::Pbft));
        assert!(status.members.iter().all(|member| member.offence_count == 0));
    }
    cluster.stop_replicas();
    let history = cluster.read_history(0);
    assert_eq!(history.iter().filter(|block| block.decision.is_legacy()).count(), old_blocks.len());
    assert_eq!(history[..old_blocks.len()], *old_blocks);
    assert!(
        history[old_blocks.len()..].iter().all(|block| block.decision.get_key_change().is_none())
    );
    let mut executed_ids = BTreeSet::new();
    let mut entries = history.iter().flat_map(|block| &block.entries);
    assert!(entries.all(|entry| executed_ids.insert(entry.id)));
    for &bank in banks {
        assert_eq!(cluster.read_history(bank)[..height as usize], history[..height as usize]);
        let (code, audit) = run_wulan(cluster, bank, "audit");
        assert_eq!(code, 0, "bank {bank}: {audit}");
    }
}

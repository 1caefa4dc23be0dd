//! What every upgrade of the sample must preserve.

use std::collections::{BTreeMap, BTreeSet};
use std::process::Command;
use std::sync::Arc;

use serde_json::Value;
use wulan_storage::history::HistoryReader;
use wulan_types::*;

use crate::cluster::Cluster;
use crate::legacy_log::*;

/// Opened, funded and debited before the kill, which left it this balance.
pub const OPENED_ACCOUNT: AccountId = AccountId { bank: BankId(0), number: 100 };
pub const OPENED_BALANCE: u64 = 4_000;
/// Settled in the samples from version 2 on, with `rent` as its reference and its remittance.
pub const RENT_TRANSFER: (AccountId, AccountId, u64) =
    (AccountId { bank: BankId(0), number: 1 }, AccountId { bank: BankId(0), number: 2 }, 7);
/// What a return has left of a transfer in the version 3 sample.
const RETURNED_TRANSFER: (AccountId, AccountId, u64) =
    (AccountId { bank: BankId(0), number: 1 }, AccountId { bank: BankId(2), number: 1 }, 30);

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

pub fn read_expected(cluster: &Cluster, name: &str) -> Value {
    serde_json::from_slice(
        &std::fs::read(cluster.get_path().join(format!("expected/{name}.json"))).unwrap(),
    )
    .unwrap()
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
    [&account.bank.0.to_le_bytes()[..], &account.number.to_le_bytes()].concat()
}

/// Sends the sample's requests again, and new ones, and compares bank 0's balances with the history.
pub fn check_payments(cluster: &mut Cluster, bank: ReplicaId, logged_requests: &[Request]) {
    let receipts = cluster.submit_requests(bank, logged_requests);
    assert!(receipts.iter().all(|receipt| receipt.proof.entry.outcome == Outcome::Settled));
    let mut balances: BTreeMap<_, _> = (0..10)
        .map(|number| (AccountId { bank: BankId(0), number }, cluster.sample.genesis_balance))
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

    let payee = encode_account(AccountId { bank: BankId(2), number: 0 });
    let transfers = [OPENED_ACCOUNT, AccountId { bank: BankId(0), number: 9 }]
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

/// Returns the transfers of the payment file in the logs' batches. Some were executed, some are in
/// blocks that only bank 0 logged, and some were pending.
pub fn read_logged_requests(cluster: &Cluster) -> Vec<Request> {
    let history = cluster.read_legacy_history(0);
    let snapshot_time = history[cluster.sample.snapshot_height as usize - 1].header.ledger_time;
    let frames =
        cluster.sample.banks.iter().flat_map(|&bank| read_frames(&cluster.get_data_path(bank)));
    let mut requests = BTreeMap::new();
    for frame in frames.filter(|frame| frame.kind == BATCH) {
        let batch = Batch::decode(frame.payload.into()).unwrap();
        requests.extend(batch.list_full_requests().map(|request| (request.digest, request)));
    }
    let executed = history.iter().filter(|block| block.header.ledger_time <= snapshot_time);
    executed
        .flat_map(|block| &block.entries)
        .for_each(|entry| _ = requests.remove(&entry.request_digest));
    requests.retain(|_, request| request.operation.get_transfer().is_some());
    assert!(!requests.is_empty());
    requests.into_values().collect()
}

/// Returns the headers of all blocks that bank 0 has logged, certified or not.
pub fn read_logged_headers(cluster: &Cluster) -> Vec<BlockHeader> {
    let frames = read_frames(&cluster.get_data_path(0));
    let headers =
        frames.iter().filter_map(Frame::decode_header).map(|header| (header.height, header));
    BTreeMap::from_iter(headers).into_values().collect()
}

/// Returns the last block that `bank` has logged, possibly without its entries.
pub fn read_last_block(cluster: &Cluster, bank: ReplicaId) -> Block {
    let frame =
        read_frames(&cluster.get_data_path(bank)).into_iter().rfind(Frame::is_block).unwrap();
    borsh::BorshDeserialize::deserialize(&mut &frame.payload[..]).unwrap()
}

/// Appends the record that a stable-leader protocol logged before its vote in the slot of `header`.
pub fn append_vote(cluster: &Cluster, bank: ReplicaId, header: &BlockHeader, cut: Cut) {
    let (epoch, slot, digest) = (header.epoch, header.slot, cut.compute_digest());
    let vote = Vote {
        epoch,
        configuration_digest: digest,
        kind: VoteKind::Proposal,
        view: 9,
        slot,
        digest,
    };
    let record = encode(&(0_u8, cluster.open_home(bank).create_keyring().sign_value(vote), cut));
    append_frame(&cluster.get_data_path(bank), CONSENSUS, encode(&(epoch, record)));
}

pub fn read_summary(
    cluster: &mut Cluster,
    bank: ReplicaId,
    scope: PageScope,
    period: Period,
) -> StatementSummary {
    let mut progress = None;
    for _ in 0..1_000 {
        match cluster.send_query(bank, QueryKind::StatementSummary { scope, period, progress }) {
            QueryAnswer::StatementProgress(signed) => progress = Some(signed),
            QueryAnswer::StatementSummary(signed) => return signed.value,
            answer => panic!("replica {bank} answered {answer:?}"),
        }
    }
    panic!("replica {bank} never completes the summary");
}

/// Returns the last legacy header, and the first one of version 5.
pub fn find_boundary(history: &[Arc<Block>]) -> (&BlockHeader, &BlockHeader) {
    let mut pairs = history.windows(2).map(|pair| (&pair[0].header, &pair[1].header));
    pairs.find(|(last, first)| first.epoch == last.epoch + UPGRADE_EPOCH_GAP).unwrap()
}

/// Waits until all replicas hold the whole history, stops them, and returns that of bank 0. Its legacy
/// blocks must have `old_headers`. From version 3 on, the logged votes may force further ones.
pub fn check_history(cluster: &mut Cluster, old_headers: &[BlockHeader]) -> Vec<Arc<Block>> {
    let banks = cluster.sample.banks;
    cluster.run_until_ready(banks);
    let height = cluster.get_status(0).unwrap().certified_height;
    cluster.run_until(|cluster| {
        banks.iter().all(|&bank| {
            cluster.holds_history_up_to(bank, height)
                && cluster.get_status(bank).unwrap().fault_margin == 1
        })
    });
    let read_blocks = |store: &dyn HistoryReader, height| {
        Vec::from_iter((1..=height).map(|height| store.read_block(height).unwrap().0))
    };
    let common_history = read_blocks(cluster.get_store(0), height);
    for &bank in banks {
        let status = cluster.get_status(bank).unwrap();
        assert_eq!((status.rules_version, status.protocol), (5, ProtocolKind::Pbft));
        assert!(status.members.iter().all(|member| member.offence_count == 0));
        assert!(
            read_blocks(cluster.get_store(bank), height) == common_history,
            "bank {bank} has other blocks"
        );
    }
    cluster.stop_replicas();
    let directory = wulan_storage::HistoryDirectory::open(&cluster.get_data_path(0)).unwrap();
    if let Some(legacy) = wulan_migration::open_legacy_history(&cluster.get_data_path(0)).unwrap() {
        directory.attach_legacy_history(Arc::new(legacy));
    }
    let history = read_blocks(&directory, *directory.get_heights().end());
    assert!(history.iter().map(|block| &block.header).take(old_headers.len()).eq(old_headers));
    let legacy_count = find_boundary(&history).0.height as usize;
    assert!(
        legacy_count == old_headers.len() || cluster.sample.version >= 3,
        "{legacy_count} legacy blocks"
    );
    assert!(history[legacy_count..].iter().all(|block| block.decision.get_key_change().is_none()));
    let mut executed_ids = BTreeSet::new();
    assert!(
        history.iter().flat_map(|block| &block.entries).all(|entry| executed_ids.insert(entry.id))
    );
    for &bank in banks {
        let (code, audit) = run_wulan(cluster, bank, "audit");
        assert_eq!(code, 0, "bank {bank}: {audit}");
    }
    history
}

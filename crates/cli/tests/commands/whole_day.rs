//! One business day of seven banks under load, with stolen keys, a move and the close.

use std::collections::BTreeMap;
use std::fs;
use std::path::Path;
use std::process::Stdio;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::mpsc::{Sender, channel};
use std::time::Duration;

use serde::Deserialize;
use serde_json::Value;
use wulan_client::{Client, Cluster, Resolution};
use wulan_types::*;

use crate::harness::*;
use crate::history::edit_config;
use crate::ports::reserve_ports;

const BANK_COUNT: ReplicaId = 7;
/// Excludes bank 3, whose admin key is stolen.
const QUORUM: [usize; 5] = [0, 1, 2, 4, 5];
const PAYMENT_INTERVAL: Duration = Duration::from_millis(20);
const WORKERS_PER_BANK: u32 = 2;

/// The cells of a statement's row that a bank compares with its own records.
#[derive(Debug, PartialEq, Deserialize)]
struct BookedPayment {
    height: Height,
    index: u32,
    debit: u64,
    credit: u64,
    reference: String,
    remittance: String,
}

fn create_signer(seed: &str) -> Arc<dyn Signer> {
    Ed25519.create_signer(&seed.trim().parse::<Digest>().unwrap().0)
}

/// Pays with a client that knows only the genesis, and reports each first settlement.
async fn send_payments(
    client: Client,
    from: AccountId,
    is_stopped: Arc<AtomicBool>,
    books: Sender<(EntryPosition, Operation)>,
) {
    for number in (0u32..).take_while(|_| !is_stopped.load(Relaxed)) {
        let to = AccountId {
            bank: BankId(rand::random_range(0..BANK_COUNT)),
            number: 100 + number % 10,
        };
        let (text, amount) = (format!("{from}/{number}"), rand::random_range(1..1_000));
        let operation =
            Operation::create_transfer(from, to, amount, text.parse().ok(), text.as_bytes());
        let receipt = loop {
            tokio::time::sleep(PAYMENT_INTERVAL).await;
            let request = client.sign_request(operation.clone(), text.as_bytes()).unwrap();
            if let Resolution::Saved(receipt) = client.submit_request(request).await {
                break receipt;
            }
        };
        let position = match receipt.proof.entry.outcome {
            Outcome::Settled => receipt.get_position(),
            Outcome::AlreadySettled { height, index } => EntryPosition { height, index },
            Outcome::Rejected(Rejection::BankSuspended)
                if from.bank == BankId(3) || to.bank == BankId(3) =>
            {
                continue;
            }
            outcome => panic!("{operation:?} has the outcome {outcome:?}"),
        };
        books.send((position, operation)).unwrap();
    }
}

fn start_replica(path: &Path, home: &str) -> ProcessGroup {
    let mut command = create_command(path, &format!("start --home {home}"));
    let replica = ProcessGroup::spawn_command(command.stderr(Stdio::null()));
    run_wulan(path, &format!("status --home {home} --wait 90"), 0);
    replica
}

/// Returns the position of the one payment that the stolen key makes.
fn replace_stolen_admin_key(path: &Path) -> EntryPosition {
    let debit = "transfer --from 3-7 --to 0-7 --amount 4242 --key bank-3/admin.key";
    let receipt: Receipt =
        serde_json::from_value(run_wulan(path, debit, 0)["receipt"].take()).unwrap();
    submit_proposal(path, "suspend --bank 3", QUORUM, 0);
    assert_eq!(run_wulan(path, debit, 3)["code"], "bank_suspended");
    submit_proposal(
        path,
        "replace-keys --bank 3 --new-admin-key admin.key --keep-genesis-terminals",
        QUORUM,
        0,
    );
    submit_proposal(path, "reinstate --bank 3", QUORUM, 0);
    wait_for_replicas(path, 0..BANK_COUNT.into());
    assert_eq!(run_wulan(path, debit, 4)["code"], "unknown_terminal");
    fs::rename(path.join("admin.key"), path.join("bank-3/admin.key")).unwrap();
    receipt.get_position()
}

/// Verifies the files of `bank` in `directory`, and returns the rows that `books` lack.
fn reconcile_statement(
    directory: &Path,
    bank: ReplicaId,
    books: &BTreeMap<EntryPosition, Operation>,
) -> Vec<EntryPosition> {
    let report = run_wulan(directory, "verify-statement statement.csv", 0);
    let day = run_wulan(directory, "verify-positions positions.json", 0);
    let positions: Vec<i64> = serde_json::from_value(day["positions"].clone()).unwrap();
    assert_eq!(positions.iter().sum::<i64>(), 0);
    assert_eq!(report["net_position"], positions[usize::from(bank)].to_string());
    let mut reader = csv::Reader::from_path(directory.join("statement.csv")).unwrap();
    let mut rows: BTreeMap<_, _> = (reader.deserialize::<BookedPayment>().flatten())
        .map(|row| (EntryPosition { height: row.height, index: row.index }, row))
        .collect();
    assert_eq!(report["summary"]["row_count"], rows.len());
    let end = EntryPosition { height: day["height"].as_u64().unwrap() + 1, index: 0 };
    for (position @ &EntryPosition { height, index }, operation) in books.range(..end) {
        let (from, to, amount) = operation.get_transfer().unwrap();
        let [debit, credit] =
            [from, to].map(|account| if account.bank == BankId(bank) { amount } else { 0 });
        let reference = format!("'{}", operation.get_reference().unwrap());
        let expected = BookedPayment {
            height,
            index,
            debit,
            credit,
            remittance: reference.clone(),
            reference,
        };
        assert_eq!(rows.remove(position), (debit + credit > 0).then_some(expected));
    }
    rows.into_keys().collect()
}

#[test]
fn seven_banks_reconcile_a_day_with_stolen_keys_and_a_moved_replica() {
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path();
    let testnet = Testnet::start_with_options(path, "--replicas 7");
    let runtime =
        tokio::runtime::Builder::new_multi_thread().worker_threads(1).enable_all().build().unwrap();
    let genesis = Arc::new(wulan_node::read_genesis_file(&path.join("genesis.json")).unwrap());
    let (is_stopped, (sender, settlements)) = (Arc::new(AtomicBool::new(false)), channel());
    let mut workers = Vec::new();
    for bank in 0..BANK_COUNT {
        let seed = fs::read_to_string(path.join(format!("bank-{bank}/terminal.key"))).unwrap();
        let cluster = Cluster::new(genesis.clone()).unwrap();
        let client =
            Client::new(cluster, create_signer(&seed), bank, create_client_options(path, bank));
        for from in (0..WORKERS_PER_BANK).map(|number| AccountId { bank: BankId(bank), number }) {
            workers.push(runtime.spawn(send_payments(
                client.clone(),
                from,
                is_stopped.clone(),
                sender.clone(),
            )));
        }
    }
    let mut books = BTreeMap::new();
    let mut wait_for_payments = || {
        books.extend(settlements.try_iter());
        let mut counts = [0; BANK_COUNT as usize];
        wait_until("every bank has settled new payments", || {
            for (position, operation) in settlements.try_iter() {
                counts[usize::from(operation.get_transfer().unwrap().0.bank)] += 1;
                books.insert(position, operation);
            }
            counts.iter().all(|&count| count > 2 * WORKERS_PER_BANK)
        });
    };

    submit_proposal(path, "replication --pin coded", QUORUM, 0);
    wait_for_payments();
    let stolen_position = replace_stolen_admin_key(path);
    wait_for_payments();

    submit_proposal(path, "replace-keys --bank 5 --new-replica-key replica.key", QUORUM, 0);
    testnet.kill_replica(5);
    let stolen_keys: Value =
        serde_json::from_slice(&fs::read(path.join("bank-5/replica.key")).unwrap()).unwrap();
    fs::rename(path.join("replica.key"), path.join("bank-5/replica.key")).unwrap();
    let rekeyed_replica = start_replica(path, "bank-5");
    wait_for_payments();

    let [peer, client] =
        [0, 1].map(|offset| format!("127.0.0.1:{}", reserve_ports(path) + 4 * BANK_COUNT + offset));
    let addresses = format!("--peer-address {peer} --client-address {client}");
    run_wulan(path, &format!("admin set-addresses {addresses} --key bank-6/admin.key"), 0);
    testnet.kill_replica(6);
    edit_config(path, 6, |config| {
        config.insert("peer_listen_address".into(), peer.into());
        config.insert("client_listen_address".into(), client.into());
    });
    let moved_replica = start_replica(path, "bank-6");
    // Every quorum now includes the new keys and the new address.
    [1, 2].into_iter().for_each(|bank| testnet.kill_replica(bank));
    wait_for_payments();

    submit_proposal(path, "close-day --day 1", 2..7, 0);
    wait_for_payments();
    wait_for_replicas(path, [0, 3, 4, 5, 6]);
    for bank in 0..BANK_COUNT {
        let options = format!("--day 1 --key bank-{bank}/admin.key --output auditor-{bank}");
        run_wulan(path, &format!("net-positions {options}/positions.json"), 0);
        run_wulan(path, &format!("statement {bank} {options}/statement.csv"), 0);
        for name in ["genesis.json", "genesis.changes.json"] {
            fs::copy(path.join(name), path.join(format!("auditor-{bank}/{name}"))).unwrap();
        }
    }
    let statement = run_wulan(path, "statement 5-0 --day 1 --key bank-5/terminal.key", 0);
    is_stopped.store(true, Relaxed);
    wait_until("the load has ended", || workers.iter().all(|worker| worker.is_finished()));
    workers.into_iter().for_each(|worker| runtime.block_on(worker).unwrap());
    books.extend(settlements.try_iter());
    testnet.stop_cluster();
    drop((rekeyed_replica, moved_replica));

    for bank in 0..BANK_COUNT {
        let unexplained = reconcile_statement(&path.join(format!("auditor-{bank}")), bank, &books);
        assert_eq!(unexplained, Vec::from_iter([0, 3].contains(&bank).then_some(stolen_position)));
    }
    run_wulan(path, "verify-statement auditor-3/statement.csv --home bank-0", 0);

    let mut statement: Statement = serde_json::from_value(statement).unwrap();
    let StatementCertificate { summary, signatures } = &mut statement.certificate;
    let stolen_signer = create_signer(stolen_keys["signing_seed"].as_str().unwrap());
    signatures.retain(|&(signer, _)| signer != 5);
    signatures.truncate(2);
    signatures.push((
        5,
        stolen_signer.sign_digest(&summary.compute_digest(&genesis.compute_cluster_id())),
    ));
    signatures.sort_by_key(|&(signer, _)| signer);
    fs::write(path.join("retired.json"), serde_json::to_vec(&statement).unwrap()).unwrap();
    run_wulan(path, "verify-statement retired.json", 6);
}

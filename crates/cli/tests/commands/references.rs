//! The reference table across a restart, pruning, damage and a change of its limits.

use std::fs;
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::sync::Arc;

use wulan_client::{Client, ClientError, Cluster, Resolution};
use wulan_ledger::REFERENCE_PAGE_LENGTH;
use wulan_storage::HistoryDirectory;
use wulan_storage::history::HistoryReader;
use wulan_types::*;

use crate::harness::{
    Testnet, create_client_options, run_wulan, submit_proposal, wait_for_replicas, wait_until,
};
use crate::history::{
    archive_and_prune, create_testnet, create_testnet_with_references, start_archive,
};
use crate::recovery::start_last_replica;

/// A blocking client of one key.
pub struct Payer {
    runtime: tokio::runtime::Runtime,
    client: Client,
}

impl Payer {
    pub fn new(path: &Path, bank: ReplicaId, key_name: &str) -> Self {
        let genesis = fs::read_to_string(path.join("genesis.json")).unwrap();
        let cluster = Cluster::new(Arc::new(Genesis::parse_json(&genesis).unwrap())).unwrap();
        let key = fs::read_to_string(path.join(format!("bank-{bank}/{key_name}"))).unwrap();
        let signer = Ed25519.create_signer(&hex::FromHex::from_hex(key.trim()).unwrap());
        let runtime = tokio::runtime::Runtime::new().unwrap();
        Self {
            runtime,
            client: Client::new(cluster, signer, bank, create_client_options(path, bank)),
        }
    }

    fn sign_transfer(&self, transfer: &ReferencedTransfer) -> wulan_types::Request {
        let operation = Operation::ReferencedTransfer(transfer.clone().into());
        self.client.sign_request(operation, b"rent").unwrap()
    }

    fn submit_transfer(&self, transfer: &ReferencedTransfer) -> Box<Receipt> {
        match self.runtime.block_on(self.client.submit_request(self.sign_transfer(transfer))) {
            Resolution::Saved(receipt) => receipt,
            resolution => panic!("the resolution is {resolution:?}, expected a receipt"),
        }
    }

    pub fn send_query(&self, kind: QueryKind) -> Result<QueryAnswer, ClientError> {
        self.runtime.block_on(self.client.send_query(kind))
    }

    fn look_up_proof(&self, reference: &str) -> Option<EntryProof> {
        let lookup =
            self.runtime.block_on(self.client.look_up_reference(reference.parse().unwrap()));
        lookup.unwrap().receipt.map(|receipt| receipt.proof)
    }

    /// Asks one replica.
    fn read_statuses(&self, transfers: Vec<ReferencedTransfer>) -> Vec<PaymentStatus> {
        let subjects = transfers.iter().filter_map(|transfer| {
            StatusSubject::from_operation(&self.sign_transfer(transfer).operation)
        });
        match self.send_query(QueryKind::PaymentStatuses { subjects: subjects.collect() }) {
            Ok(QueryAnswer::PaymentStatuses { statuses, .. }) => statuses,
            answer => panic!("{answer:?}"),
        }
    }
}

fn create_transfer(reference: &str, amount: u64) -> ReferencedTransfer {
    let (from, to) = ("0-1".parse().unwrap(), "1-1".parse().unwrap());
    ReferencedTransfer::new(
        from,
        to,
        amount,
        Reference::parse_for_lookup(reference).unwrap(),
        b"rent",
    )
}

#[test]
fn a_payment_is_found_by_its_reference_after_a_restart_and_in_the_archive() {
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path();
    create_testnet(path);
    let testnet = Testnet::start_cluster(path);
    let (payer, transfer) = (Payer::new(path, 0, "terminal.key"), create_transfer("INV-1", 7));
    let first = payer.submit_transfer(&transfer);
    let (height, index) = (first.certificate.header.height, first.proof.index);
    assert_eq!(payer.look_up_proof("INV-1").as_ref(), Some(&first.proof));
    assert_eq!(payer.look_up_proof("INV-2"), None);
    assert_eq!(Payer::new(path, 1, "terminal.key").look_up_proof("INV-1"), None);
    assert_eq!(
        run_wulan(path, "find-payment --bank 1 --reference INV-1", 3)["status"],
        "not_found"
    );
    let forms = ["Caf\u{e9}", "Cafe\u{301}"];
    let proofs = forms.map(|form| payer.submit_transfer(&create_transfer(form, 1)).proof);
    wait_until("replica 0 has stored both forms", || {
        let reader = HistoryDirectory::open(&path.join("bank-0/data")).unwrap();
        reader
            .get_heights()
            .flat_map(|height| reader.read_block(height))
            .any(|(block, _)| block.entries.contains(&proofs[1].entry))
    });
    for (index, form) in forms.into_iter().enumerate() {
        let command = format!("find-payment --bank 0 --reference {form} --receipt {index}.json");
        assert_eq!(run_wulan(path, &command, 0)["receipts"].as_array().unwrap().len(), 2);
        let receipt = &run_wulan(path, &format!("verify-receipt {index}.json"), 0)["receipt"];
        assert_eq!(receipt["proof"], serde_json::to_value(&proofs[index]).unwrap());
    }
    testnet.stop_cluster();

    let _testnet = Testnet::start_cluster(path);
    let payer = Payer::new(path, 0, "admin.key");
    let position = EntryPosition { height, index };
    let _archive = start_archive(path, 0);
    archive_and_prune(path, height);
    let outcome = payer.submit_transfer(&transfer).proof.entry.outcome;
    assert_eq!(outcome, Outcome::AlreadySettled { height, index });
    let transfers = vec![transfer, create_transfer("INV-1", 8), create_transfer("INV-2", 7)];
    use PaymentStatus::{Conflict, Settled, Unused};
    assert_eq!(
        payer.read_statuses(transfers),
        [Settled(position), Conflict { is_settled: true, position }, Unused]
    );

    let search = "find-payment --bank 0 --reference INV-1";
    let found = run_wulan(path, &format!("{search} --since 2020-01-01 --receipt r.json"), 0);
    assert_eq!(found["receipts"].as_array().unwrap().len(), 1);
    let receipt = &run_wulan(path, "verify-receipt r.json", 0)["receipt"];
    assert_eq!(receipt["proof"], serde_json::to_value(&first.proof).unwrap());
    run_wulan(path, &format!("{search} --until 2020-01-01"), 3);
    run_wulan(path, &format!("{search} --since 9000-01-01"), 3);
    let without_archive = run_wulan(path, &format!("{search} --home bank-1"), 5);
    assert_eq!(without_archive["missing_heights"][0]["start"], 1);

    copy_without_indexes(&path.join("bank-0/archive"), &path.join("forged"));
    let other_archive = "--home bank-1 --archive forged";
    let found = run_wulan(path, &format!("{search} {other_archive}"), 0);
    assert_eq!(found["receipts"][0]["proof"], receipt["proof"]);
    // The watermark may have passed the end of the copy.
    let search = format!("find-payment --bank 0 --reference INV-2 --until-height {height}");
    run_wulan(path, &format!("{search} {other_archive}"), 3);
}

/// Copies an archive. Each index of one page then lists nothing, and has valid checksums.
fn copy_without_indexes(source: &Path, target: &Path) {
    if let Ok(entries) = fs::read_dir(source) {
        fs::create_dir(target).unwrap();
        for entry in entries.flatten() {
            copy_without_indexes(&entry.path(), &target.join(entry.file_name()));
        }
    } else if let Ok(mut bytes) = fs::read(source) {
        if source.extension() == Some("blocks".as_ref()) {
            let (body, trailer) = bytes.split_last_chunk_mut::<32>().unwrap();
            let footer = &mut body[decode::<u64>(&trailer[..8]).unwrap() as usize..];
            // The highest key hash of the last page.
            footer.last_chunk_mut::<29>().unwrap()[..4].fill(0);
            trailer[12..20].copy_from_slice(&xxhash_rust::xxh3::xxh3_64(footer).to_le_bytes());
        }
        fs::write(target, bytes).unwrap();
    }
}

#[test]
fn an_absence_needs_a_certain_end_of_the_history() {
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path();
    let testnet = Testnet::start_cluster(path);
    let receipt = Payer::new(path, 0, "terminal.key").submit_transfer(&create_transfer("INV-1", 7));
    let height = receipt.certificate.header.height;
    run_wulan(path, "find-payment --bank 0 --reference INV-2", 3);
    testnet.stop_cluster();
    let search_history = |arguments: &str, code| {
        run_wulan(path, &format!("find-payment --bank 0 --reference {arguments}"), code)
    };
    search_history("INV-1", 0);
    search_history("INV-2", 5);
    search_history(&format!("INV-2 --until-height {height}"), 3);

    let log_directories = fs::read_dir(path.join("bank-0/data/log")).unwrap().flatten();
    for file in log_directories.flat_map(|entry| fs::read_dir(entry.path()).unwrap()).flatten() {
        let bytes = fs::read(file.path()).unwrap();
        if let Some(offset) = bytes.windows(5).position(|window| window == b"INV-1") {
            fs::write(file.path(), &bytes[..offset]).unwrap();
        }
    }
    assert!(search_history("INV-1", 5)["last_height"].as_u64() < Some(height));
    search_history(&format!("INV-1 --until-height {height}"), 5);
}

#[test]
fn a_quorum_changes_the_capacity_of_a_bank_and_the_share_of_a_key() {
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path();
    let _testnet = Testnet::start_cluster(path);
    let payer = Payer::new(path, 0, "terminal.key");
    let pay_reference =
        |reference| payer.submit_transfer(&create_transfer(reference, 1)).proof.entry.outcome;
    let expected = [Outcome::Settled, Outcome::Rejected(Rejection::ReferenceTableFull)];
    submit_proposal(path, "reference-limits --bank 0 --capacity 2 --window-hours 24", 0..3, 0);
    assert_eq!(["A", "B"].map(pay_reference), expected);
    wait_until("the status shows the key at its limit", || {
        let status = run_wulan(path, "status --home bank-0", 0);
        let usage = &status["members"][0]["references"];
        ["held_count", "capacity", "key_count", "key_limit"].map(|name| usage[name].clone())
            == [1, 2, 1, 1]
    });
    submit_proposal(path, "reference-share --bank 0 --percent 100", 0..3, 0);
    assert_eq!(["B", "C"].map(pay_reference), expected);
}

/// The payment fills the first page of bank 3, whose terminal asks its own replica first.
#[test]
fn a_damaged_page_stops_its_replica_and_is_fetched_at_the_next_start() {
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path();
    create_testnet_with_references(path, 4 * (REFERENCE_PAGE_LENGTH - 1));
    let testnet = Testnet::start_cluster(path);
    let payer = Payer::new(path, 3, "terminal.key");
    let transfer =
        ReferencedTransfer { from: "3-1".parse().unwrap(), ..create_transfer("INV-1", 7) };
    let first = payer.submit_transfer(&transfer);
    let (height, index) = (first.certificate.header.height, first.proof.index);
    let check_answers = || {
        assert_eq!(payer.look_up_proof("INV-1").as_ref(), Some(&first.proof));
        assert_eq!(
            payer.read_statuses(vec![transfer.clone()]),
            [PaymentStatus::Settled(EntryPosition { height, index })]
        );
    };
    let check_repeat = || {
        let outcome = payer.submit_transfer(&transfer).proof.entry.outcome;
        assert_eq!(outcome, Outcome::AlreadySettled { height, index });
    };
    wait_until("a snapshot has the payment", || {
        run_wulan(path, "status --home bank-3", 0)["snapshot_height"].as_u64() > Some(height)
    });
    testnet.wait_for_equal_state(path);
    check_answers();

    // The page's last record is the payment's, and its extent ends at 1 MiB.
    let page = path.join("bank-3/data/pages/006/00000000/000000000000.page");
    let page = fs::File::options().write(true).open(page).unwrap();
    page.write_all_at(&[1; 100], (1 << 20) - 200).unwrap();
    check_answers();
    check_repeat();
    wait_until("replica 3 has stopped", || !testnet.is_replica_running(3));

    // Without bank 2, a quorum needs bank 3.
    let _replica = start_last_replica(path);
    testnet.kill_replica(2);
    check_repeat();
    wait_for_replicas(path, [3]);
}

//! What releases 0.5.0 and 0.6.0 stored opens unchanged, and continues under the latest rules.
//!
//! In each sample, bank 3 stopped early. The others pruned into their archives, and were then killed.
//! Version 6 adds coded batches, a reference of each kind, and an open reservation.

use serde_json::Value;
use wulan_storage::HistoryDirectory;
use wulan_storage::history::HistoryReader;
use wulan_types::*;

use crate::Sample;
use crate::checks::{read_expected, read_key, run_wulan};
use crate::cluster::Cluster;

const VERSION_5: Sample = Sample {
    version: 5,
    banks: &[0, 1, 2, 3],
    genesis_balance: 100_000_000,
    snapshot_height: 1_057,
    certified_height: 1_169,
    logged_height: 1_169,
};
const VERSION_6: Sample = Sample {
    version: 6,
    snapshot_height: 214,
    certified_height: 225,
    logged_height: 225,
    ..VERSION_5
};

fn execute_operation(cluster: &mut Cluster, bank: ReplicaId, operation: Operation) -> Outcome {
    let signer = read_key(cluster, &format!("bank-{bank}/admin.key"));
    let now = cluster.get_unix_time();
    let request =
        Request::sign_for_committee(&*signer, &cluster.committee, now, now, operation, &[])
            .unwrap();
    cluster.submit_requests(bank, &[request])[0].proof.entry.outcome
}

fn activate_latest_rules(cluster: &mut Cluster) {
    let action = ConsortiumAction::ForceRules { version: LATEST_RULES_VERSION };
    let created_at = Some(cluster.get_unix_time());
    let proposal = ConsortiumProposal { created_at, action, nonce: 0, expires_at: Micros::MAX };
    let digest = proposal.compute_digest(&cluster.committee.cluster_id);
    let approvals = Vec::from_iter((0..3).map(|bank| {
        let signer = read_key(cluster, &format!("bank-{bank}/admin.key"));
        Approval { key: signer.get_public_key(), signature: signer.sign_digest(&digest) }
    }));
    let operation = Operation::Consortium(ConsortiumRequest { proposal, approvals }.into());
    assert_eq!(execute_operation(cluster, 0, operation), Outcome::Applied);
    cluster.run_until(|cluster| {
        let mut statuses = cluster.sample.banks.iter().flat_map(|&bank| cluster.get_status(bank));
        statuses.all(|status| status.rules_version == LATEST_RULES_VERSION)
    });
}

/// Calls `check_state` under the sample's rules, after the activation, and after a further restart.
fn check_across_activation(cluster: &mut Cluster, check_state: impl Fn(&mut Cluster)) {
    for version in [cluster.sample.version, LATEST_RULES_VERSION] {
        cluster.start_all();
        assert_eq!(cluster.get_status(3).unwrap().rules_version, version);
        check_state(cluster);
        activate_latest_rules(cluster);
        check_state(cluster);
    }
}

fn check_debits(cluster: &mut Cluster, debits: [(u32, u64); 3]) {
    for (number, debit) in debits {
        let read = Operation::Balance { account: AccountId { bank: BankId(0), number } };
        let expected = Outcome::Balance(cluster.sample.genesis_balance - debit);
        assert_eq!(execute_operation(cluster, 0, read), expected, "account {number}");
    }
}

fn check_audits(cluster: &mut Cluster) {
    cluster.stop_replicas();
    for bank in [0, 3] {
        let (code, audit) = run_wulan(cluster, bank, "audit");
        assert_eq!(code, 0, "bank {bank}: {audit}");
    }
}

#[test]
fn the_audit_finds_what_the_earlier_release_found() {
    for sample in [VERSION_5, VERSION_6] {
        let cluster = Cluster::extract_sample(sample);
        for &bank in sample.banks {
            let expected = read_expected(&cluster, &format!("audit-{bank}"));
            let (code, audit) = run_wulan(&cluster, bank, "audit");
            assert_eq!(code, 0, "bank {bank}: {audit}");
            for name in
                ["block_count", "entry_count", "batch_count", "snapshot_count", "decision_count"]
            {
                assert_eq!(audit[name], expected[name], "{name} of bank {bank}");
            }
        }
        assert_eq!(run_wulan(&cluster, 0, "verify-receipt receipt.json").0, 0);
    }
}

#[test]
fn balances_and_references_of_version_5_are_kept() {
    let mut cluster = Cluster::extract_sample(VERSION_5);
    let [from, to] = [0, 1].map(|bank| AccountId { bank: BankId(bank), number: 6 });
    let repeat = Operation::create_transfer(from, to, 7, Some("last".parse().unwrap()), &[]);
    check_across_activation(&mut cluster, |cluster| {
        let outcome = execute_operation(cluster, 0, repeat.clone());
        assert_eq!(outcome, Outcome::AlreadySettled { height: 1_157, index: 0 });
        // Account 5 paid one UETR twice, as rules version 5 permits.
        check_debits(cluster, [(1, 20), (5, 2), (6, 7)]);
    });
    check_audits(&mut cluster);
}

#[test]
fn balances_references_and_the_reservation_of_version_6_are_kept() {
    let mut cluster = Cluster::extract_sample(VERSION_6);
    let names =
        ["standard", "0f8fad5b-d9cb-469f-a165-70867728950e", "dated", "instant", "rejected"];
    let paths = names.iter().map(|name| format!("expected/receipt-{name}.json"));
    let receipts = Vec::from_iter(paths.chain(["receipt.json".into()]).map(|path| {
        let bytes = std::fs::read(cluster.get_path().join(path)).unwrap();
        serde_json::from_slice::<Receipt>(&bytes).unwrap()
    }));
    let (height, index) = serde_json::from_value(read_expected(&cluster, "reservation")).unwrap();
    let [from, to] =
        [(0, 5), (1, 10)].map(|(bank, number)| AccountId { bank: BankId(bank), number });
    let reserved = Operation::create_transfer(from, to, 16, "reserved".parse().ok(), &[]);
    check_across_activation(&mut cluster, |cluster| {
        for receipt in &receipts {
            let EntryPosition { height, index } = receipt.get_position();
            let expected = match receipt.proof.entry.outcome {
                Outcome::Settled => Outcome::AlreadySettled { height, index },
                rejection => rejection,
            };
            let operation = &receipt.proof.entry.operation;
            assert_eq!(execute_operation(cluster, 0, operation.clone()), expected);
            let (from, to, _) = operation.get_transfer().unwrap();
            let reference = operation.get_referenced_transfer().map(|own| own.reference.clone());
            assert_eq!(
                execute_operation(
                    cluster,
                    0,
                    Operation::create_transfer(from, to, 3, reference, &[])
                ),
                Outcome::Rejected(Rejection::ReferenceConflict)
            );
        }
        let outcome = execute_operation(cluster, 0, reserved.clone());
        assert_eq!(outcome, Outcome::AlreadyReserved { height, index });
        check_debits(cluster, [(1, 25), (5, 15), (6, 7)]);
    });
    let answer = ReservationAnswer::accept(EntryPosition { height, index });
    execute_operation(&mut cluster, 1, Operation::AnswerReservations([answer].into()));
    let outcome = execute_operation(&mut cluster, 0, reserved);
    assert!(matches!(outcome, Outcome::AlreadySettled { .. }), "{outcome:?}");
    check_debits(&mut cluster, [(1, 25), (5, 31), (6, 7)]);
    check_audits(&mut cluster);
}

#[test]
fn statements_of_version_6_verify() {
    let cluster = Cluster::extract_sample(VERSION_6);
    for bank in [0, 1] {
        let name = format!("statement-{bank}");
        let (code, result) =
            run_wulan(&cluster, 0, &format!("verify-statement expected/{name}.json"));
        assert_eq!(code, 0, "{result}");
        let rebuild = format!(
            "rebuild-statement {bank} --day 1 --home bank-{bank} --archive bank-{bank}/archive"
        );
        let (_, rebuilt) = run_wulan(&cluster, bank, &rebuild);
        let get_summary = |statement: &Value| statement["certificate"]["summary"].clone();
        assert_eq!(
            get_summary(&rebuilt),
            get_summary(&read_expected(&cluster, &name)),
            "{rebuilt}"
        );
    }
}

/// Release 0.6.0 has recorded each epoch's sum of [`Batch::get_full_length`] in its decision.
#[test]
fn stored_batches_have_the_full_lengths_of_version_6() {
    let cluster = Cluster::extract_sample(VERSION_6);
    let history = HistoryDirectory::open(&cluster.get_data_path(1)).unwrap();
    let (mut byte_count, mut compared_count, mut has_shard_form) = (None, 0, false);
    for height in history.get_heights() {
        let (block, _) = history.read_block(height).unwrap();
        for id in &block.batches {
            let batch = history.read_batch(height, id).unwrap();
            has_shard_form |= !batch.is_full();
            byte_count = byte_count.map(|count| count + batch.get_full_length() as u64);
        }
        if let Some(record) = block.decision.get_record()
            && let Some(count) = byte_count.replace(0)
        {
            assert_eq!(count, record.input.request_bytes, "block {height}");
            compared_count += 1;
        }
    }
    assert!(compared_count >= 5 && has_shard_form, "{compared_count}");
}

//! What release 0.5.0 stored opens unchanged, and continues under the latest rules.
//!
//! In the sample, bank 3 stopped early. The others pruned into their archives, and were then killed.

use serde_json::Value;
use wulan_types::*;

use crate::Sample;
use crate::checks::{read_key, run_wulan};
use crate::cluster::Cluster;

const VERSION_5: Sample = Sample {
    version: 5,
    banks: &[0, 1, 2, 3],
    genesis_balance: 100_000_000,
    snapshot_height: 1_057,
    certified_height: 1_169,
    logged_height: 1_169,
};

fn execute_operation(cluster: &mut Cluster, operation: Operation) -> Outcome {
    let (signer, now) = (read_key(cluster, "bank-0/admin.key"), cluster.get_unix_time());
    let request =
        Request::sign_for_committee(&*signer, &cluster.committee, now, now, operation, &[])
            .unwrap();
    cluster.submit_requests(0, &[request])[0].proof.entry.outcome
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
    let request = ConsortiumRequest { proposal, approvals };
    assert_eq!(execute_operation(cluster, Operation::Consortium(request.into())), Outcome::Applied);
    cluster.run_until(|cluster| {
        let mut statuses = VERSION_5.banks.iter().flat_map(|&bank| cluster.get_status(bank));
        statuses.all(|status| status.rules_version == LATEST_RULES_VERSION)
    });
}

#[test]
fn the_audit_finds_what_release_5_found() {
    let cluster = Cluster::extract_sample(VERSION_5);
    for &bank in VERSION_5.banks {
        let path = cluster.get_path().join(format!("expected/audit-{bank}.json"));
        let expected: Value = serde_json::from_slice(&std::fs::read(path).unwrap()).unwrap();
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

#[test]
fn balances_and_references_are_kept_before_and_after_the_activation() {
    let mut cluster = Cluster::extract_sample(VERSION_5);
    let [from, to] = [0, 1].map(|bank| AccountId { bank: BankId(bank), number: 6 });
    let repeat = Operation::create_transfer(from, to, 7, Some("last".parse().unwrap()), &[]);
    for version in [5, LATEST_RULES_VERSION] {
        cluster.start_all();
        assert_eq!(cluster.get_status(3).unwrap().rules_version, version);
        let outcome = execute_operation(&mut cluster, repeat.clone());
        assert_eq!(outcome, Outcome::AlreadySettled { height: 1_157, index: 0 });
        // Account 5 paid one UETR twice, as rules version 5 permits.
        for (number, debit) in [(1, 20), (5, 2), (6, 7)] {
            let read = Operation::Balance { account: AccountId { number, ..from } };
            let expected = Outcome::Balance(VERSION_5.genesis_balance - debit);
            assert_eq!(execute_operation(&mut cluster, read), expected);
        }
        activate_latest_rules(&mut cluster);
    }
    cluster.stop_replicas();
    let (code, audit) = run_wulan(&cluster, 0, "audit");
    assert_eq!(code, 0, "{audit}");
}

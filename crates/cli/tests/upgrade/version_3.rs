//! The sample of release 0.3.0, whose rules continue until a quorum activates version 4.
//!
//! It has what the version 2 sample has, and also coded batches and a return.

use wulan_types::*;

use crate::checks::*;
use crate::cluster::Cluster;
use crate::{Sample, VERSION_2};

const SAMPLE: Sample = Sample {
    version: 3,
    genesis_balance: 100_000_000,
    snapshot_height: 390,
    certified_height: 419,
    logged_height: 419,
    ..VERSION_2
};

fn check_audits(cluster: &Cluster, banks: &[ReplicaId]) {
    for &bank in banks {
        let history = cluster.read_history(bank);
        let decisions = history.iter().filter_map(|block| block.header.decision_digest);
        let (code, audit) = run_wulan(cluster, bank, "audit");
        assert_eq!(code, 0, "bank {bank}: {audit}");
        let counts = ["block_count", "decision_count", "unreplayed_decision_count"];
        let expected = [history.len(), decisions.count(), 0];
        assert_eq!(counts.map(|name| audit[name].clone()), expected, "bank {bank}: {audit}");
    }
}

#[track_caller]
fn run_until_healthy(cluster: &mut Cluster, rules_version: RulesVersion) {
    cluster.run_until(|cluster| {
        SAMPLE.banks.iter().all(|&bank| {
            let status = cluster.get_status(bank).unwrap();
            (status.rules_version, status.fault_margin) == (rules_version, 1)
                && status.replicated_height > SAMPLE.logged_height
                && cluster.holds_history_up_to(bank, SAMPLE.logged_height)
        })
    });
}

fn read_receipt(cluster: &mut Cluster, bank: ReplicaId, position: EntryPosition) -> Receipt {
    let answer = cluster.send_query(bank, QueryKind::Receipts { positions: vec![position] });
    let QueryAnswer::Receipts(mut blocks) = answer else { panic!("bank {bank}: {answer:?}") };
    let receipt = blocks.remove(0).into_receipts().next().unwrap();
    assert!(receipt.verify_proof(&cluster.committee) && receipt.get_position() == position);
    receipt
}

#[test]
fn stored_history_is_whole_and_every_decision_replays() {
    let cluster = Cluster::extract_sample(SAMPLE);
    let history = cluster.read_history(0);
    let snapshot_height = cluster.open_disk(0).get_snapshot().unwrap().manifest.height;
    assert_eq!(
        (snapshot_height, history.len() as Height, read_logged_blocks(&cluster).len() as Height),
        (SAMPLE.snapshot_height, SAMPLE.certified_height, SAMPLE.logged_height)
    );
    assert!(cluster.read_records(4).iter().any(|record| {
        matches!(record, Record::Batch(batch) if batch.get_form() == BatchForm::Shard(4))
    }));
    let changes = history.iter().filter(|block| block.decision.get_key_change().is_some());
    assert!(changes.map(|block| block.header.height > snapshot_height).eq([false, true]));
    for name in ["receipt", "credit"] {
        assert_eq!(run_wulan(&cluster, 0, &format!("verify-receipt {name}.json")).0, 0);
    }
    check_audits(&cluster, &[0, 3, 4, 5]);
    // These payees were killed before they had decoded their latest remittances.
    for (bank, expected_count) in [(1, 2), (2, 20)] {
        let (code, audit) = run_wulan(&cluster, bank, "audit");
        assert_eq!((code, &audit["missing_own_request_count"]), (5, &expected_count.into()));
    }
}

/// Bank 3 was down for all of these payments, and bank 5 has only shards of the coded ones.
#[test]
fn old_receipts_remittances_and_the_closed_day_are_served() {
    let mut cluster = Cluster::extract_sample(SAMPLE);
    let old_blocks = read_logged_blocks(&cluster);
    cluster.start_all();
    run_until_healthy(&mut cluster, 3);
    let mut remittances = Vec::new();
    for block in &old_blocks {
        let entries = (0..).zip(&block.entries);
        let transfers = entries.filter(|(_, entry)| entry.outcome == Outcome::Settled);
        for ((index, entry), bank) in
            transfers.take(2).flat_map(|row| [0, 3, 5].map(|id| (row, id)))
        {
            let position = EntryPosition { height: block.header.height, index };
            let receipt = read_receipt(&mut cluster, bank, position);
            assert_eq!(receipt.proof.entry, *entry);
            remittances.push(String::from_utf8(receipt.remittance.unwrap().0).unwrap());
        }
    }
    for expected in ["invoice", "refund", "rent", &format!("{:.<1500}", "amount-0")] {
        assert!(remittances.iter().any(|remittance| remittance == expected), "{expected}");
    }
    for &bank in SAMPLE.banks {
        let answer = cluster.send_query(bank, QueryKind::ClosedDay { day: 1 });
        let QueryAnswer::ClosedDay(day) = answer else { panic!("bank {bank}: {answer:?}") };
        assert!(day.verify_positions() && day.receipt.verify_proof(&cluster.committee));
        assert_eq!(day.positions, [-330, 300, 30, 0, 0, 0]);
    }
}

#[test]
fn payments_settle_before_and_after_the_activation_of_version_4() {
    let mut cluster = Cluster::extract_sample(SAMPLE);
    let (old_blocks, requests) = (read_logged_blocks(&cluster), read_logged_requests(&cluster));
    cluster.start_all();
    check_payments(&mut cluster, 3, &requests);
    run_until_healthy(&mut cluster, 3);

    let (cluster_id, now) = (cluster.committee.cluster_id, cluster.get_unix_time());
    let action = ConsortiumAction::ActivateRules { version: 4 };
    let proposal = ConsortiumProposal {
        created_at: Some(now),
        action,
        nonce: 0,
        expires_at: now + 60 * SECOND,
    };
    let admins = [0, 1, 2, 3].map(|bank| read_key(&cluster, &format!("bank-{bank}/admin.key")));
    let approvals = Vec::from_iter(admins.iter().map(|admin| Approval {
        key: admin.get_public_key(),
        signature: admin.sign_digest(&proposal.compute_digest(&cluster_id)),
    }));
    let operation = Operation::Consortium(ConsortiumRequest { proposal, approvals }.into());
    let request = Request::sign(&*admins[0], &cluster_id, now, operation, &[]).unwrap();
    assert_eq!(cluster.submit_requests(0, &[request])[0].proof.entry.outcome, Outcome::Applied);
    run_until_healthy(&mut cluster, 4);
    cluster.start_all();
    run_until_healthy(&mut cluster, 4);

    let ((from, to, amount), terminal) = (RENT_TRANSFER, read_terminal_key(&cluster));
    let mut pay_rent = |reference: &str| {
        let operation =
            Operation::create_transfer(from, to, amount, reference.parse().ok(), b"rent");
        let request =
            Request::sign(&*terminal, &cluster_id, cluster.get_unix_time(), operation, b"rent");
        cluster.submit_requests(4, &[request.unwrap()])[0].proof.entry.outcome
    };
    assert!(matches!(pay_rent("rent"), Outcome::AlreadySettled { .. }));
    assert_eq!(pay_rent("next-rent"), Outcome::Settled);
    cluster.stop_replicas();
    for &bank in SAMPLE.banks {
        assert_eq!(cluster.read_history(bank)[..old_blocks.len()], old_blocks, "bank {bank}");
    }
    check_audits(&cluster, SAMPLE.banks);
}

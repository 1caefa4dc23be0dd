//! Each release's data opens whole.

use std::sync::Arc;
use std::time::{Duration, Instant};

use wulan_storage::history::HistoryReader;
use wulan_types::*;

use crate::checks::*;
use crate::cluster::Cluster;
use crate::legacy_log::*;
use crate::{Sample, VERSION_1, VERSION_2, VERSION_4};

test_samples!(version_1: VERSION_1, version_2: VERSION_2, version_3: VERSION_3, version_4: VERSION_4; [
    audit_totals_and_receipts_are_equal_before_and_after_the_upgrade,
    balances_references_and_executed_requests_are_kept,
    receipts_remittances_and_the_closed_day_are_served,
    a_statement_covers_the_history_on_both_sides_of_the_upgrade,
]);

mod replayed_references {
    use super::references_after_the_snapshot_stay_taken;

    test_samples!(version_2: VERSION_2, version_3: VERSION_3, version_4: VERSION_4; [
        references_after_the_snapshot_stay_taken,
    ]);
}

#[test]
fn audit_reads_a_directory_whose_upgrade_was_killed_before_its_manifest() {
    let cluster = Cluster::extract_sample(VERSION_4);
    let (data, expected) = (cluster.get_data_path(0), run_wulan(&cluster, 0, "audit"));
    std::fs::create_dir(data.join("legacy")).unwrap();
    for name in ["manifest", "history", "snapshots", "log"] {
        std::fs::rename(data.join(name), data.join("legacy").join(name)).unwrap();
    }
    let (code, audit) = run_wulan(&cluster, 0, "audit");
    assert_eq!((code, &audit["block_count"]), (0, &expected.1["block_count"]), "{audit}");
}

fn audit_totals_and_receipts_are_equal_before_and_after_the_upgrade(sample: Sample) {
    let mut cluster = Cluster::extract_sample(sample);
    let (old_blocks, old_headers) = (cluster.read_legacy_history(0), read_logged_headers(&cluster));
    assert_eq!(
        [old_blocks.len(), old_headers.len()].map(|count| count as Height),
        [sample.certified_height, sample.logged_height]
    );
    for name in ["receipt"].into_iter().chain((sample.version >= 3).then_some("credit")) {
        let path = cluster.get_path().join(format!("{name}.json"));
        let receipt: Receipt = serde_json::from_slice(&std::fs::read(path).unwrap()).unwrap();
        let key_history = cluster.open_home(0).key_history;
        assert!(receipt.verify_proof(key_history.get_committee()), "{name}");
        // Bank 2 or 3 has signed these, and has replaced its keys since.
        let has_retired_signer = [(2, "receipt"), (4, "credit")].contains(&(sample.version, name));
        let (code, result) = run_wulan(&cluster, 0, &format!("verify-receipt {name}.json"));
        assert_eq!(code, if has_retired_signer { 5 } else { 0 }, "{result}");
        assert_eq!(result["has_retired_signers"] == true, has_retired_signer, "{result}");
    }
    let check_totals = |cluster: &Cluster, blocks: &[Arc<Block>]| {
        let (code, audit) = run_wulan(cluster, 0, "audit");
        let decisions = blocks.iter().filter(|block| block.header.decision_digest.is_some());
        let (verified, replayed): (Vec<_>, Vec<_>) =
            decisions.partition(|block| block.decision.is_legacy());
        let legacy_name = format!("version_{}_decision_count", sample.version.min(2));
        let names = [
            "block_count",
            "entry_count",
            &legacy_name,
            "decision_count",
            "unreplayed_decision_count",
        ];
        let entry_count = blocks.iter().map(|block| block.entries.len()).sum();
        assert_eq!(code, 0, "{audit}");
        assert_eq!(
            names.map(|name| audit[name].clone()),
            [blocks.len(), entry_count, verified.len(), replayed.len(), 0],
            "{audit}"
        );
        let (code, explanation) = run_wulan(cluster, 0, "explain 1");
        assert_eq!((code, &explanation["input"]["epoch"]), (0, &0.into()), "{explanation}");
        audit
    };
    let audit = check_totals(&cluster, &old_blocks);
    // Bank 1 has most blocks only in its archive.
    let (code, archived) = run_wulan(&cluster, 1, "audit");
    assert_eq!((code, &archived["unreplayed_decision_count"]), (0, &0.into()), "{archived}");
    assert!(archived["block_count"].as_u64() > Some(sample.snapshot_height), "{archived}");
    if sample.version == 4 {
        let expected = read_expected(&cluster, "audit-0");
        for name in ["block_count", "entry_count", "decision_count"] {
            assert_eq!(audit[name], expected[name], "{name}");
        }
    }
    cluster.start_all();
    cluster.run_for(SECOND);
    let history = check_history(&mut cluster, &old_headers);
    check_totals(&cluster, &history);

    let (last_header, _) = find_boundary(&history);
    let first_epoch = last_header.epoch + UPGRADE_EPOCH_GAP;
    let (_, result) = run_wulan(&cluster, 0, &format!("explain {first_epoch}"));
    assert!(result["error"].as_str().unwrap().contains("first after the upgrade"), "{result}");
    let (_, result) = run_wulan(&cluster, 0, &format!("explain {}", first_epoch + 1));
    let configuration = &result["decision"]["configuration"];
    assert_eq!(configuration["legacy_tip"]["position"], last_header.height);
    // The genesis of the version 2 sample names `partial`.
    assert_eq!(configuration["replication"], if sample.version == 1 { "full" } else { "coded" });
}

fn submit_payment(
    cluster: &mut Cluster,
    key_path: &str,
    operation: Operation,
    remittance: &[u8],
) -> Outcome {
    let (signer, time) = (read_key(cluster, key_path), cluster.get_unix_time());
    let request =
        Request::sign(&*signer, &cluster.committee.cluster_id, time, operation, remittance);
    cluster.submit_requests(3, &[request.unwrap()])[0].proof.entry.outcome
}

fn submit_proposal(cluster: &mut Cluster, action: ConsortiumAction) -> Outcome {
    let now = cluster.get_unix_time();
    let proposal = ConsortiumProposal {
        created_at: Some(now),
        action,
        nonce: 0,
        expires_at: now + 60 * SECOND,
    };
    let admins = (0..4).map(|bank| read_key(cluster, &format!("bank-{bank}/admin.key")));
    let digest = proposal.compute_digest(&cluster.committee.cluster_id);
    let approvals = admins
        .map(|admin| Approval {
            key: admin.get_public_key(),
            signature: admin.sign_digest(&digest),
        })
        .collect();
    submit_payment(
        cluster,
        "bank-1/admin.key",
        Operation::Consortium(ConsortiumRequest { proposal, approvals }.into()),
        &[],
    )
}

fn balances_references_and_executed_requests_are_kept(sample: Sample) {
    let mut cluster = Cluster::extract_sample(sample);
    let requests = read_logged_requests(&cluster);
    cluster.start_all();
    // This start loads the converted snapshot, and replays the log after it.
    cluster.start_all();
    check_payments(&mut cluster, 3, &requests);

    let answer = cluster.send_query(3, QueryKind::ReferenceRules);
    let QueryAnswer::ReferenceRules(rules) = answer else { panic!("{answer:?}") };
    let (last_block, _) = cluster.get_store(0).read_block(sample.logged_height).unwrap();
    assert_eq!(
        rules.unrecorded_until.map(|time| time >= last_block.header.ledger_time),
        (sample.version == 3).then_some(true)
    );

    let (from, to, amount) = RENT_TRANSFER;
    let above_cap = Operation::Transfer {
        from: AccountId { bank: BankId(1), number: 9 },
        to,
        amount: sample.genesis_balance,
    };
    assert_eq!(
        submit_payment(&mut cluster, "bank-1/admin.key", above_cap, &[]),
        Outcome::Rejected(Rejection::DebitCapExceeded)
    );
    let create_rent = |reference: &str| {
        Operation::create_transfer(from, to, amount, reference.parse().ok(), b"rent")
    };
    let repeat = submit_payment(&mut cluster, "terminal.key", create_rent("rent"), b"rent");
    assert_eq!(matches!(repeat, Outcome::AlreadySettled { .. }), sample.version >= 2, "{repeat:?}");
    assert_eq!(
        submit_payment(&mut cluster, "terminal.key", create_rent("next-rent"), b"rent"),
        Outcome::Settled
    );

    let revoked = read_key(&cluster, "revoked.key");
    let read = Request::sign(
        &*revoked,
        &cluster.committee.cluster_id,
        cluster.get_unix_time(),
        Operation::Balance { account: from },
        &[],
    );
    cluster.refusals = Some(Vec::new());
    cluster.pass_event(0, wulan_replica::Event::Request { connection: 0, request: read.unwrap() });
    cluster.run_until(|cluster| cluster.refusals == Some(vec![Refusal::UnknownTerminal]));
}

/// Repeats the last old settlement, whose record only the replay of the log creates.
fn references_after_the_snapshot_stay_taken(sample: Sample) {
    let mut cluster = Cluster::extract_sample(sample);
    let requests = read_logged_requests(&cluster);
    cluster.start_all();
    let receipts = cluster.submit_requests(3, &requests);
    let old_receipts =
        receipts.iter().filter(|own| own.get_position().height <= sample.logged_height);
    let last_receipt = old_receipts.max_by_key(|own| own.get_position()).unwrap();
    let EntryPosition { height, index } = last_receipt.get_position();
    assert!(height > sample.snapshot_height);
    let operation = last_receipt.proof.entry.operation.clone();
    let digest = last_receipt.proof.entry.request_digest;
    let request = requests.iter().find(|request| request.digest == digest).unwrap();
    assert_eq!(
        submit_payment(&mut cluster, "terminal.key", operation, request.get_remittance()),
        Outcome::AlreadySettled { height, index }
    );
}

/// Bank 3 was down for most of these payments, and bank 1 had pruned them.
fn receipts_remittances_and_the_closed_day_are_served(sample: Sample) {
    let mut cluster = Cluster::extract_sample(sample);
    let old_blocks = cluster.read_legacy_history(0);
    cluster.start_all();
    cluster.run_until(|cluster| {
        sample.banks.iter().all(|&bank| cluster.get_status(bank).unwrap().fault_margin == 1)
    });
    check_served_history(&mut cluster, &old_blocks);
    wait_for_converted_history(&mut cluster);
    cluster.start_all();
    check_served_history(&mut cluster, &old_blocks);
}

/// The storage threads convert it in real time.
pub fn wait_for_converted_history(cluster: &mut Cluster) {
    let deadline = Instant::now() + Duration::from_secs(120);
    while cluster
        .sample
        .banks
        .iter()
        .any(|&bank| cluster.get_data_path(bank).join("legacy").exists())
    {
        assert!(Instant::now() < deadline, "a legacy directory remains after 120 s");
        cluster.run_for(50 * MILLISECOND);
        std::thread::sleep(Duration::from_millis(20));
    }
}

fn check_served_history(cluster: &mut Cluster, old_blocks: &[Arc<Block>]) {
    let (sample, mut remittances) = (cluster.sample, Vec::new());
    for block in old_blocks {
        let transfers =
            (0..).zip(&block.entries).filter(|(_, entry)| entry.outcome == Outcome::Settled);
        for ((index, entry), bank) in
            transfers.take(2).flat_map(|row| [0, 1, 3].map(|id| (row, id)))
        {
            cluster.querying_bank = entry.operation.get_transfer().unwrap().0.bank.0;
            let positions = vec![EntryPosition { height: block.header.height, index }];
            let answer = cluster.send_query(bank, QueryKind::Receipts { positions });
            let QueryAnswer::Receipts(mut blocks) = answer else {
                panic!("bank {bank}: {answer:?}")
            };
            let receipt = blocks.remove(0).into_receipts().next().unwrap();
            assert!(receipt.verify_proof(&cluster.committee) && receipt.proof.entry == *entry);
            remittances.push(String::from_utf8(receipt.remittance.unwrap().0).unwrap());
        }
    }
    let coded = format!("{:.<1500}", "amount-0");
    for (version, expected) in [(1, "invoice"), (2, "rent"), (3, "refund"), (3, &coded)] {
        assert_eq!(
            remittances.iter().any(|remittance| remittance == expected),
            sample.version >= version,
            "{expected}"
        );
    }
    for &bank in sample.banks.iter().filter(|_| sample.version >= 2) {
        let answer = cluster.send_query(bank, QueryKind::ClosedDay { day: 1 });
        let QueryAnswer::ClosedDay(day) = answer else { panic!("bank {bank}: {answer:?}") };
        assert!(day.verify_positions() && day.receipt.verify_proof(&cluster.committee));
        let expected = match sample.version {
            2 => [-300, 300, 0, 0, 0, 0],
            3 => [-330, 300, 30, 0, 0, 0],
            _ => [-330, 3_307, 30, 0, -3_107, 100],
        };
        assert_eq!(day.positions, expected);
    }
}

fn a_statement_covers_the_history_on_both_sides_of_the_upgrade(sample: Sample) {
    let mut cluster = Cluster::extract_sample(sample);
    let requests = read_logged_requests(&cluster);
    cluster.start_all();
    check_payments(&mut cluster, 0, &requests);
    cluster.run_until(|cluster| {
        [1, 3].iter().all(|&bank| cluster.holds_history_up_to(bank, sample.logged_height))
    });
    let until = cluster.get_unix_time();
    let before = jiff::Timestamp::from_microsecond(until as i64).unwrap();
    for (scope, name) in
        [(PageScope::Account(OPENED_ACCOUNT), "0-100"), (PageScope::Bank(BankId(0)), "0")]
    {
        let summaries = [1, 3]
            .map(|bank| read_summary(&mut cluster, bank, scope, Period::Time { from: 0, until }));
        assert!(
            summaries[0].closing_height > sample.certified_height && summaries[0].row_count >= 3
        );
        assert_eq!(summaries[0], summaries[1]);
        cluster.stop_replicas();
        let rebuild =
            format!("rebuild-statement {name} --from 1970-01-01 --before {before} --home bank-1");
        let (_, rebuilt) = run_wulan(&cluster, 1, &rebuild);
        assert_eq!(
            rebuilt["certificate"]["summary"],
            serde_json::json!(summaries[0]),
            "{}",
            rebuilt["error"]
        );
        cluster.start_all();
    }
}

#[test]
fn statements_equal_those_that_release_0_4_0_certified() {
    let mut cluster = Cluster::extract_sample(VERSION_4);
    cluster.start_all();
    for &bank in VERSION_4.banks {
        let name = format!("statement-{bank}");
        let (code, result) =
            run_wulan(&cluster, 0, &format!("verify-statement expected/{name}.json"));
        assert_eq!(code, 0, "{result}");
        cluster.querying_bank = bank;
        let summary = read_summary(&mut cluster, 0, PageScope::Bank(BankId(bank)), Period::Day(1));
        assert_eq!(
            serde_json::json!(summary),
            read_expected(&cluster, &name)["certificate"]["summary"]
        );
    }
}

/// The account has been funded since.
#[test]
fn a_final_rejection_of_version_4_stays_final() {
    let mut cluster = Cluster::extract_sample(VERSION_4);
    let (history, rejection) =
        (cluster.read_legacy_history(0), Outcome::Rejected(Rejection::InsufficientFunds));
    let entry = history
        .iter()
        .flat_map(|block| &block.entries)
        .find(|entry| entry.outcome == rejection)
        .unwrap();
    let ReferencedTransfer { from, to, amount, reference, .. } =
        entry.operation.get_referenced_transfer().unwrap().clone();
    let terms = PaymentTerms { is_rejection_final: true, ..PaymentTerms::default() };
    let operation =
        Operation::create_transfer(from, to, amount, Some(reference), &[]).with_terms(terms);
    cluster.start_all();
    assert_eq!(submit_payment(&mut cluster, "bank-4/admin.key", operation, &[]), rejection);
    let plain_transfer = Operation::Transfer { from, to, amount };
    assert_eq!(
        submit_payment(&mut cluster, "bank-4/admin.key", plain_transfer, &[]),
        Outcome::Settled
    );
}

/// Rules version 1 recorded no time of an enrolment.
#[test]
fn a_terminal_of_version_1_counts_as_enrolled_after_any_theft() {
    let mut cluster = Cluster::extract_sample(VERSION_1);
    cluster.start_all();
    let (old_key, new_admin) =
        (read_key(&cluster, "bank-0/admin.key").get_public_key(), Ed25519.create_signer(&[7; 32]));
    let key = NewKey::sign(
        &*new_admin,
        &cluster.committee.cluster_id,
        BankId(0),
        KeyRole::Admin,
        old_key,
    );
    let admin = Some(NewAdminKey {
        admin_key: key.unwrap(),
        revoke_terminals_from: cluster.get_unix_time(),
    });
    let replacement = KeyReplacement { bank: BankId(0), replica: None, admin };
    assert_eq!(
        submit_proposal(&mut cluster, ConsortiumAction::ReplaceKeys(replacement.into())),
        Outcome::Applied
    );
    cluster.refusals = Some(Vec::new());
    let request = sign_request(&cluster, 0, &[vec![1], encode_account(OPENED_ACCOUNT)].concat());
    cluster.pass_event(3, wulan_replica::Event::Request { connection: 0, request });
    cluster.run_until(|cluster| cluster.refusals == Some(vec![Refusal::UnknownTerminal]));
}

#[test]
fn the_samples_have_compact_batches_shards_key_changes_and_leaderless_blocks() {
    for (sample, form) in [(VERSION_2, BatchForm::Compact), (VERSION_4, BatchForm::Shard(4))] {
        let cluster = Cluster::extract_sample(sample);
        let mut frames =
            sample.banks.iter().flat_map(|&bank| read_frames(&cluster.get_data_path(bank)));
        assert!(frames.any(|frame| frame.kind == BATCH
            && Batch::decode(frame.payload.into()).unwrap().get_form() == form));
        let history = cluster.read_legacy_history(0);
        assert_eq!(
            history.iter().filter(|block| block.decision.get_key_change().is_some()).count(),
            2
        );
        assert!(
            history.iter().any(|block| block.get_ordering_protocol() == ProtocolKind::Leaderless)
        );
    }
}

//! Upgrades what the replicas of each earlier release stored before they were killed under load.
//!
//! `scripts/check_upgrade.py --sample` wrote the samples, which must not change. In each, banks 1 and 2
//! prune and archive their history, and bank 3 stopped before the first snapshot. In those of versions 1
//! and 2, bank 0 has logged blocks with payments that no other bank has.
//! The version 2 sample also has partial batches,
//! references, a closed day, and a change of replica keys on each side of its snapshot.
#![allow(clippy::unwrap_used)]

/// Declares a test for the samples of versions 1 and 2 and each of the functions.
macro_rules! test_each_sample {
    ($($name:ident,)+) => {
        mod version_1 {
            $(#[test] fn $name() { super::$name(crate::VERSION_1) })+
        }
        mod version_2 {
            $(#[test] fn $name() { super::$name(crate::VERSION_2) })+
        }
    };
}

mod checks;
mod cluster;
mod full_disks;
mod history_gaps;
mod invented_blocks;
mod version_3;

use std::sync::Arc;

use wulan_ledger::Ledger;
use wulan_types::*;

use crate::checks::*;
use crate::cluster::Cluster;

#[derive(Clone, Copy)]
pub struct Sample {
    version: RulesVersion,
    banks: &'static [ReplicaId],
    genesis_balance: u64,
    snapshot_height: Height,
    certified_height: Height,
    /// The last block of bank 0.
    logged_height: Height,
}

impl Sample {
    fn list_banks_except(&self, excluded: ReplicaId) -> Vec<ReplicaId> {
        self.banks.iter().copied().filter(|&bank| bank != excluded).collect()
    }
}

const VERSION_1: Sample = Sample {
    version: 1,
    banks: &[0, 1, 2, 3],
    genesis_balance: 1_000_000,
    snapshot_height: 257,
    certified_height: 261,
    logged_height: 263,
};
const VERSION_2: Sample = Sample {
    version: 2,
    banks: &[0, 1, 2, 3, 4, 5],
    genesis_balance: 1_000_000,
    snapshot_height: 330,
    certified_height: 340,
    logged_height: 341,
};

test_each_sample!(
    stored_history_and_receipts_are_readable_before_the_upgrade,
    the_old_blocks_yield_the_ledger_of_the_stored_snapshot,
    a_block_with_a_receipt_is_kept_although_its_other_signer_denies_it,
    the_upgrade_waits_for_a_member_until_it_is_declared_absent,
    a_member_that_returns_after_a_new_snapshot_catches_up,
    different_proposals_converge_in_a_later_round,
    a_long_run_of_blocks_in_a_single_log_is_verified_and_kept,
    logs_without_open_votes_end_the_upgrade_while_a_member_is_silent,
    the_upgrade_waits_for_a_silent_member_if_the_others_have_not_voted_since_a_rejoin,
    repeated_record_of_an_earlier_rejoin_does_not_make_the_upgrade_wait,
    empty_disk_fetches_the_legacy_state_and_history,
    the_upgrade_waits_while_more_than_f_logs_are_lost,
    an_empty_disk_still_counts_as_a_lost_log_after_a_restart,
    disk_that_is_lost_after_the_upgrade_rejoins,
    requests_execute_after_an_upgrade_that_took_an_hour,
    crashes_during_the_upgrade_change_nothing,
    a_statement_covers_the_history_on_both_sides_of_the_upgrade,
);

fn stored_history_and_receipts_are_readable_before_the_upgrade(sample: Sample) {
    let cluster = Cluster::extract_sample(sample);
    assert_eq!(run_wulan(&cluster, 0, "verify-receipt receipt.json").0, 0);
    let (code, audit) = run_wulan(&cluster, 1, "audit");
    assert_eq!((code, &audit["block_count"]), (0, &sample.certified_height.into()), "{audit}");
    let decisions =
        cluster.read_history(0).into_iter().filter_map(|block| block.header.decision_digest);
    assert_eq!(audit[format!("version_{}_decision_count", sample.version)], decisions.count());
    assert!(audit["message"].as_str().unwrap().contains("the release that made them replays them"));
    let (code, explanation) = run_wulan(&cluster, 1, "explain 1");
    assert_eq!((code, &explanation["input"]["epoch"]), (0, &0.into()), "{explanation}");
    assert!(explanation["decision"]["reason"].is_string());
}

/// The history has transfers, reads, rejections, and actions of a bank and of the consortium.
fn the_old_blocks_yield_the_ledger_of_the_stored_snapshot(sample: Sample) {
    let cluster = Cluster::extract_sample(sample);
    let (genesis, disk) = (cluster.open_home(0).genesis, cluster.open_disk(0));
    let manifest = disk.get_snapshot().unwrap().manifest;
    assert_eq!(manifest.height, sample.snapshot_height);
    let chunks = (1..manifest.chunk_digests.len() as u32)
        .map(|index| Chunk::new(disk.get_store().read_chunk(manifest.height, index).unwrap()));
    let restored = Ledger::restore(&genesis, chunks).unwrap();
    let mut applied = Ledger::from_genesis(&genesis);
    for block in &cluster.read_history(0)[..manifest.height as usize] {
        assert!(applied.apply_legacy_block(block));
    }
    let [restored, applied] = [restored, applied].map(|ledger| {
        ledger.create_snapshot().encode_chunks().map(|chunk| chunk.digest).collect::<Vec<_>>()
    });
    assert_eq!(applied, restored);
}

/// Bank 1 has signed the receipt with bank 0, and then reports a log without the block.
fn a_block_with_a_receipt_is_kept_although_its_other_signer_denies_it(sample: Sample) {
    let mut cluster = Cluster::extract_sample(sample);
    let (old_blocks, requests) = (read_logged_blocks(&cluster), read_logged_requests(&cluster));
    assert_eq!(old_blocks.len() as Height, sample.logged_height);
    let block = old_blocks[sample.certified_height as usize].clone();
    let sign_header = |bank| {
        (bank, cluster.open_home(bank).create_keyring().sign_value(block.header.clone()).signature)
    };
    let certificate = BlockCertificate {
        header: block.header.clone(),
        signatures: [0, 1].map(sign_header).into(),
    };
    let receipt = CertifiedBlock::new(block, certificate).create_receipt(0).unwrap();
    assert!(receipt.verify_proof(&cluster.committee));
    cluster.start_all();
    // No new snapshot exists yet, so this replays the log across the boundary.
    cluster.start_all();
    let request = requests.iter().find(|request| request.id == receipt.proof.entry.id).unwrap();
    let repeat = cluster.submit_requests(2, std::slice::from_ref(request)).remove(0);
    assert_eq!(
        (repeat.proof, repeat.certificate.header),
        (receipt.proof, receipt.certificate.header)
    );
    check_payments(&mut cluster, 3, &requests);
    check_history(&mut cluster, &old_blocks);

    let first_epoch = old_blocks.last().unwrap().header.epoch + UPGRADE_EPOCH_GAP;
    let (_, result) = run_wulan(&cluster, 0, &format!("explain {first_epoch}"));
    assert!(result["error"].as_str().unwrap().contains("first after the upgrade"), "{result}");
    let (_, result) = run_wulan(&cluster, 0, &format!("explain {}", first_epoch + 1));
    assert_eq!(result["decision"]["configuration"]["legacy_tip"]["position"], sample.logged_height);
    assert!(result["decision"]["reason"].is_string());
    let (_, audit) = run_wulan(&cluster, 0, "audit");
    assert!(audit["decision_count"] != 0 && audit["unreplayed_decision_count"] == 0, "{audit}");
    let manifest = std::fs::read(cluster.open_home(0).data_directory.join("manifest")).unwrap();
    assert_eq!(manifest[8..12], wulan_storage::FORMAT_VERSION.to_le_bytes());
}

/// Bank 0 could be the only correct signer of a receipt, for all that the others know.
fn the_upgrade_waits_for_a_member_until_it_is_declared_absent(sample: Sample) {
    let mut cluster = Cluster::extract_sample(sample);
    let (old_history, requests) = (cluster.read_history(0), read_logged_requests(&cluster));
    let others = sample.list_banks_except(0);
    cluster.start_replicas(&others);
    cluster.assert_stalled(&others, "set upgrade_absent_members = [0]");
    cluster.absent_members = vec![0];
    cluster.start_replicas(&others);
    cluster.run_until_ready(&others);
    check_payments(&mut cluster, 1, &requests);
    // Its last blocks are void.
    cluster.absent_members.clear();
    cluster.start_replicas(&[0]);
    check_history(&mut cluster, &old_history);
}

fn a_member_that_returns_after_a_new_snapshot_catches_up(sample: Sample) {
    let mut cluster = Cluster::extract_sample(sample);
    let (old_blocks, requests) = (read_logged_blocks(&cluster), read_logged_requests(&cluster));
    cluster.absent_members = vec![3];
    cluster.start_replicas(&sample.list_banks_except(3));
    cluster.run_until_ready(&sample.list_banks_except(3));
    check_payments(&mut cluster, 2, &requests);
    cluster
        .run_until(|cluster| cluster.get_status(0).unwrap().snapshot_height > sample.logged_height);
    cluster.absent_members.clear();
    cluster.start_replicas(&[3]);
    check_history(&mut cluster, &old_blocks);
}

/// Bank 1 ignores the log of bank 0, so its first vote is for an earlier block.
fn different_proposals_converge_in_a_later_round(sample: Sample) {
    let mut cluster = Cluster::extract_sample(sample);
    let old_blocks = read_logged_blocks(&cluster);
    cluster.start_replicas(&sample.list_banks_except(1));
    cluster.absent_members = vec![0];
    cluster.start_replicas(&[1]);
    cluster.run_until(|cluster| cluster.get_status(1).unwrap().upgrade_progress.is_none());
    cluster.stop_replicas();
    let votes = cluster.read_records(1).into_iter().filter_map(|record| match record {
        Record::Upgrade(UpgradeStep::Vote { .. }, tip) => Some(tip.position),
        _ => None,
    });
    assert_eq!(Vec::from_iter(votes), [sample.certified_height, sample.logged_height]);
    cluster.absent_members.clear();
    cluster.start_all();
    check_history(&mut cluster, &old_blocks);
}

/// Returns the beginning of the record that a stable-leader protocol logged before its vote for `header`.
fn create_vote_record(header: &BlockHeader) -> Record {
    let (epoch, slot, digest) = (header.epoch, header.slot, Digest::default());
    let kind = VoteKind::Proposal;
    let vote = Vote { epoch, configuration_digest: digest, kind, view: 0, slot, digest };
    Record::Consensus { epoch, payload: encode(&(0_u8, vote)) }
}

/// Rewrites the logs of all banks but 3, without a snapshot. Above `common_height`, only bank 0 keeps blocks
/// and certificates, and only bank 1 keeps the full form of partial batches.
fn rewrite_logs(
    cluster: &mut Cluster,
    common_height: Height,
    certified_height: Height,
    last_height: Height,
) {
    let (old_history, banks) = (cluster.read_history(0), cluster.sample.list_banks_except(3));
    let mut disks: Vec<_> = banks.iter().map(|&bank| cluster.open_disk(bank)).collect();
    disks.iter_mut().for_each(|disk| _ = disk.replay_records(&mut drop).unwrap());
    let mut logs = vec![Vec::new(); banks.len()];
    for (height, block) in (1..=last_height).zip(&old_history) {
        let is_certified = height <= common_height;
        for id in &block.batches {
            let copies = disks.iter().filter_map(|disk| disk.get_store().read_batch(height, id));
            let batch = copies.max_by_key(|batch| batch.is_full()).unwrap();
            logs[0]
                .push(Record::Batch(batch.create_compact_form().map_or(batch.clone(), Arc::new)));
            let holders = if is_certified { &mut logs[1..] } else { &mut logs[1..2] };
            holders.iter_mut().for_each(|log| log.push(Record::Batch(batch.clone())));
        }
        logs.iter_mut().for_each(|log| log.push(create_vote_record(&block.header)));
        let (_, certificate) = disks[0].get_store().read_block(height).unwrap();
        let records = [Record::Block(block.clone()), Record::Certificate(certificate)];
        if is_certified {
            logs.iter_mut().for_each(|log| log.extend(records.clone()));
        } else {
            logs[0].extend(records.into_iter().take(1 + usize::from(height <= certified_height)));
        }
    }
    drop(disks);
    for (&bank, records) in banks.iter().zip(logs) {
        cluster.wipe_disk(bank);
        cluster.append_records(bank, records);
    }
}

fn logs_without_open_votes_end_the_upgrade_while_a_member_is_silent(sample: Sample) {
    let mut cluster = Cluster::extract_sample(sample);
    let (old_history, banks) = (cluster.read_history(0), sample.list_banks_except(3));
    let height = sample.certified_height;
    rewrite_logs(&mut cluster, height, height, height);
    cluster.start_replicas(&banks);
    cluster.run_until_ready(&banks);
    cluster.start_all();
    check_history(&mut cluster, &old_history);
}

/// Each bank may have voted for the next block on the disk that it lost.
fn the_upgrade_waits_for_a_silent_member_if_the_others_have_not_voted_since_a_rejoin(
    sample: Sample,
) {
    let mut cluster = Cluster::extract_sample(sample);
    let (height, banks) = (sample.certified_height, sample.list_banks_except(3));
    rewrite_logs(&mut cluster, height, height, height);
    for &bank in &banks {
        cluster.append_records(bank, vec![Record::RejoinState { is_rejoining: false }]);
    }
    cluster.start_replicas(&banks);
    cluster.assert_stalled(&banks, "set upgrade_absent_members = [3]");
}

/// The banks have voted since their rejoin. Each start repeats its record in a new segment.
fn repeated_record_of_an_earlier_rejoin_does_not_make_the_upgrade_wait(sample: Sample) {
    let mut cluster = Cluster::extract_sample(sample);
    let (height, banks) = (sample.certified_height, sample.list_banks_except(3));
    let last_vote = create_vote_record(&cluster.read_history(0)[height as usize - 1].header);
    rewrite_logs(&mut cluster, height, height, height);
    for &bank in &banks {
        let rejoin = [true, false].map(|is_rejoining| Record::RejoinState { is_rejoining });
        cluster.append_records(bank, rejoin.to_vec());
        cluster.append_records(bank, vec![last_vote.clone(), rejoin[1].clone()]);
    }
    cluster.start_replicas(&banks);
    cluster.run_until_ready(&banks);
}

/// The last 30 blocks include decisions and the version 2 sample's second key change.
fn a_long_run_of_blocks_in_a_single_log_is_verified_and_kept(sample: Sample) {
    let mut cluster = Cluster::extract_sample(sample);
    let (old_history, banks) = (cluster.read_history(0), sample.list_banks_except(3));
    let height = sample.certified_height;
    rewrite_logs(&mut cluster, height - 30, height - 30, height);
    for bank in &banks {
        std::fs::remove_file(cluster.get_path().join(format!("bank-{bank}/genesis.changes.json")))
            .ok();
    }
    // Bank 3 has keys that only those blocks introduce.
    cluster.absent_members = vec![3];
    cluster.start_replicas(&banks);
    cluster.run_until_ready(&banks);
    cluster.start_replicas(&[3]);
    check_history(&mut cluster, &old_history);
}

fn empty_disk_fetches_the_legacy_state_and_history(sample: Sample) {
    let mut cluster = Cluster::extract_sample(sample);
    let (old_blocks, requests) = (read_logged_blocks(&cluster), read_logged_requests(&cluster));
    cluster.wipe_disk(3);
    cluster.start_all();
    check_payments(&mut cluster, 3, &requests);
    check_history(&mut cluster, &old_blocks);
}

fn the_upgrade_waits_while_more_than_f_logs_are_lost(sample: Sample) {
    let mut cluster = Cluster::extract_sample(sample);
    [0, 1].into_iter().for_each(|bank| cluster.wipe_disk(bank));
    cluster.start_replicas(sample.banks);
    cluster.assert_stalled(sample.banks, "members [0, 1] have no intact log");
}

fn an_empty_disk_still_counts_as_a_lost_log_after_a_restart(sample: Sample) {
    let (mut cluster, others) = (Cluster::extract_sample(sample), sample.list_banks_except(3));
    cluster.wipe_disk(0);
    cluster.start_replicas(&others);
    cluster.assert_stalled(&others, "members [3] have not reported");
    cluster.absent_members = vec![3];
    cluster.start_replicas(&others);
    cluster.assert_stalled(&others, "members [0, 3] have no intact log");
}

fn disk_that_is_lost_after_the_upgrade_rejoins(sample: Sample) {
    let mut cluster = Cluster::extract_sample(sample);
    let old_blocks = read_logged_blocks(&cluster);
    cluster.start_all();
    let get_lane_incarnation = |cluster: &Cluster| {
        get_incarnation(cluster.get_status(0).unwrap().members[3].lane_position)
    };
    let incarnation = get_lane_incarnation(&cluster);
    cluster.wipe_disk(3);
    cluster.start_replicas(&[3]);
    cluster.run_until_ready(sample.banks);
    assert_eq!(get_lane_incarnation(&cluster), incarnation + 1);
    check_history(&mut cluster, &old_blocks);
}

fn requests_execute_after_an_upgrade_that_took_an_hour(sample: Sample) {
    let mut cluster = Cluster::extract_sample(sample);
    cluster.clock_offset_us += 3_600 * SECOND;
    cluster.start_all();
    let read = [vec![1], encode_account(OPENED_ACCOUNT)].concat();
    assert_eq!(execute_operations(&mut cluster, 0, &[read]), [Outcome::Balance(OPENED_BALANCE)]);
}

/// The first crash comes before any record is appended, and each later one a record later.
fn crashes_during_the_upgrade_change_nothing(sample: Sample) {
    let mut cluster = Cluster::extract_sample(sample);
    let (old_blocks, requests) = (read_logged_blocks(&cluster), read_logged_requests(&cluster));
    for record_limit in 0..24 {
        cluster.record_limit = record_limit;
        cluster.start_replicas(sample.banks);
        cluster.run_until(|cluster| {
            sample.banks.iter().any(|&bank| cluster.get_status(bank).is_none())
        });
    }
    cluster.record_limit = u64::MAX;
    cluster.start_all();
    check_payments(&mut cluster, 1, &requests);
    check_history(&mut cluster, &old_blocks);
}

/// Bank 1 reads its archive and starts from a legacy snapshot. Bank 3 has fetched the blocks.
fn a_statement_covers_the_history_on_both_sides_of_the_upgrade(sample: Sample) {
    let mut cluster = Cluster::extract_sample(sample);
    let requests = read_logged_requests(&cluster);
    cluster.start_all();
    check_payments(&mut cluster, 0, &requests);
    cluster.run_until(|cluster| cluster.holds_history_up_to(3, sample.certified_height));
    let until = cluster.get_unix_time();
    let before = jiff::Timestamp::from_microsecond(until as i64).unwrap();
    for (scope, name) in [(PageScope::Account(OPENED_ACCOUNT), "0-100"), (PageScope::Bank(0), "0")]
    {
        let summaries =
            [1, 3].map(|bank| cluster.read_summary(bank, scope, Period::Time { from: 0, until }));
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
#[should_panic(expected = "upgrade_absent_members is {4}, expected at most 1 indexes below 4")]
fn unknown_absent_member_stops_the_replica() {
    let mut cluster = Cluster::extract_sample(VERSION_1);
    cluster.absent_members = vec![4];
    cluster.start_all();
}

#[test]
fn the_version_2_sample_has_compact_batches_key_changes_and_leaderless_blocks() {
    let cluster = Cluster::extract_sample(VERSION_2);
    let mut records = VERSION_2.banks.iter().flat_map(|&bank| cluster.read_records(bank));
    assert!(records.any(|record| matches!(record, Record::Batch(batch) if !batch.is_full())));
    let history = cluster.read_history(0);
    let changes = history.iter().filter(|block| block.decision.get_key_change().is_some());
    assert!(changes.map(|block| block.header.height > VERSION_2.snapshot_height).eq([false, true]));
    assert!(history.iter().any(|block| {
        (block.header.protocol, block.get_ordering_protocol())
            == (ProtocolKind::Zyzzyva, ProtocolKind::Leaderless)
    }));
}

/// The sample lacks the secret keys that its changes have retired.
struct RetiredSigner(PublicKey);

impl Signer for RetiredSigner {
    fn get_public_key(&self) -> PublicKey {
        self.0
    }

    fn sign_digest(&self, _: &Digest) -> Signature {
        Signature::default()
    }
}

#[test]
fn a_waiting_upgrade_does_not_hide_a_retired_key() {
    let mut cluster = Cluster::extract_sample(VERSION_2);
    let (committee, genesis_keys) = (&cluster.committee, &cluster.committee.get_at_epoch(0).keys);
    let (bank, &key) = ((0..).zip(genesis_keys.iter()))
        .find(|&(bank, key)| committee.is_retired_key(bank, key))
        .unwrap();
    cluster.signer = Some(Arc::new(RetiredSigner(key)));
    cluster.start_replicas(&[bank]);
    cluster.assert_stalled(&[bank], "");
    let status = cluster.get_status(bank).unwrap();
    assert!(status.upgrade_progress.is_some());
    assert_eq!(status.problem, Some(wulan_replica::Problem::RetiredKey));
}

/// One reference is in the snapshot, and one in the block that only bank 0 has logged.
#[test]
fn references_of_version_2_stay_taken() {
    let mut cluster = Cluster::extract_sample(VERSION_2);
    let (from, to, amount) = RENT_TRANSFER;
    let rent = Operation::create_transfer(from, to, amount, "rent".parse().ok(), b"rent");
    let last = read_logged_blocks(&cluster).last().unwrap().entries[0].operation.clone();
    cluster.start_all();
    let (signer, time) = (read_terminal_key(&cluster), cluster.get_unix_time());
    let requests = [(0, rent, "rent"), (1, last, "")].map(|(index, operation, remittance)| {
        let cluster_id = &cluster.committee.cluster_id;
        Request::sign(&*signer, cluster_id, time + index, operation, remittance.as_bytes()).unwrap()
    });
    for receipt in cluster.submit_requests(3, &requests) {
        assert!(
            matches!(receipt.proof.entry.outcome, Outcome::AlreadySettled { .. }),
            "{receipt:?}"
        );
    }
}

/// All banks have the proof of the change, and no log has a certificate of its block's parent.
#[test]
fn lagging_members_reach_an_uncertified_key_change() {
    let mut cluster = Cluster::extract_sample(VERSION_2);
    let (height, banks) =
        (cluster.committee.get_first_height() - 1, VERSION_2.list_banks_except(3));
    rewrite_logs(&mut cluster, height - 10, height - 2, height);
    cluster.absent_members = vec![3];
    cluster.start_replicas(&banks);
    cluster.run_until_ready(&banks);
}

/// Returns a cluster in which bank 3 has a copy of bank 0's directory.
fn create_cluster_with_copy() -> Cluster {
    let mut cluster = Cluster::extract_sample(VERSION_1);
    cluster.wipe_disk(3);
    let mut copy = std::process::Command::new("cp");
    copy.args(["-aT", "bank-0/data", "bank-3/data"]).current_dir(cluster.get_path());
    assert!(copy.status().unwrap().success());
    cluster
}

#[test]
#[should_panic(expected = "are copies of each other")]
fn copy_of_another_members_version_1_directory_stops_the_replica() {
    create_cluster_with_copy().start_all();
}

/// Known issue B242. The sample has open votes, so only a declaration ends the upgrade without bank 0.
#[test]
#[should_panic(expected = "no replica has detected the copy")]
fn copy_of_a_version_1_directory_is_detected_if_its_owner_starts_after_the_upgrade() {
    let mut cluster = create_cluster_with_copy();
    cluster.absent_members = vec![0];
    cluster.start_replicas(&[1, 2, 3]);
    cluster.run_until_ready(&[1, 2, 3]);
    cluster.absent_members.clear();
    cluster.start_all();
    panic!("no replica has detected the copy");
}

/// Known issue. The others have voted above their last block, so the silent member may hold
/// the only copy of a block with a receipt.
#[test]
#[should_panic(expected = "members [0] have not reported their logs")]
fn the_upgrade_ends_without_an_operator_while_one_member_is_silent() {
    let mut cluster = Cluster::extract_sample(VERSION_1);
    cluster.start_replicas(&[1, 2, 3]);
    cluster.run_until_ready(&[1, 2, 3]);
}

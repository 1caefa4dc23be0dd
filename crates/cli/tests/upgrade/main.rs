//! Upgrades what four replicas of release 0.1.0 stored before they were killed under load.
//!
//! `scripts/check_upgrade.py --sample` wrote `version-1.tar.xz`, which must not change.
//!
//! | Bank | Snapshot | Certified | Logged | History |
//! |---|---|---|---|---|
//! | 0 | 257 | 261 | 263 | complete |
//! | 1 and 2 | 257 | 261 | 261 | pruned and archived |
//! | 3 | none | 6 | 6 | complete |
#![allow(clippy::unwrap_used)]

mod checks;
mod cluster;

use wulan_ledger::Ledger;
use wulan_types::*;

use crate::checks::*;
use crate::cluster::{BANKS, Cluster};

const SNAPSHOT_HEIGHT: Height = 257;
const CERTIFIED_HEIGHT: Height = 261;
const LOGGED_HEIGHT: Height = 263;

#[test]
fn stored_history_and_receipts_are_readable_before_the_upgrade() {
    let cluster = Cluster::extract_sample();
    assert_eq!(run_wulan(&cluster, 0, "verify-receipt receipt.json").0, 0);
    let (code, audit) = run_wulan(&cluster, 1, "audit");
    assert_eq!((code, &audit["block_count"]), (0, &CERTIFIED_HEIGHT.into()), "{audit}");
    let decisions =
        cluster.read_history(0).into_iter().filter_map(|block| block.header.decision_digest);
    assert_eq!(audit["version_1_decision_count"], decisions.count());
    assert!(audit["message"].as_str().unwrap().contains("wulan 0.1.0 replays them"));
    let (code, explanation) = run_wulan(&cluster, 1, "explain 1");
    assert_eq!((code, &explanation["input"]["epoch"]), (0, &0.into()), "{explanation}");
    assert!(explanation["decision"]["reason"].is_string());
}

/// The history has every kind of operation.
#[test]
fn recorded_results_yield_the_ledger_of_the_stored_snapshot() {
    let cluster = Cluster::extract_sample();
    let (genesis, disk) = (cluster.open_home(0).genesis, cluster.open_disk(0));
    let manifest = disk.get_snapshot().unwrap().manifest;
    assert_eq!(manifest.height, SNAPSHOT_HEIGHT);
    let chunks = (1..manifest.chunk_digests.len() as u32)
        .map(|index| Chunk::new(disk.get_store().read_chunk(SNAPSHOT_HEIGHT, index).unwrap()));
    let restored = Ledger::restore(&genesis, chunks).unwrap();
    let mut applied = Ledger::from_genesis(&genesis);
    for block in &cluster.read_history(0)[..SNAPSHOT_HEIGHT as usize] {
        applied.apply_version_1_block(block);
    }
    let [restored, applied] = [restored, applied].map(|ledger| {
        ledger.create_snapshot().encode_chunks().map(|chunk| chunk.digest).collect::<Vec<_>>()
    });
    assert_eq!(applied, restored);
}

#[test]
fn blocks_that_only_one_member_logged_are_void_and_their_requests_settle_once() {
    let mut cluster = Cluster::extract_sample();
    let (old_history, requests) = (cluster.read_history(0), read_logged_requests(&cluster));
    cluster.start_replicas(&BANKS);
    cluster.run_until_ready(&BANKS);
    // No version 2 snapshot exists yet, so this replays the log across the boundary.
    cluster.start_replicas(&BANKS);
    cluster.run_until_ready(&BANKS);
    check_payments(&mut cluster, 3, &requests);
    check_history(&mut cluster, &old_history, CERTIFIED_HEIGHT);

    let first_epoch = old_history.last().unwrap().header.epoch + version_1::EPOCH_GAP;
    let (_, result) = run_wulan(&cluster, 0, &format!("explain {first_epoch}"));
    assert!(result["error"].as_str().unwrap().contains("first after the upgrade"), "{result}");
    let (_, result) = run_wulan(&cluster, 0, &format!("explain {}", first_epoch + 1));
    assert_eq!(result["decision"]["configuration"]["version_1_tip"]["position"], CERTIFIED_HEIGHT);
    assert!(result["decision"]["reason"].is_string());
}

#[test]
fn member_that_returns_with_a_longer_log_follows_the_others() {
    let mut cluster = Cluster::extract_sample();
    let (old_history, requests) = (cluster.read_history(0), read_logged_requests(&cluster));
    cluster.start_replicas(&[1, 2, 3]);
    cluster.run_until_ready(&[1, 2, 3]);
    check_payments(&mut cluster, 1, &requests);
    cluster.start_replicas(&[0]);
    check_history(&mut cluster, &old_history, CERTIFIED_HEIGHT);
}

/// Bank 3 may have signed blocks 262 and 263 with bank 0, for all that the others know.
#[test]
fn blocks_that_an_absent_member_may_have_signed_are_kept() {
    let mut cluster = Cluster::extract_sample();
    let (old_history, requests) = (cluster.read_history(0), read_logged_requests(&cluster));
    cluster.start_replicas(&[0, 1, 2]);
    let deadline = cluster.get_unix_time() + 10 * SECOND;
    cluster.run_until(|cluster| cluster.get_unix_time() >= deadline);
    for bank in [0, 1, 2] {
        let progress = cluster.get_status(bank).unwrap().upgrade_progress.unwrap();
        assert!(progress.contains("set upgrade_absent_members = [3]"), "{progress}");
    }
    cluster.absent_members = vec![3];
    cluster.start_replicas(&[0, 1, 2]);
    cluster.run_until_ready(&[0, 1, 2]);
    check_payments(&mut cluster, 2, &requests);
    cluster.run_until(|cluster| cluster.get_status(0).unwrap().snapshot_height > LOGGED_HEIGHT);
    cluster.absent_members.clear();
    cluster.start_replicas(&[3]);
    check_history(&mut cluster, &old_history, LOGGED_HEIGHT);
}

#[test]
fn different_settings_stall_the_upgrade_until_they_are_corrected() {
    let mut cluster = Cluster::extract_sample();
    let old_history = cluster.read_history(0);
    cluster.start_replicas(&[2, 3]);
    cluster.absent_members = vec![3];
    cluster.start_replicas(&[0, 1]);
    let deadline = cluster.get_unix_time() + 10 * SECOND;
    cluster.run_until(|cluster| cluster.get_unix_time() >= deadline);
    for bank in BANKS {
        let progress = cluster.get_status(bank).unwrap().upgrade_progress.unwrap();
        assert!(progress.contains("{0: 263, 1: 263, 2: 261, 3: 261}"), "{progress}");
    }
    cluster.absent_members.clear();
    cluster.start_replicas(&[1]);
    check_history(&mut cluster, &old_history, CERTIFIED_HEIGHT);
}

#[test]
fn empty_disk_fetches_the_version_1_state_and_history() {
    let mut cluster = Cluster::extract_sample();
    let (old_history, requests) = (cluster.read_history(0), read_logged_requests(&cluster));
    cluster.wipe_disk(3);
    cluster.absent_members = vec![3];
    cluster.start_replicas(&BANKS);
    cluster.run_until_ready(&BANKS);
    check_payments(&mut cluster, 3, &requests);
    check_history(&mut cluster, &old_history, LOGGED_HEIGHT);
}

#[test]
fn disk_that_is_lost_after_the_upgrade_rejoins() {
    let mut cluster = Cluster::extract_sample();
    let old_history = cluster.read_history(0);
    cluster.start_replicas(&BANKS);
    cluster.run_until_ready(&BANKS);
    let get_lane_incarnation = |cluster: &Cluster| {
        get_incarnation(cluster.get_status(0).unwrap().members[3].lane_position)
    };
    let incarnation = get_lane_incarnation(&cluster);
    cluster.wipe_disk(3);
    cluster.start_replicas(&[3]);
    cluster.run_until_ready(&BANKS);
    assert_eq!(get_lane_incarnation(&cluster), incarnation + 1);
    check_history(&mut cluster, &old_history, CERTIFIED_HEIGHT);
}

#[test]
fn requests_execute_after_an_upgrade_that_took_an_hour() {
    let mut cluster = Cluster::extract_sample();
    cluster.clock_offset_us += 3_600 * SECOND;
    cluster.start_replicas(&BANKS);
    cluster.run_until_ready(&BANKS);
    let read = [vec![1], encode_account(OPENED_ACCOUNT)].concat();
    assert_eq!(execute_operations(&mut cluster, 0, &[read]), [Outcome::Balance(OPENED_BALANCE)]);
}

#[test]
#[should_panic(expected = "upgrade_absent_members is {4}, expected at most 1 indexes below 4")]
fn unknown_absent_member_stops_the_replica() {
    let mut cluster = Cluster::extract_sample();
    cluster.absent_members = vec![4];
    cluster.start_replicas(&BANKS);
    cluster.run_until_ready(&BANKS);
}

/// The first crash comes before any record is appended, and each later one a record later.
#[test]
fn crashes_during_the_upgrade_change_nothing() {
    let mut cluster = Cluster::extract_sample();
    let (old_history, requests) = (cluster.read_history(0), read_logged_requests(&cluster));
    cluster.absent_members = vec![3];
    for record_limit in 0..8 {
        cluster.record_limit = record_limit;
        cluster.start_replicas(&BANKS);
        cluster.run_until(|cluster| BANKS.iter().any(|&bank| cluster.get_status(bank).is_none()));
    }
    cluster.record_limit = u64::MAX;
    cluster.start_replicas(&BANKS);
    cluster.run_until_ready(&BANKS);
    check_payments(&mut cluster, 1, &requests);
    check_history(&mut cluster, &old_history, LOGGED_HEIGHT);
}

/// Bank 1 reads its archive and starts from a version 1 snapshot. Bank 3 has fetched the blocks.
#[test]
fn a_statement_covers_the_history_on_both_sides_of_the_upgrade() {
    let mut cluster = Cluster::extract_sample();
    let requests = read_logged_requests(&cluster);
    cluster.start_replicas(&BANKS);
    cluster.run_until_ready(&BANKS);
    check_payments(&mut cluster, 0, &requests);
    cluster.run_until(|cluster| cluster.holds_history_up_to(3, CERTIFIED_HEIGHT));
    let until = cluster.get_unix_time();
    let before = jiff::Timestamp::from_microsecond(until as i64).unwrap();
    for (scope, name) in [(PageScope::Account(OPENED_ACCOUNT), "0-100"), (PageScope::Bank(0), "0")]
    {
        let summaries =
            [1, 3].map(|bank| cluster.read_summary(bank, scope, Period::Time { from: 0, until }));
        assert!(summaries[0].closing_height > CERTIFIED_HEIGHT && summaries[0].row_count >= 3);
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
        cluster.start_replicas(&BANKS);
        cluster.run_until_ready(&BANKS);
    }
}

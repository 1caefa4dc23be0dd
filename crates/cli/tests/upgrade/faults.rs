//! Crashes, lost disks and late members, under the oldest and the latest legacy rules.

use std::sync::Arc;

use wulan_types::*;

use crate::checks::*;
use crate::cluster::Cluster;
use crate::{Sample, VERSION_2};

test_samples!(version_1: VERSION_1, version_4: VERSION_4; [
    a_member_that_returns_after_a_new_snapshot_catches_up,
    empty_disk_fetches_the_legacy_state_and_history,
    disk_that_is_lost_after_the_upgrade_rejoins,
    requests_execute_after_an_upgrade_that_took_an_hour,
    crashes_during_the_upgrade_change_nothing,
    a_member_with_damaged_snapshots_fetches_the_converted_one,
]);

fn a_member_that_returns_after_a_new_snapshot_catches_up(sample: Sample) {
    let mut cluster = Cluster::extract_sample(sample);
    let (old_headers, requests) = (read_logged_headers(&cluster), read_logged_requests(&cluster));
    cluster.absent_members = vec![3];
    cluster.start_replicas(&sample.list_banks_except(3));
    cluster.run_until_ready(&sample.list_banks_except(3));
    check_payments(&mut cluster, 2, &requests);
    cluster
        .run_until(|cluster| cluster.get_status(0).unwrap().snapshot_height > sample.logged_height);
    cluster.absent_members.clear();
    cluster.start_replicas(&[3]);
    check_history(&mut cluster, &old_headers);
}

fn empty_disk_fetches_the_legacy_state_and_history(sample: Sample) {
    let mut cluster = Cluster::extract_sample(sample);
    let (old_headers, requests) = (read_logged_headers(&cluster), read_logged_requests(&cluster));
    cluster.wipe_disk(3);
    cluster.start_all();
    // A retry is `not_ready` until its block has been fetched.
    cluster.refusals = Some(Vec::new());
    check_payments(&mut cluster, 3, &requests);
    for reason in cluster.refusals.take().unwrap() {
        assert!(
            matches!(reason, Refusal::NotReady | Refusal::Busy | Refusal::Undecided),
            "{reason:?}"
        );
    }
    check_history(&mut cluster, &old_headers);
}

fn disk_that_is_lost_after_the_upgrade_rejoins(sample: Sample) {
    let mut cluster = Cluster::extract_sample(sample);
    let old_headers = read_logged_headers(&cluster);
    cluster.start_all();
    let get_lane_incarnation = |cluster: &Cluster| {
        get_incarnation(cluster.get_status(0).unwrap().members[3].lane_position)
    };
    let incarnation = get_lane_incarnation(&cluster);
    cluster.wipe_disk(3);
    cluster.start_replicas(&[3]);
    cluster.run_until_ready(sample.banks);
    assert_eq!(get_lane_incarnation(&cluster), incarnation + 1);
    check_history(&mut cluster, &old_headers);
}

fn requests_execute_after_an_upgrade_that_took_an_hour(sample: Sample) {
    let mut cluster = Cluster::extract_sample(sample);
    cluster.clock_offset_us += 3_600 * SECOND;
    cluster.start_all();
    let read = [vec![1], encode_account(OPENED_ACCOUNT)].concat();
    assert_eq!(execute_operations(&mut cluster, 0, &[read]), [Outcome::Balance(OPENED_BALANCE)]);
}

/// Returns the name and length of each file below `directory`.
fn list_files(directory: &std::path::Path) -> Vec<(std::path::PathBuf, u64)> {
    let entries = std::fs::read_dir(directory).into_iter().flatten().flatten();
    let list_entry = |entry: std::fs::DirEntry| match entry.metadata() {
        Ok(metadata) if metadata.is_file() => vec![(entry.path(), metadata.len())],
        _ => list_files(&entry.path()),
    };
    entries.flat_map(list_entry).collect()
}

/// Each member restarts after every step that has changed its files.
fn crashes_during_the_upgrade_change_nothing(sample: Sample) {
    let mut cluster = Cluster::extract_sample(sample);
    let (old_headers, requests) = (read_logged_headers(&cluster), read_logged_requests(&cluster));
    if sample.version >= 3 {
        crate::logged_votes::remove_last_blocks(&cluster, sample.banks);
    }
    // These members have crashed while they moved their files.
    for bank in 0..4 {
        let path = cluster.get_data_path(bank);
        std::fs::create_dir(path.join("legacy")).unwrap();
        for name in &["manifest", "history", "snapshots"][..3 - usize::from(bank)] {
            std::fs::rename(path.join(name), path.join("legacy").join(name)).unwrap();
        }
    }
    cluster.start_replicas(sample.banks);
    let (mut known_files, mut crash_count) = (vec![Vec::new(); sample.banks.len()], 0);
    cluster.run_until(|cluster| {
        for (&bank, known) in sample.banks.iter().zip(&mut known_files) {
            let files = ["legacy", "fragments", "snapshots"]
                .map(|name| list_files(&cluster.get_data_path(bank).join(name)))
                .concat();
            if cluster.is_upgrading(bank) && files.iter().any(|file| !known.contains(file)) {
                known.extend(files);
                cluster.start_replicas(&[bank]);
                crash_count += 1;
            }
        }
        !sample.banks.iter().any(|&bank| cluster.is_upgrading(bank))
    });
    assert!(crash_count > 3 * sample.banks.len(), "{crash_count} crashes");
    cluster.start_all();
    check_payments(&mut cluster, 1, &requests);
    check_history(&mut cluster, &old_headers);
}

fn a_member_with_damaged_snapshots_fetches_the_converted_one(sample: Sample) {
    let mut cluster = Cluster::extract_sample(sample);
    let (old_headers, requests) = (read_logged_headers(&cluster), read_logged_requests(&cluster));
    for (path, _) in list_files(&cluster.get_data_path(1).join("snapshots")) {
        std::fs::write(path, []).unwrap();
    }
    cluster.start_all();
    check_payments(&mut cluster, 1, &requests);
    check_history(&mut cluster, &old_headers);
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
    let (bank, &key) =
        ((0..).zip(genesis_keys.iter())).find(|&(_, key)| committee.is_retired_key(key)).unwrap();
    cluster.signer = Some(Arc::new(RetiredSigner(key)));
    cluster.start_replicas(&[bank]);
    cluster.assert_stalled(&[bank], "retired the keys of this replica");
}

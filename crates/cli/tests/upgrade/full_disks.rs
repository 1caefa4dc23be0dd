//! Starts that wait for pruning before their handshake.

use std::time::{Duration, Instant};

use wulan_replica::{MemberHealth, ReplicaState};
use wulan_types::*;

use crate::cluster::Cluster;
use crate::{Sample, VERSION_1};

test_each_sample!(a_full_disk_is_pruned_during_the_upgrade_once_the_peers_have_their_copies,);

/// The storage threads run in real time.
#[track_caller]
fn wait_until(condition: impl Fn() -> bool) {
    let deadline = Instant::now() + Duration::from_secs(30);
    while !condition() {
        assert!(Instant::now() < deadline, "the condition is still false after 30 s");
        std::thread::sleep(Duration::from_millis(5));
    }
}

/// The upgrade cannot end without bank 0, and bank 3 lacks most of the history.
fn a_full_disk_is_pruned_during_the_upgrade_once_the_peers_have_their_copies(sample: Sample) {
    let mut cluster = Cluster::extract_sample(sample);
    let path = cluster.get_path().join("bank-0/config.toml");
    let config = std::fs::read_to_string(&path).unwrap();
    std::fs::write(path, config.replace("[storage]", "[storage]\nretention_bytes = 1")).unwrap();
    cluster.full_disk_banks = vec![0];
    cluster.withheld_height = sample.snapshot_height;
    cluster.start_replicas(sample.banks);
    wait_until(|| cluster.get_store(0).get_released_height() > 1);
    cluster.assert_stalled(&[1, 2], "have not reported their logs");
    let missing_heights = cluster.get_store(3).find_missing_heights(Height::MAX).unwrap();
    assert!(cluster.get_store(0).get_oldest_height() <= *missing_heights.start());

    cluster.withheld_height = 0;
    cluster.run_until(|cluster| cluster.holds_history_up_to(3, sample.snapshot_height));
    // Bank 3 cannot order the ack of its share, which a full disk awaits for 60 s.
    (0..13).for_each(|_| cluster.assert_stalled(&[1, 2], "have not reported their logs"));
    wait_until(|| cluster.get_store(0).get_oldest_height() > *missing_heights.start());

    cluster.full_disk_banks.clear();
    cluster.run_until_ready(sample.banks);
}

#[test]
fn a_start_that_waits_for_pruning_fetches_missing_blocks() {
    let (mut cluster, height) = (Cluster::extract_sample(VERSION_1), VERSION_1.snapshot_height);
    cluster.wipe_disk(3);
    cluster.withheld_height = height;
    cluster.start_all();
    (cluster.withheld_height, cluster.full_disk_banks) = (0, vec![3]);
    cluster.start_replicas(&[3]);
    assert!(!cluster.holds_history_up_to(3, height));
    cluster.run_until(|cluster| cluster.holds_history_up_to(3, height));
    assert_eq!(cluster.get_status(3).unwrap().standing, ReplicaState::Starting);
}

#[test]
fn a_gap_that_was_claimed_during_the_upgrade_still_counts_after_it() {
    let mut cluster = Cluster::extract_sample(VERSION_1);
    (cluster.withheld_height, cluster.full_disk_banks) = (VERSION_1.snapshot_height, vec![0]);
    cluster.start_replicas(VERSION_1.banks);
    cluster.assert_stalled(&[1, 2], "have not reported their logs");
    cluster.full_disk_banks.clear();
    let deadline = cluster.get_unix_time() + 3 * SECOND;
    cluster.run_until(|cluster| {
        let status = cluster.get_status(3).unwrap();
        assert_ne!(status.member_health[3], MemberHealth::Healthy);
        status.is_ready && cluster.get_unix_time() >= deadline
    });
}

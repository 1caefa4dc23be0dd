//! Under rules versions 1 and 2, the last block is that of the longest valid log.

use wulan_types::*;

use crate::checks::*;
use crate::cluster::Cluster;
use crate::legacy_log::*;
use crate::{Sample, VERSION_1, VERSION_2};

test_samples!(version_1: VERSION_1, version_2: VERSION_2; [
    a_block_with_a_receipt_is_kept_although_its_other_signer_denies_it,
    the_upgrade_waits_for_a_member_until_it_is_declared_absent,
    different_declarations_yield_one_last_block,
    a_long_run_of_blocks_in_a_single_log_is_verified_and_kept,
    logs_without_open_votes_end_the_upgrade_while_a_member_is_silent,
    the_upgrade_waits_for_a_silent_member_if_the_others_have_not_voted_since_a_rejoin,
    repeated_record_of_an_earlier_rejoin_does_not_make_the_upgrade_wait,
    the_upgrade_waits_while_more_than_f_logs_are_lost,
    an_empty_disk_still_counts_as_a_lost_log_after_a_restart,
]);

/// Bank 1 may have signed a receipt with bank 0, and reports a log without its block.
fn a_block_with_a_receipt_is_kept_although_its_other_signer_denies_it(sample: Sample) {
    let mut cluster = Cluster::extract_sample(sample);
    let (old_headers, requests) = (read_logged_headers(&cluster), read_logged_requests(&cluster));
    assert_eq!(read_last_block(&cluster, 1).header.height, sample.certified_height);
    cluster.start_all();
    let header = &old_headers[sample.certified_height as usize];
    let receipts = cluster.submit_requests(2, &requests);
    let receipt_count =
        receipts.iter().filter(|receipt| receipt.certificate.header == *header).count();
    assert!(receipt_count > 0 && receipt_count == header.entry_count as usize);
    check_history(&mut cluster, &old_headers);
}

/// Bank 1 ignores the log of bank 0 and leads the first view, so it proposes an earlier block.
fn different_declarations_yield_one_last_block(sample: Sample) {
    let mut cluster = Cluster::extract_sample(sample);
    let old_headers = read_logged_headers(&cluster);
    cluster.start_replicas(&sample.list_banks_except(1));
    cluster.absent_members = vec![0];
    cluster.start_replicas(&[1]);
    check_history(&mut cluster, &old_headers);
}

/// Above `common_height`, only bank 0 keeps blocks, up to `last_height`, and certificates, up to
/// `certified_height`. Each bank but 3 keeps one vote, for the last block.
fn rewrite_logs(
    cluster: &mut Cluster,
    common_height: Height,
    certified_height: Height,
    last_height: Height,
) {
    let last_header = read_logged_headers(cluster).swap_remove(last_height as usize - 1);
    for bank in cluster.sample.list_banks_except(3) {
        for frame in read_frames(&cluster.get_data_path(bank)) {
            let own_height = if frame.is_block() { last_height } else { certified_height };
            let max_height = if bank == 0 { own_height } else { common_height };
            if frame.kind == CONSENSUS
                || frame.decode_header().is_some_and(|header| header.height > max_height)
            {
                frame.remove_record();
            }
        }
        append_vote(cluster, bank, &last_header, Cut::default());
    }
}

fn read_certified_headers(cluster: &Cluster) -> Vec<BlockHeader> {
    read_logged_headers(cluster)[..cluster.sample.certified_height as usize].into()
}

/// Bank 0 could be the only correct signer of a receipt, for all that the others know.
fn the_upgrade_waits_for_a_member_until_it_is_declared_absent(sample: Sample) {
    let mut cluster = Cluster::extract_sample(sample);
    let (old_history, requests) =
        (read_certified_headers(&cluster), read_logged_requests(&cluster));
    let others = sample.list_banks_except(0);
    cluster.start_replicas(&others);
    cluster.assert_stalled(&[1, 2], "set upgrade_absent_members = [0]");
    cluster.absent_members = vec![0];
    cluster.start_replicas(&others);
    cluster.run_until_ready(&others);
    check_payments(&mut cluster, 1, &requests);
    // Its last blocks are void.
    cluster.absent_members.clear();
    cluster.start_replicas(&[0]);
    check_history(&mut cluster, &old_history);
}

/// The blocks after the snapshot include the version 2 sample's second key change.
fn a_long_run_of_blocks_in_a_single_log_is_verified_and_kept(sample: Sample) {
    let mut cluster = Cluster::extract_sample(sample);
    let (old_history, banks) = (read_certified_headers(&cluster), sample.list_banks_except(3));
    let height = sample.certified_height;
    rewrite_logs(&mut cluster, sample.snapshot_height, sample.snapshot_height, height);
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

fn logs_without_open_votes_end_the_upgrade_while_a_member_is_silent(sample: Sample) {
    let mut cluster = Cluster::extract_sample(sample);
    let (old_history, banks) = (read_certified_headers(&cluster), sample.list_banks_except(3));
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
        append_frame(&cluster.get_data_path(bank), REJOIN_STATE, encode(&false));
    }
    cluster.start_replicas(&banks);
    cluster.assert_stalled(&banks, "set upgrade_absent_members = [3]");
}

/// The banks have voted since their rejoin. Each start repeats its record in a new segment.
fn repeated_record_of_an_earlier_rejoin_does_not_make_the_upgrade_wait(sample: Sample) {
    let mut cluster = Cluster::extract_sample(sample);
    let (height, banks) = (sample.certified_height, sample.list_banks_except(3));
    let last_header = read_certified_headers(&cluster).pop().unwrap();
    rewrite_logs(&mut cluster, height, height, height);
    for &bank in &banks {
        let append_state = |is_rejoining: bool| {
            append_frame(&cluster.get_data_path(bank), REJOIN_STATE, encode(&is_rejoining))
        };
        [true, false].into_iter().for_each(append_state);
        append_vote(&cluster, bank, &last_header, Cut::default());
        append_state(false);
    }
    cluster.start_replicas(&banks);
    cluster.run_until_ready(&banks);
}

fn the_upgrade_waits_while_more_than_f_logs_are_lost(sample: Sample) {
    let mut cluster = Cluster::extract_sample(sample);
    [0, 1].into_iter().for_each(|bank| cluster.wipe_disk(bank));
    cluster.start_replicas(sample.banks);
    cluster.assert_stalled(&[2], "members [0, 1] have no intact log");
}

fn an_empty_disk_still_counts_as_a_lost_log_after_a_restart(sample: Sample) {
    let (mut cluster, others) = (Cluster::extract_sample(sample), sample.list_banks_except(3));
    cluster.wipe_disk(0);
    cluster.start_replicas(&others);
    cluster.assert_stalled(&others[1..], "members [3] have not reported");
    cluster.absent_members = vec![3];
    cluster.start_replicas(&others);
    cluster.assert_stalled(&others[1..], "members [0, 3] have no intact log");
}

/// All banks have the proof of the change, and no log has a certificate of its block's parent.
#[test]
fn lagging_members_reach_an_uncertified_key_change() {
    let mut cluster = Cluster::extract_sample(VERSION_2);
    let (height, banks) =
        (cluster.committee.get_first_height() - 1, VERSION_2.list_banks_except(3));
    rewrite_logs(&mut cluster, VERSION_2.snapshot_height, VERSION_2.snapshot_height, height);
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

#[test]
#[should_panic(expected = "upgrade_absent_members is {4}, expected at most 1 indexes below 4")]
fn unknown_absent_member_stops_the_replica() {
    let mut cluster = Cluster::extract_sample(VERSION_1);
    cluster.absent_members = vec![4];
    cluster.start_all();
}

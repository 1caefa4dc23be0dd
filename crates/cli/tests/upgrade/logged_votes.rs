//! Under rules versions 3 and 4, the votes of any quorum determine the last block.

use wulan_types::*;

use crate::Sample;
use crate::checks::*;
use crate::cluster::Cluster;
use crate::invented_blocks::{invent_block, log_block, sign_payment};
use crate::legacy_log::*;

test_samples!(version_3: VERSION_3, version_4: VERSION_4; [
    blocks_that_only_a_silent_member_has_logged_are_reproduced,
    an_invented_block_is_ignored_and_stalls_nothing,
    the_upgrade_waits_for_a_quorum_of_intact_logs,
]);

/// Removes the blocks after the last key change from the logs of `banks`, and keeps their votes and batches.
pub fn remove_last_blocks(cluster: &Cluster, banks: &[ReplicaId]) {
    let first_height = cluster.committee.get_first_height();
    let removed = &read_logged_headers(cluster)[first_height as usize - 1..];
    assert!(removed.iter().any(|header| header.entry_count > 0));
    let frames = banks.iter().flat_map(|&bank| read_frames(&cluster.get_data_path(bank)));
    (frames
        .filter(|frame| frame.decode_header().is_some_and(|header| header.height >= first_height)))
    .for_each(Frame::remove_record);
}

/// Bank 3 is far behind, and the quorum needs its log.
fn blocks_that_only_a_silent_member_has_logged_are_reproduced(sample: Sample) {
    let mut cluster = Cluster::extract_sample(sample);
    let (old_headers, requests) = (read_logged_headers(&cluster), read_logged_requests(&cluster));
    let quorum = [1, 2, 3, 4];
    remove_last_blocks(&cluster, &sample.list_banks_except(0));
    cluster.start_replicas(&quorum);
    cluster.run_until_ready(&quorum);
    check_payments(&mut cluster, 1, &requests);
    cluster.start_replicas(&[0, 5]);
    check_history(&mut cluster, &old_headers);
}

fn an_invented_block_is_ignored_and_stalls_nothing(sample: Sample) {
    let mut cluster = Cluster::extract_sample(sample);
    let (old_headers, payment) = (read_logged_headers(&cluster), sign_payment(&cluster, 1));
    let (block, batch) = invent_block(&cluster, 0, &read_last_block(&cluster, 0), payment.clone());
    let cut = Cut { tips: vec![batch.id.get_tip()], ..Cut::default() };
    let header = log_block(&cluster, 0, (block, batch)).header.clone();
    append_vote(&cluster, 0, &header, cut);
    cluster.start_all();
    let history = check_history(&mut cluster, &old_headers);
    assert!(history.iter().flat_map(|block| &block.entries).all(|entry| entry.id != payment.id));
}

fn the_upgrade_waits_for_a_quorum_of_intact_logs(sample: Sample) {
    let mut cluster = Cluster::extract_sample(sample);
    let old_headers = read_logged_headers(&cluster);
    let frames = read_frames(&cluster.get_data_path(4));
    frames.iter().rev().filter(|frame| frame.kind == CONSENSUS).nth(5).unwrap().corrupt_payload();
    cluster.start_replicas(&[0, 1, 2, 4]);
    cluster.assert_stalled(&[0, 1, 2, 4], "members [3, 4, 5] have not reported one");
    cluster.start_all();
    check_history(&mut cluster, &old_headers);
}

//! Cuts with a coded batch of which too few members have shards.

use wulan_consensus::Message;
use wulan_types::ProtocolKind::{self, *};
use wulan_types::{BatchId, Cut, Digest, MILLISECOND, SECOND, VoteKind};

use crate::cluster::{Cluster, STABLE_PROTOCOLS};
use crate::forgery::create_ballot;
use crate::host::{CERTIFICATION_TIMEOUT, CODED_POSITION, create_cut};
use crate::schedules::create_scripted_cluster;

const OWNER: usize = 6;

fn list_led_protocols() -> impl Iterator<Item = ProtocolKind> {
    STABLE_PROTOCOLS.into_iter().chain([HotStuff2])
}

/// Returns 7 members. Only the first two leaders have shards of the tip of [`OWNER`].
fn create_withholding_cluster(protocol: ProtocolKind) -> Cluster {
    let mut cluster = Cluster::with_defaults(protocol, 7);
    for node in &mut cluster.nodes[..2] {
        (node.host.has_shard, node.host.coded_lane) = (true, Some(OWNER));
    }
    cluster
}

#[test]
fn withheld_tip_fails_one_view_and_its_lane_is_reported_instead_of_the_leader() {
    for protocol in list_led_protocols() {
        let mut cluster = create_withholding_cluster(protocol);
        cluster.assert_progress(5, 2 * SECOND);
        assert_eq!(cluster.commits[&1].0.proposer, 1, "{protocol}");
        assert!(cluster.replaced_leaders.is_empty(), "{protocol}");
        assert_eq!(cluster.fallback_causes, [(OWNER as u16, 7)].into(), "{protocol}");
    }
}

#[test]
fn tip_of_a_crashed_owner_fails_the_view_before_the_progress_timeout() {
    for protocol in list_led_protocols() {
        let mut cluster = create_withholding_cluster(protocol);
        [OWNER - 1, OWNER].into_iter().for_each(|index| cluster.crash_node(index, true));
        cluster.run_for(300 * MILLISECOND);
        assert_eq!(cluster.fallback_causes, [(OWNER as u16, 5)].into(), "{protocol}");
        cluster.assert_progress(1, 300 * MILLISECOND);
        // The slot is empty if the first leader has proposed available cuts after it.
        let cut = &cluster.commits[&1].0;
        assert!(cut.proposer == 1 || cut.tips.is_empty(), "{protocol}");
        assert!(cluster.replaced_leaders.is_empty(), "{protocol}");
    }
}

#[test]
fn lane_stays_at_fault_if_its_shards_arrive_after_the_requests_for_a_view() {
    for protocol in STABLE_PROTOCOLS {
        let mut cluster = create_withholding_cluster(protocol);
        cluster.filter = Box::new(|_, _, message| !matches!(message, Message::ViewRequest { .. }));
        cluster.run_for(500 * MILLISECOND);
        for node in &mut cluster.nodes {
            (node.host.has_shard, node.host.coded_lane) = (true, None);
        }
        cluster.run_for(200 * MILLISECOND);
        cluster.filter = Box::new(|_, _, _| true);
        cluster.inject_view_requests(&[2, 3, 4, 5, 6], 1);
        cluster.run_for(100 * MILLISECOND);
        assert!(cluster.replaced_leaders.is_empty(), "{protocol}");
        assert_eq!(cluster.fallback_causes, [(OWNER as u16, 7)].into(), "{protocol}");
    }
}

#[test]
fn new_leader_gets_time_for_recovery_if_a_lane_has_fallen_back_to_coded_batches() {
    for (has_coded_batches, expected_view) in [(true, 1), (false, 2)] {
        let mut cluster = Cluster::with_defaults(Pbft, 7);
        cluster.nodes.iter_mut().for_each(|node| node.host.has_shard = has_coded_batches);
        cluster.nodes[0].host.cut_interval = None;
        cluster.nodes[1].host.next_cut_at = 480 * MILLISECOND;
        cluster.inject_view_requests(&[2, 3, 4, 5, 6], 1);
        cluster.run_for(SECOND);
        assert_eq!(cluster.get_instance(3).get_view(), expected_view);
    }
}

#[test]
fn leader_that_proposes_a_withheld_tip_after_a_failed_view_is_reported() {
    for protocol in list_led_protocols() {
        let mut cluster = create_withholding_cluster(protocol);
        cluster.nodes[1].host.ignores_failed_views = true;
        cluster.assert_progress(1, 3 * SECOND);
        assert_eq!(cluster.replaced_leaders, [1].into(), "{protocol}");
    }
}

#[test]
fn leader_after_a_leaderless_fallback_omits_the_withheld_tip() {
    let mut cluster = create_withholding_cluster(Leaderless);
    let id = BatchId { lane: OWNER as u16, position: CODED_POSITION, digest: Digest::default() };
    cluster.nodes[OWNER].host.citation = Some(id);
    cluster.nodes[OWNER].host.has_shard = true;
    cluster.assert_progress(5, SECOND);
    assert_eq!(cluster.get_instance(3).get_view(), 1);
    assert!(cluster.replaced_leaders.is_empty());
    assert!(cluster.fallback_causes.into_keys().eq([OWNER as u16]));
}

/// Makes `voter` the only correct member with a shard of the returned cut, and starts view 1. The
/// faulty member 0 reports a vote for the cut too. The report of member 3 is lost.
fn report_false_vote(protocol: ProtocolKind, voter: usize) -> (Cluster, Cut) {
    let (mut cluster, cut) =
        (create_scripted_cluster(protocol).0, create_cut(4, 0, CODED_POSITION));
    cluster.nodes[voter].host.has_shard = true;
    cluster.inject_message(0, voter, cluster.create_proposal(0, 1, &cut));
    cluster.run_for(100 * MILLISECOND);
    cluster.filter =
        Box::new(|from, _, message| from != 3 || !matches!(message, Message::ViewChange(_)));
    cluster.nodes[1].host.cut_interval = Some(100 * MILLISECOND);
    cluster.start_view(cluster.create_report(0, 1, &[create_ballot(0, 1, &cut)], &[], &[&cut]));
    (cluster, cut)
}

#[test]
fn leader_waits_for_the_report_that_frees_an_undecodable_cut() {
    for (protocol, voter) in [(Zyzzyva, 1), (Zyzzyva, 2), (Sbft, 1), (Sbft, 2)] {
        let (mut cluster, _) = report_false_vote(protocol, voter);
        cluster.run_for(60 * MILLISECOND);
        let late_report = cluster.create_report(3, 1, &[], &[], &[]);
        cluster.inject_message(3, 1, Message::ViewChange(late_report.into()));
        cluster.assert_progress(1, SECOND);
        assert_eq!(cluster.commits[&1].0.proposer, 1, "{protocol}");
    }
}

#[test]
fn forced_cut_outlasts_the_wait_and_is_proposed_only_with_the_own_shard() {
    for protocol in [Zyzzyva, Sbft] {
        let (mut cluster, cut) = report_false_vote(protocol, 2);
        cluster.run_for(2 * SECOND);
        let mut votes = cluster.sent_votes.keys();
        assert!(votes.all(|&(_, kind, ..)| kind != VoteKind::Proposal), "{protocol}");

        cluster.nodes.iter_mut().for_each(|node| node.host.has_shard = true);
        cluster.assert_progress(2, SECOND);
        cluster.assert_commit(1, &cut, 3);
    }
}

#[test]
fn minimal_quorum_proposes_available_cuts_and_keeps_its_leader_while_a_voter_is_late() {
    for protocol in STABLE_PROTOCOLS {
        let mut cluster = Cluster::with_defaults(protocol, 7);
        [4, 5].into_iter().for_each(|index| cluster.crash_node(index, true));
        cluster.run_for(SECOND);
        (cluster.nodes[0].host.has_shard, cluster.nodes[0].host.coded_lane) = (true, Some(OWNER));
        cluster.nodes[3].host.batches_arrive_at = cluster.now + SECOND;
        let interval = cluster.now + CERTIFICATION_TIMEOUT..cluster.now + SECOND;
        cluster.nodes.iter_mut().for_each(|node| node.host.late_ack_interval = interval.clone());
        cluster.assert_progress(50, 3 * SECOND);
        assert_eq!(cluster.get_instance(1).get_view(), 0, "{protocol}");
    }
}

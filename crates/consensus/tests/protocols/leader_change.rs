//! Failed, slow and equivocating leaders, and the timers that detect them.

use std::cell::Cell;
use std::rc::Rc;

use wulan_consensus::Message;
use wulan_types::ProtocolKind::{self, *};
use wulan_types::{EpochConfiguration, MILLISECOND, SECOND, VoteKind, encode};

use crate::cluster::{Cluster, STABLE_PROTOCOLS, create_configuration};
use crate::host::create_cut;

#[test]
fn killed_leader_costs_less_than_500_ms() {
    for protocol in ProtocolKind::ALL {
        for dead_count in [1, 3] {
            let mut cluster = Cluster::with_defaults(protocol, 10);
            cluster.sync_duration = 2 * MILLISECOND;
            cluster.run_for(505 * MILLISECOND);
            let (killed_at, leader) =
                (cluster.now, usize::from(cluster.get_instance(5).get_leader()));
            (0..dead_count).for_each(|offset| cluster.crash_node((leader + offset) % 10, true));
            cluster.run_for(2 * SECOND);
            let gap = cluster.measure_longest_gap(killed_at);
            println!("{protocol}: {dead_count} dead leaders cost a gap of {gap} us");
            assert!(gap < 500 * MILLISECOND, "{protocol}: {gap} us");
        }
    }
}

#[test]
fn mute_leaders_are_replaced_and_the_back_off_recovers() {
    for protocol in STABLE_PROTOCOLS {
        let mut cluster = Cluster::with_defaults(protocol, 7);
        cluster.make_scripted(0);
        cluster.make_scripted(1);
        cluster.assert_progress(1, 2 * SECOND);
        assert_eq!(cluster.get_instance(3).get_view(), 2, "{protocol}");
        assert_eq!(cluster.get_instance(3).get_timeout_level(), 2, "{protocol}");
        cluster.assert_progress(20, SECOND);
        assert_eq!(cluster.get_instance(3).get_timeout_level(), 0, "{protocol}");
    }
}

#[test]
fn latency_jump_from_5_to_200_ms_causes_no_view_change() {
    for protocol in ProtocolKind::ALL {
        let mut cluster = Cluster::with_defaults(protocol, 7);
        cluster.delay = 2_500;
        cluster.set_measured_round_trip(5 * MILLISECOND);
        cluster.nodes.iter_mut().for_each(|node| node.host.oldest_unproposed_at = Some(0));
        cluster.filter = Box::new(|_, _, message| {
            assert!(!matches!(message, Message::ViewChange(_)));
            true
        });
        cluster.run_for(SECOND);
        cluster.delay = 100 * MILLISECOND;
        cluster.run_for(500 * MILLISECOND);
        assert_eq!(cluster.get_instance(1).get_timeout_level(), 0, "{protocol}");
        cluster.set_measured_round_trip(200 * MILLISECOND);
        cluster.assert_progress(10, 3 * SECOND);
    }
}

#[test]
fn replica_that_times_out_alone_keeps_voting() {
    for protocol in ProtocolKind::ALL {
        let mut cluster = Cluster::with_defaults(protocol, 4);
        cluster.filter = Box::new(|from, to, _| from != 3 && to != 3);
        cluster.run_for(3 * SECOND);
        cluster.filter = Box::new(|_, _, _| true);
        cluster.assert_progress(10, 2 * SECOND);
        // Now every quorum needs node 3.
        cluster.crash_node(2, true);
        cluster.assert_progress(20, 3 * SECOND);
        let first_led_view = u64::from(protocol == Leaderless);
        let view = cluster.get_instance(3).get_view();
        assert!(protocol == HotStuff2 || view == first_led_view, "{protocol}: view {view}");
    }
}

#[test]
fn censoring_leader_is_replaced() {
    for protocol in STABLE_PROTOCOLS {
        let mut cluster = Cluster::with_defaults(protocol, 4);
        cluster.nodes.iter_mut().for_each(|node| node.host.oldest_uncommitted_at = Some(0));
        cluster.run_for(500 * MILLISECOND);
        assert_eq!(cluster.get_instance(2).get_view(), 0, "{protocol}");
        // The next leader gets a whole timeout, although the tip is older.
        cluster.run_for(600 * MILLISECOND);
        assert_eq!(cluster.get_instance(2).get_view(), 1, "{protocol}");
    }
}

#[test]
fn leader_that_lost_a_view_does_not_lead_the_next_epoch() {
    for protocol in STABLE_PROTOCOLS {
        let mut cluster = Cluster::with_defaults(protocol, 4);
        cluster.nodes.iter_mut().for_each(|node| node.host.replaced_leader = Some(0));
        cluster.run_for(50 * MILLISECOND);
        assert_eq!(cluster.get_instance(2).get_view(), 1, "{protocol}");
    }
}

#[test]
fn replica_that_follows_a_view_change_while_it_commits_finds_no_fault_with_the_leader() {
    for protocol in STABLE_PROTOCOLS {
        let mut cluster = Cluster::with_defaults(protocol, 7);
        cluster.assert_progress(20, SECOND);
        cluster.inject_view_requests(&[4, 5, 6], 1);
        cluster.run_for(SECOND);
        assert_eq!(cluster.get_instance(2).get_view(), 1, "{protocol}");
        assert!(cluster.replaced_leaders.is_empty(), "{protocol}");
    }
}

#[test]
fn successor_is_not_censoring_while_it_repeats_forced_cuts() {
    let mut cluster = Cluster::with_defaults(Pbft, 4);
    cluster.make_scripted(0);
    let is_first_commit = |message: &Message| matches!(message, Message::Vote(vote) if (vote.value.kind, vote.value.view) == (VoteKind::Commit, 0));
    cluster.filter = Box::new(move |_, _, message| !is_first_commit(message));
    for slot in 1..=100 {
        let proposal = cluster.create_proposal(0, slot, &create_cut(4, 0, slot));
        (1..4).for_each(|to| cluster.inject_message(0, to, proposal.clone()));
    }
    cluster.nodes.iter_mut().for_each(|node| node.host.oldest_uncommitted_at = Some(0));
    cluster.run_for(300 * MILLISECOND);
    // One voter gets the batches of one forced cut at a time.
    for position in 1..=101 {
        cluster.nodes[3].host.missing_positions = position..101;
        cluster.run_for(20 * MILLISECOND);
    }
    assert!(cluster.get_executed_slot() > 90);
    assert_eq!(cluster.replaced_leaders, [0].into());
}

/// The passive members 5 and 6 decide on the votes of 3 and 4, which 0, 1 and 2 never get.
#[test]
fn passive_members_vote_in_every_slot_that_stalled_peers_lack() {
    let mut cluster = Cluster::with_defaults(CheapBft, 7);
    cluster.certifies_blocks = false;
    cluster.filter = Box::new(|from, to, message| {
        let is_commit =
            matches!(message, Message::Vote(vote) if vote.value.kind == VoteKind::Commit);
        !(is_commit && matches!(from, 3 | 4) && to < 3)
    });
    cluster.run_for(SECOND);
    let slot = cluster.nodes[1].get_executed_slot();
    assert!(slot >= 80, "executed slot {slot}");
}

/// The collectors 5 and 6 give their certificates only to 2, whose votes the others need. A replica
/// that block certificates advance one slot at a time sends no `Status`, so none is delivered.
#[test]
fn decided_replica_follows_the_peers_that_bypass_a_collector() {
    let mut cluster = Cluster::with_defaults(Sbft, 7);
    cluster.certifies_blocks = false;
    cluster.filter = Box::new(|from, to, message| {
        !matches!(message, Message::Status(_)) && (from < 5 || matches!(to, 2 | 5 | 6))
    });
    cluster.run_for(SECOND);
    let slot = cluster.nodes[1].get_executed_slot();
    assert_eq!(cluster.get_instance(1).get_view(), 0);
    assert!(slot >= 80, "executed slot {slot}");
}

#[test]
fn timeout_with_a_minimal_quorum_follows_its_lag_up_to_a_limit() {
    for (lag_duration, timeout) in [(0, 600 * MILLISECOND), (60 * SECOND, 4 * SECOND)] {
        let mut cluster = Cluster::with_defaults(Pbft, 4);
        cluster.crash_node(3, true);
        cluster.run_for(SECOND);
        let interval = cluster.now..cluster.now + lag_duration;
        cluster.nodes.iter_mut().for_each(|node| node.host.late_ack_interval = interval.clone());
        cluster.nodes[0].host.cut_interval = None;
        cluster.run_for(timeout);
        assert_eq!(cluster.get_instance(2).get_view(), 1, "lag_duration: {lag_duration}");
    }
}

#[test]
fn prime_replaces_a_slow_leader_that_pbft_keeps() {
    for (protocol, expected_view) in [(Prime, 1), (Pbft, 0)] {
        let mut cluster = Cluster::with_defaults(protocol, 7);
        cluster.delay = 2_500;
        cluster.set_measured_round_trip(5 * MILLISECOND);
        cluster.nodes.iter_mut().for_each(|node| node.host.oldest_unproposed_at = Some(0));
        cluster.nodes[0].host.cut_interval = Some(100 * MILLISECOND);
        cluster.run_for(200 * MILLISECOND);
        assert_eq!(cluster.get_instance(3).get_view(), expected_view, "{protocol}");
        cluster.run_for(2 * SECOND);
        assert_eq!(cluster.get_instance(3).get_view(), expected_view, "{protocol}");
    }
}

#[test]
fn prime_keeps_a_leader_that_f_members_call_slow() {
    let mut cluster = Cluster::with_defaults(Prime, 7);
    cluster.filter = Box::new(|from, _, message| {
        if let (5 | 6, Message::Turnaround(report)) = (from, message) {
            (report.measured_us, report.acceptable_us) = (u64::MAX, 0);
        }
        true
    });
    cluster.run_for(2 * SECOND);
    assert_eq!(cluster.get_instance(3).get_view(), 0);
}

#[test]
fn hotstuff2_skips_a_failed_member() {
    for (is_unresponsive, trusted_count, min_slot) in
        [(true, 10, 75), (false, 10, 65), (false, 9, 77)]
    {
        let mut cluster = Cluster::new(EpochConfiguration {
            trusted_count,
            ..create_configuration(HotStuff2, 10)
        });
        cluster.nodes.iter_mut().for_each(|node| node.host.oldest_unproposed_at = Some(0));
        cluster.crash_node(9, is_unresponsive);
        cluster.run_for(4 * SECOND);
        // A healthy cluster commits 78 blocks. A mute leader costs one timeout in the epoch.
        let slot = cluster.get_executed_slot();
        println!("unresponsive: {is_unresponsive}, trusted_count: {trusted_count}, blocks: {slot}");
        assert!(slot >= min_slot, "{slot} blocks");
    }
}

#[test]
fn hotstuff2_commits_with_no_three_consecutive_correct_leaders() {
    let mut cluster =
        Cluster::new(EpochConfiguration { trusted_count: 5, ..create_configuration(HotStuff2, 7) });
    cluster.make_scripted(0);
    cluster.make_scripted(3);
    cluster.assert_progress(20, 5 * SECOND);
}

#[test]
fn equivocation_is_proven_through_the_votes_of_others() {
    for protocol in STABLE_PROTOCOLS.into_iter().chain([HotStuff2]) {
        let mut cluster = Cluster::with_defaults(protocol, 4);
        cluster.make_scripted(0);
        for (index, position) in [(1, 1), (2, 1), (3, 2)] {
            let cut = create_cut(4, 0, position);
            let message = match protocol {
                HotStuff2 => Message::Block(cluster.create_block(0, None, cut)),
                _ => cluster.create_proposal(0, 1, &cut),
            };
            cluster.inject_message(0, index, message);
        }
        cluster.assert_progress(5, 2 * SECOND);
        assert!(cluster.violators.contains(&0), "{protocol}");
    }
}

/// Failure 7, without a quorum.
#[test]
fn recovery_time_does_not_depend_on_the_length_of_an_outage() {
    for protocol in ProtocolKind::ALL {
        let mut cluster = Cluster::with_defaults(protocol, 4);
        cluster.assert_progress(5, SECOND);
        cluster.crash_node(0, true);
        cluster.crash_node(3, true);
        let requested_view = Rc::new(Cell::new(0));
        let observed_view = requested_view.clone();
        cluster.filter = Box::new(move |from, _, message| {
            match (from, message) {
                (1, Message::ViewRequest { view }) => observed_view.set(*view),
                (1, Message::ChainStatus(status)) => observed_view.set(status.requested_view),
                _ => {}
            }
            true
        });
        cluster.run_for(600 * SECOND);
        assert!(
            requested_view.get() > cluster.get_instance(1).get_view(),
            "{protocol} never timed out"
        );
        assert_eq!(cluster.get_instance(1).get_timeout_level(), 0, "{protocol}");
        cluster.restart_node(0);
        cluster.restart_node(3);
        cluster.assert_progress(5, SECOND);
    }
}

/// Failure 7, with a quorum that enters view after view and commits in none.
#[test]
fn timeouts_stop_growing_while_views_fail_and_shrink_after_commits() {
    for protocol in ProtocolKind::ALL {
        let mut cluster = Cluster::with_defaults(protocol, 4);
        cluster.filter = Box::new(|_, _, message| {
            !matches!(message, Message::Proposal(_) | Message::Block(_) | Message::Vote(_))
        });
        let [(early_view, early_level), (view, level)] = [600 * SECOND; 2].map(|duration| {
            cluster.run_for(duration);
            (cluster.get_instance(1).get_view(), cluster.get_instance(1).get_timeout_level())
        });
        assert!(
            view > early_view + 20 && early_level > 0,
            "{protocol}: views {early_view} and {view}"
        );
        assert_eq!(level, early_level, "{protocol}");
        cluster.filter = Box::new(|_, _, _| true);
        // The highest level multiplies a timeout of about half a second by 33.
        cluster.assert_progress(5, 20 * SECOND);
        cluster.run_for(20 * SECOND);
        assert_eq!(cluster.get_instance(1).get_timeout_level(), 0, "{protocol}");
    }
}

/// Failure catalog: a restart in the middle of a view change.
#[test]
fn restart_at_any_time_during_a_view_change_resumes_it() {
    for protocol in ProtocolKind::ALL {
        for (restart_after, index) in
            (0..40).flat_map(|step| [1, 2].map(|index| (step * 10 * MILLISECOND, index)))
        {
            let mut cluster = Cluster::with_defaults(protocol, 4);
            cluster.sync_duration = 12 * MILLISECOND;
            cluster.run_for(200 * MILLISECOND);
            cluster.crash_node(0, true);
            cluster.run_for(restart_after);
            cluster.crash_node(index, true);
            cluster.restart_node(index);
            cluster.assert_progress(15, 3 * SECOND);
        }
    }
}

#[test]
fn new_view_with_30_locked_slots_at_31_replicas_is_small() {
    let mut cluster = Cluster::with_defaults(Zyzzyva, 31);
    cluster.certifies_blocks = false;
    cluster.run_for(295 * MILLISECOND);
    cluster.crash_node(0, true);
    cluster.filter = Box::new(|from, to, message| {
        if let (Message::NewView(new_view), 2) = (&*message, to) {
            let byte_count = encode(message).len();
            println!("NewView from {from}: {byte_count} bytes");
            assert_eq!(new_view.certificates.len(), 30);
            assert!(byte_count < 110_000);
        }
        true
    });
    cluster.assert_progress(10, SECOND);
    assert_eq!(cluster.get_instance(2).get_view(), 1);
}

#[test]
fn new_leader_on_a_thin_uplink_gets_the_time_to_send_its_forced_cuts() {
    for (bytes_per_s, should_keep_view) in [(50_000, true), (50_000_000, false)] {
        let mut cluster = Cluster::with_defaults(Pbft, 4);
        for node in &mut cluster.nodes {
            node.host.environment.egress_bytes_per_s = std::num::NonZeroU64::new(bytes_per_s);
        }
        cluster.filter =
            Box::new(|_, _, message| !matches!(message, Message::Vote(_) | Message::NewView(_)));
        cluster.run_for(1_400 * MILLISECOND);
        let view = cluster.get_instance(2).get_view();
        assert_eq!(view == 1, should_keep_view, "view is {view} at {bytes_per_s} bytes/s");
        cluster.filter = Box::new(|_, _, _| true);
        cluster.assert_progress(20, 5 * SECOND);
    }
}

//! Message patterns, pipelining and the end of an epoch, without a leader change.

use std::cell::{Cell, RefCell};
use std::rc::Rc;

use wulan_consensus::Message;
use wulan_types::ProtocolKind::{self, *};
use wulan_types::{EpochConfiguration, MILLISECOND, Micros, SECOND, VoteKind};

use crate::cluster::{Cluster, STABLE_PROTOCOLS, create_configuration};
use crate::forgery::create_ballot;

/// Returns the messages about slot 1 at n = 31, and the delays until the last correct replica commits it.
fn measure_first_slot(
    protocol: ProtocolKind,
    fast_path_wait_us: Micros,
    has_mute_member: bool,
) -> (usize, Micros) {
    let mut cluster = Cluster::new(EpochConfiguration {
        fast_path_wait_us,
        ..create_configuration(protocol, 31)
    });
    if has_mute_member {
        cluster.make_scripted(30);
    }
    let message_count = Rc::new(Cell::new(0));
    let counter = message_count.clone();
    cluster.filter = Box::new(move |_, _, message| {
        let slot = match message {
            Message::Proposal(proposal) => proposal.vote.value.slot,
            Message::Block(block) => block.vote.value.slot,
            Message::Vote(vote) => vote.value.slot,
            Message::Certificate(certificate) => certificate.ballot.slot,
            Message::Round(header) => header.get_round(),
            Message::Turnaround(_) => 0,
            other => panic!("unexpected message {other:?}"),
        };
        counter.set(counter.get() + usize::from(slot == 1));
        true
    });
    cluster.run_for(300 * MILLISECOND);
    let commit_times = &cluster.commits[&1].1;
    assert_eq!(commit_times.len(), 31 - usize::from(has_mute_member));
    assert_eq!(cluster.speculation_count > 0, matches!(protocol, Zyzzyva | Leaderless));
    (message_count.get(), commit_times.last().unwrap() / cluster.delay)
}

#[test]
fn pbft_commits_in_three_delays() {
    assert_eq!(measure_first_slot(Pbft, 0, false), (30 + 30 * 30 + 31 * 30, 3));
    assert_eq!(measure_first_slot(Pbft, 0, true), (30 + 29 * 30 + 30 * 30, 3));
}

#[test]
fn zyzzyva_commits_in_two_delays_or_three() {
    assert_eq!(measure_first_slot(Zyzzyva, 5 * MILLISECOND, false), (30 + 30 * 30, 2));
    assert_eq!(measure_first_slot(Zyzzyva, 0, false), (30 + 30 * 30 + 31 * 30, 2));
    assert_eq!(measure_first_slot(Zyzzyva, 0, true), (30 + 29 * 30 + 30 * 30, 3));
    assert_eq!(measure_first_slot(Zyzzyva, 25 * MILLISECOND, true), (30 + 29 * 30 + 30 * 30, 4));
}

#[test]
fn leaderless_commits_two_delays_after_the_batches_leave() {
    assert_eq!(measure_first_slot(Leaderless, 0, false), (3 * 31 * 30, 2));
}

#[test]
fn sbft_commits_in_three_delays_or_five_with_linear_messages() {
    assert_eq!(measure_first_slot(Sbft, 5 * MILLISECOND, false), (30 + 29 + 30, 3));
    assert_eq!(measure_first_slot(Sbft, 5 * MILLISECOND, true), (30 + 28 + 30 + 29 + 30, 5));
}

#[test]
fn cheapbft_commits_in_three_delays_with_one_quorum_of_voters() {
    assert_eq!(measure_first_slot(CheapBft, 0, false), (30 + 20 * 20 + 21 * 30, 3));
    assert_eq!(measure_first_slot(CheapBft, 0, true), (30 + 20 * 20 + 21 * 30, 3));
}

#[test]
fn prime_floods_proposals_and_commits_in_three_delays() {
    assert_eq!(measure_first_slot(Prime, 0, false), (30 + 30 * 29 + 30 * 30 + 31 * 30, 3));
}

#[test]
fn hotstuff2_commits_in_five_delays_with_linear_messages() {
    assert_eq!(measure_first_slot(HotStuff2, 0, false), (30 + 29, 5));
}

#[test]
fn stable_leaders_fill_the_pipeline_at_a_round_trip_of_200_ms() {
    for protocol in STABLE_PROTOCOLS {
        let mut cluster = Cluster::with_defaults(protocol, 4);
        cluster.delay = 100 * MILLISECOND;
        cluster.set_measured_round_trip(200 * MILLISECOND);
        cluster.run_for(4 * SECOND);
        assert!(cluster.get_executed_slot() >= 370, "{protocol}");
    }
}

#[test]
fn idle_cluster_keeps_its_leader_and_commits() {
    for protocol in ProtocolKind::ALL {
        let mut cluster = Cluster::with_defaults(protocol, 4);
        cluster.nodes.iter_mut().for_each(|node| node.host.set_idle());
        cluster.filter = Box::new(|_, _, message| match message {
            Message::ViewRequest { .. } | Message::Status(_) | Message::ChainStatus(_) => {
                panic!("a timer expired")
            }
            _ => true,
        });
        cluster.assert_progress(30, 5 * SECOND);
    }
}

#[test]
fn no_replica_votes_before_the_batches_arrive() {
    for protocol in ProtocolKind::ALL {
        let mut cluster = Cluster::with_defaults(protocol, 4);
        cluster.nodes.iter_mut().for_each(|node| node.host.batches_arrive_at = 150 * MILLISECOND);
        cluster.run_for(149 * MILLISECOND);
        let is_proposal = |&(signer, kind, ..): &(_, _, _, _)| {
            kind == VoteKind::Proposal && (signer == 0 || protocol == Leaderless)
        };
        assert!(cluster.sent_votes.keys().all(is_proposal), "{protocol}");
        cluster.assert_progress(1, 150 * MILLISECOND);
    }
}

#[test]
fn slots_above_the_last_slot_do_not_commit() {
    for protocol in ProtocolKind::ALL {
        let mut cluster = Cluster::with_defaults(protocol, 4);
        cluster.assert_progress(3, SECOND);
        let last_slot = cluster.get_executed_slot() + 2;
        cluster
            .nodes
            .iter_mut()
            .flat_map(|node| &mut node.instance)
            .for_each(|instance| instance.set_last_slot(last_slot));
        cluster.run_for(2 * SECOND);
        assert!(
            cluster.nodes.iter().all(|node| node.get_executed_slot() == last_slot),
            "{protocol}"
        );
        assert_eq!(cluster.get_instance(1).get_timeout_level(), 0, "{protocol}");
    }
}

#[test]
fn one_failed_backup_costs_no_view_change() {
    for protocol in STABLE_PROTOCOLS {
        for is_unresponsive in [true, false] {
            let mut cluster = Cluster::with_defaults(protocol, 7);
            cluster.crash_node(2, is_unresponsive);
            cluster.run_for(2 * SECOND);
            assert_eq!(cluster.get_instance(1).get_view(), 0, "{protocol}");
            assert!(cluster.get_executed_slot() >= 185, "{protocol}");
        }
    }
}

#[test]
fn replica_without_proposals_from_the_leader_still_commits() {
    for protocol in ProtocolKind::ALL {
        let mut cluster = Cluster::with_defaults(protocol, 4);
        cluster.certifies_blocks = false;
        cluster.filter = Box::new(|from, to, _| (from, to) != (0, 3));
        cluster.assert_progress(20, 4 * SECOND);
    }
}

#[test]
fn vote_that_arrives_after_the_checkpoint_reports_its_lag() {
    let mut cluster = Cluster::with_defaults(Pbft, 4);
    cluster.make_scripted(3);
    cluster.run_for(250 * MILLISECOND);
    let vote = cluster.sign_vote(3, VoteKind::Prepare, create_ballot(0, 1, &cluster.commits[&1].0));
    cluster.inject_message(3, 1, Message::Vote(vote));
    cluster.run_for(0);
    assert_eq!((cluster.vote_lags[&2], cluster.vote_lags[&3]), (0, 200 * MILLISECOND));
}

#[test]
fn hotstuff2_repeats_a_lost_fetch_while_its_views_advance() {
    let mut cluster = Cluster::with_defaults(HotStuff2, 4);
    cluster.certifies_blocks = false;
    cluster.filter = Box::new(|_, to, message| {
        to != 3 || !matches!(message, Message::Block(block) if block.vote.value.slot == 1)
    });
    cluster.run_for(SECOND);
    assert_eq!(cluster.nodes[3].get_executed_slot(), 0);
    cluster.filter = Box::new(|_, _, _| true);
    cluster.assert_progress(5, SECOND);
}

#[test]
fn leader_whose_links_queue_resends_one_proposal_to_a_stalled_peer() {
    let [idle_count, queueing_count] = [0, 100 * MILLISECOND].map(|egress_queue_us| {
        let mut cluster = Cluster::with_defaults(Pbft, 4);
        cluster.nodes[0].host.environment.egress_queue_us = egress_queue_us;
        let sent_slots = Rc::new(RefCell::new(Vec::new()));
        let recorded_slots = sent_slots.clone();
        cluster.filter = Box::new(move |_, to, message| {
            if let (1, Message::Proposal(proposal)) = (to, &*message) {
                recorded_slots.borrow_mut().push(proposal.get_ballot().slot);
            }
            !matches!(message, Message::Vote(_))
        });
        cluster.run_for(280 * MILLISECOND);
        cluster.filter = Box::new(|_, _, _| true);
        cluster.assert_progress(20, 3 * SECOND);
        let slots = sent_slots.borrow();
        let is_resent = |slot: &u64| slots.iter().filter(|other| *other == slot).count() > 1;
        (1..=20).filter(is_resent).count()
    });
    assert!(idle_count > 5, "idle_count is {idle_count}");
    assert_eq!(queueing_count, 1);
}

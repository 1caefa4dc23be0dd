//! Rounds, their pacing and the fall-back to a leader. The round trip is 50 ms.

use std::collections::BTreeMap;
use std::sync::Arc;

use wulan_consensus::{Message, Proposal, RoundContent, RoundHeader};
use wulan_types::ProtocolKind::Leaderless;
use wulan_types::*;

use crate::cluster::{Cluster, create_configuration};
use crate::forgery::create_ballot;
use crate::host::{UNAVAILABLE_POSITION, WEAKLY_CERTIFIED_POSITION, create_cut};

fn create_cluster(replica_count: usize, active_count: ReplicaId) -> Cluster {
    let active_lanes = (0..active_count).collect();
    Cluster::new(EpochConfiguration {
        active_lanes,
        ..create_configuration(Leaderless, replica_count)
    })
}

fn sign_header(keyring: &Keyring, template: &Vote, content: RoundContent) -> Message {
    let digest = content.create_ballot(template.slot).digest;
    let vote = keyring.sign_value(Vote { digest, ..*template });
    Message::Round(Arc::new(RoundHeader { vote, content }))
}

fn create_header(cluster: &Cluster, lane: ReplicaId, round: Slot, position: u64) -> Message {
    let tips = vec![BatchId { lane, position, digest: Digest::default() }];
    let content = RoundContent { tips, ..RoundContent::default() };
    let vote = cluster.sign_vote(lane, VoteKind::Proposal, content.create_ballot(round));
    Message::Round(Arc::new(RoundHeader { vote, content }))
}

/// Asserts that view 1 orders, that every correct node names `lane` alone, and that no leader failed.
#[track_caller]
fn assert_fallback(cluster: &Cluster, lane: ReplicaId) {
    let (_, (cut, _)) = cluster.commits.last_key_value().unwrap();
    assert_eq!((cluster.get_instance(1).get_view(), cut.proposer), (1, 0));
    let correct_count = cluster.nodes.iter().filter(|node| !node.is_faulty).count();
    assert_eq!(cluster.fallback_causes, BTreeMap::from([(lane, correct_count)]));
    assert!(cluster.replaced_leaders.is_empty());
    assert_eq!(cluster.get_instance(1).get_timeout_level(), 0);
}

/// Asserts that view 0 still orders, without `lane`, which alone is reported.
#[track_caller]
fn assert_omission(cluster: &Cluster, lane: ReplicaId) {
    let (_, (cut, _)) = cluster.commits.last_key_value().unwrap();
    let omitted = (0..).zip(&cut.tips).filter(|(_, tip)| tip.position == 0).map(|(lane, _)| lane);
    assert_eq!((cluster.get_instance(1).get_view(), Vec::from_iter(omitted)), (0, vec![lane]));
    assert!(cluster.fallback_causes.keys().eq([&lane]), "{:?}", cluster.fallback_causes);
}

/// Returns the time between the first and the last correct node's sealing of `round`.
fn measure_round_spread(cluster: &Cluster, round: usize) -> Micros {
    let correct = cluster.nodes.iter().filter(|node| !node.is_faulty);
    let times: Vec<_> = correct.map(|node| node.host.round_times[round - 1]).collect();
    times.iter().max().unwrap() - times.iter().min().unwrap()
}

#[test]
fn cut_has_the_tip_of_each_active_lane_and_the_highest_citation() {
    let mut cluster = create_cluster(4, 3);
    for (index, position) in [(0, 7), (1, 9)] {
        let citation = BatchId { lane: 3, position, digest: Digest::default() };
        cluster.nodes[index].host.citation = Some(citation);
    }
    cluster.assert_progress(1, SECOND);
    let cut = &cluster.commits[&1].0;
    let positions: Vec<_> = cut.tips.iter().map(|tip| tip.position).collect();
    assert_eq!((cut.proposer, positions), (NO_LEADER, vec![1, (1 << 32) + 1, (2 << 32) + 1, 9]));
}

#[test]
fn crash_of_an_inactive_lane_causes_no_fallback() {
    let mut cluster = create_cluster(4, 3);
    cluster.crash_node(3, true);
    cluster.assert_progress(190, 2 * SECOND);
    assert_eq!(cluster.get_instance(1).get_view(), 0);
}

#[test]
fn stopped_lane_is_omitted_without_a_view_change() {
    for is_unresponsive in [true, false] {
        let mut cluster = Cluster::with_defaults(Leaderless, 7);
        cluster.run_for(SECOND);
        cluster.crash_node(4, is_unresponsive);
        cluster.nodes[4].is_faulty = true;
        cluster.run_for(SECOND);
        assert_omission(&cluster, 4);
        assert!(cluster.measure_longest_gap(SECOND) < 110 * MILLISECOND);
    }
}

#[test]
fn lane_that_has_paused_is_omitted_only_from_its_late_rounds_and_not_reported() {
    let mut cluster = Cluster::with_defaults(Leaderless, 7);
    cluster.filter = Box::new(
        |_, _, message| !matches!(message, Message::Round(header) if header.vote.signer == 4 && (5..12).contains(&header.get_round())),
    );
    cluster.assert_progress(40, SECOND);
    let omitting = cluster.commits.iter().filter(|(_, (cut, _))| cut.tips[4].position == 0);
    assert!(omitting.map(|(&slot, _)| slot).eq(5..12));
    assert!(cluster.get_instance(1).get_view() == 0 && cluster.fallback_causes.is_empty());
}

#[test]
fn lane_that_is_late_for_any_number_of_replicas_causes_no_fallback() {
    for timely_count in 0..=6 {
        let mut cluster = Cluster::with_defaults(Leaderless, 7);
        cluster.make_scripted(6);
        // The lane's timeout of 40 ms ends between the two deliveries.
        for (lag, receivers) in [
            (cluster.delay + 35 * MILLISECOND, 0..timely_count),
            (10 * MILLISECOND, timely_count..6),
        ] {
            cluster.run_for(lag);
            receivers.for_each(|index| {
                cluster.inject_message(6, index, create_header(&cluster, 6, 1, 1))
            });
        }
        cluster.assert_progress(1, 200 * MILLISECOND);
        cluster.run_for(SECOND);
        let is_omitted = cluster.commits[&1].0.tips[6].position == 0;
        assert_eq!((cluster.get_instance(1).get_view(), is_omitted), (0, timely_count < 2));
    }
}

#[test]
fn lane_that_splits_the_omission_causes_a_fallback_that_accuses_no_leader() {
    let mut cluster = Cluster::with_defaults(Leaderless, 7);
    cluster.make_scripted(6);
    cluster.run_for(cluster.delay + 35 * MILLISECOND);
    (0..2).for_each(|index| cluster.inject_message(6, index, create_header(&cluster, 6, 1, 1)));
    let position = Message::LateLanes { round: 1, lanes: vec![6].into() };
    (2..6).for_each(|index| cluster.inject_message(6, index, position.clone()));
    cluster.assert_progress(1, 400 * MILLISECOND);
    cluster.run_for(SECOND);
    assert_eq!(cluster.get_instance(1).get_view(), 1);
    assert!(cluster.fallback_causes.keys().eq([&6]) && cluster.replaced_leaders.is_empty());
}

#[test]
fn lane_that_is_always_late_is_omitted_only_if_a_leader_is_faster() {
    for (lag, expected_position) in [(30 * MILLISECOND, 50), (60 * MILLISECOND, 0)] {
        let mut cluster = Cluster::with_defaults(Leaderless, 4);
        cluster.make_scripted(3);
        cluster.run_for(cluster.delay + lag);
        for round in 1..=60 {
            for index in 0..3 {
                cluster.inject_message(3, index, create_header(&cluster, 3, round, round));
            }
            cluster.run_for(10 * MILLISECOND);
        }
        let position = cluster.commits[&50].0.tips[3].position;
        assert_eq!((cluster.get_instance(1).get_view(), position), (0, expected_position));
        assert_eq!((cluster.round_lags[&2], cluster.round_lags[&3]), (0, lag));
    }
}

#[test]
fn unavailable_citation_is_the_fault_of_its_signer() {
    let mut cluster = Cluster::with_defaults(Leaderless, 4);
    cluster.nodes[3].is_faulty = true;
    cluster.nodes[3].host.citation =
        Some(BatchId { lane: 2, position: UNAVAILABLE_POSITION, digest: Digest::default() });
    cluster.run_for(SECOND);
    assert_omission(&cluster, 3);
    assert!(cluster.commits.values().all(|(cut, _)| cut.tips[2].position != UNAVAILABLE_POSITION));
}

#[test]
fn citation_that_needs_a_long_fetch_causes_a_fallback_without_blame() {
    let mut cluster = create_cluster(4, 3);
    cluster.nodes[2].host.citation =
        Some(BatchId { lane: 3, position: WEAKLY_CERTIFIED_POSITION, digest: Digest::default() });
    cluster.run_for(300 * MILLISECOND);
    assert_eq!((cluster.get_instance(1).get_view(), cluster.fallback_causes.len()), (1, 0));
}

#[test]
fn forked_round_is_evidence_against_its_signer_alone() {
    let mut cluster = Cluster::with_defaults(Leaderless, 4);
    cluster.nodes[3].is_faulty = true;
    let keyring = cluster.keys.create_keyring(3);
    cluster.filter = Box::new(move |from, to, message| {
        if let Message::Round(header) = message
            && (from, to, header.vote.signer, header.get_round()) == (3, 1, 3, 5)
        {
            *message = sign_header(&keyring, &header.vote.value, RoundContent::default());
        }
        true
    });
    cluster.run_for(SECOND);
    assert_eq!(cluster.violators, [3].into());
    assert_fallback(&cluster, 3);
}

#[test]
fn fetches_of_a_correct_replica_do_not_displace_its_report() {
    let mut cluster = Cluster::with_defaults(Leaderless, 4);
    cluster.make_scripted(3);
    (0..300).for_each(|_| cluster.inject_message(1, 0, Message::FetchRounds(vec![(1, 3)])));
    for (from, index) in (0..4).flat_map(|from| (0..3).map(move |index| (from, index))) {
        cluster.inject_message(from, index, Message::ViewRequest { view: 1 });
    }
    cluster.run_for(cluster.delay);
    assert!(cluster.sent_votes.contains_key(&(0, VoteKind::Proposal, 1, 1)));
}

#[test]
fn lanes_that_each_omit_other_receivers_stop_no_vote() {
    let mut cluster = Cluster::with_defaults(Leaderless, 7);
    cluster.filter = Box::new(|from, to, message| match (from, message) {
        (5, Message::Round(_)) => to < 2,
        (6, Message::Round(_)) => to >= 2,
        _ => from < 5,
    });
    cluster.nodes[5..].iter_mut().for_each(|node| node.is_faulty = true);
    cluster.assert_progress(5, 400 * MILLISECOND);
    assert_eq!(cluster.commits[&5].0.proposer, NO_LEADER);
    cluster.assert_progress(50, SECOND);
    assert!(cluster.replaced_leaders.is_empty());
}

#[test]
fn replica_without_a_header_votes_for_the_cut_of_a_weak_quorum() {
    let mut cluster = Cluster::with_defaults(Leaderless, 4);
    cluster.filter = Box::new(|from, to, message| match message {
        Message::Round(header) => (header.vote.signer, to) != (3, 0),
        _ => from != 3,
    });
    cluster.assert_progress(50, SECOND);
    assert_eq!(cluster.get_instance(0).get_view(), 0);
}

#[test]
fn one_member_cannot_supply_a_cut_or_another_lanes_header() {
    let mut cluster = Cluster::with_defaults(Leaderless, 4);
    cluster.make_scripted(3);
    cluster.crash_node(2, false);
    let cut = Arc::new(create_cut(4, NO_LEADER, 99));
    let ballot = create_ballot(0, 1, &cut);
    let Message::Round(mut forged) = create_header(&cluster, 3, 1, 99) else { unreachable!() };
    Arc::make_mut(&mut forged).vote.signer = 2;
    let mut messages = vec![
        create_header(&cluster, 3, 1, 1),
        Message::Vote(cluster.sign_vote(3, VoteKind::Prepare, ballot)),
    ];
    for signer in [3, NO_LEADER] {
        let vote = Signed { signer, ..cluster.sign_vote(3, VoteKind::Proposal, ballot) };
        messages.push(Message::Proposal(Proposal { vote, cut: cut.clone() }));
    }
    messages.push(Message::Round(forged));
    messages.into_iter().for_each(|message| cluster.inject_message(3, 0, message));
    cluster.run_for(200 * MILLISECOND);
    assert!(cluster.sent_votes.keys().all(|&(_, kind, ..)| kind == VoteKind::Proposal));
}

#[test]
fn fast_commit_that_one_replica_saw_survives_the_fallback() {
    let mut cluster = Cluster::with_defaults(Leaderless, 4);
    cluster.make_scripted(3);
    cluster.filter = Box::new(|from, to, message| match message {
        Message::Vote(vote) if vote.value.view == 0 => to == 2,
        Message::Round(_) => true,
        _ => from != 2,
    });
    (0..3).for_each(|index| cluster.inject_message(3, index, create_header(&cluster, 3, 1, 1)));
    cluster.run_for(60 * MILLISECOND);
    let ballot = (&cluster.sent_votes[&(0, VoteKind::Prepare, 0, 1)].value).into();
    cluster.inject_message(3, 2, Message::Vote(cluster.sign_vote(3, VoteKind::Prepare, ballot)));
    cluster.run_for(0);
    assert_eq!(cluster.commits[&1].1.len(), 1);
    // Member 3 denies its vote, so only two of the three reports have one.
    let report = Message::ViewChange(Arc::new(cluster.create_report(3, 1, &[], &[], &[])));
    (0..2).for_each(|index| cluster.inject_message(3, index, report.clone()));
    cluster.run_for(SECOND);
    assert_eq!(cluster.sent_votes[&(0, VoteKind::Proposal, 1, 1)].value.digest, ballot.digest);
}

#[test]
fn votes_of_all_active_lanes_are_no_fast_commit() {
    let mut cluster = create_cluster(4, 3);
    cluster.make_scripted(3);
    cluster.assert_progress(1, SECOND);
    assert_eq!(cluster.commits[&1].1, [3 * cluster.delay; 3]);
}

#[test]
fn lock_beats_the_other_side_of_split_votes() {
    let mut cluster = Cluster::with_defaults(Leaderless, 4);
    cluster.make_scripted(3);
    cluster.filter = Box::new(|from, to, message| match message {
        Message::Vote(vote) if vote.value.view == 0 => to == 2,
        Message::ViewChange(_) => from != 1,
        _ => true,
    });
    for (index, position) in [(0, 1), (1, 2), (2, 2)] {
        cluster.inject_message(3, index, create_header(&cluster, 3, 1, position));
    }
    let [minority_cut, locked_cut] = [1, 2].map(|position| {
        let positions = [1, (1 << 32) + 1, (2 << 32) + 1, position];
        let tips = positions.map(|position| Tip { position, ..Tip::default() }).to_vec();
        Cut { proposer: NO_LEADER, tips, ..Cut::default() }
    });
    let lock = create_ballot(0, 1, &locked_cut);
    cluster.inject_message(3, 2, Message::Vote(cluster.sign_vote(3, VoteKind::Prepare, lock)));
    let claim = create_ballot(0, 1, &minority_cut);
    let report = cluster.create_report(3, 1, &[claim], &[], &[&minority_cut]);
    cluster.inject_message(3, 0, Message::ViewChange(Arc::new(report)));
    cluster.run_for(SECOND);
    assert_eq!(cluster.sent_votes[&(0, VoteKind::Prepare, 0, 1)].value.digest, claim.digest);
    assert_eq!(cluster.sent_votes[&(0, VoteKind::Proposal, 1, 1)].value.digest, lock.digest);
}

#[test]
fn restarted_replica_keeps_its_vote_when_it_derives_another_cut() {
    let mut cluster = Cluster::with_defaults(Leaderless, 4);
    cluster.make_scripted(3);
    cluster.inject_message(3, 0, create_header(&cluster, 3, 1, 1));
    cluster.run_for(30 * MILLISECOND);
    let vote = cluster.sent_votes[&(0, VoteKind::Prepare, 0, 1)].value;
    cluster.crash_node(0, false);
    cluster.restart_node(0);
    cluster.inject_message(3, 0, create_header(&cluster, 3, 1, 2));
    cluster.run_for(100 * MILLISECOND);
    let instance = cluster.get_instance(0);
    assert!(instance.get_view() == 0 && instance.has_signed(&vote));
}

#[test]
fn rounds_stop_without_work_and_one_lane_restarts_them_in_step() {
    let mut cluster = Cluster::with_defaults(Leaderless, 7);
    cluster.nodes.iter_mut().for_each(|node| node.host.cut_interval = None);
    cluster.run_for(200 * MILLISECOND);
    assert!(cluster.sent_votes.is_empty());
    cluster.nodes[2].host.cut_interval = Some(MILLISECOND);
    cluster.run_for(100 * MILLISECOND);
    let latency = cluster.commits[&1].1[6] - cluster.nodes[2].host.round_times[0];
    assert_eq!((latency, measure_round_spread(&cluster, 1)), (3 * cluster.delay, cluster.delay));
    cluster.nodes.iter_mut().for_each(|node| node.host.cut_interval = Some(MILLISECOND));
    cluster.run_for(SECOND);
    assert!(measure_round_spread(&cluster, 20) < MILLISECOND / 2);
}

#[test]
fn faulty_lanes_move_neither_the_pace_nor_the_alignment() {
    let mut cluster = create_cluster(7, 5);
    [5, 6].into_iter().for_each(|index| cluster.make_scripted(index));
    for step in 1..=100 {
        // Three replicas see rounds at three times the pace, and two at a tenth of it.
        for (lane, index) in [5, 6].into_iter().flat_map(|lane| (0..5).map(move |to| (lane, to))) {
            let round = if index < 3 { 3 * step } else { 1 + step / 10 };
            cluster.inject_message(lane, index, create_header(&cluster, lane, round, round));
        }
        cluster.run_for(10 * MILLISECOND);
    }
    assert_eq!(cluster.nodes[0].host.round_times[100], SECOND);
    assert_eq!(measure_round_spread(&cluster, 101), 0);
}

#[test]
fn epoch_closes_once_all_lanes_have_decided_or_a_weak_quorum_has_waited() {
    for (closing_count, expected_slot) in [(4, Some(1)), (2, Some(11)), (1, None)] {
        let mut cluster =
            Cluster::new(EpochConfiguration { overlap: 80, ..create_configuration(Leaderless, 4) });
        cluster.nodes[..closing_count].iter_mut().for_each(|node| node.host.is_closing = true);
        cluster.run_for(300 * MILLISECOND);
        let closing = cluster.commits.iter().find(|(_, (cut, _))| cut.closes_epoch);
        assert_eq!(closing.map(|(&slot, _)| slot), expected_slot);
    }
}

/// Returns a cluster in which lane 6 has a round trip of 250 ms to all others.
fn create_cluster_with_distant_lane() -> Cluster {
    let mut cluster = create_cluster(7, 7);
    cluster.extra_delays.insert(6, 100 * MILLISECOND);
    for (index, peer) in (0..6).flat_map(|index| [(index, 6), (6, index)]) {
        cluster.nodes[index].host.environment.links[peer].round_trip_us = 250 * MILLISECOND;
    }
    cluster
}

#[test]
fn distant_lane_stays_in_every_cut() {
    let mut cluster = create_cluster_with_distant_lane();
    cluster.run_for(2 * SECOND);
    assert_eq!((cluster.get_instance(1).get_view(), cluster.fallback_causes.len()), (0, 0));
    assert!(cluster.commits.len() > 50);
    assert!(cluster.commits.values().all(|(cut, _)| cut.tips[6].position > 0));
}

/// In turn, each of the seven lanes is late for 100 ms, by 20 ms and later by twice the usual timeout.
#[test]
fn lanes_that_are_late_in_turn_stay_in_every_cut() {
    let mut cluster = create_cluster(7, 7);
    for step in 0..28 {
        let delay_ms = if step < 7 {
            20
        } else if step < 14 {
            45
        } else {
            80
        };
        cluster.extra_delays = [(step % 7, delay_ms * MILLISECOND)].into();
        cluster.run_for(100 * MILLISECOND);
    }
    assert_eq!(cluster.get_instance(1).get_view(), 0);
    let mut tips = cluster.commits.values().flat_map(|(cut, _)| &cut.tips);
    assert!(cluster.commits.len() > 200 && tips.all(|tip| tip.position > 0));
}

/// Node 5 gets the headers of lane 6 and votes with them, while a quorum omits that lane.
#[test]
fn outvoted_member_derives_the_decided_cut_without_a_fetch() {
    let mut cluster = create_cluster(7, 7);
    cluster.filter = Box::new(|from, to, message| match message {
        Message::Round(header) => header.vote.signer != 6 || to == 5,
        Message::Fetch { slot, .. } => panic!("node {from} fetches the cut of slot {slot}"),
        _ => true,
    });
    cluster.assert_progress(20, SECOND);
    assert!(cluster.commits.values().all(|(cut, _)| cut.tips[6].position == 0));
}

/// Only some members have measured its long round trip, and their positions are needed.
#[test]
fn crashed_distant_lane_is_omitted_without_a_fallback() {
    let mut cluster = create_cluster(7, 7);
    for index in 0..2 {
        cluster.nodes[index].host.environment.links[6].round_trip_us = 900 * MILLISECOND;
    }
    cluster.crash_node(6, true);
    cluster.run_for(2 * SECOND);
    assert_omission(&cluster, 6);
}

#[test]
fn rounds_follow_the_least_interval_of_the_hosts() {
    let mut cluster = create_cluster(4, 4);
    cluster.run_for(SECOND / 2);
    cluster.nodes.iter_mut().for_each(|node| node.host.min_interval = 100 * MILLISECOND);
    let earlier_count = cluster.nodes[0].host.round_times.len();
    cluster.run_for(2 * SECOND);
    let round_count = cluster.nodes[0].host.round_times.len() - earlier_count;
    assert!((18..=24).contains(&round_count), "round_count is {round_count}");
    assert_eq!(cluster.get_instance(1).get_view(), 0);
}

//! Nearly valid messages, each beside the valid one that it differs from.

use std::cell::Cell;
use std::rc::Rc;
use std::sync::Arc;

use wulan_consensus::{Ballot, Certificate, Message, NewView, Output};
use wulan_types::ProtocolKind::{self, *};
use wulan_types::{Cut, Digest, MILLISECOND, SECOND, Signature, VoteKind};

use crate::cluster::Cluster;
use crate::forgery::{create_ballot, create_view_request, mutate_message};
use crate::host::create_cut;
use crate::schedules::create_scripted_cluster;

/// Returns a cluster in which only node 3 runs, and a cut of member 0.
fn create_single_node(protocol: ProtocolKind) -> (Cluster, Cut) {
    let (mut cluster, cut, _) = create_scripted_cluster(protocol);
    (1..3).for_each(|index| cluster.make_scripted(index));
    (cluster, cut)
}

/// Returns whether node 3 commits on a certificate that `edit` has changed.
fn accepts_certificate(protocol: ProtocolKind, edit: fn(&mut Certificate)) -> bool {
    let (mut cluster, cut) = create_single_node(protocol);
    if protocol == HotStuff2 {
        let first = cluster.create_block(0, None, cut);
        let mut certificate =
            cluster.create_certificate(VoteKind::Prepare, first.get_ballot(), &[0, 1, 2]);
        edit(&mut certificate);
        cluster.inject_message(
            1,
            3,
            Message::Block(cluster.create_block(1, Some(&certificate), create_cut(4, 1, 1))),
        );
    } else {
        let mut certificate =
            cluster.create_certificate(VoteKind::Commit, create_ballot(0, 1, &cut), &[0, 1, 2]);
        edit(&mut certificate);
        cluster.inject_message(0, 3, cluster.create_proposal(0, 1, &cut));
        cluster.inject_message(1, 3, Message::Certificate(certificate));
    }
    cluster.run_for(MILLISECOND);
    cluster.get_executed_slot() == 1 || cluster.get_instance(3).get_view() == 1
}

/// Failure catalog: one signer counted many times.
#[test]
fn certificate_needs_a_quorum_of_distinct_valid_signers() {
    let edits: [fn(&mut Certificate); 6] = [
        |certificate| certificate.signatures = vec![certificate.signatures[1]; 3],
        |certificate| certificate.signatures.truncate(2),
        |certificate| certificate.signatures[2].0 = 9,
        |certificate| certificate.signatures[2].1 = Signature::default(),
        |certificate| certificate.ballot.view += 4,
        |certificate| certificate.kind = VoteKind::Proposal,
    ];
    for protocol in [Sbft, HotStuff2] {
        assert!(accepts_certificate(protocol, |_| {}));
        assert!(edits.iter().all(|&edit| !accepts_certificate(protocol, edit)), "{protocol}");
    }
}

/// Failure catalog: nearly valid messages.
#[test]
fn vote_counts_only_for_its_exact_ballot_and_sender() {
    for case in 0..10 {
        let (mut cluster, cut) = create_single_node(Pbft);
        cluster.inject_message(0, 3, cluster.create_proposal(0, 1, &cut));
        let mut vote = cluster.sign_vote(1, VoteKind::Prepare, create_ballot(0, 1, &cut));
        if case == 7 {
            vote.signature = Signature::default();
        }
        let mut message = Message::Vote(vote);
        if case < 7 {
            mutate_message(&cluster.keys.create_keyring(1), &mut message, case);
        }
        cluster.inject_message(if case == 8 { 2 } else { 1 }, 3, message);
        cluster.run_for(MILLISECOND);
        assert_eq!(
            cluster.sent_votes.contains_key(&(3, VoteKind::Commit, 0, 1)),
            case == 9,
            "case {case}"
        );
    }
}

#[test]
fn invalid_signatures_do_not_block_a_certificate() {
    for protocol in ProtocolKind::ALL {
        let mut cluster = Cluster::with_defaults(protocol, 7);
        (1..3).for_each(|index| cluster.nodes[index].is_faulty = true);
        cluster.filter = Box::new(|from, _, message| {
            if let (1 | 2, Message::Vote(vote)) = (from, message) {
                vote.signature = Signature::default();
            }
            true
        });
        cluster.assert_progress(20, 4 * SECOND);
    }
}

#[test]
fn fresh_cut_needs_all_tips_and_the_leader_as_proposer() {
    for protocol in [Pbft, HotStuff2] {
        for (tip_count, proposer) in [(4, 0), (3, 0), (5, 0), (4, 1)] {
            let (mut cluster, _) = create_single_node(protocol);
            let cut = create_cut(tip_count, proposer, 1);
            let message = match protocol {
                HotStuff2 => Message::Block(cluster.create_block(0, None, cut)),
                _ => cluster.create_proposal(0, 1, &cut),
            };
            cluster.inject_message(0, 3, message);
            cluster.run_for(MILLISECOND);
            assert_eq!(cluster.sent_votes.len(), usize::from((tip_count, proposer) == (4, 0)));
        }
    }
}

#[test]
fn new_view_must_prove_its_plan_and_binds_the_proposals() {
    for case in 0..9 {
        let (mut cluster, cut) = create_single_node(Pbft);
        let lock =
            cluster.create_certificate(VoteKind::Prepare, create_ballot(0, 1, &cut), &[0, 1, 2]);
        let certificates = vec![lock];
        let reports =
            (0..3).map(|signer| cluster.create_report(signer, 1, &[], &certificates, &[]).report);
        let mut new_view =
            NewView { view: 1, reports: reports.collect(), checkpoint: None, certificates };
        let mut proposed_cut = cut;
        match case {
            1 => new_view.reports.truncate(2),
            2 => new_view.reports[1] = new_view.reports[0].clone(),
            3 => new_view.reports[1].value.locks.clear(),
            4 => new_view.reports[1] = cluster.create_report(1, 2, &[], &[], &[]).report,
            5 => new_view.certificates.clear(),
            6 => new_view.certificates[0].signatures.truncate(2),
            7 => proposed_cut = create_cut(4, 1, 7),
            _ => {}
        }
        // The proposal overtakes its `NewView`.
        cluster.inject_message(1, 3, cluster.create_proposal(1, 1, &proposed_cut));
        cluster.inject_message(
            if case == 8 { 2 } else { 1 },
            3,
            Message::NewView(Arc::new(new_view)),
        );
        cluster.run_for(MILLISECOND);
        assert_eq!(cluster.sent_votes.len(), usize::from(case == 0), "case {case}");
    }
}

/// Failure catalog: votes for future rounds fill memory.
#[test]
fn votes_for_future_views_and_slots_use_bounded_memory() {
    for protocol in [Zyzzyva, HotStuff2] {
        let mut cluster = Cluster::with_defaults(protocol, 4);
        cluster.make_scripted(3);
        let allocations = allocation_counter::measure(|| {
            for round in 1..=50_000 {
                for (view, slot) in
                    [(4 * round, 1), (0, round), (u64::MAX - round, u64::MAX - round + 1)]
                {
                    let ballot = Ballot { view, slot, digest: Digest::default() };
                    cluster.inject_message(
                        3,
                        1,
                        Message::Vote(cluster.sign_vote(3, VoteKind::Prepare, ballot)),
                    );
                }
                cluster.run_for(0);
            }
        });
        // A tally for each round would take more than 20 MB.
        assert!(allocations.bytes_max < 2_000_000, "{protocol}: {allocations:?}");
        cluster.assert_progress(10, 3 * SECOND);
    }
}

#[test]
fn ban_ends_so_that_a_repaired_member_can_complete_a_quorum() {
    let mut cluster = Cluster::with_defaults(Pbft, 4);
    cluster.crash_node(3, true);
    cluster.filter = Box::new(|from, _, message| {
        if let (2, Message::Vote(vote)) = (from, message) {
            vote.signature = Signature::default();
        }
        true
    });
    cluster.run_for(SECOND);
    assert_eq!(cluster.nodes[0].get_executed_slot(), 0);
    cluster.filter = Box::new(|_, _, _| true);
    cluster.assert_progress(5, 6 * SECOND);
}

/// Failure 8: the requests that end a view count once for each member.
#[test]
fn repeated_requests_of_one_member_end_no_view() {
    for protocol in ProtocolKind::ALL {
        for (senders, expected_view) in [([0, 0, 0], 0), ([0, 1, 2], 21)] {
            let (mut cluster, _) = create_single_node(protocol);
            for view in 1..=21 {
                let request = create_view_request(protocol, view);
                senders.iter().for_each(|&from| cluster.inject_message(from, 3, request.clone()));
            }
            cluster.run_for(MILLISECOND);
            assert_eq!(cluster.get_instance(3).get_view(), expected_view, "{protocol}");
        }
    }
}

/// Failure 9: member 0 signs one changed field for node 1, while node 3 is cut off.
#[test]
fn signed_mutations_during_a_partition_cause_no_fork_and_no_lasting_stall() {
    for protocol in ProtocolKind::ALL {
        for choice in 0..7 {
            let mut cluster = Cluster::with_defaults(protocol, 4);
            cluster.nodes[0].is_faulty = true;
            cluster.assert_progress(2, SECOND);
            let (keyring, mutation_count) = (cluster.keys.create_keyring(0), Rc::new(Cell::new(0)));
            let counter = mutation_count.clone();
            cluster.filter = Box::new(move |from, to, message| {
                let is_signed = matches!(
                    message,
                    Message::Vote(_) | Message::Proposal(_) | Message::Block(_) | Message::Round(_)
                );
                if (from, to) == (0, 1) && is_signed {
                    let original = message.clone();
                    mutate_message(&keyring, message, choice);
                    counter.update(|count| count + usize::from(*message != original));
                }
                from != 3 && to != 3
            });
            cluster.run_for(3 * SECOND);
            assert!(mutation_count.get() > 0, "{protocol}, choice {choice}");
            cluster.filter = Box::new(|_, _, _| true);
            cluster.assert_progress(10, 5 * SECOND);
        }
    }
}

#[test]
fn proposal_counts_from_its_arrival_unless_its_batches_take_longer_than_a_fetch() {
    const SLOT_TIMEOUT: u64 = 180 * MILLISECOND;
    let cases = [(Pbft, 0, 0), (Pbft, SLOT_TIMEOUT, 0), (Pbft, SLOT_TIMEOUT + 5, 5)];
    for (protocol, batch_delay, expected_delay) in
        cases.into_iter().chain([(HotStuff2, 0, 0), (HotStuff2, 5, 5)])
    {
        let (mut cluster, cut) = create_single_node(protocol);
        cluster.run_for(20 * MILLISECOND);
        let message = match protocol {
            HotStuff2 => Message::Block(cluster.create_block(0, None, cut)),
            _ => cluster.create_proposal(0, 1, &cut),
        };
        let (now, node) = (cluster.now, &mut cluster.nodes[3]);
        let (instance, host) = (node.instance.as_mut().unwrap(), &mut node.host);
        let received_at = now - 10 * MILLISECOND;
        (host.now, host.acks_arrive_at) = (now, now + batch_delay);
        instance.handle_message(host, 0, message, received_at);
        instance.poll(host);
        host.now += batch_delay;
        instance.poll(host);
        let proposed_at = host.outputs.iter().find_map(|output| match output {
            Output::Proposed { proposed_at, .. } => Some(*proposed_at),
            _ => None,
        });
        let expected = if batch_delay == 0 { received_at } else { now + expected_delay };
        assert_eq!(proposed_at, Some(expected), "{protocol}");
    }
}

//! Schedules that broke published protocols, at n = 4. Member 0 is faulty and leads view 0.

use std::sync::Arc;

use wulan_consensus::{Ballot, Certificate, Message, ViewChange};
use wulan_types::ProtocolKind::{self, *};
use wulan_types::{Cut, EpochConfiguration, MILLISECOND, ReplicaId, SECOND, Slot, View, VoteKind};

use crate::cluster::{Cluster, STABLE_PROTOCOLS, create_configuration};
use crate::forgery::create_ballot;
use crate::host::create_cut;

const DUAL_PATH_PROTOCOLS: [ProtocolKind; 2] = [Zyzzyva, Sbft];

/// The nodes that receive each kind of message in one view. All other messages are lost.
#[derive(Clone, Copy, Default)]
struct Receivers {
    proposals: &'static [usize],
    prepares: &'static [usize],
    commits: &'static [usize],
}

const ALL: &[usize] = &[1, 2, 3];
const ONLY_PROPOSALS: Receivers = Receivers { proposals: ALL, prepares: &[], commits: &[] };

/// Returns a cluster without cuts, timeouts and checkpoints, and two cuts of member 0.
pub fn create_scripted_cluster(protocol: ProtocolKind) -> (Cluster, Cut, Cut) {
    let mut cluster = Cluster::new(EpochConfiguration {
        view_timeout_us: 1000 * SECOND,
        ..create_configuration(protocol, 4)
    });
    cluster.certifies_blocks = false;
    cluster.nodes.iter_mut().for_each(|node| node.host.cut_interval = None);
    cluster.make_scripted(0);
    (cluster, create_cut(4, 0, 1), create_cut(4, 0, 2))
}

impl Cluster {
    fn run_view(&mut self, view: View, reporters: &'static [usize], receivers: Receivers) {
        self.filter = Box::new(move |from, to, message| {
            let (message_view, allowed) = match message {
                Message::ViewChange(_) => return reporters.contains(&from),
                Message::NewView(_) => return true,
                Message::Proposal(proposal) if usize::from(proposal.vote.signer) == from => {
                    (proposal.vote.value.view, receivers.proposals)
                }
                Message::Vote(vote) if vote.value.kind == VoteKind::Prepare => {
                    (vote.value.view, receivers.prepares)
                }
                Message::Vote(vote) => (vote.value.view, receivers.commits),
                _ => return false,
            };
            message_view == view && allowed.contains(&to)
        });
        self.run_for(SECOND);
    }

    /// Delivers everything but the reports of other nodes than `reporters`.
    fn run_last_view(&mut self, reporters: &'static [usize]) {
        self.filter = Box::new(|from, _, message| {
            !matches!(message, Message::ViewChange(_)) || reporters.contains(&from)
        });
        self.run_for(2 * SECOND);
    }

    /// Proposes `cuts[i]` to node i + 1 in view 0.
    fn propose_cuts(&mut self, slot: Slot, cuts: [&Cut; 3]) {
        for (index, cut) in (1..).zip(cuts) {
            self.inject_message(0, index, self.create_proposal(0, slot, cut));
        }
    }

    fn request_view(&mut self, view: View) {
        for index in 1..4 {
            (0..4).for_each(|from| self.inject_message(from, index, Message::ViewRequest { view }));
        }
    }

    /// Starts view 1 with a report of a vote for `cut`, and returns what its leader will propose.
    /// With a fast path two votes force `cut`. Without one, the slot is free for a fresh cut.
    fn start_view_without_the_lock(&mut self, cut: &Cut) -> Cut {
        let has_fast_path = DUAL_PATH_PROTOCOLS.contains(&self.configuration.protocol);
        let fresh_cut = create_cut(4, 1, self.nodes[1].host.next_position + 1);
        self.nodes[1].host.cut_interval = (!has_fast_path).then_some(1000 * SECOND);
        self.start_view(self.create_report(0, 1, &[create_ballot(0, 1, cut)], &[], &[cut]));
        if has_fast_path { cut.clone() } else { fresh_cut }
    }

    /// Makes all correct nodes enter the view of `report`, and gives the report to its leader.
    pub fn start_view(&mut self, report: ViewChange) {
        let view = report.report.value.view;
        self.request_view(view);
        self.inject_message(
            0,
            usize::from(self.get_view_leader(view)),
            Message::ViewChange(Arc::new(report)),
        );
    }

    fn send_faulty_vote(&mut self, kind: VoteKind, ballot: Ballot, receivers: &[usize]) {
        for &index in receivers {
            self.inject_message(0, index, Message::Vote(self.sign_vote(0, kind, ballot)));
        }
    }

    /// Returns the certificate of view 0 that member 0 can assemble from votes that were really cast.
    fn collect_certificate(&self, cut: &Cut) -> Certificate {
        for signer in [1, 2] {
            assert_eq!(
                self.sent_votes[&(signer, VoteKind::Prepare, 0, 1)].value.digest,
                cut.compute_digest()
            );
        }
        self.create_certificate(VoteKind::Prepare, create_ballot(0, 1, cut), &[0, 1, 2])
    }

    #[track_caller]
    pub fn assert_commit(&self, slot: Slot, expected: &Cut, node_count: usize) {
        let (cut, times) = &self.commits[&slot];
        assert_eq!(
            (&**cut, times.len()),
            (expected, node_count),
            "{}",
            self.configuration.protocol
        );
    }
}

/// T1, and the failure catalog's Zyzzyva entry.
#[test]
fn old_certificate_loses_to_a_newer_fast_commit() {
    for protocol in DUAL_PATH_PROTOCOLS {
        let (mut cluster, a, b) = create_scripted_cluster(protocol);
        cluster.propose_cuts(1, [&a, &a, &b]);
        cluster.run_view(0, &[], Receivers::default());
        let hidden_certificate = cluster.collect_certificate(&a);

        cluster.start_view(cluster.create_report(0, 1, &[create_ballot(0, 1, &b)], &[], &[&b]));
        cluster.send_faulty_vote(VoteKind::Prepare, create_ballot(1, 1, &b), &[1]);
        cluster.run_view(1, &[3], Receivers { prepares: &[1], ..ONLY_PROPOSALS });
        cluster.assert_commit(1, &b, 1);

        cluster.start_view(cluster.create_report(0, 2, &[], &[hidden_certificate], &[&a]));
        cluster.run_last_view(&[3]);
        cluster.assert_commit(1, &b, 3);
    }
}

/// T2.
#[test]
fn longer_certified_log_loses_to_a_newer_certificate() {
    for protocol in STABLE_PROTOCOLS {
        let (mut cluster, a, b) = create_scripted_cluster(protocol);
        cluster.propose_cuts(1, [&a, &a, &b]);
        cluster.propose_cuts(2, [&a, &a, &b]);
        cluster.run_view(0, &[], Receivers { prepares: &[2], ..Receivers::default() });
        assert!(cluster.sent_votes.contains_key(&(2, VoteKind::Commit, 0, 2)));

        let expected = &cluster.start_view_without_the_lock(&b);
        cluster.send_faulty_vote(VoteKind::Prepare, create_ballot(1, 1, expected), &[1, 3]);
        cluster.send_faulty_vote(VoteKind::Commit, create_ballot(1, 1, expected), &[1]);
        cluster.run_view(1, &[3], Receivers { proposals: &[3], prepares: &[1, 3], commits: &[1] });
        cluster.assert_commit(1, expected, 1);

        cluster.start_view(cluster.create_report(0, 2, &[], &[], &[]));
        cluster.run_last_view(&[3]);
        cluster.assert_commit(1, expected, 3);
        cluster.assert_commit(2, &a, 3);
    }
}

/// Failure 6: nodes 2 and 3 lock different cuts, member 0 stops, and a quorum needs both.
#[test]
fn higher_certificate_releases_a_conflicting_lock() {
    for protocol in STABLE_PROTOCOLS {
        let (mut cluster, a, b) = create_scripted_cluster(protocol);
        cluster.propose_cuts(1, [&a, &a, &b]);
        cluster.run_view(0, &[], Receivers { prepares: &[2], ..Receivers::default() });
        let second_cut = cluster.start_view_without_the_lock(&b);
        cluster.send_faulty_vote(VoteKind::Prepare, create_ballot(1, 1, &second_cut), &[3]);
        cluster.run_view(1, &[3], Receivers { proposals: &[3], prepares: &[3], commits: &[] });
        let commit_votes =
            cluster.sent_votes.values().filter(|vote| vote.value.kind == VoteKind::Commit);
        let locks: Vec<_> =
            commit_votes.map(|vote| (vote.signer, Ballot::from(&vote.value))).collect();
        assert_eq!(
            locks,
            [(2, create_ballot(0, 1, &a)), (3, create_ballot(1, 1, &second_cut))],
            "{protocol}"
        );
        assert!(cluster.commits.is_empty());

        cluster.request_view(2);
        cluster.run_last_view(ALL);
        cluster.assert_commit(1, &second_cut, 3);
    }
}

/// Failure 6 in a chain.
#[test]
fn hotstuff2_leaves_its_lock_only_for_a_higher_certificate() {
    for (lock_view, other_view) in [(0, 2), (1, 0)] {
        let (mut cluster, _, _) = create_scripted_cluster(HotStuff2);
        (1..3).for_each(|index| cluster.make_scripted(index));
        let mut votes_for_child = |parent_view: View, view: View| {
            let [parent_leader, leader] =
                [parent_view, view].map(|view| cluster.get_view_leader(view));
            let parent = cluster.create_block(parent_view, None, create_cut(4, parent_leader, 1));
            let certificate =
                cluster.create_certificate(VoteKind::Prepare, parent.get_ballot(), &[0, 1, 2]);
            let child = cluster.create_block(view, Some(&certificate), create_cut(4, leader, 2));
            cluster.request_chain_view(3, view);
            cluster.inject_message(leader, 3, Message::Block(child));
            cluster.run_for(MILLISECOND);
            cluster.sent_votes.contains_key(&(3, VoteKind::Prepare, view, 0))
        };
        assert!(votes_for_child(lock_view, 4));
        assert_eq!(votes_for_child(other_view, 5), other_view > lock_view);
    }
}

/// T3, on which FaB can propose nothing.
#[test]
fn certificate_wins_against_votes_of_its_view() {
    for protocol in DUAL_PATH_PROTOCOLS {
        let (mut cluster, a, b) = create_scripted_cluster(protocol);
        cluster.propose_cuts(1, [&a, &a, &b]);
        cluster.run_view(0, &[], Receivers { prepares: &[1], ..Receivers::default() });
        cluster.start_view(cluster.create_report(0, 1, &[create_ballot(0, 1, &b)], &[], &[&b]));
        cluster.run_last_view(&[3]);
        cluster.assert_commit(1, &a, 3);
    }
}

/// T4.
#[test]
fn votes_from_different_views_preserve_a_fast_commit() {
    for protocol in DUAL_PATH_PROTOCOLS {
        let (mut cluster, a, b) = create_scripted_cluster(protocol);
        cluster.propose_cuts(1, [&a, &a, &a]);
        cluster.run_view(0, &[], Receivers { prepares: &[1], ..Receivers::default() });
        cluster.assert_commit(1, &a, 1);

        cluster.start_view(cluster.create_report(0, 1, &[], &[], &[]));
        cluster.run_view(1, &[3], Receivers { proposals: &[2], ..Receivers::default() });

        cluster.start_view(cluster.create_report(0, 2, &[create_ballot(1, 1, &b)], &[], &[&b]));
        cluster.run_last_view(&[3]);
        cluster.assert_commit(1, &a, 3);
    }
}

/// T5.
#[test]
fn one_vote_with_a_false_view_does_not_outrank_a_certificate() {
    for protocol in DUAL_PATH_PROTOCOLS {
        let (mut cluster, a, b) = create_scripted_cluster(protocol);
        cluster.propose_cuts(1, [&a, &a, &b]);
        cluster.send_faulty_vote(VoteKind::Commit, create_ballot(0, 1, &a), &[1]);
        cluster.run_view(0, &[], Receivers { proposals: &[], prepares: &[1, 2], commits: &[1] });
        cluster.assert_commit(1, &a, 1);

        cluster.start_view(cluster.create_report(0, 2, &[create_ballot(1, 1, &b)], &[], &[&b]));
        cluster.run_last_view(&[3]);
        cluster.assert_commit(1, &a, 3);
    }
}

#[test]
fn free_slot_below_a_locked_one_gets_the_empty_cut() {
    for protocol in STABLE_PROTOCOLS {
        let (mut cluster, a, _) = create_scripted_cluster(protocol);
        cluster.propose_cuts(2, [&a, &a, &a]);
        cluster.run_view(0, &[], Receivers { prepares: &[3], ..Receivers::default() });
        // The forced cut waits for its batches through several views, and is never replaced.
        let arrival_time = cluster.now + 3 * SECOND;
        cluster.nodes.iter_mut().for_each(|node| node.host.batches_arrive_at = arrival_time);
        cluster.start_view(cluster.create_report(0, 1, &[], &[], &[]));
        cluster.run_last_view(&[3]);
        cluster.assert_commit(1, &Cut::default(), 3);
        // With a fast path, node 3 has committed it in view 0.
        assert!(cluster.commits.get(&2).is_none_or(|(_, times)| times.len() == 1), "{protocol}");
        cluster.filter = Box::new(|_, _, _| true);
        cluster.run_for(4 * SECOND);
        cluster.assert_commit(2, &a, 3);
    }
}

#[test]
fn report_with_an_unproven_claim_does_not_block_the_view_change() {
    for case in 0..4 {
        let (mut cluster, a, b) = create_scripted_cluster(Zyzzyva);
        cluster.propose_cuts(1, [&a, &a, &a]);
        cluster.run_view(0, &[], Receivers::default());
        let ballot = create_ballot(0, 1, &b);
        let mut report = match case {
            0 => cluster.create_report(
                0,
                1,
                &[],
                &[cluster.create_certificate(VoteKind::Prepare, ballot, &[0])],
                &[&b],
            ),
            1 => cluster.create_report(0, 1, &[], &[cluster.collect_certificate(&a)], &[&b]),
            _ => cluster.create_report(0, 1, &[], &[], &[]),
        };
        if case == 2 {
            report.report.signature.0[0] ^= 1;
        } else if case == 3 {
            let mut checkpoint = cluster.create_checkpoint(5);
            checkpoint.signatures.truncate(1);
            report.report.value.checkpoint_slot = 5;
            report.report = cluster.keys.create_keyring(0).sign_value(report.report.value);
            report.checkpoint = Some(checkpoint);
        }
        cluster.start_view(report);
        cluster.run_last_view(ALL);
        cluster.assert_commit(1, &a, 3);
    }
}

/// Shows node 3 a chain with blocks in `views`, and returns how many it commits.
fn count_chain_commits(views: &[View]) -> Slot {
    let (mut cluster, _, _) = create_scripted_cluster(HotStuff2);
    cluster.filter = Box::new(|_, _, _| false);
    (1..3).for_each(|index| cluster.make_scripted(index));
    let mut parent = None;
    for &view in views {
        let leader: ReplicaId = cluster.get_view_leader(view);
        let block = cluster.create_block(view, parent.as_ref(), create_cut(4, leader, view));
        parent =
            Some(cluster.create_certificate(VoteKind::Prepare, block.get_ballot(), &[0, 1, 2]));
        cluster.inject_message(leader, 3, Message::Block(block));
        cluster.run_for(MILLISECOND);
    }
    cluster.get_executed_slot()
}

/// Fast-HotStuff omitted this condition, and forks.
#[test]
fn hotstuff2_commits_only_on_consecutive_views() {
    assert_eq!(count_chain_commits(&[0, 2, 4, 6, 8, 9]), 0);
    assert_eq!(count_chain_commits(&[0, 2, 4, 5, 8]), 3);
}

#[test]
fn hotstuff2_keeps_its_lock_across_a_restart() {
    for (extends_lock, restarts) in [(true, true), (false, true), (false, false)] {
        let (mut cluster, a, _) = create_scripted_cluster(HotStuff2);
        (1..3).for_each(|index| cluster.make_scripted(index));
        let first = cluster.create_block(0, None, a);
        let lock = cluster.create_certificate(VoteKind::Prepare, first.get_ballot(), &[0, 1, 2]);
        cluster.inject_message(
            1,
            3,
            Message::Block(cluster.create_block(1, Some(&lock), create_cut(4, 1, 1))),
        );
        cluster.run_for(MILLISECOND);
        if restarts {
            cluster.crash_node(3, false);
            cluster.restart_node(3);
        }
        cluster.request_chain_view(3, 2);
        let block = cluster.create_block(2, extends_lock.then_some(&lock), create_cut(4, 2, 1));
        cluster.inject_message(2, 3, Message::Block(block));
        cluster.run_for(MILLISECOND);
        assert_eq!(cluster.sent_votes.contains_key(&(3, VoteKind::Prepare, 2, 0)), extends_lock);
    }
}

/// Member 1 is skipped, and proposes all the same. Its block locks node 3 above the certificate on
/// which the leader of view 2 has proposed.
#[test]
fn hotstuff2_does_not_blame_a_leader_for_a_certificate_that_follows_the_reports() {
    for is_reported in [false, true] {
        let mut cluster = Cluster::with_defaults(HotStuff2, 4);
        (0..3).for_each(|index| cluster.make_scripted(index));
        let first = cluster.create_block(0, None, create_cut(4, 0, 1));
        let lock = cluster.create_certificate(VoteKind::Prepare, first.get_ballot(), &[0, 1, 2]);
        let locking_block = cluster.create_block(1, Some(&lock), create_cut(4, 1, 1));
        for is_request in [!is_reported, is_reported] {
            match is_request {
                true => cluster.request_chain_view(3, 2),
                false => cluster.inject_message(1, 3, Message::Block(locking_block.clone())),
            }
            cluster.run_for(MILLISECOND);
        }
        let proposal = cluster.create_block(2, None, create_cut(4, 2, 1));
        cluster.inject_message(2, 3, Message::Block(proposal));
        cluster.run_for(SECOND);
        assert!(!cluster.sent_votes.contains_key(&(3, VoteKind::Prepare, 2, 0)));
        cluster.request_chain_view(3, 3);
        cluster.run_for(MILLISECOND);
        assert_eq!(cluster.get_instance(3).get_view(), 3);
        assert_eq!(cluster.replaced_leaders.contains(&2), is_reported);
    }
}

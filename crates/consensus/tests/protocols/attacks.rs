//! Valid messages with which a faulty member tries to stall or to overload the others.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};

use wulan_consensus::{Ballot, Message, NewView};
use wulan_types::ProtocolKind::{self, HotStuff2, Prime};
use wulan_types::testing::{HashScheme, TestCluster};
use wulan_types::{Digest, MILLISECOND, SECOND, SignatureCheck, SignatureScheme, Signer, VoteKind};

use crate::cluster::{Cluster, STABLE_PROTOCOLS, create_configuration};
use crate::forgery::create_ballot;
use crate::host::create_cut;
use crate::schedules::create_scripted_cluster;

/// Member 0 lets only node 1 commit slot 1, so it can add its own header signature to node 1's.
/// It serves the block to nobody.
fn create_cluster_with_a_withheld_block(protocol: ProtocolKind) -> Cluster {
    let mut cluster = Cluster::with_defaults(protocol, 4);
    cluster.certifies_blocks = false;
    cluster.make_scripted(0);
    let cut = create_cut(4, 0, 1);
    for index in [1, 2] {
        cluster.inject_message(0, index, cluster.create_proposal(0, 1, &cut));
    }
    let commit = cluster.sign_vote(0, VoteKind::Commit, create_ballot(0, 1, &cut));
    cluster.inject_message(0, 1, Message::Vote(commit));
    cluster.filter = Box::new(|_, to, message| match message {
        Message::Certificate(certificate) if certificate.kind == VoteKind::Commit => false,
        _ => to != 3,
    });
    cluster.run_for(100 * MILLISECOND);
    assert_eq!(cluster.commits[&1].1.len(), 1, "{protocol}");
    cluster.filter =
        Box::new(|_, _, message| !matches!(message, Message::Vote(vote) if vote.value.view == 0));
    cluster
}

/// Member 0 shows the certificate to every new leader.
#[test]
fn checkpoint_that_only_a_faulty_member_holds_does_not_empty_the_new_view() {
    for protocol in STABLE_PROTOCOLS {
        let mut cluster = create_cluster_with_a_withheld_block(protocol);
        for view in 1..4 {
            let mut report = cluster.create_report(0, view, &[], &[], &[]);
            report.report.value.checkpoint_slot = 1;
            report.report = cluster.keys.create_keyring(0).sign_value(report.report.value);
            report.checkpoint = Some(cluster.create_checkpoint(1));
            let leader = cluster.get_view_leader(view).into();
            cluster.inject_message(0, leader, Message::ViewChange(Arc::new(report)));
        }
        cluster.assert_progress(3, 2 * SECOND);
    }
}

/// Member 0 starts its own view above the certificate, and keeps proposing there.
#[test]
fn leader_that_starts_above_a_withheld_block_is_replaced_and_the_block_is_decided_again() {
    for protocol in STABLE_PROTOCOLS {
        let mut cluster = create_cluster_with_a_withheld_block(protocol);
        let reports =
            [0, 2, 3].map(|signer| cluster.create_report(signer, 4, &[], &[], &[]).report);
        let checkpoint = Some(cluster.create_checkpoint(1));
        let new_view = Arc::new(NewView {
            view: 4,
            reports: reports.into(),
            checkpoint,
            certificates: Vec::new(),
        });
        (1..4)
            .for_each(|index| cluster.inject_message(0, index, Message::NewView(new_view.clone())));
        for slot in 2..100 {
            let proposal = cluster.create_proposal(4, slot, &create_cut(4, 0, slot));
            (1..4).for_each(|index| cluster.inject_message(0, index, proposal.clone()));
            cluster.run_for(20 * MILLISECOND);
        }
        assert!(cluster.sent_votes.contains_key(&(2, VoteKind::Prepare, 4, 2)), "{protocol}");
        assert_eq!(cluster.commits[&1].1.len(), 3, "{protocol}");
        cluster.resume_certification();
        cluster.assert_progress(3, SECOND);
    }
}

#[derive(Default)]
struct CountingScheme(AtomicUsize);

impl SignatureScheme for CountingScheme {
    fn create_signer(&self, seed: &[u8; 32]) -> Arc<dyn Signer> {
        HashScheme.create_signer(seed)
    }

    fn verify_all(&self, checks: &[SignatureCheck]) -> bool {
        self.0.fetch_add(checks.len(), Ordering::Relaxed);
        HashScheme.verify_all(checks)
    }
}

/// Sends node 1 a proposal for a distant view of member 0 every 100 us, for `duration_ms`.
fn send_future_proposals(cluster: &mut Cluster, duration_ms: u64) {
    let cut = create_cut(4, 0, 1);
    let parent = cluster.create_block(0, None, cut.clone()).get_ballot();
    let parent = cluster.create_certificate(VoteKind::Prepare, parent, &[0, 1, 2]);
    for _ in 0..10 * duration_ms {
        let view = 4 * (cluster.now + 1_000);
        let message = match cluster.configuration.protocol {
            HotStuff2 => Message::Block(cluster.create_block(view, Some(&parent), cut.clone())),
            _ => cluster.create_proposal(view, 100, &cut),
        };
        cluster.inject_message(0, 1, message);
        cluster.run_for(100);
    }
}

#[test]
fn proposals_for_distant_views_cause_no_verification() {
    for protocol in ProtocolKind::ALL {
        let scheme = Arc::new(CountingScheme::default());
        let genesis = Arc::unwrap_or_clone(TestCluster::new(4).genesis);
        let keys = TestCluster::from_genesis(genesis, scheme.clone());
        let mut cluster = Cluster::with_keys(keys, create_configuration(protocol, 4));
        [0, 2, 3].into_iter().for_each(|index| cluster.make_scripted(index));
        send_future_proposals(&mut cluster, 200);
        // The first block is verified, because its parent raises the highest certificate.
        let expected = if protocol == HotStuff2 { 4 } else { 0 };
        assert_eq!(scheme.0.load(Ordering::Relaxed), expected, "{protocol}");
    }
}

/// Flooded proposals once used up the forwarder's budget, so that its reports were dropped.
#[test]
fn prime_changes_its_view_while_a_faulty_member_sends_proposals_for_distant_views() {
    let configuration = wulan_types::EpochConfiguration {
        leader_order: vec![0, 2, 1, 3],
        ..create_configuration(Prime, 4)
    };
    let mut cluster = Cluster::new(configuration);
    cluster.make_scripted(0);
    send_future_proposals(&mut cluster, 700);
    assert_eq!(cluster.get_instance(3).get_view(), 1);
    assert!(cluster.get_executed_slot() > 0);
}

/// Member 0 is silent. Members 2 and 3 certify a block at different times, and the new leader does not.
#[test]
fn new_leader_counts_a_repeated_report_with_a_higher_checkpoint() {
    for protocol in STABLE_PROTOCOLS {
        let (mut cluster, ..) = create_scripted_cluster(protocol);
        [2, 3].into_iter().for_each(|index| cluster.make_scripted(index));
        cluster.nodes[1].host.cut_interval = Some(10 * MILLISECOND);
        let view = (1..).find(|&view| cluster.get_view_leader(view) == 1).unwrap();
        for (signer, checkpoint_slot, has_proposed) in [(2, 0, false), (3, 1, false), (2, 1, true)]
        {
            let mut report = cluster.create_report(signer, view, &[], &[], &[]);
            report.report.value.checkpoint_slot = checkpoint_slot;
            report.report = cluster.keys.create_keyring(signer).sign_value(report.report.value);
            report.checkpoint = (checkpoint_slot > 0).then(|| cluster.create_checkpoint(1));
            cluster.inject_message(signer, 1, Message::ViewChange(Arc::new(report)));
            cluster.run_for(100 * MILLISECOND);
            let proposal = (1, VoteKind::Proposal, view, 2);
            assert_eq!(cluster.sent_votes.contains_key(&proposal), has_proposed, "{protocol}");
        }
    }
}

/// Member 3 signs a vote for the proposal, and one for another digest. Returns whether that yields
/// evidence if `receivers` get them, in this order.
fn yields_evidence(protocol: ProtocolKind, kind: VoteKind, receivers: [usize; 2]) -> bool {
    let (mut cluster, cut, _) = create_scripted_cluster(protocol);
    cluster.make_scripted(3);
    let (proposal, ballot) = match cluster.create_block(0, None, cut.clone()) {
        block if protocol == HotStuff2 => (Message::Block(block.clone()), block.get_ballot()),
        _ => (cluster.create_proposal(0, 1, &cut), create_ballot(0, 1, &cut)),
    };
    (1..3).for_each(|index| cluster.inject_message(0, index, proposal.clone()));
    for (receiver, digest) in receivers.into_iter().zip([ballot.digest, Digest::default()]) {
        // A later vote in between must not hide the first.
        for ballot in [Ballot { digest, ..ballot }, Ballot { view: 1, slot: 2, ..ballot }] {
            cluster.inject_message(3, receiver, Message::Vote(cluster.sign_vote(3, kind, ballot)));
        }
        cluster.run_for(200 * MILLISECOND);
    }
    cluster.violators.contains(&3)
}

#[test]
fn conflicting_votes_are_evidence_also_if_different_members_receive_them() {
    let stable = STABLE_PROTOCOLS.into_iter();
    let cases =
        stable.flat_map(|protocol| [(protocol, VoteKind::Prepare), (protocol, VoteKind::Commit)]);
    for (protocol, kind) in cases.chain([(HotStuff2, VoteKind::Prepare)]) {
        for receivers in [[1, 1], [1, 2]] {
            assert!(
                yields_evidence(protocol, kind, receivers),
                "{protocol}, {kind:?}, {receivers:?}"
            );
        }
    }
}

#[test]
fn conflicting_vote_is_evidence_only_with_two_valid_signatures() {
    for protocol in ProtocolKind::ALL {
        for forged_index in [Some(0), Some(1), None] {
            let (mut cluster, ..) = create_scripted_cluster(protocol);
            cluster.make_scripted(3);
            for index in 0..2 {
                let ballot = Ballot { view: 0, slot: 1, digest: Digest([index; 32]) };
                let mut vote = cluster.sign_vote(3, VoteKind::Prepare, ballot);
                if forged_index == Some(index) {
                    vote.signature = Default::default();
                }
                cluster.inject_message(3, 1, Message::Vote(vote));
            }
            cluster.run_for(MILLISECOND);
            assert_eq!(cluster.violators.contains(&3), forged_index.is_none(), "{protocol}");
        }
    }
}

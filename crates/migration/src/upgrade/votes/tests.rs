use wulan_types::testing::TestCluster;
use wulan_types::{ReplicaId, encode};

use super::*;

/// Each cut is named by its proposer.
fn create_cut(proposer: ReplicaId) -> Cut {
    Cut { proposer, ..Cut::default() }
}

struct Fixture {
    cluster: TestCluster,
    configuration: EpochConfiguration,
}

impl Fixture {
    fn new(protocol: ProtocolKind) -> Self {
        let cluster = TestCluster::new(4);
        let initial =
            crate::rules::learner::Learner::new(&cluster.genesis).get_configuration().clone();
        Self { cluster, configuration: EpochConfiguration { protocol, ..initial } }
    }

    fn sign_vote(&self, signer: ReplicaId, Ballot { view, slot, digest }: Ballot) -> Signed<Vote> {
        let kind = if signer == 0 { VoteKind::Proposal } else { VoteKind::Prepare };
        let configuration_digest = self.configuration.compute_digest();
        self.cluster.create_keyring(signer).sign_value(Vote {
            epoch: 0,
            configuration_digest,
            kind,
            view,
            slot,
            digest,
        })
    }

    fn create_certificate(&self, ballot: Ballot, signers: &[ReplicaId]) -> Certificate {
        let signatures = signers
            .iter()
            .map(|&signer| (signer, self.sign_vote(signer, ballot).signature))
            .collect();
        Certificate { kind: VoteKind::Prepare, ballot, signatures }
    }

    /// Returns the record of a vote, and that of a lock if there are `signers`.
    fn create_records(
        &self,
        (view, slot): (View, Slot),
        name: ReplicaId,
        signers: &[ReplicaId],
    ) -> Vec<Vec<u8>> {
        let ballot = Ballot { view, slot, digest: create_cut(name).compute_digest() };
        let lock = (!signers.is_empty())
            .then(|| SlotRecord::Lock(self.create_certificate(ballot, signers)));
        [SlotRecord::Vote(self.sign_vote(0, ballot), create_cut(name))]
            .iter()
            .chain(&lock)
            .map(encode)
            .collect()
    }

    fn create_chain_block(
        &self,
        view: View,
        parent: Option<&ChainBlock>,
        signers: &[ReplicaId],
    ) -> ChainBlock {
        let parent = parent.map(|parent| self.create_certificate(parent.compute_ballot(), signers));
        let slot = parent.as_ref().map_or(1, |parent| parent.ballot.slot + 1);
        ChainBlock {
            vote: self.sign_vote(0, Ballot { view, slot, digest: Digest::default() }),
            parent,
            cut: create_cut(view as ReplicaId),
        }
    }

    fn list_forced_names(&self, logs: &[Vec<Vec<u8>>], executed_slot: Slot) -> Vec<ReplicaId> {
        let mut votes = vec![LoggedVotes::default(); logs.len()];
        for (votes, records) in votes.iter_mut().zip(logs) {
            records.iter().for_each(|record| votes.add_record(0, record.clone()));
        }
        let votes = EpochVotes {
            configuration: &self.configuration,
            committee: &self.cluster.committee,
            logs: votes.iter().collect(),
        };
        votes.list_forced_cuts(executed_slot).iter().map(|cut| cut.proposer).collect()
    }
}

const QUORUM: &[ReplicaId] = &[0, 1, 2];

#[test]
fn one_lock_forces_its_cut_against_votes_older_locks_and_forged_ones() {
    let fixture = Fixture::new(ProtocolKind::Pbft);
    let locked = fixture.create_records((1, 1), 7, QUORUM);
    for (view, signers) in [(5, &[][..]), (0, QUORUM), (5, &[0, 1]), (5, &[0, 1, 1])] {
        let other = fixture.create_records((view, 1), 8, signers);
        assert_eq!(fixture.list_forced_names(&[other.clone(), locked.clone(), other], 0), [7]);
    }
    let foreign = Fixture::new(ProtocolKind::Prime).create_records((5, 1), 8, QUORUM);
    assert_eq!(fixture.list_forced_names(&[foreign, locked, Vec::new()], 0), [7]);
}

#[test]
fn the_forced_cuts_end_at_the_first_free_slot() {
    let fixture = Fixture::new(ProtocolKind::Pbft);
    let log =
        [1, 2, 4].map(|slot| fixture.create_records((0, slot), slot as ReplicaId, QUORUM)).concat();
    assert_eq!(fixture.list_forced_names(&[log, Vec::new(), Vec::new()], 0), [1, 2]);
}

#[test]
fn a_fast_commit_survives_a_denial_but_not_a_lock_of_its_view() {
    for protocol in [ProtocolKind::Zyzzyva, ProtocolKind::Sbft, ProtocolKind::Leaderless] {
        let fixture = Fixture::new(protocol);
        let vote = fixture.create_records((1, 1), 7, &[]);
        for (view, signers, expected) in [(9, &[][..], 7), (0, QUORUM, 7), (1, QUORUM, 8)] {
            let logs = [vote.clone(), vote.clone(), fixture.create_records((view, 1), 8, signers)];
            assert_eq!(fixture.list_forced_names(&logs, 0), [expected]);
        }
        let repeated_vote = [vote.clone(), vote].concat();
        assert!(fixture.list_forced_names(&[repeated_vote, Vec::new(), Vec::new()], 0).is_empty());
    }
}

#[test]
fn the_highest_valid_certificate_of_hotstuff2_forces_its_chain() {
    let fixture = Fixture::new(ProtocolKind::HotStuff2);
    let first = fixture.create_chain_block(1, None, QUORUM);
    let [fork, second] = [2, 4].map(|view| fixture.create_chain_block(view, Some(&first), QUORUM));
    let fork_child = fixture.create_chain_block(3, Some(&fork), QUORUM);
    let third = fixture.create_chain_block(5, Some(&second), QUORUM);
    let forged = fixture.create_chain_block(6, Some(&third), &[0, 1]);
    let logs = [[&fork, &fork_child], [&second, &third], [&first, &forged]]
        .map(|log| log.map(encode).to_vec());
    assert_eq!(fixture.list_forced_names(&logs, 0), [1, 4]);
    assert_eq!(fixture.list_forced_names(&logs, 1), [4]);
}

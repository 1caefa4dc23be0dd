//! Seven members: 0 signs, 6 decrypts, and five are a quorum.

use std::ops::Range;
use std::sync::Arc;

use wulan_types::testing::TestCluster;
use wulan_types::*;

use super::*;
use crate::executor::{BlockExecutor, ExecutedBlock};

struct Members {
    cluster: TestCluster,
    configuration: EpochConfiguration,
    members: Vec<EarlyReceipts>,
    blocks: [ExecutedBlock; 2],
}

impl Members {
    /// `get_author` gives the link on which member 0 gets each key.
    fn new(protocol: ProtocolKind, get_author: impl Fn(ReplicaId) -> Author) -> Self {
        let cluster = TestCluster::new(7);
        let committee = &cluster.committee;
        let mut executor = BlockExecutor::from_genesis(&cluster.genesis, committee.cluster_id);
        let configuration = EpochConfiguration {
            protocol,
            has_early_receipts: true,
            leader_order: (0..7).collect(),
            ..(*executor.state.configuration).clone()
        };
        let mut members =
            Vec::from_iter((0..7).map(|id| EarlyReceipts::new(id, 7, &[id as u8 + 8; 32])));
        for id in 1..7 {
            let [signer_key, voter_key] =
                [0, usize::from(id)].map(|index| members[index].create_key_message());
            members[0].handle_message(0, get_author(id), voter_key);
            members[usize::from(id)].handle_message(0, 0.into(), signer_key);
        }
        let blocks = [1, 2].map(|_| {
            executor.execute_tentatively(committee, Arc::default(), Vec::new()).unwrap();
            let executed = executor.commit_block(committee, &cluster.genesis.parameters).unwrap();
            let (keyring, block) =
                (cluster.create_keyring(0), (&*executed.block, executed.header_digest));
            let message = members[0].mask_signature(
                &keyring,
                &configuration,
                block,
                (0, committee.cluster_id),
            );
            members[6].handle_message(0, 0.into(), message.unwrap());
            members[6].handle_committed(&configuration, block.0, block.1);
            executed
        });
        Self { cluster, configuration, members, blocks }
    }

    /// Member 6 takes the tokens of a vote that `alter_vote` has changed for those of the true one.
    fn send_altered_votes(
        &mut self,
        voters: Range<ReplicaId>,
        slot: Slot,
        kind: VoteKind,
        alter_vote: fn(&mut Vote),
    ) {
        let digest = Cut::default().compute_digest();
        let mut vote = Vote { epoch: 0, configuration_digest: digest, kind, view: 0, slot, digest };
        alter_vote(&mut vote);
        for voter in voters {
            let message = self.members[usize::from(voter)].create_tokens(
                &self.cluster.committee,
                &self.configuration,
                &vote,
            );
            if let Some(EarlyReceiptMessage::Tokens(VoteTokens { tokens, .. })) = message {
                let (is_commit, cut_tag) = (kind == VoteKind::Commit, get_cut_tag(&digest));
                let tokens = VoteTokens { epoch: 0, slot, is_commit, cut_tag, tokens };
                self.members[6].handle_message(
                    0,
                    voter.into(),
                    EarlyReceiptMessage::Tokens(tokens),
                );
            }
        }
    }

    fn send_votes(&mut self, voters: Range<ReplicaId>, slot: Slot, kind: VoteKind) {
        self.send_altered_votes(voters, slot, kind, |_| {});
    }

    fn has_signature(&mut self, height: Height) -> bool {
        let digest = self.blocks[height as usize - 1].header_digest;
        let expected = self.cluster.create_keyring(0).signer.sign_digest(&digest);
        self.members[6].take_signatures(height).iter().any(|(_, own)| own.signature == expected)
    }
}

#[test]
fn signature_needs_every_prepare_token_or_a_quorum_of_commit_tokens() {
    for (kind, first_voter) in [(VoteKind::Prepare, 0), (VoteKind::Commit, 2)] {
        let mut members = Members::new(ProtocolKind::Zyzzyva, Author::from);
        members.send_votes(first_voter..6, 1, kind);
        assert!(!members.has_signature(1));
        members.send_votes(6..7, 1, kind);
        assert!(members.has_signature(1));
    }
}

#[test]
fn prepare_tokens_reveal_nothing_without_a_fast_path() {
    let mut members = Members::new(ProtocolKind::Pbft, Author::from);
    members.send_votes(0..7, 1, VoteKind::Prepare);
    assert!(!members.has_signature(1));
    members.send_votes(0..5, 1, VoteKind::Commit);
    assert!(members.has_signature(1));
}

#[test]
fn signature_needs_the_commit_of_each_uncommitted_ancestor() {
    let mut members = Members::new(ProtocolKind::Zyzzyva, Author::from);
    members.send_votes(0..7, 2, VoteKind::Prepare);
    members.send_votes(0..4, 1, VoteKind::Commit);
    assert!(!members.has_signature(2));
    members.send_votes(4..5, 1, VoteKind::Commit);
    assert!(members.has_signature(2));
}

#[test]
fn token_of_another_vote_does_not_complete_a_quorum() {
    let alterations: [fn(&mut Vote); 5] = [
        |vote| vote.epoch += 1,
        |vote| vote.slot += 1,
        |vote| vote.view += 1,
        |vote| vote.kind = VoteKind::Prepare,
        |vote| vote.digest.0[31] ^= 1,
    ];
    for alter_vote in alterations {
        let mut members = Members::new(ProtocolKind::Zyzzyva, Author::from);
        members.send_votes(0..4, 1, VoteKind::Commit);
        members.send_altered_votes(4..5, 1, VoteKind::Commit, alter_vote);
        assert!(!members.has_signature(1));
    }
}

#[test]
fn tokens_for_a_distant_epoch_displace_no_current_ones() {
    let mut members = Members::new(ProtocolKind::Zyzzyva, Author::from);
    for slot in 0..1_000 {
        let tokens = vec![Default::default(); count_signers(7)];
        let tokens = VoteTokens { epoch: 1_000, slot, is_commit: true, cut_tag: [0; 4], tokens };
        members.members[6].handle_message(0, 4.into(), EarlyReceiptMessage::Tokens(tokens));
    }
    members.send_votes(0..5, 1, VoteKind::Commit);
    assert!(members.has_signature(1));
}

#[test]
fn key_of_another_generation_yields_no_token() {
    let get_author = |id| Author { key_generation: (id == 4).into(), ..Author::from(id) };
    let mut members = Members::new(ProtocolKind::Zyzzyva, get_author);
    members.send_votes(0..5, 1, VoteKind::Commit);
    assert!(!members.has_signature(1));
}

//! The state of one slot, and the records that restore it.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use wulan_types::{
    Digest, Micros, Recipients, ReplicaId, Signed, Tally, View, Vote, VoteKind, decode,
};

use crate::context::{Context, send_after_sync};
use crate::votes::Votes;
use crate::{Ballot, Certificate, Host, Message, NewView, Proposal, RoundHeader};

/// A promise that is synced before the message that makes it is sent.
#[derive(BorshSerialize, BorshDeserialize)]
pub enum Record {
    /// Precedes the own proposal or prepare vote.
    Vote(Proposal),
    /// Precedes the commit vote. It follows the `Vote` record of the same ballot.
    Lock(Certificate),
    /// Precedes the report.
    EnterView(View),
    /// Precedes every vote in the view.
    ActivateView(Arc<NewView>),
    /// Precedes the own header of a round.
    Round(Arc<RoundHeader>),
}

/// Returns the proposal that a `Persist` payload votes for, if any. No message carries a derived cut.
pub fn decode_voted_proposal(payload: &[u8]) -> Option<Proposal> {
    if let Ok(Record::Vote(proposal)) = decode(payload) { Some(proposal) } else { None }
}

/// An own vote with the proposal that it supports.
pub struct OwnVote {
    pub vote: Signed<Vote>,
    pub proposal: Proposal,
}

impl OwnVote {
    pub fn get_ballot(&self) -> Ballot {
        self.proposal.get_ballot()
    }

    pub fn create_message(&self) -> Message {
        match self.vote.value.kind {
            VoteKind::Proposal => Message::Proposal(self.proposal.clone()),
            _ => Message::Vote(self.vote.clone()),
        }
    }
}

/// The outcome of a slot.
pub struct Decision {
    pub ballot: Ballot,
    pub is_fast: bool,
    /// Members that hold the cut if they are correct.
    pub holders: Vec<ReplicaId>,
    /// Any proposal with the decided cut.
    pub proposal: Option<Proposal>,
}

#[derive(Default)]
pub struct SlotState {
    /// Each leader's first verified proposal of its highest view.
    pub proposals: BTreeMap<ReplicaId, Proposal>,
    /// The latest cut that a leaderless view has derived. It differs from the own vote's if a quorum
    /// has since omitted a lane, and then saves the fetch of the decided cut.
    pub derived: Option<Proposal>,
    pub prepares: Votes,
    pub commits: Votes,
    /// The highest prepare certificate from a collector.
    pub received_certificate: Option<Certificate>,
    /// The own prepare vote of the highest view.
    pub prepare: Option<OwnVote>,
    /// The own commit vote of the highest view, and the lock that justifies it.
    pub commit: Option<(OwnVote, Certificate)>,
    pub decision: Option<Decision>,
    /// When the first message for this slot arrived, in the current view.
    pub opened_at: Micros,
    /// When the current view's proposal arrived, until the next poll.
    pub proposal_received_at: Option<Micros>,
    /// When this instance stored that proposal, and began to fetch its batches.
    pub proposal_stored_at: Micros,
    /// The view whose proposal was output as `Proposed`.
    pub proposed_view: Option<View>,
    /// The view whose proposal passed all checks.
    pub accepted_view: Option<View>,
    /// Whether an own vote of the current view was withheld or sent to a subset of the peers.
    pub has_partial_votes: bool,
    /// The view in which this collector has broadcast a certificate that decides the slot.
    pub announced_view: Option<View>,
    pub fetched_digest: Option<Digest>,
    /// The voters that were asked for the current view's late proposal.
    pub asked_voters: BTreeSet<ReplicaId>,
    /// Peers that lacked this slot when their retransmission timer expired, or bypassed its collector.
    pub stalled_peers: Tally,
}

impl SlotState {
    pub fn get_proposal(&self, context: &Context, view: View) -> Option<&Proposal> {
        self.proposals
            .get(&context.get_leader(view))
            .filter(|proposal| proposal.vote.value.view == view)
    }

    fn list_own_votes(&self) -> impl Iterator<Item = &OwnVote> {
        self.prepare.iter().chain(self.commit.iter().map(|(commit, _)| commit))
    }

    /// Returns a proposal of any view whose cut has `digest`.
    pub fn find_proposal(&self, digest: &Digest) -> Option<&Proposal> {
        self.list_own_votes()
            .map(|own_vote| &own_vote.proposal)
            .chain(self.proposals.values())
            .chain(&self.derived)
            .chain(self.get_decided_proposal())
            .find(|proposal| proposal.vote.value.digest == *digest)
    }

    pub fn get_decided_proposal(&self) -> Option<&Proposal> {
        self.decision.as_ref()?.proposal.as_ref()
    }

    pub fn get_prepared_ballot(&self) -> Option<Ballot> {
        self.prepare.as_ref().map(OwnVote::get_ballot)
    }

    pub fn get_locked_ballot(&self) -> Option<Ballot> {
        self.commit.as_ref().map(|(_, lock)| lock.ballot)
    }

    /// Stores `proposal` and the own prepare `vote` for it. The caller counts the vote.
    pub fn set_prepare(&mut self, vote: Signed<Vote>, proposal: Proposal) {
        self.proposals.insert(proposal.vote.signer, proposal.clone());
        self.prepare = Some(OwnVote { vote, proposal });
    }

    /// Signs, stores and counts the commit vote for the prepared proposal that `lock` certifies.
    pub fn set_lock(&mut self, context: &Context, lock: Certificate) -> Option<Message> {
        let prepare =
            self.prepare.as_ref().filter(|prepare| prepare.get_ballot() == lock.ballot)?;
        let vote = context.sign_vote(VoteKind::Commit, &lock.ballot);
        self.commits.add_vote(context, &vote, true);
        let commit = OwnVote { vote, proposal: prepare.proposal.clone() };
        let message = commit.create_message();
        self.commit = Some((commit, lock));
        Some(message)
    }

    pub fn resend_votes(&self, host: &mut dyn Host, to: &Recipients) {
        for own_vote in self.list_own_votes() {
            send_after_sync(host, to.clone(), own_vote.create_message());
        }
    }
}

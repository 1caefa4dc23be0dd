//! The messages of all protocols. An instance ignores those that its protocol does not use.

use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use strum::EnumDiscriminants;
use wulan_types::{
    BatchId, BlockCertificate, Cut, Digest, Micros, ReplicaId, ReplicaSet, Signable, SignatureSet,
    Signed, Slot, View, Vote, VoteKind, hash_value,
};

/// A message between the instances of one epoch.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize, EnumDiscriminants)]
#[strum_discriminants(name(MessageKind), derive(strum::EnumIter))]
pub enum Message {
    /// From the leader, flooded, or in answer to `Fetch`.
    Proposal(Proposal),
    /// The sender's prepare or commit vote.
    Vote(Signed<Vote>),
    /// Votes that a collector has gathered.
    Certificate(Certificate),
    /// Asks for the proposal or block with `digest`.
    Fetch { slot: Slot, digest: Digest },
    /// The sender asks for `view` or a higher one, and still votes in its current view.
    ViewRequest { view: View },
    /// The sender has left all lower views. Only the new leader receives this.
    ViewChange(Arc<ViewChange>),
    /// The new leader's proof of what it may propose.
    NewView(Arc<NewView>),
    /// Asks for a retransmission.
    Status(Status),
    /// Answers a request for slots that are already certified.
    Checkpoint(Arc<BlockCertificate>),
    /// Prime's leader monitoring.
    Turnaround(Turnaround),
    /// HotStuff-2's proposal, from the leader or in answer to `Fetch`.
    Block(Arc<ChainBlock>),
    /// HotStuff-2's view request and retransmission.
    ChainStatus(Arc<ChainStatus>),
    /// A lane's part of a leaderless cut, from its signer or in answer to `FetchRounds`.
    Round(Arc<RoundHeader>),
    /// Asks for headers, each by its round and lane.
    FetchRounds(Vec<(Slot, ReplicaId)>),
    /// The sender withholds its vote in `round` until the members agree whether to omit `lanes`.
    LateLanes { round: Slot, lanes: ReplicaSet },
    /// Another member's vote for a value that the leader did not propose to the sender. It is
    /// only compared with that member's other votes.
    RelayedVote(Signed<Vote>),
}

/// The subject of a vote. Ballots are ordered by view first.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub struct Ballot {
    pub view: View,
    pub slot: Slot,
    pub digest: Digest,
}

impl From<&Vote> for Ballot {
    fn from(vote: &Vote) -> Self {
        Self { view: vote.view, slot: vote.slot, digest: vote.digest }
    }
}

/// The votes of at least a quorum. In a prepare certificate, the signature of the view's leader
/// is that of its proposal.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Certificate {
    pub kind: VoteKind,
    pub ballot: Ballot,
    pub signatures: SignatureSet,
}

/// A stable leader's proposal, which is also its prepare vote.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Proposal {
    /// Of kind `Proposal`, for the digest of `cut`. In a leaderless view the signer is `NO_LEADER`,
    /// the signature is unused, and it counts as nobody's vote.
    pub vote: Signed<Vote>,
    pub cut: Arc<Cut>,
}

impl Proposal {
    /// Returns the ballot that the leader signed.
    pub fn get_ballot(&self) -> Ballot {
        Ballot::from(&self.vote.value)
    }
}

/// What a member contributes to one round of a leaderless view.
#[derive(Debug, Clone, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct RoundContent {
    /// The signer's own tip and its citations: the certified tips of other lanes.
    pub tips: Vec<BatchId>,
    /// The highest slot of the epoch that the signer has executed.
    pub executed_slot: Slot,
    /// How many rounds, with this one, the signer has sealed since it started the next epoch.
    pub closing_round_count: u64,
    /// A time within the signer's [`crate::Host::get_cluster_times`].
    pub timestamp: Micros,
}

impl RoundContent {
    /// Returns what a member signs to make this its header of `round`.
    pub fn create_ballot(&self, round: Slot) -> Ballot {
        Ballot { view: 0, slot: round, digest: hash_value("round", self) }
    }
}

/// A member's signed [`RoundContent`]. Two for one round are evidence, as two proposals are.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct RoundHeader {
    /// Of kind `Proposal`, for [`RoundContent::create_ballot`].
    pub vote: Signed<Vote>,
    pub content: RoundContent,
}

impl RoundHeader {
    /// Returns the round, which is also the slot of its cut.
    pub fn get_round(&self) -> Slot {
        self.vote.value.slot
    }
}

/// What a replica signs when it enters `view`.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct ViewReport {
    pub configuration_digest: Digest,
    pub view: View,
    /// The report covers all higher slots.
    pub checkpoint_slot: Slot,
    /// The highest prepare vote of each slot, by slot. Empty without a fast path.
    pub votes: Vec<Ballot>,
    /// The highest prepare certificate of each slot, by slot.
    pub locks: Vec<Ballot>,
}

impl Signable for ViewReport {
    const DOMAIN: &'static str = "view-report";
}

/// A report with the proof of its claims.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct ViewChange {
    pub report: Signed<ViewReport>,
    pub checkpoint: Option<BlockCertificate>,
    /// One for each lock, in the same order.
    pub certificates: Vec<Certificate>,
    /// The cut of every digest in the report.
    pub cuts: Vec<Arc<Cut>>,
}

/// The reports of a quorum. The cuts that they force follow as ordinary proposals.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct NewView {
    pub view: View,
    /// By signer.
    pub reports: Vec<Signed<ViewReport>>,
    /// At least as high as the checkpoint of every report.
    pub checkpoint: Option<BlockCertificate>,
    /// One for each lock that the safe-value rule selects, by slot.
    pub certificates: Vec<Certificate>,
}

/// The state of a stable-leader instance, from which the receiver computes what to resend.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Status {
    pub view: View,
    /// Whether the sender holds the `NewView` of its view.
    pub is_active: bool,
    /// Whether a timer caused this message, and not a reconnection.
    pub is_stalled: bool,
    pub committed_slot: Slot,
    /// The decided slots above `committed_slot`, in order.
    pub decided_slots: Vec<Slot>,
}

/// One replica's measurements of the leader in `view`.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Turnaround {
    pub view: View,
    /// The longest recent wait for a proposal.
    pub measured_us: Micros,
    /// The longest wait that the sender's round trips explain.
    pub acceptable_us: Micros,
    /// The sender's time.
    pub sent_at: Micros,
    /// The latest `sent_at` of each member.
    pub echoes: Vec<Micros>,
}

/// A block of HotStuff-2. Its slot is its depth in the chain.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct ChainBlock {
    /// Of kind `Proposal`, for [`compute_block_digest`].
    pub vote: Signed<Vote>,
    /// Certifies the parent. `None` in slot 1.
    pub parent: Option<Certificate>,
    pub cut: Arc<Cut>,
}

impl ChainBlock {
    /// Returns the ballot that the leader signed.
    pub fn get_ballot(&self) -> Ballot {
        Ballot::from(&self.vote.value)
    }
}

/// Returns the digest of a [`ChainBlock`]. It does not depend on who signed `parent`.
pub fn compute_block_digest(view: View, parent: Option<&Certificate>, cut: &Cut) -> Digest {
    hash_value("chain-block", &(view, parent.map(|certificate| certificate.ballot), cut))
}

/// The state of a HotStuff-2 instance.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct ChainStatus {
    pub requested_view: View,
    pub highest_certificate: Option<Certificate>,
    /// The sender's two latest votes, so that any replica can replace a failed collector.
    pub votes: Vec<Signed<Vote>>,
    pub committed_slot: Slot,
    /// Whether the receiver should answer with its own state.
    pub requests_reply: bool,
}

//! The state that every protocol needs: membership, signatures, the checkpoint and peer limits.

use std::cell::RefCell;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use borsh::BorshSerialize;
use wulan_types::{
    BlockCertificate, Committee, Cut, Digest, EpochConfiguration, Evidence, Generations,
    IntervalLimit, Keyring, Leadership, MILLISECOND, Micros, NO_LEADER, Observation, Recipients,
    ReplicaId, ReplicaSet, SECOND, Signable, Signature, SignatureCheck, Signed, Slot, Tally,
    Threshold, View, Vote, VoteKind, encode,
};

use crate::timeouts::Timeouts;
use crate::{
    Ballot, Certificate, Host, MAX_TIMESTAMP_LEAD, Message, Output, Setup, TipRequirement,
};

/// Each peer may cause this many answers in one `BUDGET_PERIOD`.
const BUDGET: u32 = 256;
const BUDGET_PERIOD: Micros = 100 * MILLISECOND;
/// The share of `BUDGET` that one retransmission, report or checkpoint costs.
pub const LARGE_COST: u32 = 32;
/// Bans end this often. A member may be repaired during an epoch that then needs its vote.
const BAN_PERIOD: Micros = 5 * SECOND;

#[derive(Clone, Default)]
struct Peer {
    /// A correct replica never sends an invalid signature, so one is enough to ignore the peer.
    is_banned: bool,
    latest_vote: Option<Signed<Vote>>,
    request_budget: Budget,
    /// Separate, because the fault that causes a view change also makes correct peers send requests.
    report_budget: Budget,
}

#[derive(Clone, Default)]
struct Budget {
    period: u64,
    spent: u32,
}

impl Budget {
    fn spend_cost(&mut self, now: Micros, cost: u32) -> bool {
        if self.period != now / BUDGET_PERIOD {
            *self = Self { period: now / BUDGET_PERIOD, spent: 0 };
        }
        self.spent = self.spent.saturating_add(cost);
        self.spent <= BUDGET
    }
}

pub struct Context {
    pub keyring: Keyring,
    pub configuration: Arc<EpochConfiguration>,
    pub configuration_digest: Digest,
    /// Constant: an epoch keeps its keys, and the replica passes on only their messages. A vote
    /// from before a rejoin cannot be voided, since it may be part of a certificate.
    pub generations: Generations,
    pub timeouts: Timeouts,
    pub checkpoint: Option<Arc<BlockCertificate>>,
    /// All slots up to this one are delivered or certified.
    pub committed_slot: Slot,
    pub last_slot: Slot,
    /// Whether a view of this epoch has failed.
    pub has_failed_view: bool,
    /// The lanes whose shards an open proposal last lacked, and when.
    pub withheld_lanes: (ReplicaSet, Micros),
    pub vote_conflicts: VoteConflicts,
    /// How many entries of `leader_order` take turns as leader.
    leader_count: usize,
    peers: Vec<Peer>,
    bans_end_at: Micros,
    violators: BTreeSet<ReplicaId>,
    /// See [`crate::Protocol::take_signed_votes`].
    pub signed_votes: RefCell<Vec<Vote>>,
}

impl Context {
    pub fn new(setup: &Setup, leader_count: usize) -> Self {
        let replica_count = setup.keyring.committee.get_size();
        let checkpoint_slot = get_certified_slot(setup.checkpoint.as_ref());
        Self {
            keyring: setup.keyring.clone(),
            configuration: setup.configuration.clone(),
            configuration_digest: setup.configuration.compute_digest(),
            generations: Generations::new(replica_count),
            timeouts: Timeouts::new(setup.timeout_level, setup.keyring.committee.get_fault_bound()),
            checkpoint: setup.checkpoint.clone().map(Arc::new),
            committed_slot: setup.executed_slot.max(checkpoint_slot),
            last_slot: setup.configuration.block_count,
            has_failed_view: false,
            withheld_lanes: Default::default(),
            vote_conflicts: VoteConflicts::default(),
            leader_count: leader_count.max(1),
            peers: vec![Peer::default(); replica_count],
            bans_end_at: setup.now + BAN_PERIOD,
            violators: BTreeSet::new(),
            signed_votes: RefCell::default(),
        }
    }

    pub fn get_committee(&self) -> &Committee {
        &self.keyring.committee
    }

    pub fn get_own_id(&self) -> ReplicaId {
        self.keyring.own_id
    }

    pub fn get_threshold(&self, threshold: Threshold) -> usize {
        self.generations.get_threshold(threshold)
    }

    /// Makes `statement` the one of `member` in `tally`.
    pub fn set_statement<Statement>(
        &self,
        tally: &mut Tally<Statement>,
        member: ReplicaId,
        statement: Statement,
    ) {
        tally.set_statement(&self.generations, member.into(), statement);
    }

    pub fn has_fast_path(&self) -> bool {
        crate::has_fast_path(self.configuration.protocol)
    }

    pub fn get_checkpoint_slot(&self) -> Slot {
        get_certified_slot(self.checkpoint.as_deref())
    }

    /// If every vote is needed, one late shard on any link would delay all lanes, so a voter must be
    /// able to decode it. A certificate would also wait for the slowest member.
    pub fn get_tip_requirement(&self) -> TipRequirement {
        match (self.has_failed_view, self.timeouts.is_every_vote_needed()) {
            (true, _) => TipRequirement::Available,
            (false, true) => TipRequirement::Decodable,
            (false, false) => TipRequirement::Stored,
        }
    }

    /// Returns whether `slot` is neither certified nor void.
    pub fn is_open_slot(&self, slot: Slot) -> bool {
        slot > self.get_checkpoint_slot() && slot <= self.last_slot
    }

    /// Returns entry `rotation_index` of a rotation through the first `length` entries of `leader_order`.
    pub fn get_rotation_member(&self, rotation_index: u64, length: usize) -> ReplicaId {
        let index = (rotation_index % length.max(1) as u64) as usize;
        self.configuration.leader_order.get(index).copied().unwrap_or(0)
    }

    /// Returns the view that the first member of `leader_order` leads first.
    pub fn get_first_led_view(&self) -> View {
        match self.configuration.protocol.get_leadership() {
            Leadership::Stable | Leadership::Rotating => 0,
            Leadership::Fallback => 1,
        }
    }

    pub fn get_leader(&self, view: View) -> ReplicaId {
        (view.checked_sub(self.get_first_led_view()))
            .map_or(NO_LEADER, |index| self.get_rotation_member(index, self.leader_count))
    }

    pub fn is_leader(&self, view: View) -> bool {
        self.get_leader(view) == self.get_own_id()
    }

    /// Returns whether `cut` has the shape of a new cut by the leader of `view`.
    pub fn is_fresh_cut(&self, cut: &Cut, view: View) -> bool {
        cut.tips.len() == self.peers.len() && cut.proposer == self.get_leader(view)
    }

    /// Returns whether this replica may vote now for the fresh `cut` in `slot`. Its timestamp may be
    /// as old as a timeout that backs off, so that slow links cannot prevent every vote.
    pub fn permits_cut(&self, host: &dyn Host, slot: Slot, cut: &Cut) -> bool {
        let Some(times) = host.get_cluster_times() else { return false };
        let max_age = MAX_TIMESTAMP_LEAD + self.timeouts.get_censorship_timeout();
        let timestamps =
            times.start().saturating_sub(max_age)..=times.end().saturating_add(MAX_TIMESTAMP_LEAD);
        timestamps.contains(&cut.timestamp) && host.permits_cut(slot, cut)
    }

    /// Returns what `signer` signs to support `ballot`. The leader's prepare vote is its proposal.
    pub fn create_vote(&self, signer: ReplicaId, kind: VoteKind, ballot: &Ballot) -> Vote {
        let is_proposal = kind == VoteKind::Prepare && signer == self.get_leader(ballot.view);
        Vote {
            epoch: self.configuration.epoch,
            configuration_digest: self.configuration_digest,
            kind: if is_proposal { VoteKind::Proposal } else { kind },
            view: ballot.view,
            slot: ballot.slot,
            digest: ballot.digest,
        }
    }

    pub fn sign_vote(&self, kind: VoteKind, ballot: &Ballot) -> Signed<Vote> {
        let vote = self.create_vote(self.get_own_id(), kind, ballot);
        self.signed_votes.borrow_mut().push(vote);
        self.keyring.sign_value(vote)
    }

    /// Returns whether `vote` is a proposal of this epoch that names its view's leader as signer.
    pub fn is_proposal(&self, vote: &Signed<Vote>) -> bool {
        let ballot = Ballot::from(&vote.value);
        vote.signer == self.get_leader(ballot.view)
            && vote.value == self.create_vote(vote.signer, VoteKind::Prepare, &ballot)
    }

    /// Returns whether `vote` is a prepare or commit vote of `sender` in this epoch.
    pub fn is_vote_of(&self, sender: ReplicaId, vote: &Signed<Vote>) -> bool {
        vote.signer == sender
            && vote.value.kind != VoteKind::Proposal
            && vote.value == self.create_vote(sender, vote.value.kind, &Ballot::from(&vote.value))
    }

    /// Returns one check for each signature on `ballot`, or `None` if a signer is not a member.
    pub fn create_vote_checks(
        &self,
        kind: VoteKind,
        ballot: &Ballot,
        signatures: &[(ReplicaId, Signature)],
    ) -> Option<Vec<SignatureCheck>> {
        let committee = self.get_committee();
        let compute_digest =
            |signer| self.create_vote(signer, kind, ballot).compute_digest(&committee.cluster_id);
        let leader = self.get_leader(ballot.view);
        let mut backup_digest = None;
        signatures
            .iter()
            .map(|&(signer, signature)| {
                let digest = if signer == leader {
                    compute_digest(signer)
                } else {
                    *backup_digest.get_or_insert_with(|| compute_digest(signer))
                };
                committee.create_check(signer, digest, signature)
            })
            .collect()
    }

    /// Verifies that a quorum of distinct members cast a vote of `kind`, and no signature is invalid.
    pub fn verify_certificate(&self, kind: VoteKind, certificate: &Certificate) -> bool {
        let signatures = &certificate.signatures;
        let threshold = if kind == VoteKind::Commit { Threshold::Commit } else { Threshold::Lock };
        certificate.kind == kind
            && kind != VoteKind::Proposal
            && signatures.len() >= self.get_threshold(threshold)
            && signatures.is_sorted_by(|left, right| left.0 < right.0)
            && self
                .create_vote_checks(kind, &certificate.ballot, signatures)
                .is_some_and(|checks| self.get_committee().scheme.verify_all(&checks))
    }

    pub fn verify_checkpoint(&self, certificate: &BlockCertificate) -> bool {
        certificate.header.epoch == self.configuration.epoch
            && certificate.verify_signatures(self.get_committee())
    }

    /// Returns whether messages from `sender` are processed.
    pub fn accepts_sender(&self, sender: ReplicaId) -> bool {
        sender != self.get_own_id()
            && self.peers.get(usize::from(sender)).is_some_and(|peer| !peer.is_banned)
    }

    pub fn ban_peer(&mut self, sender: ReplicaId) {
        if let Some(peer) = self.peers.get_mut(usize::from(sender)) {
            peer.is_banned = true;
        }
    }

    pub fn expire_bans(&mut self, now: Micros) {
        if now >= self.bans_end_at {
            self.bans_end_at = now + BAN_PERIOD;
            self.peers.iter_mut().for_each(|peer| peer.is_banned = false);
        }
    }

    /// Charges `cost` to `sender`, and returns whether its budget covers it.
    pub fn spend_budget(&mut self, now: Micros, sender: ReplicaId, cost: u32) -> bool {
        let peer = self.peers.get_mut(usize::from(sender));
        peer.is_some_and(|peer| peer.request_budget.spend_cost(now, cost))
    }

    /// Charges a view change report to `sender`, and returns whether its budget covers it.
    pub fn spend_report_budget(&mut self, now: Micros, sender: ReplicaId) -> bool {
        let peer = self.peers.get_mut(usize::from(sender));
        peer.is_some_and(|peer| peer.report_budget.spend_cost(now, LARGE_COST))
    }

    pub fn record_vote(&mut self, vote: &Signed<Vote>) {
        let get_rank = |vote: &Signed<Vote>| (vote.value.view, vote.value.slot, vote.value.kind);
        if let Some(peer) = self.peers.get_mut(usize::from(vote.signer))
            && peer.latest_vote.as_ref().map(get_rank) < Some(get_rank(vote))
        {
            peer.latest_vote = Some(vote.clone());
        }
    }

    pub fn get_latest_vote(&self, signer: ReplicaId) -> Option<Signed<Vote>> {
        self.peers.get(usize::from(signer))?.latest_vote.clone()
    }

    pub fn is_violator(&self, member: ReplicaId) -> bool {
        self.violators.contains(&member)
    }

    /// Returns whether `member` is unresponsive or has equivocated in this epoch.
    pub fn has_failed(&self, member: ReplicaId) -> bool {
        self.timeouts.is_unresponsive(member) || self.is_violator(member)
    }

    /// Records two verified proposals for one view, and reports the first such pair of a leader.
    pub fn report_equivocation(
        &mut self,
        host: &mut dyn Host,
        first: &Signed<Vote>,
        second: &Signed<Vote>,
    ) {
        // Evidence needs equal slots, which two chain blocks of one view need not have.
        if self.violators.insert(first.signer) && first.value.slot == second.value.slot {
            host.emit(Output::Evidence(Evidence::Votes(first.clone(), second.clone())));
        }
    }

    /// Adopts `certificate` and returns true if it is a higher checkpoint of this epoch.
    pub fn raise_checkpoint(&mut self, certificate: &BlockCertificate) -> bool {
        let header = &certificate.header;
        if header.epoch != self.configuration.epoch || header.slot <= self.get_checkpoint_slot() {
            return false;
        }
        self.committed_slot = self.committed_slot.max(header.slot);
        self.checkpoint = Some(Arc::new(certificate.clone()));
        true
    }

    /// Sends the checkpoint to `peer` if it covers `slot`.
    pub fn offer_checkpoint(&self, host: &mut dyn Host, peer: ReplicaId, slot: Slot) {
        if let Some(checkpoint) = &self.checkpoint
            && slot <= checkpoint.header.slot
        {
            send_at_once(host, Recipients::One(peer), Message::Checkpoint(checkpoint.clone()));
        }
    }

    pub fn handle_checkpoint(
        &mut self,
        host: &mut dyn Host,
        from: ReplicaId,
        certificate: &BlockCertificate,
    ) {
        if certificate.header.slot <= self.committed_slot
            || !self.spend_budget(host.get_time(), from, LARGE_COST)
        {
            return;
        }
        if self.verify_checkpoint(certificate) {
            self.report_checkpoint(host, from, certificate);
        } else {
            self.ban_peer(from);
        }
    }

    /// Tells the replica that `peer` has shown a verified checkpoint above the committed slot.
    pub fn report_checkpoint(
        &self,
        host: &mut dyn Host,
        peer: ReplicaId,
        certificate: &BlockCertificate,
    ) {
        host.emit(Output::Behind { peer, height: certificate.header.height });
    }

    /// Asks f + 1 of `holders`, and so one correct replica, for the value of `ballot`.
    pub fn fetch_value(
        &self,
        host: &mut dyn Host,
        ballot: &Ballot,
        holders: impl Iterator<Item = ReplicaId>,
    ) {
        let peers = holders.filter(|&holder| self.accepts_sender(holder));
        let to =
            Recipients::Many(peers.take(self.get_threshold(Threshold::CorrectRecipient)).collect());
        send_at_once(host, to, Message::Fetch { slot: ballot.slot, digest: ballot.digest });
    }

    pub fn observe_proposal(&self, host: &mut dyn Host, ballot: &Ballot) {
        host.emit(Output::Observation(Observation::Proposal {
            epoch: self.configuration.epoch,
            slot: ballot.slot,
            leader: self.get_leader(ballot.view),
        }));
    }

    /// Delivers `cut` in the slot after `committed_slot`.
    pub fn deliver_cut(&mut self, host: &mut dyn Host, cut: Arc<Cut>, is_fast: bool) {
        self.committed_slot += 1;
        let (epoch, slot) = (self.configuration.epoch, self.committed_slot);
        host.emit(Output::Observation(Observation::Commit { epoch, slot, is_fast }));
        host.emit(Output::Committed { slot, cut, is_fast });
    }
}

/// Returns how many members at the front of `leader_order` take rotating roles.
pub fn get_trusted_count(configuration: &EpochConfiguration) -> usize {
    let replica_count = configuration.leader_order.len();
    usize::from(configuration.trusted_count)
        .max(Threshold::Liveness.get_size(replica_count))
        .min(replica_count)
}

pub fn get_certified_slot(checkpoint: Option<&BlockCertificate>) -> Slot {
    checkpoint.map_or(0, |certificate| certificate.header.slot)
}

pub fn persist_record(host: &mut dyn Host, record: &impl BorshSerialize) {
    host.emit(Output::Persist(encode(record)));
}

pub fn send_after_sync(host: &mut dyn Host, to: Recipients, message: Message) {
    host.emit(Output::Send { to, message });
}

pub fn send_at_once(host: &mut dyn Host, to: Recipients, message: Message) {
    host.emit(Output::SendAtOnce { to, message });
}

#[derive(Default)]
pub struct VoteConflicts {
    pub(crate) reported_voters: ReplicaSet,
    pub(crate) relay_limits: BTreeMap<ReplicaId, IntervalLimit>,
}

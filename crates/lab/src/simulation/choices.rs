//! Finds the cuts that the protocols have chosen, whether or not any replica knows.
//!
//! A cut is chosen once the votes of the correct replicas, with any that the faulty ones could add,
//! would commit it. This exposes an unsafe view change without a schedule in which somebody commits.

use std::collections::BTreeMap;
use std::sync::Arc;

use wulan_consensus::{Ballot, Certificate, ChainBlock, compute_block_digest};
use wulan_types::{
    BlockHeader, Cut, Digest, Epoch, ProtocolKind, ReplicaId, Slot, View, Vote, VoteKind,
    get_quorum,
};

use super::check::{CheckResult, require};

/// One bit for each replica.
pub(super) type ReplicaSet = u128;

const KEPT_EPOCH_COUNT: Epoch = 2;

/// A block of HotStuff-2.
struct ChainLink {
    view: View,
    parent: Option<Ballot>,
    cut_digest: Digest,
}

#[derive(Default)]
struct EpochVotes {
    /// By slot, view, whether the votes are commit votes, and digest.
    voters: BTreeMap<(Slot, View, bool, Digest), ReplicaSet>,
    links: BTreeMap<Digest, ChainLink>,
    choices: BTreeMap<Slot, Digest>,
    cuts: BTreeMap<Digest, Arc<Cut>>,
    /// The replicas that were faulty at any time before the epoch ended.
    faulty_replicas: ReplicaSet,
}

impl EpochVotes {
    fn choose_cut(&mut self, slot: Slot, digest: Digest) -> CheckResult {
        let choice = *self.choices.entry(slot).or_insert(digest);
        require!(
            choice == digest,
            "chose {digest:?} in slot {slot}, but {choice:?} was chosen before"
        );
        Ok(())
    }

    /// Returns the parent that a certificate of the block with `digest` commits.
    fn find_committed_parent(&self, digest: &Digest) -> Option<Ballot> {
        let link = self.links.get(digest)?;
        link.parent.filter(|parent| parent.view.checked_add(1) == Some(link.view))
    }

    /// Chooses the block of `ballot` and its ancestors.
    fn choose_chain(&mut self, mut ballot: Option<Ballot>) -> CheckResult {
        while let Some(Ballot { slot, digest, .. }) = ballot
            && let Some(&ChainLink { parent, cut_digest, .. }) = self.links.get(&digest)
        {
            ballot = parent.filter(|_| !self.choices.contains_key(&slot));
            self.choose_cut(slot, cut_digest)?;
        }
        Ok(())
    }
}

pub(super) struct Choices {
    /// The nodes of each committee, by its first epoch. All sets here hold nodes.
    committees: BTreeMap<Epoch, Vec<ReplicaId>>,
    /// The replicas that are Byzantine, or vote after an unnoticed loss of their disks.
    faulty_replicas: ReplicaSet,
    /// The epoch of the next block.
    open_epoch: Epoch,
    epochs: BTreeMap<Epoch, EpochVotes>,
}

#[derive(PartialEq)]
enum CommitRule {
    /// A quorum of commit votes.
    TwoRounds,
    /// The same, or the prepare votes of all members.
    DualPath,
    /// Certificates of two consecutive views.
    Chained,
}

fn get_commit_rule(protocol: ProtocolKind) -> CommitRule {
    use ProtocolKind::*;
    match protocol {
        Pbft | CheapBft | Prime => CommitRule::TwoRounds,
        Zyzzyva | Sbft | Leaderless => CommitRule::DualPath,
        HotStuff2 => CommitRule::Chained,
    }
}

impl Choices {
    pub fn new(replica_count: usize) -> Self {
        let committees = [(0, (0..replica_count as ReplicaId).collect())].into();
        Self { committees, faulty_replicas: 0, open_epoch: 0, epochs: BTreeMap::new() }
    }

    pub fn add_committee(&mut self, committee: &wulan_types::Committee) {
        self.committees.insert(
            committee.get_first_epoch(),
            committee.seats.iter().map(|seat| seat.node).collect(),
        );
    }

    fn get_nodes(&self, epoch: Epoch) -> &[ReplicaId] {
        self.committees.range(..=epoch).next_back().expect("the genesis has a committee").1
    }

    /// Returns the member count of `epoch`, and those of its members that are faulty now.
    fn get_fault_set(&self, epoch: Epoch) -> (usize, ReplicaSet) {
        let nodes = self.get_nodes(epoch);
        (nodes.len(), nodes.iter().fold(0, |set, node| set | 1 << node) & self.faulty_replicas)
    }

    pub fn mark_faulty(&mut self, replica: ReplicaId) {
        self.faulty_replicas |= 1 << replica;
    }

    /// Records that `replica` has rejoined and votes in the open epochs. Its votes there are its own,
    /// so the choices that counted on any vote of it were none.
    pub fn mark_correct(&mut self, replica: ReplicaId) {
        self.faulty_replicas &= !(1 << replica);
        for votes in self.epochs.range_mut(self.open_epoch..).map(|(_, votes)| votes) {
            if votes.faulty_replicas >> replica & 1 == 1 {
                votes.faulty_replicas &= !(1 << replica);
                votes.choices.clear();
            }
        }
    }

    /// Records a cut that any replica has proposed or voted for.
    pub fn add_cut(&mut self, epoch: Epoch, cut: &Arc<Cut>) {
        self.epochs.entry(epoch).or_default().cuts.insert(cut.compute_digest(), cut.clone());
    }

    pub fn find_cut(&self, epoch: Epoch, digest: &Digest) -> Option<&Cut> {
        self.epochs.get(&epoch)?.cuts.get(digest).map(Arc::as_ref)
    }

    /// Like [`Self::find_cut`], but also for a vote that names a block of HotStuff-2.
    pub fn find_voted_cut(&self, vote: &Vote) -> Option<&Cut> {
        let link = self.epochs.get(&vote.epoch)?.links.get(&vote.digest);
        self.find_cut(vote.epoch, link.map_or(&vote.digest, |link| &link.cut_digest))
    }

    pub fn find_chosen_cut(&self, epoch: Epoch, slot: Slot) -> Option<&Cut> {
        let votes = self.epochs.get(&epoch)?;
        Some(votes.cuts.get(votes.choices.get(&slot)?)?)
    }

    /// Records a block of HotStuff-2 that any replica has sent.
    pub fn add_block(&mut self, epoch: Epoch, block: &ChainBlock) {
        let (view, parent) = (block.vote.value.view, block.parent.as_ref());
        let link = ChainLink {
            view,
            parent: parent.map(|parent| parent.ballot),
            cut_digest: block.cut.compute_digest(),
        };
        self.epochs
            .entry(epoch)
            .or_default()
            .links
            .insert(compute_block_digest(view, parent, &block.cut), link);
    }

    /// Counts the votes in a HotStuff-2 certificate, whose collector may never have sent its own.
    pub fn add_certificate(&mut self, epoch: Epoch, certificate: &Certificate) -> CheckResult {
        let nodes = certificate
            .signatures
            .iter()
            .filter_map(|&(signer, _)| self.get_nodes(epoch).get(usize::from(signer)));
        let voters = nodes.fold(0, |voters, node| voters | 1 << node);
        self.add_voters(epoch, ProtocolKind::HotStuff2, certificate.ballot, false, voters)
    }

    /// Counts a vote that a correct replica has sent.
    pub fn add_vote(
        &mut self,
        signer: ReplicaId,
        vote: &Vote,
        protocol: ProtocolKind,
    ) -> CheckResult {
        self.add_voters(
            vote.epoch,
            protocol,
            vote.into(),
            vote.kind == VoteKind::Commit,
            1 << signer,
        )
    }

    fn add_voters(
        &mut self,
        epoch: Epoch,
        protocol: ProtocolKind,
        ballot: Ballot,
        is_commit: bool,
        added: ReplicaSet,
    ) -> CheckResult {
        let (replica_count, faulty_replicas) = self.get_fault_set(epoch);
        let (threshold, is_chained) = match get_commit_rule(protocol) {
            CommitRule::Chained => (get_quorum(replica_count), true),
            _ if is_commit => (get_quorum(replica_count), false),
            CommitRule::DualPath => (replica_count, false),
            CommitRule::TwoRounds => return Ok(()),
        };
        let (votes, Ballot { view, slot, digest }) =
            (self.epochs.entry(epoch).or_default(), ballot);
        if epoch >= self.open_epoch {
            votes.faulty_replicas |= faulty_replicas;
        }
        let voters = votes.voters.entry((slot, view, is_commit, digest)).or_default();
        *voters |= added;
        if ((*voters | votes.faulty_replicas).count_ones() as usize) < threshold {
            Ok(())
        } else if is_chained {
            votes.choose_chain(votes.find_committed_parent(&digest))
        } else {
            votes.choose_cut(slot, digest)
        }
    }

    /// Checks that the first execution of a slot has the chosen cut.
    pub fn check_header(&mut self, header: &BlockHeader) -> CheckResult {
        self.epochs.retain(|&epoch, _| epoch.saturating_add(KEPT_EPOCH_COUNT) >= header.epoch);
        let (replica_count, faulty_replicas) = self.get_fault_set(header.epoch);
        let votes = self.epochs.entry(header.epoch).or_default();
        votes.faulty_replicas |= faulty_replicas;
        self.open_epoch = header.epoch + Epoch::from(header.ends_epoch);
        // A replica counts its own vote before it sends it, so it may execute one vote early.
        let is_decisive = |(key, voters): (&(Slot, View, bool, Digest), &ReplicaSet)| {
            (voters | votes.faulty_replicas).count_ones() as usize + 1 >= get_quorum(replica_count)
                && votes.find_committed_parent(&key.3).is_some()
        };
        let mut descendants = votes.voters.range((header.slot + 1, 0, false, Digest::default())..);
        require!(
            get_commit_rule(header.protocol) != CommitRule::Chained || descendants.any(is_decisive),
            "executed {header:?} without certificates of two consecutive views"
        );
        votes.choose_cut(header.slot, header.cut_digest)
    }
}

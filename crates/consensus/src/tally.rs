//! The vote counter of all protocols.

use wulan_types::{Micros, Observation, ReplicaId, Signature, Signed, View, Vote, VoteKind};

use crate::context::Context;
use crate::{Ballot, Certificate, Host, Output};

#[derive(Clone)]
struct Entry {
    ballot: Ballot,
    signature: Signature,
    is_verified: bool,
}

/// Votes of one kind. It keeps one vote for each member, the first of its highest view, so votes
/// for future views need no other buffer.
///
/// The link authenticates each vote, so a count needs no signature. Signatures are verified only
/// to create a certificate.
#[derive(Default)]
pub struct Tally {
    entries: Vec<Option<Entry>>,
    counts: Vec<(Ballot, usize)>,
    /// The latest ballot that reached a quorum, and when.
    quorum: Option<(Ballot, Micros)>,
}

impl Tally {
    /// Counts a statement of the member `voter`. Returns false if it has one for this or a higher view.
    pub fn add_entry(
        &mut self,
        voter: ReplicaId,
        ballot: Ballot,
        signature: Signature,
        is_verified: bool,
    ) -> bool {
        let index = usize::from(voter);
        if self.entries.len() <= index {
            self.entries.resize(index + 1, None);
        }
        if self.entries[index].as_ref().is_some_and(|entry| entry.ballot.view >= ballot.view) {
            return false;
        }
        self.remove_entry(voter);
        self.entries[index] = Some(Entry { ballot, signature, is_verified });
        match self.counts.iter_mut().find(|(counted, _)| *counted == ballot) {
            Some((_, count)) => *count += 1,
            None => self.counts.push((ballot, 1)),
        }
        true
    }

    /// Counts `vote`, as [`Self::add_entry`] does.
    pub fn add_vote(&mut self, vote: &Signed<Vote>, is_verified: bool) -> bool {
        self.add_entry(vote.signer, Ballot::from(&vote.value), vote.signature, is_verified)
    }

    /// Counts a first-round vote, and reports how long after the quorum it arrived.
    pub fn add_timed_vote(
        &mut self,
        context: &Context,
        host: &mut dyn Host,
        vote: &Signed<Vote>,
        is_verified: bool,
    ) -> bool {
        if !self.add_vote(vote, is_verified) {
            return false;
        }
        let (ballot, now) = (Ballot::from(&vote.value), host.get_time());
        let mut observe_lag =
            |voter, lag_us| host.emit(Output::Observation(Observation::VoteLag { voter, lag_us }));
        if let Some(quorum_at) = self.get_quorum_time(&ballot) {
            observe_lag(vote.signer, now.saturating_sub(quorum_at));
        } else if self.get_count(&ballot) >= context.get_quorum() {
            self.quorum = Some((ballot, now));
            self.list_voters(ballot).for_each(|voter| observe_lag(voter, 0));
        }
        true
    }

    fn remove_entry(&mut self, voter: ReplicaId) {
        if let Some(entry) = self.entries.get_mut(usize::from(voter)).and_then(Option::take) {
            self.counts.retain_mut(|(ballot, count)| {
                *count -= usize::from(*ballot == entry.ballot);
                *count > 0
            });
        }
    }

    pub fn get_count(&self, ballot: &Ballot) -> usize {
        self.counts.iter().find(|(counted, _)| counted == ballot).map_or(0, |(_, count)| *count)
    }

    /// Returns when [`Self::add_timed_vote`] completed a quorum for `ballot`.
    pub fn get_quorum_time(&self, ballot: &Ballot) -> Option<Micros> {
        self.quorum.filter(|(completed, _)| completed == ballot).map(|(_, time)| time)
    }

    /// Returns the highest ballot with at least `threshold` votes.
    pub fn find_ballot(&self, threshold: usize) -> Option<Ballot> {
        self.counts.iter().filter(|(_, count)| *count >= threshold).map(|(ballot, _)| *ballot).max()
    }

    /// Returns a vote for another value in the view of `ballot`.
    pub fn find_conflict(&self, ballot: &Ballot) -> Option<(ReplicaId, Ballot)> {
        let (conflict, _) =
            self.counts.iter().find(|(other, _)| other.view == ballot.view && other != ballot)?;
        Some((self.list_voters(*conflict).next()?, *conflict))
    }

    /// Lists the ballots of `view` that have a vote.
    pub fn list_ballots(&self, view: View) -> impl Iterator<Item = Ballot> {
        self.counts.iter().map(|&(ballot, _)| ballot).filter(move |ballot| ballot.view == view)
    }

    fn list_entries(&self, ballot: Ballot) -> impl Iterator<Item = (ReplicaId, &Entry)> {
        (0..).zip(&self.entries).filter_map(move |(voter, entry)| {
            Some((voter, entry.as_ref().filter(|entry| entry.ballot == ballot)?))
        })
    }

    pub fn list_voters(&self, ballot: Ballot) -> impl Iterator<Item = ReplicaId> {
        self.list_entries(ballot).map(|(voter, _)| voter)
    }

    fn list_signatures(&self, ballot: Ballot, is_verified: bool) -> Vec<(ReplicaId, Signature)> {
        let entries =
            self.list_entries(ballot).filter(|(_, entry)| entry.is_verified == is_verified);
        entries.map(|(voter, entry)| (voter, entry.signature)).collect()
    }

    /// Returns a certificate with `threshold` valid signatures, verifying no more than it needs,
    /// in one batch. The sender of an invalid signature loses its vote and is banned.
    pub fn create_certificate(
        &mut self,
        context: &mut Context,
        kind: VoteKind,
        ballot: Ballot,
        threshold: usize,
    ) -> Option<Certificate> {
        while self.get_count(&ballot) >= threshold {
            let mut signatures = self.list_signatures(ballot, true);
            if signatures.len() >= threshold {
                signatures.truncate(threshold);
                return Some(Certificate { kind, ballot, signatures });
            }
            let mut candidates = self.list_signatures(ballot, false);
            candidates.truncate(threshold - signatures.len());
            let checks = context.create_vote_checks(kind, &ballot, &candidates)?;
            let results = context.get_committee().scheme.verify_each(&checks);
            for ((voter, _), is_valid) in candidates.into_iter().zip(results) {
                if !is_valid {
                    self.remove_entry(voter);
                    context.ban_peer(voter);
                } else if let Some(Some(entry)) = self.entries.get_mut(usize::from(voter)) {
                    entry.is_verified = true;
                }
            }
        }
        None
    }
}

//! The vote counter of all protocols.

use wulan_types::{
    Micros, Observation, ReplicaId, ReplicaSet, Signature, SignatureSet, Signed, Tally, Threshold,
    View, Vote, VoteKind,
};

use crate::context::Context;
use crate::{Ballot, Certificate, Host, Output};

struct Entry {
    signature: Signature,
    is_verified: bool,
}

/// Votes of one kind. It keeps one vote for each member, the first of its highest view, so votes
/// for future views need no other buffer.
///
/// The link authenticates each vote, so a count needs no signature. Signatures are verified only
/// to create a certificate.
#[derive(Default)]
pub struct Votes {
    tallies: Vec<(Ballot, Tally<Entry>)>,
    /// The latest ballot that reached a quorum, and when.
    quorum: Option<(Ballot, Micros)>,
}

impl Votes {
    /// Counts `vote`. Returns false if its signer has one for this or a higher view.
    pub fn add_vote(&mut self, context: &Context, vote: &Signed<Vote>, is_verified: bool) -> bool {
        let (ballot, generations) = (Ballot::from(&vote.value), &context.generations);
        if self.tallies.iter().any(|(counted, tally)| {
            counted.view >= ballot.view && tally.get_members(generations).contains(vote.signer)
        }) {
            return false;
        }
        self.remove_vote(context, vote.signer);
        self.set_entry(
            context,
            ballot,
            vote.signer,
            Entry { signature: vote.signature, is_verified },
        );
        true
    }

    fn set_entry(&mut self, context: &Context, ballot: Ballot, voter: ReplicaId, entry: Entry) {
        let index = self.tallies.iter().position(|(counted, _)| *counted == ballot);
        let index = index.unwrap_or_else(|| {
            self.tallies.push((ballot, Tally::default()));
            self.tallies.len() - 1
        });
        context.set_statement(&mut self.tallies[index].1, voter, entry);
    }

    /// Counts a first-round vote, and reports how long after the quorum it arrived.
    pub fn add_timed_vote(
        &mut self,
        context: &Context,
        host: &mut dyn Host,
        vote: &Signed<Vote>,
        is_verified: bool,
    ) -> bool {
        if !self.add_vote(context, vote, is_verified) {
            return false;
        }
        let (ballot, now) = (Ballot::from(&vote.value), host.get_time());
        let mut observe_lag =
            |voter, lag_us| host.emit(Output::Observation(Observation::VoteLag { voter, lag_us }));
        if let Some(quorum_at) = self.get_quorum_time(&ballot) {
            observe_lag(vote.signer, now.saturating_sub(quorum_at));
        } else if self.reaches_threshold(context, &ballot, Threshold::Lock) {
            self.quorum = Some((ballot, now));
            self.get_voters(context, &ballot)
                .list_members()
                .for_each(|voter| observe_lag(voter, 0));
        }
        true
    }

    fn remove_vote(&mut self, context: &Context, voter: ReplicaId) {
        self.tallies.retain_mut(|(_, tally)| {
            tally.remove_statement(voter);
            !tally.get_members(&context.generations).is_empty()
        });
    }

    fn get_tally(&self, ballot: &Ballot) -> Option<&Tally<Entry>> {
        self.tallies.iter().find(|(counted, _)| counted == ballot).map(|(_, tally)| tally)
    }

    /// Returns the counted vote of `voter`, given the `kind` of these votes. It may be unverified.
    pub fn find_vote(
        &self,
        context: &Context,
        voter: ReplicaId,
        kind: VoteKind,
    ) -> Option<Signed<Vote>> {
        self.tallies.iter().find_map(|(ballot, tally)| {
            let signature = tally.get_statement(&context.generations, voter)?.signature;
            Some(Signed {
                value: context.create_vote(voter, kind, ballot),
                signer: voter,
                signature,
            })
        })
    }

    pub fn get_voters(&self, context: &Context, ballot: &Ballot) -> ReplicaSet {
        self.get_tally(ballot)
            .map(|tally| tally.get_members(&context.generations))
            .unwrap_or_default()
    }

    pub fn reaches_threshold(
        &self,
        context: &Context,
        ballot: &Ballot,
        threshold: Threshold,
    ) -> bool {
        self.get_tally(ballot)
            .is_some_and(|tally| tally.reaches_threshold(&context.generations, threshold))
    }

    /// Returns when [`Self::add_timed_vote`] completed a quorum for `ballot`.
    pub fn get_quorum_time(&self, ballot: &Ballot) -> Option<Micros> {
        self.quorum.filter(|(completed, _)| completed == ballot).map(|(_, time)| time)
    }

    /// Returns the highest ballot that reaches `threshold`.
    pub fn find_ballot(&self, context: &Context, threshold: Threshold) -> Option<Ballot> {
        let ballots = self.tallies.iter().map(|&(ballot, _)| ballot);
        ballots.filter(|ballot| self.reaches_threshold(context, ballot, threshold)).max()
    }

    /// Returns a vote for another value in the view of `ballot`.
    pub fn find_conflict(&self, context: &Context, ballot: &Ballot) -> Option<(ReplicaId, Ballot)> {
        let conflict = self.list_ballots(ballot.view).find(|other| other != ballot)?;
        Some((self.get_voters(context, &conflict).list_members().next()?, conflict))
    }

    /// Lists the ballots of `view` that have a vote.
    pub fn list_ballots(&self, view: View) -> impl Iterator<Item = Ballot> {
        self.tallies.iter().map(|&(ballot, _)| ballot).filter(move |ballot| ballot.view == view)
    }

    fn list_signatures(
        &self,
        context: &Context,
        ballot: &Ballot,
        is_verified: bool,
    ) -> SignatureSet {
        (self.get_tally(ballot).into_iter())
            .flat_map(|tally| tally.list_statements(&context.generations))
            .filter(|(_, entry)| entry.is_verified == is_verified)
            .map(|(voter, entry)| (voter, entry.signature))
            .collect()
    }

    /// Returns a certificate whose valid signatures reach `threshold`, verifying no more than it
    /// needs, in one batch. The sender of an invalid signature loses its vote and is banned.
    pub fn create_certificate(
        &mut self,
        context: &mut Context,
        kind: VoteKind,
        ballot: Ballot,
        threshold: Threshold,
    ) -> Option<Certificate> {
        let signature_count = context.get_threshold(threshold);
        while self.reaches_threshold(context, &ballot, threshold) {
            let mut signatures = self.list_signatures(context, &ballot, true);
            if signatures.len() >= signature_count {
                signatures.truncate(signature_count);
                return Some(Certificate { kind, ballot, signatures });
            }
            let mut candidates = self.list_signatures(context, &ballot, false);
            candidates.truncate(signature_count - signatures.len());
            let checks = context.create_vote_checks(kind, &ballot, &candidates)?;
            let results = context.get_committee().scheme.verify_each(&checks);
            for ((voter, signature), is_valid) in candidates.into_iter().zip(results) {
                if is_valid {
                    self.set_entry(context, ballot, voter, Entry { signature, is_verified: true });
                } else {
                    self.remove_vote(context, voter);
                    context.ban_peer(voter);
                }
            }
        }
        None
    }
}

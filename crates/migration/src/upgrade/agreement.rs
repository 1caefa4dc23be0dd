//! Byzantine agreement on the last legacy block, with a rotating leader. It needs only a quorum.
//!
//! A member prepares one block in each view. A quorum of prepares is a certificate, and a member
//! that sees it in its view commits. After that it prepares another block only if a later
//! certificate names it. So a quorum of commits excludes a certificate for any other block.

use std::collections::BTreeMap;
use std::io;

use borsh::{BorshDeserialize, BorshSerialize};
use itertools::Itertools;
use wulan_types::{
    Committee, Digest, Keyring, MILLISECOND, Micros, ReplicaId, SECOND, Signable, SignatureSet,
    Signed, Threshold, Tip, View,
};

/// Lets a leader hear of the certificates of the previous view.
const PROPOSAL_DELAY: Micros = 300 * MILLISECOND;
/// The timeout of a view grows from the first to the second, by [`PROPOSAL_DELAY`] in each view.
const VIEW_TIMEOUTS: [Micros; 2] = [2 * SECOND, 10 * SECOND];
/// A leader that has been silent for this long is skipped at once.
pub(super) const SILENCE_TIMEOUT: Micros = 2 * SECOND;

#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub(super) struct Ballot {
    pub view: View,
    pub boundary: Tip,
}

impl Signable for Ballot {
    const DOMAIN: &'static str = "upgrade-ballot";
}

/// A last block, with the digests of the reports from which it follows.
#[derive(Debug, Clone, PartialEq, BorshSerialize, BorshDeserialize)]
pub(super) struct Candidate {
    pub boundary: Tip,
    pub report_digests: Vec<Digest>,
}

/// A member's part in the agreement. It is durable before it is sent.
#[derive(Debug, Clone, Default, PartialEq, BorshSerialize, BorshDeserialize)]
pub(super) struct AgreementStatus {
    pub view: View,
    pub requested_view: View,
    /// Of the leader of `view`.
    pub proposal: Option<Candidate>,
    pub prepare: Option<Signed<Ballot>>,
    /// The highest one that the member knows.
    pub certificate: Option<(Ballot, SignatureSet)>,
    pub commit: Option<Ballot>,
}

/// Tells which blocks may be the last. Either result promises that those blocks are durable here.
pub(super) trait CandidateSource {
    fn create_candidate(&mut self) -> io::Result<Option<Candidate>>;
    fn verify_candidate(&mut self, candidate: &Candidate) -> io::Result<bool>;
}

pub(super) struct Agreement {
    pub own_status: AgreementStatus,
    pub decision: Option<Tip>,
    /// With the time of its arrival.
    peer_statuses: BTreeMap<ReplicaId, (AgreementStatus, Micros)>,
    entered_at: Micros,
}

/// Returns a ballot that occurs `threshold` times.
fn find_frequent_ballot(ballots: impl Iterator<Item = Ballot>, threshold: usize) -> Option<Ballot> {
    let counts = ballots.sorted().rev().dedup_with_count();
    counts.filter(|&(count, _)| count >= threshold).map(|(_, ballot)| ballot).next()
}

impl Agreement {
    pub fn new(own_status: AgreementStatus) -> Self {
        Self { own_status, decision: None, peer_statuses: BTreeMap::new(), entered_at: 0 }
    }

    fn iterate_statuses(&self) -> impl Iterator<Item = &AgreementStatus> {
        self.peer_statuses.values().map(|(status, _)| status).chain([&self.own_status])
    }

    fn iterate_prepares(&self) -> impl Iterator<Item = &Signed<Ballot>> {
        self.iterate_statuses().filter_map(|status| status.prepare.as_ref())
    }

    fn get_certified_ballot(&self) -> Option<Ballot> {
        self.own_status.certificate.as_ref().map(|&(ballot, _)| ballot)
    }

    /// Forgets what `peer` has sent, because its key has changed.
    pub fn remove_status(&mut self, peer: ReplicaId) {
        self.peer_statuses.remove(&peer);
    }

    pub fn add_status(
        &mut self,
        now: Micros,
        committee: &Committee,
        peer: ReplicaId,
        mut status: AgreementStatus,
    ) {
        let known_prepare =
            self.peer_statuses.get(&peer).and_then(|(known, _)| known.prepare.as_ref());
        status.prepare.take_if(|prepare| {
            Some(&*prepare) != known_prepare
                && !(prepare.signer == peer && committee.verify_signed(prepare))
        });
        if let Some((ballot, signatures)) = status.certificate.take()
            && Some(ballot) > self.get_certified_ballot()
            && let digest = ballot.compute_digest(&committee.cluster_id)
            && committee.verify_set(digest, &signatures, committee.get_threshold(Threshold::Lock))
        {
            self.own_status.certificate = Some((ballot, signatures));
        }
        self.peer_statuses.insert(peer, (status, now));
    }

    /// Takes every step that is due. A member goes on after its decision, since others may need its votes.
    pub fn advance_views(
        &mut self,
        now: Micros,
        keyring: &Keyring,
        source: &mut dyn CandidateSource,
    ) -> io::Result<()> {
        self.synchronize_view(now, keyring);
        let view = self.own_status.view;
        if view > self.own_status.prepare.as_ref().map_or(0, |prepare| prepare.value.view)
            && let Some(boundary) = self.select_boundary(now, keyring, source)?
        {
            self.own_status.prepare = Some(keyring.sign_value(Ballot { view, boundary }));
        }
        let prepared = self.iterate_prepares().map(|prepare| prepare.value);
        if let Some(ballot) =
            find_frequent_ballot(prepared, keyring.committee.get_threshold(Threshold::Lock))
            && Some(ballot) > self.get_certified_ballot()
        {
            let prepares = self.iterate_prepares().filter(|prepare| prepare.value == ballot);
            let signatures = prepares.map(|prepare| (prepare.signer, prepare.signature));
            self.own_status.certificate =
                Some((ballot, signatures.sorted_by_key(|&(signer, _)| signer).collect()));
        }
        let certified = self.get_certified_ballot().filter(|ballot| ballot.view == view);
        self.own_status.commit = certified.or(self.own_status.commit);
        let commits = self.iterate_statuses().filter_map(|status| status.commit);
        let committed =
            find_frequent_ballot(commits, keyring.committee.get_threshold(Threshold::Commit));
        self.decision = self.decision.or(committed.map(|ballot| ballot.boundary));
        Ok(())
    }

    fn get_leader(&self, keyring: &Keyring) -> ReplicaId {
        (self.own_status.view % keyring.committee.get_size() as View) as ReplicaId
    }

    fn synchronize_view(&mut self, now: Micros, keyring: &Keyring) {
        let (view, leader) = (self.own_status.view, self.get_leader(keyring));
        let timeout = (VIEW_TIMEOUTS[0] + view * PROPOSAL_DELAY).min(VIEW_TIMEOUTS[1]);
        let is_leader_silent = leader != keyring.own_id
            && self
                .peer_statuses
                .get(&leader)
                .is_none_or(|&(_, heard_at)| now > heard_at + SILENCE_TIMEOUT);
        let has_failed = view == 0 || is_leader_silent || now > self.entered_at + timeout;
        let find_requested_view = |agreement: &Self, threshold| {
            let mut views =
                agreement.iterate_statuses().map(|status| status.requested_view).sorted();
            views.nth_back(keyring.committee.get_threshold(threshold) - 1).unwrap_or(0)
        };
        self.own_status.requested_view = find_requested_view(self, Threshold::Timeout)
            .max(self.own_status.requested_view)
            .max(view + View::from(has_failed));
        let next_view = find_requested_view(self, Threshold::Liveness);
        if next_view > view {
            (self.own_status.view, self.own_status.proposal, self.entered_at) =
                (next_view, None, now);
        }
    }

    /// Returns the block to prepare in the current view.
    fn select_boundary(
        &mut self,
        now: Micros,
        keyring: &Keyring,
        source: &mut dyn CandidateSource,
    ) -> io::Result<Option<Tip>> {
        let (view, leader) = (self.own_status.view, self.get_leader(keyring));
        let certified = self.get_certified_ballot().map(|ballot| ballot.boundary);
        if leader == keyring.own_id {
            if now >= self.entered_at + PROPOSAL_DELAY {
                self.own_status.proposal = match certified {
                    Some(boundary) => Some(Candidate { boundary, report_digests: Vec::new() }),
                    None => source.create_candidate()?,
                };
            }
            return Ok(self.own_status.proposal.as_ref().map(|candidate| candidate.boundary));
        }
        let leader_status =
            self.peer_statuses.get(&leader).filter(|(status, _)| status.view == view);
        let Some(candidate) = leader_status.and_then(|(status, _)| status.proposal.as_ref()) else {
            return Ok(None);
        };
        let ballot = Ballot { view, boundary: candidate.boundary };
        // A member that is far behind cannot verify the block, but a correct one has.
        let is_endorsed = self.iterate_prepares().filter(|prepare| prepare.value == ballot).count()
            >= keyring.committee.get_threshold(Threshold::UpgradeBoundary);
        let is_acceptable = certified == Some(ballot.boundary)
            || match self.own_status.commit {
                Some(commit) => commit.boundary == ballot.boundary,
                None => is_endorsed || source.verify_candidate(candidate)?,
            };
        Ok(is_acceptable.then_some(ballot.boundary))
    }
}

#[cfg(test)]
mod tests;

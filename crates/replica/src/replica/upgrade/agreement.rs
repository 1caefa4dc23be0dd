//! The exchange in which replicas agree on the last block of rules version 1.
//!
//! Each replica proposes what [`select_boundary`] yields, and accepts a boundary that a quorum
//! proposes or that f + 1 members have accepted. It accepts only once, and the boundary is part of
//! every later vote. So a disagreement can stall the upgrade, but cannot fork the ledger.

use std::collections::{BTreeMap, BTreeSet};

use wulan_types::{BlockHeader, Committee, ReplicaId, Signable, Tip};

use super::boundary::{LogClaim, select_boundary};
use crate::{UpgradeStatus, Version1Log};

pub(super) fn compute_tip(committee: &Committee, header: &BlockHeader) -> Tip {
    Tip { position: header.height, digest: header.compute_digest(&committee.cluster_id) }
}

#[derive(Default)]
pub(super) struct Agreement {
    claims: BTreeMap<ReplicaId, LogClaim>,
    proposals: BTreeMap<ReplicaId, Tip>,
    acceptances: BTreeMap<ReplicaId, Tip>,
}

/// Returns a value that at least `count` members have sent.
fn find_common_tip(tips: &BTreeMap<ReplicaId, Tip>, count: usize) -> Option<Tip> {
    let is_common = |tip: &Tip| tips.values().filter(|&other| other == tip).count() >= count;
    tips.values().copied().find(is_common)
}

impl Agreement {
    /// Replaces what `member` has sent before.
    pub fn record_status(
        &mut self,
        committee: &Committee,
        member: ReplicaId,
        status: &UpgradeStatus,
    ) {
        let previous_claim = self.claims.remove(&member);
        self.proposals.remove(&member);
        self.acceptances.remove(&member);
        let claim = match status {
            UpgradeStatus::Proposing { log, proposal } => {
                self.proposals.extend(proposal.map(|tip| (member, tip)));
                log.as_deref().and_then(|log| verify_log(committee, log, previous_claim))
            }
            &UpgradeStatus::Accepted { boundary, .. } => {
                self.proposals.insert(member, boundary);
                self.acceptances.insert(member, boundary);
                Some(LogClaim { uncertified: [boundary].into(), ..LogClaim::default() })
            }
        };
        self.claims.extend(claim.map(|claim| (member, claim)));
    }

    pub fn compute_proposal(
        &self,
        committee: &Committee,
        absent_members: &BTreeSet<ReplicaId>,
    ) -> Option<Tip> {
        select_boundary(committee, &self.claims, absent_members)
    }

    pub fn find_agreed_boundary(&self, committee: &Committee) -> Option<Tip> {
        find_common_tip(&self.proposals, committee.get_quorum())
            .or_else(|| find_common_tip(&self.acceptances, committee.get_weak_quorum()))
    }

    /// Tells the operator why no boundary is agreed yet.
    pub fn describe_obstacle(
        &self,
        committee: &Committee,
        absent_members: &BTreeSet<ReplicaId>,
    ) -> String {
        let missing_members: Vec<_> = (committee.get_ids())
            .filter(|id| !self.claims.contains_key(id) || absent_members.contains(id))
            .collect();
        let (fault_bound, quorum) = (committee.get_fault_bound(), committee.get_quorum());
        if missing_members.len() > fault_bound {
            format!(
                "members {missing_members:?} have reported no intact version 1 log, and at most {fault_bound} may be missing"
            )
        } else if self.compute_proposal(committee, absent_members).is_none() {
            format!(
                "the last version 1 block depends on the logs of members {missing_members:?}; start them, or set upgrade_absent_members = {missing_members:?} in the [replica] table of every member's config.toml"
            )
        } else {
            let heights: BTreeMap<_, _> =
                self.proposals.iter().map(|(member, tip)| (member, tip.position)).collect();
            format!(
                "{quorum} members must propose the same last version 1 block, and the heights by member are {heights:?}; check that all have the same upgrade_absent_members"
            )
        }
    }
}

/// A certificate that `previous_claim` holds already is not verified again.
fn verify_log(
    committee: &Committee,
    log: &Version1Log,
    previous_claim: Option<LogClaim>,
) -> Option<LogClaim> {
    let certified = match &log.certificate {
        Some(certificate) => {
            let tip = compute_tip(committee, &certificate.header);
            let is_verified = previous_claim.is_some_and(|claim| claim.certified == tip);
            (is_verified || certificate.verify_signatures(committee)).then_some(tip)?
        }
        None => Tip { position: 0, digest: committee.cluster_id },
    };
    let uncertified = log.uncertified.iter().map(|header| compute_tip(committee, header));
    Some(LogClaim { certified, uncertified: uncertified.collect() })
}

//! Applies the product's safe-value rule to the reports of one slot.
//!
//! A defect of the rule is a change of its input, so that the rule has no second implementation.

use wulan_consensus::{self as consensus, ViewReport, compute_plan};
use wulan_types::{Digest, Signature, Signed, View};

use crate::Defect;

#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Cut {
    First,
    Second,
}

impl Cut {
    pub const ALL: [Self; 2] = [Self::First, Self::Second];

    fn get_digest(self) -> Digest {
        Digest([self as u8; 32])
    }
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Ballot {
    pub view: u8,
    pub cut: Cut,
}

#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Report {
    pub vote: Option<Ballot>,
    pub lock: Option<Ballot>,
}

/// Returns the report on which the correct rule acts as the rule with `defect` does on `report`.
fn apply_defect(defect: Option<Defect>, report: Report, reports: &[Report]) -> Report {
    let Report { mut vote, mut lock } = report;
    let votes = reports.iter().filter_map(|report| report.vote);
    match defect {
        Some(Defect::IgnoredVotes) => vote = None,
        Some(Defect::IgnoredLocks) => lock = None,
        Some(Defect::VotesMatchedByView) => {
            vote = vote.filter(|vote| votes.filter(|other| other == vote).count() > 1);
        }
        Some(Defect::HighestVoteView) => {
            vote = vote.and_then(|vote| votes.filter(|other| other.cut == vote.cut).max());
        }
        Some(Defect::VotesWinTie) => vote = vote.map(|vote| Ballot { view: vote.view + 1, ..vote }),
        _ => {}
    }
    Report { vote, lock }
}

/// Returns the cut that `reports` force, or `None` if the slot is free.
pub fn find_forced_cut(
    reports: &[Report],
    fault_bound: usize,
    defect: Option<Defect>,
) -> Option<Cut> {
    let convert_ballot = |Ballot { view, cut }| consensus::Ballot {
        view: View::from(view),
        slot: 1,
        digest: cut.get_digest(),
    };
    let convert_report = |(signer, &report)| {
        let Report { vote, lock } = apply_defect(defect, report, reports);
        let value = ViewReport {
            configuration_digest: Digest::default(),
            view: View::MAX,
            checkpoint_slot: 0,
            votes: Vec::from_iter(vote.map(convert_ballot)),
            locks: Vec::from_iter(lock.map(convert_ballot)),
        };
        Signed { value, signer, signature: Signature::default() }
    };
    let plan =
        compute_plan(&Vec::from_iter((0..).zip(reports).map(convert_report)), 0, fault_bound);
    Cut::ALL.into_iter().find(|cut| plan.get_forced_digest(1) == Some(cut.get_digest()))
}

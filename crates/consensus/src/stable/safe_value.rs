//! The safe-value rule: which cut a new view must propose in each slot.
//!
//! A slow commit leaves a lock of its view or a later one in every quorum of reports. A fast commit
//! leaves the vote of every correct reporter, for its view or a later one. So the evidence of the
//! highest view wins. On a tie the lock wins, because it excludes a fast commit of another cut in
//! its view. Without a fast path reports have no votes, and this is PBFT's rule.

use std::collections::BTreeMap;

use wulan_types::{Cut, Digest, Signed, Slot};

use crate::{Ballot, ViewReport};

/// What a view may propose.
#[derive(Debug, Default, PartialEq, Eq)]
pub struct ViewPlan {
    /// Slots up to this one are certified, and get no proposal.
    pub base_slot: Slot,
    /// The digests of the slots after `base_slot`, without gaps. Higher slots take fresh cuts.
    pub forced_digests: Vec<Digest>,
    /// The claims that need a certificate, by slot.
    pub selected_locks: Vec<Ballot>,
}

impl ViewPlan {
    pub fn get_forced_digest(&self, slot: Slot) -> Option<Digest> {
        let index = slot.checked_sub(self.base_slot)?.checked_sub(1)?;
        self.forced_digests.get(usize::try_from(index).ok()?).copied()
    }

    pub fn get_first_free_slot(&self) -> Slot {
        self.base_slot + self.forced_digests.len() as Slot + 1
    }
}

#[derive(Default)]
struct SlotClaims {
    votes: Vec<Ballot>,
    highest_lock: Option<Ballot>,
}

/// Returns the digest with `threshold` votes, in the highest view that `threshold` of them reach.
/// The votes may be from different views.
fn find_fast_candidate(votes: &mut [Ballot], threshold: usize) -> Option<Ballot> {
    votes.sort_unstable_by_key(|vote| std::cmp::Reverse((vote.digest, vote.view)));
    votes
        .chunk_by(|left, right| left.digest == right.digest)
        .find_map(|matching_votes| matching_votes.get(threshold.checked_sub(1)?).copied())
}

/// Applies the rule to well-formed reports of at least a quorum of distinct members.
/// A free slot below a constrained one gets the empty cut.
pub fn compute_plan(
    reports: &[Signed<ViewReport>],
    base_slot: Slot,
    fault_bound: usize,
) -> ViewPlan {
    let mut claims = BTreeMap::<Slot, SlotClaims>::new();
    for report in reports {
        for vote in report.value.votes.iter().filter(|vote| vote.slot > base_slot) {
            claims.entry(vote.slot).or_default().votes.push(*vote);
        }
        for lock in report.value.locks.iter().filter(|lock| lock.slot > base_slot) {
            let highest_lock = &mut claims.entry(lock.slot).or_default().highest_lock;
            *highest_lock = Some(*lock).max(*highest_lock);
        }
    }
    // This is more than f and more than half of the reports, so at most one digest reaches it.
    let threshold = reports.len().saturating_sub(fault_bound);
    let empty_digest = Cut::default().compute_digest();
    let mut plan = ViewPlan { base_slot, ..ViewPlan::default() };
    for (slot, mut claims) in claims {
        let candidate = find_fast_candidate(&mut claims.votes, threshold);
        let lock =
            claims.highest_lock.filter(|lock| candidate.is_none_or(|vote| lock.view >= vote.view));
        let Some(ballot) = lock.or(candidate) else { continue };
        plan.selected_locks.extend(lock);
        plan.forced_digests.resize((slot - base_slot - 1) as usize, empty_digest);
        plan.forced_digests.push(ballot.digest);
    }
    plan
}

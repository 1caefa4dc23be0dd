//! The rule that selects the last block of rules version 1.
//!
//! A receipt needs f + 1 signatures, and a replica signed only blocks in its log. So the boundary
//! is the highest block that f + 1 logs hold. No log changes before the boundary is agreed, so
//! every replica computes the same one, and no timer enters the rule. A member that the operators
//! declare absent counts as a holder of every block, and as one of the f faults.

use std::collections::{BTreeMap, BTreeSet};

use wulan_types::{Committee, ReplicaId, Tip};

/// What one member's version 1 log holds.
#[derive(Debug, Clone, Default)]
pub(super) struct LogClaim {
    /// The latest block with a verified certificate.
    pub certified: Tip,
    /// The later blocks.
    pub uncertified: BTreeSet<Tip>,
}

/// Returns the boundary, or `None` if it depends on the members that have no claim.
pub(super) fn select_boundary(
    committee: &Committee,
    claims: &BTreeMap<ReplicaId, LogClaim>,
    absent_members: &BTreeSet<ReplicaId>,
) -> Option<Tip> {
    let claims: Vec<_> = (claims.iter())
        .filter_map(|(member, claim)| (!absent_members.contains(member)).then_some(claim))
        .collect();
    let (fault_bound, missing_count) =
        (committee.get_fault_bound(), committee.get_size() - claims.len());
    let mut holder_counts = BTreeMap::<Tip, usize>::new();
    for &tip in claims.iter().flat_map(|claim| &claim.uncertified) {
        *holder_counts.entry(tip).or_default() += 1;
    }
    let find_highest = |extra_holder_count: usize| {
        let logged_tips = (holder_counts.iter())
            .filter(|&(_, count)| count + extra_holder_count > fault_bound)
            .map(|(tip, _)| *tip);
        logged_tips.chain(claims.iter().map(|claim| claim.certified)).max()
    };
    let boundary = find_highest(absent_members.len())?;
    (missing_count <= fault_bound && find_highest(missing_count) == Some(boundary))
        .then_some(boundary)
}

#[cfg(test)]
mod tests {
    use wulan_types::{Digest, testing::TestCluster};

    use super::*;

    fn create_tip(position: u64) -> Tip {
        Tip { position, digest: Digest([position as u8; 32]) }
    }

    /// Each log has certified block 5, and ends at its element of `heights`.
    fn create_claims(heights: &[Option<u64>]) -> BTreeMap<ReplicaId, LogClaim> {
        let create_claim = |height| LogClaim {
            certified: create_tip(5),
            uncertified: (6..=height).map(create_tip).collect(),
        };
        (0..).zip(heights).filter_map(|(id, height)| Some((id, create_claim((*height)?)))).collect()
    }

    fn select_height(claims: &BTreeMap<ReplicaId, LogClaim>, absent: &[ReplicaId]) -> Option<u64> {
        let committee = &TestCluster::new(7).committee;
        let boundary = select_boundary(committee, claims, &absent.iter().copied().collect());
        boundary.map(|tip| tip.position)
    }

    /// Covers all logs of seven members that end at heights 5 to 7, with up to three silent.
    #[test]
    fn boundary_keeps_every_block_that_can_have_a_receipt() {
        let committee = &TestCluster::new(7).committee;
        for code in 0..3u64.pow(7) {
            let heights: Vec<_> = (0..7).map(|id| 5 + code / 3u64.pow(id) % 3).collect();
            let mut sorted = heights.clone();
            sorted.sort_unstable();
            let receipt_height = sorted[7 - committee.get_weak_quorum()];
            for silent_count in 0..=3 {
                let mut claims =
                    create_claims(&heights.iter().copied().map(Some).collect::<Vec<_>>());
                let silent: BTreeSet<_> = (0..silent_count).collect();
                claims.retain(|id, _| !silent.contains(id));
                let [waiting, waived] = [&BTreeSet::new(), &silent].map(|absent| {
                    select_boundary(committee, &claims, absent).map(|tip| tip.position)
                });
                assert!(waiting.is_none_or(|height| height == receipt_height), "{heights:?}");
                assert_eq!(waived.is_some(), silent_count <= 2, "{heights:?}");
                assert!(waived.is_none_or(|height| height >= receipt_height), "{heights:?}");
            }
        }
    }

    #[test]
    fn silent_members_matter_only_if_they_can_change_the_boundary() {
        let mut heights = [6, 6, 6, 6, 6, 6, 6].map(Some);
        (heights[5], heights[6]) = (None, None);
        assert_eq!(select_height(&create_claims(&heights), &[]), Some(6));
        heights[0] = Some(7);
        assert_eq!(select_height(&create_claims(&heights), &[]), None);
        assert_eq!(select_height(&create_claims(&heights), &[5]), None);
        assert_eq!(select_height(&create_claims(&heights), &[5, 6]), Some(7));
    }

    #[test]
    fn faulty_members_cannot_add_a_block() {
        let mut claims = create_claims(&[6, 6, 6, 6, 6, 9, 9].map(Some));
        assert_eq!(select_height(&claims, &[]), Some(6));
        claims.remove(&6);
        assert_eq!(select_height(&claims, &[6]), Some(6));
    }
}

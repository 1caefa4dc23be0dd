//! The time that the members' clocks attest to, as one replica hears them.

use std::ops::RangeInclusive;

use wulan_consensus::MAX_TIMESTAMP_LEAD;
use wulan_types::{MILLISECOND, Rules, Threshold};

/// Two permitted clocks differ by up to 2 s, and a measured offset includes the link's delay.
const MAX_CLOCK_SPREAD: u64 = 2_250 * MILLISECOND;
/// By this much, that delay can put two replicas' midpoints further apart than the lead.
const MIDPOINT_MARGIN: u64 = MAX_CLOCK_SPREAD / 2 - MAX_TIMESTAMP_LEAD;

/// Offsets of the members' clocks from the own monotonic one.
#[derive(Debug, Clone, PartialEq, Eq)]
pub(crate) struct ClockRange {
    /// A cut's timestamp is current between these.
    pub offsets: RangeInclusive<i64>,
    /// That of an own cut's timestamp.
    pub proposed_offset: i64,
}

/// Returns `None` if most members are silent. `offsets` has one for each member, and `None` for a silent one.
///
/// The range has the median, which only a majority of fast clocks can raise. A faulty member can choose
/// that median for each receiver, among correct clocks. But the range from the (f + 1)-th slowest to the
/// (f + 1)-th fastest always has the median of the correct ones, and is at most 2 s long. So its midpoint
/// at a proposer is within 1 s of that at every voter, whose range therefore ends near its midpoint.
pub(crate) fn select_clock_range(
    mut offsets: Vec<Option<i64>>,
    rules: Rules,
) -> Option<ClockRange> {
    offsets.sort_unstable();
    let median = offsets[(offsets.len() - 1) / 2]?;
    let index = Threshold::ClockBound.get_size(offsets.len()) - 1;
    let is_permitted =
        |bound: &i64| rules.tolerates_clock_spread && bound.abs_diff(median) <= MAX_CLOCK_SPREAD;
    let heard_offsets = offsets.iter().flatten().copied();
    let [slowest, fastest] = [heard_offsets.clone().nth(index), heard_offsets.rev().nth(index)]
        .map(|bound| bound.filter(is_permitted).unwrap_or(median));
    let (slowest, fastest) = (slowest.min(median), fastest.max(median));
    // Execution subtracts this lead, so a correct proposer never moves ledger time past the median.
    let max_offset = median.saturating_add_unsigned(MAX_TIMESTAMP_LEAD);
    let midpoint = slowest.midpoint(fastest);
    // A lying proposer can bring ledger time up to this end, and more than f clocks may be wrong.
    let end = midpoint.saturating_add_unsigned(MIDPOINT_MARGIN).clamp(median, fastest);
    Some(ClockRange { offsets: slowest..=end, proposed_offset: midpoint.min(max_offset) })
}

#[cfg(test)]
mod tests {
    use itertools::Itertools;

    use super::*;

    const SECOND: i64 = wulan_types::SECOND as i64;
    const HOUR: i64 = 3_600 * SECOND;

    /// Returns how far a proposer's timestamp can be outside a voter's range, with permitted clocks.
    fn find_max_distance(fault_count: usize, version: u16) -> i64 {
        let lies = [None, Some(-HOUR), Some(-SECOND), Some(0), Some(SECOND), Some(HOUR)];
        let clocks = [-SECOND, -SECOND / 2, 0, SECOND].map(Some).into_iter();
        let find_distance = |correct: Vec<_>| {
            let claims = lies.into_iter().combinations_with_replacement(fault_count);
            let ranges = claims.map(|claims| {
                select_clock_range([&correct[..], &claims].concat(), Rules::from_version(version))
                    .unwrap()
            });
            let distances = ranges.clone().cartesian_product(ranges).map(|(proposer, voter)| {
                let (timestamp, voter) = (proposer.proposed_offset, voter.offsets);
                (voter.start() - timestamp).max(timestamp - voter.end())
            });
            distances.max().unwrap()
        };
        clocks.combinations_with_replacement(2 * fault_count + 1).map(find_distance).max().unwrap()
    }

    #[test]
    fn every_voter_accepts_a_correct_proposer_whatever_faulty_members_claim() {
        for fault_count in 1..=3 {
            let distances = [5, 6].map(|version| find_max_distance(fault_count, version));
            assert_eq!(distances, [2 * SECOND, SECOND]);
        }
    }

    #[test]
    fn a_minority_of_wrong_clocks_does_not_extend_the_range() {
        for error in [-HOUR, -3 * SECOND, 3 * SECOND, HOUR] {
            let offsets = [vec![Some(0); 16], vec![Some(error); 15]].concat();
            assert_eq!(select_clock_range(offsets, Rules::from_version(6)).unwrap().offsets, 0..=0);
        }
    }

    #[test]
    fn a_minority_of_fast_clocks_moves_no_correct_proposer_beyond_the_lead() {
        let offsets = [vec![Some(0); 16], vec![Some(2_240_000); 15]].concat();
        let range = select_clock_range(offsets, Rules::from_version(6)).unwrap();
        assert_eq!(range.proposed_offset, SECOND);
    }

    /// Returns how far a lying proposer can move ledger time ahead of 16 correct clocks, with 15 wrong ones.
    fn find_max_error() -> i64 {
        let find_error = |error_ms: i64| {
            let offsets = [vec![Some(0); 16], vec![Some(error_ms * 1_000); 15]].concat();
            *select_clock_range(offsets, Rules::from_version(6)).unwrap().offsets.end()
        };
        (-3_000..3_000).map(find_error).max().unwrap()
    }

    #[test]
    fn a_lying_proposer_moves_ledger_time_only_halfway_to_a_minority_of_fast_clocks() {
        assert_eq!(find_max_error(), 1_250_000);
    }

    /// Known issue: `journal/bugs/b887-permitted-clocks-fail-leaders.md`.
    #[test]
    #[should_panic(expected = "ledger time is ahead")]
    fn a_lying_proposer_cannot_move_ledger_time_towards_a_minority_of_fast_clocks() {
        assert_eq!(find_max_error(), 0, "ledger time is ahead");
    }
}

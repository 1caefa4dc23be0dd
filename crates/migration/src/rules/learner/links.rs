//! Agrees on the delay of each link from the claims of its two ends.
//!
//! Two correct members nearly always agree about their link. A member with well over f disputes is
//! therefore faulty, and its claims are dropped. A link that is still disputed keeps both claims,
//! as a lower and an upper bound. Two faulty ends can agree on a false delay; the triangle
//! inequality over f + 1 third members limits that, and so does the longest correct link.

use wulan_types::{get_fault_bound, get_quorum};

use crate::rules::learner::reports::{MAX_DELAY_US, ReportTable};
use crate::rules::learner::statistics::select_rank;

/// Symmetric one-way delays in microseconds.
#[derive(Debug, Clone, PartialEq, Eq)]
pub(crate) struct DelayMatrix {
    replica_count: usize,
    delays: Vec<u32>,
}

impl DelayMatrix {
    fn new(replica_count: usize) -> Self {
        Self { replica_count, delays: vec![0; replica_count * replica_count] }
    }

    fn set_delay(&mut self, first: usize, second: usize, delay: u32) {
        self.delays[first * self.replica_count + second] = delay;
        self.delays[second * self.replica_count + first] = delay;
    }

    pub fn get_size(&self) -> usize {
        self.replica_count
    }

    pub fn get_row(&self, member: usize) -> &[u32] {
        &self.delays[member * self.replica_count..][..self.replica_count]
    }

    /// Returns the round trip within which a quorum answers `member`.
    pub fn compute_quorum_round_trip(&self, member: usize) -> u32 {
        2 * select_rank(&mut self.get_row(member).to_vec(), get_quorum(self.replica_count))
    }
}

/// What the reports establish about the links.
pub(crate) struct Links {
    pub lower: DelayMatrix,
    pub upper: DelayMatrix,
    /// Members whose claims were dropped.
    pub is_contradicted: Vec<bool>,
}

fn iterate_pairs(replica_count: usize) -> impl Iterator<Item = (usize, usize)> {
    (0..replica_count).flat_map(|first| (0..first).map(move |second| (first, second)))
}

/// Allows for jitter, and for the time between the two measurements.
fn are_claims_close(first_us: u32, second_us: u32) -> bool {
    first_us.abs_diff(second_us) <= first_us.min(second_us) / 8 + 2_000
}

impl Links {
    pub fn from_reports(table: &ReportTable) -> Self {
        let replica_count = table.reports.len();
        let mut claims: Vec<&[u32]> = (0..replica_count)
            .map(|member| table.get_report(member).map_or(&[][..], |report| &report.round_trip_us))
            .collect();
        let is_contradicted = find_contradicted_members(&claims);
        for (row, _) in claims.iter_mut().zip(&is_contradicted).filter(|(_, flag)| **flag) {
            *row = &[];
        }
        let mut lower = DelayMatrix::new(replica_count);
        let mut upper = lower.clone();
        for (first, second) in iterate_pairs(replica_count) {
            let (low, high) = match (claims[first].get(second), claims[second].get(first)) {
                (Some(&one), Some(&other)) if are_claims_close(one, other) => {
                    (one.midpoint(other), one.midpoint(other))
                }
                (Some(&one), Some(&other)) => (one.min(other), one.max(other)),
                (Some(&claim), None) | (None, Some(&claim)) => (claim, claim),
                (None, None) => (0, MAX_DELAY_US),
            };
            lower.set_delay(first, second, low / 2);
            upper.set_delay(first, second, high / 2);
        }
        let mut links = Self { lower, upper, is_contradicted };
        links.apply_triangle_bounds();
        links.apply_diameter_bound();
        links
    }

    /// Limits the lower bounds to the longest link that f + 1 members have, so at least one correct
    /// member. A link between two faulty members then cannot look longer than all others.
    fn apply_diameter_bound(&mut self) {
        let replica_count = self.lower.get_size();
        let correct_count = replica_count - get_fault_bound(replica_count);
        let is_connected = |delay: &u32| *delay < MAX_DELAY_US / 4;
        let find_longest = |member| {
            self.lower.get_row(member).iter().copied().filter(is_connected).max().unwrap_or(0)
        };
        let mut longest_delays = Vec::from_iter((0..replica_count).map(find_longest));
        let diameter = select_rank(&mut longest_delays, correct_count);
        for (first, second) in iterate_pairs(replica_count) {
            let delay = self.lower.get_row(first)[second];
            if delay > diameter && is_connected(&delay) {
                self.lower.set_delay(first, second, diameter);
            }
        }
    }

    /// Clamps each link to bounds that f + 1 third members support, so at least one correct one.
    fn apply_triangle_bounds(&mut self) {
        let replica_count = self.upper.get_size();
        let witness_count = get_fault_bound(replica_count) + 1;
        let (lower, upper) = (self.lower.clone(), self.upper.clone());
        let (mut floors, mut ceilings) = (vec![0; replica_count], vec![0; replica_count]);
        for (first, second) in iterate_pairs(replica_count) {
            let (first_low, first_high) = (lower.get_row(first), upper.get_row(first));
            let (second_low, second_high) = (lower.get_row(second), upper.get_row(second));
            for third in 0..replica_count {
                floors[third] = (first_low[third].saturating_sub(second_high[third]))
                    .max(second_low[third].saturating_sub(first_high[third]));
                ceilings[third] = first_high[third] + second_high[third];
            }
            let (mut low, mut high) = (first_low[second], first_high[second]);
            // Counting first avoids the selection for nearly every link.
            if floors.iter().filter(|&&floor| floor > low).count() >= witness_count {
                low = select_rank(&mut floors, replica_count + 1 - witness_count);
                high = high.max(low);
            }
            if ceilings.iter().filter(|&&ceiling| ceiling < high).count() >= witness_count {
                high = select_rank(&mut ceilings, witness_count);
                low = low.min(high);
            }
            self.lower.set_delay(first, second, low);
            self.upper.set_delay(first, second, high);
        }
    }
}

/// The limit exceeds f, because a correct member that all faulty ones dispute may also have a few
/// noisy links to correct ones.
fn find_contradicted_members(claims: &[&[u32]]) -> Vec<bool> {
    let mut dispute_counts = vec![0; claims.len()];
    for (first, second) in iterate_pairs(claims.len()) {
        if let (Some(&one), Some(&other)) = (claims[first].get(second), claims[second].get(first))
            && !are_claims_close(one, other)
        {
            dispute_counts[first] += 1;
            dispute_counts[second] += 1;
        }
    }
    let fault_bound = get_fault_bound(claims.len());
    // At most f members are dropped. If more exceed the limit, the links are changing or noisy.
    let correct_count = select_rank(&mut dispute_counts.clone(), claims.len() - fault_bound);
    let limit = get_dispute_limit(claims.len()).max(correct_count);
    dispute_counts.iter().map(|&count| count > limit).collect()
}

/// Returns how many of its links a member can dispute before its claims are dropped.
pub fn get_dispute_limit(replica_count: usize) -> usize {
    get_fault_bound(replica_count) * 3 / 2
}

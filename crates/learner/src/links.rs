//! Agrees on the delay of each link from the claims of its two ends.
//!
//! Two correct members agree about their link, so every dispute has a faulty end. A member with
//! more than f disputes is therefore faulty, and its claims are dropped. A link that is still
//! disputed keeps both claims, as a lower and an upper bound. Two faulty ends can agree on a
//! false delay; the triangle inequality over f + 1 third members limits that.

use wulan_types::{get_fault_bound, get_quorum};

use crate::reports::{MAX_DELAY_US, ReportTable};
use crate::statistics::select_rank;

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
        let mut is_contradicted = find_contradicted_members(&claims);
        let contradicted_count = is_contradicted.iter().filter(|&&flag| flag).count();
        // More than f means that the links are changing or noisy, so a dispute proves nothing.
        if contradicted_count > get_fault_bound(replica_count) {
            is_contradicted.fill(false);
        }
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
        links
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

/// Each member that is found leaves one faulty member fewer to explain the others' disputes.
fn find_contradicted_members(claims: &[&[u32]]) -> Vec<bool> {
    let replica_count = claims.len();
    let mut opponents = vec![Vec::new(); replica_count];
    for (first, second) in iterate_pairs(replica_count) {
        if let (Some(&one), Some(&other)) = (claims[first].get(second), claims[second].get(first))
            && !are_claims_close(one, other)
        {
            opponents[first].push(second);
            opponents[second].push(first);
        }
    }
    let mut is_contradicted = vec![false; replica_count];
    let mut unknown_fault_count = get_fault_bound(replica_count);
    loop {
        let count_disputes = |member: usize| {
            opponents[member].iter().filter(|&&opponent| !is_contradicted[opponent]).count()
        };
        let Some(member) = (0..replica_count).find(|&member| {
            !is_contradicted[member] && count_disputes(member) > unknown_fault_count
        }) else {
            return is_contradicted;
        };
        is_contradicted[member] = true;
        unknown_fault_count = unknown_fault_count.saturating_sub(1);
    }
}

//! A log-linear histogram whose resolution can be reduced after recording.

use serde::{Deserialize, Serialize};

/// Each power of two has 2^7 buckets, so a bucket is at most 0.8% wide.
const PRECISION_BITS: u32 = 7;
const MAX_DROPPED_BITS: u32 = 3;

/// Counts of values by bucket.
#[derive(Debug, Clone, Default, PartialEq, Serialize, Deserialize)]
pub struct Histogram {
    /// Each bucket covers 2^dropped_bits buckets of the full resolution.
    dropped_bits: u32,
    counts: Vec<u32>,
}

fn get_bucket(value: u64) -> usize {
    let shift = (value | 1).ilog2().saturating_sub(PRECISION_BITS);
    ((u64::from(shift) << PRECISION_BITS) + (value >> shift)) as usize
}

fn get_upper_bound(bucket: usize) -> u64 {
    let shift = (bucket >> PRECISION_BITS).saturating_sub(1);
    let mantissa = (bucket - (shift << PRECISION_BITS)) as u64;
    (mantissa + 1).unbounded_shl(shift as u32).wrapping_sub(1)
}

impl Histogram {
    /// Counts one value.
    pub fn record_value(&mut self, value: u64) {
        self.add_count(get_bucket(value), 1);
    }

    fn add_count(&mut self, full_resolution_bucket: usize, count: u32) {
        let index = full_resolution_bucket >> self.dropped_bits;
        if self.counts.len() <= index {
            self.counts.resize(index + 1, 0);
        }
        self.counts[index] += count;
    }

    /// Returns the number of values.
    pub fn get_count(&self) -> u64 {
        self.counts.iter().copied().map(u64::from).sum()
    }

    /// Returns an upper bound of the `rank`-th smallest value. Rank zero has the value zero.
    pub fn find_value(&self, rank: u64) -> Option<u64> {
        if rank == 0 {
            return Some(0);
        }
        let mut seen_count = 0;
        let index = self.counts.iter().position(|&count| {
            seen_count += u64::from(count);
            seen_count >= rank
        })?;
        Some(get_upper_bound(((index + 1) << self.dropped_bits) - 1))
    }

    /// Adds the values of `other`, at the lower of the two resolutions.
    pub fn merge_histogram(&mut self, other: &Self) {
        if other.dropped_bits > self.dropped_bits {
            let finer = std::mem::replace(self, other.clone());
            return self.merge_histogram(&finer);
        }
        for (index, &count) in other.counts.iter().enumerate().filter(|(_, count)| **count > 0) {
            self.add_count(index << other.dropped_bits, count);
        }
    }

    /// Merges neighbouring buckets, until they are about 6% wide.
    pub fn halve_resolution(&mut self) {
        let dropped_bits = (self.dropped_bits + 1).min(MAX_DROPPED_BITS);
        self.merge_histogram(&Self { dropped_bits, counts: Vec::new() });
    }
}

//! Order statistics and a specified random number generator.

use wulan_types::{Digest, Epoch, hash_value};

/// Returns the `rank`-th smallest value, counted from 1 and clamped to the length, or the default.
pub(crate) fn select_rank<T: Ord + Copy + Default>(values: &mut [T], rank: usize) -> T {
    if values.is_empty() {
        return T::default();
    }
    *values.select_nth_unstable(rank.clamp(1, values.len()) - 1).1
}

/// Returns the smallest value that at least `percent` of the values do not exceed.
pub(crate) fn select_percentile<T: Ord + Copy + Default>(values: &mut [T], percent: usize) -> T {
    select_rank(values, (values.len() * percent).div_ceil(100))
}

/// Returns the lower median, or the default.
pub(crate) fn compute_median<T: Ord + Copy + Default>(values: impl IntoIterator<Item = T>) -> T {
    select_percentile(&mut values.into_iter().collect::<Vec<_>>(), 50)
}

/// Separates the uses of randomness in one epoch.
pub(crate) enum Stream {
    Leaders,
    Ties,
    Bootstrap,
}

/// SplitMix64. Decisions depend on its exact output, which no library's sampling guarantees.
pub(crate) struct Random(u64);

impl Random {
    pub fn new(cluster_id: &Digest, stream: Stream, epoch: Epoch) -> Self {
        let digest = hash_value("learner-seed", &(cluster_id, stream as u8, epoch));
        Self(u64::from_le_bytes(std::array::from_fn(|index| digest.0[index])))
    }

    /// Returns a number in `0..bound`.
    pub fn sample_index(&mut self, bound: usize) -> usize {
        self.0 = self.0.wrapping_add(0x9e37_79b9_7f4a_7c15);
        let mut bits = (self.0 ^ (self.0 >> 30)).wrapping_mul(0xbf58_476d_1ce4_e5b9);
        bits = (bits ^ (bits >> 27)).wrapping_mul(0x94d0_49bb_1331_11eb);
        ((u128::from(bits ^ (bits >> 31)) * bound as u128) >> 64) as usize
    }
}

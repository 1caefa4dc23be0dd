//! Histograms are as precise as documented, also after merging.

use proptest::prelude::*;
use wulan_lab::statistics::Histogram;

proptest! {
    #[test]
    fn merged_ranks_bound_the_exact_values(
        mut values in prop::collection::vec(prop_oneof![0..300u64, 0..100_000_000u64], 1..200),
        halving_count in 0..6u32,
    ) {
        let mut parts = [Histogram::default(), Histogram::default()];
        values.iter().enumerate().for_each(|(index, &value)| parts[index % 2].record_value(value));
        let [mut merged, mut other] = parts;
        (0..halving_count).for_each(|_| other.halve_resolution());
        merged.merge_histogram(&other);
        values.sort_unstable();
        let factor = 1 << halving_count.min(3);
        for (rank, &value) in (1..).zip(&values) {
            let bound = merged.find_value(rank).unwrap();
            prop_assert!((value..value + factor + value * factor / 128).contains(&bound));
        }
        prop_assert_eq!(merged.find_value(values.len() as u64 + 1), None);
    }
}

//! Divides the entries that a block may generate among the banks, max-min fairly.

use std::collections::BTreeMap;

use wulan_types::{BankId, MAX_ANSWERS, Operation};

/// Bounds the entries that a block's timeouts and requests generate, since peers get each one whole.
/// Further requests that could generate any are refused as `Busy`.
pub const MAX_GENERATED_ENTRIES: usize = 24_576;
/// A report is as large as this many resolutions.
pub(crate) const REPORT_WEIGHT: usize = 3;

/// Returns the most that `operation` counts towards [`MAX_GENERATED_ENTRIES`].
pub(crate) fn count_generated_entries(operation: &Operation) -> usize {
    match operation {
        Operation::AnswerReservations(answers) => answers.len().min(MAX_ANSWERS),
        Operation::ReadLiquidity { .. } => REPORT_WEIGHT,
        _ => 0,
    }
}

pub(crate) struct GenerationBudget {
    reserved_counts: BTreeMap<BankId, usize>,
    /// What any bank may use beyond its reservation.
    shared_count: usize,
}

impl GenerationBudget {
    /// Reserves of `entry_count` what each bank's requests in `demands` may generate. If that is too
    /// much, the largest banks share equally what the others leave.
    pub fn new(entry_count: usize, demands: impl Iterator<Item = (BankId, usize)>) -> Self {
        let mut reserved_counts = BTreeMap::<_, usize>::new();
        demands.for_each(|(bank, count)| *reserved_counts.entry(bank).or_default() += count);
        let mut counts = Vec::from_iter(reserved_counts.values_mut());
        counts.sort();
        let mut shared_count = entry_count;
        for (bank_count, count) in (1..=counts.len()).rev().zip(counts) {
            *count = (shared_count / bank_count).min(*count);
            shared_count -= *count;
        }
        Self { reserved_counts, shared_count }
    }

    pub fn permits_entries(&self, bank: BankId, entry_count: usize) -> bool {
        entry_count <= self.shared_count
            || entry_count <= self.shared_count + self.reserved_counts.get(&bank).unwrap_or(&0)
    }

    /// `entry_count` must be permitted.
    pub fn charge_entries(&mut self, bank: BankId, entry_count: usize) {
        let reserved_count = self.reserved_counts.entry(bank).or_default();
        self.shared_count -= entry_count.saturating_sub(*reserved_count);
        *reserved_count = reserved_count.saturating_sub(entry_count);
    }
}

//! Fills the reference tables for a measurement, in seconds instead of days.

use wulan_types::{EntryPosition, Micros, hash_value};

use super::log::Record;
use crate::Ledger;

impl Ledger {
    /// Adds to a new ledger `total_count` references that match no payment, spread evenly over the banks and on top
    /// of their capacity. They never expire, so neither does any later reference.
    pub fn add_synthetic_references(&mut self, total_count: u32) {
        let bank_count = self.state.references.len() as u32;
        for (bank, table) in (0u32..).zip(&mut self.state.references) {
            let count = total_count / bank_count + u32::from(bank < total_count % bank_count);
            table.limits.capacity = table.limits.capacity.saturating_add(count);
            for number in 0..count {
                let digest = hash_value("synthetic", &(bank, number)).0;
                table.log.push_record(Record {
                    key: std::array::from_fn(|index| digest[index]),
                    content: std::array::from_fn(|index| digest[digest.len() - 1 - index]),
                    position: EntryPosition::default(),
                    expires_at: Micros::MAX,
                });
            }
            table.rebuild_index();
        }
    }
}

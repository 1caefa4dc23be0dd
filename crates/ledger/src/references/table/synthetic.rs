//! Records that fill the standard tables for a measurement, in seconds instead of days. They match no
//! payment and never expire, so neither does any later record of their table.

use wulan_types::{Micros, hash_value};

use super::page::TableId;
use crate::references::record::ReferenceRecord;
use crate::references::record_page::REFERENCE_PAGE_LENGTH;

pub(super) fn create_record(id: TableId, number: usize) -> ReferenceRecord {
    let digest = hash_value("synthetic", &(id.bank, number as u32)).0;
    ReferenceRecord {
        key: std::array::from_fn(|index| digest[index]),
        content: std::array::from_fn(|index| digest[digest.len() - 1 - index]),
        last_time: Micros::MAX,
        ..ReferenceRecord::default()
    }
}

/// The full pages of a table, until the first snapshot creates and stores them.
#[derive(Clone, Copy, Default)]
pub(super) struct SyntheticPages {
    pub count: usize,
    /// Whether they belong in the page store.
    pub is_listed: bool,
}

impl SyntheticPages {
    /// Returns the records of each page, or none unless `is_listed` matches.
    pub fn iterate_pages(
        self,
        id: TableId,
        is_listed: bool,
    ) -> impl Iterator<Item = impl ExactSizeIterator<Item = ReferenceRecord>> {
        (0..if is_listed == self.is_listed { self.count } else { 0 }).map(move |index| {
            let start = index * REFERENCE_PAGE_LENGTH;
            (start..start + REFERENCE_PAGE_LENGTH).map(move |number| create_record(id, number))
        })
    }
}

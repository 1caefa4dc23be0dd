//! Records that fill the standard tables for a measurement, in seconds instead of days. They match no
//! payment and never expire, so neither does any later record of their table.

use wulan_types::{Micros, hash_value};

use super::page::{Page, REFERENCE_PAGE_LENGTH, TableId};
use crate::references::record::ReferenceRecord;

pub(super) fn create_record(id: TableId, number: usize) -> ReferenceRecord {
    let digest = hash_value("synthetic", &(id.bank, number as u32)).0;
    ReferenceRecord {
        key: std::array::from_fn(|index| digest[index]),
        content: std::array::from_fn(|index| digest[digest.len() - 1 - index]),
        last_time: Micros::MAX,
        ..ReferenceRecord::default()
    }
}

pub(super) fn create_page(id: TableId, page_index: usize) -> Page {
    let start = page_index * REFERENCE_PAGE_LENGTH;
    let numbers = start..start + REFERENCE_PAGE_LENGTH;
    Page::encode_records(id, numbers.map(|number| create_record(id, number)))
}

//! References that fill the tables for a measurement, in seconds instead of days. They match no
//! payment and never expire, so neither does any later reference.

use wulan_types::{BankId, EntryPosition, Micros, hash_value};

use super::log::{Page, REFERENCE_PAGE_LENGTH, Record};

pub(super) fn create_record(bank: BankId, number: usize) -> Record {
    let digest = hash_value("synthetic", &(bank, number as u32)).0;
    Record {
        key: std::array::from_fn(|index| digest[index]),
        content: std::array::from_fn(|index| digest[digest.len() - 1 - index]),
        position: EntryPosition::default(),
        expires_at: Micros::MAX,
    }
}

pub(super) fn create_page(bank: BankId, page_index: usize) -> Page {
    let start = page_index * REFERENCE_PAGE_LENGTH;
    let numbers = start..start + REFERENCE_PAGE_LENGTH;
    Page::encode_records(bank, numbers.map(|number| create_record(bank, number)))
}

//! A member's claim of the snapshot chunks that it has stored.

use borsh::{BorshDeserialize, BorshSerialize};
use wulan_types::Height;

/// In a download, the pages of references that a snapshot lists have the indexes from this one on.
pub(super) const FIRST_PAGE_INDEX: u32 = 1 << 31;

/// The chunks that a replica has of a snapshot that it is fetching. Once it has all, the claim is of pages.
#[derive(Debug, Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct StoredChunks {
    pub(crate) height: Height,
    /// All chunks from this one on are stored.
    pub(crate) first_index: u32,
    /// Bit `i` stands for chunk `first_index - 1 - i`.
    pub(crate) preceding_bits: [u8; 16],
}

impl StoredChunks {
    pub(crate) fn contains_chunk(&self, index: u32) -> bool {
        let is_page = index >= FIRST_PAGE_INDEX;
        if is_page != (self.first_index >= FIRST_PAGE_INDEX) {
            return !is_page;
        }
        self.first_index.checked_sub(index + 1).is_none_or(|bit| {
            self.preceding_bits.get(bit as usize / 8).is_some_and(|byte| byte >> (bit % 8) & 1 == 1)
        })
    }
}

//! The digests of a table's pages in the page store. A snapshot has this list instead of the pages.
//!
//! Each group of consecutive pages is a chunk. Only the first and the last change between snapshots.

use std::collections::VecDeque;
use std::ops::Range;
use std::sync::{Arc, OnceLock};

use borsh::{BorshDeserialize, BorshSerialize};
use wulan_types::{DecodeError, Digest, Micros, decode, encode, hash_chunk};

use super::log::find_partition_point;
use super::page::TableId;
use crate::SnapshotChunk;

/// The first byte of a group. No item starts with it.
pub(crate) const PAGE_LIST_TAG: u8 = u8::MAX - 3;
/// Follows the table, so that no other chunk of a snapshot passes for a group.
const MAGIC: [u8; 8] = *b"pagelist";
/// Each group but the last ends at a multiple of this.
const GROUP_LENGTH: u64 = 4_096;

#[derive(Clone, Copy, BorshSerialize, BorshDeserialize)]
pub(super) struct PageEntry {
    pub digest: Digest,
    /// That of its last record.
    pub last_time: Micros,
}

#[derive(Clone, Default, BorshSerialize, BorshDeserialize)]
pub(super) struct PageGroup {
    first_page: u64,
    entries: Vec<PageEntry>,
    #[borsh(skip)]
    digest: OnceLock<Digest>,
}

impl PageGroup {
    pub fn decode_chunk(bytes: &[u8]) -> Result<(TableId, Self), DecodeError> {
        let (_tag, id, magic, group): (u8, TableId, [u8; 8], Self) = decode(bytes)?;
        let (first_page, length) = (group.first_page, group.entries.len() as u64);
        // No table reaches the limit, and the numbers of its extents cannot overflow.
        if magic != MAGIC
            || first_page >= 1 << 48
            || first_page % GROUP_LENGTH + length > GROUP_LENGTH
        {
            return Err(DecodeError(format!(
                "the list of {length} pages from {first_page} on is invalid"
            )));
        }
        Ok((id, group))
    }

    fn get_end(&self) -> u64 {
        self.first_page + self.entries.len() as u64
    }

    fn encode_chunk(&self, id: TableId) -> Vec<u8> {
        encode(&(PAGE_LIST_TAG, id, MAGIC, self))
    }

    pub fn iterate_digests(&self) -> impl Iterator<Item = (u64, Digest)> {
        (self.first_page..).zip(self.entries.iter().map(|entry| entry.digest))
    }
}

/// A clone shares the groups. Once all pages have expired, an empty group keeps the next number.
#[derive(Clone, Default)]
pub(super) struct PageList(VecDeque<Arc<PageGroup>>);

fn change_group(group: &mut Arc<PageGroup>) -> &mut PageGroup {
    let group = Arc::make_mut(group);
    group.digest.take();
    group
}

impl PageList {
    pub fn get_numbers(&self) -> Range<u64> {
        let ends = self.0.front().zip(self.0.back());
        ends.map_or(0..0, |(first, last)| first.first_page..last.get_end())
    }

    /// `number` is in [`Self::get_numbers`].
    pub fn get_entry(&self, number: u64) -> PageEntry {
        let group = &self.0[(number / GROUP_LENGTH - self.0[0].first_page / GROUP_LENGTH) as usize];
        group.entries[(number - group.first_page) as usize]
    }

    /// Returns the pages that have a record from `horizon` on.
    pub fn find_held_pages(&self, horizon: Micros) -> Range<u64> {
        let Range { start, end } = self.get_numbers();
        let is_expired = |index| self.get_entry(start + index as u64).last_time < horizon;
        start + find_partition_point((end - start) as usize, is_expired) as u64..end
    }

    pub fn push_page(&mut self, entry: PageEntry) {
        let numbers = self.get_numbers();
        if self.0.is_empty() || (numbers.end.is_multiple_of(GROUP_LENGTH) && !numbers.is_empty()) {
            self.0.push_back(PageGroup { first_page: numbers.end, ..PageGroup::default() }.into());
        }
        let last_index = self.0.len() - 1;
        change_group(&mut self.0[last_index]).entries.push(entry);
    }

    pub fn remove_expired_pages(&mut self, horizon: Micros) {
        let first_page = self.find_held_pages(horizon).start;
        while self.0.len() > 1 && self.0[0].get_end() <= first_page {
            self.0.pop_front();
        }
        if let Some(group) = self.0.front_mut().filter(|group| group.first_page < first_page) {
            let group = change_group(group);
            group.entries.drain(..(first_page - group.first_page) as usize);
            group.first_page = first_page;
        }
    }

    pub fn encode_chunks(&self, id: TableId) -> impl Iterator<Item = SnapshotChunk<'_>> {
        self.0.iter().map(move |group| {
            let digest = *group.digest.get_or_init(|| hash_chunk(&group.encode_chunk(id)));
            SnapshotChunk::new(digest, move || Some(group.encode_chunk(id).into()))
        })
    }

    pub fn restore_group(&mut self, group: PageGroup, digest: Digest) -> Result<(), DecodeError> {
        let (numbers, first_page) = (self.get_numbers(), group.first_page);
        let is_next = first_page == numbers.end
            && first_page.is_multiple_of(GROUP_LENGTH)
            && self.0.back().is_some_and(|last| !last.entries.is_empty());
        if !self.0.is_empty() && !is_next {
            return Err(DecodeError(format!("page {first_page} cannot follow pages {numbers:?}")));
        }
        self.0.push_back(PageGroup { digest: digest.into(), ..group }.into());
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use wulan_types::{BankId, Lifetime};

    use super::*;

    const ID: TableId = TableId { bank: BankId(1), lifetime: Lifetime::Instant };

    fn list_digests(list: &PageList) -> Vec<Digest> {
        list.encode_chunks(ID).map(|chunk| chunk.digest).collect()
    }

    /// Page n has the time n.
    fn advance_list(list: &mut PageList, numbers: &Range<u64>) {
        for last_time in list.get_numbers().end..numbers.end {
            list.push_page(PageEntry { digest: Digest::default(), last_time });
        }
        list.remove_expired_pages(numbers.start);
    }

    #[test]
    fn the_chunks_depend_only_on_the_held_pages_and_few_of_them_change() {
        let mut list = PageList::default();
        let steps =
            [0..5, 5..5, 7..4_096, 4_096..4_096, 4_096..40_000, 4_097..40_001, 40_960..40_960];
        for numbers in steps {
            let previous_digests = list_digests(&list);
            advance_list(&mut list, &numbers);
            let (mut direct, mut restored) = (PageList::default(), PageList::default());
            advance_list(&mut direct, &numbers);
            assert_eq!(
                (list.get_numbers(), list_digests(&list)),
                (numbers.clone(), list_digests(&direct))
            );
            assert!(numbers.clone().all(|number| list.get_entry(number).last_time == number));
            if numbers.start == 4_097 {
                let digests = list_digests(&list);
                assert_eq!(digests.iter().filter(|own| !previous_digests.contains(own)).count(), 2);
            }
            for chunk in list.encode_chunks(ID) {
                let digest = chunk.digest;
                let (_, group) = PageGroup::decode_chunk(&chunk.encode_bytes().unwrap()).unwrap();
                restored.restore_group(group, digest).unwrap();
            }
            list = restored;
        }
    }
}

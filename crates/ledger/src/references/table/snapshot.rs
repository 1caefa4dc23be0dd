//! A table's part of a snapshot. Writing the snapshot is what moves its full pages to disk.

use std::io;
use std::ops::Range;
use std::sync::{Arc, OnceLock};

use borsh::BorshDeserialize;
use itertools::Itertools;
use wulan_types::{
    BankId, Chunk, DecodeError, Digest, Lifetime, MAX_BANK_COUNT, Micros, PageId, RecordStore,
    encode, encode_into,
};

use super::log::RecordLog;
use super::page::{Page, REFERENCE_PAGE_TAG, TAIL_PAGE_LENGTH, TableId};
use super::page_list::{PAGE_LIST_TAG, PageEntry, PageGroup, PageList};
use super::stored::{StoredPages, StoredReferences};
use super::synthetic::SyntheticPages;
use super::{ReferenceTable, ReferenceTables};
use crate::SnapshotChunk;
use crate::references::record::DetailedRecord;
use crate::references::record_page::{REFERENCE_PAGE_LENGTH, encode_page};

/// The first byte of a part of the open page, from rules version 7 on. No item starts with it.
const TAIL_TAG: u8 = u8::MAX - 4;
/// The first bytes of a table's chunks.
pub(crate) const REFERENCE_CHUNK_TAGS: [u8; 3] = [REFERENCE_PAGE_TAG, PAGE_LIST_TAG, TAIL_TAG];

pub(crate) struct TableSnapshot {
    horizon: Micros,
    /// Whether full pages go to the page store.
    is_listed: bool,
    stored: Arc<StoredPages>,
    synthetic_pages: SyntheticPages,
    log: RecordLog,
    /// With the new pages, and without the expired ones.
    list: OnceLock<PageList>,
}

/// Replaces the pages that a snapshot has written with their summaries.
pub struct ReferenceEviction {
    id: TableId,
    previous: Arc<StoredPages>,
    next: Arc<StoredPages>,
    chunk_page_count: usize,
    full_page_count: usize,
}

/// A page that a snapshot lists, and the disk lacks.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct MissingPage {
    /// Among all pages of the snapshot.
    pub index: u32,
    pub id: PageId,
    pub digest: Digest,
}

/// Returns the pages in the page store that `chunk`, which is one of a ledger's snapshot, lists.
pub fn list_stored_pages(chunk: &[u8]) -> Vec<(PageId, Digest)> {
    let group = chunk.starts_with(&[PAGE_LIST_TAG]).then(|| PageGroup::decode_chunk(chunk));
    let Some(Ok((id, group))) = group else { return Vec::new() };
    let table = id.get_number();
    group.iterate_digests().map(|(number, digest)| (PageId { table, number }, digest)).collect()
}

impl TableSnapshot {
    /// They stand for payments in a measurement, which an empty disk could not derive from the genesis.
    pub fn omit_synthetic_pages(&mut self) {
        self.synthetic_pages.count = 0;
    }

    /// Returns the full pages from before rules version 7 that no earlier snapshot has stored, unless
    /// they have expired.
    fn iterate_new_chunk_pages(&self) -> impl Iterator<Item = Arc<Page>> {
        (self.synthetic_pages.iterate_pages(self.log.id, false))
            .map(|records| Arc::new(Page::encode_records(self.log.id, records)))
            .chain(self.log.chunk_pages.iter().cloned())
            .filter(|page| page.get_record(REFERENCE_PAGE_LENGTH - 1).last_time >= self.horizon)
    }

    /// Passes the new pages of the page store to `write_page`, unless they have expired.
    fn create_list<E>(
        &self,
        write_page: impl Fn(PageId, &Chunk) -> Result<(), E>,
    ) -> Result<PageList, E> {
        let (mut list, table) = (self.stored.listed.list.clone(), self.log.id.get_number());
        let synthetic = self.synthetic_pages.iterate_pages(self.log.id, true);
        let synthetic = synthetic.map(|records| records.map(DetailedRecord::from).collect());
        for records in synthetic.chain(self.log.full_pages.iter().cloned()) {
            let last_time = records[REFERENCE_PAGE_LENGTH - 1].last_time;
            let mut digest = Digest::default();
            if last_time >= self.horizon {
                let id = PageId { table, number: list.get_numbers().end };
                let page = encode_page(id, &records);
                write_page(id, &page)?;
                digest = page.digest;
            }
            list.push_page(PageEntry { digest, last_time });
        }
        list.remove_expired_pages(self.horizon);
        Ok(list)
    }

    fn get_list(&self) -> &PageList {
        self.list.get_or_init(|| {
            let Ok(list) = self.create_list(|_, _| Ok::<_, std::convert::Infallible>(()));
            list
        })
    }

    /// Writes the new pages to the page store. Returns all that the snapshot lists.
    pub fn store_pages(&self, store: &dyn RecordStore) -> io::Result<Range<u64>> {
        let start = self.stored.listed.get_numbers().end;
        let count = (self.synthetic_pages.count + self.log.full_pages.len()) as u64;
        // A snapshot that was captured during the previous one's job still has that one's pages.
        let missing = match count {
            0 => Vec::new(),
            _ => store.list_missing_pages(self.log.id.get_number(), start..start + count)?,
        };
        let list = self.create_list(|id, page| {
            let is_stored = missing.binary_search(&id.number).is_err()
                && store.read_page_tags(&[id]) == [Some(id.compute_tag(page.digest))];
            if is_stored { Ok(()) } else { store.write_page(id, page) }
        })?;
        Ok(self.list.get_or_init(|| list).get_numbers())
    }

    pub fn count_listed_records(&self) -> usize {
        self.get_list().get_numbers().count() * REFERENCE_PAGE_LENGTH
    }

    fn encode_tail(&self) -> Vec<Chunk> {
        if !self.is_listed {
            return self
                .log
                .encode_open_page()
                .split_page()
                .map(|page| page.create_chunk())
                .collect();
        }
        let encode_part = |records: &mut dyn Iterator<Item = DetailedRecord>| {
            let mut bytes = encode(&(TAIL_TAG, self.log.id));
            records.for_each(|record| encode_into(&mut bytes, &record));
            Chunk::new(bytes)
        };
        let parts = self.log.iterate_open_records().chunks(TAIL_PAGE_LENGTH);
        parts.into_iter().map(|mut records| encode_part(&mut records)).collect()
    }

    /// Omits the full pages that have expired, whose presence depends on local history. The open
    /// page always stays, since its length decides where later pages start.
    pub fn encode_chunks(&self) -> impl Iterator<Item = SnapshotChunk<'_>> {
        (self.stored.iterate_digests())
            .skip(self.stored.count_expired_pages(self.horizon))
            .map(|digest| SnapshotChunk::new(digest, || None))
            .chain(self.iterate_new_chunk_pages().map(|page| {
                SnapshotChunk::new(page.get_index().digest, move || Some(page.create_chunk().bytes))
            }))
            .chain(self.get_list().encode_chunks(self.log.id))
            .chain(self.encode_tail().into_iter().map(SnapshotChunk::from))
    }

    /// Indexes the stored pages. The page store has `total_count` records of all tables.
    pub fn prepare_eviction(
        &self,
        store: &dyn RecordStore,
        total_count: usize,
    ) -> io::Result<Option<ReferenceEviction>> {
        let (id, mut next) = (self.log.id, StoredPages::clone(&self.stored));
        let expired_count = self.stored.count_expired_pages(self.horizon);
        next.remove_first_pages(expired_count);
        self.iterate_new_chunk_pages().for_each(|page| next.add_page(page.get_index()));
        next.flush_pages();
        next.listed.list = self.get_list().clone();
        next.listed.select_index(id.get_number());
        next.listed.index_pages(store, total_count)?;
        let chunk_page_count = self.log.chunk_pages.len();
        let has_changed = expired_count + chunk_page_count + self.synthetic_pages.count > 0
            || next.listed.get_numbers() != self.stored.listed.get_numbers();
        Ok(has_changed.then(|| ReferenceEviction {
            id,
            previous: self.stored.clone(),
            next: next.into(),
            chunk_page_count,
            full_page_count: self.log.full_pages.len(),
        }))
    }
}

impl ReferenceTable {
    /// `is_listed` tells whether full pages go to the page store.
    pub fn create_snapshot(&self, horizon: Micros, is_listed: bool) -> TableSnapshot {
        TableSnapshot {
            horizon,
            is_listed,
            stored: self.stored.clone(),
            synthetic_pages: self.synthetic_pages,
            log: self.log.clone(),
            list: OnceLock::new(),
        }
    }

    /// With `is_stored`, a full page stays on disk.
    fn restore_chunk_page(&mut self, page: &Page, is_stored: bool) -> Result<(), DecodeError> {
        let stored = Arc::make_mut(&mut self.stored);
        if is_stored && page.has_summaries() && self.log.count_records() == 0 {
            stored.add_page(page.get_index());
        } else if page.has_summaries() && !page.is_full() {
            return Err(DecodeError(
                "a reference page that belongs in memory has no records".into(),
            ));
        } else {
            // The tail pages are a table's last, so the next table can reuse the memory of the sort.
            stored.flush_pages();
            page.iterate_records().for_each(|record| self.log.push_record(record.into(), false));
        }
        Ok(())
    }

    fn restore_tail(&mut self, bytes: &[u8]) -> Result<(), DecodeError> {
        let (encodings, []) = bytes.as_chunks() else {
            return Err(DecodeError(format!("an open page has {} bytes of records", bytes.len())));
        };
        Arc::make_mut(&mut self.stored).flush_pages();
        encodings
            .iter()
            .for_each(|own| self.log.push_record(DetailedRecord::decode_bytes(own), true));
        Ok(())
    }
}

impl ReferenceTables {
    /// Ignores an eviction whose snapshot is of another ledger, or precedes another eviction.
    pub fn apply_eviction(&mut self, eviction: ReferenceEviction) {
        let Some(table) = self.0.get_mut(eviction.id.get_index()) else { return };
        if Arc::ptr_eq(&table.stored, &eviction.previous) {
            (table.stored, table.synthetic_pages.count) = (eviction.next, 0);
            table.log.chunk_pages.drain(..eviction.chunk_page_count);
            table.log.full_pages.drain(..eviction.full_page_count);
            table.rebuild_index();
        }
    }

    pub fn share_stored_pages(&self) -> StoredReferences {
        StoredReferences(self.0.iter().map(|table| table.stored.clone()).collect())
    }

    pub fn restore_stored_pages(&mut self, known: StoredReferences) {
        self.extend_tables(known.0.len() / Lifetime::ALL.len());
        self.0.iter_mut().zip(known.0).for_each(|(table, pages)| table.stored = pages);
    }

    /// Appends a chunk with one of [`REFERENCE_CHUNK_TAGS`]. With `is_stored`, a full page in it stays
    /// on disk. [`Self::finish_restore`] follows the last. Returns the chunk's bank.
    pub fn restore_chunk(&mut self, chunk: &Chunk, is_stored: bool) -> Result<BankId, DecodeError> {
        let mut rest = &chunk.bytes[..];
        let (tag, id) = <(u8, TableId)>::deserialize(&mut rest)?;
        // These chunks precede the items that add banks.
        self.extend_tables((usize::from(id.bank) + 1).min(MAX_BANK_COUNT));
        let table = (self.0.get_mut(id.get_index()))
            .ok_or_else(|| DecodeError(format!("bank {} does not exist", id.bank)))?;
        match tag {
            REFERENCE_PAGE_TAG => {
                table.restore_chunk_page(&Page::decode_chunk(chunk)?, is_stored)?
            }
            PAGE_LIST_TAG if table.log.count_records() == 0 => {
                let list = &mut Arc::make_mut(&mut table.stored).listed.list;
                list.restore_group(PageGroup::decode_chunk(&chunk.bytes)?.1, chunk.digest)?
            }
            PAGE_LIST_TAG => {
                return Err(DecodeError("a list of pages follows pages in memory".into()));
            }
            _ => table.restore_tail(rest)?,
        }
        Ok(id.bank)
    }

    pub fn finish_restore(&mut self) {
        for table in &mut self.0 {
            let stored = Arc::make_mut(&mut table.stored);
            stored.flush_pages();
            stored.listed.select_index(table.log.id.get_number());
            table.rebuild_index();
        }
    }

    fn list_missing_pages(&self, store: &dyn RecordStore) -> io::Result<Vec<MissingPage>> {
        let (mut pages, mut first_index) = (Vec::new(), 0);
        for ReferenceTable { stored, log, .. } in &self.0 {
            let (list, table) = (&stored.listed.list, log.id.get_number());
            let numbers = list.get_numbers();
            let missing = store.list_missing_pages(table, numbers.clone())?;
            let ids = Vec::from_iter(numbers.clone().map(|number| PageId { table, number }));
            for ((index, &id), tag) in (first_index..).zip(&ids).zip(store.read_page_tags(&ids)) {
                let digest = list.get_entry(id.number).digest;
                if missing.binary_search(&id.number).is_ok() || tag != Some(id.compute_tag(digest))
                {
                    pages.push(MissingPage { index, id, digest });
                }
            }
            first_index += numbers.count() as u32;
        }
        Ok(pages)
    }

    /// Returns the pages that `store` lacks. If there is none, the index covers all.
    pub fn open_pages(&self, store: &dyn RecordStore) -> io::Result<Vec<MissingPage>> {
        let missing_pages = self.list_missing_pages(store)?;
        if !missing_pages.is_empty() {
            return Ok(missing_pages);
        }
        let tables = || self.0.iter().map(|table| &table.stored.listed);
        let total_count = tables().map(|pages| pages.count_records()).sum();
        let Err(error) = tables().try_for_each(|pages| pages.index_pages(store, total_count))
        else {
            return Ok(Vec::new());
        };
        // A page counts as missing once the store has found damage in it.
        Some(self.list_missing_pages(store)?).filter(|pages| !pages.is_empty()).ok_or(error)
    }
}

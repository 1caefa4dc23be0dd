//! A table's part of a snapshot. Writing the snapshot is what moves its full pages to disk.

use std::sync::Arc;

use wulan_types::{BankId, Chunk, DecodeError, Lifetime, MAX_BANK_COUNT, Micros};

use super::log::RecordLog;
use super::page::{Page, REFERENCE_PAGE_LENGTH, TableId};
use super::stored::{StoredPages, StoredReferences};
use super::{ReferenceTable, ReferenceTables, synthetic};
use crate::SnapshotChunk;

pub(crate) struct TableSnapshot {
    horizon: Micros,
    stored: Arc<StoredPages>,
    synthetic_page_count: usize,
    log: RecordLog,
}

/// Replaces the pages that a snapshot has written with their summaries.
pub struct ReferenceEviction {
    id: TableId,
    previous: Arc<StoredPages>,
    next: Arc<StoredPages>,
    log_page_count: usize,
}

impl TableSnapshot {
    /// They stand for payments in a measurement, which an empty disk could not derive from the genesis.
    pub fn omit_synthetic_pages(&mut self) {
        self.synthetic_page_count = 0;
    }

    /// Returns the full pages that no earlier snapshot has stored, unless they have expired.
    fn iterate_new_pages(&self) -> impl Iterator<Item = Arc<Page>> {
        (0..self.synthetic_page_count)
            .map(|index| Arc::new(synthetic::create_page(self.log.id, index)))
            .chain(self.log.full_pages.iter().cloned())
            .filter(|page| page.get_record(REFERENCE_PAGE_LENGTH - 1).last_time >= self.horizon)
    }

    /// Omits the full pages that have expired, whose presence depends on local history. The open
    /// page always stays, since its length decides where later pages start.
    pub fn encode_chunks(&self) -> impl Iterator<Item = SnapshotChunk<'_>> {
        let tail_pages = self.log.encode_open_page().split_page().map(Arc::new);
        (self.stored.iterate_digests())
            .skip(self.stored.count_expired_pages(self.horizon))
            .map(|digest| SnapshotChunk::new(digest, || None))
            .chain(self.iterate_new_pages().chain(tail_pages).map(|page| {
                SnapshotChunk::new(page.get_index().digest, move || Some(page.create_chunk().bytes))
            }))
    }

    pub fn prepare_eviction(&self) -> Option<ReferenceEviction> {
        let expired_count = self.stored.count_expired_pages(self.horizon);
        let log_page_count = self.log.full_pages.len();
        if expired_count + log_page_count + self.synthetic_page_count == 0 {
            return None;
        }
        let mut next = StoredPages::clone(&self.stored);
        next.remove_first_pages(expired_count);
        self.iterate_new_pages().for_each(|page| next.add_page(page.get_index()));
        next.flush_pages();
        let (id, previous) = (self.log.id, self.stored.clone());
        Some(ReferenceEviction { id, previous, next: next.into(), log_page_count })
    }
}

impl ReferenceTable {
    pub fn create_snapshot(&self, horizon: Micros) -> TableSnapshot {
        TableSnapshot {
            horizon,
            stored: self.stored.clone(),
            synthetic_page_count: self.synthetic_page_count,
            log: self.log.clone(),
        }
    }
}

impl ReferenceTables {
    /// Ignores an eviction whose snapshot is of another ledger, or precedes another eviction.
    pub fn apply_eviction(&mut self, eviction: ReferenceEviction) {
        let Some(table) = self.0.get_mut(eviction.id.get_index()) else { return };
        if Arc::ptr_eq(&table.stored, &eviction.previous) {
            (table.stored, table.synthetic_page_count) = (eviction.next, 0);
            table.log.full_pages.drain(..eviction.log_page_count);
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

    /// Appends a page of a snapshot. With `is_stored`, a full page stays on disk.
    /// [`Self::finish_restore`] follows the last. Returns the page's bank.
    pub fn restore_page(&mut self, chunk: &Chunk, is_stored: bool) -> Result<BankId, DecodeError> {
        let page = Page::decode_chunk(chunk)?;
        // Pages precede the items that add banks.
        self.extend_tables((usize::from(page.id.bank) + 1).min(MAX_BANK_COUNT));
        let table = (self.0.get_mut(page.id.get_index()))
            .ok_or_else(|| DecodeError(format!("bank {} does not exist", page.id.bank)))?;
        let stored = Arc::make_mut(&mut table.stored);
        if is_stored && page.has_summaries() && table.log.count_records() == 0 {
            stored.add_page(page.get_index());
        } else if page.has_summaries() && !page.is_full() {
            return Err(DecodeError(
                "a reference page that belongs in memory has no records".into(),
            ));
        } else {
            // The tail pages are a table's last, so the next table can reuse the memory of the sort.
            stored.flush_pages();
            page.iterate_records().for_each(|record| table.log.push_record(record));
        }
        Ok(page.id.bank)
    }

    pub fn finish_restore(&mut self) {
        for table in &mut self.0 {
            Arc::make_mut(&mut table.stored).flush_pages();
            table.rebuild_index();
        }
    }
}

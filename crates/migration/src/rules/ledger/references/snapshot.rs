//! A table's part of a snapshot. Writing the snapshot is what moves its full pages to disk.

use std::sync::Arc;

use wulan_types::{DecodeError, Micros, ReferenceLimits};

use super::log::{Page, ReferenceLog};
use super::stored::StoredPages;
use super::{ReferenceTable, synthetic};
use crate::rules::ledger::SnapshotChunk;

pub(crate) struct TableSnapshot {
    pub limits: ReferenceLimits,
    pub share_percent: u8,
    ledger_time: Micros,
    stored: Arc<StoredPages>,
    synthetic_page_count: usize,
    log: ReferenceLog,
}

impl TableSnapshot {
    /// Returns the full pages that no earlier snapshot has stored, unless they have expired.
    fn iterate_new_pages(&self) -> impl Iterator<Item = Arc<Page>> {
        (0..self.synthetic_page_count)
            .map(|index| Arc::new(synthetic::create_page(self.log.bank, index)))
            .chain(self.log.full_pages.iter().cloned())
            .filter(|page| page.get_last_expiry() >= self.ledger_time)
    }

    /// Omits the full pages that have expired, whose presence depends on local history. The open
    /// page always stays, since its length decides where later pages start.
    pub fn encode_chunks(&self) -> impl Iterator<Item = SnapshotChunk> {
        let new_pages = self.iterate_new_pages().chain(self.log.encode_open_page().map(Arc::new));
        (self.stored.iterate_digests())
            .skip(self.stored.count_expired_pages(self.ledger_time))
            .map(|digest| SnapshotChunk { digest, bytes: None })
            .chain(new_pages.map(|page| page.create_chunk().into()))
    }
}

impl ReferenceTable {
    pub fn create_snapshot(&self, ledger_time: Micros) -> TableSnapshot {
        TableSnapshot {
            limits: self.limits,
            share_percent: self.share_percent,
            ledger_time,
            stored: self.stored.clone(),
            synthetic_page_count: self.synthetic_page_count,
            log: self.log.clone(),
        }
    }

    /// Appends a page of a snapshot. A full page stays on disk.
    /// [`Self::finish_restore`] follows the last.
    pub fn restore_page(&mut self, page: Page) -> Result<(), DecodeError> {
        if page.is_full() && self.log.count_records() == 0 {
            Arc::make_mut(&mut self.stored).add_page(&page);
            return Ok(());
        }
        // The open page is a bank's last, so the next bank can reuse the memory of the sort.
        Arc::make_mut(&mut self.stored).flush_pages();
        self.log.restore_page(page)
    }

    pub fn finish_restore(&mut self) {
        Arc::make_mut(&mut self.stored).flush_pages();
        self.rebuild_index();
    }
}

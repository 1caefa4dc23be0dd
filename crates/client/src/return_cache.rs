//! The rows that concurrent searches for an account's returns share.

use std::collections::BTreeMap;
use std::ops::Range;

use parking_lot::Mutex;
use wulan_types::{CreditReturn, EntryPosition, Page, StatementRow};

/// It holds only pages on which f + 1 replicas agree, and is dropped with its last search.
#[derive(Default)]
pub(crate) struct ReturnCache {
    /// Held during a page's query, because that page may cover other searches.
    pub query_lock: tokio::sync::Mutex<()>,
    contents: Mutex<Contents>,
}

#[derive(Default)]
struct Contents {
    ranges: Vec<Range<EntryPosition>>,
    /// Every return in `ranges`.
    rows: BTreeMap<EntryPosition, StatementRow>,
}

impl ReturnCache {
    pub fn insert_page(&self, start: EntryPosition, page: &Page) {
        let rows = page.rows.iter().filter(|row| row.entry.operation.get_return().is_some());
        let mut contents = self.contents.lock();
        contents.rows.extend(rows.map(|row| (row.position, row.clone())));
        contents.ranges.push(start..page.next);
    }

    /// Returns a page from `start` with only the returns that `is_match` accepts.
    pub fn find_page(
        &self,
        start: EntryPosition,
        is_match: impl Fn(&CreditReturn) -> bool,
    ) -> Option<Page> {
        let contents = self.contents.lock();
        let ranges = contents.ranges.iter().filter(|range| range.contains(&start));
        let next = ranges.map(|range| range.end).max()?;
        let rows = (contents.rows.range(start..next).map(|(_, row)| row))
            .filter(|row| row.entry.operation.get_return().is_some_and(&is_match));
        Some(Page { rows: rows.cloned().collect(), next, is_complete: false })
    }
}

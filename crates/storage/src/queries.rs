//! Request lookups and statement pages. Each call takes a bounded time.

use std::ops::RangeInclusive;
use std::time::{Duration, Instant};

use wulan_types::{
    EntryPosition, Height, MAX_PAGE_ROWS, Micros, Page, PageScope, RequestId, RequestSearch,
};

use crate::archive::Archive;
use crate::catalog::Coverage;
use crate::history::History;
use crate::key_index::KeyIndex;
use crate::layout::{get_bucket, get_bucket_heights};

/// A page ends early after this time, once it has made progress.
const PAGE_TIMEOUT: Duration = Duration::from_millis(20);
/// Enough to search a whole validity window whose key files are lost.
const LOOKUP_TIMEOUT: Duration = Duration::from_secs(5);

fn get_block_start(height: Height) -> EntryPosition {
    EntryPosition { height, index: 0 }
}

/// Like [`Queries::collect_page`]. The archive has no index, so this reads every block.
pub(crate) fn collect_archived_page(
    archive: &Archive,
    scope: PageScope,
    start: EntryPosition,
    row_limit: u32,
) -> Option<Page> {
    let (start, started_at) = (start.max(get_block_start(1)), Instant::now());
    let mut page = Page { next: start, ..Page::default() };
    while (page.next == start || started_at.elapsed() < PAGE_TIMEOUT)
        && let Some((block, _)) = archive.read_block(page.next.height)
        && page.append_rows(&block, scope, row_limit.clamp(1, MAX_PAGE_ROWS) as usize)
    {
        page.next = get_block_start(page.next.height + 1);
    }
    (page.next != start).then_some(page)
}

pub(crate) struct Queries<'a> {
    pub history: &'a History,
    pub key_index: &'a KeyIndex,
}

impl Queries<'_> {
    /// Returns the lowest stored height whose ledger time satisfies the monotonic `predicate`, or
    /// the height after the latest. `None` if a slot is unreadable.
    fn find_first_height(
        &self,
        coverage: &Coverage,
        predicate: impl Fn(Micros) -> bool,
    ) -> Option<Height> {
        let end = coverage.latest_height + 1;
        let (mut low, mut high) = (coverage.oldest_height, end);
        while low < high {
            let middle = low + (high - low) / 2;
            match coverage.find_next_stored(middle) {
                Some(height) if !predicate(self.history.read_slot(height)?.ledger_time) => {
                    low = height + 1
                }
                _ => high = middle,
            }
        }
        Some(coverage.find_next_stored(low).unwrap_or(end))
    }

    /// `None` stands for [`RequestSearch::NotCovered`].
    pub fn search_request(
        &self,
        id: &RequestId,
        window: RangeInclusive<Micros>,
    ) -> Option<RequestSearch> {
        let coverage = self.history.get_coverage();
        let first = self.find_first_height(&coverage, |time| time >= *window.start())?;
        let end = self.find_first_height(&coverage, |time| time > *window.end())?;
        // Absence needs an unbroken run from before the window to after it.
        let run_start = (first - 1).max(1);
        let mut is_covered =
            coverage.contains_height(run_start) && coverage.find_run_end(run_start) >= end;
        let (key, started_at) = (self.key_index.hash_request(id), Instant::now());
        for bucket in get_bucket(first)..=get_bucket(end - 1) {
            let candidates = self.key_index.find_candidates(bucket, key, &coverage);
            for height in candidates.into_iter().filter(|height| (first..end).contains(height)) {
                let Some(block) = self.history.read_block_only(height) else {
                    is_covered = false;
                    continue;
                };
                if let Some(index) =
                    block.entries.iter().position(|entry| entry.id == *id && entry.is_execution())
                {
                    return Some(RequestSearch::Executed(EntryPosition {
                        height,
                        index: index as u32,
                    }));
                }
            }
            if started_at.elapsed() > LOOKUP_TIMEOUT {
                return None;
            }
        }
        if end > coverage.latest_height {
            return Some(RequestSearch::NotIndexed);
        }
        is_covered.then_some(RequestSearch::Absent)
    }

    pub fn collect_page(
        &self,
        scope: PageScope,
        start: EntryPosition,
        row_limit: u32,
    ) -> Option<Page> {
        let coverage = self.history.get_coverage();
        if start.is_oldest() {
            return Some(Page { next: get_block_start(coverage.oldest_height), ..Page::default() });
        }
        let start = start.max(get_block_start(1));
        let mut page = Page {
            rows: Vec::new(),
            next: start,
            is_complete: start.height > coverage.latest_height,
        };
        if !coverage.contains_height(start.height) {
            return page.is_complete.then_some(page);
        }
        let row_limit = row_limit.clamp(1, MAX_PAGE_ROWS) as usize;
        let last_height = coverage.find_run_end(start.height);
        let (key, started_at) = (self.key_index.hash_scope(scope), Instant::now());
        let is_overdue = |page: &Page| page.next != start && started_at.elapsed() > PAGE_TIMEOUT;
        while page.next.height <= last_height && !is_overdue(&page) {
            let bucket = get_bucket(page.next.height);
            let heights = page.next.height..=last_height.min(*get_bucket_heights(bucket).end());
            let candidates = self.key_index.find_candidates(bucket, key, &coverage);
            for height in candidates.into_iter().filter(|height| heights.contains(height)) {
                page.next = page.next.max(get_block_start(height));
                if is_overdue(&page) {
                    return Some(page);
                }
                let Some(block) = self.history.read_block_only(height) else {
                    return (page.next != start).then_some(page);
                };
                if !page.append_rows(&block, scope, row_limit) {
                    return Some(page);
                }
            }
            page.next = get_block_start(heights.end() + 1);
        }
        page.is_complete = page.next.height > coverage.latest_height;
        Some(page)
    }
}

//! Reads as much of a feed as any replica holds.

use std::ops::Range;

use wulan_client::ClientError;
use wulan_types::{EntryPosition, Height, MAX_PAGE_ROWS, Page};

fn get_block_start(height: Height) -> EntryPosition {
    EntryPosition { height, index: 0 }
}

/// Visits the pages from `range.start` until one is complete or reaches `range.end`, and skips the
/// blocks that no replica has. `read_page` returns `None` for those. Returns the highest such block, or 0.
async fn scan_range<F: Future<Output = Result<Option<Page>, ClientError>>>(
    Range { mut start, end }: Range<EntryPosition>,
    read_page: impl Fn(EntryPosition, u32) -> F,
    mut visit_page: impl FnMut(&Page),
) -> Result<Height, ClientError> {
    let mut skipped_height = 0;
    while start < end {
        if let Some(mut page) = read_page(start, MAX_PAGE_ROWS).await? {
            page.rows.retain(|row| row.position < end);
            visit_page(&page);
            if page.is_complete {
                break;
            }
            if page.next <= start {
                return Err(ClientError::Timeout);
            }
            start = page.next;
            continue;
        }
        // An exponential, then binary search for the end of the gap.
        let (mut missing_height, mut stored_height, mut step) = (start.height, end.height, 1u64);
        while stored_height - missing_height > 1 {
            let height = missing_height + step.min((stored_height - missing_height) / 2);
            match read_page(get_block_start(height), 1).await? {
                Some(_) => stored_height = height,
                None => (missing_height, step) = (height, step.saturating_mul(2)),
            }
        }
        (start, skipped_height) = (get_block_start(stored_height), missing_height);
    }
    Ok(skipped_height)
}

/// Scans from the home replica's `oldest` position on. Archives and other replicas may hold earlier
/// blocks, so it then scans those, unless `visit_page` has returned true because it needs no more.
/// Returns the highest block that it has skipped, or 0.
pub async fn scan_feed<F: Future<Output = Result<Option<Page>, ClientError>>>(
    oldest: EntryPosition,
    read_page: impl Fn(EntryPosition, u32) -> F + Copy,
    mut visit_page: impl FnMut(&Page) -> bool,
) -> Result<Height, ClientError> {
    let (mut is_done, mut skipped_height) = (false, 0);
    for range in [oldest..get_block_start(Height::MAX), get_block_start(1)..oldest] {
        if !is_done {
            let height = scan_range(range, read_page, |page| is_done = visit_page(page)).await?;
            skipped_height = skipped_height.max(height);
        }
    }
    Ok(skipped_height)
}

#[tokio::test]
async fn a_scan_skips_gaps_and_reads_earlier_blocks_if_it_needs_them() -> Result<(), ClientError> {
    let stored_heights =
        Vec::from_iter((900..904).chain(1_000..2_500).chain(2_511..2_520).chain(77..900));
    let read_page = |EntryPosition { height, .. }, _| {
        let (next, is_complete) = (get_block_start(height + 1), height >= 2_519);
        let is_stored = is_complete || stored_heights.contains(&height);
        std::future::ready(Ok(is_stored.then_some(Page { next, is_complete, rows: Vec::new() })))
    };
    for (is_done, first_height) in [(false, 77), (true, 900)] {
        let mut heights = Vec::new();
        let visit_page = |page: &Page| {
            heights.push(page.next.height - 1);
            is_done
        };
        assert_eq!(scan_feed(get_block_start(900), read_page, visit_page).await?, 2_510);
        assert!(heights.iter().eq(stored_heights.iter().filter(|&&height| height >= first_height)));
    }
    Ok(())
}

//! Checks that a page is a possible answer to its query.

use wulan_types::{EntryPosition, MAX_PAGE_ROWS, Page, PageScope, StatementRow};

/// Returns whether each row moved money in `scope`, and the positions increase from `start` to `next`.
pub(crate) fn is_valid_page(
    page: &Page,
    scope: PageScope,
    start: EntryPosition,
    row_limit: u32,
) -> bool {
    let first_position = start.max(EntryPosition { height: 1, index: 0 });
    let is_valid_row = |row: &StatementRow| {
        row.entry.is_in_scope(scope) && (first_position..page.next).contains(&row.position)
    };
    page.next >= first_position
        && page.rows.len() <= row_limit.clamp(1, MAX_PAGE_ROWS) as usize
        && page.rows.iter().all(is_valid_row)
        && page.rows.is_sorted_by(|left, right| left.position < right.position)
}

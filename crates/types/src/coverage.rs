//! Coverage marks, with which a stored run of the simulator proves that it still reaches the
//! mechanism that it tests.

use std::cell::RefCell;
use std::collections::BTreeMap;

/// How often each mark was reached.
pub type MarkCounts = BTreeMap<&'static str, u64>;

thread_local! {
    static MARK_COUNTS: RefCell<Option<MarkCounts>> = const { RefCell::new(None) };
}

/// Counts the mark `name` if `is_reached`. It has no effect outside [`collect_marks`].
#[inline]
pub fn mark_coverage(name: &'static str, is_reached: bool) {
    if is_reached {
        MARK_COUNTS.with_borrow_mut(|counts| {
            counts.iter_mut().for_each(|counts| *counts.entry(name).or_default() += 1)
        });
    }
}

/// Calls `run`, and returns its result with the marks that it reached on this thread.
pub fn collect_marks<T>(run: impl FnOnce() -> T) -> (T, MarkCounts) {
    let outer_counts = MARK_COUNTS.replace(Some(MarkCounts::new()));
    (run(), MARK_COUNTS.replace(outer_counts).unwrap_or_default())
}

//! Appends to memory that is not in the CPU's cache.
//!
//! A store that misses the cache stalls each later load that cannot be forwarded from the store buffer.

use prefetch_index::prefetch_index;

/// In elements. The line must arrive before the store does.
pub(crate) const PREFETCH_DISTANCE: usize = 6;

/// Pushes `element`, and starts to load the memory of a later one.
#[inline]
pub(crate) fn push_with_prefetch<T>(elements: &mut Vec<T>, element: T) {
    elements.push(element);
    prefetch_index(elements.as_slice(), elements.len() + PREFETCH_DISTANCE);
}

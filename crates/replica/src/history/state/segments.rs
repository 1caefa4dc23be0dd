//! The closed segments above the watermark, in pages that successive snapshots share.

use std::collections::VecDeque;
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use wulan_types::{Digest, Height, Micros};

/// A page of 224 KiB.
pub(super) const PAGE_LENGTH: usize = 4_096;

#[derive(Debug, Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct SegmentSummary {
    pub first_height: Height,
    pub last_height: Height,
    /// The digest of the last header, from which the parent digests prove the others.
    pub last_digest: Digest,
    /// On the age clock.
    pub closed_at: Micros,
}

/// The first page may begin below the watermark, so that it need not change.
#[derive(Clone, Default)]
pub(super) struct SegmentPages(pub VecDeque<Arc<Vec<SegmentSummary>>>);

impl SegmentPages {
    pub fn push_segment(&mut self, segment: SegmentSummary) {
        match self.0.back_mut().filter(|page| page.len() < PAGE_LENGTH) {
            Some(page) => Arc::make_mut(page).push(segment),
            None => self.0.push_back(Arc::new(vec![segment])),
        }
    }

    fn count_pages_below(&self, height: Height) -> usize {
        self.0.partition_point(|page| page.last().is_none_or(|last| last.last_height < height))
    }

    /// Lists the segments that end at or above `height`.
    pub fn list_segments(&self, height: Height) -> impl Iterator<Item = &SegmentSummary> {
        self.0.range(self.count_pages_below(height)..).flat_map(move |page| {
            &page[page.partition_point(|segment| segment.last_height < height)..]
        })
    }

    pub fn remove_pages_below(&mut self, height: Height) {
        self.0.drain(..self.count_pages_below(height));
    }
}

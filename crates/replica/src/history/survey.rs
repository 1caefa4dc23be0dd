//! Tells the store what the ledger requires, and asks it what it lacks.

use std::ops::RangeInclusive;

use rangemap::RangeInclusiveSet;
use wulan_storage::history::{HistoryStore, Segment};
use wulan_types::{Digest, Height};

pub(crate) struct Survey {
    /// The newly closed segments, each with the digest of its last header.
    pub segments: Vec<(RangeInclusive<Height>, Option<Digest>)>,
    /// No other segment ends up to this height.
    pub certified_height: Height,
    pub watermark: Height,
}

#[derive(Default)]
pub(crate) struct Gaps {
    /// The blocks that are missing or damaged.
    pub blocks: RangeInclusiveSet<Height>,
    /// The blocks in which a batch lacks the form that is assigned to this member.
    pub shares: RangeInclusiveSet<Height>,
    /// The store's. An earlier release may have pruned beyond that of the ledger.
    pub watermark: Height,
    /// Whether the disk has space for repairs, which must never stop payments.
    pub can_store: bool,
}

impl Survey {
    /// Returns `None` if the store does not know yet what it holds.
    pub fn run_survey(self, store: &dyn HistoryStore) -> Option<Gaps> {
        let segments = self.segments.into_iter().map(|(heights, id)| Segment {
            first_height: *heights.start(),
            last_height: *heights.end(),
            id,
        });
        store.raise_watermark(self.watermark);
        store.require_segments(&Vec::from_iter(segments));
        store.set_segmented_height(self.certified_height);
        let gaps = Some(store.list_gaps()).filter(|gaps| gaps.is_checked)?;
        Some(Gaps {
            blocks: &gaps.missing | &gaps.damaged,
            shares: gaps.missing_shares,
            watermark: *store.get_heights().start(),
            can_store: gaps.can_store,
        })
    }
}

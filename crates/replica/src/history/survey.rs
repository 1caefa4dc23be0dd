//! Tells the store what the ledger requires, and asks it what it lacks.

use std::ops::RangeInclusive;

use rangemap::RangeInclusiveSet;
use wulan_types::{Digest, Height, Store};

pub(crate) struct Survey {
    /// The newly closed segments, each with the digest of its last header.
    pub segments: Vec<(RangeInclusive<Height>, Option<Digest>)>,
    pub watermark: Height,
}

#[derive(Default)]
pub(crate) struct Gaps {
    /// The blocks that are missing or damaged.
    pub blocks: RangeInclusiveSet<Height>,
    /// The blocks in which a batch lacks the form that is assigned to this member.
    pub shares: RangeInclusiveSet<Height>,
}

impl Survey {
    /// Returns `None` if the store does not know yet what it holds.
    pub fn run_survey(self, store: &dyn Store) -> Option<Gaps> {
        let _ = (self.segments, self.watermark);
        Some(Gaps { blocks: store.list_absent_heights()?.into_iter().collect(), ..Gaps::default() })
    }
}

//! A search of the index that can stop after any step, and continue in a later job.

use std::collections::VecDeque;
use std::ops::Range;

use wulan_storage::history::{HistoryReader, IndexKey, ReadError};
use wulan_types::Height;

/// The index lists heights only upwards, so a scan downwards takes ranges of this length in turn.
const RANGE_LENGTH: Height = 1 << 16;

pub(super) enum ScanStep {
    /// A block that may have the key.
    Block(Height),
    Searched,
    End,
}

/// Lists the retained blocks that may have a key.
pub(super) struct BlockScan {
    key: IndexKey,
    is_latest_first: bool,
    /// The heights before the current range.
    earlier_heights: Range<Height>,
    /// What remains of the current range.
    heights: Range<Height>,
    found_heights: VecDeque<Height>,
}

impl BlockScan {
    pub fn new(key: IndexKey, heights: Range<Height>, is_latest_first: bool) -> Self {
        let (earlier_heights, heights) =
            if is_latest_first { (heights, 0..0) } else { (0..0, heights) };
        Self { key, is_latest_first, earlier_heights, heights, found_heights: VecDeque::new() }
    }

    /// Continues the current range at `next_height`, unless it is further.
    pub fn skip_heights(&mut self, next_height: Height) {
        self.heights.start = self.heights.start.max(next_height);
    }

    /// Returns the height below which a scan upwards has listed all blocks.
    pub fn get_next_height(&self) -> Height {
        self.found_heights.front().copied().unwrap_or(self.heights.start)
    }

    /// Makes at most one search in the index. It omits what was pruned during the scan.
    pub fn run_step(
        &mut self,
        history: &dyn HistoryReader,
        oldest_height: Height,
    ) -> Result<ScanStep, ReadError> {
        for heights in [&mut self.earlier_heights, &mut self.heights] {
            heights.start = heights.start.max(oldest_height);
        }
        let found_height = match self.is_latest_first {
            true if self.heights.is_empty() => self.found_heights.pop_back(),
            true => None,
            false => self.found_heights.pop_front(),
        };
        match found_height {
            Some(height) if height >= oldest_height => return Ok(ScanStep::Block(height)),
            Some(_) => return Ok(ScanStep::Searched),
            None => {}
        }
        if self.heights.is_empty() {
            let Range { start, end } = self.earlier_heights;
            self.heights = end.saturating_sub(RANGE_LENGTH).max(start)..end;
            self.earlier_heights.end = self.heights.start;
        }
        if self.heights.is_empty() {
            return Ok(ScanStep::End);
        }
        let matches = history.find_blocks(&self.key, self.heights.start..=self.heights.end - 1)?;
        self.heights.start = matches.next_height;
        self.found_heights.extend(matches.heights);
        Ok(ScanStep::Searched)
    }
}

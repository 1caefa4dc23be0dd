//! Tells from their seals whether consecutive segments are complete.

use crate::layout::LogFileId;

#[derive(Default)]
pub(crate) struct SegmentChain {
    /// The trailing segments that lack a seal, with their valid lengths.
    pub open_segments: Vec<(LogFileId, u64)>,
}

impl SegmentChain {
    /// Returns the earlier segments that `segment` proves to be truncated.
    pub fn add_segment(
        &mut self,
        segment: LogFileId,
        length: u64,
        is_sealed: bool,
    ) -> Vec<(LogFileId, u64)> {
        // A segment is written only after its predecessor's seal is synced.
        let truncated =
            if length > 0 { std::mem::take(&mut self.open_segments) } else { Vec::new() };
        self.open_segments.extend((!is_sealed).then_some((segment, length)));
        truncated
    }

    /// A seal is written only once its successor exists.
    pub fn lacks_last_segment(&self) -> bool {
        self.open_segments.is_empty()
    }
}

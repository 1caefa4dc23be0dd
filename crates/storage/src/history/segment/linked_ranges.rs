//! The parts of log files that a segment refers to, and the names of their links.

use std::ops::Range;
use std::path::{Path, PathBuf};

use borsh::{BorshDeserialize, BorshSerialize};

use crate::layout::LogFileId;
use crate::logged_frame::LoggedFrame;

/// The directory of a segment's links has the stem of its files.
pub(crate) const LINK_DIRECTORY_EXTENSION: &str = "links";

pub(crate) fn get_link_path(directory: &Path, file: LogFileId) -> PathBuf {
    directory.join(format!("{file:012}.link"))
}

/// For each log file, the offsets from the start of the first payload to the end of the last.
#[derive(Clone, Default, BorshSerialize, BorshDeserialize)]
pub(crate) struct LinkedRanges(Vec<(LogFileId, Range<u64>)>);

impl LinkedRanges {
    pub fn merge_ranges<'a>(parts: impl IntoIterator<Item = &'a Self>) -> Self {
        let mut merged = Self::default();
        let ranges = parts.into_iter().flat_map(Self::list_ranges);
        ranges.for_each(|(file, range)| merged.add_range(file, range));
        merged
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn add_frame(&mut self, frame: LoggedFrame) {
        self.add_range(frame.location.file, frame.get_range());
    }

    fn add_range(&mut self, file: LogFileId, range: Range<u64>) {
        match self.0.iter_mut().rfind(|(known_file, _)| *known_file == file) {
            Some((_, known)) => *known = known.start.min(range.start)..known.end.max(range.end),
            None => self.0.push((file, range)),
        }
    }

    pub fn list_ranges(&self) -> impl Iterator<Item = (LogFileId, Range<u64>)> {
        self.0.iter().cloned()
    }

    pub fn count_bytes(&self) -> u64 {
        self.0.iter().map(|(_, range)| range.end.saturating_sub(range.start)).sum()
    }
}

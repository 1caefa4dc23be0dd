//! What this process knows of each segment. Segments may overlap, since a restore chooses its own
//! bounds and an operator may merge two copies. Each is verified and repaired, and readers get the best.

use std::collections::{BTreeMap, BTreeSet};

use rangemap::RangeInclusiveMap;
use wulan_storage::history::Segment;
use wulan_types::Height;

use super::{Completeness, MAX_SEGMENT_BLOCKS, create_segment};
use crate::Heights;

pub(crate) type Levels = RangeInclusiveMap<Height, Completeness>;

const MAX_KNOWN_SEGMENTS: usize = 200_000;

/// In the order of a reader's preference.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Condition {
    /// A file is absent, or blocks or shares are damaged.
    Lost,
    Incomplete(Completeness),
    /// All files exist, and this process has not read them.
    Listed,
    Complete,
}

/// It never answers that a segment is absent.
#[derive(Default)]
pub(crate) struct KnownSegments {
    conditions: BTreeMap<Segment, Condition>,
    /// The segments that need a repair, or that overlap another and so may hide it. The inventory
    /// does not show them where another segment has the same heights.
    suspects: BTreeSet<Segment>,
    /// The level of each height of the incomplete segments.
    levels: BTreeMap<Segment, Levels>,
}

impl KnownSegments {
    fn iterate_overlapping(&self, heights: &Heights) -> impl Iterator<Item = (Segment, Condition)> {
        let first_height = heights.start().saturating_sub(MAX_SEGMENT_BLOCKS);
        let later = self.conditions.range(create_segment(&(first_height..=first_height))..);
        (later.map(|(&segment, &condition)| (segment, condition)))
            .take_while(|(segment, _)| segment.first_height <= *heights.end())
            .filter(|(segment, _)| segment.last_height >= *heights.start())
    }

    /// Lists the segments with one of `heights`, by their first heights.
    pub fn list_overlapping(&self, heights: &Heights) -> Vec<Segment> {
        self.iterate_overlapping(heights).map(|(segment, _)| segment).collect()
    }

    /// Returns the most complete segment with `height`, and of those the one that ends last.
    pub fn select_segment(&self, height: Height) -> Option<Segment> {
        (self.iterate_overlapping(&(height..=height)))
            .max_by_key(|&(segment, condition)| (condition, segment.last_height))
            .map(|(segment, _)| segment)
    }

    pub fn list_suspects(&self) -> Vec<Segment> {
        self.suspects.iter().copied().collect()
    }

    /// Records the ascending segments of one listing, with whether each has all its files.
    pub(super) fn record_listing(&mut self, listed: impl IntoIterator<Item = (Segment, bool)>) {
        if self.conditions.len() > MAX_KNOWN_SEGMENTS {
            self.conditions.retain(|segment, _| self.suspects.contains(segment));
        }
        let mut new_segments = Vec::new();
        for (segment, has_all_files) in listed {
            let condition = self.conditions.entry(segment).or_insert_with(|| {
                new_segments.push(segment);
                Condition::Listed
            });
            if !has_all_files && *condition >= Condition::Listed {
                *condition = Condition::Lost;
                self.suspects.insert(segment);
            }
        }
        for segment in new_segments {
            let group = Vec::from_iter(self.iterate_overlapping(&segment.get_heights()));
            let unread = group.iter().filter(|own| group.len() > 1 && own.1 == Condition::Listed);
            self.suspects.extend(unread.map(|&(segment, _)| segment));
        }
    }

    pub(super) fn remove_segment(&mut self, segment: &Segment) {
        self.conditions.remove(segment);
        self.suspects.remove(segment);
        self.levels.remove(segment);
    }

    /// Records a verification, whose `levels` are empty for a lost segment. Returns the best verified
    /// completeness of each of the segment's heights.
    pub fn record_inspection(&mut self, segment: Segment, levels: Levels) -> Levels {
        let condition = match levels.iter().map(|(_, &level)| level).min() {
            Some(Completeness::Remittances) => Condition::Complete,
            level => level.map_or(Condition::Lost, Condition::Incomplete),
        };
        self.remove_segment(&segment);
        self.conditions.insert(segment, condition);
        if condition != Condition::Complete {
            self.suspects.insert(segment);
            self.levels.insert(segment, levels);
        }
        let (heights, mut verified) = (segment.get_heights(), Vec::new());
        for (other, condition) in self.iterate_overlapping(&heights) {
            if condition == Condition::Complete {
                verified.push((other.get_heights(), Completeness::Remittances));
            }
            let runs =
                self.levels.get(&other).into_iter().flat_map(|own| own.overlapping(&heights));
            verified.extend(runs.map(|(run, &level)| (run.clone(), level)));
        }
        verified.sort_by_key(|&(_, level)| level);
        let clip_run = |(run, level): (Heights, Completeness)| {
            (*run.start().max(heights.start())..=*run.end().min(heights.end()), level)
        };
        verified.into_iter().map(clip_run).collect()
    }
}

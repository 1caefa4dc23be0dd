//! Which heights are required, where they are stored, and what is known to be wrong with them.
//! It is rebuilt from the file names and the log at each start, and does no I/O.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeInclusive;
use std::sync::Arc;

use rangemap::RangeInclusiveSet;
use wulan_types::{Height, Micros, SECOND};

use super::files::{FileLengths, FilePair};
use super::logged_block::{CertifiedHeight, LoggedBlock};
use super::segment::{LinkedRanges, Segment};
use crate::layout::{Location, LogFileId};

pub(super) type HeightSet = RangeInclusiveSet<Height>;

const MAX_RETRY_DELAY: Micros = 600 * SECOND;

/// What a member lacks between the watermark and its latest certified height. The sets are disjoint.
#[derive(Debug, Clone, Default, PartialEq, Eq)]
pub struct HistoryGaps {
    /// Blocks that are not stored.
    pub missing: RangeInclusiveSet<Height>,
    /// Blocks of which every copy has lost a part.
    pub damaged: RangeInclusiveSet<Height>,
    /// Readable blocks with a batch that is not stored in its assigned form.
    pub missing_shares: RangeInclusiveSet<Height>,
    /// False after a start, until the footer of every file has been read, and while the snapshot is damaged.
    pub is_checked: bool,
    /// Whether the disk has space for repairs.
    pub can_store: bool,
}

impl HistoryGaps {
    pub(super) fn overlaps_heights(&self, heights: &RangeInclusive<Height>) -> bool {
        let sets = [&self.missing, &self.damaged, &self.missing_shares];
        !self.is_checked || sets.iter().any(|set| set.overlaps(heights))
    }
}

/// Where a copy of a block is. Reads try them in this order.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Source {
    Files(FilePair),
    Log,
    Legacy,
}

/// Spaces the attempts after a failure by 1 s to 10 minutes. The first is due at once.
#[derive(Clone, Copy, Default)]
pub(super) struct Backoff {
    due_at: Micros,
    delay: Micros,
}

impl Backoff {
    pub fn is_due(&self, now: Micros) -> bool {
        // The second case is a clock that was set back.
        now >= self.due_at || now + self.delay < self.due_at
    }

    pub fn record_attempt(&mut self, now: Micros) {
        self.delay = (2 * self.delay).clamp(SECOND, MAX_RETRY_DELAY);
        self.due_at = now + self.delay;
    }
}

#[derive(Clone, Default)]
pub(super) struct Defects {
    pub damaged: HeightSet,
    pub missing_shares: HeightSet,
    /// Present while any byte is known to be damaged. It schedules the next verification, which
    /// finds the extent of the damage, or that a read error has passed.
    pub verification: Option<Backoff>,
}

pub(super) fn subtract_heights(mut heights: HeightSet, removed: &HeightSet) -> HeightSet {
    removed.iter().for_each(|run| heights.remove(run.clone()));
    heights
}

pub(super) fn clip_heights(heights: &HeightSet, bounds: &RangeInclusive<Height>) -> HeightSet {
    let runs = heights.overlapping(bounds).filter(|_| !bounds.is_empty());
    runs.map(|run| *run.start().max(bounds.start())..=*run.end().min(bounds.end())).collect()
}

pub(crate) fn count_heights(heights: &HeightSet) -> u64 {
    heights.iter().map(|run| run.end() - run.start() + 1).sum()
}

#[derive(Default)]
pub(super) struct Catalog {
    pub watermark: Height,
    pub latest_height: Height,
    /// By last height.
    pub required_segments: BTreeMap<Height, Segment>,
    /// Every segment that ends up to this height is required.
    pub segmented_height: Height,
    /// The latest logged block whose keys the sealer has hashed or passed over.
    pub hashed_height: Height,
    /// The log's frames before it are durable.
    pub synced_location: Location,
    /// Those in which the replay has found damage. A hole changes no length, so the first check of
    /// a pair that links one reads all of it.
    pub damaged_log_files: BTreeSet<LogFileId>,
    /// The latest written block of the segment that the sealer is merging from the log.
    pub merging_height: Option<Height>,
    /// With their lengths when their footers were last read.
    pub files: BTreeMap<FilePair, Option<FileLengths>>,
    /// Of those `files` that have links, once their footers were read.
    pub linked_ranges: BTreeMap<FilePair, LinkedRanges>,
    pub file_bytes: u64,
    unchecked_count: usize,
    sealed_heights: HeightSet,
    /// The heights of each source that have yet to be merged into a segment.
    pub unsealed_heights: BTreeMap<Source, HeightSet>,
    pub logged_blocks: BTreeMap<Height, Arc<LoggedBlock>>,
    pub defects: BTreeMap<Source, Defects>,
}

impl Catalog {
    pub fn is_checked(&self) -> bool {
        self.unchecked_count == 0
    }

    pub fn find_sealed_segment(&self, height: Height) -> Option<FilePair> {
        let end = FilePair::create_segment_key(height.saturating_add(1));
        let (&pair, _) = self.files.range(..end).next_back()?;
        (height <= pair.last_height).then_some(pair)
    }

    /// Lists the required segments that overlap `heights`.
    pub fn list_required_segments(
        &self,
        heights: RangeInclusive<Height>,
    ) -> impl Iterator<Item = Segment> {
        let segments = self.required_segments.range(heights.start()..).map(|(_, segment)| *segment);
        segments.take_while(move |segment| segment.first_height <= *heights.end())
    }

    /// Returns the heights of `pair`, with the agreed id if they are a required segment.
    pub fn get_expected_segment(&self, pair: FilePair) -> Segment {
        let required = self.required_segments.get(&pair.last_height).copied();
        required.filter(|own| own.first_height == pair.first_height).unwrap_or(pair.get_segment())
    }

    pub fn list_unsealed_sources(&self, heights: &RangeInclusive<Height>) -> Vec<Source> {
        let sources = self.unsealed_heights.iter().filter(|(_, own)| own.overlaps(heights));
        sources.map(|(&source, _)| source).collect()
    }

    /// Lists the sources of `height`, with the damaged ones last.
    pub fn list_sources(&self, height: Height) -> Vec<Source> {
        let mut sources = self.list_unsealed_sources(&(height..=height));
        sources.extend(self.find_sealed_segment(height).map(Source::Files));
        let is_damaged =
            |source| self.defects.get(&source).is_some_and(|own| own.damaged.contains(&height));
        sources.sort_by_key(|&source| (is_damaged(source), source));
        sources
    }

    /// Returns the heights that have a copy outside the sets that `select_defects` yields.
    fn collect_heights<const COUNT: usize>(
        &self,
        select_defects: impl Fn(&Defects) -> [&HeightSet; COUNT],
    ) -> HeightSet {
        let is_sealed = |source| matches!(source, Source::Files(pair) if !pair.is_fragment);
        let sealed_defects = self.defects.iter().filter(|&(&source, _)| is_sealed(source));
        let removed = sealed_defects.flat_map(|(_, defects)| select_defects(defects));
        let mut heights = removed.fold(self.sealed_heights.clone(), subtract_heights);
        for (source, own) in &self.unsealed_heights {
            let removed = self.defects.get(source).into_iter().flat_map(&select_defects);
            heights.extend(removed.fold(own.clone(), subtract_heights));
        }
        heights
    }

    pub fn list_stored_heights(&self) -> HeightSet {
        self.collect_heights(|_| [])
    }

    pub fn list_readable_heights(&self) -> HeightSet {
        self.collect_heights(|defects| [&defects.damaged])
    }

    pub fn list_gaps(&self) -> HistoryGaps {
        let required = Some(self.watermark..=self.latest_height).filter(|run| !run.is_empty());
        let complete = self.collect_heights(|defects| [&defects.damaged, &defects.missing_shares]);
        let incomplete = subtract_heights(required.into_iter().collect(), &complete);
        if incomplete.is_empty() {
            return HistoryGaps { is_checked: self.is_checked(), ..HistoryGaps::default() };
        }
        let unreadable = subtract_heights(incomplete.clone(), &self.list_readable_heights());
        let missing = subtract_heights(unreadable.clone(), &self.list_stored_heights());
        HistoryGaps {
            missing_shares: subtract_heights(incomplete, &unreadable),
            damaged: subtract_heights(unreadable, &missing),
            missing,
            is_checked: self.is_checked(),
            can_store: false,
        }
    }

    pub fn add_certified_height(&mut self, CertifiedHeight { height, logged }: CertifiedHeight) {
        self.latest_height = self.latest_height.max(height);
        let Some(mut logged) = logged.filter(|_| height >= self.watermark) else { return };
        let defects = self.defects.entry(Source::Log).or_default();
        // After a rejoin, a block may execute again with smaller forms of its batches.
        if let Some(previous) = self.logged_blocks.get(&height)
            && previous.header == logged.header
            && !defects.damaged.contains(&height)
        {
            for (batch, &other) in logged.batches.iter_mut().zip(&previous.batches) {
                *batch = std::cmp::max_by_key(other, *batch, |batch| batch.label.get_rank());
            }
        }
        defects.damaged.remove(height..=height);
        defects.missing_shares.remove(height..=height);
        if !logged.has_shares() {
            defects.missing_shares.insert(height..=height);
        }
        self.logged_blocks.insert(height, Arc::new(logged));
        self.unsealed_heights.entry(Source::Log).or_default().insert(height..=height);
    }

    /// Adds files whose footers are not read yet. A segment replaces its previous version.
    pub fn add_files(&mut self, pair: FilePair) {
        if pair.is_fragment {
            self.unsealed_heights.insert(Source::Files(pair), [pair.get_heights()].into());
        } else {
            if let Some(previous) = self.find_sealed_segment(pair.first_height) {
                self.remove_files(previous);
            }
            self.sealed_heights.insert(pair.get_heights());
        }
        self.files.insert(pair, None);
        self.unchecked_count += 1;
        self.latest_height = self.latest_height.max(pair.last_height);
    }

    pub fn set_lengths(&mut self, pair: FilePair, lengths: FileLengths) {
        let Some(known) = self.files.get_mut(&pair) else { return };
        let previous = known.replace(lengths);
        self.unchecked_count -= usize::from(previous.is_none());
        self.file_bytes += lengths.iter().sum::<u64>();
        self.file_bytes -= previous.iter().flatten().sum::<u64>();
    }

    pub fn set_linked_ranges(&mut self, pair: FilePair, ranges: LinkedRanges) {
        if self.files.contains_key(&pair) && !ranges.is_empty() {
            self.linked_ranges.insert(pair, ranges);
        }
    }

    fn remove_files(&mut self, pair: FilePair) {
        self.set_lengths(pair, FileLengths::default());
        self.linked_ranges.remove(&pair);
        self.files.remove(&pair);
        self.defects.remove(&Source::Files(pair));
        self.unsealed_heights.remove(&Source::Files(pair));
        if !pair.is_fragment {
            self.sealed_heights.remove(pair.get_heights());
        }
    }

    /// Does nothing and returns `None` if `source` has been replaced or removed.
    pub fn update_defects<T>(
        &mut self,
        source: Source,
        update: impl FnOnce(&mut Defects) -> T,
    ) -> Option<T> {
        if matches!(source, Source::Files(pair) if !self.files.contains_key(&pair)) {
            return None;
        }
        let defects = self.defects.entry(source).or_default();
        let result = update(defects);
        if defects.verification.is_none() && defects.missing_shares.is_empty() {
            self.defects.remove(&source);
        }
        Some(result)
    }

    /// Forgets the copies of `heights` in the unsealed `source`. Returns a fragment that is now unused.
    pub fn release_heights(
        &mut self,
        source: Source,
        heights: RangeInclusive<Height>,
    ) -> Option<FilePair> {
        self.update_defects(source, |defects| {
            defects.damaged.remove(heights.clone());
            defects.missing_shares.remove(heights.clone());
        });
        let remaining = self.unsealed_heights.get_mut(&source)?;
        remaining.remove(heights.clone());
        match source {
            Source::Files(pair) if remaining.is_empty() => {
                self.remove_files(pair);
                return Some(pair);
            }
            Source::Log => self.logged_blocks.extract_if(heights, |_, _| true).for_each(drop),
            Source::Files(_) | Source::Legacy => {}
        }
        None
    }

    /// Forgets the heights below `watermark`, and returns the files that are now unused.
    pub fn prune_heights(&mut self, watermark: Height) -> Vec<FilePair> {
        let segments = self.files.range(..FilePair::create_segment_key(watermark));
        let segments = segments.map(|(&pair, _)| pair).filter(|pair| pair.last_height < watermark);
        let mut unused = Vec::from_iter(segments);
        unused.iter().for_each(|&pair| self.remove_files(pair));
        let heights = 0..=watermark - 1;
        for source in self.list_unsealed_sources(&heights) {
            unused.extend(self.release_heights(source, heights.clone()));
        }
        self.required_segments.extract_if(heights, |_, _| true).for_each(drop);
        unused
    }
}

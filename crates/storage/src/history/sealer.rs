//! Moves blocks into their segments, and prunes. Nothing else removes a copy of a block.

use std::collections::BTreeMap;
use std::io;
use std::ops::RangeInclusive;

use wulan_types::{Height, Micros, SECOND};

use super::catalog::{
    Backoff, Catalog, HeightSet, Source, clip_heights, count_heights, subtract_heights,
};
use super::copies::BlockCopies;
use super::error::ReadError;
use super::files::{FilePair, LinkRecycler, delete_empty_directories};
use super::links::{LinkPlan, Linker};
use super::local::{History, ReaderCache};
use super::logged_block::LoggedBatch;
use super::segment::Segment;
use crate::StorageConfig;
use crate::frame::FrameKind;

/// A segment that lacks shares waits this long after the last one arrived, to be written only once.
const SHARE_TIMEOUT: Micros = 5 * SECOND;

/// A segment that could not be sealed at the first attempt.
#[derive(Default)]
struct PendingSegment {
    missing_share_count: u64,
    changed_at: Micros,
    backoff: Backoff,
}

pub(crate) struct Sealer {
    linker: Linker,
    /// By first height.
    pending_segments: BTreeMap<Height, PendingSegment>,
    /// Files that have left the catalog, and have yet to be deleted.
    unused_files: Vec<FilePair>,
    released_legacy_heights: Option<HeightSet>,
    has_deleted_legacy_files: bool,
    flushed_height: Height,
    pruned_watermark: Height,
}

/// Lists the required segments that have unsealed blocks or damage, with repeats. Those in the log
/// come first, since a snapshot waits for them.
fn list_unfinished_segments(catalog: &Catalog, can_convert: bool) -> impl Iterator<Item = Segment> {
    let damaged = catalog.defects.iter().filter_map(|(source, defects)| match source {
        Source::Files(pair) if !pair.is_fragment && defects.verification.is_some() => {
            Some(pair.get_heights())
        }
        _ => None,
    });
    let unsealed = &catalog.unsealed_heights;
    let logged = unsealed.get(&Source::Log).into_iter().flat_map(HeightSet::iter).cloned();
    let others = unsealed.iter().filter(move |(source, _)| {
        **source != Source::Log && (can_convert || **source != Source::Legacy)
    });
    (logged.chain(damaged).chain(others.flat_map(|(_, heights)| heights.iter().cloned())))
        .flat_map(|heights| catalog.list_required_segments(heights))
        .filter(move |segment| can_convert || !has_legacy_blocks(catalog, segment))
}

fn contains_segment(heights: &HeightSet, segment: &Segment) -> bool {
    heights.gaps(&segment.get_heights()).next().is_none()
}

impl Sealer {
    pub fn new(config: &StorageConfig) -> Self {
        Self {
            linker: Linker::new(config),
            pending_segments: BTreeMap::new(),
            unused_files: Vec::new(),
            released_legacy_heights: None,
            has_deleted_legacy_files: false,
            flushed_height: 0,
            pruned_watermark: 0,
        }
    }

    /// Seals or repairs at most one segment, so that snapshots and pruning get their turn
    /// under any load. Returns whether more work is due. Old files are converted only
    /// if `can_convert`, since they may be deleted much later.
    pub fn run_step(
        &mut self,
        history: &History,
        can_convert: bool,
        now: Micros,
    ) -> io::Result<bool> {
        let has_ended_segment = hash_logged_blocks(history);
        let mut catalog = history.catalog.lock();
        let selected = self.select_segment(&catalog, can_convert, now);
        catalog.merging_height = (selected.map(|(segment, _)| segment))
            .filter(|own| catalog.logged_blocks.range(own.get_heights()).next().is_some())
            .map(|segment| segment.first_height - 1);
        drop(catalog);
        if let Some((segment, is_readable)) = selected {
            let pending = self.pending_segments.entry(segment.first_height).or_default();
            pending.backoff.record_attempt(now);
            if is_readable {
                self.seal_segment(history, segment)?;
            } else {
                move_to_fragments(history, Source::Legacy, segment.get_heights())?;
            }
            if !has_legacy_blocks(&history.catalog.lock(), &segment) {
                self.pending_segments.remove(&segment.first_height);
            }
        }
        self.delete_unused_files(history, &|_| Ok(()))
            .map(|()| has_ended_segment || selected.is_some())
    }

    fn release_sources(&mut self, history: &History, segment: Segment, sources: Vec<Source>) {
        let mut catalog = history.catalog.lock();
        let release_source = |source| catalog.release_heights(source, segment.get_heights());
        self.unused_files.extend(sources.into_iter().filter_map(release_source));
    }

    /// Returns a segment with work to do, and whether all its blocks are readable.
    fn select_segment(
        &mut self,
        catalog: &Catalog,
        can_convert: bool,
        now: Micros,
    ) -> Option<(Segment, bool)> {
        let mut coverage = None;
        list_unfinished_segments(catalog, can_convert).find_map(|segment| {
            let unhashed = segment.first_height.max(catalog.hashed_height + 1)..;
            let next_logged = catalog.logged_blocks.range(unhashed).next();
            if next_logged.is_some_and(|(&height, _)| height <= segment.last_height) {
                return None;
            }
            let (readable, gaps) = coverage
                .get_or_insert_with(|| (catalog.list_readable_heights(), catalog.list_gaps()));
            let is_readable = contains_segment(readable, &segment);
            if !is_readable && !has_legacy_blocks(catalog, &segment) {
                self.pending_segments.remove(&segment.first_height);
                return None;
            }
            let count = count_heights(&clip_heights(&gaps.missing_shares, &segment.get_heights()));
            let pending = self.pending_segments.entry(segment.first_height).or_default();
            if std::mem::replace(&mut pending.missing_share_count, count) != count {
                pending.changed_at = now;
            }
            let awaits_shares = count > 0 && now.abs_diff(pending.changed_at) < SHARE_TIMEOUT;
            (!awaits_shares && pending.backoff.is_due(now)).then_some((segment, is_readable))
        })
    }

    /// Merges all copies of the blocks of `segment` into its files, and releases those copies.
    fn seal_segment(&mut self, history: &History, segment: Segment) -> io::Result<()> {
        let heights = segment.get_heights();
        let catalog = history.catalog.lock();
        // A fragment that arrives during the merge is not in this list, so the next step merges it.
        let sources = catalog.list_unsealed_sources(&heights);
        let sealed = catalog.find_sealed_segment(segment.first_height);
        drop(catalog);
        // A restart finds blocks in the log that were sealed before it.
        let is_complete = sealed.filter(|pair| pair.get_heights() == heights).is_some_and(|pair| {
            history.check_files(pair).is_ok()
                && !history.catalog.lock().defects.contains_key(&Source::Files(pair))
        });
        if !is_complete {
            let pair = history.create_pair(heights, false);
            match self.link_blocks(history, pair) {
                None => history.merge_blocks(pair, &LinkPlan::default())?,
                // Shares are late under overload, when a copy of the whole segment would add to it.
                Some(plan) if history.catalog.lock().defects.contains_key(&Source::Files(pair)) => {
                    self.linker.add_pair(pair, plan)
                }
                Some(_) => {}
            }
            sealed.into_iter().for_each(|replaced| self.linker.remove_pair(replaced));
            history.reader_cache.close_readers(|&pair| Some(pair) == sealed);
        }
        self.release_sources(history, segment, sources);
        Ok(())
    }

    /// Writes `pair` with links to log files. Returns `None` if its blocks must be copied instead.
    fn link_blocks(&self, history: &History, pair: FilePair) -> Option<LinkPlan> {
        let plan = Some(self.linker.create_plan(history, pair)).filter(|plan| !plan.is_empty())?;
        if let Err(error) = history.merge_blocks(pair, &plan) {
            tracing::warn!(?pair, %error, "cannot link the log files, so the blocks are copied");
            // The copy of a segment replaces what this attempt has left.
            if pair.is_fragment {
                pair.delete_files(&history.layout).ok();
            }
            return None;
        }
        wulan_types::mark_coverage("segment_links_log_files", !pair.is_fragment);
        Some(plan)
    }

    /// Makes the log dispensable up to the snapshot at `height`, whose predecessor has
    /// `previous_height`. `skipped_batches` are the logged batches that no logged block executes.
    pub fn flush_log(
        &mut self,
        history: &History,
        previous_height: Height,
        height: Height,
        skipped_batches: Vec<LoggedBatch>,
    ) -> io::Result<()> {
        let catalog = history.catalog.lock();
        let gaps = catalog.list_gaps();
        let heights = previous_height.min(height - 1) + 1..=height;
        let has_gap = catalog.latest_height < height || gaps.overlaps_heights(&heights);
        let (readable, logged) =
            (catalog.list_readable_heights(), catalog.unsealed_heights.get(&Source::Log));
        let runs = logged.into_iter().flat_map(|logged| clip_heights(logged, &(0..=height)));
        let mut segments = Vec::from_iter(runs.flat_map(|run| catalog.list_required_segments(run)));
        drop(catalog);
        if has_gap {
            history.skipped_batches.write_batches(heights, skipped_batches)?;
        }
        // From here on the skipped heights are gaps, which keep their batches.
        history.publish_heights([super::CertifiedHeight { height, logged: None }]);
        segments.dedup();
        for segment in segments.into_iter().filter(|segment| contains_segment(&readable, segment)) {
            match self.seal_segment(history, segment) {
                Ok(()) => _ = self.pending_segments.remove(&segment.first_height),
                Err(error) => tracing::error!(?segment, %error, "cannot seal a segment"),
            }
        }
        for run in list_unsealed_heights(history, Source::Log, &(0..=height)) {
            let fragment = history.create_pair(run.clone(), true);
            if let Some(plan) = self.link_blocks(history, fragment) {
                self.linker.add_pair(fragment, plan);
                history.catalog.lock().release_heights(Source::Log, run);
            }
        }
        move_to_fragments(history, Source::Log, 0..=height)?;
        // An unreadable block had a second attempt, since the log outlasts one more snapshot.
        let abandoned_heights = 0..=std::mem::replace(&mut self.flushed_height, height);
        history.catalog.lock().release_heights(Source::Log, abandoned_heights);
        Ok(())
    }

    /// Deletes all that lies below `watermark`.
    pub fn prune_history(
        &mut self,
        history: &History,
        watermark: Height,
        recycle_links: &LinkRecycler,
    ) -> io::Result<()> {
        // A fragment below the watermark may have been written since the previous call.
        self.unused_files.extend(history.catalog.lock().prune_heights(watermark));
        self.delete_unused_files(history, recycle_links)?;
        if watermark > self.pruned_watermark {
            self.pending_segments = self.pending_segments.split_off(&watermark);
            history.request_cache.prune_files(watermark)?;
            delete_empty_directories(&history.layout)?;
            self.pruned_watermark = watermark;
        }
        Ok(())
    }

    fn delete_unused_files(
        &mut self,
        history: &History,
        recycle_links: &LinkRecycler,
    ) -> io::Result<()> {
        while let Some(pair) = self.unused_files.last() {
            history.reader_cache.close_readers(|own| own == pair);
            self.linker.remove_pair(*pair);
            pair.recycle_files(&history.layout, recycle_links)?;
            self.unused_files.pop();
        }
        history.skipped_batches.delete_unused_files(|| history.list_gaps())?;
        self.delete_legacy_files(history)
    }

    fn delete_legacy_files(&mut self, history: &History) -> io::Result<()> {
        let legacy = history.legacy.get().filter(|_| !self.has_deleted_legacy_files);
        let remaining = history.catalog.lock().unsealed_heights.get(&Source::Legacy).cloned();
        let Some((legacy, remaining)) = legacy.zip(remaining) else { return Ok(()) };
        let converted = subtract_heights(legacy.listed_heights.clone(), &remaining);
        if self.released_legacy_heights.as_ref() != Some(&converted) {
            legacy.files.release_heights(&converted)?;
            self.released_legacy_heights = Some(converted);
        }
        if remaining.is_empty() && !history.list_gaps().overlaps_heights(&(0..=legacy.max_height)) {
            legacy.files.delete_files()?;
            self.has_deleted_legacy_files = true;
        }
        Ok(())
    }
}

/// Returns whether old files have a block of `segment` that is not known to be damaged.
fn has_legacy_blocks(catalog: &Catalog, segment: &Segment) -> bool {
    catalog.unsealed_heights.get(&Source::Legacy).is_some_and(|heights| {
        let damaged = catalog.defects.get(&Source::Legacy).map(|defects| &defects.damaged);
        let heights = clip_heights(heights, &segment.get_heights());
        !damaged.into_iter().fold(heights, subtract_heights).is_empty()
    })
}

/// Hashes the keys of the logged blocks up to the end of one segment, while the blocks are in
/// memory. All members close a segment at once, so that work must not wait for it. Returns whether
/// it has reached such an end.
fn hash_logged_blocks(history: &History) -> bool {
    loop {
        let mut catalog = history.catalog.lock();
        let next = catalog.logged_blocks.range(catalog.hashed_height + 1..).next();
        let Some((&height, logged)) = next.filter(|next| *next.0 <= catalog.segmented_height)
        else {
            return false;
        };
        let (logged, ends_segment) =
            (logged.clone(), catalog.required_segments.contains_key(&height));
        catalog.hashed_height = height;
        drop(catalog);
        if logged.block_kind == FrameKind::PackedBlock {
            // Sealing reads the block again, and reports an error.
            logged.load_key_hashes(&history.layout).ok();
        }
        if ends_segment {
            return true;
        }
    }
}

fn list_unsealed_heights(
    history: &History,
    source: Source,
    bounds: &RangeInclusive<Height>,
) -> HeightSet {
    let catalog = history.catalog.lock();
    catalog.unsealed_heights.get(&source).map(|own| clip_heights(own, bounds)).unwrap_or_default()
}

/// Moves the readable blocks of `source` within `bounds` to fragments.
fn move_to_fragments(
    history: &History,
    source: Source,
    bounds: RangeInclusive<Height>,
) -> io::Result<()> {
    let heights = list_unsealed_heights(history, source, &bounds);
    let cache = ReaderCache::create_for_scan();
    let blocks = heights.into_iter().flatten().filter_map(|height| {
        match BlockCopies::new(history, &cache, height).read_encoded_block() {
            Err(error @ ReadError::Unavailable { .. }) => Some(Err(io::Error::other(error))),
            result => result.ok().map(Ok),
        }
    });
    history.write_fragments(blocks, |heights| {
        history.catalog.lock().release_heights(source, heights);
    })
}

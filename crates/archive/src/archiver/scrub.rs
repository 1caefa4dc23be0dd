//! Finds losses. Listing finds deleted files within hours, and reading finds damage within the
//! scrub period.

use std::time::{Duration, Instant};

use anyhow::Result;
use wulan_storage::history::{Segment, SegmentFile};
use wulan_types::Height;

use super::state::subtract_heights;
use super::{Archiver, POLL_INTERVAL, get_unix_time_s};
use crate::assembly::Assembler;
use crate::remote::Service;
use crate::{CheckDepth, HeightSet, Heights, SegmentCatalog};

/// One step lists the files of this many heights.
const LISTED_HEIGHT_COUNT: u64 = 100_000;
const LISTING_INTERVAL: Duration = Duration::from_secs(2);
/// A directory is also read ahead of the period, for this fraction of the time and in passes that
/// are this far apart. So damage in a small archive is soon known. Reads of a bucket cost money.
const EARLY_TIME_DIVISOR: u32 = 100;
const MIN_EARLY_PASS_INTERVAL_S: u64 = 60;
const ASSEMBLER_LIFETIME: Duration = Duration::from_secs(60);

pub(super) struct ScrubSchedule {
    /// The periodic listing descends, and continues at this height.
    next_listed_height: Height,
    listed_at: Instant,
    next_early_read_at: Instant,
    /// With the time of its creation.
    assembler: Option<(Instant, Assembler)>,
}

impl ScrubSchedule {
    pub fn new() -> Self {
        let now = Instant::now();
        Self { next_listed_height: 0, listed_at: now, next_early_read_at: now, assembler: None }
    }

    /// Follows the data directory, and keeps the proofs, which may have taken many reads.
    fn get_assembler(&mut self, archiver: &Archiver) -> Result<&mut Assembler> {
        let entry = match self.assembler.take() {
            Some(entry) if entry.0.elapsed() < ASSEMBLER_LIFETIME => entry,
            previous => {
                let mut assembler = archiver.create_local_assembler()?;
                previous.into_iter().for_each(|(_, previous)| assembler.inherit_proofs(previous));
                (Instant::now(), assembler)
            }
        };
        Ok(&mut self.assembler.insert(entry).1)
    }

    pub fn run_step(&mut self, archiver: &Archiver) -> Result<Duration> {
        let state = archiver.state.lock();
        let (unlisted, last_height) = (state.list_unlisted_heights(), state.last_height);
        drop(state);
        // The latest heights come first, because the attestation waits for them.
        if let Some(run) = unlisted.last() {
            return archiver.list_files_up_to(*run.end()).map(|_| Duration::ZERO);
        }
        if self.listed_at.elapsed() >= LISTING_INTERVAL {
            let height = Some(self.next_listed_height).filter(|&height| height > 0);
            self.next_listed_height = archiver.list_files_up_to(height.unwrap_or(last_height))?;
            self.listed_at = Instant::now();
        }
        let started_at = Instant::now();
        let reads_early =
            started_at >= self.next_early_read_at && archiver.config.get_directory().is_some();
        let assembler = self.get_assembler(archiver)?;
        let has_worked = archiver.prove_next_segment(assembler)?
            || archiver.scrub_due_segment(assembler, get_unix_time_s(), reads_early)?;
        if has_worked {
            self.next_early_read_at = started_at + started_at.elapsed() * EARLY_TIME_DIVISOR;
        }
        Ok(if has_worked { Duration::ZERO } else { POLL_INTERVAL })
    }
}

impl Archiver {
    /// Returns an assembler without peers. The upload reports an unreadable data directory.
    pub(super) fn create_local_assembler(&self) -> Result<Assembler> {
        self.create_assembler(self.member.open_history().unwrap_or_default())
    }

    pub(super) fn record_absence(&self, heights: Heights) {
        let mut state = self.state.lock();
        let damaged_count = state.counters.damaged_segment_count;
        state.record_heights(heights.clone(), Default::default());
        // The operator may delete the segments below `start_height`.
        match *heights.end() < state.start_height {
            true => state.counters.damaged_segment_count = damaged_count,
            false => tracing::warn!(?heights, "archived files are lost"),
        }
    }

    /// Checks that the files of some heights up to `last_height` exist. Returns the next lower height.
    fn list_files_up_to(&self, last_height: Height) -> Result<Height> {
        let next_height = last_height.saturating_sub(LISTED_HEIGHT_COUNT);
        let heights = next_height + 1..=last_height.max(1);
        let recorded = self.state.lock().inventory.select_heights(|_| true);
        let listed = self.store.list_segments(&heights)?.into_iter();
        let present = listed.filter(|listed| listed.has_all_files);
        let present = present.map(|listed| listed.segment.get_heights()).collect();
        self.confirm_identity()?;
        let expected = &recorded & &HeightSet::from([heights.clone()]);
        subtract_heights(expected, &present).into_iter().for_each(|run| self.record_absence(run));
        self.state.lock().listed_heights.insert(heights.clone());
        if let Err(error) = self.store.delete_staging_files(&heights, self.started_at) {
            tracing::debug!(%error, "cannot delete a staging file");
        }
        Ok(next_height)
    }

    /// Returns the segment with the recorded `height`. If there is none, it records the loss of the
    /// heights up to the next segment.
    fn find_recorded_segment(&self, height: Height) -> Result<Option<Segment>> {
        let recorded = self.state.lock().inventory.select_heights(|_| true);
        let found = self.store.find_segment(height)?;
        let next_height = found.map_or(Height::MAX, |segment| segment.first_height);
        if next_height <= height {
            return Ok(found);
        }
        self.confirm_identity()?;
        let lost = &recorded & &HeightSet::from([height..=next_height - 1]);
        lost.into_iter().for_each(|run| self.record_absence(run));
        Ok(None)
    }

    /// Checks the lowest unproven segment. Returns whether there was one.
    fn prove_next_segment(&self, assembler: &mut Assembler) -> Result<bool> {
        let Some(height) = self.state.lock().take_unchecked_height() else { return Ok(false) };
        self.prove_segment(assembler, height).map(|_| true)
    }

    /// Checks by the footers alone that a later block proves the segment with `height`, or that none
    /// refutes an inherited one, and otherwise leaves it to the repair. Returns its last height.
    fn prove_segment(&self, assembler: &mut Assembler, height: Height) -> Result<Height> {
        let Some(segment) = self.find_recorded_segment(height)? else { return Ok(height) };
        let heights = segment.get_heights();
        self.height_locks.run_exclusively(heights.clone(), || {
            let reader = self.open_segment(self.store.open_source(segment), segment);
            let id = reader.read_description(SegmentFile::Blocks).ok().map(|footer| footer.id);
            let proven_id = id.map(|_| self.prove_segment_id(assembler, segment)).transpose()?;
            self.confirm_identity()?;
            let mut state = self.state.lock();
            if state.dispute_count != assembler.dispute_count && id.is_some() {
                // The proof may rest on a disputed block, so the segment stays unchecked.
            } else if proven_id == Some(id) {
                state.record_proof(heights);
            } else if proven_id == Some(None) && state.is_inherited(&heights) {
                state.unrefuted_heights.insert(heights);
            } else {
                drop(state);
                self.inspect_segment(assembler, segment)?;
            }
            Ok(segment.last_height)
        })
    }

    /// Checks the inherited segments just below `filled_heights`, which can now prove or refute them.
    pub(super) fn prove_inherited_segments(&self, filled_heights: &HeightSet) -> Result<()> {
        let state = self.state.lock();
        let inherited =
            &state.inventory.inherited_heights & &state.inventory.select_heights(|_| true);
        drop(state);
        let assembler = &mut self.create_local_assembler()?;
        for run in inherited.iter().filter(|run| filled_heights.contains(&(run.end() + 1))) {
            let mut height = *run.start();
            while run.contains(&height) {
                height = self.prove_segment(assembler, height)? + 1;
            }
        }
        self.prove_segments(assembler)
    }

    /// Verifies the first recorded segment above `height`, and those that overlap it. Returns its last height.
    fn scrub_segment_after(
        &self,
        assembler: &mut Assembler,
        height: Height,
    ) -> Result<Option<Height>> {
        let (state, later_heights) = (self.state.lock(), height + 1..=Height::MAX);
        let next_run = state.inventory.heights.overlapping(later_heights).next();
        let Some(height) = next_run.map(|(run, _)| *run.start().max(&(height + 1))) else {
            return Ok(None);
        };
        drop(state);
        let Some(found) = self.find_recorded_segment(height)? else { return Ok(Some(height)) };
        let heights = height..=found.last_height;
        let segments = self.store.known_segments.lock().list_overlapping(&heights);
        for segment in segments {
            self.height_locks.run_exclusively(segment.get_heights(), || {
                self.inspect_segment(assembler, segment)
            })?;
        }
        Ok(Some(found.last_height))
    }

    /// Spreads a pass evenly over the period, unless it `reads_early`. Returns whether it has verified a segment.
    pub(super) fn scrub_due_segment(
        &self,
        assembler: &mut Assembler,
        unix_time_s: u64,
        reads_early: bool,
    ) -> Result<bool> {
        let mut state = self.state.lock();
        let inventory = &mut state.inventory;
        // A clock that was ahead must not suspend the scrub.
        let started_at =
            inventory.scrub_started_at.map_or(unix_time_s, |time| time.min(unix_time_s));
        inventory.scrub_started_at = Some(started_at);
        let due_fraction = (unix_time_s - started_at) as f64 / self.config.scrub_period_s as f64;
        let due_height = (inventory.get_last_height() as f64 * due_fraction) as Height;
        let scrubbed_height = inventory.scrubbed_height;
        drop(state);
        let is_early = reads_early && unix_time_s - started_at >= MIN_EARLY_PASS_INTERVAL_S;
        if scrubbed_height >= due_height && due_fraction < 1.0 && !is_early {
            return Ok(false);
        }
        let last_height = self.scrub_segment_after(assembler, scrubbed_height)?;
        let mut state = self.state.lock();
        state.inventory.scrubbed_height = last_height.unwrap_or(0);
        if last_height.is_none() {
            state.inventory.previous_scrub_started_at = Some(started_at);
            state.inventory.scrub_started_at = Some(unix_time_s);
            state.counters.scrub_pass_count += 1;
        }
        Ok(last_height.is_some())
    }

    pub(super) fn prove_segments(&self, assembler: &mut Assembler) -> Result<()> {
        while self.prove_next_segment(assembler)? {}
        Ok(())
    }

    /// Checks the whole archive without a pause.
    pub(super) fn find_losses(&self, depth: CheckDepth) -> Result<()> {
        self.compare_stored_segments()?;
        self.compare_with_ledger(&self.member.open_history().unwrap_or_default());
        let mut height = self.state.lock().last_height;
        while height > 0 {
            height = self.list_files_up_to(height)?;
        }
        let assembler = &mut self.create_local_assembler()?;
        self.prove_segments(assembler)?;
        while depth == CheckDepth::Contents
            && let Some(last_height) = self.scrub_segment_after(assembler, height)?
        {
            height = last_height;
        }
        Ok(())
    }
}

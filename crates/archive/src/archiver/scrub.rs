//! Finds losses. Listing finds deleted files within hours, and reading finds damage within the
//! scrub period.

use std::time::{Duration, Instant};

use anyhow::Result;
use wulan_types::Height;

use super::state::subtract_heights;
use super::{Archiver, POLL_INTERVAL, get_unix_time_s};
use crate::remote::Service;
use crate::{CheckDepth, HeightSet, Heights, SegmentCatalog};

/// One step lists the files of this many heights.
const LISTED_HEIGHT_COUNT: u64 = 100_000;
const LISTING_INTERVAL: Duration = Duration::from_secs(2);

pub(super) struct ScrubSchedule {
    /// The periodic listing descends, and continues at this height.
    next_listed_height: Height,
    listed_at: Instant,
}

impl ScrubSchedule {
    pub fn new() -> Self {
        Self { next_listed_height: 0, listed_at: Instant::now() }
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
        let has_worked = archiver.scrub_due_segment(get_unix_time_s())?;
        Ok(if has_worked { Duration::ZERO } else { POLL_INTERVAL })
    }
}

impl Archiver {
    fn record_absence(&self, heights: Heights) {
        tracing::warn!(?heights, "archived files are lost");
        self.state.lock().record_segment(heights, None);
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
        self.state.lock().listed_heights.insert(heights);
        Ok(next_height)
    }

    /// Verifies the first recorded segment above `height`, and returns its last height.
    fn scrub_segment_after(&self, height: Height) -> Result<Option<Height>> {
        let (state, later_heights) = (self.state.lock(), height + 1..=Height::MAX);
        let next_run = state.inventory.heights.overlapping(later_heights).next();
        let Some(height) = next_run.map(|(run, _)| *run.start().max(&(height + 1))) else {
            return Ok(None);
        };
        drop(state);
        let Some(segment) = self.store.find_segment(height)? else { return Ok(None) };
        self.height_locks
            .run_exclusively(segment.get_heights(), || self.inspect_segment(segment))?;
        Ok(Some(segment.last_height))
    }

    /// Spreads a pass evenly over the period. Returns whether it has verified a segment.
    pub(super) fn scrub_due_segment(&self, unix_time_s: u64) -> Result<bool> {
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
        if scrubbed_height >= due_height && due_fraction < 1.0 {
            return Ok(false);
        }
        let last_height = self.scrub_segment_after(scrubbed_height)?;
        let mut state = self.state.lock();
        state.inventory.scrubbed_height = last_height.unwrap_or(0);
        if last_height.is_none() {
            state.inventory.previous_scrub_started_at = Some(started_at);
            state.inventory.scrub_started_at = Some(unix_time_s);
            state.counters.scrub_pass_count += 1;
        }
        Ok(last_height.is_some())
    }

    /// Checks the whole archive without a pause.
    pub(super) fn find_losses(&self, depth: CheckDepth) -> Result<()> {
        let mut height = self.state.lock().last_height;
        while height > 0 {
            height = self.list_files_up_to(height)?;
        }
        while depth == CheckDepth::Contents
            && let Some(last_height) = self.scrub_segment_after(height)?
        {
            height = last_height;
        }
        Ok(())
    }
}

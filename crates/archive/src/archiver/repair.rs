//! Fetches what the archive lacks from the data directory and from other members' archives.

use std::time::{Duration, Instant};

use anyhow::{Result, anyhow};
use wulan_types::Height;

use super::state::subtract_heights;
use super::{Archiver, POLL_INTERVAL};
use crate::assembly::Peers;
use crate::{CheckDepth, CheckResult, HeightSet};

const MIN_RETRY_DELAY: Duration = Duration::from_secs(2);
const MAX_RETRY_DELAY: Duration = Duration::from_secs(3_600);
/// Passes that gain nothing take at most this fraction of the time.
const FAILED_TIME_DIVISOR: u32 = 5;
/// The replica never seals a segment with a lost block. Its other blocks are archived after this.
const UNSEALED_TIMEOUT: Duration = Duration::from_secs(600);
/// Leaves room for sums of heights.
const MAX_HEIGHT: Height = Height::MAX / 2;

pub(super) struct RepairSchedule {
    next_pass_at: Instant,
    /// The heights that waited for their upload at `pending_since`.
    pending_heights: HeightSet,
    pending_since: Instant,
    /// Of the latest pass.
    error: Option<String>,
}

impl RepairSchedule {
    pub fn new() -> Self {
        let now = Instant::now();
        Self {
            next_pass_at: now,
            pending_heights: HeightSet::new(),
            pending_since: now,
            error: None,
        }
    }

    pub fn run_step(&mut self, archiver: &Archiver) -> Result<Duration> {
        let result = match archiver.run_requested_check() {
            None if Instant::now() >= self.next_pass_at => Some(self.run_pass(archiver)),
            result => result,
        };
        if let Some(result) = result {
            self.error = result.err().map(|error| format!("{error:#}"));
        }
        self.error.clone().map_or(Ok(POLL_INTERVAL), |error| Err(anyhow!(error)))
    }

    fn run_pass(&mut self, archiver: &Archiver) -> Result<()> {
        let (started_at, state) = (Instant::now(), archiver.state.lock());
        let (incomplete, mut skipped) =
            (state.list_incomplete_heights(), state.list_heights_to_upload());
        drop(state);
        if self.pending_since.elapsed() >= UNSEALED_TIMEOUT {
            let overdue = std::mem::replace(&mut self.pending_heights, skipped.clone());
            (skipped, self.pending_since) = (subtract_heights(skipped, &overdue), started_at);
        }
        let heights = subtract_heights(incomplete, &skipped);
        if heights.is_empty() {
            return Ok(());
        }
        let result = archiver.repair_heights(&heights);
        let remaining = &archiver.state.lock().list_incomplete_heights() & &heights;
        let failed_time = if remaining == heights { started_at.elapsed() } else { Duration::ZERO };
        let delay = (failed_time * FAILED_TIME_DIVISOR).clamp(MIN_RETRY_DELAY, MAX_RETRY_DELAY);
        self.next_pass_at = Instant::now() + delay;
        result.map(drop)
    }
}

impl Archiver {
    /// Returns the count of peers that have not failed. An error in one run does not end the pass.
    fn repair_heights(&self, heights: &HeightSet) -> Result<usize> {
        // The upload reports an unreadable data directory.
        let mut assembler =
            self.create_assembler(self.member.open_history().unwrap_or_default())?;
        let change_count = assembler.key_history.get_change_count();
        let catalogs = self.member.connect_to_peers(&assembler.key_history)?;
        assembler.peers = Peers::new(catalogs, self.member.get_identity().cluster_id);
        let results = heights.iter().map(|run| self.archive_heights(&mut assembler, run.clone()));
        Vec::from_iter(results).into_iter().collect::<Result<()>>()?;
        // The restored blocks may name new keys or addresses of the peers that were unreachable.
        if self.merge_key_history(&assembler.key_history)?.get_change_count() > change_count {
            drop(assembler);
            return self.repair_heights(heights);
        }
        Ok(assembler.peers.count_usable_peers())
    }

    /// Also asks the peers for later segments, which an old or empty data directory does not name.
    fn check_all_heights(&self, depth: CheckDepth) -> Result<usize> {
        self.find_losses(depth)?;
        let local = self.member.open_history().unwrap_or_default();
        let mut state = self.state.lock();
        state.record_local_history(&local);
        let mut heights = state.list_incomplete_heights();
        heights.insert(state.start_height.max(state.last_height + 1).min(MAX_HEIGHT)..=MAX_HEIGHT);
        drop(state);
        let peer_count = self.repair_heights(&heights)?;
        self.watch_location().map(|()| peer_count)
    }

    /// Returns `None` if no check is requested.
    pub(super) fn run_requested_check(&self) -> Option<Result<()>> {
        let mut state = self.state.lock();
        let (depth, number) = (state.requested_check.take()?, state.check_count);
        drop(state);
        let result = self.check_all_heights(depth);
        self.state.lock().counters.last_check = Some(CheckResult {
            number,
            answered_peer_count: *result.as_ref().unwrap_or(&0) as u32,
            error: result.as_ref().err().map(|error| format!("{error:#}")),
        });
        Some(result.map(drop))
    }
}

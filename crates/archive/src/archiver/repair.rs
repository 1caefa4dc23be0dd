//! Fetches what the archive lacks from the data directory and from other members' archives.

use std::time::{Duration, Instant};

use anyhow::{Result, anyhow};
use wulan_storage::history::Segment;

use super::state::subtract_heights;
use super::{Archiver, MAX_HEIGHT, POLL_INTERVAL};
use crate::assembly::Peers;
use crate::remote::Service;
use crate::{CheckDepth, CheckResult, HeightSet};

const MIN_RETRY_DELAY: Duration = Duration::from_secs(2);
const MAX_RETRY_DELAY: Duration = Duration::from_secs(3_600);
/// Passes that gain nothing take at most this fraction of the time.
const FAILED_TIME_DIVISOR: u32 = 5;
/// The replica never seals a segment with a lost block. Its other blocks are archived after this.
const UNSEALED_TIMEOUT: Duration = Duration::from_secs(600);
/// The time that a peer may take without supplying verified data. One that exceeds the first may be
/// the only source, so it gets the second if anything is still lacking.
const PEER_TIMEOUTS: [Duration; 2] = [Duration::from_secs(10), Duration::from_secs(60)];
/// The interval at which the peers are asked for the optional heights doubles within these bounds.
const MIN_OPTIONAL_INTERVAL: Duration = Duration::from_secs(2);
const MAX_OPTIONAL_INTERVAL: Duration = Duration::from_secs(86_400);

pub(super) struct RepairSchedule {
    next_pass_at: Instant,
    /// What the latest pass has left incomplete. Another loss need not wait for `next_pass_at`.
    failed_heights: HeightSet,
    finished_at: Instant,
    next_optional_pass_at: Instant,
    optional_interval: Duration,
    /// Those of the latest call. A new loss need not wait for `next_optional_pass_at`.
    optional_heights: HeightSet,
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
            failed_heights: HeightSet::new(),
            finished_at: now,
            next_optional_pass_at: now,
            optional_interval: MIN_OPTIONAL_INTERVAL,
            optional_heights: HeightSet::new(),
            pending_heights: HeightSet::new(),
            pending_since: now,
            error: None,
        }
    }

    pub fn run_step(&mut self, archiver: &Archiver) -> Result<Duration> {
        let result = match archiver.run_requested_check() {
            None => self.run_pass(archiver),
            result => result,
        };
        if let Some(result) = result {
            self.error = result.err().map(|error| format!("{error:#}"));
        }
        self.error.clone().map_or(Ok(POLL_INTERVAL), |error| Err(anyhow!(error)))
    }

    /// Returns `None` if no pass is due.
    fn run_pass(&mut self, archiver: &Archiver) -> Option<Result<()>> {
        let (started_at, incomplete) = (Instant::now(), archiver.list_heights_to_repair());
        let state = archiver.state.lock();
        let (optional, mut skipped) =
            (state.list_optional_heights(), state.list_heights_to_upload());
        drop(state);
        let previous = std::mem::replace(&mut self.optional_heights, optional.clone());
        if !subtract_heights(optional.clone(), &previous).is_empty() {
            (self.next_optional_pass_at, self.optional_interval) =
                (started_at, MIN_OPTIONAL_INTERVAL);
        }
        let new_losses = subtract_heights(incomplete.clone(), &(&skipped | &self.failed_heights));
        if started_at < self.next_pass_at
            && (new_losses.is_empty() || started_at < self.finished_at + MIN_RETRY_DELAY)
        {
            return None;
        }
        if self.pending_since.elapsed() >= UNSEALED_TIMEOUT {
            let overdue = std::mem::replace(&mut self.pending_heights, skipped.clone());
            (skipped, self.pending_since) = (subtract_heights(skipped, &overdue), started_at);
        }
        let mut heights = subtract_heights(incomplete, &skipped);
        if optional.is_empty() {
            self.optional_interval = MIN_OPTIONAL_INTERVAL;
        } else if started_at >= self.next_optional_pass_at {
            self.next_optional_pass_at = started_at + self.optional_interval;
            self.optional_interval = MAX_OPTIONAL_INTERVAL.min(2 * self.optional_interval);
            heights.extend(optional);
        }
        if heights.is_empty() {
            return Some(Ok(()));
        }
        let result = archiver.repair_heights(&heights);
        self.failed_heights = &archiver.list_heights_to_repair() & &heights;
        let has_failed = self.failed_heights == heights;
        let failed_time = if has_failed { started_at.elapsed() } else { Duration::ZERO };
        let delay = (failed_time * FAILED_TIME_DIVISOR).clamp(MIN_RETRY_DELAY, MAX_RETRY_DELAY);
        self.finished_at = Instant::now();
        self.next_pass_at = self.finished_at + delay;
        Some(result.map(drop))
    }
}

impl Archiver {
    fn list_heights_to_repair(&self) -> HeightSet {
        let suspects = self.store.known_segments.lock().list_suspects();
        let mut heights = self.state.lock().list_incomplete_heights();
        heights.extend(suspects.iter().map(Segment::get_heights));
        heights
    }

    /// Returns the count of peers that have not failed.
    fn repair_heights(&self, heights: &HeightSet) -> Result<usize> {
        let (result, has_slow_peer) = self.run_repair_round(heights, PEER_TIMEOUTS[0])?;
        let state = self.state.lock();
        let lacking =
            subtract_heights(state.list_incomplete_heights(), &state.list_heights_to_upload());
        drop(state);
        match has_slow_peer && heights.iter().any(|run| lacking.overlaps(run)) {
            true => self.run_repair_round(heights, PEER_TIMEOUTS[1])?.0,
            false => result,
        }
    }

    /// An error in one run does not end the round. Also returns whether a peer has timed out.
    fn run_repair_round(
        &self,
        heights: &HeightSet,
        peer_timeout: Duration,
    ) -> Result<(Result<usize>, bool)> {
        self.compare_stored_segments()?;
        self.compare_with_ledger(&self.member.open_history().unwrap_or_default());
        let mut assembler = self.create_local_assembler()?;
        let anchored_heights = assembler.proven_heights.clone();
        let change_count = assembler.key_history.get_change_count();
        let catalogs = self.member.connect_to_peers(&assembler.key_history)?;
        assembler.peers = Peers::new(catalogs, self.member.get_identity().cluster_id, peer_timeout);
        let runs = heights.iter().map(|run| self.archive_heights(&mut assembler, run.clone()));
        let mut results = Vec::from_iter(runs);
        let mut suspects = self.store.known_segments.lock().list_suspects();
        let without_payloads = &self.state.lock().list_heights_without_payloads() & heights;
        for run in without_payloads {
            suspects.extend(self.store.list_segments(&run)?.into_iter().map(|own| own.segment));
        }
        suspects.retain(|segment| heights.overlaps(&segment.get_heights()));
        for segment in suspects {
            self.confirm_identity()?;
            results.push(self.height_locks.run_exclusively(segment.get_heights(), || {
                // The listing forgets a segment that an operator has deleted.
                let listed = self.store.list_segments(&segment.get_heights())?;
                let is_listed = listed.iter().any(|own| own.segment == segment);
                if is_listed { self.repair_segment(&mut assembler, segment) } else { Ok(()) }
            }));
        }
        // The restored blocks may name new keys or addresses of the peers that were unreachable.
        self.update_assembler(&mut assembler)?;
        if assembler.key_history.get_change_count() > change_count {
            self.prove_segments(&mut self.create_local_assembler()?)?;
            drop(assembler);
            return self
                .run_repair_round(&(heights | &self.list_heights_to_repair()), peer_timeout);
        }
        if !self.state.lock().inventory.inherited_heights.is_empty() {
            let filled = subtract_heights(assembler.proven_heights.clone(), &anchored_heights);
            results.push(self.prove_inherited_segments(&filled));
        }
        let result = results.into_iter().collect::<Result<()>>();
        Ok((result.map(|()| assembler.peers.count_usable_peers()), assembler.peers.has_slow_peer()))
    }

    /// Also asks the peers for later segments, which an old or empty data directory does not name.
    fn check_all_heights(&self, depth: CheckDepth) -> Result<usize> {
        // A replaced inventory would otherwise void the check while it runs.
        _ = self.watch_location();
        self.find_losses(depth)?;
        let local = self.member.open_history().unwrap_or_default();
        self.state.lock().record_local_history(&local);
        let (mut heights, state) = (self.list_heights_to_repair(), self.state.lock());
        heights.extend(state.list_optional_heights());
        let later_heights = HeightSet::from([(state.last_height + 1).min(MAX_HEIGHT)..=MAX_HEIGHT]);
        heights.extend(later_heights.clone());
        drop(state);
        let mut result = self.repair_heights(&heights);
        // The peers do not upload their latest segment at the same instant.
        let incomplete = &self.list_heights_to_repair() & &later_heights;
        let last_height = self.state.lock().last_height;
        if result.is_ok() && incomplete.contains(&last_height) {
            std::thread::sleep(MIN_RETRY_DELAY);
            result = self.repair_heights(&incomplete);
        }
        let unreadable_time =
            self.state.lock().unreadable_since.values().max().map(Instant::elapsed);
        let delay = unreadable_time.and_then(|time| self.unreadable_timeout.checked_sub(time));
        if let Some(delay) = delay.filter(|_| result.is_err()) {
            std::thread::sleep(delay);
            result = self.repair_heights(&heights);
        }
        self.watch_location().and(result)
    }

    /// Returns `None` if no check is requested.
    pub(super) fn run_requested_check(&self) -> Option<Result<()>> {
        let mut state = self.state.lock();
        let (depth, number) = (state.requested_check.take()?, state.check_count);
        drop(state);
        let result = self.check_all_heights(depth);
        let error = match &result {
            Ok(count) if depth == CheckDepth::Contents => self.describe_missing_payloads(*count),
            Ok(_) => None,
            Err(error) => Some(format!("{error:#}")),
        };
        let answered_peer_count = *result.as_ref().unwrap_or(&0) as u32;
        self.state.lock().counters.last_check =
            Some(CheckResult { number, answered_peer_count, error });
        Some(result.map(drop))
    }

    /// An earlier release may have deleted all copies, but only the answers of all peers show that.
    fn describe_missing_payloads(&self, answered_count: usize) -> Option<String> {
        let peer_count = self.key_history.lock().get_committee().get_size() - 1;
        let heights = self.state.lock().list_heights_without_payloads();
        let (first_height, last_height) = (heights.first()?.start(), heights.last()?.end());
        (answered_count < peer_count).then(|| format!(
            "blocks between {first_height} and {last_height} lack the remittances of `partial` batches, and only {answered_count} of {peer_count} other members' archives answered"
        ))
    }
}

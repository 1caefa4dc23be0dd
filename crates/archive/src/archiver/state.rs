//! What the archiver's threads know, and the status that follows from it.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use rangemap::RangeInclusiveMap;
use wulan_storage::history::Segment;
use wulan_types::Height;

use crate::assembly::Assembler;
use crate::store::{Completeness, Inventory};
use crate::{ArchiveStatus, CheckDepth, HeightSet, Heights, LocalHistory};

/// A location that hangs is unavailable after this long.
pub(super) const MAX_CONFIRMATION_AGE: Duration = Duration::from_secs(5);
/// A listing may have omitted a segment, so its heights count as unavailable for this long.
const LOSS_TIMEOUT: Duration = Duration::from_secs(300);
/// Between the own clock and ledger time.
pub(super) const MAX_SKEW_S: u64 = 60;

#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Task {
    Monitor,
    Upload,
    Repair,
    Scrub,
}

#[derive(Default)]
pub(super) struct State {
    pub inventory: Inventory,
    /// What the location holds, or `None` before the first read.
    pub saved_inventory: Option<Inventory>,
    /// When the location last showed the member's identity. `None` after a failure.
    pub confirmed_at: Option<Instant>,
    /// The heights whose files have been seen since the location became available. The inventory
    /// alone does not suffice for an attestation, since a copy of an archive may be incomplete.
    pub listed_heights: HeightSet,
    /// The heights that the upload leaves to the repair.
    pub attempted_heights: HeightSet,
    /// From the data directory's watermark to the end of its last sealed segment.
    retained_heights: HeightSet,
    /// The highest block that is known to belong in the archive.
    pub last_height: Height,
    pub start_height: Height,
    /// The data directory's, or 0 until that has been readable.
    pub watermark: Height,
    /// Inherited heights that no block proves or refutes. They count as proven only once all
    /// segments are checked, since a forgery above them would discredit them.
    pub unrefuted_heights: HeightSet,
    /// The block with the latest key change. Only current keys can certify a later one.
    pub last_change_height: Height,
    /// The end of the data directory's segments at the latest comparison, or of an imported archive.
    pub compared_height: Height,
    /// A proof is void if this count has changed since it began.
    pub dispute_count: u64,
    /// Counts the inventories that this process has read, and not written.
    pub adopted_inventory_count: u64,
    /// When this process took each height from a peer, in seconds since the Unix epoch.
    pub fetched_at: RangeInclusiveMap<Height, u64>,
    /// When each height that the inventory had was found to be lost.
    lost_at: RangeInclusiveMap<Height, Instant>,
    pub unreadable_since: BTreeMap<Segment, Instant>,
    pub inventory_unreadable_since: Option<Instant>,
    pub errors: BTreeMap<Task, String>,
    pub requested_check: Option<CheckDepth>,
    pub check_count: u64,
    /// Only its counters are maintained.
    pub counters: ArchiveStatus,
}

pub(super) fn subtract_heights(mut heights: HeightSet, removed: &HeightSet) -> HeightSet {
    removed.iter().for_each(|run| heights.remove(run.clone()));
    heights
}

pub(super) fn create_set(heights: Heights) -> HeightSet {
    Some(heights).into_iter().filter(|heights| !heights.is_empty()).collect()
}

impl State {
    pub fn is_available(&self) -> bool {
        self.confirmed_at.is_some_and(|time| time.elapsed() < MAX_CONFIRMATION_AGE)
    }

    pub fn record_local_history(&mut self, local: &LocalHistory) {
        let sealed_height = local.sealed_segments.last().map_or(0, |segment| segment.last_height);
        self.watermark = self.watermark.max(local.watermark);
        self.retained_heights = create_set(local.watermark.max(1)..=sealed_height);
        self.last_height =
            self.last_height.max(sealed_height).max(local.watermark.saturating_sub(1));
    }

    /// Adopts the location's inventory. If that is not the one that this process has written, the
    /// volume was replaced, and only what both records agree on counts as verified.
    pub fn record_stored_inventory(&mut self, mut stored: Inventory) {
        let saved = self.saved_inventory.replace(stored.clone());
        let current = create_set(self.last_change_height + 1..=Height::MAX);
        let certified = subtract_heights(current.clone(), &stored.disputed_heights);
        stored.proven_heights.extend(&stored.select_heights(|_| true) & &certified);
        self.adopted_inventory_count += 1;
        stored.inherited_heights = subtract_heights(stored.inherited_heights, &certified);
        if saved.is_some() {
            self.inventory.inherited_heights =
                &self.inventory.inherited_heights & &stored.inherited_heights;
            self.inventory.suspended_heights.clear();
            self.inventory.has_coded_batches |= stored.has_coded_batches;
            self.inventory.disputed_heights.extend(stored.disputed_heights.clone());
            self.inventory.uncompared_height =
                Some(self.inventory.get_uncompared_height().max(stored.get_uncompared_height()));
            let complete = stored.select_heights(|level| level == Completeness::Remittances);
            complete.gaps(&(0..=Height::MAX)).for_each(|gap| self.remove_heights(gap));
            self.inventory.proven_heights = &self.inventory.proven_heights & &stored.proven_heights;
        } else {
            self.inventory = stored;
        }
        self.last_height = self.last_height.max(self.inventory.get_last_height());
        self.listed_heights.clear();
    }

    fn remove_heights(&mut self, heights: Heights) {
        let lost = &self.inventory.select_heights(|_| true) & &create_set(heights.clone());
        let now = Instant::now();
        self.lost_at.extend(lost.into_iter().map(|run| (run, now)));
        self.inventory.heights.remove(heights);
    }

    /// Returns whether one of `heights` is archived, or was until recently.
    pub fn may_have_heights(&self, heights: &Heights) -> bool {
        self.inventory.heights.overlaps(heights)
            || self.lost_at.overlapping(heights).any(|(_, time)| time.elapsed() < LOSS_TIMEOUT)
    }

    /// Returns whether retired keys may have forged a stored block of `heights`.
    pub fn may_be_forged(&self, heights: &Heights) -> bool {
        let mut unproven = self.inventory.proven_heights.gaps(heights);
        unproven.next().is_some_and(|gap| *gap.start() <= self.last_change_height)
    }

    /// Returns whether a stored block of `heights` may belong to an abandoned chain.
    pub fn may_be_abandoned(&self, heights: &Heights) -> bool {
        *heights.start() <= self.inventory.get_uncompared_height()
            || self.inventory.list_unresolved_heights().overlaps(heights)
    }

    pub fn is_inherited(&self, heights: &Heights) -> bool {
        self.inventory.inherited_heights.gaps(heights).next().is_none()
    }

    /// Lists the heights that may prove or refute other blocks.
    pub fn list_anchored_heights(&self) -> HeightSet {
        subtract_heights(self.inventory.proven_heights.clone(), &self.inventory.inherited_heights)
    }

    pub fn inform_assembler(&self, assembler: &mut Assembler) {
        assembler.proven_heights = self.list_anchored_heights();
        assembler.record_disputes(self.dispute_count, &self.inventory.disputed_heights);
    }

    pub fn record_proof(&mut self, heights: Heights) {
        if self.inventory.suspended_heights.contains(heights.end()) {
            // The lower heights precede the fork, also those below a gap, which nothing can prove.
            let lower = 1..=*heights.end();
            let released = &self.inventory.suspended_heights & &create_set(lower.clone());
            self.inventory.inherited_heights.extend(released);
            self.inventory.suspended_heights.remove(lower);
        }
        self.inventory.inherited_heights.remove(heights.clone());
        self.inventory.proven_heights.insert(heights);
    }

    /// Discards the proofs of what was fetched after a key change at `unix_time_s`, without knowing it.
    pub fn revoke_fetched_proofs(&mut self, unix_time_s: u64) {
        let late = self.fetched_at.iter().filter(|(_, time)| *time + MAX_SKEW_S >= unix_time_s);
        let late = HeightSet::from_iter(late.map(|(run, _)| run.clone()));
        for run in &late & &create_set(1..=self.last_change_height) {
            self.inventory.inherited_heights.remove(run.clone());
            self.inventory.proven_heights.remove(run);
        }
    }

    /// A forgery may span several segments, so the inherited heights just below it need a proof too.
    pub fn record_forgery(&mut self, heights: Heights) {
        let run = self.inventory.inherited_heights.get(heights.start()).unwrap_or(&heights);
        let heights = *run.start()..=*heights.end();
        self.inventory.inherited_heights.remove(heights.clone());
        self.inventory.proven_heights.remove(heights.clone());
        self.unrefuted_heights.remove(heights);
    }

    pub fn record_dispute(&mut self, heights: &HeightSet) {
        let inventory = &mut self.inventory;
        let suspended = &inventory.proven_heights & heights;
        if !suspended.is_empty() {
            inventory.suspended_heights = suspended;
        }
        for run in heights.iter() {
            inventory.inherited_heights.remove(run.clone());
            inventory.proven_heights.remove(run.clone());
            inventory.disputed_heights.insert(run.clone());
            self.dispute_count += 1;
        }
    }

    /// Returns the lowest unproven height that awaits its check. After the last check, it accepts
    /// the unrefuted ones.
    pub fn take_unchecked_height(&mut self) -> Option<Height> {
        let unrefuted = &self.unrefuted_heights & &self.inventory.inherited_heights;
        let unchecked = subtract_heights(self.list_unproven_heights(), &unrefuted);
        if unchecked.is_empty() {
            self.inventory.proven_heights.extend(unrefuted);
            self.unrefuted_heights.clear();
        }
        unchecked.first().map(|run| *run.start())
    }

    /// Records the result of reading `heights`. Those outside `verified` have lost blocks or shares.
    pub fn record_heights(
        &mut self,
        heights: Heights,
        verified: RangeInclusiveMap<Height, Completeness>,
    ) {
        let mut previous = self.inventory.heights.overlapping(&heights);
        let has_loss = previous.any(|(run, &level)| {
            verified.get(run.start().max(heights.start())).copied() < Some(level)
        });
        self.counters.damaged_segment_count += u64::from(has_loss);
        verified.gaps(&heights).for_each(|gap| self.remove_heights(gap));
        for (run, completeness) in verified {
            self.lost_at.remove(run.clone());
            self.inventory.heights.insert(run, completeness);
        }
        self.last_height = self.last_height.max(*heights.end());
        self.attempted_heights.insert(heights.clone());
        self.listed_heights.insert(heights);
    }

    /// Lists the heights that belong in the archive and are below `expected`.
    fn list_heights_below(&self, expected: Completeness) -> HeightSet {
        let mut required = create_set(self.start_height..=self.last_height);
        required.extend(self.inventory.select_heights(|_| true));
        subtract_heights(required, &self.inventory.select_heights(|level| level >= expected))
    }

    pub fn list_incomplete_heights(&self) -> HeightSet {
        self.list_heights_below(Completeness::Remittances)
    }

    /// Lists the heights for which the data directory has a sealed segment, or is to get one.
    pub fn list_heights_to_upload(&self) -> HeightSet {
        let absent = &self.list_heights_below(Completeness::Blocks) & &self.retained_heights;
        subtract_heights(absent, &self.attempted_heights)
    }

    pub fn list_unlisted_heights(&self) -> HeightSet {
        subtract_heights(self.inventory.select_heights(|_| true), &self.listed_heights)
    }

    /// Lists the heights that an earlier release has verified without regard to retired keys.
    pub fn list_unproven_heights(&self) -> HeightSet {
        subtract_heights(self.inventory.select_heights(|_| true), &self.inventory.proven_heights)
    }

    pub fn list_heights_without_payloads(&self) -> HeightSet {
        &self.inventory.heights_without_payloads & &self.inventory.select_heights(|_| true)
    }

    /// Lists the heights of which a peer may have more, and which are not reported: those below
    /// `start_height`, and those without the payloads of a `partial` batch.
    pub fn list_optional_heights(&self) -> HeightSet {
        let heights = create_set(1..=self.last_height.min(self.start_height - 1));
        let mut heights = subtract_heights(heights, &self.inventory.select_heights(|_| true));
        heights.extend(self.list_heights_without_payloads());
        heights
    }

    pub fn create_status(&self, unix_time_s: u64) -> ArchiveStatus {
        let (inventory, to_upload) = (&self.inventory, self.list_heights_to_upload());
        let list_runs = |heights: HeightSet| Vec::from_iter(heights);
        let incomplete = self.list_incomplete_heights();
        let list_level = |expected| {
            list_runs(&inventory.select_heights(|level| level == expected) & &incomplete)
        };
        let verified = inventory.select_heights(|level| level >= Completeness::Share);
        let absent = self.list_heights_below(Completeness::Blocks);
        let is_available = self.is_available();
        let uncompared = create_set(1..=inventory.get_uncompared_height());
        let unconfirmed = &(&self.list_unlisted_heights() | &self.list_unproven_heights())
            | &(&inventory.select_heights(|_| true) & &uncompared);
        let ahead = &verified & &create_set(self.compared_height + 1..=Height::MAX);
        let describe_dispute = |run: &Heights| {
            let (first_height, last_height) = (run.start(), run.end());
            format!(
                "the blocks {first_height} to {last_height} may belong to an abandoned chain, and no source has proven or replaced them; see \"Continuing from old copies\" in docs/backup.md"
            )
        };
        let scrubbed_at = inventory.previous_scrub_started_at.or(inventory.scrub_started_at);
        ArchiveStatus {
            is_available,
            error: (self.errors.values().next().cloned())
                .or_else(|| (!is_available).then(|| "the location does not answer".into()))
                .or_else(|| {
                    (&inventory.list_unresolved_heights() & &absent).first().map(describe_dispute)
                }),
            archived_heights: match is_available {
                true => list_runs(subtract_heights(verified, &unconfirmed)),
                false => Vec::new(),
            },
            pending_heights: list_runs(&(&to_upload | &unconfirmed) | &ahead),
            missing_heights: list_runs(subtract_heights(absent, &to_upload)),
            heights_without_share: list_level(Completeness::Blocks),
            heights_without_remittances: list_level(Completeness::Share),
            scrub_age_s: scrubbed_at.map_or(0, |time| unix_time_s.saturating_sub(time)),
            ..self.counters.clone()
        }
    }
}

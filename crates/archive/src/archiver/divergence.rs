//! Compares the archive with the data directory, and each segment with its ancestors.
//!
//! An attestation names only heights, so a disputed segment is neither attested nor
//! served until a later block proves it. The repair replaces it if a source has the ledger's blocks.

use std::time::Instant;

use anyhow::Result;
use wulan_storage::history::{ReadError, Segment};
use wulan_types::{Digest, Height};

use super::state::{create_set, subtract_heights};
use super::{Archiver, MAX_HEIGHT, MONITOR_INTERVAL};
use crate::remote::Service;
use crate::{ArchiveStore, HeightSet, LocalHistory};

/// The heights that have been compared are served after each step of this many segments.
const STEP_SEGMENT_COUNT: usize = 1_024;

fn read_local_digest(local: &LocalHistory, height: Height) -> Option<Digest> {
    local.readers.iter().find_map(|reader| match height < local.watermark {
        true => Some(reader.read_block_only(height + 1).ok()?.header.parent),
        false => reader.read_header_digests(height..=height).ok()?.pop(),
    })
}

impl Archiver {
    fn record_dispute(&self, heights: &HeightSet) {
        for run in heights.iter() {
            tracing::warn!(heights = ?run, "the archive may have blocks of an abandoned chain");
        }
        self.state.lock().record_dispute(heights);
    }

    fn select_view(&self, visible_heights: &HeightSet) -> ArchiveStore {
        self.store.hide_heights(visible_heights.gaps(&(1..=Height::MAX)).collect())
    }

    /// The replica may attest the heights up to the last sealed one only after this.
    pub(super) fn compare_with_ledger(&self, local: &LocalHistory) {
        self.check_restorations(local);
        self.compare_latest_header(local);
        let sealed_height = local.sealed_segments.last().map_or(0, |segment| segment.last_height);
        let compared_height = &mut self.state.lock().compared_height;
        *compared_height =
            (*compared_height).max(sealed_height).max(local.watermark.saturating_sub(1));
    }

    /// Disputes what the archive had above a restored copy, unless the data directory has its last block.
    fn check_restorations(&self, local: &LocalHistory) {
        let sealed_height = local.sealed_segments.last().map_or(0, |segment| segment.last_height);
        let comparable = local.watermark.saturating_sub(1)..=sealed_height;
        let is_disputed =
            |height| self.state.lock().inventory.list_unresolved_heights().contains(&height);
        let last_height = self.state.lock().inventory.get_last_height();
        if comparable.contains(&last_height) || is_disputed(last_height) {
            return;
        }
        let cluster_id = self.member.get_identity().cluster_id;
        let find_heights =
            || self.store.find_restoration_dispute(cluster_id, &local.restorations, &comparable);
        if let Ok(Some(heights)) = find_heights().or_else(|_| find_heights())
            && !is_disputed(*heights.end())
        {
            self.record_dispute(&create_set(*heights.start()..=MAX_HEIGHT));
        }
    }

    /// Compares the highest header that both have, which covers all earlier ones. Without one, only
    /// the peaks of the first retained block can show a difference.
    fn compare_latest_header(&self, local: &LocalHistory) {
        let state = self.state.lock();
        let archived = &state.inventory.select_heights(|_| true) & &state.inventory.proven_heights;
        drop(state);
        let last_height = local.sealed_segments.last().map_or(0, |segment| segment.last_height);
        let pruned_height = local.watermark.saturating_sub(1);
        let common = &archived & &create_set(pruned_height..=last_height);
        let mut heights = common.iter().rev().map(|run| *run.end()).chain([pruned_height]);
        let header = heights.find_map(|height| Some((height, read_local_digest(local, height)?)));
        let shared_header = *self.shared_header.lock();
        let Some((height, digest)) = header.filter(|own| Some(own.1) != shared_header) else {
            return;
        };
        let read_block = || {
            let height = height.max(local.watermark);
            let mut results = local.readers.iter().map(|reader| reader.read_block_only(height));
            results.next().unwrap_or(Err(ReadError::Missing { height }))
        };
        let cluster_id = self.member.get_identity().cluster_id;
        match self.select_view(&archived).find_dispute(cluster_id, (height, digest), read_block) {
            // The abandoned chain may go on in unrecorded segments, and in the peers' archives.
            Ok(Some(heights)) => self.record_dispute(&create_set(*heights.start()..=MAX_HEIGHT)),
            Ok(None) if archived.contains(&height) => *self.shared_header.lock() = Some(digest),
            // The scrub handles an unreadable segment.
            Ok(None) | Err(_) => {}
        }
        self.close_dispute(last_height.max(pruned_height));
    }

    /// Trusts the certificates above `ledger_height` again once no stored segment reaches beyond it.
    fn close_dispute(&self, ledger_height: Height) {
        let state = self.state.lock();
        let is_due = state.inventory.disputed_heights.contains(&MAX_HEIGHT)
            && state.inventory.get_last_height() <= ledger_height;
        drop(state);
        let later_heights = ledger_height + 1..=MAX_HEIGHT;
        if is_due
            && matches!(self.store.find_first_segment(&later_heights), Ok(None))
            && self.confirm_identity().is_ok()
        {
            self.state.lock().inventory.disputed_heights.remove(later_heights);
        }
    }

    /// Compares the proven `segment` with the proven ones below it, and the next one with it. That
    /// shows two chains even when the data directory has pruned both.
    pub(super) fn compare_adjacent_segments(&self, segment: Segment) {
        let state = self.state.lock();
        let archived = &state.inventory.select_heights(|_| true) & &state.list_anchored_heights();
        drop(state);
        if !archived.contains(&segment.last_height) {
            return;
        }
        let next = self.store.known_segments.lock().select_segment(segment.last_height + 1);
        let next = next.filter(|own| archived.contains(&own.last_height));
        let (view, cluster_id) =
            (self.select_view(&archived), self.member.get_identity().cluster_id);
        for child in [segment].into_iter().chain(next) {
            let compare = || view.compare_with_ancestors(cluster_id, child);
            let disputed = compare().or_else(|_| compare());
            self.record_dispute(&disputed.into_iter().flatten().collect());
        }
    }

    /// Compares the segments that the inventory does not record as compared, such as those of
    /// release 0.5.0. It descends, so that no segment is served before all later ones are compared.
    pub(super) fn compare_stored_segments(&self) -> Result<()> {
        let _guard = self.comparison_lock.lock();
        let state = self.state.lock();
        let (uncompared_height, inventory_count) =
            (state.inventory.get_uncompared_height(), state.adopted_inventory_count);
        let recorded =
            &state.inventory.select_heights(|_| true) & &create_set(1..=uncompared_height);
        drop(state);
        if uncompared_height == 0 {
            return Ok(());
        }
        let segments = self.store.list_uncompared_segments(uncompared_height)?;
        self.confirm_identity()?;
        // If the listing has omitted a segment, its repair inspects and compares it.
        let listed = segments.iter().map(Segment::get_heights).collect();
        subtract_heights(recorded, &listed).into_iter().for_each(|run| self.record_absence(run));
        let record_progress = |height: Height| {
            let mut state = self.state.lock();
            if state.adopted_inventory_count == inventory_count {
                state.inventory.uncompared_height = Some(height);
            }
        };
        for children in segments.rchunks(STEP_SEGMENT_COUNT) {
            self.compare_until_timeout(children)?;
            record_progress(children[0].first_height - 1);
        }
        record_progress(0);
        Ok(())
    }

    /// Leaves a segment that stays unreadable to the scrub.
    fn compare_until_timeout(&self, children: &[Segment]) -> Result<()> {
        let (started_at, cluster_id) = (Instant::now(), self.member.get_identity().cluster_id);
        loop {
            let (disputed, has_failure) = self.store.compare_segments(cluster_id, children);
            self.confirm_identity()?;
            self.record_dispute(&disputed);
            if !has_failure || started_at.elapsed() >= self.unreadable_timeout {
                return Ok(());
            }
            std::thread::sleep(MONITOR_INTERVAL);
        }
    }
}

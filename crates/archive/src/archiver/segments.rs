//! Decides which segments to create, and which files of a stored one to replace.

use std::collections::BTreeSet;
use std::sync::Arc;

use anyhow::{Result, ensure};
use parking_lot::{Condvar, Mutex};
use wulan_storage::history::{Segment, SegmentFile};
use wulan_types::{Height, SECOND};

use super::inspection::Inspection;
use super::state::MAX_SKEW_S;
use super::watched_source::WatchedSource;
use super::writes::WritePlan;
use super::{Archiver, get_unix_time_s};
use crate::assembly::{AssembledSegment, Assembler};
use crate::remote::Service;
use crate::store::{Completeness, MAX_SEGMENT_BLOCKS, SEGMENT_FILES};
use crate::{HeightSet, Heights, SegmentCatalog};

/// Keeps two threads from writing overlapping segments.
#[derive(Default)]
pub(super) struct HeightLocks {
    locked_heights: Mutex<HeightSet>,
    release: Condvar,
}

impl HeightLocks {
    pub fn run_exclusively<T>(&self, heights: Heights, work: impl FnOnce() -> T) -> T {
        let mut locked = self.locked_heights.lock();
        self.release.wait_while(&mut locked, |locked| locked.overlaps(&heights));
        locked.insert(heights.clone());
        drop(locked);
        let result = work();
        self.locked_heights.lock().remove(heights);
        self.release.notify_all();
        result
    }
}

/// Returns whether the new files hold all that the `unreadable_files` can hold. A share may have
/// whole remittances.
fn can_replace_files(
    assembled: &AssembledSegment,
    unreadable_files: &BTreeSet<SegmentFile>,
) -> bool {
    unreadable_files.iter().all(|file| match file {
        SegmentFile::Blocks => true,
        SegmentFile::Share => assembled.has_shares && assembled.has_remittances,
        SegmentFile::Remittances => assembled.has_remittances,
    })
}

impl Archiver {
    /// Replaces only the files that are damaged or that gain data. A present file is replaced only
    /// by a complete one, or by one that was built from an error-free read of it.
    pub(super) fn repair_segment(&self, assembler: &mut Assembler, segment: Segment) -> Result<()> {
        if !assembler.attempted_segments.insert(segment) {
            return Ok(());
        }
        let Inspection { completeness, damaged_files, unreadable_files } =
            self.inspect_segment(assembler, segment)?;
        self.update_assembler(assembler)?;
        let heights = segment.get_heights();
        let lacks_payloads =
            self.state.lock().inventory.heights_without_payloads.overlaps(&heights);
        if completeness == Some(Completeness::Remittances) && !lacks_payloads {
            return Ok(());
        }
        let create_error =
            |files| format!("cannot read the files {files:?} of heights {heights:?}");
        let is_overdue =
            self.state.lock().unreadable_since.get(&segment).map(|time| time.elapsed())
                >= Some(self.unreadable_timeout);
        ensure!(unreadable_files.is_empty() || is_overdue, create_error(&unreadable_files));
        let source = WatchedSource::new(self.store.open_source(segment));
        let archived = self.open_segment(source.clone(), segment);
        let overlapping = self.store.known_segments.lock().list_overlapping(&heights).into_iter();
        let copies = (overlapping.filter(|&other| other != segment))
            .map(|other| (self.store.open_source(other), other))
            .chain(self.store.open_saved_copies(segment).into_iter().map(|copy| (copy, segment)))
            .map(|(source, own)| Arc::new(self.open_segment(WatchedSource::new(source), own)) as _);
        let copies = Vec::from_iter(copies);
        let is_inherited = self.state.lock().is_inherited(&heights);
        let mut assembled =
            match is_inherited && self.prove_segment_id(assembler, segment)?.is_none() {
                true => assembler.assemble_inherited_segment(&archived, &copies)?,
                false => assembler.assemble_segment(heights.clone(), Some(&archived), &copies)?,
            };
        if assembled.is_none() {
            assembled =
                assembler.assemble_agreed_segment(heights.clone(), Some(&archived), &copies)?;
        }
        let failed_files = &unreadable_files | &source.list_unreadable_files();
        ensure!(
            failed_files.is_empty()
                || assembled.as_ref().is_some_and(|own| can_replace_files(own, &failed_files)),
            create_error(&failed_files)
        );
        let Some(assembled) = assembled else { return Ok(()) };
        let files = &damaged_files | &assembled.extended_files;
        // A file that the inspection has read intact is not replaced for one failed read.
        let new_failures = &failed_files - &damaged_files;
        ensure!(new_failures.is_disjoint(&files), create_error(&new_failures));
        if files.is_empty() {
            return Ok(());
        }
        tracing::info!(?heights, ?files, "repairing a segment");
        let (absent_files, replaced_files) =
            files.iter().partition(|&&file| source.is_absent(file));
        let plan = WritePlan { absent_files, replaced_files, unreadable_files };
        self.write_files(assembler, assembled, &plan)
    }

    /// Archives the start of `heights`. Returns the height after what it has handled, or `None` if
    /// neither the archive nor a source has the first block. A failed repair goes to `result`.
    fn archive_first_segment(
        &self,
        assembler: &mut Assembler,
        heights: Heights,
        result: &mut Result<()>,
    ) -> Result<Option<Height>> {
        let height = *heights.start();
        if let Some((run, Completeness::Remittances)) =
            self.state.lock().inventory.heights.get_key_value(&height)
        {
            return Ok(Some(run.end() + 1));
        }
        let mut repair_segment = |assembler: &mut Assembler, segment: Segment| {
            if let Err(error) = self.repair_segment(assembler, segment) {
                self.confirm_identity()?;
                *result = std::mem::replace(result, Ok(())).and(Err(error));
            }
            Ok(Some(segment.last_height + 1))
        };
        let max_height = match self.store.find_first_segment(&heights)? {
            Some(segment) if segment.first_height <= height => {
                return repair_segment(assembler, segment);
            }
            next => next.map_or(*heights.end(), |segment| segment.first_height - 1),
        };
        self.confirm_identity()?;
        let Some(end_height) = assembler.find_segment_end(height) else { return Ok(None) };
        let heights = height..=end_height.min(max_height);
        let mut assembled = assembler.assemble_segment(heights.clone(), None, &[])?;
        if assembled.is_none() && self.state.lock().is_inherited(&(height..=max_height + 1)) {
            assembled = assembler.assemble_inherited_ancestors(heights.clone(), max_height + 1)?;
        } else if assembled.is_none()
            && let Some(prefix) = assembler.find_agreed_prefix(heights)
        {
            assembled = assembler.assemble_agreed_segment(prefix, None, &[])?;
        }
        let Some(assembled) = assembled else { return Ok(None) };
        let segment = assembled.segment;
        if self.store.count_files(segment) > 0 {
            return repair_segment(assembler, segment);
        }
        if !assembler.awaits_sealing(&assembled) {
            assembler.attempted_segments.insert(segment);
            if !assembler.peers.is_empty() {
                self.state.lock().fetched_at.insert(segment.get_heights(), get_unix_time_s());
            }
            let plan = WritePlan { absent_files: SEGMENT_FILES.into(), ..WritePlan::default() };
            self.write_files(assembler, assembled, &plan)?;
        }
        Ok(Some(segment.last_height + 1))
    }

    /// Returns whether the segment with `height` has a block from `unix_time_s` until now.
    fn has_block_since(&self, height: Height, unix_time_s: u64) -> bool {
        let segment = self.store.known_segments.lock().select_segment(height);
        let reader = segment.map(|own| self.open_segment(self.store.open_source(own), own));
        let footer = reader.and_then(|own| own.read_description(SegmentFile::Blocks).ok());
        // A ledger time that is far ahead says nothing about the age of a block.
        let times = unix_time_s..=get_unix_time_s() + MAX_SKEW_S;
        footer.is_some_and(|own| times.contains(&(own.last_time / SECOND)))
    }

    /// Archives or completes all of `heights` that the sources of `assembler` can supply. A segment
    /// that cannot be repaired does not keep it from the later ones.
    pub(super) fn archive_heights(
        &self,
        assembler: &mut Assembler,
        heights: Heights,
    ) -> Result<()> {
        let ((mut height, last_height), mut result) = (heights.into_inner(), Ok(()));
        let started_at = get_unix_time_s();
        while height <= last_height {
            let window = height..=last_height.min(height + MAX_SEGMENT_BLOCKS - 1);
            let mut next_height = (self.height_locks).run_exclusively(window.clone(), || {
                self.archive_first_segment(assembler, window, &mut result)
            })?;
            // The ledger may grow faster than a peer serves it, and the upload takes the later blocks.
            if next_height.is_some()
                && height > assembler.closed_height
                && self.has_block_since(height, started_at + 1)
            {
                break;
            }
            if next_height.is_none() && height < last_height {
                let archived = self.store.find_first_segment(&(height + 1..=last_height))?;
                let archived = archived.map(|segment| segment.first_height.max(height + 1));
                let gap = height + 1..=archived.map_or(last_height, |height| height - 1);
                next_height = assembler.find_next_height(gap).or(archived);
            }
            let Some(next_height) = next_height else { break };
            height = next_height;
        }
        result
    }
}

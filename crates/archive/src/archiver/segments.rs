//! Writes segments, and reads them back. Only a read from the location makes a height count as
//! archived. The identity is checked before each write and after each verification.

use std::collections::BTreeSet;

use anyhow::{Result, ensure};
use parking_lot::{Condvar, Mutex};
use wulan_storage::history::{
    ReadError, Segment, SegmentFile, SegmentReader, StoredBlock, VerificationDepth,
    verify_segment_with,
};
use wulan_types::{CertifiedChange, Height};

use super::Archiver;
use crate::assembly::{AssembledSegment, Assembler, RemittanceCollector};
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

pub(super) struct Inspection {
    /// `None` if blocks or shares are lost.
    completeness: Option<Completeness>,
    /// Includes the absent ones.
    damaged_files: BTreeSet<SegmentFile>,
}

impl Archiver {
    fn open_segment(&self, segment: Segment) -> SegmentReader {
        let cluster_id = self.member.get_identity().cluster_id;
        SegmentReader::new(self.store.open_source(segment), cluster_id, segment).with_read_ahead()
    }

    /// Reads and verifies all files of `segment`, and records the result.
    pub(super) fn inspect_segment(&self, segment: Segment) -> Result<Inspection> {
        let (identity, heights) = (self.member.get_identity(), segment.get_heights());
        let history = self.merge_key_history(&self.member.read_key_history()?)?;
        let (mut changes, mut incomplete_blocks) = (Vec::new(), Vec::new());
        let mut visit_block = |stored: &StoredBlock| {
            changes.extend(CertifiedChange::from_block(&stored.block, &stored.certificate));
            let remittances = RemittanceCollector::from_stored_block(stored, identity.bank);
            if remittances.count_missing_requests() > 0 {
                incomplete_blocks.push((stored.get_height(), remittances));
            }
        };
        let (source, depth) = (
            self.store.open_source(segment),
            VerificationDepth::Signatures(history.get_committee()),
        );
        let mut report =
            verify_segment_with(source, identity.cluster_id, segment, depth, &mut visit_block)?;
        // The certificates after a key change that was unknown have failed.
        if let Some(extension) = history.create_extension(&changes) {
            self.member.store_key_history(&self.merge_key_history(&extension)?);
            return self.inspect_segment(segment);
        }
        if let Some(member) = report.member.filter(|&id| id != self.member.get_replica_id()) {
            report.damaged_files.insert(SegmentFile::Share, format!("it is member {member}'s"));
        }
        let has_remittances = match self.has_remittances(segment, incomplete_blocks) {
            Err(error @ ReadError::Unavailable { .. }) => return Err(error.into()),
            Err(error) => {
                report.damaged_files.entry(SegmentFile::Remittances).or_insert(error.to_string());
                false
            }
            Ok(has_remittances) => has_remittances,
        };
        let is_damaged = |file| report.damaged_files.contains_key(&file);
        let completeness = if SegmentFile::REQUIRED.into_iter().any(is_damaged) {
            None
        } else if !report.missing_shares.is_empty() {
            Some(Completeness::Blocks)
        } else if !has_remittances || is_damaged(SegmentFile::Remittances) {
            Some(Completeness::Share)
        } else {
            Some(Completeness::Remittances)
        };
        self.confirm_identity()?;
        if !report.damaged_files.is_empty() {
            tracing::warn!(?heights, files = ?report.damaged_files, "an archived segment is damaged");
        }
        self.state.lock().record_segment(heights, completeness);
        Ok(Inspection { completeness, damaged_files: report.damaged_files.into_keys().collect() })
    }

    /// Returns whether proofs of inconsistency account for all that `incomplete_blocks` lack.
    fn has_remittances(
        &self,
        segment: Segment,
        incomplete_blocks: Vec<(Height, RemittanceCollector)>,
    ) -> Result<bool, ReadError> {
        let reader = self.open_segment(segment);
        reader.read_description(SegmentFile::Remittances)?;
        for (height, mut remittances) in incomplete_blocks {
            remittances.add_remittances(reader.read_remittances(height)?);
            if remittances.count_missing_requests() > 0 {
                return Ok(false);
            }
        }
        Ok(true)
    }

    fn write_files(
        &self,
        AssembledSegment { segment, mut files, .. }: AssembledSegment,
        selected_files: &BTreeSet<SegmentFile>,
    ) -> Result<()> {
        for file in SEGMENT_FILES {
            if let Some(bytes) = files.0.remove(&file).filter(|_| selected_files.contains(&file)) {
                self.confirm_identity()?;
                self.store.write_file(&segment, file, bytes)?;
            }
        }
        let Inspection { damaged_files, completeness } = self.inspect_segment(segment)?;
        let heights = segment.get_heights();
        ensure!(
            damaged_files.is_empty(),
            "the files {damaged_files:?} of heights {heights:?} are damaged after their upload"
        );
        tracing::debug!(?heights, ?completeness, ?selected_files, "archived a segment");
        Ok(())
    }

    /// Replaces only the files that are damaged or that gain data.
    fn repair_segment(&self, assembler: &mut Assembler, segment: Segment) -> Result<()> {
        let Inspection { completeness, damaged_files } = self.inspect_segment(segment)?;
        assembler.key_history = self.merge_key_history(&assembler.key_history)?;
        if completeness == Some(Completeness::Remittances) {
            return Ok(());
        }
        let archived = self.open_segment(segment);
        let Some(assembled) = assembler.assemble_segment(segment.get_heights(), Some(&archived))?
        else {
            return Ok(());
        };
        let files = &damaged_files | &assembled.extended_files;
        if !damaged_files.is_empty() {
            self.confirm_identity()?;
            files.iter().try_for_each(|&file| self.store.save_damaged_file(&segment, file))?;
            tracing::info!(heights = ?segment.get_heights(), ?files, "repairing a segment");
        }
        if files.is_empty() { Ok(()) } else { self.write_files(assembled, &files) }
    }

    /// Archives the start of `heights`. Returns the height after what it has handled, or `None` if
    /// neither the archive nor a source has the first block.
    fn archive_first_segment(
        &self,
        assembler: &mut Assembler,
        heights: Heights,
    ) -> Result<Option<Height>> {
        let height = *heights.start();
        if let Some((run, Completeness::Remittances)) =
            self.state.lock().inventory.heights.get_key_value(&height)
        {
            return Ok(Some(run.end() + 1));
        }
        let max_height = match self.store.find_first_segment(&heights)? {
            Some(segment) if segment.first_height <= height => {
                self.repair_segment(assembler, segment)?;
                return Ok(Some(segment.last_height + 1));
            }
            next => next.map_or(*heights.end(), |segment| segment.first_height - 1),
        };
        let heights = height..=assembler.find_segment_end(height).min(max_height);
        let Some(assembled) = assembler.assemble_segment(heights, None)? else { return Ok(None) };
        let next_height = assembled.segment.last_height + 1;
        self.write_files(assembled, &SEGMENT_FILES.into()).map(|()| Some(next_height))
    }

    /// Archives or completes all of `heights` that the sources of `assembler` can supply.
    pub(super) fn archive_heights(
        &self,
        assembler: &mut Assembler,
        heights: Heights,
    ) -> Result<()> {
        let (mut height, last_height) = heights.into_inner();
        while height <= last_height {
            let window = height..=last_height.min(height + MAX_SEGMENT_BLOCKS - 1);
            let mut next_height = (self.height_locks).run_exclusively(window.clone(), || {
                self.archive_first_segment(assembler, window)
            })?;
            if next_height.is_none() {
                let archived = self.store.find_first_segment(&(height + 1..=last_height))?;
                let archived = archived.map(|segment| segment.first_height.max(height + 1));
                let gap = height + 1..=archived.map_or(last_height, |height| height - 1);
                next_height = assembler.find_next_height(gap).or(archived);
            }
            let Some(next_height) = next_height else { break };
            height = next_height;
        }
        Ok(())
    }
}

//! Reads segments back. Only a read from the location makes a height count as archived, and the
//! identity is checked after each.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Instant;

use anyhow::Result;
use wulan_storage::history::{
    ReadError, Segment, SegmentFile, SegmentReader, SegmentReport, SegmentSource, StoredBlock,
    VerificationDepth, verify_segment_with,
};
use wulan_types::{CertifiedChange, Digest, Height};

use super::Archiver;
use super::state::{create_set, subtract_heights};
use super::watched_source::WatchedSource;
use crate::assembly::{Assembler, RemittanceCollector, lacks_partial_payloads};
use crate::remote::Service;
use crate::store::{Completeness, Levels, SEGMENT_FILES};
use crate::{HeightSet, SegmentCatalog};

pub(super) struct Inspection {
    /// `None` if blocks or shares are lost, or if the blocks are not proven.
    pub completeness: Option<Completeness>,
    /// Includes the absent and the unreadable ones.
    pub damaged_files: BTreeSet<SegmentFile>,
    pub unreadable_files: BTreeSet<SegmentFile>,
}

/// What the files of a segment show without the other segments.
struct Verification {
    report: SegmentReport,
    heights_without_remittances: HeightSet,
    /// Whether the last block has a certificate that no holder of retired keys can make.
    has_unforgeable_end: bool,
    heights_without_payloads: HeightSet,
    unreadable_files: BTreeSet<SegmentFile>,
}

/// Lists the `incomplete_blocks` that lack more than the file of remittances has.
fn list_heights_without_remittances(
    reader: &SegmentReader,
    incomplete_blocks: Vec<(Height, RemittanceCollector)>,
) -> Result<HeightSet, ReadError> {
    reader.read_description(SegmentFile::Remittances)?;
    let mut heights = HeightSet::new();
    for (height, mut remittances) in incomplete_blocks {
        remittances.add_remittances(reader.read_remittances(height)?);
        if remittances.count_missing_requests() > 0 {
            heights.insert(height..=height);
        }
    }
    Ok(heights)
}

impl Archiver {
    pub(super) fn open_segment(
        &self,
        source: Arc<dyn SegmentSource>,
        segment: Segment,
    ) -> SegmentReader {
        SegmentReader::new(source, self.member.get_identity().cluster_id, segment).with_read_ahead()
    }

    fn verify_files(&self, segment: Segment) -> Result<Verification> {
        let identity = self.member.get_identity();
        let history = self.reload_key_history()?;
        let (mut changes, mut incomplete_blocks) = (Vec::new(), Vec::new());
        let (committee, mut has_unforgeable_end) = (history.get_committee(), false);
        let (mut heights_without_payloads, mut has_coded_batches) = (HeightSet::new(), false);
        let mut visit_block = |stored: &StoredBlock| {
            changes.extend(CertifiedChange::from_block(&stored.block, &stored.certificate));
            let remittances = RemittanceCollector::from_stored_block(stored, identity.bank);
            if remittances.count_missing_requests() > 0 {
                incomplete_blocks.push((stored.get_height(), remittances));
            }
            if stored.batches.iter().any(|batch| lacks_partial_payloads(batch)) {
                heights_without_payloads.insert(stored.get_height()..=stored.get_height());
            }
            has_coded_batches |= stored.batches.iter().any(|batch| batch.is_coded());
            has_unforgeable_end = stored.get_height() == segment.last_height
                && stored.certificate.is_unforgeable(committee);
        };
        let source = WatchedSource::new(self.store.open_source(segment));
        let (cluster_id, depth) = (identity.cluster_id, VerificationDepth::Signatures(committee));
        let mut report =
            verify_segment_with(source.clone(), cluster_id, segment, depth, &mut visit_block)?;
        self.state.lock().inventory.has_coded_batches |= has_coded_batches;
        // A change of an abandoned chain has a valid certificate too.
        let disputed = self.state.lock().inventory.list_unresolved_heights();
        changes.retain(|own| !disputed.contains(&own.certificate.header.height));
        // The certificates after a key change that was unknown have failed.
        if let Some(extension) = history.create_extension(&changes) {
            self.adopt_archived_changes(&extension)?;
            return self.verify_files(segment);
        }
        if let Some(member) = report.member.filter(|&id| id != self.member.get_replica_id()) {
            report.damaged_files.insert(SegmentFile::Share, format!("it is member {member}'s"));
        }
        let reader = self.open_segment(source.clone(), segment);
        let lacking = list_heights_without_remittances(&reader, incomplete_blocks);
        let heights_without_remittances = lacking.unwrap_or_else(|error| {
            report.damaged_files.entry(SegmentFile::Remittances).or_insert(error.to_string());
            HeightSet::new()
        });
        let mut unreadable_files = source.list_unreadable_files();
        unreadable_files.retain(|file| report.damaged_files.contains_key(file));
        Ok(Verification {
            report,
            heights_without_remittances,
            has_unforgeable_end,
            heights_without_payloads,
            unreadable_files,
        })
    }

    /// Returns the proven digest of the segment's last header, if a source proves one.
    pub(super) fn prove_segment_id(
        &self,
        assembler: &mut Assembler,
        segment: Segment,
    ) -> Result<Option<Digest>> {
        self.update_assembler(assembler)?;
        Ok(assembler.prove_digest(segment.last_height..=segment.last_height))
    }

    /// Reads and verifies all files of `segment`, and records the result.
    pub(super) fn inspect_segment(
        &self,
        assembler: &mut Assembler,
        segment: Segment,
    ) -> Result<Inspection> {
        let (heights, mut verification) = (segment.get_heights(), self.verify_files(segment)?);
        // One failed read withdraws no attestation.
        if !verification.unreadable_files.is_empty() {
            self.confirm_identity()?;
            verification = self.verify_files(segment)?;
        }
        let Verification {
            mut report,
            heights_without_remittances,
            has_unforgeable_end,
            heights_without_payloads,
            unreadable_files,
        } = verification;
        let id = report.description.map(|description| description.id);
        let state = self.state.lock();
        let is_certified = (has_unforgeable_end || segment.last_height > state.last_change_height)
            && !state.inventory.disputed_heights.overlaps(&heights);
        let dispute_count = state.dispute_count;
        drop(state);
        let proven_id = match is_certified || id.is_none() {
            true => id,
            false => self.prove_segment_id(assembler, segment)?,
        };
        let is_forged = proven_id.is_some() && proven_id != id;
        if is_forged {
            let cause = "its last header is not an ancestor of the later blocks";
            report.damaged_files.extend(SEGMENT_FILES.map(|file| (file, cause.into())));
        }
        let is_damaged = |file| report.damaged_files.contains_key(&file);
        let is_inherited = self.state.lock().is_inherited(&heights);
        let is_trusted = proven_id.is_some()
            || is_inherited
            || (id.is_some() && assembler.find_agreed_digest(&heights) == id);
        let is_lost = !is_trusted || SegmentFile::REQUIRED.into_iter().any(is_damaged);
        // Once a block is pruned, its `partial` payloads may exist nowhere.
        let is_retained = (1..=segment.last_height).contains(&self.state.lock().watermark);
        let lacks_payloads = !heights_without_payloads.is_empty();
        if is_retained {
            report.missing_shares.extend(heights_without_payloads);
        }
        let segment_level = if is_damaged(SegmentFile::Remittances) {
            Completeness::Share
        } else {
            Completeness::Remittances
        };
        // A quorum may exclude the heights that lack a share, and the others must then be attested.
        let mut levels = Levels::new();
        if !is_lost {
            levels.insert(heights.clone(), segment_level);
            for (lacking, level) in [
                (&heights_without_remittances, Completeness::Share.min(segment_level)),
                (&report.missing_shares, Completeness::Blocks),
            ] {
                let runs = lacking & &create_set(heights.clone());
                levels.extend(runs.into_iter().map(|run| (run, level)));
            }
        }
        let completeness = levels.iter().map(|(_, &level)| level).min();
        self.confirm_identity()?;
        // The blocks are written last, and a height is recorded only after that.
        let is_interrupted = is_damaged(SegmentFile::Blocks)
            && !self.state.lock().may_have_heights(&heights)
            && self.store.count_files(segment) < SEGMENT_FILES.len();
        if is_interrupted {
            tracing::info!(?heights, "the upload of a segment was interrupted");
        } else if !report.damaged_files.is_empty() {
            tracing::warn!(?heights, files = ?report.damaged_files, "an archived segment is damaged");
        } else if is_lost {
            tracing::warn!(?heights, "no later block proves an archived segment");
        }
        self.record_inspection(segment, levels);
        let mut state = self.state.lock();
        if is_forged {
            state.record_forgery(heights);
        } else if state.dispute_count != dispute_count {
            // The proof may rest on a disputed block, so the scrub checks the segment again.
        } else if !is_lost && proven_id.is_some() {
            state.record_proof(heights);
        } else if !is_lost {
            if !is_inherited {
                let unanchored =
                    subtract_heights(create_set(heights.clone()), &state.list_anchored_heights());
                state.inventory.inherited_heights.extend(unanchored);
            }
            state.unrefuted_heights.insert(heights);
        }
        match lacks_payloads {
            true => state.inventory.heights_without_payloads.insert(segment.get_heights()),
            false if is_lost => {}
            false => state.inventory.heights_without_payloads.remove(segment.get_heights()),
        }
        match unreadable_files.is_empty() {
            true => _ = state.unreadable_since.remove(&segment),
            false => _ = state.unreadable_since.entry(segment).or_insert_with(Instant::now),
        }
        drop(state);
        self.compare_adjacent_segments(segment);
        let damaged_files = report.damaged_files.into_keys().collect();
        Ok(Inspection { completeness, damaged_files, unreadable_files })
    }

    pub(super) fn record_inspection(&self, segment: Segment, levels: Levels) {
        let mut known = self.store.known_segments.lock();
        let verified = known.record_inspection(segment, levels);
        self.state.lock().record_heights(segment.get_heights(), verified);
    }
}

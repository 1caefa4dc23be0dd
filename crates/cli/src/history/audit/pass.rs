//! One pass over the blocks that a history has, and that no earlier pass has verified.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;

use anyhow::{Context, Result, ensure};
use rangemap::RangeInclusiveSet;
use rayon::prelude::*;
use wulan_storage::history::{HistoryReader, SegmentFile};
use wulan_types::{Digest, Height, KeyHistory, Signable};

use super::checkpoint::{Checkpoint, VERSION, describe_history};
use super::decisions::DecisionAudit;
use super::parts::{BlockSummary, Origin, Part, VolumeHeights, list_parts};
use super::report::AuditTotals;
use super::snapshots::ChainStates;
use crate::history::stored_history::{StoredHistory, verify_certificate};

/// The parts that are verified before their summaries are consumed. It bounds the memory.
const PARTS_PER_THREAD: usize = 4;

type HeightSet = RangeInclusiveSet<Height>;

pub struct Audit<'a> {
    history: &'a StoredHistory,
    key_history: KeyHistory,
    chain_states: ChainStates,
    decisions: DecisionAudit,
    /// The header digests that a later part may repeat or continue.
    recent_digests: BTreeMap<Height, Digest>,
    found_heights: VolumeHeights,
    pub verified_heights: VolumeHeights,
    counted_heights: HeightSet,
    verified_state_height: Height,
    /// The last height of the checkpoint from which this pass continues.
    resumed_height: Height,
    /// Whether a block has come after a later one, so that its decision is not replayed.
    has_late_block: bool,
    /// The blocks of this pass that lack a share or a remittance.
    incomplete_heights: HeightSet,
    pub totals: AuditTotals,
}

/// A block has appeared below the checkpoint, which therefore lacks the replay of its decision.
#[derive(Debug)]
pub struct FilledGap(Height);

impl std::error::Error for FilledGap {}

impl std::fmt::Display for FilledGap {
    fn fmt(&self, formatter: &mut std::fmt::Formatter) -> std::fmt::Result {
        write!(formatter, "Block {} has filled a gap, so the audit starts again.", self.0)
    }
}

fn list_gaps(found: &HeightSet, expected: RangeInclusive<Height>) -> HeightSet {
    if expected.is_empty() { HeightSet::new() } else { found.gaps(&expected).collect() }
}

impl<'a> Audit<'a> {
    pub fn new(history: &'a StoredHistory) -> Self {
        Self {
            history,
            key_history: history.key_history.clone(),
            chain_states: ChainStates::default(),
            decisions: DecisionAudit::new(&history.genesis),
            recent_digests: [(0, history.key_history.get_committee().cluster_id)].into(),
            found_heights: VolumeHeights::default(),
            verified_heights: VolumeHeights::default(),
            counted_heights: HeightSet::new(),
            verified_state_height: 0,
            resumed_height: 0,
            has_late_block: false,
            incomplete_heights: HeightSet::new(),
            totals: AuditTotals::default(),
        }
    }

    pub fn resume_from(&mut self, checkpoint: Checkpoint) -> Result<()> {
        checkpoint.check_history(self.history)?;
        self.verified_state_height = checkpoint.verified_state_height;
        self.resumed_height = checkpoint.totals.last_height;
        let Checkpoint { verified_heights, counted_heights, totals, key_changes, replay, .. } =
            checkpoint;
        key_changes.iter().try_for_each(|change| self.key_history.add_change(change))?;
        let (header, committee) = (&replay.last_header, self.key_history.get_committee());
        self.recent_digests.insert(header.height, header.compute_digest(&committee.cluster_id));
        self.decisions.import_state(replay, committee)?;
        self.decisions.totals = totals.decisions;
        (self.found_heights, self.verified_heights) = (verified_heights.clone(), verified_heights);
        (self.counted_heights, self.totals) = (counted_heights, totals);
        // Those blocks are verified again.
        self.totals.first_unproven_height = None;
        self.totals.payloads.missing_batch_count = 0;
        self.totals.payloads.missing_own_request_count = 0;
        Ok(())
    }

    fn create_checkpoint(&self) -> Option<Checkpoint> {
        Some(Checkpoint {
            version: VERSION,
            verified_state_height: self.verified_state_height,
            replay: self.decisions.export_state().filter(|_| !self.has_late_block)?,
            history: describe_history(self.history),
            verified_heights: self.verified_heights.clone(),
            counted_heights: self.counted_heights.clone(),
            totals: self.totals.clone(),
            key_changes: self.key_history.get_changes().to_vec(),
        })
    }

    /// Calls `save_checkpoint` after each group of parts that has passed.
    pub fn check_history(&mut self, mut save_checkpoint: impl FnMut(Checkpoint)) -> Result<()> {
        let directory = &self.history.directory;
        let (watermark, last_height) = directory.get_heights().into_inner();
        // A running replica soon deletes its snapshots, so they come first.
        self.chain_states = std::mem::take(&mut self.chain_states).read_snapshots(directory)?;
        self.totals.snapshot_count = self.chain_states.count_snapshots();
        let parts = list_parts(self.history, &self.verified_heights)?;
        for parts in parts.chunks(PARTS_PER_THREAD * rayon::current_num_threads()) {
            self.check_parts(parts)?;
            self.create_checkpoint().into_iter().for_each(&mut save_checkpoint);
        }
        // Only now are all key changes known, even if their file is lost.
        self.verified_state_height = self.chain_states.verify_states(
            directory,
            self.key_history.get_committee(),
            self.verified_state_height,
        )?;
        self.create_checkpoint().into_iter().for_each(&mut save_checkpoint);
        self.record_gaps(watermark, last_height.max(1));
        directory.get_log_damage().map_or(Ok(()), |damage| Err(anyhow::anyhow!("{damage}")))
    }

    /// Only the key changes, the chain of headers and the decisions are checked on one thread.
    fn check_parts(&mut self, parts: &[Part]) -> Result<()> {
        let history = self.history;
        // A short history has fewer segments than there are threads.
        let segment_count = parts
            .iter()
            .filter(|part| matches!(part.origin, Origin::Archive | Origin::Sealed))
            .count();
        let task_count = (2 * rayon::current_num_threads()).div_ceil(segment_count.max(1)) as u64;
        let results: Vec<_> = parts
            .par_iter()
            .with_max_len(1)
            .map(|part| part.verify_blocks(history, task_count))
            .collect();
        let blocks = results.iter().flatten().flat_map(|(_, blocks)| blocks);
        // An invalid change is not adopted, and fails again in the order of heights.
        for change in blocks.filter_map(|block| block.key_change.as_ref()) {
            _ = self.key_history.add_change(change);
        }
        let committee = self.key_history.get_committee();
        let verify_certificates = |(part, result): (&Part, Result<(Origin, Vec<BlockSummary>)>)| {
            let (origin, blocks) = result?;
            let find_error =
                |own: &BlockSummary| verify_certificate(committee, &own.certificate).err();
            (blocks.par_iter().find_map_first(find_error).map_or(Ok((origin, blocks)), Err))
                .with_context(|| part.describe_file(history, SegmentFile::Share))
        };
        let results: Vec<_> = parts.par_iter().zip(results).map(verify_certificates).collect();
        for (part, result) in parts.iter().zip(results) {
            self.recent_digests = self.recent_digests.split_off(&(part.segment.first_height - 1));
            let (origin, blocks) = result?;
            let is_proven = blocks.last().map_or(Ok(true), |last| self.prove_block(last))?;
            blocks.iter().try_for_each(|block| self.check_block(origin, block, is_proven))?;
        }
        Ok(())
    }

    /// Returns whether the last block of a part is beyond the reach of retired keys.
    fn prove_block(&mut self, BlockSummary { certificate, .. }: &BlockSummary) -> Result<bool> {
        let height = certificate.header.height;
        if certificate.is_unforgeable(self.history.key_history.get_committee()) {
            return Ok(true);
        }
        let Some((proven, _)) = self.history.read_verified_block(height) else {
            self.totals.first_unproven_height.get_or_insert(height);
            return Ok(false);
        };
        ensure!(
            proven.header == certificate.header,
            "the archive holds another block at height {height}"
        );
        Ok(true)
    }

    fn check_block(&mut self, origin: Origin, block: &BlockSummary, is_proven: bool) -> Result<()> {
        block.key_change.iter().try_for_each(|change| self.key_history.add_change(change))?;
        let (header, committee) = (&block.certificate.header, self.key_history.get_committee());
        let (height, digest) = (header.height, header.compute_digest(&committee.cluster_id));
        ensure!(
            self.recent_digests.get(&(height - 1)).is_none_or(|&parent| parent == header.parent),
            "block {height} does not follow its parent"
        );
        let known_digest = self.recent_digests.insert(height, digest);
        ensure!(
            known_digest.is_none_or(|known| known == digest),
            "the archive holds another block at height {height}"
        );
        self.found_heights.insert_height(origin, height);
        if !block.payloads.is_complete() {
            self.incomplete_heights.insert(height..=height);
        } else if is_proven {
            self.verified_heights.insert_height(origin, height);
        }
        let is_second_copy = self.counted_heights.contains(&height);
        if !is_second_copy && height <= self.totals.last_height {
            ensure!(height > self.resumed_height, FilledGap(height));
            self.has_late_block = true;
        }
        self.counted_heights.insert(height..=height);
        let totals = &mut self.totals;
        totals.payloads.add_block(&block.payloads, is_second_copy);
        if !is_second_copy {
            totals.block_count += 1;
            totals.entry_count += u64::from(header.entry_count);
            totals.batch_count += block.batch_count;
        }
        if height > totals.last_height {
            let read_state =
                || self.chain_states.read_state(&self.history.directory, committee, height);
            self.decisions.check_block(committee, header, &block.decision, read_state)?;
            totals.decisions = self.decisions.totals;
            totals.unsupported_version = self.decisions.unsupported_version;
            totals.key_change_count = self.key_history.get_change_count();
            totals.last_height = height;
            if let Some(heights) = &block.excluded_heights {
                totals.excluded_heights = heights.iter().cloned().collect();
            }
        }
        Ok(())
    }

    /// Each volume must have its heights, even where the other has them too.
    fn record_gaps(&mut self, watermark: Height, last_height: Height) {
        let mut expected = 1..=watermark - 1;
        if self.history.is_archive_copy {
            // An older copy passes, and an empty one does not.
            let end_height =
                self.found_heights.archived.last().map_or(last_height, |run| *run.end());
            let copied = self.history.config.archive.start_height..=end_height;
            let uncopied = list_gaps(&self.found_heights.archived, expected).into_iter();
            self.totals.first_uncopied_height =
                uncopied.map(|gap| *gap.start()).find(|height| !copied.contains(height));
            expected = copied;
        }
        let mut missing = &list_gaps(&self.found_heights.archived, expected)
            | &list_gaps(&self.found_heights.retained, watermark..=last_height);
        for run in &self.totals.excluded_heights {
            missing.remove(run.clone());
            self.incomplete_heights.remove(run.clone());
        }
        if self.incomplete_heights.is_empty() {
            let payloads = &mut self.totals.payloads;
            (payloads.missing_batch_count, payloads.missing_own_request_count) = (0, 0);
        }
        self.totals.first_missing_height = missing.first().map(|gap| *gap.start());
        self.totals.missing_heights = missing.into_iter().collect();
    }
}

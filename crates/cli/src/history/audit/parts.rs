//! Splits a stored history into parts, and verifies each without the others.

use std::ops::RangeInclusive;

use anyhow::{Context, Result, bail, ensure};
use rangemap::RangeInclusiveSet;
use rayon::prelude::*;
use wulan_archive::SegmentCatalog;
use wulan_storage::history::{
    HistoryReader, ReadError, Segment, SegmentFile, SegmentReader, SegmentVerifier, StoredBlock,
    VerificationDepth,
};
use wulan_types::{
    BlockCertificate, BlockDecision, CertifiedChange, ConsortiumAction, Height, Operation, Outcome,
    ReplicaId,
};

use super::payloads::{PayloadTotals, count_missing_remittances};
use super::signatures::{SignatureQueue, verify_signatures};
use crate::history::stored_history::StoredHistory;

/// The most blocks in a part that is no segment.
const MAX_UNSEALED_BLOCKS: u64 = 64;

#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Origin {
    Archive,
    LegacyArchive,
    Sealed,
    /// The log, fragments and files of earlier formats.
    Unsealed,
}

/// Heights in each of a member's two volumes.
#[derive(Clone, Default, PartialEq, serde::Serialize, serde::Deserialize)]
pub struct VolumeHeights {
    pub archived: RangeInclusiveSet<Height>,
    pub retained: RangeInclusiveSet<Height>,
    /// Those of `retained` that were read from their segment's files, with its index.
    #[serde(default)]
    pub sealed: RangeInclusiveSet<Height>,
}

impl VolumeHeights {
    pub fn insert_height(&mut self, origin: Origin, height: Height) {
        if origin == Origin::Sealed {
            self.sealed.insert(height..=height);
        }
        match origin {
            Origin::Archive | Origin::LegacyArchive => self.archived.insert(height..=height),
            Origin::Sealed | Origin::Unsealed => self.retained.insert(height..=height),
        }
    }
}

#[derive(PartialEq, Eq, PartialOrd, Ord)]
pub struct Part {
    pub segment: Segment,
    pub origin: Origin,
}

/// What the checks across parts need of a block whose contents match its header.
pub struct BlockSummary {
    pub certificate: BlockCertificate,
    pub decision: BlockDecision,
    pub key_change: Option<Box<CertifiedChange>>,
    /// The list of the block's last applied `exclude-history`.
    pub excluded_heights: Option<RangeInclusiveSet<Height>>,
    pub batch_count: u64,
    pub payloads: PayloadTotals,
}

fn split_heights(heights: RangeInclusiveSet<Height>, origin: Origin) -> impl Iterator<Item = Part> {
    heights.into_iter().flat_map(move |run| {
        run.clone().step_by(MAX_UNSEALED_BLOCKS as usize).map(move |first_height| {
            let last_height = (first_height + MAX_UNSEALED_BLOCKS - 1).min(*run.end());
            Part { segment: Segment { first_height, last_height, id: None }, origin }
        })
    })
}

/// Returns the parts that are not `verified`, by their first heights. Those of different origins may overlap.
pub fn list_parts(history: &StoredHistory, verified: &VolumeHeights) -> Result<Vec<Part>> {
    let retained = history.directory.get_heights();
    let mut unsealed =
        RangeInclusiveSet::from_iter((!retained.is_empty()).then(|| retained.clone()));
    verified.retained.iter().for_each(|run| unsealed.remove(run.clone()));
    let mut parts = Vec::new();
    for segment in history.directory.list_segments() {
        if segment.last_height >= *retained.start()
            && verified.sealed.gaps(&segment.get_heights()).next().is_some()
        {
            unsealed.remove(segment.get_heights());
            parts.push(Part { segment, origin: Origin::Sealed });
        }
    }
    parts.extend(split_heights(unsealed, Origin::Unsealed));
    let legacy_archive = history.archives.legacy.as_ref();
    let mut unimported = legacy_archive.map(|archive| archive.heights.clone()).unwrap_or_default();
    verified.archived.iter().for_each(|run| unimported.remove(run.clone()));
    if let Some(archive) = &history.archives.current {
        for gap in verified.archived.gaps(&(1..=Height::MAX)) {
            let listed = (archive.store.list_segments(&gap))
                .map_err(|error| ReadError::Unavailable { cause: error.to_string() })?;
            for segment in listed.into_iter().map(|listed| listed.segment) {
                unimported.remove(segment.get_heights());
                parts.push(Part { segment, origin: Origin::Archive });
            }
        }
    }
    parts.extend(split_heights(unimported, Origin::LegacyArchive));
    parts.sort_unstable();
    parts.dedup();
    Ok(parts)
}

impl Part {
    pub fn describe_file(&self, history: &StoredHistory, file: SegmentFile) -> String {
        let data_directory = history.config.data_directory.clone().unwrap_or_default();
        let path = self.segment.get_path(file);
        match (self.origin, &history.archives.current) {
            (Origin::Archive, Some(archive)) => {
                format!("{}/segments/{path}", archive.store.get_location())
            }
            (Origin::LegacyArchive, _) => "the archive of an earlier format".into(),
            (Origin::Sealed, _) => format!("{}/segments/{path}", data_directory.display()),
            _ => data_directory.display().to_string(),
        }
    }

    /// Returns the blocks that exist and where they were read, and fails at any damage. It verifies no certificate.
    /// A segment is split into up to `task_count` tasks.
    pub fn verify_blocks(
        &self,
        history: &StoredHistory,
        task_count: u64,
    ) -> Result<(Origin, Vec<BlockSummary>)> {
        let reader: &dyn HistoryReader = match (self.origin, &history.archives.legacy) {
            (Origin::LegacyArchive, Some(archive)) => &**archive,
            _ => &*history.directory,
        };
        let verify_unsealed = || {
            verify_signatures(history.key_history.get_committee(), |queue| {
                verify_single_blocks(history, reader, self.segment.get_heights(), queue)
            })
            .flatten()
            .with_context(|| self.describe_file(history, SegmentFile::Blocks))
        };
        // A repair may replace an archived file between two reads.
        let verify_files = || {
            self.verify_files(history, task_count)
                .or_else(|_| self.verify_files(history, task_count))
        };
        Ok(match self.origin {
            Origin::Archive => (self.origin, verify_files()?.unwrap_or_default()),
            Origin::Unsealed | Origin::LegacyArchive => (self.origin, verify_unsealed()?),
            Origin::Sealed => match verify_files()? {
                Some(blocks) => (self.origin, blocks),
                // The replica may be sealing or pruning the segment.
                None => (Origin::Unsealed, verify_unsealed().unwrap_or_default()),
            },
        })
    }

    /// Returns `None` if a required file is absent.
    fn verify_files(
        &self,
        history: &StoredHistory,
        task_count: u64,
    ) -> Result<Option<Vec<BlockSummary>>> {
        let committee = history.key_history.get_committee();
        let archive = history.archives.current.as_ref().filter(|_| self.origin == Origin::Archive);
        let (source, member) = match archive {
            Some(archive) => {
                (archive.store.open_source(self.segment), committee.find_replica(archive.bank))
            }
            None => {
                (history.directory.open_source(&self.segment), Some(history.directory.get_member()))
            }
        };
        let member = member.context("the archive's bank is no member")?;
        let reader = SegmentReader::new(source.clone(), committee.cluster_id, self.segment);
        let is_absent =
            |file| matches!(reader.read_description(file), Err(ReadError::Missing { .. }));
        if SegmentFile::REQUIRED.into_iter().any(is_absent) {
            return Ok(None);
        }
        let summarize = |stored: &StoredBlock| {
            let mut summary = summarize_block(
                stored,
                Some(member).filter(|_| archive.is_some() || !history.is_observer),
            );
            if let Some(archive) = archive {
                summary.payloads.missing_own_request_count =
                    count_missing_remittances(stored, archive.bank, &reader);
            }
            summary
        };
        let (depth, mut summaries) = (VerificationDepth::Contents, Vec::new());
        let share_path = self.describe_file(history, SegmentFile::Share);
        let verify_part = |mut part: SegmentVerifier| {
            let mut summaries = Vec::new();
            let result = verify_signatures(committee, |queue| {
                let mut visit = |stored: &StoredBlock| {
                    queue.add_block(stored.get_height(), &stored.batches, &stored.requests);
                    summaries.push(summarize(stored));
                };
                while part.verify_next_height(depth, &mut visit)?.is_some() {}
                anyhow::Ok(())
            });
            result.context(share_path.clone())?.map(|()| (part, summaries))
        };
        let mut verifier =
            SegmentVerifier::check_footers(source, committee.cluster_id, self.segment)?;
        let parts = verifier.split_heights(task_count).into_par_iter().with_max_len(1);
        for result in parts.map(verify_part).collect::<Vec<_>>() {
            let (part, part_summaries) = result?;
            verifier.append_part(part);
            summaries.extend(part_summaries);
        }
        let report = verifier.finish_report(depth)?;
        if let Some((&file, cause)) = report.damaged_files.first_key_value() {
            bail!("{} is damaged: {cause}", self.describe_file(history, file));
        }
        ensure!(report.member == Some(member), "{share_path} is not the share of member {member}");
        Ok(Some(summaries))
    }
}

fn verify_single_blocks(
    history: &StoredHistory,
    reader: &dyn HistoryReader,
    heights: RangeInclusive<Height>,
    queue: &mut SignatureQueue,
) -> Result<Vec<BlockSummary>> {
    let (directory, mut summaries) = (&history.directory, Vec::new());
    for height in heights {
        let stored = match reader.read_stored_block(height) {
            Err(ReadError::Missing { .. } | ReadError::Pruned { .. }) => continue,
            result => result?,
        };
        ensure!(stored.get_height() == height, "another block is stored at height {height}");
        stored.verify_contents(VerificationDepth::Contents)?;
        queue.add_block(height, &stored.batches, &stored.requests);
        summaries
            .push(summarize_block(&stored, (!history.is_observer).then(|| directory.get_member())));
    }
    Ok(summaries)
}

fn summarize_block(stored: &StoredBlock, member: Option<ReplicaId>) -> BlockSummary {
    let exclusion = stored.block.entries.iter().rev().find_map(|entry| match &entry.operation {
        Operation::Consortium(request) if entry.outcome == Outcome::Applied => {
            let ConsortiumAction::ExcludeHistory(ranges) = &request.proposal.action else {
                return None;
            };
            Some(ranges.iter().map(|range| range.get_heights()).collect())
        }
        _ => None,
    });
    BlockSummary {
        excluded_heights: exclusion,
        certificate: stored.certificate.clone(),
        decision: stored.block.decision.clone(),
        key_change: CertifiedChange::from_block(&stored.block, &stored.certificate).map(Box::new),
        batch_count: stored.batches.len() as u64,
        payloads: PayloadTotals::from_block(stored, member),
    }
}

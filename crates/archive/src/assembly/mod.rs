//! Builds a member's segment files block by block. An upload, a repair and a restore differ only
//! in which sources have the data.

mod agreement;
mod block;
mod peers;
mod proofs;
mod remittances;
mod timed_source;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use anyhow::Result;
use wulan_storage::Restoration;
use wulan_storage::history::{
    HistoryReader, MemorySource, ReadError, Segment, SegmentFile, SegmentReader, SegmentWriter,
    write_remittances,
};
use wulan_types::{CertifiedChange, Digest, Height, KeyHistory, ReplicaId, Threshold};

pub(crate) use self::block::lacks_partial_payloads;
use self::block::{BlockSources, FoundBlock};
pub(crate) use self::peers::Peers;
use self::proofs::HeaderProofs;
pub use self::remittances::RemittanceCollector;
use crate::store::create_segment;
use crate::{ArchiveStore, HeightSet, Heights};

/// Bounds the memory of a segment whose end only peers have named.
const MAX_NEW_SEGMENT_BYTES: usize = 512 << 20;
/// The length of a segment whose end no source names.
const DEFAULT_SEGMENT_BLOCKS: u64 = 256;

/// The member's own history outside the archive.
#[derive(Clone, Default)]
pub struct LocalHistory {
    /// The data directory has pruned the lower heights.
    pub watermark: Height,
    /// Ascending.
    pub sealed_segments: Arc<[Segment]>,
    pub readers: Vec<Arc<dyn HistoryReader>>,
    pub restorations: Vec<Restoration>,
}

pub(crate) struct AssembledSegment {
    pub segment: Segment,
    pub files: MemorySource,
    /// The files with data that the archived segment lacks.
    pub extended_files: BTreeSet<SegmentFile>,
    pub has_shares: bool,
    pub has_remittances: bool,
}

pub(crate) struct Assembler {
    pub member: ReplicaId,
    /// It gains the changes in the assembled blocks.
    pub key_history: KeyHistory,
    pub local: LocalHistory,
    pub peers: Peers,
    pub own_archive: Option<ArchiveStore>,
    /// The heights of `own_archive` that have been proven before.
    pub proven_heights: HeightSet,
    /// Those at which a certificate may be of an abandoned chain, and so proves nothing.
    disputed_heights: HeightSet,
    pub dispute_count: u64,
    /// The higher blocks may belong to the open segment, so only a peer's archive adds them.
    pub closed_height: Height,
    /// The segments that this pass has written or tried to repair.
    pub attempted_segments: BTreeSet<Segment>,
    proofs: HeaderProofs,
    /// The result for each height at which the peers' headers were compared.
    agreed_digests: BTreeMap<Height, Option<Digest>>,
}

impl Assembler {
    pub fn new(member: ReplicaId, key_history: KeyHistory, local: LocalHistory) -> Self {
        Self {
            member,
            key_history,
            local,
            peers: Peers::default(),
            own_archive: None,
            proven_heights: HeightSet::new(),
            disputed_heights: HeightSet::new(),
            dispute_count: 0,
            closed_height: Height::MAX,
            attempted_segments: BTreeSet::new(),
            proofs: HeaderProofs::default(),
            agreed_digests: BTreeMap::new(),
        }
    }

    fn find_peer_segment_end(&mut self, height: Height) -> Option<Height> {
        let peer_count = self.key_history.get_committee().get_threshold(Threshold::ExecutionResult);
        self.peers.find_segment_end(height, peer_count)
    }

    /// Chooses the end of a new segment that starts at `height`. Returns `None` in the open segment.
    pub fn find_segment_end(&mut self, height: Height) -> Option<Height> {
        let sealed = &self.local.sealed_segments;
        let segment = sealed.get(sealed.partition_point(|segment| segment.last_height < height));
        let default_end = (height + 1).next_multiple_of(DEFAULT_SEGMENT_BLOCKS) - 1;
        (segment.filter(|segment| segment.first_height <= height))
            .map(|segment| segment.last_height)
            .or_else(|| self.find_peer_segment_end(height))
            .or((height <= self.closed_height).then_some(default_end.min(self.closed_height)))
    }

    /// Returns whether `assembled` is an incomplete part of a segment that the replica is to seal.
    /// Archives of release 0.5.0 may list such parts, which none can complete before the segment closes.
    pub fn awaits_sealing(&self, assembled: &AssembledSegment) -> bool {
        let height = assembled.segment.last_height;
        height > self.closed_height
            && !(assembled.has_shares && assembled.has_remittances)
            && self.local.readers.iter().any(|reader| reader.get_heights().contains(&height))
    }

    fn select_sources<'a>(
        &'a mut self,
        height: Height,
        archived: Option<&'a SegmentReader>,
        copies: &'a [Arc<dyn HistoryReader>],
    ) -> BlockSources<'a> {
        let committee = self.key_history.get_committee();
        let (member, local, peers) = (self.member, &self.local.readers, &mut self.peers);
        BlockSources {
            height,
            member,
            bank: committee.get_bank(member),
            committee,
            is_disputed: self.disputed_heights.contains(&height),
            archived,
            copies,
            local,
            peers,
        }
    }

    /// Returns the first block of `heights`, if it is proven. A proof also covers the other heights.
    fn find_proven_block(
        &mut self,
        heights: Heights,
        archived: Option<&SegmentReader>,
        copies: &[Arc<dyn HistoryReader>],
    ) -> Result<Option<FoundBlock>, ReadError> {
        let (height, digest) = (*heights.start(), self.proofs.get_digest(*heights.start()));
        let found = self.select_sources(height, archived, copies).find_block(digest, false)?;
        if found.as_ref().is_none_or(|found| found.is_proven) {
            return Ok(found);
        }
        let digest = self.prove_digest(heights);
        self.select_sources(height, archived, copies).find_block(digest, true)
    }

    /// Returns the first of `heights` whose block a source supplies.
    pub fn find_next_height(&mut self, heights: Heights) -> Option<Height> {
        let mut height = *heights.start();
        while heights.contains(&height) {
            let readers = self.local.readers.iter();
            let local = readers.filter_map(|reader| Some(reader.find_next_block(height).ok()??.0));
            let local = local.filter(|&height| height <= self.closed_height);
            height = local.chain(self.peers.find_next_height(height)).min()?;
            let window = height..=height + DEFAULT_SEGMENT_BLOCKS;
            if heights.contains(&height)
                && (self.find_proven_block(window, None, &[]).ok()?.is_some()
                    || self.find_agreed_prefix(height..=*heights.end()).is_some())
            {
                return Some(height);
            }
            height += 1;
        }
        None
    }

    /// Rebuilds `archived` from the id in its own footers, which proves no block outside this call.
    pub fn assemble_inherited_segment(
        &mut self,
        archived: &SegmentReader,
        copies: &[Arc<dyn HistoryReader>],
    ) -> Result<Option<AssembledSegment>> {
        let (heights, proofs) = (archived.get_heights(), std::mem::take(&mut self.proofs));
        self.assume_segment_id(*heights.end());
        let result = self.assemble_segment(heights, Some(archived), copies);
        self.proofs = proofs;
        result
    }

    /// Rebuilds lost inherited `heights` from the parent digest of the own inherited segment at
    /// `child_height`, unless a proof supersedes it. That digest proves no block outside this call.
    pub fn assemble_inherited_ancestors(
        &mut self,
        heights: Heights,
        child_height: Height,
    ) -> Result<Option<AssembledSegment>> {
        if self.prove_digest(child_height - 1..=child_height - 1).is_some() {
            return Ok(None);
        }
        let proofs = std::mem::take(&mut self.proofs);
        let result = match self.assume_parent_digest(child_height) {
            true => self.assemble_segment(heights, None, &[]),
            false => Ok(None),
        };
        self.proofs = proofs;
        result
    }

    /// Builds a new segment of the longest available prefix of `heights`. With the `archived`
    /// segment of these heights, it builds all of them or nothing.
    pub fn assemble_segment(
        &mut self,
        heights: Heights,
        archived: Option<&SegmentReader>,
        copies: &[Arc<dyn HistoryReader>],
    ) -> Result<Option<AssembledSegment>> {
        let cluster_id = self.key_history.get_committee().cluster_id;
        let mut writer = SegmentWriter::new(cluster_id, self.member, Vec::new(), Vec::new());
        let (mut remittances, mut extended_files, mut byte_count) =
            (Vec::new(), BTreeSet::new(), 0);
        let (mut has_shares, mut has_remittances) = (true, true);
        for height in heights.clone() {
            let found = self.find_proven_block(height..=*heights.end(), archived, copies)?;
            let Some(found) = found else { break };
            let mut sources = self.select_sources(height, archived, copies);
            let Some(assembled) = sources.assemble_block(found)? else { break };
            let stored = assembled.stored;
            has_shares &= stored
                .batches
                .iter()
                .all(|batch| batch.contains_share(self.member) && !lacks_partial_payloads(batch));
            has_remittances &= assembled.has_remittances;
            writer.append_block(&stored)?;
            if let Some(change) = CertifiedChange::from_block(&stored.block, &stored.certificate) {
                self.key_history.add_change(&change)?;
            }
            remittances.push(assembled.remittances);
            extended_files.extend(assembled.has_new_share.then_some(SegmentFile::Share));
            extended_files.extend(assembled.has_new_remittance.then_some(SegmentFile::Remittances));
            byte_count += stored.batches.iter().map(|batch| batch.get_bytes().len()).sum::<usize>();
            if archived.is_none() && byte_count > MAX_NEW_SEGMENT_BYTES {
                break;
            }
        }
        if remittances.is_empty() || (archived.is_some() && remittances.len() < heights.count()) {
            return Ok(None);
        }
        let (description, blocks, share) = writer.finish()?;
        let segment = create_segment(&(description.first_height..=description.last_height));
        let mut files = MemorySource::default();
        files.0.extend([(SegmentFile::Blocks, blocks.into()), (SegmentFile::Share, share.into())]);
        let reader = SegmentReader::new(Arc::new(files.clone()), cluster_id, segment);
        let mut remittances = remittances.into_iter();
        let bytes =
            write_remittances(&reader, Vec::new(), |_| Ok(remittances.next().unwrap_or_default()))?;
        files.0.insert(SegmentFile::Remittances, bytes.into());
        Ok(Some(AssembledSegment { segment, files, extended_files, has_shares, has_remittances }))
    }
}

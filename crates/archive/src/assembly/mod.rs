//! Builds a member's segment files block by block. An upload, a repair and a restore differ only
//! in which sources have the data.

mod block;
mod peers;
mod remittances;

use std::collections::BTreeSet;
use std::sync::Arc;

use anyhow::Result;
use wulan_storage::history::{
    HistoryReader, MemorySource, Segment, SegmentFile, SegmentReader, SegmentWriter,
    write_remittances,
};
use wulan_types::{CertifiedChange, Height, KeyHistory, ReplicaId, Threshold};

use self::block::BlockSources;
pub(crate) use self::peers::Peers;
pub use self::remittances::RemittanceCollector;
use crate::Heights;
use crate::store::create_segment;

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
}

pub(crate) struct AssembledSegment {
    pub segment: Segment,
    pub files: MemorySource,
    /// The files with data that the archived segment lacks.
    pub extended_files: BTreeSet<SegmentFile>,
}

pub(crate) struct Assembler {
    pub member: ReplicaId,
    /// It gains the changes in the assembled blocks.
    pub key_history: KeyHistory,
    pub local: LocalHistory,
    pub peers: Peers,
}

impl Assembler {
    /// Chooses the end of a new segment that starts at `height`.
    pub fn find_segment_end(&mut self, height: Height) -> Height {
        let sealed = &self.local.sealed_segments;
        let segment = sealed.get(sealed.partition_point(|segment| segment.last_height < height));
        let peer_count = self.key_history.get_committee().get_threshold(Threshold::ExecutionResult);
        (segment.filter(|segment| segment.first_height <= height))
            .map(|segment| segment.last_height)
            .or_else(|| self.peers.find_segment_end(height, peer_count))
            .unwrap_or((height + 1).next_multiple_of(DEFAULT_SEGMENT_BLOCKS) - 1)
    }

    fn select_sources<'a>(
        &'a mut self,
        height: Height,
        archived: Option<&'a SegmentReader>,
    ) -> BlockSources<'a> {
        let committee = self.key_history.get_committee();
        let (member, local, peers) = (self.member, &self.local.readers, &mut self.peers);
        BlockSources {
            height,
            member,
            bank: wulan_types::BankId(member),
            committee,
            archived,
            local,
            peers,
        }
    }

    /// Returns the first of `heights` whose block a source supplies.
    pub fn find_next_height(&mut self, heights: Heights) -> Option<Height> {
        let mut height = *heights.start();
        while heights.contains(&height) {
            let readers = self.local.readers.iter();
            let local = readers.filter_map(|reader| Some(reader.find_next_block(height).ok()??.0));
            height = local.chain(self.peers.find_next_height(height)).min()?;
            if heights.contains(&height)
                && self.select_sources(height, None).find_block().ok()?.is_some()
            {
                return Some(height);
            }
            height += 1;
        }
        None
    }

    /// Builds a new segment of the longest available prefix of `heights`. With the `archived`
    /// segment of these heights, it builds all of them or nothing.
    pub fn assemble_segment(
        &mut self,
        heights: Heights,
        archived: Option<&SegmentReader>,
    ) -> Result<Option<AssembledSegment>> {
        let cluster_id = self.key_history.get_committee().cluster_id;
        let mut writer = SegmentWriter::new(cluster_id, self.member, Vec::new(), Vec::new());
        let (mut remittances, mut extended_files, mut byte_count) =
            (Vec::new(), BTreeSet::new(), 0);
        for height in heights.clone() {
            let mut sources = self.select_sources(height, archived);
            let Some(assembled) = sources.assemble_block()? else { break };
            let stored = assembled.stored;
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
        Ok(Some(AssembledSegment { segment, files, extended_files }))
    }
}

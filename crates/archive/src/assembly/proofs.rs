//! Proves the headers that retired keys could have forged, or that may have been abandoned.
//!
//! An *anchor* is a header that has f + 1 current signers or a key change, or that the replica stores.
//! It proves its ancestors by their digests, and across a gap by the peaks of its commitments. The
//! assembly ascends, so the search first ascends to an anchor, and then descends.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::{Duration, Instant};

use wulan_storage::history::{HistoryReader, ReadError, SegmentFile, SegmentReader};
use wulan_types::{Block, Digest, Height, ReplicaSet, Signable, Threshold};

use super::Assembler;
use crate::{HeightSet, Heights, SegmentCatalog};

/// The certificates that are tried at the end of a segment that no later block proves.
const TAIL_BLOCKS: u64 = 16;
/// A descent reads a peer's blocks in ascending runs, whose length follows the time that they take.
const MIN_RUN_BLOCKS: u64 = 64;
const MAX_RUN_BLOCKS: u64 = 16_384;
const RUN_DURATION: Duration = Duration::from_millis(500);

#[derive(Default)]
pub(super) struct HeaderProofs {
    /// Those of the latest requested heights, and above them about one for each segment.
    digests: BTreeMap<Height, Digest>,
    /// The heights for which a search has failed.
    unprovable_heights: HeightSet,
}

impl HeaderProofs {
    pub fn get_digest(&self, height: Height) -> Option<Digest> {
        self.digests.get(&height).copied()
    }

    pub fn assume_digest(&mut self, height: Height, digest: Digest) {
        self.digests.insert(height, digest);
    }
}

impl Assembler {
    pub fn inherit_proofs(&mut self, previous: Self) {
        if self.dispute_count == previous.dispute_count {
            self.proofs.digests = previous.proofs.digests;
        }
    }

    /// Discards the proofs after a new dispute, since they may rest on its blocks.
    pub fn record_disputes(&mut self, dispute_count: u64, disputed_heights: &HeightSet) {
        if std::mem::replace(&mut self.dispute_count, dispute_count) != dispute_count {
            self.proofs = HeaderProofs::default();
        }
        self.disputed_heights = disputed_heights.clone();
        // The upload may have proven them since the search.
        for run in self.proven_heights.iter() {
            self.proofs.unprovable_heights.remove(run.clone());
        }
    }

    /// Proves all of `heights` that the sources permit, and returns the digest of the first header.
    pub fn prove_digest(&mut self, heights: Heights) -> Option<Digest> {
        let (first_height, cluster_id) = (*heights.start(), self.get_cluster_id());
        let proofs = &mut self.proofs;
        proofs.digests = proofs.digests.split_off(&first_height);
        let headers = self.key_history.get_changes().iter().map(|own| &own.certificate.header);
        // A change of an abandoned chain has a valid certificate too.
        for header in headers.filter(|own| !self.disputed_heights.contains(&own.height)) {
            proofs.digests.insert(header.height, header.compute_digest(&cluster_id));
            proofs.digests.insert(header.height - 1, header.parent);
        }
        if self.find_digest(first_height).is_none()
            && !self.proofs.unprovable_heights.contains(&first_height)
        {
            let segment_ends = self.ascend_to_anchor(&heights);
            self.descend_from_anchor(&heights, &segment_ends);
        }
        self.proofs.get_digest(first_height)
    }

    fn get_cluster_id(&self) -> Digest {
        self.key_history.get_committee().cluster_id
    }

    fn find_digest(&mut self, height: Height) -> Option<Digest> {
        self.proofs.get_digest(height).or_else(|| {
            let mut readers = self.local.readers.iter();
            let digest =
                readers.find_map(|own| own.read_header_digests(height..=height).ok()?.pop())?;
            Some(*self.proofs.digests.entry(height).or_insert(digest))
        })
    }

    fn open_own_segments(&self, height: Height) -> Vec<SegmentReader> {
        let Some(store) = &self.own_archive else { return Vec::new() };
        // A failed listing only leaves a block unproven.
        _ = store.find_segment(height);
        let segments = store.known_segments.lock().list_overlapping(&(height..=height));
        let open_segment =
            |own| SegmentReader::new(store.open_source(own), self.get_cluster_id(), own);
        segments.into_iter().map(open_segment).collect()
    }

    /// Applies `read` to the own segments with `height`, and then to the peers', until it returns a value.
    fn read_archives<T>(
        &mut self,
        height: Height,
        mut read: impl FnMut(&SegmentReader) -> Result<Option<T>, ReadError>,
    ) -> Option<T> {
        let own = self.open_own_segments(height).iter().find_map(|reader| read(reader).ok()?);
        own.or_else(|| self.peers.find_value(height, read))
    }

    /// Returns the end of the first segment that an archive lists from `height` on.
    fn find_next_segment_end(&mut self, height: Height) -> Option<Height> {
        let own = self.own_archive.as_ref().and_then(|store| store.find_segment(height).ok()?);
        if let Some(segment) = own.filter(|segment| segment.first_height <= height) {
            return Some(segment.last_height);
        }
        let peer_end = self.find_peer_segment_end(height).or_else(|| {
            let next_height = self.peers.find_next_height(height)?;
            self.find_peer_segment_end(next_height).or(Some(next_height))
        });
        peer_end.into_iter().chain(own.map(|segment| segment.last_height)).min()
    }

    /// Returns the ends of the segments from `heights` up to the first anchor, and that anchor's height.
    fn ascend_to_anchor(&mut self, heights: &Heights) -> BTreeSet<Height> {
        let (mut height, mut segment_ends) = (*heights.start(), BTreeSet::new());
        loop {
            let known = self.proofs.digests.range(height..).next().map(|(&height, _)| height);
            let readers = self.local.readers.iter();
            let local = readers.filter_map(|own| Some(own.find_next_block(height).ok()??.0));
            let anchor_height = local.chain(known).map(|own| own.max(*heights.end())).min();
            // Without a later key change, the certificates of undisputed heights suffice.
            let disputed = self.disputed_heights.get(heights.end());
            let anchor_height =
                anchor_height.unwrap_or(disputed.map_or(*heights.end(), |run| run.end() + 1));
            let end = self
                .find_next_segment_end(height)
                .map_or(anchor_height, |own| own.min(anchor_height));
            segment_ends.insert(end);
            if end >= *heights.end()
                && (end == anchor_height
                    || self.proofs.unprovable_heights.contains(&end)
                    || self.find_anchor(end..=end, 1))
            {
                return segment_ends;
            }
            height = end + 1;
        }
    }

    /// Records the anchors among the certificates of `heights` in up to `source_count` segments, whose
    /// current signers add up. Returns whether the last header is one.
    fn find_anchor(&mut self, heights: Heights, mut source_count: usize) -> bool {
        if self.disputed_heights.gaps(&heights).next().is_none() {
            return false;
        }
        let (committee, last_height) = (self.key_history.get_committee().clone(), *heights.end());
        let (mut signers, mut anchors) = (BTreeMap::<Digest, ReplicaSet>::new(), BTreeMap::new());
        self.read_archives(last_height, |reader| {
            for height in *heights.start().max(reader.get_heights().start())..=last_height {
                let (_, certificate) = reader.read_block(height)?;
                if certificate.header.height != height || !certificate.verify_signatures(&committee)
                {
                    return Err(ReadError::Damaged {
                        height,
                        cause: "no valid certificate".into(),
                    });
                }
                let digest = certificate.header.compute_digest(&committee.cluster_id);
                let known = signers.entry(digest).or_default();
                for signer in Vec::from(certificate.list_current_signers(&committee)) {
                    known.insert(signer);
                }
                if known.get_count() >= committee.get_threshold(Threshold::ExecutionResult) {
                    anchors.insert(height, digest);
                }
            }
            source_count -= 1;
            Ok((source_count == 0 || anchors.contains_key(&last_height)).then_some(()))
        });
        anchors.retain(|height, _| !self.disputed_heights.contains(height));
        let is_anchor = anchors.contains_key(&last_height);
        self.proofs.digests.extend(anchors);
        is_anchor
    }

    /// Takes the id in the footers of the own segment that ends at `height` for an anchor.
    pub(super) fn assume_segment_id(&mut self, height: Height) {
        let read_id = |reader: &SegmentReader| {
            let mut descriptions =
                SegmentFile::ALL.into_iter().map(|own| reader.read_description(own));
            descriptions
                .find_map(Result::ok)
                .filter(|own| own.last_height == height)
                .map(|own| own.id)
        };
        let id = self.open_own_segments(height).iter().find_map(read_id);
        self.proofs.digests.extend(id.map(|id| (height, id)));
    }

    /// Takes the parent digest of the own segment that starts at `height` for an anchor. Returns
    /// whether its footer is readable.
    pub(super) fn assume_parent_digest(&mut self, height: Height) -> bool {
        let parent = self.open_own_segments(height).iter().find_map(|reader| {
            let footer = reader.read_description(SegmentFile::Blocks).ok()?;
            (footer.first_height == height).then_some(footer.parent)
        });
        self.proofs.digests.extend(parent.map(|parent| (height - 1, parent)));
        parent.is_some()
    }

    fn descend_from_anchor(&mut self, heights: &Heights, segment_ends: &BTreeSet<Height>) {
        let (first_height, mut run_length) = (*heights.start(), MIN_RUN_BLOCKS);
        let mut height = segment_ends.last().copied().unwrap_or(first_height);
        while height >= first_height {
            if segment_ends.contains(&height)
                && self.find_digest(height).is_none()
                && !self.find_anchor(height.saturating_sub(TAIL_BLOCKS - 1)..=height, usize::MAX)
                && self.proven_heights.contains(&height)
            {
                self.assume_segment_id(height);
            }
            let digest = self.find_digest(height);
            if let Some(digest) = digest.filter(|_| height > first_height) {
                let started_at = Instant::now();
                if let Some(lower) = self.follow_parents(height, digest, heights, run_length) {
                    let is_fast = started_at.elapsed() < RUN_DURATION;
                    run_length = if is_fast { 2 * run_length } else { run_length / 2 };
                    (height, run_length) =
                        (lower, run_length.clamp(MIN_RUN_BLOCKS, MAX_RUN_BLOCKS));
                    continue;
                }
                self.follow_peaks(height + 1, first_height);
            }
            let known = self.proofs.digests.range(..height).next_back().map(|(&own, _)| own);
            let candidates =
                segment_ends.range(..height).next_back().copied().into_iter().chain(known);
            let lower = candidates.fold(first_height - 1, Height::max);
            let failed = lower + 1..=height - u64::from(digest.is_some());
            self.proofs.unprovable_heights.extend(Some(failed).filter(|run| !run.is_empty()));
            height = lower;
        }
    }

    /// Proves ancestors of the header with `height` and `digest`, and returns the lowest one's height.
    /// Above `heights` it records only that one and its child, which has the peaks below a gap.
    fn follow_parents(
        &mut self,
        height: Height,
        digest: Digest,
        heights: &Heights,
        run_length: u64,
    ) -> Option<Height> {
        if self.find_digest(height - 1).is_some() {
            return Some(height - 1);
        }
        let (first_height, cluster_id) = (*heights.start(), self.get_cluster_id());
        let read_local = |reader: &Arc<dyn HistoryReader>| {
            Some(vec![(height - 1, reader.read_block_only(height).ok()?.header.parent)])
        };
        // The own archive has written its tables from a chain of verified blocks.
        let read_table = |reader: &SegmentReader| {
            (reader.read_header_digests(height..=height).ok()? == [digest]).then_some(())?;
            let description = reader.read_description(SegmentFile::Blocks).ok()?;
            let run = description.first_height.max(first_height)..=height.min(*heights.end());
            let mut proven = vec![(description.first_height - 1, description.parent)];
            for run in [description.first_height..=description.first_height, run] {
                proven.extend(run.clone().zip(reader.read_header_digests(run).ok()?));
            }
            Some(proven)
        };
        let read_blocks = |reader: &SegmentReader| {
            let lowest = (*reader.get_heights().start()).max(first_height + 1);
            let mut headers = Vec::new();
            for height in lowest.max(height.saturating_sub(run_length - 1))..=height {
                match reader.read_block_only(height) {
                    Ok(block) => headers.push(block.header.clone()),
                    Err(error @ ReadError::Unavailable { .. }) => return Err(error),
                    Err(_) => headers.clear(),
                }
            }
            let (mut expected, mut proven) = (digest, Vec::new());
            while let Some(header) =
                headers.pop_if(|own| own.compute_digest(&cluster_id) == expected)
            {
                expected = header.parent;
                proven.push((header.height - 1, header.parent));
            }
            proven.reverse();
            let create_error = || ReadError::Damaged { height, cause: "it is no ancestor".into() };
            if proven.is_empty() { Err(create_error()) } else { Ok(Some(proven)) }
        };
        let ascending: Vec<_> = (self.local.readers.iter().find_map(read_local))
            .or_else(|| self.open_own_segments(height).iter().find_map(read_table))
            .or_else(|| self.peers.find_value(height, read_blocks))?;
        let &(lowest_height, _) = ascending.first()?;
        let is_kept =
            |(own, _): &(Height, Digest)| *own <= lowest_height + 1 || heights.contains(own);
        self.proofs.digests.extend(ascending.into_iter().filter(is_kept));
        Some(lowest_height)
    }

    fn find_matching_block(
        &mut self,
        height: Height,
        is_match: impl Fn(&Block) -> bool,
    ) -> Option<Arc<Block>> {
        let read_block = |reader: &dyn HistoryReader| {
            let block = reader.read_block_only(height)?;
            let is_valid =
                block.header.height == height && is_match(&block) && block.verify_contents();
            is_valid.then_some(Some(block)).ok_or(ReadError::Missing { height })
        };
        let local = self.local.readers.iter().find_map(|reader| read_block(&**reader).ok()?);
        local.or_else(|| self.read_archives(height, |reader| read_block(reader)))
    }

    /// Proves the last block under each peak of the block at `height`, whose parent is proven and lost.
    fn follow_peaks(&mut self, height: Height, min_height: Height) {
        let cluster_id = self.get_cluster_id();
        let digest = self.proofs.get_digest(height);
        let is_match = |block: &Block| Some(block.header.compute_digest(&cluster_id)) == digest;
        let above = digest.and_then(|_| self.find_matching_block(height, is_match));
        let Some(commitments) = above.and_then(|block| block.commitments.clone()) else { return };
        for height in commitments.list_peak_heights(height).filter(|&own| own >= min_height) {
            let is_match = |block: &Block| commitments.proves_block(&cluster_id, block);
            if let Some(block) = self.find_matching_block(height, is_match) {
                self.proofs.digests.insert(height, block.header.compute_digest(&cluster_id));
            }
        }
    }
}

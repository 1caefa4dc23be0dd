//! Writes blocks into new files, and stores those that peers or the archive supply.

use std::io;
use std::ops::RangeInclusive;
use std::sync::atomic::Ordering::Relaxed;

use wulan_types::{Digest, Height, Micros, Request, Signable};

use super::catalog::{Backoff, Source, clip_heights};
use super::copies::BlockCopies;
use super::files::FilePair;
use super::links::LinkPlan;
use super::local::{History, ReaderCache};
use super::reader::HistoryReader;
use super::segment::{Segment, SegmentFile, SegmentWriter};
use super::stored_block::{EncodedBlock, StoredBlock, VerificationDepth};
use crate::error::create_data_error;
use crate::file_system::AtomicFile;

/// Bounds the memory for a fragment, whose name needs its last height before it is written.
const MAX_FRAGMENT_BYTES: usize = 32 * 1024 * 1024;

impl History {
    /// Durably writes a segment or a fragment of stored blocks, and makes it readable. It copies
    /// the best form of each block that `plan` lacks.
    pub(super) fn merge_blocks(&self, pair: FilePair, plan: &LinkPlan) -> io::Result<()> {
        let (mut writer, cache) = (self.create_writer(pair)?, ReaderCache::create_for_scan());
        for height in pair.get_heights() {
            match plan.find_block(height) {
                Some(logged) => {
                    writer.append_logged_block(logged, logged.load_key_hashes(&self.layout)?)?
                }
                None => {
                    let block = BlockCopies::new(self, &cache, height).read_encoded_block();
                    writer.append_encoded_block(block.map_err(io::Error::other)?)?
                }
            }
            if let Some(merging_height) = &mut self.catalog.lock().merging_height {
                *merging_height = height.max(*merging_height);
            }
        }
        plan.create_links(&self.layout, pair)?;
        self.commit_files(pair, writer)
    }

    pub(super) fn create_pair(
        &self,
        heights: RangeInclusive<Height>,
        is_fragment: bool,
    ) -> FilePair {
        let (first_height, last_height) = heights.into_inner();
        let sequence = self.last_sequence.fetch_add(1, Relaxed) + 1;
        FilePair { is_fragment, first_height, last_height, sequence }
    }

    fn create_writer(&self, pair: FilePair) -> io::Result<SegmentWriter<AtomicFile>> {
        Ok(SegmentWriter::new(
            self.cluster_id,
            self.member,
            pair.create_file(&self.layout, SegmentFile::Blocks)?,
            pair.create_file(&self.layout, SegmentFile::Share)?,
        ))
    }

    /// Durably names the files of `writer` after `pair`, and makes them readable.
    fn commit_files(&self, pair: FilePair, writer: SegmentWriter<AtomicFile>) -> io::Result<()> {
        let last_height = pair.last_height;
        let (missing_shares, ranges) = (writer.missing_shares.clone(), writer.get_linked_ranges());
        let has_links = !ranges.is_empty();
        let (description, blocks_file, share_file) = writer.finish()?;
        let expected_id = self.catalog.lock().get_expected_segment(pair).id;
        if let Some(expected_id) = expected_id.filter(|&id| id != description.id) {
            return Err(create_data_error(format!(
                "the header at height {last_height} has digest {}, expected {expected_id}",
                description.id
            )));
        }
        let lengths = [blocks_file.get_length(), share_file.get_length(), ranges.count_bytes()];
        pair.commit_files(&self.layout, blocks_file, share_file)?;
        self.layout.file_system.remove_file(&pair.get_damage_marker_path(&self.layout)).ok();
        let mut catalog = self.catalog.lock();
        catalog.add_files(pair);
        catalog.set_lengths(pair, lengths);
        catalog.set_linked_ranges(pair, ranges);
        catalog
            .update_defects(Source::Files(pair), |defects| defects.missing_shares = missing_shares);
        let heights = pair.get_heights();
        let is_conversion = catalog.list_unsealed_sources(&heights).contains(&Source::Legacy);
        drop(catalog);
        // Those of the files that a repair has replaced. After a failure, they go with the pair.
        if !has_links {
            pair.delete_links(&self.layout, &|_| Ok(())).ok();
        }
        // The old copy is deleted next, and may be the only one of its requests.
        if is_conversion && !self.verify_files(pair) {
            return Err(create_data_error(format!(
                "the converted blocks {heights:?} are unreadable"
            )));
        }
        Ok(())
    }

    /// Writes each chain among the ascending `blocks` as fragments, and passes their heights to
    /// `on_written`.
    pub(super) fn write_fragments(
        &self,
        blocks: impl Iterator<Item = io::Result<EncodedBlock>>,
        mut on_written: impl FnMut(RangeInclusive<Height>),
    ) -> io::Result<()> {
        let mut blocks = blocks.peekable();
        let (mut chain, mut byte_count) = (Vec::new(), 0);
        while let Some(encoded) = blocks.next().transpose()? {
            let header = &encoded.block.header;
            let (height, digest) = (header.height, header.compute_digest(&self.cluster_id));
            byte_count += encoded.estimate_bytes();
            chain.push(encoded);
            let has_child = matches!(blocks.peek(), Some(Ok(next))
                if (next.block.header.height, next.block.header.parent) == (height + 1, digest));
            if !has_child || byte_count >= MAX_FRAGMENT_BYTES {
                let heights = height + 1 - chain.len() as u64..=height;
                let pair = self.create_pair(heights.clone(), true);
                let mut writer = self.create_writer(pair)?;
                chain.drain(..).try_for_each(|block| writer.append_encoded_block(block))?;
                self.commit_files(pair, writer)?;
                on_written(heights);
                byte_count = 0;
            }
        }
        Ok(())
    }

    pub fn store_blocks(&self, mut blocks: Vec<StoredBlock>) -> io::Result<()> {
        let watermark = *self.get_heights().start();
        blocks.retain(|stored| stored.get_height() >= watermark);
        blocks.sort_by_key(StoredBlock::get_height);
        blocks
            .iter()
            .try_for_each(|stored| stored.verify_contents(VerificationDepth::Checksums))?;
        let cache = ReaderCache::create_for_scan();
        self.write_fragments(
            blocks.into_iter().map(|stored| Ok(self.complete_block(&cache, stored))),
            drop,
        )
    }

    fn complete_block(&self, cache: &ReaderCache, stored: StoredBlock) -> EncodedBlock {
        let copies = BlockCopies::new(self, cache, stored.get_height());
        let mut encoded = EncodedBlock::new(stored, self.member);
        copies.complete_block(&mut encoded);
        encoded
    }

    pub fn cache_requests(&self, height: Height, requests: &[Request]) {
        if height >= *self.get_heights().start()
            && !requests.is_empty()
            && let Err(error) = self.request_cache.append_requests(height, requests)
        {
            tracing::warn!(height, %error, "cannot cache the requests of the own bank");
        }
    }
}

/// Fills gaps from the own archive, which costs the peers nothing, and may hold the only share
/// that an emptied disk has lost.
#[derive(Default)]
pub(crate) struct ArchiveRefill {
    next_height: Height,
    backoff: Backoff,
}

impl ArchiveRefill {
    /// Copies the gaps of one segment. Returns whether more work is due.
    pub fn run_step(&mut self, history: &History, now: Micros) -> io::Result<bool> {
        let Some(archive) = history.archive.get() else { return Ok(false) };
        let gaps = history.list_gaps();
        let gaps = &(&gaps.missing | &gaps.damaged) | &gaps.missing_shares;
        if gaps.is_empty() {
            *self = Self::default();
        }
        if gaps.is_empty() || !self.backoff.is_due(now) {
            return Ok(false);
        }
        let segment = clip_heights(&gaps, &(self.next_height..=Height::MAX))
            .into_iter()
            .find_map(|run| history.catalog.lock().list_required_segments(run).next());
        let Some(segment) = segment else {
            self.next_height = 0;
            self.backoff.record_attempt(now);
            return Ok(false);
        };
        self.next_height = segment.last_height + 1;
        let heights = clip_heights(&gaps, &segment.get_heights());
        let first_height = heights.first().map_or(segment.last_height, |run| *run.start());
        let first_height = match archive.find_next_block(first_height) {
            Ok(Some((height, _))) if height <= segment.last_height => height,
            _ => return Ok(true),
        };
        let digests = prove_headers(history, &**archive, Segment { first_height, ..segment });
        let (cache, readable) =
            (ReaderCache::create_for_scan(), history.catalog.lock().list_readable_heights());
        let blocks = heights.into_iter().flatten().filter_map(|height| {
            let expected_digest = digests.get((segment.last_height - height) as usize)?;
            let stored = archive.read_stored_block(height).ok()?;
            let digest = stored.block.header.compute_digest(&history.cluster_id);
            let has_share = stored.batches.iter().all(|batch| batch.contains_share(history.member));
            (digest == *expected_digest
                && (has_share || !readable.contains(&height))
                && stored.verify_contents(VerificationDepth::Contents).is_ok())
            .then(|| Ok(history.complete_block(&cache, stored)))
        });
        history.write_fragments(blocks, drop).map(|()| true)
    }
}

/// Returns the digests of the headers of `segment` that lead to its id, last first. Stored blocks
/// supply theirs, since an archive that has only a part of a segment waits for it to be sealed.
fn prove_headers(history: &History, archive: &dyn HistoryReader, segment: Segment) -> Vec<Digest> {
    let mut expected_digest = segment.id;
    let prove_header = |height| {
        let (block, _) = history.read_block(height).or_else(|_| archive.read_block(height)).ok()?;
        let digest = block.header.compute_digest(&history.cluster_id);
        if expected_digest.replace(block.header.parent).is_some_and(|expected| expected != digest) {
            tracing::error!(
                height,
                "a block in the archive is not an ancestor of its segment's id"
            );
            return None;
        }
        Some(digest)
    };
    segment.get_heights().rev().map_while(prove_header).collect()
}

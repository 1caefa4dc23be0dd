//! Finds the blocks of an abandoned chain.
//!
//! If the consortium continues from old copies, new blocks get heights that the archives have. The
//! old ones keep valid certificates, so only a later block tells them apart. It names its parent and
//! the last block under each of its peaks, but not the height of the fork. So the heights between
//! its highest matching peak and the difference are *disputed*.

use std::io;
use std::sync::Arc;

use wulan_storage::Restoration;
use wulan_storage::history::{HistoryReader, ReadError, Segment, SegmentFile, SegmentReader};
use wulan_types::{Block, Digest, Height};

use crate::reader::allow_loss;
use crate::{ArchiveReader, ArchiveStore, HeightSet, Heights, SegmentCatalog};

/// They mostly wait for reads.
const THREAD_COUNT: usize = 16;
/// After more read errors, a search for a newer segment uses only the listing, since each can take a timeout.
const MAX_UNREADABLE_FOOTERS: usize = 4;

impl ArchiveStore {
    /// Returns a view in which [`SegmentCatalog::find_segment`] skips the segments with one of `heights`.
    pub(crate) fn hide_heights(&self, heights: HeightSet) -> Self {
        Self { hidden_heights: heights, ..self.clone() }
    }

    /// Returns the disputed heights up to `height`, if the archive contradicts the chain that has
    /// `digest` there. `read_later_block` returns that chain's block at `height` or just above it.
    pub(crate) fn find_dispute(
        &self,
        cluster_id: Digest,
        (height, digest): (Height, Digest),
        read_later_block: impl FnOnce() -> Result<Arc<Block>, ReadError>,
    ) -> Result<Option<Heights>, ReadError> {
        let reader = ArchiveReader::new(Arc::new(self.clone()), cluster_id);
        let is_visible = |height: &Height| *height > 0 && !self.hidden_heights.contains(height);
        let read_digest = || allow_loss(reader.read_header_digests(height..=height));
        let own_digest = is_visible(&height).then(read_digest).transpose()?.flatten();
        if height == 0 || own_digest.as_deref() == Some(&[digest]) {
            return Ok(None);
        }
        let (mut has_difference, mut shared_height) = (own_digest.is_some(), 0);
        if let Some(later) = allow_loss(read_later_block())?
            && let Some(commitments) = &later.commitments
        {
            let peaks = commitments.list_peak_heights(later.header.height).filter(is_visible);
            for peak_height in Vec::from_iter(peaks).into_iter().rev() {
                let block = allow_loss(reader.read_block_only(peak_height))?;
                let Some(block) = block.filter(|own| own.commitments.is_some()) else { continue };
                if commitments.proves_block(&cluster_id, &block) {
                    shared_height = peak_height;
                    break;
                }
                has_difference = true;
            }
        }
        Ok(Some(shared_height + 1..=height).filter(|run| has_difference && !run.is_empty()))
    }

    /// Returns the heights above a start of the replica, if the archive has blocks that the ledger
    /// lacked at that time, has not grown since, and its last block has none of the `comparable` heights.
    pub(crate) fn find_restoration_dispute(
        &self,
        cluster_id: Digest,
        restorations: &[Restoration],
        comparable: &Heights,
    ) -> Result<Option<Heights>, ReadError> {
        let mut disputed = None;
        'records: for restoration in restorations.iter().rev() {
            let (mut last_height, mut has_old_block) = (restoration.ledger_height, false);
            let mut errors = Vec::new();
            while let Some(segment) = (self.find_segment(last_height + 1))
                .map_err(|error| ReadError::Unavailable { cause: error.to_string() })?
            {
                last_height = segment.last_height;
                if errors.len() > MAX_UNREADABLE_FOOTERS {
                    continue;
                }
                let reader = SegmentReader::new(self.open_source(segment), cluster_id, segment);
                match allow_loss(reader.read_description(SegmentFile::Blocks)) {
                    Ok(Some(footer)) if footer.last_time >= restoration.unix_time => {
                        // A skipped interval may have ended before its start.
                        if restoration.repeated_time.is_some() {
                            continue 'records;
                        }
                        // The archive has then also grown since every earlier start.
                        return Ok(disputed);
                    }
                    Ok(footer) => {
                        has_old_block |= footer
                            .is_some_and(|own| Some(own.last_time) > restoration.repeated_time)
                    }
                    Err(error) => errors.push(error),
                }
            }
            if comparable.contains(&last_height) {
                continue;
            }
            // Only here does the result depend on an unreadable footer.
            if let Some(error) = errors.pop() {
                return Err(error);
            }
            if has_old_block {
                disputed = Some(restoration.height + 1..=last_height);
            }
        }
        Ok(disputed)
    }

    /// Returns the heights below `child` that it disputes.
    pub(crate) fn compare_with_ancestors(
        &self,
        cluster_id: Digest,
        child: Segment,
    ) -> Result<Option<Heights>, ReadError> {
        let reader = SegmentReader::new(self.open_source(child), cluster_id, child);
        let Some(footer) = allow_loss(reader.read_description(SegmentFile::Blocks))? else {
            return Ok(None);
        };
        let parent = (child.first_height - 1, footer.parent);
        self.find_dispute(cluster_id, parent, || reader.read_block_only(child.first_height))
    }

    /// Returns the heights that the `children` dispute, and whether a read has failed.
    pub(crate) fn compare_segments(
        &self,
        cluster_id: Digest,
        children: &[Segment],
    ) -> (HeightSet, bool) {
        let compare_part = |part: &[Segment]| {
            Vec::from_iter(part.iter().map(|&child| self.compare_with_ancestors(cluster_id, child)))
        };
        let results = std::thread::scope(|scope| {
            let parts = children.chunks(children.len() / THREAD_COUNT + 1);
            let threads = Vec::from_iter(parts.map(|part| scope.spawn(move || compare_part(part))));
            Vec::from_iter(threads.into_iter().flat_map(|thread| {
                thread.join().unwrap_or_else(|panic| std::panic::resume_unwind(panic))
            }))
        });
        let has_failure = results.iter().any(Result::is_err);
        (results.into_iter().flatten().flatten().collect(), has_failure)
    }

    /// Lists the segments whose parent is at or below `uncompared_height`, by their first heights.
    pub(crate) fn list_uncompared_segments(
        &self,
        uncompared_height: Height,
    ) -> io::Result<Vec<Segment>> {
        if uncompared_height == 0 {
            return Ok(Vec::new());
        }
        let listed = self.list_segments(&(1..=uncompared_height.saturating_add(1)))?;
        Ok(listed.into_iter().map(|own| own.segment).collect())
    }

    /// Returns a view without the disputed segments, for a reader that does not use the archive
    /// process. It compares what that process has not, also with the member's `data_directory`.
    pub fn hide_disputed_segments(
        &self,
        cluster_id: Digest,
        data_directory: Option<&dyn HistoryReader>,
        restorations: &[Restoration],
    ) -> io::Result<Self> {
        let inventory = self.read_inventory().unwrap_or_default();
        let mut hidden = inventory.list_unresolved_heights();
        let children = self.list_uncompared_segments(inventory.get_uncompared_height())?;
        // A command that needs an unreadable segment fails by itself.
        hidden.extend(self.compare_segments(cluster_id, &children).0);
        // The lower heights are all that a reader takes from the archive.
        let (watermark, last_height) =
            data_directory.map_or((1, 0), |own| own.get_heights().into_inner());
        let comparable = watermark.saturating_sub(1)..=last_height;
        let restored = self.find_restoration_dispute(cluster_id, restorations, &comparable);
        hidden.extend(restored.map_err(io::Error::other)?);
        let first_block = data_directory.and_then(|own| own.read_block_only(watermark).ok());
        if let Some(block) = first_block {
            let parent = (block.header.height - 1, block.header.parent);
            let view = self.hide_heights(hidden.clone());
            let disputed = view.find_dispute(cluster_id, parent, || Ok(block));
            hidden.extend(disputed.map_err(io::Error::other)?);
        }
        Ok(self.hide_heights(hidden))
    }
}

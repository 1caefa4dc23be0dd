//! Notices an archive of another chain than the data directory's.
//!
//! An attestation names only heights. If the consortium continues from old copies, new blocks get
//! heights that the archives have. Their own blocks have receipts too, so none is replaced.

use std::sync::Arc;

use anyhow::{Result, anyhow};
use wulan_storage::history::{HistoryReader, ReadError, SegmentFile, SegmentReader};
use wulan_types::{Digest, Height};

use super::Archiver;
use super::state::create_set;
use crate::{ArchiveReader, LocalHistory, SegmentCatalog};

fn read_digest(reader: &dyn HistoryReader, height: Height) -> Result<Option<Digest>, ReadError> {
    Ok(reader.read_header_digests(height..=height)?.pop())
}

fn read_local_digest(local: &LocalHistory, height: Height) -> Option<Digest> {
    local.readers.iter().find_map(|reader| match height < local.watermark {
        true => Some(reader.read_block_only(height + 1).ok()?.header.parent),
        false => read_digest(&**reader, height).ok()?,
    })
}

impl Archiver {
    /// Compares the highest header that both have, which covers all earlier ones. While they
    /// differ it fails, and the archive attests, serves and stores nothing.
    pub(super) fn compare_with_ledger(&self, local: &LocalHistory) -> Result<()> {
        let state = self.state.lock();
        let archived = &state.inventory.select_heights(|_| true) & &state.inventory.proven_heights;
        drop(state);
        let last_height = local.sealed_segments.last().map_or(0, |segment| segment.last_height);
        let common = &archived & &create_set(local.watermark.saturating_sub(1)..=last_height);
        let header = common
            .iter()
            .rev()
            .find_map(|run| Some((*run.end(), read_local_digest(local, *run.end())?)));
        let shared_header = *self.shared_header.lock();
        if let Some((height, digest)) = header.filter(|own| Some(own.1) != shared_header) {
            // The scrub handles an unreadable segment.
            if let Some(archived_digest) = self.read_archived_digest(height) {
                let is_shared = archived_digest == digest;
                *self.shared_header.lock() = is_shared.then_some(digest);
                if !is_shared {
                    self.state.lock().inventory.diverged_height.get_or_insert(height);
                }
            }
        }
        // A shared header at another height says nothing about a chain that is joined to this one.
        let diverged_height = self.state.lock().inventory.diverged_height;
        let is_resolved = diverged_height.is_some_and(|height| {
            let state = self.state.lock();
            let is_archived = state.inventory.heights.contains_key(&height)
                && state.inventory.proven_heights.contains(&height);
            drop(state);
            !is_archived
                || read_local_digest(local, height)
                    .is_some_and(|digest| Some(digest) == self.read_archived_digest(height))
        });
        let inventory = &mut self.state.lock().inventory;
        inventory.diverged_height.take_if(|own| is_resolved && Some(*own) == diverged_height);
        inventory.describe_divergence().map_or(Ok(()), |message| Err(anyhow!(message)))
    }

    fn read_archived_digest(&self, height: Height) -> Option<Digest> {
        let cluster_id = self.member.get_identity().cluster_id;
        read_digest(&ArchiveReader::new(Arc::new(self.store.clone()), cluster_id), height).ok()?
    }

    /// Records a divergence if the proven segment that starts above `height` is no child of the
    /// proven block at `height`. That shows two chains even when the data directory has pruned both.
    pub(super) fn compare_adjacent_segments(&self, height: Height) {
        let state = self.state.lock();
        let archived = &state.inventory.select_heights(|_| true) & &state.list_anchored_heights();
        drop(state);
        if !archived.contains(&height) || !archived.contains(&(height + 1)) {
            return;
        }
        let open_reader = |height| {
            let segment = self.store.known_segments.lock().select_segment(height)?;
            let cluster_id = self.member.get_identity().cluster_id;
            Some(SegmentReader::new(self.store.open_source(segment), cluster_id, segment))
        };
        let is_linked = || {
            let child = open_reader(height + 1)?;
            let footer = child.read_description(SegmentFile::Blocks).ok()?;
            let digest = read_digest(&open_reader(height)?, height).ok()??;
            Some(footer.first_height != height + 1 || footer.parent == digest)
        };
        if is_linked() == Some(false) {
            self.state.lock().inventory.diverged_height.get_or_insert(height);
        }
    }
}

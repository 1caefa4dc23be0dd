//! Notices an archive of another chain than the data directory's.
//!
//! An attestation names only heights. If the consortium continues from old copies, new blocks get
//! heights that the archives have. Their own blocks have receipts too, so none is replaced.

use std::sync::Arc;

use anyhow::{Result, anyhow};
use wulan_storage::history::{HistoryReader, ReadError};
use wulan_types::{Digest, Height};

use super::Archiver;
use super::state::create_set;
use crate::{ArchiveReader, LocalHistory};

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
            let cluster_id = self.member.get_identity().cluster_id;
            let reader = ArchiveReader::new(Arc::new(self.store.clone()), cluster_id);
            // The scrub handles an unreadable segment.
            if let Ok(Some(archived_digest)) = read_digest(&reader, height) {
                let is_shared = archived_digest == digest;
                *self.shared_header.lock() = is_shared.then_some(digest);
                self.state.lock().diverged_height = (!is_shared).then_some(height);
            }
        }
        let mut state = self.state.lock();
        state.diverged_height.take_if(|height| !archived.contains(height));
        state.describe_divergence().map_or(Ok(()), |message| Err(anyhow!(message)))
    }
}

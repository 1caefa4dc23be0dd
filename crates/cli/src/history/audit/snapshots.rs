//! Verifies the stored snapshots and chain states.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::{Context, Result, ensure};
use rayon::prelude::*;
use wulan_storage::history::ReadError;
use wulan_storage::{HistoryDirectory, verify_chain_state};
use wulan_types::{Committee, Digest, Height, SnapshotCertificate, hash_chunk};

/// A snapshot's certificate with its first chunk, which holds the learner's state.
pub type ChainState = (SnapshotCertificate, Vec<u8>);

#[derive(Default)]
pub struct ChainStates {
    /// Those of whole snapshots, which a running replica soon deletes.
    snapshots: BTreeMap<Height, ChainState>,
    heights: BTreeSet<Height>,
    /// The pages of references in `snapshots`. They never change, so a later pass reads only new ones.
    verified_pages: BTreeSet<Digest>,
}

/// Returns the first chunk, and the pages that the others list. It reads no page that `is_verified`.
fn verify_chunks(
    directory: &HistoryDirectory,
    snapshot: &SnapshotCertificate,
    is_verified: impl Fn(&Digest) -> bool + Sync,
) -> Result<(Vec<u8>, Vec<Digest>)> {
    let height = snapshot.manifest.height;
    let read_chunk = |index| {
        (directory.read_chunk(height, index as u32))
            .with_context(|| format!("the snapshot at height {height} is unreadable"))
    };
    let lists = snapshot.manifest.chunk_digests.par_iter().enumerate().map(|(index, digest)| {
        let chunk = read_chunk(index)?;
        ensure!(
            hash_chunk(&chunk) == *digest,
            "chunk {index} of the snapshot at height {height} does not match its certificate"
        );
        Ok(wulan_ledger::list_stored_pages(&chunk))
    });
    let pages = lists.collect::<Result<Vec<_>>>()?.concat();
    pages.par_iter().filter(|(_, digest)| !is_verified(digest)).try_for_each(|&(id, digest)| {
        let page = (directory.read_record_page(id))
            .with_context(|| format!("the snapshot at height {height} is unreadable"))?;
        ensure!(
            page.digest == digest,
            "{id:?} of the snapshot at height {height} does not match its certificate"
        );
        Ok(())
    })?;
    Ok((read_chunk(0)?.into(), pages.into_iter().map(|(_, digest)| digest).collect()))
}

impl ChainStates {
    /// Verifies the chunks of the snapshots, but no signature yet.
    pub fn read_snapshots(self, directory: &HistoryDirectory) -> Result<Self> {
        let (mut snapshots, mut verified_pages) = (BTreeMap::new(), BTreeSet::new());
        for result in directory.list_snapshots() {
            let height = match &result {
                Ok(snapshot) => snapshot.manifest.height,
                Err(ReadError::Missing { height } | ReadError::Damaged { height, .. }) => *height,
                Err(error) => return Err(error.clone().into()),
            };
            let state = (result
                .with_context(|| format!("the snapshot at height {height} is unreadable")))
            .and_then(|snapshot| {
                let is_verified =
                    |page: &_| self.verified_pages.contains(page) || verified_pages.contains(page);
                let (chunk, pages) = verify_chunks(directory, &snapshot, is_verified)?;
                verified_pages.extend(pages);
                Ok((snapshot, chunk))
            });
            if state.is_ok() || directory.has_snapshot(height)? {
                snapshots.insert(height, state?);
            }
        }
        let heights = directory.list_chain_states()?.into_iter().chain(snapshots.keys().copied());
        Ok(Self { heights: heights.collect(), snapshots, verified_pages })
    }

    pub fn count_snapshots(&self) -> u64 {
        self.snapshots.len() as u64
    }

    /// Returns the verified state after block `height`, if it is stored.
    pub fn read_state(
        &self,
        directory: &HistoryDirectory,
        committee: &Committee,
        height: Height,
    ) -> Result<Option<ChainState>> {
        if !self.heights.contains(&height) {
            return Ok(None);
        }
        let kept = (directory.read_chain_state(height))
            .with_context(|| format!("the chain state at height {height} is unreadable"))?;
        let snapshot = self.snapshots.get(&height);
        for state in kept.iter().chain(snapshot) {
            ensure!(
                verify_chain_state(state, height, committee),
                "the chain state at height {height} lacks a valid certificate"
            );
        }
        Ok(kept.or_else(|| snapshot.cloned()))
    }

    /// Also verifies the states that the replay did not need, since a later audit may need them.
    /// It skips those up to `verified_height` that are no longer whole snapshots, and returns the next
    /// such height.
    pub fn verify_states(
        &self,
        directory: &HistoryDirectory,
        committee: &Committee,
        verified_height: Height,
    ) -> Result<Height> {
        (self.heights.par_iter())
            .filter(|&height| *height > verified_height || self.snapshots.contains_key(height))
            .try_for_each(|&height| self.read_state(directory, committee, height).map(drop))?;
        // The replica writes a snapshot's state first, so no file below the latest is yet to appear.
        Ok(self.heights.last().map_or(verified_height, |&height| height.max(verified_height)))
    }
}

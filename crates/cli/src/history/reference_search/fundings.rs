//! The blocks that may have a funding order. No index lists its reference, but the ledger's state
//! records that for ever.

use wulan_ledger::has_funding_order;
use wulan_types::{Height, Reference, SnapshotCertificate, hash_chunk};

use crate::history::stored_history::StoredHistory;

/// Returns `None` if the snapshot is unreadable, or was deleted meanwhile.
fn has_order(
    history: &StoredHistory,
    snapshot: &SnapshotCertificate,
    references: &[Reference],
) -> Option<bool> {
    let manifest = &snapshot.manifest;
    snapshot.verify_signatures(history.key_history.get_committee()).then_some(())?;
    let chunks = manifest.chunk_digests.iter().enumerate().rev().map_while(|(index, digest)| {
        let chunk = history.directory.read_chunk(manifest.height, index as u32).ok()?;
        (hash_chunk(&chunk) == *digest).then_some(chunk)
    });
    has_funding_order(chunks, references)
}

/// Returns whether the latest readable snapshot has an order under one of `references`, and the first
/// block that may have one.
pub fn locate_funding(history: &StoredHistory, references: &[Reference]) -> (bool, Height) {
    let mut snapshots = Vec::from_iter(history.directory.list_snapshots().into_iter().flatten());
    snapshots.sort_by_key(|snapshot| snapshot.manifest.height);
    let mut results = snapshots.iter().rev().filter_map(|snapshot| {
        let is_recorded = has_order(history, snapshot, references)?;
        Some((is_recorded, if is_recorded { 1 } else { snapshot.manifest.height + 1 }))
    });
    results.next().unwrap_or((false, 1))
}

//! A downloaded block, and how it enters the history without an execution.

use std::io;
use std::sync::Arc;

use wulan_storage::history::{HistoryStore, StoredBlock};
use wulan_types::{
    Batch, Block, BlockCertificate, BlockCommitments, Committee, Digest, Entry, Height, ReplicaId,
    Signable,
};

use super::large_results::ResultPieces;
use crate::BlockMetadata;
use crate::transfer::get_digest_prefix;

#[derive(Clone)]
pub(super) enum BatchState {
    /// The mempool held it when the metadata arrived.
    Skipped,
    Missing,
    Requested,
    Received(Arc<Batch>),
}

/// Verified metadata, with the batches that have arrived.
pub(crate) struct DownloadedBlock {
    pub metadata: BlockMetadata,
    pub source: ReplicaId,
    /// Whether the digest of its header is agreed, or f + 1 members have sent the header or signed
    /// it with a current key.
    pub(super) is_confirmed: bool,
    /// The height and the digest of the last header that descends from it and is not stored.
    pub(super) last_descendant: Option<(Height, Digest)>,
    /// One for each of the batches of the block.
    pub(super) states: Vec<BatchState>,
    /// While the results that the metadata has omitted are being fetched from `source`.
    pub(super) result_pieces: Option<ResultPieces>,
}

impl DownloadedBlock {
    pub fn is_complete(&self) -> bool {
        let is_present =
            |state: &BatchState| matches!(state, BatchState::Skipped | BatchState::Received(_));
        self.result_pieces.is_none() && self.states.iter().all(is_present)
    }

    pub fn list_batches(&self) -> impl Iterator<Item = &Arc<Batch>> {
        self.states.iter().filter_map(|state| {
            if let BatchState::Received(batch) = state { Some(batch) } else { None }
        })
    }

    /// Fetches the skipped batches too: the mempool has dropped them.
    pub fn require_all_batches(&mut self) {
        self.states
            .iter_mut()
            .filter(|state| matches!(state, BatchState::Skipped))
            .for_each(|state| *state = BatchState::Missing);
    }
}

#[derive(Default)]
pub(crate) struct FillResult {
    /// The heights that are stored.
    pub stored_heights: Vec<Height>,
    /// The peer whose results did not match the next block's header.
    pub invalid_source: Option<ReplicaId>,
    /// The next block, if it cannot be verified until its child is stored or it is confirmed.
    pub unproven_height: Option<Height>,
    /// The blocks that the one above its gap would prove.
    pub provable_heights: Vec<Height>,
}

/// Returns the height and the commitments of the stored block that ends the gap at `height`.
fn read_commitments_above(
    store: &dyn HistoryStore,
    height: Height,
) -> Option<(Height, BlockCommitments)> {
    let gaps = store.list_gaps();
    let next_height = (&gaps.missing | &gaps.damaged).get(&height)?.end() + 1;
    Some((next_height, store.read_block(next_height).ok()?.0.commitments.clone()?))
}

/// Stores and syncs `blocks`, up to the first invalid one.
pub(crate) fn store_blocks(
    store: &dyn HistoryStore,
    committee: &Committee,
    blocks: Vec<DownloadedBlock>,
) -> io::Result<FillResult> {
    let (mut result, mut verified) = (FillResult::default(), Vec::<StoredBlock>::new());
    for downloaded in blocks {
        let DownloadedBlock { source, is_confirmed, last_descendant, .. } = downloaded;
        let Some((block, certificate, batches)) = rebuild_block(downloaded) else {
            result.invalid_source = Some(source);
            break;
        };
        // An attacker may hold f + 1 retired keys, so their signatures prove nothing.
        if committee.is_retired_epoch(block.header.epoch) {
            let height = block.header.height;
            let child = (verified.iter().rfind(|stored| stored.get_height() == height + 1))
                .map(|stored| stored.block.clone())
                .or_else(|| Some(store.read_block(height + 1).ok()?.0));
            let has_stored_child = |(height, digest): (Height, Digest)| {
                store.read_block_only(height + 1).is_ok_and(|own| own.header.parent == digest)
            };
            match child {
                Some(child)
                    if child.header.parent
                        != block.header.compute_digest(&committee.cluster_id) =>
                {
                    result.invalid_source = Some(source);
                    break;
                }
                None if !is_confirmed && !last_descendant.is_some_and(has_stored_child) => {
                    let above = read_commitments_above(store, height);
                    if !above.iter().any(|(_, own)| own.proves_block(&committee.cluster_id, &block))
                    {
                        let heights =
                            above.iter().flat_map(|(height, own)| own.list_peak_heights(*height));
                        (result.unproven_height, result.provable_heights) =
                            (Some(height), heights.collect());
                        break;
                    }
                }
                _ => {}
            }
        }
        verified.push(StoredBlock {
            block: block.into(),
            certificate,
            batches,
            requests: Vec::new(),
        });
    }
    let heights = verified.iter().map(StoredBlock::get_height).collect();
    if store.store_blocks(verified)? {
        result.stored_heights = heights;
    }
    Ok(result)
}

pub(crate) fn rebuild_block(
    downloaded: DownloadedBlock,
) -> Option<(Block, BlockCertificate, Vec<Arc<Batch>>)> {
    let batches: Vec<_> = downloaded.list_batches().cloned().collect();
    let certificate = downloaded.metadata.certificate.clone();
    Some((rebuild_entries(downloaded.metadata, &batches)?, certificate, batches))
}

/// Rebuilds a block's entries from its batches and its metadata's results, and verifies them.
pub(crate) fn rebuild_entries(metadata: BlockMetadata, batches: &[Arc<Batch>]) -> Option<Block> {
    let results = metadata.results?;
    // The entries that are not generated are a subsequence of the requests.
    let mut requests = batches.iter().flat_map(|batch| batch.requests.iter());
    let mut entries = results.outcomes.into_iter().map_while(|(prefix, outcome)| {
        let request = requests.find(|request| get_digest_prefix(&request.digest) == prefix)?;
        Some(Entry::new(request, outcome))
    });
    let mut generated = results.generated_entries.into_iter().peekable();
    let entries = (0..).map_while(|index| {
        let next_generated = generated.next_if(|(own_index, _)| *own_index == index);
        next_generated.map(|(_, entry)| entry).or_else(|| entries.next())
    });
    let block = Block {
        header: metadata.certificate.header,
        cut: metadata.cut,
        batches: metadata.batches,
        entries: entries.collect(),
        net_positions: metadata.net_positions,
        commitments: metadata.commitments,
        decision: results.decision,
    };
    block.verify_contents().then_some(block)
}

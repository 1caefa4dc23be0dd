//! Serves stored blocks and snapshots to peers, which share one byte rate evenly.

use std::collections::BTreeMap;

use wulan_types::{Block, BlockCertificate, ReplicaId, SnapshotCertificate, Store};

use super::{MAX_ITEM_COUNT, get_digest_prefix};
use crate::context::Context;
use crate::job::Task;
use crate::rate_limit::RateLimit;
use crate::{BlockOutline, BlockResults, PeerMessage, TransferRequest, TransferResponse};

/// The most reads at a time for one peer.
const MAX_JOB_COUNT: usize = 4;
/// A response ends once this many bytes have been read for it.
const READ_BYTE_LIMIT: usize = 3 * 1024 * 1024;
/// What a request costs its quota besides the bytes read.
const REQUEST_COST_BYTES: usize = 32 * 1024;
/// What an outline costs for each entry, and for the rest. Finding and decoding a block takes as
/// long as serving this many bytes of batches.
const ENTRY_BYTES: usize = 100;
const OUTLINE_BYTES: usize = 16 * 1024;
/// A piece costs at least this fraction of its chunk, all of which is read to verify the checksum.
const CHUNK_READ_DIVISOR: usize = 4;

#[derive(Default)]
struct Quota {
    job_count: usize,
    bytes: RateLimit,
}

#[derive(Default)]
pub(crate) struct TransferServer {
    quotas: BTreeMap<ReplicaId, Quota>,
}

impl TransferServer {
    /// Charges `peer` at its share of the rate, so that f peers cost no more than one.
    fn charge_request(&mut self, context: &Context, peer: ReplicaId, byte_count: usize) {
        let others = self.quotas.iter().filter(|(other, _)| **other != peer);
        let busy_count = others.filter(|(_, quota)| quota.bytes.is_busy(context.now)).count();
        self.quotas.entry(peer).or_default().bytes.charge_amount(
            context.now,
            (REQUEST_COST_BYTES + byte_count) as u64,
            context.config.served_bytes_per_s / (1 + busy_count as u64),
        );
    }

    pub fn handle_request(
        &mut self,
        context: &mut Context,
        snapshot: Option<&SnapshotCertificate>,
        peer: ReplicaId,
        id: u64,
        request: TransferRequest,
    ) {
        let quota = self.quotas.entry(peer).or_default();
        let response = if quota.job_count >= MAX_JOB_COUNT || !quota.bytes.has_capacity(context.now)
        {
            TransferResponse::Unavailable
        } else if matches!(request, TransferRequest::SnapshotCertificate) {
            self.charge_request(context, peer, 0);
            snapshot.map_or(TransferResponse::Unavailable, |snapshot| {
                TransferResponse::SnapshotCertificate(Box::new(snapshot.clone()))
            })
        } else {
            quota.job_count += 1;
            return context.run_task(Task::Serve { peer, id, request });
        };
        context.send_to_peer(peer, PeerMessage::TransferResponse { id, response });
    }

    pub fn handle_served(
        &mut self,
        context: &mut Context,
        peer: ReplicaId,
        id: u64,
        response: TransferResponse,
        byte_count: usize,
    ) {
        let quota = self.quotas.entry(peer).or_default();
        quota.job_count = quota.job_count.saturating_sub(1);
        self.charge_request(context, peer, byte_count);
        context.send_to_peer(peer, PeerMessage::TransferResponse { id, response });
    }
}

fn create_outline(
    block: &Block,
    certificate: BlockCertificate,
    with_results: bool,
) -> BlockOutline {
    let results = with_results.then(|| BlockResults {
        outcomes: block
            .entries
            .iter()
            .map(|entry| (get_digest_prefix(&entry.request_digest), entry.outcome))
            .collect(),
        decision: block.decision.clone(),
    });
    BlockOutline {
        certificate,
        cut: block.cut.clone(),
        batches: block.batches.clone(),
        net_positions: block.net_positions.clone(),
        results,
    }
}

/// Reads items, each with its size, until one is unavailable or a limit is reached.
fn read_prefix<K, T>(
    keys: impl Iterator<Item = K>,
    read_item: impl Fn(K) -> Option<(T, usize)>,
) -> (Vec<T>, usize) {
    let (mut items, mut byte_count) = (Vec::new(), 0);
    for (item, size) in keys.take(MAX_ITEM_COUNT).map_while(read_item) {
        items.push(item);
        byte_count += size;
        if byte_count >= READ_BYTE_LIMIT {
            break;
        }
    }
    (items, byte_count)
}

/// Returns the response to `request`, and the bytes read for it.
pub(crate) fn read_response(
    store: &dyn Store,
    peer: ReplicaId,
    request: TransferRequest,
) -> (TransferResponse, usize) {
    match request {
        TransferRequest::Outlines { first_height, count, with_results } => {
            let (outlines, byte_count) =
                read_prefix(first_height..first_height.saturating_add(count.into()), |height| {
                    let (block, certificate) = store.read_block(height)?;
                    Some((
                        create_outline(&block, certificate, with_results),
                        OUTLINE_BYTES + ENTRY_BYTES * block.entries.len(),
                    ))
                });
            (TransferResponse::Outlines(outlines), byte_count)
        }
        TransferRequest::Batches(ids) => {
            let (batches, byte_count) = read_prefix(ids.into_iter(), |(height, id)| {
                let batch = store.read_batch(height, &id)?;
                let size = batch.get_bytes().len();
                Some((batch, size))
            });
            (TransferResponse::Batches(batches), byte_count)
        }
        TransferRequest::Chunk { height, index, offset, max_bytes } => {
            store.lease_snapshot(peer, height);
            store.read_chunk(height, index).map_or((TransferResponse::Unavailable, 0), |chunk| {
                let rest = chunk.get(offset as usize..).unwrap_or_default();
                let piece = &rest[..rest.len().min(max_bytes as usize)];
                (
                    TransferResponse::Chunk(piece.to_vec()),
                    piece.len().max(chunk.len() / CHUNK_READ_DIVISOR),
                )
            })
        }
        TransferRequest::SnapshotLease { height } if store.lease_snapshot(peer, height) => {
            (TransferResponse::SnapshotLease, 0)
        }
        TransferRequest::SnapshotLease { .. } | TransferRequest::SnapshotCertificate => {
            (TransferResponse::Unavailable, 0)
        }
    }
}

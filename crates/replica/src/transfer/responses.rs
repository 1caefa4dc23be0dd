//! Reads the response to a peer's request from the store.

use std::sync::Arc;

use wulan_storage::Store;
use wulan_storage::history::ReadError;
use wulan_types::{Batch, Block, BlockCertificate, NO_REPLICA, NodeId, Payload, ReplicaId};

use super::large_results::{RESULTS_CHUNK_INDEX, fit_metadata, read_result_piece};
use crate::history::recent::RecentBlocks;
use crate::transfer::{MAX_HEADER_COUNT, MAX_ITEM_COUNT, MAX_PAYLOAD_COUNT, get_digest_prefix};
use crate::{BlockMetadata, BlockResults, PayloadKey, TransferRequest, TransferResponse};

/// A response ends once this many bytes have been read for it.
const READ_BYTE_LIMIT: usize = 3 * 1024 * 1024;
/// What the metadata of a block costs besides its entries. Finding and decoding a block takes as
/// long as serving this many bytes of batches.
const METADATA_BYTES: usize = 16 * 1024;
/// What it costs to find a batch on the disk, and to pass over one request of a batch in memory.
const BATCH_LOOKUP_BYTES: usize = 4 * 1024;
const SKIPPED_REQUEST_BYTES: usize = 8;
/// A piece of a chunk, or a compact form, costs at least this fraction of the bytes read for it.
const READ_COST_DIVISOR: usize = 4;

pub(super) fn create_results(block: &Block) -> BlockResults {
    BlockResults {
        outcomes: block
            .entries
            .iter()
            .filter(|entry| !entry.is_generated())
            .map(|entry| (get_digest_prefix(&entry.request_digest), entry.outcome))
            .collect(),
        generated_entries: ((0..).zip(&block.entries))
            .filter(|(_, entry)| entry.is_generated())
            .map(|(index, entry)| (index, entry.clone()))
            .collect(),
        decision: block.decision.clone(),
    }
}

pub(crate) fn create_metadata(
    block: &Block,
    certificate: BlockCertificate,
    with_results: bool,
) -> BlockMetadata {
    BlockMetadata {
        certificate,
        cut: block.cut.clone(),
        batches: block.batches.clone(),
        net_positions: block.net_positions.clone(),
        commitments: block.commitments.clone(),
        results: with_results.then(|| create_results(block)),
    }
}

fn estimate_read_bytes(block: &Block) -> usize {
    METADATA_BYTES + block.estimate_entry_bytes()
}

/// Reads items, each with its size, until one is unavailable or a limit is reached.
fn read_prefix<K, T>(
    keys: impl Iterator<Item = K>,
    read_item: impl Fn(K) -> Option<(T, usize)>,
) -> (Vec<T>, usize) {
    let (mut items, mut byte_count) = (Vec::new(), 0);
    for (item, size) in keys.map_while(read_item) {
        items.push(item);
        byte_count += size;
        if byte_count >= READ_BYTE_LIMIT {
            break;
        }
    }
    (items, byte_count)
}

/// Returns the payload, or this replica's shards of it, and the bytes read. A failed read
/// returns `None`, since the peer would take an absent payload for a pruned one.
fn read_payload(
    store: &dyn Store,
    recent_blocks: &RecentBlocks,
    peer: ReplicaId,
    key: &PayloadKey,
) -> Option<(Option<Payload>, usize)> {
    let select_payload = |batch: Arc<Batch>| match &key.request_indexes[..] {
        [] => Payload::Batch(
            batch.is_coded().then(|| batch.create_share(peer)).flatten().unwrap_or(batch),
        ),
        indexes if batch.is_full() => Payload::Requests(batch.select_requests(indexes)),
        indexes => Payload::Shards(batch.select_shards(indexes)),
    };
    if let Some(batch) = recent_blocks.find_share(key.height, &key.batch) {
        // Creating a shard form encodes the whole batch.
        let min_bytes = match key.request_indexes[..] {
            [] => batch.get_bytes().len(),
            _ => SKIPPED_REQUEST_BYTES * batch.requests.len(),
        };
        let payload = select_payload(batch);
        let byte_count = payload.count_bytes().max(min_bytes);
        return Some((Some(payload), byte_count));
    }
    let batch = match store.read_batch(key.height, &key.batch) {
        Err(ReadError::Damaged { .. } | ReadError::Unavailable { .. }) => return None,
        result => result.ok(),
    };
    let byte_count = BATCH_LOOKUP_BYTES + batch.as_ref().map_or(0, |batch| batch.get_bytes().len());
    Some((batch.filter(|batch| !batch.is_compact()).map(select_payload), byte_count))
}

/// Returns the response, and the bytes that it costs.
fn select_piece(
    chunk: Option<bytes::Bytes>,
    offset: u32,
    max_bytes: u32,
) -> (TransferResponse, usize) {
    let Some(chunk) = chunk else { return (TransferResponse::Unavailable, 0) };
    let rest = chunk.get(offset as usize..).unwrap_or_default();
    let piece = &rest[..rest.len().min(max_bytes as usize)];
    (TransferResponse::Chunk(piece.to_vec()), piece.len().max(chunk.len() / READ_COST_DIVISOR))
}

/// Returns the response to `request`, and the bytes read for it.
pub(crate) fn read_response(
    store: &dyn Store,
    recent_blocks: &RecentBlocks,
    (node, peer): (NodeId, ReplicaId),
    request: TransferRequest,
) -> (TransferResponse, usize) {
    match request {
        TransferRequest::Metadata { first_height, count, with_results } => {
            let (mut metadata_list, byte_count) = read_prefix(
                (first_height..first_height.saturating_add(count.into())).take(MAX_ITEM_COUNT),
                |height| {
                    let (block, certificate) = store.read_block(height).ok()?;
                    Some((
                        create_metadata(&block, certificate, with_results),
                        estimate_read_bytes(&block),
                    ))
                },
            );
            fit_metadata(&mut metadata_list);
            (TransferResponse::Metadata(metadata_list), byte_count)
        }
        TransferRequest::Headers { first_height, last_height } => {
            let heights = (first_height..=last_height).rev().take(MAX_HEADER_COUNT);
            let (headers, byte_count) = read_prefix(heights, |height| {
                let (block, certificate) = store.read_block(height).ok()?;
                Some((certificate.header, estimate_read_bytes(&block)))
            });
            (TransferResponse::Headers(headers), byte_count)
        }
        TransferRequest::Batches(ids) => {
            let (batches, byte_count) =
                read_prefix(ids.into_iter().take(MAX_ITEM_COUNT), |(height, id)| {
                    let batch = store.read_batch(height, &id).ok()?;
                    let size = batch.get_bytes().len();
                    let is_compact = !batch.get_assigned_form(peer).contains_form(batch.get_form())
                        || (peer == NO_REPLICA && batch.is_coded());
                    let form = if is_compact { batch.create_compact_form()?.into() } else { batch };
                    let byte_count = form.get_bytes().len().max(size / READ_COST_DIVISOR);
                    Some((form, byte_count))
                });
            (TransferResponse::Batches(batches), byte_count)
        }
        TransferRequest::Payloads(keys) => {
            let read_item = |key| read_payload(store, recent_blocks, peer, key);
            let (payloads, byte_count) =
                read_prefix(keys.iter().take(MAX_PAYLOAD_COUNT), read_item);
            (TransferResponse::Payloads(payloads), byte_count)
        }
        TransferRequest::Chunk { height, index: RESULTS_CHUNK_INDEX, offset, max_bytes } => {
            store.read_block_only(height).map_or((TransferResponse::Unavailable, 0), |block| {
                let piece = read_result_piece(&block, offset, max_bytes);
                (TransferResponse::Chunk(piece), estimate_read_bytes(&block) / READ_COST_DIVISOR)
            })
        }
        TransferRequest::Chunk { height, index, offset, max_bytes } => {
            store.lease_snapshot(node, height);
            select_piece(store.read_chunk(height, index).ok(), offset, max_bytes)
        }
        TransferRequest::Page { id, offset, max_bytes } => {
            select_piece(store.read_record_page(id).ok().map(|page| page.bytes), offset, max_bytes)
        }
        TransferRequest::SnapshotLease { height } if store.lease_snapshot(node, height) => {
            (TransferResponse::SnapshotLease, 0)
        }
        TransferRequest::SnapshotLease { .. } | TransferRequest::SnapshotCertificate => {
            (TransferResponse::Unavailable, 0)
        }
    }
}

#[cfg(test)]
mod tests {
    use wulan_storage::{Recovery, StorageConfig};
    use wulan_types::testing::{TestCluster, create_header};
    use wulan_types::{BlockDecision, Cut, Digest, Record};

    use super::*;
    use crate::transfer::payloads_tests::create_coded_batch;

    #[test]
    fn payload_of_a_damaged_block_is_not_denied() {
        let (directory, header) = (tempfile::tempdir().unwrap(), create_header(1, &[]));
        let batch = create_coded_batch(&TestCluster::new(4), 1);
        let config = StorageConfig { log_file_bytes: 1 << 20, ..StorageConfig::default() };
        let recovery =
            Recovery::open_directory(directory.path(), Digest::default(), 1, config).unwrap();
        let store = recovery.get_store();
        let log = recovery.start_log(Box::new(drop)).unwrap();
        let block = Block {
            header: header.clone(),
            cut: Cut::default(),
            batches: vec![batch.id],
            entries: Vec::new(),
            net_positions: vec![0; 4],
            decision: BlockDecision::Version1Absent,
            commitments: None,
        };
        let certificate = Record::Certificate(BlockCertificate { header, signatures: Vec::new() });
        log.append(vec![Record::Batch(batch.clone()), Record::Block(block.into()), certificate]);
        let read_answers = |height| {
            let key = PayloadKey { height, batch: batch.id, request_indexes: vec![] };
            let request = TransferRequest::Payloads(vec![key]);
            let (TransferResponse::Payloads(payloads), _) =
                read_response(&*store, &RecentBlocks::default(), (0, 0), request)
            else {
                panic!("the response has another kind")
            };
            Vec::from_iter(payloads.iter().map(Option::is_some))
        };
        assert_eq!([1, 2].map(read_answers), [[true], [false]]);
        let path = directory.path().join("log/00000000/000000000000.log");
        std::fs::File::create(path).unwrap();
        // The first read marks the block, and the second one does not reach the disk.
        assert_eq!([1, 1].map(read_answers), [[false; 0]; 2]);
    }
}

//! Reads the response to a peer's request from the store.

use std::sync::Arc;

use wulan_types::{Batch, Block, BlockCertificate, Payload, ReplicaId, Store};

use crate::custody::recent::RecentBlocks;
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

pub(crate) fn create_metadata(
    block: &Block,
    certificate: BlockCertificate,
    with_results: bool,
) -> BlockMetadata {
    let results = with_results.then(|| BlockResults {
        outcomes: block
            .entries
            .iter()
            .map(|entry| (get_digest_prefix(&entry.request_digest), entry.outcome))
            .collect(),
        decision: block.decision.clone(),
    });
    BlockMetadata {
        certificate,
        cut: block.cut.clone(),
        batches: block.batches.clone(),
        net_positions: block.net_positions.clone(),
        results,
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

/// Returns the payload, or this replica's shards of it, and the bytes read.
fn read_payload(
    store: &dyn Store,
    recent_blocks: &RecentBlocks,
    peer: ReplicaId,
    key: &PayloadKey,
) -> (Option<Payload>, usize) {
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
        return (Some(payload), byte_count);
    }
    let batch = store.read_batch(key.height, &key.batch);
    let mut byte_count =
        BATCH_LOOKUP_BYTES + batch.as_ref().map_or(0, |batch| batch.get_bytes().len());
    if let Some(batch) =
        batch.as_ref().filter(|batch| !batch.is_full() && !key.fallback_indexes.is_empty())
    {
        let stored = store.read_added_requests(key.height);
        byte_count += stored.iter().map(|request| request.get_bytes().len()).sum::<usize>();
        let mut stored: foldhash::HashMap<_, _> =
            stored.into_iter().map(|request| (request.digest, request)).collect();
        let take_request =
            |&index: &u32| stored.remove(&batch.requests.get(index as usize)?.digest);
        let requests: Vec<_> = key.fallback_indexes.iter().filter_map(take_request).collect();
        if !requests.is_empty() {
            return (Some(Payload::Requests(requests)), byte_count);
        }
    }
    (batch.filter(|batch| !batch.is_compact()).map(select_payload), byte_count)
}

/// Returns whether `peer` would conclude from `payload` that this replica lacks what `key` names,
/// or its fallback requests. It may then give them up as pruned.
fn implies_absence(peer: ReplicaId, key: &PayloadKey, payload: Option<&Payload>) -> bool {
    match payload {
        None => true,
        Some(Payload::Requests(_)) => false,
        Some(Payload::Batch(batch)) if batch.contains_share(peer) => false,
        Some(_) => !key.fallback_indexes.is_empty(),
    }
}

/// Returns the response to `request`, and the bytes read for it.
pub(crate) fn read_response(
    store: &dyn Store,
    recent_blocks: &RecentBlocks,
    peer: ReplicaId,
    request: TransferRequest,
) -> (TransferResponse, usize) {
    match request {
        TransferRequest::Metadata { first_height, count, with_results } => {
            let (metadata_list, byte_count) = read_prefix(
                (first_height..first_height.saturating_add(count.into())).take(MAX_ITEM_COUNT),
                |height| {
                    let (block, certificate) = store.read_block(height)?;
                    Some((
                        create_metadata(&block, certificate, with_results),
                        estimate_read_bytes(&block),
                    ))
                },
            );
            (TransferResponse::Metadata(metadata_list), byte_count)
        }
        TransferRequest::Headers { first_height, last_height } => {
            let heights = (first_height..=last_height).rev().take(MAX_HEADER_COUNT);
            let (headers, byte_count) = read_prefix(heights, |height| {
                let (block, certificate) = store.read_block(height)?;
                Some((certificate.header, estimate_read_bytes(&block)))
            });
            (TransferResponse::Headers(headers), byte_count)
        }
        TransferRequest::Batches(ids) => {
            let (batches, byte_count) =
                read_prefix(ids.into_iter().take(MAX_ITEM_COUNT), |(height, id)| {
                    let batch = store.read_batch(height, &id)?;
                    let size = batch.get_bytes().len();
                    let is_compact = !batch.get_assigned_form(peer).contains_form(batch.get_form());
                    let form = if is_compact { batch.create_compact_form()?.into() } else { batch };
                    let byte_count = form.get_bytes().len().max(size / READ_COST_DIVISOR);
                    Some((form, byte_count))
                });
            (TransferResponse::Batches(batches), byte_count)
        }
        TransferRequest::Payloads(keys) => {
            let read_item = |key: &PayloadKey| {
                let failed_read_count = store.get_failed_read_count();
                let is_damaged = store.is_block_damaged(key.height);
                let was_unavailable = store.is_archive_unavailable();
                let (payload, byte_count) = read_payload(store, recent_blocks, peer, key);
                let has_failed = is_damaged
                    || store.get_failed_read_count() != failed_read_count
                    || (payload.is_none() && (was_unavailable || store.is_archive_unavailable()));
                (!has_failed || !implies_absence(peer, key, payload.as_ref()))
                    .then_some((payload, byte_count))
            };
            let (payloads, byte_count) =
                read_prefix(keys.iter().take(MAX_PAYLOAD_COUNT), read_item);
            (TransferResponse::Payloads(payloads), byte_count)
        }
        TransferRequest::SpotCheck { height, batch, request_index } => {
            let request_indexes = vec![request_index];
            let key = PayloadKey { height, batch, request_indexes, fallback_indexes: Vec::new() };
            read_response(store, recent_blocks, peer, TransferRequest::Payloads(vec![key]))
        }
        TransferRequest::Chunk { height, index, offset, max_bytes } => {
            store.lease_snapshot(peer, height);
            store.read_chunk(height, index).map_or((TransferResponse::Unavailable, 0), |chunk| {
                let rest = chunk.get(offset as usize..).unwrap_or_default();
                let piece = &rest[..rest.len().min(max_bytes as usize)];
                (
                    TransferResponse::Chunk(piece.to_vec()),
                    piece.len().max(chunk.len() / READ_COST_DIVISOR),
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

#[cfg(test)]
mod tests {
    use wulan_storage::{Recovery, StorageConfig};
    use wulan_types::testing::{TestCluster, create_header};
    use wulan_types::{BlockDecision, Cut, Digest, Record};

    use super::*;
    use crate::transfer::payloads_tests::create_coded_batch;

    #[test]
    fn shards_imply_an_absence_only_in_place_of_fallback_requests() {
        let batch = create_coded_batch(&TestCluster::new(4), 1);
        let payloads = [
            None,
            Some(Payload::Shards(batch.create_share(2).unwrap().select_shards(&[0]))),
            batch.create_share(2).map(Payload::Batch),
            batch.create_share(0).map(Payload::Batch),
            Some(Payload::Requests(batch.select_requests(&[0]))),
        ];
        for (fallback_indexes, has_fallback) in [(vec![], false), (vec![0], true)] {
            let key = PayloadKey {
                height: 1,
                batch: batch.id,
                request_indexes: vec![],
                fallback_indexes,
            };
            let actual =
                payloads.each_ref().map(|payload| implies_absence(0, &key, payload.as_ref()));
            assert_eq!(actual, [true, has_fallback, has_fallback, false, false]);
        }
    }

    #[test]
    fn payload_of_a_damaged_block_is_not_denied() {
        let (directory, header) = (tempfile::tempdir().unwrap(), create_header(1, &[]));
        let batch = create_coded_batch(&TestCluster::new(4), 1);
        let config = StorageConfig { segment_bytes: 1 << 20, ..StorageConfig::default() };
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
        };
        let certificate = Record::Certificate(BlockCertificate { header, signatures: Vec::new() });
        log.append(vec![Record::Batch(batch.clone()), Record::Block(block.into()), certificate]);
        let read_answers = |height| {
            let key = PayloadKey {
                height,
                batch: batch.id,
                request_indexes: vec![],
                fallback_indexes: vec![],
            };
            let request = TransferRequest::Payloads(vec![key]);
            let (TransferResponse::Payloads(payloads), _) =
                read_response(&*store, &RecentBlocks::default(), 0, request)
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

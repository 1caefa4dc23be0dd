//! Downloads the chunks of one snapshot, in pieces whose size follows each link's speed.
//!
//! Only a whole chunk can be verified. So one peer supplies all its pieces, and is to blame if
//! the digest differs.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use wulan_types::{Height, MAX_CHUNK_BYTES, Micros, ReplicaId, SECOND, SnapshotCertificate};

use super::requests::Requests;
use crate::context::Context;
use crate::job::Task;
use crate::{TransferRequest, TransferResponse};

/// The least number of peers that are asked at once, and the most chunks that wait for the disk.
const PARALLEL_COUNT: usize = 8;
/// Once every chunk is on its way, idle peers repeat the slow ones. Each further peer on a chunk
/// waits this much longer than the last, since the own link may be the slow one.
const HEDGING_DELAY: Micros = SECOND;

/// What a request asked for.
#[derive(Clone, Copy)]
pub(super) struct Piece {
    pub height: Height,
    index: u32,
    offset: usize,
    max_bytes: usize,
}

/// The start of a chunk, from one peer.
struct PartialChunk {
    index: u32,
    bytes: Vec<u8>,
    started_at: Micros,
}

pub(super) struct ChunkDownload {
    certificate: Arc<SnapshotCertificate>,
    /// The chunks that are not stored.
    missing: BTreeSet<u32>,
    /// The missing chunks that a job is verifying.
    verifying: BTreeSet<u32>,
    partial_chunks: BTreeMap<ReplicaId, PartialChunk>,
}

impl ChunkDownload {
    pub fn new(certificate: Arc<SnapshotCertificate>, missing: BTreeSet<u32>) -> Self {
        Self { certificate, missing, verifying: BTreeSet::new(), partial_chunks: BTreeMap::new() }
    }

    pub fn is_complete(&self) -> bool {
        self.missing.is_empty()
    }

    /// Gives work to idle peers. Two more are asked than can be faulty, so those cannot set the pace.
    pub fn send_requests(&mut self, context: &mut Context, requests: &mut Requests<Piece>) {
        let height = self.certificate.manifest.height;
        let max_count = PARALLEL_COUNT.max(context.get_committee().get_fault_bound() + 2);
        let peers = context.peers.select_peers(|peer| peer.progress.snapshot_height >= height);
        while requests.list_in_flight().len() < max_count
            && self.verifying.len() < PARALLEL_COUNT
            && let Some(peer) = requests.choose_idle_peer(context, peers)
        {
            if !self.partial_chunks.contains_key(&peer) {
                let Some(index) = self.choose_chunk(context.now, requests) else { return };
                let partial = PartialChunk { index, bytes: Vec::new(), started_at: context.now };
                self.partial_chunks.insert(peer, partial);
            }
            self.request_piece(context, requests, peer);
        }
    }

    /// Prefers a chunk that no peer has started, and then the one with the fewest working peers.
    fn choose_chunk(&self, now: Micros, requests: &Requests<Piece>) -> Option<u32> {
        let list_peers =
            |index| self.partial_chunks.iter().filter(move |(_, partial)| partial.index == index);
        let candidates = self.missing.difference(&self.verifying).copied();
        candidates.clone().find(|&index| list_peers(index).next().is_none()).or_else(|| {
            let due_chunks = candidates.filter_map(|index| {
                let working = list_peers(index).filter(|&(&peer, _)| !requests.is_idle(peer));
                let start_times: Vec<_> = working.map(|(_, partial)| partial.started_at).collect();
                let delay = HEDGING_DELAY * start_times.len() as u64;
                start_times
                    .iter()
                    .all(|&time| now >= time + delay)
                    .then_some((start_times.len(), index))
            });
            due_chunks.min().map(|(_, index)| index)
        })
    }

    fn request_piece(
        &self,
        context: &mut Context,
        requests: &mut Requests<Piece>,
        peer: ReplicaId,
    ) {
        let (height, partial) = (self.certificate.manifest.height, &self.partial_chunks[&peer]);
        let (index, offset, max_bytes) =
            (partial.index, partial.bytes.len(), requests.get_byte_budget(peer));
        let request = TransferRequest::Chunk {
            height,
            index,
            offset: offset as u32,
            max_bytes: max_bytes as u32,
        };
        requests.send_request(context, peer, request, Piece { height, index, offset, max_bytes });
    }

    /// Returns whether `response` is a piece, whether or not it is still needed.
    pub fn handle_response(
        &mut self,
        context: &mut Context,
        requests: &mut Requests<Piece>,
        peer: ReplicaId,
        piece: Piece,
        response: TransferResponse,
    ) -> bool {
        let Piece { height, index, offset, max_bytes } = piece;
        let bytes = match response {
            TransferResponse::Chunk(bytes)
                if bytes.len() <= max_bytes && offset + bytes.len() <= MAX_CHUNK_BYTES =>
            {
                bytes
            }
            _ => {
                // A peer over its quota keeps its partial chunk, and continues after the back-off.
                self.partial_chunks
                    .retain(|&other, partial| other != peer || !partial.bytes.is_empty());
                requests.record_result(context.now, peer, false);
                return false;
            }
        };
        requests.record_throughput(context, peer, bytes.len());
        let manifest = &self.certificate.manifest;
        let partial = self.partial_chunks.get_mut(&peer);
        let Some(partial) =
            partial.filter(|partial| (partial.index, partial.bytes.len()) == (index, offset))
        else {
            return true;
        };
        partial.bytes.extend_from_slice(&bytes);
        if bytes.len() == max_bytes {
            if requests.is_idle(peer) {
                self.request_piece(context, requests, peer);
            }
            return true;
        }
        let (chunk, digest) =
            (std::mem::take(&mut partial.bytes), manifest.chunk_digests[index as usize]);
        self.partial_chunks.remove(&peer);
        self.verifying.insert(index);
        context.run_task(Task::StoreChunk { peer, height, index, digest, chunk });
        true
    }

    pub fn handle_chunk_stored(&mut self, index: u32, is_valid: bool) {
        self.verifying.remove(&index);
        if is_valid {
            self.missing.remove(&index);
            self.partial_chunks.retain(|_, partial| partial.index != index);
        }
    }
}

//! Downloads the chunks of one snapshot, and then the pages of references that they list, in pieces
//! whose size follows each link's speed.
//!
//! Only a whole chunk can be verified. So one peer supplies all its pieces, and is to blame if
//! the digest differs.

use std::collections::{BTreeMap, BTreeSet};
use std::hash::BuildHasher;
use std::sync::Arc;

use wulan_ledger::{MissingPage, RECORD_PAGE_BYTES, REFERENCE_PAGE_BYTES};
use wulan_types::{MAX_CHUNK_BYTES, Micros, ReplicaId, ReplicaSet, SECOND, SnapshotCertificate};

use super::requests::{choose_peer, send_request};
use super::stored_chunks::{FIRST_PAGE_INDEX, StoredChunks};
use super::tags::{FetchKind, FetchTag, Piece};
use crate::context::Context;
use crate::job::Task;
use crate::{Progress, TransferRequest, TransferResponse};

const KIND: FetchKind = FetchKind::Chunks;
/// The most chunks that wait for the disk.
const MAX_VERIFYING_COUNT: usize = 16;
/// Once every chunk is on its way, idle peers repeat the slow ones. Each further peer on a chunk
/// waits this much longer than the last, since the own link may be the slow one.
const HEDGING_DELAY: Micros = SECOND;

/// Each replica fetches the chunks of a group in its own order, so that those that fetch the same
/// snapshot can supply each other.
const GROUP_LENGTH: u32 = 64;

/// The start of a chunk, from one peer.
struct PartialChunk {
    bytes: Vec<u8>,
    started_at: Micros,
}

pub(super) struct ChunkDownload {
    certificate: Arc<SnapshotCertificate>,
    /// In ascending order.
    pages: Vec<MissingPage>,
    /// The chunks that are not stored.
    missing: BTreeSet<u32>,
    /// The missing chunks that a job is verifying.
    verifying: BTreeSet<u32>,
    /// By chunk index and peer.
    partial_chunks: BTreeMap<(u32, ReplicaId), PartialChunk>,
    /// Whether a job still stores the pages of the own duplicate table.
    is_storing_pages: bool,
    /// The peers that have refused a piece for their quota.
    limited_peers: ReplicaSet,
    pub received_bytes: usize,
}

fn is_in_flight(context: &Context, index: u32, peer: ReplicaId) -> bool {
    let mut requests = context.fetches.list_peer_requests(peer);
    requests.any(|request| matches!(request.tag, FetchTag::Piece(piece) if piece.index == index))
}

impl ChunkDownload {
    pub fn new(certificate: Arc<SnapshotCertificate>, missing: BTreeSet<u32>) -> Self {
        Self {
            certificate,
            pages: Vec::new(),
            missing,
            verifying: BTreeSet::new(),
            partial_chunks: BTreeMap::new(),
            is_storing_pages: true,
            limited_peers: ReplicaSet::default(),
            received_bytes: 0,
        }
    }

    /// Due once all chunks are stored.
    pub fn add_pages(&mut self, pages: Vec<MissingPage>) {
        self.missing.extend(pages.iter().map(|page| FIRST_PAGE_INDEX + page.index));
        self.pages = pages;
    }

    fn find_page(&self, index: u32) -> Option<MissingPage> {
        let index = index.checked_sub(FIRST_PAGE_INDEX)?;
        Some(self.pages[self.pages.binary_search_by_key(&index, |page| page.index).ok()?])
    }

    /// Most chunks of a large snapshot are pages of some kind, which are about equally long.
    fn estimate_chunk_bytes(&self) -> usize {
        if self.pages.is_empty() { REFERENCE_PAGE_BYTES } else { RECORD_PAGE_BYTES }
    }

    pub fn is_complete(&self) -> bool {
        self.missing.is_empty() && self.verifying.is_empty() && !self.is_storing_pages
    }

    /// Returns whether every missing chunk is on its way.
    pub fn is_ending(&self) -> bool {
        self.list_new_chunks().next().is_none()
    }

    pub fn get_stored_chunks(&self) -> StoredChunks {
        let min_index = if self.pages.is_empty() { 0 } else { FIRST_PAGE_INDEX };
        let first_index = self.missing.last().map_or(min_index, |index| index + 1);
        let missing_bits = (self.missing.iter().rev())
            .map_while(|index| 1u128.checked_shl(first_index - 1 - index));
        let preceding_bits = (!missing_bits.sum::<u128>()).to_le_bytes();
        StoredChunks { height: self.certificate.manifest.height, first_index, preceding_bits }
    }

    /// Returns what `progress` claims of this snapshot, if its sender fetches that too.
    fn find_stored_chunks(&self, progress: &Progress) -> Option<StoredChunks> {
        progress.stored_chunks.filter(|stored| stored.height == self.certificate.manifest.height)
    }

    fn may_have_chunk(&self, context: &Context, peer: ReplicaId, index: u32) -> bool {
        let stored = self.find_stored_chunks(&context.peers.get_peer(peer).progress);
        stored.is_none_or(|stored| stored.contains_chunk(index))
    }

    pub fn estimate_missing_bytes(&self) -> u64 {
        (self.missing.len() * self.estimate_chunk_bytes()) as u64
    }

    /// Fills the windows of all peers, so the faulty ones cannot set the pace.
    pub fn send_requests(&mut self, context: &mut Context) {
        let height = self.certificate.manifest.height;
        let mut peers = context.peers.select_peers(|peer| {
            peer.progress.snapshot_height >= height
                || self.find_stored_chunks(&peer.progress).is_some()
        });
        while self.verifying.len() < MAX_VERIFYING_COUNT.min(self.missing.len())
            && let Some(peer) =
                choose_peer(context, KIND, context.fetches.select_ready_peers(KIND, peers))
        {
            let Some(index) = self.choose_chunk(context, peer) else {
                peers.remove(peer);
                continue;
            };
            let partial = PartialChunk { bytes: Vec::new(), started_at: context.now };
            self.partial_chunks.entry((index, peer)).or_insert(partial);
            self.request_piece(context, index, peer);
        }
    }

    fn list_partial_chunks(&self, index: u32) -> impl Iterator<Item = (ReplicaId, &PartialChunk)> {
        let entries = self.partial_chunks.range((index, 0)..=(index, ReplicaId::MAX));
        entries.map(|(&(_, peer), partial)| (peer, partial))
    }

    /// The chunks of `peer` share its rate.
    fn count_partial_chunks(&self, peer: ReplicaId) -> usize {
        self.partial_chunks.keys().filter(|&&(_, other)| other == peer).count()
    }

    /// Lists the missing chunks that no peer has started. The own pages are the oldest, so it descends.
    fn list_new_chunks(&self) -> impl Iterator<Item = u32> {
        self.missing.iter().rev().copied().filter(|&index| {
            !self.verifying.contains(&index) && self.list_partial_chunks(index).next().is_none()
        })
    }

    /// Prefers a chunk that no other fetching replica has, since their links are idle.
    fn find_new_chunk(&self, context: &Context, peer: ReplicaId) -> Option<u32> {
        // The own pages may leave fewer missing chunks than peers.
        if self.is_storing_pages && self.count_partial_chunks(peer) > 0 {
            return None;
        }
        let claims = context.keyring.get_peers().map(|peer| &context.peers.get_peer(peer).progress);
        let claims: Vec<_> =
            claims.filter_map(|progress| self.find_stored_chunks(progress)).collect();
        let hasher = foldhash::quality::FixedState::with_seed(context.keyring.own_id.into());
        let candidates = self.list_new_chunks().take(2 * GROUP_LENGTH as usize);
        candidates.filter(|&index| self.may_have_chunk(context, peer, index)).max_by_key(|&index| {
            let is_rare = !claims.iter().any(|stored| stored.contains_chunk(index));
            (is_rare, index / GROUP_LENGTH, hasher.hash_one(index))
        })
    }

    /// Prefers an interrupted chunk of `peer`, a new one, and then the one with the fewest working peers.
    fn choose_chunk(&self, context: &Context, peer: ReplicaId) -> Option<u32> {
        let interrupted = (self.partial_chunks.keys())
            .find(|&&(index, other)| other == peer && !is_in_flight(context, index, peer));
        (interrupted.map(|&(index, _)| index).or_else(|| self.find_new_chunk(context, peer)))
            .or_else(|| self.find_slow_chunk(context, peer))
    }

    /// Returns a started chunk that the idle `peer` is expected to deliver first.
    fn find_slow_chunk(&self, context: &Context, peer: ReplicaId) -> Option<u32> {
        if self.count_partial_chunks(peer) > 0 {
            return None;
        }
        let get_window = |peer| context.fetches.peers[peer].get_window_bytes();
        let chunk_bytes = self.estimate_chunk_bytes();
        let slow_chunks = self.missing.difference(&self.verifying).filter_map(|&index| {
            let working: Vec<_> = (self.list_partial_chunks(index))
                .filter(|&(other, _)| is_in_flight(context, index, other))
                .collect();
            let is_slow = |&(other, partial): &(ReplicaId, &PartialChunk)| {
                let remaining_bytes = chunk_bytes - partial.bytes.len() % chunk_bytes;
                context.now >= partial.started_at + HEDGING_DELAY * working.len() as u64
                    && remaining_bytes * self.count_partial_chunks(other) * get_window(peer)
                        > chunk_bytes * get_window(other)
            };
            (self.may_have_chunk(context, peer, index) && working.iter().all(is_slow))
                .then_some((working.len(), index))
        });
        slow_chunks.min().map(|(_, index)| index)
    }

    fn request_piece(&self, context: &mut Context, index: u32, peer: ReplicaId) {
        let (height, max_bytes) =
            (self.certificate.manifest.height, context.fetches.get_request_bytes(KIND, peer));
        // A peer reads the whole chunk for each piece, so small pieces waste its quota.
        let is_limited = self.limited_peers.contains(peer) && max_bytes < REFERENCE_PAGE_BYTES / 4;
        let max_bytes = if is_limited { 2 * max_bytes } else { max_bytes };
        let offset = self.partial_chunks[&(index, peer)].bytes.len();
        let tag = FetchTag::Piece(Piece { height, index, offset, max_bytes });
        let request = match (self.find_page(index), offset as u32, max_bytes as u32) {
            (Some(MissingPage { id, .. }), offset, max_bytes) => {
                TransferRequest::Page { id, offset, max_bytes }
            }
            (None, offset, max_bytes) => {
                TransferRequest::Chunk { height, index, offset, max_bytes }
            }
        };
        send_request(context, peer, request, tag, max_bytes.min(self.estimate_chunk_bytes()));
    }

    /// Returns whether `response` is a piece, whether or not it is still needed.
    pub fn handle_response(
        &mut self,
        context: &mut Context,
        peer: ReplicaId,
        Piece { height, index, offset, max_bytes }: Piece,
        response: TransferResponse,
    ) -> bool {
        let bytes = match response {
            TransferResponse::Chunk(bytes)
                if bytes.len() <= max_bytes && offset + bytes.len() <= MAX_CHUNK_BYTES =>
            {
                bytes
            }
            response => {
                // A peer over its quota keeps its partial chunk, and continues after the back-off.
                self.partial_chunks
                    .retain(|&key, partial| key != (index, peer) || !partial.bytes.is_empty());
                match response {
                    TransferResponse::Busy => {
                        self.limited_peers.insert(peer);
                        context.fetches.record_busy(context.now, KIND, peer)
                    }
                    _ => context.fetches.record_result(context.now, KIND, peer, false),
                }
                return false;
            }
        };
        self.received_bytes += bytes.len();
        let partial = self.partial_chunks.get_mut(&(index, peer));
        let Some(partial) = partial.filter(|partial| partial.bytes.len() == offset) else {
            return true;
        };
        partial.bytes.extend_from_slice(&bytes);
        if bytes.len() == max_bytes {
            if !is_in_flight(context, index, peer) {
                self.request_piece(context, index, peer);
            }
            return true;
        }
        let chunk = std::mem::take(&mut partial.bytes);
        let (page, digest) = self.find_page(index).map(|page| (page.id, page.digest)).unzip();
        let digest =
            digest.unwrap_or_else(|| self.certificate.manifest.chunk_digests[index as usize]);
        self.partial_chunks.remove(&(index, peer));
        self.verifying.insert(index);
        context.run_task(Task::StoreChunk { peer, height, index, page, digest, chunk });
        true
    }

    pub fn handle_chunk_stored(&mut self, index: u32, is_valid: bool) {
        self.verifying.remove(&index);
        if is_valid {
            self.remove_chunk(index);
        }
    }

    pub fn handle_pages_stored(&mut self, indexes: &[u32]) {
        self.is_storing_pages = false;
        indexes.iter().for_each(|&index| self.remove_chunk(index));
    }

    fn remove_chunk(&mut self, index: u32) {
        self.missing.remove(&index);
        self.partial_chunks.retain(|&(other, _), _| other != index);
    }
}

//! Downloads certified blocks: first their metadata, then the missing batches from several peers.

use std::collections::BTreeMap;
use std::ops::{Range, RangeInclusive};
use std::sync::Arc;

use wulan_types::{
    Batch, BatchId, Committee, Height, MILLISECOND, Micros, ReplicaId, ReplicaSet, Threshold,
    compute_summary_digest,
};

use super::block::{BatchState, DownloadedBlock};
use super::large_results::{ResultPieces, may_omit_results};
use super::requests::{
    choose_peer, get_median_response_time, remove_unresponsive_peers, send_request,
};
use super::tags::{BlockTag, FetchKind, FetchTag, Purpose};
use super::{HeaderChain, MAX_ITEM_COUNT, estimate_compact_bytes};
use crate::context::Context;
use crate::peers::Peer;
use crate::{BlockMetadata, TransferRequest, TransferResponse};

/// The most blocks with buffered metadata, and the batch bytes above which only the next block is fetched.
const MAX_BLOCK_COUNT: usize = 512;
const MAX_BUFFERED_BYTES: usize = 128 * 1024 * 1024;
/// Data is requested from one more peer after two round trips and this margin. Otherwise
/// each unresponsive peer would stop the download for a whole timeout.
const HEDGING_MARGIN: Micros = 100 * MILLISECOND;
const MAX_METADATA_REQUEST_COUNT: usize = 4;
/// Peers time out on a replica that is kept behind. So the metadata of the next few blocks is requested from a
/// second peer after a round trip and this margin, and from f + 1 peers after twice that.
const SHORT_HEDGING_MARGIN: Micros = 20 * MILLISECOND;
const SHORT_METADATA_COUNT: usize = 8;

pub(crate) struct Downloader {
    pub purpose: Purpose,
    pub header_chain: HeaderChain,
    /// The peers that are asked for no batches.
    pub reserved_peers: ReplicaSet,
    /// The peers that are asked for no metadata.
    pub answered_peers: ReplicaSet,
    blocks: BTreeMap<Height, DownloadedBlock>,
    buffered_bytes: usize,
    /// The moving average size of the received batches.
    mean_batch_bytes: usize,
}

fn verify_metadata(committee: &Committee, metadata: &BlockMetadata) -> bool {
    let header = &metadata.certificate.header;
    header.cut_digest == metadata.cut.compute_digest()
        && header.summary_digest
            == compute_summary_digest(
                &metadata.batches,
                &metadata.net_positions,
                metadata.commitments.as_ref(),
            )
        && metadata.certificate.verify_signatures(committee)
}

fn get_hedging_delay(context: &Context) -> Micros {
    2 * context.environment.get_quorum_round_trip() + HEDGING_MARGIN
}

fn is_hedge_due(context: &Context, pending: &[(ReplicaId, Micros)]) -> bool {
    let delay = get_hedging_delay(context);
    pending.iter().all(|&(_, sent_at)| context.now >= sent_at + delay)
}

/// The heights of batches, with their ids and with their indexes in those blocks.
type BatchItems = (Vec<(Height, BatchId)>, Vec<(Height, usize)>);

fn send_batch_request(
    context: &mut Context,
    purpose: Purpose,
    peer: ReplicaId,
    (ids, indexes): BatchItems,
    batch_bytes: usize,
) {
    let (byte_count, tag) =
        (ids.len() * batch_bytes, FetchTag::Blocks(purpose, BlockTag::Batches(indexes)));
    send_request(context, peer, TransferRequest::Batches(ids), tag, byte_count);
}

impl Downloader {
    pub fn new(purpose: Purpose) -> Self {
        Self {
            purpose,
            header_chain: HeaderChain::default(),
            reserved_peers: ReplicaSet::default(),
            answered_peers: ReplicaSet::default(),
            blocks: BTreeMap::new(),
            buffered_bytes: 0,
            mean_batch_bytes: 0,
        }
    }

    fn needs_results(&self) -> bool {
        self.purpose != Purpose::Execution
    }

    fn get_kind(&self) -> FetchKind {
        FetchKind::Blocks(self.purpose)
    }

    pub fn get_block_mut(&mut self, height: Height) -> Option<&mut DownloadedBlock> {
        self.blocks.get_mut(&height)
    }

    pub fn take_block(&mut self, height: Height) -> Option<DownloadedBlock> {
        let block = self.blocks.remove(&height)?;
        self.buffered_bytes -=
            block.list_batches().map(|batch| batch.get_bytes().len()).sum::<usize>();
        Some(block)
    }

    /// Removes and returns the oldest block if it is at or below `height`.
    pub fn take_block_up_to(&mut self, height: Height) -> Option<DownloadedBlock> {
        self.take_block(*self.blocks.keys().next().filter(|&&oldest| oldest <= height)?)
    }

    /// Extrapolates from the buffered blocks to all up to `last_height`.
    pub fn estimate_missing_bytes(&self, last_height: Height) -> u64 {
        let blocks = self.blocks.range(..=last_height);
        let Some((first_height, _)) = blocks.clone().next() else { return 0 };
        let block_bytes = blocks.clone().map(|(_, DownloadedBlock { metadata, .. })| {
            let (batch_count, header) = (metadata.batches.len(), &metadata.certificate.header);
            // Fully replicated batches have no compact form.
            estimate_compact_bytes(batch_count, header.entry_count as usize)
                .max((batch_count * self.mean_batch_bytes) as u64)
        });
        (block_bytes.sum::<u64>() / blocks.count() as u64)
            .saturating_mul(last_height - first_height)
    }

    pub fn penalize_peer(&self, context: &mut Context, peer: ReplicaId) {
        context.fetches.penalize_peer(context.now, self.get_kind(), peer);
    }

    /// Returns the peer and the send time of each own request whose tag satisfies `is_match`.
    fn list_pending(
        &self,
        context: &Context,
        is_match: impl Fn(&BlockTag) -> bool,
    ) -> Vec<(ReplicaId, Micros)> {
        let matching = context.fetches.list_in_flight().filter(|request| {
            matches!(&request.tag, FetchTag::Blocks(purpose, tag) if *purpose == self.purpose && is_match(tag))
        });
        matching.map(|request| (request.peer, request.sent_at)).collect()
    }

    /// Requests what is missing of `heights`, from peers whose `get_height` covers it.
    pub fn send_requests(
        &mut self,
        context: &mut Context,
        heights: RangeInclusive<Height>,
        get_height: impl Fn(&Peer) -> Height,
    ) {
        let mut first_height = heights.clone().find(|height| !self.blocks.contains_key(height));
        if let Some(change_height) = self.find_change_height(context, *heights.start()) {
            let missing_height = self.header_chain.find_missing_header(context, *heights.start());
            // The chain proves the blocks of one committee at a time.
            first_height.take_if(|height| missing_height.is_some() || *height > change_height);
            if let Some(last_height) = missing_height {
                self.request_headers(context, *heights.start(), last_height);
            }
        }
        while let Some(first_height) =
            first_height.filter(|height| height - heights.start() < MAX_BLOCK_COUNT as u64)
            && let peers = context
                .peers
                .select_peers(|peer| get_height(peer) >= first_height)
                .subtract(self.answered_peers)
            && peers.get_count() > 0
            && let Some((peer, max_count)) =
                self.choose_metadata_source(context, peers, first_height)
        {
            let count = (heights.end() - first_height).min(max_count as u64 - 1) as usize + 1;
            self.request_metadata(context, peer, first_height, count);
        }
        if let Some(first_height) = first_height
            && self.purpose == Purpose::Execution
            && self.blocks.contains_key(heights.start())
            && self.find_change_height(context, *heights.start()).is_none()
        {
            let end_height = heights.start() + MAX_BLOCK_COUNT as Height;
            self.prefetch_metadata(context, first_height..end_height, get_height);
        }
        self.request_results(context);
        self.request_batches(context, *heights.start());
        if self.purpose == Purpose::Execution {
            self.hedge_batches(context, *heights.start());
        }
    }

    /// Asks for the next piece of the highest block that lacks its results.
    fn request_results(&self, context: &mut Context) {
        let blocks = self.blocks.values().rev().take_while(|_| self.needs_results());
        let mut incomplete = blocks.filter_map(|own| Some((own, own.result_pieces.as_ref()?)));
        if let Some((block, pieces)) = incomplete.next()
            && self.list_pending(context, |tag| matches!(tag, BlockTag::Results(..))).is_empty()
            && let Some(peer) =
                choose_peer(context, self.get_kind(), [block.source].into_iter().collect())
        {
            let header = &block.metadata.certificate.header;
            let tag = BlockTag::Results(header.height, pieces.get_offset());
            let request = pieces.create_request(header);
            send_request(context, peer, request, FetchTag::Blocks(self.purpose, tag), 0);
        }
    }

    /// Asks further peers for the metadata that follows the first request for `heights`. One
    /// response in each round trip would hardly outrun the cluster.
    fn prefetch_metadata(
        &self,
        context: &mut Context,
        heights: Range<Height>,
        get_height: impl Fn(&Peer) -> Height,
    ) {
        for first_height in heights.step_by(MAX_ITEM_COUNT).take(MAX_METADATA_REQUEST_COUNT).skip(1)
        {
            let peers = context
                .peers
                .select_peers(|peer| get_height(peer) >= first_height + MAX_ITEM_COUNT as Height);
            if peers.get_count() == 0 {
                return;
            }
            let is_requested = |tag: &BlockTag| matches!(tag, BlockTag::Metadata { first_height: other, count } if first_height < other + *count as Height);
            let asked_peers =
                self.list_pending(context, |tag| matches!(tag, BlockTag::Metadata { .. }));
            let peers = peers.subtract(asked_peers.iter().map(|&(peer, _)| peer).collect());
            if !self.blocks.contains_key(&first_height)
                && self.list_pending(context, is_requested).is_empty()
                && let Some(peer) = choose_peer(context, self.get_kind(), peers)
            {
                self.request_metadata(context, peer, first_height, MAX_ITEM_COUNT);
            }
        }
    }

    fn request_metadata(
        &self,
        context: &mut Context,
        peer: ReplicaId,
        first_height: Height,
        count: usize,
    ) {
        let with_results = self.needs_results();
        let request = TransferRequest::Metadata { first_height, count: count as u32, with_results };
        let tag = FetchTag::Blocks(self.purpose, BlockTag::Metadata { first_height, count });
        send_request(context, peer, request, tag, 0);
    }

    /// Returns the height of the change whose header chain has to prove block `height`. The history
    /// is filled downwards, so there the stored child proves a block.
    fn find_change_height(&self, context: &Context, height: Height) -> Option<Height> {
        let header = context.key_history.find_change_header(height)?;
        (self.purpose != Purpose::History).then_some(header.height)
    }

    fn request_headers(
        &mut self,
        context: &mut Context,
        first_height: Height,
        last_height: Height,
    ) {
        let pending = self.list_pending(
            context,
            |tag| matches!(tag, BlockTag::Headers(height) if *height == last_height),
        );
        let peers = (context.peers)
            .select_peers(|peer| peer.progress.certified_height >= last_height)
            .subtract(pending.iter().map(|&(peer, _)| peer).collect());
        if is_hedge_due(context, &pending)
            && let Some(peer) = choose_peer(context, self.get_kind(), peers)
        {
            let request = TransferRequest::Headers { first_height, last_height };
            let tag = FetchTag::Blocks(self.purpose, BlockTag::Headers(last_height));
            send_request(context, peer, request, tag, 0);
        }
    }

    /// Returns the peer to ask for metadata and the block count, unless the pending requests suffice.
    fn choose_metadata_source(
        &self,
        context: &Context,
        peers: ReplicaSet,
        height: Height,
    ) -> Option<(ReplicaId, usize)> {
        let round_trip = context.environment.get_quorum_round_trip();
        let pending = self.list_pending(
            context,
            |tag| matches!(tag, BlockTag::Metadata { first_height, .. } if *first_height == height),
        );
        let long = self.list_pending(context, |tag| {
            matches!(tag, BlockTag::Metadata { first_height, count } if (*count > SHORT_METADATA_COUNT && *first_height <= height) || self.needs_results())
        });
        // Metadata with results is large, and only fills the history.
        let max_long_count = if self.needs_results() { 1 } else { MAX_METADATA_REQUEST_COUNT };
        let is_long_due = long.len() < max_long_count && is_hedge_due(context, &long);
        let waiting_since =
            pending.iter().map(|&(_, sent_at)| sent_at).fold(context.now, Micros::min);
        let max_pending_count =
            match (context.now - waiting_since) / (round_trip + SHORT_HEDGING_MARGIN) {
                // A download that has batches to fetch is not held up by a peer.
                _ if self.needs_results() || !self.blocks.is_empty() => 0,
                0 => 1,
                1 => 2,
                _ => context.get_committee().get_threshold(Threshold::CorrectRecipient),
            };
        let count = match (is_long_due, pending.len() < max_pending_count) {
            (true, _) => MAX_ITEM_COUNT,
            (false, true) => SHORT_METADATA_COUNT,
            (false, false) => return None,
        };
        wulan_types::mark_coverage("metadata_request_is_hedged", is_long_due && !long.is_empty());
        let asked_peers = pending.iter().chain(&long).map(|&(peer, _)| peer).collect();
        Some((choose_peer(context, self.get_kind(), peers.subtract(asked_peers))?, count))
    }

    fn request_batches(&mut self, context: &mut Context, first_height: Height) {
        let (kind, batch_bytes) = (self.get_kind(), self.mean_batch_bytes.max(1));
        let block_count = if self.buffered_bytes < MAX_BUFFERED_BYTES { usize::MAX } else { 1 };
        let mut blocks = self.blocks.range_mut(first_height..);
        let blocks = std::iter::from_fn(|| {
            if self.purpose == Purpose::History { blocks.next_back() } else { blocks.next() }
        });
        let batches = blocks.take(block_count).flat_map(|(&height, block)| {
            let batches = block.metadata.batches.iter().zip(&mut block.states).enumerate();
            batches.map(move |(index, (&id, state))| (height, index, id, state))
        });
        let mut missing =
            batches.filter(|(.., state)| matches!(state, BatchState::Missing)).peekable();
        while let Some(&(height, ..)) = missing.peek()
            && let peers =
                context.peers.select_peers(|peer| peer.progress.certified_height >= height)
            && let peers =
                remove_unresponsive_peers(context, kind, peers.subtract(self.reserved_peers))
            && let Some(peer) =
                choose_peer(context, kind, context.fetches.select_ready_peers(kind, peers))
        {
            let count = (context.fetches.get_request_bytes(kind, peer) / batch_bytes)
                .clamp(1, MAX_ITEM_COUNT);
            let items = missing.by_ref().take(count).map(|(height, index, id, state)| {
                *state = BatchState::Requested;
                ((height, id), (height, index))
            });
            send_batch_request(context, self.purpose, peer, items.unzip(), batch_bytes);
        }
    }

    /// Asks an idle peer too for the overdue request that the next block waits for. Otherwise a peer
    /// that answers just before or after each timeout would stop execution for that long.
    fn hedge_batches(&self, context: &mut Context, first_height: Height) -> Option<()> {
        let (&height, block) =
            self.blocks.range(first_height..).find(|own| !own.1.is_complete())?;
        let index = block.states.iter().position(|state| matches!(state, BatchState::Requested))?;
        let list_requests = || {
            context.fetches.list_in_flight().filter_map(|request| match &request.tag {
                FetchTag::Blocks(Purpose::Execution, BlockTag::Batches(items)) => {
                    Some((request, items))
                }
                _ => None,
            })
        };
        let copies = Vec::from_iter(list_requests().filter(|own| own.1.contains(&(height, index))));
        let (latest, items) = copies.iter().max_by_key(|(request, _)| request.sent_at)?;
        // Each further copy waits longer, since the own link may be the slow one.
        let delay = get_hedging_delay(context).max(2 * get_median_response_time(context));
        if context.now < latest.sent_at + delay * copies.len() as Micros {
            return None;
        }
        let (kind, batch_bytes) = (self.get_kind(), self.mean_batch_bytes.max(1));
        let peers = context.peers.select_peers(|peer| peer.progress.certified_height >= height);
        let peers = remove_unresponsive_peers(context, kind, peers.subtract(self.reserved_peers));
        let busy_peers = list_requests().map(|(request, _)| request.peer).collect();
        let peer = choose_peer(context, kind, peers.subtract(busy_peers))?;
        let items = items.iter().filter_map(|&(height, index)| {
            let block = self.blocks.get(&height)?;
            matches!(block.states[index], BatchState::Requested)
                .then_some(((height, block.metadata.batches[index]), (height, index)))
        });
        let count = (context.fetches.get_request_bytes(kind, peer) / batch_bytes).max(1);
        let items = items.take(count).unzip();
        wulan_types::mark_coverage("batch_request_is_hedged", true);
        send_batch_request(context, self.purpose, peer, items, batch_bytes);
        Some(())
    }

    /// Returns the bytes of the batches or results that `response` added. Batches that satisfy `is_in_mempool`
    /// are not fetched.
    pub fn handle_response(
        &mut self,
        context: &mut Context,
        from: ReplicaId,
        (tag, is_late): (BlockTag, bool),
        response: TransferResponse,
        is_in_mempool: impl Fn(&BatchId) -> bool,
    ) -> usize {
        let (bytes_before, mut result_bytes) = (self.buffered_bytes, 0);
        let is_busy = matches!(response, TransferResponse::Busy);
        let is_useful = match (&tag, response) {
            (&BlockTag::Headers(last_height), TransferResponse::Headers(headers)) => {
                let valid =
                    (0..=last_height).rev().zip(&headers).take_while(|&(height, header)| {
                        header.height == height && self.header_chain.verify_header(context, header)
                    });
                valid.count() > 0
            }
            (
                &BlockTag::Metadata { first_height, count },
                TransferResponse::Metadata(metadata_list),
            ) => {
                let valid = (first_height..).zip(metadata_list).take(count).take_while(
                    |(height, metadata)| {
                        let header = &metadata.certificate.header;
                        header.height == *height
                            && (self.find_change_height(context, *height).is_none()
                                || self.header_chain.verify_header(context, header))
                            && (metadata.results.is_some() == self.needs_results()
                                || (self.needs_results() && may_omit_results(header)))
                            && verify_metadata(context.get_committee(), metadata)
                    },
                );
                let valid: Vec<_> = valid.collect();
                let is_useful = !valid.is_empty();
                valid.into_iter().for_each(|(height, metadata)| {
                    self.add_metadata(from, height, metadata, &is_in_mempool)
                });
                is_useful
            }
            (&BlockTag::Results(height, offset), TransferResponse::Chunk(piece)) => {
                let is_added = self.add_result_piece(from, height, offset, &piece);
                result_bytes = if is_added == Some(true) { piece.len() } else { 0 };
                is_added != Some(false)
            }
            (BlockTag::Batches(items), TransferResponse::Batches(batches)) => {
                items
                    .iter()
                    .zip(batches)
                    .map(|(&(height, index), batch)| {
                        // Another member's shard form would be stored as the own share.
                        (batch.is_compact() || batch.contains_share(context.keyring.own_id))
                            && self.add_batch(height, index, batch)
                    })
                    .take_while(|&is_valid| is_valid)
                    .count()
                    > 0
            }
            _ => false,
        };
        // The batches of a late response may have been requested again.
        if !is_late {
            self.reset_batches(&tag);
        }
        match is_busy {
            true => context.fetches.record_busy(context.now, self.get_kind(), from),
            false => context.fetches.record_result(context.now, self.get_kind(), from, is_useful),
        }
        self.buffered_bytes.saturating_sub(bytes_before) + result_bytes
    }

    /// Returns `None` if the piece is not the next one, and false if the results are malformed.
    fn add_result_piece(
        &mut self,
        from: ReplicaId,
        height: Height,
        offset: usize,
        piece: &[u8],
    ) -> Option<bool> {
        let block = self.blocks.get_mut(&height).filter(|own| own.source == from)?;
        let pieces = block.result_pieces.as_mut().filter(|own| own.get_offset() == offset)?;
        let Ok(results) = pieces.add_piece(&block.metadata.certificate.header, piece) else {
            self.take_block(height);
            return Some(false);
        };
        block.result_pieces.take_if(|_| results.is_some());
        block.metadata.results = results;
        Some(true)
    }

    fn add_metadata(
        &mut self,
        source: ReplicaId,
        height: Height,
        metadata: BlockMetadata,
        is_in_mempool: impl Fn(&BatchId) -> bool,
    ) {
        let states = metadata
            .batches
            .iter()
            .map(|id| if is_in_mempool(id) { BatchState::Skipped } else { BatchState::Missing })
            .collect();
        let lacks_results = self.needs_results() && metadata.results.is_none();
        self.blocks.entry(height).or_insert(DownloadedBlock {
            metadata,
            source,
            is_confirmed: false,
            last_descendant: None,
            states,
            result_pieces: lacks_results.then(ResultPieces::default),
        });
    }

    /// Returns false if `batch` is not the requested one.
    fn add_batch(&mut self, height: Height, index: usize, batch: Arc<Batch>) -> bool {
        let Some(block) = self.blocks.get_mut(&height) else { return true };
        let is_valid = block.metadata.batches[index] == batch.id;
        if is_valid && !matches!(block.states[index], BatchState::Received(_)) {
            self.buffered_bytes += batch.get_bytes().len();
            self.mean_batch_bytes = (15 * self.mean_batch_bytes + batch.get_bytes().len()) / 16;
            block.states[index] = BatchState::Received(batch);
        }
        is_valid
    }

    /// Makes the batches that a finished request did not deliver missing again.
    pub fn reset_batches(&mut self, tag: &BlockTag) {
        let BlockTag::Batches(items) = tag else { return };
        for &(height, index) in items {
            if let Some(state @ BatchState::Requested) =
                self.blocks.get_mut(&height).map(|block| &mut block.states[index])
            {
                *state = BatchState::Missing;
            }
        }
    }
}

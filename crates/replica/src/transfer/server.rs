//! Serves stored blocks and snapshots to peers, which share one byte rate evenly.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

use wulan_types::{
    CertifiedBlock, Height, RateLimiter, ReplicaId, SnapshotCertificate, compute_cost,
};

use super::responses::create_metadata;
use super::{MAX_HEADER_COUNT, MAX_ITEM_COUNT};
use crate::context::Context;
use crate::custody::recent::RecentBlocks;
use crate::job::Task;
use crate::{BlockMetadata, PeerMessage, TransferRequest, TransferResponse};

/// The most reads at a time for one peer.
const MAX_JOB_COUNT: usize = 4;
/// What a request costs its quota besides the bytes read.
const REQUEST_COST_BYTES: usize = 32 * 1024;
/// The same for a block in memory.
const RECENT_METADATA_BYTES: usize = 4 * 1024;

/// What is served without the disk.
pub(crate) struct MemorySources<'a> {
    pub snapshot: Option<&'a SnapshotCertificate>,
    pub recent_blocks: &'a RecentBlocks,
    /// The latest certified blocks, in order.
    pub certified_blocks: &'a VecDeque<Arc<CertifiedBlock>>,
}

impl MemorySources<'_> {
    fn find_block(&self, height: Height) -> Option<&CertifiedBlock> {
        let blocks = self.certified_blocks;
        let index = blocks.binary_search_by_key(&height, |block| block.certificate.header.height);
        Some(&blocks[index.ok()?])
    }

    fn list_metadata(&self, first_height: Height, count: u32) -> Option<Vec<BlockMetadata>> {
        let metadata_list: Vec<_> = (first_height..=Height::MAX)
            .map_while(|height| self.find_block(height))
            .take(MAX_ITEM_COUNT.min(count as usize))
            .map(|block| create_metadata(&block.block, block.certificate.clone(), false))
            .collect();
        (!metadata_list.is_empty()).then_some(metadata_list)
    }
}

#[derive(Default)]
struct Quota {
    job_count: usize,
    bytes: RateLimiter,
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
        let bytes_per_s = context.config.served_bytes_per_s / (1 + busy_count as u64);
        let cost = compute_cost(REQUEST_COST_BYTES + byte_count, bytes_per_s);
        self.quotas.entry(peer).or_default().bytes.charge_full_cost(context.now, cost);
    }

    pub fn handle_request(
        &mut self,
        context: &mut Context,
        sources: MemorySources,
        peer: ReplicaId,
        id: u64,
        request: TransferRequest,
    ) {
        let quota = self.quotas.entry(peer).or_default();
        let response = match request {
            _ if quota.job_count >= MAX_JOB_COUNT || !quota.bytes.is_ready(context.now) => None,
            TransferRequest::SnapshotCertificate => {
                self.charge_request(context, peer, 0);
                sources.snapshot.cloned().map(Box::new).map(TransferResponse::SnapshotCertificate)
            }
            // A replica that was kept behind must follow within a view's timeout, also on slow disks.
            TransferRequest::Metadata { first_height, count, with_results: false }
                if let Some(metadata_list) = sources.list_metadata(first_height, count) =>
            {
                wulan_types::mark_coverage("metadata_is_served_from_memory", true);
                self.charge_request(context, peer, RECENT_METADATA_BYTES * metadata_list.len());
                Some(TransferResponse::Metadata(metadata_list))
            }
            TransferRequest::Headers { first_height, last_height }
                if sources.find_block(last_height).is_some() =>
            {
                self.charge_request(context, peer, 0);
                let heights = (first_height..=last_height).rev().take(MAX_HEADER_COUNT);
                let blocks = heights.map_while(|height| sources.find_block(height));
                let headers = blocks.map(|block| block.certificate.header.clone());
                Some(TransferResponse::Headers(headers.collect()))
            }
            request => {
                quota.job_count += 1;
                let recent_blocks = sources.recent_blocks.clone();
                return context.run_task(Task::Serve { peer, id, request, recent_blocks });
            }
        };
        let response = response.unwrap_or(TransferResponse::Unavailable);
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

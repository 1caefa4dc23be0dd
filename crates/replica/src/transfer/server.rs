//! Serves stored blocks and snapshots to peers, which share one byte rate evenly.

use std::collections::{BTreeMap, VecDeque};

use wulan_types::{
    CertifiedBlock, Height, MILLISECOND, Micros, Nanos, RateLimiter, ReplicaId,
    SnapshotCertificate, compute_cost,
};

use super::responses::create_metadata;
use super::{MAX_HEADER_COUNT, MAX_ITEM_COUNT};
use crate::context::Context;
use crate::custody::recent::RecentBlocks;
use crate::job::Task;
use crate::{BlockMetadata, PeerMessage, Priority, TransferRequest, TransferResponse};

/// The most reads at a time for one peer.
pub(super) const MAX_JOB_COUNT: usize = 5;
/// Requests that read nothing use up the quotas at this rate.
const REQUESTS_PER_S: u64 = 1_500;
/// How far responses may run ahead of a quota. A longer burst would delay batches.
const BURST_DURATION: Micros = 20 * MILLISECOND;
/// What a block in memory costs its quota.
const RECENT_METADATA_BYTES: usize = 4 * 1024;
/// At least 20 s of blocks. From the disk, metadata costs the decoding of every entry, which would
/// hold a returning member near the rate at which blocks are added.
const RECENT_METADATA_COUNT: usize = 4_096;

/// What is served without the disk.
pub(crate) struct MemorySources<'a> {
    pub snapshot: Option<&'a SnapshotCertificate>,
    pub recent_blocks: &'a RecentBlocks,
}

/// The latest certified blocks, in order.
#[derive(Default)]
struct RecentMetadata(VecDeque<BlockMetadata>);

impl RecentMetadata {
    fn find_block(&self, height: Height) -> Option<&BlockMetadata> {
        let index = self.0.binary_search_by_key(&height, |block| block.certificate.header.height);
        Some(&self.0[index.ok()?])
    }

    fn list_metadata(&self, first_height: Height, count: u32) -> Option<Vec<BlockMetadata>> {
        let metadata_list: Vec<_> = (first_height..=Height::MAX)
            .map_while(|height| self.find_block(height).cloned())
            .take(MAX_ITEM_COUNT.min(count as usize))
            .collect();
        (!metadata_list.is_empty()).then_some(metadata_list)
    }
}

#[derive(Default)]
struct Quota {
    job_count: usize,
    read_bytes: RateLimiter,
    sent_bytes: RateLimiter,
    /// With their send times. Requests are refused while the last is a second away.
    paced_responses: VecDeque<(Micros, PeerMessage)>,
}

#[derive(Default)]
pub(crate) struct TransferServer {
    quotas: BTreeMap<ReplicaId, Quota>,
    recent_metadata: RecentMetadata,
}

impl TransferServer {
    pub fn handle_certified(&mut self, block: &CertifiedBlock) {
        let blocks = &mut self.recent_metadata.0;
        if blocks.len() == RECENT_METADATA_COUNT {
            blocks.pop_front();
        }
        blocks.push_back(create_metadata(&block.block, block.certificate.clone(), false));
    }

    /// Charges `peer` at its share of the rate, so that f peers cost no more than one. Returns when
    /// the limiter has drained.
    fn charge_share(
        &mut self,
        now: Micros,
        peer: ReplicaId,
        cost: Nanos,
        select_limiter: fn(&mut Quota) -> &mut RateLimiter,
    ) -> Micros {
        let others = self.quotas.iter_mut().filter(|(other, _)| **other != peer);
        let busy_count: u64 =
            others.map(|(_, quota)| u64::from(select_limiter(quota).is_busy(now))).sum();
        let limiter = select_limiter(self.quotas.entry(peer).or_default());
        limiter.charge_full_cost(now, cost.saturating_mul(1 + busy_count));
        limiter.get_drained_at()
    }

    fn charge_request(&mut self, context: &Context, peer: ReplicaId, byte_count: usize) {
        let cost = compute_cost(1, REQUESTS_PER_S)
            + compute_cost(byte_count, context.config.served_bytes_per_s);
        self.charge_share(context.now, peer, cost, |quota| &mut quota.read_bytes);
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
            _ if quota.job_count >= MAX_JOB_COUNT || !quota.read_bytes.is_ready(context.now) => {
                None
            }
            TransferRequest::SnapshotCertificate => {
                self.charge_request(context, peer, 0);
                sources.snapshot.cloned().map(Box::new).map(TransferResponse::SnapshotCertificate)
            }
            // A replica that was kept behind must follow within a view's timeout, also on slow disks.
            TransferRequest::Metadata { first_height, count, with_results: false }
                if let Some(metadata_list) =
                    self.recent_metadata.list_metadata(first_height, count) =>
            {
                wulan_types::mark_coverage("metadata_is_served_from_memory", true);
                self.charge_request(context, peer, RECENT_METADATA_BYTES * metadata_list.len());
                Some(TransferResponse::Metadata(metadata_list))
            }
            TransferRequest::Headers { first_height, last_height }
                if self.recent_metadata.find_block(last_height).is_some() =>
            {
                self.charge_request(context, peer, 0);
                let heights = (first_height..=last_height).rev().take(MAX_HEADER_COUNT);
                let blocks = heights.map_while(|height| self.recent_metadata.find_block(height));
                let headers = blocks.map(|block| block.certificate.header.clone());
                Some(TransferResponse::Headers(headers.collect()))
            }
            // Without its leases, the peer would abandon the snapshot that it is being sent.
            _ if !quota.sent_bytes.is_ready(context.now)
                && !matches!(request, TransferRequest::SnapshotLease { .. }) =>
            {
                None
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
        self.charge_request(context, peer, byte_count);
        let message = PeerMessage::TransferResponse { id, response };
        // A delay that grew with the bytes read would make the peer ask for ever smaller pieces.
        let cost =
            compute_cost(borsh::object_length(&message).unwrap_or(0), context.get_served_rate());
        let drained_at = self.charge_share(context.now, peer, cost, |quota| &mut quota.sent_bytes);
        let quota = self.quotas.entry(peer).or_default();
        quota.job_count = quota.job_count.saturating_sub(1);
        if message.get_priority() == Priority::Control {
            context.send_to_peer(peer, message);
        } else {
            quota.paced_responses.push_back((drained_at.saturating_sub(BURST_DURATION), message));
        }
    }

    /// Sends the responses that are due, and returns the time of the next.
    pub fn send_responses(&mut self, context: &mut Context) -> Option<Micros> {
        let now = context.now;
        let next_times = self.quotas.iter_mut().filter_map(|(&peer, quota)| {
            let responses = &mut quota.paced_responses;
            while let Some((_, message)) = responses.pop_front_if(|(send_at, _)| *send_at <= now) {
                context.send_to_peer(peer, message);
            }
            responses.front().map(|&(send_at, _)| send_at)
        });
        next_times.min()
    }
}

//! Serves stored blocks and snapshots to peers, which share one byte rate evenly.
//! Observers share another, so that they take nothing from a member that catches up.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

use wulan_types::{
    Batch, BlockCertificate, CertifiedBlock, Height, IntervalLimit, MILLISECOND, Micros,
    NO_REPLICA, NodeId, Payload, Recipients, SECOND, SnapshotCertificate, compute_cost,
    estimate_shard_record_bytes,
};

use super::responses::create_metadata;
use super::scheduler::MAX_JOB_COUNT;
use super::snapshot::MIN_LEASE_INTERVAL;
use super::spare_capacity::{SharedLimiter, compute_spare_rate};
use super::{MAX_HEADER_COUNT, MAX_ITEM_COUNT};
use crate::context::Context;
use crate::history::recent::RecentBlocks;
use crate::job::Task;
use crate::{BlockMetadata, PeerMessage, Priority, TransferRequest, TransferResponse};

/// Requests that read nothing use up the quotas at this rate.
const REQUESTS_PER_S: u64 = 1_500;
/// How far responses may run ahead of a quota. A longer burst would delay batches.
const BURST_DURATION: Micros = 20 * MILLISECOND;
/// A peer whose charges take this long to drain is refused.
const MAX_BACKLOG: Micros = SECOND;
/// By this factor reads may exceed the rate of responses, which often hold a part of what is read.
const READ_RATE_FACTOR: u64 = 4;
/// What a block in memory costs its quota.
const RECENT_METADATA_BYTES: usize = 4 * 1024;
/// At least 20 s of blocks. From the disk, metadata costs the decoding of every entry, which would
/// hold a returning member near the rate at which blocks are added.
const RECENT_METADATA_COUNT: usize = 4_096;

/// An owner serves single requests at this multiple of its lane's rate: once for each party.
const PARTY_COUNT: u64 = 2;

/// What is served without the disk.
pub(crate) struct MemorySources<'a> {
    pub snapshot: Option<&'a SnapshotCertificate>,
    pub recent_blocks: &'a RecentBlocks,
    /// A read of an earlier block may wait for the archive.
    pub watermark: Height,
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
    lease_limit: IntervalLimit,
    /// In order of their ids. Reads finish in any order, and the peer needs its oldest request first.
    paced_responses: VecDeque<(u64, PeerMessage)>,
    /// One for each paced response.
    send_times: VecDeque<Micros>,
}

#[derive(Default)]
struct Limits {
    read_bytes: SharedLimiter<NodeId>,
    sent_bytes: SharedLimiter<NodeId>,
}

#[derive(Default)]
pub(crate) struct TransferServer {
    quotas: BTreeMap<NodeId, Quota>,
    member_limits: Limits,
    observer_limits: Limits,
    recent_metadata: RecentMetadata,
    /// The blocks of the last second.
    lane_traffic: VecDeque<LaneTraffic>,
}

/// The own lane's part of one block.
struct LaneTraffic {
    executed_at: Micros,
    /// What it has sent each peer.
    sent_bytes: u64,
    /// The full length of the coded batches, whose requests no peer has.
    coded_bytes: u64,
}

/// Returns whether `response` has only whole single requests, as a lane's owner sends to a query.
fn has_only_requests(response: &TransferResponse) -> bool {
    matches!(response, TransferResponse::Payloads(payloads)
        if payloads.iter().all(|payload| matches!(payload, Some(Payload::Requests(_)))))
}

fn send_response(context: &mut Context, peer: NodeId, message: PeerMessage) {
    let member = context.roster.find_member(peer);
    context.send_message(
        member.map_or_else(|| Recipients::Nodes(vec![peer]), Recipients::One),
        message,
    );
}

impl TransferServer {
    pub fn handle_certified(&mut self, block: &CertifiedBlock) {
        let blocks = &mut self.recent_metadata.0;
        if blocks.len() == RECENT_METADATA_COUNT {
            blocks.pop_front();
        }
        blocks.push_back(create_metadata(&block.block, block.certificate.clone(), false));
    }

    pub fn get_latest_certificate(&self) -> Option<&BlockCertificate> {
        self.recent_metadata.0.back().map(|block| &block.certificate)
    }

    pub fn handle_executed(&mut self, context: &Context, batches: &[Arc<Batch>]) {
        let own_batches = batches.iter().filter(|batch| batch.id.lane == context.keyring.own_id);
        let coded_batches = own_batches.clone().filter(|batch| batch.is_coded());
        let coded_bytes = coded_batches.map(|batch| batch.get_full_length() as u64).sum();
        let sizes = own_batches.map(|batch| {
            let (full_bytes, request_count) = (batch.get_full_length(), batch.requests.len());
            batch.header.value.get_code().map_or(full_bytes, |code| {
                request_count
                    * estimate_shard_record_bytes(
                        full_bytes / request_count.max(1),
                        code.get_shard_count(),
                    )
            }) as u64
        });
        let (executed_at, traffic) = (context.now, &mut self.lane_traffic);
        while traffic.pop_front_if(|own| own.executed_at + SECOND <= executed_at).is_some() {}
        traffic.push_back(LaneTraffic { executed_at, sent_bytes: sizes.sum(), coded_bytes });
    }

    /// Returns the rate of `peer`, times `factor`, for a number of active peers. They share the spare
    /// rate, so f cost no more than one. A peer that declines batches also gets the own lane's rate
    /// in their place, and a quarter more. Its download then outruns the cluster under any load.
    /// Feeds must keep up with the own lane too, so members share a multiple of its rate if `serves_requests`.
    fn create_rate_function(
        &self,
        context: &Context,
        peer: NodeId,
        factor: u64,
        serves_requests: bool,
    ) -> impl Fn(u64) -> u64 + use<> {
        let (member, traffic) = (context.roster.find_member(peer), self.lane_traffic.iter());
        let request_rate = match serves_requests && member.is_some() {
            true => PARTY_COUNT * traffic.clone().map(|own| own.coded_bytes).sum::<u64>(),
            false => 0,
        };
        let spare_rate =
            compute_spare_rate(context.config.min_served_bytes_per_s, context.load_permille)
                .saturating_add(request_rate);
        let lane_rate =
            match member.is_some_and(|id| context.peers.get_peer(id).progress.declines_batches) {
                true => traffic.map(|own| own.sent_bytes).sum::<u64>() * 5 / 4,
                false => 0,
            };
        let max_rate = context.config.served_bytes_per_s;
        move |peer_count| {
            (spare_rate / peer_count + lane_rate).saturating_mul(factor).min(max_rate / peer_count)
        }
    }

    fn get_limits(&mut self, context: &Context, peer: NodeId) -> &mut Limits {
        match context.roster.find_member(peer) {
            Some(_) => &mut self.member_limits,
            None => &mut self.observer_limits,
        }
    }

    fn charge_request(&mut self, context: &Context, peer: NodeId, byte_count: usize) {
        self.charge_read(context, peer, byte_count, false);
    }

    fn charge_read(
        &mut self,
        context: &Context,
        peer: NodeId,
        byte_count: usize,
        serves_requests: bool,
    ) {
        let get_rate = self.create_rate_function(context, peer, READ_RATE_FACTOR, serves_requests);
        self.get_limits(context, peer).read_bytes.charge_user(context.now, peer, |peer_count| {
            peer_count * compute_cost(1, REQUESTS_PER_S)
                + compute_cost(byte_count, get_rate(peer_count))
        });
    }

    pub fn handle_request(
        &mut self,
        context: &mut Context,
        sources: MemorySources,
        peer: NodeId,
        id: u64,
        request: TransferRequest,
    ) {
        let Limits { read_bytes, sent_bytes } = self.get_limits(context, peer);
        let [read_backlog, sent_backlog] =
            [read_bytes, sent_bytes].map(|limit| limit.get_backlog(context.now, peer));
        let quota = self.quotas.entry(peer).or_default();
        let refusal = matches!(
            request,
            TransferRequest::Chunk { .. }
                | TransferRequest::Page { .. }
                | TransferRequest::Batches(_)
                | TransferRequest::Headers { .. }
                | TransferRequest::Metadata { .. }
        )
        .then_some(TransferResponse::Busy);
        // Without its leases, the peer would lose the snapshot that it is being sent.
        let is_lease_due = matches!(request, TransferRequest::SnapshotLease { .. })
            && quota.lease_limit.try_pass(context.now, MIN_LEASE_INTERVAL / 2);
        let response = match request {
            _ if quota.job_count >= MAX_JOB_COUNT
                || (read_backlog >= MAX_BACKLOG && !is_lease_due) =>
            {
                refusal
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
            _ if sent_backlog >= MAX_BACKLOG && !is_lease_due => refusal,
            request => {
                quota.job_count += 1;
                let recent_blocks = sources.recent_blocks.clone();
                return context.run_task(Task::Serve {
                    peer,
                    member: context.roster.find_member(peer).unwrap_or(NO_REPLICA),
                    id,
                    is_pruned: request.names_pruned_block(sources.watermark),
                    request,
                    recent_blocks,
                });
            }
        };
        let response = response.unwrap_or(TransferResponse::Unavailable);
        send_response(context, peer, PeerMessage::TransferResponse { id, response });
    }

    pub fn handle_served(
        &mut self,
        context: &mut Context,
        peer: NodeId,
        id: u64,
        response: TransferResponse,
        byte_count: usize,
    ) {
        let serves_requests = has_only_requests(&response);
        self.charge_read(context, peer, byte_count, serves_requests);
        context.load_meter.record_response(&response);
        let message = PeerMessage::TransferResponse { id, response };
        // A delay that grew with the bytes read would make the peer ask for ever smaller pieces.
        let length = borsh::object_length(&message).unwrap_or(0);
        let get_rate = self.create_rate_function(context, peer, 1, serves_requests);
        let sent_bytes = &mut self.get_limits(context, peer).sent_bytes;
        sent_bytes.charge_user(context.now, peer, |count| compute_cost(length, get_rate(count)));
        let drained_at = context.now + sent_bytes.get_backlog(context.now, peer);
        let quota = self.quotas.entry(peer).or_default();
        quota.job_count = quota.job_count.saturating_sub(1);
        if message.get_priority() == Priority::Control {
            send_response(context, peer, message);
        } else {
            let index = quota.paced_responses.partition_point(|(other, _)| *other <= id);
            quota.paced_responses.insert(index, (id, message));
            quota.send_times.push_back(drained_at.saturating_sub(BURST_DURATION));
        }
    }

    /// Sends the responses that are due, and returns the time of the next.
    pub fn send_responses(&mut self, context: &mut Context) -> Option<Micros> {
        let now = context.now;
        let next_times = self.quotas.iter_mut().filter_map(|(&peer, quota)| {
            while quota.send_times.pop_front_if(|send_at| *send_at <= now).is_some()
                && let Some((_, message)) = quota.paced_responses.pop_front()
            {
                send_response(context, peer, message);
            }
            quota.send_times.front().copied()
        });
        next_times.min()
    }
}

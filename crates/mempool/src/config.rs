//! Settings, and the limits for one lane that follow from them.

use serde::{Deserialize, Serialize};
use wulan_types::{
    Batch, CompactRequest, MAX_BATCH_BYTES, MAX_REQUEST_BYTES, MILLISECOND, Micros,
    NANOS_PER_MICRO, Nanos, Request, SECOND, compute_cost,
};

const MEBIBYTE: usize = 1024 * 1024;
/// The margin holds the request that crosses this limit, the header and the controls.
pub(crate) const MAX_PAYLOAD_BYTES: usize = MAX_BATCH_BYTES - 3 * MAX_REQUEST_BYTES;
/// The response to one fetch range ends with the batch that crosses this memory size.
pub(crate) const MAX_RESPONSE_MEMORY: usize = 2 * MEBIBYTE;
/// The memory size that a lane's window may hold at any delay. The entry queue may hold its cost.
pub(crate) const MIN_QUEUE_MEMORY: usize = 64 * 1024;
/// The memory charged for a batch beside its payload. It also bounds the count of empty batches.
const BATCH_OVERHEAD_BYTES: usize = 1024;
/// The bytes that cost about as much as one signature under the default rate limits.
const SIGNATURE_WEIGHT: usize = 1024;
/// A forward delays the requests of its target's own terminals by at most this.
const FORWARD_DURATION: Micros = 50 * MILLISECOND;

/// The lanes. The `cluster_` limits are divided evenly among them, and should be the same on
/// all replicas.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct MempoolConfig {
    /// How often an idle lane seals an empty batch.
    pub heartbeat_interval_us: Micros,
    /// The least time between two ack messages.
    pub ack_interval_us: Micros,
    /// The payload size at which a batch is sealed before its interval ends.
    pub batch_bytes: usize,
    /// The byte rate limit of all lanes together.
    pub cluster_bytes_per_s: u64,
    /// The request rate limit of all lanes together.
    pub cluster_requests_per_s: u64,
    /// The memory of all sealed, unexecuted batches of correct lanes.
    pub cluster_window_bytes: usize,
    /// The batch rate limit of one lane.
    pub lane_batches_per_s: u64,
    /// How long a request may wait for a lane while blocks execute. Then its bank is overloaded.
    pub max_queueing_delay_us: Micros,
    /// Whether a replica passes requests above its share to other lanes.
    pub is_forwarding_enabled: bool,
    /// A replica forwards once its egress exceeds this share of the mean over all live lanes.
    pub egress_share_percent: u64,
    /// The initial egress below which a replica forwards nothing. Each replica then learns its own.
    pub min_egress_bytes_per_s: u64,
    /// The links' utilisation from which only a coded batch's verifiers get its signatures whole, as they
    /// also do while CPU time is scarce. That delays its certification. 0 applies it to every batch.
    pub thin_form_permille: u16,
    /// What this replica serves to each fetching peer. All peers together get three times as much.
    pub fetch_bytes_per_s: u64,
    /// How long executed batches stay available to fetches.
    pub retention_us: Micros,
    /// The memory limit of the executed batches that stay available to fetches.
    pub retention_bytes: usize,
}

impl Default for MempoolConfig {
    fn default() -> Self {
        Self {
            heartbeat_interval_us: 100 * MILLISECOND,
            ack_interval_us: 4 * MILLISECOND,
            batch_bytes: 256 * 1024,
            cluster_bytes_per_s: 810_000_000,
            cluster_requests_per_s: 744_000,
            cluster_window_bytes: 372 * MEBIBYTE,
            lane_batches_per_s: 500,
            max_queueing_delay_us: SECOND,
            is_forwarding_enabled: true,
            egress_share_percent: 110,
            min_egress_bytes_per_s: 50_000_000,
            thin_form_permille: 600,
            fetch_bytes_per_s: 12_000_000,
            retention_us: 3 * SECOND,
            retention_bytes: 256 * MEBIBYTE,
        }
    }
}

/// The limits of one lane. A *memory size* is an estimate of memory in bytes. A *cost* is the time that
/// a lane running at its rate limits needs for some traffic.
pub(crate) struct Limits {
    pub batch_bytes: usize,
    /// The pending memory size up to which an owner seals requests.
    pub send_window: usize,
    /// The pending memory size up to which a receiver stores whatever the owner sends.
    pub receive_window: usize,
    /// The pending memory size up to which a receiver stores proposed and weakly certified batches.
    pub fetch_window: usize,
    /// The bytes in flight to one peer: half a second at the lane's rate limit.
    pub peer_window: usize,
    /// The memory size of the requests that wait for a lane. Outstanding forwards may have as much again.
    pub entry_queue_memory: usize,
    /// The weight of the requests that a lane at its request rate limit takes in `FORWARD_DURATION`.
    pub forward_weight: usize,
    bytes_per_s: u64,
    requests_per_s: u64,
    min_batch_cost: Nanos,
}

impl Limits {
    pub fn new(config: &MempoolConfig, lane_count: usize) -> Self {
        let send_window = (config.cluster_window_bytes / lane_count).max(MAX_BATCH_BYTES);
        let bytes_per_s = config.cluster_bytes_per_s / lane_count as u64;
        let requests_per_s = config.cluster_requests_per_s / lane_count as u64;
        let forward_count = requests_per_s / (SECOND / FORWARD_DURATION);
        Self {
            batch_bytes: config.batch_bytes.clamp(1, MAX_PAYLOAD_BYTES),
            send_window,
            receive_window: send_window.saturating_mul(3) / 2,
            fetch_window: send_window.saturating_mul(3),
            peer_window: (bytes_per_s as usize / 2).max(MAX_RESPONSE_MEMORY),
            bytes_per_s,
            entry_queue_memory: (config.cluster_window_bytes / 4).max(MAX_BATCH_BYTES),
            forward_weight: (forward_count.max(1) as usize).saturating_mul(SIGNATURE_WEIGHT),
            requests_per_s,
            min_batch_cost: compute_cost(1, config.lane_batches_per_s),
        }
    }

    pub fn compute_payload_cost(&self, byte_count: usize, request_count: usize) -> Nanos {
        compute_cost(byte_count, self.bytes_per_s)
            .max(compute_cost(request_count, self.requests_per_s))
    }

    pub fn compute_requests_cost(&self, requests: &[Request]) -> Nanos {
        let byte_count = requests.iter().map(|request| request.get_bytes().len()).sum();
        self.compute_payload_cost(byte_count, requests.iter().map(Request::count_signatures).sum())
    }

    /// Returns the bytes that a lane at its rate limit carries at `cost`.
    pub fn convert_to_bytes(&self, cost: Nanos) -> usize {
        ((cost / NANOS_PER_MICRO).saturating_mul(self.bytes_per_s) / SECOND) as usize
    }

    pub fn compute_batch_cost(&self, batch: &Batch) -> Nanos {
        // Every payment of a bundle counts as a request, and so does every approval.
        let request_count = batch.requests.iter().map(CompactRequest::count_signatures).sum();
        self.compute_payload_cost(batch.get_full_length(), request_count).max(self.min_batch_cost)
    }
}

pub(crate) fn compute_request_memory(request: &Request) -> usize {
    request.get_bytes().len() + size_of_val(request.list_payments())
}

/// Returns what a forwarded request counts against a grant.
pub(crate) fn compute_request_weight(request: &Request) -> usize {
    compute_request_memory(request).max(request.count_signatures() * SIGNATURE_WEIGHT)
}

/// Returns what a request counts against its bank's turn in the entry queue. A typical one is one unit.
pub(crate) fn count_request_units(request: &Request) -> usize {
    (request.get_bytes().len() / SIGNATURE_WEIGHT).max(request.count_signatures())
}

/// Both forms have the memory size of the full one, which may replace the compact one at any time.
pub(crate) fn compute_batch_memory(batch: &Batch) -> usize {
    batch.get_full_length() + batch.requests.len() * size_of::<Request>() + BATCH_OVERHEAD_BYTES
}

/// Returns the memory of this form of `batch`. One with proofs is longer than the full form.
pub(crate) fn compute_form_memory(batch: &Batch) -> usize {
    compute_batch_memory(batch) - batch.get_full_length() + batch.get_bytes().len()
}

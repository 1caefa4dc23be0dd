//! What a load costs one replica under each replication mode.
//!
//! The *load* is the bytes of requests that the cluster orders each second. The *work* of a
//! resource has the same unit, and equals the load under full replication.

use borsh::{BorshDeserialize, BorshSerialize};
use wulan_types::{
    COMPACT_TRANSFER_BYTES, Replication, estimate_shard_record_bytes, get_holder_count,
};

/// The shares of a request's CPU time under full replication. See `docs/performance.md`.
const VERIFICATION_PERCENT: u64 = 68;
const PACKET_PERCENT: u64 = 12;
const EXECUTION_PERCENT: u64 = 100 - VERIFICATION_PERCENT - PACKET_PERCENT;

#[derive(Debug, Clone, Copy, Default, BorshSerialize, BorshDeserialize)]
pub(super) struct Work {
    pub links: u64,
    pub cpu: u64,
}

/// Returns the share of a request's bytes that a replica receives on average, in permille.
pub fn compute_received_permille(
    mode: Replication,
    request_bytes: u64,
    replica_count: usize,
) -> u64 {
    let request_bytes = request_bytes
        .clamp(COMPACT_TRANSFER_BYTES as u64, wulan_types::MAX_REQUEST_BYTES as u64)
        as usize;
    let received_bytes = match mode {
        Replication::Full => request_bytes,
        Replication::Partial => {
            COMPACT_TRANSFER_BYTES
                + (request_bytes - COMPACT_TRANSFER_BYTES) * (get_holder_count(replica_count) - 1)
                    / (replica_count - 1)
        }
        Replication::Coded => estimate_shard_record_bytes(request_bytes, replica_count),
    };
    (1_000 * received_bytes / request_bytes).min(1_000) as u64
}

impl Work {
    pub fn new(load: u64, mode: Replication, request_bytes: u64, replica_count: usize) -> Self {
        let received_permille = compute_received_permille(mode, request_bytes, replica_count);
        let verification_count = match mode {
            Replication::Full => replica_count,
            Replication::Partial => get_holder_count(replica_count),
            // The owner's encoding takes about as long as a verification.
            Replication::Coded => replica_count + 1,
        };
        let cpu_permille = (VERIFICATION_PERCENT
            * (1_000 * verification_count / replica_count) as u64
            + PACKET_PERCENT * received_permille
            + EXECUTION_PERCENT * 1_000)
            / 100;
        Self { links: load * received_permille / 1_000, cpu: load * cpu_permille / 1_000 }
    }
}

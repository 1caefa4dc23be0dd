//! The stored types of rules version 1 that later versions have changed. Their encodings are frozen.

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

use crate::{
    Alarm, Digest, Epoch, Micros, ProtocolKind, ProtocolRules, ReplicaId, Signable, Signed,
    TipMode, hash_value,
};

/// The first version 2 epoch exceeds the epoch of the last version 1 block by this much. A replica
/// ran at most 512 blocks ahead of its certificates, so no version 1 vote has such an epoch.
pub const EPOCH_GAP: Epoch = 1_000;

/// See [`crate::BatchHeader`], which decodes this encoding unless `position` is 0. No stored batch
/// has that position, but a header inside stored evidence may.
#[derive(
    Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, serde::Deserialize,
)]
pub struct BatchHeader {
    pub position: u64,
    pub parent: Digest,
    pub timestamp: Micros,
    pub payload_digest: Digest,
}

/// See [`crate::EpochConfiguration`].
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize)]
pub struct EpochConfiguration {
    pub epoch: Epoch,
    pub protocol: ProtocolKind,
    pub leader_order: Vec<ReplicaId>,
    pub trusted_count: u16,
    pub block_count: u64,
    pub overlap: u64,
    pub max_duration_us: Micros,
    pub block_interval_us: Micros,
    pub batch_interval_us: Micros,
    pub tip_mode: TipMode,
    pub fast_path_wait_us: Micros,
    pub view_timeout_us: Micros,
    pub delayed_lanes: Vec<ReplicaId>,
}

/// See [`crate::Report`].
#[derive(
    Debug, Clone, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize,
)]
pub struct Report {
    pub epoch: Epoch,
    pub round_trip_us: Vec<u32>,
    pub loss_ppm: Vec<u32>,
    pub vote_lag_us: Vec<u32>,
    pub lane_delay_us: Vec<u32>,
    pub lane_fetch_counts: Vec<u16>,
    pub offered_per_s: u32,
    pub cpu_permille: u16,
    pub sync_us: u32,
    pub median_latency_us: u32,
    pub tail_latency_us: u32,
    pub latency_sample_count: u32,
    pub backlog_request_count: u32,
    pub fast_commit_permille: u16,
    pub proposal_gap_us: u32,
}

impl Signable for Report {
    const DOMAIN: &'static str = "report";
}

/// See [`crate::DecisionInput`].
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize)]
pub struct DecisionInput {
    pub epoch: Epoch,
    pub ledger_time: Micros,
    pub reports: Vec<Signed<Report>>,
    pub duration_us: Micros,
    pub request_count: u64,
    pub request_bytes: u64,
    pub lane_batch_counts: Vec<u32>,
    pub proposal_counts: Vec<u32>,
    pub last_proposer: Option<ReplicaId>,
    pub alarms: Vec<Alarm>,
    pub barred_leaders: Vec<ReplicaId>,
    pub protocol_rules: ProtocolRules,
}

/// See [`crate::CandidateScore`].
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize)]
pub struct CandidateScore {
    pub protocol: ProtocolKind,
    pub tip_mode: TipMode,
    pub waits_for_fast_path: bool,
    pub leader: ReplicaId,
    pub predicted_us: Micros,
    pub score_us: Micros,
}

/// See [`crate::Decision`].
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize)]
pub struct Decision {
    pub configuration: EpochConfiguration,
    pub reason: String,
    pub scores: Vec<CandidateScore>,
}

/// See [`crate::DecisionRecord`].
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize)]
pub struct DecisionRecord {
    pub input: DecisionInput,
    pub decision: Decision,
}

impl DecisionRecord {
    pub(crate) fn hash_contents(&self) -> Digest {
        hash_value("decision", self)
    }
}

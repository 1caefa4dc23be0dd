//! The stored types of rules version 2 that later versions may change. Their encodings are frozen.
//!
//! The types that they share with later versions may only gain variants. `tests/frozen.rs` checks that.

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

use crate::{
    Alarm, CandidateScore, Digest, Epoch, Micros, ProtocolKind, ProtocolRules, Reason, ReplicaId,
    Replication, RulesVersion, Signable, Signed, Tip, TipMode, hash_value,
};

/// See [`crate::EpochConfiguration`].
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize)]
pub struct EpochConfiguration {
    pub epoch: Epoch,
    pub rules_version: RulesVersion,
    pub version_1_tip: Option<Tip>,
    pub protocol: ProtocolKind,
    pub leader_order: Vec<ReplicaId>,
    pub trusted_count: u16,
    pub block_count: u64,
    pub overlap: u64,
    pub max_duration_us: Micros,
    pub block_interval_us: Micros,
    pub batch_interval_us: Micros,
    pub tip_mode: TipMode,
    pub replication: Replication,
    pub full_load_limit: Option<u64>,
    pub active_lanes: Vec<ReplicaId>,
    pub round_leads_us: Vec<(ReplicaId, u32)>,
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
    pub egress_permille: u16,
    pub egress_queue_us: u32,
    pub round_lag_us: Vec<u32>,
}

impl Signable for Report {
    const DOMAIN: &'static str = "versioned report";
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
    pub partial_request_bytes: u64,
    pub lane_batch_counts: Vec<u32>,
    pub lane_request_counts: Vec<u32>,
    pub proposal_counts: Vec<u32>,
    pub last_proposer: Option<ReplicaId>,
    pub deposed_leader: Option<ReplicaId>,
    pub alarms: Vec<Alarm>,
    pub barred_leaders: Vec<ReplicaId>,
    pub protocol_rules: ProtocolRules,
    pub pinned_replication: Option<Replication>,
    pub rules_version: RulesVersion,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub key_change: Option<crate::KeyChange>,
}

/// See [`crate::AgreedConditions`].
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize)]
pub struct AgreedConditions {
    pub requests_per_s: u32,
    pub round_trip_us: u32,
    pub cpu_permille: u32,
    pub egress_permille: u32,
    pub egress_queue_us: u32,
    pub tail_latency_us: u32,
    pub host_jitter_us: u32,
}

/// See [`crate::Decision`].
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize)]
pub struct Decision {
    pub configuration: EpochConfiguration,
    pub conditions: Option<AgreedConditions>,
    pub reasons: Vec<Reason>,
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
        hash_value("versioned decision", self)
    }
}

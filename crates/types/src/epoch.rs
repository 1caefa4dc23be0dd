//! Epoch configurations and the decisions that choose them.

use std::io;

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

use crate::{
    BASE_RULES_VERSION, Digest, Epoch, KeyChange, Leadership, Micros, ProtocolKind, ProtocolRules,
    Reason, ReplicaId, Replication, Report, RulesVersion, Signed, Tip, TipMode, hash_value,
    version_1, version_2,
};

/// Everything that replicas must agree on to run one epoch.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct EpochConfiguration {
    pub epoch: Epoch,
    pub rules_version: RulesVersion,
    /// The height and header digest of the last legacy block, if the cluster has one. Replicas
    /// that disagree on it reject each other's votes.
    pub legacy_tip: Option<Tip>,
    pub protocol: ProtocolKind,
    /// A permutation of all members. View v is led by entry v mod n. Collectors and active
    /// voters are taken from the front. Remote and then suspected members are at the back.
    pub leader_order: Vec<ReplicaId>,
    /// How many members at the front of `leader_order` take rotating roles: at least a quorum.
    pub trusted_count: u16,
    /// The most blocks in the epoch.
    pub block_count: u64,
    /// The most blocks after the decision block.
    pub overlap: u64,
    /// The ledger time after which the next block is the decision block.
    pub max_duration_us: Micros,
    pub block_interval_us: Micros,
    pub batch_interval_us: Micros,
    pub tip_mode: TipMode,
    /// The mode of the batches that lanes seal in this epoch.
    pub replication: Replication,
    /// If set, a lane falls back to coded replication while all lanes together carry more bytes
    /// a second than this, or while its owner's links are saturated.
    pub full_load_limit: Option<u64>,
    /// Only decisions of earlier releases set it.
    pub partial_load_threshold: Option<u64>,
    /// The lanes for which a round without a leader waits, in ascending order.
    pub active_lanes: Vec<ReplicaId>,
    /// How much earlier than the others each listed lane seals its rounds.
    pub round_leads_us: Vec<(ReplicaId, u32)>,
    /// How long the two-round path waits for the fast path. Zero races them.
    pub fast_path_wait_us: Micros,
    /// The agreed lower bound on the progress timeout.
    pub view_timeout_us: Micros,
    /// Lanes that made voters fetch, or withheld shards. Their tips wait one more fetch time.
    pub delayed_lanes: Vec<ReplicaId>,
    /// Whether masked header signatures travel with the votes, which saves one delay.
    #[serde(default)]
    pub has_early_receipts: bool,
}

/// Encodes `$field`s, and then the fields that the digests of legacy rules versions lack.
macro_rules! implement_configuration_encoding {
    ($($field:ident)+) => {
        impl BorshSerialize for EpochConfiguration {
            fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
                $(BorshSerialize::serialize(&self.$field, writer)?;)+
                if self.rules_version >= BASE_RULES_VERSION {
                    BorshSerialize::serialize(&self.has_early_receipts, writer)?;
                }
                Ok(())
            }
        }

        impl BorshDeserialize for EpochConfiguration {
            fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
                let mut configuration = Self {
                    $($field: BorshDeserialize::deserialize_reader(reader)?,)+
                    has_early_receipts: false,
                };
                if configuration.rules_version >= BASE_RULES_VERSION {
                    configuration.has_early_receipts = bool::deserialize_reader(reader)?;
                }
                Ok(configuration)
            }
        }
    };
}

implement_configuration_encoding!(
    epoch rules_version legacy_tip protocol leader_order trusted_count block_count overlap
    max_duration_us block_interval_us batch_interval_us tip_mode replication full_load_limit
    partial_load_threshold active_lanes round_leads_us fast_path_wait_us view_timeout_us delayed_lanes
);

impl EpochConfiguration {
    /// Returns whether `has_early_receipts` has an effect.
    pub fn uses_early_receipts(&self) -> bool {
        self.has_early_receipts && self.protocol.supports_early_receipts()
    }

    /// Returns the digest that every vote of the epoch covers.
    pub fn compute_digest(&self) -> Digest {
        hash_value("configuration", self)
    }

    /// Returns the leaders that must have lost a view before `proposer` could lead.
    pub fn list_replaced_leaders(&self, proposer: Option<ReplicaId>) -> &[ReplicaId] {
        let count = match self.protocol.get_leadership() {
            Leadership::Rotating => None,
            Leadership::Stable | Leadership::Fallback => {
                self.leader_order.iter().position(|&member| Some(member) == proposer)
            }
        };
        &self.leader_order[..count.unwrap_or(0)]
    }

    /// Returns how much earlier than the common schedule `lane` seals its rounds.
    pub fn get_round_lead(&self, lane: ReplicaId) -> Micros {
        let entry = self.round_leads_us.iter().find(|entry| entry.0 == lane);
        entry.map_or(0, |&(_, lead_us)| lead_us.into())
    }

    /// Lists the lanes that are not in `active_lanes`, in ascending order.
    pub fn list_inactive_lanes(&self) -> Vec<ReplicaId> {
        let lanes = 0..self.leader_order.len() as ReplicaId;
        lanes.filter(|lane| !self.active_lanes.contains(lane)).collect()
    }
}

/// Why a member is excluded from leading.
#[derive(
    Debug, Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize,
)]
#[serde(rename_all = "snake_case")]
pub enum Alarm {
    /// A majority of members complained about this leader.
    SlowLeader(ReplicaId),
    /// This leader signed conflicting proposals.
    Equivocation(ReplicaId),
}

impl Alarm {
    /// Returns whether the alarm ends an epoch of `protocol` at once. That voids the proposals in
    /// flight, which gains nothing if the accused leader has already been replaced.
    pub fn ends_epoch(&self, protocol: ProtocolKind, last_proposer: Option<ReplicaId>) -> bool {
        match (*self, protocol.get_leadership()) {
            (Self::Equivocation(_), _) | (_, Leadership::Rotating) => true,
            (Self::SlowLeader(leader), _) => last_proposer == Some(leader),
        }
    }
}

/// The input of one learning step. It is a function of the committed log.
#[derive(
    Debug, Clone, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize,
)]
pub struct DecisionInput {
    /// The epoch that is ending.
    pub epoch: Epoch,
    pub ledger_time: Micros,
    /// The verified reports ordered since the previous decision: each signer's latest, by signer.
    pub reports: Vec<Signed<Report>>,
    /// Ledger time since the previous decision. The counts of requests and batches cover the same interval.
    pub duration_us: Micros,
    pub request_count: u64,
    pub request_bytes: u64,
    /// Only decisions of earlier releases set it.
    pub partial_request_bytes: u64,
    /// The part of `request_bytes` in coded batches.
    pub coded_request_bytes: u64,
    /// Executed batches of each lane. Zero means that the member was unresponsive or censored.
    pub lane_batch_counts: Vec<u32>,
    pub lane_request_counts: Vec<u32>,
    /// Blocks of this epoch that each member proposed.
    pub proposal_counts: Vec<u32>,
    /// The proposer of this epoch's latest cut with tips.
    pub last_proposer: Option<ReplicaId>,
    pub alarms: Vec<Alarm>,
    /// Members that must not lead: proven equivocators, and members that may not vote yet.
    pub barred_leaders: Vec<ReplicaId>,
    pub protocol_rules: ProtocolRules,
    pub pinned_replication: Option<Replication>,
    /// The version of the next epoch, if it is higher than that of this one.
    pub rules_version: RulesVersion,
    /// The keys and addresses that differ in the next epoch. The block then ends this epoch.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub key_change: Option<KeyChange>,
}

/// The learner's estimate for one configuration.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
pub struct CandidateScore {
    pub protocol: ProtocolKind,
    pub tip_mode: TipMode,
    pub replication: Replication,
    /// Whether `zyzzyva`'s two-round path waits for its fast path.
    pub waits_for_fast_path: bool,
    pub leader: ReplicaId,
    /// What the latency model predicts, or zero if the policy has none.
    pub predicted_us: Micros,
    /// The estimate that ranked the candidate. Lower is better.
    pub score_us: Micros,
}

/// The conditions on which a decision rests. The request rate is from the log, and each other
/// value is the median of the reports.
#[derive(
    Debug, Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize,
)]
pub struct AgreedConditions {
    pub requests_per_s: u32,
    pub round_trip_us: u32,
    pub cpu_permille: u32,
    pub egress_permille: u32,
    pub egress_queue_us: u32,
    pub tail_latency_us: u32,
    /// By how much the p90 delay of a vote exceeds that of its links, at most, for a quorum of members.
    #[serde(default)]
    pub host_jitter_us: u32,
}

/// The output of one learning step.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
pub struct Decision {
    pub configuration: EpochConfiguration,
    /// `None` without a quorum of reports.
    pub conditions: Option<AgreedConditions>,
    pub reasons: Vec<Reason>,
    pub scores: Vec<CandidateScore>,
}

/// A learning step as the decision block records it.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
pub struct DecisionRecord {
    pub input: DecisionInput,
    pub decision: Decision,
}

impl DecisionRecord {
    /// Returns the digest that the block header carries.
    pub fn compute_digest(&self) -> Digest {
        bind_key_change(self.hash_contents(), self.input.key_change.as_ref())
    }

    fn hash_contents(&self) -> Digest {
        hash_value("decision 3", self)
    }
}

fn bind_key_change(record_digest: Digest, change: Option<&KeyChange>) -> Digest {
    change.map_or(record_digest, |change| change.compute_decision_digest(&record_digest))
}

/// A block's decision, if it has one. The variant tells which rules version wrote the block, but no
/// certificate covers the difference between the absent ones.
#[derive(Debug, Clone, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize)]
#[serde(untagged)]
pub enum BlockDecision {
    Version1Absent,
    Version1(Box<version_1::DecisionRecord>),
    Version2Absent,
    Version2(Box<version_2::DecisionRecord>),
    #[default]
    Absent,
    Present(Box<DecisionRecord>),
}

impl BlockDecision {
    /// Returns the record, unless it is absent or of a legacy version.
    pub fn get_record(&self) -> Option<&DecisionRecord> {
        if let Self::Present(record) = self { Some(record) } else { None }
    }

    /// Returns the keys and addresses that differ in the next epoch.
    pub fn get_key_change(&self) -> Option<&KeyChange> {
        match self {
            Self::Version2(record) => record.input.key_change.as_ref(),
            _ => self.get_record()?.input.key_change.as_ref(),
        }
    }

    pub(crate) fn hash_contents(&self) -> Option<Digest> {
        match self {
            Self::Version1Absent | Self::Version2Absent | Self::Absent => None,
            Self::Version1(record) => Some(record.hash_contents()),
            Self::Version2(record) => Some(record.hash_contents()),
            Self::Present(record) => Some(record.hash_contents()),
        }
    }

    /// Returns the value of the header's `decision_digest`.
    pub fn compute_digest(&self) -> Option<Digest> {
        Some(bind_key_change(self.hash_contents()?, self.get_key_change()))
    }

    /// Returns whether the block is of rules version 1 or 2.
    pub fn is_legacy(&self) -> bool {
        !matches!(self, Self::Absent | Self::Present(_))
    }
}

impl From<Option<DecisionRecord>> for BlockDecision {
    fn from(record: Option<DecisionRecord>) -> Self {
        record.map_or(Self::Absent, |record| Self::Present(Box::new(record)))
    }
}

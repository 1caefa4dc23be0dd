//! Records that replicas order through their lanes, beside client requests.

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

use crate::{
    BatchHeader, Committee, Digest, Epoch, Micros, ReplicaId, Report, Signable, Signed, Vote,
    version_1,
};

/// A record for the replicated state machine. Execution ignores an invalid one.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Control {
    /// Batches of rules version 1 contain it. It has no effect.
    Version1Report(Signed<crate::version_1::Report>),
    /// The lane's owner finds `leader` too slow in `epoch`.
    Complaint {
        epoch: Epoch,
        leader: ReplicaId,
    },
    Evidence(Box<Evidence>),
    Rejoin(Signed<Rejoin>),
    /// The creation time of a terminal's request or query, which confirms a jump of the clocks.
    TerminalTime(Micros),
    /// The latest rules version that the lane's owner can execute.
    SupportedRules(crate::RulesVersion),
    /// This and the next occur in stored batches only, and have no effect.
    CustodyAck(crate::CustodyAck),
    CustodyAccusation {
        holder: ReplicaId,
    },
    /// Batches of rules version 2 contain it. It has no effect.
    Version2Report(Signed<crate::version_2::Report>),
    /// Advances ledger time past lanes that are idle. The signers are in ascending order.
    ClockReadings(Vec<Signed<ClockReading>>),
    /// The lane's owner has reported a change of conditions in `epoch`, and asks for its decision.
    DecisionRequest {
        epoch: Epoch,
    },
    /// Counts only in its signer's lane.
    Report(Signed<Report>),
    /// The archive of the lane's owner has every required block from the watermark up to this height.
    ArchivedHeight(crate::Height),
    /// The stored bytes that the lane has carried for each bank since its previous such record.
    LaneUsage(Vec<(crate::BankId, u64)>),
    Readiness(Box<SignedReadiness>),
}

/// The clock of a member that is idle or whose lane lags. It counts like the timestamp of a batch of its lane.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
pub struct ClockReading {
    /// Of the lane's latest executed batch. The next batch ends the reading's validity, unless the lane lags.
    pub batch_timestamp: Micros,
    pub timestamp: Micros,
}

impl Signable for ClockReading {
    const DOMAIN: &'static str = "clock-reading";
}

/// An observer that is to become a member states that it follows the ledger, and has all history.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
pub struct Readiness {
    pub node: crate::NodeId,
    /// The ledger time of its latest block.
    pub ledger_time: Micros,
    /// Of its process, which thereby learns that it is older than the next committee.
    pub nonce: Digest,
}

impl Signable for Readiness {
    const DOMAIN: &'static str = "readiness";
}

#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
pub struct SignedReadiness {
    pub value: Readiness,
    pub signature: crate::Signature,
}

impl SignedReadiness {
    /// Verifies the signature of the node, which `participants` list.
    pub fn verify_signature(
        &self,
        committee: &Committee,
        participants: &crate::Participants,
    ) -> bool {
        let (digest, signature) =
            (self.value.compute_digest(&committee.cluster_id), self.signature);
        participants.nodes.get(&self.value.node).is_some_and(|record| {
            committee.scheme.verify_all(&[crate::SignatureCheck {
                key: record.signing_key,
                digest,
                signature,
            }])
        })
    }
}

/// Restarts the signer's lane after it has lost its disk.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
pub struct Rejoin {
    /// The incarnation that ends. This stops a replay of the record.
    pub incarnation: u64,
    pub nonce: Digest,
}

impl Rejoin {
    /// Returns a record that changes no state, since no lane reaches its incarnation. It only shows
    /// that its block is newer than `nonce`.
    pub fn create_start_marker(nonce: Digest) -> Self {
        Self { incarnation: u64::MAX, nonce }
    }

    /// Returns whether this is a result of [`Self::create_start_marker`].
    pub fn is_start_marker(&self) -> bool {
        self.incarnation == u64::MAX
    }
}

impl Signable for Rejoin {
    const DOMAIN: &'static str = "rejoin";
}

/// Two conflicting statements by one member.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Evidence {
    /// Occurs in stored batches only. It proves nothing under later rules.
    Version1Batches(Signed<version_1::BatchHeader>, Signed<version_1::BatchHeader>),
    Votes(Signed<Vote>, Signed<Vote>),
    Batches(Signed<BatchHeader>, Signed<BatchHeader>),
}

impl Evidence {
    /// Returns the accused member.
    pub fn get_violator(&self) -> ReplicaId {
        match self {
            Self::Version1Batches(first, _) => first.signer,
            Self::Batches(first, _) => first.signer,
            Self::Votes(first, _) => first.signer,
        }
    }

    /// Returns whether the statements conflict and the accused member signed both.
    pub fn verify_conflict(&self, committee: &Committee) -> bool {
        match self {
            Self::Version1Batches(..) => false,
            Self::Batches(first, second) => {
                first.value.position == second.value.position
                    && verify_pair(committee, first, second)
            }
            Self::Votes(first, second) => {
                Vote { digest: second.value.digest, ..first.value } == second.value
                    && verify_pair(committee, first, second)
            }
        }
    }
}

fn verify_pair<T: Signable + PartialEq>(
    committee: &Committee,
    first: &Signed<T>,
    second: &Signed<T>,
) -> bool {
    first.signer == second.signer
        && first.value != second.value
        && committee.verify_signed(first)
        && committee.verify_signed(second)
}

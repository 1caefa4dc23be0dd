//! Replays every decision from the genesis and the signed reports.

use std::sync::Arc;

use wulan_types::{
    BlockDecision, BlockHeader, Committee, Decision, DecisionInput, DecisionRecord, Epoch,
    EpochConfiguration, Genesis, Height, ProtocolKind, ReplicaId, Signable, Signed,
};

use crate::{Learner, describe_reasons};

/// What is wrong with a block.
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
pub enum AuditFinding {
    #[error("the block is out of sequence, expected epoch {expected}")]
    UnexpectedEpoch { expected: Epoch },
    #[error("the block ran {actual}, but {expected} was decided")]
    WrongProtocol { actual: ProtocolKind, expected: ProtocolKind },
    #[error("the report of member {signer} has an invalid signature or is out of order")]
    InvalidReport { signer: ReplicaId },
    #[error("the decision record does not match the header's decision_digest")]
    DigestMismatch,
    #[error("the decision does not follow from its inputs, which yield: {expected_reason}")]
    WrongDecision { expected_reason: String },
    #[error("the epoch has {decision_count} decisions, expected 1")]
    WrongDecisionCount { decision_count: u64 },
}

/// The first block that fails the audit.
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
#[error("epoch {epoch}, height {height}: {finding}")]
pub struct AuditError {
    pub epoch: Epoch,
    pub height: Height,
    pub finding: AuditFinding,
}

/// Checks that the reports of one decision are validly signed, by members in ascending order.
pub fn verify_decision_inputs(
    committee: &Committee,
    decision: &BlockDecision,
) -> Result<(), AuditFinding> {
    match decision {
        BlockDecision::Version1(record) => verify_reports(committee, &record.input.reports),
        BlockDecision::Version2(record) => verify_reports(committee, &record.input.reports),
        BlockDecision::Present(record) => verify_reports(committee, &record.input.reports),
        BlockDecision::Version1Absent | BlockDecision::Version2Absent | BlockDecision::Absent => {
            Ok(())
        }
    }
}

fn verify_reports<T: Signable>(
    committee: &Committee,
    reports: &[Signed<T>],
) -> Result<(), AuditFinding> {
    let mut previous_signer = None;
    for report in reports {
        if previous_signer >= Some(report.signer) || !committee.verify_signed(report) {
            return Err(AuditFinding::InvalidReport { signer: report.signer });
        }
        previous_signer = Some(report.signer);
    }
    Ok(())
}

/// The learner of any release. See the methods of [`Learner`].
pub trait Decider: Send {
    /// Returns `None` for the learner of an earlier rules version.
    fn get_learner(&self) -> Option<&Learner> {
        None
    }

    fn get_configuration(&self) -> &EpochConfiguration;
    fn decide(&mut self, input: &DecisionInput) -> Decision;
}

impl Decider for Learner {
    fn get_learner(&self) -> Option<&Learner> {
        Some(self)
    }

    fn get_configuration(&self) -> &EpochConfiguration {
        self.get_configuration()
    }

    fn decide(&mut self, input: &DecisionInput) -> Decision {
        self.decide(input)
    }
}

/// Checks the protocol and the decision of each block. The caller verifies the block certificates.
pub struct Auditor {
    committee: Arc<Committee>,
    learner: Box<dyn Decider>,
    /// The epoch of the next block, and its decided protocol.
    epoch: Epoch,
    protocol: ProtocolKind,
    decision_count: u64,
}

impl Auditor {
    /// Starts before block 1.
    pub fn new(genesis: &Genesis, committee: Arc<Committee>) -> Self {
        Self::resume_from(Box::new(Learner::new(genesis)), committee)
    }

    /// Starts after the last block of an epoch, with the learner of a certified snapshot.
    pub fn resume_from(learner: Box<dyn Decider>, committee: Arc<Committee>) -> Self {
        let configuration = learner.get_configuration();
        let (epoch, protocol) = (configuration.epoch, configuration.protocol);
        Self { committee, learner, epoch, protocol, decision_count: 0 }
    }

    /// Returns the state between two blocks, unless the learner is of an earlier rules version.
    pub fn encode_state(&self) -> Option<Vec<u8>> {
        Some(wulan_types::encode(&(self.learner.get_learner()?, self.epoch, self.protocol)))
    }

    /// Reverses [`Self::encode_state`]. `latest_committee` knows every key change before that state.
    pub fn decode_state(bytes: &[u8], latest_committee: &Arc<Committee>) -> Option<Self> {
        let (learner, epoch, protocol): (Box<Learner>, _, _) = wulan_types::decode(bytes).ok()?;
        let committee = latest_committee.get_at_epoch(epoch).clone();
        Some(Self { committee, learner, epoch, protocol, decision_count: 0 })
    }

    /// Returns how many decisions have been replayed.
    pub fn get_decision_count(&self) -> u64 {
        self.decision_count
    }

    /// Checks the next block. After an error, later results mean nothing.
    pub fn check_block(
        &mut self,
        header: &BlockHeader,
        record: Option<&DecisionRecord>,
    ) -> Result<(), AuditError> {
        self.replay_block(header, record).map_err(|finding| AuditError {
            epoch: header.epoch,
            height: header.height,
            finding,
        })
    }

    fn replay_block(
        &mut self,
        header: &BlockHeader,
        record: Option<&DecisionRecord>,
    ) -> Result<(), AuditFinding> {
        if header.epoch != self.epoch {
            return Err(AuditFinding::UnexpectedEpoch { expected: self.epoch });
        }
        if header.protocol != self.protocol {
            let (actual, expected) = (header.protocol, self.protocol);
            return Err(AuditFinding::WrongProtocol { actual, expected });
        }
        if let Some(record) = record {
            self.replay_decision(record)?;
        }
        if header.decision_digest != record.map(DecisionRecord::compute_digest) {
            return Err(AuditFinding::DigestMismatch);
        }
        if let Some(change) = record.and_then(|record| record.input.key_change.as_ref()) {
            self.committee = self.committee.create_successor(header, change).into();
        }
        if header.ends_epoch {
            let next = self.learner.get_configuration();
            if next.epoch == self.epoch {
                return Err(AuditFinding::WrongDecisionCount { decision_count: 0 });
            }
            (self.epoch, self.protocol) = (next.epoch, next.protocol);
        }
        Ok(())
    }

    fn replay_decision(&mut self, record: &DecisionRecord) -> Result<(), AuditFinding> {
        if self.learner.get_configuration().epoch != self.epoch {
            return Err(AuditFinding::WrongDecisionCount { decision_count: 2 });
        }
        if record.input.epoch != self.epoch {
            return Err(AuditFinding::UnexpectedEpoch { expected: self.epoch });
        }
        verify_reports(&self.committee, &record.input.reports)?;
        let decision = self.learner.decide(&record.input);
        if decision != record.decision {
            return Err(AuditFinding::WrongDecision {
                expected_reason: describe_reasons(&decision.reasons),
            });
        }
        self.decision_count += 1;
        Ok(())
    }
}

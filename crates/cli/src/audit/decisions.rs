//! Replays the protocol decisions of verified blocks, as far as this program has their rules.

use std::sync::Arc;

use anyhow::{Result, ensure};
use wulan_learner::{Auditor, Learner, verify_reports};
use wulan_types::{
    Block, BlockDecision, BlockHeader, Committee, Genesis, LATEST_RULES_VERSION, ProtocolRules,
    RulesVersion, version_1,
};

pub struct DecisionAudit {
    genesis: Genesis,
    committee: Arc<Committee>,
    /// `None` between the first version 1 decision and the end of version 1.
    auditor: Option<Auditor>,
    previous_header: Option<BlockHeader>,
    /// Whether a block is known to be of version 2 or later.
    is_after_version_1: bool,
    version_1_decision_count: u64,
    unsupported_version: Option<RulesVersion>,
}

impl DecisionAudit {
    pub fn new(genesis: &Genesis, committee: Arc<Committee>) -> Self {
        Self {
            auditor: Some(Auditor::new(genesis, committee.clone())),
            genesis: genesis.clone(),
            committee,
            previous_header: None,
            is_after_version_1: false,
            version_1_decision_count: 0,
            unsupported_version: None,
        }
    }

    /// Receives each block once, from height 1 to the first gap.
    pub fn check_block(&mut self, block: &Block) -> Result<()> {
        let (header, height) = (&block.header, block.header.height);
        let previous_header = self.previous_header.replace(header.clone());
        let previous_epoch = previous_header.as_ref().map_or(0, |header| header.epoch);
        if !self.is_after_version_1 && header.epoch == previous_epoch + version_1::EPOCH_GAP {
            // The consortium's limits chose this protocol, and only the ledger knows them.
            let rules = ProtocolRules { pinned: Some(header.protocol), barred: Vec::new() };
            let learner =
                Learner::create_after_version_1(&self.genesis, previous_header.as_ref(), &rules);
            self.auditor = Some(Auditor::resume_from(learner, self.committee.clone()));
            self.is_after_version_1 = true;
        }
        if let BlockDecision::Version1(record) = &block.decision {
            ensure!(!self.is_after_version_1, "block {height} returns to rules version 1");
            verify_reports(&self.committee, &record.input.reports)
                .map_err(|finding| anyhow::anyhow!("height {height}: {finding}"))?;
            self.auditor = None;
            self.version_1_decision_count += 1;
        }
        let record = block.decision.get_record();
        let Some(auditor) = &mut self.auditor else {
            ensure!(record.is_none(), "block {height} has a version 2 decision before the upgrade");
            return Ok(());
        };
        if self.unsupported_version.is_none() {
            auditor.check_block(header, record)?;
            self.is_after_version_1 |= record.is_some();
            self.unsupported_version = (record
                .map(|record| record.decision.configuration.rules_version))
            .filter(|&version| version > LATEST_RULES_VERSION);
        }
        Ok(())
    }

    /// Returns how many decisions have been replayed.
    pub fn get_decision_count(&self) -> u64 {
        self.auditor.as_ref().map_or(0, Auditor::get_decision_count)
    }

    /// Returns how many decisions have had only their signed inputs verified.
    pub fn get_version_1_decision_count(&self) -> u64 {
        self.version_1_decision_count
    }

    /// Returns the activated version at which the replay ended.
    pub fn get_unsupported_version(&self) -> Option<RulesVersion> {
        self.unsupported_version
    }
}

#[cfg(test)]
mod tests {
    use wulan_types::testing::TestCluster;

    use super::*;

    fn decode_zeros<T: borsh::BorshDeserialize>() -> T {
        T::deserialize_reader(&mut std::io::repeat(0)).unwrap()
    }

    #[test]
    fn version_1_decision_needs_validly_signed_reports() {
        let cluster = TestCluster::new(4);
        let mut block: Block = decode_zeros();
        let mut record: version_1::DecisionRecord = decode_zeros();
        record
            .input
            .reports
            .push(cluster.create_keyring(2).sign_value(version_1::Report::default()));
        for (signer, is_valid) in [(2, true), (1, false)] {
            record.input.reports[0].signer = signer;
            block.decision = BlockDecision::Version1(Box::new(record.clone()));
            let mut audit = DecisionAudit::new(&cluster.genesis, cluster.committee.clone());
            assert_eq!(audit.check_block(&block).is_ok(), is_valid);
        }
    }
}

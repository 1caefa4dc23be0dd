//! Replays the protocol decisions of verified blocks.

use std::sync::Arc;

use anyhow::Result;
use wulan_learner::Auditor;
use wulan_types::{Block, Committee, Genesis};

pub struct DecisionAudit {
    auditor: Auditor,
}

impl DecisionAudit {
    pub fn new(genesis: &Genesis, committee: Arc<Committee>) -> Self {
        Self { auditor: Auditor::new(genesis, committee) }
    }

    /// Receives each block once, from height 1 to the first gap.
    pub fn check_block(&mut self, block: &Block) -> Result<()> {
        Ok(self.auditor.check_block(&block.header, block.decision.get_record())?)
    }

    pub fn get_decision_count(&self) -> u64 {
        self.auditor.get_decision_count()
    }
}

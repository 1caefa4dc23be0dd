//! Executes the entries of stored blocks of rules versions 1 and 2 again.

use wulan_types::{Block, CompactRequest, ProtocolRules, RulesVersion};

use crate::{BlockExecution, Ledger};

impl Ledger {
    /// Executes the entries of `block` under `version`, as an uncommitted block. Returns `None` if
    /// that yields other results than `block` records; the caller must then roll back.
    pub fn execute_legacy_block(
        &mut self,
        block: &Block,
        version: RulesVersion,
    ) -> Option<BlockExecution> {
        let requests: Vec<_> = (block.entries.iter())
            .map(|entry| CompactRequest {
                id: entry.id,
                digest: entry.request_digest,
                operation: entry.operation.clone(),
            })
            .collect();
        let previous_version = std::mem::replace(&mut self.state.rules_version, version);
        let execution = self
            .execute_block(block.header.height, block.header.ledger_time, requests.iter())
            .expect("a legacy state has all references in memory");
        self.state.rules_version = previous_version;
        (execution.entries == block.entries && execution.net_positions == block.net_positions)
            .then_some(execution)
    }

    /// Executes and commits the next certified block. Returns false if it contradicts the state.
    /// Equal results imply an equal state, so the version that wrote `block` need not be known.
    #[must_use]
    pub fn apply_legacy_block(&mut self, block: &Block) -> bool {
        [2, 1].into_iter().any(|version| {
            let is_reproduced = self.execute_legacy_block(block, version).is_some();
            if is_reproduced {
                self.commit_block()
            } else {
                self.roll_back()
            }
            is_reproduced
        })
    }

    /// Returns the consortium's limits on the learner.
    pub fn get_protocol_rules(&self) -> &ProtocolRules {
        &self.state.totals.protocol_rules
    }
}

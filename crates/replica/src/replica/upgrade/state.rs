//! The chain state before and after the last block of rules version 1.

use std::sync::Arc;

use wulan_learner::Learner;
use wulan_types::{BlockHeader, Digest, Genesis, ProtocolRules, SEQUENCE_BITS, Signable};

use crate::chain::ChainState;
use crate::ledger_time::LaneClocks;

/// Every lane restarts in this incarnation, which no correct member reached under version 1. So
/// no old batch executes or conflicts with a new one.
const FIRST_INCARNATION: u64 = 1 << 23;

impl ChainState {
    /// Returns the state after version 1 block `header`. Only its position in the chain is valid.
    pub fn create_version_1(genesis: &Genesis, header: Option<&BlockHeader>) -> Self {
        let cluster_id = genesis.compute_cluster_id();
        let mut state = Self::new(genesis, cluster_id);
        Arc::make_mut(&mut state.configuration).rules_version = 1;
        header.inspect(|header| state.set_header(&cluster_id, header));
        state
    }

    pub fn is_version_1(&self) -> bool {
        self.configuration.rules_version == 1
    }

    pub(super) fn set_header(&mut self, cluster_id: &Digest, header: &BlockHeader) {
        (self.height, self.ledger_time) = (header.height, header.ledger_time);
        self.header_digest = header.compute_digest(cluster_id);
    }

    /// Returns the state before the first version 2 block. Its parent has `header`, or is the genesis.
    pub(super) fn create_after_version_1(
        genesis: &Genesis,
        header: Option<&BlockHeader>,
        protocol_rules: &ProtocolRules,
    ) -> Self {
        let mut state = Self::create_version_1(genesis, header);
        state.learner = Learner::create_after_version_1(genesis, header, protocol_rules);
        state.configuration = Arc::new(state.learner.get_configuration().clone());
        state.clocks = LaneClocks::new(genesis.members.iter().map(|_| state.ledger_time));
        (state.decided_at, state.snapshot_at) = (state.ledger_time, state.ledger_time);
        for member in &mut state.members {
            member.executed.position = FIRST_INCARNATION << SEQUENCE_BITS;
            member.first_unpunished_epoch = state.configuration.epoch;
        }
        state
    }
}

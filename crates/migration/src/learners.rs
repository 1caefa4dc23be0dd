//! Supplies an audit with the learner of whichever release made a decision.

use wulan_learner::{Decider, Learner};
use wulan_types::{
    BlockHeader, Decision, DecisionInput, DecisionRecord, EpochConfiguration, Genesis,
    ProtocolRules,
};

use crate::rules::chain::ChainState;
use crate::rules::{LAST_LEGACY_VERSION, learner as legacy};

impl Decider for legacy::Learner {
    fn get_configuration(&self) -> &EpochConfiguration {
        self.get_configuration()
    }

    fn decide(&mut self, input: &DecisionInput) -> Decision {
        self.decide(input)
    }
}

/// Returns the learner before `first_header`, which follows the genesis, or `parent` and an upgrade.
/// Only the first decision, `record`, shows which release ran that epoch.
pub fn create_first_learner(
    genesis: &Genesis,
    parent: Option<&BlockHeader>,
    first_header: &BlockHeader,
    record: &DecisionRecord,
) -> Box<dyn Decider> {
    // The consortium's limits chose this protocol, and only the ledger knows them.
    let rules = ProtocolRules { pinned: Some(first_header.protocol), barred: Vec::new() };
    match (record.decision.configuration.rules_version <= LAST_LEGACY_VERSION, parent) {
        (true, None) if first_header.epoch == 0 => Box::new(legacy::Learner::new(genesis)),
        (true, _) => Box::new(legacy::Learner::create_after_upgrade(genesis, parent, &rules)),
        (false, None) => Box::new(Learner::new(genesis)),
        (false, Some(parent)) => Box::new(Learner::create_after_upgrade(genesis, parent, &rules)),
    }
}

/// Returns the learner in `chunk`, the first of the snapshot after `header`, if this program has its rules.
pub fn decode_stored_learner(
    genesis: &Genesis,
    header: &BlockHeader,
    chunk: &[u8],
) -> Option<Box<dyn Decider>> {
    match ChainState::decode_chunk(genesis, header, chunk) {
        Ok(state) if state.is_complete() => Some(Box::new(state.learner)),
        Ok(_) => None,
        Err(_) => Some(Box::new(wulan_replica::decode_snapshot_learner(chunk)?)),
    }
}

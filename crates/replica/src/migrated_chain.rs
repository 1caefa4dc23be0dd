//! The chain state with which a ledger continues after the blocks of an earlier release.

use std::sync::Arc;

use wulan_learner::Learner;
use wulan_types::{
    BlockHeader, Chunk, Genesis, Identity, Micros, ProtocolRules, Signable, SnapshotManifest,
    UPGRADE_LANE_POSITION,
};

use crate::chain::ChainState;
use crate::history::HistoryState;
use crate::ledger_time::LaneClocks;

/// What evidence against one member has caused.
pub struct MemberPenalties {
    pub closed_until: Micros,
    pub barred_until: Micros,
    pub violation_count: u32,
}

/// What a migration keeps of a legacy chain state. The learner and the lanes start anew.
pub struct MigratedChain {
    /// Of the last legacy block.
    pub header: BlockHeader,
    pub identities: Vec<Identity>,
    pub key_change_count: u32,
    pub protocol_rules: ProtocolRules,
    pub penalties: Vec<MemberPenalties>,
}

impl MigratedChain {
    /// Returns the first snapshot's manifest, without digests, and the chunks that precede the ledger's.
    pub fn begin_snapshot(self, genesis: &Genesis) -> (SnapshotManifest, Vec<Chunk>) {
        let (cluster_id, time) = (genesis.compute_cluster_id(), self.header.ledger_time);
        let learner = Learner::create_after_upgrade(genesis, &self.header, &self.protocol_rules);
        let retention = genesis.parameters.retention.unwrap_or_default();
        let mut state = ChainState {
            height: self.header.height,
            header_digest: self.header.compute_digest(&cluster_id),
            ledger_time: time,
            clocks: LaneClocks::new(genesis.members.iter().map(|_| time)),
            configuration: Arc::new(learner.get_configuration().clone()),
            identities: self.identities,
            key_change_count: self.key_change_count,
            learner,
            history: HistoryState::new(genesis.members.len(), retention, self.header.height),
            decided_at: time,
            snapshot_at: time,
            logged_request_count: 0,
            ..ChainState::new(genesis, cluster_id)
        };
        for (member, penalties) in state.members.iter_mut().zip(self.penalties) {
            member.executed.position = UPGRADE_LANE_POSITION;
            member.first_unpunished_epoch = state.configuration.epoch;
            member.closed_until = penalties.closed_until;
            member.barred_until = penalties.barred_until;
            member.violation_count = penalties.violation_count;
        }
        for ((member, identity), first) in
            state.members.iter_mut().zip(&state.identities).zip(&genesis.members)
        {
            member.has_unused_key = identity.signing_key != first.signing_key;
        }
        (state.create_manifest(Vec::new()), state.encode_chunks().collect())
    }
}

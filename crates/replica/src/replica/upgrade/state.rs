//! The chain state before and after the boundary.
//!
//! Of a legacy state only these parts are valid: its position in the chain, its rules version and
//! epoch, the members' identities, and custody's partial heights and acks.

use std::sync::Arc;

use borsh::BorshDeserialize;
use wulan_learner::Learner;
use wulan_types::{
    BASE_RULES_VERSION, Batch, Block, BlockDecision, BlockHeader, Control, CustodyAck, Digest,
    Genesis, Height, Identity, MemberChange, Micros, ProtocolRules, ReplicaId, SEQUENCE_BITS,
    Signable, Slot, Tip, version_2,
};

use crate::chain::ChainState;
use crate::custody::CustodyState;
use crate::ledger_time::LaneClocks;

/// Every lane restarts here, so that no old batch executes or conflicts with a new one. Release
/// 0.2.0 restarted them in incarnation 2^23, and no correct member has added 2^22 since.
pub(crate) const FIRST_POSITION: u64 = (3 << 22) << SEQUENCE_BITS;

/// The fields of a version 2 chain state that precede the learner.
#[derive(BorshDeserialize)]
struct Version2Prefix {
    _position: (Height, Digest, Micros),
    _clocks: Vec<[Micros; 5]>,
    _configuration: version_2::EpochConfiguration,
    _slots: (Slot, Option<Slot>),
    _members: Vec<[u8; 112]>,
    identities: Vec<Identity>,
    key_change_count: u32,
}

#[derive(BorshDeserialize)]
struct Version2Holder {
    ack: CustodyAck,
    _rejoin_height: Height,
    _overdue_review_count: u32,
    _accusations: Vec<(ReplicaId, Micros)>,
}

/// The fields of a version 2 chain state from its custody state on.
#[derive(BorshDeserialize)]
struct Version2Suffix {
    partial_heights: [Height; 2],
    holders: Vec<Version2Holder>,
    _review: [u64; 5],
    _replacements: Vec<(ReplicaId, Height)>,
    _revision_and_times: [u64; 3],
}

impl ChainState {
    /// Returns the state after version 1 block `header`, or before block 1 of either legacy version.
    pub fn create_legacy(genesis: &Genesis, header: Option<&BlockHeader>) -> Self {
        let cluster_id = genesis.compute_cluster_id();
        let mut state = Self::new(genesis, cluster_id);
        Arc::make_mut(&mut state.configuration).rules_version = 1;
        header.inspect(|header| state.set_header(&cluster_id, header));
        state
    }

    /// Reads the state of a version 2 snapshot, whose last block has `header`.
    pub fn decode_version_2(
        genesis: &Genesis,
        header: &BlockHeader,
        mut bytes: &[u8],
    ) -> Option<Self> {
        let prefix = Version2Prefix::deserialize(&mut bytes).ok()?;
        // This program lacks the old learner's types, so it finds the later fields from the end.
        let holder_count = (genesis.members.len() as u32).to_le_bytes();
        let suffix = (0..bytes.len()).rev().map(|offset| &bytes[offset..]).find_map(|suffix| {
            suffix
                .get(size_of::<[Height; 2]>()..)
                .filter(|rest| rest.starts_with(&holder_count))?;
            Version2Suffix::try_from_slice(suffix).ok()
        })?;
        let mut state = Self::create_legacy(genesis, Some(header));
        Arc::make_mut(&mut state.configuration).rules_version = 2;
        (state.identities, state.key_change_count) = (prefix.identities, prefix.key_change_count);
        state.custody =
            CustodyState::create_unacknowledged(genesis.members.len(), suffix.partial_heights);
        (0..).zip(suffix.holders).for_each(|(id, holder)| state.custody.apply_ack(id, holder.ack));
        Some(state)
    }

    pub fn is_legacy(&self) -> bool {
        self.configuration.rules_version < BASE_RULES_VERSION
    }

    pub(super) fn get_tip(&self) -> Tip {
        Tip { position: self.height, digest: self.header_digest }
    }

    fn set_header(&mut self, cluster_id: &Digest, header: &BlockHeader) {
        (self.height, self.ledger_time) = (header.height, header.ledger_time);
        self.header_digest = header.compute_digest(cluster_id);
        Arc::make_mut(&mut self.configuration).epoch = header.epoch + u64::from(header.ends_epoch);
    }

    pub(super) fn apply_legacy_block(
        &mut self,
        cluster_id: &Digest,
        block: &Block,
        batches: &[Arc<Batch>],
    ) {
        self.set_header(cluster_id, &block.header);
        if matches!(block.decision, BlockDecision::Version2(_)) {
            Arc::make_mut(&mut self.configuration).rules_version = 2;
        }
        if let Some(change) = block.decision.get_key_change() {
            self.key_change_count = change.number;
            for MemberChange::Update { bank, identity, .. } in &change.members {
                self.identities[usize::from(*bank)].clone_from(identity);
            }
        }
        for batch in batches {
            self.custody.begin_block(self.height, 0, batch.header.value.partial.is_some());
            for control in &batch.controls {
                if let &Control::CustodyAck(ack) = control {
                    self.custody.apply_ack(batch.id.lane, ack);
                }
            }
        }
    }

    /// Returns the state before the first block of the current rules. Its parent has `header`, or
    /// is the genesis. Acks are left out, since they depend on the snapshot that `self` began with.
    pub(super) fn create_after_upgrade(
        &self,
        genesis: &Genesis,
        header: Option<&BlockHeader>,
        protocol_rules: &ProtocolRules,
    ) -> Self {
        let mut state = Self::create_legacy(genesis, header);
        (state.identities, state.key_change_count) =
            (self.identities.clone(), self.key_change_count);
        let partial_heights = self.custody.get_partial_heights().unwrap_or(0..=0).into_inner();
        state.custody =
            CustodyState::create_unacknowledged(genesis.members.len(), partial_heights.into());
        state.learner = Learner::create_after_upgrade(genesis, header, protocol_rules);
        state.configuration = Arc::new(state.learner.get_configuration().clone());
        state.clocks = LaneClocks::new(genesis.members.iter().map(|_| state.ledger_time));
        (state.decided_at, state.snapshot_at) = (state.ledger_time, state.ledger_time);
        for member in &mut state.members {
            member.executed.position = FIRST_POSITION;
            member.first_unpunished_epoch = state.configuration.epoch;
        }
        state
    }
}

//! The chain state in the first chunk of a snapshot, and that of versions 1 and 2.
//!
//! The learners of those versions are gone. So only these parts of their state are valid: its
//! position in the chain, its rules version and epoch, and the members' identities.

use std::io;
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use wulan_types::{
    BlockDecision, BlockHeader, Digest, Genesis, Height, Identity, MemberChange, Micros,
    ProtocolRules, ReplicaId, RulesVersion, Signable, Slot, version_2,
};

use super::ledger_time::LaneClocks;
use super::{ChainState, VERSION_3_LANE_POSITION};
use crate::rules::LAST_LEGACY_VERSION;
use crate::rules::learner::Learner;

/// Precedes the rules version in the chunk. Under version 1 the chunk began with its height.
const VERSION_MARKER: Height = 0;

/// An ack, a rejoin height, a count of overdue reviews, and accusations.
type CustodyHolder = ([Height; 4], Height, u32, Vec<(ReplicaId, Micros)>);

/// No header depends on it, so it is only skipped.
#[derive(Clone, Default, BorshSerialize, BorshDeserialize)]
pub(super) struct CustodyState {
    partial_heights: [Height; 2],
    holders: Vec<CustodyHolder>,
    review: [u64; 4],
    replacements: Vec<(ReplicaId, Height)>,
    revision: u64,
}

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

impl ChainState {
    /// Decodes the first chunk of the snapshot whose last block has `header`.
    pub fn decode_chunk(
        genesis: &Genesis,
        header: &BlockHeader,
        mut chunk: &[u8],
    ) -> io::Result<Self> {
        match <(Height, RulesVersion)>::deserialize(&mut chunk)? {
            (VERSION_MARKER, 2) => {
                let prefix = Version2Prefix::deserialize(&mut chunk)?;
                let mut state = Self::create_version_1(genesis, Some(header));
                Arc::make_mut(&mut state.configuration).rules_version = 2;
                (state.identities, state.key_change_count) =
                    (prefix.identities, prefix.key_change_count);
                Ok(state)
            }
            (VERSION_MARKER, 3..=LAST_LEGACY_VERSION) => borsh::from_slice(chunk),
            (height, _) if height == header.height => {
                Ok(Self::create_version_1(genesis, Some(header)))
            }
            (_, version) => Err(io::Error::new(
                io::ErrorKind::Unsupported,
                format!(
                    "the snapshot has rules version {version}, expected at most {LAST_LEGACY_VERSION}"
                ),
            )),
        }
    }

    /// Returns the state after version 1 block `header`, or before block 1 of version 1 or 2.
    pub fn create_version_1(genesis: &Genesis, header: Option<&BlockHeader>) -> Self {
        let cluster_id = genesis.compute_cluster_id();
        let mut state = Self::new(genesis, cluster_id);
        Arc::make_mut(&mut state.configuration).rules_version = 1;
        header.inspect(|header| state.follow_header(&cluster_id, header, &BlockDecision::Absent));
        state
    }

    /// Returns whether a cut determines the next block, as it does from version 3 on.
    pub fn is_complete(&self) -> bool {
        self.configuration.rules_version >= 3
    }

    /// Advances past a block of version 1 or 2.
    pub fn follow_header(
        &mut self,
        cluster_id: &Digest,
        header: &BlockHeader,
        decision: &BlockDecision,
    ) {
        (self.height, self.ledger_time) = (header.height, header.ledger_time);
        self.header_digest = header.compute_digest(cluster_id);
        self.slot = if header.ends_epoch { 0 } else { header.slot };
        let configuration = Arc::make_mut(&mut self.configuration);
        configuration.epoch = header.epoch + u64::from(header.ends_epoch);
        if matches!(decision, BlockDecision::Version2(_)) {
            configuration.rules_version = 2;
        }
        if let Some(change) = decision.get_key_change() {
            self.key_change_count = change.number;
            for member in &change.members {
                let MemberChange::Update { bank, identity, .. } = member else { continue };
                self.identities[usize::from(*bank)].clone_from(identity);
            }
        }
    }

    /// Returns the state with which release 0.3.0 or 0.4.0 continued after `header`, the last block
    /// of version 1 or 2.
    pub fn create_version_3(
        &self,
        genesis: &Genesis,
        header: Option<&BlockHeader>,
        protocol_rules: &ProtocolRules,
    ) -> Self {
        let mut state = Self::create_version_1(genesis, header);
        (state.identities, state.key_change_count) =
            (self.identities.clone(), self.key_change_count);
        state.slot = 0;
        state.learner = Learner::create_after_upgrade(genesis, header, protocol_rules);
        state.configuration = Arc::new(state.learner.get_configuration().clone());
        state.clocks = LaneClocks::new(genesis.members.iter().map(|_| state.ledger_time));
        (state.decided_at, state.snapshot_at) = (state.ledger_time, state.ledger_time);
        for member in &mut state.members {
            member.executed.position = VERSION_3_LANE_POSITION;
            member.first_unpunished_epoch = state.configuration.epoch;
        }
        state
    }
}

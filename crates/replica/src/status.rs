//! What a replica tells its operator.

use serde::{Deserialize, Serialize};
use wulan_types::{
    Epoch, Height, LinkMeasurement, Micros, ProtocolKind, ReplicaId, SECOND, TipMode, View,
};

use crate::Replica;

/// A replica is not ready if it has certified nothing for this long.
const STALL_TIMEOUT: Micros = 3 * SECOND;

/// How far a replica takes part.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Standing {
    /// It waits for its peers' answers to the start-up handshake.
    Starting,
    /// Its disk is intact, and it fetches the blocks that it missed.
    CatchingUp,
    /// Its disk is old, empty or damaged, so it may not vote yet.
    Rejoining,
    Voting,
}

/// A replica's view of one member.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct MemberStatus {
    /// The member's own claim.
    pub certified_height: Height,
    /// Time since its last message.
    pub silence_us: Micros,
    pub link: LinkMeasurement,
    pub lane_position: u64,
    pub is_lane_closed: bool,
    /// Ordered proofs that it signed conflicting statements.
    pub offence_count: u32,
}

/// A replica's state.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct ReplicaStatus {
    pub replica_id: ReplicaId,
    pub standing: Standing,
    /// Whether it votes, is up to date, and has certified a block in the last few seconds.
    pub is_ready: bool,
    /// The newest decided epoch. The next four fields describe it.
    pub epoch: Epoch,
    pub protocol: ProtocolKind,
    pub view: View,
    pub leader: ReplicaId,
    pub tip_mode: TipMode,
    pub executed_height: Height,
    pub certified_height: Height,
    pub snapshot_height: Height,
    pub ledger_time: Micros,
    /// Views entered since this start.
    pub view_change_count: u64,
    /// Speculative blocks undone since this start.
    pub rollback_count: u64,
    pub pending_request_count: usize,
    pub members: Vec<MemberStatus>,
}

impl Replica {
    pub(crate) fn create_status(&self, now: Micros) -> ReplicaStatus {
        let (state, context) = (&self.executor.state, &self.context);
        let configuration = state.learner.get_configuration();
        let (view, leader, ..) = self.epochs.get_newest_progress();
        let own_id = context.keyring.own_id;
        let standing = if self.membership.is_starting() {
            Standing::Starting
        } else if self.membership.get_first_voting_epoch(context, state) > state.configuration.epoch
        {
            Standing::Rejoining
        } else if self.is_behind {
            Standing::CatchingUp
        } else {
            Standing::Voting
        };
        let certified_height = self.certifier.certified_height;
        let members = (0..).zip(&state.members).map(|(id, member)| {
            let peer = context.peers.get_peer(id);
            MemberStatus {
                certified_height: if id == own_id {
                    certified_height
                } else {
                    peer.progress.certified_height
                },
                silence_us: if id == own_id { 0 } else { now.saturating_sub(peer.heard_at) },
                link: context.environment.links.get(usize::from(id)).copied().unwrap_or_default(),
                lane_position: member.executed.position,
                is_lane_closed: member.closed_until > state.ledger_time,
                offence_count: member.offence_count,
            }
        });
        ReplicaStatus {
            replica_id: own_id,
            standing,
            is_ready: standing == Standing::Voting
                && self.is_serving()
                && now < self.certifier.certified_at + STALL_TIMEOUT,
            epoch: configuration.epoch,
            protocol: configuration.protocol,
            view,
            leader,
            tip_mode: configuration.tip_mode,
            executed_height: state.height,
            certified_height,
            snapshot_height: self.snapshots.get_height(),
            ledger_time: state.ledger_time,
            view_change_count: self.view_change_count,
            rollback_count: self.executor.rollback_count,
            pending_request_count: self.gateway.get_pending_count(),
            members: members.collect(),
        }
    }
}

//! What a replica tells its operator.

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};
use wulan_types::{
    Epoch, Height, LinkMeasurement, Micros, ProtocolKind, ReplicaId, ReplicaSet, RulesVersion,
    TipMode, View,
};

use crate::{MemberHealth, PendingJump, Problem, Progress, Replica};

/// How far a replica takes part.
#[derive(
    Debug,
    Clone,
    Copy,
    Default,
    PartialEq,
    Eq,
    BorshSerialize,
    BorshDeserialize,
    Serialize,
    Deserialize,
)]
#[serde(rename_all = "snake_case")]
pub enum Standing {
    /// It waits for its peers' answers to the start-up handshake, or upgrades its state.
    #[default]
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
    /// Its clock minus the median of all clocks. It is unknown while the member is silent.
    pub clock_offset_us: Option<i64>,
    pub link: LinkMeasurement,
    pub lane_position: u64,
    pub is_lane_closed: bool,
    #[serde(default)]
    pub is_suspended: bool,
    /// Ordered proofs that it signed conflicting statements.
    pub offence_count: u32,
    /// The latest rules version that it has advertised in its lane.
    pub supported_rules_version: RulesVersion,
}

/// A replica's state.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct ReplicaStatus {
    pub replica_id: ReplicaId,
    pub standing: Standing,
    /// Whether requests settle here. `problem` says why not.
    pub is_ready: bool,
    /// Whether blocks are rare for lack of requests.
    #[serde(default)]
    pub is_idle: bool,
    pub problem: Option<Problem>,
    /// f minus the members that are not healthy, and below zero if the cluster settles nothing.
    pub fault_margin: i64,
    pub member_health: Vec<MemberHealth>,
    /// The latest decided epoch. The next four fields describe it.
    pub epoch: Epoch,
    pub protocol: ProtocolKind,
    pub view: View,
    pub leader: ReplicaId,
    pub tip_mode: TipMode,
    /// The version of the next block.
    pub rules_version: RulesVersion,
    /// An approved version that is not active yet.
    pub pending_rules_version: Option<RulesVersion>,
    /// What the upgrade from rules version 1 waits for.
    pub upgrade_progress: Option<String>,
    pub executed_height: Height,
    pub certified_height: Height,
    pub snapshot_height: Height,
    /// Up to this height, f + 3 members have acknowledged a synced copy of each payload.
    pub replicated_height: Height,
    /// The blocks in which this replica has yet to check or fetch payloads.
    pub payload_backlog_blocks: u64,
    /// The members for whose payloads others are substitutes.
    pub replaced_holders: ReplicaSet,
    /// The substitutes that hold `replicated_height` back.
    pub late_substitutes: ReplicaSet,
    pub ledger_time: Micros,
    pub pending_jump: Option<PendingJump>,
    /// Views entered since this start.
    pub view_change_count: u64,
    /// Speculative blocks undone since this start.
    pub rollback_count: u64,
    pub pending_request_count: usize,
    pub members: Vec<MemberStatus>,
}

impl Replica {
    pub(crate) fn get_standing(&self) -> Standing {
        let state = &self.executor.state;
        let first_voting_epoch = self.membership.get_first_voting_epoch(&self.context, state);
        if self.membership.is_starting() || self.upgrade.is_some() {
            Standing::Starting
        } else if first_voting_epoch > state.configuration.epoch
            || self.membership.is_rejoin_volatile(&self.context)
        {
            Standing::Rejoining
        } else if self.is_behind {
            Standing::CatchingUp
        } else {
            Standing::Voting
        }
    }

    /// Returns what this replica tells its peers about itself.
    pub(crate) fn create_progress(&self) -> Progress {
        Progress {
            certified_height: self.certifier.certified_height,
            snapshot_height: self.snapshots.get_height(),
            key_change_count: self.context.key_history.get_change_count(),
            standing: self.get_standing(),
            is_disk_full: self.context.environment.is_disk_full,
            is_idle: self.idle.is_idle(),
            unix_time: self.context.get_unix_time(),
        }
    }

    pub(crate) fn create_status(&self, now: Micros) -> ReplicaStatus {
        let (state, context) = (&self.executor.state, &self.context);
        let configuration = state.learner.get_configuration();
        let (view, ..) = self.epochs.get_latest_progress();
        let leader = self.epochs.get_designated_leader();
        let own_id = context.keyring.own_id;
        let clock_offsets = self.compute_clock_offsets(now);
        let member_health: Vec<_> = (0..)
            .zip(&clock_offsets)
            .map(|(id, &offset)| self.assess_member(now, id, offset))
            .collect();
        let problem = self.find_problem(now);
        let fault_count = member_health.iter().filter(|&&health| health != MemberHealth::Healthy);
        let mut fault_margin =
            context.get_committee().get_fault_bound() as i64 - fault_count.count() as i64;
        // A problem that is not this replica's own fault is the cluster's.
        if problem.is_some() && member_health[usize::from(own_id)] == MemberHealth::Healthy {
            fault_margin = fault_margin.min(-1);
        }
        let members = (0..).zip(&state.members).map(|(id, member)| {
            let peer = context.peers.get_peer(id);
            MemberStatus {
                certified_height: self.get_claim(id).certified_height,
                clock_offset_us: clock_offsets[usize::from(id)],
                silence_us: if id == own_id { 0 } else { now.saturating_sub(peer.heard_at) },
                link: context.environment.links.get(usize::from(id)).copied().unwrap_or_default(),
                lane_position: member.executed.position,
                is_lane_closed: member.closed_until > state.ledger_time,
                is_suspended: self.executor.ledger.is_suspended(id),
                offence_count: member.offence_count,
                supported_rules_version: member.get_supported_rules_version(),
            }
        });
        ReplicaStatus {
            replica_id: own_id,
            standing: self.get_standing(),
            is_ready: problem.is_none(),
            is_idle: self.idle.is_idle(),
            problem,
            fault_margin,
            member_health,
            epoch: configuration.epoch,
            protocol: configuration.protocol,
            view,
            leader,
            tip_mode: configuration.tip_mode,
            rules_version: state.configuration.rules_version,
            pending_rules_version: Some(self.executor.ledger.get_approved_rules_version())
                .filter(|&version| version > state.configuration.rules_version),
            upgrade_progress: self.upgrade.as_ref().map(|own| own.describe_progress(context)),
            executed_height: state.height,
            certified_height: self.certifier.certified_height,
            snapshot_height: self.snapshots.get_height(),
            replicated_height: state.custody.get_replicated_height(self.certifier.certified_height),
            payload_backlog_blocks: self.custody.count_backlog(),
            replaced_holders: state.custody.get_replacements().get_members(Height::MAX),
            late_substitutes: state.custody.list_late_substitutes(),
            ledger_time: state.ledger_time,
            pending_jump: state.clocks.find_pending_jump(state.ledger_time),
            view_change_count: self.view_change_count,
            rollback_count: self.executor.rollback_count,
            pending_request_count: self.gateway.get_pending_count(),
            members: members.collect(),
        }
    }
}

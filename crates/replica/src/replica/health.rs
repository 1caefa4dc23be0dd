//! Decides whether requests settle at this replica, and why not, and which members count as faulty.
//!
//! Every lane seals heartbeats, which take the path of a request. So an idle cluster is tested too,
//! twice a minute.
//! Nothing here affects agreement, and members' claims about themselves are taken on trust.

use serde::{Deserialize, Serialize};
use wulan_types::{Height, Micros, ReplicaId, SECOND, TipMode};

use crate::ledger_time::MAX_CLOCK_STEP;
use crate::{Progress, Replica, Standing};

/// Blocks, and every lane, normally advance ten times a second.
const STALL_TIMEOUT: Micros = 3 * SECOND;
/// A live peer sends every 50 ms, and an idle one every 600 ms.
const MAX_SILENCE: Micros = 2 * SECOND;
/// Two seconds at the shortest block interval.
const MAX_LAG_BLOCKS: Height = 1_000;

/// How a member looks from this replica. All but the first count as a fault.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum MemberHealth {
    Healthy,
    /// The ledger holds evidence that it signed conflicting statements.
    Equivocated,
    Silent,
    Starting,
    Rejoining,
    CatchingUp,
    DiskFull,
    /// Its clock is far from the median of the members that are not silent.
    ClockSkewed,
    /// Its short messages arrive, but its batches do not reach a quorum.
    BatchesLost,
    /// Blocks are certified, but none executes a batch of its lane.
    LaneStalled,
    Lagging,
    /// It has not acknowledged its share of the payloads, or has failed spot checks of it.
    MissingPayloads,
}

/// Why requests do not settle at this replica.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Problem {
    /// The state is still of rules version 1.
    Upgrading,
    /// No known change names the keys of this replica.
    UnknownKey,
    Starting,
    Rejoining,
    CatchingUp,
    DiskFull,
    LaneClosed,
    /// No block is certified.
    Stalled,
    /// The own batches do not reach a quorum.
    BatchesLost,
    /// Blocks do not execute the own lane.
    LaneStalled,
    /// A jump of most clocks is pending.
    ClockJump,
    /// The own clock is far from ledger time.
    ClockSkewed,
}

/// When one member last made each kind of progress.
#[derive(Clone, Copy, Default)]
struct MemberProgress {
    lane_position: Option<u64>,
    /// Whether the lane has advanced since this process started.
    has_lane_advanced: bool,
    lane_advanced_at: Micros,
    /// When the lane last had a quorum's ack, or could not be expected to.
    acknowledged_at: Micros,
    height: Height,
    height_raised_at: Micros,
}

pub(crate) struct HealthMonitor {
    members: Vec<MemberProgress>,
    /// Unix time minus monotonic time, when the own clock last agreed with ledger time.
    agreed_clock_offset_us: Option<i64>,
    idle_at: Micros,
}

impl HealthMonitor {
    pub fn new(replica_count: usize) -> Self {
        Self {
            members: vec![MemberProgress::default(); replica_count],
            agreed_clock_offset_us: None,
            idle_at: 0,
        }
    }
}

impl Replica {
    /// Samples the progress of every member.
    pub(crate) fn observe_members(&mut self) {
        let now = self.context.now;
        if self.context.get_unix_time().abs_diff(self.executor.state.ledger_time) < STALL_TIMEOUT {
            self.health.agreed_clock_offset_us = Some(self.context.environment.clock_offset_us);
        }
        if self.idle.is_idle() {
            self.health.idle_at = now;
        }
        let certified_tips = self.mempool.get_proposal_tips(now, TipMode::Certified);
        let committee = self.context.get_committee();
        let is_active = |id| {
            let claim = self.get_claim(id);
            !self.is_silent(now, id) && claim.standing == Standing::Voting && !claim.is_disk_full
        };
        let activity: Vec<_> = committee.get_ids().map(is_active).collect();
        let has_quorum = activity[usize::from(self.context.keyring.own_id)]
            && activity.iter().filter(|&&is_active| is_active).count() >= committee.get_quorum();
        for (index, id) in committee.get_ids().enumerate() {
            let position = self.executor.state.get_member(id).executed.position;
            let Progress { certified_height: height, is_idle, .. } = self.get_claim(id);
            let member = &mut self.health.members[index];
            let previous_position = member.lane_position.replace(position);
            if previous_position != Some(position) {
                member.has_lane_advanced = previous_position.is_some();
            }
            if previous_position != Some(position) || is_idle {
                (member.lane_advanced_at, member.acknowledged_at) = (now, now);
            }
            if certified_tips[index].position > position || !has_quorum || !activity[index] {
                member.acknowledged_at = now;
            }
            if std::mem::replace(&mut member.height, height) != height
                || height >= self.certifier.certified_height
            {
                member.height_raised_at = now;
            }
        }
    }

    /// Returns what member `id` last said about itself.
    pub(crate) fn get_claim(&self, id: ReplicaId) -> Progress {
        if id == self.context.keyring.own_id {
            self.create_progress()
        } else {
            self.context.peers.get_peer(id).progress
        }
    }

    /// Returns whether blocks, or the own lane's heartbeats in them, are overdue.
    pub(crate) fn has_stalled_lane(&self, now: Micros) -> bool {
        let lane = &self.health.members[usize::from(self.context.keyring.own_id)];
        now > lane.lane_advanced_at.min(self.certifier.certified_at) + STALL_TIMEOUT / 3
    }

    pub(crate) fn is_silent(&self, now: Micros, id: ReplicaId) -> bool {
        let link = self.context.environment.links.get(usize::from(id));
        id != self.context.keyring.own_id
            && (!link.is_some_and(|link| link.is_connected)
                || now.saturating_sub(self.context.peers.get_peer(id).heard_at) > MAX_SILENCE)
    }

    /// Returns each member's clock minus the median clock, or `None` if the member is silent.
    pub(crate) fn compute_clock_offsets(&self, now: Micros) -> Vec<Option<i64>> {
        let get_offset = |id| {
            let offset = self.context.peers.get_peer(id).clock_offset_us;
            let own_offset = self.context.environment.clock_offset_us;
            let is_own = id == self.context.keyring.own_id;
            if is_own { Some(own_offset) } else { offset.filter(|_| !self.is_silent(now, id)) }
        };
        let offsets: Vec<_> = self.context.get_committee().get_ids().map(get_offset).collect();
        let mut known: Vec<_> = offsets.iter().flatten().copied().collect();
        let middle = (known.len() - 1) / 2;
        let median = *known.select_nth_unstable(middle).1;
        offsets.iter().map(|offset| offset.map(|offset| offset.saturating_sub(median))).collect()
    }

    pub(crate) fn assess_member(
        &self,
        now: Micros,
        id: ReplicaId,
        clock_offset_us: Option<i64>,
    ) -> MemberHealth {
        let (claim, member) = (self.get_claim(id), &self.health.members[usize::from(id)]);
        let certified_at = self.certifier.certified_at;
        let lag_blocks = self.certifier.certified_height.saturating_sub(claim.certified_height);
        let is_lagging = lag_blocks > MAX_LAG_BLOCKS
            || (lag_blocks > 0 && certified_at > member.height_raised_at + STALL_TIMEOUT);
        // Half of the error at which its clock, once it is the median, makes requests too early.
        let max_skew = self.context.genesis.parameters.validity_before_us / 2;
        let is_skewed = clock_offset_us.is_some_and(|offset| offset.unsigned_abs() > max_skew);
        let custody = &self.executor.state.custody;
        let lacks_payloads = custody.is_overdue(id)
            || custody.has_failed_spot_checks(self.context.get_committee(), id);
        let conditions = [
            (self.executor.state.get_member(id).offence_count > 0, MemberHealth::Equivocated),
            (self.is_silent(now, id), MemberHealth::Silent),
            (claim.standing == Standing::Starting, MemberHealth::Starting),
            (claim.standing == Standing::Rejoining, MemberHealth::Rejoining),
            (claim.standing == Standing::CatchingUp, MemberHealth::CatchingUp),
            (claim.is_disk_full, MemberHealth::DiskFull),
            (is_skewed, MemberHealth::ClockSkewed),
            (now > member.acknowledged_at + STALL_TIMEOUT, MemberHealth::BatchesLost),
            (is_lagging, MemberHealth::Lagging),
            (certified_at > member.lane_advanced_at + STALL_TIMEOUT, MemberHealth::LaneStalled),
            (lacks_payloads, MemberHealth::MissingPayloads),
        ];
        find_first_condition(conditions).unwrap_or(MemberHealth::Healthy)
    }

    /// Returns the first cause for which a request that arrives now would not settle.
    pub(crate) fn find_problem(&self, now: Micros) -> Option<Problem> {
        let (state, own_id) = (&self.executor.state, self.context.keyring.own_id);
        let (standing, lane) = (self.get_standing(), &self.health.members[usize::from(own_id)]);
        let jump = state.clocks.find_pending_jump(state.ledger_time);
        let has_clock_stepped = self.health.agreed_clock_offset_us.is_some_and(|offset| {
            offset.abs_diff(self.context.environment.clock_offset_us) > MAX_CLOCK_STEP
        });
        // After an outage and its hold, the first request confirms the jump. Readiness must let it in.
        let is_jump_blocking = jump.is_some_and(|jump| {
            !jump.is_hold_complete || has_clock_stepped || self.gateway.get_pending_count() > 0
        });
        let step = jump.map_or(self.idle.get_idle_duration(), |jump| jump.size_us);
        let next_time = state.ledger_time.saturating_add(step);
        let clock_error = self.context.environment.get_unix_time(now).abs_diff(next_time);
        find_first_condition([
            (self.upgrade.is_some(), Problem::Upgrading),
            (!self.context.keyring.has_current_key(), Problem::UnknownKey),
            (standing == Standing::Starting, Problem::Starting),
            (standing == Standing::Rejoining, Problem::Rejoining),
            (standing == Standing::CatchingUp, Problem::CatchingUp),
            (self.context.environment.is_disk_full, Problem::DiskFull),
            (state.get_member(own_id).closed_until > state.ledger_time, Problem::LaneClosed),
            (now > lane.acknowledged_at + STALL_TIMEOUT, Problem::BatchesLost),
            (
                now >= self.certifier.certified_at.max(self.health.idle_at) + STALL_TIMEOUT,
                Problem::Stalled,
            ),
            (now > lane.lane_advanced_at + STALL_TIMEOUT, Problem::LaneStalled),
            (state.ledger_time == 0 || !lane.has_lane_advanced, Problem::Starting),
            (is_jump_blocking, Problem::ClockJump),
            (
                clock_error > self.context.genesis.parameters.validity_before_us,
                Problem::ClockSkewed,
            ),
        ])
    }
}

fn find_first_condition<T>(conditions: impl IntoIterator<Item = (bool, T)>) -> Option<T> {
    conditions.into_iter().find_map(|(is_met, value)| is_met.then_some(value))
}

//! Decides whether requests settle at this replica, and why not, and which members count as faulty.
//!
//! Every lane seals heartbeats, which take the path of a request. So an idle cluster is tested too,
//! twice a minute.
//! Nothing here affects agreement, and members' claims about themselves are taken on trust.

use wulan_types::{Digest, Epoch, Height, Micros, ReplicaId, ReplicaSet, SECOND, Threshold, Tip};

use crate::certifier::Certifier;
use crate::chain::ChainState;
use crate::context::Context;
use crate::idle::IdleDetector;
use crate::ledger_time::MAX_CLOCK_STEP;
use crate::path_probe::{cover_broken_links, has_lost_probes, is_unresponsive};
use crate::{MemberHealth, Problem, Progress, ReplicaState};

/// Blocks, and every lane, normally advance ten times a second.
const STALL_TIMEOUT: Micros = 3 * SECOND;
/// Two seconds at the shortest block interval.
const MAX_LAG_BLOCKS: Height = 1_000;
/// A longer round trip is due to a queue, which may delay only one direction.
const MAX_LINK_DELAY: Micros = SECOND / 4;

/// A median clock that is `MAX_BACKDATING` slow gets requests refused. This limit still exceeds the
/// permitted error of 1 s by the link's delay, which a measured offset includes.
pub(crate) const MAX_SKEW: Micros = wulan_ledger::MAX_BACKDATING * 3 / 4;

/// What the monitor reads of the other parts of a replica.
pub(crate) struct HealthInputs<'a> {
    pub context: &'a Context,
    pub state: &'a ChainState,
    pub certifier: &'a Certifier,
    pub idle: &'a IdleDetector,
    pub own_claim: Progress,
    pub has_pending_requests: bool,
    /// Whether a batch that this process has sealed is certified.
    pub has_caught_up: bool,
}

impl HealthInputs<'_> {
    /// Returns what member `id` last said about itself.
    pub fn get_claim(&self, id: ReplicaId) -> Progress {
        let is_own = id == self.context.keyring.own_id;
        if is_own { self.own_claim } else { self.context.peers.get_peer(id).progress }
    }

    /// Returns the members that are heard, and claim to vote and to store batches.
    pub fn get_active_members(&self, now: Micros) -> ReplicaSet {
        let is_active = |&id: &ReplicaId| {
            let claim = self.get_claim(id);
            !is_unresponsive(self.context, now, id)
                && claim.state == ReplicaState::Voting
                && !claim.is_disk_full
        };
        self.context.get_committee().get_ids().filter(is_active).collect()
    }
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
    /// The latest `repair_epoch` of the member. It is estimated until the member is heard.
    epoch: Epoch,
    /// The members whose key change or rejoin it has yet to complete. What they signed before still
    /// counts there.
    pending_repairs: ReplicaSet,
}

impl MemberProgress {
    fn observe_repairs(&mut self, inputs: &HealthInputs, id: ReplicaId) {
        let (context, peer) = (inputs.context, inputs.context.peers.get_peer(id));
        let is_own = id == context.keyring.own_id;
        let claimed_epoch =
            if is_own { Some(inputs.own_claim.repair_epoch) } else { peer.highest_epoch };
        match claimed_epoch {
            Some(epoch) => self.epoch = epoch,
            None if !inputs.has_caught_up => {
                self.epoch = inputs.state.learner.find_reached_epoch(id)
            }
            None => {}
        }
        let committee = context.get_committee();
        let rejoin_epoch = claimed_epoch.unwrap_or(inputs.state.learner.find_reached_epoch(id));
        let known_committee = context.get_epoch_committee(self.epoch);
        self.pending_repairs = ReplicaSet::default();
        for (repaired_id, member) in (0..).zip(&inputs.state.members) {
            // A key change resets the nonce.
            let has_rejoined = member.rejoin_nonce != Digest::default();
            let has_new_keys = !has_rejoined
                || known_committee.get_key_generation(repaired_id)
                    != committee.get_key_generation(repaired_id);
            if (has_new_keys && member.first_voting_epoch > self.epoch)
                || (has_rejoined && member.first_voting_epoch > rejoin_epoch)
            {
                self.pending_repairs.insert(repaired_id);
            }
        }
    }
}

#[derive(Default)]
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

    /// Samples the progress of every member.
    pub fn observe_members(&mut self, inputs: &HealthInputs, certified_tips: &[Tip]) {
        let now = inputs.context.now;
        if inputs.context.get_unix_time().abs_diff(inputs.state.ledger_time) < STALL_TIMEOUT {
            self.agreed_clock_offset_us = Some(inputs.context.environment.clock_offset_us);
        }
        if inputs.idle.is_idle() {
            self.idle_at = now;
        }
        let committee = inputs.context.get_committee();
        let active_members = inputs.get_active_members(now);
        let has_quorum = active_members.contains(inputs.context.keyring.own_id)
            && active_members.get_count() >= committee.get_threshold(Threshold::Liveness);
        for (index, id) in committee.get_ids().enumerate() {
            let position = inputs.state.get_member(id).executed.position;
            let Progress { certified_height: height, is_idle, .. } = inputs.get_claim(id);
            let member = &mut self.members[index];
            member.observe_repairs(inputs, id);
            let previous_position = member.lane_position.replace(position);
            if previous_position != Some(position) {
                member.has_lane_advanced = previous_position.is_some();
            }
            if previous_position != Some(position) || is_idle {
                (member.lane_advanced_at, member.acknowledged_at) = (now, now);
            }
            if certified_tips[index].position > position
                || !has_quorum
                || !active_members.contains(id)
            {
                member.acknowledged_at = now;
            }
            if std::mem::replace(&mut member.height, height) != height
                || height >= inputs.certifier.certified_height
            {
                member.height_raised_at = now;
            }
        }
    }

    /// Returns whether blocks, or the own lane's heartbeats in them, are overdue.
    pub fn has_stalled_lane(&self, inputs: &HealthInputs, now: Micros) -> bool {
        let lane = &self.members[usize::from(inputs.context.keyring.own_id)];
        now > lane.lane_advanced_at.min(inputs.certifier.certified_at) + STALL_TIMEOUT / 3
    }

    /// Counts the members whose heartbeats are overdue, which no idle or unresponsive one's are.
    pub fn count_stalled_lanes(&self, inputs: &HealthInputs, now: Micros) -> usize {
        let lanes = (0..).zip(&self.members).filter(|&(id, lane)| {
            now > lane.lane_advanced_at + STALL_TIMEOUT / 3
                && !is_unresponsive(inputs.context, now, id)
        });
        lanes.count()
    }

    /// Returns f minus the most faults that the cluster, or any one replica, has to tolerate.
    pub fn compute_fault_margin(&self, inputs: &HealthInputs, health: &[MemberHealth]) -> i64 {
        let faulty_members = list_faulty_members(health);
        let count_faults_at = |(id, observer): (ReplicaId, &MemberProgress)| {
            let members = faulty_members.unite(observer.pending_repairs);
            members.subtract([id].into_iter().collect()).get_count()
        };
        let fault_counts = (0..).zip(&self.members).map(count_faults_at);
        inputs.context.get_committee().get_fault_bound() as i64
            - fault_counts.fold(faulty_members.get_count(), usize::max) as i64
    }

    pub fn assess_members(
        &self,
        inputs: &HealthInputs,
        now: Micros,
        clock_offsets: &[Option<i64>],
    ) -> Vec<MemberHealth> {
        let assess_member = |(id, &offset)| self.assess_member(inputs, now, id, offset);
        let mut health = Vec::from_iter((0..).zip(clock_offsets).map(assess_member));
        let members = ReplicaSet::from_iter(inputs.context.get_committee().get_ids());
        let working_members = members.subtract(list_faulty_members(&health));
        for id in cover_broken_links(inputs.context, working_members).list_members() {
            health[usize::from(id)] = MemberHealth::LinkBroken;
        }
        health
    }

    fn assess_member(
        &self,
        inputs: &HealthInputs,
        now: Micros,
        id: ReplicaId,
        clock_offset_us: Option<i64>,
    ) -> MemberHealth {
        let (claim, member) = (inputs.get_claim(id), &self.members[usize::from(id)]);
        let certified_at = inputs.certifier.certified_at;
        let lag_blocks = inputs.certifier.certified_height.saturating_sub(claim.certified_height);
        let is_lagging = lag_blocks > MAX_LAG_BLOCKS
            || (lag_blocks > 0 && certified_at > member.height_raised_at + STALL_TIMEOUT);
        // Half of the error at which its clock, once it is the median, makes requests too early.
        let max_skew = inputs.context.genesis.parameters.validity_before_us / 2;
        // A permitted clock can be 2 s ahead of a permitted median, and holds no time back.
        let is_ahead = clock_offset_us > Some(0);
        let max_skew = max_skew.min(if is_ahead { wulan_ledger::MAX_BACKDATING } else { MAX_SKEW });
        let is_skewed = clock_offset_us.is_some_and(|offset| offset.unsigned_abs() > max_skew);
        let has_claim = id == inputs.context.keyring.own_id
            || inputs.context.peers.get_peer(id).is_progress_current;
        let conditions = [
            (inputs.state.get_member(id).violation_count > 0, MemberHealth::Equivocated),
            (is_unresponsive(inputs.context, now, id) || !has_claim, MemberHealth::Silent),
            (claim.state == ReplicaState::Starting, MemberHealth::Starting),
            (claim.state == ReplicaState::Rejoining, MemberHealth::Rejoining),
            (claim.state == ReplicaState::CatchingUp, MemberHealth::CatchingUp),
            (claim.is_disk_full, MemberHealth::DiskFull),
            (is_skewed, MemberHealth::ClockSkewed),
            (
                now > member.acknowledged_at + STALL_TIMEOUT || has_lost_probes(inputs.context, id),
                MemberHealth::BatchesLost,
            ),
            (is_lagging, MemberHealth::Lagging),
            (certified_at > member.lane_advanced_at + STALL_TIMEOUT, MemberHealth::LaneStalled),
            (claim.lacks_history, MemberHealth::MissingHistory),
            (
                self.members.iter().any(|observer| observer.pending_repairs.contains(id)),
                MemberHealth::RepairPending,
            ),
        ];
        find_first_condition(conditions).unwrap_or(MemberHealth::Healthy)
    }

    /// Returns the first cause for which a request that arrives now would not settle.
    pub fn find_problem(&self, inputs: &HealthInputs, now: Micros) -> Option<Problem> {
        let (state, own_id) = (inputs.state, inputs.context.keyring.own_id);
        let (own_state, lane) = (inputs.own_claim.state, &self.members[usize::from(own_id)]);
        let jump = state.clocks.find_pending_jump(state.ledger_time);
        let time = state.clocks.get_provisional_time(state.ledger_time);
        let has_clock_stepped = self.agreed_clock_offset_us.is_some_and(|offset| {
            offset.abs_diff(inputs.context.environment.clock_offset_us) > MAX_CLOCK_STEP
        });
        // After an outage and its hold, the first request confirms the jump. Readiness must let it in.
        let is_jump_blocking = jump.is_some_and(|jump| {
            !jump.is_hold_complete || has_clock_stepped || inputs.has_pending_requests
        });
        let next_time = match jump {
            Some(jump) => time.saturating_add(jump.size_us),
            None => time.max(inputs.idle.estimate_next_time()),
        };
        let clock_error = inputs.context.environment.get_unix_time(now).abs_diff(next_time);
        let is_block_overdue =
            now >= inputs.certifier.certified_at.max(self.idle_at) + STALL_TIMEOUT;
        let has_quorum = inputs.get_active_members(now).get_count()
            >= inputs.context.get_committee().get_threshold(Threshold::Liveness);
        find_first_condition([
            (inputs.context.keyring.has_retired_key(), Problem::RetiredKey),
            (!inputs.context.keyring.has_current_key(), Problem::UnknownKey),
            // No start, rejoin or catch-up ends during a stall, so they must not hide it.
            (is_block_overdue && !has_quorum && time > 0, Problem::Stalled),
            (own_state == ReplicaState::Starting, Problem::Starting),
            (own_state == ReplicaState::Rejoining, Problem::Rejoining),
            (own_state == ReplicaState::CatchingUp, Problem::CatchingUp),
            (inputs.context.environment.is_disk_full, Problem::DiskFull),
            (state.get_member(own_id).closed_until > state.ledger_time, Problem::LaneClosed),
            (
                now > lane.acknowledged_at + STALL_TIMEOUT
                    || has_lost_probes(inputs.context, own_id),
                Problem::BatchesLost,
            ),
            (is_block_overdue, Problem::Stalled),
            (now > lane.lane_advanced_at + STALL_TIMEOUT, Problem::LaneStalled),
            (time == 0 || !lane.has_lane_advanced, Problem::Starting),
            (is_jump_blocking, Problem::ClockJump),
            (
                clock_error > inputs.context.genesis.parameters.validity_before_us,
                Problem::ClockSkewed,
            ),
        ])
    }
}

fn list_faulty_members(health: &[MemberHealth]) -> ReplicaSet {
    let is_faulty = |health| !matches!(health, MemberHealth::Healthy | MemberHealth::RepairPending);
    (0..).zip(health).filter(|&(_, &health)| is_faulty(health)).map(|(id, _)| id).collect()
}

fn find_first_condition<T>(conditions: impl IntoIterator<Item = (bool, T)>) -> Option<T> {
    conditions.into_iter().find_map(|(is_met, value)| is_met.then_some(value))
}

/// Returns each member's clock minus the median clock, or `None` if the member is unresponsive.
/// Of the values that the links' unknown one-way delays permit, it is the closest to 0.
pub(crate) fn compute_clock_offsets(context: &Context, now: Micros) -> Vec<Option<i64>> {
    let get_bounds = |id| {
        if id == context.keyring.own_id {
            return Some([context.environment.clock_offset_us; 2]);
        }
        // A peer's clock looks slow by the delay from it, which is at most the round trip.
        let link = context.environment.links.get(usize::from(id));
        let max_delay = link.map_or(0, |link| link.round_trip_us).min(MAX_LINK_DELAY);
        let offset = context.peers.get_peer(id).clock_offset_us;
        let offset = offset.filter(|_| !is_unresponsive(context, now, id))?;
        Some([offset, offset.saturating_add_unsigned(max_delay)])
    };
    let bounds: Vec<_> = context.get_committee().get_ids().map(get_bounds).collect();
    let [min_median, max_median] = [0, 1].map(|index| {
        let mut known: Vec<_> = bounds.iter().flatten().map(|own| own[index]).collect();
        known.sort_unstable();
        known.get(known.len().saturating_sub(1) / 2).copied().unwrap_or(0)
    });
    let subtract_median = |[min, max]: [i64; 2]| {
        min.saturating_sub(max_median).max(0).min(max.saturating_sub(min_median))
    };
    bounds.into_iter().map(|own| own.map(subtract_median)).collect()
}

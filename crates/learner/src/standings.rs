//! Each member's record as a leader and a voter, and the leader order that follows from it.

use borsh::{BorshDeserialize, BorshSerialize};
use wulan_types::{
    Alarm, DecisionInput, Epoch, EpochConfiguration, LeaderFailure, Reason, ReplicaId,
    get_fault_bound, get_quorum,
};

use crate::arm::Arm;
use crate::conditions::Conditions;
use crate::model::Model;
use crate::reports::{BLOCKED_VIEW_EPOCHS, MAX_DELAY_US, ReportTable};
use crate::statistics::{Random, compute_median};

/// The bar after a first failure. Each further failure doubles it.
const BAR_EPOCHS: Epoch = 64;
const MAX_FAILURE_COUNT: u8 = 8;
/// More failures than outages usually cause.
const REPEATED_FAILURE_COUNT: u8 = 5;
/// Every member's failure count drops by one this often.
const FAILURE_DECAY_EPOCHS: Epoch = 8_192;

#[derive(Debug, Clone, Copy, Default, BorshSerialize, BorshDeserialize)]
struct FailureRecord {
    failure_count: u8,
    failed_in: Option<Epoch>,
    barred_until: Epoch,
    /// Whether the failure is a lost view that reports may still attribute to a lane.
    is_bar_pending: bool,
}

impl FailureRecord {
    fn start_bar(&mut self, epoch: Epoch) {
        (self.failed_in, self.is_bar_pending) = (Some(epoch), false);
        self.barred_until = epoch.saturating_add(BAR_EPOCHS << self.failure_count);
        self.failure_count = (self.failure_count + 1).min(MAX_FAILURE_COUNT);
    }

    /// Complaints on both sides of an epoch's end can raise two alarms for one failure.
    fn has_just_failed(&self, epoch: Epoch) -> bool {
        self.failed_in.is_some_and(|failed_in| failed_in + 1 >= epoch)
    }
}

/// Lists the lanes that have blocked a recent view of `leader`, according to f + 1 reports.
fn list_blocking_lanes(table: &ReportTable, leader: ReplicaId) -> Vec<ReplicaId> {
    let views = table.iterate_reports().filter_map(|(_, report)| report.blocked_view.as_ref());
    let views: Vec<_> = views.filter(|view| view.leader == leader).collect();
    let is_confirmed = |lane: &ReplicaId| {
        views.iter().filter(|view| view.lanes.contains(lane)).count()
            > get_fault_bound(table.reports.len())
    };
    (0..table.reports.len() as ReplicaId).filter(is_confirmed).collect()
}

/// Why a member is at the back of the leader order, from best to worst.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Standing {
    Good,
    /// Farther from a quorum than most members, so it would slow a rotation.
    Remote,
    FailedLeader {
        barred_until: Epoch,
    },
    SlowVoter,
    Silent,
    /// Worse than a slow or silent member, which would otherwise keep it in every rotation.
    RepeatedlyFailedLeader {
        barred_until: Epoch,
    },
    /// It failed in this epoch or the previous one, so replicas would skip it.
    Deposed,
    Barred,
}

#[derive(Debug, Clone, BorshSerialize, BorshDeserialize)]
pub(crate) struct Standings {
    records: Vec<FailureRecord>,
    /// A barred lane is delayed, so leaders propose only its certified tips.
    lane_records: Vec<FailureRecord>,
    /// The configured leader, and the first epoch whose vote lags all follow its proposals.
    term: (ReplicaId, Epoch),
    /// How much later than its links explain each member votes.
    pub voter_delays_us: Vec<u32>,
}

impl Standings {
    pub fn new(replica_count: usize) -> Self {
        Self {
            records: vec![FailureRecord::default(); replica_count],
            lane_records: vec![FailureRecord::default(); replica_count],
            term: (0, 0),
            voter_delays_us: vec![0; replica_count],
        }
    }

    pub fn bar_leader(&mut self, leader: ReplicaId, epoch: Epoch) {
        if let Some(record) = self.records.get_mut(usize::from(leader))
            && (record.is_bar_pending || !record.has_just_failed(epoch))
        {
            record.start_bar(epoch);
        }
    }

    /// Attributes each lost view to the lanes that blocked it, or else to its leader. The decision
    /// after a view change usually precedes the reports about it.
    pub fn attribute_lost_views(&mut self, table: &ReportTable, epoch: Epoch) -> Vec<Reason> {
        let mut reasons = Vec::new();
        for (leader, record) in (0..).zip(&mut self.records) {
            for lane in list_blocking_lanes(table, leader) {
                wulan_types::mark_coverage("withheld_tip_clears_leader", record.is_bar_pending);
                record.is_bar_pending = false;
                let lane_record = &mut self.lane_records[usize::from(lane)];
                if lane_record.barred_until <= epoch {
                    lane_record.start_bar(epoch);
                    let delayed_epoch_count = lane_record.barred_until - epoch;
                    reasons.push(Reason::ShardsWithheld { lane, delayed_epoch_count });
                }
            }
            if let Some(failed_in) = record.failed_in.filter(|_| record.is_bar_pending)
                && failed_in + BLOCKED_VIEW_EPOCHS <= epoch
            {
                record.start_bar(failed_in);
                reasons.push(Reason::LeaderFailed { leader, failure: LeaderFailure::ViewChange });
            }
        }
        reasons
    }

    pub fn is_lane_barred(&self, lane: ReplicaId, epoch: Epoch) -> bool {
        self.lane_records[usize::from(lane)].barred_until > epoch
    }

    /// Deposes the leaders that the log shows to have failed, and describes each failure.
    pub fn record_failures(
        &mut self,
        configuration: &EpochConfiguration,
        input: &DecisionInput,
    ) -> Vec<Reason> {
        if input.epoch.is_multiple_of(FAILURE_DECAY_EPOCHS) {
            for record in self.records.iter_mut().chain(&mut self.lane_records) {
                record.failure_count = record.failure_count.saturating_sub(1);
            }
        }
        let mut failures: Vec<_> = (input.alarms.iter())
            .map(|alarm| match *alarm {
                Alarm::SlowLeader(leader) => (leader, LeaderFailure::SlowForMajority),
                Alarm::Equivocation(leader) => (leader, LeaderFailure::Equivocation),
            })
            .collect();
        let logged_leaders = configuration.list_replaced_leaders(input.last_proposer);
        let replaced_leaders =
            logged_leaders.iter().chain(&input.deposed_leader).inspect(|leader| {
                wulan_types::mark_coverage(
                    "view_lost_after_decision_bars_leader",
                    !logged_leaders.contains(leader),
                );
            });
        failures.extend(replaced_leaders.map(|&leader| (leader, LeaderFailure::ViewChange)));
        failures.sort_by_key(|&(leader, _)| leader);
        failures.dedup_by_key(|&mut (leader, _)| leader);
        let record_failure = |(leader, failure)| {
            if failure != LeaderFailure::ViewChange {
                self.bar_leader(leader, input.epoch);
                return Reason::LeaderFailed { leader, failure };
            }
            if let Some(record) = self.records.get_mut(usize::from(leader))
                && !record.has_just_failed(input.epoch)
            {
                (record.failed_in, record.is_bar_pending) = (Some(input.epoch), true);
            }
            Reason::ViewLost { leader }
        };
        failures.into_iter().map(record_failure).collect()
    }

    /// Takes from each reported vote lag the part that the links explain. `model` has no voter delays.
    pub fn update_voter_delays(
        &mut self,
        model: &Model,
        table: &ReportTable,
        configuration: &EpochConfiguration,
    ) {
        let replica_count = self.records.len();
        let quorum = get_quorum(replica_count);
        let leader = configuration.leader_order[0];
        if leader != self.term.0 {
            self.term = (leader, configuration.epoch + 1);
        }
        let first_epoch = self.term.1.max(configuration.epoch.saturating_sub(1));
        let reports: Vec<_> = (table.iterate_reports())
            .filter(|(_, report)| !report.vote_lag_us.is_empty())
            .filter(|(_, report)| report.epoch >= first_epoch)
            .collect();
        if reports.len() < quorum {
            return;
        }
        let arm = Arm::from_configuration(configuration);
        let round = model.predict_first_round(arm, &configuration.leader_order);
        // The latest arrival and the earliest quorum, so that disputed links frame no voter.
        let earliest_round =
            model.use_lower_bounds().predict_first_round(arm, &configuration.leader_order);
        for (index, &voter) in configuration.leader_order.iter().enumerate() {
            let voter = usize::from(voter);
            let delay = compute_median(reports.iter().map(|&(reporter, report)| {
                let arrival = round.voted_at[voter] + model.delays.get_row(voter)[reporter];
                let explained_lag = arrival.saturating_sub(earliest_round.prepared_at[reporter]);
                match report.vote_lag_us[voter] {
                    MAX_DELAY_US => MAX_DELAY_US,
                    lag => lag.saturating_sub(explained_lag),
                }
            }));
            let is_passive = arm.has_passive_members() && index >= quorum;
            if !is_passive || delay < MAX_DELAY_US {
                self.voter_delays_us[voter] = delay;
            }
        }
    }

    pub fn get_failure_count(&self, member: usize) -> u8 {
        self.records[member].failure_count
    }

    pub fn list_standings(
        &self,
        input: &DecisionInput,
        conditions: Option<&Conditions>,
    ) -> Vec<Standing> {
        let typical_delay = compute_median(self.voter_delays_us.iter().copied());
        let round_trip_us = conditions.map_or(0, |conditions| conditions.round_trip_us);
        let delay_limit = 2 * typical_delay + round_trip_us / 4 + 5_000;
        // More than f silent lanes prove censorship, which must not rank the censor's colluders first.
        let is_live = conditions.map(|conditions| &conditions.is_live).filter(|is_live| {
            is_live.iter().filter(|&&is_live| is_live).count() >= get_quorum(is_live.len())
        });
        let get_standing = |(member, record): (usize, &FailureRecord)| {
            if input.barred_leaders.contains(&(member as ReplicaId)) {
                Standing::Barred
            } else if record.has_just_failed(input.epoch) {
                Standing::Deposed
            } else if record.barred_until > input.epoch
                && record.failure_count >= REPEATED_FAILURE_COUNT
            {
                wulan_types::mark_coverage("leader_ranks_as_repeatedly_failed", true);
                Standing::RepeatedlyFailedLeader { barred_until: record.barred_until }
            } else if is_live.is_some_and(|is_live| !is_live[member]) {
                Standing::Silent
            } else if record.barred_until > input.epoch {
                Standing::FailedLeader { barred_until: record.barred_until }
            } else if self.voter_delays_us[member] > delay_limit {
                Standing::SlowVoter
            } else if conditions.is_some_and(|conditions| conditions.is_remote[member]) {
                Standing::Remote
            } else {
                Standing::Good
            }
        };
        self.records.iter().enumerate().map(get_standing).collect()
    }
}

/// Orders the members for one decision.
pub(crate) struct Ranking<'a> {
    pub standings: Vec<Standing>,
    pub records: &'a Standings,
    pub conditions: Option<&'a Conditions>,
    pub previous_order: &'a [ReplicaId],
}

impl Ranking<'_> {
    /// Keeps `current_leader` until it fails in this term. After an outage every member has an earlier
    /// failure, and terms of one epoch would be too short to detect a slow leader.
    pub fn choose_leader(&self, current_leader: ReplicaId, random: &mut Random) -> ReplicaId {
        match self.standings[usize::from(current_leader)] {
            Standing::Good
            | Standing::Remote
            | Standing::FailedLeader { .. }
            | Standing::RepeatedlyFailedLeader { .. } => current_leader,
            _ => self.sample_successor(current_leader, random),
        }
    }

    /// Samples one of the central members with the fewest failures. Taking the nearest would favour
    /// faulty members, which can make themselves look slightly nearer than they are.
    pub fn sample_successor(&self, current_leader: ReplicaId, random: &mut Random) -> ReplicaId {
        let get_rank = |&id: &ReplicaId| {
            let member = usize::from(id);
            let is_contradicted =
                self.conditions.is_some_and(|conditions| conditions.links.is_contradicted[member]);
            (
                self.standings[member] >= Standing::Deposed,
                id == current_leader,
                self.standings[member],
                self.records.get_failure_count(member),
                is_contradicted,
            )
        };
        let best_rank = self.previous_order.iter().map(get_rank).min();
        let successors: Vec<_> = self
            .previous_order
            .iter()
            .filter(|member| Some(get_rank(member)) == best_rank)
            .collect();
        *successors[random.sample_index(successors.len())]
    }

    /// Puts the members nearest to `leader` first, since the first quorum are the active voters.
    pub fn create_leader_order(&self, leader: ReplicaId) -> Vec<ReplicaId> {
        let mut order = self.previous_order.to_vec();
        order.sort_by_key(|&member| {
            let distance = self.conditions.map(|conditions| {
                conditions.links.upper.get_row(leader.into())[usize::from(member)]
            });
            (member != leader, self.standings[usize::from(member)], distance)
        });
        order
    }

    /// Returns the order for a configuration, and how many members at its front are trusted. The
    /// first quorum is shuffled, so that neither colluders nor one site follow each other as leaders.
    pub fn sample_leader_order(
        &self,
        leader: ReplicaId,
        random: &mut Random,
    ) -> (Vec<ReplicaId>, u16) {
        let mut order = self.create_leader_order(leader);
        let quorum = get_quorum(order.len());
        let is_good = |&&member: &&ReplicaId| self.standings[usize::from(member)] == Standing::Good;
        let good_count = 1 + order[1..].iter().filter(is_good).count();
        if self.conditions.is_some() {
            for index in 2..good_count.min(quorum) {
                order.swap(index, 1 + random.sample_index(index));
            }
        }
        (order, good_count.max(quorum) as u16)
    }
}

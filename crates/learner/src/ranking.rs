//! Each member's record as a leader and a voter, and the leader order that follows from it.

use std::cmp::Reverse;
use std::io;
use std::ops::RangeInclusive;

use borsh::{BorshDeserialize, BorshSerialize};
use wulan_types::{
    Alarm, DecisionInput, Epoch, EpochConfiguration, LeaderDelay, LeaderFailure, Reason, ReplicaId,
    Rules, get_fault_bound, get_quorum,
};

use crate::arm::Arm;
use crate::conditions::Conditions;
use crate::replay::Replay;
use crate::reports::{MAX_DELAY_US, MAX_EXPLAINED_EXCESS_US, ReportTable};
use crate::slowdowns::Slowdowns;
use crate::statistics::{Random, compute_median};

/// Each failure doubles the next exclusion.
const EXCLUSION_EPOCHS: RangeInclusive<Epoch> = 64..=16_384;
/// The least distance between two replacements that rest on reports. Each doubles it, because a
/// faulty lane, or f false reports and one slow link, can make any leader look late.
const REPLACEMENT_EPOCHS: RangeInclusive<Epoch> = 2..=128;
/// Every member's failure count drops by one this often.
const FAILURE_DECAY_EPOCHS: Epoch = 8_192;
const REPLACEMENT_DECAY_EPOCHS: Epoch = 256;

#[derive(Debug, Clone, Copy, Default, BorshSerialize, BorshDeserialize)]
pub(crate) struct EpochBackoff {
    failure_count: u8,
    ends_in: Epoch,
}

impl EpochBackoff {
    pub fn is_active(&self, epoch: Epoch) -> bool {
        self.ends_in > epoch
    }

    pub fn record_failure(&mut self, epoch: Epoch, epoch_counts: RangeInclusive<Epoch>) {
        let epoch_count = epoch_counts.start() << self.failure_count;
        self.ends_in = epoch.saturating_add(epoch_count);
        self.failure_count += u8::from(epoch_count < *epoch_counts.end());
    }

    fn decay_failure_count(&mut self, epoch: Epoch, period: Epoch) {
        if epoch.is_multiple_of(period) && self.ends_in < epoch {
            self.failure_count = self.failure_count.saturating_sub(1);
        }
    }
}

/// Limits the replacements of late leaders.
#[derive(Debug, Clone, Default)]
struct ReplacementBackoffs {
    common: EpochBackoff,
    /// For delays that faulty members cannot impose on a correct leader. They can
    /// use up `common` in that way, and then lead slowly themselves. Each reporter has its own, so f false
    /// reports and one slow link suspend no other member's reports.
    unexplained: Option<Vec<EpochBackoff>>,
    /// Only [`wulan_types::Rules::replaces_slowing_leaders`] creates it.
    slowdowns: Option<Slowdowns>,
}

/// One byte holds the tags of both options, so a state without `slowdowns` has the bytes of rules version 5.
impl BorshSerialize for ReplacementBackoffs {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        let tags = u8::from(self.unexplained.is_some()) | u8::from(self.slowdowns.is_some()) << 1;
        (self.common, tags).serialize(writer)?;
        self.unexplained.iter().try_for_each(|backoffs| backoffs.serialize(writer))?;
        self.slowdowns.iter().try_for_each(|slowdowns| slowdowns.serialize(writer))
    }
}

impl BorshDeserialize for ReplacementBackoffs {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        let (common, tags) = <(EpochBackoff, u8)>::deserialize_reader(reader)?;
        if tags > 3 {
            return Err(io::Error::new(io::ErrorKind::InvalidData, "option tags exceed 3"));
        }
        let unexplained = (tags & 1 != 0).then(|| Vec::deserialize_reader(reader)).transpose()?;
        let slowdowns =
            (tags & 2 != 0).then(|| Slowdowns::deserialize_reader(reader)).transpose()?;
        Ok(Self { common, unexplained, slowdowns })
    }
}

#[derive(Debug, Clone, Copy, Default, BorshSerialize, BorshDeserialize)]
struct MemberRecord {
    exclusion: EpochBackoff,
    /// Alarms before this epoch repeat the latest one, since complaints straddle an epoch's end.
    ignores_alarms_until: Epoch,
    /// Replicas may skip the member before this epoch, because it has just been replaced.
    replaced_until: Epoch,
    late_until: Epoch,
}

/// Lists the lanes that have blocked a recent view, according to f + 1 reports.
fn list_blocking_lanes(table: &ReportTable) -> Vec<ReplicaId> {
    let views = table.iterate_reports().filter_map(|(_, report)| report.blocked_view.as_ref());
    let views: Vec<_> = views.collect();
    let is_confirmed = |lane: &ReplicaId| {
        views.iter().filter(|view| view.lanes.contains(lane)).count()
            > get_fault_bound(table.reports.len())
    };
    (0..table.reports.len() as ReplicaId).filter(is_confirmed).collect()
}

/// Why a member is at the back of the leader order, from best to worst.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum LeaderRank {
    Good,
    /// Farther from a quorum than most members, so it would slow a rotation.
    Remote,
    /// Its votes are late, or its proposals recently were.
    Slow,
    Excluded {
        until: Epoch,
    },
    /// Most members get no votes from it. An excluded leader may have been framed, but this one not.
    Mute,
    /// Unresponsive, or just replaced.
    Unavailable,
    /// A proven equivocator, or a member that may not vote yet.
    Barred,
}

#[derive(Debug, Clone, BorshSerialize, BorshDeserialize)]
pub(crate) struct MemberRecords {
    records: Vec<MemberRecord>,
    replacement_backoffs: ReplacementBackoffs,
    /// A barred lane is delayed, so leaders propose only its certified tips.
    lane_backoffs: Vec<EpochBackoff>,
    /// The configured leader, and the first epoch whose vote lags all follow its proposals.
    term: (ReplicaId, Epoch),
    /// How much later than its links explain each member votes.
    pub voter_delays_us: Vec<u32>,
}

impl MemberRecords {
    pub fn new(replica_count: usize) -> Self {
        Self {
            records: vec![MemberRecord::default(); replica_count],
            replacement_backoffs: ReplacementBackoffs::default(),
            lane_backoffs: vec![EpochBackoff::default(); replica_count],
            term: (0, 0),
            voter_delays_us: vec![0; replica_count],
        }
    }

    /// Delays the lanes whose withheld shards have blocked a view.
    pub fn delay_blocking_lanes(&mut self, table: &ReportTable, epoch: Epoch) -> Vec<Reason> {
        let delay_lane = |lane: ReplicaId| {
            let backoff = &mut self.lane_backoffs[usize::from(lane)];
            (backoff.ends_in <= epoch).then(|| {
                backoff.record_failure(epoch, EXCLUSION_EPOCHS);
                Reason::ShardsWithheld { lane, delayed_epoch_count: backoff.ends_in - epoch }
            })
        };
        list_blocking_lanes(table).into_iter().filter_map(delay_lane).collect()
    }

    pub fn is_lane_barred(&self, lane: ReplicaId, epoch: Epoch) -> bool {
        self.lane_backoffs[usize::from(lane)].ends_in > epoch
    }

    /// Excludes the members that alarms name, and nobody else. A lost view alone may be the fault
    /// of a lane or of the network, so it only ends the leader's term.
    pub fn record_failures(
        &mut self,
        configuration: &EpochConfiguration,
        input: &DecisionInput,
    ) -> Vec<Reason> {
        let (epoch, mut reasons) = (input.epoch, Vec::new());
        let exclusions = self.records.iter_mut().map(|record| &mut record.exclusion);
        for backoff in exclusions.chain(&mut self.lane_backoffs) {
            backoff.decay_failure_count(epoch, FAILURE_DECAY_EPOCHS);
        }
        for &leader in configuration.list_replaced_leaders(input.last_proposer) {
            self.records[usize::from(leader)].replaced_until = epoch + 2;
            reasons.push(Reason::ViewLost { leader });
        }
        for alarm in &input.alarms {
            let (leader, failure) = match *alarm {
                Alarm::SlowLeader(leader) => (leader, LeaderFailure::SlowForMajority),
                Alarm::Equivocation(leader) => (leader, LeaderFailure::Equivocation),
            };
            let Some(record) = self.records.get_mut(usize::from(leader)) else { continue };
            if record.ignores_alarms_until <= epoch {
                wulan_types::mark_coverage(
                    "excluded_leader_fails_again",
                    record.exclusion.ends_in > epoch,
                );
                record.exclusion.record_failure(epoch, EXCLUSION_EPOCHS);
                record.ignores_alarms_until = epoch + 2;
                reasons.retain(|reason| *reason != Reason::ViewLost { leader });
                reasons.push(Reason::LeaderFailed { leader, failure });
            }
            record.replaced_until = epoch + 2;
        }
        reasons
    }

    /// Ends the term of the configured leader if f + 1 members, and so a correct one, report it
    /// late. A leader that serves fewer members late delays no quorum.
    pub fn replace_late_leader(
        &mut self,
        table: &ReportTable,
        configuration: &EpochConfiguration,
    ) -> Option<LeaderDelay> {
        let (epoch, leader) = (configuration.epoch, configuration.leader_order[0]);
        let ReplacementBackoffs { common, unexplained, slowdowns } = &mut self.replacement_backoffs;
        let member_backoffs = (unexplained.iter_mut().flatten())
            .chain(slowdowns.iter_mut().flat_map(Slowdowns::iterate_backoffs));
        for backoff in member_backoffs.chain([&mut *common]) {
            backoff.decay_failure_count(epoch, REPLACEMENT_DECAY_EPOCHS);
        }
        let mut delays: Vec<_> = (table.iterate_reports())
            .filter_map(|(reporter, report)| Some((reporter, report.leader_delay?)))
            .filter(|(_, delay)| delay.leader == leader)
            .collect();
        delays.sort_by_key(|(_, delay)| Reverse(delay.excess_us));
        let replica_count = self.records.len();
        let fault_bound = get_fault_bound(replica_count);
        let (_, delay) = *delays.get(fault_bound)?;
        delays.retain(|(_, delay)| delay.excess_us > MAX_EXPLAINED_EXCESS_US);
        let is_unexplained = delays.len() > fault_bound;
        let (mut backoffs, required_count) = if is_unexplained {
            let all_backoffs =
                unexplained.get_or_insert_with(|| vec![EpochBackoff::default(); replica_count]);
            let reporter_backoffs = (all_backoffs.iter_mut().enumerate())
                .filter(|(member, _)| delays.iter().any(|(reporter, _)| reporter == member));
            (reporter_backoffs.map(|(_, backoff)| backoff).collect(), fault_bound + 1)
        } else {
            (vec![common], 1)
        };
        backoffs.retain(|backoff| backoff.ends_in <= epoch);
        let record = &mut self.records[usize::from(leader)];
        if record.replaced_until > epoch {
            return None;
        }
        if backoffs.len() >= required_count {
            for backoff in backoffs {
                backoff.record_failure(epoch, REPLACEMENT_EPOCHS);
            }
        } else if !slowdowns.as_mut()?.take_replacement(epoch, REPLACEMENT_EPOCHS) {
            return None;
        }
        wulan_types::mark_coverage("late_leader_is_replaced", true);
        (record.replaced_until, record.late_until) = (epoch + 2, epoch + EXCLUSION_EPOCHS.start());
        Some(delay)
    }

    /// Creates the record of slowdowns on first use.
    pub fn get_slowdowns_mut(&mut self) -> &mut Slowdowns {
        let replica_count = self.records.len();
        self.replacement_backoffs.slowdowns.get_or_insert_with(|| Slowdowns::new(replica_count))
    }

    /// Takes from each reported vote lag the part that the links explain. `replay` has no voter delays.
    pub fn update_voter_delays(
        &mut self,
        replay: &Replay,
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
        let round = replay.predict_first_round(arm, &configuration.leader_order);
        // The latest arrival and the earliest quorum, so that disputed links frame no voter.
        let earliest_round =
            replay.use_lower_bounds().predict_first_round(arm, &configuration.leader_order);
        for (index, &voter) in configuration.leader_order.iter().enumerate() {
            let voter = usize::from(voter);
            let delay = compute_median(reports.iter().map(|&(reporter, report)| {
                let arrival = round.voted_at[voter] + replay.delays.get_row(voter)[reporter];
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
        self.records[member].exclusion.failure_count
    }

    pub fn list_ranks(
        &self,
        input: &DecisionInput,
        conditions: Option<&Conditions>,
        leader: ReplicaId,
        rules: Rules,
    ) -> Vec<LeaderRank> {
        let typical_delay = compute_median(self.voter_delays_us.iter().copied());
        let round_trip_us = conditions.map_or(0, |conditions| conditions.round_trip_us);
        let delay_limit = 2 * typical_delay + round_trip_us / 4 + 5_000;
        // More than f unresponsive lanes prove censorship, which must not rank the censor's colluders first.
        let is_live = conditions.map(|conditions| &conditions.is_live).filter(|is_live| {
            is_live.iter().filter(|&&is_live| is_live).count() >= get_quorum(is_live.len())
        });
        let get_leader_rank = |(member, record): (usize, &MemberRecord)| {
            if input.barred_leaders.contains(&(member as ReplicaId)) {
                LeaderRank::Barred
            } else if record.replaced_until > input.epoch
                || is_live.is_some_and(|is_live| !is_live[member])
            {
                LeaderRank::Unavailable
            } else if rules.ranks_mute_members_last
                && self.voter_delays_us[member] == MAX_DELAY_US
                && MAX_DELAY_US > delay_limit
            {
                LeaderRank::Mute
            } else if record.exclusion.ends_in > input.epoch {
                LeaderRank::Excluded { until: record.exclusion.ends_in }
            } else if self.voter_delays_us[member] > delay_limit
                || (record.late_until > input.epoch && member != usize::from(leader))
            {
                LeaderRank::Slow
            } else if conditions.is_some_and(|conditions| conditions.is_remote[member]) {
                LeaderRank::Remote
            } else {
                LeaderRank::Good
            }
        };
        self.records.iter().enumerate().map(get_leader_rank).collect()
    }
}

/// Orders the members for one decision.
pub(crate) struct Ranking<'a> {
    pub ranks: Vec<LeaderRank>,
    pub records: &'a MemberRecords,
    pub conditions: Option<&'a Conditions>,
    pub previous_order: &'a [ReplicaId],
}

impl Ranking<'_> {
    /// Returns whether `member` may replace a leader that has not failed.
    pub fn is_eligible(&self, member: ReplicaId) -> bool {
        let index = usize::from(member);
        self.ranks[index] == LeaderRank::Good
            && self.conditions.is_some_and(|conditions| !conditions.links.is_contradicted[index])
    }

    /// Lists the banks whose replica responds and has not equivocated.
    pub fn list_available_banks(&self) -> Vec<usize> {
        (0..self.ranks.len()).filter(|&bank| self.ranks[bank] < LeaderRank::Unavailable).collect()
    }

    /// Keeps `current_leader` until it fails in this term. After an outage every member has an earlier
    /// failure, and terms of one epoch would be too short to detect a slow leader.
    pub fn choose_leader(&self, current_leader: ReplicaId, random: &mut Random) -> ReplicaId {
        match self.ranks[usize::from(current_leader)] {
            LeaderRank::Good | LeaderRank::Remote | LeaderRank::Excluded { .. } => current_leader,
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
                self.ranks[member] >= LeaderRank::Unavailable,
                id == current_leader,
                self.ranks[member],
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
            (member != leader, self.ranks[usize::from(member)], distance)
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
        let is_good = |&&member: &&ReplicaId| self.ranks[usize::from(member)] == LeaderRank::Good;
        let good_count = 1 + order[1..].iter().filter(is_good).count();
        if self.conditions.is_some() {
            for index in 2..good_count.min(quorum) {
                order.swap(index, 1 + random.sample_index(index));
            }
        }
        // A chained commit needs two consecutive leaders among any quorum, and half of a quorum of
        // 3f + 3 members can be down.
        let min_count = 2 * (order.len() - quorum) + 1;
        (order, good_count.max(quorum).max(min_count) as u16)
    }
}

//! Judges every leader by one measure: the time for which its proposals were overdue, or could not
//! be voted on.
//!
//! The time accumulates in leaky buckets that outlast epochs, views and terms, so a leader has no
//! boundary at which to hide a delay.

use wulan_types::{
    Environment, Epoch, EpochConfiguration, LateShards, LeaderDelay, MILLISECOND, Micros,
    NO_LEADER, ProposalTiming, ReplicaId, ReplicaSet, SECOND, get_fault_bound,
};

use crate::reports::MAX_EXPLAINED_EXCESS_US;

/// A bucket holds this much overdue time, or `CAPACITY_ROUND_TRIPS` if that is more.
const MIN_CAPACITY_US: Micros = 300 * MILLISECOND;
const CAPACITY_ROUND_TRIPS: Micros = 4;
/// A bucket drains by the time of timely leadership divided by this. At other times it drains that
/// much slower again.
const DRAIN_DIVISOR: Micros = 10;
/// A bucket that is this much larger, and drains this much slower, adds up stalls that are seconds apart.
const LONG_TERM_FACTOR: Micros = 4;
/// Scheduling and processing on an idle machine: usually, and at worst.
const EXPECTED_SLACK_US: Micros = 5 * MILLISECOND;
const MAX_SLACK_US: Micros = 15 * MILLISECOND;
const MAX_SLACK_DOUBLING_COUNT: usize = 6;
/// Reports have a leader's whole excess for this long after it has exceeded the limit, so that the
/// reports of one decision agree although the members' buckets fill at different times.
const LIMIT_MEMORY_US: Micros = 4 * SECOND;
/// An idle bank has no new latency samples, so their average halves in this time, or in one latency.
const LATENCY_HALF_LIFE_US: Micros = 250 * MILLISECOND;

/// A leader's time up to one proposal, and the part of it in which a proposal was overdue.
#[derive(Clone, Copy)]
struct Sample {
    ended_at: Micros,
    duration_us: Micros,
    overdue_us: Micros,
}

/// `FACTOR` multiplies its capacity, and divides its drain rate.
#[derive(Clone, Copy, Default)]
struct LeakyBucket<const FACTOR: Micros = 1> {
    level_us: Micros,
    updated_at: Micros,
}

impl<const FACTOR: Micros> LeakyBucket<FACTOR> {
    /// Returns whether `sample` fills the bucket. One sample fills at most half of it, because
    /// faulty members can hold a correct leader back once, and so can its host.
    fn add_sample(&mut self, sample: Sample, capacity_us: Micros) -> bool {
        let capacity_us = FACTOR * capacity_us;
        let overdue_us = sample.overdue_us.min(sample.duration_us);
        let other_us = sample.ended_at.saturating_sub(self.updated_at + 2 * sample.duration_us);
        let timely_us = sample.duration_us - overdue_us + other_us / DRAIN_DIVISOR;
        let level_us = self.level_us.saturating_sub(timely_us / DRAIN_DIVISOR / FACTOR);
        self.level_us = (level_us + overdue_us.min(capacity_us.div_ceil(2))).min(capacity_us);
        self.updated_at = sample.ended_at;
        overdue_us > 0 && self.level_us == capacity_us
    }
}

#[derive(Clone, Default)]
struct LeaderRecord {
    /// Time beyond what a correct leader needs if all lanes' owners are correct. Reports name a
    /// leader that fills it.
    beyond_expected: LeakyBucket,
    /// The same, for those proposals alone that are also beyond the limit.
    stalls: LeakyBucket<LONG_TERM_FACTOR>,
    /// Time beyond what faulty members can impose on a correct leader. Filling it draws a complaint.
    beyond_limit: LeakyBucket,
    exceeded_limit_at: Option<Micros>,
    is_complaint_due: bool,
    complained_in: Option<Epoch>,
}

/// How long after its certification here a tip may wait for a proposal.
struct Bounds {
    expected_us: Micros,
    limit_us: Micros,
    capacity_us: Micros,
}

#[derive(Default)]
pub(super) struct LeaderMonitor {
    /// By member.
    records: Vec<LeaderRecord>,
    /// By lane, the time for which proposals waited for its overdue shards.
    shard_waits: Vec<LeakyBucket>,
    /// The leader of the latest proposal, and when its first proposal in a row arrived.
    term: (ReplicaId, Micros),
    proposed_at: Micros,
    /// The moving average of the latency of own batches, and the time of its latest sample.
    latency: (Micros, Micros),
    unreported_delay: Option<LeaderDelay>,
    block_interval_us: Micros,
    rotation_length: Micros,
}

impl LeaderMonitor {
    pub fn new(replica_count: usize) -> Self {
        let records = vec![LeaderRecord::default(); replica_count];
        let shard_waits = vec![LeakyBucket::default(); replica_count];
        Self { records, shard_waits, term: (NO_LEADER, 0), ..Self::default() }
    }

    pub fn set_configuration(&mut self, configuration: &EpochConfiguration) {
        self.block_interval_us = configuration.block_interval_us;
        self.rotation_length = configuration.trusted_count.into();
    }

    pub fn record_latency(&mut self, now: Micros, latency_us: Micros) {
        self.latency = ((3 * self.get_latency(now)).saturating_add(latency_us) / 4, now);
    }

    fn get_latency(&self, now: Micros) -> Micros {
        let (latency_us, sampled_at) = self.latency;
        latency_us
            >> (now.saturating_sub(sampled_at) / LATENCY_HALF_LIFE_US.max(latency_us)).min(32)
    }

    /// Keeps the stall of a view that a lane has blocked from counting against its leader.
    pub fn end_term(&mut self) {
        self.term.0 = NO_LEADER;
    }

    pub fn record_lost_view(&mut self, leader: ReplicaId) {
        if let Some(record) = self.records.get_mut(usize::from(leader)) {
            record.is_complaint_due = true;
        }
    }

    /// Charges the time since the previous proposal to the stable leader of `proposal`.
    pub fn record_proposal(&mut self, proposal: ProposalTiming, environment: &Environment) {
        let (leader, ended_at) = (proposal.leader, proposal.proposed_at.max(self.proposed_at));
        let duration_us = ended_at - std::mem::replace(&mut self.proposed_at, ended_at);
        if self.term.0 != leader {
            self.term = (leader, ended_at);
        }
        let bounds = self.compute_bounds(ended_at, leader, environment);
        // Faulty members can delay a takeover, so the wait for a first proposal draws no complaint.
        let wait_us = proposal.unexplained_wait_us.min(ended_at - self.term.1);
        let overdue_us = wait_us.saturating_sub(bounds.limit_us);
        self.check_limit(leader, Sample { ended_at, duration_us, overdue_us }, &bounds);
        let excess_us = proposal.longest_wait_us.saturating_sub(bounds.expected_us);
        let sample = Sample { ended_at, duration_us, overdue_us: excess_us };
        let delay = LeaderDelay { leader, excess_us };
        self.check_expected_delay(delay, sample, &bounds);
        let stall = Sample { overdue_us: if overdue_us > 0 { excess_us } else { 0 }, ..sample };
        if let Some(record) = self.records.get_mut(usize::from(leader))
            && record.stalls.add_sample(stall, bounds.capacity_us)
        {
            self.record_delay(delay);
        }
    }

    /// Charges a wait for `shards` to their lanes, and to `leader` if one of those is its own or is
    /// delayed, or if no lane can be blamed. Returns the lanes to report.
    pub fn record_shard_wait(
        &mut self,
        now: Micros,
        leader: ReplicaId,
        shards: LateShards,
        duration_us: Micros,
        environment: &Environment,
    ) -> ReplicaSet {
        let bounds = self.compute_bounds(now, leader, environment);
        let sample = Sample { ended_at: now, duration_us, overdue_us: duration_us };
        if shards.exceeds_allowance {
            self.check_limit(leader, sample, &bounds);
        }
        // A correct leader stops proposing a lane's uncertified tips once they make voters wait.
        if shards.has_delayed_lane
            || shards.has_unattributed_batch
            || shards.undelayed_lanes.contains(leader)
        {
            let delay = LeaderDelay { leader, excess_us: shards.excess_us };
            self.check_expected_delay(delay, sample, &bounds);
        }
        let fills_bucket = |&lane: &ReplicaId| {
            let bucket = self.shard_waits.get_mut(usize::from(lane));
            bucket.is_some_and(|bucket| bucket.add_sample(sample, bounds.capacity_us))
        };
        shards.undelayed_lanes.list_members().filter(fills_bucket).collect()
    }

    fn check_expected_delay(&mut self, delay: LeaderDelay, sample: Sample, bounds: &Bounds) {
        if let Some(record) = self.records.get_mut(usize::from(delay.leader))
            && record.beyond_expected.add_sample(sample, bounds.capacity_us)
        {
            self.record_delay(delay);
        }
    }

    fn record_delay(&mut self, delay: LeaderDelay) {
        self.unreported_delay
            .take_if(|other| other.leader != delay.leader || other.excess_us < delay.excess_us);
        self.unreported_delay.get_or_insert(delay);
    }

    /// Charges a rotating leader's proposal, which stands for all the turns of one rotation.
    pub fn record_rotation_delay(
        &mut self,
        now: Micros,
        leader: ReplicaId,
        delay_us: Micros,
        environment: &Environment,
    ) {
        let bounds = self.compute_bounds(now, leader, environment);
        let duration_us = bounds.limit_us.max(delay_us) * self.rotation_length;
        let overdue_us = if delay_us > bounds.limit_us { duration_us } else { 0 };
        self.check_limit(leader, Sample { ended_at: now, duration_us, overdue_us }, &bounds);
    }

    fn check_limit(&mut self, leader: ReplicaId, sample: Sample, bounds: &Bounds) {
        if let Some(record) = self.records.get_mut(usize::from(leader))
            && record.beyond_limit.add_sample(sample, bounds.capacity_us)
        {
            record.beyond_limit.level_us = 0;
            (record.exceeded_limit_at, record.is_complaint_due) = (Some(sample.ended_at), true);
        }
    }

    /// A correct leader usually has a quorum of acks when this replica does, and at worst half a
    /// round trip later. Its proposal arrives one block interval and half a round trip after that.
    fn compute_bounds(&self, now: Micros, leader: ReplicaId, environment: &Environment) -> Bounds {
        let quorum_round_trip = environment.get_quorum_round_trip();
        // A leader can inflate its own round trip, but not the quorum's.
        let round_trip =
            environment.get_round_trip(leader).clamp(quorum_round_trip, 3 * quorum_round_trip);
        // Overload delays every step, so a slow leader must explain half of the whole delay.
        let least_bound = self.get_latency(now).saturating_sub(quorum_round_trip * 5 / 2) / 2;
        let cpu_slack = Micros::from(environment.cpu_permille.saturating_sub(600)) * 250;
        let doubling_count = self.count_slack_doublings(now);
        let compute_bound = |network_delay: Micros, slack: Micros| {
            (network_delay + self.block_interval_us + ((slack + cpu_slack) << doubling_count))
                .max(least_bound)
        };
        let sync_us = environment.sync_us;
        Bounds {
            expected_us: compute_bound(round_trip / 2, EXPECTED_SLACK_US + 2 * sync_us),
            limit_us: compute_bound(round_trip, MAX_SLACK_US + 4 * sync_us),
            capacity_us: MIN_CAPACITY_US.max(CAPACITY_ROUND_TRIPS * quorum_round_trip),
        }
    }

    /// Counts the leaders beyond f that were slow within one second for each member. One of those
    /// is correct, so the limit is too low.
    fn count_slack_doublings(&self, now: Micros) -> usize {
        let replica_count = self.records.len();
        let times = self.records.iter().filter_map(|record| record.exceeded_limit_at);
        let slow_count = times.filter(|time| time + replica_count as Micros * SECOND > now).count();
        slow_count.saturating_sub(get_fault_bound(replica_count)).min(MAX_SLACK_DOUBLING_COUNT)
    }

    /// Returns the leaders to complain about, each at most once in an epoch.
    pub fn take_complaints(&mut self, epoch: Epoch) -> impl Iterator<Item = ReplicaId> {
        (0..).zip(&mut self.records).filter_map(move |(leader, record)| {
            (std::mem::take(&mut record.is_complaint_due)
                && record.complained_in.replace(epoch) != Some(epoch))
            .then_some(leader)
        })
    }

    /// Returns the leader that was persistently later than expected since the previous call.
    pub fn take_delay(&mut self, now: Micros) -> Option<LeaderDelay> {
        let mut delay = self.unreported_delay.take()?;
        let exceeded_limit_at = self.records[usize::from(delay.leader)].exceeded_limit_at;
        if exceeded_limit_at.is_none_or(|time| time + LIMIT_MEMORY_US < now) {
            delay.excess_us = delay.excess_us.min(MAX_EXPLAINED_EXCESS_US);
        }
        Some(delay)
    }
}

//! Replays one block: for each step, when each member has the messages that it waits for.

use wulan_types::{
    EpochConfiguration, Micros, ProtocolKind, ReplicaId, TipMode, get_fault_bound, get_quorum,
};

use super::jitter::{Jitter, Step};
use crate::arm::Arm;
use crate::conditions::Conditions;
use crate::links::DelayMatrix;
use crate::reports::MAX_DELAY_US;
use crate::statistics::select_rank;

/// Decoding, verifying and signing in one protocol step.
const STEP_PROCESSING_US: u32 = 300;
/// Below this many requests a second, over 1% of them find the rounds of `leaderless` stopped.
const MIN_ROUND_RATE: u32 = 20;

/// A time for each member, in microseconds. No sum of clipped delays overflows it.
pub(crate) type Times = Vec<u32>;

#[derive(Clone, Copy)]
pub(crate) struct Replay<'a> {
    pub conditions: &'a Conditions,
    pub delays: &'a DelayMatrix,
    /// How much later than its links explain each member votes.
    pub voter_delays_us: &'a [u32],
    active_lanes: &'a [ReplicaId],
    fast_path_wait_us: u32,
    jitter: Jitter,
}

/// Returns the tail of a request's wait for its batch, and under a leader also for a proposal.
pub(super) fn predict_timer_wait(arm: Arm, interval_us: Micros) -> u32 {
    let interval_us = interval_us.min(MAX_DELAY_US.into()) as u32;
    if arm.is_leaderless() { interval_us } else { interval_us * 3 / 2 }
}

/// The first round of votes. Times are since the proposal, or without a leader since the sealing.
pub(crate) struct FirstRound {
    leader_order: Vec<usize>,
    /// When each member sends its vote.
    pub voted_at: Times,
    /// When each member has a quorum of votes.
    pub prepared_at: Times,
}

impl<'a> Replay<'a> {
    /// Creates a replay without jitter, over the links' upper bounds.
    pub fn new(
        conditions: &'a Conditions,
        voter_delays_us: &'a [u32],
        active_lanes: &'a [ReplicaId],
        fast_path_wait_us: Micros,
    ) -> Self {
        Self {
            conditions,
            delays: &conditions.links.upper,
            voter_delays_us,
            active_lanes,
            fast_path_wait_us: fast_path_wait_us.min(MAX_DELAY_US.into()) as u32,
            jitter: Jitter::default(),
        }
    }

    pub(super) fn add_jitter(self, jitter: Jitter) -> Self {
        Self { jitter, ..self }
    }

    pub fn use_lower_bounds(&self) -> Self {
        Self { delays: &self.conditions.links.lower, ..*self }
    }

    fn get_size(&self) -> usize {
        self.delays.get_size()
    }

    fn get_step_time(&self) -> u32 {
        self.conditions.sync_us + STEP_PROCESSING_US
    }

    /// Returns when `receiver` has `count` of the messages that members send at `sent_at`.
    fn gather_at(&self, sent_at: &[u32], receiver: usize, count: usize) -> u32 {
        let mut arrivals = [0; wulan_types::MAX_REPLICAS];
        let arrivals = &mut arrivals[..sent_at.len()];
        for ((arrival, sent), delay) in
            arrivals.iter_mut().zip(sent_at).zip(self.delays.get_row(receiver))
        {
            *arrival = sent + delay;
        }
        if count == arrivals.len() {
            return arrivals.iter().copied().max().unwrap_or(0);
        }
        select_rank(arrivals, count)
    }

    fn gather_everywhere(&self, sent_at: &[u32], count: usize) -> Times {
        (0..self.get_size()).map(|receiver| self.gather_at(sent_at, receiver, count)).collect()
    }

    fn broadcast_from(&self, sender: usize, sent_at: u32) -> Times {
        self.delays.get_row(sender).iter().map(|delay| sent_at + delay).collect()
    }

    fn add_voting_time(&self, step: Step, received_at: &[u32]) -> Times {
        let compute_vote_time = |(voter, received): (usize, &u32)| {
            received
                + self.get_step_time()
                + self.voter_delays_us[voter].saturating_sub(self.jitter.host_jitter_us)
                + self.jitter.sample_delay(step, voter, self.get_size())
        };
        received_at.iter().enumerate().map(compute_vote_time).collect()
    }

    /// Returns the tail cost of loss for a step that needs all of `message_count` messages. Lossy
    /// links send them twice. A failure rate of 1% puts a whole retransmission into p99.
    fn compute_loss_penalty(&self, message_count: usize) -> u32 {
        let loss_ppm = u64::from(self.conditions.loss_ppm);
        let failure_ppm = (loss_ppm * loss_ppm / 1_000_000 * message_count as u64).min(10_000);
        (u64::from(self.conditions.least_round_trip_us) * failure_ppm / 10_000) as u32
    }

    /// Returns the voter delay that a quorum does not exceed, so f members cannot raise it at will.
    pub fn compute_host_jitter(&self) -> u32 {
        select_rank(&mut self.voter_delays_us.to_vec(), get_quorum(self.get_size()))
    }

    /// Returns when each member holds a round of every active lane.
    fn predict_complete_rounds(&self) -> Times {
        let sample_batch = |&lane: &ReplicaId| {
            let lane = usize::from(lane);
            // A host far noisier than the others delays every bank, and no lead makes up for that.
            let noise_us =
                self.voter_delays_us[lane].saturating_sub(2 * self.jitter.host_jitter_us);
            (lane, 2 * noise_us + self.jitter.sample_delay(Step::Batch, lane, self.get_size()))
        };
        let batches = Vec::from_iter(self.active_lanes.iter().map(sample_batch));
        let compute_last_arrival = |voter: usize| {
            let delays = self.delays.get_row(voter);
            batches.iter().map(|&(lane, sent_at)| sent_at + delays[lane]).max().unwrap_or(0)
        };
        (0..self.get_size()).map(compute_last_arrival).collect()
    }

    /// The result is the same for all arms with a leader.
    pub fn predict_first_round(&self, arm: Arm, leader_order: &[ReplicaId]) -> FirstRound {
        let leader_order: Vec<_> = leader_order.iter().map(|&id| usize::from(id)).collect();
        let voted_at = match arm.is_leaderless() {
            true => self.add_voting_time(Step::Prepare, &self.predict_complete_rounds()),
            false => self.add_voting_time(Step::Prepare, self.delays.get_row(leader_order[0])),
        };
        let prepared_at = self.gather_everywhere(&voted_at, get_quorum(self.get_size()));
        FirstRound { leader_order, voted_at, prepared_at }
    }

    /// Returns when each member commits, after the proposal.
    fn predict_commits(&self, arm: Arm, round: &FirstRound) -> Times {
        let quorum = get_quorum(self.get_size());
        let predict_two_rounds = || {
            self.gather_everywhere(&self.add_voting_time(Step::Commit, &round.prepared_at), quorum)
        };
        match arm.protocol {
            ProtocolKind::Pbft | ProtocolKind::Prime => predict_two_rounds(),
            ProtocolKind::Zyzzyva | ProtocolKind::Leaderless => {
                let wait = if arm.waits_for_fast_path { self.fast_path_wait_us } else { 0 };
                let sender_count = if arm.is_leaderless() { self.active_lanes.len() } else { 1 };
                let penalty = self.compute_loss_penalty(sender_count * self.get_size());
                let fast_commits = self.gather_everywhere(&round.voted_at, self.get_size());
                (fast_commits.iter().zip(predict_two_rounds()))
                    .map(|(fast, slow)| (fast + penalty).min(slow + wait))
                    .collect()
            }
            ProtocolKind::Sbft => self.predict_collected_commits(round),
            ProtocolKind::CheapBft => self.predict_active_commits(round),
            ProtocolKind::HotStuff2 => {
                // A batch waits up to one round for a proposal, and commits two rounds after it.
                let leader = self.find_worst_rotating_member(round);
                let voted_at = self.add_voting_time(Step::Prepare, self.delays.get_row(leader));
                let round_time = self.gather_at(&voted_at, leader, quorum) + self.get_step_time();
                self.broadcast_from(leader, 3 * round_time + self.compute_loss_penalty(3))
            }
        }
    }

    /// The tail of a rotating role comes from its least central member.
    fn find_worst_rotating_member(&self, round: &FirstRound) -> usize {
        let members = round.leader_order[..get_quorum(self.get_size())].iter().copied();
        members
            .max_by_key(|&member| (self.conditions.quorum_round_trips_us[member], member))
            .unwrap_or(0)
    }

    fn predict_collected_commits(&self, round: &FirstRound) -> Times {
        let (collector, size) = (self.find_worst_rotating_member(round), self.get_size());
        let fast_at =
            self.gather_at(&round.voted_at, collector, size) + self.compute_loss_penalty(2 * size);
        let prepared_at = round.prepared_at[collector] + self.get_step_time();
        let voted_at =
            self.add_voting_time(Step::Commit, &self.broadcast_from(collector, prepared_at));
        let slow_at = self.gather_at(&voted_at, collector, get_quorum(size));
        let sent_at = fast_at.min(slow_at + self.fast_path_wait_us) + self.get_step_time();
        self.broadcast_from(collector, sent_at)
    }

    fn predict_active_commits(&self, round: &FirstRound) -> Times {
        let quorum = get_quorum(self.get_size());
        let gather_active = |sent_at: &[u32]| -> Times {
            let compute_last_arrival = |receiver: usize| {
                let delays = self.delays.get_row(receiver);
                let active = round.leader_order[..quorum].iter();
                active.map(|&member| sent_at[member] + delays[member]).max().unwrap_or(0)
            };
            let penalty = self.compute_loss_penalty(quorum * quorum);
            (0..self.get_size()).map(|receiver| compute_last_arrival(receiver) + penalty).collect()
        };
        gather_active(&self.add_voting_time(Step::Commit, &gather_active(&round.voted_at)))
    }

    /// Returns each bank's time from the sealing of a batch to its block's certificate, without
    /// early receipts and with them.
    pub(super) fn predict_latencies(&self, arm: Arm, leader_order: &[ReplicaId]) -> [Times; 2] {
        let round = self.predict_first_round(arm, leader_order);
        let committed_at = self.predict_commits(arm, &round);
        let signed_at = self.gather_everywhere(&committed_at, get_fault_bound(self.get_size()) + 1);
        let latencies = (0..self.get_size()).map(|bank| {
            // The owner, each voter twice and the signers each sync once.
            let early_us = self.predict_inclusion(arm, bank, round.leader_order[0])
                + committed_at[bank]
                + 4 * self.get_step_time();
            (early_us + signed_at[bank].saturating_sub(committed_at[bank]), early_us)
        });
        latencies.collect::<(Times, Times)>().into()
    }

    /// Returns how long a batch of `lane` takes to enter a proposal or a round.
    fn predict_inclusion(&self, arm: Arm, lane: usize, leader: usize) -> u32 {
        if arm.is_leaderless() {
            let is_forwarded = !self.active_lanes.contains(&(lane as ReplicaId));
            let (round_trip_us, typical_us) =
                (self.delays.compute_quorum_round_trip(lane), self.conditions.least_round_trip_us);
            // A member that votes late must not choose the protocol for all, so only its distance counts.
            let forward_us =
                match self.voter_delays_us[lane] > typical_us / 4 + self.jitter.host_jitter_us {
                    true => round_trip_us.saturating_sub(typical_us) / 2,
                    false => round_trip_us / 2 + self.jitter.batch_us + self.get_step_time(),
                };
            return forward_us * u32::from(is_forwarded);
        }
        let delays = self.delays.get_row(lane);
        let available_at = match arm.tip_mode {
            TipMode::Optimistic => delays[leader],
            TipMode::Certified => self.gather_at(delays, leader, get_quorum(self.get_size())),
        };
        available_at + self.get_step_time() + self.jitter.batch_us
    }

    /// Returns what stopped rounds add to the tail: one delay to wake the other lanes, and one for
    /// lanes that then look late.
    pub(super) fn predict_restart(&self, arm: Arm) -> u32 {
        let is_stopped = arm.is_leaderless() && self.conditions.requests_per_s < MIN_ROUND_RATE;
        u32::from(is_stopped) * self.conditions.least_round_trip_us
    }

    /// Returns each bank's latency under `configuration`, from a request's arrival to its receipt.
    pub fn replay_configuration(&self, configuration: &EpochConfiguration) -> Times {
        let arm = Arm::from_configuration(configuration);
        let timer_us = predict_timer_wait(arm, configuration.block_interval_us);
        let latencies = self.predict_latencies(arm, &configuration.leader_order);
        let latencies = &latencies[usize::from(configuration.uses_early_receipts())];
        latencies.iter().map(|latency_us| latency_us + timer_us).collect()
    }
}

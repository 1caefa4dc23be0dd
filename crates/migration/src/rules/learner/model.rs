//! Predicts each bank's latency from the link delays, by order statistics over quorums.
//!
//! It knows nothing of queues. Rewards supply the rest.

use wulan_types::{
    Leadership, ProtocolKind, ReplicaId, Replication, TipMode, get_fault_bound, get_quorum,
};

use crate::rules::learner::arm::Arm;
use crate::rules::learner::conditions::Conditions;
use crate::rules::learner::links::DelayMatrix;
use crate::rules::learner::reports::MAX_DELAY_US;
use crate::rules::learner::statistics::select_rank;

/// Decoding, verifying and signing in one protocol step.
const STEP_PROCESSING_US: u32 = 300;

/// The leader is taken to be a holder of every batch from this round trip on, or up to this
/// utilisation of the links. That approximates the mempool's local rule.
const HOLDING_LEADER_ROUND_TRIP_US: u32 = 120_000;
const HOLDING_LEADER_PERMILLE: u32 = 400;

/// A time for each member, in microseconds. No sum of clipped delays overflows it.
pub(crate) type Times = Vec<u32>;

#[derive(Clone, Copy)]
pub(crate) struct Model<'a> {
    pub conditions: &'a Conditions,
    pub delays: &'a DelayMatrix,
    /// How much later than its links explain each member votes.
    pub voter_delays_us: &'a [u32],
    pub active_lanes: &'a [ReplicaId],
    pub block_interval_us: u32,
    pub fast_path_wait_us: u32,
}

/// The first round of votes. Times are since the proposal, or without a leader since the sealing.
pub(crate) struct FirstRound {
    leader_order: Vec<usize>,
    /// When each member sends its vote.
    pub voted_at: Times,
    /// When each member has a quorum of votes.
    pub prepared_at: Times,
}

impl Model<'_> {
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

    fn add_voting_time(&self, received_at: &[u32]) -> Times {
        (received_at.iter().zip(self.voter_delays_us))
            .map(|(received, delay)| received + self.get_step_time() + delay)
            .collect()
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

    /// Returns when each member holds a round of every active lane. A slow member seals its rounds
    /// early, so its delay affects only its own requests, as under a leader.
    fn predict_complete_rounds(&self) -> Times {
        let compute_last_arrival = |voter: usize| {
            let (lanes, delays) = (self.active_lanes.iter(), self.delays.get_row(voter));
            lanes.map(|&lane| delays[usize::from(lane)]).max().unwrap_or(0)
        };
        (0..self.get_size()).map(compute_last_arrival).collect()
    }

    /// The result is the same for all arms with a leader.
    pub fn predict_first_round(&self, arm: Arm, leader_order: &[ReplicaId]) -> FirstRound {
        let leader_order: Vec<_> = leader_order.iter().map(|&id| usize::from(id)).collect();
        let voted_at = match arm.is_leaderless() {
            true => self.add_voting_time(&self.predict_complete_rounds()),
            false => self.add_voting_time(self.delays.get_row(leader_order[0])),
        };
        let prepared_at = self.gather_everywhere(&voted_at, get_quorum(self.get_size()));
        FirstRound { leader_order, voted_at, prepared_at }
    }

    /// Returns when each member commits, after the proposal.
    fn predict_commits(&self, arm: Arm, round: &FirstRound) -> Times {
        let quorum = get_quorum(self.get_size());
        let predict_two_rounds =
            || self.gather_everywhere(&self.add_voting_time(&round.prepared_at), quorum);
        match arm.protocol {
            ProtocolKind::Pbft | ProtocolKind::Prime => predict_two_rounds(),
            ProtocolKind::Zyzzyva | ProtocolKind::Leaderless => {
                let wait = if arm.waits_for_fast_path { self.fast_path_wait_us } else { 0 };
                let penalty = self.compute_loss_penalty(self.get_size());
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
                let voted_at = self.add_voting_time(self.delays.get_row(leader));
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
        let voted_at = self.add_voting_time(&self.broadcast_from(collector, prepared_at));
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
        gather_active(&self.add_voting_time(&gather_active(&round.voted_at)))
    }

    /// Returns how long after its sealing `receiver` has a quorum of acks for a batch of `lane`.
    pub fn predict_certification(&self, lane: usize, receiver: usize) -> u32 {
        self.gather_at(self.delays.get_row(lane), receiver, get_quorum(self.get_size()))
    }

    /// Returns how long after its sealing `leader` may propose a batch of `lane`.
    pub fn predict_availability(&self, tip_mode: TipMode, lane: usize, leader: usize) -> u32 {
        match tip_mode {
            TipMode::Optimistic => self.delays.get_row(lane)[leader],
            TipMode::Certified => self.predict_certification(lane, leader) + STEP_PROCESSING_US,
        }
    }

    /// Returns each bank's tail latency from the sealing of a batch to its block's certificate.
    pub fn predict_latencies(&self, arm: Arm, round: &FirstRound) -> Times {
        let committed_at = self.predict_commits(arm, round);
        let signed_at = self.gather_everywhere(&committed_at, get_fault_bound(self.get_size()) + 1);
        // The owner, each voter twice and the signers each sync once.
        let shared_us = 4 * self.get_step_time() + self.predict_holder_wait(arm);
        (0..self.get_size())
            .map(|bank| {
                let ordered_at = self.predict_inclusion(arm, bank, round.leader_order[0]);
                ordered_at + committed_at[bank].max(signed_at[bank]) + shared_us
            })
            .collect()
    }

    /// Returns how long a request in `lane` waits for a proposal or a round.
    fn predict_inclusion(&self, arm: Arm, lane: usize, leader: usize) -> u32 {
        if !arm.is_leaderless() {
            self.predict_availability(arm.tip_mode, lane, leader)
                + self.get_step_time()
                + self.block_interval_us
        } else if self.active_lanes.contains(&(lane as ReplicaId)) {
            self.block_interval_us
        } else {
            self.delays.compute_quorum_round_trip(lane) + 2 * self.block_interval_us
        }
    }

    /// Returns the wait for the holders' acks, without which nobody acks a compact batch.
    pub fn predict_holder_wait(&self, arm: Arm) -> u32 {
        let processing_us = self.get_step_time() + self.block_interval_us / 2;
        let is_leader_holder = self.conditions.least_round_trip_us >= HOLDING_LEADER_ROUND_TRIP_US
            || self.conditions.egress_permille <= HOLDING_LEADER_PERMILLE;
        match (arm.replication, arm.tip_mode) {
            (Replication::Full, _) => 0,
            // Each member verifies its own shard, and the owner encodes during its sync.
            (Replication::Coded, _) if !self.conditions.are_batches_partial => 0,
            // The acks travel while the proposal does.
            (Replication::Partial | Replication::Coded, TipMode::Optimistic)
                if arm.protocol.get_leadership() == Leadership::Stable && is_leader_holder =>
            {
                processing_us
            }
            (Replication::Partial | Replication::Coded, _) => {
                processing_us + self.conditions.least_round_trip_us / 2
            }
        }
    }

    /// Returns the latency of the worst live bank. Inactive lanes count only if they show in p99.
    pub fn predict_worst_latency(&self, arm: Arm, round: &FirstRound) -> u32 {
        let request_counts = &self.conditions.lane_request_counts;
        let active_counts = self.active_lanes.iter().map(|&lane| request_counts[usize::from(lane)]);
        let counts_all_lanes = !arm.is_leaderless()
            || 100 * active_counts.sum::<u64>() < 99 * request_counts.iter().sum::<u64>() + 100;
        let is_counted = |&(lane, _): &(ReplicaId, u32)| {
            self.conditions.is_live[usize::from(lane)]
                && (counts_all_lanes || self.active_lanes.contains(&lane))
        };
        let latencies = (0..).zip(self.predict_latencies(arm, round)).filter(is_counted);
        latencies.map(|(_, latency)| latency).max().unwrap_or(MAX_DELAY_US)
    }
}

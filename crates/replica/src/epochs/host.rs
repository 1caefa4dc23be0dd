//! What a protocol instance sees of its replica, including the pacing of proposals.

use std::ops::RangeInclusive;

use std::collections::BTreeSet;

use wulan_consensus::{CutStatus, Host, IDLE_INTERVAL, Output, RoundInput, TipRequirement};
use wulan_mempool::Mempool;
use wulan_types::{
    Availability, BatchId, Cut, Environment, EpochConfiguration, LateShards, Leadership,
    MILLISECOND, Micros, ProtocolKind, ReplicaId, ReplicaSet, Slot, Threshold, Tip, TipMode,
};

use crate::Hooks;
use crate::context::Context;
use crate::member_clocks::{ClockRange, select_clock_range};

/// The successors that a chained protocol needs to commit a block.
const CHAIN_LENGTH: u32 = 2;
/// With the view timeout and 8 round trips, this exceeds the protocols' censorship timeout.
const CENSORSHIP_MARGIN: Micros = 400 * MILLISECOND;
/// Rounds continue this long after the last request. A request that has to restart them takes one
/// delay more, as it does under a leader.
const ROUND_IDLE_TIMEOUT: Micros = 500 * MILLISECOND;
/// On short links that delay is small, and the timeout would hold hundreds of empty blocks.
const MAX_IDLE_ROUND_COUNT: u64 = 16;

/// When an instance last saw a proposal, and when its leader may make the next.
#[derive(Default)]
pub(crate) struct Pacer {
    proposed_at: Option<Micros>,
    /// Proposals that a chained protocol still needs to commit its latest payload.
    missing_successor_count: u32,
    /// The same for its latest pending tip, which may be a heartbeat.
    trailing_cut_count: u32,
    /// When an idle interval last ended with nothing to propose.
    skipped_at: Micros,
    pub wake_at: Option<Micros>,
}

impl Pacer {
    pub fn record_proposal(
        &mut self,
        now: Micros,
        protocol: ProtocolKind,
        cut: &Cut,
        has_payload: bool,
    ) {
        self.trailing_cut_count = match protocol.get_leadership() {
            Leadership::Rotating if cut.tips.iter().any(|tip| tip.position > 0) => CHAIN_LENGTH,
            Leadership::Rotating => self.trailing_cut_count.saturating_sub(1),
            Leadership::Stable | Leadership::Fallback => 0,
        };
        self.proposed_at = Some(now);
        self.missing_successor_count = match protocol.get_leadership() {
            Leadership::Rotating if has_payload => CHAIN_LENGTH,
            Leadership::Rotating => self.missing_successor_count.saturating_sub(1),
            Leadership::Stable | Leadership::Fallback => 0,
        };
    }

    /// Returns whether `interval` has passed since the last proposal, and otherwise sets the timer.
    fn wait_for_interval(&mut self, now: Micros, interval: Micros) -> bool {
        self.wake_at = self
            .proposed_at
            .map(|proposed_at| proposed_at + interval)
            .filter(|&due_at| due_at > now);
        self.wake_at.is_none()
    }

    fn wait_for_idle_interval(&mut self, now: Micros) -> bool {
        let skipped = self.skipped_at.saturating_sub(self.proposed_at.unwrap_or(0));
        self.wait_for_interval(now, skipped + IDLE_INTERVAL)
    }
}

pub(crate) struct InstanceHost<'a> {
    pub context: &'a Context,
    pub mempool: &'a mut Mempool,
    pub hooks: &'a mut dyn Hooks,
    pub configuration: &'a EpochConfiguration,
    pub pacer: &'a mut Pacer,
    pub started_at: Micros,
    /// The lowest slot that was not executed at `started_at`.
    pub first_slot: Slot,
    pub executed_slot: Slot,
    /// When a block with requests last executed.
    pub requests_executed_at: Option<Micros>,
    /// When proposals last became void. Until then a leader had no reason to repeat their tips.
    pub voided_at: Micros,
    /// The leaders that lost a view in the previous epoch.
    pub replaced_leaders: Option<&'a BTreeSet<ReplicaId>>,
    /// Whether the next epoch is decided, so that this instance only has to end.
    pub is_closing: bool,
    /// Optimistic if this epoch or the latest one is. A certified closing cut would leave a delay's worth of tips to an
    /// optimistic successor, whose commit may be slower.
    pub tip_mode: TipMode,
    /// The leader of the previous epoch, until that has ended. Its cuts may never execute.
    pub previous_leader: Option<ReplicaId>,
    /// When the next epoch was decided, until the closing cut commits.
    pub closing_since: Option<Micros>,
    pub outputs: Vec<Output>,
}

impl InstanceHost<'_> {
    /// Returns the highest slot that a correct leader can have reached. It may have started half an
    /// epoch earlier, and a voter that started later still gains on it at twice its rate. So no
    /// leader can end an epoch by `block_count` in less than three quarters of `max_duration_us`.
    fn get_last_paced_slot(&self) -> Slot {
        let EpochConfiguration { max_duration_us, block_interval_us, .. } = *self.configuration;
        let allowance = max_duration_us / 2 + 2 * self.context.now.saturating_sub(self.started_at);
        self.first_slot + allowance / block_interval_us.max(1)
    }

    fn create_timestamp(&self) -> Micros {
        let offset = self.find_clock_range().map(|range| range.proposed_offset);
        offset
            .map_or(self.context.get_unix_time(), |own| self.context.now.saturating_add_signed(own))
    }

    fn find_clock_range(&self) -> Option<ClockRange> {
        let Context { keyring, environment, peers, .. } = self.context;
        let offsets = peers.list_clock_offsets(keyring.own_id, environment.clock_offset_us);
        select_clock_range(
            offsets,
            wulan_types::Rules::from_version(self.configuration.rules_version),
        )
    }

    /// Idle lanes answer a decision with a heartbeat. A first cut with only a few would delay the
    /// others by an idle interval, which can make the next decision due, and so on without end.
    fn awaits_first_heartbeats(&self, tips: &[Tip]) -> bool {
        let quorum = self.context.get_committee().get_threshold(Threshold::Liveness);
        self.mempool.get_inputs().is_idle
            && self.pacer.proposed_at.is_none()
            && self.context.now < self.started_at + IDLE_INTERVAL
            && (1..quorum).contains(&self.mempool.count_unproposed_tips(tips))
    }

    fn is_censoring(&self, cut: &Cut) -> bool {
        // The censorship timer restarts with each instance, and a leader can end its epoch sooner
        // than that expires. So a tip that was overdue at the start must be in every cut.
        let round_trip = || self.context.environment.get_quorum_round_trip();
        let due_before =
            self.started_at.saturating_sub(self.configuration.view_timeout_us + CENSORSHIP_MARGIN);
        let omits_tip = |time| self.mempool.omits_tip_due_before(cut, time);
        let is_censoring =
            omits_tip(due_before) && omits_tip(due_before.saturating_sub(8 * round_trip()));
        wulan_types::mark_coverage("cut_without_overdue_tip_is_refused", is_censoring);
        is_censoring
    }
}

impl Host for InstanceHost<'_> {
    fn get_time(&self) -> Micros {
        self.context.now
    }

    fn get_cluster_times(&self) -> Option<RangeInclusive<Micros>> {
        let now = self.context.now;
        let (slowest, fastest) = self.find_clock_range()?.offsets.into_inner();
        Some(now.saturating_add_signed(slowest)..=now.saturating_add_signed(fastest))
    }

    fn get_environment(&self) -> &Environment {
        &self.context.environment
    }

    fn get_silence(&self, peer: ReplicaId) -> Micros {
        if peer == self.context.keyring.own_id {
            return 0;
        }
        self.context.peers.get_silence(self.context.now, peer)
    }

    fn was_replaced(&self, member: ReplicaId) -> bool {
        self.replaced_leaders.is_some_and(|leaders| leaders.contains(&member))
    }

    fn is_previous_epoch_open(&self) -> bool {
        self.previous_leader.is_some()
    }

    fn is_closing(&self) -> bool {
        self.is_closing
    }

    fn get_min_interval(&self) -> Micros {
        self.mempool.get_congestion_interval()
    }

    fn get_claimed_commit_duration(&self) -> Option<Micros> {
        let own_duration = wulan_consensus::estimate_commit_duration(&self.context.environment);
        self.context.peers.find_commit_duration(own_duration)
    }

    fn create_cut(&mut self, requirement: TipRequirement) -> Option<Cut> {
        let now = self.context.now;
        // The next epoch's blocks wait for the closing cut, so it is not paced.
        let interval = match self.is_closing {
            true => 0,
            false => {
                self.configuration.block_interval_us.max(self.mempool.get_congestion_interval())
            }
        };
        if !self.pacer.wait_for_interval(now, self.mempool.round_to_tick(interval)) {
            return None;
        }
        if !self.is_closing && !self.mempool.permits_seal() {
            self.pacer.wake_at = Some(now);
            return None;
        }
        let must_be_available = requirement == TipRequirement::Available;
        let mut tips = self.mempool.get_proposal_tips(now, self.tip_mode, must_be_available);
        if requirement == TipRequirement::Decodable {
            self.mempool.exclude_undecodable_batches(&mut tips);
        }
        let is_needed = self.is_closing
            || self.previous_leader.is_some_and(|leader| leader != self.context.keyring.own_id)
            || self.pacer.missing_successor_count > 0
            || self.mempool.has_unproposed_payload(&tips);
        if !is_needed && !self.pacer.wait_for_idle_interval(now) {
            return None;
        }
        if !is_needed && self.awaits_first_heartbeats(&tips) {
            self.pacer.wake_at = Some(self.started_at + IDLE_INTERVAL);
            return None;
        }
        if !is_needed
            && self.pacer.trailing_cut_count == 0
            && self.mempool.count_unproposed_tips(&tips) == 0
        {
            // Restarting the interval collects the next heartbeats of all lanes in one cut.
            (self.pacer.skipped_at, self.pacer.wake_at) = (now, Some(now + IDLE_INTERVAL));
            return None;
        }
        let cut = Cut {
            proposer: self.context.keyring.own_id,
            tips,
            closes_epoch: self.is_closing,
            timestamp: self.create_timestamp(),
        };
        let cut = self.hooks.adjust_cut(now, cut);
        match cut {
            Some(_) => self.pacer.proposed_at = Some(now),
            None => self.pacer.wake_at = Some(now + 2 * MILLISECOND),
        }
        cut
    }

    fn needs_round(&mut self) -> bool {
        let now = self.context.now;
        let idle_timeout =
            ROUND_IDLE_TIMEOUT.min(MAX_IDLE_ROUND_COUNT * self.configuration.block_interval_us);
        self.is_closing
            || self.requests_executed_at.is_some_and(|time| now < time + idle_timeout)
            || self.mempool.get_backlog_request_count() > 0
            || self.mempool.get_oldest_unproposed_at().is_some()
            || (self.mempool.get_oldest_uncommitted_at().is_some()
                && self.pacer.wait_for_interval(now, IDLE_INTERVAL))
    }

    fn seal_round(&mut self, timely_lanes: ReplicaSet) -> RoundInput {
        let (now, configuration) = (self.context.now, self.configuration);
        self.pacer.proposed_at = Some(now);
        // A timely lane is cited only if its own headers omit a tip, before that counts as censorship.
        let get_citation_age = |lane| match timely_lanes.contains(lane) {
            true => configuration.view_timeout_us / 2,
            false => 0,
        };
        let tips = self.mempool.seal_round(now, self.is_closing, get_citation_age);
        RoundInput {
            tips,
            executed_slot: self.executed_slot,
            is_closing: self.is_closing,
            timestamp: self.create_timestamp(),
        }
    }

    fn get_availability(&self, id: &BatchId) -> Availability {
        self.mempool.get_availability(id)
    }

    fn permits_cut(&self, slot: Slot, cut: &Cut) -> bool {
        slot <= self.get_last_paced_slot() && !self.is_censoring(cut)
    }

    fn omits_overdue_tip(&self, slot: Slot, cut: &Cut) -> bool {
        self.previous_leader.is_none() && slot == self.executed_slot + 1 && self.is_censoring(cut)
    }

    fn check_batches(&mut self, cut: &Cut, status: CutStatus) -> Availability {
        let now = self.context.now;
        if status.is_weakly_certified {
            self.mempool.mark_cut_weakly_certified(now, cut);
        }
        let availability = self.mempool.check_cut(now, cut);
        if status.is_next && availability != Availability::Stored {
            self.mempool.require_cut(now, cut);
        }
        availability
    }

    fn is_cut_available(&self, cut: &Cut) -> bool {
        self.mempool.is_cut_available(cut)
    }

    fn list_withheld_lanes(&self, cut: &Cut, proposal_age: Micros) -> ReplicaSet {
        self.mempool.list_withheld_lanes(cut, proposal_age, &self.configuration.delayed_lanes)
    }

    fn find_late_shards(&self, cut: &Cut, proposal_age: Micros) -> Option<LateShards> {
        self.mempool.find_late_shards(cut, proposal_age, &self.configuration.delayed_lanes)
    }

    fn has_coded_batches(&self) -> bool {
        self.mempool.has_coded_batches()
    }

    fn measure_quorum_lag(&self) -> Micros {
        self.mempool.measure_quorum_lag()
    }

    fn get_oldest_uncommitted_at(&self) -> Option<Micros> {
        // A leader that withholds the closing cut holds up every lane.
        if self.is_closing { self.closing_since } else { self.mempool.get_oldest_uncommitted_at() }
    }

    fn get_oldest_unproposed_at(&self) -> Option<Micros> {
        let oldest_at = self.mempool.get_oldest_unproposed_at().filter(|_| !self.is_closing)?;
        Some(oldest_at.max(self.voided_at))
    }

    fn get_leader_overdue_at(&self) -> Option<Micros> {
        let overdue_at = self.mempool.get_leader_overdue_at().filter(|_| !self.is_closing)?;
        Some(overdue_at.max(self.voided_at))
    }

    /// Only a certified tip counts: its owner could show any other to the voters alone.
    fn is_idle(&self) -> bool {
        let proposed_at = self.pacer.proposed_at.unwrap_or(self.started_at);
        self.context.now > proposed_at + 2 * IDLE_INTERVAL
            && !self.is_closing
            && self.mempool.get_oldest_uncommitted_at().is_none()
    }

    fn emit(&mut self, output: Output) {
        self.outputs.push(output);
    }
}

//! The leaderless protocol: Zyzzyva whose view 0 has no proposals. `docs/leaderless.md` specifies it.
//!
//! Every member signs one header for each round. A replica derives the cut of slot s from the active
//! lanes' headers of round s, and votes for it as for a proposal. It omits a lane that a quorum finds late.
//! Votes, decisions and later views are those of `stable`, and their safety depends on nothing in this module.

mod clock;
mod cut;
mod lag;
mod omission;

use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeInclusive;
use std::sync::Arc;

use wulan_types::{
    Cut, MILLISECOND, Micros, Observation, Recipients, ReplicaId, ReplicaSet, Slot, Threshold,
    VoteKind,
};

use self::clock::RoundClock;
use self::cut::derive_cut;
use self::lag::LagMonitor;
use self::omission::OmissionTally;
use crate::context::{Context, send_after_sync, send_at_once};
use crate::timeouts::MAX_EXTRA_DELAY;
use crate::{Host, Message, Output, RoundContent, RoundHeader, Setup};

/// How many certified rounds still report the lag of late lanes and prove a fork.
const RETAINED_ROUND_COUNT: Slot = 64;
/// A lane has failed once its omitted rounds in one epoch last this long. A pause of a host is shorter.
const FAILURE_DURATION: Micros = 200 * MILLISECOND;
/// The most headers that one message requests.
pub const MAX_FETCHED_HEADERS: usize = 128;

#[derive(Default)]
struct Round {
    /// Each member's first header. Those of active lanes are verified.
    headers: BTreeMap<ReplicaId, Arc<RoundHeader>>,
    /// The voters for another cut that were asked for their headers.
    asked_voters: BTreeSet<ReplicaId>,
    omission: OmissionTally,
}

/// The rounds of one epoch.
pub struct Rounds {
    rounds: BTreeMap<Slot, Round>,
    /// Rounds with a new header of an active lane.
    changed_rounds: BTreeSet<Slot>,
    clock: RoundClock,
    lag_monitor: LagMonitor,
    /// The first round for which a lane may still become late here.
    timed_round: Slot,
    lane_deadline: Option<Micros>,
    /// The rounds whose own vote waits for the agreement on late lanes, and since when.
    withheld_rounds: BTreeMap<Slot, Micros>,
    /// In how many rounds each lane was omitted.
    omission_counts: BTreeMap<ReplicaId, u64>,
    /// The first round that may close the epoch. A leaderless successor orders nothing before it.
    handover_round: Slot,
    closing_round_count: u64,
    fetch_count: usize,
}

fn is_active_lane(context: &Context, lane: ReplicaId) -> bool {
    context.configuration.active_lanes.contains(&lane)
}

fn get_first_retained_round(context: &Context) -> Slot {
    context.get_checkpoint_slot().saturating_sub(RETAINED_ROUND_COUNT) + 1
}

impl Rounds {
    pub fn new(setup: &Setup) -> Self {
        let replica_count = setup.keyring.committee.get_size();
        let interval = setup.configuration.block_interval_us;
        let lead = setup.configuration.get_round_lead(setup.keyring.own_id);
        let first_round_at = setup.first_round_at.unwrap_or(setup.now).saturating_sub(lead);
        Self {
            rounds: BTreeMap::new(),
            changed_rounds: BTreeSet::new(),
            clock: RoundClock::new(replica_count, interval, first_round_at),
            lag_monitor: LagMonitor::new(replica_count, setup.now),
            timed_round: 1,
            lane_deadline: None,
            withheld_rounds: BTreeMap::new(),
            omission_counts: BTreeMap::new(),
            handover_round: 0,
            closing_round_count: 0,
            fetch_count: 0,
        }
    }

    /// Follows the timeouts' latest measurements.
    pub fn update_timing(&mut self, context: &mut Context, host: &dyn Host) {
        self.clock.set_interval(context.timeouts.get_block_interval());
        self.lag_monitor.update_extra_delays(context, host);
        let lag = self.lag_monitor.update_correct_lag(context);
        context.timeouts.set_lane_lag(lag);
    }

    pub fn get_deadline(&self) -> Option<Micros> {
        self.clock.get_deadline().into_iter().chain(self.lane_deadline).min()
    }

    pub fn get_header(&self, round: Slot, lane: ReplicaId) -> Option<&Arc<RoundHeader>> {
        self.rounds.get(&round)?.headers.get(&lane)
    }

    /// Lists the contents of the active lanes' headers, without the lanes in `omitted`.
    fn list_contents(
        &self,
        context: &Context,
        round: Slot,
        omitted: ReplicaSet,
    ) -> impl Iterator<Item = Option<&RoundContent>> {
        let lanes =
            context.configuration.active_lanes.iter().filter(move |&&lane| !omitted.contains(lane));
        lanes.map(move |&lane| Some(&self.get_header(round, lane)?.content))
    }

    fn get_omitted_lanes(&self, context: &Context, round: Slot) -> ReplicaSet {
        self.rounds
            .get(&round)
            .map(|round| round.omission.get_omitted_lanes(context))
            .unwrap_or_default()
    }

    /// Returns the cut of `round`, if its headers are here and a correct lane remains.
    fn derive_round(&self, context: &Context, round: Slot) -> Option<Cut> {
        let omitted = self.get_omitted_lanes(context, round);
        let contents = self.list_contents(context, round, omitted).collect::<Option<Vec<_>>>()?;
        (omitted.is_empty() || contents.len() >= context.get_threshold(Threshold::RoundContent))
            .then(|| derive_cut(&context.configuration, &contents))
    }

    fn store_header(&mut self, context: &Context, header: Arc<RoundHeader>) {
        let (round, lane) = (header.get_round(), header.vote.signer);
        if is_active_lane(context, lane) {
            self.changed_rounds.insert(round);
        }
        self.lag_monitor.add_header(&header);
        self.rounds.entry(round).or_default().headers.insert(lane, header);
    }

    /// Takes an own header from the log.
    pub fn restore_header(&mut self, context: &Context, header: Arc<RoundHeader>) {
        self.clock.skip_rounds(header.get_round());
        self.closing_round_count = header.content.closing_round_count;
        if header.get_round() > context.get_checkpoint_slot() {
            self.store_header(context, header);
        }
    }

    pub fn remove_old_rounds(&mut self, context: &Context) {
        let first_round = get_first_retained_round(context);
        self.rounds = self.rounds.split_off(&first_round);
        self.lag_monitor.remove_rounds_below(first_round);
    }

    /// Signs the own header of the next round, if that is due and at most `last_round`.
    pub fn seal_round(
        &mut self,
        context: &Context,
        host: &mut dyn Host,
        last_round: Slot,
    ) -> Option<Arc<RoundHeader>> {
        let now = host.get_time();
        self.clock.skip_rounds(context.committed_slot);
        let round = self.clock.get_next_round();
        if !self.clock.is_round_due(now) {
            return None;
        }
        if round > last_round || !(self.clock.count_members_ahead() > 0 || host.needs_round()) {
            self.clock.pause_rounds();
            return None;
        }
        let lead = context.configuration.get_round_lead(context.get_own_id());
        self.clock.advance_round(now, context.timeouts.get_round_trip() / 2 + lead);
        let lanes = context.configuration.active_lanes.iter().copied();
        let input = host
            .seal_round(lanes.filter(|lane| !self.omission_counts.contains_key(lane)).collect());
        self.closing_round_count += u64::from(input.is_closing && round >= self.handover_round);
        let content = RoundContent {
            tips: input.tips,
            executed_slot: input.executed_slot,
            closing_round_count: self.closing_round_count,
            timestamp: input.timestamp,
        };
        let vote = context.sign_vote(VoteKind::Proposal, &content.create_ballot(round));
        let header = Arc::new(RoundHeader { vote, content });
        self.store_header(context, header.clone());
        Some(header)
    }

    /// Takes a header whose round is not above the voting window.
    pub fn handle_header(
        &mut self,
        context: &mut Context,
        host: &mut dyn Host,
        from: ReplicaId,
        header: Arc<RoundHeader>,
    ) {
        let (round, lane) = (header.get_round(), header.vote.signer);
        let (is_active, stored) = (is_active_lane(context, lane), self.get_header(round, lane));
        // The headers of other lanes only measure time, for which the link's authentication suffices.
        let is_useful = match stored {
            None => from == lane || (is_active && lane != context.get_own_id()),
            Some(stored) => {
                is_active && stored.vote.value != header.vote.value && !context.is_violator(lane)
            }
        };
        if !is_useful || round < get_first_retained_round(context) {
            return;
        }
        let (committee, ballot) = (context.get_committee(), header.content.create_ballot(round));
        if header.content.tips.len() > committee.get_size()
            || header.vote.value != context.create_vote(lane, VoteKind::Proposal, &ballot)
            || (is_active && !committee.verify_signed(&header.vote))
        {
            return context.ban_peer(from);
        }
        if let Some(stored) = stored {
            return context.report_equivocation(host, &stored.vote, &header.vote);
        }
        if from == lane {
            // The sample is the time at which this member would seal on the sender's schedule.
            let get_lead = |lane| context.configuration.get_round_lead(lane);
            let delay = host.get_environment().get_round_trip(lane) / 2;
            let time = (host.get_time() + get_lead(lane))
                .saturating_sub(delay + get_lead(context.get_own_id()));
            self.clock.record_sample(lane, round, time);
        }
        context.record_vote(&header.vote);
        self.store_header(context, header);
    }

    /// Returns the cuts of the rounds that have become complete since the previous call.
    pub fn take_cuts(&mut self, context: &Context, host: &mut dyn Host) -> Vec<(Slot, Cut)> {
        self.lag_monitor.record_ready_lanes(context, host);
        let now = host.get_time();
        let timeout = context.timeouts.get_round_trip() + context.timeouts.get_lane_timeout();
        let released_rounds = self.withheld_rounds.extract_if(.., |round, named_at| {
            now >= *named_at + timeout
                || self.rounds.get(round).is_none_or(|round| round.omission.is_final(context))
        });
        self.changed_rounds.extend(released_rounds.map(|(round, _)| round));
        (std::mem::take(&mut self.changed_rounds).into_iter())
            .filter(|round| !self.withheld_rounds.contains_key(round))
            .filter_map(|round| Some((round, self.derive_round(context, round)?)))
            .collect()
    }

    /// Names the late lanes of the next of `open_rounds` that has any, and returns that round. Its
    /// cut is withheld until the members agree, or until unresponsive members must have prevented that.
    pub fn name_late_lanes(
        &mut self,
        context: &Context,
        host: &mut dyn Host,
        open_rounds: RangeInclusive<Slot>,
    ) -> Option<Slot> {
        let now = host.get_time();
        self.lane_deadline = None;
        for round in self.timed_round.max(*open_rounds.start())..=*open_rounds.end() {
            self.lag_monitor.get_quorum_time(round)?;
            let lanes = self.lag_monitor.find_missing_lanes(context, round);
            let compute_deadline = |lane| self.lag_monitor.compute_deadline(context, round, lane);
            self.lane_deadline =
                lanes.list_members().map(compute_deadline).max().filter(|&time| time > now);
            if self.lane_deadline.is_some() {
                return None;
            }
            self.timed_round = round + 1;
            if !lanes.is_empty() {
                self.withheld_rounds.insert(round, now);
                self.add_position(context, host, round, context.get_own_id(), lanes);
                send_at_once(host, Recipients::AllPeers, Message::LateLanes { round, lanes });
                return Some(round);
            }
        }
        None
    }

    /// Records the lanes that `member` finds late for `round`, which is in the voting window.
    pub fn add_position(
        &mut self,
        context: &Context,
        host: &mut dyn Host,
        round: Slot,
        member: ReplicaId,
        late_lanes: ReplicaSet,
    ) {
        let previous_lanes = self.get_omitted_lanes(context, round);
        self.rounds.entry(round).or_default().omission.add_position(context, member, late_lanes);
        for lane in self.get_omitted_lanes(context, round).subtract(previous_lanes).list_members() {
            self.changed_rounds.insert(round);
            let count = self.omission_counts.entry(lane).or_default();
            *count += 1;
            if *count == FAILURE_DURATION.div_ceil(context.configuration.block_interval_us.max(1)) {
                let epoch = context.configuration.epoch;
                host.emit(Output::Observation(Observation::LaneFailure { epoch, lane }));
            }
        }
    }

    /// Sends `peer` those of the requested headers that are verified or own.
    pub fn send_headers(
        &self,
        context: &Context,
        host: &mut dyn Host,
        peer: ReplicaId,
        requested: impl IntoIterator<Item = (Slot, ReplicaId)>,
    ) {
        for (round, lane) in requested.into_iter().take(MAX_FETCHED_HEADERS) {
            if let Some(header) = self.get_header(round, lane)
                && (is_active_lane(context, lane) || lane == context.get_own_id())
            {
                send_after_sync(host, Recipients::One(peer), Message::Round(header.clone()));
            }
        }
    }

    /// Asks up to f + 1 voters for another cut for their headers. Those of a correct one prove a fork,
    /// unless an omission explains the difference.
    pub fn fetch_conflicting_headers(
        &mut self,
        context: &Context,
        host: &mut dyn Host,
        round: Slot,
        voter: ReplicaId,
    ) {
        if self.get_omitted_lanes(context, round).is_empty()
            && let Some(Round { asked_voters, .. }) = self.rounds.get_mut(&round)
            && asked_voters.len() < context.get_threshold(Threshold::CorrectRecipient)
            && asked_voters.insert(voter)
        {
            let lanes = context.configuration.active_lanes.iter();
            let message = Message::FetchRounds(lanes.map(|&lane| (round, lane)).collect());
            send_at_once(host, Recipients::One(voter), message);
        }
    }

    /// Asks f + 1 peers, others in each call, for the late headers of `open_rounds`. Lanes that each
    /// omit a few receivers could otherwise stop every vote, with too few witnesses against any.
    pub fn fetch_late_headers(
        &mut self,
        context: &Context,
        host: &mut dyn Host,
        open_rounds: RangeInclusive<Slot>,
    ) {
        let (now, max_lag) = (host.get_time(), context.timeouts.get_round_allowance() / 2);
        let list_awaited_lanes = |round| {
            let late_lanes = self.lag_monitor.find_late_lanes(context, now, round, max_lag);
            let awaited_lanes = late_lanes.subtract(self.get_omitted_lanes(context, round));
            awaited_lanes.list_members().map(move |lane| (round, lane))
        };
        let missing: Vec<_> = open_rounds
            .flat_map(list_awaited_lanes)
            .filter(|&(round, lane)| self.get_header(round, lane).is_none())
            .take(MAX_FETCHED_HEADERS)
            .collect();
        if missing.is_empty() {
            return;
        }
        let mut peers: Vec<_> = context.keyring.get_peers().collect();
        let peer_count = context.get_threshold(Threshold::CorrectRecipient);
        let offset = self.fetch_count * peer_count % peers.len();
        self.fetch_count += 1;
        peers.rotate_left(offset);
        peers.truncate(peer_count);
        send_at_once(host, Recipients::Many(peers), Message::FetchRounds(missing));
    }

    /// Runs on every tick of view 0, and returns whether to request a view with a leader.
    /// `blocked_round` is the first that lacks the own vote, or whose votes are split.
    pub fn needs_fallback(
        &mut self,
        context: &Context,
        now: Micros,
        blocked_round: Option<Slot>,
    ) -> bool {
        // The agreement on late lanes has an allowance of its own.
        let named_before = now.saturating_sub(context.timeouts.get_round_allowance());
        let blocked_round = blocked_round.filter(|round| {
            self.withheld_rounds.get(round).is_none_or(|&time| time < named_before)
        });
        self.lag_monitor.check_timeout(context, now, blocked_round)
            || context.configuration.active_lanes.iter().any(|&lane| context.is_violator(lane))
    }

    /// Lists the lanes that this replica has seen cause the end of view 0. Half of the allowance
    /// suffices, because a lane that was just in time here may have been late elsewhere.
    pub fn list_failed_lanes(&self, context: &Context, blocked_round: Option<Slot>) -> ReplicaSet {
        let max_lag = context.timeouts.get_round_allowance() / 2;
        let late_lanes = blocked_round
            .map(|round| self.lag_monitor.find_late_lanes(context, Micros::MAX, round, max_lag));
        let active_lanes = context.configuration.active_lanes.iter().copied();
        let failed_lanes = active_lanes.filter(|&lane| context.has_failed(lane)).collect();
        late_lanes.unwrap_or_default().unite(failed_lanes)
    }

    /// Chooses the round that closes this epoch, which `decision_slot` has decided. Returns when that
    /// round is due without a lead, and with it round 1 of a leaderless successor.
    ///
    /// Members execute that slot at different times. Its headers show in which round the last lane
    /// will, so all members choose the same round and none starts late.
    pub fn schedule_successor(&mut self, context: &Context, decision_slot: Slot) -> Option<Micros> {
        let contents = self.list_contents(context, decision_slot, ReplicaSet::default()).flatten();
        let mut lags: Vec<_> =
            contents.map(|content| decision_slot.saturating_sub(content.executed_slot)).collect();
        lags.sort_unstable();
        let max_lag = lags.get(lags.len() / 2)? + self.clock.count_rounds(MAX_EXTRA_DELAY);
        // The successor may need an inactive lane, whose header no member has waited for.
        let has_all_lanes =
            context.configuration.active_lanes.len() == context.get_committee().get_size();
        self.handover_round =
            decision_slot + if has_all_lanes { max_lag.min(*lags.last()?) } else { max_lag };
        let lead = context.configuration.get_round_lead(context.get_own_id());
        Some(self.clock.get_due_time(self.handover_round) + lead)
    }
}

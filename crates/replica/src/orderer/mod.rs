//! The state machine that acks, votes and logs, and the poll that connects its parts.
//!
//! Only this module and its children see the parts together. `Orderer::advance_parts` has the
//! order in which they run.

mod catch_up;
mod cuts;
mod dispatch;
mod execution;
mod history;
mod key_changes;
mod observer;
mod pipeline;
pub(crate) mod recovery;
mod start;
mod status;
mod timers;

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

use wulan_learner::{EpochProgress, Monitor, MonitorOutput};
use wulan_mempool::{AdmissionState, Mempool, Output, TickState};
use wulan_types::{
    Control, Epoch, Evidence, Height, IntervalLimit, Keyring, MILLISECOND, Micros, Observation,
    Participants, Recipients, SECOND, Slot, get_incarnation,
};

use self::timers::{Timer, Timers};
use crate::certifier::Certifier;
use crate::chain::ChainState;
use crate::context::Context;
use crate::epochs::Epochs;
use crate::executor::{Conditions, LedgerSummary, OrderedCut, ServiceStatus};
use crate::handover::HandoverFetch;
use crate::health::HealthMonitor;
use crate::history::History;
use crate::idle::{Activity, EVENT_LEAD, IdleDetector};
use crate::job::Task;
use crate::key_index::KeyIndex;
use crate::membership::Membership;
use crate::path_probe::is_unresponsive;
use crate::peers::{IDLE_PROGRESS_INTERVAL, PEER_DEMAND_INTERVAL, PROGRESS_INTERVAL};

use crate::snapshots::Snapshots;

use crate::tick::{Stage, Ticker};
use crate::transfer::{ChainCheck, Downloader, Purpose, SnapshotFetch, TransferServer};
use crate::{Action, Core, Event, Hooks, PeerMessage, ReplicaState, ReplicaStatus, Tick};

const MAINTENANCE_INTERVAL: Micros = 50 * MILLISECOND;
const MONITOR_INTERVAL: Micros = 5 * MILLISECOND;
/// A replica is behind if f + 1 peers are ahead and its ledger time is this old.
const MAX_LEDGER_AGE: Micros = 2 * SECOND;
/// With four round trips, this exceeds the lag that catch-up alone leaves.
const CATCH_UP_LAG: Micros = SECOND;
struct SealedBatch {
    pub tip: wulan_types::Tip,
    pub sealed_at: Micros,
    pub request_count: u32,
}

/// The half of a [`crate::Replica`] that signs and logs. It never waits for the executor.
pub struct Orderer {
    context: Context,
    membership: Membership,
    mempool: Mempool,
    epochs: Epochs,
    /// The state after the latest logged block. The executor may be ahead of it.
    state: Arc<ChainState>,
    summary: LedgerSummary,
    service_status: ServiceStatus,
    /// What the executor has for the slots above `state`, each with whether it is committed.
    sent_cuts: BTreeMap<(Epoch, Slot), (Arc<OrderedCut>, bool)>,
    sent_conditions: Conditions,
    handled_submission_bytes: u64,
    admission: AdmissionState,
    key_index: KeyIndex,
    certifier: Certifier,

    monitor: Monitor,
    health: HealthMonitor,
    idle: IdleDetector,
    snapshots: Snapshots,
    downloader: Downloader,
    /// Only an observer runs it.
    chain_check: ChainCheck,
    snapshot_fetch: SnapshotFetch,
    handover_fetch: HandoverFetch,
    history: History,
    path_prober: crate::path_probe::PathProber,
    witnessed_votes: crate::witnessed_votes::WitnessedVotes,

    transfer_server: TransferServer,
    /// The count of key changes and the participants that the roster has.
    roster_inputs: Option<(u32, Arc<Participants>)>,
    advertisement_limit: IntervalLimit,
    /// Own batches that are not certified yet.
    sealed_batches: VecDeque<SealedBatch>,
    /// When this process sealed its latest certified batch. That batch's block follows every block
    /// that had a receipt by then, whatever the peers claim.
    caught_up_at: Option<Micros>,
    is_behind: bool,
    declines_batches: bool,
    timers: Timers,
    ticker: Ticker,
    progress_sent_at: Micros,
    /// The `certified_height`, `lacks_history` and `key_change_count` of the latest `Progress` message.
    latest_claim: (Height, bool, u32),
    monitor_limit: IntervalLimit,
    view_change_count: u64,
}

fn create_mempool(context: &Context, state: &ChainState) -> Mempool {
    let mut keyring = context.create_epoch_keyring(state.configuration.epoch);
    // An observer's mempool is never polled, but needs an index.
    keyring.own_id = if context.is_observer() { 0 } else { keyring.own_id };
    let mut mempool =
        Mempool::new(keyring, context.config.mempool.clone(), &state.get_lane_progress());
    mempool.set_configuration(&state.configuration);
    mempool
}

impl Orderer {
    fn new(
        context: Context,
        nonce: wulan_types::Digest,
        state: Arc<ChainState>,
        summary: LedgerSummary,
    ) -> Self {
        let mut orderer = Self {
            membership: Membership::new(nonce, context.get_committee().get_size()),
            mempool: create_mempool(&context, &state),
            advertisement_limit: IntervalLimit::default(),
            epochs: Epochs::new(&state),
            key_index: KeyIndex::default(),
            service_status: ServiceStatus::default(),
            sent_cuts: BTreeMap::new(),
            sent_conditions: Conditions::default(),
            handled_submission_bytes: 0,
            admission: AdmissionState::default(),
            certifier: Certifier::new(state.height, 0),

            monitor: Monitor::new(context.keyring.own_id, state.members.len()),
            health: HealthMonitor::new(state.members.len()),
            idle: IdleDetector::new(state.members.len()),
            snapshots: Snapshots::default(),
            downloader: Downloader::new(Purpose::Execution),
            chain_check: ChainCheck::new(state.members.len()),
            snapshot_fetch: SnapshotFetch::default(),
            handover_fetch: HandoverFetch::default(),
            history: History::default(),
            path_prober: Default::default(),
            witnessed_votes: Default::default(),

            transfer_server: TransferServer::default(),
            roster_inputs: None,
            sealed_batches: VecDeque::new(),
            caught_up_at: None,
            is_behind: false,
            declines_batches: false,
            progress_sent_at: 0,
            latest_claim: (0, true, 0),
            monitor_limit: IntervalLimit::default(),
            timers: Timers::default(),
            ticker: Ticker::default(),
            view_change_count: 0,
            context,
            state,
            summary,
        };
        orderer.publish_keys();
        orderer.follow_executed_keys();
        orderer.follow_generations();
        orderer
    }

    /// Voids the statements of the keys and the incarnations that are known to have ended.
    fn follow_generations(&mut self) {
        let Context { keyring, generations, .. } = &mut self.context;
        generations.raise_peer_keys(keyring);
        for peer in keyring.get_peers() {
            let position = self.state.get_member(peer).executed.position;
            generations.raise_incarnation(peer, get_incarnation(position));
        }
        self.mempool.raise_peer_keys(keyring);
    }

    /// Installs the lab's hooks.
    pub fn set_hooks(&mut self, hooks: Box<dyn Hooks>) {
        self.epochs.hooks = hooks;
    }

    /// Queues `request` for the own lane without any admission check, as a Byzantine member can.
    pub fn submit_unchecked_request(&mut self, now: Micros, request: wulan_types::Request) {
        _ = self.mempool.submit_request(now, self.context.own_bank.unwrap_or_default(), request);
    }

    /// Returns the replica's keys.
    pub fn get_keyring(&self) -> &Keyring {
        &self.context.keyring
    }

    /// Passes on what the mempool and the protocols have produced.
    fn route_outputs(&mut self) {
        let now = self.context.now;
        for observation in self.epochs.observations.drain(..) {
            if matches!(observation, Observation::ViewChange { .. }) {
                self.view_change_count += 1;
                self.idle.record_activity(&self.context);
            }
            self.monitor.record_observation(now, observation);
        }
        for evidence in std::mem::take(&mut self.epochs.evidence) {
            self.submit_evidence(evidence);
        }
        for output in self.mempool.take_outputs() {
            let context = &mut self.context;
            match output {
                Output::Send { to, message } => {
                    context.send_message(to, PeerMessage::Mempool(message))
                }
                Output::SendBatch { to, batch } => self.key_index.send_batch(context, to, batch),
                Output::Persist(batch) => {
                    self.membership.check_batch(context, &batch.header);
                    context.append_batch(batch)
                }
                Output::Verify(batch) => context.actions.push(Action::VerifyBatch(batch)),
                Output::CancelVerification(id) => {
                    context.actions.push(Action::CancelVerification(id))
                }
                Output::VerifyForward { from, requests } => {
                    context.actions.push(Action::VerifyForward { from, requests })
                }
                Output::Code(task) => context.run_task(Task::Code(task)),
                Output::Sealed(batch) => {
                    self.history.reporter.add_sealed_batch(
                        &self.state.history,
                        &self.key_index,
                        &batch,
                    );
                    self.membership.record_sealed_batch(&batch.header.value);
                    self.sealed_batches.push_back(SealedBatch {
                        tip: batch.id.get_tip(),
                        sealed_at: now,
                        request_count: batch.requests.len() as u32,
                    });
                }
                Output::Evidence(evidence) => self.submit_evidence(evidence),
                Output::Observation(observation) => {
                    self.monitor.record_observation(now, observation)
                }
            }
        }
    }

    fn submit_evidence(&mut self, evidence: Evidence) {
        let now = self.context.now;
        if self.state.is_evidence_new(&evidence)
            && self.membership.is_admitted()
            && self
                .context
                .peers
                .get_peer_mut(evidence.get_violator())
                .evidence_limit
                .try_pass(now, PEER_DEMAND_INTERVAL)
        {
            tracing::warn!(
                offender = evidence.get_violator(),
                "a member signed conflicting statements"
            );
            self.mempool.submit_control(now, Control::Evidence(Box::new(evidence)));
        }
    }

    fn poll_protocols(&mut self) {
        if self.context.is_observer() {
            return;
        }
        self.apply_membership();
        let voting_epochs = self.membership.get_voting_epochs(&self.context, &self.state);
        self.epochs.start_protocols(&mut self.context, &mut self.mempool, voting_epochs);
        self.epochs.poll_protocols(&mut self.context, &mut self.mempool);
        let (_, leader, ..) = self.epochs.get_latest_progress();
        self.mempool.update_inputs(|inputs| inputs.leader = Some(leader));
    }

    fn update_lag(&mut self) {
        let age = self.context.get_unix_time().saturating_sub(self.state.ledger_time);
        self.is_behind = age > MAX_LEDGER_AGE + self.idle.get_idle_duration()
            && self.context.is_cluster_above(self.certifier.certified_height + 1);
    }

    /// Returns whether this member waits for the answers to its handshake.
    fn is_starting(&self) -> bool {
        !self.context.is_observer() && self.membership.is_starting()
    }

    /// Does the work that need not run in every poll.
    fn run_periodic_work(&mut self) {
        let now = self.context.now;
        self.update_lag();
        let state = &self.state;
        let max_lag = CATCH_UP_LAG + 4 * self.context.environment.get_quorum_round_trip();
        let block_count = max_lag / self.get_block_interval().max(1);
        let is_catching_up = self.context.is_cluster_above(state.height + block_count);
        self.mempool.update_inputs(|inputs| inputs.is_catching_up = is_catching_up);
        // A fully replicated batch costs as much later, so it is collected until a lane is full.
        let collects_batches = self.mempool.get_replication() == wulan_types::Replication::Full
            && !(self.declines_batches || self.mempool.has_full_lane());
        self.declines_batches = self.is_behind && is_catching_up && !collects_batches;
        if self.declines_batches {
            // No payment passes here, so all capacity is spare for other members that catch up.
            self.context.load_permille = 0;
        }
        if self.is_behind || !self.epochs.is_voting() {
            return;
        }
        self.advertise_rules_version();
        let state = &self.state;
        let (_, leader, started_at, executed_slot) = self.epochs.get_latest_progress();
        let backlog_request_count = self.mempool.get_backlog_request_count();
        let progress = EpochProgress {
            configuration: state.learner.get_configuration(),
            started_at,
            executed_slot,
            leader,
            backlog_request_count,
        };
        for output in self.monitor.poll(now, &progress) {
            let control = match output {
                MonitorOutput::Report(_) | MonitorOutput::DecisionRequest { .. }
                    if self.idle.is_idle() =>
                {
                    None
                }
                MonitorOutput::Report(report) => {
                    let report = self.epochs.hooks.adjust_report(now, &state.learner, report);
                    report.map(|report| Control::Report(self.context.keyring.sign_value(report)))
                }
                MonitorOutput::DecisionRequest { epoch } => {
                    Some(Control::DecisionRequest { epoch })
                }
                MonitorOutput::Complaint { epoch, leader } => {
                    Some(Control::Complaint { epoch, leader })
                }
            };
            if let Some(control) = control {
                self.mempool.submit_control(now, control);
            }
        }
    }

    /// Orders the own supported version until the replicated state has it.
    fn advertise_rules_version(&mut self) {
        let (context, state) = (&self.context, &self.state);
        let version = context.config.supported_rules_version;
        if state.get_member(context.keyring.own_id).advertised_rules_version != version
            && self.advertisement_limit.try_pass(context.now, SECOND)
        {
            self.mempool.submit_control(context.now, Control::SupportedRules(version));
        }
    }

    fn send_progress(&mut self) {
        let now = self.context.now;
        let change_count = self.context.key_history.get_change_count();
        let claim =
            (self.certifier.certified_height, self.history.repair.lacks_history(), change_count);
        if !self.context.is_observer() && (claim != self.latest_claim || !self.idle.is_idle()) {
            self.timers.set_timer(Timer::Progress, Some(self.progress_sent_at + PROGRESS_INTERVAL));
        }
        // Peers repeat key changes until they hear the new count. Joining another broadcast early
        // saves a packet to every peer.
        if self.timers.is_due(Timer::Progress, now)
            || change_count != self.latest_claim.2
            || (now >= self.progress_sent_at + PROGRESS_INTERVAL / 2 && self.has_broadcast())
        {
            let progress = self.create_progress();
            let interval =
                if progress.is_idle { IDLE_PROGRESS_INTERVAL } else { PROGRESS_INTERVAL };
            self.timers.set_timer(Timer::Progress, Some(now + interval));
            (self.progress_sent_at, self.latest_claim) = (now, claim);
            self.context.send_message(Recipients::AllPeers, PeerMessage::Progress(progress));
            let observers = Vec::from_iter(self.context.roster.list_observers());
            if !observers.is_empty() {
                self.context
                    .send_message(Recipients::Nodes(observers), PeerMessage::Progress(progress));
            }
            self.path_prober.send_probes(&mut self.context, self.idle.is_idle());
        }
    }

    /// Runs the parts of a replica that has started.
    ///
    /// The log's order is that of the calls to [`Self::route_outputs`] and of the parts' own
    /// records. A block relies on following the records of its batches.
    fn advance_parts(&mut self) {
        let now = self.context.now;
        // 1. Controls, which the next own batch carries.
        if self.monitor_limit.try_pass(now, MONITOR_INTERVAL) {
            self.run_periodic_work();
        }
        let has_deferred_lookups = self.service_status.has_deferred_lookups;
        self.idle.submit_readings(
            &self.context,
            &mut self.mempool,
            &self.state,
            has_deferred_lookups,
        );
        // 2. Received, verified and synced batches, so that this poll can vote for them.
        self.mempool.process_lanes(now);
        self.route_outputs();
        // 3. Votes, cuts for the executor, and certificates.
        self.advance_pipeline();
        // 4. What depends on the new certified height.
        self.catch_up();
        self.advance_history();
        self.route_outputs();
        // 5. Own batches, forwards and fetches, within the windows that execution has freed.
        self.mempool.poll(now, &mut self.context.fetches.peers);
        self.update_admission();
        self.route_outputs();
    }

    /// Runs the parts once for each stage of the tick that can end in this poll.
    fn advance_tick(&mut self, is_running: bool) {
        loop {
            self.mempool.set_tick(TickState {
                interval: self.ticker.get_tick().interval,
                min_block_interval: self.context.min_block_interval,
                defers_seal: self.ticker.get_stage() != Stage::Sealing,
            });
            if is_running {
                self.advance_parts();
            }
            if !self.ticker.end_pass(self.context.now, &self.context.actions) {
                return;
            }
        }
    }

    /// Returns whether the frame so far sends a packet to about every peer.
    fn has_broadcast(&self) -> bool {
        self.ticker.list_held_actions().chain(&self.context.actions).any(|action| match action {
            Action::Send { message: PeerMessage::Batch(batch), .. } => {
                batch.id.lane == self.context.keyring.own_id
            }
            _ => matches!(action, Action::Send { to: Recipients::AllPeers, .. }),
        })
    }

    /// Adds the acks, and what else can share the frame's packets.
    fn complete_frame(&mut self, is_running: bool) {
        if is_running {
            self.mempool.flush_acks(self.has_broadcast());
            self.route_outputs();
        }
        self.send_progress();
    }

    fn get_block_interval(&self) -> Micros {
        self.state.configuration.block_interval_us.max(self.context.min_block_interval)
    }

    fn check_activity(&mut self) {
        let (context, state) = (&self.context, &self.state);
        let (committee, height) = (context.get_committee(), self.certifier.certified_height);
        let heard_ids =
            || committee.get_ids().filter(|&id| !is_unresponsive(context, context.now, id));
        let own_position = state.get_member(context.keyring.own_id).executed.position;
        let inputs = self.create_health_inputs();
        let activity = Activity {
            // An active replica always has a heartbeat under way, so only a late one counts.
            has_pending_work: self.service_status.pending_request_count > 0
                || if self.idle.is_idle() {
                    state.height > height
                        || self.mempool.get_own_tip().position > own_position
                        || context.is_cluster_above(height)
                } else {
                    self.health.has_stalled_lane(&inputs, context.now)
                },
            needs_time: !self.is_serving()
                || heard_ids().any(|id| inputs.get_claim(id).state != ReplicaState::Voting)
                // Version 5 would date the first request by the idle heartbeats.
                || (state.ledger_time == 0 && !state.get_rules().confirms_first_time)
                || state.is_common_version_rising()
|| state.members.iter().any(|member| member.closed_until > state.ledger_time)
                || (self.summary.next_event_time)
                    .is_some_and(|time| time <= context.get_unix_time() + EVENT_LEAD)
                || state.clocks.find_pending_jump(state.ledger_time).is_some(),
            unresponsive_member_count: committee.get_size() - heard_ids().count(),
            stalled_lane_count: self.health.count_stalled_lanes(&inputs, context.now),
        };
        // Full disks must not stop the median clock while others order requests, which would be refused
        // and retried until the reserve is used up. Once all disks are full, they need time only for a snapshot.
        let active_count = inputs.get_active_members(context.now).get_count();
        let is_clock_needed =
            (1..=committee.get_size() / 2).contains(&active_count) || self.is_pruning_blocked();
        self.mempool.update_inputs(|inputs| inputs.is_clock_needed = is_clock_needed);
        self.idle.check_activity(&mut self.context, &mut self.mempool, state, &activity);
    }

    fn is_serving(&self) -> bool {
        let state = &self.state;
        self.membership.is_admitted()
            && !self.is_behind
            && state.clocks.has_first_time(state.ledger_time)
            && state.get_member(self.context.keyring.own_id).closed_until <= state.ledger_time
    }
}

impl Core for Orderer {
    fn handle_event(&mut self, now: Micros, event: Event) {
        self.dispatch_event(now, event);
    }

    fn poll(&mut self, now: Micros) -> Vec<Action> {
        self.context.now = now;

        self.expire_transfer_requests();

        let is_observer = self.context.is_observer();
        if is_observer {
            self.follow_members()
        } else {
            self.advance_handshake()
        }
        let is_running = !self.membership.is_starting();
        self.ticker.begin_poll(now, self.context.get_tick_interval());
        self.advance_tick(is_running);
        self.update_roster();
        if self.timers.is_due(Timer::Maintenance, now) {
            self.timers.set_timer(Timer::Maintenance, Some(now + MAINTENANCE_INTERVAL));
            if !is_observer {
                self.check_activity();
                self.store_witnessed_votes();
            }
            self.observe_members();
        }
        if self.ticker.get_stage() == Stage::Sending {
            self.complete_frame(is_running);
        }
        for (timer, deadline) in [
            (Timer::Lanes, self.mempool.get_deadline()),
            (Timer::Protocols, self.epochs.get_deadline()),
        ] {
            self.timers.set_timer(timer, deadline.filter(|_| is_running));
        }
        self.timers
            .set_timer(Timer::History, self.history.get_deadline().filter(|_| !self.is_starting()));
        let response_at = self.transfer_server.send_responses(&mut self.context);
        self.timers.set_timer(Timer::Responses, response_at);
        self.flush_inputs();
        let actions = self.ticker.end_poll(std::mem::take(&mut self.context.actions));
        self.context.stop_reason.clone().map_or(actions, |reason| vec![Action::Stop(reason)])
    }

    fn get_deadline(&self) -> Micros {
        self.ticker.get_deadline(self.timers.get_next_deadline()).max(self.context.now + 1)
    }

    fn get_tick(&self) -> Tick {
        self.ticker.get_tick()
    }

    fn get_status(&self, now: Micros) -> ReplicaStatus {
        self.create_status(now)
    }
}

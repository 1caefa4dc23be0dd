//! The core thread. Each iteration handles the queued events, polls the orderer once, and hands its
//! actions to other threads in groups. The orderer's tick decides when it and they run.

use std::sync::Arc;
use std::time::{Duration, Instant};

use crossbeam_channel::Sender;
use wulan_network::Outgoing;
use wulan_replica::{Action, Core, Event, PeerMessage, Priority, Roster, Tick};
use wulan_storage::Log;
use wulan_storage::Storage;
use wulan_types::{Block, Micros, Recipients, Record};

use crate::activity::Counters;
use crate::clock::{Clock, get_unix_time};
use crate::inbox::{Backlog, Inbox, TickPhase};
use crate::key_changes::KeyChangeHandler;
use crate::peers::Peers;
use crate::status::StatusSource;
use crate::terminals::{Reply, SessionRegistry};
use crate::trace::Tracer;
use crate::verifier::work::Work;
use crate::verifier::{MemberWork, Verifier};
use crate::workers::{JobQueues, Recorder, SharedValue};

/// The least time after which an iteration moves on from one peer, so that a flood delays others little.
const PEER_TIME_SLICE: Micros = 300;
const SLOW_ITERATION: Micros = 30_000;
const MAX_LOG_QUEUE_BYTES: u64 = 768 * 1024 * 1024;
const LOG_POLL_INTERVAL: Duration = Duration::from_millis(5);

/// The receivers of the core's actions.
pub(crate) struct Outputs {
    pub peers: Peers,
    pub roster: Arc<Roster>,
    pub key_changes: KeyChangeHandler,
    pub encoder: Sender<(Arc<Roster>, Recipients, PeerMessage)>,
    pub inbox: Arc<Inbox>,
    pub log: Log,
    pub verifier: Arc<Verifier>,
    pub sessions: Arc<SessionRegistry>,
    pub jobs: JobQueues,
    pub recorder: Recorder,
    /// The replayed blocks of a start without space, since `history_file` may be on the same disk.
    pub unrecorded_blocks: Vec<Arc<Block>>,
    pub storage: Arc<Storage>,
    pub reclaimer: Sender<SharedValue>,
    pub counters: Arc<Counters>,
}

impl Outputs {
    /// Returns the messages for the links.
    fn dispatch_actions(&mut self, actions: Vec<Action>) -> Vec<Outgoing> {
        let awaits_space = self.storage.awaits_space();
        if !awaits_space {
            self.key_changes.store_deferred_history();
            for block in self.unrecorded_blocks.drain(..) {
                self.recorder.record_block(block, get_unix_time());
            }
        }
        let (mut records, mut works, mut replies) = (Vec::new(), Vec::new(), Vec::new());
        let (mut messages, mut inputs) = (Vec::new(), Vec::new());
        for action in actions {
            match action {
                Action::Send { to, message }
                    if matches!(message.get_priority(), Priority::Bulk) =>
                {
                    self.count_drop(
                        self.encoder.try_send((self.roster.clone(), to, message)).is_err(),
                    );
                }
                Action::Send { to, message } => {
                    messages.push(self.peers.encode_message(&self.roster, &to, &message))
                }
                Action::Append(record) => {
                    if let Record::Batch(batch) = &record {
                        _ = self.reclaimer.send(batch.clone());
                    }
                    records.push(record);
                }
                Action::VerifyBatch(batch) => works.push(Work::Member(MemberWork::Batch(batch))),
                Action::CancelVerification(id) => self.verifier.cancel_batch(&id),
                Action::VerifyForward { from, requests } => {
                    works.push(Work::Member(MemberWork::Forward { from, requests }));
                }
                Action::Reply { connection, message } => {
                    replies.push(Reply::Message { connection, message });
                }
                Action::Certified(certified) if awaits_space => {
                    self.unrecorded_blocks.push(certified.block.clone());
                }
                Action::Certified(certified) => {
                    _ = self.reclaimer.send(certified.block.clone());
                    self.recorder.record_block(certified.block.clone(), get_unix_time());
                }
                Action::SetAdmission(state) => self.sessions.set_admission(state),
                Action::SetKeyTable(table) => *self.peers.key_table.write() = table,
                Action::SetCommittee(committee) => self.verifier.set_committee(committee),
                Action::SetKeyHistory(history) => self.key_changes.store_history(&history),
                Action::SetRoster(roster) => {
                    self.peers.set_roster(roster.clone());
                    self.roster = roster;
                }
                Action::Run(job) => self.jobs.submit_job(job),
                Action::ToExecutor(input) => inputs.push(input),
                Action::ToOrderer(_)
                | Action::AssignBank { .. }
                | Action::AssignConnection { .. }
                | Action::Resolutions { .. }
                | Action::Receipts { .. } => unreachable!("only the executor serves terminals"),
                Action::Stop(reason) => {
                    crate::process::stop_process("the replica cannot continue", reason)
                }
            }
        }
        if !records.is_empty() {
            self.log.append(records);
        }
        // A query may read a block as soon as the executor knows its certificate.
        if !inputs.is_empty() {
            self.inbox.executor.push_inputs(inputs);
        }
        if !works.is_empty() {
            self.verifier.submit_member_work(&mut works);
        }
        if !replies.is_empty() {
            self.count_drop(!self.sessions.queue_replies(replies));
        }
        messages
    }

    /// Peers and terminals repeat what stays unanswered, so a full queue may drop an output.
    fn count_drop(&self, is_dropped: bool) {
        if is_dropped {
            self.counters.dropped_outputs.inc();
        }
    }
}

/// Returns the time slice of each peer. It grows with the previous iteration's `duration`.
/// Otherwise a core without CPU time would take requests, and leave their votes queued.
pub(crate) fn compute_time_slice(duration: Micros, peer_count: usize) -> Micros {
    PEER_TIME_SLICE.max(duration / 3 / peer_count.max(1) as Micros)
}

pub(crate) struct CoreLoop {
    pub core: Box<dyn Core>,
    pub inbox: Arc<Inbox>,
    pub outputs: Outputs,
    pub status: Arc<StatusSource>,
    pub tracer: Arc<Tracer>,
    pub clock: Clock,
}

impl CoreLoop {
    /// Runs until the inbox is closed, then syncs the log and the history file.
    pub fn run_loop(mut self) {
        let mut backlog = Backlog::default();
        let (mut phase, mut deadline, mut duration) = (TickPhase::Open, Instant::now(), 0);
        while self.inbox.take_events(&mut backlog, phase, deadline) {
            let (started_at, previous_tick) = (self.clock.get_time(), self.core.get_tick());
            let messages = self.run_iteration(&mut backlog, duration);
            self.send_messages(messages, previous_tick, &mut phase);
            deadline = self.clock.convert_deadline(self.core.get_deadline());
            // Rounding must not put a timer of the next tick before that tick's input.
            if let TickPhase::Closed { next_at, .. } = phase
                && self.core.get_deadline() >= self.core.get_tick().next_at
            {
                deadline = deadline.max(next_at);
            }
            self.outputs.counters.core_iterations.inc();
            duration = self.clock.get_time() - started_at;
            self.outputs.counters.core_busy_us.inc_by(duration);
            if duration > SLOW_ITERATION {
                tracing::debug!(duration_us = duration, "an iteration of the core thread was slow");
            }
        }
        self.outputs.peers.network.shut_down();
        self.outputs.log.shut_down();
        self.outputs.recorder.shut_down();
    }

    /// Sends `messages`, and tells the other threads if a tick has started or ended.
    fn send_messages(&self, messages: Vec<Outgoing>, previous_tick: Tick, phase: &mut TickPhase) {
        let (tick, Outputs { peers, verifier, counters, .. }) =
            (self.core.get_tick(), &self.outputs);
        if tick != previous_tick {
            let (interval, next_at) =
                (Duration::from_micros(tick.interval), self.clock.convert_deadline(tick.next_at));
            verifier.pacing.set_tick(interval, next_at);
            *phase = if tick.is_open {
                TickPhase::Open
            } else {
                TickPhase::Closed { next_at, interval }
            };
            if !tick.is_open && tick.interval.max(previous_tick.interval) > 0 {
                counters.ticks.inc();
                counters.tick_interval_us.set(tick.interval as i64);
                return peers.network.end_tick(messages, tick.interval, next_at);
            }
        }
        if !messages.is_empty() {
            peers.network.send(messages);
        }
    }

    fn run_iteration(&mut self, backlog: &mut Backlog, previous_duration: Micros) -> Vec<Outgoing> {
        let mut event_count = backlog.completions.len() as u64;
        let mut cpu_permille = None;
        let mut now = self.clock.get_time();
        let unix_offset = get_unix_time().saturating_sub(now);
        for event in backlog.completions.drain(..) {
            if let Event::Environment(environment) = &event {
                cpu_permille = Some(environment.cpu_permille);
            }
            self.tracer.observe_event(now + unix_offset, &event);
            self.core.handle_event(now, event);
        }
        now = self.clock.get_time();
        let time_slice = compute_time_slice(previous_duration, backlog.sources.len() - 1);
        for events in &mut backlog.sources {
            let slice_end = now + time_slice;
            while now < slice_end
                && let Some(event) = events.pop_front()
            {
                self.tracer.observe_event(now + unix_offset, &event);
                self.core.handle_event(now, event);
                now = self.clock.get_time();
                event_count += 1;
            }
        }
        let actions = self.core.poll(now);
        let polled_at = self.clock.get_time();
        for action in &actions {
            self.tracer.observe_action(now + unix_offset, polled_at + unix_offset, action);
        }
        let messages = self.outputs.dispatch_actions(actions);
        self.outputs.counters.core_events.inc_by(event_count);
        if let Some(cpu_permille) = cpu_permille {
            self.status.publish_status(self.core.get_status(now), cpu_permille, now);
            self.wait_for_log();
        }
        messages
    }

    /// Bounds the queue of the log when the disk is slower than the cluster.
    /// Meanwhile the peers' queues overflow, and the replica catches up later.
    fn wait_for_log(&self) {
        while self.status.storage.get_statistics().queued_bytes > MAX_LOG_QUEUE_BYTES {
            std::thread::sleep(LOG_POLL_INTERVAL);
        }
    }
}

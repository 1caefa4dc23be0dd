//! The executor's thread. It follows no tick: it serves terminals between any two blocks.

use std::sync::Arc;
use std::time::Instant;

use wulan_replica::{Action, Event, ExecutorCore};
use wulan_types::Micros;

use crate::activity::Counters;
use crate::clock::Clock;
use crate::executor_inbox::ExecutorBacklog;
use crate::inbox::Inbox;
use crate::terminals::{Reply, SessionRegistry};
use crate::trace::Tracer;
use crate::workers::JobQueues;

/// The least time after which an iteration moves on from terminals' messages to the next block.
const TERMINAL_TIME_SLICE: Micros = 1_500;

pub(crate) struct ExecutorLoop {
    pub executor: Box<dyn ExecutorCore>,
    pub inbox: Arc<Inbox>,
    pub sessions: Arc<SessionRegistry>,
    pub jobs: JobQueues,
    pub tracer: Arc<Tracer>,
    pub counters: Arc<Counters>,
    pub clock: Clock,
}

impl ExecutorLoop {
    /// Runs until the inbox is closed.
    pub fn run_loop(mut self) {
        let (mut backlog, mut deadline, mut duration) =
            (ExecutorBacklog::default(), Instant::now(), 0);
        while self.inbox.executor.take_events(&mut backlog, deadline) {
            let started_at = self.clock.get_time();
            // The slice grows with the blocks, whose size grows with the terminals' rate.
            let now = self.handle_events(&mut backlog, TERMINAL_TIME_SLICE.max(duration / 2));
            let actions = self.executor.poll(now);
            self.dispatch_actions(actions);
            let actions = self.executor.execute_block(self.clock.get_time());
            self.dispatch_actions(actions);
            deadline = self.clock.convert_deadline(self.executor.get_deadline());
            duration = self.clock.get_time() - started_at;
            self.counters.executor_busy_us.inc_by(duration);
        }
    }

    /// Handles the local events, and the terminals' for `time_slice`. Returns the time after them.
    fn handle_events(&mut self, backlog: &mut ExecutorBacklog, time_slice: Micros) -> Micros {
        let offset_us = self.clock.measure_unix_offset();
        self.executor.set_clock_offset(offset_us);
        let mut now = self.clock.get_time();
        backlog.local_events.drain(..).for_each(|event| self.executor.handle_event(now, event));
        now = self.clock.get_time();
        let slice_end = now + time_slice;
        while now < slice_end
            && let Some(event) = backlog.terminal_events.pop_front()
        {
            self.tracer.observe_event(now.saturating_add_signed(offset_us), &event);
            self.executor.handle_event(now, event);
            now = self.clock.get_time();
        }
        now
    }

    fn dispatch_actions(&self, actions: Vec<Action>) {
        let (mut outputs, mut replies) = (Vec::new(), Vec::new());
        for action in actions {
            match action {
                Action::ToOrderer(output) => outputs.push(Event::FromExecutor(output)),
                Action::Run(job) => self.jobs.submit_job(job),
                Action::Reply { connection, message } => {
                    replies.push(Reply::Message { connection, message });
                }
                Action::AssignBank { connection, bank } => {
                    replies.push(Reply::Bank { connection, bank });
                }
                Action::AssignConnection { connection, reader } => {
                    replies.push(Reply::Assignment { connection, reader });
                }
                Action::Receipts { block, recipients } => {
                    replies.push(Reply::Receipts { block, recipients });
                }
                Action::Resolutions { block, recipients } => {
                    replies.push(Reply::Resolutions { block, recipients });
                }
                _ => unreachable!("only the orderer has the log and the links"),
            }
        }
        if !outputs.is_empty() {
            self.inbox.push_completions(outputs);
        }
        // Terminals repeat what stays unanswered, so a full queue may drop replies.
        if !replies.is_empty() && !self.sessions.queue_replies(replies) {
            self.counters.dropped_outputs.inc();
        }
    }
}

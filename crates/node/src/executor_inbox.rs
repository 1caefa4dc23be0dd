//! The queues into the executor's thread: the orderer's messages, jobs' results, and terminals' messages.

use std::collections::VecDeque;
use std::time::Instant;

use parking_lot::{Condvar, Mutex, MutexGuard};
use wulan_replica::{Event, ExecutorInput, ExecutorQueue};

/// Covers the large block after a change of leader, for the largest bank at the highest rate.
/// The executor holds at most as much again, which it has taken but not yet handled.
const TERMINAL_QUEUE_BYTES: usize = 64 * 1024 * 1024;

#[derive(Default)]
struct State {
    inputs: ExecutorQueue,
    /// The executor has started each of these jobs, so they need no limit.
    completions: Vec<Event>,
    terminal_events: VecDeque<Event>,
    terminal_bytes: usize,
    is_waiting: bool,
    is_closed: bool,
}

impl State {
    fn has_work(&self) -> bool {
        self.is_closed
            || self.inputs.is_urgent()
            || !self.completions.is_empty()
            || !self.terminal_events.is_empty()
    }
}

/// Events that the executor has taken from its inbox.
#[derive(Default)]
pub(crate) struct ExecutorBacklog {
    /// The orderer's messages, and then the completions.
    pub local_events: Vec<Event>,
    pub terminal_events: VecDeque<Event>,
}

/// Producers make a system call only for the first event after the executor has gone idle.
#[derive(Default)]
pub(crate) struct ExecutorInbox {
    state: Mutex<State>,
    wakeup: Condvar,
}

impl ExecutorInbox {
    /// Never blocks for the executor.
    pub fn push_inputs(&self, inputs: Vec<ExecutorInput>) {
        let mut state = self.state.lock();
        inputs.into_iter().for_each(|input| state.inputs.push_input(input));
        self.wake_executor(state);
    }

    pub fn push_completion(&self, event: Event) {
        let mut state = self.state.lock();
        state.completions.push(event);
        self.wake_executor(state);
    }

    /// Queues verified requests and queries, or returns them if the queue is full.
    pub fn push_terminal_events(
        &self,
        events: Vec<Event>,
        byte_count: usize,
    ) -> Result<(), Vec<Event>> {
        let mut state = self.state.lock();
        if state.terminal_bytes >= TERMINAL_QUEUE_BYTES {
            return Err(events);
        }
        state.terminal_bytes += byte_count;
        state.terminal_events.extend(events);
        self.wake_executor(state);
        Ok(())
    }

    /// Makes the executor's thread stop.
    pub fn close_queues(&self) {
        let mut state = self.state.lock();
        state.is_closed = true;
        self.wake_executor(state);
    }

    fn wake_executor(&self, mut state: MutexGuard<'_, State>) {
        if state.has_work() && std::mem::take(&mut state.is_waiting) {
            drop(state);
            self.wakeup.notify_one();
        }
    }

    /// Waits for work or for `deadline`, and then refills `backlog`. Returns false once the inbox is closed.
    pub fn take_events(&self, backlog: &mut ExecutorBacklog, deadline: Instant) -> bool {
        let mut state = self.state.lock();
        while backlog.terminal_events.is_empty() && !state.has_work() && Instant::now() < deadline {
            state.is_waiting = true;
            self.wakeup.wait_until(&mut state, deadline);
        }
        state.is_waiting = false;
        backlog.local_events.extend(state.inputs.take_inputs().into_iter().map(Event::FromOrderer));
        backlog.local_events.append(&mut state.completions);
        if backlog.terminal_events.is_empty() {
            std::mem::swap(&mut backlog.terminal_events, &mut state.terminal_events);
            state.terminal_bytes = 0;
        }
        !state.is_closed
    }
}

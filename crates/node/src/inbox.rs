//! The queues into the core thread: one for each peer, one for terminals, one for completions.

use std::collections::VecDeque;
use std::time::Duration;

use parking_lot::{Condvar, Mutex, MutexGuard};
use wulan_replica::Event;
use wulan_types::ReplicaId;

/// The core holds at most as much again, which it has taken but not yet handled.
const PEER_QUEUE_BYTES: usize = 32 * 1024 * 1024;
/// Covers the large block after a change of leader, for the largest bank at the highest rate.
const TERMINAL_QUEUE_BYTES: usize = 64 * 1024 * 1024;
/// What a queued message costs beside its encoded bytes.
pub(crate) const MESSAGE_OVERHEAD_BYTES: usize = 256;

#[derive(Default)]
struct Queue {
    events: VecDeque<Event>,
    byte_count: usize,
}

#[derive(Default)]
struct State {
    /// The core requested each of these, or they are periodic, so they need no limit.
    completions: VecDeque<Event>,
    /// One for each member, then the one for terminals.
    queues: Vec<Queue>,
    is_core_waiting: bool,
    is_closed: bool,
}

/// Events that the core has taken from the inbox, by source.
#[derive(Default)]
pub(crate) struct Backlog {
    pub completions: VecDeque<Event>,
    pub sources: Vec<VecDeque<Event>>,
}

impl Backlog {
    /// Returns whether a time slice has ended before its source's events did.
    pub fn has_events(&self) -> bool {
        self.sources.iter().any(|events| !events.is_empty())
    }
}

/// Producers make a system call only for the first event after the core has gone idle.
pub(crate) struct Inbox {
    state: Mutex<State>,
    wakeup: Condvar,
    terminal_index: usize,
}

impl Inbox {
    pub fn new(replica_count: usize) -> Self {
        let queues = (0..=replica_count).map(|_| Queue::default()).collect();
        Self {
            state: Mutex::new(State { queues, ..State::default() }),
            wakeup: Condvar::new(),
            terminal_index: replica_count,
        }
    }

    pub fn push_completions(&self, events: impl IntoIterator<Item = Event>) {
        let mut state = self.state.lock();
        state.completions.extend(events);
        self.wake_core(state);
    }

    /// Queues an event of `byte_count` encoded bytes. Returns false if the peer's queue is full.
    pub fn push_peer_event(&self, peer: ReplicaId, event: Event, byte_count: usize) -> bool {
        let byte_count = byte_count + MESSAGE_OVERHEAD_BYTES;
        self.push_events(usize::from(peer), [event], byte_count, PEER_QUEUE_BYTES).is_ok()
    }

    /// Queues verified requests and queries, or returns them if the queue is full.
    pub fn push_terminal_events(
        &self,
        events: Vec<Event>,
        byte_count: usize,
    ) -> Result<(), Vec<Event>> {
        self.push_events(self.terminal_index, events, byte_count, TERMINAL_QUEUE_BYTES)
    }

    fn push_events<Events: IntoIterator<Item = Event>>(
        &self,
        queue_index: usize,
        events: Events,
        byte_count: usize,
        byte_limit: usize,
    ) -> Result<(), Events> {
        let mut state = self.state.lock();
        let queue = state.queues.get_mut(queue_index);
        let Some(queue) = queue.filter(|queue| queue.byte_count < byte_limit) else {
            return Err(events);
        };
        queue.byte_count += byte_count;
        queue.events.extend(events);
        self.wake_core(state);
        Ok(())
    }

    /// Makes the core thread stop.
    pub fn close_queues(&self) {
        let mut state = self.state.lock();
        state.is_closed = true;
        self.wake_core(state);
    }

    pub fn is_closed(&self) -> bool {
        self.state.lock().is_closed
    }

    fn wake_core(&self, mut state: MutexGuard<'_, State>) {
        let is_core_waiting = std::mem::take(&mut state.is_core_waiting);
        drop(state);
        if is_core_waiting {
            self.wakeup.notify_one();
        }
    }

    /// Refills each empty queue of `backlog`, after waiting up to `timeout` if there is no event
    /// at all. Returns false once the inbox is closed.
    pub fn take_events(&self, backlog: &mut Backlog, timeout: Duration) -> bool {
        let has_backlog = backlog.has_events();
        let mut state = self.state.lock();
        let is_idle = !has_backlog
            && !state.is_closed
            && state.completions.is_empty()
            && state.queues.iter().all(|queue| queue.events.is_empty());
        if is_idle && !timeout.is_zero() {
            state.is_core_waiting = true;
            self.wakeup.wait_for(&mut state, timeout);
            state.is_core_waiting = false;
        }
        backlog.completions.append(&mut state.completions);
        backlog.sources.resize_with(state.queues.len(), VecDeque::new);
        for (events, queue) in backlog.sources.iter_mut().zip(&mut state.queues) {
            if events.is_empty() {
                std::mem::swap(events, &mut queue.events);
                queue.byte_count = 0;
            }
        }
        !state.is_closed
    }
}

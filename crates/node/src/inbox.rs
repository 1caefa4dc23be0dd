//! The queues into the core thread: one for each peer, and one for completions.
//! An event wakes the core only if the tick can use it.

use std::collections::VecDeque;
use std::time::{Duration, Instant};

use parking_lot::{Condvar, Mutex, MutexGuard};
use wulan_replica::Event;
use wulan_types::NodeId;

use crate::executor_inbox::ExecutorInbox;

/// The core holds at most as much again, which it has taken but not yet handled.
const PEER_QUEUE_BYTES: usize = 32 * 1024 * 1024;
/// What a queued message costs beside its encoded bytes.
pub(crate) const MESSAGE_OVERHEAD_BYTES: usize = 256;

#[derive(Default)]
struct Queue {
    events: VecDeque<Event>,
    byte_count: usize,
}

/// The state of the replica's tick, on the clock of the other threads.
#[derive(Clone, Copy)]
pub(crate) enum TickPhase {
    /// The tick waits for local work.
    Open,
    /// The next tick starts at `next_at`, once the links have delivered its input.
    Closed { next_at: Instant, interval: Duration },
}

/// The events that the core takes.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Scope {
    Nothing,
    /// The completions.
    Local,
    All,
}

#[derive(Default)]
struct State {
    /// The core requested each of these, or they are periodic, or the executor limits them.
    completions: VecDeque<Event>,
    /// One for each node.
    queues: Vec<Queue>,
    /// The latest tick whose input the links have delivered.
    input_completed_for: Option<Instant>,
    /// `None` while the core runs.
    awaited_scope: Option<Scope>,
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
    pub executor: ExecutorInbox,
}

impl Inbox {
    pub fn new(replica_count: usize) -> Self {
        let queues = (0..replica_count).map(|_| Queue::default()).collect();
        Self {
            state: Mutex::new(State { queues, ..State::default() }),
            wakeup: Condvar::new(),
            executor: ExecutorInbox::default(),
        }
    }

    pub fn push_completions(&self, events: impl IntoIterator<Item = Event>) {
        let mut state = self.state.lock();
        state.completions.extend(events);
        self.wake_core(state, Scope::Local);
    }

    /// Records that the links have delivered the input of the tick at `next_tick_at`.
    pub fn complete_input(&self, next_tick_at: Instant) {
        let mut state = self.state.lock();
        state.input_completed_for = state.input_completed_for.max(Some(next_tick_at));
        self.wake_core(state, Scope::Nothing);
    }

    /// Queues an event of `byte_count` encoded bytes. Returns false if the peer's queue is full.
    pub fn push_peer_event(&self, peer: NodeId, event: Event, byte_count: usize) -> bool {
        let (mut state, index) = (self.state.lock(), usize::from(peer));
        let queue_count = state.queues.len().max(index + 1);
        state.queues.resize_with(queue_count, Queue::default);
        let queue = &mut state.queues[index];
        if queue.byte_count >= PEER_QUEUE_BYTES {
            return false;
        }
        queue.byte_count += byte_count + MESSAGE_OVERHEAD_BYTES;
        queue.events.push_back(event);
        self.wake_core(state, Scope::All);
        true
    }

    /// Queues verified requests and queries for the executor, or returns them if the queue is full.
    pub fn push_terminal_events(
        &self,
        events: Vec<Event>,
        byte_count: usize,
    ) -> Result<(), Vec<Event>> {
        self.executor.push_terminal_events(events, byte_count)
    }

    /// Makes the core thread and the executor stop.
    pub fn close_queues(&self) {
        self.executor.close_queues();
        let mut state = self.state.lock();
        state.is_closed = true;
        self.wake_core(state, Scope::Nothing);
    }

    pub fn is_closed(&self) -> bool {
        self.state.lock().is_closed
    }

    fn wake_core(&self, mut state: MutexGuard<'_, State>, scope: Scope) {
        let is_awaited = state.awaited_scope.take_if(|awaited| *awaited >= scope).is_some();
        drop(state);
        if is_awaited {
            self.wakeup.notify_one();
        }
    }

    /// Waits for an event that `phase` admits, or for `deadline`, and then refills the admitted empty
    /// queues of `backlog`. Returns false once the inbox is closed.
    pub fn take_events(&self, backlog: &mut Backlog, phase: TickPhase, deadline: Instant) -> bool {
        let mut state = self.state.lock();
        // The remainder of a flood must not keep the other peers' events from a tick.
        let scope = match backlog.has_events() {
            true => Scope::All,
            false => self.wait_for_events(&mut state, phase, deadline),
        };
        backlog.completions.append(&mut state.completions);
        backlog.sources.resize_with(state.queues.len(), VecDeque::new);

        for (events, queue) in backlog.sources.iter_mut().zip(&mut state.queues) {
            if scope == Scope::All && events.is_empty() {
                std::mem::swap(events, &mut queue.events);
                queue.byte_count = 0;
            }
        }
        !state.is_closed
    }

    fn wait_for_events(
        &self,
        state: &mut MutexGuard<'_, State>,
        phase: TickPhase,
        deadline: Instant,
    ) -> Scope {
        loop {
            let now = Instant::now();
            let (scope, wake_at) = match phase {
                TickPhase::Open => (Scope::Local, deadline),
                TickPhase::Closed { next_at, .. } if now.max(deadline) < next_at => {
                    (Scope::Nothing, deadline)
                }
                TickPhase::Closed { next_at, interval } => {
                    let is_complete = state.input_completed_for >= Some(next_at);
                    let starts_at = if is_complete { next_at } else { next_at + interval / 2 };
                    if now < starts_at {
                        (Scope::Nothing, starts_at)
                    } else {
                        (Scope::All, deadline)
                    }
                }
            };

            let has_events = !state.completions.is_empty()
                || (scope == Scope::All
                    && state.queues.iter().any(|queue| !queue.events.is_empty()));
            if state.is_closed || now >= wake_at || (has_events && scope > Scope::Nothing) {
                return scope;
            }
            state.awaited_scope = Some(scope);
            self.wakeup.wait_until(state, wake_at);
            state.awaited_scope = None;
        }
    }
}

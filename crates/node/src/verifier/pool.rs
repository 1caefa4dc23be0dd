//! A work queue that keeps as few workers awake as the load needs.
//!
//! A signature costs about 20 µs alone and 5 µs in a group of hundreds. One worker therefore takes
//! all that has queued during its previous group, and another wakes only for a full group.

use std::collections::VecDeque;

use parking_lot::{Condvar, Mutex, MutexGuard};

use super::Work;

/// Bounds the wait where this replica's CPU is the limit.
const TERMINAL_QUEUE_BYTES: usize = 8 * 1024 * 1024;
/// A group takes 1 to 2 ms. Behind a backlog it is larger, and so cheaper for each signature.
const GROUP_SIZE: usize = 256;
const MAX_GROUP_SIZE: usize = 1_024;

#[derive(Default)]
struct State {
    /// Every lane's votes may wait for these, so they go first.
    member_works: VecDeque<Work>,
    terminal_works: VecDeque<Work>,
    signature_count: usize,
    terminal_bytes: usize,
    /// Workers that are verifying a group.
    active_count: usize,
}

#[derive(Default)]
pub(super) struct Pool {
    state: Mutex<State>,
    wakeup: Condvar,
}

impl Pool {
    /// Must precede a worker's first call of [`Self::take_group`].
    pub fn register_worker(&self) {
        self.state.lock().active_count += 1;
    }

    /// Queues and empties `works`.
    pub fn push_member_work(&self, works: &mut Vec<Work>) {
        let signature_count: usize = works.iter().map(Work::get_signature_count).sum();
        let mut state = self.state.lock();
        state.signature_count += signature_count;
        state.member_works.extend(works.drain(..));
        self.wake_worker(state);
    }

    /// Queues `work`, or returns it if the queue is full.
    pub fn push_terminal_work(&self, work: Work) -> Option<Work> {
        let mut state = self.state.lock();
        if state.terminal_bytes >= TERMINAL_QUEUE_BYTES {
            return Some(work);
        }
        state.terminal_bytes += work.get_terminal_bytes();
        state.signature_count += work.get_signature_count();
        state.terminal_works.push_back(work);
        self.wake_worker(state);
        None
    }

    fn wake_worker(&self, state: MutexGuard<'_, State>) {
        let min_count = if state.active_count == 0 { 1 } else { GROUP_SIZE };
        let needs_worker = state.signature_count >= min_count;
        drop(state);
        if needs_worker {
            self.wakeup.notify_one();
        }
    }

    /// Blocks until there is work, and moves up to one group of it into `group`.
    pub fn take_group(&self, group: &mut Vec<Work>) {
        let mut state = self.state.lock();
        state.active_count -= 1;
        // A partial group is left to an active worker, which takes it when it has finished.
        while state.signature_count < if state.active_count == 0 { 1 } else { GROUP_SIZE / 2 } {
            self.wakeup.wait(&mut state);
        }
        state.active_count += 1;
        let group_size = (state.signature_count / 2).clamp(GROUP_SIZE, MAX_GROUP_SIZE);
        let mut signature_count = 0;
        while signature_count < group_size
            && let Some(work) =
                state.member_works.pop_front().or_else(|| state.terminal_works.pop_front())
        {
            signature_count += work.get_signature_count();
            state.terminal_bytes -= work.get_terminal_bytes();
            group.push(work);
        }
        state.signature_count -= signature_count;
        self.wake_worker(state);
    }
}

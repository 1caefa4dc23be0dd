//! A work queue that keeps as few workers awake as the load needs.
//!
//! A signature costs about 20 µs alone and 5 µs in a group of hundreds. One worker therefore takes
//! all that has queued during its previous group, and another wakes only for a full group.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::{Condvar, Mutex, MutexGuard};

use super::Work;
use crate::pacing::CpuPressure;

const TERMINAL_QUEUE_BYTES: usize = 8 * 1024 * 1024;

#[derive(Default)]
struct State {
    works: VecDeque<Work>,
    signature_count: usize,
    terminal_bytes: usize,
    /// Workers that are verifying a group.
    active_count: usize,
    /// Workers that will check the queue after their pause without being woken.
    pausing_count: usize,
}

pub(super) struct Pool {
    state: Mutex<State>,
    wakeup: Condvar,
    pressure: Arc<CpuPressure>,
}

impl Pool {
    pub fn new(pressure: Arc<CpuPressure>) -> Self {
        Self { state: Mutex::default(), wakeup: Condvar::new(), pressure }
    }

    /// Must precede a worker's first call of [`Self::take_group`].
    pub fn register_worker(&self) {
        self.state.lock().active_count += 1;
    }

    /// Queues and empties `works`. The core has already grouped them, so they end a pause
    /// unless the CPU is saturated.
    pub fn push_member_work(&self, works: &mut Vec<Work>) {
        if works.is_empty() {
            return;
        }
        let signature_count: usize = works.iter().map(Work::get_signature_count).sum();
        let mut state = self.state.lock();
        state.signature_count += signature_count;
        state.works.extend(works.drain(..));
        let is_attended =
            state.active_count > 0 || (state.pausing_count > 0 && self.waits_for_full_groups());
        self.wake_worker(state, is_attended);
    }

    /// Queues `work`, or returns it if the queue is full.
    pub fn push_terminal_work(&self, work: Work) -> Option<Work> {
        let mut state = self.state.lock();
        if state.terminal_bytes >= TERMINAL_QUEUE_BYTES {
            return Some(work);
        }
        state.terminal_bytes += work.get_terminal_bytes();
        state.signature_count += work.get_signature_count();
        state.works.push_back(work);
        let is_attended = state.active_count + state.pausing_count > 0;
        self.wake_worker(state, is_attended);
        None
    }

    fn waits_for_full_groups(&self) -> bool {
        self.pressure.get_group_delay() > 0
    }

    fn wake_worker(&self, state: MutexGuard<'_, State>, is_attended: bool) {
        let has_full_group = state.signature_count >= self.pressure.get_group_size();
        drop(state);
        if !is_attended || has_full_group {
            self.wakeup.notify_one();
        }
    }

    /// Blocks until there is work, and moves up to one group of it into `group`. Messages of
    /// terminals alone do not end the wait before `pause` has passed.
    pub fn take_group(&self, group: &mut Vec<Work>, pause: Duration) {
        let group_size = self.pressure.get_group_size();
        let mut state = self.state.lock();
        state.active_count -= 1;
        let is_alone = state.active_count + state.pausing_count == 0;
        let min_count = if self.waits_for_full_groups() { group_size } else { 1 };
        if is_alone && state.signature_count < min_count && !pause.is_zero() {
            state.pausing_count += 1;
            self.wakeup.wait_for(&mut state, pause);
            state.pausing_count -= 1;
        }
        // A partial group is left to an active worker, which takes it when it has finished.
        while state.works.is_empty()
            || (state.active_count > 0 && state.signature_count < group_size / 2)
        {
            self.wakeup.wait(&mut state);
        }
        state.active_count += 1;
        let mut signature_count = 0;
        while signature_count < group_size
            && let Some(work) = state.works.pop_front()
        {
            signature_count += work.get_signature_count();
            state.terminal_bytes -= work.get_terminal_bytes();
            group.push(work);
        }
        state.signature_count -= signature_count;
        self.wake_worker(state, true);
    }
}

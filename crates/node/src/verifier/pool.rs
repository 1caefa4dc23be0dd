//! A work queue that keeps as few workers awake as the load needs.
//!
//! A signature costs about 20 µs alone and 5 µs in a group of hundreds. One worker therefore takes
//! all that has queued during its previous group, and another wakes only for a full group.
//! The core submits its work once a tick, and terminals' work waits for the next tick.

use std::collections::VecDeque;
use std::time::{Duration, Instant};

use parking_lot::{Condvar, Mutex, MutexGuard};
use wulan_replica::FairQueue;
use wulan_types::{BankId, BatchId};

use super::MemberWork;
use super::work::Work;
use crate::pacing::Pacing;

/// Bounds the wait where this replica's CPU is the limit. One bank gets at most half of it.
const TERMINAL_QUEUE_BYTES: usize = 16 * 1024 * 1024;
/// A group takes 1 to 2 ms. Behind a backlog it is larger, and so cheaper for each signature.
const GROUP_SIZE: usize = 256;
const MAX_GROUP_SIZE: usize = 1_024;
/// A long tick's batches usually fit one such group. A remainder would cost twice as much for each signature.
const LARGE_GROUP_SIZE: usize = 2_048;
/// From this tick interval on, CPU time counts for more than the delay of a large group.
const LARGE_GROUP_INTERVAL: Duration = Duration::from_millis(20);

/// The connections that share a part of the queue.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Sender {
    Bank(BankId),
    /// Those without a bank that have sent only a few messages, as a command has.
    New,
    /// Those without a bank that have sent more. A flood without a key leaves it only by a handshake.
    Unknown,
}

#[derive(Default)]
struct State {
    /// Every lane's votes may wait for these, so they go first.
    member_works: VecDeque<Work>,
    /// The connections' banks get equally many signatures, so that one's flood delays no other.
    terminal_works: FairQueue<Sender, Work>,
    signature_count: usize,
    /// Workers that are verifying a group.
    active_count: usize,
    /// Whether an inactive worker will wake for the next tick.
    has_timer: bool,
    waits_for_full_groups: bool,
}

impl State {
    /// Returns how many queued signatures need a further worker.
    fn get_wakeup_count(&self) -> usize {
        if self.active_count == 0 && !self.has_timer { 1 } else { self.get_full_count() }
    }

    fn pop_terminal_work(&mut self) -> Option<Work> {
        let sender = self.terminal_works.find_next_key()?;
        let work = self.terminal_works.pop_front(sender)?;
        self.terminal_works.charge_time(sender, work.get_signature_count() as u64);
        Some(work)
    }

    fn get_full_count(&self) -> usize {
        if self.waits_for_full_groups { LARGE_GROUP_SIZE } else { GROUP_SIZE }
    }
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
        state.has_timer &= works.is_empty();
        state.member_works.extend(works.drain(..));
        self.wake_worker(state);
    }

    pub fn remove_batch(&self, id: &BatchId) {
        let mut state = self.state.lock();
        let index = (state.member_works.iter()).position(
            |work| matches!(work, Work::Member(MemberWork::Batch(batch)) if batch.id == *id),
        );
        if let Some(work) = index.and_then(|index| state.member_works.remove(index)) {
            state.signature_count -= work.get_signature_count();
        }
    }

    /// Queues `work`, or returns it if `sender` has its share of the queue.
    pub fn push_terminal_work(&self, sender: Sender, work: Work) -> Option<Work> {
        let mut state = self.state.lock();
        if !state.terminal_works.has_space(sender, TERMINAL_QUEUE_BYTES) {
            return Some(work);
        }
        state.signature_count += work.get_signature_count();
        state.terminal_works.push_back(sender, work.get_terminal_bytes(), work);
        self.wake_worker(state);
        None
    }

    fn wake_worker(&self, state: MutexGuard<'_, State>) {
        let needs_worker = state.signature_count >= state.get_wakeup_count();
        drop(state);
        if needs_worker {
            self.wakeup.notify_one();
        }
    }

    /// Blocks until work is due, and moves up to one group of it into `group`.
    pub fn take_group(&self, group: &mut Vec<Work>, pacing: &Pacing) {
        let mut state = self.state.lock();
        state.waits_for_full_groups = pacing.get_interval() >= LARGE_GROUP_INTERVAL;
        state.active_count -= 1;
        while state.signature_count < state.get_full_count() / 2 {
            let due_at = pacing.get_verification_time();
            // A partial group is left to an active worker, which takes it when it has finished.
            if state.active_count > 0 || state.signature_count == 0 {
                self.wakeup.wait(&mut state);
            } else if state.member_works.is_empty() && Instant::now() < due_at {
                state.has_timer = true;
                let has_timed_out = self.wakeup.wait_until(&mut state, due_at).timed_out();
                state.has_timer = false;
                // A late wake-up finds the time of the following tick.
                if has_timed_out && state.signature_count > 0 {
                    break;
                }
            } else {
                break;
            }
        }
        state.active_count += 1;
        let group_size =
            (state.signature_count / 2).min(MAX_GROUP_SIZE).max(state.get_wakeup_count());
        let mut signature_count = 0;
        while signature_count < group_size
            && let Some(work) = state.member_works.pop_front().or_else(|| state.pop_terminal_work())
        {
            signature_count += work.get_signature_count();
            group.push(work);
        }
        state.signature_count -= signature_count;
        self.wake_worker(state);
    }
}

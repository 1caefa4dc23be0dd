//! The replies that wait for the port's thread.

use std::collections::VecDeque;
use std::io;
use std::os::fd::{AsFd, BorrowedFd, OwnedFd};

use parking_lot::{Mutex, MutexGuard};
use rustix::event::{EventfdFlags, eventfd};

use super::delivery::Reply;

/// Each group holds the replies of one iteration of the core thread.
const MAX_GROUP_COUNT: usize = 1_024;
/// Further replies use their streams.
const MAX_DATAGRAM_COUNT: usize = 16_384;

struct State<D> {
    groups: Vec<Vec<Reply>>,
    datagrams: VecDeque<D>,
    needs_wakeup: bool,
}

/// `D` is a reply that will be a datagram.
pub(super) struct ReplyQueue<D> {
    state: Mutex<State<D>>,
    wakeup: OwnedFd,
}

impl<D> ReplyQueue<D> {
    pub fn new() -> io::Result<Self> {
        let wakeup = eventfd(0, EventfdFlags::NONBLOCK | EventfdFlags::CLOEXEC)?;
        let state = State { groups: Vec::new(), datagrams: VecDeque::new(), needs_wakeup: false };
        Ok(Self { state: state.into(), wakeup })
    }

    /// Returns false if the queue is full.
    pub fn push_group(&self, replies: Vec<Reply>) -> bool {
        let mut state = self.state.lock();
        let has_space = state.groups.len() < MAX_GROUP_COUNT;
        state.groups.extend(has_space.then_some(replies));
        self.wake_thread(state);
        has_space
    }

    /// Returns `reply` if the queue is full.
    pub fn push_datagram(&self, reply: D) -> Option<D> {
        let mut state = self.state.lock();
        if state.datagrams.len() >= MAX_DATAGRAM_COUNT {
            return Some(reply);
        }
        state.datagrams.push_back(reply);
        self.wake_thread(state);
        None
    }

    fn wake_thread(&self, mut state: MutexGuard<State<D>>) {
        if std::mem::take(&mut state.needs_wakeup) {
            drop(state);
            // It fails only if wake-ups are already queued.
            rustix::io::write(&self.wakeup, &1_u64.to_ne_bytes()).ok();
        }
    }

    pub fn take_groups(&self) -> Vec<Vec<Reply>> {
        std::mem::take(&mut self.state.lock().groups)
    }

    pub fn take_datagrams(&self, max_count: usize) -> Vec<D> {
        let datagrams = &mut self.state.lock().datagrams;
        datagrams.drain(..max_count.min(datagrams.len())).collect()
    }

    /// Unless a group is queued, calls `wait` with a descriptor that the next reply makes readable,
    /// and with whether datagrams are queued. `wait` returns whether the descriptor is readable.
    pub fn wait_for_reply(&self, wait: impl FnOnce(BorrowedFd, bool) -> bool) {
        let mut state = self.state.lock();
        if !state.groups.is_empty() {
            return;
        }
        state.needs_wakeup = true;
        let has_datagrams = !state.datagrams.is_empty();
        MutexGuard::unlocked(&mut state, || {
            if wait(self.wakeup.as_fd(), has_datagrams) {
                rustix::io::read(&self.wakeup, &mut [0; size_of::<u64>()]).ok();
            }
        });
        state.needs_wakeup = false;
    }
}

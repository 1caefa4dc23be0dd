//! The tick: one round of input and local work, whose messages leave as one frame for each peer.
//!
//! ```text
//! start                    seal                      frame          start + interval
//! |-- verification, sync --|-- own batch, proposal --|-- no work ---|
//!        Receiving                   Syncing              Closed
//! ```
//!
//! A stage ends with the work that it has started, or at its timeout. With an interval of zero,
//! every poll is a whole tick, and nothing waits. See `journal/tick.md`.

mod controller;
mod pending_work;
#[cfg(test)]
mod tests;

use wulan_types::{Micros, Priority};

pub(crate) use self::controller::{MAX_TICK_INTERVAL, TickController, compute_block_interval};
use self::pending_work::PendingWork;
use crate::{Action, Event, Tick};

#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub(crate) enum Stage {
    #[default]
    Closed,
    Receiving,
    /// Lasts one pass over the replica's parts.
    Sealing,
    Syncing,
    /// Lasts until the end of the poll.
    Sending,
}

#[derive(Default)]
pub(crate) struct Ticker {
    stage: Stage,
    started_at: Micros,
    interval: Micros,
    work: PendingWork,
    frame: Vec<Action>,
    /// How many actions of the current poll `work` has seen.
    observed_count: usize,
}

impl Ticker {
    pub fn get_stage(&self) -> Stage {
        self.stage
    }

    pub fn get_tick(&self) -> Tick {
        let is_open = self.stage != Stage::Closed;
        Tick { interval: self.interval, next_at: self.started_at + self.interval, is_open }
    }

    pub fn list_held_actions(&self) -> impl Iterator<Item = &Action> {
        self.frame.iter()
    }

    pub fn drop_held_actions(&mut self) {
        self.frame.clear();
    }

    pub fn observe_event(&mut self, event: &Event) {
        self.work.observe_event(event);
    }

    /// Starts a tick of `interval` if one is due.
    pub fn begin_poll(&mut self, now: Micros, interval: Micros) {
        match self.stage {
            Stage::Closed if now >= self.get_timeout() => {
                (self.started_at, self.interval) = (now, interval);
                self.stage = if interval == 0 { Stage::Sealing } else { Stage::Receiving };
                self.work.clear_work();
            }
            Stage::Receiving if self.is_stage_finished(now) => self.stage = Stage::Sealing,
            _ => {}
        }
    }

    /// Ends a pass over the replica's parts, after which the poll has `actions`. Returns whether
    /// another pass is due.
    pub fn end_pass(&mut self, now: Micros, actions: &[Action]) -> bool {
        self.observe_actions(actions);
        if self.stage == Stage::Sealing {
            self.stage = Stage::Syncing;
        }
        self.stage = match self.stage {
            Stage::Receiving if self.is_stage_finished(now) => Stage::Sealing,
            Stage::Syncing if self.is_stage_finished(now) => Stage::Sending,
            stage => stage,
        };
        self.stage == Stage::Sealing
    }

    /// Returns the actions that the driver performs now. Bulk data fills its own packets.
    pub fn end_poll(&mut self, mut actions: Vec<Action>) -> Vec<Action> {
        self.observe_actions(&actions);
        self.observed_count = 0;
        if self.stage == Stage::Sending {
            self.stage = Stage::Closed;
            actions.splice(..0, self.frame.drain(..));
        } else {
            self.frame.extend(actions.extract_if(.., |action| {
                matches!(action, Action::Send { message, .. } if message.get_priority() != Priority::Bulk)
            }));
        }
        actions
    }

    /// Returns when to poll for a timer at `deadline`.
    pub fn get_deadline(&self, deadline: Micros) -> Micros {
        match self.stage {
            Stage::Closed if self.frame.is_empty() => deadline.max(self.get_timeout()),
            _ => self.get_timeout(),
        }
    }

    fn observe_actions(&mut self, actions: &[Action]) {
        let is_awaited = matches!(self.stage, Stage::Receiving | Stage::Sealing);
        for action in &actions[std::mem::replace(&mut self.observed_count, actions.len())..] {
            self.work.observe_action(action, is_awaited);
        }
    }

    fn get_timeout(&self) -> Micros {
        self.started_at
            + if self.stage == Stage::Receiving { self.interval / 2 } else { self.interval }
    }

    fn is_stage_finished(&self, now: Micros) -> bool {
        self.work.is_finished() || now >= self.get_timeout()
    }
}

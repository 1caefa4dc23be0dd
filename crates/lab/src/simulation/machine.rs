//! One simulated machine: its disk, its clock, and the replica process that it runs.

use std::collections::BTreeMap;
use std::sync::Arc;

use wulan_node::Violators;
use wulan_node::trace::{RequestTrace, Tracer};
use wulan_replica::{Action, Core, ReplicaStatus, Tick};
use wulan_types::{Block, Height, LinkMeasurement, Micros, ReplicaId};

use super::cpu::Cpu;
use super::queue::ProcessEvent;
use super::storage::{Archive, Disk};
use crate::byzantine::SharedFaults;
use crate::workload::TerminalIndex;

/// What a crash loses.
pub(super) struct Process {
    /// The orderer.
    pub core: Box<dyn Core>,
    pub executor: super::executor::ExecutorThread,
    pub tracer: Tracer,
    /// The zero of the process's monotonic clock.
    pub started_at: Micros,
    pub wake_at: Micros,
    pub appended_count: u64,
    pub synced_count: u64,
    pub is_syncing: bool,
    pub background_work_at: Micros,
    pub links: Vec<LinkMeasurement>,
    /// When each peer was last reachable.
    pub reached_at: Vec<Micros>,
    /// The peers whose links are closed after an invalid signature.
    pub violators: Violators,
    /// Verifies batches.
    pub committee: Arc<wulan_types::Committee>,
    /// The events that arrived during a pause.
    pub deferred_events: Vec<ProcessEvent>,
    pub polled_at: Micros,
    /// The actions of an iteration that has not ended.
    pub deferred_actions: Vec<Action>,
    pub connections: BTreeMap<TerminalIndex, super::port_state::Connection>,
    pub port_monitor: wulan_replica::PortMonitor,
}

impl Process {
    /// Observes the actions of one poll, and returns the traces that they finish.
    pub fn trace_actions(&self, now: Micros, actions: &[Action]) -> Vec<RequestTrace> {
        actions.iter().for_each(|action| self.tracer.observe_action(self.polled_at, now, action));
        for action in actions {
            if let Action::Receipts { block, recipients } = action {
                let entries = &block.block.entries;
                let entries =
                    recipients.iter().filter_map(|&(_, index)| entries.get(index as usize));
                entries.for_each(|entry| self.tracer.record_reply(now, entry));
            }
        }
        self.tracer.take_traces()
    }
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum CrashTrigger {
    Write,
    /// Between the orderer and the executor, in either direction.
    Message,
}

/// A crash that waits for `action_count` actions of the kind `trigger`.
pub(super) struct PendingCrash {
    pub disruption_index: usize,
    pub trigger: CrashTrigger,
    pub action_count: usize,
}

impl PendingCrash {
    /// Counts `actions`. Returns whether the crash is due, and then removes those from its message on.
    pub fn count_actions(&mut self, actions: &mut Vec<Action>) -> bool {
        let index = actions.iter().position(|action| {
            let is_counted = match self.trigger {
                CrashTrigger::Write => matches!(action, Action::Append(_)),
                CrashTrigger::Message => {
                    matches!(action, Action::ToExecutor(_) | Action::ToOrderer(_))
                }
            };
            self.action_count = self.action_count.saturating_sub(is_counted.into());
            self.action_count == 0
        });
        if let Some(index) = index.filter(|_| self.trigger == CrashTrigger::Message) {
            actions.truncate(index);
        }
        index.is_some()
    }
}

#[derive(Default)]
pub(super) struct Repair {
    /// The chain's height when the member was first ready again.
    pub ready_height: Option<Height>,
}

#[derive(Default)]
pub(super) struct Machine {
    pub id: ReplicaId,
    pub process: Option<Process>,
    /// Counts the machine's crashes.
    pub generation: u32,
    /// The index of the replica's signing and transport keys.
    pub key_index: u32,
    /// How many changes the links of the latest process have followed.
    pub known_change_count: usize,
    pub disk: Disk,
    pub archive: Arc<Archive>,
    /// The latest error of its storage.
    pub stop_cause: String,
    pub cpu: Cpu,
    /// The latest time for which a busy CPU has scheduled a wake-up.
    pub resumes_at: Micros,
    /// How many active disruptions stop, pause and isolate the machine, and fill its disk.
    pub stop_count: u32,
    pub pause_count: u32,
    pub isolation_count: u32,
    /// How many stop its executor alone.
    pub executor_stop_count: u32,
    pub key_table: wulan_types::KeyTable,
    pub space_limit_count: u32,
    pub pending_crash: Option<PendingCrash>,
    pub clock_skew_us: i64,
    pub extra_sync_us: Micros,
    pub disk_conditions: wulan_storage::file_system::DiskConditions,
    /// `None` if the plan never makes the replica Byzantine.
    pub faults: Option<SharedFaults>,
    pub is_byzantine: bool,
    pub has_lost_disk: bool,
    /// Whether the replica has lost its disk and has not rejoined since.
    pub has_state_loss: bool,
    /// Whether it has voted in that state, which makes it one of the f faults.
    pub has_voted_after_state_loss: bool,
    /// Set from the replacement of its disk or its stolen keys until it stops counting as faulty.
    pub repair: Option<Repair>,
    /// The events of the current tick.
    pub inbox: Vec<ProcessEvent>,
    pub needs_poll: bool,
    /// Every certified block, with its time.
    pub history: Vec<(Micros, Arc<Block>)>,
    pub traces: Vec<RequestTrace>,
    /// The totals of the processes that have crashed.
    pub past_view_change_count: u64,
    pub past_rollback_count: u64,
}

impl Machine {
    pub fn begin_repair(&mut self) {
        self.repair = Some(Repair::default());
    }

    /// Returns whether its statements may conflict.
    pub fn is_faulty(&self) -> bool {
        self.is_byzantine || self.has_state_loss || self.has_voted_after_state_loss
    }

    pub fn is_under_repair(&self) -> bool {
        self.repair.is_some()
    }

    /// Returns whether the machine sends and answers packets.
    pub fn is_reachable(&self) -> bool {
        self.process.is_some() && self.pause_count == 0 && self.isolation_count == 0
    }

    /// Returns whether the process has closed its link to `peer`.
    pub fn has_suspended(&self, now: Micros, peer: ReplicaId) -> bool {
        self.process.as_ref().is_some_and(|process| process.violators.is_suspended(now, peer))
    }

    pub fn has_deferred_actions(&self) -> bool {
        self.process.as_ref().is_some_and(|process| !process.deferred_actions.is_empty())
    }

    /// Returns the tick of its process, on the simulation's clock.
    pub fn get_tick(&self) -> Tick {
        let Some(process) = &self.process else { return Tick::default() };
        let tick = process.core.get_tick();
        Tick { next_at: process.started_at + tick.next_at, ..tick }
    }

    pub fn get_status(&self, now: Micros) -> Option<ReplicaStatus> {
        self.process.as_ref().map(|process| process.core.get_status(now - process.started_at))
    }

    /// Returns the view changes and the rollbacks of all of the machine's processes.
    pub fn count_view_changes_and_rollbacks(&self, now: Micros) -> (u64, u64) {
        let (view_change_count, rollback_count) = (self.get_status(now))
            .map_or((0, 0), |status| (status.view_change_count, status.rollback_count));
        (self.past_view_change_count + view_change_count, self.past_rollback_count + rollback_count)
    }
}

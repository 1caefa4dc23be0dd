//! Virtual time: events in order of time, and in order of scheduling within one tick.

use std::collections::BTreeMap;
use std::rc::Rc;

use bytes::Bytes;
use wulan_client::{ConnectionFailure, Ticket};
use wulan_node::MemberWork;
use wulan_replica::{Event, Job, PeerMessage, Tick};
use wulan_types::{Micros, ReplicaId, SECOND, ServerMessage};

use crate::workload::{Arrival, TerminalIndex};

/// The Unix time at which every simulation starts.
pub(crate) const UNIX_START: Micros = 1_800_000_000 * SECOND;

/// Index of a machine. Machine `i` below n runs replica `i`, and the others run twins.
pub(super) type MachineIndex = usize;

/// What happens to one process of a replica.
pub(super) enum ProcessEvent {
    Deliver {
        from: ReplicaId,
        key_generation: wulan_types::KeyGeneration,
        message: Rc<PeerMessage>,
        /// When the message leaves the egress queue of `from`.
        departs_at: Micros,
    },
    Submit {
        terminal: TerminalIndex,
        /// An encoded [`wulan_types::ClientMessage`].
        message: Bytes,
    },
    Pass(Box<Event>),
    FinishSync {
        record_count: u64,
    },
    FinishJob(Box<Job>),
    FinishVerification(Box<MemberWork>),
    /// The suspension of this peer ends.
    Reconnect(ReplicaId),
    Measure,
    Wake,
}

impl ProcessEvent {
    /// Returns whether the node's inbox would keep it until the next tick.
    pub fn waits_for_tick(&self, tick: Tick) -> bool {
        match self {
            Self::Deliver { .. } => true,
            Self::Submit { .. } | Self::Reconnect(_) | Self::Measure | Self::Wake => false,
            _ => !tick.is_open,
        }
    }
}

/// What happens to one terminal.
pub(super) enum TerminalEvent {
    /// The last of the scheduled arrivals schedules the next ones.
    Arrive {
        arrival: Box<Arrival>,
        is_last: bool,
    },
    /// Submits the bytes of an earlier request again.
    Repeat {
        record_index: usize,
        replica: ReplicaId,
    },
    Timer(Ticket),
    /// A gateway's held requests may be due.
    GroupTimer,
    Receive {
        from: ReplicaId,
        message: Box<ServerMessage>,
    },
    Disconnect {
        from: ReplicaId,
        failure: ConnectionFailure,
    },
}

pub(super) enum WorldEvent {
    /// Lost unless the machine still runs the process of `generation`.
    Process {
        machine: MachineIndex,
        generation: u32,
        event: ProcessEvent,
    },
    Terminal {
        terminal: TerminalIndex,
        event: TerminalEvent,
    },
    /// Terminal 0 looks up a request id.
    Lookup {
        created_at: Micros,
    },
    StartPhase(usize),
    StartDisruption(usize),
    EndDisruption(usize),
    /// Starts a process that has stopped for an error of its disk.
    Restart(MachineIndex),
    /// Takes the copies that a rollback restores.
    CopyDisks(usize),
    /// Causes a tick, in which the adversary and every machine with pending work run.
    Tick,
    CheckProgress,
}

pub(super) struct EventQueue {
    pub now: Micros,
    tick: Micros,
    buckets: BTreeMap<Micros, Vec<WorldEvent>>,
    spare_buckets: Vec<Vec<WorldEvent>>,
}

impl EventQueue {
    pub fn new(tick: Micros) -> Self {
        Self { now: 0, tick, buckets: BTreeMap::new(), spare_buckets: Vec::new() }
    }

    /// Schedules `event` for the first future tick at or after `time`.
    pub fn schedule_at(&mut self, time: Micros, event: WorldEvent) {
        let time = time.max(self.now + 1).next_multiple_of(self.tick);
        let create_bucket = || self.spare_buckets.pop().unwrap_or_default();
        self.buckets.entry(time).or_insert_with(create_bucket).push(event);
    }

    pub fn schedule_after(&mut self, delay: Micros, event: WorldEvent) {
        self.schedule_at(self.now + delay, event);
    }

    /// Drops the messages that are still in the egress queue of `sender`.
    pub fn drop_unsent_messages(&mut self, sender: ReplicaId) {
        for bucket in self.buckets.values_mut() {
            bucket.retain(|event| match event {
                WorldEvent::Process {
                    event: ProcessEvent::Deliver { from, departs_at, .. },
                    ..
                } => {
                    let is_unsent = *from == sender && *departs_at > self.now;
                    wulan_types::mark_coverage("crash_drops_egress_queue", is_unsent);
                    !is_unsent
                }
                _ => true,
            });
        }
    }

    /// Advances to the next tick that has events, and swaps them into the empty `events`.
    pub fn advance_time(&mut self, events: &mut Vec<WorldEvent>) {
        let (time, bucket) = self.buckets.pop_first().expect("the progress check is always due");
        self.now = time;
        self.spare_buckets.push(std::mem::replace(events, bucket));
    }
}

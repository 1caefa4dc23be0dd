//! The event loop of one run.

use std::hash::{DefaultHasher, Hash};
use std::sync::Arc;

use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use wulan_types::testing::{HashScheme, TestCluster};
use wulan_types::{Micros, ReplicaId, SECOND};

use super::adversary::Adversary;
use super::custody::CustodyCheck;
use super::disk::Archive;
use super::disruptions::DisruptionState;
use super::driver::DriverCounts;
use super::invariants::Invariants;
use super::links::Links;
use super::machine::Machine;
use super::plan::{DisruptionKind, Plan};
use super::progress::Stage;
use super::queue::{EventQueue, MachineIndex, ProcessEvent, WorldEvent};
use super::script::Script;
use super::terminals::Terminals;
use crate::records::Observations;
use crate::workload::Workload;

/// The Unix time at which every simulation starts.
pub(crate) const UNIX_START: Micros = 1_800_000_000 * SECOND;

/// A violated property, described in one line.
pub(super) type CheckResult = Result<(), String>;

pub(super) struct World<'a> {
    pub plan: &'a Plan,
    pub is_traced: bool,
    pub script: Option<Script<'a>>,
    pub adversary: Option<Adversary<'a>>,
    pub adversary_wakes_at: Micros,
    pub keys: TestCluster,
    pub rng: ChaCha8Rng,
    pub queue: EventQueue,
    pub links: Links,
    pub machines: Vec<Machine>,
    pub archive: Archive,
    pub custody: CustodyCheck,
    pub terminals: Terminals,
    pub invariants: Invariants,
    /// One for each disruption of the plan.
    pub disruption_states: Vec<DisruptionState>,
    /// The replicas that talk to the second copy of every twin.
    pub twin_partition: &'a [ReplicaId],
    pub stage: Stage,
    /// The start of the first phase.
    pub started_at: Micros,
    /// From the healing until the progress check passed.
    pub recovery_time: Option<Micros>,
    /// The longest time that a request took on the stable network.
    pub slowest_settlement: Micros,
    pub observations: Observations,
    pub event_count: u64,
    /// How often the run reached the situations that only the driver sees.
    pub counts: DriverCounts,
    /// Covers the time and the number of events of every tick.
    pub schedule_hasher: DefaultHasher,
}

impl<'a> World<'a> {
    pub fn new(plan: &'a Plan, is_traced: bool) -> Self {
        let workload = Workload::new(&plan.scenario);
        let mut genesis = workload.create_genesis(&HashScheme, plan.parameters.policy);
        genesis.parameters = plan.parameters.clone();
        let keys = TestCluster::from_genesis(genesis, Arc::new(HashScheme));
        let may_be_byzantine = |id| {
            plan.adversary.as_ref().is_some_and(|strategy| !strategy.faults.is_empty())
                || plan.disruptions.iter().any(|disruption| {
                    matches!(&disruption.kind, DisruptionKind::Fault { fault, .. }
                    if fault.kind.is_byzantine() && fault.replicas.may_include(id))
                })
        };
        let machines =
            keys.committee.get_ids().chain(plan.twins.iter().copied()).map(|id| Machine {
                id,
                faults: may_be_byzantine(id).then(Default::default),
                is_byzantine: plan.twins.contains(&id),
                cpu: super::cpu::Cpu::new(plan.hardware),
                ..Machine::default()
            });
        Self {
            plan,
            is_traced,
            script: None,
            adversary: (plan.adversary.as_ref())
                .map(|strategy| Adversary::new(strategy, plan.scenario.replicas)),
            adversary_wakes_at: 0,
            rng: ChaCha8Rng::seed_from_u64(!plan.seed),
            queue: EventQueue::new(plan.noise.tick_us),
            links: Links::new(&plan.scenario, plan.hardware),
            machines: machines.collect(),
            archive: Archive::new(),
            custody: CustodyCheck::new(plan.scenario.replicas),
            terminals: Terminals::new(workload, &keys),
            invariants: Invariants::new(&keys.genesis, keys.committee.clone()),
            disruption_states: plan.disruptions.iter().map(|_| Default::default()).collect(),
            twin_partition: &[],
            stage: Stage::Startup,
            started_at: 0,
            recovery_time: None,
            slowest_settlement: 0,
            observations: Observations::default(),
            event_count: 0,
            counts: DriverCounts::default(),
            schedule_hasher: DefaultHasher::new(),
            keys,
        }
    }

    /// Runs until the healed cluster has made progress, or until the first violation.
    pub fn run_events(&mut self) -> CheckResult {
        self.plan.twins.iter().for_each(|&twin| self.mark_byzantine(twin));
        (0..self.machines.len()).for_each(|machine| self.start_process(machine));
        self.queue.schedule_after(0, WorldEvent::CheckProgress);
        let mut events = Vec::new();
        while !matches!(self.stage, Stage::Finished) {
            self.queue.advance_time(&mut events);
            self.event_count += events.len() as u64;
            (self.queue.now, events.len()).hash(&mut self.schedule_hasher);
            events.drain(..).try_for_each(|event| self.handle_event(event))?;
            for machine in 0..self.machines.len() {
                let id = self.machines[machine].id;
                self.run_machine(machine).map_err(|problem| format!("replica {id} {problem}"))?;
            }
            self.poll_adversary();
        }
        Ok(())
    }

    /// Exempts `member` from what the invariants demand of a correct replica.
    pub fn mark_byzantine(&mut self, member: ReplicaId) {
        self.machines[usize::from(member)].is_byzantine = true;
        self.invariants.mark_faulty(member);
    }

    /// Handles a machine's events of this tick together, while its state is in the CPU's cache.
    fn run_machine(&mut self, index: MachineIndex) -> CheckResult {
        let (now, machine) = (self.queue.now, &mut self.machines[index]);
        if machine.inbox.is_empty() && !machine.needs_poll {
            return Ok(());
        }
        let ready_at = machine.cpu.get_ready_time(now);
        if ready_at > now {
            if std::mem::replace(&mut machine.resumes_at, ready_at) != ready_at {
                self.queue.schedule_at(ready_at, WorldEvent::Tick);
            }
            return Ok(());
        }
        let mut inbox = std::mem::take(&mut self.machines[index].inbox);
        inbox.drain(..).try_for_each(|event| self.handle_process_event(index, event))?;
        self.machines[index].inbox = inbox;
        if std::mem::take(&mut self.machines[index].needs_poll) {
            self.poll_replica(index)
        } else {
            Ok(())
        }
    }

    fn handle_event(&mut self, event: WorldEvent) -> CheckResult {
        match event {
            WorldEvent::Process { machine, generation, event } => {
                if self.machines[machine].generation == generation {
                    self.machines[machine].inbox.push(event);
                }
            }
            WorldEvent::Terminal { terminal, event } => {
                self.handle_terminal_event(terminal, event)?
            }
            WorldEvent::StartPhase(index) => self.start_phase(index),
            WorldEvent::StartDisruption(index) => self.start_disruption(index),
            WorldEvent::EndDisruption(index) => self.end_disruption(index),
            WorldEvent::CopyDisks(index) => self.copy_disks(index),
            WorldEvent::Tick => {}
            WorldEvent::CheckProgress => self.check_progress()?,
        }
        Ok(())
    }

    /// Schedules `event` for the process that `machine` runs now.
    pub fn schedule_for_process(
        &mut self,
        delay: Micros,
        machine: MachineIndex,
        event: ProcessEvent,
    ) {
        let generation = self.machines[machine].generation;
        self.queue.schedule_after(delay, WorldEvent::Process { machine, generation, event });
    }

    pub fn sample_duration(&mut self, mean: Micros) -> Micros {
        self.rng.random_range(mean / 2..=mean + mean / 2)
    }

    /// Returns true with `probability` until the healing.
    pub fn sample_link_fault(&mut self, probability: f64) -> bool {
        probability > 0.0
            && matches!(self.stage, Stage::Phases)
            && self.rng.random_bool(probability)
    }

    /// Returns the machine through which `source` talks to replica `target`, if there is one.
    pub fn find_peer_machine(
        &self,
        source: MachineIndex,
        target: ReplicaId,
    ) -> Option<MachineIndex> {
        let (twins, replica_count) = (&self.plan.twins, self.plan.scenario.replicas);
        if twins.is_empty() {
            return Some(usize::from(target));
        }
        let source_id = self.machines[source].id;
        let is_twin = twins.contains(&source_id);
        let is_second_side = if is_twin {
            source >= replica_count
        } else {
            self.twin_partition.contains(&source_id)
        };
        match twins.iter().position(|&twin| twin == target) {
            Some(index) if is_second_side => Some(replica_count + index),
            None if is_twin && is_second_side != self.twin_partition.contains(&target) => None,
            _ => Some(usize::from(target)),
        }
    }

    /// Prints one line of the trace.
    pub fn trace_event(&self, machine: MachineIndex, event: std::fmt::Arguments) {
        if self.is_traced {
            eprintln!("{:.6} machine {machine}: {event}", self.queue.now as f64 / SECOND as f64);
        }
    }
}

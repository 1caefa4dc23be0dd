//! What all parts of a run share: time, machines, links, and the state of the checks.

use std::collections::BTreeMap;
use std::sync::Arc;

use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use wulan_replica::Event;
use wulan_types::testing::{HashScheme, TestCluster};
use wulan_types::{
    Environment, Height, KeyHistory, LinkMeasurement, MILLISECOND, Micros, ReplicaId, ReplicaSet,
    SECOND,
};

use super::invariants::Invariants;
use super::links::Links;
use super::machine::Machine;
use super::plan::{DisruptionKind, Plan};
use super::queue::{EventQueue, MachineIndex, ProcessEvent, TerminalEvent, UNIX_START, WorldEvent};
use super::stage::Stage;
use super::storage::{CertifiedBlocks, Disk, HistoryCheck, PruningCheck};
use super::thief::strategy::MemberKey;
use crate::records::Observations;
use crate::workload::{TerminalIndex, Workload};

const MEASUREMENT_INTERVAL: Micros = 50 * MILLISECOND;
/// A link counts as disconnected after this long without an answer.
const LINK_TIMEOUT: Micros = SECOND;
/// From this utilisation on, a sample counts as saturated.
const SATURATED_CPU_PERMILLE: u16 = 800;

#[derive(Default)]
pub(super) struct Counts {
    pub event_count: u64,
    pub stops: Vec<(ReplicaId, String)>,
    pub forward_count: usize,
    pub hedge_count: usize,
    pub port: super::port_state::PortCounts,
    pub forgery_count: usize,
    pub suspension_count: usize,
    pub max_executor_input_count: usize,
    pub adversary_proposal_count: usize,
    pub adversary_request_count: usize,
    pub recovered_member_count: usize,
    pub saturated_sample_count: usize,
    pub storage_stop_count: usize,
    pub damage_count: usize,
}

pub(super) struct World<'a> {
    pub plan: &'a Plan,
    pub is_traced: bool,
    pub keys: TestCluster,
    pub rng: ChaCha8Rng,
    pub queue: EventQueue,
    pub links: Links,
    pub machines: Vec<Machine>,
    pub certified_blocks: CertifiedBlocks,
    pub history: HistoryCheck,
    pub pruning: PruningCheck,
    /// What a recovery in this tick has violated.
    pub start_violation: Option<String>,
    pub workload: Arc<Workload>,
    pub invariants: Invariants,
    /// The replicas that talk to the second copy of every twin.
    pub twin_partition: &'a [ReplicaId],
    /// The keys that the thief keeps after their replacement.
    pub stolen_keys: Vec<MemberKey>,
    /// Those whose links have the previous release's version.
    pub previous_members: Vec<ReplicaId>,
    /// The changes that the operators have completed.
    pub change_file: Option<Arc<KeyHistory>>,
    /// The copy of `change_file` in every home directory, which outlasts a loss of the disk.
    pub distributed_change_file: Option<Arc<KeyHistory>>,
    pub stage: Stage,
    /// The start of the first phase.
    pub started_at: Micros,
    pub observations: Observations,
    /// How often the run reached the situations that only the driver sees.
    pub counts: Counts,
}

impl<'a> World<'a> {
    pub fn new(plan: &'a Plan, is_traced: bool) -> Self {
        let workload = Workload::new(&plan.scenario);
        let mut genesis = workload.create_genesis(&HashScheme, plan.parameters.policy);
        let instant_references =
            plan.parameters.instant_references.or(genesis.parameters.instant_references);
        let acceptance_rules = std::mem::take(&mut genesis.parameters.acceptance_rules);
        genesis.parameters = wulan_types::Parameters {
            instant_references,
            acceptance_rules,
            ..plan.parameters.clone()
        };
        genesis.parameters.request_weight =
            (plan.hardware.request_weight.round() as u64).try_into().ok();
        let keys = TestCluster::from_genesis(genesis, Arc::new(HashScheme));
        let may_be_byzantine = |id| {
            plan.adversary.as_ref().is_some_and(|strategy| !strategy.faults.is_empty())
                || plan.disruptions.iter().any(|disruption| {
                    matches!(&disruption.kind, DisruptionKind::Fault { fault, .. }
                    if fault.kind.is_byzantine() && fault.replicas.may_include(id))
                })
        };
        let machines = keys.committee.get_ids().chain(plan.twins.iter().copied()).zip(0..).map(
            |(id, index)| Machine {
                id,
                disk: Disk::new(plan.seed.rotate_left(8) ^ index),
                faults: may_be_byzantine(id).then(Default::default),
                is_byzantine: plan.twins.contains(&id),
                cpu: super::cpu::Cpu::new(plan.get_hardware(id)),
                extra_sync_us: plan.get_hardware(id).extra_sync_us
                    + if id % 3 == 2 { plan.get_hardware(id).slow_disk_us } else { 0 },
                ..Machine::default()
            },
        );
        Self {
            plan,
            is_traced,

            rng: ChaCha8Rng::seed_from_u64(!plan.seed),
            queue: EventQueue::new(plan.noise.tick_us),
            links: Links::new(plan),
            machines: machines.collect(),
            certified_blocks: CertifiedBlocks::new(),
            history: HistoryCheck::new(plan.scenario.replicas),
            pruning: PruningCheck::new(plan.parameters.retention.unwrap_or_default()),
            start_violation: None,
            workload,
            invariants: Invariants::new(&keys.genesis, keys.committee.clone()),

            twin_partition: &[],
            stolen_keys: Vec::new(),
            previous_members: plan
                .upgrade
                .iter()
                .flat_map(|own| own.previous_members.clone())
                .collect(),
            change_file: None,
            distributed_change_file: None,
            stage: Stage::Startup,
            started_at: 0,

            observations: Observations::default(),

            counts: Counts::default(),

            keys,
        }
    }

    /// Exempts `member` from what the invariants demand of a correct replica.
    pub fn mark_byzantine(&mut self, member: ReplicaId) {
        self.machines[usize::from(member)].is_byzantine = true;
        self.invariants.mark_faulty(member);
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

    /// Returns the machine's Unix time minus the monotonic time of its process.
    pub fn get_clock_offset(&self, index: MachineIndex) -> i64 {
        let machine = &self.machines[index];
        let started_at = machine.process.as_ref().map_or(0, |process| process.started_at);
        (UNIX_START + started_at) as i64
            + machine.clock_skew_us
            + get_startup_skew(self.plan, &self.stage, machine.id)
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
        (self.select_twin(source, target)).filter(|&peer| self.is_link_authenticated(source, peer))
    }

    /// Returns the index of the transport key that the links of `machine` require of `peer`.
    pub fn get_pinned_index(&self, machine: MachineIndex, peer: ReplicaId) -> u32 {
        self.invariants.get_key_index(peer, self.machines[machine].known_change_count)
    }

    /// Returns the index of the keys that the chain has for `member`.
    pub fn get_key_index(&self, member: ReplicaId) -> u32 {
        self.invariants.get_key_index(member, self.invariants.key_changes.len())
    }

    /// Returns the members that count among the f faults.
    pub fn list_faulty_members(&self) -> ReplicaSet {
        let faulty = self.machines.iter().filter(|own| own.is_byzantine || own.is_under_repair());
        faulty.map(|machine| machine.id).collect()
    }

    /// Returns whether the plan lets one more member lose or withhold its payloads now.
    pub fn permits_payload_loss(&self) -> bool {
        !self.plan.operator.waits_for_rebuilds
            || self.history.list_faulty_members(&self.machines).get_count()
                < self.keys.committee.get_fault_bound()
    }

    pub fn is_link_authenticated(&self, first: MachineIndex, second: MachineIndex) -> bool {
        [(first, second), (second, first)].into_iter().all(|(verifier, prover)| {
            let prover = &self.machines[prover];
            self.get_pinned_index(verifier, prover.id) == prover.key_index
        })
    }

    /// A twin has only the keys of the genesis.
    pub fn select_twin(&self, source: MachineIndex, target: ReplicaId) -> Option<MachineIndex> {
        let (twins, replica_count) = (&self.plan.twins, self.plan.scenario.replicas);
        if twins.is_empty() {
            return Some(usize::from(target));
        }
        let source_id = self.machines[source].id;
        let is_twin = twins.contains(&source_id) && self.machines[source].key_index == 0;
        let is_second_side = if is_twin {
            source >= replica_count
        } else {
            self.twin_partition.contains(&source_id)
        };
        match twins
            .iter()
            .position(|&twin| twin == target && self.get_pinned_index(source, twin) == 0)
        {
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

    /// Reports new links between `index` and all its reachable peers.
    pub fn reconnect_machine(&mut self, index: MachineIndex) {
        self.keys.committee.get_ids().for_each(|peer| self.reconnect_link(index, peer));
    }

    /// Reports a new link to both its ends, after a handshake.
    pub fn reconnect_link(&mut self, index: MachineIndex, peer: ReplicaId) {
        let id = self.machines[index].id;
        if let Some(target) = self.find_reachable_peer(index, peer).filter(|_| peer != id) {
            let delay = self.links.get_link(id, peer).round_trip_us;
            for (machine, other) in [(index, peer), (target, id)] {
                let event = ProcessEvent::Pass(Box::new(Event::Connected(other)));
                self.schedule_for_process(delay, machine, event);
            }
        }
    }

    fn find_reachable_peer(&self, index: MachineIndex, peer: ReplicaId) -> Option<MachineIndex> {
        let machine = &self.machines[index];
        self.find_peer_machine(index, peer).filter(|&target| {
            machine.is_reachable()
                && self.machines[target].is_reachable()
                && !self.links.is_severed(machine.id, peer)
                && !self.links.is_severed(peer, machine.id)
                && !self.is_link_suspended(index, target)
        })
    }

    pub fn is_link_suspended(&self, first: MachineIndex, second: MachineIndex) -> bool {
        let (now, first, second) = (self.queue.now, &self.machines[first], &self.machines[second]);
        self.counts.suspension_count > 0
            && (first.has_suspended(now, second.id) || second.has_suspended(now, first.id))
    }

    pub fn measure_environment(&mut self, index: MachineIndex) {
        let clock_offset_us = self.get_clock_offset(index);
        let (now, id) = (self.queue.now, self.machines[index].id);
        let is_reachable: Vec<_> = (self.keys.committee.get_ids())
            .map(|peer| peer == id || self.find_reachable_peer(index, peer).is_some())
            .collect();
        let link_versions = Vec::from_iter(
            self.keys.committee.get_ids().map(|peer| self.get_link_version(id, peer)),
        );
        let machine = &mut self.machines[index];
        let Some(process) = &mut machine.process else { return };
        for (peer, measurement) in (0..).zip(&mut process.links) {
            let reached_at = &mut process.reached_at[usize::from(peer)];
            if is_reachable[usize::from(peer)] {
                let link = self.links.get_link(id, peer);
                let sample = self.links.measure_round_trip(now, id, peer);
                let previous =
                    if measurement.is_connected { measurement.round_trip_us } else { sample };
                *reached_at = now;
                *measurement = LinkMeasurement {
                    is_connected: true,
                    round_trip_us: previous.midpoint(sample),
                    loss_ppm: (link.loss_fraction * 1e6) as u32,
                    link_version: link_versions[usize::from(peer)],
                };
            }
            measurement.is_connected &= now < *reached_at + LINK_TIMEOUT;
        }
        let cpu_permille = machine.cpu.measure_utilisation(now);
        self.counts.saturated_sample_count += usize::from(cpu_permille >= SATURATED_CPU_PERMILLE);
        let (egress_permille, egress_queue_us) = self.links.measure_egress(now, id);
        let Some(store) = machine.disk.get_store() else { return };
        let statistics = store.get_statistics();
        let attests_falsely = machine.is_byzantine && self.plan.storage.has_false_attestations;
        let environment = Environment {
            links: process.links.clone(),
            cpu_permille,
            thread_load: machine.cpu.get_thread_load(),
            egress_permille,
            control_permille: self.links.get_control_permille(id),
            egress_queue_us,
            egress_bytes_per_s: self.links.get_bandwidth(id),
            sync_us: self.plan.noise.mean_sync_us
                + machine.extra_sync_us
                + machine.disk_conditions.delay_us,
            clock_offset_us,
            is_disk_full: statistics.is_disk_full,
            awaits_space: store.awaits_space(),
            // A simulated archive that stops counts as given up.
            is_archive_down: false,
            has_coded_archive: false,
            scrub_age_s: statistics.history.scrub_age_s,
            archived_heights: match attests_falsely {
                true => vec![1..=Height::from(u32::MAX)],
                false => machine.archive.list_archived_heights(),
            },
        };
        process.core.handle_event(now - process.started_at, Event::Environment(environment));
        machine.needs_poll = true;
        self.schedule_for_process(MEASUREMENT_INTERVAL, index, ProcessEvent::Measure);
    }

    /// Returns the leader that most running replicas name.
    pub fn find_leader(&self) -> ReplicaId {
        let mut counts = BTreeMap::<ReplicaId, usize>::new();
        for status in self.machines.iter().filter_map(|machine| machine.get_status(self.queue.now))
        {
            *counts.entry(status.leader).or_default() += 1;
        }
        counts.into_iter().max_by_key(|&(_, count)| count).map_or(0, |(leader, _)| leader)
    }

    pub fn get_terminal_delay(&self, terminal: TerminalIndex, replica: ReplicaId) -> Micros {
        self.links.sample_terminal_delay(self.queue.now, self.workload.get_bank(terminal), replica)
    }

    pub fn send_to_terminal(
        &mut self,
        from: ReplicaId,
        terminal: TerminalIndex,
        event: TerminalEvent,
    ) {
        let delay = self.get_terminal_delay(terminal, from);
        self.queue.schedule_after(delay, WorldEvent::Terminal { terminal, event });
    }

    /// Returns the time since the end of the last phase.
    pub fn get_recovery_time(&self) -> Micros {
        self.queue.now.saturating_sub(self.started_at + self.plan.scenario.get_duration())
    }
}

/// Without a startup, a clock error from time 0 also covers the first batches, which precede the phases.
pub(super) fn get_startup_skew(plan: &Plan, stage: &Stage, id: ReplicaId) -> i64 {
    if !(plan.skips_startup && matches!(stage, Stage::Startup)) {
        return 0;
    }
    let offsets =
        plan.disruptions.iter().map(|disruption| match (disruption.start, &disruption.kind) {
            (0, &DisruptionKind::ClockSkew { replica, offset_us }) if replica == id => offset_us,
            _ => 0,
        });
    offsets.sum()
}

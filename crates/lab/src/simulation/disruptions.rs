//! Starts and ends the disruptions of a plan.

use std::collections::BTreeSet;

use rand::RngExt;
use wulan_replica::Event;
use wulan_types::ReplicaId;

use super::machine::{CrashTrigger, PendingCrash};
use super::plan::{DisruptionKind, NEVER, Plan};
use super::queue::{MachineIndex, ProcessEvent, WorldEvent};
use super::storage::{DiskCopy, StorageFault, end_storage_fault, start_storage_fault};
use super::traffic::Traffic;
use super::world::World;
use crate::byzantine::FaultSet;
use crate::records::FaultRecord;
use crate::scenario::{CpuShare, Fault, FaultKind, FaultTargets, combine_disk_faults};
use crate::summary::convert_to_seconds;

#[derive(Default)]
struct DisruptionState {
    /// The machines that the disruption affects now.
    targets: Vec<MachineIndex>,
    /// The disks that a rollback restores, by machine.
    copies: Vec<DiskCopy>,
}

pub(super) struct Disruptions {
    /// One for each disruption of the plan.
    states: Vec<DisruptionState>,
    /// The machines that have the faults of the adversary's strategy.
    controlled: Vec<MachineIndex>,
}

impl Disruptions {
    pub fn new(disruption_count: usize) -> Self {
        let states = (0..disruption_count).map(|_| DisruptionState::default()).collect();
        Self { states, controlled: Vec::new() }
    }

    pub fn set_controlled(&mut self, world: &mut World, members: &[ReplicaId]) {
        self.controlled = members.iter().map(|&member| member.into()).collect();
        self.publish_faults(world);
    }

    pub fn copy_disks(&mut self, world: &mut World, index: usize) {
        let copies = world.machines.iter().map(|machine| machine.disk.create_copy());
        self.states[index].copies = copies.collect();
    }

    pub fn start_disruption(&mut self, world: &mut World, index: usize) {
        match &world.plan.disruptions[index].kind {
            DisruptionKind::Fault { fault, .. } => self.start_fault(world, index, fault),
            DisruptionKind::Partition { sources, targets, traffic } => {
                for (from, to) in list_pairs(sources, targets) {
                    // Each copy of a twin has its own side already.
                    if !world.plan.twins.contains(&from) && !world.plan.twins.contains(&to) {
                        world.links.get_filters_mut(from, to).insert(index, *traffic);
                    }
                }
            }
            DisruptionKind::PowerLoss { replicas } => {
                replicas.iter().for_each(|&id| self.stop_machine(world, index, id.into(), true));
            }
            &DisruptionKind::CrashAtWrite { replica, write_count } => {
                let crash = PendingCrash {
                    disruption_index: index,
                    trigger: CrashTrigger::Write,
                    action_count: write_count,
                };
                world.machines[usize::from(replica)].pending_crash = Some(crash);
            }
            &DisruptionKind::CrashAtMessage { replica, message_count } => {
                let crash = PendingCrash {
                    disruption_index: index,
                    trigger: CrashTrigger::Message,
                    action_count: message_count,
                };
                world.machines[usize::from(replica)].pending_crash = Some(crash);
            }
            &DisruptionKind::StoppedExecutor { replica } => {
                world.machines[usize::from(replica)].executor_stop_count += 1
            }
            &DisruptionKind::ClockSkew { replica, offset_us } => {
                world.machines[usize::from(replica)].clock_skew_us += offset_us;
            }
            &DisruptionKind::SlowDisk { replica, extra_us } => {
                world.machines[usize::from(replica)].extra_sync_us += extra_us;
            }
            &DisruptionKind::FullDisk { replica } => {
                start_storage_fault(world, replica.into(), create_space_limit(world.plan))
            }
            &DisruptionKind::LogDamage { replica } => {
                self.stop_machine(world, index, replica.into(), false);
                start_storage_fault(world, replica.into(), StorageFault::LostRecords);
            }
            &DisruptionKind::Storage { replica, fault } => {
                start_storage_fault(world, replica.into(), fault)
            }
            DisruptionKind::TwinPartition { recipients } => {
                world.twin_partition = recipients;
                (0..world.machines.len()).for_each(|machine| world.reconnect_machine(machine));
            }
        }
    }

    pub fn end_disruption(&mut self, world: &mut World, index: usize) {
        let targets = std::mem::take(&mut self.states[index].targets);
        match &world.plan.disruptions[index].kind {
            DisruptionKind::Fault { fault, .. } => self.end_fault(world, fault.kind, targets),
            DisruptionKind::Partition { sources, targets, traffic } => {
                // Progress must not depend on the report of a reconnection.
                let is_reported = *traffic == Traffic::All && world.rng.random_bool(0.7);
                for (from, to) in list_pairs(sources, targets) {
                    world.links.get_filters_mut(from, to).remove(&index);
                    if is_reported {
                        world.reconnect_link(from.into(), to);
                    }
                }
            }
            DisruptionKind::PowerLoss { .. } | DisruptionKind::LogDamage { .. } => {
                self.end_fault(world, FaultKind::Crash, targets)
            }
            &DisruptionKind::FullDisk { replica } => {
                end_storage_fault(world, replica.into(), create_space_limit(world.plan))
            }
            &DisruptionKind::StoppedExecutor { replica } => {
                world.machines[usize::from(replica)].executor_stop_count -= 1
            }
            &DisruptionKind::CrashAtWrite { replica, .. }
            | &DisruptionKind::CrashAtMessage { replica, .. } => {
                let pending_crash = &mut world.machines[usize::from(replica)].pending_crash;
                pending_crash.take_if(|crash| crash.disruption_index == index);
                self.end_fault(world, FaultKind::Crash, targets);
            }
            &DisruptionKind::ClockSkew { replica, offset_us } => {
                world.machines[usize::from(replica)].clock_skew_us -= offset_us;
            }
            &DisruptionKind::SlowDisk { replica, extra_us } => {
                world.machines[usize::from(replica)].extra_sync_us -= extra_us;
            }
            &DisruptionKind::Storage { replica, fault } => {
                end_storage_fault(world, replica.into(), fault)
            }
            // The last partition stays, so the twins stay Byzantine.
            DisruptionKind::TwinPartition { .. } => {}
        }
    }

    /// Keeps `machine` down until disruption `index` ends.
    pub fn stop_machine(
        &mut self,
        world: &mut World,
        index: usize,
        machine: MachineIndex,
        loses_power: bool,
    ) {
        self.states[index].targets.push(machine);
        world.machines[machine].stop_count += 1;
        world.kill_process(machine, loses_power);
    }

    fn start_fault(&mut self, world: &mut World, index: usize, fault: &Fault) {
        let replicas = match &fault.replicas {
            FaultTargets::Leader => vec![world.find_leader()],
            FaultTargets::List(ids) => ids.clone(),
        };
        let disruption = &world.plan.disruptions[index];
        for replica in replicas {
            let target = usize::from(replica);
            world.trace_event(target, format_args!("suffers {}", fault.kind));
            world.observations.faults.push(FaultRecord {
                kind: fault.kind,
                replica,
                start_s: convert_to_seconds(disruption.start),
                end_s: convert_to_seconds(disruption.end.min(world.plan.scenario.get_duration())),
                voting_after_s: None,
            });
            if fault.kind.stops_process() {
                self.stop_machine(world, index, target, false);
            } else {
                self.states[index].targets.push(target);
            }
            let machine = &mut world.machines[target];
            match fault.kind {
                FaultKind::Crash
                | FaultKind::SlowHost
                | FaultKind::SlowDisk
                | FaultKind::StalledDisk
                | FaultKind::ReplaceKeys => {}
                FaultKind::Wipe | FaultKind::Rollback => {
                    world.restore_disk(target, self.states[index].copies.get(target))
                }
                FaultKind::Pause => machine.pause_count += 1,
                FaultKind::Isolate => machine.isolation_count += 1,
                _ => world.mark_byzantine(replica),
            }
        }
        self.states[index].copies = Vec::new();
        self.publish_faults(world);
    }

    fn end_fault(&mut self, world: &mut World, kind: FaultKind, targets: Vec<MachineIndex>) {
        for target in targets {
            let machine = &mut world.machines[target];
            match kind {
                FaultKind::Crash | FaultKind::Wipe | FaultKind::Rollback => {
                    machine.stop_count -= 1;
                    if machine.stop_count == 0 {
                        world.start_process(target);
                    }
                }
                FaultKind::Pause => {
                    machine.pause_count -= 1;
                    let deferred = machine
                        .process
                        .as_mut()
                        .map(|process| std::mem::take(&mut process.deferred_events));
                    for event in deferred.into_iter().flatten() {
                        match &event {
                            // The executor's next messages must not overtake it.
                            ProcessEvent::Pass(own) if matches!(**own, Event::FromExecutor(_)) => {
                                world.machines[target].inbox.push(event)
                            }
                            _ => world.schedule_for_process(0, target, event),
                        }
                    }
                    world.reconnect_machine(target);
                }
                FaultKind::Isolate => {
                    machine.isolation_count -= 1;
                    world.reconnect_machine(target);
                }
                _ => {}
            }
        }
        self.publish_faults(world);
    }

    /// Applies each machine's active faults, and tells every Byzantine replica its colluders.
    fn publish_faults(&mut self, world: &mut World) {
        let adversary_faults = world.plan.adversary.iter().flat_map(|strategy| &strategy.faults);
        let active_faults: Vec<_> = (world.plan.disruptions.iter().zip(&self.states))
            .filter_map(|(disruption, state)| match &disruption.kind {
                DisruptionKind::Fault { fault, .. } => Some((fault, &state.targets)),
                _ => None,
            })
            .chain(adversary_faults.map(|fault| (fault, &self.controlled)))
            .collect();
        let colluders: BTreeSet<_> = (active_faults.iter())
            .filter(|(fault, _)| fault.kind.is_byzantine())
            .flat_map(|(_, targets)| *targets)
            .map(|&target| target as ReplicaId)
            .collect();
        for (index, machine) in world.machines.iter_mut().enumerate() {
            let faults = active_faults.iter().filter(|(_, targets)| targets.contains(&index));
            let faults = faults.map(|(fault, _)| *fault);
            machine.cpu.set_share(CpuShare::from_faults(faults.clone()));
            machine.disk_conditions = combine_disk_faults(faults.clone());
            if let Some(shared) = &machine.faults {
                let colluders = colluders.iter().copied().collect();
                shared.store_faults(FaultSet::from_faults(faults, colluders));
            }
        }
    }
}

pub(super) fn schedule_disruptions(world: &mut World) {
    for (index, disruption) in world.plan.disruptions.iter().enumerate() {
        if let DisruptionKind::Fault { fault, copy_age } = &disruption.kind
            && fault.kind == FaultKind::Rollback
        {
            let delay = disruption.start.saturating_sub(*copy_age);
            world.queue.schedule_after(delay, WorldEvent::CopyDisks(index));
        }
        world.queue.schedule_after(disruption.start, WorldEvent::StartDisruption(index));
        if disruption.end != NEVER {
            world.queue.schedule_after(disruption.end, WorldEvent::EndDisruption(index));
        }
    }
}

fn create_space_limit(plan: &Plan) -> StorageFault {
    StorageFault::LimitedSpace { free_bytes: plan.storage.reserve_bytes / 2 }
}

fn list_pairs<'a>(
    sources: &'a [ReplicaId],
    targets: &'a [ReplicaId],
) -> impl Iterator<Item = (ReplicaId, ReplicaId)> + 'a {
    sources.iter().flat_map(|&from| targets.iter().map(move |&to| (from, to)))
}

//! Starts and ends the disruptions of a plan.

use std::collections::{BTreeMap, BTreeSet};

use rand::RngExt;
use wulan_types::ReplicaId;

use super::disk::DiskContents;
use super::machine::PendingCrash;
use super::plan::{DisruptionKind, NEVER, Traffic};
use super::queue::{MachineIndex, WorldEvent};
use super::world::World;
use crate::byzantine::FaultSet;
use crate::records::FaultRecord;
use crate::scenario::{CpuShare, Fault, FaultKind, FaultTargets};
use crate::summary::convert_to_seconds;

#[derive(Default)]
pub(super) struct DisruptionState {
    /// The machines that the disruption affects now.
    targets: Vec<MachineIndex>,
    /// The disks that a rollback restores, by machine.
    copies: Vec<DiskContents>,
}

impl World<'_> {
    pub fn schedule_disruptions(&mut self) {
        for (index, disruption) in self.plan.disruptions.iter().enumerate() {
            if let DisruptionKind::Fault { fault, copy_age } = &disruption.kind
                && fault.kind == FaultKind::Rollback
            {
                let delay = disruption.start.saturating_sub(*copy_age);
                self.queue.schedule_after(delay, WorldEvent::CopyDisks(index));
            }
            self.queue.schedule_after(disruption.start, WorldEvent::StartDisruption(index));
            if disruption.end != NEVER {
                self.queue.schedule_after(disruption.end, WorldEvent::EndDisruption(index));
            }
        }
    }

    pub fn copy_disks(&mut self, index: usize) {
        let copies = self.machines.iter().map(|machine| machine.disk.lock_contents().clone());
        self.disruption_states[index].copies = copies.collect();
    }

    pub fn start_disruption(&mut self, index: usize) {
        match &self.plan.disruptions[index].kind {
            DisruptionKind::Fault { fault, .. } => self.start_fault(index, fault),
            DisruptionKind::Partition { sources, targets, traffic } => {
                for (from, to) in list_pairs(sources, targets) {
                    // Each copy of a twin has its own side already.
                    if !self.plan.twins.contains(&from) && !self.plan.twins.contains(&to) {
                        self.links.get_filters_mut(from, to).insert(index, *traffic);
                    }
                }
            }
            DisruptionKind::PowerLoss { replicas } => {
                replicas.iter().for_each(|&id| self.stop_machine(index, id.into(), true));
            }
            &DisruptionKind::CrashAtWrite { replica, write_count } => {
                let crash = PendingCrash { disruption_index: index, write_count };
                self.machines[usize::from(replica)].pending_crash = Some(crash);
            }
            &DisruptionKind::ClockSkew { replica, offset_us } => {
                self.machines[usize::from(replica)].clock_skew_us += offset_us;
            }
            &DisruptionKind::SlowDisk { replica, extra_us } => {
                self.machines[usize::from(replica)].extra_sync_us += extra_us;
            }
            &DisruptionKind::FullDisk { replica } => {
                self.machines[usize::from(replica)].full_disk_count += 1
            }
            &DisruptionKind::LogDamage { replica } => {
                self.stop_machine(index, replica.into(), false);
                self.damage_log(replica);
            }
            &DisruptionKind::DiscardPayloads { replica } => self.set_discarding(replica, true),
            DisruptionKind::TwinPartition { recipients } => {
                self.twin_partition = recipients;
                (0..self.machines.len()).for_each(|machine| self.reconnect_machine(machine));
            }
        }
    }

    pub fn end_disruption(&mut self, index: usize) {
        let targets = std::mem::take(&mut self.disruption_states[index].targets);
        match &self.plan.disruptions[index].kind {
            DisruptionKind::Fault { fault, .. } => self.end_fault(fault.kind, targets),
            DisruptionKind::Partition { sources, targets, traffic } => {
                // Progress must not depend on the report of a reconnection.
                let is_reported = *traffic == Traffic::All && self.rng.random_bool(0.7);
                for (from, to) in list_pairs(sources, targets) {
                    self.links.get_filters_mut(from, to).remove(&index);
                    if is_reported {
                        self.reconnect_link(from.into(), to);
                    }
                }
            }
            DisruptionKind::PowerLoss { .. } | DisruptionKind::LogDamage { .. } => {
                self.end_fault(FaultKind::Crash, targets)
            }
            &DisruptionKind::FullDisk { replica } => {
                self.machines[usize::from(replica)].full_disk_count -= 1
            }
            &DisruptionKind::CrashAtWrite { replica, .. } => {
                let pending_crash = &mut self.machines[usize::from(replica)].pending_crash;
                pending_crash.take_if(|crash| crash.disruption_index == index);
                self.end_fault(FaultKind::Crash, targets);
            }
            &DisruptionKind::ClockSkew { replica, offset_us } => {
                self.machines[usize::from(replica)].clock_skew_us -= offset_us;
            }
            &DisruptionKind::SlowDisk { replica, extra_us } => {
                self.machines[usize::from(replica)].extra_sync_us -= extra_us;
            }
            &DisruptionKind::DiscardPayloads { replica } => self.set_discarding(replica, false),
            // The last partition stays, so the twins stay Byzantine.
            DisruptionKind::TwinPartition { .. } => {}
        }
    }

    /// Keeps `machine` down until disruption `index` ends.
    pub fn stop_machine(&mut self, index: usize, machine: MachineIndex, loses_power: bool) {
        self.disruption_states[index].targets.push(machine);
        self.machines[machine].stop_count += 1;
        self.kill_process(machine, loses_power);
    }

    fn set_discarding(&mut self, replica: ReplicaId, is_discarding: bool) {
        self.machines[usize::from(replica)].disk.lock_contents().set_discarding(is_discarding);
        self.custody.record_disk_loss(self.queue.now, replica.into());
    }

    fn damage_log(&mut self, replica: ReplicaId) {
        self.custody.record_disk_loss(self.queue.now, replica.into());
        let machine = &mut self.machines[usize::from(replica)];
        (machine.has_lost_disk, machine.has_state_loss) = (true, true);
        let mut disk = machine.disk.lock_contents();
        let record_count = disk.synced_records.len();
        let start = self.rng.random_range(0..=record_count);
        let length = 1 << self.rng.random_range(0..8);
        disk.damage_records(start..record_count.min(start + length));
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

    fn start_fault(&mut self, index: usize, fault: &Fault) {
        let replicas = match &fault.replicas {
            FaultTargets::Leader => vec![self.find_leader()],
            FaultTargets::List(ids) => ids.clone(),
        };
        let disruption = &self.plan.disruptions[index];
        for replica in replicas {
            let target = usize::from(replica);
            self.trace_event(target, format_args!("suffers {}", fault.kind));
            self.observations.faults.push(FaultRecord {
                kind: fault.kind,
                replica,
                start_s: convert_to_seconds(disruption.start),
                end_s: convert_to_seconds(disruption.end.min(self.plan.scenario.get_duration())),
                voting_after_s: None,
            });
            if fault.kind.stops_process() {
                self.stop_machine(index, target, false);
            } else {
                self.disruption_states[index].targets.push(target);
            }
            let machine = &mut self.machines[target];
            match fault.kind {
                FaultKind::Crash | FaultKind::SlowHost => {}
                FaultKind::Wipe | FaultKind::Rollback => {
                    let mut contents = self.disruption_states[index]
                        .copies
                        .get(target)
                        .cloned()
                        .unwrap_or_default();
                    contents.drop_unsynced_records();
                    *machine.disk.lock_contents() = contents;
                    self.custody.record_disk_loss(self.queue.now, target);
                    (machine.has_lost_disk, machine.has_state_loss) = (true, true);
                }
                FaultKind::Pause => machine.pause_count += 1,
                FaultKind::Isolate => machine.isolation_count += 1,
                _ => self.mark_byzantine(replica),
            }
        }
        self.disruption_states[index].copies = Vec::new();
        self.publish_faults();
    }

    fn end_fault(&mut self, kind: FaultKind, targets: Vec<MachineIndex>) {
        for target in targets {
            let machine = &mut self.machines[target];
            match kind {
                FaultKind::Crash | FaultKind::Wipe | FaultKind::Rollback => {
                    machine.stop_count -= 1;
                    if machine.stop_count == 0 {
                        self.start_process(target);
                    }
                }
                FaultKind::Pause => {
                    machine.pause_count -= 1;
                    let deferred = machine
                        .process
                        .as_mut()
                        .map(|process| std::mem::take(&mut process.deferred_events));
                    for event in deferred.into_iter().flatten() {
                        self.schedule_for_process(0, target, event);
                    }
                    self.reconnect_machine(target);
                }
                FaultKind::Isolate => {
                    machine.isolation_count -= 1;
                    self.reconnect_machine(target);
                }
                _ => {}
            }
        }
        self.publish_faults();
    }

    /// Applies each machine's active faults, and tells every Byzantine replica its colluders.
    pub fn publish_faults(&mut self) {
        let controlled = self.adversary.iter().flat_map(|adversary| adversary.get_controlled());
        let controlled: Vec<_> = controlled.map(|&member| usize::from(member)).collect();
        let adversary_faults = self.plan.adversary.iter().flat_map(|strategy| &strategy.faults);
        let active_faults: Vec<_> = (self.plan.disruptions.iter().zip(&self.disruption_states))
            .filter_map(|(disruption, state)| match &disruption.kind {
                DisruptionKind::Fault { fault, .. } => Some((fault, &state.targets)),
                _ => None,
            })
            .chain(adversary_faults.map(|fault| (fault, &controlled)))
            .collect();
        let colluders: BTreeSet<_> = (active_faults.iter())
            .filter(|(fault, _)| fault.kind.is_byzantine())
            .flat_map(|(_, targets)| *targets)
            .map(|&target| target as ReplicaId)
            .collect();
        for (index, machine) in self.machines.iter_mut().enumerate() {
            let faults = active_faults.iter().filter(|(_, targets)| targets.contains(&index));
            let faults = faults.map(|(fault, _)| *fault);
            machine.cpu.set_share(CpuShare::from_faults(faults.clone()));
            if let Some(shared) = &machine.faults {
                let colluders = colluders.iter().copied().collect();
                shared.store_faults(FaultSet::from_faults(faults, colluders));
            }
        }
    }
}

fn list_pairs<'a>(
    sources: &'a [ReplicaId],
    targets: &'a [ReplicaId],
) -> impl Iterator<Item = (ReplicaId, ReplicaId)> + 'a {
    sources.iter().flat_map(|&from| targets.iter().map(move |&to| (from, to)))
}

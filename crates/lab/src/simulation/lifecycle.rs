//! Starts and ends the process of a machine, as its service manager and its operator do.

use std::sync::Arc;

use rand::RngExt;
use wulan_client::ConnectionFailure;
use wulan_node::Violators;
use wulan_replica::{Cores, Recovery, Setup};
use wulan_types::{
    Digest, KeyHistory, Keyring, LinkMeasurement, MILLISECOND, Micros, mark_coverage,
};

use super::check::CheckResult;
use super::executor::ExecutorThread;
use super::machine::Process;
use super::operator::keep_longer_history;
use super::queue::{MachineIndex, TerminalEvent, WorldEvent};
use super::stage::Stage;
use super::storage::{DiskCopy, RecoveredState, StartError};
use super::world::World;
use crate::byzantine::{FloodRate, create_byzantine_cores};

/// Virtual time has no "as fast as it can".
const FLOOD_RATE: FloodRate = FloodRate { interval: 20 * MILLISECOND, message_count: 4 };
const RESTART_DELAY: Micros = 100 * MILLISECOND;

impl World<'_> {
    fn start_storage(&mut self, index: MachineIndex) -> Option<RecoveredState> {
        let (machine, cluster_id) = (&mut self.machines[index], self.keys.committee.cluster_id);
        match machine.disk.start_storage(&self.plan.storage, cluster_id, machine.id) {
            Ok(state) => {
                if self.plan.storage.has_archives {
                    state.store.attach_archive(Arc::clone(&machine.archive) as _);
                }
                // Otherwise the rejoin of an intact disk is a violation.
                machine.has_state_loss |= state.has_loss && machine.has_lost_disk;
                return Some(state);
            }
            Err(StartError::Transient(cause)) => self.schedule_restart(index, &cause),
            Err(StartError::Unusable) => {
                mark_coverage("unusable_directory_is_emptied", true);
                self.restore_disk(index, None);
                self.schedule_restart(index, "an unusable data directory");
            }
            Err(StartError::Violation(problem)) => {
                self.start_violation = Some(format!("replica {} {problem}", machine.id))
            }
        }
        None
    }

    fn schedule_restart(&mut self, index: MachineIndex, cause: &str) {
        self.trace_event(index, format_args!("stops for {cause}"));
        self.counts.storage_stop_count += 1;
        self.machines[index].stop_cause = cause.into();
        self.queue.schedule_after(RESTART_DELAY, WorldEvent::Restart(index));
    }

    /// Ends the process if its storage has failed.
    pub fn handle_storage_failure(&mut self, index: MachineIndex) -> CheckResult {
        if let Some(cause) = self.machines[index].disk.find_failure()? {
            self.kill_process(index, false);
            self.schedule_restart(index, &cause);
        }
        Ok(())
    }

    /// Recovers a replica from the machine's disk, unless one runs or a disruption prevents it.
    pub fn start_process(&mut self, index: MachineIndex) {
        if self.machines[index].stop_count > 0 || self.machines[index].process.is_some() {
            return;
        }
        self.trace_event(index, format_args!("starts"));
        let Some(state) = self.start_storage(index) else { return };
        let machine = &mut self.machines[index];
        let is_startup = matches!(self.stage, Stage::Startup);
        let time = if is_startup { 0 } else { self.queue.now - self.started_at };
        let mut config = self.plan.config.clone();
        let runs_next_release = (self.plan.next_rules.iter())
            .any(|(id, interval)| *id == machine.id && interval.contains(&time));
        config.supported_rules_version += u16::from(runs_next_release);
        let mut history = machine.disk.key_history.clone();
        keep_longer_history(&mut history, self.distributed_change_file.clone());
        machine.disk.key_history.clone_from(&history);
        let history = history.unwrap_or_else(|| {
            KeyHistory::new(&self.keys.genesis, self.keys.committee.scheme.clone()).into()
        });
        machine.known_change_count = history.get_changes().len();
        let signer = self.keys.create_signer("signing", machine.id, machine.key_index);
        let nonce = Digest(self.rng.random());
        let setup = Setup {
            node_id: machine.id,
            bank: Some(wulan_types::BankId(machine.id)),
            genesis: self.keys.genesis.clone(),
            keyring: Keyring { signer, ..self.keys.create_keyring(machine.id) },
            key_changes: history.get_changes().to_vec(),
            config,
            nonce,
            secret: wulan_types::hash_value("secret", &nonce).0,
        };
        let mut recovery = Recovery::new(setup, state.snapshot, &*state.store);
        state.records.into_iter().for_each(|record| recovery.replay_record(record));
        if std::mem::take(&mut machine.disk.is_restored) && self.plan.storage.restores_file_copies {
            recovery.mark_copy();
        }
        let (replica, fault_seed) = (recovery.finish(0, state.reports_loss), self.rng.random());
        let Cores { orderer, executor } = match &machine.faults {
            Some(faults) => create_byzantine_cores(replica, faults.clone(), FLOOD_RATE, fault_seed),
            None => replica.into(),
        };
        let replica_count = self.plan.scenario.replicas;
        machine.process = Some(Process {
            core: orderer,
            executor: ExecutorThread::new(executor),
            tracer: wulan_node::trace::Tracer::new(machine.id),
            started_at: self.queue.now,
            wake_at: 0,
            appended_count: 0,
            synced_count: 0,
            is_syncing: false,
            background_work_at: 0,
            links: vec![LinkMeasurement::default(); replica_count],
            reached_at: vec![0; replica_count],
            violators: Violators::new(replica_count),
            committee: history.get_committee().clone(),
            deferred_events: Vec::new(),
            polled_at: 0,
            deferred_actions: Vec::new(),
            connections: Default::default(),
            port_monitor: super::client_port::create_monitor(self.plan),
        });
        self.measure_environment(index);
        self.reconnect_machine(index);
    }

    /// Ends the process. Unless `loses_power`, a random part of the unsynced changes survives.
    pub fn kill_process(&mut self, index: MachineIndex, loses_power: bool) {
        self.trace_event(index, format_args!("crashes"));
        let machine = &mut self.machines[index];
        (machine.past_view_change_count, machine.past_rollback_count) =
            machine.count_view_changes_and_rollbacks(self.queue.now);
        let Some(process) = machine.process.take() else { return };
        machine.generation += 1;
        machine.inbox.clear();
        self.queue.drop_unsent_messages(machine.id);
        self.links.clear_egress_queue(machine.id);
        machine.disk.stop_storage(loses_power);
        let (from, failure) = (machine.id, ConnectionFailure::Closed);
        for terminal in process.connections.into_keys() {
            self.send_to_terminal(from, terminal, TerminalEvent::Disconnect { from, failure });
        }
    }

    /// Ends the process and runs `maintain`. The next process starts unless a disruption prevents it.
    pub fn restart_process(&mut self, index: MachineIndex, maintain: impl FnOnce(&mut Self)) {
        self.kill_process(index, false);
        maintain(self);
        self.start_process(index);
    }

    /// Gives a stopped machine an empty disk.
    pub fn replace_disk(&mut self, index: MachineIndex) {
        self.trace_event(index, format_args!("gets an empty disk"));
        self.restore_disk(index, None);
        self.machines[index].begin_repair();
    }

    /// Replaces the data directory of a stopped machine with `copy`, or with an empty one.
    pub fn restore_disk(&mut self, index: MachineIndex, copy: Option<&DiskCopy>) {
        self.history.record_disk_loss(self.queue.now, index);
        let machine = &mut self.machines[index];
        machine.disk.replace_contents(copy);
        if self.plan.storage.archives_share_disks {
            machine.archive.erase_segments();
        }
        (machine.has_lost_disk, machine.has_state_loss) = (true, true);
    }
}

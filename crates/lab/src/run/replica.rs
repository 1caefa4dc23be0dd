//! Keeps one replica's process, disk and links in the state that the timeline prescribes.

use std::collections::BTreeMap;
use std::os::unix::fs::MetadataExt;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use rustix::process::Signal;
use tokio::sync::{mpsc, watch};
use tokio::task::{JoinSet, spawn_blocking};
use wulan_network::{LinkConditions, PeerConditions};
use wulan_node::{NodeStatus, get_unix_time};
use wulan_replica::ReplicaState;
use wulan_types::{Micros, ReplicaId};

use super::child::Child;
use super::files::{empty_directory, list_tree, remove_directory, remove_file, replace_json};
use super::mirror::{Mirror, TIMESTAMP_RESOLUTION};
use super::plan::{Plan, derive_secrets};
use super::usage::UsageMeter;
use crate::byzantine::FaultSet;
use crate::clock::sleep_until;
use crate::records::{FaultRecord, Observations};
use crate::scenario::{CpuShare, Fault, FaultKind, combine_disk_faults};
use crate::summary::convert_to_seconds;

pub(super) const SAMPLE_INTERVAL: Duration = Duration::from_secs(1);
const DISK_BLOCK_BYTES: u64 = 512;

/// What the timeline prescribes for one replica at one time.
#[derive(Debug, Clone, Default)]
pub(super) struct DesiredState {
    /// `None` before the first phase and after the last.
    pub phase_index: Option<usize>,
    /// The phase whose links are emulated.
    pub link_phase_index: usize,
    /// Indexes in [`Plan::faults`].
    pub fault_indexes: Vec<usize>,
    /// All replicas that are lying.
    pub colluders: Vec<ReplicaId>,
}

pub(super) enum Command {
    Apply(DesiredState),
    /// Copies the data directory for the rollback with this index in [`Plan::faults`].
    CopyDisk(usize),
}

pub(super) struct Supervisor {
    plan: Arc<Plan>,
    replica_id: ReplicaId,
    child: Option<Child>,
    desired_state: DesiredState,
    copies: JoinSet<Result<Mirror>>,
    meter: UsageMeter,
    view_change_count: u64,
    /// By index in [`Plan::faults`].
    fault_records: BTreeMap<usize, FaultRecord>,
    /// The outages from which the replica has not yet recovered, with the times at which they ended.
    returns: Vec<(usize, Micros)>,
}

impl Supervisor {
    pub fn new(plan: Arc<Plan>, replica_id: ReplicaId) -> Self {
        Self {
            plan,
            replica_id,
            child: None,
            desired_state: DesiredState::default(),
            copies: JoinSet::new(),
            meter: UsageMeter::new(Some(replica_id)),
            view_change_count: 0,
            fault_records: BTreeMap::new(),
            returns: Vec::new(),
        }
    }

    /// Follows `commands` until their channel closes, and then stops the replica.
    pub async fn supervise_replica(
        mut self,
        commands: mpsc::UnboundedReceiver<Command>,
        statuses: watch::Receiver<Option<NodeStatus>>,
    ) -> Observations {
        let mut result = self.follow_commands(commands, statuses).await;
        if let Some(child) = self.child.take() {
            result = result.and(child.stop_process().await);
        }
        Observations {
            usage: self.meter.list_usage(),
            faults: self.fault_records.into_values().collect(),
            failures: result.err().map(|error| format!("{error:#}")).into_iter().collect(),
            ..Observations::default()
        }
    }

    async fn follow_commands(
        &mut self,
        mut commands: mpsc::UnboundedReceiver<Command>,
        mut statuses: watch::Receiver<Option<NodeStatus>>,
    ) -> Result<()> {
        // A resumed run also reports the earlier faults.
        if let Ok(bytes) = std::fs::read(self.get_record_file()) {
            self.fault_records = serde_json::from_slice(&bytes)?;
        }
        let mut sample_timer = tokio::time::interval(SAMPLE_INTERVAL);
        loop {
            let slice_end = self.apply_cpu_share();
            tokio::select! {
                () = sleep_until(slice_end.unwrap_or(0)), if slice_end.is_some() => {}
                command = commands.recv() => match command {
                    Some(Command::Apply(desired_state)) => self.apply_desired_state(desired_state).await?,
                    Some(Command::CopyDisk(fault_index)) => self.start_copy(fault_index),
                    None => return Ok(()),
                },
                Some(error) = wait_for_exit(&mut self.child) => return Err(error),
                Some(mirror) = self.copies.join_next() => self.finish_copy(mirror??).await?,
                Ok(()) = statuses.changed() => {
                    statuses.borrow().iter().try_for_each(|status| self.handle_status(status))?;
                }
                _ = sample_timer.tick() => self.sample_usage(),
            }
        }
    }

    fn get_data_directory(&self) -> PathBuf {
        self.plan.get_home_directory(self.replica_id).join("data")
    }

    fn get_copy_directory(&self, fault_index: usize) -> PathBuf {
        self.plan.get_home_directory(self.replica_id).join(format!("copy-{fault_index}"))
    }

    fn get_process_id(&self) -> Option<u32> {
        self.child.as_ref()?.process.id()
    }

    fn list_faults(&self) -> impl Iterator<Item = &Fault> {
        self.desired_state.fault_indexes.iter().map(|&index| &self.plan.faults[index].fault)
    }

    fn has_fault(&self, kind: FaultKind) -> bool {
        self.list_faults().any(|fault| fault.kind == kind)
    }

    fn set_paused(&self, is_paused: bool) {
        let signal = if is_paused { Signal::STOP } else { Signal::CONT };
        self.child.iter().for_each(|child| child.send_signal(signal));
    }

    /// Stops or resumes a slow host, and returns when its current slice ends.
    fn apply_cpu_share(&self) -> Option<Micros> {
        let share = CpuShare::from_faults(self.list_faults())?;
        let (is_running, slice_end) = share.get_slice(get_unix_time());
        self.set_paused(!is_running || self.has_fault(FaultKind::Pause));
        Some(slice_end)
    }

    async fn apply_desired_state(&mut self, desired_state: DesiredState) -> Result<()> {
        self.meter.set_phase(self.get_process_id(), desired_state.phase_index);
        let previous = std::mem::replace(&mut self.desired_state, desired_state);
        let fault_indexes = self.desired_state.fault_indexes.clone();
        let is_down = self.list_faults().any(|fault| fault.kind.stops_process());
        if is_down {
            self.kill_replica().await?;
        }
        let mut conditions = serde_json::to_value(self.create_link_conditions())?;
        let disk_conditions = combine_disk_faults(self.list_faults());
        if disk_conditions != Default::default() {
            conditions["disk"] = serde_json::to_value(disk_conditions)?;
        }
        replace_json(&self.plan.get_link_file(self.replica_id), &conditions)?;
        if self.plan.may_be_byzantine(self.replica_id) {
            let faults =
                FaultSet::from_faults(self.list_faults(), self.desired_state.colluders.clone());
            replace_json(&self.get_faults_file(), &faults)?;
        }
        for &index in fault_indexes.iter().filter(|index| !previous.fault_indexes.contains(index)) {
            self.start_fault(index).await?;
        }
        for index in previous.fault_indexes {
            let kind = self.plan.faults[index].fault.kind;
            if !fault_indexes.contains(&index) && !kind.is_byzantine() {
                if kind == FaultKind::ReplaceKeys {
                    self.install_next_keys().await?;
                }
                self.returns.push((index, get_unix_time()));
            }
        }
        if !is_down && self.child.is_none() {
            self.child = Some(self.spawn_replica()?);
            self.view_change_count = 0;
        }
        self.set_paused(self.has_fault(FaultKind::Pause));
        Ok(())
    }

    async fn kill_replica(&mut self) -> Result<()> {
        self.sample_usage();
        if let Some(mut child) = self.child.take() {
            child.process.kill().await?;
        }
        Ok(())
    }

    async fn install_next_keys(&mut self) -> Result<()> {
        self.kill_replica().await?;
        let records = self.fault_records.values();
        let count = records.filter(|record| record.kind == FaultKind::ReplaceKeys).count();
        let secrets = derive_secrets(self.replica_id, count as u32);
        let path = self.plan.get_key_file(self.replica_id);
        remove_file(&path).and_then(|()| secrets.write_file(&path))
    }

    fn get_record_file(&self) -> PathBuf {
        self.plan.get_host_directory().join(format!("replica-{}.faults", self.replica_id))
    }

    fn get_faults_file(&self) -> PathBuf {
        self.plan.get_home_directory(self.replica_id).join("faults.json")
    }

    fn spawn_replica(&self) -> Result<Child> {
        let (home, faults_file) =
            (self.plan.get_home_directory(self.replica_id), self.get_faults_file());
        let mut arguments = match self.plan.may_be_byzantine(self.replica_id) {
            true => vec![
                "lab".as_ref(),
                "replica".as_ref(),
                "--faults-file".as_ref(),
                faults_file.as_os_str(),
            ],
            false => vec!["start".as_ref()],
        };
        arguments.extend(["--home".as_ref(), home.as_os_str()]);
        let name = format!("replica-{}", self.replica_id);
        let child =
            Child::spawn_process(&name, &self.plan.get_host_directory(), &arguments, false)?;
        self.plan.yield_to_load(&child);
        Ok(child)
    }

    fn create_link_conditions(&self) -> LinkConditions {
        let isolated = self.has_fault(FaultKind::Isolate);
        if self.plan.arguments.process_options.no_emulation {
            return LinkConditions { isolated, ..LinkConditions::default() };
        }
        let (scenario, phase_index) = (&self.plan.scenario, self.desired_state.link_phase_index);
        let peers = (0..scenario.replicas as ReplicaId).map(|peer| {
            let link = scenario.get_link(phase_index, self.replica_id, peer);
            PeerConditions {
                delay_us: link.delay_us,
                loss_burst_us: link.loss_burst_us,
                jitter_us: link.jitter_us / 2,
                loss_ppm: (link.loss_fraction * 1e6).round() as u32,
                ..PeerConditions::default()
            }
        });
        let bandwidth_mbit = scenario.phases[phase_index]
            .get_bandwidth_mbit(self.replica_id)
            .map(|mbit| mbit.ceil() as u32);
        let queue_bytes = scenario.phases[phase_index].get_queue_bytes(self.replica_id);
        LinkConditions { peers: peers.collect(), bandwidth_mbit, queue_bytes, isolated }
    }

    async fn start_fault(&mut self, fault_index: usize) -> Result<()> {
        let scheduled = &self.plan.faults[fault_index];
        let record = FaultRecord {
            kind: scheduled.fault.kind,
            replica: self.replica_id,
            start_s: convert_to_seconds(scheduled.start),
            end_s: convert_to_seconds(scheduled.end),
            voting_after_s: None,
        };
        let (data_directory, copy_directory) =
            (self.get_data_directory(), self.get_copy_directory(fault_index));
        match record.kind {
            FaultKind::Wipe => spawn_blocking(move || empty_directory(&data_directory)).await??,
            FaultKind::Rollback => {
                while let Some(mirror) = self.copies.join_next().await {
                    self.finish_copy(mirror??).await?;
                }
                ensure!(copy_directory.exists(), "{} is missing", copy_directory.display());
                let restore_copy = move || {
                    remove_directory(&data_directory)?;
                    std::fs::rename(copy_directory, data_directory)
                        .context("cannot restore the copy")
                };
                spawn_blocking(restore_copy).await??;
            }
            _ => {}
        }
        self.fault_records.insert(fault_index, record);
        replace_json(&self.get_record_file(), &self.fault_records)
    }

    fn start_copy(&mut self, fault_index: usize) {
        let destination = self.get_copy_directory(fault_index);
        // A resumed run may have made the copy already.
        if !destination.exists() {
            let mirror = Mirror::new(self.get_data_directory(), destination);
            self.copies.spawn_blocking(|| mirror.start_copy());
        }
    }

    async fn finish_copy(&mut self, mirror: Mirror) -> Result<()> {
        self.set_paused(true);
        tokio::time::sleep(TIMESTAMP_RESOLUTION).await;
        spawn_blocking(|| mirror.finish_copy()).await??;
        self.set_paused(self.has_fault(FaultKind::Pause));
        Ok(())
    }

    fn handle_status(&mut self, status: &NodeStatus) -> Result<()> {
        let status = &status.replica;
        if self.child.is_none() {
            return Ok(());
        }
        let previous_count =
            std::mem::replace(&mut self.view_change_count, status.view_change_count);
        if let Some(usage) = self.meter.get_usage() {
            usage.view_changes += status.view_change_count.saturating_sub(previous_count);
        }
        if status.standing != ReplicaState::Voting {
            return Ok(());
        }
        // Ledger time proves that the replica has caught up, and that the status is not stale.
        let recoveries = self.returns.extract_if(.., |(_, time)| status.ledger_time >= *time);
        for (fault_index, returned_at) in recoveries.collect::<Vec<_>>() {
            let delay_s = convert_to_seconds(get_unix_time().saturating_sub(returned_at));
            self.fault_records
                .entry(fault_index)
                .and_modify(|record| record.voting_after_s = Some(delay_s));
            replace_json(&self.get_record_file(), &self.fault_records)?;
        }
        Ok(())
    }

    fn sample_usage(&mut self) {
        self.meter.sample_process(self.get_process_id());
        let data_directory = self.get_data_directory();
        if let Some(usage) = self.meter.get_usage() {
            // By inode, since snapshots share chunks through hard links.
            let block_counts: BTreeMap<_, _> =
                list_tree(&data_directory).map(|(_, file)| (file.ino(), file.blocks())).collect();
            let block_count: u64 = block_counts.values().sum();
            usage.peak_disk_bytes = usage.peak_disk_bytes.max(block_count * DISK_BLOCK_BYTES);
        }
    }
}

async fn wait_for_exit(child: &mut Option<Child>) -> Option<anyhow::Error> {
    Some(child.as_mut()?.wait_for_exit().await)
}

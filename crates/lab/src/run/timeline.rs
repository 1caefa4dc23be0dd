//! Runs one host's part of a scenario: start-up, phases and faults, and the final catch-up.

use std::cell::Cell;
use std::collections::{BTreeMap, BTreeSet};
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Result, bail};
use tokio::sync::{mpsc, watch};
use tokio::task::JoinSet;
use wulan_node::{NodeStatus, fetch_status, get_unix_time};
use wulan_replica::{MemberStatus, ReplicaStatus};
use wulan_types::{Leadership, MILLISECOND, Micros, ReplicaId, SECOND};

use super::load_process::{LoadProgress, LoadSchedule};
use super::placement::Port;
use super::plan::Plan;
use super::replica::{Command, DesiredState, Supervisor};
use crate::checker::CLOCK_TOLERANCE_MS;
use crate::clock::sleep_until;
use crate::records::Observations;
use crate::scenario::{FaultKind, FaultTargets};

const STATUS_INTERVAL: Duration = Duration::from_millis(200);
const CONDITION_INTERVAL: Duration = Duration::from_millis(50);
const STARTUP_TIMEOUT: Micros = 120 * SECOND;
/// A port accepts at least 2,000 connections a second.
const STARTUP_TIMEOUT_PER_TERMINAL: Micros = 1_000;
/// Lets the start time reach the load threads before the first request is due.
const START_DELAY: Micros = 300 * MILLISECOND;
/// The copy for a rollback is 30 s old at the crash even if copying takes 5 s.
const COPY_LEAD_TIME: Micros = 35 * SECOND;
const CATCH_UP_TIMEOUT: Micros = 60 * SECOND;
/// Keeps a quorum up for hosts that end a little later.
const REMOTE_LINGER: Duration = Duration::from_secs(2);
/// A member that is unresponsive for this long has ended its run.
const DEPARTURE_SILENCE: Micros = 3 * SECOND;

/// The latest status of each local replica; `None` while it does not answer.
pub(super) type Statuses = BTreeMap<ReplicaId, watch::Receiver<Option<NodeStatus>>>;

/// Dropping the timeline stops every process.
pub(super) struct Timeline {
    pub statuses: Statuses,
    pub load_schedule: watch::Sender<LoadSchedule>,
    pub load_progress: watch::Sender<LoadProgress>,
    plan: Arc<Plan>,
    commands: BTreeMap<ReplicaId, mpsc::UnboundedSender<Command>>,
    /// The replicas that each started fault hit, by index in [`Plan::faults`].
    targets: BTreeMap<usize, Vec<ReplicaId>>,
}

async fn poll_status(address: SocketAddr, statuses: watch::Sender<Option<NodeStatus>>) {
    while statuses.send(fetch_status(address).await.ok()).is_ok() {
        tokio::time::sleep(STATUS_INTERVAL).await;
    }
}

/// Returns whether `condition` held before `deadline`.
async fn wait_until(deadline: Micros, condition: impl Fn() -> bool) -> bool {
    while !condition() {
        if get_unix_time() >= deadline {
            return false;
        }
        tokio::time::sleep(CONDITION_INTERVAL).await;
    }
    true
}

impl Timeline {
    /// Adds a supervisor for each local replica to `tasks`. No process starts yet.
    pub fn new(plan: Arc<Plan>, tasks: &mut JoinSet<Observations>) -> Self {
        let (mut commands, mut statuses) = (BTreeMap::new(), BTreeMap::new());
        for id in plan.placement.list_local_replicas() {
            let (command_sender, command_receiver) = mpsc::unbounded_channel();
            let (status_sender, status) = watch::channel(None);
            let address = plan.placement.get_listen_address(id, Port::Operator);
            tokio::spawn(poll_status(address, status_sender));
            let supervisor = Supervisor::new(plan.clone(), id);
            tasks.spawn(supervisor.supervise_replica(command_receiver, status.clone()));
            commands.insert(id, command_sender);
            statuses.insert(id, status);
        }
        Self {
            statuses,
            load_schedule: watch::Sender::default(),
            load_progress: watch::Sender::default(),
            plan,
            commands,
            targets: BTreeMap::new(),
        }
    }

    /// Returns when the run is over and the replicas have caught up.
    pub async fn run_timeline(
        &mut self,
        load_process_count: usize,
        mut back_office_idle: watch::Receiver<()>,
    ) -> Result<()> {
        let plan = self.plan.clone();
        if !plan.is_resumed() {
            self.start_cluster(load_process_count).await?;
        }
        let started_at = plan.get_agreed_start().unwrap_or_else(|| get_unix_time() + START_DELAY);
        self.load_schedule.send_modify(|schedule| schedule.started_at = Some(started_at));
        let joined_at = get_unix_time().saturating_sub(started_at);
        let mut times = BTreeSet::from([0]);
        times.extend(plan.scenario.list_phase_intervals().iter().map(|interval| interval.end));
        times.extend(plan.faults.iter().flat_map(|fault| [fault.start, fault.end]));
        times.extend(self.list_copies().map(|(_, time)| time));
        if plan.is_resumed() {
            times = times.into_iter().map(|time| time.max(joined_at)).collect();
            if joined_at == 0 {
                self.send_desired_states(None);
            }
        }
        let mut copies: Vec<_> = self.list_copies().collect();
        copies.retain(|&(index, _)| plan.faults[index].end > joined_at);
        for time in times {
            sleep_until(started_at + time).await;
            for (index, _) in copies.extract_if(.., |(_, copy_time)| *copy_time <= time) {
                let targets = &plan.faults[index].fault.replicas;
                for &id in self.commands.keys().filter(|&&id| targets.may_include(id)) {
                    self.send_command(id, Command::CopyDisk(index));
                }
            }
            self.resolve_targets(time).await;
            self.send_desired_states(Some(time));
        }
        let mut progress = self.load_progress.subscribe();
        progress.wait_for(|progress| progress.finished_count == load_process_count).await?;
        back_office_idle.changed().await.ok();
        self.wait_for_catch_up().await;
        Ok(())
    }

    fn list_copies(&self) -> impl Iterator<Item = (usize, Micros)> {
        let faults = self.plan.faults.iter().enumerate();
        let rollbacks = faults.filter(|(_, scheduled)| scheduled.fault.kind == FaultKind::Rollback);
        rollbacks.map(|(index, scheduled)| (index, scheduled.start.saturating_sub(COPY_LEAD_TIME)))
    }

    fn send_command(&self, replica_id: ReplicaId, command: Command) {
        // A supervisor that has ended has reported its failure, which ends the run.
        self.commands[&replica_id].send(command).ok();
    }

    fn get_status(&self, replica_id: ReplicaId) -> Option<ReplicaStatus> {
        Some(self.statuses[&replica_id].borrow().as_ref()?.replica.clone())
    }

    async fn start_cluster(&self, load_process_count: usize) -> Result<()> {
        self.send_desired_states(None);
        let list_unready_replicas = || -> Vec<_> {
            let states = self.statuses.keys().filter_map(|&id| match self.get_status(id) {
                Some(status) if status.is_ready => None,
                Some(status) => Some(format!("{id} ({:?})", status.standing)),
                None => Some(format!("{id} (no status)")),
            });
            states.collect()
        };
        let count_connected = || self.load_progress.borrow().connected_count;
        let is_ready =
            || list_unready_replicas().is_empty() && count_connected() == load_process_count;
        let agreed_start = self.plan.get_agreed_start();
        let timeout = STARTUP_TIMEOUT
            + STARTUP_TIMEOUT_PER_TERMINAL * u64::from(self.plan.scenario.terminals);
        if !wait_until(agreed_start.unwrap_or(get_unix_time() + timeout), is_ready).await {
            bail!(
                "the host was not ready {}: replicas [{}] were not ready, and {} of {load_process_count} load processes had connected; the logs are in {}",
                agreed_start
                    .map_or(format!("within {} s", timeout / SECOND), |_| "at --start-at".into()),
                list_unready_replicas().join(", "),
                count_connected(),
                self.plan.get_host_directory().display()
            );
        }
        Ok(())
    }

    fn list_active_faults(&self, time: Micros) -> impl Iterator<Item = (usize, &Vec<ReplicaId>)> {
        let faults =
            self.targets.iter().filter(move |(index, _)| self.plan.faults[**index].end > time);
        faults.map(|(index, ids)| (*index, ids))
    }

    async fn resolve_targets(&mut self, time: Micros) {
        let plan = self.plan.clone();
        for (index, scheduled) in plan.faults.iter().enumerate() {
            if (scheduled.start..scheduled.end).contains(&time)
                && !self.targets.contains_key(&index)
            {
                let ids = match &scheduled.fault.replicas {
                    FaultTargets::List(ids) => ids.clone(),
                    FaultTargets::Leader => self.find_leader(time).await.into_iter().collect(),
                };
                self.targets.insert(index, ids);
            }
        }
    }

    /// Asks the most advanced local replica. Hosts decide alone, so each must reach the same answer.
    async fn find_leader(&self, time: Micros) -> Option<ReplicaId> {
        let statuses = self.statuses.keys().filter_map(|&id| self.get_status(id));
        let cached = statuses.max_by_key(|status| (status.epoch, status.certified_height))?;
        let address = self.plan.placement.get_listen_address(cached.node_id, Port::Operator);
        let status = match tokio::time::timeout(STATUS_INTERVAL, fetch_status(address)).await {
            Ok(Ok(fresh)) => fresh.replica,
            _ => cached,
        };
        if status.protocol.get_leadership() == Leadership::Rotating
            && self.plan.placement.hosts.len() > 1
        {
            // Its leader changes faster than clocks agree, and every replica soon has its turn.
            let is_correct =
                |id: &_| self.list_active_faults(time).all(|(_, ids)| !ids.contains(id));
            return (0..self.plan.scenario.replicas as ReplicaId).find(is_correct);
        }
        Some(status.leader)
    }

    /// `time` is `None` before the first phase.
    fn send_desired_states(&self, time: Option<Micros>) {
        let scenario = &self.plan.scenario;
        let link_phase_index = scenario.find_phase(time.unwrap_or(0));
        let phase_index =
            time.filter(|&time| time < scenario.get_duration()).map(|_| link_phase_index);
        let faults: Vec<_> = self.list_active_faults(time.unwrap_or(0)).collect();
        let byzantine_faults =
            faults.iter().filter(|(index, _)| self.plan.faults[*index].fault.kind.is_byzantine());
        let colluders: BTreeSet<_> =
            byzantine_faults.flat_map(|(_, ids)| ids.iter().copied()).collect();
        for &id in self.commands.keys() {
            let own_faults = faults.iter().filter(|(_, ids)| ids.contains(&id));
            let desired_state = DesiredState {
                phase_index,
                link_phase_index,
                fault_indexes: own_faults.map(|(index, _)| *index).collect(),
                colluders: colluders.iter().copied().collect(),
            };
            self.send_command(id, Command::Apply(desired_state));
        }
        self.load_schedule.send_modify(|schedule| schedule.phase_index = phase_index);
    }

    /// Returns the local replicas that have not lied.
    pub fn list_honest_replicas(&self) -> Vec<ReplicaId> {
        self.commands.keys().copied().filter(|&id| !self.has_lied(id)).collect()
    }

    fn has_lied(&self, replica_id: ReplicaId) -> bool {
        self.targets.iter().any(|(index, ids)| {
            self.plan.faults[*index].fault.kind.is_byzantine() && ids.contains(&replica_id)
        })
    }

    /// Waits until every honest replica has every block that a receipt names. After a timeout the
    /// checker names the replicas that are behind.
    async fn wait_for_catch_up(&self) {
        let drain_deadline = self.plan.get_drain_deadline();
        // No receipt that a terminal has recorded can name a block with this ledger time.
        let final_time = drain_deadline.map_or_else(get_unix_time, |deadline| {
            deadline + 2 * Micros::from(CLOCK_TOLERANCE_MS) * MILLISECOND
        });
        let ids = self.list_honest_replicas();
        if ids.is_empty() {
            // Byzantine replicas are not checked, and may be cut off, but the others may need their votes.
            if drain_deadline.is_some() && !self.commands.is_empty() {
                sleep_until(final_time + DEPARTURE_SILENCE).await;
            }
            return;
        }
        let holds_for_all = |condition: &dyn Fn(ReplicaStatus) -> bool| {
            ids.iter().all(|&id| self.get_status(id).is_some_and(condition))
        };
        let deadline = final_time + CATCH_UP_TIMEOUT;
        let early_height = Cell::new(0);
        let has_final_time = |status: ReplicaStatus| {
            if status.ledger_time < final_time {
                early_height.set(early_height.get().max(status.executed_height));
            }
            status.ledger_time >= final_time
        };
        wait_until(deadline, || holds_for_all(&has_final_time)).await;
        let heights = ids.iter().filter_map(|&id| Some(self.get_status(id)?.executed_height));
        let height = heights.max().unwrap_or(0);
        // A member that becomes unresponsive above `early_height` has finished. One that is unresponsive below
        // it is still restarting, and will need this host to catch up.
        let has_finished = |(id, member): (ReplicaId, &MemberStatus)| {
            member.certified_height >= height
                || self.has_lied(id)
                || (member.silence_us > DEPARTURE_SILENCE
                    && member.certified_height > early_height.get())
        };
        let has_caught_up = |status: ReplicaStatus| {
            status.certified_height >= height
                && (drain_deadline.is_none() || (0..).zip(&status.members).all(has_finished))
        };
        wait_until(deadline, || holds_for_all(&has_caught_up)).await;
        if drain_deadline.is_some() {
            tokio::time::sleep(REMOTE_LINGER).await;
        }
    }
}

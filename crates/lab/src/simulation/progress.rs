//! The stages of a run, and the demand for progress after the healing.

use wulan_replica::{ReplicaStatus, Standing};
use wulan_types::{Epoch, Height, MILLISECOND, Micros, ReplicaId, SECOND};

use super::invariants::require;
use super::queue::WorldEvent;
use super::stability::StabilityCheck;
use super::world::{CheckResult, World};
use crate::records::{Answer, ProcessUsage, RequestRecord};
use crate::summary::convert_to_seconds;

const CHECK_INTERVAL: Micros = 50 * MILLISECOND;
/// The time for the start-up, and for all stages after the last phase.
pub const PROGRESS_TIMEOUT: Micros = 60 * SECOND;
const MAX_LOOKUP_COUNT: usize = 6;

pub(super) enum Stage {
    Startup,
    Phases,
    /// Waits until all submissions have ended and all correct replicas are ready.
    Recovery,
    /// Waits until every correct replica has saved a new request, and has seen every correct
    /// lane advance and a whole epoch pass.
    Probing {
        epoch: Epoch,
        lane_positions: Vec<u64>,
        first_record_index: usize,
        /// Every correct replica must also hold its payloads up to this height.
        height: Height,
    },
    /// Checks the bounds of a stable network under load.
    Stable(Box<StabilityCheck>),
    Finished,
}

fn describe_status(status: &ReplicaStatus) -> String {
    let ReplicaStatus { replica_id, standing, is_ready, epoch, protocol, view, leader, .. } =
        status;
    let (executed, certified) = (status.executed_height, status.certified_height);
    format!(
        "\n  replica {replica_id}: {standing:?}, is_ready {is_ready}, epoch {epoch} ({protocol}), view {view}, leader {leader}, executed {executed}, certified {certified}"
    )
}

impl World<'_> {
    /// Starts the phase at `index`, or the healing after the last one.
    pub fn start_phase(&mut self, index: usize) {
        if let Some(phase_index) = index.checked_sub(1) {
            self.record_view_changes(phase_index);
        }
        if index == self.plan.scenario.phases.len() {
            self.stage = Stage::Recovery;
        } else {
            self.links.start_phase(&self.plan.scenario, index);
        }
    }

    fn record_view_changes(&mut self, phase_index: usize) {
        for machine in &self.machines[..self.plan.scenario.replicas] {
            let replica_id = Some(machine.id);
            let usage = &mut self.observations.usage;
            let earlier = usage.iter().filter(|usage| usage.replica_id == replica_id);
            let view_changes = machine.count_view_changes_and_rollbacks(self.queue.now).0
                - earlier.map(|usage| usage.view_changes).sum::<u64>();
            usage.push(ProcessUsage {
                replica_id,
                phase_index,
                view_changes,
                ..Default::default()
            });
        }
    }

    fn start_phases(&mut self) {
        (self.stage, self.started_at) = (Stage::Phases, self.queue.now);
        self.links.start_phase(&self.plan.scenario, 0);
        for (index, interval) in self.plan.scenario.list_phase_intervals().into_iter().enumerate() {
            self.queue.schedule_after(interval.end, WorldEvent::StartPhase(index + 1));
        }
        self.schedule_disruptions();
        self.schedule_next_arrival();
    }

    /// Returns the time since the end of the last phase.
    pub fn get_recovery_time(&self) -> Micros {
        self.queue.now.saturating_sub(self.started_at + self.plan.scenario.get_duration())
    }

    /// Returns the status of every running replica that is not Byzantine.
    fn list_correct_statuses(&self) -> Vec<ReplicaStatus> {
        let correct = self.machines.iter().filter(|machine| !machine.is_byzantine);
        correct.filter_map(|machine| machine.get_status(self.queue.now)).collect()
    }

    pub fn check_progress(&mut self) -> CheckResult {
        self.queue.schedule_after(CHECK_INTERVAL, WorldEvent::CheckProgress);
        self.record_recoveries();
        self.change_faulty_set();
        self.check_availability()?;
        self.check_payloads()?;
        match self.stage {
            Stage::Phases => return Ok(()),
            Stage::Stable(_) => return self.check_stability(),
            _ => {}
        }
        let statuses = self.list_correct_statuses();
        let open_count = self.terminals.count_open_submissions();
        let is_settled = open_count == 0 && statuses.iter().all(|status| status.is_ready);
        let mut waiting_time = self.get_recovery_time();
        let missing_payload = match self.stage {
            Stage::Probing { height, .. } => self.find_missing_payload(height),
            _ => None,
        };
        match &self.stage {
            Stage::Startup if is_settled || self.plan.skips_startup => self.start_phases(),
            Stage::Startup => waiting_time = self.queue.now,
            Stage::Recovery if is_settled => self.start_probing(&statuses)?,
            Stage::Probing { epoch, lane_positions, first_record_index, .. } if is_settled => {
                let probes = &self.terminals.records[*first_record_index..];
                let has_advanced = |status: &ReplicaStatus| {
                    let has_lane_advanced = |owner: &ReplicaStatus| {
                        let lane = usize::from(owner.replica_id);
                        status.members[lane].lane_position > lane_positions[lane]
                    };
                    status.epoch >= epoch + 2
                        && statuses.iter().all(has_lane_advanced)
                        && self.has_exported(status.replica_id, probes)
                };
                if probes.iter().any(|probe| !matches!(probe.answer, Answer::Receipt { .. })) {
                    self.stage = Stage::Recovery;
                } else if statuses.iter().all(has_advanced)
                    && missing_payload.is_none()
                    && !self.has_suspended_link(&statuses)
                {
                    self.finish_recovery();
                    return self.check_absences();
                } else if statuses.iter().any(|status| status.is_idle) {
                    // Epochs pass only under load.
                    statuses.iter().try_for_each(|status| self.submit_probe(status.replica_id))?;
                }
            }
            _ => {}
        }
        require!(
            waiting_time < PROGRESS_TIMEOUT,
            "stall: no progress for {} s, with {open_count} open submissions{}{}",
            PROGRESS_TIMEOUT / SECOND,
            missing_payload.map_or(String::new(), |description| format!("; {description}")),
            statuses.iter().map(describe_status).collect::<String>()
        );
        Ok(())
    }

    /// Returns whether two correct members have no link, because one was faulty before its repair.
    fn has_suspended_link(&self, statuses: &[ReplicaStatus]) -> bool {
        let indexes = || statuses.iter().map(|status| usize::from(status.replica_id));
        indexes().any(|first| indexes().any(|second| self.is_link_suspended(first, second)))
    }

    /// Returns whether the history of `member` has the block of every receipt in `records`. A
    /// fetched snapshot raises the certified height without a trace in the history.
    fn has_exported(&self, member: ReplicaId, records: &[RequestRecord]) -> bool {
        let history = &self.machines[usize::from(member)].history;
        let exported_height = history.last().map_or(0, |(_, block)| block.header.height);
        records.iter().all(|record| {
            !matches!(record.answer, Answer::Receipt { position, .. } if position.height > exported_height)
        })
    }

    fn finish_recovery(&mut self) {
        self.trace_event(0, format_args!("and all others have recovered"));
        self.recovery_time = Some(self.get_recovery_time());
        self.stage = self.plan.stable_duration_us.map_or(Stage::Finished, |duration| {
            let check = StabilityCheck::new(self.plan, self.queue.now, duration, &self.invariants);
            Stage::Stable(Box::new(check))
        });
    }

    fn check_stability(&mut self) -> CheckResult {
        let Stage::Stable(check) = &mut self.stage else { return Ok(()) };
        let correct = self.machines.iter().filter(|machine| !machine.is_byzantine);
        let correct: Vec<_> =
            correct.filter(|machine| machine.process.is_some()).map(|machine| machine.id).collect();
        check.check_decisions(self.queue.now, &self.invariants, &correct)?;
        let probes = check.check_requests(self.queue.now, &correct, &self.terminals.records)?;
        self.slowest_settlement = check.slowest_settlement;
        if let Some(finished_at) = check.finished_at {
            let lagging =
                correct.iter().find(|&&id| !self.has_exported(id, &self.terminals.records));
            match lagging {
                None => self.stage = Stage::Finished,
                Some(member) => require!(
                    self.queue.now < finished_at + PROGRESS_TIMEOUT,
                    "stall: replica {member} lacks the block of a receipt"
                ),
            }
        }
        probes.into_iter().try_for_each(|probe| self.submit_transfer(probe.bank, probe.replica))
    }

    fn start_probing(&mut self, statuses: &[ReplicaStatus]) -> CheckResult {
        let get_position = |lane: usize| {
            statuses.iter().map(|status| status.members[lane].lane_position).max().unwrap_or(0)
        };
        let records = &self.terminals.records;
        self.stage = Stage::Probing {
            epoch: statuses.iter().map(|status| status.epoch).max().unwrap_or(0),
            lane_positions: (0..self.plan.scenario.replicas).map(get_position).collect(),
            first_record_index: records.len(),
            height: statuses.iter().map(|status| status.certified_height).max().unwrap_or(0),
        };
        // The oldest request, and those without a final execution.
        let lookups: Vec<_> = (0..records.len())
            .filter(|&index| index == 0 || !records[index].answer.is_executed())
            .take(MAX_LOOKUP_COUNT)
            .collect();
        lookups.into_iter().try_for_each(|index| self.submit_lookup(index))?;
        statuses.iter().try_for_each(|status| self.submit_probe(status.replica_id))
    }

    fn check_absences(&self) -> CheckResult {
        for id in &self.terminals.absent_ids {
            let position = self.invariants.executions.get(id);
            require!(
                position.is_none(),
                "a lookup proved {id} absent, but it executed at {position:?}"
            );
        }
        Ok(())
    }

    /// Notes how long each replica took to vote again after an outage.
    fn record_recoveries(&mut self) {
        let elapsed_s = convert_to_seconds(self.queue.now - self.started_at);
        for fault in &mut self.observations.faults {
            if !fault.kind.is_byzantine()
                && fault.voting_after_s.is_none()
                && elapsed_s > fault.end_s
            {
                let status = self.machines[usize::from(fault.replica)].get_status(self.queue.now);
                if status
                    .is_some_and(|status| status.standing == Standing::Voting && status.is_ready)
                {
                    fault.voting_after_s = Some(elapsed_s - fault.end_s);
                }
            }
        }
    }
}

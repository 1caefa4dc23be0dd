//! Moves a run through its stages, and demands progress after the healing.

use wulan_replica::{ReplicaState, ReplicaStatus};
use wulan_types::{Micros, ReplicaId, SECOND};

use super::availability::check_availability;
use super::check::{CheckResult, require};
use super::disruptions::schedule_disruptions;
use super::queue::WorldEvent;
use super::stability::StabilityCheck;
use super::stage::Stage;
use super::terminals::Terminals;
use super::world::World;
use crate::records::{Answer, ProcessUsage, RequestRecord};
use crate::summary::convert_to_seconds;

/// The time for the start-up, and for all stages after the last phase.
pub const PROGRESS_TIMEOUT: Micros = 60 * SECOND;
/// Replicas that became ready late must stay so for as long again, up to this time.
const MAX_CONFIRMATION_TIME: Micros = 5 * SECOND;
const MAX_LOOKUP_COUNT: usize = 6;

fn describe_status(status: &ReplicaStatus) -> String {
    let ReplicaStatus {
        node_id: replica_id, standing, problem, epoch, protocol, view, leader, ..
    } = status;
    let (executed, certified) = (status.executed_height, status.certified_height);
    format!(
        "\n  replica {replica_id}: {standing:?}, problem {problem:?}, epoch {epoch} ({protocol}), view {view}, leader {leader}, executed {executed}, certified {certified}"
    )
}

#[derive(Default)]
pub(super) struct Progress {
    /// From the healing until the progress check passed.
    pub recovery_time: Option<Micros>,
    /// From the healing until the start of the period in which all correct replicas have been ready.
    ready_since: Option<Micros>,
    /// The time from `recovery_time` until that period was long enough.
    pub confirmation_time: Micros,
    /// The longest time that a request took on the stable network.
    pub slowest_settlement: Micros,
}

impl Progress {
    pub fn check_progress(
        &mut self,
        world: &mut World,
        terminals: &mut Terminals,
        open_change_count: usize,
    ) -> CheckResult {
        check_availability(world)?;
        world.pruning.check_watermarks(&world.machines, &world.invariants)?;
        world.history.record_pruning(&world.pruning);
        let healed_duration =
            if matches!(world.stage, Stage::Startup) { 0 } else { world.get_recovery_time() };
        world.history.check_history(
            world.queue.now,
            healed_duration,
            &world.machines,
            &world.certified_blocks,
        )?;
        match world.stage {
            Stage::Phases => return Ok(()),
            Stage::Stable(_) => return self.check_stability(world, terminals),
            _ => {}
        }
        let statuses = list_correct_statuses(world);
        let open_count = terminals.count_open_submissions() + open_change_count;
        let failing_machine = (world.machines.iter())
            .find(|own| own.process.is_none() && own.stop_count == 0 && !own.stop_cause.is_empty())
            .map(|own| format!("replica {} stops for {}", own.id, own.stop_cause));
        let unready_ids =
            Vec::from_iter(statuses.iter().filter(|own| !own.is_ready).map(|own| own.node_id));
        let is_settled = open_count == 0 && failing_machine.is_none() && unready_ids.is_empty();
        let mut waiting_time = world.get_recovery_time();
        if unready_ids.is_empty() && !matches!(world.stage, Stage::Startup) {
            self.ready_since.get_or_insert(waiting_time);
        } else {
            (self.ready_since, self.recovery_time) = (None, None);
        }
        let is_confirmed = (self.ready_since)
            .is_some_and(|since| waiting_time >= since + since.min(MAX_CONFIRMATION_TIME));
        let has_ledger_time = statuses.iter().all(|status| status.ledger_time > 0);
        let is_idle_start_complete = world.queue.now >= world.plan.idle_start_us;
        match &world.stage {
            Stage::Startup
                if is_idle_start_complete
                    && ((is_settled && has_ledger_time) || world.plan.skips_startup) =>
            {
                start_phases(world, terminals)
            }
            Stage::Startup => {
                waiting_time = world.queue.now;
                if open_count == 0 && !has_ledger_time && !world.plan.skips_startup {
                    terminals.confirm_first_time(world)?;
                }
            }
            Stage::Recovery if is_settled => start_probing(world, terminals, &statuses)?,
            Stage::Probing { epoch, lane_positions, first_record_index, history_heights }
                if is_settled =>
            {
                let probes = &terminals.records[*first_record_index..];
                let has_advanced = |status: &ReplicaStatus| {
                    let has_lane_advanced = |owner: &ReplicaStatus| {
                        let lane = usize::from(owner.node_id);
                        status.members[lane].lane_position > lane_positions[lane]
                    };
                    status.epoch >= epoch + 2 && statuses.iter().all(has_lane_advanced)
                };
                let is_idle = statuses.iter().any(|status| status.is_idle);
                if probes.iter().any(|probe| !matches!(probe.answer, Answer::Receipt { .. })) {
                    world.stage = Stage::Recovery;
                } else if statuses.iter().all(has_advanced)
                    && (world.plan.upgrade.is_none() || world.has_latest_rules())
                    && !has_suspended_link(world, &statuses)
                    && (world.plan.storage.permits_gaps
                        || world.history.is_history_complete(
                            world.queue.now,
                            &world.machines,
                            &world.keys.committee,
                            &world.certified_blocks,
                            *history_heights,
                        ))
                {
                    // A further probe would add a block that the slowest replica lacks again.
                    if statuses.iter().all(|status| has_exported(world, status.node_id, probes)) {
                        self.confirmation_time =
                            waiting_time - *self.recovery_time.get_or_insert(waiting_time);
                        if is_confirmed {
                            finish_recovery(world);
                            return check_absences(world, terminals);
                        }
                    } else {
                        wulan_types::mark_coverage("idle_run_waits_for_exported_block", is_idle);
                    }
                } else if is_idle {
                    // Epochs pass only under load.
                    statuses
                        .iter()
                        .try_for_each(|status| terminals.submit_probe(world, status.node_id))?;
                }
            }
            _ => {}
        }
        // The confirmation may follow the timeout. A replica that becomes unready ends it.
        let is_confirming = self.recovery_time.is_some_and(|time| time < PROGRESS_TIMEOUT);
        require!(
            waiting_time < PROGRESS_TIMEOUT + MAX_CONFIRMATION_TIME * u64::from(is_confirming),
            "stall: no progress for {} s, with {open_count} open submissions and the unready replicas {unready_ids:?}{}{}",
            PROGRESS_TIMEOUT / SECOND,
            failing_machine
                .or(world.history.missing_part.clone())
                .map_or(String::new(), |description| format!("; {description}")),
            statuses.iter().map(describe_status).collect::<String>()
        );
        Ok(())
    }

    fn check_stability(&mut self, world: &mut World, terminals: &mut Terminals) -> CheckResult {
        let Stage::Stable(check) = &mut world.stage else { return Ok(()) };
        let correct = world.machines.iter().filter(|machine| !machine.is_byzantine);
        let correct: Vec<_> =
            correct.filter(|machine| machine.process.is_some()).map(|machine| machine.id).collect();
        check.check_decisions(world.queue.now, &world.invariants, &correct)?;
        let probes = check.check_requests(world.queue.now, &correct, &terminals.records)?;
        self.slowest_settlement = check.slowest_settlement;
        if let Some(finished_at) = check.finished_at {
            let lagging = correct.iter().find(|&&id| !has_exported(world, id, &terminals.records));
            match lagging {
                None => world.stage = Stage::Finished,
                Some(member) => require!(
                    world.queue.now < finished_at + PROGRESS_TIMEOUT,
                    "stall: replica {member} lacks the block of a receipt"
                ),
            }
        }
        probes
            .into_iter()
            .try_for_each(|probe| terminals.submit_transfer(world, probe.bank, probe.replica))
    }
}

fn finish_recovery(world: &mut World) {
    world.trace_event(0, format_args!("and all others have recovered"));
    world.stage = world.plan.stable_duration_us.map_or(Stage::Finished, |duration| {
        let check = StabilityCheck::new(world.plan, world.queue.now, duration, &world.invariants);
        Stage::Stable(Box::new(check))
    });
}

/// Starts the phase at `index`, or the healing after the last one.
pub(super) fn start_phase(world: &mut World, index: usize) {
    if let Some(phase_index) = index.checked_sub(1) {
        record_usage(world, phase_index);
    }
    if index == world.plan.scenario.phases.len() {
        world.stage = Stage::Recovery;
    } else {
        world.links.start_phase(&world.plan.scenario, index);
    }
}

fn record_usage(world: &mut World, phase_index: usize) {
    for machine in &mut world.machines[..world.plan.scenario.replicas] {
        let replica_id = Some(machine.id);
        let usage = &mut world.observations.usage;
        let earlier = usage.iter().filter(|usage| usage.replica_id == replica_id);
        let view_changes = machine.count_view_changes_and_rollbacks(world.queue.now).0
            - earlier.map(|usage| usage.view_changes).sum::<u64>();
        usage.push(ProcessUsage {
            replica_id,
            phase_index,
            view_changes,
            ..machine.cpu.take_usage()
        });
    }
}

fn start_phases(world: &mut World, terminals: &mut Terminals) {
    (world.stage, world.started_at) = (Stage::Phases, world.queue.now);
    world.links.start_phase(&world.plan.scenario, 0);
    world.machines.iter_mut().for_each(|machine| drop(machine.cpu.take_usage()));
    for (index, interval) in world.plan.scenario.list_phase_intervals().into_iter().enumerate() {
        world.queue.schedule_after(interval.end, WorldEvent::StartPhase(index + 1));
    }
    schedule_disruptions(world);
    terminals.schedule_next_arrival(world);
}

/// Returns the status of every running replica that is not Byzantine.
fn list_correct_statuses(world: &World) -> Vec<ReplicaStatus> {
    let correct = world.machines.iter().filter(|machine| !machine.is_byzantine);
    correct.filter_map(|machine| machine.get_status(world.queue.now)).collect()
}

/// Returns whether two correct members have no link, because one was faulty before its repair.
fn has_suspended_link(world: &World, statuses: &[ReplicaStatus]) -> bool {
    let indexes = || statuses.iter().map(|status| usize::from(status.node_id));
    indexes().any(|first| indexes().any(|second| world.is_link_suspended(first, second)))
}

/// Returns whether the history of `member` has the block of every receipt in `records`. A
/// fetched snapshot raises the certified height without a trace in the history.
fn has_exported(world: &World, member: ReplicaId, records: &[RequestRecord]) -> bool {
    let history = &world.machines[usize::from(member)].history;
    let exported_height = history.last().map_or(0, |(_, block)| block.header.height);
    let is_behind = records.iter().any(|record| match record.answer {
        Answer::Receipt { position, .. } => position.height > exported_height,
        _ => false,
    });
    wulan_types::mark_coverage("run_waits_for_exported_block", is_behind);
    !is_behind
}

fn start_probing(
    world: &mut World,
    terminals: &mut Terminals,
    statuses: &[ReplicaStatus],
) -> CheckResult {
    let get_position = |lane: usize| {
        statuses.iter().map(|status| status.members[lane].lane_position).max().unwrap_or(0)
    };
    let records = &terminals.records;
    world.stage = Stage::Probing {
        epoch: statuses.iter().map(|status| status.epoch).max().unwrap_or(0),
        lane_positions: (0..world.plan.scenario.replicas).map(get_position).collect(),
        first_record_index: records.len(),
        history_heights: (statuses
            .iter()
            .map(|status| (status.certified_height, status.history.closed_height)))
        .max()
        .unwrap_or_default(),
    };
    // The oldest request, and those without a final execution.
    let lookups: Vec<_> = (0..records.len())
        .filter(|&index| index == 0 || !records[index].answer.is_executed())
        .take(MAX_LOOKUP_COUNT)
        .map(|index| (records[index].terminal, records[index].created_at))
        .collect();
    lookups
        .into_iter()
        .try_for_each(|(index, time)| terminals.submit_lookup(world, index, time))?;
    statuses.iter().try_for_each(|status| terminals.submit_probe(world, status.node_id))
}

fn check_absences(world: &World, terminals: &Terminals) -> CheckResult {
    for id in &terminals.absent_ids {
        let position = world.invariants.executions.get(id);
        require!(
            position.is_none(),
            "a lookup proved {id} absent, but it executed at {position:?}"
        );
    }
    Ok(())
}

/// Notes how long each replica took to vote again after an outage.
pub(super) fn record_recoveries(world: &mut World) {
    let elapsed_s = convert_to_seconds(world.queue.now - world.started_at);
    for fault in &mut world.observations.faults {
        if !fault.kind.is_byzantine() && fault.voting_after_s.is_none() && elapsed_s > fault.end_s {
            let status = world.machines[usize::from(fault.replica)].get_status(world.queue.now);
            if status
                .is_some_and(|status| status.standing == ReplicaState::Voting && status.is_ready)
            {
                fault.voting_after_s = Some(elapsed_s - fault.end_s);
            }
        }
    }
}

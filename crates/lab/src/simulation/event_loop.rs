//! The event loop of one run, which passes each event to the part that handles it.

use std::hash::{DefaultHasher, Hash};

use wulan_types::{MILLISECOND, Micros};

use super::attack::change_faulty_set;
use super::check::CheckResult;
use super::cpu::Thread;
use super::disruptions::Disruptions;
use super::driver::{handle_process_event, poll_replica};
use super::executor::run_executor;
use super::operator::Operator;
use super::plan::Plan;
use super::progress::{Progress, record_recoveries, start_phase};
use super::queue::{MachineIndex, ProcessEvent, WorldEvent};
use super::routing::Router;
use super::script::Script;
use super::stage::Stage;
use super::terminals::Terminals;
use super::world::World;

pub(super) const CHECK_INTERVAL: Micros = 50 * MILLISECOND;

pub(super) struct Simulation<'a> {
    pub world: World<'a>,
    pub terminals: Terminals,
    pub progress: Progress,
    /// Covers the time and the number of events of every tick.
    pub schedule_hasher: DefaultHasher,
    router: Router<'a>,
    disruptions: Disruptions,
    operator: Operator,
}

impl<'a> Simulation<'a> {
    pub fn new(plan: &'a Plan, is_traced: bool, script: Option<Script<'a>>) -> Self {
        let world = World::new(plan, is_traced);
        Self {
            terminals: Terminals::new(
                world.workload.clone(),
                &world.keys,
                world.plan.bundles_eagerly,
            ),
            progress: Progress::default(),
            schedule_hasher: DefaultHasher::new(),
            router: Router::new(plan, script),
            disruptions: Disruptions::new(plan.disruptions.len()),
            operator: Operator::new(plan),
            world,
        }
    }

    /// Runs until the healed cluster has made progress, or until the first violation.
    pub fn run_events(&mut self) -> CheckResult {
        self.world.plan.twins.iter().for_each(|&twin| self.world.mark_byzantine(twin));
        (0..self.world.machines.len()).for_each(|machine| self.world.start_process(machine));
        self.world.queue.schedule_after(0, WorldEvent::CheckProgress);
        let mut events = Vec::new();
        loop {
            self.world.queue.advance_time(&mut events);
            self.world.counts.event_count += events.len() as u64;
            (self.world.queue.now, events.len()).hash(&mut self.schedule_hasher);
            for event in events.drain(..) {
                self.handle_event(event)?;
                // The rest of this tick could yield a receipt whose block the others have yet to export.
                if matches!(self.world.stage, Stage::Finished) {
                    return self.world.start_violation.take().map_or(Ok(()), Err);
                }
            }
            self.world.start_violation.take().map_or(Ok(()), Err)?;
            for machine in 0..self.world.machines.len() {
                let id = self.world.machines[machine].id;
                (self.run_machine(machine))
                    .and_then(|()| self.world.handle_storage_failure(machine))
                    .map_err(|problem| format!("replica {id} {problem}"))?;
            }
            self.router.poll_adversary(&mut self.world);
        }
    }

    /// Handles a machine's events of this tick together, while its state is in the CPU's cache.
    fn run_machine(&mut self, index: MachineIndex) -> CheckResult {
        let inbox = &mut self.world.machines[index].inbox;
        let submissions =
            inbox.extract_if(.., |event| matches!(event, ProcessEvent::Submit { .. }));
        for event in submissions.collect::<Vec<_>>() {
            handle_process_event(&mut self.world, index, event)?;
        }
        self.run_executor(index)?;
        self.run_orderer(index)?;
        let event_count = self.world.machines[index].inbox.len();
        self.run_executor(index)?;
        if self.world.machines[index].inbox.len() > event_count {
            self.schedule_wake_up(index, self.world.queue.now + 1);
        }
        Ok(())
    }

    fn run_executor(&mut self, index: MachineIndex) -> CheckResult {
        if let Some(crash) = run_executor(&mut self.world, &mut self.router, index)? {
            self.disruptions.stop_machine(&mut self.world, crash.disruption_index, index, false);
        }
        Ok(())
    }

    fn run_orderer(&mut self, index: MachineIndex) -> CheckResult {
        let (now, machine) = (self.world.queue.now, &mut self.world.machines[index]);
        if machine.inbox.is_empty() && !machine.needs_poll && !machine.has_deferred_actions() {
            return Ok(());
        }
        let ready_at = machine.cpu.get_ready_time(Thread::Core, now);
        if ready_at > now {
            self.schedule_wake_up(index, ready_at);
            return Ok(());
        }
        if machine.has_deferred_actions() {
            self.poll_machine(index)?;
        }
        let machine = &mut self.world.machines[index];
        let tick = machine.get_tick();
        let mut inbox = std::mem::take(&mut machine.inbox);
        // A tick that ends late must not start the next one without its input.
        let is_due = |event: &mut ProcessEvent| {
            (now >= tick.next_at && !tick.is_open) || !event.waits_for_tick(tick)
        };
        inbox
            .extract_if(.., is_due)
            .try_for_each(|event| handle_process_event(&mut self.world, index, event))?;
        if !inbox.is_empty() {
            self.schedule_wake_up(index, tick.next_at.max(now + 1));
        }
        self.world.machines[index].inbox = inbox;
        if std::mem::take(&mut self.world.machines[index].needs_poll) {
            self.poll_machine(index)?;
        }
        Ok(())
    }

    fn poll_machine(&mut self, index: MachineIndex) -> CheckResult {
        if let Some(crash) = poll_replica(&mut self.world, &mut self.router, index)? {
            self.disruptions.stop_machine(&mut self.world, crash.disruption_index, index, false);
        }
        let machine = &self.world.machines[index];
        if machine.has_deferred_actions() {
            self.schedule_wake_up(
                index,
                machine.cpu.get_ready_time(Thread::Core, self.world.queue.now),
            );
        }
        Ok(())
    }

    fn schedule_wake_up(&mut self, index: MachineIndex, time: Micros) {
        if std::mem::replace(&mut self.world.machines[index].resumes_at, time) != time {
            self.world.queue.schedule_at(time, WorldEvent::Tick);
        }
    }

    fn handle_event(&mut self, event: WorldEvent) -> CheckResult {
        match event {
            WorldEvent::Process { machine, generation, event } => {
                if self.world.machines[machine].generation == generation {
                    self.world.machines[machine].inbox.push(event);
                }
            }
            WorldEvent::Terminal { terminal, event } => {
                self.terminals.handle_terminal_event(&mut self.world, terminal, event)?
            }
            WorldEvent::Lookup { created_at } => {
                self.terminals.submit_lookup(&mut self.world, 0, created_at)?
            }
            WorldEvent::StartPhase(index) => start_phase(&mut self.world, index),
            WorldEvent::StartDisruption(index) => {
                self.disruptions.start_disruption(&mut self.world, index)
            }
            WorldEvent::EndDisruption(index) => {
                self.disruptions.end_disruption(&mut self.world, index)
            }
            WorldEvent::CopyDisks(index) => self.disruptions.copy_disks(&mut self.world, index),
            WorldEvent::Restart(machine) => self.world.start_process(machine),
            WorldEvent::Tick => {}
            WorldEvent::CheckProgress => {
                self.world.queue.schedule_after(CHECK_INTERVAL, WorldEvent::CheckProgress);
                record_recoveries(&mut self.world);
                if let Some(adversary) = self.router.get_adversary_mut() {
                    change_faulty_set(
                        &mut self.world,
                        adversary,
                        &mut self.disruptions,
                        &mut self.operator,
                    );
                }
                self.operator.advance_changes(&mut self.world)?;
                self.router.thief.run_round(&mut self.world);
                let open_count = self.operator.count_open_changes(&self.world)
                    + usize::from(self.operator.is_upgrade_open(&self.world));
                self.progress.check_progress(&mut self.world, &mut self.terminals, open_count)?
            }
        }
        Ok(())
    }
}

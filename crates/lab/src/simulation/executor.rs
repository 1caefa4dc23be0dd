//! Drives a replica's executor as the node's second thread does, independently of its orderer.

use wulan_replica::{Action, Event, ExecutorCore, ExecutorQueue};
use wulan_types::Micros;

use super::cpu::Thread;
use super::driver::perform_action;
use super::machine::PendingCrash;
use super::queue::{MachineIndex, WorldEvent};
use super::routing::Router;
use super::world::World;

pub(super) struct ExecutorThread {
    core: Box<dyn ExecutorCore>,
    pub inputs: ExecutorQueue,
    /// Terminals' messages and jobs' results.
    pub events: Vec<Event>,
    /// The actions of a block whose execution has not ended.
    deferred_actions: Vec<Action>,
    /// Until this time, it neither takes events nor releases `deferred_actions`.
    stalled_until: Micros,
    /// On the simulation's clock.
    deadline: Micros,
    /// Whether the latest iteration has left work for the next.
    has_backlog: bool,
    /// The latest time for which it has scheduled a tick.
    wake_at: Micros,
}

impl ExecutorThread {
    pub fn new(core: Box<dyn ExecutorCore>) -> Self {
        Self {
            core,
            inputs: ExecutorQueue::default(),
            events: Vec::new(),
            deferred_actions: Vec::new(),
            stalled_until: 0,
            deadline: 0,
            has_backlog: false,
            wake_at: 0,
        }
    }

    /// Returns when it next has work.
    fn get_due_time(&self) -> Micros {
        let has_work =
            self.inputs.is_urgent() || !self.events.is_empty() || !self.deferred_actions.is_empty();
        self.stalled_until.max(if has_work { 0 } else { self.deadline })
    }
}

/// Runs the iterations that start in the current tick. Returns the crash that waits for their messages.
pub(super) fn run_executor(
    world: &mut World,
    router: &mut Router,
    index: MachineIndex,
) -> Result<Option<PendingCrash>, String> {
    let (now, mut has_run) = (world.queue.now, false);
    loop {
        let machine = &mut world.machines[index];
        let is_stopped = machine.pause_count + machine.executor_stop_count > 0;
        let Some(process) = machine.process.as_mut().filter(|_| !is_stopped) else {
            return Ok(None);
        };
        let thread = &mut process.executor;
        let due_at = thread.get_due_time().max(machine.cpu.get_ready_time(Thread::Executor, now));
        // A backlog needs no wake-up, so several short iterations fit into one tick.
        let is_within_tick =
            !machine.cpu.is_busy_at(Thread::Executor, now + world.plan.noise.tick_us);
        if due_at > now
            && !(has_run
                && thread.has_backlog
                && is_within_tick
                && thread.deferred_actions.is_empty())
        {
            if !(now + 1..=due_at).contains(&thread.wake_at) {
                thread.wake_at = due_at;
                world.queue.schedule_at(due_at, WorldEvent::Tick);
            }
            return Ok(None);
        }
        let mut actions = std::mem::take(&mut thread.deferred_actions);
        if actions.is_empty() {
            (actions, has_run) = (run_iteration(world, index), true);
        }
        if let Some(crash) = perform_actions(world, router, index, actions)? {
            return Ok(Some(crash));
        }
    }
}

/// Returns the actions that leave at once.
fn run_iteration(world: &mut World, index: MachineIndex) -> Vec<Action> {
    let (now, offset_us) = (world.queue.now, world.get_clock_offset(index));
    let noise = &world.plan.noise;
    let stall_us = match world.sample_link_fault(noise.executor_stall_fraction) {
        true => world.sample_duration(noise.mean_executor_stall_us),
        false => 0,
    };
    let machine = &mut world.machines[index];
    let Some(process) = &mut machine.process else { return Vec::new() };
    let (thread, cpu, local_time) =
        (&mut process.executor, &mut machine.cpu, now - process.started_at);
    // With a backlog, the iteration has started at the end of the previous one, between two ticks.
    let started_at =
        if thread.has_backlog { now.saturating_sub(world.plan.noise.tick_us) } else { now };
    thread.core.set_clock_offset(offset_us);
    let inputs = thread.inputs.take_inputs().into_iter().map(Event::FromOrderer);
    for event in inputs.chain(thread.events.drain(..)) {
        process.tracer.observe_event(now, &event);
        cpu.charge_event(Thread::Executor, started_at, &event);
        thread.core.handle_event(local_time, event);
    }
    let mut actions = thread.core.poll(local_time);
    let previous_count = thread.core.get_executed_request_count();
    thread.deferred_actions = thread.core.execute_block(local_time);
    let request_count = thread.core.get_executed_request_count() - previous_count;
    cpu.charge_execution(Thread::Executor, started_at, request_count as usize);
    cpu.charge_poll(Thread::Executor, started_at, &actions);
    thread.deadline = process.started_at + thread.core.get_deadline();
    thread.has_backlog = thread.deadline <= now + 1 && stall_us == 0;
    thread.stalled_until = now + stall_us;
    if stall_us == 0 && !cpu.defers_outputs(Thread::Executor, now) {
        actions.append(&mut thread.deferred_actions);
    }
    actions
}

fn perform_actions(
    world: &mut World,
    router: &mut Router,
    index: MachineIndex,
    mut actions: Vec<Action>,
) -> Result<Option<PendingCrash>, String> {
    let (now, machine) = (world.queue.now, &mut world.machines[index]);
    let crash = machine.pending_crash.take_if(|crash| crash.count_actions(&mut actions));
    machine.traces.extend(machine.process.iter().flat_map(|own| own.trace_actions(now, &actions)));
    actions.into_iter().try_for_each(|action| perform_action(world, router, index, action))?;
    Ok(crash)
}

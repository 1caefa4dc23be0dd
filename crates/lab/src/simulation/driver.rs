//! Drives a replica's orderer as the node does: events in, actions out.

use std::rc::Rc;

use rand::RngExt;
use wulan_node::MemberWork;
use wulan_replica::{Action, Event};
use wulan_types::{ClientMessage, MILLISECOND, Micros, Record, ServerMessage, decode, encode};

use super::check::{CheckResult, require};
use super::cpu::Thread;
use super::machine::PendingCrash;
use super::operator::apply_key_history;
use super::queue::{MachineIndex, ProcessEvent, TerminalEvent, UNIX_START};
use super::routing::Router;
use super::world::World;
use crate::workload::TerminalIndex;

/// That of the node's storage threads.
const BACKGROUND_INTERVAL: Micros = 100 * MILLISECOND;

pub(super) fn handle_process_event(
    world: &mut World,
    index: MachineIndex,
    event: ProcessEvent,
) -> CheckResult {
    let (now, machine) = (world.queue.now, &mut world.machines[index]);
    let Some(process) = &mut machine.process else { return Ok(()) };
    if machine.pause_count > 0 {
        process.deferred_events.push(event);
        return Ok(());
    }
    let event = match event {
        ProcessEvent::Deliver { from, .. } if process.violators.is_suspended(now, from) => {
            return Ok(());
        }
        ProcessEvent::Deliver { from, key_generation, message, .. } => {
            machine.cpu.charge_packets(&message);
            Event::Peer { from, key_generation, message: Rc::unwrap_or_clone(message) }
        }
        ProcessEvent::Submit { terminal, message } => match ClientMessage::decode(message) {
            Err(_) => return Ok(()),
            Ok(ClientMessage::Request(request)) => {
                Event::Request { connection: terminal.into(), request }
            }
            Ok(ClientMessage::Query(signed)) => {
                let digest = signed.create_check(&world.keys.committee.cluster_id).digest;
                Event::Query { connection: terminal.into(), digest, query: signed.query }
            }
        },
        ProcessEvent::Pass(event) => *event,
        ProcessEvent::FinishSync { record_count } => {
            let new_count =
                record_count - std::mem::replace(&mut process.synced_count, record_count);
            if !machine.disk.sync_records(new_count as usize) {
                return Ok(());
            }
            process.is_syncing = false;
            Event::Synced { record_count }
        }
        ProcessEvent::FinishJob(job) => {
            let Some(result) = machine.disk.run_job(*job) else { return Ok(()) };
            Event::JobFinished(result)
        }
        ProcessEvent::FinishVerification(work) => {
            return finish_verification(world, index, *work);
        }
        ProcessEvent::Reconnect(peer) => {
            world.reconnect_link(index, peer);
            return Ok(());
        }
        ProcessEvent::Measure => {
            if now >= process.background_work_at {
                process.background_work_at = now + BACKGROUND_INTERVAL;
                let unix_time = (UNIX_START + now).saturating_add_signed(machine.clock_skew_us);
                machine.disk.run_background_work(unix_time, &world.certified_blocks)?;
                if world.plan.storage.has_archives {
                    super::storage::run_archive(world, index);
                }
            }
            world.measure_environment(index);
            return Ok(());
        }
        ProcessEvent::Wake => {
            machine.needs_poll |= now >= process.wake_at;
            return Ok(());
        }
    };
    if event.is_for_executor() {
        process.executor.events.push(event);
        return Ok(());
    }
    process.tracer.observe_event(now, &event);
    machine.cpu.charge_event(Thread::Core, now, &event);
    process.core.handle_event(now - process.started_at, event);
    machine.needs_poll = true;
    Ok(())
}

/// Polls the orderer unless it has deferred actions, performs the actions, and returns the crash that waits for this poll.
pub(super) fn poll_replica(
    world: &mut World,
    router: &mut Router,
    index: MachineIndex,
) -> Result<Option<PendingCrash>, String> {
    let (now, machine) = (world.queue.now, &mut world.machines[index]);
    let Some(process) = &mut machine.process else { return Ok(None) };
    let mut actions = std::mem::take(&mut process.deferred_actions);
    if actions.is_empty() {
        process.polled_at = now;
        actions = process.core.poll(now - process.started_at);
        machine.cpu.charge_poll(Thread::Core, now, &actions);
        if !actions.is_empty() && machine.cpu.defers_outputs(Thread::Core, now) {
            process.deferred_actions = actions;
            return Ok(None);
        }
    }
    machine.traces.extend(process.trace_actions(now, &actions));
    let deadline = process.started_at + process.core.get_deadline();
    let needs_timer =
        std::mem::replace(&mut process.wake_at, deadline) != deadline || deadline <= now;
    let crash = machine.pending_crash.take_if(|crash| crash.count_actions(&mut actions));
    if crash.is_some() && world.rng.random_bool(0.5) {
        actions.truncate(world.rng.random_range(0..=actions.len()));
    }
    actions.into_iter().try_for_each(|action| perform_action(world, router, index, action))?;
    if needs_timer {
        world.schedule_for_process(deadline.saturating_sub(now), index, ProcessEvent::Wake);
    }
    start_sync(world, index);
    Ok(crash)
}

fn start_sync(world: &mut World, index: MachineIndex) {
    let machine = &mut world.machines[index];
    let Some(process) = &mut machine.process else { return };
    if !process.is_syncing
        && process.appended_count > process.synced_count
        && machine.disk.write_records()
    {
        process.is_syncing = true;
        let event = ProcessEvent::FinishSync { record_count: process.appended_count };
        let delay = machine.extra_sync_us
            + machine.disk_conditions.compute_sync_delay(world.queue.now)
            + world.sample_duration(world.plan.noise.mean_sync_us);
        world.schedule_for_process(delay, index, event);
    }
}

pub(super) fn perform_action(
    world: &mut World,
    router: &mut Router,
    index: MachineIndex,
    action: Action,
) -> CheckResult {
    match action {
        Action::Send { to, message } => router.send_message(world, index, &to, message)?,
        Action::Append(record) => append_record(world, index, record)?,
        Action::VerifyBatch(batch) => start_verification(world, index, MemberWork::Batch(batch)),
        Action::VerifyForward { from, requests } => {
            world.counts.forward_count +=
                usize::from(!world.machines[usize::from(from)].is_byzantine);
            start_verification(world, index, MemberWork::Forward { from, requests });
        }
        Action::Reply { connection, message } => send_reply(world, index, connection, message)?,
        // The simulated machine charges a verification when it is queued.
        Action::CancelVerification(_) => {}
        Action::SetAdmission(state) => {
            let (now, process) = (world.queue.now, &mut world.machines[index].process);
            process.iter_mut().for_each(|own| own.port_monitor.set_admission(now, state))
        }
        Action::Receipts { block, recipients } => {
            for (connection, entry_index) in recipients {
                let receipt = block.create_receipt(entry_index).ok_or("names a missing entry")?;
                send_reply(world, index, connection, ServerMessage::Receipt(Box::new(receipt)))?;
            }
        }
        // Simulated terminals ask for them.
        Action::Resolutions { .. } => {}
        Action::Certified(certified) => {
            world.trace_event(index, format_args!("certifies {:?}", certified.block.header));
            if let Some(record) = certified.block.decision.get_record() {
                world.trace_event(index, format_args!("decides {:?}", record.decision));
            }
            let block = world.invariants.check_block(&certified.block)?;
            world.machines[index].history.push((world.queue.now, block));
        }
        Action::Stop(reason)
            if !world.plan.next_rules.is_empty() && reason.contains("rules version") =>
        {
            world.counts.stops.push((world.machines[index].id, reason));
            world.kill_process(index, false);
        }
        Action::Stop(reason) => world.machines[index].disk.record_stop(reason)?,
        Action::SetKeyTable(table) => world.machines[index].key_table = table,
        Action::SetCommittee(committee) => world.machines[index]
            .process
            .iter_mut()
            .for_each(|own| own.committee = committee.clone()),
        Action::SetRoster(_) | Action::AssignBank { .. } | Action::AssignConnection { .. } => {}
        Action::SetKeyHistory(history) => apply_key_history(world, index, history)?,
        Action::ToExecutor(input) => {
            if let Some(process) = &mut world.machines[index].process {
                process.executor.inputs.push_input(input);
                world.counts.max_executor_input_count = world
                    .counts
                    .max_executor_input_count
                    .max(process.executor.inputs.count_required_inputs());
            }
        }
        Action::ToOrderer(output) => world.machines[index]
            .inbox
            .push(ProcessEvent::Pass(Box::new(Event::FromExecutor(output)))),
        Action::Run(job) => {
            let cpu = &mut world.machines[index].cpu;
            let delay = if let Some(request_count) = job.get_coded_request_count() {
                // Coding a request takes about as long as verifying it, and needs no disk.
                let delay = cpu.charge_verification(world.queue.now, request_count);
                delay.max(world.sample_duration(world.plan.noise.mean_verification_us))
            } else {
                cpu.charge_job();
                world.machines[index].disk_conditions.delay_us
                    + world.sample_duration(world.plan.noise.mean_job_us)
            };
            world.schedule_for_process(delay, index, ProcessEvent::FinishJob(Box::new(job)));
        }
    }
    Ok(())
}

fn start_verification(world: &mut World, index: MachineIndex, work: MemberWork) {
    let cpu = &mut world.machines[index].cpu;
    let delay = cpu.charge_verification(world.queue.now, work.get_signature_count());
    let delay = delay.max(world.sample_duration(world.plan.noise.mean_verification_us))
        + world.links.sample_host_delay(world.queue.now, world.machines[index].id);
    world.schedule_for_process(delay, index, ProcessEvent::FinishVerification(Box::new(work)));
}

/// Passes the result to the replica, and suspends the sender of an invalid signature.
fn finish_verification(world: &mut World, index: MachineIndex, work: MemberWork) -> CheckResult {
    let Some(process) = &world.machines[index].process else { return Ok(()) };
    let (committee, member, mut checks) = (&process.committee, work.get_member(), Vec::new());
    let is_valid = work.add_checks(committee, &mut checks) && committee.scheme.verify_all(&checks);
    if !is_valid
        && !world.plan.skips_suspension
        && let Some(process) = &world.machines[index].process
        && let Some(duration) = process.violators.record_violation(world.queue.now, member)
    {
        require!(world.invariants.has_been_faulty(member), "suspended correct member {member}");
        world.trace_event(index, format_args!("suspends member {member} for {duration} µs"));
        world.counts.suspension_count += 1;
        world.schedule_for_process(duration, index, ProcessEvent::Reconnect(member));
    }
    handle_process_event(world, index, ProcessEvent::Pass(Box::new(work.into_event(is_valid))))
}

fn append_record(world: &mut World, index: MachineIndex, mut record: Record) -> CheckResult {
    if let Record::Batch(batch) = &record {
        world.invariants.record_logged_batch(batch);
    }
    let machine = &mut world.machines[index];
    match &mut record {
        Record::Block(block) => {
            *block = world.invariants.check_block(block)?;
            world.keys.committee = world.invariants.get_committee().clone();
        }
        Record::Consensus { epoch, payload } => {
            if let Some(proposal) = wulan_consensus::decode_voted_proposal(payload) {
                world.invariants.choices.add_cut(*epoch, &proposal.cut);
            }
        }
        Record::RejoinState { is_rejoining: false } => machine.has_state_loss = false,
        Record::RejoinState { is_rejoining: true } => require!(
            machine.is_byzantine || machine.has_lost_disk,
            "found that its intact disk lacks a statement that it had sent"
        ),
        _ => {}
    }
    machine.process.iter_mut().for_each(|process| process.appended_count += 1);
    let certified_count = world.certified_blocks.len();
    machine.disk.append_record(record, &mut world.certified_blocks)?;
    let new_blocks =
        world.certified_blocks.values().rev().take(world.certified_blocks.len() - certified_count);
    new_blocks
        .flat_map(|stored| &stored.batches)
        .try_for_each(|batch| world.invariants.check_batch(batch))
}

fn send_reply(
    world: &mut World,
    index: MachineIndex,
    connection: u64,
    message: ServerMessage,
) -> CheckResult {
    if let Some(process) = &mut world.machines[index].process {
        process.port_monitor.record_reply(&message.get_digest());
    }
    let machine = &world.machines[index];
    if machine.isolation_count == 0 && connection < world.plan.scenario.terminals.into() {
        let from = machine.id;
        if let ServerMessage::Refusal { reason, .. } = &message {
            world.trace_event(index, format_args!("refuses terminal {connection}: {reason}"));
        }
        let decoded = decode(&encode(&message));
        require!(
            machine.is_byzantine || decoded.as_ref() == Ok(&message),
            "replied {message:?}, which decodes to {decoded:?}"
        );
        let Ok(message) = decoded else { return Ok(()) };
        let event = TerminalEvent::Receive { from, message: Box::new(message) };
        world.send_to_terminal(from, connection as TerminalIndex, event);
    }
    Ok(())
}

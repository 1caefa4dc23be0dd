//! Drives a replica as the node does: events in, actions out.

use std::rc::Rc;

use rand::RngExt;
use wulan_client::ConnectionFailure;
use wulan_node::{MemberWork, Offenders};
use wulan_replica::{Action, Core, Event, PeerMessage, Recovery, Setup};
use wulan_types::{
    ClientMessage, Digest, Environment, LinkMeasurement, MILLISECOND, Micros, Recipients, Record,
    ReplicaId, SECOND, ServerMessage,
};

use super::cpu::{EVENT_COST, JOB_COST, PACKET_COST};
use super::invariants::require;
use super::machine::Process;
use super::progress::Stage;
use super::queue::{MachineIndex, ProcessEvent, TerminalEvent};
use super::world::{CheckResult, UNIX_START, World};
use crate::byzantine::{ByzantineReplica, FloodRate};
use crate::workload::TerminalIndex;

const MEASUREMENT_INTERVAL: Micros = 50 * MILLISECOND;
/// A link counts as disconnected after this long without an answer.
const LINK_TIMEOUT: Micros = SECOND;
const MAX_STRAGGLER_DELAY: Micros = SECOND / 2;
/// From this utilisation on, a sample counts as saturated.
const SATURATED_CPU_PERMILLE: u16 = 800;
/// Virtual time has no "as fast as it can".
const FLOOD_RATE: FloodRate = FloodRate { interval: 20 * MILLISECOND, message_count: 4 };

#[derive(Default)]
pub(super) struct DriverCounts {
    pub stops: Vec<(ReplicaId, String)>,
    pub forward_count: usize,
    pub hedge_count: usize,
    pub suspension_count: usize,
    pub adversary_proposal_count: usize,
    pub adversary_request_count: usize,
    pub recovered_member_count: usize,
    pub saturated_sample_count: usize,
}

impl World<'_> {
    /// Recovers a replica from the machine's disk.
    pub fn start_process(&mut self, index: MachineIndex) {
        self.trace_event(index, format_args!("starts"));
        let machine = &mut self.machines[index];
        let is_startup = matches!(self.stage, super::progress::Stage::Startup);
        let time = if is_startup { 0 } else { self.queue.now - self.started_at };
        let mut config = self.plan.config.clone();
        config.rehearses_next_rules |= (self.plan.next_rules.iter())
            .any(|(id, interval)| *id == machine.id && interval.contains(&time));
        let setup = Setup {
            genesis: self.keys.genesis.clone(),
            keyring: self.keys.create_keyring(machine.id),
            config,
            nonce: Digest(self.rng.random()),
        };
        let snapshot = machine.disk.lock_contents().snapshot.clone();
        let mut recovery = Recovery::new(setup, snapshot, &machine.disk);
        let records = machine.disk.lock_contents().synced_records.clone();
        records.into_iter().for_each(|record| recovery.replay_record(record));
        let is_damaged = machine.disk.lock_contents().damaged_height.is_some();
        let (replica, fault_seed) = (recovery.finish(0, is_damaged), self.rng.random());
        let core: Box<dyn Core> = match &machine.faults {
            Some(faults) => {
                Box::new(ByzantineReplica::new(replica, faults.clone(), FLOOD_RATE, fault_seed))
            }
            None => Box::new(replica),
        };
        let replica_count = self.plan.scenario.replicas;
        machine.process = Some(Process {
            core,
            tracer: wulan_node::trace::Tracer::new(machine.id),
            started_at: self.queue.now,
            wake_at: 0,
            appended_count: 0,
            synced_count: 0,
            is_syncing: false,
            links: vec![LinkMeasurement::default(); replica_count],
            reached_at: vec![0; replica_count],
            offenders: Offenders::new(replica_count),
            deferred_events: Vec::new(),
            connections: Default::default(),
            admission: Default::default(),
        });
        self.measure_environment(index);
        self.reconnect_machine(index);
    }

    /// Ends the process. Unless `loses_power`, a random prefix of the unsynced records survives.
    pub fn kill_process(&mut self, index: MachineIndex, loses_power: bool) {
        self.trace_event(index, format_args!("crashes"));
        let machine = &mut self.machines[index];
        (machine.past_view_change_count, machine.past_rollback_count) =
            machine.count_view_changes_and_rollbacks(self.queue.now);
        let Some(process) = machine.process.take() else { return };
        machine.generation += 1;
        machine.inbox.clear();
        let mut disk = machine.disk.lock_contents();
        let surviving_count = self.rng.random_range(0..=disk.get_unsynced_count());
        disk.sync_records(if loses_power { 0 } else { surviving_count });
        disk.drop_unsynced_records();
        drop(disk);
        let (from, failure) = (machine.id, ConnectionFailure::Closed);
        for terminal in process.connections.into_keys() {
            self.send_to_terminal(from, terminal, TerminalEvent::Disconnect { from, failure });
        }
    }

    /// Reports new links between `index` and all its reachable peers.
    pub fn reconnect_machine(&mut self, index: MachineIndex) {
        self.keys.committee.get_ids().for_each(|peer| self.reconnect_link(index, peer));
    }

    /// Reports a new link to both its ends, after a handshake.
    pub fn reconnect_link(&mut self, index: MachineIndex, peer: ReplicaId) {
        let id = self.machines[index].id;
        if let Some(target) = self.find_reachable_peer(index, peer).filter(|_| peer != id) {
            let delay = self.links.get_link(id, peer).round_trip_us;
            for (machine, other) in [(index, peer), (target, id)] {
                let event = ProcessEvent::Pass(Box::new(Event::Connected(other)));
                self.schedule_for_process(delay, machine, event);
            }
        }
    }

    fn find_reachable_peer(&self, index: MachineIndex, peer: ReplicaId) -> Option<MachineIndex> {
        let machine = &self.machines[index];
        self.find_peer_machine(index, peer).filter(|&target| {
            machine.is_reachable()
                && self.machines[target].is_reachable()
                && !self.links.is_severed(machine.id, peer)
                && !self.links.is_severed(peer, machine.id)
                && !self.is_link_suspended(index, target)
        })
    }

    pub fn is_link_suspended(&self, first: MachineIndex, second: MachineIndex) -> bool {
        let (now, first, second) = (self.queue.now, &self.machines[first], &self.machines[second]);
        self.counts.suspension_count > 0
            && (first.has_suspended(now, second.id) || second.has_suspended(now, first.id))
    }

    fn measure_environment(&mut self, index: MachineIndex) {
        let (now, id) = (self.queue.now, self.machines[index].id);
        let is_reachable: Vec<_> = (self.keys.committee.get_ids())
            .map(|peer| peer == id || self.find_reachable_peer(index, peer).is_some())
            .collect();
        let machine = &mut self.machines[index];
        let Some(process) = &mut machine.process else { return };
        for (peer, measurement) in (0..).zip(&mut process.links) {
            let reached_at = &mut process.reached_at[usize::from(peer)];
            if is_reachable[usize::from(peer)] {
                let link = self.links.get_link(id, peer);
                let sample = self.links.measure_round_trip(now, id, peer);
                let previous =
                    if measurement.is_connected { measurement.round_trip_us } else { sample };
                *reached_at = now;
                *measurement = LinkMeasurement {
                    is_connected: true,
                    round_trip_us: previous.midpoint(sample),
                    loss_ppm: (link.loss_fraction * 1e6) as u32,
                };
            }
            measurement.is_connected &= now < *reached_at + LINK_TIMEOUT;
        }
        let cpu_permille = machine.cpu.measure_utilisation(now);
        self.counts.saturated_sample_count += usize::from(cpu_permille >= SATURATED_CPU_PERMILLE);
        let (egress_permille, egress_queue_us) = self.links.measure_egress(now, id);
        let environment = Environment {
            links: process.links.clone(),
            cpu_permille,
            egress_permille,
            egress_queue_us,
            sync_us: self.plan.noise.mean_sync_us + machine.extra_sync_us,
            clock_offset_us: (UNIX_START + process.started_at) as i64 + machine.clock_skew_us,
            is_disk_full: machine.full_disk_count > 0,
        };
        process.core.handle_event(now - process.started_at, Event::Environment(environment));
        machine.needs_poll = true;
        self.schedule_for_process(MEASUREMENT_INTERVAL, index, ProcessEvent::Measure);
    }

    pub fn handle_process_event(
        &mut self,
        index: MachineIndex,
        event: ProcessEvent,
    ) -> CheckResult {
        let (now, machine) = (self.queue.now, &mut self.machines[index]);
        let Some(process) = &mut machine.process else { return Ok(()) };
        if machine.pause_count > 0 {
            process.deferred_events.push(event);
            return Ok(());
        }
        let event = match event {
            ProcessEvent::Deliver { from, .. } if process.offenders.is_suspended(now, from) => {
                return Ok(());
            }
            ProcessEvent::Deliver { from, message } => {
                machine
                    .cpu
                    .charge_background(self.plan.hardware.count_packets(&message) * PACKET_COST);
                Event::Peer { from, message: Rc::unwrap_or_clone(message) }
            }
            ProcessEvent::Submit { terminal, message } => match *message {
                ClientMessage::Request(request) => {
                    Event::Request { connection: terminal.into(), request }
                }
                ClientMessage::Query(signed) => {
                    let digest = signed.create_check(&self.keys.committee.cluster_id).digest;
                    Event::Query { connection: terminal.into(), digest, query: signed.query }
                }
            },
            ProcessEvent::Pass(event) => *event,
            ProcessEvent::FinishSync { record_count } => {
                let new_count =
                    record_count - std::mem::replace(&mut process.synced_count, record_count);
                machine.disk.lock_contents().sync_records(new_count as usize);
                process.is_syncing = false;
                Event::Synced { record_count }
            }
            ProcessEvent::FinishJob(job) => {
                let describe_error = |error| format!("failed in a job: {error}");
                Event::JobFinished(job.run(&machine.disk).map_err(describe_error)?)
            }
            ProcessEvent::FinishVerification(work) => {
                return self.finish_verification(index, *work);
            }
            ProcessEvent::Reconnect(peer) => {
                self.reconnect_link(index, peer);
                return Ok(());
            }
            ProcessEvent::Measure => {
                self.measure_environment(index);
                return Ok(());
            }
            ProcessEvent::Wake => {
                machine.needs_poll |= now >= process.wake_at;
                return Ok(());
            }
        };
        process.tracer.observe_event(now, &event);
        process.core.handle_event(now - process.started_at, event);
        machine.cpu.charge_core(now, EVENT_COST);
        machine.needs_poll = true;
        Ok(())
    }

    /// Polls the replica, performs its actions, and crashes it if a crash waits for this poll.
    pub fn poll_replica(&mut self, index: MachineIndex) -> CheckResult {
        let (now, machine) = (self.queue.now, &mut self.machines[index]);
        let Some(process) = &mut machine.process else { return Ok(()) };
        let mut actions = process.core.poll(now - process.started_at);
        machine.traces.extend(process.trace_actions(now, &actions));
        machine.cpu.charge_poll(now);
        let deadline = process.started_at + process.core.get_deadline();
        let needs_timer =
            std::mem::replace(&mut process.wake_at, deadline) != deadline || deadline <= now;
        let crash = machine.pending_crash.take_if(|crash| {
            let write_count =
                actions.iter().filter(|action| matches!(action, Action::Append(_))).count();
            crash.write_count = crash.write_count.saturating_sub(write_count);
            crash.write_count == 0
        });
        if crash.is_some() && self.rng.random_bool(0.5) {
            actions.truncate(self.rng.random_range(0..=actions.len()));
        }
        actions.into_iter().try_for_each(|action| self.perform_action(index, action))?;
        if needs_timer {
            self.schedule_for_process(deadline.saturating_sub(now), index, ProcessEvent::Wake);
        }
        self.start_sync(index);
        if let Some(crash) = crash {
            self.stop_machine(crash.disruption_index, index, false);
        }
        Ok(())
    }

    fn start_sync(&mut self, index: MachineIndex) {
        let machine = &mut self.machines[index];
        let Some(process) = &mut machine.process else { return };
        if !process.is_syncing && process.appended_count > process.synced_count {
            process.is_syncing = true;
            let event = ProcessEvent::FinishSync { record_count: process.appended_count };
            let delay = machine.extra_sync_us + self.sample_duration(self.plan.noise.mean_sync_us);
            self.schedule_for_process(delay, index, event);
        }
    }

    fn perform_action(&mut self, index: MachineIndex, action: Action) -> CheckResult {
        match action {
            Action::Send { to, message } => self.send_message(index, &to, message)?,
            Action::Append(record) => self.append_record(index, record)?,
            Action::VerifyBatch(batch) => self.start_verification(index, MemberWork::Batch(batch)),
            Action::VerifyForward { from, requests } => {
                self.counts.forward_count +=
                    usize::from(!self.machines[usize::from(from)].is_byzantine);
                self.start_verification(index, MemberWork::Forward { from, requests });
            }
            Action::Reply { connection, message } => self.send_reply(index, connection, message),
            Action::SetAdmission(state) => {
                self.machines[index].process.iter_mut().for_each(|own| own.admission = state)
            }
            Action::Receipts { block, recipients } => {
                for (connection, entry_index) in recipients {
                    let receipt =
                        block.create_receipt(entry_index).ok_or("names a missing entry")?;
                    self.send_reply(index, connection, ServerMessage::Receipt(Box::new(receipt)));
                }
            }
            Action::Certified(certified) => {
                self.trace_event(index, format_args!("certifies {:?}", certified.block.header));
                if let Some(record) = certified.block.decision.get_record() {
                    self.trace_event(index, format_args!("decides {:?}", record.decision));
                }
                let block = self.invariants.check_block(&certified.block)?;
                self.machines[index].history.push((self.queue.now, block));
            }
            Action::Stop(reason) => {
                require!(!self.plan.next_rules.is_empty(), "stops: {reason}");
                self.counts.stops.push((self.machines[index].id, reason));
                self.kill_process(index, false);
            }
            Action::Run(job) => {
                self.machines[index].cpu.charge_background(JOB_COST);
                let delay = self.sample_duration(self.plan.noise.mean_job_us);
                self.schedule_for_process(delay, index, ProcessEvent::FinishJob(Box::new(job)));
            }
        }
        Ok(())
    }

    fn start_verification(&mut self, index: MachineIndex, work: MemberWork) {
        let cpu = &mut self.machines[index].cpu;
        let delay = cpu.charge_verification(self.queue.now, work.get_signature_count());
        let delay = delay.max(self.sample_duration(self.plan.noise.mean_verification_us));
        self.schedule_for_process(delay, index, ProcessEvent::FinishVerification(Box::new(work)));
    }

    /// Passes the result to the replica, and suspends the sender of an invalid signature.
    fn finish_verification(&mut self, index: MachineIndex, work: MemberWork) -> CheckResult {
        let (committee, member, mut checks) = (&self.keys.committee, work.get_member(), Vec::new());
        let is_valid =
            work.add_checks(committee, &mut checks) && committee.scheme.verify_all(&checks);
        if !is_valid
            && !self.plan.skips_suspension
            && let Some(process) = &self.machines[index].process
            && let Some(duration) = process.offenders.record_offence(self.queue.now, member)
        {
            require!(self.invariants.has_been_faulty(member), "suspended correct member {member}");
            self.counts.suspension_count += 1;
            self.schedule_for_process(duration, index, ProcessEvent::Reconnect(member));
        }
        self.handle_process_event(index, ProcessEvent::Pass(Box::new(work.into_event(is_valid))))
    }

    fn append_record(&mut self, index: MachineIndex, mut record: Record) -> CheckResult {
        if let Record::Batch(batch) = &record {
            self.check_logged_batch(index, batch)?;
        }
        let machine = &mut self.machines[index];
        match &mut record {
            Record::Block(block) => {
                machine.cpu.charge_execution(self.queue.now, block.entries.len());
                *block = self.invariants.check_block(block)?
            }
            Record::Standing { is_rejoining: false } => machine.has_state_loss = false,
            Record::Standing { is_rejoining: true } => require!(
                machine.is_byzantine || machine.has_lost_disk,
                "found that its intact disk lacks a statement that it had sent"
            ),
            _ => {}
        }
        machine.process.iter_mut().for_each(|process| process.appended_count += 1);
        let archived_count = self.archive.len();
        machine.disk.lock_contents().append_record(record, &mut self.archive)?;
        let new_blocks = self.archive.values().rev().take(self.archive.len() - archived_count);
        new_blocks.flat_map(|stored| &stored.batches).try_for_each(|batch| {
            self.invariants.check_batch(batch, self.custody.is_valid_batch(&batch.id))
        })
    }

    fn send_reply(&mut self, index: MachineIndex, connection: u64, message: ServerMessage) {
        let machine = &self.machines[index];
        if machine.isolation_count == 0 && connection < self.plan.scenario.terminals.into() {
            let from = machine.id;
            if let ServerMessage::Refusal { reason, .. } = &message {
                self.trace_event(index, format_args!("refuses terminal {connection}: {reason}"));
            }
            let event = TerminalEvent::Receive { from, message: Box::new(message) };
            self.send_to_terminal(from, connection as TerminalIndex, event);
        }
    }

    fn send_message(
        &mut self,
        index: MachineIndex,
        to: &Recipients,
        message: PeerMessage,
    ) -> CheckResult {
        let Some(message) = self.filter_message(self.machines[index].id, message) else {
            return Ok(());
        };
        self.trace_event(index, format_args!("sends to {to:?}: {message:?}"));
        let machine = &mut self.machines[index];
        let from = machine.id;
        self.invariants.observe_message(self.queue.now, &message);
        // No peer that answered the handshake could prove the loss.
        if machine.has_state_loss && matches!(message, PeerMessage::Consensus { .. }) {
            machine.has_voted_after_state_loss = true;
            self.invariants.mark_faulty(from);
        }
        if machine.has_state_loss
            && matches!(&message, PeerMessage::Batch(batch) if batch.id.lane == from)
        {
            self.invariants.allow_evidence(from);
        }
        if !machine.is_byzantine && !machine.has_state_loss && !machine.has_voted_after_state_loss {
            self.invariants.record_suspicions(self.queue.now, from, &message);
            self.invariants.check_message(from, &machine.disk.lock_contents(), &message)?;
        }
        if machine.isolation_count > 0 {
            return Ok(());
        }
        let (message, ids) = (Rc::new(message), self.keys.committee.get_ids());
        let mut send_copy = |peer| {
            if peer != from && ids.contains(&peer) {
                self.route_message(index, peer, &message);
            }
        };
        match to {
            Recipients::AllPeers => ids.clone().for_each(&mut send_copy),
            Recipients::One(peer) => send_copy(*peer),
            Recipients::Many(peers) => peers.iter().copied().for_each(send_copy),
        }
        Ok(())
    }

    /// Puts `message` on a link, where it takes `extra_delay` longer.
    pub fn transmit_message(
        &mut self,
        index: MachineIndex,
        peer: ReplicaId,
        message: &Rc<PeerMessage>,
        extra_delay: Micros,
    ) {
        let (from, noise) = (self.machines[index].id, &self.plan.noise);
        let is_hedge = matches!(&**message, PeerMessage::Batch(batch) if batch.get_form() > batch.get_assigned_form(peer));
        self.counts.hedge_count += usize::from(is_hedge && !self.machines[index].is_byzantine);
        let is_listening = |&target: &MachineIndex| {
            self.machines[target].process.is_some()
                && self.machines[target].isolation_count == 0
                && !self.is_link_suspended(index, target)
        };
        let Some(target) = self.find_peer_machine(index, peer).filter(is_listening) else { return };
        let is_healed = !matches!(self.stage, Stage::Phases);
        let scheduled_delay = (self.adversary.as_ref()).map_or(Some(0), |adversary| {
            adversary.schedule_message((from, peer), message, is_healed)
        });
        let Some(extra_delay) = scheduled_delay.map(|delay| delay + extra_delay) else { return };
        if self.sample_link_fault(noise.drop_fraction) {
            return;
        }
        for _ in 0..1 + usize::from(self.sample_link_fault(noise.duplicate_fraction)) {
            let delay =
                self.links.sample_delay(&mut self.rng, self.queue.now, (from, peer), message);
            let Some(mut delay) = delay.map(|delay| delay + extra_delay) else { return };
            if self.sample_link_fault(noise.straggler_fraction) {
                delay += self.rng.random_range(0..MAX_STRAGGLER_DELAY);
            }
            self.schedule_for_process(
                delay,
                target,
                ProcessEvent::Deliver { from, message: message.clone() },
            );
        }
    }
}

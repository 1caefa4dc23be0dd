//! Plays the operators who change keys and addresses, in any way that the runbooks allow.

use std::sync::Arc;

use wulan_replica::ReplicaState;
use wulan_types::{
    Addresses, BankAction, BankId, ClientMessage, ConsortiumAction, ConsortiumProposal, KeyHistory,
    MILLISECOND, MemberChange, Micros, Operation, Outcome, Rejection, ReplicaId, ReplicaSet,
    Request,
};

use super::check::{CheckResult, require};
use super::plan::{ChangeKind, Plan, PlannedChange};
use super::queue::{MachineIndex, ProcessEvent, UNIX_START};
use super::stage::Stage;
use super::thief::strategy::MemberKey;
use super::world::World;
use crate::workload::TerminalIndex;

const RESUBMISSION_INTERVAL: Micros = 300 * MILLISECOND;

enum ChangeState {
    Planned,
    Submitted { request: Request, resubmit_at: Micros },
    Executed { number: usize },
    Complete,
}

struct Change {
    planned: PlannedChange,
    state: ChangeState,
    /// Distinguishes the addresses of one bank's changes.
    host_number: usize,
    /// The index of the bank's keys after the change, once it is submitted.
    key_index: u32,
    /// The member with unused keys whose suspension is submitted before the change itself.
    blocking_member: Option<ReplicaId>,
}

impl Change {
    fn new((host_number, planned): (usize, PlannedChange)) -> Self {
        Self {
            planned,
            state: ChangeState::Planned,
            host_number,
            key_index: 0,
            blocking_member: None,
        }
    }

    fn is_running(&self) -> bool {
        !matches!(self.state, ChangeState::Planned | ChangeState::Complete)
    }

    fn create_addresses(&self) -> Addresses {
        let [peer_address, client_address] =
            [1, 2].map(|port| format!("host-{}:{port}", self.host_number));
        Addresses { peer_address, client_address }
    }

    fn sign_request(&self, world: &World) -> Request {
        let (keys, PlannedChange { bank, kind, .. }) = (&world.keys, self.planned);
        let create_admin = |bank| keys.create_signer("admin", bank, world.get_key_index(bank));
        let (cluster_id, created_at) = (&keys.committee.cluster_id, UNIX_START + world.queue.now);
        let admins = keys.committee.get_ids().map(create_admin);
        let operation = if kind == ChangeKind::Addresses {
            Operation::Bank(Box::new(BankAction::SetAddresses(self.create_addresses())))
        } else if let Some(bank) = self.blocking_member {
            let action = ConsortiumAction::SetSuspended { bank: BankId(bank), is_suspended: true };
            keys.approve_proposal(
                ConsortiumProposal {
                    created_at: Some(created_at),
                    action,
                    nonce: 0,
                    expires_at: Micros::MAX,
                },
                admins,
            )
        } else {
            let replacement = keys.create_key_replacement(bank, self.key_index);
            keys.approve_action(ConsortiumAction::ReplaceKeys(replacement.into()), 0, admins)
        };
        Request::sign(&*create_admin(bank), cluster_id, created_at, operation, &[])
            .expect("the request is within the size limit")
    }
}

pub(super) struct Operator {
    /// Those that have started come first.
    changes: Vec<Change>,
    /// How many of the chain's key changes have been matched with `changes`.
    matched_count: usize,
    /// The replica that got the latest submission.
    entry_index: Option<MachineIndex>,
    upgrade: super::upgrade::Upgrade,
    propose_upgrade_at: Micros,
}

impl Operator {
    pub fn new(plan: &Plan) -> Self {
        let changes = plan.changes.iter().copied().enumerate().map(Change::new).collect();
        Self {
            changes,
            matched_count: 0,
            entry_index: None,
            upgrade: Default::default(),
            propose_upgrade_at: 0,
        }
    }

    pub fn count_open_changes(&self, world: &World) -> usize {
        let open = self.changes.iter().filter(|own| !matches!(own.state, ChangeState::Complete));
        if matches!(world.stage, Stage::Startup) { 0 } else { open.count() }
    }

    /// Returns whether the planned proposal of the latest rules has yet to be applied.
    pub fn is_upgrade_open(&self, world: &World) -> bool {
        world.plan.upgrade.is_some()
            && !matches!(world.stage, Stage::Startup)
            && !self.upgrade.is_applied
    }

    /// Makes the replacement of the stolen keys of `bank` the next change.
    pub fn report_theft(&mut self, bank: ReplicaId) {
        let planned = PlannedChange { start: 0, bank, kind: ChangeKind::Theft };
        self.changes.insert(self.count_started(), Change::new((self.changes.len(), planned)));
    }

    /// Returns the members that count as faulty until they run with their new keys.
    pub fn list_changing_members(&self) -> ReplicaSet {
        let changes = self
            .changes
            .iter()
            .filter(|change| change.is_running() && change.planned.kind != ChangeKind::Addresses);
        changes.map(|change| change.planned.bank).collect()
    }

    fn count_started(&self) -> usize {
        self.changes.partition_point(|change| !matches!(change.state, ChangeState::Planned))
    }

    pub fn advance_changes(&mut self, world: &mut World) -> CheckResult {
        if matches!(world.stage, Stage::Startup) {
            return Ok(());
        }
        self.match_executed_changes(world)?;
        while self.start_change(world).is_some() {}
        for index in 0..self.changes.len() {
            match self.changes[index].state {
                ChangeState::Submitted { resubmit_at, .. } if resubmit_at <= world.queue.now => {
                    self.submit_change(world, index)
                }
                ChangeState::Executed { number } => {
                    complete_change(world, &mut self.changes[index], number)
                }
                _ => {}
            }
        }
        if world.queue.now >= self.propose_upgrade_at
            && let Some(request) = self.upgrade.poll_request(world)
        {
            self.propose_upgrade_at = world.queue.now + RESUBMISSION_INTERVAL;
            self.submit_request(world, request);
        }
        if self.count_open_changes(world) == 0 {
            copy_change_file(world);
        }
        Ok(())
    }

    /// Checks that a submitted request asked for each new change of the chain.
    fn match_executed_changes(&mut self, world: &World) -> CheckResult {
        for (_, executed) in &world.invariants.key_changes[self.matched_count..] {
            self.matched_count += 1;
            for MemberChange::Update { bank, identity, .. } in &executed.members {
                let requested = self.changes.iter_mut().find(|change| {
                    let signer = world.keys.create_signer("signing", bank.0, change.key_index);
                    matches!(change.state, ChangeState::Submitted { .. })
                        && change.planned.bank == bank.0
                        && identity.signing_key == signer.get_public_key()
                        && (change.planned.kind != ChangeKind::Addresses
                            || identity.addresses == change.create_addresses())
                });
                let change = requested.ok_or_else(|| format!("executed unplanned {executed:?}"))?;
                change.state = ChangeState::Executed { number: self.matched_count };
            }
        }
        Ok(())
    }

    /// Starts the next change, or returns `None` if it must wait.
    fn start_change(&mut self, world: &mut World) -> Option<()> {
        let (index, now) = (self.count_started(), world.queue.now);
        let PlannedChange { start, bank, kind } = self.changes.get(index)?.planned;
        let is_blocked = self.changes.iter().any(|other| {
            other.is_running()
                && (other.planned.bank == bank || !world.plan.operator.overlaps_changes)
        });
        if is_blocked || now < world.started_at + start {
            return None;
        }
        let (change, old_index) = (&mut self.changes[index], world.get_key_index(bank));
        change.key_index = old_index + u32::from(kind != ChangeKind::Addresses);
        change.state =
            ChangeState::Submitted { request: change.sign_request(world), resubmit_at: now };
        world.trace_event(bank.into(), format_args!("starts a change: {kind:?}"));
        if kind == ChangeKind::Theft {
            world.stolen_keys.push(MemberKey { member: bank, index: old_index });
            world.mark_byzantine(bank);
            // It holds none of the payloads that the thief has signed or acked.
            world.history.record_disk_loss(now, bank.into());
            let machine = &mut world.machines[usize::from(bank)];
            // The adversary may compromise the member again.
            machine.faults.take_if(|_| world.plan.adversary.is_none());
            machine.begin_repair();
            install_keys(world, bank, change.key_index);
        }
        Some(())
    }

    /// Submits the request of a change. It is signed again only if it cannot succeed.
    fn submit_change(&mut self, world: &mut World, index: usize) {
        let (change, now) = (&mut self.changes[index], world.queue.now);
        let ChangeState::Submitted { request, .. } = &change.state else { return };
        let validity = world.plan.parameters.get_validity_window(request.id.created_at);
        let has_failed = match world.invariants.find_outcome(request) {
            Some(Outcome::Rejected(Rejection::TooManyKeyChanges)) => {
                change.blocking_member = find_blocking_member(world, change.planned);
                true
            }
            // The operator has suspended this bank, which therefore may not move its replica.
            Some(Outcome::Rejected(Rejection::BankSuspended))
                if change.planned.kind == ChangeKind::Addresses =>
            {
                return change.state = ChangeState::Complete;
            }
            Some(outcome) => change.blocking_member.take().is_some() || outcome != Outcome::Applied,
            None => UNIX_START + now > *validity.end(),
        };
        wulan_types::mark_coverage(
            "operator_repeats_request",
            !has_failed && UNIX_START + now > request.id.created_at,
        );
        let request = if has_failed { change.sign_request(world) } else { request.clone() };
        let resubmit_at = now + RESUBMISSION_INTERVAL;
        change.state = ChangeState::Submitted { request: request.clone(), resubmit_at };
        self.submit_request(world, request);
    }

    /// Sends `request` to the next ready replica.
    fn submit_request(&mut self, world: &mut World, request: Request) {
        let message = wulan_types::encode(&ClientMessage::Request(request)).into();
        let (replica_count, now) = (world.plan.scenario.replicas, world.queue.now);
        let first_index = self.entry_index.map_or(0, |index| index + 1);
        let candidates = (first_index..first_index + replica_count).map(|own| own % replica_count);
        self.entry_index = candidates.min_by_key(|&candidate| {
            world.machines[candidate].get_status(now).is_none_or(|status| !status.is_ready)
        });
        let event = ProcessEvent::Submit { terminal: TerminalIndex::MAX, message };
        world.schedule_for_process(0, self.entry_index.unwrap_or(0), event);
    }
}

/// Returns one of f other members with new keys that they may never use, so that the ledger refuses
/// the rotation `planned` until one is suspended.
fn find_blocking_member(world: &World, planned: PlannedChange) -> Option<ReplicaId> {
    let mut members = world.invariants.unused_keys.list_blocking_members(planned.bank);
    members.retain(|&id| {
        let machine = &world.machines[usize::from(id)];
        machine.is_byzantine || machine.process.is_none()
    });
    let is_refusal_final = planned.kind == ChangeKind::Rotation
        && !matches!(world.stage, Stage::Phases)
        && members.len() >= world.keys.committee.get_fault_bound();
    members.pop().filter(|_| is_refusal_final)
}

/// Completes the executed change with `number`, once the runbook permits it.
fn complete_change(world: &mut World, change: &mut Change, number: usize) {
    let PlannedChange { bank, kind, .. } = change.planned;
    let (height, _) = world.invariants.key_changes[number - 1];
    let replicas = world.machines[..world.plan.scenario.replicas].iter();
    let mut others = replicas.filter(|machine| machine.id != bank);
    // The condition of `wulan admin submit`, which Byzantine members meet early.
    let confirmations = (others.clone()).filter(|machine| {
        let status = machine
            .get_status(world.queue.now)
            .filter(|status| status.confirmed_change_count as usize >= number);
        let is_starting = status.as_ref().is_some_and(|status| {
            status.standing == ReplicaState::Starting && status.certified_height < height
        });
        wulan_types::mark_coverage(
            "starting_replica_confirms_change",
            is_starting && kind == ChangeKind::Rotation,
        );
        machine.is_byzantine || status.is_some()
    });
    let is_confirmed = confirmations.count() > world.keys.committee.get_fault_bound();
    let witness =
        others.find(|machine| !machine.is_byzantine && machine.known_change_count >= number);
    wulan_types::mark_coverage(
        "rotation_waits_for_confirmation",
        kind == ChangeKind::Rotation && witness.is_some() && !is_confirmed,
    );
    if let Some(witness) = witness.filter(|_| is_confirmed || kind != ChangeKind::Rotation) {
        let history = witness.disk.key_history.clone();
        keep_longer_history(&mut world.change_file, history);
        install_keys(world, bank, change.key_index);
        world.machines[usize::from(bank)].is_byzantine &= kind != ChangeKind::Theft;
        change.state = ChangeState::Complete;
    }
}

pub(super) fn keep_longer_history(
    history: &mut Option<Arc<KeyHistory>>,
    other: Option<Arc<KeyHistory>>,
) {
    let candidates = other.into_iter().chain(history.take());
    *history = candidates.max_by_key(|candidate| candidate.get_change_count());
}

fn install_keys(world: &mut World, bank: ReplicaId, key_index: u32) {
    let index = MachineIndex::from(bank);
    if std::mem::replace(&mut world.machines[index].key_index, key_index) == key_index {
        return;
    }
    let replaces_disk = world.plan.operator.replaces_disks
        && (world.machines[index].is_byzantine || world.permits_payload_loss());
    world.restart_process(index, |world| {
        if replaces_disk {
            world.replace_disk(index);
            // The new keys have signed nothing that the disk could lack.
            world.machines[index].disk.delete_marker();
            world.machines[index].has_state_loss = false;
        }
    });
}

/// Gives the file of changes to each replica that shares no valid key with a correct peer.
fn copy_change_file(world: &mut World) {
    let Some(file) = world.change_file.clone() else { return };
    let indexes = 0..world.plan.scenario.replicas;
    for index in indexes.clone() {
        let is_source = |peer: MachineIndex| {
            let (own, other) = (&world.machines[index], &world.machines[peer]);
            other.known_change_count > own.known_change_count
                && !other.is_byzantine
                && other.process.is_some()
                && world.is_link_authenticated(index, peer)
        };
        if !matches!(world.stage, Stage::Phases)
            && world.machines[index].process.is_some()
            && world.machines[index].known_change_count < file.get_changes().len()
            && !indexes.clone().any(is_source)
        {
            world.restart_process(index, |world| {
                world.machines[index].disk.key_history = Some(file.clone());
            });
        }
    }
}

/// Stores a replica's history, and opens the links that it allows.
pub(super) fn apply_key_history(
    world: &mut World,
    index: MachineIndex,
    history: Arc<KeyHistory>,
) -> CheckResult {
    let mut executed = world.invariants.key_changes.iter().map(|(_, change)| change);
    for change in history.get_changes().iter().map(|certified| &certified.change) {
        require!(executed.next() == Some(change), "adopted {change:?}, which no block executed");
    }
    world.machines[index].known_change_count = history.get_changes().len();
    world.machines[index].disk.key_history = Some(history);
    world.reconnect_machine(index);
    Ok(())
}

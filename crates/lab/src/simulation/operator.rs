//! Plays the operators who change members, keys and addresses, in any way that the runbooks allow.

use std::sync::Arc;

use wulan_replica::ReplicaState;
use wulan_types::{
    Addresses, BankAction, BankId, ClientMessage, ConsortiumAction, ConsortiumProposal, KeyHistory,
    KeyRole, MILLISECOND, MemberChange, Micros, NewKey, NewReplicaKeys, Operation, Outcome,
    Rejection, ReplicaId, ReplicaSet, Request,
};

use super::check::{CheckResult, require};
use super::plan::{ChangeKind, Plan, PlannedChange};
use super::queue::{MachineIndex, ProcessEvent, UNIX_START};
use super::stage::Stage;
use super::thief::MemberKey;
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
    /// The node that it concerns, and the index of its keys afterwards, once it is submitted.
    node: ReplicaId,
    key_index: u32,
    /// What must be applied before the change itself, last first.
    prerequisites: Vec<ConsortiumAction>,
    /// The member with unused keys whose suspension is submitted before the change itself.
    blocking_member: Option<ReplicaId>,
}

impl Change {
    fn new((host_number, planned): (usize, PlannedChange)) -> Self {
        Self {
            planned,
            state: ChangeState::Planned,
            host_number,
            node: planned.bank,
            key_index: 0,
            prerequisites: Vec::new(),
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
        let create_admin = |bank| keys.create_signer("admin", bank, world.get_admin_index(bank));
        let (cluster_id, created_at) = (&keys.committee.cluster_id, UNIX_START + world.queue.now);
        let admins = || keys.committee.seats.iter().map(|seat| create_admin(seat.bank.0));
        let approve_action = |action| {
            let (created_at, expires_at) = (Some(created_at), Micros::MAX);
            keys.approve_proposal(
                ConsortiumProposal { created_at, action, nonce: 0, expires_at },
                admins(),
            )
        };
        let operation = match (kind, self.prerequisites.last(), self.blocking_member) {
            (_, Some(action), _) => approve_action(action.clone()),
            (ChangeKind::Addresses, ..) => {
                Operation::Bank(Box::new(BankAction::SetAddresses(self.create_addresses())))
            }
            (ChangeKind::Removal, ..) => approve_action(ConsortiumAction::RemoveMember {
                bank: BankId(bank),
                min_member_count: wulan_types::MIN_MEMBER_COUNT,
            }),
            (ChangeKind::Admission | ChangeKind::NewNode(_), ..) => {
                approve_action(ConsortiumAction::SetMember { bank: BankId(bank), node: self.node })
            }
            (.., Some(bank)) => approve_action(ConsortiumAction::SetSuspended {
                bank: BankId(bank),
                is_suspended: true,
            }),
            _ => {
                let replacement = self.create_key_replacement(world);
                keys.approve_action(ConsortiumAction::ReplaceKeys(replacement.into()), 0, admins())
            }
        };
        // A new bank cannot submit its own application.
        let submitter = create_admin(if self.prerequisites.is_empty() { bank } else { 0 });
        Request::sign(&*submitter, cluster_id, created_at, operation, &[])
            .expect("the request is within the size limit")
    }

    /// The replica's keys follow the number of its node, and the admin key that of its bank.
    fn create_key_replacement(&self, world: &World) -> wulan_types::KeyReplacement {
        let (keys, bank) = (&world.keys, self.planned.bank);
        let [signing_key, transport_key] = [KeyRole::Signing, KeyRole::Transport].map(|role| {
            let [old, new] = [self.key_index - 1, self.key_index]
                .map(|index| keys.create_signer(&role.to_string(), self.node, index));
            NewKey::sign(
                &*new,
                &keys.committee.cluster_id,
                BankId(bank),
                role,
                old.get_public_key(),
            )
            .expect("a key in memory always signs")
        });
        let mut replacement = keys.create_key_replacement(bank, world.get_admin_index(bank) + 1);
        replacement.replica = Some(NewReplicaKeys { signing_key, transport_key });
        replacement
    }

    /// Starts the machine of a new node, and lists the proposals that register it.
    fn register_node(&mut self, world: &mut World) {
        let (bank, index) = (self.planned.bank, usize::from(self.node));
        let registration = world.keys.create_node_registration(self.node, Some(BankId(bank)));
        self.prerequisites.push(ConsortiumAction::AddNode(registration.into()));
        if usize::from(bank) >= world.plan.scenario.replicas {
            self.prerequisites.push(ConsortiumAction::AddBank {
                registration: world.keys.create_bank_registration(bank).into(),
                reference_limits: wulan_types::ReferenceLimits::DEFAULT_INSTANT,
            });
        }
        world.machines[index].is_spare = false;
        // Every second node starts from the genesis alone.
        world.machines[index].disk.key_history =
            world.change_file.clone().filter(|_| index % 2 == 0);
        world.start_process(index);
    }
}

pub(super) struct Operator {
    /// Those that have started come first.
    changes: Vec<Change>,
    /// How many of the chain's key changes have been matched with `changes`.
    matched_count: usize,
    /// The replica that got the latest submission.
    entry_index: Option<MachineIndex>,
}

impl Operator {
    pub fn new(plan: &Plan) -> Self {
        let changes = plan.changes.iter().copied().enumerate().map(Change::new).collect();
        Self { changes, matched_count: 0, entry_index: None }
    }

    pub fn count_open_changes(&self, world: &World) -> usize {
        let open = self.changes.iter().filter(|own| !matches!(own.state, ChangeState::Complete));
        if matches!(world.stage, Stage::Startup) { 0 } else { open.count() }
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
            .filter(|change| change.is_running() && change.planned.kind.replaces_keys());
        changes.map(|change| change.node).collect()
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
        if self.count_open_changes(world) == 0 {
            copy_change_file(world);
        }
        Ok(())
    }

    /// Checks that a submitted request asked for each new change of the chain.
    fn match_executed_changes(&mut self, world: &World) -> CheckResult {
        for (_, executed) in &world.invariants.key_changes[self.matched_count..] {
            self.matched_count += 1;
            for member in &executed.members {
                let bank = member.get_bank();
                // A seat that moves has a removal and an admission.
                if matches!(member, MemberChange::Remove { .. })
                    && executed
                        .members
                        .iter()
                        .any(|other| other != member && other.get_bank() == bank)
                {
                    continue;
                }
                let requested = self.changes.iter_mut().find(|change| {
                    let signer = world.keys.create_signer("signing", change.node, change.key_index);
                    matches!(change.state, ChangeState::Submitted { .. })
                        && change.planned.bank == bank.0
                        && member
                            .get_identity()
                            .is_none_or(|identity| identity.signing_key == signer.get_public_key())
                        && match (member, change.planned.kind) {
                            (MemberChange::Update { identity, .. }, ChangeKind::Addresses) => {
                                identity.addresses == change.create_addresses()
                            }
                            (MemberChange::Update { .. }, kind) => kind.replaces_keys(),
                            (MemberChange::Admit { .. }, kind) => {
                                matches!(kind, ChangeKind::Admission | ChangeKind::NewNode(_))
                            }
                            (MemberChange::Remove { .. }, kind) => kind == ChangeKind::Removal,
                        }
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
        let change = &mut self.changes[index];
        change.node = world.invariants.get_bank_node(bank);
        if let ChangeKind::NewNode(node) = kind {
            change.node = node;
            change.register_node(world);
        }
        let (node, old_index) = (change.node, world.get_key_index(change.node));
        change.key_index = old_index + u32::from(kind.replaces_keys());
        change.state =
            ChangeState::Submitted { request: change.sign_request(world), resubmit_at: now };
        world.trace_event(node.into(), format_args!("starts a change: {kind:?}"));
        if kind == ChangeKind::Theft {
            world.stolen_keys.push(MemberKey { member: node, index: old_index });
            world.mark_byzantine(node);
            // It holds none of the payloads that the thief has signed or acked.
            world.history.record_disk_loss(now, node.into());
            let machine = &mut world.machines[usize::from(node)];
            // The adversary may compromise the member again.
            machine.faults.take_if(|_| world.plan.adversary.is_none());
            machine.begin_repair();
            install_keys(world, node, change.key_index);
        }
        Some(())
    }

    /// Sends the request to the next ready replica. It is signed again only if it cannot succeed.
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
            Some(Outcome::Applied | Outcome::Rejected(Rejection::AlreadyExists))
                if change.prerequisites.pop().is_some() =>
            {
                true
            }
            Some(outcome) => change.blocking_member.take().is_some() || outcome != Outcome::Applied,
            None => UNIX_START + now > *validity.end(),
        };
        wulan_types::mark_coverage(
            "operator_repeats_request",
            !has_failed && UNIX_START + now > request.id.created_at,
        );
        let request = if has_failed { change.sign_request(world) } else { request.clone() };
        let message = wulan_types::encode(&ClientMessage::Request(request.clone())).into();
        change.state = ChangeState::Submitted { request, resubmit_at: now + RESUBMISSION_INTERVAL };

        let replica_count = world.node_count;
        let first_index = self.entry_index.map_or(0, |index| index + 1);
        let candidates = (first_index..first_index + replica_count).map(|own| own % replica_count);
        self.entry_index = candidates.min_by_key(|&candidate| {
            world.machines[candidate].get_status(now).is_none_or(|status| !status.is_ready)
                || world.machines[candidate].find_member_index().is_none()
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
        let machine = &world.machines[usize::from(world.invariants.get_bank_node(id))];
        machine.is_byzantine || machine.process.is_none()
    });
    let is_refusal_final = planned.kind == ChangeKind::Rotation
        && !matches!(world.stage, Stage::Phases)
        && members.len() >= world.keys.committee.get_fault_bound();
    members.pop().filter(|_| is_refusal_final)
}

/// Completes the executed change with `number`, once the runbook permits it.
fn complete_change(world: &mut World, change: &mut Change, number: usize) {
    let (node, kind) = (change.node, change.planned.kind);
    let (height, _) = world.invariants.key_changes[number - 1];
    let replicas = world.machines[..world.node_count].iter();
    let mut others = replicas.filter(|machine| machine.id != node);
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
        world.keys.committee.find_node(machine.id).is_some()
            && (machine.is_byzantine || status.is_some())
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
        install_keys(world, node, change.key_index);
        world.machines[usize::from(node)].is_byzantine &= kind != ChangeKind::Theft;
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

fn install_keys(world: &mut World, node: ReplicaId, key_index: u32) {
    let index = MachineIndex::from(node);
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
    let indexes = 0..world.node_count;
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
    if !world.machines[index].is_byzantine && history.get_change_count() > 0 {
        check_acceptance(world, history.get_committee())?;
    }
    world.machines[index].known_change_count = history.get_changes().len();
    world.machines[index].disk.key_history = Some(history);
    world.reconnect_machine(index);
    Ok(())
}

/// Checks that enough members of `committee` can serve its change, so that it needs no other node.
fn check_acceptance(world: &World, committee: &wulan_types::Committee) -> CheckResult {
    let (height, change) = &world.invariants.key_changes[committee.get_change_count() as usize - 1];
    let kept_seats = committee.seats.iter().filter(|seat| {
        let machine = &world.machines[usize::from(seat.node)];
        machine.disk.model.has_durable_certificate(*height)
            || machine.has_lost_disk
            || world.invariants.has_been_faulty(seat.node)
    });
    let updates =
        change.members.iter().filter(|member| matches!(member, MemberChange::Update { .. }));
    let expected = wulan_types::get_quorum(committee.get_size())
        .saturating_sub(updates.count())
        .max(committee.get_fault_bound() + 1);
    let count = kept_seats.count();
    require!(
        count >= expected,
        "entered the committee of {change:?}, which {count} of its members have stored, expected {expected}"
    );
    Ok(())
}

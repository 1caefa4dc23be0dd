//! Plays the operators who change keys and addresses, and the thief who keeps the old keys.

use std::rc::Rc;
use std::sync::Arc;

use wulan_replica::{HeightSignature, PeerMessage};
use wulan_types::{
    Addresses, BankAction, Batch, CertifiedChange, ClientMessage, ConsortiumAction, Digest,
    KeyHistory, Keyring, MILLISECOND, MemberChange, Micros, Operation, Rejoin, ReplicaId, Request,
    SEQUENCE_BITS, Signable, Tip, get_incarnation,
};

use super::check::{CheckResult, require};
use super::plan::{ChangeKind, PlannedChange};
use super::queue::{MachineIndex, ProcessEvent, UNIX_START};
use super::stage::Stage;
use super::world::World;
use crate::workload::TerminalIndex;

const RESUBMISSION_INTERVAL: Micros = 300 * MILLISECOND;

#[derive(Default)]
pub(super) struct KeyChanges {
    completed_count: usize,
    /// Whether the current change has been submitted, and when to submit it again.
    submit_at: Option<Micros>,
    /// Each stolen key's bank and index.
    stolen_keys: Vec<(ReplicaId, u32)>,
}

fn create_addresses(change_index: usize) -> Addresses {
    let [peer_address, client_address] = [1, 2].map(|port| format!("host-{change_index}:{port}"));
    Addresses { peer_address, client_address }
}

impl KeyChanges {
    pub fn count_open_changes(&self, world: &World) -> usize {
        let is_started = !matches!(world.stage, Stage::Startup);
        usize::from(is_started) * (world.plan.changes.len() - self.completed_count)
    }

    pub fn advance_changes(&mut self, world: &mut World) {
        self.stolen_keys.iter().for_each(|&(bank, index)| use_stolen_key(world, bank, index));
        let (index, now) = (self.completed_count, world.queue.now);
        let Some(&PlannedChange { start, bank, kind }) = world.plan.changes.get(index) else {
            return;
        };
        if matches!(world.stage, Stage::Startup) || now < world.started_at + start {
            return;
        }
        let key_index = world.plan.get_key_index(bank, index + 1);
        if kind == ChangeKind::Theft && self.submit_at.is_none() {
            self.stolen_keys.push((bank, key_index - 1));
            world.mark_byzantine(bank);
            world.machines[usize::from(bank)].faults = None;
            install_keys(world, bank, key_index);
        }
        let is_certified = world.machines.iter().any(|machine| {
            machine.known_change_count > index && !machine.is_byzantine && machine.id != bank
        });
        // The condition of `wulan admin submit`, which Byzantine members meet early.
        let confirmation_count = (world.machines[..world.plan.scenario.replicas].iter())
            .filter(|machine| machine.id != bank)
            .filter(|machine| machine.is_byzantine || machine.known_change_count > index)
            .count();
        let is_confirmed = confirmation_count >= world.keys.committee.get_weak_quorum();
        if is_certified && (is_confirmed || kind != ChangeKind::Rotation) {
            install_keys(world, bank, key_index);
            world.machines[usize::from(bank)].is_byzantine &= kind != ChangeKind::Theft;
            (self.completed_count, self.submit_at) = (index + 1, None);
        } else if self.submit_at <= Some(now) {
            self.submit_at = Some(now + RESUBMISSION_INTERVAL);
            submit_change(world, index);
        }
    }
}

fn install_keys(world: &mut World, bank: ReplicaId, key_index: u32) {
    let index = MachineIndex::from(bank);
    if std::mem::replace(&mut world.machines[index].key_index, key_index) != key_index {
        world.kill_process(index, false);
        if world.machines[index].stop_count == 0 {
            world.start_process(index);
        }
    }
}

fn submit_change(world: &mut World, index: usize) {
    let (plan, keys) = (world.plan, &world.keys);
    let PlannedChange { bank, kind, .. } = plan.changes[index];
    let create_admin = |bank| keys.create_signer("admin", bank, plan.get_key_index(bank, index));
    let operation = if kind == ChangeKind::Addresses {
        Operation::Bank(Box::new(BankAction::SetAddresses(create_addresses(index))))
    } else {
        let replacement = keys.create_key_replacement(bank, plan.get_key_index(bank, index + 1));
        let admins = keys.committee.get_ids().map(create_admin);
        keys.approve_action(ConsortiumAction::ReplaceKeys(replacement.into()), 0, admins)
    };
    let (cluster_id, created_at) = (&keys.committee.cluster_id, UNIX_START + world.queue.now);
    let request = Request::sign(&*create_admin(bank), cluster_id, created_at, operation, &[]);
    let message = ClientMessage::Request(request.expect("the request is within the size limit"));
    for machine in 0..world.machines.len() {
        let (terminal, message) = (TerminalIndex::MAX, wulan_types::encode(&message).into());
        world.schedule_for_process(0, machine, ProcessEvent::Submit { terminal, message });
    }
}

fn use_stolen_key(world: &mut World, bank: ReplicaId, key_index: u32) {
    let signer = world.keys.create_signer("signing", bank, key_index);
    let (keyring, now) = (Keyring { signer, ..world.keys.create_keyring(bank) }, world.queue.now);
    for target in 0..world.machines.len() {
        if world.get_pinned_index(target, bank) == key_index
            && let Some(status) = world.machines[target].get_status(now)
        {
            let (member, height) = (&status.members[usize::from(bank)], status.executed_height);
            for message in forge_messages(&keyring, member.lane_position, height, UNIX_START + now)
            {
                let delay = world.sample_duration(50 * MILLISECOND);
                let event = ProcessEvent::Deliver {
                    from: bank,
                    key_generation: key_index,
                    message: Rc::new(message),
                    departs_at: now,
                };
                world.schedule_for_process(delay, target, event);
            }
        }
    }
}

/// Returns whether `message` is a batch that an earlier key of machine `index` has signed. The
/// machine no longer has that key, so it only relays the batch, which may be the thief's.
pub(super) fn has_replaced_signer(
    world: &World,
    index: MachineIndex,
    message: &PeerMessage,
) -> bool {
    let PeerMessage::Batch(batch) = message else { return false };
    let (machine, keys) = (&world.machines[index], &world.keys);
    batch.id.lane == machine.id
        && (0..machine.key_index).any(|key_index| {
            let digest = batch.header.value.compute_digest(&keys.committee.cluster_id);
            let signer = keys.create_signer("signing", machine.id, key_index);
            signer.sign_digest(&digest) == batch.header.signature
        })
}

/// Stores a replica's history, and opens the links that it allows.
pub(super) fn apply_key_history(
    world: &mut World,
    index: MachineIndex,
    history: Arc<KeyHistory>,
) -> CheckResult {
    for (change_index, CertifiedChange { change, .. }) in history.get_changes().iter().enumerate() {
        require!(is_planned(world, change_index, &change.members), "adopted unplanned {change:?}");
    }
    world.machines[index].known_change_count = history.get_changes().len();
    world.machines[index].disk.lock_contents().key_history = Some(history);
    world.reconnect_machine(index);
    Ok(())
}

fn is_planned(world: &World, index: usize, members: &[MemberChange]) -> bool {
    let (Some(planned), [MemberChange::Update { bank, identity, .. }]) =
        (world.plan.changes.get(index), members)
    else {
        return false;
    };
    let key_index = world.plan.get_key_index(*bank, index + 1);
    *bank == planned.bank
        && identity.signing_key
            == world.keys.create_signer("signing", *bank, key_index).get_public_key()
        && (planned.kind != ChangeKind::Addresses || identity.addresses == create_addresses(index))
}

/// Forks the lane, fills the start of the incarnation that the new key will get, and restarts the lane.
fn forge_messages(
    keyring: &Keyring,
    lane_position: u64,
    height: u64,
    unix_time: Micros,
) -> Vec<PeerMessage> {
    let (incarnation, digest) = (get_incarnation(lane_position), Digest::default());
    let signature = keyring.signer.sign_digest(&digest);
    let mut messages = vec![
        PeerMessage::Rejoin(keyring.sign_value(Rejoin { incarnation, nonce: digest })),
        PeerMessage::HeaderSignature(HeightSignature { height: height + 2, digest, signature }),
    ];
    for position in [lane_position, (incarnation + 1) << SEQUENCE_BITS] {
        for timestamp in [unix_time, unix_time + 1] {
            let batch = Batch::sign(keyring, Tip { position, digest }, timestamp, vec![], vec![]);
            messages.push(PeerMessage::Batch(Arc::new(batch)));
        }
    }
    messages
}

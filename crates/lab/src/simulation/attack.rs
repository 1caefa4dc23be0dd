//! Applies the adversary's changes of the faulty set.

use rand::seq::SliceRandom;
use wulan_types::{Height, ReplicaId};

use super::adversary::{Adversary, StepAction, Target};
use super::disruptions::Disruptions;
use super::machine::Machine;
use super::operator::Operator;
use super::plan::ChangeKind;
use super::queue::MachineIndex;
use super::stage::Stage;
use super::world::World;

/// Takes the steps that are due and that keep the faulty set within f members.
pub(super) fn change_faulty_set(
    world: &mut World,
    adversary: &mut Adversary,
    disruptions: &mut Disruptions,
    operator: &mut Operator,
) {
    if matches!(world.stage, Stage::Startup) {
        return;
    }
    (0..world.machines.len()).for_each(|index| finish_repair(world, index));
    while take_step(world, adversary, disruptions, operator).is_some() {}
}

/// A repaired member counts as faulty until it is ready and every correct replica has certified its
/// repair. The operators then distribute the changes, so that no loss of a disk revives a stolen key.
fn finish_repair(world: &mut World, index: MachineIndex) {
    let machine = &mut world.machines[index];
    let is_ready = machine.is_under_repair()
        && !machine.is_byzantine
        && !machine.has_state_loss
        && machine.get_status(world.queue.now).is_some_and(|status| status.is_ready);
    let Some(repair) = machine.repair.as_mut().filter(|_| is_ready) else { return };
    let height = *repair.ready_height.get_or_insert(world.invariants.chain.len() as Height);
    let is_informed = |machine: &Machine| {
        let disk = &machine.disk.model;
        machine.is_byzantine || machine.is_spare || disk.has_durable_certificate(height)
    };
    if world.machines.iter().all(is_informed) {
        let machine = &mut world.machines[index];
        (machine.repair, machine.has_voted_after_state_loss) = (None, false);
        world.invariants.mark_correct(machine.id);
        if world.stolen_keys.iter().any(|key| key.member == machine.id) {
            world.distributed_change_file.clone_from(&world.change_file);
        }
        world.counts.recovered_member_count += 1;
        world.trace_event(index, format_args!("is repaired"));
    }
}

/// Takes or skips the next step, or returns `None` if it must wait.
fn take_step(
    world: &mut World,
    adversary: &mut Adversary,
    disruptions: &mut Disruptions,
    operator: &mut Operator,
) -> Option<()> {
    let step = adversary.get_next_step()?;
    let is_compromise = matches!(step.action, StepAction::Compromise(_));
    let is_due = match world.stage {
        Stage::Phases => !step.is_late,
        Stage::Stable(_) => is_compromise,
        _ => false,
    };
    let faulty_members = world.list_faulty_members().unite(operator.list_changing_members());
    let is_within_bound = faulty_members.get_count() < world.plan.get_min_fault_bound()
        && world.permits_payload_loss();
    let candidates = match step.action {
        _ if !is_compromise && !matches!(world.stage, Stage::Phases) => Vec::new(),
        _ if !is_due => return None,
        StepAction::Repair | StepAction::ReplaceKeys => adversary.get_controlled().to_vec(),
        _ if !is_within_bound => return None,
        StepAction::Compromise(target) | StepAction::Wipe(target) => list_targets(world, target),
    };

    let target = match candidates.first() {
        Some(&candidate) => Some(adversary.poll_target(world.queue.now, candidate)?),
        None => None,
    };
    adversary.finish_step(step.action, target);
    if let Some(target) = target {
        world.trace_event(target.into(), format_args!("suffers {:?}", step.action));
        // A new process keeps the faults that it starts with until its first poll.
        disruptions.set_controlled(world, adversary.get_controlled());
        let bank = world.machines[usize::from(target)].bank;
        match step.action {
            StepAction::Compromise(_) => world.mark_byzantine(target),
            // The ledger replaces only the keys of a member.
            StepAction::ReplaceKeys if !world.plan.has_change(bank, ChangeKind::changes_seat) => {
                operator.report_theft(bank)
            }
            StepAction::Wipe(_) | StepAction::Repair | StepAction::ReplaceKeys => world
                .restart_process(target.into(), |world| {
                    world.replace_disk(target.into());
                    world.machines[usize::from(target)].is_byzantine = false;
                }),
        }
    }
    Some(())
}

/// Returns the correct members, the best match of `target` first.
fn list_targets(world: &mut World, target: Target) -> Vec<ReplicaId> {
    let leaders = world.invariants.get_latest_configuration().leader_order.iter();
    let mut order =
        Vec::from_iter(leaders.map(|&id| world.invariants.get_committee().get_node(id)));
    match target {
        Target::NextLeader => {
            let leader = world.find_leader();
            let index = order.iter().position(|&member| member == leader);
            order.rotate_left(index.unwrap_or(0));
        }
        Target::Random => order.shuffle(&mut world.rng),
    }
    let faulty_members = world.list_faulty_members();
    // A Byzantine candidate need never become ready.
    let awaits_admission = |node: ReplicaId| {
        let bank = world.machines[usize::from(node)].bank;
        world.plan.has_change(bank, |kind| kind == ChangeKind::Admission)
    };
    order.retain(|&member| !faulty_members.contains(member) && !awaits_admission(member));
    order
}

//! Applies the adversary's changes of the faulty set.

use rand::seq::SliceRandom;
use wulan_types::ReplicaId;

use super::adversary::{Adversary, StepAction, Target};
use super::disruptions::Disruptions;
use super::stage::Stage;
use super::world::World;

/// Takes the steps that are due and that keep the faulty set within f members.
pub(super) fn change_faulty_set(
    world: &mut World,
    adversary: &mut Adversary,
    disruptions: &mut Disruptions,
) {
    if matches!(world.stage, Stage::Startup) {
        return;
    }
    for machine in world.machines.iter_mut().filter(|machine| machine.is_recovering) {
        if !machine.has_state_loss
            && machine.get_status(world.queue.now).is_some_and(|status| status.is_ready)
        {
            (machine.is_recovering, machine.has_voted_after_state_loss) = (false, false);
            world.invariants.choices.mark_correct(machine.id);
            world.counts.recovered_member_count += 1;
        }
    }
    while take_step(world, adversary, disruptions).is_some() {}
}

/// Takes or skips the next step, or returns `None` if it must wait.
fn take_step(
    world: &mut World,
    adversary: &mut Adversary,
    disruptions: &mut Disruptions,
) -> Option<()> {
    let step = adversary.get_next_step()?;
    let is_compromise = matches!(step.action, StepAction::Compromise(_));
    let is_due = match world.stage {
        Stage::Phases => !step.is_late,
        Stage::Stable(_) => is_compromise,
        _ => false,
    };
    let faulty =
        world.machines.iter().filter(|machine| machine.is_byzantine || machine.is_recovering);
    let is_within_bound = faulty.count() < world.keys.committee.get_fault_bound();
    let candidates = match step.action {
        _ if !is_compromise && !matches!(world.stage, Stage::Phases) => Vec::new(),
        _ if !is_due => return None,
        StepAction::Repair => adversary.get_controlled().to_vec(),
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
        if is_compromise {
            world.mark_byzantine(target)
        } else {
            replace_disk(world, target)
        }
        disruptions.set_controlled(world, adversary.get_controlled());
    }
    Some(())
}

/// Returns the correct members, the best match of `target` first.
fn list_targets(world: &mut World, target: Target) -> Vec<ReplicaId> {
    let mut order = world.invariants.get_latest_configuration().leader_order.clone();
    match target {
        Target::NextLeader => {
            let leader = world.find_leader();
            let index = order.iter().position(|&member| member == leader);
            order.rotate_left(index.unwrap_or(0));
        }
        Target::Random => order.shuffle(&mut world.rng),
    }
    order.retain(|&member| {
        let machine = &world.machines[usize::from(member)];
        !machine.is_byzantine && !machine.is_recovering
    });
    order
}

/// Restarts `member` as a correct replica with an empty disk.
fn replace_disk(world: &mut World, member: ReplicaId) {
    let index = usize::from(member);
    world.kill_process(index, true);
    world.custody.record_disk_loss(world.queue.now, index);
    let machine = &mut world.machines[index];
    *machine.disk.lock_contents() = Default::default();
    (machine.has_lost_disk, machine.has_state_loss, machine.is_recovering) = (true, true, true);
    machine.is_byzantine = false;
    if machine.stop_count == 0 {
        world.start_process(index);
    }
}

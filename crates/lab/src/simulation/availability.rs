//! Checks that a correct replica holds every batch of the next committed cut.

use std::sync::Arc;

use wulan_types::{Batch, BatchForm, BatchId, Height, Tip, get_data_shard_count};

use super::check::{CheckResult, require};
use super::storage::DiskModel;
use super::world::World;

/// Checks the first block that no correct replica has executed. Each later one follows in turn,
/// and an unavailable one stays first.
pub(super) fn check_availability(world: &World) -> CheckResult {
    let correct = || world.machines.iter().filter(|machine| !machine.is_byzantine);
    let heights = correct().map(|machine| machine.disk.model.get_executed_height());
    let height: Height = heights.max().unwrap_or(0);
    let Some(cut) = world.invariants.find_committed_cut(height + 1) else { return Ok(()) };
    let mut statuses = correct().filter_map(|machine| machine.get_status(world.queue.now));
    let Some(status) = statuses.find(|status| status.executed_height == height) else {
        return Ok(());
    };
    for ((lane, member), &(mut tip)) in (0..).zip(&status.members).zip(&cut.tips) {
        while !member.is_lane_closed && tip.position > member.lane_position {
            let id = BatchId { lane, position: tip.position, digest: tip.digest };
            let parent = correct().find_map(|machine| {
                let disk = &machine.disk.model;
                let batch = disk
                    .find_open_batch(&id)
                    .or_else(|| find_executed_batch(world, disk, height + 1, &id));
                batch.map(|batch| batch.header.value.parent)
            });
            let digest = parent.ok_or_else(|| {
                format!("no correct replica holds {id:?}, which block {} commits", height + 1)
            })?;
            require!(
                is_decodable(world, height + 1, &id),
                "too few shards of {id:?} in block {}",
                height + 1
            );
            tip = Tip { position: tip.position - 1, digest };
        }
    }
    Ok(())
}

fn find_executed_batch<'a>(
    world: &'a World,
    disk: &DiskModel,
    height: Height,
    id: &BatchId,
) -> Option<&'a Arc<Batch>> {
    let stored = world.certified_blocks.get(&height).filter(|_| height <= disk.certified_height)?;
    stored.batches.iter().find(|batch| batch.id == *id)
}

/// Returns false if the batch `id` is coded, and the correct replicas have fewer than k shards of it.
fn is_decodable(world: &World, height: Height, id: &BatchId) -> bool {
    let mut forms = std::collections::HashSet::new();
    for machine in world.machines.iter().filter(|machine| !machine.is_byzantine) {
        let disk = &machine.disk.model;
        match disk.find_open_batch(id) {
            Some(batch) if batch.is_full() || !batch.is_coded() => return true,
            Some(batch) => {
                forms.extend(Some(batch.get_form()).filter(|&form| form != BatchForm::Compact))
            }
            // The block is certified, so the history check covers it.
            None if find_executed_batch(world, disk, height, id).is_some() => return true,
            None => {}
        }
    }
    forms.len() >= get_data_shard_count(world.plan.scenario.replicas)
}

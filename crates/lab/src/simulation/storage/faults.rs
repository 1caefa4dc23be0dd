//! Starts and ends the faults of disks and archives.

use rand::seq::{IndexedRandom, SliceRandom};
use wulan_storage::file_system::Damage;

use super::disk::inspect_disk;
use super::settings::{FileClass, StorageFault};
use crate::simulation::queue::MachineIndex;
use crate::simulation::world::World;

/// A log may have no record that recovery needs.
const MAX_LOST_SECTOR_COUNT: usize = 64;

pub fn start_storage_fault(world: &mut World, index: MachineIndex, fault: StorageFault) {
    world.trace_event(index, format_args!("suffers {fault:?}"));
    let machine = &mut world.machines[index];
    let file_system = machine.disk.file_system.clone();
    match fault {
        StorageFault::Crash { files, change_count } => {
            file_system.halt_after_changes(change_count, &files.get_path())
        }
        StorageFault::FailedSync { files } => file_system.set_failing_sync(Some(&files.get_path())),
        StorageFault::LimitedSpace { free_bytes } => {
            machine.space_limit_count += 1;
            file_system.set_free_bytes(Some(free_bytes));
        }
        StorageFault::OpenErrors { fraction } => file_system.set_open_error_fraction(fraction),
        StorageFault::ArchiveOutage => machine.archive.change_outage_count(1),
        StorageFault::ReadErrors { fraction } => {
            machine.disk.set_read_error_fraction(fraction);
            record_damage(world, index);
        }
        StorageFault::Damage { files, damage, file_count } => {
            let mut paths = file_system.list_files(&files.get_path());
            paths.shuffle(&mut world.rng);
            for path in paths.iter().take(file_count) {
                world.trace_event(index, format_args!("has damage in {}", path.display()));
                file_system.damage_file(path, damage).expect("the file is listed");
                record_damage(world, index);
            }
        }
        StorageFault::LostRecords => {
            let paths = file_system.list_files(&FileClass::Log.get_path());
            for _ in 0..MAX_LOST_SECTOR_COUNT {
                let directory = inspect_disk(&world.machines[index].disk, false);
                let is_intact = directory.is_some_and(|own| own.get_log_damage().is_none());
                let Some(path) = paths.choose(&mut world.rng).filter(|_| is_intact) else { break };
                file_system.damage_file(path, Damage::ZeroedSector).expect("the file is listed");
                record_damage(world, index);
            }
        }
    }
}

pub fn end_storage_fault(world: &mut World, index: MachineIndex, fault: StorageFault) {
    let machine = &mut world.machines[index];
    let file_system = &machine.disk.file_system;
    match fault {
        StorageFault::Crash { .. } => file_system.cancel_halt(),
        StorageFault::FailedSync { .. } => file_system.set_failing_sync(None),
        StorageFault::LimitedSpace { .. } => {
            machine.space_limit_count -= 1;
            if machine.space_limit_count == 0 {
                file_system.set_free_bytes(None);
            }
        }
        StorageFault::OpenErrors { .. } => file_system.set_open_error_fraction(0.0),
        StorageFault::ArchiveOutage => machine.archive.change_outage_count(-1),
        StorageFault::ReadErrors { .. } => {
            machine.disk.set_read_error_fraction(0.0);
            record_damage(world, index);
        }
        StorageFault::Damage { .. } | StorageFault::LostRecords => {}
    }
}

fn record_damage(world: &mut World, index: MachineIndex) {
    let machine = &mut world.machines[index];
    machine.disk.record_damage();
    machine.has_lost_disk = true;
    world.counts.damage_count += 1;
    world.history.record_disk_loss(world.queue.now, index);
}

use super::*;
use crate::file_system::{OsFileSystem, SECTOR_BYTES, allow_missing, is_space_error};

const SEED_COUNT: u64 = 100;

fn create_disk(seed: u64) -> (SimulatedFileSystem, Arc<dyn FileSystem>) {
    let disk = SimulatedFileSystem::new(seed);
    (disk.clone(), Arc::new(disk))
}

/// Returns what `/file` may hold after `prepare` and a power loss.
fn list_outcomes(
    prepare: impl Fn(&SimulatedFileSystem, &Arc<dyn FileSystem>, &Path) -> io::Result<()>,
) -> BTreeSet<Option<Vec<u8>>> {
    let run_seed = |seed| {
        let ((disk, file_system), path) = (create_disk(seed), Path::new("/file"));
        prepare(&disk, &file_system, path).unwrap();
        disk.lose_power(0.5);
        allow_missing(file_system.read_file(path)).unwrap()
    };
    (0..SEED_COUNT).map(run_seed).collect()
}

fn create_sectors(values: &[u8]) -> Vec<u8> {
    values.iter().flat_map(|&value| [value; SECTOR_BYTES]).collect()
}

#[test]
fn power_loss_keeps_any_subset_of_the_unsynced_sectors() {
    let outcomes = list_outcomes(|_, file_system, path| {
        file_system.replace_file(path, &create_sectors(&[1, 1]))?;
        let file = file_system.open_file(path, OpenMode::Write)?;
        file.write_all_at(&create_sectors(&[2, 2]), SECTOR_BYTES as u64)
    });
    let expected: [&[u8]; _] = [&[1, 1], &[1, 2], &[1, 1, 0], &[1, 1, 2], &[1, 2, 0], &[1, 2, 2]];
    assert_eq!(outcomes, expected.map(create_sectors).map(Some).into());
}

#[test]
fn synced_file_needs_a_synced_name() {
    let outcomes = list_outcomes(|_, file_system, path| {
        let file = file_system.open_file(path, OpenMode::Create)?;
        file.write_all_at(b"new", 0).and_then(|()| file.sync_data())
    });
    assert_eq!(outcomes, [None, Some(b"new".into())].into());
}

#[test]
fn unsynced_removal_may_be_undone() {
    let outcomes = list_outcomes(|_, file_system, path| {
        file_system.replace_file(path, b"old").and_then(|()| file_system.remove_file(path))
    });
    assert_eq!(outcomes, [None, Some(b"old".into())].into());
}

#[test]
fn replacement_is_atomic_wherever_it_halts_and_durable_once_it_returns() {
    let list_halted_outcomes = |change_count| {
        list_outcomes(move |disk, file_system, path| {
            file_system.replace_file(path, b"old")?;
            disk.halt_after_changes(change_count, Path::new("/"));
            assert_eq!(file_system.replace_file(path, b"new").is_err(), disk.is_halted());
            Ok(())
        })
    };
    let outcomes: BTreeSet<_> = (0..6).flat_map(list_halted_outcomes).collect();
    assert_eq!(outcomes, [Some(b"old".into()), Some(b"new".into())].into());
    assert_eq!(list_halted_outcomes(6), [Some(b"new".into())].into());
}

#[test]
fn only_a_new_write_repairs_a_failed_sync() {
    let list_synced_outcomes = |writes_again: bool| {
        list_outcomes(move |disk, file_system, path| {
            file_system.replace_file(path, b"old")?;
            let file = file_system.open_file(path, OpenMode::Write)?;
            disk.set_failing_sync(Some(path));
            assert!(file.write_all_at(b"new", 0).and_then(|()| file.sync_data()).is_err());
            assert_eq!(file_system.read_file(path)?, b"new");
            file.write_all_at(if writes_again { b"new" } else { b"" }, 0)?;
            file.sync_data()
        })
    };
    assert_eq!(list_synced_outcomes(false), [Some(b"old".into()), Some(b"new".into())].into());
    assert_eq!(list_synced_outcomes(true), [Some(b"new".into())].into());
}

#[test]
fn full_disk_permits_overwrites_and_recovers_by_removal() -> io::Result<()> {
    let ((disk, file_system), [first, second]) = (create_disk(0), ["/1", "/2"].map(Path::new));
    file_system.replace_file(first, &[1; PAGE_BYTES])?;
    disk.set_free_bytes(Some(0));
    file_system.open_file(first, OpenMode::Write)?.write_all_at(&[2; PAGE_BYTES], 0)?;
    assert!(is_space_error(&file_system.replace_file(second, b"new").unwrap_err()));
    file_system.remove_file(first)?;
    assert_eq!(file_system.measure_space(second)?.free_bytes, PAGE_BYTES as u64);
    file_system.replace_file(second, b"new")
}

#[test]
fn each_damage_changes_what_a_read_returns() -> io::Result<()> {
    for damage in Damage::ALL {
        let ((disk, file_system), path) = (create_disk(0), Path::new("/file"));
        file_system.replace_file(path, &create_sectors(&[1, 2]))?;
        disk.damage_file(path, damage)?;
        disk.lose_power(1.0);
        assert_ne!(file_system.read_file(path).ok(), Some(create_sectors(&[1, 2])), "{damage:?}");
    }
    Ok(())
}

/// Runs one random operation beneath `root`, and describes its result.
fn run_operation(file_system: &dyn FileSystem, root: &Path, seed: u64) -> io::Result<String> {
    let rng = &mut ChaCha8Rng::seed_from_u64(seed);
    let [path, other] =
        [(); 2].map(|()| root.join(["a", "b", "d/a", "d/b"][rng.random_range(0..4)]));
    let (directory, offset) = (root.join("d"), rng.random_range(1..2_000));
    match rng.random_range(0..24) {
        0..4 => file_system.open_file(&path, OpenMode::Create)?.write_all_at(b"data", offset),
        4 => file_system.open_file(&path, OpenMode::Write)?.set_length(offset),
        5 => file_system.open_file(&path, OpenMode::Write)?.allocate_space(offset),
        6..8 => file_system.rename_file(&path, &other),
        8..10 => file_system.link_file(&path, &other),
        10 => file_system.remove_file(&path),
        11..14 => file_system.create_directory(&directory),
        14 => file_system.remove_directory(&directory),
        15 => return Ok(file_system.list_directory(&directory)?.len().to_string()),
        16..18 => return Ok(file_system.get_metadata(&path)?.link_count.to_string()),
        _ => return Ok(format!("{:?}", file_system.read_file(&path)?)),
    }
    .map(|()| String::new())
}

#[test]
fn operations_have_the_results_of_the_operating_system() -> io::Result<()> {
    let (directory, disk) = (tempfile::tempdir()?, SimulatedFileSystem::new(0));
    for seed in 0..3_000 {
        let expected = run_operation(&OsFileSystem, directory.path(), seed);
        let actual = run_operation(&disk, Path::new("/"), seed);
        let [actual, expected] = [actual, expected].map(|own| own.map_err(|error| error.kind()));
        assert_eq!(actual, expected, "operation {seed}");
    }
    Ok(())
}

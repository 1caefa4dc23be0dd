//! Files that are deleted or truncated, and that nothing reads. The scrub is off.

use std::fs;
use std::path::Path;

use tempfile::tempdir;
use wulan_storage::StorageConfig;
use wulan_types::{Height, Store};

use crate::archive::{create_archiving_config, get_health};
use crate::chain::Chain;
use crate::harness::{Harness, create_config, find_bucket_files, find_files, wait_until};
use crate::payloads::{add_payloads, append_blocks};
use crate::retention::{append_with_snapshots, wait_for_pruning};

#[derive(Clone, Copy)]
struct Fault {
    /// Maps the length of the file to its new length. `None` deletes it.
    get_length: fn(u64) -> Option<u64>,
    is_stopped: bool,
}

fn list_faults() -> impl Iterator<Item = Fault> {
    let functions: [fn(u64) -> Option<u64>; 3] =
        [|_| None, |length| Some(length / 4), |length| Some(length - 100)];
    functions
        .into_iter()
        .flat_map(|get_length| [false, true].map(|is_stopped| Fault { get_length, is_stopped }))
}

impl Fault {
    fn damage_file(
        self,
        harness: Harness,
        path: &Path,
        directory: &Path,
        config: &StorageConfig,
    ) -> Harness {
        let running = Some(harness).filter(|_| !self.is_stopped);
        let file = fs::File::options().write(true).open(path).unwrap();
        match (self.get_length)(file.metadata().unwrap().len()) {
            Some(length) => file.set_len(length).unwrap(),
            None => fs::remove_file(path).unwrap(),
        }
        running.unwrap_or_else(|| Harness::open(directory, config))
    }
}

fn wait_for_incomplete_height(harness: &Harness, height: Height) {
    wait_until(|| harness.store.take_incomplete_heights().iter().any(|run| run.contains(&height)));
}

#[test]
fn a_lost_archive_file_makes_its_heights_absent_until_it_is_restored() {
    let [directory, archive] = [(); 2].map(|()| tempdir().unwrap());
    let config = create_archiving_config(archive.path());
    let mut harness = Harness::open(directory.path(), &config);
    append_with_snapshots(&mut harness, &Chain::new(200), 1..=1_050);
    assert!(wait_for_pruning(&harness) > 768);
    // The listing reads the first and the last bucket.
    let path = &find_bucket_files(archive.path(), "000000000001.archive")[0];
    let contents = fs::read(path).unwrap();
    for fault in list_faults() {
        harness = fault.damage_file(harness, path, directory.path(), &config);
        let list_absent_heights = || harness.store.list_absent_heights().unwrap_or_default();
        wait_until(|| list_absent_heights().iter().any(|run| run.contains(&511)));
        let restored_path = archive.path().join("restored");
        fs::write(&restored_path, &contents).unwrap();
        fs::rename(restored_path, path).unwrap();
        // Only a start looks for a file that was absent at the previous one.
        if fault.is_stopped {
            drop(harness);
            harness = Harness::open(directory.path(), &config);
        }
        wait_until(|| harness.store.list_absent_heights() == Some(Vec::new()));
    }
}

#[test]
fn a_lost_payload_file_of_the_archive_makes_its_heights_incomplete() {
    for fault in list_faults() {
        let [directory, archive] = [(); 2].map(|()| tempdir().unwrap());
        let (config, chain) = (create_archiving_config(archive.path()), Chain::create_partial(400));
        let mut harness = Harness::open(directory.path(), &config);
        append_blocks(&mut harness, &chain, 1..=800);
        assert!(wait_for_pruning(&harness) > 256);
        add_payloads(&harness, &chain, 100);
        assert_eq!(harness.store.take_incomplete_heights(), []);
        let path = &find_files(archive.path(), "payloads")[0];
        let harness = fault.damage_file(harness, path, directory.path(), &config);
        wait_for_incomplete_height(&harness, 100);
    }
}

#[test]
fn a_lost_payload_file_lowers_the_complete_heights_once_despite_later_appends() {
    for fault in list_faults() {
        let (directory, chain) = (tempdir().unwrap(), Chain::create_partial(400));
        let config = create_config(65536);
        let mut harness = Harness::open(directory.path(), &config);
        harness.store.set_complete_heights([100; 3]).unwrap();
        append_blocks(&mut harness, &chain, 1..=100);
        add_payloads(&harness, &chain, 10);
        let path = &find_files(directory.path(), "payloads")[0];
        let mut harness = fault.damage_file(harness, path, directory.path(), &config);
        [20, 30].into_iter().for_each(|height| add_payloads(&harness, &chain, height));
        wait_until(|| harness.store.get_complete_heights() == [0; 3]);
        wait_for_incomplete_height(&harness, 10);

        // The loss of another file shows that the check has run again.
        append_blocks(&mut harness, &chain, 101..=300);
        add_payloads(&harness, &chain, 290);
        harness.store.take_incomplete_heights();
        harness.store.set_complete_heights([300; 3]).unwrap();
        fs::remove_file(&find_files(directory.path(), "payloads")[1]).unwrap();
        wait_until(|| harness.store.get_complete_heights() == [255; 3]);
    }
}

#[test]
fn a_lost_segment_slot_file_or_fill_file_makes_its_blocks_damaged() {
    for extension in ["log", "heights", "fill"] {
        // The last bytes of a segment may be padding.
        for fault in list_faults().take(if extension == "log" { 4 } else { 6 }) {
            let (directory, chain) = (tempdir().unwrap(), Chain::new(200));
            let config = create_config(65536);
            let mut harness = Harness::open(directory.path(), &config);
            harness.append_blocks(&chain, 1..=300);
            harness.commit_snapshot(400);
            harness.fill_blocks(&chain, 301..=400);
            append_with_snapshots(&mut harness, &chain, 401..=500);
            assert_eq!(get_health(&harness).damaged_height_count, 0);
            let path = &find_files(directory.path(), extension)[0];
            let harness = fault.damage_file(harness, path, directory.path(), &config);
            wait_until(|| get_health(&harness).damaged_height_count > 0);
        }
    }
}

#[test]
fn a_deleted_segment_after_the_latest_snapshot_makes_its_blocks_damaged() {
    let directory = tempdir().unwrap();
    let mut harness = Harness::open(directory.path(), &create_config(8192));
    (1..=100).for_each(|height| harness.append_blocks(&Chain::new(200), height..=height));
    fs::remove_file(&find_files(directory.path(), "log")[1]).unwrap();
    wait_until(|| get_health(&harness).damaged_height_count > 0);
}

#[test]
fn a_truncation_of_the_active_segment_stops_the_log_and_the_next_start_finds_the_loss() {
    let (directory, chain, config) = (tempdir().unwrap(), Chain::new(200), create_config(1 << 20));
    let mut harness = Harness::open(directory.path(), &config);
    harness.append_blocks(&chain, 1..=50);
    harness.commit_snapshot(50);
    let file = fs::File::options().write(true).open(&find_files(directory.path(), "log")[0]);
    file.unwrap().set_len(4096).unwrap();
    let error = harness.try_append_and_sync(chain.create_records(51..=51)).unwrap_err();
    assert!(error.to_string().contains("truncated"), "{error}");
    drop(harness);
    let harness = Harness::open(directory.path(), &config);
    wait_until(|| harness.store.find_missing_heights(50).is_some_and(|run| run.contains(&50)));
}

#[test]
#[cfg(target_os = "linux")]
fn a_hole_before_the_last_frame_of_a_segment_makes_its_blocks_damaged() {
    use rustix::fs::FallocateFlags;
    let directory = tempdir().unwrap();
    let mut harness = Harness::open(directory.path(), &create_config(1 << 20));
    harness.append_blocks(&Chain::new(200), 1..=100);
    harness.commit_snapshot(100);
    let file = fs::File::options().write(true).open(&find_files(directory.path(), "log")[0]);
    let flags = FallocateFlags::PUNCH_HOLE | FallocateFlags::KEEP_SIZE;
    rustix::fs::fallocate(file.unwrap(), flags, 16_384, 65_536).unwrap();
    wait_until(|| get_health(&harness).damaged_height_count > 0);
}

#[test]
fn appends_to_a_lost_fill_file_do_not_hide_the_loss() {
    for fault in list_faults() {
        let (directory, chain) = (tempdir().unwrap(), Chain::new(200));
        let config = create_config(65536);
        let harness = Harness::open(directory.path(), &config);
        harness.commit_snapshot(200);
        harness.fill_blocks(&chain, 191..=200);
        let path = &find_files(directory.path(), "fill")[0];
        let harness = fault.damage_file(harness, path, directory.path(), &config);
        harness.fill_blocks(&chain, 171..=190);
        wait_until(|| get_health(&harness).damaged_height_count > 0);
    }
}

#[test]
fn a_lost_manifest_is_written_again_by_an_idle_replica() {
    let (directory, chain, config) = (tempdir().unwrap(), Chain::new(200), create_config(65536));
    let (mut harness, path) =
        (Harness::open(directory.path(), &config), directory.path().join("manifest"));
    append_with_snapshots(&mut harness, &chain, 1..=100);
    for fault in list_faults().take(4).filter(|fault| !fault.is_stopped) {
        harness = fault.damage_file(harness, &path, directory.path(), &config);
        wait_until(|| fs::metadata(&path).is_ok_and(|metadata| metadata.len() >= 8192));
        drop(harness);
        harness = Harness::open(directory.path(), &config);
        harness.assert_stored(&chain, 1..=100);
    }
}

#[test]
fn a_start_that_prunes_into_the_archive_reports_a_lost_payload_file() {
    let [directory, archive] = [(); 2].map(|()| tempdir().unwrap());
    let chain = Chain::create_partial(400);
    let config = StorageConfig { retention_bytes: None, ..create_archiving_config(archive.path()) };
    let mut harness = Harness::open(directory.path(), &config);
    append_blocks(&mut harness, &chain, 1..=800);
    add_payloads(&harness, &chain, 100);
    drop(harness);
    fs::remove_file(&find_files(directory.path(), "payloads")[0]).unwrap();

    // Below the reserve, the start prunes before any thread runs.
    let config =
        StorageConfig { reserve_bytes: Some(u64::MAX), ..create_archiving_config(archive.path()) };
    let harness = Harness::open(directory.path(), &config);
    assert!(harness.store.get_statistics().oldest_height > 256);
    assert!(harness.store.take_incomplete_heights().iter().any(|run| run.contains(&100)));
}

#[test]
fn each_start_reports_lost_payloads_until_their_heights_are_complete() {
    for is_archived in [false, true] {
        let [directory, archive] = [(); 2].map(|()| tempdir().unwrap());
        let chain = Chain::create_partial(400);
        let config = if is_archived {
            create_archiving_config(archive.path())
        } else {
            create_config(65536)
        };
        let mut harness = Harness::open(directory.path(), &config);
        append_blocks(&mut harness, &chain, 1..=800);
        assert!(!is_archived || wait_for_pruning(&harness) > 256);
        add_payloads(&harness, &chain, 100);
        let root = if is_archived { archive.path() } else { directory.path() };
        fs::remove_file(&find_files(root, "payloads")[0]).unwrap();
        for complete_height in [99, 800] {
            wait_for_incomplete_height(&harness, 100);
            harness.store.set_complete_heights([complete_height; 3]).unwrap();
            // This saves the manifest.
            harness.commit_snapshot(1_000 + complete_height);
            drop(harness);
            harness = Harness::open(directory.path(), &config);
        }
        assert_eq!(harness.store.take_incomplete_heights(), []);
    }
}

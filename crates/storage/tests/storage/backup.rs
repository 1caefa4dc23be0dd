//! Backups of the archive that run again between a loss and the restore.

use std::fs;
use std::path::Path;

use tempfile::tempdir;
use wulan_types::Store;

use crate::archive::{create_archiving_config, get_health};
use crate::chain::Chain;
use crate::harness::{Harness, copy_directory, find_bucket_files, read_heights, wait_until};
use crate::payloads::{add_payloads, append_blocks, assert_payloads};
use crate::retention::wait_for_pruning;

/// Backs up an archive, applies `lose_file` to the files of bucket 0, fetches a part of them again,
/// and then runs `copy_archive` as the next backup and as the restore.
fn assert_restore_is_complete(lose_file: fn(&Path), copy_archive: fn(&Path, &Path)) {
    let [directory, archive, backup] = [(); 3].map(|()| tempdir().unwrap());
    let (chain, config) = (Chain::create_partial(400), create_archiving_config(archive.path()));
    let mut harness = Harness::open(directory.path(), &config);
    append_blocks(&mut harness, &chain, 1..=600);
    assert!(wait_for_pruning(&harness) > 256);
    [10, 200].into_iter().for_each(|height| add_payloads(&harness, &chain, height));
    drop(harness);
    copy_archive(archive.path(), backup.path());
    for name in ["000000000000.archive", "000000000000.payloads"] {
        lose_file(&find_bucket_files(archive.path(), name)[0]);
    }

    let harness = Harness::open(directory.path(), &config);
    wait_until(|| get_health(&harness).unarchived_height_count == 255);
    harness.fill_blocks(&chain, (240..=255).rev());
    wait_until(|| get_health(&harness).unarchived_height_count == 239);
    drop(harness);
    copy_archive(archive.path(), backup.path());
    copy_archive(backup.path(), archive.path());

    assert_eq!(read_heights(directory.path(), Some(backup.path())), Vec::from_iter(1..=600));
    let harness = Harness::open(directory.path(), &config);
    wait_until(|| harness.store.read_block(10).is_some());
    [10, 200].into_iter().for_each(|height| assert_payloads(&harness, &chain, height));
    harness.assert_stored(&chain, 240..=255);
}

#[test]
fn files_that_are_created_again_overwrite_no_backup() {
    assert_restore_is_complete(|path| fs::remove_file(path).unwrap(), copy_directory);
}

#[test]
fn the_earlier_versions_that_a_backup_keeps_of_truncated_files_are_read() {
    // As `rsync --backup --suffix=.DIGITS` does.
    let copy_with_versions = |source: &Path, destination: &Path| {
        for name in ["000000000000.archive", "000000000000.payloads"] {
            for path in find_bucket_files(destination, name) {
                let suffix = fs::metadata(&path).unwrap().len().to_string();
                fs::rename(&path, path.with_added_extension(suffix)).unwrap();
            }
        }
        copy_directory(source, destination);
    };
    assert_restore_is_complete(|path| fs::write(path, "WULAN").unwrap(), copy_with_versions);
}

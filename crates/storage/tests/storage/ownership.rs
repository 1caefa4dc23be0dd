//! Whose directory it is, and who may read it.

use std::fs::{self, Permissions};
use std::os::unix::fs::PermissionsExt;
use std::path::{Path, PathBuf};

use tempfile::tempdir;
use wulan_storage::{Recovery, StorageConfig, StorageError};

use crate::archive::create_archiving_config;
use crate::chain::{CLUSTER_ID, Chain};
use crate::format::get_sample_path;
use crate::harness::{Harness, copy_directory, find_files, list_files};
use crate::retention::{append_with_snapshots, wait_for_pruning};

#[test]
fn a_new_or_released_directory_belongs_to_the_first_member_that_opens_it() {
    let (new, released) = (tempdir().unwrap(), tempdir().unwrap());
    copy_directory(&get_sample_path(1), released.path());
    for directory in [new.path(), released.path()] {
        let open_as = |owner| {
            Recovery::open_directory(directory, CLUSTER_ID, owner, StorageConfig::default()).err()
        };
        assert!(open_as(2).is_none());
        assert!(matches!(
            open_as(0),
            Some(StorageError::WrongMember { found: 2, expected: 0, .. })
        ));
        assert!(open_as(2).is_none());
    }
}

/// Lists the files under `root` and their directories.
fn list_paths(root: &Path) -> Vec<PathBuf> {
    let files = list_files(root);
    let paths = files.iter().flat_map(|path| path.ancestors());
    paths.filter(|path| path.starts_with(root)).map(Path::to_path_buf).collect()
}

#[test]
fn new_and_existing_files_are_private() {
    let (directory, archive, chain) = (tempdir().unwrap(), tempdir().unwrap(), Chain::new(200));
    let config = create_archiving_config(archive.path());
    let list_all_paths = || [directory.path(), archive.path()].into_iter().flat_map(list_paths);
    let assert_private = || {
        for path in list_all_paths() {
            assert_eq!(fs::metadata(&path).unwrap().permissions().mode() & 0o077, 0, "{path:?}");
        }
    };
    let mut harness = Harness::open(directory.path(), &config);
    append_with_snapshots(&mut harness, &chain, 1..=600);
    wait_for_pruning(&harness);
    harness.commit_snapshot(610);
    harness.fill_blocks(&chain, 610..=610);
    drop(harness);
    assert!(!find_files(archive.path(), "archive").is_empty());
    assert_private();

    for path in list_all_paths() {
        let mode = if path.is_dir() { 0o755 } else { 0o644 };
        fs::set_permissions(path, Permissions::from_mode(mode)).unwrap();
    }
    drop(Harness::open(directory.path(), &config));
    assert_private();
}

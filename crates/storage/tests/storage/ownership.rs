//! Whose directory it is, and who may read it.

use std::fs::{self, Permissions};
use std::os::unix::fs::PermissionsExt;
use std::path::{Path, PathBuf};

use tempfile::tempdir;
use wulan_storage::history::HistoryStore;
use wulan_storage::{Recovery, StorageConfig, StorageError};

use crate::chain::{CLUSTER_ID, Chain};
use crate::harness::{Harness, create_config, find_files, list_files};

#[test]
fn a_directory_belongs_to_the_first_member_that_opens_it() {
    let directory = tempdir().unwrap();
    let open_as = |owner| {
        Recovery::open_directory(directory.path(), CLUSTER_ID, owner, StorageConfig::default())
            .err()
    };
    assert!(open_as(2).is_none());
    assert!(matches!(open_as(0), Some(StorageError::WrongMember { found: 2, expected: 0, .. })));
    assert!(open_as(2).is_none());
}

/// Lists the files under `root` and their directories.
fn list_paths(root: &Path) -> Vec<PathBuf> {
    let files = list_files(root);
    let paths = files.iter().flat_map(|path| path.ancestors());
    paths.filter(|path| path.starts_with(root)).map(Path::to_path_buf).collect()
}

#[test]
fn new_and_existing_files_are_private() {
    let (directory, chain, config) = (tempdir().unwrap(), Chain::new(200), create_config(65536));
    let list_all_paths = || list_paths(directory.path());
    let assert_private = || {
        for path in list_all_paths() {
            assert_eq!(fs::metadata(&path).unwrap().permissions().mode() & 0o077, 0, "{path:?}");
        }
    };
    let mut harness = Harness::open(directory.path(), &config);
    harness.append_with_snapshots(&chain, 1..=100);
    harness.commit_snapshot(110);
    harness.fill_blocks(&chain, 110..=110);
    harness.store.cache_requests(110, &[chain.create_request(110)]);
    drop(harness);
    assert_eq!(find_files(directory.path(), "share").len(), 3);
    assert_private();

    for path in list_all_paths() {
        let mode = if path.is_dir() { 0o755 } else { 0o644 };
        fs::set_permissions(path, Permissions::from_mode(mode)).unwrap();
    }
    drop(Harness::open(directory.path(), &config));
    assert_private();
}

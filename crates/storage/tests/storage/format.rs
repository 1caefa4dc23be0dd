//! The stability of the disk format. The migration crate has the samples of earlier versions.

use std::fs;

use tempfile::tempdir;
use wulan_storage::{FORMAT_VERSION, Recovery, StorageConfig, StorageError};

use crate::chain::CLUSTER_ID;

#[test]
fn refuses_another_version() {
    for version in [FORMAT_VERSION - 1, FORMAT_VERSION + 1] {
        let directory = tempdir().unwrap();
        let mut copy = [&b"WULANLOG"[..], &version.to_le_bytes()].concat();
        copy.extend(crc32fast::hash(&copy).to_le_bytes());
        fs::write(directory.path().join("manifest"), copy.repeat(2)).unwrap();
        let error =
            Recovery::open_directory(directory.path(), CLUSTER_ID, 0, StorageConfig::default())
                .err();
        assert!(
            matches!(error, Some(StorageError::UnsupportedVersion { found, .. }) if found == version)
        );
    }
}

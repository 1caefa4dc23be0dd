//! The stability of the disk format. The migration crate has the samples of earlier versions.

use std::fs;
use std::path::Path;
use std::sync::Arc;

use tempfile::tempdir;
use wulan_storage::history::{
    MemorySource, Segment, SegmentFile, StoredBlock, VerificationDepth, verify_segment_with,
};
use wulan_storage::{FORMAT_VERSION, HistoryDirectory, Recovery, StorageConfig, StorageError};

use crate::chain::CLUSTER_ID;

/// The verifier rebuilds the index, so this also freezes the hashes of its four kinds of key.
#[test]
fn the_stored_segment_of_version_5_is_valid() {
    let files = [
        (SegmentFile::Blocks, &include_bytes!("../samples/version-5.blocks")[..]),
        (SegmentFile::Share, include_bytes!("../samples/version-5.share")),
    ];
    let source = Arc::new(MemorySource(files.map(|(file, bytes)| (file, bytes.into())).into()));
    let (segment, mut reference_count) = (Segment { first_height: 1, last_height: 3, id: None }, 0);
    let report = verify_segment_with(
        source,
        CLUSTER_ID,
        segment,
        VerificationDepth::Contents,
        &mut |stored| {
            let entries = stored.block.entries.iter();
            reference_count += entries.filter_map(|entry| entry.operation.get_reference()).count();
        },
    );
    assert!(report.as_ref().unwrap().is_complete() && reference_count == 1, "{report:?}");
}

/// It freezes packed blocks, the operations of their batches, linked extents and the names of links.
#[test]
fn the_stored_directory_with_a_linked_segment_is_valid() {
    let path = Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/samples/linked-segment");
    let directory = HistoryDirectory::open_segments(&path).unwrap();
    let [segment] = directory.list_segments()[..] else { panic!("expected one segment") };
    let (source, mut entry_count) = (directory.open_source(&segment), 0);
    let mut visit = |stored: &StoredBlock| entry_count += stored.block.entries.len();
    let report =
        verify_segment_with(source, CLUSTER_ID, segment, VerificationDepth::Contents, &mut visit);
    assert!(report.as_ref().unwrap().is_complete() && entry_count == 12, "{report:?}");
}

#[test]
fn refuses_another_version() {
    for version in [wulan_storage::BASE_FORMAT_VERSION - 1, FORMAT_VERSION + 1] {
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

#![allow(clippy::unwrap_used)]

use std::fs;
use std::path::{Path, PathBuf};
use std::process::Command;

use tempfile::TempDir;
use wulan_storage::history::{LegacyHistory, ReadError, StoredBlock, VerificationDepth};
use wulan_types::{Digest, Height};

use super::*;
use crate::disk::LEGACY_DIRECTORY;
use crate::disk::files::list_entries;

fn extract_sample(version: u32) -> TempDir {
    let directory = TempDir::new().unwrap();
    let path =
        format!("{}/../cli/tests/upgrade/version-{version}.tar.xz", env!("CARGO_MANIFEST_DIR"));
    let status = Command::new("tar").args(["-xf", &path, "-C"]).arg(directory.path()).status();
    assert!(status.unwrap().success());
    directory
}

fn open_directory(sample: &TempDir, bank: u16) -> LegacyDirectory {
    open_legacy_history(&sample.path().join(format!("bank-{bank}/data"))).unwrap().unwrap()
}

fn open_archive(sample: &TempDir, cluster_id: Digest) -> LegacyArchive {
    open_legacy_archive(&sample.path().join("bank-1/archive"), cluster_id, Some(1))
        .unwrap()
        .unwrap()
}

fn read_blocks(history: &dyn LegacyHistory) -> Vec<StoredBlock> {
    let heights = history.list_heights().into_iter().flatten();
    let blocks = heights.map(|height| history.read_stored_block(height).unwrap());
    blocks.inspect(|stored| stored.verify_contents(VerificationDepth::Contents).unwrap()).collect()
}

fn list_files(directory: &Path) -> Vec<PathBuf> {
    let expand = |path: PathBuf| if path.is_dir() { list_files(&path) } else { vec![path] };
    list_entries(directory).unwrap().into_iter().flat_map(expand).collect()
}

/// Does to the files of `bank` what its first start does, and returns the data directory.
fn move_files(sample: &TempDir, bank: u16) -> PathBuf {
    let [data, moved] =
        ["data", "moved"].map(|name| sample.path().join(format!("bank-{bank}/{name}")));
    fs::rename(&data, &moved).unwrap();
    fs::create_dir(&data).unwrap();
    fs::rename(moved, data.join(LEGACY_DIRECTORY)).unwrap();
    data
}

#[test]
fn archive_and_pruned_directory_of_each_release_hold_the_whole_history() {
    for version in 1..=4 {
        let sample = extract_sample(version);
        let (whole, pruned) = (open_directory(&sample, 0), open_directory(&sample, 1));
        let expected = read_blocks(&whole);
        assert!(expected.iter().map(StoredBlock::get_height).eq(1..=expected.len() as Height));
        let archive = open_archive(&sample, pruned.get_cluster_id());
        let heights = &archive.list_heights() | &pruned.list_heights();
        assert!(
            heights.len() == 1 && heights.contains(&1) && heights.contains(&260),
            "{heights:?}"
        );
        for stored in read_blocks(&archive).into_iter().chain(read_blocks(&pruned)) {
            if let Some(expected) = expected.get(stored.get_height() as usize - 1) {
                assert_eq!(stored.block, expected.block);
            }
        }
    }
}

#[test]
fn forms_equal_those_that_the_audit_of_release_0_4_0_counted() {
    let sample = extract_sample(4);
    for (bank, expected_compact_count) in [(0, 0), (3, 4), (4, 59), (5, 98)] {
        let blocks = read_blocks(&open_directory(&sample, bank));
        let batches = Vec::from_iter(blocks.iter().flat_map(|stored| &stored.batches));
        assert!(batches.iter().all(|batch| batch.contains_share(bank)));
        assert_eq!(
            batches.iter().filter(|batch| batch.is_compact()).count(),
            expected_compact_count
        );
    }
    // The coded credit to bank 1 arrived after its block, and is pruned from the data directory.
    let archive = open_archive(&sample, open_directory(&sample, 1).get_cluster_id());
    let requests = read_blocks(&archive).into_iter().flat_map(|stored| stored.requests);
    let references =
        Vec::from_iter(requests.filter_map(|own| own.operation.get_reference().cloned()));
    assert!(references.iter().any(|reference| reference.as_str() == "coded"), "{references:?}");
}

#[test]
fn releasing_a_bucket_frees_its_files_and_keeps_the_other_blocks() {
    for (version, converted) in
        (1..=4).flat_map(|version| [(version, 1..=255), (version, 256..=999)])
    {
        let sample = extract_sample(version);
        let data = move_files(&sample, 0);
        let (history, file_count) = (open_directory(&sample, 0), list_files(&data).len());
        let mut expected = read_blocks(&history);
        history.release_heights(&[2..=257].into()).unwrap();
        assert_eq!(list_files(&data).len(), file_count);
        history.release_heights(&[converted.clone(), 2..=257].into()).unwrap();
        assert!(list_files(&data).len() < file_count);
        let mut remaining = read_blocks(&open_directory(&sample, 0));
        for blocks in [&mut expected, &mut remaining] {
            blocks.retain(|stored| !converted.contains(&stored.get_height()));
        }
        assert!(!expected.is_empty() && remaining == expected, "version {version}");
    }
}

#[test]
fn deletion_keeps_the_chain_states_and_needs_a_started_upgrade() {
    let sample = extract_sample(4);
    let history = open_directory(&sample, 1);
    assert!(history.release_heights(&history.list_heights()).is_err());
    assert!(history.delete_files().is_err());
    let data = move_files(&sample, 1);
    let history = open_directory(&sample, 1);
    history.release_heights(&history.list_heights()).unwrap();
    history.delete_files().unwrap();
    let paths = list_files(&data);
    assert!(paths.len() == 1 && paths[0].starts_with(data.join("states")), "{paths:?}");
    assert!(open_legacy_history(&data).unwrap().is_none());
}

#[test]
fn batches_after_the_snapshot_are_readable_without_their_blocks() {
    let sample = extract_sample(4);
    let history = open_directory(&sample, 5);
    let batch = read_blocks(&history).into_iter().flat_map(|stored| stored.batches).last().unwrap();
    let found = history.read_unlisted_batch(&batch.id).unwrap().unwrap();
    assert!(found.id == batch.id && found.contains_share(5));
}

#[test]
fn archive_reports_damage_unless_a_backup_copy_has_the_block() {
    let sample = extract_sample(4);
    let cluster_id = open_directory(&sample, 1).get_cluster_id();
    let expected = read_blocks(&open_archive(&sample, cluster_id));
    let paths = list_files(&sample.path().join("bank-1/archive"));
    let path = paths.iter().find(|path| path.ends_with("000000000000.archive")).unwrap();
    let original = fs::read(path).unwrap();
    let write_damaged_copy = |path: &Path, offset: usize| {
        let mut bytes = original.clone();
        bytes[offset..offset + 4096].fill(0);
        fs::write(path, bytes).unwrap();
    };
    write_damaged_copy(path, original.len() / 3);
    let archive = open_archive(&sample, cluster_id);
    let errors =
        Vec::from_iter((1..=255).filter_map(|height| archive.read_stored_block(height).err()));
    assert!(
        !errors.is_empty() && errors.iter().all(|error| matches!(error, ReadError::Damaged { .. }))
    );
    write_damaged_copy(&path.with_extension("archive~"), original.len() / 2);
    assert!(read_blocks(&open_archive(&sample, cluster_id)) == expected);
}

#[test]
fn archive_of_another_cluster_or_an_unmounted_volume_is_an_error() {
    let sample = extract_sample(4);
    let error = open_archive(&sample, Digest::default()).read_block(5).unwrap_err();
    assert!(error.to_string().contains("another cluster"), "{error}");
    let archive = open_archive(&sample, open_directory(&sample, 1).get_cluster_id());
    fs::remove_dir_all(sample.path().join("bank-1/archive")).unwrap();
    assert!(matches!(archive.read_block(5), Err(ReadError::Unavailable { .. })));
}

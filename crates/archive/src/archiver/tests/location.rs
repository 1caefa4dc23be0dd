//! Locations that are not, or no longer, what the process has verified.

use std::fs;
use std::os::unix::fs::{PermissionsExt, symlink};
use std::process::Command;
use std::time::{Duration, SystemTime};

use wulan_storage::history::SegmentFile;

use super::harness::*;
use crate::archiver::ArchiveProcess;
use crate::archiver::scrub::ScrubSchedule;
use crate::store::create_segment;
use crate::{ArchiveConfig, ArchiveStore, CheckDepth, Member, SegmentCatalog};

#[test]
fn nothing_is_written_to_or_attested_from_another_volume() {
    let chain = Chain::new(4);
    let (other_member, other_cluster) =
        (chain.create_empty_archive(2), Chain::new(7).create_empty_archive(PAYEE));
    let empty = tempfile::tempdir().unwrap();
    for (volume, expected) in [
        (empty.path().into(), "has no identity.json"),
        (other_member.get_directory(), "belongs to bank 2, expected bank 0"),
        (other_cluster.get_directory(), "belongs to cluster"),
    ] {
        let archive = chain.create_empty_archive(PAYEE);
        let (directory, unmounted) =
            (archive.get_directory(), archive.home.path().join("unmounted"));
        fs::rename(&directory, &unmounted).unwrap();
        fs::rename(&volume, &directory).unwrap();
        let error = archive.archiver.upload_segments().unwrap_err();
        assert!(error.to_string().contains(expected), "{error}");
        assert!(archive.archiver.watch_location().is_err());
        assert!(fs::read_dir(&directory).unwrap().count() <= 1);
        assert!(!archive.get_status().is_available);

        fs::rename(&directory, &volume).unwrap();
        fs::rename(&unmounted, &directory).unwrap();
        archive.archiver.watch_location().unwrap();
        archive.archiver.upload_segments().unwrap();
        archive.assert_complete();
    }
}

#[test]
fn segments_without_an_identity_are_adopted_only_by_their_member() {
    let chain = Chain::new(4);
    let archive = chain.create_full_archive(PAYEE);
    fs::remove_file(archive.get_directory().join("identity.json")).unwrap();
    for other in [chain.create_empty_archive(2), Chain::new(7).create_empty_archive(PAYEE)] {
        assert!(
            ArchiveStore::create(&archive.archiver.config, other.member.get_identity()).is_err()
        );
    }
    ArchiveStore::create(&archive.archiver.config, archive.member.get_identity()).unwrap();
}

#[test]
fn inventory_of_an_incomplete_copy_is_not_attested() {
    let mut archive = Chain::new(4).create_full_archive(PAYEE);
    archive.archiver.watch_location().unwrap();
    fs::remove_file(archive.get_path(4..=6, SegmentFile::Share)).unwrap();
    archive.restart_process();
    assert_eq!(archive.get_status().archived_heights, []);
    ScrubSchedule::new().run_step(&archive.archiver).unwrap();
    let status = archive.get_status();
    assert_eq!(status.archived_heights, [1..=3, 7..=9]);
    assert_eq!(status.missing_heights, [4..=6]);
}

#[test]
fn older_volume_of_the_own_archive_withdraws_the_attestation() {
    let archive = Chain::new(4).create_full_archive(PAYEE);
    archive.archiver.watch_location().unwrap();
    fs::remove_dir_all(archive.get_directory()).unwrap();
    ArchiveStore::create(&archive.archiver.config, archive.member.get_identity()).unwrap();
    archive.archiver.watch_location().unwrap();
    let status = archive.get_status();
    assert_eq!((status.archived_heights, status.missing_heights), (vec![], vec![ALL_HEIGHTS]));
}

#[test]
fn damaged_inventory_is_rebuilt_from_the_segments() {
    let mut archive = Chain::new(4).create_full_archive(PAYEE);
    archive.archiver.watch_location().unwrap();
    let path = archive.get_directory().join("inventory.json");
    fs::write(&path, fs::read_to_string(&path).unwrap().replace("[1,9]", "[1,99]")).unwrap();
    archive.restart_process();
    assert_eq!(archive.get_status().missing_heights, [ALL_HEIGHTS]);
    archive.run_check(CheckDepth::Names);
    archive.assert_complete();
}

#[test]
fn invalid_locations_are_refused_before_any_request() {
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path().join("credentials.json");
    let valid = r#"{"access_key_id": "id", "secret_access_key": "hunter2"}"#;
    for (location, endpoint, credentials, expected) in [
        ("gs://bucket", "http://127.0.0.1:1", Some((valid, 0o600)), "s3://BUCKET/PREFIX"),
        ("s3:///prefix", "http://127.0.0.1:1", Some((valid, 0o600)), "s3://BUCKET/PREFIX"),
        ("s3://bucket", "http://127.0.0.1:1", None, "s3_credentials_file is not set"),
        ("s3://bucket", "http://127.0.0.1:1", Some((valid, 0o644)), "its mode is 644"),
        ("s3://bucket", "http://127.0.0.1:1", Some(("\"hunter2\"", 0o600)), "expected JSON"),
        ("s3://bucket", "http://localhost.invalid", Some((valid, 0o600)), "expected an https URL"),
        ("s3://bucket", "127.0.0.1:1", Some((valid, 0o600)), "expected an https URL"),
    ] {
        if let Some((text, mode)) = credentials {
            fs::write(&path, text).unwrap();
            fs::set_permissions(&path, fs::Permissions::from_mode(mode)).unwrap();
        }
        let config = ArchiveConfig {
            location: location.into(),
            s3_endpoint: Some(endpoint.into()),
            s3_credentials_file: credentials.map(|_| path.clone()),
            ..ArchiveConfig::default()
        };
        let message = format!("{:#}", ArchiveStore::open(&config).err().unwrap());
        assert!(message.contains(expected) && !message.contains("hunter2"), "{message}");
    }
}

#[test]
fn segments_are_found_across_directories_and_gaps() {
    let archive = Chain::new(4).create_empty_archive(PAYEE);
    let store = &archive.archiver.store;
    let segments = [99_999..=165_534, 165_535..=200_000, 9_000_000..=9_000_000];
    for heights in &segments {
        store.create_file(&create_segment(heights), SegmentFile::Share, "-".into()).unwrap();
    }
    for (height, expected_index) in [
        (165_534, 0),
        (200_000, 1),
        (1, 0),
        (165_535, 1),
        (200_001, 2),
        (9_000_001, 3),
        (u64::MAX, 3),
    ] {
        let expected = segments.get(expected_index).map(create_segment);
        assert_eq!(store.find_segment(height).unwrap(), expected, "height {height}");
    }
}

#[test]
fn foreign_entries_are_ignored_and_replace_no_lost_file() {
    let archive = Chain::new(4).create_empty_archive(PAYEE);
    let share_path = archive.get_path(4..=6, SegmentFile::Share);
    let (root, directory) = (archive.get_directory(), share_path.parent().unwrap());
    let share_name = share_path.file_name().unwrap().to_str().unwrap();
    let (backup_name, unpadded_name) = (format!("{share_name}.bak"), "4-6.share");
    fs::create_dir_all(directory).unwrap();
    for parent in [&root, &root.join("segments"), directory] {
        for name in ["20270108", "20270108.sha256", &backup_name, unpadded_name] {
            fs::write(parent.join(name), "checksums").unwrap();
        }
        fs::create_dir(parent.join("lost+found")).unwrap();
        symlink("absent", parent.join("dangling")).unwrap();
        symlink("0000000-loop", parent.join("0000000-loop")).unwrap();
    }
    archive.archiver.upload_segments().unwrap();
    archive.prune_data_directory();
    archive.run_check(CheckDepth::Contents);
    archive.assert_complete();

    fs::remove_file(&share_path).unwrap();
    assert_eq!(archive.run_check(CheckDepth::Names).archived_heights, [1..=3, 7..=9]);
}

#[test]
fn staging_files_of_an_earlier_process_are_deleted() {
    let archive = Chain::new(4).create_full_archive(PAYEE);
    let create_file = |name: &str, time| {
        let path = archive.get_path(1..=3, SegmentFile::Share).with_extension(name);
        fs::File::create(&path).unwrap().set_modified(time).unwrap();
        path
    };
    let (earlier, now) = (SystemTime::UNIX_EPOCH, SystemTime::now() + Duration::from_secs(1));
    let paths = [("share#1", earlier), ("share#2", now), ("notes#1", earlier)]
        .map(|(name, time)| create_file(name, time));
    archive.run_check(CheckDepth::Names);
    assert_eq!(paths.map(|path| path.exists()), [false, true, true]);
}

#[test]
fn upload_leaves_the_reserve_of_a_shared_volume_to_the_replica() {
    let archive = Chain::new(4).create_empty_archive(PAYEE);
    *archive.member.reserved_bytes.lock() = Some(u64::MAX);
    let error = archive.archiver.upload_segments().unwrap_err().to_string();
    assert!(error.contains("shares the data directory's volume"), "{error}");
    assert!(!archive.get_directory().join("segments").exists());
    *archive.member.reserved_bytes.lock() = Some(0);
    archive.archiver.upload_segments().unwrap();
    archive.assert_complete();
}

#[test]
fn hung_location_is_reported_and_does_not_block_the_shutdown() {
    let archive = Chain::new(4).create_empty_archive(PAYEE);
    let path = archive.get_directory().join("identity.json");
    fs::remove_file(&path).unwrap();
    assert!(Command::new("mkfifo").arg(&path).status().unwrap().success());
    let process = ArchiveProcess(archive.archiver.into());
    let error = process.save_inventory().unwrap_err().to_string();
    assert_eq!(error, "the location has not saved the inventory within 5s");
    let status = process.0.state.lock().create_status(0);
    assert_eq!(status.error.as_deref(), Some("the location does not answer"));
}

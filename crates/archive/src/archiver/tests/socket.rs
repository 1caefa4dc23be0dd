//! A running archive, through its socket.

use std::fs::{self, Permissions};
use std::os::unix::fs::PermissionsExt;
use std::os::unix::net::UnixListener;
use std::sync::Arc;
use std::time::{Duration, Instant};

use wulan_storage::history::{HistoryReader, ReadError};
use wulan_types::{BankId, EntryPosition, PageScope};

use super::harness::*;
use crate::{ArchiveProcess, ArchiveReader, LocalArchive};

#[test]
fn reader_tells_an_absent_archive_from_an_unavailable_one() {
    let chain = Chain::new(4);
    let archive = chain.create_empty_archive(PAYEE);
    let mut config = archive.archiver.config.clone();
    // The path exceeds the length of a socket address.
    let directory = archive.home.path().join("d".repeat(120));
    fs::create_dir(&directory).unwrap();
    config.socket_file = directory.join("archive.sock");
    let client = Arc::new(LocalArchive::new(&config.socket_file));
    let create_reader = || ArchiveReader::new(client.clone(), chain.cluster.committee.cluster_id);
    assert!(matches!(create_reader().read_block(1), Err(ReadError::Pruned { .. })));

    assert!(ArchiveProcess::start_threads(&config, archive.member.clone()).unwrap().is_some());
    assert!(ArchiveProcess::start_threads(&config, archive.member.clone()).unwrap().is_none());
    let started_at = Instant::now();
    while client.fetch_status().unwrap().archived_heights != [ALL_HEIGHTS] {
        assert!(started_at.elapsed() < Duration::from_secs(90), "{:?}", client.fetch_status());
        std::thread::sleep(Duration::from_millis(10));
    }
    assert_remittances(&create_reader());
    let scope = PageScope::Bank(BankId(PAYEE));
    let page = create_reader().read_page(scope, EntryPosition::default(), 100).unwrap();
    assert!(page.rows.iter().map(|row| row.position.height).eq(ALL_HEIGHTS));
    assert!(matches!(create_reader().read_block(10), Err(ReadError::Pruned { .. })));

    fs::rename(archive.get_directory(), directory.join("unmounted")).unwrap();
    for height in [1, 10] {
        assert!(matches!(create_reader().read_block(height), Err(ReadError::Unavailable { .. })));
    }
}

#[test]
fn hung_archive_fails_one_read_by_timeout_and_the_next_without_a_connection() {
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path().join("archive.sock");
    let listener = UnixListener::bind(&path).unwrap();
    listener.set_nonblocking(true).unwrap();
    let reader = ArchiveReader::new(Arc::new(LocalArchive::new(&path)), Default::default());
    for expects_connection in [true, false] {
        assert!(matches!(reader.read_block(1), Err(ReadError::Unavailable { .. })));
        let connection_count = listener.incoming().map_while(Result::ok).count();
        assert_eq!(connection_count > 0, expects_connection);
    }
}

#[test]
fn start_makes_an_existing_directory_private() {
    let archive = Chain::new(4).create_empty_archive(PAYEE);
    fs::set_permissions(archive.get_directory(), Permissions::from_mode(0o755)).unwrap();
    let mut config = archive.archiver.config.clone();
    config.socket_file = archive.home.path().join("archive.sock");
    ArchiveProcess::start_threads(&config, archive.member.clone()).unwrap();
    let mode = fs::metadata(archive.get_directory()).unwrap().permissions().mode();
    assert_eq!(mode & 0o077, 0, "the mode is {mode:o}");
}

#[test]
fn segment_that_a_listing_omits_is_unavailable_and_not_pruned() {
    let archive = Chain::new(4).create_full_archive(PAYEE);
    archive.archiver.watch_location().unwrap();
    archive.delete_segment(4..=6);
    let reader = archive.start_process();
    assert!(matches!(reader.read_block(5), Err(ReadError::Unavailable { .. })));
    assert!(matches!(reader.read_block(10), Err(ReadError::Pruned { .. })));
    assert!(reader.read_block(7).is_ok());
}

//! Peers that read the chunks of a snapshot while it is written.

use wulan_storage::{Recovery, SnapshotStore};
use wulan_types::{Chunk, RecordFile, RecordStore};

use crate::blocking_disk::BlockingDisk;
use crate::chain::CLUSTER_ID;
use crate::harness::create_config;

#[test]
fn read_of_an_unfinished_chunk_does_not_discard_the_finished_one() {
    let (directory, disk) = (tempfile::tempdir().unwrap(), BlockingDisk::new("none"));
    let (secret, config) = (Default::default(), create_config(1 << 20));
    let recovery = Recovery::open_on_file_system(
        disk.clone(),
        secret,
        directory.path(),
        CLUSTER_ID,
        0,
        config,
    );
    let (store, chunk) = (recovery.unwrap().get_store(), Chunk::new(vec![7; 1_000]));
    let path = directory.path().join("snapshots/000000000010/000000.chunk");
    std::fs::create_dir_all(path.parent().unwrap()).unwrap();
    std::fs::write(path, []).unwrap();
    let (writer, written) = (store.clone(), chunk.clone());
    *disk.after_opening.lock() =
        Some(Box::new(move || writer.write_chunk(10, 0, &written).unwrap()));
    _ = store.read_chunk(10, 0);
    assert_eq!(
        store.read_ranges(&[(RecordFile::Chunk(chunk.digest), 0..1_000)]),
        [Some(chunk.bytes)]
    );
}

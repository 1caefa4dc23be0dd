//! Appending, syncing and replaying.

use std::sync::mpsc;

use tempfile::tempdir;
use wulan_storage::history::{HistoryReader, ReadError};
use wulan_storage::{Recovery, StorageConfig, StorageError};
use wulan_types::{Digest, Record};

use crate::chain::{CLUSTER_ID, Chain};
use crate::harness::{
    Harness, create_config, find_files, list_unreadable_heights, recover_directory,
};

#[test]
fn replays_records_in_order_across_log_files_and_restarts() {
    for direct_io in [false, true] {
        let (directory, chain) = (tempdir().unwrap(), Chain::new(100));
        let config = StorageConfig { direct_io, ..create_config(16 * 1024) };
        for first_height in [1, 41, 81] {
            let mut harness = Harness::open(directory.path(), &config);
            assert!(!harness.recovered.is_damaged);
            assert_eq!(harness.recovered.records, chain.create_records(1..first_height));
            for height in first_height..first_height + 40 {
                harness.append_blocks(&chain, height..=height);
            }
            harness.assert_stored(&chain, 1..=first_height + 39);
        }
        assert!(find_files(directory.path(), "log").len() > 6);
    }
}

#[test]
fn writes_groups_larger_than_the_direct_buffer_and_the_vector_limit() {
    for (direct_io, remittance_bytes, block_count) in [(true, 120_000, 20), (false, 10, 600)] {
        let (directory, chain) = (tempdir().unwrap(), Chain::new(remittance_bytes));
        let config = StorageConfig { direct_io, ..StorageConfig::default() };
        Harness::open(directory.path(), &config).append_blocks(&chain, 1..=block_count);
        assert_eq!(
            recover_directory(directory.path()).records,
            chain.create_records(1..=block_count)
        );
    }
}

#[test]
fn syncs_a_lone_certificate_and_serves_its_block_at_once() {
    let (directory, chain) = (tempdir().unwrap(), Chain::new(0));
    let mut harness = Harness::open(directory.path(), &StorageConfig::default());
    let mut records = chain.create_records(1..=1);
    let certificate = records.pop().unwrap();
    harness.append_and_sync(records);
    assert_eq!(harness.store.read_block(1), Err(ReadError::Missing { height: 1 }));
    harness.append_and_sync(vec![certificate]);
    for height in 2..=20 {
        harness.log.append(chain.create_records(height..=height));
        harness.assert_stored(&chain, height..=height);
    }
    assert_eq!(
        harness.store.read_batch(2, &chain.create_batch(0, 3).id),
        Err(ReadError::Missing { height: 2 })
    );
    assert_eq!(list_unreadable_heights(&harness.store), []);
}

#[test]
fn shutting_down_syncs_the_queue() {
    let (directory, chain) = (tempdir().unwrap(), Chain::new(0));
    let recovery =
        Recovery::open_directory(directory.path(), CLUSTER_ID, 0, StorageConfig::default())
            .unwrap();
    let (store, (sender, counts)) = (recovery.get_store(), mpsc::channel());
    let log =
        recovery.start_log(Box::new(move |count| sender.send(count.unwrap()).unwrap())).unwrap();
    (1..=50).for_each(|height| log.append(chain.create_records(height..=height)));
    log.shut_down();
    let counts: Vec<_> = counts.iter().collect();
    assert!(counts.is_sorted_by(|earlier, later| earlier < later));
    assert_eq!(counts.last(), Some(&250));
    assert_eq!(store.get_statistics().queued_bytes, 0);
}

#[test]
fn certifies_a_block_of_the_previous_run_whose_record_repeats() {
    let (directory, chain, config) = (tempdir().unwrap(), Chain::new(0), StorageConfig::default());
    let block = chain.create_block(2);
    let mut records = chain.create_records(1..=2);
    records.pop();
    Harness::open(directory.path(), &config).append_and_sync(records);
    let mut harness = Harness::open(directory.path(), &config);
    let certified_again = Record::Certificate(chain.create_block(1).certificate);
    harness.append_and_sync(vec![
        certified_again,
        Record::Block(block.block),
        Record::Certificate(block.certificate),
    ]);
    harness.assert_stored(&chain, 1..=2);
    drop(harness);
    Harness::open(directory.path(), &config).assert_stored(&chain, 1..=2);
}

#[test]
fn refuses_a_locked_directory_another_cluster_and_an_invalid_config() {
    let (directory, config) = (tempdir().unwrap(), StorageConfig::default());
    let open_directory = |cluster_id, config| {
        Recovery::open_directory(directory.path(), cluster_id, 0, config).err()
    };
    let harness = Harness::open(directory.path(), &config);
    assert!(matches!(open_directory(CLUSTER_ID, config.clone()), Some(StorageError::Locked(_))));
    drop(harness);
    assert!(matches!(
        open_directory(Digest::default(), config),
        Some(StorageError::WrongCluster { .. })
    ));
    assert!(matches!(
        open_directory(CLUSTER_ID, create_config(0)),
        Some(StorageError::InvalidConfig(_))
    ));
}

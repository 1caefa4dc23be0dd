//! The shares and the remittances of archived blocks.

use std::fs;
use std::path::Path;

use tempfile::tempdir;
use wulan_storage::{HistoryReader, Recovery, StorageConfig};
use wulan_types::{BankId, Payload, Store};

use crate::archive::{create_archiving_config, create_copying_config};
use crate::chain::{CLUSTER_ID, Chain, TestBlock, create_test_block};
use crate::harness::{Harness, corrupt_bytes, create_config, find_files, find_offset, wait_until};
use crate::payloads::{add_payloads, append_blocks, assert_payloads, create_coded_batch};
use crate::retention::{append_with_snapshots, wait_for_pruning};
use crate::scrub::enable_scrub;

fn contains_bytes(directory: &Path, needle: &[u8]) -> bool {
    let mut contents = find_files(directory, "payloads").into_iter().flat_map(fs::read);
    contents.any(|bytes| find_offset(&bytes, needle).is_some())
}

/// Adds payloads at height 10 before their bucket is complete.
fn archive_first_bucket(directory: &Path, config: &StorageConfig, chain: &Chain) -> Harness {
    let mut harness = Harness::open(directory, config);
    append_blocks(&mut harness, chain, 1..=20);
    add_payloads(&harness, chain, 10);
    append_blocks(&mut harness, chain, 21..=300);
    wait_until(|| !find_files(config.archive_directory.as_ref().unwrap(), "archive").is_empty());
    harness
}

#[test]
fn the_payloads_of_an_archived_bucket_survive_the_loss_of_the_data_directory() {
    let [lost_directory, directory, archive] = [(); 3].map(|()| tempdir().unwrap());
    let (chain, config) = (Chain::create_partial(400), create_copying_config(archive.path()));
    let harness = archive_first_bucket(lost_directory.path(), &config, &chain);
    assert!(contains_bytes(archive.path(), chain.create_batch(1, 10).get_bytes()));
    add_payloads(&harness, &chain, 100);
    wait_until(|| contains_bytes(archive.path(), chain.create_batch(1, 100).get_bytes()));
    drop(harness);

    let harness = Harness::open(directory.path(), &config);
    wait_until(|| harness.store.read_block(10).is_some());
    [10, 100].into_iter().for_each(|height| assert_payloads(&harness, &chain, height));
}

#[test]
fn the_shards_in_another_members_archive_are_no_share() {
    let [other_directory, directory, archive] = [(); 3].map(|()| tempdir().unwrap());
    let (config, batch) = (create_copying_config(archive.path()), create_coded_batch(1));
    let recovery = Recovery::open_directory(other_directory.path(), CLUSTER_ID, 2, config.clone());
    let mut harness = Harness::start_log(recovery.unwrap());
    let [own_share, other_share] = [0, 2].map(|member| batch.create_share(member).unwrap());
    let forms = [other_share.clone(), batch.create_compact_form().unwrap().into()];
    for (height, form) in (1..).zip(forms) {
        harness.append_and_sync(create_test_block(height, Vec::new(), vec![form]).create_records());
    }
    harness.store.add_payloads(vec![(2, Payload::Batch(other_share))]).unwrap();
    harness.append_blocks(&Chain::new(0), 3..=300);
    wait_until(|| !find_files(archive.path(), "archive").is_empty());
    drop(harness);

    let Harness { store, log: _log, .. } = Harness::open(directory.path(), &config);
    for height in [1, 2] {
        wait_until(|| store.read_block(height).is_some());
        assert_eq!(store.read_inventory(height).unwrap().compact_batches.len(), 1);
        assert!(store.read_batch(height, &batch.id).unwrap().is_compact());
        store.add_payloads(vec![(height, Payload::Batch(own_share.clone()))]).unwrap();
        assert_eq!(store.read_inventory(height).unwrap().compact_batches, []);
        assert_eq!(store.read_batch(height, &batch.id).as_ref(), Some(&own_share));
    }
}

#[test]
fn a_share_counts_if_only_the_archived_copy_of_its_block_has_it() {
    let [lost_directory, directory, archive] = [(); 3].map(|()| tempdir().unwrap());
    let (chain, config) = (Chain::create_partial(50), create_copying_config(archive.path()));
    let mut harness = Harness::open(lost_directory.path(), &config);
    harness.append_blocks(&chain, 1..=300);
    wait_until(|| !find_files(archive.path(), "archive").is_empty());
    drop(harness);

    let mut harness = Harness::open(directory.path(), &config);
    wait_until(|| harness.store.read_block(1).is_some());
    append_blocks(&mut harness, &chain, 1..=20);
    harness.assert_stored(&chain, 1..=20);
    let reader = HistoryReader::open(directory.path(), Some(archive.path())).unwrap();
    assert!(reader.flat_map(|stored| stored.unwrap().batches).all(|batch| batch.is_full()));
}

#[test]
fn a_reader_finds_the_payloads_of_a_bucket_that_is_pruned_while_it_reads() {
    let (directory, archive, chain) =
        (tempdir().unwrap(), tempdir().unwrap(), Chain::create_partial(400));
    let mut harness = Harness::open(directory.path(), &create_archiving_config(archive.path()));
    append_blocks(&mut harness, &chain, 1..=20);
    add_payloads(&harness, &chain, 10);
    let mut reader = HistoryReader::open(directory.path(), Some(archive.path())).unwrap();
    reader.next().unwrap().unwrap();
    append_blocks(&mut harness, &chain, 21..=800);
    wait_until(|| find_files(directory.path(), "payloads").is_empty());
    reader.seek_height(10);
    assert!(reader.next().unwrap().unwrap().batches.iter().all(|batch| batch.is_full()));
}

#[test]
fn payloads_that_the_archive_cannot_take_are_reported_as_not_stored() {
    let [directory, archive, volume] = [(); 3].map(|()| tempdir().unwrap());
    let chain = Chain::create_partial(400);
    let mut harness = Harness::open(directory.path(), &create_archiving_config(archive.path()));
    append_blocks(&mut harness, &chain, 1..=800);
    assert!(wait_for_pruning(&harness) > 256);
    let payloads = [10, 800].map(|height| (height, Payload::Batch(chain.create_batch(1, height))));
    fs::rename(&archive, &volume).unwrap();
    assert_eq!(harness.store.add_payloads(payloads.to_vec()).unwrap(), [10]);
    fs::rename(&volume, &archive).unwrap();
    assert!(harness.store.add_payloads(payloads.to_vec()).unwrap().is_empty());
}

#[test]
fn pruning_archives_the_remains_of_a_damaged_payload() {
    let (directory, archive, chain) =
        (tempdir().unwrap(), tempdir().unwrap(), Chain::create_partial(400));
    let mut harness = Harness::open(directory.path(), &create_config(65536));
    append_blocks(&mut harness, &chain, 1..=800);
    add_payloads(&harness, &chain, 10);
    drop(harness);
    corrupt_bytes(directory.path(), "payloads", chain.create_batch(1, 10).get_bytes());
    let damaged_bytes = fs::read(&find_files(directory.path(), "payloads")[0]).unwrap();
    let _harness = Harness::open(directory.path(), &create_archiving_config(archive.path()));
    wait_until(|| find_files(directory.path(), "payloads").is_empty());
    assert!(contains_bytes(archive.path(), &damaged_bytes));
}

#[test]
fn the_scrub_reports_a_damaged_payload_once_and_copies_it_again() {
    let (directory, archive, chain) =
        (tempdir().unwrap(), tempdir().unwrap(), Chain::create_partial(400));
    let harness = archive_first_bucket(
        directory.path(),
        &enable_scrub(create_copying_config(archive.path())),
        &chain,
    );
    corrupt_bytes(archive.path(), "payloads", chain.create_batch(1, 10).get_bytes());
    wait_until(|| harness.store.take_incomplete_heights() == [10..=10]);
    wait_until(|| contains_bytes(archive.path(), chain.create_batch(1, 10).get_bytes()));
    assert_payloads(&harness, &chain, 10);
    assert_eq!(harness.store.take_incomplete_heights(), []);
    let reader = HistoryReader::open(directory.path(), Some(archive.path())).unwrap();
    let damaged = reader.map(Result::unwrap).filter(|stored| stored.payload_damage.is_some());
    assert_eq!(Vec::from_iter(damaged.map(|stored| stored.block.header.height)), [10, 10]);
}

#[test]
fn a_current_marker_without_its_payload_files_resets_the_complete_heights() {
    let [directory, archive] = [(); 2].map(|()| tempdir().unwrap());
    let (chain, config) = (Chain::create_partial(400), create_archiving_config(archive.path()));
    let mut harness = Harness::open(directory.path(), &config);
    append_blocks(&mut harness, &chain, 1..=800);
    assert!(wait_for_pruning(&harness) > 256);
    add_payloads(&harness, &chain, 100);
    harness.store.set_complete_heights([800; 3]).unwrap();
    append_blocks(&mut harness, &chain, 801..=850);
    drop(harness);
    let read_complete_heights = || {
        let harness = Harness::open(directory.path(), &config);
        wait_until(|| harness.store.list_absent_heights().is_some());
        harness.store.get_complete_heights()
    };
    assert_eq!(read_complete_heights(), [800; 3]);
    fs::remove_file(&find_files(archive.path(), "payloads")[0]).unwrap();
    assert_eq!(read_complete_heights(), [0; 3]);
}

#[test]
fn a_reference_search_reports_that_the_archive_is_ahead_of_the_data_directory() {
    let [lost_directory, directory, archive] = [(); 3].map(|()| tempdir().unwrap());
    let (chain, config) = (Chain::create_partial(400), create_copying_config(archive.path()));
    drop(archive_first_bucket(lost_directory.path(), &config, &chain));
    drop(Harness::open(directory.path(), &config));
    let list_gaps = |directory: &Path, end_time| {
        let mut reader = HistoryReader::open(directory, Some(archive.path())).unwrap();
        let reference = wulan_types::Reference::parse_for_lookup("INV-1").unwrap();
        reader
            .search_reference(BankId(0), &[reference], 0..=end_time, |_| true)
            .unwrap()
            .missing_heights
    };
    assert_eq!(list_gaps(lost_directory.path(), u64::MAX), []);
    assert_eq!(list_gaps(directory.path(), u64::MAX), [256..=256]);
    assert_eq!(list_gaps(directory.path(), chain.create_block(9).block.header.ledger_time), []);
}

#[test]
fn the_data_directory_hides_nothing_that_an_isolated_archive_lacks() {
    let [directory, archive] = [(); 2].map(|()| tempdir().unwrap());
    let (chain, config) = (Chain::create_partial(400), create_copying_config(archive.path()));
    drop(archive_first_bucket(directory.path(), &config, &chain));
    let read_first_block = || {
        let mut reader = HistoryReader::open(directory.path(), Some(archive.path())).unwrap();
        reader.isolate_archive(1);
        reader.seek_height(10);
        let stored = reader.next().unwrap().unwrap();
        (stored.block.header.height, stored.batches.iter().all(|batch| batch.is_full()))
    };
    assert_eq!(read_first_block(), (10, true));
    for (extension, expected) in [("payloads", (10, false)), ("archive", (256, false))] {
        fs::remove_file(&find_files(archive.path(), extension)[0]).unwrap();
        assert_eq!(read_first_block(), expected);
    }
}

#[test]
fn the_repair_of_an_archived_block_keeps_its_intact_shares() {
    let [directory, archive] = [(); 2].map(|()| tempdir().unwrap());
    let (chain, config) = (Chain::create_partial(400), create_archiving_config(archive.path()));
    let mut harness = Harness::open(directory.path(), &config);
    append_with_snapshots(&mut harness, &chain, 1..=800);
    assert!(wait_for_pruning(&harness) > 256);
    let (store, damaged_path) = (&harness.store, find_files(archive.path(), "archive").remove(0));
    let TestBlock { block, certificate, mut batches } = chain.create_block(10);
    corrupt_bytes(archive.path(), "archive", batches[0].get_bytes());
    assert!(!store.is_block_damaged(10));
    assert!(store.read_inventory(10).is_none());
    wait_until(|| store.is_block_damaged(10));

    let share = batches[1].clone();
    batches[1] = share.create_compact_form().unwrap().into();
    store.fill_history(block, certificate, batches).unwrap();
    wait_until(|| store.list_absent_heights() == Some(Vec::new()));
    assert!(!store.is_block_damaged(10));
    drop(harness);
    let read_share = || {
        let mut reader = HistoryReader::open(directory.path(), Some(archive.path())).unwrap();
        reader.seek_height(10);
        reader.next().unwrap().unwrap().batches.remove(1)
    };
    assert_eq!(read_share(), share);
    fs::remove_file(damaged_path).unwrap();
    assert_eq!(read_share(), share);
}

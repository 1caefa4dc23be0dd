//! Histories in which some batches are compact, and the payloads that are added to them.

use std::fs;
use std::ops::RangeInclusive;
use std::sync::Arc;

use tempfile::tempdir;
use wulan_storage::HistoryReader;
use wulan_types::testing::{TestCluster, sign_inconsistent_batch};
use wulan_types::{Batch, Height, Payload, Record, Request, Store, Tip, decode_request};

use crate::archive::create_archiving_config;
use crate::chain::{Chain, TestBlock, create_test_block};
use crate::harness::{
    Harness, corrupt_bytes, create_config, find_files, recover_directory, wait_until,
};
use crate::retention::{create_pruning_config, wait_for_pruning};

fn create_compact_form(batch: &Batch) -> Arc<Batch> {
    batch.create_compact_form().unwrap().into()
}

/// Lane 1's batch is compact.
fn create_block(chain: &Chain, height: Height) -> TestBlock {
    let mut block = chain.create_block(height);
    block.batches[1] = create_compact_form(&block.batches[1]);
    block
}

pub fn append_blocks(harness: &mut Harness, chain: &Chain, heights: RangeInclusive<Height>) {
    for heights in Vec::from_iter(heights).chunks(50) {
        let records =
            heights.iter().flat_map(|&height| create_block(chain, height).create_records());
        harness.append_and_sync(records.collect());
        heights
            .iter()
            .filter(|&height| height % 50 == 0)
            .for_each(|&height| harness.commit_snapshot(height));
    }
}

fn get_request(chain: &Chain, height: Height) -> Request {
    chain.create_batch(1, height).list_full_requests().next().unwrap()
}

fn has_request(harness: &Harness, chain: &Chain, height: Height) -> bool {
    let request = get_request(chain, height);
    harness.store.read_requests(&chain.create_block(height).block, &[request.digest])
        == [Some(request)]
}

fn count_compact_batches(harness: &Harness, height: Height) -> usize {
    harness.store.read_inventory(height).unwrap().compact_batches.len()
}

/// Adds the compact batch of `height` in full, and one request of the next block.
pub fn add_payloads(harness: &Harness, chain: &Chain, height: Height) {
    let batch = (height, Payload::Batch(chain.create_batch(1, height)));
    let request = (height + 1, Payload::Requests(vec![get_request(chain, height + 1)]));
    harness.store.add_payloads(vec![batch, request]).unwrap();
}

#[track_caller]
pub fn assert_payloads(harness: &Harness, chain: &Chain, height: Height) {
    let heights = [height, height + 1, height + 2];
    assert_eq!(heights.map(|height| has_request(harness, chain, height)), [true, true, false]);
    assert_eq!(heights.map(|height| count_compact_batches(harness, height)), [0, 1, 1]);
}

#[test]
fn the_entries_of_a_compact_batch_are_stored_once_and_replay_whole() {
    let (directory, chain) = (tempdir().unwrap(), Chain::create_partial(50));
    let mut harness = Harness::open(directory.path(), &create_config(65536));
    // Each subset of the four requests executes in one block.
    let blocks = (1..=16).map(|height| {
        let TestBlock { block, batches, .. } = create_block(&chain, height);
        let entries = (0..4)
            .filter(|index| height >> index & 1 == 1)
            .map(|index| block.entries[index].clone());
        create_test_block(height, entries.collect(), batches)
    });
    let blocks: Vec<_> = blocks.collect();
    let records: Vec<_> = blocks.iter().flat_map(TestBlock::create_records).collect();
    harness.append_and_sync(records.clone());
    for (height, expected) in (1..).zip(blocks) {
        assert_eq!(harness.store.read_block(height).unwrap().0, expected.block);
    }
    drop(harness);
    assert_eq!(recover_directory(directory.path()).records, records);
    let bytes = fs::read(&find_files(directory.path(), "log")[0]).unwrap();
    let digest = get_request(&chain, 15).digest;
    assert_eq!(bytes.windows(32).filter(|window| *window == digest.0).count(), 1);

    corrupt_bytes(directory.path(), "log", &digest.0);
    assert!(recover_directory(directory.path()).is_damaged);
}

#[test]
fn the_full_form_counts_whichever_form_is_logged_first() {
    let (directory, chain) = (tempdir().unwrap(), Chain::create_partial(50));
    let mut harness = Harness::open(directory.path(), &create_config(65536));
    for (height, index) in [(1, 0), (2, 2)] {
        let mut records = create_block(&chain, height).create_records();
        records.insert(index, Record::Batch(chain.create_batch(1, height)));
        harness.append_and_sync(records);
    }
    harness.assert_stored(&chain, 1..=2);
}

pub fn create_coded_batch(position: u64) -> Arc<Batch> {
    let cluster = TestCluster::new(4);
    let signer = cluster.create_signer("terminal", 0, 0);
    let operation = get_request(&Chain::new(0), 1).operation.clone();
    let request = Request::sign_for_committee(
        &*signer,
        &cluster.committee,
        1_800_000_000_000_000,
        position,
        operation,
        &[7; 900],
    );
    let parent = Tip { position: position - 1, ..Tip::default() };
    let batch = Batch::sign_coded(
        &cluster.create_keyring(1),
        parent,
        0,
        Vec::new(),
        vec![request.unwrap()],
    );
    Arc::new(batch)
}

#[test]
fn a_shard_form_is_kept_whether_it_is_logged_added_or_skipped() {
    let (directory, config) = (tempdir().unwrap(), create_config(65536));
    let full_forms = [1, 2, 3, 4].map(create_coded_batch);
    let shares = full_forms.each_ref().map(|batch| batch.create_share(0).unwrap());
    let create_block = |index: usize| {
        create_test_block(
            index as Height + 1,
            Vec::new(),
            vec![create_compact_form(&shares[index])],
        )
    };
    let mut harness = Harness::open(directory.path(), &config);
    for index in [0, 1] {
        let mut records = create_block(index).create_records();
        records.insert(index, Record::Batch(shares[index].clone()));
        harness.append_and_sync(records);
    }
    harness.append_and_sync(create_block(2).create_records());
    assert_eq!(count_compact_batches(&harness, 3), 1);
    harness.store.add_payloads(vec![(3, Payload::Batch(shares[2].clone()))]).unwrap();
    harness.append_and_sync(vec![Record::Batch(shares[3].clone())]);
    harness.commit_snapshot(10);
    drop(harness);

    let harness = Harness::open(directory.path(), &config);
    let TestBlock { block, certificate, batches } = create_block(3);
    harness.store.fill_history(block, certificate, batches).unwrap();
    for (height, share) in (1..).zip(shares) {
        let inventory = harness.store.read_inventory(height).unwrap();
        assert_eq!(inventory.compact_batches, []);
        assert_eq!(harness.store.read_shard_forms(&inventory), [share]);
    }

    let directory = tempdir().unwrap();
    let mut harness = Harness::open(directory.path(), &config);
    let full_form = &full_forms[0];
    let share = Payload::Batch(full_form.create_share(0).unwrap());
    harness.append_and_sync(
        create_test_block(1, Vec::new(), vec![full_form.clone()]).create_records(),
    );
    harness.store.add_payloads(vec![(1, share)]).unwrap();
    let stored = harness.store.read_batch(1, &full_form.id);
    assert_eq!(stored.as_ref(), Some(full_form), "an added shard form hides the logged full form");
}

#[test]
fn added_payloads_survive_a_restart_a_torn_tail_and_damage_to_others() {
    let (directory, chain, config) =
        (tempdir().unwrap(), Chain::create_partial(50), create_config(65536));
    let mut harness = Harness::open(directory.path(), &config);
    append_blocks(&mut harness, &chain, 1..=50);
    [10, 20, 30].into_iter().for_each(|height| add_payloads(&harness, &chain, height));
    assert_payloads(&harness, &chain, 10);
    drop(harness);
    corrupt_bytes(directory.path(), "payloads", chain.create_batch(1, 10).get_bytes());
    let file =
        fs::File::options().write(true).open(&find_files(directory.path(), "payloads")[0]).unwrap();
    file.set_len(file.metadata().unwrap().len() - 20).unwrap();

    let harness = Harness::open(directory.path(), &config);
    assert_eq!(
        [10, 11, 30, 31].map(|height| has_request(&harness, &chain, height)),
        [false, true, true, false]
    );
    assert_eq!(count_compact_batches(&harness, 10), 1);
    [10, 30].into_iter().for_each(|height| add_payloads(&harness, &chain, height));
    drop(harness);
    let harness = Harness::open(directory.path(), &config);
    [10, 20, 30].into_iter().for_each(|height| assert_payloads(&harness, &chain, height));
    let blocks = HistoryReader::open(directory.path(), None).unwrap();
    let batches = blocks.flat_map(|stored| stored.unwrap().batches);
    assert_eq!(batches.filter(|batch| batch.is_compact()).count(), 47);
}

#[test]
fn payloads_move_to_the_archive_and_can_be_added_there() {
    let (directory, archive, chain) =
        (tempdir().unwrap(), tempdir().unwrap(), Chain::create_partial(400));
    let mut harness = Harness::open(directory.path(), &create_archiving_config(archive.path()));
    // Moving a payload to the archive waits for no peer.
    harness.store.set_pruning_limit(0).unwrap();
    append_blocks(&mut harness, &chain, 1..=20);
    add_payloads(&harness, &chain, 10);
    append_blocks(&mut harness, &chain, 21..=800);
    assert!(wait_for_pruning(&harness) > 256);
    wait_until(|| find_files(directory.path(), "payloads").is_empty());
    add_payloads(&harness, &chain, 100);
    [10, 100].into_iter().for_each(|height| assert_payloads(&harness, &chain, height));
    assert!(find_files(directory.path(), "payloads").is_empty());
}

#[test]
fn pruning_keeps_the_full_forms_of_blocks_that_were_archived_in_compact_form() {
    let (archive, chain) = (tempdir().unwrap(), Chain::create_partial(400));
    let [lost_directory, directory] = [(); 2].map(|()| tempdir().unwrap());
    let config = create_archiving_config(archive.path());
    let mut harness = Harness::open(lost_directory.path(), &config);
    append_blocks(&mut harness, &chain, 1..=800);
    assert!(wait_for_pruning(&harness) > 256);
    drop(harness);

    let mut harness = Harness::open(directory.path(), &config);
    harness.append_blocks(&chain, 1..=20);
    append_blocks(&mut harness, &chain, 21..=800);
    assert!(wait_for_pruning(&harness) > 256);
    harness.assert_stored(&chain, 1..=20);
    let blocks = HistoryReader::open(directory.path(), Some(archive.path())).unwrap();
    assert!(
        blocks.take(20).flat_map(|stored| stored.unwrap().batches).all(|batch| !batch.is_compact())
    );
}

#[test]
fn pruning_stops_at_its_limit_also_after_a_restart() {
    let (directory, chain) = (tempdir().unwrap(), Chain::create_partial(400));
    let mut harness = Harness::open(directory.path(), &create_config(64 * 1024));
    harness.store.set_pruning_limit(100).unwrap();
    append_blocks(&mut harness, &chain, 1..=800);
    drop(harness);

    let mut harness = Harness::open(directory.path(), &create_pruning_config());
    wait_until(|| harness.store.get_oldest_height() > 50);
    append_blocks(&mut harness, &chain, 801..=1_500);
    wait_until(|| harness.store.get_released_height() > 1_000);
    assert!(harness.store.get_oldest_height() <= 101);
    harness.store.set_pruning_limit(1_500).unwrap();
    assert!(wait_for_pruning(&harness) > 1_000);
}

#[test]
fn full_disk_does_not_override_the_pruning_limit() {
    let (directory, chain) = (tempdir().unwrap(), Chain::create_partial(400));
    let mut harness = Harness::open(directory.path(), &create_config(64 * 1024));
    append_blocks(&mut harness, &chain, 1..=1_500);
    harness.store.set_pruning_limit(100).unwrap();
    drop(harness);

    let config =
        wulan_storage::StorageConfig { reserve_bytes: Some(u64::MAX), ..create_pruning_config() };
    let harness = Harness::open(directory.path(), &config);
    wait_until(|| harness.store.get_released_height() > 1_000);
    assert!(harness.store.get_statistics().is_disk_full);
    assert!(harness.store.get_oldest_height() <= 101);
}

#[test]
fn a_full_batch_whose_block_a_snapshot_skips_is_kept() {
    let (directory, chain, config) =
        (tempdir().unwrap(), Chain::create_partial(50), create_config(8192));
    let mut harness = Harness::open(directory.path(), &config);
    let batch = chain.create_batch(1, 5);
    harness.append_and_sync(vec![Record::Batch(batch.clone())]);
    harness.commit_snapshot(10);
    drop(harness);

    let mut harness = Harness::open(directory.path(), &config);
    assert_eq!(harness.store.read_batch(5, &batch.id).as_ref(), Some(&batch));
    for TestBlock { block, certificate, batches } in
        (1..=10).map(|height| create_block(&chain, height))
    {
        harness.store.fill_history(block, certificate, batches).unwrap();
    }
    append_blocks(&mut harness, &chain, 11..=50);
    assert!(!directory.path().join("skipped.payloads").exists());
    assert_eq!(harness.store.read_batch(5, &batch.id), Some(batch));
}

#[test]
fn the_proof_of_an_inconsistent_request_is_stored_and_a_shard_is_no_proof() {
    let (directory, cluster) = (tempdir().unwrap(), TestCluster::new(4));
    let request = create_coded_batch(1).list_full_requests().next().unwrap();
    let (keyring, signer) = (cluster.create_keyring(1), cluster.create_signer("terminal", 0, 0));
    let forms = sign_inconsistent_batch(&keyring, Tip::default(), 0, &*signer, &request);
    let shards = Vec::from_iter(forms.iter().flat_map(|form| form.select_shards(&[0])));
    let proof = decode_request(&shards).unwrap().unwrap_err();
    let mut harness = Harness::open(directory.path(), &create_config(65536));
    harness.append_blocks(&Chain::new(0), 1..=1);
    for record in [&*proof, &*proof, &shards[1]] {
        harness.store.add_payloads(vec![(1, Payload::Shards(vec![record.clone()]))]).unwrap();
    }
    let stored = HistoryReader::open(directory.path(), None).unwrap().next().unwrap().unwrap();
    assert_eq!(stored.inconsistent_requests, [proof.digest]);
}

#[test]
fn read_waits_for_a_block_that_is_logged_again_without_its_share() {
    let (directory, chain) = (tempdir().unwrap(), Chain::create_partial(50));
    let mut harness = Harness::open(directory.path(), &create_config(65536));
    harness.append_blocks(&chain, 1..=50);
    drop(harness);

    let harness = Harness::open(directory.path(), &create_config(65536));
    for height in 1..=50 {
        harness.log.append(create_block(&chain, height).create_records());
        assert_eq!(count_compact_batches(&harness, height), 1, "height {height}");
    }
}

#[test]
fn archive_from_an_older_backup_voids_the_complete_heights() {
    let [directory, archive, backup] = [(); 3].map(|()| tempdir().unwrap());
    let (chain, config) = (Chain::create_partial(400), create_archiving_config(archive.path()));
    let mut harness = Harness::open(directory.path(), &config);
    append_blocks(&mut harness, &chain, 1..=800);
    assert!(wait_for_pruning(&harness) > 256);
    drop(harness);
    crate::harness::copy_directory(archive.path(), backup.path());
    let open_store = || {
        let harness = Harness::open(directory.path(), &config);
        wait_until(|| harness.store.list_absent_heights().is_some());
        harness
    };
    let mut harness = open_store();
    add_payloads(&harness, &chain, 100);
    harness.store.set_complete_heights([800; 3]).unwrap();
    append_blocks(&mut harness, &chain, 801..=850);
    drop(harness);
    assert_eq!(open_store().store.get_complete_heights(), [800; 3]);

    fs::remove_dir_all(archive.path()).unwrap();
    fs::rename(backup.path(), archive.path()).unwrap();
    assert_eq!(open_store().store.get_complete_heights(), [0; 3]);
}

#[test]
fn a_fill_below_the_complete_heights_lowers_them_durably_until_custody_has_taken_it() {
    for is_raised in [false, true] {
        let (directory, chain) = (tempdir().unwrap(), Chain::create_partial(50));
        let open_store = || Harness::open(directory.path(), &create_config(65536));
        let harness = open_store();
        harness.store.set_complete_heights([400; 3]).unwrap();
        harness.commit_snapshot(400);
        let TestBlock { block, certificate, batches } = create_block(&chain, 300);
        harness.store.fill_history(block, certificate, batches).unwrap();
        // This survey started before the fill.
        harness.store.set_complete_heights([400; 3]).unwrap();
        harness.store.sync_history().unwrap();
        assert_eq!(harness.store.take_incomplete_heights(), [256..=300]);
        if is_raised {
            harness.store.set_complete_heights([280; 3]).unwrap();
            assert_eq!(harness.store.get_complete_heights(), [280; 3]);
            // A background save of the manifest may make the raised heights durable.
            continue;
        }
        drop(harness);
        let harness = open_store();
        assert!(harness.store.read_block(300).is_some());
        assert_eq!(harness.store.get_complete_heights(), [255; 3]);
    }
}

#[test]
fn an_interrupted_append_is_no_damage_but_an_overwritten_header_is() {
    let (directory, chain) = (tempdir().unwrap(), Chain::create_partial(50));
    let mut harness = Harness::open(directory.path(), &create_config(65536));
    append_blocks(&mut harness, &chain, 1..=20);
    let has_damage = || {
        let mut reader = HistoryReader::open(directory.path(), None).unwrap();
        reader.any(|stored| stored.unwrap().payload_damage.is_some())
    };
    add_payloads(&harness, &chain, 5);
    let path = &find_files(directory.path(), "payloads")[0];
    let bytes = fs::read(path).unwrap();
    for length in [10, bytes.len() - 1] {
        fs::write(path, &bytes[..length]).unwrap();
        assert!(!has_damage(), "{length}");
        add_payloads(&harness, &chain, 10);
        assert!(!has_damage(), "{length}");
    }
    corrupt_bytes(directory.path(), "payloads", &bytes[..29]);
    assert!(has_damage());
}

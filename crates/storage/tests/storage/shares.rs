//! The forms of coded batches, and whole requests beside them.

use std::fs;

use tempfile::tempdir;
use wulan_storage::history::{
    HistoryReader, HistoryStore, SegmentFile, VerificationDepth, verify_segment,
};
use wulan_storage::{HistoryDirectory, Storage};
use wulan_types::{Height, Record, SECOND, encode};

use crate::chain::{CLUSTER_ID, Chain};
use crate::harness::{
    Harness, corrupt_bytes, create_config, find_files, is_damaged, list_files, wait_until,
};
use crate::segments::write_segment;
use crate::stepped::SteppedStorage;

#[track_caller]
fn assert_shares(store: &Storage, chain: &Chain, heights: impl Iterator<Item = Height>) {
    for height in heights {
        assert_eq!(store.read_stored_block(height), Ok(chain.create_shares(height).into()));
    }
}

#[test]
fn the_most_complete_form_counts_whichever_is_logged_or_stored_first() {
    let (directory, chain) = (tempdir().unwrap(), Chain::create_coded(300));
    let mut harness = Harness::open(directory.path(), &create_config(65536));
    for (height, index) in [(1, 0), (2, 2)] {
        let mut records = chain.create_compact(height).create_records();
        records.splice(
            index..index,
            chain.create_block(height).batches.into_iter().map(Record::Batch),
        );
        harness.append_and_sync(records);
    }
    harness.append_blocks(&chain, 3..=4);
    harness.append_and_sync(chain.create_compact(3).create_records());
    harness.store.store_blocks(vec![chain.create_shares(4).into()]).unwrap();
    harness.assert_stored(&chain, 1..=4);
    harness.append_blocks(&chain, 5..=10);
    harness.commit_snapshot(10);
    drop(harness);
    Harness::open(directory.path(), &create_config(65536)).assert_stored(&chain, 1..=10);
}

#[test]
fn a_share_is_kept_whether_it_is_logged_late_stored_or_skipped() {
    let (directory, chain, config) =
        (tempdir().unwrap(), Chain::create_coded(300), create_config(8192));
    let create_share_records =
        |height| Vec::from_iter(chain.create_shares(height).batches.into_iter().map(Record::Batch));
    let mut harness = Harness::open(directory.path(), &config);
    harness.append_and_sync(chain.create_shares(1).create_records());
    (2..=3)
        .for_each(|height| harness.append_and_sync(chain.create_compact(height).create_records()));
    assert_eq!(harness.store.list_gaps().missing_shares, [2..=3].into());
    harness.store.store_blocks(vec![chain.create_shares(2).into()]).unwrap();
    [3, 4].into_iter().for_each(|height| harness.append_and_sync(create_share_records(height)));
    // The log has this block, but not its certificate.
    harness.append_and_sync(chain.create_shares(5).create_records()[..4].to_vec());
    harness.commit_snapshot(10);
    harness.append_with_snapshots(&chain, 11..=100);
    drop(harness);

    let harness = Harness::open(directory.path(), &config);
    wait_until(|| harness.store.list_gaps().is_checked);
    let share = chain.create_shares(4).batches.remove(0);
    assert_eq!(harness.store.read_batch(4, &share.id), Ok(share));
    harness
        .store
        .store_blocks((4..=6).map(|height| chain.create_compact(height).into()).collect())
        .unwrap();
    assert_eq!(harness.store.list_gaps().missing_shares, [6..=6].into());
    harness.fill_blocks(&chain, 6..=10);
    wait_until(|| list_files(&directory.path().join("skipped")).is_empty());
    assert_shares(&harness.store, &chain, 1..=5);
}

#[test]
fn a_segment_is_sealed_without_a_late_share_and_replaced_when_it_arrives() {
    let (mut stepped, chain) = (SteppedStorage::new(), Chain::create_coded(300));
    let create_block = |height| {
        if height == 7 { chain.create_compact(height) } else { chain.create_shares(height) }
    };
    let (segments, path) = (chain.list_segments(50), stepped.directory.path().to_owned());
    let verify_files = || {
        let source = HistoryDirectory::open_segments(&path).unwrap().open_source(&segments[0]);
        verify_segment(source, CLUSTER_ID, segments[0], VerificationDepth::Contents).unwrap()
    };
    stepped.store.require_segments(&segments);
    stepped
        .store
        .store_blocks((1..=50).map(|height| create_block(height).into()).collect())
        .unwrap();
    stepped.run_for(4 * SECOND);
    assert_eq!(verify_files().description, None);
    stepped.run_for(2 * SECOND);
    assert_eq!(verify_files().missing_shares, [7..=7].into());

    let mut stepped = stepped.restart();
    stepped.store.require_segments(&segments);
    stepped.run_for(1);
    assert_eq!(stepped.store.list_gaps().missing_shares, [7..=7].into());
    assert_eq!(stepped.store.get_statistics().history.missing_share_count, 1);
    stepped.store.store_blocks(vec![chain.create_shares(7).into()]).unwrap();
    stepped.run_for(1);
    assert!(verify_files().is_complete());
    assert_shares(&stepped.store, &chain, 1..=50);
}

#[test]
fn the_repair_of_lost_blocks_keeps_their_intact_shares() {
    let (mut stepped, chain) = (SteppedStorage::new(), Chain::create_coded(300));
    stepped.store.require_segments(&chain.list_segments(50));
    stepped
        .store
        .store_blocks((1..=50).map(|height| chain.create_shares(height).into()).collect())
        .unwrap();
    stepped.run_for(1);
    fs::remove_file(stepped.get_segment_path(0, SegmentFile::Blocks)).unwrap();
    stepped.run_for(2 * SECOND);
    assert_eq!(stepped.store.list_gaps().damaged, [1..=50].into());
    let share = chain.create_shares(4).batches.remove(0);
    assert_eq!(stepped.store.read_batch(4, &share.id), Ok(share));
    stepped
        .store
        .store_blocks((1..=50).map(|height| chain.create_compact(height).into()).collect())
        .unwrap();
    stepped.run_for(1);
    assert_eq!(list_files(&stepped.directory.path().join("fragments")).len(), 0);
    assert_shares(&stepped.store, &chain, 1..=50);
}

#[test]
fn the_shards_of_another_member_are_no_share() {
    let chain = Chain::create_coded(300);
    let create_foreign_block =
        |height| chain.convert_batches(height, |batch| batch.create_share(1).unwrap());
    let stepped = SteppedStorage::create_sealed(&chain, 50);
    let (_, foreign) = write_segment(1, (1..=50).map(create_foreign_block));
    fs::write(stepped.get_segment_path(0, SegmentFile::Share), &foreign.0[&SegmentFile::Share])
        .unwrap();
    stepped.store.store_blocks(vec![create_foreign_block(51).into()]).unwrap();
    let mut stepped = stepped.restart();
    stepped.run_for(1);
    let gaps = stepped.store.list_gaps();
    assert_eq!((gaps.damaged, gaps.missing_shares), ([1..=50].into(), [51..=51].into()));
    assert!(is_damaged(stepped.store.read_batch(1, &chain.create_batch(0, 1).id)));
}

#[test]
fn cached_requests_survive_a_restart_a_torn_tail_and_damage_to_others() {
    let (stepped, chain) = (SteppedStorage::new(), Chain::create_coded(300));
    stepped
        .store
        .store_blocks((1..=40).map(|height| chain.create_shares(height).into()).collect())
        .unwrap();
    let cache_request =
        |store: &Storage, height| store.cache_requests(height, &[chain.create_request(height)]);
    let list_presence = |store: &dyn HistoryReader| {
        [10, 20, 30, 40].map(|height| {
            let request = chain.create_request(height);
            store.read_requests(&chain.create_block(height).block, &[request.digest]).unwrap()
                == [Some(request)]
        })
    };
    [10, 20, 30].into_iter().for_each(|height| cache_request(&stepped.store, height));
    assert_eq!(list_presence(&*stepped.store), [true, true, true, false]);
    corrupt_bytes(stepped.directory.path(), "cache", &encode(&chain.create_request(10)));
    let file = fs::File::options()
        .write(true)
        .open(&find_files(stepped.directory.path(), "cache")[0])
        .unwrap();
    file.set_len(file.metadata().unwrap().len() - 20).unwrap();

    let mut stepped = stepped.restart();
    assert_eq!(list_presence(&*stepped.store), [false, true, false, false]);
    stepped.run_for(SECOND);
    assert_eq!(stepped.store.get_statistics().history.missing_height_count, 0);
    [10, 40].into_iter().for_each(|height| cache_request(&stepped.store, height));
    assert_eq!(
        list_presence(&HistoryDirectory::open(stepped.directory.path()).unwrap()),
        [true, true, false, true]
    );
}

//! Reads that fall back to an archive, and gaps that it fills.

use std::sync::Arc;

use wulan_storage::history::{
    HistoryReader, HistoryStore, ReadError, RequestSearch, SegmentFile, SegmentReader,
};
use wulan_types::SECOND;

use crate::chain::{CLUSTER_ID, Chain, TestBlock};
use crate::harness::{assert_stored, list_files, list_unreadable_heights};
use crate::queries::assert_queries;
use crate::segments::write_segment;
use crate::stepped::SteppedStorage;

fn create_archive(blocks: impl Iterator<Item = TestBlock>) -> Arc<SegmentReader> {
    let (segment, source) = write_segment(0, blocks);
    Arc::new(SegmentReader::new(Arc::new(source), CLUSTER_ID, segment))
}

#[test]
fn the_archive_serves_what_it_has_below_the_watermark() {
    let chain = Chain::new(0);
    for first_height in [1, 41] {
        let mut stepped = SteppedStorage::create_sealed(&chain, 200);
        stepped.store.attach_archive(create_archive(
            (first_height..=150).map(|height| chain.create_block(height)),
        ));
        stepped.store.raise_watermark(101);
        stepped.run_for(1);
        let store = &*stepped.store;
        assert_stored(store, &chain, first_height..=200);
        let digests = Vec::from_iter((90..=110).map(|height| chain.compute_digest(height)));
        assert_eq!(store.read_header_digests(90..=110), Ok(digests));
        if first_height == 1 {
            assert_queries(store, &chain, 200);
            continue;
        }
        let (id, pruned) =
            (chain.create_block(10).block.entries[0].id, ReadError::Pruned { watermark: 101 });
        assert_eq!(store.read_block(40), Err(pruned.clone()));
        assert_eq!(store.find_request(&id, 0..=60_000), Err(pruned));
        assert_eq!(store.find_request(&id, 50_000..=60_000), Ok(RequestSearch::Absent));
    }
}

#[test]
fn the_archive_refills_lost_segments_unless_its_blocks_have_another_id() {
    let chain = Chain::new(0);
    for (archived_chain, expected_gaps) in
        [(&chain, vec![101..=150]), (&Chain::new(1), vec![1..=150])]
    {
        let mut stepped = SteppedStorage::create_sealed(&chain, 200);
        stepped.store.attach_archive(create_archive(
            (1..=100).map(|height| archived_chain.create_block(height)),
        ));
        (0..3).for_each(|index| {
            std::fs::remove_file(stepped.get_segment_path(index, SegmentFile::Share)).unwrap()
        });
        stepped.run_for(3 * SECOND);
        assert_eq!(list_unreadable_heights(&stepped.store), expected_gaps);
        assert_eq!(stepped.store.get_statistics().history.failed_step_count, 0);
        assert_eq!(list_files(&stepped.directory.path().join("fragments")).len(), 0);
        assert_stored(&*stepped.restart().store, &chain, 1..=expected_gaps[0].start() - 1);
    }
}

/// An earlier release can leave one segment divided between its archive and its data directory.
#[test]
fn an_archive_that_ends_within_a_segment_refills_the_ancestors_of_stored_blocks() {
    let chain = Chain::new(0);
    for (archived_chain, archived_heights, expected_gaps) in [
        (&chain, 1..=70, vec![]),
        (&chain, 11..=80, vec![1..=10]),
        (&Chain::new(1), 1..=70, vec![1..=70]),
    ] {
        let mut stepped = SteppedStorage::new();
        stepped.store.require_segments(&chain.list_segments(100));
        stepped.store_blocks(&chain, 71..=100);
        stepped.store.attach_archive(create_archive(
            archived_heights.map(|height| archived_chain.create_block(height)),
        ));
        stepped.run_for(3 * SECOND);
        assert_eq!(list_unreadable_heights(&stepped.store), expected_gaps);
    }
}

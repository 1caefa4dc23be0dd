//! Listings that fail or omit files, and reads that fail. None may cost a stored file any content.

use std::collections::BTreeSet;
use std::fs;
use std::time::Duration;

use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use wulan_storage::history::{HistoryReader, Segment, SegmentFile, SegmentReader};
use wulan_types::Height;

use super::faulty_objects::Faults;
use super::harness::*;
use crate::remote::Service;
use crate::{ArchiveStore, CheckDepth, Member, SegmentCatalog};

const SEED_COUNT: u64 = 40;

/// Lists the blocks, own shares and remittances that each segment yields without faults.
fn list_contents(archive: &TestArchive) -> BTreeSet<(Segment, Height, SegmentFile)> {
    let store = ArchiveStore::open(&archive.archiver.config).unwrap();
    let (cluster_id, mut contents) = (archive.member.get_identity().cluster_id, BTreeSet::new());
    for segment in store.list_segments(&ALL_HEIGHTS).unwrap().into_iter().map(|own| own.segment) {
        let reader = SegmentReader::new(store.open_source(segment), cluster_id, segment);
        for height in segment.get_heights() {
            let Ok(block) = reader.read_block_only(height) else { continue };
            let has_share = reader
                .read_batch(height, &block.batches[0])
                .is_ok_and(|own| own.contains_share(PAYEE));
            let has_remittance =
                reader.read_remittances(height).is_ok_and(|own| own.requests.len() == 1);
            let files = SegmentFile::ALL.into_iter().zip([true, has_share, has_remittance]);
            contents.extend(files.filter(|own| own.1).map(|(file, _)| (segment, height, file)));
        }
    }
    contents
}

/// The only peer has blocks, but too few shards for a share or a remittance.
fn check_seed(seed: u64, chain: &Chain, peers: &[TestArchive]) {
    let (mut random, mut archive) =
        (ChaCha8Rng::seed_from_u64(seed), chain.create_full_archive(PAYEE));
    archive.add_peer(&peers[random.random_range(0..peers.len())]);
    archive.archiver.watch_location().unwrap();
    let mut contents = list_contents(&archive);
    for step in 0..6 {
        if random.random_bool(0.2) {
            _ = fs::remove_file(archive.get_directory().join("inventory.json"));
        }
        archive.restart_process();
        if random.random_bool(0.3) {
            let first_height = 1 + SEGMENT_BLOCKS * random.random_range(0..3);
            let path = archive.get_path(first_height..=first_height + 2, SegmentFile::Blocks);
            // The table precedes the footer, so all blocks of the file are lost.
            let bytes = fs::read(&path).unwrap();
            let footer_offset =
                u64::from_le_bytes(*bytes[bytes.len() - 32..].first_chunk().unwrap());
            flip_byte(&path, footer_offset as usize - 1);
            contents = list_contents(&archive);
        }
        let mut draw_probability =
            |max| if random.random() { random.random_range(0.0..max) } else { 0.0 };
        let faults = Faults {
            listing_probability: draw_probability(1.0),
            read_probability: draw_probability(0.4),
            unmount_probability: draw_probability(0.05),
            lacks_hard_links: random.random(),
            ..Faults::default()
        };
        archive.inject_faults(random.random(), faults);
        for depth in [CheckDepth::Names, CheckDepth::Contents, CheckDepth::Names] {
            archive.archiver.start_check(depth);
            _ = archive.archiver.run_requested_check();
            _ = archive.archiver.watch_location();
            let later_contents = list_contents(&archive);
            let lost = &contents - &later_contents;
            assert!(lost.is_empty(), "seed {seed}, step {step}: {lost:?}");
            contents = later_contents;
        }
    }
    archive.restart_process();
    archive.run_check(CheckDepth::Contents);
    archive.assert_complete();
}

#[test]
fn seeded_listing_and_read_faults_cost_no_content() {
    let chain = Chain::new(4);
    let peers = [chain.create_full_archive(2), chain.create_pruned_member(3)];
    for heights in [1..=4, 5..=9] {
        peers[1].store_segment(heights.clone(), chain.seal_segment(3, heights));
    }
    (0..SEED_COUNT).for_each(|seed| check_seed(seed, &chain, &peers));
}

fn list_file_name(archive: &TestArchive, file: SegmentFile) -> BTreeSet<String> {
    [archive.get_path(1..=3, file).file_name().unwrap().to_str().unwrap().into()].into()
}

#[test]
fn unreadable_file_is_not_attested_and_ends_neither_the_scrub_nor_the_repair() {
    let chain = Chain::new(4);
    let (mut archive, peers) =
        (chain.create_full_archive(PAYEE), [2, 3].map(|id| chain.create_full_archive(id)));
    archive.add_peer(&peers[0]);
    let unreadable_names = list_file_name(&archive, SegmentFile::Share);
    let objects = archive.inject_faults(0, Faults { unreadable_names, ..Faults::default() });
    flip_byte(&archive.get_path(7..=9, SegmentFile::Blocks), 0);
    archive.archiver.start_check(CheckDepth::Contents);
    assert!(archive.archiver.run_requested_check().unwrap().is_err());
    let status = archive.get_status();
    assert_eq!((status.archived_heights, status.missing_heights), (vec![4..=9], vec![1..=3]));
    assert_eq!(objects.faults.lock().unreadable_names.len(), 1, "a poorer file has replaced it");

    archive.add_peer(&peers[1]);
    archive.run_check(CheckDepth::Names);
    archive.assert_complete();
}

#[test]
fn volume_without_hard_links_keeps_the_damaged_file() {
    let mut archive = Chain::new(4).create_empty_archive(PAYEE);
    archive.archiver.upload_segments().unwrap();
    archive.inject_faults(0, Faults { lacks_hard_links: true, ..Faults::default() });
    let path = archive.get_path(4..=6, SegmentFile::Blocks);
    flip_byte(&path, 0);
    let damaged = fs::read(&path).unwrap();
    archive.run_check(CheckDepth::Contents);
    archive.assert_complete();
    let copies = fs::read_dir(archive.get_directory().join("damaged/00000000")).unwrap();
    assert!(copies.map(|entry| fs::read(entry.unwrap().path()).unwrap()).eq([damaged]));
}

#[test]
fn unreadable_inventory_is_not_taken_for_an_empty_one() {
    let mut archive = Chain::new(4).create_full_archive(PAYEE);
    archive.archiver.watch_location().unwrap();
    let unreadable_names = ["inventory.json".into()].into();
    archive.inject_faults(0, Faults { unreadable_names, ..Faults::default() });
    archive.archiver.unreadable_timeout = Duration::MAX;
    (0..10).for_each(|_| assert!(archive.archiver.watch_location().is_err()));
    archive.archiver.unreadable_timeout = Duration::ZERO;
    archive.archiver.watch_location().unwrap();
    archive.restart_process();
    assert_eq!(archive.get_status().pending_heights, [ALL_HEIGHTS]);
    assert_eq!(archive.get_status().count_incomplete_heights(), 0);
}

//! An empty archive whose blocks only other members' archives hold.

use std::io;
use std::path::PathBuf;
use std::sync::Arc;

use wulan_storage::history::{HistoryReader, MemorySource, Segment, SegmentFile, SegmentSource};
use wulan_types::testing::sign_inconsistent_batch;
use wulan_types::{Batch, Height, Outcome, Rejection, Request};

use super::harness::*;
use crate::store::create_segment;
use crate::{ArchiveStore, CheckDepth, Heights, SegmentCatalog};

struct LyingArchive {
    list_heights: fn(Height) -> Option<Heights>,
    files: MemorySource,
}

impl SegmentCatalog for LyingArchive {
    fn find_segment(&self, height: Height) -> io::Result<Option<Segment>> {
        Ok((self.list_heights)(height).as_ref().map(create_segment))
    }

    fn open_source(&self, _: Segment) -> Arc<dyn SegmentSource> {
        Arc::new(self.files.clone())
    }
}

#[test]
fn share_and_remittances_are_decoded_once_enough_shards_are_reachable() {
    let chain = Chain::new(10);
    let archive = chain.create_pruned_member(PAYEE);
    assert_eq!(archive.run_check(CheckDepth::Names).missing_heights, [ALL_HEIGHTS]);
    let shard_count = chain.cluster.committee.get_shard_code().get_data_shard_count();
    let peers = Vec::from_iter((2..).take(shard_count).map(|id| chain.create_full_archive(id)));
    for peer in &peers[1..] {
        // A second copy of a shard decodes nothing.
        archive.add_peer(peer);
        archive.add_peer(peer);
        let status = archive.run_check(CheckDepth::Names);
        assert_eq!(status.heights_without_share, [ALL_HEIGHTS]);
        assert_eq!((status.archived_heights, status.missing_heights), (vec![], vec![]));
    }
    archive.add_peer(&peers[0]);
    archive.run_check(CheckDepth::Names);
    archive.assert_complete();
    let uploaded = chain.create_full_archive(PAYEE);
    for file in SegmentFile::ALL {
        let [restored, expected] =
            [&archive, &uploaded].map(|own| std::fs::read(own.get_path(1..=3, file)).unwrap());
        assert!(restored == expected, "{file:?}");
    }
}

#[test]
fn archive_of_the_payer_alone_yields_the_remittances() {
    let chain = Chain::new(10);
    let (archive, payer) = (chain.create_pruned_member(PAYEE), chain.create_full_archive(PAYER));
    archive.add_peer(&payer);
    assert_eq!(archive.run_check(CheckDepth::Names).heights_without_share, [ALL_HEIGHTS]);
    assert_remittances(&archive.create_reader());
}

#[test]
fn forged_blocks_and_endless_claims_neither_enter_the_archive_nor_stop_the_restore() {
    let chain = Chain::new(10);
    let (archive, mut forged) = (chain.create_pruned_member(PAYEE), chain.clone());
    for copies in &mut forged.blocks {
        Arc::make_mut(&mut copies[8].block).entries[0].outcome =
            Outcome::Rejected(Rejection::InsufficientFunds);
        copies[9].certificate.signatures.pop();
    }
    for member in [8, 9] {
        archive.member.peers.lock().push((
            member,
            Arc::new(LyingArchive {
                list_heights: |height| ALL_HEIGHTS.contains(&height).then_some(ALL_HEIGHTS),
                files: forged.seal_segment(member, ALL_HEIGHTS),
            }),
        ));
    }
    archive.member.peers.lock().push((
        7,
        Arc::new(LyingArchive {
            list_heights: |height| Some(height..=height),
            files: MemorySource::default(),
        }),
    ));
    assert_eq!(archive.run_check(CheckDepth::Names).missing_heights, [ALL_HEIGHTS]);
    let peers = Vec::from_iter((2..6).map(|id| chain.create_full_archive(id)));
    peers.iter().for_each(|peer| archive.add_peer(peer));
    archive.run_check(CheckDepth::Names);
    archive.assert_complete();
    assert!(archive.get_path(4..=6, SegmentFile::Blocks).exists());
}

#[test]
fn proof_of_an_inconsistent_request_stands_for_its_remittance() {
    let mut chain = Chain::new(4);
    let (keyring, signer) =
        (chain.cluster.create_keyring(PAYER), chain.cluster.create_signer("terminal", PAYER, 0));
    let request = chain.sign_transfer(10);
    let forms = sign_inconsistent_batch(&keyring, Default::default(), 1, &*signer, &request);
    chain.append_block(forms.into_iter().map(Arc::new).collect());
    // The payee's own shard is the corrupt one.
    let [archive, peer] = [PAYEE, 2].map(|id| chain.create_full_archive(id));
    assert_eq!(archive.get_status().heights_without_remittances, [10..=10]);
    archive.add_peer(&peer);
    let status = archive.run_check(CheckDepth::Names);
    assert_eq!((status.count_incomplete_heights(), status.archived_heights), (0, vec![1..=10]));
    assert_eq!(archive.create_reader().read_single_requests(10), Ok(vec![]));
}

#[test]
fn block_without_its_share_leaves_the_rest_of_its_segment_archived() {
    let mut chain = Chain::new(4);
    let stored = &mut chain.blocks[4][usize::from(PAYEE)];
    stored.batches = vec![Arc::new(stored.batches[0].create_compact_form().unwrap())];
    stored.requests.clear();
    let archive = chain.create_full_archive(PAYEE);
    let status = archive.run_check(CheckDepth::Contents);
    assert_eq!(status.archived_heights, [1..=4, 6..=9]);
    assert_eq!((status.count_incomplete_heights(), status.heights_without_share), (1, vec![5..=5]));
    let peers = [2, 3].map(|id| chain.create_full_archive(id));
    peers.iter().for_each(|peer| archive.add_peer(peer));
    archive.run_check(CheckDepth::Names);
    archive.assert_complete();
}

#[test]
fn restore_ends_with_the_first_segment_that_is_newer_than_its_start() {
    for (lead_s, expected) in [(59, 1..=6), (86_400, ALL_HEIGHTS)] {
        let time = (crate::archiver::get_unix_time_s() + lead_s) * wulan_types::SECOND;
        let chain = Chain::new(4).rewrite_blocks(5..=9, |block| block.header.ledger_time = time);
        let (mut archive, peers) =
            (chain.create_empty_archive(PAYEE), [2, 3].map(|id| chain.create_full_archive(id)));
        *archive.member.history.lock() = Default::default();
        archive.restart_process();
        peers.iter().for_each(|peer| archive.add_peer(peer));
        assert_eq!(archive.run_check(CheckDepth::Names).archived_heights, [expected]);
    }
}

#[test]
fn restore_leaves_the_open_segment_to_the_upload() {
    let chain = Chain::new(4);
    let mut archive = chain.create_empty_archive(2);
    archive.member.history.lock().sealed_segments = [create_segment(&(1..=3))].into();
    archive.restart_process();
    let status = archive.run_check(CheckDepth::Names);
    assert_eq!((status.count_incomplete_heights(), status.archived_heights), (0, vec![1..=3]));
}

#[test]
fn blocks_below_the_start_height_are_fetched_but_not_reported() {
    let chain = Chain::new(4);
    let (mut archive, peers) =
        (chain.create_pruned_member(PAYEE), [2, 3].map(|id| chain.create_full_archive(id)));
    archive.archiver.config.start_height = 7;
    archive.restart_process();
    for peer in &peers {
        peer.delete_segment(4..=6);
        peer.run_check(CheckDepth::Names);
        archive.add_peer(peer);
    }
    let status = archive.run_check(CheckDepth::Names);
    assert_eq!(status.count_incomplete_heights(), 0);
    assert_eq!(status.archived_heights, [1..=3, 7..=9]);
}

#[test]
fn deleted_segment_below_the_start_height_is_not_reported() {
    let mut archive = Chain::new(4).create_full_archive(PAYEE);
    archive.archiver.watch_location().unwrap();
    archive.delete_segment(1..=3);
    archive.archiver.config.start_height = 4;
    archive.restart_process();
    let status = archive.run_check(CheckDepth::Names);
    assert_eq!(status.damaged_segment_count, 0);
    assert_eq!((status.count_incomplete_heights(), status.archived_heights), (0, vec![4..=9]));
}

/// Appends a block with a `partial` batch, which the members 0 to 4 of 7 hold.
fn append_partial_batch(chain: &mut Chain) -> Arc<Batch> {
    let (keyring, holders) = (chain.cluster.create_keyring(PAYER), Some((0..5).collect()));
    let (signer, committee) =
        (chain.cluster.create_signer("terminal", PAYER, 0), &chain.cluster.committee);
    let operation = chain.sign_transfer(10).operation.clone();
    let request =
        Request::sign_for_committee(&*signer, committee, 10, 1, operation, &[7; 100]).unwrap();
    let batch = Arc::new(Batch::sign_with_holders(
        &keyring,
        Default::default(),
        1,
        vec![],
        vec![request],
        holders,
    ));
    chain.append_block((0..7).map(|member| batch.create_share(member).unwrap()).collect());
    batch
}

/// A quorum may exclude that block, and the others must then be attested.
#[test]
fn partial_batch_without_payloads_leaves_the_rest_of_its_segment_archived() {
    let mut chain = Chain::new(7);
    let batch = append_partial_batch(&mut chain);
    chain.append_block(vec![batch; 7]);
    let status = chain.create_full_archive(6).get_status();
    assert_eq!(status.archived_heights, [ALL_HEIGHTS, 11..=11]);
    assert_eq!(status.heights_without_share, [10..=10]);
}

#[test]
fn partial_batch_is_attested_only_in_its_full_form() {
    let mut chain = Chain::new(7);
    let batch = append_partial_batch(&mut chain);
    let holder = chain.create_full_archive(2);
    for is_pruned in [false, true] {
        let mut archive = chain.create_empty_archive(6);
        archive.archiver.upload_segments().unwrap();
        assert_eq!(archive.get_status().archived_heights, [ALL_HEIGHTS]);
        if is_pruned {
            archive.prune_data_directory();
            assert_eq!(archive.run_check(CheckDepth::Names).archived_heights, [1..=10]);
            let error = archive.run_check(CheckDepth::Contents).last_check.unwrap().error;
            assert!(error.unwrap().contains("only 0 of 6"));
            archive.restart_process();
        }
        archive.add_peer(&holder);
        assert_eq!(archive.run_check(CheckDepth::Names).archived_heights, [1..=10]);
        assert!(archive.create_reader().read_batch(10, &batch.id).unwrap().is_full());
    }
}

/// Lists no segment until `trigger_path` exists.
struct LateArchive {
    store: ArchiveStore,
    trigger_path: PathBuf,
}

impl SegmentCatalog for LateArchive {
    fn find_segment(&self, height: Height) -> io::Result<Option<Segment>> {
        if self.trigger_path.exists() { self.store.find_segment(height) } else { Ok(None) }
    }

    fn open_source(&self, segment: Segment) -> Arc<dyn SegmentSource> {
        self.store.open_source(segment)
    }
}

#[test]
fn restore_completes_a_latest_segment_that_one_peer_has_uploaded_first() {
    let chain = Chain::new(4);
    let mut archive = chain.create_empty_archive(PAYEE);
    *archive.member.history.lock() = Default::default();
    archive.restart_process();
    let [early, late] = [2, 3].map(|id| chain.create_full_archive(id));
    archive.add_peer(&early);
    archive.member.peers.lock().push((
        3,
        Arc::new(LateArchive {
            store: late.archiver.store.clone(),
            trigger_path: archive.get_path(7..=9, SegmentFile::Blocks),
        }),
    ));
    archive.run_check(CheckDepth::Names);
    archive.assert_complete();
}

#[test]
fn check_begins_with_an_inventory_that_was_lost_while_the_process_ran() {
    let archive = Chain::new(4).create_full_archive(PAYEE);
    archive.archiver.watch_location().unwrap();
    std::fs::write(archive.get_directory().join("inventory.json"), "").unwrap();
    archive.run_check(CheckDepth::Contents);
    archive.assert_complete();
}

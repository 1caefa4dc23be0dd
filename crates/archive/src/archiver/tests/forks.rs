//! Archives with blocks of a chain that the consortium has abandoned for old copies.

use std::sync::Arc;

use wulan_storage::Restoration;
use wulan_storage::history::{HistoryReader, ReadError, SegmentFile, SegmentReader};
use wulan_types::Height;

use super::harness::*;
use crate::remote::Service;
use crate::store::create_segment;
use crate::{ArchiveReader, ArchiveStore, CheckDepth, Heights, Member};

/// Returns the abandoned and the continued chain, which differ from `fork_height` on. The peaks of
/// block 7 end at the heights 3, 5 and 6, and those of block 9 at 7 and 8.
fn create_chains(fork_height: Height) -> [Chain; 2] {
    let chain = Chain::new(4);
    [chain.clone(), chain.forge_blocks(fork_height..=9)].map(Chain::add_commitments)
}

/// Returns an archive of release 0.5.0 whose last segment continues another chain than the others.
fn create_joined_archive([abandoned, continued]: &[Chain; 2]) -> TestArchive {
    let mut archive = abandoned.create_full_archive(PAYEE);
    archive.delete_segment(7..=9);
    archive.store_segment(7..=9, continued.seal_segment(PAYEE, 7..=9));
    archive.remove_proofs();
    archive.restart_process();
    archive
}

/// Lists the heights that `store` supplies, and fails unless all are of `chain`.
fn list_supplied_heights(store: ArchiveStore, chain: &Chain) -> Vec<Height> {
    let reader = ArchiveReader::new(Arc::new(store), chain.cluster.committee.cluster_id);
    let is_supplied = |&height: &Height| {
        let block = reader.read_block_only(height).ok();
        block.inspect(|own| assert_eq!(own.header, *chain.get_header(height))).is_some()
    };
    ALL_HEIGHTS.filter(is_supplied).collect()
}

impl TestArchive {
    fn replace_data_directory(&self, chain: &Chain) {
        let history = chain.create_empty_archive(PAYEE).member.open_history().unwrap();
        *self.member.history.lock() = history;
    }

    fn seal_blocks(&self, chain: &Chain, last_height: Height) {
        let blocks = chain.blocks[..last_height as usize].to_vec();
        self.replace_data_directory(&Chain { blocks, ..chain.clone() });
    }

    fn list_offline_heights(&self, chain: &Chain) -> Vec<Height> {
        let (cluster_id, local) = (chain.cluster.committee.cluster_id, self.member.history.lock());
        let directory = local.readers.last().map(|own| &**own);
        let store =
            self.archiver.store.hide_disputed_segments(cluster_id, directory, &local.restorations);
        list_supplied_heights(store.unwrap(), chain)
    }

    /// Leaves only the blocks of `chain` from `watermark` on, in one sealed segment.
    fn retain_blocks(&self, chain: &Chain, watermark: Height) {
        let (heights, cluster_id) = (watermark..=9, chain.cluster.committee.cluster_id);
        let (segment, source) = (create_segment(&heights), chain.seal_segment(PAYEE, heights));
        let reader = Arc::new(SegmentReader::new(Arc::new(source), cluster_id, segment));
        let history = &mut self.member.history.lock();
        (history.watermark, history.sealed_segments) = (watermark, [segment].into());
        history.readers = vec![reader];
    }

    #[track_caller]
    fn assert_saved_copy(&self, heights: Heights, chain: &Chain) {
        let (segment, cluster_id) = (create_segment(&heights), chain.cluster.committee.cluster_id);
        let copies = self.archiver.store.open_saved_copies(segment);
        let is_abandoned = |source| {
            let block =
                SegmentReader::new(source, cluster_id, segment).read_block_only(*heights.end());
            block.is_ok_and(|own| own.header == *chain.get_header(*heights.end()))
        };
        assert_eq!(copies.len(), SegmentFile::ALL.len());
        assert!(copies.into_iter().any(is_abandoned));
    }
}

#[test]
fn joined_archive_serves_the_blocks_above_the_abandoned_ones_and_those_that_a_peak_proves() {
    let chains = create_chains(5);
    let mut archive = create_joined_archive(&chains);
    for depth in [CheckDepth::Names, CheckDepth::Contents] {
        let status = archive.run_check(depth);
        assert!(status.is_available && status.error.unwrap().contains("blocks 4 to 6"));
        assert_eq!(status.archived_heights, [1..=3, 7..=9]);
        assert_eq!(status.missing_heights, [4..=6]);
        let store = archive.archiver.get_store(true).unwrap();
        assert_eq!(list_supplied_heights(store, &chains[1]), [1, 2, 3, 7, 8, 9]);
        archive.restart_process();
    }
    let reader = archive.start_process();
    assert!(reader.read_block(3).is_ok() && reader.read_block(7).is_ok());
    assert!(matches!(reader.read_block(5), Err(ReadError::Unavailable { .. })));
    assert!(archive.get_path(4..=6, SegmentFile::Blocks).exists());
}

#[test]
fn joined_archive_supplies_no_abandoned_block_before_its_first_check() {
    let chains = create_chains(5);
    let archive = create_joined_archive(&chains);
    assert_eq!(archive.list_offline_heights(&chains[1]), [1, 2, 3, 7, 8, 9]);
    assert!(archive.archiver.confirm_chain(&(4..=6)).is_err());
    archive.archiver.upload_segments().unwrap();
    archive.archiver.watch_location().unwrap();
    assert!(archive.archiver.confirm_chain(&(4..=6)).is_err());
    assert!(archive.archiver.confirm_chain(&(1..=3)).is_ok());
    assert_eq!(archive.list_offline_heights(&chains[1]), [1, 2, 3, 7, 8, 9]);

    std::fs::remove_file(archive.get_directory().join("inventory.json")).unwrap();
    assert_eq!(archive.list_offline_heights(&chains[1]), [1, 2, 3, 7, 8, 9]);
}

#[test]
fn joined_archive_is_repaired_only_with_the_ancestors_of_the_continued_chain() {
    for fork_height in [2, 5] {
        let chains @ [abandoned, continued] = &create_chains(fork_height);
        let archive = create_joined_archive(chains);
        let joined_peers = [1, 2].map(|id| abandoned.create_full_archive(id));
        joined_peers.iter().for_each(|peer| archive.add_peer(peer));
        assert!(archive.run_check(CheckDepth::Names).missing_heights[0].contains(&6));
        let peers = [1, 2].map(|id| continued.create_full_archive(id));
        peers.iter().for_each(|peer| archive.add_peer(peer));
        assert_eq!(archive.run_check(CheckDepth::Names).error, None);
        archive.assert_complete();
        assert!(archive.list_real_heights(continued).into_iter().eq(ALL_HEIGHTS));
        archive.assert_saved_copy(4..=6, abandoned);
        archive.run_check(CheckDepth::Contents);
        archive.assert_complete();
    }
}

#[test]
fn archive_of_a_rolled_back_chain_attests_the_new_blocks_only_once_it_has_them() {
    let [abandoned, continued] = &create_chains(5);
    let mut archive = abandoned.create_full_archive(PAYEE);
    archive.replace_data_directory(continued);
    archive.archiver.upload_segments().unwrap();
    assert!(archive.get_status().archived_heights.iter().all(|run| *run.end() < 5));
    archive.archiver.watch_location().unwrap();

    // The dispute outlasts the evidence.
    archive.prune_data_directory();
    archive.restart_process();
    assert_eq!(archive.run_check(CheckDepth::Contents).archived_heights, []);
    assert!(archive.list_offline_heights(continued).is_empty());
    assert!(archive.list_real_heights(abandoned).into_iter().eq(ALL_HEIGHTS));

    archive.replace_data_directory(continued);
    archive.run_check(CheckDepth::Names);
    archive.assert_complete();
    assert!(archive.list_real_heights(continued).into_iter().eq(ALL_HEIGHTS));
    archive.assert_saved_copy(7..=9, abandoned);
}

#[test]
fn abandoned_blocks_above_the_inventory_prove_nothing() {
    let [abandoned, continued] = &create_chains(2);
    for is_own_segment in [true, false] {
        let (mut archive, peer) =
            (abandoned.create_empty_archive(PAYEE), abandoned.create_full_archive(2));
        archive.seal_blocks(abandoned, 6);
        archive.restart_process();
        archive.run_check(CheckDepth::Names);
        match is_own_segment {
            true => archive.store_segment(7..=9, abandoned.seal_segment(PAYEE, 7..=9)),
            false => archive.add_peer(&peer),
        }
        for last_height in [3, 6, 9] {
            archive.seal_blocks(continued, last_height);
            archive.restart_process();
            for depth in [CheckDepth::Names, CheckDepth::Contents] {
                assert_eq!(archive.run_check(depth).archived_heights, [1..=last_height]);
                let store = archive.archiver.get_store(true).unwrap();
                assert!(list_supplied_heights(store, continued).into_iter().eq(1..=last_height));
            }
            // The peer has noticed it too before the ledger passes the own last segment.
            archive.member.peers.lock().clear();
        }
        assert!(!archive.archiver.state.lock().inventory.disputed_heights.contains(&10));
    }
}

#[test]
fn blocks_below_a_gap_are_valid_again_only_if_an_own_later_block_is_proven() {
    let chain = Chain::new(4);
    for (fork_height, expected) in [(7, vec![1..=2, 4..=9]), (5, vec![4..=9])] {
        let (mut archive, continued) =
            (chain.create_pruned_member(PAYEE), chain.forge_blocks(fork_height..=9));
        for heights in [1..=2, 4..=6, 7..=9] {
            archive.store_segment(heights.clone(), chain.seal_segment(PAYEE, heights));
        }
        archive.run_check(CheckDepth::Names);
        archive.retain_blocks(&continued, 4);
        for _ in 0..2 {
            archive.restart_process();
            archive.run_check(CheckDepth::Names);
        }
        assert_eq!(archive.run_check(CheckDepth::Contents).archived_heights, expected);
    }
}

#[test]
fn next_segment_of_a_peer_refutes_an_abandoned_chain() {
    let [abandoned, continued] = &create_chains(5);
    let archive = abandoned.create_full_archive(PAYEE);
    archive.delete_segment(7..=9);
    let peers = [1, 2].map(|id| continued.create_full_archive(id));
    for peer in &peers {
        peer.delete_segment(4..=6);
        archive.add_peer(peer);
    }
    assert_eq!(archive.run_check(CheckDepth::Names).archived_heights, [1..=3, 7..=9]);
    assert!(archive.archiver.confirm_chain(&(4..=6)).is_err());
}

/// Returns an archive that has stopped at block 6 of the abandoned chain.
fn create_stopped_archive([abandoned, continued]: &[Chain; 2], watermark: Height) -> TestArchive {
    let mut archive = abandoned.create_full_archive(PAYEE);
    archive.delete_segment(7..=9);
    archive.run_check(CheckDepth::Names);
    archive.retain_blocks(continued, watermark);
    archive.restart_process();
    archive
}

#[test]
fn stopped_archive_supplies_no_block_that_the_first_retained_one_refutes() {
    let chains = create_chains(5);
    let archive = create_stopped_archive(&chains, 7);
    assert_eq!(archive.list_offline_heights(&chains[1]), [1, 2, 3]);
    assert!(matches!(archive.start_process().read_block(5), Err(ReadError::Unavailable { .. })));
}

#[test]
fn peak_refutes_an_abandoned_chain_across_a_gap() {
    let [abandoned, continued] = &create_chains(2);
    let mut archive = abandoned.create_full_archive(PAYEE);
    [4..=6, 7..=9].into_iter().for_each(|heights| archive.delete_segment(heights));
    archive.run_check(CheckDepth::Names);
    archive.retain_blocks(continued, 7);
    archive.restart_process();
    assert!(archive.list_offline_heights(continued).is_empty());
    assert!(matches!(archive.start_process().read_block(2), Err(ReadError::Unavailable { .. })));
}

#[test]
fn stopped_archive_supplies_no_block_between_a_restored_copy_and_its_start() {
    let chains = create_chains(5);
    let last_time = chains[0].get_header(6).ledger_time;
    // Only the first restoration is both below the archive's last block and later than it.
    for (height, unix_time, last_height) in
        [(4, last_time + 1, 3), (4, last_time, 6), (6, last_time + 1, 6)]
    {
        let archive = create_stopped_archive(&chains, 9);
        archive.member.history.lock().restorations =
            vec![Restoration { height, ledger_height: height, unix_time, repeated_time: None }];
        assert!(archive.list_offline_heights(&chains[0]).into_iter().eq(1..=last_height));
        let reader = archive.start_process();
        // The process may already have uploaded block 9 from the data directory.
        let served = Vec::from_iter((1..9).filter(|&own| reader.read_block(own).is_ok()));
        assert_eq!(served, Vec::from_iter(1..=last_height), "height {height}, time {unix_time}");
    }
}

/// B3202. The copy ends at block 1, and the ledger had 4 or 6 blocks at its start.
#[test]
fn stopped_archive_is_disputed_only_if_it_has_an_old_block_that_the_ledger_lacked() {
    let chains = create_chains(5);
    let unix_time = chains[0].get_header(6).ledger_time + 1;
    for (ledger_height, last_height) in [(4, 0), (6, 6)] {
        let archive = create_stopped_archive(&chains, 9);
        archive.member.history.lock().restorations =
            vec![Restoration { height: 1, ledger_height, unix_time, repeated_time: None }];
        assert!(archive.list_offline_heights(&chains[0]).into_iter().eq(1..=last_height));
    }
}

/// B5002. The ledger has kept one time from block 4 on, and the archive ends at block 6.
#[test]
fn stopped_archive_is_disputed_only_if_it_has_a_time_that_the_ledger_skipped() {
    let last_time = 100;
    let chains = create_chains(5).map(|chain| {
        chain
            .rewrite_blocks(ALL_HEIGHTS, |own| own.header.ledger_time = last_time)
            .add_commitments()
    });
    let create_record = |repeated_time, unix_time| Restoration {
        height: 4,
        ledger_height: 4,
        unix_time,
        repeated_time,
    };
    let earlier_interval = create_record(Some(last_time - 1), last_time);
    for (restorations, last_height) in [
        (vec![create_record(Some(last_time - 1), last_time + 1)], 3),
        (vec![create_record(Some(last_time), last_time + 1)], 6),
        (vec![earlier_interval], 6),
        (vec![create_record(None, last_time + 1), earlier_interval], 3),
    ] {
        let archive = create_stopped_archive(&chains, 9);
        archive.member.history.lock().restorations = restorations;
        assert!(archive.list_offline_heights(&chains[0]).into_iter().eq(1..=last_height));
    }
}

#[test]
fn blocks_above_a_restored_copy_are_valid_again_once_a_peer_links_them_to_the_ledger() {
    let [real, _] = &create_chains(5);
    let archive = create_stopped_archive(&[real.clone(), real.clone()], 9);
    archive.member.history.lock().restorations =
        vec![Restoration { height: 1, ledger_height: 1, unix_time: u64::MAX, repeated_time: None }];
    archive.archiver.compare_with_ledger(&archive.member.open_history().unwrap());
    assert!(archive.archiver.confirm_chain(&(4..=6)).is_err());
    let peers = [1, 2].map(|id| real.create_full_archive(id));
    peers.iter().for_each(|peer| archive.add_peer(peer));
    archive.run_check(CheckDepth::Names);
    archive.assert_complete();
    assert!(archive.list_offline_heights(real).into_iter().eq(ALL_HEIGHTS));
}

/// B1050, at a member that returns only after the new chain has passed its archive's end. No peak of block 9 ends in the archive, which so equals a correct one below a gap.
#[test]
#[should_panic(expected = "an abandoned block is served")]
fn stopped_archive_supplies_no_abandoned_block_below_a_gap() {
    let archive = create_stopped_archive(&create_chains(5), 9);
    assert!(archive.start_process().read_block(5).is_err(), "an abandoned block is served");
}

/// B1081. Nothing tells the real blocks 1 to 3 from those of a chain that forked at block 2.
#[test]
#[should_panic(expected = "the real blocks below the fork are missing")]
fn joined_archive_serves_the_real_blocks_that_no_peak_proves() {
    let chain = Chain::new(4);
    let archive = create_joined_archive(&[chain.clone(), chain.forge_blocks(5..=9)]);
    let heights = archive.run_check(CheckDepth::Names).archived_heights;
    assert_eq!(heights.last(), Some(&(7..=9)));
    assert_eq!(heights, [1..=3, 7..=9], "the real blocks below the fork are missing");
}

#[test]
fn abandoned_blocks_are_not_attested_before_the_first_new_segment_is_sealed() {
    let [abandoned, continued] = &create_chains(5);
    let mut archive = abandoned.create_full_archive(PAYEE);
    archive.archiver.watch_location().unwrap();
    archive.seal_blocks(continued, 3);
    archive.restart_process();
    let status = archive.run_check(CheckDepth::Names);
    assert_eq!(status.clone().ignore_ledger().pending_heights, []);
    assert_eq!(status.limit_to_ledger().archived_heights, [1..=3]);
}

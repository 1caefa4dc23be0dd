//! Blocks whose signers have all replaced their keys, so that a holder of those can forge them.

use std::fs;
use std::sync::Arc;

use wulan_storage::history::{HistoryReader, ReadError, SegmentFile};
use wulan_types::testing::create_header;
use wulan_types::{
    BankId, BlockCertificate, BlockCommitments, BlockDecision, BlockHeader, BlockRows,
    CertifiedChange, Digest, Height, KeyChange, KeyHistory, MemberChange, MerkleTree, Outcome,
    Rejection, ReplicaId, Signable, compute_summary_digest,
};

use super::harness::*;
use crate::{CheckDepth, Heights, Member};

impl Chain {
    fn certify_header(&self, header: BlockHeader) -> BlockCertificate {
        let sign = |id| (id, self.cluster.create_keyring(id).sign_value(header.clone()).signature);
        BlockCertificate { signatures: (0..2).map(sign).collect(), header }
    }

    fn get_header(&self, height: Height) -> &BlockHeader {
        &self.blocks[height as usize - 1][0].block.header
    }

    fn compute_digest(&self, height: Height) -> Digest {
        let cluster_id = self.cluster.committee.cluster_id;
        if height == 0 { cluster_id } else { self.get_header(height).compute_digest(&cluster_id) }
    }

    /// Changes the blocks of `heights`, and links and certifies them again.
    fn rewrite_blocks(
        mut self,
        heights: Heights,
        mut change: impl FnMut(&mut wulan_types::Block),
    ) -> Self {
        for height in heights {
            let mut block = (*self.blocks[height as usize - 1][0].block).clone();
            block.header.parent = self.compute_digest(height - 1);
            change(&mut block);
            block.header.entries_root = MerkleTree::new(&block.entries).get_root();
            block.header.summary_digest =
                compute_summary_digest(&block.batches, &[], block.commitments.as_ref());
            let (certificate, block) = (self.certify_header(block.header.clone()), Arc::new(block));
            for copy in &mut self.blocks[height as usize - 1] {
                (copy.block, copy.certificate) = (block.clone(), certificate.clone());
            }
        }
        self
    }

    fn forge_blocks(&self, heights: Heights) -> Self {
        let outcome = Outcome::Rejected(Rejection::InsufficientFunds);
        self.clone().rewrite_blocks(heights, |block| block.entries[0].outcome = outcome)
    }

    fn add_commitments(self) -> Self {
        let mut commitments = BlockCommitments { oldest_height: 1, ..Default::default() };
        self.rewrite_blocks(ALL_HEIGHTS, |block| {
            let rows = BlockRows::new(&block.entries, &MerkleTree::new(&block.entries), 4);
            let BlockHeader { height, ledger_time, parent, .. } = block.header;
            commitments.add_block(height, ledger_time, parent, &rows);
            block.commitments = Some(commitments.clone());
        })
    }

    /// The block after the last one replaces the keys of both signers.
    fn retire_signers(&self) -> KeyHistory {
        let (mut history, last_height) = (self.create_key_history(), *ALL_HEIGHTS.end());
        let replace_key = |id: u16| {
            let mut identity = history.get_identities()[usize::from(id)].clone();
            identity.signing_key = self.cluster.create_signer("signing", id, 1).get_public_key();
            MemberChange::Update { bank: BankId(id), identity, lane_position: 0 }
        };
        let change = KeyChange {
            number: 1,
            closed_day_count: 0,
            members: (0..2).map(replace_key).collect(),
        };
        let certificate = self.certify_header(BlockHeader {
            parent: self.compute_digest(last_height),
            ends_epoch: true,
            decision_digest: Some(change.compute_decision_digest(&Digest::default())),
            ..create_header(last_height + 1, &[])
        });
        history
            .add_change(&CertifiedChange { change, record_digest: Digest::default(), certificate })
            .unwrap();
        history
    }
}

impl TestArchive {
    fn learn_keys(&mut self, history: KeyHistory) {
        *self.member.key_history.lock() = history;
        self.restart_process();
    }

    /// Saves the inventory as release 0.5.0 does.
    fn remove_proofs(&self) {
        let mut inventory = serde_json::to_value(&self.archiver.state.lock().inventory).unwrap();
        for field in ["proven_heights", "inherited_heights", "diverged_height"] {
            inventory.as_object_mut().unwrap().remove(field);
        }
        self.archiver.store.write_inventory(&inventory).unwrap();
    }

    fn list_real_heights(&self, chain: &Chain) -> Vec<Height> {
        let reader = self.create_reader();
        let is_real = |&height: &Height| {
            let block = reader.read_block_only(height).ok();
            block.inspect(|own| assert_eq!(own.header, *chain.get_header(height))).is_some()
        };
        ALL_HEIGHTS.filter(is_real).collect()
    }
}

#[test]
fn restore_takes_only_the_ancestors_of_an_unforgeable_header() {
    let chain = Chain::new(4);
    let peers = [1, 2].map(|id| chain.create_full_archive(id));
    for forged_heights in [1..=3, 2..=3, 5..=5, 4..=9, 9..=9] {
        let (mut archive, liar) =
            (chain.create_pruned_member(PAYEE), chain.create_pruned_member(3));
        let last_height = *forged_heights.end();
        let forged = chain.forge_blocks(forged_heights.clone());
        for heights in
            [1..=last_height, last_height + 1..=9].into_iter().filter(|own| !own.is_empty())
        {
            liar.store_segment(heights.clone(), forged.seal_segment(3, heights));
        }
        archive.learn_keys(chain.retire_signers());
        archive.add_peer(&liar);
        archive.run_check(CheckDepth::Names);
        assert!(archive.list_real_heights(&chain).into_iter().eq(last_height + 1..=9));
        peers.iter().for_each(|peer| archive.add_peer(peer));
        archive.run_check(CheckDepth::Names);
        archive.assert_complete();
        assert!(
            archive.list_real_heights(&chain).into_iter().eq(ALL_HEIGHTS),
            "{forged_heights:?}"
        );
    }
}

fn create_deceived_archive(chain: &Chain) -> TestArchive {
    let mut archive = chain.create_full_archive(PAYEE);
    let forged = chain.forge_blocks(5..=6);
    archive.delete_segment(4..=6);
    archive.store_segment(4..=6, forged.seal_segment(PAYEE, 4..=6));
    // The inventory attests the forgery, as that of 0.5.0 does. A check would record a divergence.
    archive.assert_complete();
    archive.remove_proofs();
    archive.learn_keys(chain.retire_signers());
    archive
}

#[test]
fn forged_segment_of_an_earlier_release_is_neither_served_nor_attested() {
    let chain = Chain::new(4);
    let archive = create_deceived_archive(&chain);
    assert_eq!(archive.get_status().archived_heights, []);
    assert_eq!(archive.run_check(CheckDepth::Names).archived_heights, [7..=9]);
    let reader = archive.start_process();
    assert!(matches!(reader.read_block(5), Err(ReadError::Unavailable { .. })));
    assert!(reader.read_block(7).is_ok());
}

#[test]
fn forged_segment_of_an_earlier_release_is_replaced() {
    let chain = Chain::new(4);
    let (archive, peer) = (create_deceived_archive(&chain), chain.create_full_archive(2));
    archive.add_peer(&peer);
    for _ in 0..2 {
        archive.run_check(CheckDepth::Names);
    }
    archive.assert_complete();
    assert!(archive.list_real_heights(&chain).into_iter().eq(ALL_HEIGHTS));
}

#[test]
fn archive_of_a_rolled_back_chain_attests_and_replaces_nothing() {
    let chain = Chain::new(4);
    let mut archive = chain.create_full_archive(PAYEE);
    archive.archiver.watch_location().unwrap();
    let continued = chain.forge_blocks(3..=9).create_empty_archive(PAYEE);
    *archive.member.history.lock() = continued.member.open_history().unwrap();
    let error = archive.archiver.upload_segments().unwrap_err().to_string();
    assert!(error.contains("another block 9"), "{error}");
    assert_eq!(archive.get_status().archived_heights, []);
    archive.restart_process();
    assert!(matches!(archive.start_process().read_block(1), Err(ReadError::Unavailable { .. })));
    assert!(archive.list_real_heights(&chain).into_iter().eq(ALL_HEIGHTS));
}

#[test]
fn peaks_prove_blocks_below_a_gap() {
    let chain = Chain::new(4).add_commitments();
    let (mut archive, peer) =
        (chain.create_pruned_member(PAYEE), chain.create_pruned_member(PAYER));
    for heights in [1..=4, 7..=9] {
        peer.store_segment(heights.clone(), chain.seal_segment(PAYER, heights));
    }
    archive.learn_keys(chain.retire_signers());
    archive.add_peer(&peer);
    archive.run_check(CheckDepth::Names);
    assert_eq!(archive.list_real_heights(&chain), [1, 2, 3, 7, 8, 9]);
}

#[test]
fn proven_segment_outlasts_a_gap_and_a_key_change() {
    let chain = Chain::new(4);
    let [mut archive, peer] = [PAYEE, 2].map(|id| chain.create_full_archive(id));
    archive.archiver.watch_location().unwrap();
    [&archive, &peer].into_iter().for_each(|own| own.delete_segment(4..=6));
    archive.learn_keys(chain.retire_signers());
    archive.add_peer(&peer);
    flip_byte(&archive.get_path(1..=3, SegmentFile::Blocks), 0);
    assert_eq!(archive.run_check(CheckDepth::Contents).archived_heights, [1..=3, 7..=9]);
}

#[test]
fn legacy_variant_of_an_absent_decision_is_not_copied() {
    let chain = Chain::new(4).add_commitments();
    let [archive, expected, peer] = [PAYEE, PAYEE, PAYER].map(|id| chain.create_full_archive(id));
    let altered = chain.clone().rewrite_blocks(ALL_HEIGHTS, |block| {
        block.decision = BlockDecision::Version1Absent;
    });
    *archive.member.history.lock() =
        altered.create_empty_archive(PAYEE).member.open_history().unwrap();
    archive.delete_segment(4..=6);
    archive.add_peer(&peer);
    archive.run_check(CheckDepth::Contents);
    let [found, expected] =
        [archive, expected].map(|own| fs::read(own.get_path(4..=6, SegmentFile::Blocks)).unwrap());
    assert!(found == expected);
}

#[test]
fn real_segment_of_an_earlier_release_outlasts_a_gap_and_a_key_change() {
    let chain = Chain::new(4);
    let mut archive = chain.create_full_archive(PAYEE);
    archive.delete_segment(4..=6);
    assert_eq!(archive.run_check(CheckDepth::Contents).archived_heights, [1..=3, 7..=9]);
    archive.remove_proofs();
    archive.learn_keys(chain.retire_signers());
    assert_eq!(archive.run_check(CheckDepth::Contents).archived_heights, [1..=3, 7..=9]);

    let peer = chain.create_full_archive(2);
    peer.delete_segment(4..=6);
    archive.archiver.watch_location().unwrap();
    archive.restart_process();
    archive.add_peer(&peer);
    flip_byte(&archive.get_path(1..=3, SegmentFile::Blocks), 0);
    assert_eq!(archive.run_check(CheckDepth::Contents).archived_heights, [1..=3, 7..=9]);
    assert!(archive.start_process().read_block(1).is_ok());
}

#[test]
fn forged_segments_of_an_earlier_release_are_refuted_once_the_gap_above_them_is_filled() {
    let chain = Chain::new(4);
    let (mut archive, forged) = (chain.create_pruned_member(PAYEE), chain.forge_blocks(1..=6));
    for heights in [1..=3, 4..=6] {
        archive.store_segment(heights.clone(), forged.seal_segment(PAYEE, heights));
    }
    assert_eq!(archive.run_check(CheckDepth::Contents).archived_heights, [1..=6]);
    archive.remove_proofs();
    archive.learn_keys(chain.retire_signers());
    assert_eq!(archive.run_check(CheckDepth::Names).archived_heights, [1..=6]);

    let peers = [1, 2].map(|id| chain.create_full_archive(id));
    peers.iter().for_each(|peer| archive.add_peer(peer));
    for _ in 0..2 {
        archive.run_check(CheckDepth::Names);
    }
    archive.assert_complete();
    assert!(archive.list_real_heights(&chain).into_iter().eq(ALL_HEIGHTS));
}

#[test]
fn forgery_of_an_earlier_release_discredits_the_segments_below_it() {
    let chain = Chain::new(4);
    let (mut archive, forged) = (chain.create_full_archive(PAYEE), chain.forge_blocks(1..=6));
    for heights in [1..=3, 4..=6] {
        archive.store_segment(heights.clone(), forged.seal_segment(PAYEE, heights));
    }
    archive.remove_proofs();
    archive.learn_keys(chain.retire_signers());
    assert_eq!(archive.run_check(CheckDepth::Names).archived_heights, [7..=9]);
}

#[test]
fn divergence_outlasts_pruning_and_a_restart() {
    let chain = Chain::new(4);
    let mut archive = chain.create_full_archive(PAYEE);
    let continued = chain.forge_blocks(3..=9).create_empty_archive(PAYEE);
    *archive.member.history.lock() = continued.member.open_history().unwrap();
    archive.archiver.upload_segments().unwrap_err();
    archive.archiver.watch_location().unwrap();
    archive.prune_data_directory();
    archive.restart_process();
    let error = archive.archiver.upload_segments().unwrap_err().to_string();
    assert!(error.contains("another block 9"), "{error}");
    assert!(!archive.get_status().is_available);
    assert!(archive.archiver.store.has_diverged());
}

#[test]
fn segments_of_two_chains_are_not_attested() {
    let chain = Chain::new(4);
    let (archive, continued) = (chain.create_full_archive(PAYEE), chain.forge_blocks(3..=9));
    archive.delete_segment(7..=9);
    let peers = [1, 2].map(|id| continued.create_full_archive(id));
    peers.iter().for_each(|peer| archive.add_peer(peer));
    let status = archive.run_check(CheckDepth::Names);
    assert_eq!((status.is_available, status.archived_heights), (false, vec![]));
    let error = archive.archiver.upload_segments().unwrap_err().to_string();
    assert!(error.contains("another block 6"), "{error}");
}

/// B830. Without an own record of the segment, it cannot be told from a forgery.
#[test]
#[should_panic(expected = "the real segment below the gap is missing")]
fn restore_copies_a_real_segment_below_a_gap_and_a_key_change() {
    let chain = Chain::new(4);
    let (mut archive, peers) =
        (chain.create_pruned_member(PAYEE), [1, 2].map(|id| chain.create_full_archive(id)));
    archive.learn_keys(chain.retire_signers());
    for peer in &peers {
        peer.delete_segment(4..=6);
        archive.add_peer(peer);
    }
    let heights = archive.run_check(CheckDepth::Contents).archived_heights;
    assert_eq!(heights.last(), Some(&(7..=9)));
    assert_eq!(heights, [1..=3, 7..=9], "the real segment below the gap is missing");
}

/// Returns an archive that inherited the heights 1 to 6, and has lost the segment of `lost_heights`.
/// No source has the later blocks.
fn create_inherited_archive_with_loss(chain: &Chain, lost_heights: Heights) -> TestArchive {
    let mut archive = chain.create_full_archive(PAYEE);
    archive.delete_segment(7..=9);
    archive.run_check(CheckDepth::Contents);
    archive.remove_proofs();
    archive.learn_keys(chain.retire_signers());
    assert_eq!(archive.run_check(CheckDepth::Contents).archived_heights, [1..=6]);
    archive.delete_segment(lost_heights);
    archive
}

fn create_peer_without_last_segment(chain: &Chain, member: ReplicaId) -> TestArchive {
    let peer = chain.create_full_archive(member);
    peer.delete_segment(7..=9);
    peer
}

#[test]
fn lost_inherited_segment_is_repaired_only_with_the_ancestors_of_its_child() {
    let chain = Chain::new(4);
    let archive = create_inherited_archive_with_loss(&chain, 1..=3);
    let liar = chain.create_pruned_member(3);
    liar.store_segment(1..=3, chain.forge_blocks(2..=3).seal_segment(3, 1..=3));
    archive.add_peer(&liar);
    assert_eq!(archive.run_check(CheckDepth::Contents).archived_heights, [4..=6]);
    let peers = [1, 2].map(|id| create_peer_without_last_segment(&chain, id));
    peers.iter().for_each(|peer| archive.add_peer(peer));
    assert_eq!(archive.run_check(CheckDepth::Contents).archived_heights, [1..=6]);
    assert!(archive.list_real_heights(&chain).into_iter().eq(1..=6));
    assert!(archive.archiver.state.lock().list_anchored_heights().is_empty());
}

/// B1082. No own footer names the digest of the last segment below a gap.
#[test]
#[should_panic(expected = "the last segment below the gap is missing")]
fn lost_inherited_segment_without_a_child_is_repaired() {
    let chain = Chain::new(4);
    let archive = create_inherited_archive_with_loss(&chain, 4..=6);
    let peers = [1, 2].map(|id| create_peer_without_last_segment(&chain, id));
    peers.iter().for_each(|peer| archive.add_peer(peer));
    let heights = archive.run_check(CheckDepth::Contents).archived_heights;
    assert_eq!(heights, [1..=6], "the last segment below the gap is missing");
}

/// Returns an archive of release 0.5.0 whose blocks 2 and 3 belong to an abandoned chain.
fn create_joined_archive() -> TestArchive {
    let chain = Chain::new(4);
    let mut archive = chain.create_full_archive(PAYEE);
    let continued = chain.forge_blocks(2..=9);
    for heights in [4..=6, 7..=9] {
        archive.delete_segment(heights.clone());
        archive.store_segment(heights.clone(), continued.seal_segment(PAYEE, heights));
    }
    archive.remove_proofs();
    archive.restart_process();
    archive
}

/// B1081. A divergence makes the whole archive unavailable.
#[test]
#[should_panic(expected = "the blocks above the abandoned chain are unavailable")]
fn joined_archive_attests_the_continued_chain() {
    let heights = create_joined_archive().run_check(CheckDepth::Contents).archived_heights;
    let is_attested = heights.iter().any(|run| run.contains(&9));
    assert!(is_attested, "the blocks above the abandoned chain are unavailable");
}

/// B1084. Offline commands rely on the inventory, and only an inspection compares adjacent segments.
#[test]
#[should_panic(expected = "an abandoned block counts as proven")]
fn joined_archive_proves_no_abandoned_block_after_the_upgrade() {
    let archiver = &create_joined_archive().archiver;
    archiver.watch_location().unwrap();
    _ = archiver.upload_segments();
    archiver.watch_location().unwrap();
    let is_proven = archiver.store.list_proven_heights().unwrap().contains(&3);
    assert!(!is_proven || archiver.store.has_diverged(), "an abandoned block counts as proven");
}

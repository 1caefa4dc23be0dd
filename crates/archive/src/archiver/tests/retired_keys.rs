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

use super::faulty_objects::Faults;
use super::harness::*;
use crate::archiver::Archiver;
use crate::remote::Service;
use crate::{CheckDepth, Heights, Member};

impl Chain {
    fn certify_header(&self, header: BlockHeader) -> BlockCertificate {
        let sign = |id| (id, self.cluster.create_keyring(id).sign_value(header.clone()).signature);
        BlockCertificate { signatures: (0..2).map(sign).collect(), header }
    }

    pub fn get_header(&self, height: Height) -> &BlockHeader {
        &self.blocks[height as usize - 1][0].block.header
    }

    fn compute_digest(&self, height: Height) -> Digest {
        let cluster_id = self.cluster.committee.cluster_id;
        if height == 0 { cluster_id } else { self.get_header(height).compute_digest(&cluster_id) }
    }

    /// Changes the blocks of `heights`, and links and certifies them again.
    pub fn rewrite_blocks(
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

    pub fn forge_blocks(&self, heights: Heights) -> Self {
        let outcome = Outcome::Rejected(Rejection::InsufficientFunds);
        self.clone().rewrite_blocks(heights, |block| block.entries[0].outcome = outcome)
    }

    pub fn add_commitments(self) -> Self {
        let mut commitments = BlockCommitments { oldest_height: 1, ..Default::default() };
        self.rewrite_blocks(ALL_HEIGHTS, |block| {
            let rows = BlockRows::new(&block.entries, &MerkleTree::new(&block.entries), 4);
            let BlockHeader { height, ledger_time, parent, .. } = block.header;
            commitments.add_block(height, ledger_time, parent, &rows);
            block.commitments = Some(commitments.clone());
        })
    }

    fn retire_signers(&self) -> KeyHistory {
        self.retire_keys(0..2)
    }

    /// The block after the last one replaces the keys of `members`. The signers are 0 and 1.
    fn retire_keys(&self, members: std::ops::Range<ReplicaId>) -> KeyHistory {
        let (mut history, last_height) = (self.create_key_history(), *ALL_HEIGHTS.end());
        let replace_key = |id: u16| {
            let mut identity = history.get_identities()[usize::from(id)].clone();
            identity.signing_key = self.cluster.create_signer("signing", id, 1).get_public_key();
            MemberChange::Update { bank: BankId(id), identity, lane_position: 0 }
        };
        let change = KeyChange {
            number: 1,
            closed_day_count: 0,
            members: members.map(replace_key).collect(),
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
    pub fn remove_proofs(&self) {
        let mut inventory = serde_json::to_value(&self.archiver.state.lock().inventory).unwrap();
        for field in
            ["proven_heights", "inherited_heights", "disputed_heights", "uncompared_height"]
        {
            inventory.as_object_mut().unwrap().remove(field);
        }
        self.archiver.store.write_inventory(&inventory).unwrap();
    }

    pub fn list_real_heights(&self, chain: &Chain) -> Vec<Height> {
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
    // The inventory attests the forgery, as that of 0.5.0 does. A check would dispute it.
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

/// Returns the archives of `chain` without the heights 4 to 6.
fn create_peers_with_gap<const N: usize>(
    chain: &Chain,
    members: [ReplicaId; N],
) -> [TestArchive; N] {
    members.map(|id| {
        let peer = chain.create_full_archive(id);
        peer.delete_segment(4..=6);
        peer
    })
}

/// Returns such an archive with a forged block 3.
fn create_deceived_peer(chain: &Chain, member: ReplicaId) -> TestArchive {
    let [peer] = create_peers_with_gap(chain, [member]);
    peer.store_segment(1..=3, chain.forge_blocks(3..=3).seal_segment(member, 1..=3));
    peer
}

#[test]
fn restore_copies_a_segment_below_a_gap_and_a_key_change_from_more_than_f_archives() {
    let chain = Chain::new(4);
    let mut archive = chain.create_pruned_member(PAYEE);
    archive.learn_keys(chain.retire_signers());
    let peers = create_peers_with_gap(&chain, [1, 2]);
    archive.add_peer(&peers[0]);
    assert_eq!(archive.run_check(CheckDepth::Contents).missing_heights, [1..=6]);
    archive.add_peer(&peers[1]);
    assert_eq!(archive.run_check(CheckDepth::Names).archived_heights, [1..=3, 7..=9]);
    assert_eq!(Vec::from_iter(archive.archiver.state.lock().list_anchored_heights()), [7..=9]);

    archive.member.peers.lock().clear();
    archive.restart_process();
    assert_eq!(archive.run_check(CheckDepth::Contents).archived_heights, [1..=3, 7..=9]);
    assert!(archive.start_process().read_block(1).is_ok());
}

#[test]
fn restore_finds_an_agreed_segment_between_two_gaps() {
    let chain = Chain::new(4);
    let mut archive = chain.create_pruned_member(PAYEE);
    archive.learn_keys(chain.retire_signers());
    let peers = [(1, 3..=5), (2, 2..=4)].map(|(id, heights)| {
        let peer = chain.create_pruned_member(id);
        peer.store_segment(heights.clone(), chain.seal_segment(id, heights));
        archive.add_peer(&peer);
        peer
    });
    archive.run_check(CheckDepth::Names);
    // Both vouch for block 4, and so for its ancestors.
    assert_eq!(archive.list_real_heights(&chain), [2, 3, 4]);
    drop(peers);
}

#[test]
fn one_archive_with_another_header_prevents_the_copy_below_a_gap() {
    let chain = Chain::new(4);
    let mut archive = chain.create_pruned_member(PAYEE);
    archive.learn_keys(chain.retire_signers());
    // One of them is the liar, and the other was deceived under release 0.5.0.
    let forgers = [2, 3].map(|id| create_deceived_peer(&chain, id));
    let correct = create_peers_with_gap(&chain, [1]);
    forgers.iter().chain(&correct).for_each(|peer| archive.add_peer(peer));
    assert_eq!(archive.run_check(CheckDepth::Contents).missing_heights, [1..=6]);
}

#[test]
fn segment_below_a_gap_outlasts_the_loss_of_the_inventory_if_peers_have_its_header() {
    let chain = Chain::new(4);
    let [real] = create_peers_with_gap(&chain, [PAYEE]);
    for (mut archive, is_real) in [(real, true), (create_deceived_peer(&chain, PAYEE), false)] {
        archive.archiver.watch_location().unwrap();
        fs::remove_file(archive.get_directory().join("inventory.json")).unwrap();
        archive.learn_keys(chain.retire_signers());
        assert_eq!(archive.run_check(CheckDepth::Contents).archived_heights, [7..=9]);
        let peers = create_peers_with_gap(&chain, [1, 2]);
        peers.iter().for_each(|peer| archive.add_peer(peer));
        let heights = archive.run_check(CheckDepth::Names).archived_heights;
        assert_eq!(heights.contains(&(1..=3)), is_real);
        let result = archive.start_process().read_block(1);
        assert_eq!(matches!(result, Err(ReadError::Unavailable { .. })), !is_real);
    }
}

#[test]
fn one_archive_and_another_current_signer_vouch_for_a_segment_below_a_gap() {
    let chain = Chain::new(4);
    // Member 1 still has the key that signed.
    for (source, expected) in [(1, 1..=6), (2, 4..=6)] {
        let (mut archive, [peer]) =
            (chain.create_pruned_member(PAYEE), create_peers_with_gap(&chain, [source]));
        archive.learn_keys(chain.retire_keys(0..1));
        archive.add_peer(&peer);
        assert_eq!(archive.run_check(CheckDepth::Contents).missing_heights, [expected]);
        assert!(!archive.archiver.state.lock().list_anchored_heights().contains(&3));
    }
}

#[test]
fn current_signer_does_not_outweigh_an_archive_with_another_header() {
    let chain = Chain::new(4);
    let mut archive = chain.create_pruned_member(PAYEE);
    archive.learn_keys(chain.retire_keys(0..1));
    // Member 1 has signed the forgery, and has deceived member 2 under release 0.5.0.
    let (deceived, [correct]) =
        (create_deceived_peer(&chain, 2), create_peers_with_gap(&chain, [3]));
    [&deceived, &correct].into_iter().for_each(|peer| archive.add_peer(peer));
    assert_eq!(archive.run_check(CheckDepth::Contents).missing_heights, [1..=6]);
}

/// B830. At most f members vouch for the segment, so it cannot be told from their forgery.
#[test]
#[should_panic(expected = "the real segment below the gap is missing")]
fn restore_copies_a_real_segment_below_a_gap_and_a_key_change_from_one_archive() {
    let chain = Chain::new(4);
    let (mut archive, [peer]) =
        (chain.create_pruned_member(PAYEE), create_peers_with_gap(&chain, [1]));
    archive.learn_keys(chain.retire_signers());
    archive.add_peer(&peer);
    let missing_heights = archive.run_check(CheckDepth::Contents).missing_heights;
    assert_eq!(missing_heights.last().map(|run| *run.end()), Some(6));
    assert_eq!(missing_heights, [4..=6], "the real segment below the gap is missing");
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

#[test]
fn inherited_segment_without_a_child_is_repaired_after_the_loss_of_its_files_or_footers() {
    let chain = Chain::new(4);
    for has_files in [false, true] {
        let archive = create_inherited_archive_with_loss(&chain, 4..=6);
        for file in SegmentFile::ALL.into_iter().filter(|_| has_files) {
            fs::write(archive.get_path(4..=6, file), [0; 100]).unwrap();
        }
        let peers = [1, 2].map(|id| create_peer_without_last_segment(&chain, id));
        peers.iter().for_each(|peer| archive.add_peer(peer));
        assert_eq!(archive.run_check(CheckDepth::Contents).archived_heights, [1..=6]);
        assert!(archive.list_real_heights(&chain).into_iter().eq(1..=6));
    }
}

#[test]
fn change_that_only_a_restore_shows_revokes_only_the_proofs_of_fetched_blocks_below_a_gap() {
    let chain = Chain::new(4);
    let [uploaded] = create_peers_with_gap(&chain, [PAYEE]);
    let (fetched, liar) = (chain.create_pruned_member(PAYEE), create_deceived_peer(&chain, PAYER));
    let peer = create_deceived_peer(&chain, 2);
    [&liar, &peer].into_iter().for_each(|own| fetched.add_peer(own));
    for (archive, expected) in [(uploaded, vec![1..=3, 7..=9]), (fetched, vec![7..=9])] {
        archive.run_check(CheckDepth::Names);
        assert!(archive.archiver.state.lock().inventory.proven_heights.contains(&3));
        archive.member.peers.lock().clear();
        archive.archiver.adopt_archived_changes(&chain.retire_signers()).unwrap();
        let state = archive.archiver.state.lock();
        assert!(state.list_anchored_heights().is_empty());
        drop(state);
        assert_eq!(archive.run_check(CheckDepth::Contents).archived_heights, expected);
    }
}

#[test]
fn inventory_that_is_unreadable_at_the_start_keeps_its_proofs() {
    let chain = Chain::new(4);
    let [mut archive] = create_peers_with_gap(&chain, [PAYEE]);
    archive.run_check(CheckDepth::Names);
    archive.learn_keys(chain.retire_signers());
    let member = Box::new(archive.member.clone());
    archive.archiver = Archiver::open(&archive.archiver.config, member).unwrap();
    archive.archiver.unreadable_timeout = std::time::Duration::ZERO;
    let unreadable_names = ["inventory.json".into()].into();
    let objects = archive.inject_faults(0, Faults { unreadable_names, ..Faults::default() });
    archive.archiver.start_check(CheckDepth::Names);
    _ = archive.archiver.run_requested_check();
    assert_eq!(archive.get_status().archived_heights, [7..=9]);
    objects.faults.lock().unreadable_names.clear();
    assert_eq!(archive.run_check(CheckDepth::Names).archived_heights, [1..=3, 7..=9]);
}

//! The Merkle tree over all earlier headers.
//!
//! Each block stores the peaks of the tree before it. Every inner node follows from one block's
//! peaks and header, so a proof needs no stored tree, and no block below the one that it proves.

use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

use super::{BlockCommitments, CertifiedSummary};
use crate::merkle::{compute_root_from_leaf, hash_children};
use crate::{Block, Digest, Height, Signable};

fn fold_peaks(peaks: &[Digest], last_node: Digest) -> Digest {
    peaks.iter().rfold(last_node, |right, left| hash_children(left, &right))
}

/// Appends `leaf` to the `peaks` of `leaf_count` leaves.
pub(super) fn append_leaf(peaks: &mut Vec<Digest>, leaf_count: u64, leaf: Digest) {
    let merged = peaks.split_off(peaks.len() - leaf_count.trailing_ones() as usize);
    peaks.push(fold_peaks(&merged, leaf));
}

pub(super) fn compute_root(peaks: &[Digest]) -> Digest {
    peaks.split_last().map(|(&last, others)| fold_peaks(others, last)).unwrap_or_default()
}

impl BlockCommitments {
    /// Lists the last height under each peak, in the order of the peaks.
    pub fn list_peak_heights(&self, own_height: Height) -> impl Iterator<Item = Height> + use<> {
        let base_height = self.first_height.saturating_sub(1);
        let leaf_count = own_height.saturating_sub(base_height);
        let levels = (0..u64::BITS).rev().filter(move |level| leaf_count >> level & 1 == 1);
        levels.map(move |level| base_height + (leaf_count >> level << level) - 1)
    }

    /// Returns whether `block` is the last under one of the peaks. It needs no block in between.
    pub fn proves_block(&self, cluster_id: &Digest, block: &Block) -> bool {
        let Some(earlier) = &block.commitments else { return false };
        let index = block.header.height.saturating_sub(self.first_height.saturating_sub(1));
        let first_sibling = earlier.peaks.len().saturating_sub(index.trailing_ones() as usize);
        let leaf = block.header.compute_digest(cluster_id);
        self.peaks.contains(&fold_peaks(&earlier.peaks[first_sibling..], leaf))
    }
}

/// Proves a header from a later one, whichever keys signed the earlier.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
pub struct BlockProof {
    pub height: Height,
    pub header_digest: Digest,
    /// Empty if `anchor` is that block itself.
    pub path: Vec<Digest>,
    pub anchor: CertifiedSummary,
}

impl BlockProof {
    /// Proves block `height` with one call of `read_block` for each level of the tree, at most.
    /// Returns `None` if `anchor` does not cover `height`.
    pub fn create<E>(
        cluster_id: &Digest,
        height: Height,
        anchor: CertifiedSummary,
        mut read_block: impl FnMut(Height) -> Result<Arc<Block>, E>,
    ) -> Result<Option<Self>, E> {
        let base_height = anchor.summary.first_height.saturating_sub(1);
        if !(base_height.max(1)..=anchor.get_height()).contains(&height) {
            return Ok(None);
        }
        let mut read_leaf = |index| {
            let block = read_block(base_height + index)?;
            let peaks = block.commitments.as_ref().map(|own| own.peaks.clone());
            Ok((block.header.compute_digest(cluster_id), peaks.unwrap_or_default()))
        };
        let (index, leaf_count) = (height - base_height, anchor.get_height() - base_height);
        let ((header_digest, mut left_siblings), mut path) = (read_leaf(index)?, Vec::new());
        for level in (0..).take_while(|level| index < leaf_count && 1 << level < leaf_count) {
            let sibling_start = ((index >> level) ^ 1) << level;
            if sibling_start < index {
                path.extend(left_siblings.pop());
            } else if sibling_start < leaf_count {
                let last_index = leaf_count.min(sibling_start + (1 << level)) - 1;
                let (leaf, peaks) = read_leaf(last_index)?;
                let peak_count = (last_index - sibling_start).count_ones() as usize;
                path.push(fold_peaks(&peaks[peaks.len().saturating_sub(peak_count)..], leaf));
            }
        }
        Ok(Some(Self { height, header_digest, path, anchor }))
    }

    /// Returns whether the history of `anchor` has `header_digest` at `height`. The caller verifies
    /// the signatures of `anchor`.
    pub fn verify_path(&self, cluster_id: &Digest) -> bool {
        let CertifiedSummary { summary, certificate } = &self.anchor;
        if self.height == certificate.header.height {
            return self.header_digest == certificate.header.compute_digest(cluster_id);
        }
        let get_index = |height: Height| height.checked_sub(summary.first_height.checked_sub(1)?);
        let root = get_index(self.height).zip(get_index(certificate.header.height)).and_then(
            |(index, count)| compute_root_from_leaf(self.header_digest, index, count, &self.path),
        );
        root == Some(summary.history_root) && self.anchor.verify_summary()
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::MerkleTree;
    use crate::testing::{TestChain, TestCluster};

    #[test]
    fn every_block_is_proved_from_every_later_header_without_earlier_blocks() {
        for old_block_count in [0, 5] {
            let mut chain = TestChain::new(TestCluster::new(4), old_block_count);
            (0..40).for_each(|_| chain.append_block(0, Vec::new()));
            let cluster_id = chain.cluster.committee.cluster_id;
            for anchor_height in old_block_count + 1..=40 {
                for height in 0..=41 {
                    let mut read_heights = Vec::new();
                    let anchor = chain.certify_summary(anchor_height);
                    let proof = BlockProof::create(&cluster_id, height, anchor, |height| {
                        read_heights.push(height);
                        Ok::<_, ()>(chain.get_block(height).clone())
                    });
                    let is_covered = (old_block_count.max(1)..=anchor_height).contains(&height);
                    assert_eq!(proof.as_ref().unwrap().is_some(), is_covered);
                    let Ok(Some(proof)) = proof else { continue };
                    assert!(proof.verify_path(&cluster_id), "{height} from {anchor_height}");
                    let header = &chain.get_block(height).header;
                    assert_eq!(proof.header_digest, header.compute_digest(&cluster_id));
                    assert!(read_heights.len() <= 7 && read_heights.iter().min() == Some(&height));
                    let alterations: [fn(&mut BlockProof); 3] = [
                        |proof| proof.height += 1,
                        |proof| proof.height -= 1,
                        |proof| proof.header_digest.0[0] ^= 1,
                    ];
                    for alter_proof in alterations {
                        let mut altered = proof.clone();
                        alter_proof(&mut altered);
                        assert!(!altered.verify_path(&cluster_id));
                    }
                }
            }
        }
    }

    #[test]
    fn peaks_have_the_root_of_the_whole_tree() {
        let (mut peaks, mut leaves) = (Vec::new(), Vec::new());
        for number in 0..70 {
            append_leaf(&mut peaks, number.into(), Digest([number; 32]));
            leaves.push(Digest([number; 32]));
            assert_eq!(compute_root(&peaks), MerkleTree::from_leaves(leaves.clone()).get_root());
        }
    }
}

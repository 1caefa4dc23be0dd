//! What a header's `summary_digest` commits to: the executed batches, the net positions, each
//! bank's running hash, all earlier headers, and the oldest retained block.

mod accumulator;
pub(crate) mod running_hash;

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

pub use self::accumulator::BlockProof;
pub use self::running_hash::{BlockRows, FeedHead, RowHash};
use crate::merkle::compute_root_from_leaf;
use crate::{
    BankId, BatchId, Block, BlockCertificate, Digest, EntryPosition, Height, MerkleTree, Micros,
    hash_value,
};

/// The commitments after one block. They are also the state from which the next block's follow.
/// The default precedes the first block of rules version 5.
#[derive(
    Debug, Clone, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize,
)]
pub struct BlockCommitments {
    /// The first block with commitments. It is 1 unless the cluster began with earlier rules.
    pub first_height: Height,
    /// The first block that every member must store.
    pub oldest_height: Height,
    /// Indexed by bank.
    pub heads: Vec<FeedHead>,
    /// The heads that this block has extended, by ascending bank. A page that starts here thus needs
    /// no earlier block.
    pub previous_heads: Vec<(BankId, FeedHead)>,
    /// The roots of the perfect subtrees over the headers from `first_height - 1` to this block's
    /// parent, largest first.
    pub peaks: Vec<Digest>,
}

/// The preimage of a `summary_digest`. It discloses nothing about any bank.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct BlockSummary {
    /// See [`BlockCommitments::first_height`].
    pub first_height: Height,
    /// See [`BlockCommitments::oldest_height`].
    pub oldest_height: Height,
    pub bank_count: u32,
    pub feeds_root: Digest,
    pub history_root: Digest,
    pub positions_digest: Digest,
}

/// A block's summary with the certificate that proves it.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
pub struct CertifiedSummary {
    pub summary: BlockSummary,
    pub certificate: BlockCertificate,
}

/// One bank's head with its path to a `feeds_root`.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
pub struct HeadProof {
    pub head: FeedHead,
    /// It changes with every block, so that a path does not show which banks were active.
    pub salt: Digest,
    pub path: Vec<Digest>,
}

fn hash_head(head: &FeedHead, salt: &Digest) -> Digest {
    hash_value("feed leaf", &(head, salt))
}

fn derive_bank_salt(block_salt: &Digest, bank: BankId) -> Digest {
    hash_value("feed salt", &(block_salt, bank))
}

pub(crate) fn hash_positions(batches: &[BatchId], net_positions: &[i128], salt: &Digest) -> Digest {
    hash_value("positions", &(batches, net_positions, salt))
}

/// Returns the value of [`crate::BlockHeader::summary_digest`]. Blocks before rules version 5 have
/// no `commitments`.
pub fn compute_summary_digest(
    batches: &[BatchId],
    net_positions: &[i128],
    commitments: Option<&BlockCommitments>,
) -> Digest {
    match commitments {
        Some(commitments) => commitments.create_summary(batches, net_positions).compute_digest(),
        None => hash_value("summary", &(batches, net_positions)),
    }
}

impl BlockCommitments {
    /// Advances to block `height`, whose parent's header has the digest `parent`.
    pub fn add_block(
        &mut self,
        height: Height,
        ledger_time: Micros,
        parent: Digest,
        rows: &BlockRows,
    ) {
        if self.first_height == 0 {
            self.first_height = height;
        }
        accumulator::append_leaf(&mut self.peaks, height - self.first_height, parent);
        let end = EntryPosition { height: self.first_height, index: 0 };
        self.heads.resize(rows.0.len(), FeedHead { end, digest: Digest::default() });
        self.previous_heads.clear();
        for ((bank, head), rows) in (0..).map(BankId).zip(&mut self.heads).zip(&rows.0) {
            if !rows.groups.is_empty() {
                self.previous_heads.push((bank, *head));
                let digest = head.compute_next_digest(height, ledger_time, &rows.groups);
                *head = FeedHead { end: EntryPosition { height, index: rows.end_index }, digest };
            }
        }
    }

    /// Returns a value that only a reader of all banks' rows can compute. It also binds the fields
    /// that the two roots leave open.
    pub(crate) fn compute_salt(&self) -> Digest {
        hash_value("block salt", self)
    }

    fn build_feed_tree(&self, salt: &Digest) -> MerkleTree {
        let heads = (0..).map(BankId).zip(&self.heads);
        let leaves = heads.map(|(bank, head)| hash_head(head, &derive_bank_salt(salt, bank)));
        MerkleTree::from_leaves(leaves.collect())
    }

    fn create_summary(&self, batches: &[BatchId], net_positions: &[i128]) -> BlockSummary {
        let salt = self.compute_salt();
        BlockSummary {
            first_height: self.first_height,
            oldest_height: self.oldest_height,
            bank_count: self.heads.len() as u32,
            feeds_root: self.build_feed_tree(&salt).get_root(),
            history_root: accumulator::compute_root(&self.peaks),
            positions_digest: hash_positions(batches, net_positions, &salt),
        }
    }

    /// Returns `None` if `bank` does not exist.
    pub fn create_head_proof(&self, bank: BankId) -> Option<HeadProof> {
        let (head, salt) = (*self.heads.get(usize::from(bank))?, self.compute_salt());
        let path = self.build_feed_tree(&salt).create_path(bank.0.into());
        Some(HeadProof { head, salt: derive_bank_salt(&salt, bank), path })
    }
}

impl BlockSummary {
    pub fn compute_digest(&self) -> Digest {
        hash_value("block summary", self)
    }
}

impl Block {
    /// Returns `None` before rules version 5.
    pub fn create_summary(&self) -> Option<BlockSummary> {
        Some(self.commitments.as_ref()?.create_summary(&self.batches, &self.net_positions))
    }
}

impl CertifiedSummary {
    /// Returns `None` before rules version 5.
    pub fn new(block: &Block, certificate: BlockCertificate) -> Option<Self> {
        Some(Self { summary: block.create_summary()?, certificate })
    }

    pub fn get_height(&self) -> Height {
        self.certificate.header.height
    }

    /// Returns whether the header commits to `summary`. The caller verifies the signatures.
    pub fn verify_summary(&self) -> bool {
        self.certificate.header.summary_digest == self.summary.compute_digest()
    }
}

impl HeadProof {
    /// Creates the proof for a bank that a later block adds. No rows lead to its head.
    pub fn create_empty() -> Self {
        let head = FeedHead { end: Default::default(), digest: Digest::default() };
        Self { head, salt: Digest::default(), path: Vec::new() }
    }

    /// Returns whether `head` is that of `bank` in `summary`.
    pub fn verify_head(&self, bank: BankId, summary: &BlockSummary) -> bool {
        if u32::from(bank.0) >= summary.bank_count {
            return *self == Self::create_empty();
        }
        let leaf = hash_head(&self.head, &self.salt);
        compute_root_from_leaf(leaf, bank.0.into(), summary.bank_count.into(), &self.path)
            == Some(summary.feeds_root)
    }
}

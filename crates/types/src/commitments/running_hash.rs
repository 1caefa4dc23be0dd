//! Each bank's running hash, which every block with one of its rows extends.

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

use crate::hash::HashQueue;
use crate::{Digest, Entry, EntryPosition, Height, MerkleTree, Micros, encode_into, hash_value};

/// A block's rows are hashed in groups, so the proof of a part of a large block stays small.
pub(crate) const GROUP_ROW_COUNT: usize = 64;
const ROW_HASH_BYTES: usize = 36;

/// A bank's running hash.
#[derive(
    Debug, Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize,
)]
pub struct FeedHead {
    /// The position after the bank's last row.
    pub end: EntryPosition,
    pub digest: Digest,
}

/// What the running hash covers of one row.
#[derive(
    Debug, Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize,
)]
pub struct RowHash {
    pub index: u32,
    /// The entry's hash in the block's Merkle tree.
    pub leaf: Digest,
}

impl FeedHead {
    /// Returns the digest after block `height`, whose rows have the digests `groups`.
    pub(crate) fn compute_next_digest(
        &self,
        height: Height,
        ledger_time: Micros,
        groups: &[Digest],
    ) -> Digest {
        hash_value("feed", &(self, height, ledger_time, groups))
    }
}

/// Returns the digest of each group of `rows`, which start at a group boundary.
pub(crate) fn hash_groups(rows: &[RowHash]) -> impl Iterator<Item = Digest> {
    hash_bank_groups(&[rows]).into_iter()
}

/// Concatenates [`hash_groups`] of several banks, whose full groups are hashed in parallel.
fn hash_bank_groups(bank_rows: &[impl AsRef<[RowHash]>]) -> Vec<Digest> {
    let groups = bank_rows.iter().flat_map(|rows| rows.as_ref().chunks(GROUP_ROW_COUNT));
    let mut queue = HashQueue::new(groups.clone().count(), GROUP_ROW_COUNT * ROW_HASH_BYTES);
    for group in groups {
        queue
            .add_message("feed rows", |bytes| group.iter().for_each(|row| encode_into(bytes, row)));
    }
    queue.take_digests()
}

pub(super) struct BankRows {
    /// The index after the bank's last row.
    pub end_index: u32,
    pub groups: Vec<Digest>,
}

/// The digests of each bank's rows in one block. They depend on no earlier block, so a speculative
/// execution computes them and has nothing to undo.
pub struct BlockRows(pub(super) Vec<BankRows>);

impl BlockRows {
    /// `tree` is that of `entries`, whose parties are among the first `bank_count` banks.
    pub fn new(entries: &[Entry], tree: &MerkleTree, bank_count: usize) -> Self {
        let mut bank_rows = vec![Vec::<RowHash>::new(); bank_count];
        for ((index, entry), &leaf) in (0..).zip(entries).zip(tree.get_leaves()) {
            entry.visit_parties(bank_count, |bank| {
                bank_rows[usize::from(bank)].push(RowHash { index, leaf })
            });
        }
        let mut digests = hash_bank_groups(&bank_rows).into_iter();
        let hash_rows = |rows: &Vec<RowHash>| BankRows {
            end_index: rows.last().map_or(0, |row| row.index + 1),
            groups: digests.by_ref().take(rows.len().div_ceil(GROUP_ROW_COUNT)).collect(),
        };
        Self(bank_rows.iter().map(hash_rows).collect())
    }
}

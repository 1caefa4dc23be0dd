//! The Merkle tree over a block's entries. A node without a sibling moves up unchanged.

use borsh::BorshSerialize;

use crate::hash::HashQueue;
use crate::{Digest, Entry, Hasher, encode_into, hash_value};

/// All levels of a tree, leaves first.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct MerkleTree {
    levels: Vec<Vec<Digest>>,
}

const LEAF_DOMAIN: &str = "leaf";
const NODE_DOMAIN: &str = "node";
/// The encoded size of a settled transfer's entry, rounded up.
const TYPICAL_ENTRY_BYTES: usize = 128;
/// Few enough messages that they stay in the first-level cache.
const HASH_GROUP_LENGTH: usize = 128;

/// Hashes the encoding of each of `values`.
fn hash_values(domain: &str, values: &[impl BorshSerialize]) -> Vec<Digest> {
    let mut queue = HashQueue::new(values.len().min(HASH_GROUP_LENGTH), TYPICAL_ENTRY_BYTES);
    let mut digests = Vec::with_capacity(values.len() + 1);
    for group in values.chunks(HASH_GROUP_LENGTH) {
        for value in group {
            queue.add_message(domain, |bytes| encode_into(bytes, value));
        }
        digests.extend(queue.take_digests());
    }
    digests
}

fn hash_level(level: &[Digest]) -> Vec<Digest> {
    let (pairs, unpaired) = level.as_chunks::<2>();
    let mut parents = hash_values(NODE_DOMAIN, pairs);
    parents.extend(unpaired);
    parents
}

pub(crate) fn hash_children(left: &Digest, right: &Digest) -> Digest {
    Hasher::new(NODE_DOMAIN).add_bytes(&left.0).add_bytes(&right.0).finish()
}

impl MerkleTree {
    /// Builds the tree over `entries`.
    pub fn new(entries: &[Entry]) -> Self {
        Self::from_leaves(hash_values(LEAF_DOMAIN, entries))
    }

    pub(crate) fn from_leaves(leaves: Vec<Digest>) -> Self {
        let mut levels = vec![leaves];
        while let Some(level) = levels.last().filter(|level| level.len() > 1) {
            levels.push(hash_level(level));
        }
        Self { levels }
    }

    pub(crate) fn get_leaves(&self) -> &[Digest] {
        &self.levels[0]
    }

    /// Returns the root, which is all zeros for an empty tree.
    pub fn get_root(&self) -> Digest {
        self.levels.last().and_then(|level| level.first()).copied().unwrap_or_default()
    }

    /// Returns the siblings of leaf `index`, from the bottom up.
    pub fn create_path(&self, index: u32) -> Vec<Digest> {
        let siblings = self
            .levels
            .iter()
            .enumerate()
            .map(|(depth, level)| level.get((index as usize >> depth) ^ 1));
        siblings.flatten().copied().collect()
    }
}

/// Returns the root that `path` leads to from `entry`, or `None` if `index`, `entry_count` and
/// the length of `path` do not fit together.
pub fn compute_merkle_root(
    entry: &Entry,
    index: u32,
    entry_count: u32,
    path: &[Digest],
) -> Option<Digest> {
    compute_root_from_leaf(hash_leaf(entry), index.into(), entry_count.into(), path)
}

fn hash_leaf(entry: &Entry) -> Digest {
    hash_value(LEAF_DOMAIN, entry)
}

pub(crate) fn hash_leaves(entries: &[&Entry]) -> Vec<Digest> {
    hash_values(LEAF_DOMAIN, entries)
}

pub(crate) fn compute_root_from_leaf(
    leaf: Digest,
    mut index: u64,
    leaf_count: u64,
    path: &[Digest],
) -> Option<Digest> {
    if index >= leaf_count {
        return None;
    }
    let mut siblings = path.iter();
    let mut node = leaf;
    let mut width = leaf_count;
    while width > 1 {
        if index % 2 == 1 {
            node = hash_children(siblings.next()?, &node);
        } else if index + 1 < width {
            node = hash_children(&node, siblings.next()?);
        }
        index /= 2;
        width = width.div_ceil(2);
    }
    siblings.next().is_none().then_some(node)
}

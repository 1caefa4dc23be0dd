//! The Merkle tree over a block's entries. A node without a sibling moves up unchanged.

use crate::hash::{create_input, hash_inputs};
use crate::{Digest, Entry, Hasher, hash_value, hash_values};

/// All levels of a tree, leaves first.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct MerkleTree {
    levels: Vec<Vec<Digest>>,
}

const LEAF_DOMAIN: &str = "leaf";
const NODE_DOMAIN: &str = "node";
fn hash_level(level: &[Digest]) -> Vec<Digest> {
    let (pairs, unpaired) = level.as_chunks::<2>();
    let create_node_input = |[left, right]: &[Digest; 2]| -> [u8; 69] {
        create_input(NODE_DOMAIN, [&left.0, &right.0])
    };
    let mut parents = hash_inputs(&Vec::from_iter(pairs.iter().map(create_node_input)));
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

//! The Merkle tree over a block's entries. A node without a sibling moves up unchanged.

use crate::{Digest, Entry, Hasher, encode_into, hash_bytes};

/// All levels of a tree, leaves first.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct MerkleTree {
    levels: Vec<Vec<Digest>>,
}

fn hash_leaf(entry: &Entry, buffer: &mut Vec<u8>) -> Digest {
    buffer.clear();
    encode_into(buffer, entry);
    hash_bytes("leaf", buffer)
}

fn hash_children(left: &Digest, right: &Digest) -> Digest {
    Hasher::new("node").add_bytes(&left.0).add_bytes(&right.0).finish()
}

impl MerkleTree {
    /// Builds the tree over `entries`.
    pub fn new(entries: &[Entry]) -> Self {
        let mut buffer = Vec::new();
        let mut levels =
            vec![entries.iter().map(|entry| hash_leaf(entry, &mut buffer)).collect::<Vec<_>>()];
        while let Some(level) = levels.last().filter(|level| level.len() > 1) {
            let combine = |pair: &[Digest]| {
                pair.get(1).map_or(pair[0], |right| hash_children(&pair[0], right))
            };
            levels.push(level.chunks(2).map(combine).collect());
        }
        Self { levels }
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
    mut index: u32,
    entry_count: u32,
    path: &[Digest],
) -> Option<Digest> {
    if index >= entry_count {
        return None;
    }
    let mut siblings = path.iter();
    let mut node = hash_leaf(entry, &mut Vec::with_capacity(128));
    let mut width = entry_count;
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

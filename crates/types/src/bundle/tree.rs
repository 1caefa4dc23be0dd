//! The hash tree over a bundle's payments. A path shows siblings, so each leaf has its own salt.

use borsh::{BorshDeserialize, BorshSerialize};

use super::BundleSeed;
use crate::coding::{Salt, ShardRoot, get_first_half};
use crate::hash::{create_input, hash_inputs};
use crate::merkle::compute_root_from_leaf;
use crate::{DecodeError, Digest, MerkleTree, hash_value};

pub(crate) struct PaymentTree {
    salts: Vec<Salt>,
    tree: MerkleTree,
    /// The salt of the bundle's shards.
    pub shard_salt: Salt,
}

/// Leads from the digest of one payment to that of its bundle.
#[derive(BorshSerialize, BorshDeserialize)]
pub(crate) struct PaymentPath {
    salt: Salt,
    index: u8,
    last_index: u8,
    root: ShardRoot,
    siblings: Vec<Digest>,
}

fn create_leaf_input(salt: &Salt, digest: &Digest) -> [u8; 53] {
    create_input("item", [salt, &digest.0])
}

fn hash_bundle(payments_root: Digest, last_index: u8, root: ShardRoot) -> Digest {
    hash_value("bundle", &(payments_root, last_index, root))
}

impl PaymentTree {
    /// Requires 1 to [`super::MAX_BUNDLE_PAYMENTS`] `digests`.
    pub fn new(seed: &BundleSeed, digests: &[Digest]) -> Self {
        let create_salt_input =
            |index: usize| -> [u8; 27] { create_input("item-salt", [seed, &[index as u8]]) };
        let salts = hash_inputs(&Vec::from_iter((0..digests.len()).map(create_salt_input)));
        let salts = Vec::from_iter(salts.iter().map(get_first_half));
        let inputs =
            salts.iter().zip(digests).map(|(salt, digest)| create_leaf_input(salt, digest));
        let tree = MerkleTree::from_leaves(hash_inputs(&Vec::from_iter(inputs)));
        let shard_salt = get_first_half(&hash_value("bundle-salt", &(seed, tree.get_root())));
        Self { salts, tree, shard_salt }
    }

    fn get_last_index(&self) -> u8 {
        (self.salts.len() - 1) as u8
    }

    /// Returns what the terminal signs.
    pub fn compute_digest(&self, root: ShardRoot) -> Digest {
        hash_bundle(self.tree.get_root(), self.get_last_index(), root)
    }

    pub fn create_path(&self, index: usize, root: ShardRoot) -> PaymentPath {
        PaymentPath {
            salt: self.salts[index],
            index: index as u8,
            last_index: self.get_last_index(),
            root,
            siblings: self.tree.create_path(index as u32),
        }
    }
}

impl PaymentPath {
    pub fn compute_bundle_digest(&self, payment_digest: &Digest) -> Result<Digest, DecodeError> {
        let Self { salt, index, last_index, root, ref siblings } = *self;
        let leaf = hash_inputs(&[create_leaf_input(&salt, payment_digest)])[0];
        let payments_root =
            compute_root_from_leaf(leaf, index.into(), u64::from(last_index) + 1, siblings);
        payments_root.map(|node| hash_bundle(node, last_index, root)).ok_or_else(|| {
            DecodeError(format!(
                "a path of {} siblings does not fit index {index} and last_index {last_index}",
                siblings.len()
            ))
        })
    }
}

//! The erasure code of a remittance, and the hash tree over its shards.
//!
//! `docs/wire-format.md` specifies both, and `journal/coded-formats.md` has the measurements.

use borsh::{BorshDeserialize, BorshSerialize};
use reed_solomon_erasure::galois_8;

use crate::{DecodeError, Digest, Hasher, hash_remittance};

/// The bytes that a [`ShardRoot`] adds to a request.
pub const SHARD_ROOT_BYTES: usize = 1 + NODE_BYTES;

const NODE_BYTES: usize = 16;
/// The index of a node is one byte.
const MAX_SHARD_COUNT: usize = 128;

pub(crate) type Node = [u8; NODE_BYTES];
/// The first half of a remittance's digest. Every node of the tree depends on it.
pub(crate) type Salt = [u8; 16];

pub(crate) fn get_first_half(digest: &Digest) -> [u8; 16] {
    std::array::from_fn(|index| digest.0[index])
}

/// Returns how many of the shards of `replica_count` members decode a remittance.
pub fn get_data_shard_count(replica_count: usize) -> usize {
    let weak_quorum = crate::get_fault_bound(replica_count) + 1;
    weak_quorum - weak_quorum / 5
}

/// The Reed-Solomon code with one shard for each member.
#[derive(
    Debug, Clone, Copy, PartialEq, Eq, BorshSerialize, serde::Serialize, serde::Deserialize,
)]
#[serde(try_from = "usize")]
pub struct ShardCode(u8);

impl TryFrom<usize> for ShardCode {
    type Error = DecodeError;

    fn try_from(shard_count: usize) -> Result<Self, DecodeError> {
        if !(1..=MAX_SHARD_COUNT).contains(&shard_count) {
            return Err(DecodeError(format!(
                "shard_count is {shard_count}, expected 1 to {MAX_SHARD_COUNT}"
            )));
        }
        Ok(Self(shard_count as u8))
    }
}

impl BorshDeserialize for ShardCode {
    fn deserialize_reader<R: std::io::Read>(reader: &mut R) -> std::io::Result<Self> {
        let shard_count = usize::from(u8::deserialize_reader(reader)?);
        Self::try_from(shard_count).map_err(|error| std::io::Error::other(error.0))
    }
}

impl crate::Committee {
    pub fn get_shard_code(&self) -> ShardCode {
        ShardCode::try_from(self.get_ids().len()).expect("a committee has 1 to 128 members")
    }
}

/// What a version 3 request states about the shards of its remittance.
#[derive(Debug, Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct ShardRoot {
    pub code: ShardCode,
    pub node: Node,
}

fn hash_node(salt: &Salt, node_index: usize, data: &[u8]) -> Node {
    let mut hasher = Hasher::new("code");
    get_first_half(&hasher.add_bytes(salt).add_bytes(&[node_index as u8]).add_bytes(data).finish())
}

/// Adds to `output` the value at `point` of the polynomials through `shards`.
fn interpolate_shard(shards: &[(u8, &[u8])], point: u8, output: &mut [u8]) {
    for &(index, shard) in shards {
        let others = shards.iter().filter(|(other, _)| *other != index);
        let weight = others.fold(1, |weight, (other, _)| {
            galois_8::mul(weight, galois_8::div(point ^ other, index ^ other))
        });
        galois_8::mul_slice_xor(weight, &shard[..output.len()], output);
    }
}

impl ShardCode {
    pub fn get_shard_count(self) -> usize {
        self.0.into()
    }

    pub fn get_data_shard_count(self) -> usize {
        get_data_shard_count(self.get_shard_count())
    }

    fn get_leaf_count(self) -> usize {
        self.get_shard_count().next_power_of_two()
    }

    fn get_shard_length(self, remittance_length: usize) -> usize {
        remittance_length.div_ceil(self.get_data_shard_count())
    }

    /// Returns the length of a *branch*: a shard, followed by the siblings on its path to the root.
    pub(crate) fn get_branch_length(self, remittance_length: usize) -> usize {
        self.get_shard_length(remittance_length)
            + NODE_BYTES * self.get_leaf_count().ilog2() as usize
    }

    /// Returns whether a salt and a branch are shorter than the remittance.
    pub(crate) fn saves_bytes(self, remittance_length: usize) -> bool {
        size_of::<Salt>() + self.get_branch_length(remittance_length) < remittance_length
    }

    /// Returns the root that the `branch` of shard `index` leads to.
    pub(crate) fn compute_root(self, salt: &Salt, index: u8, branch: &[u8]) -> ShardRoot {
        let path_length = NODE_BYTES * self.get_leaf_count().ilog2() as usize;
        let (shard, path) = branch.split_at(branch.len() - path_length);
        let mut node_index = self.get_leaf_count() + usize::from(index);
        let mut node = hash_node(salt, node_index, shard);
        for sibling in path.as_chunks().0 {
            let mut children = [*sibling; 2];
            children[node_index % 2] = node;
            node_index /= 2;
            node = hash_node(salt, node_index, children.as_flattened());
        }
        ShardRoot { code: self, node }
    }

    /// Requires as many `branches` as there are data shards, with distinct indexes.
    pub(crate) fn decode_remittance(self, branches: &[(u8, &[u8])], length: usize) -> Vec<u8> {
        let mut remittance = vec![0; length];
        for (index, shard) in (0..).zip(remittance.chunks_mut(self.get_shard_length(length).max(1)))
        {
            interpolate_shard(branches, index, shard);
        }
        remittance
    }
}

/// All shards of a remittance, with their hash tree.
pub(crate) struct ShardTree {
    pub salt: Salt,
    code: ShardCode,
    shard_length: usize,
    shards: Vec<u8>,
    /// Node 1 is the root, and the children of node x are 2x and 2x + 1.
    nodes: Vec<Node>,
}

impl ShardTree {
    pub fn new(code: ShardCode, remittance: &[u8]) -> Self {
        let salt = get_first_half(&hash_remittance(remittance));
        let shard_length = code.get_shard_length(remittance.len());
        let (data_count, leaf_count) = (code.get_data_shard_count(), code.get_leaf_count());
        let mut shards = remittance.to_vec();
        shards.resize(code.get_shard_count() * shard_length, 0);
        let (data, parity) = shards.split_at_mut(data_count * shard_length);
        let data: Vec<_> = (0..).zip(data.chunks(shard_length.max(1))).collect();
        for (index, shard) in (data_count as u8..).zip(parity.chunks_mut(shard_length.max(1))) {
            interpolate_shard(&data, index, shard);
        }
        let nodes = vec![Node::default(); 2 * leaf_count];
        let mut tree = Self { salt, code, shard_length, shards, nodes };
        for node_index in (1..2 * leaf_count).rev() {
            let data = match node_index.checked_sub(leaf_count) {
                Some(index) => tree.get_shard(index),
                None => tree.nodes[2 * node_index..][..2].as_flattened(),
            };
            tree.nodes[node_index] = hash_node(&salt, node_index, data);
        }
        tree
    }

    /// A leaf beyond the last shard is empty.
    fn get_shard(&self, index: usize) -> &[u8] {
        let start = index * self.shard_length;
        self.shards.get(start..start + self.shard_length).unwrap_or_default()
    }

    pub fn get_root(&self) -> ShardRoot {
        ShardRoot { code: self.code, node: self.nodes[1] }
    }

    pub fn append_branch(&self, index: u8, bytes: &mut Vec<u8>) {
        bytes.extend_from_slice(self.get_shard(index.into()));
        let mut node_index = self.code.get_leaf_count() + usize::from(index);
        while node_index > 1 {
            bytes.extend_from_slice(&self.nodes[node_index ^ 1]);
            node_index /= 2;
        }
    }
}

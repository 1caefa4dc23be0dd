//! The erasure code of a remittance, and the hash tree over its shards.
//!
//! `docs/wire-format.md` specifies both, and `journal/coded-formats.md` has the measurements.

use std::sync::atomic::{AtomicUsize, Ordering};
use std::sync::{Arc, OnceLock};

use borsh::{BorshDeserialize, BorshSerialize};
use parking_lot::Mutex;
use rustfs_erasure_codec::galois_8;

use crate::hash::{HashQueue, create_input, hash_inputs};
use crate::{DecodeError, Digest, RequestId, hash_remittance, hash_value};

/// The bytes that a [`ShardRoot`] adds to a request.
pub const SHARD_ROOT_BYTES: usize = 1 + NODE_BYTES;

const NODE_DOMAIN: &str = "code";
const NODE_BYTES: usize = 16;
/// The index of a node is one byte.
const MAX_SHARD_COUNT: usize = 128;
/// Shards are padded to a multiple of the widest vector, because the field kernels have scalar tails.
const VECTOR_BYTES: usize = 64;

pub(crate) type Node = [u8; NODE_BYTES];
/// Commits to a remittance. Every node of the tree depends on it.
pub(crate) type Salt = [u8; 16];

/// Other bytes with the same salt would prove a correct terminal's root wrong. With `id` in it,
/// they cannot be computed in advance as a collision, or searched for many requests at once.
pub(crate) fn compute_salt(id: &RequestId, remittance_digest: &Digest) -> Salt {
    get_first_half(&hash_value("salt", &(id, remittance_digest)))
}

pub(crate) fn get_first_half(digest: &Digest) -> [u8; 16] {
    digest.0.as_chunks().0[0]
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

#[inline(always)]
fn add_leaf(queue: &mut HashQueue, salt: &Salt, node_index: usize, shard: &[u8]) {
    queue.add_message(NODE_DOMAIN, |bytes| {
        bytes.extend_from_slice(salt);
        bytes.push(node_index as u8);
        bytes.extend_from_slice(shard);
    });
}

/// Like [`add_leaf`], with two children as the shard.
#[inline(always)]
fn create_node_input(salt: &Salt, node_index: usize, [left, right]: [&Node; 2]) -> [u8; 54] {
    create_input(NODE_DOMAIN, [salt, &[node_index as u8], left, right])
}

/// Returns a row for each of `outputs`, with the weight of the shard at each of `inputs` in it.
fn compute_lagrange_weights(inputs: &[u8], outputs: impl Iterator<Item = u8>) -> Vec<u8> {
    let compute_weight = |output: u8, input: u8| {
        inputs.iter().filter(|&&other| other != input).fold(1, |weight, other| {
            galois_8::mul(weight, galois_8::div(output ^ other, input ^ other))
        })
    };
    outputs
        .flat_map(|output| inputs.iter().map(move |&input| compute_weight(output, input)))
        .collect()
}

/// Adds `weights` times `inputs` to `outputs`. Both have a shard every `stride` bytes.
fn multiply_shards(weights: &[u8], inputs: &[u8], outputs: &mut [u8], stride: usize) {
    for (row, output) in weights.chunks(inputs.len() / stride).zip(outputs.chunks_mut(stride)) {
        for (&weight, input) in row.iter().zip(inputs.chunks(stride)) {
            galois_8::mul_slice_xor(weight, input, output);
        }
    }
}

fn get_stride(shard_length: usize) -> usize {
    shard_length.max(1).next_multiple_of(VECTOR_BYTES)
}

/// A shard, followed by the siblings on its path to the root.
#[derive(Clone, Copy)]
pub(crate) struct Branch<'a> {
    pub code: ShardCode,
    pub salt: Salt,
    pub index: u8,
    pub bytes: &'a [u8],
}

/// Returns the root that each of `branches` leads to. They all have the same code.
pub(crate) fn compute_roots(branches: &[Branch]) -> Vec<ShardRoot> {
    let Some(&Branch { code, .. }) = branches.first() else { return Vec::new() };
    let (leaf_count, depth) = (code.get_leaf_count(), code.get_depth());
    let get_leaf_index = |branch: &Branch| leaf_count + usize::from(branch.index);
    let get_shard_length = |branch: &Branch| branch.bytes.len() - NODE_BYTES * depth;
    let mut queue = HashQueue::new(branches.len(), 2 * VECTOR_BYTES);
    for branch in branches {
        let shard = &branch.bytes[..get_shard_length(branch)];
        add_leaf(&mut queue, &branch.salt, get_leaf_index(branch), shard);
    }
    let (mut digests, mut inputs) = (queue.take_digests(), Vec::with_capacity(branches.len()));
    for level in 0..depth {
        inputs.clear();
        inputs.extend(branches.iter().zip(&digests).map(|(branch, digest)| {
            let (node, node_index) = (&get_first_half(digest), get_leaf_index(branch) >> level);
            let sibling = &branch.bytes[get_shard_length(branch)..].as_chunks().0[level];
            let children = if node_index % 2 == 0 { [node, sibling] } else { [sibling, node] };
            create_node_input(&branch.salt, node_index / 2, children)
        }));
        digests = hash_inputs(&inputs);
    }
    digests.iter().map(|digest| ShardRoot { code, node: get_first_half(digest) }).collect()
}

/// Returns as many `branches` as there are data shards, with ascending indexes, if there are enough.
pub(crate) fn select_distinct_branches<'a>(
    branches: impl Iterator<Item = Branch<'a>>,
) -> Option<Vec<Branch<'a>>> {
    let mut branches = Vec::from_iter(branches);
    branches.sort_unstable_by_key(|branch| branch.index);
    branches.dedup_by_key(|branch| branch.index);
    Some(branches.get(..branches.first()?.code.get_data_shard_count())?.to_vec())
}

/// Returns each of `branches` after its index.
pub(crate) fn encode_proof(branches: &[Branch]) -> Vec<u8> {
    branches
        .iter()
        .flat_map(|branch| [&branch.index].into_iter().chain(branch.bytes))
        .copied()
        .collect()
}

/// Reverses [`encode_proof`], and returns the common root. The caller has checked the length.
pub(crate) fn parse_proof(
    code: ShardCode,
    salt: Salt,
    bytes: &[u8],
) -> Result<(ShardRoot, Vec<Branch<'_>>), DecodeError> {
    let chunks = bytes.chunks(bytes.len() / code.get_data_shard_count());
    let branches: Vec<_> =
        chunks.map(|chunk| Branch { code, salt, index: chunk[0], bytes: &chunk[1..] }).collect();
    if !branches.is_sorted_by(|left, right| left.index < right.index)
        || branches.iter().any(|branch| usize::from(branch.index) >= code.get_shard_count())
    {
        return Err(DecodeError("a proof's indexes must ascend below shard_count".into()));
    }
    let roots = compute_roots(&branches);
    if roots.iter().any(|root| *root != roots[0]) {
        return Err(DecodeError("the shards of a proof have different roots".into()));
    }
    Ok((roots[0], branches))
}

/// Requires as many `branches` as there are data shards, with distinct indexes.
pub(crate) fn decode_branches(branches: &[Branch], remittance_length: usize) -> Vec<u8> {
    decode_shards(
        &Vec::from_iter(branches.iter().map(|branch| (branch.index, branch.bytes))),
        remittance_length,
    )
}

/// Decodes `length` bytes from `sources`, each an index and bytes that start with that shard.
pub(crate) fn decode_shards(sources: &[(u8, &[u8])], length: usize) -> Vec<u8> {
    let shard_length = length.div_ceil(sources.len());
    let stride = get_stride(shard_length);
    let mut shards = vec![0; 2 * sources.len() * stride];
    let (inputs, outputs) = shards.split_at_mut(sources.len() * stride);
    for (input, (_, bytes)) in inputs.chunks_mut(stride).zip(sources) {
        input[..shard_length].copy_from_slice(&bytes[..shard_length]);
    }
    let indexes: Vec<_> = sources.iter().map(|&(index, _)| index).collect();
    let weights = compute_lagrange_weights(&indexes, 0..sources.len() as u8);
    multiply_shards(&weights, inputs, outputs, stride);
    let mut data =
        Vec::from_iter(outputs.chunks(stride).map(|shard| &shard[..shard_length])).concat();
    data.truncate(length);
    data
}

/// Every member's shard of some bytes.
pub(crate) struct Shards {
    shard_length: usize,
    bytes: Vec<u8>,
}

impl Shards {
    pub fn new(code: ShardCode, input: &[u8]) -> Self {
        let shard_length = code.get_shard_length(input.len());
        let stride = get_stride(shard_length);
        let mut bytes = vec![0; code.get_shard_count() * stride];
        let (data, parity) = bytes.split_at_mut(code.get_data_shard_count() * stride);
        for (shard, chunk) in data.chunks_mut(stride).zip(input.chunks(shard_length.max(1))) {
            shard[..chunk.len()].copy_from_slice(chunk);
        }
        multiply_shards(code.get_parity_weights(), data, parity, stride);
        Self { shard_length, bytes }
    }

    /// An `index` beyond the last shard yields no bytes.
    pub fn get_shard(&self, index: usize) -> &[u8] {
        let start = index * get_stride(self.shard_length);
        self.bytes.get(start..start + self.shard_length).unwrap_or_default()
    }
}

/// Returns the usual length of the record in a shard form for a transfer of `request_bytes`.
pub fn estimate_shard_record_bytes(request_bytes: usize, shard_count: usize) -> usize {
    /// What precedes the branch, with a nonce and a terminal that does not repeat.
    const PACKED_FIELD_BYTES: usize = 135;
    let field_bytes = crate::TRANSFER_OVERHEAD_BYTES + crate::NONCE_BYTES + SHARD_ROOT_BYTES;
    let code = ShardCode(shard_count as u8);
    PACKED_FIELD_BYTES + code.get_branch_length(request_bytes.saturating_sub(field_bytes))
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

    pub(crate) fn get_shard_length(self, remittance_length: usize) -> usize {
        remittance_length.div_ceil(self.get_data_shard_count())
    }

    fn get_depth(self) -> usize {
        self.get_leaf_count().ilog2() as usize
    }

    pub(crate) fn get_branch_length(self, remittance_length: usize) -> usize {
        self.get_shard_length(remittance_length) + NODE_BYTES * self.get_depth()
    }

    pub(crate) fn get_proof_length(self, remittance_length: usize) -> usize {
        self.get_data_shard_count() * (1 + self.get_branch_length(remittance_length))
    }

    /// Returns whether a salt and a branch are shorter than the remittance.
    pub(crate) fn saves_bytes(self, remittance_length: usize) -> bool {
        size_of::<Salt>() + self.get_branch_length(remittance_length) < remittance_length
    }

    fn get_parity_weights(self) -> &'static [u8] {
        static WEIGHTS: [OnceLock<Vec<u8>>; MAX_SHARD_COUNT] = [const { OnceLock::new() }; _];
        WEIGHTS[self.get_shard_count() - 1].get_or_init(|| {
            let data_count = self.get_data_shard_count() as u8;
            compute_lagrange_weights(&Vec::from_iter(0..data_count), data_count..self.0)
        })
    }
}

/// Of all cached trees in the process. A tree has 5 to 17 times the bytes that queues count for its request.
const MAX_CACHED_TREE_BYTES: usize = 128 << 20;
static CACHED_TREE_BYTES: AtomicUsize = AtomicUsize::new(0);

/// A part of [`CACHED_TREE_BYTES`].
struct Reservation(usize);

impl Drop for Reservation {
    fn drop(&mut self) {
        CACHED_TREE_BYTES.fetch_sub(self.0, Ordering::Relaxed);
    }
}

/// Passes a tree from admission to the batch's first shard forms, which free it. Clones share it.
#[derive(Clone, Default)]
pub(crate) struct TreeCache(Arc<Mutex<Option<(ShardTree, Reservation)>>>);

impl TreeCache {
    /// Beyond [`MAX_CACHED_TREE_BYTES`] it drops `tree`, which the encoder then computes again.
    pub fn store_tree(&self, tree: ShardTree) {
        let reservation = Reservation(tree.shards.bytes.len() + size_of_val(&tree.nodes[..]));
        if CACHED_TREE_BYTES.fetch_add(reservation.0, Ordering::Relaxed) < MAX_CACHED_TREE_BYTES {
            *self.0.lock() = Some((tree, reservation));
        }
    }

    pub fn take_tree(&self) -> Option<ShardTree> {
        self.0.lock().take().map(|(tree, _)| tree)
    }
}

/// All shards of a remittance, with their hash tree.
pub(crate) struct ShardTree {
    pub salt: Salt,
    code: ShardCode,
    shards: Shards,
    /// Node 1 is the root, and the children of node x are 2x and 2x + 1.
    nodes: Vec<Node>,
}

impl ShardTree {
    pub fn new(code: ShardCode, id: &RequestId, remittance: &[u8]) -> Self {
        Self::with_salt(code, compute_salt(id, &hash_remittance(remittance)), remittance)
    }

    pub fn with_salt(code: ShardCode, salt: Salt, input: &[u8]) -> Self {
        Self { salt, code, shards: Shards::new(code, input), nodes: Vec::new() }.hash_shards()
    }

    fn hash_shards(mut self) -> Self {
        let leaf_count = self.code.get_leaf_count();
        self.nodes.resize(2 * leaf_count, Node::default());
        let mut queue = HashQueue::new(leaf_count, size_of::<Salt>() + self.shards.shard_length);
        for index in 0..leaf_count {
            add_leaf(&mut queue, &self.salt, leaf_count + index, self.shards.get_shard(index));
        }
        let (mut digests, mut inputs) = (queue.take_digests(), Vec::with_capacity(leaf_count / 2));
        while let first_index @ 1.. = digests.len() {
            let level = &mut self.nodes[first_index..2 * first_index];
            level.iter_mut().zip(&digests).for_each(|(node, own)| *node = get_first_half(own));
            let pairs = level.as_chunks().0.iter().zip(first_index / 2..);
            inputs.clear();
            inputs.extend(
                pairs.map(|(pair, index)| create_node_input(&self.salt, index, pair.each_ref())),
            );
            digests = hash_inputs(&inputs);
        }
        self
    }

    /// Returns the tree of an inconsistent encoding, for tests. Requires a remittance.
    pub fn corrupt_shard(mut self, index: usize) -> Self {
        self.shards.bytes[index * get_stride(self.shards.shard_length)] ^= 1;
        self.hash_shards()
    }

    pub fn get_root(&self) -> ShardRoot {
        ShardRoot { code: self.code, node: self.nodes[1] }
    }

    #[inline]
    pub fn append_branch(&self, index: u8, bytes: &mut Vec<u8>) {
        bytes.extend_from_slice(self.shards.get_shard(index.into()));
        let mut node_index = self.code.get_leaf_count() + usize::from(index);
        while node_index > 1 {
            bytes.extend_from_slice(&self.nodes[node_index ^ 1]);
            node_index /= 2;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn cached_trees_stay_within_their_limit_and_release_it() {
        let (code, remittance) =
            (crate::testing::TestCluster::new(4).committee.get_shard_code(), vec![0; 1 << 17]);
        let create_cache = || {
            let cache = TreeCache::default();
            cache.store_tree(ShardTree::new(
                code,
                &RequestId::new(crate::PublicKey([0; 32]), 0),
                &remittance,
            ));
            cache
        };
        let max_count = MAX_CACHED_TREE_BYTES / (2 * remittance.len());
        let caches = Vec::from_iter((0..max_count).map(|_| create_cache()));
        assert!(create_cache().take_tree().is_none());
        drop(caches);
        assert!(create_cache().take_tree().is_some());
    }
}

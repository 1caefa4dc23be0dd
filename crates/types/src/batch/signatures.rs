//! The erasure code of a batch's signatures.
//!
//! Only verifiers need the signatures. The other members get a *thin* shard form, which has one shard
//! of them and its Merkle path to `payload_digest`. A form with the signatures decodes only if they
//! have that root, so the shards of a weakly certified batch are consistent.

use std::sync::Arc;

use bytes::Bytes;

use super::{Batch, BatchForm, SignatureColumn};
use crate::coding::{Shards, decode_shards};
use crate::merkle::compute_root_from_leaf;
use crate::request_size::SIGNATURE_BYTES;
use crate::{Digest, MerkleTree, ShardCode, hash_bytes, hash_each};

const SHARD_DOMAIN: &str = "signature-shard";

pub(super) struct SignatureTree {
    shards: Shards,
    tree: MerkleTree,
}

impl SignatureTree {
    pub fn new(code: ShardCode, signatures: &[u8]) -> Self {
        let shards = Shards::new(code, signatures);
        let leaves =
            Vec::from_iter((0..code.get_shard_count()).map(|index| shards.get_shard(index)));
        let tree = MerkleTree::from_leaves(hash_each(SHARD_DOMAIN, &leaves));
        Self { shards, tree }
    }

    pub fn get_root(&self) -> Digest {
        self.tree.get_root()
    }

    /// Returns the shard `index`, followed by its path.
    pub fn create_branch(&self, index: u8) -> Vec<u8> {
        let mut branch = self.shards.get_shard(index.into()).to_vec();
        branch.extend(self.tree.create_path(index.into()).iter().flat_map(|digest| digest.0));
        branch
    }
}

impl Batch {
    /// Returns whether this form has the terminals' signatures, and so can be verified.
    pub fn has_signatures(&self) -> bool {
        !self.is_compact() && self.signatures.len() == self.get_signature_length()
    }

    /// Returns the length of the single requests' signatures.
    fn get_signature_length(&self) -> usize {
        self.count_single_requests() * SIGNATURE_BYTES
    }

    /// Returns the concatenated signatures, or nothing unless [`Self::has_signatures`].
    pub fn get_signature_bytes(&self) -> &[u8] {
        &self.signatures
    }

    /// Returns the index and the branch of a thin form.
    fn get_signature_branch(&self) -> Option<(u8, &[u8])> {
        let BatchForm::Shard(index) = self.form else { return None };
        self.sections.is_thin.then(|| (index, &self.bytes[self.sections.signatures.clone()]))
    }

    /// Returns the root to which the branch of a thin form leads.
    pub(super) fn compute_signature_root(&self) -> Option<Digest> {
        let (code, (index, branch)) =
            self.header.value.get_signature_code().zip(self.get_signature_branch())?;
        let (shard, path) =
            branch.split_at_checked(code.get_shard_length(self.get_signature_length()))?;
        let (path, []) = path.as_chunks() else { return None };
        let path = Vec::from_iter(path.iter().copied().map(Digest));
        compute_root_from_leaf(
            hash_bytes(SHARD_DOMAIN, shard),
            index.into(),
            code.get_shard_count() as u64,
            &path,
        )
    }

    /// Takes the signatures from one of `forms` of this batch, or decodes them from enough thin ones.
    pub(super) fn recover_signatures(&self, forms: &[Arc<Self>]) -> Option<Bytes> {
        let forms =
            forms.iter().map(|form| &**form).chain([self]).filter(|form| form.id == self.id);
        if let Some(form) = forms.clone().find(|form| form.has_signatures()) {
            return Some(form.signatures.clone());
        }
        let code = self.header.value.get_signature_code()?;
        let mut branches = Vec::from_iter(forms.filter_map(Self::get_signature_branch));
        branches.sort_unstable_by_key(|&(index, _)| index);
        branches.dedup_by_key(|&mut (index, _)| index);
        let branches = branches.get(..code.get_data_shard_count())?;
        let signatures = decode_shards(branches, self.get_signature_length());
        self.matches_signatures(&signatures).then(|| signatures.into())
    }

    /// Returns this form with the signatures that it and `forms` yield. Returns `None` for the compact
    /// form, or if the signatures' shards are too few or inconsistent.
    pub fn add_signatures(self: &Arc<Self>, forms: &[Arc<Self>]) -> Option<Arc<Self>> {
        if self.has_signatures() || self.is_compact() {
            return self.has_signatures().then(|| self.clone());
        }
        Some(self.insert_signatures(&self.recover_signatures(forms)?))
    }

    /// Returns this thin form with `signatures`, if they are the ones that its header commits to.
    pub fn add_signature_bytes(&self, signatures: &[u8]) -> Option<Arc<Self>> {
        self.get_signature_branch()?;
        self.matches_signatures(signatures).then(|| self.insert_signatures(signatures))
    }

    fn matches_signatures(&self, signatures: &[u8]) -> bool {
        let header = &self.header.value;
        signatures.len() == self.get_signature_length()
            && header.get_signature_code().is_some_and(|code| {
                SignatureTree::new(code, signatures).get_root() == header.payload_digest
            })
    }

    fn insert_signatures(&self, signatures: &[u8]) -> Arc<Self> {
        let mut encoder = self.start_form(
            self.form,
            &self.encode_terminals(),
            SignatureColumn::Whole(signatures),
        );
        encoder.bytes.extend_from_slice(self.get_record_bytes());
        Arc::new(self.finish_form(encoder))
    }
}

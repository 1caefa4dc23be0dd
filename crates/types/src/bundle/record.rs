//! A bundle with all or part of its remittances, whichever encoding it was parsed from.
//!
//! The remittances of its version 3 payments are concatenated and coded as one. With a shard of
//! that, those payments are *detached*: their records have only their salt and their root.

use borsh::BorshDeserialize;

use super::tree::PaymentTree;
use super::{BUNDLE_OVERHEAD_BYTES, BundleSeed, check_payment_count};
use crate::coding::{
    Branch, Salt, ShardRoot, ShardTree, compute_roots, compute_salt, decode_branches, encode_proof,
    parse_proof, select_distinct_branches,
};
use crate::reference::REMITTANCE_DOMAIN;
use crate::request_record::{Content, MAX_PACKING_OVERHEAD_BYTES, RequestRecord, split_field};
use crate::request_size::{SIGNATURE_BYTES, check_size};
use crate::{
    DecodeError, Digest, Request, ShardCode, Signature, append_varint, encode_into, hash_each,
    parse_varint,
};

const WHOLE_TAG: u8 = 1;
const SHARD_TAG: u8 = 2;
const PROOF_TAG: u8 = 3;

/// What a bundle's record has of the coded remittances.
#[derive(Clone, Copy)]
pub(crate) enum BundleContent<'a> {
    /// The payments have them.
    Whole(ShardRoot),
    Shard {
        code: ShardCode,
        index: u8,
        branch: &'a [u8],
    },
    /// Enough shards to decode, each an index and a branch, which contradict some payment.
    Proof {
        code: ShardCode,
        branches: &'a [u8],
    },
}

impl<'a> BundleContent<'a> {
    pub fn append_encoding(&self, bytes: &mut Vec<u8>) {
        let (tag, branches) = match *self {
            Self::Whole(root) => return encode_into(bytes, &(WHOLE_TAG, root)),
            Self::Shard { branch, .. } => (SHARD_TAG, branch),
            Self::Proof { branches, .. } => (PROOF_TAG, branches),
        };
        bytes.push(tag);
        append_varint(bytes, branches.len());
        bytes.extend_from_slice(branches);
    }

    /// `shard` has the code and the index of a shard form. Other forms have only whole bundles.
    pub fn parse_encoding(
        rest: &mut &'a [u8],
        shard: Option<(ShardCode, u8)>,
    ) -> Result<Self, DecodeError> {
        let tag = u8::deserialize(rest)?;
        if tag == WHOLE_TAG {
            return Ok(Self::Whole(ShardRoot::deserialize(rest)?));
        }
        let length = parse_varint(rest)?;
        let bytes = split_field(rest, "the shards of a bundle", length)?;
        match (tag, shard.filter(|&(code, index)| usize::from(index) < code.get_shard_count())) {
            (SHARD_TAG, Some((code, index))) => Ok(Self::Shard { code, index, branch: bytes }),
            (PROOF_TAG, Some((code, _))) => Ok(Self::Proof { code, branches: bytes }),
            _ => Err(DecodeError(format!("the content of a bundle has the invalid tag {tag}"))),
        }
    }

    pub fn get_code(&self) -> ShardCode {
        match *self {
            Self::Whole(ShardRoot { code, .. })
            | Self::Shard { code, .. }
            | Self::Proof { code, .. } => code,
        }
    }
}

#[derive(Clone)]
pub(crate) struct BundleRecord<'a> {
    pub seed: BundleSeed,
    pub content: BundleContent<'a>,
    pub signature: Signature,
    pub payments: Vec<RequestRecord<'a>>,
    /// The request digest of each payment.
    pub digests: Vec<Digest>,
}

impl<'a> BundleRecord<'a> {
    /// Returns an unsigned record, whose root is zero.
    pub fn from_payments(
        code: ShardCode,
        seed: BundleSeed,
        payments: &'a [Request],
    ) -> Result<Self, DecodeError> {
        let record = Self {
            seed,
            content: BundleContent::Whole(ShardRoot { code, node: Default::default() }),
            signature: Signature::default(),
            payments: payments.iter().map(Request::get_record).collect(),
            digests: payments.iter().map(|payment| payment.digest).collect(),
        };
        record.check_payments().map(|()| record)
    }

    pub fn create_payment_tree(&self) -> PaymentTree {
        PaymentTree::new(&self.seed, &self.digests)
    }

    /// Checks all that needs no hash.
    pub fn check_payments(&self) -> Result<(), DecodeError> {
        check_payment_count(self.payments.len())?;
        check_size(self.get_request_length())?;
        let (first, code) = (&self.payments[0].fields, self.content.get_code());
        let is_whole = matches!(self.content, BundleContent::Whole(_));
        for (index, payment) in self.payments.iter().enumerate() {
            let fields = &payment.fields;
            let cause = if (fields.cluster_id, fields.id.terminal)
                != (first.cluster_id, first.id.terminal)
            {
                "another cluster_id or terminal than payment 0"
            } else if !fields.operation.can_be_bundled() {
                "an administrative operation"
            } else if payment.get_code().is_some_and(|payment_code| payment_code != code) {
                "another shard_count than the bundle"
            } else if payment.get_code().is_some() && payment.is_whole() != is_whole {
                "another kind of content than the bundle"
            } else {
                continue;
            };
            return Err(DecodeError(format!("payment {index} of a bundle has {cause}")));
        }
        Ok(())
    }

    /// Returns the length of the bundle as its terminal sends it.
    pub fn get_request_length(&self) -> usize {
        let get_length = |payment: &RequestRecord| payment.get_plain_length() - SIGNATURE_BYTES;
        BUNDLE_OVERHEAD_BYTES + self.payments.iter().map(get_length).sum::<usize>()
    }

    fn list_coded_payments(&self) -> impl Iterator<Item = &RequestRecord<'a>> {
        self.payments.iter().filter(|payment| payment.get_code().is_some())
    }

    fn get_coded_length(&self) -> usize {
        self.list_coded_payments().map(|payment| payment.fields.remittance_length as usize).sum()
    }

    /// Returns the lengths of the record with one shard, and of its longest form.
    pub fn get_record_lengths(&self) -> (usize, usize) {
        let (code, coded_length) = (self.content.get_code(), self.get_coded_length());
        let uncoded_length = size_of::<u32>() + self.get_request_length() - coded_length;
        let proof_length = code.get_proof_length(coded_length);
        (
            uncoded_length + code.get_branch_length(coded_length),
            uncoded_length + proof_length + MAX_PACKING_OVERHEAD_BYTES * (1 + self.payments.len()),
        )
    }

    fn list_coded_remittances(&self) -> Vec<&'a [u8]> {
        self.list_coded_payments().filter_map(RequestRecord::get_remittance).collect()
    }

    /// Requires a whole record.
    pub fn encode_remittances(&self, code: ShardCode, tree: &PaymentTree) -> ShardTree {
        ShardTree::with_salt(code, tree.shard_salt, &self.list_coded_remittances().concat())
    }

    /// Returns the shards of a whole record, if its terminal has signed their root under `code`.
    pub fn create_tree(&self, code: ShardCode) -> Option<ShardTree> {
        let BundleContent::Whole(root) = self.content else { return None };
        Some(self.encode_remittances(code, &self.create_payment_tree()))
            .filter(|tree| tree.get_root() == root)
    }

    /// Returns the payments of a whole record as they accompany a shard.
    pub fn detach_payments(&self) -> Vec<RequestRecord<'a>> {
        let mut digests = hash_each(REMITTANCE_DOMAIN, &self.list_coded_remittances()).into_iter();
        let detach_payment = |payment: &RequestRecord<'a>| {
            let mut payment = payment.clone();
            if let Content::Whole { root: Some(root), .. } = payment.content
                && let Some(digest) = digests.next()
            {
                let salt = compute_salt(&payment.fields.id, &digest);
                payment.content = Content::Detached { salt, root };
            }
            payment
        };
        self.payments.iter().map(detach_payment).collect()
    }

    /// Returns the payments, each with its part of the `decoded` shards if it has signed that part.
    fn attach_remittances(&self, mut decoded: &'a [u8]) -> Vec<RequestRecord<'a>> {
        let attach_remittance = |payment: &RequestRecord<'a>| {
            let mut payment = payment.clone();
            if let Content::Detached { salt, root } = payment.content
                && let Some(remittance) =
                    decoded.split_off(..payment.fields.remittance_length as usize)
                && payment.has_remittance(&salt, remittance)
            {
                payment.content = Content::Whole { remittance, root: Some(root) };
            }
            payment
        };
        self.payments.iter().map(attach_remittance).collect()
    }

    fn get_branch(&self, salt: Salt) -> Option<Branch<'a>> {
        let BundleContent::Shard { code, index, branch } = self.content else { return None };
        Some(Branch { code, salt, index, bytes: branch })
    }

    /// Returns the root to which the content leads. For a proof, it decodes the shards into
    /// `buffer`, and also returns the payments: those that the shards contradict stay detached.
    pub fn open_content<'b>(
        &self,
        tree: &PaymentTree,
        buffer: &'b mut Vec<u8>,
    ) -> Result<(ShardRoot, Option<Vec<RequestRecord<'b>>>), DecodeError>
    where
        'a: 'b,
    {
        let (code, coded_length) = (self.content.get_code(), self.get_coded_length());
        let check_length = |bytes: &[u8], expected: usize| {
            (bytes.len() == expected).then_some(()).ok_or_else(|| {
                let actual = bytes.len();
                DecodeError(format!("a bundle's shards have {actual} bytes, expected {expected}"))
            })
        };
        match self.content {
            BundleContent::Whole(root) => Ok((root, None)),
            BundleContent::Shard { branch, .. } => {
                check_length(branch, code.get_branch_length(coded_length))?;
                Ok((compute_roots(self.get_branch(tree.shard_salt).as_slice())[0], None))
            }
            BundleContent::Proof { branches, .. } => {
                check_length(branches, code.get_proof_length(coded_length))?;
                let (root, branches) = parse_proof(code, tree.shard_salt, branches)?;
                *buffer = decode_branches(&branches, coded_length);
                let payments = BundleRecord::attach_remittances(self, buffer);
                if payments.iter().all(RequestRecord::is_whole) {
                    return Err(DecodeError("the shards of a proof yield every remittance".into()));
                }
                Ok((root, Some(payments)))
            }
        }
    }

    /// Returns what the terminal has signed. Fails if the record contradicts itself.
    pub fn compute_digest(&self) -> Result<Digest, DecodeError> {
        self.check_payments()?;
        let tree = self.create_payment_tree();
        Ok(tree.compute_digest(self.open_content(&tree, &mut Vec::new())?.0))
    }

    /// Combines verified `records` of one bundle into a whole record or a proof, whose content is in
    /// `buffer`. Returns `None` if they have too few distinct shards.
    pub fn combine_records(records: &[&Self], buffer: &'a mut Vec<u8>) -> Option<Self> {
        let is_complete = |record: &&&Self| !matches!(record.content, BundleContent::Shard { .. });
        if let Some(&complete) = records.iter().find(is_complete) {
            return Some(complete.clone());
        }
        let first = *records.first()?;
        let salt = first.create_payment_tree().shard_salt;
        let branches =
            select_distinct_branches(records.iter().filter_map(|record| record.get_branch(salt)))?;
        *buffer = decode_branches(&branches, first.get_coded_length());
        let decoded_length = buffer.len();
        buffer.extend(encode_proof(&branches));
        let (decoded, proof) = buffer.split_at(decoded_length);
        let payments = first.attach_remittances(decoded);
        Some(if payments.iter().all(RequestRecord::is_whole) {
            let content = BundleContent::Whole(compute_roots(&branches[..1])[0]);
            Self { content, payments, digests: first.digests.clone(), ..*first }
        } else {
            let content = BundleContent::Proof { code: branches[0].code, branches: proof };
            Self { content, ..first.clone() }
        })
    }
}

//! A signed request with all or part of its remittance, whichever encoding it was parsed from.

use borsh::BorshDeserialize;

use crate::coding::{
    Branch, Salt, ShardRoot, ShardTree, compute_roots, compute_salt, decode_branches,
};
use crate::hash::HashQueue;
use crate::reference::REMITTANCE_DOMAIN;
use crate::request_size::{SIGNATURE_BYTES, check_size};
use crate::{
    CompactRequest, DecodeError, Digest, Micros, Operation, PublicKey, Request, RequestId,
    SHARD_ROOT_BYTES, ShardCode, Signature, encode_into, hash_each, hash_remittance,
};

/// Bounds the copies that parallel hashing makes, so that they stay in the cache.
const HASH_GROUP_LENGTH: usize = 32;
/// The most by which packing lengthens a plain record (2 bytes) and its batch's preamble (2 bytes).
const MAX_PACKING_OVERHEAD_BYTES: usize = 4;

/// What a record has of its remittance.
#[derive(Clone, Copy)]
pub(crate) enum Content<'a> {
    /// The remittance, and the root of a version 3 request.
    Whole {
        remittance: &'a [u8],
        root: Option<ShardRoot>,
    },
    Shard(Branch<'a>),
    /// Enough shards to decode, each an index and a branch, which yield another remittance.
    Proof {
        code: ShardCode,
        salt: Salt,
        branches: &'a [u8],
    },
}

/// The fields that every version of a request starts with, except the version.
#[derive(Clone, borsh::BorshSerialize)]
pub(crate) struct RequestFields {
    pub cluster_id: Digest,
    pub id: RequestId,
    pub operation: Operation,
    pub remittance_length: u32,
}

#[derive(Clone)]
pub(crate) struct RequestRecord<'a> {
    pub fields: RequestFields,
    pub content: Content<'a>,
    pub signature: Signature,
}

/// Removes the first `length` bytes from `rest`.
pub(crate) fn split_field<'a>(
    rest: &mut &'a [u8],
    name: &str,
    length: usize,
) -> Result<&'a [u8], DecodeError> {
    let actual = rest.len();
    rest.split_off(..length)
        .ok_or_else(|| DecodeError(format!("{name} has {actual} bytes, expected {length}")))
}

impl<'a> RequestRecord<'a> {
    /// Returns the record of an unsigned request, which has version 3 if there is a `code`.
    pub fn new(
        cluster_id: &Digest,
        id: RequestId,
        operation: Operation,
        remittance: &'a [u8],
        code: Option<ShardCode>,
    ) -> Self {
        let remittance_length = remittance.len() as u32;
        let root = code.map(|code| ShardTree::new(code, &id, remittance).get_root());
        Self {
            fields: RequestFields { cluster_id: *cluster_id, id, operation, remittance_length },
            content: Content::Whole { remittance, root },
            signature: Signature::default(),
        }
    }

    /// Parses a request as its terminal sends it.
    pub fn parse_request(encoding: &'a [u8]) -> Result<Self, DecodeError> {
        Self::parse_encoding(encoding, None)
    }

    /// Skips the operation if it is known, because decoding a reference allocates and validates it.
    pub fn parse_encoding(
        encoding: &'a [u8],
        known_operation: Option<&Operation>,
    ) -> Result<Self, DecodeError> {
        check_size(encoding.len())?;
        let (mut rest, mut signature) =
            encoding.split_at(encoding.len().saturating_sub(SIGNATURE_BYTES));
        let (version, cluster_id): (u8, Digest) = BorshDeserialize::deserialize(&mut rest)?;
        let id = if version == 1 {
            // Stored batches may hold any creation time, so none of its bits is a flag here.
            let (terminal, created_at) = <(PublicKey, Micros)>::deserialize(&mut rest)?;
            RequestId::new(terminal, created_at)
        } else {
            RequestId::deserialize(&mut rest)?
        };
        if !matches!((version, id.nonce), (1 | 3, _) | (2, 1..)) {
            return Err(DecodeError(format!(
                "request version is {version}, expected 1 without a nonce, 2 with one, or 3"
            )));
        }
        let operation = match known_operation {
            Some(operation) => {
                rest = &rest[borsh::object_length(operation)?..];
                operation.clone()
            }
            None => Operation::deserialize(&mut rest)?,
        };
        let remittance_length = u32::deserialize(&mut rest)?;
        let root_length = if version == 3 { SHARD_ROOT_BYTES } else { 0 };
        let (remittance, mut root) = rest.split_at(rest.len().saturating_sub(root_length));
        if remittance.len() != remittance_length as usize {
            return Err(DecodeError(format!(
                "remittance has {} bytes, expected {remittance_length}",
                remittance.len()
            )));
        }
        let root = (version == 3).then(|| ShardRoot::deserialize(&mut root)).transpose()?;
        Ok(Self {
            fields: RequestFields { cluster_id, id, operation, remittance_length },
            content: Content::Whole { remittance, root },
            signature: Signature::deserialize(&mut signature)?,
        })
    }

    /// Returns the code of a version 3 request.
    pub fn get_code(&self) -> Option<ShardCode> {
        match self.content {
            Content::Whole { root, .. } => root.map(|root| root.code),
            Content::Shard(Branch { code, .. }) | Content::Proof { code, .. } => Some(code),
        }
    }

    fn get_version(&self) -> u8 {
        match (self.get_code(), self.fields.id.nonce) {
            (None, 0) => 1,
            (None, _) => 2,
            (Some(_), _) => 3,
        }
    }

    /// Returns the length of the request as its terminal sends it.
    pub fn get_request_length(&self) -> usize {
        let field_bytes = borsh::object_length(&self.fields).expect("a length fits usize");
        let root_bytes = self.get_code().map_or(0, |_| SHARD_ROOT_BYTES);
        1 + field_bytes + self.fields.remittance_length as usize + root_bytes + SIGNATURE_BYTES
    }

    /// Returns the length in a plain full form, which has a length prefix.
    pub fn get_plain_length(&self) -> usize {
        size_of::<u32>() + self.get_request_length()
    }

    /// Returns the plain length with the remittance replaced by `content_length(code, branch_length)` bytes.
    fn get_coded_length(&self, content_length: impl Fn(ShardCode, usize) -> usize) -> usize {
        let length = self.fields.remittance_length as usize;
        let coded_length =
            self.get_code().map(|code| content_length(code, code.get_branch_length(length)));
        self.get_plain_length() - length + coded_length.unwrap_or(length)
    }

    /// See [`Request::get_shard_record_length`].
    pub fn get_shard_record_length(&self) -> usize {
        self.get_coded_length(|_, branch_length| branch_length)
    }

    /// Returns an upper bound for the record in any form. A proof is the longest.
    pub fn get_max_record_length(&self) -> usize {
        self.get_coded_length(|code, branch_length| {
            code.get_data_shard_count() * (1 + branch_length)
        }) + MAX_PACKING_OVERHEAD_BYTES
    }

    /// Only version 1 can encode every creation time.
    pub fn check_id(&self) -> Result<(), DecodeError> {
        let id = self.fields.id;
        if self.get_version() != 1 && !id.has_unambiguous_encoding() {
            return Err(DecodeError(format!(
                "created_at is {}, expected less than 2^56",
                id.created_at
            )));
        }
        Ok(())
    }

    /// Returns the request of a whole record, whose request digest is `digest`.
    pub fn create_request(&self, digest: Digest) -> Option<Request> {
        let Content::Whole { remittance, root } = self.content else { return None };
        let mut bytes = Vec::with_capacity(self.get_request_length());
        encode_into(&mut bytes, &(self.get_version(), &self.fields));
        bytes.extend_from_slice(remittance);
        root.iter().for_each(|root| encode_into(&mut bytes, root));
        bytes.extend_from_slice(&self.signature.0);
        Some(Request::from_parts(self.create_compact_request(digest), bytes.into()))
    }

    pub fn create_compact_request(&self, digest: Digest) -> CompactRequest {
        CompactRequest { id: self.fields.id, digest, operation: self.fields.operation.clone() }
    }

    /// Returns the shards of a whole record, if its terminal has signed their root under `code`.
    pub fn create_tree(&self, code: ShardCode) -> Option<ShardTree> {
        let Content::Whole { remittance, root: Some(root) } = self.content else { return None };
        Some(ShardTree::new(code, &self.fields.id, remittance))
            .filter(|tree| tree.get_root() == root)
    }

    /// Returns the remittance that `branches` yield, if it is the one that the terminal has signed.
    pub fn decode_remittance(&self, branches: &[Branch]) -> Option<Vec<u8>> {
        let remittance = decode_branches(branches, self.fields.remittance_length as usize);
        let digest = hash_remittance(&remittance);
        (compute_salt(&self.fields.id, &digest) == branches[0].salt
            && self.fields.operation.check_remittance_digest(digest).is_ok())
        .then_some(remittance)
    }

    fn verify_proof(
        &self,
        code: ShardCode,
        salt: &Salt,
        branches: &[u8],
    ) -> Result<ShardRoot, DecodeError> {
        let chunks = branches.chunks(branches.len() / code.get_data_shard_count());
        let branches: Vec<_> = chunks
            .map(|chunk| Branch { code, salt: *salt, index: chunk[0], bytes: &chunk[1..] })
            .collect();
        if !branches.is_sorted_by(|left, right| left.index < right.index)
            || branches.iter().any(|branch| usize::from(branch.index) >= code.get_shard_count())
        {
            return Err(DecodeError("a proof's indexes must ascend below shard_count".into()));
        }
        let roots = compute_roots(&branches);
        if roots.iter().any(|root| *root != roots[0]) {
            return Err(DecodeError("the shards of a proof have different roots".into()));
        }
        match self.decode_remittance(&branches) {
            Some(_) => Err(DecodeError("the shards of a proof yield the remittance".into())),
            None => Ok(roots[0]),
        }
    }

    pub fn get_branch(&self) -> Option<Branch<'a>> {
        if let Content::Shard(branch) = self.content { Some(branch) } else { None }
    }

    /// Returns the remittance, if the salt or the operation depends on its digest.
    fn get_hashed_remittance(&self) -> Option<&'a [u8]> {
        let Content::Whole { remittance, root } = self.content else { return None };
        (root.is_some() || self.fields.operation.get_remittance_digest().is_some())
            .then_some(remittance)
    }

    /// See [`compute_digests`].
    pub fn compute_digest(&self) -> Result<Digest, DecodeError> {
        Ok(compute_digests(std::slice::from_ref(self))?[0])
    }
}

/// Returns the request digests of one batch's `records`. Fails if a content contradicts its fields.
pub(crate) fn compute_digests(records: &[RequestRecord]) -> Result<Vec<Digest>, DecodeError> {
    let mut digests = Vec::with_capacity(records.len());
    let mut queue = HashQueue::new(records.len().min(HASH_GROUP_LENGTH), 1024);
    for group in records.chunks(HASH_GROUP_LENGTH) {
        let remittances =
            Vec::from_iter(group.iter().filter_map(RequestRecord::get_hashed_remittance));
        let mut remittance_digests = hash_each(REMITTANCE_DOMAIN, &remittances).into_iter();
        let branches = Vec::from_iter(group.iter().filter_map(RequestRecord::get_branch));
        let mut roots = compute_roots(&branches).into_iter();
        for record in group {
            let fields = (record.get_version(), &record.fields);
            let digest = record.get_hashed_remittance().and_then(|_| remittance_digests.next());
            digest
                .map(|digest| record.fields.operation.check_remittance_digest(digest))
                .transpose()?;
            let commitment = match record.content {
                Content::Whole { remittance, root: None } => {
                    queue.add_message("request", |bytes| {
                        encode_into(bytes, &fields);
                        bytes.extend_from_slice(remittance);
                    });
                    continue;
                }
                Content::Whole { root, .. } => {
                    digest.map(|digest| compute_salt(&record.fields.id, &digest)).zip(root)
                }
                Content::Shard(branch) => Some(branch.salt).zip(roots.next()),
                Content::Proof { code, salt, branches } => {
                    Some((salt, record.verify_proof(code, &salt, branches)?))
                }
            };
            let commitment = commitment.expect("each remittance and branch has been hashed");
            queue.add_message("coded-request", |bytes| encode_into(bytes, &(fields, commitment)));
        }
        digests.extend(queue.take_digests());
    }
    Ok(digests)
}

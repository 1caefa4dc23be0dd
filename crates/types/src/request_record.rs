//! A signed request with all or part of its remittance, whichever encoding it was parsed from.

use borsh::BorshDeserialize;

use crate::bundle::{BUNDLE_VERSION, EXTRACTED_VERSION, PaymentPath, parse_bundle_body};
use crate::coding::{
    Branch, Salt, ShardRoot, ShardTree, compute_roots, compute_salt, decode_branches, encode_proof,
    parse_proof, select_distinct_branches,
};
use crate::hash::HashQueue;
use crate::reference::REMITTANCE_DOMAIN;
use crate::request::RequestKind;
use crate::request_size::{SIGNATURE_BYTES, check_size};
use crate::{
    CompactRequest, DecodeError, Digest, Micros, Operation, PublicKey, Request, RequestId,
    SHARD_ROOT_BYTES, ShardCode, Signature, encode_into, hash_each, hash_remittance,
};

/// Bounds the copies that parallel hashing makes, so that they stay in the cache.
const HASH_GROUP_LENGTH: usize = 32;
/// The most by which packing lengthens a plain record (2 bytes) and its batch's preamble (2 bytes).
pub(crate) const MAX_PACKING_OVERHEAD_BYTES: usize = 4;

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
    /// A version 3 payment beside a shard of its bundle.
    Detached {
        salt: Salt,
        root: ShardRoot,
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

/// Checks the size of a request, and returns what precedes its signature, and that.
pub(crate) fn split_signature(encoding: &[u8]) -> Result<(&[u8], Signature), DecodeError> {
    check_size(encoding.len())?;
    let (body, mut signature) = encoding.split_at(encoding.len().saturating_sub(SIGNATURE_BYTES));
    Ok((body, Signature::deserialize(&mut signature)?))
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

    /// Parses the bytes of any [`Request`]. For a bundle it returns the first payment.
    pub fn parse_request(encoding: &'a [u8]) -> Result<Self, DecodeError> {
        let (mut body, signature) = split_signature(encoding)?;
        match body {
            [BUNDLE_VERSION, rest @ ..] => return Ok(parse_bundle_body(rest)?.2.swap_remove(0)),
            [EXTRACTED_VERSION, ..] => drop(<(u8, PaymentPath)>::deserialize(&mut body)?),
            _ => {}
        }
        Self::parse_body(body, signature, None)
    }

    /// Parses a single request as its terminal sends it.
    pub fn parse_single_request(encoding: &'a [u8]) -> Result<Self, DecodeError> {
        let (body, signature) = split_signature(encoding)?;
        Self::parse_body(body, signature, None)
    }

    /// Skips the operation if it is known, because decoding a reference allocates and validates it.
    pub fn parse_body(
        mut rest: &'a [u8],
        signature: Signature,
        known_operation: Option<&Operation>,
    ) -> Result<Self, DecodeError> {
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
            signature,
        })
    }

    /// Returns the code of a version 3 request.
    pub fn get_code(&self) -> Option<ShardCode> {
        match self.content {
            Content::Whole { root, .. } => root.map(|root| root.code),
            Content::Shard(Branch { code, .. }) | Content::Proof { code, .. } => Some(code),
            Content::Detached { root, .. } => Some(root.code),
        }
    }

    pub fn get_remittance(&self) -> Option<&'a [u8]> {
        if let Content::Whole { remittance, .. } = self.content { Some(remittance) } else { None }
    }

    pub fn is_whole(&self) -> bool {
        self.get_remittance().is_some()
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

    /// Returns the plain length with a coded remittance replaced by `get_content_length` bytes.
    fn get_coded_length(&self, get_content_length: fn(ShardCode, usize) -> usize) -> usize {
        let length = self.fields.remittance_length as usize;
        let coded_length = self.get_code().map(|code| get_content_length(code, length));
        self.get_plain_length() - length + coded_length.unwrap_or(length)
    }

    /// See [`Request::get_shard_record_length`].
    pub fn get_shard_record_length(&self) -> usize {
        self.get_coded_length(ShardCode::get_branch_length)
    }

    /// Returns an upper bound for the record in any form. A proof is the longest.
    pub fn get_max_record_length(&self) -> usize {
        self.get_coded_length(ShardCode::get_proof_length) + MAX_PACKING_OVERHEAD_BYTES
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

    /// Appends the request of a whole record, without its signature.
    pub fn append_body(&self, bytes: &mut Vec<u8>) {
        let Content::Whole { remittance, root } = self.content else { return };
        encode_into(bytes, &(self.get_version(), &self.fields));
        bytes.extend_from_slice(remittance);
        root.iter().for_each(|root| encode_into(bytes, root));
    }

    /// Returns the request of a whole record, whose request digest is `digest`.
    pub fn create_request(&self, digest: Digest) -> Option<Request> {
        self.is_whole().then(|| {
            let mut bytes = Vec::with_capacity(self.get_request_length());
            self.append_body(&mut bytes);
            bytes.extend_from_slice(&self.signature.0);
            Request::from_parts(
                self.create_compact_request(digest),
                bytes.into(),
                RequestKind::Single,
            )
        })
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

    /// Returns whether the terminal has signed `remittance`, given that it has signed `salt`.
    pub fn has_remittance(&self, salt: &Salt, remittance: &[u8]) -> bool {
        let digest = hash_remittance(remittance);
        compute_salt(&self.fields.id, &digest) == *salt
            && self.fields.operation.check_remittance_digest(digest).is_ok()
    }

    /// Returns the remittance that `branches` yield, if it is the one that the terminal has signed.
    fn decode_remittance(&self, branches: &[Branch]) -> Option<Vec<u8>> {
        Some(decode_branches(branches, self.fields.remittance_length as usize))
            .filter(|remittance| self.has_remittance(&branches[0].salt, remittance))
    }

    fn verify_proof(
        &self,
        code: ShardCode,
        salt: Salt,
        bytes: &[u8],
    ) -> Result<ShardRoot, DecodeError> {
        let (root, branches) = parse_proof(code, salt, bytes)?;
        match self.decode_remittance(&branches) {
            Some(_) => Err(DecodeError("the shards of a proof yield the remittance".into())),
            None => Ok(root),
        }
    }

    /// Combines `records` of one request into a whole record or a proof, whose content is in
    /// `buffer`. Returns `None` if they have too few distinct shards.
    pub fn combine_records(records: &[&Self], buffer: &'a mut Vec<u8>) -> Option<Self> {
        let mut signatures = records.iter().map(|record| record.signature);
        let signature =
            signatures.find(|&signature| signature != Signature::default()).unwrap_or_default();
        let first = Self { signature, ..Self::clone(records.first()?) };
        if let Some(complete) = records.iter().find(|record| record.get_branch().is_none()) {
            return Some(Self { content: complete.content, ..first });
        }
        let branches =
            select_distinct_branches(records.iter().filter_map(|record| record.get_branch()))?;
        let content = if let Some(remittance) = first.decode_remittance(&branches) {
            *buffer = remittance;
            Content::Whole { remittance: buffer, root: compute_roots(&branches[..1]).pop() }
        } else {
            *buffer = encode_proof(&branches);
            Content::Proof { code: branches[0].code, salt: branches[0].salt, branches: buffer }
        };
        Some(Self { content, ..first })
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
                    Some((salt, record.verify_proof(code, salt, branches)?))
                }
                Content::Detached { salt, root } => Some((salt, root)),
            };
            let commitment = commitment.expect("each remittance and branch has been hashed");
            queue.add_message("coded-request", |bytes| encode_into(bytes, &(fields, commitment)));
        }
        digests.extend(queue.take_digests());
    }
    Ok(digests)
}

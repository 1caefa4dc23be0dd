//! Signed client requests.

use std::borrow::Borrow;
use std::fmt;
use std::ops::Deref;

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;

use crate::coding::TreeCache;
use crate::encoding::implement_borsh_as_bytes;
use crate::request_record::{Content, RequestRecord};
use crate::request_size::{MAX_REQUEST_BYTES, check_size};
use crate::{
    BankAction, Committee, DecodeError, Digest, MAX_REFERENCE_BYTES, MAX_TERMS_BYTES, Micros,
    NONCE_BYTES, Operation, RequestId, SHARD_ROOT_BYTES, ShardCode, Signable, Signature,
    SignatureCheck, Signer,
};

/// The encoded size of a transfer without a nonce, a reference and remittance bytes.
pub const TRANSFER_OVERHEAD_BYTES: usize = 162;
/// The text that fits any transfer. A reference adds a length, its text, a digest and terms.
pub const MAX_REMITTANCE_BYTES: usize = MAX_REQUEST_BYTES
    - crate::MAX_ENVELOPE_OVERHEAD_BYTES
    - TRANSFER_OVERHEAD_BYTES
    - NONCE_BYTES
    - (4 + MAX_REFERENCE_BYTES + 32 + MAX_TERMS_BYTES);

const CLUSTER_ID_RANGE: std::ops::Range<usize> = 1..33;

/// All that execution reads of a request. It cannot be verified without the request's bytes.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct CompactRequest {
    pub id: RequestId,
    /// Covers every byte of the request but the signature.
    pub digest: Digest,
    pub operation: Operation,
}

impl CompactRequest {
    /// Returns how many signatures [`Request::add_checks`] appends.
    pub fn count_signatures(&self) -> usize {
        match &self.operation {
            Operation::Consortium(request) => {
                let proofs = request.proposal.action.list_proof_checks(&Digest::default());
                1 + request.approvals.len() + proofs.len()
            }
            Operation::Return(credit_return) => 1 + credit_return.signatures.len(),
            operation
                if matches!(operation.get_bank_action(), Some(BankAction::EnrolApproved(_))) =>
            {
                3
            }
            operation => 1 + usize::from(operation.get_enrolment().is_some()),
        }
    }

    /// See [`Request::add_checks`]. `signature` is the terminal's.
    pub(crate) fn add_signature_checks(
        &self,
        signature: Signature,
        cluster_id: &Digest,
        checks: &mut Vec<SignatureCheck>,
    ) {
        checks.push(SignatureCheck { key: self.id.terminal, digest: self.digest, signature });
        if let Operation::Consortium(request) = &self.operation {
            let digest = request.proposal.compute_digest(cluster_id);
            checks.extend(request.approvals.iter().map(|approval| SignatureCheck {
                key: approval.key,
                digest,
                signature: approval.signature,
            }));
            checks.extend(request.proposal.action.list_proof_checks(cluster_id));
        }
        if let Operation::Return(credit_return) = &self.operation {
            checks.extend(credit_return.list_checks(cluster_id));
        }
        if let Some(enrolment) = self.operation.get_enrolment() {
            checks.push(enrolment.create_check(cluster_id));
            if let Some(BankAction::EnrolApproved(approved)) = self.operation.get_bank_action() {
                checks.push(approved.create_check(cluster_id));
            }
        }
    }
}

/// A parsed request that shares its encoding. Its signature is not necessarily verified.
#[derive(Clone)]
pub struct Request {
    compact: CompactRequest,
    bytes: Bytes,
    pub(crate) tree: TreeCache,
}

impl PartialEq for Request {
    fn eq(&self, other: &Self) -> bool {
        (&self.compact, &self.bytes) == (&other.compact, &other.bytes)
    }
}

impl Eq for Request {}

impl Deref for Request {
    type Target = CompactRequest;

    fn deref(&self) -> &CompactRequest {
        &self.compact
    }
}

impl Borrow<CompactRequest> for Request {
    fn borrow(&self) -> &CompactRequest {
        &self.compact
    }
}

implement_borsh_as_bytes!(Request);

impl fmt::Debug for Request {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "Request({:?}, {:?})", self.id, self.operation)
    }
}

impl Request {
    /// Creates and signs a request whose id has no nonce.
    pub fn sign(
        signer: &dyn Signer,
        cluster_id: &Digest,
        created_at: Micros,
        operation: Operation,
        remittance: &[u8],
    ) -> Result<Self, DecodeError> {
        Self::sign_with_nonce(signer, cluster_id, created_at, 0, operation, remittance)
    }

    /// Creates and signs a request of version 1 or 2, which no batch splits into shards.
    pub fn sign_with_nonce(
        signer: &dyn Signer,
        cluster_id: &Digest,
        created_at: Micros,
        nonce: u64,
        operation: Operation,
        remittance: &[u8],
    ) -> Result<Self, DecodeError> {
        let id = RequestId { terminal: signer.get_public_key(), created_at, nonce };
        Self::create_signed(cluster_id, None, id, operation, remittance, |digest| {
            Ok(signer.sign_digest(digest))
        })
    }

    /// Creates and signs a request, of version 3 if shards of its remittance save bytes.
    pub fn sign_for_committee(
        signer: &dyn Signer,
        committee: &Committee,
        created_at: Micros,
        nonce: u64,
        operation: Operation,
        remittance: &[u8],
    ) -> Result<Self, DecodeError> {
        let id = RequestId { terminal: signer.get_public_key(), created_at, nonce };
        let code = Some(committee.get_shard_code());
        Self::create_signed(&committee.cluster_id, code, id, operation, remittance, |digest| {
            Ok(signer.sign_digest(digest))
        })
    }

    /// Creates a request, of version 3 if shards under `code` save bytes and its root fits the size
    /// limit. `sign_digest` uses the key `id.terminal`.
    pub fn create_signed<E: From<DecodeError>>(
        cluster_id: &Digest,
        code: Option<ShardCode>,
        id: RequestId,
        operation: Operation,
        remittance: &[u8],
        sign_digest: impl FnOnce(&Digest) -> Result<Signature, E>,
    ) -> Result<Self, E> {
        let mut record = RequestRecord::new(cluster_id, id, operation, remittance, None);
        if code.is_some_and(|code| code.saves_bytes(remittance.len()))
            && record.get_request_length() + SHARD_ROOT_BYTES <= MAX_REQUEST_BYTES
        {
            record = RequestRecord::new(cluster_id, id, record.fields.operation, remittance, code);
        }
        check_size(record.get_request_length())?;
        record.check_id()?;
        let digest = record.compute_digest()?;
        record.signature = sign_digest(&digest)?;
        Ok(record.create_request(digest).expect("a new record is whole"))
    }

    /// Parses and hashes a request without copying it. See also [`Self::has_valid_root`].
    pub fn decode(bytes: Bytes) -> Result<Self, DecodeError> {
        let record = RequestRecord::parse_request(&bytes)?;
        Ok(Self::from_parts(record.create_compact_request(record.compute_digest()?), bytes))
    }

    pub(crate) fn get_record(&self) -> RequestRecord<'_> {
        let has_reference = matches!(self.operation, Operation::ReferencedTransfer(_));
        RequestRecord::parse_encoding(&self.bytes, has_reference.then_some(&self.operation))
            .expect("a request's own encoding is valid")
    }

    /// Returns false if the request has a root other than that of its remittance under `code`.
    /// This encodes the remittance, so only admission checks it. Its batch reuses the shards.
    pub fn has_valid_root(&self, code: ShardCode) -> bool {
        let record = self.get_record();
        record.get_code().is_none()
            || record.create_tree(code).map(|tree| self.tree.store_tree(tree)).is_some()
    }

    /// Frees the tree of [`Self::has_valid_root`], if another replica will encode the request.
    pub fn drop_tree(&self) {
        self.tree.take_tree();
    }

    /// Returns what this request counts towards [`crate::MAX_BATCH_BYTES`] in a coded batch.
    pub fn get_max_record_length(&self) -> usize {
        self.get_record().get_max_record_length()
    }

    /// Returns the length of this request in a shard form, before its fields are compressed.
    pub fn get_shard_record_length(&self) -> usize {
        self.get_record().get_shard_record_length()
    }

    /// Requires that `compact` was parsed from `bytes`.
    pub(crate) fn from_parts(compact: CompactRequest, bytes: Bytes) -> Self {
        Self { compact, bytes, tree: TreeCache::default() }
    }

    /// Returns the encoding.
    pub fn get_bytes(&self) -> &Bytes {
        &self.bytes
    }

    /// Returns the opaque remittance information.
    pub fn get_remittance(&self) -> &[u8] {
        match self.get_record().content {
            Content::Whole { remittance, .. } => remittance,
            Content::Shard(_) | Content::Proof { .. } => unreachable!("a request is whole"),
        }
    }

    /// Returns the terminal's signature.
    pub fn get_signature(&self) -> Signature {
        Signature(*self.bytes.last_chunk().expect("a request ends with a signature"))
    }

    /// Appends every signature that makes this request valid, approvals and proofs of possession
    /// included, so that execution verifies none. Returns false if the request names another cluster.
    #[must_use]
    pub fn add_checks(&self, cluster_id: &Digest, checks: &mut Vec<SignatureCheck>) -> bool {
        let names_cluster = self.bytes[CLUSTER_ID_RANGE] == cluster_id.0;
        if names_cluster {
            self.compact.add_signature_checks(self.get_signature(), cluster_id, checks);
        }
        names_cluster
    }
}

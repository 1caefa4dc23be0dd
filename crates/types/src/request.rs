//! Signed client requests.

use std::borrow::Borrow;
use std::fmt;
use std::ops::Deref;
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;

use crate::bundle::{
    BUNDLE_VERSION, Bundle, BundleContent, BundleRecord, EXTRACTED_VERSION, PaymentPath,
};
use crate::coding::TreeCache;
use crate::encoding::implement_borsh_as_bytes;
use crate::request_record::{RequestRecord, split_signature};
use crate::request_size::{MAX_REQUEST_BYTES, SIGNATURE_BYTES, check_size};
use crate::signed_record::SignedRecord;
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
    /// Returns how many signatures [`Request::add_checks`] appends if this request travels alone.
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

    /// Appends the signatures inside the operation.
    pub(crate) fn add_operation_checks(
        &self,
        cluster_id: &Digest,
        checks: &mut Vec<SignatureCheck>,
    ) {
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

#[derive(Clone)]
pub(crate) enum RequestKind {
    Single,
    /// A single request that this process has created. Its signature may be zero.
    Local,
    Bundle(Arc<Bundle>),
    /// A payment with the path to the digest of its bundle.
    Extracted {
        bundle_digest: Arc<Digest>,
        body_offset: u32,
    },
}

/// A parsed request that shares its encoding. Its signature is not necessarily verified.
///
/// A [bundle](Self::is_bundle) is one request, with the fields and the remittance of its first payment.
#[derive(Clone)]
pub struct Request {
    compact: CompactRequest,
    bytes: Bytes,
    pub(crate) kind: RequestKind,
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
        let request = record.create_request(digest).expect("a new record is whole");
        Ok(Self { kind: RequestKind::Local, ..request })
    }

    /// Returns whether [`Self::create_signed`] has created this request. Only then may a client sign
    /// it again: decoded bytes can name any key.
    pub fn is_local(&self) -> bool {
        matches!(self.kind, RequestKind::Local)
    }

    /// Returns this single request with `signature`.
    #[must_use]
    pub fn with_signature(&self, signature: Signature) -> Self {
        let bytes = [self.get_body(), &signature.0].concat();
        Self::from_parts(self.compact.clone(), bytes.into(), RequestKind::Single)
    }

    /// Parses and hashes a request. It copies only a bundle's payments. See also [`Self::has_valid_root`].
    pub fn decode(bytes: Bytes) -> Result<Self, DecodeError> {
        if bytes.first() == Some(&BUNDLE_VERSION) {
            return Self::decode_bundle(bytes);
        }
        let (mut body, signature) = split_signature(&bytes)?;
        let path = (body.first() == Some(&EXTRACTED_VERSION))
            .then(|| <(u8, PaymentPath)>::deserialize(&mut body))
            .transpose()?;
        let record = RequestRecord::parse_body(body, signature, None)?;
        let compact = record.create_compact_request(record.compute_digest()?);
        let kind = match path {
            Some((_, path)) => RequestKind::Extracted {
                bundle_digest: path.compute_bundle_digest(&compact.digest)?.into(),
                body_offset: (bytes.len() - SIGNATURE_BYTES - body.len()) as u32,
            },
            None => RequestKind::Single,
        };
        Ok(Self::from_parts(compact, bytes, kind))
    }

    /// Returns the bytes that the request digest covers.
    pub(crate) fn get_body(&self) -> &[u8] {
        let offset = match self.kind {
            RequestKind::Single | RequestKind::Local => 0,
            RequestKind::Bundle(ref bundle) => return bundle.payments[0].get_body(),
            RequestKind::Extracted { body_offset, .. } => body_offset as usize,
        };
        &self.bytes[offset..self.bytes.len() - SIGNATURE_BYTES]
    }

    pub(crate) fn get_record(&self) -> RequestRecord<'_> {
        let has_reference = matches!(self.operation, Operation::ReferencedTransfer(_));
        let operation = has_reference.then_some(&self.operation);
        RequestRecord::parse_body(self.get_body(), self.get_signature(), operation)
            .expect("a request's own encoding is valid")
    }

    pub(crate) fn get_signed_record(&self) -> SignedRecord<'_> {
        let RequestKind::Bundle(bundle) = &self.kind else {
            return SignedRecord::Single(self.get_record());
        };
        SignedRecord::Bundle(BundleRecord {
            seed: bundle.seed,
            content: BundleContent::Whole(bundle.root),
            signature: self.get_signature(),
            payments: bundle.payments.iter().map(Self::get_record).collect(),
            digests: bundle.payments.iter().map(|payment| payment.digest).collect(),
        })
    }

    /// Returns whether a lane may order the request: every root must be that of its remittances under
    /// `code`. An extracted payment lacks the remittances under its bundle's root, so it never passes.
    /// This encodes the remittances, so only admission checks it. The batch reuses the shards.
    pub fn has_valid_root(&self, code: ShardCode) -> bool {
        let record = self.get_signed_record();
        let has_own_root = |payment: &RequestRecord| {
            payment.get_code().is_none() || payment.create_tree(code).is_some()
        };
        !matches!(self.kind, RequestKind::Extracted { .. })
            && record.get_bundle().is_none_or(|bundle| bundle.payments.iter().all(has_own_root))
            && (record.get_domain().1.is_none()
                || record.create_tree(code).map(|tree| self.tree.store_tree(tree)).is_some())
    }

    /// Returns whether only padding explains the size of an operation. See [`Operation::is_oversized`].
    pub fn has_oversized_operation(&self, member_count: usize) -> bool {
        self.list_payments().iter().any(|payment| payment.operation.is_oversized(member_count))
    }

    /// Returns what the request counts against rate limits: the signatures that its payments have alone.
    pub fn count_signatures(&self) -> usize {
        self.list_payments().iter().map(|payment| payment.compact.count_signatures()).sum()
    }

    /// Frees the tree of [`Self::has_valid_root`], if another replica will encode the request.
    pub fn drop_tree(&self) {
        self.tree.take_tree();
    }

    /// Returns what this request counts towards [`crate::MAX_BATCH_BYTES`] in a coded batch.
    pub fn get_max_record_length(&self) -> usize {
        self.get_signed_record().get_max_record_length()
    }

    /// Returns the length of this request in a shard form, before its fields are compressed.
    pub fn get_shard_record_length(&self) -> usize {
        self.get_signed_record().get_shard_record_length()
    }

    /// Requires that `compact` was parsed from `bytes`.
    pub(crate) fn from_parts(compact: CompactRequest, bytes: Bytes, kind: RequestKind) -> Self {
        Self { compact, bytes, kind, tree: TreeCache::default() }
    }

    /// Returns the encoding.
    pub fn get_bytes(&self) -> &Bytes {
        &self.bytes
    }

    /// Returns the opaque remittance information.
    pub fn get_remittance(&self) -> &[u8] {
        self.get_record().get_remittance().expect("a request is whole")
    }

    /// Returns the terminal's signature.
    pub fn get_signature(&self) -> Signature {
        Signature(*self.bytes.last_chunk().expect("a request ends with a signature"))
    }

    /// Returns what the terminal has signed: `digest`, or that of the bundle.
    pub fn get_signed_digest(&self) -> Digest {
        match &self.kind {
            RequestKind::Single | RequestKind::Local => self.digest,
            RequestKind::Bundle(bundle) => bundle.digest,
            RequestKind::Extracted { bundle_digest, .. } => **bundle_digest,
        }
    }

    /// Returns the claim that the terminal has signed this request, or the bundle that has it.
    pub fn create_signature_check(&self) -> SignatureCheck {
        let (key, digest) = (self.id.terminal, self.get_signed_digest());
        SignatureCheck { key, digest, signature: self.get_signature() }
    }

    /// Appends every signature that makes this request valid, approvals and proofs of possession
    /// included, so that execution verifies none. Returns false if the request names another cluster.
    #[must_use]
    pub fn add_checks(&self, cluster_id: &Digest, checks: &mut Vec<SignatureCheck>) -> bool {
        let names_cluster = self.get_body()[CLUSTER_ID_RANGE] == cluster_id.0;
        if names_cluster {
            checks.push(self.create_signature_check());
            for payment in self.list_payments() {
                payment.add_operation_checks(cluster_id, checks);
            }
        }
        names_cluster
    }
}

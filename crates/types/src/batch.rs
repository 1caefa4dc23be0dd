//! Batches: the links of a lane's hash chain.
//!
//! ```text
//! signed header | form, if the header is partial | controls | requests
//! ```
//!
//! In the full form a request is its length and its bytes. In the compact form it is a
//! [`CompactRequest`].

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::encoding::implement_borsh_as_bytes;
use crate::request::{SIGNATURE_BYTES, get_signature};
use crate::{
    BatchHeader, Committee, CompactRequest, Control, DecodeError, Digest, Hasher, Keyring, Micros,
    PartialReplication, ReplicaId, ReplicaSet, Request, SignatureCheck, Signed, Tip, encode,
    encode_into, hash_bytes, hash_value,
};

/// The largest encoded batch.
pub const MAX_BATCH_BYTES: usize = 1024 * 1024;
/// The most control records in one batch. Execution verifies them, so their number is small.
pub const MAX_BATCH_CONTROLS: usize = 4;
/// The compact form of a transfer with a nonce and without a reference.
pub const COMPACT_TRANSFER_BYTES: usize = 101;

const LENGTH_PREFIX_BYTES: usize = 4;

/// Names one batch. The digest covers the header and its signature.
#[derive(
    Debug,
    Clone,
    Copy,
    PartialEq,
    Eq,
    PartialOrd,
    Ord,
    Hash,
    BorshSerialize,
    BorshDeserialize,
    Serialize,
    Deserialize,
)]
pub struct BatchId {
    pub lane: ReplicaId,
    pub position: u64,
    pub digest: Digest,
}

impl BatchId {
    /// Returns the tip that ends at this batch.
    pub fn get_tip(&self) -> Tip {
        Tip { position: self.position, digest: self.digest }
    }
}

/// How much of its requests a copy of a batch has.
#[derive(
    Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, BorshSerialize, BorshDeserialize,
)]
pub enum BatchForm {
    /// What execution reads. Only a partially replicated batch has this form.
    Compact,
    /// The requests as their terminals signed them.
    Full,
}

/// One form of a parsed batch, which matches its header. A full form also matches the header's
/// compact digest. Its signatures are not necessarily verified. The public fields are equal in
/// both forms.
#[derive(Clone, PartialEq, Eq)]
pub struct Batch {
    pub id: BatchId,
    pub header: Signed<BatchHeader>,
    pub controls: Vec<Control>,
    pub requests: Vec<CompactRequest>,
    form: BatchForm,
    bytes: Bytes,
    requests_offset: usize,
}

implement_borsh_as_bytes!(Batch);

impl std::fmt::Debug for Batch {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(
            formatter,
            "Batch({:?}, {:?}, {} requests, {} controls)",
            self.id,
            self.form,
            self.requests.len(),
            self.controls.len()
        )
    }
}

// Request digests stand in for their bytes, so that a payload is hashed once.
fn hash_payload<'a>(
    controls: &[Control],
    requests: impl Iterator<Item = (&'a CompactRequest, &'a [u8])>,
) -> Digest {
    let mut hasher = Hasher::new("payload");
    hasher.add_value(controls);
    for (request, encoding) in requests {
        hasher.add_bytes(&request.digest.0).add_bytes(&get_signature(encoding).0);
    }
    hasher.finish()
}

fn append_compact_requests(bytes: &mut Vec<u8>, requests: &[CompactRequest]) {
    bytes.reserve_exact(requests.len() * COMPACT_TRANSFER_BYTES);
    requests.iter().for_each(|request| encode_into(bytes, request));
}

/// Returns whether the compact form of `requests` decodes to the same requests. Otherwise members
/// would execute what no holder has verified.
fn has_compact_form(requests: &[CompactRequest]) -> bool {
    let is_unambiguous = requests.iter().all(|request| request.id.has_unambiguous_encoding());
    crate::mark_coverage("ambiguous_id_prevents_compact_form", !is_unambiguous);
    !requests.is_empty() && is_unambiguous
}

fn hash_compact_body(body: &[u8]) -> Digest {
    hash_bytes("compact-payload", body)
}

fn describe_partial_replication(
    holders: ReplicaSet,
    controls: &[Control],
    requests: &[CompactRequest],
    request_bytes: usize,
) -> PartialReplication {
    let mut body = encode(controls);
    append_compact_requests(&mut body, requests);
    let compact_digest = hash_compact_body(&body);
    PartialReplication { holders, compact_digest, request_bytes: request_bytes as u32 }
}

fn compute_batch_id(header: &Signed<BatchHeader>) -> BatchId {
    BatchId {
        lane: header.signer,
        position: header.value.position,
        digest: hash_value("batch-id", header),
    }
}

fn parse_controls(rest: &mut &[u8]) -> Result<Vec<Control>, DecodeError> {
    // The count is checked first, because a control is far larger in memory than encoded.
    let control_count = u32::deserialize_reader(rest)?;
    if control_count as usize > MAX_BATCH_CONTROLS {
        return Err(DecodeError(format!(
            "batch has {control_count} controls, the limit is {MAX_BATCH_CONTROLS}"
        )));
    }
    (0..control_count).map(|_| Ok(Control::deserialize_reader(rest)?)).collect()
}

/// Removes the first request of a full form from `rest`.
fn split_request<'a>(rest: &mut &'a [u8]) -> Result<&'a [u8], DecodeError> {
    let length = u32::deserialize_reader(rest)? as usize;
    // This bounds the memory of a batch that consists of empty requests.
    if length < SIGNATURE_BYTES {
        return Err(DecodeError(format!("request length {length} is below a signature's")));
    }
    rest.split_off(..length)
        .ok_or_else(|| DecodeError(format!("request length {length} exceeds the batch")))
}

fn parse_full_requests(
    header: &BatchHeader,
    controls: &[Control],
    mut rest: &[u8],
) -> Result<Vec<CompactRequest>, DecodeError> {
    let request_bytes = rest.len();
    let mut encodings = Vec::with_capacity(request_bytes / 1024);
    while !rest.is_empty() {
        encodings.push(split_request(&mut rest)?);
    }
    let requests = CompactRequest::parse_each(&encodings)?;
    if hash_payload(controls, requests.iter().zip(encodings)) != header.payload_digest {
        return Err(DecodeError("batch payload does not match payload_digest".into()));
    }
    if header.partial.is_some() && !has_compact_form(&requests) {
        return Err(DecodeError(
            "a partially replicated batch has a request whose created_at has the nonce flag".into(),
        ));
    }
    if header.partial.is_some_and(|partial| {
        partial != describe_partial_replication(partial.holders, controls, &requests, request_bytes)
    }) {
        return Err(DecodeError(
            "batch payload does not match compact_digest and request_bytes".into(),
        ));
    }
    Ok(requests)
}

/// `body` is the controls followed by `rest`.
fn parse_compact_requests(
    partial: &PartialReplication,
    body: &[u8],
    mut rest: &[u8],
) -> Result<Vec<CompactRequest>, DecodeError> {
    // Rate limits and windows charge the full length, so it must cover the compact one.
    let expected = rest.len()..=MAX_BATCH_BYTES;
    if !expected.contains(&(partial.request_bytes as usize)) {
        return Err(DecodeError(format!(
            "request_bytes is {}, expected {expected:?}",
            partial.request_bytes
        )));
    }
    if hash_compact_body(body) != partial.compact_digest {
        return Err(DecodeError("batch payload does not match compact_digest".into()));
    }
    let mut requests = Vec::with_capacity(rest.len().div_ceil(COMPACT_TRANSFER_BYTES));
    while !rest.is_empty() {
        requests.push(CompactRequest::deserialize_reader(&mut rest)?);
    }
    Ok(requests)
}

impl Batch {
    /// Creates and signs the fully replicated batch that follows `parent` in the lane of
    /// `keyring`'s member. The caller keeps within [`MAX_BATCH_BYTES`] and [`MAX_BATCH_CONTROLS`].
    pub fn sign(
        keyring: &Keyring,
        parent: Tip,
        timestamp: Micros,
        controls: Vec<Control>,
        requests: Vec<Request>,
    ) -> Self {
        Self::sign_with_holders(keyring, parent, timestamp, controls, requests, None)
    }

    /// Like [`Self::sign`], but partially replicated if it has `holders` and its requests have a
    /// compact form. Returns the full form.
    pub fn sign_with_holders(
        keyring: &Keyring,
        parent: Tip,
        timestamp: Micros,
        controls: Vec<Control>,
        full_requests: Vec<Request>,
        holders: Option<ReplicaSet>,
    ) -> Self {
        let encodings = full_requests.iter().map(|request| &request.get_bytes()[..]);
        let request_bytes = encodings.clone().map(|bytes| LENGTH_PREFIX_BYTES + bytes.len()).sum();
        let requests: Vec<_> =
            full_requests.iter().map(|request| CompactRequest::clone(request)).collect();
        let header = keyring.sign_value(BatchHeader {
            position: parent.position + 1,
            parent: parent.digest,
            timestamp,
            payload_digest: hash_payload(&controls, requests.iter().zip(encodings)),
            partial: holders.filter(|_| has_compact_form(&requests)).map(|holders| {
                describe_partial_replication(holders, &controls, &requests, request_bytes)
            }),
        });
        Self::encode_form(header, BatchForm::Full, controls, requests, |bytes| {
            bytes.reserve_exact(request_bytes);
            full_requests.iter().for_each(|request| encode_into(bytes, request));
        })
    }

    /// Returns the compact form, or `None` if the batch is fully replicated.
    pub fn create_compact_form(&self) -> Option<Self> {
        self.header.value.partial?;
        Some(Self::encode_form(
            self.header.clone(),
            BatchForm::Compact,
            self.controls.clone(),
            self.requests.clone(),
            |bytes| append_compact_requests(bytes, &self.requests),
        ))
    }

    fn encode_form(
        header: Signed<BatchHeader>,
        form: BatchForm,
        controls: Vec<Control>,
        requests: Vec<CompactRequest>,
        append_requests: impl FnOnce(&mut Vec<u8>),
    ) -> Self {
        let mut bytes = encode(&header);
        if header.value.partial.is_some() {
            encode_into(&mut bytes, &form);
        }
        encode_into(&mut bytes, &controls);
        let requests_offset = bytes.len();
        append_requests(&mut bytes);
        let id = compute_batch_id(&header);
        Self { id, header, controls, requests, form, bytes: bytes.into(), requests_offset }
    }

    /// Parses and hashes either form without copying it.
    pub fn decode(bytes: Bytes) -> Result<Self, DecodeError> {
        if bytes.len() > MAX_BATCH_BYTES {
            return Err(DecodeError(format!(
                "batch has {} bytes, the limit is {MAX_BATCH_BYTES}",
                bytes.len()
            )));
        }
        let mut rest = &bytes[..];
        let header = Signed::<BatchHeader>::deserialize_reader(&mut rest)?;
        let form = match header.value.partial {
            Some(_) => BatchForm::deserialize_reader(&mut rest)?,
            None => BatchForm::Full,
        };
        let body = rest;
        let controls = parse_controls(&mut rest)?;
        let requests_offset = bytes.len() - rest.len();
        let requests = match &header.value.partial {
            Some(_) if rest.is_empty() => {
                return Err(DecodeError("a partially replicated batch has no requests".into()));
            }
            Some(partial) if form == BatchForm::Compact => {
                parse_compact_requests(partial, body, rest)?
            }
            _ => parse_full_requests(&header.value, &controls, rest)?,
        };
        let id = compute_batch_id(&header);
        Ok(Self { id, header, controls, requests, form, bytes, requests_offset })
    }

    /// Returns the encoding of this form.
    pub fn get_bytes(&self) -> &Bytes {
        &self.bytes
    }

    pub fn get_form(&self) -> BatchForm {
        self.form
    }

    pub fn is_full(&self) -> bool {
        self.form == BatchForm::Full
    }

    /// Returns the encoded length of the full form, whichever form this is.
    pub fn get_full_length(&self) -> usize {
        (self.header.value.partial).map_or(self.bytes.len(), |partial| {
            self.requests_offset + partial.request_bytes as usize
        })
    }

    /// Returns the holders that the header names. A fully replicated batch names none.
    pub fn get_holders(&self) -> ReplicaSet {
        self.header.value.partial.map(|partial| partial.holders).unwrap_or_default()
    }

    /// Returns the form that the header assigns to `member`.
    pub fn get_assigned_form(&self, member: ReplicaId) -> BatchForm {
        match self.header.value.partial {
            Some(partial) if !partial.holders.contains(member) => BatchForm::Compact,
            _ => BatchForm::Full,
        }
    }

    /// Lists each request with its encoding. The compact form yields nothing.
    fn list_encodings(&self) -> impl Iterator<Item = (&CompactRequest, &[u8])> {
        let requests = if self.is_full() { &self.requests[..] } else { &[] };
        let mut rest = &self.bytes[self.requests_offset..];
        requests.iter().map_while(move |request| Some((request, split_request(&mut rest).ok()?)))
    }

    /// Lists the signed requests without copying or hashing them. The compact form yields nothing.
    pub fn list_full_requests(&self) -> impl Iterator<Item = Request> {
        self.list_encodings().map(|(request, encoding)| {
            Request::from_parts(request.clone(), self.bytes.slice_ref(encoding))
        })
    }

    /// Like [`Self::list_full_requests`], for the ascending `indexes` only.
    pub fn select_requests(&self, indexes: &[u32]) -> Vec<Request> {
        let mut indexes = indexes.iter().peekable();
        let selected = (0..)
            .zip(self.list_encodings())
            .filter(|(index, _)| indexes.next_if_eq(&index).is_some());
        selected
            .map(|(_, (request, encoding))| {
                Request::from_parts(request.clone(), self.bytes.slice_ref(encoding))
            })
            .collect()
    }

    /// Appends the owner's and the requests' signatures. Returns false if the batch is invalid
    /// whatever they yield, or if this is its compact form, which cannot be verified.
    #[must_use]
    pub fn add_checks(&self, committee: &Committee, checks: &mut Vec<SignatureCheck>) -> bool {
        let Some(check) = committee.create_signed_check(&self.header) else { return false };
        checks.push(check);
        self.is_full()
            && self.has_valid_holders(committee)
            && (self.list_encodings()).all(|(request, encoding)| {
                request.add_signature_checks(encoding, &committee.cluster_id, checks)
            })
    }

    fn has_valid_holders(&self, committee: &Committee) -> bool {
        self.header.value.partial.is_none_or(|PartialReplication { holders, .. }| {
            holders.contains(self.id.lane)
                && holders.get_count() == committee.get_holder_count()
                && holders.list_members().all(|holder| committee.get_ids().contains(&holder))
        })
    }

    /// Verifies the owner's and the requests' signatures. The compact form never passes.
    pub fn verify_signatures(&self, committee: &Committee) -> bool {
        let mut checks = Vec::with_capacity(self.requests.len() + 1);
        self.add_checks(committee, &mut checks) && committee.scheme.verify_all(&checks)
    }
}

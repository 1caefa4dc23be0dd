//! Batches: the links of a lane's hash chain.

mod decoding;
mod forms;
mod layout;
mod signatures;
mod unhashed;

use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use serde::{Deserialize, Serialize};

use self::layout::{Sections, SignatureColumn};
use self::signatures::SignatureTree;
use crate::coding::TreeCache;
use crate::encoding::implement_borsh_as_bytes;
use crate::request_record::RequestRecord;
use crate::request_size::SIGNATURE_BYTES;
use crate::{
    BatchHeader, Committee, CompactRequest, Control, Digest, Keyring, Micros, PartialReplication,
    ReplicaId, ReplicaSet, Request, ShardCode, SignatureCheck, Signed, Tip, encode, encode_into,
    hash_bytes, hash_value,
};

pub use self::layout::KeyTable;

/// The largest encoded batch.
pub const MAX_BATCH_BYTES: usize = 1024 * 1024;
/// The most control records in one batch. Execution verifies them, so their number is small.
pub const MAX_BATCH_CONTROLS: usize = 4;
/// The [`CompactRequest`] of a transfer with a nonce and without a reference.
pub const COMPACT_TRANSFER_BYTES: usize = 101;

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
#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub enum BatchForm {
    /// What execution reads. A fully replicated batch does not have this form.
    Compact,
    /// The requests as their terminals signed them.
    Full,
    /// The signed requests of a coded batch, with this shard of each version 3 remittance.
    Shard(u8),
}

impl BatchForm {
    /// Returns whether this form has all the data of `other`.
    pub fn contains_form(self, other: Self) -> bool {
        self == other || self == Self::Full || other == Self::Compact
    }
}

/// One form of a parsed batch, which matches its header. Its signatures are not necessarily
/// verified. The public fields are equal in all forms.
#[derive(Clone)]
pub struct Batch {
    pub id: BatchId,
    pub header: Signed<BatchHeader>,
    pub controls: Vec<Control>,
    /// Shared by all forms that are created from this one.
    pub requests: Arc<[CompactRequest]>,
    form: BatchForm,
    bytes: Bytes,
    sections: Sections,
    /// The terminals' signatures, or nothing in a compact or thin form.
    signatures: Bytes,
    /// The cluster and the code that the requests name, unless they differ or this is unknown.
    request_domain: Option<(Digest, Option<ShardCode>)>,
    /// See [`Self::with_terminal_rows`].
    terminal_rows: Option<Bytes>,
    full_length: usize,
    /// Of the requests, if this replica has sealed the batch and it is coded.
    trees: Arc<[TreeCache]>,
}

implement_borsh_as_bytes!(Batch);

/// The id commits to the content, whatever the layout.
impl PartialEq for Batch {
    fn eq(&self, other: &Self) -> bool {
        (self.id, self.form) == (other.id, other.form)
    }
}

impl Eq for Batch {}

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

/// With a `signature_code`, the digest covers only the signatures, and `compact_digest` the rest.
fn hash_payload(
    signature_code: Option<ShardCode>,
    controls: &[Control],
    requests: &[CompactRequest],
    signatures: &[u8],
) -> Digest {
    if let Some(code) = signature_code {
        return SignatureTree::new(code, signatures).get_root();
    }
    // Request digests stand in for their bytes, so that a payload is hashed once.
    let mut body = encode(controls);
    body.reserve_exact(requests.len() * (size_of::<Digest>() + SIGNATURE_BYTES));
    for (request, signature) in requests.iter().zip(signatures.chunks(SIGNATURE_BYTES)) {
        body.extend_from_slice(&request.digest.0);
        body.extend_from_slice(signature);
    }
    hash_bytes("payload", &body)
}

fn collect_signatures(records: &[RequestRecord]) -> Vec<u8> {
    Vec::from_iter(records.iter().map(|record| record.signature.0)).into_flattened()
}

fn find_request_domain(records: &[RequestRecord]) -> Option<(Digest, Option<ShardCode>)> {
    let (cluster_id, code) =
        (records.first()?.fields.cluster_id, records.iter().find_map(RequestRecord::get_code));
    let is_equal = |record: &RequestRecord| {
        record.fields.cluster_id == cluster_id && record.get_code().or(code) == code
    };
    records.iter().all(is_equal).then_some((cluster_id, code))
}

/// Returns whether the compact form of `requests` decodes to the same requests. Otherwise members
/// would execute what no holder has verified.
fn has_compact_form(requests: &[CompactRequest]) -> bool {
    let is_unambiguous = requests.iter().all(|request| request.id.has_unambiguous_encoding());
    crate::mark_coverage("ambiguous_id_prevents_compact_form", !is_unambiguous);
    !requests.is_empty() && is_unambiguous
}

fn hash_compact_payload(controls: &[Control], requests: &[CompactRequest]) -> Digest {
    let mut body = encode(controls);
    body.reserve_exact(requests.len() * 2 * COMPACT_TRANSFER_BYTES);
    requests.iter().for_each(|request| encode_into(&mut body, request));
    hash_bytes("compact-payload", &body)
}

fn count_request_bytes(records: &[RequestRecord]) -> usize {
    records.iter().map(RequestRecord::get_plain_length).sum()
}

/// Returns the length of the plain full form whose requests take `request_bytes`.
fn compute_full_length(
    header: &Signed<BatchHeader>,
    controls: &[Control],
    request_bytes: usize,
) -> usize {
    let form_bytes = usize::from(header.value.partial.is_some());
    borsh::object_length(&(header, controls)).expect("a length fits usize")
        + form_bytes
        + request_bytes
}

fn compute_batch_id(header: &Signed<BatchHeader>) -> BatchId {
    BatchId {
        lane: header.signer,
        position: header.value.position,
        digest: hash_value("batch-id", header),
    }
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
    /// compact form, as earlier releases sealed it. No lane accepts that, so only tests need it.
    pub fn sign_with_holders(
        keyring: &Keyring,
        parent: Tip,
        timestamp: Micros,
        controls: Vec<Control>,
        requests: Vec<Request>,
        holders: Option<ReplicaSet>,
    ) -> Self {
        let assignment = holders.map(|holders| (holders, None, false));
        Self::sign_with_assignment(keyring, parent, timestamp, controls, &requests, assignment)
    }

    /// Like [`Self::sign`], but coded if its requests have a compact form. Returns the full form.
    /// The caller counts each request with [`Request::get_max_record_length`].
    pub fn sign_coded(
        keyring: &Keyring,
        parent: Tip,
        timestamp: Micros,
        controls: Vec<Control>,
        requests: Vec<Request>,
    ) -> Self {
        let assignment =
            Some((ReplicaSet::default(), Some(keyring.committee.get_shard_code()), false));
        Self::sign_with_assignment(keyring, parent, timestamp, controls, &requests, assignment)
    }

    /// Like [`Self::sign_coded`], but its shard forms may be thin. See [`Self::create_shares`].
    pub fn sign_with_coded_signatures(
        keyring: &Keyring,
        parent: Tip,
        timestamp: Micros,
        controls: Vec<Control>,
        requests: Vec<Request>,
    ) -> Self {
        let assignment =
            Some((ReplicaSet::default(), Some(keyring.committee.get_shard_code()), true));
        Self::sign_with_assignment(keyring, parent, timestamp, controls, &requests, assignment)
    }

    /// `assignment` has the first three fields of [`PartialReplication`].
    fn sign_with_assignment(
        keyring: &Keyring,
        parent: Tip,
        timestamp: Micros,
        controls: Vec<Control>,
        full_requests: &[Request],
        assignment: Option<(ReplicaSet, Option<ShardCode>, bool)>,
    ) -> Self {
        let records: Vec<_> = full_requests.iter().map(Request::get_record).collect();
        let request_bytes = count_request_bytes(&records);
        let requests: Arc<[_]> =
            full_requests.iter().map(|request| CompactRequest::clone(request)).collect();
        let partial = assignment.filter(|_| has_compact_form(&requests)).map(
            |(holders, code, has_coded_signatures)| {
                let compact_digest = hash_compact_payload(&controls, &requests);
                PartialReplication {
                    holders,
                    code,
                    has_coded_signatures,
                    compact_digest,
                    request_bytes: request_bytes as u32,
                }
            },
        );
        let signature_code =
            partial.filter(|partial| partial.has_coded_signatures).and_then(|partial| partial.code);
        let header = keyring.sign_value(BatchHeader {
            position: parent.position + 1,
            parent: parent.digest,
            timestamp,
            payload_digest: hash_payload(
                signature_code,
                &controls,
                &requests,
                &collect_signatures(&records),
            ),
            partial,
        });
        let mut trees: Vec<_> = full_requests.iter().map(|request| request.tree.clone()).collect();
        if header.value.get_code().is_none() {
            // Other clones of a request live until its receipt.
            trees.drain(..).for_each(|cache| drop(cache.take_tree()));
        }
        let bytes = Bytes::from(encode(&(&header, &controls)));
        let empty = Self {
            id: compute_batch_id(&header),
            full_length: compute_full_length(&header, &controls, request_bytes),
            header,
            controls,
            requests,
            form: BatchForm::Full,
            sections: Sections { signatures: bytes.len()..bytes.len(), ..Sections::default() },
            bytes,
            signatures: Bytes::new(),
            request_domain: find_request_domain(&records),
            terminal_rows: None,
            trees: Arc::default(),
        };
        if records.is_empty() {
            return empty;
        }
        Self { trees: trees.into(), ..empty.encode_forms(&[BatchForm::Full], &records).remove(0) }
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

    pub fn is_compact(&self) -> bool {
        self.form == BatchForm::Compact
    }

    /// Returns whether this form contains the one that the header assigns to `member`.
    pub fn contains_share(&self, member: ReplicaId) -> bool {
        self.contains_form(self.get_assigned_form(member))
    }

    /// Returns whether an earlier release sealed this batch for a few holders. No lane accepts one.
    pub fn is_partial(&self) -> bool {
        self.header.value.partial.is_some() && !self.is_coded()
    }

    pub fn is_coded(&self) -> bool {
        self.header.value.get_code().is_some()
    }

    /// Returns the length of the full form in the plain layout, whichever form this is.
    pub fn get_full_length(&self) -> usize {
        self.full_length
    }

    /// Returns the holders that the header names, or the owner of a coded batch. A fully
    /// replicated batch has none.
    pub fn get_holders(&self) -> ReplicaSet {
        if self.is_coded() {
            return [self.id.lane].into_iter().collect();
        }
        self.header.value.partial.map(|partial| partial.holders).unwrap_or_default()
    }

    /// Returns the form that the header assigns to `member`.
    pub fn get_assigned_form(&self, member: ReplicaId) -> BatchForm {
        match self.header.value.partial {
            Some(PartialReplication { code: Some(code), .. }) => {
                match usize::from(member) < code.get_shard_count() {
                    true => BatchForm::Shard(member as u8),
                    false => BatchForm::Full,
                }
            }
            Some(partial) if !partial.holders.contains(member) => BatchForm::Compact,
            _ => BatchForm::Full,
        }
    }

    /// Lists the records of the ascending `indexes`, with their request digests.
    fn select_records(&self, indexes: &[u32]) -> impl Iterator<Item = (RequestRecord<'_>, Digest)> {
        let end = indexes.last().map_or(0, |last| last.saturating_add(1));
        let mut indexes = indexes.iter().peekable();
        (0..end)
            .zip(self.list_records().zip(self.requests.iter()))
            .filter(move |(index, _)| indexes.next_if_eq(&index).is_some())
            .map(|(_, (record, request))| (record, request.digest))
    }

    /// Lists copies of the signed requests, without hashing them. Only the full form yields any.
    pub fn list_full_requests(&self) -> impl Iterator<Item = Request> {
        let records = self.list_records().zip(self.requests.iter()).take_while(|_| self.is_full());
        records.filter_map(|(record, request)| record.create_request(request.digest))
    }

    /// Like [`Self::list_full_requests`], for the ascending `indexes` only.
    pub fn select_requests(&self, indexes: &[u32]) -> Vec<Request> {
        let records = self.select_records(indexes).take_while(|_| self.is_full());
        records.filter_map(|(record, digest)| record.create_request(digest)).collect()
    }

    /// Appends the owner's and the requests' signatures. Returns false if the batch is invalid
    /// whatever they yield, or unless [`Self::has_signatures`].
    #[must_use]
    pub fn add_checks(&self, committee: &Committee, checks: &mut Vec<SignatureCheck>) -> bool {
        let Some(check) = committee.create_signed_check(&self.header) else { return false };
        checks.push(check);
        for (request, signature) in self.requests.iter().zip(self.signatures.as_chunks().0) {
            request.add_signature_checks(
                crate::Signature(*signature),
                &committee.cluster_id,
                checks,
            );
        }
        let is_own_domain = |(cluster_id, code): (Digest, Option<ShardCode>)| {
            cluster_id == committee.cluster_id
                && code.is_none_or(|code| code == committee.get_shard_code())
        };
        self.has_signatures()
            && self.has_valid_assignment(committee)
            && (self.requests.is_empty() || self.request_domain.is_some_and(is_own_domain))
    }

    fn has_valid_assignment(&self, committee: &Committee) -> bool {
        self.header.value.partial.is_none_or(|PartialReplication { holders, code, .. }| {
            if let Some(code) = code {
                return code == committee.get_shard_code();
            }
            holders.contains(self.id.lane)
                && holders.get_count() == committee.get_holder_count()
                && holders.list_members().all(|holder| committee.get_ids().contains(&holder))
        })
    }

    /// Verifies the owner's and the requests' signatures. A compact or thin form never passes.
    pub fn verify_signatures(&self, committee: &Committee) -> bool {
        let mut checks = Vec::with_capacity(self.requests.len() + 1);
        self.add_checks(committee, &mut checks) && committee.scheme.verify_all(&checks)
    }
}

//! Batches: the links of a lane's hash chain.

mod decoding;
mod forms;
mod layout;
mod selection;
mod signatures;
mod spans;
mod unhashed;

use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use serde::{Deserialize, Serialize};

use self::layout::{Sections, SignatureColumn};
use self::signatures::SignatureTree;
use self::spans::{BundleSpan, SignedItem, append_hashed_spans};
use crate::coding::TreeCache;
use crate::encoding::implement_borsh_as_bytes;
use crate::request_size::SIGNATURE_BYTES;
use crate::signed_record::SignedRecord;
use crate::{
    BatchHeader, Committee, CompactRequest, Control, Digest, Keyring, Micros, PartialReplication,
    ReplicaId, ReplicaSet, Request, ShardCode, Signature, SignatureCheck, Signed, Tip, encode,
    encode_into, hash_bytes, hash_value,
};

pub use self::layout::KeyTable;
pub use self::selection::RequestSelection;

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
    /// The single requests, and each payment of a bundle. Shared by the forms created from this one.
    pub requests: Arc<[CompactRequest]>,
    bundles: Arc<[BundleSpan]>,
    form: BatchForm,
    bytes: Bytes,
    sections: Sections,
    /// The single requests' signatures, or nothing in a compact or thin form.
    signatures: Bytes,
    /// The cluster and the code that the requests name, unless they differ or this is unknown.
    request_domain: Option<(Digest, Option<ShardCode>)>,
    /// See [`Self::with_terminal_rows`].
    terminal_rows: Option<Bytes>,
    full_length: usize,
    /// Of the single requests and bundles, if this replica has sealed the batch and it is coded.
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
    bundles: &[BundleSpan],
    signatures: &[u8],
) -> Digest {
    if let Some(code) = signature_code {
        return SignatureTree::new(code, signatures).get_root();
    }
    // Request digests stand in for their bytes, so that a payload is hashed once.
    let (mut body, mut start) = (encode(controls), 0);
    if !bundles.is_empty() {
        append_hashed_spans(&mut body, bundles);
    }
    body.reserve_exact(signatures.len() / SIGNATURE_BYTES * size_of::<(Digest, Signature)>());
    let singles = (bundles.iter().map(|span| (span.indexes.start, span.indexes.end)))
        .chain([(requests.len(), requests.len())])
        .flat_map(|(end, next_start)| &requests[std::mem::replace(&mut start, next_start)..end]);
    for (request, signature) in singles.zip(signatures.chunks(SIGNATURE_BYTES)) {
        body.extend_from_slice(&request.digest.0);
        body.extend_from_slice(signature);
    }
    hash_bytes(if bundles.is_empty() { "payload" } else { "bundled-payload" }, &body)
}

/// Returns the signatures of the single requests.
fn collect_signatures(records: &[SignedRecord]) -> Vec<u8> {
    let singles = records.iter().filter_map(SignedRecord::get_single);
    Vec::from_iter(singles.map(|record| record.signature.0)).into_flattened()
}

fn find_request_domain(records: &[SignedRecord]) -> Option<(Digest, Option<ShardCode>)> {
    let mut domains = records.iter().map(SignedRecord::get_domain);
    let (cluster_id, code) =
        (domains.clone().next()?.0, domains.clone().find_map(|(_, code)| code));
    domains
        .all(|domain| domain.0 == cluster_id && domain.1.or(code) == code)
        .then_some((cluster_id, code))
}

/// Returns whether the compact form of `requests` decodes to the same requests. Otherwise members
/// would execute what no holder has verified.
fn has_compact_form(requests: &[CompactRequest]) -> bool {
    let is_unambiguous = requests.iter().all(|request| request.id.has_unambiguous_encoding());
    crate::mark_coverage("ambiguous_id_prevents_compact_form", !is_unambiguous);
    !requests.is_empty() && is_unambiguous
}

fn hash_compact_payload(
    controls: &[Control],
    requests: &[CompactRequest],
    bundles: &[BundleSpan],
) -> Digest {
    let mut body = encode(controls);
    if !bundles.is_empty() {
        append_hashed_spans(&mut body, bundles);
    }
    body.reserve_exact(requests.len() * 2 * COMPACT_TRANSFER_BYTES);
    requests.iter().for_each(|request| encode_into(&mut body, request));
    hash_bytes(if bundles.is_empty() { "compact-payload" } else { "bundled-compact" }, &body)
}

fn count_request_bytes(records: &[SignedRecord]) -> usize {
    records.iter().map(SignedRecord::get_plain_length).sum()
}

/// Returns the payments of `signed_requests`, and the spans of the bundles among them.
fn expand_bundles(signed_requests: &[Request]) -> (Arc<[CompactRequest]>, Arc<[BundleSpan]>) {
    let (mut requests, mut spans) = (Vec::with_capacity(signed_requests.len()), Vec::new());
    for request in signed_requests {
        let payments = request.list_payments();
        if request.is_bundle() {
            let SignatureCheck { digest, signature, .. } = request.create_signature_check();
            let mut span = BundleSpan::new(&spans, requests.len(), payments.len(), signature);
            span.digest = digest;
            spans.push(span);
        }
        requests.extend(payments.iter().map(|payment| CompactRequest::clone(payment)));
    }
    (requests.into(), spans.into())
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
        let records: Vec<_> = full_requests.iter().map(Request::get_signed_record).collect();
        let request_bytes = count_request_bytes(&records);
        let (requests, bundles) = expand_bundles(full_requests);
        let signatures = collect_signatures(&records);
        let partial = assignment.filter(|_| has_compact_form(&requests)).map(
            |(holders, code, has_coded_signatures)| {
                let compact_digest = hash_compact_payload(&controls, &requests, &bundles);
                PartialReplication {
                    holders,
                    code,
                    has_coded_signatures: has_coded_signatures && !signatures.is_empty(),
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
                &bundles,
                &signatures,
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
            bundles,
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

    /// Returns how many signatures [`Self::add_checks`] appends.
    pub fn count_signatures(&self) -> usize {
        let inner_count: usize =
            self.requests.iter().map(|request| request.count_signatures() - 1).sum();
        1 + self.count_single_requests() + self.bundles.len() + inner_count
    }

    fn get_signed_digest(&self, item: SignedItem) -> Digest {
        match item {
            SignedItem::Single(index, _) => self.requests[index].digest,
            SignedItem::Bundle(span) => span.digest,
        }
    }

    /// Lists [`Request::get_signed_digest`] of each single request and bundle.
    pub fn list_signed_digests(&self) -> impl Iterator<Item = Digest> {
        self.list_items().map(|item| self.get_signed_digest(item))
    }

    /// Returns the terminal's signature of `item`, if this form has it.
    fn create_item_check(&self, item: SignedItem) -> Option<SignatureCheck> {
        let signature = match item {
            SignedItem::Single(_, index) => Signature(*self.signatures.as_chunks().0.get(index)?),
            SignedItem::Bundle(span) => span.signature,
        };
        let key = self.requests[item.get_indexes().start].id.terminal;
        Some(SignatureCheck { key, digest: self.get_signed_digest(item), signature })
    }

    /// Returns the terminal's signature that covers the request at `index`, if this form has it.
    pub fn create_signature_check(&self, index: usize) -> Option<SignatureCheck> {
        self.create_item_check(self.find_item(index)?)
    }

    /// Lists the terminals' signatures that this form has, each with the first request that it covers.
    pub fn list_signature_checks(&self) -> impl Iterator<Item = (&CompactRequest, SignatureCheck)> {
        self.list_items().filter_map(|item| {
            Some((&self.requests[item.get_indexes().start], self.create_item_check(item)?))
        })
    }

    /// Appends the owner's and the requests' signatures. Returns false if the batch is invalid
    /// whatever they yield, or unless [`Self::has_signatures`].
    #[must_use]
    pub fn add_checks(&self, committee: &Committee, checks: &mut Vec<SignatureCheck>) -> bool {
        let Some(check) = committee.create_signed_check(&self.header) else { return false };
        checks.push(check);
        checks.extend(self.list_signature_checks().map(|(_, check)| check));
        for request in self.requests.iter() {
            request.add_operation_checks(&committee.cluster_id, checks);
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

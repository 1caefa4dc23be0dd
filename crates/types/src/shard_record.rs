//! What one member stores of one request or bundle, and decoding it from several members' records.
//!
//! ```text
//! single = shard_count | index | record
//! bundle = 0 | shard_count | index | terminal | signature | seed | content | columnar records
//! ```

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;

use crate::bundle::{BundleContent, BundleRecord, MAX_BUNDLE_PAYMENTS};
use crate::encoding::implement_borsh_as_bytes;
use crate::packed_request::{RecordReader, RecordWriter};
use crate::request_record::{Content, RequestRecord, compute_digests, split_field};
use crate::signed_record::SignedRecord;
use crate::{
    Committee, DecodeError, Digest, PublicKey, Request, ShardCode, Signature, SignatureCheck,
    encode, encode_into, hash_value,
};

/// No code has this `shard_count`.
const BUNDLE_MARKER: u8 = 0;

/// A record from a shard form, which stands alone. Decoding computes its `digest`, so a record with
/// the expected one is authentic but for a single request's signature. That of a thin form is zero.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct ShardRecord {
    /// That of a single request, or [`hash_signed_bundle`].
    pub digest: Digest,
    shard_index: Option<u8>,
    bytes: Bytes,
}

implement_borsh_as_bytes!(ShardRecord);

pub(crate) fn hash_signed_bundle(bundle_digest: &Digest, signature: &Signature) -> Digest {
    hash_value("signed-bundle", &(bundle_digest, signature))
}

fn parse_bundle(mut rest: &[u8]) -> Result<BundleRecord<'_>, DecodeError> {
    let (code, index) = BorshDeserialize::deserialize(&mut rest)?;
    let terminal = split_field(&mut rest, "terminal", size_of::<PublicKey>())?;
    let (signature, seed) = BorshDeserialize::deserialize(&mut rest)?;
    let content = BundleContent::parse_encoding(&mut rest, Some((code, index)))?;
    let mut reader = RecordReader::new(0, Some((code, index))).with_columns(terminal, &[]);
    let payments =
        std::iter::from_fn(|| (!rest.is_empty()).then(|| reader.parse_payment(&mut rest)));
    let payments: Vec<_> = payments.take(MAX_BUNDLE_PAYMENTS + 1).collect::<Result<_, _>>()?;
    Ok(BundleRecord { seed, content, signature, digests: compute_digests(&payments)?, payments })
}

fn parse_record(mut rest: &[u8]) -> Result<SignedRecord<'_>, DecodeError> {
    if let [BUNDLE_MARKER, bundle @ ..] = rest {
        return parse_bundle(bundle).map(SignedRecord::Bundle);
    }
    let shard = BorshDeserialize::deserialize(&mut rest)?;
    let record = RecordReader::new(0, Some(shard)).parse_record(&mut rest)?;
    if !rest.is_empty() {
        return Err(DecodeError(format!("{} bytes follow a shard record", rest.len())));
    }
    Ok(SignedRecord::Single(record))
}

impl ShardRecord {
    pub(crate) fn new(code: ShardCode, record: &SignedRecord, digest: Digest) -> Self {
        let shard_index = record.get_shard_index();
        let shard = (code, shard_index.unwrap_or(0));
        let mut bytes;
        match record {
            SignedRecord::Single(record) => {
                bytes = encode(&shard);
                RecordWriter::new(0).append_record(&mut bytes, record);
            }
            SignedRecord::Bundle(bundle) => {
                bytes = encode(&(BUNDLE_MARKER, shard, bundle.payments[0].fields.id.terminal));
                encode_into(&mut bytes, &(bundle.signature, bundle.seed));
                bundle.content.append_encoding(&mut bytes);
                let mut writer = RecordWriter::for_columns(0);
                bundle
                    .payments
                    .iter()
                    .for_each(|payment| writer.append_record(&mut bytes, payment));
            }
        }
        Self { digest, shard_index, bytes: bytes.into() }
    }

    pub fn decode(bytes: Bytes) -> Result<Self, DecodeError> {
        let record = parse_record(&bytes)?;
        let digest = match &record {
            SignedRecord::Single(record) => record.compute_digest()?,
            SignedRecord::Bundle(bundle) => {
                hash_signed_bundle(&bundle.compute_digest()?, &bundle.signature)
            }
        };
        Ok(Self { digest, shard_index: record.get_shard_index(), bytes })
    }

    pub fn get_bytes(&self) -> &Bytes {
        &self.bytes
    }

    /// Returns the index of the shard, or `None` if the record decodes without other records.
    pub fn get_shard_index(&self) -> Option<u8> {
        self.shard_index
    }

    fn get_record(&self) -> SignedRecord<'_> {
        parse_record(&self.bytes).expect("the constructors have parsed or encoded these bytes")
    }
}

/// Shows that a terminal is faulty. It holds either a remittance that does not have the signed root,
/// or shards under the root that yield other bytes. After a collision of the tree's short nodes,
/// other shards yield a valid remittance, which prevails. In JSON it is hexadecimal.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, serde::Serialize, serde::Deserialize)]
#[serde(try_from = "String", into = "String")]
pub struct InconsistencyProof {
    record: ShardRecord,
    #[borsh(skip)]
    request_digests: Vec<Digest>,
    #[borsh(skip)]
    bundle_check: Option<Box<SignatureCheck>>,
}

impl BorshDeserialize for InconsistencyProof {
    fn deserialize_reader<R: std::io::Read>(reader: &mut R) -> std::io::Result<Self> {
        Self::verify_record(ShardRecord::deserialize_reader(reader)?).map_err(std::io::Error::other)
    }
}

impl TryFrom<String> for InconsistencyProof {
    type Error = DecodeError;

    fn try_from(text: String) -> Result<Self, DecodeError> {
        let bytes = hex::decode(text).map_err(|error| DecodeError(error.to_string()))?;
        Self::verify_record(ShardRecord::decode(bytes.into())?)
    }
}

impl From<InconsistencyProof> for String {
    fn from(proof: InconsistencyProof) -> Self {
        hex::encode(proof.get_bytes())
    }
}

impl InconsistencyProof {
    fn verify_record(record: ShardRecord) -> Result<Self, DecodeError> {
        let proof = match record.get_record() {
            SignedRecord::Single(single) => find_inconsistency(&single, record.digest),
            SignedRecord::Bundle(bundle) => decode_bundle(bundle, record.digest, |_| false).1,
        };
        proof.ok_or_else(|| DecodeError("the record proves no inconsistency".into()))
    }

    pub fn get_bytes(&self) -> &Bytes {
        self.record.get_bytes()
    }

    /// Returns the digests of the requests whose remittances it contradicts: one, unless it shows a bundle.
    pub fn get_request_digests(&self) -> &[Digest] {
        &self.request_digests
    }

    /// Returns whether it proves the fault for the executed request `digest`. Anyone can put a
    /// payment into an inconsistent bundle, so a bundle also needs its terminal's signature.
    pub fn verify_fault(&self, committee: &Committee, digest: &Digest) -> bool {
        self.request_digests.contains(digest)
            && self
                .bundle_check
                .as_ref()
                .is_none_or(|check| committee.scheme.verify_all(&[**check]))
    }
}

fn find_inconsistency(record: &RequestRecord, digest: Digest) -> Option<InconsistencyProof> {
    let code = record.get_code()?;
    let is_inconsistent = match record.content {
        Content::Whole { .. } => record.create_tree(code).is_none(),
        Content::Shard(_) | Content::Detached { .. } => false,
        Content::Proof { .. } => true,
    };
    is_inconsistent.then(|| InconsistencyProof {
        record: ShardRecord::new(code, &SignedRecord::Single(record.clone()), digest),
        request_digests: vec![digest],
        bundle_check: None,
    })
}

impl Request {
    /// Returns the proof, if this request has a root that is not its remittance's.
    pub fn find_inconsistency(&self) -> Option<InconsistencyProof> {
        find_inconsistency(&self.get_record(), self.digest)
    }
}

/// Returns the selected payments that `bundle` yields, and the proof if it is one.
fn decode_bundle(
    bundle: BundleRecord,
    record_digest: Digest,
    is_selected: impl Fn(&Digest) -> bool,
) -> (Vec<Request>, Option<InconsistencyProof>) {
    let (tree, mut buffer) = (bundle.create_payment_tree(), Vec::new());
    let Ok((root, payments)) = bundle.open_content(&tree, &mut buffer) else {
        return (Vec::new(), None);
    };
    let is_selected = |index: usize| is_selected(&bundle.digests[index]);
    let Some(payments) = payments else {
        return (bundle.extract_payments(&tree, root, is_selected), None);
    };
    let contradicted = payments.iter().zip(&bundle.digests);
    let contradicted = contradicted.filter(|(payment, _)| !payment.is_whole());
    let proof = InconsistencyProof {
        record: ShardRecord::new(root.code, &SignedRecord::Bundle(bundle.clone()), record_digest),
        request_digests: contradicted.map(|(_, &digest)| digest).collect(),
        bundle_check: Some(Box::new(SignatureCheck {
            key: payments[0].fields.id.terminal,
            digest: tree.compute_digest(root),
            signature: bundle.signature,
        })),
    };
    let opened = BundleRecord { payments, ..bundle.clone() };
    (opened.extract_payments(&tree, root, is_selected), Some(proof))
}

/// Decodes the request or the bundle of the first of `records`, with the first signature, and returns
/// the payments whose digests satisfy `is_selected`. One proof stands for all that a bundle's shards
/// contradict. Ignores records with other digests, and returns nothing for too few distinct shards.
pub fn decode_records(
    records: &[ShardRecord],
    is_selected: impl Fn(&Digest) -> bool,
) -> Vec<Result<Request, InconsistencyProof>> {
    let Some(digest) = records.first().map(|first| first.digest) else { return Vec::new() };
    let records = records.iter().filter(|record| record.digest == digest);
    let (records, mut buffer) = (Vec::from_iter(records.map(ShardRecord::get_record)), Vec::new());
    match SignedRecord::combine_records(&records, &mut buffer) {
        Some(SignedRecord::Single(record)) if is_selected(&digest) => {
            let proof = find_inconsistency(&record, digest).map(Err);
            Vec::from_iter(proof.or_else(|| record.create_request(digest).map(Ok)))
        }
        Some(SignedRecord::Bundle(bundle)) => {
            let (payments, proof) = decode_bundle(bundle, digest, &is_selected);
            let proof = proof.filter(|proof| proof.request_digests.iter().any(&is_selected));
            let check_root =
                |payment: Request| payment.find_inconsistency().map_or(Ok(payment), Err);
            payments.into_iter().map(check_root).chain(proof.map(Err)).collect()
        }
        _ => Vec::new(),
    }
}

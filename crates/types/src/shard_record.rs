//! What one member stores of one request, and decoding the request from several members' records.

use std::ops::Deref;

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;

use crate::coding::compute_roots;
use crate::encoding::implement_borsh_as_bytes;
use crate::packed_request::{RecordReader, RecordWriter};
use crate::request_record::{Content, RequestRecord};
use crate::{CompactRequest, DecodeError, Digest, Request, ShardCode, Signature, encode};

/// A request's record from a shard form, which stands alone. Decoding computes its `digest`, so
/// a record with the expected digest is authentic but for its signature. That of a thin form is zero.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct ShardRecord {
    compact: CompactRequest,
    /// `shard_count | index | record`
    bytes: Bytes,
}

implement_borsh_as_bytes!(ShardRecord);

impl Deref for ShardRecord {
    type Target = CompactRequest;

    fn deref(&self) -> &CompactRequest {
        &self.compact
    }
}

fn parse_record(mut rest: &[u8]) -> Result<RequestRecord<'_>, DecodeError> {
    let shard = BorshDeserialize::deserialize(&mut rest)?;
    let record = RecordReader::new(0, Some(shard)).parse_record(&mut rest)?;
    if !rest.is_empty() {
        return Err(DecodeError(format!("{} bytes follow a shard record", rest.len())));
    }
    Ok(record)
}

impl ShardRecord {
    pub(crate) fn new(code: ShardCode, record: &RequestRecord, digest: Digest) -> Self {
        let index = record.get_branch().map_or(0, |branch| branch.index);
        let mut bytes = encode(&(code, index));
        RecordWriter::new(0).append_record(&mut bytes, record);
        Self { compact: record.create_compact_request(digest), bytes: bytes.into() }
    }

    pub fn decode(bytes: Bytes) -> Result<Self, DecodeError> {
        let record = parse_record(&bytes)?;
        Ok(Self { compact: record.create_compact_request(record.compute_digest()?), bytes })
    }

    pub fn get_bytes(&self) -> &Bytes {
        &self.bytes
    }

    /// Returns the index of the shard, or `None` if the record decodes without other records.
    pub fn get_shard_index(&self) -> Option<u8> {
        match self.get_record().content {
            Content::Shard(branch) => Some(branch.index),
            _ => None,
        }
    }

    fn get_record(&self) -> RequestRecord<'_> {
        parse_record(&self.bytes).expect("the constructors have parsed or encoded these bytes")
    }
}

/// Shows that the terminal of the request with this `digest` is faulty. It holds either a remittance
/// that does not have the signed root, or shards under the root that yield other bytes. After a
/// collision of the tree's short nodes, other shards yield a valid remittance, which prevails.
/// In JSON it is hexadecimal.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, serde::Serialize, serde::Deserialize)]
#[serde(try_from = "String", into = "String")]
pub struct InconsistencyProof(ShardRecord);

impl Deref for InconsistencyProof {
    type Target = ShardRecord;

    fn deref(&self) -> &ShardRecord {
        &self.0
    }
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
        find_inconsistency(&record.get_record(), record.digest)
            .ok_or_else(|| DecodeError("the record proves no inconsistency".into()))
    }
}

fn find_inconsistency(record: &RequestRecord, digest: Digest) -> Option<InconsistencyProof> {
    let code = record.get_code()?;
    let is_inconsistent = match record.content {
        Content::Whole { .. } => record.create_tree(code).is_none(),
        Content::Shard(_) => false,
        Content::Proof { .. } => true,
    };
    is_inconsistent.then(|| InconsistencyProof(ShardRecord::new(code, record, digest)))
}

impl Request {
    /// Returns the proof, if this request has a root that is not its remittance's.
    pub fn find_inconsistency(&self) -> Option<InconsistencyProof> {
        find_inconsistency(&self.get_record(), self.digest)
    }
}

/// Combines `records` of one request into a whole record or a proof, whose content is in `buffer`.
/// Returns `None` if they have too few distinct shards.
pub(crate) fn combine_records<'a>(
    records: &[RequestRecord<'a>],
    buffer: &'a mut Vec<u8>,
) -> Option<RequestRecord<'a>> {
    let mut signatures = records.iter().map(|record| record.signature);
    let signature =
        signatures.find(|&signature| signature != Signature::default()).unwrap_or_default();
    let first = RequestRecord { signature, ..records.first()?.clone() };
    if let Some(complete) = records.iter().find(|record| record.get_branch().is_none()) {
        return Some(RequestRecord { content: complete.content, ..first });
    }
    let mut branches: Vec<_> = records.iter().filter_map(RequestRecord::get_branch).collect();
    branches.sort_unstable_by_key(|branch| branch.index);
    branches.dedup_by_key(|branch| branch.index);
    let (code, salt) = (branches[0].code, branches[0].salt);
    let branches = branches.get(..code.get_data_shard_count())?;
    let content = if let Some(remittance) = first.decode_remittance(branches) {
        *buffer = remittance;
        Content::Whole { remittance: buffer, root: compute_roots(&branches[..1]).pop() }
    } else {
        for branch in branches {
            buffer.push(branch.index);
            buffer.extend_from_slice(branch.bytes);
        }
        Content::Proof { code, salt, branches: buffer }
    };
    Some(RequestRecord { content, ..first })
}

/// Decodes the request of the first record, with the first signature. Ignores records of other
/// requests. Returns `None` if there are too few distinct shards.
pub fn decode_request(records: &[ShardRecord]) -> Option<Result<Request, InconsistencyProof>> {
    let digest = records.first()?.digest;
    let records = records.iter().filter(|record| record.digest == digest);
    let records: Vec<_> = records.map(ShardRecord::get_record).collect();
    let mut buffer = Vec::new();
    let record = combine_records(&records, &mut buffer)?;
    find_inconsistency(&record, digest).map(Err).or_else(|| record.create_request(digest).map(Ok))
}

//! What a lane's owner signs for each batch.

use std::io;

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

use crate::{BatchForm, Digest, Micros, ReplicaSet, ShardCode, Signable};

/// Precedes the encoding of a header that has optional fields. No batch has this position.
const EXTENSION_MARKER: u64 = 0;

const FULL_TAG: u8 = 0;
const PARTIAL_TAG: u8 = 1;
const CODED_TAG: u8 = 2;
const CODED_SIGNATURES_TAG: u8 = 3;

/// Without `partial` it has the encoding of [`crate::version_1::BatchHeader`].
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct BatchHeader {
    pub position: u64,
    pub parent: Digest,
    /// The owner's clock, in microseconds since the Unix epoch.
    pub timestamp: Micros,
    /// Commits to the full form and to every shard form.
    pub payload_digest: Digest,
    /// `None` under full replication: the batch then has no compact form.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub partial: Option<PartialReplication>,
}

/// The header fields of a batch that only some members store in full.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct PartialReplication {
    /// The members that are to store the full form: the owner and f + 2 peers. Empty if coded.
    pub holders: ReplicaSet,
    /// The code of a coded batch.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub code: Option<ShardCode>,
    /// Whether `payload_digest` is the root of the signatures' shards, so that a shard form may be thin.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub has_coded_signatures: bool,
    /// Commits to the compact form.
    pub compact_digest: Digest,
    /// The length of the requests as their terminals sent them, plus 4 for each.
    pub request_bytes: u32,
}

impl Signable for BatchHeader {
    const DOMAIN: &'static str = "batch";

    fn get_lane_position(&self) -> Option<u64> {
        Some(self.position)
    }
}

impl BatchHeader {
    /// Returns the code of a coded batch.
    pub fn get_code(&self) -> Option<ShardCode> {
        self.partial?.code
    }

    /// Returns the code of the signatures, if they are coded.
    pub fn get_signature_code(&self) -> Option<ShardCode> {
        self.partial.filter(|partial| partial.has_coded_signatures)?.code
    }

    /// Returns whether a batch with this header can be encoded in `form`.
    pub fn has_form(&self, form: BatchForm) -> bool {
        match form {
            BatchForm::Compact => self.partial.is_some(),
            BatchForm::Full => true,
            BatchForm::Shard(index) => {
                self.get_code().is_some_and(|code| usize::from(index) < code.get_shard_count())
            }
        }
    }

    fn is_extended(&self) -> bool {
        self.partial.is_some() || self.position == EXTENSION_MARKER
    }
}

impl BorshSerialize for BatchHeader {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        let Self { position, parent, timestamp, payload_digest, partial } = self;
        let fields = (position, parent, timestamp, payload_digest);
        if !self.is_extended() {
            return BorshSerialize::serialize(&fields, writer);
        }
        BorshSerialize::serialize(&(EXTENSION_MARKER, fields), writer)?;
        let Some(PartialReplication {
            holders,
            code,
            has_coded_signatures,
            compact_digest,
            request_bytes,
        }) = partial
        else {
            return BorshSerialize::serialize(&FULL_TAG, writer);
        };
        let coded_tag = if *has_coded_signatures { CODED_SIGNATURES_TAG } else { CODED_TAG };
        match code {
            Some(code) => BorshSerialize::serialize(&(coded_tag, code), writer)?,
            None => BorshSerialize::serialize(&(PARTIAL_TAG, holders), writer)?,
        }
        BorshSerialize::serialize(&(compact_digest, request_bytes), writer)
    }
}

fn parse_replication(reader: &mut impl io::Read) -> io::Result<Option<PartialReplication>> {
    let tag = u8::deserialize_reader(reader)?;
    let has_coded_signatures = tag == CODED_SIGNATURES_TAG;
    let (holders, code) = match tag {
        FULL_TAG => return Ok(None),
        PARTIAL_TAG => (ReplicaSet::deserialize_reader(reader)?, None),
        CODED_TAG | CODED_SIGNATURES_TAG => {
            (ReplicaSet::default(), Some(ShardCode::deserialize_reader(reader)?))
        }
        tag => return Err(io::Error::other(format!("replication tag is {tag}, expected 0 to 3"))),
    };
    let (compact_digest, request_bytes) = BorshDeserialize::deserialize_reader(reader)?;
    Ok(Some(PartialReplication {
        holders,
        code,
        has_coded_signatures,
        compact_digest,
        request_bytes,
    }))
}

impl BorshDeserialize for BatchHeader {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        let first_word = u64::deserialize_reader(reader)?;
        let is_extended = first_word == EXTENSION_MARKER;
        let position = if is_extended { u64::deserialize_reader(reader)? } else { first_word };
        let (parent, timestamp, payload_digest) = BorshDeserialize::deserialize_reader(reader)?;
        let partial = if is_extended { parse_replication(reader)? } else { None };
        let header = Self { position, parent, timestamp, payload_digest, partial };
        if header.is_extended() != is_extended {
            return Err(io::Error::other("an extended batch header has no optional field"));
        }
        Ok(header)
    }
}

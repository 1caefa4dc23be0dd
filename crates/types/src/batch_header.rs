//! What a lane's owner signs for each batch.

use std::io;

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

use crate::{Digest, Micros, ReplicaSet, Signable};

/// Precedes the encoding of a header that has optional fields. No batch has this position.
const EXTENSION_MARKER: u64 = 0;

/// Without `partial` it has the encoding of [`crate::version_1::BatchHeader`].
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct BatchHeader {
    pub position: u64,
    pub parent: Digest,
    /// The owner's clock, in microseconds since the Unix epoch.
    pub timestamp: Micros,
    /// Commits to the full form.
    pub payload_digest: Digest,
    /// `None` under full replication: the batch then has no compact form.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub partial: Option<PartialReplication>,
}

/// The header fields of a batch that only some members store in full.
#[derive(
    Debug, Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize,
)]
pub struct PartialReplication {
    /// The members that are to store the full form: the owner and f + 2 peers.
    pub holders: ReplicaSet,
    /// Commits to the compact form.
    pub compact_digest: Digest,
    /// The length of the requests in the full form, with their length prefixes.
    pub request_bytes: u32,
}

impl Signable for BatchHeader {
    const DOMAIN: &'static str = "batch";

    fn get_lane_position(&self) -> Option<u64> {
        Some(self.position)
    }
}

impl BatchHeader {
    fn is_extended(&self) -> bool {
        self.partial.is_some() || self.position == EXTENSION_MARKER
    }
}

impl BorshSerialize for BatchHeader {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        let Self { position, parent, timestamp, payload_digest, partial } = self;
        let fields = (position, parent, timestamp, payload_digest);
        if self.is_extended() {
            BorshSerialize::serialize(&(EXTENSION_MARKER, fields, partial), writer)
        } else {
            BorshSerialize::serialize(&fields, writer)
        }
    }
}

impl BorshDeserialize for BatchHeader {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        let first_word = u64::deserialize_reader(reader)?;
        let is_extended = first_word == EXTENSION_MARKER;
        let position = if is_extended { u64::deserialize_reader(reader)? } else { first_word };
        let (parent, timestamp, payload_digest) = BorshDeserialize::deserialize_reader(reader)?;
        let partial = if is_extended { Option::deserialize_reader(reader)? } else { None };
        let header = Self { position, parent, timestamp, payload_digest, partial };
        if header.is_extended() != is_extended {
            return Err(io::Error::other("an extended batch header has no optional field"));
        }
        Ok(header)
    }
}

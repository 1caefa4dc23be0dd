//! Batches: the links of a lane's hash chain.

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::encoding::implement_borsh_as_bytes;
use crate::request::SIGNATURE_BYTES;
use crate::{
    Committee, Control, DecodeError, Digest, Hasher, Keyring, Micros, ReplicaId, Request, Signable,
    SignatureCheck, Signed, Tip, encode, encode_into, hash_value,
};

/// The largest encoded batch.
pub const MAX_BATCH_BYTES: usize = 1024 * 1024;
/// The most control records in one batch. Execution verifies them, so their number is small.
pub const MAX_BATCH_CONTROLS: usize = 4;

/// What a lane's owner signs.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
pub struct BatchHeader {
    pub position: u64,
    pub parent: Digest,
    /// The owner's clock, in microseconds since the Unix epoch.
    pub timestamp: Micros,
    pub payload_digest: Digest,
}

impl Signable for BatchHeader {
    const DOMAIN: &'static str = "batch";
}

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

/// A parsed batch whose payload matches its header. Its signatures are not necessarily verified.
#[derive(Clone, PartialEq, Eq)]
pub struct Batch {
    pub id: BatchId,
    pub header: Signed<BatchHeader>,
    pub controls: Vec<Control>,
    pub requests: Vec<Request>,
    bytes: Bytes,
}

implement_borsh_as_bytes!(Batch);

impl std::fmt::Debug for Batch {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(
            formatter,
            "Batch({:?}, {} requests, {} controls)",
            self.id,
            self.requests.len(),
            self.controls.len()
        )
    }
}

// Request digests stand in for their bytes, so that a payload is hashed once.
fn hash_payload(controls: &[Control], requests: &[Request]) -> Digest {
    let mut hasher = Hasher::new("payload");
    hasher.add_value(controls);
    for request in requests {
        hasher.add_bytes(&request.digest.0).add_bytes(&request.get_signature().0);
    }
    hasher.finish()
}

impl Batch {
    /// Creates and signs the batch that follows `parent` in the lane of `keyring`'s member.
    /// The caller keeps within [`MAX_BATCH_BYTES`] and [`MAX_BATCH_CONTROLS`].
    pub fn sign(
        keyring: &Keyring,
        parent: Tip,
        timestamp: Micros,
        controls: Vec<Control>,
        requests: Vec<Request>,
    ) -> Self {
        let payload_digest = hash_payload(&controls, &requests);
        let header = keyring.sign_value(BatchHeader {
            position: parent.position + 1,
            parent: parent.digest,
            timestamp,
            payload_digest,
        });
        let mut bytes = encode(&(&header, &controls));
        bytes.reserve_exact(requests.iter().map(|request| 4 + request.get_bytes().len()).sum());
        requests.iter().for_each(|request| encode_into(&mut bytes, request));
        Self::assemble_batch(header, controls, requests, bytes.into())
    }

    /// Parses and hashes a batch without copying it.
    pub fn decode(bytes: Bytes) -> Result<Self, DecodeError> {
        if bytes.len() > MAX_BATCH_BYTES {
            return Err(DecodeError(format!(
                "batch has {} bytes, the limit is {MAX_BATCH_BYTES}",
                bytes.len()
            )));
        }
        let mut rest = &bytes[..];
        // The count is checked first, because a control is far larger in memory than encoded.
        let (header, control_count): (Signed<BatchHeader>, u32) =
            BorshDeserialize::deserialize(&mut rest)?;
        if control_count as usize > MAX_BATCH_CONTROLS {
            return Err(DecodeError(format!(
                "batch has {control_count} controls, the limit is {MAX_BATCH_CONTROLS}"
            )));
        }
        let controls =
            (0..control_count).map(|_| <Control as BorshDeserialize>::deserialize(&mut rest));
        let controls = controls.collect::<Result<Vec<_>, _>>()?;
        let mut encodings = Vec::with_capacity(rest.len() / 1024);
        while !rest.is_empty() {
            let length = <u32 as BorshDeserialize>::deserialize(&mut rest)? as usize;
            // This bounds the memory of a batch that consists of empty requests.
            if length < SIGNATURE_BYTES {
                return Err(DecodeError(format!("request length {length} is below a signature's")));
            }
            let encoding = rest
                .split_off(..length)
                .ok_or_else(|| DecodeError(format!("request length {length} exceeds the batch")))?;
            encodings.push(encoding);
        }
        let requests = Request::decode_each(&bytes, &encodings)?;
        if hash_payload(&controls, &requests) != header.value.payload_digest {
            return Err(DecodeError("batch payload does not match payload_digest".into()));
        }
        Ok(Self::assemble_batch(header, controls, requests, bytes))
    }

    fn assemble_batch(
        header: Signed<BatchHeader>,
        controls: Vec<Control>,
        requests: Vec<Request>,
        bytes: Bytes,
    ) -> Self {
        let id = BatchId {
            lane: header.signer,
            position: header.value.position,
            digest: hash_value("batch-id", &header),
        };
        Self { id, header, controls, requests, bytes }
    }

    /// Returns the encoding.
    pub fn get_bytes(&self) -> &Bytes {
        &self.bytes
    }

    /// Appends the owner's and the requests' signatures. Returns false if the batch is invalid
    /// whatever they yield.
    #[must_use]
    pub fn add_checks(&self, committee: &Committee, checks: &mut Vec<SignatureCheck>) -> bool {
        let Some(check) = committee.create_signed_check(&self.header) else { return false };
        checks.push(check);
        self.requests.iter().all(|request| request.add_checks(&committee.cluster_id, checks))
    }

    /// Verifies the owner's and the requests' signatures.
    pub fn verify_signatures(&self, committee: &Committee) -> bool {
        let mut checks = Vec::with_capacity(self.requests.len() + 1);
        self.add_checks(committee, &mut checks) && committee.scheme.verify_all(&checks)
    }
}

//! Names a payload that a replica lacks, and verifies what a peer supplies for it.

use wulan_types::{Batch, Digest, Height, Payload, ReplicaId, ReplicaSet};

use crate::PayloadKey;

/// A payload to fetch, with what verifies it.
pub(crate) struct MissingPayload {
    pub(super) key: PayloadKey,
    /// One for each of the key's request indexes.
    request_digests: Vec<Digest>,
    pub(super) holders: ReplicaSet,
    pub(super) byte_count: usize,
}

impl MissingPayload {
    pub fn for_batch(height: Height, batch: &Batch) -> Self {
        Self {
            key: PayloadKey { height, batch: batch.id, request_indexes: Vec::new() },
            request_digests: Vec::new(),
            holders: batch.get_holders(),
            byte_count: batch.get_full_length(),
        }
    }

    /// Names the requests of `batch` whose digests satisfy `is_missing`, if any do.
    pub fn for_requests(
        height: Height,
        batch: &Batch,
        mut is_missing: impl FnMut(&Digest) -> bool,
    ) -> Option<Self> {
        let mut missing = Self::for_batch(height, batch);
        let digests = (0..).zip(batch.requests.iter().map(|request| request.digest));
        (missing.key.request_indexes, missing.request_digests) =
            digests.filter(|(_, digest)| is_missing(digest)).unzip();
        missing.byte_count =
            missing.byte_count / batch.requests.len().max(1) * missing.request_digests.len();
        Some(missing).filter(|missing| !missing.request_digests.is_empty())
    }

    pub fn get_height(&self) -> Height {
        self.key.height
    }

    pub fn estimate_bytes(&self) -> usize {
        self.byte_count
    }

    pub fn is_satisfied_by(&self, payload: &Payload) -> bool {
        match payload {
            Payload::Batch(batch) => {
                self.request_digests.is_empty() && batch.id == self.key.batch && batch.is_full()
            }
            Payload::Requests(requests) => {
                !requests.is_empty()
                    && requests.iter().map(|request| &request.digest).eq(&self.request_digests)
            }
        }
    }
}

/// A payload that matches its digests. The signatures of single requests are not verified.
pub(crate) struct FetchedPayload {
    pub height: Height,
    pub payload: Payload,
    pub source: ReplicaId,
}

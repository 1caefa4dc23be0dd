//! Allocates a terminal's ids, and signs its requests and queries.

use wulan_types::{Micros, Operation, QueryKind, Request, RequestId, SECOND, SignedQuery};

use super::Terminal;

/// How far a creation time may be ahead of the clock. Replicas refuse a large lead as `TooEarly`.
const MAX_CLOCK_LEAD: Micros = SECOND;

pub(crate) type SigningResult = Result<SignedQuery, wulan_types::SignerError>;

impl Terminal {
    /// Returns a creation time at or after `unix_time`. Each exceeds the previous one, unless the
    /// clock was set back by more than a second.
    pub fn allocate_creation_time(&mut self, unix_time: Micros) -> Micros {
        if self.last_created_at > unix_time.saturating_add(MAX_CLOCK_LEAD) {
            self.last_created_at = 0;
            self.clock_step_count += 1;
        }
        self.last_created_at = unix_time.max(self.last_created_at + 1);
        self.last_created_at
    }

    /// Returns a new id. Once creation times can recur, the upper half of `nonce` tells them apart
    /// if it is 0.
    pub(crate) fn allocate_request_id(&mut self, unix_time: Micros, nonce: u64) -> RequestId {
        let created_at = self.allocate_creation_time(unix_time);
        let nonce = if nonce >> u32::BITS == 0 {
            nonce | self.clock_step_count << u32::BITS
        } else {
            nonce
        };
        let id = RequestId { terminal: self.public_key, created_at, nonce };
        self.key_tracker.record_creation(&id, &self.cluster);
        id
    }

    /// Signs a request under a new id.
    pub fn sign_request(
        &mut self,
        unix_time: Micros,
        operation: Operation,
        remittance: &[u8],
    ) -> Result<Request, crate::ClientError> {
        let nonce = if operation.is_idempotent() { crate::tag_idempotent_nonce(0) } else { 0 };
        self.sign_request_with_nonce(unix_time, nonce, operation, remittance)
    }

    /// Like [`crate::Client::sign_request_with_nonce`].
    pub fn sign_request_with_nonce(
        &mut self,
        unix_time: Micros,
        nonce: u64,
        operation: Operation,
        remittance: &[u8],
    ) -> Result<Request, crate::ClientError> {
        let id = self.allocate_request_id(unix_time, nonce);
        Request::create_signed(
            self.get_cluster_id(),
            Some(self.cluster.get_committee().get_shard_code()),
            id,
            operation,
            remittance,
            |digest| Ok(self.signer.request_signature(digest)?),
        )
    }

    pub(crate) fn sign_query(&mut self, unix_time: Micros, kind: QueryKind) -> SigningResult {
        let created_at = self.allocate_creation_time(unix_time);
        SignedQuery::sign(&*self.signer, self.get_cluster_id(), created_at, kind)
    }
}

/// The lower half of the nonce of an idempotent operation. A lookup has only the id, and must know
/// whether the request's absence proves that its operation had no effect.
pub(crate) const IDEMPOTENT_NONCE_TAG: u32 = u32::from_le_bytes(*b"idem");

/// Replaces the lower half of `nonce` with the tag of an idempotent operation, so that a lookup of
/// the request yields [`crate::Lookup::Inconclusive`] instead of [`crate::Lookup::NeverExecuted`].
pub fn tag_idempotent_nonce(nonce: u64) -> u64 {
    (nonce & !u64::from(u32::MAX)) | u64::from(IDEMPOTENT_NONCE_TAG)
}

//! The verification of members' batches and forwards, which the simulator runs too.

use std::sync::Arc;

use wulan_replica::Event;
use wulan_types::{Batch, Committee, ReplicaId, Request, SignatureCheck};

/// A member's message whose signatures are not yet verified.
pub enum MemberWork {
    Batch(Arc<Batch>),
    Forward { from: ReplicaId, requests: Vec<Request> },
}

impl MemberWork {
    /// Returns the number of signatures, and at least 1.
    pub fn get_signature_count(&self) -> usize {
        match self {
            Self::Batch(batch) => batch.count_signatures(),
            Self::Forward { requests, .. } => {
                requests.iter().map(|request| request.count_signatures()).sum::<usize>().max(1)
            }
        }
    }

    /// Returns the member that is suspended if a signature is invalid.
    pub fn get_member(&self) -> ReplicaId {
        match self {
            Self::Batch(batch) => batch.id.lane,
            Self::Forward { from, .. } => *from,
        }
    }

    /// Appends the signatures. Returns false if the work is invalid whatever they yield.
    pub fn add_checks(&self, committee: &Committee, checks: &mut Vec<SignatureCheck>) -> bool {
        match self {
            Self::Batch(batch) => batch.add_checks(committee, checks),
            Self::Forward { requests, .. } => requests.iter().all(|request| {
                !request.has_oversized_operation(committee.get_size())
                    && request.add_checks(&committee.cluster_id, checks)
                    && request.has_valid_root(committee.get_shard_code())
            }),
        }
    }

    /// Returns the core's event for the result. A correct member forwards only what it has
    /// verified, so one invalid request rejects the whole forward.
    pub fn into_event(self, is_valid: bool) -> Event {
        match self {
            Self::Batch(batch) => Event::BatchVerified { id: batch.id, is_valid },
            Self::Forward { from, requests } => {
                let requests = if is_valid { requests } else { Vec::new() };
                Event::ForwardVerified { from, requests }
            }
        }
    }
}

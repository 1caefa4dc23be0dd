//! Encoding and decoding of shards, which take too long for the core thread.

use std::sync::Arc;

use wulan_types::{Batch, BatchId, ReplicaId, ReplicaSet};

/// Work that the driver runs on another thread.
#[derive(Debug, Clone)]
pub enum CodingTask {
    /// Creates each member's shard form from the full form of an own batch.
    Encode { batch: Arc<Batch>, verifiers: ReplicaSet, shard_indexes: Vec<ReplicaId> },

    /// Decodes the share of `member` from other members' shard forms of the batch `id`.
    Recover { id: BatchId, forms: Vec<Arc<Batch>>, member: ReplicaId },
}

/// The input of [`crate::Mempool::handle_coding_result`].
#[derive(Debug, Clone)]
pub enum CodingResult {
    /// `forms` is indexed by member.
    Encoded { id: BatchId, forms: Vec<Arc<Batch>> },
    /// `share` is `None` if the batch names another code than the cluster's.
    Recovered { id: BatchId, share: Option<Arc<Batch>> },
}

impl CodingTask {
    pub fn get_request_count(&self) -> usize {
        match self {
            Self::Encode { batch, .. } => batch.requests.len(),
            Self::Recover { forms, .. } => forms.first().map_or(0, |form| form.requests.len()),
        }
    }

    pub fn run_task(self) -> CodingResult {
        match self {
            Self::Encode { batch, verifiers, shard_indexes } => {
                let verifiers =
                    verifiers.list_members().map(|id| shard_indexes[usize::from(id)]).collect();
                let shares = Vec::from_iter(
                    batch.create_shares(verifiers).into_iter().flatten().map(Arc::new),
                );
                let forms = shard_indexes
                    .iter()
                    .filter_map(|&index| shares.get(usize::from(index)).cloned());

                CodingResult::Encoded { id: batch.id, forms: forms.collect() }
            }
            Self::Recover { id, forms, member } => {
                let share = Batch::recover_share(&forms, member).and_then(|share| {
                    wulan_types::mark_coverage("shard_is_decoded", true);
                    wulan_types::mark_coverage("decoded_share_has_a_proof", !share.is_full());
                    if !share.is_full() {
                        return Some(share);
                    }
                    share.create_forms(&[share.get_assigned_form(member)])?.pop()
                });
                CodingResult::Recovered { id, share: share.map(Arc::new) }
            }
        }
    }
}

//! A block without its entries, which its execution restores.

use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use wulan_types::{Batch, Block, CompactRequest, Digest, Signable, Tip, hash_value};

#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub(super) struct Outline {
    /// Has no entries.
    pub block: Block,
    /// For each request of the batches, whether it has an entry. Only versions 1 and 2 need it.
    pub has_entry: Vec<bool>,
}

fn iterate_requests(batches: &[Arc<Batch>]) -> impl Iterator<Item = &CompactRequest> {
    batches.iter().flat_map(|batch| &*batch.requests)
}

impl Outline {
    pub fn new(block: &Block, batches: &[Arc<Batch>]) -> Self {
        let mut block = block.clone();
        let mut entries = std::mem::take(&mut block.entries).into_iter().peekable();
        let has_entry = iterate_requests(batches)
            .map(|request| {
                entries.next_if(|entry| entry.request_digest == request.digest).is_some()
            })
            .collect();
        Self { block, has_entry }
    }

    pub fn compute_tip(&self, cluster_id: &Digest) -> Tip {
        Tip {
            position: self.block.header.height,
            digest: self.block.header.compute_digest(cluster_id),
        }
    }

    pub fn get_parent(&self) -> Tip {
        Tip {
            position: self.block.header.height.saturating_sub(1),
            digest: self.block.header.parent,
        }
    }

    /// Returns whether the fields that the header covers directly match it.
    pub fn verify_contents(&self) -> bool {
        let Block { header, cut, batches, entries, net_positions, decision, .. } = &self.block;
        entries.is_empty()
            && header.cut_digest == cut.compute_digest()
            && header.summary_digest == hash_value("summary", &(batches, net_positions))
            && header.decision_digest == decision.compute_digest()
    }

    pub fn select_requests<'a>(&self, batches: &'a [Arc<Batch>]) -> Vec<&'a CompactRequest> {
        let requests = iterate_requests(batches).zip(&self.has_entry);
        requests.filter_map(|(request, has_entry)| has_entry.then_some(request)).collect()
    }
}

//! The blocks and batches above the certified height: the own ones, and those of peers.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use wulan_types::{Batch, BatchForm, BatchId, Block, BlockCertificate, Height, ReplicaId, Tip};

use super::message::Request;
use super::outline::Outline;

/// The earlier releases paused their execution at half as many uncertified blocks. A restart could add as many.
pub(super) const MAX_UNCERTIFIED_BLOCKS: u64 = 512;

#[derive(Default)]
pub(super) struct Pool {
    pub outlines: BTreeMap<Tip, Outline>,
    /// The outlines that peers have supplied.
    pub fetched_tips: BTreeSet<Tip>,
    /// They are verified.
    pub certificates: BTreeMap<Height, BlockCertificate>,
    /// The distinct forms of each batch, the preferred one first.
    batches: BTreeMap<BatchId, Vec<Arc<Batch>>>,
    /// What lookups have missed since the fetcher last took this.
    pub misses: BTreeSet<Request>,
}

impl Pool {
    /// Returns whether the form adds any data.
    pub fn add_batch(&mut self, batch: Arc<Batch>) -> bool {
        let forms = self.batches.entry(batch.id).or_default();
        let is_new = !forms.iter().any(|known| known.get_form().contains_form(batch.get_form()));
        if is_new {
            forms.retain(|known| !batch.get_form().contains_form(known.get_form()));
            forms.push(batch);
        }
        is_new
    }

    pub fn get_batch(&self, id: &BatchId) -> Option<Arc<Batch>> {
        self.batches.get(id)?.first().cloned()
    }

    /// Returns a form that contains `form`, or records the miss.
    pub fn require_batch(
        &mut self,
        height: Height,
        id: BatchId,
        form: BatchForm,
    ) -> Option<Arc<Batch>> {
        let batch = self.get_batch(&id).filter(|batch| batch.get_form().contains_form(form));
        if batch.is_none() {
            self.misses.insert(Request::Batch(height, id));
        }
        batch
    }

    /// Like [`Self::require_batch`], for all batches of the block `tip`.
    pub fn require_block(
        &mut self,
        tip: Tip,
        form: BatchForm,
    ) -> Option<(Outline, Vec<Arc<Batch>>)> {
        let outline = self.outlines.get(&tip)?.clone();
        let batches = Vec::from_iter(
            outline.block.batches.iter().map(|&id| self.require_batch(tip.position, id, form)),
        );
        Some((outline, batches.into_iter().collect::<Option<_>>()?))
    }

    /// Returns `batch`, or for a coded one a form that proves that its remittances can be decoded.
    pub fn require_decoded_form(
        &mut self,
        height: Height,
        batch: Arc<Batch>,
        own_id: ReplicaId,
    ) -> Option<Arc<Batch>> {
        if !batch.is_coded() || batch.is_full() {
            return Some(batch);
        }
        let decoded = Batch::recover_share(self.batches.get(&batch.id)?, own_id).map(Arc::new);
        match &decoded {
            Some(decoded) => _ = self.add_batch(decoded.clone()),
            None => _ = self.misses.insert(Request::Batch(height, batch.id)),
        }
        decoded
    }

    /// Lists the blocks that lead from `base_height` to `tip`, or records the highest one that is missing.
    pub fn require_chain(&mut self, base_height: Height, mut tip: Tip) -> Option<Vec<Tip>> {
        if tip.position.saturating_sub(base_height) > MAX_UNCERTIFIED_BLOCKS {
            return None;
        }
        let mut chain = Vec::new();
        while tip.position > base_height {
            let Some(outline) = self.outlines.get(&tip) else {
                self.misses.insert(Request::Block(tip));
                return None;
            };
            chain.push(std::mem::replace(&mut tip, outline.get_parent()));
        }
        chain.reverse();
        Some(chain)
    }

    /// Removes all that the certified `block` makes obsolete.
    pub fn remove_up_to(&mut self, block: &Block) {
        self.outlines.retain(|tip, _| tip.position > block.header.height);
        self.fetched_tips.retain(|tip| tip.position > block.header.height);
        self.certificates.remove(&block.header.height);
        for &id in &block.batches {
            let first_id = BatchId { position: 0, ..id };
            self.batches.extract_if(first_id..=id, |_, _| true).for_each(drop);
        }
    }
}

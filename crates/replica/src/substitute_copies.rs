//! The batches that a member has acknowledged as a substitute, for an audit of its disk.

use wulan_types::{Batch, Committee, Height, ReplicaId};

use crate::custody::CustodyState;

/// The default has no batch.
#[derive(Default)]
pub struct SubstituteCopies(pub(crate) Option<(CustodyState, ReplicaId)>);

impl SubstituteCopies {
    /// Returns whether the member has acknowledged the full form of `batch` at `height`.
    pub fn contains_batch(&self, committee: &Committee, height: Height, batch: &Batch) -> bool {
        let Some((state, member)) = &self.0 else { return false };
        let ack = state.get_ack(*member);
        (ack.oldest_height..=ack.substitute_height).contains(&height)
            && state.get_replacements().get_substitutes(committee, height, batch).contains(*member)
    }
}

//! The one rule for which stored form of a batch counts for a member.

use std::sync::Arc;

use wulan_types::{Batch, BatchForm, ReplicaId};

/// The member of a data directory. Release 0.1.0 did not record it, and had no shards.
#[derive(Clone, Copy)]
pub(crate) struct Owner(pub Option<ReplicaId>);

impl Owner {
    /// Returns the most complete of `forms`, and reads none after a full one. Another member's
    /// shards, which a copied archive has, add no redundancy, so they count as the compact form.
    pub fn select_form(self, forms: impl IntoIterator<Item = Arc<Batch>>) -> Option<Arc<Batch>> {
        let mut selected = None;
        for batch in forms {
            match batch.get_form() {
                BatchForm::Full => return Some(batch),
                BatchForm::Compact => selected = selected.or(Some(batch)),
                BatchForm::Shard(_) if self.has_share(&batch) => selected = Some(batch),
                BatchForm::Shard(_) => {
                    selected = selected.or_else(|| batch.create_compact_form().map(Arc::new))
                }
            }
        }
        selected
    }

    /// Replaces `batch` with the most complete of it and the forms that `read_forms` returns.
    pub fn complete_batch<I: IntoIterator<Item = Arc<Batch>>>(
        self,
        batch: &mut Arc<Batch>,
        read_forms: impl FnOnce(&Batch) -> I,
    ) {
        if !batch.is_full()
            && let Some(form) =
                self.select_form(read_forms(batch).into_iter().chain([batch.clone()]))
        {
            *batch = form;
        }
    }

    pub fn has_share(self, batch: &Batch) -> bool {
        self.0.is_none_or(|owner| batch.contains_share(owner))
    }
}

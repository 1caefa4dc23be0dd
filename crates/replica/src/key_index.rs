//! Replaces the terminals' keys in own batches by their rows in the ledger, for the peers that have
//! executed those enrolments.

use std::sync::Arc;

use bytes::Bytes;
use wulan_ledger::Ledger;
use wulan_types::{Batch, BatchId, Recipients, append_varint};

use crate::context::Context;
use crate::{Action, PeerMessage};

#[derive(Default)]
pub(crate) struct KeyIndex {
    /// The number of keys that the driver can decode.
    key_count: u32,
    /// The batch that was sent last, with its rows and the highest of them. Its forms share them.
    latest_batch: Option<BatchId>,
    latest_rows: Option<(Bytes, u32)>,
}

fn find_rows(ledger: &Ledger, batch: &Batch) -> Option<(Bytes, u32)> {
    let (view, mut rows, mut max_row) = (ledger.view_committed(), Vec::new(), 0);
    for key in batch.list_terminals() {
        let row = view.find_key_row(&key)?;
        append_varint(&mut rows, row);
        max_row = max_row.max(row);
    }
    Some((rows.into(), max_row))
}

impl KeyIndex {
    pub fn get_key_count(&self) -> u32 {
        self.key_count
    }

    /// Passes newly committed keys to the driver.
    pub fn publish_keys(&mut self, context: &mut Context, ledger: &Ledger) {
        if let Some((key_count, table)) = ledger.view_committed().share_keys(self.key_count) {
            self.key_count = key_count;
            context.actions.push(Action::SetKeyTable(table));
        }
    }

    pub fn send_batch(
        &mut self,
        context: &mut Context,
        ledger: &Ledger,
        to: Recipients,
        batch: Arc<Batch>,
    ) {
        if self.latest_batch.replace(batch.id) != Some(batch.id) {
            let is_own = batch.id.lane == context.keyring.own_id;
            self.latest_rows = is_own.then(|| find_rows(ledger, &batch)).flatten();
            // A rollback could give an uncommitted row to another key.
            let uncommitted = self.latest_rows.take_if(|(_, max_row)| *max_row >= self.key_count);
            wulan_types::mark_coverage("uncommitted_key_row_is_not_sent", uncommitted.is_some());
        }
        let rows = self.latest_rows.as_ref().filter(|&&(_, max_row)| {
            let mut peers =
                to.list_ids(&context.keyring).into_iter().map(|id| context.peers.get_peer(id));
            peers.all(|peer| peer.is_progress_current && max_row < peer.progress.key_count)
        });
        let batch = batch.with_terminal_rows(rows.map(|(rows, _)| rows.clone()));
        context.send_message(to, PeerMessage::Batch(batch));
    }
}

//! Replaces the terminals' keys in own batches by their rows in the ledger, for the peers that have
//! executed those enrolments.

use std::sync::Arc;

use bytes::Bytes;
use foldhash::HashMap;
use wulan_types::{BankId, Batch, BatchId, PublicKey, Recipients, append_varint};

use crate::context::Context;
use crate::executor::NewKeys;
use crate::{Action, PeerMessage};

#[derive(Default)]
pub(crate) struct KeyIndex {
    /// The row and the bank of each committed key. The driver can decode those rows.
    keys: HashMap<PublicKey, (u32, BankId)>,
    /// The batch that was sent last, with its rows and the highest of them. Its forms share them.
    latest_batch: Option<BatchId>,
    latest_rows: Option<(Bytes, u32)>,
}

impl KeyIndex {
    pub fn get_key_count(&self) -> u32 {
        self.keys.len() as u32
    }

    /// Returns the bank of `key`, also after its revocation.
    pub fn find_owner(&self, key: &PublicKey) -> Option<BankId> {
        self.keys.get(key).map(|&(_, bank)| bank)
    }

    /// Also passes the keys to the driver.
    pub fn add_keys(&mut self, context: &mut Context, NewKeys { table, keys }: NewKeys) {
        let rows = keys.into_iter().zip(self.get_key_count()..);
        self.keys.extend(rows.map(|((key, bank), row)| (key, (row, bank))));
        context.actions.push(Action::SetKeyTable(table));
    }

    /// Returns the encoded rows of the terminals of `batch`, and the highest of them.
    fn find_rows(&self, batch: &Batch) -> Option<(Bytes, u32)> {
        let (mut rows, mut max_row) = (Vec::new(), 0);
        for key in batch.list_terminals() {
            // A rollback could give an uncommitted row to another key.
            let committed = self.keys.get(&key);
            wulan_types::mark_coverage("uncommitted_key_row_is_not_sent", committed.is_none());
            let &(row, _) = committed?;
            append_varint(&mut rows, row);
            max_row = max_row.max(row);
        }
        Some((rows.into(), max_row))
    }

    pub fn send_batch(&mut self, context: &mut Context, to: Recipients, batch: Arc<Batch>) {
        if self.latest_batch.replace(batch.id) != Some(batch.id) {
            let is_own = batch.id.lane == context.keyring.own_id;
            self.latest_rows = is_own.then(|| self.find_rows(&batch)).flatten();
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

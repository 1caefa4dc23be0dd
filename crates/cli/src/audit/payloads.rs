//! Counts the payloads that an audit cannot check, because the replica has only their compact form.

use std::collections::HashSet;

use serde::Serialize;
use wulan_storage::{HistoryReader, StoredBlock};

#[derive(Default, Serialize)]
pub struct PayloadTotals {
    compact_batch_count: u64,
    /// Requests of which only the digest and the fields that execution reads are stored.
    unchecked_request_count: u64,
    /// The compact batches that name this replica as a holder.
    pub missing_batch_count: u64,
    /// The unchecked requests that debit or credit this replica's bank.
    missing_own_request_count: u64,
}

impl PayloadTotals {
    pub fn add_block(&mut self, reader: &HistoryReader, stored: &StoredBlock) {
        let StoredBlock { block, compact_batches, .. } = stored;
        let Some(owner) = reader.get_owner().filter(|_| !compact_batches.is_empty()) else {
            return;
        };
        let requests = compact_batches.iter().flat_map(|batch| &batch.requests);
        let mut digests: HashSet<_> = requests.map(|request| request.digest).collect();
        for request in reader.read_added_requests(block.header.height) {
            digests.remove(&request.digest);
        }
        let named = compact_batches.iter().filter(|batch| batch.get_holders().contains(owner));
        let own_entries = block.entries.iter().filter(|entry| entry.has_party(owner));
        self.compact_batch_count += compact_batches.len() as u64;
        self.unchecked_request_count += digests.len() as u64;
        self.missing_batch_count += named.count() as u64;
        self.missing_own_request_count +=
            own_entries.filter(|entry| digests.contains(&entry.request_digest)).count() as u64;
    }

    /// Returns lines of the text output, each with a leading line break.
    pub fn format_lines(&self) -> String {
        if self.compact_batch_count == 0 {
            return String::new();
        }
        format!(
            "\n  unchecked the signatures and remittances of {} requests in {} compact batches; audit their holders\n  to fetch  {} of those batches, and {} of those requests for the own bank",
            self.unchecked_request_count,
            self.compact_batch_count,
            self.missing_batch_count,
            self.missing_own_request_count
        )
    }
}

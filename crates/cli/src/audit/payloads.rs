//! Counts the payloads that an audit cannot check, because the replica has only their compact form
//! or one shard.

use std::collections::HashSet;

use serde::Serialize;
use wulan_storage::{HistoryReader, StoredBlock};

#[derive(Default, Serialize)]
pub struct PayloadTotals {
    compact_batch_count: u64,
    /// Requests of which only the digest and the fields that execution reads are stored.
    unchecked_request_count: u64,
    /// Requests in shard forms. Each shard matches the digest that its terminal signed.
    sharded_request_count: u64,
    /// The batches of which this replica lacks its share.
    pub missing_batch_count: u64,
    /// The unchecked and sharded requests that debit or credit this replica's bank.
    missing_own_request_count: u64,
}

impl PayloadTotals {
    pub fn add_block(&mut self, reader: &HistoryReader, stored: &StoredBlock) {
        let StoredBlock { block, compact_batches, shard_forms, .. } = stored;
        let list_batches = || compact_batches.iter().chain(shard_forms);
        let Some(owner) = reader.get_owner().filter(|_| list_batches().next().is_some()) else {
            return;
        };
        let [mut digests, mut sharded_digests] = [compact_batches, shard_forms].map(|batches| {
            let requests = batches.iter().flat_map(|batch| batch.requests.iter());
            requests.map(|request| request.digest).collect::<HashSet<_>>()
        });
        self.sharded_request_count += sharded_digests.len() as u64;
        for request in reader.read_added_requests(block.header.height) {
            digests.remove(&request.digest);
            sharded_digests.remove(&request.digest);
        }
        let missing = list_batches().filter(|batch| !batch.contains_share(owner));
        let own_entries = block.entries.iter().filter(|entry| entry.has_party(owner));
        self.compact_batch_count += compact_batches.len() as u64;
        self.unchecked_request_count += digests.len() as u64;
        self.missing_batch_count += missing.count() as u64;
        digests.extend(sharded_digests);
        self.missing_own_request_count +=
            own_entries.filter(|entry| digests.contains(&entry.request_digest)).count() as u64;
    }

    /// Returns lines of the text output, each with a leading line break.
    pub fn format_lines(&self) -> String {
        if self.compact_batch_count + self.sharded_request_count == 0 {
            return String::new();
        }
        format!(
            "\n  unchecked the signatures and remittances of {} requests in {} compact batches; audit their holders\n  sharded   {} requests, whose remittances need other members' shards\n  to fetch  {} of those batches, and {} of those requests for the own bank",
            self.unchecked_request_count,
            self.compact_batch_count,
            self.sharded_request_count,
            self.missing_batch_count,
            self.missing_own_request_count
        )
    }
}

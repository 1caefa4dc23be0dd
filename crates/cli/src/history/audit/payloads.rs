//! Counts the payloads that an audit cannot check, because the replica has only their compact form
//! or one shard.

use foldhash::HashSet;
use serde::{Deserialize, Serialize};
use wulan_archive::RemittanceCollector;
use wulan_storage::history::{SegmentReader, StoredBlock};
use wulan_types::{BankId, Batch, ReplicaId};

/// Counts the debits and credits of `bank` of which its archived segment has no remittance.
pub fn count_missing_remittances(
    stored: &StoredBlock,
    bank: BankId,
    reader: &SegmentReader,
) -> u64 {
    let mut collector = RemittanceCollector::from_stored_block(stored, bank);
    if collector.count_missing_requests() > 0 {
        collector.add_remittances(reader.read_remittances(stored.get_height()).unwrap_or_default());
    }
    collector.count_missing_requests() as u64
}

#[derive(Clone, Default, Serialize, Deserialize)]
pub struct PayloadTotals {
    compact_batch_count: u64,
    /// Requests of which only the digest and the fields that execution reads are stored.
    unchecked_request_count: u64,
    /// Requests that are stored only as a shard. Each shard matches the digest that its terminal signed.
    sharded_request_count: u64,
    /// Those of them whose signatures are stored only as a shard too, and so are not verified.
    sharded_signature_count: u64,
    /// The batches of which the data directory or the archive lacks the member's share.
    pub missing_batch_count: u64,
    /// The remittances of its own bank that the archive lacks.
    pub missing_own_request_count: u64,
}

impl PayloadTotals {
    pub fn from_block(stored: &StoredBlock, member: Option<ReplicaId>) -> Self {
        let list_batches = |is_selected: fn(&Batch) -> bool| {
            stored.batches.iter().filter(move |batch| is_selected(batch))
        };
        let list_digests = |is_selected| {
            let requests = list_batches(is_selected).flat_map(|batch| batch.requests.iter());
            requests.map(|request| request.digest)
        };
        let mut unchecked: HashSet<_> = list_digests(Batch::is_compact).collect();
        let mut sharded: HashSet<_> =
            list_digests(|batch| !batch.is_compact() && !batch.is_full()).collect();
        let mut unsigned: HashSet<_> =
            list_digests(|batch| !batch.is_compact() && !batch.has_signatures()).collect();
        // A retried request may be in a full batch of the block too.
        let single_digests = stored.requests.iter().map(|request| request.digest);
        for digest in single_digests.chain(list_digests(Batch::is_full)) {
            unchecked.remove(&digest);
            sharded.remove(&digest);
            unsigned.remove(&digest);
        }
        let missing_batches = stored
            .batches
            .iter()
            .filter(|batch| member.is_some_and(|member| !batch.contains_share(member)));
        Self {
            compact_batch_count: list_batches(Batch::is_compact).count() as u64,
            unchecked_request_count: unchecked.len() as u64,
            sharded_request_count: sharded.len() as u64,
            sharded_signature_count: unsigned.len() as u64,
            missing_batch_count: missing_batches.count() as u64,
            missing_own_request_count: 0,
        }
    }

    pub fn is_complete(&self) -> bool {
        self.missing_batch_count + self.missing_own_request_count == 0
    }

    /// A block's second copy adds only what it lacks.
    pub fn add_block(&mut self, block: &Self, is_second_copy: bool) {
        self.missing_batch_count += block.missing_batch_count;
        self.missing_own_request_count += block.missing_own_request_count;
        if !is_second_copy {
            self.compact_batch_count += block.compact_batch_count;
            self.unchecked_request_count += block.unchecked_request_count;
            self.sharded_request_count += block.sharded_request_count;
            self.sharded_signature_count += block.sharded_signature_count;
        }
    }

    /// Returns lines of the text output, each with a leading line break.
    pub fn format_lines(&self) -> String {
        let lines = [
            (
                "unchecked",
                self.unchecked_request_count,
                "requests in compact batches, whose signatures and remittances other members store",
            ),
            (
                "sharded",
                self.sharded_request_count,
                "requests, whose remittances need other members' shards",
            ),
            (
                "unchecked",
                self.sharded_signature_count,
                "signatures of those, which their batches' verifiers store whole",
            ),
            ("to fetch", self.missing_batch_count, "shares of batches"),
            (
                "to fetch",
                self.missing_own_request_count,
                "remittances of the own bank, for the archive",
            ),
        ];
        let lines = lines.into_iter().filter(|&(_, count, _)| count > 0);
        lines.map(|(label, count, subject)| format!("\n  {label:<10}{count} {subject}")).collect()
    }
}

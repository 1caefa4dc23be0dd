//! Verifies the terminals' stored signatures, and counts the payloads that an audit cannot check,
//! because the replica has only their compact form or one shard.

use std::collections::HashSet;
use std::sync::Arc;

use anyhow::{Result, bail};
use rayon::prelude::*;
use serde::Serialize;
use wulan_archive::RemittanceCollector;
use wulan_storage::history::{SegmentReader, StoredBlock};
use wulan_types::{
    BankId, Batch, Committee, CompactRequest, ReplicaId, Request, RequestId, Signature,
    SignatureCheck,
};

const SIGNATURES_PER_THREAD: usize = 128;

/// Returns a request that its terminal has not signed. Compact forms have no signatures to verify.
fn find_forged_request(
    committee: &Committee,
    batches: &[Arc<Batch>],
    added: &[Request],
) -> Option<RequestId> {
    let mut signed =
        Vec::from_iter(added.iter().map(|request| (&**request, request.get_signature())));
    for batch in batches {
        let indexes = Vec::from_iter(0..batch.requests.len() as u32);
        signed.extend(batch.requests.iter().zip(batch.select_signatures(&indexes)));
    }
    let has_forgery = |chunk: &&[(&CompactRequest, Signature)]| {
        let checks = chunk.iter().map(|&(request, signature)| SignatureCheck {
            key: request.id.terminal,
            digest: request.digest,
            signature,
        });
        !committee.scheme.verify_all(&Vec::from_iter(checks))
    };
    let chunk = signed.par_chunks(SIGNATURES_PER_THREAD).find_first(has_forgery)?;
    Some(chunk.chunks(1).find(has_forgery).unwrap_or(chunk)[0].0.id)
}

pub fn verify_request_signatures(committee: &Committee, stored: &StoredBlock) -> Result<()> {
    if let Some(id) = find_forged_request(committee, &stored.batches, &stored.requests) {
        bail!("request {id} of block {} lacks its terminal's signature", stored.get_height());
    }
    Ok(())
}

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

#[derive(Default, Serialize)]
pub struct PayloadTotals {
    compact_batch_count: u64,
    /// Requests of which only the digest and the fields that execution reads are stored.
    unchecked_request_count: u64,
    /// Requests that are stored only as a shard. Each shard matches the digest that its terminal signed.
    sharded_request_count: u64,
    /// The batches of which the data directory or the archive lacks the member's share.
    pub missing_batch_count: u64,
    /// The remittances of its own bank that the archive lacks.
    pub missing_own_request_count: u64,
}

impl PayloadTotals {
    pub fn from_block(stored: &StoredBlock, member: ReplicaId) -> Self {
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
        // A retried request may be in a full batch of the block too.
        let single_digests = stored.requests.iter().map(|request| request.digest);
        for digest in single_digests.chain(list_digests(Batch::is_full)) {
            unchecked.remove(&digest);
            sharded.remove(&digest);
        }
        let missing_batches = stored.batches.iter().filter(|batch| !batch.contains_share(member));
        Self {
            compact_batch_count: list_batches(Batch::is_compact).count() as u64,
            unchecked_request_count: unchecked.len() as u64,
            sharded_request_count: sharded.len() as u64,
            missing_batch_count: missing_batches.count() as u64,
            missing_own_request_count: 0,
        }
    }

    /// A block's second copy adds only what it lacks.
    pub fn add_block(&mut self, block: &Self, is_second_copy: bool) {
        self.missing_batch_count += block.missing_batch_count;
        self.missing_own_request_count += block.missing_own_request_count;
        if !is_second_copy {
            self.compact_batch_count += block.compact_batch_count;
            self.unchecked_request_count += block.unchecked_request_count;
            self.sharded_request_count += block.sharded_request_count;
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

#[cfg(test)]
mod tests {
    use wulan_types::testing::TestCluster;
    use wulan_types::{AccountId, Operation, Tip};

    use super::*;

    #[test]
    fn forged_signature_is_found_in_a_full_form_a_shard_form_and_an_added_request() {
        let cluster = TestCluster::new(4);
        let (committee, signer) = (&cluster.committee, cluster.create_signer("terminal", 0, 0));
        let [valid, original] = [1, 2].map(|nonce| {
            let read = Operation::Balance { account: AccountId { bank: BankId(0), number: 0 } };
            Request::sign_for_committee(&*signer, committee, 1 << 50, nonce, read, &[7; 900])
                .unwrap()
        });
        let mut bytes = original.get_bytes().to_vec();
        *bytes.last_mut().unwrap() ^= 1;
        let forged = Request::decode(bytes.into()).unwrap();
        for (expected, request) in [(Some(forged.id), forged), (None, original)] {
            let requests = vec![valid.clone(), request];
            assert_eq!(find_forged_request(committee, &[], &requests), expected);
            let keyring = cluster.create_keyring(1);
            let batch = Arc::new(Batch::sign_coded(&keyring, Tip::default(), 0, vec![], requests));
            for form in [batch.create_share(2).unwrap(), batch] {
                assert_eq!(find_forged_request(committee, &[form], &[]), expected);
            }
        }
    }
}

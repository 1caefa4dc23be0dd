//! Verifies the terminals' stored signatures, and counts the payloads that an audit cannot check,
//! because the replica has only their compact form or one shard.

use std::collections::HashSet;
use std::sync::Arc;

use anyhow::{Result, bail};
use rayon::prelude::*;
use serde::Serialize;
use wulan_storage::{CopyDuty, HistoryReader, StoredBlock};
use wulan_types::{
    BankId, Batch, Committee, CompactRequest, Micros, Request, RequestId, SECOND, Signature,
    SignatureCheck,
};

const SIGNATURES_PER_THREAD: usize = 128;
/// A running replica copies its bank's requests shortly after their block.
const COPY_TIMEOUT: Micros = 30 * SECOND;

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

#[derive(Default, Serialize)]
pub struct PayloadTotals {
    compact_batch_count: u64,
    /// Requests of which only the digest and the fields that execution reads are stored.
    unchecked_request_count: u64,
    /// Requests that are stored only as a shard. Each shard matches the digest that its terminal signed.
    sharded_request_count: u64,
    /// The batches of which this replica lacks its share.
    pub missing_batch_count: u64,
    /// The requests that it is to copy because other members prune their shares, and lacks.
    missing_copy_count: u64,
    /// Those of them that are [`CopyDuty::Due`].
    #[serde(skip)]
    pub due_copy_count: u64,
    /// The unchecked and sharded requests that debit or credit this replica's bank.
    missing_own_request_count: u64,
    /// Those of them that are older than [`COPY_TIMEOUT`].
    #[serde(skip)]
    pub overdue_own_request_count: u64,
}

impl PayloadTotals {
    pub fn check_block(
        &mut self,
        committee: &Committee,
        reader: &HistoryReader,
        stored: &StoredBlock,
    ) -> Result<()> {
        let StoredBlock { block, batches, added_requests, path, .. } = stored;
        let height = block.header.height;
        if let Some(id) = find_forged_request(committee, batches, added_requests) {
            bail!(
                "request {id} of block {height} in {} lacks its terminal's signature",
                path.display()
            );
        }
        let (compact_batches, shard_forms): &(Vec<_>, Vec<_>) = &batches
            .iter()
            .filter(|batch| !batch.is_full())
            .cloned()
            .partition(|batch| batch.is_compact());
        let list_batches = || compact_batches.iter().chain(shard_forms);
        if list_batches().next().is_none() {
            return Ok(());
        }
        let [mut digests, mut sharded_digests] = [compact_batches, shard_forms].map(|batches| {
            let requests = batches.iter().flat_map(|batch| batch.requests.iter());
            requests.map(|request| request.digest).collect::<HashSet<_>>()
        });
        // A retried request may be in a full batch of the block too.
        let full_requests =
            batches.iter().filter(|batch| batch.is_full()).flat_map(|batch| batch.requests.iter());
        let requests = added_requests.iter().map(|request| &**request).chain(full_requests);
        for digest in requests.map(|request| &request.digest).chain(&stored.inconsistent_requests) {
            digests.remove(digest);
            sharded_digests.remove(digest);
        }
        self.compact_batch_count += compact_batches.len() as u64;
        self.unchecked_request_count += digests.len() as u64;
        self.sharded_request_count += sharded_digests.len() as u64;
        let Some(owner) = reader.get_owner() else { return Ok(()) };
        digests.extend(sharded_digests);
        let lacks_share = |batch: &&Arc<Batch>| !batch.contains_share(owner);
        let batch_count = list_batches().filter(lacks_share).count();
        let own_entries = block.entries.iter().filter(|entry| entry.has_party(BankId(owner)));
        let own_count = own_entries.filter(|entry| digests.contains(&entry.request_digest)).count();
        let [copy_count, queued_count] = [CopyDuty::Due, CopyDuty::Queued].map(|duty| {
            list_batches()
                .filter(|batch| reader.find_copy_duty(height, batch) == Some(duty))
                .flat_map(|batch| batch.requests.iter())
                .filter(|request| digests.contains(&request.digest))
                .count()
        });
        self.due_copy_count += copy_count as u64;
        self.missing_copy_count += (copy_count + queued_count) as u64;
        self.missing_batch_count += batch_count as u64;
        self.missing_own_request_count += own_count as u64;
        let now = jiff::Timestamp::now().as_microsecond() as Micros;
        if now.abs_diff(block.header.ledger_time) > COPY_TIMEOUT {
            self.overdue_own_request_count += own_count as u64;
        }
        // A torn or repaired frame stays in its file, so damage alone is no loss.
        if let Some(damage) =
            stored.payload_damage.as_ref().filter(|_| batch_count + own_count + copy_count > 0)
        {
            bail!(
                "block {height} lacks this replica's share of {batch_count} batches, {own_count} requests of its bank and {copy_count} copies of released requests: {damage}"
            );
        }
        Ok(())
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

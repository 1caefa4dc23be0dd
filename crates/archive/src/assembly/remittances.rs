//! Collects the requests of one block that debit or credit one bank.

use std::collections::HashSet;
use std::sync::Arc;

use wulan_storage::history::{BlockRemittances, StoredBlock};
use wulan_types::{BankId, Batch, Block, Digest, Request};

pub struct RemittanceCollector {
    missing_digests: HashSet<Digest>,
    /// Those that no stored batch holds whole.
    pub collected: BlockRemittances,
}

impl RemittanceCollector {
    pub fn new(block: &Block, bank: BankId) -> Self {
        let entries = block.entries.iter().filter(|entry| entry.has_request_for(bank));
        let missing_digests = entries.map(|entry| entry.request_digest).collect();
        Self { missing_digests, collected: BlockRemittances::default() }
    }

    /// Starts with the requests that `stored` lacks.
    pub fn from_stored_block(stored: &StoredBlock, bank: BankId) -> Self {
        let mut collector = Self::new(&stored.block, bank);
        stored.batches.iter().for_each(|batch| collector.add_stored_batch(batch));
        for request in &stored.requests {
            collector.missing_digests.remove(&request.digest);
        }
        collector
    }

    pub fn count_missing_requests(&self) -> usize {
        self.missing_digests.len()
    }

    pub fn lacks_request(&self, digest: &Digest) -> bool {
        self.missing_digests.contains(digest)
    }

    /// Returns the indexes in `batch` of the requests that are missing.
    pub fn list_missing_indexes(&self, batch: &Batch) -> Vec<u32> {
        let requests = (0..).zip(batch.requests.iter());
        let missing = requests.filter(|(_, request)| self.lacks_request(&request.digest));
        missing.map(|(index, _)| index).collect()
    }

    /// Notes that `batch` is stored. Its full form makes copies of its requests needless.
    pub fn add_stored_batch(&mut self, batch: &Batch) {
        for request in batch.requests.iter().take_while(|_| batch.is_full()) {
            self.missing_digests.remove(&request.digest);
        }
    }

    /// Keeps the missing ones of `requests`.
    pub fn add_requests(&mut self, requests: impl IntoIterator<Item = Request>) {
        let is_new = |request: &Request| self.missing_digests.remove(&request.digest);
        self.collected.requests.extend(requests.into_iter().filter(is_new));
    }

    pub fn add_remittances(&mut self, BlockRemittances { requests, proofs }: BlockRemittances) {
        self.add_requests(requests);
        for proof in proofs {
            let digests = proof.get_request_digests().iter();
            if digests.filter(|digest| self.missing_digests.remove(digest)).count() > 0 {
                self.collected.proofs.push(proof);
            }
        }
    }

    /// Decodes the missing requests from `forms` of one batch, as far as these suffice.
    pub fn decode_requests(&mut self, forms: &[Arc<Batch>]) {
        let indexes = self.list_missing_indexes(&forms[0]);
        if let Some(full_form) = forms.iter().find(|form| form.is_full()) {
            return self.add_requests(full_form.select_requests(&indexes));
        }
        // The first form supplies the signatures.
        let Some(signed_form) = forms.iter().find_map(|form| form.add_signatures(forms)) else {
            return;
        };
        let shards =
            std::iter::once(&signed_form).chain(forms).map(|form| form.select_shards(&indexes));
        let mut decoded = BlockRemittances::default();
        for result in signed_form.create_selection(&indexes).decode_shards(&Vec::from_iter(shards))
        {
            match result {
                Ok(request) => decoded.requests.push(request),
                Err(proof) => decoded.proofs.push(proof),
            }
        }
        self.add_remittances(decoded);
    }
}

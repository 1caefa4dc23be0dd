//! Hashes and looks up the references of batches while they are being ordered, off the core thread.
//!
//! The result only saves work. Without it, execution hashes, probes the filters and asks for the reads.

use std::sync::{Arc, Weak};

use bytes::Bytes;
use itertools::Itertools;
use wulan_types::{ChunkRange, CompactRequest, Lifetime, Micros};

use super::claim::{Claim, ClaimDigests};
use super::table::StoredPages;
use super::{
    ReferenceExtents, ReferencePolicy, ReferenceReads, ReferenceTables, StoredReferences, TableId,
};
use crate::Ledger;
use crate::state::State;

/// What a job needs of the ledger.
pub struct ReferencePrefetch {
    stored: StoredReferences,
    policy: Arc<ReferencePolicy>,
    ledger_time: Micros,
}

/// The lookups of one batch.
pub struct PrefetchedBatch {
    /// Weak, so that a batch that never executes retains no replaced filter.
    stored: Arc<[Weak<StoredPages>]>,
    /// One for each request.
    digests: Vec<Option<ClaimDigests>>,
}

impl PrefetchedBatch {
    pub(crate) fn get_digests(
        &self,
        index: usize,
        tables: &ReferenceTables,
    ) -> Option<ClaimDigests> {
        let mut digests = self.digests[index]?;
        for (lifetime, may_be_stored) in Lifetime::ALL.into_iter().zip(&mut digests.may_be_stored) {
            let id = TableId { bank: digests.bank, lifetime };
            // An eviction or an installation since the job began may have stored the key.
            *may_be_stored |=
                self.stored[id.get_index()].as_ptr() != Arc::as_ptr(&tables[id].stored);
        }
        Some(digests)
    }
}

impl ReferencePrefetch {
    /// Returns a result for each of `batches`, and the extents that they need. A failed read is
    /// left for execution to repeat and report.
    pub fn look_up_batches<'a>(
        self,
        batches: impl Iterator<Item = &'a [CompactRequest]>,
        read_ranges: impl FnOnce(&[ChunkRange]) -> Vec<Option<Bytes>>,
    ) -> (Vec<PrefetchedBatch>, ReferenceExtents) {
        let mut reads = ReferenceReads::default();
        let stored: Arc<[_]> = self.stored.0.iter().map(Arc::downgrade).collect();
        let create_batch = |requests| PrefetchedBatch {
            stored: stored.clone(),
            digests: self.look_up_requests(requests, &mut reads),
        };
        let batches = batches.map(create_batch).collect();
        (batches, reads.load_extents(read_ranges).unwrap_or_default())
    }

    fn look_up_requests(
        &self,
        requests: &[CompactRequest],
        reads: &mut ReferenceReads,
    ) -> Vec<Option<ClaimDigests>> {
        let hash_claim = |request: &CompactRequest| {
            let claim = Claim::from_operation(&request.operation)?;
            let bank = claim.get_account()?.bank;
            (usize::from(bank) < self.policy.banks.len()).then(|| claim.compute_digests(bank))
        };
        let mut claims = Vec::from_iter(requests.iter().map(hash_claim));
        let mut sorted_claims =
            claims.iter_mut().flatten().sorted_by_key(|claim| claim.bank).collect_vec();
        for group in sorted_claims.chunk_by_mut(|left, right| left.bank == right.bank) {
            let keys = group.iter().map(|claim| claim.key).collect_vec();
            for lifetime in Lifetime::ALL {
                let id = TableId { bank: group[0].bank, lifetime };
                let pages = &self.stored.0[id.get_index()];
                let horizon = self.policy.get_table(id).get_horizon(self.ledger_time);
                pages.prefetch_keys(&keys);
                for claim in group.iter_mut() {
                    // A rollback can lower the horizon, so an expired record is not absent.
                    let may_be_stored = !pages.list_candidates(&claim.key, 0).is_empty();
                    claim.may_be_stored[lifetime as usize] = may_be_stored;
                    if may_be_stored {
                        reads.0.extend(pages.list_candidates(&claim.key, horizon));
                    }
                }
            }
        }
        claims
    }
}

impl State {
    /// Loads what the execution of `claims`, each with its key's row, reads into the CPU's cache.
    pub fn prefetch_claims<'a>(&self, claims: impl Iterator<Item = (&'a ClaimDigests, u32)>) {
        let mut probes = Vec::new();
        for ((digests, key_row), lifetime) in claims.cartesian_product(Lifetime::ALL) {
            probes.extend(
                self.references[TableId { bank: digests.bank, lifetime }].hash_key(digests.key),
            );
            self.key_usages[lifetime as usize].prefetch_element(key_row as usize);
        }
        // A loop of its own is short enough for its cache misses to overlap.
        probes.into_iter().for_each(|(index, hash)| index.prefetch_hash(hash));
    }
}

impl Ledger {
    /// Returns `None` while all records are in memory.
    pub fn create_prefetch(&self) -> Option<ReferencePrefetch> {
        let State { references, totals, .. } = &self.state;
        let is_needed = references.iterate_tables().any(|table| table.stored.count_extents() > 0);
        is_needed.then(|| ReferencePrefetch {
            stored: references.share_stored_pages(),
            policy: totals.reference_policy.clone(),
            ledger_time: totals.ledger_time,
        })
    }

    /// Like [`Self::add_extents`], but drops `extents` if the cache is full.
    pub fn add_prefetched_extents(&mut self, extents: ReferenceExtents) {
        if !self.state.loaded_extents.is_full() {
            self.add_extents(extents);
        }
    }
}

//! Hashes and looks up the references of batches while they are being ordered, off the core thread.
//!
//! The result only saves work. Without it, execution does the same, and asks for the reads.

use std::sync::{Arc, Weak};

use itertools::Itertools;
use prefetch_index::prefetch_index;
use wulan_types::{CompactRequest, Lifetime, Micros, Operation, RecordStore};

use super::claim::{Claim, ClaimDigests, hash_payments};
use super::table::{StoredPages, TableLookup};
use super::{
    ReferenceExtents, ReferencePolicy, ReferenceReads, ReferenceTables, StoredReferences, TableId,
};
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
        // A rollback may have removed the bank.
        let mut digests =
            self.digests[index].filter(|own| usize::from(own.bank) < tables.count_banks())?;
        for (lifetime, may_be_stored) in Lifetime::ALL.into_iter().zip(&mut digests.may_be_stored) {
            let id = TableId { bank: digests.bank, lifetime };
            // An eviction or an installation since the job began may have stored the key. The
            // filter then decides again, and the job's reads stay valid.
            *may_be_stored |=
                self.stored[id.get_index()].as_ptr() != Arc::as_ptr(&tables[id].stored);
        }
        Some(digests)
    }
}

/// Starts to load the part of `operation` that is on the heap into the CPU's cache.
pub(crate) fn prefetch_operation(operation: &Operation) {
    if let Operation::ReferencedTransfer(transfer) = operation {
        // Its start, its end, and the field between them.
        (0..2).for_each(|index| prefetch_index(std::slice::from_ref(&**transfer), index));
        prefetch_index(std::slice::from_ref(&transfer.reference), 0);
        prefetch_index(transfer.remittance_digest.0.as_slice(), 0);
    }
}

/// Returns the digests of each request that claims a key of one of the first `bank_count` banks.
fn hash_claims(requests: &[CompactRequest], bank_count: usize) -> Vec<Option<ClaimDigests>> {
    let operations = requests.iter().map(|request| &request.operation);
    operations.clone().for_each(prefetch_operation);
    let mut payments = Vec::with_capacity(requests.len());
    payments.extend(operations.clone().filter_map(Operation::view_payment));
    let mut payment_digests = hash_payments(&payments).into_iter();
    let claims = operations.map(|operation| match Claim::from_operation(operation)? {
        Claim::Payment(_) => payment_digests.next(),
        claim => Some(claim.compute_digests(claim.get_account()?.bank)),
    });
    claims.map(|claim| claim.filter(|claim| usize::from(claim.bank) < bank_count)).collect()
}

impl ReferencePrefetch {
    /// Returns a result for each of `batches`, and the extents that they need. A failed read is
    /// left for execution to repeat and report.
    pub fn look_up_batches<'a>(
        self,
        batches: impl Iterator<Item = &'a [CompactRequest]>,
        store: &dyn RecordStore,
    ) -> (Vec<PrefetchedBatch>, ReferenceExtents) {
        let mut reads = ReferenceReads::default();
        let stored: Arc<[_]> = self.stored.0.iter().map(Arc::downgrade).collect();
        let create_batch = |requests| PrefetchedBatch {
            stored: stored.clone(),
            digests: self.look_up_requests(requests, &mut reads),
        };
        let batches = batches.map(create_batch).collect();
        (batches, reads.load_extents(store).unwrap_or_default())
    }

    fn plan_reads(&self, digests: &ClaimDigests, reads: &mut ReferenceReads) {
        for lifetime in Lifetime::ALL.into_iter().filter(|&own| digests.may_be_stored[own as usize])
        {
            let id = TableId { bank: digests.bank, lifetime };
            let horizon = self.policy.get_retention_horizon(id, self.ledger_time);
            let mut lookup = TableLookup::new(digests.key, horizon);
            self.stored.0[id.get_index()].extend_lookup(&mut lookup);
            reads.add_lookup(&lookup);
        }
    }

    pub(crate) fn look_up_requests(
        &self,
        requests: &[CompactRequest],
        reads: &mut ReferenceReads,
    ) -> Vec<Option<ClaimDigests>> {
        let mut claims = hash_claims(requests, self.policy.banks.len());
        let mut sorted_claims =
            claims.iter_mut().flatten().sorted_by_key(|claim| claim.bank).collect_vec();
        for group in sorted_claims.chunk_by_mut(|left, right| left.bank == right.bank) {
            let keys = group.iter().map(|claim| claim.key).collect_vec();
            for lifetime in Lifetime::ALL {
                let id = TableId { bank: group[0].bank, lifetime };
                let pages = &self.stored.0[id.get_index()];
                if pages.is_empty() {
                    group
                        .iter_mut()
                        .for_each(|claim| claim.may_be_stored[lifetime as usize] = false);
                    continue;
                }
                // A rollback can lower the horizon, so an expired record is not absent.
                for (claim, may_be_stored) in group.iter_mut().zip(pages.test_keys(&keys)) {
                    claim.may_be_stored[lifetime as usize] = may_be_stored;
                }
            }
            group.iter().for_each(|claim| self.plan_reads(claim, reads));
        }
        if self.policy.ignores_spaces_since.is_some() {
            for (request, digests) in requests.iter().zip(&claims) {
                let find_subject = || Claim::from_operation(&request.operation)?.remove_spaces();
                if let Some(ClaimDigests { bank, .. }) = *digests
                    && let Some(subject) = find_subject()
                {
                    self.plan_reads(&Claim::from_subject(&subject).compute_digests(bank), reads);
                }
            }
        }
        claims
    }
}

impl State {
    /// Loads what the execution of `claims`, each with its key's row, reads into the CPU's cache.
    pub fn prefetch_claims<'a>(&self, claims: impl Iterator<Item = (&'a ClaimDigests, u32)>) {
        for (digests, key_row) in claims {
            for lifetime in Lifetime::ALL {
                self.references[TableId { bank: digests.bank, lifetime }].prefetch_key(digests.key);
                self.key_usages[lifetime as usize].prefetch_element(key_row as usize);
            }
        }
    }

    pub fn create_prefetch(&self) -> ReferencePrefetch {
        ReferencePrefetch {
            stored: self.references.share_stored_pages(),
            policy: self.totals.reference_policy.clone(),
            ledger_time: self.totals.ledger_time,
        }
    }
}

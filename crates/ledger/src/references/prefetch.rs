//! Hashes and looks up the references of batches while they are being ordered, off the core thread.
//!
//! The result only saves work. Without it, execution hashes, probes the filter and asks for the reads.

use std::sync::{Arc, Weak};

use bytes::Bytes;
use itertools::Itertools;
use wulan_types::{ChunkRange, CompactRequest, Micros};

use super::rejections::RejectionKey;
use super::stored::StoredPages;
use super::{PaymentDigests, ReferenceExtents, ReferenceReads, ReferenceTable, StoredReferences};
use crate::Ledger;

/// What a job needs of the ledger.
pub struct ReferencePrefetch {
    stored: StoredReferences,
    ledger_time: Micros,
}

/// The lookups of one batch.
pub struct PrefetchedBatch {
    /// Weak, so that a batch that never executes retains no replaced filter.
    stored: Vec<Weak<StoredPages>>,
    /// One for each request.
    payments: Vec<Option<PaymentDigests>>,
}

impl PrefetchedBatch {
    pub(crate) fn get_payment(
        &self,
        index: usize,
        tables: &[ReferenceTable],
    ) -> Option<PaymentDigests> {
        let mut payment = self.payments[index]?;
        let bank = usize::from(payment.bank);
        // An eviction or an installation since the job began may have stored the key.
        payment.may_be_stored |= self.stored[bank].as_ptr() != Arc::as_ptr(&tables[bank].stored);
        Some(payment)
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
        let batches = batches.map(|requests| self.look_up_batch(requests, &mut reads)).collect();
        (batches, reads.load_extents(read_ranges).unwrap_or_default())
    }

    fn look_up_batch(
        &self,
        requests: &[CompactRequest],
        reads: &mut ReferenceReads,
    ) -> PrefetchedBatch {
        let hash_payment = |request: &CompactRequest| {
            Some(PaymentDigests::new(&*request.operation.get_payment()?))
                .filter(|payment| usize::from(payment.bank) < self.stored.0.len())
        };
        let mut payments = Vec::from_iter(requests.iter().map(hash_payment));
        let mut sorted_payments =
            payments.iter_mut().flatten().sorted_by_key(|payment| payment.bank).collect_vec();
        for group in sorted_payments.chunk_by_mut(|left, right| left.bank == right.bank) {
            let pages = &self.stored.0[usize::from(group[0].bank)];
            pages.filter.prefetch_buckets(&group.iter().map(|payment| payment.key).collect_vec());
            for payment in group {
                // A rollback can lower the ledger time, so an expired record is not absent.
                payment.may_be_stored = !pages.list_candidates(&payment.key, 0).is_empty();
                if payment.may_be_stored {
                    reads.0.extend(pages.list_candidates(&payment.key, self.ledger_time));
                }
            }
        }
        for RejectionKey { digests: rejection, .. } in
            requests.iter().filter_map(RejectionKey::from_request)
        {
            if let Some(pages) = self.stored.0.get(usize::from(rejection.bank)) {
                reads.0.extend(pages.list_candidates(&rejection.key, self.ledger_time));
            }
        }
        PrefetchedBatch { stored: self.stored.0.iter().map(Arc::downgrade).collect(), payments }
    }
}

impl Ledger {
    /// Returns `None` while all references are in memory.
    pub fn create_prefetch(&self) -> Option<ReferencePrefetch> {
        let is_needed = self.state.references.iter().any(|table| table.stored.count_extents() > 0);
        let ledger_time = self.state.totals.ledger_time;
        is_needed.then(|| ReferencePrefetch { stored: self.share_stored_references(), ledger_time })
    }

    /// Like [`Self::add_extents`], but drops `extents` if the cache is full.
    pub fn add_prefetched_extents(&mut self, extents: ReferenceExtents) {
        if !self.state.loaded_extents.is_full() {
            self.add_extents(extents);
        }
    }
}

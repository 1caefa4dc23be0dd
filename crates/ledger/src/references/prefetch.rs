//! Looks up the references of requests while they are being ordered, off the core thread.
//!
//! The result only saves work. Without it, execution probes the filter and asks for the reads.

use bytes::Bytes;
use wulan_types::{ChunkRange, CompactRequest, Micros};

use super::log::ReferenceKey;
use super::{ReferenceExtents, ReferenceReads, StoredReferences, compute_key};
use crate::Ledger;

/// Bounds the keys of requests that never settle.
const MAX_ABSENT_KEYS: usize = 100_000;

/// What a job needs of the ledger.
pub struct ReferencePrefetch {
    stored: StoredReferences,
    ledger_time: Micros,
}

pub struct PrefetchedReferences {
    stored: StoredReferences,
    /// For each bank, the keys that its filter in `stored` lacks.
    absent_keys: Vec<Vec<ReferenceKey>>,
    extents: ReferenceExtents,
}

impl ReferencePrefetch {
    /// A failed read is left for execution to repeat and report.
    pub fn look_up_requests<'a>(
        self,
        requests: impl Iterator<Item = &'a CompactRequest>,
        read_ranges: impl FnOnce(&[ChunkRange]) -> Vec<Option<Bytes>>,
    ) -> PrefetchedReferences {
        let mut absent_keys = vec![Vec::new(); self.stored.0.len()];
        let mut reads = ReferenceReads::default();
        for payment in requests.filter_map(|request| request.operation.get_payment()) {
            let (bank, key) = (usize::from(payment.from.bank), compute_key(&payment.reference));
            let Some(pages) = self.stored.0.get(bank) else { continue };
            // A rollback can lower the ledger time, so an expired record is not absent.
            if pages.list_candidates(&key, 0).is_empty() {
                absent_keys[bank].push(key);
            } else {
                reads.0.extend(pages.list_candidates(&key, self.ledger_time));
            }
        }
        let extents = reads.load_extents(read_ranges).unwrap_or_default();
        PrefetchedReferences { stored: self.stored, absent_keys, extents }
    }
}

impl Ledger {
    /// Returns `None` while all references are in memory.
    pub fn create_prefetch(&self) -> Option<ReferencePrefetch> {
        let is_needed = self.state.references.iter().any(|table| table.stored.count_extents() > 0);
        let ledger_time = self.state.totals.ledger_time;
        is_needed.then(|| ReferencePrefetch { stored: self.share_stored_references(), ledger_time })
    }

    pub fn add_prefetched_references(&mut self, prefetched: PrefetchedReferences) {
        let banks = prefetched.stored.0.iter().zip(prefetched.absent_keys);
        for (table, (stored, keys)) in self.state.references.iter_mut().zip(banks) {
            if table.absent_keys.len() > MAX_ABSENT_KEYS {
                table.absent_keys.clear();
            }
            // An eviction since the job began may have stored these keys.
            if std::sync::Arc::ptr_eq(&table.stored, stored) {
                table.absent_keys.extend(keys);
            }
        }
        if !self.state.loaded_extents.is_full() {
            self.add_extents(prefetched.extents);
        }
    }
}

//! One bank's reference table: a log of settled references, in pages. The full pages that a
//! snapshot has written are only on disk, behind a filter. The rest has a hash index in memory.

mod conversion;
mod filter;
mod key_usage;
pub(crate) mod log;
mod reads;
mod rejections;
mod rules;
mod snapshot;
mod stored;
mod synthetic;

use std::sync::Arc;

use wulan_types::{
    BankId, DEFAULT_REFERENCE_SHARE_PERCENT, EntryPosition, Micros, Reference, ReferenceLimits,
    ReferencedTransfer, hash_value,
};

pub(crate) use self::key_usage::KeyUsage;
pub use self::log::REFERENCE_PAGE_LENGTH;
use self::log::{Record, ReferenceKey, ReferenceLog};
use self::reads::EXTENT_LENGTH;
pub use self::reads::{ReferenceExtents, ReferenceLookup, ReferenceReads};
pub(crate) use self::snapshot::TableSnapshot;
use self::stored::StoredPages;
use crate::rules::ledger::duplicates::{Fingerprint, get_fingerprint};
use crate::rules::ledger::hash_index::HashIndex;
use crate::rules::ledger::operations::compute_share;

pub(crate) enum ReferenceStatus {
    Unused,
    /// The same payment settled at this position.
    Settled(EntryPosition),
    Conflict,
}

/// All that the table needs to know of a transfer.
#[derive(Clone, Copy)]
pub(crate) struct PaymentDigests {
    pub bank: BankId,
    key: ReferenceKey,
    content: Fingerprint,
}

impl PaymentDigests {
    pub fn new(transfer: &ReferencedTransfer) -> Self {
        let (key, content) = (compute_key(&transfer.reference), compute_content(transfer));
        Self { bank: transfer.from.bank, key, content }
    }
}

pub(crate) fn compute_key(reference: &Reference) -> ReferenceKey {
    let digest = hash_value("reference", reference);
    std::array::from_fn(|index| digest.0[index])
}

fn compute_content(transfer: &ReferencedTransfer) -> Fingerprint {
    get_fingerprint(&hash_value("payment", transfer))
}

pub(crate) struct ReferenceTable {
    pub limits: ReferenceLimits,
    pub share_percent: u8,
    /// The full pages of synthetic references, until the first snapshot creates and stores them.
    synthetic_page_count: usize,
    pub stored: Arc<StoredPages>,
    /// The records after `stored`.
    log: ReferenceLog,
    /// Each eviction rebuilds it, so removals leave no tombstones that would make it grow.
    index: HashIndex,
    hasher: ahash::RandomState,
}

impl ReferenceTable {
    pub fn new(bank: BankId, limits: ReferenceLimits) -> Self {
        Self {
            limits,
            share_percent: DEFAULT_REFERENCE_SHARE_PERCENT,
            synthetic_page_count: 0,
            stored: Arc::default(),
            log: ReferenceLog::new(bank),
            index: HashIndex::default(),
            hasher: ahash::RandomState::new(),
        }
    }

    /// Adds `count` references to an empty table, on top of its capacity.
    pub fn add_synthetic_references(&mut self, count: u32) {
        self.limits.capacity = self.limits.capacity.saturating_add(count);
        self.synthetic_page_count = count as usize / REFERENCE_PAGE_LENGTH;
        for number in self.synthetic_page_count * REFERENCE_PAGE_LENGTH..count as usize {
            self.push_record(synthetic::create_record(self.log.bank, number));
        }
    }

    pub fn look_up_key(&self, key: ReferenceKey, ledger_time: Micros) -> ReferenceLookup {
        let record = self.index.find_row(self.hasher.hash_one(key), |row| {
            Some(self.log.get_record(row as usize))
                .filter(|record| record.holds_key(key, ledger_time))
        });
        let candidates = self.stored.list_candidates(&key, ledger_time);
        ReferenceLookup { key, ledger_time, record, candidates }
    }

    /// The held references are the latest, as they expire in order. The count includes the expired
    /// records of the first held extent, which are fewer than [`EXTENT_LENGTH`].
    fn estimate_held_count(&self, ledger_time: Micros) -> usize {
        let first_extent = self.stored.find_first_held_extent(ledger_time);
        self.synthetic_page_count * REFERENCE_PAGE_LENGTH
            + first_extent.map_or(0, |(_, record_count)| record_count)
            + (self.log.count_records() - self.log.count_expired_records(ledger_time))
    }

    /// Returns the most references that a key may hold, if it has `key_count` of `held_count`.
    fn compute_key_limit(&self, key_count: u32, held_count: usize) -> u32 {
        let free_count = self.limits.capacity.saturating_sub(held_count as u32);
        compute_share(key_count, free_count, self.share_percent)
    }

    /// Returns whether a key that holds `key_count` references may add one. In a full table none may.
    fn has_capacity(
        &self,
        key_count: u32,
        ledger_time: Micros,
        extents: &ReferenceExtents,
    ) -> Result<bool, ReferenceReads> {
        let is_below_limit = |held_count| key_count < self.compute_key_limit(key_count, held_count);
        let max_count = self.estimate_held_count(ledger_time);
        if !is_below_limit(max_count)
            && let Some((address, _)) = self.stored.find_first_held_extent(ledger_time)
            && is_below_limit(max_count - EXTENT_LENGTH)
        {
            let addresses = [address];
            let records = extents.iterate_records(&addresses)?;
            let expired_count =
                records.take_while(|record| record.expires_at < ledger_time).count();
            return Ok(is_below_limit(max_count - expired_count));
        }
        Ok(is_below_limit(max_count))
    }

    fn get_last_expiry(&self) -> Micros {
        match self.log.count_records() {
            0 if self.synthetic_page_count > 0 => Micros::MAX,
            0 => self.stored.get_last_expiry().unwrap_or(0),
            record_count => self.log.get_record(record_count - 1).expires_at,
        }
    }

    /// Adds a payment whose status is `Unused`, and returns its expiry.
    fn insert_payment(
        &mut self,
        PaymentDigests { key, content, .. }: PaymentDigests,
        position: EntryPosition,
        ledger_time: Micros,
    ) -> Micros {
        // After the window is shortened, new references wait for the older ones to expire.
        let expires_at =
            ledger_time.saturating_add(self.limits.window_us).max(self.get_last_expiry());
        self.push_record(Record { key, content, position, expires_at });
        expires_at
    }

    fn push_record(&mut self, record: Record) {
        self.index.insert_row(self.hasher.hash_one(record.key), self.log.count_records() as u32);
        self.log.push_record(record);
    }

    /// Reverts the latest insertion that is not yet reverted.
    pub fn revert_insertion(&mut self) {
        if let Some(record) = self.log.pop_record() {
            self.index
                .remove_row(self.hasher.hash_one(record.key), self.log.count_records() as u32);
        }
    }

    fn rebuild_index(&mut self) {
        let hashes = self.log.iterate_keys().map(|key| self.hasher.hash_one(key));
        self.index = HashIndex::from_hashes(self.log.count_records(), hashes);
    }
}

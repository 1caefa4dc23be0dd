//! One bank's reference table: a log of settled references, and a local hash index of it.

mod key_usage;
pub(crate) mod log;
mod synthetic;

use wulan_types::{
    DEFAULT_REFERENCE_SHARE_PERCENT, DecodeError, EntryPosition, Micros, Reference,
    ReferenceLimits, ReferenceStatus, ReferenceUsage, ReferencedTransfer, ReplicaId, hash_value,
};

pub(crate) use self::key_usage::KeyUsage;
pub use self::log::REFERENCE_PAGE_LENGTH;
pub(crate) use self::log::{Page, ReferenceLog};
use self::log::{Record, ReferenceKey};
use crate::duplicates::{Fingerprint, get_fingerprint};
use crate::hash_index::HashIndex;

/// All that the table needs to know of a transfer.
#[derive(Clone, Copy)]
pub(crate) struct PaymentDigests {
    key: ReferenceKey,
    content: Fingerprint,
}

impl PaymentDigests {
    pub fn new(transfer: &ReferencedTransfer) -> Self {
        let content = get_fingerprint(&hash_value("payment", transfer));
        Self { key: compute_key(&transfer.reference), content }
    }
}

fn compute_key(reference: &Reference) -> ReferenceKey {
    let digest = hash_value("reference", reference);
    std::array::from_fn(|index| digest.0[index])
}

pub(crate) struct ReferenceTable {
    pub limits: ReferenceLimits,
    pub share_percent: u8,
    /// The highest counter of one key. It is local, and only reported: no rollback reverts it.
    highest_key_usage: KeyUsage,
    log: ReferenceLog,
    /// The row number of the log's first record. Row numbers are local, and wrap.
    first_row: u32,
    /// How many records at the start of the log have expired and left the index.
    pruned_count: usize,
    index: HashIndex,
    hasher: ahash::RandomState,
}

impl ReferenceTable {
    pub fn new(bank: ReplicaId, limits: ReferenceLimits) -> Self {
        Self {
            limits,
            share_percent: DEFAULT_REFERENCE_SHARE_PERCENT,
            highest_key_usage: KeyUsage::default(),
            log: ReferenceLog::new(bank),
            first_row: 0,
            pruned_count: 0,
            index: HashIndex::default(),
            hasher: ahash::RandomState::new(),
        }
    }

    fn get_row(&self, index: usize) -> u32 {
        self.first_row.wrapping_add(index as u32)
    }

    fn find_record(&self, key: ReferenceKey, ledger_time: Micros) -> Option<Record> {
        self.index.find_row(self.hasher.hash_one(key), |row| {
            let record = self.log.get_record(row.wrapping_sub(self.first_row) as usize);
            (record.key == key && record.expires_at >= ledger_time).then_some(record)
        })
    }

    pub fn find_position(
        &self,
        reference: &Reference,
        ledger_time: Micros,
    ) -> Option<EntryPosition> {
        self.find_record(compute_key(reference), ledger_time).map(|record| record.position)
    }

    pub fn get_status(&self, payment: PaymentDigests, ledger_time: Micros) -> ReferenceStatus {
        match self.find_record(payment.key, ledger_time) {
            None => ReferenceStatus::Unused,
            Some(first) if first.content == payment.content => {
                ReferenceStatus::Settled(first.position)
            }
            Some(first) => ReferenceStatus::Conflict(first.position),
        }
    }

    /// The held references are the latest, as they expire in order.
    fn count_held_references(&self, ledger_time: Micros) -> u32 {
        (self.log.count_records() - self.log.count_expired_records(ledger_time)) as u32
    }

    /// Returns the most references that a key may hold, if it has `key_count` of `held_count`.
    fn compute_key_limit(&self, key_count: u32, held_count: u32) -> u32 {
        let free_count = self.limits.capacity.saturating_sub(held_count);
        let available_count = u64::from(key_count.saturating_add(free_count));
        (available_count * u64::from(self.share_percent)).div_ceil(100) as u32
    }

    /// Returns whether a key that holds `key_count` references may add one. In a full table none may.
    pub fn has_capacity(&self, key_count: u32, ledger_time: Micros) -> bool {
        key_count < self.compute_key_limit(key_count, self.count_held_references(ledger_time))
    }

    pub fn record_key_usage(&mut self, usage: KeyUsage, ledger_time: Micros) {
        if usage.count_references(ledger_time)
            >= self.highest_key_usage.count_references(ledger_time)
        {
            self.highest_key_usage = usage;
        }
    }

    pub fn get_usage(&self, ledger_time: Micros) -> ReferenceUsage {
        let ReferenceLimits { window_us, capacity } = self.limits;
        let held_count = self.count_held_references(ledger_time);
        let key_count = self.highest_key_usage.count_references(ledger_time);
        let key_limit = self.compute_key_limit(key_count, held_count);
        ReferenceUsage { window_us, capacity, held_count, key_count, key_limit }
    }

    /// Adds a payment whose status is `Unused`, and returns its expiry.
    pub fn insert_payment(
        &mut self,
        PaymentDigests { key, content }: PaymentDigests,
        position: EntryPosition,
        ledger_time: Micros,
    ) -> Micros {
        let record_count = self.log.count_records();
        // After the window is shortened, new references wait for the older ones to expire.
        let previous_expiry =
            record_count.checked_sub(1).map_or(0, |index| self.log.get_record(index).expires_at);
        let expires_at = ledger_time.saturating_add(self.limits.window_us).max(previous_expiry);
        self.index.insert_row(self.hasher.hash_one(key), self.get_row(record_count));
        self.log.push_record(Record { key, content, position, expires_at });
        expires_at
    }

    /// Reverts the latest insertion that is not yet reverted.
    pub fn revert_insertion(&mut self) {
        if let Some(record) = self.log.pop_record() {
            let row = self.get_row(self.log.count_records());
            self.index.remove_row(self.hasher.hash_one(record.key), row);
        }
    }

    /// Frees up to `record_limit` records that expired before `committed_time`, and returns how many.
    pub fn prune_records(&mut self, committed_time: Micros, record_limit: usize) -> usize {
        let mut removed_count = 0;
        while removed_count < record_limit
            && self.pruned_count < self.log.count_records()
            && let record = self.log.get_record(self.pruned_count)
            && record.expires_at < committed_time
        {
            let row = self.get_row(self.pruned_count);
            self.index.remove_row(self.hasher.hash_one(record.key), row);
            removed_count += 1;
            self.pruned_count += 1;
            if self.pruned_count == REFERENCE_PAGE_LENGTH {
                self.log.remove_first_page();
                self.first_row = self.get_row(REFERENCE_PAGE_LENGTH);
                self.pruned_count = 0;
            }
        }
        removed_count
    }

    pub fn share_log(&self) -> ReferenceLog {
        self.log.clone()
    }

    /// Appends a page of a snapshot. [`Self::rebuild_index`] follows the last.
    pub fn restore_page(&mut self, page: Page) -> Result<(), DecodeError> {
        self.log.restore_page(page)
    }

    pub fn rebuild_index(&mut self) {
        let hashes = self.log.iterate_keys().map(|key| self.hasher.hash_one(key));
        self.index = HashIndex::from_hashes(self.log.count_records(), hashes);
    }
}

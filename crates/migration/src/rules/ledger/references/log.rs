//! One bank's latest references in order of settlement, in immutable pages that snapshots share.

use std::collections::VecDeque;
use std::sync::{Arc, OnceLock};

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use wulan_types::{
    BankId, Chunk, DecodeError, Digest, EntryPosition, Micros, decode, encode_into, hash_chunk,
};

use crate::rules::ledger::duplicates::Fingerprint;
use crate::rules::ledger::paged_array::PagedArray;

/// The first byte of a reference page. No item starts with it.
pub(crate) const REFERENCE_PAGE_TAG: u8 = u8::MAX;

/// A longer page makes manifests shorter, but each snapshot rewrites every bank's open page.
pub const REFERENCE_PAGE_LENGTH: usize = 16 * 1024;
pub(super) const RECORD_BYTES: usize = 52;
/// The tag and the bank.
pub(super) const HEADER_BYTES: usize = 3;
/// The length of a full page's chunk.
pub const REFERENCE_PAGE_BYTES: usize = HEADER_BYTES + REFERENCE_PAGE_LENGTH * RECORD_BYTES;

/// The first 96 bits of a reference's digest. A collision only rejects a payment as a conflict.
pub(crate) type ReferenceKey = [u8; 12];

/// One settled transfer.
#[derive(Clone, Copy, Default, BorshSerialize, BorshDeserialize)]
pub(crate) struct Record {
    pub key: ReferenceKey,
    /// Long enough that a payer cannot find two payments that pass for one.
    pub content: Fingerprint,
    pub position: EntryPosition,
    /// The last ledger time at which the reference is held. It never decreases along a log.
    pub expires_at: Micros,
}

impl Record {
    pub fn holds_key(&self, key: ReferenceKey, ledger_time: Micros) -> bool {
        self.key == key && self.expires_at >= ledger_time
    }
}

pub(super) fn decode_record(encoding: &[u8; RECORD_BYTES]) -> Record {
    decode(encoding).expect("any RECORD_BYTES bytes encode a record")
}

pub(super) fn decode_key(encoding: &[u8; RECORD_BYTES]) -> ReferenceKey {
    std::array::from_fn(|index| encoding[index])
}

/// Like `slice::partition_point`, for the indexes below `length`. A result of 0 takes one probe.
pub(super) fn find_partition_point(length: usize, predicate: impl Fn(usize) -> bool) -> usize {
    let (mut start, mut end, mut probe) = (0, length, 0);
    while start < end {
        (start, end) = if predicate(probe) { (probe + 1, end) } else { (start, probe) };
        probe = start.midpoint(end);
    }
    start
}

/// The encoding of consecutive records, which is also a snapshot chunk.
pub(crate) struct Page {
    bytes: Bytes,
    /// Computed by the first snapshot, off the core thread.
    digest: OnceLock<Digest>,
}

impl Page {
    pub fn encode_records(bank: BankId, records: impl ExactSizeIterator<Item = Record>) -> Self {
        let mut bytes = Vec::with_capacity(HEADER_BYTES + records.len() * RECORD_BYTES);
        encode_into(&mut bytes, &(REFERENCE_PAGE_TAG, bank));
        records.for_each(|record| encode_into(&mut bytes, &record));
        Self { bytes: bytes.into(), digest: OnceLock::new() }
    }

    /// Returns the page in `chunk`, and its bank.
    pub fn decode_chunk(chunk: &Chunk) -> Result<(BankId, Self), DecodeError> {
        let bytes = chunk.bytes.clone();
        let (_tag, bank) = <(u8, BankId)>::deserialize(&mut &bytes[..])?;
        let byte_count = bytes.len() - HEADER_BYTES;
        if !byte_count.is_multiple_of(RECORD_BYTES)
            || byte_count > REFERENCE_PAGE_LENGTH * RECORD_BYTES
        {
            return Err(DecodeError(format!(
                "a reference page has {byte_count} bytes, expected up to {REFERENCE_PAGE_LENGTH} records of {RECORD_BYTES}"
            )));
        }
        Ok((bank, Self { bytes, digest: chunk.digest.into() }))
    }

    pub fn get_encodings(&self) -> &[[u8; RECORD_BYTES]] {
        self.bytes[HEADER_BYTES..].as_chunks().0
    }

    fn get_record(&self, index: usize) -> Record {
        decode_record(&self.get_encodings()[index])
    }

    pub fn is_full(&self) -> bool {
        self.bytes.len() == REFERENCE_PAGE_BYTES
    }

    /// The page is full.
    pub fn get_last_expiry(&self) -> Micros {
        self.get_record(REFERENCE_PAGE_LENGTH - 1).expires_at
    }

    pub fn create_chunk(&self) -> Chunk {
        let digest = *self.digest.get_or_init(|| hash_chunk(&self.bytes));
        Chunk { bytes: self.bytes.clone(), digest }
    }
}

/// The records that are in memory. Some may have expired.
#[derive(Clone, Default)]
pub(crate) struct ReferenceLog {
    pub bank: BankId,
    pub full_pages: VecDeque<Arc<Page>>,
    /// Copy-on-write, so that a snapshot copies no record on the core thread.
    open_page: PagedArray<Record>,
    open_length: usize,
}

impl ReferenceLog {
    pub fn new(bank: BankId) -> Self {
        Self { bank, ..Self::default() }
    }

    pub fn count_records(&self) -> usize {
        self.full_pages.len() * REFERENCE_PAGE_LENGTH + self.open_length
    }

    /// `index` is less than [`Self::count_records`].
    pub fn get_record(&self, index: usize) -> Record {
        let index_in_page = index % REFERENCE_PAGE_LENGTH;
        match self.full_pages.get(index / REFERENCE_PAGE_LENGTH) {
            Some(page) => page.get_record(index_in_page),
            None => self.open_page.get_element(index_in_page),
        }
    }

    pub fn count_expired_records(&self, ledger_time: Micros) -> usize {
        find_partition_point(self.count_records(), |index| {
            self.get_record(index).expires_at < ledger_time
        })
    }

    /// Returns the key of each record, without decoding the rest.
    pub fn iterate_keys(&self) -> impl Iterator<Item = ReferenceKey> {
        let encodings = self.full_pages.iter().flat_map(|page| page.get_encodings());
        encodings.map(decode_key).chain(self.iterate_open_records().map(|record| record.key))
    }

    fn iterate_open_records(&self) -> impl ExactSizeIterator<Item = Record> {
        (0..self.open_length).map(|index| self.open_page.get_element(index))
    }

    pub fn push_record(&mut self, record: Record) {
        self.open_page.set_element(self.open_length, record);
        self.open_length += 1;
        if self.open_length == REFERENCE_PAGE_LENGTH {
            self.full_pages.extend(self.encode_open_page().map(Arc::new));
            self.open_length = 0;
        }
    }

    pub fn pop_record(&mut self) -> Option<Record> {
        if self.open_length == 0 {
            let page = self.full_pages.pop_back()?;
            self.reopen_page(&page);
        }
        self.open_length -= 1;
        Some(self.open_page.get_element(self.open_length))
    }

    fn reopen_page(&mut self, page: &Page) {
        self.open_length = page.get_encodings().len();
        for index in 0..self.open_length {
            self.open_page.set_element(index, page.get_record(index));
        }
    }

    /// Appends a page of a snapshot.
    pub fn restore_page(&mut self, page: Page) -> Result<(), DecodeError> {
        if self.open_length > 0 {
            let bank = self.bank;
            return Err(DecodeError(format!("a reference page of bank {bank} follows its last")));
        }
        if page.is_full() {
            self.full_pages.push_back(Arc::new(page));
        } else {
            self.reopen_page(&page);
        }
        Ok(())
    }

    pub fn encode_open_page(&self) -> Option<Page> {
        (self.open_length > 0).then(|| Page::encode_records(self.bank, self.iterate_open_records()))
    }
}

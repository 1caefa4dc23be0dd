//! Tells which blocks of a segment mention a request id, an account, a bank or a reference.
//!
//! A posting is a key's 32-bit hash and a block's offset in the segment. Postings are sorted, and
//! stored as two varints: the difference from the previous hash in the page, and the offset. A hash
//! never spans pages, so a search reads one. With a million keys in a segment, one search in 4,000
//! yields a false block.

use std::io;

use wulan_types::{
    AccountId, BankId, Block, PageScope, Reference, RequestId, append_varint, encode_into,
    parse_varint,
};
use xxhash_rust::xxh3::xxh3_64;

use crate::error::create_data_error;

const PAGE_BYTES: usize = 16 * 1024;

pub(crate) type KeyHash = u32;

#[derive(Debug, Clone, PartialEq, Eq)]
pub enum IndexKey {
    /// Entries with this id, whatever their outcome.
    Request(RequestId),
    /// Entries that debited or credited the account.
    Account(AccountId),
    /// The rows of the bank's feed.
    Bank(BankId),
    /// Entries with this reference of the paying bank, whatever their outcome.
    Reference(BankId, Reference),
}

impl From<PageScope> for IndexKey {
    fn from(scope: PageScope) -> Self {
        match scope {
            PageScope::Account(account) => Self::Account(account),
            PageScope::Bank(bank) => Self::Bank(bank),
        }
    }
}

/// Hashes keys in a reused buffer. The tags and the encodings are part of the file format.
#[derive(Default)]
struct KeyHasher(Vec<u8>);

impl KeyHasher {
    const REQUEST: u8 = 0;
    const ACCOUNT: u8 = 1;
    const BANK: u8 = 2;
    const REFERENCE: u8 = 3;

    fn hash_key(&mut self, tag: u8, key: &impl borsh::BorshSerialize) -> KeyHash {
        self.0.clear();
        encode_into(&mut self.0, &(tag, key));
        xxh3_64(&self.0) as KeyHash
    }
}

impl IndexKey {
    pub(crate) fn compute_hash(&self) -> KeyHash {
        let mut hasher = KeyHasher::default();
        match self {
            Self::Request(id) => hasher.hash_key(KeyHasher::REQUEST, id),
            Self::Account(account) => hasher.hash_key(KeyHasher::ACCOUNT, account),
            Self::Bank(bank) => hasher.hash_key(KeyHasher::BANK, bank),
            Self::Reference(bank, reference) => {
                hasher.hash_key(KeyHasher::REFERENCE, &(bank, reference))
            }
        }
    }
}

/// Returns the hashes of all keys of `block`, in no order and with repeats.
pub(crate) fn list_key_hashes(block: &Block) -> Vec<KeyHash> {
    let mut hashes = Vec::with_capacity(4 * block.entries.len());
    let (mut hasher, mut banks) = (KeyHasher::default(), Vec::new());
    for entry in &block.entries {
        hashes.push(hasher.hash_key(KeyHasher::REQUEST, &entry.id));
        if let Some(reference) = entry.operation.get_reference()
            && let Some(payer) = entry.operation.get_payer()
        {
            hashes.push(hasher.hash_key(KeyHasher::REFERENCE, &(payer.bank, reference)));
        }
        for account in entry.get_moved_accounts() {
            hashes.push(hasher.hash_key(KeyHasher::ACCOUNT, &account));
        }
        entry.visit_parties(block.net_positions.len(), |bank| {
            if !banks.contains(&bank) {
                banks.push(bank);
            }
        });
    }
    hashes.extend(banks.iter().map(|bank| hasher.hash_key(KeyHasher::BANK, bank)));
    hashes
}

#[derive(Default)]
pub(super) struct IndexBuilder {
    /// The hash is in the upper half.
    postings: Vec<u64>,
    block_count: u32,
}

impl IndexBuilder {
    /// Creates a builder for the blocks from `offset` in the segment on.
    pub fn with_offset(offset: u32) -> Self {
        Self { postings: Vec::new(), block_count: offset }
    }

    /// `hashes` are the block's [`list_key_hashes`].
    pub fn add_block(&mut self, hashes: &[KeyHash]) {
        let offset = u64::from(self.block_count);
        self.postings.extend(hashes.iter().map(|&hash| u64::from(hash) << u32::BITS | offset));
        self.block_count += 1;
    }

    /// Appends the postings of the blocks that follow.
    pub fn append_builder(&mut self, next: Self) {
        self.postings.extend(next.postings);
        self.block_count = next.block_count;
    }

    /// Returns the pages, each with its highest hash.
    pub fn encode_pages(mut self) -> Vec<(KeyHash, Vec<u8>)> {
        // The sort is stable, and the offsets ascend already.
        radsort::sort_by_key(&mut self.postings, |posting| (posting >> u32::BITS) as KeyHash);
        self.postings.dedup();
        let mut pages: Vec<(KeyHash, Vec<u8>)> = Vec::new();
        for posting in self.postings {
            let hash = (posting >> u32::BITS) as KeyHash;
            if pages.last().is_none_or(|(last, bytes)| *last != hash && bytes.len() >= PAGE_BYTES) {
                pages.push(Default::default());
            }
            let (last_hash, bytes) = pages.last_mut().expect("a page was pushed");
            append_varint(bytes, hash - std::mem::replace(last_hash, hash));
            append_varint(bytes, posting as u32);
        }
        pages
    }
}

/// Returns the offsets of the blocks that `page` lists for `hash`.
pub(super) fn search_page(mut page: &[u8], hash: KeyHash) -> io::Result<Vec<u64>> {
    let (mut offsets, mut current_hash) = (Vec::new(), 0_u64);
    while !page.is_empty() && current_hash <= hash.into() {
        let mut parse_next = || parse_varint(&mut page).map_err(|error| create_data_error(error.0));
        current_hash = current_hash.saturating_add(parse_next()?);
        let offset = parse_next()?;
        offsets.extend((current_hash == u64::from(hash)).then_some(offset));
    }
    Ok(offsets)
}

//! The opened accounts' chunks in a snapshot, from rules version 7 on. Accounts are only appended, so a
//! full page never changes, and is hashed and written once. The later accounts are items.

use std::sync::Arc;

use parking_lot::Mutex;
use wulan_types::{Chunk, DecodeError, Digest, hash_chunk};

use crate::SnapshotChunk;
use crate::accounts::{AccountKey, Accounts};
use crate::registry::Rows;

/// The first byte of a page. No item starts with it.
pub(crate) const ACCOUNT_PAGE_TAG: u8 = u8::MAX - 5;
/// The accounts of a page.
pub const ACCOUNT_PAGE_LENGTH: u32 = 1 << 16;

/// The digests of the first pages. A ledger shares them with its snapshots, which have only committed accounts.
#[derive(Clone, Default)]
pub(crate) struct AccountPages(Arc<Mutex<Vec<Digest>>>);

fn encode_page(accounts: &Rows<AccountKey, ()>, page: u32) -> Vec<u8> {
    let rows = page * ACCOUNT_PAGE_LENGTH..(page + 1) * ACCOUNT_PAGE_LENGTH;
    let keys = rows.flat_map(|row| accounts.get_key(row).to_le_bytes());
    [ACCOUNT_PAGE_TAG].into_iter().chain(keys).collect()
}

impl AccountPages {
    pub fn encode_chunks<'a>(
        &'a self,
        accounts: &'a Rows<AccountKey, ()>,
        page_count: u32,
    ) -> impl Iterator<Item = SnapshotChunk<'a>> {
        (0..page_count).map(move |page| {
            let mut digests = self.0.lock();
            if digests.len() == page as usize {
                digests.push(hash_chunk(&encode_page(accounts, page)));
            }
            SnapshotChunk::new(digests[page as usize], move || {
                Some(encode_page(accounts, page).into())
            })
        })
    }

    pub fn restore_page(&self, accounts: &mut Accounts, chunk: &Chunk) -> Result<(), DecodeError> {
        let (mut digests, row_count) = (self.0.lock(), accounts.opened.get_row_count());
        let (keys, rest) = chunk.bytes[1..].as_chunks();
        let is_next = row_count as usize == digests.len() * ACCOUNT_PAGE_LENGTH as usize;
        if !is_next || keys.len() != ACCOUNT_PAGE_LENGTH as usize || !rest.is_empty() {
            let length = chunk.bytes.len();
            return Err(DecodeError(format!(
                "a page of {length} bytes follows {row_count} opened accounts"
            )));
        }
        accounts
            .opened
            .append_rows(&Vec::from_iter(keys.iter().copied().map(AccountKey::from_le_bytes)));
        digests.push(chunk.digest);
        Ok(())
    }
}

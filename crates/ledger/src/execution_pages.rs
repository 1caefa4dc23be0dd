//! The duplicate table's chunks in a snapshot.
//!
//! A page ends at an id that its fingerprint selects, not at a count from the oldest id. So
//! successive snapshots have equal pages, which are encoded, stored and transferred once.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};

use borsh::BorshDeserialize;
use wulan_types::{Chunk, DecodeError, Digest, Height, Micros, append_varint, parse_varint};

use crate::duplicates::{DuplicateTable, Execution, ExecutionLog, Fingerprint};
use crate::snapshot_chunk::{MAX_ENCODED_CHUNK_BYTES, SnapshotChunk};

/// The first byte of a page. No item of a snapshot starts with it.
pub(crate) const EXECUTION_PAGE_TAG: u8 = u8::MAX - 1;
/// Terminals can choose their fingerprints, so this bounds the page count.
const MIN_PAGE_BYTES: usize = 256 * 1024;
/// One in this many ids ends a page that has `MIN_PAGE_BYTES`.
const BOUNDARY_PERIOD: u16 = 16 * 1024;
const MAX_RECORD_BYTES: usize = 64;

/// A page that ends at a boundary.
#[derive(Clone)]
struct KnownPage {
    digest: Digest,
    /// Includes the expired ids between its own.
    row_count: usize,
    /// Those at which it has the same ids.
    horizons: RangeInclusive<Micros>,
}

type KnownPages = BTreeMap<(Height, Fingerprint), KnownPage>;

/// The pages of one table's latest snapshot, by their first ids. It changes no output.
#[derive(Clone, Default)]
pub(crate) struct PageCache(Arc<Mutex<KnownPages>>);

impl PageCache {
    fn lock_pages(&self) -> MutexGuard<'_, KnownPages> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner)
    }

    /// Returns a cache for ids that may be rolled back.
    pub fn create_copy(&self) -> Self {
        Self(Arc::new(self.lock_pages().clone().into()))
    }
}

/// The unexpired ids at one height.
pub(crate) struct ExecutionPages {
    pub log: ExecutionLog,
    pub horizon: Micros,
    pub cache: PageCache,
}

fn is_page_boundary(execution: &Execution, page_bytes: usize) -> bool {
    let [low_byte, high_byte, ..] = execution.fingerprint;
    let is_selected = u16::from_le_bytes([low_byte, high_byte]).is_multiple_of(BOUNDARY_PERIOD);
    (is_selected && page_bytes >= MIN_PAGE_BYTES)
        || page_bytes + MAX_RECORD_BYTES > MAX_ENCODED_CHUNK_BYTES
}

struct EncodedPage {
    bytes: Vec<u8>,
    row_count: usize,
    min_created_at: Micros,
    ends_at_boundary: bool,
}

impl ExecutionPages {
    fn encode_page(&self, first_row: usize) -> EncodedPage {
        let mut bytes = Vec::with_capacity(MIN_PAGE_BYTES);
        bytes.push(EXECUTION_PAGE_TAG);
        let (mut row_count, mut min_created_at, mut created_at, mut height) =
            (0, Micros::MAX, 0, 0);
        let ends_at_boundary = self.log.iterate_executions().skip(first_row).any(|execution| {
            row_count += 1;
            if execution.created_at < self.horizon {
                return false;
            }
            append_varint(&mut bytes, execution.created_at.wrapping_sub(created_at).cast_signed());
            append_varint(&mut bytes, execution.height.wrapping_sub(height));
            append_varint(&mut bytes, execution.key_row);
            append_varint(&mut bytes, execution.nonce);
            bytes.extend_from_slice(&execution.fingerprint);
            (created_at, height) = (execution.created_at, execution.height);
            min_created_at = min_created_at.min(created_at);
            is_page_boundary(execution, bytes.len())
        });
        EncodedPage { bytes, row_count, min_created_at, ends_at_boundary }
    }

    /// Encodes lazily. It omits expired ids, whose presence in memory depends on local history.
    pub fn encode_chunks(&self) -> impl Iterator<Item = SnapshotChunk<'_>> {
        self.cache.lock_pages().retain(|_, page| page.horizons.contains(&self.horizon));
        let mut next_row = 0;
        std::iter::from_fn(move || {
            let (first_row, first) = (next_row..)
                .zip(self.log.iterate_executions().skip(next_row))
                .find(|(_, execution)| execution.created_at >= self.horizon)?;
            let key = (first.height, first.fingerprint);
            // A later snapshot may have added a page that ends after this log.
            let known = self.cache.lock_pages().get(&key).cloned().filter(|page| {
                page.horizons.contains(&self.horizon)
                    && self.log.iterate_executions().nth(first_row + page.row_count - 1).is_some()
            });
            if let Some(KnownPage { digest, row_count, .. }) = known {
                next_row = first_row + row_count;
                return Some(SnapshotChunk::new(digest, move || {
                    Some(self.encode_page(first_row).bytes.into())
                }));
            }
            let EncodedPage { bytes, row_count, min_created_at, ends_at_boundary } =
                self.encode_page(first_row);
            let (chunk, horizons) = (Chunk::new(bytes), self.horizon..=min_created_at);
            if ends_at_boundary {
                self.cache
                    .lock_pages()
                    .insert(key, KnownPage { digest: chunk.digest, row_count, horizons });
            }
            next_row = first_row + row_count;
            Some(chunk.into())
        })
    }
}

/// Inserts the ids of a page.
pub(crate) fn restore_page(
    table: &mut DuplicateTable,
    cache: &PageCache,
    page: &Chunk,
) -> Result<(), DecodeError> {
    let (rest, mut created_at, mut height) = (&mut &page.bytes[1..], 0u64, 0u64);
    let (mut first_key, mut row_count, mut min_created_at) = (None, 0, Micros::MAX);
    while !rest.is_empty() {
        created_at = created_at.wrapping_add_signed(parse_varint(rest)?);
        height = height.wrapping_add(parse_varint(rest)?);
        let (key_row, nonce) = (parse_varint(rest)?, parse_varint(rest)?);
        let fingerprint = BorshDeserialize::deserialize(rest)?;
        let execution = Execution { key_row, created_at, height, fingerprint, nonce };
        table.insert_execution(execution);
        let key = *first_key.get_or_insert((height, fingerprint));
        (row_count, min_created_at) = (row_count + 1, min_created_at.min(created_at));
        if rest.is_empty() && is_page_boundary(&execution, page.bytes.len()) {
            let known = KnownPage { digest: page.digest, row_count, horizons: 0..=min_created_at };
            cache.lock_pages().insert(key, known);
        }
    }
    Ok(())
}

//! The duplicate table's chunks in a snapshot.
//!
//! A page ends at an id that its fingerprint selects, not at a count from the oldest id. So
//! successive snapshots have equal pages, which are stored and transferred once.

use borsh::BorshDeserialize;
use wulan_types::{Chunk, DecodeError, Micros, append_varint, parse_varint};

use crate::rules::ledger::duplicates::{DuplicateTable, Execution, ExecutionLog};
use crate::rules::ledger::snapshot::MAX_ENCODED_CHUNK_BYTES;

/// The first byte of a page. No item of a snapshot starts with it.
pub(crate) const EXECUTION_PAGE_TAG: u8 = u8::MAX - 1;
/// Terminals can choose their fingerprints, so this bounds the page count.
const MIN_PAGE_BYTES: usize = 256 * 1024;
/// One in this many ids ends a page that has `MIN_PAGE_BYTES`.
const BOUNDARY_PERIOD: u16 = 16 * 1024;
const MAX_RECORD_BYTES: usize = 64;

/// The unexpired ids at one height.
pub struct ExecutionPages {
    pub(crate) log: ExecutionLog,
    pub(crate) horizon: Micros,
}

fn is_page_boundary(execution: &Execution, page_bytes: usize) -> bool {
    let [low_byte, high_byte, ..] = execution.fingerprint;
    let is_selected = u16::from_le_bytes([low_byte, high_byte]).is_multiple_of(BOUNDARY_PERIOD);
    (is_selected && page_bytes >= MIN_PAGE_BYTES)
        || page_bytes + MAX_RECORD_BYTES > MAX_ENCODED_CHUNK_BYTES
}

impl ExecutionPages {
    /// Encodes lazily. It omits expired ids, whose presence in memory depends on local history.
    pub fn encode_chunks(&self) -> impl Iterator<Item = Chunk> {
        let mut executions =
            self.log.iterate_executions().filter(|execution| execution.created_at >= self.horizon);
        std::iter::from_fn(move || {
            let (mut page, mut created_at, mut height) = (vec![EXECUTION_PAGE_TAG], 0, 0);
            for execution in executions.by_ref() {
                let time_offset = execution.created_at.wrapping_sub(created_at).cast_signed();
                append_varint(&mut page, time_offset);
                append_varint(&mut page, execution.height.wrapping_sub(height));
                append_varint(&mut page, execution.key_row);
                append_varint(&mut page, execution.nonce);
                page.extend_from_slice(&execution.fingerprint);
                (created_at, height) = (execution.created_at, execution.height);
                if is_page_boundary(execution, page.len()) {
                    break;
                }
            }
            (page.len() > 1).then(|| Chunk::new(page))
        })
    }
}

/// Inserts the ids of a page, given without its tag.
pub(crate) fn restore_page(table: &mut DuplicateTable, mut page: &[u8]) -> Result<(), DecodeError> {
    let (rest, mut created_at, mut height) = (&mut page, 0u64, 0u64);
    while !rest.is_empty() {
        created_at = created_at.wrapping_add_signed(parse_varint(rest)?);
        height = height.wrapping_add(parse_varint(rest)?);
        let (key_row, nonce) = (parse_varint(rest)?, parse_varint(rest)?);
        let fingerprint = BorshDeserialize::deserialize(rest)?;
        table.insert_execution(Execution { key_row, created_at, height, fingerprint, nonce });
    }
    Ok(())
}

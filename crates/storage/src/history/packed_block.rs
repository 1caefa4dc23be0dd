//! The encoding of a block that refers to the requests in its batches, instead of repeating them.
//!
//! ```text
//! packed block = Block without its entries | entry*
//! entry        = 0 | Entry
//!              | 1 + zigzag(request index - expected index) | request digest | Outcome
//! ```
//!
//! The first field of an entry is a varint. A request index counts through all batches of the block,
//! and the expected one follows the previous entry's. The digests make a read hash no remittance.

use std::cell::LazyCell;
use std::io;

use borsh::BorshDeserialize;
use bytes::Bytes;
use wulan_types::{
    Batch, Block, CompactRequest, Entry, Operation, RequestId, append_varint, encode, encode_into,
    parse_varint,
};

use crate::error::create_data_error;

const LITERAL_CODE: u64 = 0;
const USUAL_ENTRY_BYTES: usize = 34;

/// The id and the operation of each request in a block's batches.
pub(crate) type BlockOperations = Vec<(RequestId, Operation)>;

/// `requests` are those of all batches of `block`, or none.
pub(crate) fn pack_block(block: &Block, requests: &[&CompactRequest]) -> Vec<u8> {
    let Block { header, cut, batches, entries, net_positions, commitments, decision } = block;
    let mut bytes = encode(&Block {
        header: header.clone(),
        cut: cut.clone(),
        batches: batches.clone(),
        entries: Vec::new(),
        net_positions: net_positions.clone(),
        commitments: commitments.clone(),
        decision: decision.clone(),
    });
    bytes.reserve((entries.len() + 1) * USUAL_ENTRY_BYTES);
    let indexes = LazyCell::new(|| {
        foldhash::HashMap::from_iter(requests.iter().map(|request| &request.digest).zip(0..))
    });
    let mut expected_index = 0;
    for entry in entries {
        let is_request = |&index: &usize| {
            (requests.get(index)).is_some_and(|request| {
                request.id == entry.id && request.operation == entry.operation
            })
        };
        let search_index = || indexes.get(&entry.request_digest).copied().filter(is_request);
        let Some(index) = Some(expected_index).filter(is_request).or_else(search_index) else {
            append_varint(&mut bytes, LITERAL_CODE);
            encode_into(&mut bytes, entry);
            continue;
        };
        let distance = index as i64 - expected_index as i64;
        append_varint(&mut bytes, 1 + ((distance << 1) ^ (distance >> 63)) as u64);
        encode_into(&mut bytes, &(entry.request_digest, entry.outcome));
        expected_index = index + 1;
    }
    bytes
}

/// The entries of a packed block.
pub(crate) struct PackedEntries(Bytes);

/// Returns the block without its entries, and those.
pub(crate) fn split_packed_block(bytes: Bytes) -> io::Result<(Block, PackedEntries)> {
    let mut rest = &bytes[..];
    let block = Block::deserialize(&mut rest).map_err(create_decode_error)?;
    Ok((block, PackedEntries(bytes.slice_ref(rest))))
}

/// `read_batches` returns any form of each batch of the block.
pub(crate) fn unpack_block(
    bytes: Bytes,
    read_batches: impl FnOnce() -> io::Result<Vec<Bytes>>,
) -> io::Result<Block> {
    let (block, entries) = split_packed_block(bytes)?;
    let entries = entries.unpack_entries(|| {
        let mut operations = Vec::with_capacity(block.header.entry_count.min(1 << 16) as usize);
        for bytes in read_batches()? {
            operations.extend(parse_operations(bytes)?);
        }
        Ok(operations)
    })?;
    Ok(Block { entries, ..block })
}

pub(crate) fn parse_operations(batch_bytes: Bytes) -> io::Result<BlockOperations> {
    Batch::parse_operations(batch_bytes).map_err(|error| create_data_error(error.0))
}

fn create_decode_error(error: impl std::fmt::Display) -> io::Error {
    create_data_error(format!("cannot decode a packed block: {error}"))
}

impl PackedEntries {
    /// Calls `load_operations` only if an entry refers to a request.
    pub fn unpack_entries(
        &self,
        load_operations: impl FnOnce() -> io::Result<BlockOperations>,
    ) -> io::Result<Vec<Entry>> {
        let (mut rest, mut expected_index) = (&self.0[..], 0_usize);
        let (mut load_operations, mut operations) = (Some(load_operations), Vec::new());
        let mut entries = Vec::with_capacity(rest.len() / USUAL_ENTRY_BYTES);
        while !rest.is_empty() {
            let code: u64 = parse_varint(&mut rest).map_err(create_decode_error)?;
            if code == LITERAL_CODE {
                entries.push(Entry::deserialize(&mut rest).map_err(create_decode_error)?);
                continue;
            }
            if let Some(load_operations) = load_operations.take() {
                operations = load_operations()?;
            }
            let distance = ((code - 1) >> 1) as isize ^ -(((code - 1) & 1) as isize);
            let index = expected_index.wrapping_add_signed(distance);
            let (id, operation) = operations.get(index).cloned().ok_or_else(|| {
                let count = operations.len();
                create_decode_error(format_args!(
                    "request index is {index}, expected below {count}"
                ))
            })?;
            let (request_digest, outcome) =
                BorshDeserialize::deserialize(&mut rest).map_err(create_decode_error)?;
            entries.push(Entry { id, request_digest, operation, outcome });
            expected_index = index + 1;
        }
        Ok(entries)
    }
}

//! The results of a block whose metadata exceeds a message. Such metadata is sent without them, and
//! they follow in pieces of the chunk [`RESULTS_CHUNK_INDEX`], which release 0.5.0 refuses cleanly.

use wulan_types::{Block, BlockHeader};

use super::responses::create_results;
use crate::{BlockMetadata, BlockResults, TransferRequest};

/// No snapshot has this many chunks.
pub(crate) const RESULTS_CHUNK_INDEX: u32 = u32::MAX;
/// Leaves room for the envelope in a link's message of 16 MiB.
const MAX_METADATA_BYTES: usize = (16 << 20) - 64;
/// Each piece costs a read of the whole block.
const PIECE_BYTES: usize = 8 << 20;
/// Exceeds the encoding of any entry.
const MAX_ENTRY_BYTES: usize = 1 << 10;

/// Shortens `metadata_list` until it fits a message.
pub(super) fn fit_metadata(metadata_list: &mut Vec<BlockMetadata>) {
    while borsh::object_length(metadata_list).unwrap_or(0) > MAX_METADATA_BYTES {
        if let [metadata] = &mut metadata_list[..] {
            metadata.results = None;
            return;
        }
        metadata_list.pop();
    }
}

/// Returns whether a correct peer may have omitted the results of the block with `header`.
pub(super) fn may_omit_results(header: &BlockHeader) -> bool {
    get_max_result_bytes(header) > MAX_METADATA_BYTES
}

fn get_max_result_bytes(header: &BlockHeader) -> usize {
    (header.entry_count as usize).saturating_mul(MAX_ENTRY_BYTES)
}

pub(super) fn read_result_piece(block: &Block, offset: u32, max_bytes: u32) -> Vec<u8> {
    let bytes = wulan_types::encode(&create_results(block));
    let rest = bytes.get(offset as usize..).unwrap_or_default();
    rest[..rest.len().min(max_bytes as usize).min(PIECE_BYTES)].to_vec()
}

/// The pieces that have arrived. The rebuilt entries verify them.
#[derive(Default)]
pub(super) struct ResultPieces(Vec<u8>);

impl ResultPieces {
    pub fn get_offset(&self) -> usize {
        self.0.len()
    }

    pub fn create_request(&self, header: &BlockHeader) -> TransferRequest {
        let (offset, max_bytes) = (self.0.len() as u32, PIECE_BYTES as u32);
        TransferRequest::Chunk {
            height: header.height,
            index: RESULTS_CHUNK_INDEX,
            offset,
            max_bytes,
        }
    }

    /// Returns the results after the last piece, which is the first short one.
    pub fn add_piece(
        &mut self,
        header: &BlockHeader,
        piece: &[u8],
    ) -> std::io::Result<Option<BlockResults>> {
        self.0.extend(piece);
        if piece.len() == PIECE_BYTES && self.0.len() <= get_max_result_bytes(header) {
            return Ok(None);
        }
        borsh::from_slice(&std::mem::take(&mut self.0)).map(Some)
    }
}

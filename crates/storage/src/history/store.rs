//! What a replica needs to keep its history complete.

use std::io;

use wulan_types::{Height, Request};

use super::catalog::HistoryGaps;
use super::reader::HistoryReader;
use super::segment::Segment;
use super::stored_block::StoredBlock;

/// The history of one member. Segments and watermarks must come from certified state.
pub trait HistoryStore: HistoryReader {
    /// Adds closed segments, which are then sealed in the background. A restart forgets them.
    fn require_segments(&self, segments: &[Segment]);

    /// Tells that every segment that ends up to `height` is required, so that the open one can be written.
    fn set_segmented_height(&self, height: Height);

    /// Prunes the heights below `watermark` in the background. Nothing else deletes a block.
    fn raise_watermark(&self, watermark: Height);

    /// It does no I/O.
    fn list_gaps(&self) -> HistoryGaps;

    /// Durably stores verified blocks. No stored form of a batch is lost to a smaller one. Returns
    /// false unless [`HistoryGaps::can_store`].
    fn store_blocks(&self, blocks: Vec<StoredBlock>) -> io::Result<bool>;

    /// Keeps verified requests of block `height` for [`HistoryReader::read_single_requests`]. A
    /// crash or a full disk may lose them.
    fn cache_requests(&self, height: Height, requests: &[Request]);

    /// Durably records that the members have another chain. No start or command then reads the blocks.
    fn mark_chain_as_abandoned(&self) -> io::Result<()>;
}

//! State transfer: serving and fetching certified blocks, their payloads, and snapshots.

mod chunks;
mod download;
#[cfg(test)]
mod download_tests;
mod history;
mod payloads;
mod requests;
mod server;
mod snapshot;

pub(crate) use download::{DownloadedBlock, Downloader};
pub(crate) use history::{
    FillResult, HistoryFill, find_missing_heights, rebuild_block, store_blocks,
};
pub(crate) use payloads::{
    FetchPolicy, FetchedPayload, FinishedFetch, MissingPayload, PayloadFetcher,
};
pub(crate) use server::{MemorySources, TransferServer, read_response};
pub(crate) use snapshot::{SnapshotFetch, link_chunks};

/// The most blocks, and batches, in one request.
const MAX_ITEM_COUNT: usize = 64;
const MAX_PAYLOAD_COUNT: usize = 512;
/// What one background request asks for at most, so that its response delays no batch for long.
const MAX_BACKGROUND_BYTES: usize = 256 * 1024;

/// Returns the part of a request's digest that [`crate::BlockResults`] lists.
fn get_digest_prefix(digest: &wulan_types::Digest) -> [u8; 16] {
    std::array::from_fn(|index| digest.0[index])
}

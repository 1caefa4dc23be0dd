//! State transfer: serving and fetching certified blocks, their payloads, and snapshots.

mod block;
mod chain_check;
mod chunks;
mod download;
#[cfg(test)]
pub(crate) mod download_tests;
mod header_chain;
mod history;
mod large_results;
mod missing_payload;
mod payloads;
#[cfg(test)]
pub(crate) mod payloads_tests;
mod requests;
mod responses;
mod scheduler;
mod server;
mod snapshot;
pub(crate) mod spare_capacity;
mod stored_chunks;
mod tags;

pub(crate) use block::DownloadedBlock;
pub(crate) use block::{FillResult, store_blocks};
pub(crate) use chain_check::{ChainCheck, HeaderProbe};
pub(crate) use download::Downloader;
pub(crate) use header_chain::HeaderChain;
pub(crate) use history::HistoryFill;
pub(crate) use large_results::RESULTS_CHUNK_INDEX;
pub(crate) use missing_payload::{FetchedPayload, MissingPayload};
pub(crate) use payloads::{FetchPolicy, FinishedFetch, PayloadFetcher};
pub(crate) use requests::{take_expired_requests, take_request};
pub(crate) use responses::read_response;
pub(crate) use scheduler::FetchScheduler;
pub(crate) use server::{MemorySources, TransferServer};
pub(crate) use snapshot::SnapshotFetch;
pub use stored_chunks::StoredChunks;
pub(crate) use tags::Purpose;
pub(crate) use tags::{FetchKind, FetchTag};

/// The most blocks, and batches, in one request.
const MAX_ITEM_COUNT: usize = 64;
const MAX_HEADER_COUNT: usize = 128;
const MAX_PAYLOAD_COUNT: usize = 512;

/// Returns the part of a request's digest that [`crate::BlockResults`] lists.
fn get_digest_prefix(digest: &wulan_types::Digest) -> [u8; 16] {
    std::array::from_fn(|index| digest.0[index])
}

/// Returns the usual size of the compact forms of `batch_count` batches.
fn estimate_compact_bytes(batch_count: usize, request_count: usize) -> u64 {
    const HEADER_BYTES: usize = 200;
    const REQUEST_BYTES: usize = 88;
    (HEADER_BYTES * batch_count + REQUEST_BYTES * request_count) as u64
}

//! Snapshots of the replicated state, and what is derived from them.

mod chain_states;
mod checkpoints;
mod chunks;
mod commit;
mod leases;
mod pages;
mod records;
mod store;

pub use chain_states::{adopt_chain_state, verify_chain_state};
pub(crate) use chain_states::{
    list_chain_states, list_scrubbed_states, read_chain_state, scrub_chain_state,
};
pub(crate) use checkpoints::CheckpointFiles;
pub(crate) use chunks::ChunkStore;
pub(crate) use commit::{CommittedParts, Snapshots};
pub use leases::SnapshotLeases;
pub(crate) use pages::PageStore;
pub use store::{CheckpointStore, SnapshotStore};

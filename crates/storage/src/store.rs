//! What a replica's jobs need from its disk.

use crate::history::HistoryStore;
use crate::snapshots::{CheckpointStore, SnapshotStore};

/// Calls may block, so only jobs make them. A failed write stops the replica.
pub trait Store: HistoryStore + SnapshotStore + CheckpointStore {}

impl<T: HistoryStore + SnapshotStore + CheckpointStore> Store for T {}

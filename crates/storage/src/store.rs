//! What a replica's jobs need from its disk.

use crate::Storage;
use crate::history::HistoryStore;
use crate::snapshots::{CheckpointStore, SnapshotStore};

/// The peers' latest votes. Their loss only leaves a peer's old disk to the other witnesses.
pub trait VoteStore: Send + Sync {
    fn write_votes(&self, bytes: &[u8]);

    /// Returns nothing if the file is absent or unreadable.
    fn read_votes(&self) -> Vec<u8>;
}

impl VoteStore for Storage {
    fn write_votes(&self, bytes: &[u8]) {
        if !self.is_disk_full()
            && let Err(error) =
                self.layout.file_system.replace_file(&self.layout.get_votes_path(), bytes)
        {
            tracing::warn!(%error, "cannot store the peers' latest votes");
        }
    }

    fn read_votes(&self) -> Vec<u8> {
        self.layout.file_system.read_file(&self.layout.get_votes_path()).unwrap_or_default()
    }
}

/// Calls may block, so only jobs make them. A failed write stops the replica.
pub trait Store: HistoryStore + SnapshotStore + CheckpointStore + VoteStore {}

impl<T: HistoryStore + SnapshotStore + CheckpointStore + VoteStore> Store for T {}

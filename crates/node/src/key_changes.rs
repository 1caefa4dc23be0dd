//! Stores the members' key changes.

use std::sync::Arc;

use wulan_client::ChangeFile;

use wulan_storage::Storage;
use wulan_storage::file_system::{FileSystem, OsFileSystem, is_descriptor_error};
use wulan_types::KeyHistory;

use crate::Home;
use crate::process::stop_after_failed_write;

pub(crate) struct KeyChangeHandler {
    stored_file: ChangeFile,
    public_file: ChangeFile,

    storage: Arc<Storage>,
    /// The history that a start without space has failed to store.
    unstored_history: Option<Arc<KeyHistory>>,
}

impl KeyChangeHandler {
    pub fn new(home: &Home, storage: Arc<Storage>) -> Self {
        let stored_file = Home::get_stored_change_file(&home.config);
        let public_file = home.public_change_file.clone();
        let mut handler = Self { stored_file, public_file, storage, unstored_history: None };
        // Snapshots must not depend on a file outside the data directory.
        handler.store_history(&Arc::new(KeyHistory::clone(&home.key_history)));
        handler
    }

    /// Precedes the core's first actions after the wait for pruning. The handshake begins only then,
    /// so no vote or snapshot depends on an unstored change.
    pub fn store_deferred_history(&mut self) {
        if let Some(history) = self.unstored_history.take() {
            self.store_history(&history);
        }
    }

    /// Blocks for four syncs, which is rare enough for the core thread.
    pub fn store_history(&mut self, history: &Arc<KeyHistory>) {
        self.storage.set_committee(history.get_committee().clone());
        // The wait may end between a failed write and a later read of this flag.
        let awaits_space = self.storage.awaits_space();
        let result = loop {
            match self.stored_file.store_history(history) {
                Err(error) if is_descriptor_error(&error.cause) => {
                    OsFileSystem.wait_for_descriptor()
                }
                result => break result,
            }
        };
        self.unstored_history = match result {
            Ok(()) => None,
            Err(_) if awaits_space => Some(history.clone()),
            Err(error) => stop_after_failed_write("a write failed", error),
        };
        if let Err(error) = self.public_file.store_history(history) {
            tracing::info!(%error, "only the data directory has the latest key changes");
        }
    }
}

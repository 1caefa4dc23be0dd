//! Stores the members' key changes.

use std::sync::Arc;

use wulan_client::ChangeFile;

use wulan_storage::Storage;
use wulan_storage::file_system::{FileSystem, OsFileSystem, is_descriptor_error};
use wulan_types::{Ed25519, Genesis, KeyHistory};

use crate::Home;
use crate::process::stop_after_failed_write;

/// Returns the one of `files` that is invalid, if the other is valid and has the same length. A
/// file of another length may have had more changes, without which retired keys would be trusted.
pub(crate) fn find_damaged_copy<'a>(
    files: &'a [ChangeFile; 2],
    genesis: &Genesis,
) -> Option<&'a ChangeFile> {
    let [first, second] = files.each_ref().map(|file| std::fs::metadata(&file.0).ok());
    if first?.len() != second?.len() {
        return None;
    }
    let [first, second] = files.each_ref().map(|file| std::fs::read(&file.0).ok());
    if first? == second? {
        return None;
    }
    let is_invalid = |file: &&ChangeFile| {
        let result = file.extend_history(&mut KeyHistory::new(genesis, Arc::new(Ed25519)));
        result.is_err_and(|error| error.cause.raw_os_error().is_none())
    };
    match Vec::from_iter(files.iter().filter(is_invalid))[..] {
        [file] => Some(file),
        _ => None,
    }
}

pub(crate) struct KeyChangeHandler {
    genesis: Arc<Genesis>,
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
        let mut handler = Self {
            genesis: home.genesis.clone(),
            stored_file,
            public_file,
            storage,
            unstored_history: None,
        };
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
        let files = [self.stored_file.clone(), self.public_file.clone()];
        if let Some(ChangeFile(path)) = find_damaged_copy(&files, &self.genesis) {
            tracing::warn!(?path, "replacing a damaged file of key changes");
            // If this fails, so does the write.
            _ = std::fs::remove_file(path);
        }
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

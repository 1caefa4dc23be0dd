//! Stores the members' key changes, and moves the links to the new keys and addresses.

use std::sync::Arc;

use wulan_client::ChangeFile;
use wulan_network::{Network, Peer};
use wulan_storage::Storage;
use wulan_types::{Identity, KeyHistory};

use crate::Home;
use crate::process::stop_after_failed_write;

pub(crate) fn list_peers(history: &KeyHistory) -> Vec<Peer> {
    let create_peer = |(member, identity): (_, &Identity)| Peer {
        address: identity.addresses.peer_address.clone(),
        transport_key: identity.transport_key.0,
        key_generation: history.get_committee().get_key_generation(member),
    };
    (0..).zip(history.get_identities()).map(create_peer).collect()
}

pub(crate) struct KeyChangeHandler {
    stored_file: ChangeFile,
    public_file: ChangeFile,
    network: Network,
    storage: Arc<Storage>,
    /// The history that a start without space has failed to store.
    unstored_history: Option<Arc<KeyHistory>>,
}

impl KeyChangeHandler {
    pub fn new(home: &Home, network: Network, storage: Arc<Storage>) -> Self {
        let stored_file = Home::get_stored_change_file(&home.config);
        let public_file = home.public_change_file.clone();
        let mut handler =
            Self { stored_file, public_file, network, storage, unstored_history: None };
        // Snapshots must not depend on a file outside the data directory.
        handler.apply_history(Arc::new(KeyHistory::clone(&home.key_history)));
        handler
    }

    /// Blocks for four syncs, which is rare enough for the core thread.
    pub fn apply_history(&mut self, history: Arc<KeyHistory>) {
        self.store_history(&history);
        self.network.set_peers(&list_peers(&history));
    }

    /// Precedes the core's first actions after the wait for pruning. The handshake begins only then,
    /// so no vote or snapshot depends on an unstored change.
    pub fn store_deferred_history(&mut self) {
        if let Some(history) = self.unstored_history.take() {
            self.store_history(&history);
        }
    }

    fn store_history(&mut self, history: &Arc<KeyHistory>) {
        // The wait may end between a failed write and a later read of this flag.
        let awaits_space = self.storage.awaits_space();
        self.unstored_history = match self.stored_file.store_history(history) {
            Ok(()) => None,
            Err(_) if awaits_space => Some(history.clone()),
            Err(error) => stop_after_failed_write("a write failed", error),
        };
        if let Err(error) = self.public_file.store_history(history) {
            tracing::info!(%error, "only the data directory has the latest key changes");
        }
    }
}

//! Stores the members' key changes, and moves the links to the new keys and addresses.

use wulan_client::ChangeFile;
use wulan_network::{Network, Peer};
use wulan_types::{Identity, KeyHistory};

use crate::Home;
use crate::process::stop_process;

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
}

impl KeyChangeHandler {
    pub fn new(home: &Home, network: Network) -> Self {
        let stored_file = Home::get_stored_change_file(&home.config);
        let handler = Self { stored_file, public_file: home.public_change_file.clone(), network };
        // Snapshots must not depend on a file outside the data directory.
        handler.apply_history(&home.key_history);
        handler
    }

    /// Blocks for four syncs, which is rare enough for the core thread.
    pub fn apply_history(&self, history: &KeyHistory) {
        if let Err(error) = self.stored_file.store_history(history) {
            stop_process("a write failed", error);
        }
        self.network.set_peers(&list_peers(history));
        if let Err(error) = self.public_file.store_history(history) {
            tracing::info!(%error, "only the data directory has the latest key changes");
        }
    }
}

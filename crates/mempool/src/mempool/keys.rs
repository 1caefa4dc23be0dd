//! Members that get new keys.

use wulan_types::{Keyring, ReplicaId};

use super::Mempool;

impl Mempool {
    /// Voids the acks of the transport keys that `keyring` has replaced, even before that executes here.
    pub fn raise_peer_keys(&mut self, keyring: &Keyring) {
        let peers = self.context.generations.raise_peer_keys(keyring);
        peers.list_members().for_each(|peer| self.handle_void_acks(peer));
    }

    pub(super) fn handle_void_acks(&mut self, acker: ReplicaId) {
        self.lanes.iter_mut().for_each(|lane| lane.handle_void_acks(&self.context, acker));
    }
}

//! Members that get new keys.

use std::sync::Arc;

use wulan_types::{Committee, Keyring, ReplicaId};

use super::Mempool;
use crate::lane::OwnerKey;

impl Mempool {
    /// Takes the keys of the executed state, before [`Self::advance_lanes`] takes its positions.
    pub fn set_committee(&mut self, committee: Arc<Committee>) {
        let keys = self.context.keyring.committee.keys.iter().zip(&committee.keys);
        for (lane, (old_key, key)) in self.lanes.iter_mut().zip(keys) {
            if old_key != key {
                lane.owner_key = OwnerKey::Replaced;
            }
        }
        self.context.keyring.committee = committee;
    }

    /// Voids the acks of the transport keys that `keyring` has replaced, even before that executes here.
    pub fn raise_peer_keys(&mut self, keyring: &Keyring) {
        let peers = self.context.generations.raise_peer_keys(keyring);
        peers.list_members().for_each(|peer| self.handle_void_acks(peer));
    }

    pub(super) fn handle_void_acks(&mut self, acker: ReplicaId) {
        self.context.announcement_queue.clear_announcements();
        self.lanes.iter_mut().for_each(|lane| lane.handle_void_acks(&mut self.context, acker));
    }
}

//! Lanes whose owner gets a new signing key.

use std::sync::Arc;

use wulan_types::Committee;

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
}

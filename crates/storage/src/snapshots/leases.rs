//! Keeps snapshots while peers fetch them.

use std::collections::{BTreeMap, BTreeSet};

use wulan_types::{Height, ReplicaId};

/// The snapshots that peers are fetching. A peer has one lease, which bounds the disk that faulty
/// ones can hold. It protects its snapshot from the next two commits.
#[derive(Debug, Clone, Default)]
pub struct SnapshotLeases {
    /// Each peer's height, with the count of commits that it still outlasts.
    leases: BTreeMap<ReplicaId, (Height, u8)>,
    retained_heights: BTreeSet<Height>,
}

impl SnapshotLeases {
    /// Returns false unless a committed snapshot at `height` is stored.
    pub fn renew_lease(&mut self, peer: ReplicaId, height: Height) -> bool {
        let is_retained = self.retained_heights.contains(&height);
        if is_retained {
            self.leases.insert(peer, (height, 2));
        }
        is_retained
    }

    /// Counts one commit. Returns the heights to keep: `committed_heights`, and the leased ones.
    pub fn record_commit(
        &mut self,
        committed_heights: impl Iterator<Item = Height>,
    ) -> BTreeSet<Height> {
        self.leases.retain(|_, (_, commit_count)| *commit_count > 0);
        self.leases.values_mut().for_each(|(_, commit_count)| *commit_count -= 1);
        self.retained_heights =
            self.leases.values().map(|&(height, _)| height).chain(committed_heights).collect();
        self.retained_heights.clone()
    }
}

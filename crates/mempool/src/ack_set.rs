//! The members that have acked one batch.

use wulan_types::{MAX_REPLICAS, ReplicaId};

const _: () = assert!(MAX_REPLICAS <= u128::BITS as usize);

/// A set of member indexes. It is inline because every ack touches one.
#[derive(Clone, Copy, Default)]
pub struct AckSet(u128);

impl AckSet {
    /// Returns whether `member` is new.
    pub fn insert(&mut self, member: ReplicaId) -> bool {
        let is_new = !self.contains(member);
        self.0 |= 1 << member;
        is_new
    }

    pub fn remove(&mut self, member: ReplicaId) {
        self.0 &= !(1 << member);
    }

    pub fn contains(self, member: ReplicaId) -> bool {
        self.0 >> member & 1 == 1
    }

    pub fn get_count(self) -> usize {
        self.0.count_ones() as usize
    }

    pub fn list_members(self) -> impl Iterator<Item = ReplicaId> {
        (0..(u128::BITS - self.0.leading_zeros()) as ReplicaId).filter(move |&id| self.contains(id))
    }
}

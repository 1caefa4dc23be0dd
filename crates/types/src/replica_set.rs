//! A set of members as a bit mask.

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

use crate::{MAX_REPLICAS, ReplicaId};

const _: () = assert!(MAX_REPLICAS <= u128::BITS as usize);

/// A set of member indexes. It never contains an index of [`MAX_REPLICAS`] or more.
#[derive(
    Clone,
    Copy,
    Default,
    PartialEq,
    Eq,
    PartialOrd,
    Ord,
    Hash,
    BorshSerialize,
    BorshDeserialize,
    Serialize,
    Deserialize,
)]
#[serde(from = "Vec<ReplicaId>", into = "Vec<ReplicaId>")]
pub struct ReplicaSet(u128);

fn get_bit(member: ReplicaId) -> u128 {
    1u128.checked_shl(member.into()).unwrap_or(0)
}

impl ReplicaSet {
    /// Returns whether `member` was added.
    pub fn insert(&mut self, member: ReplicaId) -> bool {
        let previous = self.0;
        self.0 |= get_bit(member);
        self.0 != previous
    }

    pub fn remove(&mut self, member: ReplicaId) {
        self.0 &= !get_bit(member);
    }

    pub fn contains(self, member: ReplicaId) -> bool {
        self.0 & get_bit(member) != 0
    }

    pub fn is_empty(self) -> bool {
        self.0 == 0
    }

    pub fn get_count(self) -> usize {
        self.0.count_ones() as usize
    }

    /// Returns the index of `member` in [`Self::list_members`], if it is or were in the set.
    pub fn count_below(self, member: ReplicaId) -> usize {
        Self(self.0 & get_bit(member).wrapping_sub(1)).get_count()
    }

    pub fn unite(self, other: Self) -> Self {
        Self(self.0 | other.0)
    }

    pub fn intersect(self, other: Self) -> Self {
        Self(self.0 & other.0)
    }

    pub fn subtract(self, other: Self) -> Self {
        Self(self.0 & !other.0)
    }

    /// Lists the members in increasing order.
    pub fn list_members(self) -> impl Iterator<Item = ReplicaId> {
        (0..(u128::BITS - self.0.leading_zeros()) as ReplicaId).filter(move |&id| self.contains(id))
    }
}

impl FromIterator<ReplicaId> for ReplicaSet {
    fn from_iter<I: IntoIterator<Item = ReplicaId>>(members: I) -> Self {
        Self(members.into_iter().fold(0, |bits, member| bits | get_bit(member)))
    }
}

impl From<Vec<ReplicaId>> for ReplicaSet {
    fn from(members: Vec<ReplicaId>) -> Self {
        members.into_iter().collect()
    }
}

impl From<ReplicaSet> for Vec<ReplicaId> {
    fn from(set: ReplicaSet) -> Self {
        set.list_members().collect()
    }
}

impl std::fmt::Debug for ReplicaSet {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter.debug_set().entries(self.list_members()).finish()
    }
}

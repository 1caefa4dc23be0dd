//! Who is to hold which payloads, and who has acknowledged them. It is replicated state.
//!
//! The f + 3 members that a batch names always hold it. Replacing one of them only adds a
//! substitute, so no accusation removes a copy. Every member holds one shard of a coded batch.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;

use borsh::{BorshDeserialize, BorshSerialize};
use wulan_types::{
    Batch, Committee, CustodyAck, Height, Micros, ReplicaId, ReplicaSet, RulesVersion, SECOND,
    Threshold, hash_value,
};

/// A member is overdue one to two intervals after a block that it has not acknowledged.
pub(crate) const REVIEW_INTERVAL: Micros = 3 * SECOND;
/// What one block adds to the interval at most, so that a stall makes no member overdue.
const MAX_BLOCK_DURATION: Micros = SECOND;
/// After an hour an overdue member is replaced in the blocks that it acknowledged too.
const MAX_OVERDUE_REVIEWS: u32 = 1_200;
/// A substitute is replaced once it has trailed the median member at this many reviews in a row.
const MAX_SUBSTITUTE_REVIEWS: u32 = 3;
pub(crate) const ACCUSATION_LIFETIME: Micros = 600 * SECOND;

/// The replaced members, each with the first height at which it is replaced.
#[derive(Debug, Clone, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct Replacements(BTreeMap<ReplicaId, Height>);

impl Replacements {
    /// Returns the members that are replaced at `height`.
    pub fn get_members(&self, height: Height) -> ReplicaSet {
        self.0.iter().filter(|(_, first)| **first <= height).map(|(&member, _)| member).collect()
    }

    /// Returns the lowest height at which a member is replaced that `previous` did not replace.
    pub fn find_first_addition(&self, previous: &Self) -> Option<Height> {
        let is_added = |member, first| previous.0.get(member).is_none_or(|&old| first < old);
        self.0
            .iter()
            .filter(|&(member, &first)| is_added(member, first))
            .map(|(_, &first)| first)
            .min()
    }

    /// Returns the members that hold `batch` besides those that it names. Among both, f + 3 are
    /// not replaced. A further replacement never removes a member from the result. A coded batch has none.
    pub fn get_substitutes(
        &self,
        committee: &Committee,
        height: Height,
        batch: &Batch,
    ) -> ReplicaSet {
        let (replaced, mut substitutes) = (self.get_members(height), ReplicaSet::default());
        let named = batch.get_holders();
        let mut missing_count = replaced.list_members().filter(|&id| named.contains(id)).count();
        if missing_count > 0 && !batch.is_coded() {
            let mut candidates: Vec<_> =
                committee.get_ids().filter(|&id| !named.contains(id)).collect();
            let ranks = hash_value("substitutes", &batch.id.digest).0;
            candidates.sort_by_key(|&id| {
                ranks[usize::from(id) % 32] ^ batch.id.digest.0[usize::from(id) / 32]
            });
            for candidate in candidates {
                if missing_count > 0 {
                    substitutes.insert(candidate);
                    missing_count -= usize::from(!replaced.contains(candidate));
                }
            }
        }
        substitutes
    }
}

#[derive(Debug, Clone, Default, BorshSerialize, BorshDeserialize)]
struct Holder {
    ack: CustodyAck,
    /// The last partial block in which its votes from before its latest rejoin count. It is due at once.
    rejoin_height: Height,
    overdue_review_count: u32,
    /// The ledger time at which each accuser's accusation expires.
    accusations: BTreeMap<ReplicaId, Micros>,
}

#[derive(Debug, Clone, Default, BorshSerialize, BorshDeserialize)]
pub(crate) struct CustodyState {
    /// The first and the last block with a partially replicated batch, or 0.
    first_height: Height,
    last_height: Height,
    holders: Vec<Holder>,
    since_review_us: Micros,
    /// What the previous review required of every member, and what the next one will.
    due_height: Height,
    next_due_height: Height,
    /// The median acknowledged height at the previous review.
    median_height: Height,
    replacements: Replacements,
    revision: u64,
}

impl CustodyState {
    pub fn new(replica_count: usize) -> Self {
        Self { holders: vec![Holder::default(); replica_count], ..Self::default() }
    }

    /// Creates a state without acks, given the first and the last block with a partial batch, or zeros.
    pub fn create_unacknowledged(
        replica_count: usize,
        [first_height, last_height]: [Height; 2],
    ) -> Self {
        Self { first_height, last_height, ..Self::new(replica_count) }
    }

    /// Returns the heights that span all partially replicated batches.
    pub fn get_partial_heights(&self) -> Option<RangeInclusive<Height>> {
        (self.last_height > 0).then_some(self.first_height..=self.last_height)
    }

    pub fn get_replacements(&self) -> &Replacements {
        &self.replacements
    }

    pub fn get_revision(&self) -> u64 {
        self.revision
    }

    pub fn get_ack(&self, member: ReplicaId) -> CustodyAck {
        self.holders[usize::from(member)].ack
    }

    pub fn get_accusation_expiry(&self, holder: ReplicaId, accuser: ReplicaId) -> Micros {
        self.holders[usize::from(holder)].accusations.get(&accuser).copied().unwrap_or(0)
    }

    pub fn is_accused(&self, member: ReplicaId) -> bool {
        !self.holders[usize::from(member)].accusations.is_empty()
    }

    /// Returns whether f + 1 members, and so a correct one, have seen `member` fail spot checks.
    pub fn has_failed_spot_checks(&self, committee: &Committee, member: ReplicaId) -> bool {
        self.holders[usize::from(member)].accusations.len()
            >= committee.get_threshold(Threshold::CustodyFailure)
    }

    pub fn is_overdue(&self, member: ReplicaId) -> bool {
        let holder = &self.holders[usize::from(member)];
        holder.ack.named_height < self.due_height.max(holder.rejoin_height)
    }

    /// Returns the height below which f + 1 members have released the blocks. No copy is required there.
    pub fn get_retained_height(&self, committee: &Committee) -> Height {
        let index = self.holders.len() - committee.get_threshold(Threshold::PeerProgress);
        self.first_height.max(self.select_ack(index, |ack| ack.oldest_height))
    }

    /// Returns the height at `index` in ascending order.
    fn select_ack(&self, index: usize, get_height: impl Fn(CustodyAck) -> Height) -> Height {
        let mut heights: Vec<_> =
            self.holders.iter().map(|holder| get_height(holder.ack)).collect();
        *heights.select_nth_unstable(index).1
    }

    fn find_lowest_ack(&self, get_height: impl Fn(CustodyAck) -> Height) -> Height {
        let holders =
            (0..).zip(&self.holders).filter(|(id, _)| !self.replacements.0.contains_key(id));
        holders.map(|(_, holder)| get_height(holder.ack)).min().unwrap_or(0)
    }

    /// Extends `height` over the following blocks, up to `executed_height`, if none is partial.
    fn extend_height(&self, height: Height, executed_height: Height) -> Height {
        if height >= self.last_height { executed_height } else { height.max(self.first_height - 1) }
    }

    /// Returns the height up to which the sender of `ack` lacks no copy as a substitute.
    fn get_substitute_height(&self, ack: CustodyAck) -> Height {
        let first_replaced = self.replacements.0.values().min();
        ack.substitute_height.max(first_replaced.map_or(Height::MAX, |first| first - 1))
    }

    /// Returns whether `member` has its own share, and is replaced for its late copies as a substitute.
    pub fn is_replaced_substitute(&self, member: ReplicaId) -> bool {
        let holder = &self.holders[usize::from(member)];
        self.replacements.0.contains_key(&member)
            && holder.overdue_review_count >= MAX_SUBSTITUTE_REVIEWS
            && self.get_substitute_height(holder.ack) < self.due_height
            && !self.is_overdue(member)
    }

    /// Returns whether `member` is replaced for its own share, and so copies no other.
    pub fn is_substitute_duty_suspended(&self, member: ReplicaId) -> bool {
        self.replacements.0.contains_key(&member) && !self.is_replaced_substitute(member)
    }

    /// Returns the substitutes that hold back the replicated height, and are not replaced.
    pub fn list_late_substitutes(&self) -> ReplicaSet {
        let is_late = |id, ack| {
            !self.replacements.0.contains_key(&id)
                && self.get_substitute_height(ack) < self.due_height
        };
        (0..)
            .zip(&self.holders)
            .filter(|(id, holder)| is_late(*id, holder.ack))
            .map(|(id, _)| id)
            .collect()
    }

    /// Returns whether a review may yet replace a member that has not acknowledged `height`.
    pub fn needs_review(&self, height: Height) -> bool {
        self.find_lowest_ack(|ack| ack.named_height) < height
    }

    /// Returns the height up to which f + 3 members have acknowledged each batch.
    pub fn get_replicated_height(&self, executed_height: Height) -> Height {
        let height =
            self.find_lowest_ack(|ack| ack.named_height.min(self.get_substitute_height(ack)));
        // A replaced member still counts as a copy below its first replaced height.
        let replaced = self.replacements.0.iter();
        let shortfalls = replaced.filter_map(|(&id, &first)| {
            Some(self.get_ack(id).named_height)
                .filter(|&acked| acked.max(self.first_height - 1) + 1 < first)
        });
        self.extend_height(shortfalls.fold(height, Height::min), executed_height)
    }

    /// Returns the height up to which a member may prune what it has released. Above the retained
    /// height, f members may prune and f may be faulty, so the other n - 2f must have their shares.
    pub fn get_pruning_limit(&self, committee: &Committee, executed_height: Height) -> Height {
        let expired_height = self.get_retained_height(committee).saturating_sub(1);
        let acked_height = self.select_ack(0, |ack| ack.named_height);
        self.extend_height(acked_height.max(expired_height), executed_height)
    }

    pub fn apply_ack(&mut self, member: ReplicaId, ack: CustodyAck) {
        let stored = &mut self.holders[usize::from(member)].ack;
        // An ack that precedes a replacement says nothing of the copies which that adds.
        let substitute_limit =
            if ack.revision == self.revision { self.last_height } else { stored.substitute_height };
        *stored = CustodyAck {
            oldest_height: ack.oldest_height.min(self.last_height + 1),
            named_height: ack.named_height.min(self.last_height),
            substitute_height: ack.substitute_height.min(substitute_limit),
            revision: self.revision,
        };
    }

    pub fn apply_accusation(&mut self, accuser: ReplicaId, holder: ReplicaId, ledger_time: Micros) {
        if let Some(holder) = self.holders.get_mut(usize::from(holder)) {
            holder.accusations.insert(accuser, ledger_time.saturating_add(ACCUSATION_LIFETIME));
        }
    }

    /// Withdraws the acks, the release and the accusations of the repaired `member`.
    pub fn apply_rejoin(&mut self, member: ReplicaId) {
        let ack = &mut self.holders[usize::from(member)].ack;
        *ack = CustodyAck { revision: ack.revision, ..CustodyAck::default() };
        self.holders.iter_mut().for_each(|holder| _ = holder.accusations.remove(&member));
        self.require_rebuild(member);
    }

    /// Makes `member` overdue until it has acknowledged all blocks so far.
    pub fn require_rebuild(&mut self, member: ReplicaId) {
        self.holders[usize::from(member)].rejoin_height = self.last_height;
    }

    /// Counts a block that advances ledger time by `duration_us`, before its controls execute.
    pub fn begin_block(&mut self, height: Height, duration_us: Micros, has_partial_batch: bool) {
        if has_partial_batch {
            self.first_height = if self.last_height == 0 { height } else { self.first_height };
            self.last_height = height;
        }
        self.since_review_us += duration_us.min(MAX_BLOCK_DURATION);
    }

    /// Replaces and reinstates holders, if a review is due.
    pub fn review_holders(
        &mut self,
        committee: &Committee,
        ledger_time: Micros,
        rules_version: RulesVersion,
    ) {
        if self.since_review_us < REVIEW_INTERVAL || self.last_height == 0 {
            return;
        }
        self.since_review_us = 0;
        self.due_height = std::mem::replace(&mut self.next_due_height, self.last_height);
        // When most members are late the cluster is overloaded, and more copies would add to that.
        let median_height = self.select_ack(self.holders.len() / 2, |ack| ack.named_height);
        let median_height = std::mem::replace(&mut self.median_height, median_height);
        let median_substitute_height =
            self.select_ack(self.holders.len() / 2, |ack| self.get_substitute_height(ack));
        let (mut candidates, mut late_substitutes) = (Vec::new(), Vec::new());
        for id in committee.get_ids() {
            let is_overdue = self.is_overdue(id) && self.get_ack(id).named_height < median_height;
            let substitute_height = self.get_substitute_height(self.get_ack(id));
            let is_late_substitute = rules_version >= 4
                && substitute_height < self.due_height.min(median_substitute_height);
            let holder = &mut self.holders[usize::from(id)];
            holder.accusations.retain(|_, expires_at| *expires_at > ledger_time);
            let review_count = holder.overdue_review_count.saturating_add(1);
            let review_count = match (is_overdue, is_late_substitute) {
                (true, _) => review_count,
                (false, true) => review_count.min(MAX_SUBSTITUTE_REVIEWS),
                (false, false) => 0,
            };
            holder.overdue_review_count = review_count;
            if review_count > MAX_OVERDUE_REVIEWS || self.has_failed_spot_checks(committee, id) {
                candidates.push((self.first_height, id));
            } else if is_overdue {
                candidates.push((self.first_height.max(self.get_ack(id).named_height + 1), id));
            } else if review_count == MAX_SUBSTITUTE_REVIEWS {
                late_substitutes.push((substitute_height + 1, id));
            }
        }
        candidates.sort_unstable();
        if let Some(&(first_replaced, _)) = candidates.first() {
            candidates.extend(
                late_substitutes.iter().map(|&(first, id)| (first.max(first_replaced), id)),
            );
        }
        candidates.truncate(committee.get_fault_bound());
        let replacements =
            Replacements(candidates.iter().map(|&(first, id)| (id, first)).collect());
        if let Some(first_height) = replacements.find_first_addition(&self.replacements) {
            self.revision += 1;
            for Holder { ack, .. } in &mut self.holders {
                ack.substitute_height = ack.substitute_height.min(first_height.saturating_sub(1));
                ack.revision = self.revision;
            }
        }
        self.replacements = replacements;
    }
}

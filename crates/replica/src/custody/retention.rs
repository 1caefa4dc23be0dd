//! Decides from the members' [`Holdings`] what this replica may prune, and what it must copy so that
//! others may. See `docs/payload-custody.md#retention`.

use std::collections::VecDeque;
use std::ops::{Range, RangeInclusive};

use wulan_types::{Height, Micros, ReplicaId, SECOND, Threshold};

use super::holdings::Holdings;
use super::state::CustodyState;
use crate::context::Context;
use crate::health::is_unresponsive;

/// How long after its release a block is kept, without spare disk space, for at most f members that
/// still fetch it. They may all lie, so without a limit they could fill every disk.
pub(super) const MAX_PRUNING_DELAY: Micros = 3_600 * SECOND;
pub(super) const MAX_FULL_DISK_DELAY: Micros = 60 * SECOND;
/// A claim that arrives this long after the own release shows the releases that preceded it.
const CLAIM_DELAY: Micros = SECOND;

/// The indexes of [`Holdings::copied_heights`].
pub(super) const MODES: [usize; 2] = [0, 1];

/// Returns whether the needs of peer `id` count. One that restarts while it fetches keeps its claim.
fn is_fetching(context: &Context, id: ReplicaId) -> bool {
    context.peers.get_peer(id).progress.lacks_history || !is_unresponsive(context, context.now, id)
}

/// Returns whether the retention from `heights.start` covers all blocks, or twice as many as that
/// from `heights.end`.
fn are_retentions_unequal(heights: Range<Height>, latest_height: Height) -> bool {
    let [long, short] =
        [heights.start, heights.end].map(|first| latest_height.saturating_sub(first));
    heights.start <= 1 || 2 * short < long
}

/// The claims of all members. One that has not been heard retains everything.
pub(super) struct Claims<'a> {
    pub context: &'a Context,
    pub own: &'a Holdings,
}

impl Claims<'_> {
    /// Returns the `rank`-th lowest height, counted from 1.
    fn select_height(&self, rank: usize, get_height: impl Fn(&Holdings) -> Height) -> Height {
        let peers = self.context.keyring.get_peers().map(|id| self.context.peers.get_peer(id));
        let heights = peers.map(|peer| peer.holdings.as_ref().map_or(0, &get_height));
        let mut heights: Vec<_> = heights.chain([get_height(self.own)]).collect();
        *heights.select_nth_unstable(rank - 1).1
    }

    /// Returns the height that all but f members have reached.
    fn select_common_height(&self, get_height: impl Fn(&Holdings) -> Height) -> Height {
        let rank = self.context.get_committee().get_threshold(Threshold::PeerProgress);
        self.select_height(rank, get_height)
    }

    /// Returns how many members' shares can go, so that those of the others survive f lost disks.
    fn count_spare_shares(&self, mode: usize) -> usize {
        let committee = self.context.get_committee();
        let (member_count, fault_bound) = (committee.get_size(), committee.get_fault_bound());
        let spare_counts = [
            committee.get_holder_count().min(member_count) - (fault_bound + 1),
            member_count - fault_bound - committee.get_shard_code().get_data_shard_count(),
        ];
        spare_counts[mode]
    }

    /// Returns the height that more members have reached than there are spare shares.
    fn select_critical_height(&self, mode: usize, get_height: fn(&Holdings) -> Height) -> Height {
        let member_count = self.context.get_committee().get_size();
        self.select_height(member_count - self.count_spare_shares(mode), get_height)
    }

    /// Returns the height below which more members have pruned than there are spare shares.
    pub fn get_pruned_height(&self, mode: usize) -> Height {
        self.select_critical_height(mode, |holdings| holdings.oldest_height)
    }

    /// Like [`Self::get_pruned_height`], but a member that has not been heard has pruned everything.
    /// The blocks below a member's first stored one count as pruned until it has refilled them.
    pub fn get_max_pruned_height(&self, mode: usize) -> Height {
        let claims = self.list_known_claims();
        let mut heights = Vec::from_iter(claims.map(|(_, claim)| claim.find_first_stored_height()));
        heights.sort_unstable();
        let rank = self.context.get_committee().get_size() - self.count_spare_shares(mode);
        heights.get(rank - 1).copied().unwrap_or(Height::MAX)
    }

    /// Returns the own claim and those that have been heard, by member.
    fn list_known_claims(&self) -> impl Iterator<Item = (ReplicaId, &Holdings)> {
        self.context.get_committee().get_ids().filter_map(|id| {
            let is_own = id == self.context.keyring.own_id;
            let holdings = self.context.peers.get_peer(id).holdings.as_ref();
            Some((id, if is_own { self.own } else { holdings? }))
        })
    }

    /// Like [`Self::select_common_height`], but only members that claim to store a block retain it.
    fn select_stored_height(&self, get_height: impl Fn(&Holdings) -> Height) -> Height {
        let claims = self.list_known_claims();
        let mut heights: Vec<_> = claims
            .map(|(_, claim)| get_height(claim).max(claim.find_first_stored_height()))
            .collect();
        heights.sort_unstable();
        heights.get(self.context.get_committee().get_fault_bound()).copied().unwrap_or(Height::MAX)
    }

    /// Returns the height below which all but f members need no other member's share.
    fn get_independent_height(&self, mode: usize) -> Height {
        self.select_common_height(|holdings| holdings.get_independent_height(mode))
    }

    /// Returns the lowest height that this member and f others retain.
    pub fn get_first_copied_height(&self) -> Height {
        self.own.released_height.max(self.select_common_height(|holdings| holdings.released_height))
    }

    /// Returns where the copies begin, if they began at `previous_height`. A member that has not been
    /// heard since the start moves that in neither direction.
    pub fn update_first_copied_height(&self, previous_height: Height) -> Height {
        let stored_height = self.select_stored_height(|holdings| holdings.released_height);
        previous_height.min(stored_height).max(self.get_first_copied_height())
    }

    /// Returns the heights whose payloads this replica is to copy in full.
    pub fn get_copy_heights(&self, mode: usize, latest_height: Height) -> Range<Height> {
        let get_released = |holdings: &Holdings| holdings.released_height;
        let end = self.select_critical_height(mode, get_released).min(latest_height + 1);
        let common_height = self.select_common_height(get_released);
        // Between similar retentions, waiting costs less than copying each payload before it is pruned.
        let is_worth_copying = are_retentions_unequal(common_height..end, latest_height)
            || !self.context.peers.select_peers(|peer| peer.progress.is_disk_full).is_empty();
        let end = if is_worth_copying { end } else { end.min(self.get_pruned_height(mode)) };
        self.get_first_copied_height()..end
    }

    /// Returns the height below which members have pruned in reliance on the full copies.
    pub fn get_exposed_height(&self, mode: usize) -> Height {
        self.get_pruned_height(mode).min(self.get_independent_height(mode))
    }

    /// Returns whether this member counts as a fault for blocks that too many members have pruned
    /// before the others had copied them, as an earlier release or a dropped archive does. Either
    /// side may lie, so the smaller one counts: those that pruned beyond the spare shares, or those
    /// that lack the copies.
    pub fn is_faulty_for_early_pruning(
        &self,
        mode: usize,
        partial_heights: &RangeInclusive<Height>,
        latest_height: Height,
    ) -> bool {
        let get_first = |claim: &Holdings| {
            let first = claim.get_independent_height(mode).max(*partial_heights.start());
            first.max(claim.find_first_stored_height())
        };
        let heights = self.select_stored_height(get_first)..self.get_pruned_height(mode);
        if heights.is_empty() || !partial_heights.contains(&heights.start) {
            return false;
        }
        let list_members = |is_member: &dyn Fn(&Holdings) -> bool, skipped_count| {
            let claims = self.list_known_claims().filter(|(_, claim)| is_member(claim));
            Vec::from_iter(claims.map(|(id, _)| id).skip(skipped_count))
        };
        let lacks_copies = |claim: &Holdings| get_first(claim) < heights.end;
        // Between similar retentions, the f longest always lack such copies. One liar must not make
        // them all count. Yet each member that has pruned without waiting can have cost a share.
        let unannounced_count =
            list_members(&|claim| claim.unannounced_height > heights.start, 0).len();
        let exempt_count = match are_retentions_unequal(heights.clone(), latest_height) {
            true => 0,
            false => (self.context.get_committee().get_fault_bound())
                .min(list_members(&lacks_copies, unannounced_count).len()),
        };
        let sides = [
            list_members(
                &|claim| claim.oldest_height > heights.start,
                self.count_spare_shares(mode),
            ),
            list_members(&lacks_copies, exempt_count),
        ];
        sides
            .iter()
            .min_by_key(|side| side.len())
            .is_some_and(|side| side.contains(&self.context.keyring.own_id))
    }

    /// Returns for each peer the height from which spare disk space keeps blocks for it, or `None` if
    /// it has not been heard. Such a claim needs no time limit, since it can fill no disk.
    pub fn list_held_heights(&self) -> Vec<(ReplicaId, Option<Height>)> {
        let find_held_height = |id| {
            let peer = self.context.peers.get_peer(id);
            // A crash can lose the blocks after its snapshot.
            let first_volatile = peer.progress.snapshot_height.saturating_add(1);
            Some(peer.holdings.as_ref()?.held_height.min(first_volatile))
        };
        self.context.keyring.get_peers().map(|id| (id, find_held_height(id))).collect()
    }

    /// Returns whether peer `id` may not fetch its bank's requests before their shares are pruned.
    pub fn may_miss_requests(&self, id: ReplicaId) -> bool {
        let progress = self.context.peers.get_peer(id).progress;
        progress.is_disk_full
            || progress.lacks_history
            || is_unresponsive(self.context, self.context.now, id)
    }

    /// Returns the height below which more members have released the blocks than shares can be spared.
    pub fn get_critical_released_height(&self) -> Height {
        let select_height = |mode| self.select_critical_height(mode, |claim| claim.released_height);
        MODES.into_iter().map(select_height).fold(0, Height::max)
    }

    /// Returns the lowest height that the member with `holdings` must copy before others prune it.
    fn find_uncopied_height(
        &self,
        mode: usize,
        partial_heights: &RangeInclusive<Height>,
        holdings: &Holdings,
    ) -> Option<Height> {
        let get_released = |holdings: &Holdings| holdings.released_height;
        let height = (holdings.get_independent_height(mode))
            .max(self.select_common_height(get_released))
            .max(*partial_heights.start());
        (height <= *partial_heights.end()
            && height < self.select_critical_height(mode, get_released))
        .then_some(height)
    }

    /// Returns the lowest height whose shares the members that retain it depend on. The peers'
    /// claims follow the own release of the blocks below `announced_height`.
    fn find_first_shared_height(
        &self,
        mode: usize,
        partial_heights: &RangeInclusive<Height>,
        announced_height: Height,
    ) -> Option<Height> {
        let first = self.get_independent_height(mode).max(*partial_heights.start());
        let has_spare_shares =
            first >= self.select_critical_height(mode, |holdings| holdings.released_height);
        Some(if has_spare_shares { first.max(announced_height) } else { first })
            .filter(|height| partial_heights.contains(height))
    }
}

/// When the own released height has changed.
pub(super) struct ReleaseLog {
    changes: VecDeque<(Micros, Height)>,
    /// The pruning limit until the peers' claims are known. `None` keeps the stored one.
    pub initial_limit: Option<Height>,
}

impl ReleaseLog {
    /// A data directory without a snapshot may have no stored limit, and would prune what it fetches.
    pub fn new(snapshot_height: Height) -> Self {
        Self { changes: VecDeque::new(), initial_limit: (snapshot_height == 0).then_some(0) }
    }

    pub fn record_height(&mut self, now: Micros, released_height: Height) {
        if self.changes.back().is_none_or(|&(_, height)| height != released_height) {
            self.changes.push_back((now, released_height));
        }
        while self.changes.get(1).is_some_and(|&(time, _)| time + MAX_PRUNING_DELAY <= now) {
            self.changes.pop_front();
        }
    }

    /// Returns the released height at `delay` before `time`, or 0 before the first record.
    fn find_height(&self, time: Micros, delay: Micros) -> Height {
        let count = self.changes.partition_point(|&(recorded_at, _)| recorded_at + delay <= time);
        count.checked_sub(1).map_or(0, |index| self.changes[index].1)
    }

    /// Returns whether this process is so new that a live peer's first claim may be on its way.
    pub fn awaits_claims(&self, context: &Context) -> bool {
        self.find_height(context.now, 2 * CLAIM_DELAY) == 0
    }

    /// Returns the height up to which this replica may prune.
    pub fn compute_pruning_limit(
        &self,
        claims: &Claims,
        state: &CustodyState,
        certified_height: Height,
    ) -> Option<Height> {
        // Otherwise members that release a block at the same time would each count on the others.
        let context = claims.context;
        let mut claim_times: Vec<_> =
            context.keyring.get_peers().map(|id| context.peers.get_peer(id).holdings_at).collect();
        let index = claim_times.len() - context.get_committee().get_threshold(Threshold::Handshake);
        let announced_height =
            self.find_height(*claim_times.select_nth_unstable(index).1, CLAIM_DELAY);
        let committee = context.get_committee();
        let list_peers = || context.keyring.get_peers().map(|id| (id, context.peers.get_peer(id)));
        if self.awaits_claims(context) {
            return self.initial_limit;
        }
        let fetching_peers = list_peers().filter(|&(id, _)| is_fetching(context, id));
        let unknown = Holdings::default();
        let peer_holdings: Vec<_> =
            fetching_peers.map(|(_, peer)| peer.holdings.as_ref().unwrap_or(&unknown)).collect();
        let mut needed_heights: Vec<_> =
            peer_holdings.iter().map(|holdings| holdings.needed_height).collect();
        needed_heights.sort_unstable();
        let is_disk_full = context.environment.is_disk_full;
        let delay = if is_disk_full { MAX_FULL_DISK_DELAY } else { MAX_PRUNING_DELAY };
        let expired_height = self.find_height(context.now, delay);

        let mut kept_heights = vec![certified_height + 1];
        kept_heights
            .extend(needed_heights.get(committee.get_threshold(Threshold::PeerProgress) - 1));
        kept_heights.extend(needed_heights.first().map(|&height| height.max(expired_height)));
        let own_id = context.keyring.own_id;
        if list_peers().any(|(_, peer)| peer.progress.awaited_peers.contains(own_id)) {
            kept_heights.push(expired_height);
        }
        if let Some(partial_heights) = state.get_partial_heights() {
            let first_unacknowledged = state.get_pruning_limit(committee, certified_height) + 1;
            kept_heights.push(first_unacknowledged.max(if is_disk_full {
                expired_height
            } else {
                0
            }));
            for mode in MODES {
                kept_heights.extend(claims.find_first_shared_height(
                    mode,
                    &partial_heights,
                    announced_height,
                ));
                // A peer may not have seen this release yet, and so not claim to need the copies.
                let uncopied_heights = peer_holdings.iter().filter_map(|holdings| {
                    claims.find_uncopied_height(mode, &partial_heights, holdings)
                });
                kept_heights
                    .extend(uncopied_heights.min().map(|height| height.max(expired_height)));
            }
            // On saturated links these copies fall behind, and a mere outage must not fill a disk.
            let copy_heights = peer_holdings.iter().map(|holdings| holdings.held_copy_height);
            if let Some(height) = copy_heights.min().max(Some(*partial_heights.start()))
                && partial_heights.contains(&height)
                && height < claims.get_critical_released_height()
            {
                kept_heights.push(height.max(self.find_height(context.now, MAX_FULL_DISK_DELAY)));
            }
        }
        kept_heights.into_iter().min().map(|height| height.saturating_sub(1))
    }
}

//! Finds what this replica lacks of the history that it is to hold, and who could supply it.

use rangemap::RangeInclusiveSet;
use wulan_types::{CompleteHeights, Height, Micros, Recipients, ReplicaSet, SECOND, Threshold};

use super::holdings::{Holdings, MAX_CLAIMED_GAPS, find_sources};
use super::queue::Duty;
use super::retention::{Claims, MODES};
use super::{Custody, CustodyState};
use crate::PeerMessage;
use crate::context::Context;
use crate::health::is_unresponsive;
use crate::path_probe::list_unprobed_peers;

/// The payloads of a new block are overdue after one to two of these intervals.
const DUE_INTERVAL: Micros = 15 * SECOND;
const HOLDINGS_INTERVAL: Micros = SECOND;

#[derive(Clone, Default)]
pub(crate) struct Shortfall {
    /// See [`crate::Progress`] for these two.
    pub lacks_history: bool,
    pub awaited_peers: ReplicaSet,
    pub holdings: Holdings,
    pub(super) complete_heights: CompleteHeights,
    /// The highest absent block that no member stores, or 0.
    pub(super) lost_height: Height,
    /// The lowest absent block that a peer may store, even if it does not deliver it now.
    first_claimed_height: Option<Height>,
}

impl Shortfall {
    /// Returns those of `absent_heights` that no peer is known to be able to supply.
    fn list_unavailable_heights(
        &mut self,
        context: &Context,
        absent_heights: &RangeInclusiveSet<Height>,
        is_fill_stalled: bool,
    ) -> RangeInclusiveSet<Height> {
        let peers = context.keyring.get_peers().collect();
        let threshold = context.get_committee().get_threshold(Threshold::PeerProgress);
        let mut unavailable_heights = RangeInclusiveSet::new();
        for run in absent_heights.iter() {
            let mut last = *run.end();
            while last >= *run.start() {
                let (sources, first) = find_sources(context, peers, last);
                if sources.is_empty() || (is_fill_stalled && sources.get_count() < threshold) {
                    unavailable_heights.insert(first.max(*run.start())..=last);
                    self.awaited_peers = self.awaited_peers.unite(sources);
                }
                if sources.is_empty() {
                    self.lost_height = self.lost_height.max(last);
                } else {
                    let lowest = self.first_claimed_height.get_or_insert(last);
                    *lowest = first.max(*run.start()).min(*lowest);
                }
                last = first - 1;
            }
        }
        unavailable_heights
    }
}

impl Custody {
    /// Returns `None` until the disk has been surveyed since the start or the latest skipped blocks.
    pub fn get_shortfall(&self) -> Option<&Shortfall> {
        self.shortfall.as_ref()
    }

    pub fn send_holdings(&mut self, context: &mut Context) {
        if let Some(shortfall) = &self.shortfall
            && self.holdings_limit.try_pass(context.now, HOLDINGS_INTERVAL)
        {
            context.send_message(
                Recipients::AllPeers,
                PeerMessage::Holdings(shortfall.holdings.clone()),
            );
        }
    }

    /// A peer that has returned may deliver what it could not during its outage, so that is owed again.
    fn remove_stale_denials(&mut self, context: &Context) {
        let is_unheard = |&id: &_| {
            !context.peers.get_peer(id).is_progress_current
                || is_unresponsive(context, context.now, id)
        };
        let unheard_peers: ReplicaSet = context.keyring.get_peers().filter(is_unheard).collect();
        let unavailable_peers =
            unheard_peers.unite(context.peers.select_peers(|peer| peer.progress.lacks_history));
        // A peer delivers what it has as soon as it is heard, and the rest once it is repaired.
        let returned_peers = (self.unheard_peers.subtract(unheard_peers))
            .unite(self.unavailable_peers.subtract(unavailable_peers));
        (self.unheard_peers, self.unavailable_peers) = (unheard_peers, unavailable_peers);
        for peer in returned_peers.list_members() {
            self.queues.iter_mut().for_each(|queue| queue.remove_unconfirmed_denials(peer));
        }
    }

    pub(super) fn assess_shortfall(
        &mut self,
        context: &mut Context,
        state: &CustodyState,
        certified_height: Height,
        is_fill_stalled: bool,
    ) {
        let Some(oldest_height) = self.oldest_height else { return };
        if self.due_limit.try_pass(context.now, DUE_INTERVAL) {
            let height = std::mem::replace(&mut self.next_due_height, certified_height);
            self.due_height = self.due_height.max(height);
        }
        let retained_height = state.get_retained_height(context.get_committee());
        self.due_height = self.due_height.max(retained_height.saturating_sub(1));

        self.remove_stale_denials(context);
        let mut shortfall = Shortfall::default();
        context.unavailable_heights =
            shortfall.list_unavailable_heights(context, &self.absent_heights, is_fill_stalled);
        let mut owed_blocks = self.absent_heights.clone();
        context.unavailable_heights.iter().for_each(|run| owed_blocks.remove(run.clone()));
        let find_owed_height = |duties: &[Duty], min_height: Height| {
            let block_run = owed_blocks.overlapping(min_height..=Height::MAX).next();
            let queues = duties.iter().map(|&duty| &self.queues[duty as usize]);
            (queues.filter_map(|queue| queue.find_first_available(min_height)))
                .chain(block_run.map(|run| min_height.max(*run.start())))
                .fold(certified_height + 1, Height::min)
        };
        let own_duties = [Duty::NewShare, Duty::LostShare, Duty::Party];
        let first_incomplete = find_owed_height(&own_duties, 1);
        let first_uncopied =
            Duty::COPIES.map(|duty| find_owed_height(&[duty], self.released_height));
        let copied_heights =
            MODES.map(|mode| self.queued_copy_heights[mode].min(first_uncopied[mode] - 1));
        // A restart must not forget the denied heights either.
        let limit_height = |duties: &[Duty], height: Height| {
            let queued =
                duties.iter().filter_map(|&duty| self.queues[duty as usize].find_first_height(1));
            queued.fold(height, |height, first| height.min(first - 1))
        };
        let [partial_height, coded_height] =
            MODES.map(|mode| limit_height(&[Duty::COPIES[mode]], copied_heights[mode]));
        shortfall.complete_heights =
            [limit_height(&own_duties, first_incomplete - 1), partial_height, coded_height];
        let is_suspended = state.is_substitute_duty_suspended(context.keyring.own_id);
        let mut active_duties = Duty::REPAIRS.to_vec();
        active_duties.retain(|&duty| duty != Duty::Substitute || !is_suspended);
        let needed_height = find_owed_height(&active_duties, self.released_height);
        // A denied payload needs the remaining shards once the awaited peers return.
        let queued_heights = own_duties
            .into_iter()
            .filter_map(|duty| self.queues[duty as usize].find_first_height(self.released_height));
        let held_heights =
            queued_heights.chain(shortfall.first_claimed_height).chain(self.unarchived_height);
        let held_copy_heights = (self.holds.find_first_unqueued_height().into_iter())
            .chain(self.queues[Duty::AbsentParty as usize].find_first_height(1))
            .filter(|_| !context.environment.is_disk_full);
        shortfall.holdings = Holdings {
            oldest_height,
            unannounced_height: self.unannounced_height,
            released_height: self.released_height,
            needed_height,
            held_height: held_heights.fold(needed_height, Height::min).max(self.released_height),
            held_copy_height: held_copy_heights.fold(Height::MAX, Height::min),
            copied_heights,
            gaps: self.absent_heights.iter().take(MAX_CLAIMED_GAPS).cloned().collect(),
            unprobed_peers: list_unprobed_peers(context),
        };
        let claims = Claims { context, own: &shortfall.holdings };
        let lacks_copies = |mode: usize| {
            claims.get_first_copied_height().max(copied_heights[mode] + 1)
                < claims.get_exposed_height(mode)
        };
        let lacks_claims = self.releases.awaits_claims(context)
            && context.keyring.get_peers().any(|id| context.peers.get_peer(id).holdings.is_none());
        let exposes_payloads = state.get_partial_heights().is_some_and(|heights| {
            lacks_claims
                || MODES.into_iter().any(|mode| {
                    lacks_copies(mode)
                        || claims.is_faulty_for_early_pruning(mode, &heights, certified_height)
                })
        });
        shortfall.lacks_history = self.is_archive_unavailable
            || owed_blocks.overlaps(&(self.first_owed_height..=Height::MAX))
            || find_owed_height(&own_duties, self.first_owed_height)
                <= self.due_height.min(certified_height)
            || exposes_payloads;
        shortfall.awaited_peers = (self.queues.iter())
            .fold(shortfall.awaited_peers, |peers, queue| peers.unite(queue.list_awaited_peers()));
        self.shortfall = Some(shortfall);
    }
}

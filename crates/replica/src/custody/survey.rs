//! Once a second, tells the store what it may prune, and asks it what it holds.

use std::io;
use std::ops::RangeInclusive;

use rangemap::RangeInclusiveSet;
use wulan_types::{CompleteHeights, Epoch, Height, Micros, ReplicaId, SECOND, Store};

use super::jobs::CustodyTask;
use super::queue::Duty;
use super::retention::{Claims, MODES};
use super::{Custody, CustodyState, run_task};
use crate::chain::ChainState;
use crate::context::Context;

const SURVEY_INTERVAL: Micros = SECOND;
const EPOCH_SEARCH_INTERVAL: Micros = 5 * SECOND;

pub(crate) struct Survey {
    /// These two are `None` while they are unknown, so that the stored values stay.
    pruning_limit: Option<Height>,
    complete_heights: Option<CompleteHeights>,
    /// See [`Store::set_copy_bounds`] for these two.
    first_copied_height: Height,
    lost_copy_heights: [Height; 2],
    /// See [`Store::raise_decodable_height`].
    decodable_height: Height,
    /// See [`Store::set_pending_copies`] for these two. The second is `None` until the claims are known.
    queued_copy_heights: [Height; 2],
    due_copy_heights: Option<[RangeInclusive<Height>; 2]>,
    held_heights: Vec<(ReplicaId, Option<Height>)>,
    certified_height: Height,
    /// The peers that this process has not heard, each with the time of its last batch.
    unheard_peers: Vec<(ReplicaId, Micros)>,
}

pub(crate) struct SurveyResult {
    absent_heights: RangeInclusiveSet<Height>,
    incomplete_heights: Vec<RangeInclusive<Height>>,
    is_scrub_due: bool,
    held_heights: Vec<(ReplicaId, Height)>,
    unarchived_height: Option<Height>,
    is_archive_unavailable: bool,
    oldest_height: Height,
    released_height: Height,
    unannounced_height: Height,
    complete_heights: CompleteHeights,
    first_copied_height: Height,
    last_batch_epochs: Vec<(ReplicaId, Epoch)>,
}

/// Returns the epoch of the last block up to ledger `time`, or an earlier one if blocks are absent.
fn find_epoch(store: &dyn Store, certified_height: Height, time: Micros) -> Epoch {
    let (mut heights, mut epoch) = (1..certified_height + 1, 0);
    while !heights.is_empty() {
        let middle = heights.start.midpoint(heights.end);
        match store.read_block(middle).map(|(_, certificate)| certificate.header) {
            Some(header) if header.ledger_time > time => heights.end = middle,
            header => {
                (heights.start, epoch) = (middle + 1, header.map_or(epoch, |header| header.epoch))
            }
        }
    }
    epoch
}

impl Survey {
    /// Returns `None` if the store does not know yet what it holds.
    pub fn run_survey(self, store: &dyn Store) -> io::Result<Option<SurveyResult>> {
        let held_heights = store.update_held_heights(&self.held_heights)?;
        self.pruning_limit.map_or(Ok(()), |height| store.set_pruning_limit(height))?;
        if let Some(heights) = self.complete_heights {
            store.set_copy_bounds(self.first_copied_height, self.lost_copy_heights);
            store.set_complete_heights(heights)?;
        }
        if let Some(due_heights) = self.due_copy_heights {
            store.set_pending_copies(self.queued_copy_heights, due_heights)?;
        }
        store.raise_decodable_height(self.decodable_height);
        let was_unavailable = store.is_archive_unavailable();
        Ok(store.list_absent_heights().map(|absent_heights| SurveyResult {
            absent_heights: absent_heights.into_iter().collect(),
            incomplete_heights: store.take_incomplete_heights(),
            is_scrub_due: store.take_finished_scrub(),
            held_heights,
            unarchived_height: store.find_unarchived_height(),
            is_archive_unavailable: was_unavailable || store.is_archive_unavailable(),
            oldest_height: store.get_oldest_height(),
            released_height: store.get_released_height(),
            unannounced_height: store.get_unannounced_height(),
            complete_heights: store.get_complete_heights(),
            first_copied_height: store.get_first_copied_height(),
            last_batch_epochs: (self.unheard_peers.iter())
                .map(|&(id, time)| (id, find_epoch(store, self.certified_height, time)))
                .collect(),
        }))
    }
}

impl Custody {
    pub(super) fn start_survey(
        &mut self,
        context: &mut Context,
        chain: &ChainState,
        certified_height: Height,
    ) {
        if self.survey_at.take_if(|time| *time <= context.now).is_none() {
            return;
        }
        let shortfall = self.shortfall.as_ref();
        let repair_epoch = chain.members.iter().map(|member| member.first_voting_epoch).max();
        let is_search_due = self.epoch_search_limit.try_pass(context.now, EPOCH_SEARCH_INTERVAL);
        let unheard_peers = context.keyring.get_peers().filter(|&id| {
            let peer = context.peers.get_peer(id);
            is_search_due
                && peer.highest_epoch.is_none()
                && Some(peer.last_batch_epoch) < repair_epoch
        });
        let retained_height = chain.custody.get_retained_height(context.get_committee());
        let survey = Survey {
            decodable_height: (chain.custody.get_partial_heights())
                .filter(|heights| retained_height > *heights.start())
                .map_or(0, |heights| retained_height.min(heights.end() + 1)),
            certified_height,
            held_heights: shortfall.map_or(Vec::new(), |shortfall| {
                Claims { context, own: &shortfall.holdings }.list_held_heights()
            }),
            unheard_peers: unheard_peers.map(|id| (id, chain.clocks.get_timestamp(id))).collect(),
            pruning_limit: shortfall.map_or(self.releases.initial_limit, |shortfall| {
                let claims = Claims { context, own: &shortfall.holdings };
                self.releases.compute_pruning_limit(&claims, &chain.custody, certified_height)
            }),
            complete_heights: shortfall.map(|shortfall| shortfall.complete_heights),
            first_copied_height: self.first_copied_height,
            queued_copy_heights: self.queued_copy_heights,
            due_copy_heights: self.find_due_copy_heights(context),
            lost_copy_heights: shortfall
                .map_or([0; 2], |_| std::mem::take(&mut self.lost_copy_heights)),
        };
        if let Some(limit) = survey.pruning_limit {
            self.first_owed_height =
                self.first_owed_height.max(self.released_height.min(limit + 1));
        }
        self.is_survey_stale = false;
        run_task(context, CustodyTask::Survey(survey));
    }

    /// Omits new blocks, so that false claims to have pruned them cannot fail every audit. A member
    /// that has not been heard since the start moves the stored heights in neither direction.
    fn find_due_copy_heights(&self, context: &Context) -> Option<[RangeInclusive<Height>; 2]> {
        let shortfall =
            self.shortfall.as_ref().filter(|_| !self.releases.awaits_claims(context))?;
        let claims = Claims { context, own: &shortfall.holdings };
        Some(MODES.map(|mode| {
            let last_pruned = claims.get_pruned_height(mode).saturating_sub(1);
            let min_height = last_pruned.min(self.queued_copy_heights[mode]).min(self.due_height);
            min_height..=claims.get_max_pruned_height(mode).saturating_sub(1)
        }))
    }

    pub(super) fn handle_survey(
        &mut self,
        context: &mut Context,
        state: &CustodyState,
        result: Option<SurveyResult>,
    ) {
        self.survey_at = Some(context.now + SURVEY_INTERVAL);
        let Some(result) = result else { return };
        let SurveyResult { mut absent_heights, oldest_height, released_height, .. } = result;
        for (id, epoch) in result.last_batch_epochs {
            let peer = context.peers.get_peer_mut(id);
            peer.last_batch_epoch = peer.last_batch_epoch.max(epoch);
        }
        if self.oldest_height.replace(oldest_height).is_none() {
            self.first_copied_height = result.first_copied_height.max(1);
            self.resume_repairs(context, state, result.complete_heights);
        }
        if self.is_survey_stale {
            absent_heights.extend(self.absent_heights.clone());
        }
        self.scrubbed_at.take_if(|_| result.is_scrub_due);
        self.has_new_gap |=
            absent_heights.iter().any(|run| self.absent_heights.gaps(run).next().is_some());
        for heights in result.incomplete_heights {
            self.due_height = self.due_height.max(*heights.start());
            self.add_filled_heights(state, heights);
        }
        self.holds.set_heights(result.held_heights, oldest_height);
        self.unarchived_height = result.unarchived_height;
        self.is_archive_unavailable = result.is_archive_unavailable;
        self.released_height = released_height;
        self.unannounced_height = result.unannounced_height;
        self.releases.record_height(context.now, released_height);
        for run in std::mem::take(&mut self.absent_heights) {
            absent_heights.gaps(&run).for_each(|filled| self.add_filled_heights(state, filled));
        }
        for run in absent_heights.iter() {
            self.queues.iter_mut().for_each(|queue| queue.remove_heights(run.clone()));
        }
        self.absent_heights = absent_heights;
    }

    /// Queues what the previous process had not completed. The own acks cover the retained shares.
    fn resume_repairs(
        &mut self,
        context: &Context,
        state: &CustodyState,
        heights: CompleteHeights,
    ) {
        let [complete_height, copied_heights @ ..] = heights;
        let last_released = state.get_retained_height(context.get_committee()).saturating_sub(1);
        self.queued_copy_heights = copied_heights;
        self.queue_partial_heights(state, Duty::Party, complete_height + 1..=self.due_height);
        self.queue_partial_heights(state, Duty::LostShare, complete_height + 1..=last_released);
    }

    /// Queues the payloads that too few members retain for their shares to suffice.
    pub(super) fn queue_copies(
        &mut self,
        context: &Context,
        state: &CustodyState,
        certified_height: Height,
    ) {
        let Some(shortfall) = &self.shortfall else { return };
        let claims = Claims { context, own: &shortfall.holdings };
        let copy_heights = MODES.map(|mode| claims.get_copy_heights(mode, certified_height));
        let first = claims.update_first_copied_height(self.first_copied_height);
        let end_height = claims.get_critical_released_height().min(certified_height + 1);
        let is_absent = |id| claims.may_miss_requests(id);
        for heights in self.holds.take_unqueued_heights(end_height, is_absent) {
            self.queue_partial_heights(state, Duty::AbsentParty, heights);
        }
        let previous_first = std::mem::replace(&mut self.first_copied_height, first);
        for (mode, heights) in copy_heights.into_iter().enumerate() {
            let (duty, queued_height) = (Duty::COPIES[mode], self.queued_copy_heights[mode]);
            let last = queued_height.max(heights.end.saturating_sub(1));
            // These were skipped while at most f members retained them.
            self.queue_partial_heights(state, duty, first..=queued_height.min(previous_first - 1));
            self.queue_partial_heights(state, duty, queued_height + 1..=last);
            self.get_queue(duty).remove_heights(0..=first - 1);
            self.queued_copy_heights[mode] = last;
        }
    }
}

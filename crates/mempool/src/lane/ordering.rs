//! How far one lane is available, certified, proposed and committed.

use std::collections::VecDeque;

use wulan_types::{Micros, Tip};

use super::tip_queue::{TimedTip, TipQueue};
use crate::rate::Penalty;

const MAX_UNCONFIRMED_PROPOSALS: usize = 32;

#[derive(Default)]
pub struct OrderingState {
    /// Whether the epoch's configuration delays this lane's tips by one fetch.
    pub is_delayed: bool,
    pub proposed_position: u64,
    pub committed_position: u64,
    pub available: TipQueue,
    pub certified: TipQueue,
    highest_acked: Tip,
    /// Proposed tips that may not exist. They count as proposed once they are available, so that a
    /// lying leader cannot cover a lane by inventing a position.
    unconfirmed_proposals: VecDeque<Tip>,
    latest_proposal: Tip,
    /// The position and time of the oldest proposal that is not available yet.
    optimistic_proposal: Option<(u64, Micros)>,
    optimism_penalty: Penalty,
    /// While it lasts, a quorum of acks at the leader says nothing about the voters.
    announcement_penalty: Penalty,
    /// The wait for announcements counts only from this time.
    announcements_awaited_at: Micros,
    /// The position of the latest proposed tip that has caused a penalty.
    late_position: u64,
}

impl OrderingState {
    pub fn new(executed_position: u64) -> Self {
        let mut state = Self::default();
        state.advance_prefix(executed_position);
        state
    }

    pub fn get_latest_proposal(&self) -> Tip {
        self.latest_proposal
    }

    pub fn record_acked(&mut self, tip: Tip) {
        if tip.position > self.highest_acked.position {
            self.highest_acked = tip;
        }
    }

    pub fn record_available(&mut self, now: Micros, tip: Tip) {
        if tip.position > self.proposed_position && self.unconfirmed_proposals.contains(&tip) {
            self.proposed_position = tip.position;
        }
        self.optimistic_proposal.take_if(|(position, _)| *position <= tip.position);
        self.available.push_tip(now, tip);
    }

    /// Keeps the tips that satisfy `is_available`, whose announcements start anew.
    pub fn retain_tips(&mut self, now: Micros, is_available: impl Fn(Tip) -> bool) {
        self.available.retain_tips(&is_available);
        self.certified.retain_tips(&is_available);
        self.restart_announcement_wait(now);
    }

    /// Returns whether a correct leader proposes only certified tips.
    pub fn needs_certification(&self, now: Micros) -> bool {
        self.is_delayed || self.announcement_penalty.is_active(now)
    }

    /// Returns the highest tip that was certified by `time`, or merely available if that suffices.
    pub fn find_quorum_tip(&self, time: Micros, must_be_certified: bool) -> Option<Tip> {
        let available = self.available.find_tip(time).filter(|_| !must_be_certified);
        available.into_iter().chain(self.certified.find_tip(time)).max_by_key(|tip| tip.position)
    }

    /// Returns the highest own ack, unless optimism about this lane is withdrawn.
    pub fn find_optimistic_tip(&self, now: Micros) -> Option<Tip> {
        (!self.needs_certification(now) && !self.has_optimism_penalty(now))
            .then_some(self.highest_acked)
    }

    pub fn has_optimism_penalty(&self, now: Micros) -> bool {
        self.optimism_penalty.is_active(now)
    }

    /// Notes a proposal of `tip`, until [`Self::forget_cuts`].
    pub fn record_proposal(&mut self, now: Micros, tip: Tip, is_known: bool) {
        self.latest_proposal = tip;
        if tip.position <= self.proposed_position {
            return;
        }
        if !is_known {
            if self.unconfirmed_proposals.len() == MAX_UNCONFIRMED_PROPOSALS {
                self.unconfirmed_proposals.pop_front();
            }
            self.unconfirmed_proposals.push_back(tip);
            return;
        }
        self.proposed_position = tip.position;
        if tip.position > self.available.get_position() {
            self.optimistic_proposal.get_or_insert((tip.position, now));
        }
    }

    pub fn record_commit(&mut self, position: u64) {
        self.committed_position = self.committed_position.max(position);
    }

    /// Returns the age of the oldest proposal that is not available yet, or zero.
    pub fn get_proposal_age(&self, now: Micros) -> Micros {
        self.optimistic_proposal.map_or(0, |(_, proposed_at)| now.saturating_sub(proposed_at))
    }

    pub fn restart_proposal_age(&mut self, now: Micros) {
        if let Some((_, proposed_at)) = &mut self.optimistic_proposal {
            *proposed_at = now;
        }
    }

    /// Withdraws optimism if a proposed tip has stayed unavailable for `timeout`, because voters
    /// then had to fetch it.
    pub fn review_optimism(&mut self, now: Micros, timeout: Micros) {
        if let Some((position, _)) =
            self.optimistic_proposal.take_if(|(_, proposed_at)| now > *proposed_at + timeout)
        {
            self.late_position = self.late_position.max(position);
            self.withdraw_optimism(now);
        }
    }

    /// Returns the oldest available tip that is not certified.
    pub(super) fn find_uncertified_tip(&self) -> Option<TimedTip> {
        self.available.list_above(self.certified.get_position()).next().copied()
    }

    /// Returns for how long the oldest available tip has waited for its certification, or zero.
    pub fn get_announcement_wait(&self, now: Micros) -> Micros {
        let oldest = self.find_uncertified_tip();
        oldest.map_or(0, |entry| now.saturating_sub(entry.time.max(self.announcements_awaited_at)))
    }

    pub fn restart_announcement_wait(&mut self, now: Micros) {
        self.announcements_awaited_at = now;
    }

    /// Requires certification if announcements take longer than `timeout`, because the acks that made
    /// the tip available here have then not reached the voters.
    pub fn review_announcements(&mut self, now: Micros, timeout: Micros) {
        if self.get_announcement_wait(now) > timeout {
            wulan_types::mark_coverage("late_announcements_require_certification", true);
            if !self.needs_certification(now) {
                let position = self
                    .proposed_position
                    .min(self.certified.get_position().max(self.committed_position) + 1);
                self.late_position = self.late_position.max(position);
            }
            self.announcement_penalty.record_failure(now);
        }
    }

    /// Returns whether a proposal is still uncommitted whose tip has caused a penalty.
    pub fn is_blocking(&self) -> bool {
        self.late_position > self.committed_position
    }

    pub fn restore_optimism(&mut self) {
        self.announcement_penalty = Penalty::default();
        self.optimism_penalty = Penalty::default();
    }

    pub fn withdraw_optimism(&mut self, now: Micros) {
        self.optimism_penalty.record_failure(now);
    }

    pub fn forget_cuts(&mut self, executed_position: u64) {
        self.proposed_position = executed_position;
        self.committed_position = executed_position;
        self.late_position = 0;
        self.unconfirmed_proposals.clear();
    }

    pub fn advance_prefix(&mut self, executed_position: u64) {
        self.record_commit(executed_position);
        self.proposed_position = self.proposed_position.max(executed_position);
        self.optimistic_proposal.take_if(|(position, _)| *position <= executed_position);
        self.available.advance_prefix(executed_position);
        self.certified.advance_prefix(executed_position);
    }
}

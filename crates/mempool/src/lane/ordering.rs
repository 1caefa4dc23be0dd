//! How far one lane is certified, proposed and committed.

use std::collections::VecDeque;

use wulan_types::{Micros, Tip};

use crate::rate::Penalty;

const MAX_CERTIFIED_TIPS: usize = 4096;
const MAX_UNCONFIRMED_PROPOSALS: usize = 32;

#[derive(Clone, Copy)]
pub struct CertifiedTip {
    pub tip: Tip,
    /// Never changes while the tip is pending, so only execution clears its age.
    pub certified_at: Micros,
}

#[derive(Default)]
pub struct OrderingState {
    /// Whether the epoch's configuration delays this lane's tips by one fetch.
    pub is_delayed: bool,
    pub proposed_position: u64,
    pub committed_position: u64,
    /// Pending tips, in increasing order of both position and time.
    certified: VecDeque<CertifiedTip>,
    highest_acked: Tip,
    /// Proposed tips that may not exist. They count as proposed once they are certified, so that a
    /// lying leader cannot cover a lane by inventing a position.
    unconfirmed_proposals: VecDeque<Tip>,
    latest_proposal: Tip,
    /// The position and time of the oldest proposal that is not certified yet.
    optimistic_proposal: Option<(u64, Micros)>,
    optimism_penalty: Penalty,
}

impl OrderingState {
    pub fn new(executed_position: u64) -> Self {
        let mut state = Self::default();
        state.advance_prefix(executed_position);
        state
    }

    pub fn get_certified_position(&self) -> u64 {
        self.certified.back().map_or(0, |entry| entry.tip.position)
    }

    pub fn get_latest_proposal(&self) -> Tip {
        self.latest_proposal
    }

    pub fn record_acked(&mut self, tip: Tip) {
        if tip.position > self.highest_acked.position {
            self.highest_acked = tip;
        }
    }

    pub fn record_certified(&mut self, now: Micros, tip: Tip) {
        if tip.position > self.proposed_position && self.unconfirmed_proposals.contains(&tip) {
            self.proposed_position = tip.position;
        }
        self.optimistic_proposal.take_if(|(position, _)| *position <= tip.position);
        if tip.position > self.get_certified_position() {
            if self.certified.len() == MAX_CERTIFIED_TIPS {
                self.certified.pop_back();
            }
            self.certified.push_back(CertifiedTip { tip, certified_at: now });
        }
    }

    pub fn retain_certified(&mut self, is_certified: impl Fn(Tip) -> bool) {
        self.certified.retain(|entry| is_certified(entry.tip));
    }

    /// Lists the certified tips above `position`, oldest first.
    pub fn list_certified_above(&self, position: u64) -> impl Iterator<Item = &CertifiedTip> {
        self.certified
            .range(self.certified.partition_point(|entry| entry.tip.position <= position)..)
    }

    /// Returns the highest tip that was certified at or before `time`.
    pub fn find_certified_tip(&self, time: Micros) -> Option<Tip> {
        let count = self.certified.partition_point(|entry| entry.certified_at <= time);
        Some(self.certified.get(count.checked_sub(1)?)?.tip)
    }

    /// Returns the highest own ack, unless optimism about this lane is withdrawn.
    pub fn find_optimistic_tip(&self, now: Micros) -> Option<Tip> {
        (!self.is_delayed && !self.has_optimism_penalty(now)).then_some(self.highest_acked)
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
        if tip.position > self.get_certified_position() {
            self.optimistic_proposal.get_or_insert((tip.position, now));
        }
    }

    pub fn record_commit(&mut self, position: u64) {
        self.committed_position = self.committed_position.max(position);
    }

    /// Returns the age of the oldest proposal that is not certified yet, or zero.
    pub fn get_proposal_age(&self, now: Micros) -> Micros {
        self.optimistic_proposal.map_or(0, |(_, proposed_at)| now.saturating_sub(proposed_at))
    }

    pub fn restart_proposal_age(&mut self, now: Micros) {
        if let Some((_, proposed_at)) = &mut self.optimistic_proposal {
            *proposed_at = now;
        }
    }

    /// Withdraws optimism if a proposed tip has stayed uncertified for `timeout`, because voters
    /// then had to fetch it.
    pub fn review_optimism(&mut self, now: Micros, timeout: Micros) {
        if self
            .optimistic_proposal
            .take_if(|(_, proposed_at)| now > *proposed_at + timeout)
            .is_some()
        {
            self.withdraw_optimism(now);
        }
    }

    pub fn restore_optimism(&mut self) {
        self.optimism_penalty = Penalty::default();
    }

    pub fn withdraw_optimism(&mut self, now: Micros) {
        self.optimism_penalty.record_failure(now);
    }

    pub fn forget_cuts(&mut self, executed_position: u64) {
        self.proposed_position = executed_position;
        self.committed_position = executed_position;
        self.unconfirmed_proposals.clear();
    }

    pub fn advance_prefix(&mut self, executed_position: u64) {
        self.record_commit(executed_position);
        self.proposed_position = self.proposed_position.max(executed_position);
        self.optimistic_proposal.take_if(|(position, _)| *position <= executed_position);
        while self.certified.pop_front_if(|entry| entry.tip.position <= executed_position).is_some()
        {
        }
    }
}

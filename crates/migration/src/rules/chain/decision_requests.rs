//! The replicated count of the members that ask for an early decision.
//!
//! It takes a quorum, so faulty members cannot shorten an epoch, and the decision has a quorum of
//! reports of the new conditions.

use borsh::{BorshDeserialize, BorshSerialize};
use wulan_types::{Height, MILLISECOND, Micros, ReplicaId, ReplicaSet, Threshold};

/// The blocks in which the reports of the other members can follow those of a quorum. Faulty members
/// that report first would otherwise have f of 2f + 1 reports.
const GRACE_BLOCK_COUNT: Height = 6;
/// Heartbeats advance ledger time in steps, so a shorter epoch would not show the request rate.
const MIN_EPOCH_DURATION: Micros = 200 * MILLISECOND;

#[derive(Debug, Clone, Default, BorshSerialize, BorshDeserialize)]
pub(crate) struct DecisionRequests {
    members: ReplicaSet,
    due_height: Option<Height>,
}

impl DecisionRequests {
    pub fn add_request(&mut self, member: ReplicaId, height: Height, replica_count: usize) {
        self.members.insert(member);
        if self.members.get_count() == replica_count {
            self.due_height = Some(height);
        } else if self.members.get_count() >= Threshold::Consent.get_size(replica_count) {
            self.due_height.get_or_insert(height + GRACE_BLOCK_COUNT);
        }
    }

    /// Returns whether the block at `height` decides, `duration` after the previous decision.
    pub fn is_decision_due(&self, height: Height, duration: Micros) -> bool {
        duration >= MIN_EPOCH_DURATION
            && self.due_height.is_some_and(|due_height| height >= due_height)
    }
}

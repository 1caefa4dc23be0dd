//! The replicated count of complaints about slow leaders.
//!
//! A complaint counts for a span of ledger time from its execution. A leader controls how soon it
//! executes and how fast epochs pass, so neither may decide whether it counts.

use std::collections::BTreeMap;

use borsh::{BorshDeserialize, BorshSerialize};
use wulan_types::{Epoch, Micros, ReplicaId, Threshold};

#[derive(Debug, Clone, Default, BorshSerialize, BorshDeserialize)]
struct LeaderComplaints {
    /// Complaints about earlier epochs belong to an alarm that is already raised.
    first_open_epoch: Epoch,
    /// The ledger time at which each complainant's latest complaint expires.
    expiry_times: BTreeMap<ReplicaId, Micros>,
}

#[derive(Debug, Clone, BorshSerialize, BorshDeserialize)]
pub(crate) struct Complaints {
    /// By leader.
    leaders: Vec<LeaderComplaints>,
}

/// An executed complaint.
pub(crate) struct Complaint {
    pub complainant: ReplicaId,
    pub leader: ReplicaId,
    pub epoch: Epoch,
    pub expires_at: Micros,
}

impl Complaints {
    pub fn new(replica_count: usize) -> Self {
        Self { leaders: vec![LeaderComplaints::default(); replica_count] }
    }

    /// Counts `complaint`, and returns whether it completes a majority.
    pub fn add_complaint(
        &mut self,
        complaint: Complaint,
        ledger_time: Micros,
        latest_epoch: Epoch,
    ) -> bool {
        let majority = Threshold::SlowLeader.get_size(self.leaders.len());
        let leader = self.leaders.get_mut(usize::from(complaint.leader));
        let Some(leader) = leader
            .filter(|leader| (leader.first_open_epoch..=latest_epoch).contains(&complaint.epoch))
        else {
            return false;
        };
        leader.expiry_times.retain(|_, &mut expires_at| expires_at > ledger_time);
        leader.expiry_times.insert(complaint.complainant, complaint.expires_at);
        let is_majority = leader.expiry_times.len() >= majority;
        if is_majority {
            *leader = LeaderComplaints { first_open_epoch: latest_epoch + 1, ..Default::default() };
        }
        is_majority
    }
}

//! The approvals of enrolments that are used up. An expired one needs no record.

use immutable_chunkmap::map::MapS;
use wulan_types::{Digest, Micros, PublicKey};

/// The most used approvals of one approver that have not expired. It bounds every member's memory.
pub const MAX_USED_APPROVALS: u32 = 100_000;
/// Bounds the work of one block when many expire at once.
const MAX_PRUNED_APPROVALS: usize = 1_024;

/// An approval's expiry, and its digest.
pub type ApprovalKey = (Micros, Digest);

/// A clone shares the maps' nodes, so a snapshot or a rollback copies none.
#[derive(Clone, Default)]
pub(crate) struct UsedApprovals {
    pub approvers: MapS<ApprovalKey, PublicKey>,
    /// By approver, so that a thief's approvals do not count against its successor. No count is zero.
    counts: MapS<PublicKey, u32>,
}

impl UsedApprovals {
    pub fn count_approvals(&self, approver: &PublicKey) -> u32 {
        self.counts.get(approver).copied().unwrap_or(0)
    }

    /// `key` is not in the table.
    pub fn insert_approval(&mut self, key: ApprovalKey, approver: PublicKey) {
        self.approvers.insert_cow(key, approver);
        self.counts.insert_cow(approver, self.count_approvals(&approver) + 1);
    }

    pub fn prune_approvals(&mut self, ledger_time: Micros) {
        let rows = self.approvers.into_iter().map(|(&key, &approver)| (key, approver));
        let expired = rows.take_while(|&((expires_at, _), _)| expires_at < ledger_time);
        for (key, approver) in Vec::from_iter(expired.take(MAX_PRUNED_APPROVALS)) {
            self.approvers.remove_cow(&key);
            match self.count_approvals(&approver) {
                0 | 1 => self.counts.remove_cow(&approver),
                count => self.counts.insert_cow(approver, count - 1),
            };
        }
    }
}

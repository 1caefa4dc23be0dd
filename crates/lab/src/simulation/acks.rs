//! Checks that an ack follows the sync of the form that it stands for.

use wulan_types::{BatchId, Cut, Record, ReplicaId, get_fault_bound};

use super::check::{CheckResult, require};
use super::disk::DiskContents;

pub(super) struct AckCheck {
    /// By member and lane, the highest position that the member has acked or voted for.
    supported_positions: Vec<Vec<u64>>,
}

impl AckCheck {
    pub fn new(replica_count: usize) -> Self {
        Self { supported_positions: vec![vec![0; replica_count]; replica_count] }
    }

    pub fn record_vote(&mut self, voter: ReplicaId, cut: &Cut) {
        let positions = &mut self.supported_positions[usize::from(voter)];
        for (position, tip) in positions.iter_mut().zip(&cut.tips) {
            *position = tip.position.max(*position);
        }
    }

    /// Checks the `acks` of the correct member `sender`. A synced compact form suffices only if
    /// the ack is a repetition, or if f + 1 others may have supported the batch.
    pub fn check_acks(
        &mut self,
        sender: ReplicaId,
        disk: &DiskContents,
        acks: &[BatchId],
        has_been_faulty: impl Fn(ReplicaId) -> bool,
    ) -> CheckResult {
        let is_weakly_certified = |id: &BatchId| {
            let has_supported = |member: ReplicaId| {
                self.supported_positions[usize::from(member)][usize::from(id.lane)] >= id.position
            };
            let replica_count = self.supported_positions.len();
            let supporters = (0..replica_count as ReplicaId).filter(|&member| {
                member == id.lane || has_been_faulty(member) || has_supported(member)
            });
            has_supported(sender) || supporters.count() > get_fault_bound(replica_count)
        };
        let is_required = |record: &Record| {
            let Record::Batch(batch) = record else { return false };
            acks.contains(&batch.id)
                && !(batch.is_full()
                    && disk.has_synced_compact_form(&batch.id)
                    && is_weakly_certified(&batch.id))
        };
        require!(!disk.has_unsynced_record(is_required), "acked one of {acks:?} before its sync");
        for id in acks {
            let position = &mut self.supported_positions[usize::from(sender)][usize::from(id.lane)];
            *position = id.position.max(*position);
        }
        Ok(())
    }
}

//! Which members verify a batch at once while CPU time is scarce.
//!
//! The others wait for f + 1 acks, which prove the batch valid, and verify it only if those are
//! late. So the choice affects only time, and members need not agree on it.
//! See `journal/coded-capacity.md`.

use wulan_types::{Batch, LinkLoad, Micros, ReplicaId};

use super::Lane;
use crate::context::Context;

/// A member's ack may arrive this many batches after a quorum's votes have executed its batch.
const MAX_ACK_LAG: u64 = 2;

/// Returns whether some members may wait for acks of `batch` instead of verifying it.
pub(super) fn has_waiting_members(context: &Context, batch: &Batch) -> bool {
    !batch.requests.is_empty() && context.timing.is_interval_stretched()
}

impl Lane {
    /// Returns how long after its arrival `batch` waits for acks before it is verified here.
    pub(super) fn get_verification_delay(&self, context: &Context, batch: &Batch) -> Micros {
        let is_spare = !batch.requests.is_empty() && self.is_spare_verifier(context);
        if is_spare { context.timing.get_spare_verifier_delay() } else { 0 }
    }

    /// Returns whether f + 3 members that ack this lane precede this replica in the lane's order.
    /// That order is fixed, because an ack waits for its parent's.
    fn is_spare_verifier(&self, context: &Context) -> bool {
        let (own_id, committee) = (context.keyring.own_id, &context.keyring.committee);
        // A leader that verifies proposes one message delay sooner.
        let is_verifying_leader = context.leader == Some(own_id)
            && context.has_optimistic_leader
            && context.timing.get_cpu_load() < LinkLoad::Full;
        if !context.timing.is_cpu_scarce() || is_verifying_leader {
            return false;
        }
        let verifier_count = committee.get_fault_bound() + 3;
        let is_acking = |&member: &ReplicaId| {
            self.acked_positions[usize::from(member)]
                >= self.executed.position.saturating_sub(MAX_ACK_LAG)
                && context.now < context.get_silence_time(member)
        };
        let predecessors = (usize::from(self.owner) * verifier_count..)
            .map(|index| (index % committee.get_size()) as ReplicaId)
            .take_while(|&member| member != own_id)
            .filter(|&member| member != self.owner);
        1 + predecessors.filter(is_acking).count() >= verifier_count
    }
}

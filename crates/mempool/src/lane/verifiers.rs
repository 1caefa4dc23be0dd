//! Which members verify a batch at once while CPU time is scarce.
//!
//! The others wait for f + 1 acks, which prove the batch valid, and verify it only if those are
//! late. So the choice affects only time, and members need not agree on it.
//! See `journal/coded-capacity.md`.

use wulan_types::{Batch, Micros, ReplicaId, SECOND};

use super::Lane;
use crate::context::Context;

/// A member's ack may arrive this many batches after a quorum's votes have executed its batch.
const MAX_ACK_LAG: u64 = 2;
/// How many spare verifiers start before the others.
const EARLY_SPARE_COUNT: usize = 2;
/// For this long, the owner's choice for a batch with thin forms applies to its other batches too.
const ASSIGNMENT_LIFETIME: Micros = 2 * SECOND;

/// Returns whether some members may wait for acks of `batch` instead of verifying it.
pub(super) fn has_waiting_members(context: &Context, batch: &Batch) -> bool {
    batch.header.value.get_signature_code().is_some()
        || (!batch.requests.is_empty()
            && (context.timing.is_interval_stretched() || context.is_cpu_scarce()))
}

/// Returns how many members verify a batch at once, with its owner. Two of them may be late.
pub fn get_verifier_count(context: &Context) -> usize {
    context.keyring.committee.get_fault_bound() + 3
}

/// Lists the other members in the order in which they verify the lane of `owner`. That order is fixed,
/// because an ack waits for its parent's.
pub fn list_verifier_candidates(
    context: &Context,
    owner: ReplicaId,
) -> impl Iterator<Item = ReplicaId> {
    let replica_count = context.get_replica_count();
    let indexes = (usize::from(owner) * get_verifier_count(context)..).take(replica_count);
    indexes
        .map(move |index| (index % replica_count) as ReplicaId)
        .filter(move |&member| member != owner)
}

impl Lane {
    /// Returns how long after its arrival `batch` waits for acks before it is verified here.
    pub(super) fn get_verification_delay(&self, context: &Context, batch: &Batch) -> Micros {
        // A leader that verifies proposes one message delay sooner.
        let is_leader =
            context.inputs.leader == Some(context.keyring.own_id) && context.has_optimistic_leader;
        let is_chosen = match is_leader {
            true => !context.cpu.is_exhausted() && !context.timing.is_verifier_queueing(),
            false => batch.header.value.get_signature_code().is_some(),
        };
        if batch.has_signatures()
            && (is_chosen || batch.requests.is_empty() || !context.is_cpu_scarce())
        {
            return 0;
        }
        let delay = context.timing.get_spare_verifier_delay();
        // A batch that is too small for thin forms keeps the lane's verifiers, since acks follow the chain.
        if let Some((assigned_at, is_verifier)) = self.latest_assignment
            && context.now < assigned_at + ASSIGNMENT_LIFETIME
            && batch.has_signatures()
            && !is_leader
        {
            return if is_verifier { 0 } else { delay };
        }
        match self.count_preceding_verifiers(context).checked_sub(get_verifier_count(context)) {
            None if batch.has_signatures() => 0,
            // On saturated hosts the acks are often a little late, and every fetch would add load.
            Some(EARLY_SPARE_COUNT..) if !batch.has_signatures() => delay * 3 / 2,
            _ => delay,
        }
    }

    /// Counts the owner, and the members that ack this lane and precede this replica in its order.
    fn count_preceding_verifiers(&self, context: &Context) -> usize {
        let is_acking = |&member: &ReplicaId| {
            self.acked_positions[usize::from(member)]
                >= self.executed.position.saturating_sub(MAX_ACK_LAG)
                && context.now < context.get_silence_time(member)
        };
        let candidates = list_verifier_candidates(context, self.owner);
        1 + candidates
            .take_while(|&member| member != context.keyring.own_id)
            .filter(is_acking)
            .count()
    }
}

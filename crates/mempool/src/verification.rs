//! Assigns the peers that verify the own lane's batches at once.

use wulan_types::{Micros, ReplicaId};

use crate::VerificationPolicy;
use crate::context::Context;

pub struct VerifierAssignment {
    /// When each peer last acked a pending batch of the own lane.
    acked_at: Vec<Micros>,
    verifiers: Vec<ReplicaId>,
}

impl VerifierAssignment {
    pub fn new(context: &Context) -> Self {
        let mut assignment =
            Self { acked_at: vec![0; context.get_replica_count()], verifiers: Vec::new() };
        assignment.update_verifiers(context);
        assignment
    }

    pub fn get_verifiers(&self) -> Vec<ReplicaId> {
        self.verifiers.clone()
    }

    pub fn record_ack(&mut self, now: Micros, peer: ReplicaId) {
        self.acked_at[usize::from(peer)] = now;
    }

    /// Takes responsive peers, near ones first. Ties go to the owner's successors in a ring, which
    /// gives every replica the same number of lanes.
    pub fn update_verifiers(&mut self, context: &Context) {
        let own_id = context.keyring.own_id;
        let mut peers: Vec<_> = context.keyring.get_peers().collect();
        peers.sort_by_cached_key(|&peer| {
            let silence = context.now.saturating_sub(self.acked_at[usize::from(peer)]);
            (
                !context.is_connected(peer),
                silence > context.timing.get_silence_timeout(),
                context.get_distance_class(peer),
                peer.wrapping_sub(own_id),
            )
        });
        let spare_count =
            if context.timing.is_cpu_exhausted { 0 } else { context.config.spare_verifier_count };
        // The owner is the first of the f + 1.
        peers.truncate((context.weak_quorum - 1).saturating_add(spare_count));
        self.verifiers = peers;
    }
}

/// Returns how many replicas that are not in `verifiers` lie between `owner` and this one in the ring.
pub fn compute_standby_rank(context: &Context, owner: ReplicaId, verifiers: &[ReplicaId]) -> usize {
    let replica_count = context.get_replica_count();
    let get_distance =
        |id: ReplicaId| (usize::from(id) + replica_count - usize::from(owner)) % replica_count;
    let own_distance = get_distance(context.keyring.own_id);
    let nearer_count = verifiers.iter().filter(|&&id| get_distance(id) < own_distance).count();
    own_distance.saturating_sub(1 + nearer_count)
}

/// Returns whether this replica verifies lanes that it is not assigned to.
pub fn verifies_all_lanes(context: &Context, is_leading: bool) -> bool {
    if is_leading && !context.timing.is_cpu_exhausted {
        return true;
    }
    match context.config.verification_policy {
        VerificationPolicy::Adaptive => !context.timing.is_cpu_saturated,
        VerificationPolicy::All => true,
        VerificationPolicy::Assigned => false,
    }
}

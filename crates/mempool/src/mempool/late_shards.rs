//! Finds the lanes whose missing shards keep a quorum from voting for a proposal.

use wulan_types::{Cut, LateShards, Micros, ReplicaId, Threshold, Tip};

use super::Mempool;
use crate::lane::Lane;

impl Mempool {
    /// Finds the lanes in which `cut`, proposed `proposal_age` ago, covers a coded batch whose
    /// certification is overdue. `delayed_lanes` are those of the cut's epoch.
    pub fn find_late_shards(
        &self,
        cut: &Cut,
        proposal_age: Micros,
        delayed_lanes: &[ReplicaId],
    ) -> Option<LateShards> {
        let (timing, mut late) = (&self.context.timing, LateShards::default());
        let certification_timeout = timing.get_certification_timeout();
        if proposal_age <= certification_timeout {
            return None;
        }
        for (lane, &tip) in self.lanes.iter().zip(&cut.tips) {
            let Some(timeout) = self.compute_ack_timeout(lane, tip) else { continue };
            late.excess_us = proposal_age - certification_timeout;
            if proposal_age <= timeout {
                late.has_unattributed_batch = true;
            } else if lane.permits_optimistic_tips(delayed_lanes) {
                late.undelayed_lanes.insert(lane.owner);
            } else {
                late.has_delayed_lane = true;
                late.exceeds_allowance |=
                    proposal_age > timeout.max(timing.get_withholding_allowance());
            }
        }
        (late.excess_us > 0).then_some(late)
    }

    /// Returns the proposal age from which f + 1 of the acks that the chain of `tip` lacks are overdue,
    /// each by the round trip of its own link. So faulty members cannot frame a lane by withholding
    /// their acks, even if a quorum then needs distant members.
    fn compute_ack_timeout(&self, lane: &Lane, tip: Tip) -> Option<Micros> {
        let context = &self.context;
        let batch = lane.find_unavailable_batch(context, tip)?;
        let ackers = lane.batches.get(&batch.id.get_tip())?.get_ackers(context);
        let members = context.keyring.committee.get_ids().filter(|&id| !ackers.contains(id));
        let mut round_trips: Vec<_> =
            members.map(|member| context.environment.get_round_trip(member)).collect();
        round_trips.sort_unstable();
        let round_trip = round_trips.get(context.get_threshold(Threshold::Timeout) - 1)?;
        Some(context.timing.get_link_ack_timeout(*round_trip))
    }
}

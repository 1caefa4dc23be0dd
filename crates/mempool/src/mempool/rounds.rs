//! What the rounds of a leaderless view ask of the lanes.

use wulan_types::{Availability, BatchId, Micros, ReplicaId};

use super::Mempool;
use crate::lane::Lane;

impl Mempool {
    /// Seals the queued requests, and returns the tips for the own header of a round: the own tip,
    /// and for each other lane the highest that has been certified for `get_citation_age`.
    pub fn seal_round(
        &mut self,
        now: Micros,
        is_closing: bool,
        get_citation_age: impl Fn(ReplicaId) -> Micros,
    ) -> Vec<BatchId> {
        self.context.set_time(now);
        let (now, own_index) = (self.context.now, self.get_own_index());
        self.ingress.seal_round(&mut self.context, &mut self.lanes[own_index], is_closing);
        // Every vote would wait for own batches that queue on their way to the peers.
        let own_lane = &mut self.lanes[own_index];
        if self.context.is_egress_queueing() {
            own_lane.ordering.withdraw_optimism(now);
        }
        let is_backlogged = own_lane.ordering.has_optimism_penalty(now)
            || own_lane.get_ack_wait(now) > self.context.timing.get_certification_timeout();
        let choose_tip = |lane: &Lane| {
            let tip = if lane.owner != self.context.keyring.own_id {
                let age = get_citation_age(lane.owner).max(self.get_lane_delay(lane));
                let must_be_certified = self.needs_certification(lane);
                lane.ordering.find_quorum_tip(now.checked_sub(age)?, must_be_certified)?
            } else if is_backlogged {
                lane.ordering.find_quorum_tip(now, false)?
            } else if self.context.is_loaded() {
                // Most voters then wait for the verifiers' acks, which take one delay more than the header.
                self.limit_own_tip(self.ingress.find_disseminated_tip(&self.context)?)
            } else {
                self.limit_own_tip(self.ingress.get_own_tip())
            };
            (lane.is_pending(tip) && !lane.is_closed).then(|| lane.get_batch_id(tip))
        };
        self.lanes.iter().filter_map(choose_tip).collect()
    }

    /// Returns where the chain that ends at the batch `id` is, without fetching it.
    pub fn get_availability(&self, id: &BatchId) -> Availability {
        let Some(lane) = self.lanes.get(usize::from(id.lane)) else { return Availability::Unknown };
        let tip = id.get_tip();
        match lane.get_availability(tip) {
            // A delayed lane is not blamed again, so the member that cites such a tip must be.
            Availability::WeaklyCertified
                if lane.ordering.is_delayed
                    && lane.find_unavailable_batch(&self.context, tip).is_some() =>
            {
                Availability::Unknown
            }
            availability => availability,
        }
    }
}

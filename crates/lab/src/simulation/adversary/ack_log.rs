//! The acks that correct members have sent, from which a Byzantine leader picks its tips.

use std::collections::BTreeMap;

use wulan_types::{BatchId, Micros, ReplicaId, Tip};

use super::strategy::TipChoice;
use crate::simulation::choices::ReplicaSet;

const MAX_TIPS_PER_LANE: usize = 256;

struct AckedTip {
    first_acked_at: Micros,
    ackers: ReplicaSet,
}

pub(super) struct AckLog {
    lanes: Vec<BTreeMap<Tip, AckedTip>>,
}

impl AckLog {
    pub fn new(replica_count: usize) -> Self {
        Self { lanes: (0..replica_count).map(|_| BTreeMap::new()).collect() }
    }

    pub fn record_ack(&mut self, now: Micros, acker: ReplicaId, id: &BatchId) {
        let lane = &mut self.lanes[usize::from(id.lane)];
        let tip = lane.entry(id.get_tip()).or_insert(AckedTip { first_acked_at: now, ackers: 0 });
        tip.ackers |= 1 << acker;
        if lane.len() > MAX_TIPS_PER_LANE {
            lane.pop_first();
        }
    }

    /// Records the `tags` of the batches that another ack has named.
    pub fn record_tags(&mut self, acker: ReplicaId, tags: &wulan_mempool::TaggedAcks) {
        for tag in tags.list_tags() {
            let mut tips = self.lanes[usize::from(tag.lane)].iter_mut().rev();
            if let Some((_, acked)) = tips.find(|(tip, _)| tag.matches_digest(&tip.digest)) {
                acked.ackers |= 1 << acker;
            }
        }
    }

    /// Returns the highest tip of each lane that `choice` allows.
    pub fn choose_tips(&self, now: Micros, choice: &TipChoice, controlled: ReplicaSet) -> Vec<Tip> {
        let choose_tip = |(lane, tips): (ReplicaId, &BTreeMap<Tip, AckedTip>)| {
            let age = if choice.victim_lanes.contains(&lane) { choice.victim_age_us? } else { 0 };
            // An ack also counts for the ancestors of its batch.
            let mut ackers = controlled;
            let (tip, _) = tips.iter().rev().find(|(_, acked)| {
                ackers |= acked.ackers;
                ackers.count_ones() as usize >= choice.ack_count
                    && acked.first_acked_at + age <= now
            })?;
            Some(*tip)
        };
        (0..).zip(&self.lanes).map(|lane| choose_tip(lane).unwrap_or_default()).collect()
    }
}

//! Chooses the peers that get the signatures of an own batch whose other shard forms are thin.

use std::collections::VecDeque;

use wulan_types::{Micros, ReplicaSet, Tip};

use crate::context::Context;
use crate::lane::{Lane, get_verifier_count, list_verifier_candidates};

struct Assignment {
    tip: Tip,
    /// The verifiers whose acks wait for no ancestor that they could not verify.
    accountable_peers: ReplicaSet,
    /// By then the other members start to fetch the signatures.
    due_at: Micros,
}

pub struct VerifierSelector {
    assignments: VecDeque<Assignment>,
    /// When each peer's missing ack last delayed a batch.
    late_times: Vec<Micros>,
    /// The position of the latest batch that each peer got as a thin form.
    thin_positions: Vec<u64>,
    weakly_certified_position: u64,
}

impl VerifierSelector {
    pub fn new(replica_count: usize) -> Self {
        Self {
            assignments: VecDeque::new(),
            late_times: vec![0; replica_count],
            thin_positions: vec![0; replica_count],
            weakly_certified_position: 0,
        }
    }

    /// Returns an optimistic leader, and the f + 2 responsive peers that were late least recently.
    /// `slow_peers` come after the other responsive ones.
    pub fn assign_verifiers(
        &mut self,
        context: &Context,
        tip: Tip,
        paused_peers: ReplicaSet,
        slow_peers: ReplicaSet,
    ) -> ReplicaSet {
        let mut peers = Vec::from_iter(list_verifier_candidates(context, context.keyring.own_id));
        peers.sort_by_cached_key(|&peer| {
            let is_absent =
                paused_peers.contains(peer) || context.now >= context.get_silence_time(peer);
            (is_absent, slow_peers.contains(peer), self.late_times[usize::from(peer)])
        });
        let leader = context.inputs.leader.filter(|_| context.has_optimistic_leader);
        let verifiers: ReplicaSet =
            peers.into_iter().take(get_verifier_count(context) - 1).chain(leader).collect();
        for peer in context.keyring.get_peers().filter(|&peer| !verifiers.contains(peer)) {
            self.thin_positions[usize::from(peer)] = tip.position;
        }
        // A new verifier is a message delay late. Replacing it for that would repeat without end.
        let accountable_peers = (verifiers.list_members())
            .filter(|&peer| {
                self.thin_positions[usize::from(peer)] <= self.weakly_certified_position
            })
            .collect();
        let arrival_at = context.now + context.environment.sync_us + context.timing.round_trip / 2;
        let due_at = arrival_at + context.timing.get_spare_verifier_delay();
        self.assignments.push_back(Assignment { tip, accountable_peers, due_at });
        verifiers
    }

    pub fn review_assignments(&mut self, context: &Context, own_lane: &Lane) {
        let highest = own_lane.batches.iter().rfind(|(_, pending)| pending.is_weakly_certified);
        self.weakly_certified_position =
            highest.map_or(own_lane.executed.position, |(tip, _)| tip.position);
        while let Some(due) = self.assignments.pop_front_if(|oldest| oldest.due_at <= context.now) {
            let Some(pending) =
                own_lane.batches.get(&due.tip).filter(|pending| !pending.is_weakly_certified)
            else {
                continue;
            };
            for peer in due.accountable_peers.subtract(pending.get_ackers(context)).list_members() {
                self.late_times[usize::from(peer)] = context.now;
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use wulan_types::testing::TestCluster;

    use super::*;
    use crate::MempoolConfig;

    #[test]
    fn new_verifier_is_accountable_once_its_last_thin_form_is_weakly_certified() {
        let context =
            Context::new(TestCluster::new(13).create_keyring(0), MempoolConfig::default());
        let mut selector = VerifierSelector::new(13);
        let mut assign_batch = |position, weakly_certified_position, slow_peers| {
            selector.weakly_certified_position = weakly_certified_position;
            let tip = Tip { position, ..Tip::default() };
            let verifiers =
                selector.assign_verifiers(&context, tip, ReplicaSet::default(), slow_peers);
            verifiers.subtract(selector.assignments.back().unwrap().accountable_peers)
        };
        let (slow_peers, new_verifiers) =
            ([1, 2].into_iter().collect(), [7, 8].into_iter().collect());
        assert_eq!(assign_batch(1, 0, ReplicaSet::default()), ReplicaSet::default());
        assert_eq!(assign_batch(2, 0, slow_peers), new_verifiers);
        assert_eq!(assign_batch(3, 0, slow_peers), new_verifiers);
        assert_eq!(assign_batch(4, 1, slow_peers), ReplicaSet::default());
    }
}

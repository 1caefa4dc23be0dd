//! Selects the peers that receive the full form of the own lane's batches.

use std::cmp::Reverse;

use wulan_types::{Micros, ReplicaId, ReplicaSet, Replication};

use crate::context::Context;
use crate::rate::Penalty;

#[derive(Clone, Default)]
struct TimeoutHistory {
    penalty: Penalty,
    timed_out_at: Micros,
}

pub struct HolderSelector {
    histories: Vec<TimeoutHistory>,
    excluded: ReplicaSet,
    /// All peers, the preferred ones first.
    ranking: Vec<ReplicaId>,
}

impl HolderSelector {
    pub fn new(replica_count: usize) -> Self {
        Self {
            histories: vec![TimeoutHistory::default(); replica_count],
            excluded: ReplicaSet::default(),
            ranking: Vec::new(),
        }
    }

    pub fn set_excluded(&mut self, excluded: ReplicaSet) {
        self.excluded = excluded;
    }

    pub fn get_ranking(&self) -> &[ReplicaId] {
        &self.ranking
    }

    pub fn record_timeout(&mut self, now: Micros, peer: ReplicaId) {
        let history = &mut self.histories[usize::from(peer)];
        history.penalty.record_failure(now);
        history.timed_out_at = now;
    }

    pub fn is_responsive(&self, context: &Context, peer: ReplicaId) -> bool {
        context.is_connected(peer)
            && !self.histories[usize::from(peer)].penalty.is_active(context.now)
    }

    /// Returns the connected peers with the latest timeouts. Their share of the ingress falls on
    /// the others, so an overload that makes every peer late must not exclude more than f.
    fn find_slow_peers(&self, context: &Context) -> ReplicaSet {
        let is_slow = |&peer: &_| context.is_connected(peer) && !self.is_responsive(context, peer);
        let mut peers: Vec<_> = context.keyring.get_peers().filter(is_slow).collect();
        peers.sort_by_key(|&peer| Reverse(self.histories[usize::from(peer)].timed_out_at));
        peers.into_iter().take(context.weak_quorum - 1).collect()
    }

    /// Prefers responsive peers, among them a leader that proposes what it has verified, and then
    /// near ones. Sets [`Context::holders`].
    pub fn select_holders(&mut self, context: &mut Context) {
        let (own_id, slow_peers) = (context.keyring.own_id, self.find_slow_peers(context));
        let classify_peer = |peer| {
            (
                !context.is_connected(peer),
                slow_peers.contains(peer),
                self.excluded.contains(peer),
                context.get_verifying_leader() != Some(peer),
                context.get_distance_class(peer),
            )
        };
        let mut peers: Vec<_> =
            context.keyring.get_peers().map(|peer| (classify_peer(peer), peer)).collect();
        peers.sort_unstable();
        // Owners that share a class start at successive members of it, which balances the ingress.
        let mut lower_peer_count = 0;
        for class in peers.chunk_by_mut(|left, right| left.0 == right.0) {
            lower_peer_count += class.iter().filter(|&&(_, peer)| peer < own_id).count();
            class.rotate_left(lower_peer_count % class.len());
        }
        self.ranking = peers.into_iter().map(|(_, peer)| peer).collect();
        let members = [own_id].into_iter().chain(self.ranking.iter().copied());
        let holders = members.take(context.keyring.committee.get_holder_count()).collect();
        context.holders = (context.replication == Replication::Partial).then_some(holders);
    }
}

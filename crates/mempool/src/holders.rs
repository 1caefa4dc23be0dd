//! Selects the peers that receive the full form of the own lane's batches.

use std::cmp::Reverse;

use wulan_types::{MILLISECOND, Micros, ReplicaId, ReplicaSet, Replication, Threshold};

use crate::context::Context;
use crate::peer_lags::PeerLags;
use crate::rate::Penalty;
use crate::send_window::SendWindow;

/// For how many holder timeouts a holder is avoided after it was late, but not needed.
const AVOIDANCE_FACTOR: u64 = 4;
/// The lag that moves a peer behind as many others as a batch has holders, so that it holds no lane.
const EXCLUDING_LAG: Micros = 3 * MILLISECOND;
/// Is added for a peer that accepts no forwards. That is usually a large bank's replica, whose
/// queues delay its many terminals before they delay its acks.
const BUSY_LAG: Micros = 8 * MILLISECOND;

#[derive(Clone, Default)]
struct TimeoutHistory {
    /// Grows with each timeout that has delayed the lane.
    penalty: Penalty,
    timed_out_at: Option<Micros>,
}

pub struct HolderSelector {
    histories: Vec<TimeoutHistory>,
    lags: PeerLags,
    excluded: ReplicaSet,
    /// All peers, the preferred ones first.
    ranking: Vec<ReplicaId>,
}

/// Moves each of `peers` back in proportion to its lag. A slow peer thus loses its lanes one by one,
/// until it is as fast as the others.
fn demote_lagging_peers(
    context: &Context,
    lags: &PeerLags,
    peers: impl Iterator<Item = ReplicaId>,
) -> impl Iterator<Item = ReplicaId> {
    let lag_per_rank = EXCLUDING_LAG / context.keyring.committee.get_holder_count() as Micros;
    let compute_score = |(rank, peer)| (rank * lag_per_rank + lags.get_lag(peer), peer);
    let mut scores: Vec<(Micros, _)> = (0..).zip(peers).map(compute_score).collect();
    scores.sort_unstable();
    scores.into_iter().map(|(_, peer)| peer)
}

impl HolderSelector {
    pub fn new(replica_count: usize) -> Self {
        Self {
            histories: vec![TimeoutHistory::default(); replica_count],
            lags: PeerLags::new(replica_count),
            excluded: ReplicaSet::default(),
            ranking: Vec::new(),
        }
    }

    pub fn set_excluded(&mut self, excluded: ReplicaSet) {
        self.excluded = excluded;
    }

    pub fn clear_timeouts(&mut self) {
        self.histories.fill(TimeoutHistory::default());
    }

    pub fn get_ranking(&self) -> &[ReplicaId] {
        &self.ranking
    }

    pub fn measure_lags(
        &mut self,
        context: &Context,
        windows: &[SendWindow],
        busy_peers: ReplicaSet,
    ) {
        let compute_age = |peer| {
            windows[usize::from(peer)].get_oldest_age(context.now)
                + if busy_peers.contains(peer) { BUSY_LAG } else { 0 }
        };
        let ages: Vec<_> = (context.keyring.get_peers())
            .filter(|&peer| context.is_connected(peer))
            .map(|peer| (peer, compute_age(peer)))
            .collect();
        self.lags.record_ages(&ages);
        // A new holder acks late, as it cannot verify the parent. Several would use up the spares.
        self.lags.publish_largest_change(context.now, context.timing.get_holder_timeout(0));
    }

    /// Notes that `peers` are late. `has_delayed_lane` means that a batch stayed not weakly certified.
    pub fn record_timeout(&mut self, now: Micros, peers: ReplicaSet, has_delayed_lane: bool) {
        for peer in peers.list_members() {
            let history = &mut self.histories[usize::from(peer)];
            history.timed_out_at = Some(now);
            if has_delayed_lane {
                history.penalty.record_failure(now);
            }
        }
    }

    /// Returns the connected peers that are slow to receive or were late as holders. Their share of
    /// the ingress falls on the others, so an overload must not exclude more than the slowest f.
    fn find_slow_peers(&self, context: &Context, windows: &[SendWindow]) -> ReplicaSet {
        let (now, timeout) = (context.now, context.timing.get_holder_timeout(0));
        let measure_lag = |peer| {
            let history = &self.histories[usize::from(peer)];
            let age = windows[usize::from(peer)].get_oldest_age(now);
            let timed_out_at = history.timed_out_at.filter(|time| {
                now < time + AVOIDANCE_FACTOR * timeout || history.penalty.is_active(now)
            });
            let is_slow = context.is_connected(peer) && (age >= timeout || timed_out_at.is_some());
            is_slow.then_some((Reverse((age / timeout, timed_out_at)), peer))
        };
        let mut peers: Vec<_> = context.keyring.get_peers().filter_map(measure_lag).collect();
        peers.sort_unstable();
        peers
            .into_iter()
            .map(|(_, peer)| peer)
            .take(context.get_threshold(Threshold::BatchValidity) - 1)
            .collect()
    }

    /// Prefers responsive peers, among them a leader that proposes what it has verified, and then
    /// near ones. Sets [`Context::holders`].
    pub fn select_holders(&mut self, context: &mut Context, windows: &[SendWindow]) {
        let (own_id, slow_peers) = (context.keyring.own_id, self.find_slow_peers(context, windows));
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
        self.ranking.clear();
        for class in peers.chunk_by_mut(|left, right| left.0 == right.0) {
            lower_peer_count += class.iter().filter(|&&(_, peer)| peer < own_id).count();
            class.rotate_left(lower_peer_count % class.len());
            let class = class.iter().map(|&(_, peer)| peer);
            self.ranking.extend(demote_lagging_peers(context, &self.lags, class));
        }
        let members = [own_id].into_iter().chain(self.ranking.iter().copied());
        let holders = members.take(context.keyring.committee.get_holder_count()).collect();
        context.holders = (context.replication.get_mode() != Replication::Full).then_some(holders);
    }
}

//! Selects the replicas that a read of a feed asks.

use std::time::Duration;

use tokio::time::Instant;
use wulan_types::{Height, ReplicaId, ReplicaSet};

/// How often a second replica gets the same query, while the feed lags or its source is not the home
/// replica. The faster one becomes the source, so no replica keeps a feed slow.
const COMPARISON_INTERVAL: Duration = Duration::from_secs(2);

#[derive(Default)]
pub(crate) struct FeedSource {
    /// The first block with running hashes, once a page has started before it.
    pub(crate) first_proven_height: Height,
    /// The replica that finished the last page, and whether that page reached the latest block.
    last_page: Option<(ReplicaId, bool)>,
    compared_at: Option<Instant>,
    comparison_count: usize,
}

impl FeedSource {
    /// Returns all replicas in the order in which to ask them, and how many to ask at once.
    pub(super) fn order_replicas(
        &mut self,
        now: Instant,
        home: ReplicaId,
        replica_count: usize,
    ) -> (Vec<ReplicaId>, usize) {
        let (source, is_complete) = self.last_page.unwrap_or((home, true));
        let is_comparison = (source != home || !is_complete)
            && now >= *self.compared_at.get_or_insert(now) + COMPARISON_INTERVAL;
        if is_comparison {
            self.compared_at = Some(now);
            self.comparison_count += 1;
        }
        // The home replica may be down, so every other comparison is with the next peer in turn.
        let skips_home = is_comparison && self.comparison_count.is_multiple_of(2);
        let first_peer = usize::from(home) + 1 + self.comparison_count / 2;
        let peers = (0..replica_count).map(|index| (first_peer + index) % replica_count);
        let mut replicas = vec![source];
        replicas.extend((!skips_home).then_some(home));
        replicas.extend(peers.map(|id| id as ReplicaId));
        let mut listed = ReplicaSet::default();
        replicas.retain(|&id| listed.insert(id));
        (replicas, 1 + usize::from(is_comparison))
    }

    pub(crate) fn get_replica(&self) -> Option<ReplicaId> {
        self.last_page.map(|(replica, _)| replica)
    }

    pub(super) fn record_page(&mut self, replica: ReplicaId, is_complete: bool) {
        self.last_page = Some((replica, is_complete));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn list_second_replicas(replica: ReplicaId, is_complete: bool) -> Vec<ReplicaId> {
        let (mut source, start) = (FeedSource::default(), Instant::now());
        source.record_page(replica, is_complete);
        let orders =
            (0..13).map(|step| source.order_replicas(start + step * COMPARISON_INTERVAL / 2, 0, 4));
        orders.filter(|(_, count)| *count == 2).map(|(replicas, _)| replicas[1]).collect()
    }

    #[test]
    fn only_a_lagging_feed_or_a_foreign_source_is_compared_with_other_replicas() {
        assert_eq!(list_second_replicas(0, true), [0; 0]);
        assert_eq!(list_second_replicas(0, false), [1, 2, 2, 3, 3, 1]);
        assert_eq!(list_second_replicas(1, true), [0, 2, 0, 3, 0, 0]);
    }
}

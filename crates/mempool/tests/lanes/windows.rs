//! Fetches of batches that are only queued must not add to the queue.

use wulan_types::{MILLISECOND, SECOND};

use crate::cluster::{Cluster, Counters, Packet};
use crate::load::create_small_cluster;

fn measure_ingress(cluster: &mut Cluster, id: usize) -> usize {
    cluster.replicas[id].counters = Counters::default();
    cluster.run_for(2 * SECOND);
    cluster.replicas[id].counters.received_batch_bytes
}

#[test]
fn backlogged_replica_fetches_no_second_copies() {
    for queue_delay_ms in [20, 40, 80, 300] {
        let mut cluster = create_small_cluster(20 * MILLISECOND);
        cluster.set_load(3_500, 14);
        cluster.run_for(SECOND / 2);
        let normal_bytes = measure_ingress(&mut cluster, 3);
        cluster.replicas[3].batch_queue_delay = queue_delay_ms * MILLISECOND;
        cluster.run_for(SECOND);
        let percent = measure_ingress(&mut cluster, 3) * 100 / normal_bytes;
        let Counters { fetched_batches, received_copies, .. } = &cluster.replicas[3].counters;
        let max_copy_count = received_copies.values().max();
        assert_eq!((*fetched_batches, max_copy_count), (0, Some(&1)), "{queue_delay_ms} ms");
        assert!(percent <= 101, "{percent}% behind {queue_delay_ms} ms");
        cluster.replicas[3].batch_queue_delay = 0;
        cluster.assert_drains_within(SECOND);
    }
}

#[test]
fn peer_that_reports_no_deliveries_stalls_only_its_own_window() {
    let mut cluster = create_small_cluster(20 * MILLISECOND);
    cluster.set_load(3_500, 14);
    cluster.replicas[3].rate = 0;
    let normal_bytes = measure_ingress(&mut cluster, 3);
    cluster.drop_rule =
        Box::new(|from, _, packet| from == 3 && matches!(packet, Packet::Message(_)));
    cluster.run_for(3 * SECOND);
    assert!(measure_ingress(&mut cluster, 3) < normal_bytes / 50);
    cluster.drop_rule = Box::new(|_, _, _| false);
    cluster.run_for(SECOND);
    assert!(measure_ingress(&mut cluster, 3) > normal_bytes * 9 / 10);
    assert_eq!(cluster.results.refused_count, 0);
    assert!(cluster.results.compute_percentile(99) < 80 * MILLISECOND);
}

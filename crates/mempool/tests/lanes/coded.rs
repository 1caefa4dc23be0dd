//! Coded replication among 31 replicas, of which any 9 shards decode. Replica 0 leads.

use wulan_mempool::{MempoolConfig, Message};
use wulan_types::{MILLISECOND, ReplicaId, Replication, SECOND, TipMode};

use crate::cluster::{Cluster, Packet};
use crate::large_cluster::{create_cluster, run_load};

const OWNER: ReplicaId = 20;

fn create_coded_cluster() -> Cluster {
    create_cluster(Replication::Coded, TipMode::Optimistic)
}

fn count_recovered_requests(cluster: &Cluster) -> usize {
    cluster.sum_counter(|counters| counters.recovered_requests)
}

#[test]
fn shards_save_most_bytes_without_another_message_delay() {
    let [(full_bytes, full_latency), (coded_bytes, coded_latency)] =
        [Replication::Full, Replication::Coded].map(|replication| {
            let mut cluster = create_cluster(replication, TipMode::Optimistic);
            run_load(&mut cluster, SECOND / 4);
            assert_eq!(cluster.sum_counter(|counters| counters.fetched_batches), 0);
            let byte_count = cluster.sum_counter(|counters| counters.received_batch_bytes);
            (byte_count, cluster.results.compute_percentile(99))
        });
    assert!(2 * coded_bytes < full_bytes, "{coded_bytes} {full_bytes}");
    assert_eq!(coded_latency, full_latency);
}

#[test]
fn remaining_quorum_decodes_what_ten_crashed_owners_sent_to_nine_members() {
    let mut cluster = create_coded_cluster();
    cluster.drop_rule = Box::new(|from, to, _| from > 20 && to >= 9);
    cluster.replicas[21..].iter_mut().for_each(|replica| replica.rate = 1_000);
    cluster.run_for(20 * MILLISECOND);
    cluster.replicas.iter_mut().for_each(|replica| replica.rate = 0);
    cluster.run_for(10 * MILLISECOND);
    cluster.replicas[21..].iter_mut().for_each(|replica| replica.is_up = false);
    cluster.assert_drains_within(6 * cluster.round_trip);
    assert_eq!(count_recovered_requests(&cluster), 12 * 200);
}

#[test]
fn voters_decode_what_a_live_owner_withholds_although_nine_ackers_serve_nothing() {
    let mut cluster = create_coded_cluster();
    cluster.drop_rule = Box::new(|from, to, packet| match packet {
        Packet::Batch(batch) => from == OWNER && (9..20).contains(&to) && batch.is_coded(),
        Packet::Message(message) => to >= OWNER && matches!(message, Message::Fetch(_)),
    });
    cluster.replicas[usize::from(OWNER)].rate = 1_000;
    cluster.run_for(MILLISECOND);
    cluster.assert_drains_within(12 * cluster.round_trip);
    assert!(count_recovered_requests(&cluster) > 0);
}

/// With ten members down every vote is needed, so no commit ends the wait for a queued shard.
#[test]
fn queue_on_one_link_causes_few_recoveries() {
    for (queue_delay, max_percent) in [(150 * MILLISECOND, 0), (400 * MILLISECOND, 30)] {
        let config = MempoolConfig { is_forwarding_enabled: false, ..MempoolConfig::default() };
        let mut cluster = Cluster::new(31, 50 * MILLISECOND, config);
        cluster.replication = Replication::Coded;
        cluster.run_for(300 * MILLISECOND);
        cluster.replicas[21..].iter_mut().for_each(|replica| replica.is_up = false);
        let receiver = &mut cluster.replicas[5];
        (receiver.batch_queue_delay, receiver.queued_sender) = (queue_delay, Some(OWNER));
        cluster.replicas[usize::from(OWNER)].rate = 5_000;
        cluster.run_for(SECOND);
        cluster.assert_drains_within(2 * SECOND);
        let sealed_count = cluster.replicas[usize::from(OWNER)].counters.sealed_requests;
        let recovered_count = count_recovered_requests(&cluster);
        println!("{recovered_count} of {sealed_count} requests were recovered");
        assert!(100 * recovered_count <= max_percent * sealed_count);
    }
}

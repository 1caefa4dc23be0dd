//! Who verifies coded batches among 31 replicas while CPU time is scarce. Replica 0 leads.

use std::sync::Arc;

use wulan_mempool::{LaneStatus, MempoolConfig, Message};
use wulan_types::{Batch, MILLISECOND, Micros, Replication, Request, SECOND};

use crate::cluster::{Cluster, Packet};
use crate::large_cluster::{list_verified_percentages, run_load};

fn create_busy_cluster(cpu_permille: u16, batch_interval: Micros) -> Cluster {
    let mut cluster = Cluster::new(31, 50 * MILLISECOND, MempoolConfig::default());
    cluster.replication = Replication::Coded;
    (cluster.cpu_permille, cluster.batch_interval) = (cpu_permille, batch_interval);
    cluster.run_for(SECOND);
    cluster
}

fn create_scarce_cluster() -> Cluster {
    create_busy_cluster(800, 25 * MILLISECOND)
}

/// Returns how many replicas besides its owner verify the mean request, and the p99 latency.
fn measure_load(cluster: &mut Cluster) -> (usize, Micros) {
    run_load(cluster, SECOND);
    let percentages = list_verified_percentages(cluster);
    let result = (percentages.iter().sum::<usize>() / 100, cluster.results.compute_percentile(99));
    println!("{result:?} {percentages:?}");
    result
}

#[test]
fn scarce_cpu_time_halves_the_verifications_without_another_message_delay() {
    let (all_count, base_latency) = measure_load(&mut create_busy_cluster(300, 25 * MILLISECOND));
    assert!(all_count >= 29);
    assert!(measure_load(&mut create_busy_cluster(800, 20 * MILLISECOND)).0 >= 29);
    let mut cluster = create_scarce_cluster();
    let (verifier_count, latency) = measure_load(&mut cluster);
    assert!((12..=14).contains(&verifier_count));
    assert!(latency < base_latency + cluster.round_trip / 4);
    assert!(list_verified_percentages(&cluster)[1..].iter().all(|&percentage| percentage < 50));
}

#[test]
fn survivors_share_the_verifications_of_crashed_members() {
    let mut cluster = create_scarce_cluster();
    let (_, base_latency) = measure_load(&mut cluster);
    cluster.replicas[21..].iter_mut().for_each(|replica| replica.is_up = false);
    cluster.run_for(SECOND / 4);
    let (verifier_count, latency) = measure_load(&mut cluster);
    assert!((12..=14).contains(&verifier_count));
    assert!(latency < base_latency + cluster.round_trip / 4);
}

#[test]
fn members_that_send_batches_but_no_acks_are_replaced_as_verifiers() {
    let mut cluster = create_scarce_cluster();
    let (_, base_latency) = measure_load(&mut cluster);
    cluster.drop_rule = Box::new(|from, _, packet| {
        let Packet::Message(Message::Acks { acks, tags, .. }) = packet else { return false };
        from > 20 && acks.len() + tags.list_tags().len() > 0
    });
    cluster.run_for(SECOND / 2);
    assert!(measure_load(&mut cluster).1 < base_latency + cluster.round_trip / 4);
}

#[test]
fn spare_verifiers_take_over_from_members_that_ack_only_invented_batches() {
    let mut cluster = create_scarce_cluster();
    let (_, base_latency) = measure_load(&mut cluster);
    let create_id =
        |lane| wulan_types::BatchId { lane, position: 100_000, digest: Default::default() };
    send_faulty_acks(&mut cluster, (0..21).map(create_id).collect());
    cluster.drop_rule =
        Box::new(|from, _, packet| from > 20 && matches!(packet, Packet::Message(_)));
    assert!(measure_load(&mut cluster).1 < base_latency + 3 * cluster.round_trip);
}

/// Sends `acks` from replicas 21 to 30 to all others.
fn send_faulty_acks(cluster: &mut Cluster, acks: Vec<wulan_types::BatchId>) {
    let packet = Packet::Message(Message::from_acks(acks, 0, LaneStatus::AVAILABLE));
    for from in 21..31 {
        (0..21).for_each(|to| cluster.send_packet(from, to, &packet));
    }
}

#[test]
fn ten_acks_of_a_forged_request_spare_no_verification() {
    let mut cluster = create_scarce_cluster();
    cluster.replicas[30].is_up = false;
    cluster.run_for(SECOND / 2);
    let mut bytes = cluster.create_request().get_bytes().to_vec();
    *bytes.last_mut().unwrap() ^= 1;
    let requests = vec![Request::decode(bytes.into()).unwrap()];
    let (keyring, parent) = (cluster.keys.create_keyring(30), cluster.replicas[0].executed[30]);
    let batch = Arc::new(Batch::sign_coded(&keyring, parent, cluster.now, Vec::new(), requests));
    for member in 0..21 {
        cluster.send_packet(30, member, &Packet::Batch(batch.create_share(member).unwrap()));
    }
    send_faulty_acks(&mut cluster, vec![batch.id]);
    cluster.drop_rule = Box::new(move |from, _, packet| {
        if let Packet::Message(message) = packet {
            assert!(
                !message.contains_ack(&batch.id),
                "replica {from} has acked the forged request"
            );
        }
        false
    });
    cluster.run_for(SECOND);
    assert_eq!(cluster.sum_counter(|counters| counters.verified_requests), 21);
    assert_eq!(cluster.replicas[0].executed[30], parent);
}

//! Shard forms without signatures, among 13 replicas. Replica 0 leads, and 9 to 12 may be faulty.

use std::sync::Arc;

use wulan_mempool::{LaneStatus, MempoolConfig, Message};
use wulan_types::{Batch, MILLISECOND, ReplicaSet, Replication, Request, SECOND, Tip};

use crate::cluster::{Cluster, Counters, Packet};
use crate::large_cluster::{list_verified_percentages, run_load};

fn create_cluster() -> Cluster {
    let config = MempoolConfig { thin_form_permille: 0, ..MempoolConfig::default() };
    let mut cluster = Cluster::new(13, 50 * MILLISECOND, config);
    cluster.replication = Replication::Coded;
    cluster.run_for(300 * MILLISECOND);
    cluster
}

#[test]
fn owners_replace_verifiers_that_send_batches_but_no_acks() {
    let mut cluster = create_cluster();
    let measure_load = |cluster: &mut Cluster| {
        run_load(cluster, SECOND);
        (
            list_verified_percentages(cluster).iter().sum::<usize>() / 100,
            cluster.results.compute_percentile(99),
        )
    };
    let (verifier_count, base_latency) = measure_load(&mut cluster);
    assert!((6..=7).contains(&verifier_count), "{verifier_count}");
    cluster.drop_rule = Box::new(|from, _, packet| {
        from > 8 && matches!(packet, Packet::Message(Message::Acks { .. }))
    });
    measure_load(&mut cluster);
    let (verifier_count, latency) = measure_load(&mut cluster);
    assert!((6..=7).contains(&verifier_count), "{verifier_count}");
    assert!(latency < base_latency + cluster.round_trip / 4, "{latency}, {base_latency} before");
}

#[test]
fn late_acks_cost_only_the_signatures_and_wrong_ones_are_ignored() {
    let mut cluster = create_cluster();
    cluster.drop_rule = Box::new(|_, _, packet| match packet {
        Packet::Message(Message::Fetch(ranges)) => {
            assert!(!ranges.iter().any(|range| range.needs_full_form), "{ranges:?}");
            false
        }
        packet => matches!(packet, Packet::Message(Message::Acks { .. })),
    });
    cluster.is_stalled = true;
    cluster.set_load(1_300, 8);
    cluster.run_for(100 * MILLISECOND);
    cluster.set_load(0, 0);
    cluster.run_for(500 * MILLISECOND);
    let request_count = cluster.outstanding.len();
    assert_eq!(cluster.sum_counter(|counters| counters.verified_requests), 12 * request_count);

    let (keyring, requests) = (cluster.keys.create_keyring(1), vec![cluster.create_request()]);
    let batch =
        Batch::sign_with_coded_signatures(&keyring, Tip::default(), 0, Vec::new(), requests);
    let form = batch.create_shares(ReplicaSet::default()).unwrap().remove(0);
    assert!(
        form.add_signature_bytes(&[0; 64]).is_none() && form.add_signature_bytes(&[]).is_none()
    );
    let signed_form = form.add_signature_bytes(batch.get_signature_bytes()).unwrap();
    assert!(signed_form.verify_signatures(&cluster.keys.committee));
}

#[test]
fn members_decode_withheld_signatures_and_ack_only_valid_ones() {
    for is_forged in [false, true] {
        let mut cluster = create_cluster();
        cluster.replicas[9..].iter_mut().for_each(|replica| replica.is_up = false);
        cluster.run_for(SECOND / 2);
        let mut bytes = cluster.create_request().get_bytes().to_vec();
        *bytes.last_mut().unwrap() ^= u8::from(is_forged);
        let requests = vec![Request::decode(bytes.into()).unwrap()];
        let (keyring, parent) = (cluster.keys.create_keyring(12), cluster.replicas[0].executed[12]);
        let batch = Batch::sign_with_coded_signatures(&keyring, parent, 0, Vec::new(), requests);
        cluster.verify_batch(&batch);
        for (member, form) in (0..9).zip(batch.create_shares(ReplicaSet::default()).unwrap()) {
            cluster.send_packet(12, member, &Packet::Batch(Arc::new(form)));
        }
        cluster.run_for(2 * SECOND);
        assert!(cluster.sum_counter(|counters| counters.verified_requests) >= 4);
        assert_eq!(cluster.replicas[0].executed[12] == parent, is_forged);
    }
}

#[test]
fn restart_of_all_replicas_loses_no_sealed_request() {
    let mut cluster = create_cluster();
    cluster.is_stalled = true;
    cluster.set_load(1_300, 8);
    cluster.run_for(100 * MILLISECOND);
    cluster.set_load(0, 0);
    cluster.run_for(200 * MILLISECOND);
    cluster.replicas.iter_mut().for_each(|replica| replica.is_up = false);
    (0..9).for_each(|id| cluster.restart_replica(id));
    cluster.is_stalled = false;
    cluster.assert_drains_within(2 * SECOND);
}

#[test]
fn slowest_member_of_a_bare_quorum_sheds_its_lane_and_its_verifications() {
    let mut cluster = create_cluster();
    cluster.cpu_permille = 800;
    cluster.batch_interval = 25 * MILLISECOND;
    cluster.replicas[9..].iter_mut().for_each(|replica| replica.is_up = false);
    cluster.replicas[4].batch_queue_delay = 120 * MILLISECOND;
    cluster.replicas.iter_mut().for_each(|replica| replica.rate = 400);
    cluster.run_for(4 * SECOND);
    cluster.replicas.iter_mut().for_each(|replica| replica.counters = Counters::default());
    cluster.run_for(SECOND);
    let [slow, other] = [4, 5].map(|index| &cluster.replicas[index].counters);
    assert!(slow.sealed_requests < other.sealed_requests / 2, "{}", slow.sealed_requests);
    assert!(slow.verified_requests < other.verified_requests / 4, "{}", slow.verified_requests);
    cluster.assert_drains_within(SECOND);
}

#[test]
fn faulty_members_alone_cannot_make_a_member_shed_its_load() {
    let mut cluster = create_cluster();
    let status = LaneStatus { is_receiver_slow: true, ..LaneStatus::AVAILABLE };
    let packet = Packet::Message(Message::from_acks(Vec::new(), 0, status));
    for (first_reporter, expected) in [(9, false), (8, true)] {
        cluster.replicas[first_reporter..].iter_mut().for_each(|replica| replica.is_up = false);
        cluster.run_for(100 * MILLISECOND);
        (first_reporter..13).for_each(|from| cluster.send_packet(from as _, 4, &packet));
        cluster.run_for(100 * MILLISECOND);
        assert_eq!(cluster.replicas[4].mempool.update_admission(0).0.is_lagging, expected);
    }
}

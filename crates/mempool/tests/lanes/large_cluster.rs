//! Equal banks among 31 replicas. Replica 0 leads.

use std::sync::Arc;

use wulan_mempool::{LaneStatus, MempoolConfig, Message};
use wulan_types::{
    Batch, BatchId, MILLISECOND, Micros, ReplicaId, Replication, SECOND, Tip, TipMode,
};

use crate::cluster::{Cluster, Counters, Packet, Results};

const ROUND_TRIP: Micros = 50 * MILLISECOND;
/// Equal banks, so nothing is forwarded.
const BANK_RATE: u64 = 200;
const FAULTY_OWNER: ReplicaId = 21;

pub fn create_cluster(replication: Replication, tip_mode: TipMode) -> Cluster {
    let mut cluster = Cluster::new(31, ROUND_TRIP, MempoolConfig::default());
    (cluster.replication, cluster.tip_mode) = (replication, tip_mode);
    cluster.run_for(300 * MILLISECOND);
    cluster
}

fn create_ack(id: BatchId) -> Packet {
    Packet::Message(Message::from_acks(vec![id], 0, LaneStatus::default()))
}

/// Resets the counters, and runs the load until all of it has executed.
pub fn run_load(cluster: &mut Cluster, duration: Micros) {
    cluster.results = Results::default();
    for replica in &mut cluster.replicas {
        (replica.rate, replica.counters) = (BANK_RATE, Counters::default());
    }
    cluster.run_for(duration);
    cluster.assert_drains_within(8 * cluster.round_trip);
}

/// Returns the percentage of all requests that each replica has verified.
pub fn list_verified_percentages(cluster: &Cluster) -> Vec<usize> {
    let counts = cluster.replicas.iter().map(|replica| replica.counters.verified_requests);
    counts.map(|count| count * 100 / cluster.results.latencies.len()).collect()
}

#[test]
fn owner_forwards_its_requests_while_optimism_about_its_lane_is_withdrawn() {
    check_forwarding(Replication::Coded, 2 * SECOND);
    // The forwarded share falls half as fast under full replication.
    check_forwarding(Replication::Full, 3 * SECOND);
}

fn check_forwarding(replication: Replication, recovery_duration: Micros) {
    let mut cluster = create_cluster(replication, TipMode::Optimistic);
    cluster.replicas[5].rate = 5 * BANK_RATE;
    cluster.drop_rule =
        Box::new(|from, to, packet| from == 5 && to != 0 && matches!(packet, Packet::Batch(_)));
    cluster.run_for(200 * MILLISECOND);
    cluster.drop_rule = Box::new(|_, _, _| false);
    let [delayed_count, recovered_count] = [SECOND / 4, recovery_duration].map(|duration| {
        cluster.run_for(duration);
        cluster.replicas[5].counters = Counters::default();
        cluster.run_for(SECOND / 4);
        cluster.replicas[5].counters.forwarded_requests
    });
    assert!(delayed_count > 200 && recovered_count == 0, "{delayed_count} {recovered_count}");
    cluster.assert_drains_within(SECOND);
}

/// Ten faulty members ack a batch of one of them, which only `recipients` get. With `holders`, it is
/// a partial batch of an earlier release. Returns the batch's tip.
fn send_faulty_batch(
    cluster: &mut Cluster,
    recipients: &[ReplicaId],
    holders: Option<wulan_types::ReplicaSet>,
) -> Tip {
    let owner = usize::from(FAULTY_OWNER);
    cluster.replicas[owner..].iter_mut().for_each(|replica| replica.is_up = false);
    cluster.run_for(300 * MILLISECOND);
    let (keyring, parent) =
        (cluster.keys.create_keyring(FAULTY_OWNER), cluster.replicas[0].executed[owner]);
    let requests = vec![cluster.create_request()];
    let batch =
        Arc::new(Batch::sign_with_holders(&keyring, parent, 0, Vec::new(), requests, holders));
    recipients
        .iter()
        .for_each(|&to| cluster.send_packet(FAULTY_OWNER, to, &Packet::Batch(batch.clone())));
    for to in 0..FAULTY_OWNER {
        (FAULTY_OWNER..31).for_each(|from| cluster.send_packet(from, to, &create_ack(batch.id)));
    }
    batch.id.get_tip()
}

#[test]
fn partial_batch_is_never_stored() {
    let mut cluster = create_cluster(Replication::Coded, TipMode::Optimistic);
    let tip =
        send_faulty_batch(&mut cluster, &Vec::from_iter(0..FAULTY_OWNER), Some((18..31).collect()));
    cluster.run_for(SECOND);
    let id = BatchId { lane: FAULTY_OWNER, position: tip.position, digest: tip.digest };
    assert!(cluster.replicas.iter().all(|replica| !replica.mempool.holds_batch(&id)));
}

#[test]
fn batch_executes_only_if_a_correct_replica_has_verified_its_full_form() {
    for full_recipients in [&[][..], &[0], &[7], &[18]] {
        let mut cluster = create_cluster(Replication::Full, TipMode::Optimistic);
        let tip = send_faulty_batch(&mut cluster, full_recipients, None);
        cluster.replicas[1].rate = BANK_RATE;
        cluster.run_for(SECOND);
        assert!(cluster.results.latencies.len() > 150, "the other lanes stalled");
        for replica in &cluster.replicas[..usize::from(FAULTY_OWNER)] {
            let has_executed = replica.executed[usize::from(FAULTY_OWNER)] == tip;
            assert_eq!(has_executed, !full_recipients.is_empty(), "{full_recipients:?}");
        }
    }
}

#[test]
fn voters_fetch_a_full_form_that_only_the_leader_has() {
    let mut cluster = create_cluster(Replication::Full, TipMode::Optimistic);
    cluster.drop_rule =
        Box::new(|from, _, packet| from >= FAULTY_OWNER && matches!(packet, Packet::Message(_)));
    let tip = send_faulty_batch(&mut cluster, &[0], None);
    cluster.run_for(7 * ROUND_TRIP);
    assert_eq!(cluster.replicas[3].executed[usize::from(FAULTY_OWNER)], tip);
}

#[test]
fn stall_of_all_lanes_does_not_multiply_the_ack_traffic() {
    let mut cluster = create_cluster(Replication::Full, TipMode::Optimistic);
    cluster.replicas.iter_mut().for_each(|replica| replica.rate = BANK_RATE / 2);
    let [normal_bytes, stalled_bytes] = [false, true].map(|is_stalled| {
        cluster.is_stalled = is_stalled;
        cluster.run_for(SECOND / 2);
        cluster.replicas[5].counters = Counters::default();
        cluster.run_for(SECOND / 2);
        let Counters { ack_bytes, announcement_bytes, .. } = cluster.replicas[5].counters;
        assert!(announcement_bytes < ack_bytes / 4, "{announcement_bytes} and {ack_bytes} bytes");
        ack_bytes + announcement_bytes
    });
    assert!(stalled_bytes < normal_bytes * 5 / 4, "{stalled_bytes} bytes, {normal_bytes} before");
    cluster.is_stalled = false;
    cluster.assert_drains_within(SECOND);
}

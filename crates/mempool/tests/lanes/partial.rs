//! Partial replication among 31 replicas. Replica 0 leads.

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

fn create_short_link_config(holding_leader_bytes_per_s: usize) -> MempoolConfig {
    MempoolConfig {
        holding_leader_bytes_per_s,
        holding_leader_round_trip_us: 2 * ROUND_TRIP,
        ..MempoolConfig::default()
    }
}

fn create_ack(id: BatchId) -> Packet {
    Packet::Message(Message::Acks {
        acks: vec![id],
        incarnation: 0,
        deliveries: Vec::new(),
        lane_status: LaneStatus::default(),
    })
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

fn compute_verifier_count(cluster: &Cluster) -> f64 {
    let verified_count = cluster.sum_counter(|counters| counters.verified_requests);
    verified_count as f64 / cluster.results.latencies.len() as f64
}

#[test]
fn f_plus_2_peers_verify_each_request_without_another_message_delay() {
    let [(full_count, full_latency), (partial_count, partial_latency)] =
        [Replication::Full, Replication::Partial].map(|replication| {
            let mut cluster = create_cluster(replication, TipMode::Optimistic);
            run_load(&mut cluster, SECOND / 2);
            assert_eq!(cluster.sum_counter(|counters| counters.fetched_batches), 0);
            (compute_verifier_count(&cluster), cluster.results.compute_percentile(99))
        });
    assert_eq!((full_count, partial_count), (30.0, 12.0));
    assert!(partial_latency <= full_latency + 3 * MILLISECOND, "{partial_latency} {full_latency}");
}

#[test]
fn holders_are_balanced_and_only_an_optimistic_leader_holds_every_lane() {
    for (tip_mode, leader_percentage) in [(TipMode::Optimistic, 96), (TipMode::Certified, 38)] {
        let mut cluster = create_cluster(Replication::Partial, tip_mode);
        run_load(&mut cluster, SECOND / 4);
        let percentages = list_verified_percentages(&cluster);
        assert_eq!(percentages[0], leader_percentage);
        assert!(percentages[1..].iter().all(|share| (35..=38).contains(share)), "{percentages:?}");
    }
}

#[test]
fn leader_on_short_links_proposes_weakly_certified_tips_so_a_blocked_lane_delays_no_other() {
    let mut cluster = Cluster::new(31, ROUND_TRIP, create_short_link_config(0));
    cluster.replication = Replication::Partial;
    cluster.run_for(300 * MILLISECOND);
    run_load(&mut cluster, SECOND / 4);
    let expected_latency = cluster.results.compute_percentile(100);
    assert!(expected_latency < 3 * ROUND_TRIP, "{expected_latency}");
    assert_eq!(list_verified_percentages(&cluster)[0], 38);
    // The leader is a holder of lane 30, whose other full forms are lost.
    cluster.drop_rule = Box::new(|from, to, packet| {
        from == 30 && (1..6).contains(&to) && matches!(packet, Packet::Batch(_))
    });
    run_load(&mut cluster, SECOND / 2);
    assert!(cluster.results.compute_percentile(96) <= expected_latency);
}

#[test]
fn leader_on_short_links_holds_every_lane_only_below_its_load_limit() {
    // The load costs as much as 6.8 MB/s.
    for (bytes_per_s, expected_percentages) in [(10_000_000, 96..=96), (3_000_000, 38..=50)] {
        let mut cluster = Cluster::new(31, ROUND_TRIP, create_short_link_config(bytes_per_s));
        cluster.replication = Replication::Partial;
        cluster.run_for(300 * MILLISECOND);
        run_load(&mut cluster, 3 * SECOND / 2);
        let percentage = list_verified_percentages(&cluster)[0];
        assert!(expected_percentages.contains(&percentage), "{bytes_per_s} {percentage}");
    }
}

#[test]
fn members_that_lag_within_the_holder_timeout_lose_their_lanes() {
    let mut cluster = create_cluster(Replication::Partial, TipMode::Optimistic);
    run_load(&mut cluster, SECOND / 4);
    let expected_latency = cluster.results.compute_percentile(50);
    // One more than the spare holders of the lanes that precede them in ring order.
    for replica in &mut cluster.replicas[9..12] {
        replica.batch_queue_delay = 15 * MILLISECOND;
    }
    run_load(&mut cluster, 50 * MILLISECOND);
    assert!(cluster.results.compute_percentile(50) >= expected_latency + 5 * MILLISECOND);
    run_load(&mut cluster, 3 * SECOND / 2);
    run_load(&mut cluster, SECOND / 4);
    assert!(cluster.results.compute_percentile(50) <= expected_latency + 2 * MILLISECOND);
    let percentages = list_verified_percentages(&cluster);
    assert_eq!(percentages[9..12], [0; 3], "{percentages:?}");
    // The others had 12 of the 31 lanes, and take at most one more for each lagging member.
    assert!(percentages[1..].iter().all(|&share| share <= 48), "{percentages:?}");
}

#[test]
fn replica_of_a_large_bank_holds_no_other_lane() {
    let config = MempoolConfig { min_egress_bytes_per_s: 5_000_000, ..MempoolConfig::default() };
    let mut cluster = Cluster::new(13, ROUND_TRIP, config);
    cluster.replication = Replication::Partial;
    cluster.run_for(300 * MILLISECOND);
    cluster.replicas.iter_mut().for_each(|replica| replica.rate = BANK_RATE);
    cluster.replicas[5].rate = 10 * BANK_RATE;
    cluster.run_for(3 * SECOND);
    let count_verified =
        |cluster: &Cluster| [5, 6].map(|id| cluster.replicas[id].counters.verified_requests);
    let [large_count, small_count] = count_verified(&cluster);
    cluster.run_for(SECOND / 4);
    assert_eq!(count_verified(&cluster)[0], large_count);
    assert!(large_count > 0 && count_verified(&cluster)[1] > small_count);
}

#[test]
fn leader_proposes_what_it_has_verified_although_that_loads_its_links() {
    let mut cluster = create_cluster(Replication::Partial, TipMode::Optimistic);
    run_load(&mut cluster, SECOND / 4);
    let expected_latency = cluster.results.compute_percentile(50);
    cluster.replicas[0].egress_permille = 800;
    cluster.run_for(2 * SECOND);
    run_load(&mut cluster, SECOND / 4);
    assert!(cluster.results.compute_percentile(50) <= expected_latency + 2 * MILLISECOND);
}

#[test]
fn owner_forwards_its_requests_while_optimism_about_its_lane_is_withdrawn() {
    let mut cluster = create_cluster(Replication::Partial, TipMode::Optimistic);
    cluster.replicas[5].rate = 5 * BANK_RATE;
    cluster.drop_rule =
        Box::new(|from, to, packet| from == 5 && to != 0 && matches!(packet, Packet::Batch(_)));
    cluster.run_for(200 * MILLISECOND);
    cluster.drop_rule = Box::new(|_, _, _| false);
    let [delayed_count, recovered_count] = [SECOND / 4, 2 * SECOND].map(|duration| {
        cluster.run_for(duration);
        cluster.replicas[5].counters = Counters::default();
        cluster.run_for(SECOND / 4);
        cluster.replicas[5].counters.forwarded_requests
    });
    assert!(delayed_count > 200 && recovered_count == 0, "{delayed_count} {recovered_count}");
    cluster.assert_drains_within(SECOND);
}

#[test]
fn crash_of_ten_holders_costs_one_hedge_and_the_rest_share_their_load() {
    let mut cluster = create_cluster(Replication::Partial, TipMode::Optimistic);
    // The links still count as connected, so only the missing acks reveal the crash.
    cluster.replicas[5..15].iter_mut().for_each(|replica| replica.is_up = false);
    run_load(&mut cluster, 400 * MILLISECOND);
    let latency = cluster.results.compute_percentile(100);
    assert!(latency < 7 * ROUND_TRIP, "{latency}");
    run_load(&mut cluster, 100 * MILLISECOND);
    assert_eq!(compute_verifier_count(&cluster), 12.0);
    let percentages = list_verified_percentages(&cluster);
    assert!(percentages[1..].iter().all(|&share| share <= 58), "{percentages:?}");
}

#[test]
fn slow_member_stops_being_a_holder_and_delays_nobody() {
    let mut cluster = create_cluster(Replication::Partial, TipMode::Optimistic);
    run_load(&mut cluster, SECOND / 4);
    let expected_latency = cluster.results.compute_percentile(100);
    cluster.replicas[9].batch_queue_delay = 150 * MILLISECOND;
    run_load(&mut cluster, SECOND);
    assert!(cluster.results.compute_percentile(100) <= expected_latency + 2 * MILLISECOND);
    assert!(compute_verifier_count(&cluster) <= 12.1, "{}", compute_verifier_count(&cluster));
    let [slow_bytes, normal_bytes] =
        [9, 10].map(|id| cluster.replicas[id].counters.received_batch_bytes);
    assert!(slow_bytes < normal_bytes * 2 / 3, "{slow_bytes} {normal_bytes}");
}

#[test]
fn round_trip_jump_causes_few_extra_full_copies() {
    let mut cluster = create_cluster(Replication::Partial, TipMode::Optimistic);
    cluster.measured_round_trip = 5 * MILLISECOND;
    cluster.round_trip = 150 * MILLISECOND;
    run_load(&mut cluster, 400 * MILLISECOND);
    assert!(compute_verifier_count(&cluster) <= 12.5, "{}", compute_verifier_count(&cluster));
}

#[test]
fn holders_that_ack_only_to_the_owner_cannot_stop_its_lane() {
    let mut cluster = create_cluster(Replication::Partial, TipMode::Certified);
    cluster.drop_rule = Box::new(|from, to, _| (2..12).contains(&from) && to != 1);
    cluster.replicas[1].rate = BANK_RATE;
    cluster.run_for(SECOND / 2);
    cluster.replicas[2..12].iter_mut().for_each(|replica| replica.is_up = false);
    cluster.assert_drains_within(SECOND);
    assert!(cluster.results.compute_percentile(100) < 15 * ROUND_TRIP);
}

/// Ten faulty members ack a batch of one of them, which names all of them and three correct members
/// as holders. Only `full_recipients` get its full form. Returns the batch's tip.
fn send_faulty_batch(cluster: &mut Cluster, full_recipients: &[ReplicaId]) -> Tip {
    let owner = usize::from(FAULTY_OWNER);
    cluster.replicas[owner..].iter_mut().for_each(|replica| replica.is_up = false);
    cluster.run_for(300 * MILLISECOND);
    let (keyring, parent) =
        (cluster.keys.create_keyring(FAULTY_OWNER), cluster.replicas[0].executed[owner]);
    let (requests, holders) = (vec![cluster.create_request()], Some((18..31).collect()));
    let full = Batch::sign_with_holders(&keyring, parent, 0, Vec::new(), requests, holders);
    let (id, compact) = (full.id, full.create_compact_form().expect("the batch has holders"));
    let forms = [compact, full].map(|batch| Packet::Batch(Arc::new(batch)));
    let acks = create_ack(id);
    for to in 0..FAULTY_OWNER {
        cluster.send_packet(FAULTY_OWNER, to, &forms[usize::from(full_recipients.contains(&to))]);
        (FAULTY_OWNER..31).for_each(|from| cluster.send_packet(from, to, &acks));
    }
    id.get_tip()
}

#[test]
fn batch_executes_only_if_a_correct_replica_has_verified_its_full_form() {
    for full_recipients in [&[][..], &[0], &[7], &[18]] {
        let mut cluster = create_cluster(Replication::Partial, TipMode::Optimistic);
        let tip = send_faulty_batch(&mut cluster, full_recipients);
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
    let mut cluster = create_cluster(Replication::Partial, TipMode::Optimistic);
    cluster.drop_rule =
        Box::new(|from, _, packet| from >= FAULTY_OWNER && matches!(packet, Packet::Message(_)));
    let tip = send_faulty_batch(&mut cluster, &[0]);
    cluster.run_for(7 * ROUND_TRIP);
    assert_eq!(cluster.replicas[3].executed[usize::from(FAULTY_OWNER)], tip);
}

/// Replica 1 keeps the certificate and times the leader by it, so the restarted ackers must repeat
/// their acks within the shortest view timeout.
#[test]
fn restarted_ackers_certify_a_compact_form_again_within_the_view_timeout() {
    const VIEW_TIMEOUT: Micros = 200 * MILLISECOND;
    let mut cluster = Cluster::new(7, 10 * MILLISECOND, MempoolConfig::default());
    (cluster.replication, cluster.is_stalled) = (Replication::Partial, true);
    cluster.replicas[5..].iter_mut().for_each(|replica| replica.is_up = false);
    let (requests, holders) = (vec![cluster.create_request()], Some((2..7).collect()));
    let keyring = cluster.keys.create_keyring(6);
    let full = Batch::sign_with_holders(&keyring, Tip::default(), 0, Vec::new(), requests, holders);
    let (id, compact) = (full.id, Packet::Batch(Arc::new(full.create_compact_form().unwrap())));
    let ack = create_ack(id);
    cluster.send_packet(6, 4, &Packet::Batch(Arc::new(full)));
    for receiver in 0..4 {
        cluster.send_packet(6, receiver, &compact);
        cluster.send_packet(5, receiver, &ack);
    }
    for restarted_ids in [&[][..], &[0, 2, 3, 4]] {
        restarted_ids.iter().for_each(|&replica_id| cluster.restart_replica(replica_id));
        cluster.run_for(VIEW_TIMEOUT);
        for (index, replica) in cluster.replicas[..5].iter_mut().enumerate() {
            let tips = replica.mempool.get_proposal_tips(cluster.now, TipMode::Certified, false);
            assert_eq!(tips[6], id.get_tip(), "replica {index} after restarting {restarted_ids:?}");
        }
    }
}

//! Lossy links, crashes and lying replicas. A Byzantine replica is a stopped replica whose packets a test forges.

use std::sync::Arc;

use wulan_mempool::{LaneStatus, MempoolConfig, Message};
use wulan_types::{
    Batch, BatchId, MILLISECOND, ReplicaId, Replication, Request, SECOND, Tip, TipMode, hash_value,
};

use crate::cluster::{Cluster, Packet, Results};
use crate::load::{create_small_cluster, scale_down_cluster};

const BYZANTINE_IDS: [ReplicaId; 2] = [5, 6];
const CORRECT: std::ops::Range<ReplicaId> = 0..5;

fn create_cluster_with_byzantine_replicas() -> Cluster {
    let mut cluster = Cluster::new(7, 20 * MILLISECOND, MempoolConfig::default());
    cluster.replicas[5..].iter_mut().for_each(|replica| replica.is_up = false);
    cluster
}

fn sign_batch(
    cluster: &Cluster,
    lane: ReplicaId,
    parent: Tip,
    requests: Vec<Request>,
) -> Arc<Batch> {
    let keyring = cluster.keys.create_keyring(lane);
    let sign_form =
        if cluster.replication == Replication::Coded { Batch::sign_coded } else { Batch::sign };
    Arc::new(sign_form(&keyring, parent, 0, Vec::new(), requests))
}

fn create_chain(cluster: &mut Cluster, length: usize) -> Vec<Arc<Batch>> {
    let mut chain: Vec<Arc<Batch>> = Vec::new();
    for _ in 0..length {
        let requests = vec![cluster.create_request()];
        let parent = chain.last().map_or_else(Tip::default, |batch| batch.id.get_tip());
        chain.push(sign_batch(cluster, 6, parent, requests));
    }
    chain
}

fn send_batches(cluster: &mut Cluster, batches: &[Arc<Batch>], receivers: &[ReplicaId]) {
    for batch in batches {
        for &to in receivers {
            cluster.send_packet(batch.id.lane, to, &Packet::Batch(batch.clone()));
        }
    }
}

fn send_byzantine_acks(cluster: &mut Cluster, acks: Vec<BatchId>) {
    let packet = Packet::Message(Message::from_acks(acks, 0, LaneStatus::AVAILABLE));
    for byzantine_id in BYZANTINE_IDS {
        CORRECT.for_each(|to| cluster.send_packet(byzantine_id, to, &packet));
    }
}

fn list_executed_tips(cluster: &Cluster, lane: usize) -> Vec<Tip> {
    cluster.replicas[..5].iter().map(|replica| replica.executed[lane]).collect()
}

#[test]
fn loss_reordering_and_duplication_cost_only_time() {
    for (tip_mode, replication, live_count) in [
        (TipMode::Optimistic, Replication::Full, 7),
        (TipMode::Certified, Replication::Coded, 7),
        (TipMode::Optimistic, Replication::Coded, 5),
    ] {
        let mut cluster = create_small_cluster(20 * MILLISECOND);
        cluster.replicas[live_count..].iter_mut().for_each(|replica| replica.is_up = false);
        (cluster.tip_mode, cluster.replication) = (tip_mode, replication);
        (cluster.loss_probability, cluster.duplication_probability) = (0.15, 0.05);
        cluster.jitter = 30 * MILLISECOND;
        cluster.set_load(1_500, 40);
        cluster.run_for(4 * SECOND);
        cluster.assert_drains_within(2 * SECOND);
        assert!(cluster.results.latencies.len() > 5_500, "{}", cluster.results.latencies.len());
    }
}

#[test]
fn total_outage_heals_without_reconnection() {
    let mut cluster = create_small_cluster(20 * MILLISECOND);
    cluster.tip_mode = TipMode::Certified;
    cluster.set_load(1_500, 14);
    cluster.run_for(SECOND / 2);
    cluster.loss_probability = 1.0;
    cluster.run_for(10 * SECOND);
    cluster.loss_probability = 0.0;
    cluster.assert_drains_within(3 * SECOND);
}

#[test]
fn forked_lane_executes_one_chain_and_yields_evidence() {
    let mut cluster = create_cluster_with_byzantine_replicas();
    let (first, second) = (create_chain(&mut cluster, 40), create_chain(&mut cluster, 30));
    send_batches(&mut cluster, &first, &[0]);
    send_batches(&mut cluster, &second, &[1, 2, 3, 4]);
    cluster.run_for(300 * MILLISECOND);
    assert_eq!(list_executed_tips(&cluster, 6), [first[39].id.get_tip(); 5]);
    let evidence: Vec<_> = cluster.replicas.iter().flat_map(|replica| &replica.evidence).collect();
    assert!(!evidence.is_empty());
    assert!(
        evidence.iter().all(
            |proof| proof.get_violator() == 6 && proof.verify_conflict(&cluster.keys.committee)
        )
    );
}

#[test]
fn bad_client_signature_that_all_byzantine_replicas_ack_never_executes() {
    for replication in Replication::ALL {
        let mut cluster = create_cluster_with_byzantine_replicas();
        cluster.replication = replication;
        let valid = create_chain(&mut cluster, 1).remove(0);
        let mut bytes = cluster.create_request().get_bytes().to_vec();
        *bytes.last_mut().unwrap() ^= 1;
        let invalid = sign_batch(
            &cluster,
            6,
            valid.id.get_tip(),
            vec![Request::decode(bytes.into()).unwrap()],
        );
        let child = sign_batch(&cluster, 6, invalid.id.get_tip(), Vec::new());
        send_byzantine_acks(&mut cluster, vec![invalid.id, child.id]);
        send_batches(&mut cluster, &[valid.clone(), invalid, child], &[0, 1, 2, 3, 4]);
        cluster.run_for(SECOND);
        assert_eq!(list_executed_tips(&cluster, 6), [valid.id.get_tip(); 5]);
    }
}

#[test]
fn weakly_certified_batch_is_fetched_past_unresponsive_ackers_and_certified_everywhere() {
    let mut cluster = create_cluster_with_byzantine_replicas();
    cluster.is_stalled = true;
    let chain = create_chain(&mut cluster, 20);
    send_batches(&mut cluster, &chain, &[4]);
    send_byzantine_acks(&mut cluster, vec![chain[19].id]);
    cluster.run_for(100 * MILLISECOND);
    for replica in &mut cluster.replicas[..5] {
        assert_eq!(
            replica.mempool.get_proposal_tips(cluster.now, TipMode::Certified, false)[6],
            chain[19].id.get_tip()
        );
    }
}

#[test]
fn withholding_lanes_cost_at_most_one_fetch() {
    // The withholders are correct mempools, which would otherwise move their load to faster lanes.
    let config = MempoolConfig { is_forwarding_enabled: false, ..MempoolConfig::default() };
    let mut cluster = scale_down_cluster(50 * MILLISECOND, config);
    cluster.drop_rule = Box::new(|from, to, packet| match packet {
        Packet::Batch(batch) => {
            BYZANTINE_IDS.contains(&from) && (batch.id.lane != from || to % 5 / 2 == from % 5)
        }
        Packet::Message(_) => false,
    });
    cluster.set_load(1_400, 14);
    cluster.run_for(3 * SECOND);
    cluster.assert_drains_within(SECOND);
    assert!(cluster.replicas[0].counters.fetched_batches > 300);
    assert!(cluster.results.compute_percentile(99) < 220 * MILLISECOND);
}

#[test]
fn late_acks_of_all_lanes_withdraw_no_optimism() {
    let mut cluster = create_small_cluster(50 * MILLISECOND);
    cluster.set_load(1_400, 14);
    cluster.run_for(SECOND / 2);
    cluster.drop_rule = Box::new(|_, to, packet| to == 0 && matches!(packet, Packet::Message(_)));
    cluster.run_for(200 * MILLISECOND);
    cluster.drop_rule = Box::new(|_, _, _| false);
    cluster.run_for(SECOND / 2);
    let latency = cluster.results.compute_percentile(100);
    assert!(latency < 125 * MILLISECOND, "{latency}");
}

#[test]
fn lane_that_sends_only_to_the_leader_loses_optimism() {
    let mut cluster = create_small_cluster(50 * MILLISECOND);
    cluster.drop_rule = Box::new(|from, to, _| from == 6 && to != 0);
    cluster.set_load(1_400, 14);
    cluster.replicas[6].rate = 0;
    cluster.run_for(6 * SECOND);
    cluster.results = Results::default();
    cluster.run_for(5 * SECOND);
    assert!(cluster.replicas[1].counters.fetched_batches > 0, "the lane never made a voter wait");
    assert!(cluster.results.compute_percentile(99) < 125 * MILLISECOND);
}

#[test]
fn dropped_forwards_are_taken_back_and_their_targets_barred() {
    let mut cluster = create_small_cluster(20 * MILLISECOND);
    cluster.drop_rule = Box::new(|_, to, packet| {
        BYZANTINE_IDS.contains(&to) && matches!(packet, Packet::Message(Message::Forward { .. }))
    });
    cluster.set_load(3_000, 60);
    cluster.run_for(SECOND);
    assert!(cluster.results.compute_percentile(100) < 300 * MILLISECOND);
    cluster.results = Results::default();
    cluster.run_for(4 * SECOND);
    cluster.assert_drains_within(SECOND);
    assert_eq!((cluster.results.refused_count, cluster.results.duplicate_count), (0, 0));
    assert!(cluster.results.compute_percentile(99) < 80 * MILLISECOND);
}

#[test]
fn flood_stays_within_rate_and_memory_limits() {
    let mut cluster = create_small_cluster(20 * MILLISECOND);
    cluster.replicas[5..].iter_mut().for_each(|replica| replica.is_up = false);
    cluster.set_load(1_000, 20);
    let requests: Vec<_> = (0..100).map(|_| cluster.create_request()).collect();
    let mut tip = cluster.replicas[0].executed[6];
    for step in 0..500_u64 {
        let valid = sign_batch(&cluster, 6, tip, requests.clone());
        tip = valid.id.get_tip();
        let digest = hash_value("junk", &step);
        let orphan =
            sign_batch(&cluster, 5, Tip { position: 1_000 + step, digest }, requests.clone());
        send_batches(&mut cluster, &[valid, orphan], &[0, 1, 2, 3, 4]);
        let unknown_ids = (0..70).map(|index| BatchId {
            lane: index % 8,
            position: u64::MAX >> (index % 64),
            digest,
        });
        send_byzantine_acks(&mut cluster, unknown_ids.collect());
        cluster.run_for(10 * MILLISECOND);
    }
    // The Byzantine replicas sent 100 MB, and lane 6 offered 10,000 requests a second against a limit of 1,500.
    assert!(cluster.results.duplicate_count > 1_500, "{}", cluster.results.duplicate_count);
    assert!(
        cluster.results.duplicate_count < 6 * 1_500 + 200,
        "{}",
        cluster.results.duplicate_count
    );
    assert!(cluster.replicas[1].counters.peak_memory_bytes < 25_000_000);
    assert_eq!(cluster.results.refused_count, 0);
    assert!(cluster.results.compute_percentile(99) < 70 * MILLISECOND);
}

#[test]
fn flood_above_capacity_does_not_starve_correct_lanes() {
    let mut cluster = create_small_cluster(20 * MILLISECOND);
    cluster.replicas[5..].iter_mut().for_each(|replica| replica.is_up = false);
    cluster.executions_per_s = 2_000;
    cluster.set_load(1_000, 20);
    let requests: Vec<_> = (0..20).map(|_| cluster.create_request()).collect();
    let mut tips = cluster.replicas[0].executed.clone();
    for step in 0..1_200 {
        if step == 800 {
            cluster.results = Results::default();
        }
        for byzantine_id in BYZANTINE_IDS {
            let tip = &mut tips[usize::from(byzantine_id)];
            // Each Byzantine replica keeps 1.8 MB pending, which just fits the receive window.
            while tip.position
                < cluster.replicas[0].executed[usize::from(byzantine_id)].position + 74
            {
                let batch = sign_batch(&cluster, byzantine_id, *tip, requests.clone());
                *tip = batch.id.get_tip();
                send_batches(&mut cluster, &[batch], &[0, 1, 2, 3, 4]);
            }
        }
        cluster.run_for(10 * MILLISECOND);
    }
    assert_eq!(cluster.results.refused_count, 0);
    assert!(cluster.results.compute_percentile(99) < 300 * MILLISECOND);
}

#[test]
fn restarted_replicas_continue_their_lanes_without_forking() {
    let mut cluster = create_small_cluster(20 * MILLISECOND);
    cluster.set_load(1_400, 14);
    for round in 0..10 {
        cluster.run_for((100 + round) * MILLISECOND);
        (0..7).for_each(|id| cluster.restart_replica(id));
    }
    // Only queued and unsynced requests are lost. Their terminals retry.
    cluster.set_load(0, 0);
    cluster.run_for(SECOND);
    assert!(cluster.outstanding.len() < 100, "{}", cluster.outstanding.len());
    assert!(cluster.results.latencies.len() > 1_300);
    assert!(cluster.replicas.iter().all(|replica| replica.evidence.is_empty()));
    assert!(
        cluster.replicas.iter().all(|replica| replica.mempool.get_backlog_request_count() == 0)
    );
}

#[test]
fn fetches_close_a_gap_at_full_load() {
    let mut cluster = Cluster::new(31, 100 * MILLISECOND, MempoolConfig::default());
    cluster.run_for(300 * MILLISECOND);
    cluster.set_load(150_000, 25);
    cluster.replicas[30].is_up = false;
    cluster.run_for(700 * MILLISECOND);
    cluster.restart_replica(30);
    cluster.run_for(600 * MILLISECOND);
    let lag = cluster.replicas[0].executed_count - cluster.replicas[30].executed_count;
    assert!(lag <= 1, "replica 30 is {lag} blocks behind");
}

#[test]
fn faulty_owners_and_one_slow_link_do_not_postpone_fetches() {
    let mut cluster = create_cluster_with_byzantine_replicas();
    cluster.set_load(1_000, 20);
    cluster.replicas[3].batch_queue_delay = 200 * MILLISECOND;
    cluster.replicas[3].queued_sender = Some(4);
    let chains = BYZANTINE_IDS.map(|byzantine_id| {
        let first = sign_batch(&cluster, byzantine_id, Tip::default(), Vec::new());
        let sign_child = |parent: &Arc<Batch>| {
            Some(sign_batch(&cluster, byzantine_id, parent.id.get_tip(), Vec::new()))
        };
        std::iter::successors(Some(first), sign_child).take(4).collect::<Vec<_>>()
    });
    // Replica 3 gets only the first batches, but again and again, so the Byzantine replicas' streams flow.
    for step in 0..7 {
        for chain in &chains {
            send_batches(&mut cluster, &chain[..1], &[3]);
            if step == 5 {
                send_batches(&mut cluster, chain, &[0, 1, 2, 4]);
                send_byzantine_acks(&mut cluster, vec![chain[3].id]);
            }
        }
        cluster.run_for(100 * MILLISECOND);
    }
    for chain in &chains {
        let executed = list_executed_tips(&cluster, usize::from(chain[3].id.lane));
        assert_eq!(executed, [chain[3].id.get_tip(); 5]);
    }
}

//! Latency, capacity, forwarding and flow control among correct replicas.

use wulan_mempool::MempoolConfig;
use wulan_types::{MILLISECOND, Micros, Replication, SECOND, TipMode};

use crate::cluster::{Cluster, Results};

/// Creates 7 replicas whose lanes carry 1,200 requests a second, with a tenth of the memory of 31.
pub fn create_small_cluster(round_trip: Micros) -> Cluster {
    scale_down_cluster(round_trip, MempoolConfig::default())
}

pub fn scale_down_cluster(round_trip: Micros, default: MempoolConfig) -> Cluster {
    let config = MempoolConfig {
        cluster_bytes_per_s: 400_000_000 * 7 / 310,
        cluster_requests_per_s: 7 * 1_200,
        cluster_window_bytes: default.cluster_window_bytes * 7 / 310,
        min_egress_bytes_per_s: default.min_egress_bytes_per_s / 10,
        batch_bytes: default.batch_bytes / 10,
        ..default
    };
    let mut cluster = Cluster::new(7, round_trip, config);
    cluster.run_for(SECOND);
    cluster
}

#[test]
fn optimistic_tips_save_one_delay() {
    let measure_latency = |tip_mode| {
        let mut cluster = create_small_cluster(100 * MILLISECOND);
        cluster.tip_mode = tip_mode;
        cluster.set_load(1_400, 14);
        cluster.run_for(SECOND);
        cluster.assert_drains_within(SECOND);
        assert_eq!(cluster.sum_counter(|counters| counters.fetched_batches), 0);
        assert_eq!(cluster.sum_counter(|counters| counters.forwarded_requests), 0);
        cluster.results.compute_percentile(99)
    };
    assert!((200_000..225_000).contains(&measure_latency(TipMode::Optimistic)));
    assert!((250_000..280_000).contains(&measure_latency(TipMode::Certified)));
}

#[test]
fn only_the_largest_bank_forwards_and_the_other_lanes_share_its_load() {
    let mut cluster = create_small_cluster(50 * MILLISECOND);
    cluster.set_load(3_500, 60);
    cluster.run_for(4 * SECOND);
    cluster.assert_drains_within(SECOND);
    let own_rate = cluster.replicas[0].counters.sealed_requests / 4;
    // Its terminals use up the largest bank's share of egress, which leaves the lane a sixteenth.
    assert!((60..100).contains(&own_rate), "the share is 69, the lane carried {own_rate}");
    let other_rates =
        cluster.replicas[1..].iter().map(|replica| replica.counters.sealed_requests / 4);
    assert!(other_rates.into_iter().all(|rate| (500..640).contains(&rate)));
    assert!(cluster.replicas[1..].iter().all(|replica| replica.counters.forwarded_requests == 0));
    assert_eq!((cluster.results.refused_count, cluster.results.duplicate_count), (0, 0));
    assert!(cluster.results.compute_percentile(99) < 150 * MILLISECOND);
}

#[test]
fn round_trip_jump_takes_nothing_back() {
    let mut cluster = create_small_cluster(5 * MILLISECOND);
    cluster.set_load(3_500, 60);
    cluster.run_for(SECOND);
    cluster.round_trip = 200 * MILLISECOND;
    // A link's estimate needs a few samples of the new round trip.
    cluster.run_for(400 * MILLISECOND);
    cluster.measured_round_trip = cluster.round_trip;
    cluster.run_for(2 * SECOND);
    cluster.assert_drains_within(2 * SECOND);
    assert_eq!((cluster.results.refused_count, cluster.results.duplicate_count), (0, 0));
}

#[test]
fn quorum_of_lanes_carries_burst() {
    let mut cluster = Cluster::new(31, 50 * MILLISECOND, MempoolConfig::default());
    cluster.replicas[21..].iter_mut().for_each(|replica| replica.is_up = false);
    cluster.run_for(300 * MILLISECOND);
    cluster.set_load(150_000, 25);
    cluster.run_for(SECOND);
    cluster.assert_drains_within(400 * MILLISECOND);
    assert_eq!((cluster.results.refused_count, cluster.results.duplicate_count), (0, 0));
    assert!(cluster.results.compute_percentile(99) < 200 * MILLISECOND);
}

#[test]
fn overload_is_refused_with_bounded_delay_at_peak_throughput() {
    let mut cluster = create_small_cluster(20 * MILLISECOND);
    cluster.executions_per_s = 2_000;
    cluster.set_load(4_000, 25);
    cluster.run_for(5 * SECOND);
    cluster.results = Results::default();
    cluster.run_for(5 * SECOND);
    let executed_count = cluster.results.latencies.len();
    assert!(executed_count >= 9_700, "{executed_count}");
    assert!(cluster.results.refused_count >= 9_000);
    let latency = cluster.results.compute_percentile(99);
    assert!(latency < 800 * MILLISECOND, "{latency}");

    cluster.set_load(1_000, 25);
    cluster.run_for(2 * SECOND);
    cluster.results = Results::default();
    cluster.run_for(SECOND);
    assert_eq!(cluster.results.refused_count, 0);
    assert!(cluster.results.compute_percentile(99) < 80 * MILLISECOND);
    cluster.assert_drains_within(SECOND);
}

#[test]
fn short_stall_refuses_nothing() {
    let mut cluster = create_small_cluster(50 * MILLISECOND);
    cluster.set_load(3_400, 25);
    cluster.run_for(SECOND);
    cluster.is_stalled = true;
    cluster.run_for(SECOND);
    cluster.is_stalled = false;
    cluster.run_for(SECOND);
    cluster.assert_drains_within(SECOND);
    assert_eq!((cluster.results.refused_count, cluster.results.duplicate_count), (0, 0));
}

#[test]
fn backlog_of_an_outage_near_capacity_drains_without_refusals() {
    // The entry queues then hold as many seconds of load as those of 31 replicas.
    let default = MempoolConfig::default();
    let config =
        MempoolConfig { cluster_window_bytes: default.cluster_window_bytes * 31 / 7, ..default };
    let mut cluster = scale_down_cluster(50 * MILLISECOND, config);
    cluster.executions_per_s = 5_000;
    cluster.set_load(4_000, 20);
    cluster.run_for(2 * SECOND);
    cluster.replicas[6].is_up = false;
    cluster.set_load(4_000, 23);
    cluster.executions_per_s = 1_500;
    cluster.run_for(3 * SECOND);
    cluster.executions_per_s = 5_000;
    cluster.run_for(9 * SECOND);
    assert!(cluster.outstanding.len() < 600, "{}", cluster.outstanding.len());
    assert_eq!(cluster.results.refused_count, 0);
    // The backlog of 7,500 requests alone takes 1.9 s.
    let latency = cluster.results.compute_percentile(99);
    assert!(latency < 2_400 * MILLISECOND, "{latency}");
}

#[test]
fn largest_bank_stops_forwarding_while_its_links_are_lightly_loaded() {
    let mut cluster = create_small_cluster(100 * MILLISECOND);
    cluster.set_load(1_600, 60);
    for (egress_permille, expected_ms) in [(500, 250..280), (100, 200..225), (700, 250..280)] {
        cluster.replicas[0].egress_permille = egress_permille;
        cluster.run_for(3 * SECOND);
        cluster.results = Results::default();
        cluster.run_for(SECOND);
        let latency_ms = cluster.results.compute_percentile(99) / MILLISECOND;
        assert!(expected_ms.contains(&latency_ms), "{latency_ms} ms at {egress_permille}");
    }
}

#[test]
fn owner_forwards_its_requests_if_that_is_faster() {
    let mut cluster = create_small_cluster(50 * MILLISECOND);
    cluster.tip_mode = TipMode::Certified;
    cluster.set_load(1_400, 14);
    cluster.replicas[3].rate = 450;
    // The share is 325. Neither delay counts as queueing, and a forward costs 25 ms.
    for (queue_delay_ms, expected_count) in [(10, 110..140), (45, 400..450), (0, 110..140)] {
        for replica in &mut cluster.replicas {
            (replica.queued_sender, replica.batch_queue_delay) =
                (Some(3), queue_delay_ms * MILLISECOND);
        }
        cluster.run_for(4 * SECOND);
        cluster.replicas[3].counters.forwarded_requests = 0;
        cluster.run_for(SECOND);
        let count = cluster.replicas[3].counters.forwarded_requests;
        assert!(expected_count.contains(&count), "{count} at {queue_delay_ms} ms");
    }
}

#[test]
fn forwards_leave_crashed_targets_during_a_stall() {
    let mut cluster = create_small_cluster(50 * MILLISECOND);
    cluster.set_load(3_000, 60);
    cluster.run_for(SECOND);
    cluster.is_stalled = true;
    cluster.replicas[5..].iter_mut().for_each(|replica| replica.is_up = false);
    cluster.run_for(SECOND / 2);
    let cutoff = cluster.now;
    cluster.run_for(SECOND / 2);
    cluster.is_stalled = false;
    cluster.run_for(100 * MILLISECOND);
    let waiting = cluster.outstanding.values();
    let stall = cutoff - SECOND / 2 + 1..cutoff;
    assert_eq!(waiting.filter(|accepted_at| stall.contains(accepted_at)).count(), 0);
}

#[test]
fn interval_grows_with_a_queue_and_not_with_distance() {
    let mut cluster = create_small_cluster(200 * MILLISECOND);
    cluster.set_load(1_400, 14);
    for (queue_delay_ms, expected_ms) in [(0, 0..1), (220, 25..35), (0, 0..1)] {
        for replica in &mut cluster.replicas {
            replica.batch_queue_delay = queue_delay_ms * MILLISECOND;
        }
        cluster.run_for(2 * SECOND);
        let interval_ms = cluster.replicas[1].mempool.get_congestion_interval() / MILLISECOND;
        assert!(expected_ms.contains(&interval_ms), "{interval_ms} ms at {queue_delay_ms} ms");
    }
}

#[test]
fn long_stall_keeps_memory_flat_and_ends_at_once() {
    let mut cluster = create_small_cluster(20 * MILLISECOND);
    cluster.is_stalled = true;
    cluster.set_load(2_000, 50);
    cluster.run_for(10 * SECOND);
    let early_bytes = cluster.replicas[1].mempool.get_memory_bytes();
    cluster.run_for(50 * SECOND);
    let late_bytes = cluster.replicas[1].mempool.get_memory_bytes();
    assert!(late_bytes < early_bytes + early_bytes / 20, "{early_bytes} grew to {late_bytes}");
    let oldest_at = cluster.replicas[1].mempool.get_oldest_uncommitted_at();
    assert!(oldest_at.is_some_and(|time| time < 2 * SECOND));

    cluster.is_stalled = false;
    cluster.run_for(200 * MILLISECOND);
    cluster.results = Results::default();
    cluster.run_for(SECOND);
    assert_eq!(cluster.results.refused_count, 0);
    cluster.assert_drains_within(200 * MILLISECOND);
}

#[test]
fn bank_somewhat_above_the_mean_forwards_only_its_excess() {
    let mut cluster = create_small_cluster(50 * MILLISECOND);
    cluster.set_load(3_500, 20);
    cluster.run_for(4 * SECOND);
    cluster.assert_drains_within(SECOND);
    let own_rate = cluster.replicas[0].counters.sealed_requests / 4;
    // The egress share is 1.1 * 2 * 500, of which the bank's terminals take 700.
    assert!((350..460).contains(&own_rate), "the share is 400, the lane carried {own_rate}");
    assert!(cluster.replicas[1..].iter().all(|replica| replica.counters.forwarded_requests == 0));
    assert_eq!((cluster.results.refused_count, cluster.results.duplicate_count), (0, 0));
    assert!(cluster.results.compute_percentile(99) < 150 * MILLISECOND);
}

#[test]
fn senders_of_forwards_do_not_overload_one_lane_together() {
    let config = MempoolConfig { min_egress_bytes_per_s: 5_000_000, ..MempoolConfig::default() };
    let mut cluster = Cluster::new(31, 100 * MILLISECOND, config);
    (cluster.replication, cluster.jitter) = (Replication::Coded, 30 * MILLISECOND);
    cluster.run_for(300 * MILLISECOND);
    // A Zipf distribution with a total of 20,000.
    (1..).zip(&mut cluster.replicas).for_each(|(rank, replica)| replica.rate = 5_000 / rank);
    cluster.run_for(1_250 * MILLISECOND);
    let peak_percentages = [(); 3].map(|()| {
        cluster.replicas.iter_mut().for_each(|replica| replica.counters.sealed_requests = 0);
        cluster.run_for(SECOND / 4);
        let counts = cluster.replicas.iter().map(|replica| replica.counters.sealed_requests);
        counts.clone().max().unwrap() * 31 * 100 / counts.sum::<usize>()
    });
    assert!(peak_percentages.iter().all(|&percentage| percentage < 170), "{peak_percentages:?}");
}

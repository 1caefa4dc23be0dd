//! Who is refused in an overload, and which lanes get forwards.

use std::cell::Cell;
use std::ops::Range;
use std::rc::Rc;

use wulan_mempool::{MempoolConfig, Message};
use wulan_types::{MILLISECOND, SECOND};

use crate::cluster::{Cluster, Counters, Packet, Results};
use crate::load::create_small_cluster;

fn reset_measurements(cluster: &mut Cluster) {
    cluster.results = Results::default();
    cluster.replicas.iter_mut().for_each(|replica| replica.counters = Counters::default());
}

#[test]
fn overload_leaves_each_bank_an_equal_share_and_wastes_none() {
    let mut cluster = create_small_cluster(20 * MILLISECOND);
    cluster.executions_per_s = 2_100;
    let rates = [6_000, 3_000, 200, 200, 100, 100, 100];
    cluster.replicas.iter_mut().zip(rates).for_each(|(replica, rate)| replica.rate = rate);
    cluster.run_for(8 * SECOND);
    reset_measurements(&mut cluster);
    cluster.run_for(5 * SECOND);
    let admitted_rates: Vec<_> = (cluster.replicas.iter())
        .map(|replica| replica.rate - replica.counters.refused_requests as u64 / 5)
        .collect();
    assert_eq!(admitted_rates[2..], rates[2..]);
    assert!(admitted_rates[..2].iter().all(|&rate| rate >= 300), "{admitted_rates:?}");
    assert!(admitted_rates.iter().sum::<u64>() >= 2_037, "{admitted_rates:?}");
}

/// Two members flood five small banks' lanes. The results cover `measured_steps` of 10 ms.
fn flood_small_banks(measured_steps: Range<u64>) -> Cluster {
    let mut cluster = create_small_cluster(20 * MILLISECOND);
    cluster.replicas[5..].iter_mut().for_each(|replica| replica.is_up = false);
    cluster.executions_per_s = 2_000;
    cluster.set_load(1_000, 20);
    for sequence_number in 0..measured_steps.end {
        if sequence_number == measured_steps.start {
            reset_measurements(&mut cluster);
        }
        let requests = (0..10).map(|_| cluster.create_request()).collect();
        let packet = Packet::Message(Message::Forward { sequence_number, requests });
        for from in [5, 6] {
            (0..5).for_each(|to| cluster.send_packet(from, to, &packet));
        }
        cluster.run_for(10 * MILLISECOND);
    }
    cluster
}

#[test]
fn flood_of_forwards_does_not_displace_a_lanes_own_terminals() {
    let mut cluster = flood_small_banks(600..1_000);
    assert_eq!(cluster.results.refused_count, 0);
    let latency = cluster.results.compute_percentile(99);
    assert!(latency < SECOND, "{latency}");
}

#[test]
fn start_of_a_flood_does_not_displace_a_lanes_own_terminals() {
    let refused_count = flood_small_banks(0..400).results.refused_count;
    assert_eq!(refused_count, 0, "the start of the flood displaces small banks");
}

/// Bank 0 offers 80% of a load that is below capacity. Every 10 ms, member 6 forwards
/// `flood_request_count` valid requests to each other lane. Returns bank 0's refusals in the last 4 s.
fn count_refusals_of_large_bank(flood_request_count: usize) -> usize {
    let mut cluster = create_small_cluster(20 * MILLISECOND);
    cluster.replicas[6].is_up = false;
    cluster.executions_per_s = 2_000;
    cluster.set_load(1_500, 80);
    for sequence_number in 0..1_200 {
        if sequence_number == 800 {
            reset_measurements(&mut cluster);
        }
        if flood_request_count > 0 {
            let requests = (0..flood_request_count).map(|_| cluster.create_request()).collect();
            let packet = Packet::Message(Message::Forward { sequence_number, requests });
            (0..6).for_each(|to| cluster.send_packet(6, to, &packet));
        }
        cluster.run_for(10 * MILLISECOND);
    }
    cluster.replicas[0].counters.refused_requests
}

#[test]
fn flood_of_valid_forwards_leaves_a_large_bank_its_capacity() {
    assert_eq!(count_refusals_of_large_bank(0), 0, "bank 0 is refused without a flood");
    assert_eq!(count_refusals_of_large_bank(10), 0, "the flood displaces requests of bank 0");
}

/// Bank 0 offers 1,200 requests a second and four small banks 300, of a capacity of 2,000. That
/// leaves 566 each to it and to two members that flood.
#[test]
fn slow_or_bursty_flood_leaves_a_large_bank_an_equal_share() {
    // The last flood is of forwards that are larger than a correct sender's.
    for (round_trip_ms, request_count, interval_ms) in
        [(20, 2, 10), (100, 10, 10), (100, 60, 120), (100, 170, 300)]
    {
        let mut cluster = create_small_cluster(round_trip_ms * MILLISECOND);
        cluster.replicas[5..].iter_mut().for_each(|replica| replica.is_up = false);
        cluster.executions_per_s = 2_000;
        cluster.set_load(1_500, 80);
        let mut run_flood = |duration_ms| {
            reset_measurements(&mut cluster);
            for sequence_number in 0..duration_ms / interval_ms {
                for from in [5, 6] {
                    let requests = (0..request_count).map(|_| cluster.create_request()).collect();
                    let packet = Packet::Message(Message::Forward { sequence_number, requests });
                    (0..5).for_each(|to| cluster.send_packet(from, to, &packet));
                }
                cluster.run_for(interval_ms * MILLISECOND);
            }
            cluster.replicas[0].counters.refused_requests
        };
        run_flood(6_000);
        let admitted_rate = 1_200 - run_flood(6_000) / 6;
        assert!(admitted_rate >= 566, "{admitted_rate} beside forwards of {request_count}");
    }
}

/// Two members probe each lane as TCP does, so that few of their forwards are declined.
#[test]
fn adaptive_flood_leaves_a_large_bank_an_equal_share() {
    let mut cluster = create_small_cluster(20 * MILLISECOND);
    cluster.replicas[5..].iter_mut().for_each(|replica| replica.is_up = false);
    cluster.executions_per_s = 2_000;
    cluster.set_load(1_500, 80);
    // For each lane, the requests that each member sends in 100 steps.
    let rates = Rc::new([100_u64; 5].map(Cell::new));
    let shared_rates = rates.clone();
    cluster.drop_rule = Box::new(move |from, to, packet| {
        if to == 6 && matches!(packet, Packet::Message(Message::Decline { .. })) {
            shared_rates[usize::from(from)].update(|rate| rate * 95 / 100);
        }
        false
    });
    for sequence_number in 0..1_400 {
        if sequence_number == 800 {
            reset_measurements(&mut cluster);
        }
        for (to, rate) in (0..).zip(rates.iter()) {
            rate.update(|rate| rate + 1);
            for from in [5, 6] {
                let request_count = rate.get().div_ceil(100);
                let requests = (0..request_count).map(|_| cluster.create_request()).collect();
                let packet = Packet::Message(Message::Forward { sequence_number, requests });
                cluster.send_packet(from, to, &packet);
            }
        }
        cluster.run_for(10 * MILLISECOND);
    }
    let admitted_rate = 1_200 - cluster.replicas[0].counters.refused_requests / 6;
    assert!(admitted_rate >= 566, "{admitted_rate}");
}

#[test]
fn forwards_use_distant_lanes_only_if_the_near_ones_are_full() {
    for (total_rate, first_percent, expected) in [(1_000, 70, false), (5_000, 70, true)] {
        let mut cluster = create_small_cluster(20 * MILLISECOND);
        cluster.replicas[5..].iter_mut().for_each(|replica| replica.distance = 10 * MILLISECOND);
        cluster.run_for(SECOND);
        cluster.set_load(total_rate, first_percent);
        cluster.replicas[5..].iter_mut().for_each(|replica| replica.rate = 0);
        cluster.run_for(2 * SECOND);
        assert!(cluster.replicas[0].counters.forwarded_requests > 100);
        let distant_count = cluster.replicas[6].counters.sealed_requests;
        assert_eq!(distant_count > 0, expected, "{distant_count} at {total_rate}");
        assert_eq!(cluster.results.refused_count, 0);
    }
}

#[test]
fn forwards_avoid_a_slow_lane_and_return_to_it() {
    let mut cluster = create_small_cluster(50 * MILLISECOND);
    cluster.set_load(3_500, 60);
    let measure = |cluster: &mut Cluster, forward_delay, settling_time| {
        cluster.replicas[3].forward_delay = forward_delay;
        cluster.run_for(settling_time);
        reset_measurements(cluster);
        cluster.run_for(4 * SECOND);
        (cluster.results.compute_percentile(99), cluster.replicas[3].counters.sealed_requests)
    };
    let (normal_latency, normal_count) = measure(&mut cluster, 0, SECOND);
    let (latency, _) = measure(&mut cluster, 60 * MILLISECOND, SECOND / 2);
    assert!(latency <= normal_latency * 105 / 100, "{latency}, normally {normal_latency}");
    let (_, count) = measure(&mut cluster, 0, 12 * SECOND);
    assert!(count >= normal_count * 9 / 10, "{count}, normally {normal_count}");
}

#[test]
fn default_limits_allow_300_000_requests_a_second() {
    check_default_limits(7);
}

#[test]
fn default_limits_allow_300_000_requests_a_second_without_the_faulty_members() {
    check_default_limits(5);
}

fn check_default_limits(live_count: usize) {
    let default = MempoolConfig::default();
    // Seven lanes with the limits of 31 carry their part of that load.
    let config = MempoolConfig {
        cluster_bytes_per_s: default.cluster_bytes_per_s * 7 / 31,
        cluster_requests_per_s: default.cluster_requests_per_s * 7 / 31,
        cluster_window_bytes: default.cluster_window_bytes * 7 / 31,
        ..default
    };
    let mut cluster = Cluster::new(7, 50 * MILLISECOND, config);
    cluster.replicas[live_count..].iter_mut().for_each(|replica| replica.is_up = false);
    cluster.run_for(300 * MILLISECOND);
    cluster.set_load(300_000 * 7 / 31, 25);
    cluster.run_for(2 * SECOND);
    cluster.assert_drains_within(300 * MILLISECOND);
    assert_eq!((cluster.results.refused_count, cluster.results.duplicate_count), (0, 0));
}

#[test]
fn inactive_lanes_get_no_forwards_and_forward_their_own_load() {
    let mut cluster = create_small_cluster(200 * MILLISECOND);
    cluster.active_lanes = (0..5).collect();
    cluster.set_load(2_400, 50);
    cluster.run_for(2 * SECOND);
    reset_measurements(&mut cluster);
    cluster.run_for(2 * SECOND);
    for replica in &cluster.replicas[5..] {
        // Of its bank's 400 requests, the lane keeps a sixteenth of a fair share.
        assert!(replica.counters.sealed_requests < 150, "{}", replica.counters.sealed_requests);
    }
}

#[test]
fn member_sheds_load_only_if_its_links_queue_more_than_the_others() {
    for (other_queue_ms, expected) in [(5, true), (50, false)] {
        let mut cluster = create_small_cluster(50 * MILLISECOND);
        for replica in &mut cluster.replicas {
            replica.egress_queue_us = other_queue_ms * MILLISECOND;
        }
        cluster.replicas[3].egress_queue_us = 60 * MILLISECOND;
        cluster.set_load(1_400, 14);
        cluster.run_for(4 * SECOND);
        reset_measurements(&mut cluster);
        cluster.run_for(SECOND);
        let replica = &mut cluster.replicas[3];
        assert_eq!(replica.mempool.update_admission(0).0.is_lagging, expected);
        assert_eq!(replica.counters.forwarded_requests > 150, expected);
    }
}

#[test]
fn stall_counts_as_an_overload_only_if_the_cpu_is_exhausted() {
    for (cpu_permille, expected) in [(800, false), (1_000, true)] {
        let mut cluster = Cluster::new(
            4,
            20 * MILLISECOND,
            MempoolConfig { cluster_requests_per_s: 2_000, ..MempoolConfig::default() },
        );
        cluster.cpu_permille = cpu_permille;
        cluster.is_stalled = true;
        cluster.set_load(10_000, 25);
        cluster.run_for(SECOND);
        assert_eq!(cluster.results.refused_count > 0, expected);
    }
}

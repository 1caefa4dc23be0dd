//! Runs 31 mempools on a virtual network, and prints the CPU time that one spends on an iteration.

#[expect(dead_code, reason = "the tests use the fault injection")]
#[path = "../tests/lanes/cluster.rs"]
mod cluster;

use cluster::{Cluster, Counters, Results};
use wulan_mempool::MempoolConfig;
use wulan_types::{MILLISECOND, Replication, SECOND};

const MEASURED_SECONDS: usize = 2;

fn main() {
    println!(
        "rate rtt_ms replication us/iteration largest_bank_us/iteration iterations/s ack_messages/s acks/s verifiers forwarded% p99_ms refused duplicates peak_mb"
    );
    for (rate, round_trip_ms) in
        [(0, 50), (60_000, 6), (60_000, 50), (60_000, 200), (150_000, 50), (300_000, 200)]
    {
        for replication in Replication::ALL {
            print!("{rate} {round_trip_ms} {replication} ");
            measure_cluster(rate, round_trip_ms, replication);
        }
    }
}

fn measure_cluster(rate: u64, round_trip_ms: u64, replication: Replication) {
    let mut cluster = Cluster::new(31, round_trip_ms * MILLISECOND, MempoolConfig::default());
    cluster.replication = replication;
    cluster.jitter = 2 * MILLISECOND;
    cluster.run_for(SECOND);
    cluster.set_load(rate, 25);
    cluster.run_for(2 * SECOND);
    cluster.results = Results::default();
    cluster.replicas.iter_mut().for_each(|replica| replica.counters = Counters::default());
    cluster.run_for(MEASURED_SECONDS as u64 * SECOND);

    let request_count = cluster.results.latencies.len().max(1) as f64;
    let p99 = if rate == 0 { 0 } else { cluster.results.compute_percentile(99) };
    let compute_iteration_cost =
        |counters: &Counters| counters.busy_time.as_secs_f64() * 1e6 / counters.iterations as f64;
    let counters = &cluster.replicas[1].counters;
    println!(
        "{:.1} {:.1} {} {} {} {:.1} {:.0} {} {} {} {}",
        compute_iteration_cost(counters),
        compute_iteration_cost(&cluster.replicas[0].counters),
        counters.iterations / MEASURED_SECONDS,
        counters.ack_messages / MEASURED_SECONDS,
        counters.ack_entries / MEASURED_SECONDS,
        cluster.sum_counter(|counters| counters.verified_requests) as f64 / request_count,
        cluster.sum_counter(|counters| counters.forwarded_requests) as f64 * 100.0 / request_count,
        p99 / MILLISECOND,
        cluster.results.refused_count,
        cluster.results.duplicate_count,
        counters.peak_memory_bytes / 1_000_000,
    );
}

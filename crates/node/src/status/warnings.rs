//! The limits that this replica has reached in its latest samples.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use wulan_network::LinkStatistics;
use wulan_replica::{MemberStatus, PlaintextReport};
use wulan_types::{MILLISECOND, Micros};

use crate::activity::{FULL_UPLINK_QUEUE_US, Sample};

pub(super) const WARNING_SAMPLE_COUNT: usize = 5;
const MIN_REFUSED_COUNT: u64 = 10;
const LONG_QUEUE: Micros = 500 * MILLISECOND;
const MAX_SILENCE: Micros = 300 * MILLISECOND;
pub(super) const HIGH_LATENCY: Micros = 1_000 * MILLISECOND;
const SLOW_SYNC: Micros = 100 * MILLISECOND;

/// What delays, refuses or exposes requests, although the replica may be ready.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Warning {
    Overloaded,
    UplinkFull,
    SlowDisk,
    HighLatency,
    PlaintextOrdered,
    RegulatorOmitted,
}

/// Returns how long a batch waits on most links. The queue to a silent member says nothing of the uplink,
/// and the egress's own figure includes such queues.
pub(super) fn measure_uplink_queue(links: &[LinkStatistics], members: &[MemberStatus]) -> Micros {
    let mut queues_us = Vec::from_iter(links.iter().zip(members).map(|(link, member)| {
        if member.silence_us < MAX_SILENCE { link.queue_delay_us } else { 0 }
    }));
    queues_us.sort_unstable();
    queues_us.get(queues_us.len() / 2).copied().unwrap_or(0)
}

pub(super) fn describe_plaintext(report: PlaintextReport) -> (Warning, String) {
    let PlaintextReport { request_count, height, .. } = report;
    let text = format!(
        "requests were ordered in plaintext although encryption is required: {request_count}, the latest in block {height}"
    );
    (Warning::PlaintextOrdered, text)
}

pub(super) fn describe_omitted_regulator(report: PlaintextReport) -> (Warning, String) {
    let PlaintextReport { request_count, height, .. } = report;
    let text = format!(
        "requests were ordered with a remittance that is not encrypted to the regulator: {request_count}, the latest in block {height}"
    );
    (Warning::RegulatorOmitted, text)
}

/// A long `current_queue_us` counts at once, before members begin to look unhealthy.
pub(super) fn list_warnings(
    samples: &[Sample],
    current_queue_us: Micros,
) -> BTreeMap<Warning, String> {
    let compute_median = |get_value: fn(&Sample) -> u64| {
        let mut values = Vec::from_iter(samples.iter().map(get_value));
        values.resize(WARNING_SAMPLE_COUNT, 0);
        *values.select_nth_unstable(WARNING_SAMPLE_COUNT / 2).1
    };
    let mut warnings = BTreeMap::new();
    let refused_count: u64 = samples.iter().map(|sample| sample.refused_per_s).sum();
    let received_count: u64 = samples.iter().map(|sample| sample.received_per_s).sum();
    let percent = 100 * refused_count / received_count.max(refused_count).max(1);
    if percent > 0 && refused_count >= MIN_REFUSED_COUNT {
        warnings.insert(
            Warning::Overloaded,
            format!("it refuses {percent}% of its requests and queries as busy"),
        );
    }
    let queue_us = match current_queue_us {
        LONG_QUEUE.. => current_queue_us,
        _ => compute_median(|sample| sample.gauges.uplink_queue_us),
    };
    if queue_us >= FULL_UPLINK_QUEUE_US.into() {
        let megabits_per_s =
            compute_median(|sample| sample.gauges.sent_bytes_per_s) as f64 / 125_000.0;
        let text = format!(
            "its uplink is full at {megabits_per_s:.1} Mbit/s, with a queue of {} ms",
            queue_us / MILLISECOND
        );
        warnings.insert(Warning::UplinkFull, text);
    }
    let sync_us = compute_median(|sample| sample.gauges.sync_us);
    if sync_us >= SLOW_SYNC {
        warnings.insert(
            Warning::SlowDisk,
            format!("its disk takes {} ms to sync", sync_us / MILLISECOND),
        );
    }
    let latency_us = compute_median(|sample| sample.p99_us.unwrap_or(0));
    if latency_us >= HIGH_LATENCY {
        let cpu_percent = compute_median(|sample| sample.gauges.cpu_permille.into()) / 10;
        let text =
            format!("its p99 is {} ms, with the CPU at {cpu_percent}%", latency_us / MILLISECOND);
        warnings.insert(Warning::HighLatency, text);
    }
    warnings
}

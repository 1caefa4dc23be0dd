//! The figures of one phase.

use std::collections::BTreeMap;
use std::ops::Range;

use serde::{Deserialize, Serialize};
use wulan_types::ProtocolKind;

use super::stages::{StageSummary, summarize_stages};
use super::{EpochSummary, convert_to_seconds, find_worst_latency};
use crate::records::{FaultRecord, ProcessUsage};
use crate::scenario::Scenario;
use crate::statistics::{Latencies, LoadStatistics, PhaseStatistics, SecondStatistics};

const MEGABYTE: f64 = 1_000_000.0;
/// What `settled_p99_ms` leaves out of a phase that is longer than this.
const SETTLING_SECOND_COUNT: usize = 5;
/// A fault that ends with its phase is recorded slightly later.
const MIN_FAULT_OVERLAP_S: f64 = 0.25;

/// One phase. `docs/lab.md` defines each field.
#[derive(Debug, Clone, Default, PartialEq, Serialize, Deserialize)]
pub struct PhaseSummary {
    pub name: String,
    pub start_s: f64,
    pub end_s: f64,
    pub offered: u64,
    pub saved: u64,
    pub refused: u64,
    pub unanswered: u64,
    pub saved_per_s: f64,
    pub p50_ms: Option<f64>,
    pub p99_ms: Option<f64>,
    pub p999_ms: Option<f64>,
    pub worst_bank_p99_ms: Option<f64>,
    #[serde(default)]
    pub worst_correct_bank_p99_ms: Option<f64>,
    /// The requests of the bank that has the fewest.
    #[serde(default)]
    pub min_bank_offered: u64,
    /// Present if feeds were followed. The inner `None` is infinite.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub feed_lag_p99_ms: Option<Option<f64>>,
    /// Present if a fault of the scenario hits a replica during the phase.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub fault_impact: Option<FaultImpact>,
    pub settled_p99_ms: Option<f64>,
    pub longest_gap_ms: f64,
    pub protocol_switches: usize,
    pub view_changes: u64,
    pub replica_cpu_us_per_request: f64,
    pub replica_peak_rss_mb: f64,
    pub replica_peak_open_files: u64,
    pub replica_peak_disk_mb: f64,
    pub replica_mean_disk_mb: f64,
    pub replica_mean_cores: f64,
    pub replica_max_cores: f64,
    /// The mean over the replicas, by thread name.
    pub replica_thread_cores: BTreeMap<String, f64>,
    /// The same for the time that the threads were runnable without a core.
    #[serde(default)]
    pub replica_thread_waits: BTreeMap<String, f64>,
    /// The highest sum of both times among the replicas.
    #[serde(default)]
    pub replica_thread_peaks: BTreeMap<String, f64>,
    pub load_total_cores: f64,
    pub load_peak_open_files: u64,
    pub send_lag_p99_ms: f64,
    pub refusal_reasons: BTreeMap<String, u64>,
    pub protocol_time_shares: BTreeMap<ProtocolKind, f64>,
    pub bank_p99_ms: Vec<Option<f64>>,
    #[serde(default)]
    pub traced_requests: usize,
    #[serde(default)]
    pub stages: Vec<StageSummary>,
}

/// The latency of the banks whose replica has a fault, and of the others.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
pub struct FaultImpact {
    pub faulty_banks_p99_ms: Option<f64>,
    pub other_banks_p99_ms: Option<f64>,
}

pub(super) fn summarize_phases(
    scenario: &Scenario,
    statistics: &LoadStatistics,
    usage: &[ProcessUsage],
    faults: &[FaultRecord],
    epochs: &[EpochSummary],
) -> Vec<PhaseSummary> {
    let phases = scenario.phases.iter().zip(scenario.list_phase_intervals()).enumerate();
    let summaries = phases.map(|(index, (phase, interval))| {
        let durations = statistics.traces.list_durations(index);
        let mut summary = PhaseSummary {
            name: phase.name.clone(),
            start_s: convert_to_seconds(interval.start),
            end_s: convert_to_seconds(interval.end),
            longest_gap_ms: statistics.find_longest_gap_ms(&interval) as f64,
            traced_requests: durations.len(),
            stages: summarize_stages(durations),
            ..PhaseSummary::default()
        };
        let requests = statistics.phases.get(index).cloned().unwrap_or_default();
        summary.add_requests(&requests);
        summary.add_fault_impact(&requests, faults);
        summary.add_seconds(&statistics.seconds);
        summary.add_epochs(epochs);
        let lags =
            statistics.feeds.iter().map(|feed| feed.lags.get(index)?.get_percentile_ms(0.99));
        let has_all_feeds = lags.len() == scenario.replicas;
        summary.feed_lag_p99_ms = scenario
            .workload
            .follows_feeds
            .then(|| find_worst_latency(lags).filter(|_| has_all_feeds));
        summary.add_usage(usage.iter().filter(|usage| usage.phase_index == index));
        summary
    });
    summaries.collect()
}

impl PhaseSummary {
    fn get_duration_s(&self) -> f64 {
        self.end_s - self.start_s
    }

    /// Takes the rate of a phase that a run's early end at `end_s` has cut over the part that ran.
    pub(super) fn limit_rate_to_end(&mut self, end_s: f64) {
        if self.start_s < end_s && end_s < self.end_s {
            self.saved_per_s *= self.get_duration_s() / (end_s - self.start_s);
        }
    }

    /// Returns the indexes of the seconds that start in this phase.
    pub fn get_second_indexes(&self) -> Range<usize> {
        self.start_s.ceil() as usize..self.end_s.ceil() as usize
    }

    fn add_requests(&mut self, statistics: &PhaseStatistics) {
        let mut latencies = Latencies::default();
        statistics.banks.iter().for_each(|bank| latencies.merge_latencies(bank));
        self.offered = latencies.offered;
        self.saved = latencies.saved.get_count();
        self.refused = statistics.refusals.values().sum();
        self.unanswered = self.offered.saturating_sub(self.saved + self.refused);
        self.saved_per_s = statistics.arrived_count as f64 / self.get_duration_s();
        [self.p50_ms, self.p99_ms, self.p999_ms] =
            [0.5, 0.99, 0.999].map(|fraction| latencies.get_percentile_ms(fraction));
        self.bank_p99_ms =
            statistics.banks.iter().map(|bank| bank.get_percentile_ms(0.99)).collect();
        self.worst_bank_p99_ms = find_worst_latency(self.bank_p99_ms.iter().copied());
        self.min_bank_offered = statistics.banks.iter().map(|bank| bank.offered).min().unwrap_or(0);
        self.send_lag_p99_ms = statistics.send_lags.get_percentile_ms(0.99).unwrap_or_default();
        self.refusal_reasons = statistics.refusals.clone();
    }

    fn add_fault_impact(&mut self, statistics: &PhaseStatistics, faults: &[FaultRecord]) {
        let is_faulty = |bank: usize| {
            faults.iter().any(|fault| {
                let overlap_s = fault.end_s.min(self.end_s) - fault.start_s.max(self.start_s);
                usize::from(fault.replica) == bank && overlap_s > MIN_FAULT_OVERLAP_S
            })
        };
        let (mut faulty, mut others) = (Latencies::default(), Latencies::default());
        for (bank, latencies) in statistics.banks.iter().enumerate() {
            if is_faulty(bank) { &mut faulty } else { &mut others }.merge_latencies(latencies);
        }
        let correct_banks =
            self.bank_p99_ms.iter().enumerate().filter(|(bank, _)| !is_faulty(*bank));
        self.worst_correct_bank_p99_ms =
            find_worst_latency(correct_banks.map(|(_, p99_ms)| *p99_ms));
        self.fault_impact = (faulty.offered > 0 && others.offered > 0).then(|| FaultImpact {
            faulty_banks_p99_ms: faulty.get_percentile_ms(0.99),
            other_banks_p99_ms: others.get_percentile_ms(0.99),
        });
    }

    fn add_seconds(&mut self, seconds: &[SecondStatistics]) {
        let seconds = seconds.get(self.get_second_indexes()).unwrap_or_default();
        let mut latencies = Latencies::default();
        for second in seconds.iter().skip(SETTLING_SECOND_COUNT) {
            latencies.merge_latencies(&second.latencies);
        }
        self.settled_p99_ms =
            if latencies.offered == 0 { self.p99_ms } else { latencies.get_percentile_ms(0.99) };
    }

    fn add_epochs(&mut self, epochs: &[EpochSummary]) {
        for (index, epoch) in epochs.iter().enumerate() {
            let next = epochs.get(index + 1);
            let end_s = next.map_or(self.end_s, |next| next.start_s.min(self.end_s));
            let share = (end_s - epoch.start_s.max(self.start_s)) / self.get_duration_s();
            if share > 0.0 {
                *self.protocol_time_shares.entry(epoch.protocol).or_default() += share;
            }
            self.protocol_switches += usize::from(next.is_some_and(|next| {
                next.protocol != epoch.protocol
                    && (self.start_s..self.end_s).contains(&next.start_s)
            }));
        }
    }

    fn add_usage<'a>(&mut self, usage: impl Iterator<Item = &'a ProcessUsage>) {
        let duration_s = self.get_duration_s();
        let count_cores = |cpu_us| convert_to_seconds(cpu_us) / duration_s;
        let (replicas, loads): (Vec<_>, Vec<_>) =
            usage.partition(|usage| usage.replica_id.is_some());
        for load in loads {
            self.load_total_cores += count_cores(load.cpu_us);
            self.load_peak_open_files = self.load_peak_open_files.max(load.peak_open_files);
        }
        // A replica that was down for the whole phase would lower the means.
        let running_count = replicas.iter().filter(|usage| usage.cpu_us > 0).count().max(1) as f64;
        for usage in &replicas {
            self.replica_mean_cores += count_cores(usage.cpu_us) / running_count;
            self.replica_max_cores = self.replica_max_cores.max(count_cores(usage.cpu_us));
            self.replica_mean_disk_mb += usage.peak_disk_bytes as f64 / MEGABYTE / running_count;
            for (name, &cpu_us) in &usage.thread_cpu_us {
                let wait_us = usage.thread_wait_us.get(name).copied().unwrap_or(0);
                *self.replica_thread_cores.entry(name.clone()).or_default() +=
                    count_cores(cpu_us) / running_count;
                *self.replica_thread_waits.entry(name.clone()).or_default() +=
                    count_cores(wait_us) / running_count;
                let peak = self.replica_thread_peaks.entry(name.clone()).or_default();
                *peak = peak.max(count_cores(cpu_us + wait_us));
            }
        }
        let find_peak = |get_value: fn(&ProcessUsage) -> u64| {
            replicas.iter().map(|usage| get_value(usage)).max().unwrap_or(0)
        };
        self.replica_peak_rss_mb = find_peak(|usage| usage.peak_rss_bytes) as f64 / MEGABYTE;
        self.replica_peak_disk_mb = find_peak(|usage| usage.peak_disk_bytes) as f64 / MEGABYTE;
        self.replica_peak_open_files = find_peak(|usage| usage.peak_open_files);
        if self.saved_per_s > 0.0 {
            self.replica_cpu_us_per_request = self.replica_mean_cores * 1e6 / self.saved_per_s;
        }
        // The median ignores a replica that was cut off and changed views alone.
        let mut view_changes: Vec<_> = replicas.iter().map(|usage| usage.view_changes).collect();
        view_changes.sort_unstable();
        self.view_changes = view_changes.get(view_changes.len() / 2).copied().unwrap_or(0);
    }
}

#[test]
fn rate_of_a_cut_phase_counts_only_the_seconds_that_ran() {
    for (end_s, expected) in [(5.0, 6.0), (16.0, 50.0), (60.0, 6.0)] {
        let mut phase =
            PhaseSummary { start_s: 10.0, end_s: 60.0, saved_per_s: 6.0, ..Default::default() };
        phase.limit_rate_to_end(end_s);
        assert_eq!(phase.saved_per_s.round(), expected);
    }
}

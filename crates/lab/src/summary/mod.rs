//! `summary.json`: the result and the figures of a whole run.

mod phase;
mod stages;
mod table;

use anyhow::{Context, Result, ensure};
use serde::{Deserialize, Serialize};
use wulan_types::{Epoch, Micros, Policy, ProtocolKind, ReplicaId, SECOND, TipMode};

use crate::checker::witness::Witness;
use crate::checker::{CLOCK_TOLERANCE_MS, ViolationKind, check_witnesses};
use crate::host_summary::HostSummary;
use crate::records::{FaultRecord, RunDescription};
use crate::scenario::FaultTargets;
use crate::statistics::LoadStatistics;

pub use phase::PhaseSummary;
pub use stages::StageSummary;
pub use table::{format_milliseconds, format_table};

/// The result of a run. An infinite latency is `None`.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
pub struct Summary {
    pub scenario: String,
    pub policy: Policy,
    pub replicas: usize,
    pub terminals: u32,
    pub rate_scale: f64,
    pub packet_bytes: usize,
    pub simulated: bool,
    pub hosts: usize,
    pub check: CheckSummary,
    /// Departures from the scenario that are no fault of the cluster.
    pub warnings: Vec<String>,
    pub phases: Vec<PhaseSummary>,
    pub faults: Vec<FaultRecord>,
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub days: Vec<crate::records::DayRecord>,
    pub epochs: Vec<EpochSummary>,
    pub seconds: Vec<SecondSummary>,
    #[serde(default)]
    pub events: Vec<EventSummary>,
}

/// A change of leader, lane, configuration or conditions.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
pub struct EventSummary {
    /// Since the start of the first phase.
    pub time_s: f64,
    #[serde(flatten)]
    pub event: wulan_node::TimelineEvent,
}

/// The checker's result.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
pub struct CheckSummary {
    pub passed: bool,
    /// The receipts that were checked, those of retries included.
    pub requests_checked: u64,
    pub violations: Vec<String>,
    pub blocks_replayed: u64,
    /// The three fields below give the precision of the checks between hosts.
    pub clock_tolerance_ms: u32,
    pub header_prefix_bits: u32,
    pub order_stride_blocks: u64,
}

/// One epoch. Epochs before the first phase have a negative start.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
pub struct EpochSummary {
    pub epoch: Epoch,
    pub start_s: f64,
    pub protocol: ProtocolKind,
    pub leader: Option<ReplicaId>,
    pub tip_mode: Option<TipMode>,
    pub replication: Option<wulan_types::Replication>,
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub inactive_lanes: Vec<ReplicaId>,
    /// What the decision for this epoch knew of the previous one.
    pub conditions: Option<wulan_types::AgreedConditions>,
    pub blocks: u64,
    pub requests: u64,
    pub reason: String,
}

/// The requests that were due in one second, and the receipts that arrived in it.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
pub struct SecondSummary {
    pub offered: u64,
    pub receipts: u64,
    pub p50_ms: Option<f64>,
    pub p99_ms: Option<f64>,
    /// In the order of a phase's `stages`.
    #[serde(default)]
    pub stage_mean_ms: Vec<f64>,
}

impl SecondSummary {
    /// Returns one of this second's percentiles as a number, which is NaN without requests.
    pub fn get_plot_value(&self, latency_ms: Option<f64>) -> f64 {
        if self.offered == 0 { f64::NAN } else { latency_ms.unwrap_or(f64::INFINITY) }
    }
}

/// Converts microseconds to seconds.
pub fn convert_to_seconds(time: Micros) -> f64 {
    time as f64 / SECOND as f64
}

impl Summary {
    /// Merges the summaries of all hosts of one run, and checks them against each other.
    pub fn from_hosts(mut hosts: Vec<HostSummary>) -> Result<Self> {
        hosts.sort_by_key(|host| host.host_index);
        let first = hosts.first().context("there is no host summary")?;
        let run = first.run.clone();
        for pair in hosts.windows(2) {
            let (left, right) = (pair[0].host_index, pair[1].host_index);
            ensure!(left != right, "host {left} has two summaries");
            ensure!(
                pair[1].run == run && pair[1].cluster_id == first.cluster_id,
                "hosts {left} and {right} ran with different scenarios, options or start times"
            );
        }
        let missing_hosts: Vec<_> = (0..run.host_count)
            .filter(|&index| hosts.iter().all(|host| host.host_index != index))
            .collect();
        let mut statistics = LoadStatistics::default();
        let (mut witnesses, mut usage, mut faults) = (Vec::new(), Vec::new(), Vec::new());
        let mut days = Vec::new();
        for host in hosts {
            days.extend(host.observations.days);
            statistics.merge_statistics(&host.statistics);
            witnesses.push(host.witness);
            usage.extend(host.observations.usage);
            faults.extend(host.observations.faults);
        }
        faults.sort_by(|left, right| left.start_s.total_cmp(&right.start_s));
        let mut witness = check_witnesses(witnesses);
        crate::checker::check_feeds(&mut witness, &statistics.feeds);
        if !missing_hosts.is_empty() {
            witness.violations.add_violation(ViolationKind::IncompleteHistory, || {
                format!("hosts {missing_hosts:?} have no summary")
            });
        }
        let epochs = list_epochs(&run, &witness);
        let events = witness.epochs.values().flat_map(|epoch| epoch.events.iter().cloned());
        let events = events.map(|event| EventSummary {
            time_s: convert_to_seconds(event.time) - convert_to_seconds(run.started_at),
            event,
        });
        let mut summary = Self {
            events: events.collect(),
            scenario: run.scenario.name.clone(),
            policy: run.policy,
            replicas: run.scenario.replicas,
            terminals: run.scenario.terminals,
            rate_scale: run.rate_scale,
            packet_bytes: run.packet_bytes,
            simulated: run.is_simulated,
            hosts: run.host_count,
            check: summarize_check(&run, &witness),
            warnings: list_missed_leader_faults(&run, &faults),
            phases: phase::summarize_phases(&run.scenario, &statistics, &usage, &faults, &epochs),
            faults,
            days,
            epochs,
            seconds: list_seconds(&statistics),
        };
        if let Some(end_s) = summary.find_early_end_s() {
            summary.phases.iter_mut().for_each(|phase| phase.limit_rate_to_end(end_s));
        }
        summary.warnings.extend(summary.phases.iter().filter_map(describe_send_lag));
        Ok(summary)
    }

    /// Returns the end of the last second with a request, if a failure has ended the run early.
    pub fn find_early_end_s(&self) -> Option<f64> {
        let last_index =
            self.seconds.iter().rposition(|second| second.offered + second.receipts > 0);
        let second_count = last_index.map_or(0, |index| index + 1);
        (!self.check.passed && second_count < self.seconds.len()).then_some(second_count as f64)
    }

    /// Returns the number of refused and unanswered requests.
    pub fn count_unsaved_requests(&self) -> u64 {
        self.phases.iter().map(|phase| phase.refused + phase.unanswered).sum()
    }

    /// Returns the highest p99 of any phase.
    pub fn get_worst_p99_ms(&self) -> Option<f64> {
        find_worst_latency(self.phases.iter().map(|phase| phase.p99_ms))
    }
}

/// Latency counts from the due time, so it includes the load generator's own delay.
fn describe_send_lag(phase: &PhaseSummary) -> Option<String> {
    let (name, lag_ms) = (&phase.name, phase.send_lag_p99_ms);
    let limit_ms = (phase.p99_ms.unwrap_or(f64::INFINITY) / 10.0).clamp(10.0, 100.0);
    (lag_ms > limit_ms).then(|| format!("the load generator lagged by {lag_ms:.0} ms at p99 in phase {name}, which its latencies include"))
}

fn find_worst_latency(mut latencies: impl Iterator<Item = Option<f64>>) -> Option<f64> {
    latencies.try_fold(0.0, |worst, latency| Some(f64::max(worst, latency?)))
}

fn summarize_check(run: &RunDescription, witness: &Witness) -> CheckSummary {
    let violations = witness.violations.list_messages();
    CheckSummary {
        passed: violations.is_empty(),
        requests_checked: witness.receipt_count,
        violations,
        blocks_replayed: witness.replayed_height,
        clock_tolerance_ms: if run.host_count > 1 { CLOCK_TOLERANCE_MS } else { 0 },
        header_prefix_bits: witness.get_header_bits(),
        order_stride_blocks: witness.get_order_stride(),
    }
}

/// Hosts identify the leader independently, and may disagree if it changes at that moment.
fn list_missed_leader_faults(run: &RunDescription, records: &[FaultRecord]) -> Vec<String> {
    let faults = run.scenario.list_faults().into_iter();
    let faults = faults
        .filter(|scheduled| !run.is_simulated && scheduled.fault.replicas == FaultTargets::Leader);
    let warnings = faults.filter_map(|scheduled| {
        let (kind, start_s) = (scheduled.fault.kind, convert_to_seconds(scheduled.start));
        let hits = records.iter().filter(|record| (record.kind, record.start_s) == (kind, start_s));
        let ids: Vec<_> = hits.map(|record| record.replica).collect();
        (ids.len() != 1).then(|| format!("the leader's {kind} at {start_s} s hit replicas {ids:?}"))
    });
    warnings.collect()
}

fn list_epochs(run: &RunDescription, witness: &Witness) -> Vec<EpochSummary> {
    let epochs = witness.epochs.iter().map(|(&epoch, record)| {
        let decision = record.decision.as_ref();
        let default_reason = if epoch == 0 { "genesis" } else { "not recorded" };
        EpochSummary {
            epoch,
            start_s: (record.started_at as f64 - run.started_at as f64) / SECOND as f64,
            protocol: record.protocol,
            leader: record.leader,
            tip_mode: decision.map(|decision| decision.tip_mode),
            replication: decision.map(|decision| decision.replication),
            inactive_lanes: decision.map_or(Vec::new(), |decision| decision.inactive_lanes.clone()),
            conditions: decision.and_then(|decision| decision.conditions),
            blocks: record.block_count,
            requests: record.request_count,
            reason: decision.map_or(default_reason, |decision| &decision.reason).into(),
        }
    });
    epochs.collect()
}

fn list_seconds(statistics: &LoadStatistics) -> Vec<SecondSummary> {
    let traces = statistics.traces.group_by_second(statistics.seconds.len());
    let seconds = statistics.seconds.iter().zip(traces).map(|(second, traces)| SecondSummary {
        stage_mean_ms: stages::summarize_stages(traces).iter().map(|stage| stage.mean_ms).collect(),
        offered: second.latencies.offered,
        receipts: second.arrived_count,
        p50_ms: second.latencies.get_percentile_ms(0.5),
        p99_ms: second.latencies.get_percentile_ms(0.99),
    });
    seconds.collect()
}

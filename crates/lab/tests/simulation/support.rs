//! Plans for directed tests.

use wulan_lab::scenario::{Fault, FaultKind, FaultTargets, Scenario};
use wulan_lab::simulation::{Disruption, DisruptionKind, Plan, RunOutcome, Traffic, run_plan};
use wulan_types::{MILLISECOND, Micros, Policy, ReplicaId, SECOND};

/// Plans 100 requests a second on links with a round trip of 10 ms, and epochs of 100 ms.
pub fn create_plan(replica_count: usize, policy: Policy, duration: Micros) -> Plan {
    let duration_s = duration as f64 / SECOND as f64;
    let text = format!(
        "name = 'test'\nseed = 1\nreplicas = {replica_count}\nterminals = 28\naccounts = 100\nrequest_bytes = 200\n\
         [workload]\nretry_fraction = 0.1\nread_fraction = 0.1\n\
         [[phase]]\nname = 'load'\nduration_s = {duration_s}\nrate = 100\nrtt_ms = 10\njitter_ms = 2"
    );
    let mut plan = Plan::from_scenario(Scenario::parse_toml(&text).unwrap(), policy, 0);
    plan.noise.tick_us = MILLISECOND;
    plan.parameters.epoch_duration_us = 100 * MILLISECOND;
    plan.parameters.lane_closure_us = SECOND;
    plan
}

/// Returns a fault of `replicas`. A slow one has a delay of 150 ms.
pub fn create_fault(kind: FaultKind, replicas: &[ReplicaId]) -> DisruptionKind {
    let delay_ms = kind.has_delay().then_some(150.0);
    Fault { delay_ms, ..Fault::new(kind, FaultTargets::List(replicas.to_vec())) }.into()
}

pub fn create_partition(
    sources: &[ReplicaId],
    targets: &[ReplicaId],
    traffic: Traffic,
) -> DisruptionKind {
    DisruptionKind::Partition { sources: sources.to_vec(), targets: targets.to_vec(), traffic }
}

pub fn add_disruption(plan: &mut Plan, interval: std::ops::Range<Micros>, kind: DisruptionKind) {
    plan.disruptions.push(Disruption { start: interval.start, end: interval.end, kind });
}

/// Runs `plan`, and asserts that it passes the check and that every request is saved.
pub fn run_checked(plan: &Plan) -> RunOutcome {
    let outcome = run_plan(plan, false);
    let (summary, disruptions) = (&outcome.summary, &plan.disruptions);
    assert!(summary.check.passed, "{:?} with {disruptions:?}", summary.check.violations);
    assert_eq!(summary.phases[0].saved, summary.phases[0].offered, "with {disruptions:?}");
    outcome
}

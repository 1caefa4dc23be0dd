//! Records the status in the timeline: its figures as samples, and its changes as rows.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use wulan_replica::{MemberHealth, Problem, ReplicaState};
use wulan_types::{Micros, ReplicaId, SECOND};

use super::node_status::{LinkFault, NodeStatus};
use super::source::StatusSource;
use super::summary::describe_member;
use super::warnings::{HIGH_LATENCY, Warning, measure_uplink_queue};
use crate::activity::{EventKind, Gauges, TimelineEvent};
use crate::codes::get_code;

const OBSERVATION_INTERVAL: Duration = Duration::from_millis(200);

/// Under load, members pass through states that last for fewer observations.
const MIN_HEALTH_OBSERVATIONS: u32 = 5;

/// A change with its reason and suspects.
type Change = (String, String, Vec<ReplicaId>);

/// A member's fault, or `None` if it is healthy.
#[derive(Clone, Default)]
struct HealthRecord {
    listed: Option<String>,
    observed: Option<String>,
    observation_count: u32,
}

/// Runs until the process ends.
pub(crate) fn observe_status(source: &StatusSource) {
    let (mut previous, mut warnings) = (None, BTreeSet::new());
    let mut members = vec![HealthRecord::default(); source.genesis.members.len()];
    loop {
        std::thread::sleep(OBSERVATION_INTERVAL);
        let Some(status) = source.get_status() else { continue };
        source.activity.take_sample(read_gauges(&status));
        let p99_us = source.activity.list_samples(1).pop().and_then(|sample| sample.p99_us);
        let mut changes = list_warning_changes(&mut warnings, &status, p99_us);
        changes.extend(match &previous {
            Some(previous) => list_changes(previous, &status),
            None => vec![(
                "this replica starts".into(),
                format!("version {}", status.version),
                Vec::new(),
            )],
        });
        changes.extend(list_health_changes(&mut members, &status));
        changes.into_iter().for_each(|change| record_change(source, &status, change));
        previous = Some(status);
    }
}

/// Records the row of a planned stop, which may take less than one observation.
pub(crate) fn record_stop(source: &StatusSource) {
    if let Some(status) = source.get_status() {
        record_change(source, &status, ("this replica stops".into(), String::new(), Vec::new()));
    }
}

fn record_change(source: &StatusSource, status: &NodeStatus, (change, reason, suspects): Change) {
    let (time, epoch, protocol) = (status.time, status.replica.epoch, status.replica.protocol);
    let kind = EventKind::Local;
    let event = TimelineEvent { time, kind, height: 0, epoch, protocol, change, reason, suspects };
    source.activity.record_event(event);
}

fn read_gauges(status: &NodeStatus) -> Gauges {
    let links = status.links.iter().filter(|link| link.connected);
    let mut round_trips_us = Vec::from_iter(links.map(|link| link.round_trip_us));
    round_trips_us.sort_unstable();
    Gauges {
        sent_bytes_per_s: status.egress.sent_bytes_per_s,
        uplink_percent: status.egress.utilization_percent,
        uplink_queue_us: measure_uplink_queue(&status.links, &status.replica.members),
        cpu_permille: status.cpu_permille,
        sync_us: status.sync_us,
        median_round_trip_us: round_trips_us.get(round_trips_us.len() / 2).copied(),
        max_round_trip_us: round_trips_us.last().copied(),
        pending_request_count: status.replica.pending_request_count,
    }
}

fn list_health_changes(records: &mut [HealthRecord], status: &NodeStatus) -> Vec<Change> {
    let mut members_by_health = BTreeMap::<_, Vec<ReplicaId>>::new();
    for (index, record) in records.iter_mut().enumerate() {
        // The blocks give the rows of a member that is only late.
        let fault = describe_member(status, index).filter(|label| label != "late");
        if record.observed != fault {
            (record.observed, record.observation_count) = (fault.clone(), 0);
        }
        record.observation_count = record.observation_count.saturating_add(1);
        if record.observation_count >= MIN_HEALTH_OBSERVATIONS && record.listed != fault {
            record.listed.clone_from(&fault);
            let health = fault.unwrap_or("healthy".into());
            members_by_health.entry(health).or_default().push(index as ReplicaId);
        }
    }
    let groups = members_by_health.into_iter();
    groups
        .map(|(health, mut members)| {
            let names = join_names(status, &members);
            members.retain(|&member| is_member_down(status, member));
            (format!("health changes to {health}"), names, members)
        })
        .collect()
}

fn join_names(status: &NodeStatus, members: &[ReplicaId]) -> String {
    let names = members.iter().map(|&id| status.member_names[usize::from(id)].as_str());
    Vec::from_iter(names).join(", ")
}

/// `listed` has the warnings whose latest row says that they begin.
fn list_warning_changes(
    listed: &mut BTreeSet<Warning>,
    status: &NodeStatus,
    p99_us: Option<Micros>,
) -> Vec<Change> {
    let mut changes = Vec::new();
    for (warning, text) in status.warnings.iter().filter(|(warning, _)| listed.insert(**warning)) {
        changes.push((format!("{} begins here", get_code(warning)), text.clone(), Vec::new()));
    }
    // Without receipts there is no p99, which is no recovery while requests wait or cannot settle.
    let is_blocked = !status.replica.is_ready || status.replica.pending_request_count > 0;
    let is_latency_high = p99_us.map_or(is_blocked, |p99_us| p99_us >= HIGH_LATENCY);
    let has_ended = |warning: &Warning| {
        !(status.warnings.contains_key(warning)
            || (*warning == Warning::HighLatency && is_latency_high))
    };
    for warning in listed.extract_if(.., has_ended) {
        changes.push((format!("{} ends here", get_code(warning)), String::new(), Vec::new()));
    }
    changes
}

/// Returns whether the member `index` is silent, and no fault of this replica explains that.
fn is_member_down(status: &NodeStatus, index: ReplicaId) -> bool {
    status.replica.member_health[usize::from(index)] == MemberHealth::Silent
        && !status.is_isolated
        && status.pause_us.is_none()
        && status.replica.standing != ReplicaState::Starting
}

fn list_changes(previous: &NodeStatus, status: &NodeStatus) -> Vec<Change> {
    let mut changes = Vec::new();
    if let (Some(pause_us), None) = (previous.pause_us, status.pause_us) {
        let reason = format!("it did not run for {} s", pause_us / SECOND);
        changes.push(("this replica was paused".into(), reason, Vec::new()));
    }
    for (index, name) in status.member_names.iter().enumerate() {
        let has_forged = |status: &NodeStatus| {
            status.member_notes[index].link_fault == Some(LinkFault::InvalidSignature)
        };
        if has_forged(status) && !has_forged(previous) {
            let change = format!("the link to {name} is suspended");
            changes.push((change, "it sent an invalid signature".into(), vec![index as ReplicaId]));
        }
    }
    if previous.replica.problem != status.replica.problem {
        let state = if status.replica.is_ready { "ready" } else { "not ready" };
        changes.push((format!("this replica is {state}"), status.summary.clone(), Vec::new()));
        // A row's text becomes its suspects' mark, so the summary with the own warnings has none.
        let members = 0..status.member_names.len() as ReplicaId;
        let suspects = Vec::from_iter(members.filter(|&member| is_member_down(status, member)));
        if status.replica.problem == Some(Problem::Stalled) && !suspects.is_empty() {
            changes.push(("silent during a stall".into(), join_names(status, &suspects), suspects));
        }
    }
    changes
}

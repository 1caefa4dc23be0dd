//! Records the status in the timeline: its figures as samples, and its changes as rows.

use std::collections::BTreeMap;
use std::time::Duration;

use wulan_types::ReplicaId;

use super::node_status::{LinkFault, NodeStatus};
use super::source::StatusSource;
use super::summary::describe_member;
use super::warnings::measure_uplink_queue;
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
    let mut previous = None;
    let (mut members, mut change_count) = (Vec::new(), None);
    loop {
        std::thread::sleep(OBSERVATION_INTERVAL);
        let Some(status) = source.get_status() else { continue };
        source.activity.take_sample(read_gauges(&status));
        let mut changes = match &previous {
            Some(previous) => list_changes(previous, &status),
            None => vec![(
                "this replica starts".into(),
                format!("version {}", status.version),
                Vec::new(),
            )],
        };
        let count = status.replica.confirmed_change_count;
        if change_count.replace(count) != Some(count) {
            members = vec![HealthRecord::default(); status.replica.members.len()];
        }
        changes.extend(list_health_changes(&mut members, &status));
        for (change, reason, suspects) in changes {
            let (time, epoch, protocol) =
                (status.time, status.replica.epoch, status.replica.protocol);
            let kind = EventKind::Local;
            source.activity.record_event(TimelineEvent {
                time,
                kind,
                height: 0,
                epoch,
                protocol,
                change,
                reason,
                suspects,
            });
        }
        previous = Some(status);
    }
}

fn read_gauges(status: &NodeStatus) -> Gauges {
    let links = status.links.iter().filter(|link| link.connected);
    let mut round_trips_us = Vec::from_iter(links.map(|link| link.round_trip_us));
    round_trips_us.sort_unstable();
    Gauges {
        sent_bytes_per_s: status.egress.sent_bytes_per_s,
        uplink_percent: status.egress.utilization_percent,
        uplink_queue_us: measure_uplink_queue(
            &status.egress,
            &status.links,
            &status.replica.members,
        ),
        cpu_permille: status.cpu_permille,
        sync_us: status.sync_us,
        median_round_trip_us: round_trips_us.get(round_trips_us.len() / 2).copied(),
        max_round_trip_us: round_trips_us.last().copied(),
        pending_request_count: status.replica.pending_request_count,
    }
}

fn list_health_changes(records: &mut [HealthRecord], status: &NodeStatus) -> Vec<Change> {
    let mut names_by_health = BTreeMap::<_, Vec<&str>>::new();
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
            names_by_health.entry(health).or_default().push(&status.member_names[index]);
        }
    }
    let groups = names_by_health.into_iter();
    groups
        .map(|(health, names)| {
            (format!("health changes to {health}"), names.join(", "), Vec::new())
        })
        .collect()
}

fn list_changes(previous: &NodeStatus, status: &NodeStatus) -> Vec<Change> {
    let mut changes = Vec::new();
    for (warning, text) in &status.warnings {
        if !previous.warnings.contains_key(warning) {
            changes.push((format!("{} begins here", get_code(warning)), text.clone(), Vec::new()));
        }
    }
    for warning in previous.warnings.keys().filter(|warning| !status.warnings.contains_key(warning))
    {
        changes.push((format!("{} ends here", get_code(warning)), String::new(), Vec::new()));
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
    }
    changes
}

//! The health of a replica as one sentence, for `/ready`, `wulan status` and the dashboard.

use std::collections::BTreeMap;

use wulan_replica::{MemberHealth, Problem};
use wulan_types::{Micros, SECOND};

use super::node_status::{LinkFault, NodeStatus};
use super::warnings::Warning;
use crate::codes::get_code;

pub(crate) fn describe_health(status: &NodeStatus) -> String {
    let replica = &status.replica;
    let mut text = match (replica.problem, replica.pending_jump) {
        (Some(problem), _) => {
            format!("not ready ({}): {}", get_code(problem), describe_problem(problem, status))
        }
        (None, _) if replica.replica_id.is_none() => {
            "ready: it observes, and serves proved reads".into()
        }
        (None, Some(jump)) => format!(
            "ready: it votes; a terminal's clock must confirm that the clocks jumped by {}",
            format_duration(jump.size_us)
        ),
        (None, None) if status.warnings.contains_key(&Warning::Overloaded) => {
            "ready, but overloaded".into()
        }
        (None, None) => "ready: it votes, and requests settle".into(),
    };
    if let Some(pause_us) = status.pause_us.filter(|_| replica.problem != Some(Problem::Stalled)) {
        text += &format!("; this replica did not run for {}", format_duration(pause_us));
    }
    for warning in status.warnings.values() {
        text += &format!("; {warning}");
    }
    let mut names_by_health = BTreeMap::<_, Vec<&str>>::new();
    for (index, name) in status.member_names.iter().enumerate() {
        if let Some(health) = describe_member(status, index) {
            names_by_health.entry(health).or_default().push(name);
        }
    }
    for (name, member) in status.member_names.iter().zip(&replica.members) {
        if member.is_suspended {
            names_by_health.entry("suspended".into()).or_default().push(name);
        }
    }
    for (health, names) in names_by_health {
        text += &format!("; {health}: {}", names.join(", "));
    }
    let history = &status.history;
    for (count, description) in [
        (history.damaged_height_count, "damaged blocks"),
        (history.missing_height_count - history.damaged_height_count, "blocks to fetch"),
        (
            status.archive.as_ref().map_or(0, |own| own.count_incomplete_heights()),
            "blocks that the archive lacks",
        ),
    ] {
        if count > 0 {
            text += &format!("; {description}: {count}");
        }
    }
    if let Some(error) = status.archive.as_ref().and_then(|archive| archive.error.as_ref()) {
        text += &format!("; the archive fails: {error}");
    }
    if status.is_space_low {
        text += &format!("; disk space is low: {} MB free", status.free_bytes / 1_000_000);
        if let Some(seconds) = status.seconds_until_full {
            text += &format!(", full in {} h", seconds / 3_600);
        }
    }
    text
}

/// Returns the label of a member that is not healthy, with its likely cause.
pub(super) fn describe_member(status: &NodeStatus, index: usize) -> Option<String> {
    let (notes, health) = (&status.member_notes[index], status.replica.member_health[index]);
    let cause = match (notes.link_fault, health) {
        (Some(LinkFault::InvalidSignature), _) => " (each one suspends its link)",
        (_, MemberHealth::Healthy) if !notes.is_late => return None,
        (Some(LinkFault::UnresolvedName), _) => " (its name does not resolve)",
        (Some(LinkFault::RejectedHandshake), _)
            if status.replica.members[index].certified_height > 0 =>
        {
            " (a handshake was rejected; it has suspended this replica, or a key has changed)"
        }
        (Some(LinkFault::RejectedHandshake), _) => {
            " (a handshake was rejected; check its key and cluster id)"
        }
        (_, MemberHealth::BatchesLost) if !status.warnings.contains_key(&Warning::UplinkFull) => {
            " (the path may drop large packets)"
        }
        (_, MemberHealth::LinkBroken) => " (its status names the member that it cannot reach)",
        _ => "",
    };
    Some(notes.label.clone() + cause)
}

fn describe_stall(status: &NodeStatus) -> String {
    let duration = format_duration(status.stall_us);
    if let Some(pause_us) = status.pause_us {
        format!(
            "this replica did not run for {}, and has no block for {duration}; the others may be settling without it",
            format_duration(pause_us)
        )
    } else if status.is_isolated {
        format!(
            "this replica is isolated, with no block for {duration}; the members that it cannot reach may be settling without it"
        )
    } else if status.is_stall_start_unknown {
        format!(
            "the cluster has stalled for at least {duration}, and this replica lacks its last blocks"
        )
    } else {
        format!("the cluster has stalled, with no block for {duration}")
    }
}

fn describe_problem(problem: Problem, status: &NodeStatus) -> String {
    let replica = &status.replica;
    match problem {
        Problem::RetiredKey => {
            "the consortium has replaced its keys, so it needs the new replica.key".into()
        }
        Problem::Unconnected => {
            "it hears too few members; check that a quorum has added this node, and its links"
                .into()
        }
        Problem::Stopping => "it answers the submitted requests, and then exits".into(),
        Problem::UnknownKey => "it waits for the consortium to activate its new keys".into(),
        Problem::Starting => "it waits for a quorum of members, and for its first block".into(),
        Problem::Rejoining => {
            "its keys are new, or its disk was old, empty or damaged, so it may not vote yet".into()
        }
        Problem::CatchingUp => "it fetches the blocks that it missed".into(),
        Problem::DiskFull => "its disk is full, so it refuses requests".into(),
        Problem::LaneClosed => "its lane is closed, because its key signed two batches".into(),
        Problem::Stalled => describe_stall(status),
        Problem::BatchesLost => {
            "short messages arrive, but its batches do not reach a quorum".into()
        }
        Problem::LaneStalled => "blocks are certified, but they execute none of its batches".into(),
        Problem::ClockJump => format!(
            "most clocks are {} ahead of ledger time, after a jump or an outage, and no request \
            executes until that is confirmed or corrected",
            format_duration(replica.pending_jump.map_or(0, |jump| jump.size_us))
        ),
        Problem::ClockSkewed if replica.ledger_time == 0 => {
            "its clock differs from most members' clocks".into()
        }
        Problem::ClockSkewed => format!(
            "its clock is {} {} ledger time",
            format_duration(status.time.abs_diff(replica.ledger_time)),
            if status.time > replica.ledger_time { "ahead of" } else { "behind" }
        ),
    }
}

fn format_duration(duration: Micros) -> String {
    match duration / SECOND {
        seconds @ ..120 => format!("{seconds} s"),
        seconds @ ..7_200 => format!("{} min", seconds / 60),
        seconds @ ..172_800 => format!("{} h", seconds / 3_600),
        seconds => format!("{} days", seconds / 86_400),
    }
}

//! Prometheus metrics. `docs/operations.md` lists them.

use std::sync::atomic::AtomicU64;

use prometheus_client::metrics::counter::{ConstCounter, Counter};
use prometheus_client::metrics::family::Family;
use prometheus_client::metrics::gauge::{ConstGauge, Gauge};
use prometheus_client::registry::Registry;
use wulan_archive::ArchiveStatus;
use wulan_network::{EgressStatistics, PacketCounts};
use wulan_replica::{MemberHealth, MemberStatus, ReplicaState};
use wulan_types::{Micros, ProtocolKind, SECOND};

use crate::activity::{Activity, Label};
use crate::codes::get_code;
use crate::process::get_dropped_line_count;
use crate::status::NodeStatus;

/// Returns the OpenMetrics text. `status` is `None` during recovery.
pub(super) fn encode_metrics(status: Option<&NodeStatus>, activity: Option<&Activity>) -> String {
    let mut registry = Registry::with_prefix("wulan");
    let is_ready = status.is_some_and(|status| status.replica.is_ready);
    registry.register("ready", "Whether /ready succeeds", ConstGauge::new(i64::from(is_ready)));
    if let Some(activity) = activity {
        register_activity(&mut registry, activity);
    }
    if let Some(status) = status {
        register_status(&mut registry, status);
        register_members(&mut registry, status);
        register_egress(&mut registry, &status.egress);
        status.archive.iter().for_each(|archive| register_archive(&mut registry, archive));
    }
    let mut text = String::new();
    prometheus_client::encoding::text::encode(&mut text, &registry)
        .expect("a string accepts every write");
    text
}

fn convert_to_seconds(duration: Micros) -> f64 {
    duration as f64 / SECOND as f64
}

fn register_archive(registry: &mut Registry, archive: &ArchiveStatus) {
    for (name, help, value) in [
        (
            "archive_failing",
            "Whether the archive is down or reports an error",
            archive.error.is_some().into(),
        ),
        (
            "archive_pending_blocks",
            "Blocks that wait for their upload",
            archive.count_pending_heights(),
        ),
        (
            "archive_incomplete_blocks",
            "Blocks that the archive lacks, wholly or in part",
            archive.count_incomplete_heights(),
        ),
        (
            "archive_scrub_age_seconds",
            "Time since the archive's last finished scrub began",
            archive.scrub_age_s,
        ),
    ] {
        registry.register(name, help, ConstGauge::new(value as f64));
    }
    let damaged_segments = ConstCounter::new(archive.damaged_segment_count);
    registry.register("archive_damaged_segments", "Losses found in the archive", damaged_segments);
}

fn register_activity(registry: &mut Registry, activity: &Activity) {
    let counters = &activity.counters;
    for (name, help, counter) in [
        ("executed_requests", "Entries in certified blocks", &counters.executed_requests),
        ("protocol_switches", "Decisions that changed the protocol", &counters.protocol_switches),
        ("terminal_messages", "Requests and queries received", &counters.terminal_messages),
        ("evicted_connections", "Connections closed at the limit", &counters.evicted_connections),
        (
            "verified_signatures",
            "Signatures that the pools verified",
            &counters.verified_signatures,
        ),
        ("signature_groups", "Groups that the pools verified", &counters.signature_groups),
        ("core_turns", "Turns of the core thread", &counters.core_iterations),
        ("ticks", "Ticks that grouped messages into frames", &counters.ticks),
        ("core_events", "Events that the core thread handled", &counters.core_events),
        ("dropped_peer_messages", "Messages over a peer's limit", &counters.dropped_peer_messages),
        ("malformed_peer_messages", "Undecodable messages", &counters.malformed_peer_messages),
        ("peer_suspensions", "Links closed for an invalid signature", &counters.peer_suspensions),
        ("dropped_outputs", "Outputs dropped at a full queue", &counters.dropped_outputs),
    ] {
        registry.register(name, help, counter.clone());
    }
    let tick_seconds = ConstGauge::new(convert_to_seconds(counters.tick_interval_us.get() as u64));
    registry.register("tick_seconds", "Interval of the tick", tick_seconds);
    for (name, help, counter) in [
        ("core_busy_seconds", "Time that the core thread spent in turns", &counters.core_busy_us),
        (
            "executor_busy_seconds",
            "Time that the executor's thread spent in turns",
            &counters.executor_busy_us,
        ),
    ] {
        registry.register(name, help, ConstCounter::new(convert_to_seconds(counter.get())));
    }
    let dropped_lines = ConstCounter::new(get_dropped_line_count());
    registry.register("dropped_log_lines", "Lines that were not written", dropped_lines);
    let sent_bytes = counters.sent_message_bytes.clone();
    registry.register("sent_message_bytes", "Bytes of the messages to peers", sent_bytes);
    registry.register("refusals", "Refusals sent to terminals", counters.refusals.clone());
    registry.register(
        "receipt_latency_seconds",
        "Time from a request's creation, by its terminal's clock, to its receipt",
        activity.receipt_latency.clone(),
    );
    registry.register(
        "stage_seconds",
        "Time that a sample of this replica's requests spent in each stage",
        activity.stage_durations.clone(),
    );
}

fn register_status(registry: &mut Registry, status: &NodeStatus) {
    let replica = &status.replica;
    let is_voting = replica.standing == ReplicaState::Voting;
    let requested_bytes = status.requested_socket_buffer_bytes;
    let buffer_ratio =
        status.socket_buffer_bytes.map_or(1.0, |bytes| bytes as f64 / requested_bytes as f64);
    let history = &replica.history;
    let incomplete_count = history.missing_block_count + history.missing_share_count;
    let own_archived_height =
        replica.replica_id.map_or(0, |id| replica.members[usize::from(id)].archived_height);
    let jump_us = replica.pending_jump.map_or(0, |jump| jump.size_us);
    for (name, help, value) in [
        ("voting", "Whether the replica votes", f64::from(is_voting)),
        ("epoch", "The current epoch", replica.epoch as f64),
        ("leader", "The index of the current leader", f64::from(replica.leader)),
        ("executed_height", "The newest executed block", replica.executed_height as f64),
        ("certified_height", "The newest certified block", replica.certified_height as f64),
        ("snapshot_height", "The newest certified snapshot", replica.snapshot_height as f64),
        ("watermark_height", "The first block that members must store", history.watermark as f64),
        ("expired_height", "The last block beyond the retention", history.expired_height as f64),
        (
            "archived_height",
            "The last block in a quorum's archives",
            history.archived_height as f64,
        ),
        ("own_archived_height", "The last block in the own archive", own_archived_height as f64),
        ("closed_height", "The last block of a closed segment", history.closed_height as f64),
        ("retained_bytes", "History that counts against the quota", history.retained_bytes as f64),
        (
            "history_quota_bytes",
            "The agreed quota, or 0",
            history.retention.quota_bytes.unwrap_or(0) as f64,
        ),
        (
            "refused_banks",
            "Banks above their share of the quota",
            history.refused_banks.len() as f64,
        ),
        ("incomplete_blocks", "Required blocks to repair here", incomplete_count as f64),
        ("ledger_time_seconds", "Ledger time", convert_to_seconds(replica.ledger_time)),
        ("clock_jump_seconds", "Size of a pending clock jump", convert_to_seconds(jump_us)),
        ("stall_seconds", "Time without a block, unless idle", convert_to_seconds(status.stall_us)),
        ("fault_margin", "How many more members may become faulty", replica.fault_margin as f64),
        ("pending_requests", "Requests that await a receipt", replica.pending_request_count as f64),
        ("connections", "Open connections of terminals", status.connection_count as f64),
        (
            "cpu_ratio",
            "Utilisation of the CPU that it may use",
            f64::from(status.cpu_permille) / 1e3,
        ),
        ("sync_seconds", "Recent duration of a log sync", convert_to_seconds(status.sync_us)),
        ("stored_bytes", "Size of the stored history", status.stored_bytes as f64),
        ("socket_buffer_ratio", "Granted over requested UDP buffer size", buffer_ratio),
        ("disk_full", "Whether a full disk refuses work", f64::from(status.is_disk_full)),
        (
            "missing_blocks",
            "Blocks that the data directory lacks",
            status.history.missing_height_count as f64,
        ),
        (
            "damaged_blocks",
            "Missing blocks that were stored",
            status.history.damaged_height_count as f64,
        ),
        (
            "storage_failures",
            "Failed steps of sealing, pruning and the scrub since the start",
            status.history.failed_step_count as f64,
        ),
        ("disk_space_low", "Whether the disk will soon be full", f64::from(status.is_space_low)),
        ("disk_free_bytes", "Free space of the data directory", status.free_bytes as f64),
        (
            "disk_full_in_seconds",
            "Time until the disk is full, at its recent growth",
            status.seconds_until_full.map_or(f64::INFINITY, |seconds| seconds as f64),
        ),
        (
            "scrub_age_seconds",
            "Time within which all stored blocks were verified",
            status.history.scrub_age_s as f64,
        ),
        (
            "scrub_passes",
            "Passes of the scrub since the start",
            status.history.scrub_pass_count as f64,
        ),
    ] {
        registry.register(name, help, ConstGauge::new(value));
    }
    for (name, help, value) in [
        ("view_changes", "Leaders replaced after a timeout", replica.view_change_count),
        ("rollbacks", "Speculative executions undone", replica.rollback_count),
    ] {
        registry.register(name, help, ConstCounter::new(value));
    }
    let problems = replica.problem.map(|problem| (get_code(problem), 1.0));
    registry.register("problem", "Why /ready fails", create_family("problem", problems));
    let protocols =
        ProtocolKind::ALL.map(|protocol| (protocol, f64::from(protocol == replica.protocol)));
    registry.register(
        "protocol",
        "1 for the current protocol",
        create_family("protocol", protocols),
    );
}

fn register_egress(registry: &mut Registry, egress: &EgressStatistics) {
    let utilization = ConstGauge::new(f64::from(egress.utilization_percent) / 100.0);
    registry.register("egress_ratio", "Send rate of the links over their capacity", utilization);
    let PacketCounts { full, short, ack, parity, total } = egress.packet_counts;
    let quic = total.saturating_sub(full + short + ack + parity);
    let family = Family::<Label, Counter>::default();
    for (kind, count) in
        [("full", full), ("short", short), ("ack", ack), ("parity", parity), ("quic", quic)]
    {
        family.get_or_create(&[("kind", kind.into())]).inc_by(count);
    }
    registry.register("sent_packets", "UDP packets sent to members", family);
    let sockets = egress.sockets;
    let segment_count = ConstGauge::new(f64::from(sockets.max_segment_count));
    registry.register(
        "send_segments",
        "Most packets of one send; 1 without offload",
        segment_count,
    );
    for (name, help, count) in [
        (
            "blocked_sends",
            "Sends that waited for the interface's queue",
            sockets.blocked_send_count,
        ),
        ("failed_sends", "Sends whose packets were lost on this host", sockets.failed_send_count),
    ] {
        registry.register(name, help, ConstCounter::new(count));
    }
}

fn register_members(registry: &mut Registry, status: &NodeStatus) {
    let mut register_gauge = |name, help, get_value: &dyn Fn(&MemberStatus) -> f64| {
        let values = status.replica.members.iter().map(get_value).enumerate();
        registry.register(name, help, create_family("member", values));
    };
    register_gauge("member_lag_blocks", "Blocks behind this replica", &|member| {
        member.count_lag_blocks(status.replica.certified_height).map_or(f64::NAN, |lag| lag as f64)
    });
    register_gauge("member_round_trip_seconds", "Round trip of the link", &|member| {
        convert_to_seconds(member.link.round_trip_us)
    });
    register_gauge("member_loss_ratio", "Packet loss of the link", &|member| {
        f64::from(member.link.loss_ppm) / 1e6
    });
    register_gauge("member_offences", "Proven equivocations", &|member| {
        f64::from(member.offence_count)
    });
    register_gauge("member_clock_offset_seconds", "Clock minus the median clock", &|member| {
        member.clock_offset_us.map_or(f64::NAN, |offset| offset as f64 / SECOND as f64)
    });
    register_gauge("member_references", "Payment references that the bank holds", &|member| {
        (member.references.held_count + member.instant_references.held_count) as f64
    });
    register_gauge(
        "member_reference_ratio",
        "Utilisation of the fuller reference table, or of one key's share if that is higher",
        &|member| member.references.compute_ratio().max(member.instant_references.compute_ratio()),
    );
    let sizes = status.links.iter().map(|link| f64::from(link.packet_bytes)).enumerate();
    registry.register(
        "member_packet_bytes",
        "UDP payload that the path carries",
        create_family("member", sizes),
    );
    let members = status.replica.member_health.iter().enumerate();
    let values =
        members.clone().map(|(index, &health)| (index, f64::from(health == MemberHealth::Healthy)));
    registry.register(
        "member_healthy",
        "0 if it counts as a fault",
        create_family("member", values),
    );
    let family = Family::<[(&str, String); 2], Gauge>::default();
    for (index, health) in members {
        family.get_or_create(&[("member", index.to_string()), ("health", get_code(health))]).set(1);
    }
    registry.register("member_health", "1 for the member's current health", family);
}

fn create_family(
    label: &'static str,
    values: impl IntoIterator<Item = (impl ToString, f64)>,
) -> Family<Label, Gauge<f64, AtomicU64>> {
    let family = Family::<Label, Gauge<f64, AtomicU64>>::default();
    for (key, value) in values {
        family.get_or_create(&[(label, key.to_string())]).set(value);
    }
    family
}

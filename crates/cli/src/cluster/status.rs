//! `status`: the state of a running replica.

use std::net::SocketAddr;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use clap::Args;
use wulan_node::{Home, NodeConfig, NodeStatus, fetch_status};

use crate::output::{Exit, Printer, format_milliseconds, format_table, format_time};
use crate::payments::references::describe_usage;
use crate::terminal::parse_seconds;

const POLL_INTERVAL: Duration = Duration::from_millis(50);

#[derive(Args)]
pub struct StatusArguments {
    /// Take the operator address from the config in this directory
    #[arg(long, env = "WULAN_HOME", value_name = "DIRECTORY")]
    home: Option<PathBuf>,
    /// The replica's operator address [default: that of --home, or else 127.0.0.1:7402]
    #[arg(long, value_name = "IP:PORT")]
    address: Option<SocketAddr>,
    /// Wait up to this long for the replica to be ready, and fail if it is not
    #[arg(long, value_name = "SECONDS", value_parser = parse_seconds)]
    wait: Option<Duration>,
}

pub async fn run_status(arguments: StatusArguments, printer: Printer) -> Result<Exit> {
    let address = match (arguments.address, &arguments.home) {
        (Some(address), _) => address,
        (None, Some(directory)) => Home::read_config(directory)?.operator_listen_address,
        (None, None) => NodeConfig::default().operator_listen_address,
    };
    let status = match arguments.wait {
        Some(duration) => {
            wait_for_status(address, duration, |status| status.replica.is_ready).await?
        }
        None => fetch_status(address).await?,
    };
    if let (None, Some(directory)) = (arguments.address, &arguments.home) {
        check_identity(&status, address, directory)?;
    }
    printer.print_result(&status, &format_status(&status, address));
    Ok(Exit::Success)
}

/// Fails if another replica than that of `home_directory` has bound its operator `address`.
fn check_identity(status: &NodeStatus, address: SocketAddr, home_directory: &Path) -> Result<()> {
    let (_, genesis) = Home::read_public_files(home_directory)?;
    // Only the key file names the bank, and the caller may not be allowed to read it.
    let node_id = Home::open(home_directory).ok().map(|home| home.node_id);
    ensure!(
        status.cluster_id == genesis.compute_cluster_id()
            && node_id.is_none_or(|id| id == status.replica.node_id),
        "the replica of {} is not running: {} of cluster {} ({}) answers on its operator address {address}",
        home_directory.display(),
        describe_owner(status),
        status.cluster_name,
        status.cluster_id
    );
    Ok(())
}

/// Polls until `is_ready` accepts the status. The error after `timeout` names the problem.
pub async fn wait_for_status(
    address: SocketAddr,
    timeout: Duration,
    is_ready: fn(&NodeStatus) -> bool,
) -> Result<NodeStatus> {
    let started_at = Instant::now();
    loop {
        let result = fetch_status(address).await.and_then(|status| {
            ensure!(is_ready(&status), "{}", status.summary);
            Ok(status)
        });
        if result.is_ok() || started_at.elapsed() >= timeout {
            return result.with_context(|| format!("the wait timed out after {timeout:?}"));
        }
        tokio::time::sleep(POLL_INTERVAL).await;
    }
}

fn describe_socket_buffers(status: &NodeStatus) -> String {
    let requested = status.requested_socket_buffer_bytes;
    match status.socket_buffer_bytes {
        Some(granted) if granted < requested => format!(
            "{} of {} KiB for UDP; raise net.core.rmem_max and net.core.wmem_max",
            granted / 1_024,
            requested / 1_024
        ),
        _ => "as configured".into(),
    }
}

fn describe_owner(status: &NodeStatus) -> String {
    let replica = &status.replica;
    replica
        .replica_id
        .and(replica.bank)
        .map_or(format!("node {}", replica.node_id), |bank| format!("bank {bank}"))
}

fn format_status(status: &NodeStatus, address: SocketAddr) -> String {
    let replica = &status.replica;
    let own_index = replica.replica_id.map(usize::from);
    let get_name = |index: usize| status.member_names.get(index).cloned().unwrap_or_default();
    let members = replica.members.iter().zip(&status.member_notes).enumerate();
    let rows = members.map(|(index, (member, notes))| {
        [
            member.bank.to_string(),
            get_name(index),
            notes.label.clone(),
            member.supported_rules_version.to_string(),
            notes.lag_blocks.map_or(String::new(), |lag| lag.to_string()),
            format_milliseconds(member.link.round_trip_us),
            format!("{:.1}%", f64::from(member.link.loss_ppm) / 1e4),
            member
                .clock_offset_us
                .map_or(String::new(), |offset| format!("{:+.1} s", offset as f64 / 1e6)),
        ]
    });
    let is_outdated =
        own_index.is_none_or(|index| status.member_notes[index].lag_blocks != Some(0));
    let lines = [
        format!(
            "{} ({}) is {}",
            own_index.map_or("The observer".into(), get_name),
            describe_owner(status),
            status.summary
        ),
        format!(
            "  cluster    {} ({}), policy {}",
            status.cluster_name, status.cluster_id, status.policy
        ),
        format!(
            "  epoch      {}: {}, view {}, led by {}{}",
            replica.epoch,
            replica.protocol,
            replica.view,
            get_name(replica.leader.into()),
            if is_outdated { "; the cluster may be further" } else { "" }
        ),
        format!(
            "  height     {} {}; snapshot at {}",
            replica.certified_height,
            match replica.ledger_time {
                0 => "before ledger time starts".to_owned(),
                time => format!("at {}", format_time(time)),
            },
            replica.snapshot_height
        ),
        format!(
            "  rules      version {}{}",
            replica.rules_version,
            replica
                .pending_rules_version
                .map_or(String::new(), |version| format!(", {version} is pending"))
        ),
        format!("  retention  {}", replica.history.retention),
        format!("  history    {}", describe_history(&replica.history)),
        format!(
            "  faults     {} more tolerated, as of a scrub {} s ago",
            replica.fault_margin.max(0),
            replica.scrub_age_s
        ),
        format!(
            "  terminals  {} connected, {} requests pending",
            status.connection_count, replica.pending_request_count
        ),
        format!(
            "  disk       {} MB stored, sync in {}{}",
            status.stored_bytes / 1_000_000,
            format_milliseconds(status.sync_us),
            if status.is_disk_full { ", FULL" } else { "" }
        ),
        own_index.map(|index| &replica.members[index]).map_or(String::new(), |own| {
            format!(
                "  references {}\n  instant    {}",
                describe_usage(own.references),
                describe_usage(own.instant_references)
            )
        }),
        format!("  buffers    {}", describe_socket_buffers(status)),
        format!("  dashboard  http://{address}/\n"),
        format_table(
            ["Bank", "Name", "Health", "Rules", "Lag, blocks", "Round trip", "Loss", "Clock"],
            rows,
        ),
    ];
    let marks = status.member_notes.iter().enumerate().filter_map(|(index, notes)| {
        let mark = notes.mark.as_ref()?;
        Some(format!("{} was marked at {}: {}", get_name(index), format_time(mark.time), mark.text))
    });
    let bars = replica.barred_banks.iter().map(|own| {
        let approver = own.approver.map_or("nobody".into(), |key| key.to_string());
        format!("The admin key of bank {} is barred, and its approver is {approver}", own.bank)
    });
    let lines = lines.into_iter().filter(|line| !line.is_empty());
    Vec::from_iter(lines.chain(marks).chain(bars)).join("\n")
}

fn describe_history(history: &wulan_replica::HistoryStatus) -> String {
    fn describe_list(label: &str, items: &[impl ToString]) -> Option<String> {
        let items: Vec<_> = items.iter().map(ToString::to_string).collect();
        (!items.is_empty()).then(|| format!("\n             {label} {}", items.join(", ")))
    }
    let summary = format!(
        "from block {}; closed up to {}, archived by a quorum up to {}, expired up to {}",
        history.watermark, history.closed_height, history.archived_height, history.expired_height
    );
    let details = [
        describe_list("this replica has yet to repair blocks", &history.incomplete_heights),
        describe_list("the own archive is down, or lacks blocks", &history.unarchived_heights),
        describe_list("the consortium has excluded blocks", &history.excluded_heights),
        describe_list("the quota refuses banks", &history.refused_banks),
    ];
    std::iter::once(summary).chain(details.into_iter().flatten()).collect()
}

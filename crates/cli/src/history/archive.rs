//! `archive`: runs, creates, restores or describes a member's archive.

use std::ops::RangeInclusive;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use clap::{Args, Subcommand};
use rangemap::RangeInclusiveSet;
use serde::Serialize;
use wulan_archive::{ArchiveStatus, CheckDepth, LocalArchive};
use wulan_node::{Home, NodeConfig, create_archive, fetch_status, start_archive};
use wulan_replica::HistoryStatus;
use wulan_types::{Height, get_quorum};

use crate::output::{Exit, Printer};

const POLL_INTERVAL: Duration = Duration::from_millis(100);
const PROGRESS_INTERVAL: Duration = Duration::from_secs(10);
const UPLOAD_TIMEOUT: Duration = Duration::from_secs(2);
const RESTORE_UPLOAD_TIMEOUT: Duration = Duration::from_secs(30);
/// The most runs of heights in a line of text.
const MAX_PRINTED_RUNS: usize = 10;

#[derive(Args)]
pub struct ArchiveArguments {
    /// The replica's home directory
    #[arg(long = "home", env = "WULAN_HOME", value_name = "DIRECTORY", global = true)]
    home_directory: Option<PathBuf>,
    #[command(subcommand)]
    command: Option<ArchiveCommand>,
}

#[derive(Subcommand)]
enum ArchiveCommand {
    /// Make the configured location this member's archive; never overwrites
    Init,
    /// Fetch all that the archive lacks from the other members' archives, and list any gap
    Restore {
        /// First read and verify every archived file, instead of listing them
        #[arg(long)]
        verify: bool,
    },
    /// Show what the running archive holds and lacks
    Status,
}

pub fn run_archive(arguments: ArchiveArguments, printer: Printer) -> Result<Exit> {
    let home = arguments.home_directory.context("--home or WULAN_HOME is required")?;
    match arguments.command {
        None => wulan_node::run_archive(&home).map(|()| Exit::Success),
        Some(ArchiveCommand::Init) => {
            let store = create_archive(&home)?;
            let location = store.get_location();
            let text =
                format!("{location} is this member's archive. Run `wulan archive` to fill it.");
            printer.print_result(&serde_json::json!({ "location": location }), &text);
            Ok(Exit::Success)
        }
        Some(ArchiveCommand::Restore { verify }) => {
            let depth = if verify { CheckDepth::Contents } else { CheckDepth::Names };
            restore_archive(&home, depth, printer)
        }
        Some(ArchiveCommand::Status) => {
            let config = Home::read_config(&home)?;
            let status = fetch_settled_status(
                &LocalArchive::new(&config.archive.socket_file),
                UPLOAD_TIMEOUT,
            )?;
            let problem = (status.error.clone().or_else(|| describe_gaps(&status)))
                .or_else(|| describe_required_heights(&status, fetch_history(&config).as_ref()));
            Ok(print_status(&status, problem, printer))
        }
    }
}

/// Waits for the uploads below an archived height, since a later segment may finish first.
fn fetch_settled_status(archive: &LocalArchive, timeout: Duration) -> Result<ArchiveStatus> {
    let started_at = Instant::now();
    loop {
        let status = archive.fetch_status().context("`wulan archive` is not running")?;
        let status = status.ignore_ledger();
        let has_only_pending_gaps = describe_gaps(&status).is_some()
            && status.count_incomplete_heights() == 0
            && status.error.is_none();
        if !has_only_pending_gaps || started_at.elapsed() >= timeout {
            return Ok(status);
        }
        std::thread::sleep(POLL_INTERVAL);
    }
}

/// The running archive process does the work. Without one, this process takes its role.
fn restore_archive(home_directory: &Path, depth: CheckDepth, printer: Printer) -> Result<Exit> {
    let (config, genesis) = Home::read_public_files(home_directory)?;
    let _process = start_archive(home_directory)?;
    let archive = LocalArchive::new(&config.archive.socket_file);
    let (number, mut reported_at) = (archive.start_check(depth)?, Instant::now());
    let check = loop {
        std::thread::sleep(POLL_INTERVAL);
        let status =
            archive.fetch_status().context("repeat the command to continue the restore")?;
        let status = status.ignore_ledger();
        if let Some(check) = status.last_check.clone().filter(|check| check.number >= number) {
            break check;
        }
        if reported_at.elapsed() >= PROGRESS_INTERVAL {
            if !status.is_available {
                return Ok(print_status(&status, status.error.clone(), printer));
            }
            printer.print_note(&format!("Archived: {}", format_heights(&status.archived_heights)));
            reported_at = Instant::now();
        }
    };
    let status = fetch_settled_status(&archive, RESTORE_UPLOAD_TIMEOUT)?;
    // Among the archives of a quorum, a correct one has each pruned segment.
    let required_count = get_quorum(genesis.members.len()) - 1;
    let history = fetch_history(&config);
    let is_end_known = check.answered_peer_count as usize >= required_count
        || history.as_ref().is_some_and(|own| own.watermark <= get_last_height(&status) + 1);
    let unknown_end = (!is_end_known).then(|| format!(
        "later blocks may be missing: {} other archives answered, expected {required_count} or a ready replica that continues the archive",
        check.answered_peer_count
    ));
    let problem = check.error.or_else(|| describe_gaps(&status)).or(unknown_end);
    let problem = problem.or_else(|| describe_required_heights(&status, history.as_ref()));
    Ok(print_status(&status, problem, printer))
}

/// Returns `None` unless the member's replica is ready.
fn fetch_history(config: &NodeConfig) -> Option<HistoryStatus> {
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build().ok()?;
    let replica = runtime.block_on(fetch_status(config.operator_listen_address)).ok()?.replica;
    replica.is_ready.then_some(replica.history)
}

fn get_last_height(status: &ArchiveStatus) -> Height {
    status.archived_heights.last().map_or(0, |run| *run.end())
}

fn describe_gaps(status: &ArchiveStatus) -> Option<String> {
    let earlier = status.pending_heights.iter().filter(|run| *run.end() < get_last_height(status));
    let pending_count: usize = earlier.map(|run| run.clone().count()).sum();
    let count = status.count_incomplete_heights() + pending_count as u64;
    (count > 0).then(|| format!("{count} blocks are missing or incomplete"))
}

/// `start_height` hides a gap from the archive's own status, but the ledger may require its blocks.
fn describe_required_heights(
    status: &ArchiveStatus,
    history: Option<&HistoryStatus>,
) -> Option<String> {
    let runs = history?.unarchived_heights.iter().map(|range| range.get_heights());
    let mut lacking = RangeInclusiveSet::from_iter(runs);
    status.archived_heights.iter().for_each(|run| lacking.remove(run.clone()));
    let runs = Vec::from_iter(lacking);
    (!runs.is_empty()).then(|| format!("the ledger requires {}", format_heights(&runs)))
}

pub fn format_heights(runs: &[RangeInclusive<Height>]) -> String {
    let printed = runs.iter().take(MAX_PRINTED_RUNS);
    let text = Vec::from_iter(printed.map(|run| format!("{} to {}", run.start(), run.end())));
    match runs.len() {
        0 => "no heights".into(),
        1..=MAX_PRINTED_RUNS => format!("heights {}", text.join(", ")),
        count => format!("heights {}; --json lists all {count} ranges", text.join(", ")),
    }
}

fn print_status(archive: &ArchiveStatus, problem: Option<String>, printer: Printer) -> Exit {
    #[derive(Serialize)]
    struct StatusResult<'a> {
        status: &'a str,
        message: &'a str,
        #[serde(flatten)]
        archive: &'a ArchiveStatus,
    }
    let (status, exit, message) = match &problem {
        Some(problem) => ("incomplete", Exit::Unknown, problem.as_str()),
        None => ("complete", Exit::Success, "the archive has no gap"),
    };
    let mut text = format!("{status}: {message}");
    for (label, runs) in [
        ("archived", &archive.archived_heights),
        ("pending", &archive.pending_heights),
        ("missing", &archive.missing_heights),
        ("without share", &archive.heights_without_share),
        ("without remittances", &archive.heights_without_remittances),
    ] {
        if label == "archived" || !runs.is_empty() {
            text += &format!("\n  {label:<21}{}", format_heights(runs));
        }
    }
    text += &format!("\n  {:<21}{} s", "scrub age", archive.scrub_age_s);
    printer.print_result(&StatusResult { status, message, archive }, &text);
    exit
}

//! `wulan demo`: a minute of changing links and a misbehaving replica, sized for the machine.

use std::path::PathBuf;
use std::process::ExitCode;

use anyhow::Result;
use wulan_types::Policy;

use crate::report::publish_summary;
use crate::run::{HostOptions, ProcessOptions, RunArguments, count_cores, run_host};
use crate::scenario::{Scenario, ScenarioOptions};
use crate::summary::{EpochSummary, Summary, format_milliseconds, format_table};

const SCENARIO: &str = include_str!("../../../scenarios/demo.toml");
const MEMORY_PER_REPLICA_MB: u64 = 400;
/// The least cores for each replica count and its share of the scenario's rate and terminals.
const SIZES: [(usize, usize, f64); 5] =
    [(24, 31, 1.0), (12, 16, 0.8), (6, 10, 0.5), (4, 7, 0.4), (0, 4, 0.2)];

/// The arguments of `wulan demo`.
#[derive(Debug, Clone, clap::Args)]
pub struct DemoArguments {
    /// Receives summary.json, report.html and history/
    #[arg(long, value_name = "D", default_value = "runs/demo")]
    pub output_directory: PathBuf,
    /// The replica count [default: 31, or as many as the machine can hold]
    #[arg(long, value_name = "N")]
    pub replicas: Option<usize>,
    /// learned, model, forest, rotate or fixed:<protocol>[:full|:coded|:auto]
    #[arg(long, default_value_t = Policy::DEFAULT)]
    pub policy: Policy,
    /// The first port; replica R listens on the three from PORT + 3 R [default: free ports]
    #[arg(long, value_name = "PORT")]
    pub base_port: Option<u16>,
}

fn read_available_memory_mb() -> Option<u64> {
    let text = std::fs::read_to_string("/proc/meminfo").ok()?;
    let line = text.lines().find_map(|line| line.strip_prefix("MemAvailable:"))?;
    Some(line.split_whitespace().next()?.parse::<u64>().ok()? / 1_000)
}

/// Lists each change of protocol or replication mode, with the highest p99 of the two seconds
/// up to it and of the two seconds after it.
fn list_switches(summary: &Summary) -> Vec<Vec<String>> {
    let format_arm = |epoch: &EpochSummary| {
        format!("{}:{}", epoch.protocol, epoch.replication.unwrap_or_default())
    };
    let format_p99 = |first_second: usize| {
        let mut seconds = summary.seconds.iter().skip(first_second).take(2);
        format_milliseconds(
            seconds.try_fold(0.0, |highest: f64, second| Some(highest.max(second.p99_ms?))),
        )
    };
    let pairs =
        summary.epochs.windows(2).filter(|pair| format_arm(&pair[0]) != format_arm(&pair[1]));
    let rows = pairs.filter_map(|pair| {
        let time_s = pair[1].start_s;
        let phase =
            summary.phases.iter().find(|phase| (phase.start_s..phase.end_s).contains(&time_s))?;
        let second = time_s as usize;
        summary.seconds.get(second + 1)?;
        Some(vec![
            phase.name.clone(),
            format!("{time_s:.1}"),
            format_arm(&pair[0]),
            format_arm(&pair[1]),
            format_p99(second.saturating_sub(1)),
            format_p99(second + 1),
        ])
    });
    let header = ["phase", "at s", "from", "to", "before", "after"].map(String::from).to_vec();
    std::iter::once(header).chain(rows).collect()
}

/// Runs the demo.
pub fn run_demo(arguments: DemoArguments) -> Result<ExitCode> {
    let scenario = Scenario::parse_toml(SCENARIO)?;
    let (core_count, memory_mb) = (count_cores(), read_available_memory_mb().unwrap_or(u64::MAX));
    let fits_machine = |&(min_core_count, replica_count, _): &(usize, usize, f64)| {
        core_count >= min_core_count && memory_mb >= replica_count as u64 * MEMORY_PER_REPLICA_MB
    };
    let (_, fitting_count, scale) = SIZES.into_iter().find(fits_machine).unwrap_or(SIZES[4]);
    if arguments.replicas.is_none() && fitting_count < scenario.replicas {
        println!(
            "{} replicas need {} cores and {} MB of free memory. This machine has {core_count} cores, so the demo runs {fitting_count}.",
            scenario.replicas,
            SIZES[0].0,
            scenario.replicas as u64 * MEMORY_PER_REPLICA_MB
        );
    }
    let replica_count = arguments.replicas.unwrap_or(fitting_count);
    let terminal_count = (f64::from(scenario.terminals) * scale) as u32;
    println!(
        "Starting {replica_count} replicas and {terminal_count} terminals with policy {}. The run takes {} s.",
        arguments.policy,
        crate::summary::convert_to_seconds(scenario.get_duration())
    );
    let run_arguments = RunArguments {
        scenario: PathBuf::new(),
        output_directory: arguments.output_directory,
        scenario_options: ScenarioOptions {
            policy: arguments.policy,
            rate_scale: scale,
            replicas: Some(replica_count),
            terminals: Some(terminal_count),
        },
        process_options: ProcessOptions { retention_s: Some(20), ..Default::default() },
        host_options: HostOptions { base_port: arguments.base_port, ..HostOptions::default() },
    };
    let host = run_host(&run_arguments, scenario, true)?;
    let summary = Summary::from_hosts(vec![host])?;
    println!("\nSwitches, with p99 in ms\n{}", format_table(&list_switches(&summary)));
    publish_summary(&summary, &run_arguments.output_directory)
}

//! `lab run`: a scenario with real processes.
//!
//! Every host runs the same command and runs its own part of the timeline by its own clock.
//! There is no coordinator.

mod arguments;
mod back_office;
mod child;
mod files;
mod load_process;
mod merge;
mod mirror;
mod placement;
mod plan;
mod progress;
mod replica;
mod timeline;
mod usage;

use std::fs::File;
use std::io::{BufReader, IsTerminal};
use std::process::ExitCode;
use std::sync::Arc;

use anyhow::{Context, Result, bail, ensure};
use tokio::task::JoinSet;
use wulan_node::history::read_history;
use wulan_node::{TerminationSignals, get_unix_time};
use wulan_types::{Micros, ReplicaId, SECOND};

use crate::host_summary::{HostSummary, MAX_HOST_SUMMARY_BYTES};
use crate::records::{Observations, RecordStream, ReplicaHistory, read_request_records};
use crate::report::{publish_summary, write_output};
use crate::scenario::Scenario;
use crate::summary::Summary;
use load_process::{RECORD_EXTENSION, plan_load, supervise_load};
use plan::{Plan, get_host_summary_name};
use timeline::Timeline;

pub use arguments::{HostOptions, ProcessOptions, RunArguments};
pub use child::set_death_signal;
pub use merge::{ReportArguments, run_report};
pub use placement::{check_free_ports, create_port_range, is_port_free};
pub(crate) use plan::count_cores;

/// How much of the logs a host with a separate history directory copies to its output directory.
const COPIED_LOG_BYTES: u64 = 400_000;

/// What is known when all processes have stopped.
struct RunRecord {
    started_at: Micros,
    honest_replicas: Vec<ReplicaId>,
    observations: Observations,
}

/// Runs `lab run`.
pub fn run_scenario(arguments: &RunArguments) -> Result<ExitCode> {
    let scenario = Scenario::read_file(&arguments.scenario)?;
    let host = run_host(arguments, scenario, std::io::stdout().is_terminal())?;
    if host.run.host_count == 1 {
        return publish_summary(&Summary::from_hosts(vec![host])?, &arguments.output_directory);
    }
    let violations = host.witness.violations.list_messages();
    violations.iter().for_each(|violation| println!("VIOLATION {violation}"));
    let path = arguments.output_directory.join(get_host_summary_name(host.host_index));
    println!("wrote {}; `wulan lab report` checks it against the other hosts", path.display());
    let result = if violations.is_empty() { "passed" } else { "failed" };
    println!(
        "host={} receipts={} host_check={result}",
        host.host_index, host.witness.receipt_count
    );
    Ok(if violations.is_empty() { ExitCode::SUCCESS } else { ExitCode::FAILURE })
}

/// Runs this host's part of `scenario`, checks its history, and writes its host summary.
pub fn run_host(
    arguments: &RunArguments,
    scenario: Scenario,
    shows_progress: bool,
) -> Result<HostSummary> {
    let plan = Arc::new(Plan::new(arguments, scenario)?);
    if let Some(start) = plan.get_agreed_start().filter(|_| !plan.is_resumed()) {
        let now = get_unix_time();
        ensure!(
            start > now,
            "--start-at was {} s ago; --resume continues a run",
            (now - start) / SECOND
        );
    }
    wulan_node::raise_file_limit();
    let _lock = plan.prepare_directories()?;
    // Children are tied to the thread that spawns them, so all tasks run on this one.
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
    let result = runtime.block_on(async {
        let mut signals = TerminationSignals::install_handlers()?;
        let run_record = run_processes(&plan, shows_progress, &mut signals).await?;
        let plan = plan.clone();
        tokio::select! {
            summary = tokio::task::spawn_blocking(move || check_history(&plan, run_record)) => summary?,
            () = signals.wait_for_signal() => bail!("interrupted during the check"),
        }
    });
    runtime.shutdown_background();
    copy_logs(&plan)?;
    // An interrupted host of a larger run may be resumed.
    let may_resume = result.is_err() && plan.get_agreed_start().is_some();
    if !arguments.process_options.keep_data && !may_resume {
        files::remove_directory(&plan.work_directory)?;
    }
    result
}

/// Returns after every process has ended. The first failure ends the run.
async fn run_processes(
    plan: &Arc<Plan>,
    shows_progress: bool,
    signals: &mut TerminationSignals,
) -> Result<RunRecord> {
    let mut tasks = JoinSet::new();
    let mut timeline = Timeline::new(plan.clone(), &mut tasks);
    let (schedule, progress) = (timeline.load_schedule.subscribe(), timeline.load_progress.clone());
    let load_plans = plan_load(plan);
    let load_process_count = load_plans.len();
    for (index, load_plan) in load_plans.into_iter().enumerate() {
        tasks.spawn(supervise_load(
            plan.clone(),
            index,
            load_plan,
            schedule.clone(),
            progress.clone(),
        ));
    }
    let (idle_sender, back_office_idle) = tokio::sync::watch::channel(());
    if plan.scenario.back_office.is_some() {
        tasks.spawn(back_office::supervise_back_office(
            plan.clone(),
            schedule.clone(),
            idle_sender,
        ));
    } else {
        tasks.spawn(back_office::supervise_changes(plan.clone(), schedule.clone(), idle_sender));
    }
    let printer = shows_progress.then(|| {
        let statuses = timeline.statuses.clone();
        tokio::spawn(progress::print_progress(plan.clone(), statuses, schedule.clone(), progress))
    });
    let mut observations = Observations::default();
    let wait_for_failure = async {
        while observations.failures.is_empty() {
            observations
                .merge_observations(tasks.join_next().await?.expect("a supervisor does not panic"));
        }
        Some(())
    };
    let result = tokio::select! {
        biased;
        Some(()) = wait_for_failure => Ok(()),
        result = timeline.run_timeline(load_process_count, back_office_idle) => result,
        () = signals.wait_for_signal() => Err(anyhow::anyhow!("interrupted")),
    };
    printer.inspect(|printer| printer.abort());
    let honest_replicas = timeline.list_honest_replicas();
    drop(timeline);
    tasks.join_all().await.into_iter().for_each(|other| observations.merge_observations(other));
    result?;
    let started_at =
        schedule.borrow().started_at.with_context(|| observations.failures.join("\n"))?;
    Ok(RunRecord { started_at, honest_replicas, observations })
}

fn check_history(plan: &Plan, run_record: RunRecord) -> Result<HostSummary> {
    let run = plan.describe_run(run_record.started_at);
    write_output(&plan.get_host_directory(), "run.json", serde_json::to_vec_pretty(&run)?)?;
    let replicas = run_record.honest_replicas.into_iter().map(|replica_id| ReplicaHistory {
        replica_id,
        blocks: Box::new(read_history(plan.get_block_file(replica_id))),
    });
    let mut requests = Vec::<RecordStream<_>>::new();
    for path in plan.list_host_files(RECORD_EXTENSION)? {
        let file = File::open(&path).with_context(|| format!("cannot open {}", path.display()))?;
        requests.push(Box::new(read_request_records(BufReader::with_capacity(1 << 18, file))));
    }
    let host_index = plan.placement.host_index;
    let mut summary = HostSummary::new(
        &run,
        &plan.genesis,
        host_index,
        replicas.collect(),
        requests,
        run_record.observations,
    );
    for path in plan.list_host_files(crate::load::plan::FEED_EXTENSION)? {
        summary.statistics.feeds.append(&mut serde_json::from_slice(&std::fs::read(path)?)?);
    }
    for replica_id in plan.placement.list_local_replicas() {
        // A replica that never started has no file.
        if let Ok(file) = File::open(plan.get_trace_file(replica_id)) {
            summary.statistics.traces.read_traces(BufReader::new(file));
        }
    }
    let bytes = summary.encode_within(MAX_HOST_SUMMARY_BYTES)?;
    write_output(&plan.arguments.output_directory, &get_host_summary_name(host_index), bytes)?;
    Ok(summary)
}

/// Keeps the output directory useful for diagnosis, and small, when the history is elsewhere.
fn copy_logs(plan: &Plan) -> Result<()> {
    if plan.arguments.process_options.history_directory.is_some() {
        let paths = plan.list_host_files("log")?;
        for path in &paths {
            let tail = files::read_tail(path, COPIED_LOG_BYTES / paths.len() as u64)?;
            let name = path.file_name().unwrap_or_default().to_string_lossy();
            write_output(&plan.arguments.output_directory.join("logs"), &name, tail)?;
        }
    }
    Ok(())
}

//! Starts and measures this host's load processes.

use std::sync::Arc;

use anyhow::{Context, Result};
use tokio::io::{AsyncBufReadExt, AsyncWriteExt, BufReader};
use tokio::sync::watch;
use wulan_node::get_unix_time;
use wulan_types::{Micros, get_fault_bound};

use super::child::Child;
use super::plan::{Plan, count_cores};
use super::replica::SAMPLE_INTERVAL;
use super::usage::UsageMeter;
use crate::load::plan::{LoadMessage, LoadPlan};
use crate::records::Observations;
use crate::statistics::Latencies;

pub(super) const RECORD_EXTENSION: &str = "requests";
/// The files of a terminal in a connection group of 1.25 times the replica count.
const GROUPED_FILE_COUNT: usize = 2;
/// A request costs up to 150 µs on a virtual machine, and a backlog's receipts arrive at twice the
/// mean rate. More threads would each wake up for fewer requests, which costs up to 40% more CPU.
const MAX_RATE_PER_THREAD: f64 = 2_500.0;
/// Beside replicas, a thread handles requests in groups, which halves their cost.
const MAX_RATE_PER_PRIORITIZED_THREAD: f64 = 6_000.0;

/// What the timeline tells the load processes.
#[derive(Debug, Clone, Copy, Default)]
pub(super) struct LoadSchedule {
    pub started_at: Option<Micros>,
    pub phase_index: Option<usize>,
}

/// What all load processes of this host have reported.
#[derive(Debug, Default)]
pub(super) struct LoadProgress {
    pub connected_count: usize,
    pub finished_count: usize,
    /// The requests that ended since a reader last took this value.
    pub latencies: Latencies,
}

/// Splits this host's terminals into processes and threads.
pub(super) fn plan_load(plan: &Plan) -> Vec<LoadPlan> {
    let terminals = plan.placement.list_local_terminals(&plan.workload);
    if terminals.is_empty() {
        return Vec::new();
    }
    let file_limit = usize::try_from(wulan_node::raise_file_limit()).unwrap_or(usize::MAX);
    let replica_count = plan.scenario.replicas;
    // A terminal has three connections, or f + 1 while it searches, and one more that it no longer needs.
    let ungrouped_file_count = GROUPED_FILE_COUNT + get_fault_bound(replica_count).max(2);
    let count_processes =
        |file_count: usize| terminals.len().div_ceil((file_limit / file_count).max(1));
    let has_replicas = !plan.placement.list_local_replicas().is_empty();
    // Each process verifies every block's signatures, which would take CPU from local replicas.
    let is_grouped = has_replicas && count_processes(ungrouped_file_count) > 1;
    let connection_group_size = if is_grouped { replica_count * 5 / 4 } else { 1 };
    let process_count =
        count_processes(if is_grouped { GROUPED_FILE_COUNT } else { ungrouped_file_count });
    let (thread_rate, max_thread_count) = match has_replicas && plan.prioritizes_load() {
        true => (MAX_RATE_PER_PRIORITIZED_THREAD, count_cores().div_ceil(2)),
        false => (MAX_RATE_PER_THREAD, count_cores()),
    };
    // A payment in two phases has a second receipt.
    let receipt_rate = plan.compute_peak_rate() * (1.0 + plan.scenario.workload.two_phase_fraction);
    let thread_count = ((receipt_rate / thread_rate).ceil() as usize).clamp(1, max_thread_count);
    let threads_per_process = thread_count.div_ceil(process_count);
    // Every thread gets a share of each large bank, so one replica's failover saturates none.
    let mut threads = vec![Vec::new(); process_count * threads_per_process];
    let gateway_threads =
        plan.workload.distribute_gateways(terminals.iter().copied(), threads.len());
    for (group, index) in terminals.chunks(connection_group_size).zip((0..threads.len()).cycle()) {
        for &terminal in group {
            threads[gateway_threads.get(&terminal).copied().unwrap_or(index)].push(terminal);
        }
    }
    threads.retain(|terminals| !terminals.is_empty());
    // A resumed host would have to read its feeds from the start, which may be pruned.
    // A payee finds its reservations in its feed.
    let mix = &plan.scenario.workload;
    let follows_feeds = (mix.follows_feeds || mix.has_two_phase_payments()) && !plan.is_resumed();
    let is_first_of_bank = |&terminal: &u32| {
        terminal == 0 || plan.workload.get_bank(terminal - 1) != plan.workload.get_bank(terminal)
    };
    let plans = threads.chunks(threads_per_process).enumerate().map(|(index, threads)| {
        // The time keeps a resumed run from appending to a file with a torn tail.
        let file_name = format!("load-{index}-{}.{RECORD_EXTENSION}", get_unix_time());
        LoadPlan {
            scenario: plan.scenario.clone(),
            genesis_file: plan.get_genesis_file(),
            record_file: plan.get_host_directory().join(file_name),
            terminals: threads.to_vec(),
            feed_terminals: threads
                .concat()
                .into_iter()
                .filter(|own| follows_feeds && is_first_of_bank(own))
                .collect(),
            connection_group_size,
            shares_host: has_replicas,
            emulates_links: !plan.arguments.process_options.no_emulation,
            is_resumed: plan.is_resumed(),
            drain_deadline: plan.get_drain_deadline(),
        }
    });
    plans.collect()
}

/// Runs one load process until it is done, or until `schedule` closes.
pub(super) async fn supervise_load(
    plan: Arc<Plan>,
    index: usize,
    load_plan: LoadPlan,
    schedule: watch::Receiver<LoadSchedule>,
    progress: watch::Sender<LoadProgress>,
) -> Observations {
    let mut meter = UsageMeter::new(None);
    let run_process = async {
        let name = format!("load-{index}");
        let plan_file = plan.work_directory.join(format!("{name}.json"));
        super::files::replace_json(&plan_file, &load_plan)?;
        let arguments = ["lab".as_ref(), "load".as_ref(), plan_file.as_os_str()];
        let mut child = Child::spawn_process(&name, &plan.get_host_directory(), &arguments, true)?;
        let result = follow_process(&mut child, &mut meter, schedule, &progress).await;
        result.and(child.stop_process().await)
    };
    let failures = run_process.await.err().map(|error| format!("{error:#}")).into_iter().collect();
    progress.send_modify(|progress| progress.finished_count += 1);
    Observations { usage: meter.list_usage(), failures, ..Observations::default() }
}

async fn follow_process(
    child: &mut Child,
    meter: &mut UsageMeter,
    mut schedule: watch::Receiver<LoadSchedule>,
    progress: &watch::Sender<LoadProgress>,
) -> Result<()> {
    let mut input = child.process.stdin.take();
    let output = child.process.stdout.take().context("the load process has no pipe")?;
    let mut lines = BufReader::new(output).lines();
    let mut sample_timer = tokio::time::interval(SAMPLE_INTERVAL);
    loop {
        tokio::select! {
            line = lines.next_line() => match line?.as_deref().map(serde_json::from_str).transpose()? {
                Some(LoadMessage::Connected) => progress.send_modify(|progress| progress.connected_count += 1),
                Some(LoadMessage::Progress(latencies)) => {
                    progress.send_modify(|progress| progress.latencies.merge_latencies(&latencies));
                }
                None => break,
            },
            result = schedule.changed() => {
                if result.is_err() {
                    return Ok(());
                }
                let LoadSchedule { started_at, phase_index } = *schedule.borrow();
                meter.set_phase(child.process.id(), phase_index);
                if let Some(started_at) = started_at && let Some(mut input) = input.take() {
                    // If the process has gone, its exit status says why.
                    input.write_all(format!("{started_at}\n").as_bytes()).await.ok();
                }
            }
            _ = sample_timer.tick() => drop(meter.sample_process(child.process.id())),
        }
    }
    meter.sample_process(child.process.id());
    let status = child.process.wait().await?;
    if status.success() { Ok(()) } else { Err(child.describe_exit(status)) }
}

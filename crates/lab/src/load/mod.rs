//! The open-loop load process. Each thread owns its terminals and runs its own event loop.
//!
//! The process connects its terminals and prints [`LoadMessage::Connected`]. It then reads the
//! start time from its standard input, and exits when every request has ended.

mod follower;
pub(crate) mod plan;
mod worker;

use std::fs::OpenOptions;
use std::io::{BufWriter, Write};
use std::path::Path;
use std::sync::{Arc, OnceLock, mpsc};
use std::time::Duration;

use anyhow::{Context, Result, anyhow};
use borsh::BorshSerialize;
use wulan_client::Cluster;
use wulan_types::Micros;

use self::plan::{FEED_EXTENSION, LoadMessage, LoadPlan};
use crate::records::RequestRecord;
use crate::statistics::{Latencies, get_saved_latency};
use crate::workload::Workload;
use worker::{Shared, run_worker};

const WRITE_INTERVAL: Duration = Duration::from_millis(100);

fn print_message(message: &LoadMessage) -> Result<()> {
    Ok(writeln!(std::io::stdout(), "{}", serde_json::to_string(message)?)?)
}

/// Runs the plan in `plan_file` to its end.
pub fn run_load(plan_file: &Path) -> Result<()> {
    wulan_node::raise_file_limit();
    let plan: LoadPlan = serde_json::from_slice(&std::fs::read(plan_file)?)?;
    let genesis = Arc::new(wulan_node::read_genesis_file(&plan.genesis_file)?);
    let shared =
        Arc::new(Shared::new(&plan, Workload::new(&plan.scenario), Cluster::new(genesis)?));
    let (connected_sender, connected_receiver) = mpsc::channel();
    let (record_sender, record_receiver) = mpsc::channel();
    let mut threads = Vec::new();
    for terminals in plan.terminals {
        let (shared, connected, records) =
            (shared.clone(), connected_sender.clone(), record_sender.clone());
        let thread = std::thread::Builder::new().name("load".into());
        threads.push(thread.spawn(move || run_worker(shared, terminals, connected, records))?);
    }
    drop((connected_sender, record_sender));
    // No message is sent: the channel closes when every worker has connected.
    connected_receiver.recv().ok();
    print_message(&LoadMessage::Connected)?;
    read_start_time(&shared.started_at)?;
    let (load_sender, load_end) = tokio::sync::watch::channel(());
    let feed_file = plan.record_file.with_extension(FEED_EXTENSION);
    if !plan.feed_terminals.is_empty() {
        threads.push(std::thread::Builder::new().name("feed".into()).spawn(move || {
            let feeds = follower::follow_feeds(&shared, &plan.feed_terminals, load_end)?;
            Ok(std::fs::write(feed_file, serde_json::to_vec(&feeds)?)?)
        })?);
    }
    write_records(&plan.record_file, &record_receiver)
        .with_context(|| format!("cannot write {}", plan.record_file.display()))?;
    drop(load_sender);
    threads
        .into_iter()
        .try_for_each(|thread| thread.join().map_err(|_| anyhow!("a load thread panicked"))?)
}

fn read_start_time(started_at: &OnceLock<Micros>) -> Result<()> {
    let mut line = String::new();
    std::io::stdin().read_line(&mut line)?;
    let time = line.trim().parse().context("expected the start time on standard input")?;
    started_at.get_or_init(|| time);
    Ok(())
}

/// Polls, so that a record costs its worker no wake-up and a slow disk delays no request.
fn write_records(path: &Path, records: &mpsc::Receiver<RequestRecord>) -> Result<()> {
    let file = OpenOptions::new().write(true).create_new(true).open(path)?;
    let mut writer = BufWriter::with_capacity(1 << 20, file);
    loop {
        std::thread::sleep(WRITE_INTERVAL);
        let mut latencies = Latencies::default();
        let end = loop {
            let record = match records.try_recv() {
                Ok(record) => record,
                Err(end) => break end,
            };
            record.serialize(&mut writer)?;
            if !record.is_retry {
                latencies.count_request(get_saved_latency(&record));
            }
        };
        writer.flush()?;
        print_message(&LoadMessage::Progress(latencies))?;
        if end == mpsc::TryRecvError::Disconnected {
            return Ok(());
        }
    }
}

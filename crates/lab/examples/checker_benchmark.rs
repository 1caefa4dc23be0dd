//! Times the checker on a synthetic history, and shows the size of the host summary.
//!
//! `cargo run --release -p wulan-lab --example checker_benchmark -- RATE DURATION_S BLOCKS_PER_S`

use std::fs::File;
use std::io::{BufReader, BufWriter, Write};
use std::path::Path;
use std::time::Instant;

use anyhow::{Result, bail, ensure};
use rand::RngExt;
use wulan_lab::host_summary::{HostSummary, MAX_HOST_SUMMARY_BYTES};
use wulan_lab::records::*;
use wulan_lab::scenario::{Rate, Scenario};
use wulan_lab::summary::Summary;
use wulan_lab::workload::Workload;
use wulan_types::testing::{HashScheme, create_header};
use wulan_types::*;

const LOAD_PROCESS_COUNT: usize = 4;

fn write_history(
    directory: &Path,
    workload: &std::sync::Arc<Workload>,
    genesis: &Genesis,
    block_interval: Micros,
) -> Result<()> {
    let create_file = |name: String| File::create(directory.join(name)).map(BufWriter::new);
    let mut block_file = create_file("blocks".into())?;
    let request_files = (0..LOAD_PROCESS_COUNT).map(|index| create_file(index.to_string()));
    let mut request_files = request_files.collect::<Result<Vec<_>, _>>()?;
    let keys: Vec<_> = genesis.members.iter().flat_map(|member| &member.terminals).collect();
    // Arrivals may share a microsecond, but their ids must differ.
    let mut created_at = 0;
    let arrivals = workload.create_arrivals((0..keys.len() as u32).collect()).map(|arrival| {
        created_at = arrival.due.max(created_at + 1);
        (arrival, created_at)
    });
    let mut arrivals = arrivals.peekable();
    let cluster_id = genesis.compute_cluster_id();
    let mut parent = cluster_id;
    for height in 1..=workload.get_scenario().get_duration().div_ceil(block_interval) {
        let time = height * block_interval;
        let block: Vec<_> =
            std::iter::from_fn(|| arrivals.next_if(|(next, _)| next.due < time)).collect();
        let entries = block.iter().map(|(arrival, created_at)| Entry {
            id: RequestId {
                nonce: 0,
                terminal: *keys[arrival.terminal as usize],
                created_at: *created_at,
            },
            request_digest: Digest(rand::random()),
            operation: arrival.operation.clone(),
            outcome: Outcome::Settled,
        });
        let entries: Vec<_> = entries.collect();
        let header = BlockHeader { parent, ledger_time: time, ..create_header(height, &entries) };
        parent = header.compute_digest(&cluster_id);
        for (index, ((arrival, _), entry)) in (0..).zip(block.iter().zip(&entries)) {
            let position = EntryPosition { height, index };
            let record = RequestRecord {
                terminal: arrival.terminal,
                created_at: entry.id.created_at,
                digest_prefix: get_digest_prefix(&entry.request_digest),
                operation: entry.operation.clone(),
                is_retry: false,
                due_at: arrival.due,
                sent_at: arrival.due,
                answered_at: time + rand::rng().random_range(50_000..300_000),
                answer: Answer::Receipt {
                    position,
                    header_prefix: get_digest_prefix(&parent),
                    outcome: entry.outcome,
                },
            };
            borsh::to_writer(&mut request_files[index as usize % LOAD_PROCESS_COUNT], &record)?;
        }
        let entries = Some(entries);
        let block = BlockRecord {
            certified_at: time,
            header,
            proposer: None,
            decision: Default::default(),
            entries,
            net_positions: None,
            summary_inputs: None,
        };
        borsh::to_writer(&mut block_file, &encode(&block))?;
    }
    Ok(request_files.iter_mut().chain([&mut block_file]).try_for_each(Write::flush)?)
}

fn main() -> Result<()> {
    let numbers =
        std::env::args().skip(1).map(|text| text.parse()).collect::<Result<Vec<u32>, _>>()?;
    let [rate, duration_s, blocks_per_s] = numbers[..] else {
        bail!("expected RATE DURATION_S BLOCKS_PER_S");
    };
    let mut scenario = Scenario::parse_toml(include_str!("../../../scenarios/steady.toml"))?;
    (scenario.workload.read_fraction, scenario.workload.overdraft_fraction) = (0.0, 0.0);
    scenario.workload.reference_fraction = 1.0;
    scenario.phases.truncate(1);
    scenario.phases[0].rate = Rate::Constant(rate.into());
    scenario.phases[0].duration_s = duration_s.into();
    let workload = Workload::new(&scenario);
    let genesis = workload.create_genesis(&HashScheme, Policy::Rotate);
    let directory = tempfile::tempdir()?;
    write_history(directory.path(), &workload, &genesis, SECOND / Micros::from(blocks_per_s))?;

    let started_at = Instant::now();
    let blocks = Box::new(wulan_node::history::read_history(directory.path().join("blocks")));
    let mut requests = Vec::<RecordStream<_>>::new();
    for index in 0..LOAD_PROCESS_COUNT {
        let file = File::open(directory.path().join(index.to_string()))?;
        requests.push(Box::new(read_request_records(BufReader::new(file))));
    }
    let run = RunDescription {
        scenario,
        policy: Policy::Rotate,
        rate_scale: 1.0,
        packet_bytes: 0,
        is_simulated: true,
        host_count: 1,
        started_at: 0,
    };
    let replicas = vec![ReplicaHistory { replica_id: 0, blocks }];
    let host = HostSummary::new(&run, &genesis, 0, replicas, requests, Observations::default());
    println!("check: {:.1?}", started_at.elapsed());
    let bytes = host.encode_within(MAX_HOST_SUMMARY_BYTES)?;
    let check = Summary::from_hosts(vec![HostSummary::decode(&bytes)?])?.check;
    println!("host summary: {} bytes after {:.1?}, {check:?}", bytes.len(), started_at.elapsed());
    ensure!(check.passed, "the synthetic history failed the check");
    Ok(())
}

//! Feeds the storage a replica's record stream, open-loop, then times queries and recovery.
//!
//! `cargo run --release -p wulan-storage --example benchmark -- --directory /var/tmp --rate 150000`

#[allow(dead_code, clippy::unwrap_used)]
#[path = "../tests/storage/chain.rs"]
mod chain;

use std::collections::BTreeMap;
use std::error::Error;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::{Duration, Instant};
use std::{fs, thread};

use chain::{CLUSTER_ID, create_linked_block, create_snapshot, get_ledger_time};
use clap::Parser;
use rand::RngExt;
use wulan_storage::history::{HistoryReader, HistoryStore, RequestSearch, Segment};
use wulan_storage::{Log, Recovery, SnapshotStore, Storage, StorageConfig};
use wulan_types::testing::TestCluster;
use wulan_types::{
    AccountId, BankId, Batch, Chunk, Digest, Entry, EntryPosition, Height, Operation, Outcome,
    PageScope, PublicKey, Record, Request, RequestId, Signable, TRANSFER_OVERHEAD_BYTES, Tip,
    encode_into,
};

type Result<T> = std::result::Result<T, Box<dyn Error + Send + Sync>>;

const BANK_COUNT: u16 = 31;
const ITERATION_INTERVAL: Duration = Duration::from_millis(1);
const ITERATIONS_PER_BLOCK: u64 = 10;
const BATCHES_PER_ITERATION: u64 = 3;
const SEGMENT_BYTES: u64 = 256 << 20;
const SNAPSHOT_HEIGHTS: u64 = 300;

#[derive(Parser)]
struct Arguments {
    /// The parent of the temporary data directory.
    #[arg(long)]
    directory: PathBuf,
    /// Requests of 1 KiB per second.
    #[arg(long, default_value_t = 60_000)]
    rate: u64,
    #[arg(long, default_value_t = 10)]
    seconds: u64,
    /// Prunes older blocks.
    #[arg(long)]
    retention_s: Option<u64>,
    /// Writes the log through the page cache.
    #[arg(long)]
    buffered: bool,
    /// The chunks of 1 MiB in each snapshot. One is made every 3 s.
    #[arg(long, default_value_t = 16)]
    chunk_count: usize,
}

fn create_request_id(serial: u64) -> RequestId {
    RequestId::new(PublicKey::default(), serial)
}

/// Low account numbers are much more frequent than high ones.
fn sample_account(random: &mut impl RngExt) -> AccountId {
    AccountId {
        bank: BankId(random.random_range(0..BANK_COUNT)),
        number: 300_000f64.powf(random.random()) as u32,
    }
}

fn create_entries(height: Height, entry_count: u64) -> Vec<Entry> {
    let random = &mut rand::rng();
    let create_entry = |index| Entry {
        id: create_request_id(height * entry_count + index),
        request_digest: Digest::default(),
        operation: Operation::Transfer {
            from: sample_account(random),
            to: sample_account(random),
            amount: 1,
        },
        outcome: Outcome::Settled,
    };
    (0..entry_count).map(create_entry).collect()
}

/// Every block executes these same batches. Storage neither compresses nor deduplicates.
fn create_batches(request_count: u64) -> Result<Vec<Arc<Batch>>> {
    let keyring = TestCluster::new(4).create_keyring(0);
    let operation = Operation::Balance { account: AccountId { bank: BankId(0), number: 0 } };
    let remittance: Vec<u8> =
        (TRANSFER_OVERHEAD_BYTES..1024 + 14).map(|_| rand::random()).collect();
    let request = Request::sign(&*keyring.signer, &CLUSTER_ID, 0, operation, &remittance)?;
    let create_batch = |position| {
        let (parent, requests) =
            (Tip { position, ..Tip::default() }, vec![request.clone(); request_count as usize]);
        Arc::new(Batch::sign(&keyring, parent, 0, Vec::new(), requests))
    };
    Ok((0..ITERATIONS_PER_BLOCK * BATCHES_PER_ITERATION).map(create_batch).collect())
}

/// Returns the record count after each iteration, with the time when the iteration was due.
fn append_records(
    arguments: &Arguments,
    log: &Log,
    store: &Storage,
) -> Result<Vec<(u64, Instant)>> {
    let batches = create_batches(arguments.rate / 1000 / BATCHES_PER_ITERATION)?;
    let (block_sender, blocks) = crossbeam_channel::bounded(16);
    let (snapshot_sender, snapshot_heights) = crossbeam_channel::unbounded();
    thread::scope(|scope| {
        scope.spawn(move || {
            let mut parent = CLUSTER_ID;
            (1..=arguments.seconds * 100).try_for_each(|height| {
                let entries = create_entries(height, arguments.rate / 100);
                let block = create_linked_block(height, parent, entries, batches.clone());
                parent = block.block.header.compute_digest(&CLUSTER_ID);
                block_sender.send(block).ok()
            })
        });
        let snapshot_writer =
            thread::Builder::new().name("snapshots".into()).spawn_scoped(scope, move || {
                let chunks = vec![vec![1; 1 << 20]; arguments.chunk_count];
                let mut snapshot = create_snapshot(1, &chunks);
                // The batches repeat, so no snapshot may cover their positions.
                snapshot.manifest.lane_positions.fill(0);
                for height in snapshot_heights {
                    for (index, mut bytes) in (0..).zip(chunks.iter().cloned()) {
                        // A repeated chunk would only be linked.
                        encode_into(&mut bytes, &(height, index));
                        let chunk = Chunk::new(bytes);
                        snapshot.manifest.chunk_digests[index as usize] = chunk.digest;
                        store.write_chunk(height, index, &chunk)?;
                    }
                    snapshot.manifest.height = height;
                    snapshot.manifest.next_epoch = height;
                    store.commit_snapshot(&snapshot)?;
                }
                std::io::Result::Ok(())
            })?;
        let (mut iterations, mut record_count, mut due_at) =
            (Vec::new(), 0, Instant::now() + Duration::from_millis(100));
        for block in blocks {
            let height = block.block.header.height;
            for (iteration, batches) in
                block.batches.chunks(BATCHES_PER_ITERATION as usize).enumerate()
            {
                let mut records: Vec<_> = batches.iter().cloned().map(Record::Batch).collect();
                if iteration % 3 == 1 {
                    records.push(Record::Consensus { epoch: height - 1, payload: vec![0; 1500] });
                } else if iteration as u64 == ITERATIONS_PER_BLOCK - 1 {
                    records.extend([
                        Record::Block(block.block.clone()),
                        Record::Certificate(block.certificate.clone()),
                    ]);
                }
                due_at += ITERATION_INTERVAL;
                thread::sleep(due_at.saturating_duration_since(Instant::now()));
                record_count += records.len() as u64;
                iterations.push((record_count, due_at));
                log.append(records);
            }
            let segment_heights = (SEGMENT_BYTES / (arguments.rate / 100 * 1024)).max(1);
            if height.is_multiple_of(segment_heights) {
                let first_height = height + 1 - segment_heights;
                store.require_segments(&[Segment { first_height, last_height: height, id: None }]);
                store.raise_watermark(
                    arguments.retention_s.map_or(1, |seconds| height.saturating_sub(seconds * 100)),
                );
            }
            store.set_segmented_height(height);
            if height.is_multiple_of(SNAPSHOT_HEIGHTS) {
                snapshot_sender.send(height)?;
            }
        }
        drop(snapshot_sender);
        snapshot_writer.join().map_err(|_| "the snapshot writer panicked")??;
        Ok(iterations)
    })
}

fn print_latencies(label: &str, mut samples: Vec<Duration>) {
    samples.sort();
    let get_quantile = |quantile: f64| samples[((samples.len() - 1) as f64 * quantile) as usize];
    println!(
        "{label}: p50 {:.2?}, p99 {:.2?}, max {:.2?}",
        get_quantile(0.5),
        get_quantile(0.99),
        get_quantile(1.0)
    );
}

/// Prints the CPU time of the storage's own threads, as Linux reports it.
fn print_cpu_usage(request_count: u64) -> Result<()> {
    let mut nanoseconds = BTreeMap::new();
    for task in fs::read_dir("/proc/self/task")? {
        let path = task?.path();
        let (name, statistics) =
            (fs::read_to_string(path.join("comm"))?, fs::read_to_string(path.join("schedstat"))?);
        if let (Some(role), Some((run_time, _))) =
            (name.trim().strip_prefix("wulan-"), statistics.split_once(' '))
        {
            nanoseconds.insert(role.to_owned(), run_time.parse::<u64>()? / request_count);
        }
    }
    println!("CPU ns per request: {} {nanoseconds:?}", nanoseconds.values().sum::<u64>());
    Ok(())
}

fn time_queries(store: &Storage, entry_count: u64) {
    let (statistics, random) = (store.get_statistics(), &mut rand::rng());
    let mut time_query = |label, run_query: &dyn Fn(Height)| {
        let samples = (0..100).map(|_| {
            let (height, started_at) = (
                random.random_range(statistics.oldest_height..=statistics.indexed_height),
                Instant::now(),
            );
            run_query(height);
            started_at.elapsed()
        });
        print_latencies(label, samples.collect());
    };
    time_query("lookup", &|height| {
        let window = get_ledger_time(height.saturating_sub(3000))..=get_ledger_time(height + 1000);
        let search = store.find_request(&create_request_id(height * entry_count + 1), window);
        assert_eq!(search, Ok(RequestSearch::Executed(EntryPosition { height, index: 1 })));
    });
    let create_scope = |number| PageScope::Account(AccountId { bank: BankId(3), number });
    for (label, scope) in [
        ("page of a hot account", create_scope(1)),
        ("page of a rare account", create_scope(5000)),
        ("page of a bank", PageScope::Bank(BankId(3))),
    ] {
        time_query(label, &|height| {
            assert!(store.read_page(scope, EntryPosition { height, index: 0 }, 1000).is_ok())
        });
    }
}

fn main() -> Result<()> {
    let arguments = Arguments::parse();
    let directory = tempfile::tempdir_in(&arguments.directory)?;
    let config = StorageConfig { direct_io: !arguments.buffered, ..StorageConfig::default() };
    let recovery = Recovery::open_directory(directory.path(), CLUSTER_ID, 0, config.clone())?;
    let (store, (sender, syncs)) = (recovery.get_store(), crossbeam_channel::unbounded());
    store.require_rules_version(wulan_types::LATEST_RULES_VERSION)?;
    let log =
        recovery.start_log(Box::new(move |count| drop(sender.send((count, Instant::now())))))?;

    let (mut latencies, mut sync) = (Vec::new(), (0, Instant::now()));
    for (record_count, due_at) in append_records(&arguments, &log, &store)? {
        while sync.0 < record_count {
            let (count, synced_at) = syncs.recv()?;
            sync = (count?, synced_at);
        }
        latencies.push(sync.1 - due_at);
    }
    print_latencies("due to durable", latencies);
    print_cpu_usage(arguments.rate * arguments.seconds)
        .unwrap_or_else(|error| println!("no CPU figures: {error}"));
    log.shut_down();
    time_queries(&store, arguments.rate / 100);
    println!("{:?}", store.get_statistics());
    drop(store);

    let started_at = Instant::now();
    let summary = Recovery::open_directory(directory.path(), CLUSTER_ID, 0, config)?
        .replay_records(&mut drop)?;
    println!("recovery: {:.2?} for {summary:?}", started_at.elapsed());
    Ok(())
}

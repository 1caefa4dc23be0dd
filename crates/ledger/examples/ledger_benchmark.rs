//! Times execution, snapshots and restores at 250,000 requests a second of ledger time.
//!
//! `cargo run --release -p wulan-ledger --example ledger_benchmark -- [ACCOUNT_COUNT [REFERENCE_COUNT]]`
//!
//! With `REFERENCE_COUNT`, the tables start with that many, and every transfer adds one. The
//! reference pages are then discarded, so a block that needs a read is skipped, and so is the restore.

use std::time::{Duration, Instant};

use rand::{RngExt, SeedableRng};
use wulan_ledger::Ledger;
use wulan_types::testing::{HashScheme, TestCluster, create_member};
use wulan_types::{
    AccountId, BankId, Chunk, Genesis, MILLISECOND, Operation, Parameters, Policy, Request, SECOND,
};

const BANK_COUNT: u16 = 31;
const TERMINALS_PER_BANK: u32 = 1_290;
const BLOCK_REQUEST_COUNT: u64 = 2_500;
const BLOCK_COUNT: u64 = 6_000;

fn main() -> Result<(), Box<dyn std::error::Error>> {
    let account_count: u32 = std::env::args().nth(1).map_or(Ok(1_000_000), |text| text.parse())?;
    let reference_count: u32 = std::env::args().nth(2).map_or(Ok(0), |text| text.parse())?;
    let accounts_per_bank = account_count / u32::from(BANK_COUNT);
    let members = (0..BANK_COUNT)
        .map(|bank| {
            create_member(&HashScheme, bank, TERMINALS_PER_BANK, accounts_per_bank, 1 << 30)
        })
        .collect();
    let mut parameters = Parameters::create_with_latest_rules(Policy::DEFAULT);
    parameters.synthetic_reference_count = reference_count;
    let genesis = Genesis { name: "benchmark".into(), parameters, members };
    let cluster = TestCluster::from_genesis(genesis, std::sync::Arc::new(HashScheme));
    let mut ledger = Ledger::from_genesis(&cluster.genesis);
    let mut random = rand_chacha::ChaCha8Rng::seed_from_u64(1);
    let mut block_times = Vec::new();
    let mut snapshot = ledger.create_snapshot();
    let store = wulan_types::testing::MemoryRecordStore::default();
    snapshot.store_pages(&store, 0)?;
    ledger.evict_references(snapshot.prepare_evictions(&store)?);
    let mut longest_snapshot_time = Duration::ZERO;
    for height in 1..=BLOCK_COUNT {
        let ledger_time = 100 * SECOND + height * 10 * MILLISECOND;
        let mut requests = Vec::new();
        for index in 0..BLOCK_REQUEST_COUNT {
            let [from, to] = [(); 2].map(|()| AccountId {
                bank: BankId(random.random_range(0..BANK_COUNT)),
                number: random.random_range(0..accounts_per_bank),
            });
            let terminal = random.random_range(0..TERMINALS_PER_BANK);
            let signer = cluster.create_signer("terminal", from.bank.0, terminal);
            let has_reference = reference_count > 0;
            let reference =
                has_reference.then(|| format!("{height}-{index}").parse()).transpose()?;
            let operation = Operation::create_transfer(from, to, 1, reference, &[]);
            let cluster_id = &cluster.committee.cluster_id;
            requests.push(Request::sign(
                &*signer,
                cluster_id,
                ledger_time + index,
                operation,
                &[],
            )?);
        }
        let started_at = Instant::now();
        while let Err(reads) = ledger.execute_block(height, ledger_time, requests.iter()) {
            ledger.add_extents(reads.load_extents(&store).ok_or("a page is unreadable")?);
        }
        ledger.commit_block();
        block_times.push(started_at.elapsed());
        if height % 1_500 == 0 {
            let started_at = Instant::now();
            let next_snapshot = ledger.create_snapshot();
            longest_snapshot_time = longest_snapshot_time.max(started_at.elapsed());
            snapshot = next_snapshot;
            snapshot.store_pages(&store, height)?;
            ledger.evict_references(snapshot.prepare_evictions(&store)?);
        }
    }
    block_times.sort();
    let mean = block_times.iter().sum::<Duration>() / (BLOCK_COUNT * BLOCK_REQUEST_COUNT) as u32;
    let [median, p99, max] =
        [500, 990, 1000].map(|rank| block_times[(block_times.len() - 1) * rank / 1000]);
    println!("request: mean {mean:?}; block: median {median:?}, p99 {p99:?}, max {max:?}");
    if reference_count > 0 {
        return Ok(());
    }
    let started_at = Instant::now();
    let chunks: Vec<_> = (snapshot.encode_chunks())
        .filter_map(|chunk| Some(Chunk { digest: chunk.digest, bytes: chunk.encode_bytes()? }))
        .collect();
    let (encode_time, byte_count) =
        (started_at.elapsed(), chunks.iter().map(|chunk| chunk.bytes.len()).sum::<usize>());
    let started_at = Instant::now();
    Ledger::restore(&cluster.genesis, chunks.into_iter())?;
    println!(
        "snapshot: create {longest_snapshot_time:?}, encode {encode_time:?}, restore {:?}, {byte_count} bytes",
        started_at.elapsed()
    );
    Ok(())
}

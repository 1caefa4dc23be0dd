//! Times all that a replica does to execute instant payments, at 100,000 a second of ledger time.
//! Several ledgers take turns, so each block starts with cold caches, as in a replica.
//!
//! `cargo run --release -p wulan-ledger --example execution_benchmark`

use std::time::{Duration, Instant};

use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use wulan_ledger::Ledger;
use wulan_types::testing::{HashScheme, create_member};
use wulan_types::*;

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const BANK_COUNT: u16 = 31;
const ACCOUNTS_PER_BANK: u32 = 32_000;
const BATCH_LENGTH: usize = 80;
const BLOCK_INTERVAL: Micros = 25 * MILLISECOND;
const BLOCK_COUNT: u64 = 2_000;
const BLOCKS_PER_SNAPSHOT: u64 = 600;
const LEDGER_COUNT: usize = 2;
const STAGE_NAMES: [&str; 4] = ["prefetch job", "execution", "commit", "tree and bank hashes"];

fn create_payment(
    random: &mut ChaCha8Rng,
    genesis: &Genesis,
    bank: u16,
    now: Micros,
) -> CompactRequest {
    // A logarithm that is uniform approximates Zipf's law.
    let [from, to] = [bank, random.random_range(0..BANK_COUNT)].map(|bank| AccountId {
        bank: BankId(bank),
        number: f64::from(ACCOUNTS_PER_BANK).powf(random.random()) as u32 - 1,
    });
    let terminals = &genesis.members[usize::from(bank)].terminals;
    let created_at = now - random.random_range(0..200 * MILLISECOND);
    let reference = format!("{:032x}", random.random::<u128>()).try_into().ok();
    CompactRequest {
        id: RequestId::new(terminals[random.random_range(0..terminals.len())], created_at),
        digest: Digest(random.random()),
        operation: Operation::create_transfer(from, to, 1, reference, &[])
            .with_terms(PaymentTerms::from_date(PaymentDate::AcceptedAt(created_at))),
    }
}

/// Returns when each stage began, and when the last ended.
fn run_block(
    ledger: &mut Ledger,
    store: &dyn RecordStore,
    height: Height,
    now: Micros,
    batches: &[Vec<CompactRequest>],
) -> [Instant; 5] {
    let started_at = Instant::now();
    let prefetched = ledger.create_prefetch().map(|prefetch| {
        let (results, extents) = prefetch.look_up_batches(batches.iter().map(Vec::as_slice), store);
        ledger.add_extents(extents);
        results
    });
    let prefetched_at = Instant::now();
    let inputs = (batches.iter().enumerate())
        .map(|(index, batch)| (&batch[..], prefetched.as_ref().map(|results| &results[index])));
    // A false match of a filter needs a page, which no disk has here. That skips about one block.
    let entries = ledger.execute_batches(height, now, inputs).map_or(Vec::new(), |own| own.entries);
    let executed_at = Instant::now();
    ledger.commit_block();
    let committed_at = Instant::now();
    std::hint::black_box(BlockRows::new(&entries, &MerkleTree::new(&entries), BANK_COUNT.into()));
    [started_at, prefetched_at, executed_at, committed_at, Instant::now()]
}

fn main() {
    let create_bank = |bank| create_member(&HashScheme, bank, 1_290, ACCOUNTS_PER_BANK, 1 << 30);
    let genesis = Genesis {
        name: "benchmark".into(),
        parameters: Parameters::create_with_latest_rules(Policy::DEFAULT),
        members: (0..BANK_COUNT).map(create_bank).collect(),
    };
    let mut ledgers = [(); LEDGER_COUNT]
        .map(|()| (Ledger::from_genesis(&genesis), testing::MemoryRecordStore::default()));
    let (mut random, mut durations) = (ChaCha8Rng::seed_from_u64(1), [Duration::ZERO; 4]);
    for height in 1..=BLOCK_COUNT {
        let now = 1_800_000_000 * SECOND + height * BLOCK_INTERVAL;
        for (ledger, store) in &mut ledgers {
            let batches = Vec::from_iter((0..BANK_COUNT).map(|bank| {
                Vec::from_iter(
                    (0..BATCH_LENGTH).map(|_| create_payment(&mut random, &genesis, bank, now)),
                )
            }));
            let times = run_block(ledger, store, height, now, &batches);
            // The first interval has no stored records, and takes the page faults.
            if height > BLOCKS_PER_SNAPSHOT {
                for (duration, pair) in durations.iter_mut().zip(times.windows(2)) {
                    *duration += pair[1] - pair[0];
                }
            }
            if height % BLOCKS_PER_SNAPSHOT == 0 {
                let snapshot = ledger.create_snapshot();
                let evictions = snapshot
                    .store_pages(store, height)
                    .and_then(|()| snapshot.prepare_evictions(store));
                ledger.evict_references(evictions.expect("a store in memory does not fail"));
            }
        }
    }
    let block_count = (BLOCK_COUNT - BLOCKS_PER_SNAPSHOT) as usize * LEDGER_COUNT;
    let payment_count = (block_count * usize::from(BANK_COUNT) * BATCH_LENGTH) as u32;
    for (name, duration) in STAGE_NAMES.into_iter().zip(durations) {
        print!("{name} {:?}, ", duration / payment_count);
    }
    println!("total {:?}", durations.iter().sum::<Duration>() / payment_count);
}

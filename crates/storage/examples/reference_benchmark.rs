//! Executes payments at 150,000 a second of ledger time, on a page store that starts with synthetic records.
//!
//! `cargo run --release -p wulan-storage --example reference_benchmark -- NEW_DIRECTORY RECORDS SECONDS [INDEX_BYTES]`
//!
//! One key sends 40% of the payments. One in ten has the instant lifetime, and one in a thousand repeats
//! a payment that is on disk. The page cache is dropped every second of ledger time. A record takes 80 bytes
//! of the directory.

use std::error::Error;
use std::fs;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use wulan_ledger::Ledger;
use wulan_storage::file_system::{FileSystem, OpenMode, OsFileSystem};
use wulan_storage::{Recovery, StorageConfig};
use wulan_types::testing::{HashScheme, create_member};
use wulan_types::*;

const BANK_COUNT: u16 = 31;
const ACCOUNTS_PER_BANK: u32 = 32_000;
const BLOCK_PAYMENT_COUNT: u64 = 1_500;
const BLOCKS_PER_SECOND: u64 = 100;
const SNAPSHOT_BLOCK_COUNT: u64 = 4 * BLOCKS_PER_SECOND;
const REPEAT_DISTANCE: u64 = 2 * SNAPSHOT_BLOCK_COUNT * BLOCK_PAYMENT_COUNT + 1;

/// Returns the time for the new pages and their index.
fn store_pages(
    ledger: &mut Ledger,
    store: &dyn RecordStore,
    height: Height,
) -> std::io::Result<Duration> {
    let (started_at, snapshot) = (Instant::now(), ledger.create_snapshot());
    snapshot.store_pages(store, height)?;
    ledger.evict_references(snapshot.prepare_evictions(store)?);
    Ok(started_at.elapsed())
}

fn drop_page_cache(path: &Path) -> std::io::Result<()> {
    if path.is_dir() {
        return OsFileSystem.list_directory(path)?.iter().try_for_each(|own| drop_page_cache(own));
    }
    OsFileSystem.open_file(path, OpenMode::Read).map(|file| file.evict_pages())
}

fn get_ledger_time(height: Height) -> Micros {
    DAY + height * SECOND / BLOCKS_PER_SECOND
}

fn is_repeat(request_number: u64) -> bool {
    request_number.is_multiple_of(1_000) && request_number > REPEAT_DISTANCE
}

fn create_request(genesis: &Genesis, request_number: u64) -> Result<CompactRequest, DecodeError> {
    let number = request_number - if is_repeat(request_number) { REPEAT_DISTANCE } else { 0 };
    let [share, payer, payee, from, to, kind, ..]: [u32; 8] =
        decode(&hash_value("benchmark", &number).0)?;
    let create_account = |bank: u32, number| AccountId {
        bank: BankId(bank as u16 % BANK_COUNT),
        number: number % ACCOUNTS_PER_BANK,
    };
    let payer = if share % 100 < 40 { 0 } else { 1 + payer % u32::from(BANK_COUNT - 1) };
    let (from, to) = (
        create_account(payer, from),
        create_account(payer + 1 + payee % u32::from(BANK_COUNT - 1), to),
    );
    let date = match kind % 10 {
        0 => PaymentDate::AcceptedAt(get_ledger_time(number / BLOCK_PAYMENT_COUNT)),
        _ => PaymentDate::Day(Date::MIN.add_days(1)),
    };
    let transfer =
        Operation::create_transfer(from, to, 1, Some(format!("{number:036}").try_into()?), &[]);
    let terminal = genesis.members[usize::from(from.bank)].terminals[0];
    Ok(CompactRequest {
        id: RequestId {
            terminal,
            created_at: get_ledger_time(request_number / BLOCK_PAYMENT_COUNT),
            nonce: request_number,
        },
        digest: hash_value("request", &request_number),
        operation: transfer.with_terms(PaymentTerms::from_date(date)),
    })
}

/// Returns the times of the prefetch job and of the core thread.
fn execute_block(
    ledger: &mut Ledger,
    store: &dyn RecordStore,
    genesis: &Genesis,
    height: Height,
) -> Result<[Duration; 2], Box<dyn Error>> {
    let numbers = (height - 1) * BLOCK_PAYMENT_COUNT..height * BLOCK_PAYMENT_COUNT;
    let requests: Vec<_> =
        numbers.clone().map(|number| create_request(genesis, number)).collect::<Result<_, _>>()?;
    let started_at = Instant::now();
    let (prefetched, extents) = (ledger.create_prefetch())
        .map(|prefetch| prefetch.look_up_batches([&requests[..]].into_iter(), store))
        .unwrap_or_default();
    let prefetch_time = started_at.elapsed();
    ledger.add_prefetched_extents(extents);
    let execution = loop {
        match ledger.execute_batches(
            height,
            get_ledger_time(height),
            [(&requests[..], prefetched.first())].into_iter(),
        ) {
            Ok(execution) => break execution,
            Err(reads) => {
                ledger.add_extents(reads.load_extents(store).ok_or("a page is unreadable")?)
            }
        }
    };
    ledger.commit_block();
    let core_time = started_at.elapsed() - prefetch_time;
    let outcomes = execution
        .entries
        .iter()
        .map(|entry| (entry.is_repeat(), entry.outcome == Outcome::Settled));
    assert!(
        outcomes.eq(numbers.map(|number| (is_repeat(number), !is_repeat(number)))),
        "block {height} has a wrong outcome"
    );
    Ok([prefetch_time, core_time])
}

fn read_counter(file: &str, field: &str) -> u64 {
    let text = fs::read_to_string(format!("/proc/self/{file}")).unwrap_or_default();
    let find_value = || text.split_once(field)?.1.split_whitespace().next()?.parse().ok();
    find_value().unwrap_or(0)
}

/// Returns the read calls, and the bytes read from and written to the disk.
fn read_io_counters() -> [u64; 3] {
    ["syscr:", "read_bytes:", "\nwrite_bytes:"].map(|field| read_counter("io", field))
}

fn main() -> Result<(), Box<dyn Error>> {
    let arguments = Vec::from_iter(std::env::args().skip(1));
    let [path, record_count, duration_s, index_bytes @ ..] = &arguments[..] else {
        return Err("expected NEW_DIRECTORY RECORDS SECONDS [INDEX_BYTES]".into());
    };
    let (path, mut config) = (PathBuf::from(path), StorageConfig::default());
    config.reference_index_bytes =
        index_bytes.first().map_or(Ok(config.reference_index_bytes), |text| text.parse())?;
    fs::create_dir(&path)?;
    let store = Recovery::open_directory(&path, Digest::default(), 0, config)?.get_store();
    let members =
        (0..BANK_COUNT).map(|bank| create_member(&HashScheme, bank, 1, ACCOUNTS_PER_BANK, 1 << 30));
    let mut parameters = Parameters::create_with_latest_rules(Policy::DEFAULT);
    parameters.synthetic_reference_count = record_count.parse()?;
    let genesis = Genesis { name: "benchmark".into(), parameters, members: members.collect() };
    let mut ledger = Ledger::from_genesis(&genesis);
    println!(
        "stored and indexed {record_count} records in {:.1?}",
        store_pages(&mut ledger, &*store, 0)?
    );
    let last_height = duration_s.parse::<u64>()? * BLOCKS_PER_SECOND;
    for first_height in (1..=last_height).step_by(SNAPSHOT_BLOCK_COUNT as usize) {
        let (heights, previous_counters) =
            (first_height..first_height + SNAPSHOT_BLOCK_COUNT, read_io_counters());
        let mut times = Vec::new();
        for height in heights.clone() {
            if height % BLOCKS_PER_SECOND == 1 {
                drop_page_cache(&path)?;
            }
            times.push(execute_block(&mut ledger, &*store, &genesis, height)?);
        }
        let snapshot_time = store_pages(&mut ledger, &*store, heights.end - 1)?;
        let payment_count = (SNAPSHOT_BLOCK_COUNT * BLOCK_PAYMENT_COUNT) as u32;
        let [prefetch_time, core_time] = [0, 1]
            .map(|index| times.iter().map(|block| block[index]).sum::<Duration>() / payment_count);
        let counters = read_io_counters();
        let [read_count, read_bytes, written_bytes] = [0, 1, 2].map(|index| {
            (counters[index] - previous_counters[index]) as f64 / f64::from(payment_count)
        });
        println!(
            "{} s: each payment {core_time:?}, {prefetch_time:?} of prefetch, {read_count:.4} reads, {read_bytes:.0} B read, {written_bytes:.0} B written; pages and index {snapshot_time:.2?}; memory {} MB",
            heights.end / BLOCKS_PER_SECOND,
            read_counter("status", "VmRSS:") / 1_000,
        );
    }
    let snapshot = ledger.create_snapshot();
    let chunks =
        Vec::from_iter(snapshot.encode_chunks().flat_map(|own| own.encode_bytes()).map(Chunk::new));
    drop((ledger, snapshot));
    drop_page_cache(&path)?;
    let ledger = Ledger::restore_stored(&genesis, Default::default(), chunks.into_iter())?;
    let (started_at, [_, previous_bytes, _]) = (Instant::now(), read_io_counters());
    assert_eq!(ledger.open_pages(&*store, last_height)?, []);
    let megabytes = (read_io_counters()[1] - previous_bytes) / 1_000_000;
    println!("a restart opens the pages in {:.2?}, and reads {megabytes} MB", started_at.elapsed());
    Ok(fs::remove_dir_all(path)?)
}

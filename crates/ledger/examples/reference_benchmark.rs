//! Fills the reference tables by executing payments at 150,000 a second of ledger time, with default limits.
//!
//! `cargo run --release -p wulan-ledger --example reference_benchmark -- NEW_DIRECTORY [SECONDS]`
//!
//! One key sends 40% of the payments. One in ten has the standard lifetime, and one in a thousand repeats
//! a payment that is on disk. The default of 900 s leaves 135 million records, in 8.3 GB of the directory.

use std::collections::{BTreeMap, BTreeSet};
use std::error::Error;
use std::fs;
use std::os::unix::fs::FileExt;
use std::path::PathBuf;
use std::time::{Duration, Instant};

use bytes::Bytes;
use wulan_ledger::{Ledger, StoredReferences};
use wulan_types::testing::{HashScheme, create_member};
use wulan_types::*;

const BANK_COUNT: u16 = 31;
const ACCOUNTS_PER_BANK: u32 = 32_000;
const BLOCK_PAYMENT_COUNT: u64 = 1_500;
const BLOCKS_PER_SECOND: u64 = 100;
const SNAPSHOT_BLOCK_COUNT: u64 = 15 * BLOCKS_PER_SECOND;
const REPEAT_DISTANCE: u64 = 3 * SNAPSHOT_BLOCK_COUNT * BLOCK_PAYMENT_COUNT + 1;

/// The chunks of the latest snapshot.
struct ChunkDirectory {
    path: PathBuf,
    digests: Vec<Digest>,
    /// What a restore reads of each file.
    prefix_lengths: BTreeMap<Digest, usize>,
}

impl ChunkDirectory {
    fn get_path(&self, digest: &Digest) -> PathBuf {
        self.path.join(digest.to_string())
    }

    /// Returns the bytes that it has written.
    fn write_snapshot(&mut self, ledger: &mut Ledger) -> std::io::Result<usize> {
        let (snapshot, mut byte_count) = (ledger.create_snapshot(), 0);
        let mut unused_digests = BTreeSet::from_iter(self.digests.drain(..));
        for chunk in snapshot.encode_chunks() {
            let digest = chunk.digest;
            self.digests.push(digest);
            if !unused_digests.remove(&digest)
                && let Some(bytes) = chunk.encode_bytes()
            {
                byte_count += bytes.len();
                self.prefix_lengths
                    .insert(digest, wulan_ledger::find_index_length(&bytes).unwrap_or(bytes.len()));
                fs::write(self.get_path(&digest), bytes)?;
            }
        }
        unused_digests.iter().try_for_each(|digest| fs::remove_file(self.get_path(digest)))?;
        ledger.evict_references(snapshot.prepare_evictions());
        Ok(byte_count)
    }

    fn read_prefix(&self, digest: Digest) -> Option<Chunk> {
        let bytes = self.read_ranges(&[(digest, 0..self.prefix_lengths[&digest])]).pop()??;
        Some(Chunk { bytes, digest })
    }

    fn read_ranges(&self, ranges: &[ChunkRange]) -> Vec<Option<Bytes>> {
        let read_range = |(digest, range): &ChunkRange| {
            let mut bytes = vec![0; range.len()];
            fs::File::open(self.get_path(digest))
                .ok()?
                .read_exact_at(&mut bytes, range.start as u64)
                .ok()?;
            Some(bytes.into())
        };
        ranges.iter().map(read_range).collect()
    }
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
        0 => PaymentDate::Day(Date::MIN.add_days(1)),
        _ => PaymentDate::AcceptedAt(get_ledger_time(number / BLOCK_PAYMENT_COUNT)),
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
    directory: &ChunkDirectory,
    genesis: &Genesis,
    height: Height,
) -> Result<[Duration; 2], Box<dyn Error>> {
    let numbers = (height - 1) * BLOCK_PAYMENT_COUNT..height * BLOCK_PAYMENT_COUNT;
    let requests: Vec<_> =
        numbers.clone().map(|number| create_request(genesis, number)).collect::<Result<_, _>>()?;
    let started_at = Instant::now();
    let (prefetched, extents) = (ledger.create_prefetch())
        .map(|prefetch| {
            prefetch.look_up_batches([&requests[..]].into_iter(), |ranges| {
                directory.read_ranges(ranges)
            })
        })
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
            Err(reads) => ledger.add_extents(
                reads
                    .load_extents(|ranges| directory.read_ranges(ranges))
                    .ok_or("a page is unreadable")?,
            ),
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

fn read_memory_megabytes(field: &str) -> Option<u64> {
    let status = fs::read_to_string("/proc/self/status").ok()?;
    Some(
        status.split_once(field)?.1.split_whitespace().next()?.parse::<u64>().ok()? * 1_024
            / 1_000_000,
    )
}

fn count_records(ledger: &Ledger) -> [u64; 2] {
    Lifetime::ALL.map(|lifetime| {
        BankId::list_first(BANK_COUNT.into())
            .map(|bank| ledger.get_reference_usage(bank, lifetime).held_count)
            .sum()
    })
}

fn main() -> Result<(), Box<dyn Error>> {
    let path = std::env::args().nth(1).ok_or("expected NEW_DIRECTORY")?.into();
    let duration_s: u64 = std::env::args().nth(2).map_or(Ok(900), |text| text.parse())?;
    let mut directory =
        ChunkDirectory { path, digests: Vec::new(), prefix_lengths: BTreeMap::new() };
    fs::create_dir(&directory.path)?;
    let members =
        (0..BANK_COUNT).map(|bank| create_member(&HashScheme, bank, 1, ACCOUNTS_PER_BANK, 1 << 30));
    let parameters = Parameters::new(Policy::DEFAULT, BANK_COUNT.into());
    let genesis = Genesis { name: "benchmark".into(), parameters, members: members.collect() };
    let mut ledger = Ledger::from_genesis(&genesis);
    for first_height in (1..=duration_s * BLOCKS_PER_SECOND).step_by(SNAPSHOT_BLOCK_COUNT as usize)
    {
        let heights = first_height..first_height + SNAPSHOT_BLOCK_COUNT;
        let times: Vec<_> = heights
            .clone()
            .map(|height| execute_block(&mut ledger, &directory, &genesis, height))
            .collect::<Result<_, _>>()?;
        let payment_count = (SNAPSHOT_BLOCK_COUNT * BLOCK_PAYMENT_COUNT) as u32;
        let [prefetch_time, core_time] = [0, 1]
            .map(|index| times.iter().map(|block| block[index]).sum::<Duration>() / payment_count);
        let started_at = Instant::now();
        let written_bytes = directory.write_snapshot(&mut ledger)?;
        println!(
            "{} s: records {:?}; each payment {core_time:?} and {prefetch_time:?} of prefetch; snapshot {} MB in {:.2?}; memory {} MB",
            heights.end / BLOCKS_PER_SECOND,
            count_records(&ledger),
            written_bytes / 1_000_000,
            started_at.elapsed(),
            read_memory_megabytes("VmRSS:").unwrap_or(0),
        );
    }
    let expected_counts = count_records(&ledger);
    drop(ledger);
    let (started_at, mut byte_count) = (Instant::now(), 0);
    let chunks = directory.digests.iter().flat_map(|&digest| directory.read_prefix(digest));
    let chunks = chunks.inspect(|chunk| byte_count += chunk.bytes.len());
    let ledger = Ledger::restore_stored(&genesis, StoredReferences::default(), chunks)?;
    assert_eq!(count_records(&ledger), expected_counts);
    println!(
        "restore of {} MB on one thread: {:.1?}; peak memory {} MB",
        byte_count / 1_000_000,
        started_at.elapsed(),
        read_memory_megabytes("VmHWM:").unwrap_or(0)
    );
    Ok(fs::remove_dir_all(directory.path)?)
}

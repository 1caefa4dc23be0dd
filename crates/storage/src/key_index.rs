//! Tells which blocks of a bucket may mention a request id, an account or a bank.
//!
//! The index only ever excludes blocks, so a missing or damaged `.keys` file costs time but no
//! correctness. Such files are never synced, and are rebuilt from the blocks when a query meets one.
//!
//! ```text
//! covered: [u8; 32] | 1024 x (first_posting: u32, posting_count: u32, crc: u32) | postings: [u32]
//! ```
//!
//! A key is a seeded 34-bit hash: 10 bits choose the partition, and a posting holds the other 24
//! above the block's 8-bit offset in the bucket. `covered` has one bit for each indexed block.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::io::{self, Write};
use std::os::unix::fs::FileExt;
use std::sync::Arc;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use wulan_types::{AccountId, Block, Height, PageScope, RequestId, encode_into};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::catalog::{Catalog, Coverage};
use crate::error::{PathContext, create_data_error};
use crate::files::{create_parents, create_temporary_file, get_file_length};
use crate::history::History;
use crate::layout::{BUCKET_HEIGHTS, BucketId, Layout, get_bucket, get_bucket_heights};
use crate::usage::DiskUsage;

const PARTITION_COUNT: usize = 1024;
const COVERED_BYTES: usize = BUCKET_HEIGHTS as usize / 8;
const DIRECTORY_ENTRY_BYTES: usize = 12;
const POSTINGS_OFFSET: usize = COVERED_BYTES + PARTITION_COUNT * DIRECTORY_ENTRY_BYTES;
/// How long a bucket with missing heights waits for more of them before it is indexed as it is.
const FILL_TIMEOUT: Duration = Duration::from_secs(10);
/// Bounds the memory of buckets that wait, and the rebuilds that queries can queue.
const MAX_WAITING_BUCKETS: usize = 16;

/// A partition above the 24 bits of a posting.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Key(u64);

impl Key {
    fn get_partition(self) -> usize {
        (self.0 >> 24) as usize
    }

    fn create_posting(self, height: Height) -> u32 {
        (self.0 as u32) << 8 | u32::from(height as u8)
    }
}

/// A bucket whose file is missing or outdated.
struct OpenBucket {
    block_keys: BTreeMap<Height, Arc<[Key]>>,
    updated_at: Instant,
}

pub(crate) struct KeyIndex {
    layout: Layout,
    catalog: Arc<Catalog>,
    history: Arc<History>,
    usage: Arc<DiskUsage>,
    seed: u64,
    open_buckets: Mutex<BTreeMap<BucketId, OpenBucket>>,
}

/// For each offset in a bucket, whether the block has a key. `None` if the block is not indexed.
type Matches = [Option<bool>; BUCKET_HEIGHTS as usize];

/// Covers `seed`, because the file of another data directory would exclude the wrong blocks.
fn compute_partition_crc(
    seed: u64,
    bucket: BucketId,
    partition: usize,
    covered: &[u8],
    postings: &[u8],
) -> u32 {
    let mut hasher = crc32fast::Hasher::new();
    hasher.update(&seed.to_le_bytes());
    for part in [&bucket.to_le_bytes(), &(partition as u64).to_le_bytes(), covered, postings] {
        hasher.update(part);
    }
    hasher.finalize()
}

impl KeyIndex {
    pub fn new(
        layout: Layout,
        catalog: Arc<Catalog>,
        history: Arc<History>,
        usage: Arc<DiskUsage>,
    ) -> Self {
        Self {
            seed: layout.derive_seed("keys"),
            layout,
            catalog,
            history,
            usage,
            open_buckets: Mutex::default(),
        }
    }

    fn hash_key(&self, bytes: &[u8]) -> Key {
        Key(xxh3_64_with_seed(bytes, self.seed) >> 30)
    }

    pub fn hash_request(&self, id: &RequestId) -> Key {
        let mut bytes = [0; 40];
        bytes[..32].copy_from_slice(&id.terminal.0);
        bytes[32..].copy_from_slice(&id.created_at.to_le_bytes());
        self.hash_key(&bytes)
    }

    pub fn hash_scope(&self, scope: PageScope) -> Key {
        match scope {
            PageScope::Account(AccountId { bank, number }) => {
                self.hash_key(&(u64::from(bank.0) << 32 | u64::from(number)).to_le_bytes())
            }
            PageScope::Bank(bank) => self.hash_key(&bank.0.to_le_bytes()),
        }
    }

    fn compute_keys(&self, block: &Block) -> Arc<[Key]> {
        let mut keys = Vec::with_capacity(3 * block.entries.len() + block.net_positions.len());
        let mut has_bank = Vec::new();
        for entry in &block.entries {
            keys.push(self.hash_request(&entry.id));
            for account in entry.get_moved_accounts() {
                keys.push(self.hash_scope(PageScope::Account(account)));
                let bank = usize::from(account.bank);
                has_bank.resize(has_bank.len().max(bank + 1), false);
                if !std::mem::replace(&mut has_bank[bank], true) {
                    keys.push(self.hash_scope(PageScope::Bank(account.bank)));
                }
            }
        }
        keys.into()
    }

    fn add_block(&self, block: &Block) {
        let (height, keys) = (block.header.height, self.compute_keys(block));
        let mut open_buckets = self.open_buckets.lock();
        let open_bucket = open_buckets.entry(get_bucket(height)).or_insert_with(OpenBucket::new);
        open_bucket.block_keys.insert(height, keys);
        open_bucket.updated_at = Instant::now();
    }

    fn get_cached_keys(&self, bucket: BucketId) -> BTreeMap<Height, Arc<[Key]>> {
        self.open_buckets
            .lock()
            .get(&bucket)
            .map(|open| open.block_keys.clone())
            .unwrap_or_default()
    }

    /// Returns the stored heights of `bucket` that may have `key`, in order.
    pub fn find_candidates(&self, bucket: BucketId, key: Key, coverage: &Coverage) -> Vec<Height> {
        // The cache is read first, because it is dropped once the file exists.
        let cached_keys = self.get_cached_keys(bucket);
        let mut matches = self.search_file(bucket, key).unwrap_or([None; _]);
        for (height, keys) in cached_keys {
            matches[usize::from(height as u8)] = Some(keys.contains(&key));
        }
        let get_match = |height: Height| matches[usize::from(height as u8)];
        let is_candidate =
            |&height: &Height| get_match(height) != Some(false) && coverage.contains_height(height);
        let candidates: Vec<_> = get_bucket_heights(bucket).filter(is_candidate).collect();
        if candidates.iter().any(|&height| get_match(height).is_none()) {
            let mut open_buckets = self.open_buckets.lock();
            if open_buckets.len() < MAX_WAITING_BUCKETS {
                open_buckets.entry(bucket).or_insert_with(OpenBucket::new);
            }
        }
        candidates
    }

    fn search_file(&self, bucket: BucketId, key: Key) -> io::Result<Matches> {
        let file = File::open(self.layout.get_bucket_path(bucket, "keys"))?;
        let (mut covered, mut entry) = ([0; COVERED_BYTES], [0; DIRECTORY_ENTRY_BYTES]);
        file.read_exact_at(&mut covered, 0)?;
        file.read_exact_at(
            &mut entry,
            (COVERED_BYTES + key.get_partition() * DIRECTORY_ENTRY_BYTES) as u64,
        )?;
        let (first_posting, posting_count, crc): (u32, u32, u32) = borsh::from_slice(&entry)?;
        let (offset, length) =
            (POSTINGS_OFFSET as u64 + 4 * u64::from(first_posting), 4 * u64::from(posting_count));
        if offset + length > file.metadata()?.len() {
            return Err(create_data_error("the partition exceeds the key file"));
        }
        let mut postings = vec![0; length as usize];
        file.read_exact_at(&mut postings, offset)?;
        if compute_partition_crc(self.seed, bucket, key.get_partition(), &covered, &postings) != crc
        {
            return Err(create_data_error("invalid partition checksum"));
        }
        let mut matches = std::array::from_fn(|offset| {
            (covered[offset / 8] >> (offset % 8) & 1 == 1).then_some(false)
        });
        for posting in postings.as_chunks().0.iter().map(|&bytes| u32::from_le_bytes(bytes)) {
            if posting & !0xff == key.create_posting(0) {
                matches[usize::from(posting as u8)] = Some(true);
            }
        }
        Ok(matches)
    }

    /// Returns a bucket that no more blocks are expected for, and forgets pruned ones.
    fn find_closed_bucket(&self, coverage: &Coverage) -> Option<BucketId> {
        let mut open_buckets = self.open_buckets.lock();
        open_buckets.retain(|&bucket, _| bucket >= get_bucket(coverage.oldest_height));
        let is_over_limit = open_buckets.len() > MAX_WAITING_BUCKETS;
        let mut closed_buckets = open_buckets.iter().filter(|&(&bucket, open)| {
            let heights = get_bucket_heights(bucket);
            let is_waiting =
                coverage.missing.overlaps(&heights) && open.updated_at.elapsed() < FILL_TIMEOUT;
            *heights.end() <= coverage.latest_height && (is_over_limit || !is_waiting)
        });
        closed_buckets.next_back().map(|(&bucket, _)| bucket)
    }

    /// Writes the slots and caches the keys of the blocks published since the last call.
    pub fn index_new_blocks(&self) -> io::Result<()> {
        self.catalog.write_slots()?.iter().for_each(|block| self.add_block(block));
        Ok(())
    }

    /// Writes the key file of one closed bucket. Returns whether there was one.
    pub fn build_next_key_file(&self) -> io::Result<bool> {
        let Some(bucket) = self.find_closed_bucket(&self.catalog.get_coverage()) else {
            return Ok(false);
        };
        self.index_new_blocks()?;
        let mut block_keys = self.get_cached_keys(bucket);
        for height in get_bucket_heights(bucket) {
            if !block_keys.contains_key(&height)
                && let Some(block) = self.history.read_block_only(height)
            {
                block_keys.insert(height, self.compute_keys(&block));
            }
        }
        let (path, bytes) = (
            self.layout.get_bucket_path(bucket, "keys"),
            encode_key_file(self.seed, bucket, &block_keys),
        );
        create_parents(&path)?;
        let (mut file, temporary_path) = create_temporary_file(&path)?;
        let replaced_bytes = get_file_length(&path)?;
        file.write_all(&bytes)
            .and_then(|()| fs::rename(&temporary_path, &path))
            .with_path(&path)?;
        self.usage.add_settled_bytes(bytes.len() as u64);
        self.usage.subtract_settled_bytes(replaced_bytes);
        self.open_buckets.lock().remove(&bucket);
        Ok(true)
    }
}

impl OpenBucket {
    fn new() -> Self {
        Self { block_keys: BTreeMap::new(), updated_at: Instant::now() }
    }
}

/// Encodes a key file. Partitions are not sorted: a search reads a whole one anyway.
fn encode_key_file(
    seed: u64,
    bucket: BucketId,
    block_keys: &BTreeMap<Height, Arc<[Key]>>,
) -> Vec<u8> {
    let key_count: usize = block_keys.values().map(|keys| keys.len()).sum();
    let capacity = key_count / PARTITION_COUNT * 9 / 8;
    let mut partitions: Vec<Vec<[u8; 4]>> =
        (0..PARTITION_COUNT).map(|_| Vec::with_capacity(capacity)).collect();
    let mut covered = [0; COVERED_BYTES];
    for (&height, keys) in block_keys {
        covered[usize::from(height as u8) / 8] |= 1 << (height % 8);
        for key in keys.iter() {
            let (partition, posting) =
                (&mut partitions[key.get_partition()], key.create_posting(height).to_le_bytes());
            // Removes most repeats of a hot account.
            if partition.last() != Some(&posting) {
                partition.push(posting);
            }
        }
    }
    let mut bytes = Vec::with_capacity(POSTINGS_OFFSET + 4 * key_count);
    bytes.extend(covered);
    let mut first_posting = 0;
    for (partition, postings) in partitions.iter().enumerate() {
        let crc = compute_partition_crc(seed, bucket, partition, &covered, postings.as_flattened());
        encode_into(&mut bytes, &(first_posting, postings.len() as u32, crc));
        first_posting += postings.len() as u32;
    }
    partitions.iter().for_each(|postings| bytes.extend_from_slice(postings.as_flattened()));
    bytes
}

//! The duplicate table: a log of executed ids, and an index of it by creation time.

use std::cmp::Reverse;
use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

use wulan_types::{Digest, Height, Micros, RequestId, SECOND};

use crate::append::push_with_prefetch;
use crate::hash_index::HashIndex;

const PAGE_LENGTH: usize = 2048;
/// One index covers 2^18 µs of creation times, so it stays in cache and expires as a whole.
const BUCKET_BITS: u32 = 18;
/// Bounds the work of one commit when ledger time jumps and the whole table expires.
const MIN_PRUNED_RECORDS: usize = 32 * 1024;

/// The first 160 bits of a request digest.
pub(crate) type Fingerprint = [u8; 20];

pub(crate) fn get_fingerprint(digest: &Digest) -> Fingerprint {
    std::array::from_fn(|index| digest.0[index])
}

/// The latest buckets sort first, where the map's linear search of each node starts.
fn get_bucket_key(created_at: Micros) -> Reverse<u64> {
    Reverse(created_at >> BUCKET_BITS)
}

/// One executed id.
#[derive(Clone, Copy)]
pub(crate) struct Execution {
    /// The terminal's row in the key registry.
    pub key_row: u32,
    pub created_at: Micros,
    pub height: Height,
    pub fingerprint: Fingerprint,

    pub nonce: u64,
}

impl Execution {
    fn get_key(&self) -> ExecutionKey {
        (self.key_row, self.created_at, self.nonce)
    }
}

/// The terminal's row, the creation time and the nonce.
type ExecutionKey = (u32, Micros, u64);

#[derive(Clone)]
struct Page {
    executions: Vec<Execution>,
    /// An upper bound on `created_at`.
    latest_created_at: Micros,
}

/// The replicated part of the table, in execution order. It may still hold expired ids.
#[derive(Clone, Default)]
pub(crate) struct ExecutionLog {
    full_pages: VecDeque<Arc<Page>>,
    /// Not shared, so that an insertion touches no reference count.
    last_page: Vec<Execution>,
    /// The row number of the first execution. Row numbers wrap.
    first_row: u32,
}

impl ExecutionLog {
    pub fn iterate_executions(&self) -> impl Iterator<Item = &Execution> {
        self.full_pages.iter().flat_map(|page| &page.executions).chain(&self.last_page)
    }

    fn get_execution(&self, row: u32) -> Option<&Execution> {
        let offset = row.wrapping_sub(self.first_row) as usize;
        match self.full_pages.get(offset / PAGE_LENGTH) {
            Some(page) => page.executions.get(offset % PAGE_LENGTH),
            None => self.last_page.get(offset - self.full_pages.len() * PAGE_LENGTH),
        }
    }

    fn get_next_row(&self) -> u32 {
        let length = self.full_pages.len() * PAGE_LENGTH + self.last_page.len();
        self.first_row.wrapping_add(length as u32)
    }

    fn push_execution(&mut self, execution: Execution) {
        if self.last_page.len() == PAGE_LENGTH {
            let executions =
                std::mem::replace(&mut self.last_page, Vec::with_capacity(PAGE_LENGTH));
            let latest_created_at =
                executions.iter().map(|execution| execution.created_at).max().unwrap_or(0);
            self.full_pages.push_back(Arc::new(Page { executions, latest_created_at }));
        }
        push_with_prefetch(&mut self.last_page, execution);
    }

    fn pop_execution(&mut self) -> Option<Execution> {
        if self.last_page.is_empty() {
            self.last_page = Arc::unwrap_or_clone(self.full_pages.pop_back()?).executions;
        }
        self.last_page.pop()
    }
}

#[derive(Default)]
pub(crate) struct DuplicateTable {
    log: ExecutionLog,
    buckets: BTreeMap<Reverse<u64>, HashIndex>,
    hasher: ahash::RandomState,
}

impl DuplicateTable {
    /// `key_row` is the row of `id.terminal`.
    pub fn find_execution(&self, key_row: u32, id: &RequestId) -> Option<&Execution> {
        let bucket = self.buckets.get(&get_bucket_key(id.created_at))?;
        let key: ExecutionKey = (key_row, id.created_at, id.nonce);
        bucket.find_row(self.hasher.hash_one(key), |row| {
            self.log.get_execution(row).filter(|execution| execution.get_key() == key)
        })
    }

    /// Loads what a lookup and an insertion of `id` need into the cache.
    pub fn prefetch_id(&self, key_row: u32, id: &RequestId) {
        if let Some(bucket) = self.buckets.get(&get_bucket_key(id.created_at)) {
            bucket.prefetch_hash(self.hasher.hash_one::<ExecutionKey>((
                key_row,
                id.created_at,
                id.nonce,
            )));
        }
    }

    /// Adds an id that the table lacks.
    pub fn insert_execution(&mut self, execution: Execution) {
        let hash = self.hasher.hash_one(execution.get_key());
        let (key, row) = (get_bucket_key(execution.created_at), self.log.get_next_row());
        if let Some(bucket) = self.buckets.get_mut(&key) {
            bucket.insert_row(hash, row);
        } else {
            // The bucket of a second earlier is complete, and predicts the size.
            let earlier =
                self.buckets.get(&get_bucket_key(execution.created_at.wrapping_sub(SECOND)));
            let bucket = HashIndex::with_capacity(earlier.map_or(0, HashIndex::count_rows));
            self.buckets.entry(key).or_insert(bucket).insert_row(hash, row);
        }
        self.log.push_execution(execution);
    }

    /// Removes the ids that executed at `height` or later.
    pub fn remove_executions_from(&mut self, height: Height) {
        while let Some(execution) = self.log.pop_execution() {
            if execution.height < height {
                return self.log.push_execution(execution);
            }
            if let Some(bucket) = self.buckets.get_mut(&get_bucket_key(execution.created_at)) {
                let hash = self.hasher.hash_one(execution.get_key());
                bucket.remove_row(hash, self.log.get_next_row());
            }
        }
    }

    /// Frees ids created before `horizon`, faster than the `inserted_count` of each call adds them.
    pub fn prune_executions(&mut self, horizon: Micros, inserted_count: usize) {
        let record_limit = MIN_PRUNED_RECORDS + 2 * inserted_count;
        for _ in 0..record_limit / PAGE_LENGTH {
            if self.log.full_pages.pop_front_if(|page| page.latest_created_at < horizon).is_none() {
                break;
            }
            self.log.first_row = self.log.first_row.wrapping_add(PAGE_LENGTH as u32);
        }
        let mut pruned_count = 0;
        while let Some(bucket) = self.buckets.last_entry()
            && *bucket.key() > get_bucket_key(horizon)
            && pruned_count < record_limit
        {
            pruned_count += bucket.remove().count_rows();
        }
    }

    pub fn share_log(&self) -> ExecutionLog {
        self.log.clone()
    }
}

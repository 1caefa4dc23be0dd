//! Which heights are stored, and where.
//!
//! Each bucket has a `.heights` file with one checksummed 64-byte slot for each height. Slots wait
//! in memory until the index thread writes them. They are synced with the next snapshot; until then
//! recovery rewrites them from the log. The slots are followed by a checksummed lower bound of the
//! length of the bucket's `.payloads` file.

use std::collections::{BTreeMap, BTreeSet};
use std::fs::File;
use std::io;
use std::ops::RangeInclusive;
use std::os::unix::fs::FileExt;
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use parking_lot::{Condvar, Mutex};
use rangemap::RangeInclusiveSet;
use wulan_types::{Block, Height, Micros, encode, encode_into};

use crate::error::{PathContext, create_data_error};
use crate::files::{
    allow_missing, list_numbered_entries, open_for_writing, sync_parent, sync_path,
};
use crate::full_block::FullBlock;
use crate::layout::{
    BUCKET_HEIGHTS, BucketId, FileId, Layout, Location, SHARD_SIZE, SegmentId, get_bucket,
    get_bucket_heights,
};
use crate::manifest::Manifest;
use crate::records::read_certificate;

const SLOT_BYTES: usize = 64;
const SLOT_BODY_BYTES: usize = SLOT_BYTES - 4;
const PAYLOAD_LENGTH_OFFSET: u64 = BUCKET_HEIGHTS * SLOT_BYTES as u64;

/// The entry of one height.
#[derive(Debug, Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct Slot {
    pub ledger_time: Micros,
    pub block: Location,
    pub certificate: Location,
    /// The first segment that the block or its batches lie in. `None` for a filled block.
    pub first_segment: Option<SegmentId>,
}

fn get_slot_offset(height: Height) -> u64 {
    height % BUCKET_HEIGHTS * SLOT_BYTES as u64
}

fn compute_slot_crc(height: Height, body: &[u8]) -> [u8; 4] {
    crc32fast::hash(&encode(&(height, body))).to_le_bytes()
}

/// Returns the recorded length of the `.payloads` file of `bucket`, or 0 without a valid record.
pub(crate) fn read_payload_length(layout: &Layout, bucket: BucketId) -> io::Result<u64> {
    let (path, mut bytes) = (layout.get_bucket_path(bucket, "heights"), [0; 12]);
    let Some(file) = allow_missing(File::open(&path)).with_path(&path)? else { return Ok(0) };
    file.read_at(&mut bytes, PAYLOAD_LENGTH_OFFSET).with_path(&path)?;
    let (length, crc): (u64, [u8; 4]) = borsh::from_slice(&bytes)?;
    Ok(if crc == compute_slot_crc(bucket, &length.to_le_bytes()) { length } else { 0 })
}

/// Needs no sync: an earlier record is a lower bound too, or causes a needless check.
pub(crate) fn write_payload_length(
    layout: &Layout,
    bucket: BucketId,
    length: u64,
) -> io::Result<()> {
    let path = layout.get_bucket_path(bucket, "heights");
    let bytes = encode(&(length, compute_slot_crc(bucket, &length.to_le_bytes())));
    open_for_writing(&path)?.write_all_at(&bytes, PAYLOAD_LENGTH_OFFSET).with_path(&path)
}

impl Slot {
    pub fn read_file(layout: &Layout, height: Height) -> io::Result<Self> {
        let path = layout.get_bucket_path(get_bucket(height), "heights");
        let mut bytes = [0; SLOT_BYTES];
        File::open(&path)
            .and_then(|file| file.read_exact_at(&mut bytes, get_slot_offset(height)))
            .with_path(&path)?;
        Self::decode_bytes(&bytes, height).with_path(&path)
    }

    /// Returns the valid slot of `height` from the `contents` of its bucket's file.
    pub fn find_slot(contents: &[u8], height: Height) -> Option<Self> {
        let bytes = contents.get(get_slot_offset(height) as usize..)?.first_chunk()?;
        Self::decode_bytes(bytes, height).ok()
    }

    fn decode_bytes(bytes: &[u8; SLOT_BYTES], height: Height) -> io::Result<Self> {
        let (mut body, crc) = bytes.split_at(SLOT_BODY_BYTES);
        if crc != compute_slot_crc(height, body) {
            return Err(create_data_error(format!("invalid slot of height {height}")));
        }
        Self::deserialize(&mut body)
    }

    /// Returns the highest height with a valid slot, or `min_height` if that is greater.
    pub fn find_last_height(layout: &Layout, min_height: Height) -> io::Result<Height> {
        let shards = list_numbered_entries(&layout.get_history_directory())?;
        let mut shards = shards.into_iter().filter(|(_, path)| path.is_dir());
        let end_bucket = shards.next_back().map_or(0, |(shard, _)| (shard + 1) * SHARD_SIZE);
        let first_bucket = get_bucket(min_height).max(end_bucket.saturating_sub(SHARD_SIZE));
        let buckets = layout.list_bucket_files(first_bucket..=end_bucket, "heights")?;
        let mut heights = buckets.into_iter().flat_map(get_bucket_heights);
        Ok(heights
            .rfind(|&height| Self::read_file(layout, height).is_ok())
            .unwrap_or(0)
            .max(min_height))
    }

    /// Reads the block of this slot, and checks the slot against it.
    pub fn read_full_block(&self, layout: &Layout, height: Height) -> io::Result<FullBlock> {
        let full_block = FullBlock::read_frames(layout, self.certificate, height)?;
        let locations = read_certificate(layout, self.certificate)?.take_locations()?;
        if (self.ledger_time, self.block) != (full_block.block.header.ledger_time, locations.block)
        {
            return Err(create_data_error(format!(
                "the slot of height {height} does not match its block"
            )));
        }
        Ok(full_block)
    }

    fn encode_bytes(&self, height: Height) -> [u8; SLOT_BYTES] {
        let mut bytes = [0; SLOT_BYTES];
        let (body, crc) = bytes.split_at_mut(SLOT_BODY_BYTES);
        encode_into(&mut &mut *body, self);
        crc.copy_from_slice(&compute_slot_crc(height, body));
        bytes
    }
}

/// A height that is known to be certified. Its block may not be stored.
pub(crate) struct CertifiedHeight {
    pub height: Height,
    pub stored: Option<(Slot, Arc<Block>)>,
}

/// The heights that the history should hold, and those of them that it lacks.
#[derive(Clone)]
pub(crate) struct Coverage {
    pub oldest_height: Height,
    pub latest_height: Height,
    pub missing: RangeInclusiveSet<Height>,
    /// The missing heights that were stored once. Parts of their blocks may still be on the disk.
    pub damaged: RangeInclusiveSet<Height>,
    /// Heights that were missing and are readable, but that a power loss would make missing again.
    pub unsynced: RangeInclusiveSet<Height>,
}

impl Coverage {
    /// Returns the heights that must not be reported as stored.
    pub fn list_undurable_heights(&self) -> RangeInclusiveSet<Height> {
        &self.missing | &self.unsynced
    }

    pub fn contains_height(&self, height: Height) -> bool {
        (self.oldest_height..=self.latest_height).contains(&height)
            && !self.missing.contains(&height)
    }

    /// Returns the lowest stored height that is at least `height`.
    pub fn find_next_stored(&self, height: Height) -> Option<Height> {
        let height = height.max(self.oldest_height);
        let stored = self.missing.get(&height).map_or(height, |gap| gap.end().saturating_add(1));
        (stored <= self.latest_height).then_some(stored)
    }

    /// Returns the last height of the unbroken run that holds the stored `height`.
    pub fn find_run_end(&self, height: Height) -> Height {
        let later = height..=self.latest_height;
        self.missing.overlapping(&later).next().map_or(self.latest_height, |gap| gap.start() - 1)
    }

    fn remove_missing(&mut self, heights: RangeInclusive<Height>) {
        self.missing.remove(heights.clone());
        self.damaged.remove(heights);
    }

    fn extend_to(&mut self, height: Height) {
        if height > self.latest_height {
            self.missing.insert(self.latest_height + 1..=height);
            self.latest_height = height;
        }
    }
}

struct State {
    coverage: Coverage,
    unwritten: BTreeMap<Height, (Slot, Arc<Block>)>,
    /// The size of the entries in `unwritten`.
    unwritten_bytes: usize,
    /// The highest certificate in the queue of a running log.
    appended_height: Height,
    /// The highest of those that is published. After damage, it replaces a slot from the replay.
    logged_height: Height,
    is_log_stopped: bool,
    max_batch_distance: u64,
}

impl State {
    fn insert_unwritten(&mut self, height: Height, stored: (Slot, Arc<Block>)) {
        self.remove_unwritten(height);
        self.unwritten_bytes += stored.1.estimate_entry_bytes();
        self.unwritten.insert(height, stored);
    }

    fn remove_unwritten(&mut self, height: Height) {
        if let Some((_, block)) = self.unwritten.remove(&height) {
            self.unwritten_bytes -= block.estimate_entry_bytes();
        }
    }
}

pub(crate) struct Catalog {
    layout: Layout,
    state: Mutex<State>,
    height_published: Condvar,
    /// Held while slots are written or synced.
    unsynced_buckets: Mutex<BTreeSet<BucketId>>,
}

impl Catalog {
    pub fn new(layout: Layout, manifest: &Manifest) -> Self {
        let mut coverage = Coverage {
            oldest_height: manifest.oldest_height,
            latest_height: manifest.durable_height,
            missing: manifest.missing_heights.iter().cloned().collect(),
            damaged: manifest.damaged_heights.iter().cloned().collect(),
            unsynced: RangeInclusiveSet::new(),
        };
        coverage.remove_missing(0..=manifest.oldest_height - 1);
        let state = State {
            coverage,
            unwritten: BTreeMap::new(),
            unwritten_bytes: 0,
            appended_height: 0,
            logged_height: 0,
            is_log_stopped: false,
            max_batch_distance: manifest.max_batch_distance,
        };
        Self {
            layout,
            state: Mutex::new(state),
            height_published: Condvar::new(),
            unsynced_buckets: Mutex::default(),
        }
    }

    pub fn get_coverage(&self) -> Coverage {
        self.state.lock().coverage.clone()
    }

    pub fn get_max_batch_distance(&self) -> u64 {
        self.state.lock().max_batch_distance
    }

    pub fn record_appended(&self, height: Height) {
        let mut state = self.state.lock();
        state.appended_height = state.appended_height.max(height);
    }

    pub fn record_log_stopped(&self) {
        self.state.lock().is_log_stopped = true;
        self.height_published.notify_all();
    }

    pub fn is_log_stopped(&self) -> bool {
        self.state.lock().is_log_stopped
    }

    /// Returns the size of the blocks that wait for the indexer. It is 0 once the log has stopped.
    pub fn get_unwritten_bytes(&self) -> u64 {
        let state = self.state.lock();
        if state.is_log_stopped { 0 } else { state.unwritten_bytes as u64 }
    }

    /// Waits until the log has written the certificates up to `height` that are in its queue now.
    pub fn wait_for_height(&self, height: Height) {
        let mut state = self.state.lock();
        let height = height.min(state.appended_height);
        self.height_published
            .wait_while(&mut state, |state| state.logged_height < height && !state.is_log_stopped);
    }

    /// Makes heights readable. Heights that were skipped become missing.
    pub fn publish_heights(&self, heights: impl IntoIterator<Item = CertifiedHeight>) {
        let mut state = self.state.lock();
        for CertifiedHeight { height, stored } in heights {
            state.coverage.extend_to(height);
            state.logged_height = state.logged_height.max(height.min(state.appended_height));
            if let Some(stored) = stored.filter(|_| height >= state.coverage.oldest_height) {
                state.coverage.remove_missing(height..=height);
                if let Some((last, first)) =
                    stored.0.block.get_segment().zip(stored.0.first_segment)
                {
                    state.max_batch_distance = state.max_batch_distance.max(last - first);
                }
                state.insert_unwritten(height, stored);
            }
        }
        self.height_published.notify_all();
    }

    /// Makes the block of a missing height readable.
    pub fn publish_replacement(&self, slot: Slot, block: Arc<Block>) {
        let (state, height) = (&mut *self.state.lock(), block.header.height);
        if state.coverage.missing.contains(&height) {
            state.coverage.remove_missing(height..=height);
            state.coverage.unsynced.insert(height..=height);
            state.insert_unwritten(height, (slot, block));
        }
    }

    pub fn mark_synced(&self, heights: RangeInclusiveSet<Height>) {
        let unsynced = &mut self.state.lock().coverage.unsynced;
        heights.into_iter().for_each(|run| unsynced.remove(run));
    }

    pub fn is_missing(&self, height: Height) -> bool {
        self.state.lock().coverage.missing.contains(&height)
    }

    pub fn mark_damaged(&self, height: Height) -> bool {
        let coverage = &mut self.state.lock().coverage;
        let was_stored = coverage.contains_height(height);
        if was_stored {
            coverage.missing.insert(height..=height);
            coverage.damaged.insert(height..=height);
        }
        was_stored
    }

    pub fn prune_below(&self, oldest_height: Height) {
        let coverage = &mut self.state.lock().coverage;
        coverage.oldest_height = oldest_height;
        coverage.remove_missing(0..=oldest_height - 1);
    }

    /// Returns `None` unless `height` is stored.
    pub fn read_slot(&self, height: Height) -> io::Result<Option<Slot>> {
        {
            let state = self.state.lock();
            if !state.coverage.contains_height(height) {
                return Ok(None);
            }
            if let Some((slot, _)) = state.unwritten.get(&height) {
                return Ok(Some(*slot));
            }
        }
        Slot::read_file(&self.layout, height).map(Some)
    }

    /// Writes the slots that wait in memory, and returns their blocks.
    pub fn write_slots(&self) -> io::Result<Vec<Arc<Block>>> {
        let mut unsynced_buckets = self.unsynced_buckets.lock();
        let unwritten: Vec<_> = self.state.lock().unwritten.clone().into_iter().collect();
        for slots in unwritten.chunk_by(|left, right| get_bucket(left.0) == get_bucket(right.0)) {
            let bucket = get_bucket(slots[0].0);
            let path = self.layout.get_bucket_path(bucket, "heights");
            let file = open_for_writing(&path)?;
            for (height, (slot, _)) in slots {
                file.write_all_at(&slot.encode_bytes(*height), get_slot_offset(*height))
                    .with_path(&path)?;
            }
            unsynced_buckets.insert(bucket);
        }
        let mut state = self.state.lock();
        for (height, (slot, _)) in &unwritten {
            if state.unwritten.get(height).is_some_and(|(current, _)| current == slot) {
                state.remove_unwritten(*height);
            }
        }
        Ok(unwritten.into_iter().map(|(_, (_, block))| block).collect())
    }

    /// Syncs the written slots, and the filled blocks that they point to.
    pub fn sync_slots(&self) -> io::Result<()> {
        let buckets = std::mem::take(&mut *self.unsynced_buckets.lock());
        for bucket in buckets {
            // Pruning may have deleted the bucket.
            let path = self.layout.get_bucket_path(bucket, "heights");
            allow_missing(sync_path(&self.layout.get_file_path(FileId::Fill(bucket))))?;
            allow_missing(sync_path(&path).and_then(|()| sync_parent(&path)))?;
        }
        Ok(())
    }
}

/// Returns the runs of `missing` heights up to `last_height`.
pub(crate) fn clip_ranges(
    missing: &RangeInclusiveSet<Height>,
    last_height: Height,
) -> Vec<RangeInclusive<Height>> {
    missing
        .overlapping(0..=last_height)
        .map(|gap| *gap.start()..=last_height.min(*gap.end()))
        .collect()
}

pub(crate) fn count_heights<'a>(runs: impl IntoIterator<Item = &'a RangeInclusive<Height>>) -> u64 {
    runs.into_iter().map(|run| run.end() - run.start() + 1).sum()
}

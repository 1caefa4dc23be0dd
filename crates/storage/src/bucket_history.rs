//! Reads the blocks of the data directory, and stores those that replace missing ones.
//!
//! A replacement goes to its bucket's `.fill` file, so it neither delays the log nor takes part in
//! replay.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use parking_lot::{Mutex, MutexGuard};
use rustix::fs::SeekFrom;
use wulan_types::{Batch, BatchId, Block, BlockCertificate, BlockInventory, Height, Record};

use crate::catalog::{Catalog, Coverage, Slot};
use crate::error::PathContext;
use crate::files::{SYNC_INTERVAL_BYTES, open_for_writing};
use crate::frame::{FrameGroup, read_header};
use crate::full_block::FullBlock;
use crate::layout::{BucketId, FileId, Layout, Location, get_bucket, get_bucket_heights};
use crate::packed_block::read_block;
use crate::records::{BlockLocations, encode_record, read_certificate};
use crate::usage::DiskUsage;

/// Each read returns `None` unless the height is stored. A failed read marks it as damaged, until
/// it is filled or adopted.
pub(crate) struct History {
    layout: Layout,
    catalog: Arc<Catalog>,
    usage: Arc<DiskUsage>,
    /// Held while a fill file is extended. Holds the file and its length after the last append.
    fill_lock: Mutex<Option<(FileId, u64)>>,
    /// Includes the reads of archived blocks.
    pub failed_read_count: AtomicU64,
}

impl History {
    pub fn new(layout: Layout, catalog: Arc<Catalog>, usage: Arc<DiskUsage>) -> Self {
        Self { layout, catalog, usage, fill_lock: Mutex::default(), failed_read_count: 0.into() }
    }

    pub fn get_coverage(&self) -> Coverage {
        self.catalog.get_coverage()
    }

    fn read_stored<T>(&self, height: Height, read: impl Fn(Slot) -> io::Result<T>) -> Option<T> {
        let read_frames =
            || self.catalog.read_slot(height).and_then(|slot| slot.map(&read).transpose());
        if let Ok(value) = read_frames() {
            return value;
        }
        // A repair may have replaced the frames since the slot was read.
        let _guard = self.fill_lock.lock();
        read_frames().unwrap_or_else(|error| {
            self.failed_read_count.fetch_add(1, Relaxed);
            // Exhausted descriptors or memory say nothing about the data, so probe with another open.
            let is_transient = File::open(&self.layout.root).is_err()
                || error.kind() == io::ErrorKind::OutOfMemory;
            if !is_transient && self.catalog.mark_damaged(height) {
                tracing::error!(height, %error, "a stored block is damaged and waits for repair");
            }
            None
        })
    }

    pub fn read_slot(&self, height: Height) -> Option<Slot> {
        self.read_stored(height, Ok)
    }

    pub fn read_block_only(&self, height: Height) -> Option<Arc<Block>> {
        self.read_inventory(height).map(|inventory| inventory.block)
    }

    /// Lists the batches that were compact when the block was written.
    pub fn read_inventory(&self, height: Height) -> Option<BlockInventory> {
        self.read_stored(height, |slot| read_block(&self.layout, slot.block, height))
    }

    pub fn read_block(&self, height: Height) -> Option<(Arc<Block>, BlockCertificate)> {
        self.read_stored(height, |slot| {
            let stored = read_certificate(&self.layout, slot.certificate)?;
            Ok((read_block(&self.layout, slot.block, height)?.block, stored.certificate))
        })
    }

    pub fn read_batch(&self, height: Height, id: &BatchId) -> Option<Arc<Batch>> {
        self.read_stored(height, |slot| {
            let mut stored = read_certificate(&self.layout, slot.certificate)?;
            let batches = stored.take_locations()?.batches;
            let Some((_, location)) = batches.iter().find(|(stored, _)| stored == id) else {
                return Ok(None);
            };
            self.layout.read_batch(*location).map(Some)
        })?
    }

    pub fn read_full_block(&self, height: Height) -> Option<FullBlock> {
        self.read_stored(height, |slot| slot.read_full_block(&self.layout, height))
    }

    /// Returns the frames of the block of `slot` that may be its last one in their file.
    fn list_last_frames(&self, slot: Slot) -> Vec<Location> {
        let mut locations = vec![slot.block, slot.certificate];
        if slot.first_segment != slot.certificate.get_segment()
            && let Ok(stored) = read_certificate(&self.layout, slot.certificate)
        {
            let batches = stored.locations.into_iter().flat_map(|stored| stored.batches);
            locations.extend(batches.map(|(_, location)| location));
        }
        locations
    }

    /// Tests the frame at offset `last`, and that no hole lies between `first` and it: a write that
    /// races with a truncation leaves one.
    fn has_whole_frames(&self, file_id: FileId, [first, last]: [u64; 2]) -> io::Result<bool> {
        let file = File::open(self.layout.get_file_path(file_id))?;
        let header = read_header(&file, self.layout.get_marker(file_id), last)?;
        let hole_offset = rustix::fs::seek(&file, SeekFrom::Hole(first)).unwrap_or(u64::MAX);
        Ok(last + header.get_frame_length() as u64 <= file.metadata()?.len() && hole_offset > last)
    }

    /// Reads the blocks of `bucket` that lie in a deleted or truncated file. Returns whether one was lost.
    pub fn check_files(&self, bucket: BucketId) -> bool {
        let coverage = self.get_coverage();
        let slots = fs::read(self.layout.get_bucket_path(bucket, "heights")).unwrap_or_default();
        // For each file, the offsets of its first and last frames, and the heights that need it.
        let (mut files, mut has_loss) = (BTreeMap::<_, ([u64; 2], Vec<Height>)>::new(), false);
        for height in get_bucket_heights(bucket).filter(|&height| coverage.contains_height(height))
        {
            let slot = Slot::find_slot(&slots, height).or_else(|| self.read_slot(height));
            has_loss |= slot.is_none();
            for location in slot.into_iter().flat_map(|slot| self.list_last_frames(slot)) {
                let Location { file, offset } = location;
                let ([first, last], heights) =
                    files.entry(file).or_insert(([offset; 2], Vec::new()));
                (*first, *last) = (offset.min(*first), offset.max(*last));
                heights.extend((heights.last() != Some(&height)).then_some(height));
            }
        }
        for (file, (offsets, heights)) in files {
            if !self.has_whole_frames(file, offsets).unwrap_or(false) {
                for height in heights {
                    has_loss |= self.read_full_block(height).is_none();
                }
            }
        }
        has_loss
    }

    /// Makes the missing `height` stored if its slot and frames are valid. Returns whether it did.
    pub fn adopt_block(&self, height: Height) -> bool {
        let _guard = self.fill_lock.lock();
        let read_block = |slot: Slot| Ok((slot, slot.read_full_block(&self.layout, height)?.block));
        self.catalog.is_missing(height)
            && (Slot::read_file(&self.layout, height).and_then(read_block))
                .map(|(slot, block)| self.catalog.publish_replacement(slot, block))
                .is_ok()
    }

    /// Stores `full_block` if its height is missing.
    pub fn fill_block(&self, full_block: FullBlock) -> io::Result<()> {
        let FullBlock { block, certificate, batches } = full_block;
        let (height, ledger_time) = (block.header.height, block.header.ledger_time);
        let file_id = FileId::Fill(get_bucket(height));
        let (path, mut known_end) = (self.layout.get_file_path(file_id), self.fill_lock.lock());
        let (file, start_offset) = loop {
            if !self.catalog.is_missing(height) {
                return Ok(());
            }
            let file = open_for_writing(&path)?;
            let length = file.metadata().with_path(&path)?.len();
            if *known_end == Some((file_id, length)) {
                break (file, length);
            }
            // An append would hide a deletion or truncation from the next check.
            MutexGuard::unlocked(&mut known_end, || self.check_files(get_bucket(height)));
            *known_end = Some((file_id, length));
        };
        let mut group = FrameGroup::new(self.layout.get_marker(file_id), start_offset);
        let mut push_frame = |(kind, payload)| {
            io::Result::Ok(Location { file: file_id, offset: group.push_frame(kind, payload)? })
        };
        let (mut batch_locations, mut partial_frames) = (Vec::new(), Vec::new());
        for batch in batches {
            let location = push_frame(encode_record(&Record::Batch(batch.clone()), None, &[]))?;
            batch_locations.push((batch.id, location));
            partial_frames.extend((!batch.is_full()).then_some((batch, location)));
        }
        let frame = encode_record(&Record::Block(block.clone()), None, &partial_frames);
        let locations = BlockLocations { block: push_frame(frame)?, batches: batch_locations };
        let certificate =
            push_frame(encode_record(&Record::Certificate(certificate), Some(&locations), &[]))?;

        group.write_frames(&file).with_path(&path)?;
        *known_end = Some((file_id, group.end_offset));
        if start_offset / SYNC_INTERVAL_BYTES != group.end_offset / SYNC_INTERVAL_BYTES {
            file.sync_data().with_path(&path)?;
        }
        self.usage.add_settled_bytes(group.end_offset - start_offset);
        let slot = Slot { ledger_time, block: locations.block, certificate, first_segment: None };
        self.catalog.publish_replacement(slot, block);
        Ok(())
    }
}

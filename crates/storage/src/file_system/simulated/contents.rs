//! The bytes of one simulated file, and what a power loss leaves of them.

use std::collections::{BTreeMap, BTreeSet};
use std::io::IoSlice;
use std::ops::Range;
use std::sync::Arc;

use rand::RngExt;
use rand_chacha::ChaCha8Rng;

use crate::file_system::SECTOR_BYTES;

/// What is needed to undo one unsynced write or change of the length.
#[derive(Clone)]
struct UnsyncedChange {
    range: Range<usize>,
    /// The earlier bytes at the start of `range`. The others were zeros.
    old_bytes: Vec<u8>,
    old_length: usize,
}

#[derive(Clone, Default)]
pub(super) struct Contents {
    /// A prefix of the file, followed by zeros. Copies of the disk share it.
    bytes: Arc<Vec<u8>>,
    length: usize,
    unsynced_changes: Vec<UnsyncedChange>,
    /// The durable bytes of the sectors whose sync has failed. Only the cache has the newer ones.
    stale_sectors: BTreeMap<usize, [u8; SECTOR_BYTES]>,
    pub unreadable_sectors: BTreeSet<usize>,
}

fn list_sectors(range: &Range<usize>) -> Range<usize> {
    let first_sector = range.start / SECTOR_BYTES;
    first_sector..if range.is_empty() { first_sector } else { range.end.div_ceil(SECTOR_BYTES) }
}

/// Fills `target` with the bytes of `source` from `offset` on, and with zeros past its end.
fn copy_with_padding(source: &[u8], offset: usize, target: &mut [u8]) {
    let source = source.get(offset..).unwrap_or_default();
    let (copied, padding) = target.split_at_mut(source.len().min(target.len()));
    copied.copy_from_slice(&source[..copied.len()]);
    padding.fill(0);
}

impl Contents {
    pub fn get_length(&self) -> usize {
        self.length
    }

    /// Returns the length without the allocated space that was never written.
    pub fn get_written_length(&self) -> usize {
        self.bytes.len()
    }

    pub fn is_readable(&self, range: &Range<usize>) -> bool {
        self.unreadable_sectors.range(list_sectors(range)).next().is_none()
    }

    pub fn read_bytes(&self, buffer: &mut [u8], offset: usize) {
        copy_with_padding(&self.bytes, offset, buffer);
    }

    /// Changes bytes beneath the file system, without a record to undo it.
    pub fn overwrite_bytes(&mut self, source: &[u8], offset: usize) {
        let bytes = Arc::make_mut(&mut self.bytes);
        bytes.resize(bytes.len().max(offset), 0);
        let (overlap, tail) = source.split_at(source.len().min(bytes.len() - offset));
        bytes[offset..offset + overlap.len()].copy_from_slice(overlap);
        bytes.extend_from_slice(tail);
    }

    fn record_change(&mut self, range: Range<usize>) {
        let old_bytes = self.bytes.get(range.start..range.end.min(self.bytes.len()));
        let (old_bytes, old_length) = (old_bytes.unwrap_or_default().to_vec(), self.length);
        self.unsynced_changes.push(UnsyncedChange { range, old_bytes, old_length });
    }

    /// Writes the first `byte_count` bytes of `slices`.
    pub fn write_slices(&mut self, slices: &[IoSlice<'_>], mut offset: usize, byte_count: usize) {
        let range = offset..offset + byte_count;
        if range.is_empty() {
            return;
        }
        // A disk remaps a bad sector when it is written. The rest of the sector is then zeros.
        let remapped = self.unreadable_sectors.extract_if(list_sectors(&range), |_| true);
        for sector in Vec::from_iter(remapped) {
            self.overwrite_sector(sector, &[0; SECTOR_BYTES]);
        }
        self.record_change(range.clone());
        for slice in slices {
            let slice = &slice[..slice.len().min(range.end - offset)];
            self.overwrite_bytes(slice, offset);
            offset += slice.len();
        }
        self.length = self.length.max(range.end);
    }

    pub fn set_length(&mut self, length: usize) {
        if length != self.length {
            self.record_change(length..self.bytes.len().max(length));
            self.apply_length(length);
        }
    }

    fn apply_length(&mut self, length: usize) {
        self.length = length;
        if self.bytes.len() > length {
            Arc::make_mut(&mut self.bytes).truncate(length);
        }
    }

    fn overwrite_sector(&mut self, sector: usize, bytes: &[u8; SECTOR_BYTES]) {
        self.overwrite_bytes(bytes, sector * SECTOR_BYTES);
        self.apply_length(self.length);
    }

    /// Frees the unused capacity, which would add up to half of a long run's memory.
    pub fn shrink_allocation(&mut self) {
        Arc::get_mut(&mut self.bytes).into_iter().for_each(Vec::shrink_to_fit);
        self.unsynced_changes.shrink_to_fit();
    }

    pub fn sync_changes(&mut self) {
        for change in self.unsynced_changes.drain(..) {
            self.stale_sectors.extract_if(list_sectors(&change.range), |_, _| true).for_each(drop);
        }
    }

    /// Marks the unsynced sectors as clean without writing all of them, as Linux does after an error.
    pub fn fail_sync(&mut self, rng: &mut ChaCha8Rng) {
        let mut durable = self.clone();
        durable.lose_changes(rng, 0.5);
        for sector in self.unsynced_changes.drain(..).flat_map(|own| list_sectors(&own.range)) {
            let bytes = self.stale_sectors.entry(sector).or_insert([0; SECTOR_BYTES]);
            durable.read_bytes(bytes, sector * SECTOR_BYTES);
        }
    }

    /// Drops the clean sectors from the cache.
    pub fn evict_sectors(&mut self) {
        let changes = &self.unsynced_changes;
        let is_clean =
            |sector| !changes.iter().any(|own| list_sectors(&own.range).contains(&sector));
        let evicted = self.stale_sectors.extract_if(.., |&sector, _| is_clean(sector));
        for (sector, bytes) in Vec::from_iter(evicted) {
            self.overwrite_sector(sector, &bytes);
        }
    }

    /// Returns each sector, and the length, to one of its states since the last sync. Each change
    /// that no kept one follows is lost with `loss_probability`.
    pub fn lose_changes(&mut self, rng: &mut ChaCha8Rng, loss_probability: f64) {
        let (mut kept_sectors, mut is_length_kept) = (BTreeSet::new(), false);
        for change in std::mem::take(&mut self.unsynced_changes).into_iter().rev() {
            for sector in list_sectors(&change.range) {
                if kept_sectors.contains(&sector) || !rng.random_bool(loss_probability) {
                    kept_sectors.insert(sector);
                    self.stale_sectors.remove(&sector);
                    continue;
                }
                let start = change.range.start.max(sector * SECTOR_BYTES);
                let end = change.range.end.min((sector + 1) * SECTOR_BYTES);
                let old_bytes = &mut [0; SECTOR_BYTES][..end - start];
                copy_with_padding(&change.old_bytes, start - change.range.start, old_bytes);
                self.overwrite_bytes(old_bytes, start);
            }
            is_length_kept |= !rng.random_bool(loss_probability);
            if !is_length_kept {
                self.length = change.old_length;
            }
        }
        self.apply_length(self.length);
        self.evict_sectors();
    }
}

//! Shares whose blocks a snapshot has skipped.
//!
//! This replica has acknowledged them, so its peers may be unable to rebuild them. They leave the
//! log with the snapshot, and stay in `skipped/N.share` until the gap is filled.

use std::collections::BTreeMap;
use std::io;
use std::ops::RangeInclusive;
use std::path::PathBuf;
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use parking_lot::Mutex;
use wulan_types::{BatchForm, BatchId, Height};

use super::catalog::HistoryGaps;
use super::error::is_transient_error;
use super::files::list_committed_files;
use super::logged_block::LoggedBatch;
use super::segment::{DiskSource, Extent, ItemReader, ItemWriter, SegmentFile};
use super::stored_block::{BatchLabel, EncodedBatch};
use crate::file_system::allow_missing;
use crate::layout::Layout;

#[derive(BorshSerialize, BorshDeserialize)]
struct Footer {
    /// The blocks that may have executed the batches.
    heights: RangeInclusive<Height>,
    batches: BTreeMap<BatchId, (BatchLabel, Extent)>,
}

pub(super) struct SkippedBatches {
    layout: Layout,
    /// By file number.
    footers: Mutex<BTreeMap<u64, Footer>>,
}

/// Damage yields `None`: the share then counts as missing once its block is stored.
fn ignore_damage<T>(result: io::Result<T>) -> io::Result<Option<T>> {
    match result {
        Err(error) if !is_transient_error(&error) => {
            tracing::warn!(%error, "cannot read a batch that a snapshot has skipped");
            Ok(None)
        }
        result => result.map(Some),
    }
}

impl SkippedBatches {
    pub fn open_directory(layout: Layout, is_recovering: bool) -> io::Result<Self> {
        let directory = layout.get_skipped_directory();
        list_committed_files(&layout, &directory, is_recovering)?;
        let skipped = Self { layout, footers: Mutex::default() };
        for (number, path) in skipped.layout.file_system.list_numbered_entries(&directory)? {
            if path == skipped.get_path(number) {
                let footer = ignore_damage(skipped.open_file(number))?.map(|(_, footer)| footer);
                let empty_footer = Footer { heights: 1..=Height::MAX, batches: BTreeMap::new() };
                skipped.footers.lock().insert(number, footer.unwrap_or(empty_footer));
            }
        }
        Ok(skipped)
    }

    fn get_path(&self, number: u64) -> PathBuf {
        let name = format!("{number:012}.{}", SegmentFile::Share.get_extension());
        self.layout.get_skipped_directory().join(name)
    }

    fn open_source(&self, number: u64) -> Arc<DiskSource> {
        Arc::new(DiskSource::new(self.layout.file_system.clone(), self.get_path(number)))
    }

    fn open_file(&self, number: u64) -> io::Result<(ItemReader, Footer)> {
        ItemReader::open_file(self.open_source(number), SegmentFile::Share, false)
    }

    pub fn write_batches(
        &self,
        heights: RangeInclusive<Height>,
        mut batches: Vec<LoggedBatch>,
    ) -> io::Result<()> {
        // Every member can supply the other forms.
        batches.retain(|LoggedBatch { label, .. }| {
            matches!(label.assigned_form, BatchForm::Shard(_)) && label.has_share()
        });
        if batches.is_empty() {
            return Ok(());
        }
        let number = self.footers.lock().last_key_value().map_or(0, |(number, _)| number + 1);
        let path = self.get_path(number);
        self.layout.create_parents(&path)?;
        let mut writer = ItemWriter::new(self.layout.file_system.create_atomic_file(&path)?);
        let mut footer = Footer { heights, batches: BTreeMap::new() };
        for batch in batches {
            if let Some(EncodedBatch { label, bytes }) =
                ignore_damage(batch.read_frame(&self.layout))?
            {
                footer.batches.insert(label.id, (label, writer.append_bytes(&bytes)?));
            }
        }
        writer.write_footer(&footer)?.commit_file()?;
        self.footers.lock().insert(number, footer);
        Ok(())
    }

    pub fn read_batch(&self, id: &BatchId) -> io::Result<Option<EncodedBatch>> {
        let found = (self.footers.lock().iter().rev())
            .find_map(|(&number, footer)| Some((number, *footer.batches.get(id)?)));
        let Some((number, (label, extent))) = found else { return Ok(None) };
        let bytes = extent.read_bytes(&*self.open_source(number), SegmentFile::Share);
        Ok(ignore_damage(bytes)?.map(|bytes| EncodedBatch { label, bytes }))
    }

    /// Deletes the files whose heights have no gap any more.
    pub fn delete_unused_files(&self, list_gaps: impl FnOnce() -> HistoryGaps) -> io::Result<()> {
        if self.footers.lock().is_empty() {
            return Ok(());
        }
        let gaps = list_gaps();
        let numbers: Vec<_> = (self.footers.lock().iter())
            .filter(|(_, footer)| !gaps.overlaps_heights(&footer.heights))
            .map(|(&number, _)| number)
            .collect();
        for number in numbers {
            allow_missing(self.layout.file_system.remove_file(&self.get_path(number)))?;
            self.footers.lock().remove(&number);
        }
        Ok(())
    }
}

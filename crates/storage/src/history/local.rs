//! The history in one data directory. The sibling modules add its reads and its writes.

use std::collections::VecDeque;
use std::io;
use std::ops::RangeInclusive;
use std::sync::atomic::AtomicU64;
use std::sync::{Arc, OnceLock};

use parking_lot::Mutex;
use wulan_types::{Digest, Height, ReplicaId};

use super::catalog::{Catalog, HistoryGaps, Source, count_heights, subtract_heights};
use super::files::{FilePair, finish_deletions, list_file_pairs};
use super::legacy::{AttachedLegacyHistory, LegacyHistory};
use super::logged_block::CertifiedHeight;
use super::reader::HistoryReader;
use super::request_cache::RequestCache;
use super::segment::{Segment, SegmentReader, SegmentSource};
use super::skipped_batches::SkippedBatches;
use crate::layout::{Layout, Location, LogFileId};
use crate::manifest::Manifest;

/// Each holds two file descriptors.
const MAX_OPEN_READERS: usize = 32;

/// The most recently used reader is last.
#[derive(Default)]
pub(super) struct ReaderCache {
    pub readers: Mutex<VecDeque<(FilePair, Arc<SegmentReader>)>>,
    /// Whether the caller reads in ascending order.
    pub is_for_scan: bool,
}

impl ReaderCache {
    pub fn create_for_scan() -> Self {
        Self { is_for_scan: true, ..Self::default() }
    }

    pub fn close_readers(&self, is_closed: impl Fn(&FilePair) -> bool) {
        self.readers.lock().retain(|(pair, _)| !is_closed(pair));
    }
}

pub(crate) struct History {
    pub(super) layout: Layout,
    pub cluster_id: Digest,
    pub member: ReplicaId,
    /// Whether this process holds the lock of the directory.
    pub(super) is_writable: bool,
    /// The log thread takes this lock, so nothing holds it during I/O.
    pub(super) catalog: Mutex<Catalog>,
    pub(super) reader_cache: ReaderCache,
    pub(super) skipped_batches: SkippedBatches,
    pub(super) request_cache: RequestCache,
    /// With the heights that it has listed.
    pub(super) legacy: OnceLock<AttachedLegacyHistory>,
    pub(super) archive: OnceLock<Arc<dyn HistoryReader>>,
    pub(super) last_sequence: AtomicU64,
}

impl History {
    /// Lists the files, and reads none of the blocks.
    pub fn open_directory(
        layout: Layout,
        manifest: &Manifest,
        is_writable: bool,
    ) -> io::Result<Self> {
        let mut history = Self {
            cluster_id: manifest.cluster_id,
            member: manifest.owner,
            is_writable,
            catalog: Mutex::default(),
            reader_cache: ReaderCache::default(),
            skipped_batches: SkippedBatches::open_directory(layout.clone(), is_writable)?,
            request_cache: RequestCache::new(layout.clone()),
            legacy: OnceLock::new(),
            archive: OnceLock::new(),
            last_sequence: AtomicU64::new(0),
            layout,
        };
        history.load_files(manifest)?;
        let sequences = history.catalog.get_mut().files.keys().map(|pair| pair.sequence);
        history.last_sequence = sequences.max().unwrap_or(0).into();
        Ok(history)
    }

    /// Adds the files that are not known yet. Returns whether anything has changed.
    pub fn load_files(&self, manifest: &Manifest) -> io::Result<bool> {
        let mut pairs = list_file_pairs(&self.layout, self.is_writable)?;
        if self.is_writable {
            pairs = finish_deletions(&self.layout, pairs, manifest.watermark)?;
        }
        let mut catalog = self.catalog.lock();
        let previous = (catalog.watermark, catalog.files.len());
        catalog.watermark = catalog.watermark.max(manifest.watermark);
        catalog.latest_height = catalog.latest_height.max(manifest.get_snapshot_height());
        for pair in pairs {
            if !catalog.files.contains_key(&pair) {
                catalog.add_files(pair);
            }
        }
        Ok(previous != (catalog.watermark, catalog.files.len()))
    }

    pub fn attach_legacy_history(&self, legacy: Arc<dyn LegacyHistory>) {
        // The disk has no space for what it has pruned, so that belongs in the archive.
        self.raise_watermark(legacy.get_watermark());
        let listed_heights = legacy.list_heights();
        // Every file that was written has received all that the old copy had. A crash may have left
        // only one file of a pair, which must not release that copy.
        let mut pairs = Vec::from_iter(self.catalog.lock().files.keys().copied());
        pairs.retain(|&pair| {
            listed_heights.overlaps(&pair.get_heights()) && self.verify_files(pair)
        });
        let converted = pairs.iter().map(FilePair::get_heights).collect();
        let unconverted = subtract_heights(listed_heights.clone(), &converted);
        let mut catalog = self.catalog.lock();
        let max_height =
            listed_heights.iter().map(|run| *run.end()).fold(catalog.latest_height, Ord::max);
        self.legacy.get_or_init(|| AttachedLegacyHistory {
            files: legacy,
            listed_heights,
            max_height,
        });
        catalog.latest_height = max_height;
        catalog.unsealed_heights.insert(Source::Legacy, unconverted);
    }

    /// Counts the blocks that only files of an earlier disk format hold.
    pub fn count_unconverted_blocks(&self) -> u64 {
        self.catalog.lock().unsealed_heights.get(&Source::Legacy).map_or(0, count_heights)
    }

    pub fn attach_archive(&self, archive: Arc<dyn HistoryReader>) {
        self.archive.get_or_init(|| archive);
    }

    /// Makes blocks readable whose frames are written. Heights that were skipped become missing.
    pub fn publish_heights(&self, heights: impl IntoIterator<Item = CertifiedHeight>) {
        let mut catalog = self.catalog.lock();
        heights.into_iter().for_each(|height| catalog.add_certified_height(height));
    }

    pub fn report_log_damage(&self, file: LogFileId) {
        self.catalog.lock().damaged_log_files.insert(file);
    }

    /// Notes that the frames before `location` are durable.
    pub fn set_synced_location(&self, location: Location) {
        self.catalog.lock().synced_location = location;
    }

    /// Returns about how many bytes of log the sealer has yet to process, and whether it can proceed.
    pub fn measure_backlog(&self, log_file_bytes: u64) -> (u64, bool) {
        let catalog = self.catalog.lock();
        let height = catalog.merging_height.unwrap_or(Height::MAX).min(catalog.hashed_height);
        let mut blocks = catalog.logged_blocks.range(height + 1..);
        let Some(((&first_height, first), (_, last))) = blocks.next().zip(blocks.next_back())
        else {
            return (0, false);
        };
        let [start, end] =
            [first, last].map(|own| own.certificate.file * log_file_bytes + own.certificate.offset);
        (end.saturating_sub(start), first_height <= catalog.segmented_height)
    }

    pub fn require_segments(&self, segments: &[Segment]) {
        // The lock is released in between, since a start may pass a million.
        for segments in segments.chunks(1024) {
            let mut catalog = self.catalog.lock();
            let watermark = catalog.watermark;
            let retained = segments.iter().filter(|segment| segment.last_height >= watermark);
            catalog
                .required_segments
                .extend(retained.map(|segment| (segment.last_height, *segment)));
        }
        self.set_segmented_height(segments.last().map_or(0, |segment| segment.last_height));
    }

    pub fn set_segmented_height(&self, height: Height) {
        let mut catalog = self.catalog.lock();
        catalog.segmented_height = catalog.segmented_height.max(height);
    }

    pub fn raise_watermark(&self, watermark: Height) {
        let mut catalog = self.catalog.lock();
        catalog.watermark = catalog.watermark.max(watermark);
    }

    pub fn list_gaps(&self) -> HistoryGaps {
        self.catalog.lock().list_gaps()
    }

    /// Returns the size of the segments and fragments.
    pub fn get_file_bytes(&self) -> u64 {
        self.catalog.lock().file_bytes
    }

    /// Returns whether a required segment ends at one of `heights`.
    pub fn has_segment_end(&self, heights: std::ops::Range<Height>) -> bool {
        !heights.is_empty() && self.catalog.lock().required_segments.range(heights).next().is_some()
    }

    pub fn list_sealed_segments(&self) -> Vec<Segment> {
        let catalog = self.catalog.lock();
        catalog.files.keys().filter(|pair| !pair.is_fragment).map(FilePair::get_segment).collect()
    }

    pub fn open_segment_source(&self, segment: &Segment) -> Arc<dyn SegmentSource> {
        let key = FilePair::create_segment_key(segment.first_height);
        FilePair { last_height: segment.last_height, ..key }.open_source(&self.layout)
    }

    /// Does no I/O.
    pub(super) fn get_reader(
        &self,
        cache: &ReaderCache,
        pair: FilePair,
        segment: Segment,
    ) -> Arc<SegmentReader> {
        let mut readers = cache.readers.lock();
        let index = readers.iter().position(|(own, _)| *own == pair);
        let (_, reader) = index.and_then(|index| readers.remove(index)).unwrap_or_else(|| {
            // A terminal or a peer asks another member, instead of waiting for a descriptor.
            let mut layout = self.layout.clone();
            if let Some(file_system) =
                layout.file_system.get_without_retries().filter(|_| !cache.is_for_scan)
            {
                layout.file_system = file_system;
            }
            let reader = SegmentReader::new(pair.open_source(&layout), self.cluster_id, segment);
            (pair, Arc::new(if cache.is_for_scan { reader.with_read_ahead() } else { reader }))
        });
        if readers.len() == MAX_OPEN_READERS {
            readers.pop_front();
        }
        readers.push_back((pair, reader.clone()));
        reader
    }

    /// Notes that a read of `source` has failed, at `heights` or in its index.
    pub(super) fn record_damage(
        &self,
        source: Source,
        heights: Option<RangeInclusive<Height>>,
        cause: &dyn std::fmt::Display,
    ) {
        self.reader_cache.close_readers(|&pair| Source::Files(pair) == source);
        let is_new = self.catalog.lock().update_defects(source, |defects| {
            let is_new = defects.verification.is_none()
                || heights.as_ref().is_some_and(|run| defects.damaged.gaps(run).next().is_some());
            defects.damaged.extend(heights);
            if is_new {
                defects.verification = Some(Default::default());
            }
            is_new
        });
        // In another process, a file that the replica has pruned looks the same.
        if is_new == Some(true) && self.is_writable {
            tracing::error!(?source, %cause, "a part of the history is damaged");
        }
    }
}

//! The history as one job of a read sees it.

use std::ops::RangeInclusive;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, OnceLock};

use bytes::Bytes;
use wulan_storage::history::{BlockMatches, HistoryReader, IndexKey, ReadError};
use wulan_types::{
    Batch, BatchId, Block, BlockCertificate, Digest, EntryPosition, Height, Micros, Page,
    PageScope, Request, SECOND,
};

use crate::job::JobClock;

/// An answer from the archive ends after this time. One read of it may take 100 times as long as
/// another, so no count can replace the clock.
const MAX_ARCHIVE_TIME: Micros = SECOND;
/// It does not end before this many reads, which cover its first rows.
const MIN_ARCHIVE_READ_COUNT: usize = 12;

#[derive(Clone, Copy, PartialEq, Eq)]
enum ArchiveAccess {
    Denied,
    Permitted,
    /// Until [`TimedHistory::is_archive_time_over`].
    Limited,
}

/// Counts the reads below the watermark, which go to the archive, and fails those that it denies.
pub(crate) struct TimedHistory<'a> {
    history: &'a dyn HistoryReader,
    clock: JobClock<'a>,
    started_at: Micros,
    access: ArchiveAccess,
    watermark: OnceLock<Height>,
    archive_read_count: AtomicUsize,
}

impl<'a> TimedHistory<'a> {
    pub fn new(history: &'a dyn HistoryReader, clock: JobClock<'a>, uses_archive: bool) -> Self {
        let access = if uses_archive { ArchiveAccess::Permitted } else { ArchiveAccess::Denied };
        let (watermark, archive_read_count) = Default::default();
        Self { history, clock, started_at: clock(), access, watermark, archive_read_count }
    }

    pub fn measure_duration(&self) -> Micros {
        (self.clock)().saturating_sub(self.started_at)
    }

    /// If so, the job's result is void, since a failed read may have been ignored.
    pub fn has_denied_read(&self) -> bool {
        self.access == ArchiveAccess::Denied && self.archive_read_count.load(Relaxed) > 0
    }

    /// Returns whether an answer that may be partial should end.
    pub fn is_archive_time_over(&self) -> bool {
        self.has_denied_read()
            || (self.archive_read_count.load(Relaxed) >= MIN_ARCHIVE_READ_COUNT
                && self.measure_duration() >= MAX_ARCHIVE_TIME)
    }

    /// Like [`HistoryReader::read_page`], but the page also ends with the time for the archive.
    pub fn read_timed_page(
        &self,
        scope: PageScope,
        start: EntryPosition,
        row_limit: u32,
    ) -> Result<Page, ReadError> {
        let history = TimedHistory::new(self, self.clock, true);
        TimedHistory { access: ArchiveAccess::Limited, ..history }
            .read_page(scope, start, row_limit)
    }

    fn access_height(&self, height: Height) -> Result<&dyn HistoryReader, ReadError> {
        if height.max(1) < *self.watermark.get_or_init(|| *self.history.get_heights().start()) {
            let is_late = self.access == ArchiveAccess::Limited && self.is_archive_time_over();
            self.archive_read_count.fetch_add(1, Relaxed);
            if is_late || self.access == ArchiveAccess::Denied {
                return Err(ReadError::Unavailable { cause: "no time for the archive".into() });
            }
        }
        Ok(self.history)
    }
}

impl HistoryReader for TimedHistory<'_> {
    fn get_heights(&self) -> RangeInclusive<Height> {
        self.history.get_heights()
    }

    fn read_block(&self, height: Height) -> Result<(Arc<Block>, BlockCertificate), ReadError> {
        self.access_height(height)?.read_block(height)
    }

    fn read_block_only(&self, height: Height) -> Result<Arc<Block>, ReadError> {
        self.access_height(height)?.read_block_only(height)
    }

    fn read_batch(&self, height: Height, id: &BatchId) -> Result<Arc<Batch>, ReadError> {
        self.access_height(height)?.read_batch(height, id)
    }

    fn read_single_requests(&self, height: Height) -> Result<Vec<Request>, ReadError> {
        self.access_height(height)?.read_single_requests(height)
    }

    fn read_encoded_batch(&self, height: Height, id: &BatchId) -> Result<Bytes, ReadError> {
        self.access_height(height)?.read_encoded_batch(height, id)
    }

    fn read_encoded_requests(&self, height: Height) -> Result<Vec<Bytes>, ReadError> {
        self.access_height(height)?.read_encoded_requests(height)
    }

    fn read_header_digests(
        &self,
        heights: RangeInclusive<Height>,
    ) -> Result<Vec<Digest>, ReadError> {
        self.access_height(*heights.start())?.read_header_digests(heights)
    }

    fn find_next_block(&self, height: Height) -> Result<Option<(Height, Micros)>, ReadError> {
        self.access_height(height)?.find_next_block(height)
    }

    fn find_blocks(
        &self,
        key: &IndexKey,
        heights: RangeInclusive<Height>,
    ) -> Result<BlockMatches, ReadError> {
        self.access_height(*heights.start())?.find_blocks(key, heights)
    }
}
